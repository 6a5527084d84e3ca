//! Takes many locks at once, and says when what they cover was last changed.
//!
//! That lets a statement run first and lock afterwards: if nothing has changed since its snapshot, it is as if it had
//! held the locks all along.
//!
//! Invariant: a commit is noted before its locks are released, so the next holder is always told of it.

use std::time::Duration;

use model::{CommitNumber, LockMode, Lockable, Result, TxnId};
use protocol::Marks;

use super::rows::{MAX_ROW_LOCKS, is_mark};
use super::{LockManager, is_row};

#[derive(Clone, Debug)]
pub struct LockBatch {
    /// They are taken in this order, but for the rows, which are taken last and together.
    pub locks: Vec<(Lockable, LockMode)>,
    /// A transaction numbers its batches from one, and releases its rows by those numbers.
    pub number: u64,
    /// Whether this wait is to fail, rather than another, if they deadlock. One for [marks](super::marks) goes on.
    pub gives_way: bool,
    /// Set if its session would give up the rows of all batches after this one, to end a deadlock.
    pub spares_rows_after: Option<u64>,
    pub timeout: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Grant {
    /// Neither commit is earlier than the last that changed, or that only moved, any row that the locks cover.
    Granted { changed_at: CommitNumber, moved_at: CommitNumber },
    /// Some of the locks may have been granted.
    TimedOut,
    /// There is no room for so many row locks. None was taken.
    TooMany,
    /// It was in a deadlock by a row that it can spare, and is to release those.
    GaveWay,
}

/// Ends what a batch has offered to do in a deadlock.
struct GivingWay<'a>(&'a LockManager, TxnId);

impl Drop for GivingWay<'_> {
    fn drop(&mut self) {
        let mut table = self.0.table.lock();
        table.giving_way.remove(&self.1);
        table.spare_rows.remove(&self.1);
    }
}

impl LockManager {
    /// Fails with 40P01 if it would deadlock. Dropping the future leaves the queue.
    pub async fn acquire_all(&self, txn: TxnId, batch: &LockBatch) -> Result<Grant> {
        if !self.reserve_rows(txn, batch) {
            return Ok(Grant::TooMany);
        }
        let is_granted = if batch.timeout == Some(Duration::ZERO) {
            batch.locks.iter().all(|&(object, mode)| self.try_acquire(txn, object, mode))
        } else {
            let _giving_way = self.offer_for(txn, batch);
            // Once a task has used up its turn, Tokio reports even a granted lock as pending, unless told not to.
            let granted = tokio::task::unconstrained(self.acquire_in_order(txn, batch));
            let was_taken_up = || batch.spares_rows_after.is_some() && !self.table.lock().spare_rows.contains_key(&txn);
            match tokio::time::timeout(batch.timeout.unwrap_or(Duration::MAX), granted).await {
                Ok(Err(_)) if was_taken_up() => return Ok(Grant::GaveWay),
                outcome => outcome.ok().transpose()?.is_some(),
            }
        };
        Ok(if is_granted { self.grant_of(txn, batch) } else { Grant::TimedOut })
    }

    fn offer_for(&self, txn: TxnId, batch: &LockBatch) -> GivingWay<'_> {
        let mut table = self.table.lock();
        table.giving_way.extend(batch.gives_way.then_some(txn));
        table.spare_rows.extend(batch.spares_rows_after.map(|after| (txn, after)));
        GivingWay(self, txn)
    }

    fn reserve_rows(&self, txn: TxnId, batch: &LockBatch) -> bool {
        let rows = || batch.locks.iter().copied().filter(|(object, _)| is_row(object));
        let mut table = self.table.lock();
        // Marks are what a transaction falls back on when its rows are too many.
        let are_marks = batch.locks.len() <= MAX_ROW_LOCKS && rows().all(|(_, mode)| is_mark(mode));
        // Many marks in Share mode are only ever asked about, and released at once.
        let kept = rows().filter(|(_, mode)| *mode == LockMode::Append).count();
        let has_room = are_marks && (kept <= 1 || table.rows.has_room_for_marks(kept))
            || table.rows.has_room(txn, rows().map(|(row, _)| row));
        if has_room {
            rows().for_each(|(row, mode)| table.rows.add(txn, row, mode, batch.number));
        }
        has_room
    }

    async fn acquire_in_order(&self, txn: TxnId, batch: &LockBatch) -> Result<()> {
        let (rows, others): (Vec<_>, Vec<_>) = batch.locks.iter().partition(|(object, _)| is_row(object));
        for (object, mode) in others {
            self.acquire(txn, object, mode).await?;
        }
        if !rows.is_empty() {
            self.acquire_row_set(txn, &rows).await?;
        }
        Ok(())
    }

    fn grant_of(&self, txn: TxnId, batch: &LockBatch) -> Grant {
        let table = &mut *self.table.lock();
        let mut changed_at = CommitNumber::default();
        let mut moved_at = CommitNumber::default();
        for &(object, mode) in &batch.locks {
            let mut last = table.commits.changed_at(object, mode);
            if let Lockable::Row { table: root, .. } = object {
                let without_lock = table.commits.changed_at(Lockable::UnlockedRows(root), mode);
                // Others go on committing under a mark while it is held.
                last = if is_mark(mode) { last } else { table.rows.changed_at(txn, object, last) }.max(without_lock);
            } else {
                moved_at = moved_at.max(table.commits.moved_at(object, mode));
            }
            changed_at = changed_at.max(last);
        }
        Grant::Granted { changed_at, moved_at }
    }

    /// Call before the transaction's locks are released.
    pub fn note_commit(&self, txn: TxnId, commit: CommitNumber, is_compaction: bool) {
        let held = self.held_with_rows(txn);
        let commits = &mut self.table.lock().commits;
        held.iter().for_each(|&(object, mode)| commits.note(object, mode, commit, is_compaction));
        commits.note_marks(commit, &marks_among(&held));
    }

    /// What the log is to remember of a transaction's locks when it commits.
    pub fn marks_of(&self, txn: TxnId) -> Marks {
        marks_among(&self.held_with_rows(txn))
    }

    fn held_with_rows(&self, txn: TxnId) -> Vec<(Lockable, LockMode)> {
        let held = self.held_by(txn);
        let table = &*self.table.lock();
        let with_modes = |row| {
            let modes = table.locks.get(&row).and_then(|lock| lock.holders.get(&txn));
            modes.into_iter().flatten().map(move |mode| (row, *mode))
        };
        held.iter().chain(table.rows.of(txn).flat_map(with_modes)).collect()
    }
}

fn marks_among(held: &[(Lockable, LockMode)]) -> Marks {
    let mut marks = Marks::default();
    for lock in held {
        match *lock {
            (Lockable::Row { table, hash }, LockMode::Append) => marks.add(table, Some(hash)),
            (Lockable::UnlockedRows(table), LockMode::Append) => marks.add(table, None),
            _ => {}
        }
    }
    marks
}
