//! Shares admission between roles, and holds a resource group to its concurrency.
//!
//! In each lane the role that has the fewest queries running goes first, by its weight. But a query cannot be made to give
//! its memory back without losing its work, so each role also leaves some free for whoever comes next. And a role's first
//! query in a lane may use memory that the other lanes have to spare.

use std::collections::{BTreeMap, VecDeque};

use model::RoleId;

use crate::early::EarlyStarts;
use crate::{Demand, Lane, Queue, Tally};

/// A role starts no long query at all while it holds so many times what is free.
const APPETITE: usize = 3;
/// One start in so many pays no heed to roles, so that a role with one endless query is not shut out by a crowd of others.
const UNRANKED_EVERY: u64 = 4;
/// That helps only a query whose memory happens to be free. So all wait for one that so many in a row have passed.
const MAX_OVERTAKINGS: usize = 64;

/// The sums over one role's running queries.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoleTally {
    /// By lane. Of long queries, only those in places count, here and below.
    pub running: [usize; 3],
    /// The minimums of its long queries.
    pub long: usize,
    /// A bit for each class in which it has a long query.
    pub classes: u64,
    pub early: EarlyStarts,
}

/// For each resource group, how many queries each of its sessions is running.
#[derive(Default)]
pub(crate) struct Sessions(BTreeMap<RoleId, BTreeMap<i32, usize>>);

impl Sessions {
    pub fn add(&mut self, demand: &Demand, change: isize) {
        let sessions = self.0.entry(demand.tenant().group).or_default();
        let queries = sessions.entry(demand.session).or_default();
        *queries = queries.saturating_add_signed(change);
        if *queries == 0 {
            sessions.remove(&demand.session);
        }
        if sessions.is_empty() {
            self.0.remove(&demand.tenant().group);
        }
    }
}

/// The places of the long queries that last started in their turns.
#[derive(Default)]
pub(crate) struct RecentStarts(VecDeque<u64>);

impl RecentStarts {
    pub fn add(&mut self, place: u64) {
        self.0.push_front(place);
        self.0.truncate(MAX_OVERTAKINGS);
    }

    pub fn have_all_passed(&self, place: u64) -> bool {
        self.0.len() == MAX_OVERTAKINGS && self.0.iter().all(|started| *started > place)
    }
}

impl Tally {
    pub(crate) fn role(&self, demand: &Demand) -> RoleTally {
        self.roles.get(&demand.tenant().role).copied().unwrap_or_default()
    }
}

impl<T> Queue<T> {
    /// The lowest goes first.
    pub(crate) fn rank(&self, demand: &Demand, tally: &Tally) -> (u64, usize) {
        let lane = self.lane(demand) as usize;
        if (self.starts[lane] + 1).is_multiple_of(UNRANKED_EVERY) && self.can_start(demand, tally) {
            return (0, 0);
        }
        let tenant = demand.tenant();
        let of_share = tally.shares.get(&tenant.share()).map_or(0, |running| running[lane]);
        // Numbers that are not negative have the order of their bits.
        ((of_share as f64 / tenant.relative_weight()).to_bits(), tally.role(demand).running[lane])
    }

    /// Other roles do not wait for one that its own role's queries keep from its memory.
    pub(crate) fn is_starving(&self, place: u64, tally: &Tally) -> bool {
        let (demand, _) = &self.waiting[&place];
        self.recent_starts.have_all_passed(place) && self.fits_beside(tally.role(demand).long, demand, tally)
    }

    /// A session counts once, or its statements could wait for its own cursors. Nor is one held back for whose locks others
    /// wait, since those may be the ones that are running.
    pub(crate) fn is_within_concurrency(&self, demand: &Demand) -> bool {
        let Some(limit) = demand.concurrency.filter(|_| !demand.blocks_others) else { return true };
        match self.sessions.0.get(&demand.tenant().group) {
            Some(sessions) => sessions.len() < limit as usize || sessions.contains_key(&demand.session),
            None => limit > 0,
        }
    }

    /// Whether the role's long queries hold no more than is free, or twice that while workers would otherwise idle.
    pub(crate) fn leaves_much_memory(&self, demand: &Demand, tally: &Tally) -> bool {
        self.holds_at_most(if self.places.extra() > 0 { 2 } else { 1 }, tally.role(demand), 0, tally)
    }

    pub(crate) fn leaves_some_memory(&self, demand: &Demand, tally: &Tally) -> bool {
        self.holds_at_most(APPETITE, tally.role(demand), 0, tally)
    }

