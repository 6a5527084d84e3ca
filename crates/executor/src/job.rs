//! What a site is asked to run, and what it answers.

use std::collections::HashSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use model::call::Address;
use model::catalog::ServiceTerms;
use model::{Batch, HostId, ObjectId, QueryId, Result, RuleSet, SegmentId, Site, StorageId};
use plan::physical::{Node, NodeId, NodeMetrics, NodeObservation, Operator, Plan};
use tokio::sync::mpsc;

use crate::checkpoints::Checkpoints;
use crate::row_locks::RowNaming;
use crate::stage_copies::StageMirroring;
use crate::tables::Tables;

/// A query that does less work than this on each site is short in any workload.
pub const MIN_SHORT_WORK: Duration = Duration::from_millis(25);

/// What every site of a query is told.
#[derive(Clone, Debug)]
pub struct Job {
    pub query: QueryId,
    /// When it was sent, by the cluster's time, in microseconds since 1970.
    pub sent_at: Option<i64>,
    pub plan: Arc<Plan>,
    /// The memory that the plan takes.
    pub plan_bytes: usize,
    /// The bytes of memory that admission has set aside for the query.
    pub minimum: usize,
    /// How many workers a pipeline may have. Each holds rows of its own.
    pub max_workers: usize,
    /// The addresses of the sites that the job's recipient exchanges rows with, and possibly of other sites.
    pub routes: Arc<[(Site, Address)]>,
    pub context: expr::Context,
    pub tuning: Tuning,
    /// Each segment's share of the keys in [weightable motions](Plan::weightable_motions). Empty if the shares are equal.
    pub weights: Vec<u8>,
    /// The host on which each segment answers, if the bulk motions are to follow those: see [`plan::HostColumns`].
    pub hosts: Vec<HostId>,
    /// The segments, in order, that run no stage though the plan says that all do.
    pub absent: Vec<SegmentId>,
    pub stage_mirroring: Option<Arc<StageMirroring>>,
    pub row_naming: Option<Arc<RowNaming>>,
    /// The rounds of this write that earlier attempts have kept, by their statement numbers. Every segment must have them.
    pub kept_rounds: Vec<u32>,
    pub terms: Option<ServiceTerms>,
}

impl Job {
    /// Has the job run without some segments. Keys that may go anywhere go to the others.
    #[must_use]
    pub fn without(self, absent: &[SegmentId]) -> Job {
        if absent.is_empty() {
            return self;
        }
        let weights = (0..self.plan.grid.segments()).map(|it| u8::from(!absent.contains(&SegmentId(it)))).collect();
        Job { absent: absent.to_vec(), weights, hosts: Vec::new(), ..self }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Makes every operator that can spill do so. It is meant for tests.
    pub force_spill: bool,
    /// What each motion may buffer at each end. In a job, which has been through [`Tuning::for_plan`], it is for each leg.
    pub motion_buffer_bytes: usize,
    /// The number of rows at which a new column file counts as full. Tests set it low.
    pub file_rows: u32,
    /// For tests: the seed by which batches are given random forms between operators.
    pub reencode: Option<NonZeroU32>,
    /// What new column files may use, if not the default.
    pub encodings: Option<columnar::Encodings>,
    /// For tests: whether each site samples all of its scans at the end, and reports its observations.
    pub reports_observations: bool,
    /// For tests: see [`columnar::Sharing::is_forced`].
    pub force_cold_scans: bool,
}

impl Tuning {
    /// The two legs of a relayed motion share its buffer. A load gets half as well, because a buffer mixes its rows
    /// with other senders', and scans skip more of a table that kept its order.
    #[must_use]
    pub fn for_plan(self, plan: &Plan) -> Self {
        let is_halved = plan.grid.has_relays() || !loading(&plan.root).is_empty();
        Self { motion_buffer_bytes: self.motion_buffer_bytes.div_ceil(if is_halved { 2 } else { 1 }), ..self }
    }

    /// The buffers of the first leg of a [bulk motion](Plan::bulk_motions) are sure of this much between them.
    pub fn bulk_buffers(&self) -> usize {
        6 * self.motion_buffer_bytes
    }

    /// What all the senders of one leg of such a motion may send to a receiver without asking: over two messages each.
    pub fn bulk_allowances(&self, is_first_leg: bool) -> usize {
        self.motion_buffer_bytes * if is_first_leg { 4 } else { 2 }
    }
}

#[derive(Clone, Debug, Default)]
pub struct JobReport {
    pub metrics: Vec<NodeMetrics>,
    /// Whether the statement added or deleted any row on this segment.
    pub wrote: bool,
    /// How many tables and partitions it wrote to.
    pub storages_written: u32,
    /// Which ones.
    pub storages: Vec<StorageId>,
    /// The names that [`Job::row_naming`] asked for, each with its table. `None` if there were too many.
    pub row_names: Option<Vec<(ObjectId, u64)>>,
    pub load: LoadCounters,
    /// Set if it parsed any file of a COPY that has a reject limit.
    pub file_yields: Option<copy::FileYields>,
    /// The drafts that it wrote for an export.
    pub exported: Vec<String>,
    /// The rules that fired while this site ran its share.
    pub fired: RuleSet,
    /// Empty unless [`Tuning::reports_observations`] is set.
    pub observations: Vec<NodeObservation>,
    /// Its [work](memory::Service) on this site, and its sleep.
    pub work: Option<Duration>,
    /// The most memory that it held on this site.
    pub peak_bytes: Option<usize>,
    /// Whether it waited for the disk for much of its time.
    pub was_disk_bound: Option<bool>,
}

/// What a COPY has got through on one site.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoadCounters {
    pub file_bytes: u64,
    pub rows: u64,
    /// The rows that it could not read, and left out.
    pub rejected: u64,
}

/// What differs between the sites of a query.
pub enum Role {
    Segment {
        id: model::SegmentId,
        tables: Arc<dyn Tables>,
        load_folder: copy::LoadFolder,
    },
    /// If `results` is closed the query is cancelled. `client_data` feeds [`plan::physical::Operator::ClientData`];
    /// an error from it fails the query, and its closing is the end of the data.
    Coordinator {
        results: mpsc::Sender<Batch>,
        client_data: Option<mpsc::Receiver<Result<Batch>>>,
        /// What has been [applied](Checkpoints::apply_to) to the plan. The job adds to it.
        checkpoints: Arc<Checkpoints>,
    },
}

/// Whether the plan loads, updates or deletes rows.
pub fn is_write(plan: &Plan) -> bool {
    let mut parses = false;
    let mut inserts = false;
    let mut deletes = false;
    plan.root.visit(&mut |node| {
        parses |= matches!(node.operator, Operator::ParseCopy(_) | Operator::ReadParquet { .. });
        inserts |= matches!(node.operator, Operator::Insert { .. });
        deletes |= matches!(node.operator, Operator::Delete { .. });
    });
    parses && inserts || deletes
}

/// The nodes whose rows flow into an `Insert` without stopping on the way.
pub(crate) fn loading(root: &Node) -> HashSet<NodeId> {
    let mut nodes = HashSet::new();
    let mut pending = Vec::new();
    root.visit(&mut |node| pending.extend(matches!(node.operator, Operator::Insert { .. }).then_some(node)));
    while let Some(node) = pending.pop() {
        nodes.insert(node.id);
        pending.extend(node.streamed_inputs());
    }
    nodes
}
