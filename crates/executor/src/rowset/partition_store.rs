//! Holds rows in partitions, so that each partition can be read by itself: an operator's buckets, or one side of a join.
//!
//! It takes whole batches that are sorted by partition, from a [`Scatter`](super::scatter::Scatter) on this site or on the
//! one that sent them, and keeps them as they are. A partition is then a short run of each. When they outgrow their memory,
//! the oldest are written out, with each partition's runs joined into blocks.
//!
//! The first blocks share one file, which costs the kernel far less than many. Its index is in memory and must be bounded,
//! and a disk reads a large partition best from a file of its own. So later blocks go to a file for each partition.
//!
//! Invariant: a partition yields the same batches each time that it is read. If one worker added them all, its rows are in
//! the order in which they came.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use memory::{Account, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result};
use packing::{NarrowBatch, NarrowRun};
use parking_lot::Mutex;
use spill::{SpillBlocks, SpillFile, SpillWriter, Spills};

use super::may_hold;
use super::scatter::Vocabularies;

/// A store may keep this part of its query's share of memory. The rest is for whatever reads it, and for other operators.
const SHARE_PER_STORE: usize = 4;
/// It may keep so many such parts while the disk is congested, since a spill then costs far more than a copy.
const PARTS_WHEN_CONGESTED: usize = 3;
/// This much is spilled at a time, if there is so much, so that each partition gets a block that is worth reading.
const SPILLED_BYTES: usize = 3 << 20;
/// The shared file is written in pieces of this size.
const WRITE_BYTES: usize = 512 << 10;
/// The most that the shared file takes. Its disk is freed only when the last partition has been read.
const MAX_SHARED_BYTES: usize = 96 << 20;
const MAX_SHARED_BLOCKS: usize = if cfg!(test) { 100 } else { 4096 };

pub struct PartitionStore {
    memory: Account,
    state: Mutex<State>,
    /// For each partition, the file of its later blocks.
    own_files: Vec<Mutex<Option<SpillWriter>>>,
}

struct State {
    /// The newest rows. Readers share them, so they are freed only when no partition needs them.
    kept: Arc<Kept>,
    kept_bytes: usize,
    vocabularies: Vocabularies,
    shared_file: Option<Arc<SpillBlocks>>,
    shared_blocks: usize,
    shared_bytes: usize,
    partitions: Vec<Partition>,
    rows: u64,
    flat_bytes: u64,
}

struct Kept {
    batches: VecDeque<NarrowBatch>,
    held: Reservation,
}

#[derive(Clone, Default)]
struct Partition {
    rows: u64,
    /// Where its first blocks are in the shared file.
    blocks: Vec<Range<u64>>,
    is_taken: bool,
}

impl Kept {
    fn nothing(memory: &Account) -> Arc<Self> {
        Arc::new(Self { batches: VecDeque::new(), held: memory.reservation() })
    }
}

impl PartitionStore {
    pub fn new(partitions: usize, memory: &Account) -> Self {
        let state = State {
            kept: Kept::nothing(memory),
            kept_bytes: 0,
            vocabularies: Vocabularies::default(),
            shared_file: None,
            shared_blocks: 0,
            shared_bytes: 0,
            partitions: vec![Partition::default(); partitions],
            rows: 0,
            flat_bytes: 0,
        };
        let own_files = (0..partitions).map(|_| Mutex::new(None)).collect();
        Self { memory: memory.clone(), state: Mutex::new(state), own_files }
    }

    pub fn partitions(&self) -> usize {
        self.own_files.len()
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().rows == 0
    }

    pub fn rows(&self) -> u64 {
        self.state.lock().rows
    }

    /// About what all the rows that were added would take as flat batches.
    pub fn flat_bytes(&self) -> u64 {
        self.state.lock().flat_bytes
    }

