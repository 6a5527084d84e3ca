//! The cluster's hosts, where each segment's copies live when every host is up, and where the coordinators run.
//!
//! The first leader puts a layout in the log, worked out from the configuration file. After that only commands change
//! it. Hosts and segments are named by their positions, so neither is ever removed from the list.
//!
//! Invariant: every layout in the log passes [`ClusterLayout::validate`].

mod losses;
mod plan;
mod racks;
mod width;

use std::collections::BTreeSet;
use std::sync::Arc;

use model::call::Address;
use model::config::{COORDINATORS, ClusterConfig, Generations, HostConfig};
use model::{CoordinatorId, HostId, Result, SegmentId, Slot, SqlError, SqlState};

pub use self::losses::{Availability, FatalLoss, name_segments};
pub use self::plan::{Plan, PlannedMove};
pub use self::width::Throttle;
use crate::Place;

/// It is empty until the cluster is founded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterLayout {
    pub(crate) hosts: Vec<Host>,
    /// For each segment, the primary's home and then the mirror's.
    pub(crate) homes: Vec<[Place; 2]>,
    /// The host of each coordinator.
    pub(crate) coordinators: Vec<HostId>,
    /// `None` until a coordinator has moved.
    pub(crate) generations: Option<Generations>,
    /// The moves of the latest [`Plan`] that have yet to begin, in the order of their segments.
    pub(crate) moves: Vec<PlannedMove>,
    pub(crate) retiring: Option<HostId>,
    /// So many of the last segments are beyond [`ClusterLayout::width`].
    pub(crate) spare_segments: u16,
    pub(crate) has_grown: bool,
    pub(crate) throttle: Option<Throttle>,
}

/// A layout that the log has committed. Of two, the one with the higher version is the later.
#[derive(Clone, Debug, PartialEq)]
pub struct VersionedLayout {
    pub version: u64,
    pub layout: Arc<ClusterLayout>,
}

impl VersionedLayout {
    /// Returns `config` with this layout's hosts and coordinators.
    pub fn amend(&self, config: &ClusterConfig) -> ClusterConfig {
        let layout = &self.layout;
        let hosts = layout.hosts.iter().map(HostConfig::from);
        let retired = layout.retired_hosts();
        config.amended(self.version, hosts, &layout.coordinators, layout.generations(), retired.collect())
    }

    /// For one that comes from a disk or from another process.
    pub fn is_valid(&self) -> bool {
        self.layout.validate().is_ok()
    }
}

