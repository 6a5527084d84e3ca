//! Arithmetic and rounding of `numeric`.
//!
//! Where the arguments are `Decimal`s and the result's scale follows from theirs, the result is a `Decimal` wide
//! enough for any value that they could give. Up to 18 digits that is plain 64-bit arithmetic, which cannot overflow
//! and so is not checked. Beyond 38 the precision is capped, and the values are checked instead.
//!
//! A type only bounds the values. A batch whose own values are [narrower](cast::narrowed) gets the narrower loops, and so
//! does one of `Numeric`s that have one scale.

use arrow::array::ArrayRef;
use model::Type::{Decimal, Int4, Numeric};
use model::{Layout, Result, Type, Value};

use super::Meaning;
use super::call::{Call, Row};
use super::cast::{self, fixed_scale_of};
use super::overload::{Overload, function, ok};
use crate::Expr;
use crate::numeric::{self, MAX_DIGITS, Rounding, pow10, product, round};
use crate::vector::Datum;
use crate::vector::cell::{Builder, Cell, View};
use crate::vector::loops::{Native, either_null, map, values, zip};

/// Divides an exact sum by the number of its terms. Unlike other divisions it cannot fail: a sum of none is NULL.
pub const MEAN: &str = "(mean)";

pub const FUNCTIONS: &[Overload] = &[
    function("+", &[Numeric, Numeric], Numeric, |r| ok(numeric::add(&r.numeric(0), &r.numeric(1))?))
        .means(Meaning::NumericSum)
        .refined(sum_type)
        .kernel(|call, args| add(call, args, 1))
        .infallible_if(has_room),
    function("-", &[Numeric, Numeric], Numeric, |r| ok(numeric::subtract(&r.numeric(0), &r.numeric(1))?))
        .means(Meaning::NumericSum)
        .refined(sum_type)
        .kernel(|call, args| add(call, args, -1))
        .infallible_if(has_room),
    function("*", &[Numeric, Numeric], Numeric, |r| ok(numeric::multiply(&r.numeric(0), &r.numeric(1))?))
        .means(Meaning::NumericProduct)
        .refined(product_type)
        .kernel(multiply)
        .infallible_if(has_room),
    function("/", &[Numeric, Numeric], Numeric, |r| ok(numeric::divide(&r.numeric(0), &r.numeric(1))?))
        .kernel(divide_all)
        .infallible_if(divides_by_one_or_more)
        .not_leakproof(),
    function(MEAN, &[Numeric, Numeric], Numeric, |r| ok(numeric::divide(&r.numeric(0), &r.numeric(1))?))
        .kernel(means)
        .means(Meaning::Average)
        .infallible(),
    function("% mod", &[Numeric, Numeric], Numeric, |r| ok(numeric::remainder(&r.numeric(0), &r.numeric(1))?))
        .refined(|args| digits(&args[0]).zip(digits(&args[1])).and_then(|(a, b)| decimal(a.0.min(b.0), a.1.max(b.1))))
        .kernel(|call, args| by_pairs(call, args, numeric::remainder))
        .means(Meaning::Remainder)
        .infallible_if(|args, ty| ty == Numeric && matches!(args[1], Expr::Literal(Value::Int(1..), _))),
    function("div", &[Numeric, Numeric], Numeric, |r| ok(numeric::divide_truncating(&r.numeric(0), &r.numeric(1))?))
        .refined(|_| decimal(MAX_DIGITS, 0)),
    function("+", &[Numeric], Numeric, |r| ok(r.numeric(0)))
        .means(Meaning::NumericWithSign)
        .refined(same_type)
        .infallible(),
    function("-", &[Numeric], Numeric, |r| ok(numeric::negate(&r.numeric(0))))
        .means(Meaning::NumericWithSign)
        .refined(same_type)
        .kernel(negate_all)
        .infallible(),
    function("@ abs", &[Numeric], Numeric, |r| ok(numeric::abs(&r.numeric(0))))
        .means(Meaning::NumericWithSign)
        .refined(same_type)
        .kernel(abs_all)
        .infallible(),
    function("sign", &[Numeric], Decimal { precision: 1, scale: 0 }, |r| {
        ok(numeric::from_int(r.numeric(0).signum().into()))
    }),
    function("round", &[Numeric, Int4], Numeric, |r| rounded(r, Rounding::Nearest))
        .optional(1)
        .refined(rounded_type)
        .kernel(round_all)
        .means(Meaning::Rounding)
        .infallible_if(has_room),
    function("trunc", &[Numeric, Int4], Numeric, |r| rounded(r, Rounding::TowardsZero))
        .optional(1)
        .refined(rounded_type)
        .kernel(|call, args| round_each(call, args, Rounding::TowardsZero)),
    function("floor", &[Numeric], Numeric, |r| rounded(r, Rounding::Down))
        .refined(rounded_type)
        .kernel(|call, args| round_each(call, args, Rounding::Down)),
    function("ceil ceiling", &[Numeric], Numeric, |r| rounded(r, Rounding::Up))
        .refined(rounded_type)
        .kernel(|call, args| round_each(call, args, Rounding::Up)),
    function("scale", &[Numeric], Int4, |r| ok(r.numeric(0).scale())),
    function("min_scale", &[Numeric], Int4, |r| ok(r.numeric(0).trimmed().scale())),
    function("trim_scale", &[Numeric], Numeric, |r| ok(r.numeric(0).trimmed())),
];

