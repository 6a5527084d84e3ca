//! Gives a file log to the table that it is loaded with, if it belongs to none yet.
//!
//! Such a log is new, older than cluster version 6, or from a dump, and nothing has kept it in step with the table. So its
//! entries must show that it matches. Each has in `storages` those that its round wrote to and then the log's own, as in
//! `17 18 in 20`. A rewrite keeps these names, and TRUNCATE, DROP and any copy do not. An empty text is the user's word.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{Catalog, CatalogChange, FileLogOf, Partition, Split, Table};
use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState, Value};

use super::Session;
use super::file_log::{literal, quoted};
use crate::copy_in::CopySource;
use crate::written::Written;

pub(super) const STORAGES: &str = "storages";
const MADE_IN: &str = " in ";

impl Session {
    /// Fails unless the log is the table's, or matches it. Returns the change that makes it the table's, if one is due.
    ///
    /// A log that cannot be given to the table is checked by each round. Only the entries that meet `listed` must then have their rows.
    pub(super) async fn claim_file_log(
        &mut self,
        log: &Arc<Table>,
        table: &Table,
        catalog: &Catalog,
        listed: &str,
        client: &mut impl CopySource,
    ) -> Result<Option<CatalogChange>> {
        let root = catalog.root_table(table.id).map_or(table, AsRef::as_ref);
        if let Some((owner, of)) = catalog.table_of_file_log(log).zip(log.file_log_of.as_ref()) {
            if catalog.root_table(owner.id()).is_none_or(|it| it.id != root.id) {
                let message =
                    format!("{} is the file log of another table, {}", quoted(&log.name), quoted(owner.name()));
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .hint("Give each table a log of its own. ALTER TABLE ... SET (file_log_of = 'table') moves one."));
            }
            // A log that several partitions share is their table's.
            let covers_table = owner.id() == table.id || catalog.ancestors(table.id).contains(&owner.id());
            return Ok((!covers_table).then(|| log.give_file_log(FileLogOf { table: root.id, ..of.clone() })));
        }
        let may_belong = version::allows(FormatVersion::V6) && catalog.may_be_file_log_of(log, table);
        // The table's owner could then drop the log, so that takes its owner's rights, in her or in the loader.
        let owners_rights = [Some(self.current_role()), catalog.access(table.id).map(|it| it.owner)];
        let may_adopt = may_belong && owners_rights.into_iter().flatten().any(|role| catalog.owns(role, log.id));
        let storages = if has_storages(log) { STORAGES } else { "NULL" };
        let wanted = if may_adopt { "true" } else { listed };
        let name = quoted(&log.name);
        let query = format!("SELECT DISTINCT {storages}, {wanted} FROM {name} WHERE bytes > 0 OR filename = ''");
        let entries = self.query_log(&query, client).await?;
        let restores = restores_of(log);
        let own = contents_of(log, &restores);
        let matches = |table: &&Table| {
            let held = contents_of(table, &restores);
            entries.iter().all(|entry| {
                let is_wanted = entry[1] == Value::Bool(true);
                let Value::Text(storages) = &entry[0] else { return !is_wanted };
                let (filled, made_in) = storages.split_once(MADE_IN).unwrap_or((storages, ""));
                has_all(&own, made_in) && (!is_wanted || has_all(&held, filled))
            })
        };
        // A restored log lacks the files that came after its moment, unless a load has since found that it does not.
        let mut is_current = true;
        if let Some(moment) = restores.last() {
            let later = format!("extract(epoch FROM loaded_at) * 1000000 > {moment} AND {storages} <> 'unchecked'");
            is_current =
                !self.query_log(&format!("SELECT 1 FROM {name} WHERE {later} LIMIT 1"), client).await?.is_empty();
        }
        match [table, root].into_iter().find(matches).filter(|_| is_current) {
            Some(owner) => Ok(may_adopt.then(|| log.give_file_log(FileLogOf::new(owner.id)))),
            None => Err(no_match(log, table, may_belong, !is_current, entries.is_empty())),
        }
    }
}

fn no_match(log: &Table, table: &Table, may_belong: bool, is_restored: bool, is_empty: bool) -> SqlError {
    let name = quoted(&log.name);
    let remedy = match may_belong {
        true => format!("ALTER TABLE {name} SET (file_log_of = {})", literal(&quoted(&table.name))),
        false if is_empty => format!("DROP TABLE {name}"),
        false if !has_storages(log) => format!("ALTER TABLE {name} ADD {STORAGES} text DEFAULT ''"),
        false => format!("UPDATE {name} SET {STORAGES} = ''{}", if is_restored { ", loaded_at = now()" } else { "" }),
    };
    let message = format!("file log {name} cannot be shown to match {}", quoted(&table.name));
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .detail(
            "It is old or shared, one of the two was copied or restored, or the table has lost rows that it logged.",
        )
        .hint(format!("Check that it lists just the files that are not to be loaded again, and then run: {remedy}"))
}

pub(super) fn has_storages(log: &Table) -> bool {
    log.columns.iter().any(|column| column.name == STORAGES)
}

/// The value of that column for a round, as SQL.
pub(super) fn storages_value(table: &Table, written: &Written, log: &Table) -> String {
    let filled = table.partitioning.partitions.iter().filter(|partition| written.storages.contains(&partition.storage));
    let list = filled.map(|partition| partition.first_storage().0).join(" ");
    // A log's partitions may come and go.
    match log.partitioning.partitions.first().filter(|_| !list.is_empty() && !log.partitioning.is_declared()) {
        Some(own) => literal(&format!("{list}{MADE_IN}{}", own.first_storage().0)),
        None => literal(&list),
    }
}

fn has_all(held: &HashSet<u64>, storages: &str) -> bool {
    storages.split_whitespace().all(|storage| storage.parse().is_ok_and(|id| held.contains(&id)))
}

/// The storages whose rows a table has. A split one counts while both halves do, and a restored one if the log went back as far.
fn contents_of(table: &Table, restores_of_log: &BTreeSet<i64>) -> HashSet<u64> {
    let mut held: HashSet<_> = table.partitioning.partitions.iter().map(|it| it.first_storage().0).collect();
    let is_shared = |split: &Split| split.restored_to.is_none_or(|moment| restores_of_log.contains(&moment));
    let mut splits: Vec<_> = splits_of(table).filter(is_shared).collect();
    loop {
        let is_whole = |split: &mut Split| held.contains(&split.first.0) && held.contains(&split.rest.0);
        let wholes: Vec<_> = splits.extract_if(.., is_whole).map(|split| split.whole.0).collect();
        if wholes.is_empty() {
            return held;
        }
        held.extend(wholes);
    }
}

fn splits_of(table: &Table) -> impl Iterator<Item = Split> {
    table.partitioning.partitions.iter().flat_map(Partition::dated_splits)
}

/// The moments to which it has been taken back by itself, in microseconds since 1970.
fn restores_of(table: &Table) -> BTreeSet<i64> {
    splits_of(table).filter_map(|split| split.restored_to).collect()
}
