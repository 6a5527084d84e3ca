//! Joins the tiny batches that selective filters leave, before they reach an operator that pays for each batch.
//!
//! Invariant: the batches that are held share their dictionaries, so they stay dictionaries when joined, and
//! keep no more alive than one batch does. A few rows with dictionaries of their own are flattened to that end.

use std::sync::Arc;

use arrow::array::ArrayRef;
use futures::TryStreamExt;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::dictionary::TextDictionary;
use model::{Batch, Result};

use crate::stream::{self, Rows};

/// A batch with this many rows passes untouched.
const LARGE_ENOUGH: usize = BATCH_ROWS / 8;
/// A tiny batch may be a slice of a large one.
const MAX_HELD: usize = 32;
/// A dictionary saves less than a batch costs, for rows that take no more than this when flat.
const MAX_FLATTENED_BYTES: usize = 8 << 10;

/// Keeps the order of rows.
pub fn coalesce(mut input: Rows) -> Rows {
    stream::generate(|output| async move {
        let mut held = Held::default();
        // The first batch is often the only one, or all that a LIMIT needs.
        let mut is_first = true;
        while let Some(mut batch) = input.try_next().await? {
            let passes = std::mem::take(&mut is_first) || batch.rows() >= LARGE_ENOUGH;
            let differs = held.batches.first().is_some_and(|first| !share_dictionaries(first, &batch));
            if !passes && differs && held.bytes.max(batch.flat_bytes()) <= MAX_FLATTENED_BYTES {
                held.batches = held.batches.iter().map(Batch::flatten).collect::<Result<_>>()?;
                batch = batch.flatten()?;
            } else if !held.batches.is_empty() && (passes || differs) {
                output.emit(held.take()?).await;
            }
            if passes {
                output.emit(batch).await;
            } else if held.push(batch) {
                output.emit(held.take()?).await;
            }
        }
        if !held.batches.is_empty() {
            output.emit(held.take()?).await;
        }
        Ok(())
    })
}

#[derive(Default)]
struct Held {
    batches: Vec<Batch>,
    rows: usize,
    bytes: usize,
}

impl Held {
    /// Returns whether there is now enough.
    fn push(&mut self, batch: Batch) -> bool {
        self.rows += batch.rows();
        self.bytes += batch.flat_bytes();
        self.batches.push(batch);
        self.rows >= BATCH_ROWS / 2 || self.bytes >= BATCH_BYTES / 2 || self.batches.len() >= MAX_HELD
    }

    fn take(&mut self) -> Result<Batch> {
        Batch::concat_coded(&std::mem::take(self).batches)
    }
}

fn dictionary(array: &ArrayRef) -> Option<&ArrayRef> {
    TextDictionary::of(array).map(TextDictionary::values)
}

fn share_dictionaries(a: &Batch, b: &Batch) -> bool {
    a.columns().iter().zip(b.columns()).all(|(a, b)| match (dictionary(a), dictionary(b)) {
        (Some(a), Some(b)) => Arc::ptr_eq(a, b),
        (a, b) => a.is_none() && b.is_none(),
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use model::dictionary::DictionaryValues;

    use super::*;

    #[tokio::test]
    async fn single_rows_are_joined_although_each_has_its_own_dictionary() {
        let texts: Vec<_> = (0..=MAX_HELD).map(|number| number.to_string()).collect();
        let mut rows = texts.clone().into_iter().map(|text| {
            let values = DictionaryValues::new(&StringArray::from(vec![text]));
            Batch::new(vec![TextDictionary::repeat(&values, 1).into_array()], 1)
        });
        let batches: Vec<_> = coalesce(stream::pull(move || Ok(rows.next()))).try_collect().await.unwrap();
        assert_eq!(batches.iter().map(Batch::rows).collect::<Vec<_>>(), [1, MAX_HELD]);
        assert_eq!(batches[1].column(0).as_ref(), &StringArray::from(texts[1..].to_vec()) as &dyn arrow::array::Array);
    }
}
