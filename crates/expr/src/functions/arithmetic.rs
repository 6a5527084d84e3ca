//! The arithmetic operators of integers and floats, and the bitwise ones. Overflow is an error.

use arrow::array::ArrayRef;
use model::Type::{Float4, Float8, Int2, Int4, Int8};
use model::{Layout, Result, Type, Value};

use super::Meaning;
use super::call::{Call, Row};
use super::overload::{Overload, function, ok};
use crate::Expr;
use crate::errors::out_of_range;
use crate::numeric::division_by_zero;
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::loops::{Native, map, values, zip};

/// Each operator, for each of the integer types.
macro_rules! with_integer_operators {
    ($($ty:ident),*; $($others:expr,)*) => {&[
        $(
            function("+", &[$ty, $ty], $ty, |r| checked(r.int(0).checked_add(r.int(1)))).kernel(add).means(Meaning::IntegerSum),
            function("-", &[$ty, $ty], $ty, |r| checked(r.int(0).checked_sub(r.int(1)))).kernel(subtract).means(Meaning::IntegerDifference),
            function("*", &[$ty, $ty], $ty, |r| checked(r.int(0).checked_mul(r.int(1)))).kernel(multiply),
            function("/", &[$ty, $ty], $ty, |r| checked(r.int(0).checked_div(divisor(r)?))).kernel(divide).infallible_if(has_positive_divisor).means(Meaning::IntegerQuotient),
            function("% mod", &[$ty, $ty], $ty, |r| ok(r.int(0).wrapping_rem(divisor(r)?))).kernel(remainder).infallible_if(has_positive_divisor).means(Meaning::Remainder),
            function("+", &[$ty], $ty, |r| ok(r.int(0))).infallible(),
            function("-", &[$ty], $ty, |r| checked(r.int(0).checked_neg())).kernel(|_, args| signed(args, false)),
            function("@ abs", &[$ty], $ty, |r| checked(r.int(0).checked_abs())).kernel(|_, args| signed(args, true)),
            function("&", &[$ty, $ty], $ty, |r| ok(r.int(0) & r.int(1))).kernel(bitwise_and).infallible(),
            function("|", &[$ty, $ty], $ty, |r| ok(r.int(0) | r.int(1))).kernel(bitwise_or).infallible(),
            function("#", &[$ty, $ty], $ty, |r| ok(r.int(0) ^ r.int(1))).kernel(bitwise_xor).infallible(),
            function("~", &[$ty], $ty, |r| ok(!r.int(0))).infallible(),
        )*
        $($others,)*
    ]};
}

pub const FUNCTIONS: &[Overload] = with_integer_operators![
    Int2, Int4, Int8;
    function("<<", &[Int2, Int4], Int2, |r| ok(i32::from((r.int(0) << (r.int(1) & 31)) as i16))),
    function("<<", &[Int4, Int4], Int4, |r| ok((r.int(0) << (r.int(1) & 31)) as i32)),
    function("<<", &[Int8, Int4], Int8, |r| ok(r.int(0) << (r.int(1) & 63))).kernel(|_, args| zip(&args[0], &args[1], |a: i64, b: i32| (a << (b & 63), false))),
    function(">>", &[Int2, Int4], Int2, |r| ok(r.int(0) >> (r.int(1) & 31))),
    function(">>", &[Int4, Int4], Int4, |r| ok(r.int(0) >> (r.int(1) & 31))).kernel(|_, args| zip(&args[0], &args[1], |a: i32, b: i32| (a >> (b & 31), false))),
    function(">>", &[Int8, Int4], Int8, |r| ok(r.int(0) >> (r.int(1) & 63))).kernel(|_, args| zip(&args[0], &args[1], |a: i64, b: i32| (a >> (b & 63), false))),

    function("+", &[Float8, Float8], Float8, float_sum).kernel(|_, args| floats(args, |a, b| (a + b, false))),
    function("-", &[Float8, Float8], Float8, float_difference).kernel(|_, args| floats(args, |a, b| (a - b, false))),
    function("*", &[Float8, Float8], Float8, float_product)
        .kernel(|_, args| floats(args, |a, b| (a * b, (a != 0.0) & (b != 0.0)))),
    function("/", &[Float8, Float8], Float8, float_quotient).kernel(|_, args| floats(args, |a, b| (a / b, a != 0.0))),
    // A real that meets any other number gives a double.
    function("+", &[Float4, Float8], Float8, float_sum),
    function("-", &[Float4, Float8], Float8, float_difference),
    function("*", &[Float4, Float8], Float8, float_product),
    function("/", &[Float4, Float8], Float8, float_quotient),
    function("+", &[Float8, Float4], Float8, float_sum),
    function("-", &[Float8, Float4], Float8, float_difference),
    function("*", &[Float8, Float4], Float8, float_product),
    function("/", &[Float8, Float4], Float8, float_quotient),
    function("+", &[Float4, Float4], Float4, float_sum),
    function("-", &[Float4, Float4], Float4, float_difference),
    function("*", &[Float4, Float4], Float4, float_product),
    function("/", &[Float4, Float4], Float4, float_quotient),
    function("+", &[Float4], Float4, |r| ok(r.float(0))).infallible(),
    function("+", &[Float8], Float8, |r| ok(r.float(0))).infallible(),
    function("-", &[Float4], Float4, |r| ok(-r.float(0))).infallible(),
    function("-", &[Float8], Float8, |r| ok(-r.float(0))).kernel(|_, args| map(&args[0], |x: f64| (-x, false))).infallible(),
    function("(frame_edge)", &[Float8, Float8, Float8], Float8, frame_edge),
    function("@ abs", &[Float4], Float4, |r| ok(r.float(0).abs())).infallible(),
    function("@ abs", &[Float8], Float8, |r| ok(r.float(0).abs())).kernel(|_, args| map(&args[0], |x: f64| (x.abs(), false))).infallible(),
];

