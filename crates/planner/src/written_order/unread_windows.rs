//! Drops the windows whose results nothing reads, before their keys are taken for the order of their rows.
//!
//! PostgreSQL drops them too, so the rows keep whatever order they had beneath. It computes every column of a WITH
//! query that it stores, of a function that it calls and of some set operations, and so keeps the windows of those.
//!
//! Invariant: [`crate::rewrite::prune`] would drop each of these windows later, or other readers keep it in a copy of
//! their own, so only the order of rows changes.

use expr::{Column, Expr};
use model::{Type, Value};
use plan::Columns;
use plan::logical::{CteId, JoinKind, Logical};

use crate::rewrite::{contains, writes};
use crate::scalar::{ColumnSet, ids};

pub fn drop_unread_windows(root: &mut Logical, wanted: &ColumnSet, columns: &mut Columns) {
    if contains(root, &is_sorting_window) {
        visit(root, wanted.clone(), columns, &mut ColumnSet::new());
    }
}

fn is_sorting_window(node: &Logical) -> bool {
    matches!(node, Logical::Window { window, .. } if !(window.partition_by.is_empty() && window.order_by.is_empty()))
}

fn must_run(expr: &Expr) -> bool {
    expr.is_volatile() || expr.runs_even_if_unused()
}

/// The columns outside the branches that constants rule out.
fn read_by<'a>(exprs: impl IntoIterator<Item = &'a Expr>, columns: &Columns) -> ColumnSet {
    let of_one = |expr: &Expr| if must_run(expr) { expr.columns() } else { live_columns(expr, columns) };
    exprs.into_iter().flat_map(of_one).collect()
}

fn live_columns(expr: &Expr, columns: &Columns) -> ColumnSet {
    let constant = |expr: &Expr| constant(expr, columns);
    let is = |expr: &Expr, truth| constant(expr) == Some(Value::Bool(truth));
    let live: Vec<&Expr> = match expr {
        Expr::Column(_) => return expr.columns(),
        Expr::And(operands) if operands.iter().any(|it| is(it, false)) => Vec::new(),
        Expr::Or(operands) if operands.iter().any(|it| is(it, true)) => Vec::new(),
        Expr::Coalesce(operands) => {
            operands.iter().take_while(|it| constant(it).is_none_or(|value| value == Value::Null)).collect()
        }
        Expr::Case { branches, otherwise } => {
            let mut live = Vec::new();
            let taken = branches.iter().find(|(condition, result)| {
                let value = constant(condition);
                live.extend(value.is_none().then_some([condition, result]).into_iter().flatten());
                value == Some(Value::Bool(true))
            });
            live.push(taken.map_or(&**otherwise, |(_, result)| result));
            live
        }
        _ => expr.children().into_iter().collect(),
    };
    live.into_iter().flat_map(|part| live_columns(part, columns)).collect()
}

/// The value of a test of numbers, texts and truth values, which depends on no setting. PostgreSQL computes it while it plans.
fn constant(expr: &Expr, columns: &Columns) -> Option<Value> {
    let has = |operands: &[Expr], truth| operands.iter().any(|it| constant(it, columns) == Some(Value::Bool(truth)));
    match expr {
        _ if is_plain(expr, columns) => expr.tried_value(),
        Expr::And(operands) => has(operands, false).then_some(Value::Bool(false)),
        Expr::Or(operands) => has(operands, true).then_some(Value::Bool(true)),
        Expr::Not(operand) if let Some(Value::Bool(holds)) = constant(operand, columns) => Some(Value::Bool(!holds)),
        _ => None,
    }
}

fn is_plain(expr: &Expr, columns: &Columns) -> bool {
    use Expr::*;
    let has_plain_type = match expr.ty() {
        Type::Bool => matches!(expr, Literal(..)) || !columns.stable_values.contains(expr),
        // A text of the session's looks like any other, and may have been cast or passed to a function since.
        ty => ty.is_exact_number() || ty.is_string() && columns.stable_values.is_empty(),
    };
    matches!(expr, Literal(..) | Cast { .. } | Compare(..) | InList(..) | IsNull(_) | Not(_) | And(_) | Or(_))
        && has_plain_type
        && expr.children().into_iter().all(|part| is_plain(part, columns))
}

