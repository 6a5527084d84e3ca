//! Has an UPDATE read and carry only the columns that it sets. The operator that stores the rows supplies the rest.

use std::collections::HashMap;

use expr::{ColumnId, Expr};
use model::catalog::{Distribution, Table};
use model::{ColumnNumber, Rule, Rules};
use plan::logical::{Logical, OldRows, ScanColumn};

/// Takes a plan as the binder made it, in which an UPDATE is an insert over a projection over a delete.
pub fn carry_only_changes(root: &mut Logical, rules: &Rules) {
    let mut scanned = HashMap::new();
    let mut last_deletes = HashMap::new();
    root.visit(&mut |node| {
        note_scanned(node, &mut scanned);
        if let Logical::Delete { table, row_id, .. } = node {
            last_deletes.extend(table.storages().map(|storage| (storage, *row_id)));
        }
    });
    root.visit_mut(&mut |node| {
        let Logical::Insert { input, table, values, checks, replaces, relocation: None, .. } = node else { return };
        let Logical::Project { input, .. } = &**input else { return };
        let Logical::Delete { table: deleted_from, segment_id, row_id, .. } = &**input else { return };
        let Some(&(scan, _)) = scanned.get(&row_id.id) else { return };
        let (kept, changed): (Vec<_>, Vec<_>) = (table.columns.iter().map(|column| column.number))
            .zip(values.iter().copied())
            .partition(|(number, value)| scanned.get(&value.id) == Some(&(scan, Some(*number))));
        // A patch takes the place of a whole file, so no later part of the statement could delete from that file.
        if deleted_from != table
            || table.storages().any(|storage| last_deletes[&storage] != *row_id)
            || changed.is_empty()
            || kept.is_empty()
            || changed.iter().any(|(number, _)| may_move_rows(table, *number))
            || !rules.try_fire(Rule::PartialUpdate)
        {
            return;
        }
        // A stored value has passed its NOT NULL already.
        let is_kept = |value: &Expr| kept.iter().any(|(_, column)| value.as_column() == Some(*column));
        checks.retain(|check| !matches!(&check.violated, Expr::IsNull(value) if is_kept(value)));
        let (changed, new_values) = changed.into_iter().unzip();
        *values = new_values;
        *replaces = Some(Box::new(OldRows { segment_id: *segment_id, row_id: *row_id, changed }));
    });
}

/// For each column that comes unchanged from a scan of rows to change, notes the row id of that scan, and the column's
/// number if it is a stored one.
fn note_scanned(node: &Logical, scanned: &mut HashMap<ColumnId, (ColumnId, Option<ColumnNumber>)>) {
    match node {
        Logical::Scan(scan) => {
            let Some((row_id, _)) = scan.columns.iter().find(|(_, source)| *source == ScanColumn::RowId) else {
                return;
            };
            for (column, source) in &scan.columns {
                let number = if let ScanColumn::Stored(stored) = source { Some(stored.number) } else { None };
                scanned.insert(column.id, (row_id.id, number));
            }
        }
        Logical::CteScan { columns, .. } => {
            for (own, shared) in columns {
                scanned.extend(scanned.get(shared).map(|source| (own.id, *source)));
            }
        }
        _ => {}
    }
}

/// Whether a new value in this column may have to be stored elsewhere than the old. A replicated row is computed on one
/// segment for all of them.
fn may_move_rows(table: &Table, column: ColumnNumber) -> bool {
    table.partitioning.key_columns().contains(&column)
        || match &table.distribution {
            Distribution::Hashed(key) => key.contains(&column),
            Distribution::Random => false,
            Distribution::Replicated => true,
        }
}
