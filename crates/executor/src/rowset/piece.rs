//! What a batch and a view have in common, for the code that only counts, cuts or passes on their rows.

use arrow::array::ArrayRef;
use model::{Batch, BatchView, Result};

pub trait Piece: Clone + From<Batch> + Send + 'static {
    fn rows(&self) -> usize;

    #[must_use]
    fn slice(&self, offset: usize, rows: usize) -> Self;

    /// The columns that need no gathering.
    fn dense_columns(&self) -> impl Iterator<Item = &ArrayRef>;

    /// No less than the bytes that gathering the other columns will write.
    fn deferred_bytes(&self) -> usize;

    fn into_batch(self) -> Result<Batch>;
}

impl Piece for Batch {
    fn rows(&self) -> usize {
        Batch::rows(self)
    }

    fn slice(&self, offset: usize, rows: usize) -> Self {
        Batch::slice(self, offset, rows)
    }

    fn dense_columns(&self) -> impl Iterator<Item = &ArrayRef> {
        self.columns().iter()
    }

    fn deferred_bytes(&self) -> usize {
        0
    }

    fn into_batch(self) -> Result<Batch> {
        Ok(self)
    }
}

impl Piece for BatchView {
    fn rows(&self) -> usize {
        BatchView::rows(self)
    }

    fn slice(&self, offset: usize, rows: usize) -> Self {
        BatchView::slice(self, offset, rows)
    }

    fn dense_columns(&self) -> impl Iterator<Item = &ArrayRef> {
        self.columns().iter().filter_map(|column| column.as_dense())
    }

    fn deferred_bytes(&self) -> usize {
        self.columns().iter().map(|column| column.deferred_bytes()).sum()
    }

    fn into_batch(self) -> Result<Batch> {
        self.gather()
    }
}
