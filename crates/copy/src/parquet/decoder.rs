//! Decodes some of a table's columns from one row group, and converts them to the table's types.
//!
//! Invariant: memory does not grow with the size of a row group. Strings are decoded as views into their pages, and
//! copied out a batch's worth at a time, so a long value that a dictionary repeats is never multiplied.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use expr::Context;
use memory::Account;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, SqlError, Type};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::file::metadata::{FileMetaData, ParquetMetaData};

use super::footer::{Footer, Source, with_views};
use super::pages::Pages;
use super::{convert, field_values, leaves, nested, wide_deltas};
use crate::first_null;

/// A file, as the rows of a table.
pub struct Mapping {
    pub footer: Footer,
    pub columns: Vec<TableColumn>,
    /// The start of an error's context.
    pub place: String,
    pub context: Context,
    pub memory: Account,
}

pub struct TableColumn {
    pub name: String,
    pub ty: Type,
    pub field: Option<plan::IcebergField>,
    pub second_digits: Option<u8>,
    /// The error for a NULL, if there may be none.
    pub null_error: Option<SqlError>,
    pub source: Source,
}

/// For each row with a value that does not fit, the position of the first such column in the table, and the error.
pub type Faults = BTreeMap<usize, (usize, SqlError)>;

pub struct Decoder {
    /// Positions among the table's columns.
    pub columns: Range<usize>,
    pub pages: Pages,
    /// The file's columns that are decoded, in the file's order.
    fields: Vec<usize>,
    reader: ParquetRecordBatchReader,
    /// Decoded, but not yet converted.
    waiting: Option<RecordBatch>,
    /// The numbers of the rows that are still to come.
    rows: Range<i64>,
}

