//! Each request that a coordinator can make of the leader, and how the leader answers it.
//!
//! A request may be lost, repeated or overtaken. So each is harmless if it is answered twice, or else says so.

use std::sync::Arc;
use std::time::Duration;

use admission::{Demand, Recall, Ticket, Usage, WorkGrant};
use coordinator::{
    Attestation, Caller, Changes, Grant, HeldLocks, HistoryChange, LockBatch, LockStatus, ReadPreference, Roster,
    Route, Transaction,
};
use futures::future::{BoxFuture, try_join_all};
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::catalog::{Position, Role, Run, Table};
use model::{
    CommitNumber, LockMode, Lockable, ObjectId, Result, RoleId, SegmentId, SqlError, SqlState, StorageId, Term, TxnId,
};
use protocol::{LayoutChange, TxnStatus};
use tokio::sync::watch;

use crate::lease_table::{LeaseId, LeaseTable, Leased, LinkId, LiveLeases, SessionEntry, link_lost, transaction_lost};
use crate::row_counts::RowCountUpdate;
use crate::sequences::{CounterOperation, SequenceRef};
use crate::server::{News, Server};

/// No statement needs more ids of one kind.
const MAX_IDS: usize = 1 << 20;

/// A call over an open link.
pub(crate) trait Request: Call {
    fn link(&self) -> LinkId;
    fn answer(self, server: &Server, table: &LeaseTable) -> impl Future<Output = Result<Self::Reply>> + Send;
}