fn has_positive_divisor(args: &[Expr], _: Type) -> bool {
    matches!(args, [_, Expr::Literal(Value::Int(1..), _)])
}

/// Negates all the integers, or only those that are negative.
fn signed(args: &[Datum], only_negative: bool) -> Option<ArrayRef> {
    macro_rules! negated {
        ($native:ty) => {
            map(
                &args[0],
                |value: $native| if only_negative { value.overflowing_abs() } else { value.overflowing_neg() },
            )
        };
    }
    match Layout::of(args[0].array()) {
        Layout::I16 => negated!(i16),
        Layout::I32 => negated!(i32),
        _ => negated!(i64),
    }
}

/// Narrower integers are computed in 64 bits, and checked when they are stored.
pub fn checked(result: Option<i64>) -> Result<Cell<'static>> {
    ok(result.ok_or_else(|| out_of_range(Int8))?)
}

fn divisor(r: Row) -> Result<i64> {
    Some(r.int(1)).filter(|&divisor| divisor != 0).ok_or_else(division_by_zero)
}

/// Refuses an infinity or a zero that came from running out of exponent.
pub fn checked_float(result: f64, may_be_infinite: bool, may_be_zero: bool) -> Result<Cell<'static>> {
    match result {
        0.0 if !may_be_zero => fail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow"),
        _ if result.is_infinite() && !may_be_infinite => {
            fail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow")
        }
        _ => ok(result),
    }
}

fn float_sum(r: Row) -> Result<Cell> {
    let a = r.float(0);
    let b = r.float(1);
    checked_float(a + b, a.is_infinite() || b.is_infinite(), true)
}

/// A window's sort key plus a RANGE offset. It may overflow; and where two infinities cancel, it is the third argument.
fn frame_edge(r: Row) -> Result<Cell> {
    if r.float(1).is_nan() {
        return fail!(INVALID_PRECEDING_OR_FOLLOWING_SIZE, "invalid preceding or following size in window function");
    }
    let edge = r.float(0) + r.float(1);
    ok(if edge.is_nan() && !r.float(0).is_nan() { r.float(2) } else { edge })
}

fn float_difference(r: Row) -> Result<Cell> {
    let a = r.float(0);
    let b = r.float(1);
    checked_float(a - b, a.is_infinite() || b.is_infinite(), true)
}

fn float_product(r: Row) -> Result<Cell> {
    let a = r.float(0);
    let b = r.float(1);
    checked_float(a * b, a.is_infinite() || b.is_infinite(), a == 0.0 || b == 0.0)
}

fn float_quotient(r: Row) -> Result<Cell> {
    let a = r.float(0);
    let b = r.float(1);
    if b == 0.0 && !a.is_nan() {
        return Err(division_by_zero());
    }
    checked_float(a / b, a.is_infinite(), a == 0.0 || b.is_infinite())
}

/// A step gives its result, and whether zero would be an underflow.
fn floats(args: &[Datum], step: impl Fn(f64, f64) -> (f64, bool)) -> Option<ArrayRef> {
    zip(&args[0], &args[1], |a, b| {
        let (result, is_nonzero) = step(a, b);
        (result, !result.is_finite() | (is_nonzero & (result == 0.0)))
    })
}

