//! The sort operator.

use std::sync::Arc;

use model::Result;
use plan::physical::Node;

use crate::operator::{Breaker, Setup};

pub fn sort(_node: &Node, _setup: &Setup) -> Result<Arc<dyn Breaker>> {
    todo!()
}

pub fn minimum_memory(_node: &Node) -> usize {
    1 << 20
}

/// Merges ordered inputs. It holds one batch of each.
pub struct Merger {}

pub enum MergeStep {
    /// Call [`Merger::feed`] for this input before the next step.
    Needs(usize),
    Rows(model::Batch),
    Done,
}

impl Merger {
    pub fn new(_keys: &[expr::SortKey], _columns: &[expr::Column], _inputs: usize, _context: &expr::Context) -> Result<Self> {
        todo!()
    }

    /// Gives an input's next batch, or `None` for its end.
    pub fn feed(&mut self, _input: usize, _batch: Option<model::Batch>) -> Result<()> {
        todo!()
    }

    pub fn step(&mut self) -> Result<MergeStep> {
        todo!()
    }
}
