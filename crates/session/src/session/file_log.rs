//! `COPY ... FROM 'files' (FILE_LOG table)`: a load that commits as it goes, and can be run again after any failure.
//!
//! Each round of the load is a transaction of its own. It locks the log, leaves out the files that the log names, loads
//! the rest and adds them to the log. The log is an ordinary table, which is read and written with ordinary SQL.
//!
//! Invariant: a file's rows and its entry in the log commit together, under a lock that keeps other loads from
//! looking. So however often the load is run, and even twice at once, each file is loaded exactly once.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use itertools::Itertools;
use model::catalog::{Catalog, Privileges, QualifiedName, Relation, TEMP_SCHEMA_PREFIX, Table};
use model::config::ClusterConfig;
use model::{ObjectId, Result, RoleId, SqlError, SqlState, Value};
use plan::LoadFile;
use sql::{Parsed, Statement, Write};

use super::Session;
use super::environment::Environment;
use super::file_aliases::{Aliases, logged_name};
use super::loaded_rows::{
    Doubt, STORAGES_COLUMN, TableContents, check_rows_remain, logged_table_name, mark_as_loaded, records_storages,
    restores_of, storages_value,
};
use super::statements::{Outcome, Tag};
use crate::copy_in::{CopySource, FILE_ROUND_FACTOR, Input};
use crate::provisions::Provisions;
use crate::written::Written;

const COLUMNS: &str = "host text, filename text, relname text, bytes bigint, modified_ns bigint, loaded_at timestamptz";
pub(super) const LOADED_AT_MICROS: &str = "(extract(epoch FROM loaded_at) * 1000000)::pg_catalog.int8";
/// In nanoseconds.
const SECOND: i128 = 1_000_000_000;

/// A row of the log, apart from its time.
pub(super) struct Entry {
    /// The host, which is empty for a shared folder, and the file's [`logged_name`].
    pub key: (String, String),
    pub table: String,
    pub bytes: i128,
    /// A bucket gives whole seconds, so an object has a digest of its ETag in place of the fraction.
    pub modified_ns: i128,
    pub doubt: Option<Doubt>,
}

/// How surely a log is that of a table. The surest comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// An entry has a name that no table has now. This table may have had it, or may have a copy of its rows.
    Orphan,
    /// An entry has the table's name, but other storages.
    Namesake,
    /// An entry has the table's storages, or its name and none.
    Holder,
}

/// The log of a load.
struct Log {
    /// Its whole name, as SQL.
    name: String,
    /// `None` if this load has created it.
    found: Option<Arc<Table>>,
    /// Whether it is another role's, and is not the table that its name means in any other statement.
    is_strangers: bool,
    /// Whether this load reads and writes its [`STORAGES_COLUMN`].
    has_storages: bool,
}

impl Log {
    fn new(name: String, found: Option<&Relation>) -> Log {
        Log { name, found: found.and_then(Relation::as_table).cloned(), is_strangers: false, has_storages: false }
    }
}

