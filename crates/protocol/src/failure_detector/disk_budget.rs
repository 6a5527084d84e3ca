//! Decides which copies may fetch the files that they lack, so that no rebuild fills a disk.
//!
//! Each disk's room is promised to its copies in turn: homes first, then members, and the smallest need first. A copy whose
//! need does not fit is *unfillable*, and fetches no old file. It can still be a mirror, and then holds just the new writes.
//!
//! Invariant: all this is advice about fetching and placing. It makes no copy count as whole, and drops none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{Claim, DiskSpace, Epoch, HostId, SegmentId};

use super::sightings::{Sightings, lacks_nothing};
use crate::{ClusterSpace, ClusterState, CopySpace, Member, Place};

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// A load that is too large fills a disk only until it has been rolled back.
const LASTING_FULLNESS: Duration = Duration::from_secs(5);

type CopyId = (SegmentId, Place);
type DiskId = (HostId, u64);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fill {
    Allowed,
    /// It fits once the disk's copies have given up more of their history.
    Paused,
    /// With the bytes that it lacks.
    Unfillable(u64),
}

#[derive(Debug)]
struct Account {
    space: DiskSpace,
    history_bytes: u64,
    promised_bytes: u64,
    is_filling_a_stand_in: bool,
    copies: usize,
}

impl Account {
    fn new(space: DiskSpace) -> Account {
        Account { space, history_bytes: 0, promised_bytes: 0, is_filling_a_stand_in: false, copies: 0 }
    }

    fn room_for(&self, claim: Claim) -> u64 {
        (self.space.free_bytes + self.history_bytes).saturating_sub(self.space.floor(claim) + self.promised_bytes)
    }

    /// A stand-in also leaves an eighth of its size, for what is written while it is filled.
    fn room_for_stand_in(&self) -> u64 {
        self.room_for(Claim::StandIn) / 9 * 8
    }
}

#[derive(Debug, Default)]
pub(super) struct DiskBudget {
    reviewed: Option<(Duration, Epoch)>,
    accounts: BTreeMap<DiskId, Account>,
    disks_of: BTreeMap<CopyId, DiskId>,
    /// The disks that hold no copy, as each host last said.
    vacant: BTreeMap<HostId, Vec<DiskSpace>>,
    /// For each copy that has reported.
    fills: BTreeMap<CopyId, Fill>,
    /// The largest stand-in that each host could still fill.
    room: BTreeMap<HostId, u64>,
    segment_bytes: BTreeMap<SegmentId, u64>,
    /// The disks that have no room for loads, and since when.
    full_since: BTreeMap<DiskId, Duration>,
    evicted: BTreeSet<CopyId>,
}

impl DiskBudget {
    pub fn review(&mut self, now: Duration, state: &ClusterState, sightings: &Sightings) {
        if self.reviewed.is_some_and(|(at, epoch)| now < at + REVIEW_EVERY && epoch == state.epoch()) {
            return;
        }
        self.reviewed = Some((now, state.epoch()));
        self.open_accounts(state, sightings);
        self.note_full_disks(now);
        self.promise_room(state, sightings);
        self.evicted = state.copies().filter(|copy| self.should_evict(now, state, *copy)).collect();
    }

    pub fn note_vacant_disks(&mut self, host: HostId, disks: Vec<DiskSpace>) {
        self.vacant.insert(host, disks);
    }

    /// A stand-in fetches no old file until the leader has seen its disk.
    pub fn defers_backfill(&self, state: &ClusterState, segment: SegmentId, place: Place) -> bool {
        match self.fills.get(&(segment, place)) {
            Some(fill) => *fill != Fill::Allowed,
            None => state.membership(segment).rank(place) == 2,
        }
    }

    pub fn is_unfillable(&self, segment: SegmentId, place: Place) -> bool {
        matches!(self.fills.get(&(segment, place)), Some(Fill::Unfillable(_)))
    }

    /// Whether a copy should leave its role to a stand-in, because its disk is full and most others are not.
    pub fn is_evicted(&self, segment: SegmentId, place: Place) -> bool {
        self.evicted.contains(&(segment, place))
    }

    /// What a copy should keep free by giving up history. That stays ahead of the stand-ins that are being filled on its disk,
    /// so history goes only as their files come.
    pub fn wanted_free_bytes(&self, segment: SegmentId, place: Place) -> u64 {
        let account = self.disks_of.get(&(segment, place)).map(|disk| &self.accounts[disk]);
        let wanted = |it: &Account| it.space.floor(Claim::StandIn) + it.promised_bytes.min(it.space.reserve_bytes());
        account.filter(|account| account.is_filling_a_stand_in).map_or(0, wanted)
    }

