//! Joins a dimension to its own dimensions before it meets the facts.
//!
//! `f LEFT JOIN a ON .. LEFT JOIN b ON b.k = a.k` has the rows of `f LEFT JOIN (a LEFT JOIN b ON b.k = a.k) ON ..`, provided
//! that the second condition cannot hold where `a` is all NULL. The [search](super::search) cannot find that order, since the right
//! side of a left join is one relation to it. So it is chosen beforehand, where `a` clearly has fewer rows than `f`.

use expr::Expr;
use model::Rule;
use plan::logical::{JoinKind, Logical};

use super::rough_size::rough_size;
use crate::place::{Planner, is_join_tree, is_movable};
use crate::scalar::{ColumnSet, ids, rejects_nulls};

/// The estimates here are rough, so the facts must have this many rows for each of the dimension's.
const MIN_ROWS_PER_MATCH: f64 = 4.0;
/// With fewer facts than this there is nothing to gain.
const MIN_ROWS: f64 = 10_000.0;

pub fn reassociate(tree: &mut Logical, planner: &Planner) {
    if !is_join_tree(tree) || !planner.rules().is_enabled(Rule::OuterJoinReassociation) {
        return;
    }
    tree.inputs_mut().into_iter().for_each(|input| reassociate(input, planner));
    let Logical::Join { kind: kind @ JoinKind::Left, left, right, condition } = tree else { return };
    // It will also be tested for rows of the dimension that no fact has.
    if !is_movable(kind, condition) || condition.can_fail() || condition.needs_coordinator() {
        return;
    }
    let read = &condition.columns() - &ids(&right.outputs());
    let Some(dimension_rows) = dimension_of(left, &read, condition).and_then(|it| rough_size(it, planner)) else {
        return;
    };
    let min_rows = MIN_ROWS.max(MIN_ROWS_PER_MATCH * dimension_rows.rows);
    if rough_size(left, planner).is_some_and(|facts| facts.rows >= min_rows)
        && !left.is_volatile()
        && !right.is_volatile()
        && let Some(dimension) = dimension_of(left, &read, condition)
    {
        planner.rules().record(Rule::OuterJoinReassociation);
        *dimension = dimension.take().join(JoinKind::Left, right.take(), condition.clone());
        *tree = left.take();
    }
}

/// The right side of an earlier left join, if it has all of the columns that a condition has `read`, and must have matched for
/// that to hold.
fn dimension_of<'a>(node: &'a mut Logical, read: &ColumnSet, tested: &Expr) -> Option<&'a mut Logical> {
    match node {
        Logical::Filter { input, .. } => dimension_of(input, read, tested),
        Logical::Join { kind, left, right, condition } => {
            let own = ids(&right.outputs());
            if !is_movable(kind, condition) {
                None
            } else if read.is_disjoint(&own) {
                dimension_of(left, read, tested)
            } else {
                (*kind == JoinKind::Left && read.is_subset(&own) && rejects_nulls(tested, &own)).then_some(right)
            }
        }
        _ => None,
    }
}
