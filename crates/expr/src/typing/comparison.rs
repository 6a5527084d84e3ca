//! Gives the sides of a comparison one type.
//!
//! Scans skip data by conditions of the form `column op literal`. So where the common type would put a cast on the
//! column, [`crate::simplify`] restates the literal in the column's own type, whenever that selects the same rows.

use model::{Result, Rule, Rules, Type, Value};

use super::coercion::{common_type, key_of, meet};
use super::overload::no_such_operator;
use super::scale::{self, covering};
use super::{Coercion, coerce};
use crate::functions::cast::fixed_scale_of;
use crate::numeric::{self, Rounding};
use crate::time::{self, DAY};
use crate::type_properties::{Category, classify, is_lossless_cast};
use crate::vector::cell::Cell;
use crate::{CompareOp, Expr};

/// Coerces both sides to one type, in which they compare exactly as PostgreSQL's operator would.
pub fn compare(op: CompareOp, left: Expr, right: Expr) -> Result<Expr> {
    let [left, right] = alike(op, vec![left, right])?.try_into().expect("two went in");
    Ok(Expr::Compare(op, Box::new(left), Box::new(right)))
}

/// `sought IN (items)`.
pub fn in_list(sought: Expr, mut items: Vec<Expr>) -> Result<Expr> {
    items.insert(0, sought);
    let mut items = alike(CompareOp::Eq, items)?;
    Ok(Expr::InList(Box::new(items.remove(0)), items))
}

/// PostgreSQL gives the items of an IN list that use no column of their own query, if there are several, the type that they
/// have in common with the sought value. That can round a number to a float, move a time that the clocks skip, or decide
/// whether a string's last blanks count, unlike a comparison with each.
pub fn items_of_in(sought: Type, items: Vec<Expr>, is_fixed: impl Fn(&Expr) -> bool) -> Result<Vec<Expr>> {
    use Type::*;
    let fixed = items.iter().filter(|item| is_fixed(item)).map(Expr::ty);
    let types: Vec<Type> = [sought].into_iter().chain(fixed).collect();
    match common_type("IN", &types).map(Type::unconstrained) {
        // In PostgreSQL a "char" has no type in common with a string.
        _ if types.contains(&InternalChar) => Ok(items),
        Ok(ty @ (Float4 | Float8 | TimestampTz | Text | Varchar(_) | Char(_) | Name)) if types.len() > 2 => {
            let convert = |item| if is_fixed(&item) { coerce(item, ty, Coercion::Implicit) } else { Ok(item) };
            items.into_iter().map(convert).collect()
        }
        _ => Ok(items),
    }
}

pub(super) fn comparison_type(a: Type, b: Type) -> Option<Type> {
    use Type::*;
    match (a, b) {
        (Json | Void, _) | (_, Json | Void) => None,
        _ if [a, b].iter().any(|ty| ty.element() == Some(Json)) => None,
        _ if a == b => Some(a),
        _ if a.element().zip(b.element()).is_some_and(|(a, b)| a.unconstrained() != b.unconstrained()) => None,
        (Unknown, known) | (known, Unknown) => Some(known.unconstrained()),
        (Char(_), Char(_) | Varchar(_)) | (Varchar(_), Char(_)) => Some(Char(None)),
        (Time, Interval) | (Interval, Time) => Some(Interval),
        _ => match meet(a, b)? {
            Float4 => Some(Float8),
            Reg(_) => Some(Oid),
            Numeric => covering([a, b]).or(Some(Numeric)),
            ty if classify(ty).0 == Category::String => Some(Text),
            ty => Some(ty),
        },
    }
}

pub(super) fn alike(op: CompareOp, operands: Vec<Expr>) -> Result<Vec<Expr>> {
    let has_xid = operands.iter().any(|operand| operand.ty() == Type::Xid);
    let operands = if has_xid { xids_as_numbers(op, operands)? } else { operands };
    let shared_type = |operands: &[Expr]| {
        operands.iter().map(Expr::ty).try_fold(operands[0].ty(), |a, b| {
            comparison_type(a, b).ok_or_else(|| no_such_operator(op.symbol(), &[a, b]))
        })
    };
    let open = match shared_type(&operands)?.unconstrained() {
        Type::Unknown => Type::Text,
        ty => ty,
    };
    let settle = |operand: Expr| {
        Ok(scale::unseen(if operand.ty() == Type::Unknown {
            coerce(operand, open, Coercion::Implicit)?
        } else {
            operand
        }))
    };
    let operands = operands.into_iter().map(settle).collect::<Result<Vec<_>>>()?;
    let ty = shared_type(&operands)?;
    let convert = |operand: Expr| match operand.ty() {
        Type::Char(Some(_)) => Ok(operand),
        from if classify(ty).0 == Category::String && is_lossless_cast(from, ty) => Ok(key_of(operand)),
        _ => coerce(operand, ty, Coercion::Implicit).map(key_of),
    };
    operands.into_iter().map(convert).collect()
}

