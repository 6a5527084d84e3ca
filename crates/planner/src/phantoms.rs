//! Keeps a run-time filter from making a query fail for a row that it does not have.
//!
//! A filter may let any row pass. Beneath a grouping, a window or an outer join, an unwanted key can so keep only some of
//! its rows, and give a *phantom*: a row that the query does not have. The filter's join drops it. But nothing beneath
//! that join may fail for it, so a filter that has passed an operator that can fail goes beneath none of those.

use expr::{Aggregate, Expr, Hazard};
use plan::physical::{JoinKey, JoinKind, Operator};

/// Whether the operator outputs rows that it otherwise would not, if some rows of this input are missing.
pub fn makes_phantoms(operator: &Operator, position: usize) -> bool {
    match operator {
        Operator::Aggregate { aggregates, .. } => !aggregates.is_empty(),
        Operator::Window(_) | Operator::PiecewiseWindow(_) | Operator::Coarsen(_) | Operator::PartitionTopN(_) => true,
        Operator::Join(join) => match join.kind {
            JoinKind::Inner | JoinKind::LeftSemi | JoinKind::RightSemi => false,
            JoinKind::Right | JoinKind::RightAnti => position == 0,
            _ => position == 1,
        },
        _ => false,
    }
}

/// Says what must not be computed for a phantom.
#[derive(Clone, Copy)]
pub struct PhantomPolicy {
    /// A phantom may then be a row that a policy hides, and no error at all may tell of it.
    pub has_hidden_rows: bool,
}

impl PhantomPolicy {
    pub fn minds(self, expr: &Expr) -> bool {
        if self.has_hidden_rows { !expr.is_leakproof() } else { expr.can_fail_in_postgres() }
    }

    /// For the keys of the input at this position.
    pub fn minds_keys(self, keys: &[JoinKey], position: usize) -> bool {
        keys.iter().any(|key| self.minds([&key.probe, &key.build][position]))
    }

    fn minds_aggregate(self, aggregate: &Aggregate) -> bool {
        aggregate.exprs().any(|it| self.minds(it)) || self.has_hidden_rows && aggregate.risks_itself(&[Hazard::Leak])
    }

    /// For an operator that a filter passes.
    pub fn minds_operator(self, operator: &Operator) -> bool {
        let fails = |expr| self.minds(expr);
        match operator {
            Operator::Motion(_) | Operator::UnionAll { .. } | Operator::Fetch(_) => false,
            Operator::Filter(predicate) => fails(predicate),
            Operator::Project(exprs) => exprs.iter().any(|(_, expr)| fails(expr)),
            Operator::ApplyFilter { key, .. } => key.iter().any(fails),
            Operator::Sort { keys, .. } => keys.iter().any(|key| fails(&key.expr)),
            Operator::Prefilter(prefilter) => self.minds_keys(&prefilter.keys, 0),
            Operator::Aggregate { aggregates, .. } => aggregates.iter().any(|(_, it)| self.minds_aggregate(it)),
            Operator::Join(join) => {
                let keys = join.keys.iter().flat_map(|key| [&key.probe, &key.build]);
                join.kind == JoinKind::Single || keys.chain(&join.residual).any(fails)
            }
            _ => true,
        }
    }
}
