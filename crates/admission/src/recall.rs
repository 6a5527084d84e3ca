//! Takes promises back from queries that have run far longer than their estimates.
//!
//! Such a query looks like a cheap one when it arrives, so no reserve can be kept from it, and enough of them would hold
//! the whole pool. A query that is waiting for memory therefore *recalls* them. They are first asked, and give their
//! memory back if nobody would notice: their segments have finished, or they can start again with their true work as
//! their estimate. Only if that frees nothing for a long time is the youngest forced to stop.
//!
//! The queue knows only how long a query has run, and on a busy cluster all run long. So a query answers a recall only once
//! its own work [`proves_misjudged`].
//!
//! Invariant: a promise stands until its holder has given it back, so a recall never lets memory be promised twice.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::{Demand, LONG_QUEUE, Lane, OVERSTAY, PLACES, Queue, Running, Tally};

/// A query is far longer than some work once it has run for so many times that.
const FAR_LONGER: u32 = 4 * OVERSTAY;
/// No query is recalled before it has run for this long.
pub const EARLIEST_RECALL: Duration = Duration::from_secs(1);
/// A lane that has started nothing for this long forces a query to stop.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The same for the short lane, while misjudged queries hold most of the pool.
const SHORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A query that has run for this long may well run for hours.
pub(crate) const LONG_STAY: Duration = Duration::from_secs(10);
/// A query that has spent less than this on a site gains nothing by starting again, whatever its estimate.
const MIN_MISJUDGED_WORK: Duration = Duration::from_millis(250);

/// How urgently a running query's memory is wanted back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recall {
    Asked,
    Forced,
}

/// Whether a recalled query is long by its own doing, having `spent` so much on one site.
/// Not every cause of delay is measured, so one that outlasts a lane's timeout is taken for long too.
pub fn proves_misjudged(estimate: Duration, spent: Duration, age: Duration) -> bool {
    spent >= estimate.saturating_mul(FAR_LONGER).max(MIN_MISJUDGED_WORK) || age >= TIMEOUT
}

impl Running {
    fn is_far_longer_than(&self, work: Duration, now: Instant) -> bool {
        now - self.since >= work.saturating_mul(FAR_LONGER).max(EARLIEST_RECALL)
    }

    fn is_misjudged(&self, now: Instant) -> bool {
        self.is_far_longer_than(self.demand.work, now)
    }
}

/// How long each query has run that may run for hours, the longest first, and what it holds together with those before it.
#[derive(Default)]
pub(crate) struct Stays(Vec<(Duration, usize)>);

impl Stays {
    pub fn of<'a>(running: impl Iterator<Item = &'a Running>, now: Instant) -> Self {
        let stays = running.map(|running| (now - running.since, running.demand.memory.minimum));
        let mut stays: Vec<_> = stays.filter(|(stay, _)| *stay >= LONG_STAY).collect();
        stays.sort_by_key(|(stay, _)| Reverse(*stay));
        let mut held = 0;
        for (_, minimum) in &mut stays {
            held += *minimum;
            *minimum = held;
        }
        Self(stays)
    }

    pub fn held_by_far_longer_than(&self, work: Duration) -> usize {
        let far_longer = work.saturating_mul(FAR_LONGER);
        let count = self.0.partition_point(|(stay, _)| *stay >= far_longer);
        self.0[..count].last().map_or(0, |(_, held)| *held)
    }
}

/// The waiting query that is least likely to be one of a misjudged crowd: the newest of those whose minimum, which
/// follows from the shape of the plan, the fewest share.
pub(crate) fn rarest<'a>(waiting: impl Iterator<Item = (u64, &'a Demand)> + Clone) -> Option<u64> {
    let mut alike = HashMap::<usize, usize>::new();
    waiting.clone().for_each(|(_, demand)| *alike.entry(demand.memory.minimum).or_default() += 1);
    waiting.min_by_key(|(place, demand)| (alike[&demand.memory.minimum], Reverse(*place))).map(|(place, _)| place)
}

impl<T> Queue<T> {
    /// Recalls what keeps a waiting query from its memory, and returns whether that is news to any query.
    pub(crate) fn recall_for(&mut self, place: u64, waited: Duration, now: Instant) -> bool {
        let Some(&(demand, _)) = self.waiting.get(&place) else { return false };
        let own_lane = self.lane(&demand);
        let tally = &self.tally(now);
        let has_memory = self.may_role_have_more(&demand, tally) && self.can_start(&demand, tally);
        if demand.is_probe || !self.has_turn_but_for_its_role(&demand, tally) || has_memory {
            return false;
        }
        let (lane, recalled) = match own_lane {
            Lane::Short => (Lane::Short, self.surplus_in_short_lane(now)),
            Lane::Load | Lane::Long => (Lane::Long, self.surplus_in_long_lane(&demand, waited, tally, now)),
        };
        let Some(&youngest) = recalled.last() else { return false };
        let stalled = self.running_in(lane).map(|running| now - running.since).fold(waited, Duration::min);
        // A few long queries are what the long lane is for, however poor their estimates.
        let may_force = lane == Lane::Short || self.misjudged_in(Lane::Long, now).len() > PLACES;
        let is_stuck = may_force && stalled >= self.timeout(lane, now);
        if is_stuck && lane == Lane::Long {
            self.forced_for = Some(place);
        }
        let mut is_news = false;
        for place in recalled {
            let recall = if is_stuck && place == youngest { Recall::Forced } else { Recall::Asked };
            if let Some(running) = self.running.get_mut(&place).filter(|running| running.recall < Some(recall)) {
                running.recall = Some(recall);
                is_news = true;
            }
        }
        if is_news && lane == Lane::Short {
            self.is_rarests_turn = Some(true);
        }
        is_news
    }

