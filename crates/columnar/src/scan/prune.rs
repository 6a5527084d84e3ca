//! Decides from zones alone whether a condition holds for no row of a block or file, or for every row.
//!
//! Invariant: `NoRow` and `EveryRow` are proofs. Whatever is not understood is `Unknown`.

use std::sync::Arc;

use expr::{Column, ColumnId, CompareOp, Expr};
use model::{Layout, Type, Value};

use crate::KeyFilter;
use crate::zone::{Verdict, Zone, keys_are_exact, order_key};

/// What zones can tell about a condition. Columns are positions among the scan's.
pub(super) enum ZoneTest {
    Within(KeyRanges),
    IsNull {
        column: usize,
        negated: bool,
    },
    Keys {
        column: usize,
        filter: Arc<KeyFilter>,
    },
    /// The column has timestamps, and the filter their dates.
    Dates {
        column: usize,
        filter: Arc<KeyFilter>,
    },
    All(Vec<ZoneTest>),
    Any(Vec<ZoneTest>),
    Constant(Verdict),
}

/// A column is not NULL, and its order key lies in one of some ranges.
#[derive(Clone)]
pub(super) struct KeyRanges {
    pub column: usize,
    /// Inclusive and ascending, with gaps between them.
    pub ranges: Vec<(i64, i64)>,
    /// Whether that is the whole condition, and not just something that follows from it.
    pub exact: bool,
}

impl ZoneTest {
    pub fn of(condition: &Expr, columns: &[ColumnId]) -> ZoneTest {
        Self::recognise(condition, columns).unwrap_or(ZoneTest::Constant(Verdict::Unknown))
    }

    fn recognise(condition: &Expr, columns: &[ColumnId]) -> Option<ZoneTest> {
        let column = |expr: &Expr| {
            let column = bare_column(expr)?;
            Some((columns.iter().position(|id| *id == column.id)?, column.ty.layout()))
        };
        let parts = |parts: &[Expr]| parts.iter().map(|part| ZoneTest::of(part, columns)).collect();
        let compare = |expr, op, value: &Value| column(expr).and_then(|column| KeyRanges::compare(column, op, value));
        Some(match condition {
            Expr::Literal(Value::Bool(true), _) => ZoneTest::Constant(Verdict::EveryRow),
            Expr::Literal(..) => ZoneTest::Constant(Verdict::NoRow),
            Expr::Column(_) => ZoneTest::Within(compare(condition, CompareOp::Eq, &Value::Bool(true))?),
            Expr::And(conjuncts) => ZoneTest::All(parts(conjuncts)),
            Expr::Or(disjuncts) => ZoneTest::Any(parts(disjuncts)),
            Expr::IsNull(input) => ZoneTest::IsNull { column: column(input)?.0, negated: false },
            Expr::Not(input) => match &**input {
                Expr::IsNull(input) => ZoneTest::IsNull { column: column(input)?.0, negated: true },
                other => ZoneTest::Within(compare(other, CompareOp::Eq, &Value::Bool(false))?),
            },
            Expr::Compare(op, left, right) => ZoneTest::Within(match (&**left, &**right) {
                (left, Expr::Literal(value, _)) => compare(left, *op, value)?,
                (Expr::Literal(value, _), right) => compare(right, op.mirrored(), value)?,
                _ => return None,
            }),
            Expr::InList(sought, items) => ZoneTest::Within(KeyRanges::any_of(column(sought)?, items)?),
            _ => return None,
        })
    }

    /// `zone` gives that of each of the scan's columns, over the rows in question.
    pub fn judge(&self, zone: &impl Fn(usize) -> Zone) -> Verdict {
        match self {
            ZoneTest::Within(ranges) => ranges.judge(zone(ranges.column)),
            ZoneTest::IsNull { column, negated } => match zone(*column) {
                zone if zone.nulls > 0 && zone.has_values() => Verdict::Unknown,
                zone if zone.has_values() == *negated => Verdict::EveryRow,
                _ => Verdict::NoRow,
            },
            ZoneTest::Keys { column, filter } => filter.judge(zone(*column)),
            ZoneTest::Dates { column, filter } => {
                let Zone { min, max, nulls } = zone(*column);
                filter.judge(Zone { min: expr::timestamp_to_date(min), max: expr::timestamp_to_date(max), nulls })
            }
            ZoneTest::All(parts) => parts.iter().map(|part| part.judge(zone)).min().unwrap_or(Verdict::EveryRow),
            ZoneTest::Any(parts) => parts.iter().map(|part| part.judge(zone)).max().unwrap_or(Verdict::NoRow),
            ZoneTest::Constant(verdict) => *verdict,
        }
    }
}

