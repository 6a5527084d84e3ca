//! Computes a row's generated columns from its others, on its way to the table.

use std::collections::BTreeMap;

use expr::{Column, Expr};
use model::catalog::{Table, TableColumn};
use model::{Result, SqlError, SqlState};
use plan::logical::Logical;

use crate::binder::Binder;

pub(super) fn is_generated(message: String, column: &TableColumn) -> SqlError {
    SqlError::new(SqlState::GENERATED_ALWAYS, message)
        .detail(format!("Column \"{}\" is a generated column.", column.name))
}

/// Adds to an update's assignments the generated columns that they affect. NULL stands for each, until it is computed.
pub(super) fn add_affected(table: &Table, assigned: &mut BTreeMap<usize, Expr>) {
    for (position, column) in table.columns.iter().enumerate() {
        let Some(generated) = &column.generated else { continue };
        if assigned.keys().any(|input| generated.checks_column(table.columns[*input].number)) {
            assigned.insert(position, Expr::null(column.ty));
        }
    }
}

/// COPY filters its rows before their generated columns are computed.
pub(crate) fn refuse_generated(table: &Table, row: &[Column], condition: &Expr) -> Result<()> {
    let read = condition.columns();
    if table.columns.iter().zip(row).any(|(column, value)| column.generated.is_some() && read.contains(&value.id)) {
        let message = "generated columns are not supported in COPY FROM WHERE conditions";
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(())
}

impl Binder<'_> {
    /// Gives each generated column among the `assigned` its expression over the other values, or else over the `old` row.
    pub fn spell_out_generated(
        &mut self,
        table: &Table,
        old: &[Column],
        assigned: &mut BTreeMap<usize, Expr>,
    ) -> Result<()> {
        for (position, column) in table.columns.iter().enumerate() {
            let Some(definition) = column.generated.as_ref().filter(|_| assigned.contains_key(&position)) else {
                continue;
            };
            let row = self.row_of(table, old);
            let mut value = self.generated_value(table, column, definition, row)?;
            value.replace(&mut |part| assigned.get(&old.iter().position(|it| Some(*it) == part.as_column())?).cloned());
            assigned.insert(position, value);
        }
        Ok(())
    }

    /// Replaces the values of a row's generated columns, at the positions that are due.
    pub fn with_generated(
        &mut self,
        plan: Logical,
        table: &Table,
        values: &mut [Column],
        is_due: impl Fn(usize) -> bool,
    ) -> Result<Logical> {
        let mut computed = Vec::new();
        for (position, column) in table.columns.iter().enumerate().filter(|(position, _)| is_due(*position)) {
            let Some(definition) = &column.generated else { continue };
            let row = self.row_of(table, values);
            let value = self.generated_value(table, column, definition, row)?;
            values[position] = self.columns.add(&column.name, column.ty);
            computed.push((values[position], value));
        }
        if computed.is_empty() {
            return Ok(plan);
        }
        Ok(self.attach(plan, computed.iter().map(|(_, value)| value))?.extend(computed))
    }
}
