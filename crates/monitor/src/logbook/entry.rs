//! What the logbook holds.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use model::{RoleId, SqlState};

/// Each has room of its own, so that a flood of one kind of entry pushes out no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Book {
    QuickStatements,
    SlowStatements,
    /// Log-ins, and statements that were denied.
    Access,
    /// Definitions, roles and grants.
    Changes,
}

impl Book {
    pub(super) const ALL: [Book; 4] = [Book::QuickStatements, Book::SlowStatements, Book::Access, Book::Changes];
    pub const STATEMENTS: [Book; 2] = [Book::QuickStatements, Book::SlowStatements];
    pub const AUDIT: [Book; 2] = [Book::Access, Book::Changes];

    pub(super) fn folder_name(self) -> &'static str {
        match self {
            Book::QuickStatements => "quick-statements",
            Book::SlowStatements => "slow-statements",
            Book::Access => "access",
            Book::Changes => "changes",
        }
    }
}

#[derive(Clone)]
pub struct Entry {
    /// When it was recorded. For a statement, that is its end.
    pub time: SystemTime,
    pub actor: Actor,
    pub event: Event,
}

/// The session, or the attempt at one, that an entry is about.
#[derive(Clone, Default)]
pub struct Actor {
    pub pid: Option<i32>,
    /// The role that logged in, with the name that it had then. `None` if a client gave a name that is no role's.
    pub role: Option<(RoleId, String)>,
    /// That role's sponsor. It is kept here because the catalog forgets it when the role is dropped.
    pub sponsor: Option<RoleId>,
    pub database: String,
    pub application_name: String,
    pub client: Option<(String, u16)>,
}

/// Whose share of a book an entry takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Owner {
    /// `None` for what all roles wrote together before version 5.
    pub role: Option<RoleId>,
    pub sponsor: Option<RoleId>,
}

impl Owner {
    /// The role whose share it divides.
    pub fn share(self) -> Option<RoleId> {
        self.sponsor.or(self.role)
    }
}

impl Actor {
    /// Anyone can fail to log in under a role's name, so only the entries of a session are charged to its role.
    pub(super) fn owner(&self) -> Owner {
        let role = self.pid.and(self.role.as_ref()).map_or(RoleId::PUBLIC, |(id, _)| *id);
        Owner { role: Some(role), sponsor: self.sponsor }
    }
}

#[derive(Clone)]
pub enum Event {
    Statement(Execution),
    /// A call of `pg_stat_statements_reset`.
    StatisticsReset,
    Audit(Action),
    /// How the commit with this key ended. Its actions were recorded before it began.
    CommitEnded(u64, Option<SqlState>),
    /// A statement is about to commit a write. This stands in for its entry, unless a `CommitEnded` with the same key
    /// says that the entry has followed.
    Committing(u64, Execution),
}

impl Event {
    pub fn login(outcome: Outcome) -> Event {
        Event::Audit(Action {
            kind: ActionKind::Login,
            command: None,
            acting_role: None,
            objects: Vec::new(),
            text: None,
            outcome,
        })
    }
}

#[derive(Clone)]
pub struct Execution {
    pub text: Arc<str>,
    /// The text with parameters for its constants.
    pub normalized: Arc<str>,
    pub fingerprint: u64,
    /// More than one for a batch of INSERTs that ran as one, and zero for a later fetch from a portal.
    pub calls: u32,
    pub elapsed: Duration,
    pub rows: u64,
    pub error: Option<SqlState>,
    pub query: Option<RecordedQuery>,
}

/// Of the queries that a statement ran, the one that took longest.
#[derive(Clone)]
pub struct RecordedQuery {
    pub id: u64,
    pub attempts: u32,
    pub queued: Duration,
    pub spilled_bytes: u64,
    pub plan: String,
    /// Whether its figures tell of rows that its user may not see.
    pub hides_counts: bool,
}

#[derive(Clone)]
pub struct Action {
    pub kind: ActionKind,
    /// A command tag, such as `CREATE TABLE`.
    pub command: Option<String>,
    /// `current_user`.
    pub acting_role: Option<String>,
    pub objects: Vec<String>,
    pub text: Option<Arc<str>>,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ActionKind {
    Login,
    Denial,
    Definition,
    Role,
    Grant,
}

impl ActionKind {
    pub fn name(self) -> &'static str {
        match self {
            ActionKind::Login => "login",
            ActionKind::Denial => "denial",
            ActionKind::Definition => "definition",
            ActionKind::Role => "role",
            ActionKind::Grant => "grant",
        }
    }
}

#[derive(Clone, Copy)]
pub enum Outcome {
    Succeeded,
    Failed(SqlState),
    /// It is that of the commit with this key. The first of a commit's actions is the last to be read.
    OfCommit {
        key: u64,
        is_first: bool,
    },
}
