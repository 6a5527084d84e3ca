//! Finds out whether the copies of a segment could still make a whole one, and has a rollback set them aside if not.
//!
//! Invariant: copies are set aside only if all of them answer, and together with the archive they lack some commit or some file.

use std::collections::HashSet;
use std::time::Duration;

use archive::{InspectRemains, Remains, SetAsideRemains, WithholdManifest};
use futures::future::{join_all, try_join_all};
use model::call::Call;
use model::{CommitNumber, Result, SegmentId, SqlError};
use protocol::{ClusterState, Place};
use tokio::time::{Instant, sleep, timeout};

use crate::Leader;
use crate::restoring::refusal;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RESTART_TIMEOUT: Duration = Duration::from_secs(40);
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Leader {
    pub(crate) async fn check_is_destroyed(&self, state: &ClusterState, segment: SegmentId) -> Result<()> {
        let copies = &state.membership(segment).copies;
        let name = |place: &Place| &state.layout().host(place.host).name;
        if let Some(silent) = copies.iter().find(|place| !self.heartbeats.answered_last_call((segment, **place))) {
            let copy = format!("the copy of segment {segment} on {}", name(silent));
            return Err(refusal(format!("{copy} does not answer, and may still have every commit"))
                .hint("Start that host, with an empty disk if its own is destroyed."));
        }
        if self.are_all_empty(state, segment) {
            return Ok(());
        }
        if self.could_become_whole(state, segment).await? {
            return Err(refusal(format!("the copies of segment {segment} are filling each other, or being filled from the archive, and may become whole"))
                .hint("`ledgerline status` shows what is left to copy, and whether a disk lacks room for it."));
        }
        Ok(())
    }

    /// Returns when every copy has started again with an empty folder. `commit` is the one to which the cluster goes back.
    pub(crate) async fn set_aside_remains(&self, segment: SegmentId, commit: CommitNumber) -> Result<()> {
        let state = &self.applied().state;
        self.check_is_destroyed(state, segment).await?;
        if self.are_all_empty(state, segment) {
            return Ok(());
        }
        tracing::warn!("setting aside what the copies of segment {segment} still have");
        let copies = &state.membership(segment).copies;
        self.call_each(copies, &WithholdManifest { segment }).await?;
        // A copy may exit before its answer has left.
        let call = SetAsideRemains { segment, commit };
        join_all(copies.iter().map(|place| self.call_copy(*place, &call))).await;
        let deadline = Instant::now() + RESTART_TIMEOUT;
        loop {
            let remains = self.call_each(copies, &InspectRemains { segment, wanted: Vec::new() }).await;
            let is_empty = |it: &Remains| it.applied == CommitNumber(0) && !it.has_prepared;
            if remains.is_ok_and(|remains| remains.iter().all(is_empty)) && self.are_all_empty(state, segment) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(refusal(format!("the copies of segment {segment} have not all started again"))
                    .hint("No table was dropped. Run this again."));
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn are_all_empty(&self, state: &ClusterState, segment: SegmentId) -> bool {
        state
            .membership(segment)
            .copies
            .iter()
            .all(|place| self.heartbeats.applied_by((segment, *place)) == Some(CommitNumber(0)))
    }

    /// Copies list only some of the files that they lack. So the answer may be yes until they have exchanged what they can.
    async fn could_become_whole(&self, state: &ClusterState, segment: SegmentId) -> Result<bool> {
        let copies = &state.membership(segment).copies;
        let remains = self.call_each(copies, &InspectRemains { segment, wanted: Vec::new() }).await?;
        let latest = remains.iter().max_by_key(|it| it.applied).expect("a segment has two homes");
        if latest.applied < state.last_commit(segment) {
            // A copy can apply its write sets once it has taken another's manifest.
            return Ok(remains.iter().any(|it| it.has_prepared && it.applied < latest.applied));
        }
        for copy in remains.iter().filter(|it| it.applied == latest.applied) {
            let others = self.call_each(copies, &InspectRemains { segment, wanted: copy.missing.clone() }).await?;
            let held: HashSet<_> = others.into_iter().flat_map(|it| it.held).collect();
            if copy.missing.iter().all(|file| held.contains(file)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn call_each<C: Call>(&self, copies: &[Place], call: &C) -> Result<Vec<C::Reply>> {
        try_join_all(copies.iter().map(|place| self.call_copy(*place, call))).await
    }

    async fn call_copy<C: Call>(&self, place: Place, call: &C) -> Result<C::Reply> {
        let answer = timeout(CALL_TIMEOUT, self.log.peers.network.call(&self.address_of(place), call)).await;
        Ok(answer.map_err(|_| SqlError::interrupted("a copy of a lost segment does not answer"))??)
    }
}
