//! Decides how long a checkpoint's [rounds](super::rounds) are. Short ones lose less to a failure, but each has a cost.
//!
//! If every build side is in memory, that cost is the time in which the pipelines drain, and rounds are cut by the clock.
//! A partitioned build side is read back and indexed again in each round, which costs far more. And its join does its work
//! after the scan has stopped, so no clock can end the round. The table is then cut into a few equal parts.

use std::time::{Duration, Instant};

use columnar::RoundEnd;
use plan::physical::{NodeMetrics, Operator, Plan};
use plan::{Flow, Rounds};

use crate::runtime::progress::rows_of;

/// A round scans for at least the time so far divided by this, so that a query of hours has only tens of them ...
const ELAPSED_DIVISOR: u32 = 12;
/// ... and for this many times as long as the last one took to drain, in which about half of the workers were idle ...
const DRAIN_FACTOR: f64 = 40.0;
/// ... but a slow drain never makes it longer than the time so far divided by this, which bounds what a failure costs.
const MIN_ELAPSED_DIVISOR: u32 = 6;

/// A write's round leaves a short file in each partition, so it is at least this many times as long as a read's shortest.
const WRITE_ROUND_FACTOR: u32 = 3;
/// It is once more as long for every so many partitions that the last one touched, as a round of COPY is.
const PARTITIONS_A_ROUND: usize = 16;
/// A write that deletes begins with one part in so many, since it does its work after its scan has stopped.
pub const WRITE_PARTS: u16 = 12;

/// A query is long if it takes this many of the shortest rounds: half a minute, by default. No other pays to keep a join's work.
const ROUNDS_IN_LONG_QUERY: u32 = 15;
/// A query is taken to be short if its builds, and its estimate for each segment, are both below this part of a long one.
const SURELY_SHORT_DIVISOR: u32 = 20;
/// Reloading, or [copying stages](super::stage_mirroring), may add this fraction to a query's work.
pub const MAX_OVERHEAD: f64 = 0.13;
/// Fewer parts than this would save too little, since a failure also costs the build sides.
pub const MIN_PARTS: u16 = 3;
const MAX_PARTS: f64 = 12.0;
/// What a row and a byte of a partitioned build side cost in each round, in the planner's nanoseconds.
const RELOAD_PER_ROW: f64 = 20.0;
const RELOAD_PER_BYTE: f64 = 1.0;
/// A join takes about this many times as long to go through its partitions as the pipeline beneath it took to fill them.
const JOIN_TIME_PER_SCAN_TIME: f64 = 2.0;
/// The work for a row that a motion sends, and for one that a large join, grouping or sort outputs. For a scan's it is 1.
const MOVED_ROW_WEIGHT: f64 = 2.0;
const STORED_ROW_WEIGHT: f64 = 5.0;
/// A forecast is never more than the time so far divided by this, however little the estimates say has been done.
const MIN_SHARE_DONE: f64 = 0.2;

/// How long the next round should scan. `drain` is the time that the last one's end left the workers idle for.
pub fn next_length(least: Duration, elapsed: Duration, drain: Duration) -> Duration {
    drain.mul_f64(DRAIN_FACTOR).clamp(elapsed / ELAPSED_DIVISOR, elapsed / MIN_ELAPSED_DIVISOR).max(least)
}

pub fn least_of_write(rounds: &Rounds) -> Duration {
    rounds.min_length() * WRITE_ROUND_FACTOR
}

/// The same for a write whose last round touched so many `partitions`.
pub fn next_length_of_write(rounds: &Rounds, elapsed: Duration, partitions: usize) -> Duration {
    (elapsed / MIN_ELAPSED_DIVISOR).max(least_of_write(rounds)) * (partitions / PARTITIONS_A_ROUND).max(1) as u32
}

/// Whether a query that has built its joins might prove long. If not, they may free their memory as they go.
pub fn may_be_long(least: Duration, elapsed: Duration, cost: f64) -> bool {
    elapsed.max(Duration::from_nanos(cost as u64)) >= least * ROUNDS_IN_LONG_QUERY / SURELY_SHORT_DIVISOR
}

/// Estimates how much of its work a segment has done, from the rows that its nodes have output.
pub fn share_done(plan: &Plan, metrics: &[NodeMetrics]) -> f64 {
    let mut done = 0.0;
    let mut all = 0.0;
    plan.root.visit(&mut |node| {
        let weight = match &node.operator {
            Operator::Motion(_) => MOVED_ROW_WEIGHT,
            operator if operator.properties().flow == Flow::Streaming => 1.0,
            _ => STORED_ROW_WEIGHT,
        };
        let rows = rows_of(node, metrics) as f64;
        done += weight * rows;
        all += weight * rows.max(node.estimated_rows / f64::from(plan.grid.segments()));
    });
    done / all
}

/// Whether a query that has done this share of its work is on its way to being long.
pub fn will_be_long(least: Duration, elapsed: Duration, share_done: f64) -> bool {
    let long = least * ROUNDS_IN_LONG_QUERY;
    elapsed >= long || elapsed.div_f64(share_done.max(MIN_SHARE_DONE)) >= long
}

pub fn reload_cost(rows: u64, bytes: u64) -> f64 {
    RELOAD_PER_ROW * rows as f64 + RELOAD_PER_BYTE * bytes as f64
}

/// How many rounds a job can afford in all, if it has so much `work` without them, and each further one adds `reload`.
pub fn affordable_rounds(work: f64, reload: f64) -> u16 {
    (1.0 + MAX_OVERHEAD * work / reload).min(MAX_PARTS) as u16
}

/// The end of a round that is the first of so many equal `parts`. `partitioned_joins` of its joins wait for the scan to stop.
pub fn end_of_part(parts: u16, least: Duration, elapsed: Duration, partitioned_joins: usize) -> RoundEnd {
    let until_long = (least * ROUNDS_IN_LONG_QUERY).saturating_sub(elapsed);
    let unless_within = until_long.div_f64(1.0 + JOIN_TIME_PER_SCAN_TIME * partitioned_joins as f64);
    RoundEnd::AfterPart { parts, unless_done_by: Instant::now() + unless_within }
}
