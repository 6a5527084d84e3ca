//! One side of a join, split into partitions by a hash of its keys.
//!
//! The first rows stay in memory, as far as the broker lends it, and the rest go to a file for each partition.
//!
//! Invariant: a partition yields the same batches in the same order each time that it is read.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memory::packing::NarrowBatch;
use memory::{Account, Reservation, SpillFile, SpillWriter};
use model::batch::BATCH_ROWS;
use model::{Batch, Result};
use parking_lot::Mutex;

use super::keys;
use super::spec::Side;
use crate::rowset::may_hold;
use crate::rowset::scatter::Scatter;

/// What is gathered before it is split and stored, even if the broker lends nothing.
pub const BUFFER_BYTES: usize = 512 << 10;
/// With memory to spare, this much is gathered for each partition.
const PIECE_BYTES: usize = 24 << 10;
/// A table of this size stays in a core's own cache while it is built and probed.
const CACHED_TABLE_BYTES: usize = 512 << 10;
const FEWEST_PARTITIONS: usize = 16;
/// More would make pieces too small for the buffer, and take too many open files.
const MOST_PARTITIONS: usize = 64;
/// Each side may keep this part of its query's share of memory. The rest is for the tables, and for other operators.
const SHARE_PER_SIDE: usize = 4;

/// How many partitions to split a build side into, whose one table would take so many bytes. It is a power of two.
pub fn fan_out(table_bytes: usize) -> usize {
    (table_bytes / CACHED_TABLE_BYTES).clamp(FEWEST_PARTITIONS, MOST_PARTITIONS).next_power_of_two()
}

pub struct Partitions {
    /// How many splits these rows have already been through.
    pub depth: u64,
    memory: Account,
    /// A file is made when it gets its first row.
    files: Vec<Mutex<Option<SpillWriter>>>,
    kept: Mutex<Kept>,
    /// What all the rows take when they are flat.
    flat_bytes: AtomicUsize,
}

/// The rows that are in memory.
struct Kept {
    batches: Vec<Vec<NarrowBatch>>,
    held: Reservation,
}

/// The rows of one partition.
pub struct PartitionRows {
    kept: Vec<NarrowBatch>,
    file: Option<SpillFile>,
    _held: Reservation,
}

impl Partitions {
    pub fn new(count: usize, depth: u64, memory: &Account) -> Arc<Self> {
        assert!(count.is_power_of_two(), "bits of a hash choose the partition");
        let files = (0..count).map(|_| Mutex::new(None)).collect();
        let kept = Mutex::new(Kept { batches: vec![Vec::new(); count], held: memory.reservation() });
        Arc::new(Self { depth, memory: memory.clone(), files, kept, flat_bytes: AtomicUsize::new(0) })
    }

    pub fn count(&self) -> usize {
        self.files.len()
    }

    pub fn mean_bytes(&self) -> usize {
        self.flat_bytes.load(Relaxed) / self.count()
    }

    /// Keeps a batch if there is room for it, and otherwise writes it.
    fn store(&self, partition: usize, batch: NarrowBatch) -> Result<()> {
        self.flat_bytes.fetch_add(batch.flat_bytes(), Relaxed);
        let mut kept = self.kept.lock();
        let total = kept.held.size() + charge(&batch);
        if kept.held.should_yield() {
            for (partition, batches) in kept.batches.iter_mut().enumerate() {
                batches.drain(..).try_for_each(|batch| self.write(partition, &batch))?;
            }
            kept.held.require(0)?;
        } else if total <= self.memory.share() / SHARE_PER_SIDE && kept.held.try_resize(total) {
            kept.batches[partition].push(batch);
            return Ok(());
        }
        drop(kept);
        self.write(partition, &batch)
    }

    fn write(&self, partition: usize, batch: &NarrowBatch) -> Result<()> {
        match &mut *self.files[partition].lock() {
            Some(file) => file.write_narrow(batch),
            none => none.insert(self.memory.spill()?).write_narrow(batch),
        }
    }