/// A precision below the cap was derived to hold any result.
fn has_room(_: &[Expr], result: Type) -> bool {
    matches!(result, Decimal { precision, .. } if precision < Type::MAX_PRECISION)
}

/// The quotient is then no larger than the dividend, and digits that do not fit are rounded away. It is taken not to
/// underflow, since PostgreSQL's does not.
fn divides_by_one_or_more(args: &[Expr], _: Type) -> bool {
    match &args[1] {
        Expr::Literal(Value::Numeric(divisor), _) => divisor.compare(&numeric::from_int(1)).is_ge(),
        Expr::Literal(Value::Int(units), Decimal { scale, .. }) => *units >= 10i128.pow((*scale).into()),
        _ => false,
    }
}

/// The digits before and after the point.
fn digits(expr: &Expr) -> Option<(u32, u32)> {
    let Decimal { precision, scale } = expr.ty() else { return None };
    Some((precision.saturating_sub(scale).into(), scale.into()))
}

fn decimal(whole: u32, scale: u32) -> Option<Type> {
    (scale <= MAX_DIGITS).then(|| Decimal { precision: (whole + scale).clamp(1, MAX_DIGITS) as u8, scale: scale as u8 })
}

fn same_type(args: &[Expr]) -> Option<Type> {
    Some(args[0].ty())
}

fn sum_type(args: &[Expr]) -> Option<Type> {
    let a = digits(&args[0])?;
    let b = digits(&args[1])?;
    decimal(a.0.max(b.0) + 1, a.1.max(b.1))
}

fn product_type(args: &[Expr]) -> Option<Type> {
    let a = digits(&args[0])?;
    let b = digits(&args[1])?;
    // So many places would leave little room before the point. A `Numeric` has room for both.
    let is_cramped = a.0 + b.0 + a.1 + b.1 > MAX_DIGITS && a.1 + b.1 > 12;
    // A product of two rates may fit, but its sums would not.
    let is_of_rates = a.1.min(b.1) >= numeric::QUOTIENT_DIGITS as u32;
    decimal(a.0 + b.0, a.1 + b.1).filter(|_| !is_cramped && !is_of_rates)
}

fn rounded_type(args: &[Expr]) -> Option<Type> {
    let places = match args.get(1) {
        None => 0,
        // With many more places than this, large values would no longer fit.
        Some(Expr::Literal(Value::Int(places @ ..=16), _)) => (*places).max(0) as u32,
        Some(_) => return None,
    };
    decimal(digits(&args[0]).map_or(MAX_DIGITS, |(whole, _)| whole + 1), places)
}

fn rounded(r: Row, rounding: Rounding) -> Result<Cell> {
    ok(round(&r.numeric(0), r.int_or(1, 0), rounding)?)
}