impl KeyRanges {
    fn compare((column, layout): (usize, Layout), op: CompareOp, value: &Value) -> Option<KeyRanges> {
        let key = order_key(value)?;
        let exact = is_exact(layout, value);
        // Where keys are not exact, a value that differs from the literal may still have its key.
        let below = key.checked_sub(exact.into()).map(|last| (i64::MIN, last));
        let above = key.checked_add(exact.into()).map(|first| (first, i64::MAX));
        let ranges = match op {
            CompareOp::Eq => vec![(key, key)],
            CompareOp::LtEq => vec![(i64::MIN, key)],
            CompareOp::GtEq => vec![(key, i64::MAX)],
            CompareOp::Lt => below.into_iter().collect(),
            CompareOp::Gt => above.into_iter().collect(),
            CompareOp::NotEq if exact => below.into_iter().chain(above).collect(),
            CompareOp::NotEq | CompareOp::NotDistinct => return None,
        };
        Some(KeyRanges { column, ranges, exact })
    }

    fn any_of((column, layout): (usize, Layout), items: &[Expr]) -> Option<KeyRanges> {
        let mut keys = Vec::new();
        let mut exact = true;
        for item in items {
            let Expr::Literal(value, _) = item else { return None };
            keys.extend(order_key(value));
            exact &= is_exact(layout, value);
        }
        keys.sort_unstable();
        let adjacent = keys.chunk_by(|a, b| a.abs_diff(*b) <= 1);
        Some(KeyRanges { column, ranges: adjacent.map(|keys| (keys[0], keys[keys.len() - 1])).collect(), exact })
    }

    /// Keeps only what another condition on the same column allows too.
    pub fn intersect(&mut self, other: &KeyRanges) {
        let pairs = self.ranges.iter().flat_map(|a| other.ranges.iter().map(|b| (a.0.max(b.0), a.1.min(b.1))));
        self.ranges = pairs.filter(|(low, high)| low <= high).collect();
        self.exact &= other.exact;
    }

    fn judge(&self, zone: Zone) -> Verdict {
        match self.ranges.get(self.ranges.partition_point(|&(_, high)| high < zone.min)) {
            Some(&(low, high)) if zone.has_values() && low <= zone.max => {
                let covered = self.exact && zone.nulls == 0 && low <= zone.min && zone.max <= high;
                if covered { Verdict::EveryRow } else { Verdict::Unknown }
            }
            _ => Verdict::NoRow,
        }
    }
}

/// Whether a column's keys compare with a literal's just as their values do.
fn is_exact(layout: Layout, literal: &Value) -> bool {
    match literal {
        // Strictly inside, because a wide column's keys stop at the ends.
        Value::Int(value) => i128::from(i64::MIN) < *value && *value < i128::from(i64::MAX),
        _ => keys_are_exact(layout),
    }
}

/// A column, perhaps under a cast that keeps every value as it is held.
pub(super) fn bare_column(expr: &Expr) -> Option<Column> {
    let Expr::Cast { input, to, .. } = expr else { return expr.as_column() };
    let keeps_values = match (input.ty(), *to) {
        (Type::Int2, Type::Int4 | Type::Int8) | (Type::Int4, Type::Int8) | (Type::Float4, Type::Float8) => true,
        (Type::Varchar(_), Type::Text) => true,
        (Type::Decimal { precision, scale }, Type::Decimal { precision: wider, scale: same }) => {
            precision <= wider && scale == same
        }
        _ => false,
    };
    if keeps_values { bare_column(input) } else { None }
}
