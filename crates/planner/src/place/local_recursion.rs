//! Finds the recursions that each segment can run for its own rows, with no word to the others.
//!
//! If a step only filters the last round, computes from it and joins it to constants, what follows from one row of the seed
//! does not depend on any other. A column that the step passes on unchanged then still says where a row lies.

use expr::{ColumnId, Expr};
use model::Rule;
use plan::logical::{CteId, JoinKind, Logical};

use super::Planner;
use crate::locus::Sites;
use crate::path::Path;
use crate::rewrite::contains;

impl Planner<'_> {
    pub(super) fn may_recur_locally(&self, cte: CteId, seed: &Path, step: &Logical) -> bool {
        let needs_one_site = |expr: &Expr| expr.needs_coordinator() || expr.has_varying_call() || expr.has_effect();
        self.kept_recursions.contains(&cte)
            && seed.locus.sites == Sites::Spread
            && seed.order.is_empty()
            && !self.is_in_recursion()
            && !self.has_partial_copies
            && follows_each_row(step, cte)
            // Without a join it may well be endless, and is then watched on its one site.
            && contains(step, &|node| matches!(node, Logical::Join { .. }))
            && !contains(step, &|node| node.exprs().into_iter().any(needs_one_site))
            && self.rules().try_fire(Rule::LocalRecursion)
    }
}

/// The recursion, if any, all of whose rounds make up a definition.
pub(super) fn read_to_its_end(definition: &Logical) -> Option<CteId> {
    match definition {
        Logical::Recursive { cte, .. } => Some(*cte),
        Logical::Filter { input, .. } | Logical::Project { input, .. } => read_to_its_end(input),
        _ => None,
    }
}

fn is_constant(node: &Logical) -> bool {
    match node {
        Logical::Values { .. } => true,
        Logical::Filter { input, .. } | Logical::Project { input, .. } | Logical::Series { input, .. } => {
            is_constant(input)
        }
        _ => false,
    }
}

fn follows_each_row(step: &Logical, round: CteId) -> bool {
    match step {
        Logical::CteScan { cte, .. } => *cte == round,
        Logical::Filter { input, .. } | Logical::Project { input, .. } => follows_each_row(input, round),
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => [(left, right), (right, left)]
            .iter()
            .any(|(rows, other)| follows_each_row(rows, round) && is_constant(other)),
        _ => false,
    }
}

/// The column of the last round that this column of such a step repeats.
pub(super) fn source_of(step: &Logical, round: CteId, id: ColumnId) -> Option<ColumnId> {
    match step {
        Logical::CteScan { cte, columns } if *cte == round => {
            columns.iter().find(|(own, _)| own.id == id).map(|(_, source)| *source)
        }
        Logical::Project { input, exprs } => {
            let (_, value) = exprs.iter().find(|(column, _)| column.id == id)?;
            source_of(input, round, value.as_column()?.id)
        }
        Logical::Filter { input, .. } => source_of(input, round, id),
        Logical::Join { left, right, .. } => source_of(left, round, id).or_else(|| source_of(right, round, id)),
        _ => None,
    }
}
