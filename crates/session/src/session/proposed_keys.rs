//! Has ON CONFLICT wait for the other writers of its keys, where locking its rows after it has run would not.
//!
//! A statement that cannot be run twice waits before it runs. And a writer that frees keys without locking them holds one
//! mark for them all, for which DO NOTHING waits before it drops a row.

use std::collections::BTreeSet;

use dispatch::ReadView;
use leader::{Grant, MAX_ROW_LOCKS, Snapshot, Wait};
use model::{CommitNumber, LockMode, Lockable, Result, SqlError, SqlState};
use sql::{Statement, Target};

use super::Session;
use super::row_locks::Locking;
use super::takeovers::KEYS_AT_ONCE;
use crate::row_naming::{all_freed_keys, by_key, proposed_names, unnamed_freed_keys};
use crate::written::Written;

fn targets_of(statement: &Statement) -> &[Target] {
    match statement {
        Statement::Write(write) => &write.targets,
        Statement::Explain { statement, analyze: true, .. } => targets_of(statement),
        _ => &[],
    }
}

impl Session {
    /// Call whenever a statement that has its tables' locks is bound, since a key may be the result of one of its calls.
    /// Returns whether it must be bound again in a new view.
    pub(super) async fn await_proposed_keys(
        &mut self,
        statement: &Statement,
        view: &ReadView,
        locking: &Locking,
        awaited: &mut BTreeSet<Lockable>,
    ) -> Result<bool> {
        let mut is_stale = false;
        for target in targets_of(statement) {
            // Those for whom it waits may need the key lock to commit, so it must be ready to give that up.
            let Some(key_lock) = self.note_conflict_lock(target, 0) else { continue };
            if locking.is_tentative() || !self.locks_rows() || target.table.name.is_temporary() {
                continue;
            }
            // A statement that has turned out to be large waits only for those who have freed keys.
            let mut needs_all_marks = target.recorded_keys.is_some() && locking.is_repeated();
            if target.recorded_keys.is_some() && !locking.is_repeated() && awaited.insert(target.table.id.into()) {
                match self.await_modifiers(target, view).await {
                    Err(error) if error.state == SqlState::DEADLOCK_DETECTED => needs_all_marks = true,
                    outcome => is_stale |= has_changed(outcome?, &view.snapshot),
                }
            }
            let mut rows = self.locks_of_constant_keys(target, view);
            let mut marks = vec![unnamed_freed_keys(target.root)];
            if rows.len() > MAX_ROW_LOCKS || needs_all_marks {
                rows.clear();
                marks = all_freed_keys(target.root).into();
            }
            rows.retain(|(row, _)| awaited.insert(*row));
            if !rows.is_empty() {
                let grant = self.probe_locks(&rows, Wait::InTurn).await?;
                if grant != Grant::TooMany {
                    is_stale |= has_changed(grant, &view.snapshot);
                } else if awaited.insert(key_lock.into())
                    && self.probe_as_marks(&rows, Wait::InTurn).await? != Grant::TooMany
                {
                    // Only once, since each binding may propose other keys.
                    is_stale = true;
                } else {
                    marks = all_freed_keys(target.root).into();
                }
            }
            marks.retain(|mark| awaited.insert(*mark));
            is_stale |= self.await_marks(marks, &view.snapshot).await?;
            if !self.open_transaction().holds(key_lock, |mode| mode == LockMode::Modify) {
                self.wait_for_lock(key_lock, LockMode::Modify).await?;
                is_stale = true;
            }
        }
        Ok(is_stale)
    }

    fn locks_of_constant_keys(&mut self, target: &Target, view: &ReadView) -> Vec<(Lockable, LockMode)> {
        let context = self.context_at(view);
        // A key that cannot be computed fails the statement itself, unless it only lacks a call's result so far.
        let names_of = |keys| self.memory.guarded(|| proposed_names(target, keys, &context)).unwrap_or_default();
        let rows = target.proposed.iter().flat_map(names_of).map(|hash| Lockable::Row { table: target.root, hash });
        rows.map(|row| (row, LockMode::Exclusive)).collect()
    }

    /// Asks for rows as marks, for which there is more room. It does not hear of their last change.
    async fn probe_as_marks(&mut self, rows: &[(Lockable, LockMode)], wait: Wait) -> Result<Grant> {
        let marks: Vec<_> = rows.iter().map(|(row, _)| (*row, LockMode::Share)).collect();
        self.probe_locks(&marks, wait).await
    }

