//! Types as the protocol names them.

use model::{Result, SqlError, Type};
use pgwire::messages::data::FieldDescription;
use session::Field;

pub fn oid(ty: Type) -> u32 {
    if ty == Type::Unknown { Type::Text } else { ty }.oid()
}

/// Zero asks the server to infer the type.
pub fn parameter_type(oid: u32) -> Result<Type> {
    Type::from_oid(oid)
        .or((oid == 0).then_some(Type::Unknown))
        .ok_or_else(|| SqlError::unsupported(format_args!("a parameter of the type with oid {oid}")))
}

pub fn describe(Field { name, ty, origin, row_type, modifier: _ }: &Field, format: expr::Format) -> FieldDescription {
    let (table, column) = origin.map_or((0, 0), |(table, column)| (table.0 as i32, column.0 as i16));
    let format = (format == expr::Format::Binary).into();
    FieldDescription::new(name.clone(), table, column, row_type.unwrap_or(oid(*ty)), ty.size(), ty.modifier(), format)
}
