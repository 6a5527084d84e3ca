//! A batch as bytes, for a spill file or the wire.
//!
//! These bytes are written once and read once, so the compression must cost less than the copying it saves.
//! Integers are stored as distances from the batch's least, and text with few values stays a dictionary. Bytes that
//! are going to a disk or another machine are dear, so distances are cut to the bit and other text goes through LZ4.
//! For the next process or the page cache they take 0, 1, 2 or 4 whole bytes. The caller adds the checksum.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, SqlError, bits, strings};

use crate::make_room;

/// A layout is written as its position here.
const LAYOUTS: [Layout; 11] = {
    use Layout::*;
    [Bool, I16, I32, I64, I128, F32, F64, Numeric, Interval, Text, Bytes]
};
/// In place of a width: the values follow as they are in memory.
const VERBATIM: u8 = 0xff;
/// So many distances are cut to the bit at a time. They fill whole bytes at any width.
const STRIDE: usize = 512;
/// No batch is longer, so a damaged count cannot ask for the moon.
const MAX_ROWS: usize = 1 << 26;

/// In place of a layout: keys, and then the strings that they stand for.
const DICTIONARY: u8 = 0xfe;

/// How much work to spend on saving bytes.
#[derive(Clone, Copy, PartialEq)]
pub enum Compression {
    Tight,
    /// Over loopback, copying is several times cheaper.
    None,
}

pub fn pack(batch: &Batch, compression: Compression, out: &mut Vec<u8>) -> Result<()> {
    crate::refusable(|| pack_columns(batch, compression, out))
}

fn pack_columns(batch: &Batch, compression: Compression, out: &mut Vec<u8>) -> Result<()> {
    let batch = batch.flatten_sparse()?;
    let bytes = batch.flat_bytes();
    make_room(bytes)?;
    out.reserve(if compression == Compression::None { bytes + 64 } else { bytes / 2 + 64 });
    out.extend((batch.rows() as u32).to_le_bytes());
    out.extend((batch.columns().len() as u32).to_le_bytes());
    for column in batch.columns() {
        let layout = Layout::of(column);
        let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
        let dictionary = TextDictionary::of(column);
        let listed = LAYOUTS.iter().position(|&listed| listed == layout).expect("every layout is listed");
        out.push(if dictionary.is_some() { DICTIONARY } else { listed as u8 });
        out.push(nulls.is_some().into());
        if let Some(nulls) = nulls {
            pack_bits(nulls.inner(), out);
        }
        if let Some(dictionary) = dictionary {
            pack_integers(dictionary.keys().values(), compression, out);
            out.extend((dictionary.values().len() as u32).to_le_bytes());
            pack_strings(dictionary.values().as_string::<i32>(), compression, out);
            continue;
        }
        match layout {
            Layout::Bool => pack_bits(column.as_boolean().values(), out),
            Layout::I16 => pack_integers(column.as_primitive::<Int16Type>().values(), compression, out),
            Layout::I32 => pack_integers(column.as_primitive::<Int32Type>().values(), compression, out),
            Layout::I64 => pack_integers(column.as_primitive::<Int64Type>().values(), compression, out),
            Layout::I128 => pack_integers(column.as_primitive::<Decimal128Type>().values(), compression, out),
            Layout::F32 => out.extend_from_slice(column.as_primitive::<Float32Type>().values().inner()),
            Layout::F64 => out.extend_from_slice(column.as_primitive::<Float64Type>().values().inner()),
            Layout::Numeric => compress(column.as_primitive::<Decimal256Type>().values().inner(), compression, out),
            Layout::Interval => {
                compress(column.as_primitive::<IntervalMonthDayNanoType>().values().inner(), compression, out)
            }
            Layout::Text => pack_strings(column.as_string::<i32>(), compression, out),
            // These are mostly the pieces of a COPY, and LZ4 would hold up the one thread that distributes them.
            Layout::Bytes => pack_strings(column.as_binary::<i32>(), Compression::None, out),
        }
    }
    Ok(())
}

