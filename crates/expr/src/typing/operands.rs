//! The types that PostgreSQL's own operators and functions take, where ours take others to the same effect.

use model::Type;

use super::overload::choose;
use crate::functions::overload::{ANY, family};
use crate::type_properties::{Category, classify};

/// The type that PostgreSQL casts each argument to, or else the argument's own. Lengths and scales are left out.
pub fn operand_types(name: &str, types: &[Type]) -> Vec<Type> {
    let is_text = |ty: Type| ty.is_string() || ty == Type::Unknown;
    match (name, types) {
        ("=" | "<>" | "<" | "<=" | ">" | ">=", &[a, b]) => vec![compared_as(a, b), compared_as(b, a)],
        ("+" | "-" | "*" | "/", [a, b]) if a.is_integer() && b.is_integer() => types.to_vec(),
        ("||" | "@>" | "<@" | "&&", &[array, Type::Unknown] | &[Type::Unknown, array]) if array.element().is_some() => {
            vec![array; 2]
        }
        ("||", _) if types.iter().any(|ty| ty.element().is_some()) => types.to_vec(),
        ("||", _) if choose(name, types).is_err() => {
            types.iter().map(|&ty| if is_text(ty) { Type::Text } else { ty }).collect()
        }
        _ => {
            let Ok(overload) = choose(name, types) else { return types.to_vec() };
            let passed_as = |(position, &ty): (usize, &Type)| match overload.parameter(position) {
                Type::Text if position == 0 && has_overload_for(name, ty) => ty,
                parameter if parameter == ANY || parameter.has_records() => ty,
                parameter if parameter.element().is_some() && (parameter == family(ty) || ty == Type::Unknown) => ty,
                parameter => parameter,
            };
            types.iter().enumerate().map(passed_as).collect()
        }
    }
}

/// Whether what takes `text` first can also take this type of string as it is.
fn has_overload_for(name: &str, ty: Type) -> bool {
    let is_match = matches!(name.trim_start_matches('!'), "~" | "~*" | "~~" | "~~*");
    match ty {
        Type::Char(_) => is_match || matches!(name, "length" | "char_length" | "character_length" | "octet_length"),
        _ => is_match && ty == Type::Name,
    }
}

/// Integers are compared with each other as they are, and so are floats, and dates and timestamps.
fn compared_as(own: Type, other: Type) -> Type {
    use Type::*;
    match (own, other) {
        (Varchar(_), Char(_)) => Char(None),
        (Varchar(_), _) | (Char(_), Text | Name) | (Unknown, Varchar(_) | Unknown) => Text,
        (Unknown, _) => other,
        (Time, Interval) => Interval,
        (Float4 | Float8, _) => own,
        (_, Float4 | Float8) if classify(own).0 == Category::Number => Float8,
        (_, Numeric | Decimal { .. }) if own.is_integer() => Numeric,
        (_, Oid) if own.is_integer() => Oid,
        _ => own,
    }
}
