//! What casts compute. Which of them are allowed where is the business of `typing`.

use arrow::array::{Array, ArrayRef, AsArray, StringArray, UInt32Array};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::numeric::column::{self, Units};
use model::{Interval, Layout, Result, Type};

use super::call::{Call, Row};
use super::decimal::by_numerics;
use super::overload::{ANY, Overload, WRITTEN, function, ok};
use super::string::build_text;
use crate::array::{self, Elements};
use crate::context::Clock;
use crate::errors::out_of_range;
use crate::json::{Kind, Node};
use crate::numeric::digits::{self, EXACT_FLOAT_INTEGER, EXACT_FLOAT_SCALE};
use crate::numeric::{self, Rounding, divide_rounding, pow10, product, quotient};
use crate::padding::without_padding;
use crate::time::{self, DAY};
use crate::value_formats::{fit_text, internal_char, text};
use crate::vector::Datum;
use crate::vector::cell::{Cell, View};
use crate::vector::loops::{array_of, map, values};
use crate::{is_lossless_cast, reg};

pub const EXPLICIT: Overload =
    function("", &[ANY], ANY, |r| convert(r.cell(0), r.ty(0), r.call.ty, true, &r.call.clock)).kernel(kernel);
pub const ASSIGNMENT: Overload =
    function("", &[ANY], ANY, |r| convert(r.cell(0), r.ty(0), r.call.ty, false, &r.call.clock)).kernel(kernel);
/// The conversion of a date or timestamp that is only compared with one of a wider type.
pub const FOR_COMPARISON: Overload = function("", &[ANY], ANY, convert_for_comparison).kernel(kernel);

/// A value that is out of the wider type's range lies between all of that type's finite values and an infinity.
fn convert_for_comparison(r: Row) -> Result<Cell> {
    convert_datetime(r.int(0), r.ty(0), r.call.ty, &r.call.clock)
        .or_else(|_| ok(if r.int(0) < 0 { BEFORE_RANGE } else { AFTER_RANGE }))
}

pub const BEFORE_RANGE: i64 = i64::MIN + 1;
pub const AFTER_RANGE: i64 = i64::MAX - 1;

/// The scale of an integer or a `Decimal`.
pub fn fixed_scale_of(ty: Type) -> Option<u8> {
    match ty {
        Type::Decimal { scale, .. } => Some(scale),
        _ => ty.is_integer().then_some(0),
    }
}

/// Whether the cast is between an array that starts at 0 and one that starts at 1. Neither can stand for the other.
fn moves_subscripts(from: Type, to: Type) -> bool {
    use Type::{Array, ZeroBasedArray};
    matches!((from, to), (ZeroBasedArray(_), Array(_)) | (Array(_), ZeroBasedArray(_)))
}

/// Whether the cast leaves every value held as it was.
pub fn keeps_bits(from: Type, to: Type) -> bool {
    if moves_subscripts(from, to) {
        return false;
    }
    if let (Some(from), Some(to)) = (from.element(), to.element()) {
        return keeps_bits(from, to) && (from == to || !matches!(from, Type::Char(_)));
    }
    from.layout() == to.layout() && fixed_scale_of(from) == fixed_scale_of(to) && is_lossless_cast(from, to)
}