    /// Call it when every [`Splitter`] has been flushed.
    pub fn take(&self, partition: usize) -> Result<PartitionRows> {
        let kept = &mut *self.kept.lock();
        let batches = std::mem::take(&mut kept.batches[partition]);
        let bytes: usize = batches.iter().map(charge).sum();
        kept.held.require(kept.held.size() - bytes)?;
        let mut held = self.memory.reservation();
        let is_held = held.try_resize(bytes);
        if !is_held {
            batches.iter().try_for_each(|batch| self.write(partition, batch))?;
        }
        let file = self.files[partition].lock().take().map(SpillWriter::finish);
        Ok(PartitionRows { kept: if is_held { batches } else { Vec::new() }, file, _held: held })
    }
}

/// The memory of a piece. Pieces of one [`Splitter`] mostly share their dictionaries, so each is charged a part of those.
fn charge(batch: &NarrowBatch) -> usize {
    batch.held_bytes() + batch.dictionary_bytes() / FEWEST_PARTITIONS
}

impl PartitionRows {
    pub fn rows(&self) -> u64 {
        self.kept.iter().map(|batch| batch.rows() as u64).sum::<u64>() + self.file.as_ref().map_or(0, SpillFile::rows)
    }

    pub fn flat_bytes(&self) -> u64 {
        let kept: u64 = self.kept.iter().map(|batch| batch.flat_bytes() as u64).sum();
        kept + self.file.as_ref().map_or(0, SpillFile::flat_bytes)
    }

    pub fn batches(&self) -> impl Iterator<Item = Result<Batch>> {
        self.kept.iter().map(NarrowBatch::widen).chain(self.file.iter().flat_map(SpillFile::reader))
    }
}

/// Buffers one worker's rows, splits them by the hash of their keys, and stores them in [`Partitions`].
pub struct Splitter {
    partitions: Arc<Partitions>,
    buffer: Scatter,
    hashes: Vec<u64>,
    held: Reservation,
}

impl Splitter {
    pub fn new(partitions: Arc<Partitions>, memory: &Account) -> Result<Self> {
        let mut held = memory.require(BUFFER_BYTES)?;
        may_hold(&mut held, (partitions.count() * PIECE_BYTES).max(BUFFER_BYTES), BUFFER_BYTES)?;
        let buffer = Scatter::keeping_dictionaries(partitions.count());
        Ok(Self { partitions, buffer, hashes: Vec::new(), held })
    }

    /// The partitions below `together` are sure to stay in memory, and need not be told apart.
    pub fn push(&mut self, side: &Side, batch: &Batch, together: usize) -> Result<()> {
        // Tables take their seeds from 0 upwards.
        keys::hash(&side.keys_of(batch), !self.partitions.depth, batch.rows(), &mut self.hashes);
        let mask = self.partitions.count() as u16 - 1;
        let partitions = self.hashes.iter().map(|hash| *hash as u16 & mask);
        let targets = partitions.map(|partition| if usize::from(partition) < together { 0 } else { partition });
        self.buffer.push(batch, &targets.collect::<Vec<_>>())
    }

    pub fn is_full(&self) -> bool {
        self.buffer.bytes() >= self.held.size()
    }

    /// Stores the rows of the partitions from `resident` on, and returns the others.
    pub fn flush(&mut self, resident: usize) -> Result<Vec<Batch>> {
        let mut others = Vec::new();
        for piece in self.buffer.drain_narrow(BATCH_ROWS) {
            match piece? {
                (partition, batch) if partition < resident => others.push(batch.widen()?),
                (partition, batch) => self.partitions.store(partition, batch)?,
            }
        }
        Ok(others)
    }

    /// Call it after the last flush.
    pub fn into_partitions(self) -> Arc<Partitions> {
        debug_assert_eq!(self.buffer.bytes(), 0, "every buffered row must be flushed before the partitions are read");
        self.partitions
    }
}
