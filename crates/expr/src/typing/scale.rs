//! Finds the `Decimal` in a `Numeric`.
//!
//! `coalesce(amount, 0)` shows `12.50` in one row and `0` in the next, so it is a `Numeric`. But in a comparison, or
//! added to another amount, nobody can see that, and it may as well be the much quicker `Decimal`.

use model::{Numeric, Result, Type, Value};

use super::{Coercion, coerce};
use crate::numeric::{MAX_DIGITS, QUOTIENT_DIGITS, digit_count, digits::parse};
use crate::type_properties::digits;
use crate::{Expr, Meaning};

/// A float that a client has spelled out has no more places than these, and nor has an ordinary quotient.
const MAX_LITERAL_PLACES: u8 = 20;

/// A number as SQL spells it: `integer`, `bigint` or a `Decimal` just wide enough, unless it is longer than a quotient.
pub fn number_literal(text: &str) -> Result<Expr> {
    if let Ok(value) = text.parse::<i64>() {
        return Ok(Expr::Literal(
            Value::Int(value.into()),
            if i32::try_from(value).is_ok() { Type::Int4 } else { Type::Int8 },
        ));
    }
    let value = parse(text, None)?;
    Ok(as_decimal_literal(&value, MAX_LITERAL_PLACES).unwrap_or(Expr::Literal(Value::Numeric(value), Type::Numeric)))
}

/// A `Decimal` with more than `max_places` would leave too few digits before the point of what is computed from it.
fn as_decimal_literal(value: &Numeric, max_places: u8) -> Option<Expr> {
    let (mantissa, scale) = value.short().filter(|_| !value.is_approximate)?;
    (scale <= max_places).then(|| decimal_literal(mantissa, scale))
}

fn decimal_literal(mantissa: i128, scale: u8) -> Expr {
    let precision = (digit_count(mantissa) as u8).max(scale).max(1);
    Expr::Literal(Value::Int(mantissa), Type::Decimal { precision, scale })
}

pub(super) fn decimal(whole: u8, scale: u8) -> Option<Type> {
    (u32::from(whole + scale) <= MAX_DIGITS).then_some(Type::Decimal { precision: (whole + scale).max(1), scale })
}

/// The narrowest `Decimal` that holds the values of all these types.
pub(super) fn covering(types: impl IntoIterator<Item = Type>) -> Option<Type> {
    let widen = |(whole, scale): (u8, u8), ty| digits(ty).map(|digits| (whole.max(digits.0), scale.max(digits.1)));
    let (whole, scale) = types.into_iter().try_fold((0, 0), widen)?;
    decimal(whole, scale)
}

/// An expression with the same values, whose scale is the most that the original ever shows.
struct Fixed {
    expr: Expr,
    min_scale: u8,
}

impl Fixed {
    fn scale(&self) -> u8 {
        digits(self.expr.ty()).map_or(0, |(_, scale)| scale)
    }

    fn of(expr: &Expr) -> Option<Fixed> {
        let constant = |expr: Expr| Some(Fixed { min_scale: digits(expr.ty())?.1, expr });
        match expr {
            _ if expr.ty() != Type::Numeric => constant(as_decimal(expr.clone())),
            Expr::Literal(Value::Numeric(value), _) => constant(as_decimal_literal(value, QUOTIENT_DIGITS as u8 - 1)?),
            Expr::Cast { input, .. } if input.ty().is_exact_number() => Fixed::of(input),
            Expr::Coalesce(args) => Fixed::of_choice(args.iter(), Expr::Coalesce),
            Expr::Case { branches, otherwise } => {
                Fixed::of_choice(branches.iter().map(|(_, then)| then).chain([&**otherwise]), |mut results| {
                    let otherwise = Box::new(results.pop().expect("there is an ELSE"));
                    Expr::Case {
                        branches: branches.iter().map(|(when, _)| when.clone()).zip(results).collect(),
                        otherwise,
                    }
                })
            }
            Expr::Call { function, args, .. }
                if matches!(function.meaning(), Some(Meaning::Greatest | Meaning::Least)) =>
            {
                Fixed::of_choice(args.iter(), |args| Expr::Call { function: function.clone(), ty: args[0].ty(), args })
            }
            Expr::Call { function, args, .. }
                if let Some(meaning @ (Meaning::NumericSum | Meaning::NumericProduct | Meaning::NumericWithSign)) =
                    expr.meaning() =>
            {
                let args = args.iter().map(Fixed::of).collect::<Option<Vec<_>>>()?;
                let scales = args.iter().map(|arg| arg.min_scale);
                let min_scale = if meaning == Meaning::NumericProduct { scales.sum() } else { scales.max()? };
                let expr = function.call(args.into_iter().map(|arg| arg.expr).collect()).ok()?;
                (expr.ty() != Type::Numeric).then_some(Fixed { expr, min_scale })
            }
            _ => None,
        }
    }

    fn of_choice<'a>(
        results: impl Iterator<Item = &'a Expr>,
        rebuild: impl FnOnce(Vec<Expr>) -> Expr,
    ) -> Option<Fixed> {
        let fixed_or_null = |result: &Expr| match result {
            Expr::Literal(Value::Null, _) => Some(None),
            _ => Fixed::of(result).map(Some),
        };
        let results = results.map(fixed_or_null).collect::<Option<Vec<_>>>()?;
        let min_scale = results.iter().flatten().map(|result| result.min_scale).min()?;
        let ty = covering(results.iter().flatten().map(|result| result.expr.ty()))?;
        let widen =
            |result: Option<Fixed>| coerce(result.map_or(Expr::null(ty), |fixed| fixed.expr), ty, Coercion::Implicit);
        Some(Fixed { expr: rebuild(results.into_iter().map(widen).collect::<Result<_>>().ok()?), min_scale })
    }
}

/// Turns an integer into the narrowest `Decimal` that is sure to hold it, and leaves anything else alone.
pub(super) fn as_decimal(expr: Expr) -> Expr {
    match expr {
        Expr::Literal(Value::Int(mantissa), ty) if ty.is_integer() => decimal_literal(mantissa, 0),
        _ => match covering([expr.ty()]).filter(|_| expr.ty().is_integer()) {
            Some(to) => Expr::Cast { input: Box::new(expr), to, explicit: false },
            None => expr,
        },
    }
}

fn fixed_if(expr: Expr, is_unnoticed: impl FnOnce(&Fixed) -> bool) -> Expr {
    let fixed = if expr.ty() == Type::Numeric { Fixed::of(&expr) } else { None };
    fixed.filter(is_unnoticed).map_or(expr, |fixed| fixed.expr)
}

/// Turns a `Numeric` into a `Decimal` if all its rows have one scale, as those of `count::numeric` do.
pub fn fixed_scale(expr: Expr) -> Expr {
    fixed_if(expr, |fixed| fixed.min_scale == fixed.scale())
}

/// The same values, for a place where their scale cannot be seen.
pub(super) fn unseen(expr: Expr) -> Expr {
    fixed_if(expr, |_| true)
}

/// A term of a sum, whose scale is hidden if the other term's is no less.
pub(super) fn beside(term: Expr, other: Type) -> Expr {
    fixed_if(term, |fixed| digits(other).is_some_and(|(_, scale)| fixed.scale() <= scale))
}
