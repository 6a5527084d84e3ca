//! Finds a table's columns by name.

use itertools::Itertools;
use model::catalog::Table;
use model::{Result, SqlError, SqlState};

use crate::ast::{ColumnName, InsertColumns};

impl ColumnName {
    pub fn position_in(&self, table: &Table) -> Result<usize> {
        column_position(table, &self.name).map_err(|error| error.at(self.position))
    }
}

impl InsertColumns {
    pub fn positions_in(&self, table: &Table) -> Result<Vec<usize>> {
        if let Some(repeated) = self.names.iter().duplicates_by(|column| &column.name).next() {
            return Err(repeated_column(&repeated.name).at(repeated.position));
        }
        match &self.names[..] {
            [] => column_positions(table, &[]),
            names => names.iter().map(|name| name.position_in(table)).collect(),
        }
    }
}

fn repeated_column(name: &str) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once"))
}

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
    names.into_iter().duplicates().next().map_or(Ok(()), |name| Err(repeated_column(name)))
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
