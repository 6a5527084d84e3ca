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
use model::{BatchView, Result, SqlError, SqlState};

use crate::rowset::block::widest_value;
use crate::rowset::piece::Piece;

/// A batch of long strings has few rows, and then even its dictionaries are cheap to measure.
const FEW_ROWS: usize = 64;

/// Pops the next non-empty batch from the stack `pending` and applies `step` to it. If `step` runs out of memory on
/// several rows, the pending batches are cut smaller and it is tried again. Returns `None` when no rows are left.
pub fn apply_to_next<P: Piece, T>(pending: &mut Vec<P>, step: impl Fn(&P) -> Result<T>) -> Result<Option<T>> {
    while let Some(batch) = pending.pop() {
        match (batch.rows() > 0).then(|| step(&batch)) {
            Some(Err(error)) if error.state == SqlState::OUT_OF_MEMORY && batch.rows() > 1 => {
                // The later rows are likely to be as large, and each failure wastes work.
                let most = batch.rows() / 2;
                let cut = |batch: P| {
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
pub fn admit(batch: &impl Piece) -> Result<()> {
    check(passing_bytes(batch), batch.rows())
}

/// Gathers a view if [`admit`] could not judge it otherwise: its deferred columns have only a bound on their size.
///
/// Every view is settled as it leaves an operator. So gathering one never writes more than a batch may hold, and what
/// a single operator adds to that.
pub fn settle(view: BatchView) -> Result<BatchView> {
    let may_stay = view.deferred_bytes() == 0 || view.rows() > FEW_ROWS && passing_bytes(&view) <= OVERSIZE_BYTES;
    if may_stay { Ok(view) } else { view.gather().map(BatchView::from) }
}

fn passing_bytes(batch: &impl Piece) -> usize {
    let bytes = |column: &ArrayRef| match TextDictionary::of(column) {
        Some(dictionary) if batch.rows() > FEW_ROWS => flat_bytes(dictionary.keys()),
        _ => flat_bytes(column),
    };
    batch.dense_columns().map(bytes).sum::<usize>() + batch.deferred_bytes()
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringArray;
    use model::Batch;
    use model::view::Selection;

    use super::*;

    /// One of two strings, so many times. The second is long.
    fn repeated(position: u32, rows: usize) -> BatchView {
        let strings = StringArray::from(vec!["x".to_owned(), "x".repeat(OVERSIZE_BYTES / 200)]);
        BatchView::from(Batch::new(vec![Arc::new(strings)], 2)).select(&Selection::new(vec![position; rows].into()))
    }

    #[test]
    fn a_view_stays_deferred_only_while_it_is_sure_to_fit() {
        let settled = |position, rows| {
            let view = settle(repeated(position, rows)).unwrap();
            (view.deferred_bytes() > 0, admit(&view).is_ok())
        };
        assert_eq!(settled(1, 100), (true, true));
        assert_eq!(settled(1, FEW_ROWS), (false, true));
        assert_eq!(settled(0, 300), (false, true));
        assert_eq!(settled(1, 300), (false, false));
    }
}
