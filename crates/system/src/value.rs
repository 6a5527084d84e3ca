//! Lets a formula give whatever Rust value is natural.

use expr::{Coercion, Expr};
use model::{ColumnNumber, ObjectId, RoleId, Type, Value};

pub const NULL: Value = Value::Null;

/// An array or a vector of this type.
pub fn array(ty: Type, elements: impl IntoIterator<Item: IntoValue>) -> Value {
    expr::array_value(ty, &elements.into_iter().map(IntoValue::into_value).collect::<Vec<_>>())
}

/// The value of an `anyarray` column, which is an array's text. Elements that are arrays go in as their text.
pub fn any_array(ty: Type, elements: impl IntoIterator<Item = Value>) -> Option<Value> {
    let text_of = |value, ty| {
        let cast = expr::coerce(Expr::Literal(value, ty), Type::Text, Coercion::Explicit).ok()?;
        expr::evaluate_constant(&cast, &expr::Context::default()).ok()
    };
    let elements = Some(Vec::from_iter(elements)).filter(|elements| !elements.is_empty())?;
    match ty.array() {
        Some(ty) => text_of(array(ty, elements), ty),
        None => text_of(array(Type::TEXT_ARRAY, elements.into_iter().map(|it| text_of(it, ty))), Type::TEXT_ARRAY),
    }
}

pub trait IntoValue {
    fn into_value(self) -> Value;
}

macro_rules! into_value {
    ($($($source:ty),+ => |$it:ident| $value:expr;)*) => {$($(
        impl IntoValue for $source {
            fn into_value(self) -> Value {
                let $it = self;
                $value
            }
        }
    )+)*};
}

into_value! {
    Value => |value| value;
    bool => |truth| Value::Bool(truth);
    u8, i16, u16, i32, u32, i64, u64 => |number| Value::Int(number.into());
    usize => |count| Value::Int(count as i128);
    f64 => |number| Value::Float(number);
    String => |text| Value::Text(text);
    &str, &String, char => |text| Value::Text(text.to_string());
    ObjectId, RoleId, ColumnNumber => |id| Value::Int(id.0.into());
}

impl<T: IntoValue> IntoValue for Option<T> {
    fn into_value(self) -> Value {
        self.map_or(Value::Null, T::into_value)
    }
}
