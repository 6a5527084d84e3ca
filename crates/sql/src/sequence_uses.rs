//! Where a statement uses sequences, for the few cases in which the order of evaluation would show.

use expr::Expr;
use model::{Result, SqlError, Value};
use plan::logical::Logical;

/// The sequences that a statement advances, and those whose `currval` it reads. `None` may be any.
#[derive(Default)]
pub(crate) struct SequenceUses {
    pub advanced: Vec<Option<Value>>,
    pub read: Vec<Option<Value>>,
}

impl SequenceUses {
    /// PostgreSQL computes one row after another, and we compute one column after another. `currval` would show that.
    pub fn check_order(&self, plan: &Logical) -> Result<()> {
        let may_be_advanced = |read: &Option<Value>| {
            self.advanced.iter().any(|advanced| advanced.is_none() || read.is_none() || advanced == read)
        };
        let alternates =
            || calls_for_many_rows(plan, &["(nextval)"]) && calls_for_many_rows(plan, &["(currval)", "(lastval)"]);
        if self.read.iter().any(may_be_advanced) && (!plan.has_at_most_one_row() || has_write(plan) || alternates()) {
            return Err(SqlError::unsupported(
                "currval or lastval beside nextval, in a write or in a query of many rows,",
            )
            .hint("Call nextval in a subquery, or use RETURNING."));
        }
        Ok(())
    }
}

fn has_write(plan: &Logical) -> bool {
    plan.writes() || plan.inputs().into_iter().any(has_write)
}

/// A query of one row may have made that row from many.
fn calls_for_many_rows(mut plan: &Logical, names: &[&str]) -> bool {
    if let Logical::Limit { limit: Some(0 | 1), input, .. } = plan {
        plan = input;
        // These are computed only for the row that is kept.
        while let Logical::Project { input, .. } = plan {
            plan = input;
        }
    }
    let inputs = plan.inputs();
    let is_repeated = || !inputs.iter().all(|input| input.has_at_most_one_row()) || !plan.free_columns().is_empty();
    plan.exprs().into_iter().any(|expr| calls(expr, names)) && is_repeated()
        || inputs.iter().any(|input| calls_for_many_rows(input, names))
}

pub(crate) fn uses_sequence(expr: &Expr) -> bool {
    calls(expr, &["(nextval)", "(setval)", "(currval)", "(lastval)"])
}

fn calls(expr: &Expr, names: &[&str]) -> bool {
    let mut is_used = false;
    expr.visit(&mut |part| is_used |= matches!(part, Expr::Call { name, .. } if names.contains(&&**name)));
    is_used
}
