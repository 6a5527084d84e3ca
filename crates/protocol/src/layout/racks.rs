//! Racks: the groups of hosts that can fail together, as when their switch does.
//!
//! Either every active host names its rack or none does. Without racks, each host counts as a rack of its own.
//!
//! Invariant: no change puts a segment's two homes, its two members or two coordinators in one rack. Those that shared a
//! rack when the cluster was told of it stay so only until they have moved.

use std::collections::{BTreeMap, BTreeSet};

use model::config::{self, COORDINATORS};
use model::{CoordinatorId, HostId, Result};

use super::{ClusterLayout, refusal};
use crate::{Membership, Place};

impl ClusterLayout {
    pub fn has_racks(&self) -> bool {
        self.host_ids().next().is_some_and(|host| self.rack_of(host).is_some())
    }

    pub fn rack_of(&self, host: HostId) -> Option<&str> {
        self.hosts.get(usize::from(host.0))?.rack.as_deref()
    }

    /// Whether one failure can take both hosts.
    pub fn share_a_rack(&self, a: HostId, b: HostId) -> bool {
        a == b || self.rack_of(a).is_some_and(|rack| self.rack_of(b) == Some(rack))
    }

    /// The active hosts of each rack, by its name.
    pub fn racks(&self) -> BTreeMap<&str, BTreeSet<HostId>> {
        let mut racks = BTreeMap::<_, BTreeSet<_>>::new();
        for host in self.host_ids() {
            if let Some(rack) = self.rack_of(host) {
                racks.entry(rack).or_default().insert(host);
            }
        }
        racks
    }

    /// For each host, the position of the first host that shares its rack. That serves as the rack's number.
    pub(super) fn rack_numbers(&self) -> Vec<usize> {
        let mut firsts = BTreeMap::new();
        let mut number = |position, rack| *firsts.entry(rack).or_insert(position);
        let hosts = self.hosts.iter().enumerate();
        hosts.map(|(position, host)| host.rack.as_ref().map_or(position, |rack| number(position, rack))).collect()
    }

    /// Whether the copy at `mirror` may become the mirror of the one at `primary`. While a segment's homes still share
    /// a rack, a home may take its role back, since a stand-in for it would only have to move again.
    pub(crate) fn may_pair(&self, membership: &Membership, primary: Place, mirror: Place) -> bool {
        let homes = &membership.copies[..2];
        let awaits_move = homes.contains(&mirror) && self.share_a_rack(homes[0].host, homes[1].host);
        primary.host != mirror.host && (awaits_move || !self.share_a_rack(primary.host, mirror.host))
    }

    /// The coordinators that share a rack with another, or whose host is being retired.
    pub fn misplaced_coordinators(&self) -> Vec<CoordinatorId> {
        let is_misplaced = |id: &CoordinatorId| !self.suits_coordinator(*id, self.coordinator_host(*id));
        (0..COORDINATORS as u8).map(CoordinatorId).filter(is_misplaced).collect()
    }

    /// The hosts to which a coordinator may move, in their order.
    pub fn hosts_for_coordinator(&self, id: CoordinatorId) -> impl Iterator<Item = HostId> {
        self.host_ids().filter(move |host| !self.coordinators.contains(host) && self.suits_coordinator(id, *host))
    }

    /// A coordinator that would stay misplaced, if they could move only to the hosts that `can_take_one`.
    pub fn stranded_coordinator(&self, can_take_one: impl Fn(HostId) -> bool) -> Option<CoordinatorId> {
        let mut layout = self.clone();
        loop {
            let misplaced = layout.misplaced_coordinators();
            let new_host = |id| layout.hosts_for_coordinator(id).find(|host| can_take_one(*host));
            let Some((id, to)) = misplaced.iter().find_map(|id| Some((*id, new_host(*id)?))) else {
                return misplaced.first().copied();
            };
            layout.coordinators[usize::from(id.0)] = to;
        }
    }

    pub(crate) fn suits_coordinator(&self, id: CoordinatorId, host: HostId) -> bool {
        let mut others = self.coordinators.iter().enumerate().filter(|(other, _)| *other != usize::from(id.0));
        let has_company = self.has_racks() && others.any(|(_, other)| self.share_a_rack(*other, host));
        !has_company && self.retiring != Some(host)
    }

    pub(super) fn validate_racks(&self) -> Result<()> {
        let hosts = self.host_ids().map(|host| (self.host(host).name.as_str(), self.rack_of(host)));
        config::check_racks(hosts).map_err(|error| refusal(&error.message))
    }
}
