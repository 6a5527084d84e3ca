//! The shapes that the planner recognises in scalar expressions.

use std::collections::{BTreeSet, HashMap};

use expr::{Column, ColumnId, CompareOp, Expr, Meaning, equal_means_same};
use model::{Type, Value};
use plan::Window;
use plan::logical::{JoinKind, Logical, ScanColumn};
use plan::lookup::Sides;

pub type ColumnSet = BTreeSet<ColumnId>;

pub fn ids(columns: &[Column]) -> ColumnSet {
    columns.iter().map(|column| column.id).collect()
}

pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> ColumnSet {
    exprs.into_iter().flat_map(Expr::columns).collect()
}

/// Whether it shows the order in which it is evaluated for its rows, as `nextval` does.
pub fn is_swayed_by_order(expr: &Expr) -> bool {
    advances_sequence(expr) || expr.runs_even_if_unused()
}

pub fn advances_sequence(expr: &Expr) -> bool {
    expr.moves_sequence() || expr.calls_any(&[Meaning::NextIdentity])
}

pub fn size(expr: &Expr) -> usize {
    1 + expr.children().into_iter().map(size).sum::<usize>()
}

/// Puts definitions in the place of the columns that they define.
pub fn substitute(mut expr: Expr, definitions: &[(Column, Expr)]) -> Expr {
    expr.replace(&mut |part| {
        let id = part.as_column()?.id;
        definitions.iter().find(|(column, _)| column.id == id).map(|(_, definition)| definition.clone())
    });
    expr
}

pub fn rename(expr: &mut Expr, names: &HashMap<ColumnId, Column>) {
    expr.replace(&mut |part| names.get(&part.as_column()?.id).map(|column| (*column).into()));
}

/// Looks through casts that change neither a value nor the segment that it hashes to.
pub fn uncast(expr: &Expr) -> &Expr {
    beneath_casts(expr, |from, to| match (from, to) {
        (from, to) if from.is_integer() => to.is_exact_number(),
        (Type::Decimal { scale: from, .. }, Type::Decimal { scale: to, .. }) => from <= to,
        (Type::Decimal { .. }, Type::Numeric) => true,
        (Type::Text | Type::Varchar(_) | Type::Char(Some(_)), Type::Text | Type::Varchar(None)) => true,
        _ => false,
    })
}

/// Looks through casts that keep values distinct and in their order. The result may hash to another segment.
pub fn order_source(expr: &Expr) -> &Expr {
    beneath_casts(expr, |from, to| {
        (from, to) == (Type::Date, Type::Timestamp) || expr::is_lossless_cast(from, to) && !expr::needs_key(from)
    })
}

fn beneath_casts(expr: &Expr, is_transparent: fn(Type, Type) -> bool) -> &Expr {
    match expr {
        Expr::Cast { input, to, .. } if is_transparent(input.ty(), *to) => beneath_casts(input, is_transparent),
        _ => expr,
    }
}

/// The column, if the expression is one or only widens an integer one. Its [`Value`]s are then the expression's.
pub fn widened_column(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Cast { input, to, .. } if to.is_integer() && input.ty().is_integer() => {
            widened_column(input).filter(|column| column.ty.layout().width() <= to.layout().width())
        }
        _ => expr.as_column(),
    }
}

/// The column by which a scan could test this value against a run-time filter, if the value is that filter's only one.
pub fn filtered_column(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Cast { input, to: Type::Date, .. } => input.as_column().filter(|column| column.ty == Type::Timestamp),
        _ => widened_column(expr),
    }
}

/// A comparison with a constant, turned so that the constant is on the right.
pub fn as_bound(predicate: &Expr) -> Option<(&Expr, CompareOp, &Value)> {
    let Expr::Compare(op, left, right) = predicate else { return None };
    match (&**left, &**right) {
        (subject, Expr::Literal(value, _)) => Some((subject, *op, value)),
        (Expr::Literal(value, _), subject) => Some((subject, op.mirrored(), value)),
        _ => None,
    }
}

pub fn as_literal(expr: &Expr) -> Option<&Value> {
    if let Expr::Literal(value, _) = expr { Some(value) } else { None }
}

