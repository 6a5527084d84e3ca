//! Writes rows as Parquet. A type that Parquet lacks, or that its readers disagree on, is written as its text.
//!
//! Invariant: a value is written exactly or not at all, but that a `numeric` without a scale is rounded to 18 places.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::*;
use expr::{Context, Format, ValueWriter};
use memory::{Account, Reservation};
use model::{Batch, Layout, Numeric, Result, SqlError, SqlState, Type, Value, numeric};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression as Codec;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use plan::{Compression, Export};

use super::destination::{Sink, write_failure};

/// A row group is held until it is whole.
const ROW_GROUP_BYTES: usize = 16 << 20;
/// One that is smaller is not worth writing just to save memory.
const MIN_ROW_GROUP_BYTES: usize = 1 << 20;
/// Parquet has one scale for a column. This is Spark's for a number of which nothing is known.
const SCALE_OF_NUMERIC: u8 = 18;

pub struct ParquetWriter {
    writer: ArrowWriter<Sink>,
    schema: SchemaRef,
    columns: Vec<(String, Type)>,
    context: Context,
    held: Reservation,
}

impl ParquetWriter {
    pub fn new(sink: Sink, export: &Export, context: &Context, memory: &Account) -> Result<Self> {
        let field = |(name, ty): &(String, Type)| {
            let nothing = convert(&new_empty_array(&ty.layout().data_type()), *ty, context)?;
            Ok(Field::new(name, nothing.data_type().clone(), true))
        };
        let schema = Arc::new(Schema::new(export.columns.iter().map(field).collect::<Result<Fields>>()?));
        let codec = match export.compression {
            None => Codec::SNAPPY,
            Some(Compression::Gzip) => Codec::GZIP(Default::default()),
            Some(Compression::Zstd) => Codec::ZSTD(Default::default()),
        };
        let properties = WriterProperties::builder().set_compression(codec).build();
        let options = ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
        let writer = ArrowWriter::try_new_with_options(sink, schema.clone(), options).map_err(failure)?;
        let columns = export.columns.clone();
        Ok(Self { writer, schema, columns, context: context.clone(), held: memory.reservation() })
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let batch = batch.flatten()?;
        let convert = |(array, (name, ty)): (&ArrayRef, &(String, Type))| {
            convert(array, *ty, &self.context).map_err(|error| error.context(format!("writing column {name}")))
        };
        let arrays = batch.columns().iter().zip(&self.columns).map(convert).collect::<Result<_>>()?;
        self.writer.write(&RecordBatch::try_new(self.schema.clone(), arrays)?).map_err(failure)?;
        let has_room = self.held.try_resize(self.writer.memory_size());
        let bytes = self.writer.in_progress_size();
        if bytes >= if has_room { ROW_GROUP_BYTES } else { MIN_ROW_GROUP_BYTES } {
            self.writer.flush().map_err(failure)?;
        }
        self.held.require(self.writer.memory_size())
    }

    pub fn bytes(&self) -> u64 {
        self.writer.bytes_written() as u64
    }

    pub fn finish(self) -> Result<Sink> {
        self.writer.into_inner().map_err(failure)
    }
}

fn failure(error: ParquetError) -> SqlError {
    write_failure(match error {
        ParquetError::External(cause) => cause.downcast().map_or_else(std::io::Error::other, |cause| *cause),
        other => std::io::Error::other(other),
    })
}

fn convert(array: &ArrayRef, ty: Type, context: &Context) -> Result<ArrayRef> {
    // Other programs take the negated greatest value for minus infinity.
    let instants = || array.as_primitive::<Int64Type>().unary::<_, TimestampMicrosecondType>(|at| at.max(-i64::MAX));
    Ok(match ty {
        Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 => array.clone(),
        Type::Text | Type::Varchar(_) | Type::Bytea => array.clone(),
        Type::Decimal { precision, scale } => {
            let units = match ty.layout() {
                Layout::I16 => array.as_primitive::<Int16Type>().unary(i128::from),
                Layout::I32 => array.as_primitive::<Int32Type>().unary(i128::from),
                Layout::I64 => array.as_primitive::<Int64Type>().unary(i128::from),
                _ => array.as_primitive::<Decimal128Type>().clone(),
            };
            Arc::new(units.with_precision_and_scale(precision.max(scale), scale as i8)?)
        }
        Type::Numeric => {
            let units = numeric::column::values(array).map(|value| value.map(at_one_scale).transpose());
            let units = units.collect::<Result<Decimal128Array>>()?;
            Arc::new(units.with_precision_and_scale(Type::MAX_PRECISION, SCALE_OF_NUMERIC as i8)?)
        }
        Type::Date => Arc::new(array.as_primitive::<Int32Type>().unary::<_, Date32Type>(|day| day.max(-i32::MAX))),
        Type::Time => Arc::new(array.as_primitive::<Int64Type>().reinterpret_cast::<Time64MicrosecondType>()),
        Type::Timestamp => Arc::new(instants()),
        Type::TimestampTz => Arc::new(instants().with_timezone_utc()),
        Type::Array(element) => list(array.as_binary(), ty, element.ty(), context)?,
        _ => text(array, ty, context)?,
    })
}

fn at_one_scale(value: Numeric) -> Result<i128> {
    let units = expr::numeric::to_units(&value, Type::MAX_PRECISION, SCALE_OF_NUMERIC).ok();
    let is_zero = value.trimmed().short().is_some_and(|(mantissa, _)| mantissa == 0);
    units.filter(|units| *units != 0 || is_zero).ok_or_else(|| {
        let message = format!("a numeric does not fit Parquet's DECIMAL(38,{SCALE_OF_NUMERIC})");
        SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message).hint("Cast it to a numeric(p,s), or to text.")
    })
}

fn list(arrays: &BinaryArray, ty: Type, element: Type, context: &Context) -> Result<ArrayRef> {
    let mut values = Vec::new();
    let mut lengths = Vec::new();
    for array in arrays {
        let before = values.len();
        values.extend(array.into_iter().flat_map(|array| expr::array_elements(array, ty)));
        lengths.push(values.len() - before);
    }
    let values = convert(&Value::to_array(element.layout(), &values), element, context)?;
    let field = Arc::new(Field::new("element", values.data_type().clone(), true));
    Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::from_lengths(lengths), values, arrays.nulls().cloned())?))
}

fn text(array: &ArrayRef, ty: Type, context: &Context) -> Result<ArrayRef> {
    let writer = ValueWriter::new(array, ty, Format::Text, context)?;
    let mut texts = StringBuilder::new();
    let mut text = Vec::new();
    for row in 0..array.len() {
        text.clear();
        texts.append_option(writer.write(row, &mut text).then(|| String::from_utf8_lossy(&text)));
    }
    Ok(Arc::new(texts.finish()))
}
