//! Types as the protocol names them.

use bytes::BufMut;
use model::{Result, SqlError, Type};
use session::Field;

pub fn oid(ty: Type) -> u32 {
    if ty == Type::Unknown { Type::Text } else { ty }.oid()
}

/// Zero asks the server to infer the type.
pub fn parameter_type(oid: u32) -> Result<Type> {
    Type::from_oid_or_enum(oid)
        .or((oid == 0).then_some(Type::Unknown))
        .ok_or_else(|| SqlError::unsupported(format_args!("a parameter of the type with oid {oid}")))
}

/// Appends what follows a field's name in a RowDescription.
pub fn describe(field: &Field, format: expr::Format, out: &mut Vec<u8>) {
    let Field { ty, origin, row_type, .. } = field;
    let (table, column) = origin.unwrap_or_default();
    out.put_u32(table.0);
    out.put_u16(column.0);
    out.put_u32(row_type.unwrap_or(oid(*ty)));
    out.put_i16(ty.size());
    out.put_i32(field.described_modifier());
    out.put_i16((format == expr::Format::Binary).into());
}
