//! Starts out of turn, in whatever memory is free, the queries that should not wait behind longer ones.
//!
//! Such a query takes no place until it has run for too long to be short. It then goes on as any long query, and loses no work.
//!
//! Invariant: none starts early while those that did are all that keep the query whose turn it is from its memory. The
//! exception is one writer at a time.

use std::time::{Duration, Instant};

use crate::{CLASS_RATIO, Demand, EARLIEST_RECALL, LONG_QUEUE, Lane, OVERSTAY, Queue, Running, Tally};

/// How many of a role's queries may be running that started early for one [`Reason`].
const EARLY_PLACES: usize = 3;
/// A trial is taken for long once it has run so many times longer than a short query's work.
const TRIAL_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    /// It updates or deletes rows, and so holds locks.
    Write,
    /// It is expected to be short, though not enough for the short lane.
    Short,
    /// It is the first of its shape, so only its estimate says that it is long.
    Trial,
    /// It belongs in the short lane, which is full.
    Overflow,
}

/// One role's running queries that started early.
#[derive(Clone, Copy, Default)]
pub(crate) struct EarlyStarts {
    /// By reason. Only those that were expected to be short cease to count when they prove long.
    counts: [usize; 4],
    /// The least work of those that count as short.
    min_work: Option<Duration>,
    has_undecided_trial: bool,
}

impl EarlyStarts {
    pub fn add(&mut self, reason: Reason, work: Duration, is_long: bool) {
        self.counts[reason as usize] += usize::from(reason != Reason::Short || !is_long);
        self.has_undecided_trial |= reason == Reason::Trial && !is_long;
        if reason == Reason::Short && !is_long {
            self.min_work = Some(self.min_work.map_or(work, |least| least.min(work)));
        }
    }

    /// Whether none like it is running. A short query is not like those that are far larger.
    fn would_be_first(&self, reason: Reason, work: Duration) -> bool {
        match reason {
            Reason::Short => self.min_work.is_none_or(|least| work < least / CLASS_RATIO as u32),
            _ => self.counts[reason as usize] == 0,
        }
    }

    /// Trials go one at a time, or a burst of new reports would use them all.
    fn allows_another(&self, reason: Reason) -> bool {
        self.counts[reason as usize] < EARLY_PLACES && !(reason == Reason::Trial && self.has_undecided_trial)
    }
}

impl<T> Queue<T> {
    pub(crate) fn takes_a_place(&self, running: &Running, now: Instant) -> bool {
        let (factor, least) = match running.early {
            None | Some(Reason::Overflow) => return true,
            Some(Reason::Trial) => (TRIAL_FACTOR, Duration::ZERO),
            Some(Reason::Short | Reason::Write) => (OVERSTAY, EARLIEST_RECALL),
        };
        now - running.since >= self.workload.short_work().saturating_mul(factor).max(least)
    }

