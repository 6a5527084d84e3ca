//! Keeps a subquery from computing anything, and so from failing, unless some row reaches it.
//!
//! The domain decides which outer values a subquery is computed for. But the parts of a subquery that use no outer
//! value are computed once, whatever the domain holds. So beneath each node that can fail or may not end, rows pass a
//! *gate*: a semi join without a condition to the domain, which lets all of them through or none.
//! It is PostgreSQL's one-time filter.
//!
//! The domain may need a gate too. In `inner.k = 10 / outer.x`, the division becomes a join's key, and is computed for
//! the whole domain. PostgreSQL computes it for each inner row, and so never if there is none. See [`rows_that_ask`].
//!
//! Invariant: no later rewrite moves an expression that can fail beneath a gate. See [`is_gate`].

use expr::{CompareOp, Expr, Hazard};
use model::Result;
use plan::logical::{JoinKind, Logical};

use super::reuse::can_be_copied;
use super::{Decorrelator, Outer};
use crate::scalar::ids;
use crate::subquery_joins::is_gate;

impl Decorrelator<'_> {
    /// `domain` is a scan that has a row just when some outer row reaches the subquery.
    pub(super) fn add_gates(&mut self, node: &mut Logical, domain: &Logical, feeds_risk: bool) -> Result<()> {
        let is_risky = node.node_risks(Hazard::GUARDED);
        if is_risky && let Logical::Values { columns, rows } = node {
            *node = self.values_as_union(std::mem::take(columns), std::mem::take(rows));
        }
        for input in node.inputs_mut() {
            self.add_gates(input, domain, feeds_risk || is_risky)?;
        }
        if is_risky
            && !node.free_columns().is_empty()
            && let Logical::Filter { input, predicate } = node
        {
            let (early, late) = split_at_correlation(predicate, input);
            if !late.is_empty() {
                *node = self.gated(input.take().filter(Expr::all(early)), domain)?.filter(Expr::all(late));
            }
        }
        if feeds_risk && node.properties().makes_rows_from_none {
            *node = self.gated(node.take(), domain)?;
        }
        Ok(())
    }

    pub(super) fn gated(&mut self, plan: Logical, domain: &Logical) -> Result<Logical> {
        let any_row = Logical::Limit { input: Box::new(self.copy(domain)?.0), offset: 0, limit: Some(1) };
        Ok(plan.join(JoinKind::Semi, any_row, Expr::TRUE))
    }
}

/// A plan that has a row whenever a filter on `input` would evaluate a part of `predicate` that uses only outer values
/// and can fail. `None` if there is no such part, or if reading `input` again could fail or give other rows.
pub(super) fn rows_that_ask(input: &Logical, predicate: &Expr, outer: &Outer) -> Option<Logical> {
    let inner = ids(&input.outputs());
    let mut fails_by_outer_values = false;
    predicate.visit(&mut |part| {
        fails_by_outer_values |= outer.is_used_by(part) && part.columns().is_disjoint(&inner) && part.can_fail();
    });
    let mut conjuncts = predicate.clone().into_conjuncts();
    // PostgreSQL tests a conjunct that has no inner column before it reads any row.
    let fails_at_once = conjuncts.iter().any(|conjunct| conjunct.columns().is_disjoint(&inner) && conjunct.can_fail());
    if !fails_by_outer_values || fails_at_once {
        return None;
    }
    conjuncts.retain(|conjunct| !outer.is_used_by(conjunct) && !conjunct.can_fail());
    let mut rows = input.clone().filter(Expr::all(conjuncts));
    remove_gates(&mut rows);
    (can_be_copied(&rows) && !rows.can_fail()).then_some(rows)
}

/// Removes the gates beneath filters, projections and inner joins, which can only add rows.
fn remove_gates(node: &mut Logical) {
    match node {
        Logical::Join { kind, left, condition, .. } if is_gate(kind, condition) => {
            *node = left.take();
            remove_gates(node);
        }
        Logical::Filter { .. } | Logical::Project { .. } | Logical::Join { kind: JoinKind::Inner, .. } => {
            node.inputs_mut().into_iter().for_each(remove_gates);
        }
        _ => {}
    }
}

/// Sets aside the conjuncts that can fail and would sink to a scan, where they would meet the rows that no outer row
/// selects. One that a join may need stays, and so does any before it, which may be there to protect it.
fn split_at_correlation(predicate: &Expr, input: &Logical) -> (Vec<Expr>, Vec<Expr>) {
    let inner = ids(&input.outputs());
    let may_join = |conjunct: &Expr| match conjunct {
        Expr::Compare(CompareOp::Eq, a, b) if !a.columns().is_empty() && !b.columns().is_empty() => true,
        other => !other.columns().is_subset(&inner),
    };
    let mut early = predicate.clone().into_conjuncts();
    let fixed = early.iter().rposition(|conjunct| conjunct.can_fail() && may_join(conjunct)).map_or(0, |last| last + 1);
    let late = early.extract_if(fixed.., |conjunct| conjunct.can_fail()).collect();
    (early, late)
}
