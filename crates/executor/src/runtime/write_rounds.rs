//! What the [rounds](super::rounds) of a write do besides those of a read.
//!
//! When a round has ended everywhere and is not the last, each segment hands its changes to the transaction as a statement,
//! and goes on under the next number. No round sees another's changes. Once every mirror has them, the coordinator keeps
//! those numbers with the driver's positions, and a later attempt starts from there. The last round ends as any statement does.
//!
//! Invariant: all segments hand over after the same rounds, so a number stands for the same rows of the driver on each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, AsArray, UInt32Array};
use arrow::datatypes::Int64Type;
use columnar::{RoundEnd, ScanRound};
use expr::ColumnId;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join};
use model::{Batch, MotionId, Result, Site, SqlError, Type};
use plan::physical::{Gang, Node, NodeId, Operator};
use plan::{Checkpoint, Division, Rounds, ScanPosition, WriteRounds};
use spill::SpillFile;
use tokio::sync::oneshot;

use crate::MAX_NAMED_ROWS;
use crate::checkpoints::{Checkpoints, is_at_end};
use crate::operator::Writer;
use crate::operators::join;
use crate::rowset::coalesce::coalesce;
use crate::rowset::columns::position;
use crate::rowset::spool::{Spool, SpoolWriter};
use crate::runtime::pacing;
use crate::runtime::rounds::Report;
use crate::runtime::run::{Input, Prepared, Run};

const SLICES: usize = pacing::WRITE_PARTS as usize;

/// One attempt at a write's rounds.
pub struct Writing {
    plan: WriteRounds,
    /// The nodes that insert or delete.
    nodes: Vec<NodeId>,
    /// On the coordinator, how many rows they changed in the rounds that earlier attempts have kept.
    earlier_rows: BTreeMap<NodeId, u64>,
}

/// A round that the segments have handed over, and that is on its way to their mirrors.
pub struct HandedOver {
    agreement: MotionId,
    mirroring: BoxFuture<'static, bool>,
    positions: Vec<ScanPosition>,
    changed: BTreeMap<NodeId, u64>,
}

/// One segment's rows of a sliced definition. A position has the number of a slice where a table's has that of a file.
pub struct Slices {
    cte: plan::logical::CteId,
    columns: Vec<ColumnId>,
    /// Those whose turn has not come, which are the last ones.
    unread: Vec<Arc<Spool>>,
    listing: u64,
}

#[derive(Clone)]
struct SliceWriter {
    types: Vec<Type>,
    row_id: usize,
    /// For the last slices. The rows of the others were written by earlier attempts.
    unread: Vec<SpoolWriter>,
}

impl Writing {
    pub fn new(plan: WriteRounds, repeated: &[&Node], checkpoints: &Checkpoints) -> Writing {
        let nodes = repeated.iter().filter(|node| node.operator.properties().writes).map(|node| node.id).collect();
        Writing { plan, nodes, earlier_rows: checkpoints.kept_writes().rows }
    }
}

impl Run {
    /// Adds to a segment's report of a round that `took` so long.
    pub fn add_writes_to(
        &self,
        report: &mut Report,
        writing: &Writing,
        rounds: &Rounds,
        scan: &ScanRound,
        took: Duration,
    ) {
        let metrics = self.local.metrics();
        let rows_of = |node: &NodeId| metrics.iter().find(|it| it.node == *node).map_or(0, |it| it.rows);
        report.changed = writing.nodes.iter().map(rows_of).collect();
        let partitions = self.local.tables.as_ref().map_or(0, |tables| tables.storages_written());
        report.next_length = pacing::next_length_of_write(rounds, self.began.elapsed(), partitions);
        if let Some((read, _, left @ 1..)) = scan.progress() {
            let rounds_left = took.div_duration_f64(report.next_length) * left as f64 / read.max(1) as f64;
            report.parts = report.parts.min(rounds_left.round() as u16).max(1);
        }
    }

    /// Every site calls this. Only the coordinator has `rows`.
    pub fn end_write_round(
        &self,
        checkpoint: &Checkpoint,
        writing: &Writing,
        rows: Option<SpillFile>,
        reports: &[Report],
    ) -> Result<Option<HandedOver>> {
        let positions: Vec<_> = reports.iter().map(|report| report.position.clone()).collect();
        let is_last = is_at_end(&positions);
        // A statement of few rows names them, so that its session need not lock the table. It can do so only in one piece.
        let is_large = reports.iter().flat_map(|report| &report.changed).any(|rows| *rows > MAX_NAMED_ROWS);
        let hands_over = !is_last && (is_large || !self.local.may_name_rows || checkpoint.is_forced);
        if let Some(rows) = rows {
            memory::charge_to_process(|| self.checkpoints.add_write_round(rows, hands_over, is_last));
        }
        if !hands_over {
            return Ok(None);
        }
        let mirroring = match &self.local.tables {
            Some(tables) => tables.end_round().map(|()| tables.mirror_rounds())?,
            None => std::future::ready(true).boxed(),
        };
        let mut changed = writing.earlier_rows.clone();
        for (node, rows) in reports.iter().flat_map(|report| writing.nodes.iter().zip(&report.changed)) {
            *changed.entry(*node).or_default() += rows;
        }
        Ok(Some(HandedOver { agreement: writing.plan.mirrored, mirroring, positions, changed }))
    }

