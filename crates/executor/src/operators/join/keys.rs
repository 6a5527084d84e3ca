//! Reduces a row's join key, whatever its columns, to one 64-bit code.
//!
//! Integer keys are *packed*: each becomes its offset in the build side's range, and the offsets are the digits of
//! one number. Equal codes then mean equal keys, and dense keys give small codes, which can index an array. Any
//! other key is *hashed*, and a match must be confirmed by [`drop_unequal`].
//!
//! Invariant: equal keys have equal codes, and a row that can match nothing may have [`NO_CODE`].

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, downcast_primitive_array};
use arrow::datatypes::{
    ArrowNativeType, ArrowPrimitiveType, Decimal128Type, Int16Type, Int32Type, Int64Type, ToByteSlice,
};
use model::Layout;
use model::dictionary::TextDictionary;
use model::masks::{fill_nulls, mask_of, take_bits};

use super::index::Index;
use super::perfect_hash::PerfectHash;
use crate::rowset::key::{hash_comparable_keys, nulls_of, same_bytes};
use crate::rowset::{CACHED_ROWS, prefetch, short_text};

/// Above every real code.
pub const NO_CODE: u64 = u64::MAX;
/// No row, or no group.
pub const NONE: u32 = u32::MAX;

/// Runs `$body` with `$values` as the slice of an integer array of any width.
macro_rules! with_integers {
    ($array:expr, $values:ident => $body:expr) => {
        match Layout::of($array) {
            Layout::I16 => with_integers!(@ $array, Int16Type, $values => $body),
            Layout::I32 => with_integers!(@ $array, Int32Type, $values => $body),
            _ => with_integers!(@ $array, Int64Type, $values => $body),
        }
    };
    (@ $array:expr, $ty:ident, $values:ident => $body:expr) => {{
        let $values = $array.as_primitive::<$ty>().values().iter().map(|&value| Into::<i64>::into(value));
        $body
    }};
}

pub fn is_integer(layout: Layout) -> bool {
    matches!(layout, Layout::I16 | Layout::I32 | Layout::I64)
}

pub fn widened(array: &dyn Array) -> Vec<i64> {
    with_integers!(array, values => values.collect())
}

/// Visits the values of an integer array that are not NULL.
pub fn for_each_integer(array: &dyn Array, mut visit: impl FnMut(i64)) {
    match array.nulls() {
        None => with_integers!(array, values => values.for_each(&mut visit)),
        Some(nulls) => with_integers!(array, values => values.zip(nulls).filter(|v| v.1).for_each(|v| visit(v.0))),
    }
}

/// The least and the greatest of some integers. It is empty while `min > max`.
#[derive(Clone, Copy)]
pub struct Extent {
    pub min: i64,
    pub max: i64,
}

impl Extent {
    pub const EMPTY: Extent = Extent { min: i64::MAX, max: i64::MIN };

    pub fn include(&mut self, array: &dyn Array) {
        let widen = |Extent { min, max }, value: i64| Extent { min: min.min(value), max: max.max(value) };
        match array.nulls() {
            None => *self = with_integers!(array, values => values.fold(*self, widen)),
            Some(_) => for_each_integer(array, |value| *self = widen(*self, value)),
        }
    }

    fn values(self) -> u128 {
        (i128::from(self.max) - i128::from(self.min) + 1).max(0) as u128
    }
}

#[derive(Clone)]
pub enum Coding {
    Packed {
        digits: Vec<Digit>,
        span: u64,
    },
    Hashed {
        seed: u64,
    },
    /// For a packed table whose keys are not dense integers. A match must be confirmed.
    Perfect(PerfectHash),
}

#[derive(Clone)]
pub struct Digit {
    min: i64,
    /// How many values there are. NULL, if it equals itself, is one more.
    values: u64,
    weight: u64,
}

