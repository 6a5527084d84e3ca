//! The queries that are open, the last few that ended, and totals of all that ended.
//!
//! Invariant: a record's size is bounded, and only a bounded number of records outlive their queries.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use executor::SLOW_QUERY;
use model::SqlState;
use parking_lot::Mutex;

use crate::status::{QueryRecord, QueryState, QueryStatus};

/// So many quick queries are remembered, and as many again that were slow or failed, which quick ones must not push out.
const KEPT: usize = 32;
/// The upper bounds, in seconds, by which ended queries are counted.
pub const DURATIONS: [f64; 8] = [0.01, 0.1, 1.0, 10.0, 60.0, 600.0, 3600.0, f64::INFINITY];

#[derive(Clone, Copy, Default)]
pub struct Total {
    pub queries: u64,
    pub elapsed: Duration,
    pub queued: Duration,
}

#[derive(Default)]
pub struct QueryRegistry(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    open: BTreeMap<u64, Arc<QueryRecord>>,
    quick: VecDeque<Arc<QueryRecord>>,
    notable: VecDeque<Arc<QueryRecord>>,
    /// Keyed by the final state, and by position in [`DURATIONS`].
    totals: BTreeMap<(QueryState, usize), Total>,
}

/// Keeps a query listed as open. If this is dropped without an outcome, the query was cancelled.
pub(crate) struct OpenQuery<'a> {
    queries: &'a QueryRegistry,
    record: &'a Arc<QueryRecord>,
    /// Whether it has ended once before, and so is in the totals.
    is_counted: bool,
    pub outcome: Option<Result<(), SqlState>>,
}

impl QueryRegistry {
    /// Lists a query as open until `run` has ended.
    pub(crate) async fn open_during<T>(
        &self,
        record: &Arc<QueryRecord>,
        run: impl Future<Output = model::Result<T>>,
    ) -> model::Result<T> {
        let mut open = self.open(record);
        let outcome = run.await;
        open.outcome = Some(outcome.as_ref().map(|_| ()).map_err(|error| error.state));
        outcome
    }

    pub(crate) fn open<'a>(&'a self, record: &'a Arc<QueryRecord>) -> OpenQuery<'a> {
        let number = record.id().number();
        let earlier = self.0.lock().open.insert(number, record.clone());
        assert!(earlier.is_none(), "two open queries have the same id");
        OpenQuery { queries: self, record, is_counted: false, outcome: None }
    }

    /// Lists a query that has finished as running again, while its statement waits for the locks on the rows that it
    /// changed. It then ends as the wait does.
    pub async fn reopen_during<T>(
        &self,
        record: &Arc<QueryRecord>,
        wait: impl Future<Output = model::Result<T>>,
    ) -> model::Result<T> {
        let mut wait = std::pin::pin!(wait);
        if let Poll::Ready(outcome) = futures::poll!(&mut wait) {
            return outcome;
        }
        let Some(mut open) = self.reopen(record) else { return wait.await };
        let outcome = wait.await;
        open.outcome = Some(outcome.as_ref().map(|_| ()).map_err(|error| error.state));
        outcome
    }

    fn reopen<'a>(&'a self, record: &'a Arc<QueryRecord>) -> Option<OpenQuery<'a>> {
        if !record.reopen() {
            return None;
        }
        let number = record.id().number();
        let mut entries = self.0.lock();
        entries.quick.retain(|kept| !Arc::ptr_eq(kept, record));
        entries.notable.retain(|kept| !Arc::ptr_eq(kept, record));
        entries.open.insert(number, record.clone());
        Some(OpenQuery { queries: self, record, is_counted: true, outcome: None })
    }

    /// Whether its session has no other open query.
    pub(crate) fn is_alone_in_session(&self, record: &Arc<QueryRecord>) -> bool {
        let pid = record.pid();
        self.0.lock().open.values().all(|other| Arc::ptr_eq(other, record) || other.pid() != pid)
    }

    pub(crate) fn open_count(&self) -> usize {
        self.0.lock().open.len()
    }

    pub fn records(&self) -> Vec<Arc<QueryRecord>> {
        let entries = self.0.lock();
        entries.open.values().chain(&entries.quick).chain(&entries.notable).cloned().collect()
    }

    pub fn total(&self, ending: QueryState, duration: usize) -> Total {
        self.0.lock().totals.get(&(ending, duration)).copied().unwrap_or_default()
    }
}

impl Drop for OpenQuery<'_> {
    fn drop(&mut self) {
        let status = self.record.end(self.outcome);
        let elapsed = status.elapsed();
        let is_notable = status.state != QueryState::Finished || elapsed >= SLOW_QUERY;
        if is_notable {
            log(&status, &self.record.logged_text);
        }
        let entries = &mut *self.queries.0.lock();
        entries.open.remove(&status.id.number());
        // Looking at the catalog, or at the monitoring views, is not worth remembering.
        if is_notable || status.segments > 0 || status.reused.is_some() {
            let kept = if is_notable { &mut entries.notable } else { &mut entries.quick };
            kept.truncate(KEPT - 1);
            kept.push_front(self.record.clone());
            if self.is_counted {
                return;
            }
            let duration = DURATIONS.partition_point(|bound| *bound < elapsed.as_secs_f64());
            let total = entries.totals.entry((status.state, duration)).or_default();
            total.queries += 1;
            total.elapsed += elapsed;
            total.queued += status.queued();
        }
    }
}

fn log(status: &QueryStatus, text: &str) {
    tracing::info!(
        query_id = status.id.number(),
        attempt = status.id.attempt + 1,
        pid = status.origin.pid,
        user = status.origin.user,
        state = status.state.name(),
        sqlstate = status.error.as_ref().map(SqlState::as_str),
        ms = status.elapsed().as_millis() as u64,
        queued_ms = status.queued().as_millis() as u64,
        query = text,
        "a query ended"
    );
}