    /// Adds batches that are sorted by partition, and spills if it must. No partition may have been taken yet.
    pub fn add(&self, batches: impl IntoIterator<Item = NarrowBatch>) -> Result<()> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let kept = Arc::get_mut(&mut state.kept).expect("rows are added before any are read");
        for mut batch in batches {
            assert_eq!(batch.partitions(), state.partitions.len(), "a batch must be sorted by these partitions");
            batch.recode(|position, text| state.vocabularies.recode(position, text))?;
            for (number, partition) in state.partitions.iter_mut().enumerate() {
                partition.rows += batch.rows_of(number).len() as u64;
            }
            state.rows += batch.rows() as u64;
            state.flat_bytes += batch.flat_bytes() as u64;
            state.kept_bytes += charge(&batch);
            kept.batches.push_back(batch);
        }
        let parts = if disk::is_disk_congested() { PARTS_WHEN_CONGESTED } else { 1 };
        let room = self.memory.share() / SHARE_PER_STORE * parts;
        if state.kept_bytes <= room && may_hold(&mut kept.held, state.kept_bytes, 0)? {
            return Ok(());
        }
        let max_left = if kept.held.should_yield() { 0 } else { room.min(kept.held.size()) };
        let max_left = max_left.min(state.kept_bytes.saturating_sub(SPILLED_BYTES));
        let mut oldest = Vec::new();
        while state.kept_bytes > max_left
            && let Some(batch) = kept.batches.pop_front()
        {
            state.kept_bytes -= charge(&batch);
            oldest.push(batch);
        }
        drop(guard);
        self.spill(oldest.iter(), 0..self.partitions())?;
        drop(oldest);
        let state = &mut *self.state.lock();
        let held = &mut Arc::get_mut(&mut state.kept).expect("rows are added before any are read").held;
        held.require(held.size().min(state.kept_bytes))
    }

    /// Writes out the rows that these partitions have in these batches.
    fn spill<'a>(
        &self,
        batches: impl Iterator<Item = &'a NarrowBatch> + Clone,
        partitions: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let mut pending = PendingBlocks::default();
        for partition in partitions {
            let mut runs = batches.clone().map(|batch| (batch, batch.rows_of(partition))).collect();
            while let Some(block) = next_runs(&mut runs) {
                let block = NarrowBatch::join(&block)?;
                if let Some(file) = self.room_in_shared_file(&block)? {
                    pending.bytes.reserve(WRITE_BYTES.saturating_sub(pending.bytes.len()));
                    pending.places.push((partition, file.pack(&block, &mut pending.bytes)?));
                    if pending.bytes.len() + block.held_bytes() > WRITE_BYTES {
                        self.write(&mut pending)?;
                    }
                    continue;
                }
                match &mut *self.own_files[partition].lock() {
                    Some(file) => file.write_narrow(&block)?,
                    none => none.insert(self.memory.spill()?).write_narrow(&block)?,
                }
            }
        }
        self.write(&mut pending)
    }

    /// Counts one more block for the shared file and returns that file, unless it is full.
    fn room_in_shared_file(&self, block: &NarrowBatch) -> Result<Option<Arc<SpillBlocks>>> {
        let state = &mut *self.state.lock();
        if state.shared_blocks == MAX_SHARED_BLOCKS || state.shared_bytes >= MAX_SHARED_BYTES {
            return Ok(None);
        }
        if state.shared_file.is_none() {
            state.shared_file = Some(Arc::new(self.memory.spill_blocks()?));
        }
        state.shared_blocks += 1;
        state.shared_bytes += block.held_bytes();
        Ok(state.shared_file.clone())
    }

    fn write(&self, pending: &mut PendingBlocks) -> Result<()> {
        let file = self.state.lock().shared_file.clone();
        let Some(file) = file.filter(|_| !pending.places.is_empty()) else { return Ok(()) };
        let start = file.append(&pending.bytes)?;
        pending.bytes.clear();
        let partitions = &mut self.state.lock().partitions;
        for (partition, place) in pending.places.drain(..) {
            partitions[partition].blocks.push(start + place.start..start + place.end);
        }
        Ok(())
    }

    /// Takes the rows of a partition. Every [`Self::add`] must have returned, and calls of this must not overlap.
    ///
    /// Partitions that wait their turn give way to those that are being read, so it spills them if memory is short.
    pub fn take(&self, partition: usize) -> Result<PartitionRows> {
        let kept = self.state.lock().kept.clone();
        let mut trial = self.memory.metered().reservation();
        let is_short = !kept.batches.is_empty() && (kept.held.should_yield() || !trial.try_resize(2 * BATCH_BYTES));
        drop(trial);
        if is_short {
            let waiting = self.state.lock().waiting().collect::<Vec<_>>();
            self.spill(kept.batches.iter(), waiting.into_iter())?;
            self.state.lock().kept = Kept::nothing(&self.memory);
        }
        let state = &mut *self.state.lock();
        let taken = Partition { is_taken: true, ..Partition::default() };
        let Partition { rows, blocks, is_taken } = std::mem::replace(&mut state.partitions[partition], taken);
        assert!(!is_taken, "a partition is taken only once");
        let rows = PartitionRows {
            partition,
            rows,
            flat_bytes: (state.flat_bytes as f64 * rows as f64 / state.rows.max(1) as f64) as u64,
            shared_file: state.shared_file.clone(),
            blocks: blocks.into(),
            own_file: self.own_files[partition].lock().take().map(SpillWriter::finish),
            kept: state.kept.clone(),
        };
        if state.waiting().next().is_none() {
            state.kept = Kept::nothing(&self.memory);
            state.shared_file = None;
        }
        Ok(rows)
    }

    /// The rows of the median partition. None may have been taken yet.
    pub fn median_rows(&self) -> u64 {
        let mut rows: Vec<_> = self.state.lock().partitions.iter().map(|partition| partition.rows).collect();
        *rows.select_nth_unstable(self.partitions() / 2).1
    }

    /// The largest partition that has not been taken, if it has more than so many rows.
    pub fn largest_above(&self, rows: u64) -> Option<usize> {
        let state = self.state.lock();
        let rows_of = |partition: &usize| state.partitions[*partition].rows;
        state.waiting().max_by_key(rows_of).filter(|largest| rows_of(largest) > rows)
    }

    /// The first partition that has rows and has not been taken.
    pub fn first_waiting(&self) -> Option<usize> {
        self.state.lock().waiting().next()
    }
}

