//! Notices that a file log was restored without its table, whichever files a load lists.
//!
//! Such a log lacks the files that were loaded after the moment to which it went back, and they look like new ones. So no
//! file is loaded until the user has vouched for the log, or has emptied the table.

use model::{Result, SqlError, SqlState, Value};

use super::Session;
use super::file_log::{LOADED_AT_MICROS, text_of};
use super::loaded_rows::{STORAGES_COLUMN, TableContents};
use super::statements::Outcome;
use crate::copy_in::CopySource;

impl Session {
    /// Call before loading a file that `log` lacks, if that was restored to `moment` and the table was not.
    pub(super) async fn check_restored_log(
        &mut self,
        log: &str,
        moment: i64,
        table: &TableContents,
        client: &mut impl CopySource,
    ) -> Result<()> {
        let query = format!("SELECT DISTINCT relname, {}, {LOADED_AT_MICROS} FROM {log}", STORAGES_COLUMN.0);
        let Outcome::Rows(mut rows, _) = self.run_sql(&query, client).await? else {
            return Err(SqlError::internal("a query returned no result"));
        };
        // Whether the user has vouched for all such entries, if there are any.
        let mut restored = None;
        let mut later = None;
        while let Some(batch) = rows.next(usize::MAX).await? {
            for row in (0..batch.rows()).map(|row| batch.row(row)) {
                let storages = text_of(&row[1]);
                let is_later = matches!(row[2], Value::Int(loaded_at) if loaded_at > moment.into());
                let is_own =
                    text_of(&row[0]) == Some(&table.name) || storages.is_some_and(|it| table.has_rows_from(it));
                // An earlier load of this table has passed this check.
                if is_later && is_own {
                    return Ok(());
                }
                let are_vouched_for = if is_later { &mut later } else { &mut restored };
                *are_vouched_for.get_or_insert(true) &= storages == Some("");
            }
        }
        let last_step = match restored.or(later) {
            Some(true) => return Ok(()),
            Some(false) => format!("set storages to '' in {log}"),
            None => format!("drop {log}, which is empty"),
        };
        let message = format!("{} and its log were not restored to the same moment", table.name);
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .detail("The log may lack files whose rows the table has, and those would be loaded twice.")
            .hint(format!("Remove such files or their rows, and then {last_step}.")))
    }
}
