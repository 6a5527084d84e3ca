//! Sorts any number of rows in whatever memory there is.
//!
//! A [`Sorter`] gathers rows until it is refused memory, then writes them in order as a *run*. [`Sorted`] merges
//! as many runs at once as it can hold a block of, and when there are more, merges some into longer runs first.
//! With a limit of `k`, gathered rows are cut to the best `k` from time to time, and the last of those is a
//! threshold that most later rows fail at once.

use std::collections::VecDeque;
use std::iter::Take;

use arrow::array::{BooleanArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use memory::{Account, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, Rules};
use spill::{SpillFile, SpillReader, SpillWriter, Spills};

use super::merge::{Merge, MergeStep};
use super::permutation::{grouped_positions, scratch_bytes};
use crate::operator::Setup;
use crate::rowset::block::{self, BLOCK_BYTES, Widths, no_rows};
use crate::rowset::key::{Key, Order};
use crate::rowset::may_hold;

/// What a sorter gathers, with its scratch space, even if it is lent nothing.
pub const MIN_RUN_BYTES: usize = 384 << 10;
/// Longer runs would fall out of cache, and keep other queries waiting for the thread.
const MAX_RUN_BYTES: usize = 24 << 20;
pub const MIN_MERGE_BYTES: usize = 768 << 10;
const MAX_FAN_IN: usize = 128;

pub struct Sorter {
    order: Vec<Order>,
    limit: Option<usize>,
    memory: Account,
    rules: Rules,
    /// How many sorters divide the query's memory.
    sharers: usize,
    gathered: Vec<Batch>,
    rows: usize,
    bytes: usize,
    reservation: Reservation,
    /// The sort keys of the last of `limit` rows already kept. A new row is dropped unless it sorts before these keys.
    threshold: Option<Vec<Key>>,
    writer: RunWriter,
    runs: Vec<Run>,
}

impl Sorter {
    pub fn new(order: Vec<Order>, limit: Option<usize>, setup: &Setup, sharers: usize) -> Self {
        Self {
            order,
            limit,
            memory: setup.memory.clone(),
            rules: setup.context.rules.clone(),
            sharers,
            gathered: Vec::new(),
            rows: 0,
            bytes: 0,
            reservation: setup.memory.reservation(),
            threshold: None,
            writer: RunWriter::default(),
            runs: Vec::new(),
        }
    }

    /// Makes a sorter for work that is no part of a query. NULLs come last.
    pub fn ascending(columns: impl IntoIterator<Item = usize>, memory: &Account) -> Self {
        let setup = Setup { context: Default::default(), memory: memory.clone(), workers: 1, sites: 1 };
        Self::new(columns.into_iter().map(Order::ascending).collect(), None, &setup, 1)
    }

    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        for piece in block::pieces(batch, BATCH_BYTES / 2) {
            let piece = self.before_threshold(piece)?;
            if piece.rows() > 0 && self.limit != Some(0) {
                self.gather(block::owned(&piece)?)?;
            }
        }
        Ok(())
    }

    /// Takes over another worker's rows.
    pub fn absorb(&mut self, other: Sorter) -> Result<()> {
        drop(other.reservation);
        self.runs.extend(other.writer.finish());
        self.runs.extend(other.runs);
        other.gathered.into_iter().try_for_each(|batch| self.gather(batch))
    }

    /// Does now, on this worker's thread, what [`Sorter::absorb`] would have to do while others wait.
    pub fn prepare_to_be_absorbed(&mut self) -> Result<()> {
        if self.writer.is_empty() { Ok(()) } else { self.write_run() }
    }

    pub fn finish(self) -> Result<Sorted> {
        self.finish_grouped(0, usize::MAX)
    }

    /// For a reader that needs only the first so many `columns`, and needs rows that are equal in the first
    /// `grouping_keys` keys only to be together.
    pub fn finish_grouped(mut self, grouping_keys: usize, columns: usize) -> Result<Sorted> {
        let in_memory = self.writer.is_empty() && self.runs.is_empty();
        if !in_memory {
            self.write_run()?;
        }
        let source = match self.sort_gathered(grouping_keys)? {
            Some(mut run) => {
                // If this run is spilled after all, it is merged with no other, and so needs no keys.
                self.order.clear();
                run.rows = first_columns(run.rows, columns);
                self.reservation.require((run.rows.held_bytes() + 4 * run.rows.rows()).min(self.reservation.size()))?;
                SortedRows::Memory(run)
            }
            None => SortedRows::Waiting,
        };
        let Self { order, limit, memory, rules, sharers, reservation, writer, mut runs, .. } = self;
        runs.extend(writer.finish());
        runs.sort_by_key(|run| run.extent.sequence);
        let wanted = limit.unwrap_or(usize::MAX);
        Ok(Sorted {
            order,
            columns,
            wanted,
            memory,
            rules,
            sharers,
            reservation,
            source,
            runs: runs.into(),
            longer: None,
        })
    }

    fn before_threshold(&self, batch: Batch) -> Result<Batch> {
        let Some(threshold) = &self.threshold else { return Ok(batch) };
        let mut before = BooleanBuffer::new_unset(batch.rows());
        let mut tied = BooleanBuffer::new_set(batch.rows());
        for (&order, bound) in self.order.iter().zip(threshold) {
            let (earlier, equal) = Key::new(batch.column(order.column))?.compare_all(&tied, bound, order);
            before = &before | &earlier;
            tied = equal;
            if tied.count_set_bits() == 0 {
                break;
            }
        }
        batch.filter(&BooleanArray::from(before))
    }

    fn gather(&mut self, batch: Batch) -> Result<()> {
        self.hold(batch);
        let is_worth_cutting =
            |sorter: &Self, least: usize| sorter.limit.is_some_and(|k| sorter.rows / 2 >= k.max(least));
        if is_worth_cutting(self, BATCH_ROWS / 4) {
            self.cut_to_limit()?;
        }
        while !self.may_hold_gathered()? {
            if is_worth_cutting(self, 1) { self.cut_to_limit()? } else { self.write_run()? }
        }
        Ok(())
    }

    fn hold(&mut self, batch: Batch) {
        self.rows += batch.rows();
        // Joining the batches copies one column at a time, and is over before the scratch space is needed.
        let widest = batch.columns().iter().map(|column| column.get_buffer_memory_size()).max().unwrap_or(0);
        self.bytes += batch.held_bytes() + widest.max(scratch_bytes(&batch, &self.order));
        self.gathered.push(batch);
    }

    /// Says where the rows that it gathers next are in an input that other sorters share.
    pub(super) fn set_sequence(&mut self, sequence: u64) {
        self.writer.sequence = sequence;
    }

    /// What its next run takes so far, with the scratch space for sorting it.
    pub(super) fn gathered_bytes(&self) -> usize {
        self.bytes
    }

    /// Whether that run may be so much longer, if the memory is lent.
    pub(super) fn has_room_for(&self, more: usize) -> bool {
        let bytes = self.bytes + more;
        bytes <= MIN_RUN_BYTES || bytes <= MAX_RUN_BYTES.min(self.memory.share() / self.sharers)
    }

    fn may_hold_gathered(&mut self) -> Result<bool> {
        Ok(self.has_room_for(0) && may_hold(&mut self.reservation, self.bytes, MIN_RUN_BYTES)?)
    }

    fn sort_gathered(&mut self, grouping_keys: usize) -> Result<Option<MemoryRun>> {
        if self.gathered.is_empty() {
            return Ok(None);
        }
        (self.rows, self.bytes) = (0, 0);
        let rows = block::concat(std::mem::take(&mut self.gathered))?;
        let positions = grouped_positions(&rows, &self.order, grouping_keys, &self.rules)?;
        let end = rows.rows().min(self.limit.unwrap_or(usize::MAX));
        let run = MemoryRun { widths: Widths::of(rows.columns()), rows, positions, next: 0, end };
        if self.limit == Some(end) {
            self.threshold = Some(Key::of_batch(&block::owned(&run.slice(end - 1, 1)?)?, &self.order)?);
        }
        Ok(Some(run))
    }

    fn cut_to_limit(&mut self) -> Result<()> {
        if let Some(run) = self.sort_gathered(0)? {
            self.hold(block::owned(&run.slice(0, run.end)?)?);
        }
        Ok(())
    }

    pub(super) fn write_run(&mut self) -> Result<()> {
        if let Some(run) = self.sort_gathered(0)? {
            self.writer.write_run(run, &self.memory)?;
        }
        self.reservation.require(0)
    }
}

