//! Chooses the keys by which a statement's rows are named, and so locked.
//!
//! A MERGE that inserts also locks the values by which it found no row. Those names meet only among MERGEs that go by
//! the same columns, or that all go by keys. So it [marks](add_merge_marks) how it goes, and waits for all that go otherwise.
//!
//! Invariant: every statement gives a deleted row the same names, and at least one. They depend only on the table's
//! definition, which cannot change while anybody has locked its rows.

use dispatch::Finished;
use executor::{LockKey, NamedTable};
use leader::FREED_KEYS_MARK;
use model::catalog::{Distribution, Index, Table, Timing};
use model::{ColumnNumber, LockMode, Lockable, ObjectId, Result};
use sql::{IfMet, MatchedBy, ProposedKeys, Target};

use crate::written::Written;

/// In a table without a key, rows are told apart by their distribution key and so many of their first columns.
const NAMING_COLUMNS: usize = 16;
/// The names of a table's marks. That of a column is its number.
const BY_KEY_MARK: u64 = FREED_KEYS_MARK - 1;
const NAMED_FREED_KEYS_MARK: u64 = FREED_KEYS_MARK + 1;

/// The mark of those who may have freed keys of a table without locking them.
pub(crate) fn unnamed_freed_keys(table: ObjectId) -> Lockable {
    Lockable::Row { table, hash: FREED_KEYS_MARK }
}

/// The marks of all who may have freed keys of a table, for a DO NOTHING that has too many keys to ask about each.
pub(crate) fn all_freed_keys(table: ObjectId) -> [Lockable; 2] {
    [FREED_KEYS_MARK, NAMED_FREED_KEYS_MARK].map(|hash| Lockable::Row { table, hash })
}

/// Notes where a statement has freed keys, and where it has dropped rows because their keys were taken.
pub(crate) fn note_freed_and_met_keys(
    targets: &[Target],
    has_writes_in_with: bool,
    finished: &Finished,
    written: &mut Written,
) {
    for target in targets {
        let Target { table, root, .. } = target;
        let (inserted, deleted) = finished.rows_changed_in(&table.name.name);
        let has_named_rows = written.row_names.iter().any(|(table, _)| table == root);
        if target.frees_keys && deleted > 0 && has_named_rows && table.key_lock().is_some() {
            written.marks.insert(Lockable::Row { table: *root, hash: NAMED_FREED_KEYS_MARK }, LockMode::Append);
        }
        let listed = target.proposed.iter().filter(|keys| keys.if_met == IfMet::Skips).flat_map(|keys| &keys.columns);
        let recorded = target.recorded_keys.iter().map(|keys| finished.rows_changed_in(&keys.name.name).0);
        let proposed = recorded.chain(listed.map(|values| values.len() as u64)).max().unwrap_or(0);
        let copies = if table.distribution == Distribution::Replicated { table.written_segments() } else { 1 };
        // A write in WITH may add its own rows to the table's count.
        if proposed > 0 && (has_writes_in_with || proposed * u64::from(copies) != inserted) {
            written.tables_with_skipped_rows.push(*root);
        }
    }
}

/// Whether the new values of a key are locked. Those of a deferrable one may repeat until COMMIT, and so wait for nobody.
/// Those of a partial one may repeat for good.
pub(crate) fn is_locked_by_value(key: &Index) -> bool {
    key.timing() == Timing::Immediate && key.predicate.is_none()
}

/// Names the rows that are deleted from a table or from some of its partitions, and no others.
pub(crate) fn of_old_rows(table: &Table, root: &Table) -> NamedTable {
    NamedTable { old: keys_of_rows(root), ..unnamed(table, root.id) }
}

fn unique_keys(table: &Table) -> Vec<LockKey> {
    table.enforced_keys().filter(|key| is_locked_by_value(key)).map(|key| by_key(table, key)).collect()
}

