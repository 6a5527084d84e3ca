//! How one column of one block becomes bytes.
//!
//! A block that is all NULL, or all one integer, has no bytes: its zone describes it. Any other begins with a bitmap
//! of the rows that are not NULL, if some are. Then come strings as [`text`] lays them out, or else one to three
//! *planes* of [`integers`]: one for [`floats`], the halves of a wide decimal, the fields of an interval. See
//! also [`numerics`].
//!
//! Decoding trusts its input, which has passed its checksum, to mean the right values. It does not trust it for memory
//! safety: whatever is ill-formed is found as it is decoded, and fails the query as corrupt data.

#[cfg(target_feature = "avx2")]
mod avx512;
mod bitmaps;
mod dictionary;
mod expand;
mod floats;
mod frames;
mod integers;
mod numerics;
mod open_block;
mod packed;
mod search;
mod select;
mod subset;
#[cfg(target_feature = "avx2")]
mod symbol_planes;
mod symbols;
mod text;
mod tokens;

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;
use model::{Layout, Result, SqlError};

pub(crate) use bitmaps::Bitmap;
pub(crate) use dictionary::{Dictionary, Entries, PagedDictionary};
pub(crate) use frames::{Tables, TextTest, Zstd};
pub(crate) use model::bits::SLACK;
pub(crate) use open_block::{Holds, OpenBlock};
pub(crate) use search::Search;
pub(crate) use select::{IntegerTest, once_per_run};
pub(crate) use subset::Subset;
pub(crate) use symbols::SymbolTable;
pub(crate) use text::{EncodingContext, TextEncoder};
pub(crate) use tokens::TokenDecoder;

use self::integers::{Forms, Rows};
use crate::zone::{Zone, keys_are_values, order_keys, without_nulls};

/// The most that a block's strings may take in a wide table.
pub(crate) const LARGE_BLOCK_BYTES: usize = 3 << 20;

/// Which of the forms that release 0.1 lacked a writer may use. Readers always know them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Encodings {
    /// Key indexes on columns that have no index in the catalog, where they look useful.
    pub bloom_filters: bool,
    /// Dictionaries that are too large for the footer.
    pub paged_dictionaries: bool,
    /// Frames of FSST that are sized in bytes, so that one row is cheap to fetch.
    pub sized_frames: bool,
    /// Long text as codes into a vocabulary of 4,096 tokens.
    pub token_text: bool,
    pub zstd_text: bool,
    /// Blocks of a wide table that hold more text than one batch.
    pub large_blocks: bool,
    /// Floats that are decimals, stored as whole numbers.
    pub decimal_floats: bool,
    /// Layers of runs, splits and deltas over packed [`integers`], and bitmaps as lists.
    pub cascades: bool,
    /// Key indexes of fingerprints instead of Bloom filters.
    pub fingerprints: bool,
    /// Rows and blocks brought nearer to the [order of their time](crate::time_order), where the statement allows it.
    pub time_order: bool,
    /// For tests: uses the others on small data too, where they do not pay.
    pub is_forced: bool,
    /// For tests: stores a long footer whole too, as the files of cluster versions 1 to 5 have it.
    pub whole_footers: bool,
}

impl Encodings {
    pub const NONE: Encodings = Encodings {
        bloom_filters: false,
        paged_dictionaries: false,
        sized_frames: false,
        token_text: false,
        zstd_text: false,
        large_blocks: false,
        decimal_floats: false,
        cascades: false,
        fingerprints: false,
        time_order: false,
        is_forced: false,
        whole_footers: false,
    };
}

impl Default for Encodings {
    fn default() -> Self {
        Encodings {
            bloom_filters: true,
            paged_dictionaries: true,
            sized_frames: true,
            token_text: true,
            zstd_text: true,
            large_blocks: true,
            decimal_floats: true,
            cascades: true,
            fingerprints: true,
            time_order: true,
            is_forced: false,
            whole_footers: false,
        }
    }
}

/// One column of one block, taken apart once for both its encoding and its statistics.
pub(crate) struct PlainBlock<'a> {
    /// Flat.
    pub array: &'a dyn Array,
    pub zone: Zone,
    /// NULL rows repeat a neighbour. Strings have none.
    pub planes: Vec<Cow<'a, [i64]>>,
}

