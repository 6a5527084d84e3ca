//! Tells which entries of a file log stand for a table's rows, and which have outlived theirs.
//!
//! An entry names the storages that its round wrote to. A rewrite, a new name or another schema keeps those names (see
//! [`Partition::first_storage`]), and TRUNCATE, DROP, DETACH and EXCHANGE do not. A partition that was split keeps its
//! name for as long as both halves keep theirs.
//!
//! After those it names the log's own storage, by which a copy of the log is told from the log. An entry from before cluster
//! version 4 names none, so it is doubted once the table has lost any partition.
//!
//! Invariant: a file is skipped only if its entry and its rows have been through the same restores since it was loaded.
//! A table that went back alone lacks files of its log, and a log that went back alone lacks files of its table.
//!
//! To skip such a file would lose its rows. To load it again would double them if they had been moved on first, as from a
//! staging table. So the load fails, and the user says which is meant.

use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;
use model::catalog::{CatalogChange, LoadAfterRestore, Partition, QualifiedName, Repartition, Split, Table};
use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState, StorageId};

use super::file_log::{Entry, literal};
use crate::written::Written;

/// The name and type of the log's column. Logs of release 0.2 lack it.
pub(super) const STORAGES_COLUMN: (&str, &str) = ("storages", "text");

/// In that column, it comes before the storage of the log in which the entry was made.
pub(super) const MADE_IN: &str = " in ";

/// The moments to which restores of single tables have taken some rows back, in microseconds since 1970.
type Restores = BTreeSet<i64>;

/// Why an entry does not show that the table has its file exactly once.
#[derive(Clone, Copy)]
pub(super) enum Doubt {
    RowsAreGone,
    RowsMayBeGone,
    RestoredApart,
}

/// Where a table may have rows now.
pub(super) struct TableContents {
    /// As a log spells it.
    pub name: String,
    /// Those whose rows it has, each with the restores that they came through.
    storages: HashMap<u64, Restores>,
    /// Those of which it may have any row.
    sources: HashSet<u64>,
    restores: Restores,
    lost_rows_at: Option<i64>,
    loads_after_restores: Vec<LoadAfterRestore>,
    pub is_empty: bool,
}

impl TableContents {
    /// `root` is the table itself, or the one that it is a partition of.
    pub fn new(table: &Table, root: &Table, is_empty: bool) -> Self {
        let own = table.partitioning.partitions.iter().map(Partition::first_storage);
        let made_by = splits_of(table).flat_map(|split| [(split.first, split), (split.rest, split)]);
        let made_by: HashMap<_, _> = made_by.collect();
        let mut storages = HashMap::new();
        let mut found: Vec<_> = own.clone().map(|storage| (storage, Restores::new())).collect();
        while let Some((storage, restores)) = found.pop() {
            // A restored copy of a partition may have been attached beside the partition itself.
            if storages.get(&storage.0).is_some_and(|known: &Restores| known.len() <= restores.len()) {
                continue;
            }
            storages.insert(storage.0, restores);
            if let Some(split) = made_by.get(&storage)
                && let [Some(first), Some(rest)] = [split.first, split.rest].map(|half| storages.get(&half.0))
            {
                found.push((split.whole, first.union(rest).copied().chain(split.restored_to).collect()));
            }
        }
        let sources = own.chain(splits_of(table).map(|split| split.whole)).map(|storage| storage.0).collect();
        let lost_rows_at = root.partitioning.lost_rows_at;
        let loads_after_restores = root.partitioning.loads_after_restores.clone();
        let name = logged_table_name(&table.name);
        Self { name, storages, sources, restores: restores_of(table), lost_rows_at, loads_after_restores, is_empty }
    }

    /// Whether rows that were loaded into these storages have come to this table, whatever it was called then.
    pub fn has_rows_from(&self, storages: &str) -> bool {
        filled_storages(storages).any(|storage| storage.parse().is_ok_and(|id| self.sources.contains(&id)))
    }

    /// The last moment to which the log was restored without the table, if that has rows. A table that went back to the same
    /// moment has left it again once another copy of the log has loaded it.
    pub fn lone_restore_of(&self, log: &Table) -> Option<i64> {
        let is_shared = |moment: &i64| self.restores.contains(moment) && !self.was_loaded_by_another_copy(log, *moment);
        restores_of(log).into_iter().rfind(|moment| !is_shared(moment)).filter(|_| !self.is_empty)
    }

    fn was_loaded_by_another_copy(&self, log: &Table, moment: i64) -> bool {
        log.partitioning.partitions.iter().any(|partition| {
            let splits_since = || partition.dated_splits().skip_while(|split| split.restored_to != Some(moment));
            let mut loads = self.loads_after_restores.iter().filter(|load| load.origin == origin_of(partition));
            loads.any(|load| load.moment >= moment && splits_since().all(|split| split.first != load.log))
        })
    }

