//! Reduces the eleven layouts to two, for whatever hashes, equates or orders.
//!
//! A value of fixed width becomes one or two *key words*: signed 64-bit numbers that, compared one after another,
//! order as SQL orders the values. Strings stay bytes, and numerics become bytes. Under a NULL, a key word or a string holds anything.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use expr::SortKey;
use model::batch::{comparable, flatten};
use model::copying::look_up;
use model::dictionary::TextDictionary;
use model::masks::{self, mask_of, with_nulls_filled};
use model::strings::FlatStrings;
use model::{Batch, Layout, Numeric, Result, numeric};

use super::block::longest_string;
use super::mix;
use super::projection::Projection;
use super::short_text::TextHasher;

pub type KeyWord = ScalarBuffer<i64>;

/// A column of a batch to sort by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Order {
    pub fn ascending(column: usize) -> Self {
        Self { column, descending: false, nulls_first: false }
    }

    pub fn of_keys(keys: &[SortKey], projection: &mut Projection) -> Result<Vec<Order>> {
        let order = |&SortKey { ref expr, descending, nulls_first }| {
            Ok(Order { column: projection.add(expr)?, descending, nulls_first })
        };
        keys.iter().map(order).collect()
    }
}

#[derive(Clone)]
pub struct Key {
    pub values: KeyValues,
    /// Present only if some value is NULL.
    pub nulls: Option<NullBuffer>,
}

#[derive(Clone)]
pub enum KeyValues {
    KeyWords(Vec<KeyWord>),
    Bytes(BinaryArray),
}

impl Key {
    pub fn new(array: &ArrayRef) -> Result<Self> {
        let values = match Layout::of(array) {
            Layout::Text | Layout::Bytes => KeyValues::Bytes(as_bytes(&flatten(array)?)),
            Layout::Numeric => KeyValues::Bytes(numeric_keys(array)),
            _ => KeyValues::KeyWords(key_words(array)),
        };
        Ok(Self { values, nulls: nulls_of(array).cloned() })
    }

