//! The fraction of rows that a predicate keeps.
//!
//! Conjuncts are applied one after another, and each narrows the profile of the column that it tests. The second
//! half of a BETWEEN is thus judged on what the first half left.

use std::rc::Rc;

use expr::{CompareOp, Expr, Meaning};
use itertools::Itertools;
use model::{Type, Value};

use super::{ColumnProfile, Profile, position, step};
use crate::scalar::{as_bound, as_literal, size, widened_column};

/// Guesses, for when statistics say nothing.
const INEQUALITY: f64 = 1.0 / 3.0;
const OPAQUE_TEST: f64 = 0.2;
const COMPUTED_EQUALITY: f64 = 0.005;
/// A pattern of this many fixed characters is an opaque test, and each one more keeps this fraction.
const TELLING_CHARACTERS: usize = 6;
const FURTHER_CHARACTER: f64 = 0.5;
/// A predicate is tried on a column's listed values if they are in this share of its rows, and that evaluates no more nodes than that.
const MIN_LISTED_SHARE: f64 = 0.95;
const MAX_TRIED_NODES: usize = 256;

impl Profile {
    /// Keeps the rows that pass, and returns their fraction.
    pub fn filter(&mut self, predicate: &Expr) -> f64 {
        if let Expr::And(parts) = predicate {
            return parts.iter().map(|part| self.filter(part)).product();
        }
        let narrowed = self.narrow(predicate);
        let kept = narrowed.as_ref().map_or_else(|| self.selectivity(predicate), |(_, kept, _)| *kept);
        let narrowed = narrowed.and_then(|(subject, _, after)| Some((widened_column(subject)?.id, after)));
        // Two columns that both follow the stored order rise together, so a slice of one is a slice of the other.
        let slice = |other: &ColumnProfile| match &narrowed {
            Some((_, tested)) if tested.origin.id == other.origin.id => {
                kept + 2.0 - tested.clustering - other.clustering
            }
            _ => 1.0,
        };
        let ceilings: Vec<f64> = self.columns.values().map(|column| column.distinct * slice(column)).collect();
        self.resize(self.rows * kept);
        for (column, ceiling) in self.columns.values_mut().zip(ceilings) {
            column.distinct = column.distinct.min(ceiling).max(1.0);
        }
        if let Some((id, after)) = narrowed
            && let Some(column) = self.columns.get_mut(&id)
        {
            *column = ColumnProfile { distinct: after.distinct.min(self.rows), origin: column.origin, ..after };
        }
        kept
    }

    pub fn selectivity(&self, predicate: &Expr) -> f64 {
        if let Some((_, kept, _)) = self.narrow(predicate) {
            return kept;
        }
        if let Some(kept) = self.share_that_passes(predicate) {
            return kept;
        }
        let kept = match predicate {
            Expr::Literal(value, _) => f64::from(*value == Value::Bool(true)),
            Expr::And(_) => {
                let used = predicate.columns().into_iter().filter_map(|id| Some((id, self.columns.get(&id)?.clone())));
                Profile { rows: self.rows, columns: used.collect() }.filter(predicate)
            }
            Expr::Or(arms) => 1.0 - arms.iter().map(|arm| 1.0 - self.selectivity(arm)).product::<f64>(),
            Expr::Not(negated) => 1.0 - self.selectivity(negated),
            Expr::IsNull(tested) if tested.as_column().is_some() => self.of(tested).null_fraction.max(0.001),
            Expr::IsNull(_) => 0.05,
            Expr::Compare(op, left, right) => {
                let equal = 1.0 / self.of(left).joint_domain(&self.of(right));
                match op {
                    CompareOp::Eq | CompareOp::NotDistinct => equal,
                    CompareOp::NotEq => (1.0 - equal).max(0.5),
                    _ => INEQUALITY,
                }
            }
            Expr::Column(_) => one_of(self.of(predicate), &[&Value::Bool(true)], Type::Bool).0,
            Expr::Call { .. } if matches!(predicate.meaning(), Some(Meaning::Mismatch | Meaning::NotILike)) => {
                1.0 - OPAQUE_TEST
            }
            Expr::Call { args, .. }
                if predicate.is_operator()
                    && matches!(predicate.meaning(), Some(Meaning::Like | Meaning::ILike))
                    && let [_, Expr::Literal(Value::Text(pattern), _)] = &args[..] =>
            {
                let fixed = pattern.chars().filter(|c| !"%_".contains(*c)).count().saturating_sub(TELLING_CHARACTERS);
                (OPAQUE_TEST * FURTHER_CHARACTER.powf(fixed as f64)).max(COMPUTED_EQUALITY)
            }
            Expr::Call { .. } | Expr::InList(..) => OPAQUE_TEST,
            _ => 0.5,
        };
        kept.clamp(0.0, 1.0)
    }

