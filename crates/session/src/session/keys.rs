//! Enforces unique keys, by queries that run in the transaction once its rows are stored.
//!
//! A check reads the latest snapshot, whatever the isolation level, and the transaction's own rows. It cannot see those
//! of other open transactions. So writers do not wait for each other, and the first to commit wins: each takes the table's
//! *key lock* before its COMMIT, and checks again if anything has committed since it last did. ON CONFLICT takes the lock
//! before its snapshot instead, and needs no check unless it [gives the lock up](crate::conflict_locks).
//!
//! Invariant: a transaction that commits new values of a key has checked them against every earlier commit, and has held
//! the key lock since the snapshot of that check.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dispatch::{Delivery, Fields, ReadView, UnconfirmedKeys};
use model::catalog::{CatalogChange, Distribution, Index, Privileges, Table, Timing};
use model::{LockMode, ObjectId, Result, Rule, SegmentId, Since, SqlError, SqlState, StatementNumber};
use plan::logical::Recent;
use sql::{Assertion, Target};

use super::Session;
use crate::conflict_locks::ConflictLock;
use crate::written::Written;

/// So many rows are checked in a moment.
const FEW_ROWS: u64 = 100_000;
/// If at least one in so many of a table's rows is new, grouping them all costs less than joining first.
const MOSTLY_NEW: f64 = 2.0;

impl Session {
    /// Call once a statement's writes are part of its transaction. It inserted about `rows` into this table. Returns
    /// whether [`Rule::IncrementalKeyCheck`] fired.
    pub(super) async fn check_keys(&mut self, target: &Target, written: &Written, rows: u64) -> Result<bool> {
        let &Target { ref table, root, ref keys, ref arbiters, deletes, .. } = target;
        let work = &mut self.open_transaction().work;
        if deletes && work.unconfirmed.contains_key(&root) {
            Arc::make_mut(work).unconfirmed.entry(root).or_default().has_deleted_since = true;
        }
        let first = written.statements.iter().map(|(statement, _)| *statement).min();
        let conflict_keys: Vec<_> = table.keys().filter(|key| target.conflict_keys.contains(&key.id)).collect();
        if let Some(lock) = conflict_keys.first().map(|key| table.key_lock().unwrap_or(key.id)) {
            let covers_hints = conflict_keys.iter().any(|key| !table.enforces(key));
            self.open_transaction().conflict_locks.note(root, lock, covers_hints, rows);
        }
        let (Some(first), Some(key_lock)) = (first, table.key_lock().filter(|_| !keys.is_empty())) else {
            return Ok(false);
        };
        // A statement that is about to commit need check only once, if it can do so without holding others up.
        let commits_next = !self.is_in_block() && !self.script_has_several && rows <= FEW_ROWS;
        let has_lock = commits_next || !arbiters.is_empty();
        if has_lock {
            self.wait_for_lock(key_lock, LockMode::Modify).await?;
        }
        let had_fixed_snapshot = self.open_transaction().has_fixed_snapshot();
        let view = self.open_transaction().latest_view().await?;
        let is_shared = view.snapshot.catalog().get(root).is_some() && !table.name.is_temporary();
        let checked_at = (is_shared && !has_lock).then(|| view.snapshot.commit());

        let mut segments = written.statements.iter().flat_map(|(_, segments)| segments).copied();
        let only_segment = segments.next().filter(|first| segments.all(|other| other == *first));
        let only_segment = only_segment.filter(|_| table.distribution != Distribution::Replicated);
        let new_rows = Recent { since: Since::Statement(first), estimated_rows: rows };
        let mut has_deferred = false;
        for key in table.enforced_keys().filter(|key| keys.contains(&key.id)) {
            let is_arbiter = arbiters.contains(&key.id);
            if key.timing() == Timing::Deferred {
                has_deferred = true;
            } else if !is_arbiter || had_fixed_snapshot || !self.checks_incrementally() {
                let outcome = self.check_key(table, key, Some(new_rows), only_segment, &view).await;
                outcome.map_err(
                    |error| if is_arbiter && had_fixed_snapshot { as_unseen_conflict(error) } else { error },
                )?;
            }
        }
        drop(view);
        if checked_at.is_some() || has_deferred {
            let unconfirmed = Arc::make_mut(&mut self.open_transaction().work).unconfirmed.entry(root).or_default();
            unconfirmed.checked_at = unconfirmed.checked_at.or(checked_at);
            unconfirmed.rows += rows;
        }
        Ok(self.checks_incrementally())
    }

    /// Rows that pass to another table, as a partition's do when it is detached, would escape the check at COMMIT.
    pub(super) async fn confirm_keys_before(&mut self, changes: &[CatalogChange]) -> Result<()> {
        let moves_rows = |change: &CatalogChange| match change {
            CatalogChange::Replace { old, new } => old.as_partition().is_some() || new.as_partition().is_some(),
            _ => false,
        };
        if changes.iter().any(moves_rows) { Box::pin(self.confirm_keys()).await } else { Ok(()) }
    }