impl State {
    fn waiting(&self) -> impl Iterator<Item = usize> {
        (0..self.partitions.len()).filter(|&partition| self.partitions[partition].rows > 0)
    }
}

/// Blocks that are to be written to the shared file in one call.
#[derive(Default)]
struct PendingBlocks {
    bytes: Vec<u8>,
    /// Each block's partition, and where it is among `bytes`.
    places: Vec<(usize, Range<u64>)>,
}

/// Estimates the memory of a batch. Many batches share a dictionary, so each is charged an eighth of its values.
pub fn charge(batch: &NarrowBatch) -> usize {
    batch.held_bytes() + batch.dictionary_bytes() / 8
}

/// Removes and returns as many of the first rows as make a batch of the usual size, unless there are none.
pub fn next_runs<'a>(runs: &mut VecDeque<NarrowRun<'a>>) -> Option<Vec<NarrowRun<'a>>> {
    let width = runs.front()?.0.fixed_width().max(1);
    let mut taken = Vec::new();
    let mut rows = 0;
    let mut bytes = 0;
    while let Some((batch, run)) = runs.front_mut() {
        let mut count = run.len().min(BATCH_ROWS);
        let size = |count: usize| count * width + batch.string_bytes(run.start..run.start + count);
        while rows == 0 && count > 1 && size(count) > BATCH_BYTES {
            count /= 2;
        }
        bytes += size(count);
        if rows > 0 && (rows + count > BATCH_ROWS || bytes > BATCH_BYTES) {
            break;
        }
        taken.extend((count > 0).then_some((*batch, run.start..run.start + count)));
        rows += count;
        run.start += count;
        if run.start == run.end {
            runs.pop_front();
        }
    }
    (rows > 0).then_some(taken)
}

