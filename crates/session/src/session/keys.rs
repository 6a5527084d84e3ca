//! Enforces unique keys, by queries that run in the transaction once its rows are stored.
//!
//! A check reads the latest snapshot, whatever the isolation level, and the transaction's own rows. It cannot see those
//! of other open transactions. So a statement that stores few keys [locks their values](super::row_locks) before its check.
//!
//! One that stores many cannot, and then the first to commit wins. Each writer takes the table's *key lock* before its COMMIT:
//! shared if it has locked all of its values, and otherwise alone. It checks again if a conflict may have committed since it
//! last did. ON CONFLICT takes the lock before its snapshot instead, and needs no check unless it
//! [gives the lock up](crate::conflict_locks).
//!
//! Invariant: a transaction that commits new values of a key has checked them against every earlier commit that could have
//! the same, and no other such commit is in flight.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dispatch::{Delivery, Fields, PendingChecks, ReadView, UnconfirmedKeys};
use itertools::Itertools;
use leader::{Grant, Wait};
use model::catalog::{CatalogChange, Distribution, Index, Table, Timing};
use model::{CommitNumber, LockMode, ObjectId, Result, Rule, SegmentId, Since, SqlError, SqlState, StatementNumber};
use plan::logical::Recent;
use sql::{Assertion, Target};

use super::Session;
use crate::conflict_locks::ConflictLock;
use crate::row_naming::is_locked_by_value;
use crate::written::Written;

/// So many rows are checked in a moment.
pub(super) const FEW_ROWS: u64 = 100_000;
/// If at least one in so many of a table's rows is new, grouping them all costs less than joining first.
const MOSTLY_NEW: f64 = 2.0;

/// Whether rows that are equal in a key lie on one segment. Equal values of some types are held, and so hashed, differently.
fn is_local(table: &Table, key: &Index) -> bool {
    let mut hashed = table.columns.iter().filter(|column| table.distribution.keys().contains(&column.number));
    !table.is_moving()
        && table.distribution.keeps_together(&key.columns)
        && !hashed.any(|column| expr::needs_key(column.ty))
}

pub(super) fn own_rows(estimated_rows: u64) -> Recent {
    Recent { since: Since::Statement(StatementNumber(0)), estimated_rows }
}

fn key_lock_mode(are_values_locked: bool) -> LockMode {
    if are_values_locked { LockMode::ModifyRows } else { LockMode::Modify }
}

impl Session {
    /// Whether the running statement is likely to be the last of its transaction.
    pub(super) fn commits_next(&self) -> bool {
        !self.is_in_block() && !self.script_has_several
    }

    pub(super) fn pending_checks(&mut self) -> &mut PendingChecks {
        &mut Arc::make_mut(&mut self.open_transaction().work).pending_checks
    }

