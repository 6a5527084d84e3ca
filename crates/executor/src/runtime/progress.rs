//! How far the jobs on this site have come, for whoever asks.
//!
//! Progress is an estimate. Each phase weighs as much as the rows that the planner expects to pass through its nodes,
//! and is as far along as its sources are: a scan by the rows that it has read, and anything else by its output
//! against the planner's estimate.
//!
//! Invariant: a job pays only for an entry in a map. All else is worked out from its meters when somebody looks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use model::call::{Call, TrafficClass};
use model::{QueryId, SqlError};
use parking_lot::Mutex;
use plan::physical::{Gang, Node, NodeId, NodeMetrics, Operator, Plan};

use crate::job::LoadCounters;
use crate::runtime::phases;
use crate::runtime::run::Run;

/// A query or a job that takes this long is logged.
pub const SLOW_QUERY: Duration = Duration::from_secs(1);
/// A source that has passed its estimate is still not done.
const NEARLY_DONE: f64 = 0.95;

/// Asks a site about all of its jobs.
#[derive(Clone, Copy, Debug)]
pub struct ListJobs {
    pub with_nodes: bool,
}

impl Call for ListJobs {
    type Reply = Vec<JobProgress>;
    const NAME: &'static str = "list_jobs";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

#[derive(Clone, Debug)]
pub struct JobProgress {
    pub query: QueryId,
    /// From 0 to 1.
    pub done: f64,
    pub memory_bytes: u64,
    pub spilled_bytes: u64,
    pub load: LoadCounters,
    /// Empty unless they were asked for.
    pub nodes: Vec<NodeMetrics>,
}

/// The jobs that are running on this site.
#[derive(Default)]
pub struct Jobs(Mutex<HashMap<QueryId, Running>>);

type Running = (Arc<Run>, Arc<Plan>);

/// Keeps a job in [`Jobs`]. When it is dropped, it logs the job if that failed or was slow.
pub struct Listed<'a> {
    jobs: &'a Jobs,
    query: QueryId,
    began: Instant,
    /// `None` for a job that was cancelled.
    pub outcome: Option<Result<(), SqlError>>,
}

impl Jobs {
    pub fn add(&self, query: QueryId, run: Arc<Run>, plan: Arc<Plan>) -> Listed<'_> {
        self.0.lock().insert(query, (run, plan));
        Listed { jobs: self, query, began: Instant::now(), outcome: None }
    }

    pub fn get(&self, query: QueryId) -> Option<Running> {
        self.0.lock().get(&query).cloned()
    }

    pub fn list(&self, ListJobs { with_nodes }: ListJobs) -> Vec<JobProgress> {
        let jobs = self.0.lock().clone();
        let progress = |(query, (run, plan)): (QueryId, Running)| {
            let nodes = run.local.metrics();
            JobProgress {
                query,
                done: run.done(&plan, &nodes),
                memory_bytes: run.local.memory.held_bytes() as u64,
                spilled_bytes: spilled_bytes(&nodes),
                load: run.load_counters(&plan, &nodes),
                nodes: if with_nodes { nodes } else { Vec::new() },
            }
        };
        jobs.into_iter().map(progress).collect()
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let Some((run, _)) = self.jobs.0.lock().remove(&self.query) else { return };
        let query_id = self.query.number();
        let attempt = self.query.attempt + 1;
        let elapsed = self.began.elapsed();
        let ms = elapsed.as_millis() as u64;
        let spilled_bytes = || spilled_bytes(&run.local.metrics());
        match &self.outcome {
            Some(Err(error)) => tracing::info!(query_id, attempt, ms, sqlstate = error.state.as_str(), "a job failed"),
            outcome if elapsed >= SLOW_QUERY => {
                let cancelled = outcome.is_none();
                tracing::info!(query_id, attempt, ms, spilled_bytes = spilled_bytes(), cancelled, "a slow job ended");
            }
            _ => tracing::debug!(query_id, attempt, ms, "a job ended"),
        }
    }
}

fn spilled_bytes(nodes: &[NodeMetrics]) -> u64 {
    nodes.iter().map(|node| node.spilled_bytes).sum()
}

/// `nodes` are in order.
pub fn rows_of(node: &Node, nodes: &[NodeMetrics]) -> u64 {
    nodes.binary_search_by_key(&node.id, |metrics| metrics.node).map_or(0, |position| nodes[position].rows)
}

impl Run {
    pub fn load_counters(&self, plan: &Plan, nodes: &[NodeMetrics]) -> LoadCounters {
        let mut rows = 0;
        plan.root.visit(&mut |node| {
            if matches!(node.operator, Operator::ParseCopy(_) | Operator::ReadParquet { .. }) {
                rows += rows_of(node, nodes);
            }
        });
        LoadCounters {
            file_bytes: self.local.file_bytes.load(Relaxed),
            rows,
            rejected: self.local.rejected.load(Relaxed),
        }
    }

    fn done(&self, plan: &Plan, nodes: &[NodeMetrics]) -> f64 {
        let current = self.phases_done.load(Relaxed);
        let mut done = 0.0;
        let mut total = 0.0;
        for (position, phase) in phases::of_plan(&plan.root).iter().enumerate() {
            let (weight, share) = self.weigh(phase.input, phase.gang, nodes);
            total += weight;
            match position.cmp(&current) {
                std::cmp::Ordering::Less => done += weight,
                std::cmp::Ordering::Equal => done += weight * share,
                std::cmp::Ordering::Greater => {}
            }
        }
        Some(done / total).filter(|done| done.is_finite()).unwrap_or(0.0)
    }

    pub fn share_scanned(&self, node: NodeId) -> Option<f64> {
        let (scan, rows) = self.scans.lock().get(&node)?.clone();
        Some(1.0 - scan.upgrade().map_or(0, |scan| scan.rows_unread()) as f64 / rows.max(1) as f64)
    }

    /// The weight of the pipelines that end in `node`, and the share of it that has been done.
    fn weigh(&self, node: &Node, gang: Gang, nodes: &[NodeMetrics]) -> (f64, f64) {
        let own = node.estimated_rows.max(1.0);
        let below = if let Operator::Motion(motion) = &node.operator { motion.senders } else { gang };
        let inputs = node.streamed_inputs().iter().map(|input| self.weigh(input, below, nodes));
        let (weight, done) = inputs.fold((0.0, 0.0), |sum, (weight, share)| (sum.0 + weight, sum.1 + weight * share));
        let by_estimate = || {
            let sites = f64::from(self.local.grid.size(gang));
            (rows_of(node, nodes) as f64 * sites / own).min(NEARLY_DONE)
        };
        let share = match &node.operator {
            Operator::Scan(_) => self.share_scanned(node.id).unwrap_or_else(by_estimate),
            Operator::Series { .. } => by_estimate(),
            _ if weight == 0.0 => by_estimate(),
            // A join that multiplies rows may have taken all of its input, and barely begun.
            _ if own > weight => (done / weight).min(by_estimate()),
            _ => done / weight,
        };
        (own + weight, share)
    }
}
