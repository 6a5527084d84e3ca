//! Arithmetic on numerics, with PostgreSQL's digits and its rules for the scale of a result.
//!
//! Each operation first tries 128 bits, and goes to [`Long`] integers if those overflow.
//!
//! Invariant: a sum, difference, product or remainder is exact, and a quotient is rounded where PostgreSQL rounds it.

pub(crate) mod digits;
mod shortcuts;
mod total;
pub(crate) mod transcendental;

use std::cmp::Ordering;

pub(crate) use model::numeric::pow10;
use model::numeric::{Long, checked_pow10, rounded_quotient, ten_to};
use model::{Numeric, Result, SqlError, SqlState, Type};
use num_bigint::{BigInt, Sign};

pub use self::total::Total;

/// Those of a short numeric, and of any `Decimal`.
pub(crate) const MAX_DIGITS: u32 = Type::MAX_PRECISION as u32;
/// PostgreSQL's limits, before and after the point.
pub(crate) const MAX_WHOLE_DIGITS: u32 = 131_072;
pub(crate) const MAX_PLACES: u32 = 16_383;
/// The significant digits that PostgreSQL gives a quotient at least.
pub(crate) const QUOTIENT_DIGITS: i32 = 16;
/// PostgreSQL gives no quotient, root or power more places than these.
const MAX_QUOTIENT_PLACES: i32 = 1000;

/// Marks the errors that come of having only 38 digits, which PostgreSQL would not raise.
pub const LIMIT_HINT: &str = "A numeric holds 38 digits. Round the inputs, or cast them to double precision.";

#[cold]
pub fn overflow() -> SqlError {
    plain_overflow().hint(LIMIT_HINT)
}

/// For a value that does not fit the type that was asked for, as it would not in PostgreSQL.
#[cold]
pub(crate) fn plain_overflow() -> SqlError {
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

/// The power of ten of the first digit of a value that is not zero.
pub(crate) fn exponent(value: &Numeric) -> i32 {
    let digits = value.short().map_or_else(|| value.long().digit_count(), |(mantissa, _)| digit_count(mantissa));
    digits as i32 - 1 - value.scale() as i32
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
pub(crate) fn quotient(dividend: u128, divisor: u128) -> u128 {
    match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
        _ => dividend / divisor,
    }
}

/// The mantissa that the value would have with so many places, if that is no fewer than it has and is short.
#[inline]
pub(crate) fn mantissa_at(value: &Numeric, scale: u8) -> Option<i128> {
    let (mantissa, own_scale) = value.short()?;
    product(mantissa, checked_pow10(scale.checked_sub(own_scale)?)?)
}

/// Halves go away from zero.
#[inline]
pub(crate) fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let n = dividend.unsigned_abs();
    let d = divisor.unsigned_abs();
    let magnitude = quotient(n + d / 2, d) as i128;
    if (dividend < 0) != (divisor < 0) { magnitude.wrapping_neg() } else { magnitude }
}

/// The numeric for an exact result.
fn fit(exact: Long, is_approximate: bool) -> Result<Numeric> {
    memory::preemption_point();
    let max_digits = MAX_WHOLE_DIGITS + exact.scale;
    // A digit takes more than 3.32 bits, so few values need to have theirs counted.
    if exact.units.bits() > u64::from(max_digits) * 332 / 100 && exact.digit_count() > max_digits {
        return Err(plain_overflow());
    }
    let result = if exact.scale > MAX_PLACES { exact.at_scale(MAX_PLACES) } else { exact };
    Ok(Numeric::from(result).approximate_if(is_approximate))
}

/// The numeric for a quotient, root or the like. `at_scale` rounds that to so many places.
fn fit_rounded(wanted_scale: i32, at_scale: impl Fn(u32) -> Long) -> Result<Numeric> {
    let scale = wanted_scale.clamp(0, MAX_QUOTIENT_PLACES) as u32;
    fit(at_scale(scale), true)
}

/// The mantissas at the larger of the two scales, and that scale, if both are then short.
#[inline(always)]
fn align(a: &Numeric, b: &Numeric) -> Option<(i128, i128, u8)> {
    let (a, a_scale) = a.short()?;
    let (b, b_scale) = b.short()?;
    match a_scale.cmp(&b_scale) {
        Ordering::Equal => Some((a, b, a_scale)),
        Ordering::Less => Some((product(a, pow10(b_scale - a_scale))?, b, b_scale)),
        Ordering::Greater => Some((a, product(b, pow10(a_scale - b_scale))?, a_scale)),
    }
}

#[inline]
pub fn negate(value: &Numeric) -> Numeric {
    match value.short() {
        Some((mantissa, scale)) => Numeric::new(-mantissa, scale).approximate_if(value.is_approximate),
        None => Long { units: -&value.long().units, scale: value.scale() }.into(),
    }
}

pub(crate) fn abs(value: &Numeric) -> Numeric {
    if value.signum() < 0 { negate(value) } else { value.clone() }
}

