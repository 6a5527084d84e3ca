//! A batch as bytes, for a spill file or the wire.
//!
//! These bytes are written once and read once, so the compression must cost less than the copying it saves.
//! Integers are stored as distances from the batch's least, and text with few values stays a dictionary. Bytes that
//! are going to a disk or another machine are dear, so distances are cut to the bit and other text goes through LZ4.
//! For the next process or the page cache they take 0, 1, 2 or 4 whole bytes. The caller adds the checksum.
//! That is also how a [`NarrowBatch`] holds them, so one is packed by copying, and unpacked without a copy.

mod blocks;
mod identifiers;
mod narrow;
mod pages;

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use memory::make_room;
use model::batch::flatten;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::vocabulary::is_worth_keeping;
use model::{Layout, Result, SqlError, bits, numeric, strings};

use self::identifiers::{Identifiers, Spelling};
use self::narrow::{Distances, Form, Meaning, Narrow, Span, are_partition_ends};
pub use self::narrow::{NarrowBatch, NarrowColumn, NarrowRun};
pub use self::pages::into_pages;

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
/// In place of a layout, from cluster version 3: the entries of numerics. Earlier builds send short ones packed instead.
const NUMERIC_ENTRIES: u8 = 0xfc;
/// In place of a layout, from cluster version 4: the length of some identifiers' strings, and then sixteen bytes for each.
const IDENTIFIERS: u8 = 0xfb;
/// Before the first column, from cluster version 2: the rows are sorted by partition, and each partition's end follows.
const PARTITION_ENDS: u8 = 0xfd;

/// What a packed column may take beyond its values.
const HEADER_BYTES: usize = 64;

/// How much work to spend on saving bytes.
#[derive(Clone, Copy, PartialEq)]
pub enum Compression {
    /// From cluster version 6: the same, and narrow integers go in blocks where that is shorter.
    Tightest,
    Tight,
    /// Over loopback, copying is several times cheaper.
    None,
}

pub fn pack(batch: &NarrowBatch, compression: Compression, out: &mut Vec<u8>) -> Result<()> {
    memory::refusable(|| {
        let bytes = batch.held_bytes() + batch.dictionary_bytes();
        make_room(bytes)?;
        // Outgrowing the buffer by a header would double it.
        out.reserve(bytes + HEADER_BYTES * (batch.columns.len() + 1));
        out.extend((batch.rows() as u32).to_le_bytes());
        out.extend((batch.columns.len() as u32).to_le_bytes());
        if batch.partitions() > 0 {
            out.push(PARTITION_ENDS);
            out.extend((batch.partitions() as u32).to_le_bytes());
            out.extend(batch.partition_ends.iter().flat_map(|end| end.to_le_bytes()));
        }
        batch.columns.iter().try_for_each(|column| pack_column(column, batch.rows(), compression, out))
    })
}

fn pack_column(column: &NarrowColumn, rows: usize, compression: Compression, out: &mut Vec<u8>) -> Result<()> {
    match &column.0 {
        Form::Narrow(Narrow { meaning: Meaning::Integers(layout), nulls, distances }) => {
            pack_header(code_of(*layout), nulls.as_ref(), out);
            pack_distances(distances, rows, compression, out);
        }
        Form::Narrow(Narrow { meaning: Meaning::Keys(values), nulls, distances })
            if is_worth_keeping(values.array(), rows) =>
        {
            pack_header(DICTIONARY, nulls.as_ref(), out);
            pack_distances(distances, rows, compression, out);
            pack_dictionary(values.strings(), compression, out);
        }
        Form::Array(array)
            if let Some(text) = TextDictionary::of(array)
                && is_worth_keeping(text.values(), rows) =>
        {
            pack_header(DICTIONARY, text.nulls(), out);
            pack_integers(text.keys().values(), compression, out);
            pack_dictionary(text.values().as_string(), compression, out);
        }
        Form::Identifiers(Identifiers { spelling, nulls, bytes }) => {
            pack_header(IDENTIFIERS, nulls.as_ref(), out);
            out.push(spelling.length() as u8);
            compress(bytes, compression, out);
        }
        _ => pack_flat(&flatten(&column.widen(0..rows)?)?, compression, out),
    }
    Ok(())
}

