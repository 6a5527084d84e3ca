//! Predicates that follow from others, and can be tested sooner.
//!
//! Invariant: what is derived here is redundant, and can neither fail nor be volatile.

use expr::{Column, ColumnId, CompareOp, Expr};
use model::{Type, Value};
use plan::logical::{JoinKind, Logical};

use crate::scalar::{ColumnSet, any, as_bound, as_literal, widened_column};

/// What a predicate demands of these columns alone: `(a = 1 AND b = 2) OR (a = 3 AND b = 4)` needs `a = 1 OR a = 3`.
pub fn restricted_to(predicate: &Expr, columns: &ColumnSet) -> Option<Expr> {
    match predicate {
        Expr::Or(arms) => arms.iter().map(|arm| restricted_to(arm, columns)).collect::<Option<_>>().map(any),
        Expr::And(parts) => {
            let parts: Vec<Expr> = parts.iter().filter_map(|part| restricted_to(part, columns)).collect();
            (!parts.is_empty()).then(|| Expr::all(parts))
        }
        _ => {
            let usable = predicate.columns().is_subset(columns) && predicate.is_speculable();
            usable.then(|| predicate.clone())
        }
    }
}

/// Something that is true of a column in every row.
#[derive(Clone, PartialEq)]
enum Fact {
    Bound(CompareOp, Value),
    OneOf(Vec<Value>),
}

/// What a join's condition, with what is known of `source`, demands of the rows of `target` that are to match.
pub fn carried_across(condition: &[Expr], source: &Logical, target: &Logical, targets: &ColumnSet) -> Vec<Expr> {
    let mut derived = Vec::new();
    for conjunct in condition {
        let Expr::Compare(op, a, b) = conjunct else { continue };
        let (Some(a), Some(b)) = (widened_column(a), widened_column(b)) else { continue };
        let (to, op, from) = match (targets.contains(&a.id), targets.contains(&b.id)) {
            (true, false) => (a, *op, b),
            (false, true) => (b, op.mirrored(), a),
            _ => continue,
        };
        let carried: Vec<Fact> = facts(source, from.id).into_iter().filter_map(|fact| carry(op, fact)).collect();
        if !carried.is_empty() {
            let known = facts(target, to.id);
            derived.extend(carried.into_iter().filter(|fact| !known.contains(fact)).filter_map(|fact| state(to, fact)));
        }
    }
    derived
}

/// What follows for `x` from `x op y` and a fact about `y`.
fn carry(op: CompareOp, fact: Fact) -> Option<Fact> {
    use CompareOp::*;
    match (op, fact) {
        (Eq | NotDistinct, fact) => Some(fact),
        (Lt | LtEq, Fact::Bound(Lt | LtEq | Eq, value)) => Some(Fact::Bound(LtEq, value)),
        (Gt | GtEq, Fact::Bound(Gt | GtEq | Eq, value)) => Some(Fact::Bound(GtEq, value)),
        _ => None,
    }
}

/// The fact as a predicate, unless it names an integer that the column's type cannot hold.
fn state(column: Column, fact: Fact) -> Option<Expr> {
    let literal = |value: Value| {
        let fits = match (column.ty, &value) {
            (Type::Int2, Value::Int(number)) => i16::try_from(*number).is_ok(),
            (Type::Int4, Value::Int(number)) => i32::try_from(*number).is_ok(),
            _ => true,
        };
        fits.then_some(Expr::Literal(value, column.ty))
    };
    let subject = Box::new(column.into());
    Some(match fact {
        Fact::Bound(op, value) => Expr::Compare(op, subject, Box::new(literal(value)?)),
        Fact::OneOf(values) => Expr::InList(subject, values.into_iter().map(literal).collect::<Option<_>>()?),
    })
}

fn facts(node: &Logical, id: ColumnId) -> Vec<Fact> {
    match node {
        Logical::Filter { input, predicate } => {
            let mut facts = facts(input, id);
            read_facts(predicate, id, &mut facts);
            facts
        }
        Logical::Project { input, exprs } => {
            let source = exprs.iter().find(|(column, _)| column.id == id).and_then(|(_, expr)| widened_column(expr));
            source.map_or_else(Vec::new, |source| facts(input, source.id))
        }
        Logical::Join { kind: JoinKind::Full, .. } => Vec::new(),
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => [facts(left, id), facts(right, id)].concat(),
        Logical::Join { left: input, .. }
        | Logical::Aggregate { input, .. }
        | Logical::Window { input, .. }
        | Logical::Series { input, .. }
        | Logical::Sort { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. }
        | Logical::With { body: input, .. } => facts(input, id),
        _ => Vec::new(),
    }
}

fn read_facts(predicate: &Expr, id: ColumnId, facts: &mut Vec<Fact>) {
    let is_subject = |expr: &Expr| widened_column(expr).is_some_and(|column| column.id == id);
    match predicate {
        Expr::And(parts) => parts.iter().for_each(|part| read_facts(part, id, facts)),
        Expr::InList(sought, items) if is_subject(sought) => {
            facts.extend(items.iter().map(|item| as_literal(item).cloned()).collect::<Option<_>>().map(Fact::OneOf));
        }
        _ => {
            let bound = as_bound(predicate).filter(|(subject, ..)| is_subject(subject));
            facts.extend(bound.map(|(_, op, value)| Fact::Bound(op, value.clone())));
        }
    }
}
