//! Gives the arrays and elements among a function's arguments one type of element.

use model::{Result, SqlError, Type, Value};

use super::comparison::comparison_type;
use super::overload::{no_such_function, no_such_operator};
use super::{Coercion, call, coerce, common_type, unify};
use crate::array::too_many_dimensions;
use crate::functions::overload::{ANY, ANY_ARRAY};
use crate::functions::{Meaning, overloads};
use crate::{CompareOp, Expr};

pub fn array_type(element: Type) -> Result<Type> {
    match element.array() {
        Some(array) => Ok(array),
        None if element.element().is_some() => Err(too_many_dimensions()),
        None => Err(SqlError::unsupported(format_args!("an array of {element}"))),
    }
}

/// The arguments of `ARRAY[...]`.
pub(super) fn as_elements(args: Vec<Expr>) -> Result<Vec<Expr>> {
    let args = unify("ARRAY", args)?;
    args.first().map(|first| array_type(first.ty())).transpose()?;
    Ok(args)
}

/// The function that `||` stands for, if either side is an array.
pub(super) fn concatenation(left: Type, right: Type) -> Option<&'static str> {
    match (left.element(), right.element()) {
        (None, None) => None,
        (Some(_), None) if right != Type::Unknown => Some("array_append"),
        (None, Some(_)) if left != Type::Unknown => Some("array_prepend"),
        _ => Some("array_cat"),
    }
}

/// Leaves the arguments of any other function as they are.
pub(super) fn with_one_element_type(name: &str, args: Vec<Expr>) -> Result<Vec<Expr>> {
    let Some(overload) = overloads(name).first().filter(|each| each.takes_arrays() && each.takes(args.len())) else {
        return Ok(args);
    };
    let types: Vec<Type> = args.iter().map(Expr::ty).collect();
    let is_containment = matches!(overload.meaning, Some(Meaning::Contains | Meaning::ContainedIn | Meaning::Overlaps));
    if is_containment && types.contains(&Type::Jsonb) {
        return Ok(args);
    }
    let mismatch = || no_such_function(name, &types);
    let mut elements = Vec::new();
    for (position, &ty) in types.iter().enumerate() {
        match overload.parameter(position) {
            ANY_ARRAY if ty != Type::Unknown => elements.push(ty.element().ok_or_else(mismatch)?),
            ANY_ARRAY | ANY => elements.push(ty),
            _ => {}
        }
    }
    if elements == [Type::Unknown] {
        return fail!(DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
    }
    if is_containment && let [a, b] = &types[..] {
        comparison_type(*a, *b).ok_or_else(mismatch)?;
    }
    let element = common_type(name, &elements).map_err(|_| mismatch())?;
    let convert = |(position, arg): (usize, Expr)| match overload.parameter(position) {
        // The result would have to start at 0 too, so the second cast refuses all but an empty array.
        ANY_ARRAY if arg.ty().lower_bound() == 0 && overload.keeps_lower_bound => {
            let array = array_type(element)?;
            coerce(coerce(arg, array, Coercion::Explicit)?, array, Coercion::Implicit)
        }
        ANY_ARRAY if overload.ignores_subscripts && arg.ty().element() == Some(element) => ignoring_subscripts(arg),
        ANY_ARRAY if arg.ty().element() != Some(element) => with_elements(arg, element),
        ANY => array_type(element).and_then(|_| coerce(arg, element, Coercion::Implicit)),
        _ => Ok(arg),
    };
    args.into_iter().enumerate().map(convert).collect()
}

/// Converts an array's elements, and leaves its subscripts as they are.
fn with_elements(array: Expr, element: Type) -> Result<Expr> {
    let coercion = if array.ty().lower_bound() == 0 { Coercion::Explicit } else { Coercion::Implicit };
    coerce(array, array_type(element)?, coercion)
}

/// For a reader that takes only the elements: lets a CASE or COALESCE choose an array that starts at 0, which it would refuse.
pub fn ignoring_subscripts(array: Expr) -> Result<Expr> {
    Ok(match array {
        Expr::Cast { input, to: to @ Type::Array(_), .. } if input.ty().lower_bound() == 0 => {
            let [first, last] = [0, i32::MAX].map(|bound| Expr::Literal(Value::Int(bound.into()), Type::Int4));
            coerce(call("slice", vec![*input, first, last])?, to, Coercion::Assignment)?
        }
        Expr::Coalesce(args) => Expr::Coalesce(args.into_iter().map(ignoring_subscripts).collect::<Result<_>>()?),
        Expr::Case { branches, otherwise } => {
            let branches = branches.into_iter().map(|(test, result)| Ok((test, ignoring_subscripts(result)?)));
            let branches = branches.collect::<Result<_>>()?;
            Expr::Case { branches, otherwise: Box::new(ignoring_subscripts(*otherwise)?) }
        }
        other => other,
    })
}

/// `value op ANY (array)`.
pub fn compare_any(op: CompareOp, value: Expr, array: Expr) -> Result<Expr> {
    let ty = value.ty();
    let element = array.ty().element().unwrap_or(Type::Unknown);
    let shared = comparison_type(ty, element).ok_or_else(|| no_such_operator(op.symbol(), &[ty, element]))?;
    let shared = if shared == Type::Unknown { Type::Text } else { shared };
    let args = vec![coerce(value, shared, Coercion::Implicit)?, with_elements(ignoring_subscripts(array)?, shared)?];
    call(&format!("{}any", op.symbol()), args)
}

pub fn empty_array(ty: Type) -> Expr {
    Expr::Literal(Value::Bytes(Vec::new()), ty)
}
