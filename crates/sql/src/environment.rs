//! What binding needs from the session.

use std::collections::HashSet;
use std::sync::Arc;

use expr::Column;
use model::catalog::{Catalog, Drift, Moment, Past, QualifiedName, Routine};
use model::scram::Salt;
use model::{CommitNumber, ObjectId, Result, RoleId, SqlError, Type, Value};

use crate::{Callee, ProgramBuilder};

/// What a routine's own body may do, apart from what it calls.
#[derive(Default)]
pub struct Survey {
    /// Whether one of its statements does more than compute, read, report or fail.
    pub has_effect: bool,
    /// Whether it has a RAISE of a level below EXCEPTION.
    pub reports: bool,
    /// Whether it has a RAISE or an ASSERT.
    pub raises: bool,
    /// The names in it that stand before a parenthesis, and the others. A qualified name counts as its parts.
    pub called: HashSet<String>,
    pub named: HashSet<String>,
}

pub trait Environment {
    /// At the statement's snapshot, with the transaction's own changes.
    fn catalog(&self) -> &Catalog;
    /// Set if the catalog has the rights of a later commit than its definitions.
    fn drift(&self) -> Option<&Drift> {
        None
    }
    /// Set if the whole statement is of an old commit, whose definitions the catalog then has.
    fn as_of(&self) -> Option<&Arc<Past>> {
        None
    }
    /// An old snapshot, and its position among the statement's. `None` if it has not been fetched.
    fn past(&self, _moment: &Moment) -> Option<(usize, Arc<Past>)> {
        None
    }
    /// The table that was last dropped under a name and that `catalog` lacks, the commit that dropped it, and its owner.
    /// The user's own come first. Fails if that drop is the transaction's own.
    fn dropped_table(
        &self,
        _name: &QualifiedName,
        _catalog: &Catalog,
    ) -> Result<Option<(ObjectId, CommitNumber, RoleId)>> {
        Ok(None)
    }
    /// Whether the statement is part of an operation that may leave nothing behind in the session, such as REFRESH.
    fn is_restricted(&self) -> bool {
        false
    }
    /// The role that called each SECURITY DEFINER function within which the statement is run.
    fn callers_of_definers(&self) -> &[RoleId] {
        &[]
    }
    /// Whether the order of day and month is not the database's, and no SECURITY DEFINER function of a trusted owner has set it.
    fn has_own_date_order(&self, _is_trusted: &dyn Fn(RoleId) -> bool) -> bool {
        false
    }
    /// The owner of the routine in whose body the statement stands, if it stands in one.
    fn body_owner(&self) -> Option<RoleId> {
        None
    }
    fn context(&self) -> &expr::Context;
    /// The role whose rights the statement has: `current_user`.
    fn current_role(&self) -> RoleId;
    /// The role that the session is of: `session_user`.
    fn session_role(&self) -> RoleId;
    /// Schema names in order, `$user` and `pg_temp` resolved, less those that the current user may not use.
    /// They need not exist.
    fn search_path(&self) -> Vec<String>;
    /// The same for another role, and another value of the setting if that is given. `None` if it cannot tell.
    fn search_path_as(&self, _role: RoleId, _setting: Option<&str>) -> Option<Vec<String>> {
        None
    }
    /// This session's schema for temporary tables, which `pg_temp` also names. It is searched first, unless the
    /// search path names it. It may not exist yet, and then the statement that needs it creates it.
    fn temp_schema(&self) -> String;
    /// A number that the cluster has never used, for a `StorageId`.
    fn fresh_id(&self) -> u64;
    /// How many segments the cluster has.
    fn segments(&self) -> u16;
    /// How many of them a new table lies on.
    fn new_table_segments(&self) -> u16;
    /// Whether a new table is to stay on those, whatever the cluster's width. Only tests ask for that.
    fn pins_new_tables(&self) -> bool {
        false
    }
    /// How many partitions a new table is given. Only tests ask for more than one.
    fn new_table_partitions(&self) -> u32 {
        1
    }
    /// Whether the transaction applies another database's changes, which include what that one's foreign keys did.
    fn is_replica(&self) -> bool {
        false
    }
    /// Whether the transaction is READ ONLY.
    fn is_read_only(&self) -> bool {
        false
    }
    /// Whether it interprets the calls that [`crate::Bound::call`] asks for.
    fn runs_calls(&self) -> bool {
        false
    }
    /// Parses a routine's body. One that cannot takes the body to do anything.
    fn survey(&self, _routine: &Arc<Routine>) -> Result<Survey> {
        Ok(Survey { has_effect: true, ..Survey::default() })
    }
    /// The query of a PL/pgSQL function that is one RETURN QUERY and only reads, and what its ambiguous names mean.
    fn returned_query(&self, _routine: &Arc<Routine>) -> Result<Option<(crate::Parsed, crate::NameConflict)>> {
        Ok(None)
    }
    /// Whether a rule that acts while binding may fire.
    fn is_enabled(&self, _rule: model::Rule) -> bool {
        false
    }
    /// Tells `program` what a body does, given the variables that hold the arguments. Fails if no program can do that.
    fn compile(&self, _callee: &Callee, _arguments: &[Column], _program: &mut dyn ProgramBuilder) -> Result<()> {
        Err(SqlError::unsupported("compiling a function"))
    }
    /// Whether the snapshot is that of a whole transaction, so that its rows may have changed since.
    fn has_fixed_snapshot(&self) -> bool {
        false
    }
    /// The setting `check_function_bodies`.
    fn checks_function_bodies(&self) -> bool {
        true
    }
    /// The setting `row_security`. If it is off, a statement that a policy would affect fails instead.
    fn applies_row_security(&self) -> bool {
        true
    }
    /// An id that no schema, relation or part of one has.
    fn fresh_object(&self) -> ObjectId;
    fn fresh_role(&self) -> Result<RoleId>;
    /// Random bytes, to hash a password with.
    fn fresh_salt(&self) -> Salt;
    /// The value as SHOW would spell it, if there is such a setting and the current user may change it.
    fn check_setting(&self, name: &str, value: Option<&str>) -> Result<Option<String>>;
    /// The value of a function that asks about the session or cluster (`version`, `current_setting`,
    /// `current_user`, `pg_backend_pid`, ...), given its constant arguments; `None` if there is no such function.
    fn session_function(&self, name: &str, args: &[(Value, Type)]) -> Option<Result<(Value, Type)>>;
}
