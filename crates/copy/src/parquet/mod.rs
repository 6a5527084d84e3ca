//! Reads some of the row groups of a Parquet file as rows of a table. Columns are matched by name.
//!
//! Invariant: memory does not grow with the size of a row group. Strings are decoded as views into their pages, and
//! copied out a batch's worth at a time, so a long value that a dictionary repeats is never multiplied.

mod convert;
mod pages;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::Field;
use expr::Context;
use memory::Account;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, SqlError, SqlState, Type};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ArrowBinaryType, ArrowStringType, ProjectionMask};
use parquet::basic::Type as PhysicalType;
use plan::LoadFile;
use plan::logical::CopyIn;

use self::pages::Pages;
use crate::folder::OpenFile;
use crate::piece::place;
use crate::{LoadFolder, Rejection, first_null, null_in};

pub struct ParquetReader {
    file: Arc<OpenFile>,
    /// The start of an error's context.
    place: String,
    context: Context,
    memory: Account,
    metadata: ArrowReaderMetadata,
    /// Holds the memory of `metadata`.
    _footer: Pages,
    /// The file's columns that are decoded, in the file's order.
    decoded: Vec<usize>,
    /// Each of the table's, with its position in `decoded`.
    columns: Vec<(String, Type, usize)>,
    /// Positions in `columns`, each with the error for a NULL there.
    not_null: Vec<(usize, SqlError)>,
    second_digits: Vec<Option<u8>>,
    /// This reader's row groups that it has not begun, each with the numbers of its rows.
    groups: std::vec::IntoIter<(usize, Range<i64>)>,
    group: Option<(ParquetRecordBatchReader, Pages)>,
    /// Decoded, but not yet converted.
    waiting: Option<RecordBatch>,
    /// The numbers of the rows of the current group that are still to come.
    rows: Range<i64>,
}

impl ParquetReader {
    /// `turn` is this segment's position among the file's readers.
    pub fn open(
        folder: &LoadFolder,
        load: &LoadFile,
        turn: usize,
        copy: &CopyIn,
        context: &Context,
        memory: &Account,
    ) -> Result<Self> {
        let file = Arc::new(folder.open(load)?);
        let place = place(Some(&copy.table_name), Some(&file.version.name));
        let options = ArrowReaderOptions::new()
            .with_skip_arrow_metadata(true)
            .with_arrow_string_type(Some(ArrowStringType::Utf8View))
            .with_arrow_binary_type(Some(ArrowBinaryType::BinaryView));
        let footer = Pages::of_footer(&file, memory);
        let metadata =
            decode(&footer, || ArrowReaderMetadata::load(&footer, options)).map_err(|error| error.context(&place))?;

        let find = |(column, name): &(expr::Column, String)| {
            find_column(&metadata, name, column.ty).map_err(|error| error.context(format!("{place}, column {name}")))
        };
        let sources = copy.columns.iter().map(find).collect::<Result<Vec<_>>>()?;
        let decoded: Vec<_> = (0..metadata.schema().fields().len()).filter(|field| sources.contains(field)).collect();
        let columns =
            copy.columns.iter().zip(&sources).map(|((column, name), source)| {
                (name.clone(), column.ty, decoded.partition_point(|field| field < source))
            });
        let columns = columns.collect();
        let not_null = copy.not_null.iter().map(|&i| (i, null_in(&copy.columns[i].1, &copy.table_name))).collect();

        let numbered = metadata
            .metadata()
            .row_groups()
            .iter()
            .scan(1_i64, |next, group| Some(std::mem::replace(next, next.saturating_add(group.num_rows()))..*next));
        let groups = numbered.enumerate().skip(turn).step_by(load.readers.len()).collect::<Vec<_>>().into_iter();
        let context = context.clone();
        let memory = memory.clone();
        Ok(Self {
            file,
            place,
            context,
            memory,
            metadata,
            _footer: footer,
            decoded,
            columns,
            not_null,
            second_digits: copy.second_digits.clone(),
            groups,
            group: None,
            waiting: None,
            rows: 1..1,
        })
    }

