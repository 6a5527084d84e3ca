//! Plans the moves of homes that follow when a cluster is told its racks or to retire a host, or has grown.
//!
//! A plan moves at most one home of a segment: the one on the retiring host, or else the mirror's. It is found by local
//! search from the present layout, by moving one home or exchanging several for as long as that lowers the [`Cost`].
//!
//! The whole plan goes into the log, so that any leader carries on with it. The failure detector begins its moves, a few
//! at a time.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Add, Range};

use model::config::ClusterConfig;
use model::{HostId, Result, SegmentId, Slot};

use super::{ClusterLayout, refusal, require};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plan {
    /// The version of the layout from which it was made.
    pub layout_version: u64,
    /// The hosts whose racks change, each with its new one.
    pub racks: Vec<(HostId, String)>,
    pub retiring: Option<HostId>,
    /// These replace any moves of an earlier plan that have not begun.
    pub moves: Vec<PlannedMove>,
    /// The cluster's new [width](ClusterLayout::width), if it is to be narrower.
    pub width: Option<u16>,
    /// The segments whose homes trade roles at once.
    pub trades: Vec<SegmentId>,
    /// How many slots each host that has at most one coordinator is to have, if that is more than it has.
    pub slots: u16,
}

/// A move of a segment's home that has yet to begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedMove {
    pub segment: SegmentId,
    pub from: HostId,
    pub to: HostId,
}

impl ClusterLayout {
    /// The layout of a new cluster once it has been told the file's racks. Fails if it could not survive the loss of one.
    pub fn with_racks_of(config: &ClusterConfig) -> Result<ClusterLayout> {
        let mut layout = ClusterLayout::from(config);
        layout.name_racks(config);
        if layout.has_racks() {
            layout.require_no_fatal_loss()?;
        }
        Ok(layout)
    }

    /// Spreads a new cluster's mirrors over the file's racks. It does not name those, since a cluster is founded in a
    /// version that has none.
    pub(super) fn spread_over_racks(&mut self, config: &ClusterConfig) {
        let mut racked = self.clone();
        racked.name_racks(config);
        if !racked.has_racks() {
            return;
        }
        racked.moves = racked.search(&racked.host_ids().collect(), |_| true);
        self.homes = racked.after_plan().homes;
        let mut next_slots = vec![config.segments_per_host; self.hosts.len()];
        for [_, mirror] in &mut self.homes {
            let next = &mut next_slots[usize::from(mirror.host.0)];
            mirror.slot = Slot(*next);
            *next += 1;
        }
    }

    fn name_racks(&mut self, config: &ClusterConfig) {
        for (host, configured) in self.hosts.iter_mut().zip(&config.hosts) {
            host.rack.clone_from(&configured.rack);
        }
    }

    /// The moves that have yet to begin.
    pub fn planned_moves(&self) -> &[PlannedMove] {
        &self.moves
    }

    /// The host that is being emptied, and will then be retired.
    pub fn retiring(&self) -> Option<HostId> {
        self.retiring
    }

    /// Completes a plan with the hosts that answer, if those are enough. Otherwise some moves wait for a host that is
    /// silent, which is part of the layout all the same. So whether a plan is refused does not depend on a failure.
    pub fn plan_preferring(&self, aims: &Plan, answering: &BTreeSet<HostId>) -> Result<(Plan, ClusterLayout)> {
        let among = |hosts: &BTreeSet<HostId>| {
            let mut plan = aims.clone();
            self.complete_plan(&mut plan, hosts).map(|planned| (plan, planned))
        };
        among(answering).or_else(|_| among(&self.host_ids().collect()))
    }

