//! What a session may ask of the leader, whichever coordinator that is.
//!
//! A method that waits does so through an election, and fails with 57P03 if no leader comes of it. One that does not
//! wait answers from this coordinator's copy of the log, or from the leader's latest news.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use coordinator::{History, LocalLog, Roster, Route};
use interconnect::CallError;
use model::call::Address;
use model::catalog::{Catalog, Position, Role, Run, Table};
use model::config::ClusterConfig;
use model::{
    CommitNumber, CoordinatorId, HostId, QueryId, Result, Retry, SegmentId, SqlError, SqlState, StorageId, Term, TxnId,
};
use protocol::{ArchiveState, ClusterLayout, LayoutChange, Place, TxnStatus};
use tokio::time::{Instant, sleep, timeout};

use crate::lease_table::{LeaseId, transaction_lost};
use crate::link::{Link, is_transient};
use crate::locator::{RETRY_PAUSE, no_leader};
use crate::requests::*;
use crate::row_counts::RowCounts;
use crate::sequences::{is_defined, note_use};
use crate::server::News;
use crate::transaction::LONG_WAIT;
use crate::{CounterOperation, Lease, Locator, LockFence, SequenceCaller, SequenceRef};

/// A request is repeated for this long after it first failed.
pub(crate) const RETRY_FOR: Duration = Duration::from_secs(25);
/// The most by which one commit's answer is held back.
const MAX_BACKLOG_WAIT: Duration = Duration::from_secs(5);
/// Writers wait for so long before a query that holds their backlog back is cancelled. Soon after, they would fail.
const MAX_WAIT_FOR_A_QUERY: Duration = Duration::from_secs(10);
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A request may itself be what makes its long tries fail, as a VACUUM can, so only this many begin that time afresh.
const MAX_RENEWALS: u32 = 5;
/// How long a snapshot waits for this coordinator's log to catch up.
const LOG_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a client waits for the leader to hear of a rollback, which it will in any case. It outlasts a
/// few lost packets.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(5);
/// The same, once the link has ended. The leader then frees the locks by itself, and the statement may already have
/// waited most of the 30 s within which it must end.
const UNLINKED_ROLLBACK_TIMEOUT: Duration = Duration::from_secs(1);

/// The methods that only pass a call on are documented at [`coordinator::Leader`] and [`admission::Admission`].
#[derive(Clone)]
pub struct LeaderHandle {
    pub(crate) locator: Arc<Locator>,
    pub(crate) log: LocalLog,
}

/// A statement's view of the warehouse. It stays good through a change of leader.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) pinned: coordinator::Snapshot,
    pub(crate) term: Term,
    pub(crate) row_counts: RowCounts,
}

impl Deref for Snapshot {
    type Target = coordinator::Snapshot;

    fn deref(&self) -> &coordinator::Snapshot {
        &self.pinned
    }
}

impl Snapshot {
    pub fn releasable(&self) -> ReleasableSnapshot {
        ReleasableSnapshot {
            releasable: self.pinned.releasable(),
            term: self.term,
            row_counts: self.row_counts.clone(),
        }
    }

    /// The term in which it was taken.
    pub fn term(&self) -> Term {
        self.term
    }

    /// The term in which it was taken, and how many rows the commits of that term had changed in these storages.
    pub fn rows_changed(&self, storages: &[StorageId]) -> (Term, u64) {
        (self.term, storages.iter().map(|storage| self.row_counts.of(*storage)).sum())
    }
}

/// See [`coordinator::ReleasableSnapshot`].
pub struct ReleasableSnapshot {
    releasable: coordinator::ReleasableSnapshot,
    term: Term,
    row_counts: RowCounts,
}

impl Deref for ReleasableSnapshot {
    type Target = coordinator::ReleasableSnapshot;

    fn deref(&self) -> &coordinator::ReleasableSnapshot {
        &self.releasable
    }
}

impl ReleasableSnapshot {
    /// `None` once it has been released.
    pub fn snapshot(&self) -> Option<Snapshot> {
        Some(Snapshot { pinned: self.releasable.pinned()?, term: self.term, row_counts: self.row_counts.clone() })
    }
}

