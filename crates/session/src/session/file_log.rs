//! `COPY ... FROM 'files' (FILE_LOG table)`: a load that commits as it goes, and can be run again after any failure.
//!
//! Each round of the load is a transaction of its own. It locks the log, leaves out the files that the log names, loads
//! the rest and adds them to the log. The log is an ordinary table, which is read and written with ordinary SQL.
//!
//! Invariant: a file's rows and its entry in the log commit together, under a lock that keeps other loads from
//! looking. So however often the load is run, and even twice at once, each file is loaded exactly once.

use std::collections::HashMap;
use std::time::SystemTime;

use itertools::Itertools;
use model::config::ClusterConfig;
use model::{Result, SqlError, SqlState, Value};
use plan::LoadFile;
use sql::{Parsed, Statement, Write};

use super::Session;
use super::statements::{Outcome, Tag};
use crate::copy_in::{CopySource, FILE_ROUND_FACTOR, Input};

const COLUMNS: &str = "host text, filename text, relname text, bytes bigint, modified_ns bigint, loaded_at timestamptz";

/// A row of the log, apart from its time.
#[derive(PartialEq)]
struct Entry {
    /// The host, which is empty for a shared folder, and the file's name.
    key: (String, String),
    table: String,
    bytes: i128,
    modified_ns: i128,
}

impl Session {
    /// Only the commits are beyond the reach of a cancel or a timeout. Those that have been made stay made.
    pub(super) async fn load_with_file_log(
        &mut self,
        copy: &Parsed,
        log: &str,
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        let has_work = self
            .transaction
            .as_ref()
            .is_some_and(|open| open.is_explicit || open.has_locked_or_written() || !open.work.catalog.is_empty());
        if has_work || self.script_has_several {
            let message = "COPY with FILE_LOG cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let log = log.split('.').map(|part| format!("\"{}\"", part.replace('"', "\"\""))).join(".");
        let rounds = self.guard().run(self.plan_rounds(copy, &log, client)).await?;
        self.commit().await?;
        let mut rows = 0;
        let mut skipped = 0;
        for files in rounds {
            let listed = files.len();
            let (files, loaded) = self.guard().run(self.load_round(copy, &log, files, client)).await?;
            self.commit().await?;
            rows += loaded;
            skipped += listed - files;
        }
        if skipped > 0 {
            let message = format!("skipped {skipped} files that {log} shows to be loaded already");
            self.notices.push(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
        }
        Ok(Outcome::Done(Tag::Counted("COPY").spell(rows)))
    }

    /// Lists the files, and creates the log if there is none.
    async fn plan_rounds(
        &mut self,
        copy: &Parsed,
        log: &str,
        client: &mut impl CopySource,
    ) -> Result<Vec<Vec<LoadFile>>> {
        let (write, view) = self.resolve_load(copy).await?;
        let round_bytes = self.settings.load_round_bytes() * u64::from(write.table.segments) * FILE_ROUND_FACTOR;
        let rounds = self.dispatch(write.query, view).rounds_of_files(round_bytes).await?;
        let notices = self.notices.len();
        self.run_sql(&format!("CREATE TABLE IF NOT EXISTS {log} ({COLUMNS}) DISTRIBUTED BY (filename)"), client)
            .await?;
        self.notices.truncate(notices);
        Ok(rounds)
    }

    /// Returns how many of the files it loaded, and how many rows.
    async fn load_round(
        &mut self,
        copy: &Parsed,
        log: &str,
        files: Vec<LoadFile>,
        client: &mut impl CopySource,
    ) -> Result<(usize, u64)> {
        // Resolving a statement takes its locks. Whatever the isolation level, the snapshot is taken after this wait.
        let lock = self.parse_own(&format!("LOCK TABLE {log} IN EXCLUSIVE MODE")).await?;
        self.resolve(&lock.statements[0], &[]).await?;
        let logged = self.read_file_log(log, &files, client).await?;

        let (write, view) = self.resolve_load(copy).await?;
        let config = view.leader.config();
        let table = format!("{}.{}", write.table.name.schema, write.table.name.name);
        let mut values = Vec::new();
        let mut unloaded = Vec::new();
        for file in files {
            let entry = Entry::of(&file, &table, &config);
            match logged.get(&entry.key) {
                Some(earlier) => earlier.check_is(&entry, log)?,
                None => {
                    values.push(entry.as_values());
                    unloaded.push(file);
                }
            }
        }
        if unloaded.is_empty() {
            return Ok((0, 0));
        }
        let rows = self.load(write, view, Input::Files(unloaded), client).await?;
        let columns = "host, filename, relname, bytes, modified_ns, loaded_at";
        self.run_sql(&format!("INSERT INTO {log} ({columns}) VALUES {}", values.join(", ")), client).await?;
        Ok((values.len(), rows))
    }

    async fn read_file_log(
        &mut self,
        log: &str,
        files: &[LoadFile],
        client: &mut impl CopySource,
    ) -> Result<HashMap<(String, String), Entry>> {
        let names = files.iter().map(|file| literal(&file.version.name)).join(", ");
        let query =
            format!("SELECT host, filename, relname, bytes, modified_ns FROM {log} WHERE filename IN ({names})");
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
                    ],
                ) = <[Value; 5]>::try_from(batch.row(row))
                else {
                    return Err(SqlError::new(
                        SqlState::WRONG_OBJECT_TYPE,
                        format!("{log} is not a log of loaded files"),
                    ));
                };
                let key = (host, name);
                entries.insert(key.clone(), Entry { key, table, bytes, modified_ns });
            }
        }
        Ok(entries)
    }

    async fn resolve_load(&mut self, copy: &Parsed) -> Result<(Write, dispatch::ReadView)> {
        match self.resolve(copy, &[]).await? {
            (Statement::Write(write), Some(view)) => Ok((write, view)),
            _ => Err(SqlError::internal("only a load has a file log")),
        }
    }

    pub(super) async fn parse_own(&self, sql: &str) -> Result<crate::parsing::Script> {
        self.warehouse.parse_queue.parse(sql, &self.memory, self.guard()).await
    }

    /// Runs one statement in the open transaction, with the user's own rights.
    async fn run_sql(&mut self, sql: &str, client: &mut impl CopySource) -> Result<Outcome> {
        let script = self.parse_own(sql).await?;
        Box::pin(self.execute_unguarded(&script.statements[0], &[], client)).await
    }
}

impl Entry {
    fn of(file: &LoadFile, table: &str, config: &ClusterConfig) -> Entry {
        let host = file.host.map_or(String::new(), |host| config.host(host).name.clone());
        let modified = file.version.modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Entry {
            key: (host, file.version.name.clone()),
            table: table.to_owned(),
            bytes: file.version.bytes.into(),
            modified_ns: modified.as_nanos().min(i64::MAX as u128) as i128,
        }
    }

    fn as_values(&self) -> String {
        let Entry { key: (host, name), table, bytes, modified_ns } = self;
        format!("({}, {}, {}, {bytes}, {modified_ns}, now())", literal(host), literal(name), literal(table))
    }

    /// Unless the logged load is this very one, either to load the file or to skip it could be wrong.
    fn check_is(&self, listed: &Entry, log: &str) -> Result<()> {
        if self == listed {
            return Ok(());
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

fn literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}
