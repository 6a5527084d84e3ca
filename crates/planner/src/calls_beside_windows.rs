//! Says whether an outer condition is tested before or after the calls of a select list that has windows too.
//!
//! PostgreSQL takes a condition into such a query only if it reads nothing but keys by which all the windows partition,
//! or if it bounds a rank or a count. Any other waits until the whole list has been computed.
//!
//! Such a bound is a *run condition*: it ends a partition at the first row that fails it. Unless a sort comes between,
//! the last window computes the list, and has by then made that row's calls. If more partitions may follow, it also
//! computes the list for the rows that it has read ahead.

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, SortKey};
use model::{Type, Value};
use plan::logical::Logical;
use plan::{Columns, Frame, FrameBound, FrameUnits, Window, WindowCall, WindowFunction};

use crate::condition::{Condition, results_of};
use crate::scalar::{ColumnSet, as_bound, ids, substitute};
use crate::subquery_joins::is_subquery;

pub enum Turn {
    Before,
    /// Whatever is in here follows from the condition.
    After {
        before: Vec<Condition>,
        stops: Vec<RunCondition>,
    },
}

const AFTER_ALL: Turn = Turn::After { before: Vec::new(), stops: Vec::new() };

pub struct RunCondition {
    /// In the columns of the window that makes `result`.
    pub bound: Condition,
    result: Column,
    /// Whether the list is also computed for the peers of the row that fails, and for the row that showed where they end.
    reads_peers: bool,
}

/// What lies between a list's windows and its calls.
struct Way<'a> {
    /// The last comes first.
    windows: Vec<&'a Window>,
    /// The columns that they output.
    row: ColumnSet,
    /// The condition, in those columns.
    lowered: Condition,
    /// Likewise, the keys of ORDER BY.
    order: Vec<SortKey>,
    /// Whether it is certain that the last window does not compute the list.
    is_apart: bool,
}

impl<'a> Way<'a> {
    fn down_from(mut node: &'a Logical, condition: &Condition, columns: &Columns) -> Self {
        let lowered = condition.clone();
        let mut way = Way { windows: Vec::new(), row: ColumnSet::new(), lowered, order: Vec::new(), is_apart: false };
        loop {
            let is_above = way.windows.is_empty();
            node = match node {
                Logical::Window { input, window } => {
                    if window.calls.iter().any(|(result, _)| columns.windows_beside_calls.contains(&result.id)) {
                        way.windows.push(window);
                        way.row.extend(ids(&node.outputs()));
                    }
                    input
                }
                // The windows beneath these calls are another query's.
                _ if node.exprs().into_iter().any(Expr::runs_even_if_unused) => return way,
                Logical::Project { input, exprs } if is_above => {
                    let Some(beneath) = way.lowered.clone().beneath(exprs) else { return way };
                    way.lowered = beneath;
                    way.order.iter_mut().for_each(|key| key.expr = substitute(key.expr.clone(), exprs));
                    input
                }
                Logical::Sort { input, keys } if is_above => {
                    way.order.clone_from(keys);
                    input
                }
                Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
                    way.is_apart |= way.lowered.reads(&results_of(kind, right));
                    left
                }
                Logical::Filter { input, .. } | Logical::Series { input, .. } => {
                    way.is_apart |= is_above;
                    input
                }
                Logical::Project { input, .. } | Logical::Sort { input, .. } => input,
                _ => return way,
            };
        }
    }

    /// The last window that is `read`, with the calls that PostgreSQL computes in the same step, if it makes the calls too.
    fn caller(&self, read: &ColumnSet) -> Option<(&'a Window, Vec<&'a (Column, WindowCall)>)> {
        let is_read = |call: &&(Column, WindowCall)| read.contains(&call.0.id);
        let last = *self.windows.iter().find(|window| window.calls.iter().any(|call| is_read(&call)))?;
        let is_sorted = self
            .windows
            .iter()
            .map(|it| keys_of(it))
            .any(|it| it.starts_with(&keys_of(last)) && it.starts_with(&self.order));
        let mut frames = Vec::new();
        for (_, call) in last.calls.iter().filter(is_read) {
            if !frames.contains(&&call.frame) {
                frames.push(&call.frame);
            }
        }
        let calls = last.calls.iter().filter(is_read).filter(|(_, call)| frames.last() == Some(&&call.frame));
        (is_sorted && !self.is_apart).then(|| (last, calls.collect()))
    }
}

