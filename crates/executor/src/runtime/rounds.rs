//! Runs the phase that fills a checkpoint, in [`Rounds`] if it can.
//!
//! A round is the whole phase once more, with a driving scan that starts where the last one stopped, and that stops when its
//! time is up. The pipelines then drain as they do at the end of any phase. The segments tell each other where they stopped,
//! and the coordinator keeps those positions with the round's rows. A query that is quick enough has just one round.
//!
//! Joins keep their build sides from round to round, in memory or in partitions. [`pacing`] makes the rounds long enough to
//! be worth what each still costs.
//!
//! [`super::write_rounds`] has what the rounds of a write do besides.
//!
//! Invariant: all sites go through the same rounds, since they decide by the same reports.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use columnar::{RoundEnd, ScanRound};
use futures::TryStreamExt;
use futures::future::try_join;
use interconnect::Leg;
use model::{Batch, Layout, Result, Retry, Rule, Site, SqlError, Value};
use plan::physical::{Gang, Node, NodeId, Operator};
use plan::{BlockAddress, Checkpoint, Division, MAX_ROUNDS, MAX_STRETCHES, Rounds, ScanPosition, Stretch};
use spill::{SpillFile, Spills};

use crate::checkpoints::{Checkpoints, RoundProgress, ScanProgress, is_at_end};
use crate::operators::{join, motion};
use crate::rowset::coalesce::coalesce;
use crate::runtime::pacing;
use crate::runtime::phases::Phase;
use crate::runtime::run::{Prepared, Run};
use crate::runtime::write_rounds::Writing;
use crate::stream::{self, Rows};

const MAX_FORCED_ROUNDS: u16 = 5;
/// A round of a detour may have this many rows, and one more for each microsecond that its job has run.
const FREE_DETOUR_ROWS: u64 = 100_000;

/// What a segment says at the end of a round.
#[derive(Clone)]
pub struct Report {
    pub position: ScanPosition,
    /// How long it would have the next round scan.
    pub next_length: Duration,
    /// How many more rounds it can afford, if each reloads partitions.
    pub parts: u16,
    progress: ScanProgress,
    /// How many rows each node that writes has changed in this attempt.
    pub changed: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Pace {
    /// Every site has all of its build sides in memory.
    ByClock,
    /// Some build side is partitioned, and the query may be long.
    InParts,
    /// There is one round.
    AtOnce,
}

/// The workers' time in a round that has just ended.
#[derive(Clone, Copy)]
struct RoundWork {
    rounds_done: u16,
    /// The scan's mean pace in all of those.
    rows_per_second: u64,
    whole: Duration,
    /// The part that went into reloading build sides.
    reload: Duration,
}

type Builds = Vec<(NodeId, Arc<join::Built>)>;

impl Run {
    /// Skips all that an earlier attempt has made needless. Every site calls this first.
    pub fn skip_complete_checkpoints(&self, root: &Node) {
        root.visit(&mut |node| {
            if matches!(node.operator, Operator::Checkpoint(Checkpoint { is_complete: true, .. })) {
                self.skip(&node.inputs[0]);
            }
        });
    }

