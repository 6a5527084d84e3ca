//! `COPY ... FROM 'files' (FILE_LOG table)`: a load that commits as it goes, and can be run again after any failure.
//!
//! Each round of the load is a transaction of its own. It locks the log, leaves out the files that the log names, loads
//! the rest and adds them to the log. The log is an ordinary table, which is read and written with ordinary SQL.
//!
//! Invariant: a file's rows and its entry in the log commit together, under a lock that keeps other loads from
//! looking. So however often the load is run, and even twice at once, each file is loaded exactly once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use itertools::Itertools;
use model::catalog::{Catalog, Privileges, QualifiedName, Relation, Table};
use model::config::ClusterConfig;
use model::{Result, RoleId, SqlError, SqlState, Value};
use plan::LoadFile;
use sql::{Parsed, Statement, Write};

use super::Session;
use super::environment::Environment;
use super::file_aliases::{Aliases, logged_name};
use super::loaded_rows::{STORAGES_COLUMN, TableContents, check_rows_remain, records_storages, storages_value};
use super::statements::{Outcome, Tag};
use crate::copy_in::{CopySource, FILE_ROUND_FACTOR, Input};
use crate::provisions::Provisions;

const COLUMNS: &str = "host text, filename text, relname text, bytes bigint, modified_ns bigint, loaded_at timestamptz";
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
    /// Whether the table is known to have lost rows that were loaded in this file's round.
    pub has_lost_rows: bool,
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
        let (rounds, mut log) = self.guard().run(self.plan_rounds(copy, log, client)).await?;
        log.has_storages = self.guard().run(self.add_storages_column(&log, client)).await?;
        self.commit().await?;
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
        } else if let Some(found) = self.find_file_log(log, &write.table.name, &catalog, &search_path, client).await? {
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
        table: &QualifiedName,
        catalog: &Catalog,
        search_path: &[String],
        client: &mut impl CopySource,
    ) -> Result<Option<Log>> {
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
        for log in logs {
            if !self.has_files_of(log, table, catalog, client).await? {
                continue;
            }
            // The visible log may have been emptied on purpose, and the other be only a copy of it.
            let is_doubtful =
                visible.is_some_and(|it| it.id() != log.id()) && usual.iter().all(|it| it.id() != log.id());
            // Whoever may insert into the table could have planted a log, to have the loader run her defaults and checks.
            let is_visible = visible.is_some_and(|it| it.id() == log.id());
            let strangers = log.as_table().filter(|_| !is_visible && !is_owned_alike(log, loader, table, catalog));
            let runs_strangers_code = strangers.is_some_and(|log| may_run_code(log));
            if is_doubtful || runs_strangers_code || !may_read_file_log(loader, log, catalog) {
                let message = format!("this table's files are in another log of that name, {}", quoted(log.name()));
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .hint("Name the log with its schema."));
            }
            return Ok(Some(Log { is_strangers: strangers.is_some(), ..Log::new(quoted(log.name()), Some(log)) }));
        }
        Ok(visible.map(|log| Log::new(quoted(log.name()), Some(log))))
    }

    async fn has_files_of(
        &mut self,
        log: &Relation,
        table: &QualifiedName,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<bool> {
        let Some(log) = as_file_log(log) else { return Ok(false) };
        let condition = format!("relname = {}", literal(&format!("{}.{}", table.schema, table.name)));
        Ok(self.has_row(log, &condition, catalog, client).await? == Some(true))
    }

    /// A table that the loader may not read is asked by the right of its owner. Gives `None` if neither may read it.
    async fn has_row(
        &mut self,
        table: &Arc<Table>,
        condition: &str,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<Option<bool>> {
        let owner = catalog.access(table.id).map(|access| access.owner);
        let mut roles = std::iter::once(self.current_role()).chain(owner);
        let Some(reader) = roles.find(|&role| may_read(role, table, catalog)) else { return Ok(None) };
        let other = catalog.roles().get(reader).filter(|_| reader != self.current_role());
        let query = format!("SELECT 1 FROM {} WHERE {condition} LIMIT 1", quoted(&table.name));
        let pinned = catalog.get(table.id).and_then(Relation::as_table).into_iter().cloned().collect();
        let frame = self.enter_logs(pinned, other.map(AsRef::as_ref)).await?;
        let outcome = self.run_sql(&query, client).await;
        self.leave(frame);
        let Outcome::Rows(mut rows, _) = outcome? else { return Ok(None) };
        Ok(Some(rows.next(1).await?.is_some()))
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

    /// A new log goes beside its table if it can, where every loader of the table finds it.
    fn place_file_log(&self, name: &str, table: &QualifiedName, catalog: &Catalog, search_path: &[String]) -> String {
        let may_create = |schema| catalog.privileges(self.current_role(), schema).contains(Privileges::CREATE);
        let is_beside = search_path.contains(&table.schema) && catalog.schema_id(&table.schema).is_some_and(may_create);
        if is_beside { quoted(&table.sibling(name)) } else { expr::quote_identifier(name) }
    }

    /// Loads `files`, after which come `later_rounds`. Returns how many of the files it loaded, and how many rows.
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
        let contents = self.table_contents(copy, client).await?;
        let (unloaded, entries) = self.unloaded_files(copy, log, files, &contents, client).await?;
        if unloaded.is_empty() {
            return Ok((0, 0));
        }
        // Once this round has committed, the later ones could not tell that the table had been emptied.
        for later in later_rounds.iter().filter(|_| contents.is_empty) {
            self.unloaded_files(copy, log, later, &contents, client).await?;
        }

        let (write, view) = self.resolve_load(copy).await?;
        let table = write.table.clone();
        let written = self.load(write, view, Input::Files(unloaded), client).await?;
        let mut columns = vec!["host", "filename", "relname", "bytes", "modified_ns", "loaded_at"];
        let mut values = vec!["*".to_owned(), "pg_catalog.now()".to_owned()];
        if log.has_storages {
            columns.push(STORAGES_COLUMN.0);
            values.push(storages_value(&table, &written));
        }
        let rows = entries.iter().map(Entry::as_values).join(", ");
        let source = format!("SELECT {} FROM (VALUES {rows}) entry", values.join(", "));
        self.run_sql(&format!("INSERT INTO {} ({}) {source}", log.name, columns.join(", ")), client).await?;
        Ok((entries.len(), written.rows))
    }

    /// Locks the load's table, and looks for a row in it. If the loader may not, that is done by the right of the owner.
    async fn table_contents(&mut self, copy: &Parsed, client: &mut impl CopySource) -> Result<TableContents> {
        let (Write { table, .. }, view) = self.resolve_load(copy).await?;
        let has_rows = self.has_row(&table, "true", &view.catalog, client).await?;
        Ok(TableContents::new(&table, has_rows == Some(false)))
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
        let table = format!("{}.{}", write.table.name.schema, write.table.name.name);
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
        let log = &log.name;
        let query = format!("SELECT host, filename, relname, bytes, modified_ns, {storages} FROM {log} WHERE {wanted}");
        let Outcome::Rows(mut rows, _) = self.run_sql(&query, client).await? else {
            return Err(SqlError::internal("a query returned no result"));
        };
        let mut entries = HashMap::new();
        while let Some(batch) = rows.next(usize::MAX).await? {
            for row in 0..batch.rows() {
                let Ok(
                    [
                        Value::Text(host),
                        Value::Text(name),
                        Value::Text(table),
                        Value::Int(bytes),
                        Value::Int(modified_ns),
                        storages,
                    ],
                ) = <[Value; 6]>::try_from(batch.row(row))
                else {
                    return Err(SqlError::new(
                        SqlState::WRONG_OBJECT_TYPE,
                        format!("{log} is not a log of loaded files"),
                    ));
                };
                let key = (host, name);
                let storages = if let Value::Text(list) = &storages { Some(list.as_str()) } else { None };
                let has_lost_rows = contents.has_lost_rows_of(bytes, storages);
                entries.insert(key.clone(), Entry { key, table, bytes, modified_ns, has_lost_rows });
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

fn as_file_log(relation: &Relation) -> Option<&Arc<Table>> {
    let Relation::Table(table) = relation else { return None };
    let has_column = |name: &str| table.columns.iter().any(|column| column.name == name);
    (table.external.is_none() && has_column("relname") && has_column("modified_ns")).then_some(table)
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
            has_lost_rows: false,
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
