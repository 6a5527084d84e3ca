//! Leaves out the partitions in which no row can pass a predicate.
//!
//! The predicate is turned once into the set of values that it allows a key's first column, and each partition's bounds
//! are looked up in that. So a long IN list over thousands of partitions costs their sum and not their product.
//!
//! Invariant: a set may have values that the predicate rejects, and never lacks one that it accepts.

use std::collections::{HashMap, HashSet};

use expr::{Column, CompareOp, Expr};
use model::catalog::{Bounds, Member, Partitioning, RangeBound};
use model::{ColumnNumber, Interval, Type, Value};

use super::key_set::{Cut, KeySet};
use crate::logical::{Scan, ScanColumn};

/// The scan's partitions in which a row may pass all of the conjuncts, unless that is all of them.
pub fn prune(scan: &Scan, conjuncts: &[Expr]) -> Option<Partitioning> {
    let all = &scan.table.partitioning;
    let allowed_by_conjuncts = |number: ColumnNumber| {
        let is_it = |source: &ScanColumn| matches!(source, ScanColumn::Stored(stored) if stored.number == number);
        let (column, _) = scan.columns.iter().find(|(_, source)| is_it(source))?;
        Some((number, KeySet::intersection(conjuncts.iter().map(|conjunct| allowed(conjunct, *column)))))
    };
    let allowed: HashMap<_, _> = all.key_columns().into_iter().filter_map(allowed_by_conjuncts).collect();
    if allowed.is_empty() {
        return None;
    }
    let keys: HashMap<_, _> = all.branches.iter().map(|branch| (Some(branch.id), &branch.key)).collect();
    let mut siblings = HashMap::<_, Vec<_>>::new();
    all.members().for_each(|member| siblings.entry(member.parent).or_default().push(member.bounds));

    let mut open = HashSet::from([None]);
    let may_match = |member: Member, open: &HashSet<_>| {
        let key = keys.get(&member.parent).copied().unwrap_or(&all.key);
        let intersects = |allowed: &KeySet| match member.bounds {
            Bounds::Default if key.len() > 1 => true,
            Bounds::Default => {
                let named = KeySet::union(siblings[&member.parent].iter().map(|bounds| first_column(bounds)));
                allowed.intersects(&named.complement())
            }
            bounds => allowed.intersects(&first_column(bounds)),
        };
        open.contains(&member.parent) && allowed.get(&key[0]).is_none_or(intersects)
    };
    for branch in all.members().take(all.branches.len()) {
        if may_match(branch, &open) {
            open.insert(branch.id);
        }
    }
    let leaves = all.partitions.iter().zip(all.members().skip(all.branches.len()));
    let partitions: Vec<_> = leaves.filter(|(_, leaf)| may_match(*leaf, &open)).map(|(it, _)| it.clone()).collect();
    (partitions.len() < all.partitions.len()).then(|| Partitioning {
        key: all.key.clone(),
        partitions,
        strategy: all.strategy,
        branches: all.branches.iter().filter(|branch| open.contains(&Some(branch.id))).cloned().collect(),
        templates: all.templates.clone(),
        loads_after_restores: all.loads_after_restores.clone(),
        ..*all
    })
}

/// The values that bounds name for the key's first column.
fn first_column(bounds: &Bounds) -> KeySet {
    let cut = |bound: &RangeBound| match bound {
        RangeBound::MinValue => Cut::First,
        RangeBound::Value(value) => Cut::Before(value.clone()),
        RangeBound::MaxValue => Cut::Last,
    };
    match bounds {
        Bounds::Default => KeySet::default(),
        Bounds::List(values) => KeySet::union(values.iter().map(KeySet::of)),
        Bounds::Range { from, to } => match &to[..] {
            [RangeBound::Value(last), next, ..] if *next != RangeBound::MinValue => {
                KeySet::between(cut(&from[0]), Cut::after(last))
            }
            _ => KeySet::between(cut(&from[0]), cut(&to[0])),
        },
    }
}

