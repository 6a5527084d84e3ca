//! Decides when a query may start, so that the segments' memory is never promised twice.
//!
//! The coordinator sees every query, and nearly every query runs on every segment, so one ledger here stands for
//! all segments and nothing has to be reserved over the network.
//!
//! Invariant: the minimums of the running queries fit in a segment's pool. That alone lets each of them finish.
//! The rest is for speed. Long queries take turns, so that each gets enough memory to spill little. Short ones have
//! a lane of their own, and part of the pool that long ones cannot fill. In each lane a query's place is its
//! arrival plus a handicap that grows with its cost: a cheap query passes a dear one, but only for so long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use executor::MemoryNeed;
use model::{Result, SqlError, SqlState};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A query is short if it costs each segment less than this, and wants little memory.
const SHORT_WORK: Duration = Duration::from_millis(25);
const MAX_RUNNING_LONG: usize = 6;
const HANDICAP_PER_WORK: u32 = 4;
const MAX_HANDICAP: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Short,
    Long,
}

#[derive(Clone, Copy, Debug)]
struct Demand {
    lane: Lane,
    minimum: usize,
    wanted: usize,
}

/// Its place in the queue, with a serial number to break ties.
type Place = (Lane, Instant, u64);

/// The pure part: who is running, and who is next.
struct Queue<T> {
    pool: usize,
    running: BTreeMap<Place, Demand>,
    waiting: BTreeMap<Place, (Demand, T)>,
    serial: u64,
}

impl<T> Queue<T> {
    fn new(pool: usize) -> Self {
        Self { pool, running: BTreeMap::new(), waiting: BTreeMap::new(), serial: 0 }
    }

    fn join(&mut self, need: MemoryNeed, work: Duration, now: Instant, waiter: T) -> Place {
        let lane =
            if work < SHORT_WORK && need.wanted.max(need.minimum) <= self.pool / 8 { Lane::Short } else { Lane::Long };
        // A query that wants more than this will spill however long it waits.
        let wanted = need.wanted.min(self.pool * 2 / 5).max(need.minimum);
        self.serial += 1;
        let place = (lane, now + work.saturating_mul(HANDICAP_PER_WORK).min(MAX_HANDICAP), self.serial);
        self.waiting.insert(place, (Demand { lane, minimum: need.minimum, wanted }, waiter));
        place
    }

    fn leave(&mut self, place: Place) {
        self.running.remove(&place);
        self.waiting.remove(&place);
    }

    /// Starts the first query of a lane, if one fits. None passes the first of its lane, or a large one could starve.
    fn start_next(&mut self) -> Option<T> {
        let first = |lane| self.waiting.iter().find(|(place, _)| place.0 == lane);
        let (&place, _) =
            [Lane::Short, Lane::Long].into_iter().filter_map(first).find(|(_, (demand, _))| self.fits(demand))?;
        let (demand, waiter) = self.waiting.remove(&place)?;
        self.running.insert(place, demand);
        Some(waiter)
    }

    fn fits(&self, demand: &Demand) -> bool {
        let lane = || self.running.values().filter(|running| running.lane == demand.lane);
        match demand.lane {
            Lane::Short => lane().map(|running| running.minimum).sum::<usize>() + demand.minimum <= self.pool / 4,
            Lane::Long => {
                let wanted = lane().map(|running| running.wanted).sum::<usize>() + demand.wanted;
                wanted <= self.long_pool() && lane().count() < MAX_RUNNING_LONG
            }
        }
    }

    fn long_pool(&self) -> usize {
        self.pool - self.pool / 4
    }
}

pub(crate) struct Admission(Mutex<Queue<oneshot::Sender<()>>>);

/// A place in the queue, and then the right to run. Dropping it gives up either.
pub(crate) struct Ticket {
    admission: Arc<Admission>,
    place: Place,
}

impl Admission {
    /// `pool` is what one segment has to lend.
    pub(crate) fn new(pool: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Queue::new(pool))))
    }

    /// `work` is the processor time that the query is expected to take on each segment.
    pub(crate) async fn admit(self: &Arc<Self>, need: MemoryNeed, work: Duration) -> Result<Ticket> {
        let (admit, admitted) = oneshot::channel();
        let place = self.change(|queue| {
            if need.minimum > queue.long_pool() {
                let (needs, has) = (need.minimum >> 20, queue.long_pool() >> 20);
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                    .detail(format!(
                        "Even if it spills, the query needs {needs} MiB on each segment, and may have {has}."
                    ))
                    .hint("Split it into steps, with temporary tables between them."));
            }
            Ok(queue.join(need, work, Instant::now(), admit))
        })?;
        let ticket = Ticket { admission: self.clone(), place };
        admitted.await.map_err(|_| SqlError::internal("a query lost its place in the queue"))?;
        Ok(ticket)
    }

    pub(crate) fn has_waiters(&self) -> bool {
        !self.0.lock().waiting.is_empty()
    }

    fn change<R>(&self, change: impl FnOnce(&mut Queue<oneshot::Sender<()>>) -> R) -> R {
        let mut queue = self.0.lock();
        let outcome = change(&mut queue);
        while let Some(admit) = queue.start_next() {
            let _ = admit.send(());
        }
        outcome
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.admission.change(|queue| queue.leave(self.place));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: MemoryNeed = MemoryNeed { minimum: 10, wanted: 1000 };
    const SMALL: MemoryNeed = MemoryNeed { minimum: 1, wanted: 1 };
    const SECOND: Duration = Duration::from_secs(1);

    fn started(queue: &mut Queue<&'static str>) -> Vec<&'static str> {
        std::iter::from_fn(|| queue.start_next()).collect()
    }

    #[test]
    fn a_short_query_passes_long_ones_that_wait_for_memory() {
        let (mut queue, now) = (Queue::new(100), Instant::now());
        queue.join(LARGE, SECOND, now, "first");
        queue.join(LARGE, SECOND, now, "second");
        queue.join(SMALL, Duration::ZERO, now, "short");
        assert_eq!(started(&mut queue), ["short", "first"]);
    }

    #[test]
    fn a_dear_query_is_passed_by_cheaper_ones_only_for_a_while() {
        let (mut queue, now) = (Queue::new(100), Instant::now());
        queue.join(LARGE, 2 * SECOND, now, "dear");
        let early = queue.join(LARGE, SECOND, now + SECOND, "cheap and early");
        queue.join(LARGE, SECOND, now + 10 * SECOND, "cheap and late");
        assert_eq!(started(&mut queue), ["cheap and early"]);
        queue.leave(early);
        assert_eq!(started(&mut queue), ["dear"]);
    }
}
