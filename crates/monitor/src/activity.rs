//! What a session is doing, as `pg_stat_activity` and `pg_stat_progress_copy` show it.
//!
//! The session writes this as it goes, under a lock of its own that only a reader of those views contends for.
//!
//! Invariant: the text that is kept here, and so in any view or log, is short and holds no password.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use model::{ObjectId, QueryId};

use crate::{Prepared, Session, Status};

/// PostgreSQL's `track_activity_query_size`, made larger for analysts' long queries.
const TEXT_BYTES: usize = 4096;
const NAME_BYTES: usize = 63;

#[derive(Clone)]
pub(crate) struct Activity {
    pub database: Arc<str>,
    pub application_name: String,
    pub client: Option<SocketAddr>,
    pub backend_start: SystemTime,
    /// Microseconds since 1970.
    pub transaction_start: Option<i64>,
    pub query_start: Option<SystemTime>,
    pub state_change: SystemTime,
    /// `None` while a statement runs.
    pub idle: Option<Status>,
    /// Of the statement that is running, or else of the last.
    pub text: Arc<str>,
    pub query: Option<QueryId>,
    pub waits_for_lock: bool,
    pub copy: Option<CopyProgress>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct CopyProgress {
    pub kind: CopyKind,
    /// `None` for COPY TO.
    pub table: Option<ObjectId>,
    /// To or from the client. The segments count those of files.
    pub bytes: u64,
    /// To the client. The segments count those that are loaded.
    pub rows: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyKind {
    FromClient,
    FromFiles,
    ToClient,
}

impl Activity {
    pub(crate) fn new() -> Activity {
        let now = SystemTime::now();
        Activity {
            database: Arc::default(),
            application_name: String::new(),
            client: None,
            backend_start: now,
            transaction_start: None,
            query_start: None,
            state_change: now,
            idle: Some(Status::Idle),
            text: Arc::default(),
            query: None,
            waits_for_lock: false,
            copy: None,
        }
    }

    pub(crate) fn begin_copy(&mut self, kind: CopyKind, table: Option<ObjectId>) {
        self.copy = Some(CopyProgress { kind, table, bytes: 0, rows: 0 });
    }

    pub(crate) fn add_copied(&mut self, rows: u64, bytes: u64) {
        if let Some(copy) = &mut self.copy {
            (copy.rows, copy.bytes) = (copy.rows + rows, copy.bytes + bytes);
        }
    }
}

/// A query string as others may be shown it.
pub(crate) fn shown_text(sql: &str) -> Arc<str> {
    sql::without_passwords(&sql[..sql.floor_char_boundary(TEXT_BYTES)]).into()
}

impl Session {
    pub(crate) fn show_active(&self, text: Arc<str>) {
        let (now, mut activity) = (SystemTime::now(), self.handle().activity());
        (activity.text, activity.query, activity.copy) = (text, None, None);
        (activity.idle, activity.query_start, activity.state_change) = (None, Some(now), now);
    }

    pub fn show_client(&self, address: SocketAddr) {
        self.handle().activity().client = Some(address);
    }

    /// The protocol's Execute has come, perhaps long after its Parse.
    pub fn show_executing(&self, prepared: &Prepared) {
        self.show_active(prepared.text.clone());
    }

    /// The client is being told that the session is ready.
    pub fn show_idle(&self) {
        let (name, mut activity) = (self.settings.text("application_name"), self.handle().activity());
        name[..name.floor_char_boundary(NAME_BYTES)].clone_into(&mut activity.application_name);
        (activity.idle, activity.state_change) = (Some(self.status()), SystemTime::now());
        (activity.waits_for_lock, activity.copy) = (false, None);
    }

    /// COPY TO has sent so much more.
    pub fn show_copied(&self, rows: u64, bytes: u64) {
        self.handle().activity().add_copied(rows, bytes);
    }
}
