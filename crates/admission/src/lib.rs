//! Decides when a query may start, so that the segments' memory is never promised twice.
//!
//! The leader sees every query, and nearly every query runs on every segment, so one queue here stands for
//! all segments and nothing has to be reserved over the network.
//!
//! Invariant: the minimums of the running queries fit in a segment's pool. That alone lets each of them finish.
//! A query runs on at most one copy of a segment, and each copy has a whole pool, so this holds whichever copies they use.
//!
//! The rest of the policy decides who waits for whom. It goes by the work that queries are expected to do, which it learns
//! from the [`workload`], and it treats roles alike, as [`tenants`]. There are three lanes:
//!
//! - The **short** lane's queries are far smaller than most, and have a quarter of the pool to themselves. One that proves to be long is moved to the long lane as
//!   soon as that has memory for it.
//! - **Loads** run at the pace of their sources, so together they may hold only half of the remainder. A load may also
//!   be five rows in a transaction that holds locks, so loads start before long queries, and room for another load of
//!   the last one's size is kept free.
//! - **Long** queries share a few [`places`]: enough to keep the processors busy, and few enough to spill little. Each waits
//!   for one in proportion to its work, so the cheaper go first and none starves. They are also
//!   sorted into classes by that work, each class four times the last, and every class is sure of a place. So a query
//!   never waits for much larger ones to end.
//!
//! Other short queries, writers and queries that have never been measured start [`early`], without a place.
//!
//! While reads go to the disk, long queries that would read the same bytes start together, for the sake of [`sharing`].
//!
//! Misjudged queries could still come to hold all the memory, so those that wait can [`recall`] it.
//!
//! A query that is run again for want of memory asks for half of the pool, or more. While one such runs, the others stand aside, so
//! that they do not hold up their lanes. One that will wait for ever also stands aside until the queries that came before it have ended.
//!
//! A query whose transaction holds a lock for which others are waiting goes first in its lane, since they would all
//! wait with it.
//!
//! A *probe* is a query that runs beside a slow one, in the hope of shortening it. It only takes memory that is free when
//! nobody else can start. It has no place in the order of arrival or in a class, so no query waits for its turn behind one.

mod driver;
mod early;
mod format;
mod places;
mod recall;
mod sharing;
mod tenants;
#[cfg(test)]
mod tests;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use executor::{MIN_SHORT_WORK, MemoryNeed};
use model::RoleId;
use model::catalog::Tenant;

pub use driver::{Admission, MemoryRetryPermit, Ticket};
use early::Reason;
use places::Places;
use recall::Stays;
pub use recall::{EARLIEST_RECALL, Recall, proves_misjudged};
pub use sharing::Footprint;
use tenants::{RecentStarts, RoleTally, Sessions};
use workload::Workload;
pub use workload::{Usage, shape};

/// The short lane is for queries that are so many times smaller than the longest short one, and that want little memory.
const SHORT_LANE_RATIO: u32 = 8;
/// A query that should be short has proved long once it has done so many times a short one's work.
const SLACK: u32 = 2;
/// The same for one that is estimated as tiny. A look-up that goes to the disk takes many times its estimate.
const LOOK_UPS_SLACK: u32 = 8;
/// A write then takes its turns in its own class. Among the short queries, each newer one would pass it while it held its locks.
const WRITERS_SHORT_WORK: Duration = Duration::from_millis(2);
const CLASS_RATIO: u64 = 4;
/// A long query waits at most so many times longer than one that is only just long.
const LONGEST_WAIT_RATIO: u32 = 8;
/// While fewer long queries than this are running, any may start. There are [more](places) while workers idle.
const PLACES: usize = 6;
/// So many roles are each sure of a place in every class, however many others are taken.
const ROLES_WITH_PLACES: usize = 2 * PLACES;
/// A query that has run this many times longer than its work was misjudged, and moves up out of its class.
const OVERSTAY: u32 = 16;
/// A query that blocks others does not pass one that came this many arrivals before it, which could otherwise starve.
const MAX_PASSED: u64 = 1000;
/// One session's cursors can make a queue far longer than this. Only the end of a running query then has it looked
/// through at once, and those that have waited for a while ask less often.
const LONG_QUEUE: usize = 500;

