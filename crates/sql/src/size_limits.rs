//! The limits that keep a hostile statement from exhausting the process while it is bound.

use expr::Expr;
use model::Result;

use crate::ast::MAX_DEPTH;
use crate::syntax::too_complex;

/// Views and BETWEEN can each double a statement with a few more words. These bound what it may grow to.
const MAX_JOINS: usize = 5000;
const MAX_COLUMNS: usize = 1_000_000;
const MAX_COPIED_NODES: usize = 2_000_000;

/// How large a statement has grown so far.
#[derive(Default)]
pub(crate) struct StatementSize {
    depth: usize,
    joins: usize,
    copied_nodes: usize,
}

impl StatementSize {
    /// Goes one level deeper into a statement that has so many columns. If it succeeds, [`Self::ascend`] must follow.
    pub fn descend(&mut self, columns: usize) -> Result<()> {
        if self.depth >= MAX_DEPTH || columns > MAX_COLUMNS {
            return Err(too_complex());
        }
        self.depth += 1;
        Ok(())
    }

    pub fn ascend(&mut self) {
        self.depth -= 1;
    }

    /// Counts a step that makes the plan deeper without the statement's being nested.
    pub fn count_join(&mut self) -> Result<()> {
        self.joins += 1;
        if self.joins > MAX_JOINS { Err(too_complex()) } else { Ok(()) }
    }

    pub fn count_copy(&mut self, expr: &Expr) -> Result<()> {
        expr.visit(&mut |_| self.copied_nodes += 1);
        if self.copied_nodes > MAX_COPIED_NODES { Err(too_complex()) } else { Ok(()) }
    }
}
