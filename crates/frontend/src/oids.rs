//! Types as the protocol names them.

use model::{Result, SqlError, Type};
use pgwire::messages::data::FieldDescription;

pub fn oid(ty: Type) -> u32 {
    if ty == Type::Unknown { Type::Text } else { ty }.oid()
}

/// Zero asks the server to infer the type.
pub fn parameter_type(oid: u32) -> Result<Type> {
    Type::from_oid(oid)
        .or((oid == 0).then_some(Type::Unknown))
        .ok_or_else(|| SqlError::unsupported(format_args!("a parameter of the type with oid {oid}")))
}

pub fn describe(name: &str, ty: Type, format: expr::Format) -> FieldDescription {
    let format = (format == expr::Format::Binary).into();
    FieldDescription::new(name.to_owned(), 0, 0, oid(ty), ty.size(), ty.modifier(), format)
}
