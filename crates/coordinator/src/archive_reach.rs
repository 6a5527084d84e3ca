//! Keeps one host that cannot reach the archive from stopping it for all.
//!
//! A segment's copies agree on every commit, so its mirror can send what its primary cannot. A leader that cannot reach
//! the archive hands over to a standby whose host can.
//!
//! Invariant: the leader hands over only if its own attempts failed both before and after the other host's succeeded, so
//! an archive that is down for all, or has just come back, moves nothing.

use std::convert::Infallible;
use std::time::Duration;

use archive::{Archive, ArchiveFiles};
use model::call::Call;
use model::{CoordinatorId, HostId, Result, SegmentId, SqlError, SqlState};
use protocol::ClusterState;
use tokio::time::sleep;

use crate::{Leader, Route};

const COMPARE_EVERY: Duration = Duration::from_secs(5);

impl Leader {
    /// Makes a call that uses the archive, and that either copy of a segment can answer.
    pub(crate) async fn call_either_copy<C: Call>(
        &self,
        segment: SegmentId,
        call: impl Fn(&Route) -> C,
    ) -> Result<C::Reply> {
        let prefers_mirror = self.archiver.by_mirror.lock().contains(&segment);
        let first = self.read_route(segment, prefers_mirror).await?;
        let was_mirror = first.is_to_mirror();
        let request = call(&first);
        let error = match self.call_primary(segment, first, request).await {
            Err(error) if is_out_of_reach(&error) => error,
            outcome => return outcome,
        };
        let other = self.read_route(segment, !was_mirror).await?;
        if other.is_to_mirror() == was_mirror {
            return Err(error);
        }
        let request = call(&other);
        let reply = self.call_primary(segment, other, request).await.map_err(|_| error)?;
        if was_mirror {
            self.archiver.by_mirror.lock().remove(&segment);
        } else {
            tracing::warn!("the primary of segment {segment} cannot reach the archive, so its mirror writes there");
            self.archiver.by_mirror.lock().insert(segment);
        }
        Ok(reply)
    }

    pub(crate) async fn hand_over_if_cut_off_from_archive(&self) -> Infallible {
        let mut successor = None;
        loop {
            sleep(COMPARE_EVERY).await;
            let location = self.archive_state().ok().filter(|it| it.error.is_some()).map(|it| it.settings.location);
            let found_before = successor.take();
            if let Some(location) = location
                && self.try_archive(&location).await.is_err_and(|it| is_out_of_reach(&it))
            {
                successor = self.standby_that_reaches(&location).await;
            }
            if let Some(standby) = successor.filter(|_| successor == found_before) {
                tracing::warn!("handing over to coordinator {standby}, whose host reaches the archive");
                self.log.hand_over_to(standby).await;
            }
        }
    }

    async fn try_archive(&self, location: &str) -> Result<()> {
        Archive::of(self.log.peers.config.cluster_id, location).await?.check_writable().await
    }

    async fn standby_that_reaches(&self, location: &str) -> Option<CoordinatorId> {
        let standby = self.fit_standby().await?;
        self.try_archive_from(self.layout().coordinator_host(standby), location).await.map(|()| standby)
    }

    /// Has a copy on that host archive no commits, which only shows that it can write there.
    async fn try_archive_from(&self, host: HostId, location: &str) -> Option<()> {
        let state = &self.applied().state;
        let (segment, route) = self.route_to_member_on(state, host).await?;
        let call = ArchiveFiles {
            location: location.to_owned(),
            record: 0,
            after: Some(state.commit()),
            stamp: route.stamp(state, segment, None),
            beyond_repair: Vec::new(),
            storages: None,
            leader_checks_horizon: true,
        };
        self.call_primary(segment, route, call).await.ok().map(drop)
    }

    /// Any primary or mirror on that host that may answer a read.
    pub(crate) async fn route_to_member_on(&self, state: &ClusterState, host: HostId) -> Option<(SegmentId, Route)> {
        for (segment, _) in state.copies_on(host) {
            let is_mirror = state.membership(segment).mirror.is_some_and(|mirror| mirror.place.host == host);
            if let Some(route) = self.read_route(segment, is_mirror).await.ok().filter(|route| route.host == host) {
                return Some((segment, route));
            }
        }
        None
    }
}

/// Whether the store did not answer or refused, or a folder is not mounted.
pub(crate) fn is_out_of_reach(error: &SqlError) -> bool {
    [SqlState::SYSTEM_ERROR, SqlState::UNDEFINED_FILE].contains(&error.state)
}