    /// Rows with a value that does not fit its column go to `reject`, and are left out.
    pub fn next_batch(&mut self, reject: &mut dyn FnMut(Rejection) -> Result<()>) -> Result<Option<Batch>> {
        let Some(stored) = self.next_stored().map_err(|error| error.context(&self.place))? else { return Ok(None) };
        for (column, error) in &self.not_null {
            let (name, _, position) = &self.columns[*column];
            if let Some(row) = first_null(stored.column(*position)) {
                return Err(error.clone().context(format!(
                    "{}, row {}, column {name}",
                    self.place,
                    self.rows.start + row as i64
                )));
            }
        }
        let mut arrays = Vec::new();
        let mut faults = BTreeMap::new();
        for ((name, ty, position), second_digits) in self.columns.iter().zip(&self.second_digits) {
            let mut fault = |row, error| _ = faults.entry(row).or_insert((name.as_str(), error));
            let array = convert::convert(stored.column(*position), *ty, &self.context, &mut fault)?;
            if let Some(digits) = *second_digits {
                convert::check_second_digits(&array, *ty, digits, &mut fault);
            }
            arrays.push(array);
        }
        let mut batch = Batch::new(arrays, stored.num_rows());
        if !faults.is_empty() {
            batch = batch.filter(&(0..batch.rows()).map(|row| !faults.contains_key(&row)).collect::<BooleanArray>())?;
        }
        for (row, (column, error)) in faults {
            let line = self.rows.start + row as i64;
            let error = error.context(format!("{}, row {line}, column {column}", self.place));
            reject(Rejection { file: Some(&self.file.version.name), line, column: Some(column), raw: None, error })?;
        }
        self.rows.start += stored.num_rows() as i64;
        Ok(Some(batch))
    }

    fn next_stored(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(waiting) = self.waiting.take().filter(|waiting| waiting.num_rows() > 0) {
                let mut rows = waiting.num_rows();
                while rows > 1
                    && waiting.columns().iter().map(|column| string_bytes(&column.slice(0, rows))).sum::<usize>()
                        > BATCH_BYTES
                {
                    rows /= 2;
                }
                self.waiting = Some(waiting.slice(rows, waiting.num_rows() - rows));
                return Ok(Some(waiting.slice(0, rows)));
            }
            if let Some((decoder, pages)) = &mut self.group {
                self.waiting = decode(pages, || decoder.next().transpose())?;
                self.group.take_if(|_| self.waiting.is_none());
            } else if self.rows.start != self.rows.end {
                return Err(crate::bad_format(
                    "a row group does not have as many rows as the Parquet file's footer says",
                ));
            } else if let Some((group, rows)) = self.groups.next() {
                (self.group, self.rows) = (Some(self.begin_group(group)?), rows);
            } else {
                return self.file.check_unchanged().map(|()| None);
            }
        }
    }

    fn begin_group(&self, position: usize) -> Result<(ParquetRecordBatchReader, Pages)> {
        let group = self.metadata.metadata().row_group(position);
        let pages = Pages::of_chunks(&self.file, group.columns(), &self.memory);
        let row_bytes = (group.total_byte_size() / group.num_rows().max(1)).max(8 * self.decoded.len() as i64);
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages.clone(), self.metadata.clone())
            .with_projection(ProjectionMask::roots(self.metadata.parquet_schema(), self.decoded.iter().copied()))
            .with_row_groups(vec![position])
            .with_batch_size((BATCH_BYTES / row_bytes as usize).clamp(1, BATCH_ROWS));
        Ok((decode(&pages, || builder.build())?, pages))
    }
}

/// The decoder panics at some kinds of damage, which are the file's fault and not ours.
fn decode<T, E: ToString>(pages: &Pages, step: impl FnOnce() -> Result<T, E>) -> Result<T> {
    match std::panic::catch_unwind(std::panic::AssertUnwindSafe(step)) {
        Ok(outcome) => outcome.map_err(|error| pages.explain(error)),
        Err(_) => Err(pages.explain("It is damaged.")),
    }
}

/// The position of the file's column of this name, or else of the only one whose name differs just in case.
fn find_column(metadata: &ArrowReaderMetadata, name: &str, ty: Type) -> Result<usize> {
    let fields = metadata.schema().fields();
    let matching = |is_match: &dyn Fn(&Field) -> bool| (0..fields.len()).filter(|&i| is_match(&fields[i])).collect();
    let mut found: Vec<_> = matching(&|field| field.name() == name);
    if found.is_empty() {
        found = matching(&|field| field.name().eq_ignore_ascii_case(name));
    }
    let position = match found[..] {
        [position] => position,
        [] => {
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, format!("Parquet file has no column \"{name}\""))
                .hint("List the columns to load after the table's name. The others get their defaults."));
        }
        _ => {
            return Err(SqlError::new(
                SqlState::AMBIGUOUS_COLUMN,
                format!("Parquet file has several columns \"{name}\""),
            ));
        }
    };
    // The decoder would silently wrap those beyond 2262, or else drop nanoseconds.
    let stored = &metadata.parquet_schema().root_schema().get_fields()[position];
    if stored.is_primitive() && stored.get_physical_type() == PhysicalType::INT96 {
        return Err(SqlError::unsupported("Parquet's deprecated INT96 timestamp")
            .hint("In Spark, set spark.sql.parquet.outputTimestampType to TIMESTAMP_MICROS."));
    }
    convert::check(fields[position].data_type(), ty).map(|()| position)
}

fn string_bytes(array: &ArrayRef) -> usize {
    let text = array.as_string_view_opt().map(|text| text.total_buffer_bytes_used());
    text.or_else(|| array.as_binary_view_opt().map(|bytes| bytes.total_buffer_bytes_used())).unwrap_or(0)
}