impl Coding {
    /// Packs if every key is an integer, which is when it has an extent, and the digits fit.
    pub fn choose(extents: &[Option<Extent>], nulls_equal: &[bool]) -> Coding {
        let pack = || {
            let mut digits = Vec::new();
            let mut span = 1u64;
            for (extent, &nulls_equal) in extents.iter().zip(nulls_equal) {
                let min = (*extent)?.min;
                let values = u64::try_from((*extent)?.values()).ok()?;
                digits.push(Digit { min, values, weight: span });
                span = span.checked_mul(values.checked_add(nulls_equal.into())?.max(1))?;
            }
            (span < NO_CODE).then_some(Coding::Packed { digits, span })
        };
        pack().unwrap_or(Coding::Hashed { seed: 0 })
    }

    /// All codes are below this.
    pub fn span(&self) -> u64 {
        match self {
            Coding::Packed { span, .. } => *span,
            Coding::Hashed { .. } => NO_CODE,
            Coding::Perfect(hash) => hash.span(),
        }
    }

    /// Appends each row's group, or [`NONE`]. `codes` is scratch space, which one integer that is found by position does without.
    pub fn find(
        &self,
        index: &Index,
        keys: &[ArrayRef],
        nulls_equal: &[bool],
        rows: usize,
        codes: &mut Vec<u64>,
        groups: &mut Vec<u32>,
    ) {
        if let (Coding::Packed { digits, .. }, [key]) = (self, keys)
            && (key.null_count() == 0 || !nulls_equal[0])
            && !index.looks_ahead()
        {
            let digit = digits[0].clone();
            let start = groups.len();
            with_integers!(key, values => index.find_by_position(values.map(move |it| digit.offset(it)), groups));
            return fill_nulls(&mut groups[start..], key.nulls(), NONE);
        }
        self.encode(keys, nulls_equal, rows, codes);
        index.find(codes, groups);
    }

    pub fn encode(&self, keys: &[ArrayRef], nulls_equal: &[bool], rows: usize, codes: &mut Vec<u64>) {
        codes.clear();
        match self {
            Coding::Packed { digits, .. } => {
                let mut keys = digits.iter().zip(keys).zip(nulls_equal);
                let Some(((digit, key), &nulls_equal)) = keys.next() else { return codes.resize(rows, 0) };
                // The first digit's weight is one.
                digit.offsets(key, nulls_equal, codes);
                let mut offsets = Vec::new();
                for ((digit, key), &nulls_equal) in keys {
                    digit.offsets(key, nulls_equal, &mut offsets);
                    for (code, &offset) in codes.iter_mut().zip(&offsets) {
                        let sum = code.wrapping_add(offset.wrapping_mul(digit.weight));
                        *code = if (*code == NO_CODE) | (offset == NO_CODE) { NO_CODE } else { sum };
                    }
                }
            }
            Coding::Hashed { seed } => {
                *codes = hash_comparable_keys(keys, *seed, rows);
                codes.iter_mut().for_each(|code| *code >>= 1);
                exclude_nulls(keys, nulls_equal, codes);
            }
            Coding::Perfect(hash) => {
                *codes = hash.codes(keys, rows);
                exclude_nulls(keys, nulls_equal, codes);
            }
        }
    }
}

impl Digit {
    fn offset(&self, value: i64) -> u64 {
        let offset = value.wrapping_sub(self.min) as u64;
        if offset < self.values { offset } else { NO_CODE }
    }

    /// Sets `offsets` to those of the rows.
    fn offsets(&self, key: &ArrayRef, nulls_equal: bool, offsets: &mut Vec<u64>) {
        let digit = self.clone();
        offsets.clear();
        with_integers!(key, values => offsets.extend(values.map(move |value| digit.offset(value))));
        fill_nulls(offsets, key.nulls(), if nulls_equal { self.values } else { NO_CODE });
    }
}

fn exclude_nulls(keys: &[ArrayRef], nulls_equal: &[bool], codes: &mut [u64]) {
    for (key, _) in keys.iter().zip(nulls_equal).filter(|(_, nulls_equal)| !**nulls_equal) {
        fill_nulls(codes, key.nulls(), NO_CODE);
    }
}

