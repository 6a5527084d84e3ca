//! Variance, covariance, correlation and regression, from sums that can be added up on every segment.
//!
//! All rest on the co-moment `n·Σxy − Σx·Σy`. For integers and decimals it is computed exactly. For floats that
//! subtraction would cancel digits, and it comes from their [`expr::Moments`] instead. The variance of numbers whose
//! squares could outgrow 38 digits comes from their [`expr::PowerSums`].

use expr::{AggregateFunction, Coercion, CompareOp, Expr};
use model::{Result, Type, Value};

use super::aggregate::Request;
use super::{is_null, not};
use crate::refusal::refuse;

pub(super) const OF_ONE: [&str; 6] = ["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"];
pub(super) const OF_TWO: [&str; 12] = [
    "corr",
    "covar_pop",
    "covar_samp",
    "regr_avgx",
    "regr_avgy",
    "regr_count",
    "regr_intercept",
    "regr_r2",
    "regr_slope",
    "regr_sxx",
    "regr_sxy",
    "regr_syy",
];

/// An integer as a decimal just wide enough, so that its products and quotients are numeric.
pub(super) fn as_decimal(value: Expr) -> Result<Expr> {
    let precision = match value.ty() {
        Type::Int2 => 5,
        Type::Int4 => 10,
        Type::Int8 => 19,
        _ => return Ok(value),
    };
    expr::coerce(value, Type::Decimal { precision, scale: 0 }, Coercion::Explicit)
}

/// The same exact number, for arithmetic that must not end at 38 digits. Typing would see through a cast to `numeric`.
pub(super) fn unconstrained(value: Expr) -> Result<Expr> {
    let zero = expr::call("trim_scale", vec![as_decimal(Expr::bigint(0))?])?;
    apply("+", &value, &zero)
}

fn float(value: Expr) -> Result<Expr> {
    expr::coerce(value, Type::Float8, Coercion::Implicit)
}

pub(super) fn apply(operator: &str, left: &Expr, right: &Expr) -> Result<Expr> {
    expr::call(operator, vec![left.clone(), right.clone()])
}

/// `value` where `condition` holds, and otherwise NULL.
fn only_if(condition: Expr, value: Expr) -> Expr {
    let otherwise = Box::new(Expr::null(value.ty()));
    Expr::Case { branches: vec![(condition, value)], otherwise }
}

fn exceeds(value: &Expr, bound: i64) -> Result<Expr> {
    expr::compare(CompareOp::Gt, value.clone(), Expr::bigint(bound))
}

impl Request<'_, '_> {
    /// The co-moment of two of `pair`, which are both exact or both floats. `ys` is how many of the two are its second.
    fn co_moment(&mut self, count: &Expr, pair: [&Expr; 2], ys: usize) -> Result<Expr> {
        if !pair[0].ty().is_exact_number() {
            let moments = self.moments(float(pair[0].clone())?, float(pair[1].clone())?)?;
            return apply("(co_moment)", &moments, &Expr::Literal(Value::Int(ys as i128), Type::Int4));
        }
        let a = as_decimal(pair[ys / 2].clone())?;
        let b = as_decimal(pair[ys.min(1)].clone())?;
        let products = unconstrained(self.sum(apply("*", &a, &b)?))?;
        let sum_a = unconstrained(self.sum(a))?;
        let sum_b = self.sum(b);
        apply("-", &apply("*", count, &products)?, &apply("*", &sum_a, &sum_b)?)
    }

