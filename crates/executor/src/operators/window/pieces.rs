//! A window whose largest partitions have been [cut into pieces](crate::operators::ranges), on many segments.
//!
//! Each segment sorts its pieces and sets them aside. It reports the *edges* of each, which are its first and last few
//! rows, with a summary of its *interior*, which is the rest: how many rows it has, and its aggregates. Every segment
//! gets every report. A piece is then computed on a tape that has the edges of its partition's other pieces around it,
//! by the same code as a whole partition, and the interiors that the tape [omits](Omitted) are added in.
//!
//! Invariant: no call reaches further into another piece than its edge, unless its frame takes in all of that piece.
//! [`plan::Window::edge_rows`] sees to that.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Int32Type, Int64Type};
use model::{Batch, MotionId, Result, SqlError};
use parking_lot::Mutex;
use plan::physical::{Node, Operator, PiecewiseWindow};
use spill::{SpillFile, SpillWriter, Spills};

use super::frame::Spans;
use super::function::Omitted;
use super::slider::FrameAggregate;
use super::{Pass, Tapes, Window, WindowReader, prepare};
use crate::operator::{Breaker, Collective, Reader, Setup, Writer};
use crate::operators::ranges::PieceId;
use crate::operators::sort::sorted_positions;
use crate::rowset::block::{self, BLOCK_BYTES, no_rows};
use crate::rowset::buckets::Distributor;
use crate::rowset::columns::position;
use crate::rowset::key::Order;
use crate::rowset::tape::{Recording, Tape, starts_peers};

/// A report has a row for each row of a piece's edges. It starts with these columns, which only the first row fills
/// in, except for the piece. Then comes one for each call that has a total, and then the columns of the tape.
const PIECE: usize = 0;
const INTERIOR_ROWS: usize = 1;
const PEER_GROUPS: usize = 2;
const TOTALS: usize = 3;

pub fn piecewise_window(node: &Node, setup: &Setup) -> Result<Arc<dyn Collective>> {
    let Operator::PiecewiseWindow(PiecewiseWindow { window, piece, exchange }) = &node.operator else {
        return Err(SqlError::internal("not a piecewise window"));
    };
    let by_piece = plan::Window { partition_by: vec![(*piece).into()], ..window.clone() };
    let pieces = prepare(node, &by_piece, Some(*piece), setup)?;
    Ok(Arc::new(Piecewise {
        whole: prepare(node, window, None, setup)?,
        piece_column: position(piece.id, &node.inputs[0].column_ids())?,
        edge_rows: window.edge_rows().ok_or_else(|| SqlError::internal("this window cannot be cut"))? as usize,
        exchange: *exchange,
        sorted: Mutex::default(),
        reports: OnceLock::new(),
        pieces,
    }))
}

struct Piecewise {
    /// The window over the partitions that are not cut.
    whole: Arc<Window>,
    /// The window that takes each piece for a partition. The piece is the first column of its tapes.
    pieces: Arc<Window>,
    piece_column: usize,
    edge_rows: usize,
    exchange: MotionId,
    /// This segment's pieces that are sorted, and not yet computed.
    sorted: Mutex<Vec<(SortedPiece, SpillFile)>>,
    /// Those of all segments, in the order of the pieces.
    reports: OnceLock<Batch>,
}

/// Where a piece's rows are in a file.
struct SortedPiece {
    id: PieceId,
    position: u64,
    blocks: usize,
    rows: usize,
}

impl Breaker for Piecewise {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        let whole = self.whole.buckets.distributor();
        let pieces = self.pieces.buckets.distributor();
        Ok(Box::new(PiecewiseWriter { window: self, whole, pieces }))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        Ok(Box::new(PiecewiseReader { whole: WindowReader::new(self.whole.clone()), window: self, piece: None }))
    }
}

impl Collective for Piecewise {
    fn rounds(&self) -> Vec<MotionId> {
        vec![self.exchange]
    }

    fn report(self: Arc<Self>, _: MotionId) -> Box<dyn Reader> {
        let tapes = Tapes::new(self.pieces.clone());
        Box::new(Reporter { window: self, tapes, tape: None, summary: None, file: None, sorted: Vec::new() })
    }

    fn combine(&self, _: MotionId, reports: Batch, is_whole: bool) -> Result<Batch> {
        if !is_whole {
            return Ok(reports);
        }
        // The sort is stable, so each piece's edges stay in order.
        let positions = sorted_positions(&reports, &[Order::ascending(PIECE)], &self.pieces.setup.context.rules)?;
        positions.map_or_else(|| Ok(reports.clone()), |positions| reports.take(&positions))
    }

