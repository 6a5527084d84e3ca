//! Queries, writes and expressions as they were written, before their names are looked up.
//!
//! There is room here only for what Ledgerline implements. Parentheses leave no trace, and syntax that PostgreSQL
//! defines as a call (`EXTRACT`, `TRIM`, `AT TIME ZONE`, `CURRENT_DATE`) or an operator (`LIKE`) is that call or operator.
//!
//! Invariant: no tree is deeper than [`MAX_DEPTH`], so any thread may compare, clone or drop one.

use std::sync::Arc;

use model::Position;
use plan::{FrameExclusion, FrameUnits};

use crate::command::Name;
use crate::node_id::{Identity, NodeId};

/// The planner and the executor recurse over expressions and plans, so neither may be deeper than this.
pub(crate) const MAX_DEPTH: usize = 1000;

macro_rules! nodes_with_ids {
    ($($node:ty),*) => {$(
        impl $node {
            pub fn id(&self) -> NodeId {
                self.identity.id()
            }
        }
    )*};
}

nodes_with_ids!(Expr, Call, Query, Select, FromItem, TableFunction, Join);

#[derive(Clone, PartialEq)]
pub(crate) struct Expr {
    identity: Identity,
    pub kind: ExprKind,
}

impl Expr {
    pub fn at(position: Position, kind: ExprKind) -> Self {
        Self { identity: Identity::at(position), kind }
    }

    /// That of its operator, if it has one.
    pub fn position(&self) -> Position {
        self.identity.position()
    }
}

impl From<ExprKind> for Expr {
    fn from(kind: ExprKind) -> Self {
        Self { identity: Identity::new(), kind }
    }
}

