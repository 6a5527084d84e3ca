//! `COPY ... FROM 'files' (FILE_LOG table)`: a load that commits as it goes, and can be run again after any failure.
//!
//! Each round of the load is a transaction of its own. It locks the log, leaves out the files that the log names, loads
//! the rest and adds them to the log. The log is a table that belongs to the loaded one, and is read and written with ordinary SQL.
//!
//! Invariant: a file's rows and its entry in the log commit together, under a lock that keeps other loads from
//! looking. So however often the load is run, and even twice at once, each file is loaded exactly once.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use itertools::Itertools;
use model::catalog::{QualifiedName, Table, changed_meanwhile};
use model::config::ClusterConfig;
use model::{LockMode, ObjectId, Result, SqlError, SqlState, Value};
use plan::LoadFile;
use sql::{Parsed, Statement, Write};

use super::Session;
use super::file_aliases::{Aliases, logged_name};
use super::file_log_adoption::{STORAGES, has_storages, relname_of, storages_value};
use super::file_log_lookup::{FoundLog, not_a_log};
use crate::copy_in::{CopySource, FILE_ROUND_FACTOR, Input};
use crate::outcome::{Outcome, Tag};
use crate::written::Written;

/// In nanoseconds.
const SECOND: i128 = 1_000_000_000;

/// A row of the log, apart from its table and its time.
pub(super) struct Entry {
    /// The host, which is empty for a shared folder, and the file's [`logged_name`].
    pub key: (String, String),
    pub bytes: i128,
    /// A bucket gives whole seconds, so an object has a digest of its ETag in place of the fraction.
    pub modified_ns: i128,
}

struct Load {
    rounds: Vec<Vec<LoadFile>>,
    log: FoundLog,
    /// Those that a load of the table takes.
    locks: Vec<(ObjectId, LockMode)>,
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
        let load = match Box::pin(self.prepare_load(copy, log, client)).await {
            // Another load may have created the log meanwhile, and given the table its first rows.
            Err(error)
                if [SqlState::DUPLICATE_TABLE, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE].contains(&error.state) =>
            {
                self.roll_back();
                Box::pin(self.prepare_load(copy, log, client)).await?
            }
            prepared => prepared?,
        };
        let mut rows = 0;
        let mut skipped = 0;
        for files in &load.rounds {
            let frame = self.enter_logs(load.log.strangers.iter().cloned().collect(), None).await?;
            let outcome = match self.guard().run(self.load_round(copy, &load, files, client)).await {
                Ok(counts) => self.adopt_assignments().await.map(|()| counts),
                Err(error) => Err(error),
            };
            self.leave(frame);
            let (read, loaded) = outcome?;
            self.commit().await?;
            rows += loaded;
            skipped += files.len() - read;
        }
        if skipped > 0 {
            let message = format!("skipped {skipped} files that {} shows to be loaded already", quoted(&load.log.name));
            self.notices.push(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
        }
        Ok(Outcome::Done(Tag::Counted("COPY").spell(rows)))
    }

    /// The transaction that comes before the rounds.
    async fn prepare_load(&mut self, copy: &Parsed, log: &str, client: &mut impl CopySource) -> Result<Load> {
        let load = self.guard().run(self.plan_load(copy, log, client)).await?;
        self.commit().await.map(|()| load)
    }

    /// Lists the files, and finds the log or creates it.
    async fn plan_load(&mut self, copy: &Parsed, log: &str, client: &mut impl CopySource) -> Result<Load> {
        let (write, view) = self.resolve_load(copy).await?;
        let round_bytes = self.settings.load_round_bytes() * u64::from(write.table.segments) * FILE_ROUND_FACTOR;
        let rounds = self.dispatch(write.query, view.clone()).rounds_of_files(round_bytes).await?;
        let log = self.find_file_log(log, &write.table, &view, client).await?;
        let above = view.catalog.ancestors(write.table.id).into_iter().rev().map(|id| (id, LockMode::IntendAppend));
        Ok(Load { rounds, log, locks: above.chain([(write.table.id, LockMode::Append)]).collect() })
    }

    /// Loads those of `files` that the log lacks. Returns how many of them it read, and how many rows.
    async fn load_round(
        &mut self,
        copy: &Parsed,
        load: &Load,
        files: &[LoadFile],
        client: &mut impl CopySource,
    ) -> Result<(usize, u64)> {
        // TRUNCATE too locks the table before its log. Whatever the isolation level, the snapshot is taken after both waits.
        self.begin_statement(None)?;
        self.take_locks(&load.locks).await?;
        let name = quoted(&load.log.name);
        let lock = self.parse_own(&format!("LOCK TABLE {name} IN EXCLUSIVE MODE")).await?;
        self.resolve(&lock.statements[0], &[]).await?;
        let (write, view) = self.resolve_load(copy).await?;
        let table = write.table.clone();
        let catalog = &view.catalog;
        let log = catalog.find(&load.log.name).and_then(|it| catalog.table_of(it)).ok_or_else(changed_meanwhile)?;
        if catalog.limits_rows(self.current_role(), log.id) {
            return Err(SqlError::unsupported(format!("a load whose file log {name} has policies for the loader"))
                .detail("A file whose entry they hid would be loaded again.")
                .hint("Load as the log's owner, or give the loader BYPASSRLS."));
        }
        let listed = entries_like(files);
        let adoption = self.claim_file_log(&log, &table, catalog, &listed, client).await?;
        let logged = self.read_file_log(&log.name, &listed, client).await?;

        let config = view.leader.config();
        let dispatch = self.dispatch(write.query, view);
        let mut aliases = Aliases::among(logged.values());
        let mut unloaded = Vec::new();
        for file in files {
            let entry = Entry::of(file, &config);
            // An older log has a file under the name by which it was reached.
            let as_reached = (entry.key.0.clone(), file.version.name.clone());
            match logged.get(&entry.key).or(logged.get(&as_reached)) {
                Some(earlier) => earlier.check_is(&entry, &name)?,
                None if aliases.have(file, &entry, &name, &dispatch).await? => {}
                None => unloaded.push(file.clone()),
            }
        }
        drop(dispatch);
        let rows = if unloaded.is_empty() { 0 } else { self.load_and_log(copy, &log, &unloaded, client).await? };
        self.adopt_file_log(adoption).await?;
        Ok((unloaded.len(), rows))
    }