    /// A host that has not reported, as one without a copy has not, is taken to be empty.
    pub fn room_on(&self, host: HostId) -> u64 {
        self.room.get(&host).copied().unwrap_or(u64::MAX)
    }

    pub fn bytes_of(&self, segment: SegmentId) -> u64 {
        self.segment_bytes.get(&segment).copied().unwrap_or(0)
    }

    /// Whether a host has room to be a segment's home. It need keep none beyond the floor of loads.
    pub fn may_be_home(&self, state: &ClusterState, segment: SegmentId, host: HostId) -> bool {
        let Some(place) = state.membership(segment).copies.iter().find(|copy| copy.host == host) else {
            return self.next_disk_of(host).is_none_or(|it| it.room_for(Claim::Load) >= self.bytes_of(segment));
        };
        match self.fills.get(&(segment, *place)) {
            Some(Fill::Unfillable(need)) => {
                self.accounts[&self.disks_of[&(segment, *place)]].room_for(Claim::Load) >= *need
            }
            _ => true,
        }
    }

    /// The disk of a member that has the least room for a rewrite.
    pub fn fuller_disk(&self, state: &ClusterState, segment: SegmentId) -> Option<DiskSpace> {
        self.disks_of_members(state, segment).map(|disk| self.accounts[&disk].space).min_by_key(|it| it.free_bytes)
    }

    /// Those of the segments that can rewrite files at the same time: no two share a disk that is short of room.
    pub fn may_rewrite_together(&self, state: &ClusterState, segments: &[SegmentId]) -> Vec<SegmentId> {
        let mut taken = BTreeSet::new();
        let takes_its_turn = |segment: &SegmentId| {
            let disks = self.disks_of_members(state, *segment);
            let short: BTreeSet<_> = disks.filter(|disk| self.accounts[disk].space.is_short()).collect();
            let is_free = taken.is_disjoint(&short);
            if is_free {
                taken.extend(short);
            }
            is_free
        };
        segments.iter().copied().filter(takes_its_turn).collect()
    }

    pub fn summary(&self, state: &ClusterState, sightings: &Sightings) -> ClusterSpace {
        let is_led_for_history = |segment: &SegmentId| {
            let membership = state.membership(*segment);
            let shed_floor = |member: Member| sightings.last_report(*segment, member.place)?.shed_floor;
            membership.primary.zip(membership.mirror).is_some_and(|(primary, mirror)| {
                membership.rank(mirror.place) == 0 && shed_floor(mirror) > shed_floor(primary)
            })
        };
        let unfillable = self.fills.iter().filter(|(_, fill)| matches!(fill, Fill::Unfillable(_)));
        ClusterSpace {
            disks: self.accounts.iter().map(|((host, _), account)| (*host, account.space)).collect(),
            room: self.room.iter().map(|(host, room)| (*host, *room)).collect(),
            segment_bytes: state.layout().segment_ids().map(|segment| self.bytes_of(segment)).collect(),
            unfillable: unfillable.map(|((segment, place), _)| (*segment, place.host)).collect(),
            led_for_history: state.layout().segment_ids().filter(is_led_for_history).collect(),
        }
    }

    /// A disk's figures are those of the copy on it that answered last, since another may be dead.
    fn open_accounts(&mut self, state: &ClusterState, sightings: &Sightings) {
        self.accounts.clear();
        self.disks_of.clear();
        for host in state.layout().host_ids().filter(|host| !state.layout().host(*host).is_retired) {
            let vacant = self.vacant.get(&host).into_iter().flatten();
            self.accounts.extend(vacant.map(|space| ((host, space.device), Account::new(*space))));
        }
        let measured = |(segment, place)| Some(((segment, place), sightings.last_report(segment, place)?.space?));
        let mut reports: Vec<(CopyId, CopySpace)> = state.copies().filter_map(measured).collect();
        reports.sort_by_cached_key(|((segment, place), _)| sightings.heard_at(*segment, *place));
        let mut largest = BTreeMap::<SegmentId, (bool, u64)>::new();
        for (copy @ (segment, place), space) in reports {
            let disk = (place.host, space.disk.device);
            let account = self.accounts.entry(disk).or_insert(Account::new(space.disk));
            account.space = space.disk;
            account.history_bytes += space.history_bytes;
            account.copies += 1;
            self.disks_of.insert(copy, disk);
            let is_primary = state.membership(segment).primary.is_some_and(|primary| primary.place == place);
            let known = largest.entry(segment).or_default();
            *known = (is_primary, space.stored_bytes).max(*known);
        }
        self.segment_bytes = largest.into_iter().map(|(segment, (_, bytes))| (segment, bytes)).collect();
    }

