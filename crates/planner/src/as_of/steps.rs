//! Turns the inner side of a [`Correlation`] into steps, and its condition into one that finds an outer row's step.
//!
//! In the bound's order, the rows that an outer row admits come first. So a row is the last of them just when the bound
//! holds for it and not for the next row, and it is among the last `n` when the bound does not hold `n` rows later.

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, Hazard, SortKey};
use model::{Rule, Rules, SqlError, SqlState, Type, Value};
use plan::logical::Logical;
use plan::{Columns, Frame, FrameBound, FrameUnits, Window, WindowCall, WindowFunction};

use super::correlation::Correlation;
use crate::rewrite::contains;
use crate::scalar::order_source;
use crate::scalar::{is_never_null, substitute};

/// The rows that a query wants of those that the bound admits.
pub struct Nearest<'a> {
    pub order: &'a [SortKey],
    pub offset: u64,
    pub count: u64,
    /// Whether the count is of distinct values of the bound, each with all its rows.
    pub with_ties: bool,
}

/// A new inner side, and the conjuncts on which to join it.
pub type Steps = (Logical, Vec<Expr>);

/// Whether an aggregate over the first rows can be carried on to the next.
pub fn can_be_running(aggregate: &Aggregate) -> bool {
    aggregate.is_decomposable()
        && aggregate.function != AggregateFunction::AnyValue
        && !aggregate.exprs().any(|it| it.is_volatile() || it.needs_coordinator())
}

/// Whether an error may be the overflow of a running total beyond the last row that any outer row asks for.
pub fn may_be_of_running_total(error: &SqlError, root: &Logical, rules: &Rules) -> bool {
    let overflows = |(_, it): &(Column, Aggregate)| it.risks_itself(Hazard::FAILURES);
    matches!(error.state, SqlState::NUMERIC_VALUE_OUT_OF_RANGE | SqlState::DATETIME_FIELD_OVERFLOW)
        && rules.fired().contains(Rule::RunningAggregate)
        && !root.is_volatile()
        && contains(
            root,
            &|node| matches!(node, Logical::Aggregate { aggregates, .. } if aggregates.iter().any(overflows)),
        )
}

impl Correlation {
    /// Whether the wanted rows are the last that the bound admits.
    pub fn finds(&self, wanted: &Nearest, inner: &Logical) -> bool {
        let own = self.order();
        let is_reverse =
            |(key, own): (&SortKey, &SortKey)| *order_source(&key.expr) == own.expr && key.descending != own.descending;
        let is_one = wanted.offset == 0 && wanted.count == 1;
        wanted.order.len() >= own.len()
            && wanted.order.iter().zip(&own).all(is_reverse)
            && !wanted.order.iter().any(|key| key.expr.is_volatile())
            && (1..=i32::MAX as u64).contains(&wanted.offset.saturating_add(wanted.count))
            && (own.len() == 1
                || !wanted.with_ties && (own.len() == 2 && is_one || !self.has_misplaced_nulls(wanted, inner)))
    }

    /// A NULL loses every tie, and yet the query may want it after the rows that win.
    pub(super) fn has_misplaced_nulls(&self, wanted: &Nearest, inner: &Logical) -> bool {
        wanted.order[1..self.parts.len()].iter().any(|key| !key.nulls_first && !is_never_null(&key.expr, inner))
    }

    /// Each outer row matches only the wanted rows, which it must be able to [find](Self::finds).
    pub fn nearest_rows(mut self, inner: Logical, wanted: &Nearest, columns: &mut Columns) -> Steps {
        let has_misplaced_nulls = self.has_misplaced_nulls(wanted, &inner);
        let (mut plan, _) = self.name_values(inner, columns);
        let mut values = self.values();
        let mut order_by = self.order();
        if has_misplaced_nulls {
            // The row before such a NULL must look past it, to the first value that is tied with it.
            let function = if order_by[1].descending { AggregateFunction::Max } else { AggregateFunction::Min };
            let first = columns.add("first_tied", values[1].ty());
            let function = WindowFunction::Aggregate(Aggregate::new(function, vec![values[1].clone()], first.ty));
            let calls = vec![(first, WindowCall { function, frame: Frame::default() })];
            let partition_by = [&self.keys[..], &values[..1]].concat();
            plan =
                Logical::Window { input: Box::new(plan), window: Window { partition_by, calls, ..Window::default() } };
            values[1] = Expr::Coalesce(vec![values[1].clone(), first.into()]);
            order_by[1].nulls_first = true;
        }
        let tie_breakers = wanted.order[order_by.len()..].iter().filter(|_| !wanted.with_ties);
        order_by.extend(tie_breakers.map(|key| SortKey {
            expr: key.expr.clone(),
            descending: !key.descending,
            nulls_first: !key.nulls_first,
        }));
        let mut window = Window { partition_by: self.keys.clone(), order_by, ..Window::default() };
        let mut later = |distance| later_values(&mut window, &values, distance, wanted.with_ties, columns);
        let first = if wanted.offset == 0 { self.values() } else { later(wanted.offset) };
        let beyond = later(wanted.offset + wanted.count);
        // Such a row is tied with those that are wanted in its place, and would only be a candidate for each of their matches.
        let is_tied = |(a, b): (&Expr, &Expr)| compare(CompareOp::NotDistinct, a.clone(), b.clone());
        let is_hidden = Expr::all(first.iter().zip(&beyond).map(is_tied).collect());
        let plan = Logical::Window { input: Box::new(plan), window }.filter(Expr::Not(Box::new(is_hidden)));
        (plan, self.between(&first, &beyond))
    }