impl<'a> PlainBlock<'a> {
    pub fn new(array: &'a dyn Array) -> Self {
        let mut planes = planes(array);
        if let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) {
            planes.iter_mut().for_each(|plane| fill_nulls(plane.to_mut(), nulls));
        }
        let zone = if keys_are_values(Layout::of(array)) && array.null_count() < array.len() {
            Zone::of_keys(&planes[0], array.null_count())
        } else {
            Zone::of_keys(&without_nulls(order_keys(array), array), array.null_count())
        };
        Self { array, zone, planes }
    }

    pub fn encode(&self, text: &mut TextEncoder, context: &mut EncodingContext, out: &mut Vec<u8>) {
        self.encode_with(context.encodings, |forms, out| text.encode(self.array, context, forms, out), out);
    }

    fn encode_with(&self, encodings: Encodings, encode_text: impl FnOnce(Forms, &mut Vec<u8>), out: &mut Vec<u8>) {
        let zone = self.zone;
        let exact = keys_are_values(Layout::of(self.array));
        if !zone.has_values() || (exact && zone.min == zone.max && zone.nulls == 0) {
            return;
        }
        let Encodings { cascades, is_forced, .. } = encodings;
        let validity = self.array.nulls().filter(|_| zone.nulls > 0).map(|nulls| Bitmap::of_mask(nulls.inner()));
        match &validity {
            Some(validity) if cascades => validity.encode(None, out),
            Some(validity) => validity.encode_words(out),
            None => {}
        }
        let forms = Forms { cascades, is_forced, validity: validity.as_ref() };
        match self.planes.as_slice() {
            [] => encode_text(forms, out),
            [plane] if exact => integers::encode_within(plane, (zone.min, zone.max), forms, out),
            [plane] if encodings.decimal_floats => match Layout::of(self.array) {
                Layout::F32 => floats::encode::<f32>(plane, forms, out),
                Layout::F64 => floats::encode::<f64>(plane, forms, out),
                layout => unreachable!("{layout:?} does not have one plane"),
            },
            planes => planes.iter().for_each(|plane| integers::encode(plane, forms, out)),
        }
        if Layout::of(self.array) == Layout::Numeric {
            numerics::append_long_entries(self.array, out);
        }
    }
}

/// What [`PlainBlock::encode`] would make of a column. It is `None` for strings, whose bytes depend on the blocks before.
pub(crate) fn encode_if_fixed_width(array: &dyn Array, encodings: Encodings) -> Option<Vec<u8>> {
    (!is_string(Layout::of(array))).then(|| {
        let mut bytes = Vec::new();
        PlainBlock::new(array).encode_with(encodings, |_, _| unreachable!("only strings have no plane"), &mut bytes);
        bytes
    })
}

pub(crate) fn is_string(layout: Layout) -> bool {
    matches!(layout, Layout::Text | Layout::Bytes)
}

/// Splits values of a fixed width into 64-bit parts, most of which are small or constant.
fn planes(array: &dyn Array) -> Vec<Cow<'_, [i64]>> {
    fn plane<T: ArrowPrimitiveType>(array: &dyn Array, part: impl Fn(T::Native) -> i64) -> Cow<'_, [i64]> {
        array.as_primitive::<T>().values().iter().map(|&value| part(value)).collect()
    }
    match Layout::of(array) {
        Layout::Bool | Layout::I16 | Layout::I32 | Layout::I64 => vec![order_keys(array)],
        Layout::F32 => vec![plane::<Float32Type>(array, |value| value.to_bits().into())],
        Layout::F64 => vec![plane::<Float64Type>(array, |value| value.to_bits() as i64)],
        Layout::I128 => {
            vec![plane::<Decimal128Type>(array, |value| value as i64), plane::<Decimal128Type>(array, excess)]
        }
        Layout::Numeric => numerics::planes(array).map(Cow::Owned).into(),
        Layout::Interval => vec![
            plane::<IntervalMonthDayNanoType>(array, |value| value.months.into()),
            plane::<IntervalMonthDayNanoType>(array, |value| value.days.into()),
            plane::<IntervalMonthDayNanoType>(array, |value| value.nanoseconds),
        ],
        Layout::Text | Layout::Bytes => Vec::new(),
    }
}

/// What a value has beyond its low half taken as signed: zero for all that fit in 64 bits, negative or not.
fn excess(value: i128) -> i64 {
    (value.wrapping_sub((value as i64).into()) >> 64) as i64
}

fn join_halves(low: i64, excess: i64) -> i128 {
    (i128::from(excess) << 64).wrapping_add(low.into())
}

/// Gives each NULL row its neighbour's value. That widens no frame, and makes a column that is mostly NULL into runs.
pub(crate) fn fill_nulls(values: &mut [i64], nulls: &NullBuffer) {
    let mut last = nulls.valid_indices().next().map_or(0, |row| values[row]);
    for (chunk, valid) in values.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
        for (bit, value) in chunk.iter_mut().enumerate() {
            last = std::hint::select_unpredictable(valid >> bit & 1 == 1, *value, last);
            *value = last;
        }
    }
}

