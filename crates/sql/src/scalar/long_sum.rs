//! Sums and averages of numerics that may fill all 38 digits, as a product of quotients does.
//!
//! The sum of such terms is too long to hold. The executor rounds it, and rounds each segment's part of it first, so it
//! depends on where the rows lie, and the average of equal values is not that value. So the terms' *tails*, their places
//! beyond the 12th, are added up too. That sum is short enough to be exact. And the rounded sum keeps 16 places, so it
//! tells exactly what the terms' first 12 places come to.
//!
//! This serves only until the cluster version lets a numeric have more than 38 digits.
//!
//! Invariant: a result depends on nothing but the exact sum and the count.

use expr::{CompareOp, Expr};
use model::{Result, Type, Value};

use super::aggregate::Request;
use super::statistics::apply;

const HEAD_PLACES: u8 = 12;
/// A sum that is rounded keeps at least so many.
const ROUNDED_PLACES: u8 = 16;

pub(super) struct LongSum {
    /// As the executor gives it.
    rounded: Expr,
    /// The exact sum is `heads + tails`.
    heads: Expr,
    tails: Expr,
}

impl Request<'_, '_> {
    /// Distinct terms may have equal tails, so their sum is left as the executor gives it.
    pub fn could_round_sum(&self, term: &Expr) -> bool {
        !expr::numeric::may_be_long() && !self.distinct && !expr::has_few_places(term)
    }

    pub fn long_sum(&mut self, term: Expr) -> Result<LongSum> {
        let tail = expr::call("%", vec![self.binder.copy_of(&term)?, last_head_place(1)])?;
        let rounded = self.sum(term);
        LongSum::new(rounded, self.sum(tail))
    }
}

/// Makes `sum(x) / count(*)` and its like divide the exact sum, as an average does. Leaves any other quotient alone.
pub(super) fn divide_exactly(quotient: Expr) -> Result<Expr> {
    let is_count =
        |divisor: &Expr| matches!(divisor.ty(), Type::Decimal { precision: ..=19, scale: 0 }) && !divisor.is_volatile();
    if let Expr::Call { args, .. } = &quotient
        && let [dividend, divisor] = &args[..]
        && let Some(sum) = LongSum::of_total(dividend)
        && let divisor = expr::fixed_scale(divisor.clone())
        && is_count(&divisor)
    {
        return sum.quotient("/", &divisor);
    }
    Ok(quotient)
}

impl LongSum {
    fn new(rounded: Expr, tails: Expr) -> Result<LongSum> {
        let heads = apply("round", &apply("-", &rounded, &tails)?, &integer(HEAD_PLACES))?;
        Ok(LongSum { rounded, heads, tails })
    }

    /// The inverse of [`LongSum::total`].
    fn of_total(total: &Expr) -> Option<LongSum> {
        let Expr::Case { branches, otherwise } = total else { return None };
        let ([(_, rounded @ Expr::Column(_))], Expr::Call { args, .. }) = (&branches[..], &**otherwise) else {
            return None;
        };
        let [_, tails @ Expr::Column(_)] = &args[..] else { return None };
        let sum = LongSum::new(rounded.clone(), tails.clone()).ok()?;
        (sum.total().ok()? == *total).then_some(sum)
    }

    /// The exact sum, rounded once if it is too long.
    pub fn total(&self) -> Result<Expr> {
        let branches = vec![(self.is_short()?, self.rounded.clone())];
        Ok(Expr::Case { branches, otherwise: Box::new(self.long_total()?) })
    }

    pub fn mean(&self, count: &Expr) -> Result<Expr> {
        self.quotient(expr::MEAN, count)
    }

    /// `divide` names the function that divides.
    fn quotient(&self, divide: &str, count: &Expr) -> Result<Expr> {
        let total = self.long_total()?;
        let is_whole = expr::compare(CompareOp::Eq, scale(&total)?, scale(&self.tails)?)?;
        let branches =
            vec![(self.is_short()?, apply(divide, &self.rounded, count)?), (is_whole, apply(divide, &total, count)?)];
        Ok(Expr::Case { branches, otherwise: Box::new(self.long_quotient(divide, count)?) })
    }

    fn is_short(&self) -> Result<Expr> {
        expr::compare(CompareOp::Lt, scale(&self.rounded)?, integer(ROUNDED_PLACES))
    }

    fn long_total(&self) -> Result<Expr> {
        apply("+", &self.heads, &self.tails)
    }

    /// Divides in two steps, as one does by hand. The first stops a little short, so that what is left has the sum's
    /// sign, and is not so small as to underflow.
    fn long_quotient(&self, divide: &str, count: &Expr) -> Result<Expr> {
        let shortfall = apply("*", &expr::call("sign", vec![self.rounded.clone()])?, &last_head_place(10))?;
        let estimate = apply("trunc", &apply(divide, &self.heads, count)?, &integer(HEAD_PLACES))?;
        let first = apply("-", &estimate, &shortfall)?;
        let left = apply("+", &apply("-", &self.heads, &apply("*", &first, count)?)?, &self.tails)?;
        let second = apply("round", &apply(divide, &left, count)?, &scale(&self.tails)?)?;
        apply("+", &first, &expr::call("(approximate)", vec![second])?)
    }
}

/// So many units of the last place of a head.
fn last_head_place(units: i128) -> Expr {
    Expr::Literal(Value::Int(units), Type::Decimal { precision: HEAD_PLACES, scale: HEAD_PLACES })
}

fn integer(value: u8) -> Expr {
    Expr::Literal(Value::Int(value.into()), Type::Int4)
}

fn scale(value: &Expr) -> Result<Expr> {
    expr::call("scale", vec![value.clone()])
}