    /// Each round first runs the phases `before`.
    pub async fn fill_checkpoint(self: &Arc<Self>, node: &Node, before: &[Phase<'_>], width: usize) -> Result<()> {
        let Operator::Checkpoint(checkpoint) = &node.operator else { unreachable!("it is a checkpoint's phase") };
        let Some(rounds) = &checkpoint.rounds else {
            let rows = self.run_round(node, checkpoint, width).await?;
            return self.keep(node, checkpoint, rows, Vec::new());
        };
        let mut path = Vec::new();
        let mut pending: Vec<_> = before.iter().map(|phase| phase.input).chain([&node.inputs[0]]).collect();
        while let Some(node) = pending.pop() {
            path.push(node);
            pending.extend(node.streamed_inputs());
        }
        let writing = rounds.writes.map(|plan| Writing::new(plan, &path, &self.checkpoints));
        assert!(
            writing.is_some() || path[path.len() - 1].id == rounds.scan,
            "the driving scan is the only source of its phase"
        );
        let division = rounds.writes.map_or(Division::Blocks, |writes| writes.division);
        let built = |node: &&Node| match self.prepared.lock().get(&node.id)? {
            Prepared::Join(built) => Some((node.id, built.clone())),
            _ => unreachable!("only joins are prepared among the operators that a driving scan streams through"),
        };
        let mut builds: Builds = path.iter().filter_map(built).collect();
        let has_joins = path.iter().any(|node| matches!(node.operator, Operator::Join(_)));
        let pace = if has_joins { self.agree_on_pace(checkpoint, rounds, &builds).await? } else { Pace::ByClock };
        let max_rounds = match (pace, checkpoint.is_forced) {
            (Pace::AtOnce, _) => 1,
            (_, true) => MAX_FORCED_ROUNDS,
            (_, false) => MAX_ROUNDS,
        };
        let last_round = max_rounds.min(u16::MAX / rounds.motion_stride) - 1;

        let preparation = self.began.elapsed();
        let mut positions = rounds.starts.clone();
        let mut length = if writing.is_some() { pacing::least_of_write(rounds) } else { rounds.min_length() };
        // Every segment must take the same slices, whatever its own build sides.
        let is_sliced = matches!(division, Division::Slices { .. });
        let mut parts = if is_sliced { pacing::WRITE_PARTS } else { self.affordable_rounds(&builds) };
        let waiting_joins = builds.iter().filter(|(_, built)| built.stores_probe_side()).count();
        let mut handed_over = None;
        let mut rows_scanned = 0;
        let mut time_scanning = Duration::ZERO;
        for round in 0..=last_round {
            let end = match pace {
                _ if round == last_round => RoundEnd::WithTheTable,
                _ if checkpoint.is_forced => RoundEnd::AfterOneBlock,
                _ if division != Division::Blocks => {
                    RoundEnd::AfterPart { parts: parts.min(pacing::WRITE_PARTS), unless_done_by: Instant::now() }
                }
                Pace::InParts => pacing::end_of_part(parts, rounds.min_length(), self.began.elapsed(), waiting_joins),
                _ => RoundEnd::At(Instant::now() + length),
            };
            let start = match self.local.here {
                Site::Segment(segment) => positions[usize::from(segment.0)].clone(),
                Site::Coordinator => ScanPosition::END,
            };
            let scan = ScanRound::of_unit(start, end, division == Division::Files);
            *self.round.lock() = Some((rounds.scan, scan.clone()));
            self.offer_slices(&scan, &path);
            self.local.streams.set_motion_offset(round * rounds.motion_stride);
            // A partitioned join frees its table early, unless it is kept for another round.
            let lent = if last_round == 0 { std::mem::take(&mut builds) } else { for_another_probe(&builds)? };
            let reload_timers: Vec<_> = lent.iter().filter_map(|(_, built)| built.reload_nanos()).collect();
            self.prepared.lock().extend(lent.into_iter().map(|(id, built)| (id, Prepared::Join(built))));
            let worked_before = self.busy_time();
            let began = Instant::now();
            let phases = async {
                self.run_phases(before.to_vec()).await?;
                self.run_round(node, checkpoint, width).await
            };
            let rows = self.keep_during((node, checkpoint), handed_over.take(), phases).await?;
            let (rows_read, scan_time, _) = scan.progress().unwrap_or_default();
            rows_scanned += rows_read;
            time_scanning += scan_time;
            let work = RoundWork {
                rows_per_second: (rows_scanned as f64 / time_scanning.as_secs_f64()) as u64,
                rounds_done: round + 1,
                whole: self.busy_time() - worked_before,
                reload: Duration::from_nanos(reload_timers.iter().map(|nanos| nanos.load(Relaxed)).sum()),
            };
            let mut report = self.report(rounds, &scan, width, work);
            if let Some(writing) = &writing {
                self.add_writes_to(&mut report, writing, rounds, &scan, began.elapsed());
            }
            let reports = self.exchange_reports(node, rounds, report).await?;
            positions = reports.iter().map(|report| report.position.clone()).collect();
            length = reports.iter().map(|report| report.next_length).max().unwrap_or(length);
            parts = reports.iter().map(|report| report.parts).min().unwrap_or(1);
            self.checkpoints.has_reloaded.fetch_or(pace == Pace::InParts && round > 0, Relaxed);
            match &writing {
                Some(_) if checkpoint.is_forced && rows.is_some() && (self.local.query.attempt, round) == (0, 1) => {
                    return Err(SqlError::interrupted("the write was interrupted after a round for a test"));
                }
                Some(writing) => handed_over = self.end_write_round(checkpoint, writing, rows, &reports)?,
                None => self.keep(node, checkpoint, rows, positions.clone())?,
            }
            if is_at_end(&positions) {
                break;
            }
            let scans = reports.iter().map(|report| report.progress).collect();
            let progress = RoundProgress { scans, preparation, observed: self.began.elapsed() - preparation };
            memory::charge_to_process(|| self.checkpoints.progress.send_replace(progress));
        }
        assert!(is_at_end(&positions), "the last round reads to the end of the table");
        *self.round.lock() = None;
        *self.slices.lock() = None;
        self.local.streams.set_motion_offset(0);
        for node in path {
            self.prepared.lock().remove(&node.id);
            self.filters.lock().retain(|id, _| node.operator.runtime_filters().iter().all(|filter| filter.id != *id));
        }
        Ok(())
    }

    /// Every site calls this, and gets the same answer.
    async fn agree_on_pace(&self, checkpoint: &Checkpoint, rounds: &Rounds, builds: &Builds) -> Result<Pace> {
        let local = &self.local;
        if join::is_true_everywhere(local, rounds.agreement, builds.iter().all(|(_, it)| it.is_reusable())).await? {
            return Ok(Pace::ByClock);
        }
        let Some(agreement) = rounds.brevity_agreement else { return Ok(Pace::AtOnce) };
        let would_gain = local.here != Site::Coordinator
            && self.affordable_rounds(builds) >= pacing::MIN_PARTS
            && builds.iter().any(|(_, built)| !built.is_reusable())
            && pacing::may_be_long(rounds.min_length(), self.began.elapsed(), self.cost);
        // A query that has been refused memory is held to one worker. It must free all that it can.
        let wants_one = self.max_workers == 1 || !(would_gain || checkpoint.is_forced);
        Ok(if join::is_true_everywhere(local, agreement, wants_one).await? { Pace::AtOnce } else { Pace::InParts })
    }

    /// Before any round has been timed, this goes by the planner's costs and the true sizes of the build sides.
    fn affordable_rounds(&self, builds: &Builds) -> u16 {
        let sizes = builds.iter().filter_map(|(_, built)| built.partitioned_size());
        let reload_cost = sizes.fold(0.0, |sum, (rows, bytes)| sum + pacing::reload_cost(rows, bytes));
        pacing::affordable_rounds(self.cost, reload_cost)
    }

    /// The time that the workers have spent in the operators, by the same clock as that of reloading.
    fn busy_time(&self) -> Duration {
        Duration::from_nanos(self.local.metrics().iter().map(|node| node.busy_nanos).sum())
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
        // A write needs no temporary file here unless it runs in rounds.
        let writes = checkpoint.rounds.as_ref().is_some_and(|rounds| rounds.writes.is_some());
        let no_room = |error: SqlError| if writes { error.retry(Retry::WithoutCheckpoints) } else { error };
        let store = async {
            let mut file = meter.memory.spill().map_err(no_room)?;
            let mut count = 0;
            while let Some(batch) = rows.try_next().await? {
                count += batch.rows() as u64;
                if checkpoint.is_detour && count > self.max_detour_rows(checkpoint) {
                    return Err(SqlError::interrupted("a checkpoint has far more rows than were expected")
                        .retry(Retry::WithoutCheckpoints));
                }
                meter.time(|| file.write(&batch)).map_err(no_room)?;
            }
            Ok(file.finish())
        };
        Ok(Some(try_join(feeders, store).await?.1))
    }

    fn max_detour_rows(&self, checkpoint: &Checkpoint) -> u64 {
        FREE_DETOUR_ROWS + if checkpoint.is_forced { 0 } else { self.began.elapsed().as_micros() as u64 }
    }

    fn report(&self, rounds: &Rounds, scan: &ScanRound, width: usize, work: RoundWork) -> Report {
        // A scan that was not stopped either read all of its rows, or was dropped because none of them can matter.
        let (position, stopped_at) = scan.stop().unwrap_or((ScanPosition::END, Instant::now()));
        let elapsed = self.began.elapsed();
        // A query that shares its threads with others drains slowly, but leaves none of them idle.
        let share_of_threads = (self.busy_time().div_duration_f64(elapsed) / width as f64).min(1.0);
        let drain = stopped_at.elapsed().mul_f64(share_of_threads);
        let (rows_read, _, rows_left) = scan.progress().unwrap_or_default();
        let reload = work.reload.as_secs_f64();
        let work_done = self.busy_time().as_secs_f64() - f64::from(work.rounds_done - 1) * reload;
        let work_left = (work.whole.as_secs_f64() - reload) * rows_left as f64 / rows_read.max(1) as f64;
        let parts = pacing::affordable_rounds(work_done + work_left, reload).saturating_sub(work.rounds_done);
        Report {
            position,
            next_length: pacing::next_length(rounds.min_length(), elapsed, drain),
            // A segment that has read all of its rows cannot tell how much work is left.
            parts: if rows_left == 0 { u16::MAX } else { parts },
            progress: ScanProgress { rows_left, rows_per_second: work.rows_per_second },
            changed: Vec::new(),
        }
    }

    /// Returns every segment's report, in the order of the segments. The coordinator's `own` is ignored.
    async fn exchange_reports(&self, node: &Node, rounds: &Rounds, own: Report) -> Result<Vec<Report>> {
        let local = &self.local;
        let head = Site::Segment(local.grid.head());
        let to_coordinator = (rounds.report, Leg::First);
        let mut held = local.meter(node).memory.reservation();
        let writing_nodes = own.changed.len();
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
            let (segment, report) = Report::from_row(&row, writing_nodes);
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

    /// The part of its rows that `node` is to output now, if it drives the rounds.
    pub fn round_of(&self, node: &Node) -> Option<Arc<ScanRound>> {
        self.round.lock().clone().filter(|(driver, _)| *driver == node.id).map(|(_, round)| round)
    }

    /// Whether the driving scan has paused. Its meters then look as if it had ended.
    pub fn is_between_rounds(&self) -> bool {
        self.round.lock().as_ref().is_some_and(|(_, round)| round.stop().is_some())
    }
}

fn for_another_probe(builds: &Builds) -> Result<Builds> {
    let again = |(id, built): &(NodeId, Arc<join::Built>)| {
        let built = built.for_another_probe()?.ok_or_else(|| SqlError::internal("a join cannot run in rounds"))?;
        Ok((*id, Arc::new(built)))
    };
    builds.iter().map(again).collect()
}

pub fn read_checkpoint(checkpoints: &Checkpoints, node: &Node) -> Result<Rows> {
    let files = checkpoints.files(node.id).ok_or_else(|| SqlError::internal("a checkpoint is not complete"))?;
    let mut batches = files.into_iter().flat_map(|file| file.reader());
    Ok(stream::pull(move || batches.next().transpose()))
}

impl Report {
    /// The number of columns before those for changed rows, and then for stretches.
    const FIXED_COLUMNS: usize = 8;

    /// Every segment's row has the same number of columns for stretches. Those that it does not need are NULL.
    fn to_row(&self, segment: u16, stretch_columns: usize) -> Batch {
        let ScanPosition { file, block, listing, ref stretches } = self.position;
        assert!(stretches.len() <= stretch_columns, "a report has room for all that is unread");
        let fixed: [i128; Self::FIXED_COLUMNS] = [
            segment.into(),
            file.into(),
            block.into(),
            listing.into(),
            self.next_length.as_millis() as i128,
            self.parts.into(),
            self.progress.rows_left.into(),
            self.progress.rows_per_second.into(),
        ];
        let pack = |&Stretch { start, end }: &Stretch| {
            [start.file, start.block, end.file, end.block].into_iter().fold(0, |all, part| all << 32 | i128::from(part))
        };
        let counts = fixed.iter().copied().chain(self.changed.iter().map(|rows| i128::from(*rows)));
        let mut values: Vec<_> = counts.chain(stretches.iter().map(pack)).map(Value::Int).collect();
        values.resize(fixed.len() + self.changed.len() + stretch_columns, Value::Null);
        Batch::from_rows(&vec![Layout::I128; values.len()], &[values])
    }

    fn from_row(row: &[Value], writing_nodes: usize) -> (usize, Report) {
        let (fixed, stretches) = row.split_at(Self::FIXED_COLUMNS + writing_nodes);
        let value = |column: usize| fixed[column].as_int().expect("only a stretch may be NULL");
        let address = |bits: i128| BlockAddress { file: (bits >> 32) as u32, block: bits as u32 };
        let unpack = |bits: i128| Stretch { start: address(bits >> 64), end: address(bits) };
        let position = ScanPosition {
            file: value(1) as u32,
            block: value(2) as u32,
            listing: value(3) as u64,
            stretches: stretches.iter().filter_map(Value::as_int).map(unpack).collect(),
        };
        let next_length = Duration::from_millis(value(4) as u64);
        let progress = ScanProgress { rows_left: value(6) as u64, rows_per_second: value(7) as u64 };
        let changed = (Self::FIXED_COLUMNS..fixed.len()).map(|column| value(column) as u64).collect();
        (value(0) as usize, Report { position, next_length, parts: value(5) as u16, progress, changed })
    }
}
