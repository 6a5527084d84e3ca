//! What a coordinator can tell from its own copy of the log, whether or not it leads.
//!
//! Invariant: all that is read here was once committed. A standby's copy may lag, and only a leader can say by how much.

use std::sync::Arc;

use model::call::Address;
use model::config::ClusterConfig;
use model::{CommitNumber, SegmentId};
use protocol::{ClusterLayout, ClusterState, Place, VersionedLayout};

use crate::raft::{Attestation, ReplicatedLog};
use crate::snapshot::Pins;
use crate::{History, Route, Snapshot};

#[derive(Clone)]
pub struct LocalLog {
    pub(crate) log: ReplicatedLog,
    pub(crate) pins: Pins,
}

impl LocalLog {
    /// `read` must be brief, since the log waits for it.
    pub fn read<T>(&self, read: impl FnOnce(&ClusterState) -> T) -> T {
        read(&self.log.applied.borrow().state)
    }

    pub fn layout(&self) -> Arc<ClusterLayout> {
        self.read(|state| state.layout().clone())
    }

    /// The configuration with the hosts and coordinators that the log has now.
    pub fn config(&self) -> ClusterConfig {
        let layout =
            self.read(|state| VersionedLayout { version: state.layout_version(), layout: state.layout().clone() });
        layout.amend(&self.log.peers.config)
    }

    pub fn address_of(&self, place: Place) -> Address {
        self.layout().address_of(place, &self.log.peers.config)
    }

    pub fn history(&self) -> History {
        self.log.applied.borrow().history.clone()
    }

    pub fn attest(&self) -> Attestation {
        self.log.attest()
    }

    pub fn entries_applied(&self) -> u64 {
        self.log.applied.borrow().entries
    }

    /// Waits until `commit` and so many entries have been applied here, and pins all that has been by then.
    pub async fn snapshot_through(&self, commit: CommitNumber, entries: u64) -> Snapshot {
        if self.log.applied.clone().wait_for(|applied| applied.includes(commit, entries)).await.is_err() {
            // Raft has stopped, and the process is about to exit.
            std::future::pending::<()>().await;
        }
        self.pins.pin(&self.log)
    }

    /// Pins a state that another coordinator has pinned.
    pub fn adopt_snapshot(&self, state: ClusterState) -> Snapshot {
        self.pins.adopt(&self.log, state)
    }

    /// No snapshot of this process is older, and none will be, except one that another coordinator has pinned.
    pub fn oldest_snapshot(&self) -> CommitNumber {
        self.pins.oldest(&self.log)
    }

    /// Returns when the member that one of these routes names has been replaced, restarted or given up on.
    pub async fn any_route_lost(&self, segments: &[SegmentId], routes: &[Route]) -> SegmentId {
        let mut looked_at = None;
        let mut targets: Vec<_> = routes.iter().map(|route| route.target).collect();
        self.wait_for(|state| {
            if looked_at.replace(state.epoch()) == Some(state.epoch()) {
                return None;
            }
            for ((&segment, route), target) in segments.iter().zip(routes).zip(&mut targets) {
                // This copy of the log may not have reached the state from which a route was made.
                if state.epoch() >= route.epoch && segment.0 < state.layout().segment_count() {
                    let membership = state.membership(segment);
                    *target = membership.follow(*target);
                    if !membership.still_has(*target) {
                        return Some(segment);
                    }
                }
            }
            None
        })
        .await
    }

    /// If Raft has stopped this never returns, and the process is about to exit.
    pub(crate) async fn wait_for<T>(&self, mut find: impl FnMut(&ClusterState) -> Option<T>) -> T {
        let mut applied = self.log.applied.clone();
        loop {
            let latest = applied.borrow_and_update().clone();
            if let Some(found) = find(&latest.state) {
                return found;
            }
            if applied.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }
}