fn code_of(layout: Layout) -> u8 {
    LAYOUTS.iter().position(|&listed| listed == layout).expect("every layout is listed") as u8
}

fn pack_header(code: u8, nulls: Option<&NullBuffer>, out: &mut Vec<u8>) {
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    out.extend([code, nulls.is_some().into()]);
    if let Some(nulls) = nulls {
        pack_bits(nulls.inner(), out);
    }
}

fn pack_dictionary(values: &StringArray, compression: Compression, out: &mut Vec<u8>) {
    out.extend((values.len() as u32).to_le_bytes());
    pack_strings(values, compression, out);
}

fn pack_flat(column: &ArrayRef, compression: Compression, out: &mut Vec<u8>) {
    let layout = Layout::of(column);
    pack_header(if layout == Layout::Numeric { NUMERIC_ENTRIES } else { code_of(layout) }, column.nulls(), out);
    match layout {
        Layout::Bool => pack_bits(column.as_boolean().values(), out),
        Layout::I16 => pack_integers(column.as_primitive::<Int16Type>().values(), compression, out),
        Layout::I32 => pack_integers(column.as_primitive::<Int32Type>().values(), compression, out),
        Layout::I64 => pack_integers(column.as_primitive::<Int64Type>().values(), compression, out),
        Layout::I128 => pack_integers(column.as_primitive::<Decimal128Type>().values(), compression, out),
        Layout::F32 => out.extend_from_slice(column.as_primitive::<Float32Type>().values().inner()),
        Layout::F64 => out.extend_from_slice(column.as_primitive::<Float64Type>().values().inner()),
        Layout::Numeric => pack_strings(&numeric::column::entries(column), compression, out),
        Layout::Interval => {
            compress(column.as_primitive::<IntervalMonthDayNanoType>().values().inner(), compression, out)
        }
        Layout::Text => pack_strings(column.as_string::<i32>(), compression, out),
        // These are mostly the pieces of a COPY, and LZ4 would hold up the one thread that distributes them.
        Layout::Bytes => pack_strings(column.as_binary::<i32>(), Compression::None, out),
    }
}

/// The batch may keep `bytes` alive. Those that it is widened to do not, unless it is sorted by partition: such a batch
/// is usually stored as it is, so its strings are not copied. A key that is out of range is found only by widening.
pub fn unpack(bytes: &Buffer) -> Result<NarrowBatch> {
    let mut input = Input { whole: bytes, rest: bytes, is_to_be_stored: false, shared_bytes: 0 };
    let rows = input.length()?;
    let columns = input.length()?;
    if rows > MAX_ROWS {
        return Err(malformed());
    }
    memory::refusable(|| {
        let ends = input.partition_ends(rows)?;
        input.is_to_be_stored = ends.is_some();
        let mut batch = NarrowBatch::new((0..columns).map(|_| input.column(rows)).collect::<Result<_>>()?, rows);
        batch.partition_ends = ends.unwrap_or_default();
        batch.unused_bytes = if input.shared_bytes > 0 { bytes.len() - input.shared_bytes } else { 0 };
        Ok(batch)
    })
}

trait Integer: ArrowNativeType + Ord + Into<i128> {
    fn wrap(value: i128) -> Self;
    /// The low 64 bits of `self - least`, which is not negative unless `least` is 0.
    fn distance(self, least: Self) -> u64;
    fn plus(self, distance: u64) -> Self;
}