    /// The last step before COMMIT.
    pub(super) async fn confirm_keys(&mut self) -> Result<()> {
        if !self.open_transaction().has_unconfirmed_keys() {
            return Ok(());
        }
        let unconfirmed = self.open_transaction().work.unconfirmed.clone();
        let catalog = self.open_transaction().latest_view().await?.catalog;
        let table_of = |id: ObjectId| catalog.get(id).and_then(|relation| relation.as_table());
        let given_up = loop {
            let given_up = self.open_transaction().conflict_locks.given_up();
            let mut locks: BTreeSet<_> = unconfirmed.keys().filter_map(|id| table_of(*id)?.key_lock()).collect();
            locks.extend(given_up.iter().filter_map(|(id, it)| Some(table_of(*id)?.key_lock().unwrap_or(it.lock))));
            match self.take_key_locks(locks.into_iter().collect()).await {
                Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                outcome => break outcome.map(|()| given_up)?,
            }
        };
        self.open_transaction().conflict_locks.keep_all();
        let view = self.open_transaction().latest_view().await?;
        for (id, ConflictLock { covers_hints, rows, .. }) in given_up {
            let Some(table) = table_of(id) else { continue };
            let own_rows = Recent { since: Since::Statement(StatementNumber(0)), estimated_rows: rows };
            let keys: Vec<_> = table.keys().filter(|key| covers_hints || table.enforces(key)).collect();
            for key in keys {
                self.check_key(table, key, Some(own_rows), None, &view).await.map_err(as_unseen_conflict)?;
            }
        }
        for (id, UnconfirmedKeys { checked_at, rows, has_deleted_since }) in unconfirmed {
            let Some(table) = table_of(id) else { continue };
            let own_rows = Recent { since: Since::Statement(StatementNumber(0)), estimated_rows: rows };
            for key in table.enforced_keys() {
                // A conflict is between a row of ours and one that has committed since, so either kind leads to it.
                let among = match checked_at.filter(|checked_at| *checked_at < view.snapshot.commit()) {
                    _ if key.timing() == Timing::Deferred => own_rows,
                    None => continue,
                    Some(_) if rows <= FEW_ROWS || has_deleted_since => own_rows,
                    Some(checked_at) => Recent { since: Since::Commit(checked_at), estimated_rows: FEW_ROWS },
                };
                self.check_key(table, key, Some(among), None, &view).await?;
            }
        }
        Ok(())
    }

    /// Holds none of them while it waits for another. ON CONFLICT takes a key lock early, and so out of any order.
    async fn take_key_locks(&mut self, mut locks: Vec<ObjectId>) -> Result<()> {
        let kept = self.open_transaction().locks();
        while let Some(&first) = locks.first() {
            self.handle.activity().waits_for_lock = true;
            let outcome = self.take_locks_once(&[(first, LockMode::Modify)]).await;
            self.handle.activity().waits_for_lock = false;
            outcome?;
            let writer = self.open_transaction().writer().await?;
            let mut taken = 1;
            while taken < locks.len() && writer.lock(locks[taken], LockMode::Modify, Some(Duration::ZERO)).await? {
                taken += 1;
            }
            if taken == locks.len() {
                break;
            }
            writer.release_locks_since(&kept);
            locks.rotate_left(taken);
        }
        Ok(())
    }

    /// Fails if two rows are equal in a key. Only values that the rows of `among` have can be repeated.
    pub(super) async fn check_key(
        &mut self,
        table: &Arc<Table>,
        key: &Index,
        mut among: Option<Recent>,
        on: Option<SegmentId>,
        view: &ReadView,
    ) -> Result<()> {
        if let Some(Recent { since: Since::Statement(_), estimated_rows: rows @ FEW_ROWS.. }) = among {
            let statistics = self.warehouse.dispatcher.statistics.of(table, view).await;
            among.take_if(|_| statistics.is_some_and(|statistics| rows as f64 * MOSTLY_NEW >= statistics.rows));
        }
        let assertion = Assertion::unique(table, key, among.filter(|_| self.checks_incrementally()), on)?;
        let may_show = view.catalog.privileges(self.current_role(), table.id).contains(Privileges::SELECT);
        self.assert(assertion, may_show, view).await
    }

    fn checks_incrementally(&self) -> bool {
        model::Rules::without(self.settings.disabled_rules()).is_enabled(Rule::IncrementalKeyCheck)
    }

    pub(super) async fn assert(&mut self, assertion: Assertion, may_show_values: bool, view: &ReadView) -> Result<()> {
        let dispatch = self.dispatch(assertion.query.clone(), view.clone());
        let mut rows = dispatch.run(&Delivery::Keep, None).await?.take_rows(Fields::new());
        match rows.next(1).await? {
            Some(found) => Err(assertion.failure(may_show_values.then(|| found.row(0)).as_deref())),
            None => Ok(()),
        }
    }

    /// Takes one more lock, in the middle of a statement.
    pub(super) async fn wait_for_lock(&mut self, object: ObjectId, mode: LockMode) -> Result<()> {
        self.handle.activity().waits_for_lock = true;
        let outcome = self.take_locks(&[(object, mode)]).await;
        self.handle.activity().waits_for_lock = false;
        outcome
    }
}

/// As in PostgreSQL, ON CONFLICT can do nothing about a row that its snapshot does not show.
pub(super) fn as_unseen_conflict(error: SqlError) -> SqlError {
    if error.state != SqlState::UNIQUE_VIOLATION {
        return error;
    }
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}
