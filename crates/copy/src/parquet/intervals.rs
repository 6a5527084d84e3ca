//! Lengths of time. DuckDB writes Parquet's own interval, Arrow and Polars write an integer, and fastparquet a time of day.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use model::{Interval, Result, SqlError, Type, Value};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::file::metadata::FileMetaData;

use super::convert::{Fault, to_microseconds};
use super::leaves::Leaf;
use super::scaled::Scaled;
use crate::exact::out_of_range;

/// Only Arrow's own schema, which is a property of the footer, says that a column's integers are durations.
pub fn duration_unit(footer: &FileMetaData, column: usize) -> Option<TimeUnit> {
    let schema = parquet_to_arrow_schema(footer.schema_descr(), footer.key_value_metadata()).ok()?;
    if let DataType::Duration(unit) = schema.fields().get(column)?.data_type() { Some(*unit) } else { None }
}

pub fn convert(array: &ArrayRef, leaf: Leaf, fault: &mut Fault) -> Result<ArrayRef> {
    let intervals: Vec<_> = match (array.data_type(), leaf.duration_unit) {
        (DataType::FixedSizeBinary(_), _) => array.as_fixed_size_binary().iter().map(|it| it.map(of_bytes)).collect(),
        (&DataType::Time64(unit), _) | (_, Some(unit)) => {
            let counts = arrow::compute::cast(array, &DataType::Int64)?;
            counts.as_primitive::<Int64Type>().iter().map(|it| it.map(|count| of_count(count, unit))).collect()
        }
        _ => return Err(SqlError::internal("a duration has no unit")),
    };
    let value = |(row, interval): (usize, Option<Result<Interval>>)| {
        interval.and_then(|it| it.map_err(|error| fault(row, error)).ok()).map_or(Value::Null, Value::Interval)
    };
    Ok(Value::to_array(Type::Interval.layout(), &Vec::from_iter(intervals.into_iter().enumerate().map(value))))
}

/// Months, days and milliseconds, each without a sign.
fn of_bytes(bytes: &[u8]) -> Result<Interval> {
    let &[months, days, millis] = bytes.as_chunks().0 else {
        return Err(SqlError::internal("an interval has 12 bytes"));
    };
    let signed =
        |part| u32::from_le_bytes(part).try_into().map_err(|_| out_of_range(u32::from_le_bytes(part), Type::Interval));
    Ok(Interval { months: signed(months)?, days: signed(days)?, micros: i64::from(u32::from_le_bytes(millis)) * 1000 })
}

fn of_count(count: i64, unit: TimeUnit) -> Result<Interval> {
    let micros = match unit {
        TimeUnit::Second => count.checked_mul(1_000_000),
        TimeUnit::Millisecond => count.checked_mul(1000),
        TimeUnit::Microsecond => Some(count),
        // The greatest number is an infinity there, and no interval is.
        TimeUnit::Nanosecond => (count.unsigned_abs() < i64::MAX as u64)
            .then(|| to_microseconds(Scaled::new(count.into(), 9)).mantissa as i64),
    };
    Ok(Interval { months: 0, days: 0, micros: micros.ok_or_else(|| out_of_range(count, Type::Interval))? })
}
