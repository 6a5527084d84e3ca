//! What a Parquet file says of itself, and where each of a table's columns comes from.

use std::sync::Arc;

use arrow::array::ArrayRef;
use expr::Context;
use memory::Account;
use model::{Result, SqlError, SqlState, Type, Value};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ArrowBinaryType, ArrowStringType};
use parquet::basic::{ConvertedType, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::schema::types::{SchemaDescriptor, Type as StoredType, TypePtr};
use plan::{CopyOptions, IcebergField, IcebergFile};

use super::calendar::Calendar;
use super::leaves::{self, Leaf};
use super::pages::Pages;
use super::{convert, field_ids, field_values, intervals, nested, schema, spark};
use crate::folder_values::{spelling_in_path, value_in_path};
use crate::names::{best_matches, names_column};
use crate::source::OpenFile;

pub struct Footer {
    pub file: Arc<OpenFile>,
    pub metadata: ArrowReaderMetadata,
    /// The file's columns as it declares them. In `metadata`, an INT96 or an interval is only bytes.
    declared: Vec<TypePtr>,
    /// Holds the memory of `metadata`.
    _pages: Pages,
}

/// Where a column's values come from.
pub enum Source {
    /// The column at this position in the file.
    Stored(usize, Vec<Leaf>),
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

/// Makes each INT96 and interval its twelve bytes. The decoder would wrap times beyond 2262, and drop an interval's months.
fn with_raw_bytes(stored: &TypePtr) -> Result<TypePtr, ParquetError> {
    let about = stored.get_basic_info();
    Ok(match &**stored {
        StoredType::GroupType { fields, .. } => {
            let fields = fields.iter().map(with_raw_bytes).collect::<Result<_, _>>()?;
            Arc::new(StoredType::GroupType { basic_info: about.clone(), fields })
        }
        _ if stored.get_physical_type() == PhysicalType::INT96 || about.converted_type() == ConvertedType::INTERVAL => {
            let bytes = StoredType::primitive_type_builder(stored.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
            let bytes = bytes.with_id(about.has_id().then(|| about.id()));
            Arc::new(bytes.with_length(spark::INT96_BYTES).with_repetition(about.repetition()).build()?)
        }
        _ => stored.clone(),
    })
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
        let declared = metadata.parquet_schema().root_schema().get_fields().to_vec();
        let stored = metadata.parquet_schema().root_schema_ptr();
        let readable = pages.decode(|| with_raw_bytes(&stored))?;
        if readable != stored {
            metadata = load(options.with_parquet_schema(Arc::new(SchemaDescriptor::new(readable))))?;
        }
        Ok(Self { file, metadata, declared, _pages: pages })
    }

    fn stored(&self, field: usize, of_table: Option<&IcebergField>, ty: Type) -> Result<Source> {
        let about_file = self.metadata.metadata().file_metadata();
        let mut leaves = leaves::of(&self.declared[field], about_file)?;
        if let (Type::Interval, [leaf]) = (ty, &mut leaves[..]) {
            leaf.duration_unit = intervals::duration_unit(about_file, field);
        }
        let mut stored = self.metadata.schema().field(field).data_type().clone();
        if let Some(of_table) = of_table {
            // Iceberg's own readers, bounds and deletes take a file's days as they are, whoever wrote it.
            leaves.iter_mut().for_each(|leaf| leaf.calendar = Calendar::Gregorian);
            stored = field_values::promoted_type(&stored, of_table);
        }
        match &stored {
            stored if nested::is_wanted(stored, ty) => nested::check(stored, &mut leaves.iter(), 0)?,
            stored => convert::check(stored, ty, leaves::next(&mut leaves.iter())?)?,
        }
        Ok(Source::Stored(field, leaves))
    }

    pub fn source_by_id(
        &self,
        field: &IcebergField,
        file: Option<&IcebergFile>,
        ty: Type,
        context: &Context,
    ) -> Result<Source> {
        let constant =
            |text: &Option<String>| field_values::constant(text.as_deref(), field, ty, context).map(Source::Constant);
        if let Some((_, text)) = file.iter().flat_map(|file| &file.constants).find(|(id, _)| *id == field.id) {
            return constant(text);
        }
        let columns = self.declared.iter().map(|column| column.get_basic_info());
        let columns = columns.map(|about| (about.has_id().then(|| about.id().into()), about.name()));
        field_ids::position_of(field, columns)?
            .map_or_else(|| constant(&field.default), |at| self.stored(at, Some(field), ty))
    }

    pub fn source(&self, name: &str, ty: Type, options: &CopyOptions, context: &Context) -> Result<Source> {
        let about_file = self.metadata.metadata().file_metadata();
        let path = &self.file.version.name;
        let all = &options.column_names;
        // The file's `day` is not the table's "Day", if the table has both and a folder names the latter.
        let is_own = |field: &usize| {
            names_column(self.metadata.schema().field(*field).name(), name, all)
                || spelling_in_path(path, name, all).is_none()
        };
        if let Some(field) = self.find_column(name)?.filter(is_own) {
            return self.stored(field, None, ty);
        }
        let writer = about_file.created_by().unwrap_or_default();
        match value_in_path(path, writer, name, all, ty, context)? {
            Some(value) => Ok(Source::Constant(value)),
            None if options.fills_missing_fields => Ok(Source::Constant(Value::to_array(ty.layout(), &[Value::Null]))),
            None => Err(SqlError::new(SqlState::UNDEFINED_COLUMN, format!("Parquet file has no column \"{name}\""))
                .hint("List the columns to load after the table's name, or add FILL MISSING FIELDS to get NULL.")),
        }
    }

    /// The position of the file's column of this name, or else of the only one whose name differs just in case.
    fn find_column(&self, name: &str) -> Result<Option<usize>> {
        let fields = self.metadata.schema().fields();
        let mut found = best_matches(name, fields.iter().map(|field| field.name()));
        if found.len() > 1 {
            let message = format!("Parquet file has several columns \"{name}\"");
            return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message));
        }
        Ok(found.pop())
    }
}
