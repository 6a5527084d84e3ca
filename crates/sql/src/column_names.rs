//! Finds a table's columns by name.

use itertools::Itertools;
use model::catalog::Table;
use model::{Result, SqlError, SqlState};

pub(crate) fn no_such_column(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::UNDEFINED_COLUMN,
        format!("column \"{name}\" of relation \"{}\" does not exist", table.name.name),
    )
}

pub(crate) fn column_position(table: &Table, name: &str) -> Result<usize> {
    table.columns.iter().position(|column| column.name == name).ok_or_else(|| no_such_column(table, name))
}

pub(crate) fn check_distinct_columns<'n>(names: impl IntoIterator<Item = &'n String>) -> Result<()> {
    match names.into_iter().duplicates().next() {
        Some(name) => {
            Err(SqlError::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")))
        }
        None => Ok(()),
    }
}

/// The positions of the columns in a list, or of all if there is none.
pub(crate) fn column_positions(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    check_distinct_columns(names)?;
    if names.is_empty() {
        Ok((0..table.columns.len()).collect())
    } else {
        names.iter().map(|name| column_position(table, name)).collect()
    }
}
