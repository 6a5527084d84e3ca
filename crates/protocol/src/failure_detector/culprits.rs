//! Chooses few hosts that between them explain every broken link: a greedy vertex cover.
//!
//! Invariant: the work grows with the links, and not with links times hosts. When a name server is down, every host has dozens.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use model::HostId;

use super::failed_links::{End, Link};
use crate::{ClusterLayout, ClusterState};

/// Broken links are everyone's fault if it takes more than one host or rack, and more than this share of the hosts, to explain them.
const MAX_BLAMED_PERCENT: usize = 40;

/// One host's links that are still unexplained, by the host at the other end.
type LinksByPeer = BTreeMap<HostId, BTreeSet<Link>>;

pub(super) fn is_everyones_fault(state: &ClusterState, leaders_host: Option<HostId>, links: &BTreeSet<Link>) -> bool {
    let max_blamed = usize::from(state.layout().host_count()) * MAX_BLAMED_PERCENT / 100;
    common_racks(state.layout(), links).is_empty()
        && culprits(state, leaders_host, links, &BTreeSet::new()).len() > max_blamed.max(1)
}

/// Returns the hosts to blame, each with the links that it explains.
///
/// If just one rack has an end of every link, they are all in that rack. Each is the host that is cut from the most others. Among equals
/// it is one whose copies are at an end, since benching those ends no session. Then it is one that is `blamed` already, then one without
/// a coordinator, whose sessions must reach every primary, then one that is not the leader's, and then the one with fewest primaries.
pub(super) fn culprits(
    state: &ClusterState,
    leaders_host: Option<HostId>,
    links: &BTreeSet<Link>,
    blamed: &BTreeSet<HostId>,
) -> Vec<(HostId, Vec<Link>)> {
    let mut culprits = Vec::new();
    if links.is_empty() {
        return culprits;
    }
    let layout = state.layout();
    let mut primaries = BTreeMap::<HostId, i32>::new();
    for primary in layout.segment_ids().filter_map(|segment| state.membership(segment).primary) {
        *primaries.entry(primary.place.host).or_default() += 1;
    }
    let racks = common_racks(layout, links);
    let rank = |host: HostId, peers: &LinksByPeer| {
        let is_in_common_rack = layout.rack_of(host).is_some_and(|rack| racks == [rack]);
        let has_cut_copies = peers.values().flatten().any(|link| link.contains(&End::Copies(host)));
        let has_coordinator = layout.coordinators.contains(&host);
        let is_leaders = leaders_host == Some(host);
        let primaries = primaries.get(&host).unwrap_or(&0);
        (
            is_in_common_rack,
            peers.len(),
            has_cut_copies,
            blamed.contains(&host),
            !has_coordinator,
            !is_leaders,
            -primaries,
        )
    };
    let mut unexplained = links_by_host(links);
    let mut queue: BinaryHeap<_> = unexplained.iter().map(|(host, peers)| (rank(*host, peers), *host)).collect();
    while let Some((queued_rank, host)) = queue.pop() {
        let Some(peers) = unexplained.get_mut(&host).filter(|peers| !peers.is_empty()) else { continue };
        // A rank only falls, so one that is still right is the highest.
        let current_rank = rank(host, peers);
        if current_rank != queued_rank {
            queue.push((current_rank, host));
            continue;
        }
        let peers = std::mem::take(peers);
        for peer in peers.keys() {
            unexplained.entry(*peer).or_default().remove(&host);
        }
        culprits.push((host, peers.into_values().flatten().collect()));
    }
    culprits
}

fn links_by_host(links: &BTreeSet<Link>) -> BTreeMap<HostId, LinksByPeer> {
    let mut by_host = BTreeMap::<HostId, LinksByPeer>::new();
    for link in links {
        let [a, b] = link.map(End::host);
        by_host.entry(a).or_default().entry(b).or_default().insert(*link);
        by_host.entry(b).or_default().entry(a).or_default().insert(*link);
    }
    by_host
}

/// The racks that have an end of every link. There are two if all the links run between those.
fn common_racks<'a>(layout: &'a ClusterLayout, links: &BTreeSet<Link>) -> Vec<&'a str> {
    let racks_of = |link: &Link| link.map(|end| layout.rack_of(end.host()));
    let mut racks: Vec<_> = links.first().into_iter().flat_map(racks_of).flatten().collect();
    racks.dedup();
    racks.retain(|rack| links.iter().all(|link| racks_of(link).contains(&Some(rack))));
    racks
}
