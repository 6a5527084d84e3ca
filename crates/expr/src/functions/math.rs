//! Mathematical functions other than plain arithmetic.

use std::f64::consts::PI;

use arrow::array::ArrayRef;
use model::Result;
use model::Type::{Float4, Float8, Int4, Int8, Numeric};

use super::arithmetic::{checked, checked_float};
use super::call::{Call, Row};
use super::overload::{Overload, function, ok};
use crate::numeric::{self, from_int, transcendental};
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::loops::{map, zip};

pub const FUNCTIONS: &[Overload] = &[
    function("round", &[Float8], Float8, |r| ok(r.float(0).round_ties_even()))
        .kernel(|_, args| finite(args, f64::round_ties_even))
        .infallible(),
    function("(zero_if_tiny)", &[Float4], Float4, zero_if_tiny).infallible(),
    function("(zero_if_tiny)", &[Float8], Float8, zero_if_tiny)
        .kernel(|_, args| finite(args, zeroed_if_tiny))
        .infallible(),
    function("trunc", &[Float8], Float8, |r| ok(r.float(0).trunc()))
        .kernel(|_, args| finite(args, f64::trunc))
        .infallible(),
    function("floor", &[Float8], Float8, |r| ok(r.float(0).floor()))
        .kernel(|_, args| finite(args, f64::floor))
        .infallible(),
    function("ceil ceiling", &[Float8], Float8, |r| ok(r.float(0).ceil()))
        .kernel(|_, args| finite(args, f64::ceil))
        .infallible(),
    function("sign", &[Float8], Float8, |r| ok(sign(r.float(0)))).kernel(|_, args| finite(args, sign)).infallible(),
    function("sqrt |/", &[Float8], Float8, |r| match r.float(0) {
        x if x < 0.0 => fail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number"),
        x => ok(x.sqrt()),
    })
    .kernel(|_, args| finite(args, f64::sqrt)),
    function("cbrt ||/", &[Float8], Float8, |r| ok(c_library::cbrt(r.float(0)))),
    function("exp", &[Float8], Float8, |r| {
        checked_float(r.float(0).exp(), r.float(0).is_infinite(), r.float(0).is_infinite())
    }),
    function("ln", &[Float8], Float8, |r| ok(positive(r)?.ln())).kernel(|_, args| finite(args, f64::ln)),
    function("log log10", &[Float8], Float8, |r| ok(positive(r)?.log10())).kernel(|_, args| finite(args, f64::log10)),
    function("^ power pow", &[Float8, Float8], Float8, power).kernel(powers),
    function("sqrt", &[Numeric], Numeric, |r| ok(transcendental::sqrt(&r.numeric(0))?)),
    function("stddev_of_variance", &[Numeric], Numeric, |r| ok(transcendental::deviation(&r.numeric(0))?)),
    function("exp", &[Numeric], Numeric, |r| ok(transcendental::exp(&r.numeric(0))?)),
    function("ln", &[Numeric], Numeric, |r| ok(transcendental::ln(&r.numeric(0))?)),
    function("log log10", &[Numeric], Numeric, |r| ok(transcendental::log(&from_int(10), &r.numeric(0))?)),
    function("log", &[Numeric, Numeric], Numeric, |r| ok(transcendental::log(&r.numeric(0), &r.numeric(1))?)),
    function("^ power pow", &[Numeric, Numeric], Numeric, |r| ok(transcendental::power(&r.numeric(0), &r.numeric(1))?)),
    function("factorial", &[Int8], Numeric, |r| match r.int(0) {
        ..0 => fail!(NUMERIC_VALUE_OUT_OF_RANGE, "factorial of a negative number is undefined"),
        // The result would have more digits than a numeric can.
        32_178.. => Err(numeric::plain_overflow()),
        n => ok((1..=n).map(from_int).try_fold(from_int(1), |product, factor| numeric::multiply(&product, &factor))?),
    }),
    function("gcd", &[Int4, Int4], Int4, |r| checked(gcd(r).try_into().ok())),
    function("gcd", &[Int8, Int8], Int8, |r| checked(gcd(r).try_into().ok())),
    function("lcm", &[Int4, Int4], Int4, lcm),
    function("lcm", &[Int8, Int8], Int8, lcm),
    function("gcd", &[Numeric, Numeric], Numeric, |r| ok(numeric_gcd(r)?)),
    function("lcm", &[Numeric, Numeric], Numeric, numeric_lcm),
    function("width_bucket", &[Float8, Float8, Float8, Int4], Int4, float_bucket),
    function("width_bucket", &[Numeric, Numeric, Numeric, Int4], Int4, numeric_bucket),
    function("random", &[], Float8, |_| ok(rand::random::<f64>())).volatile().infallible(),
    function("pi", &[], Float8, |_| ok(PI)),
    function("degrees", &[Float8], Float8, |r| {
        checked_float(r.float(0) / (PI / 180.0), r.float(0).is_infinite(), true)
    }),
    function("radians", &[Float8], Float8, |r| ok(r.float(0) * (PI / 180.0)))
        .kernel(|_, args| finite(args, |x| x * (PI / 180.0))),
    function("sin", &[Float8], Float8, |r| within_domain(r, f64::sin)).kernel(|_, args| finite(args, f64::sin)),
    function("cos", &[Float8], Float8, |r| within_domain(r, f64::cos)).kernel(|_, args| finite(args, f64::cos)),
    function("tan", &[Float8], Float8, |r| within_domain(r, f64::tan)).kernel(|_, args| finite(args, f64::tan)),
    function("cot", &[Float8], Float8, |r| within_domain(r, |x| 1.0 / x.tan())),
    function("asin", &[Float8], Float8, |r| within_domain(r, f64::asin)).kernel(|_, args| finite(args, f64::asin)),
    function("acos", &[Float8], Float8, |r| within_domain(r, f64::acos)).kernel(|_, args| finite(args, f64::acos)),
    function("atan", &[Float8], Float8, |r| ok(r.float(0).atan())),
    function("atan2", &[Float8, Float8], Float8, |r| ok(r.float(0).atan2(r.float(1)))),
    function("sinh", &[Float8], Float8, |r| ok(r.float(0).sinh())),
    function("cosh", &[Float8], Float8, |r| ok(r.float(0).cosh())),
    function("tanh", &[Float8], Float8, |r| ok(r.float(0).tanh())),
    function("asinh", &[Float8], Float8, |r| ok(c_library::asinh(r.float(0)))),
    function("acosh", &[Float8], Float8, |r| within_domain(r, |x| c_library::acosh(x))),
    function("atanh", &[Float8], Float8, |r| within_domain(r, |x| c_library::atanh(x))),
];