/// Rounding to the target's scale and checking its range are left to whatever stores the result.
pub fn convert<'a>(value: Cell<'a>, from: Type, to: Type, explicit: bool, clock: &Clock) -> Result<Cell<'a>> {
    use Type::*;
    let value = match (value, from, to) {
        (Cell::Text(text), Char(None), Text | Varchar(_) | Name) => Cell::Text(without_padding(text)),
        (Cell::Text(text), Char(Some(_)), Char(None) | Bytea | InternalChar) => {
            Cell::Text(text::to_string(&Cell::Text(text), from, clock.style()).into())
        }
        (value, ..) => value,
    };
    match (value, to) {
        (Cell::Null, _) => Ok(Cell::Null),
        (Cell::Int(code), InternalChar) => ok(internal_char(i8::try_from(code).map_err(|_| out_of_range(to))? as u8)?),
        (Cell::Text(text), Int4) if from == InternalChar => {
            ok(text.bytes().next().map_or(0, |code| i32::from(code as i8)))
        }
        (Cell::Text(jsonb), _) if from == Jsonb && to.layout() != Layout::Text => from_jsonb(&jsonb, to, clock),
        (value, _) if to.layout() == Layout::Text => {
            let spelled = match value {
                Cell::Text(text) => text,
                Cell::Bool(value) => value.to_string().into(),
                other => text::to_string(&other, from, clock.style()).into(),
            };
            ok(fit_text(spelled, to, explicit)?)
        }
        (Cell::Text(spelled), _) if explicit && let Some(element) = to.element().filter(|ty| ty.is_string()) => {
            // Such a cast cuts each element that is too long, which reading would refuse.
            let texts = text::read(&spelled, Type::TEXT_ARRAY, clock)?;
            let from = if element == Char(None) { to } else { Type::TEXT_ARRAY };
            Ok(convert(texts, from, to, explicit, clock)?.into_owned())
        }
        (Cell::Text(spelled), _) => Ok(text::read(&spelled, to, clock)?.into_owned()),
        (Cell::Bytes(bytes), _) if moves_subscripts(from, to) && !bytes.is_empty() => {
            Err(crate::array::other_lower_bound())
        }
        (Cell::Bytes(bytes), _) if let Some(element) = to.element() => {
            let elements = Elements::of(&bytes, from);
            let from = elements.ty;
            array::collect(elements.cells().map(|cell| convert(cell, from, element, explicit, clock)), element)
        }
        (Cell::Bytes(bytes), Oid | Int4 | Int8) => convert(reg::parts(&bytes).0.into(), Oid, to, explicit, clock),
        (Cell::Int(value), Oid) => ok(to_oid(value, from)?),
        (Cell::Int(value), Reg(_)) => ok(reg::nameless(to_oid(value, from)?)),
        (Cell::Int(value), Int4) if from == Oid => ok(value as i32),
        (Cell::Bool(value), Int4) => ok(i64::from(value)),
        (Cell::Int(value), Bool) => ok(value != 0),
        (Cell::Int(value), Float4) => ok(f64::from(value as f32)),
        (Cell::Int(value), Float8) => ok(value as f64),
        (Cell::Int(value), Decimal { .. } | Numeric) => ok(numeric::from_int(value)),
        (Cell::Int(micros), Interval) => ok(model::Interval { micros, ..Default::default() }),
        (Cell::Int(value), Date | Time | Timestamp | TimestampTz) if from != to => {
            convert_datetime(value, from, to, clock)
        }
        (Cell::Float(value), Int2 | Int4 | Int8) => match value.round_ties_even() {
            whole if whole >= i64::MIN as f64 && whole < i64::MAX as f64 => ok(whole as i64),
            _ => Err(out_of_range(to)),
        },
        (Cell::Float(value), Decimal { .. } | Numeric) => {
            ok(digits::from_float(value, trusted_digits(from), fixed_scale_of(to))?)
        }
        (Cell::Numeric(value), Int2 | Int4 | Int8) => {
            let whole = numeric::to_integer(&numeric::round(&value, 0, Rounding::Nearest)?);
            ok(whole.and_then(|whole| i64::try_from(whole).ok()).ok_or_else(|| out_of_range(to))?)
        }
        (Cell::Numeric(value), Float8) if value.short().is_some() => ok(digits::to_float(&value)),
        // Rounding first to a double and then to a real could miss the nearest real. A long value may be out of range.
        (Cell::Numeric(value), Float4 | Float8) => Ok(text::read(&digits::to_string(&value), to, clock)?.into_owned()),
        (Cell::Interval(interval), Time) => ok(interval.micros.rem_euclid(model::Interval::MICROS_PER_DAY)),
        (value, _) => Ok(value),
    }
}