    /// A disk that has been full must gain more room than it lacked, or its roles would come and go with each load.
    fn note_full_disks(&mut self, now: Duration) {
        let before = std::mem::take(&mut self.full_since);
        for (disk, account) in &self.accounts {
            let since = before.get(disk).copied();
            let min_room = account.space.reserve_bytes() / if since.is_some() { 1 } else { 2 };
            if account.room_for(Claim::Load) < min_room {
                self.full_since.insert(*disk, since.unwrap_or(now));
            }
        }
    }

    fn promise_room(&mut self, state: &ClusterState, sightings: &Sightings) {
        self.fills.clear();
        let mut needs = Vec::new();
        let mut starting = Vec::new();
        for copy @ (segment, place) in state.copies() {
            let membership = state.membership(segment);
            let has_role = membership.primary.into_iter().chain(membership.mirror).any(|it| it.place == place);
            let Some(report) = sightings.last_report(segment, place) else {
                starting.push(copy);
                continue;
            };
            let is_whole =
                lacks_nothing(report, membership) && (has_role || report.applied >= state.last_commit(segment));
            let Some(space) = report.space.filter(|_| !is_whole) else {
                self.fills.insert(copy, Fill::Allowed);
                continue;
            };
            // Its own manifest may be old, or not yet here.
            let held = space.stored_bytes.saturating_sub(space.missing_bytes);
            let need = space.missing_bytes.max(self.bytes_of(segment).saturating_sub(held));
            let is_spare = membership.rank(place) == 2 && membership.primary.is_some_and(|it| it.place != place);
            needs.push((is_spare, !has_role, need, copy));
        }
        needs.sort_unstable();
        for (is_spare, _, need, copy) in needs {
            let account = self.accounts.get_mut(&self.disks_of[&copy]).expect("it has reported its disk");
            let room = if is_spare { account.room_for_stand_in() } else { account.room_for(Claim::Committed) };
            let fill = if need > room {
                Fill::Unfillable(need)
            } else {
                account.promised_bytes += need;
                account.is_filling_a_stand_in |= is_spare && need > 0;
                if is_spare && need > 0 && account.space.is_short() { Fill::Paused } else { Fill::Allowed }
            };
            self.fills.insert(copy, fill);
        }
        let room_on = |host| Some((host, self.next_disk_of(host)?.room_for_stand_in()));
        self.room = state.layout().host_ids().filter_map(room_on).collect();
        for (segment, place) in starting {
            let bytes = self.bytes_of(segment);
            self.room.entry(place.host).and_modify(|room| *room = room.saturating_sub(bytes));
        }
    }

    /// A host puts a new copy on one of the disks that have the fewest.
    fn next_disk_of(&self, host: HostId) -> Option<&Account> {
        let accounts = self.accounts.range((host, 0)..=(host, u64::MAX)).map(|(_, account)| account);
        accounts.min_by_key(|account| (account.copies, account.room_for(Claim::StandIn)))
    }

    fn disks_of_members(&self, state: &ClusterState, segment: SegmentId) -> impl Iterator<Item = DiskId> {
        let membership = state.membership(segment);
        let members = membership.primary.into_iter().chain(membership.mirror);
        members.filter_map(move |member| self.disks_of.get(&(segment, member.place)).copied())
    }

    /// One full disk among roomy ones is a host's failure. Many are a full cluster, where a stand-in would only take the
    /// room that is left, or that added hosts have for their own rows.
    fn should_evict(&self, now: Duration, state: &ClusterState, copy @ (segment, place): CopyId) -> bool {
        let Some(disk) = self.disks_of.get(&copy) else { return false };
        if self.full_since.get(disk).is_none_or(|since| now < *since + LASTING_FULLNESS) {
            return false;
        }
        let membership = state.membership(segment);
        let has_other_trouble =
            membership.mirror.is_some_and(|it| it.place != place && self.is_unfillable(segment, it.place))
                || self
                    .disks_of_members(state, segment)
                    .any(|other| other != *disk && self.full_since.contains_key(&other));
        let layout = state.layout();
        let is_outlier = || {
            let others = layout.host_ids().filter(|host| *host != place.host);
            let (roomy, tight): (Vec<_>, Vec<_>) =
                others.partition(|host| self.room_on(*host) > self.bytes_of(segment));
            roomy.len() > tight.len()
                && layout.planned_moves().is_empty()
                && layout.tables_to_spread(state.catalog()).next().is_none()
        };
        !has_other_trouble && (self.evicted.contains(&copy) || is_outlier())
    }
}