/// It must be given the whole table, since a partition may forbid NULLs where that does not.
fn keys_of_rows(table: &Table) -> Vec<LockKey> {
    let mut old = unique_keys(table);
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

/// Names the values of a target's keys that are stored or deleted. If the statement is tentative, it also names all else
/// that another could change its outcome by: every row that it deletes, and the values that ON CONFLICT or MERGE looked for.
pub(crate) fn of_target(target: &Target, root: &Table, is_tentative: bool) -> Vec<NamedTable> {
    let table = &*target.table;
    let is_named = |key: &&Index| {
        is_locked_by_value(key)
            && (target.keys.contains(&key.id) || is_tentative && target.conflict_keys.contains(&key.id))
    };
    let mut new: Vec<_> = table.keys().filter(is_named).map(|key| by_key(table, key)).collect();
    if let Some(MatchedBy::Columns(numbers)) = target.matched_by.as_ref().filter(|_| is_tentative) {
        new.push(by_columns(table, numbers, true));
    }
    let old = match target.deletes {
        true if is_tentative => keys_of_rows(root),
        true => unique_keys(root),
        false => Vec::new(),
    };
    let mut named = vec![NamedTable { old, new, ..unnamed(table, target.root) }];
    if let Some(recorded) = target.recorded_keys.as_ref().filter(|_| is_tentative) {
        let arbiters = table.keys().filter(|key| target.conflict_keys.contains(&key.id));
        named.push(NamedTable {
            new: arbiters.map(|key| by_key(table, key)).collect(),
            ..unnamed(recorded, recorded.id)
        });
    }
    named
}

pub(crate) fn proposed_names(target: &Target, keys: &ProposedKeys, context: &expr::Context) -> Result<Vec<u64>> {
    let Some(key) = target.table.keys().find(|it| it.id == keys.key) else { return Ok(Vec::new()) };
    let key = by_key(&target.table, key);
    let name = |row: usize| key.name_of(keys.columns.iter().map(|values| values[row].clone()), context).transpose();
    (0..keys.columns.first().map_or(0, Vec::len)).filter_map(name).collect()
}

/// Adds the names of the rows that ON CONFLICT has met and left alone, and the marks of those who may have changed them
/// without naming them.
pub(crate) fn add_unchanged_rows(target: &Target, written: &mut Written, context: &expr::Context) -> Result<()> {
    let table = target.root;
    let mut proposed = Vec::new();
    if let Some(recorded) = &target.recorded_keys {
        let names = written.row_names.extract_if(.., |(table, _)| *table == recorded.id);
        proposed.extend(names.map(|(_, name)| (name, IfMet::Skips)));
    }
    for keys in target.proposed.iter().filter(|keys| keys.if_met != IfMet::Updates) {
        proposed.extend(proposed_names(target, keys, context)?.into_iter().map(|name| (name, keys.if_met)));
    }
    proposed.retain(|(name, _)| !written.row_names.contains(&(table, *name)));
    for (hash, if_met) in proposed {
        if if_met == IfMet::Skips {
            written.met_rows.insert(Lockable::Row { table, hash }, LockMode::Exclusive);
        } else {
            written.met_rows.insert(Lockable::UnlockedRows(table), LockMode::Share);
            written.row_names.insert((table, hash));
        }
    }
    Ok(())
}

/// A MERGE that has inserted takes each column's mark in one mode if it goes by that column, and otherwise in the other.
pub(crate) fn add_merge_marks(targets: &[Target], finished: &Finished, written: &mut Written) {
    for target in targets {
        let Some(matched_by) = &target.matched_by else { continue };
        // An update counts as both.
        let (inserted, deleted) = finished.rows_changed_in(&target.table.name.name);
        if inserted == 0 || inserted == deleted && !target.frees_keys {
            continue;
        }
        let goes_by = |number| matches!(matched_by, MatchedBy::Columns(numbers) if numbers.contains(&number));
        let columns = target.table.columns.iter().map(|column| (u64::from(column.number.0), goes_by(column.number)));
        for (hash, is_used) in columns.chain([(BY_KEY_MARK, *matched_by == MatchedBy::Key)]) {
            let mode = if is_used { LockMode::Share } else { LockMode::Append };
            written.merge_marks.push((Lockable::Row { table: target.root, hash }, mode));
        }
    }
}

fn unnamed(table: &Table, root: ObjectId) -> NamedTable {
    let mut storages: Vec<_> = table.storages().collect();
    storages.sort_unstable();
    NamedTable { root, storages, old: Vec::new(), new: Vec::new() }
}

pub(crate) fn by_key(table: &Table, key: &Index) -> LockKey {
    by_columns(table, &key.columns, !key.nulls_are_equal())
}

pub(crate) fn by_columns(table: &Table, numbers: &[ColumnNumber], skips_nulls: bool) -> LockKey {
    let column = |number: &ColumnNumber| table.columns.iter().find(|column| column.number == *number).cloned();
    LockKey { columns: numbers.iter().filter_map(column).collect(), skips_nulls }
}
