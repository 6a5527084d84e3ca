//! Numerics to and from decimal digits, and by way of those to and from floats.

use model::numeric::{Long, ten_to};
use model::{Numeric, Result, SqlError, Type};
use num_bigint::{BigInt, Sign};

use super::{MAX_DIGITS, MAX_PLACES, MAX_WHOLE_DIGITS, fits, overflow, plain_overflow, pow10};
use crate::errors::invalid_syntax;
use crate::spaces::trim_spaces;

/// Reads `-12.5e3` and the like. Places beyond `max_scale` are rounded off; without one, all must fit.
pub fn parse(text: &str, max_scale: Option<u8>) -> Result<Numeric> {
    let trimmed = trim_spaces(text);
    let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
    if ["nan", "inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
        return Err(SqlError::unsupported(format_args!("the numeric value \"{trimmed}\"")));
    }
    let invalid = || invalid_syntax(Type::Numeric, text);
    let (number, exponent) = match unsigned.split_once(['e', 'E']) {
        Some((number, exponent)) => (number, exponent.parse::<i32>().map_err(|_| invalid())?),
        None => (unsigned, 0),
    };
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits = whole.bytes().chain(fraction.bytes());
    let count = (whole.len() + fraction.len()) as i64;
    if count == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
        return Err(invalid());
    }

    let overflow = if max_scale.is_some() { plain_overflow } else { overflow };
    let written_scale = fraction.len() as i64 - i64::from(exponent);
    let is_long = written_scale.max(count - written_scale.min(0)) > MAX_DIGITS.into();
    if is_long && max_scale.is_none() {
        let sign = if trimmed.starts_with('-') { Sign::Minus } else { Sign::Plus };
        return parse_long(sign, digits, written_scale);
    }
    let scale = written_scale.min(max_scale.map_or(MAX_DIGITS.into(), i64::from));
    let kept = count - (written_scale - scale);
    let mut mantissa = 0_i128;
    let mut carry = 0;
    for (position, digit) in (0..).zip(digits.map(|digit| i128::from(digit - b'0'))) {
        if position < kept {
            mantissa = mantissa.checked_mul(10).and_then(|shifted| shifted.checked_add(digit)).ok_or_else(overflow)?;
        } else if position == kept && digit >= 5 {
            carry = 1;
        }
    }
    let zeros = (-scale).clamp(0, MAX_DIGITS.into()) as u32;
    let magnitude =
        mantissa.saturating_add(carry).checked_mul(pow10(zeros)).filter(|&m| fits(m)).ok_or_else(overflow)?;
    Ok(Numeric::new(if trimmed.starts_with('-') { -magnitude } else { magnitude }, scale.max(0) as u8))
}

fn parse_long(sign: Sign, digits: impl Iterator<Item = u8>, scale: i64) -> Result<Numeric> {
    let digits = digits.map(|digit| digit - b'0').skip_while(|&digit| digit == 0);
    let digits: Vec<u8> = digits.take((MAX_WHOLE_DIGITS + MAX_PLACES) as usize + 1).collect();
    let zeros = if digits.is_empty() { 0 } else { (-scale).max(0) };
    if scale > MAX_PLACES.into() || digits.len() as i64 + zeros - scale.max(0) > MAX_WHOLE_DIGITS.into() {
        return Err(plain_overflow());
    }
    let units = BigInt::from_radix_be(sign, &digits, 10).expect("the digits have been checked");
    Ok(Long { units: units * ten_to(zeros as u32), scale: scale.max(0) as u32 }.into())
}

pub fn write(value: &Numeric, out: &mut Vec<u8>) {
    if value.signum() < 0 {
        out.push(b'-');
    }
    let Some((mantissa, scale)) = value.short() else {
        return write_with_point(&value.long().units.magnitude().to_string(), value.scale() as usize, out);
    };
    let mut buffer = itoa::Buffer::new();
    let digits = match u64::try_from(mantissa.unsigned_abs()) {
        Ok(narrow) => buffer.format(narrow),
        Err(_) => buffer.format(mantissa.unsigned_abs()),
    };
    write_with_point(digits, scale.into(), out);
}

#[inline]
fn write_with_point(digits: &str, scale: usize, out: &mut Vec<u8>) {
    let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.push(b'.');
        out.resize(out.len() + scale - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    }
}

pub fn to_string(value: &Numeric) -> String {
    let mut out = Vec::new();
    write(value, &mut out);
    String::from_utf8(out).expect("digits are ASCII")
}

/// Integers up to this are floats exactly, as are powers of ten up to [`EXACT_FLOAT_SCALE`].
pub const EXACT_FLOAT_INTEGER: i64 = 1 << 53;
pub const EXACT_FLOAT_SCALE: u8 = 22;