#[derive(Clone, PartialEq)]
pub(crate) enum ExprKind {
    Column(Name),
    /// `name.*`, or `*` if the name is empty.
    Star(Name),
    Literal(Literal),
    Parameter(i32),
    /// The word DEFAULT.
    Default,
    Cast(Box<Expr>, Box<TypeName>),
    TryCast(Box<Expr>, Box<TypeName>),
    Collate(Box<Expr>, String),
    Prefix(String, Box<Expr>),
    Infix(Box<Expr>, String, Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    IsNull {
        operand: Box<Expr>,
        negated: bool,
    },
    /// IS TRUE, IS FALSE, or without a value IS UNKNOWN.
    IsTruth {
        operand: Box<Expr>,
        value: Option<bool>,
        negated: bool,
    },
    IsDistinct {
        left: Box<Expr>,
        right: Box<Expr>,
        negated: bool,
    },
    Between {
        value: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
        symmetric: bool,
        negated: bool,
    },
    InList {
        value: Box<Expr>,
        items: Vec<Expr>,
        negated: bool,
    },
    /// `value op ANY (set)`, or ALL. `IN (query)` is `= ANY`.
    Quantified {
        value: Box<Expr>,
        operator: String,
        set: QuantifiedSet,
        all: bool,
    },
    Case {
        operand: Option<Box<Expr>>,
        /// Each WHEN, with its THEN.
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    Exists(Arc<Query>),
    Subquery(Arc<Query>),
    ArraySubquery(Arc<Query>),
    Array(Vec<Expr>),
    Row(Vec<Expr>),
    Access(Box<Expr>, Vec<Access>),
    Call(Box<Call>),
    Grouping(Vec<Expr>),
    /// `name => value`, among the arguments of a call.
    NamedArgument(String, Box<Expr>),
    /// `VARIADIC array`, as the last argument of a call.
    Variadic(Box<Expr>),
}

#[derive(Clone, PartialEq)]
pub(crate) enum Literal {
    Null,
    Bool(bool),
    /// With its minus sign, if it has one.
    Number(String),
    Text(String),
}

#[derive(Clone, PartialEq)]
pub(crate) struct TypeName {
    /// As in `pg_type`: `int4` for INTEGER.
    pub name: String,
    pub modifiers: Vec<i32>,
    pub is_array: bool,
    /// A dot in `name` stood within quotes, and so does not follow a schema.
    pub has_quoted_dot: bool,
    /// The schema that was written before such a name.
    pub schema: Option<String>,
    pub position: Position,
}

#[derive(Clone, PartialEq)]
pub(crate) enum QuantifiedSet {
    Array(Box<Expr>),
    Query(Arc<Query>),
}

#[derive(Clone, PartialEq)]
pub(crate) enum Access {
    Field(String, Identity),
    /// `.*`
    AllFields(Identity),
    Index(Expr),
    Slice(Option<Expr>, Option<Expr>),
}

impl Access {
    /// Only a step that takes fields has an id.
    pub fn id(&self) -> Option<NodeId> {
        match self {
            Self::Field(_, identity) | Self::AllFields(identity) => Some(identity.id()),
            Self::Index(_) | Self::Slice(..) => None,
        }
    }
}

/// A call, with everything that may hang on it.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Call {
    pub identity: Identity,
    /// Without `pg_catalog.`.
    pub name: String,
    /// It was written with `pg_catalog.`, or in syntax of its own, and so cannot mean a user's function.
    pub is_built_in: bool,
    /// It was written in syntax such as `TRIM(... FROM ...)` or `AT TIME ZONE`.
    pub is_sql_syntax: bool,
    pub args: Vec<Expr>,
    pub star: bool,
    pub distinct: bool,
    pub order_by: Vec<OrderKey>,
    pub within_group: Vec<OrderKey>,
    pub filter: Option<Expr>,
    pub ignores_nulls: bool,
    pub over: Option<Over>,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Over {
    /// `OVER w`, which unlike `OVER (w)` takes the window's frame too.
    Named(String, Position),
    Defined(Window),
}

#[derive(Clone, PartialEq)]
pub(crate) struct OrderKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// Its copies share their expressions, which [`crate::stored`] knows by their ids.
#[derive(Clone, PartialEq)]
pub(crate) struct Window {
    /// The named window that it builds on.
    pub base: Option<String>,
    pub partition_by: Arc<[Expr]>,
    pub order_by: Arc<[OrderKey]>,
    pub frame: Option<Arc<Frame>>,
    pub position: Position,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

#[derive(Clone, PartialEq)]
pub(crate) enum FrameBound {
    Unbounded,
    CurrentRow,
    Preceding(Expr),
    Following(Expr),
}

#[derive(PartialEq)]
pub(crate) struct Query {
    pub identity: Identity,
    pub with: Option<With>,
    pub body: Body,
    pub ordering: Ordering,
}

#[derive(PartialEq)]
pub(crate) struct With {
    pub recursive: bool,
    pub ctes: Vec<Cte>,
}

#[derive(PartialEq)]
pub(crate) struct Cte {
    pub position: Position,
    pub alias: Alias,
    pub query: Query,
    /// `None` if it says neither MATERIALIZED nor NOT MATERIALIZED.
    pub materialized: Option<bool>,
}

#[derive(PartialEq)]
pub(crate) enum Body {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Applied from left to right. It is a list so that a long chain is not a deep tree.
    SetOperations(Box<Query>, Vec<SetOperation>),
    /// Only as the whole of a WITH query.
    Write(Box<Write>),
}

#[derive(PartialEq)]
pub(crate) struct SetOperation {
    pub operator: SetOperator,
    pub all: bool,
    pub right: Query,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SetOperator {
    Union,
    Intersect,
    Except,
}

/// What follows a query's body.
#[derive(Default, PartialEq)]
pub(crate) struct Ordering {
    pub order_by: Vec<OrderKey>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
    pub with_ties: bool,
}

impl Ordering {
    pub fn is_empty(&self) -> bool {
        self.order_by.is_empty() && self.offset.is_none() && self.limit.is_none()
    }
}

#[derive(PartialEq)]
pub(crate) struct Select {
    pub identity: Identity,
    pub distinct: Option<Distinct>,
    pub outputs: Arc<Vec<Output>>,
    pub from: Vec<FromItem>,
    pub condition: Option<Expr>,
    pub group_by: Vec<GroupingItem>,
    /// GROUP BY DISTINCT.
    pub distinct_sets: bool,
    /// GROUP BY ALL, which leaves `group_by` empty.
    pub groups_by_all: bool,
    pub having: Option<Expr>,
    pub qualify: Option<Expr>,
    pub windows: Vec<(String, Window)>,
    /// FOR UPDATE, FOR SHARE or the like.
    pub locks_rows: bool,
}

#[derive(PartialEq)]
pub(crate) enum Distinct {
    Rows,
    On(Vec<Expr>),
}

#[derive(PartialEq)]
pub(crate) struct Output {
    pub expr: Expr,
    pub alias: Option<String>,
    /// The columns that a `*` leaves out.
    pub excluded: Vec<Name>,
}

#[derive(PartialEq)]
pub(crate) enum GroupingItem {
    /// One key, or a row of any number.
    Keys(Expr),
    Rollup(Vec<Expr>),
    Cube(Vec<Expr>),
    Sets(Vec<GroupingItem>),
}

#[derive(PartialEq)]
pub(crate) struct FromItem {
    pub identity: Identity,
    pub source: FromSource,
    pub alias: Option<Alias>,
}

#[derive(PartialEq)]
pub(crate) enum FromSource {
    /// A table, a view or a WITH query. With ONLY, a partitioned table has no rows.
    Named {
        name: Name,
        only: bool,
    },
    Function(TableFunction),
    Sample(Box<Sample>),
    Past(Box<PastRead>),
    Subquery {
        query: Box<Query>,
        lateral: bool,
    },
    Join(Box<Join>),
}

/// A table with FOR SYSTEM_TIME AS OF.
#[derive(PartialEq)]
pub(crate) struct PastRead {
    pub name: Name,
    pub only: bool,
    pub moment: Expr,
}

/// A call in FROM.
#[derive(PartialEq)]
pub(crate) struct TableFunction {
    pub identity: Identity,
    pub name: String,
    /// As in [`Call`].
    pub is_built_in: bool,
    pub args: Vec<Expr>,
    pub with_ordinality: bool,
    /// `AS (name type, ...)`, for a function that gives whichever columns it is asked for.
    pub definitions: Vec<(String, TypeName)>,
}

/// `table TABLESAMPLE method (percentage) REPEATABLE (seed)`.
#[derive(PartialEq)]
pub(crate) struct Sample {
    pub table: FromItem,
    pub method: String,
    pub percentage: Expr,
    pub seed: Option<Expr>,
}

#[derive(PartialEq)]
pub(crate) struct Alias {
    pub name: String,
    pub columns: Vec<String>,
}

#[derive(PartialEq)]
pub(crate) struct Join {
    pub identity: Identity,
    pub left: FromItem,
    pub right: FromItem,
    pub preserved: Preserved,
    pub constraint: JoinConstraint,
    pub is_as_of: bool,
}

/// The sides of a join whose rows are kept even if they match nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Preserved {
    Neither,
    Left,
    Right,
    Both,
}

#[derive(PartialEq)]
pub(crate) enum JoinConstraint {
    Cross,
    On(Expr),
    Using { columns: Vec<String>, alias: Option<String> },
    Natural,
}

/// INSERT, UPDATE, DELETE or MERGE.
#[derive(PartialEq)]
pub(crate) struct Write {
    pub with: Option<With>,
    pub table: Name,
    /// Where the table is named.
    pub position: Position,
    pub only: bool,
    pub alias: Option<Alias>,
    pub action: WriteAction,
    /// The first target that is written `column.field`. No column has fields, but which error it is depends on the table.
    pub assigned_field: Option<(ColumnName, String)>,
    pub returning: Option<Vec<Output>>,
}

#[derive(PartialEq)]
pub(crate) enum WriteAction {
    /// No query means DEFAULT VALUES.
    Insert {
        columns: InsertColumns,
        rows: Option<Query>,
        on_conflict: Option<OnConflict>,
    },
    Update {
        assignments: Vec<Assignment>,
        search: Search,
    },
    Delete(Search),
    Merge(Merge),
}

/// A column of the table that is written to.
#[derive(PartialEq)]
pub(crate) struct ColumnName {
    pub name: String,
    pub position: Position,
}

#[derive(PartialEq)]
pub(crate) struct InsertColumns {
    /// No names means all.
    pub names: Vec<ColumnName>,
    pub overriding: Option<Overriding>,
}

/// Which value of an identity column is set aside.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Overriding {
    SystemValue,
    UserValue,
}

#[derive(PartialEq)]
pub(crate) struct OnConflict {
    pub arbiter: Arbiter,
    /// The assignments and the condition of DO UPDATE. None means DO NOTHING.
    pub update: Option<(Vec<Assignment>, Option<Expr>)>,
}

/// The keys whose conflicts are meant.
#[derive(PartialEq)]
pub(crate) enum Arbiter {
    Any,
    Columns(Vec<ColumnName>),
    Constraint(String),
}

#[derive(PartialEq)]
pub(crate) struct Merge {
    pub source: FromItem,
    pub on: Expr,
    pub clauses: Vec<When>,
}

#[derive(PartialEq)]
pub(crate) struct When {
    pub rows: MergeRows,
    pub condition: Option<Expr>,
    pub action: MergeAction,
}

/// The rows that a WHEN clause is about.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MergeRows {
    Matched,
    /// NOT MATCHED.
    OnlyInSource,
    /// NOT MATCHED BY SOURCE.
    OnlyInTarget,
}

#[derive(PartialEq)]
pub(crate) enum MergeAction {
    Nothing,
    Delete,
    Update(Vec<Assignment>),
    /// No values means DEFAULT VALUES.
    Insert(InsertColumns, Vec<Expr>),
}

/// Which rows an UPDATE or DELETE changes.
#[derive(PartialEq)]
pub(crate) struct Search {
    /// FROM or USING.
    pub others: Vec<FromItem>,
    pub condition: Option<Expr>,
}

#[derive(PartialEq)]
pub(crate) enum Assignment {
    Column(ColumnName, Expr),
    Row(Vec<ColumnName>, Expr),
}
