//! How much memory a plan needs on one segment, for admission.
//!
//! An operator holds memory from the phase that fills it to the phase that drains it. The need of a plan is that of
//! its fullest phase. An operator that is expected to hold less than it would need in order to spill is counted at
//! the smaller figure; if the estimate was wrong it takes the rest from the broker's slack.

use std::collections::BTreeSet;

use model::MotionId;
use plan::physical::{Gang, Motion, Node, Operator, Plan, Prefilter, Routing};
use plan::{BreakerKind, Flow, Grid};

use crate::Tuning;
use crate::operators::table_writer::MAX_OPEN_FILES;
use crate::operators::{aggregate, fetch, join, partition_top_n, ranges, sort, window};
use crate::runtime::phases::{self, Sink};

/// What a query needs on a segment in order to finish by spilling, and what it would use if it could.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryNeed {
    pub minimum: usize,
    pub wanted: usize,
}

/// The plan as it arrives, as a tree, and as what its operators compile from it.
pub const PLAN_COPIES: usize = 4;
/// Large allowances are so many times the usual. A receiver's part of a full buffer then fits in its allowance, and goes
/// in one message instead of three, without its sender having to wait.
pub const LARGE_ALLOWANCE_FACTOR: usize = 3;
/// A redistribution fills its buffers many times if each site sends so many rows.
const MANY_MOVED_ROWS: f64 = 100_000.0;
/// With large allowances, a plan that had more such redistributions might not be admitted at all.
const MAX_LARGE_MOTIONS: usize = 12;
/// Batches in flight.
const QUERY_BYTES: usize = 256 << 10;
/// The least that is counted for any operator that holds rows.
const OPERATOR_BYTES: usize = 32 << 10;
const SCAN_COLUMN_BYTES: usize = 64 << 10;
/// What a writer needs for one column before it borrows.
const WRITE_COLUMN_BYTES: usize = 512 << 10;
/// The blocks of a wide table have fewer rows, so beyond some width a column adds only its bookkeeping.
const MAX_SCAN_BYTES: usize = 2 << 20;
const MAX_WRITE_BYTES: usize = 8 << 20;
const BOOKKEEPING_BYTES: usize = 4 << 10;
/// Most writers of Parquet make pages of a megabyte. Larger ones are taken from the broker's slack.
const PARQUET_COLUMN_BYTES: usize = 2 << 20;
const PARQUET_MINIMUM_BYTES: usize = 32 << 20;
/// A guess at a text value, and at what a hash table adds to a row.
const TEXT_BYTES: usize = 24;
const INDEX_BYTES: usize = 16;

pub fn memory_need(plan: &Plan, plan_bytes: usize, tuning: &Tuning) -> MemoryNeed {
    let allowances =
        tuning.motion_buffer_bytes / 2 * if has_large_allowances(plan) { LARGE_ALLOWANCE_FACTOR } else { 1 };
    let sizer = Sizer {
        grid: plan.grid,
        motions_by_host: plan.motions_by_host(),
        bulk_motions: plan.bulk_motions(),
        // Two pools, and the second leg's buffer.
        bulk_bytes: tuning.bulk_buffers()
            + tuning.bulk_allowances(true)
            + tuning.bulk_allowances(false)
            + 2 * tuning.motion_buffer_bytes,
        leg_bytes: tuning.motion_buffer_bytes * 3 / 2 + allowances,
    };
    let mut waiting = MemoryNeed::default();
    let mut peak = MemoryNeed::default();
    for phase in phases::of_plan(&plan.root) {
        let filled = match phase.sink {
            Sink::Build(node) | Sink::Breaker(node, _) | Sink::Spool(node) => sizer.held(node, phase.gang),
            Sink::Prefilter(node) => named_keys(node),
            Sink::Results => MemoryNeed::default(),
        };
        let mut drained = MemoryNeed::default();
        let flowing = sizer.flowing(phase.input, phase.gang, &mut drained);
        waiting = waiting.with(filled, usize::saturating_add);
        peak = peak.with(waiting.with(flowing, usize::saturating_add), usize::max);
        waiting = waiting.with(drained, usize::saturating_sub);
    }
    peak.with(MemoryNeed::exactly(QUERY_BYTES + PLAN_COPIES * plan_bytes), usize::saturating_add)
}

/// Whether the senders of a plan's motions may send more than usual without asking. Every site decides alike.
pub fn has_large_allowances(plan: &Plan) -> bool {
    let mut large_motions = 0;
    plan.root.visit(&mut |node| {
        let is_redistribution =
            matches!(node.operator, Operator::Motion(Motion { routing: Routing::Redistribute { .. }, .. }));
        let is_large = node.estimated_rows >= MANY_MOVED_ROWS * f64::from(plan.grid.segments());
        large_motions += usize::from(is_redistribution && is_large);
    });
    let would_gain = plan.grid.has_relays() || (1..=MAX_LARGE_MOTIONS).contains(&large_motions);
    would_gain && crate::job::loading(&plan.root).is_empty()
}

