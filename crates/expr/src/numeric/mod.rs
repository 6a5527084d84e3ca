//! Exact arithmetic on numbers of up to 38 digits, with PostgreSQL's rules for the scale of a result.
//!
//! Each operation first tries 128 bits and goes to 256 only if those overflow.
//!
//! Invariant: a sum or product is exact or is an error, unless a quotient went into it. Then it may be rounded, but
//! keeps at least 16 places. Each value says which it is, in [`Numeric::is_approximate`]. The callers look for an
//! [`underflow`]. What rounding takes off is kept for the next step: see [`long`].

pub(crate) mod digits;
pub(crate) mod long;
mod shortcuts;
pub(crate) mod transcendental;
pub(crate) mod underflow;

use std::cmp::Ordering;

use arrow::datatypes::i256;
use model::{Numeric, Remainder, Result, SqlError, SqlState, Type};

pub(crate) const MAX_DIGITS: u32 = Type::MAX_PRECISION as u32;
/// The significant digits that PostgreSQL gives a quotient at least.
const QUOTIENT_DIGITS: i32 = 16;

const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut i = 1;
    while i < powers.len() {
        powers[i] = powers[i - 1] * 10;
        i += 1;
    }
    powers
};

#[inline]
pub(crate) fn pow10(exponent: impl Into<u32>) -> i128 {
    POWERS_OF_TEN[exponent.into() as usize]
}

fn wide_pow10(exponent: u32) -> Option<i256> {
    let low = exponent.min(MAX_DIGITS);
    let high = POWERS_OF_TEN.get((exponent - low) as usize)?;
    Some(i256::from_i128(pow10(low)) * i256::from_i128(*high))
}

/// Marks the errors that come of having only 38 digits, which PostgreSQL would not raise.
pub const LIMIT_HINT: &str = "A numeric holds 38 digits. Round the inputs, or cast them to double precision.";

#[cold]
pub fn overflow() -> SqlError {
    plain_overflow().hint(LIMIT_HINT)
}

/// For a value that does not fit the type that was asked for, as it would not in PostgreSQL.
#[cold]
fn plain_overflow() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

#[cold]
pub(crate) fn division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

#[inline]
pub fn from_int(value: i64) -> Numeric {
    Numeric::new(value.into(), 0)
}

/// Zero has none.
#[inline]
pub(crate) fn digit_count(mantissa: i128) -> u32 {
    // 1233 / 4096 is just under log10(2), so the bits tell the digits to within one.
    let magnitude = mantissa.unsigned_abs();
    let fewest = (u128::BITS - magnitude.leading_zeros()) * 1233 / 4096;
    fewest + u32::from(magnitude >= pow10(fewest) as u128)
}

#[inline]
fn fits(mantissa: i128) -> bool {
    mantissa.unsigned_abs() < pow10(MAX_DIGITS) as u128
}

/// As `checked_mul`, but one instruction when both fit in 64 bits, as they nearly always do.
#[inline]
pub(crate) fn product(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => {
            let magnitude =
                a.unsigned_abs().checked_mul(b.unsigned_abs()).filter(|&it| it < pow10(MAX_DIGITS) as u128)?;
            Some(if (a < 0) != (b < 0) { -(magnitude as i128) } else { magnitude as i128 })
        }
    }
}

/// As `/`, but one instruction when both fit in 64 bits.
#[inline]
fn quotient(dividend: u128, divisor: u128) -> u128 {
    match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
        _ => dividend / divisor,
    }
}

/// The mantissa that the value would have with so many places, if that is no fewer than it has and fits.
#[inline]
pub fn mantissa_at(value: Numeric, scale: u8) -> Option<i128> {
    product(value.mantissa, *POWERS_OF_TEN.get(usize::from(scale.checked_sub(value.scale)?))?)
}

/// Halves go away from zero.
#[inline]
pub(crate) fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let n = dividend.unsigned_abs();
    let d = divisor.unsigned_abs();
    let magnitude = quotient(n + d / 2, d) as i128;
    if (dividend < 0) != (divisor < 0) { magnitude.wrapping_neg() } else { magnitude }
}

fn wide_divide_rounding(dividend: i256, divisor: i256) -> i256 {
    let n = dividend.wrapping_abs();
    let d = divisor.wrapping_abs();
    let magnitude = (n + (d >> 1_u8)) / d;
    if dividend.is_negative() != divisor.is_negative() { -magnitude } else { magnitude }
}

