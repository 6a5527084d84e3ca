//! Where copies live when every host is up.
//!
//! Invariant: a segment's two homes are on different hosts, and a host's mirrors are spread over as many other hosts
//! as there are, so that its death adds a little work to several instead of doubling one.

use std::time::Duration;

use model::config::ClusterConfig;
use model::{HostId, SegmentId, Slot};

use crate::{HEARTBEAT, Place};

/// In a larger cluster only neighbours probe each other: a connection for every pair would keep it from starting.
const MOST_HOSTS_ALL_PROBED: u16 = 256;
const PROBES_A_HEARTBEAT: u16 = 8;
/// Leaves most of the minute within which service must resume.
const LONGEST_PROBE_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// At least two.
    pub hosts: u16,
    pub segments_per_host: u16,
    /// What exceeds twice `segments_per_host` is room for tail mirrors.
    pub slots_per_host: u16,
}

impl From<&ClusterConfig> for Layout {
    fn from(config: &ClusterConfig) -> Layout {
        Layout {
            hosts: config.hosts.len() as u16,
            segments_per_host: config.segments_per_host,
            slots_per_host: config.slots_per_host(),
        }
    }
}

impl Layout {
    pub fn segment_ids(&self) -> impl Iterator<Item = SegmentId> + use<> {
        (0..self.hosts * self.segments_per_host).map(SegmentId)
    }

    /// The primary's home, then the mirror's.
    pub fn homes(&self, segment: SegmentId) -> [Place; 2] {
        let (host, index) = (segment.0 / self.segments_per_host, segment.0 % self.segments_per_host);
        // For each index this is a rotation of the hosts, so no two mirrors ask for one slot.
        let distance = 1 + u32::from(index % (self.hosts - 1));
        let mirror_host = ((u32::from(host) + distance) % u32::from(self.hosts)) as u16;
        [
            Place { host: HostId(host), slot: Slot(index) },
            Place { host: HostId(mirror_host), slot: Slot(self.segments_per_host + index) },
        ]
    }

    /// Whether one of two hosts is home to a mirror of the other's.
    pub fn are_neighbours(&self, a: HostId, b: HostId) -> bool {
        let apart = a.0.abs_diff(b.0);
        apart.min(self.hosts - apart) <= self.segments_per_host
    }

    /// The copies that the one at `place` probes, and that probe it. Each pair of hosts falls to one slot of a home, so
    /// the work is shared and its processes are always meant to be running.
    pub fn probed_by(&self, place: Place) -> impl Iterator<Item = Place> + use<> {
        let homes = 2 * u32::from(self.segments_per_host);
        let is_mine = move |other: &u16| {
            *other != place.host.0 && (u32::from(*other) + u32::from(place.host.0)) % homes == u32::from(place.slot.0)
        };
        let layout = *self;
        let is_tried = move |other: &u16| {
            layout.hosts <= MOST_HOSTS_ALL_PROBED || layout.are_neighbours(place.host, HostId(*other))
        };
        (0..self.hosts).filter(is_mine).filter(is_tried).map(move |other| Place { host: HostId(other), ..place })
    }

    /// How often two hosts probe each other. Neighbours do so at every heartbeat, since a commit waits on that link.
    /// Other pairs take turns, so that a host's work does not grow with the cluster.
    pub fn probe_interval(&self, a: HostId, b: HostId) -> Duration {
        if self.are_neighbours(a, b) {
            return HEARTBEAT;
        }
        (HEARTBEAT * self.hosts.div_ceil(PROBES_A_HEARTBEAT).into()).min(LONGEST_PROBE_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn among_a_thousand_hosts_a_host_probes_only_those_that_it_shares_segments_with() {
        let layout = Layout { hosts: 1000, segments_per_host: 1, slots_per_host: 4 };
        let probed = (0..2).flat_map(|slot| layout.probed_by(Place { host: HostId(0), slot: Slot(slot) }));
        assert_eq!(probed.map(|place| place.host.0).collect::<BTreeSet<_>>(), BTreeSet::from([1, 999]));
    }

    #[test]
    fn homes_never_collide_and_a_hosts_mirrors_are_spread() {
        for (hosts, segments_per_host) in [(2, 3), (3, 1), (4, 2), (48, 4)] {
            let layout = Layout { hosts, segments_per_host, slots_per_host: 4 * segments_per_host };
            let homes: Vec<_> = layout.segment_ids().map(|segment| layout.homes(segment)).collect();
            assert_eq!(homes.iter().flatten().collect::<BTreeSet<_>>().len(), 2 * homes.len());
            for of_one_host in homes.chunks(usize::from(segments_per_host)) {
                let mirrors: BTreeSet<_> = of_one_host.iter().map(|[_, mirror]| mirror.host).collect();
                assert!(!mirrors.contains(&of_one_host[0][0].host));
                assert_eq!(mirrors.len(), usize::from(segments_per_host.min(hosts - 1)));
            }
        }
    }
}
