//! Keeps a reference from passing to another row that has taken over its key.
//!
//! If one transaction stores a reference while another removes its key, the [checks by value](super::foreign_keys) fail the
//! second to commit only if the key is then absent. Here it fails if the key has been stored again.
//!
//! - A *referrer* cannot tell a new holder of a key from an update of the old one. So whoever removes keys marks their
//!   values at the leader as it commits, and a referrer asks about those of its keys whose row or partition is new.
//!   The log keeps those marks, so a new leader knows them too.
//! - A *remover* looks for rows that others have stored since, and that refer to a key which it has removed and stored again.
//!
//! Both go by which rows others have stored, and a write can make such a row the transaction's own. So each write to
//! either table first has the transaction's earlier work checked, without that write.
//!
//! Invariant: no commit up to a foreign key's `unrivalled_at` has raced with the transaction for a key that is held again.

use std::collections::BTreeSet;
use std::sync::Arc;

use dispatch::{Delivery, ReadView, Rows, UnconfirmedForeignKey, Work};
use executor::LockKey;
use expr::Expr;
use leader::{Grant, MAX_ROW_LOCKS, Wait};
use model::catalog::ReferentialAction;
use model::{CommitNumber, LockMode, Lockable, ObjectId, PastReads, Result, SqlState};
use plan::logical::{Query, Recent};
use sql::{Assertion, KeyChanges, KeyEvent, Reference};

use super::Session;
use crate::row_naming;

/// The leader is asked about so many keys at a time.
pub(super) const KEYS_AT_ONCE: usize = 1000;

/// Where the last check of a transaction's work left off.
pub(super) fn last_check(due: &UnconfirmedForeignKey, view: &ReadView) -> CommitNumber {
    due.unrivalled_at.unwrap_or(view.snapshot.commit())
}

impl Session {
    /// Checks what was `work` until now, before a change to these tables hides what others have stored in them.
    pub(super) async fn check_takeovers_before(&mut self, roots: &BTreeSet<ObjectId>, work: &Arc<Work>) -> Result<()> {
        if work.pending_checks.foreign_keys.is_empty() || roots.is_empty() {
            return Ok(());
        }
        let view = ReadView { work: work.clone(), ..self.open_transaction().latest_view().await? };
        let is_changed = |table| view.catalog.root_table(table).is_some_and(|root| roots.contains(&root.id));
        for (&id, due) in &work.pending_checks.foreign_keys {
            let reference = Reference::find(&view.catalog, id);
            let Some(reference) = reference.filter(|it| is_changed(it.child.id) || is_changed(it.parent.id)) else {
                continue;
            };
            let since = last_check(due, &view);
            let has_rival = self.check_takeovers(&reference, due, since, &view).await?;
            // A key that is absent now may be stored again later, when nothing would show that it had been removed.
            if has_rival && !due.was_deferred {
                self.check_foreign_key(&reference, *due, &view).await?;
            } else if let Some(rows) = due.new_rows.filter(|_| has_rival && is_changed(reference.parent.id)) {
                self.assert_since(&reference, reference.have_lost_no_key(rows)?, since, &view).await?;
            }
            if !(has_rival && due.was_deferred)
                && let Some(pending) = self.pending_checks().foreign_keys.get_mut(&id)
            {
                pending.unrivalled_at = Some(view.snapshot.commit());
            }
        }
        Ok(())
    }

    /// The same within a statement, for the actions that it had made in `work`, before another's on the same table.
    pub(super) async fn check_actions_before(
        &mut self,
        actions: &[KeyChanges],
        since: CommitNumber,
        work: Arc<Work>,
    ) -> Result<()> {
        let view = ReadView { work, ..self.open_transaction().latest_view().await? };
        for &KeyChanges { reference, event, rows } in actions {
            if let Some(reference) = Reference::find(&view.catalog, reference) {
                Box::pin(self.check_late_referrers(&reference, (rows, Some(event)), since, &view)).await?;
            }
        }
        Ok(())
    }

