//! Window functions.
//!
//! Writers scatter rows into [`Buckets`] by their partition. Each reader takes a bucket, sorts it, and cuts it
//! into [tapes](crate::rowset::tape) of whole partitions. Along a tape it goes a stretch of rows at a time: it
//! finds their [frames](frame), and then each [function] makes its column. Every step spills, so a thousand
//! partitions in one batch and one partition on disk go through the same code. So do the [`pieces`] of a partition
//! that many segments share.

mod concatenation;
mod frame;
mod function;
mod pieces;
mod slider;
#[cfg(test)]
mod tests;
mod values;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};

use expr::Column;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, Rule, SqlError};
use parking_lot::Mutex;
use plan::physical::{Node, Operator};

use self::frame::{PeerTracker, Stretch};
use self::function::{Call, Evaluation, Omitted};
pub use self::pieces::piecewise_window;
use crate::operator::{Breaker, Footprint, InParts, Reader, Setup, Writer};
use crate::operators::sort::SharedSort;
use crate::operators::sort::external::{MIN_MERGE_BYTES, Sorted, Sorter};
use crate::rowset::block::no_rows;
use crate::rowset::bucket_queue::{BucketQueue, Claim};
use crate::rowset::buckets::{BucketRows, Buckets, Distributor};
use crate::rowset::columns::ids;
use crate::rowset::key::Order;
use crate::rowset::oversize;
use crate::rowset::placement::PARTITIONS;
use crate::rowset::projection::Projection;
use crate::rowset::tape::{MIN_TAPE_BYTES, Partitioning, Splitter, Tape};

/// A part that may have more rows than this is divided into buckets, since one sort of it would spill.
const MAX_UNDIVIDED_ROWS: u64 = 256 << 10;
/// In its place under `ledgerline.force_spill`, so that tests of few rows divide them too.
const FORCED_UNDIVIDED_ROWS: u64 = 32 << 10;
/// The buckets are so many times smaller than that.
const BUCKETS_PER_UNDIVIDED: u64 = 16;

pub fn window(node: &Node, setup: &Setup) -> Result<Arc<dyn Breaker>> {
    Ok(prepare(node, spec_of(node)?, None, setup)?)
}

/// Makes one worker's window operator for input that arrives in parts of whole partitions. It sorts each part alone.
pub fn in_parts(node: &Node, setup: &Setup) -> Result<Box<dyn InParts>> {
    let window = prepare(node, spec_of(node)?, None, setup)?;
    Ok(Box::new(WindowParts { sorter: window.sorter(), divided: None, reader: WindowReader::new(window) }))
}

/// A window whose input goes straight into `buckets`, which divide it by some of the partition keys.
pub fn of_buckets(node: &Node, setup: &Setup, buckets: Arc<Buckets>) -> Result<Arc<dyn Breaker>> {
    let window = Arc::into_inner(prepare(node, spec_of(node)?, None, setup)?).expect("it has just been made");
    Ok(Arc::new(Window { buckets, stores_input: true, ..window }))
}

fn spec_of(node: &Node) -> Result<&plan::Window> {
    let Operator::Window(spec) = &node.operator else { return Err(SqlError::internal("not a window")) };
    Ok(spec)
}

/// `first_on_tape` is a column of the input that the tapes are to start with.
fn prepare(node: &Node, spec: &plan::Window, first_on_tape: Option<Column>, setup: &Setup) -> Result<Arc<Window>> {
    let mut carried = carried_columns(node, spec);
    carried.extend(first_on_tape);
    let mut to_sort = Projection::of_columns(&carried, node.inputs[0].column_ids(), &setup.context)?;
    let partition = spec.partition_by.iter().map(|key| to_sort.add(key)).collect::<Result<Vec<_>>>()?;
    let mut sorted_columns = to_sort.types().count();
    let peers = Order::of_keys(&spec.order_by, &mut to_sort)?;
    let mut partitioning = Partitioning { partition: partition.iter().copied().map(Order::ascending).collect(), peers };

    let mut to_tape = Projection::of_columns(first_on_tape.as_slice(), ids(&carried), &setup.context)?;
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
    let mut order = partitioning.order();
    if calls.iter().any(Call::needs_peers) {
        sorted_columns = to_sort.types().count();
    } else {
        partitioning.peers.clear();
    }
    order.extend(Order::of_keys(&spec.tie_breakers, &mut to_sort)?);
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
        stores_input: false,
        hot_buckets: Mutex::default(),
        setup: setup.clone(),
    }))
}

/// Returns the least memory, in bytes, with which a window operator can finish by spilling.
pub fn minimum_memory(_node: &Node) -> usize {
    MIN_MERGE_BYTES + 4 * MIN_TAPE_BYTES
}