impl From<&Host> for HostConfig {
    fn from(host: &Host) -> HostConfig {
        HostConfig {
            name: host.name.clone(),
            address: host.address.clone(),
            port: host.port,
            rack: None,
            load_folder: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    /// The name or IP address with which it joined. A configuration file that names the host overrides it and `port`.
    pub address: String,
    pub port: u16,
    /// How many copies it can run. Those beyond its homes are room for tail mirrors.
    pub slots: u16,
    /// A retired host runs nothing, and is given nothing.
    pub is_retired: bool,
    pub rack: Option<String>,
}

impl From<&ClusterConfig> for ClusterLayout {
    fn from(config: &ClusterConfig) -> ClusterLayout {
        let mut layout =
            ClusterLayout::regular(config.hosts.len() as u16, config.segments_per_host, config.slots_per_host());
        for (host, configured) in layout.hosts.iter_mut().zip(&config.hosts) {
            host.name.clone_from(&configured.name);
            host.address.clone_from(&configured.address);
            host.port = configured.port;
        }
        layout.coordinators = config.coordinator_ids().map(|id| config.coordinator_host(id)).collect();
        layout.spread_over_racks(config);
        layout
    }
}

impl ClusterLayout {
    /// Two or more like hosts, named `h0` and so on, without addresses. A host's mirrors are spread over as many other
    /// hosts as there are, so that its death adds a little work to several instead of doubling one.
    pub fn regular(hosts: u16, segments_per_host: u16, slots: u16) -> ClusterLayout {
        let homes = |segment: u16| {
            let host = segment / segments_per_host;
            let index = segment % segments_per_host;
            // For each index this is a rotation of the hosts, so no two mirrors ask for one slot.
            let distance = 1 + u32::from(index % (hosts - 1));
            let mirror_host = ((u32::from(host) + distance) % u32::from(hosts)) as u16;
            [
                Place { host: HostId(host), slot: Slot(index) },
                Place { host: HostId(mirror_host), slot: Slot(segments_per_host + index) },
            ]
        };
        let host =
            |id| Host { name: format!("h{id}"), address: String::new(), port: 0, slots, is_retired: false, rack: None };
        ClusterLayout {
            hosts: (0..hosts).map(host).collect(),
            homes: (0..hosts * segments_per_host).map(homes).collect(),
            coordinators: (0..COORDINATORS as u16).map(|id| HostId(id % hosts)).collect(),
            ..ClusterLayout::default()
        }
    }

    pub fn is_founded(&self) -> bool {
        !self.hosts.is_empty()
    }

    pub fn segment_count(&self) -> u16 {
        self.homes.len() as u16
    }

    pub fn segment_ids(&self) -> impl Iterator<Item = SegmentId> + use<> {
        (0..self.segment_count()).map(SegmentId)
    }

    /// The primary's home, then the mirror's.
    pub fn homes(&self, segment: SegmentId) -> [Place; 2] {
        self.homes[usize::from(segment.0)]
    }

    pub fn retired_hosts(&self) -> impl Iterator<Item = HostId> {
        (0..).map(HostId).zip(&self.hosts).filter(|(_, host)| host.is_retired).map(|(id, _)| id)
    }

    /// The hosts that are not retired.
    pub fn host_ids(&self) -> impl Iterator<Item = HostId> {
        (0..self.hosts.len() as u16).map(HostId).filter(|id| !self.host(*id).is_retired)
    }

    pub fn host_count(&self) -> u16 {
        self.host_ids().count() as u16
    }

    /// The hosts that are home to a copy or have a coordinator. Any other may be down at no cost to the cluster.
    pub fn hosts_in_use(&self) -> Vec<HostId> {
        let mut is_used = vec![false; self.hosts.len()];
        for host in self.homes.iter().flatten().map(|home| &home.host).chain(&self.coordinators) {
            is_used[usize::from(host.0)] = true;
        }
        self.host_ids().filter(|host| is_used[usize::from(host.0)]).collect()
    }

    /// For each host, the number of copies to which it is home.
    pub(crate) fn home_counts(&self) -> Vec<u16> {
        let mut counts = vec![0; self.hosts.len()];
        self.homes.iter().flatten().for_each(|home| counts[usize::from(home.host.0)] += 1);
        counts
    }

    /// Where the mirrors of a new host in `rack` belong: on different hosts of other racks, and first on those with the
    /// fewest homes. A host that is not in use may be down, so it is taken only when the others are full.
    pub fn hosts_for_new_mirrors(&self, count: u16, rack: Option<&str>) -> Vec<HostId> {
        let in_use = self.hosts_in_use();
        let homes = self.after_plan().home_counts();
        let is_eligible =
            |host: &HostId| self.retiring != Some(*host) && (rack.is_none() || self.rack_of(*host) != rack);
        let mut mirrors = Vec::new();
        for _ in 0..count {
            let drawbacks = |host: &HostId| {
                let new = mirrors.iter().filter(|mirror| *mirror == host).count();
                let load = usize::from(homes[usize::from(host.0)]) + new;
                (load >= usize::from(self.host(*host).slots), !in_use.contains(host), new, load)
            };
            let best = self.host_ids().filter(is_eligible).min_by_key(drawbacks);
            mirrors.extend(best);
        }
        mirrors
    }

    pub fn host(&self, host: HostId) -> &Host {
        &self.hosts[usize::from(host.0)]
    }

    /// `None` if there is no such host, or it is retired.
    pub fn active_host(&self, host: HostId) -> Option<&Host> {
        self.hosts.get(usize::from(host.0)).filter(|host| !host.is_retired)
    }

    /// Whether there is or ever was such a host.
    pub fn has_host(&self, host: HostId) -> bool {
        usize::from(host.0) < self.hosts.len()
    }

    pub fn coordinator_host(&self, coordinator: CoordinatorId) -> HostId {
        self.coordinators[usize::from(coordinator.0)]
    }

    /// Of two coordinators on one host, the later takes its ports after the earlier's, and so must move first.
    pub fn is_last_coordinator_on_host(&self, coordinator: CoordinatorId) -> bool {
        !self.coordinators[usize::from(coordinator.0) + 1..].contains(&self.coordinator_host(coordinator))
    }

    pub fn generations(&self) -> Generations {
        self.generations.unwrap_or_default()
    }

    pub fn active_host_named(&self, name: &str) -> Result<HostId> {
        let found = self.host_ids().find(|host| self.host(*host).name == name);
        found.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, format!("there is no host named \"{name}\"")))
    }

    /// Where the copy at a place listens.
    pub fn address_of(&self, place: Place, config: &ClusterConfig) -> Address {
        let (address, port) = self.first_port(place.host, config);
        config.slot_address_at(address, port, place.slot)
    }

    pub fn host_process_address(&self, host: HostId, config: &ClusterConfig) -> Address {
        let (address, port) = self.first_port(host, config);
        model::config::host_process_address(address, port)
    }

