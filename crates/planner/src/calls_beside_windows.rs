//! Says whether an outer condition is tested before or after the calls of a select list that has windows too.
//!
//! PostgreSQL takes a condition into such a query only if it reads nothing but keys by which all the windows partition,
//! or if it bounds a rank or a count. Any other waits until the whole list has been computed.

use expr::{AggregateFunction, CompareOp, Expr};
use plan::logical::Logical;
use plan::{Columns, Window, WindowFunction};

use crate::condition::Condition;
use crate::scalar::{ColumnSet, ids, uncast};
use crate::subquery_joins::is_subquery;

pub enum Turn {
    Before,
    /// The `bound` follows from the condition, and is tested before.
    After {
        bound: Option<Box<Condition>>,
    },
}

/// The calls are made for `rows`, whose columns the condition reads.
pub fn turn_of(condition: &Condition, rows: &Logical, columns: &Columns) -> Turn {
    if columns.windows_beside_calls.is_empty() {
        return Turn::Before;
    }
    let mut windows = Vec::new();
    let mut row = ColumnSet::new();
    let mut lowered = condition.clone();
    let mut node = rows;
    loop {
        node = match node {
            Logical::Window { input, window } => {
                if window.calls.iter().any(|(result, _)| columns.windows_beside_calls.contains(&result.id)) {
                    windows.push(window);
                    row.extend(ids(&node.outputs()));
                }
                input
            }
            // The windows beneath these calls are another query's.
            _ if node.exprs().into_iter().any(Expr::runs_even_if_unused) => break,
            Logical::Project { input, exprs } if windows.is_empty() => {
                let Some(beneath) = lowered.clone().beneath(exprs) else { break };
                lowered = beneath;
                input
            }
            Logical::Join { kind, left, .. } if is_subquery(kind) => left,
            Logical::Project { input, .. }
            | Logical::Filter { input, .. }
            | Logical::Sort { input, .. }
            | Logical::Series { input, .. } => input,
            _ => break,
        };
    }
    if windows.iter().all(|window| reads_only_keys(lowered.clone(), window, &row)) {
        return Turn::Before;
    }
    match bound_on_result(&lowered.test, &windows, &row) {
        Some((WindowFunction::Aggregate(it), _, _)) if it.function == AggregateFunction::Count => Turn::Before,
        Some((function, CompareOp::Lt | CompareOp::LtEq, _)) if is_rank(function) => Turn::Before,
        Some((function, CompareOp::Eq, at_most)) if is_rank(function) => {
            let mut bound = condition.clone();
            let Expr::Compare(op, ..) = &mut bound.test else { return Turn::After { bound: None } };
            *op = at_most;
            Turn::After { bound: Some(Box::new(bound)) }
        }
        _ => Turn::After { bound: common_part(condition, rows, columns).map(Box::new) },
    }
}

/// Of the conjuncts that all the alternatives of an OR have, those that come first. PostgreSQL takes them out of it.
fn common_part(condition: &Condition, rows: &Logical, columns: &Columns) -> Option<Condition> {
    let Expr::Or(alternatives) = &condition.test else { return None };
    let mut alternatives = alternatives.iter().map(|it| it.clone().into_conjuncts());
    let mut common = alternatives.next()?;
    alternatives.for_each(|own| common.retain(|it| own.contains(it)));
    let with_test = |test| Condition { test, ..condition.clone() };
    common.retain(|it| matches!(turn_of(&with_test(it.clone()), rows, columns), Turn::Before));
    (!common.is_empty()).then(|| with_test(Expr::all(common)))
}

fn reads_only_keys(mut condition: Condition, window: &Window, row: &ColumnSet) -> bool {
    let is_key = |part: &Expr| window.partition_by.contains(&expr::key_of(part.clone()));
    let mut hide_keys = |part: &Expr| is_key(part).then(|| Expr::null(part.ty()));
    condition.test.replace(&mut hide_keys);
    let subqueries = &mut condition.subqueries;
    subqueries.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|it| it.replace(&mut hide_keys)));
    condition.columns().is_disjoint(row)
}

/// The function whose result the test compares with a constant, how it does, and the operator that would say "at most" there.
fn bound_on_result<'a>(
    test: &Expr,
    windows: &[&'a Window],
    row: &ColumnSet,
) -> Option<(&'a WindowFunction, CompareOp, CompareOp)> {
    let Expr::Compare(op, left, right) = test else { return None };
    let sides = [(left, right, *op, CompareOp::LtEq), (right, left, op.mirrored(), CompareOp::GtEq)];
    sides.into_iter().find_map(|(subject, constant, op, at_most)| {
        let subject = uncast(subject).as_column().filter(|_| constant.columns().is_disjoint(row))?;
        let (_, call) = windows.iter().flat_map(|window| &window.calls).find(|(result, _)| *result == subject)?;
        Some((&call.function, op, at_most))
    })
}

fn is_rank(function: &WindowFunction) -> bool {
    matches!(function, WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank)
}