impl Session {
    /// Only the commits are beyond the reach of a cancel or a timeout. Those that have been made stay made.
    pub(super) async fn load_with_file_log(
        &mut self,
        copy: &Parsed,
        log: &str,
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        self.check_may_commit("COPY with FILE_LOG")?;
        let (rounds, log) = match Box::pin(self.prepare_load(copy, log, client)).await {
            // Another load has created the log meanwhile.
            Err(error) if error.state == SqlState::DUPLICATE_TABLE => {
                self.roll_back();
                Box::pin(self.prepare_load(copy, log, client)).await?
            }
            prepared => prepared?,
        };
        let mut rows = 0;
        let mut skipped = 0;
        for (position, files) in rounds.iter().enumerate() {
            let listed = files.len();
            let frame = self.enter_logs(log.found.iter().filter(|_| log.is_strangers).cloned().collect(), None).await?;
            let outcome = self.guard().run(self.load_round(copy, &log, files, &rounds[position + 1..], client)).await;
            let outcome = match outcome {
                Ok(counts) => self.adopt_assignments().await.map(|()| counts),
                Err(error) => Err(error),
            };
            self.leave(frame);
            let (files, loaded) = outcome?;
            self.commit().await?;
            rows += loaded;
            skipped += listed - files;
        }
        if skipped > 0 {
            let message = format!("skipped {skipped} files that {} shows to be loaded already", log.name);
            self.notices.push(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
        }
        Ok(Outcome::Done(Tag::Counted("COPY").spell(rows)))
    }

    /// The transaction that comes before the rounds.
    async fn prepare_load(
        &mut self,
        copy: &Parsed,
        log: &str,
        client: &mut impl CopySource,
    ) -> Result<(Vec<Vec<LoadFile>>, Log)> {
        let (rounds, mut log) = self.guard().run(self.plan_rounds(copy, log, client)).await?;
        log.has_storages = self.guard().run(self.add_storages_column(&log, client)).await?;
        let frame = self.enter_logs(log.found.iter().filter(|_| log.is_strangers).cloned().collect(), None).await?;
        let outcome = self.guard().run(self.question_log(copy, &log, client)).await;
        self.leave(frame);
        outcome?;
        self.commit().await?;
        Ok((rounds, log))
    }

    /// Lists the files, and finds the log or creates it. Returns the rounds and the log.
    async fn plan_rounds(
        &mut self,
        copy: &Parsed,
        log: &str,
        client: &mut impl CopySource,
    ) -> Result<(Vec<Vec<LoadFile>>, Log)> {
        let (write, view) = self.resolve_load(copy).await?;
        let catalog = view.catalog.clone();
        let search_path = self.search_path_at(&view);
        let round_bytes = self.settings.load_round_bytes() * u64::from(write.table.segments) * FILE_ROUND_FACTOR;
        let rounds = self.dispatch(write.query, view).rounds_of_files(round_bytes).await?;
        let name = if log.contains('.') {
            log.split('.').map(expr::quote_identifier).join(".")
        } else if let Some(found) = self.find_file_log(log, &write.table, &catalog, &search_path, client).await? {
            return Ok((rounds, found));
        } else {
            self.place_file_log(log, &write.table.name, &catalog, &search_path)
        };
        let notices = self.notices.len();
        let (column, ty) = STORAGES_COLUMN;
        let create = format!("CREATE TABLE IF NOT EXISTS {name} ({COLUMNS}, {column} {ty}) DISTRIBUTED BY (filename)");
        self.run_sql(&create, client).await?;
        self.notices.truncate(notices);
        let found = log.rsplit('.').next_tuple().and_then(|(name, schema)| {
            let schema = if schema == "pg_temp" { &self.temp_schema } else { schema };
            catalog.find(&QualifiedName { schema: schema.to_owned(), name: name.to_owned() })
        });
        Ok((rounds, Log::new(name, found)))
    }

    /// The log that a name without a schema means. The search path may differ from one run to the next, so a log of that
    /// name which already has this table's files comes first, wherever it lies.
    async fn find_file_log(
        &mut self,
        name: &str,
        table: &Table,
        catalog: &Catalog,
        search_path: &[String],
        client: &mut impl CopySource,
    ) -> Result<Option<Log>> {
        let contents = self.table_contents(table, catalog, client).await?;
        let table = &table.name;
        let named_in = |schema: &String| catalog.find(&QualifiedName { schema: schema.clone(), name: name.to_owned() });
        let visible = std::iter::once(&self.temp_schema).chain(search_path).find_map(named_in);
        let usual: Vec<_> = search_path.iter().chain([&table.schema]).filter_map(named_in).collect();
        let is_elsewhere = |log: &&Relation| log.name().name == name && !log.name().schema.starts_with("pg_");
        let all = visible.into_iter().chain(usual.iter().copied()).chain(catalog.relations().filter(is_elsewhere));
        let mut logs: Vec<_> = all.unique_by(|log| log.id()).collect();
        let loader = self.current_role();
        logs.retain(|log| match visible {
            Some(visible) if visible.id() == log.id() => may_read_file_log(loader, log, catalog),
            Some(_) => may_trust_file_log(log, table, catalog) && may_read_file_log(loader, log, catalog),
            // Before a new log is made, even those that the loader may not read are asked.
            None => may_trust_file_log(log, table, catalog),
        });
        let mut surest = None;
        let mut chosen = None;
        for log in logs {
            let claim = self.claim_of(log, &contents, catalog, client).await?;
            if claim > surest {
                surest = claim;
                chosen = Some(log);
            }
            if surest == Some(Claim::Holder) {
                break;
            }
        }
        if let Some(log) = chosen {
            // The visible log may have been emptied on purpose, and the other be only a copy of it.
            let is_doubtful =
                visible.is_some_and(|it| it.id() != log.id()) && usual.iter().all(|it| it.id() != log.id());
            // Whoever may insert into the table could have planted a log, to have the loader run her defaults and checks.
            let is_visible = visible.is_some_and(|it| it.id() == log.id());
            let strangers = log.as_table().filter(|_| !is_visible && !is_owned_alike(log, loader, table, catalog));
            let runs_strangers_code = strangers.is_some_and(|log| may_run_code(log));
            let is_unproven = surest == Some(Claim::Orphan) && !is_visible;
            if is_doubtful || is_unproven || runs_strangers_code || !may_read_file_log(loader, log, catalog) {
                let verb = if is_unproven { "may be" } else { "are" };
                let message = format!("this table's files {verb} in another log of that name, {}", quoted(log.name()));
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .hint("Name the log with its schema."));
            }
            return Ok(Some(Log { is_strangers: strangers.is_some(), ..Log::new(quoted(log.name()), Some(log)) }));
        }
        Ok(visible.map(|log| Log::new(quoted(log.name()), Some(log))))
    }

