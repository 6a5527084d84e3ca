//! The rows of a block that no filter has rejected yet.
//!
//! While most are left they are a mask, and filters test whole columns. Once few are, they become a list of positions,
//! and only those rows are decoded.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use model::copying::positions_of;
use model::masks::take_bits;
use roaring::RoaringBitmap;

pub(super) struct Selection {
    block_rows: usize,
    count: usize,
    rows: Rows,
}

enum Rows {
    All,
    Mask(BooleanBuffer),
    Positions(ScalarBuffer<u32>),
}

impl Selection {
    /// The rows that are not deleted, among `block_rows` from `first_row` of a file.
    pub fn live(first_row: u32, block_rows: u32, deleted: Option<&RoaringBitmap>) -> Selection {
        let mut selection = Selection { block_rows: block_rows as usize, count: block_rows as usize, rows: Rows::All };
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
            selection.keep(live.finish());
        }
        selection
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn share(&self) -> f32 {
        self.count as f32 / self.block_rows as f32
    }

    /// Turns a mask into positions.
    pub fn narrow(&mut self) {
        if let Rows::Mask(mask) = &self.rows {
            self.rows = Rows::Positions(positions_of(mask).into());
        }
    }

    /// Turns the selection into positions even if it has every row, and returns them.
    pub fn list(&mut self) -> ScalarBuffer<u32> {
        self.narrow();
        let positions = self.positions().cloned().unwrap_or_else(|| (0..self.block_rows as u32).collect());
        self.rows = Rows::Positions(positions.clone());
        positions
    }

    /// The rows to decode, if not the whole block.
    pub fn positions(&self) -> Option<&ScalarBuffer<u32>> {
        if let Rows::Positions(positions) = &self.rows { Some(positions) } else { None }
    }

    /// `passed` has a bit for each row of the block.
    pub fn keep_of_block(&mut self, passed: BooleanBuffer) {
        self.keep(self.positions().map_or_else(|| passed.clone(), |positions| take_bits(&passed, positions)));
    }

    /// `passed` has a bit for each of the [positions](Self::positions), or else for each row of the block.
    pub fn keep(&mut self, passed: BooleanBuffer) {
        let passed = if let Rows::Mask(mask) = &self.rows { mask & &passed } else { passed };
        let count = passed.count_set_bits();
        if count == self.count {
            return;
        }
        self.count = count;
        self.rows = match &self.rows {
            Rows::All | Rows::Mask(_) => Rows::Mask(passed),
            Rows::Positions(positions) => {
                let mut kept = positions_of(&passed);
                kept.iter_mut().for_each(|place| *place = positions[*place as usize]);
                Rows::Positions(kept.into())
            }
        };
    }
}