/// The rows of one partition.
#[derive(Clone)]
pub struct PartitionRows {
    partition: usize,
    rows: u64,
    flat_bytes: u64,
    shared_file: Option<Arc<SpillBlocks>>,
    blocks: Arc<[Range<u64>]>,
    own_file: Option<SpillFile>,
    kept: Arc<Kept>,
}

pub type PartitionBatches = Box<dyn Iterator<Item = Result<Batch>> + Send>;

impl PartitionRows {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// What its rows would take as flat batches, if they are as wide as those of other partitions.
    pub fn flat_bytes(&self) -> u64 {
        self.flat_bytes
    }

    /// Reads it from the start. The reader lets go of the store's memory and files as it passes them.
    pub fn batches(&self) -> PartitionBatches {
        let blocks = self.blocks.clone();
        let shared = self.shared_file.clone().into_iter().flat_map(move |file| {
            let blocks = blocks.clone();
            (0..blocks.len()).map(move |block| file.read_first(&blocks[block..])?.widen())
        });
        let own = self.own_file.clone().into_iter().flat_map(|file| file.reader());
        let kept = KeptReader { kept: self.kept.clone(), partition: self.partition, batch: 0, row: 0 };
        Box::new(shared.chain(own).chain([kept].into_iter().flatten()))
    }
}

struct KeptReader {
    kept: Arc<Kept>,
    partition: usize,
    /// The first batch with rows that are still to be read, and a row of it before which there are none.
    batch: usize,
    row: usize,
}

impl Iterator for KeptReader {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        let mut runs = VecDeque::new();
        let mut rows = 0;
        for batch in self.kept.batches.range(self.batch..) {
            let mut run = batch.rows_of(self.partition);
            run.start = run.start.max(if runs.is_empty() { self.row } else { 0 });
            rows += run.len();
            runs.push_back((batch, run));
            if rows >= BATCH_ROWS {
                break;
            }
        }
        let offered = runs.len();
        let taken = next_runs(&mut runs)?;
        self.batch += offered - runs.len();
        self.row = runs.front().map_or(0, |(_, run)| run.start);
        Some(NarrowBatch::widen_runs(&taken))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringArray};

    use super::*;
    use crate::rowset::scatter::Scatter;

    fn rows(numbers: impl Iterator<Item = i64>) -> Batch {
        let numbers = Int64Array::from_iter_values(numbers);
        let text = |number: &i64| "x".repeat(if number % 5000 == 0 { 400_000 } else { *number as usize % 9 });
        let texts = StringArray::from_iter_values(numbers.values().iter().map(text));
        let rows = numbers.len();
        Batch::new(vec![Arc::new(numbers), Arc::new(texts)], rows)
    }

    #[test]
    fn a_partition_is_read_in_order_from_the_shared_file_its_own_file_and_memory() {
        const ROWS: i64 = 300_000;
        let partition_of = |number: i64| (number * number % 7).min(3) as u16;
        for (memory_bytes, spills) in [(0, true), (24 << 20, true), (1 << 30, false)] {
            let memory = Account::standalone(memory_bytes);
            let store = PartitionStore::new(4, &memory);
            let mut scatter = Scatter::default();
            for first in (0..ROWS).step_by(3000) {
                let numbers = first..first + 3000;
                scatter.push(&rows(numbers.clone()), numbers.map(partition_of).collect()).unwrap();
                store.add(scatter.drain_sorted(4).unwrap()).unwrap();
            }
            assert_eq!(memory.spilled_bytes() > 0, spills);
            for partition in [2, 0, 3, 1] {
                let taken = store.take(partition.into()).unwrap();
                let expected = rows((0..ROWS).filter(|&number| partition_of(number) == partition));
                assert_eq!(taken.rows(), expected.rows() as u64);
                for _ in 0..2 {
                    let batches: Vec<_> = taken.batches().map(Result::unwrap).collect();
                    assert!(
                        batches.iter().all(|batch| batch.rows() <= BATCH_ROWS && batch.flat_bytes() <= BATCH_BYTES)
                    );
                    assert_eq!(Batch::concat(&batches).unwrap().columns(), expected.columns());
                }
            }
            assert_eq!(memory.held_bytes(), 0);
        }
    }
}
