//! Works out which single losses, of a host or of a rack, a cluster would not survive.
//!
//! To survive is to go on reading and committing, and to get back to two whole copies, with no operator.
//! The same reckoning serves `status`, which applies it
//! to the cluster as it is, and a change of layout, which is refused unless the cluster would survive when all is well.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use model::{HostId, Result, SegmentId};

use super::{ClusterLayout, refusal, require};
use crate::{ClusterSpace, Place};

const MAX_SEGMENTS_NAMED: usize = 8;

/// What is working at one moment.
#[derive(Clone, Debug, Default)]
pub struct Availability {
    pub hosts: BTreeSet<HostId>,
    /// The host of each coordinator that takes part. `None` leaves the coordinators out of the reckoning.
    pub coordinators: Option<Vec<HostId>>,
    /// For each segment, the hosts of the copies that could serve it alone.
    pub whole_copies: Vec<Vec<HostId>>,
    /// For each segment, the hosts of all of its copies.
    pub copies: Vec<Vec<HostId>>,
    /// The default leaves disk space out of the reckoning.
    pub space: ClusterSpace,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FatalLoss {
    /// Either `"host"` or `"rack"`.
    pub kind: &'static str,
    pub name: String,
    pub reasons: Vec<String>,
}

impl fmt::Display for FatalLoss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}: {}", self.kind, self.name, self.reasons.join("; "))
    }
}

impl ClusterLayout {
    /// The racks come first.
    pub fn fatal_losses(&self, availability: &Availability) -> Vec<FatalLoss> {
        let mut free_slots: Vec<_> = self.hosts.iter().map(|host| usize::from(host.slots)).collect();
        for host in availability.copies.iter().flatten() {
            let free = &mut free_slots[usize::from(host.0)];
            *free = free.saturating_sub(1);
        }
        let reckoning = Reckoning { availability, racks: self.rack_numbers(), in_use: self.hosts_in_use(), free_slots };
        let racks = self.racks().into_iter().map(|(name, hosts)| ("rack", name, hosts));
        let hosts = self.host_ids().map(|host| ("host", self.host(host).name.as_str(), BTreeSet::from([host])));
        let possible = racks.chain(hosts).filter(|(_, _, lost)| !lost.is_disjoint(&availability.hosts));
        let losses =
            possible.map(|(kind, name, lost)| FatalLoss { kind, name: name.into(), reasons: reckoning.reasons(&lost) });
        losses.filter(|loss| !loss.reasons.is_empty()).collect()
    }

    /// For a layout with no moves left, and every host up. Its coordinators are taken to follow by themselves.
    pub(crate) fn require_no_fatal_loss(&self) -> Result<()> {
        self.validate_racks()?;
        let copies: Vec<_> = self.homes.iter().map(|homes| homes.map(|home| home.host).to_vec()).collect();
        let hosts: BTreeSet<_> = self.host_ids().collect();
        let has_homes = copies.iter().flatten().all(|host| hosts.contains(host));
        require(has_homes, "no host that answers can take the copies that would have to move")?;
        let fits = self.hosts.iter().zip(self.home_counts()).all(|(host, homes)| homes <= host.slots);
        require(fits, "a host would have more copies than it has slots")?;
        let availability =
            Availability { hosts, coordinators: None, whole_copies: copies.clone(), copies, ..Availability::default() };
        let Some(loss) = self.fatal_losses(&availability).into_iter().next() else { return Ok(()) };
        let error = refusal(&format!("the cluster would not survive the loss of {loss}"));
        let hint =
            "Racks should be alike in size. None can have over half of the hosts, nor one of three under a quarter.";
        Err(if self.has_racks() { error.hint(hint) } else { error })
    }

    /// For each host, the most copies that it could run after the loss of any one rack, and one to spare for a move.
    pub fn peak_copies(&self) -> Vec<u16> {
        let racks = self.rack_numbers();
        let rack_of = |home: &Place| racks[usize::from(home.host.0)];
        let active: Vec<_> = self.host_ids().map(|host| usize::from(host.0)).collect();
        let homes = self.home_counts();
        let mut partners_by_rack = BTreeMap::<_, Vec<_>>::new();
        for [primary, mirror] in &self.homes {
            partners_by_rack.entry(rack_of(primary)).or_default().push(rack_of(mirror));
            partners_by_rack.entry(rack_of(mirror)).or_default().push(rack_of(primary));
        }
        let mut peaks = homes.clone();
        for (lost, partners) in partners_by_rack {
            let mut loads = homes.clone();
            for partner in partners {
                let eligible = || active.iter().copied().filter(|host| ![lost, partner].contains(&racks[*host]));
                let Some(least_loaded) = eligible().min_by_key(|host| loads[*host]) else { continue };
                loads[least_loaded] += 1;
                // If the segments ask in another order, any of these hosts may be the one.
                eligible().for_each(|host| peaks[host] = peaks[host].max(loads[least_loaded]));
            }
        }
        self.hosts.iter().zip(peaks).map(|(host, peak)| host.slots.min(peak + 1)).collect()
    }
}