/// A scalar as a number or a boolean. An integer is rounded, as it would be from a numeric.
fn from_jsonb(jsonb: &str, to: Type, clock: &Clock) -> Result<Cell<'static>> {
    match (Node::new(jsonb.as_bytes()).kind(), to) {
        (Kind::Boolean, Type::Bool) => ok(jsonb == "true"),
        (Kind::Number, _) if to.is_integer() => {
            convert(digits::parse(jsonb, Some(0))?.into(), Type::Numeric, to, true, clock)
        }
        (Kind::Number, _) if to != Type::Bool => Ok(text::read(jsonb, to, clock)?.into_owned()),
        (kind, _) => fail!(INVALID_PARAMETER_VALUE, "cannot cast jsonb {} to type {to}", kind.name()),
    }
}

fn trusted_digits(float: Type) -> usize {
    if float == Type::Float4 { 6 } else { 15 }
}

fn to_oid(value: i64, from: Type) -> Result<u32> {
    match from {
        Type::Int8 => u32::try_from(value).map_err(|_| error!(NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range")),
        _ => Ok(value as u32),
    }
}

fn convert_datetime(value: i64, from: Type, to: Type, clock: &Clock) -> Result<Cell<'static>> {
    let local = match from {
        Type::Date => time::date_to_timestamp(value)?,
        Type::TimestampTz => clock.zone.to_local(value),
        _ => value,
    };
    match to {
        Type::Date => ok(time::timestamp_to_date(local)),
        Type::Time => ok(time::is_finite(local).then(|| local.rem_euclid(Interval::MICROS_PER_DAY))),
        Type::TimestampTz => ok(clock.zone.to_instant(local)?),
        _ => ok(local),
    }
}

fn kernel(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let arg = &args[0];
    let from = call.argument_types[0];
    let to = call.ty;
    match (from, to) {
        (Type::Numeric, Type::Decimal { .. }) => {
            convert_exact(arg, from, to).or_else(|| by_numerics(call, args, |args, row| Ok(args[0].numeric(row))))
        }
        (Type::Float8, Type::Decimal { precision, scale })
            if let Some(units) = nearest_units(arg, precision, scale) =>
        {
            resize(&Datum::rows(units), to.layout())
        }
        (Type::Float4 | Type::Float8, Type::Numeric | Type::Decimal { .. }) => by_numerics(call, args, |args, row| {
            digits::from_float(args[0].float(row), trusted_digits(from), fixed_scale_of(to))
        }),
        (Type::Float8, Type::Int4) => map(arg, |value: f64| {
            let whole = value.round_ties_even();
            (whole as i32, !(i32::MIN.into()..=i32::MAX.into()).contains(&whole))
        }),
        (Type::Float8, Type::Int8) => map(arg, |value: f64| {
            let whole = value.round_ties_even();
            (whole as i64, !(i64::MIN as f64..i64::MAX as f64).contains(&whole))
        }),
        (Type::Bool, Type::Text) => {
            let truths = arg.array().as_boolean();
            let keys = UInt32Array::new(truths.values().iter().map(u32::from).collect(), truths.nulls().cloned());
            let words = DictionaryValues::new(&StringArray::from(vec!["false", "true"]));
            TextDictionary::new(keys, &words).ok().map(TextDictionary::into_array)
        }
        (Type::Bool, Type::Int4) => {
            let truths = arg.array().as_boolean();
            Some(array_of(truths.values().iter().map(i32::from).collect(), truths.nulls().cloned()))
        }
        _ if to.is_exact_number() => convert_exact(arg, from, to),
        (_, Type::Text) if from.is_integer() => {
            let integers = View::new(arg.array(), from, false);
            build_text(args, |row, results| results.push_text(itoa::Buffer::new().format(integers.int(row))))
        }
        (_, Type::Text | Type::Varchar(None))
            if from == Type::Uuid || from != Type::Bool && from.layout().usual_width().is_some() =>
        {
            let values = View::new(arg.array(), from, false);
            let write =
                |row, out: &mut Vec<u8>| text::append(&values.cell(row), from, call.clock.style(), out).and(WRITTEN);
            build_text(args, |row, results| results.write(|out| write(row, out)))
        }
        (Type::Float4, Type::Float8) => map(arg, |value: f32| (f64::from(value), false)),
        (_, Type::Float8) => {
            let scale = fixed_scale_of(from).filter(|&scale| scale <= EXACT_FLOAT_SCALE)?;
            let units = Datum::rows(resize(arg, Layout::I64)?);
            let unit = pow10(scale) as f64;
            map(&units, |units: i64| (units as f64 / unit, units.unsigned_abs() > EXACT_FLOAT_INTEGER as u64))
        }
        (Type::TimestampTz, _) | (_, Type::TimestampTz) if call.clock.zone.fixed_offset() != Some(0) => None,
        (Type::Date, Type::Timestamp | Type::TimestampTz) => midnights(arg),
        (Type::Timestamp | Type::TimestampTz, Type::Date) => {
            map(arg, |micros: i64| (time::timestamp_to_date_in_lanes(micros), false))
        }
        (Type::Timestamp | Type::TimestampTz, Type::Time) => {
            map(arg, |micros: i64| (micros.rem_euclid(DAY), !time::is_finite(micros)))
        }
        (Type::Timestamp, Type::TimestampTz) | (Type::TimestampTz, Type::Timestamp) => Some(arg.array().clone()),
        _ => None,
    }
}

/// Rounds doubles to a decimal's units. Keeping 15 digits first, as PostgreSQL does, matters only to one that is very near a tie.
fn nearest_units(floats: &Datum, precision: u8, scale: u8) -> Option<ArrayRef> {
    /// Those digits change a value by at most half of this share, and multiplying it by far less.
    const DOUBT: f64 = 1e-14;
    let unit = (scale <= EXACT_FLOAT_SCALE).then(|| pow10(scale) as f64)?;
    let limit = pow10(precision.min(Type::NARROW_PRECISION)) as u64;
    map(floats, |value: f64| {
        let scaled = value * unit;
        let nearest = scaled.round_ties_even();
        let units = match (scaled - nearest).abs() + scaled.abs() * DOUBT < 0.5 {
            true => Some(nearest as i64),
            false => digits::from_float(value, trusted_digits(Type::Float8), Some(scale))
                .ok()
                .and_then(|number| numeric::mantissa_at(&number, scale)?.try_into().ok()),
        };
        units.map_or((0, true), |units| (units, units.unsigned_abs() >= limit))
    })
}

pub fn midnights(dates: &Datum) -> Option<ArrayRef> {
    map(dates, |days: i32| {
        (i64::from(days).wrapping_mul(DAY), !(time::DATES.start..time::TIMESTAMPS.end / DAY).contains(&days.into()))
    })
}

/// The same integers in another layout.
pub fn resize(arg: &Datum, to: Layout) -> Option<ArrayRef> {
    macro_rules! resized {
        ($from:ty => $to:ty) => {
            map(arg, |value: $from| (value as $to, value as $to as $from != value))
        };
    }
    match (Layout::of(arg.array()), to) {
        (from, to) if from == to => Some(arg.array().clone()),
        (Layout::I16, Layout::I32) => resized!(i16 => i32),
        (Layout::I16, Layout::I64) => resized!(i16 => i64),
        (Layout::I32, Layout::I64) => resized!(i32 => i64),
        (Layout::I64, Layout::I16) => resized!(i64 => i16),
        (Layout::I64, Layout::I32) => resized!(i64 => i32),
        (Layout::I64, Layout::I128) => resized!(i64 => i128),
        (Layout::I128, Layout::I64) => resized!(i128 => i64),
        _ => resize(&Datum::rows(resize(arg, Layout::I64)?), to),
    }
}

/// The same exact numbers, as the narrowest `Decimal` that holds those of this batch, whatever their type allows.
/// `None` for `Numeric`s that differ in scale, or that no `Decimal` holds.
pub fn narrowed(arg: &Datum, ty: Type) -> Option<(Datum, Type)> {
    const NARROW: u8 = Type::NARROW_PRECISION;
    let decimal = |precision, scale, array| Some((arg.with_array(array), Type::Decimal { precision, scale }));
    match (ty, ty.layout()) {
        (Type::Numeric, _) => match column::units(arg.array())? {
            (Units::Narrow(units), scale @ ..=NARROW) => {
                decimal(NARROW, scale, array_of(units, arg.array().nulls().cloned()))
            }
            (Units::Narrow(units), scale) => {
                let units = array_of(units.into_iter().map(i128::from).collect(), arg.array().nulls().cloned());
                decimal(Type::MAX_PRECISION, scale, units)
            }
            (Units::Wide(units), scale) => {
                let units = arg.with_array(array_of(units, arg.array().nulls().cloned()));
                narrowed(&units, Type::Decimal { precision: Type::MAX_PRECISION, scale })
            }
        },
        (Type::Decimal { scale: scale @ ..=NARROW, .. }, Layout::I128) => {
            let limit = pow10(NARROW);
            let narrow =
                map(arg, |units: i128| (units as i64, units.wrapping_add(limit - 1) as u128 >= 2 * limit as u128 - 1));
            narrow.map_or_else(|| Some((arg.clone(), ty)), |narrow| decimal(NARROW, scale, narrow))
        }
        _ => Some((arg.clone(), ty)),
    }
}

/// Rounds away so many places, 1 to 18, of numbers that have at most 18 digits. It multiplies by a reciprocal, which
/// is exact for every dividend below 2^63, and several times as fast as dividing.
#[inline]
fn rounder(places: u8) -> impl Fn(i64) -> i64 {
    let divisor = pow10(places) as u64;
    let shift = divisor.ilog2();
    let reciprocal = (1_u128 << (64 + shift)).div_ceil(divisor.into()) as u64;
    move |units| {
        let product = u128::from(units.unsigned_abs().wrapping_add(divisor / 2)) * u128::from(reciprocal);
        let sign = units >> 63;
        (((product >> 64) as u64 >> shift) as i64 ^ sign).wrapping_sub(sign)
    }
}

/// Rounds `Numeric`s of any scales, as quotients are, to a `Decimal`. It declines long ones, and results of over 18 digits.
pub(super) fn round_numerics(arg: &Datum, to: Type, rounding: Rounding) -> Option<ArrayRef> {
    let Type::Decimal { precision, scale: new_scale } = to else { return None };
    let limit = pow10(precision.min(Type::NARROW_PRECISION)) as u64;
    let entries = column::entries(arg.array());
    let mut results = vec![0i64; entries.len()];
    for (row, result) in results.iter_mut().enumerate().filter(|(row, _)| entries.is_valid(*row)) {
        let (mantissa, scale) = model::Numeric::read(entries.value(row)).short()?;
        let magnitude = match scale.checked_sub(new_scale) {
            Some(places) => {
                let unit = pow10(places) as u128;
                let bias = match rounding {
                    Rounding::Nearest => unit / 2,
                    _ if rounding.is_away(mantissa < 0) => unit - 1,
                    _ => 0,
                };
                // Without the twos that they have in common, both nearly always fit in 64 bits.
                quotient((mantissa.unsigned_abs() + bias) >> places, unit >> places)
            }
            None => mantissa.unsigned_abs().checked_mul(pow10(new_scale - scale) as u128)?,
        };
        let magnitude = u64::try_from(magnitude).ok().filter(|&magnitude| magnitude < limit)? as i64;
        *result = if mantissa < 0 { -magnitude } else { magnitude };
    }
    resize(&Datum::rows(array_of(results, entries.nulls().cloned())), to.layout())
}

/// From one exact number to another.
pub fn convert_exact(arg: &Datum, from: Type, to: Type) -> Option<ArrayRef> {
    if from == to {
        return Some(arg.array().clone());
    }
    let is_rounded = fixed_scale_of(to).is_some_and(|new_scale| Some(new_scale) < fixed_scale_of(from));
    let narrow = if from == Type::Numeric || is_rounded { narrowed(arg, from) } else { Some((arg.clone(), from)) };
    let Some((arg, from)) = &narrow else { return round_numerics(arg, to, Rounding::Nearest) };
    let from = *from;
    let scale = fixed_scale_of(from)?;
    let limit = if let Type::Decimal { precision, .. } = to { pow10(precision) } else { i64::MAX.into() };
    if let (Layout::I64, Some(new_scale)) = (from.layout(), fixed_scale_of(to))
        && let Some(places @ 1..=18) = scale.checked_sub(new_scale)
    {
        let round = rounder(places);
        let limit = u64::try_from(limit).unwrap_or(u64::MAX);
        let checked = |units| (round(units), round(units).unsigned_abs() >= limit);
        return match to.layout() {
            Layout::I128 => map(arg, |units| (i128::from(round(units)), false)),
            layout => resize(&Datum::rows(map(arg, checked)?), layout),
        };
    }
    let is_wide = from.layout() == Layout::I128 || to.layout() == Layout::I128;
    let is_safe = is_lossless_cast(from, to);
    if is_safe && fixed_scale_of(to) == Some(scale) || from.is_integer() && to.is_integer() {
        return resize(arg, to.layout());
    }
    if let (true, Layout::I64, Layout::I128) = (is_safe, from.layout(), to.layout())
        && let Some(places @ ..=18) = fixed_scale_of(to).and_then(|new_scale| new_scale.checked_sub(scale))
    {
        let factor = pow10(places) as i64;
        return map(arg, |units: i64| (i128::from(units) * i128::from(factor), false));
    }
    let units = Datum::rows(resize(arg, if is_wide { Layout::I128 } else { Layout::I64 })?);
    let Some(new_scale) = fixed_scale_of(to) else {
        let nulls = units.array().nulls();
        return Some(match is_wide {
            true => column::of_units(values::<i128>(&units), scale, nulls),
            false => column::of_units(values::<i64>(&units), scale, nulls),
        });
    };
    let factor = pow10(new_scale.abs_diff(scale));
    let checked =
        |units: Option<i128>| units.filter(|units| units.abs() < limit).map_or((0, true), |units| (units, false));
    let rescaled = match (is_wide, new_scale >= scale) {
        (false, true) => {
            let (factor, bound) = (factor as i64, ((limit - 1) / factor) as u64);
            map(&units, |units: i64| (units.wrapping_mul(factor), units.unsigned_abs() > bound))
        }
        (false, false) => map(&units, |units: i64| {
            let (rounded, flag) = checked(Some(divide_rounding(units.into(), factor)));
            (rounded as i64, flag)
        }),
        (true, true) => map(&units, |units| checked(product(units, factor))),
        (true, false) => map(&units, |units| checked(Some(divide_rounding(units, factor)))),
    };
    resize(&Datum::rows(rescaled?), to.layout())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn numerics_of_any_scale_are_rounded_together_as_they_are_one_by_one() {
        let random = &mut StdRng::seed_from_u64(0);
        let mut answered = 0;
        for _ in 0..50_000 {
            let mantissa = match random.random_bool(0.3) {
                true => {
                    random.random_range(-9..=9) * pow10(random.random_range(0..37_u32)) + random.random_range(-1..=1)
                }
                false => random.random::<i128>() >> random.random_range(2..128),
            };
            let value = model::Numeric::new(mantissa, random.random_range(0..=38));
            let (precision, scale) = (random.random_range(9..=38), random.random_range(0..=8));
            let to = Type::Decimal { precision, scale };
            let way = *[Rounding::Nearest, Rounding::TowardsZero, Rounding::Down, Rounding::Up].choose(random).unwrap();
            if let Some(rounded) = round_numerics(&Datum::rows(column::of_values([None, Some(value.clone())])), to, way)
            {
                let expected = numeric::to_units(&numeric::round(&value, scale.into(), way).unwrap(), precision, scale);
                let units = View::new(&rounded, to, false).numeric(1).short().unwrap().0;
                assert_eq!((rounded.is_null(0), Ok(units)), (true, expected), "{value:?} to {to}");
                answered += 1;
            }
        }
        assert!(answered > 20_000);
    }
}