    /// Gives `plan` its moves, which go only to `available` hosts, and returns the layout with that plan in force.
    pub fn complete_plan(&self, plan: &mut Plan, available: &BTreeSet<HostId>) -> Result<ClusterLayout> {
        let told = self.with_aims_of(plan)?;
        let waiting: BTreeSet<_> = self.moves.iter().map(|planned| planned.segment).collect();
        // New racks call for an even spread, whereas a retiring host disturbs no segment but its own.
        let may_move = |segment| {
            !plan.racks.is_empty()
                || waiting.contains(&segment)
                || told.homes(segment).iter().any(|home| told.retiring == Some(home.host))
        };
        plan.moves = told.search(available, may_move);
        if self.has_grown || plan.width.is_some() {
            // A host that was added without segments is kept as a spare, until another retires.
            let in_use = told.hosts_in_use();
            let takes_share = |host: &HostId| plan.retiring.map_or(in_use.contains(host), |retiring| retiring != *host);
            let hosts = available.iter().copied().filter(takes_share).collect();
            let goal = |moves: &[PlannedMove]| ClusterLayout { moves: moves.to_vec(), ..told.clone() }.after_plan();
            if !goal(&plan.moves).is_even_among(&hosts) {
                plan.moves = told.search(&hosts, |segment| segment.0 < told.width() || may_move(segment));
            }
            plan.trades = goal(&plan.moves).trades_for_even_primaries(&hosts);
        }
        self.with_plan(plan)
    }

    /// Spare segments cost next to nothing, so they are spread by themselves.
    fn search(&self, available: &BTreeSet<HostId>, may_move: impl Fn(SegmentId) -> bool) -> Vec<PlannedMove> {
        let search = |segments| Search::new(self, segments, available, &may_move).run();
        [0..self.width(), self.width()..self.segment_count()].into_iter().flat_map(search).collect()
    }

    fn with_aims_of(&self, plan: &Plan) -> Result<ClusterLayout> {
        let mut layout = self.clone();
        for host in plan.racks.iter().map(|(host, _)| *host).chain(plan.retiring) {
            require(self.active_host(host).is_some(), "there is no such active host")?;
        }
        for (host, rack) in &plan.racks {
            layout.hosts[usize::from(host.0)].rack = Some(rack.clone());
        }
        if let Some(other) = self.retiring.filter(|other| plan.retiring != Some(*other)) {
            let name = &self.host(other).name;
            return Err(refusal(&format!("{name} is being retired, and only one host may be at a time")));
        }
        layout.retiring = plan.retiring;
        for (id, host) in (0..).map(HostId).zip(&mut layout.hosts) {
            if self.coordinators.iter().filter(|it| **it == id).count() < 2 {
                host.slots = host.slots.max(plan.slots);
            }
        }
        if let Some(width) = plan.width {
            require((1..=self.width()).contains(&width), "a plan cannot widen the cluster")?;
            layout.spare_segments = self.segment_count() - width;
        }
        layout.validate_racks()?;
        Ok(layout)
    }

    pub(crate) fn with_plan(&self, plan: &Plan) -> Result<ClusterLayout> {
        let mut layout = ClusterLayout { moves: plan.moves.clone(), has_grown: false, ..self.with_aims_of(plan)? };
        for segment in &plan.trades {
            layout.homes.get_mut(usize::from(segment.0)).ok_or_else(|| refusal("there is no such segment"))?.swap(0, 1);
        }
        layout.validate_plan()?;
        let goal = layout.after_plan();
        require(goal.host_count() >= 3, "fewer than three hosts would be left")?;
        goal.require_no_fatal_loss()?;
        Ok(layout)
    }

    pub(super) fn validate_plan(&self) -> Result<()> {
        let is_possible = |planned: &PlannedMove| {
            let homes = self.homes.get(usize::from(planned.segment.0));
            let has_home = |host| homes.is_some_and(|homes| homes.iter().any(|home| home.host == host));
            has_home(planned.from) && !has_home(planned.to) && self.active_host(planned.to).is_some()
        };
        require(self.moves.is_sorted_by(|a, b| a.segment < b.segment), "a plan moves each segment only once")?;
        require(self.moves.iter().all(is_possible), "a copy that is waiting to move would have nowhere to go")?;
        require(self.retiring.is_none_or(|host| self.has_host(host)), "there is no such host to retire")
    }

