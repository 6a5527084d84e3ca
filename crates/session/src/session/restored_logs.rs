//! Notices that a file log was restored without its table, or replaced by a copy, whichever files a load lists.
//!
//! Such a log may lack files that were loaded after the moment that it shows, and they look like new ones. So no file is
//! loaded until the user has vouched for the log, by emptying its `storages`, or has emptied the table.
//!
//! The catalog tells of a restore or a clone. Its entries may have been vouched for before that, or be gone, so the first
//! load adds a *question*: a row without a file, which only a later vouching can answer. Any other copy is told by its
//! entries, which name the log that they were made in.

use model::catalog::Table;
use model::{Result, SqlError, SqlState, Value};

use super::Session;
use super::file_log::{LOADED_AT_MICROS, literal, text_of};
use super::loaded_rows::{MADE_IN, STORAGES_COLUMN, TableContents};
use super::statements::Outcome;
use crate::copy_in::CopySource;

/// The `storages` of a question.
const UNANSWERED: &str = "unchecked";

/// How far a log that went back is from being trusted again. The furthest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trust {
    Unasked,
    Asked,
    Regained,
}

impl Session {
    /// Adds the question to a log that was restored to `moment` without the table, unless it has been asked.
    pub(super) async fn question_restored_log(
        &mut self,
        log: &str,
        moment: i64,
        table: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<()> {
        if self.trust_since(log, moment, table, client).await? == Trust::Unasked {
            let columns = format!("host, filename, relname, bytes, modified_ns, loaded_at, {}", STORAGES_COLUMN.0);
            let row = format!("'', '', {}, 0, {moment}, pg_catalog.now(), '{UNANSWERED}'", literal(&table.name));
            // The user may have made the log with a key, which an earlier question would hold.
            self.run_sql(&format!("DELETE FROM {log} WHERE filename = '' AND modified_ns <> {moment}"), client).await?;
            self.run_sql(&format!("INSERT INTO {log} ({columns}) VALUES ({row})"), client).await?;
        }
        Ok(())
    }

    /// Call before loading a file that the log lacks. `name` is the log's, as SQL.
    pub(super) async fn check_log_is_current(
        &mut self,
        name: &str,
        log: &Table,
        table: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<()> {
        let message = if let Some(moment) = table.lone_restore_of(log)
            && self.trust_since(name, moment, table, client).await? != Trust::Regained
        {
            format!("{} and its log were not restored or cloned to the same moment", table.name)
        } else if !table.is_empty && self.is_copy(name, log, table, client).await? {
            format!("{name} is a copy of the log of {}", table.name)
        } else {
            return Ok(());
        };
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .detail("The log may lack files whose rows the table has, and those would be loaded twice.")
            .hint(format!("Remove such files or their rows, and then set storages to '' in all rows of {name}.")))
    }

    async fn trust_since(
        &mut self,
        log: &str,
        moment: i64,
        table: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<Trust> {
        let wanted =
            format!("CASE filename WHEN '' THEN modified_ns = {moment} ELSE {LOADED_AT_MICROS} > {moment} END");
        let query = format!("SELECT DISTINCT filename = '', relname, {} FROM {log} WHERE {wanted}", STORAGES_COLUMN.0);
        let mut trust = Trust::Unasked;
        self.for_each_row(&query, client, |row| {
            let storages = text_of(&row[2]);
            let is_own = text_of(&row[1]) == Some(&table.name) || storages.is_some_and(|it| table.has_rows_from(it));
            trust = trust.max(match row[0] {
                Value::Bool(true) if storages == Some("") => Trust::Regained,
                Value::Bool(true) => Trust::Asked,
                // An earlier load of this table has passed the check.
                _ if is_own => Trust::Regained,
                _ => Trust::Unasked,
            });
        })
        .await?;
        Ok(trust)
    }

    /// Whether some of the table's entries were made in another log, and none in this one.
    async fn is_copy(
        &mut self,
        name: &str,
        log: &Table,
        table: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<bool> {
        let log = TableContents::new(log, log, false);
        let column = STORAGES_COLUMN.0;
        let query = format!("SELECT DISTINCT {column} FROM {name} WHERE {column} LIKE '%{MADE_IN}%'");
        let mut are_all_copied = None;
        self.for_each_row(&query, client, |row| {
            let entry = text_of(&row[0]).and_then(|storages| storages.split_once(MADE_IN));
            if let Some((_, made_in)) = entry.filter(|(filled, _)| table.has_rows_from(filled)) {
                *are_all_copied.get_or_insert(true) &= !log.has_rows_from(made_in);
            }
        })
        .await?;
        Ok(are_all_copied == Some(true))
    }

    pub(super) async fn for_each_row(
        &mut self,
        query: &str,
        client: &mut impl CopySource,
        mut visit: impl FnMut(Vec<Value>),
    ) -> Result<()> {
        let Outcome::Rows(mut rows, _) = self.run_sql(query, client).await? else {
            return Err(SqlError::internal("a query returned no result"));
        };
        while let Some(batch) = rows.next(usize::MAX).await? {
            (0..batch.rows()).for_each(|row| visit(batch.row(row)));
        }
        Ok(())
    }
}
