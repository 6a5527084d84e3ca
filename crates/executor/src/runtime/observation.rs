//! What one site has seen of a running job's true sizes, for the coordinator to compare with the planner's estimates.
//!
//! Most of it is read from the meters. A scan that has not run yet can also be *sampled*: its filters are tried on a block
//! or two, so that a wrong guess about them is found before the work that depends on it has been done.
//!
//! Invariant: observing a job never changes or fails it. A sample has a memory account of its own, and its errors are dropped.

use std::sync::Arc;
use std::time::Duration;

use columnar::ScanRequest;
use expr::Context;
use futures::TryStreamExt;
use memory::Account;
use model::call::{Call, TrafficClass};
use model::{QueryId, Result};
use plan::physical::{Node, NodeId, NodeObservation, Operator, Plan, Scan, ScanSample};

use crate::runtime::run::Run;
use crate::stream::{self, Rows};
use crate::worker::meter::Meter;

/// A coordinator asks up to this many segments, and they sample about this many blocks between them.
pub const OBSERVED_SEGMENTS: usize = 8;
/// A scan is sampled only if it has this many times the rows of the sample.
const MIN_ROWS_PER_SAMPLED_ROW: f64 = 16.0;
/// A scan that has handed out all of its rows may still have some to output.
const NEARLY_DONE: f64 = 0.99;
/// A job is disk-bound if it has had reads pending for this part of its time. The rest may go on waiting for other sites' disks.
const DISK_BOUND_DIVISOR: u32 = 4;

/// Asks a segment what it has seen of one job.
#[derive(Clone, Debug)]
pub struct ObserveJob {
    pub query: QueryId,
    /// The scans to sample.
    pub scans: Vec<NodeId>,
}

impl Call for ObserveJob {
    /// `None` if the job has not begun here, or has ended.
    type Reply = Option<Vec<NodeObservation>>;
    const NAME: &'static str = "observe_job";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Asks a segment how long one job has computed or slept there. That leaves out its waits for threads, disks and other sites.
#[derive(Clone, Copy, Debug)]
pub struct GetTimeSpent {
    pub query: QueryId,
}

impl Call for GetTimeSpent {
    /// Zero if the job has not begun here, or has ended.
    type Reply = Duration;
    const NAME: &'static str = "get_time_spent";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Asks a segment whether one job has spent much of its time there waiting for the disk.
#[derive(Clone, Copy, Debug)]
pub struct IsDiskBound {
    pub query: QueryId,
}

impl Call for IsDiskBound {
    /// False if the job has not begun here, or has ended.
    type Reply = bool;
    const NAME: &'static str = "is_disk_bound";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// The rows of a scan's sample that pass its filters, yet to be counted.
pub struct PendingSample {
    node: NodeId,
    sample: ScanSample,
    passing: Rows,
}

impl Run {
    pub fn time_spent(&self) -> Duration {
        self.local.tasks.time_worked().max(self.local.tasks.longest_overrun()) + self.local.sleep.length()
    }

    pub fn is_disk_bound(&self) -> bool {
        self.local.memory.disk_use().time_with_pending_reads() >= self.began.elapsed() / DISK_BOUND_DIVISOR
    }

    /// Returns what each node that has been opened has done so far.
    pub fn observe(&self, plan: &Plan) -> Vec<NodeObservation> {
        let meters = self.local.meters.lock().clone();
        let mut observations = Vec::new();
        plan.root.visit(&mut |node| {
            let Some(meter) = meters.get(&node.id) else { return };
            let has_ended = meter.has_ended();
            let done = match node.operator {
                // A scan by key ranges has no share, and its streams end once for each range.
                Operator::Scan(_) => self
                    .share_scanned(node.id)
                    .map_or(0.0, |share| if has_ended { 1.0 } else { share.min(NEARLY_DONE) }),
                _ => f64::from(has_ended),
            };
            let metrics = meter.report(node.id);
            let (sampled_keys, repeated_keys) = meter.keys.summary();
            observations.push(NodeObservation {
                node: node.id,
                rows: metrics.rows,
                done,
                busy_nanos: metrics.busy_nanos,
                sampled_keys,
                repeated_keys,
                sample: None,
            });
        });
        observations
    }

    /// Returns a function that opens the samples of the `wanted` scans. It reads footers, so a worker should call it.
    pub fn sampler(
        &self,
        plan: Arc<Plan>,
        wanted: Vec<NodeId>,
        memory: Account,
    ) -> Result<impl FnOnce() -> Vec<PendingSample> + use<>> {
        let (segment, tables) = self.local.segment()?;
        let context = Context { rules: self.local.context.rules.unfired(), ..(*self.local.context).clone() };
        let meter = Arc::new(Meter::new(&memory, Arc::default()));
        let samples_small_scans = self.local.tuning.reports_observations;
        let blocks = OBSERVED_SEGMENTS.div_ceil(plan.grid.segments().into());
        // Neighbouring segments sample different parts of their tables.
        let offset = (f64::from(segment.0) + 0.5) / OBSERVED_SEGMENTS.min(plan.grid.segments().into()) as f64 % 1.0;
        let open = move |node: &Node, scan: &Scan| -> Result<Option<PendingSample>> {
            let scan = columnar::Scan::new(ScanRequest {
                files: tables.files_to_read(&scan.table, segment)?,
                partitions: tables.partition_ends(scan)?,
                plan: scan,
                output: &[],
                segment,
                context: &context,
                key_filters: Vec::new(),
                memory: &memory,
            })?;
            let min_rows = MIN_ROWS_PER_SAMPLED_ROW * (blocks * model::batch::BATCH_ROWS) as f64;
            if (scan.rows_left() as f64) < min_rows && !samples_small_scans {
                return Ok(None);
            }
            let population = scan.keep_sample(blocks, offset)?;
            let sample = ScanSample { population, tried: scan.rows_left(), passed: 0 };
            Ok(Some(PendingSample { node: node.id, sample, passing: meter.watch(stream::scan(scan.cursor())) }))
        };
        Ok(move || {
            let mut samples = Vec::new();
            plan.root.visit(&mut |node| {
                if let Operator::Scan(scan) = &node.operator
                    && wanted.contains(&node.id)
                {
                    samples.extend(open(node, scan).ok().flatten());
                }
            });
            samples
        })
    }
}

impl PendingSample {
    /// Counts the rows that pass, and adds the result to `observations`.
    pub async fn add_to(mut self, observations: &mut Vec<NodeObservation>) {
        loop {
            match self.passing.try_next().await {
                Ok(Some(batch)) => self.sample.passed += batch.rows() as u64,
                Ok(None) => break,
                Err(_) => return,
            }
        }
        let sample = Some(self.sample);
        match observations.iter_mut().find(|observation| observation.node == self.node) {
            Some(observation) => observation.sample = sample,
            None => observations.push(NodeObservation { sample, ..NodeObservation::unopened(self.node) }),
        }
    }
}
