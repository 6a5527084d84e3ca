//! Turns a column of a Parquet file into one of a table's types.
//!
//! Integers, decimals, dates and times are all whole numbers of some power of ten, so one rule serves them all.
//!
//! Invariant: a value arrives exactly or not at all. Only nanoseconds are rounded, and no time zone is guessed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::scaled::Scaled;
use arrow::array::*;
use arrow::datatypes::*;
use expr::{Context, Format, ValueReader};
use model::{Interval, Layout, Numeric, Result, SqlError, SqlState, Type, Value, numeric};

use super::leaves::Leaf;
use super::{intervals, spark};
use crate::exact::{check_nothing_is_cut, inexact, out_of_range};
use crate::piece::fault_of_row;

const MICROSECONDS: u8 = 6;

/// Is told the row of each value that does not fit. That row becomes NULL.
pub type Fault<'a> = dyn FnMut(usize, SqlError) + 'a;

/// Whether any value of the one type could be a value of the other.
pub fn check(from: &DataType, to: Type, leaf: Leaf) -> Result<()> {
    let is_int96 = leaf.is_int96;
    let is_text = matches!(to, Type::Text | Type::Varchar(_) | Type::Char(_));
    let is_bytes = matches!(to, Type::Bytea | Type::Uuid);
    let is_float = matches!(to, Type::Float4 | Type::Float8);
    let is_possible = match from {
        DataType::Null => true,
        DataType::List(element) if let Type::Array(to) = to => return check(element.data_type(), to.ty(), leaf),
        // Nothing says whether it is an instant, as Spark means it, or what a clock showed, as Hive does.
        DataType::FixedSizeBinary(_) if is_int96 => matches!(to, Type::Timestamp | Type::TimestampTz),
        DataType::Boolean => to == Type::Bool,
        DataType::Float16 | DataType::Float32 | DataType::Float64 => to.is_exact_number() || is_float,
        DataType::Decimal128(..) | DataType::Decimal256(..) => to.is_exact_number(),
        DataType::FixedSizeBinary(_) if leaf.meant == Some(Type::Interval) => to == Type::Interval,
        DataType::Int64 if to == Type::Interval => leaf.duration_unit.is_some(),
        DataType::Date32 => to == Type::Date,
        // fastparquet writes a duration as a time.
        DataType::Time64(_) if to == Type::Interval => true,
        DataType::Time32(_) | DataType::Time64(_) => to == Type::Time,
        DataType::Timestamp(_, zone) => to == if zone.is_some() { Type::TimestampTz } else { Type::Timestamp },
        DataType::Utf8View if matches!(to, Type::Name | Type::Oid | Type::InternalChar | Type::Enum(_)) => true,
        DataType::Utf8View => is_text || matches!(to, Type::Uuid | Type::Interval | Type::Json | Type::Jsonb),
        // Some writers do not mark their strings as such.
        DataType::BinaryView => is_text || is_bytes,
        DataType::FixedSizeBinary(_) => is_bytes,
        _ => from.is_integer() && (to.is_exact_number() || is_float),
    };
    if is_possible {
        return Ok(());
    }
    let from = match from {
        DataType::Utf8View => "string".to_owned(),
        DataType::BinaryView => "binary".to_owned(),
        DataType::FixedSizeBinary(_) if is_int96 => "INT96".to_owned(),
        DataType::FixedSizeBinary(_) if leaf.meant == Some(Type::Interval) => "interval".to_owned(),
        DataType::List(_) => "list".to_owned(),
        DataType::Timestamp(_, Some(_)) => Type::TimestampTz.to_string(),
        DataType::Timestamp(_, None) => Type::Timestamp.to_string(),
        _ => from.to_string(),
    };
    Err(SqlError::new(SqlState::DATATYPE_MISMATCH, format!("column is of type {to} but the file's is of type {from}"))
        .hint("Load it into a table of the file's types, and cast it with INSERT ... SELECT."))
}

