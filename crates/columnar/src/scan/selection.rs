//! The rows of a block that no filter has rejected yet.
//!
//! While most are left, filters test whole columns. Once few are, the selection is *narrowed*, and only those rows are decoded.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use roaring::RoaringBitmap;

use crate::encoding::{Bitmap, Subset};

pub(super) struct Selection {
    block_rows: usize,
    /// It has a mask. `None` while every row is left.
    rows: Option<Subset>,
    is_narrow: bool,
}

impl Selection {
    /// The rows that are not deleted, among `block_rows` from `first_row` of a file.
    pub fn live(first_row: u32, block_rows: u32, deleted: Option<&RoaringBitmap>) -> Selection {
        let mut selection = Selection { block_rows: block_rows as usize, rows: None, is_narrow: false };
        let Some(mut deleted) = deleted.map(|all| all.range(first_row..first_row + block_rows)) else {
            return selection;
        };
        // A scan of a table's changes hides nearly all rows, so they are taken a run at a time.
        let mut runs = std::iter::from_fn(|| deleted.next_range()).peekable();
        if runs.peek().is_some() {
            let mut live = BooleanBufferBuilder::new(selection.block_rows);
            for run in runs {
                live.append_n((run.start() - first_row) as usize - live.len(), true);
                live.append_n((run.end() - run.start()) as usize + 1, false);
            }
            live.append_n(selection.block_rows - live.len(), true);
            selection.keep(&live.finish());
        }
        selection
    }

    pub fn count(&self) -> usize {
        self.rows.as_ref().map_or(self.block_rows, Subset::count)
    }

    pub fn share(&self) -> f32 {
        self.count() as f32 / self.block_rows as f32
    }

    /// From now on, only the rows that are left are decoded. It does nothing while every row is.
    pub fn narrow(&mut self) {
        self.is_narrow = self.rows.is_some();
    }

    /// Narrows it, and divides its rows into slices of at most so many.
    pub fn slices(&mut self, rows: usize) -> Vec<Subset> {
        self.narrow();
        let all = || (0..self.block_rows as u32).collect::<Vec<_>>();
        let positions = self.rows.as_ref().map_or_else(all, |rows| rows.positions().to_vec());
        positions.chunks(rows).map(|slice| Subset::listed(slice.to_vec())).collect()
    }

    /// The rows to decode, if not the whole block.
    pub fn wanted(&self) -> Option<&Subset> {
        self.rows.as_ref().filter(|_| self.is_narrow)
    }

    /// `passed` has a bit for each row of the block.
    pub fn keep_of_block(&mut self, mut passed: Bitmap) {
        assert_eq!(passed.rows, self.block_rows, "each row has a bit");
        if let Some(left) = self.rows.as_ref().and_then(Subset::mask) {
            passed.words.iter_mut().zip(&left.words).for_each(|(passed, left)| *passed &= left);
        }
        let passed = Subset::masked(passed);
        if passed.count() < self.count() {
            self.rows = Some(passed);
        }
    }

    /// `passed` has a bit for each row that is [wanted](Self::wanted), or else for each row of the block.
    pub fn keep(&mut self, passed: &BooleanBuffer) {
        let passed = Bitmap::of_mask(passed);
        self.keep_of_block(match self.wanted().and_then(Subset::mask) {
            Some(left) => passed.deposit(left),
            None => passed,
        });
    }
}
