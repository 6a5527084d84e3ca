//! Keeps a volatile subquery correlated, if it mentions an outer column anywhere.
//!
//! A mention may be in a column that nothing reads, in a branch that is folded away, or in an inner subquery that is
//! postponed. So each gets an *anchor*: a projection of the outer column, which pruning keeps in a volatile subquery.

use expr::{Column, Expr};
use plan::Columns;
use plan::logical::Logical;

use crate::scalar::{columns_of, ids};
use crate::subquery_joins::is_subquery;

pub fn anchor_outer_columns(root: &mut Logical, columns: &mut Columns) {
    if root.is_volatile() {
        visit(root, &[], columns);
    }
}

/// `outer` are the columns that the innermost volatile subquery around the node takes from outside.
fn visit(node: &mut Logical, outer: &[Column], columns: &mut Columns) {
    let mut mentioned = columns_of(node.exprs());
    match node {
        Logical::Join { kind, left, right, .. } => {
            let mut free = right.free_columns();
            let is_dependent = is_subquery(kind) || !ids(&free).is_disjoint(&ids(&left.outputs()));
            if is_dependent {
                mentioned.extend(ids(&free));
            }
            if !right.is_volatile() {
                free.clear();
            }
            visit(left, outer, columns);
            visit(right, if is_dependent { &free } else { outer }, columns);
        }
        _ => node.inputs_mut().into_iter().for_each(|input| visit(input, outer, columns)),
    }
    let mentioned = outer.iter().filter(|column| mentioned.contains(&column.id));
    add(node, mentioned.map(|column| (columns.add_like(*column), (*column).into())).collect());
}

/// No node may come between a subquery's join and the expression that guards it.
fn add(node: &mut Logical, anchors: Vec<(Column, Expr)>) {
    match node {
        _ if anchors.is_empty() => {}
        Logical::Join { kind, left, .. } if is_subquery(kind) => add(left, anchors),
        Logical::Project { exprs, .. } => exprs.extend(anchors),
        _ => *node = node.take().extend(anchors),
    }
}