pub fn unpack(bytes: &[u8]) -> Result<Batch> {
    let mut input = Input(bytes);
    let rows = input.length()?;
    let columns = input.length()?;
    if rows > MAX_ROWS {
        return Err(malformed());
    }
    crate::refusable(|| Ok(Batch::new((0..columns).map(|_| input.column(rows)).collect::<Result<_>>()?, rows)))
}

trait Integer: ArrowNativeType + Ord + Into<i128> {
    fn wrap(value: i128) -> Self;
    /// The low 32 bits of `self - least`.
    fn distance(self, least: Self) -> u32;
    fn plus(self, distance: u32) -> Self;
}

macro_rules! integer {
    ($($native:ty),*) => {$(
        impl Integer for $native {
            fn wrap(value: i128) -> Self {
                value as Self
            }

            fn distance(self, least: Self) -> u32 {
                self.wrapping_sub(least) as u32
            }

            fn plus(self, distance: u32) -> Self {
                self.wrapping_add(distance as Self)
            }
        }
    )*};
}
integer!(i16, i32, u32, i64, i128);

fn pack_integers<T: Integer>(values: &[T], compression: Compression, out: &mut Vec<u8>) {
    let first = values.first().copied().unwrap_or_default();
    let (least, most) = values.iter().fold((first, first), |(least, most), &value| (least.min(value), most.max(value)));
    let width = match u128::BITS - most.into().abs_diff(least.into()).leading_zeros() {
        33.. => VERBATIM,
        needed if needed == 0 || compression == Compression::Tight => needed as u8,
        needed => needed.next_power_of_two().max(8) as u8,
    };
    out.push(width);
    out.extend(least.into().to_le_bytes());
    match width {
        0 => {}
        8 => narrow::<T, 1>(values, least, out),
        16 => narrow::<T, 2>(values, least, out),
        32 => narrow::<T, 4>(values, least, out),
        VERBATIM => out.extend_from_slice(values.to_byte_slice()),
        _ => {
            let mut distances = [0; STRIDE];
            for stride in values.chunks(STRIDE) {
                distances.iter_mut().zip(stride).for_each(|(distance, value)| *distance = value.distance(least).into());
                bits::pack(&distances[..stride.len()], 0, width.into(), out);
            }
        }
    }
}

fn widen_bits<T: Integer>(packed: &[u8], width: usize, rows: usize, least: T) -> Vec<T> {
    let mut values = Vec::with_capacity(rows);
    let mut distances = [[0; 8]; STRIDE / 8];
    let mut with_slack = [0; 4 * STRIDE + bits::SLACK];
    for stride in packed.chunks(bits::packed_bytes(STRIDE, width)) {
        let count = STRIDE.min(rows - values.len());
        with_slack[..stride.len()].copy_from_slice(stride);
        bits::unpack(&with_slack, width, &mut distances[..count.div_ceil(8)]);
        values.extend(distances.as_flattened()[..count].iter().map(|&distance| least.plus(distance)));
    }
    values
}

fn narrow<T: Integer, const WIDTH: usize>(values: &[T], least: T, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + values.len() * WIDTH, 0);
    for (bytes, value) in out[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
        bytes.copy_from_slice(&value.distance(least).to_le_bytes()[..WIDTH]);
    }
}

fn widen<T: Integer, const WIDTH: usize>(bytes: &[u8], least: T) -> Vec<T> {
    let value = |bytes: &[u8; WIDTH]| {
        let mut distance = [0; 4];
        distance[..WIDTH].copy_from_slice(bytes);
        least.plus(u32::from_le_bytes(distance))
    };
    bytes.as_chunks::<WIDTH>().0.iter().map(value).collect()
}

fn pack_bits(bits: &BooleanBuffer, out: &mut Vec<u8>) {
    out.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
}

fn pack_strings<T: ByteArrayType<Offset = i32>>(
    strings: &GenericByteArray<T>,
    compression: Compression,
    out: &mut Vec<u8>,
) {
    let offsets = strings.value_offsets();
    let lengths: Vec<i32> = offsets.iter().zip(&offsets[1..]).map(|(start, end)| end - start).collect();
    pack_integers(&lengths, compression, out);
    compress(&strings.value_data()[offsets[0] as usize..offsets[lengths.len()] as usize], compression, out);
}