/// The input's columns that are output, or that the window's calls use.
fn carried_columns(node: &Node, spec: &plan::Window) -> Vec<Column> {
    let mut needed: BTreeSet<_> = node.column_ids().into_iter().collect();
    let mut spec = plan::Window { partition_by: Vec::new(), tie_breakers: Vec::new(), ..spec.clone() };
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
    /// Whether the buckets have the input as it came, and not what `to_sort` makes of it.
    stores_input: bool,
    /// The sorts that any reader may help with.
    hot_buckets: Mutex<Vec<Weak<SharedSort>>>,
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

    /// Adds a bucket's rows to a sorter.
    fn push_stored(&self, sorter: &mut Sorter, batch: Batch) -> Result<()> {
        if self.stores_input {
            self.to_sort.apply_in_pieces(batch, |rows| sorter.push(&rows))
        } else {
            sorter.push(&batch)
        }
    }

    /// Makes the caller, which has nothing else to do, a worker of a hot bucket's sort, if one has use for it.
    fn help(&self) -> Option<Bucket> {
        let sort = self.hot_buckets.lock().iter().filter_map(Weak::upgrade).find(|sort| sort.join())?;
        Some(Bucket::Sharing(sort, self.sorter()))
    }

    fn share(&self, rows: BucketRows) -> Bucket {
        let sort = Arc::new(SharedSort::new(rows));
        let mut hot_buckets = self.hot_buckets.lock();
        hot_buckets.retain(|sort| sort.strong_count() > 0);
        hot_buckets.push(Arc::downgrade(&sort));
        Bucket::Sharing(sort, self.sorter())
    }

    fn cursors(&self) -> usize {
        self.calls.iter().map(Call::cursors).sum()
    }

    fn split(&self, sorter: Sorter) -> Result<Bucket> {
        let splitter = Splitter::new(self.partitioning.clone(), self.cursors(), &self.setup.memory);
        let sorted = sorter.finish_grouped(self.partitioning.partition.len(), self.sorted_columns)?;
        Ok(Bucket::Splitting(Box::new(sorted), splitter))
    }
}

impl Breaker for Window {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        if self.stores_input {
            return Ok(Box::new(self.buckets.distributor()));
        }
        Ok(Box::new(WindowWriter { distributor: self.buckets.distributor(), window: self }))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        Ok(Box::new(WindowReader::new(self)))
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

/// One worker's tapes, from the buckets that it takes.
struct Tapes {
    window: Arc<Window>,
    buckets: BucketQueue,
    bucket: Option<Bucket>,
    /// Sorted rows whose calls' arguments were too large to compute at once, with the next at the back.
    pending: Vec<Batch>,
}

enum Bucket {
    Sorting(BucketRows, Sorter),
    Sharing(Arc<SharedSort>, Sorter),
    Splitting(Box<Sorted>, Splitter),
}

impl Tapes {
    fn new(window: Arc<Window>) -> Self {
        let buckets = BucketQueue::new(Some(window.buckets.clone()), &window.setup);
        Self { window, buckets, bucket: None, pending: Vec::new() }
    }

    /// Does a batch's worth of work, which may complete a tape. Returns `None` when there is none left to do.
    fn next(&mut self) -> Result<Option<Option<Tape>>> {
        let window = &*self.window;
        let mut tape = None;
        self.bucket = match self.bucket.take() {
            None => match self.buckets.claim(Footprint::Rows)? {
                Claim::Hot(rows) if window.setup.context.rules.try_fire(Rule::SharedPartitionSort) => {
                    Some(window.share(rows))
                }
                Claim::Bucket(rows) | Claim::Hot(rows) => Some(Bucket::Sorting(rows, window.sorter())),
                Claim::Working => None,
                Claim::Finished if let Some(helping) = window.help() => Some(helping),
                Claim::Finished => return Ok(None),
            },
            Some(Bucket::Sharing(sort, mut sorter)) => {
                if sort.sort_run(&mut sorter, |sorter, batch| window.push_stored(sorter, batch))? {
                    Some(Bucket::Sharing(sort, sorter))
                } else {
                    sort.leave(sorter)?.map(|sorter| window.split(sorter)).transpose()?
                }
            }
            Some(Bucket::Sorting(mut rows, mut sorter)) => match rows.next().transpose()? {
                Some(batch) => window.push_stored(&mut sorter, batch).map(|()| Some(Bucket::Sorting(rows, sorter)))?,
                None => Some(window.split(sorter)?),
            },
            Some(Bucket::Splitting(mut sorted, mut splitter)) => {
                if self.pending.is_empty() {
                    let Some(rows) = sorted.next()? else { return splitter.finish().map(Some) };
                    self.pending.push(rows);
                }
                let to_tape =
                    |rows: &Batch| Ok((rows.clone(), window.to_tape.apply_if_small(&rows.project(&window.carried))?));
                if let Some((rows, kept)) = oversize::apply_to_next(&mut self.pending, to_tape)? {
                    tape = splitter.push(&rows, kept)?;
                }
                Some(Bucket::Splitting(sorted, splitter))
            }
        };
        Ok(Some(tape))
    }
}

struct WindowReader {
    tapes: Tapes,
    pass: Option<Pass>,
}

impl WindowReader {
    fn new(window: Arc<Window>) -> Self {
        Self { tapes: Tapes::new(window), pass: None }
    }
}

impl Reader for WindowReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        if self.pass.is_none() {
            let Some(tape) = self.tapes.next()? else { return Ok(None) };
            self.pass = tape.map(|tape| Pass::over_all(tape, &self.tapes.window)).transpose()?;
        }
        let Some(pass) = &mut self.pass else { return Ok(Some(no_rows())) };
        let rows = pass.next(&self.tapes.window)?;
        self.pass.take_if(|pass| pass.is_over());
        Ok(Some(rows))
    }
}

