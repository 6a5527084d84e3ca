//! Decides when a mirror that stands in for a drained host need not fetch history.
//!
//! No commit is acknowledged on one copy, so even a planned restart needs a stand-in for each of the host's copies.
//! But the host will be back with its disk, and to copy all of its data for that short while would be a waste.
//!
//! Invariant: backfill is deferred only while the segment's primary is at home and answering, and the other home is
//! either its mirror or a drained copy that has answered lately. Any other absence is treated as a failure.

use std::time::Duration;

use model::{HostId, SegmentId};

use super::roles::PRIMARY_SILENCE;
use super::sightings::Sightings;
use crate::ClusterState;

/// How long a drained host may be silent, and how long it has to take its roles back once the drain has ended.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct PlannedAbsence {
    /// The host that was last seen draining, and when.
    last_drained: Option<(HostId, Duration)>,
}

impl PlannedAbsence {
    pub fn review(&mut self, now: Duration, state: &ClusterState) {
        self.last_drained = match state.draining() {
            Some(host) => Some((host, now)),
            None => self.last_drained.filter(|(_, seen)| now < *seen + TIMEOUT),
        };
    }

    /// It reads the drain from the state, since a new leader sends its first heartbeats before its first review.
    pub fn defers_backfill(
        &self,
        now: Duration,
        state: &ClusterState,
        sightings: &Sightings,
        segment: SegmentId,
    ) -> bool {
        let Some(host) = state.draining().or(self.last_drained.map(|(host, _)| host)) else { return false };
        let membership = state.membership(segment);
        let Some(primary) = membership.primary.map(|primary| primary.place) else { return false };
        let Some(absent) = membership.copies.iter().take(2).find(|home| home.host == host) else { return false };
        // Once the host has taken its primary back, the stand-in is only waiting to be dropped.
        let is_mirror_at_home = membership.mirror.is_some_and(|mirror| membership.rank(mirror.place) < 2);
        (primary != *absent || is_mirror_at_home)
            && membership.rank(primary) < 2
            && !sightings.is_silent_for(now, segment, primary, PRIMARY_SILENCE)
            && sightings.silence(now, segment, *absent) < TIMEOUT
    }
}