fn compress(bytes: &[u8], compression: Compression, out: &mut Vec<u8>) {
    let compressed = (compression == Compression::Tight).then(|| lz4_flex::block::compress(bytes));
    // The reader knows how long the bytes are, and takes that length to mean that they are as they were.
    let stored = compressed.as_deref().filter(|compressed| compressed.len() < bytes.len()).unwrap_or(bytes);
    out.extend((stored.len() as u32).to_le_bytes());
    out.extend_from_slice(stored);
}

struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(malformed)
    }

    fn fixed<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("N bytes were taken"))
    }

    fn length(&mut self) -> Result<usize> {
        Ok(u32::from_le_bytes(self.fixed()?) as usize)
    }

    fn column(&mut self, rows: usize) -> Result<ArrayRef> {
        let [layout, has_nulls] = self.fixed()?;
        let nulls = if has_nulls == 0 { None } else { Some(NullBuffer::new(self.bits(rows)?)) };
        if layout == DICTIONARY {
            let keys = UInt32Array::new(self.integers(rows)?, nulls);
            let entries = self.length()?.min(rows);
            let values = DictionaryValues::new(&self.strings::<Utf8Type>(entries, None)?);
            return Ok(TextDictionary::new(keys, &values).map_err(|_| malformed())?.into_array());
        }
        Ok(match LAYOUTS.get(usize::from(layout)).ok_or_else(malformed)? {
            Layout::Bool => Arc::new(BooleanArray::new(self.bits(rows)?, nulls)),
            Layout::I16 => Arc::new(Int16Array::new(self.integers(rows)?, nulls)),
            Layout::I32 => Arc::new(Int32Array::new(self.integers(rows)?, nulls)),
            Layout::I64 => Arc::new(Int64Array::new(self.integers(rows)?, nulls)),
            Layout::I128 => Arc::new(Decimal128Array::new(self.integers(rows)?, nulls)),
            Layout::F32 => Arc::new(Float32Array::new(self.verbatim(rows)?, nulls)),
            Layout::F64 => Arc::new(Float64Array::new(self.verbatim(rows)?, nulls)),
            Layout::Numeric => Arc::new(Decimal256Array::new(self.compressed(rows)?, nulls)),
            Layout::Interval => Arc::new(IntervalMonthDayNanoArray::new(self.compressed(rows)?, nulls)),
            Layout::Text => Arc::new(self.strings::<Utf8Type>(rows, nulls)?),
            Layout::Bytes => Arc::new(self.strings::<BinaryType>(rows, nulls)?),
        })
    }

    fn bits(&mut self, rows: usize) -> Result<BooleanBuffer> {
        Ok(BooleanBuffer::new(Buffer::from(self.take(rows.div_ceil(8))?), 0, rows))
    }

    fn verbatim<T: ArrowNativeType>(&mut self, rows: usize) -> Result<ScalarBuffer<T>> {
        Ok(Buffer::from(self.take(rows * size_of::<T>())?).into())
    }

    fn integers<T: Integer>(&mut self, rows: usize) -> Result<ScalarBuffer<T>> {
        let [width] = self.fixed()?;
        let least = T::wrap(i128::from_le_bytes(self.fixed()?));
        Ok(match width {
            0 => vec![least; rows].into(),
            8 => widen::<T, 1>(self.take(rows)?, least).into(),
            16 => widen::<T, 2>(self.take(rows * 2)?, least).into(),
            32 => widen::<T, 4>(self.take(rows * 4)?, least).into(),
            1..32 => widen_bits(self.take(bits::packed_bytes(rows, width.into()))?, width.into(), rows, least).into(),
            _ => self.verbatim(rows)?,
        })
    }

    fn compressed<T: ArrowNativeType>(&mut self, values: usize) -> Result<ScalarBuffer<T>> {
        let length = self.length()?;
        let compressed = self.take(length)?;
        let bytes = values * size_of::<T>();
        // LZ4 cannot do better than 255 to 1.
        if bytes / 256 > length {
            return Err(malformed());
        }
        make_room(bytes)?;
        if length == bytes {
            return Ok(Buffer::from(compressed).into());
        }
        let mut buffer = MutableBuffer::from_len_zeroed(bytes);
        match lz4_flex::block::decompress_into(compressed, &mut buffer) {
            Ok(written) if written == bytes => Ok(buffer.into()),
            _ => Err(malformed()),
        }
    }

    fn strings<T>(&mut self, rows: usize, nulls: Option<NullBuffer>) -> Result<GenericByteArray<T>>
    where
        T: ByteArrayType<Offset = i32>,
    {
        let offsets = strings::offsets_of(&self.integers::<i32>(rows)?).ok_or_else(malformed)?;
        let bytes = self.compressed::<u8>(offsets[rows] as usize)?.into_inner();
        strings::from_parts(offsets, bytes, nulls).ok_or_else(malformed)
    }
}

