//! Proves from a statement's constants that no row on certain segments can matter to it.
//!
//! A filter, or a join to constants, *restricts* a column to some values. Restrictions travel down to the scans, where those on
//! the distribution key name the segments whose rows may pass.
//!
//! Invariant: a list of values may have too many, and never too few. Whatever is not understood here restricts nothing.

use std::collections::BTreeMap;

use expr::{ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::Distribution;
use model::distribution::{hash_values, segment_of};
use model::{ColumnNumber, SegmentId, Type, Value};
use plan::logical::{JoinKind, Logical, Scan, ScanColumn};

use crate::scalar::{as_bound, as_literal, uncast};

/// Beyond so many combinations of the values of a key's columns, a scan is taken to need every segment.
const MAX_KEYS: usize = 100_000;

type Constants = Vec<(Value, Type)>;
/// A row matters only if each of these columns equals one of its constants.
type Restrictions = BTreeMap<ColumnId, Constants>;

pub(super) fn may_read_from(root: &Logical, segments: u16, lost: &[SegmentId]) -> bool {
    Outage { segments, lost }.may_read(root, Restrictions::new())
}

struct Outage<'a> {
    segments: u16,
    lost: &'a [SegmentId],
}

impl Outage<'_> {
    fn may_read(&self, plan: &Logical, mut restrictions: Restrictions) -> bool {
        // A call is made even for a row that is dropped later.
        if plan.exprs().into_iter().any(Expr::is_volatile) {
            restrictions.clear();
        }
        match plan {
            Logical::Scan(scan) => self.may_scan(scan, &restrictions),
            Logical::Filter { input, predicate } => {
                restrictions.extend(restrictions_of(predicate));
                self.may_read(input, restrictions)
            }
            Logical::Project { input, exprs } => {
                let of_source =
                    |(column, expr): &(expr::Column, Expr)| Some((column_of(expr)?, restrictions.remove(&column.id)?));
                self.may_read(input, exprs.iter().filter_map(of_source).collect())
            }
            Logical::Barrier { input } | Logical::Sort { input, .. } => self.may_read(input, restrictions),
            Logical::Join { kind, left, right, condition } if *kind != JoinKind::Full => {
                let mut on_right = if *kind == JoinKind::Inner { restrictions.clone() } else { Restrictions::new() };
                on_right.extend(restrictions_by_join(condition, right, left));
                if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
                    restrictions.extend(restrictions_by_join(condition, left, right));
                }
                self.may_read(left, restrictions) || self.may_read(right, on_right)
            }
            _ => plan.inputs().into_iter().any(|input| self.may_read(input, Restrictions::new())),
        }
    }

    fn names_other_segments(&self, scan: &Scan, restrictions: &Restrictions) -> bool {
        let is_other = |(value, ty): &(Value, Type)| {
            ty.is_integer() && self.lost.iter().all(|segment| value.as_int() != Some(segment.0.into()))
        };
        let column = scan.columns.iter().find(|(_, source)| *source == ScanColumn::SegmentId);
        column.and_then(|(column, _)| restrictions.get(&column.id)).is_some_and(|named| named.iter().all(is_other))
    }

    fn may_scan(&self, scan: &Scan, restrictions: &Restrictions) -> bool {
        let table = &scan.table;
        let numbers = match &table.distribution {
            _ if self.lost.iter().all(|segment| segment.0 >= table.segments) => return false,
            // The copies differ only in their hidden columns.
            Distribution::Replicated => return scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId),
            _ if self.names_other_segments(scan, restrictions) => return false,
            Distribution::Hashed(numbers) if !table.is_moving() => numbers,
            Distribution::Hashed(_) | Distribution::Random => return true,
        };
        let constants_of_key = |number: &ColumnNumber| {
            let is_it = |source: &ScanColumn| matches!(source, ScanColumn::Stored(stored) if stored.number == *number);
            restrictions.get(&scan.columns.iter().find(|(_, source)| is_it(source))?.0.id)
        };
        let Some(lists) = numbers.iter().map(constants_of_key).collect::<Option<Vec<_>>>() else { return true };
        let homes = table.home_segments().min(self.segments);
        let is_elsewhere =
            |key: Constants| hash_values(&key).is_ok_and(|hash| !self.lost.contains(&segment_of(hash, homes)));
        lists.iter().fold(1, |keys: usize, list| keys.saturating_mul(list.len())) > MAX_KEYS
            || !lists.into_iter().map(|list| list.iter().cloned()).multi_cartesian_product().all(is_elsewhere)
    }
}

fn column_of(expr: &Expr) -> Option<ColumnId> {
    uncast(expr).as_column().map(|column| column.id)
}

fn literals<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Option<Constants> {
    exprs.into_iter().map(|expr| Some((as_literal(expr)?.clone(), expr.ty()))).collect()
}

/// What holds of every row for which the predicate is true.
fn restrictions_of(predicate: &Expr) -> Restrictions {
    match predicate {
        Expr::And(parts) => parts.iter().flat_map(restrictions_of).collect(),
        Expr::Or(parts) => parts.iter().map(restrictions_of).reduce(either).unwrap_or_default(),
        Expr::InList(subject, items) => column_of(subject).zip(literals(items)).into_iter().collect(),
        _ => match as_bound(predicate) {
            Some((subject, CompareOp::Eq, value)) => {
                column_of(subject).map(|column| (column, vec![(value.clone(), subject.ty())])).into_iter().collect()
            }
            _ => Restrictions::new(),
        },
    }
}

fn either(mut some: Restrictions, mut others: Restrictions) -> Restrictions {
    some.retain(|column, constants| others.remove(column).map(|more| constants.extend(more)).is_some());
    some
}

/// What holds of every row of `side` that has a match in `other`.
fn restrictions_by_join(condition: &Expr, side: &Logical, other: &Logical) -> Restrictions {
    match condition {
        Expr::And(parts) => parts.iter().flat_map(|part| restrictions_by_join(part, side, other)).collect(),
        Expr::Compare(CompareOp::Eq, a, b) => {
            let restrict = |(own, others): (&Expr, &Expr)| {
                Some((column_of(own).filter(|own| outputs(side, *own))?, constants_in(other, column_of(others)?)?))
            };
            [(&**a, &**b), (&**b, &**a)].into_iter().filter_map(restrict).collect()
        }
        _ => Restrictions::new(),
    }
}

fn outputs(plan: &Logical, column: ColumnId) -> bool {
    plan.outputs().iter().any(|output| output.id == column)
}

/// Every value but NULL that a column of the plan's rows can have, if those are known.
fn constants_in(plan: &Logical, column: ColumnId) -> Option<Constants> {
    match plan {
        _ if !outputs(plan, column) => None,
        Logical::Values { columns, rows } => {
            let position = columns.iter().position(|it| it.id == column)?;
            literals(rows.iter().map(|row| &row[position]))
        }
        Logical::Filter { input, predicate } => {
            restrictions_of(predicate).remove(&column).or_else(|| constants_in(input, column))
        }
        Logical::Project { input, exprs } => {
            let (_, expr) = exprs.iter().find(|(it, _)| it.id == column)?;
            literals([expr]).or_else(|| constants_in(input, column_of(expr)?))
        }
        Logical::Join { .. }
        | Logical::Aggregate { .. }
        | Logical::Window { .. }
        | Logical::Sort { .. }
        | Logical::Limit { .. }
        | Logical::Barrier { .. } => {
            constants_in(plan.inputs().into_iter().find(|input| outputs(input, column))?, column)
        }
        _ => None,
    }
}
