//! The unit in which rows move: a few thousand rows, column by column.
//!
//! A column is an Arrow array of its type's [`Layout`]. It is flat, or for text it may be a [`TextDictionary`], and the
//! form may change from batch to batch. Any column may be a slice of a longer one, may have a null buffer although no
//! row is NULL, and may hold any bits or any string beneath a NULL. `ledgerline.reencode` tests that operators cope.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::*;

use crate::copying::{join_runs, positions_of, take};
use crate::dictionary::TextDictionary;
use crate::vocabulary::is_worth_keeping;
use crate::{Interval, Layout, Result, Value, numeric};

/// Producers aim for this many rows in a batch, so that its columns stay in the processor's cache ...
pub const BATCH_ROWS: usize = 4096;
/// ... and for no more than this many bytes, unless one row is larger.
pub const BATCH_BYTES: usize = 512 << 10;

#[derive(Clone, Debug)]
pub struct Batch {
    columns: Vec<ArrayRef>,
    /// The row count is stored separately because a batch may have no columns, as for `count(*)`.
    rows: usize,
}

impl Batch {
    pub fn new(columns: Vec<ArrayRef>, rows: usize) -> Self {
        assert!(columns.iter().all(|column| column.len() == rows), "a batch's columns differ in length");
        debug_assert_eq!(columns.iter().filter_map(|column| TextDictionary::of(column)?.verify().err()).next(), None);
        Self { columns, rows }
    }

    pub fn empty(layouts: &[Layout]) -> Self {
        Self::new(layouts.iter().map(|layout| new_empty_array(&layout.data_type())).collect(), 0)
    }

    pub fn from_rows(layouts: &[Layout], rows: &[Vec<Value>]) -> Self {
        let column = |(i, &layout): (usize, &Layout)| Value::to_array(layout, rows.iter().map(|row| &row[i]));
        Self::new(layouts.iter().enumerate().map(column).collect(), rows.len())
    }

    pub fn row(&self, row: usize) -> Vec<Value> {
        self.columns.iter().map(|column| Value::from_array(column, row)).collect()
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn columns(&self) -> &[ArrayRef] {
        &self.columns
    }

    pub fn column(&self, position: usize) -> &ArrayRef {
        &self.columns[position]
    }

    pub fn into_columns(self) -> Vec<ArrayRef> {
        self.columns
    }

    /// The memory that holding this batch keeps alive, including what a slice or a dictionary only points into.
    pub fn held_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.get_array_memory_size()).sum()
    }

    /// The bytes that these rows would take if they were copied out flat.
    pub fn flat_bytes(&self) -> usize {
        self.columns.iter().map(|column| flat_bytes(column)).sum()
    }

    #[must_use]
    pub fn project(&self, positions: &[usize]) -> Self {
        Self::new(positions.iter().map(|&i| self.columns[i].clone()).collect(), self.rows)
    }

    #[must_use]
    pub fn slice(&self, offset: usize, rows: usize) -> Self {
        if (offset, rows) == (0, self.rows) {
            return self.clone();
        }
        Self::new(self.columns.iter().map(|column| column.slice(offset, rows)).collect(), rows)
    }

    /// Keeps the rows for which `keep` is true, and neither false nor NULL.
    pub fn filter(&self, keep: &BooleanArray) -> Result<Self> {
        debug_assert_eq!(keep.len(), self.rows, "a filter must have one entry for each row");
        let kept = keep.nulls().map_or_else(|| keep.values().clone(), |nulls| keep.values() & nulls.inner());
        if kept.count_set_bits() == self.rows { Ok(self.clone()) } else { self.take(&positions_of(&kept).into()) }
    }

    /// The rows at these positions; a NULL position gives a row of NULLs.
    pub fn take(&self, positions: &UInt32Array) -> Result<Self> {
        Ok(Self::new(
            self.columns.iter().map(|column| take(column, positions)).collect::<Result<_>>()?,
            positions.len(),
        ))
    }

    pub fn flatten(&self) -> Result<Self> {
        Ok(Self::new(self.columns.iter().map(flatten).collect::<Result<_>>()?, self.rows))
    }

    /// Flattens all but the dictionaries that are much smaller than their column would be.
    pub fn flatten_sparse(&self) -> Result<Self> {
        let is_dense = |text: &TextDictionary| is_worth_keeping(text.values(), self.rows);
        let column = |array: &ArrayRef| {
            if TextDictionary::of(array).is_some_and(is_dense) { Ok(array.clone()) } else { flatten(array) }
        };
        Ok(Self::new(self.columns.iter().map(column).collect::<Result<_>>()?, self.rows))
    }

    /// Joins one or more batches end to end, flat.
    pub fn concat(batches: &[Batch]) -> Result<Self> {
        Self::concat_coded(batches)?.flatten()
    }

    /// Joins one or more batches end to end. A text column stays a dictionary wherever [`concat`] keeps it as one.
    pub fn concat_coded(batches: &[Batch]) -> Result<Self> {
        let column = |i: usize| concat(&batches.iter().map(|batch| batch.columns[i].clone()).collect::<Vec<_>>());
        let columns = (0..batches[0].columns.len()).map(column).collect::<Result<_>>()?;
        Ok(Self::new(columns, batches.iter().map(Batch::rows).sum()))
    }
}

