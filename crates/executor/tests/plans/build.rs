//! Shorthand for plans.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use expr::{Column, ColumnId, Expr};
use model::{MotionId, Type, Value};
use plan::logical::Series;
use plan::physical::{Gang, HotKeys, Join, JoinKey, JoinKind, Motion, Node, NodeId, Operator, Routing};

pub type Row = Vec<Value>;

pub fn fresh_id() -> u32 {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    NEXT.fetch_add(1, Relaxed)
}

pub fn column(ty: Type) -> Column {
    Column { id: ColumnId(fresh_id()), ty }
}

pub fn int(value: impl Into<i128>) -> Value {
    Value::Int(value.into())
}

/// The estimate is large, so that every pipeline gets several workers.
pub fn node(operator: Operator, inputs: Vec<Node>, columns: Vec<Column>) -> Node {
    Node { id: NodeId(fresh_id()), operator, inputs, columns, estimated_rows: 1e6 }
}

/// An operator that outputs its input's columns.
pub fn over(input: Node, operator: Operator) -> Node {
    let columns = input.columns.clone();
    node(operator, vec![input], columns)
}

pub fn values(columns: &[Column], rows: &[Row]) -> Node {
    let literals = |row: &Row| row.iter().zip(columns).map(|(v, c)| Expr::Literal(v.clone(), c.ty)).collect();
    let operator = Operator::Values { columns: columns.to_vec(), rows: rows.iter().map(literals).collect() };
    node(operator, Vec::new(), columns.to_vec())
}

pub fn union_all(columns: &[Column], inputs: Vec<Node>) -> Node {
    node(Operator::UnionAll { columns: columns.to_vec() }, inputs, columns.to_vec())
}

pub fn series(start: Expr, stop: Expr, step: Expr, split: bool) -> Node {
    let series = Series { elements: Vec::new(), column: column(start.ty()), start, stop, step };
    let columns = vec![series.column];
    node(Operator::Series { series, split }, vec![values(&[], &[Vec::new()])], columns)
}

/// From 1 to `last`, shared between the segments.
pub fn numbers(last: i64) -> Node {
    series(Expr::bigint(1), Expr::bigint(last), Expr::bigint(1), true)
}

/// Adds a column.
pub fn compute(input: Node, expr: Expr) -> Node {
    let computed = column(expr.ty());
    let columns = [input.columns.clone(), vec![computed]].concat();
    node(Operator::Project(vec![(computed, expr)]), vec![input], columns)
}

pub fn call(name: &str, column: Column, constant: i64) -> Expr {
    expr::call(name, vec![column.into(), Expr::bigint(constant)]).unwrap()
}

pub fn limit(input: Node, offset: u64, limit: u64) -> Node {
    over(input, Operator::Limit { offset, limit: Some(limit) })
}

pub fn motion(input: Node, senders: Gang, routing: Routing) -> Node {
    over(input, Operator::Motion(Motion { id: MotionId(fresh_id() as u16), senders, routing }))
}

pub fn gather(input: Node) -> Node {
    motion(input, Gang::All, Routing::Gather { merge: Vec::new() })
}

pub fn by_keys(keys: &[Column]) -> Routing {
    Routing::Redistribute { keys: keys.iter().map(|&key| key.into()).collect(), hot: HotKeys::None }
}

/// Redistributes by the first column.
pub fn shuffle(input: Node) -> Node {
    let routing = by_keys(&input.columns[..1]);
    motion(input, Gang::All, routing)
}

/// Joins on the first column of each side, and outputs the probe side's columns.
pub fn join_on_first(kind: JoinKind, probe: Node, build: Node) -> Node {
    let key = JoinKey { probe: probe.columns[0].into(), build: build.columns[0].into(), nulls_equal: false };
    let columns = probe.columns.clone();
    let join = Join {
        kind,
        keys: vec![key],
        residual: None,
        runtime_filters: Vec::new(),
        emptiness_exchange: None,
        table_broadcast: None,
    };
    node(Operator::Join(join), vec![probe, build], columns)
}

/// The first column, in ascending order.
pub fn sorted_ints(rows: &[Row]) -> Vec<i128> {
    let mut ints: Vec<_> = rows.iter().map(|row| row[0].as_int().unwrap()).collect();
    ints.sort_unstable();
    ints
}
