//! Shares out the probing of links between hosts. The leader works out each copy's share from the layout, and sends it
//! in a heartbeat.
//!
//! Invariant: the link between two hosts is probed by one home copy on each, and those two copies probe each other.
//! This spreads the work over a host's copies, and gives it only to processes that should always be running.

use std::collections::BTreeSet;
use std::time::Duration;

use model::HostId;

use crate::{ClusterLayout, HEARTBEAT, Place};

/// In a larger cluster only neighbours probe each other: a connection for every pair would keep it from starting.
/// Any other link is probed once a dial on it has failed.
const MAX_HOSTS_ALL_PROBED: u16 = 256;
const PROBES_A_HEARTBEAT: u16 = 8;
/// This limit leaves most of the minute within which service must resume after a link fails.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(15);
const BANDWIDTH_PROBE_EVERY: Duration = Duration::from_secs(2);
/// Larger clusters send bandwidth probes less often, by up to the second factor, so that they stay cheap when idle.
const HOSTS_AT_FULL_RATE: u16 = 8;
const MAX_BANDWIDTH_PROBE_SLOWDOWN: u16 = 5;

/// The copies that one copy probes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ProbePlan {
    /// The [`ClusterState::layout_version`](crate::ClusterState::layout_version) from which it was made.
    pub layout_version: u64,
    pub targets: Vec<ProbeTarget>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ProbeTarget {
    pub place: Place,
    pub interval: Duration,
    /// How often to measure the link's speed. Only *neighbours* do: hosts that are the two homes of some segment.
    pub bandwidth_probe_interval: Option<Duration>,
}

impl ClusterLayout {
    /// The copies that the one at `here` probes, and that probe it. Neighbours do so at every heartbeat, since a commit
    /// waits on that link. Other pairs take turns, so that a host's work does not grow with the cluster.
    pub fn probed_by(&self, here: Place) -> Vec<ProbeTarget> {
        let hosts = self.host_count();
        let shared_segments = self.homes.iter().filter(|pair| pair.iter().any(|home| home.host == here.host));
        let neighbours: BTreeSet<HostId> = shared_segments.flatten().map(|home| home.host).collect();
        // After a change of layout the leader does this for every copy, so it sorts no more than it must.
        let is_tried = |home: &Place| hosts <= MAX_HOSTS_ALL_PROBED || neighbours.contains(&home.host);
        let mut homes: Vec<Place> = self.homes.iter().flatten().copied().filter(is_tried).collect();
        homes.sort_unstable();
        let by_host = || homes.chunk_by(|a, b| a.host == b.host);
        let Some(own_homes) = by_host().find(|homes| homes[0].host == here.host) else { return Vec::new() };

        let turn = (HEARTBEAT * hosts.div_ceil(PROBES_A_HEARTBEAT).into()).min(MAX_PROBE_INTERVAL);
        let bandwidth_probe_interval =
            BANDWIDTH_PROBE_EVERY * hosts.div_ceil(HOSTS_AT_FULL_RATE).min(MAX_BANDWIDTH_PROBE_SLOWDOWN).into();
        let target = |their_homes: &[Place]| {
            let other = their_homes[0].host;
            let prober = |homes: &[Place]| homes[(usize::from(here.host.0) + usize::from(other.0)) % homes.len()];
            let is_neighbour = neighbours.contains(&other);
            (other != here.host && prober(own_homes) == here).then(|| ProbeTarget {
                place: prober(their_homes),
                interval: if is_neighbour { HEARTBEAT } else { turn },
                bandwidth_probe_interval: is_neighbour.then_some(bandwidth_probe_interval),
            })
        };
        by_host().filter_map(target).collect()
    }
}

#[cfg(test)]
mod tests {
    use model::Slot;

    use super::*;

    #[test]
    fn among_a_thousand_hosts_a_host_probes_only_those_that_it_shares_segments_with() {
        let layout = ClusterLayout::regular(1000, 1, 4);
        let probed = (0..2).flat_map(|slot| layout.probed_by(Place { host: HostId(0), slot: Slot(slot) }));
        assert_eq!(probed.map(|target| target.place.host.0).collect::<BTreeSet<_>>(), BTreeSet::from([1, 999]));
    }

    #[test]
    fn each_pair_of_hosts_is_probed_once_each_way_however_unevenly_the_homes_lie() {
        let mut layout = ClusterLayout::regular(5, 2, 8);
        layout.homes[0][1] = Place { host: HostId(3), slot: Slot(7) };
        let homes = layout.homes.iter().flatten();
        let probes: Vec<_> =
            homes.flat_map(|from| layout.probed_by(*from).into_iter().map(|to| (*from, to.place))).collect();
        assert_eq!(probes.len(), 5 * 4);
        assert_eq!(probes.iter().map(|(from, to)| (from.host, to.host)).collect::<BTreeSet<_>>().len(), 5 * 4);
        assert!(probes.iter().all(|(from, to)| probes.contains(&(*to, *from))));
    }
}
