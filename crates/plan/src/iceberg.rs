//! What the segments are told of an Iceberg table, whose metadata only the coordinator reads.

use model::{Result, SqlError, SqlState, Type};

use crate::{FileVersion, Location};

/// It is empty until the table's files are listed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IcebergScan {
    /// By the names of the columns that are read.
    pub fields: Vec<IcebergField>,
    pub deletes: Vec<PositionDeletes>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct IcebergField {
    pub id: i64,
    pub name: String,
    /// Its names in files that have no ids. `None` if the table has no name mapping.
    pub aliases: Option<Vec<String>>,
    /// The text of its value in files that lack it. `None` is NULL.
    pub default: Option<String>,
    /// A struct's fields, a list's element, or a map's key and value.
    pub children: Vec<IcebergField>,
    /// Its type in the table, if that is a primitive one. Every value is of this type before it is read as the declared one.
    pub ty: Option<Type>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct IcebergFile {
    /// The texts of the fields that have one value in all its rows, by their ids.
    pub constants: Vec<(i64, Option<String>)>,
    /// Positions in [`IcebergScan::deletes`].
    pub deletes: Vec<usize>,
    /// How those name it, if there are any.
    pub path: String,
}

/// A Parquet file of paths and positions, or else a deletion vector.
#[derive(Clone, Debug, PartialEq)]
pub struct PositionDeletes {
    pub version: FileVersion,
    /// The offset and the length of the vector.
    pub vector: Option<(u64, u64)>,
}

impl PositionDeletes {
    /// The ids of such a file's two columns.
    pub const PATH_FIELD: i64 = 2_147_483_546;
    pub const POSITION_FIELD: i64 = 2_147_483_545;
}

pub enum IcebergLocation<'a> {
    /// A metadata file or a table's folder, as a [`Location`]'s path.
    Path(String),
    /// The names of a REST catalog, of a namespace's levels, and of a table.
    Catalog(Vec<&'a str>),
}

impl<'a> IcebergLocation<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        const FORMS: &str =
            "Name a metadata file in the load folder or at s3://, or use iceberg://catalog/namespace/table.";
        let Some(names) = text.strip_prefix("iceberg://") else {
            return Location::parse(text).map(|location| Self::Path(location.path)).map_err(|error| error.hint(FORMS));
        };
        let names: Vec<_> = names.split('/').collect();
        let is_word = names[0].bytes().all(|byte| byte.is_ascii_alphanumeric());
        if names.len() < 3 || !is_word || names.iter().any(|name| ["", ".", ".."].contains(name)) {
            let message = format!("location \"{text}\" names no table of an Iceberg catalog");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .detail("A catalog's name has only letters and digits.")
                .hint(FORMS));
        }
        Ok(Self::Catalog(names))
    }
}