    /// Judges the entry of a file that is not empty. `log` are the restores that its log came through.
    pub fn doubt(&self, storages: Option<&str>, loaded_at: i128, log: &Restores) -> Option<Doubt> {
        let of_storage = |storage: &str| self.storages.get(&storage.parse().ok()?);
        let restores: Option<Vec<_>> = match storages {
            Some("") => return None,
            Some(list) => filled_storages(list).map(of_storage).collect(),
            None => Some(vec![&self.restores]),
        };
        let Some(restores) = restores.filter(|_| !self.is_empty) else { return Some(Doubt::RowsAreGone) };
        let is_since_load = |moment: &&i64| i128::from(**moment) >= loaded_at;
        if storages.is_none() && self.lost_rows_at.iter().any(|moment| is_since_load(&moment)) {
            return Some(Doubt::RowsMayBeGone);
        }
        let is_in_step = |rows: &&Restores| {
            // An entry that was made after a restore names the restored storage. One without storages has only its time.
            let of_rows = rows.iter().filter(|moment| storages.is_some() || is_since_load(moment));
            of_rows.eq(log.iter().filter(is_since_load))
        };
        (!restores.iter().all(is_in_step)).then_some(Doubt::RestoredApart)
    }
}

fn filled_storages(entry: &str) -> impl Iterator<Item = &str> {
    entry.split_once(MADE_IN).map_or(entry, |(filled, _)| filled).split(' ')
}

/// What a log's first load after a restore of the table commits beside its entries.
pub(super) fn mark_as_loaded(table: &Table, root: &Table, log: &Table) -> Option<CatalogChange> {
    // A clone's moment is its own, so no log can share it.
    let restores = splits_of(table).filter(|split| split.whole != split.first);
    let (moment, restored) = restores.filter_map(|split| Some((split.restored_to?, split.first.0))).max()?;
    let own = log.partitioning.partitions.first()?;
    let load = LoadAfterRestore { moment, origin: origin_of(own), log: own.first_storage() };
    // A log that was made after the restore cannot go back to its moment, and there may be a new one each night.
    let may_go_back = load.origin.0 < restored || load.origin != load.log;
    let is_due = may_go_back && !root.partitioning.loads_after_restores.contains(&load);
    let mark = Repartition { table: root.id, loads_after_restores: vec![load], ..Repartition::default() };
    (is_due && version::allows(FormatVersion::V5)).then_some(CatalogChange::Repartition(mark))
}

fn origin_of(log: &Partition) -> StorageId {
    log.dated_splits().next().map_or(log.first_storage(), |split| split.whole)
}

fn splits_of(table: &Table) -> impl Iterator<Item = Split> {
    table.partitioning.partitions.iter().flat_map(Partition::dated_splits)
}

pub(super) fn restores_of(table: &Table) -> Restores {
    splits_of(table).filter_map(|split| split.restored_to).collect()
}

pub(super) fn logged_table_name(table: &QualifiedName) -> String {
    format!("{}.{}", table.schema, table.name)
}

pub(super) fn records_storages(log: &Table) -> bool {
    log.columns.iter().any(|column| column.name == STORAGES_COLUMN.0)
}

/// The value of the log's column for a round, as SQL.
pub(super) fn storages_value(table: &Table, written: &Written, log: Option<&Table>) -> String {
    let filled = table.partitioning.partitions.iter().filter(|partition| written.storages.contains(&partition.storage));
    let list = filled.map(|partition| partition.first_storage().0).join(" ");
    // A log's partitions may come and go.
    let log = log.filter(|log| version::allows(FormatVersion::V5) && !log.partitioning.is_declared());
    match log.and_then(|log| log.partitioning.partitions.first()) {
        // Segments that have not yet heard of cluster version 4 report no storages.
        _ if list.is_empty() && written.rows > 0 => "NULL".to_owned(),
        Some(own) if !list.is_empty() => literal(&format!("{list}{MADE_IN}{}", own.first_storage().0)),
        _ => literal(&list),
    }
}

pub(super) fn check_rows_remain(entry: &Entry, log: &str) -> Result<()> {
    let Entry { table, key: (_, file), .. } = entry;
    let (message, detail) = match entry.doubt {
        None => return Ok(()),
        Some(Doubt::RowsAreGone) => (
            format!("{table} no longer has all the rows that were loaded with file \"{file}\""),
            "The table or one of its partitions has since been emptied, removed or replaced.",
        ),
        Some(Doubt::RowsMayBeGone) => (
            format!("{table} may no longer have the rows that were loaded with file \"{file}\""),
            "The table or a partition has since been emptied, removed or replaced, and the entry names no storages.",
        ),
        Some(Doubt::RestoredApart) => (
            format!("{table} and its log were not restored to the same moment after file \"{file}\" was loaded"),
            "The one that went further back lacks the files that were loaded in between.",
        ),
    };
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).detail(detail).hint(format!(
        "To skip such files, set storages to '' in {log}. To load them again, delete their entries there, \
         and any of their rows that the table still has."
    )))
}