    fn learn(&self, _: MotionId, outcome: Option<Batch>) -> Result<()> {
        assert!(self.reports.set(outcome.unwrap_or_else(no_rows)).is_ok(), "the reports come once");
        Ok(())
    }
}

struct PiecewiseWriter {
    window: Arc<Piecewise>,
    whole: Distributor,
    pieces: Distributor,
}

impl Writer for PiecewiseWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        if batch.rows() == 0 {
            return Ok(());
        }
        let pieces = batch.column(self.window.piece_column).as_primitive::<Int32Type>().values();
        let is_cut = BooleanBuffer::collect_bool(batch.rows(), |row| PieceId(pieces[row]) != PieceId::UNCUT);
        let sides = [(!&is_cut, &self.window.whole, &mut self.whole), (is_cut, &self.window.pieces, &mut self.pieces)];
        for (is_chosen, window, distributor) in sides {
            if is_chosen.count_set_bits() > 0 {
                let rows = batch.filter(&BooleanArray::from(is_chosen))?;
                window.to_sort.apply_in_pieces(rows, |rows| distributor.push(&rows))?;
            }
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.whole.finish()?;
        self.pieces.finish()
    }
}

/// One worker that sorts pieces, writes them to its file, and reports them.
struct Reporter {
    window: Arc<Piecewise>,
    tapes: Tapes,
    /// The tape in hand, and the next of its rows to write.
    tape: Option<(Tape, usize)>,
    summary: Option<Summary>,
    file: Option<SpillWriter>,
    sorted: Vec<SortedPiece>,
}

/// What is known so far of the piece that is being written.
struct Summary {
    piece: SortedPiece,
    rows: Range<usize>,
    interior: Range<usize>,
    peer_groups: usize,
    edges: Vec<Batch>,
    /// For each call that has a total: its aggregate, and its value over the interior so far.
    totals: Vec<(Box<dyn FrameAggregate>, Option<ArrayRef>)>,
}

impl Summary {
    fn start(window: &Piecewise, tape: &Tape, first: usize, position: u64) -> Result<Self> {
        let (_, rows, _) = tape.partitions_in(first..first + 1).next().expect("the row is on the tape");
        let id = PieceId(tape.gather(0, &[first])?.as_primitive::<Int32Type>().value(0));
        let interior_start = rows.end.min(rows.start + window.edge_rows);
        let totals = window.pieces.calls.iter().filter_map(|call| call.start_total());
        Ok(Self {
            piece: SortedPiece { id, position, blocks: 0, rows: rows.len() },
            interior: interior_start..interior_start.max(rows.end.saturating_sub(window.edge_rows)),
            rows,
            peer_groups: 0,
            edges: Vec::new(),
            totals: totals.map(|aggregate| Ok((aggregate?, None))).collect::<Result<_>>()?,
        })
    }

    /// Takes the piece's next rows, which begin at `start` on the tape.
    fn add(&mut self, tape: &Tape, rows: &Batch, start: usize) -> Result<()> {
        let end = start + rows.rows();
        self.peer_groups += starts_peers(rows).count_set_bits();
        for edge in [start..end.min(self.interior.start), start.max(self.interior.end)..end] {
            if !edge.is_empty() {
                self.edges.push(block::owned(&rows.slice(edge.start - start, edge.len()))?);
            }
        }
        let so_far = [Spans { starts: vec![self.interior.start], ends: vec![end.min(self.interior.end)] }];
        for (aggregate, total) in &mut self.totals {
            *total = Some(aggregate.compute(tape, &so_far)?);
        }
        Ok(())
    }

    fn report(&self) -> Result<Batch> {
        let edges = Batch::concat(&self.edges)?;
        let rows = edges.rows();
        let first_only: UInt32Array = (0..rows).map(|row| (row == 0).then_some(0)).collect();
        let count = |count: usize| Arc::new(Int64Array::from(vec![count as i64])) as ArrayRef;
        let totals = self.totals.iter().map(|(_, total)| total.clone().expect("a piece has a row"));
        let mut columns: Vec<ArrayRef> = vec![Arc::new(Int32Array::from_value(self.piece.id.0, rows))];
        for value in [count(self.interior.len()), count(self.peer_groups)].into_iter().chain(totals) {
            columns.push(model::copying::take(&value, &first_only)?);
        }
        columns.extend(edges.into_columns());
        Ok(Batch::new(columns, rows))
    }
}

