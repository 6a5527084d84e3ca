//! Decides whether a load may trust its file log, and gives the log to the table if it belongs to none yet.
//!
//! Invariant: a log that says nothing of a table's rows is used only while the table has none. So however a log was
//! lost, no new one takes its place and loads its files again. Only the owner's `SET (file_log_of)` overrides that.
//!
//! A log that belongs to no table is older than cluster version 6, or from a dump, and nothing has kept it in step. So its
//! entries must show that it matches. Each has in `storages` those that its round wrote to and then the log's own, as in
//! `17 18 in 20`. A rewrite keeps these names, and TRUNCATE, DROP and any copy do not. An empty text is the user's word,
//! or that of a round without rows, for the table in the entry's `relname`.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{Catalog, CatalogChange, FileLogOf, Partition, QualifiedName, Split, Table, changed_meanwhile};
use model::{Result, RoleId, SqlError, SqlState, Value};

use super::Session;
use super::file_log::{literal, quoted};
use super::file_log_lookup::DEFINITION;
use crate::copy_in::CopySource;
use crate::written::Written;

pub(super) const STORAGES: &str = "storages";
const MADE_IN: &str = " in ";

/// What the entries of one round say of where their rows went.
struct Round<'a> {
    /// The storages that got the rows. `None` if an early release wrote the entries.
    filled: Option<&'a str>,
    made_in: &'a str,
    relname: &'a str,
    /// Whether its rows must be in the table.
    is_wanted: bool,
}

impl<'a> Round<'a> {
    fn of(row: &'a [Value]) -> Self {
        let text = |value: &'a Value| if let Value::Text(text) = value { Some(text.as_str()) } else { None };
        let storages = text(&row[0]).map(|storages| storages.split_once(MADE_IN).unwrap_or((storages, "")));
        Round {
            filled: storages.map(|(filled, _)| filled),
            made_in: storages.map_or("", |(_, made_in)| made_in),
            relname: text(&row[1]).unwrap_or_default(),
            is_wanted: row[2] == Value::Bool(true),
        }
    }
}

/// What an entry may know a table by.
struct Identity {
    storages: HashSet<u64>,
    /// Its own name, and those of the partitions within it and the tables above it.
    names: Vec<QualifiedName>,
}

impl Identity {
    fn of(table: &Table, catalog: &Catalog, restores_of_log: &BTreeSet<i64>) -> Self {
        let family = catalog.ancestors(table.id).into_iter().chain([table.id]).chain(catalog.descendants(table.id));
        let names = family.filter_map(|id| Some(catalog.get(id)?.name().clone())).collect();
        Identity { storages: contents_of(table, restores_of_log), names }
    }

    fn is_named_by(&self, round: &Round) -> bool {
        // Each session has a temporary schema of another name.
        let temporary = round.relname.split_once('.').filter(|(schema, _)| schema.starts_with("pg_temp"));
        self.names.iter().any(|name| match temporary {
            Some((_, table)) => name.is_temporary() && name.name == table,
            None => relname_of(name) == round.relname,
        })
    }

    fn has_all_rows_of(&self, round: &Round) -> bool {
        round.filled.is_some_and(|it| if it.is_empty() { self.is_named_by(round) } else { has_all(&self.storages, it) })
    }

    fn has_some_rows_of(&self, round: &Round) -> bool {
        let has_any = |filled: &str| filled.split_whitespace().any(|storage| has_all(&self.storages, storage));
        round.filled.is_some_and(|it| if it.is_empty() { self.is_named_by(round) } else { has_any(it) })
    }
}

