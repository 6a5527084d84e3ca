//! What only the coordinator knows: the system's relations, such as `pg_class`, and its functions, such as
//! `pg_get_viewdef`.
//!
//! A plan holds only their numbers. Whoever runs it asks the [`System`] in its [`crate::Context`], which stands for the
//! statement's snapshot. That never travels, so the planner keeps such work on the coordinator.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;

use model::catalog::QualifiedName;
use model::{Batch, ObjectId, Result, Type, Value};

pub type Pending<'a, T> = Pin<Box<dyn Future<Output = Result<T>> + Send + 'a>>;

/// A batch may have no rows, so that a long search can be stopped.
pub type Batches<'a> = Box<dyn Iterator<Item = Result<Batch>> + Send + 'a>;

pub trait System: Send + Sync {
    fn relation(&self, name: &QualifiedName) -> Option<&'static Heading>;
    /// A guess, for the planner.
    fn expected_rows(&self, relation: ObjectId) -> f64;
    fn scan<'a>(&'a self, relation: ObjectId, request: &'a Request) -> Pending<'a, Batches<'a>>;

    fn overloads(&self, name: &str) -> Vec<(FunctionId, &'static Signature)>;
    /// Fetches whatever a function needs from other processes, since a call may not wait.
    fn prepare(&self, function: FunctionId) -> Pending<'_, ()>;
    fn call(&self, function: FunctionId, args: &[Value]) -> Result<Value>;

    /// The system as it was before one of the statement's own calls changed a definition. Those are numbered from 0.
    fn before(&self, defining_call: u32) -> Option<Arc<dyn System>>;
}

impl fmt::Debug for dyn System {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("System")
    }
}

/// A system relation without its rows.
#[derive(Debug)]
pub struct Heading {
    pub id: ObjectId,
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: &'static [(&'static str, Type)],
}

/// What a scan wants of a relation. Columns go by their positions in its heading.
pub struct Request {
    pub columns: Vec<usize>,
    /// Some columns, each with the few values that are wanted of it. Other rows are not worth making.
    pub allowed: Allowed,
}

pub type Allowed = Vec<(usize, Vec<Value>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FunctionId(pub u16);

impl FunctionId {
    /// Interprets a function that a user has defined. The arguments are its oid, the oid of the type that the call has
    /// chosen for `anyelement` or NULL, and then its own.
    pub const ROUTINE: FunctionId = FunctionId(u16::MAX - 1);
    /// Fails with a SQLSTATE and a message. It stands for a call that failed, in case no row needs that call.
    pub const FAILURE: FunctionId = FunctionId(u16::MAX - 2);
    /// See [`crate::Expr::with_stand_in`].
    pub const STAND_IN: FunctionId = FunctionId(u16::MAX - 3);
    /// Takes a number and a value that was drawn for one row, and gives that value. It fails if it has had the number before.
    pub const DRAWN: FunctionId = FunctionId(u16::MAX - 4);
}

/// An id is a position in this build's list, so it is never sent. In a plan that came from another process it names no
/// function, and need not: only the coordinator that made the plan makes the call.
impl Default for FunctionId {
    fn default() -> Self {
        FunctionId(u16::MAX)
    }
}

/// How a rule recognises a system function. Its name would not do, since a user's function may have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SystemMeaning {
    /// Gives the setting that its first argument names.
    ReadsSetting,
    /// Changes the setting that its first argument names.
    WritesSetting,
    /// Tests whether one role is a member of another.
    HasRole,
    /// Looks up a name, or spells one, by the search path.
    UsesSearchPath,
    /// Tests a privilege on an object, which it looks up by the search path if it is given by name.
    HasPrivilegeOnPath,
    /// Takes an advisory lock. One that only tries does not wait for it.
    AdvisoryLock { is_shared: bool, ends_with_transaction: bool, only_tries: bool },
    /// Frees an advisory lock, or all of them if it has no argument.
    AdvisoryUnlock { is_shared: bool },
}

#[derive(Debug)]
pub struct Signature {
    pub name: &'static str,
    pub parameters: &'static [Type],
    pub returns: Type,
    /// Whether a call does something, and so must be made once for each row that reaches it.
    pub is_volatile: bool,
    /// Whether a NULL argument makes the result NULL.
    pub is_strict: bool,
    pub meaning: Option<SystemMeaning>,
}

/// The function that an [`crate::Expr::SystemFunctionCall`] calls.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SystemFunction {
    pub id: FunctionId,
    pub name: String,
    pub is_volatile: bool,
    /// Set for a user's function that is declared VOLATILE, even if it has been found only to compute. Like the id, this
    /// is never sent.
    pub is_declared_volatile: bool,
    /// See [`crate::Expr::changes_state`]. This is never sent either.
    pub changes_state: bool,
    /// Nor is this. A user's function has none.
    pub meaning: Option<SystemMeaning>,
    /// Nor is this: the first call to its right that has changed a definition, which it must not see.
    pub precedes: Option<u32>,
}

impl SystemFunction {
    pub fn new(id: FunctionId, name: &str, is_volatile: bool) -> Self {
        let changes_state = is_volatile && id != FunctionId::STAND_IN;
        let name = name.to_owned();
        Self { id, name, is_volatile, changes_state, is_declared_volatile: false, meaning: None, precedes: None }
    }

    /// The state of its statement's system that it reads.
    pub fn answerer(&self, system: &Arc<dyn System>) -> Arc<dyn System> {
        self.precedes.and_then(|call| system.before(call)).unwrap_or_else(|| system.clone())
    }
}

impl Heading {
    /// PostgreSQL's catalogs have lower ids, and its views of them higher ones.
    pub const FIRST_VIEW: ObjectId = ObjectId(12_000);

    /// A catalog has the hidden column `xmin`, at the position after its last.
    pub fn is_catalog(&self) -> bool {
        self.id < Self::FIRST_VIEW
    }
}
