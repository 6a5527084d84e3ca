//! Has a volatile subquery computed as often as PostgreSQL computes it.
//!
//! One that is correlated is computed for each outer row, though many rows have the same outer values. So the rows are
//! numbered, and the number is one more column of the domain. One that is not correlated is computed once.
//!
//! Invariant: a volatile subquery is never lifted, since that computes it for each inner row instead.

use expr::{Column, Expr};
use model::Type;
use plan::logical::Logical;
use plan::{Frame, Window, WindowCall, WindowFunction};

use super::Decorrelator;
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
    plan.exprs().into_iter().any(Expr::is_volatile) && !matches!(plan, Logical::Sort { .. })
        || match plan {
            Logical::Sort { .. } => false,
            Logical::With { body, .. } => is_drawn_anew(body),
            Logical::Join { kind, left, .. } if is_subquery(kind) => is_drawn_anew(left),
            _ => plan.inputs().into_iter().any(is_drawn_anew),
        }
}

/// Whether an expression reads a subquery that has an effect.
pub(super) fn has_stand_in(node: &Logical) -> bool {
    let mut found = false;
    node.exprs().into_iter().for_each(|expr| expr.visit(&mut |part| found |= part.is_stand_in()));
    found
}