/// The calls are made for `rows`, whose columns the condition reads. Of the windows' results, the statement uses those
/// that are `read`.
pub fn turn_of(condition: &Condition, rows: &Logical, columns: &Columns, read: &ColumnSet) -> Turn {
    if columns.windows_beside_calls.is_empty() {
        return Turn::Before;
    }
    let way = Way::down_from(rows, condition, columns);
    if way.windows.iter().all(|window| reads_only_keys(way.lowered.clone(), window, &way.row)) {
        return Turn::Before;
    }
    let Some((result, op)) = run_condition(&way) else { return turn_of_common_part(condition, rows, columns, read) };
    let with_op = |condition: &Condition| {
        let mut bound = condition.clone();
        if let Expr::Compare(written, ..) = &mut bound.test {
            *written = op;
        }
        bound
    };
    let Some((window, calls)) = way.caller(read) else {
        let bound = with_op(condition);
        let is_whole = bound == *condition && matches!(way.lowered.test, Expr::Compare(written, ..) if written == op);
        return if is_whole { Turn::Before } else { Turn::After { before: vec![bound], stops: Vec::new() } };
    };
    // An earlier window passes on all its rows. The last computes the list for all that it has read ahead.
    let Some((_, WindowCall { frame, .. })) = calls.iter().find(|(own, _)| *own == result) else { return AFTER_ALL };
    let goes_on = !window.partition_by.is_empty();
    if goes_on && calls.iter().any(|(_, call)| reads_partition(window, call)) {
        return AFTER_ALL;
    }
    let reads_peers = goes_on
        && !window.order_by.is_empty()
        && frame.units != FrameUnits::Rows
        && frame.end == FrameBound::CurrentRow;
    Turn::After { before: Vec::new(), stops: vec![RunCondition { bound: with_op(&way.lowered), result, reads_peers }] }
}

/// PostgreSQL takes the conjuncts that all the alternatives of an OR have out of it.
fn turn_of_common_part(condition: &Condition, rows: &Logical, columns: &Columns, read: &ColumnSet) -> Turn {
    let Expr::Or(alternatives) = &condition.test else { return AFTER_ALL };
    let mut alternatives = alternatives.iter().map(|it| it.clone().into_conjuncts());
    let mut common = alternatives.next().unwrap_or_default();
    alternatives.for_each(|own| common.retain(|it| own.contains(it)));
    let mut before = Vec::new();
    let mut stops = Vec::new();
    for part in common.into_iter().map(|test| Condition { test, ..condition.clone() }) {
        match turn_of(&part, rows, columns, read) {
            Turn::Before => before.push(part),
            Turn::After { before: own_before, stops: own_stops } => {
                before.extend(own_before);
                stops.extend(own_stops);
            }
        }
    }
    Turn::After { before, stops }
}

fn reads_only_keys(mut condition: Condition, window: &Window, row: &ColumnSet) -> bool {
    let is_key = |part: &Expr| window.partition_by.contains(&expr::key_of(part.clone()));
    let mut hide_keys = |part: &Expr| is_key(part).then(|| Expr::null(part.ty()));
    condition.test.replace(&mut hide_keys);
    let subqueries = &mut condition.subqueries;
    subqueries.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|it| it.replace(&mut hide_keys)));
    condition.columns().is_disjoint(row)
}

/// The result that the test compares with a constant, and the operator with which it fails for good once it has failed.
/// PostgreSQL does not look through a cast of the result.
fn run_condition(way: &Way) -> Option<(Column, CompareOp)> {
    use CompareOp::{Eq, Gt, GtEq, Lt, LtEq};
    let Expr::Compare(op, left, right) = &way.lowered.test else { return None };
    [(left, right, false), (right, left, true)].into_iter().find_map(|(subject, constant, is_mirrored)| {
        let mirror = |op: CompareOp| if is_mirrored { op.mirrored() } else { op };
        let subject = subject.as_column().filter(|_| constant.columns().is_disjoint(&way.row))?;
        let (never_falls, never_rises) = way.windows.iter().find_map(|window| {
            window.calls.iter().find(|(result, _)| *result == subject).map(|(_, call)| course_of(window, call))
        })?;
        let lasting = match (mirror(*op), never_falls, never_rises) {
            (op @ (Lt | LtEq), true, _) | (op @ (Gt | GtEq), _, true) | (op @ Eq, true, true) => op,
            (Eq, true, false) => LtEq,
            (Eq, false, true) => GtEq,
            _ => return None,
        };
        Some((subject, mirror(lasting)))
    })
}

