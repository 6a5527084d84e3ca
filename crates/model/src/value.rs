//! Single values: literals in plans, and bounds in statistics. Rows travel as [`crate::Batch`]es instead.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::*;

use crate::dictionary::TextDictionary;
use crate::{Layout, Type};

/// `mantissa / 10^scale`, with at most 38 digits and a scale of at most 38. `1.0` and `1.00` differ here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Numeric {
    pub mantissa: i128,
    pub scale: u8,
    /// Whether a quotient, root or the like went into it. Only such a value is ever rounded to fit 38 digits.
    pub is_approximate: bool,
    pub remainder: Remainder,
}

/// What a [`Numeric`] lost when it was rounded to 38 digits. Arithmetic and printing use it.
///
/// It is what must be added to the numeric's magnitude, with at most 15 places. But a value that would have been
/// rounded to zero has a mantissa of ±1 at 38 places, and its remainder is the whole magnitude, in just 18 digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Remainder {
    pub units: i64,
    /// How far the last digit of `units` lies beyond that of the mantissa.
    pub places: u16,
    /// The places that the value has in PostgreSQL, which rounds a power to those of its base. A file does not hold
    /// this, and gives zero.
    pub full_scale: u16,
}

impl Remainder {
    pub const NONE: Self = Self { units: 0, places: 0, full_scale: 0 };
    pub const GUARD_DIGITS: u16 = 15;
    pub const WHOLE_DIGITS: u32 = 18;
    pub const MOST_PLACES: u16 = 4000;

    #[inline]
    pub fn is_whole_value(self) -> bool {
        self.places > Self::GUARD_DIGITS
    }

    /// Orders the remainders of one mantissa at 38 places. Its size is under `2^79`.
    fn order(self) -> i128 {
        match self.is_whole_value() {
            true => i128::from(self.units) - (i128::from(self.places) << 61),
            false => i128::from(self.units) * 10_i128.pow((Self::GUARD_DIGITS - self.places).into()),
        }
    }
}

impl Numeric {
    const APPROXIMATE_BIT: u32 = 6;
    /// With fewer units of the 38th place than these, a value has so few digits that its remainder counts when it is compared.
    const TINY_UNITS: i128 = 10_i128.pow(16);
    /// The room that a tiny value's key has for its remainder.
    const REMAINDER_BITS: u8 = 80;
    /// What the keys of all other values are moved by, to make that room.
    const TINY_KEYS: i256 = i256::from_parts(0, 1 << 8);

    #[inline]
    pub const fn new(mantissa: i128, scale: u8) -> Self {
        Self { mantissa, scale, is_approximate: false, remainder: Remainder::NONE }
    }

    #[must_use]
    #[inline]
    pub const fn approximate(self) -> Self {
        Self { is_approximate: true, ..self }
    }

    /// Its 38 digits, without its remainder.
    #[must_use]
    #[inline]
    pub const fn shown(self) -> Self {
        Self { remainder: Remainder::NONE, ..self }
    }

    #[inline]
    pub const fn has_remainder(self) -> bool {
        self.remainder.places != 0
    }

    /// Packs the scale and the `is_approximate` flag into one byte.
    #[inline]
    pub fn header(self) -> u8 {
        self.scale | u8::from(self.is_approximate) << Self::APPROXIMATE_BIT
    }

    #[inline]
    pub fn with_header(mantissa: i128, header: u8) -> Self {
        let bit = 1 << Self::APPROXIMATE_BIT;
        Self { mantissa, scale: header & !bit, is_approximate: header & bit != 0, remainder: Remainder::NONE }
    }

    /// The header, and above it the guard digits, as a file holds them. Earlier builds read only the low byte.
    #[inline]
    pub fn stored_header(self) -> i64 {
        let Remainder { units, places, .. } =
            if self.remainder.is_whole_value() { Remainder::NONE } else { self.remainder };
        units << 12 | i64::from(places) << 8 | i64::from(self.header())
    }

    #[inline]
    pub fn with_stored_header(mantissa: i128, header: i64) -> Self {
        let remainder = Remainder { units: header >> 12, places: (header >> 8 & 15) as u16, full_scale: 0 };
        Self { remainder, ..Self::with_header(mantissa, header as u8) }
    }

    #[inline]
    pub fn pack(self) -> i256 {
        let Remainder { units, places, full_scale } = self.remainder;
        let high = i128::from(units) << 64
            | i128::from(full_scale) << 24
            | i128::from(places) << 8
            | i128::from(self.header());
        i256::from_parts(self.mantissa as u128, high)
    }