    pub fn of_batch(batch: &Batch, order: &[Order]) -> Result<Vec<Key>> {
        order.iter().map(|order| Key::new(batch.column(order.column))).collect()
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    #[inline]
    pub fn compare(&self, row: usize, other: &Key, other_row: usize, order: Order) -> Ordering {
        let is_null = self.is_null(row);
        let other_is_null = other.is_null(other_row);
        if is_null || other_is_null {
            return if order.nulls_first { other_is_null.cmp(&is_null) } else { is_null.cmp(&other_is_null) };
        }
        let ascending = match (&self.values, &other.values) {
            (KeyValues::KeyWords(left), KeyValues::KeyWords(right)) => {
                let mut key_words = left.iter().zip(right).map(|(left, right)| left[row].cmp(&right[other_row]));
                key_words.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
            }
            (KeyValues::Bytes(left), KeyValues::Bytes(right)) => left.value(row).cmp(right.value(other_row)),
            _ => unreachable!("only keys of one layout are compared"),
        };
        if order.descending { ascending.reverse() } else { ascending }
    }

    /// Compares the `chosen` rows with the first row of `bound`. Returns those that are before it, and those that are equal.
    pub fn compare_all(&self, chosen: &BooleanBuffer, bound: &Key, order: Order) -> (BooleanBuffer, BooleanBuffer) {
        let none = || BooleanBuffer::new_unset(chosen.len());
        let valid = self.nulls.as_ref().map_or_else(|| chosen.clone(), |nulls| chosen & nulls.inner());
        let null = chosen ^ &valid;
        if bound.is_null(0) {
            return (if order.nulls_first { none() } else { valid }, null);
        }
        let (before, equal) = match (&self.values, &bound.values) {
            (KeyValues::KeyWords(key_words), KeyValues::KeyWords(bounds)) if key_words.len() == 1 => {
                let flip = -i64::from(order.descending);
                let bound = bounds[0][0];
                (
                    mask_of(&key_words[0], |value| value ^ flip < bound ^ flip),
                    mask_of(&key_words[0], |value| value == bound),
                )
            }
            _ => {
                let mut orderings = vec![Ordering::Greater; chosen.len()];
                valid.set_indices().for_each(|row| orderings[row] = self.compare(row, bound, 0, order));
                (mask_of(&orderings, Ordering::is_lt), mask_of(&orderings, Ordering::is_eq))
            }
        };
        let before = &before & &valid;
        (if order.nulls_first { &before | &null } else { before }, &equal & &valid)
    }

    /// Has [`scores`](Self::scores) go by the high half of a wide value, which suits values that are not small numbers.
    pub fn keep_first_key_word(&mut self) {
        if let KeyValues::KeyWords(key_words) = &mut self.values {
            key_words.truncate(1);
        }
    }

    /// A number for each row, which never falls as rows rise in this order. Rows that differ may have the same.
    pub fn scores(&self, order: Order) -> Vec<i64> {
        let prefix = |string: &[u8]| {
            let mut word = [0; 8];
            word.iter_mut().zip(string).for_each(|(to, from)| *to = *from);
            i64::from_be_bytes(word) ^ i64::MIN
        };
        let mut scores: Vec<i64> = match &self.values {
            KeyValues::Bytes(strings) => strings.iter().map(|string| string.map_or(0, prefix)).collect(),
            KeyValues::KeyWords(key_words) => match &key_words[..] {
                [high, low] => {
                    let clamped = |(&high, &low): (&i64, &i64)| match high {
                        ..0 => i64::MIN,
                        0 => low,
                        _ => i64::MAX,
                    };
                    high.iter().zip(low).map(clamped).collect()
                }
                _ => key_words[0].to_vec(),
            },
        };
        if order.descending {
            scores.iter_mut().for_each(|score| *score = !*score);
        }
        let for_null = if order.nulls_first { i64::MIN } else { i64::MAX };
        masks::fill_nulls(&mut scores, self.nulls.as_ref(), for_null);
        scores
    }

    /// For each row but the first, whether it differs from the row before it. NULL does not differ from NULL.
    pub fn changes(&self, rows: usize) -> BooleanBuffer {
        let pairs = rows - 1;
        let differs = match &self.values {
            KeyValues::KeyWords(key_words) => {
                let changes = |key_word: &KeyWord| masks::run_starts(&key_word[..rows]).slice(1, pairs);
                key_words[1..].iter().fold(changes(&key_words[0]), |differs, key_word| &differs | &changes(key_word))
            }
            KeyValues::Bytes(bytes) if are_all_equal(bytes) => BooleanBuffer::new_unset(pairs),
            KeyValues::Bytes(bytes) => {
                BooleanBuffer::collect_bool(pairs, |row| bytes.value(row) != bytes.value(row + 1))
            }
        };
        let Some(nulls) = &self.nulls else { return differs };
        let before = nulls.inner().slice(0, pairs);
        let after = nulls.inner().slice(1, pairs);
        &(&before ^ &after) | &(&differs & &after)
    }
}

/// A hash of each row's keys. Hashes with different seeds are independent of each other, and of the hash that picked the
/// segment. An integer hashes alike at any width.
pub fn hash_keys<'a>(keys: impl IntoIterator<Item = &'a ArrayRef>, seed: u64, rows: usize) -> Vec<u64> {
    hash_comparable_keys(&keys.into_iter().map(comparable).collect::<Vec<_>>(), seed, rows)
}

/// The same for keys that have been made [`comparable`]. Doing that twice would make different numerics equal.
pub fn hash_comparable_keys(keys: &[ArrayRef], seed: u64, rows: usize) -> Vec<u64> {
    let mut hashes = vec![mix(seed); rows];
    keys.iter().for_each(|key| hash_into(key, seed, &mut hashes));
    hashes
}

