//! Chooses the hosts on which tail mirrors start.
//!
//! Many hosts that vanish together are more likely a switch or a reboot than that many dead machines, and copying all
//! their data would only load the survivors. So the cluster waits, and refuses the writes that it cannot mirror.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{HostId, SegmentId};

use super::cuts::Cuts;
use super::degraded::DegradedHosts;
use super::hosts::SUSPECT_SILENCE;
use super::sightings::Sightings;
use crate::{ClusterState, Membership};

/// How long to wait for hosts that vanished together. While over a third of all hosts are gone, the wait has no end.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Spares {
    /// The hosts that can take a copy, each with the number that it has.
    loads: BTreeMap<HostId, u16>,
    /// These are chosen last.
    doubtful: BTreeSet<HostId>,
}

impl Spares {
    pub fn find(now: Duration, state: &ClusterState, sightings: &Sightings, degraded: &DegradedHosts) -> Spares {
        let hosts = usize::from(state.layout().host_count());
        let silences = sightings.hosts.silences(now).map(|(_, silence)| silence);
        let lost: Vec<_> = silences.filter(|silence| *silence >= SUSPECT_SILENCE).collect();
        let lost_lately = lost.iter().filter(|silence| **silence < TIMEOUT).count();
        if lost_lately > (hosts / 8).max(1) || lost.len() > (hosts / 3).max(2) {
            return Spares::default();
        }
        let fit = sightings.fit_hosts(now).into_iter().filter(|host| !degraded.has(*host));
        let mut loads: BTreeMap<_, _> = fit.map(|host| (host, 0)).collect();
        for (_, place) in state.copies() {
            loads.entry(place.host).and_modify(|load| *load += 1);
        }
        Spares { loads, doubtful: sightings.doubtful_hosts(now) }
    }

    /// The least loaded host that has room, no copy of this segment, and a way to its primary.
    /// A dead host's copies thus go to many. A draining host is the last resort of a segment that cannot commit.
    pub fn take_for(&mut self, state: &ClusterState, segment: SegmentId, cuts: &Cuts) -> Option<HostId> {
        let Membership { primary, mirror, copies, .. } = state.membership(segment);
        let primary = primary.as_ref()?.place.host;
        let is_draining = |host: HostId| state.draining() == Some(host);
        let has_room = |host: HostId, load: u16| {
            state.layout().active_host(host).is_some_and(|host| load < host.slots)
                && copies.iter().all(|place| place.host != host)
                && !cuts.separate(primary, host)
                && (mirror.is_none() || !is_draining(host))
        };
        let candidates = self.loads.iter_mut().filter(|(host, load)| has_room(**host, **load));
        let (host, load) =
            candidates.min_by_key(|(host, load)| (is_draining(**host), self.doubtful.contains(host), **load))?;
        *load += 1;
        Some(*host)
    }
}