#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub memory: MemoryNeed,
    /// The work that it is expected to do on each segment. The caller gives the planner's estimate.
    pub work: Duration,
    /// Whether it is a COPY FROM, which goes at the pace of its client or of the disks that hold its files.
    pub is_load: bool,
    /// Whether another transaction is waiting for a lock that this query's transaction holds.
    pub blocks_others: bool,
    /// Whether it is a probe, which may be waiting for memory that its own statement holds.
    pub is_probe: bool,
    /// Whether it is being run again because it was refused memory.
    pub is_memory_retry: bool,
    /// What it reads. It is `None` while the page cache holds all that queries read.
    pub footprint: Option<Footprint>,
    pub tenant: Option<Tenant>,
    /// The process id of its session.
    pub session: i32,
    /// Its [`shape`], if its work will be measured.
    pub shape: Option<u64>,
    /// Whether it loads, updates or deletes rows.
    pub is_write: bool,
    /// Whether it is a retry for memory that will wait however long that takes.
    pub is_patient: bool,
    /// The limit of its resource group. The leader fills it in.
    pub concurrency: Option<u32>,
    /// Whether it has only just come, and is the first of its shape. The queue fills it in.
    pub is_new: bool,
    /// The planner's estimate, once the queue has put a measured figure in `work`.
    pub replaced_estimate: Option<Duration>,
    /// The memory with which others of its shape have spilled nothing. The queue fills it in.
    pub measured_memory: Option<usize>,
}

impl Demand {
    fn tenant(&self) -> Tenant {
        self.tenant.unwrap_or_default()
    }

    fn looks_tiny(&self) -> bool {
        self.replaced_estimate.unwrap_or(self.work) < MIN_SHORT_WORK
    }

    fn is_measured(&self) -> bool {
        self.replaced_estimate.is_some()
    }

    /// Whether its work says nothing beside that of measured queries, since estimates know nothing of the disk.
    fn is_unknown(&self) -> bool {
        self.footprint.is_some() && !self.is_measured()
    }
}

/// What admission tells a query as it starts.
#[derive(Clone, Copy, Debug)]
pub struct WorkGrant {
    /// It is served as short until it has done so much work on a segment.
    pub short_work: Duration,
    pub expected_work: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lane {
    Short,
    Load,
    Long,
}

struct Running {
    demand: Demand,
    lane: Lane,
    since: Instant,
    recall: Option<Recall>,
    early: Option<Reason>,
    /// The place of the query whose companion it is, or else its own.
    convoy: u64,
}

impl Running {
    /// Its estimated work, or more if it has overstayed.
    fn work(&self, now: Instant) -> Duration {
        self.demand.work.max((now - self.since) / OVERSTAY)
    }
}

/// The policy, without clocks or tasks. The running and the waiting queries are both keyed by order of arrival.
struct Queue<T> {
    pool: usize,
    running: BTreeMap<u64, Running>,
    waiting: BTreeMap<u64, (Demand, T)>,
    arrivals: u64,
    /// What long queries leave free for the next load.
    load_room: usize,
    /// Set from a recall in the short lane until no short query waits. Those that wait may be misjudged too, and each
    /// would take a second to show it, so the oldest and the [`recall::rarest`] start in turn.
    is_rarests_turn: Option<bool>,
    /// The query for which one in the long lane was last forced to stop. It may no longer be waiting.
    forced_for: Option<u64>,
    /// The place of the long query that last started, until its companions have started too.
    just_started: Option<u64>,
    /// The long query whose turn has come, and which waits for memory. It may no longer be waiting.
    next_long: Option<u64>,
    places: Places,
    /// How many queries each lane has started in their turns.
    starts: [u64; 3],
    recent_starts: RecentStarts,
    sessions: Sessions,
    workload: Workload,
}

/// The sums over the running queries. They are made once for each decision, since hundreds may run while thousands wait.
#[derive(Default)]
struct Tally {
    /// The minimums in each lane.
    short: usize,
    loads: usize,
    long: usize,
    places: usize,
    /// The part of `long` that is held by queries in places, and the part by those that started early.
    in_places: usize,
    early: usize,
    /// The part of `short` that is held by queries that only look short.
    unmeasured_short: usize,
    has_early_writer: bool,
    roles: BTreeMap<RoleId, RoleTally>,
    roles_with_places: usize,
    /// [`RoleTally::running`], by [`Tenant::share`].
    shares: BTreeMap<RoleId, [usize; 3]>,
    load_shapes: BTreeSet<Option<u64>>,
    has_memory_retry: bool,
    /// Those that have a query in a place.
    convoys: BTreeSet<u64>,
    /// The sum of [`Demand::appetite`] in the long lane.
    appetite: usize,
    stays: Stays,
}

impl Tally {
    /// Just the loads, and long queries that hold so much.
    fn of_main_pool(&self, long: usize) -> Tally {
        Tally { long, loads: self.loads, ..Tally::default() }
    }
}

fn class(work: Duration) -> usize {
    (work.div_duration_f64(MIN_SHORT_WORK) as u64).max(1).ilog(CLASS_RATIO) as usize
}

/// Whether a long query's role has none running in its class.
fn has_own_place(demand: &Demand, tally: &Tally) -> bool {
    match tally.role(demand).classes {
        0 => tally.roles_with_places < ROLES_WITH_PLACES,
        classes => classes & 1 << class(demand.work) == 0,
    }
}

impl<T> Queue<T> {
    fn new(pool: usize, workers: usize) -> Self {
        Self {
            pool,
            running: BTreeMap::new(),
            waiting: BTreeMap::new(),
            arrivals: 0,
            load_room: 0,
            is_rarests_turn: None,
            forced_for: None,
            just_started: None,
            next_long: None,
            places: Places::new(workers),
            starts: [0; 3],
            recent_starts: RecentStarts::default(),
            sessions: Sessions::default(),
            workload: Workload::default(),
        }
    }

