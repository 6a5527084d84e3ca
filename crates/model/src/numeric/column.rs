//! Columns of numerics.
//!
//! Each row is one string of bytes, its [entry](Numeric::write). The strings are wrapped in a struct of one field, so that
//! the column's Arrow type tells it from one of plain bytes, which compare as they are.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, NullBufferBuilder, StructArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, Fields, i256};

use super::Numeric;

fn fields() -> Fields {
    [Arc::new(Field::new("", DataType::Binary, true))].into()
}

pub(crate) fn data_type() -> DataType {
    DataType::Struct(fields())
}

/// The strings of a column of numerics, or `None` for any other. Only the column itself tells which rows are NULL.
#[inline]
pub fn strings(array: &dyn Array) -> Option<&BinaryArray> {
    Some(array.as_struct_opt()?.column(0).as_binary())
}

/// The strings of a column of numerics, with its NULLs.
pub fn entries(array: &dyn Array) -> BinaryArray {
    let strings = strings(array).expect("the column is of numerics");
    // SAFETY: these are the parts of a valid array, and a struct has as many rows as its field.
    unsafe { BinaryArray::new_unchecked(strings.offsets().clone(), strings.values().clone(), array.nulls().cloned()) }
}

pub fn of_entries(entries: BinaryArray) -> ArrayRef {
    let nulls = entries.nulls().cloned();
    Arc::new(StructArray::new(fields(), vec![Arc::new(entries)], nulls))
}

pub fn values(array: &dyn Array) -> impl Iterator<Item = Option<Numeric>> {
    let entries = entries(array);
    (0..entries.len()).map(move |row| entries.is_valid(row).then(|| Numeric::read(entries.value(row))))
}

pub fn of_values(values: impl IntoIterator<Item = Option<Numeric>>) -> ArrayRef {
    build(values, Numeric::write)
}

/// A column that holds each value's [key](Numeric::write_key) in place of its entry.
pub(crate) fn keys(array: &dyn Array) -> ArrayRef {
    build(values(array), Numeric::write_key)
}

fn build(values: impl IntoIterator<Item = Option<Numeric>>, write: impl Fn(&Numeric, &mut Vec<u8>)) -> ArrayRef {
    let values = values.into_iter();
    let rows = values.size_hint().0;
    let mut nulls = NullBufferBuilder::new(rows);
    let mut bytes = Vec::new();
    let mut ends = Vec::with_capacity(rows + 1);
    ends.push(0);
    for value in values {
        nulls.append(value.is_some());
        value.iter().for_each(|value| write(value, &mut bytes));
        ends.push(i32::try_from(bytes.len()).expect("no batch is so large"));
    }
    bytes.shrink_to_fit();
    of_entries(BinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls.finish()))
}

pub fn is_long(entry: &[u8]) -> bool {
    entry.first() == Some(&Numeric::LONG_HEADER)
}

/// The bytes of the entries of the long values.
pub fn long_bytes(array: &dyn Array) -> usize {
    entries(array).iter().flatten().filter(|entry| is_long(entry)).map(<[u8]>::len).sum()
}

/// Each row [packed](Numeric::pack), unless some value is long.
pub fn pack(array: &dyn Array) -> Option<Vec<i256>> {
    values(array).map(|value| value.map_or(Some(i256::ZERO), |value| value.pack())).collect()
}

pub fn unpack(packed: &[i256], nulls: Option<&NullBuffer>) -> ArrayRef {
    let is_valid = |row| nulls.is_none_or(|nulls| nulls.is_valid(row));
    of_values(packed.iter().enumerate().map(|(row, &bits)| is_valid(row).then(|| Numeric::unpack(bits))))
}
