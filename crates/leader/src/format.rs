//! The formats of the requests that a standby makes of the leader.

use std::sync::Arc;
use std::time::Duration;

use admission::{Demand, Recall, Usage};
use coordinator::{Attestation, Changes, HeldLocks, LockBatch, ReadPreference};
use model::catalog::{Position, Role, Sequence, Table};
use model::{
    CommitNumber, CoordinatorId, HostId, LockMode, Lockable, ObjectId, RoleId, SegmentId, StorageId, Term, TxnId,
};
use protocol::LayoutChange;

use crate::exports::GetExport;
use crate::lease_table::{LeaseId, LinkId, LiveLeases, SessionEntry};
use crate::requests::*;
use crate::row_counts::RowCountUpdate;
use crate::sequences::{CounterOperation, SequenceRef};
use crate::server::News;

model::formats! {
    newtype LinkId(u64)
    newtype LeaseId(u64)
    struct LiveLeases { 0 => next: LeaseId, 1 => live: Vec<LeaseId> }
    struct SessionEntry { 0 => pid: i32, 1 => role: RoleId }
    struct RowCountUpdate { 0 => version: u64, 1 => through: CommitNumber, 2 => counts: Vec<(StorageId, u64)> }
    struct Latest { 0 => commit: CommitNumber, 1 => row_counts: RowCountUpdate, #[skippable(V7)] 2 => entries: Option<u64> }
    struct IdCounts { 0 => storages: usize, 1 => objects: usize, 2 => roles: usize }
    struct FreshIds { 0 => storages: Vec<u64>, 1 => objects: Vec<ObjectId>, 2 => roles: Vec<RoleId> }
    struct Opened { 0 => link: LinkId, 1 => term: Term, 2 => queries_numbered: u64, 3 => news: Arc<News>, #[advisory(V3)] 4 => inherited: Vec<(LeaseId, TxnId)> }
    enum SequenceRef { 0 => Committed(0 => id: ObjectId), 1 => Own(0 => sequence: Arc<Sequence>) }
    enum CounterOperation { 0 => Advance(0 => count: u64), 1 => Set(0 => position: Position), 2 => Read }

    struct News {
        0 => is_halted: bool,
        1 => down: Vec<SegmentId>,
        2 => suspects: Vec<HostId>,
        3 => has_queued_queries: bool,
        4 => linked: Vec<CoordinatorId>,
        5 => degraded: Vec<CoordinatorId>,
        #[advisory(V3)] 6 => unfit: Vec<CoordinatorId>,
        #[skippable(V4)] 9 => backlogged: Vec<SegmentId>,
        #[advisory(V4)] 30 => weights: Vec<(HostId, u8)>,
    }

    #[since(V2)] call OpenLink { 0 => attestation: Attestation, 1 => sessions: Vec<(LeaseId, SessionEntry)>, #[advisory(V3)] 2 => transactions: Vec<(LeaseId, TxnId)> }

    #[since(V2)] call Renew {
        0 => link: LinkId,
        1 => leases: LiveLeases,
        2 => oldest_snapshot: Option<CommitNumber>,
        3 => queries_numbered: u64,
    }

    #[since(V4)] call AdmitWithGrant {
        0 => link: LinkId,
        1 => lease: LeaseId,
        2 => demand: Demand,
        3 => segments: Vec<SegmentId>,
        4 => preference: ReadPreference,
        5 => txn: Option<TxnId>,
        6 => mirrors: Option<Vec<SegmentId>>,
    }

    #[since(V4)] call ReportWork {
        0 => link: LinkId,
        1 => shape: u64,
        2 => estimate: Duration,
        3 => work: Duration,
        #[advisory(V6)] 4 => usage: Option<Usage>,
    }
    #[since(V2)] call OpenSession { 0 => link: LinkId, 1 => lease: LeaseId, 2 => session: SessionEntry, 3 => role: Arc<Role> }
    #[since(V2)] call LatestCommit { 0 => link: LinkId, 1 => attestation: Attestation, 2 => row_counts: u64 }
    #[since(V2)] call AwaitCommit { 0 => link: LinkId, 1 => commit: CommitNumber, #[skippable(V7)] 2 => entries: u64 }
    #[since(V2)] call PermitMemoryRetry { 0 => link: LinkId, 1 => lease: LeaseId }
    #[since(V3)] call AwaitRecall { 0 => link: LinkId, 1 => lease: LeaseId, 2 => urgency: Recall }
    #[since(V3)] call GiveBackMemory { 0 => link: LinkId, 1 => lease: LeaseId }
    #[since(V2)] call FindPrimaries { 0 => link: LinkId, 1 => segments: Vec<SegmentId>, 2 => txn: Option<TxnId> }
    #[since(V2)] call GetExport { 0 => number: u64 }
    #[since(V2)] call GetRoster { 0 => link: LinkId }
    #[since(V2)] call Begin { 0 => link: LinkId, 1 => lease: LeaseId }
    #[since(V2)] call Lock { 0 => link: LinkId, 1 => txn: TxnId, 2 => object: Lockable, 3 => mode: LockMode, 4 => timeout: Option<Duration>, #[advisory(V3)] 5 => spare: Vec<ObjectId> }
    #[since(V2)] call Pair { 0 => link: LinkId, 1 => txn: TxnId, 2 => other: TxnId }
    #[since(V2)] call ReleaseLocks { 0 => link: LinkId, 1 => txn: TxnId, 2 => kept: HeldLocks, #[advisory(V3)] 3 => number: u64, #[since(V4)] 4 => kept_batches: u64 }
    #[since(V4)] call LockAll { 0 => link: LinkId, 1 => txn: TxnId, 2 => batch: LockBatch, 3 => spare: Vec<ObjectId> }
    #[since(V4)] call ListLocks { 0 => link: LinkId }
    #[since(V4)] call NumberAliases { 0 => link: LinkId, 1 => count: u32 }
    #[since(V2)] call GetFreshIds { 0 => link: LinkId, 1 => txn: TxnId, 2 => counts: IdCounts }
    #[since(V2)] call Commit { 0 => link: LinkId, 1 => txn: TxnId, 2 => changes: Changes, 3 => changed_rows: Vec<(StorageId, u64)> }
    #[since(V2)] call GetStatus { 0 => link: LinkId, 1 => term: Term, 2 => count: u64 }
    #[since(V2)] call Resolve { 0 => link: LinkId, 1 => txn: TxnId }
    #[since(V2)] call Count { 0 => link: LinkId, 1 => sequence: SequenceRef, 2 => operation: CounterOperation, #[advisory(V3)] 20 => txn: Option<TxnId>, #[advisory(V3)] 21 => session: Option<TxnId>, #[advisory(V3)] 22 => timeout: Option<Duration> }
    #[since(V2)] call Compact { 0 => link: LinkId, 1 => table: Arc<Table>, #[skippable(V3)] 2 => session: Option<TxnId>, #[skippable(V3)] 3 => timeout: Option<Duration> }
    #[since(V2)] call Cluster { 0 => link: LinkId, 1 => table: Arc<Table>, #[skippable(V3)] 2 => session: Option<TxnId>, #[skippable(V3)] 3 => timeout: Option<Duration> }
    #[since(V5)] call ChangeHistory {
        0 => link: LinkId,
        1 => made_at: std::time::SystemTime,
        2 => kept: Vec<(String, model::RoleId)>,
        3 => dropped: Vec<(String, std::time::SystemTime)>,
        4 => others: Vec<protocol::TimelineChange>,
    }
    #[since(V2)] call ChangeLayout { 0 => link: LinkId, 1 => change: LayoutChange }
}