    /// The hosts and homes once the plan has been carried out. The slots of the homes that move are not yet known.
    pub fn after_plan(&self) -> ClusterLayout {
        let mut goal = self.clone();
        for planned in std::mem::take(&mut goal.moves) {
            let homes = goal.homes[usize::from(planned.segment.0)].iter_mut();
            homes.filter(|home| home.host == planned.from).for_each(|home| home.host = planned.to);
        }
        if let Some(host) = goal.retiring.take() {
            goal.hosts[usize::from(host.0)].is_retired = true;
        }
        goal
    }
}

/// What it costs to give one more home to a host. The earlier fields matter more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    /// The host is being retired, or is in the rack of the segment's other home.
    conflicts: i32,
    /// The homes that the host has already.
    homes: i32,
    /// The primaries that it already gains when the same rack is lost. For a primary's home, those that it has.
    primaries: i32,
    /// The data has to be copied.
    moves: i32,
    /// The segments that it already shares in this way with the host of the other home.
    shared_segments: i32,
}

impl Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        Cost {
            conflicts: self.conflicts + other.conflicts,
            homes: self.homes + other.homes,
            primaries: self.primaries + other.primaries,
            moves: self.moves + other.moves,
            shared_segments: self.shared_segments + other.shared_segments,
        }
    }
}

/// The home of a segment that the search may move. Hosts are given by their positions.
#[derive(Clone, Copy)]
struct Home {
    segment: SegmentId,
    origin: usize,
    host: usize,
    /// The host of the segment's other home.
    partner: usize,
    /// The row of [`Search::primaries`] in which it counts.
    row: usize,
}

struct Search {
    movable: Vec<Home>,
    racks: Vec<usize>,
    retiring: Option<usize>,
    is_available: Vec<bool>,
    homes: Vec<i32>,
    /// By rack and host, the mirrors on the host whose primaries are in the rack. A last row has the host's primaries.
    primaries: Vec<Vec<i32>>,
    /// By partner and host.
    shared_segments: Vec<Vec<i32>>,
}

impl Search {
    fn new(
        layout: &ClusterLayout,
        segments: Range<u16>,
        available: &BTreeSet<HostId>,
        may_move: impl Fn(SegmentId) -> bool,
    ) -> Search {
        let hosts = layout.hosts.len();
        let is_available = |host| available.contains(&host) && layout.active_host(host).is_some();
        let mut search = Search {
            movable: Vec::new(),
            racks: layout.rack_numbers(),
            retiring: layout.retiring.map(|host| usize::from(host.0)),
            is_available: (0..hosts as u16).map(HostId).map(is_available).collect(),
            homes: vec![0; hosts],
            primaries: vec![vec![0; hosts]; hosts + 1],
            shared_segments: vec![vec![0; hosts]; hosts],
        };
        for segment in segments.map(SegmentId) {
            let [primary, mirror] = layout.homes(segment).map(|home| usize::from(home.host.0));
            let home = if search.retiring == Some(primary) {
                Home { segment, origin: primary, host: primary, partner: mirror, row: hosts }
            } else {
                search.primaries[hosts][primary] += 1;
                Home { segment, origin: mirror, host: mirror, partner: primary, row: search.racks[primary] }
            };
            search.homes[home.partner] += 1;
            search.count(home, 1);
            if may_move(segment) {
                search.movable.push(home);
            }
        }
        search
    }

    /// It ends, since each step lowers the sum of what it would cost to place all the homes one after another.
    fn run(mut self) -> Vec<PlannedMove> {
        let mut has_improved = true;
        while std::mem::take(&mut has_improved) {
            for position in 0..self.movable.len() {
                // An exchange comes first, since it leaves every host with as many homes as it had.
                has_improved |= self.exchange(position) || self.relocate(position);
            }
            if !has_improved {
                (0..self.homes.len()).for_each(|host| has_improved |= self.rotate(host));
            }
        }
        let id = |host: usize| HostId(host as u16);
        let moved = self.movable.iter().filter(|home| home.host != home.origin);
        moved.map(|home| PlannedMove { segment: home.segment, from: id(home.origin), to: id(home.host) }).collect()
    }

