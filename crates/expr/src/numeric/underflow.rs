//! Finds a result that is so small that 38 places cannot hold its digits.
//!
//! PostgreSQL gives a quotient or a power 16 significant digits however small it is, and a product all of its digits.
//! Here such a result would lose them, or become zero, and what is computed from it could be wrong in its first digit.

use model::{Numeric, SqlError, SqlState, Type};
use num_bigint::BigInt;

use super::{LIMIT_HINT, QUOTIENT_DIGITS, pow10};

/// Whether it has every place that there is, and still no more digits than PostgreSQL's shortest.
#[inline]
pub(crate) fn is_tiny(value: Numeric) -> bool {
    value.scale == Type::MAX_PRECISION && value.mantissa.abs() < pow10(QUOTIENT_DIGITS as u32)
}

/// Whether `a * b` is exactly `product`.
#[cold]
pub(crate) fn is_product(a: Numeric, b: Numeric, product: Numeric) -> bool {
    let ten_to = |exponent: u8| BigInt::from(10).pow(exponent.into());
    ten_to(product.scale) * a.mantissa * b.mantissa == ten_to(a.scale + b.scale) * product.mantissa
}

#[cold]
pub(crate) fn error() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value underflows numeric format").hint(LIMIT_HINT)
}
