//! Calls that the session must interpret, and what came of them.
//!
//! Binding runs nothing. When it meets a call whose arguments are the same for every row, it returns that as
//! [`crate::Bound::call`], and makes do with NULL. The session runs the call and binds the statement again with its
//! result, until no call is left.

use std::sync::Arc;

use expr::Expr;
use model::catalog::{Returns, Routine};
use model::{ObjectId, SqlError, Type, Value};
use plan::logical::Query;

use crate::node_id::NodeId;
use crate::variables::Collation;

/// A routine, with the types that one call of it has chosen.
#[derive(Clone, Debug)]
pub struct Callee {
    pub routine: Arc<Routine>,
    /// What `anyelement` stands for.
    pub element: Option<Type>,
    /// The collation of its arguments.
    pub collation: Collation,
    /// The positions of the arguments that are arrays which start at subscript 0.
    pub zero_based: Vec<u8>,
    /// The columns of its result.
    pub columns: Vec<(String, Type)>,
}

impl Callee {
    /// Whether its result is a row of fields, rather than one value.
    pub fn returns_row(&self) -> bool {
        matches!(self.routine.returns, Returns::Row(_)) || self.columns.len() > 1
    }
}

/// When PostgreSQL makes a call, in one run of its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Repeats {
    ForFirstRow,
    ForEachRow,
}

#[derive(Clone, Debug)]
pub struct Invocation {
    pub callee: Callee,
    /// Gives one row, with a value for each input parameter.
    pub arguments: Query,
    /// Whether PostgreSQL would make the call exactly once. Otherwise it may have no effect, and nothing may vary in it.
    pub is_made_once: bool,
    /// Whether no plan would make it, so that it stands for no rows.
    pub is_unneeded: bool,
    /// Whether a policy makes it under `ledgerline.as_of`, so that it must read the present.
    pub is_of_present: bool,
    /// Whether it stands for a volatile call in each row of a FROM clause.
    pub is_for_rows: bool,
    /// Whether it stands for a volatile call in each row that takes a column's default.
    pub is_in_default: bool,
    pub repeats: Repeats,
    /// Whether the plan may change a setting before a row needs the call, and whether those of times would then matter.
    pub may_miss_change: bool,
    pub uses_times: bool,
    /// Whether it can be given up in the middle of a statement, and leave nothing behind.
    pub may_be_abandoned: bool,
    /// Whether its notices are dropped, since no row may need the call and they could quote a hidden value.
    pub is_silent: bool,
    /// Whether the statement has read a WITH query that writes, by the time that it makes the call.
    pub follows_write: bool,
    /// Whether it stands in FROM, where the plan can scan its rows.
    pub may_spill: bool,
    /// For CALL, the position of the argument that stands for each output parameter.
    pub output_arguments: Vec<Option<usize>>,
    /// If this is set, the session runs it instead, and meets the call again in the next binding.
    pub earlier_effect: Option<EarlierEffect>,
    /// The same holds for these, which come before that effect.
    pub earlier_values: Option<EarlierValues>,
    /// For a later call, the calls of `nextval` between it and the one before. Each query gives one result. Among the
    /// arguments of this call and the following, parameter `n` stands for the `n`th result of them all.
    pub earlier_draws: Vec<(CallKey, Query)>,
}

/// The expressions to the left of a call that depend on a setting which it may change.
#[derive(Clone, Debug)]
pub struct EarlierValues {
    pub(crate) places: Vec<ExprSite>,
    /// Gives one row, with a value for each.
    pub query: Query,
}

/// Names an expression in every binding of its statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ExprSite {
    Written(NodeId),
    /// The same, cast to the type of the column that it is stored in.
    Assigned(NodeId),
    /// The default that a row of an INSERT's VALUES takes for the column at a position.
    Default {
        row: usize,
        position: usize,
    },
}

/// A call such as `nextval` that stands to the left of an interpreted one, and has not been made.
#[derive(Clone, Debug)]
pub struct EarlierEffect {
    pub number: usize,
    /// Gives one row, with its result.
    pub query: Query,
}

#[derive(Clone, Debug)]
pub enum CallResult {
    Rows(Arc<Vec<Vec<Value>>>),
    /// The same, in a file. Only a call that [may spill](Invocation::may_spill) gives this.
    Spilled(SpilledRows),
    /// One of those two, of a call that has changed a definition.
    Defining(Box<CallResult>),
    /// The rows of a call in a column's default that had a volatile LIMIT or OFFSET. It holds for one row only.
    Drawn(Arc<Vec<Vec<Value>>>),
    /// The error is raised only if a row needs the call.
    Failed(SqlError),
    /// One call cannot stand for all of them.
    Varies,
    /// The number and the result of an [`EarlierEffect`].
    Effect(usize, Value),
}

/// One of the files in which a statement's calls have left their rows. A plan scans it as it does a system relation.
#[derive(Clone, Copy, Debug)]
pub struct SpilledRows {
    pub position: usize,
}

impl SpilledRows {
    /// The system's own relations have low ids.
    pub(crate) fn relation(self) -> ObjectId {
        ObjectId(u32::MAX - self.position as u32)
    }

    pub fn position_of(relation: ObjectId) -> usize {
        (u32::MAX - relation.0) as usize
    }
}

/// Names a call in every binding of its statement.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CallKey(pub(crate) Key);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    MadeOnce(NodeId),
    /// A call of `nextval`.
    Draw(ExprSite),
    /// It stands for all equal calls.
    Shared(ObjectId, Vec<Expr>, Repeats),
}