    /// Runs a round, and meanwhile keeps the one before it as soon as every mirror has that. A mirror that takes longer
    /// than the round holds nobody up: the next to be kept then covers both.
    pub async fn keep_during<T>(
        &self,
        (node, checkpoint): (&Node, &Checkpoint),
        last: Option<HandedOver>,
        round: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(HandedOver { agreement, mirroring, positions, changed }) = last else { return round.await };
        let (running, ended) = oneshot::channel::<()>();
        let keep = async {
            let is_mirrored = tokio::select! {
                biased;
                is_mirrored = mirroring => is_mirrored,
                _ = ended, if !checkpoint.is_forced => false,
            };
            if join::is_true_everywhere(&self.local, agreement, is_mirrored).await?
                && self.local.here == Site::Coordinator
            {
                memory::charge_to_process(|| self.checkpoints.keep_write_rounds(node.id, positions, changed));
            }
            Ok(())
        };
        Ok(try_join(keep, round.inspect(|_| drop(running))).await?.1)
    }

    /// The phase of the `With` that drives the rounds.
    pub async fn fill_slices(self: &Arc<Self>, node: &Node, rounds: &Rounds) -> Result<()> {
        let input = &node.inputs[0];
        let width = self.width_of(input);
        let feeders = self.feed(input, Gang::All, width);
        let (Operator::With { cte, .. }, Some(Division::Slices { row_id })) =
            (&node.operator, rounds.writes.map(|writes| writes.division))
        else {
            return Err(SqlError::internal("only a WITH definition can be sliced"));
        };
        let Site::Segment(segment) = self.local.here else { return feeders.await };
        let start = &rounds.starts[usize::from(segment.0)];
        let listing = self.digest_of_tables(input)?;
        if *start != ScanPosition::START && start.listing != listing {
            return Err(columnar::listings_differ());
        }
        let columns = input.column_ids();
        let memory = &self.local.meter(node).memory;
        let writer = SliceWriter {
            types: input.columns.iter().map(|column| column.ty).collect(),
            row_id: position(row_id, &columns)?,
            unread: (start.file as usize..SLICES).map(|_| SpoolWriter::new(columns.clone(), memory)).collect(),
        };
        let workers = Input::Rows(self.open(input, Gang::All, width)?.into_iter().map(coalesce).collect());
        try_join(feeders, self.write_all(node, workers, || Ok(Box::new(writer.clone())))).await?;
        self.filters.lock().retain(|_, filter| !filter.is_spent);
        let unread = writer.unread.into_iter().map(SpoolWriter::into_spool).collect();
        *self.slices.lock() = Some(Slices { cte: *cte, columns, unread, listing });
        Ok(())
    }

    /// Row ids are among the rows of a slice, so they must mean the same in every attempt.
    fn digest_of_tables(&self, input: &Node) -> Result<u64> {
        let (segment, tables) = self.local.segment()?;
        let mut lists = Vec::new();
        input.visit(&mut |node| {
            if let Operator::Scan(scan) = &node.operator {
                lists.push(tables.files_to_read(&scan.table, segment));
            }
        });
        Ok(columnar::digest_of(&columnar::FileList::concat(&lists.into_iter().collect::<Result<Vec<_>>>()?)))
    }

    /// Gives a round's slices to those among `nodes` that scan them, if the driver is sliced. Every segment takes the same ones.
    pub fn offer_slices(&self, round: &ScanRound, nodes: &[&Node]) {
        let Some(Slices { cte, columns, unread, listing }) = &mut *self.slices.lock() else { return };
        let count = match round.end() {
            RoundEnd::AfterOneBlock => 1,
            RoundEnd::AfterPart { parts, .. } => unread.len().div_ceil(parts.max(1).into()),
            RoundEnd::WithTheTable | RoundEnd::At(_) => unread.len(),
        };
        let spool = Arc::new(Spool::chain(columns.clone(), unread.drain(..count).collect(), &self.local.memory));
        if !unread.is_empty() {
            let next = ScanPosition { file: (SLICES - unread.len()) as u32, listing: *listing, ..ScanPosition::START };
            round.stop_at(next, count as u64, unread.len() as u64);
        }
        let scans =
            nodes.iter().filter(|node| matches!(node.operator, Operator::CteScan { cte: it, .. } if it == *cte));
        self.prepared.lock().extend(scans.map(|scan| (scan.id, Prepared::Spool(spool.clone()))));
    }
}

impl Writer for SliceWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let ids = batch.column(self.row_id).as_primitive::<Int64Type>();
        let mut hashes = Vec::new();
        if ids.null_count() > 0 {
            let columns: Vec<_> = batch.columns().iter().cloned().zip(self.types.iter().copied()).collect();
            hashes = model::distribution::hash_rows(&columns, batch.rows())?;
        }
        let mut by_slice = [const { Vec::new() }; SLICES];
        for (row, id) in ids.iter().enumerate() {
            let key = id.map_or_else(|| hashes[row], |id| id as u64 >> 32);
            by_slice[(key % SLICES as u64) as usize].push(row as u32);
        }
        for (rows, spool) in by_slice.into_iter().rev().zip(self.unread.iter_mut().rev()) {
            match rows.len() {
                0 => {}
                count if count == batch.rows() => spool.push(batch.clone())?,
                _ => spool.push(batch.take(&UInt32Array::from(rows))?)?,
            }
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}
