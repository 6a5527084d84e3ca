//! Late materialisation: columns that are only carried are fetched where few rows are left.
//!
//! A scan's rows go up a [chain](super::chain) of operators that pass columns on without looking at them: filters, joins, windows,
//! sorts, limits and motions. At each step of the chain, the columns that nothing has read so far could be left out of
//! the scan and read by a [`Fetch`] above that step, for which the scan outputs a row id instead. The step that saves
//! most is chosen. Estimates of rows are often wrong, so it must be expected to save more than it costs.
//!
//! A row id means something only on the segment that scanned it. If the rows have moved since, they are sent back there:
//!
//! ```text
//! Gather, merging on t         The rows return to where the plan had them, in the order that they had.
//!   Fetch
//!     Sort by t                Rows that have no order are sorted by row id, so that each block is read once.
//!       Explicit Motion
//!         Limit
//!           Gather, merging on t
//!             Sort by t
//!               Scan of t, the row id and the segment's id
//! ```
//!
//! Invariant: whatever is above a fetch gets the same rows in the same order, and on the same sites unless its next
//! step is to move them anyway.

use std::collections::HashMap;
use std::rc::Rc;

use expr::{Column, ColumnId, Expr, SortKey};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::catalog::TableColumn;
use model::statistics::TableStatistics;
use model::{MotionId, Rule, Type, Value};
use plan::logical::ScanColumn;
use plan::physical::{Fetch, Gang, Motion, Operator, Routing, Scan};

use super::chain::{Step, is_null_extended_by, is_stopped_by, scan_of, share_that_reaches, steps_to, with_input};
use super::{Move, Planner};
use crate::cost::{self, Blocks, Volume};
use crate::dataflow;
use crate::locus::Sites;
use crate::path::Path;
use crate::scalar::{ColumnSet, ids};

/// A row id and a segment's id.
pub const ADDRESS_BYTES: f64 = 12.0;
/// Unless a limit bounds the rows, only columns this wide together are fetched late. Narrower ones gain too little to be
/// worth a sort and a motion of far more rows than were estimated.
const WIDE_BYTES: f64 = 128.0;
/// About what a block of a wide table holds for each of its columns.
const BLOCK_BYTES_PER_COLUMN: usize = 32 << 10;
/// For one scan. A second can serve the columns that are read on the way to the first.
const MAX_FETCHES: usize = 2;
/// A saving of fewer nanoseconds does not pay for planning twice.
const MIN_SAVING: f64 = 300e3;

/// What the costs of fetching from one table depend on.
pub struct Stored {
    /// The width of each scanned column.
    widths: HashMap<ColumnId, f64>,
    /// All the rows of the table, or of one copy.
    rows: f64,
    block_rows: f64,
}

impl Stored {
    pub(super) fn new(widths: HashMap<ColumnId, f64>, rows: f64, statistics: Option<&TableStatistics>) -> Self {
        let row_bytes: f64 = statistics.iter().flat_map(|table| table.columns.values()).map(|it| it.width).sum();
        let columns = statistics.map_or(0, |table| table.columns.len());
        let block_bytes = (columns * BLOCK_BYTES_PER_COLUMN).max(BATCH_BYTES);
        Self { widths, rows, block_rows: (block_bytes as f64 / row_bytes).clamp(1.0, BATCH_ROWS as f64) }
    }
}

/// A stored column that nothing has read so far, under one of the names that projections have given it.
#[derive(Clone)]
struct Carried {
    name: Column,
    /// The name that the scan gave it.
    scanned: ColumnId,
    stored: TableColumn,
}

/// A place for a fetch.
struct FetchPoint {
    /// The step above which it goes.
    depth: usize,
    carried: Vec<Carried>,
    /// Those of `carried` that it reads.
    fetched: Vec<Carried>,
    has_moved: bool,
    is_null_extended: bool,
    /// The cost of reading the rows' blocks.
    fetch_cost: f64,
    /// The cost of carrying the columns from the fetch to wherever they are used.
    onward_cost: f64,
    saving: f64,
}

