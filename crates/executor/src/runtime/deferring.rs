//! The part of the test mode [`super::reencode`] that gives an operator which takes views its columns in random forms.
//!
//! A column is left dense, or hidden among other rows behind a list of positions or a range. Columns share selections or have
//! their own, their NULLs are in the source or in the selection, and some have been gathered already.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use model::copying::take;
use model::view::{ColumnView, Gather, Selection, Source};
use model::{Batch, BatchView, Result};
use rand::prelude::*;

/// Stands for the sources that are not arrays, and holds their readers to the invariant of a selection.
struct Opaque(ArrayRef);

impl Gather for Opaque {
    fn gather(&self, positions: &UInt32Array) -> Result<ArrayRef> {
        let is_in_range = |&position: &u32| (position as usize) < self.0.len();
        assert!(positions.values().iter().all(is_in_range), "a position is out of range, perhaps beneath a NULL");
        take(&self.0, positions)
    }
}

/// Where a batch's rows lie in a source.
struct Shuffle {
    /// For each row of the source, the row of the batch whose value it has. A few are there twice, and not selected.
    contents: UInt32Array,
    selection: Selection,
}

impl Shuffle {
    fn new(rows: usize, random: &mut impl Rng) -> Self {
        let mut contents: Vec<u32> = (0..rows as u32).collect();
        contents.extend((0..random.random_range(0..4)).map(|_| random.random_range(0..rows as u32)));
        if random.random_ratio(1, 3) {
            let before = random.random_range(0..=contents.len() - rows);
            contents.rotate_right(before);
            return Self {
                contents: contents.into(),
                selection: Selection::range(before as u32..(before + rows) as u32),
            };
        }
        contents.shuffle(random);
        let mut positions = vec![0; rows];
        contents.iter().zip(0..).for_each(|(&row, position)| positions[row as usize] = position);
        Self { contents: contents.into(), selection: Selection::new(positions.into()) }
    }

    fn hide(&self, array: &ArrayRef, random: &mut impl Rng) -> Result<ColumnView> {
        let values = take(array, &self.contents)?;
        let selection = match array.nulls().filter(|_| random.random()) {
            // As an outer join's NULLs are: the position beneath one is that of some other row.
            Some(nulls) => {
                let position = |(&own, is_valid): (&u32, bool)| {
                    if is_valid { own } else { random.random_range(0..values.len() as u32) }
                };
                let positions = self.selection.positions().values().iter().zip(nulls).map(position).collect();
                Selection::new(UInt32Array::new(positions, Some(nulls.clone())))
            }
            None => self.selection.clone(),
        };
        let width = Source::width_of(&values);
        let source =
            if random.random() { Source::of_array(values) } else { Source::new(Arc::new(Opaque(values)), width) };
        Ok(ColumnView::deferred(source, selection))
    }
}

/// The same rows in the same order. There must be some.
pub fn defer_at_random(batch: &Batch, random: &mut impl Rng) -> Result<BatchView> {
    let shuffles = [(); 2].map(|()| Shuffle::new(batch.rows(), random));
    let column = |array: &ArrayRef| {
        if random.random_ratio(1, 4) {
            return Ok(array.clone().into());
        }
        let column = shuffles[random.random_range(0..shuffles.len())].hide(array, random)?;
        if random.random_ratio(1, 6) {
            column.gather()?;
        }
        Ok(column)
    };
    Ok(BatchView::new(batch.columns().iter().map(column).collect::<Result<_>>()?, batch.rows()))
}

#[cfg(test)]
mod tests {
    use model::Type;

    use super::*;
    use crate::rowset::samples::{Sample, TYPES, rows_of};

    #[test]
    fn rows_stay_the_same_and_each_type_is_both_dense_and_deferred() {
        let mut seen = std::collections::BTreeSet::new();
        for seed in 0..40 {
            let random = &mut StdRng::seed_from_u64(seed);
            let sample = Sample::random(&TYPES.map(|ty| (ty, 9)), 1 + seed as usize * 5, random);
            let batch = Batch::from_rows(&TYPES.map(Type::layout), &sample.rows);
            let view = defer_at_random(&batch, random).unwrap();
            seen.extend(view.columns().iter().map(|column| column.as_dense().is_some()).enumerate());
            assert!(rows_of(&view.gather().unwrap()).into_iter().eq(rows_of(&batch)), "seed {seed}");
        }
        assert_eq!(seen.len(), 2 * TYPES.len());
    }
}