    async fn claim_of(
        &mut self,
        log: &Relation,
        table: &TableContents,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<Option<Claim>> {
        let Some(log) = as_file_log(log) else { return Ok(None) };
        let storages = if records_storages(log) { STORAGES_COLUMN.0 } else { "NULL" };
        let query = format!("SELECT DISTINCT relname, {storages} FROM {}", quoted(&log.name));
        let Some(Outcome::Rows(mut rows, _)) = self.ask_table(log, &query, catalog, client).await? else {
            return Ok(None);
        };
        let exists = |name: &str| {
            let at_dot = |(dot, _)| QualifiedName { schema: name[..dot].to_owned(), name: name[dot + 1..].to_owned() };
            name.match_indices('.')
                .map(at_dot)
                .any(|name| matches!(catalog.find(&name), Some(Relation::Table(_) | Relation::Partition(_))))
        };
        let claim_of_row = |row: Vec<Value>| {
            let name = text_of(&row[0])?;
            match text_of(&row[1]).unwrap_or_default() {
                "" if name == table.name => Some(Claim::Holder),
                storages if table.has_rows_from(storages) => Some(Claim::Holder),
                _ if name == table.name => Some(Claim::Namesake),
                storages if table.is_empty && !storages.is_empty() => None,
                _ => (!name.starts_with(TEMP_SCHEMA_PREFIX) && !exists(name)).then_some(Claim::Orphan),
            }
        };
        let mut surest = None;
        while let Some(batch) = rows.next(usize::MAX).await? {
            surest = (0..batch.rows()).map(|row| claim_of_row(batch.row(row))).fold(surest, Ord::max);
        }
        Ok(surest)
    }

    /// Runs a query of one table, by the right of its owner if the loader has none. Gives `None` if neither may read it.
    async fn ask_table(
        &mut self,
        table: &Table,
        query: &str,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<Option<Outcome>> {
        let owner = catalog.access(table.id).map(|access| access.owner);
        let mut roles = std::iter::once(self.current_role()).chain(owner);
        let Some(reader) = roles.find(|&role| may_read(role, table, catalog)) else { return Ok(None) };
        let other = catalog.roles().get(reader).filter(|_| reader != self.current_role());
        let pinned = catalog.get(table.id).and_then(Relation::as_table).into_iter().cloned().collect();
        let frame = self.enter_logs(pinned, other.map(AsRef::as_ref)).await?;
        let outcome = self.run_sql(query, client).await;
        self.leave(frame);
        outcome.map(Some)
    }

    /// Gives a log of release 0.2 the column of storages, if it is the loader's. Returns whether the log has it.
    async fn add_storages_column(&mut self, log: &Log, client: &mut impl CopySource) -> Result<bool> {
        let Some(old) = log.found.as_ref().filter(|found| !records_storages(found)) else { return Ok(true) };
        let catalog = self.open_transaction().view().await?.catalog;
        if log.is_strangers || !catalog.owns(self.current_role(), old.id) {
            return Ok(false);
        }
        let (column, ty) = STORAGES_COLUMN;
        self.run_sql(&format!("ALTER TABLE {} ADD COLUMN IF NOT EXISTS {column} {ty}", log.name), client).await?;
        Ok(true)
    }

    /// A refusal takes its round back, so a log that went back gets its question before the rounds.
    async fn question_log(&mut self, copy: &Parsed, log: &Log, client: &mut impl CopySource) -> Result<()> {
        let Some(found) = log.found.as_ref().filter(|it| log.has_storages && !restores_of(it).is_empty()) else {
            return Ok(());
        };
        let (write, view) = self.resolve_load(copy).await?;
        let contents = self.table_contents(&write.table, &view.catalog, client).await?;
        let Some(moment) = contents.lone_restore_of(found) else { return Ok(()) };
        self.question_restored_log(&log.name, moment, &contents, client).await
    }

    /// The table that has the log's name now, which must be locked.
    async fn locked_log(&mut self, log: &Log, client: &mut impl CopySource) -> Result<Option<Arc<Table>>> {
        let query = format!("SELECT {}::pg_catalog.regclass::pg_catalog.oid::pg_catalog.int8", literal(&log.name));
        let mut id = None;
        self.for_each_row(&query, client, |row| {
            if let Value::Int(oid) = row[0] {
                id = Some(ObjectId(oid as u32));
            }
        })
        .await?;
        let catalog = self.open_transaction().view().await?.catalog;
        Ok(id.and_then(|id| catalog.get(id)?.as_table().cloned()))
    }

    /// A new log goes beside its table if it can, where every loader of the table finds it.
    fn place_file_log(&self, name: &str, table: &QualifiedName, catalog: &Catalog, search_path: &[String]) -> String {
        let may_create = |schema| catalog.privileges(self.current_role(), schema).contains(Privileges::CREATE);
        let is_beside = search_path.contains(&table.schema) && catalog.schema_id(&table.schema).is_some_and(may_create);
        if is_beside { quoted(&table.sibling(name)) } else { expr::quote_identifier(name) }
    }

    /// Loads `files`, after which come `later_rounds`. Returns how many of the files it read, and how many rows.
    async fn load_round(
        &mut self,
        copy: &Parsed,
        log: &Log,
        files: &[LoadFile],
        later_rounds: &[Vec<LoadFile>],
        client: &mut impl CopySource,
    ) -> Result<(usize, u64)> {
        // Resolving a statement takes its locks. Whatever the isolation level, the snapshot is taken after this wait.
        let lock = self.parse_own(&format!("LOCK TABLE {} IN EXCLUSIVE MODE", log.name)).await?;
        self.resolve(&lock.statements[0], &[]).await?;
        let contents = {
            let (write, view) = self.resolve_load(copy).await?;
            self.table_contents(&write.table, &view.catalog, client).await?
        };
        let (unloaded, entries) = self.unloaded_files(copy, log, files, &contents, client).await?;
        if unloaded.is_empty() {
            return Ok((0, 0));
        }
        let locked = self.locked_log(log, client).await?;
        if let Some(locked) = locked.as_ref().filter(|_| log.has_storages) {
            self.check_log_is_current(&log.name, locked, &contents, client).await?;
        }
        // Once this round has committed, the later ones could not tell that the table had been emptied.
        for later in later_rounds.iter().filter(|_| contents.is_empty) {
            self.unloaded_files(copy, log, later, &contents, client).await?;
        }

        let (write, view) = self.resolve_load(copy).await?;
        let table = write.table.clone();
        let root = view.catalog.root_table(table.id).unwrap_or(&table).clone();
        let written = self.load(write, view, Input::Files(unloaded.clone()), client).await?;
        let mut loaded = Vec::new();
        for (file, entry) in unloaded.iter().zip(&entries) {
            if is_wholly_rejected(file, &unloaded, &written)? {
                let message = format!("every row of file \"{}\" was rejected, so it is not logged", file.version.name);
                let warning = SqlError::new(SqlState::WARNING, message);
                self.notices.push(warning.hint("Each run reads it again, until it is corrected or removed."));
            } else {
                loaded.push(entry.as_values());
            }
        }
        if loaded.is_empty() {
            return Ok((entries.len(), written.rows));
        }
        let mut columns = vec!["host", "filename", "relname", "bytes", "modified_ns", "loaded_at"];
        let mut values = vec!["*".to_owned(), "pg_catalog.now()".to_owned()];
        if log.has_storages {
            columns.push(STORAGES_COLUMN.0);
            values.push(storages_value(&table, &written, locked.as_deref()));
        }
        let rows = loaded.join(", ");
        let source = format!("SELECT {} FROM (VALUES {rows}) entry", values.join(", "));
        self.run_sql(&format!("INSERT INTO {} ({}) {source}", log.name, columns.join(", ")), client).await?;
        if let Some(mark) = locked.and_then(|log| mark_as_loaded(&table, &root, &log)) {
            let view = self.open_transaction().view().await?;
            self.open_transaction().change_catalog(&view, vec![mark], None)?;
        }
        Ok((entries.len(), written.rows))
    }

    /// Looks for a row in the load's table, which must be locked.
    async fn table_contents(
        &mut self,
        table: &Table,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<TableContents> {
        let query = format!("SELECT 1 FROM {} LIMIT 1", quoted(&table.name));
        let is_empty = match self.ask_table(table, &query, catalog, client).await? {
            Some(Outcome::Rows(mut rows, _)) => rows.next(1).await?.is_none(),
            _ => false,
        };
        Ok(TableContents::new(table, catalog.root_table(table.id).map_or(table, AsRef::as_ref), is_empty))
    }

    /// Those of the files that the log lacks, and the entries that they will get.
    async fn unloaded_files(
        &mut self,
        copy: &Parsed,
        log: &Log,
        files: &[LoadFile],
        contents: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<(Vec<LoadFile>, Vec<Entry>)> {
        let logged = self.read_file_log(log, files, contents, client).await?;
        let (write, view) = self.resolve_load(copy).await?;
        let config = view.leader.config();
        let table = logged_table_name(&write.table.name);
        let dispatch = self.dispatch(write.query, view);
        let mut aliases = Aliases::among(logged.values());
        let mut entries = Vec::new();
        let mut unloaded = Vec::new();
        for file in files {
            let entry = Entry::of(file, &table, &config);
            // An older log has a file under the name by which it was reached.
            let as_reached = (entry.key.0.clone(), file.version.name.clone());
            match logged.get(&entry.key).or(logged.get(&as_reached)) {
                Some(earlier) => earlier.check_is(&entry, &log.name)?,
                None if aliases.have(file, &entry, &log.name, &dispatch).await? => {}
                None => {
                    entries.push(entry);
                    unloaded.push(file.clone());
                }
            }
        }
        Ok((unloaded, entries))
    }

    async fn read_file_log(
        &mut self,
        log: &Log,
        files: &[LoadFile],
        contents: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<HashMap<(String, String), Entry>> {
        let names = files.iter().flat_map(|file| file.real_name.iter().chain([&file.version.name]));
        let names = names.map(|name| literal(name)).join(", ");
        // An entry of the same time may be the same file under another name.
        let times = files.iter().map(|file| nanoseconds(file.version.modified)).unique().join(", ");
        let wanted = format!("filename IN ({names}) OR modified_ns IN ({times})");
        let storages = if log.has_storages { STORAGES_COLUMN.0 } else { "NULL" };
        let restores = log.found.as_deref().map(restores_of).unwrap_or_default();
        let log = &log.name;
        let columns = format!("host, filename, relname, bytes, modified_ns, {storages}, {LOADED_AT_MICROS}");
        let query = format!("SELECT {columns} FROM {log} WHERE {wanted}");
        let Outcome::Rows(mut rows, _) = self.run_sql(&query, client).await? else {
            return Err(SqlError::internal("a query returned no result"));
        };
        let mut entries = HashMap::new();
        let mut former_names = HashSet::new();
        let mut without_storages = Vec::new();
        while let Some(batch) = rows.next(usize::MAX).await? {
            for row in 0..batch.rows() {
                let Ok(
                    [
                        Value::Text(host),
                        Value::Text(name),
                        Value::Text(mut table),
                        Value::Int(bytes),
                        Value::Int(modified_ns),
                        storages,
                        loaded_at,
                    ],
                ) = <[Value; 7]>::try_from(batch.row(row))
                else {
                    return Err(SqlError::new(
                        SqlState::WRONG_OBJECT_TYPE,
                        format!("{log} is not a log of loaded files"),
                    ));
                };
                let key = (host, name);
                let storages = text_of(&storages);
                let loaded_at = if let Value::Int(micros) = loaded_at { micros } else { 0 };
                let doubt = contents.doubt(storages, loaded_at, &restores).filter(|_| bytes > 0);
                match storages.unwrap_or_default() {
                    _ if table == contents.name => {}
                    "" => without_storages.push(key.clone()),
                    list if contents.has_rows_from(list) => {
                        former_names.insert(std::mem::replace(&mut table, contents.name.clone()));
                    }
                    _ => {}
                }
                entries.insert(key.clone(), Entry { key, table, bytes, modified_ns, doubt });
            }
        }
        for key in without_storages {
            if let Some(entry) = entries.get_mut(&key).filter(|entry| former_names.contains(&entry.table)) {
                entry.table.clone_from(&contents.name);
            }
        }
        Ok(entries)
    }

    fn search_path_at(&self, view: &dispatch::ReadView) -> Vec<String> {
        let provisions = Provisions::default();
        let environment = Environment {
            session: self,
            present: &self.settings,
            supply: provisions.supply(None),
            view,
            context: self.context.clone(),
        };
        sql::Environment::search_path(&environment)
    }

    async fn resolve_load(&mut self, copy: &Parsed) -> Result<(Write, dispatch::ReadView)> {
        match self.resolve(copy, &[]).await? {
            (Statement::Write(write), Some(view)) => Ok((write, view)),
            _ => Err(SqlError::internal("only a load has a file log")),
        }
    }

    pub(super) async fn parse_own(&self, sql: &str) -> Result<crate::parsing::Script> {
        let has_turn = self.script_turn.strong_count() > 0;
        self.warehouse.parse_queue.parse(sql, sql::parse, &self.memory, self.guard(), has_turn).await
    }

    /// Runs one statement in the open transaction, with the user's own rights.
    pub(super) async fn run_sql(&mut self, sql: &str, client: &mut impl CopySource) -> Result<Outcome> {
        let script = self.parse_own(sql).await?;
        Box::pin(self.execute_unguarded(&script.statements[0], &[], client)).await
    }
}

/// Whether one of a round's files had bad rows and no good one. If it had a good one, it must be logged or come twice.
fn is_wholly_rejected(file: &LoadFile, round: &[LoadFile], written: &Written) -> Result<bool> {
    if written.good_rows() == 0 {
        return Ok(written.rejected > 0 && file.version.bytes > 0);
    }
    let name = &file.version.name;
    let given = written.file_yields.of(name);
    // A segment of release 0.3 does not say which files its rows came from.
    if !given.has_rejected_piece || written.file_yields.rows() != written.good_rows() {
        return Ok(false);
    }
    if given.rows > 0 && round.iter().filter(|other| other.version.name == *name).count() > 1 {
        let message = format!("one of the hosts' files named \"{name}\" seems to have no good row");
        return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
            .hint("Correct or remove it, or give each host's files names of their own."));
    }
    Ok(given.rows == 0)
}

pub(super) fn text_of(value: &Value) -> Option<&str> {
    if let Value::Text(text) = value { Some(text) } else { None }
}

fn as_file_log(relation: &Relation) -> Option<&Arc<Table>> {
    let Relation::Table(table) = relation else { return None };
    table.is_like_file_log().then_some(table)
}

fn may_read(role: RoleId, table: &Table, catalog: &Catalog) -> bool {
    let may = |object, wanted| catalog.privileges(role, object).contains(wanted);
    let may_look = catalog.schema_id(&table.name.schema).is_none_or(|schema| may(schema, Privileges::USAGE));
    may_look && catalog.may_read_all_of(role, table.id)
}

fn may_read_file_log(role: RoleId, log: &Relation, catalog: &Catalog) -> bool {
    as_file_log(log).is_some_and(|table| may_read(role, table, catalog))
}

/// A log that the search path does not lead to could have been planted, so its owner must be able to load the table.
fn may_trust_file_log(log: &Relation, table: &QualifiedName, catalog: &Catalog) -> bool {
    let owner = catalog.access(log.id()).map(|access| access.owner);
    let may_load = |(owner, table): (_, &Relation)| catalog.privileges(owner, table.id()).contains(Privileges::INSERT);
    owner.zip(catalog.find(table)).is_some_and(may_load)
}

/// Whether the log is the loader's own, or that of a role whose code the load may run anyway.
fn is_owned_alike(log: &Relation, loader: RoleId, table: &QualifiedName, catalog: &Catalog) -> bool {
    let Some(owner) = catalog.access(log.id()).map(|access| access.owner) else { return false };
    owner == loader || catalog.find(table).is_some_and(|table| catalog.owns(owner, table.id()))
}

/// Whether inserting a row may evaluate an expression that is stored with the table, or with one of its partitions.
fn may_run_code(table: &Table) -> bool {
    let has_default = table.columns.iter().any(|column| column.default.is_some());
    has_default || !table.checks.is_empty() || table.partitioning.is_declared()
}

impl Entry {
    fn of(file: &LoadFile, table: &str, config: &ClusterConfig) -> Entry {
        let host = file.host.map_or(String::new(), |host| config.host(host).name.clone());
        let digest = |tag: &String| 1 + model::xxh3::hash(tag.trim_matches('"').as_bytes(), 0) % (SECOND as u64 - 1);
        let tag = file.version.tag.as_ref();
        let modified = file.version.modified + Duration::from_nanos(tag.map_or(0, digest));
        Entry {
            key: (host, logged_name(file).to_owned()),
            table: table.to_owned(),
            bytes: file.version.bytes.into(),
            modified_ns: nanoseconds(modified),
            doubt: None,
        }
    }

    fn as_values(&self) -> String {
        let Entry { key: (host, name), table, bytes, modified_ns, .. } = self;
        format!("({}, {}, {}, {bytes}, {modified_ns})", literal(host), literal(name), literal(table))
    }

    /// Unless the logged load is this very one, either to load the file or to skip it could be wrong.
    fn check_is(&self, listed: &Entry, log: &str) -> Result<()> {
        // An older log has no digests, and nor has a listing from a store that gives no ETags.
        let times = [self.modified_ns, listed.modified_ns];
        let lacks_digest = plan::bucket_and_key(&self.key.1).is_some() && times.iter().any(|time| time % SECOND == 0);
        let [then, now] = times.map(|time| if lacks_digest { time / SECOND } else { time });
        if self.table == listed.table && self.bytes == listed.bytes && then == now {
            return check_rows_remain(self, log);
        }
        let name = &self.key.1;
        let message = if self.table == listed.table {
            format!("file \"{name}\" has changed since it was loaded")
        } else {
            format!("file \"{name}\" was loaded into another table, {}", self.table)
        };
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .hint(format!("To load it all the same, delete its row from {log}.")))
    }
}

fn nanoseconds(time: SystemTime) -> i128 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos().min(i64::MAX as u128) as i128
}

pub(super) fn quoted(name: &QualifiedName) -> String {
    format!("{}.{}", expr::quote_identifier(&name.schema), expr::quote_identifier(&name.name))
}

pub(super) fn literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}
