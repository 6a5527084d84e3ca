//! The formats of the calls that report a cluster's status, and of those by which coordinators see each other's sessions.

use std::sync::Arc;
use std::time::SystemTime;

use executor::ListJobs;
use leader::{CopyStatus, Event};
use model::call::Address;
use model::{ByteSize, CoordinatorId, HostId, ObjectId, QueryId, RoleId, TxnId};
use segment_api::ProcessHealth;

use crate::activity::{Activity, CopyKind, CopyProgress, TransactionStatus};
use crate::metrics::{Process, ProcessKind};
use crate::peers::{GetQueryTotals, ListQueries, ListSessions, SessionStatus, Signal, SignalSession};
use crate::status::{GetLiveStatus, LiveStatus};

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

    struct CopyProgress {
        0 => kind: CopyKind,
        1 => table: Option<ObjectId>,
        2 => bytes: u64,
        3 => rows: u64,
        4 => rejected: u64,
        5 => total_bytes: u64,
    }
}
