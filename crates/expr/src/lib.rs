//! Scalar expressions with PostgreSQL's meaning, and their vectorised evaluation.

mod aggregate;
mod tree;

pub use aggregate::{Aggregate, AggregateFunction, SortKey};
pub use tree::{Column, ColumnId, CompareOp, Expr};

use arrow::array::{ArrayBuilder, ArrayRef};
use arrow::buffer::BooleanBuffer;
use model::{Batch, Result, Type, Value};
use serde::{Deserialize, Serialize};

// ---- The rest of this file is the agreed interface. Move each item to the module that implements it. ----

/// What an expression may depend on besides its row. It is the same on every site of a query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Context {
    /// The session's `TimeZone`; empty means UTC.
    pub time_zone: String,
    /// Microseconds since 1970 UTC.
    pub transaction_start: i64,
    pub statement_start: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// Converts to a type, if PostgreSQL allows it in this kind of place. An `Unknown` literal or parameter takes the type.
pub fn coerce(_expr: Expr, _to: Type, _coercion: Coercion) -> Result<Expr> {
    todo!()
}

/// The type that CASE, COALESCE, UNION, VALUES, IN and the like (`construct`, for messages) give these inputs.
pub fn common_type(_construct: &str, _types: &[Type]) -> Result<Type> {
    todo!()
}

/// Picks an overload and coerces the arguments to it. Operators go by their symbols (`+`, `||`, `~~`, `~*`), unary
/// with one argument. SQL's special syntax goes by PostgreSQL's function names (`extract`, `substring`, `btrim`,
/// `timezone`, `like_escape`). `nullif`, `greatest`, `least`, `now` and `current_date` are functions too.
pub fn call(_name: &str, _args: Vec<Expr>) -> Result<Expr> {
    todo!()
}

/// Coerces both sides to one type, in which they compare exactly as PostgreSQL's operator would.
pub fn compare(_op: CompareOp, _left: Expr, _right: Expr) -> Result<Expr> {
    todo!()
}

/// A number as SQL spells it: `integer`, `bigint` or a `Decimal` just wide enough.
pub fn number_literal(_text: &str) -> Result<Expr> {
    todo!()
}

/// Computes constant parts, and simplifies what that makes trivial. A part that would fail is left to fail when run.
pub fn simplify(_expr: Expr, _context: &Context) -> Expr {
    todo!()
}

/// The value of an expression without columns.
pub fn evaluate_constant(_expr: &Expr, _context: &Context) -> Result<Value> {
    todo!()
}

impl Expr {
    /// Whether two evaluations on one row may differ, as `random()` does.
    pub fn is_volatile(&self) -> bool {
        todo!()
    }

    /// Whether some row could make it fail. If not, it may be run on rows that a filter or join would have removed.
    pub fn can_fail(&self) -> bool {
        todo!()
    }

    /// Whether it is sure to be NULL when all the columns for which `is_null` holds are.
    pub fn is_null_when(&self, _is_null: &dyn Fn(ColumnId) -> bool) -> bool {
        todo!()
    }

    /// SQL text, for EXPLAIN.
    pub fn to_sql(&self, _name: &dyn Fn(ColumnId) -> String) -> String {
        todo!()
    }
}

/// An expression made ready for batches whose columns are `input`. `Send + Sync`, so workers share one.
pub struct Evaluator {}

impl Evaluator {
    pub fn new(_expr: &Expr, _input: &[ColumnId], _context: &Context) -> Result<Self> {
        todo!()
    }

    pub fn evaluate(&self, _batch: &Batch) -> Result<ArrayRef> {
        todo!()
    }

    /// The rows for which a boolean expression is true.
    pub fn select(&self, _batch: &Batch) -> Result<BooleanBuffer> {
        todo!()
    }
}

/// How a value is spelled for a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Spells the values of one array as PostgreSQL does.
pub struct ValueWriter {}

impl ValueWriter {
    pub fn new(_array: &ArrayRef, _ty: Type, _format: Format, _context: &Context) -> Result<Self> {
        todo!()
    }

    /// Appends a row's value; or returns false, having appended nothing, if it is NULL.
    pub fn write(&self, _row: usize, _out: &mut Vec<u8>) -> bool {
        todo!()
    }
}

/// Builds an array from values as a client spells them, enforcing the type's length, precision and encoding.
pub struct ValueReader {
    _builder: Box<dyn ArrayBuilder>,
}

impl ValueReader {
    pub fn new(_ty: Type, _format: Format, _context: &Context) -> Result<Self> {
        todo!()
    }

    pub fn push(&mut self, _value: Option<&[u8]>) -> Result<()> {
        todo!()
    }

    /// Takes what was pushed, and starts again.
    pub fn finish(&mut self) -> ArrayRef {
        todo!()
    }
}

/// Checks a value for the `TimeZone` setting, and returns its proper spelling.
pub fn check_time_zone(_name: &str) -> Result<String> {
    todo!()
}
