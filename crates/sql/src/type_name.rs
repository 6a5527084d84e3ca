//! From the names of types to [`Type`]s.

use expr::Collation;
use model::oids::TYPES;
use model::{ObjectId, Result, SqlError, SqlState, Type};

use crate::ast;
use crate::refusal::refuse;

pub use model::oids::ARRAY_OFFSET as ROW_ARRAY_OFFSET;

const ALL_SECOND_DIGITS: u8 = 6;
const MAX_TEXT_LENGTH: u64 = 10_485_760;

/// PostgreSQL's types that Ledgerline lacks.
const MISSING: &str = "bit box cidr circle daterange inet int4range int8range jsonpath line lseg macaddr \
    money numrange path point polygon timetz tsquery tsrange tstzrange \
    tsvector varbit xml";

/// A type as it was named.
pub(crate) struct NamedType {
    pub ty: Type,
    /// For a time: the digits of a second to round to, if they were given.
    pub second_digits: Option<u8>,
    /// If it is one, `ty` is its base type.
    pub domain: Option<ObjectId>,
}

impl NamedType {
    pub fn into_array(self) -> Result<Self> {
        refuse(self.domain.is_some(), "an array of a domain")?;
        refuse(rounded_digits(self.second_digits).is_some(), "an array of times with a precision")?;
        Ok(Self { ty: expr::array_type(self.ty)?, second_digits: None, domain: None })
    }
}

/// What is kept of a time's precision.
pub(crate) fn second_digits(written: u64) -> u8 {
    written.min(ALL_SECOND_DIGITS.into()) as u8
}

/// The digits of a second, if they are fewer than a time has.
pub(crate) fn rounded_digits(digits: Option<u8>) -> Option<u8> {
    digits.filter(|digits| *digits < ALL_SECOND_DIGITS)
}

/// The name of the type, if that is what was not found.
pub(crate) fn missing_type(error: &SqlError) -> Option<&str> {
    let name = error.message.strip_prefix("type \"")?.strip_suffix("\" does not exist");
    name.filter(|_| error.state == SqlState::UNDEFINED_OBJECT)
}

/// Whether the name hides a user's type.
pub fn is_built_in_type(name: &str) -> bool {
    !by_name(name, &[]).is_err_and(|error| missing_type(&error).is_some())
}

const QUOTED_DOT_HINT: &str = "A dot within quotes is part of the name.";
const SOUGHT_IN: &str = "It was sought in the schema ";

/// The schema that was written before the name of a missing type.
pub(crate) fn schema_of_missing_type(error: &SqlError) -> Option<&str> {
    let name = missing_type(error)?;
    match error.hint.as_deref() {
        Some(QUOTED_DOT_HINT) => error.detail.as_deref()?.strip_prefix(SOUGHT_IN)?.strip_suffix('.'),
        _ => name.split_once('.').filter(|(_, own)| !own.contains('.')).map(|(schema, _)| schema),
    }
}

/// `None` if it may be a user's, which only the binder can find.
pub(crate) fn resolve_if_built_in(written: &ast::TypeName) -> Result<Option<NamedType>> {
    match resolve(written) {
        Err(error) if missing_type(&error).is_some() => Ok(None),
        named => named.map(Some),
    }
}

pub(crate) fn resolve(written: &ast::TypeName) -> Result<NamedType> {
    let ast::TypeName { name, modifiers, is_array, has_quoted_dot, schema, position } = written;
    refuse(name == "interval" && !modifiers.is_empty(), "an interval type with fields or a precision")?;
    let unsigned = |modifier: &i32| {
        // A type that takes no modifier at all says so first.
        let negative =
            |_| by_name(name, &[1]).and(Err(SqlError::unsupported(format!("type {name} with a negative modifier"))));
        u64::try_from(*modifier).or_else(negative)
    };
    let explain = |error: SqlError| match schema {
        Some(schema) => error.detail(format!("{SOUGHT_IN}{schema}.")).hint(QUOTED_DOT_HINT),
        None if *has_quoted_dot => error.hint(QUOTED_DOT_HINT),
        None => error,
    };
    let named = by_name(name, &modifiers.iter().map(unsigned).collect::<Result<Vec<_>>>()?)
        .map_err(|error| explain(error).at(*position))?;
    if *is_array { named.into_array() } else { Ok(named) }
}

pub(crate) fn by_name(name: &str, modifiers: &[u64]) -> Result<NamedType> {
    let invalid = |message: String| Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    let mut second_digits = None;
    let ty = match (name, modifiers) {
        (_, []) if let Some(known) = TYPES.iter().find(|known| known.name == name) => {
            let is_only_read = matches!(known.ty, Type::Xid | Type::AclItem | Type::NodeTree | Type::AnyArray);
            refuse(is_only_read || matches!(known.ty, Type::Unknown | Type::Record(_)), &format!("type {name}"))?;
            known.ty
        }
        _ if let Some(element) =
            name.strip_prefix('_').filter(|rest| TYPES.iter().any(|known| known.name == *rest)) =>
        {
            by_name(element, modifiers)?.into_array()?.ty
        }
        // These domains are read as their base types.
        ("information_schema.sql_identifier", []) => Type::Name,
        ("information_schema.character_data", []) => Type::Varchar(None),
        ("information_schema.yes_or_no", []) => Type::Varchar(Some(3)),
        ("information_schema.cardinal_number", []) => Type::Int4,
        ("information_schema.time_stamp", []) => return by_name("timestamptz", &[2]),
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
        ("time" | "timestamp" | "timestamptz", &[digits]) => {
            second_digits = Some(self::second_digits(digits));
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
            return Err(grammar::syntax_error(format!("type modifier is not allowed for type \"{name}\"")));
        }
        _ => return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))),
    };
    Ok(NamedType { ty, second_digits, domain: None })
}

pub(crate) fn check_collation(name: &[String]) -> Result<()> {
    match name.last().map(String::as_str) {
        Some(name) if Collation::named(name).is_some() => Ok(()),
        _ => Err(SqlError::unsupported(format!("collation \"{}\"", name.join(".")))
            .hint("pg_collation lists those that there are, such as \"C.utf8\" and \"en-US-x-icu\".")),
    }
}

/// The collation of a column that is declared with this one. No synonym of "C" is kept apart, so two such columns could
/// conflict unnoticed.
pub(crate) fn column_collation(name: &str) -> Result<Collation> {
    match Collation::named(name) {
        Some(collation) if collation != Collation::C || name == "C" => Ok(collation),
        _ => Err(SqlError::unsupported(format!("a column of collation \"{name}\""))
            .hint("Use COLLATE \"C\", which sorts the same way.")),
    }
}

pub(crate) fn check_collatable(ty: Type) -> Result<()> {
    match ty.is_collatable() {
        true => Ok(()),
        false => Err(SqlError::new(SqlState::DATATYPE_MISMATCH, format!("collations are not supported by type {ty}"))),
    }
}