/// Rounding to a fixed number of places after the point is a cast.
fn round_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let is_cast = call.ty != Numeric && args.get(1).is_none_or(|places| values::<i32>(places)[0] >= 0);
    let converted = is_cast.then(|| cast::convert_exact(&args[0], call.argument_types[0], call.ty));
    converted.flatten().or_else(|| round_each(call, args, Rounding::Nearest))
}

fn round_each(call: &Call, args: &[Datum], rounding: Rounding) -> Option<ArrayRef> {
    if let ([arg], Decimal { scale: scale @ ..=18, .. }, Layout::I64) =
        (args, call.argument_types[0], call.argument_types[0].layout())
    {
        let unit = pow10(scale) as i64;
        let wholes = match rounding {
            Rounding::Down => map(arg, |units: i64| (units.div_euclid(unit), false)),
            Rounding::Up => map(arg, |units: i64| (units.wrapping_add(unit - 1).div_euclid(unit), false)),
            Rounding::TowardsZero => map(arg, |units: i64| (units / unit, false)),
            Rounding::Nearest => {
                map(arg, |units: i64| (numeric::divide_rounding(units.into(), unit.into()) as i64, false))
            }
        };
        return cast::resize(&Datum::rows(wholes?), call.ty.layout());
    }
    let has_places = call.ty != Numeric && args.get(1).is_none_or(|places| values::<i32>(places)[0] >= 0);
    if call.argument_types[0] == Numeric
        && has_places
        && let Some(rounded) = cast::round_numerics(&args[0], call.ty, rounding)
    {
        return Some(rounded);
    }
    by_numerics(call, args, |args, row| {
        round(&args[0].numeric(row), args.get(1).map_or(0, |places| places.int(row)), rounding)
    })
}

/// Divides batches whose values have at most 18 digits. Recent quotients are remembered, as in [`means`].
fn divide_narrow(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let ([a, b], [a_scale, b_scale]) = narrowed(call, args)?;
    let [a, b] = [&a, &b].map(|(datum, ty)| (ty.layout() == Layout::I64).then(|| values::<i64>(datum)));
    let (a, b) = a.zip(b)?;
    let nulls = either_null(&args[0], &args[1]);
    let mut recent = [None; 64];
    let mut has_declined = false;
    let quotient = |row: usize| {
        let pair = (a[row.min(a.len() - 1)], b[row.min(b.len() - 1)]);
        match &mut recent[(pair.0 ^ pair.1) as usize % 64] {
            Some((known, quotient)) if *known == pair => *quotient,
            _ if has_declined || nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => (0, 0),
            slot => {
                let quotient = numeric::divide_narrow((pair.0, a_scale), (pair.1, b_scale));
                let quotient = quotient.and_then(|quotient| Some((quotient.short()?.0, quotient.header())));
                has_declined = quotient.is_none();
                slot.insert((pair, quotient.unwrap_or_default())).1
            }
        }
    };
    let quotients = model::numeric::column::of_short((0..a.len().max(b.len())).map(quotient), nulls.as_ref());
    (!has_declined).then_some(quotients)
}

fn divide_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    if let Some(quotients) = (call.ty == Numeric).then(|| divide_narrow(call, args)).flatten() {
        return Some(quotients);
    }
    let narrow = |value: &model::Numeric| {
        let (mantissa, scale) = value.short()?;
        Some((i64::try_from(mantissa).ok()?, scale))
    };
    by_pairs(call, args, |a, b| {
        let quotient = narrow(a).zip(narrow(b)).and_then(|(a, b)| numeric::divide_narrow(a, b));
        quotient.map_or_else(|| numeric::divide(a, b), Ok)
    })
}

/// A window gives all the rows of a partition the same sum and count, so recent quotients are remembered.
fn means(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    if let Some(means) = (call.ty == Numeric).then(|| divide_narrow(call, args)).flatten() {
        return Some(means);
    }
    let mut recent: [Option<[model::Numeric; 3]>; 64] = [const { None }; 64];
    by_pairs(call, args, |sum, count| {
        let bits = |value: &model::Numeric| value.short().map_or(0, |(mantissa, _)| mantissa as usize);
        match &mut recent[(bits(sum) ^ bits(count)) % 64] {
            Some([known_sum, known_count, mean]) if known_sum == sum && known_count == count => Ok(mean.clone()),
            slot => Ok(slot.insert([sum.clone(), count.clone(), numeric::divide(sum, count)?])[2].clone()),
        }
    })
}