/// One column of one block, checked and ready to decode.
pub(crate) struct EncodedBlock<'a> {
    pub layout: Layout,
    pub rows: usize,
    pub zone: Zone,
    /// Whether its bitmap of NULLs, if it has one, begins with a tag for its form.
    pub has_tagged_bitmaps: bool,
    /// Empty if the block has no bytes. Otherwise they are followed by at least [`SLACK`] more.
    pub bytes: &'a [u8],
    /// What its codes stand for, if it has codes.
    pub dictionary: Option<Dictionary<'a>>,
    pub tables: Tables<'a>,
}

impl EncodedBlock<'_> {
    /// All the rows, or those that are wanted.
    pub fn decode(&self, wanted: Option<&Subset>) -> Result<ArrayRef> {
        let array = self.decode_if_well_formed(wanted).ok_or_else(ill_formed)?;
        match array.as_primitive_opt::<UInt32Type>() {
            Some(codes) => self.dictionary.ok_or_else(ill_formed)?.look_up(self.layout, self.tables, codes),
            None => Ok(array),
        }
    }

    fn decode_if_well_formed(&self, wanted: Option<&Subset>) -> Option<ArrayRef> {
        if self.bytes.is_empty() {
            let is_described = !self.zone.has_values() || keys_are_values(self.layout);
            return is_described.then(|| self.decode_zone(wanted.map_or(self.rows, Subset::count)));
        }
        let block = self.open_if_well_formed()?;
        let input = &mut { block.body };
        let rows = block.rows(wanted);
        let nulls = block.nulls(wanted);
        let range = (self.zone.min, self.zone.max);
        let mut plane = || integers::decode::<i64>(input, rows).map(Vec::into_iter);
        Some(match self.layout {
            Layout::Bool => {
                let all = select::select(input, rows, IntegerTest::Within(&[(1, 1)]))?;
                let values = if let Some(wanted) = wanted { wanted.bits_of(&all) } else { all.into_mask() };
                Arc::new(BooleanArray::new(values, nulls))
            }
            Layout::I16 => primitive::<Int16Type>(integers::decode(input, rows)?, nulls),
            Layout::I32 => primitive::<Int32Type>(integers::decode(input, rows)?, nulls),
            Layout::I64 => primitive::<Int64Type>(integers::decode_within(input, rows, range)?, nulls),
            Layout::F32 => primitive::<Float32Type>(floats::decode(input, rows)?, nulls),
            Layout::F64 => primitive::<Float64Type>(floats::decode(input, rows)?, nulls),
            Layout::I128 if block.holds == Holds::Values => {
                primitive::<Decimal128Type>(integers::decode_within(input, rows, range)?, nulls)
            }
            Layout::I128 => {
                let lows = plane()?;
                let halves = lows.zip(integers::decode(input, rows)?);
                let values = halves.map(|(low, excess)| join_halves(low, excess)).collect();
                primitive::<Decimal128Type>(values, nulls)
            }
            Layout::Numeric => numerics::decode(input, rows, nulls)?,
            Layout::Interval => {
                let join = |((months, days), micros)| IntervalMonthDayNano::new(months as i32, days as i32, micros);
                primitive::<IntervalMonthDayNanoType>(plane()?.zip(plane()?).zip(plane()?).map(join).collect(), nulls)
            }
            Layout::Text | Layout::Bytes => text::decode(self, input, rows, nulls)?,
        })
    }

    fn decode_zone(&self, rows: usize) -> ArrayRef {
        let value = self.zone.min;
        match self.layout {
            layout if !self.zone.has_values() => new_null_array(&layout.data_type(), rows),
            Layout::Bool if value == 0 => Arc::new(BooleanArray::new(BooleanBuffer::new_unset(rows), None)),
            Layout::Bool => Arc::new(BooleanArray::new(BooleanBuffer::new_set(rows), None)),
            Layout::I16 => primitive::<Int16Type>(vec![value as i16; rows], None),
            Layout::I32 => primitive::<Int32Type>(vec![value as i32; rows], None),
            _ => primitive::<Int64Type>(vec![value; rows], None),
        }
    }
}

/// Appends some integers, of which there must be one, in as few bytes as cascades allow.
pub(crate) fn encode_integers(values: &[i64], out: &mut Vec<u8>) {
    integers::encode(values, Forms { cascades: true, ..Forms::default() }, out);
}

/// Takes what [`encode_integers`] made off the front of `input`, which must go on for [`SLACK`] more bytes.
pub(crate) fn decode_integers(input: &mut &[u8], count: usize) -> Option<Vec<i64>> {
    integers::decode(input, Rows::all(count))
}

pub(crate) fn ill_formed() -> SqlError {
    SqlError::corrupted("an ill-formed block in a table's file")
}

fn primitive<T: ArrowPrimitiveType>(values: Vec<T::Native>, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls))
}
