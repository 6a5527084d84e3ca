//! Drops the windows whose results nothing reads, before their keys are taken for the order of their rows.
//!
//! PostgreSQL drops them too, so the rows keep whatever order they had beneath. It computes every column of a WITH
//! query that it stores, of a function that it calls and of some set operations, and so keeps the windows of those.
//!
//! Invariant: [`crate::rewrite::prune`] would drop each of these windows later, so only the order of rows changes.

use expr::{Column, Expr};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::rewrite::{contains, writes};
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

fn is_unused_subquery(kind: &JoinKind, subquery: &Logical, wanted: &ColumnSet) -> bool {
    let is_unread = match kind {
        JoinKind::Mark { mark, .. } => !wanted.contains(&mark.id),
        JoinKind::Single => wanted.is_disjoint(&ids(&subquery.outputs())),
        _ => false,
    };
    is_unread && !(subquery.is_volatile() || subquery.runs_even_if_unused() || writes(subquery))
}

/// `wanted` may also hold columns that the node does not have.
fn visit(node: &mut Logical, mut wanted: ColumnSet, columns: &Columns) {
    let makes_calls = node.exprs().into_iter().any(must_run);
    let may_be_dropped = is_sorting_window(node) && !makes_calls;
    let is_read = |column: &Column| wanted.contains(&column.id) || columns.always_computed.contains(&column.id);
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
            let computed = exprs.iter().filter(|(column, expr)| is_read(column) || must_run(expr));
            return visit(input, columns_of(computed.map(|(_, expr)| expr)), columns);
        }
        Logical::UnionAll { columns: united, inputs } => {
            for (input, own) in inputs {
                let read = united.iter().zip(own).filter(|(united, _)| is_read(united));
                visit(input, read.map(|(_, own)| own.id).collect(), columns);
            }
            return;
        }
        Logical::Join { kind, left, right, .. } if is_unused_subquery(kind, right, &wanted) && !makes_calls => {
            return visit(left, wanted, columns);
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
