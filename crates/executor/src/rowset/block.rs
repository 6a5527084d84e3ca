//! Cuts rows into pieces of bounded size. A count of rows bounds nothing, because one string may be megabytes.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute;
use model::batch::{BATCH_ROWS, flat_bytes};
use model::dictionary::TextDictionary;
use model::{Batch, Result};

/// The target size of a spilled block. It is small because a merge holds one block of each run in memory at once.
pub const BLOCK_BYTES: usize = 64 << 10;

/// A column with no string longer than this is counted as if all were as long as its longest.
const SHORT_STRING: usize = 32;

/// Tells the most that each row of some columns takes when it is flat.
pub struct Widths {
    fixed: usize,
    /// For each column with long strings, its offsets; and, for a dictionary, its keys.
    variable: Vec<(OffsetBuffer<i32>, Option<UInt32Array>)>,
}

impl Widths {
    pub fn of(columns: &[ArrayRef]) -> Self {
        let mut widths = Self { fixed: 0, variable: Vec::new() };
        for column in columns {
            widths.fixed += column.data_type().primitive_width().unwrap_or(4);
            let dictionary = TextDictionary::of(column);
            let Some(offsets) = offsets(dictionary.map_or(column, |dictionary| dictionary.values())) else { continue };
            match widest_value(column) {
                longest @ ..=SHORT_STRING => widths.fixed += longest,
                _ => widths.variable.push((offsets.clone(), dictionary.map(|dictionary| dictionary.keys().clone()))),
            }
        }
        widths
    }

    #[inline]
    pub fn row(&self, row: usize) -> usize {
        let length = |(offsets, keys): &(OffsetBuffer<i32>, Option<UInt32Array>)| match keys {
            Some(keys) if keys.is_null(row) => 0,
            _ => {
                let at = keys.as_ref().map_or(row, |keys| keys.value(row) as usize);
                (offsets[at + 1] - offsets[at]) as usize
            }
        };
        self.fixed + self.variable.iter().map(length).sum::<usize>()
    }

    /// The most that any of the first `rows` takes.
    pub fn widest(&self, rows: usize) -> usize {
        if self.variable.is_empty() { self.fixed } else { (0..rows).map(|row| self.row(row)).max().unwrap_or(0) }
    }

    /// How many of the first of these rows make a piece of at most `bytes`: at least one, at most a batch.
    pub fn fitting(&self, rows: impl ExactSizeIterator<Item = usize>, bytes: usize) -> usize {
        if self.variable.is_empty() {
            return (bytes / self.fixed.max(1)).clamp(1, BATCH_ROWS).min(rows.len());
        }
        let mut total = 0;
        let fits = |&row: &usize| {
            let is_first = total == 0;
            total += self.row(row);
            is_first || total <= bytes
        };
        rows.take(BATCH_ROWS).take_while(fits).count()
    }
}

pub fn offsets(array: &dyn Array) -> Option<&OffsetBuffer<i32>> {
    let text = array.as_string_opt::<i32>().map(|text| text.offsets());
    let bytes = || array.as_binary_opt::<i32>().or_else(|| model::numeric::column::strings(array));
    text.or_else(|| bytes().map(|bytes| bytes.offsets()))
}

pub fn longest_string(offsets: &[i32]) -> usize {
    offsets.iter().zip(&offsets[1..]).fold(0, |longest, (start, end)| longest.max(end - start)) as usize
}

/// No less than the bytes that any one value takes when it is flat.
pub fn widest_value(array: &dyn Array) -> usize {
    let Some(dictionary) = TextDictionary::of(array) else {
        let fixed = || array.data_type().primitive_width().unwrap_or(1);
        return offsets(array).map_or_else(fixed, |offsets| longest_string(offsets));
    };
    match offsets(dictionary.values()) {
        Some(offsets) if offsets.len() > 8 * array.len() => dictionary.lengths().into_iter().fold(0, u32::max) as usize,
        _ => widest_value(dictionary.values()),
    }
}

/// Slices of a batch, none empty, and none over `bytes` unless it is a single row.
pub fn pieces(batch: &Batch, bytes: usize) -> Vec<Batch> {
    let widths = Widths::of(batch.columns());
    let mut rest: Range<usize> = 0..batch.rows();
    let mut pieces = Vec::new();
    while !rest.is_empty() {
        let rows = widths.fitting(rest.clone(), bytes);
        pieces.push(batch.slice(rest.start, rows));
        rest.start += rows;
    }
    pieces
}

/// Flattens a batch, and copies any column whose buffers are much larger than its rows need, so that holding the result
/// does not keep those buffers alive.
pub fn owned(batch: &Batch) -> Result<Batch> {
    let own = |column: &ArrayRef| {
        if column.get_buffer_memory_size() <= flat_bytes(column) * 5 / 4 + 256 {
            return Ok(column.clone());
        }
        // Arrow copies what it joins, but only if there are two parts.
        Ok(compute::concat(&[column, &column.slice(0, 0)])?)
    };
    Ok(Batch::new(batch.flatten()?.columns().iter().map(own).collect::<Result<_>>()?, batch.rows()))
}

/// Joins one or more batches end to end, freeing each column's parts before it copies the next.
pub fn concat(mut batches: Vec<Batch>) -> Result<Batch> {
    if batches.len() == 1 {
        return Ok(batches.remove(0));
    }
    let width = batches[0].columns().len();
    let rows = batches.iter().map(Batch::rows).sum();
    let mut sources: Vec<_> = batches.into_iter().map(|batch| batch.into_columns().into_iter()).collect();
    let next_column = |_| {
        let parts: Vec<ArrayRef> = sources.iter_mut().filter_map(Iterator::next).collect();
        model::batch::concat(&parts)
    };
    Ok(Batch::new((0..width).map(next_column).collect::<Result<_>>()?, rows))
}

/// What an operator outputs to say that it is still working.
pub fn no_rows() -> Batch {
    Batch::new(Vec::new(), 0)
}
