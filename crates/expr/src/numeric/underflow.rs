//! Finds a result that is so small that 38 places cannot hold its digits.
//!
//! PostgreSQL gives a quotient or a power 16 significant digits however small it is, and a product all of its digits.
//! Here such a result would lose them, or become zero, and what is computed from it could be wrong in its first digit.
//!
//! Where those digits are seen, it is an error. Elsewhere the result goes on as a *faint* value: it is not zero, and has
//! the right sign, and its remainder has the digits by which it is compared and sorted. An operation that would
//! magnify a faint value, or has nothing else to show, fails in its turn.

use model::{Numeric, SqlError, SqlState, Type};
use num_bigint::BigInt;

use super::{LIMIT_HINT, QUOTIENT_DIGITS, digit_count, pow10};

/// A factor with so many digits before its point still leaves what a faint value lacks beyond the 22nd place.
const MOST_FACTOR_DIGITS: i32 = 16;

/// Whether it has every place that there is, and still no more digits than PostgreSQL's shortest.
#[inline]
pub(crate) fn is_tiny(value: Numeric) -> bool {
    value.scale == Type::MAX_PRECISION && value.mantissa.abs() < pow10(QUOTIENT_DIGITS as u32)
}

/// Whether it may have underflowed. What is left when long values cancel looks the same, and has no more digits.
#[inline]
pub(crate) fn is_faint(value: Numeric) -> bool {
    is_tiny(value) && value.is_approximate && value.mantissa != 0
}

/// The same, but certain once numerics keep their remainders.
pub(crate) fn may_lack_digits(value: Numeric) -> bool {
    is_faint(value) && (value.remainder.units != 0 || !super::long::keeps_remainders())
}

/// Whether its remainder holds digits that matter.
#[inline]
pub(crate) fn has_underflowed(value: Numeric) -> bool {
    value.has_remainder() && is_tiny(value)
}

/// The power of ten of its first digit.
fn magnitude(value: Numeric) -> i32 {
    digit_count(value.mantissa) as i32 - 1 - i32::from(value.scale)
}

#[inline]
pub(crate) fn product_magnifies(a: Numeric, b: Numeric) -> bool {
    is_faint(a) && magnitude(b) >= MOST_FACTOR_DIGITS || is_faint(b) && magnitude(a) >= MOST_FACTOR_DIGITS
}

#[inline]
pub(crate) fn quotient_magnifies(dividend: Numeric, divisor: Numeric) -> bool {
    is_faint(divisor) && dividend.mantissa != 0 || is_faint(dividend) && magnitude(divisor) < -MOST_FACTOR_DIGITS
}

/// Whether `a * b` is exactly `product`.
#[cold]
pub(crate) fn is_product(a: Numeric, b: Numeric, product: Numeric) -> bool {
    if a.mantissa == 0 || b.mantissa == 0 {
        return product.mantissa == 0;
    }
    let ten_to = |exponent: u8| BigInt::from(10).pow(exponent.into());
    ten_to(product.scale) * a.mantissa * b.mantissa == ten_to(a.scale + b.scale) * product.mantissa
}

#[cold]
pub(crate) fn error() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value underflows numeric format").hint(LIMIT_HINT)
}
