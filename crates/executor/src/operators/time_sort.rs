//! Sorts a load by its time through temporary files, once [`TimeOverlap`] has found that worthwhile.
//!
//! It takes only so many rows at a time as one pass can merge, and as leave most of the room for temporary files free.
//!
//! Invariant: every row that it has taken comes out once, after [`TimeSort::flush`] at the latest.

use columnar::TimeOverlap;
use memory::{Account, Sizes};
use model::{Batch, Result, Rule, Rules};
use spill::Spills;

use crate::operators::sort::{Sorted, Sorter};

/// It takes this part of the room for temporary files, which the other segments of the host share too.
const ROOM_DIVISOR: u64 = 16;
/// A shorter sort would do little more than the writer's own window does.
const MIN_WINDOWS: u64 = 2;

pub(super) struct TimeSort {
    overlap: TimeOverlap,
    memory: Account,
    rules: Rules,
    state: State,
}

enum State {
    Passing,
    /// With the bytes that it may still take.
    Taking(Box<Sorter>, u64),
    Giving(Box<Sorted>),
}

impl TimeSort {
    pub fn new(overlap: TimeOverlap, memory: &Account, rules: &Rules) -> TimeSort {
        TimeSort { overlap, memory: memory.clone(), rules: rules.clone(), state: State::Passing }
    }

    /// Returns whether it has taken the rows. Otherwise they are to be written as they come.
    pub fn offer(&mut self, batch: &Batch) -> Result<bool> {
        if matches!(self.state, State::Passing) && self.overlap.observe(batch) {
            let sizes = Sizes::of_process();
            let room = sizes.load_sort_bytes.min(self.memory.room_to_spill()? / ROOM_DIVISOR);
            if room >= MIN_WINDOWS * sizes.load_window_bytes as u64 && self.rules.try_fire(Rule::SortedLoads) {
                self.state = State::Taking(Box::new(Sorter::ascending([self.overlap.time()], &self.memory)), room);
            }
        }
        let State::Taking(sorter, room) = &mut self.state else { return Ok(false) };
        sorter.push(batch)?;
        *room = room.saturating_sub(batch.flat_bytes() as u64);
        if *room == 0 {
            self.flush()?;
        }
        Ok(true)
    }

    /// Has [`Self::next`] give all that it has taken.
    pub fn flush(&mut self) -> Result<()> {
        self.state = match std::mem::replace(&mut self.state, State::Passing) {
            State::Taking(sorter, _) => State::Giving(Box::new(sorter.finish()?)),
            other => other,
        };
        Ok(())
    }

    pub fn is_giving(&self) -> bool {
        matches!(self.state, State::Giving(_))
    }

    /// A batch without rows means "still working".
    pub fn next(&mut self) -> Result<Option<Batch>> {
        let State::Giving(sorted) = &mut self.state else { return Ok(None) };
        let batch = sorted.next()?;
        if batch.is_none() {
            self.state = State::Passing;
        }
        Ok(batch)
    }
}