fn malformed() -> SqlError {
    SqlError::corrupted("a packed batch is malformed")
}

#[cfg(test)]
mod tests {
    use model::Value;
    use proptest::prelude::*;

    use super::*;

    fn value(layout: Layout, bits: i128) -> Value {
        match layout {
            _ if bits % 5 == 1 => Value::Null,
            Layout::Bool => Value::Bool(bits % 2 == 0),
            Layout::I16 | Layout::I32 | Layout::I64 | Layout::I128 => Value::Int(bits),
            Layout::F32 | Layout::F64 => Value::Float(bits as f64),
            Layout::Numeric => Value::Numeric(model::Numeric::new(bits, 3)),
            Layout::Interval => Value::Interval(model::Interval { months: 1, days: bits as i32, micros: bits as i64 }),
            Layout::Text => Value::Text(format!("é{bits}")),
            Layout::Bytes => Value::Bytes(bits.to_le_bytes().to_vec()),
        }
    }

    fn packed(bits: &[i128], skip: usize) -> (Batch, Vec<u8>) {
        let rows: Vec<_> = bits.iter().map(|&bits| LAYOUTS.map(|layout| value(layout, bits)).to_vec()).collect();
        let skip = skip.min(rows.len());
        let batch = Batch::from_rows(&LAYOUTS, &rows).slice(skip, rows.len() - skip);
        let mut bytes = Vec::new();
        pack(&batch, if skip.is_multiple_of(2) { Compression::Tight } else { Compression::None }, &mut bytes).unwrap();
        (batch, bytes)
    }

    #[test]
    fn text_with_few_values_travels_as_a_dictionary() {
        let keys = UInt32Array::from_iter((0..100).map(|row| (row % 7 > 0).then_some(row % 2)));
        let text = TextDictionary::new(keys, &DictionaryValues::new(&StringArray::from(vec!["even", "odd"]))).unwrap();
        let batch = Batch::new(vec![text.into_array()], 100);
        let mut bytes = Vec::new();
        pack(&batch, Compression::None, &mut bytes).unwrap();
        assert_eq!(unpack(&bytes).unwrap().columns(), batch.columns());
        assert!(bytes.len() < 200);
    }

    #[test]
    fn between_machines_a_number_takes_only_the_bits_that_it_needs() {
        let numbers = Int64Array::from_iter_values((0..2001).map(|row| row * 7919 % (1 << 18) - 5));
        let batch = Batch::new(vec![Arc::new(numbers)], 2001);
        let mut bytes = Vec::new();
        pack(&batch, Compression::Tight, &mut bytes).unwrap();
        assert_eq!(unpack(&bytes).unwrap().columns(), batch.columns());
        assert!(bytes.len() < 2001 * 18 / 8 + 40);
    }

    proptest! {
        #[test]
        fn every_layout_survives(bits in prop::collection::vec(any::<i128>(), 0..70), shift in 0..128, skip in 0..11usize) {
            let (batch, bytes) = packed(&bits.iter().map(|bits| bits >> shift).collect::<Vec<_>>(), skip);
            let unpacked = unpack(&bytes).unwrap();
            prop_assert_eq!(unpacked.columns(), batch.columns());
        }

        #[test]
        fn a_cut_batch_is_an_error(bits in prop::collection::vec(any::<i128>(), 0..20), cut: prop::sample::Index) {
            let (_, bytes) = packed(&bits, 0);
            prop_assert!(unpack(&bytes[..cut.index(bytes.len())]).is_err());
        }
    }
}