/// Sets `partners[row]` to [`NONE`] unless that row of `build` has the same keys as `row` of `probe`.
/// NULL equals NULL here: a NULL that matches nothing was given no code, and so has no partner.
pub fn drop_unequal(probe: &[ArrayRef], build: &[ArrayRef], partners: &mut [u32]) {
    for (probe, build) in probe.iter().zip(build) {
        let pairs_nulls = pairs_nulls(probe, build, partners);
        if !pairs_nulls && drop_unequal_numbers(probe, build, partners).is_some() {
            continue;
        }
        let left = Bytes::of(probe);
        let right = Bytes::of(build);
        if !pairs_nulls && drop_unequal_strings(&left, &right, partners).is_some() {
            continue;
        }
        let left_nulls = probe.nulls();
        let right_nulls = build.nulls();
        for (first, partners) in (0..).step_by(CACHED_ROWS).zip(partners.chunks_mut(CACHED_ROWS)) {
            // Fetched in a pass of their own, so that the cache misses overlap.
            let others: Vec<Option<&[u8]>> = (partners.iter())
                .map(|&other| other != NONE && right_nulls.is_none_or(|nulls| nulls.is_valid(other as usize)))
                .zip(partners.iter())
                .map(|(has_value, &other)| {
                    has_value.then(|| right.get(other as usize)).inspect(|value| prefetch(value, 0))
                })
                .collect();
            for ((row, partner), other) in
                (first..).zip(partners).zip(others).filter(|((_, partner), _)| **partner != NONE)
            {
                let own = left_nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| left.get(row));
                if !own.zip(other).map_or(own.is_none() && other.is_none(), |(own, other)| same_bytes(own, other)) {
                    *partner = NONE;
                }
            }
        }
    }
}

/// Whether either row of some pair is NULL. That is rare, unless NULL matches NULL.
fn pairs_nulls(probe: &ArrayRef, build: &ArrayRef, partners: &[u32]) -> bool {
    let valid_partners = nulls_of(build).map(|nulls| take_bits(nulls.inner(), partners));
    let mut valid = nulls_of(probe).map(|nulls| nulls.inner().clone()).into_iter().chain(valid_partners);
    valid.any(|valid| (&mask_of(partners, |partner| partner != NONE) & &!&valid).count_set_bits() > 0)
}

/// The same for one key whose pairs have no NULLs, if it is of strings.
fn drop_unequal_strings(probe: &Bytes, build: &Bytes, partners: &mut [u32]) -> Option<()> {
    let Entries::Variable { data: left, offsets: left_offsets } = probe.entries else { return None };
    let Entries::Variable { data: right, offsets: right_offsets } = build.entries else { return None };
    let mut rows = [0; CACHED_ROWS];
    let mut spans = [const { 0..0 }; CACHED_ROWS];
    for (first, partners) in (0..).step_by(CACHED_ROWS).zip(partners.chunks_mut(CACHED_ROWS)) {
        // Always writing, and advancing only on a hit, leaves no branch to mispredict.
        let mut count = 0;
        for (row, &partner) in partners.iter().enumerate() {
            rows[count] = row;
            count += usize::from(partner != NONE);
        }
        // Fetched in a pass of their own, so that the cache misses overlap.
        for (span, &row) in spans.iter_mut().zip(&rows[..count]) {
            *span = span_of(right_offsets, build.position(partners[row] as usize));
            prefetch(right, span.start);
        }
        for (other, &row) in spans.iter().zip(&rows[..count]) {
            if !short_text::are_equal(left, span_of(left_offsets, probe.position(first + row)), right, other.clone()) {
                partners[row] = NONE;
            }
        }
    }
    Some(())
}

#[inline(always)]
fn span_of(offsets: &[i32], entry: usize) -> Range<usize> {
    offsets[entry].as_usize()..offsets[entry + 1].as_usize()
}

