//! One side of a join, split into partitions by a hash of its keys.
//!
//! The first split uses the distribution hash if a motion has [already sorted](crate::rowset::placement) either side by
//! that. Every other split has a hash of its own.

use std::collections::VecDeque;
use std::sync::Arc;

use memory::{Account, Reservation};
use model::distribution::hash_rows;
use model::{Batch, Result};
use packing::NarrowBatch;

use super::spec::Side;
use crate::rowset::key::hash_comparable_keys;
use crate::rowset::partition_store::{PartitionStore, charge, next_runs};
use crate::rowset::placement::{PARTITIONS, partition_of};
use crate::rowset::scatter::Scatter;
use crate::rowset::{may_hold, one_of};

/// What is gathered before it is split and stored, even if the broker lends nothing.
pub const BUFFER_BYTES: usize = 512 << 10;
/// With memory to spare, this much is gathered for each partition.
const PIECE_BYTES: usize = 24 << 10;
/// A table of this size stays in a core's own cache while it is built and probed.
const CACHED_TABLE_BYTES: usize = 512 << 10;
const MIN_PARTITIONS: usize = 16;

/// How many partitions to split a build side into, whose one table would take so many bytes. It is a power of two.
pub fn fan_out(table_bytes: usize) -> usize {
    (table_bytes / CACHED_TABLE_BYTES).clamp(MIN_PARTITIONS, PARTITIONS).next_power_of_two()
}

pub struct Partitions {
    /// How many splits these rows have already been through.
    pub depth: u64,
    pub store: PartitionStore,
}

impl Partitions {
    pub fn new(count: usize, depth: u64, memory: &Account) -> Arc<Self> {
        assert!(count.is_power_of_two(), "bits of a hash choose the partition");
        Arc::new(Self { depth, store: PartitionStore::new(count, memory) })
    }

    pub fn count(&self) -> usize {
        self.store.partitions()
    }

    pub fn mean_bytes(&self) -> usize {
        self.store.flat_bytes() as usize / self.count()
    }
}

/// Buffers one worker's rows, splits them by the hash of their keys, and stores them in [`Partitions`].
pub struct Splitter {
    partitions: Arc<Partitions>,
    buffer: Scatter,
    /// Arranged batches that came sorted by partition.
    messages: Vec<NarrowBatch>,
    message_bytes: usize,
    held: Reservation,
}

impl Splitter {
    pub fn new(partitions: Arc<Partitions>, memory: &Account) -> Result<Self> {
        let mut held = memory.require(BUFFER_BYTES)?;
        may_hold(&mut held, (partitions.count() * PIECE_BYTES).max(BUFFER_BYTES), BUFFER_BYTES)?;
        Ok(Self { partitions, buffer: Scatter::default(), messages: Vec::new(), message_bytes: 0, held })
    }

    /// The partitions below `together` are sure to stay in memory, and need not be told apart.
    pub fn push(&mut self, side: &Side, batch: &Batch, together: usize) -> Result<()> {
        let mut targets: Vec<u16> = if self.is_by_placement(side) {
            let keys: Vec<_> = side.placement.iter().map(|&(key, ty)| (batch.column(key).clone(), ty)).collect();
            hash_rows(&keys, batch.rows())?.into_iter().map(partition_of).collect()
        } else {
            // Tables take their seeds from 0 upwards.
            let hashes = hash_comparable_keys(&side.keys_of(batch), !self.partitions.depth, batch.rows());
            let count = self.partitions.count();
            hashes.into_iter().map(|hash| one_of(count, hash)).collect()
        };
        targets.iter_mut().for_each(|target| *target = if usize::from(*target) < together { 0 } else { *target });
        self.buffer.push(batch, targets)
    }

    /// Takes what [`Side::arrange_message`] returned. It is all stored, so no partition may be resident.
    pub fn push_message(&mut self, side: &Side, message: NarrowBatch) {
        assert!(self.is_by_placement(side), "the senders must sort by the same hash");
        self.message_bytes += charge(&message);
        self.messages.push(message);
    }

    fn is_by_placement(&self, side: &Side) -> bool {
        self.partitions.depth == 0 && !side.placement.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.buffer.bytes() + self.message_bytes >= self.held.size()
    }

    /// For a splitter of which no partition is resident.
    pub fn flush_if_full(&mut self) -> Result<()> {
        if self.is_full() { self.flush(0).map(drop) } else { Ok(()) }
    }

    /// Stores the rows of the partitions from `resident` on, and returns the others.
    pub fn flush(&mut self, resident: usize) -> Result<Vec<Batch>> {
        assert!(resident == 0 || self.messages.is_empty(), "a resident partition's rows must not be stored");
        let mut others = Vec::new();
        let mut sorted = self.buffer.drain_sorted(self.partitions.count())?;
        if let Some(all) = sorted.take_if(|_| resident > 0) {
            let first_stored = all.rows_of(resident - 1).end;
            let mut runs = VecDeque::from([(&all, 0..first_stored)]);
            while let Some(runs) = next_runs(&mut runs) {
                others.push(NarrowBatch::widen_runs(&runs)?);
            }
            let end = |partition| all.rows_of(partition).end.saturating_sub(first_stored) as u32;
            let stored = NarrowBatch::join(&[(&all, first_stored..all.rows())])?;
            sorted = (stored.rows() > 0).then(|| stored.partitioned((0..all.partitions()).map(end).collect()));
        }
        self.message_bytes = 0;
        self.partitions.store.add(self.messages.drain(..).chain(sorted))?;
        Ok(others)
    }

    /// Call it after the last flush.
    pub fn into_partitions(self) -> Arc<Partitions> {
        assert_eq!(self.buffer.bytes() + self.message_bytes, 0, "every row must be stored before any is read");
        self.partitions
    }
}
