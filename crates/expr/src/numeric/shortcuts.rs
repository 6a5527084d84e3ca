//! Roots, whole powers and logarithms of everyday numerics, without big integers.
//!
//! Invariant: each gives exactly what [the long way](super::transcendental) would, or declines. Roots and powers are
//! exact. A logarithm has a known error, and declines if that could change how it rounds.

use arrow::datatypes::i256;
use memory::Global;
use model::Numeric;

use super::transcendental::binary_ln;
use super::{MAX_DIGITS, POWERS_OF_TEN, fits, from_int, wide_divide_rounding, wide_pow10};

/// Logarithms are worked out in units of `2^-BITS`.
const BITS: u8 = 110;
/// In those units. A few hundred roundings go into a logarithm, and a quotient of two has at most 400 times their error.
const MOST_ERROR: i128 = 1 << 20;
/// The logarithm of a number's first so many bits is looked up, which leaves a short series.
const LOOKED_UP_BITS: u8 = 7;

fn result(mantissa: i256, scale: i32) -> Option<Numeric> {
    let mantissa = mantissa.to_i128().filter(|&mantissa| fits(mantissa) && (0..=MAX_DIGITS as i32).contains(&scale))?;
    Some(Numeric::new(mantissa, scale as u8).approximate())
}

/// For a value that is not negative.
pub fn root(value: Numeric, scale: i32) -> Option<Numeric> {
    let shift = usize::try_from(2 * (scale + 1) - i32::from(value.scale)).ok()?;
    let tenths = value.mantissa.checked_mul(*POWERS_OF_TEN.get(shift)?)?.isqrt();
    result(i256::from_i128((tenths + 5) / 10), scale)
}

pub fn power(base: Numeric, times: u32, scale: i32) -> Option<Numeric> {
    let exact = i256::from_i128(base.mantissa)
        .checked_pow(times)
        .filter(|exact| exact.wrapping_abs() >> 250_u8 == i256::ZERO)?;
    let excess = i32::from(base.scale) * times as i32 - scale;
    let unit = wide_pow10(excess.unsigned_abs())?;
    result(if excess > 0 { wide_divide_rounding(exact, unit) } else { exact.checked_mul(unit)? }, scale)
}

pub fn ln(value: Numeric, scale: i32) -> Option<Numeric> {
    rounded(approximate_ln(value)?, scale)
}

pub fn log(base: Numeric, value: Numeric, scale: i32) -> Option<Numeric> {
    let divisor = approximate_ln(base).filter(|divisor| divisor.abs() > 1 << (BITS - 1))?;
    rounded(divide(approximate_ln(value)?, divisor), scale)
}

fn multiply(a: i128, b: i128) -> i128 {
    (i256::from_i128(a).wrapping_mul(i256::from_i128(b)) >> BITS).as_i128()
}

fn divide(a: i128, b: i128) -> i128 {
    ((i256::from_i128(a) << BITS) / i256::from_i128(b)).as_i128()
}

/// With `x` the mantissa and `c` its first bits, `ln x = ln c + 2 atanh((x - c) / (x + c))`.
fn approximate_ln(value: Numeric) -> Option<i128> {
    static OF_INTEGERS: Global<Vec<i128>> = Global::new(|| {
        (0..1 << LOOKED_UP_BITS).map(|integer| binary_ln(from_int(integer), BITS.into()).unwrap_or(0)).collect()
    });
    let dropped_bits = (value.mantissa.checked_ilog2()? + 1).saturating_sub(LOOKED_UP_BITS.into());
    let first_bits = value.mantissa >> dropped_bits;
    let near = first_bits << dropped_bits;
    let mut power = divide(value.mantissa - near, value.mantissa.checked_add(near)?);
    let square = multiply(power, power);
    let mut series = 0;
    let mut divisor = 1;
    while power != 0 {
        series += power / divisor;
        (power, divisor) = (multiply(power, square), divisor + 2);
    }
    let shifts = i128::from(dropped_bits) * OF_INTEGERS[2] - i128::from(value.scale) * OF_INTEGERS[10];
    Some(OF_INTEGERS[first_bits as usize] + shifts + 2 * series)
}

/// Nothing unless the least and the greatest that the true value could be round alike.
fn rounded(approximate: i128, scale: i32) -> Option<Numeric> {
    let unit = i256::from_i128(*POWERS_OF_TEN.get(usize::try_from(scale).ok()?)?);
    let half = i256::ONE << (BITS - 1);
    let [least, greatest] =
        [-MOST_ERROR, MOST_ERROR].map(|error| (i256::from_i128(approximate + error).wrapping_mul(unit) + half) >> BITS);
    result(least, scale).filter(|_| least == greatest)
}