/// The same for such a key, if it can be done without looking at bytes: for integers and small dictionaries.
fn drop_unequal_numbers(probe: &ArrayRef, build: &ArrayRef, partners: &mut [u32]) -> Option<()> {
    fn keep_if<T: Copy>(own: &[T], others: &[T], partners: &mut [u32], are_equal: impl Fn(T, T) -> bool) {
        let Some(last) = others.len().checked_sub(1) else { return };
        for (partner, &own) in partners.iter_mut().zip(own) {
            *partner |= u32::from(are_equal(own, others[last.min(*partner as usize)])).wrapping_sub(1);
        }
    }
    fn integers<T: ArrowPrimitiveType>(probe: &ArrayRef, build: &ArrayRef, partners: &mut [u32]) {
        keep_if(probe.as_primitive::<T>().values(), build.as_primitive::<T>().values(), partners, |a, b| a == b);
    }
    match Layout::of(probe) {
        Layout::I32 => integers::<Int32Type>(probe, build, partners),
        Layout::I64 => integers::<Int64Type>(probe, build, partners),
        Layout::I128 => integers::<Decimal128Type>(probe, build, partners),
        _ => {
            let probe = TextDictionary::of(probe)?;
            let build = TextDictionary::of(build)?;
            let left = &Bytes::of(probe.values());
            let right = &Bytes::of(build.values());
            let width = Some(right.len()).filter(|width| width * left.len() <= partners.len() / 4)?;
            let pairs =
                (0..left.len()).flat_map(|own| (0..width).map(move |other| left.entry(own) == right.entry(other)));
            let equal: Vec<bool> = pairs.collect();
            let are_equal = |own: u32, other: u32| equal[own as usize * width + other as usize];
            keep_if(probe.keys().values(), build.keys().values(), partners, are_equal);
        }
    }
    Some(())
}

/// The values of an array of any layout, as bytes.
struct Bytes<'a> {
    entries: Entries<'a>,
    /// Each row's entry, in a dictionary.
    positions: Option<&'a [u32]>,
}

enum Entries<'a> {
    Fixed { data: &'a [u8], width: usize },
    Variable { data: &'a [u8], offsets: &'a [i32] },
    Bits(&'a arrow::buffer::BooleanBuffer),
}

impl<'a> Bytes<'a> {
    fn of(array: &'a dyn Array) -> Self {
        if let Some(dictionary) = TextDictionary::of(array) {
            return Self { positions: Some(dictionary.keys().values()), ..Self::of(dictionary.values()) };
        }
        let entries = if let Some(text) = array.as_string_opt::<i32>() {
            Entries::Variable { data: text.value_data(), offsets: text.value_offsets() }
        } else if let Some(bytes) = array.as_binary_opt::<i32>().or_else(|| model::numeric::column::strings(array)) {
            Entries::Variable { data: bytes.value_data(), offsets: bytes.value_offsets() }
        } else {
            let width = array.data_type().primitive_width().unwrap_or(0);
            downcast_primitive_array!(
                array => Entries::Fixed { data: array.values().to_byte_slice(), width },
                _ => Entries::Bits(array.as_boolean().values()),
            )
        };
        Self { entries, positions: None }
    }

    fn len(&self) -> usize {
        match self.entries {
            Entries::Fixed { data, width } => data.len() / width,
            Entries::Variable { offsets, .. } => offsets.len() - 1,
            Entries::Bits(bits) => bits.len(),
        }
    }

    #[inline(always)]
    fn entry(&self, entry: usize) -> &'a [u8] {
        match self.entries {
            Entries::Fixed { data, width } => &data[entry * width..][..width],
            Entries::Variable { data, offsets } => &data[span_of(offsets, entry)],
            Entries::Bits(bits) => &[0, 1][usize::from(bits.value(entry))..][..1],
        }
    }

    /// The row must not be NULL.
    #[inline(always)]
    fn get(&self, row: usize) -> &'a [u8] {
        self.entry(self.position(row))
    }

    #[inline(always)]
    fn position(&self, row: usize) -> usize {
        self.positions.map_or(row, |positions| positions[row] as usize)
    }
}