pub(super) fn first_columns(batch: Batch, count: usize) -> Batch {
    let rows = batch.rows();
    let mut columns = batch.into_columns();
    columns.truncate(count);
    Batch::new(columns, rows)
}

struct MemoryRun {
    rows: Batch,
    widths: Widths,
    positions: Option<UInt32Array>,
    next: usize,
    end: usize,
}

impl MemoryRun {
    fn slice(&self, start: usize, rows: usize) -> Result<Batch> {
        match &self.positions {
            Some(positions) => self.rows.take(&positions.slice(start, rows)),
            None => Ok(self.rows.slice(start, rows)),
        }
    }

    fn next(&mut self, bytes: usize) -> Result<Option<Batch>> {
        let position = |at: usize| self.positions.as_ref().map_or(at, |positions| positions.value(at) as usize);
        let rows = self.widths.fitting((self.next..self.end).map(position), bytes);
        self.next += rows;
        (rows > 0).then(|| self.slice(self.next - rows, rows)).transpose()
    }
}

struct Run {
    file: SpillFile,
    extent: Extent,
}

#[derive(Clone, Copy, Default)]
struct Extent {
    /// Of rows with equal keys, those of a run with a lower number come first, and then those of an earlier run.
    sequence: u64,
    position: u64,
    blocks: usize,
    largest_block: usize,
}

