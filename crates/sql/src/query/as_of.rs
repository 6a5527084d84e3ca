//! ASOF JOIN: each row of the left side meets only the nearest of its matches.
//!
//! It is bound as a LATERAL query with ORDER BY and LIMIT 1, which the planner computes without trying every pair.

use expr::{CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::Result;
use plan::logical::Logical;

use crate::binder::Binder;
use crate::refusal::refuse;
use crate::syntax::ast::Preserved;
use crate::syntax::syntax_error;

impl Binder<'_> {
    pub(super) fn plan_as_of_join(
        &mut self,
        left: Logical,
        right: Logical,
        preserved: Preserved,
        condition: Expr,
    ) -> Result<Logical> {
        refuse(
            condition.is_volatile() || self.deferred.any_in(&condition),
            "a subquery or volatile call in ASOF JOIN",
        )?;
        let reads = |side: &Logical, value: &Expr| side.outputs().iter().any(|it| value.columns().contains(&it.id));
        let is_only_of = |side, other, value: &Expr| reads(side, value) && !reads(other, value);
        let nearest_first = |conjunct| {
            let Expr::Compare(op, a, b) = conjunct else { return None };
            let (op, bound, key) = if reads(&right, &a) { (op.mirrored(), b, a) } else { (op, a, b) };
            let descending = matches!(op, CompareOp::Gt | CompareOp::GtEq);
            let is_bound = descending || matches!(op, CompareOp::Lt | CompareOp::LtEq);
            let joins_sides = is_only_of(&left, &right, &bound) && is_only_of(&right, &left, &key);
            (is_bound && joins_sides).then(|| SortKey { expr: *key, descending, nulls_first: descending }.by_key())
        };
        let keys = condition.clone().into_conjuncts().into_iter().filter_map(nearest_first).collect_vec();
        if keys.len() != 1 {
            return Err(syntax_error("an ASOF JOIN needs exactly one inequality between its two sides"));
        }
        let sorted = Logical::Sort { input: Box::new(right.filter(condition)), keys };
        let nearest = Logical::Limit { input: Box::new(sorted), offset: 0, limit: Some(1) };
        self.plan_join(left, nearest, preserved, Expr::TRUE)
    }
}