    /// SET CONSTRAINTS. Whatever is no longer deferred is checked now, and again at COMMIT under its lock.
    pub(super) async fn set_constraints(&mut self, constraints: Option<&[ObjectId]>, is_deferred: bool) -> Result<()> {
        if self.commits_next() {
            let message = "SET CONSTRAINTS can only be used in transaction blocks";
            self.notices.push(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        self.pending_checks().set_deferred(constraints, is_deferred);
        if is_deferred {
            return Ok(());
        }
        let view = self.open_transaction().latest_view().await?;
        let pending = &view.work.pending_checks;
        for (id, unconfirmed) in pending.keys.iter().filter(|(_, unconfirmed)| unconfirmed.was_deferred) {
            let Some(table) = view.catalog.get(*id).and_then(|relation| relation.as_table()) else { continue };
            let is_due = |key: &&Index| key.timing() != Timing::Immediate && !pending.is_deferred(key.id, key.timing());
            for key in Vec::from_iter(table.enforced_keys().filter(is_due)) {
                self.check_key(table, key, Some(own_rows(unconfirmed.rows)), None, &view).await?;
            }
        }
        self.check_undeferred_foreign_keys(&view).await
    }

    /// Call once a statement's writes are part of its transaction. It inserted about `rows` into this table. Returns
    /// whether [`Rule::IncrementalKeyCheck`] fired. `read_at` is the commit of its snapshot.
    pub(super) async fn check_keys(
        &mut self,
        target: &Target,
        written: &Written,
        rows: u64,
        read_at: CommitNumber,
    ) -> Result<bool> {
        let &Target { ref table, root, ref keys, ref arbiters, deletes, .. } = target;
        let work = &mut self.open_transaction().work;
        if deletes && work.pending_checks.keys.contains_key(&root) {
            Arc::make_mut(work).pending_checks.keys.entry(root).or_default().has_deleted_since = true;
        }
        let first = written.first_statement();
        self.note_conflict_lock(target, rows);
        self.mark_unnamed_freed_keys(target, written).await?;
        let (Some(first), Some(key_lock)) = (first, table.key_lock().filter(|_| !keys.is_empty())) else {
            return Ok(false);
        };
        let has_whole_lock = self.open_transaction().holds(key_lock, |mode| mode == LockMode::Modify);
        let are_locked = written.are_rows_locked
            && !has_whole_lock
            && table.enforced_keys().filter(|key| keys.contains(&key.id)).all(is_locked_by_value);
        // A statement that is about to commit need check only once, if it can do so without holding others up.
        let commits_next = !are_locked && self.commits_next() && !target.may_cascade && rows <= FEW_ROWS;
        let has_lock = commits_next || !arbiters.is_empty();
        let mode = key_lock_mode(are_locked);
        if has_lock && !self.open_transaction().holds(key_lock, |held| held == mode) {
            self.wait_for_lock(key_lock, mode).await?;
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
        // A row that ON CONFLICT could not see may be repeated in other keys too, and they must not report it first.
        let is_conflict_key = |key: &Index| target.conflict_keys.contains(&key.id);
        for key in table.enforced_keys().filter(|key| keys.contains(&key.id)).sorted_by_key(|key| !is_conflict_key(key))
        {
            let is_arbiter = arbiters.contains(&key.id);
            // The check would read the very rows that the statement has searched.
            let is_unchanged = |storage| view.snapshot.state().version_of(storage) <= read_at;
            let is_searched = target.searched_keys.contains(&key.id) && table.storages().all(is_unchanged);
            if view.work.pending_checks.is_deferred(key.id, key.timing()) {
                has_deferred = true;
            } else if !is_searched && (!is_arbiter || had_fixed_snapshot) || !self.checks_incrementally() {
                let whole = view.catalog.root_table(root).filter(|root| root.spans_partitions(key));
                let on = only_segment.filter(|_| is_local(table, key));
                let outcome = self.check_key(whole.unwrap_or(table), key, Some(new_rows), on, &view).await;
                let is_repeated = outcome.as_ref().is_err_and(|error| error.state == SqlState::UNIQUE_VIOLATION);
                if is_repeated && had_fixed_snapshot && is_conflict_key(key) {
                    // If its own snapshot has both rows, the statement has broken the key by itself.
                    let own_view = self.open_transaction().view().await?;
                    self.check_key(whole.unwrap_or(table), key, Some(new_rows), on, &own_view).await?;
                    outcome.map_err(as_unseen_conflict)?;
                } else {
                    outcome?;
                }
            }
        }
        drop(view);
        if checked_at.is_some() || has_deferred {
            let unconfirmed = self.pending_checks().keys.entry(root).or_default();
            unconfirmed.checked_at = unconfirmed.checked_at.or(checked_at);
            unconfirmed.rows += rows;
            unconfirmed.has_unlocked_values |= !are_locked;
            unconfirmed.lock = key_lock;
            unconfirmed.was_deferred |= has_deferred;
        }
        Ok(self.checks_incrementally())
    }

    /// Returns the key lock that ON CONFLICT has taken for this target, if any.
    pub(super) fn note_conflict_lock(&mut self, target: &Target, rows: u64) -> Option<ObjectId> {
        let table = &target.table;
        let conflict_keys: Vec<_> = table.keys().filter(|key| target.conflict_keys.contains(&key.id)).collect();
        let lock = table.key_lock().unwrap_or(conflict_keys.first()?.id);
        let covers_hints = conflict_keys.iter().any(|key| !table.enforces(key));
        self.open_transaction().conflict_locks.note(target.root, lock, covers_hints, rows);
        Some(lock)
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
        if !self.open_transaction().has_unconfirmed_keys() || self.confirm_keys_by_locks().await? {
            return Ok(());
        }
        let unconfirmed = self.open_transaction().work.pending_checks.keys.clone();
        let catalog = self.open_transaction().latest_view().await?.catalog;
        let table_of = |id: ObjectId| catalog.get(id).and_then(|relation| relation.as_table());
        let given_up = loop {
            let given_up = self.open_transaction().conflict_locks.given_up();
            let mut locks = BTreeMap::new();
            for (id, keys) in &unconfirmed {
                locks.extend(
                    table_of(*id)
                        .and_then(|it| it.key_lock())
                        .map(|lock| (lock, key_lock_mode(!keys.has_unlocked_values))),
                );
            }
            for (id, given_up) in &given_up {
                locks.extend(table_of(*id).map(|it| (it.key_lock().unwrap_or(given_up.lock), LockMode::Modify)));
            }
            let mut locks = Vec::from_iter(locks);
            locks.extend(super::foreign_keys::locks(&self.open_transaction().work.pending_checks.foreign_keys));
            match self.take_key_locks(locks).await {
                Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                outcome => break outcome.map(|()| given_up)?,
            }
        };
        self.open_transaction().conflict_locks.keep_all();
        let view = self.open_transaction().latest_view().await?;
        // Whoever held a key lock before may have added a partition, and rows in it.
        let table_of = |id: ObjectId| view.catalog.get(id).and_then(|relation| relation.as_table());
        for (id, ConflictLock { covers_hints, rows, .. }) in given_up {
            let Some(table) = table_of(id) else { continue };
            let keys: Vec<_> = table.keys().filter(|key| covers_hints || table.enforces(key)).collect();
            for key in keys {
                self.check_key(table, key, Some(own_rows(rows)), None, &view).await.map_err(as_unseen_conflict)?;
            }
        }
        for (id, UnconfirmedKeys { checked_at, rows, has_deleted_since, was_deferred, .. }) in unconfirmed {
            let Some(table) = table_of(id) else { continue };
            for key in table.enforced_keys() {
                // A conflict is between a row of ours and one that has committed since, so either kind leads to it.
                let among = match checked_at.filter(|checked_at| *checked_at < view.snapshot.commit()) {
                    _ if was_deferred && key.timing() != Timing::Immediate => own_rows(rows),
                    None => continue,
                    Some(_) if rows <= FEW_ROWS || has_deleted_since => own_rows(rows),
                    Some(checked_at) => Recent { since: Since::Commit(checked_at), estimated_rows: FEW_ROWS },
                };
                self.check_key(table, key, Some(among), None, &view).await?;
            }
        }
        self.confirm_foreign_keys(&view.work.pending_checks.foreign_keys, &view).await
    }

    /// Spares the last check if all the new values are locked, and no writer that had not locked its own has committed
    /// since they were checked. Returns whether it did, and otherwise takes no lock.
    async fn confirm_keys_by_locks(&mut self) -> Result<bool> {
        let transaction = self.open_transaction();
        let work = transaction.work.clone();
        let PendingChecks { keys, foreign_keys, .. } = &work.pending_checks;
        let has_more_to_do =
            !foreign_keys.is_empty() || !work.catalog.is_empty() || !transaction.conflict_locks.given_up().is_empty();
        if has_more_to_do || keys.values().any(|it| it.has_unlocked_values) {
            return Ok(false);
        }
        let before = transaction.locks();
        let locks: Vec<_> = keys.values().map(|it| (it.lock.into(), LockMode::ModifyRows)).collect();
        let checked_at = keys.values().map(|it| it.checked_at).min().flatten();
        let grant = self.lock_all(&locks, Wait::Never).await?;
        let are_confirmed = matches!(grant, Grant::Granted { changed_at, .. } if Some(changed_at) <= checked_at);
        if !are_confirmed {
            self.open_transaction().writer().await?.release_locks_since(&before);
        }
        Ok(are_confirmed)
    }

    /// Holds none of them while it waits for another. ON CONFLICT takes a key lock early, and so out of any order.
    pub(super) async fn take_key_locks(&mut self, mut locks: Vec<(ObjectId, LockMode)>) -> Result<()> {
        let kept = self.open_transaction().locks();
        while let Some(&first) = locks.first() {
            self.handle.activity().waits_for_lock = true;
            let outcome = self.take_locks_once(&[first]).await;
            self.handle.activity().waits_for_lock = false;
            outcome?;
            let writer = self.open_transaction().writer().await?;
            let mut taken = 1;
            while let Some(&(lock, mode)) = locks.get(taken)
                && writer.lock(lock, mode, Some(Duration::ZERO)).await?
            {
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
        let are_own = matches!(among, Some(Recent { since: Since::Statement(_), .. }));
        let is_hashed = matches!(table.distribution, Distribution::Hashed(_));
        let on = match on {
            // The transaction's own rows can be repeated only where it has written, so a lost segment need not be asked.
            None if are_own && is_hashed && is_local(table, key) && !view.leader.lost_segments().is_empty() => {
                Some(view.work.statements.keys().copied().collect_vec()).filter(|written| !written.is_empty())
            }
            on => on.map(|segment| vec![segment]),
        };
        if let Some(Recent { since: Since::Statement(_), estimated_rows: rows @ FEW_ROWS.. }) = among {
            let statistics = self.warehouse.dispatcher.statistics.of(table, view).await;
            among.take_if(|_| statistics.is_some_and(|statistics| rows as f64 * MOSTLY_NEW >= statistics.rows));
        }
        let assertion =
            Assertion::unique(&view.catalog, table, key, among.filter(|_| self.checks_incrementally()), on.as_deref())?;
        let may_show = view.may_read(self.current_role(), table.id);
        self.assert(assertion, may_show, view).await
    }

    fn checks_incrementally(&self) -> bool {
        model::Rules::without(self.settings.disabled_rules()).is_enabled(Rule::IncrementalKeyCheck)
    }

    pub(super) async fn assert(&mut self, assertion: Assertion, may_show_values: bool, view: &ReadView) -> Result<()> {
        let mut query = assertion.query.clone();
        query.columns.has_hidden_rows = !may_show_values;
        let dispatch = self.dispatch(query, view.clone());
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
