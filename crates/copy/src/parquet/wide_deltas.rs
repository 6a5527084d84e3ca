//! Reads the 32-bit integers that DuckDB writes as differences.
//!
//! It does not wrap a difference at 32 bits, so one may take 33, which the library refuses. The encoding is the same
//! for 64-bit integers, so such a chunk is decoded as those, and the values are then cut to 32 bits.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{DataType, Decimal128Type, Int32Type, Int64Type};
use model::Result;
use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FileMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::schema::types::{SchemaDescriptor, Type as StoredType};

/// Describes a file of only this row group, in which such columns have 64 bits. `None` if it has no such column.
pub fn widened(file: &FileMetaData, group: &RowGroupMetaData) -> Result<Option<ParquetMetaData>, ParquetError> {
    if !file.created_by().is_some_and(|writer| writer.starts_with("DuckDB")) {
        return Ok(None);
    }
    let schema = file.schema_descr();
    let mut fields = schema.root_schema().get_fields().to_vec();
    for (leaf, chunk) in group.columns().iter().enumerate() {
        let field = &mut fields[schema.get_column_root_idx(leaf)];
        let of_values = chunk.encodings().filter(|encoding| *encoding != Encoding::RLE);
        let is_of_differences = of_values.eq([Encoding::DELTA_BINARY_PACKED]);
        if field.is_primitive() && chunk.column_type() == PhysicalType::INT32 && is_of_differences {
            let wide = StoredType::primitive_type_builder(field.name(), PhysicalType::INT64);
            *field = Arc::new(wide.with_repetition(field.get_basic_info().repetition()).build()?);
        }
    }
    if fields == schema.root_schema().get_fields() {
        return Ok(None);
    }
    let root = StoredType::group_type_builder(schema.name()).with_fields(fields).build()?;
    let schema = Arc::new(SchemaDescriptor::new(Arc::new(root)));
    let file = FileMetaData::new(file.version(), group.num_rows(), None, None, schema, None);
    Ok(Some(ParquetMetaData::new(file, vec![group.clone()])))
}

/// Gives a column that may have been widened the type that the file declares.
pub fn narrowed(decoded: &ArrayRef, declared: &DataType) -> Result<ArrayRef> {
    let Some(wide) = decoded.as_primitive_opt::<Int64Type>().filter(|_| *declared != DataType::Int64) else {
        return Ok(decoded.clone());
    };
    let narrow = wide.unary::<_, Int32Type>(|value| value as i32);
    Ok(match declared {
        DataType::Decimal128(..) => {
            Arc::new(narrow.unary::<_, Decimal128Type>(i128::from).with_data_type(declared.clone()))
        }
        _ if declared.primitive_width() == Some(size_of::<i32>()) => {
            make_array(narrow.into_data().into_builder().data_type(declared.clone()).build()?)
        }
        _ => Arc::new(narrow),
    })
}