    /// Variance or standard deviation: numeric for exact values, as in PostgreSQL.
    pub fn spread(&mut self, name: &str, value: Expr) -> Result<Expr> {
        refuse(self.distinct, &format!("{name} with DISTINCT"))?;
        let is_narrow = matches!(value.ty(), Type::Int2 | Type::Int4 | Type::Decimal { precision: ..=9, .. });
        if value.ty().is_exact_number() && !is_narrow {
            let terms = expr::call("(power_sums)", vec![as_decimal(value)?])?;
            let sums = self.add(AggregateFunction::PowerSums, vec![terms], Vec::new(), Type::Bytea);
            let flag = |is_set| if is_set { Expr::TRUE } else { Expr::FALSE };
            return expr::call("(spread)", vec![sums, flag(!name.ends_with("_pop")), flag(name.starts_with("stddev"))]);
        }
        let value = self.binder.evaluated_once(value);
        self.binder.copy_of(&value)?;
        let is_exact = value.ty().is_exact_number();
        let value = if is_exact { value } else { float(value)? };
        let count = self.count(vec![value.clone()]);
        let lost_freedom = i64::from(!name.ends_with("_pop"));
        let divisor = apply("*", &as_decimal(count.clone())?, &apply("-", &count, &Expr::bigint(lost_freedom))?)?;
        let moment = self.co_moment(&count, [&value, &value], 0)?;
        let mut result = apply("/", &moment, &divisor)?;
        if name.starts_with("stddev") {
            result = expr::call(if is_exact { "stddev_of_variance" } else { "sqrt" }, vec![result])?;
        }
        if is_exact {
            // No spread at all is 0, without a quotient's places.
            let zero = expr::coerce(Expr::bigint(0), result.ty(), Coercion::Implicit)?;
            result = Expr::Case { branches: vec![(exceeds(&moment, 0)?, result)], otherwise: Box::new(zero) };
        }
        Ok(only_if(exceeds(&count, lost_freedom)?, result))
    }

    /// The functions of pairs, which count only rows that have both values, and give floats.
    pub fn regression(&mut self, name: &str, y: Expr, x: Expr) -> Result<Expr> {
        refuse(self.distinct, &format!("{name} with DISTINCT"))?;
        let is_narrow =
            |value: &Expr| matches!(value.ty(), Type::Int2 | Type::Int4 | Type::Decimal { precision: ..=12, .. });
        let is_exact = is_narrow(&x) && is_narrow(&y);
        let mut prepare = |value: Expr| {
            let value = self.binder.copy_of(&if is_exact { value } else { float(value)? })?;
            Ok::<_, model::SqlError>(self.binder.evaluated_once(value))
        };
        let y = prepare(y)?;
        let x = prepare(x)?;
        let known = [&y, &x].map(|value| not(is_null(value.clone())));
        self.filter = Some(Expr::all(self.filter.take().into_iter().chain(known).collect()));

        let count = self.count(Vec::new());
        let n = float(count.clone())?;
        let mean = |request: &mut Self, value: &Expr| apply("/", &float(request.unbounded_sum(value.clone())?)?, &n);
        let moment = |request: &mut Self, ys: usize| float(request.co_moment(&count, [&x, &y], ys)?);
        let of_xx = 0;
        let of_xy = 1;
        let of_yy = 2;
        let slope = |request: &mut Self| {
            let xx = moment(request, of_xx)?;
            Ok::<_, model::SqlError>(only_if(exceeds(&xx, 0)?, apply("/", &moment(request, of_xy)?, &xx)?))
        };
        match name {
            "regr_count" => Ok(count.clone()),
            "regr_avgx" => mean(self, &x),
            "regr_avgy" => mean(self, &y),
            "regr_sxx" => apply("/", &moment(self, of_xx)?, &n),
            "regr_syy" => apply("/", &moment(self, of_yy)?, &n),
            "regr_sxy" => apply("/", &moment(self, of_xy)?, &n),
            "covar_pop" => apply("/", &moment(self, of_xy)?, &apply("*", &n, &n)?),
            "covar_samp" => {
                let divisor = apply("*", &n, &apply("-", &n, &Expr::bigint(1))?)?;
                Ok(only_if(exceeds(&count, 1)?, apply("/", &moment(self, of_xy)?, &divisor)?))
            }
            "regr_slope" => slope(self),
            "regr_intercept" => apply("-", &mean(self, &y)?, &apply("*", &slope(self)?, &mean(self, &x)?)?),
            _ => {
                let xx = moment(self, of_xx)?;
                let yy = moment(self, of_yy)?;
                let xy = moment(self, of_xy)?;
                let both = apply("*", &xx, &yy)?;
                if name == "corr" {
                    return Ok(only_if(exceeds(&both, 0)?, apply("/", &xy, &expr::call("sqrt", vec![both.clone()])?)?));
                }
                let explained = only_if(exceeds(&yy, 0)?, apply("/", &apply("*", &xy, &xy)?, &both)?);
                let one = Expr::Literal(Value::Float(1.0), Type::Float8);
                Ok(only_if(exceeds(&xx, 0)?, Expr::Coalesce(vec![explained, one])))
            }
        }
    }
}