/// The types have passed [`check`].
pub fn convert(array: &ArrayRef, to: Type, leaf: Leaf, context: &Context, fault: &mut Fault) -> Result<ArrayRef> {
    macro_rules! counts {
        ($type:ty, $scale:expr) => {
            counts!($type, $scale, Ok)
        };
        ($type:ty, $scale:expr, $rebase:expr) => {{
            let scale = $scale;
            let number = |value| $rebase(Scaled::new(i128::from(value), scale));
            exact(&mut array.as_primitive::<$type>().iter().map(|value| value.map(number)), to, fault)
        }};
    }
    let calendar = leaf.calendar;
    let date = |days: Scaled| Ok(Scaled::new(calendar.rebase_days(days.mantissa), 0));
    // Spark's timestamps without a time zone are newer than its legacy calendar, and never in it.
    let timestamp = |time| if to == Type::TimestampTz { calendar.rebase_instant(time) } else { Ok(time) };
    Ok(match array.data_type() {
        DataType::Null => new_null_array(&to.layout().data_type(), array.len()),
        DataType::Boolean => array.clone(),
        DataType::Int64 | DataType::Time64(_) | DataType::FixedSizeBinary(_) if to == Type::Interval => {
            intervals::convert(array, leaf, fault)?
        }
        DataType::Int8 => counts!(Int8Type, 0),
        DataType::Int16 => counts!(Int16Type, 0),
        DataType::Int32 => counts!(Int32Type, 0),
        DataType::Int64 => counts!(Int64Type, 0),
        DataType::UInt8 => counts!(UInt8Type, 0),
        DataType::UInt16 => counts!(UInt16Type, 0),
        DataType::UInt32 => counts!(UInt32Type, 0),
        DataType::UInt64 => counts!(UInt64Type, 0),
        DataType::Decimal128(_, scale @ 0..=38) => counts!(Decimal128Type, *scale as u8),
        DataType::Decimal256(_, scale @ 0..) => {
            let values = array.as_primitive::<Decimal256Type>().iter();
            exact(&mut values.map(|value| Some(narrow_decimal(value?, *scale as u8, to))), to, fault)
        }
        DataType::Date32 => counts!(Date32Type, 0, date),
        DataType::Time32(TimeUnit::Millisecond) => counts!(Time32MillisecondType, 3),
        DataType::Time64(TimeUnit::Microsecond) => counts!(Time64MicrosecondType, 6),
        DataType::Time64(TimeUnit::Nanosecond) => counts!(Time64NanosecondType, 9, |time| Ok(to_microseconds(time))),
        DataType::Timestamp(TimeUnit::Millisecond, _) => counts!(TimestampMillisecondType, 3, timestamp),
        DataType::Timestamp(TimeUnit::Microsecond, _) => counts!(TimestampMicrosecondType, 6, timestamp),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            counts!(TimestampNanosecondType, 9, |time| Ok(to_microseconds(time)))
        }
        DataType::Float16 => floats(array.as_primitive::<Float16Type>().iter().map(|it| it.map(f32::from)), to, fault),
        DataType::Float32 => floats(array.as_primitive::<Float32Type>().iter(), to, fault),
        DataType::Float64 => floats(array.as_primitive::<Float64Type>().iter(), to, fault),
        DataType::Utf8View => {
            let values = array.as_string_view().iter().map(|value| value.map(str::as_bytes));
            strings(values, to, Format::Text, context, fault)?
        }
        DataType::BinaryView => strings(array.as_binary_view().iter(), to, Format::Binary, context, fault)?,
        DataType::FixedSizeBinary(spark::INT96_BYTES) if matches!(to, Type::Timestamp | Type::TimestampTz) => {
            let instants = spark::int96_seconds(array.as_fixed_size_binary());
            exact(&mut instants.map(|instant| Some(calendar.rebase_instant(to_microseconds(instant?)))), to, fault)
        }
        DataType::List(_) => arrays(array, to, leaf, context, fault)?,
        DataType::FixedSizeBinary(_) => {
            strings(array.as_fixed_size_binary().iter(), to, Format::Binary, context, fault)?
        }
        other => return Err(SqlError::unsupported(format!("Parquet's type {other}"))),
    })
}

/// Drops as many zeros from the end as it takes to leave 38 digits.
fn narrow_decimal(mut mantissa: i256, mut scale: u8, to: Type) -> Result<Scaled> {
    let ten = i256::from_i128(10);
    loop {
        match mantissa.to_i128().filter(|it| units_of(Type::Numeric).1.contains(it) && scale <= Type::MAX_PRECISION) {
            Some(narrow) => return Ok(Scaled::new(narrow, scale)),
            None if scale > 0 && mantissa % ten == i256::ZERO => (mantissa, scale) = (mantissa / ten, scale - 1),
            None => return Err(out_of_range(format!("{mantissa}e-{scale}"), to)),
        }
    }
}

/// Rounds to the nearest microsecond, or to the even one of two, as a time that is read from text is rounded.
pub fn to_microseconds(nanoseconds: Scaled) -> Scaled {
    // DuckDB's infinities are the same numbers in every unit.
    if nanoseconds.mantissa.abs() == i64::MAX.into() {
        return Scaled::new(nanoseconds.mantissa, MICROSECONDS);
    }
    let below = nanoseconds.mantissa.div_euclid(1000);
    let rounds_up = nanoseconds.mantissa.rem_euclid(1000) + (below & 1) > 500;
    Scaled::new(below + i128::from(rounds_up), MICROSECONDS)
}

