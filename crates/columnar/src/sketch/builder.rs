//! Gathers a file's statistics while it is written.
//!
//! Every value is counted for distinctness. Frequent values come from a sample of rows, which is thinned by half
//! whenever it fills, so that each row of the file is equally likely to be in it.

use std::collections::BTreeMap;

use foldhash::HashMap;
use model::batch::flat_bytes;
use model::{Batch, ColumnNumber, Type, Value};

use super::distinct::DistinctCounter;
use super::{ColumnSketch, Sketch, widen};
use crate::encoding::PlainBlock;
use crate::scramble::scramble;
use crate::strings::Strings;

/// Shared by the columns.
const SAMPLED_VALUES: usize = 32 << 10;
const MAX_SAMPLED_ROWS: usize = 4096;
/// Longer strings are cut in the sample, and are never reported as frequent.
const MAX_SAMPLED_LENGTH: usize = 64;

pub(crate) struct SketchBuilder {
    columns: Vec<ColumnBuilder>,
    rows: u64,
    sampled_rows: usize,
    max_sampled_rows: usize,
    /// One row is sampled from each stretch of this many.
    stride: u64,
    next_sampled_row: u64,
}

struct ColumnBuilder {
    number: ColumnNumber,
    sketch: ColumnSketch,
    sample: Vec<Value>,
}

impl SketchBuilder {
    pub fn new(columns: &[(ColumnNumber, Type)]) -> Self {
        let column = |&(number, _): &_| ColumnBuilder { number, sketch: ColumnSketch::default(), sample: Vec::new() };
        Self {
            columns: columns.iter().map(column).collect(),
            rows: 0,
            sampled_rows: 0,
            max_sampled_rows: (SAMPLED_VALUES / columns.len().max(1)).clamp(16, MAX_SAMPLED_ROWS),
            stride: 1,
            next_sampled_row: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        let column = |column: &ColumnBuilder| {
            let strings = matches!(column.sample.first(), Some(Value::Text(_) | Value::Bytes(_) | Value::Null));
            let heap = if strings { MAX_SAMPLED_LENGTH / 2 } else { column.sample.last().map_or(0, Value::heap_bytes) };
            let value = size_of::<Value>() + heap;
            DistinctCounter::HELD_BYTES + column.sample.capacity() * value
        };
        self.columns.iter().map(column).sum()
    }

    /// Takes each column of a block, before the block is [sampled](Self::sample). If `new_strings` are given, all the
    /// block's other values have been counted before.
    pub fn count(&mut self, column: usize, block: &PlainBlock, new_strings: Option<Strings>) {
        let sketch = &mut self.columns[column].sketch;
        let zone = block.zone;
        let rows = block.array.len() as f64;
        sketch.rows += rows;
        sketch.nulls += f64::from(zone.nulls);
        sketch.bytes += flat_bytes(block.array) as f64;
        if zone.has_values() {
            sketch.spans += (rows - f64::from(zone.nulls)) * zone.max.abs_diff(zone.min) as f64;
            sketch.distinct.count(block, new_strings);
        }
    }

    /// About how many distinct values a column has had so far.
    pub fn distinct_values(&self, column: usize) -> f64 {
        self.columns[column].sketch.distinct.estimate()
    }

    pub fn sample(&mut self, block: &Batch) {
        let end = self.rows + block.rows() as u64;
        while self.next_sampled_row < end {
            if self.sampled_rows == self.max_sampled_rows {
                self.thin_sample();
            }
            let row = (self.next_sampled_row - self.rows) as usize;
            for (column, array) in self.columns.iter_mut().zip(block.columns()) {
                column.sample.push(shorten(Value::from_array(array, row)));
            }
            self.sampled_rows += 1;
            // A place of its own in each stretch, lest the stride fall in step with a pattern in the rows.
            let stretch = self.next_sampled_row / self.stride + 1;
            self.next_sampled_row = stretch * self.stride + scramble(stretch as i64) % self.stride;
        }
        self.rows = end;
    }

    /// Keeps one of each pair, chosen at random.
    fn thin_sample(&mut self) {
        self.stride *= 2;
        self.sampled_rows /= 2;
        for column in &mut self.columns {
            for pair in 0..self.sampled_rows {
                let choice = scramble((pair as u64 ^ self.stride << 32) as i64) as usize % 2;
                column.sample.swap(pair, 2 * pair + choice);
            }
            column.sample.truncate(self.sampled_rows);
        }
    }

    pub fn sketch(&self) -> Sketch {
        let columns = self.columns.iter().map(|column| (column.number, self.column_sketch(column)));
        Sketch { rows: self.rows as f64, columns: columns.collect::<BTreeMap<_, _>>() }
    }

    fn column_sketch(&self, column: &ColumnBuilder) -> ColumnSketch {
        let mut sketch = column.sketch.clone();
        let mut counts = HashMap::<&Value, (u32, usize)>::default();
        for (place, value) in column.sample.iter().enumerate().filter(|(_, value)| !value.is_null()) {
            widen(&mut sketch.bounds, value);
            counts.entry(value).or_insert((0, place)).0 += 1;
        }
        // Among many values, some are seen twice by luck.
        let least = if self.stride == 1 { 1 } else { 3 };
        let mut counts: Vec<_> =
            counts.into_iter().filter(|&(value, (count, _))| count >= least && !is_cut(value)).collect();
        // In an order that does not depend on the hash table's, so that equal rows make equal files.
        counts.sort_unstable_by_key(|&(_, (count, place))| (std::cmp::Reverse(count), place));
        let weight = self.rows as f64 / self.sampled_rows as f64;
        let frequent = counts.into_iter().take(super::MAX_FREQUENT);
        sketch.frequent = frequent.map(|(value, (count, _))| (value.clone(), f64::from(count) * weight)).collect();
        sketch
    }
}

fn shorten(value: Value) -> Value {
    match value {
        Value::Text(text) if text.len() > MAX_SAMPLED_LENGTH => {
            Value::Text(text[..text.ceil_char_boundary(MAX_SAMPLED_LENGTH)].to_owned())
        }
        Value::Bytes(bytes) if bytes.len() > MAX_SAMPLED_LENGTH => Value::Bytes(bytes[..MAX_SAMPLED_LENGTH].to_vec()),
        Value::Numeric(number) => Value::Numeric(number.abridged()),
        other => other,
    }
}

fn is_cut(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.len() >= MAX_SAMPLED_LENGTH,
        Value::Bytes(bytes) => bytes.len() >= MAX_SAMPLED_LENGTH,
        Value::Numeric(number) => number.is_huge(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use model::Layout;
    use model::numeric::{Long, ten_to};

    use super::*;

    #[test]
    fn a_sample_does_not_hold_huge_numerics_whole() {
        let rows = [0, 5000].map(|scale| vec![Value::Numeric(Long { units: ten_to(5000), scale }.into())]);
        let mut builder = SketchBuilder::new(&[(ColumnNumber(1), Type::Numeric)]);
        builder.sample(&Batch::from_rows(&[Layout::Numeric], &rows));
        assert!(builder.columns[0].sample.iter().all(|value| is_cut(value) && value.heap_bytes() < 256));
    }
}
