//! Finds a result that is so small that 38 places cannot hold its digits. From cluster version 3 there is none.
//!
//! PostgreSQL gives a quotient or a power 16 significant digits however small it is, and a product all of its digits.
//! Here such a result would lose them, or become zero, and what is computed from it could be wrong in its first digit.
//!
//! Where those digits are seen, it is an error. Elsewhere the result goes on as a *faint* value: it is not zero, and has
//! the right sign. An operation that would
//! magnify a faint value, or has nothing else to show, fails in its turn.

use model::numeric::Long;
use model::{Numeric, SqlError, SqlState, Type};

use super::{LIMIT_HINT, QUOTIENT_DIGITS, exponent, may_be_long, pow10};

/// A factor with so many digits before its point still leaves what a faint value lacks beyond the 22nd place.
const MAX_FACTOR_DIGITS: i32 = 16;

/// Whether it has every place that there is, and still no more digits than PostgreSQL's shortest.
#[inline]
pub(crate) fn is_tiny(value: &Numeric) -> bool {
    matches!(value.short(), Some((mantissa, Type::MAX_PRECISION)) if mantissa.abs() < pow10(QUOTIENT_DIGITS as u32))
        && !may_be_long()
}

/// Whether it may have underflowed. What is left when long values cancel looks the same, and has no more digits.
#[inline]
pub(crate) fn is_faint(value: &Numeric) -> bool {
    is_tiny(value) && value.is_approximate && !value.is_zero()
}

#[inline]
pub(crate) fn product_magnifies(a: &Numeric, b: &Numeric) -> bool {
    is_faint(a) && exponent(b) >= MAX_FACTOR_DIGITS || is_faint(b) && exponent(a) >= MAX_FACTOR_DIGITS
}

#[inline]
pub(crate) fn quotient_magnifies(dividend: &Numeric, divisor: &Numeric) -> bool {
    is_faint(divisor) && !dividend.is_zero() || is_faint(dividend) && exponent(divisor) < -MAX_FACTOR_DIGITS
}

/// Whether `a * b` is exactly `product`.
#[cold]
pub(crate) fn is_product(a: &Numeric, b: &Numeric, product: &Numeric) -> bool {
    let exact = Long { units: &a.long().units * &b.long().units, scale: a.scale() + b.scale() };
    Numeric::from(exact).compare(product).is_eq()
}

#[cold]
pub(crate) fn error() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value underflows numeric format").hint(LIMIT_HINT)
}
