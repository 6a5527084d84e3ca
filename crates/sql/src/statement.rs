//! A statement with its names and types resolved: all that a session needs in order to run it.

use std::sync::Arc;

use model::catalog::{CatalogChange, CheckConstraint, ForeignKey, Table};
use model::{ObjectId, RoleId, SqlError, Type, Value};
use plan::logical::{CopyIn, Query, Recent};
use plan::{CopyOptions, Export};

use crate::invocation::Invocation;
use crate::scan_of_rows::ScanOfRows;
use crate::{Assertion, Orphans, Parsed};

#[derive(Clone, Debug)]
pub enum Statement {
    Query(Query),
    Write(Write),
    CopyOut {
        query: Query,
        options: CopyOptions,
    },
    /// The coordinator writes the rows to one file.
    CopyToFile {
        query: Query,
        export: Export,
    },
    /// Anything that changes only the catalog, TRUNCATE included.
    Define {
        tag: &'static str,
        changes: Vec<CatalogChange>,
    },
    /// The session runs the rest as the view's owner. See [`Statement::as_owner`].
    Refresh {
        view: ObjectId,
        owner: RoleId,
    },
    Reshape(Reshape),
    Reorganize(Box<Reorganize>),
    /// CREATE TABLE ... CLONE, or UNDROP TABLE.
    CloneTable(Box<TableClone>),
    Subscription(Box<crate::SubscriptionStatement>),
    Explain {
        statement: Box<Statement>,
        analyze: bool,
        style: ExplainStyle,
    },
    Analyze(Vec<Arc<Table>>),
    Vacuum(Vec<Arc<Table>>),
    /// `changes` declare the order, if `USING` names a new one.
    Cluster {
        tables: Vec<Arc<Table>>,
        changes: Vec<CatalogChange>,
    },
    /// CALL or DO.
    Call(Box<Invocation>),
    /// `LOCK TABLE`: taking [`crate::Bound::locks`] is all there is to do.
    Lock,
    /// No list means ALL.
    SetConstraints {
        constraints: Option<Vec<ObjectId>>,
        is_deferred: bool,
    },
    Begin {
        tag: &'static str,
        mode: TransactionMode,
    },
    SetTransaction(TransactionMode),
    /// `SET TRANSACTION SNAPSHOT`, with the name that `pg_export_snapshot` gave.
    ImportSnapshot(String),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// The name is in lower case, and a list is joined by `, `. No value means the default.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    Reset(String),
    ResetAll,
    /// No name means all.
    Show(Option<String>),
    Discard(Discard),
    /// SET SESSION CHARACTERISTICS.
    SetDefaultMode(TransactionMode),
    /// There is no LISTEN for it to undo. Connection pools send it.
    Unlisten,
    Declare {
        cursor: String,
        query: Query,
        hold: bool,
    },
    Fetch(Fetch),
    /// No name means all.
    Close(Option<String>),
    Prepare {
        name: String,
        statement: Parsed,
        parameter_types: Vec<Type>,
    },
    Execute {
        name: String,
        arguments: Vec<(Value, Type)>,
    },
    /// No name means all.
    Deallocate(Option<String>),
}

impl Statement {
    /// The plan that it runs or explains, if any.
    pub fn query(&self) -> Option<&Query> {
        match self {
            Statement::Query(query)
            | Statement::CopyOut { query, .. }
            | Statement::CopyToFile { query, .. }
            | Statement::Declare { query, .. } => Some(query),
            Statement::Write(write) => Some(&write.query),
            Statement::Explain { statement, .. } => statement.query(),
            _ => None,
        }
    }

    pub fn query_mut(&mut self) -> Option<&mut Query> {
        match self {
            Statement::Query(query)
            | Statement::CopyOut { query, .. }
            | Statement::CopyToFile { query, .. }
            | Statement::Declare { query, .. } => Some(query),
            Statement::Write(write) => Some(&mut write.query),
            Statement::Explain { statement, .. } => statement.query_mut(),
            _ => None,
        }
    }
}

/// Creates a table that shares another's files.
#[derive(Clone, Debug)]
pub struct TableClone {
    pub tag: &'static str,
    pub changes: Vec<CatalogChange>,
    pub source: ObjectId,
    /// As the changes leave it.
    pub table: Arc<Table>,
    /// Each storage to read, with the one that gets its rows.
    pub storages: Vec<(model::StorageId, model::StorageId)>,
    pub logs: Vec<ClonedRows>,
    /// The foreign keys that the rows are not known to keep.
    pub references: Vec<Reference>,
}