/// Brings a result within 38 digits by giving up places: zeros, or if it is approximate, any beyond the 16th.
fn fit(mantissa: i256, scale: u32, is_approximate: bool) -> Result<Numeric> {
    fit_keeping(mantissa, scale, is_approximate.then_some(QUOTIENT_DIGITS as u32))
}

/// An approximate result may be rounded down to `least_places`.
fn fit_keeping(mantissa: i256, scale: u32, least_places: Option<u32>) -> Result<Numeric> {
    let is_approximate = least_places.is_some();
    if let Some(mantissa) = mantissa.to_i128().filter(|&narrow| fits(narrow) && scale <= MAX_DIGITS) {
        return Ok(Numeric { is_approximate, ..Numeric::new(mantissa, scale as u8) });
    }
    let has_remainder = is_approximate && long::keeps_remainders();
    for dropped in scale.saturating_sub(MAX_DIGITS)..=scale {
        let unit = wide_pow10(dropped);
        let rounded = unit.map_or(i256::ZERO, |unit| wide_divide_rounding(mantissa, unit));
        let Some(narrow) = rounded.to_i128().filter(|&narrow| fits(narrow)) else { continue };
        let lost = mantissa - rounded * unit.unwrap_or_default();
        if lost != i256::ZERO && least_places.is_none_or(|least| scale - dropped < least) {
            break;
        }
        if has_remainder && narrow == 0 && lost != i256::ZERO {
            return long::below_last_place(mantissa, scale).map(|tiny| long::with_full_scale(tiny, scale));
        }
        let remainder = if has_remainder { long::guard_digits(narrow, lost, dropped) } else { Remainder::NONE };
        let rounded = Numeric { mantissa: narrow, scale: (scale - dropped) as u8, is_approximate, remainder };
        return Ok(long::with_full_scale(rounded, scale));
    }
    Err(overflow())
}

#[inline(always)]
fn either_has_remainder(a: Numeric, b: Numeric) -> bool {
    a.has_remainder() | b.has_remainder()
}

/// The mantissas at the larger of the two scales.
#[inline(always)]
fn align(a: Numeric, b: Numeric) -> Option<(i128, i128)> {
    match a.scale.cmp(&b.scale) {
        Ordering::Equal => Some((a.mantissa, b.mantissa)),
        Ordering::Less => Some((product(a.mantissa, pow10(b.scale - a.scale))?, b.mantissa)),
        Ordering::Greater => Some((a.mantissa, product(b.mantissa, pow10(a.scale - b.scale))?)),
    }
}

fn wide_align(a: Numeric, b: Numeric) -> (i256, i256) {
    let scale = a.scale.max(b.scale);
    let widen = |value: Numeric| i256::from_i128(value.mantissa) * i256::from_i128(pow10(scale - value.scale));
    (widen(a), widen(b))
}

#[inline]
pub fn compare(a: Numeric, b: Numeric) -> Ordering {
    let aligned = align(a, b).filter(|_| !either_has_remainder(a, b));
    aligned.map_or_else(|| a.comparable().cmp(&b.comparable()), |(a, b)| a.cmp(&b))
}

#[inline]
pub fn negate(value: Numeric) -> Numeric {
    Numeric { mantissa: -value.mantissa, ..value }
}

#[inline(always)]
pub fn add(a: Numeric, b: Numeric) -> Result<Numeric> {
    let is_approximate = a.is_approximate || b.is_approximate;
    match align(a, b).and_then(|(a, b)| a.checked_add(b)) {
        _ if either_has_remainder(a, b) => long::add(a, b),
        Some(mantissa) if fits(mantissa) => {
            Ok(Numeric { is_approximate, ..Numeric::new(mantissa, a.scale.max(b.scale)) })
        }
        _ => wide_add(a, b),
    }
}

#[cold]
fn wide_add(a: Numeric, b: Numeric) -> Result<Numeric> {
    let (left, right) = wide_align(a, b);
    fit(left + right, a.scale.max(b.scale).into(), a.is_approximate || b.is_approximate)
}

pub fn subtract(a: Numeric, b: Numeric) -> Result<Numeric> {
    add(a, negate(b))
}

#[inline(always)]
pub fn multiply(a: Numeric, b: Numeric) -> Result<Numeric> {
    let scale = a.scale + b.scale;
    let is_approximate = a.is_approximate || b.is_approximate;
    match product(a.mantissa, b.mantissa) {
        _ if either_has_remainder(a, b) => long::multiply(a, b),
        Some(mantissa) if scale <= Type::MAX_PRECISION => {
            Ok(Numeric { is_approximate, ..Numeric::new(mantissa, scale) })
        }
        _ => fit(i256::from_i128(a.mantissa) * i256::from_i128(b.mantissa), scale.into(), is_approximate),
    }
}

