//! Roots, powers and logarithms of everyday numerics, without big integers.
//!
//! Invariant: each gives exactly what [the long way](super::transcendental) would, or declines. Roots and small whole
//! powers are exact. A logarithm or another power has a known error, and declines if that could change how it rounds.

use arrow::datatypes::i256;
use memory::Global;
use model::Numeric;
use model::numeric::checked_pow10;

use super::transcendental::binary_ln;
use super::{MAX_DIGITS, fits, pow10};

/// Logarithms and powers are worked out in units of `2^-BITS`.
const BITS: u8 = 110;
/// In those units. A few hundred roundings go into a logarithm, and a quotient of two has at most 400 times their error.
const MAX_ERROR: i128 = 1 << 20;
/// The logarithm of a number's first so many bits is looked up, which leaves a short series.
const LOOKED_UP_BITS: u8 = 7;

static LN_OF_INTEGERS: Global<Vec<i128>> =
    Global::new(|| (0..1 << LOOKED_UP_BITS).map(|integer| binary_ln(integer, BITS).unwrap_or(0)).collect());

fn wide_pow10(exponent: u32) -> Option<i256> {
    let low = exponent.min(MAX_DIGITS);
    Some(i256::from_i128(pow10(low)) * i256::from_i128(checked_pow10(exponent - low)?))
}

fn result(mantissa: i256, scale: i32) -> Option<Numeric> {
    let mantissa = mantissa.to_i128().filter(|&mantissa| fits(mantissa) && (0..=MAX_DIGITS as i32).contains(&scale))?;
    Some(Numeric::new(mantissa, scale as u8).approximate())
}

/// For a value that is not negative.
pub fn root(value: &Numeric, scale: i32) -> Option<Numeric> {
    let (mantissa, own_scale) = value.short()?;
    let tenths = mantissa.checked_mul(checked_pow10(2 * (scale + 1) - i32::from(own_scale))?)?.isqrt();
    result(i256::from_i128((tenths + 5) / 10), scale)
}

/// For a base that is not negative.
pub fn power(base: &Numeric, times: u32, scale: i32) -> Option<Numeric> {
    let (mantissa, own_scale) = base.short()?;
    let exact =
        i256::from_i128(mantissa).checked_pow(times).filter(|exact| exact.wrapping_abs() >> 250_u8 == i256::ZERO)?;
    let excess = i32::from(own_scale) * times as i32 - scale;
    let unit = wide_pow10(excess.unsigned_abs())?;
    result(if excess > 0 { (exact + (unit >> 1_u8)) / unit } else { exact.checked_mul(unit)? }, scale)
}

pub fn ln(value: &Numeric, scale: i32) -> Option<Numeric> {
    rounded(approximate_ln(value)?, scale)
}

pub fn log(base: &Numeric, value: &Numeric, scale: i32) -> Option<Numeric> {
    let divisor = approximate_ln(base).filter(|divisor| divisor.abs() > 1 << (BITS - 1))?;
    rounded(divide(approximate_ln(value)?, divisor), scale)
}

pub fn exp(value: &Numeric, scale: i32) -> Option<Numeric> {
    rounded_exp(times(1 << BITS, value)?, MAX_ERROR, scale)
}

/// For a base that is positive. The exponent multiplies the error of its logarithm too.
pub fn any_power(base: &Numeric, exponent: &Numeric, scale: i32) -> Option<Numeric> {
    let error = times(MAX_ERROR, exponent)?.checked_abs()?.checked_add(MAX_ERROR).filter(|&error| error < 1 << 50)?;
    rounded_exp(times(approximate_ln(base)?, exponent)?, error, scale)
}

fn times(fixed: i128, factor: &Numeric) -> Option<i128> {
    let (mantissa, scale) = factor.short()?;
    let product = i256::from_i128(fixed).wrapping_mul(i256::from_i128(mantissa));
    (product / wide_pow10(scale.into())?).to_i128()
}

/// With `x = k ln 2 + c + r`, where `c` has only a few bits, `exp x = 2^k exp c exp r`.
fn rounded_exp(x: i128, error: i128, scale: i32) -> Option<Numeric> {
    const DROPPED_BITS: u8 = BITS - LOOKED_UP_BITS;
    static OF_FIRST_BITS: Global<Vec<i128>> =
        Global::new(|| (0..1 << LOOKED_UP_BITS).map(|bits| exp_series(bits << DROPPED_BITS, 31)).collect());
    let ln_2 = LN_OF_INTEGERS[2];
    let doublings = Some(x.div_euclid(ln_2)).filter(|doublings| doublings.abs() < 100)?;
    let reduced = x - doublings * ln_2;
    let rest = exp_series(reduced & ((1 << DROPPED_BITS) - 1), 13);
    let approximate = multiply(OF_FIRST_BITS[(reduced >> DROPPED_BITS) as usize], rest);
    rounded_within(approximate, error, (i128::from(BITS) - doublings) as u8, scale)
}

/// The first terms of Taylor's series, for `x` between 0 and 1.
fn exp_series(x: i128, terms: usize) -> i128 {
    const INVERSE_FACTORIALS: [i128; 31] = {
        let mut inverses = [1 << BITS; 31];
        let mut n = 1;
        while n < inverses.len() {
            inverses[n] = inverses[n - 1] / n as i128;
            n += 1;
        }
        inverses
    };
    INVERSE_FACTORIALS[..terms].iter().rfold(0, |sum, coefficient| coefficient + multiply(sum, x))
}

fn multiply(a: i128, b: i128) -> i128 {
    (i256::from_i128(a).wrapping_mul(i256::from_i128(b)) >> BITS).as_i128()
}

fn divide(a: i128, b: i128) -> i128 {
    ((i256::from_i128(a) << BITS) / i256::from_i128(b)).as_i128()
}

/// With `x` the mantissa and `c` its first bits, `ln x = ln c + 2 atanh((x - c) / (x + c))`.
fn approximate_ln(value: &Numeric) -> Option<i128> {
    let (mantissa, scale) = value.short()?;
    let dropped_bits = (mantissa.checked_ilog2()? + 1).saturating_sub(LOOKED_UP_BITS.into());
    let first_bits = mantissa >> dropped_bits;
    let near = first_bits << dropped_bits;
    let mut power = divide(mantissa - near, mantissa.checked_add(near)?);
    let square = multiply(power, power);
    let mut series = 0;
    let mut divisor = 1;
    while power != 0 {
        series += power / divisor;
        (power, divisor) = (multiply(power, square), divisor + 2);
    }
    let shifts = i128::from(dropped_bits) * LN_OF_INTEGERS[2] - i128::from(scale) * LN_OF_INTEGERS[10];
    Some(LN_OF_INTEGERS[first_bits as usize] + shifts + 2 * series)
}

fn rounded(approximate: i128, scale: i32) -> Option<Numeric> {
    rounded_within(approximate, MAX_ERROR, BITS, scale)
}

/// Nothing unless the least and the greatest that the true value could be round alike. Both are in units of `2^-bits`.
fn rounded_within(approximate: i128, error: i128, bits: u8, scale: i32) -> Option<Numeric> {
    let unit = i256::from_i128(checked_pow10(scale)?);
    let half = i256::ONE << (bits - 1);
    let [least, greatest] =
        [-error, error].map(|error| (i256::from_i128(approximate + error).wrapping_mul(unit) + half) >> bits);
    result(least, scale).filter(|_| least == greatest)
}
