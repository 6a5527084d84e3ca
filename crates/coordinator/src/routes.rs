//! Tells a statement which copy of a segment to call, and when to stop waiting for it.
//!
//! Invariant: a route names only a member that the log has appointed: the primary or, for a read, a whole mirror.
//! With no whole copy up there is none, and the statement is refused rather than answered from part of the data.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use model::call::Address;
use model::{Epoch, HostId, OwnWrites, Result, SegmentId, SegmentStamp, Site, SqlError, Term, TxnId};
use parking_lot::Mutex;
use protocol::{Place, RouteTarget, RunningQuery};
use tokio::time::Instant;

use crate::Leader;

/// Well past the time that a failover takes.
pub const FAILOVER_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_FAILOVER_TIMEOUT: Duration = Duration::from_secs(50);
pub const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Which copies a statement that only reads may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadPreference {
    Primary,
    /// The mirror where the primary's host is busier, or the primary does not answer.
    LessBusy,
    /// Every mirror that may answer. It is meant for tests.
    Mirror,
}

/// Where a member of a segment is. While a route lives, a drain leaves that process able to finish the statement.
#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    pub address: Address,
    pub host: HostId,
    /// For a primary, the epoch since which it has been one. For a mirror, an epoch in which it was one.
    pub epoch: Epoch,
    /// The term of the leader that made it.
    pub term: Term,
    pub(crate) target: RouteTarget,
    pub(crate) lease: Arc<()>,
}

impl Route {
    pub fn is_to_mirror(&self) -> bool {
        matches!(self.target, RouteTarget::Mirror(_))
    }

    /// A state as a snapshot, for the member that this leads to.
    pub(crate) fn stamp(
        &self,
        state: &protocol::ClusterState,
        segment: SegmentId,
        own: Option<OwnWrites>,
    ) -> SegmentStamp {
        let stamp = state.stamp(segment, self.term, self.epoch, own);
        let RouteTarget::Mirror(mirror) = self.target else { return stamp };
        assert!(stamp.own.is_none(), "a transaction's own writes are only on the primaries");
        SegmentStamp { mirror: Some(mirror.incarnation.0), ..stamp }
    }
}

/// For each segment and member, the lease that its routes share.
#[derive(Default)]
pub(crate) struct RoutesInUse(Mutex<HashMap<(SegmentId, RouteTarget), Arc<()>>>);

impl RoutesInUse {
    /// The members to which some route still leads. A route that is made later is of a state that is read later.
    pub fn targets(&self) -> BTreeSet<(SegmentId, RouteTarget)> {
        let mut leases = self.0.lock();
        leases.retain(|_, lease| Arc::strong_count(lease) > 1);
        leases.keys().copied().collect()
    }
}

impl Leader {
    /// Waits out a failover. Fails with 57P03, naming the segment, when no whole copy is up.
    pub async fn route(&self, segment: SegmentId) -> Result<Route> {
        self.await_route(segment, || self.route_now(segment)).await
    }

    /// Like [`Leader::route`], for a statement that only reads. If the preferred member cannot answer, the other does.
    pub async fn read_route(&self, segment: SegmentId, prefers_mirror: bool) -> Result<Route> {
        let mirror = || self.mirror_route_now(segment).filter(|route| !self.is_suspect(route));
        let find = || match prefers_mirror.then(mirror).flatten() {
            Some(route) => Ok(Some(route)),
            None => Ok(match self.route_now(segment)? {
                Some(primary) if !self.is_suspect(&primary) => Some(primary),
                primary => mirror().or(primary),
            }),
        };
        self.await_route(segment, find).await
    }

    /// Returns, for each segment of a read that is about to start, whether its mirror's host has more time for it.
    pub fn choose_mirrors(&self, segments: &[SegmentId], work: Duration) -> Vec<bool> {
        self.heartbeats.balancer.lock().choose_mirrors(segments, work)
    }

    /// Counts a query in the balance of reads, for as long as the result is kept.
    pub fn note_query(&self, routes: &[Route], work: Duration) -> RunningQuery {
        let hosts = routes.iter().map(|route| route.host).collect();
        self.heartbeats.balancer.lock().note_query(self.heartbeats.now(), hosts, work)
    }

    /// The hosts that are to get more or less than their share of the work after a redistribution.
    pub fn host_weights(&self) -> Vec<(HostId, u8)> {
        self.heartbeats.balancer.lock().weights()
    }

