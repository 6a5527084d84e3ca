//! What the binder keeps about the calls of users' functions in one statement.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use expr::{Column, Expr};
use model::{ObjectId, RoleId, Value};

use crate::invocation::{CallKey, CallResult, EarlierEffect, ExprSite, Invocation, Repeats};
use crate::mentions::ClosedCall;
use crate::node_id::NodeId;
use crate::variables::Variables;

pub(crate) const TIME_SETTINGS: [&str; 3] = ["timezone", "datestyle", "intervalstyle"];

/// Names the column of a volatile LIMIT or OFFSET that sees to being computed for each outer row, and its copies.
pub(crate) const DRAWN_COUNT: &str = "(volatile count)";

/// The row for which a volatile function is called, while its body is bound. A volatile count mentions a column that
/// stands for that row, so that it is computed anew for each, whatever the arguments are.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum CallingRow {
    #[default]
    None,
    Unmentioned,
    Mentioned(Column),
}

/// The role and the search path by which the body of a function with SECURITY DEFINER or SET is bound.
#[derive(Clone)]
pub(crate) struct Frame {
    pub routine: ObjectId,
    pub role: RoleId,
    /// The value of `search_path`, if it is not the session's.
    pub setting: Option<String>,
    pub search_path: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Calls {
    pub variables: Arc<Variables>,
    /// The calls that PostgreSQL would make exactly once.
    pub made_once: HashSet<NodeId>,
    /// The results that the session has given and that no call has taken yet, last first.
    pub results: Vec<CallResult>,
    /// The numbers of the calls that have changed a definition, and stand to the right of what is being bound.
    pub defining: Range<u32>,
    /// Whether a session will make the pending call, and then bind the statement again.
    pub are_made_first: bool,
    /// What each call that stands for many has given, so that an equal call is an equal expression.
    pub answered: HashMap<(ObjectId, Vec<Expr>, Repeats), CallResult>,
    /// The tables that the statement has read so far. A partition counts as its table, and all else as [`crate::SYSTEM_STATE`].
    pub tables_read: Vec<ObjectId>,
    /// Those that inlined volatile functions read, each with whether it is read once, as a whole set.
    pub volatile_reads: Vec<(ObjectId, bool)>,
    /// The same, and those that the functions which they call read.
    pub read_by_volatile: Vec<(ObjectId, Repeats)>,
    /// What the bodies of the VOLATILE calls that are made once name, apart from tables.
    pub read_by_made_calls: Vec<(ObjectId, Repeats)>,
    /// Whether the FROM or WHERE of an outermost query that sorts or groups is being bound.
    pub is_beneath_sort: bool,
    /// How many calls so far were of functions that are declared VOLATILE, whatever their bodies do.
    pub declared_volatile: usize,
    /// The names of all the functions that it calls, without their schemas.
    pub names: HashSet<String>,
    /// The first call that has no result.
    pub pending: Option<Invocation>,
    /// One of its columns, if it stands in FROM and may have effects, and only the whole plan can tell whether it is made once.
    pub pending_from_item: Option<Column>,
    pub later: LaterCalls,
    /// How many calls so far could be an [`EarlierEffect`], and the first of them that has no result.
    pub effects: usize,
    pub first_effect: Option<EarlierEffect>,
    pub guarded_effects: GuardedEffects,
    /// The statement's own expressions that PostgreSQL would compute exactly once.
    pub computed_once: HashSet<NodeId>,
    /// Those so far that depend on a setting, with the results that the session has given, or else with their values.
    pub computed: HashMap<ExprSite, Value>,
    pub uncomputed: Vec<(ExprSite, Expr)>,
    /// Each value that such a result has replaced so far, with that result.
    pub replaced: Vec<(Expr, Expr)>,
    /// For each function so far, what its text reads besides tables.
    pub state_named: HashMap<ObjectId, Vec<ObjectId>>,
    /// The functions that are being inlined, outermost first.
    pub inlining: Vec<ObjectId>,
    /// That of the innermost which has one.
    pub frame: Option<Frame>,
    /// Those of the body that is being inlined, if it becomes part of an expression of a query with grouping sets.
    pub closed_in_body: Option<Vec<ClosedCall>>,
    /// The calls in conditions that count as volatile, though their functions only compute or fail.
    pub only_computing: HashSet<Expr>,
    pub calling_row: CallingRow,
    /// The columns that stand for such rows, and that no plan makes yet.
    pub unmade_rows: Vec<Column>,
    /// Whether a column's default is being bound for the rows that are to take it.
    pub is_in_column_default: bool,
    /// Whether the calls in such defaults are left to the session, even if they have volatile counts.
    pub calls_defaults_first: bool,
    /// The written DEFAULTs that are too many to be drawn one by one, and those of them that are drawn above their VALUES.
    pub undrawn_defaults: HashSet<NodeId>,
    pub defaults_drawn_above: HashSet<NodeId>,
    /// Whether the statement writes one row of VALUES, and nothing else.
    pub inserts_one_row: bool,
    /// How many results so far were [drawn](CallResult::Drawn).
    pub draws: usize,
    /// Whether something volatile was computed while binding, and is a constant of the plan.
    pub has_volatile_constant: bool,
    /// Whether the innermost subquery has a volatile LIMIT or OFFSET that is computed while binding.
    pub has_count_drawn_once: bool,
    /// The columns in which the subqueries that stand for calls compute their arguments, each with
    /// the depth of the query that makes the call.
    pub arguments: HashMap<expr::ColumnId, (usize, usize)>,
    /// Whether a definition is being bound, or a view that it reads. No call is made then.
    pub are_only_defined: bool,
    /// Whether a function's body is being compiled, and whether that is only to learn if it can be.
    pub is_compiling: bool,
    pub is_trial: bool,
    /// The steps of all the programs so far.
    pub program_steps: usize,
    pub has_any: bool,
    /// Whether there has been a `set_config` so far.
    pub sets_any: bool,
    /// Whether a function that is called for each row may change a setting.
    pub has_setting_routine: bool,
    /// The settings that the plan has as constants.
    pub settings_read_early: Vec<String>,
    /// Whether the call that is being bound stands to the right of an effect which only the plan will have.
    pub follows_planned_effect: bool,
    /// Whether a `set_config` so far changes how times are read or written.
    pub sets_time_style: bool,
    /// Whether a `set_config` so far may change the search path.
    pub may_set_path: bool,
    /// Whether one names that setting by a constant.
    pub sets_path: bool,
    /// Whether such a one is called among rows, after a user's function whose names may have been looked up already.
    pub sets_path_after_call: bool,
    /// Whether a call that is made first has a subquery in its arguments. Its result is a constant of the plan.
    pub has_result_of_rows: bool,
    /// Whether such a call is of a routine that the user may not name, which a view, a default or a check has led to.
    pub has_hidden_result: bool,
}

/// Counts the calls such as `nextval` that are not sure to be made, until an expression around them is.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct GuardedEffects {
    pub setting_reads: usize,
    pub others: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Conduct {
    Computes,
    HasEffects,
    ChangesSettings,
}

#[derive(Default)]
pub(crate) struct LaterCalls {
    /// In the order in which to make them.
    pub wanted: Vec<(CallKey, Invocation)>,
    pub results: HashMap<CallKey, CallResult>,
    /// The statement's own calls that are made once, whatever any other gives.
    pub certain: HashSet<NodeId>,
    /// The call that is being bound, if its arguments wait for no result.
    pub ready: Option<NodeId>,
    /// How often a NULL has stood for a result.
    pub unanswered: usize,
    /// Whether one has done so in an expression, and not only in FROM.
    pub has_unanswered_value: bool,
    /// How many effects had been made before the pending call, or are made among the later ones.
    pub effects_made: usize,
    /// How many of the latter there are, and those of them that no call has followed yet.
    pub draws: u16,
    pub unfollowed_draws: Vec<(CallKey, plan::logical::Query)>,
    /// Whether a call so far has been left for another binding.
    pub has_gap: bool,
    pub is_open: bool,
    /// Whether a call so far does more than compute.
    pub has_met_effects: bool,
    /// Whether a call so far may have changed what an equal call gives.
    pub follows_volatile: bool,
    pub conducts: HashMap<ObjectId, Conduct>,
}

pub(crate) fn makes_volatile_call(expr: &Expr) -> bool {
    let mut found = false;
    expr.visit(&mut |part| found |= part.is_volatile_call() && !part.is_stand_in());
    found
}
