//! Brings up to date the name in a `regclass` that has outlived its statement.

use model::{Registry, Result, Type, Value};

use crate::reg::parts;
use crate::{Context, Expr, array_elements, array_value, evaluate_constant};

/// Whether its values, or their elements, carry a name that may go out of date. A type cannot be renamed by itself.
pub fn carries_names(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Reg(registry) if registry != Registry::Type)
}

/// The same oids, with the names that they have in this context. A value of any other type is left alone.
pub fn name_anew(value: Value, ty: Type, context: &Context) -> Result<Value> {
    match (&value, ty.element()) {
        (Value::Bytes(array), Some(element)) if carries_names(ty) => {
            let elements = array_elements(array, ty).map(|it| name_anew(it, element, context));
            Ok(array_value(ty, &elements.collect::<Result<Vec<_>>>()?))
        }
        (Value::Bytes(bytes), None) if carries_names(ty) => {
            let input = Box::new(Expr::Literal(Value::Int(parts(bytes).0.into()), Type::Oid));
            evaluate_constant(&Expr::Cast { input, to: ty, explicit: true }, context)
        }
        _ => Ok(value),
    }
}
