//! Rewrites of the logical plan that need no estimates. They are good whatever the data, or else only [offered](offers).
//!
//! Invariant: each pass keeps the plan's rows and its output columns' ids, and every write that it holds. A
//! predicate that a pass invents can neither fail nor be volatile.

mod aggregates;
mod barriers;
mod ctes;
mod dependent_keys;
mod early_limits;
mod equalities;
mod first_elements;
mod implied;
mod listed_rows;
mod offers;
mod outer_joins;
mod prune;
mod pushdown;
mod scales;
mod separate_sets;
mod set_operations;
mod shared_groupings;
mod sum_offsets;
mod sums;
mod union_groups;
mod updates;
mod window_totals;

use expr::{Column, Context, Expr, Hazard};
use model::Rule;
use plan::logical::{Logical, ScanColumn};

pub use aggregates::{
    Combination, bitmap_word, combine, compute_arguments_first, expand_postponed, is_postponed,
    lower as lower_aggregates, may_be_single_stage,
};
pub use barriers::{leakproof_outputs, remove as remove_barriers};
pub use ctes::inline as inline_ctes;
pub use dependent_keys::eliminate as eliminate_dependent_keys;
pub use early_limits::add as add_early_limits;
pub use equalities::reveal as reveal_equalities;
pub use first_elements::shorten_arrays;
pub use listed_rows::{rows_of as listed_rows, unnest_without_arrays, unpivot};
pub use offers::{Offer, Offers};
pub use outer_joins::{full_to_left, strengthen as strengthen_joins};
pub use prune::{prune, prune_with_subqueries};
pub use pushdown::Pushdown;
pub use scales::split as split_scales;
pub use separate_sets::separate as separate_sets;
pub use set_operations::as_joins as set_operations_as_joins;
pub use shared_groupings::merge as merge_groupings;
pub use sum_offsets::factor as factor_sum_offsets;
pub use sums::without_zeros as sums_without_zeros;
pub use union_groups::group_inputs as group_union_inputs;
pub use updates::carry_only_changes;
pub use window_totals::merge as merge_window_totals;

use crate::scalar::{ColumnSet, ids, substitute};
use crate::subquery_joins::is_subquery;

pub fn simplify(node: &mut Logical, context: &Context) {
    node.inputs_mut().into_iter().for_each(|input| simplify(input, context));
    // As in PostgreSQL these are put in first, so that a NULL beside `a / 0` does not hide its error.
    let constants = if let Logical::Project { input, .. } = node { constants_of(input) } else { Vec::new() };
    let passed_on = if constants.is_empty() { ColumnSet::new() } else { ids(&node.outputs()) };
    for expr in node.exprs_mut() {
        // A column that is only passed on stays where it was made, so that a subquery's guard can test it.
        if !constants.is_empty() && expr.as_column().is_none_or(|column| !passed_on.contains(&column.id)) {
            expr.replace(&mut |part| {
                let (_, value) = constants.iter().find(|(column, _)| part.as_column() == Some(*column))?;
                context.rules.try_fire(Rule::ValuesFolding).then(|| value.clone())
            });
        }
        *expr = expr::simplify(std::mem::replace(expr, Expr::TRUE), context);
    }
}

/// The constant columns of a single row of VALUES, seen through projections and the joins of subqueries.
fn constants_of(node: &Logical) -> Vec<(Column, Expr)> {
    let is_constant = |(_, value): &(Column, Expr)| matches!(value, Expr::Literal(..));
    match node {
        Logical::Values { columns, rows } if rows.len() == 1 => {
            columns.iter().copied().zip(rows[0].iter().cloned()).filter(is_constant).collect()
        }
        Logical::Project { input, exprs } => {
            let constants = constants_of(input);
            let outputs = exprs.iter().filter(|(_, expr)| !constants.is_empty() && expr.children().is_empty());
            outputs.map(|(column, expr)| (*column, substitute(expr.clone(), &constants))).filter(is_constant).collect()
        }
        Logical::Join { kind, left, .. } if is_subquery(kind) => constants_of(left),
        _ => Vec::new(),
    }
}

pub fn contains(node: &Logical, test: &impl Fn(&Logical) -> bool) -> bool {
    test(node) || node.inputs().into_iter().any(|input| contains(input, test))
}

/// Whether it only filters and projects stored rows, the same each time, and does not name them to be deleted.
pub fn is_cheap_to_repeat(node: &Logical) -> bool {
    match node {
        Logical::Scan(scan) => scan.columns.iter().all(|(_, source)| *source != ScanColumn::RowId),
        Logical::Barrier { input } | Logical::Filter { input, .. } | Logical::Project { input, .. } => {
            is_cheap_to_repeat(input) && !node.node_risks(&[Hazard::Variation])
        }
        _ => false,
    }
}

/// Whether a copy of a plan can stand anywhere beside it. It must not name rows to be deleted, or read a recursion's round.
pub fn may_read_twice(plan: &Logical) -> bool {
    let is_bound_to_its_place = |node: &Logical| match node {
        Logical::Scan(scan) => scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId),
        _ => matches!(node, Logical::CteScan { .. }),
    };
    plan.is_repeatable() && !contains(plan, &is_bound_to_its_place)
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