/// For lists or maps, which may be a slice of more: where each begins and the last ends, and their elements.
pub fn elements_of(array: &ArrayRef) -> Option<(Vec<usize>, ArrayRef)> {
    let (offsets, all): (_, &dyn Array) = match array.as_map_opt() {
        Some(maps) => (maps.value_offsets(), maps.entries()),
        None => array.as_list_opt::<i32>().map(|lists| (lists.value_offsets(), lists.values().as_ref()))?,
    };
    let starts: Vec<_> = offsets.iter().map(|offset| (offset - offsets[0]) as usize).collect();
    let elements = all.slice(offsets[0] as usize, starts[array.len()]);
    Some((starts, elements))
}

pub fn row_of_element(starts: &[usize], element: usize) -> usize {
    starts.partition_point(|start| *start <= element) - 1
}

fn arrays(lists: &ArrayRef, to: Type, leaf: Leaf, context: &Context, fault: &mut Fault) -> Result<ArrayRef> {
    let Some((element, (starts, elements))) = to.element().zip(elements_of(lists)) else {
        return Err(SqlError::internal("only an array can hold a list"));
    };
    let mut in_row = |position, error| fault(row_of_element(&starts, position), error);
    let elements = convert(&elements, element, leaf, context, &mut in_row)?;
    let array = |row: usize| {
        let values = (starts[row]..starts[row + 1]).map(|position| Value::from_array(&elements, position));
        match lists.is_valid(row).then(|| expr::array_value(to, &values.collect::<Vec<_>>())) {
            Some(array) if array.heap_bytes() > expr::MAX_ARRAY_BYTES => {
                fault(row, SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "list is too long for an array"));
                Value::Null
            }
            array => array.unwrap_or(Value::Null),
        }
    };
    Ok(Value::to_array(to.layout(), &(0..lists.len()).map(array).collect::<Vec<_>>()))
}

/// Finds the times that a column such as `timestamp(0)` would round.
pub fn check_second_digits(times: &ArrayRef, ty: Type, digits: u8, fault: &mut Fault) {
    for (row, time) in times.as_primitive_opt::<Int64Type>().into_iter().flatten().enumerate() {
        let time = Scaled::new(time.unwrap_or(0).into(), MICROSECONDS);
        if rescale(time, digits).is_none() && infinity(time, ty).is_none() {
            fault(row, inexact(spell(time), ty));
        }
    }
}

/// Makes an array of whichever values are not errors.
fn build<T: ArrowPrimitiveType, V>(
    values: impl Iterator<Item = Option<V>>,
    fault: &mut Fault,
    convert: impl Fn(V) -> Result<T::Native>,
) -> ArrayRef {
    let mut builder = PrimitiveBuilder::<T>::with_capacity(values.size_hint().0);
    for (row, value) in values.enumerate() {
        builder.append_option(value.and_then(|value| convert(value).map_err(|error| fault(row, error)).ok()));
    }
    Arc::new(builder.finish())
}

/// Not generic, since a copy for each pair of types would be a lot of code for a segment to keep in memory.
fn exact(values: &mut dyn Iterator<Item = Option<Result<Scaled>>>, to: Type, fault: &mut Fault) -> ArrayRef {
    let (scale, range) = units_of(to);
    let units = |value: Result<Scaled>| {
        let value = value?;
        let units = rescale(value, scale).ok_or_else(|| inexact(spell(value), to))?;
        if range.contains(&units) {
            Ok(units)
        } else {
            infinity(value, to).ok_or_else(|| out_of_range(spell(value), to))
        }
    };
    match to.layout() {
        Layout::I16 => build::<Int16Type, _>(values, fault, |value| Ok(units(value)? as i16)),
        Layout::I32 => build::<Int32Type, _>(values, fault, |value| Ok(units(value)? as i32)),
        Layout::I64 => build::<Int64Type, _>(values, fault, |value| Ok(units(value)? as i64)),
        Layout::F32 => build::<Float32Type, _>(values, fault, |value| {
            units(value).and_then(|whole| {
                Some(whole as f32).filter(|float| *float as i128 == whole).ok_or_else(|| inexact(whole, to))
            })
        }),
        Layout::F64 => build::<Float64Type, _>(values, fault, |value| {
            units(value).and_then(|whole| {
                Some(whole as f64).filter(|float| *float as i128 == whole).ok_or_else(|| inexact(whole, to))
            })
        }),
        Layout::Numeric => {
            let number = |value: Scaled| match range.contains(&value.mantissa) {
                true => Ok(Numeric::new(value.mantissa, value.scale)),
                false => Err(out_of_range(spell(value), to)),
            };
            let values = values.enumerate();
            numeric::column::of_values(
                values.map(|(row, value)| value?.and_then(number).map_err(|error| fault(row, error)).ok()),
            )
        }
        _ => build::<Decimal128Type, _>(values, fault, units),
    }
}