/// Expands the body for each integer layout, with `$native` as its Rust type.
macro_rules! by_width {
    ($call:ident, $native:ident => $body:expr) => {
        match $call.ty.layout() {
            Layout::I16 => by_width!(@ $native = i16, $body),
            Layout::I32 => by_width!(@ $native = i32, $body),
            _ => by_width!(@ $native = i64, $body),
        }
    };
    (@ $native:ident = $ty:ty, $body:expr) => {{
        type $native = $ty;
        $body
    }};
}

// Overflow is read from the signs, since `overflowing_add` does not vectorise.
fn bitwise_and(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => zip(&args[0], &args[1], |a: T, b: T| (a & b, false)))
}

fn bitwise_or(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => zip(&args[0], &args[1], |a: T, b: T| (a | b, false)))
}

fn bitwise_xor(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => zip(&args[0], &args[1], |a: T, b: T| (a ^ b, false)))
}

fn add(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => zip(&args[0], &args[1], |a: T, b: T| {
        let sum = a.wrapping_add(b);
        (sum, (a ^ sum) & (b ^ sum) < 0)
    }))
}

fn subtract(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => zip(&args[0], &args[1], |a: T, b: T| {
        let difference = a.wrapping_sub(b);
        (difference, (a ^ b) & (a ^ difference) < 0)
    }))
}

fn multiply(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => zip(&args[0], &args[1], T::overflowing_mul))
}

fn divide(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => match *values::<T>(&args[1]) {
        [divisor] if args[1].is_scalar() && divisor > 1 => by_constant(&args[0], divisor, |_, quotient| quotient as T),
        _ => zip(&args[0], &args[1], |a: T, b: T| a.checked_div(b).map_or((0, true), |quotient| (quotient, false))),
    })
}

fn remainder(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    by_width!(call, T => match *values::<T>(&args[1]) {
        [divisor] if args[1].is_scalar() && divisor > 1 => {
            by_constant(&args[0], divisor, |a, quotient| a - quotient as T * divisor)
        }
        _ => zip(&args[0], &args[1], |a: T, b: T| a.checked_rem(b).map_or((0, true), |rest| (rest, false))),
    })
}

/// What `result` makes of each dividend and its quotient. The divisor is above 1.
fn by_constant<T: Native + Into<i64>>(dividends: &Datum, divisor: T, result: impl Fn(T, i64) -> T) -> Option<ArrayRef> {
    let reciprocal = Reciprocal::of(divisor);
    let are_small =
        |numbers: &[T]| numbers.iter().fold(divisor.into(), |bits, &number| bits | number.into()) >> 31 == 0;
    if values::<T>(dividends).chunks(256).all(are_small) {
        map(dividends, |a: T| (result(a, reciprocal.divide_small(a.into() as u32)), false))
    } else {
        map(dividends, |a: T| (result(a, reciprocal.divide(a)), false))
    }
}

/// Divides by a constant above 1 with one multiplication, as compilers do (Granlund and Montgomery, 1994).
#[derive(Clone, Copy)]
struct Reciprocal {
    multiplier: u64,
    shift: u32,
}

impl Reciprocal {
    fn of(divisor: impl Into<i64>) -> Self {
        let divisor = divisor.into() as u64;
        let shift = (divisor - 1).ilog2();
        Self { multiplier: (1_u128 << (64 + shift)).div_ceil(divisor.into()) as u64, shift }
    }

    /// For a dividend and a divisor of at most 31 bits, half of the multiplier is enough. That product is vectorised.
    #[inline]
    fn divide_small(self, dividend: u32) -> i64 {
        let multiplier = self.multiplier.div_ceil(1 << 32) as u32;
        (((u64::from(dividend) * u64::from(multiplier)) >> (32 + self.shift)) as u32).into()
    }

    #[inline]
    fn divide(self, dividend: impl Into<i64>) -> i64 {
        let dividend = dividend.into();
        let high = ((u128::from(dividend.unsigned_abs()) * u128::from(self.multiplier)) >> 64) as u64;
        let magnitude = (high >> self.shift) as i64;
        if dividend < 0 { -magnitude } else { magnitude }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_a_reciprocal_divides_numbers_of_31_bits_exactly() {
        const MAX: u32 = i32::MAX as u32;
        let near_powers = (2..31).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1]);
        for divisor in (2..2000).chain(near_powers).chain([MAX - 1, MAX]) {
            // The error is greatest just below the last multiple.
            let last = MAX / divisor * divisor;
            for dividend in [0, divisor - 1, divisor, last - 1, last, MAX] {
                assert_eq!(Reciprocal::of(divisor).divide_small(dividend), i64::from(dividend / divisor));
            }
        }
    }
}