impl Planner<'_> {
    /// Adds the fetches that pay. Returns the scanned columns that are now fetched.
    pub(super) fn add_fetches(&mut self, root: &mut Path) -> ColumnSet {
        let mut deferred = ColumnSet::new();
        for scan in std::mem::take(&mut self.wide_scans) {
            for _ in 0..MAX_FETCHES {
                let Some(steps) = steps_to(root, self.outputs, |id| scan.widths.contains_key(&id)) else { break };
                let Some(spot) = self.best_spot(&steps, &scan) else { break };
                deferred.extend(spot.fetched.iter().map(|column| column.scanned));
                *root = self.with_fetch(&steps, &spot);
            }
        }
        deferred
    }

    /// Notes a scan as one whose columns may be worth fetching late.
    pub(super) fn consider_fetching(&mut self, stored: Stored) {
        let width: f64 = stored.widths.values().sum();
        let is_large = stored.rows * self.cluster.share(Sites::Spread) * (width - 2.0 * ADDRESS_BYTES) > MIN_SAVING;
        if self.may_fetch && (is_large || self.forced_fetch().is_some()) {
            self.wide_scans.push(stored);
        }
    }

    /// Tests have some statements fetch at an arbitrary step, whatever that costs. This number picks the step.
    fn forced_fetch(&self) -> Option<usize> {
        let seed = self.environment.options.exaggeration as usize;
        (seed != 0 && seed.is_multiple_of(3)).then(|| seed / 3 - 1)
    }

    fn best_spot(&self, steps: &[Step], stored: &Stored) -> Option<FetchPoint> {
        let mut spots = self.spots(steps, stored);
        match self.forced_fetch() {
            Some(seed) => (!spots.is_empty()).then(|| spots.swap_remove(seed % spots.len())),
            None => spots.into_iter().filter(|spot| spot.saving > 0.0).max_by(|a, b| a.saving.total_cmp(&b.saving)),
        }
    }

    /// Goes up the chain from the scan, which is the last step, and lists where a fetch could be.
    fn spots(&self, steps: &[Step], stored: &Stored) -> Vec<FetchPoint> {
        let leaf = &steps[steps.len() - 1];
        let mut carried = stored_columns(scan_of(leaf));
        carried.retain(|column| leaf.path.columns.contains(&column.name) && !leaf.joined.contains(&column.name.id));
        let blocks = Blocks { count: self.share_of(leaf) * stored.rows / stored.block_rows, rows: stored.block_rows };
        let mut scanned_rows = leaf.path.rows * self.share_of(leaf);
        // The cost of carrying one byte of each row as far as the current step.
        let mut byte_cost = 0.0;
        let mut max_rows = None;
        let mut has_moved = false;
        let mut has_stopped = false;
        let mut is_null_extended = false;
        let mut spots = Vec::new();
        for depth in (0..steps.len() - 1).rev() {
            let step = &steps[depth];
            let below = &steps[depth + 1];
            if !carry_through(step, &mut carried) {
                break;
            }
            let operator = &step.path.operator;
            // A set keeps its input's order, but no keys describe the order of its own rows, so a fetch could not restore it.
            if matches!(operator, Operator::Series { .. }) && !below.path.order.is_empty() {
                break;
            }
            has_moved |= matches!(operator, Operator::Motion(_));
            has_stopped |= is_stopped_by(operator, below.position);
            is_null_extended |= is_null_extended_by(operator, below.position);
            max_rows = max_rows_of(operator, max_rows, self.cluster.grid.size(step.gang).into());
            let reaching = share_that_reaches(step, below, has_stopped);
            scanned_rows *= reaching;
            byte_cost = (byte_cost + self.byte_cost(step, below)) * reaching;

            let mut fetched = carried.clone();
            fetched.retain(|column| step.wanted.contains(&column.name.id));
            let is_ordered = !step.path.order.is_empty();
            // Ordered rows are fetched from all over the table, which is ruinous if they turn out to be many.
            let rows = if is_ordered { max_rows } else { Some(step.path.rows) };
            let Some(rows) = rows.filter(|_| !fetched.is_empty() && (!has_moved || can_return(step))) else { continue };

            let width: f64 = fetched.iter().map(|column| stored.widths[&column.scanned]).sum();
            let share = if has_moved { self.share_of(leaf) } else { self.share_of(step) };
            let volume = Volume { rows: (rows * share).max(1.0), width };
            let fetch_cost = cost::fetch(volume, fetched.len(), blocks, is_ordered);
            let other_width = (self.wanted_width(step) - width).max(0.0) + ADDRESS_BYTES;
            let mut late = fetch_cost + cost::sort(Volume { width: other_width, ..volume });
            if has_moved {
                late += self.cost_of_returning(step, Volume { rows, width: other_width }, width);
            }
            let early = cost::fetch(Volume { rows: scanned_rows, width }, fetched.len(), blocks, false)
                + byte_cost * (width - ADDRESS_BYTES);
            // Rows that are sorted by their ids cost no more to fetch than to scan, so only the rest is at risk.
            let is_safe = !is_ordered && 2.0 * volume.rows <= scanned_rows;
            let at_risk = if is_safe { late - fetch_cost } else { late };
            // The sort would read every row, where the limit would have ended the scan.
            let defeats_limit = step.may_be_cut_short && !has_stopped;
            let is_clear =
                early - late > at_risk.max(MIN_SAVING) && !defeats_limit && (max_rows.is_some() || width >= WIDE_BYTES);
            let onward: f64 = steps[..=depth].windows(2).map(|pair| self.byte_cost(&pair[0], &pair[1])).sum();
            spots.push(FetchPoint {
                depth,
                carried: carried.clone(),
                fetched,
                has_moved,
                is_null_extended,
                fetch_cost,
                onward_cost: onward * width,
                saving: if is_clear { early - late } else { 0.0 },
            });
        }
        spots
    }

    /// The width of the columns that a step must output, without any fetch above it.
    fn wanted_width(&self, step: &Step) -> f64 {
        let wanted = step.path.columns.iter().filter(|column| step.wanted.contains(&column.id));
        wanted.map(|column| self.scanned_widths.get(&column.id).copied().unwrap_or(ADDRESS_BYTES)).sum()
    }

    /// The cost of sending rows to their segments, and of gathering them with the fetched columns unless they may stay.
    fn cost_of_returning(&self, step: &Step, rows: Volume, fetched_width: f64) -> f64 {
        let from = step.path.locus.sites;
        let whole_rows = Volume { width: rows.width + fetched_width, ..rows };
        let out = self.cluster.motion_cost(from, Move::Redistribute, rows, self.cluster.share(Sites::Spread), 0.0);
        let back = self.cluster.motion_cost(Sites::Spread, Move::Gather, whole_rows, 1.0, 0.0);
        if step.gang == Gang::All { out } else { out + back }
    }

    /// Rebuilds the steps from the scan up, with a fetch at this spot.
    fn with_fetch(&mut self, steps: &[Step], spot: &FetchPoint) -> Path {
        let leaf = &steps[steps.len() - 1];
        let mut scan = scan_of(leaf).clone();
        let row_id = self.columns.add("row_id", Type::Int8);
        let segment_id = self.columns.add("gp_segment_id", Type::Int4);
        scan.columns.extend([(row_id, ScanColumn::RowId), (segment_id, ScanColumn::SegmentId)]);
        let columns = spot.fetched.iter().map(|column| (column.name, column.stored.clone())).collect();
        let fetch = Fetch { table: scan.table.clone(), alias: scan.alias.clone(), row_id, columns };

        let deferred: ColumnSet = spot.fetched.iter().map(|column| column.scanned).collect();
        let names = spot.carried.iter().filter(|column| deferred.contains(&column.scanned));
        let names: ColumnSet = names.map(|column| column.name.id).collect();
        let narrow = |mut path: Path| {
            path.columns.retain(|column| !names.contains(&column.id));
            path.columns.extend([row_id, segment_id]);
            if let Operator::Project(exprs) = &mut path.operator {
                exprs.retain(|(column, _)| !names.contains(&column.id));
            }
            path
        };
        let mut path = narrow(Path { operator: Operator::Scan(scan), ..leaf.path.clone() });
        for pair in steps[spot.depth..].windows(2).rev() {
            path = narrow(with_input(pair[0].path, pair[1].position, path));
        }
        path = self.fetch(path, fetch, spot, segment_id, [leaf.gang, steps[spot.depth].gang]);
        for pair in steps[..=spot.depth].windows(2).rev() {
            path = with_input(pair[0].path, pair[1].position, path);
        }
        path
    }

    /// Takes rows from the gang `here` to the gang `home` that scanned them, fetches their columns, and brings them back.
    fn fetch(
        &mut self,
        mut path: Path,
        fetch: Fetch,
        spot: &FetchPoint,
        segment_id: Column,
        [home, here]: [Gang; 2],
    ) -> Path {
        let order = path.order.clone();
        let locus = path.locus;
        let rows = path.rows;
        let is_away = spot.has_moved && (home == Gang::All || home != here);
        let home = if here == Gang::All { Gang::All } else { home };
        let move_rows = |path: Path, senders: Gang, routing: Routing, locus| {
            let addresses = Volume { rows: rows / f64::from(self.cluster.grid.size(senders)), width: ADDRESS_BYTES };
            let motion = Operator::Motion(Motion { id: MotionId::default(), senders, routing });
            Path::new(motion, vec![Rc::new(path)], locus, rows, cost::motion(addresses, addresses, 1.0))
        };
        if let (true, Gang::One(segment)) = (is_away, home) {
            path = move_rows(path, here, Routing::Gather { merge: Vec::new() }, Sites::One(segment).into());
        } else if is_away {
            let mut target = segment_id;
            if spot.is_null_extended {
                // Any segment can give NULLs for a row that has no address.
                let anywhere = Expr::Literal(Value::Int(self.environment.any_segment.0.into()), Type::Int4);
                target = self.columns.add_like(segment_id);
                let computed = vec![(target, Expr::Coalesce(vec![segment_id.into(), anywhere]))];
                path = path.then(Operator::Project(computed), rows, 0.0);
            }
            path = move_rows(path, here, Routing::Explicit(target), Sites::Spread.into());
        }
        if is_away || order.is_empty() {
            let by_address = SortKey { expr: fetch.row_id.into(), descending: false, nulls_first: false };
            let keys = if order.is_empty() { vec![by_address] } else { order.clone() };
            let cost = cost::sort(self.volume(&path, ADDRESS_BYTES));
            path = path.then(Operator::Sort { keys, limit: None }, rows, cost);
        }
        let cost = spot.fetch_cost + spot.onward_cost;
        path = path.then(Operator::Fetch(fetch), rows, cost).made_by(Rule::LateMaterialization);
        if is_away && here != Gang::All {
            path = move_rows(path, home, Routing::Gather { merge: order.clone() }, locus);
        }
        Path { order, ..path }
    }
}