impl Reader for Reporter {
    fn next(&mut self) -> Result<Option<Batch>> {
        let Some((tape, next)) = &mut self.tape else {
            let Some(tape) = self.tapes.next()? else {
                if let Some(file) = self.file.take().map(SpillWriter::finish) {
                    self.window.sorted.lock().extend(self.sorted.drain(..).map(|piece| (piece, file.clone())));
                }
                return Ok(None);
            };
            self.tape = tape.map(|tape| (tape, 0));
            return Ok(Some(no_rows()));
        };
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.window.pieces.setup.memory.spill()?),
        };
        let mut summary = match self.summary.take() {
            Some(summary) => summary,
            None => Summary::start(&self.window, tape, *next, file.position())?,
        };
        let block = tape.block_of(*next);
        let block_rows = tape.block_rows(block);
        let rows = tape.block(block)?.slice(*next - block_rows.start, block_rows.end.min(summary.rows.end) - *next);
        summary.add(tape, &rows, *next)?;
        for part in block::pieces(&rows, 2 * BLOCK_BYTES) {
            file.write(&part)?;
            summary.piece.blocks += 1;
        }
        *next += rows.rows();
        if *next < summary.rows.end {
            self.summary = Some(summary);
            return Ok(Some(no_rows()));
        }
        self.tape.take_if(|(tape, next)| *next == tape.rows());
        let report = summary.report()?;
        self.sorted.push(summary.piece);
        Ok(Some(report))
    }
}

/// Computes pieces while there are any, and then whole partitions.
struct PiecewiseReader {
    window: Arc<Piecewise>,
    piece: Option<Piece>,
    whole: WindowReader,
}

enum Piece {
    /// Its tape is being made.
    Loading {
        blocks: Box<dyn Iterator<Item = Result<Batch>> + Send>,
        tape: Recording,
        own: Range<usize>,
        omitted: Omitted,
    },
    Computing(Pass),
}

impl Piecewise {
    fn load(&self, piece: &SortedPiece, file: &SpillFile) -> Result<Piece> {
        let reports = self.reports.get().expect("pieces are computed only after the reports have come");
        let ids = reports.column(PIECE).as_primitive::<Int32Type>().values();
        let partition = piece.id.partition();
        let rows_before = |is_before: &dyn Fn(PieceId) -> bool| ids.partition_point(|&id| is_before(PieceId(id)));
        let slice = |rows: Range<usize>| reports.slice(rows.start, rows.len());
        let before = slice(rows_before(&|id| id.partition() < partition)..rows_before(&|id| id < piece.id));
        let after = slice(rows_before(&|id| id <= piece.id)..rows_before(&|id| id.partition() <= partition));

        let sum = |reports: &Batch, column: usize| {
            reports.column(column).as_primitive::<Int64Type>().iter().flatten().sum::<i64>() as usize
        };
        let mut next_column = TOTALS;
        let mut totals = Vec::new();
        for call in &self.pieces.calls {
            totals.push(call.omitted_total(before.column(next_column), after.column(next_column))?);
            next_column += usize::from(call.has_total());
        }
        let omitted = Omitted {
            rows_before: sum(&before, INTERIOR_ROWS),
            rows_after: sum(&after, INTERIOR_ROWS),
            peer_groups_before: sum(&before, PEER_GROUPS),
            totals,
        };
        let edges = |reports: &Batch| {
            let edges = Batch::new(reports.columns()[next_column..].to_vec(), reports.rows());
            block::pieces(&edges, 2 * BLOCK_BYTES).into_iter().map(Ok)
        };
        let blocks = edges(&before).chain(file.reader_at(piece.position).take(piece.blocks)).chain(edges(&after));
        Ok(Piece::Loading {
            blocks: Box::new(blocks),
            tape: Recording::of_one_partition(&self.pieces.setup.memory),
            own: before.rows()..before.rows() + piece.rows,
            omitted,
        })
    }
}

impl Reader for PiecewiseReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        let window = &*self.window.pieces;
        self.piece = match self.piece.take() {
            None => {
                let Some((piece, file)) = self.window.sorted.lock().pop() else { return self.whole.next() };
                Some(self.window.load(&piece, &file)?)
            }
            Some(Piece::Loading { mut blocks, mut tape, own, omitted }) => match blocks.next() {
                Some(block) => {
                    tape.append(block?, &window.setup.memory)?;
                    Some(Piece::Loading { blocks, tape, own, omitted })
                }
                None => Some(Piece::Computing(Pass::new(tape.finish(window.cursors())?, own, omitted, window)?)),
            },
            Some(Piece::Computing(mut pass)) => {
                let rows = pass.next(window)?;
                self.piece = (!pass.is_over()).then_some(Piece::Computing(pass));
                return Ok(Some(rows));
            }
        };
        Ok(Some(no_rows()))
    }
}
