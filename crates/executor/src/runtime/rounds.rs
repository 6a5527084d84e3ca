//! Runs the phase that fills a checkpoint, in [`Rounds`] if it can.
//!
//! A round is the whole phase once more, with a driving scan that starts where the last one stopped, and that stops when its
//! time is up. The pipelines then drain as they do at the end of any phase. The segments tell each other where they stopped,
//! and the coordinator keeps those positions with the round's rows. A query that is quick enough has just one round.
//!
//! Joins are not built again, so a round costs only the time in which the pipelines drain and workers fall idle. Each round
//! is made long enough for that to be a small part of it. A build side that has been partitioned can be probed only once,
//! so if any site has one, there is one round.
//!
//! Invariant: all sites go through the same rounds, since they decide by the same reports.

use std::sync::Arc;
use std::time::{Duration, Instant};

use columnar::{RoundEnd, ScanRound};
use futures::TryStreamExt;
use futures::future::try_join;
use interconnect::Leg;
use memory::SpillFile;
use model::{Batch, Layout, Result, Retry, Rule, Site, SqlError, Value};
use plan::physical::{Gang, Node, NodeId, Operator};
use plan::{BlockAddress, Checkpoint, MAX_STRETCHES, Rounds, ScanPosition, Stretch};

use crate::checkpoints::{Checkpoints, is_at_end};
use crate::operators::{join, motion};
use crate::rowset::coalesce::coalesce;
use crate::runtime::run::{Prepared, Run};
use crate::stream::{self, Rows};

/// A round scans for at least the time so far divided by this, so that a query of hours has only tens of them ...
const ELAPSED_DIVISOR: u32 = 12;
/// ... and for this many times as long as the last one took to drain, in which about half of the workers were idle ...
const DRAIN_FACTOR: f64 = 40.0;
/// ... but a slow drain never makes it longer than the time so far divided by this, which bounds what a failure costs.
const MIN_ELAPSED_DIVISOR: u32 = 6;
const MAX_ROUNDS: u16 = 200;
const MAX_FORCED_ROUNDS: u16 = 5;
/// A round of a detour may have this many rows, and one more for each microsecond that its job has run.
const FREE_DETOUR_ROWS: u64 = 100_000;

/// What a segment says at the end of a round.
#[derive(Clone)]
struct Report {
    position: ScanPosition,
    /// How long it would have the next round scan.
    next_length: Duration,
}

impl Run {
    /// Skips all that an earlier attempt has made needless. Every site calls this first.
    pub fn skip_complete_checkpoints(&self, root: &Node) {
        root.visit(&mut |node| {
            if matches!(node.operator, Operator::Checkpoint(Checkpoint { is_complete: true, .. })) {
                self.skip(&node.inputs[0]);
            }
        });
    }

