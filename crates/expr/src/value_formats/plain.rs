//! A short cut for the forms that programs write, which are nearly all that a load holds.
//!
//! Invariant: whatever is read here, `text::read` reads as the same value. Anything else is left to it.

use model::Type;

use crate::numeric::pow10;
use crate::time::calendar::Civil;
use crate::time::{DAY, HOUR, MINUTE, SECOND};

/// The integer that holds the value.
#[inline]
pub fn read(text: &[u8], ty: Type) -> Option<i64> {
    match ty {
        Type::Int2 => signed(text, digits).filter(|&value| i16::try_from(value).is_ok()),
        Type::Int4 => signed(text, digits).filter(|&value| i32::try_from(value).is_ok()),
        Type::Int8 => signed(text, digits),
        Type::Decimal { precision, scale } if precision <= Type::NARROW_PRECISION => {
            signed(text, |text| decimal(text, precision, scale))
        }
        Type::Date => date(text),
        Type::Timestamp => timestamp(text),
        Type::TimestampTz => timestamp_with_offset(text),
        _ => None,
    }
}

#[inline]
fn signed(text: &[u8], magnitude: impl Fn(&[u8]) -> Option<i64>) -> Option<i64> {
    match text {
        [b'-', rest @ ..] => magnitude(rest).map(|value| -value),
        _ => magnitude(text),
    }
}

#[inline]
fn digits(text: &[u8]) -> Option<i64> {
    let mut value = 0_i64;
    let mut is_valid = (1..=usize::from(Type::NARROW_PRECISION)).contains(&text.len());
    for byte in text {
        let digit = byte.wrapping_sub(b'0');
        is_valid &= digit < 10;
        value = value.wrapping_mul(10).wrapping_add(digit.into());
    }
    is_valid.then_some(value)
}

#[inline]
fn decimal(text: &[u8], precision: u8, scale: u8) -> Option<i64> {
    let (whole, fraction, places) = match text.iter().rposition(|&byte| byte == b'.') {
        Some(point) => (digits(&text[..point])?, digits(&text[point + 1..])?, (text.len() - point - 1) as u8),
        None => (digits(text)?, 0, 0),
    };
    let padding = pow10(scale.checked_sub(places)?) as i64;
    (whole < pow10(precision.checked_sub(scale)?) as i64).then(|| whole * pow10(scale) as i64 + fraction * padding)
}

#[inline]
fn date(text: &[u8]) -> Option<i64> {
    let [_, _, _, _, b'-', _, _, b'-', _, _] = text else { return None };
    let date = Civil { year: digits(&text[..4])?, month: digits(&text[5..7])?, day: digits(&text[8..])? };
    (date.year > 0 && date.is_valid()).then(|| date.days())
}

/// A timestamp that ends in `Z`, `+05` or `-03:30`.
#[inline]
fn timestamp_with_offset(text: &[u8]) -> Option<i64> {
    let (local, sign, hours, minutes) = match *text {
        [ref local @ .., b'Z'] => return timestamp(local),
        [ref local @ .., sign @ (b'+' | b'-'), a, b] => (local, sign, digits(&[a, b])?, 0),
        [ref local @ .., sign @ (b'+' | b'-'), a, b, b':', c, d] => (local, sign, digits(&[a, b])?, digits(&[c, d])?),
        _ => return None,
    };
    let offset = (hours < 16 && minutes < 60).then_some(hours * HOUR + minutes * MINUTE)?;
    Some(timestamp(local)? + if sign == b'-' { offset } else { -offset })
}

#[inline]
fn timestamp(text: &[u8]) -> Option<i64> {
    let (day, time) = text.split_at_checked(10)?;
    let [b' ' | b'T', _, _, b':', _, _, b':', _, _, rest @ ..] = time else { return None };
    let micros = match rest {
        [] => 0,
        [b'.', fraction @ ..] if fraction.len() <= 6 => digits(fraction)? * pow10(6 - fraction.len() as u32) as i64,
        _ => return None,
    };
    let hours = digits(&time[1..3])?;
    let minutes = digits(&time[4..6])?;
    let seconds = digits(&time[7..9])?;
    let time = hours * HOUR + minutes * MINUTE + seconds * SECOND + micros;
    (hours < 24 && minutes < 60 && seconds < 60).then_some(date(day)? * DAY + time)
}