    async fn await_route(&self, segment: SegmentId, find: impl Fn() -> Result<Option<Route>>) -> Result<Route> {
        self.refuse_if_log_has_lost_commits().await?;
        if let Some(route) = find()? {
            return Ok(route);
        }
        let began = Instant::now();
        self.while_leading(async {
            while began.elapsed() < self.failover_timeout_scale() {
                tokio::time::sleep(RECHECK_INTERVAL).await;
                if let Some(route) = find()? {
                    return Ok(route);
                }
            }
            Err(no_whole_copy(segment))
        })
        .await
    }

    /// Like [`Leader::route`], for a statement of an open transaction. It also waits for a switchover in progress, and
    /// then prevents further switchovers of this segment until the transaction ends.
    pub async fn route_for(&self, txn: TxnId, segment: SegmentId) -> Result<Route> {
        while !self.try_enter_gate(txn, segment) {
            self.while_leading(tokio::time::sleep(RECHECK_INTERVAL).map(Ok)).await?;
        }
        self.route(segment).await
    }

    /// Returns when the member that `route` names has been replaced, restarted or given up on; a change of the other
    /// member does not count. A statement races this, so that it never waits for ever on a paused or cut-off process.
    pub async fn route_lost(&self, segment: SegmentId, route: &Route) {
        self.serve_until(|state| !state.membership(segment).still_has(route.target)).await;
    }

    /// The hosts that are under suspicion, which comes before they are given up, if they ever are.
    pub fn suspects(&self) -> Vec<HostId> {
        self.heartbeats.suspects.borrow().iter().copied().collect()
    }

    fn is_suspect(&self, route: &Route) -> bool {
        self.heartbeats.suspects.borrow().contains(&route.host)
    }

    /// How long to wait for a failover. It takes longer while the cluster is running late.
    pub(crate) fn failover_timeout_scale(&self) -> Duration {
        self.heartbeats.timeout_scale().stretch(FAILOVER_TIMEOUT).min(MAX_FAILOVER_TIMEOUT)
    }

    /// Returns when the memberships meet a condition, or when this leader can serve no statement any more.
    async fn serve_until(&self, condition: impl Fn(&protocol::ClusterState) -> bool) {
        tokio::select! {
            _either_way = self.while_leading(self.membership_where(condition)) => {}
            () = self.vouching.alarm() => {}
        }
    }

    pub fn is_up(&self, segment: SegmentId) -> bool {
        matches!(self.route_now(segment), Ok(Some(route)) if !self.is_suspect(&route))
    }

    /// Waits until the segments' memberships meet a condition.
    pub(crate) async fn membership_where(&self, condition: impl Fn(&protocol::ClusterState) -> bool) -> Result<()> {
        let mut epoch = self.epoch.subscribe();
        while !condition(&self.applied().state) {
            epoch.changed().await.map_err(|_| SqlError::internal("a leader outlived its own watch on the epoch"))?;
        }
        Ok(())
    }

    pub fn address_of(&self, place: Place) -> Address {
        self.layout().address_of(place, &self.log.peers.config)
    }

    /// `None` while a failover may be under way.
    fn route_now(&self, segment: SegmentId) -> Result<Option<Route>> {
        // The state is read under this lock, so that no route to an old primary appears after a drain has found none.
        let mut leases = self.routes_in_use.0.lock();
        let applied = self.applied();
        let membership = applied.state.membership(segment);
        let target = RouteTarget::Primary(membership.tenure);
        let lease = leases.entry((segment, target)).or_default().clone();
        drop(leases);
        match membership.primary {
            Some(primary) if self.heartbeats.is_answering(segment, primary) => Ok(Some(Route {
                address: self.address_of(primary.place),
                host: primary.place.host,
                epoch: membership.tenure,
                term: self.term(),
                target,
                lease,
            })),
            // The segment of a host that was just added has yet to begin its first epoch.
            None if membership.epoch > Epoch(0) && !self.heartbeats.has_only_just_begun() => {
                Err(no_whole_copy(segment))
            }
            _ => Ok(None),
        }
    }

    fn mirror_route_now(&self, segment: SegmentId) -> Option<Route> {
        // As above, the state is read under this lock, so that a mirror which is due to leave gets no more readers.
        let mut leases = self.routes_in_use.0.lock();
        let applied = self.applied();
        let mirror = self.heartbeats.readable_mirror(&applied.state, segment)?;
        let target = RouteTarget::Mirror(mirror);
        let lease = leases.entry((segment, target)).or_default().clone();
        drop(leases);
        let epoch = applied.state.membership(segment).epoch;
        let address = self.address_of(mirror.place);
        Some(Route { address, host: mirror.place.host, epoch, term: self.term(), target, lease })
    }
}

pub fn no_whole_copy(segment: SegmentId) -> SqlError {
    SqlError::unavailable(Site::Segment(segment)).detail("No copy that holds all of its data is up.")
}