/// Turns a [`TextDictionary`] into a `StringArray`, and leaves any other array as it is.
pub fn flatten(array: &ArrayRef) -> Result<ArrayRef> {
    match TextDictionary::of(array) {
        Some(dictionary) => take(dictionary.values(), dictionary.keys()),
        None => Ok(array.clone()),
    }
}

/// Joins one or more arrays end to end. Text stays a dictionary if the parts share one, or all have small ones.
pub fn concat(parts: &[ArrayRef]) -> Result<ArrayRef> {
    if let [only] = parts {
        return Ok(only.clone());
    }
    join_runs(&parts.iter().map(|part| (part, 0..part.len())).collect::<Vec<_>>())
}

pub fn flat_bytes(array: &dyn Array) -> usize {
    if let Some(width) = array.data_type().primitive_width() {
        return width * array.len();
    }
    let span = |offsets: &[i32]| (offsets[offsets.len() - 1] - offsets[0]) as usize;
    let variable = if let Some(dictionary) = TextDictionary::of(array) {
        dictionary.lengths().into_iter().map(|length| length as usize).sum()
    } else if let Some(text) = array.as_string_opt::<i32>() {
        span(text.value_offsets())
    } else if let Some(bytes) = array.as_binary_opt::<i32>().or_else(|| numeric::column::strings(array)) {
        span(bytes.value_offsets())
    } else {
        return array.len().div_ceil(8);
    };
    variable + 4 * array.len()
}

/// A stand-in whose bits hash, equate and order (floats by `total_cmp`) as the array's SQL values do.
///
/// It is for use as a key only: `1.0` and `1.00`, or `1 day` and `24 hours`, cannot be told apart afterwards.
pub fn comparable(array: &ArrayRef) -> ArrayRef {
    match Layout::of(array) {
        // Adding zero turns -0 into 0.
        Layout::F32 => {
            let floats = array.as_primitive::<Float32Type>();
            Arc::new(floats.unary::<_, Float32Type>(|v| if v.is_nan() { f32::NAN } else { v + 0.0 }))
        }
        Layout::F64 => {
            let floats = array.as_primitive::<Float64Type>();
            Arc::new(floats.unary::<_, Float64Type>(|v| if v.is_nan() { f64::NAN } else { v + 0.0 }))
        }
        Layout::Numeric => numeric::column::keys(array),
        Layout::Interval => {
            let intervals = array.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, Decimal128Type>(|v| Interval::unpack(v).comparable()))
        }
        _ => array.clone(),
    }
}
