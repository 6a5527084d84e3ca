//! Adds up `CASE WHEN paid THEN amount ELSE 0 END` and `coalesce(amount, 0)` without their zeros.
//!
//! Such a term shows `12.50` in one row and `0` in the next, so it needs the slow numerics that each carry their scale.
//! The amounts alone have one scale. All that the zeros do to the sum is to make it `0` where it would have been NULL.

use expr::{CompareOp, Expr};
use model::{Result, Type, Value};

use super::aggregate::Request;

impl Request<'_, '_> {
    /// The sum of a term, if it is of that kind.
    pub(super) fn sum_without_zeros(&mut self, term: &Expr) -> Result<Option<Expr>> {
        if term.ty() != Type::Numeric || self.distinct || term.is_volatile() {
            return Ok(None);
        }
        let (condition, amount, zero) = match term {
            Expr::Coalesce(args) if let [amount, zero] = &args[..] => (None, amount.clone(), zero),
            Expr::Case { branches, otherwise } => match &branches[..] {
                [(when, then)] => (Some(when.clone()), then.clone(), &**otherwise),
                _ => {
                    let any = Expr::Or(branches.iter().map(|(when, _)| when.clone()).collect());
                    let amount = Expr::Case { branches: branches.clone(), otherwise: Box::new(Expr::null(term.ty())) };
                    (Some(any), amount, &**otherwise)
                }
            },
            _ => return Ok(None),
        };
        let amount = expr::fixed_scale(amount);
        let is_zero =
            matches!(expr::fixed_scale(zero.clone()), Expr::Literal(Value::Int(0), Type::Decimal { scale: 0, .. }));
        if !is_zero || !matches!(amount.ty(), Type::Decimal { .. }) {
            return Ok(None);
        }
        self.binder.copy_of(term)?;
        let (rows, mut rows_with_amounts) = (self.count(Vec::new()), Expr::bigint(0));
        if let Some(condition) = condition {
            self.filter = Some(Expr::all(self.filter.take().into_iter().chain([condition]).collect()));
            rows_with_amounts = self.count(Vec::new());
        }
        let any_zero = expr::compare(CompareOp::Gt, rows, rows_with_amounts)?;
        let otherwise = Box::new(Expr::null(Type::Numeric));
        let sum = expr::coerce(self.sum(amount), Type::Numeric, expr::Coercion::Implicit)?;
        Ok(Some(Expr::Coalesce(vec![sum, Expr::Case { branches: vec![(any_zero, zero.clone())], otherwise }])))
    }
}