    /// `short` and `blocked` are the short query and the other whose turn it is, and which lack memory.
    pub(crate) fn next_early(&self, short: Option<u64>, blocked: Option<u64>, tally: &Tally) -> Option<(u64, Reason)> {
        let demand_at = |place| &self.waiting[&place].0;
        let would_delay =
            blocked.is_some_and(|place| self.fits_beside(tally.long - tally.early, demand_at(place), tally));
        let is_blocked_by_overflow = blocked.is_some_and(|place| self.fits_beside(tally.long, demand_at(place), tally));
        let may_overflow = |demand: &Demand| {
            // Those that only look short could be misjudged, so together they never hold more than their lane has.
            let fits_lane = tally.unmeasured_short + demand.memory.minimum <= self.pool - self.main_pool();
            (demand.is_measured() || fits_lane) && !is_blocked_by_overflow && self.has_spare_memory(demand, tally)
        };
        // Far smaller ones cannot keep the first from its memory for long.
        let smaller_than = |first| {
            let most = demand_at(first).memory.minimum / CLASS_RATIO as usize;
            let waiting = self
                .waiting
                .iter()
                .take(LONG_QUEUE)
                .filter(move |(_, (it, _))| it.memory.minimum < most && self.lane(it) == Lane::Short);
            waiting.filter(|(_, (it, _))| !it.is_probe && self.has_turn(it, tally)).map(|(place, _)| *place)
        };
        let mut shorts = short.into_iter().chain(short.into_iter().flat_map(smaller_than));
        if let Some(place) = shorts.find(|place| may_overflow(demand_at(*place))) {
            return Some((place, Reason::Overflow));
        }
        let waiting_role = short.map(demand_at).filter(|first| first.is_measured()).map(|first| first.tenant().role);
        let may_start = |demand: &Demand, reason| {
            // It would take the memory for which a far shorter query of its role is waiting.
            if reason == Reason::Short && waiting_role == Some(demand.tenant().role) {
                return false;
            }
            let own = tally.role(demand).early;
            let leaves_room = self.has_memory(Lane::Long, demand.memory.minimum + self.largest_short(), tally);
            let has_turn = own.would_be_first(reason, demand.work) || own.allows_another(reason) && leaves_room;
            let is_only_writer = reason == Reason::Write && !tally.has_early_writer;
            // Those that only look short could be misjudged, and would come to hold everything.
            let is_trusted = demand.is_measured() && tally.early < self.main_pool() / 2;
            (is_only_writer || has_turn && !would_delay && (is_trusted || self.leaves_some_memory(demand, tally)))
                && self.is_within_concurrency(demand)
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
            _ if demand.is_probe || demand.is_memory_retry || demand.is_load => None,
            // Beside one writer, the short lane still has room for its largest query.
            _ if self.lane(demand) == Lane::Short => {
                (demand.is_write && !tally.has_early_writer).then_some(Reason::Write)
            }
            Demand { is_write: true, .. } => Some(Reason::Write),
            Demand { shape: None, .. } => None,
            Demand { work, .. } if *work < self.workload.short_work() && !demand.is_unknown() => Some(Reason::Short),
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
    fn an_update_leaves_the_short_class_at_once_however_long_the_queries_are() {
        let (queue, _) = busy();
        let update = Demand { is_write: true, ..of_shape(1, 10) };
        assert!(queue.grant(&update).short_work < executor::MIN_SHORT_WORK);
    }

    #[test]
    fn one_update_at_a_time_passes_a_full_short_lane() {
        let mut queue = queue_of(&[(demand(5, 1), "look-up"); 8]);
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), 5);
        (0..2).for_each(|_| _ = queue.join(Demand { is_write: true, ..demand(5, 1) }, "update"));
        assert_eq!(started(&mut queue, now), ["update"]);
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
        assert_eq!((counts, queue.running.len()), ([1, 1, 1, 0, 0], PLACES + EARLY_PLACES));
    }

    #[test]
    fn after_a_recall_those_that_overflow_the_short_lane_cannot_starve_look_ups() {
        let measured = Demand { shape: Some(0), ..demand(13, 1) };
        let mut queue = queue_of(&[]);
        queue.learn(0, measured.work, measured.work);
        (0..3).for_each(|_| _ = queue.join(measured, "measured"));
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), 3);
        (0..5).for_each(|_| _ = queue.join(demand(1, 1), "look-up"));
        queue.is_rarests_turn = Some(true);
        let mut has_started = || {
            queue.join(measured, "measured");
            let oldest = *queue.running.keys().next().unwrap();
            queue.leave(oldest);
            started(&mut queue, now).contains(&"look-up")
        };
        assert!((0..4).any(|_| has_started()));
    }

    #[test]
    fn a_look_up_does_not_hold_up_the_overflow_but_those_that_only_look_short_keep_to_their_lanes_size() {
        let measured = Demand { shape: Some(0), ..demand(10, 1) };
        let mut queue = queue_of(&[]);
        queue.learn(0, measured.work, measured.work);
        (0..3).for_each(|_| _ = queue.join(measured, "measured"));
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), 3);
        queue.join(demand(10, 1), "look-up");
        queue.join(measured, "measured");
        (0..5).for_each(|_| _ = queue.join(demand(10, 1), "look-up"));
        assert_eq!(started(&mut queue, now), ["look-up", "measured", "look-up"]);
    }

    #[test]
    fn endless_overflow_cannot_starve_a_large_query() {
        let measured = Demand { shape: Some(0), ..demand(10, 1) };
        let mut queue = queue_of(&[]);
        queue.learn(0, measured.work, measured.work);
        (0..20).for_each(|_| _ = queue.join(measured, "measured"));
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), 10);
        queue.join(demand(75, 60_000), "large");
        let has_started = |turn: usize| {
            queue.join([measured, demand(10, 1)][turn % 2], "short");
            let oldest = *queue.running.keys().next().unwrap();
            queue.leave(oldest);
            started(&mut queue, now).contains(&"large")
        };
        assert!((0..10).any(has_started));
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