struct WindowParts {
    sorter: Sorter,
    /// Takes the sorter's place for a long part.
    divided: Option<(Arc<Buckets>, Distributor)>,
    reader: WindowReader,
}

impl InParts for WindowParts {
    fn expect(&mut self, most_rows: u64) {
        let Window { buckets, setup, .. } = &*self.reader.tapes.window;
        let max_rows = if setup.memory.is_stingy() { FORCED_UNDIVIDED_ROWS } else { MAX_UNDIVIDED_ROWS };
        let count = (most_rows / (max_rows / BUCKETS_PER_UNDIVIDED)).min(PARTITIONS as u64);
        let buckets = (most_rows > max_rows).then(|| buckets.next_level(count as usize));
        self.divided = buckets.map(|buckets| (buckets.clone(), buckets.distributor()));
    }

    fn push(&mut self, batch: Batch) -> Result<()> {
        self.reader.tapes.window.to_sort.apply_in_pieces(batch, |rows| match &mut self.divided {
            Some((_, distributor)) => distributor.push(&rows),
            None => self.sorter.push(&rows),
        })
    }

    fn end_part(&mut self) -> Result<()> {
        debug_assert!(self.reader.tapes.bucket.is_none(), "the previous part's rows must all have been read");
        if let Some((buckets, distributor)) = self.divided.take() {
            self.reader.tapes.buckets.push(buckets);
            return distributor.finish();
        }
        let window = &self.reader.tapes.window;
        self.reader.tapes.bucket = Some(window.split(std::mem::replace(&mut self.sorter, window.sorter()))?);
        Ok(())
    }

    fn footprint(&self) -> Footprint {
        Footprint::Rows
    }
}

impl Reader for WindowParts {
    fn next(&mut self) -> Result<Option<Batch>> {
        self.reader.next()
    }
}

/// The computing of some consecutive rows of one tape.
struct Pass {
    tape: Tape,
    /// The rows that are still to be computed.
    rows: Range<usize>,
    omitted: Omitted,
    /// How many rows' results are sure to fit in a batch.
    stride: usize,
    peers: Option<PeerTracker>,
    evaluations: Vec<Evaluation>,
}

impl Pass {
    fn over_all(tape: Tape, window: &Window) -> Result<Self> {
        let rows = 0..tape.rows();
        Self::new(tape, rows, Omitted::default(), window)
    }

    fn new(tape: Tape, rows: Range<usize>, omitted: Omitted, Window { calls, setup, .. }: &Window) -> Result<Self> {
        let widest_row: usize = calls.iter().map(|call| call.widest_result(&tape)).sum();
        let total = |call: usize| omitted.totals.get(call).cloned().flatten();
        let evaluations = calls.iter().enumerate().map(|(number, call)| call.start(total(number), &setup.memory));
        Ok(Self {
            tape,
            rows,
            stride: (BATCH_BYTES / widest_row.max(1)).clamp(1, BATCH_ROWS),
            peers: calls.iter().any(Call::needs_peers).then(PeerTracker::default),
            evaluations: evaluations.collect::<Result<_>>()?,
            omitted,
        })
    }

    fn is_over(&self) -> bool {
        self.rows.is_empty()
    }

    fn next(&mut self, window: &Window) -> Result<Batch> {
        let mut stretch = Stretch::new(&self.tape, self.rows.start, self.stride.min(self.rows.len()))?;
        if let Some(peers) = &mut self.peers {
            peers.fill(&mut stretch)?;
        }
        self.rows.start = stretch.positions.end;
        let columns = window.outputs.iter().map(|output| match *output {
            Output::Tape(column) => Ok(stretch.rows.column(column).clone()),
            Output::Call(call) => self.evaluations[call].compute(&stretch, &self.omitted),
        });
        Ok(Batch::new(columns.collect::<Result<_>>()?, stretch.positions.len()))
    }
}
