//! What placement asks of the search for a join order.
//!
//! The two call each other, since a tree of joins may be the input of any operator, and any operator may be one of its
//! leaves. The search is the upper layer, so [`super::place`] is given it as a [`JoinSearch`].

use expr::{Aggregate, Column, Expr};
use model::Result;
use plan::logical::{JoinKind, Logical};

use super::Planner;
use crate::path::{Choices, Path};
use crate::scalar::ColumnSet;
use crate::subquery_joins::is_gate;

/// Plans a tree of joins that must output these columns.
pub type JoinSearch = fn(&mut Planner, Logical, &ColumnSet, Option<PendingAggregate>) -> Result<Joined>;

/// The grouping that will be applied to the result of a tree of joins.
#[derive(Clone, Copy)]
pub struct PendingAggregate<'a> {
    pub keys: &'a [Column],
    pub aggregates: &'a [(Column, Aggregate)],
}

pub struct Joined {
    pub plain: Choices,
    /// Paths that output the pending aggregate's keys and partial aggregates instead of the joined rows.
    pub aggregated: Vec<Path>,
}

pub fn is_join_tree(node: &Logical) -> bool {
    match node {
        Logical::Join { .. } => true,
        Logical::Filter { input, .. } | Logical::Project { input, .. } => {
            // Nothing may be done before a join that cannot move, so what is above it is no part of its tree.
            let is_fixed = matches!(&**input, Logical::Join { kind, condition, .. } if !is_movable(kind, condition));
            let stays =
                if matches!(node, Logical::Project { .. }) { Expr::stays_in_its_list } else { Expr::is_volatile };
            !is_fixed && is_join_tree(input) && !node.exprs().into_iter().any(stays)
        }
        _ => false,
    }
}

pub fn is_movable(kind: &JoinKind, condition: &Expr) -> bool {
    *kind != JoinKind::Full && !condition.is_volatile() && !is_gate(kind, condition)
}