/// A file log that is cloned with its table.
#[derive(Clone, Debug)]
pub struct ClonedRows {
    pub table: Arc<Table>,
    pub storages: Vec<(model::StorageId, model::StorageId)>,
}

/// A change to the catalog that holds only if the stored rows suit it, or that moves some of them.
#[derive(Clone, Debug)]
pub struct Reorganize {
    pub tag: &'static str,
    /// The partitioned table whose tree changes.
    pub root: ObjectId,
    pub changes: Vec<CatalogChange>,
    /// Each query counts rows that forbid the change, which then fails with this error.
    pub violations: Vec<(Query, SqlError)>,
    /// That the keys and foreign keys still hold, once the rows have moved.
    pub assertions: Vec<Assertion>,
    pub validations: Vec<Validation>,
    pub moves: Option<Write>,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub verb: WriteVerb,
    pub table: Arc<Table>,
    /// The table that CREATE TABLE AS makes, or the one that a COPY makes for its rejected rows.
    pub changes: Vec<CatalogChange>,
    /// Outputs the RETURNING list; without one, a single `Int8` that counts the rows.
    pub query: Query,
    pub returning: bool,
    pub has_writes_in_with: bool,
    /// Every table that it writes to. There may be several, if it has writes inside WITH.
    pub targets: Vec<Target>,
}

impl Write {
    /// Whether PostgreSQL might show a volatile function some of the rows that it has written.
    pub fn shows_calls_its_rows(&self) -> bool {
        !matches!(self.verb, WriteVerb::Refresh) && !self.targets.iter().any(|target| target.is_one_row)
    }
}

#[derive(Clone, Debug)]
pub struct Target {
    pub table: Arc<Table>,
    /// The table that it is a partition of, or else itself.
    pub root: ObjectId,
    /// The statement may delete or update its rows.
    pub deletes: bool,
    /// It may delete rows, or change the values of a key.
    pub frees_keys: bool,
    /// The enforced keys that the new rows may break.
    pub keys: Vec<ObjectId>,
    /// Those of them that ON CONFLICT keeps by itself, if it has the latest snapshot. It holds the table's key lock.
    pub arbiters: Vec<ObjectId>,
    /// Those of `keys` in which no new row equals another, or one that the statement can see.
    pub searched_keys: Vec<ObjectId>,
    /// The keys that ON CONFLICT goes by, hints included.
    pub conflict_keys: Vec<ObjectId>,
    /// Those of their values that are known before the statement runs.
    pub proposed: Vec<ProposedKeys>,
    /// The scratch table in which DO NOTHING stores its keys, if some are not.
    pub recorded_keys: Option<Arc<Table>>,
    /// Set for a MERGE that may insert.
    pub matched_by: Option<MatchedBy>,
    /// The enforced foreign keys in which the new rows may have new values.
    pub references: Vec<Reference>,
    /// The enforced foreign keys to keys that the statement may delete or change.
    pub referrers: Vec<(Reference, KeyEvent)>,
    /// Whether referential actions may follow the statement.
    pub may_cascade: bool,
    /// The statement must fail if it adds to any of these.
    pub orphans: Vec<Orphans>,
    /// The statement changes one row at most, and makes all of its calls before that.
    pub is_one_row: bool,
}

#[derive(Clone, Debug)]
pub struct ProposedKeys {
    pub key: ObjectId,
    /// For each of the key's columns, a constant for each row.
    pub columns: Vec<Vec<expr::Expr>>,
    pub if_met: IfMet,
}

/// What ON CONFLICT does with a row that has a proposed key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum IfMet {
    Skips,
    /// It locks the row even if its WHERE does not hold.
    MayUpdate,
    Updates,
}

/// What a row must be equal in, to one that a MERGE inserts, for its ON to have matched that row.
#[derive(Clone, Debug, PartialEq)]
pub enum MatchedBy {
    /// Some unique key, whose values every writer locks.
    Key,
    /// In the order of their numbers, which is the same in a table and its partitions. There may be none.
    Columns(Vec<model::ColumnNumber>),
}

impl Target {
    /// Whether the session looks at the rows again once they are stored.
    pub fn has_checks(&self) -> bool {
        !self.keys.is_empty() || !self.references.is_empty() || !self.referrers.is_empty()
    }
}