    /// For a test of one value against constants: that value, the fraction kept, and the value's profile afterwards.
    fn narrow<'a>(&self, predicate: &'a Expr) -> Option<(&'a Expr, f64, ColumnProfile)> {
        let equal_to = |subject: &Expr, values: &[&Value]| {
            let (kept, after) = one_of(self.of(subject), values, subject.ty());
            // A function's values are seldom as many as its arguments'.
            let computed = !matches!(subject, Expr::Column(_) | Expr::Cast { .. });
            (if computed { kept.max(COMPUTED_EQUALITY * values.len() as f64) } else { kept }, after)
        };
        let (subject, (kept, after)) = match predicate {
            Expr::InList(sought, items) => {
                (&**sought, equal_to(sought, &items.iter().map(as_literal).collect::<Option<Vec<_>>>()?))
            }
            Expr::Or(arms) => {
                let (subject, ..) = as_bound(arms.first()?)?;
                let value = |arm| as_bound(arm).filter(|(own, op, _)| *own == subject && *op == CompareOp::Eq);
                (subject, equal_to(subject, &arms.iter().map(|arm| Some(value(arm)?.2)).collect::<Option<Vec<_>>>()?))
            }
            Expr::Not(negated) => {
                let Expr::IsNull(tested) = &**negated else { return None };
                let before = self.of(tested);
                (&**tested, (1.0 - before.null_fraction, ColumnProfile { null_fraction: 0.0, ..before }))
            }
            _ => match as_bound(predicate)? {
                (subject, CompareOp::Eq | CompareOp::NotDistinct, value) => (subject, equal_to(subject, &[value])),
                (subject, CompareOp::NotEq, value) => (subject, other_than(self.of(subject), value)),
                (subject, op, value) => (subject, bounded(self.of(subject), op, value, subject.ty())),
            },
        };
        let tried = widened_column(subject).is_none().then(|| self.share_that_passes(predicate)).flatten();
        Some((subject, tried.unwrap_or(kept).clamp(0.0, 1.0), after))
    }

    /// Tries a predicate on each value of its one column, if the statistics list nearly all of them. That serves
    /// `lower(status) <> 'void'` and `NOT coalesce(is_deleted, false)` as well as it would a plain comparison.
    fn share_that_passes(&self, predicate: &Expr) -> Option<f64> {
        let column = self.columns.get(&predicate.columns().into_iter().exactly_one().ok()?)?;
        let listed: f64 = column.values_above(0.0).map(|(_, share)| share).sum();
        if listed < MIN_LISTED_SHARE
            || size(predicate) * column.frequent.len() > MAX_TRIED_NODES
            || !predicate.is_speculable()
        {
            return None;
        }
        let passing =
            |(value, share)| Some(if predicate.value_for_statistic(value)? == Value::Bool(true) { share } else { 0.0 });
        let passed: f64 = column.values_above(0.0).map(passing).sum::<Option<_>>()?;
        Some((passed / listed).clamp(0.001, 1.0))
    }
}

fn share_of(column: &ColumnProfile, value: &Value) -> f64 {
    if let Some((_, share)) = column.frequent.iter().find(|(frequent, _)| frequent == value) {
        return *share;
    }
    let rest = 1.0 - column.null_fraction - column.frequent.iter().map(|(_, share)| share).sum::<f64>();
    rest.max(0.001) / (column.domain - column.frequent.len() as f64).max(1.0)
}

fn one_of(column: ColumnProfile, values: &[&Value], ty: Type) -> (f64, ColumnProfile) {
    let shares: Vec<f64> = values.iter().map(|value| share_of(&column, value)).collect();
    let kept = shares.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    let frequent = values.iter().zip(&shares).map(|(value, share)| ((*value).clone(), share / kept));
    let positions = values.iter().filter_map(|value| position(value, ty));
    let count = (values.len() as f64).max(1.0);
    let after = ColumnProfile {
        distinct: column.distinct.min(count),
        domain: column.domain.min(count),
        null_fraction: 0.0,
        range: positions.clone().reduce(f64::min).zip(positions.reduce(f64::max)),
        frequent: frequent.filter(|(_, share)| *share > 0.001).collect(),
        ..column
    };
    (kept.min(1.0 - column.null_fraction), after)
}

fn other_than(column: ColumnProfile, value: &Value) -> (f64, ColumnProfile) {
    let kept = (1.0 - column.null_fraction - share_of(&column, value)).max(0.001);
    let others = column.frequent.iter().filter(|(frequent, _)| frequent != value);
    let after = ColumnProfile {
        distinct: (column.distinct - 1.0).max(1.0),
        domain: (column.domain - 1.0).max(1.0),
        null_fraction: 0.0,
        frequent: others.map(|(other, share)| (other.clone(), (share / kept).min(1.0))).collect(),
        ..column
    };
    (kept, after)
}

/// Frequent values count where they lie; the other rows are taken to be spread evenly over the range.
fn bounded(column: ColumnProfile, op: CompareOp, value: &Value, ty: Type) -> (f64, ColumnProfile) {
    let (Some((low, high)), Some(bound)) = (column.range, position(value, ty)) else {
        return (INEQUALITY, ColumnProfile { null_fraction: 0.0, ..column });
    };
    let step = step(ty);
    let (new_low, new_high) = match op {
        CompareOp::Lt => (low, high.min(bound - step)),
        CompareOp::LtEq => (low, high.min(bound)),
        CompareOp::Gt => (low.max(bound + step), high),
        _ => (low.max(bound), high),
    };
    let covered =
        if high > low { (new_high - new_low + step) / (high - low + step) } else { f64::from(new_low <= new_high) };
    // Statistics lag behind loads, so a range beyond the known one is taken to hold a little.
    let covered = covered.max(1.0 / column.domain.max(100.0)).min(1.0);

    let is_inside = |value: &Value| position(value, ty).is_some_and(|at| (new_low..=new_high).contains(&at));
    let inside: Vec<_> = column.frequent.iter().filter(|(value, _)| is_inside(value)).collect();
    let rest = 1.0 - column.null_fraction - column.frequent.iter().map(|(_, share)| share).sum::<f64>();
    let kept = rest.max(0.001) * covered + inside.iter().map(|(_, share)| share).sum::<f64>();
    let frequent: Rc<[_]> = inside.into_iter().map(|(value, share)| (value.clone(), share / kept)).collect();
    let after = ColumnProfile {
        distinct: (column.distinct * covered).max(1.0),
        domain: (column.domain * covered).max(1.0),
        null_fraction: 0.0,
        range: Some((new_low, new_high.max(new_low))),
        frequent,
        ..column
    };
    (kept, after)
}
