//! Lets a formula give whatever Rust value is natural.

use model::{ColumnNumber, ObjectId, RoleId, Type, Value};

pub const NULL: Value = Value::Null;

/// An array or a vector of this type.
pub fn array(ty: Type, elements: impl IntoIterator<Item: IntoValue>) -> Value {
    expr::array_value(ty, &elements.into_iter().map(IntoValue::into_value).collect::<Vec<_>>())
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
