//! Numerics to and from decimal digits, and by way of those to and from floats.

use model::{Numeric, Result, SqlError, Type};

use super::{MAX_DIGITS, fits, overflow, pow10};
use crate::errors::invalid_syntax;

/// Reads `-12.5e3` and the like. Places beyond `max_scale` are rounded off; without one, all must fit.
pub fn parse(text: &str, max_scale: Option<u8>) -> Result<Numeric> {
    let trimmed = text.trim_ascii();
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

    let written_scale = fraction.len() as i64 - i64::from(exponent);
    let scale = written_scale.min(max_scale.map_or(MAX_DIGITS.into(), i64::from));
    let kept = count - (written_scale - scale);
    let mut mantissa = 0_i128;
    let mut carry = 0;
    for (position, digit) in (0..).zip(digits.map(|digit| i128::from(digit - b'0'))) {
        if position < kept {
            mantissa = mantissa.checked_mul(10).and_then(|shifted| shifted.checked_add(digit)).ok_or_else(overflow)?;
        } else if max_scale.is_none() && digit != 0 {
            return Err(overflow());
        } else if position == kept && digit >= 5 {
            carry = 1;
        }
    }
    let zeros = (-scale).clamp(0, MAX_DIGITS.into()) as u32;
    let magnitude =
        mantissa.saturating_add(carry).checked_mul(pow10(zeros)).filter(|&m| fits(m)).ok_or_else(overflow)?;
    Ok(Numeric::new(if trimmed.starts_with('-') { -magnitude } else { magnitude }, scale.max(0) as u8))
}

pub fn write(value: Numeric, out: &mut Vec<u8>) {
    if value.mantissa < 0 {
        out.push(b'-');
    }
    let mut buffer = itoa::Buffer::new();
    let digits = match u64::try_from(value.mantissa.unsigned_abs()) {
        Ok(narrow) => buffer.format(narrow),
        Err(_) => buffer.format(value.mantissa.unsigned_abs()),
    };
    let scale = usize::from(value.scale);
    let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.push(b'.');
        out.resize(out.len() + scale - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    }
}

pub fn to_string(value: Numeric) -> String {
    let mut out = Vec::new();
    write(value, &mut out);
    String::from_utf8(out).expect("digits are ASCII")
}

/// Integers up to this are floats exactly, as are powers of ten up to [`EXACT_FLOAT_SCALE`].
pub const EXACT_FLOAT_INTEGER: i64 = 1 << 53;
pub const EXACT_FLOAT_SCALE: u8 = 22;

/// The nearest float.
pub fn to_float(value: Numeric) -> f64 {
    if value.mantissa.abs() <= EXACT_FLOAT_INTEGER.into() && value.scale <= EXACT_FLOAT_SCALE {
        return value.mantissa as i64 as f64 / pow10(value.scale) as f64;
    }
    // A power of ten is a power of five and one of two. This quotient has at least 64 bits, and the last tells if more follow.
    if let Some(fives) = 5_u64.checked_pow(value.scale.into()).filter(|_| value.mantissa != 0).map(u128::from) {
        let shift = value.mantissa.unsigned_abs().leading_zeros();
        let dividend = value.mantissa.unsigned_abs() << shift;
        let quotient = dividend / fives;
        let magnitude = (quotient | u128::from(quotient * fives != dividend)) as f64;
        return magnitude.copysign(value.mantissa.signum() as f64)
            * 0.5_f64.powi((shift + u32::from(value.scale)) as i32);
    }
    to_string(value).parse().expect("digits spell a float")
}

/// Keeps this many significant digits: PostgreSQL trusts 15 of a double's and 6 of a real's.
/// Places beyond `max_scale` are rounded off, as in [`parse`].
pub fn from_float(value: f64, significant: usize, max_scale: Option<u8>) -> Result<Numeric> {
    let spelled = format!("{value:.*e}", significant - 1);
    Ok(parse(&spelled, max_scale)?.trimmed())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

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
                assert_eq!(Ok(to_float(value)), to_string(value).parse(), "{value:?}");
            }
        }
    }
}