    pub async fn fill_checkpoint(self: &Arc<Self>, node: &Node, width: usize) -> Result<()> {
        let Operator::Checkpoint(checkpoint) = &node.operator else { unreachable!("it is a checkpoint's phase") };
        let Some(rounds) = &checkpoint.rounds else {
            let rows = self.run_round(node, checkpoint, width).await?;
            return self.keep(node, checkpoint, rows, Vec::new());
        };
        let mut path = vec![&node.inputs[0]];
        while let [input] = path[path.len() - 1].streamed_inputs() {
            path.push(input);
        }
        assert_eq!(path[path.len() - 1].id, rounds.scan, "the driving scan is the only source of its phase");
        let mut builds: Vec<(NodeId, Prepared)> =
            path.iter().filter_map(|node| Some((node.id, self.prepared.lock().get(&node.id)?.clone()))).collect();
        let is_reusable = builds.iter().all(|(_, it)| matches!(it, Prepared::Join(built) if built.is_reusable()));
        let has_joins = path.iter().any(|node| matches!(node.operator, Operator::Join(_)));
        let is_reusable = !has_joins || join::is_true_everywhere(&self.local, rounds.agreement, is_reusable).await?;
        let most_rounds = match (is_reusable, checkpoint.is_forced) {
            (false, _) => 1,
            (true, true) => MAX_FORCED_ROUNDS,
            (true, false) => MAX_ROUNDS,
        };
        let last_round = most_rounds.min(u16::MAX / rounds.motion_stride) - 1;

        let mut positions = rounds.starts.clone();
        let mut length = Duration::from_millis(rounds.least_millis.into());
        for round in 0..=last_round {
            let end = match checkpoint.is_forced {
                _ if round == last_round => RoundEnd::WithTheTable,
                true => RoundEnd::AfterOneBlock,
                false => RoundEnd::At(Instant::now() + length),
            };
            let start = match self.local.here {
                Site::Segment(segment) => positions[usize::from(segment.0)].clone(),
                Site::Coordinator => ScanPosition::END,
            };
            let scan = ScanRound::new(start, end);
            *self.round.lock() = Some((rounds.scan, scan.clone()));
            self.local.streams.set_motion_offset(round * rounds.motion_stride);
            self.prepared.lock().extend(builds.iter().cloned());
            if round == last_round {
                // A partitioned join frees its table early.
                builds.clear();
            }
            let rows = self.run_round(node, checkpoint, width).await?;
            let reports = self.exchange_reports(node, rounds, self.report(rounds, &scan, width)).await?;
            positions = reports.iter().map(|report| report.position.clone()).collect();
            length = reports.iter().map(|report| report.next_length).max().unwrap_or(length);
            self.keep(node, checkpoint, rows, positions.clone())?;
            if is_at_end(&positions) {
                break;
            }
        }
        assert!(is_at_end(&positions), "the last round reads to the end of the table");
        *self.round.lock() = None;
        self.local.streams.set_motion_offset(0);
        for node in path {
            self.prepared.lock().remove(&node.id);
            self.filters.lock().retain(|id, _| node.operator.runtime_filters().iter().all(|filter| filter.id != *id));
        }
        Ok(())
    }

    /// Runs the phase once. The coordinator returns the rows.
    async fn run_round(
        self: &Arc<Self>,
        node: &Node,
        checkpoint: &Checkpoint,
        width: usize,
    ) -> Result<Option<SpillFile>> {
        let feeders = self.feed(&node.inputs[0], Gang::Coordinator, width);
        if self.local.here != Site::Coordinator {
            return feeders.await.map(|()| None);
        }
        let mut rows = coalesce(self.open(&node.inputs[0], Gang::Coordinator, 1)?.remove(0));
        let meter = self.local.meter(node);
        let store = async {
            let mut file = meter.memory.spill()?;
            let mut count = 0;
            while let Some(batch) = rows.try_next().await? {
                count += batch.rows() as u64;
                if checkpoint.is_detour && count > self.most_detour_rows(checkpoint) {
                    return Err(SqlError::interrupted("a checkpoint has far more rows than were expected")
                        .retry(Retry::WithoutCheckpoints));
                }
                meter.time(|| file.write(&batch))?;
            }
            Ok(file.finish())
        };
        Ok(Some(try_join(feeders, store).await?.1))
    }

    fn most_detour_rows(&self, checkpoint: &Checkpoint) -> u64 {
        FREE_DETOUR_ROWS + if checkpoint.is_forced { 0 } else { self.began.elapsed().as_micros() as u64 }
    }

    fn report(&self, rounds: &Rounds, scan: &ScanRound, width: usize) -> Report {
        // A scan that was not stopped either read all of its rows, or was dropped because none of them can matter.
        let (position, stopped_at) = scan.stop().unwrap_or((ScanPosition::END, Instant::now()));
        let least = Duration::from_millis(rounds.least_millis.into());
        let elapsed = self.began.elapsed();
        // A query that shares its threads with others drains slowly, but leaves none of them idle.
        let busy = Duration::from_nanos(self.local.metrics().iter().map(|node| node.busy_nanos).sum());
        let share_of_threads = (busy.div_duration_f64(elapsed) / width as f64).min(1.0);
        let worth_the_drain = stopped_at.elapsed().mul_f64(DRAIN_FACTOR * share_of_threads);
        let next_length = worth_the_drain.clamp(elapsed / ELAPSED_DIVISOR, elapsed / MIN_ELAPSED_DIVISOR).max(least);
        Report { position, next_length }
    }

