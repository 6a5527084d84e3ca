//! Tests the part of a residual that reads only one side once for each row of that side, before the row is paired.
//!
//! An outer, anti or mark join must keep the rows that fail such a condition, so the planner cannot make it a filter.
//! Left to the residual alone, a row that can match nothing would still be tried with every row that has its key.
//!
//! Invariant: it only ever leaves out rows for which the residual is not true, and it raises no error. The residual
//! still has the last word, so a condition that fails does so only for a row that has a partner.

use arrow::buffer::BooleanBuffer;
use expr::{ColumnId, Context, Evaluator, Expr};
use model::batch::BATCH_ROWS;
use model::{Batch, Result};

/// The conjuncts of a residual that read nothing but one side's payload.
pub struct OneSidedCondition(Evaluator);

impl OneSidedCondition {
    /// `None` if there is no such conjunct.
    pub fn of(residual: Option<&Expr>, side: &[ColumnId], context: &Context) -> Result<Option<Self>> {
        let mut conjuncts = residual.cloned().map_or(Vec::new(), Expr::into_conjuncts);
        conjuncts.retain(|conjunct| conjunct.may_be_tried() && conjunct.columns().iter().all(|id| side.contains(id)));
        if conjuncts.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self(Evaluator::new(&Expr::all(conjuncts), side, context)?)))
    }

    /// Which rows of a batch may have a match. If the condition fails for any of them, they all may.
    pub fn may_match(&self, payload: &Batch) -> BooleanBuffer {
        self.0.select(payload).unwrap_or_else(|_| BooleanBuffer::new_set(payload.rows()))
    }

    /// Takes the build rows that can have no match out of their groups, which may leave a group empty.
    pub fn thin_groups(&self, payload: &Batch, starts: &mut [u32], members: &mut Vec<u32>) {
        let batch_from = |first: usize| payload.slice(first, BATCH_ROWS.min(payload.rows() - first));
        let may_match: Vec<_> =
            (0..payload.rows()).step_by(BATCH_ROWS).map(|first| self.may_match(&batch_from(first))).collect();
        let mut seen = 0;
        let mut kept = 0;
        for start in starts {
            for place in seen..*start as usize {
                let row = members[place] as usize;
                members[kept] = members[place];
                kept += usize::from(may_match[row / BATCH_ROWS].value(row % BATCH_ROWS));
            }
            seen = *start as usize;
            *start = kept as u32;
        }
        members.truncate(kept);
        members.shrink_to_fit();
    }
}