    /// The same, were this query one of them.
    pub(crate) fn would_leave_some_memory(&self, demand: &Demand, tally: &Tally) -> bool {
        self.holds_at_most(APPETITE, tally.role(demand), demand.memory.minimum, tally)
    }

    /// One query alone would leave processors idle, so a role may always have a second.
    fn holds_at_most(&self, times_the_free: usize, role: RoleTally, more: usize, tally: &Tally) -> bool {
        let free = self.main_pool().saturating_sub(tally.loads + tally.in_places + more);
        role.running[Lane::Long as usize] < 2 || role.long + more <= times_the_free * free
    }

    /// Whether there is memory for a query whose turn it is.
    pub(crate) fn can_start(&self, demand: &Demand, tally: &Tally) -> bool {
        let lane = self.lane(demand);
        let is_first = tally.role(demand).running[lane as usize] == 0 && !demand.is_probe;
        self.has_memory(lane, demand.memory.minimum, tally) || is_first && self.has_spare_memory(demand, tally)
    }

    /// Whether a query fits if it uses what the other lanes do not. The short lane keeps enough for its largest query.
    /// One that is run again for want of memory may need all that nobody was promised.
    pub(crate) fn has_spare_memory(&self, demand: &Demand, tally: &Tally) -> bool {
        let kept = if self.lane(demand) == Lane::Short { 0 } else { self.largest_short() };
        let promised = tally.short.max(kept) + tally.loads + tally.long;
        promised + demand.memory.minimum <= self.pool && !demand.is_memory_retry && !tally.has_memory_retry
    }