impl Session {
    /// Fails unless a log that the load has just created may be begun. Returns the change that makes it the table's.
    pub(super) async fn begin_file_log(
        &mut self,
        log: &Arc<Table>,
        table: &Arc<Table>,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<Option<CatalogChange>> {
        let may_belong = catalog.may_be_file_log_of(log, table);
        if self.count_rows_of(table, Some(1), catalog, client).await? == 0 {
            return Ok(may_belong.then(|| log.give_file_log(FileLogOf::new(table.id))));
        }
        let name = quoted(&log.name);
        let mut remedy = format!("CREATE TABLE {name} {DEFINITION}; {}", giving(log, table));
        if let Some(loader) = catalog.roles().get(self.current_role()).filter(|it| !catalog.owns(it.id, table.id)) {
            remedy += &format!("; GRANT SELECT, INSERT, DELETE ON {name} TO {}", expr::quote_identifier(&loader.name));
        }
        Err(has_unlogged_rows(log, table, may_belong.then_some(remedy)))
    }

    /// Fails unless the log is the table's, or matches it. Returns the change that makes it the table's, if one is due.
    ///
    /// A log that cannot be given to the table is checked by each round. Only the entries that meet `listed` must then have their rows.
    pub(super) async fn claim_file_log(
        &mut self,
        log: &Arc<Table>,
        table: &Arc<Table>,
        catalog: &Catalog,
        listed: &str,
        client: &mut impl CopySource,
    ) -> Result<Option<CatalogChange>> {
        let root = catalog.root_table(table.id).unwrap_or(table);
        if let Some((owner, of)) = catalog.table_of_file_log(log).zip(log.file_log_of.as_ref()) {
            if catalog.root_table(owner.id()).is_none_or(|it| it.id != root.id) {
                let message =
                    format!("{} is the file log of another table, {}", quoted(&log.name), quoted(owner.name()));
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .hint("Give each table a log of its own. ALTER TABLE ... SET (file_log_of = 'table') moves one."));
            }
            if owner.id() == table.id || catalog.ancestors(table.id).contains(&owner.id()) {
                return Ok(None);
            }
            // A log that several partitions share is their table's. For all the others, it is then an empty one.
            let partition = catalog.table_of(owner).ok_or_else(changed_meanwhile)?;
            let all = self.count_rows_of(root, None, catalog, client).await?;
            if all > self.count_rows_of(&partition, None, catalog, client).await? {
                return Err(has_unlogged_rows(log, root, Some(giving(log, root))));
            }
            return Ok(Some(log.give_file_log(FileLogOf { table: root.id, ..of.clone() })));
        }
        let may_belong = catalog.may_be_file_log_of(log, table);
        // The table's owner could then drop the log, so that takes its owner's rights, in her or in the loader.
        let owners_rights = [Some(self.current_role()), catalog.access(table.id).map(|it| it.owner)];
        let may_adopt = may_belong && owners_rights.into_iter().flatten().any(|role| catalog.owns(role, log.id));
        let storages = if has_storages(log) { STORAGES } else { "NULL" };
        let wanted = if may_adopt { "true" } else { listed };
        let name = quoted(&log.name);
        let query =
            format!("SELECT DISTINCT {storages}, relname, {wanted} FROM {name} WHERE bytes > 0 OR filename = ''");
        let entries = self.query_log(&query, client).await?;
        let rounds = entries.iter().map(|row| Round::of(row)).collect_vec();
        let restores = restores_of(log);
        let own = contents_of(log, &restores);
        let matches = |table: &&Arc<Table>| {
            let identity = Identity::of(table, catalog, &restores);
            rounds.iter().all(|it| has_all(&own, it.made_in) && (!it.is_wanted || identity.has_all_rows_of(it)))
        };
        // A restored log lacks the files that came after its moment, unless a load has since found that it does not.
        let mut is_current = true;
        if let Some(moment) = restores.last() {
            let later = format!("extract(epoch FROM loaded_at) * 1000000 > {moment} AND {storages} <> 'unchecked'");
            is_current =
                !self.query_log(&format!("SELECT 1 FROM {name} WHERE {later} LIMIT 1"), client).await?.is_empty();
        }
        let Some(owner) = [table, root].into_iter().find(matches).filter(|_| is_current) else {
            return Err(no_match(log, table, may_belong, !is_current, entries.is_empty()));
        };
        let identity = Identity::of(table, catalog, &restores);
        let knows_table = rounds.iter().any(|round| identity.has_some_rows_of(round));
        if !knows_table && self.count_rows_of(table, Some(1), catalog, client).await? > 0 {
            return Err(has_unlogged_rows(log, table, may_belong.then(|| giving(log, owner))));
        }
        // The log of one partition says nothing of the others that it is about to stand for.
        let served = if may_adopt { owner } else { table };
        for partition in partitions_unknown_to(&rounds, served, catalog, &restores) {
            if self.count_rows_of(&partition, Some(1), catalog, client).await? > 0 {
                return Err(has_unlogged_rows(log, served, may_belong.then(|| giving(log, owner))));
            }
        }
        Ok(may_adopt.then(|| log.give_file_log(FileLogOf::new(owner.id))))
    }