/// The position and value of the first digit in base 10,000, on which PostgreSQL's choices of scale depend.
#[inline(always)]
fn leading_group(value: Numeric) -> (i32, u32) {
    if value.mantissa == 0 {
        return (0, 0);
    }
    let weight = (digit_count(value.mantissa) as i32 - 1 - i32::from(value.scale)).div_euclid(4);
    let below = i32::from(value.scale) + weight * 4;
    // One of these steps does nothing. Which one varies from row to row, so a branch would cost more.
    let first = quotient(value.mantissa.unsigned_abs(), pow10(below.max(0) as u32) as u128) as u32;
    (weight, first * pow10((-below).max(0) as u32) as u32)
}

#[inline]
pub fn divide(a: Numeric, b: Numeric) -> Result<Numeric> {
    if b.mantissa == 0 {
        return Err(division_by_zero());
    }
    let ((a_weight, a_first), (b_weight, b_first)) = (leading_group(a), leading_group(b));
    let weight = a_weight - b_weight - i32::from(a_first <= b_first);
    if either_has_remainder(a, b) || QUOTIENT_DIGITS - weight * 4 > MAX_DIGITS as i32 && long::keeps_remainders() {
        return long::divide(a, b);
    }
    let wanted = (QUOTIENT_DIGITS - weight * 4).clamp(a.scale.max(b.scale).into(), MAX_DIGITS as i32) as u8;
    let shift = wanted - a.scale + b.scale;
    let dividend =
        POWERS_OF_TEN.get(usize::from(shift)).and_then(|&unit| a.mantissa.unsigned_abs().checked_mul(unit as u128));
    if let Some(dividend) = dividend.filter(|&dividend| dividend < pow10(MAX_DIGITS) as u128) {
        let divisor = b.mantissa.unsigned_abs();
        let sign = (a.mantissa ^ b.mantissa) >> 127 | 1;
        return Ok(Numeric::new(((dividend + divisor / 2) / divisor) as i128 * sign, wanted).approximate());
    }
    // A quotient that is too long for 38 digits has far more than the 16 that are promised.
    match wide_divide(a, b, wanted) {
        Some(quotient) => Ok(quotient),
        None if long::keeps_remainders() => long::divide(a, b),
        None => (0..wanted).rev().find_map(|scale| wide_divide(a, b, scale)).ok_or_else(overflow),
    }
}

/// The same as [`divide`] for mantissas of 64 bits, each with its scale. It declines where that would fail or need 256 bits.
#[inline(always)]
pub(crate) fn divide_narrow((a, a_scale): (i64, u8), (b, b_scale): (i64, u8)) -> Option<Numeric> {
    let leading_group = |magnitude: u64, scale: u8| {
        let last_digit = magnitude.checked_ilog10()? as i32;
        let weight = (last_digit - i32::from(scale)) >> 2;
        let below = i32::from(scale) + weight * 4;
        let first = magnitude / pow10(below.max(0) as u32) as u64 * pow10((-below).max(0) as u32) as u64;
        Some((weight, first))
    };
    let (a_weight, a_first) = leading_group(a.unsigned_abs(), a_scale).unwrap_or((0, 0));
    let (b_weight, b_first) = leading_group(b.unsigned_abs(), b_scale)?;
    let weight = a_weight - b_weight - i32::from(a_first <= b_first);
    let wanted = (QUOTIENT_DIGITS - weight * 4).max(a_scale.max(b_scale).into());
    let wanted = (wanted <= MAX_DIGITS as i32).then_some(wanted as u8)?;
    let unit = *POWERS_OF_TEN.get(usize::from(wanted - a_scale + b_scale))? as u128;
    let dividend = u128::from(a.unsigned_abs()).checked_mul(unit).filter(|&it| it < pow10(MAX_DIGITS) as u128)?;
    let divisor = u128::from(b.unsigned_abs());
    let sign = i128::from((a ^ b) >> 63 | 1);
    Some(Numeric::new(((dividend + divisor / 2) / divisor) as i128 * sign, wanted).approximate())
}

#[cold]
fn wide_divide(a: Numeric, b: Numeric, scale: u8) -> Option<Numeric> {
    let shift = i32::from(scale) - i32::from(a.scale) + i32::from(b.scale);
    let dividend = i256::from_i128(a.mantissa).checked_mul(wide_pow10(shift.max(0) as u32)?)?;
    let divisor = i256::from_i128(b.mantissa).checked_mul(wide_pow10((-shift).max(0) as u32)?)?;
    let mantissa = wide_divide_rounding(dividend, divisor).to_i128()?;
    fits(mantissa).then_some(Numeric::new(mantissa, scale).approximate())
}

