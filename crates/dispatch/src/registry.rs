//! The queries that are queued or running, the last few that ended, and counts of all.
//!
//! A [`QueryRecord`] is told of each step that dispatch takes, and of each site's report as that arrives. It knows
//! nothing of a site that is still at work: `figures` asks those, when somebody looks.
//!
//! Invariant: a record's size does not depend on its plan's beyond a bound, and only so many outlive their queries.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use executor::{JobProgress, JobReport, LoadTally, SLOW_QUERY};
use model::{QueryId, RoleId, Site, SqlError, SqlState};
use parking_lot::Mutex;
use plan::physical::{NodeId, NodeMetrics, Operator};
use planner::{OutlineNode, Planned};
use roaring::RoaringBitmap;

use crate::Handle;

/// Of the quick, and as many of those that were slow or failed, which a stream of quick ones must not push out.
const KEPT: usize = 32;
/// The upper bounds, in seconds, by which ended queries are counted.
pub(crate) const DURATIONS: [f64; 8] = [0.01, 0.1, 1.0, 10.0, 60.0, 600.0, 3600.0, f64::INFINITY];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    Planning,
    Queued,
    Running,
    Finished,
    /// By its user, by a time-out, or because its client went away.
    Cancelled,
    Failed,
}

impl State {
    pub(crate) const ENDINGS: [State; 3] = [State::Finished, State::Cancelled, State::Failed];

    pub(crate) fn has_ended(self) -> bool {
        State::ENDINGS.contains(&self)
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            State::Planning => "planning",
            State::Queued => "queued",
            State::Running => "running",
            State::Finished => "finished",
            State::Cancelled => "cancelled",
            State::Failed => "failed",
        }
    }
}

pub(crate) struct QueryRecord(Mutex<Course>);

/// One query, as far as it has come.
#[derive(Clone)]
pub(crate) struct Course {
    /// With its latest attempt.
    pub id: QueryId,
    pub pid: i32,
    pub role: RoleId,
    pub user: String,
    pub application_name: String,
    pub text: Arc<str>,
    pub arrived: SystemTime,
    pub state: State,
    pub error: Option<SqlState>,
    pub outline: Arc<[OutlineNode]>,
    /// How many take part.
    pub segments: usize,
    /// What a COPY's files hold in all.
    pub file_bytes: u64,
    pub tally: Tally,
    since: Instant,
    /// Both up to `since`.
    elapsed: Duration,
    queued: Duration,
}

/// What the sites have said of one attempt, summed.
#[derive(Clone, Default)]
pub(crate) struct Tally {
    /// The segments that are counted in.
    pub segments: RoaringBitmap,
    segments_progress: f64,
    /// `None` until it is counted in.
    coordinators_progress: Option<f64>,
    /// On the site where it is most.
    pub memory_bytes: u64,
    pub spilled_bytes: u64,
    pub load: LoadTally,
    /// Those of the outline. Shared, so that a copy of a course is small.
    pub nodes: Arc<BTreeMap<NodeId, NodeTally>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct NodeTally {
    pub rows: u64,
    /// The most that one site output, and which.
    pub most_rows: Option<(u64, Site)>,
    pub busy_nanos: u64,
    pub most_busy_nanos: u64,
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
}

impl NodeTally {
    fn add(&mut self, site: Site, metrics: &NodeMetrics) {
        self.rows += metrics.rows;
        self.most_rows = self.most_rows.max(Some((metrics.rows, site)).filter(|_| metrics.rows > 0));
        self.busy_nanos += metrics.busy_nanos;
        self.most_busy_nanos = self.most_busy_nanos.max(metrics.busy_nanos);
        self.peak_memory_bytes = self.peak_memory_bytes.max(metrics.peak_memory_bytes);
        self.spilled_bytes += metrics.spilled_bytes;
    }
}

impl Course {
    pub(crate) fn elapsed(&self) -> Duration {
        self.elapsed + if self.state.has_ended() { Duration::ZERO } else { self.since.elapsed() }
    }

