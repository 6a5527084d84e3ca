//! Finds the keys that INSERT ... VALUES ... ON CONFLICT proposes.
//!
//! The segments name only the rows that a statement changes. But whether ON CONFLICT leaves a row alone depends on that
//! row too, so the session must be able to wait for whoever is changing it.

use expr::{Column, Expr};
use plan::logical::Logical;

use crate::binder::Binder;

impl Binder<'_> {
    /// The values that a plan has in some columns, if they are known without running it.
    pub fn proposed_values(&mut self, plan: &Logical, columns: &[Column]) -> Option<Vec<Vec<Expr>>> {
        let mut values: Vec<_> =
            columns.iter().map(|column| values_of(plan, &(*column).into())).collect::<Option<_>>()?;
        values.iter_mut().flatten().try_for_each(|value| self.prepared_literals.read(value)).ok()?;
        Some(values)
    }
}

fn values_of(plan: &Logical, value: &Expr) -> Option<Vec<Expr>> {
    let constant = |it: &Expr| (it.columns().is_empty() && !it.is_volatile()).then(|| it.clone());
    match (plan, value.as_column()) {
        (Logical::Project { input, exprs, .. }, Some(column)) => {
            values_of(input, &exprs.iter().find(|(made, _)| *made == column)?.1)
        }
        (Logical::Project { input, .. }, None) => values_of(input, value),
        (Logical::Values { columns, rows }, Some(column)) => {
            let position = columns.iter().position(|made| *made == column)?;
            rows.iter().map(|row| constant(&row[position])).collect()
        }
        (Logical::Values { rows, .. }, None) => Some(vec![constant(value)?; rows.len()]),
        _ => None,
    }
}
