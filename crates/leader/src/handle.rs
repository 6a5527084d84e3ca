//! What a session may ask of the leader of one term.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use admission::{Admission, Demand, MemoryRetryPermit, Ticket};
use coordinator::{History, Leader, Roster, Route, Snapshot, Transaction};
use model::call::Address;
use model::catalog::{Numbering, Table};
use model::config::ClusterConfig;
use model::{QueryId, Result, SegmentId, Term, TxnId};
use protocol::{ClusterLayout, LayoutChange, Place, TxnStatus};

/// The leader of one term. The methods that only pass a call on are documented at [`Leader`] and [`Admission`].
#[derive(Clone)]
pub struct LeaderHandle {
    pub(crate) leader: Arc<Leader>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) query_sequence: Arc<AtomicU64>,
}

impl LeaderHandle {
    // The term.

    pub fn term(&self) -> Term {
        self.leader.term()
    }

    /// Returns when the term is over.
    pub async fn deposed(&self) {
        self.leader.deposed().await;
    }

    // Snapshots, locks and commits.

    pub async fn snapshot(&self) -> Result<Snapshot> {
        self.leader.snapshot().await
    }

    /// Begins a transaction that may take locks and commit. Dropping it aborts it.
    pub fn begin(&self) -> Transaction {
        self.leader.begin()
    }

    /// Whether another transaction is waiting for a lock that `txn` holds.
    pub fn blocks_others(&self, txn: TxnId) -> bool {
        self.leader.blocks_others(txn)
    }

    /// The outcome of the transaction that was number `count` in `term`. `None` if it has not begun yet.
    pub fn transaction_status(&self, term: Term, count: u64) -> Option<TxnStatus> {
        self.leader.status(self.leader.txn_id(term, count))
    }

    pub async fn compact(&self, table: &Table) -> Result<()> {
        self.leader.compact(table).await
    }

    pub async fn cluster(&self, table: &Table) -> Result<()> {
        self.leader.cluster(table).await
    }

    // Ids that are unique in the cluster.

    /// A term has one leader, so the term and a counter in that leader's memory make the id unique.
    pub fn next_query_id(&self) -> QueryId {
        QueryId { term: self.term(), sequence: self.query_sequence.fetch_add(1, Relaxed), attempt: 0 }
    }

    pub fn fresh_id(&self) -> u64 {
        self.leader.fresh_id()
    }

    pub fn numbering(&self) -> &Numbering {
        &self.leader.numbering
    }

    // Admission.

    pub async fn admit(&self, demand: Demand) -> Result<Ticket> {
        self.admission.admit(demand).await
    }

    pub async fn permit_memory_retry(&self) -> MemoryRetryPermit {
        self.admission.permit_memory_retry().await
    }

    pub fn generous_minimum(&self) -> usize {
        self.admission.generous_minimum()
    }

    pub fn has_queued_queries(&self) -> bool {
        self.admission.has_waiters()
    }

    // Membership.

    pub fn segments(&self) -> u16 {
        self.leader.segments()
    }

    pub fn layout(&self) -> Arc<ClusterLayout> {
        self.leader.layout()
    }

    /// The configuration with the hosts and coordinators that the log has now.
    pub fn config(&self) -> ClusterConfig {
        self.leader.config()
    }

    pub async fn change_layout(&self, change: LayoutChange) -> Result<()> {
        self.leader.change_layout(change).await
    }

    pub fn address_of(&self, place: Place) -> Address {
        self.leader.address_of(place)
    }

    pub fn is_up(&self, segment: SegmentId) -> bool {
        self.leader.is_up(segment)
    }

    pub async fn route(&self, segment: SegmentId) -> Result<Route> {
        self.leader.route(segment).await
    }

    pub async fn read_route(&self, segment: SegmentId, prefers_mirror: bool) -> Result<Route> {
        self.leader.read_route(segment, prefers_mirror).await
    }

    pub async fn any_route_suspected(&self, routes: &[Route]) {
        self.leader.any_route_suspected(routes).await;
    }

    pub fn choose_mirrors(&self, segments: &[SegmentId], work: Duration) -> Vec<bool> {
        self.leader.choose_mirrors(segments, work)
    }

    pub async fn route_for(&self, txn: TxnId, segment: SegmentId) -> Result<Route> {
        self.leader.route_for(txn, segment).await
    }

    pub async fn route_lost(&self, segment: SegmentId, route: &Route) {
        self.leader.route_lost(segment, route).await;
    }

    pub async fn any_route_lost(&self, segments: &[SegmentId], routes: &[Route]) -> Option<SegmentId> {
        self.leader.any_route_lost(segments, routes).await
    }

    pub fn roster(&self) -> Roster {
        self.leader.roster()
    }

    pub fn history(&self) -> History {
        self.leader.history()
    }
}
