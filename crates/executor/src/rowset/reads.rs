//! Lets expressions run on a view, of which they gather only the columns that they read.

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use expr::{ColumnId, Context, Evaluator, Expr};
use model::{Batch, BatchView, Result};

use super::columns::position;

/// The columns that some expressions read.
pub struct ColumnsRead {
    /// The columns of the batches that [`Self::gather`] makes, for which the expressions must be compiled.
    pub ids: Vec<ColumnId>,
    positions: Vec<usize>,
}

impl ColumnsRead {
    pub fn by(exprs: &[&Expr], available: &[ColumnId]) -> Result<Self> {
        let mut ids: Vec<_> = exprs.iter().flat_map(|expr| expr.columns()).collect();
        ids.sort_unstable();
        ids.dedup();
        let positions = ids.iter().map(|&id| position(id, available)).collect::<Result<_>>()?;
        Ok(Self { ids, positions })
    }

    pub fn gather(&self, view: &BatchView) -> Result<Batch> {
        view.gather_columns(self.positions.iter().copied())
    }
}

/// An [`Evaluator`] for views.
pub struct ViewEvaluator {
    reads: ColumnsRead,
    evaluator: Evaluator,
}

impl ViewEvaluator {
    pub fn new(expr: &Expr, available: &[ColumnId], context: &Context) -> Result<Self> {
        let reads = ColumnsRead::by(&[expr], available)?;
        Ok(Self { evaluator: Evaluator::new(expr, &reads.ids, context)?, reads })
    }

    pub fn evaluate(&self, view: &BatchView) -> Result<ArrayRef> {
        self.evaluator.evaluate(&self.reads.gather(view)?)
    }

    pub fn select(&self, view: &BatchView) -> Result<BooleanBuffer> {
        self.evaluator.select(&self.reads.gather(view)?)
    }
}
