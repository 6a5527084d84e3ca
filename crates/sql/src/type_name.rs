//! From the names of types to [`Type`]s.

use model::oids::TYPES;
use model::{Result, SqlError, SqlState, Type};
use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo, TypeModifier};

use crate::scope::{name_parts, refuse};

const MAX_TEXT_LENGTH: u64 = 10_485_760;

/// PostgreSQL's types that Ledgerline lacks.
const MISSING: &str = "bigserial bit box cidr circle daterange inet int4range int8range jsonb line lseg macaddr \
    money numrange path point polygon serial serial2 serial4 serial8 smallserial timetz tsquery tsrange tstzrange \
    tsvector varbit xml";

/// A type as it was named.
pub(crate) struct NamedType {
    pub ty: Type,
    /// Its name in `pg_type`, which a cast gives to its column.
    pub name: String,
    /// For a time: the digits of a second to round to, if fewer than all six.
    pub second_digits: Option<u8>,
}

impl NamedType {
    fn into_array(self) -> Result<Self> {
        refuse(self.second_digits.is_some(), "an array of times with a precision")?;
        Ok(Self { ty: expr::array_type(self.ty)?, ..self })
    }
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
        // As in PostgreSQL, a declared size or number of dimensions means nothing.
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _)) => {
            let mut element = &**element;
            while let DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = element {
                element = inner;
            }
            resolve(element)?.into_array()
        }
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
        ("xid8", []) => Type::Int8,
        (_, []) if let Some(known) = TYPES.iter().find(|known| known.name == name) => {
            refuse(matches!(known.ty, Type::Unknown | Type::Numbered(_)), &format!("type {name}"))?;
            known.ty
        }
        _ if let Some(element) =
            name.strip_prefix('_').filter(|rest| TYPES.iter().any(|known| known.name == *rest)) =>
        {
            by_name(element, modifiers)?.into_array()?.ty
        }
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
        ("varchar", &[length]) => Type::Varchar(Some(length as u32)),
        ("bpchar", &[length]) => Type::Char(Some(length as u32)),
        ("time" | "timestamp" | "timestamptz", [_]) => {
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