/// The nearest float.
pub fn to_float(value: &Numeric) -> f64 {
    let spelled = || to_string(value).parse().expect("digits spell a float");
    let Some((mantissa, scale)) = value.short() else { return spelled() };
    if mantissa.abs() <= EXACT_FLOAT_INTEGER.into() && scale <= EXACT_FLOAT_SCALE {
        return mantissa as i64 as f64 / pow10(scale) as f64;
    }
    // A power of ten is a power of five and one of two. This quotient has at least 64 bits, and the last tells if more follow.
    if let Some(fives) = 5_u64.checked_pow(scale.into()).filter(|_| mantissa != 0).map(u128::from) {
        let shift = mantissa.unsigned_abs().leading_zeros();
        let dividend = mantissa.unsigned_abs() << shift;
        let quotient = dividend / fives;
        let magnitude = (quotient | u128::from(quotient * fives != dividend)) as f64;
        return magnitude.copysign(mantissa.signum() as f64) * 0.5_f64.powi((shift + u32::from(scale)) as i32);
    }
    spelled()
}

/// Keeps this many significant digits: PostgreSQL trusts 15 of a double's and 6 of a real's.
/// Places beyond `max_scale` are rounded off, as in [`parse`].
pub fn from_float(value: f64, significant: usize, max_scale: Option<u8>) -> Result<Numeric> {
    match from_everyday_float(value, significant as u32, max_scale) {
        Some(number) => Ok(number),
        None => from_any_float(value, significant, max_scale),
    }
}

/// A float is an integer over a power of two. This declines unless that integer times the needed power of ten fits in 128 bits.
#[inline]
fn from_everyday_float(value: f64, significant: u32, max_scale: Option<u8>) -> Option<Numeric> {
    const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
    if value == 0.0 {
        return Some(Numeric::new(0, 0));
    }
    let bits = value.abs().to_bits();
    let exponent = (bits >> FRACTION_BITS) as i32 - 1023;
    let integer = u128::from(bits & ((1 << FRACTION_BITS) - 1) | 1 << FRACTION_BITS);
    // 1233 / 4096 is just under the logarithm of two. The float's first digit is at this power of ten, or at the next.
    let first_digit = (exponent * 1233) >> 12;
    let mut scale = significant.checked_add_signed(-1 - first_digit).filter(|scale| (1..=22).contains(scale))?;
    let shift = FRACTION_BITS.checked_add_signed(-exponent)?;
    let mut scaled = integer * pow10(scale) as u128;
    if scaled >> shift >= pow10(significant) as u128 {
        scale -= 1;
        scaled = integer * pow10(scale) as u128;
    }
    // A tie goes to the even digit.
    let mut digits = ((scaled + (1 << (shift - 1)) - 1 + (scaled >> shift & 1)) >> shift) as u64;
    if let Some(excess @ 1..) = max_scale.and_then(|most| scale.checked_sub(most.into())) {
        let unit = u64::try_from(pow10(excess)).ok()?;
        digits = (digits + unit / 2) / unit;
        scale -= excess;
    }
    for (zeros, unit) in [(8, 100_000_000), (4, 10_000), (2, 100), (1, 10)] {
        if scale >= zeros && digits.is_multiple_of(unit) {
            digits /= unit;
            scale -= zeros;
        }
    }
    let scale = if digits == 0 { 0 } else { scale as u8 };
    Some(Numeric::new(if value < 0.0 { -i128::from(digits) } else { digits.into() }, scale))
}

fn from_any_float(value: f64, significant: usize, max_scale: Option<u8>) -> Result<Numeric> {
    let spelled = format!("{value:.*e}", significant - 1);
    Ok(parse(&spelled, max_scale)?.trimmed())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn everyday_floats_become_the_numerics_that_their_digits_spell() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..50_000 {
            // Few bits make ties.
            let bits = random.random_range(1..=53);
            let binary = random.random_range(1..1_u64 << bits) as f64 * 2_f64.powi(random.random_range(-40..60) - bits);
            let decimal = f64::from(random.random_range(-120..120)) * 10_f64.powi(random.random_range(-12..16));
            let max_scale = random.random_bool(0.5).then(|| random.random_range(0..24));
            for value in [binary, -binary, decimal, decimal.next_up(), decimal.next_down(), f64::NAN, f64::INFINITY] {
                for significant in [6, 15] {
                    let expected = from_any_float(value, significant, max_scale);
                    assert_eq!(from_float(value, significant, max_scale), expected, "{value} to {max_scale:?}");
                }
            }
        }
    }

    #[test]
    fn the_nearest_float_is_the_one_that_the_digits_spell() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..100_000 {
            let most = pow10(random.random_range(1..=38_u32));
            let scale = random.random_range(0..=38);
            // Just beside a tie between two floats.
            let tie = (((1 << 53) + 1) * pow10(scale % 20) + random.random_range(-1..=1), scale % 20);
            for (mantissa, scale) in [(random.random_range(1 - most..most), scale), tie] {
                let value = Numeric::new(mantissa, scale);
                assert_eq!(Ok(to_float(&value)), to_string(&value).parse(), "{value:?}");
            }
        }
    }
}
