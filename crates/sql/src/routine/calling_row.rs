//! Has a volatile LIMIT or OFFSET in a function computed for each [`CallingRow`].

use expr::Column;
use model::catalog::Volatility;
use model::{Result, Type};
use plan::logical::Logical;

use super::lookup::Call;
use crate::binder::Binder;
use crate::calls::{CallingRow, DRAWN_COUNT};

impl Binder<'_> {
    /// Binds a call in an expression.
    pub(super) fn for_calling_row<T>(
        &mut self,
        call: Call,
        bind: impl FnOnce(&mut Self, Call) -> Result<T>,
    ) -> Result<T> {
        let is_volatile = call.callee.routine.volatility == Volatility::Volatile;
        if !is_volatile || call.is_made_once || self.calls.calling_row != CallingRow::None {
            return bind(self, call);
        }
        self.calls.calling_row = CallingRow::Unmentioned;
        let bound = bind(self, call);
        if let CallingRow::Mentioned(column) = std::mem::take(&mut self.calls.calling_row) {
            self.calls.unmade_rows.push(column);
        }
        bound
    }

    /// The column that stands for the calling row, if there is such a row.
    pub fn calling_row(&mut self) -> Option<Column> {
        if self.calls.calling_row == CallingRow::Unmentioned {
            self.calls.calling_row = CallingRow::Mentioned(self.columns.add("call", Type::Float8));
        }
        if let CallingRow::Mentioned(column) = self.calls.calling_row { Some(column) } else { None }
    }

    pub(super) fn is_drawn_count(&self, node: &Logical) -> bool {
        matches!(node, Logical::Project { exprs, .. } if exprs.iter().all(|(it, _)| self.columns.name(it.id) == DRAWN_COUNT))
    }

    /// Gives rows the columns by which a subquery, which is about to be joined to them, tells them apart.
    pub fn as_calling_rows(&mut self, mut rows: Logical, subquery: &Logical) -> Result<Logical> {
        for column in self.calls.unmade_rows.extract_if(.., |column| subquery.free_columns().contains(column)) {
            rows = rows.extend(vec![(column, expr::call("random", Vec::new())?)]);
        }
        Ok(rows)
    }
}
