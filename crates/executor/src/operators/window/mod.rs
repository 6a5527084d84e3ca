//! Window functions.
//!
//! Writers scatter rows into [`Buckets`] by their partition. Each reader takes a bucket, sorts it, and cuts it
//! into [tapes](crate::rowset::tape) of whole partitions. Along a tape it goes a stretch of rows at a time: it
//! finds their [frames](frame), and then each [function] makes its column. Every step spills, so a thousand
//! partitions in one batch and one partition on disk go through the same code.

mod frame;
mod function;
mod slider;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use expr::Column;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, SqlError};
use plan::physical::{Node, Operator};

use self::frame::{PeerTracker, Stretch};
use self::function::{Call, Evaluation};
use crate::operator::{Breaker, InParts, Reader, Setup, Writer};
use crate::operators::sort::external::{LEAST_MERGE_BYTES, Sorted, Sorter};
use crate::rowset::block::no_rows;
use crate::rowset::buckets::{BucketRows, Buckets, Distributor};
use crate::rowset::key::Order;
use crate::rowset::projection::Projection;
use crate::rowset::tape::{LEAST_TAPE_BYTES, Partitioning, Splitter, Tape};

pub fn window(node: &Node, setup: &Setup) -> Result<Arc<dyn Breaker>> {
    Ok(prepare(node, setup)?)
}

/// Makes one worker's window operator for input that arrives in parts of whole partitions. It sorts each part alone.
pub fn in_parts(node: &Node, setup: &Setup) -> Result<Box<dyn InParts>> {
    let window = prepare(node, setup)?;
    Ok(Box::new(WindowParts { sorter: window.sorter(), reader: WindowReader { window, bucket: None, pass: None } }))
}

fn prepare(node: &Node, setup: &Setup) -> Result<Arc<Window>> {
    let Operator::Window(spec) = &node.operator else { return Err(SqlError::internal("not a window")) };
    let carried = carried_columns(node, spec);
    let mut to_sort = Projection::of_columns(&carried, node.inputs[0].column_ids(), &setup.context)?;
    let partition = spec.partition_by.iter().map(|key| to_sort.add(key)).collect::<Result<Vec<_>>>()?;
    let mut sorted_columns = to_sort.types().count();
    let peers = Order::of_keys(&spec.order_by, &mut to_sort)?;
    let mut partitioning = Partitioning { partition: partition.iter().copied().map(Order::ascending).collect(), peers };

    let mut to_tape = Projection::new(carried.iter().map(|column| column.id).collect(), &setup.context);
    let mut calls = Vec::new();
    let mut outputs = Vec::new();
    for column in &node.columns {
        outputs.push(match spec.calls.iter().find(|(result, _)| result.id == column.id) {
            Some((_, call)) => {
                calls.push(Call::new(call, column.ty.layout(), &spec.order_by, &mut to_tape)?);
                Output::Call(calls.len() - 1)
            }
            None => Output::Tape(to_tape.add(&(*column).into())?),
        });
    }
    let order = partitioning.order();
    if calls.iter().any(Call::needs_peers) {
        sorted_columns = to_sort.types().count();
    } else {
        partitioning.peers.clear();
    }
    Ok(Arc::new(Window {
        order,
        to_sort,
        sorted_columns,
        carried: (0..carried.len()).collect(),
        to_tape,
        partitioning: Arc::new(partitioning),
        calls,
        outputs,
        buckets: Buckets::new(partition, 0, &setup.memory),
        setup: setup.clone(),
    }))
}

/// Returns the least memory, in bytes, with which a window operator can finish by spilling.
pub fn minimum_memory(_node: &Node) -> usize {
    LEAST_MERGE_BYTES + 4 * LEAST_TAPE_BYTES
}

/// The input's columns that are output, or that the window's calls use.
fn carried_columns(node: &Node, spec: &plan::Window) -> Vec<Column> {
    let mut needed: BTreeSet<_> = node.column_ids().into_iter().collect();
    let mut spec = plan::Window { partition_by: Vec::new(), ..spec.clone() };
    if !spec.calls.iter().any(|(_, call)| call.frame.has_value_bound()) {
        spec.order_by.clear();
    }
    spec.exprs_mut().iter().for_each(|expr| needed.extend(expr.columns()));
    node.inputs[0].columns.iter().filter(|column| needed.remove(&column.id)).copied().collect()
}

struct Window {
    /// Makes the `carried` columns, and the keys.
    to_sort: Projection,
    /// How many of the first of those columns are still needed after the sort.
    sorted_columns: usize,
    carried: Vec<usize>,
    /// Arguments are computed after the sort, so that they are not moved by it.
    to_tape: Projection,
    order: Vec<Order>,
    /// It has no keys for peers unless some call asks for them.
    partitioning: Arc<Partitioning>,
    calls: Vec<Call>,
    outputs: Vec<Output>,
    buckets: Arc<Buckets>,
    setup: Setup,
}

enum Output {
    Tape(usize),
    Call(usize),
}

impl Window {
    fn sorter(&self) -> Sorter {
        Sorter::new(self.order.clone(), None, &self.setup, self.setup.workers.max(2))
    }