/// Gives a copy of a NOT MATERIALIZED query to each scan that reads none of its windows. Those that read some must share
/// it, since two copies could number ties differently.
fn copy_for_plain_readers(
    cte: CteId,
    definition: &Logical,
    body: &mut Logical,
    columns: &mut Columns,
    scanned: &mut ColumnSet,
) {
    body.visit_mut(&mut |scan| {
        let Logical::CteScan { cte: read, columns: names } = scan else { return };
        if *read != cte {
            return;
        }
        let wanted = names.iter().filter(|(own, _)| scanned.contains(&own.id)).map(|(_, shared)| *shared).collect();
        let mut copy = definition.clone();
        visit(&mut copy, wanted, columns, scanned);
        if copy.is_repeatable() {
            let (copy, renamed) = copy.duplicate(columns);
            *scan = copy.project(names.iter().map(|(own, shared)| (*own, renamed[shared].into())).collect());
        }
    });
}

fn is_unused_subquery(kind: &JoinKind, subquery: &Logical, wanted: &ColumnSet) -> bool {
    let is_unread = match kind {
        JoinKind::Mark { mark, .. } => !wanted.contains(&mark.id),
        JoinKind::Single => wanted.is_disjoint(&ids(&subquery.outputs())),
        _ => false,
    };
    is_unread && !(subquery.is_volatile() || subquery.runs_even_if_unused() || writes(subquery))
}

/// `wanted` may also hold columns that the node does not have. `scanned` gathers those that are read of WITH queries,
/// under the names of both the scans and the definitions.
fn visit(node: &mut Logical, mut wanted: ColumnSet, columns: &mut Columns, scanned: &mut ColumnSet) {
    let makes_calls = node.exprs().into_iter().any(must_run);
    let may_be_dropped = is_sorting_window(node) && !makes_calls;
    let is_read = |column: &Column| wanted.contains(&column.id) || columns.always_computed.contains(&column.id);
    match node {
        Logical::Window { input, window }
            if may_be_dropped
                && window.unconditional_results().is_empty()
                && window.calls.iter().all(|(result, _)| !wanted.contains(&result.id)) =>
        {
            visit(input, wanted, columns, scanned);
            let nulls = window.calls.iter().map(|(result, _)| (*result, Expr::null(result.ty))).collect();
            *node = input.take().extend(nulls);
            return;
        }
        Logical::Project { input, exprs } => {
            let computed = exprs.iter().filter(|(column, expr)| is_read(column) || must_run(expr));
            let read = read_by(computed.map(|(_, expr)| expr), columns);
            return visit(input, read, columns, scanned);
        }
        Logical::UnionAll { columns: united, inputs } => {
            let are_read: Vec<_> = united.iter().map(is_read).collect();
            for (input, own) in inputs {
                let read = own.iter().zip(&are_read).filter(|(_, is_read)| **is_read);
                visit(input, read.map(|(own, _)| own.id).collect(), columns, scanned);
            }
            return;
        }
        Logical::Join { kind, left, right, .. } if is_unused_subquery(kind, right, &wanted) && !makes_calls => {
            right.visit(&mut |node| {
                if let Logical::CteScan { columns: names, .. } = node {
                    scanned.extend(names.iter().flat_map(|(own, shared)| [own.id, *shared]));
                }
            });
            return visit(left, wanted, columns, scanned);
        }
        Logical::CteScan { columns: names, .. } => {
            scanned.extend(names.iter().filter(|(own, _)| is_read(own)).flat_map(|(own, shared)| [own.id, *shared]));
        }
        Logical::With { cte, definition, body } => {
            visit(body, wanted, columns, scanned);
            let mut computed = ids(&definition.outputs());
            computed.retain(|id| !columns.merged_ctes.contains(cte) || scanned.contains(id));
            visit(definition, computed, columns, scanned);
            // Copies of copies would multiply at each level.
            let is_flat = !contains(definition, &|it| matches!(it, Logical::With { .. } | Logical::CteScan { .. }));
            if columns.merged_ctes.contains(cte) && is_flat && contains(definition, &is_sorting_window) {
                copy_for_plain_readers(*cte, definition, body, columns, scanned);
            }
            return;
        }
        Logical::Aggregate { keys, .. } => wanted = ids(keys),
        Logical::Join { right, .. } => wanted.extend(ids(&right.free_columns())),
        Logical::Sort { keys, .. } if !keys.is_empty() => {}
        Logical::Filter { .. }
        | Logical::Barrier { .. }
        | Logical::Limit { .. }
        | Logical::Series { .. }
        | Logical::Window { .. } => {}
        _ => node.inputs().into_iter().for_each(|input| wanted.extend(ids(&input.outputs()))),
    }
    wanted.extend(read_by(node.exprs(), columns));
    node.inputs_mut().into_iter().for_each(|input| visit(input, wanted.clone(), columns, scanned));
}
