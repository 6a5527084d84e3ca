//! Reading one subplan twice.
//!
//! A small plan that gives the same rows every time is simply copied, which lets the planner fit each copy to its
//! use. Any other is computed once by a `With`, and what is copied is its scan.

use std::collections::HashMap;

use expr::{Column, ColumnId};
use model::{Result, Rule, SqlError, SqlState};
use plan::logical::{CteId, Logical};

use super::Decorrelator;

const MAX_COPIED_NODES: usize = 24;
/// Copies of subqueries that hold copies can double a plan at each level of nesting.
const MAX_COPIED_COLUMNS: usize = 50_000;

/// What must enclose all the copies of a plan.
#[must_use]
pub(super) struct Kept(Option<(CteId, Logical)>);

impl Kept {
    pub const NOTHING: Kept = Kept(None);

    pub fn new(cte: CteId, definition: Logical) -> Kept {
        Kept(Some((cte, definition)))
    }

    pub fn around(self, body: Logical) -> Logical {
        match self.0 {
            Some((cte, definition)) => Logical::With { cte, definition: Box::new(definition), body: Box::new(body) },
            None => body,
        }
    }
}

pub(super) fn can_be_copied(plan: &Logical) -> bool {
    let mut nodes = 0;
    plan.visit(&mut |_| nodes += 1);
    nodes <= MAX_COPIED_NODES && plan.is_repeatable()
}

impl Decorrelator<'_> {
    /// Makes a plan fit to be copied. It keeps its columns.
    pub(super) fn make_copyable(&mut self, plan: &mut Logical) -> Result<Kept> {
        if can_be_copied(plan) && self.rules.try_fire(Rule::SubplanCopying) {
            Ok(Kept::NOTHING)
        } else {
            self.store(plan)
        }
    }

    /// A stored CTE is computed whole before anything reads it. A copy is computed only as far as its reader needs.
    pub(super) fn inline_fallible_ctes(&mut self, node: &mut Logical) -> Result<()> {
        node.inputs_mut().into_iter().try_for_each(|input| self.inline_fallible_ctes(input))?;
        if let Logical::With { cte, definition, body } = node
            && definition.can_fail()
            && can_be_copied(definition)
        {
            self.inline(*cte, definition, body)?;
            *node = body.take();
        }
        Ok(())
    }

    /// Replaces a plan with a scan of its stored rows. It keeps its columns.
    pub(super) fn store(&mut self, plan: &mut Logical) -> Result<Kept> {
        let ((definition, renamed), cte) = (self.copy(plan)?, self.columns.add_cte());
        let columns = plan.outputs().into_iter().map(|column| (column, renamed[&column.id].id)).collect();
        *plan = Logical::CteScan { cte, columns };
        Ok(Kept::new(cte, definition))
    }

    pub(super) fn copy(&mut self, plan: &Logical) -> Result<(Logical, HashMap<ColumnId, Column>)> {
        let (copy, renamed) = plan.duplicate(self.columns);
        renamed.iter().for_each(|(original, copy)| self.turns.note_copy(*original, *copy));
        self.copied_columns += renamed.len() + 1;
        if self.copied_columns > MAX_COPIED_COLUMNS {
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "subqueries are nested too deeply"));
        }
        Ok((copy, renamed))
    }
}