#[inline]
pub fn add(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    let is_approximate = a.is_approximate || b.is_approximate;
    if let Some((a, b, scale)) = align(a, b)
        && let Some(sum) = a.checked_add(b).filter(|&sum| fits(sum))
    {
        return Ok(Numeric::new(sum, scale).approximate_if(is_approximate));
    }
    let mut sum = a.long().into_owned();
    sum.add(&b.long());
    fit(sum, is_approximate)
}

#[inline]
pub fn subtract(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    add(a, &negate(b))
}

#[inline]
pub fn multiply(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    let scale = a.scale() + b.scale();
    let is_approximate = a.is_approximate || b.is_approximate;
    match a.short().zip(b.short()).and_then(|((a, _), (b, _))| product(a, b)) {
        Some(mantissa) if scale <= MAX_DIGITS => Ok(Numeric::new(mantissa, scale as u8).approximate_if(is_approximate)),
        _ => fit(Long { units: &a.long().units * &b.long().units, scale }, is_approximate),
    }
}

/// The position and value of the first digit in base 10,000, on which PostgreSQL's choices of scale depend.
#[inline(always)]
fn leading_group(value: &Numeric) -> (i32, u32) {
    if value.is_zero() {
        return (0, 0);
    }
    let weight = exponent(value).div_euclid(4);
    let below = value.scale() as i32 + weight * 4;
    // One of these steps does nothing. Which one varies from row to row, so a branch would cost more.
    let first = match value.short() {
        Some((mantissa, _)) => quotient(mantissa.unsigned_abs(), pow10(below.max(0) as u32) as u128) as u32,
        None => u32::try_from((&value.long().units / ten_to(below.max(0) as u32)).magnitude()).unwrap_or_default(),
    };
    (weight, first * pow10((-below).max(0) as u32) as u32)
}

#[inline]
pub fn divide(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    if b.is_zero() {
        return Err(division_by_zero());
    }
    let (a_weight, a_first) = leading_group(a);
    let (b_weight, b_first) = leading_group(b);
    let weight = a_weight - b_weight - i32::from(a_first <= b_first);
    let wanted = (QUOTIENT_DIGITS - weight * 4).max(a.scale().max(b.scale()) as i32);
    let short_quotient = || {
        let (dividend, a_scale) = a.short()?;
        let (divisor, b_scale) = b.short()?;
        let scale = (wanted <= MAX_DIGITS as i32).then_some(wanted as u8)?;
        let dividend = product(dividend, checked_pow10(scale - a_scale + b_scale)?)?;
        Some(Numeric::new(divide_rounding(dividend, divisor), scale).approximate())
    };
    short_quotient().map_or_else(|| fit_rounded(wanted, |scale| long_quotient(&a.long(), &b.long(), scale)), Ok)
}

/// The same as [`divide`] for mantissas of 64 bits, each with its scale. It declines where that would fail or need more than 128.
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
    let unit = checked_pow10(wanted - a_scale + b_scale)? as u128;
    let dividend = u128::from(a.unsigned_abs()).checked_mul(unit).filter(|&it| it < pow10(MAX_DIGITS) as u128)?;
    let divisor = u128::from(b.unsigned_abs());
    let sign = i128::from((a ^ b) >> 63 | 1);
    Some(Numeric::new(((dividend + divisor / 2) / divisor) as i128 * sign, wanted).approximate())
}

/// Rounded to so many places. The divisor is not zero.
fn long_quotient(a: &Long, b: &Long, scale: u32) -> Long {
    let units = match (scale + b.scale).checked_sub(a.scale) {
        Some(shift) => rounded_quotient(&(&a.units * ten_to(shift)), &b.units),
        None => rounded_quotient(&a.units, &(&b.units * ten_to(a.scale - scale - b.scale))),
    };
    Long { units, scale }
}

/// The quotient without its fraction.
pub(crate) fn divide_truncating(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    if b.is_zero() {
        return Err(division_by_zero());
    }
    if let Some((a, b, _)) = align(a, b) {
        return Ok(Numeric::new(a / b, 0));
    }
    let (a, b, _) = a.long().aligned(&b.long());
    fit(Long { units: a / b, scale: 0 }, false)
}

pub(crate) fn remainder(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    if b.is_zero() {
        return Err(division_by_zero());
    }
    let is_approximate = a.is_approximate || b.is_approximate;
    if let Some((a, b, scale)) = align(a, b) {
        return Ok(Numeric::new(a % b, scale).approximate_if(is_approximate));
    }
    let (a, b, scale) = a.long().aligned(&b.long());
    fit(Long { units: a % b, scale }, is_approximate)
}

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    Nearest,
    TowardsZero,
    Down,
    Up,
}

impl Rounding {
    /// Whether any digit that is dropped moves a value of this sign away from zero.
    pub fn is_away(self, is_negative: bool) -> bool {
        matches!((self, is_negative), (Rounding::Down, true) | (Rounding::Up, false))
    }
}

/// To this many places after the point, or before it if negative.
#[inline(always)]
pub(crate) fn round(value: &Numeric, places: i64, rounding: Rounding) -> Result<Numeric> {
    round_short(value, places, rounding).map_or_else(|| round_long(&value.long(), places, rounding), Ok)
}

