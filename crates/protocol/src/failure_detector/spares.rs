//! Chooses the hosts on which tail mirrors start.
//!
//! Many hosts that vanish together are more likely a switch or a reboot than that many dead machines, and copying all
//! their data would only load the survivors. So the cluster waits, and refuses the writes that it cannot mirror.
//! The hosts of one rack count as one failure, since the layout has left room for their copies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{HostId, SegmentId};

use super::cuts::Cuts;
use super::degraded::DegradedHosts;
use super::disk_budget::DiskBudget;
use super::hosts::SUSPECT_SILENCE;
use super::sightings::Sightings;
use crate::{ClusterLayout, ClusterState, Membership};

/// How long to wait for hosts that vanished together. While over a third of all hosts are gone, the wait has no end.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Spares {
    /// The hosts that can take a copy, each with the number that it has.
    loads: BTreeMap<HostId, u16>,
    /// The largest stand-in that each of those could fill.
    room: BTreeMap<HostId, u64>,
    /// These are chosen last.
    doubtful: BTreeSet<HostId>,
    /// For each host, the number of copies for which its memory was checked, if there are racks.
    peak_copies: Option<Vec<u16>>,
}

impl Spares {
    pub fn find(
        now: Duration,
        state: &ClusterState,
        sightings: &Sightings,
        degraded: &DegradedHosts,
        budget: &DiskBudget,
    ) -> Spares {
        let hosts = usize::from(state.layout().host_count());
        let lost = failures(now, state.layout(), sightings);
        let lost_lately = lost.iter().filter(|silence| **silence < TIMEOUT).count();
        if lost_lately > (hosts / 8).max(1) || lost.len() > (hosts / 3).max(2) {
            return Spares::default();
        }
        let fit = sightings.fit_hosts(now).into_iter().filter(|host| !degraded.has(*host));
        let mut loads: BTreeMap<_, _> = fit.map(|host| (host, 0)).collect();
        for (_, place) in state.copies() {
            loads.entry(place.host).and_modify(|load| *load += 1);
        }
        let peak_copies = state.layout().has_racks().then(|| state.layout().peak_copies());
        let room = loads.keys().map(|host| (*host, budget.room_on(*host))).collect();
        Spares { loads, room, doubtful: sightings.doubtful_hosts(now), peak_copies }
    }

    /// The least loaded host that has a slot, no copy of this segment, and a way to its primary from another rack.
    /// A dead host's copies thus go to many. A draining host is the last resort of a segment that cannot commit.
    /// The rack of the copy that failed is avoided, since the rest of it may be about to follow.
    ///
    /// A host on which the segment's `bytes` fit comes first. Unless they `must_fit`, any other will do for the new writes.
    pub fn take_for(
        &mut self,
        state: &ClusterState,
        segment: SegmentId,
        cuts: &Cuts,
        bytes: u64,
        must_fit: bool,
    ) -> Option<HostId> {
        let Membership { primary, mirror, copies, .. } = state.membership(segment);
        let primary = primary.as_ref()?.place.host;
        let is_draining = |host: HostId| state.draining() == Some(host);
        let layout = state.layout();
        let is_eligible = |host: HostId, load: u16| {
            layout.active_host(host).is_some_and(|host| load < host.slots)
                && copies.iter().all(|place| place.host != host)
                && !layout.share_a_rack(primary, host)
                && !cuts.separate(primary, host)
                && (mirror.is_none() || !is_draining(host))
                && (!must_fit || (self.room[&host] > bytes && layout.retiring() != Some(host)))
        };
        let candidates = self.loads.iter_mut().filter(|(host, load)| is_eligible(**host, **load));
        let drawbacks = |host: HostId, load: u16| {
            let is_leaving = is_draining(host) || layout.retiring() == Some(host);
            let lacks_memory = self.peak_copies.as_ref().is_some_and(|peaks| load >= peaks[usize::from(host.0)]);
            let is_near_a_copy = copies.iter().any(|place| layout.share_a_rack(place.host, host));
            let lacks_room = (self.room[&host] < bytes).then_some(Reverse(self.room[&host]));
            (
                is_leaving,
                lacks_room.is_some(),
                lacks_memory,
                self.doubtful.contains(&host),
                is_near_a_copy,
                load,
                lacks_room,
            )
        };
        let (host, load) = candidates.min_by_key(|(host, load)| drawbacks(**host, **load))?;
        *load += 1;
        self.room.entry(*host).and_modify(|room| *room = room.saturating_sub(bytes));
        Some(*host)
    }
}

/// For how long each failure has lasted. Each silent host is one, except that those of the worst hit rack are one together.
fn failures(now: Duration, layout: &ClusterLayout, sightings: &Sightings) -> Vec<Duration> {
    let mut by_rack = BTreeMap::<_, Vec<_>>::new();
    for (host, silence) in sightings.hosts.silences(now).filter(|(_, silence)| *silence >= SUSPECT_SILENCE) {
        by_rack.entry(layout.rack_of(host)).or_default().push(silence);
    }
    if layout.has_racks()
        && let Some(worst) = by_rack.values_mut().max_by_key(|silences| silences.len())
    {
        worst.sort_unstable();
        worst.truncate(1);
    }
    by_rack.into_values().flatten().collect()
}
