//! PostgreSQL's numbers for types.

use model::{Result, SqlError, Type};
use pgwire::messages::data::FieldDescription;

const OIDS: [(u32, Type); 18] = [
    (16, Type::Bool),
    (17, Type::Bytea),
    (20, Type::Int8),
    (21, Type::Int2),
    (23, Type::Int4),
    (25, Type::Text),
    (700, Type::Float4),
    (701, Type::Float8),
    (705, Type::Unknown),
    (1042, Type::Char(None)),
    (1043, Type::Varchar(None)),
    (1082, Type::Date),
    (1083, Type::Time),
    (1114, Type::Timestamp),
    (1184, Type::TimestampTz),
    (1186, Type::Interval),
    (1700, Type::Numeric),
    (2950, Type::Uuid),
];

pub fn oid(ty: Type) -> u32 {
    let bare = match ty {
        Type::Decimal { .. } => Type::Numeric,
        Type::Char(_) => Type::Char(None),
        Type::Varchar(_) => Type::Varchar(None),
        Type::Unknown => Type::Text,
        other => other,
    };
    OIDS.iter().find(|(_, listed)| *listed == bare).expect("every type is listed").0
}

/// Zero asks the server to infer the type.
pub fn parameter_type(oid: u32) -> Result<Type> {
    let listed = OIDS.iter().find(|(listed, _)| *listed == oid).map(|(_, ty)| *ty);
    listed
        .or((oid == 0).then_some(Type::Unknown))
        .ok_or_else(|| SqlError::unsupported(format_args!("a parameter of the type with oid {oid}")))
}

pub fn describe(name: &str, ty: Type, format: expr::Format) -> FieldDescription {
    let size = match ty {
        Type::Bool => 1,
        Type::Uuid => 16,
        Type::Decimal { .. } | Type::Numeric => -1,
        _ => ty.layout().width().map_or(-1, |width| width as i16),
    };
    let modifier = match ty {
        Type::Decimal { precision, scale } => (i32::from(precision) << 16 | i32::from(scale)) + 4,
        Type::Char(Some(length)) | Type::Varchar(Some(length)) => length as i32 + 4,
        _ => -1,
    };
    FieldDescription::new(name.to_owned(), 0, 0, oid(ty), size, modifier, (format == expr::Format::Binary).into())
}