    fn split(&self, sorter: Sorter) -> Result<Bucket> {
        let cursors = self.calls.iter().map(Call::cursors).sum();
        let splitter = Splitter::new(self.partitioning.clone(), cursors, &self.setup.memory);
        let sorted = sorter.finish_grouped(self.partitioning.partition.len(), self.sorted_columns)?;
        Ok(Bucket::Splitting(Box::new(sorted), splitter))
    }
}

impl Breaker for Window {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(WindowWriter { distributor: self.buckets.distributor(), window: self }))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        Ok(Box::new(WindowReader { window: self, bucket: None, pass: None }))
    }
}

struct WindowWriter {
    window: Arc<Window>,
    distributor: Distributor,
}

impl Writer for WindowWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.window.to_sort.apply_in_pieces(batch, |rows| self.distributor.push(&rows))
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.distributor.finish()
    }
}

struct WindowReader {
    window: Arc<Window>,
    bucket: Option<Bucket>,
    pass: Option<Pass>,
}

enum Bucket {
    Sorting(BucketRows, Sorter),
    Splitting(Box<Sorted>, Splitter),
}

impl WindowReader {
    /// Does a batch's worth of work on a bucket. Returns what is left of it, and perhaps a tape.
    fn advance(&self, bucket: Bucket) -> Result<(Option<Bucket>, Option<Tape>)> {
        let Window { to_tape, carried, .. } = &*self.window;
        match bucket {
            Bucket::Sorting(mut rows, mut sorter) => match rows.next().transpose()? {
                Some(batch) => sorter.push(&batch).map(|()| (Some(Bucket::Sorting(rows, sorter)), None)),
                None => Ok((Some(self.window.split(sorter)?), None)),
            },
            Bucket::Splitting(mut sorted, mut splitter) => {
                let tape = match sorted.next()? {
                    None => return Ok((None, splitter.finish()?)),
                    Some(rows) if rows.rows() == 0 => None,
                    Some(rows) => splitter.push(&rows, to_tape.apply(&rows.project(carried))?)?,
                };
                Ok((Some(Bucket::Splitting(sorted, splitter)), tape))
            }
        }
    }
}

impl Reader for WindowReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        let window = &*self.window;
        if self.pass.is_none() {
            let Some(bucket) = self.bucket.take() else {
                self.bucket = window.buckets.claim()?.map(|rows| Bucket::Sorting(rows, window.sorter()));
                return Ok(self.bucket.is_some().then(no_rows));
            };
            let (bucket, tape) = self.advance(bucket)?;
            (self.bucket, self.pass) = (bucket, tape.map(|tape| Pass::new(tape, window)).transpose()?);
        }
        let Some(pass) = &mut self.pass else { return Ok(Some(no_rows())) };
        let rows = pass.next(window)?;
        self.pass.take_if(|pass| pass.position == pass.tape.rows());
        Ok(Some(rows))
    }
}

struct WindowParts {
    sorter: Sorter,
    reader: WindowReader,
}

impl InParts for WindowParts {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.reader.window.to_sort.apply_in_pieces(batch, |rows| self.sorter.push(&rows))
    }

    fn end_part(&mut self) -> Result<()> {
        debug_assert!(self.reader.bucket.is_none(), "the previous part's rows must all have been read");
        let window = &self.reader.window;
        self.reader.bucket = Some(window.split(std::mem::replace(&mut self.sorter, window.sorter()))?);
        Ok(())
    }
}

impl Reader for WindowParts {
    fn next(&mut self) -> Result<Option<Batch>> {
        self.reader.next()
    }
}

/// The computing of one tape, from its first row to its last.
struct Pass {
    tape: Tape,
    position: usize,
    /// How many rows' results are sure to fit in a batch.
    stride: usize,
    peers: Option<PeerTracker>,
    evaluations: Vec<Evaluation>,
}

impl Pass {
    fn new(tape: Tape, Window { calls, setup, .. }: &Window) -> Result<Self> {
        let widest_row: usize = calls.iter().map(|call| call.widest_result(&tape)).sum();
        Ok(Self {
            tape,
            position: 0,
            stride: (BATCH_BYTES / widest_row.max(1)).clamp(1, BATCH_ROWS),
            peers: calls.iter().any(Call::needs_peers).then(PeerTracker::default),
            evaluations: calls.iter().map(|call| call.start(&setup.memory)).collect::<Result<_>>()?,
        })
    }

    fn next(&mut self, window: &Window) -> Result<Batch> {
        let mut stretch = Stretch::new(&self.tape, self.position, self.stride)?;
        if let Some(peers) = &mut self.peers {
            peers.fill(&mut stretch)?;
        }
        self.position = stretch.positions.end;
        let columns = window.outputs.iter().map(|output| match *output {
            Output::Tape(column) => Ok(stretch.rows.column(column).clone()),
            Output::Call(call) => self.evaluations[call].compute(&stretch),
        });
        Ok(Batch::new(columns.collect::<Result<_>>()?, stretch.positions.len()))
    }
}
