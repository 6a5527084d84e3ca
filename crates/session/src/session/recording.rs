//! Records each of a client's statements in the history, with the plan of its longest query.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Instant;

use dispatch::{QueryRecord, QueryStatus};
use executor::SLOW_QUERY;
use model::{SqlError, SqlState};
use monitor::logbook::{Actor, Book, Event, Execution, RecordedQuery};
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
        let begin =
            |summary| Recording { summary, calls: calls as u32, started: Instant::now(), latest: None, longest: None };
        self.recording = statement.summary.clone().map(begin).map(Box::new);
    }

    /// Records the statement that has begun, if any, with the number of its rows or its error.
    pub fn end_recording(&mut self, outcome: Result<u64, &SqlError>) {
        // Only its code is kept, since a message may quote rows or secrets.
        let error = outcome.err().map(|error| error.state);
        if error == Some(SqlState::INSUFFICIENT_PRIVILEGE) {
            self.audit_denial();
        }
        let Some(mut recording) = self.recording.take() else { return };
        recording.add_query(None);
        let Recording { summary, calls, started, longest, .. } = *recording;
        let execution = Execution {
            text: summary.text.clone(),
            normalized: summary.normalized.clone(),
            fingerprint: summary.fingerprint,
            calls,
            elapsed: started.elapsed(),
            rows: outcome.unwrap_or(0),
            error,
            query: longest.as_ref().map(recorded),
        };
        let book = if execution.elapsed >= SLOW_QUERY { Book::SlowStatements } else { Book::QuickStatements };
        self.warehouse.monitor.logbook.record(book, self.actor(), Event::Statement(execution));
    }

    pub(super) fn actor(&self) -> Actor {
        let application_name = self.settings.text("application_name");
        Actor {
            pid: Some(self.handle.pid),
            role: Some((self.handle.role, self.settings.login().user_name().to_owned())),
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
