//! Records each of a client's statements in the history, with the plan of its longest query.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Instant;

use dispatch::{QueryRecord, QueryStatus};
use executor::SLOW_QUERY;
use model::{SqlError, SqlState};
use monitor::logbook::{Actor, Book, Event, Execution, Logbook, RecordedQuery};
use sql::{Parsed, Summary};

use super::Session;

const MAX_PLAN_BYTES: usize = 32 << 10;

/// The client's statement that is running.
pub(super) struct Recording {
    pub summary: Arc<Summary>,
    calls: u32,
    started: Instant,
    pub latest: Option<Arc<QueryRecord>>,
    /// The longest of the queries before the latest.
    longest: Option<QueryStatus>,
    /// The key of its [`Event::Committing`], once it has begun to commit a write.
    commit_key: Option<u64>,
    /// Its entry, if it has run and only its commit is to come.
    pending: Option<PendingEntry>,
}

/// The entry of a statement that has run, whose commit may yet fail. It is recorded when it is dropped, at the latest.
struct PendingEntry {
    logbook: Arc<Logbook>,
    actor: Actor,
    started: Instant,
    execution: Option<Box<Execution>>,
    commit_key: Option<u64>,
}

impl PendingEntry {
    /// Records it with its commit's error. It and the entries before it then outlast this process.
    async fn settle(mut self, error: Option<&SqlError>) {
        self.record(error);
        Box::pin(self.logbook.keep(&Book::STATEMENTS, &self.actor)).await;
    }

    fn record(&mut self, error: Option<&SqlError>) {
        let Some(execution) = self.execution.take() else { return };
        // Only an error's code is kept, since a message may quote rows or secrets.
        let execution =
            Execution { elapsed: self.started.elapsed(), error: error.map(|error| error.state), ..*execution };
        let rows = if error.is_some() { 0 } else { execution.rows };
        let book = if execution.elapsed >= SLOW_QUERY { Book::SlowStatements } else { Book::QuickStatements };
        self.logbook.record(book, self.actor.clone(), Event::Statement(Execution { rows, ..execution }));
        if let Some(key) = self.commit_key {
            self.logbook.record(Book::QuickStatements, self.actor.clone(), Event::CommitEnded(key, execution.error));
        }
    }
}

impl Drop for PendingEntry {
    fn drop(&mut self) {
        self.record(None);
    }
}

impl Recording {
    pub fn add_query(&mut self, query: Option<Arc<QueryRecord>>) {
        let previous = std::mem::replace(&mut self.latest, query).map(|record| record.status());
        self.longest = self.longest.take().into_iter().chain(previous).max_by_key(QueryStatus::elapsed);
    }
}

impl Session {
    /// Notes that a statement begins, and how many `calls` it counts as.
    pub fn begin_recording(&mut self, statement: &Parsed, calls: usize) {
        let begin = |summary| Recording {
            summary,
            calls: calls as u32,
            started: Instant::now(),
            latest: None,
            longest: None,
            commit_key: None,
            pending: None,
        };
        self.recording = statement.summary.clone().map(begin).map(Box::new);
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
        match recording.commit_key.is_some() {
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
            recording.pending = Some(self.entry_of(&recording, rows));
            self.recording = Some(recording);
        }
    }

    /// Called before a write commits, so that it is in the history even if this process dies meanwhile.
    pub(super) async fn record_committing(&mut self) {
        let Some(mut recording) = self.recording.take_if(|recording| recording.commit_key.is_none()) else { return };
        let key = *recording.commit_key.insert(rand::random());
        let execution = match &mut recording.pending {
            Some(entry) => {
                entry.commit_key = Some(key);
                entry.execution.clone()
            }
            None => self.entry_of(&recording, 0).execution.take(),
        };
        self.recording = Some(recording);
        if let Some(execution) = execution {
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
        self.recording.take_if(|recording| recording.pending.is_some())?.pending
    }

    /// What a log may keep of the query string that is running.
    pub(super) fn logged_text(&self, sql: &Arc<str>) -> Arc<str> {
        self.recording.as_ref().map_or_else(|| self.command.into(), |recording| recording.summary.logged_within(sql))
    }

    fn entry_of(&self, recording: &Recording, rows: u64) -> PendingEntry {
        let latest = recording.latest.as_ref().map(|record| record.status());
        let Recording { ref summary, calls, started, ref longest, .. } = *recording;
        let execution = Execution {
            text: summary.text.clone(),
            normalized: summary.normalized.clone(),
            fingerprint: summary.fingerprint,
            calls,
            elapsed: started.elapsed(),
            rows,
            error: None,
            query: longest.iter().chain(&latest).max_by_key(|status| status.elapsed()).map(recorded),
        };
        let logbook = self.warehouse.monitor.logbook.clone();
        PendingEntry {
            logbook,
            actor: self.actor(),
            started,
            execution: Some(Box::new(execution)),
            commit_key: recording.commit_key,
        }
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

fn recorded(status: &QueryStatus) -> RecordedQuery {
    RecordedQuery {
        id: status.id.number(),
        attempts: status.id.attempt + 1,
        queued: status.queued(),
        spilled_bytes: status.counters.spilled_bytes,
        plan: plan_text(status),
        hides_counts: status.outline.iter().any(|node| node.hides_counts),
    }
}

/// A line for each node. What really happened there is shown only if every segment has reported it.
fn plan_text(status: &QueryStatus) -> String {
    let is_whole = status.counters.segments.len() as usize == status.segments;
    let actuals = status.stages.as_ref().filter(|_| is_whole).map(|stages| stages.actuals()).unwrap_or_default();
    let mut indents = HashMap::new();
    let mut text = String::new();
    for node in status.outline.iter() {
        let indent = node.parent.and_then(|parent| indents.get(&parent)).map_or(0, |outer| outer + 2);
        indents.insert(node.id, indent);
        let _ = write!(text, "{:indent$}{}  (rows={})", "", node.heading, node.estimated_rows.round() as u64);
        if let Some(actual) = actuals.get(&node.id) {
            let _ = write!(text, " (actual rows={} busy={}ms)", actual.rows, actual.most_busy_nanos / 1_000_000);
        }
        text.push('\n');
    }
    text.truncate(text.trim_end().floor_char_boundary(MAX_PLAN_BYTES));
    text
}
