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
            if target.recorded_keys.is_some() && !locking.is_repeated() && awaited.insert(target.table.id.into()) {
                is_stale |= self.await_modifiers(target, view).await?;
            }
            let context = self.context_at(view);
            // A key that cannot be computed fails the statement itself, unless it only lacks a call's result so far.
            let names_of = |keys| self.memory.guarded(|| proposed_names(target, keys, &context)).unwrap_or_default();
            let rows = target.proposed.iter().flat_map(names_of).map(|hash| Lockable::Row { table: target.root, hash });
            let mut locks: Vec<_> = rows.map(|row| (row, LockMode::Exclusive)).collect();
            locks.push((unnamed_freed_keys(target.root), LockMode::Share));
            if locks.len() > MAX_ROW_LOCKS || target.recorded_keys.is_some() && locking.is_repeated() {
                locks = all_freed_keys(target.root).into();
            }
            locks.retain(|(lock, _)| awaited.insert(*lock));
            if !locks.is_empty() {
                is_stale |= has_changed(self.probe_locks(&locks, Wait::InTurn).await?, &view.snapshot);
            }
            if !self.open_transaction().holds(key_lock, |mode| mode == LockMode::Modify) {
                self.wait_for_lock(key_lock, LockMode::Modify).await?;
                is_stale = true;
            }
        }
        Ok(is_stale)
    }

    /// Waits for every open UPDATE and DELETE of a table, unless one of them is waiting for this transaction's rows.
    async fn await_modifiers(&mut self, target: &Target, view: &ReadView) -> Result<bool> {
        let ancestors =
            view.catalog.ancestors(target.table.id).into_iter().map(|it| (it.into(), LockMode::IntendModify));
        let locks: Vec<_> = ancestors.rev().chain([(target.table.id.into(), LockMode::Modify)]).collect();
        loop {
            match self.probe_locks(&locks, Wait::GivingWay).await {
                Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                Err(error) if error.state == SqlState::DEADLOCK_DETECTED => return Ok(false),
                outcome => return Ok(has_changed(outcome?, &view.snapshot)),
            }
        }
    }

    /// For an attempt with too many rows to lock. If it has dropped any, this waits for all who have freed keys of their
    /// table, and returns whether none of those has committed since `snapshot`.
    pub(super) async fn are_met_keys_still_taken(&mut self, written: &Written, snapshot: &Snapshot) -> Result<bool> {
        // One at a time, since the leader always has room for a single mark.
        for mark in written.tables_with_skipped_rows.iter().copied().flat_map(all_freed_keys) {
            if has_changed(self.probe_locks(&[mark], Wait::InTurn).await?, snapshot) {
                return Ok(false);
            }
        }
        Ok(true)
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

fn has_changed(grant: Grant, snapshot: &Snapshot) -> bool {
    matches!(grant, Grant::Granted { changed_at, .. } if changed_at > snapshot.commit())
}
