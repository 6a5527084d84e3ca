//! Computes `sum(x + 1)`, `sum(x + 2)` and so on from `sum(x)` and `count(x)`, for an integer `x`.
//!
//! The addition fails if it overflows in any row, and the rewrite keeps that: it still adds the constant to the group's
//! greatest `x`, or to its least if the constant lowers it.

use expr::{Aggregate, AggregateFunction, Column, Expr, Meaning};
use itertools::Itertools;
use model::{Result, Rule, Rules, Type, Value};
use plan::Columns;
use plan::logical::Logical;

use super::map_inputs;
use super::sums::Grouping;

/// Fewer sums than this are no more work than the sum, count and extreme that would replace them.
const MIN_SUMS: usize = 3;

pub fn factor(node: Logical, columns: &mut Columns, rules: &Rules) -> Logical {
    let mut node = map_inputs(node, |input| factor(input, columns, rules));
    let Logical::Aggregate { aggregates, .. } = &mut node else { return node };
    let mut terms = aggregates.iter().filter_map(|(result, sum)| Term::of(*result, sum)).collect_vec();
    let sums_of = terms.iter().map(|term| (term.value.clone(), term.filter.clone())).counts();
    terms.retain(|term| sums_of[&(term.value.clone(), term.filter.clone())] >= MIN_SUMS);
    if terms.is_empty() || !rules.try_fire(Rule::SumOffsetFactoring) {
        return node;
    }
    aggregates.retain(|(result, _)| terms.iter().all(|term| term.result != *result));
    let mut grouping = Grouping { aggregates, columns };
    let sum = |term: &Term| term.sum(&mut grouping).expect("whole numbers can be added and multiplied");
    let sums = terms.iter().map(sum).collect_vec();
    node.extend(terms.iter().map(|term| term.result).zip(sums).collect())
}

/// The sum of `value + offset`.
struct Term {
    result: Column,
    value: Expr,
    offset: i128,
    filter: Option<Expr>,
}

impl Term {
    fn of(result: Column, sum: &Aggregate) -> Option<Term> {
        let (AggregateFunction::Sum, [term @ Expr::Call { args, .. }]) = (sum.function, &sum.args[..]) else {
            return None;
        };
        let (value, offset) = match (term.meaning()?, &args[..]) {
            (Meaning::IntegerSum, [value, Expr::Literal(Value::Int(offset), _)]) => (value, *offset),
            (Meaning::IntegerSum, [Expr::Literal(Value::Int(offset), _), value]) => (value, *offset),
            (Meaning::IntegerDifference, [value, Expr::Literal(Value::Int(offset @ 0..), _)]) => (value, -offset),
            _ => return None,
        };
        let is_plain = !sum.distinct && !sum.exprs().any(Expr::is_volatile);
        is_plain.then(|| Term { result, value: value.clone(), offset, filter: sum.filter.clone() })
    }

    fn sum(&self, grouping: &mut Grouping) -> Result<Expr> {
        let mut add = |name, function, ty| {
            grouping.add(name, Aggregate::new(function, vec![self.value.clone()], ty), &self.filter)
        };
        let exact = |value: Expr| Expr::Cast { input: Box::new(value), to: Type::Numeric, explicit: false };
        let wide = Type::Decimal { precision: Type::MAX_PRECISION, scale: 0 };
        let sum = exact(add("sum", AggregateFunction::Sum, wide));
        let count = exact(add("count", AggregateFunction::Count, Type::Int8));
        let extreme = match self.offset < 0 {
            true => add("min", AggregateFunction::Min, self.value.ty()),
            false => add("max", AggregateFunction::Max, self.value.ty()),
        };
        let offset = Expr::Literal(Value::Int(self.offset), self.value.ty());
        let total = expr::call("+", vec![sum, expr::call("*", vec![count, exact(offset.clone())])?])?;
        let total = Expr::Cast { input: Box::new(total), to: self.result.ty, explicit: false };
        let has_no_values = Expr::IsNull(Box::new(expr::call("+", vec![extreme, offset])?));
        Ok(Expr::Case { branches: vec![(has_no_values, Expr::null(self.result.ty))], otherwise: Box::new(total) })
    }
}