#[inline(always)]
fn round_short(value: &Numeric, places: i64, rounding: Rounding) -> Option<Numeric> {
    let (mantissa, own_scale) = value.short()?;
    let scale = (places.unsigned_abs() <= MAX_DIGITS.into()).then_some(places.max(0) as u8)?;
    let dropped = i64::from(own_scale) - places;
    if dropped <= 0 {
        return Some(Numeric::new(product(mantissa, pow10(-dropped as u32))?, scale));
    }
    let unit = checked_pow10(dropped)?;
    let kept = match rounding {
        Rounding::Nearest => divide_rounding(mantissa, unit),
        _ => {
            let magnitude = mantissa.unsigned_abs() + if rounding.is_away(mantissa < 0) { unit as u128 - 1 } else { 0 };
            quotient(magnitude, unit as u128) as i128 * mantissa.signum()
        }
    };
    Some(Numeric::new(product(kept, pow10((-places).max(0) as u32))?, scale))
}

fn round_long(value: &Long, places: i64, rounding: Rounding) -> Result<Numeric> {
    let places = places.clamp(-i64::from(MAX_WHOLE_DIGITS) - 1, MAX_PLACES.into());
    let scale = places.max(0) as u32;
    let rounded = match u32::try_from(i64::from(value.scale) - places) {
        Ok(dropped) => {
            let unit = ten_to(dropped);
            let sign = if value.units.sign() == Sign::Minus { -1 } else { 1 };
            let kept: BigInt = match rounding {
                Rounding::Nearest => rounded_quotient(&value.units, &unit),
                _ if rounding.is_away(sign < 0) => (&value.units + (&unit - 1) * sign) / unit,
                _ => &value.units / unit,
            };
            Long { units: kept * ten_to((-places).max(0) as u32), scale }
        }
        Err(_) => value.at_scale(scale),
    };
    Some(fit(rounded, false)?).filter(|rounded| rounded.scale() == scale).ok_or_else(overflow)
}

/// How a `Decimal` of this precision and scale holds the value, once rounded.
#[inline(always)]
pub fn to_units(value: &Numeric, precision: u8, scale: u8) -> Result<i128> {
    let units = match value.short() {
        Some((mantissa, own_scale)) => match own_scale.cmp(&scale) {
            Ordering::Equal => Some(mantissa),
            Ordering::Less => product(mantissa, pow10(scale - own_scale)),
            Ordering::Greater => Some(divide_rounding(mantissa, pow10(own_scale - scale))),
        },
        None => i128::try_from(value.long().at_scale(scale.into()).units).ok(),
    };
    let units = units.filter(|units| units.unsigned_abs() < pow10(precision) as u128);
    units.ok_or_else(|| field_overflow(precision.into(), scale.into()))
}

/// A value without places, if 128 bits hold it.
pub(crate) fn to_integer(whole: &Numeric) -> Option<i128> {
    whole.short().filter(|&(_, scale)| scale == 0).map(|(mantissa, _)| mantissa)
}

#[cold]
pub(crate) fn field_overflow(precision: u32, scale: u32) -> SqlError {
    let limit =
        if precision == scale { "1".to_owned() } else { format!("10^{}", i64::from(precision) - i64::from(scale)) };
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
            let mut random_value = || {
                let mantissa = match random.random_bool(0.2) {
                    true => pow10(random.random_range(0..19_u32)) as i64 + random.random_range(-1..=1),
                    false => random.random::<i64>() >> random.random_range(0..64),
                };
                (mantissa, random.random_range(0..=38_u8) >> random.random_range(0..4))
            };
            let [a, b] = [random_value(), random_value()];
            if let Some(quotient) = divide_narrow(a, b) {
                let [a, b] = [a, b].map(|(mantissa, scale)| Numeric::new(mantissa.into(), scale));
                assert_eq!(divide(&a, &b), Ok(quotient), "{a:?} / {b:?}");
                answered += 1;
            }
        }
        assert!(answered > 100_000);
    }

    #[test]
    fn the_order_of_factors_and_terms_changes_no_digit() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..3000 {
            let mut amount = || Numeric::new(random.random_range(1..9_999_999), random.random_range(0..5));
            let [a, b, c] = [(); 3].map(|()| divide(&amount(), &amount()).unwrap());
            let times = |x: &Numeric, y: &Numeric| multiply(x, y).unwrap();
            let plus = |x: &Numeric, y: &Numeric| add(x, y).unwrap();
            let product = times(&times(&a, &b), &c);
            assert_eq!(product, times(&a, &times(&b, &c)));
            assert_eq!(times(&a, &plus(&b, &c)).long(), plus(&times(&a, &b), &times(&a, &c)).long());
            assert!(divide(&product, &c).unwrap().compare(&times(&a, &b)).is_eq());
            assert_eq!(digits::parse(&digits::to_string(&product), None).unwrap().long(), product.long());
        }
    }
}