/// The memory for the packed tables that a plan broadcasts. It can finish without that, but far more slowly.
pub fn packed_table_bytes(plan: &Plan) -> usize {
    let mut bytes = 0;
    plan.root.visit(&mut |node| bytes += node.table_broadcast().map_or(0, |table| table.expected_bytes as usize));
    // An index is made beside the bitmap.
    bytes + bytes / 4
}

/// The bitmap of the prefilter `node`, if its size is fixed. Any other filter makes do with what it can borrow.
fn named_keys(node: &Node) -> MemoryNeed {
    let Operator::Prefilter(Prefilter { span: Some(span), .. }) = &node.operator else { return MemoryNeed::default() };
    MemoryNeed::exactly(span.bytes())
}

fn for_columns(columns: usize, each: usize, widest: usize) -> usize {
    (columns * each).min(widest + columns * BOOKKEEPING_BYTES)
}

impl MemoryNeed {
    #[must_use]
    pub fn at_least(self, bytes: usize) -> Self {
        self.with(Self::exactly(bytes), usize::max)
    }

    fn exactly(bytes: usize) -> Self {
        Self { minimum: bytes, wanted: bytes }
    }

    fn with(self, other: Self, combine: fn(usize, usize) -> usize) -> Self {
        Self { minimum: combine(self.minimum, other.minimum), wanted: combine(self.wanted, other.wanted) }
    }
}

struct Sizer {
    grid: Grid,
    motions_by_host: BTreeSet<MotionId>,
    bulk_motions: BTreeSet<MotionId>,
    /// What both legs of such a motion hold.
    bulk_bytes: usize,
    /// What one leg of any other motion holds: a sender's buffer, and a receiver's pool and allowances.
    leg_bytes: usize,
}

impl Sizer {
    /// One site's share of a node's rows, with `extra` bytes for each.
    fn bytes(&self, node: &Node, gang: Gang, extra: usize) -> usize {
        let sites = f64::from(self.grid.size(gang));
        let row: usize = node.columns.iter().map(|column| column.ty.layout().usual_width().unwrap_or(TEXT_BYTES)).sum();
        (node.estimated_rows / sites * (row + extra) as f64).min(1e15) as usize
    }

    /// What `node` keeps between phases.
    fn held(&self, node: &Node, gang: Gang) -> MemoryNeed {
        let (bytes, to_spill) = match node.operator.properties().flow {
            Flow::Spool(Gang::Coordinator)
            | Flow::Breaker(BreakerKind::Checkpoint)
            | Flow::Streaming
            | Flow::Prefilter
            | Flow::Recursive => {
                return MemoryNeed::default();
            }
            Flow::Spool(sites) => (self.bytes(&node.inputs[0], sites, 0), 0),
            Flow::HashJoin | Flow::Breaker(_) if gang == Gang::Coordinator => return MemoryNeed::default(),
            Flow::HashJoin if let Some(plan) = node.table_broadcast() => {
                (plan.expected_bytes as usize, join::MINIMUM_BYTES)
            }
            Flow::HashJoin => (self.bytes(&node.inputs[1], gang, INDEX_BYTES), join::MINIMUM_BYTES),
            Flow::Breaker(BreakerKind::Aggregate) => {
                (self.bytes(node, gang, INDEX_BYTES), aggregate::minimum_memory(node))
            }
            Flow::Breaker(BreakerKind::Sort) => (self.bytes(node, gang, INDEX_BYTES), sort::minimum_memory(node)),
            Flow::Breaker(BreakerKind::RangePartition | BreakerKind::Coarsen) => {
                (self.bytes(&node.inputs[0], gang, 0), ranges::MINIMUM_BYTES)
            }
            Flow::Breaker(BreakerKind::PiecewiseWindow) => {
                (self.bytes(&node.inputs[0], gang, INDEX_BYTES), window::minimum_memory(node) + ranges::MINIMUM_BYTES)
            }
            Flow::Breaker(BreakerKind::Window) => {
                (self.bytes(&node.inputs[0], gang, INDEX_BYTES), window::minimum_memory(node))
            }
        };
        let minimum = to_spill.min(bytes.saturating_mul(2)).max(OPERATOR_BYTES);
        MemoryNeed { minimum, wanted: bytes.max(minimum) }
    }

