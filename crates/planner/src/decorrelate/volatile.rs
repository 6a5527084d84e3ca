//! Has a volatile subquery computed as often as PostgreSQL computes it.
//!
//! One that is correlated is computed for each outer row, though many rows have the same outer values. So the rows are
//! numbered, and the number is one more column of the domain. One that is not correlated is computed once.
//!
//! Invariant: a volatile subquery is never lifted, since that computes it for each inner row instead.

use expr::{Column, Expr};
use itertools::Itertools;
use model::Type;
use plan::logical::{CteId, Logical};
use plan::{Frame, Window, WindowCall, WindowFunction};

use super::Decorrelator;
use crate::rewrite::{contains, writes};
use crate::subquery_joins::is_subquery;

impl Decorrelator<'_> {
    /// Adds a column that tells the rows apart, and returns it.
    pub(super) fn number_rows(&mut self, plan: &mut Logical) -> Column {
        let number = self.columns.add("outer_row", Type::Int8);
        let calls = vec![(number, WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() })];
        let window = Window { partition_by: Vec::new(), order_by: Vec::new(), calls };
        *plan = Logical::Window { input: Box::new(plan.take()), window };
        number
    }
}

/// Whether a part of a subquery draws new values for each outer row, even if it uses none of that row's columns.
/// PostgreSQL keeps the rows of a sort, a WITH query or an inner subquery until an outer value that they use changes.
pub(super) fn is_drawn_anew(plan: &Logical) -> bool {
    match plan {
        Logical::Sort { .. } => false,
        _ if plan.exprs().into_iter().any(Expr::is_volatile) => true,
        Logical::With { body, .. } => is_drawn_anew(body),
        Logical::Join { kind, left, .. } if is_subquery(kind) => is_drawn_anew(left),
        _ => plan.inputs().into_iter().any(is_drawn_anew),
    }
}

pub(super) fn joins_effect(node: &Logical) -> bool {
    matches!(node, Logical::Join { kind, right, .. } if is_subquery(kind) && right.runs_even_if_unused())
}

/// Moves a WITH query that has an effect into the one subquery that reads it, so that it runs only if that does.
pub(super) fn move_into_reader(node: &mut Logical) {
    let Logical::With { cte, definition, body } = node else { return };
    if !definition.runs_even_if_unused() || writes(definition) || !definition.free_columns().is_empty() {
        return;
    }
    if let Some(subquery) = only_reader(body, *cte) {
        *subquery = subquery.take().after(*cte, definition.take());
        *node = body.take();
    }
}

/// The uncorrelated subquery that has all of a CTE's scans.
fn only_reader(node: &mut Logical, cte: CteId) -> Option<&mut Logical> {
    let is_scan = |node: &Logical| matches!(node, Logical::CteScan { cte: scanned, .. } if *scanned == cte);
    let has_subquery = matches!(node, Logical::Join { kind, .. } if is_subquery(kind));
    let readers = node.inputs_mut().into_iter().enumerate().filter(|(_, input)| contains(input, &is_scan));
    match readers.exactly_one().ok()? {
        (1, subquery) if has_subquery => subquery.free_columns().is_empty().then_some(subquery),
        (_, input) => only_reader(input, cte),
    }
}
