//! What a Parquet file says of itself, and where each of a table's columns comes from.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::Field;
use expr::Context;
use memory::Account;
use model::{Result, SqlError, SqlState, Type, Value};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ArrowBinaryType, ArrowStringType};

use super::calendar::Calendar;
use super::pages::Pages;
use super::{convert, nested, schema, spark};
use crate::folder_values::value_in_path;
use crate::source::OpenFile;

pub struct Footer {
    pub file: Arc<OpenFile>,
    pub metadata: ArrowReaderMetadata,
    /// For each of the file's columns.
    has_int96: Vec<bool>,
    /// Holds the memory of `metadata`.
    _pages: Pages,
}

/// Where a column's values come from.
pub enum Source {
    /// The column at this position in the file.
    Stored(usize, Calendar),
    /// One value for every row: that of a folder's name, or NULL.
    Constant(ArrayRef),
}

/// Has strings decoded as views into their pages.
pub fn with_views() -> ArrowReaderOptions {
    ArrowReaderOptions::new()
        .with_skip_arrow_metadata(true)
        .with_arrow_string_type(Some(ArrowStringType::Utf8View))
        .with_arrow_binary_type(Some(ArrowBinaryType::BinaryView))
}

impl Footer {
    pub fn read(file: Arc<OpenFile>, memory: &Account) -> Result<Self> {
        let options = with_views();
        let pages = Pages::of_footer(&file, memory);
        let options = match schema::read(&pages)? {
            Some(schema) => options.with_parquet_schema(schema),
            None => options,
        };
        let load = |options| pages.decode(|| ArrowReaderMetadata::load(&pages, options));
        let mut metadata = load(options.clone())?;
        let stored = metadata.parquet_schema().root_schema().get_fields();
        let has_int96: Vec<_> = stored.iter().map(|field| spark::has_int96(field)).collect();
        if has_int96.contains(&true) {
            metadata = load(options.with_parquet_schema(spark::with_int96_as_bytes(metadata.parquet_schema())))?;
        }
        Ok(Self { file, metadata, has_int96, _pages: pages })
    }

    pub fn source(&self, name: &str, ty: Type, may_be_missing: bool, context: &Context) -> Result<Source> {
        let about_file = self.metadata.metadata().file_metadata();
        if let Some(field) = self.find_column(name)? {
            match self.metadata.schema().field(field).data_type() {
                stored if nested::is_wanted(stored, ty) => nested::check(stored, self.has_int96[field], 0)?,
                stored => convert::check(stored, ty, self.has_int96[field])?,
            }
            return Ok(Source::Stored(field, Calendar::of(about_file, self.has_int96[field])));
        }
        let writer = about_file.created_by().unwrap_or_default();
        match value_in_path(&self.file.version.name, writer, name, ty, context)? {
            Some(value) => Ok(Source::Constant(value)),
            None if may_be_missing => Ok(Source::Constant(Value::to_array(ty.layout(), &[Value::Null]))),
            None => Err(SqlError::new(SqlState::UNDEFINED_COLUMN, format!("Parquet file has no column \"{name}\""))
                .hint("List the columns to load after the table's name, or add FILL MISSING FIELDS to get NULL.")),
        }
    }

    /// The position of the file's column of this name, or else of the only one whose name differs just in case.
    pub fn find_column(&self, name: &str) -> Result<Option<usize>> {
        let fields = self.metadata.schema().fields();
        let matching =
            |is_match: &dyn Fn(&Field) -> bool| (0..fields.len()).filter(|&i| is_match(&fields[i])).collect();
        let mut found: Vec<_> = matching(&|field| field.name() == name);
        if found.is_empty() {
            found = matching(&|field| field.name().eq_ignore_ascii_case(name));
        }
        if found.len() > 1 {
            let message = format!("Parquet file has several columns \"{name}\"");
            return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message));
        }
        Ok(found.pop())
    }
}
