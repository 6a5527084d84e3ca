//! Gives an Iceberg field's values the type that the table has now, whether they come from a file, a partition or a default.
//!
//! Invariant: a field has one value. Only once it is of the table's type is it converted to the declared one, always by
//! [`super::convert`].

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Field, Int64Type, TimeUnit, TimestampMicrosecondType};
use expr::{Context, Format, ValueReader};
use model::{Interval, Result, SqlError, Type, Value};
use plan::IcebergField;

use super::calendar::Calendar;
use super::convert;
use super::leaves::Leaf;
use crate::exact::read_exactly;

/// The type that a file's values have once they are promoted. Whole numbers and decimals keep their values as they are.
pub fn promoted_type(stored: &DataType, field: &IcebergField) -> DataType {
    match (stored, field.ty, &field.children[..]) {
        (DataType::Float32, Some(Type::Float8), _) => DataType::Float64,
        (DataType::Date32, Some(Type::Timestamp), _) => DataType::Timestamp(TimeUnit::Microsecond, None),
        (DataType::List(inner), _, [element]) if !inner.data_type().is_nested() => {
            DataType::List(Arc::new(Field::clone(inner).with_data_type(promoted_type(inner.data_type(), element))))
        }
        _ => stored.clone(),
    }
}

pub fn promote(values: &ArrayRef, field: Option<&IcebergField>) -> Result<ArrayRef> {
    let Some(field) = field else { return Ok(values.clone()) };
    let promoted = promoted_type(values.data_type(), field);
    match (values.data_type(), &promoted) {
        (stored, _) if *stored == promoted => Ok(values.clone()),
        (DataType::Date32, _) => {
            // A day that is too far off saturates, to a number that is out of range and is no infinity.
            let limit = i64::MAX - 1;
            let midnight = |days: i32| i64::from(days).saturating_mul(Interval::MICROS_PER_DAY).clamp(-limit, limit);
            Ok(Arc::new(values.as_primitive::<Date32Type>().unary::<_, TimestampMicrosecondType>(midnight)))
        }
        (DataType::List(_), DataType::List(element)) => {
            let (_, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
            let elements = promote(&elements, field.children.first())?;
            Ok(Arc::new(arrow::array::ListArray::try_new(element.clone(), offsets, elements, nulls)?))
        }
        _ => Ok(cast(values, &promoted)?),
    }
}

/// An array of the one value that a partition or a default gives a field, as a file that held it would give it.
pub fn constant(text: Option<&str>, field: &IcebergField, declared: Type, context: &Context) -> Result<ArrayRef> {
    let Some(text) = text else { return Ok(new_null_array(&declared.layout().data_type(), 1)) };
    // A coordinator of release 0.5 does not tell the type.
    let Some(own) = field.ty else { return read_exactly(text, declared, context) };
    let mut reader = ValueReader::new(own, Format::Text, &Context::default())?;
    reader.push_checked_text(text)?;
    let stored = as_stored(reader.finish(), own)?;
    let leaf = Leaf { is_int96: false, calendar: Calendar::Gregorian, meant: None, duration_unit: None };
    convert::check(stored.data_type(), declared, leaf)?;
    let mut fault = None;
    let value = convert::convert(&stored, declared, leaf, context, &mut |_, error| fault = Some(error))?;
    fault.map_or(Ok(value), Err)
}

/// One value, in the Arrow type in which Parquet's decoder gives a column of this type.
fn as_stored(value: ArrayRef, ty: Type) -> Result<ArrayRef> {
    let microseconds = TimeUnit::Microsecond;
    let stored = match (ty, Value::from_array(&value, 0)) {
        (Type::Decimal { precision, scale }, Value::Int(unscaled)) => {
            let decimals = arrow::array::Decimal128Array::from(vec![unscaled]);
            return Ok(Arc::new(decimals.with_precision_and_scale(precision, scale as i8)?));
        }
        (Type::Uuid, Value::Bytes(bytes)) => return Ok(Arc::new(FixedSizeBinaryArray::try_from_iter([bytes].iter())?)),
        (Type::Timestamp | Type::TimestampTz, _) => {
            let times = value.as_primitive::<Int64Type>().reinterpret_cast::<TimestampMicrosecondType>();
            return Ok(Arc::new(times.with_timezone_opt((ty == Type::TimestampTz).then_some("+00:00"))));
        }
        (Type::Bool | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8, _) => return Ok(value),
        (Type::Date, _) => DataType::Date32,
        (Type::Time, _) => DataType::Time64(microseconds),
        (Type::Text, _) => DataType::Utf8View,
        (Type::Bytea, _) => DataType::BinaryView,
        _ => return Err(SqlError::internal(format!("no Iceberg field is of type {ty}"))),
    };
    Ok(cast(&value, &stored)?)
}