    /// If an attempt has left out of its wait one who has freed keys, this waits for each key that it proposed,
    /// and so deadlocks only if one is shared. Returns whether the attempt still counts.
    pub(super) async fn check_passed_keys(
        &mut self,
        targets: &[Target],
        written: &Written,
        read_at: CommitNumber,
        locking: &mut Locking,
    ) -> Result<bool> {
        let locks = &mut self.open_transaction().conflict_locks;
        let has_passed_named = std::mem::take(&mut locks.has_passed_freed_keys);
        let passed_unnamed = std::mem::take(&mut locks.passed_unnamed_keys);
        for target in targets.iter().filter(|target| written.tables_with_skipped_rows.contains(&target.root)) {
            let mut is_stale = has_passed_named && self.await_each_proposed_key(target, written, read_at).await?;
            if let Some(&passed_at) = passed_unnamed.get(&target.root) {
                is_stale |= self.await_contested_keys(target, written).await? > passed_at;
            }
            if !is_stale {
                continue;
            }
            if !self.open_transaction().has_fixed_snapshot() && locking.give_up_attempt() {
                return Ok(false);
            }
            let message = "could not serialize access due to concurrent update";
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message).hint("Run the transaction again."));
        }
        Ok(true)
    }

    /// The latest view, with the keys that an attempt has recorded, though that is not yet part of the transaction.
    async fn view_with_attempt(&mut self, target: &Target, written: &Written) -> Result<ReadView> {
        let transaction = self.open_transaction();
        let before = transaction.work.clone();
        transaction.record_write(written, target.table.storages().collect(), 0);
        let work = std::mem::replace(&mut transaction.work, before);
        Ok(ReadView { work, ..transaction.latest_view().await? })
    }

    /// A writer that has not locked its keys has no names to compare, so the segments are asked which rows it has changed.
    /// If one has a proposed key, this waits for all such writers, and so deadlocks. Returns the last commit of one.
    async fn await_contested_keys(&mut self, target: &Target, written: &Written) -> Result<CommitNumber> {
        let view = self.view_with_attempt(target, written).await?;
        let context = self.context_at(&view);
        let mut is_shared = false;
        for key in Vec::from_iter(target.table.keys().filter(|key| target.conflict_keys.contains(&key.id))) {
            let searches = || sql::contested_keys(target, key, written.first_statement(), &context);
            for search in self.memory.guarded(searches)? {
                is_shared = is_shared || self.rows_of(search, &view).await?.next(1).await?.is_some();
            }
        }
        let lock = [(unnamed_freed_keys(target.root), LockMode::Share)];
        let kept = self.open_transaction().locks();
        let outcome = match is_shared {
            true => self.lock_all(&lock, Wait::InTurn).await,
            // The writer's own wait may have timed out, so that it has committed before the search.
            false => self.lock_giving_way(&lock).await,
        };
        self.open_transaction().writer().await?.release_locks_since(&kept);
        Ok(last_change(outcome?))
    }

    /// Returns whether one of the proposed keys may have changed since `read_at`.
    async fn await_each_proposed_key(
        &mut self,
        target: &Target,
        written: &Written,
        read_at: CommitNumber,
    ) -> Result<bool> {
        let view = self.view_with_attempt(target, written).await?;
        let mut is_stale = false;
        for rows in self.locks_of_constant_keys(target, &view).chunks(KEYS_AT_ONCE) {
            is_stale |= self.await_rows(rows, read_at).await?;
        }
        let Some((recorded, statement)) = target.recorded_keys.as_ref().zip(written.first_statement()) else {
            return Ok(is_stale);
        };
        for key in target.table.keys().filter(|key| target.conflict_keys.contains(&key.id)) {
            let naming = by_key(&target.table, key);
            let mut keys = self.rows_of(sql::recorded_values(recorded, &naming.columns, statement)?, &view).await?;
            while let Some(rows) = self.next_locks(target.root, &naming, &mut keys, LockMode::Exclusive).await? {
                is_stale |= self.await_rows(&rows, read_at).await?;
            }
        }
        Ok(is_stale)
    }

    /// The same for a few rows, whether or not there is room to lock them.
    async fn await_rows(&mut self, rows: &[(Lockable, LockMode)], read_at: CommitNumber) -> Result<bool> {
        if let Grant::Granted { changed_at, .. } = self.probe_locks(rows, Wait::InTurn).await? {
            return Ok(changed_at > read_at);
        }
        let is_held = self.probe_as_marks(rows, Wait::Never).await? == Grant::TimedOut;
        if is_held {
            self.probe_as_marks(rows, Wait::InTurn).await?;
        }
        Ok(is_held)
    }

    /// Waits for every open UPDATE and DELETE of a table. Fails with 40P01 if one of them is waiting for this transaction.
    async fn await_modifiers(&mut self, target: &Target, view: &ReadView) -> Result<Grant> {
        let ancestors =
            view.catalog.ancestors(target.table.id).into_iter().map(|it| (it.into(), LockMode::IntendModify));
        let locks: Vec<_> = ancestors.rev().chain([(target.table.id.into(), LockMode::Modify)]).collect();
        let kept = self.open_transaction().locks();
        let outcome = self.lock_giving_way(&locks).await;
        self.open_transaction().writer().await?.release_locks_since(&kept);
        outcome
    }

    /// If an attempt has dropped rows, this waits for those who may have freed their keys, unless it `has_awaited_rows`
    /// and they have locked theirs. Returns whether any of them has committed since `snapshot`.
    pub(super) async fn await_freed_keys(
        &mut self,
        written: &Written,
        has_awaited_rows: bool,
        snapshot: &Snapshot,
    ) -> Result<bool> {
        let mut marks = Vec::new();
        for &table in &written.tables_with_skipped_rows {
            match has_awaited_rows {
                true => marks.push(unnamed_freed_keys(table)),
                false => marks.extend(all_freed_keys(table)),
            }
        }
        self.await_marks(marks, snapshot).await
    }

    /// One at a time, so that a wait for one keeps nobody from another.
    async fn await_marks(&mut self, marks: Vec<Lockable>, snapshot: &Snapshot) -> Result<bool> {
        let mut is_stale = false;
        for mark in marks {
            let kept = self.open_transaction().locks();
            let outcome = self.share_mark(mark).await;
            self.open_transaction().writer().await?.release_locks_since(&kept);
            is_stale |= has_changed_unless_deadlocked(outcome, snapshot)?;
        }
        Ok(is_stale)
    }

    async fn share_mark(&mut self, mark: Lockable) -> Result<Grant> {
        let lock = [(mark, LockMode::Share)];
        if let grant @ Grant::Granted { .. } = self.lock_all(&lock, Wait::Never).await? {
            return Ok(grant);
        }
        let grant = self.lock_giving_way(&lock).await?;
        // Only a holder that the wait has left out can be in the way now.
        if let Lockable::Row { table, .. } = mark
            && self.lock_all(&lock, Wait::Never).await? == Grant::TimedOut
        {
            let locks = &mut self.open_transaction().conflict_locks;
            if mark != unnamed_freed_keys(table) {
                locks.has_passed_freed_keys = true;
            } else {
                locks.passed_unnamed_keys.insert(table, last_change(grant));
            }
        }
        Ok(grant)
    }

    async fn lock_giving_way(&mut self, locks: &[(Lockable, LockMode)]) -> Result<Grant> {
        loop {
            match self.lock_all(locks, Wait::GivingWay).await {
                Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                outcome => return outcome,
            }
        }
    }

    /// Call once a statement has locked what it could.
    pub(super) async fn mark_unnamed_freed_keys(&mut self, target: &Target, written: &Written) -> Result<()> {
        let Target { table, root, .. } = target;
        let is_shared = self.locks_rows() && !table.name.is_temporary() && table.key_lock().is_some();
        if !is_shared || written.statements.is_empty() {
            return Ok(());
        }
        if target.deletes && !written.are_rows_locked {
            self.pending_checks().tables_with_unnamed_rows.insert(*root);
        }
        if target.frees_keys && self.open_transaction().work.pending_checks.tables_with_unnamed_rows.contains(root) {
            self.lock_all(&[(unnamed_freed_keys(*root), LockMode::Append)], Wait::InTurn).await?;
        }
        Ok(())
    }
}

/// Judges a wait for marks, which leaves out the holders that are waiting for this transaction. Only a leader of release
/// 0.3 ends the whole wait with 40P01 instead, though no key need be shared.
pub(super) fn has_changed_unless_deadlocked(outcome: Result<Grant>, snapshot: &Snapshot) -> Result<bool> {
    match outcome {
        Err(error) if error.state == SqlState::DEADLOCK_DETECTED => Ok(false),
        outcome => Ok(has_changed(outcome?, snapshot)),
    }
}

fn has_changed(grant: Grant, snapshot: &Snapshot) -> bool {
    last_change(grant) > snapshot.commit()
}

fn last_change(grant: Grant) -> CommitNumber {
    if let Grant::Granted { changed_at, .. } = grant { changed_at } else { CommitNumber::default() }
}
