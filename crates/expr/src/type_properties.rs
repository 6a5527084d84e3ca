//! What is true of a type, or of a cast, whatever the value.

use model::{Layout, Type};

use crate::array;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Category {
    Number,
    String,
    Datetime,
    Identifier,
    Other(Type),
}

/// A type's category, and its rank there. A value converts implicitly to any higher rank.
pub(crate) fn classify(ty: Type) -> (Category, u8) {
    match ty {
        Type::Int2 => (Category::Number, 0),
        Type::Int4 => (Category::Number, 1),
        Type::Int8 => (Category::Number, 2),
        Type::Decimal { .. } | Type::Numeric => (Category::Number, 3),
        Type::Float4 => (Category::Number, 4),
        Type::Float8 => (Category::Number, 5),
        Type::InternalChar | Type::NodeTree => (Category::String, 0),
        Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name => (Category::String, 1),
        Type::Reg(_) => (Category::Identifier, 0),
        Type::Oid => (Category::Identifier, 1),
        Type::Date => (Category::Datetime, 0),
        Type::Timestamp => (Category::Datetime, 1),
        Type::TimestampTz => (Category::Datetime, 2),
        other => (Category::Other(other), 0),
    }
}

/// The most digits that an integer or a `Decimal` has before the point, and those it has after.
pub(crate) fn digits(ty: Type) -> Option<(u8, u8)> {
    match ty {
        Type::Int2 => Some((5, 0)),
        Type::Int4 => Some((10, 0)),
        Type::Int8 => Some((19, 0)),
        Type::Decimal { precision, scale } => Some((precision.saturating_sub(scale), scale)),
        _ => None,
    }
}

/// Whether every value survives the cast, which therefore cannot fail and keeps equality and order.
pub fn is_lossless_cast(from: Type, to: Type) -> bool {
    match (from, to) {
        _ if from == to => true,
        _ if to.is_integer() && from.is_integer() => classify(from).1 <= classify(to).1,
        (_, Type::Decimal { .. }) => digits(from).zip(digits(to)).is_some_and(|(a, b)| a.0 <= b.0 && a.1 <= b.1),
        (_, Type::Numeric) => from.is_exact_number(),
        (Type::Int2 | Type::Int4 | Type::Float4, Type::Float8) => true,
        (Type::Jsonb, Type::Json) | (Type::Record(_), Type::Record(_)) => true,
        (Type::Char(None), _) => false,
        (_, Type::Text | Type::Varchar(None)) => from.layout() == Layout::Text,
        (Type::Varchar(Some(a)) | Type::Char(Some(a)), Type::Varchar(Some(b))) => a <= b,
        _ => false,
    }
}

/// Whether equal values may be held differently in a way that operators cannot allow for: by the blanks that pad
/// them, or by the form of their parts.
pub fn needs_key(ty: Type) -> bool {
    matches!(ty, Type::Char(None) | Type::Jsonb | Type::Record(_)) || ty.element().is_some_and(array::is_loose)
}

/// Whether PostgreSQL takes a cast for independent of the session. It reads a quoted literal once, when it parses.
pub fn is_immutable_cast(from: Type, to: Type) -> bool {
    let has_stable_text = |ty: Type| {
        matches!(ty, Type::Date | Type::Timestamp | Type::Interval | Type::Reg(_) | Type::Record(_))
            || ty.element().is_some()
    };
    match (from, to) {
        (Type::Unknown, _) => true,
        _ if from == to => true,
        _ if let (Some(from), Some(to)) = (from.element(), to.element()) => is_immutable_cast(from, to),
        (Type::TimestampTz, _) | (_, Type::TimestampTz) => false,
        _ if from.is_string() => !has_stable_text(to) && to != Type::Time,
        _ => !(to.is_string() && has_stable_text(from)),
    }
}

/// Whether values that are equal are also indistinguishable, as `1.0` and `1.00` are not.
pub fn equal_means_same(ty: Type) -> bool {
    !matches!(ty.element().unwrap_or(ty), Type::Numeric | Type::Float4 | Type::Float8 | Type::Interval)
}
