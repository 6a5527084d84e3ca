//! Finds the keys that ON CONFLICT proposes.
//!
//! The segments name only the rows that a statement changes. But whether ON CONFLICT leaves a row alone depends on that
//! row too, so the session must be able to wait for whoever is changing it. It names the keys itself if they are constants.
//! Otherwise DO NOTHING stores them in a [scratch storage](StorageId::scratch), only to have them named.

use std::sync::Arc;

use expr::{Column, Expr};
use model::catalog::{Distribution, Index, Table, TableColumn};
use model::{ColumnNumber, Result, Since, StatementNumber, StorageId};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Query, Recent};

use crate::assertion::{conflict, of_key, scan};
use crate::binder::Binder;
use crate::relation::empty_table;
use crate::write::NewRows;
use crate::{IfMet, ProposedKeys, Target};

/// A guess at how many rows a transaction has deleted, if they were too many to lock.
const CONTESTED_ROWS: u64 = 1_000_000;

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
        let Some(first) = table.keys().next().filter(|_| !table.name.is_temporary()) else { return rows };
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

/// Queries of which one has a row if another open transaction has deleted or updated a row with a key that DO NOTHING has proposed.
/// `statement` is the one that has recorded its keys, if any.
pub fn contested_keys(
    target: &Target,
    key: &Index,
    statement: Option<StatementNumber>,
    context: &expr::Context,
) -> Result<Vec<Query>> {
    let stored = of_key(&target.table, key, &target.table.columns);
    let mut proposals = Vec::new();
    if let Some((recorded, statement)) = target.recorded_keys.as_ref().zip(statement) {
        let Query { root, outputs, columns } = recorded_values(recorded, &stored, statement)?;
        proposals.push((root, outputs.into_iter().map(|(_, value)| value).collect(), columns));
    }
    for keys in target.proposed.iter().filter(|keys| keys.key == key.id && keys.if_met == IfMet::Skips) {
        let literal = |value: &Expr| Ok(Expr::Literal(expr::evaluate_constant(value, context)?, value.ty()));
        let row = |row: usize| keys.columns.iter().map(|values| literal(&values[row])).collect();
        let rows = (0..keys.columns.first().map_or(0, Vec::len)).map(row).collect::<Result<_>>()?;
        let mut columns = Columns::default();
        let values: Vec<_> = stored.iter().map(|column| columns.add(&column.name, column.ty)).collect();
        proposals.push((Logical::Values { columns: values.clone(), rows }, values, columns));
    }
    let search = |(proposed, values, mut columns): (Logical, Vec<Column>, Columns)| {
        let among = Recent { since: Since::Contested, estimated_rows: CONTESTED_ROWS };
        let (contested, theirs) = scan(&target.table, &stored, Some(among), None, &mut columns)?;
        let shared = contested.join(JoinKind::Semi, proposed, conflict(key, &theirs, &values)?);
        let root = Logical::Limit { input: Box::new(shared), offset: 0, limit: Some(1) };
        Ok(Query { root, outputs: Vec::new(), columns })
    };
    proposals.into_iter().map(search).collect()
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
