//! Finds the entries of a file log that have outlived their rows.
//!
//! An entry names the storages that its round wrote to. A rewrite of the table keeps those names (see
//! [`Partition::first_storage`]), and TRUNCATE, DROP, DETACH and EXCHANGE do not. A partition that was split keeps its
//! name for as long as both halves keep theirs.
//!
//! To skip such a file would lose its rows. To load it again would double them if they had been moved on first, as from a
//! staging table. So the load fails, and the user says which is meant.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use model::catalog::{Partition, Table};
use model::{Result, SqlError, SqlState};

use super::file_log::{Entry, literal};
use crate::written::Written;

/// The name and type of the log's column. Logs of release 0.2 lack it.
pub(super) const STORAGES_COLUMN: (&str, &str) = ("storages", "text");

/// Where a table may have rows now.
pub(super) struct TableContents {
    storages: HashSet<u64>,
    pub is_empty: bool,
}

impl TableContents {
    pub fn new(table: &Table, is_empty: bool) -> Self {
        let partitions = &table.partitioning.partitions;
        let splits = partitions.iter().flat_map(|partition| &partition.splits);
        let made_by: HashMap<_, _> = splits.flat_map(|split| [(split.first, split), (split.rest, split)]).collect();
        let mut storages = HashSet::new();
        let mut found: Vec<_> = partitions.iter().map(Partition::first_storage).collect();
        while let Some(storage) = found.pop() {
            if storages.insert(storage.0)
                && let Some(split) = made_by.get(&storage)
                && [split.first, split.rest].iter().all(|half| storages.contains(&half.0))
            {
                found.push(split.whole);
            }
        }
        Self { storages, is_empty }
    }

    /// Whether rows are known to be gone of a file of this size, whose entry has these `storages`.
    pub fn has_lost_rows_of(&self, bytes: i128, storages: Option<&str>) -> bool {
        let is_gone = |storage: &str| !storage.parse().is_ok_and(|id| self.storages.contains(&id));
        let may_have_had_rows = bytes > 0 && storages != Some("");
        may_have_had_rows && (self.is_empty || storages.is_some_and(|list| list.split(' ').any(is_gone)))
    }
}

pub(super) fn records_storages(log: &Table) -> bool {
    log.columns.iter().any(|column| column.name == STORAGES_COLUMN.0)
}

/// The value of the log's column for a round, as SQL.
pub(super) fn storages_value(table: &Table, written: &Written) -> String {
    let filled = table.partitioning.partitions.iter().filter(|partition| written.storages.contains(&partition.storage));
    let list = filled.map(|partition| partition.first_storage().0).join(" ");
    // Segments that have not yet heard of cluster version 4 report no storages.
    if list.is_empty() && written.rows > 0 { "NULL".to_owned() } else { literal(&list) }
}

pub(super) fn check_rows_remain(entry: &Entry, log: &str) -> Result<()> {
    if !entry.has_lost_rows {
        return Ok(());
    }
    let message = format!("{} no longer has all the rows that were loaded with file \"{}\"", entry.table, entry.key.1);
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .detail("The table or one of its partitions has since been emptied, removed or replaced.")
        .hint(format!(
            "To skip such files, set storages to '' in {log}. To load them again, delete their entries there, \
             and any of their rows that the table still has."
        )))
}