macro_rules! integer {
    ($($native:ty),*) => {$(
        impl Integer for $native {
            fn wrap(value: i128) -> Self {
                value as Self
            }

            fn distance(self, least: Self) -> u64 {
                (self as u64).wrapping_sub(least as u64)
            }

            fn plus(self, distance: u64) -> Self {
                self.wrapping_add(distance as Self)
            }
        }
    )*};
}
integer!(i16, i32, u32, i64, i128);

/// The least and the greatest, or zeros if there are none.
fn range_of<T: Integer>(values: &[T]) -> (T, T) {
    let first = values.first().copied().unwrap_or_default();
    model::simd::fold(values, (first, first), |(least, most), value| (least.min(value), most.max(value)))
}

fn pack_integers<T: Integer>(values: &[T], compression: Compression, out: &mut Vec<u8>) {
    let (least, most) = range_of(values);
    let width = match u128::BITS - most.into().abs_diff(least.into()).leading_zeros() {
        33.. => VERBATIM,
        needed if needed == 0 || compression != Compression::None => needed as u8,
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
                distances.iter_mut().zip(stride).for_each(|(distance, value)| *distance = value.distance(least));
                bits::pack(&distances[..stride.len()], 0, width.into(), out);
            }
        }
    }
}

/// Writes what [`pack_integers`] would, though perhaps with a wider range.
fn pack_distances(distances: &Distances, rows: usize, compression: Compression, out: &mut Vec<u8>) {
    let whole_bytes = 8 * distances.span.width;
    let is_cut = compression != Compression::None && whole_bytes <= 32;
    let width = if is_cut { bits::width_of(distances.span.limit) } else { whole_bytes };
    if compression == Compression::Tightest && blocks::pack(distances, rows, width, out) {
        return;
    }
    out.push(if width > 32 { VERBATIM } else { width as u8 });
    out.extend(distances.span.base.to_le_bytes());
    if width == whole_bytes {
        return out.extend_from_slice(&distances.bytes);
    }
    let mut stride = Vec::with_capacity(STRIDE);
    for start in (0..rows).step_by(STRIDE) {
        stride.clear();
        distances.append(start..rows.min(start + STRIDE), &mut stride, |distance| distance);
        bits::pack(&stride, 0, width, out);
    }
}

fn unpack_bits(packed: &[u8], width: usize, rows: usize) -> Vec<u32> {
    let mut distances = vec![[0; 8]; rows.div_ceil(8)];
    let mut with_slack = [0; 4 * STRIDE + bits::SLACK];
    for (stride, out) in packed.chunks(bits::packed_bytes(STRIDE, width)).zip(distances.chunks_mut(STRIDE / 8)) {
        with_slack[..stride.len()].copy_from_slice(stride);
        bits::unpack(&with_slack, width, out);
    }
    let mut distances = distances.into_flattened();
    distances.truncate(rows);
    distances
}

fn narrow<T: Integer, const WIDTH: usize>(values: &[T], least: T, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + values.len() * WIDTH, 0);
    for (bytes, value) in out[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
        bytes.copy_from_slice(&value.distance(least).to_le_bytes()[..WIDTH]);
    }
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
    let compressed = (compression != Compression::None).then(|| lz4_flex::block::compress(bytes));
    // The reader knows how long the bytes are, and takes that length to mean that they are as they were.
    let stored = compressed.as_deref().filter(|compressed| compressed.len() < bytes.len()).unwrap_or(bytes);
    out.extend((stored.len() as u32).to_le_bytes());
    out.extend_from_slice(stored);
}

struct Input<'a> {
    whole: &'a Buffer,
    rest: &'a [u8],
    /// Whether the batch is likely to be kept as it is, and later joined with others.
    is_to_be_stored: bool,
    /// How many bytes of `whole` the columns use in place.
    shared_bytes: usize,
}