/// An expression that is NULL, and evaluates nothing else, where the guard does not hold.
pub fn only_if(guard: &Expr, expr: Expr) -> Expr {
    if *guard == Expr::TRUE {
        return expr;
    }
    let otherwise = Box::new(Expr::null(expr.ty()));
    Expr::Case { branches: vec![(guard.clone(), expr)], otherwise }
}

pub fn any(mut disjuncts: Vec<Expr>) -> Expr {
    if disjuncts.len() > 1 { Expr::Or(disjuncts) } else { disjuncts.pop().unwrap_or(Expr::FALSE) }
}

/// Whether a predicate cannot be true while all of these columns are NULL.
pub fn rejects_nulls(predicate: &Expr, columns: &ColumnSet) -> bool {
    let is_null = |expr: &Expr| expr.is_null_when(&|id| columns.contains(&id));
    match predicate {
        Expr::And(parts) => parts.iter().any(|part| rejects_nulls(part, columns)),
        Expr::Or(parts) => parts.iter().all(|part| rejects_nulls(part, columns)),
        Expr::Not(negated) if matches!(&**negated, Expr::IsNull(tested) if is_null(tested)) => true,
        _ => is_null(predicate),
    }
}

/// Whether a predicate might keep one of two equal values and drop the other, as `n::text = '1.0'` does.
pub fn tells_equal_values_apart(predicate: &Expr) -> bool {
    fn is_value_of_column(operand: &Expr) -> bool {
        match operand {
            Expr::Cast { input, to, .. } if to.is_exact_number() || matches!(to, Type::Float4 | Type::Float8) => {
                is_value_of_column(input)
            }
            _ => operand.as_column().is_some(),
        }
    }
    let only_compares = matches!(predicate, Expr::Compare(..) | Expr::InList(..) | Expr::IsNull(_));
    let tells_apart =
        |operand: &Expr| !(only_compares && is_value_of_column(operand)) && tells_equal_values_apart(operand);
    match predicate {
        Expr::Column(column) => !equal_means_same(column.ty),
        _ => predicate.children().into_iter().any(tells_apart),
    }
}

/// Whether NOT NULL constraints show that an expression over a plan's rows has a value.
pub fn is_never_null(expr: &Expr, plan: &Logical) -> bool {
    let column = match expr {
        Expr::Column(column) => column,
        Expr::Literal(value, _) => return !value.is_null(),
        Expr::Cast { input, .. } => return is_never_null(input, plan),
        _ => return false,
    };
    match plan {
        Logical::Scan(scan) => scan.columns.iter().any(|(scanned, source)| {
            scanned == column && !matches!(source, ScanColumn::Stored(stored) if !stored.not_null)
        }),
        Logical::Project { input, exprs } => {
            exprs.iter().any(|(output, expr)| output == column && is_never_null(expr, input))
        }
        Logical::Series { series, .. } if series.column == *column => true,
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
            is_never_null(expr, left) || is_never_null(expr, right)
        }
        Logical::Join { kind: JoinKind::Full, .. } => false,
        Logical::Join { left: input, .. }
        | Logical::With { body: input, .. }
        | Logical::Aggregate { input, .. }
        | Logical::Filter { input, .. }
        | Logical::Series { input, .. }
        | Logical::Window { input, .. }
        | Logical::Sort { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. } => is_never_null(expr, input),
        _ => false,
    }
}

/// The bound that a filter puts on a window's only call, if that is a rank.
pub fn last_wanted_rank(window: &Window, filter: &Expr) -> Option<i64> {
    let [(rank, call)] = window.calls.as_slice() else { return None };
    if !call.function.is_rank() || window.exprs().into_iter().any(Expr::is_volatile) {
        return None;
    }
    filter.clone().into_conjuncts().iter().filter_map(as_bound).find_map(|(subject, op, value)| {
        let is_bound =
            widened_column(subject) == Some(*rank) && matches!(op, CompareOp::Lt | CompareOp::LtEq | CompareOp::Eq);
        i64::try_from(value.as_int().filter(|_| is_bound)?).ok()
    })
}

/// The operands of an equality between the two sides of a join.
pub fn equated<'e>(condition: &'e Expr, sides: Sides) -> Option<[&'e Expr; 2]> {
    let Expr::Compare(CompareOp::Eq | CompareOp::NotDistinct, a, b) = condition else { return None };
    sides.are_opposite(a, b).then_some([a, b])
}