    fn join(&mut self, mut demand: Demand, waiter: T) -> u64 {
        if demand.is_load {
            self.load_room = demand.memory.minimum.min(self.main_pool() / 4);
        } else if let Some(shape) = demand.shape {
            demand.is_new = !self.workload.has_seen(shape);
            let estimate = demand.work;
            demand.work = self.workload.expect(shape, estimate, demand.footprint.is_some());
            demand.replaced_estimate = self.workload.has_measured(shape).then_some(estimate);
            demand.measured_memory = self.workload.memory_of(shape);
        }
        if demand.footprint.is_some() {
            self.note_short_cache();
        }
        self.arrivals += 1;
        self.waiting.insert(self.arrivals, (demand, waiter));
        self.arrivals
    }

    /// Returns whether it was running.
    fn leave(&mut self, place: u64) -> bool {
        self.waiting.remove(&place);
        self.running.remove(&place).inspect(|running| self.sessions.add(&running.demand, -1)).is_some()
    }

    /// The same, for a query that has had its chance to do its work.
    fn end(&mut self, place: u64, now: Instant) -> bool {
        if self.running.get(&place).is_some_and(|running| running.lane == Lane::Long && running.early.is_none()) {
            let is_crowded = self.waiting.values().take(LONG_QUEUE).any(|(demand, _)| self.lane(demand) == Lane::Long);
            self.places.note_end(is_crowded, now);
        }
        self.leave(place)
    }

    fn learn_usage(&mut self, shape: u64, work: Duration, usage: Usage) {
        self.places.add_work(usage.most_work.unwrap_or(work));
        let Some(memory) = usage.memory else { return };
        self.workload.learn_memory(shape, memory);
        let waiting = self.waiting.values_mut().take(LONG_QUEUE).map(|(demand, _)| demand);
        let running = self.running.values_mut().map(|running| &mut running.demand);
        for demand in waiting.chain(running).filter(|demand| demand.shape == Some(shape)) {
            demand.measured_memory = self.workload.memory_of(shape);
        }
    }

    /// Returns whether any query of that shape is waiting.
    fn learn(&mut self, shape: u64, estimate: Duration, work: Duration) -> bool {
        let expected = self.workload.learn(shape, estimate, work);
        let waiting = self.waiting.values_mut().take(LONG_QUEUE).map(|(demand, _)| demand);
        let mut is_news = false;
        for demand in waiting.filter(|demand| demand.shape == Some(shape)) {
            demand.replaced_estimate.get_or_insert(estimate);
            demand.work = expected.if_from_disk(demand.footprint.is_some());
            demand.is_new = false;
            is_news = true;
        }
        is_news
    }

    /// One that is expected to be short is given some slack. One whose shape has proved long gets only the least.
    fn grant(&self, demand: &Demand) -> WorkGrant {
        let short_work = self.workload.short_work();
        let short_work = match demand {
            Demand { shape: None, .. } | Demand { is_load: true, .. } => MIN_SHORT_WORK,
            Demand { is_write: true, .. } => WRITERS_SHORT_WORK,
            _ if demand.work < short_work || self.lane(demand) == Lane::Short => {
                short_work.max(demand.work).saturating_mul(SLACK)
            }
            _ if demand.is_measured() => MIN_SHORT_WORK,
            _ => short_work,
        };
        WorkGrant { short_work, expected_work: demand.work }
    }