/// An enforced foreign key, with the two tables that it joins.
#[derive(Clone, Debug)]
pub struct Reference {
    pub child: Arc<Table>,
    pub parent: Arc<Table>,
    pub foreign: ForeignKey,
    /// The whole table, if `parent` is a partition.
    pub(crate) parent_root: Option<Arc<Table>>,
}

/// What has become of a referenced key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyEvent {
    Delete,
    Update,
}

/// The keys that one statement has deleted, or those that it has updated, as they concern one foreign key.
#[derive(Clone, Copy, Debug)]
pub struct KeyChanges {
    /// See [`Reference::id`].
    pub reference: (ObjectId, ObjectId),
    pub event: KeyEvent,
    /// The statement's rows in the transition table.
    pub rows: Recent,
}

/// A change to a table's definition for which its rows must be checked or stored anew.
///
/// Its locks let others go on adding rows. The session shuts them out only at the end, to deal with what they added.
#[derive(Clone, Debug)]
pub struct Reshape {
    pub tag: &'static str,
    pub changes: Vec<CatalogChange>,
    /// As the changes leave it.
    pub table: Arc<Table>,
    /// Reads the old storage, inserts into the new and counts the rows.
    pub copy: Option<(Query, ScanOfRows)>,
    /// Whether PostgreSQL rewrites the table too, and so also shows an old snapshot the latest rows.
    pub is_rewritten_in_postgresql: bool,
    /// Whether the copy must spread the rows, even if they could stay where they are.
    pub reorganizes: bool,
    pub assertions: Vec<(Assertion, ScanOfRows)>,
    /// The checks that the rows are not known to pass. The copy evaluates none.
    pub validations: Vec<Validation>,
    /// The enforced keys that the rows are not known to keep.
    pub keys: Vec<ObjectId>,
    /// The same for its foreign keys.
    pub references: Vec<Reference>,
    /// The foreign keys to its columns whose values are computed anew.
    pub referrers: Vec<Reference>,
}

/// That the rows which a table already has pass a CHECK. The session binds it, as the role that answers for the check.
#[derive(Clone, Debug)]
pub struct Validation {
    /// The owner of the check's table, unless the statement itself adds the check.
    pub role: RoleId,
    pub(crate) rows: Arc<Table>,
    /// The table by whose columns the check is written. `rows` has columns of the same names.
    pub(crate) checked: Arc<Table>,
    pub(crate) check: CheckConstraint,
    /// Set if the check is a domain's, whose error is not that of a table's.
    pub(crate) error: Option<model::SqlError>,
    /// Set if only these of the rows are looked at.
    pub(crate) among: Option<plan::logical::Recent>,
}

#[derive(Clone, Debug)]
pub enum WriteVerb {
    Insert,
    Update,
    Delete,
    Merge,
    /// A query with writes inside WITH.
    Select,
    CreateTableAs,
    Refresh,
    CopyIn(Box<CopyIn>),
    /// To a folder. Its table is in no catalog.
    CopyOut,
}

#[derive(Clone, Copy, Debug)]
pub struct ExplainStyle {
    pub costs: bool,
    pub rules: bool,
    pub is_json: bool,
    /// Unset if the plan's constants may have been computed from rows that the user may not read.
    pub expressions: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TransactionMode {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    ReadCommitted,
    RepeatableRead,
    /// One snapshot, and no writes. Such a transaction takes its place in the order of commits at that snapshot.
    Serializable,
}

impl Isolation {
    pub fn name(self) -> &'static str {
        match self {
            Isolation::ReadCommitted => "read committed",
            Isolation::RepeatableRead => "repeatable read",
            Isolation::Serializable => "serializable",
        }
    }

    /// READ UNCOMMITTED is READ COMMITTED, as in PostgreSQL.
    pub fn named(name: &str) -> Self {
        [Self::RepeatableRead, Self::Serializable]
            .into_iter()
            .find(|it| it.name() == name)
            .unwrap_or(Self::ReadCommitted)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    All,
    Plans,
    Sequences,
    Temp,
}

#[derive(Clone, Debug)]
pub struct Fetch {
    pub cursor: String,
    /// Forwards; none means all.
    pub rows: Option<u64>,
    /// MOVE skips the rows instead of returning them.
    pub skip: bool,
}