    /// The bits beneath a NULL give any scale and mantissa, so a kernel must skip those rows or test them.
    #[inline]
    pub fn unpack(bits: i256) -> Self {
        let (low, high) = bits.to_parts();
        let remainder =
            Remainder { units: (high >> 64) as i64, places: (high >> 8) as u16, full_scale: (high >> 24) as u16 };
        Self { remainder, ..Self::with_header(low as i128, high as u8) }
    }

    /// A key that orders and equates as SQL does. It also takes the bits beneath a NULL.
    pub fn comparable(self) -> i256 {
        let units = self.at_full_scale();
        match units.to_i128().filter(|units| units.unsigned_abs() < Self::TINY_UNITS as u128) {
            Some(tiny) => {
                let order = if self.scale == Type::MAX_PRECISION { self.remainder.order() * tiny.signum() } else { 0 };
                (units << Self::REMAINDER_BITS).wrapping_add(i256::from_i128(order))
            }
            None if units.is_negative() => units.wrapping_sub(Self::TINY_KEYS),
            None => units.wrapping_add(Self::TINY_KEYS),
        }
    }

    /// What to hash for a [`Numeric::comparable`] key. Keys that differ do so here too. Unless a remainder counts, it is
    /// [`Numeric::at_full_scale`], which is what earlier builds hash.
    pub fn hashed_form(key: i256) -> i256 {
        const BEYOND_ALL_VALUES: i256 = i256::from_parts(0, 1 << 126);
        let units = key >> Self::REMAINDER_BITS;
        match key.wrapping_abs() < Self::TINY_KEYS {
            true if units << Self::REMAINDER_BITS == key => units,
            true => key.wrapping_add(BEYOND_ALL_VALUES),
            false if key.is_negative() => key.wrapping_add(Self::TINY_KEYS),
            false => key.wrapping_sub(Self::TINY_KEYS),
        }
    }

    /// The value without its remainder, in units of the 38th place.
    pub fn at_full_scale(self) -> i256 {
        /// For each scale, what brings it to 38.
        const FACTORS: [i128; 39] = {
            let mut factors = [1; 39];
            let mut scale = 38;
            while scale > 0 {
                factors[scale - 1] = factors[scale] * 10;
                scale -= 1;
            }
            factors
        };
        i256::from_i128(self.mantissa).wrapping_mul(i256::from_i128(FACTORS[usize::from(self.scale.min(38))]))
    }

    /// The value without its remainder, or trailing zeros after the point.
    #[must_use]
    pub fn trimmed(mut self) -> Self {
        while self.scale > 0 && self.mantissa % 10 == 0 {
            self.mantissa /= 10;
            self.scale -= 1;
        }
        self.shown()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    pub const MICROS_PER_DAY: i64 = 86_400_000_000;

    /// Arrow's third field is named for nanoseconds; it holds PostgreSQL's microseconds, for their range.
    #[inline]
    pub fn pack(self) -> IntervalMonthDayNano {
        IntervalMonthDayNano::new(self.months, self.days, self.micros)
    }

    #[inline]
    pub fn unpack(bits: IntervalMonthDayNano) -> Self {
        Self { months: bits.months, days: bits.days, micros: bits.nanoseconds }
    }

    /// The length by which PostgreSQL orders and equates intervals: months of 30 days, days of 24 hours.
    #[inline]
    pub fn comparable(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(Self::MICROS_PER_DAY)
            + i128::from(self.micros)
    }
}

/// A value as it is held. Its [`crate::Type`] says what it means.
///
/// `==` is identity, as plans need it: NULL equals NULL, and `1.0` is not `1.00`. SQL's order is [`Value::compare`].
#[derive(Clone, Debug)]
pub enum Value {
    Null,
    Bool(bool),
    /// Any of the integer layouts: integers, decimals in their units, dates and times.
    Int(i128),
    /// Either of the float layouts.
    Float(f64),
    Numeric(Numeric),
    Interval(Interval),
    Text(String),
    Bytes(Vec<u8>),
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    pub fn as_int(&self) -> Option<i128> {
        if let Value::Int(value) = self { Some(*value) } else { None }
    }

