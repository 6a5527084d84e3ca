//! Joins what selective filters leave of several blocks into batches that are worth sending down a pipeline.
//!
//! Rows keep their order, and text stays a dictionary if all the pieces share one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use model::batch::{BATCH_BYTES, BATCH_ROWS, flat_bytes};
use model::dictionary::TextDictionary;
use model::{Batch, Result};

/// A batch of this many rows is not worth copying to make it larger.
const ENOUGH_ROWS: usize = BATCH_ROWS / 2;
/// Rows wait for no more than this many blocks, so that a LIMIT can end the scan.
const MAX_WAIT_BLOCKS: usize = 64;

#[derive(Default)]
pub(super) struct Output {
    pieces: Vec<Batch>,
    rows: usize,
    bytes: usize,
    waited_blocks: usize,
}

impl Output {
    /// Takes what is left of one block. If that does not go with the earlier pieces, they are returned.
    pub fn push(&mut self, piece: Option<Batch>) -> Result<Option<Batch>> {
        self.waited_blocks += usize::from(self.rows > 0);
        let Some(piece) = piece else { return Ok(None) };
        // A large piece goes out by itself, so its size does not matter.
        let bytes = if piece.rows() < ENOUGH_ROWS { piece.columns().iter().map(own_bytes).sum() } else { 0 };
        let apart = piece.rows() >= ENOUGH_ROWS
            || self.bytes + bytes > BATCH_BYTES
            || (self.rows >= ENOUGH_ROWS / 8 && !same_dictionaries(&self.pieces[0], &piece));
        let earlier = if apart { self.take()? } else { None };
        self.rows += piece.rows();
        self.bytes += bytes;
        self.pieces.push(piece);
        Ok(earlier)
    }

    pub fn is_ready(&self) -> bool {
        self.rows >= ENOUGH_ROWS || self.bytes >= BATCH_BYTES / 2 || self.waited_blocks >= MAX_WAIT_BLOCKS
    }

    pub fn take(&mut self) -> Result<Option<Batch>> {
        let Output { pieces, .. } = std::mem::take(self);
        (!pieces.is_empty()).then(|| Batch::concat_coded(&pieces)).transpose()
    }
}

fn dictionary_of(array: &ArrayRef) -> Option<&ArrayRef> {
    TextDictionary::of(array).map(TextDictionary::values)
}

fn same_dictionary(a: &ArrayRef, b: &ArrayRef) -> bool {
    dictionary_of(a).map(Arc::as_ptr) == dictionary_of(b).map(Arc::as_ptr)
}

fn same_dictionaries(a: &Batch, b: &Batch) -> bool {
    a.columns().iter().zip(b.columns()).all(|(a, b)| same_dictionary(a, b))
}

/// For a dictionary, as if its values were all equally common.
fn own_bytes(array: &ArrayRef) -> usize {
    match dictionary_of(array) {
        Some(values) => array.len() * flat_bytes(values) / values.len().max(1),
        None => flat_bytes(array),
    }
}