fn negate_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    match call.ty.layout() {
        Layout::I64 => map(&args[0], |units: i64| (units.wrapping_neg(), false)),
        Layout::I128 => map(&args[0], |units: i128| (units.wrapping_neg(), false)),
        _ => None,
    }
}

fn abs_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    match call.ty.layout() {
        Layout::I64 => map(&args[0], |units: i64| (units.wrapping_abs(), false)),
        Layout::I128 => map(&args[0], |units: i128| (units.wrapping_abs(), false)),
        _ => None,
    }
}

/// For steps that no loop could vectorise. Each still gets a loop of its own, in which its values stay in registers.
pub(super) fn by_numerics(
    call: &Call,
    args: &[Datum],
    mut step: impl FnMut(&[View], usize) -> Result<model::Numeric>,
) -> Option<ArrayRef> {
    let views = call.views(args);
    let rows = args.iter().map(|arg| arg.array().len()).max()?;
    let nulls = either_null(&args[0], args.last()?);
    let mut results = Builder::new(call.ty, rows);
    for row in 0..rows {
        match nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            true => results.push_null().ok()?,
            false => results.push_numeric(&step(&views, row).ok()?).ok()?,
        }
    }
    Some(results.finish())
}

fn by_pairs(
    call: &Call,
    args: &[Datum],
    mut step: impl FnMut(&model::Numeric, &model::Numeric) -> Result<model::Numeric>,
) -> Option<ArrayRef> {
    by_numerics(call, args, |args, row| step(&args[0].numeric(row), &args[1].numeric(row)))
}

/// An argument, with the type that it is computed in.
type Operand = (Datum, Type);

fn operands(call: &Call, args: &[Datum]) -> [Operand; 2] {
    [0, 1].map(|position| (args[position].clone(), call.argument_types[position]))
}

/// Both arguments as narrow as their values allow, and their scales.
fn narrowed(call: &Call, args: &[Datum]) -> Option<([Operand; 2], [u8; 2])> {
    let a = cast::narrowed(&args[0], call.argument_types[0])?;
    let b = cast::narrowed(&args[1], call.argument_types[1])?;
    let scales = [fixed_scale_of(a.1)?, fixed_scale_of(b.1)?];
    Some(([a, b], scales))
}

fn converted((datum, ty): &Operand, to: Type) -> Option<Datum> {
    Some(datum.with_array(cast::convert_exact(datum, *ty, to)?))
}

fn widest(scale: u8) -> Type {
    Decimal { precision: Type::MAX_PRECISION, scale }
}

#[inline]
fn is_too_long(units: i128) -> bool {
    units.unsigned_abs() >= pow10(MAX_DIGITS) as u128
}

/// Adds, or subtracts if the sign is negative.
fn add(call: &Call, args: &[Datum], sign: i8) -> Option<ArrayRef> {
    if call.ty != Numeric {
        return add_decimals(&operands(call, args), call.ty, sign);
    }
    let as_decimals = narrowed(call, args).and_then(|(operands, [a, b])| {
        let ty = widest(a.max(b));
        cast::convert_exact(&Datum::rows(add_decimals(&operands, ty, sign)?), ty, Numeric)
    });
    as_decimals.or_else(|| match sign > 0 {
        true => by_pairs(call, args, numeric::add),
        false => by_pairs(call, args, numeric::subtract),
    })
}