    /// Each outer row matches one row, with these aggregates over all that it admits, or none if it admits nothing.
    pub fn running_totals(
        mut self,
        inner: Logical,
        aggregates: Vec<(Column, Aggregate)>,
        columns: &mut Columns,
    ) -> Steps {
        let (plan, grouped) = self.name_values(inner, columns);
        let mut window = Window { partition_by: self.keys.clone(), order_by: self.order(), ..Window::default() };
        let mut partials = Vec::new();
        for (total, aggregate) in aggregates {
            let partial = columns.add_like(total);
            let frame = Frame { units: FrameUnits::Rows, ..Frame::default() };
            let function = WindowFunction::Aggregate(aggregate.combining(partial));
            window.calls.push((total, WindowCall { function, frame }));
            partials.push((partial, aggregate));
        }
        let values = self.values();
        let next = later_values(&mut window, &values, 1, false, columns);
        (Logical::Window { input: Box::new(plan.aggregate(grouped, partials)), window }, self.between(&values, &next))
    }

    /// Each outer row matches one row if it admits any: the first for its keys.
    pub fn first_rows(mut self, inner: Logical, columns: &mut Columns) -> Steps {
        let (plan, named) = self.name_values(inner, columns);
        let mut values = self.values();
        let plan = if let [SortKey { expr, descending, .. }] = &self.order()[..] {
            let function = if *descending { AggregateFunction::Max } else { AggregateFunction::Min };
            let extreme = columns.add("extreme", expr.ty());
            let keys = named.into_iter().filter(|column| self.keys.contains(&(*column).into())).collect();
            values = vec![extreme.into()];
            plan.aggregate(keys, vec![(extreme, Aggregate::new(function, vec![expr.clone()], extreme.ty))])
        } else {
            let number = columns.add("row_number", Type::Int8);
            let calls = vec![(number, WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() })];
            let window = Window { partition_by: self.keys.clone(), order_by: self.order(), calls, ..Window::default() };
            Logical::Window { input: Box::new(plan), window }.filter(compare(
                CompareOp::LtEq,
                number.into(),
                Expr::bigint(1),
            ))
        };
        (plan, [self.others.clone(), self.with_values(&self.bound, &values).into_conjuncts()].concat())
    }

    /// The condition that the bound holds for the first values, and not for the second.
    fn between(&self, first: &[Expr], beyond: &[Expr]) -> Vec<Expr> {
        let mut conjuncts = [self.others.clone(), self.with_values(&self.bound, first).into_conjuncts()].concat();
        let is_null = |value: &Expr| Expr::IsNull(Box::new(value.clone()));
        // Spelled so that a band can be found in it: from the last part to the first, the ways in which each fails.
        let mut failures: Vec<Expr> = Vec::new();
        for (position, part) in self.parts.iter().enumerate().rev() {
            let inner = self.with_values(&part.inner, beyond);
            let test = |op| compare(op, inner.clone(), part.outer.clone());
            let mut own = vec![is_null(&beyond[position])];
            own.extend((position > 0).then(|| is_null(&expr::as_join_key(&part.outer))));
            if failures.is_empty() {
                own.insert(0, test(part.op.negated().expect("a bound has an opposite")));
            } else {
                own.insert(0, test(if part.is_upper_bound() { CompareOp::Gt } else { CompareOp::Lt }));
                own.push(Expr::And(vec![test(CompareOp::Eq), Expr::Or(failures)]));
            }
            failures = own;
        }
        conjuncts.push(Expr::Or(failures));
        conjuncts
    }

    /// Puts other values in the place of the bound's, which have been named.
    pub(super) fn with_values(&self, expr: &Expr, values: &[Expr]) -> Expr {
        let own = self.values().into_iter().filter_map(|value| value.as_column());
        substitute(expr.clone(), &own.zip(values.iter().cloned()).collect::<Vec<_>>())
    }
}

/// Has a window find the values so many rows later, or so many groups of peers.
fn later_values(
    window: &mut Window,
    values: &[Expr],
    distance: u64,
    by_peers: bool,
    columns: &mut Columns,
) -> Vec<Expr> {
    let later = |value: &Expr| {
        let call = if by_peers {
            let [start, end] = [(); 2].map(|()| FrameBound::Offset(distance as i64));
            let frame = Frame { units: FrameUnits::Groups, start, end, ..Frame::default() };
            WindowCall { function: WindowFunction::FirstValue(value.clone()), frame }
        } else {
            let offset = Expr::Literal(Value::Int(distance.into()), Type::Int4);
            let function = WindowFunction::Lead { value: value.clone(), offset, default: Expr::null(value.ty()) };
            WindowCall { function, frame: Frame::default() }
        };
        let column = columns.add("next", value.ty());
        window.calls.push((column, call));
        column.into()
    };
    values.iter().map(later).collect()
}

fn compare(op: CompareOp, left: Expr, right: Expr) -> Expr {
    Expr::Compare(op, Box::new(left), Box::new(right))
}
