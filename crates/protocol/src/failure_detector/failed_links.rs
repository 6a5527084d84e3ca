//! Sorts the reports of failed dials into those that a dead process explains, and those that show a broken link.
//!
//! Invariant: a link is confirmed as broken only when every dial on it has failed for several seconds, in which both processes
//! kept answering the leader. So one that is dead, paused or starting is not taken for a broken link. Nor is one that has just
//! come back, and still lists the peers that it could not dial while it was away.

use std::collections::BTreeMap;
use std::time::Duration;

use model::HostId;

use super::sightings::Sightings;
use crate::{ClusterLayout, CoordinatorReport, FailedDial, Peer};

/// One end of a link: a host's segment copies, or its coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum End {
    Copies(HostId),
    Coordinator(HostId),
}

impl End {
    pub fn host(self) -> HostId {
        let (End::Copies(host) | End::Coordinator(host)) = self;
        host
    }

    fn of(peer: Peer, layout: &ClusterLayout) -> Option<End> {
        match peer {
            Peer::Copy(place) => Some(End::Copies(place.host)),
            Peer::Coordinator(id) => layout.coordinators.get(usize::from(id.0)).copied().map(End::Coordinator),
        }
    }
}

/// The lower end comes first.
pub(super) type Link = [End; 2];

/// Returns each link on which dials fail although both ends answer the leader, and for how long that has been so.
pub(super) fn failed_links(
    now: Duration,
    layout: &ClusterLayout,
    sightings: &Sightings,
    coordinators: &[CoordinatorReport],
) -> BTreeMap<Link, Duration> {
    let of_copies = sightings.answers(now).map(|(copy, report)| (Peer::Copy(copy.place), &report.failed_dials));
    let of_coordinators = coordinators.iter().map(|it| (Peer::Coordinator(it.coordinator), &it.failed_dials));
    let reports: Vec<_> = of_copies.chain(of_coordinators).filter(|(_, dials)| !dials.is_empty()).collect();
    let mut links = BTreeMap::<Link, Duration>::new();
    if reports.is_empty() {
        return links;
    }
    let mut steady_for: BTreeMap<_, _> =
        sightings.answering_places(now).map(|(place, steady_for)| (Peer::Copy(place), steady_for)).collect();
    steady_for.extend(coordinators.iter().map(|it| (Peer::Coordinator(it.coordinator), it.steady_for)));
    for (dialler, dials) in reports {
        for &FailedDial { peer, failing_for } in dials {
            if let (Some(dialler_steady_for), Some(peer_steady_for)) = (steady_for.get(&dialler), steady_for.get(&peer))
                && let (Some(from), Some(to)) = (End::of(dialler, layout), End::of(peer, layout))
            {
                let longest = links.entry([from.min(to), from.max(to)]).or_default();
                *longest = failing_for.min(*dialler_steady_for).min(*peer_steady_for).max(*longest);
            }
        }
    }
    links
}
