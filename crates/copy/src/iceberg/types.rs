//! Iceberg's primitive types, and single values of them.
//!
//! A value is held as its [`Kind::sql_type`] holds it, except that strings and UUIDs are bytes. A bound may cut a character in two.

use expr::{Context, Format, ValueWriter};
use model::{Result, Type, Value};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Bool,
    Int,
    Long,
    Float,
    Double,
    Decimal { precision: u8, scale: u8 },
    Date,
    Time,
    Timestamp,
    TimestampTz,
    String,
    Uuid,
    Binary,
}

/// Reads two's complement, with the most significant byte first.
fn big_endian(bytes: &[u8]) -> Option<i128> {
    let sign = -i128::from(*bytes.first().filter(|_| bytes.len() <= 16)? >> 7);
    Some(bytes.iter().fold(sign, |number, byte| number << 8 | i128::from(*byte)))
}

impl Kind {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "boolean" => Self::Bool,
            "int" => Self::Int,
            "long" => Self::Long,
            "float" => Self::Float,
            "double" => Self::Double,
            "date" => Self::Date,
            "time" => Self::Time,
            "timestamp" => Self::Timestamp,
            "timestamptz" => Self::TimestampTz,
            "string" => Self::String,
            "uuid" => Self::Uuid,
            _ if name == "binary" || name.starts_with("fixed[") => Self::Binary,
            _ => {
                let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
                let precision = precision.trim().parse().ok().filter(|it| (1..=Type::MAX_PRECISION).contains(it))?;
                Self::Decimal { precision, scale: scale.trim().parse().ok().filter(|it| *it <= precision)? }
            }
        })
    }

    pub fn sql_type(self) -> Type {
        match self {
            Self::Bool => Type::Bool,
            Self::Int => Type::Int4,
            Self::Long => Type::Int8,
            Self::Float => Type::Float4,
            Self::Double => Type::Float8,
            Self::Decimal { precision, scale } => Type::Decimal { precision, scale },
            Self::Date => Type::Date,
            Self::Time => Type::Time,
            Self::Timestamp => Type::Timestamp,
            Self::TimestampTz => Type::TimestampTz,
            Self::String => Type::Text,
            Self::Uuid => Type::Uuid,
            Self::Binary => Type::Bytea,
        }
    }

    /// A bound has the width that its column had when the file was written.
    pub fn read_bound(self, bytes: &[u8]) -> Option<Value> {
        let value = match (self, bytes.len()) {
            (Self::Bool, 1) => Value::Bool(bytes[0] != 0),
            (Self::Int | Self::Long | Self::Date, 4) => Value::Int(i32::from_le_bytes(bytes.try_into().ok()?).into()),
            (Self::Long | Self::Time | Self::Timestamp | Self::TimestampTz, 8) => {
                Value::Int(i64::from_le_bytes(bytes.try_into().ok()?).into())
            }
            (Self::Float | Self::Double, 4) => Value::Float(f32::from_le_bytes(bytes.try_into().ok()?).into()),
            (Self::Double, 8) => Value::Float(f64::from_le_bytes(bytes.try_into().ok()?)),
            (Self::Decimal { .. }, _) => Value::Int(big_endian(bytes)?),
            (Self::String, _) => Value::Bytes(bytes.to_vec()),
            _ => return None,
        };
        Some(value).filter(|value| !matches!(value, Value::Float(float) if float.is_nan()))
    }

    /// Which of `count` buckets has the value. `None` if writers have not agreed on that.
    pub fn bucket(self, value: &Value, count: u32) -> Option<i128> {
        let bytes = match (self, value) {
            (Self::Decimal { .. }, Value::Int(unscaled)) => {
                let all = unscaled.to_be_bytes();
                (1..=16).map(|length| &all[16 - length..]).find(|it| big_endian(it) == Some(*unscaled))?.to_vec()
            }
            (_, Value::Int(number)) => i64::try_from(*number).ok()?.to_le_bytes().to_vec(),
            // Early versions of the Java library hashed characters of four bytes wrongly.
            (Self::String, Value::Bytes(text)) if text.iter().all(|byte| *byte < 0xf0) => text.clone(),
            _ => return None,
        };
        (murmur3::murmur3_32_of_slice(&bytes, 0) & i32::MAX as u32).checked_rem(count).map(i128::from)
    }

    /// The text of a partition's value, or `None` for NULL.
    pub fn spell(self, value: &Value) -> Result<Option<String>> {
        let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
        let misfit = || crate::bad_format("the value of an Iceberg partition is not of its column's type");
        let ty = self.sql_type();
        let text = match (self, value) {
            (_, Value::Null) => return Ok(None),
            (Self::Uuid, Value::Bytes(bytes)) if bytes.len() == 16 => hex(bytes).into_bytes(),
            (Self::String | Self::Uuid, Value::Bytes(text)) => text.clone(),
            (Self::Binary, Value::Bytes(bytes)) => format!("\\x{}", hex(bytes)).into_bytes(),
            (Self::Bool, Value::Bool(truth)) => truth.to_string().into_bytes(),
            (Self::Int | Self::Long, Value::Int(number)) => number.to_string().into_bytes(),
            (Self::Float | Self::Double, Value::Float(_))
            | (Self::Decimal { .. } | Self::Date | Self::Time | Self::Timestamp | Self::TimestampTz, Value::Int(_)) => {
                let mut text = Vec::new();
                let array = value.repeat(ty.layout(), 1);
                ValueWriter::new(&array, ty, Format::Text, &Context::default())?.write(0, &mut text);
                text
            }
            _ => return Err(misfit()),
        };
        String::from_utf8(text).map(Some).map_err(|_| misfit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_those_of_the_specifications_examples() {
        let decimal = Kind::Decimal { precision: 4, scale: 2 };
        for (kind, value, hash) in [
            (Kind::Int, Value::Int(34), 2_017_239_379),
            (decimal, Value::Int(1420), -500_754_589),
            (Kind::Date, Value::Int(17_486), -653_330_422),
            (Kind::String, Value::Bytes(b"iceberg".to_vec()), 1_210_000_089),
        ] {
            assert_eq!(kind.bucket(&value, 1000), Some(i128::from(hash & i32::MAX) % 1000));
        }
    }
}
