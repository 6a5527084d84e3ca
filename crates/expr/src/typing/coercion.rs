//! Which casts are allowed where, and the type on which several expressions meet.

use itertools::Itertools;
use model::{Registry, Result, SqlError, SqlState, Type, Value};

use super::scale::{self, fixed_scale};
use crate::context::Clock;
use crate::functions::cast;
use crate::time::parse_datetime::mentions_present;
use crate::type_properties::{Category, classify, digits, needs_key};
use crate::vector::cell::Cell;
use crate::{Expr, IntervalStyle};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// The weakest kind of place in which the cast is allowed.
pub(super) fn required(from: Type, to: Type) -> Option<Coercion> {
    let ((from_category, from_rank), (to_category, to_rank)) = (classify(from), classify(to));
    match (from, to) {
        (Type::Unknown, _) | (Type::Time, Type::Interval) => Some(Coercion::Implicit),
        _ if let (Some(from), Type::Array(to) | Type::ZeroBasedArray(to)) = (from.element(), to) => {
            required(from, to.ty())
        }
        (Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid, Type::Oid | Type::Reg(_)) => Some(Coercion::Implicit),
        (Type::Text | Type::Varchar(_), Type::Reg(Registry::Class)) => Some(Coercion::Implicit),
        (Type::Oid | Type::Reg(_), Type::Int4 | Type::Int8) => Some(Coercion::Assignment),
        (Type::Reg(a), Type::Reg(b)) if a != b => None,
        (Type::Json, Type::Jsonb) | (Type::Jsonb, Type::Json) => Some(Coercion::Assignment),
        (Type::Jsonb, _) if to == Type::Bool || to_category == Category::Number => Some(Coercion::Explicit),
        (Type::Int4, Type::InternalChar) | (Type::InternalChar, Type::Int4) => Some(Coercion::Explicit),
        (Type::Int2 | Type::Int8, Type::InternalChar) => None,
        _ if from_category == to_category && from_rank <= to_rank => Some(Coercion::Implicit),
        _ if from_category == to_category || to_category == Category::String => Some(Coercion::Assignment),
        (Type::Timestamp | Type::TimestampTz | Type::Interval, Type::Time) => Some(Coercion::Assignment),
        (Type::Int4, Type::Bool) | (Type::Bool, Type::Int4) => Some(Coercion::Explicit),
        _ => (from_category == Category::String).then_some(Coercion::Explicit),
    }
}