struct Reckoning<'a> {
    availability: &'a Availability,
    racks: Vec<usize>,
    in_use: Vec<HostId>,
    free_slots: Vec<usize>,
}

impl Reckoning<'_> {
    /// Why the cluster would stop without these hosts.
    fn reasons(&self, lost: &BTreeSet<HostId>) -> Vec<String> {
        let Availability { hosts, coordinators, whole_copies, .. } = self.availability;
        let mut is_left = vec![false; self.racks.len()];
        hosts.difference(lost).for_each(|host| is_left[usize::from(host.0)] = true);
        let left = |hosts: &[HostId]| hosts.iter().filter(|host| is_left[usize::from(host.0)]).count();

        let mut reasons = Vec::new();
        let segments = (0..=u16::MAX).map(SegmentId).zip(whole_copies);
        let orphans: Vec<_> = segments.filter(|(_, whole)| left(whole) == 0).map(|(segment, _)| segment).collect();
        if !orphans.is_empty() {
            reasons.push(format!("{} would have no whole copy", name_segments(&orphans)));
        }
        if coordinators.as_ref().is_some_and(|coordinators| left(coordinators) < 2) {
            reasons.push("fewer than two coordinators would be left".to_owned());
        }
        if 2 * left(&self.in_use) < self.in_use.len() {
            reasons.push("fewer than half of the hosts would be left to witness commits".to_owned());
        }
        if !self.has_room_for_stand_ins(&is_left) {
            reasons.push("the other hosts could run out of slots for the copies that would stand in".to_owned());
        }
        let unbuilt = self.segments_without_room(lost, &is_left);
        if !unbuilt.is_empty() {
            let segments = name_segments(&unbuilt);
            reasons.push(format!("no disk would have room to rebuild {segments}, so older rows would have one copy"));
        }
        reasons
    }

    /// The segments that would be left with one whole copy, and for which no host in another rack would have the bytes.
    fn segments_without_room(&self, lost: &BTreeSet<HostId>, is_left: &[bool]) -> Vec<SegmentId> {
        let Availability { whole_copies, space, .. } = self.availability;
        let mut room = vec![u64::MAX; self.racks.len()];
        space.room.iter().for_each(|(host, bytes)| room[usize::from(host.0)] = *bytes);
        let mut unbuilt = Vec::new();
        for ((segment, whole), bytes) in (0..=u16::MAX).map(SegmentId).zip(whole_copies).zip(&space.segment_bytes) {
            let kept = match whole[..] {
                [gone, kept] | [kept, gone] if lost.contains(&gone) && !lost.contains(&kept) => kept,
                _ => continue,
            };
            let rack = self.racks[usize::from(kept.0)];
            let others = (0..room.len()).filter(|host| is_left[*host] && self.racks[*host] != rack);
            match others.max_by_key(|host| room[*host]) {
                Some(roomiest) if room[roomiest] >= *bytes => room[roomiest] -= bytes,
                Some(_) => unbuilt.push(segment),
                None => {}
            }
        }
        unbuilt
    }

    /// Whether each segment that is left with copies in only one rack finds a slot in another, in whatever order they ask.
    fn has_room_for_stand_ins(&self, is_left: &[bool]) -> bool {
        let mut free = vec![0; self.racks.len()];
        for host in (0..self.racks.len()).filter(|host| is_left[*host]) {
            free[self.racks[host]] += self.free_slots[host];
        }
        let all_free: usize = free.iter().sum();
        let mut wanted = BTreeMap::<usize, usize>::new();
        for copies in &self.availability.copies {
            let hosts = copies.iter().map(|host| usize::from(host.0));
            let mut racks = hosts.filter(|host| is_left[*host]).map(|host| self.racks[host]);
            if let Some(only) = racks.next().filter(|first| racks.all(|rack| rack == *first)) {
                *wanted.entry(only).or_default() += 1;
            }
        }
        wanted.iter().all(|(&rack, &own)| {
            let room = all_free - free[rack];
            let rivals = wanted.iter().filter(|(other, _)| **other != rack);
            let taken: usize = rivals.map(|(&other, &theirs)| theirs.min(room - free[other])).sum();
            own + taken <= room
        })
    }
}

/// As in "segments 1, 2 and 40 more".
pub fn name_segments(segments: &[SegmentId]) -> String {
    let named: Vec<_> = segments.iter().take(MAX_SEGMENTS_NAMED).map(SegmentId::to_string).collect();
    match segments.len() {
        1 => format!("segment {}", named[0]),
        count if count == named.len() => format!("segments {}", named.join(", ")),
        count => format!("segments {} and {} more", named.join(", "), count - named.len()),
    }
}