    /// Fails if a commit between `since` and `view` has raced for a key that is held again. Returns whether any may have
    /// removed keys beside these references, or stored references beside these removals.
    pub(super) async fn check_takeovers(
        &mut self,
        reference: &Reference,
        due: &UnconfirmedForeignKey,
        since: CommitNumber,
        view: &ReadView,
    ) -> Result<bool> {
        let mut has_rival = false;
        if let Some(rows) = due.new_rows {
            has_rival |= Box::pin(self.check_holders(reference, rows, since, view)).await?;
        }
        if let Some(changes) = due.removed_keys {
            has_rival |= Box::pin(self.check_late_referrers(reference, (changes, None), since, view)).await?;
        }
        Ok(has_rival)
    }

    /// The referrer's side.
    async fn check_holders(
        &mut self,
        reference: &Reference,
        rows: Recent,
        since: CommitNumber,
        view: &ReadView,
    ) -> Result<bool> {
        let Reference { child, parent, foreign, .. } = reference;
        if child.name.is_temporary() || !self.may_have_committed(foreign.id, LockMode::ModifyRows, since, view).await? {
            return Ok(false);
        }
        let key = reference.key()?.id;
        let mut queries = Vec::new();
        if self.may_have_committed(parent.key_lock().unwrap_or(key), LockMode::Modify, since, view).await? {
            queries.push(reference.keys_with_late_holders(rows, since)?);
        }
        if let Some(earlier) = view.work.pending_checks.first_parents.get(&reference.id()) {
            queries.extend(reference.keys_in_new_partitions(rows, earlier)?);
        }
        for query in queries {
            let mut keys = self.rows_of(query, view).await?;
            while let Some(mut marks) = self.next_marks(reference, &mut keys, LockMode::Share).await? {
                // A commit is in snapshots a moment before it is noted, so this must wait for one that is in flight.
                marks.push((Lockable::UnlockedRows(key), LockMode::Share));
                let grant = self.probe_locks(&marks, Wait::InTurn).await?;
                if !is_unchanged(grant, since) {
                    return Err(reference.key_was_taken_over());
                }
            }
        }
        Ok(true)
    }

    /// The remover's side, for some of the changes to a key.
    async fn check_late_referrers(
        &mut self,
        reference: &Reference,
        (changes, event): (Recent, Option<KeyEvent>),
        since: CommitNumber,
        view: &ReadView,
    ) -> Result<bool> {
        let Reference { child, foreign, .. } = reference;
        if child.name.is_temporary() || !self.may_have_committed(foreign.id, LockMode::Modify, since, view).await? {
            return Ok(false);
        }
        let actions = [(KeyEvent::Delete, foreign.options.on_delete), (KeyEvent::Update, foreign.options.on_update)];
        for (event, action) in actions.into_iter().filter(|(it, _)| event.is_none_or(|event| event == *it)) {
            let has_none = reference.reused_keys_have_no_late_referrers(changes, Some(event), since)?;
            if self.rows_of(has_none.query, view).await?.next(1).await?.is_none() {
                continue;
            }
            if action != ReferentialAction::NoAction {
                return Err(reference.key_was_taken_over());
            }
            // NO ACTION leaves a reused key its referrers, and those may merely have been compacted or updated.
            let has_no_more = reference.reused_keys_have_gained_no_referrers(changes, Some(event))?;
            self.assert_since(reference, has_no_more, since, view).await?;
        }
        Ok(true)
    }

    /// For an assertion that compares two moments. It fails if the history of the first is gone.
    async fn assert_since(
        &mut self,
        reference: &Reference,
        assertion: Assertion,
        since: CommitNumber,
        view: &ReadView,
    ) -> Result<()> {
        let past = PastReads { as_of: None, moments: vec![since, view.snapshot.commit()] };
        let outcome = self.assert(assertion, false, &ReadView { past: Some(Arc::new(past)), ..view.clone() }).await;
        outcome.map_err(
            |error| if error.state == SqlState::SNAPSHOT_TOO_OLD { reference.key_was_taken_over() } else { error },
        )
    }