/// Whether PostgreSQL knows that the result never falls within a partition, and that it never rises.
fn course_of(window: &Window, WindowCall { function, frame }: &WindowCall) -> (bool, bool) {
    match function {
        WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => (true, false),
        WindowFunction::Aggregate(it) if it.function == AggregateFunction::Count => {
            let are_all_peers = window.order_by.is_empty();
            (are_all_peers || frame.start == FrameBound::Unbounded, are_all_peers || frame.end == FrameBound::Unbounded)
        }
        _ => (false, false),
    }
}

/// Whether it needs a partition's last row to compute its first.
fn reads_partition(window: &Window, WindowCall { function, frame }: &WindowCall) -> bool {
    use WindowFunction::*;
    match function {
        PercentRank | CumeDist | Ntile(_) => true,
        LastValue(_) | Aggregate(_) => {
            frame.end == FrameBound::Unbounded || window.order_by.is_empty() && frame.units != FrameUnits::Rows
        }
        RowNumber | Rank | DenseRank | Lag { .. } | Lead { .. } | FirstValue(_) | NthValue(..) => false,
    }
}

fn ascending(expr: Expr) -> SortKey {
    SortKey { expr, descending: false, nulls_first: false }
}

/// Those by which PostgreSQL sorts the rows for it.
pub fn keys_of(window: &Window) -> Vec<SortKey> {
    let directed = |key: &Expr| window.order_by.iter().find(|it| it.expr == *key).cloned();
    let partitions = window.partition_by.iter().map(|key| directed(key).unwrap_or_else(|| ascending(key.clone())));
    partitions.chain(window.order_by.iter().filter(|key| !window.partition_by.contains(&key.expr)).cloned()).collect()
}

impl RunCondition {
    /// Keeps the rows for which PostgreSQL computes the list.
    pub fn apply(self, mut rows: &mut Logical, columns: &mut Columns) {
        let makes_result = |window: &Window| window.calls.iter().any(|(result, _)| *result == self.result);
        while !matches!(rows, Logical::Window { window, .. } if makes_result(window)) {
            rows = rows.inputs_mut().swap_remove(0);
        }
        let Logical::Window { window, .. } = rows else { unreachable!("the loop has ended at one") };
        let mut window = window.clone();
        let is_number = window.calls.iter().any(|it| it.0 == self.result && it.1.function == WindowFunction::RowNumber);
        // This is still a bound by which a top-N can drop rows early. Keys that are drawn are taken to have no ties.
        if is_number
            && (!self.reads_peers || window.has_volatile_keys())
            && let Some((_, op, Value::Int(bound))) = as_bound(&self.bound.test)
        {
            let first_failing = (bound + i128::from(op == CompareOp::LtEq)).max(1);
            let last = (first_failing + i128::from(self.reads_peers)).try_into().unwrap_or(i64::MAX);
            *rows = rows.take().filter(is_at_most(self.result, last));
            return;
        }
        let test = self.bound.join_to(rows, columns);
        // Its keys cannot be computed again.
        if window.has_volatile_keys() {
            *rows = rows.take().filter(test);
            return;
        }
        if is_number && window.order_by.is_empty() {
            window.order_by.push(ascending(self.result.into()));
        }
        let mut add = |name, ty, function, frame| {
            let result = columns.add(name, ty);
            let window = Window { calls: vec![(result, WindowCall { function, frame })], ..window.clone() };
            *rows = Logical::Window { input: Box::new(rows.take()), window };
            result
        };
        let mut reads_next = test.clone();
        if self.reads_peers {
            let fails = Expr::Not(Box::new(Expr::Coalesce(vec![test.clone(), Expr::FALSE])));
            let count = WindowFunction::Aggregate(Aggregate { filter: Some(fails), ..Aggregate::count_rows() });
            let before_peers = Frame { units: FrameUnits::Groups, end: FrameBound::Offset(-1), ..Frame::default() };
            reads_next = is_at_most(add("failed", Type::Int8, count, before_peers), 0);
        }
        let offset = Expr::Literal(Value::Int(1), Type::Int4);
        let lag = WindowFunction::Lag { value: reads_next, offset, default: Expr::TRUE };
        let is_read = add("is_read", Type::Bool, lag, Frame::default());
        *rows = rows.take().filter(Expr::Or(vec![is_read.into(), test]));
    }
}

fn is_at_most(count: Column, most: i64) -> Expr {
    Expr::Compare(CompareOp::LtEq, Box::new(count.into()), Box::new(Expr::bigint(most)))
}
