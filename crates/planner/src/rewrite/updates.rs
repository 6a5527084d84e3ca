//! Has an UPDATE read and carry only the columns that it sets. The operator that stores the rows supplies the rest.

use expr::{Column, Expr};
use model::catalog::{Distribution, Table};
use model::{ColumnNumber, Rule, Rules};
use plan::logical::{Logical, OldRows, ScanColumn};

/// Takes a plan as the binder made it, in which an UPDATE is an insert over a projection over a delete.
pub fn carry_only_changes(root: &mut Logical, rules: &Rules) {
    root.visit_mut(&mut |node| {
        let Logical::Insert { input, table, values, checks, replaces } = node else { return };
        let Logical::Project { input, .. } = &**input else { return };
        let Logical::Delete { input, table: deleted_from, segment_id, row_id } = &**input else { return };
        let scanned = scanned_with(input, *row_id);
        let (kept, changed): (Vec<_>, Vec<_>) = (table.columns.iter().map(|column| column.number))
            .zip(values.iter().copied())
            .partition(|stored| scanned.contains(stored));
        if deleted_from != table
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

/// The stored columns of the scan that makes a row id.
fn scanned_with(plan: &Logical, row_id: Column) -> Vec<(ColumnNumber, Column)> {
    let mut columns = Vec::new();
    plan.visit(&mut |node| {
        if let Logical::Scan(scan) = node
            && scan.columns.contains(&(row_id, ScanColumn::RowId))
        {
            columns.extend(scan.columns.iter().filter_map(|(column, source)| match source {
                ScanColumn::Stored(stored) => Some((stored.number, *column)),
                ScanColumn::SegmentId | ScanColumn::RowId | ScanColumn::PartitionId => None,
            }));
        }
    });
    columns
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
