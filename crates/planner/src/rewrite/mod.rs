//! Rewrites of the logical plan that are good whatever the data, and so need no estimates.
//!
//! Invariant: each pass keeps the plan's rows and its output columns' ids, and every write that it holds. A
//! predicate that a pass invents can neither fail nor be volatile.

mod aggregates;
mod ctes;
mod implied;
mod outer_joins;
mod prune;
mod pushdown;
mod sums;

use expr::{Context, Expr};
use plan::Columns;
use plan::logical::{Logical, ScanColumn};

pub use aggregates::{Combination, combine};
pub use prune::prune;
pub use pushdown::Pushdown;

use crate::scalar::ColumnSet;

pub fn rewrite(root: Logical, outputs: &ColumnSet, columns: &mut Columns, context: &Context) -> Logical {
    let rules = &context.rules;
    let mut root = sums::without_zeros(root, columns, rules);
    simplify(&mut root, context);
    let root = aggregates::lower(root, columns, rules);
    let mut root = ctes::inline(root, columns, rules);
    outer_joins::strengthen(&mut root, Vec::new(), rules);
    let mut root = Pushdown { context, has_subqueries: false }.normalise(root);
    prune(&mut root, outputs.clone(), rules);
    root
}

pub fn simplify(node: &mut Logical, context: &Context) {
    for expr in node.exprs_mut() {
        *expr = expr::simplify(std::mem::replace(expr, Expr::TRUE), context);
    }
    node.inputs_mut().into_iter().for_each(|input| simplify(input, context));
}

pub fn contains(node: &Logical, test: &impl Fn(&Logical) -> bool) -> bool {
    test(node) || node.inputs().into_iter().any(|input| contains(input, test))
}

/// Whether it only filters and projects stored rows, the same each time, and does not name them to be deleted.
pub fn is_cheap_to_repeat(node: &Logical) -> bool {
    match node {
        Logical::Scan(scan) => scan.columns.iter().all(|(_, source)| *source != ScanColumn::RowId),
        Logical::Filter { input, .. } | Logical::Project { input, .. } => {
            is_cheap_to_repeat(input) && !node.exprs().into_iter().any(Expr::is_volatile)
        }
        _ => false,
    }
}

/// Whether the subtree must run even if nobody wants its rows.
pub fn writes(node: &Logical) -> bool {
    contains(node, &Logical::writes)
}

fn map_inputs(mut node: Logical, mut transform: impl FnMut(Logical) -> Logical) -> Logical {
    for input in node.inputs_mut() {
        *input = transform(input.take());
    }
    node
}
