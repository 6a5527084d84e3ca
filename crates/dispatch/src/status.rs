//! How far one query has come.
//!
//! A [`QueryRecord`] is told of each step that dispatch takes, and of each site's report as that arrives. It knows
//! nothing of a site that is still at work: `monitor` asks those when somebody looks, and adds their answers to a
//! copy of the [`QueryStatus`].
//!
//! Invariant: each site is counted at most once in a status, and only for the current attempt.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use executor::{JobProgress, JobReport, LoadCounters};
use model::call::Address;
use model::{QueryId, RoleId, Site, SqlState};
use parking_lot::Mutex;
use plan::physical::Operator;
use planner::{OutlineNode, Planned};
use roaring::RoaringBitmap;

use crate::stage::Stages;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum QueryState {
    Planning,
    Queued,
    Running,
    Finished,
    /// It was stopped by its user or by a time-out, or its client went away.
    Cancelled,
    Failed,
}

impl QueryState {
    pub const ENDINGS: [QueryState; 3] = [QueryState::Finished, QueryState::Cancelled, QueryState::Failed];

    pub fn has_ended(self) -> bool {
        QueryState::ENDINGS.contains(&self)
    }

    pub fn name(self) -> &'static str {
        match self {
            QueryState::Planning => "planning",
            QueryState::Queued => "queued",
            QueryState::Running => "running",
            QueryState::Finished => "finished",
            QueryState::Cancelled => "cancelled",
            QueryState::Failed => "failed",
        }
    }
}

/// Who sent a query, and its text as others may be shown it.
#[derive(Clone)]
pub struct QueryOrigin {
    pub pid: i32,
    pub role: RoleId,
    /// Its resource group.
    pub group: Option<RoleId>,
    pub user: String,
    pub application_name: String,
    pub text: Arc<str>,
}

/// A query's status, shared between the task that runs it and those that monitor it.
pub struct QueryRecord {
    status: Mutex<QueryStatus>,
    /// A few of the segments that run its latest attempt.
    sampled_segments: Mutex<Vec<Address>>,
    /// It may read rows that its session's role may not, so that role is not shown its counts.
    pub(crate) has_owners_rights: bool,
    /// Its text without what may be a secret.
    pub(crate) logged_text: Arc<str>,
}

/// The status of one query at one moment.
#[derive(Clone)]
pub struct QueryStatus {
    /// Includes the number of the latest attempt.
    pub id: QueryId,
    pub origin: QueryOrigin,
    pub arrived: SystemTime,
    pub state: QueryState,
    pub error: Option<SqlState>,
    pub outline: Arc<[OutlineNode]>,
    /// `None` until the query has been planned. They are shared until changed, so that a copy of a status is cheap.
    pub stages: Option<Arc<Stages>>,
    /// How many segments take part.
    pub segments: usize,
    /// The total size of a COPY's files.
    pub file_bytes: u64,
    pub counters: Counters,
    /// What it took from other queries, in words.
    pub reused: Option<String>,
    /// When the query entered its current state. `elapsed` and `queued` count the time before that.
    pub(crate) since: Since,
    pub(crate) elapsed: Duration,
    pub(crate) queued: Duration,
}

/// An instant, which is now unless it is given. It cannot be sent, so a status that is received counts on from its arrival.
#[derive(Clone)]
pub(crate) struct Since(Instant);

impl Default for Since {
    fn default() -> Since {
        Since(Instant::now())
    }
}

/// What the sites have reported of one attempt as a whole, summed.
#[derive(Clone, Default)]
pub struct Counters {
    /// The segments that have been counted.
    pub segments: RoaringBitmap,
    pub(crate) segments_progress: f64,
    /// `None` until the coordinator has been counted.
    pub(crate) coordinators_progress: Option<f64>,
    /// The most that the query holds on any one site.
    pub memory_bytes: u64,
    /// This includes what was reported of earlier attempts.
    pub spilled_bytes: u64,
    pub load: LoadCounters,
}