impl Decoder {
    /// `rows` are the numbers of some last rows of the group.
    pub fn new(mapping: &Mapping, mut position: usize, rows: Range<i64>, columns: Range<usize>) -> Result<Self> {
        let Footer { file, metadata, .. } = &mapping.footer;
        let is_read = |field: &usize| {
            let mut wanted = mapping.columns[columns.clone()].iter();
            wanted.any(|column| matches!(&column.source, Source::Stored(it, _) if it == field))
        };
        let fields: Vec<_> = (0..metadata.schema().fields().len()).filter(is_read).collect();
        let projection = ProjectionMask::roots(metadata.parquet_schema(), fields.iter().copied());
        let group = metadata.metadata().row_group(position);
        let chunks = group.columns().iter().enumerate().filter(|(leaf, _)| projection.leaf_included(*leaf));
        let pages = Pages::of_chunks(file, chunks.map(|(_, chunk)| chunk), fields.len() > 1, &mapping.memory);
        let min_row_bytes = 8 * mapping.columns.len().max(1) as i64;
        let row_bytes = (group.total_byte_size() / group.num_rows().max(1)).max(min_row_bytes);
        let reader = pages.decode(|| {
            let mut metadata = metadata.clone();
            if let Some(widened) = wide_deltas::widened(metadata.metadata().file_metadata(), group)? {
                metadata = ArrowReaderMetadata::try_new(Arc::new(widened), with_views())?;
                position = 0;
            } else if metadata.metadata().file_metadata().num_rows() < group.num_rows() {
                // Early versions of the library left the total at 0, and it makes no batch larger than the total.
                let schema = group.schema_descr_ptr();
                let file = FileMetaData::new(1, group.num_rows(), None, None, schema, None);
                let counted = ParquetMetaData::new(file, vec![group.clone()]);
                metadata = ArrowReaderMetadata::try_new(Arc::new(counted), with_views())?;
                position = 0;
            }
            let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages.clone(), metadata)
                .with_projection(projection.clone())
                .with_row_groups(vec![position])
                .with_batch_size((BATCH_BYTES / row_bytes as usize).clamp(1, BATCH_ROWS));
            match group.num_rows() - (rows.end - rows.start) {
                0 => builder.build(),
                skipped => builder.with_offset(skipped as usize).build(),
            }
        })?;
        Ok(Self { columns, pages, fields, reader, waiting: None, rows })
    }

    pub fn next_batch(&mut self, mapping: &Mapping) -> Result<Option<(Batch, Faults)>> {
        let share = BATCH_BYTES * self.columns.len() / mapping.columns.len().max(1);
        let Some(stored) = self.decode(share).map_err(|error| error.context(&mapping.place))? else { return Ok(None) };
        let rows = stored.num_rows();
        let mut arrays = Vec::new();
        let mut faults = Faults::new();
        for position in self.columns.clone() {
            let column = &mapping.columns[position];
            let mut fault = |row, error| _ = faults.entry(row).or_insert((position, error));
            let array = match &column.source {
                Source::Stored(field, leaves) => {
                    let values = stored.column(self.fields.partition_point(|other| other < field));
                    self.check_nulls(values, column, mapping)?;
                    let declared = mapping.footer.metadata.schema().field(*field).data_type();
                    let values = wide_deltas::narrowed(values, declared)?;
                    if nested::is_wanted(declared, column.ty) {
                        nested::convert(
                            &values,
                            column.ty,
                            column.field.as_ref(),
                            leaves,
                            &mapping.context,
                            &mut fault,
                        )?
                    } else {
                        let leaf = leaves::next(&mut leaves.iter())?;
                        let values = field_values::promote(&values, column.field.as_ref())?;
                        convert::convert(&values, column.ty, leaf, &mapping.context, &mut fault)?
                    }
                }
                Source::Constant(value) => {
                    self.check_nulls(value, column, mapping)?;
                    model::copying::take(value, &UInt32Array::from(vec![0; rows]))?
                }
            };
            if let Some(digits) = column.second_digits {
                convert::check_second_digits(&array, column.ty, digits, &mut fault);
            }
            arrays.push(array);
        }
        self.rows.start += rows as i64;
        Ok(Some((Batch::new(arrays, rows), faults)))
    }

    fn check_nulls(&self, values: &ArrayRef, column: &TableColumn, mapping: &Mapping) -> Result<()> {
        let Some(error) = &column.null_error else { return Ok(()) };
        let Some(row) = first_null(values) else { return Ok(()) };
        let row = self.rows.start + row as i64;
        Err(error.clone().context(format!("{}, row {row}, column {}", mapping.place, column.name)))
    }

    /// The next rows as the file has them: one, or as many as have `max_bytes` of strings.
    fn decode(&mut self, max_bytes: usize) -> Result<Option<RecordBatch>> {
        let waiting = match self.waiting.take().filter(|waiting| waiting.num_rows() > 0) {
            None => self.pages.decode(|| self.reader.next().transpose())?,
            waiting => waiting,
        };
        let rows_left = self.rows.end - self.rows.start;
        if waiting.as_ref().map_or(rows_left != 0, |waiting| waiting.num_rows() as i64 > rows_left) {
            return Err(crate::bad_format("a row group does not have as many rows as the Parquet file's footer says"));
        }
        let Some(waiting) = waiting else { return Ok(None) };
        let bytes = |rows| waiting.columns().iter().map(|column| string_bytes(&column.slice(0, rows))).sum::<usize>();
        let mut rows = waiting.num_rows();
        while rows > 1 && bytes(rows) > max_bytes {
            rows /= 2;
        }
        self.waiting = Some(waiting.slice(rows, waiting.num_rows() - rows));
        Ok(Some(waiting.slice(0, rows)))
    }
}

fn string_bytes(array: &ArrayRef) -> usize {
    if let Some((_, elements)) = convert::elements_of(array) {
        return size_of::<i64>() * elements.len() + string_bytes(&elements);
    }
    if let Some(structs) = array.as_struct_opt() {
        return structs.columns().iter().map(string_bytes).sum();
    }
    let text = array.as_string_view_opt().map(|text| text.total_buffer_bytes_used());
    text.or_else(|| array.as_binary_view_opt().map(|bytes| bytes.total_buffer_bytes_used())).unwrap_or(0)
}
