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

/// A column of so many units of one decimal place. None may have over 38 digits.
pub fn of_units<T: Copy + Into<i128>>(units: &[T], scale: u8, nulls: Option<&NullBuffer>) -> ArrayRef {
    of_short(units.iter().map(|&value| (value.into(), scale)), nulls)
}

/// A column of short values, each as its mantissa and its [header](Numeric::header).
#[inline(always)]
pub fn of_short(values: impl ExactSizeIterator<Item = (i128, u8)>, nulls: Option<&NullBuffer>) -> ArrayRef {
    const FULL_BYTES: usize = 17;
    let rows = values.len();
    assert!(nulls.is_none_or(|nulls| nulls.len() == rows) && FULL_BYTES * rows <= i32::MAX as usize);
    let mut offsets = vec![0; rows + 1];
    let mut bytes = Vec::<u8>::with_capacity(FULL_BYTES * rows);
    let target = bytes.as_mut_ptr();
    let mut end = 0;
    let mut written = 0;
    for (offset, (mantissa, header)) in offsets[1..].iter_mut().zip(values) {
        // SAFETY: there is room for every row at its full width. The next entry overwrites what is too much.
        unsafe {
            target.add(end).write(header);
            target.add(end + 1).cast::<[u8; 16]>().write(mantissa.to_le_bytes());
        }
        if nulls.is_none_or(|nulls| nulls.is_valid(written)) {
            end += FULL_BYTES - ((mantissa ^ mantissa >> 127).leading_zeros() as usize - 1) / 8;
        }
        *offset = end as i32;
        written += 1;
    }
    assert_eq!(written, rows, "there is a value for each row");
    // SAFETY: so many bytes have been written, the offsets ascend to the last of them, and each row has a bit.
    unsafe {
        bytes.set_len(end);
        bytes.shrink_to_fit();
        of_entries(BinaryArray::new_unchecked(
            OffsetBuffer::new_unchecked(offsets.into()),
            bytes.into(),
            nulls.cloned(),
        ))
    }
}

/// The mantissas of a column.
pub enum Units {
    /// None has over 18 digits.
    Narrow(Vec<i64>),
    Wide(Vec<i128>),
}

/// The inverse of [`of_units`]. `None` unless the values are short and exact, and have one scale.
pub fn units(array: &dyn Array) -> Option<(Units, u8)> {
    let strings = strings(array)?;
    let offsets = strings.value_offsets();
    let scale = *strings.value_data().get(offsets[0] as usize).filter(|&&header| header <= super::SHORT_DIGITS)?;
    let longest = offsets.iter().zip(&offsets[1..]).map(|(start, end)| end - start).max()?;
    let units = match longest {
        ..=8 => Units::Narrow(mantissas(strings, scale, |bytes, spare| {
            i64::from_le_bytes(bytes).wrapping_shl(spare).wrapping_shr(spare)
        })?),
        9..=17 => Units::Wide(mantissas(strings, scale, |bytes, spare| {
            i128::from_le_bytes(bytes).wrapping_shl(spare).wrapping_shr(spare)
        })?),
        _ => return None,
    };
    Some((units, scale))
}

/// `extend` is given the bytes from a mantissa's first on, and how many of their bits are not its own.
#[inline]
fn mantissas<T, const N: usize>(
    strings: &BinaryArray,
    header: u8,
    extend: impl Fn([u8; N], u32) -> T,
) -> Option<Vec<T>> {
    let offsets = strings.value_offsets();
    let bytes = strings.value_data();
    let mut differs = false;
    let mantissa = |(&start, &end): (&i32, &i32)| {
        let rest = &bytes[start as usize..];
        let near_the_end = || (rest.first().copied(), std::array::from_fn(|at| rest.get(at + 1).copied().unwrap_or(0)));
        let (own_header, mantissa) =
            rest.get(1..).and_then(<[u8]>::first_chunk).map_or_else(near_the_end, |chunk| (Some(rest[0]), *chunk));
        differs |= (end > start) & (own_header != Some(header));
        extend(mantissa, 8 * (N as i32 + 1 + start - end) as u32)
    };
    let mantissas = offsets.iter().zip(&offsets[1..]).map(mantissa).collect();
    (!differs).then_some(mantissas)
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
