//! Starts out of turn the queries of the long lane that should not wait behind long ones.
//!
//! Such a query takes no place until it has run for too long to be short. It then goes on as any long query, and loses no work.
//!
//! Invariant: none starts early while those that did are all that keep the query whose turn it is from its memory.

use std::time::{Duration, Instant};

use crate::{Demand, Lane, Queue, Running, Tally};

/// How many of a role's queries may be running that started early for one [`Reason`].
const EARLY_PLACES: usize = 4;
/// A query is taken for long once it has run so many times longer than a short one's work, or for [`MIN_TRIAL`].
const TRIAL_FACTOR: u32 = 4;
const MIN_TRIAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    /// It updates or deletes rows, and so holds locks.
    Write,
    /// It is expected to be short, though not enough for the short lane.
    Short,
    /// It is the first of its shape, so only its estimate says that it is long.
    Trial,
}

/// One role's running queries that started early.
#[derive(Clone, Copy, Default)]
pub(crate) struct EarlyStarts {
    /// By reason. Only those that were expected to be short cease to count when they prove long.
    counts: [usize; 3],
    has_undecided_trial: bool,
}

impl EarlyStarts {
    pub fn add(&mut self, reason: Reason, is_long: bool) {
        self.counts[reason as usize] += usize::from(reason != Reason::Short || !is_long);
        self.has_undecided_trial |= reason == Reason::Trial && !is_long;
    }

    /// Trials go one at a time, or a burst of new reports would use them all.
    fn allows(&self, reason: Reason) -> bool {
        self.counts[reason as usize] < EARLY_PLACES && !(reason == Reason::Trial && self.has_undecided_trial)
    }
}

impl<T> Queue<T> {
    pub(crate) fn takes_a_place(&self, running: &Running, now: Instant) -> bool {
        let trial = self.workload.short_work().saturating_mul(TRIAL_FACTOR).max(MIN_TRIAL);
        running.early.is_none() || now - running.since >= trial
    }

    /// `blocked` is the load or the long query whose turn it is, and which lacks memory.
    pub(crate) fn next_early(&self, blocked: Option<u64>, tally: &Tally) -> Option<(u64, Reason)> {
        if blocked.is_some_and(|place| self.fits_beside(tally.long - tally.early, &self.waiting[&place].0, tally)) {
            return None;
        }
        let may_start = |demand: &Demand, reason| {
            tally.role(demand).early.allows(reason)
                && self.is_within_concurrency(demand)
                && self.leaves_some_memory(demand, tally)
                && self.has_spare_memory(demand, tally)
        };
        let candidates = self.waiting.iter().filter_map(|(place, (demand, _))| {
            let reason = self.reason_to_start_early(demand, tally).filter(|reason| may_start(demand, *reason))?;
            Some((reason, demand.work, *place))
        });
        candidates.min().map(|(reason, _, place)| (place, reason))
    }

    fn reason_to_start_early(&self, demand: &Demand, tally: &Tally) -> Option<Reason> {
        match demand {
            _ if demand.is_probe || demand.is_memory_retry || self.lane(demand) != Lane::Long => None,
            Demand { is_write: true, .. } => Some(Reason::Write),
            Demand { shape: None, .. } => None,
            Demand { work, .. } if *work < self.workload.short_work() => Some(Reason::Short),
            // Queries that have not ended have not been measured, but their ages say enough.
            Demand { work, shape: Some(shape), .. }
                if tally.stays.held_by_far_longer_than(*work) > tally.long / 2
                    && self.workload.has_measured(*shape) =>
            {
                Some(Reason::Short)
            }
            Demand { is_new, .. } => is_new.then_some(Reason::Trial),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PLACES;
    use crate::tests::{demand, queue_of, started};

    const SECOND: Duration = Duration::from_secs(1);

    fn of_shape(shape: u64, minimum: usize) -> Demand {
        Demand { shape: Some(shape), ..demand(minimum, 60_000) }
    }

    /// Heavy queries fill the places, and more wait. Shape 1 is known to be short.
    fn busy() -> (Queue<&'static str>, Instant) {
        let mut queue = queue_of(&[(of_shape(0, 2), "heavy"); 20]);
        queue.learn(0, 60 * SECOND, 60 * SECOND);
        queue.learn(1, 60 * SECOND, 10 * SECOND);
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), PLACES);
        (queue, now)
    }

    #[test]
    fn a_query_that_is_known_to_be_short_starts_at_once_whatever_its_estimate_and_so_does_an_update() {
        let (mut queue, now) = busy();
        queue.join(of_shape(1, 20), "short");
        queue.join(of_shape(1, 20), "short");
        queue.join(Demand { is_write: true, ..of_shape(0, 10) }, "update");
        assert_eq!(started(&mut queue, now), ["short", "update", "short"]);
    }

    #[test]
    fn the_first_of_a_shape_is_tried_and_the_rest_follow_if_it_proves_short() {
        for (work, expected) in [(10, &["new"; 2][..]), (60, &[])] {
            let (mut queue, now) = busy();
            let [first, ..] = [(); 3].map(|()| queue.join(of_shape(2, 5), "new"));
            assert_eq!(started(&mut queue, now), ["new"]);
            queue.leave(first);
            queue.learn(2, 60 * SECOND, work * SECOND);
            assert_eq!(started(&mut queue, now), expected);
        }
    }

    #[test]
    fn trials_that_prove_long_run_on_and_are_few() {
        let (mut queue, now) = busy();
        (2..20).for_each(|shape| _ = queue.join(of_shape(shape, 1), "new"));
        let counts = [0, 1, 2, 3, 4].map(|step| started(&mut queue, now + step * 200 * SECOND).len());
        assert_eq!((counts, queue.running.len()), ([1, 1, 1, 1, 0], PLACES + EARLY_PLACES));
    }

    #[test]
    fn early_starts_cannot_starve_a_large_query() {
        for early in [of_shape(1, 20), Demand { is_write: true, ..demand(20, 60_000) }] {
            let (mut queue, now) = busy();
            queue.join(demand(75, 60_000), "large");
            let mut has_started = || {
                queue.join(early, "early");
                let oldest = *queue.running.keys().next().unwrap();
                queue.leave(oldest);
                started(&mut queue, now).contains(&"large")
            };
            assert!((0..40).any(|_| has_started()));
        }
    }
}