    pub(crate) fn queued(&self) -> Duration {
        self.queued + if self.state == State::Queued { self.since.elapsed() } else { Duration::ZERO }
    }

    /// An estimate, from 0 to 1. `None` if there is nothing to go by.
    pub(crate) fn progress(&self) -> Option<f64> {
        let running = match self.segments {
            _ if self.file_bytes > 0 => self.tally.load.file_bytes as f64 / self.file_bytes as f64,
            0 => self.tally.coordinators_progress.unwrap_or(0.0),
            // Of the others, some have not begun, and some are done but their reports are on the way.
            _ => self.tally.segments_progress / self.tally.segments.len().max(1) as f64,
        };
        match self.state {
            State::Planning | State::Queued => Some(0.0),
            State::Running => Some(running.min(0.99)),
            State::Finished => Some(1.0),
            State::Cancelled | State::Failed => None,
        }
    }

    /// Counts a site in, unless it already is, or speaks of another attempt.
    pub(crate) fn count(&mut self, site: Site, job: &JobProgress) {
        let tally = &mut self.tally;
        match site {
            _ if job.query != self.id => return,
            Site::Segment(segment) if tally.segments.insert(segment.0.into()) => tally.segments_progress += job.done,
            Site::Coordinator if tally.coordinators_progress.is_none() => tally.coordinators_progress = Some(job.done),
            _ => return,
        }
        tally.memory_bytes = tally.memory_bytes.max(job.memory_bytes);
        tally.spilled_bytes += job.spilled_bytes;
        tally.load.file_bytes += job.load.file_bytes;
        tally.load.rows += job.load.rows;
        tally.load.rejected += job.load.rejected;
        for metrics in &job.nodes {
            Arc::make_mut(&mut tally.nodes).get_mut(&metrics.node).into_iter().for_each(|node| node.add(site, metrics));
        }
    }

    fn enter(&mut self, state: State) {
        (self.elapsed, self.queued) = (self.elapsed(), self.queued());
        (self.state, self.since) = (state, Instant::now());
    }
}

impl QueryRecord {
    pub(crate) fn new(id: QueryId, session: &Handle, user: &str) -> Arc<QueryRecord> {
        let mut activity = session.activity();
        activity.query = Some(id);
        Arc::new(QueryRecord(Mutex::new(Course {
            id,
            pid: session.pid,
            role: session.role,
            user: user.to_owned(),
            application_name: activity.application_name.clone(),
            text: activity.text.clone(),
            arrived: SystemTime::now(),
            state: State::Planning,
            error: None,
            outline: Arc::default(),
            segments: 0,
            file_bytes: 0,
            tally: Tally::default(),
            since: Instant::now(),
            elapsed: Duration::ZERO,
            queued: Duration::ZERO,
        })))
    }

    pub(crate) fn course(&self) -> Course {
        self.0.lock().clone()
    }

    pub(crate) fn queue(&self, planned: &Planned, segments: usize) {
        let (outline, mut file_bytes) = (planner::outline(planned), 0);
        planned.plan.root.visit(&mut |node| {
            if let Operator::SplitFiles { files, .. } | Operator::ReadParquet { files, .. } = &node.operator {
                file_bytes += files.iter().map(|file| file.version.bytes).sum::<u64>();
            }
        });
        let mut course = self.0.lock();
        course.tally.nodes = Arc::new(outline.iter().map(|node| (node.id, NodeTally::default())).collect());
        (course.outline, course.segments, course.file_bytes) = (outline.into(), segments, file_bytes);
        course.enter(State::Queued);
    }

    /// Returns the id under which the sites are to run it.
    pub(crate) fn start(&self) -> QueryId {
        let mut course = self.0.lock();
        course.enter(State::Running);
        course.id
    }