    /// Returns every segment's report, in the order of the segments. The coordinator's `own` is ignored.
    async fn exchange_reports(&self, node: &Node, rounds: &Rounds, own: Report) -> Result<Vec<Report>> {
        let local = &self.local;
        let head = Site::Segment(local.grid.head());
        let to_coordinator = (rounds.report, Leg::First);
        let mut held = local.meter(node).memory.reservation();
        let all = if let Site::Segment(segment) = local.here {
            let may_jump = local.context.rules.is_enabled(Rule::SharedScans);
            let own = vec![own.to_row(segment.0, if may_jump { MAX_STRETCHES } else { 0 })];
            let all = motion::all_gather(local, rounds.exchange, own, &mut held, |reports, _| Ok(reports)).await?;
            if local.here == head {
                motion::send_rows(local, to_coordinator, &[Site::Coordinator], all.as_ref()).await?;
            }
            all
        } else {
            motion::receive_rows(local, to_coordinator, &[head], Vec::new(), &mut held).await?
        };
        let mut reports = vec![None; local.grid.segments().into()];
        for row in all.iter().flat_map(|all| (0..all.rows()).map(|row| all.row(row))) {
            let (segment, report) = Report::from_row(&row);
            reports[segment] = Some(report);
        }
        reports.into_iter().collect::<Option<_>>().ok_or_else(|| SqlError::internal("a round lacks a segment's report"))
    }

    fn keep(
        &self,
        node: &Node,
        checkpoint: &Checkpoint,
        rows: Option<SpillFile>,
        positions: Vec<ScanPosition>,
    ) -> Result<()> {
        let Some(rows) = rows else { return Ok(()) };
        let is_complete = is_at_end(&positions);
        let rounds_kept = memory::charge_to_process(|| self.checkpoints.add_round(node.id, rows, positions));
        if checkpoint.is_forced && (is_complete || rounds_kept == 2) {
            return Err(SqlError::interrupted("the query was interrupted at a checkpoint for a test"));
        }
        Ok(())
    }

    /// Whether the driving scan has paused. Its meters then look as if it had ended.
    pub fn is_between_rounds(&self) -> bool {
        self.round.lock().as_ref().is_some_and(|(_, round)| round.stop().is_some())
    }
}

pub fn read_checkpoint(checkpoints: &Checkpoints, node: &Node) -> Result<Rows> {
    let files = checkpoints.files(node.id).ok_or_else(|| SqlError::internal("a checkpoint is not complete"))?;
    let mut batches = files.into_iter().flat_map(|file| file.reader());
    Ok(stream::pull(move || batches.next().transpose()))
}

impl Report {
    /// Every segment's row has the same number of columns for stretches. Those that it does not need are NULL.
    fn to_row(&self, segment: u16, stretch_columns: usize) -> Batch {
        let ScanPosition { file, block, listing, ref stretches } = self.position;
        assert!(stretches.len() <= stretch_columns, "a report has room for all that is unread");
        let fixed = [segment.into(), file.into(), block.into(), listing.into(), self.next_length.as_millis() as i128];
        let pack = |&Stretch { start, end }: &Stretch| {
            [start.file, start.block, end.file, end.block].into_iter().fold(0, |all, part| all << 32 | i128::from(part))
        };
        let mut values: Vec<_> = fixed.into_iter().chain(stretches.iter().map(pack)).map(Value::Int).collect();
        values.resize(fixed.len() + stretch_columns, Value::Null);
        Batch::from_rows(&vec![Layout::I128; values.len()], &[values])
    }

    fn from_row(row: &[Value]) -> (usize, Report) {
        let value = |column: usize| row[column].as_int().expect("only a stretch may be NULL");
        let address = |bits: i128| BlockAddress { file: (bits >> 32) as u32, block: bits as u32 };
        let unpack = |bits: i128| Stretch { start: address(bits >> 64), end: address(bits) };
        let position = ScanPosition {
            file: value(1) as u32,
            block: value(2) as u32,
            listing: value(3) as u64,
            stretches: row[5..].iter().filter_map(Value::as_int).map(unpack).collect(),
        };
        (value(0) as usize, Report { position, next_length: Duration::from_millis(value(4) as u64) })
    }
}