    async fn load_and_log(
        &mut self,
        copy: &Parsed,
        log: &Table,
        files: &[LoadFile],
        client: &mut impl CopySource,
    ) -> Result<u64> {
        let (write, view) = self.resolve_load(copy).await?;
        let table = write.table.clone();
        let config = view.leader.config();
        let written = self.load(write, view, Input::Files(files.to_vec()), client).await?;
        let mut entries = Vec::new();
        for file in files {
            if is_wholly_rejected(file, files, &written)? {
                let message = format!("every row of file \"{}\" was rejected, so it is not logged", file.version.name);
                let warning = SqlError::new(SqlState::WARNING, message);
                self.notices.push(warning.hint("Each run reads it again, until it is corrected or removed."));
            } else {
                entries.push(Entry::of(file, &config).as_values());
            }
        }
        if entries.is_empty() {
            return Ok(written.rows);
        }
        let mut columns = "host, filename, bytes, modified_ns, relname, loaded_at".to_owned();
        let mut values = format!("*, {}, pg_catalog.now()", literal(&relname_of(&table.name)));
        if has_storages(log) {
            columns += &format!(", {STORAGES}");
            values += &format!(", {}", storages_value(&table, &written, log));
        }
        let source = format!("SELECT {values} FROM (VALUES {}) entry", entries.join(", "));
        self.run_sql(&format!("INSERT INTO {} ({columns}) {source}", quoted(&log.name)), client).await?;
        Ok(written.rows)
    }

    async fn read_file_log(
        &mut self,
        log: &QualifiedName,
        wanted: &str,
        client: &mut impl CopySource,
    ) -> Result<HashMap<(String, String), Entry>> {
        let query = format!("SELECT host, filename, bytes, modified_ns FROM {} WHERE {wanted}", quoted(log));
        let entry = |row: Vec<Value>| match <[Value; 4]>::try_from(row) {
            Ok([Value::Text(host), Value::Text(name), Value::Int(bytes), Value::Int(modified_ns)]) => {
                let key = (host, name);
                Ok((key.clone(), Entry { key, bytes, modified_ns }))
            }
            _ => Err(not_a_log(log)),
        };
        self.query_log(&query, client).await?.into_iter().map(entry).collect()
    }

    pub(super) async fn query_log(&mut self, query: &str, client: &mut impl CopySource) -> Result<Vec<Vec<Value>>> {
        let Outcome::Rows(mut rows, _) = self.run_sql(query, client).await? else {
            return Err(SqlError::internal("a query returned no result"));
        };
        let mut all = Vec::new();
        while let Some(batch) = rows.next(usize::MAX).await? {
            all.extend((0..batch.rows()).map(|row| batch.row(row)));
        }
        Ok(all)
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
    if !given.has_rejected_piece {
        return Ok(false);
    }
    if given.rows > 0 && round.iter().filter(|other| other.version.name == *name).count() > 1 {
        let message = format!("one of the hosts' files named \"{name}\" seems to have no good row");
        return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
            .hint("Correct or remove it, or give each host's files names of their own."));
    }
    Ok(given.rows == 0)
}

/// The condition for the entries that may be these files'. One of the same time may be the same file under another name.
fn entries_like(files: &[LoadFile]) -> String {
    let names = files.iter().flat_map(|file| file.real_name.iter().chain([&file.version.name]));
    let times = files.iter().map(|file| nanoseconds(file.version.modified)).unique().join(", ");
    format!("filename IN ({}) OR modified_ns IN ({times})", names.map(|name| literal(name)).join(", "))
}

impl Entry {
    fn of(file: &LoadFile, config: &ClusterConfig) -> Entry {
        let host = file.host.map_or(String::new(), |host| config.host(host).name.clone());
        let digest = |tag: &String| 1 + model::xxh3::hash(tag.trim_matches('"').as_bytes(), 0) % (SECOND as u64 - 1);
        let tag = file.version.tag.as_ref();
        let modified = file.version.modified + Duration::from_nanos(tag.map_or(0, digest));
        Entry {
            key: (host, logged_name(file).to_owned()),
            bytes: file.version.bytes.into(),
            modified_ns: nanoseconds(modified),
        }
    }

    fn as_values(&self) -> String {
        let Entry { key: (host, name), bytes, modified_ns } = self;
        format!("({}, {}, {bytes}, {modified_ns})", literal(host), literal(name))
    }

    /// Unless the logged load is this very one, either to load the file or to skip it could be wrong.
    fn check_is(&self, listed: &Entry, log: &str) -> Result<()> {
        // An older log has no digests, and nor has a listing from a store that gives no ETags.
        let times = [self.modified_ns, listed.modified_ns];
        let lacks_digest = plan::bucket_and_key(&self.key.1).is_some() && times.iter().any(|time| time % SECOND == 0);
        let [then, now] = times.map(|time| if lacks_digest { time / SECOND } else { time });
        if self.bytes == listed.bytes && then == now {
            return Ok(());
        }
        let message = format!("file \"{}\" has changed since it was loaded", self.key.1);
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
