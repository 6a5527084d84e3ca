//! A sort of stored rows that any idle worker may help with.
//!
//! Each worker in turn reads enough rows for one run, and then sorts and writes them while others read on. So a run is
//! of consecutive rows, and input that is nearly in order still merges for nothing. Nobody waits for the end: the last
//! worker to leave is given all the runs.
//!
//! Invariant: workers join only while rows are left to read, and leave only once none are. Rows with equal keys keep
//! their order, since runs are numbered as they are read, and only the last rows of all are ever left in memory.

use std::time::Duration;

use model::{Batch, Result};
use parking_lot::Mutex;

use super::Sorter;
use crate::rowset::buckets::BucketRows;

/// A worker that has waited so long for its turn to read gives its place in the pool to another thread.
const BRIEF_WAIT: Duration = Duration::from_millis(1);
/// Then it waits no longer than this. The reader may itself be waiting, for the disk or for a turn that this thread holds.
const MAX_WAIT: Duration = Duration::from_millis(50);

pub struct SharedSort {
    /// Held while a run's rows are read.
    unread: Mutex<Unread>,
    state: Mutex<State>,
}

struct Unread {
    rows: Option<BucketRows>,
    turns: u64,
}

struct State {
    workers: usize,
    is_open: bool,
    /// The rows of those that have left.
    left: Vec<Sorter>,
}

impl SharedSort {
    /// The caller is its first worker.
    pub fn new(rows: BucketRows) -> Self {
        Self {
            unread: Mutex::new(Unread { rows: Some(rows), turns: 0 }),
            state: Mutex::new(State { workers: 1, is_open: true, left: Vec::new() }),
        }
    }

    /// Returns whether the caller has become a worker.
    pub fn join(&self) -> bool {
        let state = &mut *self.state.lock();
        state.workers += usize::from(state.is_open);
        state.is_open
    }

    /// Sorts one more run, whose rows `push` adds to the sorter, unless another worker reads for long.
    /// Returns false once none are left to read.
    pub fn sort_run(&self, sorter: &mut Sorter, push: impl Fn(&mut Sorter, Batch) -> Result<()>) -> Result<bool> {
        let wait = |time| self.unread.try_lock_for(time);
        let Some(mut unread) = wait(BRIEF_WAIT).or_else(|| memory::blocking(|| wait(MAX_WAIT))) else {
            return Ok(true);
        };
        unread.turns += 1;
        sorter.set_sequence(unread.turns);
        loop {
            let Some(batch) = unread.rows.as_mut().and_then(Iterator::next).transpose()? else {
                unread.rows = None;
                return Ok(false);
            };
            let before = sorter.gathered_bytes();
            push(sorter, batch)?;
            // If it has not grown, it was refused memory and has written a run by itself.
            let added = sorter.gathered_bytes().saturating_sub(before);
            if added == 0 || !sorter.has_room_for(2 * added) {
                drop(unread);
                return sorter.write_run().map(|()| true);
            }
        }
    }

    /// Returns all of the rows to the last worker. [`Self::sort_run`] must have returned false.
    pub fn leave(&self, mut sorter: Sorter) -> Result<Option<Sorter>> {
        sorter.prepare_to_be_absorbed()?;
        let mut state = self.state.lock();
        state.is_open = false;
        state.workers -= 1;
        if state.workers > 0 {
            state.left.push(sorter);
            return Ok(None);
        }
        let others = std::mem::take(&mut state.left);
        drop(state);
        sorter.set_sequence(u64::MAX);
        others.into_iter().try_for_each(|other| sorter.absorb(other))?;
        Ok(Some(sorter))
    }
}

#[cfg(test)]
mod tests {
    use memory::Account;

    use super::*;

    #[test]
    fn a_worker_does_not_wait_for_ever_for_another_that_is_reading() {
        let sort = SharedSort::new(Box::new(std::iter::empty()));
        let mut sorter = Sorter::ascending([0], &Account::standalone(0));
        let push = |sorter: &mut Sorter, batch: Batch| sorter.push(&batch);
        let reading = sort.unread.lock();
        assert_eq!(sort.sort_run(&mut sorter, push), Ok(true));
        drop(reading);
        assert_eq!(sort.sort_run(&mut sorter, push), Ok(false));
    }
}