impl QueryStatus {
    pub fn elapsed(&self) -> Duration {
        self.elapsed + if self.state.has_ended() { Duration::ZERO } else { self.since.0.elapsed() }
    }

    pub fn queued(&self) -> Duration {
        self.queued + if self.state == QueryState::Queued { self.since.0.elapsed() } else { Duration::ZERO }
    }

    /// An estimate, from 0 to 1. `None` if there is nothing to go by.
    pub fn progress(&self) -> Option<f64> {
        let running = match self.segments {
            _ if self.file_bytes > 0 => self.counters.load.file_bytes as f64 / self.file_bytes as f64,
            0 => self.counters.coordinators_progress.unwrap_or(0.0),
            // A segment that is not counted may not have begun, or may have finished with its report still on the way.
            _ => self.counters.segments_progress / self.counters.segments.len().max(1) as f64,
        };
        match self.state {
            QueryState::Planning | QueryState::Queued => Some(0.0),
            QueryState::Running => Some(running.min(0.99)),
            QueryState::Finished => Some(1.0),
            QueryState::Cancelled | QueryState::Failed => None,
        }
    }

    /// Adds a site's progress, and says whether it did. It ignores a site that is already counted, and any other attempt.
    pub fn add_progress(&mut self, site: Site, job: &JobProgress) -> bool {
        let counters = &mut self.counters;
        match site {
            _ if job.query != self.id => return false,
            Site::Segment(segment) if counters.segments.insert(segment.0.into()) => {
                counters.segments_progress += job.done
            }
            Site::Coordinator if counters.coordinators_progress.is_none() => {
                counters.coordinators_progress = Some(job.done)
            }
            _ => return false,
        }
        counters.memory_bytes = counters.memory_bytes.max(job.memory_bytes);
        counters.spilled_bytes += job.spilled_bytes;
        counters.load.file_bytes += job.load.file_bytes;
        counters.load.rows += job.load.rows;
        counters.load.rejected += job.load.rejected;
        if !job.nodes.is_empty() {
            self.change_stages(|stages| stages.add_metrics(site, &job.nodes));
        }
        true
    }

    fn change_stages(&mut self, change: impl FnOnce(&mut Stages)) {
        if let Some(stages) = &mut self.stages {
            change(Arc::make_mut(stages));
        }
    }

    fn enter(&mut self, state: QueryState) {
        assert!(!self.state.has_ended(), "a query that has ended cannot change its state");
        self.add_up_times();
        self.state = state;
    }

    /// Counts the time that has been spent in the current state, as must be done before the status is sent.
    pub fn add_up_times(&mut self) {
        self.elapsed = self.elapsed();
        self.queued = self.queued();
        self.since = Since::default();
    }
}

impl QueryRecord {
    pub fn new(id: QueryId, origin: QueryOrigin, logged_text: Arc<str>, has_owners_rights: bool) -> Arc<QueryRecord> {
        let status = QueryStatus {
            id,
            origin,
            arrived: model::clock::now(),
            state: QueryState::Planning,
            error: None,
            outline: Arc::default(),
            stages: None,
            segments: 0,
            file_bytes: 0,
            counters: Counters::default(),
            reused: None,
            since: Since::default(),
            elapsed: Duration::ZERO,
            queued: Duration::ZERO,
        };
        Arc::new(QueryRecord {
            status: Mutex::new(status),
            sampled_segments: Mutex::default(),
            has_owners_rights,
            logged_text,
        })
    }

    /// The record of another query, which does a part of this one's work.
    pub(crate) fn for_part(&self, id: QueryId) -> Arc<QueryRecord> {
        QueryRecord::new(id, self.status().origin, self.logged_text.clone(), self.has_owners_rights)
    }

    pub(crate) fn sampled_segments(&self) -> Vec<Address> {
        self.sampled_segments.lock().clone()
    }

    pub fn status(&self) -> QueryStatus {
        self.status.lock().clone()
    }

    pub(crate) fn pid(&self) -> i32 {
        self.status.lock().origin.pid
    }

    pub fn id(&self) -> QueryId {
        self.status.lock().id
    }

