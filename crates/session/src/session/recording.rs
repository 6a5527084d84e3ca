//! Records each of a client's statements in the history, with the plan of its longest query.

use std::sync::Arc;

use model::{SqlError, SqlState};
use monitor::logbook::{Actor, Book, Event, Execution};
use sql::Parsed;

use super::Session;
use crate::statement_record::{PendingEntry, Recording};

impl Session {
    /// Notes that a statement begins, and how many `calls` it counts as.
    pub fn begin_recording(&mut self, statement: &Parsed, calls: usize) {
        self.recording = statement.summary.clone().map(|summary| Box::new(Recording::new(summary, calls)));
    }

    /// Records the statement that has begun, if any, with the number of its rows or its error.
    pub async fn end_recording(&mut self, outcome: Result<u64, &SqlError>) {
        // The error of a later message is not that statement's.
        drop(self.take_pending_entry());
        if outcome.is_err_and(|error| error.state == SqlState::INSUFFICIENT_PRIVILEGE) {
            Box::pin(self.audit_denial()).await;
        }
        let Some(recording) = self.recording.take() else { return };
        let mut entry = self.entry_of(&recording, outcome.unwrap_or(0));
        match recording.is_committing() {
            true => entry.settle(outcome.err()).await,
            false => entry.record(outcome.err()),
        }
    }

    /// Ends the recording of the protocol's Execute. If a Sync is to commit what has been written, the entry waits
    /// for that or for the next statement. So, as in a query string, the last statement bears a failed commit.
    pub async fn end_recording_of_execute(&mut self, rows: u64) {
        if !self.transaction.as_ref().is_some_and(|transaction| !transaction.is_explicit && transaction.has_written()) {
            return self.end_recording(Ok(rows)).await;
        }
        if let Some(mut recording) = self.recording.take() {
            recording.await_commit(self.entry_of(&recording, rows));
            self.recording = Some(recording);
        }
    }

    /// Called before a write commits, so that it is in the history even if this process dies meanwhile.
    pub(super) async fn record_committing(&mut self) {
        let Some(recording) = self.recording.as_mut().filter(|recording| !recording.is_committing()) else { return };
        let key = rand::random();
        if let Some(execution) = recording.begin_commit(key) {
            let execution = Execution { error: Some(SqlState::TRANSACTION_RESOLUTION_UNKNOWN), ..*execution };
            let logbook = &self.warehouse.monitor.logbook;
            logbook.record(Book::QuickStatements, self.actor(), Event::Committing(key, execution));
            logbook.keep(&Book::STATEMENTS, &self.actor()).await;
        }
    }

    /// Records the statement that has waited for this commit, if any.
    pub(super) async fn record_commit(&mut self, error: Option<&SqlError>) {
        if let Some(entry) = self.take_pending_entry() {
            entry.settle(error).await;
        }
    }

    fn take_pending_entry(&mut self) -> Option<PendingEntry> {
        self.recording.take_if(|recording| recording.awaits_commit())?.into_pending_entry()
    }

    /// What a log may keep of the query string that is running.
    pub(super) fn logged_text(&self, sql: &Arc<str>) -> Arc<str> {
        self.recording.as_ref().map_or_else(|| self.command.into(), |recording| recording.summary.logged_within(sql))
    }

    fn entry_of(&self, recording: &Recording, rows: u64) -> PendingEntry {
        recording.entry(self.warehouse.monitor.logbook.clone(), self.actor(), rows)
    }

    pub(super) fn actor(&self) -> Actor {
        let application_name = self.settings.text("application_name");
        Actor {
            pid: Some(self.handle.pid),
            role: Some((self.handle.role, self.settings.login().user_name().to_owned())),
            sponsor: self.sponsor,
            database: self.database.clone(),
            application_name: application_name[..application_name.floor_char_boundary(model::MAX_NAME_BYTES)]
                .to_owned(),
            client: self.handle.activity().client.clone(),
        }
    }
}