fn hash_into(array: &ArrayRef, seed: u64, hashes: &mut [u64]) {
    fn mix_in<T: Copy>(hashes: &mut [u64], values: &[T], word: impl Fn(T) -> u64) {
        hashes.iter_mut().zip(values).for_each(|(hash, &value)| *hash = mix(*hash ^ word(value)));
    }
    // It depends on the seed, so that a value which collides with NULL does so under one seed only.
    let null = mix(!seed);
    let nulls = nulls_of(array);
    match Layout::of(array) {
        Layout::Text | Layout::Bytes => {
            let mut own = hash_strings(array, TextHasher::new(seed));
            masks::fill_nulls(&mut own, nulls, null);
            mix_in(hashes, &own, |hash| hash);
        }
        Layout::I32 if nulls.is_none() => {
            mix_in(hashes, array.as_primitive::<Int32Type>().values(), |value| i64::from(value) as u64)
        }
        Layout::Numeric => {
            for (hash, key) in hashes.iter_mut().zip(&numeric::column::entries(array)) {
                let words = key.map_or([null; 4], |key| words_of_numeric(key, seed));
                *hash = words.into_iter().fold(*hash, |hash, word| mix(hash ^ word));
            }
        }
        _ => key_words_of_comparable(array)
            .iter()
            .for_each(|key_word| mix_in(hashes, &fill_nulls(key_word, nulls, null as i64), |it| it as u64)),
    }
}

/// Senders hash keys for their receivers, which may be of an earlier build. Those hash a numeric as these four words.
fn words_of_numeric(key: &[u8], seed: u64) -> [u64; 4] {
    const SIGN: u64 = 1 << 63;
    match Numeric::units_of_key(key) {
        (units, true) => {
            let (low, high) = units.to_parts();
            [(high >> 64) as u64, high as u64 ^ SIGN, (low >> 64) as u64 ^ SIGN, low as u64 ^ SIGN]
        }
        _ => [model::xxh3::hash(key, seed), 0, 0, 0],
    }
}

/// Bytes that equate and order as these numerics do.
pub fn numeric_keys(array: &ArrayRef) -> BinaryArray {
    numeric::column::entries(&comparable(array))
}

/// A dictionary's values are hashed once, if that is less work.
pub fn hash_strings(array: &ArrayRef, hasher: TextHasher) -> Vec<u64> {
    let Some(text) = TextDictionary::of(array) else {
        let strings = FlatStrings::of(array);
        return hasher.hash_all(strings.bytes(), strings.spans(), longest_string(strings.offsets()));
    };
    if text.values().len() < text.rows() {
        return look_up(&hash_strings(text.values(), hasher), text.keys().values(), |hash| hash);
    }
    let strings = FlatStrings::of(text.values());
    let spans = text.keys().values().iter().map(move |&key| strings.span(key as usize));
    hasher.hash_all(strings.bytes(), spans, usize::MAX)
}