    /// Moves a home to the cheapest host, and returns whether that was another.
    fn relocate(&mut self, position: usize) -> bool {
        let old = self.movable[position];
        self.count(old, -1);
        let others = (0..self.homes.len()).map(|host| Home { host, ..old }).filter(|home| self.is_allowed(*home));
        let new = others.fold(old, |best, home| if self.cost(home) < self.cost(best) { home } else { best });
        self.count(new, 1);
        self.movable[position] = new;
        new.host != old.host
    }

    /// Exchanges a home's host with that of each other home for which this is cheaper, and returns whether any was.
    fn exchange(&mut self, position: usize) -> bool {
        let mut has_improved = false;
        for other in 0..self.movable.len() {
            let old = [self.movable[position], self.movable[other]];
            let new = [Home { host: old[1].host, ..old[0] }, Home { host: old[0].host, ..old[1] }];
            if old[0].host == old[1].host || !self.is_allowed(new[0]) || !self.is_allowed(new[1]) {
                continue;
            }
            self.count(old[0], -1);
            self.count(old[1], -1);
            if self.cost(new[0]) + self.cost(new[1]) < self.cost(old[0]) + self.cost(old[1]) {
                [self.movable[position], self.movable[other]] = new;
                has_improved = true;
            }
            self.count(self.movable[position], 1);
            self.count(self.movable[other], 1);
        }
        has_improved
    }

    /// Looks for a ring of hosts that each pass one home to the next, such that the home which `host` passes on is then
    /// better spread, and none is worse. Returns whether it found one.
    fn rotate(&mut self, host: usize) -> bool {
        let own: Vec<_> = (0..self.movable.len()).filter(|position| self.movable[*position].host == host).collect();
        let gainer = |to| own.iter().copied().find(|position| self.change_in_spread(*position, to).is_lt());
        if !(0..self.homes.len()).any(|to| gainer(to).is_some()) {
            return false;
        }
        // For each host from which a chain leads to `host`, the home that it passes on, and to whom.
        let mut links = BTreeMap::new();
        let mut queue = VecDeque::from([host]);
        while let Some(to) = queue.pop_front() {
            if let Some(position) = gainer(to) {
                for (position, to) in std::iter::successors(Some((position, to)), |(_, to)| links.get(to).copied()) {
                    self.count(self.movable[position], -1);
                    self.movable[position].host = to;
                    self.count(self.movable[position], 1);
                }
                return true;
            }
            for (position, home) in self.movable.iter().enumerate() {
                if home.host != host && !links.contains_key(&home.host) && self.change_in_spread(position, to).is_le() {
                    links.insert(home.host, (position, to));
                    queue.push_back(home.host);
                }
            }
        }
        false
    }

    /// Compares a home's [`Cost::primaries`] on another host with that on its own. A host that cannot have it is worse.
    fn change_in_spread(&self, position: usize, host: usize) -> Ordering {
        let old = self.movable[position];
        let new = Home { host, ..old };
        if !self.is_allowed(new) || self.cost(new).conflicts > 0 {
            return Ordering::Greater;
        }
        let primaries = &self.primaries[old.row];
        primaries[host].cmp(&(primaries[old.host] - 1))
    }

    fn is_allowed(&self, home: Home) -> bool {
        home.host == home.origin || (self.is_available[home.host] && home.host != home.partner)
    }

    /// The home must not have been counted.
    fn cost(&self, Home { host, partner, origin, row, .. }: Home) -> Cost {
        Cost {
            conflicts: i32::from(self.retiring == Some(host) || self.racks[host] == self.racks[partner]),
            homes: self.homes[host],
            primaries: self.primaries[row][host],
            moves: i32::from(host != origin),
            shared_segments: self.shared_segments[partner][host],
        }
    }

    fn count(&mut self, home: Home, change: i32) {
        self.homes[home.host] += change;
        self.primaries[home.row][home.host] += change;
        self.shared_segments[home.partner][home.host] += change;
    }
}