/// A session's place among the cluster's connections, until it is dropped.
pub struct Seat {
    /// It is unique in the cluster.
    pub pid: i32,
    _lease: Lease,
}

/// The time in which a request that fails is made again.
#[derive(Default)]
struct RetryPeriod {
    ends_at: Option<Instant>,
    renewals: u32,
}

impl RetryPeriod {
    fn allows_another_try(&mut self, asked_at: Instant, failed_at: Instant) -> bool {
        // The link has lasted, so the request was waiting its turn, and this is a new fault.
        if failed_at - asked_at > LONG_WAIT && self.renewals < MAX_RENEWALS && self.ends_at.take().is_some() {
            self.renewals += 1;
        }
        failed_at <= *self.ends_at.get_or_insert(failed_at + RETRY_FOR)
    }
}

impl LeaderHandle {
    /// Makes a request, again if need be, until some leader answers it.
    pub(crate) async fn ask<R: Request>(&self, request: impl FnMut(&Link) -> R) -> Result<(R::Reply, Arc<Link>)> {
        self.ask_within(&[], request).await
    }

    /// The same, but only of a leader that still has the locks that these fences stand for.
    async fn ask_within<R: Request>(
        &self,
        fences: &[Option<LockFence>],
        mut request: impl FnMut(&Link) -> R,
    ) -> Result<(R::Reply, Arc<Link>)> {
        let mut period = RetryPeriod::default();
        loop {
            let link = self.link_within(fences).await?;
            let asked_at = Instant::now();
            match link.call(request(&link)).await {
                Ok(reply) => return Ok((reply, link)),
                Err(error) if !is_transient(&error) => return Err(error.into()),
                Err(_) if !period.allows_another_try(asked_at, Instant::now()) => return Err(no_leader()),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn link_within(&self, fences: &[Option<LockFence>]) -> Result<Arc<Link>> {
        let link = self.locator.link().await?;
        fences.iter().flatten().try_for_each(|fence| fence.check(&link, &self.locator.leases))?;
        Ok(link)
    }

    /// Like [`LeaderHandle::ask`], for a request that leaves the leader keeping something. Each try has a lease of its own.
    pub(crate) async fn ask_for_lease<R: Request>(
        &self,
        request: impl Fn(&Link, LeaseId) -> R,
    ) -> Result<(R::Reply, Arc<Link>, Lease)> {
        let mut lease = None;
        let (reply, link) = self.ask(|link| request(link, lease.insert(self.locator.leases.take()).id)).await?;
        Ok((reply, link, lease.expect("a request was made")))
    }

    fn news(&self) -> Arc<News> {
        self.locator.latest_link().news.borrow().clone()
    }

    // Sessions.

    /// Fails with 53300 if the cluster, or the role, has all the connections that it may.
    pub async fn open_session(&self, role: &Arc<Role>) -> Result<Seat> {
        let (lease, session) = self.locator.leases.take_for_session(self.locator.coordinator().id(), role.id);
        self.ask(|link| OpenSession { link: link.id, lease: lease.id, session, role: role.clone() }).await?;
        Ok(Seat { pid: session.pid, _lease: lease })
    }

    // Snapshots and transactions. `transaction` has `begin`.

    /// Pins every entry of the log that was acknowledged, or that any statement had seen, before the call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        let ask = |link: &Link| LatestCommit {
            link: link.id,
            attestation: self.log.attest(),
            row_counts: link.row_counts.lock().version,
        };
        let (Latest { commit, row_counts: update, entries }, link) = self.ask(ask).await?;
        self.locator.fitness.note_leaders_entries(entries.unwrap_or_default());
        let row_counts = {
            let mut row_counts = link.row_counts.lock();
            row_counts.apply(update);
            row_counts.clone()
        };
        let is_behind = |_| no_leader().detail("This coordinator's copy of the log has fallen behind the leader's.");
        // The snapshot must see every row that its counts include, or stale statistics would pass for fresh.
        let commit = commit.max(row_counts.through);
        let caught_up = self.log.snapshot_through(commit, entries.unwrap_or_default());
        let pinned = timeout(LOG_TIMEOUT, caught_up).await.map_err(is_behind)?;
        // A standby can apply an entry before the leader does. If it showed that now, a later read elsewhere might lack it.
        if pinned.commit() > commit || entries.is_some_and(|entries| pinned.entries() > entries) {
            self.ask(|link| AwaitCommit { link: link.id, commit: pinned.commit(), entries: pinned.entries() }).await?;
        }
        link.row_counts.lock().prune(pinned.commit(), pinned.catalog());
        Ok(Snapshot { pinned, term: link.term, row_counts })
    }

    /// It may be stale, so it is only good for deciding whether to take a snapshot.
    pub fn latest_catalog(&self) -> Catalog {
        self.log.read(|state| state.catalog().clone())
    }

    /// They may be stale too.
    pub fn with_latest_roles<T>(&self, read: impl FnOnce(&model::catalog::Roles) -> T) -> T {
        self.log.read(|state| read(state.catalog().roles()))
    }

    /// Fails if what the snapshot sees has been reclaimed, because this coordinator was out of touch for too long.
    pub fn check_is_kept(&self, snapshot: &Snapshot) -> Result<()> {
        if snapshot.commit() < self.log.read(|state| state.horizon()) {
            let problem = "the snapshot was given up while this coordinator could not reach the leader";
            return Err(SqlError::interrupted(problem).retry(Retry::Never));
        }
        Ok(())
    }

    /// Returns once a running query's snapshot, which the leader has asked to be let go, has long kept writers waiting.
    pub async fn snapshot_in_the_way(&self, snapshot: &Snapshot) -> SqlError {
        let mut writers_waited = Duration::ZERO;
        while writers_waited < MAX_WAIT_FOR_A_QUERY {
            sleep(BACKLOG_CHECK_INTERVAL).await;
            let released_before = self.log.read(|state| state.timeline().map(|timeline| timeline.released_before));
            if Some(snapshot.commit()) >= released_before {
                continue;
            }
            writers_waited = match self.news().backlogged.is_empty() {
                true => writers_waited.saturating_sub(BACKLOG_CHECK_INTERVAL / 2),
                false => writers_waited + BACKLOG_CHECK_INTERVAL,
            };
        }
        SqlError::new(SqlState::SERIALIZATION_FAILURE, "canceling statement because its snapshot stops other writers")
            .detail("A segment has no more room to track the files that have been replaced since it began.")
            .hint("Run it again.")
    }

    /// Waits until the leader has freed the locks of the transactions that were rolled back on this coordinator.
    pub async fn await_rollbacks(&self) {
        let leases = &self.locator.leases;
        let ended = leases.transactions_ended();
        if *leases.ends_confirmed.borrow() >= ended || self.locator.is_cut_off() {
            return;
        }
        let mut confirmed = leases.ends_confirmed.subscribe();
        let is_unlinked = self.locator.latest_link().ended.is_cancelled();
        let limit = if is_unlinked { UNLINKED_ROLLBACK_TIMEOUT } else { ROLLBACK_TIMEOUT };
        if timeout(limit, confirmed.wait_for(|confirmed| *confirmed >= ended)).await.is_err() {
            // The leader is away. Other sessions need not each find that out.
            leases.ends_confirmed.send_modify(|confirmed| *confirmed = ended.max(*confirmed));
        }
    }

    /// The outcome of the transaction that was number `count` in `term`. `None` if it has not begun yet.
    pub async fn transaction_status(&self, term: Term, count: u64) -> Result<Option<TxnStatus>> {
        self.await_rollbacks().await;
        Ok(self.ask(|link| GetStatus { link: link.id, term, count }).await?.0)
    }

    /// `session` holds the caller's advisory locks, if it has any. `timeout` is its `lock_timeout`.
    pub async fn compact(&self, table: &Arc<Table>, session: Option<TxnId>, timeout: Option<Duration>) -> Result<()> {
        self.ask(|link| Compact { link: link.id, table: table.clone(), session, timeout }).await.map(drop)
    }

    pub async fn cluster(&self, table: &Arc<Table>, session: Option<TxnId>, timeout: Option<Duration>) -> Result<()> {
        self.ask(|link| Cluster { link: link.id, table: table.clone(), session, timeout }).await.map(drop)
    }

    /// Returns the values that were taken, if any, and the sequence's position afterwards.
    pub async fn use_sequence(
        &self,
        sequence: SequenceRef,
        operation: CounterOperation,
        SequenceCaller { txn, session, timeout, fences }: SequenceCaller,
    ) -> Result<(Vec<Run>, Position)> {
        let request =
            |link: &Link| Count { link: link.id, sequence: sequence.clone(), operation, txn, session, timeout };
        let is_committed = match &sequence {
            SequenceRef::Own(own) => self.log.read(|state| is_defined(state.catalog(), own.counter())),
            SequenceRef::Committed(_) => true,
        };
        let note = |link: &Link| {
            let note = |holding: &mut _| note_use(holding, &sequence, operation, is_committed);
            fences[0].is_none_or(|fence| self.locator.leases.note_grant(fence.lease, link, note))
        };
        if let CounterOperation::Set(_) = operation {
            let _no_handover = self.locator.coordinator().hold_off_handover().await;
            self.locator.await_settled_link().await;
            let link = self.link_within(&fences).await?;
            let reply = link.call(request(&link)).await.map_err(|error| SqlError::from(error).retry(Retry::Never))?;
            return if note(&link) { Ok(reply) } else { Err(transaction_lost()) };
        }
        loop {
            let (reply, link) = self.ask_within(&fences, request).await?;
            if note(&link) {
                return Ok(reply);
            }
            link.ended.cancelled().await;
        }
    }

    /// The first of so many numbers for aliases of `ctid`s, which no other session is given.
    /// `None` once the cluster has used them up.
    pub async fn number_aliases(&self, count: u32) -> Result<Option<u32>> {
        match self.ask(|link| NumberAliases { link: link.id, count }).await {
            Err(error) if error.state == SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED => Ok(None),
            reply => Ok(Some(reply?.0)),
        }
    }

    // Queries.

    /// It is unique in the cluster.
    pub fn next_query_id(&self) -> QueryId {
        self.locator.next_query_id()
    }

    /// The weight of each route's host, by which it is to share the work after a redistribution. Empty if none is unusual.
    pub fn weights(&self, routes: &[Route]) -> Vec<u8> {
        let unusual = &self.news().weights;
        let weight = |route: &Route| {
            let position = unusual.binary_search_by_key(&route.host, |(host, _)| *host);
            position.map_or(protocol::USUAL_WEIGHT, |position| unusual[position].1)
        };
        if unusual.is_empty() { Vec::new() } else { routes.iter().map(weight).collect() }
    }

    /// The places of a segment's primary and mirror, as this coordinator's log has them.
    pub fn members(&self, segment: SegmentId) -> [Option<Place>; 2] {
        self.log.read(|state| {
            let membership = state.membership(segment);
            [membership.primary, membership.mirror].map(|member| Some(member?.place))
        })
    }

    pub async fn permit_memory_retry(&self) -> Result<Lease> {
        Ok(self.ask_for_lease(|link, lease| PermitMemoryRetry { link: link.id, lease }).await?.2)
    }

    pub fn generous_minimum(&self) -> usize {
        self.locator.admission.generous_minimum()
    }

    pub fn largest_minimum(&self) -> usize {
        self.locator.admission.largest_minimum()
    }

    /// Waits while any of these segments is short of room for want of reclaiming. The caller must hold no snapshot.
    pub async fn wait_out_backlog(&self, written: &[SegmentId]) {
        let give_up_at = Instant::now() + MAX_BACKLOG_WAIT;
        while self.news().backlogged.iter().any(|segment| written.contains(segment)) && Instant::now() < give_up_at {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    pub fn has_queued_queries(&self) -> bool {
        self.news().has_queued_queries
    }

    // Membership.

    /// The coordinator that leads, or that led last.
    pub fn coordinator(&self) -> CoordinatorId {
        self.locator.latest_link().leader
    }

    /// It never falls, so it covers every table in any earlier snapshot.
    pub fn segments(&self) -> u16 {
        self.log.read(|state| state.layout().segment_count())
    }

    pub fn layout(&self) -> Arc<ClusterLayout> {
        self.log.layout()
    }

    /// The configuration with the hosts and coordinators that the log has now.
    pub fn config(&self) -> ClusterConfig {
        self.log.config()
    }

    pub async fn change_layout(&self, change: LayoutChange) -> Result<()> {
        let link = self.locator.link().await?;
        match link.call(ChangeLayout { link: link.id, change }).await {
            Ok(outcome) => outcome,
            Err(error @ CallError::NotSent(_)) => Err(error.into()),
            Err(error) => {
                let problem = "the layout may or may not have changed";
                Err(SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, problem).detail(error.to_string()))
            }
        }
    }

    pub fn address_of(&self, place: Place) -> Address {
        self.log.address_of(place)
    }

    pub fn is_up(&self, segment: SegmentId) -> bool {
        self.news().is_up(segment)
    }

    /// The segments, in order, that have been left without a primary. No failover is under way for those.
    pub fn lost_segments(&self) -> Vec<SegmentId> {
        let news = self.news();
        let is_lost = |segment: &SegmentId| {
            self.log.read(|state| {
                let is_known = state.layout().segment_ids().any(|it| it == *segment);
                is_known && state.membership(*segment).primary.is_none() && state.membership(*segment).epoch.0 > 0
            })
        };
        news.down.iter().copied().filter(is_lost).collect()
    }

    /// A standby's news is a moment old, so the leader is asked about any that it gives as down. A suspected host stays out.
    /// If no leader answers within `timeout`, the news is believed.
    pub async fn up_among(&self, segments: Vec<SegmentId>, timeout: Duration) -> Vec<SegmentId> {
        up_among(segments, || self.news(), self.roster(), timeout).await
    }

    /// Waits out a failover. If `txn` is given, no planned switchover moves these primaries until it has ended.
    pub async fn primaries(&self, segments: &[SegmentId], txn: Option<TxnId>) -> Result<Vec<Route>> {
        Ok(self.ask(|link| FindPrimaries { link: link.id, segments: segments.to_vec(), txn }).await?.0)
    }

    /// Returns when the member that `route` names has been replaced, restarted or given up on, or its leader is lost. A
    /// statement races this, so that it never waits for ever on a paused or cut-off process.
    pub async fn route_lost(&self, segment: SegmentId, route: &Route) {
        self.any_route_lost(&[segment], std::slice::from_ref(route)).await;
    }

    /// Like [`LeaderHandle::route_lost`], for many routes at once. Returns `None` if it was the leader that was lost.
    pub async fn any_route_lost(&self, segments: &[SegmentId], routes: &[Route]) -> Option<SegmentId> {
        if routes.is_empty() {
            return std::future::pending().await;
        }
        let link = Some(self.locator.latest_link()).filter(|link| link.term == routes[0].term)?;
        tokio::select! {
            segment = self.log.any_route_lost(segments, routes) => Some(segment),
            () = link.halted() => None,
        }
    }

    /// Returns when the host of one of these routes comes under suspicion, which is before it is given up, if it ever is.
    /// Work that can be done elsewhere, or left out, need wait no longer.
    pub async fn any_route_suspected(&self, routes: &[Route]) {
        let link = self.locator.latest_link();
        let mut news = link.news.subscribe();
        let already = news.borrow().suspects.clone();
        let is_newly_suspect =
            |host: &HostId| !already.contains(host) && routes.iter().any(|route| route.host == *host);
        let _the_sender_is_here = news.wait_for(|news| news.suspects.iter().any(&is_newly_suspect)).await.is_ok();
    }

    pub async fn roster(&self) -> Result<Roster> {
        Ok(self.ask(|link| GetRoster { link: link.id }).await?.0)
    }

    /// The archive's state and the latest commit, as this coordinator has applied them.
    pub fn archive(&self) -> Option<(ArchiveState, CommitNumber)> {
        self.log.read(|state| Some((state.archive()?.clone(), state.commit())))
    }

    /// The snapshot of another cluster's archive that this one shows, if it is a follower.
    pub fn followed(&self) -> Option<protocol::RestoreSource> {
        self.log.read(|state| Some(state.follower()?.source.clone()))
    }

    /// Whether the cluster follows an archive, or has been fenced.
    pub fn is_read_only(&self) -> bool {
        self.log.read(protocol::ClusterState::is_read_only)
    }

    pub fn history(&self) -> History {
        self.log.history()
    }
}

async fn up_among(
    mut segments: Vec<SegmentId>,
    latest_news: impl Fn() -> Arc<News>,
    roster: impl Future<Output = Result<Roster>>,
    limit: Duration,
) -> Vec<SegmentId> {
    let news = latest_news();
    if segments.iter().all(|segment| news.is_up(*segment)) {
        return segments;
    }
    let roster = timeout(limit, roster).await.ok().and_then(Result::ok);
    let mut back = roster.map(|roster| roster.copies).unwrap_or_default();
    let news = latest_news();
    back.retain(|copy| copy.is_primary && copy.is_up && !news.suspects.contains(&copy.place.host));
    segments.retain(|segment| news.is_up(*segment) || back.iter().any(|copy| copy.segment == *segment));
    segments
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use coordinator::CopyStatus;
    use futures::FutureExt;
    use model::{Epoch, Slot};

    use super::*;

    const SEGMENTS: [SegmentId; 4] = [SegmentId(0), SegmentId(1), SegmentId(2), SegmentId(3)];

    /// Only the first segment is up, and the last one's host is suspected.
    fn old_news() -> Arc<News> {
        Arc::new(News { down: SEGMENTS[1..].to_vec(), suspects: vec![HostId(3)], ..News::default() })
    }

    #[tokio::test]
    async fn a_segment_that_has_come_up_since_the_latest_news_counts_as_up() {
        let copy = |segment: SegmentId, is_primary: bool, is_up| CopyStatus {
            segment,
            place: Place { host: HostId(segment.0 + u16::from(!is_primary) * 4), slot: Slot(0) },
            is_primary,
            is_preferred: is_primary,
            is_member: true,
            is_up,
            is_in_sync: true,
            shares_damage: false,
        };
        let copies = SEGMENTS.map(|segment| [copy(segment, true, segment != SegmentId(2)), copy(segment, false, true)]);
        let roster = ready(Ok(Roster { epoch: Epoch(1), copies: copies.concat() }));
        assert_eq!(up_among(SEGMENTS.to_vec(), old_news, roster, Duration::ZERO).await, SEGMENTS[..2]);
    }

    #[tokio::test]
    async fn the_news_is_believed_if_no_leader_answers() {
        let mut up = Box::pin(up_among(SEGMENTS.to_vec(), old_news, pending(), Duration::from_millis(1)));
        let at_once = (&mut up).now_or_never();
        // Timers fire in the order of their deadlines, so its own is over when this one is.
        sleep(Duration::from_millis(10)).await;
        assert_eq!(at_once.or_else(|| up.now_or_never()), Some(vec![SegmentId(0)]));
    }

    /// How often a request is made if each try fails after so long.
    fn tries(length: Duration) -> Option<u32> {
        let start = Instant::now();
        let mut period = RetryPeriod::default();
        (1..1000).find(|&n| !period.allows_another_try(start + (n - 1) * length, start + n * length))
    }

    #[test]
    fn a_long_try_begins_the_retries_afresh_but_not_for_ever() {
        assert_eq!(tries(Duration::from_secs(1)), Some(27));
        assert_eq!(tries(Duration::from_secs(60)), Some(MAX_RENEWALS + 2));
    }
}
