//! The condition that a row belongs in a partition.
//!
//! Invariant: a condition is never NULL, so its negation is true of exactly the other rows. Both are made of plain
//! comparisons, which lets zones prove without reading a file that none of its rows is astray.

use expr::{Column, CompareOp, Expr};
use model::catalog::{Bounds, Partitioning, RangeBound};
use model::{ColumnNumber, ObjectId, Result, Value};

/// Whether a row is within the bounds of a member, and of each branch that it is in.
pub fn is_in_partition(all: &Partitioning, id: ObjectId, column: &impl Fn(ColumnNumber) -> Column) -> Result<Expr> {
    let mut levels = Vec::new();
    for member in all.path(id) {
        let key: Vec<_> = all.key_under(member.parent).iter().copied().map(column).collect();
        levels.push(match member.bounds {
            Bounds::Default => {
                let named = joined(all.children(member.parent).map(|sibling| sibling.bounds));
                negated(any(named.iter().map(|bounds| is_within(bounds, &key)).collect::<Result<_>>()?))
            }
            bounds => is_within(bounds, &key)?,
        });
    }
    Ok(Expr::all(levels))
}

/// Whether bounds name a row's key.
pub fn is_within(bounds: &Bounds, key: &[Column]) -> Result<Expr> {
    let is_null = |column: &Column| Expr::IsNull(Box::new((*column).into()));
    let mut parts: Vec<_> = key.iter().map(|column| negated(is_null(column))).collect();
    match bounds {
        Bounds::Default => Ok(Expr::FALSE),
        Bounds::Range { from, to } => {
            parts.extend([reaches(key, from)?, negated(reaches(key, to)?)]);
            Ok(Expr::And(parts))
        }
        Bounds::List(values) => {
            let items: Vec<_> = values.iter().filter(|it| !it.is_null()).map(|it| literal(it, key[0])).collect();
            let has_null = items.len() < values.len();
            parts.push(if items.is_empty() { Expr::FALSE } else { expr::in_list(key[0].into(), items)? });
            Ok(any([Expr::And(parts)].into_iter().chain(has_null.then(|| is_null(&key[0]))).collect()))
        }
    }
}

/// The opposite of a condition, with NOT moved inwards.
pub fn negated(condition: Expr) -> Expr {
    match condition {
        Expr::Literal(Value::Bool(truth), ty) => Expr::Literal(Value::Bool(!truth), ty),
        Expr::And(parts) => Expr::Or(parts.into_iter().map(negated).collect()),
        Expr::Or(parts) => Expr::And(parts.into_iter().map(negated).collect()),
        Expr::Not(inner) => *inner,
        Expr::Compare(CompareOp::GtEq, left, right) => Expr::Compare(CompareOp::Lt, left, right),
        Expr::Compare(CompareOp::Lt, left, right) => Expr::Compare(CompareOp::GtEq, left, right),
        other => Expr::Not(Box::new(other)),
    }
}

/// Whether a key without NULLs is at or above a bound.
fn reaches(key: &[Column], bound: &[RangeBound]) -> Result<Expr> {
    let value = match bound.first() {
        None | Some(RangeBound::MinValue) => return Ok(Expr::TRUE),
        Some(RangeBound::MaxValue) => return Ok(Expr::FALSE),
        Some(RangeBound::Value(value)) => value,
    };
    let compare = |op| expr::compare(op, key[0].into(), literal(value, key[0]));
    match reaches(&key[1..], &bound[1..])? {
        rest if rest == Expr::TRUE => compare(CompareOp::GtEq),
        rest => Ok(Expr::Or(vec![compare(CompareOp::Gt)?, Expr::And(vec![compare(CompareOp::Eq)?, rest])])),
    }
}

/// The same keys in fewer bounds: ten years of days become one range.
fn joined<'a>(bounds: impl Iterator<Item = &'a Bounds>) -> Vec<Bounds> {
    let mut sorted: Vec<_> = bounds.filter(|bounds| **bounds != Bounds::Default).collect();
    sorted.sort_by(|a, b| a.compare(b));
    let mut joined = Vec::new();
    for next in sorted {
        match (joined.last_mut(), next) {
            (Some(Bounds::List(values)), Bounds::List(more)) => values.extend_from_slice(more),
            (Some(Bounds::Range { to: end, .. }), Bounds::Range { from, to }) if end == from => end.clone_from(to),
            _ => joined.push(next.clone()),
        }
    }
    joined
}

fn any(mut parts: Vec<Expr>) -> Expr {
    if parts.len() > 1 { Expr::Or(parts) } else { parts.pop().unwrap_or(Expr::FALSE) }
}

fn literal(value: &Value, column: Column) -> Expr {
    Expr::Literal(value.clone(), column.ty)
}