/// PostgreSQL calls the C library. Rust computes these by formulas of its own, which differ in the last digits.
mod c_library {
    // SAFETY: each takes any double and touches no memory.
    unsafe extern "C" {
        // Rust's runtime has a `cbrt` of its own, which would be linked in place of glibc's.
        #[cfg_attr(all(target_os = "linux", target_env = "gnu"), link_name = "cbrtf64")]
        pub safe fn cbrt(x: f64) -> f64;
        pub safe fn asinh(x: f64) -> f64;
        pub safe fn acosh(x: f64) -> f64;
        pub safe fn atanh(x: f64) -> f64;
    }
}

fn sign(value: f64) -> f64 {
    f64::from(value > 0.0) - f64::from(value < 0.0)
}

/// The 15 digits of any other float fit in a numeric's 38 places.
fn zero_if_tiny(r: Row) -> Result<Cell> {
    ok(zeroed_if_tiny(r.float(0)))
}

fn zeroed_if_tiny(value: f64) -> f64 {
    if value.abs() < 1e-23 { 0.0 } else { value }
}

/// Leaves any result that is not finite to the definition, which knows whether that is an error.
fn finite(args: &[Datum], apply: impl Fn(f64) -> f64) -> Option<ArrayRef> {
    map(&args[0], |value: f64| {
        let result = apply(value);
        (result, !result.is_finite())
    })
}

fn within_domain(r: Row, apply: fn(f64) -> f64) -> Result<Cell> {
    match apply(r.float(0)) {
        result if result.is_nan() && !r.float(0).is_nan() => fail!(NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range"),
        result => ok(result),
    }
}

fn positive(r: Row) -> Result<f64> {
    match r.float(0) {
        0.0 => fail!(INVALID_ARGUMENT_FOR_LOG, "cannot take logarithm of zero"),
        x if x < 0.0 => fail!(INVALID_ARGUMENT_FOR_LOG, "cannot take logarithm of a negative number"),
        x => Ok(x),
    }
}

fn power(r: Row) -> Result<Cell> {
    let base = r.float(0);
    let exponent = r.float(1);
    if base == 0.0 && exponent < 0.0 {
        return fail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
    }
    if base < 0.0 && exponent.is_finite() && exponent.fract() != 0.0 {
        return fail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "a negative number raised to a non-integer power yields a complex result"
        );
    }
    let has_infinity = base.is_infinite() || exponent.is_infinite();
    checked_float(base.powf(exponent), has_infinity, has_infinity || base == 0.0)
}