/// Writes runs one after another in one file, so that their number is not limited by file descriptors.
#[derive(Default)]
struct RunWriter {
    file: Option<SpillWriter>,
    extents: Vec<Extent>,
    /// For the next runs.
    sequence: u64,
}

impl RunWriter {
    fn is_empty(&self) -> bool {
        self.file.is_none()
    }

    fn start_run(&mut self) {
        let position = self.file.as_ref().map_or(0, SpillWriter::position);
        self.extents.push(Extent { sequence: self.sequence, position, ..Extent::default() });
    }

    fn write(&mut self, block: &Batch, memory: &Account) -> Result<()> {
        let extent = self.extents.last_mut().expect("a run has been started");
        extent.blocks += 1;
        extent.largest_block = extent.largest_block.max(block.flat_bytes());
        match &mut self.file {
            Some(file) => file.write(block),
            none => none.insert(memory.spill()?).write(block),
        }
    }

    fn write_run(&mut self, mut run: MemoryRun, memory: &Account) -> Result<()> {
        self.start_run();
        // Short runs mean little memory, and then smaller blocks let a merge read more runs at once.
        let block_bytes = (run.rows.flat_bytes() / 16).clamp(BLOCK_BYTES / 4, BLOCK_BYTES);
        while let Some(block) = run.next(block_bytes)? {
            self.write(&block, memory)?;
        }
        Ok(())
    }

    fn finish(self) -> Vec<Run> {
        let Some(file) = self.file.map(SpillWriter::finish) else { return Vec::new() };
        self.extents.into_iter().map(|extent| Run { file: file.clone(), extent }).collect()
    }
}