/// Converts to a type, if PostgreSQL allows it in this kind of place. An `Unknown` literal or parameter takes the type.
pub fn coerce(expr: Expr, to: Type, coercion: Coercion) -> Result<Expr> {
    let from = expr.ty();
    let to = match to {
        Type::Array(_) if coercion == Coercion::Explicit => to.with_subscripts_of(from),
        // A vector's subscripts start at 0, which a plain array cannot hold. The second cast refuses all but an empty one.
        Type::Array(element) if matches!(from, Type::Int2Vector | Type::OidVector) => {
            return coerce(coerce(expr, Type::ZeroBasedArray(element), coercion)?, to, coercion);
        }
        other => other,
    };
    if from == to {
        return Ok(expr);
    }
    if required(from, to).is_none_or(|required| required > coercion) {
        let state = if coercion == Coercion::Explicit { SqlState::CANNOT_COERCE } else { SqlState::DATATYPE_MISMATCH };
        return Err(SqlError::new(state, format!("cannot cast type {from} to {to}")));
    }
    let explicit = coercion == Coercion::Explicit;
    let input = match expr {
        // COLLATE leaves a literal untyped. A type without collations loses the mark.
        Expr::Call { function, mut args, ty: Type::Unknown } if function.meaning() == Some(crate::Meaning::Collate) => {
            let value = coerce(args.swap_remove(0), to, coercion)?;
            return Ok(if to.is_collatable() { super::collate(value, function.derivation()) } else { value });
        }
        // It may turn out to be a name, which only a cast can look up.
        Expr::Parameter(number, Type::Unknown) if matches!(to, Type::Reg(_)) => Expr::Parameter(number, Type::Text),
        Expr::Parameter(number, Type::Unknown) => {
            super::ParameterInference::note(number, to);
            // Later uses have no size, and this one must equal them.
            Expr::Parameter(number, to.unconstrained())
        }
        Expr::Literal(Value::Null, _) => return Ok(Expr::null(to)),
        _ if matches!(to.element(), Some(Type::Reg(registry)) if !matches!(registry, Registry::Type | Registry::Class)) =>
        {
            return Err(SqlError::unsupported(format_args!("a cast to {to}")));
        }
        Expr::Literal(ref value, _)
            if depends_on_date_order(value, from, to) || depends_on_interval_style(value, from, to) =>
        {
            expr
        }
        Expr::Literal(ref value, _) if !depends_on_session(value, from, to) => {
            let converted = cast::convert(Cell::of(value, from), from, to, explicit, &Clock::default());
            match converted.and_then(|cell| cell.into_value(to)) {
                Ok(value) => return Ok(Expr::Literal(value, to)),
                Err(error) if from == Type::Unknown => return Err(error),
                // It may lie in a branch that is never taken.
                Err(_) => expr,
            }
        }
        // Which instant it names depends on the session's time zone, but whether it names one does not.
        Expr::Literal(ref value, Type::Unknown) if to.element().unwrap_or(to) == Type::TimestampTz => {
            cast::convert(Cell::of(value, from), from, to, explicit, &Clock::default())?;
            expr
        }
        // A number that was too long for a numeric: see `number_literal`.
        Expr::Cast { input, to: Type::Numeric, .. } if input.ty() == Type::Unknown && classify(to).1 >= 3 => {
            return coerce(*input, to, coercion);
        }
        _ if from == Type::Numeric && classify(to).0 == Category::Number => scale::unseen(expr),
        _ => expr,
    };
    Ok(if input.ty() == to { input } else { Expr::Cast { input: Box::new(input), to, explicit } })
}

/// What to compare, group or sort by in place of a value: itself, unless it [`needs_key`].
pub fn key_of(expr: Expr) -> Expr {
    match expr.ty() {
        ty if !needs_key(ty) => expr,
        Type::Char(None) => coerce(expr, Type::Text, Coercion::Implicit).expect("any string converts to text"),
        ty => {
            let name = if ty.element().is_some() { "array_key" } else { "(key)" };
            Expr::resolved_call(name, vec![expr], Type::Bytea)
        }
    }
}

/// Whether it is a text such as `01/02/2024`, which `DateStyle` decides how to read.
fn depends_on_date_order(value: &Value, from: Type, to: Type) -> bool {
    crate::ValueReader::heeds_date_order(to)
        && from.element().unwrap_or(from).layout() == model::Layout::Text
        && !matches!(value, Value::Text(text) if text.bytes().take_while(u8::is_ascii_digit).count() > 2)
        && is_read_otherwise_by(&Clock { is_day_first: true, ..Clock::default() }, value, from, to)
}

/// Whether it is a text such as `-1 2:00`, whose sign the SQL standard applies to every field.
fn depends_on_interval_style(value: &Value, from: Type, to: Type) -> bool {
    let standard = || Clock { interval_style: Some(IntervalStyle::SqlStandard), ..Clock::default() };
    to.element().unwrap_or(to) == Type::Interval
        && matches!(value, Value::Text(text) if text.contains('-'))
        && is_read_otherwise_by(&standard(), value, from, to)
}

fn is_read_otherwise_by(other: &Clock, value: &Value, from: Type, to: Type) -> bool {
    let read = |clock: &Clock| cast::convert(Cell::of(value, from), from, to, true, clock)?.into_value(to);
    read(&Clock::default()).ok() != read(other).ok()
}

/// Whether the time zone, the clock or a style may decide what a quoted literal of this type means. If one does, [`coerce`]
/// leaves a cast of the untyped text, and whatever keeps the expression for later must read that first.
pub fn is_read_by_settings(to: Type) -> bool {
    let element = to.element().unwrap_or(to);
    matches!(element, Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval)
}

