//! Keeps batches small although rows can be huge.
//!
//! A computed column can be any number of times larger than its inputs, and so can a row of many columns. There is
//! no telling beforehand, so a batch is tried, and tried again in smaller pieces if what it makes is too much.
//!
//! Invariant: a batch that passes between operators is oversize only if it is one row, and there is room to copy it.

use arrow::array::{Array, ArrayRef};
use memory::{OVERSIZE_BYTES, make_room};
use model::batch::flat_bytes;
use model::dictionary::TextDictionary;
use model::{Batch, Result, SqlError, SqlState};

use crate::rowset::block::widest_value;

/// A batch of long strings has few rows, and then even its dictionaries are cheap to measure.
const FEW_ROWS: usize = 64;

/// Pops the next non-empty batch from the stack `pending` and applies `step` to it. If `step` runs out of memory on
/// several rows, the pending batches are cut smaller and it is tried again. Returns `None` when no rows are left.
pub fn apply_to_next<T>(pending: &mut Vec<Batch>, step: impl Fn(&Batch) -> Result<T>) -> Result<Option<T>> {
    while let Some(batch) = pending.pop() {
        match (batch.rows() > 0).then(|| step(&batch)) {
            Some(Err(error)) if error.state == SqlState::OUT_OF_MEMORY && batch.rows() > 1 => {
                // The later rows are likely to be as large, and each failure wastes work.
                let most = batch.rows() / 2;
                let cut = |batch: Batch| {
                    let starts = (0..batch.rows()).step_by(most).rev();
                    starts.map(move |start| batch.slice(start, most.min(batch.rows() - start)))
                };
                *pending = pending.drain(..).chain([batch]).flat_map(cut).collect();
            }
            Some(result) => return result.map(Some),
            None => {}
        }
    }
    Ok(None)
}

/// Fails with SQLSTATE 53200 if the batch is too large to pass between operators. Unless the batch has few rows, only
/// the keys of a dictionary column count, because the operator that made the column has bounded its decoded size.
pub fn admit(batch: &Batch) -> Result<()> {
    let bytes = |column: &ArrayRef| match TextDictionary::of(column) {
        Some(dictionary) if batch.rows() > FEW_ROWS => flat_bytes(dictionary.keys()),
        _ => flat_bytes(column),
    };
    check(batch.columns().iter().map(bytes).sum(), batch.rows())
}

fn check(bytes: usize, rows: usize) -> Result<()> {
    if bytes > OVERSIZE_BYTES && rows > 1 {
        return Err(SqlError::new(SqlState::OUT_OF_MEMORY, "a batch is too large"));
    }
    make_room(bytes)
}

/// Adds up the columns of a batch as they are made, so as to give up before it has grown too large.
#[derive(Default)]
pub struct BatchSizeCheck(usize);

impl BatchSizeCheck {
    pub fn add(&mut self, column: ArrayRef) -> Result<ArrayRef> {
        let bound = TextDictionary::of(&column).map(|_| (widest_value(&column) + 4) * column.len());
        self.0 += bound.filter(|bound| self.0 + bound <= OVERSIZE_BYTES / 2).unwrap_or_else(|| flat_bytes(&column));
        check(self.0, column.len()).map(|()| column)
    }
}
