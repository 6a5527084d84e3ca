//! Adds up `CASE WHEN paid THEN amount ELSE 0 END` and `coalesce(amount, 0)` without their zeros.
//!
//! Such a term shows `12.50` in one row and `0` in the next, so it needs the slow numerics that each carry their scale.
//! The amounts alone have one scale. All that the zeros do to the sum is to make it `0` where it would have been NULL.

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, Meaning};
use model::{Rule, Rules, Type, Value};
use plan::Columns;
use plan::logical::Logical;

use super::map_inputs;
use crate::scalar::ColumnSet;

pub fn without_zeros(node: Logical, columns: &mut Columns, rules: &Rules) -> Logical {
    let mut averaged = ColumnSet::new();
    let mut note = |part: &Expr| {
        averaged.extend((part.meaning() == Some(Meaning::Average)).then(|| part.columns()).into_iter().flatten())
    };
    node.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
    rewrite(node, &averaged, columns, rules)
}

/// The sums that are `averaged` must not overflow, as one of a single scale can.
fn rewrite(node: Logical, averaged: &ColumnSet, columns: &mut Columns, rules: &Rules) -> Logical {
    let mut node = map_inputs(node, |input| rewrite(input, averaged, columns, rules));
    let (Logical::Aggregate { aggregates, .. } | Logical::GroupingSets { aggregates, .. }) = &mut node else {
        return node;
    };
    let mut sums = Vec::new();
    aggregates.retain(|(result, aggregate)| match Term::of(aggregate) {
        Some(term) if rules.try_fire(Rule::SumWithoutZeros) => {
            let term = if averaged.contains(&result.id) { term.unbounded() } else { term };
            sums.push((*result, aggregate.filter.clone(), term));
            false
        }
        _ => true,
    });
    let mut grouping = Grouping { aggregates, columns };
    let results = sums.into_iter().map(|(result, filter, term)| (result, grouping.sum(term, filter))).collect();
    node.extend(results)
}

/// A term that is `amount` where the condition holds, and otherwise zero. Without a condition, NULL amounts are zero.
struct Term {
    condition: Option<Expr>,
    amount: Expr,
    zero: Expr,
    /// The type of the amounts' sum.
    sum_type: Type,
}

impl Term {
    /// The same term, with a sum that cannot overflow.
    fn unbounded(self) -> Term {
        match self.amount.ty() {
            Type::Decimal { precision, .. } if precision > expr::MAX_SAFE_TERM_DIGITS => {
                Term { amount: as_numeric(self.amount), sum_type: Type::Numeric, ..self }
            }
            _ => self,
        }
    }

    fn of(sum: &Aggregate) -> Option<Term> {
        let (AggregateFunction::Sum, [term]) = (sum.function, sum.args.as_slice()) else { return None };
        if term.ty() != Type::Numeric || sum.distinct || sum.exprs().any(Expr::is_volatile) {
            return None;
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
            _ => return None,
        };
        let amount = expr::fixed_scale(amount);
        let Type::Decimal { scale, .. } = amount.ty() else { return None };
        let sum_type = Type::Decimal { precision: Type::MAX_PRECISION, scale };
        let is_zero =
            matches!(expr::fixed_scale(zero.clone()), Expr::Literal(Value::Int(0), Type::Decimal { scale: 0, .. }));
        is_zero.then(|| Term { condition, amount, zero: zero.clone(), sum_type })
    }
}

fn as_numeric(value: Expr) -> Expr {
    if value.ty() == Type::Numeric {
        value
    } else {
        Expr::Cast { input: Box::new(value), to: Type::Numeric, explicit: false }
    }
}

/// The aggregates of one node, while more are being added.
pub(super) struct Grouping<'a> {
    pub aggregates: &'a mut Vec<(Column, Aggregate)>,
    pub columns: &'a mut Columns,
}

impl Grouping<'_> {
    /// The sum of a term over the rows that pass a filter, as an expression of aggregates.
    fn sum(&mut self, term: Term, mut filter: Option<Expr>) -> Expr {
        let rows = self.add("count", Aggregate::count_rows(), &filter);
        let mut rows_with_amounts = Expr::bigint(0);
        if let Some(condition) = term.condition {
            filter = Some(Expr::all(filter.into_iter().chain([condition]).collect()));
            rows_with_amounts = self.add("count", Aggregate::count_rows(), &filter);
        }
        let sum = self.add("sum", Aggregate::new(AggregateFunction::Sum, vec![term.amount], term.sum_type), &filter);
        let has_zeros = Expr::Compare(CompareOp::Gt, Box::new(rows), Box::new(rows_with_amounts));
        let otherwise = Box::new(Expr::null(Type::Numeric));
        Expr::Coalesce(vec![as_numeric(sum), Expr::Case { branches: vec![(has_zeros, term.zero)], otherwise }])
    }

    pub fn add(&mut self, name: &str, aggregate: Aggregate, filter: &Option<Expr>) -> Expr {
        let aggregate = Aggregate { filter: filter.clone(), ..aggregate };
        if let Some((column, _)) = self.aggregates.iter().find(|(_, other)| *other == aggregate) {
            return (*column).into();
        }
        let column = self.columns.add(name, aggregate.ty);
        self.aggregates.push((column, aggregate));
        column.into()
    }
}