    /// Lets a patient query take its turn once those that came before it have ended. Returns false if they may be waiting for it.
    fn review_patient(&mut self, place: u64) -> bool {
        let Some((demand, _)) = self.waiting.get_mut(&place).filter(|(demand, _)| demand.is_patient) else {
            return true;
        };
        let mut earlier = self.running.range(..place).map(|(_, running)| running).filter(|it| it.lane != Lane::Short);
        demand.is_patient = earlier.clone().next().is_some();
        !earlier.any(|running| demand.blocks_others || running.demand.session == demand.session)
    }

    /// Starts the first query whose turn it is. If it lacks only memory, no other may pass it, or large queries would starve.
    /// The exception is one that should end long before the queries that hold that memory.
    fn start_next(&mut self, now: Instant) -> Option<T> {
        self.demote(now);
        let tally = &self.tally(now);
        let load = self.first_in(Lane::Load, tally);
        if let Some(companion) = self.next_companion(tally).filter(|_| load.is_none()) {
            let first = self.just_started?;
            let waiter = self.start(companion, self.running[&first].early, now);
            self.running.entry(companion).and_modify(|running| running.convoy = first);
            return waiter;
        }
        self.just_started = None;
        let long_or_load = load.or_else(|| self.first_in(Lane::Long, tally));
        if load.is_none() {
            self.next_long = long_or_load;
        }
        let short = self.first_in(Lane::Short, tally);
        self.is_rarests_turn = short.and(self.is_rarests_turn);
        let can_start =
            |place: &u64| self.can_start(&self.waiting[place].0, tally) && !self.should_gather(*place, tally, now);
        // One that has its memory, and waits only to gather a convoy, does not wait for those that start early.
        let blocked = long_or_load.filter(|place| !self.can_start(&self.waiting[place].0, tally));
        if !short.iter().chain(&long_or_load).any(can_start)
            && let Some((place, reason)) = self.next_early(short, blocked, tally)
        {
            if Some(place) == short {
                self.end_short_turn();
            } else if reason == Reason::Short {
                self.just_started = Some(place);
            }
            return self.start(place, Some(reason), now);
        }
        let firsts = [short, long_or_load, long_or_load.and_then(|first| self.first_to_pass(first, tally))];
        let probes = self.waiting.iter().filter(|(_, (demand, _))| demand.is_probe).map(|(place, _)| *place);
        let place = firsts.into_iter().flatten().chain(probes).find(can_start)?;
        if Some(place) == short {
            self.end_short_turn();
        } else if Some(place) == long_or_load && load.is_none() {
            self.just_started = Some(place);
        }
        self.start(place, None, now)
    }

    /// A query that overflows a full lane has had its turn too. Otherwise the rarest would pass the oldest for as long as it was full.
    fn end_short_turn(&mut self) {
        self.is_rarests_turn = self.is_rarests_turn.map(|was_rarests_turn| !was_rarests_turn);
    }

    fn start(&mut self, place: u64, early: Option<Reason>, now: Instant) -> Option<T> {
        let (demand, waiter) = self.waiting.remove(&place)?;
        let lane = self.lane(&demand);
        self.starts[lane as usize] += u64::from(early.is_none());
        if lane == Lane::Long && early.is_none() {
            self.recent_starts.add(place);
        }
        self.sessions.add(&demand, 1);
        self.running.insert(place, Running { demand, lane, since: now, recall: None, early, convoy: place });
        assert!(
            self.running.values().map(|running| running.demand.memory.minimum).sum::<usize>() <= self.pool,
            "the running queries were promised more memory than a segment has"
        );
        Some(waiter)
    }

