//! Reads some of the row groups of a Parquet file as rows of a table. Columns are matched by name.
//!
//! Invariant: memory does not grow with the size of a row group. Strings are decoded as views into their pages, and
//! copied out a batch's worth at a time, so a long value that a dictionary repeats is never multiplied.

mod calendar;
mod convert;
mod pages;
mod scaled;
mod schema;
mod spark;
mod spelt;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::datatypes::Field;
use expr::Context;
use memory::Account;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, SqlError, SqlState, Type};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ArrowBinaryType, ArrowStringType, ProjectionMask};
use plan::LoadFile;
use plan::logical::CopyIn;

use self::calendar::Calendar;
use self::pages::Pages;
use crate::bucket::Access;
use crate::partitions::PartitionCheck;
use crate::piece::place;
use crate::source::OpenFile;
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
    /// The calendar of each column in `decoded`.
    calendars: Vec<Calendar>,
    /// Each of the table's.
    columns: Vec<(String, Type, Source)>,
    /// Positions in `columns`, each with the error for a NULL there.
    not_null: Vec<(usize, SqlError)>,
    second_digits: Vec<Option<u8>>,
    partitions: Option<PartitionCheck>,
    /// This reader's row groups that it has not begun, each with the numbers of its rows.
    groups: std::vec::IntoIter<(usize, Range<i64>)>,
    group: Option<(ParquetRecordBatchReader, Pages)>,
    /// Decoded, but not yet converted.
    waiting: Option<RecordBatch>,
    /// The numbers of the rows of the current group that are still to come.
    rows: Range<i64>,
}

/// Where a column's values come from.
enum Source {
    /// A position in the file, and later in `decoded`.
    Stored(usize),
    /// The one value that a folder's name gives.
    Path(ArrayRef),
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
        let file = OpenFile::open(folder, load, Access::ByColumn, memory)?;
        let place = place(Some(&copy.table_name), Some(&file.version.name));
        let options = ArrowReaderOptions::new()
            .with_skip_arrow_metadata(true)
            .with_arrow_string_type(Some(ArrowStringType::Utf8View))
            .with_arrow_binary_type(Some(ArrowBinaryType::BinaryView));
        let footer = Pages::of_footer(&file, memory);
        let options = match schema::read(&footer).map_err(|error| error.context(&place))? {
            Some(schema) => options.with_parquet_schema(schema),
            None => options,
        };
        let load_footer = |options| {
            decode(&footer, || ArrowReaderMetadata::load(&footer, options)).map_err(|error| error.context(&place))
        };
        let mut metadata = load_footer(options.clone())?;
        let stored = metadata.parquet_schema().root_schema().get_fields();
        let is_int96: Vec<_> = stored.iter().map(|field| spark::has_int96(field)).collect();
        if is_int96.contains(&true) {
            metadata = load_footer(options.with_parquet_schema(spark::with_int96_as_bytes(metadata.parquet_schema())))?;
        }