/// The values of a column for which a predicate may be true.
fn allowed(predicate: &Expr, column: Column) -> KeySet {
    let is_column = |expr: &Expr| held_column(expr) == Some(column);
    let found = match predicate {
        Expr::Literal(value, _) if *value != Value::Bool(true) => Some(KeySet::default()),
        Expr::And(parts) => Some(KeySet::intersection(parts.iter().map(|part| allowed(part, column)))),
        Expr::Or(parts) => Some(KeySet::union(parts.iter().map(|part| allowed(part, column)))),
        Expr::Column(_) if is_column(predicate) => Some(KeySet::of(&Value::Bool(true))),
        Expr::IsNull(tested) if is_column(tested) => Some(KeySet::NULL),
        Expr::Not(negated) => match &**negated {
            Expr::IsNull(tested) if is_column(tested) => Some(KeySet::NULL.complement()),
            Expr::Column(_) if is_column(negated) => Some(KeySet::of(&Value::Bool(false))),
            Expr::InList(sought, items)
                if is_column(sought) && items.iter().all(|it| matches!(it, Expr::Literal(..))) =>
            {
                Some(KeySet::union([allowed(negated, column), KeySet::NULL]).complement())
            }
            _ => None,
        },
        Expr::Compare(op, subject, constant) if let Expr::Literal(value, _) = &**constant => {
            compared(subject, *op, value, column)
        }
        Expr::Compare(op, constant, subject) if let Expr::Literal(value, _) = &**constant => {
            compared(subject, op.mirrored(), value, column)
        }
        Expr::InList(sought, items) => {
            let equal = |item: &Expr| match item {
                Expr::Literal(value, _) => compared(sought, CompareOp::Eq, value, column),
                _ => None,
            };
            items.iter().map(equal).collect::<Option<Vec<_>>>().map(KeySet::union)
        }
        _ => None,
    };
    found.unwrap_or_else(KeySet::all)
}

fn compared(subject: &Expr, op: CompareOp, value: &Value, column: Column) -> Option<KeySet> {
    if value.is_null() {
        let of_null = if op == CompareOp::NotDistinct { KeySet::NULL } else { KeySet::default() };
        return (held_column(subject) == Some(column)).then_some(of_null);
    }
    let (low, high, is_exact) = neighbourhood(subject, value, column)?;
    let (below, above) = if is_exact { (low.clone(), high.clone()) } else { (high.clone(), low.clone()) };
    Some(match op {
        CompareOp::Eq | CompareOp::NotDistinct => KeySet::between(low, high),
        CompareOp::LtEq => KeySet::between(Cut::First, high),
        CompareOp::GtEq => KeySet::between(low, Cut::Last),
        CompareOp::Lt => KeySet::between(Cut::First, below),
        CompareOp::Gt => KeySet::between(above, Cut::Last),
        CompareOp::NotEq => KeySet::union([KeySet::between(Cut::First, below), KeySet::between(above, Cut::Last)]),
    })
}

/// Two cuts among a column's values. Below the first, `subject` is less than the constant, and above the second it is
/// greater. If they are exact, it is equal between them.
fn neighbourhood(subject: &Expr, constant: &Value, column: Column) -> Option<(Cut, Cut, bool)> {
    const DAY: i128 = Interval::MICROS_PER_DAY as i128;
    if held_column(subject) == Some(column) {
        return Some((Cut::Before(constant.clone()), Cut::after(constant), true));
    }
    let Expr::Cast { input, to, .. } = subject else { return None };
    let is_finite = |moment: &i128| i64::try_from(*moment).is_ok_and(|moment| expr::TIMESTAMPS.contains(&moment));
    let moment = constant.as_int().filter(|moment| input.as_column() == Some(column) && is_finite(moment))?;
    let day = moment.div_euclid(DAY);
    // A week is more than any time zone is from UTC.
    let (low, high, is_exact) = match (column.ty, to) {
        (Type::Date, Type::Timestamp) => (day + i128::from(moment % DAY != 0), day + 1, true),
        (Type::Date, Type::TimestampTz) => (day - 7, day + 8, false),
        (Type::Timestamp, Type::TimestampTz) => (moment - 7 * DAY, moment + 7 * DAY, false),
        _ => return None,
    };
    Some((Cut::Before(Value::Int(low)), Cut::Before(Value::Int(high)), is_exact))
}

/// A column, perhaps under casts that keep every value as it is held.
fn held_column(expr: &Expr) -> Option<Column> {
    let Expr::Cast { input, to, .. } = expr else { return expr.as_column() };
    let keeps_values = match (input.ty(), *to) {
        (Type::Int2, Type::Int4 | Type::Int8) | (Type::Int4, Type::Int8) | (Type::Float4, Type::Float8) => true,
        (Type::Text | Type::Varchar(_) | Type::Char(Some(_)), Type::Text | Type::Varchar(None)) => true,
        (Type::Decimal { precision, scale }, Type::Decimal { precision: wider, scale: same }) => {
            precision <= wider && scale == same
        }
        _ => false,
    };
    if keeps_values { held_column(input) } else { None }
}

/// Whether SQL orders a type as its values are held. Only such a type can be a partition key.
pub fn compares_as_held(ty: Type) -> bool {
    let column = Column { id: expr::ColumnId(0), ty };
    let comparison = expr::compare(CompareOp::Lt, column.into(), column.into());
    ty.element().is_none() && matches!(comparison, Ok(Expr::Compare(_, left, _)) if held_column(&left).is_some())
}