    /// The one that started first comes first.
    fn misjudged_in(&self, lane: Lane, now: Instant) -> Vec<u64> {
        let misjudged = self.running.iter().filter(|(_, running)| running.lane == lane && running.is_misjudged(now));
        let mut starts: Vec<_> = misjudged.map(|(place, running)| (running.since, *place)).collect();
        starts.sort();
        starts.into_iter().map(|(_, place)| place).collect()
    }

    /// A query that is like no other is no part of a crowd, and may only be slowed by one. It is spared for longer, since
    /// it would start again behind all of that crowd.
    fn surplus_in_short_lane(&self, now: Instant) -> Vec<u64> {
        let mut surplus = self.misjudged_in(Lane::Short, now);
        surplus.retain(|place| {
            let own = &self.running[place];
            let running = self.running.iter().filter(|(other, _)| *other != place).map(|(_, running)| &running.demand);
            let mut others = running.chain(self.waiting.values().take(LONG_QUEUE).map(|(demand, _)| demand));
            now - own.since >= LONG_STAY || others.any(|other| other.memory.minimum == own.demand.memory.minimum)
        });
        surplus
    }

    /// The oldest misjudged queries keep half of the lane's memory. The more work another has done, the longer it is spared.
    fn surplus_in_long_lane(&self, waiter: &Demand, waited: Duration, tally: &Tally, now: Instant) -> Vec<u64> {
        let mut kept = 0;
        let mut surplus = Vec::new();
        for place in self.misjudged_in(Lane::Long, now) {
            let running = &self.running[&place];
            let minimum = running.demand.memory.minimum;
            let is_within_share = kept == 0 || kept + minimum <= self.main_pool() / 2;
            let is_worth_it = waiter.is_load || running.is_far_longer_than(waiter.work, now);
            if is_within_share || !is_worth_it || waited < (now - running.since) / OVERSTAY {
                kept += minimum;
            } else {
                surplus.push(place);
            }
        }
        if self.fits_beside(kept, waiter, tally) { surplus } else { Vec::new() }
    }

    fn timeout(&self, lane: Lane, now: Instant) -> Duration {
        let misjudged = self.running.values().filter(|running| running.lane != Lane::Load && running.is_misjudged(now));
        let held: usize = misjudged.map(|running| running.demand.memory.minimum).sum();
        if lane == Lane::Short && held > self.pool / 2 { SHORT_TIMEOUT } else { TIMEOUT }
    }
}

#[cfg(test)]
mod tests {
    use model::RoleId;
    use model::catalog::Tenant;

    use super::*;
    use crate::tests::{demand, queue_of, started};

    const SECOND: Duration = Duration::from_secs(1);

    fn recalled(queue: &Queue<&str>) -> Vec<(u64, Recall)> {
        queue.running.iter().filter_map(|(place, running)| Some((*place, running.recall?))).collect()
    }

