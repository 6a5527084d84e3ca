//! Takes apart a condition that is made of equalities and one bound.

use expr::{Column, CompareOp, Expr, Operator, SortKey};
use itertools::Itertools;
use model::Type;
use plan::Columns;
use plan::logical::Logical;

use crate::scalar::{ColumnSet, order_source};

/// A bound on more values than this is not recognised.
const MAX_PARTS: usize = 4;

/// How the rows of an *inner* side depend on an outer row.
///
/// Invariant: among inner rows with the same keys, in the [`Self::order`], those that satisfy the bound come first.
pub struct Correlation {
    /// The inner values that are equated with outer ones.
    pub(super) keys: Vec<Expr>,
    /// Those equalities, and whatever reads no inner column.
    pub(super) others: Vec<Expr>,
    pub(super) bound: Expr,
    /// What the bound compares. Each part after the first breaks the ties of those before it.
    pub(super) parts: Vec<Comparison>,
}

/// `inner op outer`.
#[derive(Clone, PartialEq)]
pub(super) struct Comparison {
    pub inner: Expr,
    pub op: CompareOp,
    pub outer: Expr,
}

impl Comparison {
    pub fn of(condition: &Expr, inner: &ColumnSet) -> Option<Comparison> {
        let Expr::Compare(op, a, b) = condition else { return None };
        let (op, own, other) = if a.columns().is_disjoint(inner) { (op.mirrored(), b, a) } else { (*op, a, b) };
        let [owns, others] = [own, other].map(|it| it.columns());
        let is_separate = !owns.is_empty() && owns.is_subset(inner) && !others.is_empty() && others.is_disjoint(inner);
        is_separate.then(|| Comparison { inner: Expr::clone(own), op, outer: Expr::clone(other) })
    }

    pub fn is_equality(&self) -> bool {
        matches!(self.op, CompareOp::Eq | CompareOp::NotDistinct)
    }

    pub fn is_upper_bound(&self) -> bool {
        matches!(self.op, CompareOp::Lt | CompareOp::LtEq)
    }

    pub fn is_strict(&self) -> bool {
        matches!(self.op, CompareOp::Lt | CompareOp::Gt)
    }

    fn is_bound(&self) -> bool {
        !self.is_equality() && self.op != CompareOp::NotEq
    }

    fn has_operands_of(&self, other: &Comparison) -> bool {
        self.inner == other.inner && self.outer == other.outer
    }

    /// Whether it holds for a tie, and otherwise only where `strict` does.
    fn is_tie_of(&self, strict: &Comparison) -> bool {
        let is_weaker = self.is_bound() && !self.is_strict() && self.is_upper_bound() == strict.is_upper_bound();
        self.has_operands_of(strict) && (self.op == CompareOp::Eq || is_weaker)
    }
}

impl Correlation {
    /// `inner` are the columns of the inner side.
    pub fn of(conjuncts: &[Expr], inner: &ColumnSet) -> Option<Correlation> {
        let mut keys = Vec::new();
        let mut others = Vec::new();
        let mut bound = Vec::new();
        for conjunct in conjuncts {
            match Comparison::of(conjunct, inner).filter(Comparison::is_equality) {
                _ if conjunct.is_volatile() || conjunct.needs_coordinator() => return None,
                Some(equality) => {
                    keys.push(order_source(&equality.inner).clone());
                    others.push(conjunct.clone());
                }
                None if conjunct.columns().is_disjoint(inner) => others.push(conjunct.clone()),
                None => bound.push(conjunct.clone()),
            }
        }
        let bound = Expr::all(bound);
        let parts = parts_of(arms_of(&bound, inner)?)?;
        Some(Correlation { keys: keys.into_iter().unique().collect(), others, bound, parts })
    }

    /// The inner values that the bound goes by.
    pub(super) fn values(&self) -> Vec<Expr> {
        let value = |part: &Comparison| match &part.inner {
            // Two dates can begin at one instant, which would hide the parts after them.
            Expr::Cast { input, to: Type::TimestampTz, .. } if input.ty() == Type::Date && self.parts.len() == 1 => {
                Expr::clone(input)
            }
            other => order_source(other).clone(),
        };
        self.parts.iter().map(value).collect()
    }

    pub(super) fn order(&self) -> Vec<SortKey> {
        let key = |(expr, part): (Expr, &Comparison)| SortKey {
            expr,
            descending: !part.is_upper_bound(),
            nulls_first: false,
        };
        self.values().into_iter().zip(&self.parts).map(key).collect()
    }