/// DuckDB writes the infinities as the greatest number and its negation, and so does an export.
#[cold]
fn infinity(value: Scaled, ty: Type) -> Option<i128> {
    let greatest: i128 = match (ty, value.scale) {
        (Type::Date, 0) => i32::MAX.into(),
        (Type::Timestamp | Type::TimestampTz, MICROSECONDS) => i64::MAX.into(),
        _ => return None,
    };
    let is_infinite = (greatest..=greatest + 1).contains(&value.mantissa.abs());
    is_infinite.then_some(if value.mantissa > 0 { greatest } else { -greatest - 1 })
}

/// The power of ten that a type counts in, and how far.
fn units_of(ty: Type) -> (u8, RangeInclusive<i128>) {
    let digits = |precision: u8| 1 - 10_i128.pow(precision.into())..=10_i128.pow(precision.into()) - 1;
    let between = |least: i64, most: i64| least.into()..=most.into();
    match ty {
        Type::Int2 => (0, between(i16::MIN.into(), i16::MAX.into())),
        Type::Int4 => (0, between(i32::MIN.into(), i32::MAX.into())),
        Type::Int8 => (0, between(i64::MIN, i64::MAX)),
        Type::Decimal { precision, scale } => (scale, digits(precision)),
        Type::Date => (0, between(expr::DATES.start, expr::DATES.end - 1)),
        Type::Time => (MICROSECONDS, between(0, Interval::MICROS_PER_DAY)),
        Type::Timestamp | Type::TimestampTz => {
            (MICROSECONDS, between(expr::TIMESTAMPS.start, expr::TIMESTAMPS.end - 1))
        }
        _ => (0, digits(Type::MAX_PRECISION)),
    }
}

/// `None` if digits would be lost. A result too large to hold is too large for any type.
#[inline]
fn rescale(Scaled { mantissa, scale: from }: Scaled, to: u8) -> Option<i128> {
    if from == to {
        return Some(mantissa);
    }
    let factor = 10_i128.pow(from.abs_diff(to).into());
    if from < to { Some(mantissa.saturating_mul(factor)) } else { (mantissa % factor == 0).then(|| mantissa / factor) }
}

/// As a `numeric`, a float is the shortest decimal that names it: 0.1, and not 0.1000000000000000055.
fn floats<F: Into<f64> + ToString + Copy>(
    values: impl Iterator<Item = Option<F>>,
    to: Type,
    fault: &mut Fault,
) -> ArrayRef {
    let narrow = |value: F| {
        let wide: f64 = value.into();
        if f64::from(wide as f32) == wide || wide.is_nan() { Ok(wide as f32) } else { Err(inexact(value, to)) }
    };
    let decimal = |value: F| {
        let text = value.to_string();
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let mantissa = format!("{whole}{fraction}").parse().map_err(|_| out_of_range(value, to))?;
        let scale = u8::try_from(fraction.len()).ok().filter(|&scale| scale <= Type::MAX_PRECISION);
        Ok(Scaled::new(mantissa, scale.ok_or_else(|| inexact(value, to))?))
    };
    let whole = |value: F| match value.into() {
        wide if !wide.is_finite() || wide.abs() > u64::MAX as f64 => Err(out_of_range(value, to)),
        wide if wide.fract() != 0.0 => Err(inexact(value, to)),
        wide => Ok(Scaled::new(wide as i128, 0)),
    };
    match to {
        _ if to.is_integer() => exact(&mut values.map(|value| value.map(whole)), to, fault),
        Type::Float4 => build::<Float32Type, _>(values, fault, narrow),
        Type::Float8 => build::<Float64Type, _>(values, fault, |value| Ok(value.into())),
        _ => exact(&mut values.map(|value| value.map(decimal)), to, fault),
    }
}

pub fn strings<'a>(
    values: impl Iterator<Item = Option<&'a [u8]>>,
    to: Type,
    format: Format,
    context: &Context,
    fault: &mut Fault,
) -> Result<ArrayRef> {
    let mut reader = ValueReader::new(to, format, context)?;
    reader.finish_and_reserve(values.size_hint().0);
    for (row, value) in values.enumerate() {
        let fits = value.map_or(Ok(()), |text| check_nothing_is_cut(text, to));
        if let Err(error) = fits.and_then(|()| reader.push(value)) {
            fault(row, fault_of_row(error)?);
            reader.push(None)?;
        }
    }
    Ok(reader.finish())
}

/// Dates and times are shown as days and seconds since 1970, since these are the ones that cannot be spelt.
fn spell(value: Scaled) -> String {
    let digits = format!("{:0width$}", value.mantissa.unsigned_abs(), width = usize::from(value.scale) + 1);
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(value.scale));
    let sign = if value.mantissa < 0 { "-" } else { "" };
    let point = if fraction.is_empty() { "" } else { "." };
    format!("{sign}{whole}{point}{fraction}")
}
