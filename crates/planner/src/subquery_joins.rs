//! Recognises the joins that stand for subqueries.

use std::collections::HashSet;

use expr::{Column, Expr};
use plan::logical::{JoinKind, Logical};

/// Whether a join passes all of its left rows or none, as an uncorrelated EXISTS does too.
pub fn is_gate(kind: &JoinKind, condition: &Expr) -> bool {
    *kind == JoinKind::Semi && *condition == Expr::TRUE
}

/// Whether a join is one that the binder makes for a subquery in an expression. Its condition is then its guard.
pub fn is_subquery(kind: &JoinKind) -> bool {
    matches!(kind, JoinKind::Single | JoinKind::Mark { .. })
}

/// Whether a node joins in a subquery of an expression, or a LATERAL item.
pub fn joins_subquery(node: &Logical) -> bool {
    let Logical::Join { kind, left, right, .. } = node else { return false };
    is_subquery(kind) || !correlated_columns(left, right).is_empty()
}

/// The columns of a join's left side that its right side uses.
pub fn correlated_columns(left: &Logical, right: &Logical) -> Vec<Column> {
    let mut free = right.free_columns();
    if !free.is_empty() {
        let outputs: HashSet<_> = left.outputs().into_iter().collect();
        free.retain(|column| outputs.contains(column));
    }
    free
}