fn stored_columns(scan: &Scan) -> Vec<Carried> {
    let carried = |(name, source): &(Column, ScanColumn)| match source {
        ScanColumn::Stored(stored) => Some(Carried { name: *name, scanned: name.id, stored: stored.clone() }),
        ScanColumn::SegmentId | ScanColumn::RowId | ScanColumn::PartitionId | ScanColumn::Tid => None,
    };
    scan.columns.iter().filter_map(carried).collect()
}

/// Keeps the columns that a step passes on without reading them, and returns whether there are any.
fn carry_through(step: &Step, carried: &mut Vec<Carried>) -> bool {
    let operator = &step.path.operator;
    let mut read = ColumnSet::new();
    match operator {
        Operator::Project(exprs) => {
            for (name, expr) in exprs {
                match carried.iter().find(|column| expr.as_column() == Some(column.name) && name.ty == column.name.ty) {
                    Some(renamed) => carried.push(Carried { name: *name, ..renamed.clone() }),
                    None => read.extend(expr.columns()),
                }
            }
        }
        Operator::Filter(_)
        | Operator::Join(_)
        | Operator::Prefilter(_)
        | Operator::Window(_)
        | Operator::RangePartition(_)
        | Operator::PiecewiseWindow(_)
        | Operator::PartitionTopN(_)
        | Operator::Sort { .. }
        | Operator::Limit { .. }
        | Operator::Series { .. }
        | Operator::Motion(_)
        | Operator::Fetch(_) => read = dataflow::read(operator),
        _ => return false,
    }
    // A semi join or an anti join outputs the columns of only one side.
    let offered = ids(&step.path.columns);
    let is_lost = |column: &&Carried| {
        read.contains(&column.name.id) || step.joined.contains(&column.name.id) || !offered.contains(&column.name.id)
    };
    let lost: ColumnSet = carried.iter().filter(is_lost).map(|column| column.scanned).collect();
    carried.retain(|column| !lost.contains(&column.scanned));
    !carried.is_empty()
}

/// The most rows that an operator can output on all of its `sites`, if a limit says so.
fn max_rows_of(operator: &Operator, input: Option<f64>, sites: f64) -> Option<f64> {
    match operator {
        Operator::Sort { limit: Some(limit), .. } | Operator::Limit { limit: Some(limit), .. } => {
            Some((*limit as f64 * sites).min(input.unwrap_or(f64::MAX)))
        }
        Operator::Join(_) | Operator::Series { .. } => None,
        _ => input,
    }
}

/// Whether a step's rows may be sent to the segments that scanned them.
fn can_return(step: &Step) -> bool {
    match step.gang {
        Gang::Coordinator | Gang::One(_) => true,
        Gang::All => step.is_free_to_move && step.path.locus.sites == Sites::Spread,
        Gang::Hubs => false,
    }
}