        let path = &file.version.name;
        let writer = metadata.metadata().file_metadata().created_by().unwrap_or_default();
        let source = |name: &str, ty: Type| match find_column(&metadata, name)? {
            Some(field) => {
                convert::check(metadata.schema().field(field).data_type(), ty, is_int96[field])?;
                Ok(Source::Stored(field))
            }
            None => spark::value_in_path(path, writer, name, ty, context)?.map(Source::Path).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_COLUMN, format!("Parquet file has no column \"{name}\""))
                    .hint("List the columns to load after the table's name. The others get their defaults.")
            }),
        };
        let find = |(column, name): &(expr::Column, String)| match source(name, column.ty) {
            Ok(source) => Ok((name.clone(), column.ty, source)),
            Err(error) => Err(error.context(format!("{place}, column {name}"))),
        };
        let mut columns = copy.columns.iter().map(find).collect::<Result<Vec<_>>>()?;
        let is_read =
            |field: &usize| columns.iter().any(|(.., source)| matches!(source, Source::Stored(it) if it == field));
        let decoded: Vec<_> = (0..metadata.schema().fields().len()).filter(is_read).collect();
        let calendar = |&field: &usize| Calendar::of(metadata.metadata().file_metadata(), is_int96[field]);
        let calendars = decoded.iter().map(calendar).collect();
        for (.., source) in &mut columns {
            if let Source::Stored(field) = source {
                *field = decoded.partition_point(|other| other < field);
            }
        }
        let not_null = copy.not_null.iter().map(|&i| (i, null_in(&copy.columns[i].1, &copy.table_name))).collect();

        let numbered = metadata
            .metadata()
            .row_groups()
            .iter()
            .scan(1_i64, |next, group| Some(std::mem::replace(next, next.saturating_add(group.num_rows()))..*next));
        let groups = numbered.enumerate().skip(turn).step_by(load.readers.len()).collect::<Vec<_>>().into_iter();
        let partitions = PartitionCheck::new(copy, context)?;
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
            calendars,
            columns,
            not_null,
            second_digits: copy.second_digits.clone(),
            partitions,
            groups,
            group: None,
            waiting: None,
            rows: 1..1,
        })
    }

    /// Rows with a value that does not fit its column go to `reject`, and are left out.
    pub fn next_batch(&mut self, reject: &mut dyn FnMut(Rejection) -> Result<()>) -> Result<Option<Batch>> {
        self.decode()?;
        let Some(stored) = self.take_waiting() else { return Ok(None) };
        for (column, error) in &self.not_null {
            let (name, _, source) = &self.columns[*column];
            let values = match source {
                Source::Stored(position) => stored.column(*position),
                Source::Path(value) => value,
            };
            if let Some(row) = first_null(values) {
                return Err(error.clone().context(format!(
                    "{}, row {}, column {name}",
                    self.place,
                    self.rows.start + row as i64
                )));
            }
        }
        let mut arrays = Vec::new();
        let mut faults = BTreeMap::new();
        for ((name, ty, source), second_digits) in self.columns.iter().zip(&self.second_digits) {
            let mut fault = |row, error| _ = faults.entry(row).or_insert((Some(name.as_str()), error));
            let array = match source {
                Source::Stored(position) => convert::convert(
                    stored.column(*position),
                    *ty,
                    self.calendars[*position],
                    &self.context,
                    &mut fault,
                )?,
                Source::Path(value) => model::copying::take(value, &UInt32Array::from(vec![0; stored.num_rows()]))?,
            };
            if let Some(digits) = *second_digits {
                convert::check_second_digits(&array, *ty, digits, &mut fault);
            }
            arrays.push(array);
        }
        let mut batch = Batch::new(arrays, stored.num_rows());
        for stray in self.partitions.iter().flat_map(|check| check.strays(&batch)) {
            let (row, error) = stray?;
            faults.entry(row).or_insert((None, error));
        }
        if !faults.is_empty() {
            batch = batch.filter(&(0..batch.rows()).map(|row| !faults.contains_key(&row)).collect::<BooleanArray>())?;
        }
        for (row, (column, error)) in faults {
            let line = self.rows.start + row as i64;
            let field = column.map(|column| format!(", column {column}")).unwrap_or_default();
            let error = error.context(format!("{}, row {line}{field}", self.place));
            reject(Rejection { file: Some(&self.file.version.name), line, column, raw: None, rows: 1, error })?;
        }
        self.rows.start += stored.num_rows() as i64;
        Ok(Some(batch))
    }

    fn take_waiting(&mut self) -> Option<RecordBatch> {
        let waiting = self.waiting.take()?;
        let bytes = |rows| waiting.columns().iter().map(|column| string_bytes(&column.slice(0, rows))).sum::<usize>();
        let mut rows = waiting.num_rows();
        while rows > 1 && bytes(rows) > BATCH_BYTES {
            rows /= 2;
        }
        self.waiting = Some(waiting.slice(rows, waiting.num_rows() - rows));
        Some(waiting.slice(0, rows))
    }

    /// Reads all that the next batch needs from the file, and returns whether there is one.
    pub fn decode(&mut self) -> Result<bool> {
        self.fill_waiting().map_err(|error| error.context(&self.place)).map(|()| self.waiting.is_some())
    }

    fn fill_waiting(&mut self) -> Result<()> {
        loop {
            self.waiting.take_if(|waiting| waiting.num_rows() == 0);
            if self.waiting.is_some() {
                return Ok(());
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
                return self.file.check_unchanged();
            }
        }
    }

    fn begin_group(&self, position: usize) -> Result<(ParquetRecordBatchReader, Pages)> {
        let group = self.metadata.metadata().row_group(position);
        let pages = Pages::of_chunks(&self.file, group.columns(), &self.memory);
        let row_bytes = (group.total_byte_size() / group.num_rows().max(1)).max(8 * self.columns.len().max(1) as i64);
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
fn find_column(metadata: &ArrowReaderMetadata, name: &str) -> Result<Option<usize>> {
    let fields = metadata.schema().fields();
    let matching = |is_match: &dyn Fn(&Field) -> bool| (0..fields.len()).filter(|&i| is_match(&fields[i])).collect();
    let mut found: Vec<_> = matching(&|field| field.name() == name);
    if found.is_empty() {
        found = matching(&|field| field.name().eq_ignore_ascii_case(name));
    }
    if found.len() > 1 {
        return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("Parquet file has several columns \"{name}\"")));
    }
    Ok(found.pop())
}

fn string_bytes(array: &ArrayRef) -> usize {
    if let Some(lists) = array.as_list_opt::<i32>() {
        let elements = convert::elements_of(lists);
        return size_of::<i64>() * elements.len() + string_bytes(&elements);
    }
    let text = array.as_string_view_opt().map(|text| text.total_buffer_bytes_used());
    text.or_else(|| array.as_binary_view_opt().map(|bytes| bytes.total_buffer_bytes_used())).unwrap_or(0)
}
