//! How a join's columns are stored, measured and gathered.
//!
//! Text leaves a join as a [`TextDictionary`] over the build side's column, so no byte of it is copied for each match.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::UInt32Type;
use model::Result;
use model::batch::TextDictionary;

/// A text column with more distinct values than this is left as it is.
const FEW_VALUES: usize = 1024;

/// Makes repetitive text a small dictionary, which whatever groups or filters by it can handle once for each value.
pub fn deduplicate(column: ArrayRef) -> ArrayRef {
    let Some(text) = column.as_string_opt::<i32>() else { return column };
    let most = FEW_VALUES.min(text.len() / 2);
    let (mut numbers, mut values) = (hashbrown::HashMap::new(), Vec::new());
    let mut keys = Vec::with_capacity(text.len());
    for value in text {
        keys.push(value.map_or(0, |value| {
            *numbers.entry(value).or_insert_with(|| {
                values.push(value);
                values.len() as u32 - 1
            })
        }));
        if values.len() > most {
            return column.clone();
        }
    }
    if values.is_empty() {
        return column.clone();
    }
    let keys = UInt32Array::new(keys.into(), text.nulls().cloned());
    Arc::new(TextDictionary::new(keys, Arc::new(StringArray::from(values))))
}

/// The values of a build column at these rows. A NULL row gives NULL, but must still hold a valid position.
pub fn gather(column: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    if column.as_string_opt::<i32>().is_none() {
        return Ok(arrow::compute::take(column, rows, None)?);
    }
    let nulls = column.nulls().map(|nulls| {
        NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), |i| nulls.is_valid(rows.value(i) as usize)))
    });
    let keys = UInt32Array::new(rows.values().clone(), NullBuffer::union(rows.nulls(), nulls.as_ref()));
    Ok(Arc::new(TextDictionary::try_new(keys, column.clone())?))
}

fn offsets(array: &dyn Array) -> Option<&[i32]> {
    let text = array.as_string_opt::<i32>().map(|text| text.value_offsets());
    text.or_else(|| array.as_binary_opt::<i32>().map(|bytes| bytes.value_offsets()))
}

/// The bytes that one value takes when it is flat.
pub fn value_bytes(array: &dyn Array, row: usize) -> usize {
    match (array.as_dictionary_opt::<UInt32Type>(), offsets(array)) {
        (Some(dictionary), _) => dictionary.key(row).map_or(0, |key| value_bytes(dictionary.values(), key)),
        (_, Some(offsets)) => (offsets[row + 1] - offsets[row]) as usize,
        _ => array.data_type().primitive_width().unwrap_or(1),
    }
}

/// No less than the greatest [`value_bytes`].
pub fn widest_value(array: &dyn Array) -> usize {
    match (array.as_dictionary_opt::<UInt32Type>(), offsets(array)) {
        (Some(dictionary), _) if dictionary.values().len() <= 8 * array.len() => widest_value(dictionary.values()),
        (Some(_), _) => (0..array.len()).map(|row| value_bytes(array, row)).max().unwrap_or(0),
        (_, Some(offsets)) => offsets.windows(2).map(|ends| ends[1] - ends[0]).max().unwrap_or(0) as usize,
        _ => array.data_type().primitive_width().unwrap_or(1),
    }
}