fn add_decimals([a, b]: &[Operand; 2], ty: Type, sign: i8) -> Option<ArrayRef> {
    let has_its_scale = |operand: &Operand| fixed_scale_of(operand.1) == fixed_scale_of(ty);
    if ty.layout() == Layout::I128 && has_its_scale(a) && has_its_scale(b) {
        let args = &[a.0.clone(), b.0.clone()];
        let quick = match (a.1.layout(), b.1.layout()) {
            (Layout::I128, Layout::I128) => add_modest::<i128, i128>(args, sign),
            (Layout::I128, Layout::I64) => add_modest::<i128, i64>(args, sign),
            (Layout::I64, Layout::I128) => add_modest::<i64, i128>(args, sign),
            (Layout::I64, Layout::I64) => add_modest::<i64, i64>(args, sign),
            _ => None,
        };
        if quick.is_some() {
            return quick;
        }
    }
    let a = converted(a, ty)?;
    let b = converted(b, ty)?;
    match ty.layout() {
        Layout::I64 if sign > 0 => zip(&a, &b, |a: i64, b| (a.wrapping_add(b), false)),
        Layout::I64 => zip(&a, &b, |a: i64, b| (a.wrapping_sub(b), false)),
        _ => add_modest::<i128, i128>(&[a.clone(), b.clone()], sign).or_else(|| {
            zip(&a, &b, |a: i128, b: i128| {
                let sum = a.saturating_add(if sign > 0 { b } else { b.wrapping_neg() });
                (sum, is_too_long(sum))
            })
        }),
    }
}

/// Adds decimals of one scale without widening either first, and declines if a sum is anywhere near 38 digits. The top half
/// shows that. Two numbers of 38 digits that wrap around are still further from zero than that.
fn add_modest<A: Native + Into<i128>, B: Native + Into<i128>>(args: &[Datum], sign: i8) -> Option<ArrayRef> {
    let flagged = |sum: i128| (sum, ((sum >> 64) as u64).wrapping_add(1 << 60) >> 61 != 0);
    match sign > 0 {
        true => zip(&args[0], &args[1], |a: A, b: B| flagged(a.into().wrapping_add(b.into()))),
        false => zip(&args[0], &args[1], |a: A, b: B| flagged(a.into().wrapping_sub(b.into()))),
    }
}

fn multiply(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    match call.ty.layout() {
        Layout::I64 => zip(&args[0], &args[1], |a: i64, b| (a.wrapping_mul(b), false)),
        Layout::I128 => multiply_wide(&operands(call, args)),
        _ => {
            let is_short = |(_, [a, b]): &(_, [u8; 2])| u32::from(a + b) <= MAX_DIGITS;
            let as_decimals = narrowed(call, args).filter(is_short).and_then(|(operands, [a, b])| {
                let [(left, left_type), (right, right_type)] = &operands;
                if [left_type.layout(), right_type.layout()] == [Layout::I64; 2]
                    && let Some(units) = zip(left, right, i64::overflowing_mul)
                {
                    let units = Datum::rows(units);
                    return Some(model::numeric::column::of_units(values::<i64>(&units), a + b, units.array().nulls()));
                }
                cast::convert_exact(&Datum::rows(multiply_wide(&operands)?), widest(a + b), Numeric)
            });
            as_decimals.or_else(|| by_pairs(call, args, numeric::multiply))
        }
    }
}

/// The product's units, in 128 bits. Declines if one has over 38 digits.
fn multiply_wide([(a, a_type), (b, b_type)]: &[Operand; 2]) -> Option<ArrayRef> {
    fn multiply<A: Native + Into<i128>, B: Native + Into<i128>>(a: &Datum, b: &Datum) -> Option<ArrayRef> {
        let narrow = |a: A, b: B| {
            let (a, b): (i128, i128) = (a.into(), b.into());
            let low = |value: i128| i128::from(value as i64);
            (low(a) * low(b), (low(a) != a) | (low(b) != b))
        };
        let wide = |a: A, b: B| product(a.into(), b.into()).map_or((0, true), |product| (product, false));
        zip(a, b, narrow).or_else(|| zip(a, b, wide))
    }
    match (a_type.layout(), b_type.layout()) {
        (Layout::I64, Layout::I64) => multiply::<i64, i64>(a, b),
        (Layout::I128, Layout::I64) => multiply::<i128, i64>(a, b),
        (Layout::I64, Layout::I128) => multiply::<i128, i64>(b, a),
        (Layout::I128, Layout::I128) => multiply::<i128, i128>(a, b),
        _ => None,
    }
}