impl<'a> Input<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(malformed)
    }

    /// Takes bytes without copying them.
    fn share(&mut self, length: usize) -> Result<Buffer> {
        let start = self.whole.len() - self.rest.len();
        self.take(length)?;
        self.shared_bytes += length;
        Ok(if length == 0 { Buffer::default() } else { self.whole.slice_with_length(start, length) })
    }

    fn partition_ends(&mut self, rows: usize) -> Result<Option<Vec<u32>>> {
        let Some(rest) = self.rest.strip_prefix(&[PARTITION_ENDS]) else { return Ok(None) };
        self.rest = rest;
        let count = self.length()?;
        let ends: Vec<_> = self.take(4 * count)?.as_chunks().0.iter().map(|&end| u32::from_le_bytes(end)).collect();
        if are_partition_ends(&ends, rows) { Ok(Some(ends)) } else { Err(malformed()) }
    }

    fn fixed<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("N bytes were taken"))
    }

    fn length(&mut self) -> Result<usize> {
        Ok(u32::from_le_bytes(self.fixed()?) as usize)
    }

    fn column(&mut self, rows: usize) -> Result<NarrowColumn> {
        let [code, has_nulls] = self.fixed()?;
        let nulls = if has_nulls == 0 { None } else { Some(NullBuffer::new(self.bits(rows)?)) };
        let is_to_be_stored = self.is_to_be_stored;
        let narrow = |meaning, nulls, distances: Distances| {
            let distances = if is_to_be_stored { distances.measured() } else { distances };
            Ok(NarrowColumn(Form::Narrow(Narrow { meaning, nulls, distances })))
        };
        if code == DICTIONARY {
            let distances = self.distances::<u32>(rows)?;
            let entries = self.length()?.min(rows);
            let values = DictionaryValues::new(&self.strings::<Utf8Type>(entries, None, false)?);
            return narrow(Meaning::Keys(values), nulls, distances);
        }
        if code == IDENTIFIERS {
            let [length] = self.fixed()?;
            let fits = |spelling: &Spelling| i32::try_from(rows * spelling.length()).is_ok();
            let spelling = Spelling::of_length(length.into()).filter(fits).ok_or_else(malformed)?;
            let bytes = self.bytes(rows * identifiers::WIDTH, true)?;
            return Ok(NarrowColumn(Form::Identifiers(Identifiers { spelling, nulls, bytes })));
        }
        if code == NUMERIC_ENTRIES {
            return Ok(numeric::column::of_entries(self.strings(rows, nulls, self.is_to_be_stored)?).into());
        }
        let layout = *LAYOUTS.get(usize::from(code)).ok_or_else(malformed)?;
        let array: ArrayRef = match layout {
            Layout::I128 if self.rest.first() == Some(&VERBATIM) => {
                self.take(1 + size_of::<i128>())?;
                Arc::new(Decimal128Array::new(self.verbatim(rows)?, nulls))
            }
            Layout::I16 => return narrow(Meaning::Integers(layout), nulls, self.distances::<i16>(rows)?),
            Layout::I32 => return narrow(Meaning::Integers(layout), nulls, self.distances::<i32>(rows)?),
            Layout::I64 => return narrow(Meaning::Integers(layout), nulls, self.distances::<i64>(rows)?),
            Layout::I128 => return narrow(Meaning::Integers(layout), nulls, self.distances::<i128>(rows)?),
            Layout::Bool => Arc::new(BooleanArray::new(self.bits(rows)?, nulls)),
            Layout::F32 => Arc::new(Float32Array::new(self.verbatim(rows)?, nulls)),
            Layout::F64 => Arc::new(Float64Array::new(self.verbatim(rows)?, nulls)),
            Layout::Numeric => numeric::column::unpack(&self.compressed(rows)?, nulls.as_ref()),
            Layout::Interval => Arc::new(IntervalMonthDayNanoArray::new(self.compressed(rows)?, nulls)),
            Layout::Text => Arc::new(self.strings::<Utf8Type>(rows, nulls, self.is_to_be_stored)?),
            Layout::Bytes => Arc::new(self.strings::<BinaryType>(rows, nulls, self.is_to_be_stored)?),
        };
        Ok(array.into())
    }

    fn bits(&mut self, rows: usize) -> Result<BooleanBuffer> {
        Ok(BooleanBuffer::new(Buffer::from(self.take(rows.div_ceil(8))?), 0, rows))
    }

    fn verbatim<T: ArrowNativeType>(&mut self, rows: usize) -> Result<ScalarBuffer<T>> {
        Ok(Buffer::from(self.take(rows * size_of::<T>())?).into())
    }

    fn distances<T: Integer>(&mut self, rows: usize) -> Result<Distances> {
        let [bits] = self.fixed()?;
        if bits == blocks::BLOCKS {
            let mut distances = self.blocks(rows, size_of::<T>() == 8)?;
            distances.span.base = T::wrap(distances.span.base).into();
            return Ok(distances);
        }
        let base = T::wrap(i128::from_le_bytes(self.fixed()?)).into();
        let limit = !u64::MAX.unbounded_shl(bits.into());
        let span = |width| Span { base, limit, width };
        Ok(match usize::from(bits) {
            bits @ (0 | 8 | 16 | 32) => Distances { span: span(bits / 8), bytes: self.share(rows * bits / 8)? },
            bits @ 1..32 => {
                let distances = unpack_bits(self.take(bits::packed_bytes(rows, bits))?, bits, rows);
                Distances { span: span(4), bytes: distances.into() }
            }
            _ if size_of::<T>() == 8 => Distances { span: Span::WHOLE, bytes: self.share(rows * 8)? },
            _ => return Err(malformed()),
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

    fn strings<T>(&mut self, rows: usize, nulls: Option<NullBuffer>, may_share: bool) -> Result<GenericByteArray<T>>
    where
        T: ByteArrayType<Offset = i32>,
    {
        let shared_bytes = self.shared_bytes;
        let offsets = strings::offsets_of(&self.distances::<i32>(rows)?.widen(0..rows)).ok_or_else(malformed)?;
        // The lengths have been copied.
        self.shared_bytes = shared_bytes;
        let bytes = self.bytes(offsets[rows] as usize, may_share)?;
        strings::from_parts(offsets, bytes, nulls).ok_or_else(malformed)
    }

    /// Takes what [`compress`] wrote.
    fn bytes(&mut self, length: usize, may_share: bool) -> Result<Buffer> {
        match self.rest.strip_prefix(&(length as u32).to_le_bytes()) {
            Some(uncompressed) if may_share => {
                self.rest = uncompressed;
                self.share(length)
            }
            _ => Ok(self.compressed::<u8>(length)?.into_inner()),
        }
    }
}

fn malformed() -> SqlError {
    SqlError::corrupted("a packed batch is malformed")
}

#[cfg(test)]
mod tests {
    use model::{Batch, Value};
    use proptest::prelude::*;

    use super::*;

    fn value(layout: Layout, bits: i128) -> Value {
        match layout {
            _ if bits % 5 == 1 => Value::Null,
            Layout::Bool => Value::Bool(bits % 2 == 0),
            Layout::I16 | Layout::I32 | Layout::I64 | Layout::I128 => Value::Int(bits),
            Layout::F32 | Layout::F64 => Value::Float(bits as f64),
            Layout::Numeric if bits % 7 == 3 => Value::Numeric(model::Numeric::new(bits, 3).long().at_scale(50).into()),
            Layout::Numeric => Value::Numeric(model::Numeric::new(bits, 3)),
            Layout::Interval => Value::Interval(model::Interval { months: 1, days: bits as i32, micros: bits as i64 }),
            Layout::Text => Value::Text(format!("é{bits}")),
            Layout::Bytes => Value::Bytes(bits.to_le_bytes().to_vec()),
        }
    }

    fn unpacked(bytes: &[u8]) -> Result<Batch> {
        unpack(&bytes.into())?.widen()
    }

    fn packed(bits: &[i128], skip: usize) -> (Batch, Vec<u8>) {
        let rows: Vec<_> = bits.iter().map(|&bits| LAYOUTS.map(|layout| value(layout, bits)).to_vec()).collect();
        let skip = skip.min(rows.len());
        let batch = Batch::from_rows(&LAYOUTS, &rows).slice(skip, rows.len() - skip);
        let mut bytes = Vec::new();
        pack(
            &batch.clone().into(),
            if skip.is_multiple_of(2) { Compression::Tight } else { Compression::None },
            &mut bytes,
        )
        .unwrap();
        (batch, bytes)
    }

    #[test]
    fn text_with_few_values_travels_as_a_dictionary() {
        let keys = UInt32Array::from_iter((0..100).map(|row| (row % 7 > 0).then_some(row % 2)));
        let text = TextDictionary::new(keys, &DictionaryValues::new(&StringArray::from(vec!["even", "odd"]))).unwrap();
        let batch = Batch::new(vec![text.into_array()], 100);
        let mut bytes = Vec::new();
        pack(&batch.clone().into(), Compression::None, &mut bytes).unwrap();
        assert_eq!(unpacked(&bytes).unwrap().columns(), batch.columns());
        assert!(bytes.len() < 200);
    }

    #[test]
    fn keys_are_joined_as_they_are_only_if_they_mean_the_same_in_each_run() {
        let text = |words: &[&str]| {
            let keys = (0..40).map(|row| row % words.len() as u32).collect();
            TextDictionary::new(keys, &DictionaryValues::new(&StringArray::from(words.to_vec()))).unwrap().into_array()
        };
        let dictionaries: [&[&str]; 5] = [&["a"], &["a", "bc"], &["a", "bc", "d"], &["a", "cb"], &["ab", "c"]];
        for choice in 0..125 {
            let arrays = [choice % 5, choice / 5 % 5, choice / 25].map(|which| text(dictionaries[which]));
            let narrow = |array| NarrowBatch::new(vec![NarrowColumn::of(array).unwrap()], 40);
            let batches = arrays.each_ref().map(narrow);
            let joined = NarrowBatch::join(&batches.each_ref().map(|batch| (batch, 0..40))).unwrap().widen().unwrap();
            let expected = model::batch::concat(&arrays.each_ref().map(|array| flatten(array).unwrap())).unwrap();
            assert_eq!(&flatten(joined.column(0)).unwrap(), &expected);
        }
    }

    #[test]
    fn between_machines_a_number_takes_only_the_bits_that_it_needs() {
        let numbers = Int64Array::from_iter_values((0..2001).map(|row| row * 7919 % (1 << 18) - 5));
        let batch = Batch::new(vec![Arc::new(numbers)], 2001);
        let mut bytes = Vec::new();
        pack(&batch.clone().into(), Compression::Tight, &mut bytes).unwrap();
        assert_eq!(unpacked(&bytes).unwrap().columns(), batch.columns());
        assert!(bytes.len() < 2001 * 18 / 8 + 40);
    }

    proptest! {
        #[test]
        fn every_layout_survives(bits in prop::collection::vec(any::<i128>(), 0..70), shift in 0..128, skip in 0..11usize) {
            let (batch, bytes) = packed(&bits.iter().map(|bits| bits >> shift).collect::<Vec<_>>(), skip);
            let read = unpacked(&bytes).unwrap();
            prop_assert_eq!(read.columns(), batch.columns());
        }

        #[test]
        fn runs_of_any_ranges_survive_narrowing_joining_and_packing(
            parts in prop::collection::vec((prop::collection::vec(any::<i128>(), 1..40), 0..128u32, any::<i128>(), 0..128u32), 1..5),
            is_tight: bool,
            is_partitioned: bool,
        ) {
            let mut narrowed = Vec::new();
            let mut expected = Vec::new();
            for (bits, shift, base, base_shift) in parts {
                let bits: Vec<_> = bits.iter().map(|bits| (bits >> shift).wrapping_add(base >> base_shift)).collect();
                let (batch, _) = packed(&bits, 0);
                let narrow = |column: &ArrayRef| NarrowColumn::of(column).unwrap_or_else(|| column.clone().into());
                let columns = batch.columns().iter().map(narrow);
                let run = batch.rows() / 3..batch.rows();
                expected.push(batch.slice(run.start, run.len()));
                narrowed.push((NarrowBatch::new(columns.collect(), batch.rows()), run));
            }
            let runs: Vec<_> = narrowed.iter().map(|(batch, run)| (batch, run.clone())).collect();
            let joined = NarrowBatch::join(&runs).unwrap();
            let ends = vec![0, joined.rows() as u32 / 2, joined.rows() as u32];
            let joined = if is_partitioned { joined.partitioned(ends) } else { joined };
            let mut bytes = Vec::new();
            pack(&joined, if is_tight { Compression::Tight } else { Compression::None }, &mut bytes).unwrap();
            let expected = Batch::concat(&expected).unwrap();
            prop_assert_eq!(&unpack(&bytes.as_slice().into()).unwrap().partition_ends, &joined.partition_ends);
            for batch in [joined.widen().unwrap(), NarrowBatch::widen_runs(&runs).unwrap(), unpacked(&bytes).unwrap()] {
                prop_assert_eq!(batch.columns(), expected.columns());
            }
        }

        #[test]
        fn each_target_gets_its_rows_in_order_whatever_their_layouts_and_ranges(
            parts in prop::collection::vec(
                (prop::collection::vec((any::<i128>(), 0..6u16), 1..90), 0..128u32, any::<i128>(), 0..128u32, any::<bool>()),
                1..5,
            ),
        ) {
            let mut wide = Vec::new();
            let mut narrowed = Vec::new();
            let mut targets = Vec::new();
            for (rows, shift, base, base_shift, narrows) in parts {
                let bits = rows.iter().map(|(bits, _)| (bits >> shift).wrapping_add(base >> base_shift));
                let (batch, _) = packed(&[0; 3].into_iter().chain(bits).collect::<Vec<_>>(), 3);
                let narrow = |column: &ArrayRef| {
                    NarrowColumn::of(column).filter(|_| narrows).unwrap_or_else(|| column.clone().into())
                };
                narrowed.push(NarrowBatch::new(batch.columns().iter().map(narrow).collect(), batch.rows()));
                targets.push(rows.iter().map(|(_, target)| *target).collect::<Vec<_>>());
                wide.push(batch);
            }
            let all_targets = targets.concat();
            let scattering = model::scattering::Scattering::new(targets, 2, 3);
            let pages = into_pages(narrowed, &scattering).unwrap();
            prop_assert_eq!(pages.iter().map(NarrowBatch::rows).sum::<usize>(), all_targets.len());
            let used = scattering.used_pages().iter().zip(&pages);
            for (target, narrow) in used.flat_map(|(number, page)| [0, 1, 2].map(|it| (3 * number + it, page))) {
                let positions = (0..).zip(&all_targets).filter(|(_, it)| usize::from(**it) == target).map(|(row, _)| row);
                let expected = Batch::concat(&wide).unwrap().take(&positions.collect::<Vec<u32>>().into()).unwrap();
                let page = narrow.widen().unwrap();
                page.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
                let rows = narrow.rows_of(target % 3);
                let found = page.slice(rows.start, rows.len());
                prop_assert_eq!(found.columns(), expected.columns());
            }
        }

        #[test]
        fn a_cut_batch_is_an_error(bits in prop::collection::vec(any::<i128>(), 0..20), cut: prop::sample::Index) {
            let (_, bytes) = packed(&bits, 0);
            prop_assert!(unpacked(&bytes[..cut.index(bytes.len())]).is_err());
        }
    }
}