    /// The query has been planned, and is about to wait for admission.
    pub(crate) fn queue(&self, planned: &Planned, segments: usize) {
        let mut outline = planner::outline(planned);
        outline.iter_mut().for_each(|node| node.hides_counts |= self.has_owners_rights);
        let stages = Stages::of(&planned.plan.root, &outline, planned.plan.grid, self.id().attempt);
        let mut file_bytes = 0;
        planned.plan.root.visit(&mut |node| {
            if let Operator::SplitFiles { files, .. } | Operator::ReadParquet { files, .. } = &node.operator {
                file_bytes += files.iter().map(|file| file.version.bytes).sum::<u64>();
            }
        });
        let mut status = self.status.lock();
        assert_eq!(status.state, QueryState::Planning);
        status.outline = outline.into();
        status.stages = Some(Arc::new(stages));
        status.segments = segments;
        status.file_bytes = file_bytes;
        status.enter(QueryState::Queued);
    }

    pub(crate) fn note_reuse(&self, reused: String) {
        self.status.lock().reused = Some(reused);
    }

    /// Shows the query as queued while it waits for another, before it has been planned.
    pub(crate) async fn queued_during<T>(&self, wait: impl Future<Output = T>) -> T {
        self.status.lock().enter(QueryState::Queued);
        let outcome = wait.await;
        self.status.lock().enter(QueryState::Planning);
        outcome
    }

    /// The query has been admitted. Returns the id under which the sites are to run this attempt.
    pub(crate) fn start<'a>(&self, segments: impl Iterator<Item = &'a Address>) -> QueryId {
        *self.sampled_segments.lock() = segments.take(executor::OBSERVED_SEGMENTS).cloned().collect();
        let mut status = self.status.lock();
        assert_eq!(status.state, QueryState::Queued);
        status.change_stages(Stages::start_all);
        status.enter(QueryState::Running);
        status.id
    }

    /// The attempt has failed or been given up, and the query is to be planned and run again.
    pub(crate) fn retry(&self, error: &dyn std::fmt::Display) {
        let mut status = self.status.lock();
        let failed = status.id;
        status.id.attempt += 1;
        status.counters = Counters { spilled_bytes: status.counters.spilled_bytes, ..Counters::default() };
        status.change_stages(Stages::restart_all);
        status.enter(QueryState::Planning);
        drop(status);
        tracing::info!(query_id = failed.number(), attempt = failed.attempt + 1, %error, "running a statement again");
    }

    /// A site has finished its job in the attempt `query`. Its report may arrive after the query has ended.
    pub(crate) fn add_report(&self, query: QueryId, site: Site, report: &JobReport) {
        let nodes = report.metrics.clone();
        let spilled_bytes = nodes.iter().map(|node| node.spilled_bytes).sum();
        let progress = JobProgress { query, done: 1.0, memory_bytes: 0, spilled_bytes, load: report.load, nodes };
        let mut status = self.status.lock();
        if status.add_progress(site, &progress) {
            status.change_stages(|stages| stages.finish_site(site));
        }
    }

    /// Shows a query that has finished as running again. Returns whether it had finished.
    pub(crate) fn reopen(&self) -> bool {
        let mut status = self.status.lock();
        let has_finished = status.state == QueryState::Finished;
        if has_finished {
            status.add_up_times();
            status.state = QueryState::Running;
        }
        has_finished
    }

    /// Ends the query. A query without an outcome was cancelled.
    pub(crate) fn end(&self, outcome: Option<Result<(), SqlState>>) -> QueryStatus {
        let state = match outcome {
            Some(Ok(())) => QueryState::Finished,
            None | Some(Err(SqlState::QUERY_CANCELED)) => QueryState::Cancelled,
            Some(Err(_)) => QueryState::Failed,
        };
        let mut status = self.status.lock();
        status.error = outcome.and_then(Result::err);
        status.enter(state);
        status.change_stages(|stages| stages.end_all(state == QueryState::Finished));
        status.clone()
    }
}