    pub(super) async fn adopt_file_log(&mut self, adoption: Option<CatalogChange>) -> Result<()> {
        let Some(change) = adoption else { return Ok(()) };
        let view = self.open_transaction().view().await?;
        self.open_transaction().change_catalog(&view, vec![change], None)
    }

    /// Counts up to `limit` rows, whatever the loader may see. No policy applies to the count, so it runs nobody's code.
    async fn count_rows_of(
        &mut self,
        table: &Arc<Table>,
        limit: Option<u64>,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<i128> {
        let superuser = catalog.roles().get(RoleId::BOOTSTRAP).filter(|role| role.is_superuser);
        let limit = limit.map(|rows| format!(" LIMIT {rows}")).unwrap_or_default();
        let query = format!("SELECT pg_catalog.count(*) FROM (SELECT 1 FROM {}{limit}) found", quoted(&table.name));
        let logs = self.routines.scope.logs.iter().chain([table]).cloned().collect();
        let frame = self.enter_logs(logs, superuser.map(AsRef::as_ref)).await?;
        let rows = self.query_log(&query, client).await;
        self.leave(frame);
        rows?.first().and_then(|row| row[0].as_int()).ok_or_else(|| SqlError::internal("a count gave no number"))
    }
}

/// The lowest partitions of a table that no round has filled, or has been a load of, by their name or that of a table above.
fn partitions_unknown_to(
    rounds: &[Round],
    table: &Table,
    catalog: &Catalog,
    restores_of_log: &BTreeSet<i64>,
) -> Vec<Arc<Table>> {
    let relname = relname_of(&table.name);
    if rounds.iter().any(|round| round.relname == relname) {
        return Vec::new();
    }
    let is_unknown = |partition: &Arc<Table>| {
        let identity = Identity::of(partition, catalog, restores_of_log);
        !rounds.iter().any(|round| identity.is_named_by(round) || identity.has_some_rows_of(round))
    };
    let lowest = catalog.descendants(table.id).into_iter().filter(|id| catalog.descendants(*id).is_empty());
    lowest.filter_map(|id| catalog.table_of(catalog.get(id)?)).filter(is_unknown).collect()
}

/// The statement by which the owner says that a log is in step with a table.
fn giving(log: &Table, table: &Table) -> String {
    format!("ALTER TABLE {} SET (file_log_of = {})", quoted(&log.name), literal(&quoted(&table.name)))
}

fn has_unlogged_rows(log: &Table, table: &Table, remedy: Option<String>) -> SqlError {
    let message = format!("{} has rows that file log {} knows nothing of", quoted(&table.name), quoted(&log.name));
    let hint = match remedy {
        Some(remedy) => format!("If none of those rows came from the files to be loaded, the owner can run: {remedy}"),
        None => "Name a log that can belong to the table, which is temporary just if the table is.".to_owned(),
    };
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .detail("If its earlier log was renamed, dropped or left behind, this one would load the same files again.")
        .hint(hint)
}

fn no_match(log: &Table, table: &Table, may_belong: bool, is_restored: bool, is_empty: bool) -> SqlError {
    let name = quoted(&log.name);
    let remedy = match may_belong {
        true => giving(log, table),
        false if is_empty => format!("DROP TABLE {name}"),
        false if !has_storages(log) => format!("ALTER TABLE {name} ADD {STORAGES} text DEFAULT ''"),
        false => {
            let relname = literal(&relname_of(&table.name));
            let loaded_at = if is_restored { ", loaded_at = now()" } else { "" };
            format!("UPDATE {name} SET {STORAGES} = '', relname = {relname}{loaded_at}")
        }
    };
    let message = format!("file log {name} cannot be shown to match {}", quoted(&table.name));
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .detail(
            "It is old or shared, one of the two was copied or restored, or the table has lost rows that it logged.",
        )
        .hint(format!("Check that it lists just the files that are not to be loaded again, and then run: {remedy}"))
}

/// How an entry names its table.
pub(super) fn relname_of(table: &QualifiedName) -> String {
    format!("{}.{}", table.schema, table.name)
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
