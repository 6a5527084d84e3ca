//! Finds a plan's columns among those of a batch.

use expr::{Column, ColumnId};
use model::{Result, SqlError};

pub fn ids(columns: &[Column]) -> Vec<ColumnId> {
    columns.iter().map(|column| column.id).collect()
}

pub fn position(wanted: ColumnId, available: &[ColumnId]) -> Result<usize> {
    let missing = || SqlError::internal(format!("the plan uses column {}, which is not there", wanted.0));
    available.iter().position(|id| *id == wanted).ok_or_else(missing)
}

pub fn positions(wanted: &[Column], available: &[ColumnId]) -> Result<Vec<usize>> {
    wanted.iter().map(|column| position(column.id, available)).collect()
}