    fn tally(&self, now: Instant) -> Tally {
        let mut tally = Tally::default();
        for running in self.running.values() {
            let minimum = running.demand.memory.minimum;
            match running.lane {
                Lane::Short => tally.short += minimum,
                Lane::Load => tally.loads += minimum,
                Lane::Long => tally.long += minimum,
            }
            if running.lane == Lane::Short && !running.demand.is_measured() {
                tally.unmeasured_short += minimum;
            }
            if running.lane == Lane::Long {
                tally.appetite += running.demand.appetite(self.pool);
            }
            tally.has_memory_retry |= running.demand.is_memory_retry;
            let tenant = running.demand.tenant();
            let role = tally.roles.entry(tenant.role).or_default();
            let takes_a_place = !running.demand.is_probe && self.takes_a_place(running, now);
            if let Some(reason) = running.early {
                tally.early += if running.lane == Lane::Long { minimum } else { 0 };
                tally.has_early_writer |= reason == Reason::Write;
                role.early.add(reason, running.demand.work, takes_a_place);
            }
            if !takes_a_place {
                continue;
            }
            role.running[running.lane as usize] += 1;
            tally.shares.entry(tenant.share()).or_default()[running.lane as usize] += 1;
            if running.lane == Lane::Load {
                tally.load_shapes.insert(running.demand.shape);
            } else if running.lane == Lane::Long {
                tally.roles_with_places += usize::from(role.classes == 0);
                role.long += minimum;
                role.classes |= 1 << class(running.work(now));
                tally.places += 1;
                tally.in_places += minimum;
                tally.convoys.insert(running.convoy);
            }
        }
        tally.stays = Stays::of(self.running_in(Lane::Long), now);
        tally
    }

    /// The waiting query that is next in a lane, if it is the turn of any.
    fn first_in(&self, lane: Lane, tally: &Tally) -> Option<u64> {
        let waiting = self.waiting.iter().map(|(place, (demand, _))| (*place, demand));
        let is_due = |demand: &Demand| !demand.is_probe && self.lane(demand) == lane && self.has_turn(demand, tally);
        let mut due: Vec<_> = waiting.filter(|(_, demand)| is_due(demand)).collect();
        let &(oldest, _) = due.first()?;
        let mut near = due.iter().copied().take_while(|(place, _)| place - oldest <= MAX_PASSED);
        if let Some((place, _)) = near.find(|(_, demand)| demand.blocks_others) {
            return Some(place);
        }
        if lane == Lane::Long && self.is_starving(oldest, tally) {
            return Some(oldest);
        }
        let best_rank = due.iter().map(|(_, demand)| self.rank(demand, tally)).min()?;
        due.retain(|(_, demand)| self.rank(demand, tally) == best_rank);
        let &(oldest, oldest_demand) = due.first()?;
        let due = due.iter().copied();
        if lane == Lane::Short && self.is_rarests_turn == Some(true) {
            return recall::rarest(due);
        }
        // Queries whose work is beyond these bounds keep their order.
        let (min_work, max_work) = match lane {
            Lane::Load => return Some(oldest),
            Lane::Short => (self.short_lane_work() / SHORT_LANE_RATIO, self.short_lane_work() * SLACK),
            Lane::Long => (self.short_lane_work(), self.workload.short_work().saturating_mul(LONGEST_WAIT_RATIO)),
        };
        // Waits are counted in arrivals, so that they need no clock and suit any size of cluster.
        let convoy_size = self.convoy_sizes(due.clone().filter(|_| lane == Lane::Long).map(|(_, demand)| demand));
        let urgency = |&(place, demand): &(u64, &Demand)| {
            let waited = (self.arrivals + 1 - place) as f64 * convoy_size(demand) as f64;
            waited / demand.work.clamp(min_work, max_work).as_secs_f64()
        };
        // Memory is being freed for the one whose turn has come. The oldest takes long to get its own if that is most of the pool.
        let mostly_alone = (oldest_demand.memory.minimum > self.main_pool() / 2).then_some((oldest, oldest_demand));
        let protected = mostly_alone.or_else(|| due.clone().find(|(place, _)| Some(*place) == self.next_long));
        let may_start = |&(place, demand): &(u64, &Demand)| {
            protected.filter(|_| lane == Lane::Long).is_none_or(|(other, its)| {
                place <= other || self.has_memory(lane, its.memory.minimum + demand.memory.minimum, tally)
            })
        };
        due.filter(may_start).min_by(|a, b| urgency(b).total_cmp(&urgency(a))).map(|(place, _)| place)
    }

    /// The oldest load or long query that may start while `first` waits for far longer ones to end.
    fn first_to_pass(&self, first: u64, tally: &Tally) -> Option<u64> {
        let (blocked, _) = &self.waiting[&first];
        let may_pass = |demand: &Demand| {
            let held = tally.stays.held_by_far_longer_than(if demand.is_load { Duration::ZERO } else { demand.work });
            held > 0
                && !self.fits_beside(held, blocked, tally)
                && self.fits_beside(held, demand, tally)
                && !demand.is_probe
                && self.lane(demand) != Lane::Short
                && self.has_turn(demand, tally)
        };
        self.waiting.iter().find(|(_, (demand, _))| may_pass(demand)).map(|(place, _)| *place)
    }

