//! Finds the keys that ON CONFLICT proposes.
//!
//! The segments name only the rows that a statement changes. But whether ON CONFLICT leaves a row alone depends on that
//! row too, so the session must be able to wait for whoever is changing it. It names the keys itself if they are constants.
//! Otherwise DO NOTHING stores them in a [scratch storage](StorageId::scratch), only to have them named.

use std::sync::Arc;

use expr::{Column, Expr};
use model::catalog::{Distribution, Index, Table, TableColumn};
use model::version::{self, FormatVersion};
use model::{ColumnNumber, Result, Since, StatementNumber, StorageId};
use plan::Columns;
use plan::logical::{Logical, Query, Recent};

use crate::assertion::{of_key, scan};
use crate::binder::Binder;
use crate::relation::empty_table;
use crate::write::NewRows;
use crate::{IfMet, ProposedKeys};

impl Binder<'_> {
    /// Returns whether the values of all these keys are known.
    pub fn note_proposed_keys(&mut self, table: &Arc<Table>, rows: &NewRows, keys: &[&Index], if_met: IfMet) -> bool {
        let mut are_all_known = true;
        for key in keys {
            match self.proposed_values(&rows.plan, &of_key(table, key, &rows.values)) {
                Some(columns) => self.target_of(table).proposed.push(ProposedKeys { key: key.id, columns, if_met }),
                None => are_all_known = false,
            }
        }
        are_all_known
    }

    pub fn record_proposed_keys(&mut self, table: &Arc<Table>, rows: NewRows) -> NewRows {
        let can_be_locked = version::allows(FormatVersion::V4) && !table.name.is_temporary();
        let Some(first) = table.keys().next().filter(|_| can_be_locked) else { return rows };
        let target = self.target_of(table);
        let name = table.name.sibling(&format!("keys proposed for {}", table.name.name));
        let mut recorded = empty_table(first.id, name, StorageId::scratch(target.root));
        let is_of_key = |number: &ColumnNumber| table.keys().any(|key| key.columns.contains(number));
        let row = table.columns.iter().cloned().zip(rows.values.iter().copied());
        let values;
        (recorded.columns, values) = row.filter(|(column, _)| is_of_key(&column.number)).unzip();
        recorded.segments = table.segments;
        if matches!(&table.distribution, Distribution::Hashed(keys) if keys.iter().all(is_of_key)) {
            recorded.distribution = table.distribution.clone();
        }
        let plan = Logical::Insert {
            input: Box::new(rows.plan),
            table: target.recorded_keys.insert(Arc::new(recorded)).clone(),
            values,
            checks: Vec::new(),
            replaces: None,
            export: None,
            relocation: None,
        };
        NewRows { plan, ..rows }
    }

    /// The values that a plan has in some columns, if they are known without running it.
    fn proposed_values(&mut self, plan: &Logical, columns: &[Column]) -> Option<Vec<Vec<Expr>>> {
        let mut values: Vec<_> =
            columns.iter().map(|column| values_of(plan, &(*column).into())).collect::<Option<_>>()?;
        values.iter_mut().flatten().try_for_each(|value| self.prepared_literals.read(value)).ok()?;
        Some(values)
    }
}

/// The values that one statement has recorded in the columns of a key.
pub fn recorded_values(recorded: &Arc<Table>, key: &[TableColumn], statement: StatementNumber) -> Result<Query> {
    let mut columns = Columns::default();
    let among = Recent { since: Since::OnlyStatement(statement), estimated_rows: 1 };
    let (root, values) = scan(recorded, key, Some(among), None, &mut columns)?;
    Ok(Query { root, outputs: key.iter().map(|column| column.name.clone()).zip(values).collect(), columns })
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
