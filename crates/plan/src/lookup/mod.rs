//! What a join can look up in its condition besides equal keys, so that it need not try every pair of rows.
//!
//! A condition is first spelled as [`arms`], which hides whether it was written with OR, CASE or COALESCE. A [`band`] is
//! a range that all of its arms imply, and a [`disjunction`] is a set of keys for each arm. The planner estimates by
//! these, EXPLAIN reports them, and the executor builds its indexes from them.
//!
//! Invariant: all that is derived here is implied by the condition, which is still tested on each pair that is found
//! unless it is [just those limits](Limit::strictness_in).
//! A derived expression may fail where the condition would not, so its reader must be ready to do without it.

mod arms;
mod band;
mod difference;
mod disjunction;

use expr::{ColumnId, Expr};

pub use band::{Band, End, Limit, Strictness, TieBreaker};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Probe,
    Build,
}

/// Tells a join's two sides apart, by whether a column is of the build side.
#[derive(Clone, Copy)]
pub struct Sides<'a>(pub &'a dyn Fn(ColumnId) -> bool);

impl Sides<'_> {
    /// The side of an expression that reads exactly one.
    pub fn of(self, expr: &Expr) -> Option<Side> {
        let mut sides = expr.columns().into_iter().map(|id| if self.0(id) { Side::Build } else { Side::Probe });
        sides.next().filter(|first| sides.all(|side| side == *first))
    }

    pub fn are_both_in(self, expr: &Expr) -> bool {
        self.of(expr).is_none() && !expr.columns().is_empty()
    }

    /// Whether each reads one side, and not the same.
    pub fn are_opposite(self, a: &Expr, b: &Expr) -> bool {
        self.of(a).zip(self.of(b)).is_some_and(|(a, b)| a != b)
    }

    /// Those of an arm's conditions that read only this side.
    fn conditions_on(self, side: Side, arm: &[Expr]) -> Option<Expr> {
        let own: Vec<Expr> = arm.iter().filter(|condition| self.of(condition) == Some(side)).cloned().collect();
        (!own.is_empty()).then(|| Expr::all(own))
    }

    /// The conjuncts of a condition from which something may be derived.
    fn joining_conjuncts(self, condition: &Expr) -> Vec<Expr> {
        let mut conjuncts = condition.clone().into_conjuncts();
        conjuncts.retain(|it| self.are_both_in(it) && it.may_be_tried());
        conjuncts
    }
}

fn is_null(expr: &Expr) -> Expr {
    Expr::IsNull(Box::new(expr.clone()))
}
