//! Aggregates as much as is cheap to, and passes the rest on.
//!
//! The table starts small enough to stay in cache. How often rows find a group that it already has tells how many
//! groups there are in all. It grows only if they will fit, and if enough rows are still to come to fill them several
//! times; otherwise it is emptied downstream, and starts again. If even that hardly reduced the rows, they bypass
//! the table for a while, and then it is tried again, because input changes as a scan goes on. Each failure in a row
//! doubles that while.

use std::collections::VecDeque;
use std::sync::Arc;

use model::{Batch, Result, Rule, Rules};

use super::Aggregation;
use super::table::Table;
use crate::operator::{Setup, Transform};

/// With fewer groups than this, a table is in the second cache.
const CACHED_GROUPS: usize = 16 << 10;
/// Nor is one that holds more bytes than this, if they are those of at least so many groups.
const CACHED_BYTES: usize = 1 << 20;
const MIN_JUDGED_GROUPS: usize = 2 << 10;
/// A frequent key is among the first so many groups. Those may burden a segment if they have one row in so many.
const FREQUENT_GROUPS: usize = 64;
const FREQUENT_SHARE: usize = 16;
/// On their way to a motion they are never left unreduced if they have the rows of so many segments.
const BURDENSOME_SEGMENTS: usize = 6;
/// A key with one segment's share of the rows is likely to be among the first so many groups for each segment.
const FIRST_GROUPS_PER_SEGMENT: usize = 2;
/// A table grows no further for more groups than this, nor for groups with fewer rows each than that.
const MAX_GROUPS: usize = 512 << 10;
const MIN_ROWS_PER_GROUP: usize = 3;
/// A table with more groups than this costs more for each row than the buckets do. In front of them it grows further only
/// for groups with that many rows each, whose spilling would take much of the disk.
const NEARLY_CACHED_GROUPS: usize = 64 << 10;
const MIN_ROWS_PER_UNCACHED_GROUP: usize = 128;
/// After a table that did not reduce, at least and at most this many times its rows bypass it.
const MIN_BYPASS_FACTOR: usize = 16;
const MAX_BYPASS_FACTOR: usize = 128;

fn max_groups_before_buckets(rows: usize) -> usize {
    (rows / MIN_ROWS_PER_UNCACHED_GROUP).clamp(NEARLY_CACHED_GROUPS, MAX_GROUPS)
}

/// Whether a table in front of the buckets would grow to hold all of these groups, and be worth it. Strings leave the cache sooner.
pub fn would_hold(rows: usize, groups: usize, by_strings: bool) -> bool {
    groups <= max_groups_before_buckets(rows)
        && (!by_strings || groups <= CACHED_GROUPS.max(rows / MIN_ROWS_PER_UNCACHED_GROUP))
}

/// Where the groups of a partial aggregation go, which decides what it saves by removing a row.
#[derive(Clone, Copy, PartialEq)]
pub enum Destination {
    /// A motion or a join, and after that another aggregation.
    Downstream,
    /// The buckets of the same operator.
    Buckets,
}

/// Its output has the keys and then every aggregate.
pub struct Partial {
    aggregation: Arc<Aggregation>,
    table: Table,
    destination: Destination,
    sharers: usize,
    sites: usize,
    rules: Rules,
    /// Rows whose arguments have not been computed yet, the last first; and rows whose arguments have.
    unprojected: Vec<Batch>,
    input: VecDeque<Batch>,
    output: VecDeque<Batch>,
    rows_seen: usize,
    rows_to_bypass: usize,
    bypass_factor: usize,
}

impl Partial {
    pub fn new(aggregation: Arc<Aggregation>, destination: Destination, setup: &Setup) -> Result<Self> {
        let table = Table::new(&aggregation.spec, setup)?;
        let input = VecDeque::new();
        let output = VecDeque::new();
        let sharers = setup.workers + 1;
        Ok(Self {
            aggregation,
            table,
            destination,
            sharers,
            sites: setup.sites,
            rules: setup.context.rules.clone(),
            unprojected: Vec::new(),
            input,
            output,
            rows_seen: 0,
            rows_to_bypass: 0,
            bypass_factor: MIN_BYPASS_FACTOR,
        })
    }