    /// This machine's file comes first, since a host may have another address as seen from here, or since it joined.
    fn first_port<'a>(&'a self, id: HostId, config: &'a ClusterConfig) -> (&'a str, u16) {
        let host = self.host(id);
        match config.hosts.get(usize::from(id.0)).filter(|configured| configured.name == host.name) {
            Some(configured) => (&configured.address, configured.port),
            None => (&host.address, host.port),
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let most = usize::from(u16::MAX);
        require(self.hosts.len() <= most, "a cluster can have at most 65535 hosts")?;
        require((1..=most).contains(&self.homes.len()), "a cluster must have between 1 and 65535 segments")?;
        require(self.spare_segments < self.segment_count(), "every segment would be spare")?;
        require((1..=100).contains(&self.throttle().percent), "the throttle must be between 1 and 100 percent")?;
        let mut names = BTreeSet::new();
        for host in self.hosts.iter().filter(|host| !host.is_retired) {
            require(names.insert(&host.name), "two hosts would have the same name")?;
            require(model::config::has_ports_for(host.port, host.slots), "a host would need ports beyond 65535")?;
        }

        self.validate_racks()?;
        self.validate_plan()?;

        let mut taken = BTreeSet::new();
        for [primary, mirror] in &self.homes {
            require(primary.host != mirror.host, "both homes of a segment would be on one host")?;
            for home in [primary, mirror] {
                let exists = self.active_host(home.host).is_some_and(|host| home.slot.0 < host.slots);
                require(exists, "a segment's home would be in no slot of an active host")?;
                require(taken.insert(home), "two homes would share a slot")?;
            }
        }

        require(self.coordinators.len() == COORDINATORS, "a cluster has three coordinators")?;
        let hosts: BTreeSet<_> = self.coordinators.iter().collect();
        require(
            hosts.iter().all(|host| self.active_host(**host).is_some()),
            "a coordinator would have no active host",
        )?;
        require(hosts.len() >= 2, "all the coordinators would be on one host")
    }
}

/// Refuses a change of layout.
pub(crate) fn require(holds: bool, problem: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(refusal(problem)) }
}

pub(crate) fn refusal(problem: &str) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn homes_never_collide_and_a_hosts_mirrors_are_spread() {
        for (hosts, segments_per_host) in [(2, 3), (3, 1), (4, 2), (48, 4)] {
            let layout = ClusterLayout::regular(hosts, segments_per_host, 4 * segments_per_host);
            layout.validate().unwrap();
            let homes: Vec<_> = layout.segment_ids().map(|segment| layout.homes(segment)).collect();
            assert_eq!(homes.iter().flatten().collect::<BTreeSet<_>>().len(), 2 * homes.len());
            for of_one_host in homes.chunks(usize::from(segments_per_host)) {
                let mirrors: BTreeSet<_> = of_one_host.iter().map(|[_, mirror]| mirror.host).collect();
                assert!(!mirrors.contains(&of_one_host[0][0].host));
                assert_eq!(mirrors.len(), usize::from(segments_per_host.min(hosts - 1)));
            }
        }
    }

    #[test]
    fn the_mirrors_of_added_hosts_are_spread_and_leave_a_spare_host_empty() {
        let mut layout = ClusterLayout::regular(8, 4, 16);
        for count in [0].into_iter().chain([4; 40]) {
            let mirrors = layout.hosts_for_new_mirrors(count, None);
            assert_eq!(mirrors.iter().collect::<BTreeSet<_>>().len(), usize::from(count));
            let added = HostId(layout.host_count());
            layout.hosts.push(layout.hosts[0].clone());
            layout
                .homes
                .extend(mirrors.iter().map(|mirror| [added, *mirror].map(|host| Place { host, slot: Slot(0) })));
        }
        let load = |host| layout.homes.iter().flatten().filter(|home| home.host == host).count();
        assert_eq!(load(HostId(8)), 0);
        // The mean is 8, but the newest hosts have yet to get their share.
        assert_eq!(layout.host_ids().map(load).max(), Some(10));
    }

    #[test]
    fn the_file_overrides_the_address_of_a_host_that_it_names() {
        let mut config = ClusterConfig::loopback(model::ClusterId(1), 3, 1, 5000).unwrap();
        let layout = ClusterLayout::from(&config);
        let place = Place { host: HostId(2), slot: Slot(1) };
        let founded_at = config.slot_address(place.host, place.slot);
        config.hosts[2].address = "10.0.0.9".to_owned();
        assert_eq!(layout.address_of(place, &config), config.slot_address(place.host, place.slot));
        config.hosts.pop();
        assert_eq!(layout.address_of(place, &config), founded_at);
    }
}
