//! Takes a cluster that has lost every copy of a segment back to the end of its own archive.
//!
//! It is a restore with one more step at its start, which empties the cluster and begins the lost segments anew. The
//! others keep their files meanwhile, so they link to those instead of fetching them.
//!
//! Invariant: a segment is begun anew only if every one of its copies answers, and has no commit.

use std::sync::Arc;
use std::time::Duration;

use archive::SetAsideFiles;
use futures::future::try_join_all;
use model::{Result, SegmentId};
use protocol::{ClusterState, Restore, RestorePurpose, RestoreStep};
use tokio::time::timeout;

use crate::restoring::refusal;
use crate::{Changes, Leader, PlanRollback, RollbackPlan};

const APPOINTMENT_TIMEOUT: Duration = Duration::from_secs(60);

impl Leader {
    pub(crate) async fn plan_rollback(&self, _: PlanRollback) -> Result<RollbackPlan> {
        self.require_current_log().await?;
        let state = &self.applied().state;
        let (source, lost) = match state.restore() {
            Some(Restore { source, purpose: Some(RestorePurpose::Rollback { lost }), .. }) => {
                (source.clone(), lost.clone())
            }
            _ => {
                let lost = self.lost_segments(state)?;
                let (archive, _) = self.open_archive(&self.archive_state()?).await?;
                (archive.locate(None).await?, lost)
            }
        };
        Ok(RollbackPlan {
            later_commits: state.commit().0.saturating_sub(source.commit.0),
            named_snapshots: state.timeline().iter().flat_map(|timeline| timeline.snapshots.keys().cloned()).collect(),
            source,
            lost,
        })
    }

    fn lost_segments(&self, state: &ClusterState) -> Result<Vec<SegmentId>> {
        let mut lost = Vec::new();
        for segment in state.layout().segment_ids() {
            match state.membership(segment).primary {
                Some(primary) if self.heartbeats.is_answering(segment, primary) => {}
                // If it has never had a commit, an empty copy is whole.
                None if state.last_commit(segment).0 > 0 => {
                    self.check_is_destroyed(state, segment)?;
                    lost.push(segment);
                }
                _ => return Err(refusal(format!("segment {segment} is failing over")).hint("Try again in a moment.")),
            }
        }
        if lost.is_empty() {
            return Err(refusal("every segment has a whole copy, so there is nothing to roll back")
                .hint("To take back a mistake, read the table as of a time before it, or restore it."));
        }
        Ok(lost)
    }

    fn check_is_destroyed(&self, state: &ClusterState, segment: SegmentId) -> Result<()> {
        for &place in &state.membership(segment).copies {
            let copy = format!("the copy of segment {segment} on {}", state.layout().host(place.host).name);
            if !self.heartbeats.answered_last_call((segment, place)) {
                return Err(refusal(format!("{copy} does not answer, and may still have every commit"))
                    .hint("Start that host, with an empty disk if its own is destroyed."));
            }
            if !self.heartbeats.is_empty((segment, place)) {
                return Err(refusal(format!("{copy} is not whole, but is not empty either"))
                    .hint("Stop that host, move the copy's folder elsewhere, and start it again. `status` names it."));
            }
        }
        Ok(())
    }

    /// No commit has been let through since the rollback began, so no file is newer than those that are set aside.
    pub(crate) async fn clear_for_rollback(self: &Arc<Self>, restore: &Restore, lost: &[SegmentId]) -> Result<()> {
        let snapshot = &self.snapshot().await?;
        let set_aside = |segment| async move {
            let route = self.route(segment).await?;
            let call = SetAsideFiles { after: restore.source.commit, stamp: snapshot.stamp(segment, &route, None) };
            self.call_primary(segment, route, call).await
        };
        try_join_all(self.layout().segment_ids().filter(|segment| !lost.contains(segment)).map(set_aside)).await?;
        let state = &self.applied().state;
        for segment in lost.iter().filter(|segment| state.membership(**segment).primary.is_none()) {
            self.check_is_destroyed(state, *segment)?;
        }
        tracing::warn!("rolling the cluster back to {:?}", restore.source);
        self.commit_step(self.begin(), restore, RestoreStep::Clear, Changes::default(), None).await?;
        let have_members = |state: &ClusterState| lost.iter().all(|it| state.membership(*it).mirror.is_some());
        let _reported_by_the_next_step = timeout(APPOINTMENT_TIMEOUT, self.membership_where(have_members)).await;
        Ok(())
    }
}