    /// Has the leader note, when the transaction commits, which keys it has removed. Too many count as all.
    pub(super) async fn mark_removed_keys(
        &mut self,
        reference: &Reference,
        changes: Recent,
        view: &ReadView,
    ) -> Result<()> {
        let mut keys = self.rows_of(reference.removed_keys(changes, MAX_ROW_LOCKS as u64 + 1)?, view).await?;
        let mut marks = Vec::new();
        while let Some(more) = self.next_marks(reference, &mut keys, LockMode::Append).await? {
            marks.extend(more);
        }
        if marks.len() > MAX_ROW_LOCKS
            || !marks.is_empty() && self.lock_all(&marks, Wait::InTurn).await? == Grant::TooMany
        {
            self.lock_all(&[(Lockable::UnlockedRows(reference.key()?.id), LockMode::Append)], Wait::InTurn).await?;
        }
        Ok(())
    }

    /// The marks of the next few values of the referenced key. They are filed under the key's id, apart from its rows' locks.
    async fn next_marks(
        &mut self,
        reference: &Reference,
        keys: &mut Rows,
        mode: LockMode,
    ) -> Result<Option<Vec<(Lockable, LockMode)>>> {
        let key = reference.key()?;
        let naming = row_naming::by_columns(&reference.parent, &key.columns, false);
        self.next_locks(key.id, &naming, keys, mode).await
    }

    /// The locks that are named by the next few rows of `keys`.
    pub(super) async fn next_locks(
        &mut self,
        table: ObjectId,
        naming: &LockKey,
        keys: &mut Rows,
        mode: LockMode,
    ) -> Result<Option<Vec<(Lockable, LockMode)>>> {
        let Some(batch) = keys.next(KEYS_AT_ONCE).await? else { return Ok(None) };
        let mut marks = Vec::new();
        for row in 0..batch.rows() {
            let values = batch.row(row).into_iter().zip(&naming.columns).map(|(value, it)| Expr::Literal(value, it.ty));
            let name = self.memory.guarded(|| naming.name_of(values, &self.context))?;
            marks.extend(name.map(|hash| (Lockable::Row { table, hash }, mode)));
        }
        Ok(Some(marks))
    }

    /// Whether another may have committed since, under a lock that conflicts with this one. It does not wait.
    pub(super) async fn may_have_committed(
        &mut self,
        lock: ObjectId,
        mode: LockMode,
        since: CommitNumber,
        view: &ReadView,
    ) -> Result<bool> {
        if since >= view.snapshot.commit() {
            return Ok(false);
        }
        Ok(!is_unchanged(self.probe_locks(&[(lock.into(), mode)], Wait::Never).await?, since))
    }

    /// Takes locks only to hear of the last commit under conflicting ones, and releases them.
    pub(super) async fn probe_locks(&mut self, locks: &[(Lockable, LockMode)], wait: Wait) -> Result<Grant> {
        let kept = self.open_transaction().locks();
        let grant = self.lock_all(locks, wait).await;
        self.open_transaction().writer().await?.release_locks_since(&kept);
        grant
    }

    pub(super) async fn rows_of(&mut self, mut query: Query, view: &ReadView) -> Result<Rows> {
        query.columns.has_hidden_rows = true;
        let fields = dispatch::fields(&query);
        Ok(self.dispatch(query, view.clone()).run(&Delivery::Keep, None).await?.take_rows(fields))
    }
}

fn is_unchanged(grant: Grant, since: CommitNumber) -> bool {
    matches!(grant, Grant::Granted { changed_at, .. } if changed_at <= since)
}
