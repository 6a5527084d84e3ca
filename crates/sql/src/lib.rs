//! PostgreSQL's dialect: parsing, and binding names and types.

mod statement;

pub use statement::{Fetch, Isolation, Statement, TransactionMode, Write, WriteVerb};

use model::catalog::{Catalog, QualifiedName};
use model::{LockMode, ObjectId, Result, SqlError, Type, Value};

// ---- The agreed interface. Move each item to the module that implements it. ----

/// One statement whose syntax is good. `Send + Sync`, and cheap to clone.
#[derive(Clone, Debug)]
pub struct Parsed {}

/// Splits and parses a query string. Empty statements are left out.
pub fn parse(_sql: &str) -> Result<Vec<Parsed>> {
    todo!()
}

impl Parsed {
    /// The statement, if it is one that names no table (BEGIN, SET, FETCH, ...) and so needs no snapshot to bind.
    pub fn as_session_statement(&self) -> Option<Statement> {
        todo!()
    }
}

/// What binding needs from the session.
pub trait Environment {
    /// At the statement's snapshot, with the transaction's own changes.
    fn catalog(&self) -> &Catalog;
    fn context(&self) -> &expr::Context;
    /// Schema names in order, `$user` resolved. They need not exist.
    fn search_path(&self) -> Vec<String>;
    /// This session's schema for temporary tables, which `pg_temp` also names. It is searched first. It may not
    /// exist yet, and then the statement that needs it creates it.
    fn temp_schema(&self) -> String;
    /// A number that the cluster has never used, for an `ObjectId` or a `StorageId`.
    fn fresh_id(&self) -> u64;
    /// The value of a function that asks about the session or cluster (`version`, `current_setting`,
    /// `current_user`, `pg_backend_pid`, ...), given its constant arguments; `None` if there is no such function.
    fn session_function(&self, name: &str, args: &[(Value, Type)]) -> Option<Result<(Value, Type)>>;
    /// A relation of `pg_catalog` or `information_schema`.
    fn system_relation(&self, name: &QualifiedName) -> Option<SystemRelation>;
}

pub struct SystemRelation {
    pub columns: Vec<(String, Type)>,
    pub rows: Vec<Vec<Value>>,
}

pub enum Parameters<'a> {
    /// Only describing. Types that are `Unknown`, or beyond the end, are inferred; any still unknown become text.
    Types(&'a [Type]),
    Values(&'a [(Value, Type)]),
}

pub struct Bound {
    pub statement: Statement,
    pub parameter_types: Vec<Type>,
    /// The session takes these, then takes its snapshot, and binds again if the catalog moved meanwhile.
    pub locks: Vec<(ObjectId, LockMode)>,
    /// Such as `table "t" does not exist, skipping`.
    pub notices: Vec<SqlError>,
}

pub fn bind(_parsed: &Parsed, _environment: &dyn Environment, _parameters: Parameters) -> Result<Bound> {
    todo!()
}