    /// The order of the bound's inner value that is the same, for each outer row, as that of its difference from the outer value.
    pub(super) fn order_by_distance(&self, distance: &Expr, descending: bool) -> Option<SortKey> {
        let ([part], Some((Operator::Minus, args))) = (&self.parts[..], distance.as_operation()) else { return None };
        let is_exact = part.inner.ty().is_exact_number()
            || matches!(part.inner.ty(), Type::Date | Type::Timestamp | Type::TimestampTz);
        let is = |operand: &Expr, value: &Expr| order_source(operand) == order_source(value);
        let is_reversed = match args {
            [a, b] if is(a, &part.outer) && is(b, &part.inner) => true,
            [a, b] if is(a, &part.inner) && is(b, &part.outer) => false,
            _ => return None,
        };
        let key = SortKey { expr: self.values().remove(0), descending: descending != is_reversed, nulls_first: false };
        is_exact.then_some(key)
    }

    /// Whether an inner row that matches nothing could raise an error.
    pub(super) fn can_fail(&self) -> bool {
        self.keys.iter().chain(&self.values()).any(Expr::can_fail)
    }

    /// Drops the inner rows that no bound admits, and makes a column of each key and value. Returns those too.
    pub(super) fn name_values(&mut self, plan: Logical, columns: &mut Columns) -> (Logical, Vec<Column>) {
        let mut named = Vec::new();
        for value in self.keys.iter().chain(&self.values()).unique() {
            let column = value.as_column().unwrap_or_else(|| columns.add("correlation", value.ty()));
            named.push((column, value.clone()));
        }
        let parts = self.parts.iter_mut().map(|part| &mut part.inner);
        for expr in self.keys.iter_mut().chain(&mut self.others).chain([&mut self.bound]).chain(parts) {
            expr.replace(&mut |part| named.iter().find(|(_, value)| value == part).map(|(it, _)| (*it).into()));
        }
        let all = named.iter().map(|(column, _)| *column).collect();
        named.retain(|(_, value)| value.as_column().is_none());
        let is_known = Expr::Not(Box::new(Expr::IsNull(Box::new(self.values().remove(0)))));
        (plan.extend(named).filter(is_known), all)
    }
}

/// The condition as an OR of ANDs, if it is made of nothing but a few comparisons between the sides.
fn arms_of(condition: &Expr, inner: &ColumnSet) -> Option<Vec<Vec<Comparison>>> {
    let arms = match condition {
        Expr::Or(parts) => parts.iter().map(|part| arms_of(part, inner)).collect::<Option<Vec<_>>>()?.concat(),
        Expr::And(parts) => parts.iter().try_fold(vec![Vec::new()], |arms: Vec<Vec<Comparison>>, part| {
            let pairs = arms.iter().cartesian_product(arms_of(part, inner)?);
            Some(pairs.map(|(arm, more)| [arm.clone(), more].concat()).collect_vec()).filter(|it| it.len() <= MAX_PARTS)
        })?,
        _ => vec![vec![Comparison::of(condition, inner)?]],
    };
    (arms.len() <= MAX_PARTS).then_some(arms)
}

/// Reads `a < x OR a = x AND b <= y` as `(a, b) <= (x, y)`. Each arm must tie on the earlier parts, and decide the next.
fn parts_of(mut arms: Vec<Vec<Comparison>>) -> Option<Vec<Comparison>> {
    let mut parts: Vec<Comparison> = Vec::new();
    while !arms.is_empty() {
        let next_part = |arm: &Vec<Comparison>| {
            let rest = arm.iter().filter(|it| !parts.iter().any(|part| it.is_tie_of(part))).collect_vec();
            let next = *rest.iter().max_by_key(|it| it.is_strict())?;
            let is_next = next.is_bound()
                && rest.iter().all(|it| *it == next || it.op != CompareOp::Eq && it.is_tie_of(next))
                && parts.iter().all(|part| part.is_strict() && arm.iter().any(|it| it.is_tie_of(part)))
                && parts.iter().all(|part| order_source(&part.inner) != order_source(&next.inner));
            is_next.then(|| next.clone())
        };
        let (position, part) = arms.iter().enumerate().find_map(|(at, arm)| Some((at, next_part(arm)?)))?;
        arms.swap_remove(position);
        parts.push(part);
    }
    Some(parts).filter(|parts| !parts.is_empty())
}