    /// Moves the short queries that have overstayed to the long lane, which frees their memory for other short ones.
    /// They do not take memory for which a load, or a long query that came before them, is waiting. Nor do they take
    /// what others were forced to give up.
    fn demote(&mut self, now: Instant) {
        if self.forced_for.is_some_and(|place| self.waiting.contains_key(&place)) {
            return;
        }
        let short_lane_work = self.short_lane_work();
        let has_overstayed = |running: &Running| running.lane == Lane::Short && running.work(now) >= short_lane_work;
        while self.running.values().any(has_overstayed)
            && let tally = &self.tally(now)
            && let Some((&place, running)) = self
                .running
                .iter()
                .find(|(_, running)| has_overstayed(running) && self.would_leave_some_memory(&running.demand, tally))
            && self.has_memory(Lane::Long, running.demand.memory.minimum, &tally.of_main_pool(tally.long))
            && self.first_in(Lane::Load, tally).is_none()
            && self.first_in(Lane::Long, tally).is_none_or(|first| place < first)
        {
            self.running.entry(place).and_modify(|running| running.lane = Lane::Long);
        }
    }

    fn lane(&self, demand: &Demand) -> Lane {
        let limit = match demand.looks_tiny() {
            _ if demand.is_unknown() => MIN_SHORT_WORK,
            true => self.workload.short_work().saturating_mul(LOOK_UPS_SLACK),
            false => self.short_lane_work(),
        };
        match demand {
            Demand { is_load: true, .. } => Lane::Load,
            Demand { memory, work, .. } if *work < limit && memory.wanted <= self.largest_short() => Lane::Short,
            _ => Lane::Long,
        }
    }

    fn has_turn(&self, demand: &Demand, tally: &Tally) -> bool {
        self.has_turn_but_for_its_role(demand, tally) && self.may_role_have_more(demand, tally)
    }

    fn has_turn_but_for_its_role(&self, demand: &Demand, tally: &Tally) -> bool {
        if demand.is_memory_retry && tally.has_memory_retry || demand.is_patient || !self.is_within_concurrency(demand)
        {
            return false;
        }
        match self.lane(demand) {
            Lane::Short => true,
            Lane::Load => self.has_turn_to_load(demand, tally),
            Lane::Long => {
                let has_place = self.has_common_place(demand, tally) || has_own_place(demand, tally);
                // A load may be stalled for hours, so a query that waits for its memory must not hold up the rest.
                let could_start =
                    tally.loads + demand.memory.minimum <= self.main_pool() || self.can_start(demand, tally);
                (demand.blocks_others || has_place) && could_start
            }
        }
    }

    fn may_role_have_more(&self, demand: &Demand, tally: &Tally) -> bool {
        self.lane(demand) != Lane::Long
            || demand.blocks_others
            || self.leaves_much_memory(demand, tally)
            || has_own_place(demand, tally) && self.would_leave_some_memory(demand, tally)
    }

    fn has_memory(&self, lane: Lane, minimum: usize, tally: &Tally) -> bool {
        let Tally { short, loads, long, .. } = *tally;
        match lane {
            _ if short + loads + long + minimum > self.pool => false,
            Lane::Short => short + minimum <= self.pool - self.main_pool(),
            // Only a long query that runs alone may take the room kept for loads. Otherwise it might never run.
            Lane::Long if long > 0 => loads.max(self.load_room) + long + minimum <= self.main_pool(),
            _ => loads + long + minimum <= self.main_pool(),
        }
    }

    /// Whether a load or a long query could start if long queries held only so much.
    fn fits_beside(&self, long: usize, demand: &Demand, tally: &Tally) -> bool {
        self.has_memory(self.lane(demand), demand.memory.minimum, &tally.of_main_pool(long))
    }

    fn running_in(&self, lane: Lane) -> impl Iterator<Item = &Running> {
        self.running.values().filter(move |running| running.lane == lane)
    }

    fn short_lane_work(&self) -> Duration {
        (self.workload.short_work() / SHORT_LANE_RATIO).max(MIN_SHORT_WORK)
    }

    /// The most memory that a query of the short lane may want.
    fn largest_short(&self) -> usize {
        self.pool / 8
    }

    /// The part of the pool that loads and long queries share.
    fn main_pool(&self) -> usize {
        self.pool - self.pool / 4
    }
}
