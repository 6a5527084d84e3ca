//! Columns that expressions use before any plan makes them.

use expr::{Column, Expr};
use plan::logical::{JoinKind, Logical};

/// How to make a column that an expression already uses.
#[derive(Clone)]
pub(crate) enum Deferred {
    Subquery {
        kind: JoinKind,
        plan: Box<Logical>,
    },
    /// A later column of the subquery whose first column this is.
    Alongside(Expr),
    /// A volatile value that is used more than once.
    Computed(Column, Expr),
}

impl Deferred {
    pub fn is_mark(&self) -> bool {
        matches!(self, Deferred::Subquery { kind: JoinKind::Mark { .. }, .. })
    }

    /// What must be computed first.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Deferred::Subquery { kind: JoinKind::Mark { test, .. }, .. } => vec![test],
            Deferred::Subquery { .. } => Vec::new(),
            Deferred::Alongside(expr) | Deferred::Computed(_, expr) => {
                vec![expr]
            }
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Deferred::Subquery { kind: JoinKind::Mark { test, .. }, .. } => vec![test],
            Deferred::Subquery { .. } => Vec::new(),
            Deferred::Alongside(expr) | Deferred::Computed(_, expr) => {
                vec![expr]
            }
        }
    }
}
