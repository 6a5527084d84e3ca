//! A snapshot's list of manifests, and their entries. Both are Avro files, which are decoded a few records at a time.

use std::io::BufRead;

use arrow::array::{Array, ArrayRef, AsArray, StructArray};
use arrow::datatypes::*;
use model::{Result, SqlError, Value};

use super::avro::AvroFile;
use super::storage::damaged;

/// One record, or one within it.
#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    /// Of its file.
    path: &'a str,
    fields: &'a StructArray,
    row: usize,
}

pub(super) fn read_records(
    path: &str,
    bytes: &mut dyn BufRead,
    mut take: impl FnMut(Record) -> Result<()>,
) -> Result<()> {
    let mut file = AvroFile::open(bytes).map_err(|error| damaged(path, error))?;
    while let Some(fields) = file.next_records().map_err(|error| damaged(path, error))? {
        (0..fields.len()).try_for_each(|row| take(Record { path, fields: &fields, row }))?;
    }
    Ok(())
}

/// `None` for a type that no partition has.
fn value_at(array: &dyn Array, row: usize) -> Option<Value> {
    macro_rules! int {
        ($type:ty) => {
            Value::Int(array.as_primitive::<$type>().value(row).into())
        };
    }
    Some(match array.data_type() {
        DataType::Null => Value::Null,
        _ if array.is_null(row) => Value::Null,
        DataType::Boolean => Value::Bool(array.as_boolean().value(row)),
        DataType::Int32 => int!(Int32Type),
        DataType::Int64 => int!(Int64Type),
        DataType::Date32 => int!(Date32Type),
        DataType::Time64(TimeUnit::Microsecond) => int!(Time64MicrosecondType),
        DataType::Timestamp(TimeUnit::Microsecond, _) => int!(TimestampMicrosecondType),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => int!(TimestampNanosecondType),
        DataType::Decimal128(..) => int!(Decimal128Type),
        DataType::Float32 => Value::Float(array.as_primitive::<Float32Type>().value(row).into()),
        DataType::Float64 => Value::Float(array.as_primitive::<Float64Type>().value(row)),
        DataType::Utf8 => Value::Bytes(array.as_string::<i32>().value(row).into()),
        DataType::Binary => Value::Bytes(array.as_binary::<i32>().value(row).into()),
        DataType::FixedSizeBinary(_) => Value::Bytes(array.as_fixed_size_binary().value(row).into()),
        _ => return None,
    })
}

impl<'a> Record<'a> {
    pub fn lacks(&self, name: &str) -> SqlError {
        damaged(self.path, format!("A record has no valid \"{name}\"."))
    }

    /// `None` if the field is absent or NULL.
    fn field(&self, name: &str) -> Option<&'a ArrayRef> {
        self.fields.column_by_name(name).filter(|array| !array.data_type().is_null() && array.is_valid(self.row))
    }

    pub fn has(&self, name: &str) -> bool {
        self.field(name).is_some()
    }

    pub fn int(&self, name: &str) -> Option<i64> {
        value_at(self.field(name)?, self.row)?.as_int()?.try_into().ok()
    }

    pub fn size(&self, name: &str) -> Result<u64> {
        self.int(name).and_then(|size| size.try_into().ok()).ok_or_else(|| self.lacks(name))
    }

    pub fn is_false(&self, name: &str) -> bool {
        self.field(name).and_then(|array| value_at(array, self.row)) == Some(Value::Bool(false))
    }

    pub fn text(&self, name: &str) -> Result<&'a str> {
        let texts = self.field(name).and_then(|array| array.as_string_opt::<i32>());
        Ok(texts.ok_or_else(|| self.lacks(name))?.value(self.row))
    }

    pub fn bytes(&self, name: &str) -> Option<&'a [u8]> {
        Some(self.field(name)?.as_binary_opt::<i32>()?.value(self.row))
    }

    pub fn record(&self, name: &str) -> Result<Record<'a>> {
        let fields = self.field(name).and_then(|array| array.as_struct_opt());
        Ok(Record { fields: fields.ok_or_else(|| self.lacks(name))?, ..*self })
    }

    /// Those of all its fields.
    pub fn values(&self) -> Result<Vec<Value>> {
        let value = |array: &ArrayRef| value_at(array, self.row).ok_or_else(|| self.lacks("partition"));
        self.fields.columns().iter().map(value).collect()
    }

    fn list(&self, name: &str) -> Option<(&'a ArrayRef, std::ops::Range<usize>)> {
        let lists = self.field(name)?.as_list_opt::<i32>()?;
        let offsets = lists.value_offsets();
        Some((lists.values(), offsets[self.row] as usize..offsets[self.row + 1] as usize))
    }

    pub fn ints(&self, name: &str) -> Option<Vec<i64>> {
        let (items, rows) = self.list(name)?;
        rows.map(|row| value_at(items, row)?.as_int()?.try_into().ok()).collect()
    }

    pub fn records(&self, name: &str) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let path = self.path;
        let list = self.list(name).and_then(|(items, rows)| Some((items.as_struct_opt()?, rows)));
        list.into_iter().flat_map(move |(fields, rows)| rows.map(move |row| Record { path, fields, row }))
    }

    /// A column's entry in one of a file's maps of statistics. Its field is `value`.
    pub fn statistic(&self, name: &str, column: i64) -> Option<Record<'a>> {
        let keys = self.list(name)?.0.as_struct_opt()?.column_by_name("key")?.as_primitive_opt::<Int32Type>()?;
        self.records(name).find(|entry| i64::from(keys.value(entry.row)) == column)
    }
}
