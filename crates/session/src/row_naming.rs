//! Chooses the keys by which a statement's rows are named, and so locked.
//!
//! Invariant: every statement gives a deleted row the same names, and at least one. They depend only on the table's
//! definition, which cannot change while anybody has locked its rows.

use executor::{LockKey, NamedTable};
use model::catalog::{Index, Table, Timing};
use model::{ColumnNumber, ObjectId, Result};
use sql::{ProposedKeys, Target};

use crate::written::Written;

/// In a table without a key, rows are told apart by their distribution key and so many of their first columns.
const NAMING_COLUMNS: usize = 16;

/// Whether the new values of a key are locked. Those of a deferrable one may repeat until COMMIT, and so wait for nobody.
pub(crate) fn is_locked_by_value(key: &Index) -> bool {
    key.timing() == Timing::Immediate
}

/// Names the rows that are deleted from a table or from some of its partitions, and no others.
pub(crate) fn of_old_rows(table: &Table, root: &Table) -> NamedTable {
    NamedTable { old: keys_of_rows(root), ..unnamed(table, root.id) }
}

/// It must be given the whole table, since a partition may forbid NULLs where that does not.
fn keys_of_rows(table: &Table) -> Vec<LockKey> {
    let mut old: Vec<_> =
        table.enforced_keys().filter(|key| is_locked_by_value(key)).map(|key| by_key(table, key)).collect();
    let names_every_row = |key: &LockKey| !key.skips_nulls || key.columns.iter().all(|column| column.not_null);
    if !old.iter().any(names_every_row) {
        let first = table.columns.iter().map(|column| column.number).take(NAMING_COLUMNS);
        let mut numbers: Vec<_> = first.chain(table.distribution.keys().iter().copied()).collect();
        numbers.sort_unstable();
        numbers.dedup();
        old.push(by_columns(table, &numbers, false));
    }
    old
}

/// Names the new values of a target's keys. If the statement is tentative, it also names all else that another statement
/// could change its outcome by: the rows that it deletes, and the values that ON CONFLICT or MERGE did not find.
pub(crate) fn of_target(target: &Target, root: &Table, is_tentative: bool) -> NamedTable {
    let table = &*target.table;
    let is_named = |key: &&Index| {
        is_locked_by_value(key)
            && (target.keys.contains(&key.id) || is_tentative && target.conflict_keys.contains(&key.id))
    };
    let mut new: Vec<_> = table.keys().filter(is_named).map(|key| by_key(table, key)).collect();
    new.extend(target.matched_by.as_ref().filter(|_| is_tentative).map(|numbers| by_columns(table, numbers, true)));
    let old = if is_tentative && target.deletes { keys_of_rows(root) } else { Vec::new() };
    NamedTable { old, new, ..unnamed(table, target.root) }
}

/// Adds the names of the rows that ON CONFLICT has met and left alone.
pub(crate) fn add_unchanged_rows(target: &Target, written: &mut Written, context: &expr::Context) -> Result<()> {
    for ProposedKeys { key, columns, stay_locked } in &target.proposed {
        let Some(key) = target.table.keys().find(|it| it.id == *key) else { continue };
        let key = by_key(&target.table, key);
        for row in 0..columns.first().map_or(0, Vec::len) {
            let name = key.name_of(columns.iter().map(|values| values[row].clone()), context)?;
            let unchanged = name.map(|name| (target.root, name)).filter(|name| !written.row_names.contains(name));
            if *stay_locked { &mut written.row_names } else { &mut written.met_rows }.extend(unchanged);
        }
    }
    Ok(())
}

fn unnamed(table: &Table, root: ObjectId) -> NamedTable {
    let mut storages: Vec<_> = table.storages().collect();
    storages.sort_unstable();
    NamedTable { root, storages, old: Vec::new(), new: Vec::new() }
}

fn by_key(table: &Table, key: &Index) -> LockKey {
    by_columns(table, &key.columns, !key.nulls_are_equal())
}

fn by_columns(table: &Table, numbers: &[ColumnNumber], skips_nulls: bool) -> LockKey {
    let column = |number: &ColumnNumber| table.columns.iter().find(|column| column.number == *number).cloned();
    LockKey { columns: numbers.iter().filter_map(column).collect(), skips_nulls }
}