/// An `xid` has no order, and can equal only another or an `integer`.
fn xids_as_numbers(op: CompareOp, operands: Vec<Expr>) -> Result<Vec<Expr>> {
    let is_equality = matches!(op, CompareOp::Eq | CompareOp::NotEq);
    let as_number = |operand: Expr| match operand.ty() {
        Type::Xid | Type::Unknown if is_equality => {
            let input = Box::new(coerce(operand, Type::Xid, Coercion::Implicit)?);
            Ok(Expr::Cast { input, to: Type::Int8, explicit: true })
        }
        Type::Int2 | Type::Int4 if is_equality => Ok(operand),
        other => Err(no_such_operator(op.symbol(), &[Type::Xid, other])),
    };
    operands.into_iter().map(as_number).collect()
}

/// Puts a comparison's literal on the right, and takes the casts off its left where it can.
///
/// `zone_offset` is that of the session, if it is known and never changes.
pub(crate) fn bare_operand(expr: Expr, zone_offset: Option<i64>, rules: &Rules) -> Expr {
    match expr {
        Expr::Compare(op, left, right)
            if matches!(*left, Expr::Literal(..)) && !matches!(*right, Expr::Literal(..)) =>
        {
            bare_operand(Expr::Compare(op.mirrored(), right, left), zone_offset, rules)
        }
        Expr::Compare(op, ref left, ref right) => {
            let Expr::Cast { input, to, .. } = &**left else { return expr };
            let Some((floor, is_exact)) = floor_in(input.ty(), *to, right, zone_offset) else { return expr };
            let op = match op {
                _ if is_exact => op,
                CompareOp::Lt | CompareOp::LtEq => CompareOp::LtEq,
                CompareOp::Gt | CompareOp::GtEq => CompareOp::Gt,
                _ => return expr,
            };
            if !rules.try_fire(Rule::CastUnwrapping) {
                return expr;
            }
            bare_operand(Expr::Compare(op, input.clone(), Box::new(floor)), zone_offset, rules)
        }
        Expr::InList(ref sought, ref items) => {
            let Expr::Cast { input, to, .. } = &**sought else { return expr };
            let exactly = |item| {
                floor_in(input.ty(), *to, item, zone_offset).and_then(|(floor, is_exact)| is_exact.then_some(floor))
            };
            match items.iter().map(exactly).collect() {
                Some(items) if rules.try_fire(Rule::CastUnwrapping) => {
                    bare_operand(Expr::InList(input.clone(), items), zone_offset, rules)
                }
                _ => expr,
            }
        }
        _ => expr,
    }
}

/// The greatest value of the type that is not above a literal, and whether the two are equal.
///
/// There is an answer only if the cast from the type to `cast_to` keeps all values distinct and in order. That need not be
/// the literal's type: a string of limited length is compared with text as it is.
fn floor_in(ty: Type, cast_to: Type, literal: &Expr, zone_offset: Option<i64>) -> Option<(Expr, bool)> {
    let Expr::Literal(value, literal_type) = literal else { return None };
    let (floor, is_exact) = match (Cell::of(value, *literal_type), ty, cast_to) {
        (Cell::Int(at), Type::Date | Type::Timestamp, Type::Timestamp | Type::TimestampTz) if time::is_finite(at) => {
            let local = at + if *literal_type == Type::TimestampTz { zone_offset? } else { 0 };
            let unit = if ty == Type::Date { DAY } else { 1 };
            (Value::Int(local.div_euclid(unit).into()), local % unit == 0)
        }
        _ if !is_lossless_cast(ty, cast_to) => return None,
        (Cell::Text(_), ..) if !matches!(ty, Type::Char(_)) => (value.clone(), true),
        (Cell::Int(value), ..) if ty.is_integer() => (Cell::Int(value).into_value(ty).ok()?, true),
        (Cell::Numeric(value), ..) => {
            let floor = numeric::round(&value, fixed_scale_of(ty)?.into(), Rounding::Down).ok()?;
            let is_exact = floor.compare(&value).is_eq();
            let cell =
                if ty.is_integer() { Cell::Int(numeric::to_integer(&floor)?.try_into().ok()?) } else { floor.into() };
            (cell.into_value(ty).ok()?, is_exact)
        }
        _ => return None,
    };
    Some((Expr::Literal(floor, ty), is_exact))
}
