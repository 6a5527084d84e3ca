//! Drops the windows whose results nothing reads, before their keys are taken for the order of their rows.
//!
//! PostgreSQL drops them too, so the rows keep whatever order they had beneath. It computes every column of a WITH
//! query that it stores and of a function that it calls, and so keeps the windows of those.
//!
//! Invariant: [`crate::rewrite::prune`] would drop each of these windows later, so only the order of rows changes.

use expr::Expr;
use plan::Columns;
use plan::logical::Logical;

use crate::rewrite::contains;
use crate::scalar::{ColumnSet, columns_of, ids};

pub fn drop_unread_windows(root: &mut Logical, wanted: &ColumnSet, columns: &Columns) {
    if contains(root, &is_sorting_window) {
        visit(root, wanted.clone(), columns);
    }
}

fn is_sorting_window(node: &Logical) -> bool {
    matches!(node, Logical::Window { window, .. } if !(window.partition_by.is_empty() && window.order_by.is_empty()))
}

fn must_run(expr: &Expr) -> bool {
    expr.is_volatile() || expr.runs_even_if_unused()
}

/// `wanted` may also hold columns that the node does not have.
fn visit(node: &mut Logical, mut wanted: ColumnSet, columns: &Columns) {
    let may_be_dropped = is_sorting_window(node) && !node.exprs().into_iter().any(must_run);
    match node {
        Logical::Window { input, window }
            if may_be_dropped
                && window.unconditional_results().is_empty()
                && window.calls.iter().all(|(result, _)| !wanted.contains(&result.id)) =>
        {
            visit(input, wanted, columns);
            let nulls = window.calls.iter().map(|(result, _)| (*result, Expr::null(result.ty))).collect();
            *node = input.take().extend(nulls);
            return;
        }
        Logical::Project { input, exprs } => {
            let is_read = |id| wanted.contains(&id) || columns.function_results.contains(&id);
            let computed = exprs.iter().filter(|(column, expr)| is_read(column.id) || must_run(expr));
            return visit(input, columns_of(computed.map(|(_, expr)| expr)), columns);
        }
        Logical::With { definition, body, .. } => {
            visit(body, wanted, columns);
            let all = ids(&definition.outputs());
            return visit(definition, all, columns);
        }
        Logical::Aggregate { keys, .. } => wanted = ids(keys),
        Logical::Join { right, .. } => wanted.extend(ids(&right.free_columns())),
        Logical::Sort { keys, .. } if !keys.is_empty() => {}
        Logical::Filter { .. } | Logical::Limit { .. } | Logical::Series { .. } | Logical::Window { .. } => {}
        _ => node.inputs().into_iter().for_each(|input| wanted.extend(ids(&input.outputs()))),
    }
    wanted.extend(columns_of(node.exprs()));
    node.inputs_mut().into_iter().for_each(|input| visit(input, wanted.clone(), columns));
}