    /// What the pipelines that output `node` use while they run. Adds what they release to `drained`.
    fn flowing(&self, node: &Node, gang: Gang, drained: &mut MemoryNeed) -> MemoryNeed {
        let at_most = |limit: usize| MemoryNeed::exactly(limit.min(self.bytes(node, gang, 0)).max(OPERATOR_BYTES));
        let mut own = MemoryNeed::default();
        let mut below = gang;
        match &node.operator {
            Operator::Scan(scan) => {
                own = MemoryNeed::exactly(for_columns(scan.columns.len(), SCAN_COLUMN_BYTES, MAX_SCAN_BYTES))
            }
            Operator::Fetch(plan) => {
                let buffers = for_columns(plan.columns.len(), SCAN_COLUMN_BYTES, MAX_SCAN_BYTES) / 2;
                own = at_most(fetch::MAX_BYTES).with(MemoryNeed::exactly(buffers), usize::saturating_add);
            }
            Operator::Motion(motion) => {
                let grid =
                    self.grid.by_host().filter(|_| self.motions_by_host.contains(&motion.id)).unwrap_or(self.grid);
                let legs = if grid.is_relayed(motion.senders, gang) { 2 } else { 1 };
                own = at_most(if self.bulk_motions.contains(&motion.id) {
                    self.bulk_bytes
                } else {
                    legs * self.leg_bytes
                });
                if legs == 2 && motion.senders == Gang::All && gang == Gang::All {
                    // Any segment may be a collector, and hold the rows of its whole row of the grid.
                    let collected = self.bytes(&node.inputs[0], gang, 0).saturating_mul(grid.width().into());
                    own = own.with(MemoryNeed::exactly(collected.min(self.leg_bytes)), usize::max);
                }
                below = motion.senders;
            }
            Operator::Insert { table, values, replaces, .. } => {
                let partitions = table.partitioning.partitions.len();
                let open_files = partitions.min(MAX_OPEN_FILES);
                let fetched = replaces.as_ref().map_or(&[][..], |replaces| &replaces.columns);
                let fetched_width =
                    fetched.iter().map(|column| column.ty.layout().usual_width().unwrap_or(TEXT_BYTES)).sum();
                let rows = self.bytes(&node.inputs[0], gang, fetched_width);
                let columns = values.len().max(fetched.len());
                let mut most = open_files * for_columns(columns, WRITE_COLUMN_BYTES, MAX_WRITE_BYTES);
                let sorts = usize::from(replaces.is_some()) + usize::from(partitions > MAX_OPEN_FILES);
                most += sorts * sort::minimum_memory(node);
                let buffers = for_columns(fetched.len(), SCAN_COLUMN_BYTES, MAX_SCAN_BYTES);
                own = MemoryNeed::exactly(rows.min(most).max(OPERATOR_BYTES) + buffers);
            }
            Operator::ReadParquet { copy, .. } => {
                let pages = copy.columns.len() * PARQUET_COLUMN_BYTES;
                own = MemoryNeed { minimum: pages.min(PARQUET_MINIMUM_BYTES), wanted: pages };
            }
            Operator::PartitionTopN(_) => own = at_most(partition_top_n::MINIMUM_BYTES),
            Operator::Aggregate { partial: true, .. } => own = at_most(aggregate::minimum_memory(node)),
            Operator::Join(_)
            | Operator::Aggregate { partial: false, .. }
            | Operator::Sort { .. }
            | Operator::Window(_)
            | Operator::PiecewiseWindow(_)
            | Operator::RangePartition(_)
            | Operator::Coarsen(_)
            | Operator::With { .. } => *drained = drained.with(self.held(node, gang), usize::saturating_add),
            Operator::Prefilter(_) => *drained = drained.with(named_keys(node), usize::saturating_add),
            // The batches in flight cover these, or they take what they need from the broker's slack.
            Operator::SystemScan { .. }
            | Operator::Checkpoint(_)
            | Operator::Values { .. }
            | Operator::ClientData
            | Operator::SplitFiles { .. }
            | Operator::ParseCopy(_)
            | Operator::Series { .. }
            | Operator::Filter(_)
            | Operator::ApplyFilter { .. }
            | Operator::Project(_)
            | Operator::Limit { .. }
            | Operator::UnionAll { .. }
            | Operator::CteScan { .. }
            | Operator::Recursive { .. }
            | Operator::OnlyOn(_)
            | Operator::Delete { .. } => {}
        }
        // Several inputs are read one after another.
        let inputs = node.streamed_inputs().iter().map(|input| self.flowing(input, below, drained));
        own.with(inputs.fold(MemoryNeed::default(), |a, b| a.with(b, usize::max)), usize::saturating_add)
    }
}
