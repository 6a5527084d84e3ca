//! The formats of the calls that report a cluster's status, and of those by which coordinators see each other's sessions.
//! The logbook's entries are stored, and the rest is only sent.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use executor::ListJobs;
use leader::{CopyStatus, Event};
use model::call::Address;
use model::{ByteSize, CoordinatorId, HostId, ObjectId, QueryId, RoleId, SqlState, TxnId};
use segment_api::ProcessHealth;

use crate::activity::{Activity, CopyKind, CopyProgress, TransactionStatus};
use crate::logbook::chunks::ChunkId;
use crate::logbook::copies::{CopyBook, HandOverLogbook, ListChunks, ReadChunk};
use crate::logbook::{Action, ActionKind, Actor, Book, Entry, Event as LoggedEvent, Execution, Outcome, RecordedQuery};
use crate::metrics::{Process, ProcessKind};
use crate::peers::{GetQueryTotals, ListQueries, ListSessions, SessionStatus, Signal, SignalSession};
use crate::status::{GetLiveStatus, ListLargestTables, LiveStatus};

model::formats! {
    struct Process {
        0 => kind: ProcessKind,
        1 => host: HostId,
        2 => address: Address,
        3 => memory_cap: ByteSize,
        4 => health: Option<ProcessHealth>,
    }

    enum ProcessKind {
        0 => Coordinator { 0 => id: CoordinatorId, 1 => leads: bool },
        1 => Copy(0 => copy_status: CopyStatus),
    }

    call GetLiveStatus {}
    #[since(V6)] call ListLargestTables {}

    struct LiveStatus {
        0 => processes: Vec<Process>,
        1 => sessions: usize,
        2 => running: usize,
        3 => queued: usize,
        4 => events: Vec<Event>,
    }

    #[since(V2)] call ListSessions {}
    #[since(V2)] call ListQueries { 0 => progress: Option<ListJobs>, 1 => only: Option<Vec<u64>> }
    #[since(V2)] call GetQueryTotals {}
    #[since(V2)] call SignalSession { 0 => pid: i32, 1 => signal: Signal }
    enum Signal { 0 => Cancel, 1 => CancelWithSecret(0 => secret: i32), 2 => Terminate }
    struct SessionStatus { 0 => pid: i32, 1 => role: RoleId, 2 => activity: Activity }
    enum TransactionStatus { 0 => Idle, 1 => InTransaction, 2 => Failed }
    enum CopyKind { 0 => FromClient, 1 => FromFiles, 2 => ToClient }

    struct Activity {
        0 => database: Arc<str>,
        1 => application_name: String,
        2 => client: Option<(String, u16)>,
        3 => backend_start: SystemTime,
        4 => transaction_start: Option<i64>,
        5 => query_start: Option<SystemTime>,
        6 => state_change: SystemTime,
        7 => idle: Option<TransactionStatus>,
        8 => text: Arc<str>,
        9 => query: Option<QueryId>,
        10 => waits_for_lock: bool,
        11 => copy: Option<CopyProgress>,
        #[advisory(V4)] 16 => writer: Option<TxnId>,
        #[advisory(V4)] 17 => lock_holder: Option<TxnId>,
    }

    #[since(V4)] call ListChunks { 0 => book: Book, 1 => digest: u64 }
    #[since(V4)] call ReadChunk { 0 => book: Book, 1 => id: ChunkId, 2 => offset: u64 }
    #[since(V4)] call CopyBook { 0 => book: Book, 1 => from: CoordinatorId, #[skippable(V5)] 2 => old_address: Option<String> }
    #[since(V5)] call HandOverLogbook {}
    enum Book { 0 => QuickStatements, 1 => SlowStatements, 2 => Access, 3 => Changes }
    struct ChunkId { 0 => begun: u64, 1 => writer: CoordinatorId, 2 => nonce: u32, #[since(V5)] 3 => role: Option<RoleId>, #[since(V5)] 4 => sponsor: Option<RoleId> }
    struct Entry { 0 => time: SystemTime, 1 => actor: Actor, 2 => event: LoggedEvent }
    enum ActionKind { 0 => Login, 1 => Denial, 2 => Definition, 3 => Role, 4 => Grant }
    enum Outcome { 0 => Succeeded, 1 => Failed(0 => state: SqlState), 2 => OfCommit { 0 => key: u64, 1 => is_first: bool } }

    enum LoggedEvent {
        0 => Statement(0 => execution: Execution),
        1 => StatisticsReset,
        2 => Audit(0 => action: Action),
        3 => CommitEnded(0 => key: u64, 1 => error: Option<SqlState>),
        #[since(V5)] 4 => Committing(0 => key: u64, 1 => execution: Execution),
    }

    struct Actor {
        0 => pid: Option<i32>,
        1 => role: Option<(RoleId, String)>,
        2 => database: String,
        3 => application_name: String,
        4 => client: Option<(String, u16)>,
        #[advisory(V5)] 5 => sponsor: Option<RoleId>,
    }

    struct Execution {
        0 => text: Arc<str>,
        1 => normalized: Arc<str>,
        2 => fingerprint: u64,
        3 => calls: u32,
        4 => elapsed: Duration,
        5 => rows: u64,
        6 => error: Option<SqlState>,
        7 => query: Option<RecordedQuery>,
    }

    struct RecordedQuery {
        0 => id: u64,
        1 => attempts: u32,
        2 => queued: Duration,
        3 => spilled_bytes: u64,
        4 => plan: String,
        5 => hides_counts: bool,
    }

    struct Action {
        0 => kind: ActionKind,
        1 => command: Option<String>,
        2 => acting_role: Option<String>,
        3 => objects: Vec<String>,
        4 => text: Option<Arc<str>>,
        5 => outcome: Outcome,
    }

    struct CopyProgress {
        0 => kind: CopyKind,
        1 => table: Option<ObjectId>,
        2 => bytes: u64,
        3 => rows: u64,
        4 => rejected: u64,
        5 => total_bytes: u64,
    }
}