fn depends_on_session(value: &Value, from: Type, to: Type) -> bool {
    let from = from.element().unwrap_or(from);
    let to = to.element().unwrap_or(to);
    let is_datetime = matches!(to, Type::Date | Type::Time | Type::Timestamp);
    matches!(from, Type::TimestampTz | Type::Numbered(_) | Type::Record(_))
        || matches!(to, Type::TimestampTz | Type::Reg(_) | Type::Enum(_))
        || from == Type::Interval && to.layout() == model::Layout::Text
        || to == Type::Tid
        || is_datetime && matches!(value, Value::Text(text) if mentions_present(text))
}

pub(super) fn meet(a: Type, b: Type) -> Option<Type> {
    let ((category, a_rank), (b_category, b_rank)) = (classify(a), classify(b));
    let higher = if b_rank > a_rank { b } else { a };
    match (digits(a), digits(b)) {
        _ if a == b => Some(a),
        _ if let (Some(a), Some(b)) = (a.element(), b.element()) => meet(a, b)?.array(),
        _ if category == Category::Identifier && b.is_integer() => Some(a),
        _ if b_category == Category::Identifier && a.is_integer() => Some(b),
        _ if category != b_category || matches!((a, b), (Type::Reg(_), Type::Reg(_))) => None,
        // Each converts implicitly to the other, so the first stays.
        _ if category == Category::Identifier => Some(a),
        // In PostgreSQL these convert implicitly to a name, and a name only to text.
        _ if matches!((a, b), (Type::Char(_) | Type::Varchar(_), Type::Name)) => Some(b),
        (Some(a), Some(b)) if a.1 == b.1 && !higher.is_integer() => scale::decimal(a.0.max(b.0), a.1),
        _ => Some(higher.unconstrained()),
    }
}

/// PostgreSQL takes any record for any other until it looks at their values. Here a value's fields are known beforehand.
pub(super) fn check_one_shape(types: &[Type]) -> Result<()> {
    let mut records = types.iter().filter(|ty| ty.has_records()).map(|&ty| ty.element().unwrap_or(ty));
    if records.all_equal() {
        Ok(())
    } else {
        Err(SqlError::unsupported("mixing rows whose fields differ in their names or types"))
    }
}

fn meet_all(construct: &str, types: impl IntoIterator<Item = Type>) -> Result<Type> {
    let mut known = types.into_iter().filter(|&ty| ty != Type::Unknown);
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |a, b| {
        check_one_shape(&[a, b])?;
        // PostgreSQL has these in one category, and so finds out only later that they do not convert.
        let is_opaque = |ty| matches!(ty, Type::Bytea | Type::Uuid | Type::Json | Type::Jsonb);
        match meet(a, b) {
            Some(ty) => Ok(ty),
            None if is_opaque(a) && is_opaque(b) => {
                fail!(CANNOT_COERCE, "{construct} could not convert type {b} to {a}")
            }
            None => fail!(DATATYPE_MISMATCH, "{construct} types {a} and {b} cannot be matched"),
        }
    })
}

/// The type that CASE, COALESCE, UNION, VALUES and the like (`construct`, for messages) give these inputs.
///
/// An `Unknown` might be text of any length or a number of any scale. [`unify`] can see which, and so does better.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let ty = meet_all(construct, types.iter().copied())?;
    Ok(if types.contains(&Type::Unknown) { ty.unconstrained() } else { ty })
}

/// Coerces the inputs of CASE, COALESCE and the like to their common type.
pub fn unify(construct: &str, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
    let open = meet_all(construct, exprs.iter().map(Expr::ty))?.unconstrained();
    let is_null = |expr: &Expr| matches!(expr, Expr::Literal(Value::Null, _));
    let settle = |expr: Expr| {
        Ok(fixed_scale(if expr.ty() == Type::Unknown { coerce(expr, open, Coercion::Implicit)? } else { expr }))
    };
    let exprs = exprs.into_iter().map(settle).collect::<Result<Vec<_>>>()?;
    // A NULL has no length or scale to be kept, though its type counts.
    let are_all_null = exprs.iter().all(is_null);
    let deciding = exprs.iter().filter(|expr| !is_null(expr) || are_all_null && expr.ty() != open);
    let narrowest = meet_all(construct, deciding.map(Expr::ty))?;
    let ty = if narrowest.unconstrained() == open { narrowest } else { open };
    exprs.into_iter().map(|expr| coerce(expr, ty, Coercion::Implicit)).collect()
}
