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
        if self.read.iter().any(may_be_advanced) && (!plan.has_at_most_one_row() || has_write(plan)) {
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

pub(crate) fn uses_sequence(expr: &Expr) -> bool {
    const NAMES: [&str; 4] = ["(nextval)", "(setval)", "(currval)", "(lastval)"];
    let mut is_used = false;
    expr.visit(&mut |part| is_used |= matches!(part, Expr::Call { name, .. } if NAMES.contains(&&**name)));
    is_used
}
