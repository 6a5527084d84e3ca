//! Single values: literals in plans, and bounds in statistics. Rows travel as [`crate::Batch`]es instead.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::*;

use crate::dictionary::TextDictionary;
use crate::{Layout, Numeric, numeric};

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
            Value::Numeric(value) => value.heap_bytes(),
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
            (Value::Numeric(a), Value::Numeric(b)) => a.compare(b),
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
            Layout::Numeric => Value::Numeric(Numeric::read(numeric::column::entries(array).value(row))),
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
            Layout::Numeric => numeric::column::of_values(values.into_iter().map(|value| match value {
                Value::Numeric(value) => Some(value.clone()),
                Value::Null => None,
                other => unreachable!("{other:?} is not held as {layout:?}"),
            })),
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