/// Declares the requests, each with a field `link` besides those that are listed, and [`serve`].
macro_rules! requests {
    ($(
        $(#[$doc:meta])*
        $wire_name:literal: $name:ident { $($field:ident: $ty:ty),* } -> $reply:ty =
            |$server:pat_param, $table:pat_param| $answer:block
    )*) => {
        $(
            $(#[$doc])*
            pub(crate) struct $name { pub link: LinkId, $(pub $field: $ty),* }

            impl Call for $name {
                type Reply = $reply;
                const NAME: &'static str = $wire_name;
                const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
                const CANCELLABLE: bool = true;
            }

            impl Request for $name {
                fn link(&self) -> LinkId {
                    self.link
                }

                async fn answer(self, $server: &Server, $table: &LeaseTable) -> Result<$reply> {
                    let $name { $($field,)* .. } = self;
                    $answer
                }
            }
        )*

        /// Answers the standbys whenever this process leads.
        pub(crate) fn serve(network: &Network, current: &watch::Receiver<Option<Arc<Server>>>) {
            serve_one(network, current, async |server, request: OpenLink| request.answer_standby(&server).await);
            $(serve_one(network, current, async |server, request: $name| answer(&server, request).await);)*
        }
    };
}

fn serve_one<C: Call, F>(
    network: &Network,
    current: &watch::Receiver<Option<Arc<Server>>>,
    answer: impl Fn(Arc<Server>, C) -> F + Send + Sync + 'static,
) where
    F: Future<Output = Result<C::Reply>> + Send + 'static,
{
    let current = current.clone();
    network.handle(move |call| {
        let answered = current.borrow().clone().map(|server| answer(server, call));
        async move { answered.ok_or_else(link_lost)?.await }
    });
}

/// A request stops waiting when its link ends.
///
/// The future is boxed, so that the leader's side of every request does not become a part of each statement's future.
pub(crate) fn answer<R: Request>(server: &Server, request: R) -> BoxFuture<'_, Result<R::Reply>> {
    Box::pin(async move {
        let table = server.table(request.link())?;
        table.ended.run_until_cancelled(request.answer(server, &table)).await.unwrap_or_else(|| Err(link_lost()))
    })
}

/// Opens a link, and ends any that the same coordinator had.
pub(crate) struct OpenLink {
    pub attestation: Attestation,
    pub sessions: Vec<(LeaseId, SessionEntry)>,
    /// The transactions that were open on the link before.
    pub transactions: Vec<(LeaseId, TxnId)>,
}

pub(crate) struct Opened {
    pub link: LinkId,
    pub term: Term,
    /// The coordinator must count its queries on from here.
    pub queries_numbered: u64,
    pub news: Arc<News>,
    /// Those of the transactions that the new link has. At cluster version 5 they have new ids.
    pub inherited: Vec<(LeaseId, TxnId)>,
}

impl Call for OpenLink {
    type Reply = Opened;
    const NAME: &'static str = "leader.open_link";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

impl OpenLink {
    /// The first news tells a process that has just started whether to take clients.
    async fn answer_standby(self, server: &Server) -> Result<Opened> {
        server.leader.check_afresh(server.leader.check_attestation(self.attestation)?).await;
        self.answer(server)
    }

    pub fn answer(self, server: &Server) -> Result<Opened> {
        let coordinator = server.leader.check_attestation(self.attestation)?;
        server.open_link(coordinator, self.sessions, self.transactions)
    }
}

/// What a snapshot must include.
pub(crate) struct Latest {
    pub commit: CommitNumber,
    pub row_counts: RowCountUpdate,
    /// How many entries of the log, since not all are commits. A leader of release 0.5 does not say.
    pub entries: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct IdCounts {
    pub storages: usize,
    pub objects: usize,
    pub roles: usize,
}

/// Ids that the cluster has never used. They are good only in the transaction that asked for them.
#[derive(Default)]
pub struct FreshIds {
    pub storages: Vec<u64>,
    pub objects: Vec<ObjectId>,
    pub roles: Vec<RoleId>,
}

requests! {
    /// Keeps the link, releases the leases that are over, and holds the horizon at the coordinator's oldest snapshot.
    "leader.renew": Renew { leases: LiveLeases, oldest_snapshot: Option<CommitNumber>, queries_numbered: u64 }
        -> (Arc<News>, CommitNumber) = |server, table| {
        table.renew(leases);
        server.leader.note_oldest_snapshot(table.coordinator, oldest_snapshot);
        server.note_queries_numbered(table.coordinator, queries_numbered);
        Ok((server.news(), server.log.read(|state| state.commit())))
    }

    "leader.open_session": OpenSession { lease: LeaseId, session: SessionEntry, role: Arc<Role> } -> () = |server, table| {
        server.open_session(table, lease, session, &role)
    }

    /// Asks what a snapshot must include. `row_counts` is the version that the caller has.
    "leader.latest_commit": LatestCommit { attestation: Attestation, row_counts: u64 }
        -> Latest = |server, _| {
        let (commit, entries) = server.leader.latest_commit(attestation).await?;
        let mut counts = server.row_counts.lock();
        if let Some((followed, changed_rows)) = server.leader.take_followed_rows() {
            counts.add(followed, &changed_rows);
            server.log.read(|state| counts.prune(state.commit(), state.catalog()));
        }
        Ok(Latest { commit, row_counts: counts.since(row_counts), entries: Some(entries) })
    }

    /// Waits until the leader has applied all that the caller has, so that no later snapshot anywhere can lack any of it.
    "leader.await_commit": AwaitCommit { commit: CommitNumber, entries: u64 } -> () = |server, _| {
        server.leader.await_commit(commit, entries).await
    }

    /// Waits for a query's turn, and says which copies are to run it.
    /// `mirrors`, which are in order, overrule the balancer.
    "leader.admit_with_grant": AdmitWithGrant { lease: LeaseId, demand: Demand, segments: Vec<SegmentId>, preference: ReadPreference, txn: Option<TxnId>, mirrors: Option<Vec<SegmentId>> }
        -> (Vec<Route>, WorkGrant) = |server, table| {
        admit(server, table, lease, demand, &segments, (preference, mirrors), txn).await
    }

    /// Tells admission how much work a query did.
    "leader.report_work": ReportWork { shape: u64, estimate: Duration, work: Duration, usage: Option<Usage> } -> () = |server, _| {
        server.admission.learn(shape, estimate, work, usage.unwrap_or_default());
        Ok(())
    }

    /// Waits until admission wants a running query's memory back at least so urgently.
    "leader.await_recall": AwaitRecall { lease: LeaseId, urgency: Recall } -> () = |_, table| {
        table.with_ticket(lease, |ticket| ticket.recalled(urgency))?.await;
        Ok(())
    }

    /// Says that a query's segments have finished. It keeps its routes, since its last rows may still be on their way.
    "leader.give_back_memory": GiveBackMemory { lease: LeaseId } -> () = |_, table| {
        table.with_ticket(lease, Ticket::give_back)
    }

    "leader.permit_memory_retry": PermitMemoryRetry { lease: LeaseId } -> () = |server, table| {
        table.keep(lease, Leased::MemoryRetry { _permit: server.admission.permit_memory_retry().await })
    }

    "leader.find_primaries": FindPrimaries { segments: Vec<SegmentId>, txn: Option<TxnId> } -> Vec<Route> = |server, table| {
        find_routes(server, table, &segments, ReadPreference::Primary, txn, &vec![false; segments.len()]).await
    }

    "leader.roster": GetRoster {} -> Roster = |server, _| { Ok(server.leader.roster()) }

    /// Each try has a lease of its own, so a repeated one begins another transaction, which ends unused.
    "leader.begin": Begin { lease: LeaseId } -> TxnId = |server, table| {
        let transaction = server.leader.begin();
        transaction.wait_out_drain().await;
        let txn = transaction.id();
        table.keep(lease, transaction.into())?;
        Ok(txn)
    }

    /// The reply says whether the lock was granted within `timeout`. The session would give up `spare` to end a deadlock.
    "leader.lock": Lock { txn: TxnId, object: Lockable, mode: LockMode, timeout: Option<Duration>, spare: Vec<ObjectId> }
        -> bool = |_, table| {
        let transaction = table.transaction(txn)?;
        let transaction = transaction.read().await;
        let transaction = transaction.as_ref().ok_or_else(transaction_lost)?;
        if timeout == Some(Duration::ZERO) {
            return Ok(transaction.try_lock(object, mode));
        }
        transaction.offer(spare);
        // Once a task has used up its turn, Tokio reports even a granted lock as pending, unless told not to.
        let granted = tokio::task::unconstrained(transaction.lock(object, mode));
        Ok(tokio::time::timeout(timeout.unwrap_or(Duration::MAX), granted).await.ok().transpose()?.is_some())
    }

    /// The reply also has the last commit, as of when the wait ended.
    "leader.lock_all": LockAll { txn: TxnId, batch: LockBatch, spare: Vec<ObjectId> }
        -> (Grant, CommitNumber) = |server, table| {
        let transaction = table.transaction(txn)?;
        let transaction = transaction.read().await;
        let transaction = transaction.as_ref().ok_or_else(transaction_lost)?;
        transaction.offer(spare);
        let grant = transaction.lock_all(&batch).await?;
        Ok((grant, server.log.read(|state| state.commit())))
    }

    "leader.list_locks": ListLocks {} -> Vec<LockStatus> = |server, _| { Ok(server.leader.list_locks()) }

    /// Says that two transactions are of one session. A late one is refused, because `txn` has ended.
    "leader.pair": Pair { txn: TxnId, other: TxnId } -> () = |_, table| {
        table.transaction(other)?;
        table.transaction(txn)?.read().await.as_ref().ok_or_else(transaction_lost)?.pair_with(other);
        Ok(())
    }

    /// It must be answered before a later [`Lock`] is sent, whose lock it would release. A repetition does nothing.
    "leader.release_locks": ReleaseLocks { txn: TxnId, kept: HeldLocks, number: u64, kept_batches: u64 } -> () = |_, table| {
        let transaction = table.transaction(txn)?;
        transaction.read().await.as_ref().ok_or_else(transaction_lost)?.release_locks_since(&kept, kept_batches, number);
        Ok(())
    }

    "leader.fresh_ids": GetFreshIds { txn: TxnId, counts: IdCounts } -> FreshIds = |server, table| {
        table.transaction(txn)?;
        if counts.storages.max(counts.objects).max(counts.roles) > MAX_IDS {
            return Err(SqlError::corrupted("a statement needs too many ids"));
        }
        let leader = &server.leader;
        let catalog = server.log.read(|state| state.catalog().clone());
        Ok(FreshIds {
            storages: (0..counts.storages).map(|_| leader.fresh_id()).collect(),
            objects: (0..counts.objects).map(|_| leader.fresh_object(&catalog)).collect(),
            roles: (0..counts.roles).map(|_| leader.fresh_role(&catalog)).collect::<Result<_>>()?,
        })
    }

    "leader.number_aliases": NumberAliases { count: u32 } -> u32 = |server, _| {
        server.tid_aliases.take(&server.leader, count).await
    }

    /// Only the inner result is the commit's outcome. After any other error, that is unknown.
    "leader.commit": Commit { txn: TxnId, changes: Changes, changed_rows: Vec<(StorageId, u64)> }
        -> Result<CommitNumber> = |server, table| {
        let transaction = table.transaction(txn)?.write().await.take().ok_or_else(transaction_lost)?;
        // The commit goes on if the link ends, so it needs the advisory locks as its own. A link's leases are all
        // removed before any is released, so if this one is still there, so were those locks.
        transaction.share_partners_locks();
        if table.transaction(txn).is_err() {
            return Err(link_lost());
        }
        let outcome = transaction.commit(server.counters.save_with(txn, changes)).await;
        if let Ok(commit) = outcome {
            let mut row_counts = server.row_counts.lock();
            row_counts.add(commit, &changed_rows);
            server.log.read(|state| row_counts.prune(state.commit(), state.catalog()));
        }
        // The next leader may yet commit it.
        if outcome.is_err() && server.leader.is_deposed() {
            return Err(link_lost());
        }
        Ok(outcome)
    }

    /// Asks about the transaction that was number `count` in `term`. The reply is `None` if it has not begun yet.
    "leader.transaction_status": GetStatus { term: Term, count: u64 } -> Option<TxnStatus> = |server, _| {
        Ok(server.leader.status(server.leader.txn_id(term, count)))
    }

    /// Asks whether a commit whose answer was lost may be acknowledged after all.
    "leader.resolve": Resolve { txn: TxnId } -> TxnStatus = |server, _| { server.leader.resolve(txn).await }

    /// Taking values twice only skips some. Setting the count must not be repeated, since others may have taken some meanwhile.
    "leader.count": Count {
        sequence: SequenceRef,
        operation: CounterOperation,
        txn: Option<TxnId>,
        session: Option<TxnId>,
        timeout: Option<Duration>
    } -> (Vec<Run>, Position) = |server, table| {
        let _own_transaction = match (&sequence, operation) {
            (SequenceRef::Own(_), _) | (_, CounterOperation::Read) => None,
            (SequenceRef::Committed(id), _) => keep_definition(server, table, *id, txn, session, timeout).await?,
        };
        server.counters.run(sequence, operation, txn, &table.ended).await
    }

    "leader.compact": Compact { table: Arc<Table>, session: Option<TxnId>, timeout: Option<Duration> } -> () = |server, _| {
        server.leader.compact(&table, Caller { session, timeout }).await
    }

    "leader.cluster": Cluster { table: Arc<Table>, session: Option<TxnId>, timeout: Option<Duration> } -> () = |server, _| {
        server.leader.cluster(&table, Caller { session, timeout }).await
    }

    "leader.change_history": ChangeHistory {
        made_at: std::time::SystemTime,
        kept: Vec<(String, RoleId)>,
        dropped: Vec<(String, std::time::SystemTime)>,
        others: Vec<protocol::TimelineChange>
    } -> () = |server, _| {
        server.leader.change_history(HistoryChange { made_at, kept, dropped, others }).await
    }

    /// As with [`Commit`], only the inner result is the outcome.
    "leader.change_layout": ChangeLayout { change: LayoutChange } -> Result<()> = |server, _| {
        Ok(server.leader.change_layout(change).await)
    }
}

/// Waits for an open ALTER SEQUENCE, and keeps out the next. For a caller without a transaction, returns one that does so.
async fn keep_definition(
    server: &Server,
    table: &LeaseTable,
    sequence: ObjectId,
    txn: Option<TxnId>,
    session: Option<TxnId>,
    timeout: Option<Duration>,
) -> Result<Option<Transaction>> {
    // A query may outlast its transaction, as that of a cursor does.
    if let Some(Ok(transaction)) = txn.map(|txn| table.transaction(txn))
        && let Some(transaction) = &*transaction.read().await
    {
        return lock_sequence(transaction, sequence, timeout).await.map(|()| None);
    }
    let transaction = server.leader.begin();
    if !transaction.try_lock(sequence.into(), LockMode::Append) {
        session.inspect(|session| transaction.pair_with(*session));
        lock_sequence(&transaction, sequence, timeout).await?;
    }
    Ok(Some(transaction))
}

async fn lock_sequence(transaction: &Transaction, sequence: ObjectId, timeout: Option<Duration>) -> Result<()> {
    let granted = tokio::task::unconstrained(transaction.lock(sequence, LockMode::Append));
    let timed_out = |_| SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    tokio::time::timeout(timeout.unwrap_or(Duration::MAX), granted).await.map_err(timed_out)?
}

async fn admit(
    server: &Server,
    table: &LeaseTable,
    lease: LeaseId,
    demand: Demand,
    segments: &[SegmentId],
    (preference, mirrors): (ReadPreference, Option<Vec<SegmentId>>),
    txn: Option<TxnId>,
) -> Result<(Vec<Route>, WorkGrant)> {
    let leader = &server.leader;
    let primaries = vec![false; segments.len()];
    // Wait out any failover before queueing, so as not to keep other queries from the segments that are up.
    find_routes(server, table, segments, preference, txn, &primaries).await?;
    let refresh = |demand: &mut Demand| {
        demand.blocks_others = txn.is_some_and(|txn| leader.blocks_others(txn));
        demand.concurrency = server.log.read(|state| state.catalog().roles().concurrency_of(demand.tenant?));
    };
    let (ticket, grant) = server.admission.admit(demand, refresh).await?;
    let prefers_mirror = match preference {
        ReadPreference::Primary => primaries,
        _ if let Some(mirrors) = mirrors => segments.iter().map(|it| mirrors.binary_search(it).is_ok()).collect(),
        ReadPreference::LessBusy => leader.choose_mirrors(segments, demand.work),
        ReadPreference::Mirror => vec![true; segments.len()],
    };
    let routes = find_routes(server, table, segments, preference, txn, &prefers_mirror).await?;
    let _running = leader.note_query(&routes, demand.work);
    table.keep(lease, Leased::Query { ticket, _routes: routes.clone(), _running })?;
    Ok((routes, grant))
}

async fn find_routes(
    server: &Server,
    table: &LeaseTable,
    segments: &[SegmentId],
    preference: ReadPreference,
    txn: Option<TxnId>,
    prefers_mirror: &[bool],
) -> Result<Vec<Route>> {
    let leader = &server.leader;
    let count = leader.segments();
    if segments.iter().any(|segment| segment.0 >= count) {
        return Err(SqlError::corrupted("the cluster has no such segment"));
    }
    txn.map(|txn| table.transaction(txn)).transpose()?;
    let find = async |segment, prefers_mirror| match (preference, txn) {
        (ReadPreference::Primary, Some(txn)) => leader.route_for(txn, segment).await,
        (ReadPreference::Primary, None) => leader.route(segment).await,
        _ => leader.read_route(segment, prefers_mirror).await,
    };
    let routes: Vec<_> = segments.iter().zip(prefers_mirror).map(|(segment, mirror)| find(*segment, *mirror)).collect();
    try_join_all(routes).await
}
