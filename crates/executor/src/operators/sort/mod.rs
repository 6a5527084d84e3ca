//! Sorting: each worker makes sorted runs, and one reader merges them.
//!
//! [`permutation`] orders rows in memory, by way of [`radix`]; [`merge`] interleaves ordered streams; and
//! [`external`] puts the two together under a memory limit. Windows and ordered aggregates use that too.

pub(crate) mod external;
mod merge;
mod permutation;
mod radix;
mod shared;
mod strings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use model::{Batch, Result, SqlError};
use parking_lot::Mutex;
use plan::physical::{Node, Operator};

use self::external::{MIN_MERGE_BYTES, MIN_RUN_BYTES};
pub use self::external::{Sorted, Sorter};
pub use self::merge::{MergeStep, Merger};
pub(crate) use self::permutation::sorted_positions;
pub use self::shared::SharedSort;
use crate::operator::{Breaker, Reader, Setup, Writer};
use crate::rowset::key::Order;
use crate::rowset::projection::Projection;

pub fn sort(node: &Node, setup: &Setup) -> Result<Arc<dyn Breaker>> {
    let Operator::Sort { keys, limit } = &node.operator else { return Err(SqlError::internal("not a sort")) };
    let mut projection = Projection::new(node.inputs[0].column_ids(), &setup.context);
    let outputs = node.columns.iter().map(|&column| projection.add(&column.into())).collect::<Result<_>>()?;
    let order = Order::of_keys(keys, &mut projection)?;
    let limit = limit.map(|limit| usize::try_from(limit).unwrap_or(usize::MAX));
    Ok(Arc::new(Sort { projection, outputs, order, limit, setup: setup.clone(), finished: Mutex::default() }))
}

/// Returns the least memory, in bytes, with which a sort can finish by spilling.
pub fn minimum_memory(_node: &Node) -> usize {
    MIN_MERGE_BYTES.max(3 * MIN_RUN_BYTES)
}

struct Sort {
    /// Makes the columns to output and the keys.
    projection: Projection,
    outputs: Vec<usize>,
    order: Vec<Order>,
    limit: Option<usize>,
    setup: Setup,
    /// The rows of the writers that have finished.
    finished: Mutex<Option<Sorter>>,
}

impl Sort {
    fn sorter(&self, sharers: usize) -> Sorter {
        Sorter::new(self.order.clone(), self.limit, &self.setup, sharers)
    }
}

impl Breaker for Sort {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(SortWriter { sorter: self.sorter(self.setup.workers + 1), sort: self }))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let sorted = self.finished.lock().take().unwrap_or_else(|| self.sorter(1)).finish()?;
        Ok(Box::new(SortReader { sorted, outputs: self.outputs.clone() }))
    }

    fn is_ordered(&self) -> bool {
        true
    }
}

struct SortWriter {
    sort: Arc<Sort>,
    sorter: Sorter,
}

impl Writer for SortWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.sort.projection.apply_in_pieces(batch, |rows| self.sorter.push(&rows))
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.sorter.prepare_to_be_absorbed()?;
        self.sort.finished.lock().get_or_insert_with(|| self.sort.sorter(2)).absorb(self.sorter)
    }
}

struct SortReader {
    sorted: Sorted,
    outputs: Vec<usize>,
}

impl Reader for SortReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        Ok(self.sorted.next()?.map(|rows| if rows.rows() == 0 { rows } else { rows.project(&self.outputs) }))
    }
}
