//! Turns a bound on the difference of two sides' values, as in `abs(a - b) <= x`, into a limit on one of them.
//!
//! `a - b <= x` does not quite say `a <= b + x`. Floats round, so their limit is widened. A NaN is greater than any
//! number, so a lower end that is NaN limits nothing. And a day that is added to a time need not be 24 hours, as it is
//! in a difference.

use expr::{Coercion, CompareOp, Expr, Meaning, Operator, is_lossless_cast};
use model::{Interval, Type, Value};

use super::{Limit, Side, Sides};

/// Well over the relative rounding error of a few operations on a `real`, and on a `double precision`.
const REAL_SLACK: f64 = 1e-6;
const DOUBLE_SLACK: f64 = 1e-14;
/// Well over the error of a number of seconds that becomes an interval.
const SLACK_MICROS: i64 = 10_000;

/// `minuend - subtrahend`, which is compared with `bound`.
struct Difference {
    minuend: Expr,
    subtrahend: Expr,
    bound: Expr,
    is_absolute: bool,
    /// Whether the bound was a number of seconds, and has been rounded to an interval.
    is_rounded: bool,
    ty: Type,
}

impl Sides<'_> {
    /// The limits that follow from `lower <= upper`, if one of those is a difference between the sides.
    pub(super) fn limits_of_difference(self, lower: &Expr, upper: &Expr) -> Vec<Limit> {
        let (difference, is_at_most) = match (self.are_both_in(lower), self.are_both_in(upper)) {
            (true, false) => (Difference::of(lower, upper.clone()), true),
            (false, true) => (Difference::of(upper, lower.clone()).filter(|it| !it.is_absolute), false),
            _ => return Vec::new(),
        };
        let Some(difference) = difference.filter(|it| self.are_opposite(&it.minuend, &it.subtrahend)) else {
            return Vec::new();
        };
        let Difference { minuend, subtrahend, bound, is_absolute, .. } = &difference;
        let limit = |(a, b): (&Expr, &Expr)| {
            let ends = match self.of(b) == self.of(bound).or(Some(Side::Build)) {
                true => (a.clone(), difference.moved(b, "+", is_at_most)?),
                false => (difference.moved(a, "-", !is_at_most)?, b.clone()),
            };
            let mut limit = if is_at_most { Limit::between(ends.0, ends.1) } else { Limit::between(ends.1, ends.0) }?;
            let lower = &limit.lower.value;
            if matches!(lower.ty(), Type::Float4 | Type::Float8) {
                let nan = Expr::Literal(Value::Text("NaN".into()), Type::Unknown);
                limit.lower.unless.push(expr::compare(CompareOp::Eq, lower.clone(), nan).ok()?);
            }
            Some(limit)
        };
        let orders = [(minuend, subtrahend), (subtrahend, minuend)];
        orders.into_iter().take(1 + usize::from(*is_absolute)).filter_map(limit).collect()
    }
}

impl Difference {
    fn of(expr: &Expr, bound: Expr) -> Option<Difference> {
        let (function, args) = match expr {
            Expr::Cast { input, to, .. } if is_lossless_cast(input.ty(), *to) => return Self::of(input, bound),
            Expr::Call { function, args, .. } => (function, &args[..]),
            _ => return None,
        };
        match (function.operator(), args) {
            (Some(Operator::Abs), [inner]) => Some(Difference { is_absolute: true, ..Self::of(inner, bound)? }),
            (_, [Expr::Literal(Value::Text(unit), _), inner])
                if function.meaning() == Some(Meaning::DurationField)
                    && unit.eq_ignore_ascii_case("epoch")
                    && inner.ty() == Type::Interval =>
            {
                let bound = apply("*", micros(1_000_000), cast(bound, Type::Float8)?)?;
                let difference = Self::of(inner, bound).filter(|it| it.minuend.ty() != Type::Interval)?;
                Some(Difference { is_rounded: true, ..difference })
            }
            // Seconds are often made minutes or hours. Only an interval's limit has slack for the division's rounding.
            (Some(Operator::Divide), [inner, divisor @ Expr::Literal(..)])
                if !expr.ty().is_integer() && is_small_count(divisor) =>
            {
                let bound = apply("*", cast(bound, Type::Float8)?, cast(divisor.clone(), Type::Float8)?)?;
                Self::of(inner, bound).filter(|it| it.is_rounded)
            }
            (Some(Operator::Minus), [a, b]) => {
                let is_number = |it: &Expr| it.ty().is_exact_number() || matches!(it.ty(), Type::Float4 | Type::Float8);
                let operand = |it: &Expr| match it.ty() {
                    // A time of day would wrap round, and a small integer overflow.
                    Type::Time => cast(it.clone(), Type::Interval),
                    Type::Int2 | Type::Int4 => cast(it.clone(), Type::Int8),
                    _ => Some(it.clone()),
                };
                let is_linear = is_number(a) && is_number(b) || a.ty() == b.ty() && a.ty().layout().width().is_some();
                let (minuend, subtrahend) = operand(a).zip(operand(b)).filter(|_| is_linear)?;
                Some(Difference { minuend, subtrahend, bound, is_absolute: false, is_rounded: false, ty: expr.ty() })
            }
            _ => None,
        }
    }

    /// `value + bound` or `value - bound`, with any error upwards if it `is_upper`, and downwards if not.
    fn moved(&self, value: &Expr, operator: &str, is_upper: bool) -> Option<Expr> {
        let outwards = if is_upper { "+" } else { "-" };
        let mut value = value.clone();
        let mut bound = self.bound.clone();
        if matches!(bound.ty(), Type::Float4 | Type::Float8) {
            (value, bound) = (cast(value, Type::Float8)?, cast(bound, Type::Float8)?);
            let size = |it: &Expr| expr::call("abs", vec![it.clone()]).ok();
            let slack = if self.ty == Type::Float4 { REAL_SLACK } else { DOUBLE_SLACK };
            let slack = apply(
                "*",
                apply("+", size(&value)?, size(&bound)?)?,
                Expr::Literal(Value::Float(slack), Type::Float8),
            )?;
            return apply(outwards, apply(operator, value, bound)?, slack);
        }
        if bound.ty() == Type::Interval {
            bound = expr::call("(in_microseconds)", vec![bound]).ok()?;
        }
        let moved = apply(operator, value, bound)?;
        if self.is_rounded { apply(outwards, moved, micros(SLACK_MICROS)) } else { Some(moved) }
    }
}

/// Whether a constant is at least 1, and no more than the seconds in a week.
fn is_small_count(constant: &Expr) -> bool {
    let value = cast(constant.clone(), Type::Float8).and_then(|it| it.tried_value());
    matches!(value, Some(Value::Float(1.0..=604_800.0)))
}

fn micros(micros: i64) -> Expr {
    Expr::Literal(Value::Interval(Interval { months: 0, days: 0, micros }), Type::Interval)
}

fn cast(value: Expr, ty: Type) -> Option<Expr> {
    expr::coerce(value, ty, Coercion::Explicit).ok()
}

fn apply(operator: &str, a: Expr, b: Expr) -> Option<Expr> {
    expr::call(operator, vec![a, b]).ok()
}
