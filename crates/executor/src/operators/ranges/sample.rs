//! A uniform sample of one segment's keys, of bounded size, taken without knowing how many rows will come.
//!
//! One row is picked from each run of `stride` rows. When the sample is full, one of each two is dropped and the stride
//! doubles. The choices are pseudo-random, so that data with a period cannot hide from them. They are seeded by the first keys.
//! Otherwise segments whose rows lie in the same order would all pick the same places, and their samples be worth no more than one.

use std::sync::Arc;

use arrow::array::*;
use model::{Batch, Layout, Numeric, Result, numeric};

use crate::rowset::block::Widths;
use crate::rowset::key::hash_keys;
use crate::rowset::mix;

/// Strings are cut to this length. A splitter need not be the key of any row, so that costs only evenness.
const MAX_KEY_BYTES: usize = 128;
/// No row is more than this many times as wide as the width that is reported. The widest may all lie at the pieces' edges.
const MAX_PER_REPORTED: usize = 4;

pub struct Sample {
    /// It holds between this many rows and twice as many, once it has been offered enough.
    min_rows: usize,
    stride: usize,
    seed: u64,
    offered_rows: usize,
    offered_bytes: usize,
    widest_row: usize,
    keys: Vec<Batch>,
    rows: usize,
}

impl Sample {
    pub fn new(min_rows: usize) -> Self {
        Self {
            min_rows,
            stride: 1,
            seed: 0,
            offered_rows: 0,
            offered_bytes: 0,
            widest_row: 0,
            keys: Vec::new(),
            rows: 0,
        }
    }

    /// Counts a batch, and returns the rows whose keys are to be [added](Self::add).
    pub fn pick(&mut self, batch: &Batch) -> UInt32Array {
        let offered = self.offered_rows..self.offered_rows + batch.rows();
        self.offered_rows = offered.end;
        self.offered_bytes += batch.flat_bytes();
        self.widest_row = self.widest_row.max(Widths::of(batch.columns()).widest(batch.rows()));
        let runs = offered.start / self.stride..offered.end.div_ceil(self.stride);
        let picked = runs.map(|run| run * self.stride + mix(self.seed ^ run as u64) as usize % self.stride);
        picked.filter(|row| offered.contains(row)).map(|row| (row - offered.start) as u32).collect()
    }

    pub fn add(&mut self, keys: &Batch) -> Result<()> {
        let keys = Batch::new(keys.flatten()?.columns().iter().map(shortened).collect(), keys.rows());
        if self.keys.is_empty() {
            self.seed =
                hash_keys(keys.columns().iter(), 0, keys.rows()).into_iter().fold(0, |seed, hash| mix(seed ^ hash));
        }
        self.rows += keys.rows();
        self.keys.push(keys);
        Ok(())
    }

    /// Halves the sample for as long as it is too large.
    pub fn thin(&mut self) -> Result<()> {
        while self.rows > 2 * self.min_rows {
            self.rows /= 2;
            self.stride *= 2;
            let kept =
                (0..self.rows as u32).map(|pair| 2 * pair + (mix(self.seed ^ u64::from(pair)) & 1) as u32).collect();
            self.keys = vec![Batch::concat(&self.keys)?.take(&kept)?];
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.keys.iter().map(Batch::held_bytes).sum()
    }

    /// Empties the sample. After the keys come two columns: how many rows each row stands for, and the width
    /// to allow for each of those.
    pub fn take(&mut self) -> Result<Option<Batch>> {
        if self.rows == 0 {
            return Ok(None);
        }
        let rows = std::mem::take(&mut self.rows);
        let mut columns = Batch::concat(&std::mem::take(&mut self.keys))?.into_columns();
        let width = (self.offered_bytes / self.offered_rows).max(self.widest_row / MAX_PER_REPORTED);
        for number in [self.stride, width] {
            columns.push(Arc::new(Int64Array::from_value(number as i64, rows)));
        }
        Ok(Some(Batch::new(columns, rows)))
    }
}

fn shortened(column: &ArrayRef) -> ArrayRef {
    match Layout::of(column) {
        Layout::Text => {
            let texts = column.as_string::<i32>().iter();
            let prefixes = texts.map(|text| text.map(|text| &text[..text.floor_char_boundary(MAX_KEY_BYTES)]));
            Arc::new(prefixes.collect::<StringArray>())
        }
        Layout::Bytes => {
            let strings = column.as_binary::<i32>().iter();
            let prefixes = strings.map(|bytes| bytes.map(|bytes| &bytes[..bytes.len().min(MAX_KEY_BYTES)]));
            Arc::new(prefixes.collect::<BinaryArray>())
        }
        Layout::Numeric => {
            numeric::column::of_values(numeric::column::values(column).map(|value| value.map(Numeric::abridged)))
        }
        _ => column.clone(),
    }
}