    fn aggregate(&mut self, batch: &Batch) -> Result<()> {
        self.rows_seen += batch.rows();
        if self.rows_to_bypass > 0 {
            self.rows_to_bypass = self.rows_to_bypass.saturating_sub(batch.rows());
            self.output.push_back(self.table.bypass(batch)?);
            return self.table.must_keep();
        }
        let before = self.table.groups();
        self.table.update(batch)?;
        // Common keys are among the first groups, and clustered keys repeat among the last. Neither says how many there
        // are in all, or that a larger table would find more.
        let typical = before / 2..before - before / 8;
        let has_strings = self.table.string_bytes() >= CACHED_BYTES / 4;
        let has_left_cache = before >= CACHED_GROUPS
            || has_strings && before >= MIN_JUDGED_GROUPS && self.table.held_bytes() >= CACHED_BYTES;
        let is_stale = has_left_cache
            && self.table.rows_in(typical.clone()) * self.groups_worth_holding() < batch.rows() * typical.len();
        if is_stale || !self.table.may_keep(self.sharers)? || self.table.would_rather_code() {
            let rows = self.table.rows();
            // A table that left the cache costs about as much as moving a row does. One that did not is worth a smaller
            // saving, which is often all in a few frequent groups that would otherwise burden one segment.
            // Strings cost as much to group as to move in either case, so only those frequent groups count.
            let has_frequent_groups = self.table.rows_in(0..FREQUENT_GROUPS) * FREQUENT_SHARE >= batch.rows();
            let is_cheap = is_stale && (!has_strings || has_frequent_groups);
            let min_saving = if is_cheap && self.destination == Destination::Downstream { 4 } else { 2 };
            let first_groups = FREQUENT_GROUPS.max(FIRST_GROUPS_PER_SEGMENT * self.sites);
            let would_burden = self.destination == Destination::Downstream
                && self.table.rows_in(0..first_groups) * self.sites >= BURDENSOME_SEGMENTS * batch.rows()
                && is_stale;
            if self.table.groups() > rows - rows / min_saving
                && !would_burden
                && self.rules.try_fire(Rule::PartialAggregationBypass)
            {
                self.rows_to_bypass = self.bypass_factor * rows;
                self.bypass_factor = (2 * self.bypass_factor).min(MAX_BYPASS_FACTOR);
            } else {
                self.bypass_factor = MIN_BYPASS_FACTOR;
            }
            self.output = self.table.drain()?;
        }
        Ok(())
    }

    fn groups_worth_holding(&self) -> usize {
        // If the estimate has been passed, there may well be as many again.
        let rows_to_come = self.aggregation.expected_rows.saturating_sub(self.rows_seen).max(self.rows_seen);
        let rows = self.table.rows() + rows_to_come;
        let most = match self.destination {
            Destination::Downstream => MAX_GROUPS,
            Destination::Buckets => max_groups_before_buckets(rows),
        };
        (rows / MIN_ROWS_PER_GROUP).min(self.table.groups_that_would_fit(self.sharers)).min(most)
    }
}

impl Transform for Partial {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.unprojected.push(batch);
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        self.output.append(&mut self.table.drain()?);
        Ok(())
    }

    fn pull(&mut self) -> Result<Option<Batch>> {
        while self.output.is_empty() {
            if let Some(batch) = self.input.pop_front() {
                self.aggregate(&batch)?;
            } else if let Some(batch) = self.aggregation.projection.apply_to_next(&mut self.unprojected)? {
                self.input = self.table.pieces(&batch).into();
            } else {
                break;
            }
        }
        Ok(self.output.pop_front())
    }
}
