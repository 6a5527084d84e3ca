//! Holds an external table's files to what its [listing](crate::list_filtered) took for granted.
//!
//! Invariant: a query that reads every folder fails if one file takes a column from its folder's name, and another
//! contradicts its own folder's. So a query that passes over folders never loses a row that it would give.

use expr::{Column, Context};
use model::{Batch, Result, SqlError, SqlState, Value};
use plan::CopyFormat;
use plan::logical::CopyIn;

use crate::folder_values::{certain_value, spelling_in_path};

pub struct FolderCheck {
    table: String,
    /// Each with its name, and whether the folders decide its values.
    columns: Vec<(Column, String, bool)>,
    /// Whether some rows of a file may have a column that others lack.
    has_uneven_rows: bool,
    context: Context,
}

impl FolderCheck {
    pub fn of(copy: &CopyIn, context: &Context) -> Option<Self> {
        let decided = copy.options.decided_by_folders.as_ref()?;
        Some(Self {
            table: copy.table_name.clone(),
            columns: copy
                .columns
                .iter()
                .map(|(column, name)| (*column, name.clone(), decided.contains(name)))
                .collect(),
            has_uneven_rows: copy.options.format == CopyFormat::Json,
            context: context.clone(),
        })
    }

    /// `lacks` tells whether any of these rows lacked the column at a position.
    pub fn check(&self, path: &str, rows: &Batch, lacks: impl Fn(usize) -> bool) -> Result<()> {
        for (position, (column, name, is_decided)) in self.columns.iter().enumerate() {
            if rows.rows() == 0 || spelling_in_path(path, name).is_none() {
                continue;
            }
            if !is_decided && lacks(position) {
                return Err(self
                    .refusal(format!("file \"{path}\" lacks column \"{name}\""))
                    .detail("Its folder names that column, but the table's first and last files have their own."));
            }
            let differs = |value| (0..rows.rows()).any(|row| Value::from_array(rows.column(position), row) != value);
            if *is_decided
                && (self.has_uneven_rows || !lacks(position))
                && certain_value(path, name, column.ty, &self.context).is_some_and(differs)
            {
                return Err(self
                    .refusal(format!("column \"{name}\" of file \"{path}\" contradicts its folder's name"))
                    .detail("Other files of the table take that column from their folders."));
            }
        }
        Ok(())
    }

    fn refusal(&self, message: String) -> SqlError {
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .hint("Give the files that have the column an external table of their own, or load them all with COPY.")
            .context(format!("external table {}", self.table))
    }
}
