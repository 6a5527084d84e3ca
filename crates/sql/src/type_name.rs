//! From the names of types to [`Type`]s.

use model::{Result, SqlError, SqlState, Type};
use sqlparser::ast::{CharacterLength, DataType, ExactNumberInfo, TimezoneInfo, TypeModifier};

use crate::scope::name_parts;

const MAX_TEXT_LENGTH: u64 = 10_485_760;

/// PostgreSQL's types that Ledgerline lacks.
const MISSING: &str = "bigserial bit box cidr circle daterange inet int4range int8range json jsonb line lseg macaddr \
    money numrange path point polygon serial serial2 serial4 serial8 smallserial timetz tsquery tsrange tstzrange \
    tsvector varbit xml regclass regnamespace regproc regprocedure regrole regtype";

/// A type as it was named.
pub(crate) struct NamedType {
    pub ty: Type,
    /// Its name in `pg_type`, which a cast gives to its column.
    pub name: String,
    /// For a time: the digits of a second to round to, if fewer than all six.
    pub second_digits: Option<u8>,
}

pub(crate) fn resolve(data_type: &DataType) -> Result<NamedType> {
    let unsupported = || SqlError::unsupported(format!("type {}", data_type.to_string().to_lowercase()));
    let length = |length: &Option<CharacterLength>| match length {
        None => Ok(None),
        Some(CharacterLength::IntegerLength { length, unit: None }) => Ok(Some(*length)),
        Some(_) => Err(unsupported()),
    };
    let zoned = |zone: &TimezoneInfo| matches!(zone, TimezoneInfo::WithTimeZone | TimezoneInfo::Tz);
    match data_type {
        DataType::Character(n) | DataType::Char(n) => by_name("bpchar", &[length(n)?.unwrap_or(1)]),
        DataType::CharacterVarying(n) | DataType::CharVarying(n) | DataType::Varchar(n) => {
            by_name("varchar", length(n)?.as_slice())
        }
        DataType::Numeric(digits) | DataType::Decimal(digits) | DataType::Dec(digits) => match *digits {
            ExactNumberInfo::None => by_name("numeric", &[]),
            ExactNumberInfo::Precision(precision) => by_name("numeric", &[precision]),
            ExactNumberInfo::PrecisionAndScale(precision, scale) => {
                by_name("numeric", &[precision, u64::try_from(scale).map_err(|_| unsupported())?])
            }
        },
        DataType::Float(ExactNumberInfo::Precision(1..=24)) => by_name("float4", &[]),
        DataType::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) | DataType::DoublePrecision => {
            by_name("float8", &[])
        }
        DataType::Time(digits, zone) => by_name(if zoned(zone) { "timetz" } else { "time" }, digits.as_slice()),
        DataType::Timestamp(digits, zone) => {
            by_name(if zoned(zone) { "timestamptz" } else { "timestamp" }, digits.as_slice())
        }
        DataType::Interval { fields: None, precision: None } => by_name("interval", &[]),
        DataType::Array(_) => Err(SqlError::unsupported("an array")),
        DataType::Custom(name, modifiers) => {
            let number = |modifier: &TypeModifier| match modifier {
                TypeModifier::Number(digits, _) => digits.parse().map_err(|_| unsupported()),
                _ => Err(unsupported()),
            };
            let modifiers = modifiers.iter().map(number).collect::<Result<Vec<u64>>>()?;
            let parts = name_parts(name)?;
            by_name(parts.strip_prefix(&["pg_catalog".to_owned()]).unwrap_or(&parts).join(".").as_str(), &modifiers)
        }
        _ => Err(unsupported()),
    }
}

pub(crate) fn by_name(name: &str, modifiers: &[u64]) -> Result<NamedType> {
    let name = match name {
        "boolean" => "bool",
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        other => other,
    };
    let invalid = |message: String| Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    let mut second_digits = None;
    let ty = match (name, modifiers) {
        ("bool", []) => Type::Bool,
        ("int2", []) => Type::Int2,
        ("int4", []) => Type::Int4,
        ("int8" | "oid" | "xid8", []) => Type::Int8,
        ("float4", []) => Type::Float4,
        ("float8", []) => Type::Float8,
        ("text" | "name", []) => Type::Text,
        ("char", []) => Type::Char(Some(1)),
        ("date", []) => Type::Date,
        ("interval", []) => Type::Interval,
        ("uuid", []) => Type::Uuid,
        ("bytea", []) => Type::Bytea,
        ("numeric", []) => Type::Numeric,
        ("numeric", [0, ..]) => return invalid("NUMERIC precision 0 must be between 1 and 1000".to_owned()),
        ("numeric", &[precision] | &[precision, _]) => {
            let scale = modifiers.get(1).copied().unwrap_or(0);
            if precision > Type::MAX_PRECISION.into() || scale > precision {
                return Err(SqlError::unsupported(format!("type numeric({precision},{scale})"))
                    .hint("A numeric holds at most 38 digits, and its scale is at most its precision."));
            }
            Type::Decimal { precision: precision as u8, scale: scale as u8 }
        }
        ("varchar" | "bpchar", [length]) if !(1..=MAX_TEXT_LENGTH).contains(length) => {
            return invalid(format!("length for type {name} must be between 1 and {MAX_TEXT_LENGTH}"));
        }
        ("varchar", [] | [_]) => Type::Varchar(modifiers.first().map(|length| *length as u32)),
        ("bpchar", [] | [_]) => Type::Char(modifiers.first().map(|length| *length as u32)),
        ("time" | "timestamp" | "timestamptz", [] | [_]) => {
            second_digits = modifiers.first().filter(|digits| **digits < 6).map(|digits| *digits as u8);
            match name {
                "time" => Type::Time,
                "timestamp" => Type::Timestamp,
                _ => Type::TimestampTz,
            }
        }
        _ if MISSING.split_whitespace().any(|missing| missing == name) => {
            return Err(SqlError::unsupported(format!("type {name}")));
        }
        (_, [_, ..]) if by_name(name, &[]).is_ok() => {
            return Err(crate::syntax::syntax_error(format!("type modifier is not allowed for type \"{name}\"")));
        }
        _ => return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))),
    };
    Ok(NamedType { ty, name: name.to_owned(), second_digits })
}

/// Text is always compared as bytes, so only the names for that are accepted.
pub(crate) fn check_collation(name: &[String]) -> Result<()> {
    match name.last().map(String::as_str) {
        Some("C" | "POSIX" | "default" | "ucs_basic") => Ok(()),
        _ => Err(SqlError::unsupported(format!("collation \"{}\"", name.join(".")))),
    }
}

/// The same type without its length or precision.
pub(crate) fn unconstrained(ty: Type) -> Type {
    match ty {
        Type::Decimal { .. } => Type::Numeric,
        Type::Varchar(_) => Type::Varchar(None),
        Type::Char(_) => Type::Char(None),
        other => other,
    }
}