    /// The memory that it takes besides its own size.
    pub fn heap_bytes(&self) -> usize {
        match self {
            Value::Text(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
    }

    /// SQL's order between two values of one type; `None` if either is NULL.
    pub fn compare(&self, other: &Value) -> Option<Ordering> {
        Some(match (self, other) {
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Int(a), Value::Int(b)) => a.cmp(b),
            // NaN equals itself and is above every number.
            (Value::Float(a), Value::Float(b)) => a.partial_cmp(b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan())),
            (Value::Numeric(a), Value::Numeric(b)) => a.comparable().cmp(&b.comparable()),
            (Value::Interval(a), Value::Interval(b)) => a.comparable().cmp(&b.comparable()),
            (Value::Text(a), Value::Text(b)) => a.cmp(b),
            (Value::Bytes(a), Value::Bytes(b)) => a.cmp(b),
            _ => return None,
        })
    }

    pub fn from_array(array: &dyn Array, row: usize) -> Value {
        if array.is_null(row) {
            return Value::Null;
        }
        match Layout::of(array) {
            Layout::Bool => Value::Bool(array.as_boolean().value(row)),
            Layout::I16 => Value::Int(array.as_primitive::<Int16Type>().value(row).into()),
            Layout::I32 => Value::Int(array.as_primitive::<Int32Type>().value(row).into()),
            Layout::I64 => Value::Int(array.as_primitive::<Int64Type>().value(row).into()),
            Layout::I128 => Value::Int(array.as_primitive::<Decimal128Type>().value(row)),
            Layout::F32 => Value::Float(array.as_primitive::<Float32Type>().value(row).into()),
            Layout::F64 => Value::Float(array.as_primitive::<Float64Type>().value(row)),
            Layout::Numeric => Value::Numeric(Numeric::unpack(array.as_primitive::<Decimal256Type>().value(row))),
            Layout::Interval => {
                Value::Interval(Interval::unpack(array.as_primitive::<IntervalMonthDayNanoType>().value(row)))
            }
            Layout::Text => match TextDictionary::of(array) {
                Some(dictionary) => Value::from_array(dictionary.values(), dictionary.keys().value(row) as usize),
                None => Value::Text(array.as_string::<i32>().value(row).to_owned()),
            },
            Layout::Bytes => Value::Bytes(array.as_binary::<i32>().value(row).to_vec()),
        }
    }

    /// Builds an array of values that are all NULL or of this layout.
    pub fn to_array<'a>(layout: Layout, values: impl IntoIterator<Item = &'a Value>) -> ArrayRef {
        macro_rules! collect {
            ($array:ty, $variant:ident($v:ident) => $native:expr) => {
                Arc::new(<$array>::from_iter(values.into_iter().map(|value| match value {
                    Value::$variant($v) => Some($native),
                    Value::Null => None,
                    other => unreachable!("{other:?} is not held as {layout:?}"),
                })))
            };
        }
        match layout {
            Layout::Bool => collect!(BooleanArray, Bool(v) => *v),
            Layout::I16 => collect!(Int16Array, Int(v) => *v as i16),
            Layout::I32 => collect!(Int32Array, Int(v) => *v as i32),
            Layout::I64 => collect!(Int64Array, Int(v) => *v as i64),
            Layout::I128 => collect!(Decimal128Array, Int(v) => *v),
            Layout::F32 => collect!(Float32Array, Float(v) => *v as f32),
            Layout::F64 => collect!(Float64Array, Float(v) => *v),
            Layout::Numeric => collect!(Decimal256Array, Numeric(v) => v.pack()),
            Layout::Interval => collect!(IntervalMonthDayNanoArray, Interval(v) => v.pack()),
            Layout::Text => collect!(StringArray, Text(v) => v.as_str()),
            Layout::Bytes => collect!(BinaryArray, Bytes(v) => v.as_slice()),
        }
    }

    pub fn repeat(&self, layout: Layout, rows: usize) -> ArrayRef {
        Value::to_array(layout, std::iter::repeat_n(self, rows))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Value) -> bool {
        match (self, other) {
            (Value::Null, Value::Null) => true,
            (Value::Float(a), Value::Float(b)) => a.to_bits() == b.to_bits(),
            (Value::Numeric(a), Value::Numeric(b)) => a == b,
            (Value::Interval(a), Value::Interval(b)) => a == b,
            _ => self.compare(other) == Some(Ordering::Equal),
        }
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Value::Null => {}
            Value::Bool(value) => value.hash(state),
            Value::Int(value) => value.hash(state),
            Value::Float(value) => value.to_bits().hash(state),
            Value::Numeric(value) => value.hash(state),
            Value::Interval(value) => value.hash(state),
            Value::Text(value) => value.hash(state),
            Value::Bytes(value) => value.hash(state),
        }
    }
}
