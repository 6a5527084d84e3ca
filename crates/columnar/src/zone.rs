//! Bounds on the values of a block or a file, from which a scan learns what it need not read.
//!
//! Every value, whatever its layout, has a 64-bit *order key*, so one kind of zone and one kind of test serve them all.
//!
//! Invariant: `a <= b` implies `key(a) <= key(b)`, so equal values have equal keys. The converse holds only where
//! keys [are exact](keys_are_exact): a text's key is its first eight bytes, and a `Numeric`'s is its whole part.

use std::borrow::Cow;

use arrow::array::{Array, AsArray};
use arrow::datatypes::*;
use model::dictionary::TextDictionary;
use model::{Interval, Layout, Value, numeric};

use crate::strings::Strings;

/// The least and greatest order keys of some rows, and their count of NULLs. If every row is NULL, `min` is above
/// `max`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Zone {
    pub min: i64,
    pub max: i64,
    pub nulls: u32,
}

/// For which of some rows a condition is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    NoRow,
    Unknown,
    EveryRow,
}

impl Zone {
    pub const EMPTY: Zone = Zone { min: i64::MAX, max: i64::MIN, nulls: 0 };
    pub const UNKNOWN: Zone = Zone { min: i64::MIN, max: i64::MAX, nulls: 0 };

    /// `keys` are those of the rows that are not NULL.
    pub fn of_keys(keys: &[i64], nulls: usize) -> Zone {
        let (min, max) = bounds(keys);
        Zone { min, max, nulls: nulls as u32 }
    }

    pub fn of_constant(value: &Value, rows: u32) -> Zone {
        match order_key(value) {
            Some(key) => Zone { min: key, max: key, nulls: 0 },
            None => Zone { nulls: rows, ..Zone::EMPTY },
        }
    }

    pub fn has_values(self) -> bool {
        self.min <= self.max
    }

    /// How many keys it spans.
    fn width(self) -> f64 {
        self.max.abs_diff(self.min) as f64 + 1.0
    }

    #[must_use]
    pub fn union(self, other: Zone) -> Zone {
        Zone { min: self.min.min(other.min), max: self.max.max(other.max), nulls: self.nulls + other.nulls }
    }
}

/// How much some blocks' zones overlap.
#[derive(Clone, Copy)]
pub(crate) struct Coverage {
    all: Zone,
    /// The sum of the zones' widths.
    widths: f64,
}

impl Default for Coverage {
    fn default() -> Self {
        Self { all: Zone::EMPTY, widths: 0.0 }
    }
}

impl Coverage {
    pub fn add(&mut self, zone: Zone) {
        if zone.has_values() {
            self.all = self.all.union(zone);
            self.widths += zone.width();
        }
    }

    /// In how many of the zones a key lies, on average.
    pub fn depth(self) -> f64 {
        self.widths / self.all.width()
    }
}

/// The least and the greatest.
pub(crate) fn bounds(keys: &[i64]) -> (i64, i64) {
    keys.iter().fold((i64::MAX, i64::MIN), |(min, max), &key| (min.min(key), max.max(key)))
}

pub(crate) fn keys_are_exact(layout: Layout) -> bool {
    keys_are_values(layout) || matches!(layout, Layout::F32 | Layout::F64)
}

pub(crate) fn keys_are_values(layout: Layout) -> bool {
    matches!(layout, Layout::Bool | Layout::I16 | Layout::I32 | Layout::I64)
}

pub(crate) fn order_key(value: &Value) -> Option<i64> {
    Some(match value {
        Value::Null => return None,
        Value::Bool(value) => i64::from(*value),
        Value::Int(value) => saturate(*value),
        Value::Float(value) => float_key(*value),
        Value::Numeric(value) => value.saturated_whole_part(),
        Value::Interval(value) => saturate(value.comparable()),
        Value::Text(value) => prefix_key(value.as_bytes()),
        Value::Bytes(value) => prefix_key(value),
    })
}

/// The value that has a key, if only one does.
pub(crate) fn value_of_key(layout: Layout, key: i64) -> Option<Value> {
    match layout {
        Layout::Bool => Some(Value::Bool(key != 0)),
        Layout::I16 | Layout::I32 | Layout::I64 => Some(Value::Int(key.into())),
        Layout::I128 if key != i64::MIN && key != i64::MAX => Some(Value::Int(key.into())),
        Layout::F32 | Layout::F64 => Some(Value::Float(f64::from_bits(flip_negative(key) as u64))),
        _ => None,
    }
}

/// A key for each row. Those of NULL rows mean nothing.
pub(crate) fn order_keys(array: &dyn Array) -> Cow<'_, [i64]> {
    fn map<T: ArrowPrimitiveType>(array: &dyn Array, key: impl Fn(T::Native) -> i64) -> Cow<'_, [i64]> {
        array.as_primitive::<T>().values().iter().map(|&value| key(value)).collect()
    }
    match Layout::of(array) {
        Layout::Bool => array.as_boolean().values().iter().map(i64::from).collect(),
        Layout::I16 => map::<Int16Type>(array, i64::from),
        Layout::I32 => map::<Int32Type>(array, i64::from),
        Layout::I64 => Cow::Borrowed(array.as_primitive::<Int64Type>().values()),
        Layout::I128 => map::<Decimal128Type>(array, saturate),
        Layout::F32 => map::<Float32Type>(array, |value| float_key(value.into())),
        Layout::F64 => map::<Float64Type>(array, float_key),
        Layout::Numeric => {
            numeric::column::values(array).map(|value| value.map_or(0, |it| it.saturated_whole_part())).collect()
        }
        Layout::Interval => {
            map::<IntervalMonthDayNanoType>(array, |value| saturate(Interval::unpack(value).comparable()))
        }
        Layout::Text if TextDictionary::of(array).is_some() => Strings::map(array, prefix_key).into(),
        Layout::Text | Layout::Bytes => prefix_keys(Strings::of(array)).into(),
    }
}

/// Keeps, of something that has an item for each row of an array, those of the rows that are not NULL.
pub(crate) fn without_nulls<'a>(items: Cow<'a, [i64]>, array: &dyn Array) -> Cow<'a, [i64]> {
    match array.nulls().filter(|nulls| nulls.null_count() > 0) {
        Some(nulls) => nulls.valid_indices().map(|row| items[row]).collect(),
        None => items,
    }
}

fn saturate(value: i128) -> i64 {
    value.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// NaN is above every number, and -0 is 0.
fn float_key(value: f64) -> i64 {
    flip_negative(if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits() as i64)
}

fn flip_negative(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

/// Reads eight bytes wherever the buffer has them, and masks those of the next strings, so that no branch depends on a length.
fn prefix_keys(strings: Strings) -> Vec<i64> {
    let key = |ends: &[i32]| {
        let length = (ends[1] - ends[0]) as usize;
        let rest = &strings.bytes[ends[0] as usize..];
        let Some(word) = rest.first_chunk() else { return prefix_key(&rest[..length]) };
        let beyond = u64::MAX.unbounded_shr(8 * length.min(8) as u32);
        (u64::from_be_bytes(*word) & !beyond) as i64 ^ i64::MIN
    };
    strings.offsets.windows(2).map(key).collect()
}

fn prefix_key(bytes: &[u8]) -> i64 {
    let prefix = match bytes.first_chunk() {
        Some(prefix) => u64::from_be_bytes(*prefix),
        None => {
            bytes.iter().zip((0..8).rev()).fold(0, |prefix, (&byte, place)| prefix | u64::from(byte) << (8 * place))
        }
    };
    prefix as i64 ^ i64::MIN
}