    /// Loads have half of the main pool. One that is like none of those may go beyond by as much as queries can borrow in return.
    /// One role can fill that too, with loads of many shapes, so a role's first load may go as far again.
    pub(crate) fn has_turn_to_load(&self, demand: &Demand, tally: &Tally) -> bool {
        let is_alike = tally.load_shapes.contains(&demand.shape);
        let is_first = tally.role(demand).running[Lane::Load as usize] == 0;
        let is_crowded = tally.roles.values().any(|role| role.running[Lane::Load as usize] > 1);
        let margins = usize::from(!is_alike) + usize::from(is_first && is_crowded);
        let limit = self.main_pool() / 2 + margins * self.largest_short();
        tally.loads == 0 || tally.loads + demand.memory.minimum <= limit
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{DefaultHasher, Hasher};
    use std::time::{Duration, Instant};

    use model::catalog::Tenant;

    use super::*;
    use crate::PLACES;
    use crate::tests::{demand, queue_of, started};

    fn of_role(role: u32, minimum: usize, work_ms: u64) -> Demand {
        Demand { tenant: Some(Tenant::of_role(RoleId(role))), ..demand(minimum, work_ms) }
    }

    #[test]
    fn a_query_starts_at_once_beside_another_roles_twenty_however_long_those_have_run() {
        for (minimum, work_ms) in [(1, 1000), (10, 1000), (20, 50), (30, 1000), (10, 1), (4, 1)] {
            let mut queue = queue_of(&[(of_role(1, minimum, work_ms), "crowd"); 20]);
            let start = Instant::now();
            let minutes = (0..100).map(|minute| start + Duration::from_secs(60 * minute));
            let now = minutes.inspect(|now| _ = started(&mut queue, *now)).max().unwrap();
            queue.join(of_role(2, minimum.min(20), work_ms), "lone");
            assert_eq!(started(&mut queue, now), ["lone"], "beside those of {minimum} and {work_ms} ms");
        }
    }

    #[test]
    fn roles_that_both_have_many_queries_take_places_by_their_weights() {
        let tenant = Some(Tenant { role: RoleId(2), group: RoleId(3), weight: 200 });
        let mut queue =
            queue_of(&[(of_role(1, 1, 1000), "light"), (Demand { tenant, ..demand(1, 1000) }, "heavy")].repeat(20));
        let order = started(&mut queue, Instant::now());
        assert_eq!((order.len(), order.iter().filter(|name| **name == "heavy").count()), (PLACES, 4));
    }

    #[test]
    fn a_role_with_an_endless_query_is_not_shut_out_by_a_crowd_of_others() {
        let mut queue = queue_of(&[(of_role(0, 1, 1000), "endless")]);
        let now = Instant::now();
        (1..30).for_each(|role| _ = queue.join(of_role(role, 15, 1000), "other"));
        started(&mut queue, now);
        queue.join(of_role(0, 1, 1000), "second");
        let mut has_started = |role| {
            queue.join(of_role(role, 15, 1000), "other");
            let oldest = *queue.running.keys().nth(1).unwrap();
            queue.leave(oldest);
            started(&mut queue, now).contains(&"second")
        };
        assert!((30..100).any(&mut has_started));
    }

    #[test]
    fn a_large_query_of_a_role_with_an_endless_one_is_not_starved_by_roles_that_overlap() {
        let mut queue = queue_of(&[(of_role(0, 1, 1000), "endless")]);
        let now = Instant::now();
        let mut places = [1, 2].map(|role| queue.join(of_role(role, 20, 1000), "other"));
        started(&mut queue, now);
        queue.join(of_role(0, 60, 1000), "large");
        let mut has_started = |turn: usize| {
            let next = queue.join(of_role(turn as u32 % 2 + 1, 20, 1000), "other");
            queue.leave(std::mem::replace(&mut places[turn % 2], next));
            started(&mut queue, now).contains(&"large")
        };
        assert!((0..1000).any(&mut has_started));
    }

    #[test]
    fn no_mix_of_queries_has_memory_promised_twice_or_leaves_any_waiting() {
        for seed in 0..50 {
            let mut hasher = DefaultHasher::new();
            let mut below = |bound: usize| {
                hasher.write_u64(seed);
                hasher.finish() as usize % bound
            };
            let mut queue = queue_of(&[]);
            let mut now = Instant::now();
            for step in 0..400 {
                if step < 150 && below(3) > 0 {
                    let role = below(5) as u32;
                    let most = [4, 12, 75][below(3)];
                    let kind = below(8);
                    let demand = Demand {
                        tenant: Some(Tenant { role: RoleId(role), group: RoleId(10 + role / 2), weight: 100 }),
                        concurrency: (role < 2).then_some(2),
                        session: below(20) as i32,
                        shape: Some(below(10) as u64),
                        is_load: kind == 0,
                        is_write: kind < 2,
                        is_memory_retry: kind == 2,
                        ..demand(1 + below(most), [1, 100, 60_000][below(3)])
                    };
                    queue.join(demand, "query");
                } else if let Some((&place, running)) = queue.running.iter().nth(below(queue.running.len().max(1))) {
                    let Demand { shape, work, .. } = running.demand;
                    queue.leave(place);
                    queue.learn(shape.unwrap(), work, Duration::from_millis(1 << below(16)));
                }
                now += Duration::from_millis(1 << below(14));
                started(&mut queue, now);
                let promised: usize = queue.running.values().map(|running| running.demand.memory.minimum).sum();
                assert!(promised <= queue.pool && (promised > 0 || queue.waiting.is_empty()), "seed {seed}");
                assert!(queue.sessions.0.get(&RoleId(10)).is_none_or(|sessions| sessions.len() <= 2), "seed {seed}");
            }
            assert!(queue.waiting.is_empty() && queue.sessions.0.is_empty(), "seed {seed}");
        }
    }

    #[test]
    fn a_groups_concurrency_counts_sessions_and_holds_up_nobody_else() {
        let tenant = Some(Tenant { role: RoleId(2), group: RoleId(3), weight: 100 });
        let member = |session, work_ms| Demand { tenant, session, concurrency: Some(1), ..demand(1, work_ms) };
        let mut queue = queue_of(&[(member(1, 1000), "cursor")]);
        let now = Instant::now();
        started(&mut queue, now);
        queue.join(member(2, 1), "waits");
        queue.join(member(1, 1), "own");
        queue.join(of_role(1, 1, 1), "outsider");
        assert_eq!(started(&mut queue, now), ["own", "outsider"]);
        queue.leave(1);
        assert!(started(&mut queue, now).is_empty());
        queue.leave(3);
        assert_eq!(started(&mut queue, now), ["waits"]);
    }

    #[test]
    fn a_load_starts_beside_a_crowd_of_endless_ones_and_leaves_queries_their_half() {
        let load = |shape| Demand { is_load: true, shape: Some(shape), ..demand(9, 1000) };
        let mut queue = queue_of(&[(load(1), "endless"); 10]);
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), 4);
        (2..10).for_each(|shape| _ = queue.join(load(shape), "other"));
        queue.join(demand(38, 1000), "query");
        assert_eq!(started(&mut queue, now), ["other", "query"]);
    }
}