/// Every power that is an error is infinite, NaN, or zero from a base that is not.
fn powers(_: &Call, args: &[Datum]) -> Option<ArrayRef> {
    zip(&args[0], &args[1], |base: f64, exponent: f64| {
        let power = base.powf(exponent);
        (power, !power.is_finite() || power == 0.0 && base != 0.0)
    })
}

fn gcd(r: Row) -> u64 {
    let mut a = r.int(0).unsigned_abs();
    let mut b = r.int(1).unsigned_abs();
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

fn lcm(r: Row) -> Result<Cell> {
    let multiple = (r.int(0).unsigned_abs() / gcd(r).max(1)).checked_mul(r.int(1).unsigned_abs());
    checked(multiple.and_then(|multiple| multiple.try_into().ok()))
}

fn numeric_gcd(r: Row) -> Result<model::Numeric> {
    let mut divisor = r.numeric(0);
    let mut remainder = r.numeric(1);
    while !remainder.is_zero() {
        let next = numeric::remainder(&divisor, &remainder)?;
        divisor = std::mem::replace(&mut remainder, next);
    }
    magnitude_at_larger_scale(&divisor, r)
}

fn numeric_lcm(r: Row) -> Result<Cell> {
    let multiple = match numeric_gcd(r)? {
        zero if zero.is_zero() => zero,
        divisor => numeric::multiply(&numeric::divide_truncating(&r.numeric(0), &divisor)?, &r.numeric(1))?,
    };
    ok(magnitude_at_larger_scale(&multiple, r)?)
}

fn magnitude_at_larger_scale(value: &model::Numeric, r: Row) -> Result<model::Numeric> {
    let scale = r.numeric(0).scale().max(r.numeric(1).scale());
    numeric::round(&numeric::abs(value), scale.into(), numeric::Rounding::Nearest)
}

fn bucket_count(r: Row, has_equal_bounds: bool) -> Result<i64> {
    match r.int(3) {
        ..=0 => fail!(INVALID_ARGUMENT_FOR_WIDTH_BUCKET, "count must be greater than zero"),
        _ if has_equal_bounds => fail!(INVALID_ARGUMENT_FOR_WIDTH_BUCKET, "lower bound cannot equal upper bound"),
        count => Ok(count),
    }
}

fn float_bucket(r: Row) -> Result<Cell> {
    let value = r.float(0);
    let from = r.float(1);
    let to = r.float(2);
    if value.is_nan() || !from.is_finite() || !to.is_finite() {
        return fail!(INVALID_ARGUMENT_FOR_WIDTH_BUCKET, "lower and upper bounds must be finite, and no argument NaN");
    }
    let count = bucket_count(r, from == to)?;
    let (value, from, to) = if from < to { (value, from, to) } else { (-value, -from, -to) };
    match count as f64 * (value - from) / (to - from) {
        _ if value < from => ok(0),
        _ if value >= to => ok(count + 1),
        position if position.is_finite() => ok(position as i64 + 1),
        // A difference or the product overflowed, where PostgreSQL 15 answers nonsense and later releases do not.
        _ => fail!(FEATURE_NOT_SUPPORTED, "width_bucket of floats this large is not supported"),
    }
}

fn numeric_bucket(r: Row) -> Result<Cell> {
    let value = r.numeric(0);
    let from = r.numeric(1);
    let to = r.numeric(2);
    let direction = from.compare(&to);
    let count = bucket_count(r, direction.is_eq())?;
    if value.compare(&from) == direction {
        return ok(0);
    }
    if value.compare(&to) != direction {
        return ok(count + 1);
    }
    let scaled = numeric::multiply(&numeric::subtract(&value, &from)?, &from_int(count))?;
    ok(numeric::divide_truncating(&scaled, &numeric::subtract(&to, &from)?)?.saturated_whole_part() + 1)
}
