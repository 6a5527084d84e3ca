//! What is gathered for the history while a client's statement runs, and the entry that is made of it.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Instant;

use dispatch::{QueryRecord, QueryStatus};
use executor::SLOW_QUERY;
use model::SqlError;
use monitor::logbook::{Actor, Book, Event, Execution, Logbook, RecordedQuery};
use sql::Summary;

const MAX_PLAN_BYTES: usize = 32 << 10;

/// The client's statement that is running.
pub(crate) struct Recording {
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
pub(crate) struct PendingEntry {
    logbook: Arc<Logbook>,
    actor: Actor,
    started: Instant,
    execution: Option<Box<Execution>>,
    commit_key: Option<u64>,
}

impl PendingEntry {
    /// Records it with its commit's error. It and the entries before it then outlast this process.
    pub async fn settle(mut self, error: Option<&SqlError>) {
        self.record(error);
        Box::pin(self.logbook.keep(&Book::STATEMENTS, &self.actor)).await;
    }

    pub fn record(&mut self, error: Option<&SqlError>) {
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
    pub fn new(summary: Arc<Summary>, calls: usize) -> Self {
        let started = Instant::now();
        Self { summary, calls: calls as u32, started, latest: None, longest: None, commit_key: None, pending: None }
    }

    pub fn is_committing(&self) -> bool {
        self.commit_key.is_some()
    }

    /// Notes that a write begins to commit, and returns what is known of the statement so far.
    pub fn begin_commit(&mut self, key: u64) -> Option<Box<Execution>> {
        self.commit_key = Some(key);
        match &mut self.pending {
            Some(entry) => {
                entry.commit_key = Some(key);
                entry.execution.clone()
            }
            None => Some(self.execution(0)),
        }
    }

    /// Keeps the statement's entry back until its commit has ended.
    pub fn await_commit(&mut self, entry: PendingEntry) {
        self.pending = Some(entry);
    }

    pub fn awaits_commit(&self) -> bool {
        self.pending.is_some()
    }

    pub fn into_pending_entry(self) -> Option<PendingEntry> {
        self.pending
    }

    pub fn entry(&self, logbook: Arc<Logbook>, actor: Actor, rows: u64) -> PendingEntry {
        let execution = Some(self.execution(rows));
        PendingEntry { logbook, actor, started: self.started, execution, commit_key: self.commit_key }
    }

    fn execution(&self, rows: u64) -> Box<Execution> {
        let latest = self.latest.as_ref().map(|record| record.status());
        Box::new(Execution {
            text: self.summary.text.clone(),
            normalized: self.summary.normalized.clone(),
            fingerprint: self.summary.fingerprint,
            calls: self.calls,
            elapsed: self.started.elapsed(),
            rows,
            error: None,
            query: self.longest.iter().chain(&latest).max_by_key(|status| status.elapsed()).map(recorded),
        })
    }

    pub fn add_query(&mut self, query: Option<Arc<QueryRecord>>) {
        let previous = std::mem::replace(&mut self.latest, query).map(|record| record.status());
        self.longest = self.longest.take().into_iter().chain(previous).max_by_key(QueryStatus::elapsed);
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
    let mut text = status.reused.as_ref().map(|reused| format!("Reused: {reused}\n")).unwrap_or_default();
    for node in status.outline.iter() {
        let indent = node.parent.and_then(|parent| indents.get(&parent)).map_or(0, |outer| outer + 2);
        indents.insert(node.id, indent);
        let _ = write!(text, "{:indent$}{}  (rows={})", "", node.heading, node.estimated_rows.round() as u64);
        if let Some(actual) = actuals.get(&node.id) {
            let _ = write!(text, " (actual rows={} busy={}ms)", actual.rows, actual.max_busy_nanos / 1_000_000);
        }
        text.push('\n');
    }
    text.truncate(text.trim_end().floor_char_boundary(MAX_PLAN_BYTES));
    text
}