    /// Each is of another role, since one role cannot fill the pool.
    fn crowd(count: usize, demand: Demand, name: &'static str) -> Queue<&'static str> {
        let of_role = |role| (Demand { tenant: Some(Tenant::of_role(RoleId(role))), ..demand }, name);
        queue_of(&Vec::from_iter((1..).map(of_role).take(count)))
    }

    /// Eight queries that were taken for short fill the pool, of which the last two are in the short lane. Four more wait.
    fn filled() -> (Queue<&'static str>, Instant) {
        let mut queue = crowd(12, demand(12, 1), "endless");
        let start = Instant::now();
        let count: usize = (0..4).map(|seconds| started(&mut queue, start + seconds * SECOND).len()).sum();
        assert_eq!(count, 8);
        (queue, start + 4 * SECOND)
    }

    #[test]
    fn a_short_query_recalls_the_misjudged_ones_of_its_lane_and_passes_those_that_wait() {
        let (mut queue, now) = filled();
        let place = queue.join(demand(11, 1), "short");
        queue.join(demand(12, 1), "endless");
        assert!(queue.recall_for(place, SECOND, now));
        assert_eq!(recalled(&queue), [(7, Recall::Asked), (8, Recall::Asked)]);
        assert!(started(&mut queue, now).is_empty(), "a promise stands until it is given back");
        queue.leave(7);
        queue.leave(8);
        assert_eq!(started(&mut queue, now), ["short", "endless"]);
    }

    #[test]
    fn only_the_youngest_is_forced_and_only_once_the_lane_is_stuck() {
        let (mut queue, now) = filled();
        queue.recall_for(9, 100 * SECOND, now);
        assert_eq!(recalled(&queue), [(7, Recall::Asked), (8, Recall::Asked)]);
        queue.recall_for(9, 100 * SECOND, now + SHORT_TIMEOUT);
        assert_eq!(recalled(&queue), [(7, Recall::Asked), (8, Recall::Forced)]);
    }

    #[test]
    fn a_short_query_that_a_crowd_has_slowed_is_not_recalled_with_it() {
        let (mut queue, now) = filled();
        queue.leave(8);
        queue.is_rarests_turn = Some(true);
        let place = queue.join(demand(11, 1), "short");
        assert_eq!(started(&mut queue, now), ["short"]);
        queue.recall_for(9, 2 * SECOND, now + 2 * SECOND);
        assert_eq!(recalled(&queue), [(7, Recall::Asked)]);
        queue.recall_for(9, 2 * SECOND, now + LONG_STAY);
        assert_eq!(recalled(&queue), [(7, Recall::Asked), (place, Recall::Asked)]);
    }

    #[test]
    fn long_queries_are_forced_only_if_they_are_more_than_the_places() {
        for (count, expected) in [(2, Recall::Asked), (PLACES + 1, Recall::Forced)] {
            let mut queue = crowd(count, demand(70 / count, 100), "report");
            let start = Instant::now();
            let all: usize = [0, 60].map(|seconds| started(&mut queue, start + seconds * SECOND).len()).iter().sum();
            assert_eq!(all, count);
            let place = queue.join(demand(20, 50), "medium");
            queue.recall_for(place, 600 * SECOND, start + 1000 * SECOND);
            assert_eq!(recalled(&queue).last(), Some(&(count as u64, expected)));
        }
    }

    #[test]
    fn what_a_forced_query_frees_goes_to_the_query_that_waited_and_not_to_the_crowd() {
        let mut queue = queue_of(&[(demand(5, 1), "endless"); 30]);
        let start = Instant::now();
        (0..5).for_each(|seconds| _ = started(&mut queue, start + seconds * SECOND));
        let place = queue.join(demand(12, 50), "medium");
        let now = start + 100 * SECOND;
        for expected in [&[][..], &[], &["medium"]] {
            queue.recall_for(place, 90 * SECOND, now);
            let (forced, _) = recalled(&queue).into_iter().find(|(_, recall)| *recall == Recall::Forced).unwrap();
            queue.leave(forced);
            assert_eq!(started(&mut queue, now), expected);
        }
    }

    #[test]
    fn a_medium_query_leaves_the_oldest_misjudged_ones_half_of_the_long_lane() {
        let (mut queue, now) = filled();
        let place = queue.join(demand(20, 50), "medium");
        queue.recall_for(place, SECOND, now + 3600 * SECOND);
        assert_eq!(recalled(&queue), [], "an hour's work is not lost to a second's wait");
        queue.recall_for(place, 10 * SECOND, now + 10 * SECOND);
        assert_eq!(recalled(&queue), [4, 5, 6].map(|place| (place, Recall::Asked)));
    }

    #[test]
    fn nothing_is_recalled_for_a_query_that_is_as_long_or_would_still_not_fit() {
        for waiter in [demand(20, 10_000), demand(50, 50)] {
            let (mut queue, now) = filled();
            let place = queue.join(waiter, "long");
            assert!(!queue.recall_for(place, 10 * SECOND, now + 10 * SECOND));
        }
    }

    #[test]
    fn a_query_that_has_only_waited_is_not_misjudged_until_it_outlasts_a_lanes_timeout() {
        let estimate = SECOND / 100;
        assert!(!proves_misjudged(estimate, 10 * estimate, 30 * SECOND));
        assert!(proves_misjudged(estimate, SECOND, SECOND));
        assert!(proves_misjudged(estimate, Duration::ZERO, TIMEOUT));
    }

    #[test]
    fn a_query_that_was_estimated_well_is_not_recalled() {
        let mut queue = queue_of(&[(demand(25, 60_000), "heavy"); 3]);
        let now = Instant::now();
        started(&mut queue, now);
        let place = queue.join(demand(20, 50), "medium");
        assert!(!queue.recall_for(place, 600 * SECOND, now + 600 * SECOND));
    }

    #[test]
    fn a_large_query_that_waits_for_an_endless_one_lets_only_far_smaller_ones_pass() {
        let large = demand(50, 1000);
        let mut queue = queue_of(&[(large, "endless"), (large, "large")]);
        let now = Instant::now();
        assert_eq!(started(&mut queue, now), ["endless"]);
        queue.join(demand(10, 1000), "heavy");
        queue.join(demand(40, 50), "too large");
        queue.join(demand(10, 50), "medium");
        assert!(started(&mut queue, now + SECOND).is_empty());
        assert_eq!(started(&mut queue, now + LONG_STAY), ["medium"]);
    }
}
