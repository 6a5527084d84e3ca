//! Makes a volatile subquery uncorrelated, if it uses the outer row only in columns of its FROM that nothing reads.
//!
//! PostgreSQL forgets those columns before it asks whether the subquery is correlated, and then computes it once. It runs a
//! LATERAL item for each outer row all the same, but a grouping there keeps its rows, since no value that it uses changes.
//!
//! Invariant: a subquery is changed only if it then uses no outer column at all. Pruning keeps the others correlated.

use expr::Expr;
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::scalar::{ColumnSet, columns_of, ids};
use crate::subquery_joins::is_subquery;

pub fn drop(root: &mut Logical, columns: &Columns) {
    if columns.dropped_if_unread.is_empty() || !root.is_volatile() {
        return;
    }
    root.visit_mut(&mut |node| {
        let Logical::Join { kind, right, .. } = node else { return };
        if !right.is_volatile() || right.free_columns().is_empty() {
            return;
        }
        if *kind == JoinKind::Single || matches!(kind, JoinKind::Inner | JoinKind::Left) && draws_beneath_groups(right)
        {
            let mut trimmed = Logical::clone(right);
            trim(&mut trimmed, ids(&right.outputs()), columns);
            if trimmed.free_columns().is_empty() {
                **right = trimmed;
            }
        }
    });
}

fn draws_beneath_groups(plan: &Logical) -> bool {
    match plan {
        Logical::Aggregate { keys, .. } => !keys.is_empty() && !plan.exprs().into_iter().any(Expr::is_volatile),
        Logical::Project { input, exprs } => !exprs.iter().any(|it| it.1.is_volatile()) && draws_beneath_groups(input),
        _ => false,
    }
}

/// Drops the unread outputs of queries in FROM, and the subqueries that only those read.
fn trim(node: &mut Logical, mut read: ColumnSet, columns: &Columns) {
    let may_go = |id| !read.contains(id) && columns.dropped_if_unread.contains(id);
    match node {
        Logical::Project { input, exprs } => {
            let drawn = drawn_beforehand(input);
            let draws = |expr: &Expr| expr.stays_in_its_list() || !expr.columns().is_disjoint(&drawn);
            exprs.retain(|(column, expr)| {
                read.contains(&column.id) || !columns.dropped_if_unread.contains(&column.id) || draws(expr)
            });
            read.clear();
        }
        Logical::Join { kind: JoinKind::Single, left, right, .. }
            if !right.is_volatile() && right.outputs().iter().all(|it| may_go(&it.id)) =>
        {
            *node = left.take();
            return trim(node, read, columns);
        }
        Logical::Join { kind, right, .. } => {
            read.extend(ids(&right.free_columns()));
            if is_subquery(kind) {
                read.extend(columns_of(node.exprs()));
                return trim(node.inputs_mut().remove(0), read, columns);
            }
        }
        Logical::Aggregate { keys, .. } => read = ids(keys),
        Logical::Filter { .. } | Logical::Sort { .. } | Logical::Limit { .. } => {}
        _ => return,
    }
    read.extend(columns_of(node.exprs()));
    node.inputs_mut().into_iter().for_each(|input| trim(input, read.clone(), columns));
}

/// The columns of the volatile operands and subqueries that the binder may have taken out of the list above these rows.
fn drawn_beforehand(rows: &Logical) -> ColumnSet {
    match rows {
        Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
            let draws = right.is_volatile() || rows.exprs().into_iter().any(Expr::is_volatile);
            let own = if draws { &ids(&rows.outputs()) - &ids(&left.outputs()) } else { ColumnSet::new() };
            &own | &drawn_beforehand(left)
        }
        Logical::Project { input, exprs } => {
            let own = exprs.iter().filter(|(_, expr)| expr.is_volatile()).map(|(column, _)| column.id);
            own.chain(drawn_beforehand(input)).collect()
        }
        _ => ColumnSet::new(),
    }
}
