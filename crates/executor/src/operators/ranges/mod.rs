//! Cuts the largest partitions of a window or a grouping into *pieces*, which are ranges of their sort keys.
//!
//! Each segment holds its rows where they are, and [samples](sample) their keys. One segment sorts all the samples and
//! chooses [`splitters`], which every segment then gets. So the cuts follow the rows that really came, whatever the
//! statistics said. [`partition`] sends each piece to a segment of its own, for a window. [`coarsen`] keeps only the
//! pieces that hold a percentile.

pub mod coarsen;
mod directory;
pub mod partition;
mod sample;
mod splitters;

use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use expr::{Column, ColumnId, Expr};
use memory::Reservation;
use model::{Batch, Result, SqlError};
use parking_lot::Mutex;
use plan::physical::{Node, Ranges};

use self::sample::Sample;
pub use self::splitters::PieceId;
use self::splitters::{KeyColumns, Limits, Splitters};
use crate::operator::{Reader, Setup, Writer};
use crate::rowset::columns::position;
use crate::rowset::key::Order;
use crate::rowset::projection::Projection;
use crate::rowset::spool::{Spool, SpoolWriter};

/// Several pieces for each segment even out their differences, keep its workers busy, and are sorted in cache.
const PIECES_PER_SEGMENT: usize = 32;
const MAX_PIECES: usize = 2048;
const SAMPLE_ROWS_PER_PIECE: usize = 12;

/// The least memory with which these operators can finish: the samples, and a batch with its keys.
pub const MINIMUM_BYTES: usize = 1 << 20;

/// One segment's rows, and in time the splitters.
struct HeldRows {
    input: Vec<ColumnId>,
    to_keys: Projection,
    /// Makes the keys in the same places, and then the columns that are passed on.
    to_keys_and_outputs: Projection,
    /// Where each of the node's columns comes from.
    outputs: Vec<Output>,
    keys: KeyColumns,
    limits: Limits,
    setup: Setup,
    sample: Mutex<(Sample, Reservation)>,
    /// One for each writer that has finished.
    spools: Mutex<Vec<Arc<Spool>>>,
    splitters: OnceLock<Splitters>,
}

enum Output {
    Passed(usize),
    /// One of the operator's own columns.
    Added(usize),
}

impl HeldRows {
    /// The operator adds the columns `added`. Each segment will later be sent `shared_rows` rows of every piece.
    fn new(node: &Node, ranges: &Ranges, added: &[Column], shared_rows: usize, setup: &Setup) -> Result<Arc<Self>> {
        let input = node.inputs[0].column_ids();
        let projection = || {
            let mut projection = Projection::new(input.clone(), &setup.context);
            let partition = ranges.partition_by.iter().map(|key| projection.add(key).map(Order::ascending));
            let mut order = partition.collect::<Result<Vec<_>>>()?;
            order.extend(Order::of_keys(&ranges.order_by, &mut projection)?);
            Ok::<_, SqlError>((projection, order))
        };
        let (to_keys, order) = projection()?;
        let (mut to_keys_and_outputs, _) = projection()?;
        let added: Vec<_> = added.iter().map(|column| column.id).collect();
        let output = |column: &Column| match position(column.id, &added) {
            Ok(position) => Ok(Output::Added(position)),
            Err(_) => to_keys_and_outputs.add(&(*column).into()).map(Output::Passed),
        };
        let outputs = node.columns.iter().map(output).collect::<Result<_>>()?;
        let max_pieces = MAX_PIECES.min(PIECES_PER_SEGMENT * setup.sites);
        let sample = Sample::new((SAMPLE_ROWS_PER_PIECE * max_pieces).div_ceil(setup.sites));
        let min_piece_rows = ranges.min_piece_rows as usize;
        Ok(Arc::new(Self {
            input,
            to_keys,
            to_keys_and_outputs,
            outputs,
            keys: KeyColumns { partition_types: ranges.partition_by.iter().map(Expr::ty).collect(), order },
            limits: Limits { segments: setup.sites, min_piece_rows, max_pieces, shared_rows },
            setup: setup.clone(),
            sample: Mutex::new((sample, setup.memory.reservation())),
            spools: Mutex::default(),
            splitters: OnceLock::new(),
        }))
    }

    fn writer(self: &Arc<Self>) -> Box<dyn Writer> {
        Box::new(HoldingWriter { spool: SpoolWriter::new(self.input.clone(), &self.setup.memory), held: self.clone() })
    }

    /// The first worker to ask reports the sample.
    fn report_sample(self: &Arc<Self>) -> Box<dyn Reader> {
        let held = self.clone();
        Box::new(move || held.sample.lock().0.take())
    }

    fn combine_samples(&self, samples: Batch, is_whole: bool) -> Result<Batch> {
        let rules = &self.setup.context.rules;
        if is_whole { splitters::choose(&samples, &self.keys, &self.limits, rules) } else { Ok(samples) }
    }

    fn learn_splitters(&self, chosen: Option<Batch>) -> Result<()> {
        let splitters = chosen.map(|chosen| Splitters::new(&chosen, &self.keys)).transpose()?;
        assert!(self.splitters.set(splitters.unwrap_or_default()).is_ok(), "splitters are chosen once");
        Ok(())
    }

    fn splitters(&self) -> &Splitters {
        self.splitters.get().expect("rows are read only after the splitters have come")
    }

    /// The node's columns, given a batch of [`Self::read`] and the operator's own columns for it.
    fn output(&self, rows: &Batch, added: &[ArrayRef]) -> Batch {
        let column = |output: &Output| match *output {
            Output::Passed(position) => rows.column(position).clone(),
            Output::Added(position) => added[position].clone(),
        };
        Batch::new(self.outputs.iter().map(column).collect(), rows.rows())
    }

    /// Reads the spools that `claim` gives it, one after another. Each batch has the keys, and then the outputs.
    fn read(self: Arc<Self>, mut claim: impl FnMut(&Self) -> Option<Arc<Spool>> + Send) -> impl Reader {
        let mut batches: Box<dyn Iterator<Item = Result<Batch>> + Send> = Box::new(std::iter::empty());
        let mut pending = Vec::new();
        move || loop {
            if let Some(rows) = self.to_keys_and_outputs.apply_to_next(&mut pending)? {
                return Ok(Some(rows));
            }
            match batches.next() {
                Some(batch) => pending.push(batch?),
                None => {
                    let Some(spool) = claim(&self) else { return Ok(None) };
                    batches = spool.batches();
                }
            }
        }
    }

    /// Reads a share of the rows for the last time.
    fn drain(self: Arc<Self>) -> impl Reader {
        self.read(|held| held.spools.lock().pop())
    }
}

struct HoldingWriter {
    held: Arc<HeldRows>,
    spool: SpoolWriter,
}

impl Writer for HoldingWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        {
            let (sample, reservation) = &mut *self.held.sample.lock();
            let picked = sample.pick(&batch);
            if !picked.is_empty() {
                self.held.to_keys.apply_in_pieces(batch.take(&picked)?, |keys| sample.add(&keys))?;
                sample.thin()?;
                reservation.require(sample.bytes())?;
            }
        }
        if batch.rows() == 0 { Ok(()) } else { self.spool.push(batch) }
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.held.spools.lock().push(self.spool.into_spool());
        Ok(())
    }
}