/// The rows of a [`Sorter`], in order.
pub struct Sorted {
    order: Vec<Order>,
    /// How many of the first columns are output.
    columns: usize,
    wanted: usize,
    memory: Account,
    rules: Rules,
    sharers: usize,
    reservation: Reservation,
    source: SortedRows,
    /// Runs that this pass has not yet begun to merge.
    runs: VecDeque<Run>,
    /// The runs that this pass has made, unless it is the last pass.
    longer: Option<RunWriter>,
}

enum SortedRows {
    Waiting,
    Memory(MemoryRun),
    Merging(Merge, Vec<Take<SpillReader>>),
}

impl Sorted {
    /// An empty batch means "still working; call again".
    #[allow(clippy::should_implement_trait)]
    pub fn next(&mut self) -> Result<Option<Batch>> {
        if self.wanted == 0 {
            return Ok(None);
        }
        let rows = match &mut self.source {
            SortedRows::Waiting => return self.start_merge(),
            SortedRows::Memory(_) if self.reservation.size() > MIN_MERGE_BYTES && self.reservation.should_yield() => {
                return self.yield_memory();
            }
            SortedRows::Memory(run) => run.next(2 * BLOCK_BYTES)?,
            SortedRows::Merging(merge, readers) => loop {
                match merge.step()? {
                    MergeStep::Needs(input) => merge.feed(input, readers[input].next().transpose()?)?,
                    MergeStep::Rows(rows) => break Some(rows),
                    MergeStep::Done => break None,
                }
            },
        };
        match (rows, &mut self.longer) {
            (Some(rows), Some(longer)) => longer.write(&rows, &self.memory)?,
            (Some(rows), None) => {
                let count = rows.rows().min(self.wanted);
                self.wanted -= count;
                return Ok(Some(first_columns(rows, self.columns).slice(0, count)));
            }
            (None, _) => {
                self.source = SortedRows::Waiting;
                self.reservation.require(0)?;
            }
        }
        Ok(Some(no_rows()))
    }

    fn yield_memory(&mut self) -> Result<Option<Batch>> {
        if let SortedRows::Memory(run) = std::mem::replace(&mut self.source, SortedRows::Waiting) {
            let mut writer = RunWriter::default();
            writer.write_run(run, &self.memory)?;
            self.runs.extend(writer.finish());
        }
        self.reservation.require(0)?;
        Ok(Some(no_rows()))
    }

    fn start_merge(&mut self) -> Result<Option<Batch>> {
        if self.runs.is_empty() {
            self.runs.extend(self.longer.take().into_iter().flat_map(RunWriter::finish));
        }
        if self.runs.is_empty() {
            return Ok(None);
        }
        // Besides a block of each run with its keys, a merge holds the slices that it is sorting.
        let mut bytes = 6 * BLOCK_BYTES;
        let room = MIN_MERGE_BYTES.max(self.memory.share() / self.sharers);
        let mut readers = Vec::new();
        while let Some(Run { file, extent }) = self.runs.front() {
            bytes += extent.largest_block * 3 / 2;
            let floor = if readers.len() < 2 { bytes } else { MIN_MERGE_BYTES };
            if readers.len() == MAX_FAN_IN || bytes > room.max(floor) || !may_hold(&mut self.reservation, bytes, floor)?
            {
                break;
            }
            readers.push(file.reader_at(extent.position).take(extent.blocks));
            self.runs.pop_front();
        }
        if !self.runs.is_empty() || self.longer.is_some() {
            self.longer.get_or_insert_default().start_run();
        }
        let block_bytes = if self.longer.is_some() { BLOCK_BYTES / 2 } else { BLOCK_BYTES };
        let columns = if self.longer.is_some() { usize::MAX } else { self.columns };
        let merge = Merge::new(self.order.clone(), readers.len(), block_bytes, &self.rules).outputting(columns);
        self.source = SortedRows::Merging(merge, readers);
        Ok(Some(no_rows()))
    }
}
