//! What a session is doing, as `pg_stat_activity` and `pg_stat_progress_copy` show it.
//!
//! The session writes this as it goes, under a lock of its own that only a reader of those views contends for.
//!
//! Invariant: the text that is kept here, and so in any view or log, is short and holds no password.

use std::sync::Arc;
use std::time::SystemTime;

use model::{ObjectId, QueryId, TxnId};

/// PostgreSQL's `track_activity_query_size`, made larger for analysts' long queries.
const TEXT_BYTES: usize = 4096;
const NAME_BYTES: usize = 63;

/// Where a session stands between statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    InTransaction,
    Failed,
}

#[derive(Clone)]
pub struct Activity {
    pub database: Arc<str>,
    pub application_name: String,
    /// Its address and port.
    pub client: Option<(String, u16)>,
    pub backend_start: SystemTime,
    /// Microseconds since 1970.
    pub transaction_start: Option<i64>,
    pub query_start: Option<SystemTime>,
    pub state_change: SystemTime,
    /// `None` while a statement runs.
    pub idle: Option<TransactionStatus>,
    /// The text of the running statement, or else of the last one.
    pub text: Arc<str>,
    pub query: Option<QueryId>,
    pub waits_for_lock: bool,
    /// The latest transaction by which the leader knows the session, and the one that holds its advisory locks.
    pub writer: Option<TxnId>,
    pub lock_holder: Option<TxnId>,
    pub copy: Option<CopyProgress>,
}

#[derive(Clone, Copy, Debug)]
pub struct CopyProgress {
    pub kind: CopyKind,
    /// `None` for COPY TO.
    pub table: Option<ObjectId>,
    /// The bytes sent to or received from the client. The segments count the bytes of files.
    pub bytes: u64,
    /// The rows sent to the client. The segments count the rows that are loaded.
    pub rows: u64,
    /// The rows that the finished rounds of a load have left out.
    pub rejected: u64,
    /// The size of all the files of a load.
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyKind {
    FromClient,
    FromFiles,
    ToClient,
}

impl Activity {
    pub(crate) fn new() -> Activity {
        let now = model::clock::now();
        Activity {
            database: Arc::default(),
            application_name: String::new(),
            client: None,
            backend_start: now,
            transaction_start: None,
            query_start: None,
            state_change: now,
            idle: Some(TransactionStatus::Idle),
            text: Arc::default(),
            query: None,
            waits_for_lock: false,
            writer: None,
            lock_holder: None,
            copy: None,
        }
    }

    pub fn begin_statement(&mut self, text: Arc<str>) {
        let now = model::clock::now();
        self.text = text;
        self.query = None;
        self.copy = None;
        self.idle = None;
        self.query_start = Some(now);
        self.state_change = now;
    }

    pub fn become_idle(&mut self, status: TransactionStatus, application_name: &str) {
        application_name[..application_name.floor_char_boundary(NAME_BYTES)].clone_into(&mut self.application_name);
        self.idle = Some(status);
        self.state_change = model::clock::now();
        self.waits_for_lock = false;
        self.copy = None;
    }

    pub fn begin_copy(&mut self, kind: CopyKind, table: Option<ObjectId>) {
        self.copy = Some(CopyProgress { kind, table, bytes: 0, rows: 0, rejected: 0, total_bytes: 0 });
    }

    pub fn add_copied(&mut self, rows: u64, bytes: u64) {
        if let Some(copy) = &mut self.copy {
            copy.rows += rows;
            copy.bytes += bytes;
        }
    }
}

/// A query string as others may be shown it.
pub fn shown_text(sql: &str) -> Arc<str> {
    sql::without_passwords(&sql[..sql.floor_char_boundary(TEXT_BYTES)]).into()
}