    pub(crate) fn retry(&self, error: &SqlError) {
        let mut course = self.0.lock();
        let (query_id, attempt) = (course.id.number(), course.id.attempt);
        (course.id.attempt, course.tally) = (attempt + 1, Tally::default());
        course.enter(State::Planning);
        drop(course);
        tracing::info!(query_id, attempt = attempt + 1, %error, "running a statement again");
    }

    /// A site has done its share of the attempt `query`.
    pub(crate) fn hear(&self, query: QueryId, site: Site, report: &JobReport) {
        let (nodes, load) = (report.metrics.clone(), report.load);
        let spilled_bytes = nodes.iter().map(|node| node.spilled_bytes).sum();
        self.0.lock().count(site, &JobProgress { query, done: 1.0, memory_bytes: 0, spilled_bytes, load, nodes });
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Total {
    pub queries: u64,
    pub elapsed: Duration,
    pub queued: Duration,
}

#[derive(Default)]
pub(crate) struct Queries(Mutex<Books>);

#[derive(Default)]
struct Books {
    open: BTreeMap<u64, Arc<QueryRecord>>,
    quick: VecDeque<Arc<QueryRecord>>,
    notable: VecDeque<Arc<QueryRecord>>,
    /// By ending, and by position in [`DURATIONS`].
    totals: BTreeMap<(State, usize), Total>,
}

/// Keeps a query among the open ones. A query that is dropped was cancelled.
pub(crate) struct Open<'a> {
    queries: &'a Queries,
    record: &'a Arc<QueryRecord>,
    pub outcome: Option<Result<(), SqlState>>,
}

impl Queries {
    pub(crate) fn open<'a>(&'a self, record: &'a Arc<QueryRecord>) -> Open<'a> {
        let number = record.0.lock().id.number();
        self.0.lock().open.insert(number, record.clone());
        Open { queries: self, record, outcome: None }
    }

    pub(crate) fn records(&self) -> Vec<Arc<QueryRecord>> {
        let books = self.0.lock();
        books.open.values().chain(&books.quick).chain(&books.notable).cloned().collect()
    }

    pub(crate) fn total(&self, ending: State, duration: usize) -> Total {
        self.0.lock().totals.get(&(ending, duration)).copied().unwrap_or_default()
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        let mut course = self.record.0.lock();
        course.error = self.outcome.and_then(Result::err);
        course.enter(match self.outcome {
            Some(Ok(())) => State::Finished,
            None | Some(Err(SqlState::QUERY_CANCELED)) => State::Cancelled,
            Some(Err(_)) => State::Failed,
        });
        let Course { id, state, elapsed, queued, segments, .. } = *course;
        drop(course);
        let is_notable = state != State::Finished || elapsed >= SLOW_QUERY;
        if is_notable {
            log(&self.record.course());
        }
        let books = &mut *self.queries.0.lock();
        books.open.remove(&id.number());
        // Looking at the catalog, or at these very figures, is not worth remembering.
        if is_notable || segments > 0 {
            let kept = if is_notable { &mut books.notable } else { &mut books.quick };
            kept.truncate(KEPT - 1);
            kept.push_front(self.record.clone());
            let duration = DURATIONS.partition_point(|bound| *bound < elapsed.as_secs_f64());
            let total = books.totals.entry((state, duration)).or_default();
            *total =
                Total { queries: total.queries + 1, elapsed: total.elapsed + elapsed, queued: total.queued + queued };
        }
    }
}

fn log(course: &Course) {
    tracing::info!(
        query_id = course.id.number(),
        attempt = course.id.attempt + 1,
        pid = course.pid,
        user = course.user,
        state = course.state.name(),
        sqlstate = course.error.as_ref().map(SqlState::as_str),
        ms = course.elapsed.as_millis() as u64,
        queued_ms = course.queued.as_millis() as u64,
        query = &*course.text,
        "a query ended"
    );
}