pub fn compare_rows(left: &[Key], left_row: usize, right: &[Key], right_row: usize, order: &[Order]) -> Ordering {
    let keys = left.iter().zip(right).zip(order);
    let mut orderings = keys.map(|((left, right), &order)| left.compare(left_row, right, right_row, order));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

/// `a == b`, without a call for the short strings that most keys are.
#[inline(always)]
pub fn same_bytes(a: &[u8], b: &[u8]) -> bool {
    match (a.first_chunk::<8>().zip(a.last_chunk::<8>()), b.first_chunk::<8>().zip(b.last_chunk::<8>())) {
        (Some(ends), Some(other_ends)) if a.len() <= 16 => (a.len() == b.len()) & (ends == other_ends),
        _ => a == b,
    }
}

/// Whether one or more strings are all the same, as they are within a large partition. It takes one comparison:
/// of their bytes with the same bytes one string further on.
pub fn are_all_equal(strings: &BinaryArray) -> bool {
    let offsets = strings.value_offsets();
    let bytes = &strings.value_data()[offsets[0] as usize..offsets[strings.len()] as usize];
    let length = offsets[1] - offsets[0];
    bytes[length as usize..] == bytes[..bytes.len() - length as usize]
        && offsets.iter().zip(&offsets[1..]).fold(true, |same, (start, end)| same & (end - start == length))
}

pub fn nulls_of(array: &ArrayRef) -> Option<&NullBuffer> {
    array.nulls().filter(|nulls| nulls.null_count() > 0)
}

/// Flat text or bytes, as bytes.
pub fn as_bytes(array: &ArrayRef) -> BinaryArray {
    let Some(text) = array.as_string_opt::<i32>() else { return array.as_binary().clone() };
    // SAFETY: these are the parts of a valid array. Arrow's own conversion takes several allocations.
    unsafe { BinaryArray::new_unchecked(text.offsets().clone(), text.values().clone(), text.nulls().cloned()) }
}

pub fn fill_nulls(key_word: &KeyWord, nulls: Option<&NullBuffer>, filler: i64) -> KeyWord {
    if nulls.is_none() { key_word.clone() } else { with_nulls_filled(key_word, nulls, filler).into() }
}

/// A filler that does not widen the key word's range.
pub fn first_valid(key_word: &KeyWord, nulls: Option<&NullBuffer>) -> i64 {
    nulls.map_or(Some(0), |nulls| nulls.valid_indices().next()).map_or(0, |row| key_word[row])
}

pub fn key_word_count(layout: Layout) -> usize {
    layout.width().map_or(1, |width| width.div_ceil(8))
}

pub fn key_words(array: &ArrayRef) -> Vec<KeyWord> {
    key_words_of_comparable(&comparable(array))
}

fn key_words_of_comparable(array: &ArrayRef) -> Vec<KeyWord> {
    fn key_word<T: ArrowPrimitiveType>(array: &ArrayRef, convert: impl Fn(T::Native) -> i64) -> KeyWord {
        array.as_primitive::<T>().values().iter().map(|&value| convert(value)).collect::<Vec<_>>().into()
    }
    // A negative float's bits run backwards.
    let float = |value: f64| value.to_bits() as i64 ^ (value.to_bits() as i64 >> 63 & i64::MAX);
    match Layout::of(array) {
        Layout::Bool => {
            let mut ones = vec![1; array.len()];
            masks::fill_nulls(&mut ones, Some(&NullBuffer::new(array.as_boolean().values().clone())), 0);
            vec![ones.into()]
        }
        Layout::I16 => vec![key_word::<Int16Type>(array, i64::from)],
        Layout::I32 => vec![key_word::<Int32Type>(array, i64::from)],
        Layout::I64 => vec![array.as_primitive::<Int64Type>().values().clone()],
        Layout::F32 => vec![key_word::<Float32Type>(array, |value| float(value.into()))],
        Layout::F64 => vec![key_word::<Float64Type>(array, float)],
        // Split so that the first key word is zero for every value that fits in the second, negative or not.
        Layout::I128 => vec![
            key_word::<Decimal128Type>(array, |value| (value.saturating_add(1 << 63) >> 64) as i64),
            key_word::<Decimal128Type>(array, |value| value as i64),
        ],
        layout @ (Layout::Numeric | Layout::Interval | Layout::Text | Layout::Bytes) => {
            unreachable!("{layout:?} has no key words")
        }
    }
}

/// The least and the greatest.
pub fn range_of<T: Copy + Into<i64>>(values: &[T]) -> (i64, i64) {
    let values = values.iter().map(|&value| value.into());
    values.fold((i64::MAX, i64::MIN), |(least, greatest), value| (least.min(value), greatest.max(value)))
}

pub fn bits_for(span: u64) -> u32 {
    u64::BITS - span.leading_zeros()
}
