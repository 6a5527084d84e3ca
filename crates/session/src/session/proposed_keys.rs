//! Has ON CONFLICT wait for the other writers of its keys, where locking its rows after it has run would not.
//!
//! A statement that cannot be run twice waits before it runs. And a writer that frees keys without locking them holds one
//! mark for them all, for which DO NOTHING waits before it drops a row.

use std::collections::BTreeSet;

use dispatch::ReadView;
use leader::{Grant, MAX_ROW_LOCKS, Snapshot, Wait};
use model::{LockMode, Lockable, Result, SqlState};
use sql::{Statement, Target};

use super::Session;
use super::row_locks::Locking;
use crate::row_naming::{all_freed_keys, proposed_names, unnamed_freed_keys};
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
            let context = self.context_at(view);
            // A key that cannot be computed fails the statement itself, unless it only lacks a call's result so far.
            let names_of = |keys| self.memory.guarded(|| proposed_names(target, keys, &context)).unwrap_or_default();
            let rows = target.proposed.iter().flat_map(names_of).map(|hash| Lockable::Row { table: target.root, hash });
            let mut rows: Vec<_> = rows.map(|row| (row, LockMode::Exclusive)).collect();
            let mut marks = vec![unnamed_freed_keys(target.root)];
            if rows.len() > MAX_ROW_LOCKS || needs_all_marks {
                rows.clear();
                marks = all_freed_keys(target.root).into();
            }
            rows.retain(|(row, _)| awaited.insert(*row));
            if !rows.is_empty() {
                is_stale |= has_changed(self.probe_locks(&rows, Wait::InTurn).await?, &view.snapshot);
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

    /// Waits for every open UPDATE and DELETE of a table. Fails with 40P01 if one of them is waiting for this transaction.
    async fn await_modifiers(&mut self, target: &Target, view: &ReadView) -> Result<Grant> {
        let ancestors =
            view.catalog.ancestors(target.table.id).into_iter().map(|it| (it.into(), LockMode::IntendModify));
        let locks: Vec<_> = ancestors.rev().chain([(target.table.id.into(), LockMode::Modify)]).collect();
        self.await_holders(&locks).await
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

    /// One at a time, since the leader always has room for a single mark.
    async fn await_marks(&mut self, marks: Vec<Lockable>, snapshot: &Snapshot) -> Result<bool> {
        let mut is_stale = false;
        for mark in marks {
            is_stale |= has_changed_unless_deadlocked(self.await_holders(&[(mark, LockMode::Share)]).await, snapshot)?;
        }
        Ok(is_stale)
    }

    /// Waits for those who hold a conflicting lock.
    async fn await_holders(&mut self, locks: &[(Lockable, LockMode)]) -> Result<Grant> {
        loop {
            match self.probe_locks(locks, Wait::GivingWay).await {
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
    matches!(grant, Grant::Granted { changed_at, .. } if changed_at > snapshot.commit())
}