/// The quotient without its fraction.
pub(crate) fn divide_truncating(a: Numeric, b: Numeric) -> Result<Numeric> {
    if b.mantissa != 0 && either_has_remainder(a, b) {
        return long::divide_truncating(a, b);
    }
    let (a, b) = wide_align(a, b);
    fit(a.checked_div(b).ok_or_else(division_by_zero)?, 0, false)
}

pub(crate) fn remainder(a: Numeric, b: Numeric) -> Result<Numeric> {
    if b.mantissa != 0 && either_has_remainder(a, b) {
        return long::modulo(a, b);
    }
    let scale = a.scale.max(b.scale);
    let is_approximate = a.is_approximate || b.is_approximate;
    if let Some((a, b)) = align(a, b) {
        return Ok(Numeric { is_approximate, ..Numeric::new(a.checked_rem(b).ok_or_else(division_by_zero)?, scale) });
    }
    let (a, b) = wide_align(a, b);
    fit(a.checked_rem(b).ok_or_else(division_by_zero)?, scale.into(), is_approximate)
}

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    Nearest,
    TowardsZero,
    Down,
    Up,
}

/// To this many places after the point, or before it if negative.
#[inline(always)]
pub(crate) fn round(value: Numeric, places: i64, rounding: Rounding) -> Result<Numeric> {
    if places > MAX_DIGITS.into() {
        return Err(overflow());
    }
    let places = places.max(-i64::from(MAX_DIGITS) - 1);
    let scale = places.max(0) as u8;
    let dropped = i64::from(value.scale) - places;
    if dropped <= 0 {
        return Ok(Numeric::new(product(value.mantissa, pow10(-dropped as u32)).ok_or_else(overflow)?, scale));
    }
    let Some(&unit) = POWERS_OF_TEN.get(dropped as usize) else { return Ok(Numeric::new(0, scale)) };
    let kept = match rounding {
        Rounding::Nearest => divide_rounding(value.mantissa, unit),
        _ => {
            let is_away = matches!((rounding, value.mantissa < 0), (Rounding::Down, true) | (Rounding::Up, false));
            let magnitude = value.mantissa.unsigned_abs() + if is_away { unit as u128 - 1 } else { 0 };
            quotient(magnitude, unit as u128) as i128 * value.mantissa.signum()
        }
    };
    let mantissa = product(kept, pow10((-places).max(0) as u32)).ok_or_else(overflow)?;
    Ok(Numeric::new(mantissa, scale))
}

/// How a `Decimal` of this precision and scale holds the value, once rounded.
#[inline(always)]
pub(crate) fn to_units(value: Numeric, precision: u8, scale: u8) -> Result<i128> {
    let units = match value.scale.cmp(&scale) {
        Ordering::Equal => Some(value.mantissa),
        Ordering::Less => product(value.mantissa, pow10(scale - value.scale)),
        Ordering::Greater => Some(divide_rounding(value.mantissa, pow10(value.scale - scale))),
    };
    units.filter(|units| units.abs() < pow10(precision)).ok_or_else(|| field_overflow(precision, scale))
}

#[cold]
fn field_overflow(precision: u8, scale: u8) -> SqlError {
    let limit =
        if precision == scale { "1".to_owned() } else { format!("10^{}", i32::from(precision) - i32::from(scale)) };
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").detail(format!(
        "A field with precision {precision}, scale {scale} must round to an absolute value less than {limit}."
    ))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn narrow_quotients_are_those_of_the_general_way() {
        let random = &mut StdRng::seed_from_u64(0);
        let mut answered = 0;
        for _ in 0..200_000 {
            let mut draw = || {
                let mantissa = match random.random_bool(0.2) {
                    true => pow10(random.random_range(0..19_u32)) as i64 + random.random_range(-1..=1),
                    false => random.random::<i64>() >> random.random_range(0..64),
                };
                (mantissa, random.random_range(0..=38_u8) >> random.random_range(0..4))
            };
            let [a, b] = [draw(), draw()];
            if let Some(quotient) = divide_narrow(a, b) {
                let [a, b] = [a, b].map(|(mantissa, scale)| Numeric::new(mantissa.into(), scale));
                assert_eq!(divide(a, b), Ok(quotient), "{a:?} / {b:?}");
                answered += 1;
            }
        }
        assert!(answered > 100_000);
    }
}
