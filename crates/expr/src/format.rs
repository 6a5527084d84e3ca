//! The formats of expressions, as plans carry them. None of these is stored.

use std::sync::Arc;

use model::tid::TidAliases;
use model::{Rules, SqlState, Type, Value};

use crate::aggregate::{Aggregate, AggregateFunction, SortKey};
use crate::context::Context;
use crate::functions::resolve_decoded;
use crate::program::{Action, Condition, Handler, Program, Step};
use crate::system::SystemFunction;
use crate::tree::{Column, ColumnId, CompareOp, Function};
use crate::{Expr, IntervalStyle};

model::formats! {
    enum AggregateFunction {
        0 => Count,
        1 => Sum,
        2 => Min,
        3 => Max,
        4 => AnyValue,
        5 => BitAnd,
        6 => BitOr,
        7 => Moments,
        8 => StringAgg,
        9 => ArrayAgg,
        10 => PercentileCont,
        11 => PercentileDisc,
        12 => Mode,
        #[since(V3)] 13 => PowerSums,
    }

    struct Aggregate {
        0 => function: AggregateFunction,
        1 => args: Vec<Expr>,
        2 => distinct: bool,
        3 => filter: Option<Expr>,
        4 => order_by: Vec<SortKey>,
        5 => ty: Type,
    }

    struct SortKey { 0 => expr: Expr, 1 => descending: bool, 2 => nulls_first: bool }

    struct Context {
        0 => time_zone: String,
        1 => transaction_start: i64,
        2 => statement_start: i64,
        3 => rules: Rules,
        #[since(V2)] 4 => is_day_first: bool,
        #[advisory(V3)] 5 => quotes_all_identifiers: bool,
        #[since(V6)] 6 => enums: Option<model::catalog::Enums>,
        #[since(V4)] 47 => interval_style: Option<IntervalStyle>,
        #[since(V4)] 48 => tid_aliases: Option<TidAliases>; system, sleep, sequences, clock_correction, forbids_date_order
    }

    enum IntervalStyle { 0 => Iso8601, 1 => SqlStandard, 2 => PostgresVerbose }

    struct SystemFunction { 0 => name: String, 1 => is_volatile: bool; id, is_declared_volatile, changes_state, meaning, precedes }
    newtype ColumnId(u32)
    struct Column { 0 => id: ColumnId, 1 => ty: Type }
    enum CompareOp { 0 => Eq, 1 => NotEq, 2 => Lt, 3 => LtEq, 4 => Gt, 5 => GtEq, 6 => NotDistinct }

    enum Expr {
        0 => Column(0 => column: Column),
        1 => Literal(0 => value: Value, 1 => ty: Type),
        2 => Parameter(0 => number: u16, 1 => ty: Type),
        3 => Cast { 0 => input: Box<Expr>, 1 => to: Type, 2 => explicit: bool },
        4 => Call { 0 => function: Function, 1 => args: Vec<Expr>, 2 => ty: Type } then resolve_decoded,
        5 => SystemFunctionCall { 0 => function: Box<SystemFunction>, 1 => args: Vec<Expr>, 2 => ty: Type },
        6 => Compare(0 => op: CompareOp, 1 => left: Box<Expr>, 2 => right: Box<Expr>),
        7 => And(0 => parts: Vec<Expr>),
        8 => Or(0 => parts: Vec<Expr>),
        9 => Not(0 => expr: Box<Expr>),
        10 => IsNull(0 => expr: Box<Expr>),
        11 => InList(0 => sought: Box<Expr>, 1 => items: Vec<Expr>),
        12 => Case { 0 => branches: Vec<(Expr, Expr)>, 1 => otherwise: Box<Expr> },
        13 => Coalesce(0 => args: Vec<Expr>),
        #[since(V4)] 14 => Program { 0 => program: Arc<Program>, 1 => args: Vec<Expr> },
    }

    struct Program {
        0 => name: String,
        1 => variables: Vec<Type>,
        2 => inputs: Vec<ColumnId>,
        3 => steps: Vec<Step>,
        4 => returns: Type,
        5 => is_volatile: bool,
        6 => is_declared_volatile: bool,
    }

    struct Step { 0 => action: Action, 1 => handlers: Vec<Handler>, 2 => context: String }
    struct Handler { 0 => conditions: Vec<Condition>, 1 => target: u32, 2 => state: ColumnId, 3 => message: ColumnId }
    enum Condition { 0 => Others, 1 => State(0 => state: SqlState) }

    enum Action {
        0 => Assign { 0 => variable: ColumnId, 1 => value: Expr },
        1 => JumpUnless { 0 => condition: Expr, 1 => target: u32 },
        2 => Return(0 => value: Expr),
        3 => Raise { 0 => state: SqlState, 1 => message: Expr, 2 => detail: Expr, 3 => hint: Expr },
    }
}
