//! Divides rows among buckets by the hash of their keys, so that each bucket can be finished by itself.
//!
//! Every worker has a [`Distributor`], which gathers about a megabyte and adds it to a [`PartitionStore`]. Input too small
//! to be worth dividing stays one bucket. The hash differs at each level of recursion. At the first it may be the one by
//! which a motion's senders have [already sorted](super::placement) the rows, and otherwise it is unrelated to that.
//!
//! Invariant: rows with equal keys are in one bucket. If there is one worker, they are there in the order they came.

use std::sync::{Arc, OnceLock};

use memory::{Account, Reservation};
use model::{Batch, Result};
use packing::NarrowBatch;
use parking_lot::Mutex;

use super::key::hash_keys;
use super::partition_store::{PartitionBatches, PartitionRows, PartitionStore, charge};
use super::placement::{PARTITIONS, Placement, partition_of};
use super::scatter::Scatter;
use super::spool::compact;
use super::{block, may_hold, mix, one_of};
use crate::operator::Writer;

/// A [`Distributor`] may buffer this many bytes even if the broker lends it no memory. With spare memory it buffers up
/// to `MAX_GATHERED`.
pub const MIN_GATHERED: usize = 256 << 10;
const MAX_GATHERED: usize = 1 << 20;
/// With more than so many times the rows of the median, a bucket is taken to have a hot key.
const MAX_SKEW: u64 = 3;
/// It is far from the seeds of joins and of grouping tables, which may be given the rows of one bucket.
const SEED: u64 = 1 << 32;

pub struct Buckets {
    division: Arc<Division>,
    level: u32,
    memory: Account,
    store: PartitionStore,
    /// What workers had gathered when they finished, if nothing had been distributed by then. It has one partition.
    undivided: PartitionStore,
    claiming: Mutex<()>,
    /// Set when the first of the divided buckets is claimed.
    median_rows: OnceLock<u64>,
}

enum Division {
    /// By a hash of the columns at these positions.
    Keys(Vec<usize>),
    /// As the senders of a motion sort them.
    Placement(Placement),
}

/// The rows of one bucket.
pub type BucketRows = PartitionBatches;

impl Buckets {
    pub fn new(keys: Vec<usize>, level: u32, memory: &Account) -> Arc<Self> {
        Self::dividing(Division::Keys(keys).into(), level, PARTITIONS, memory)
    }

    /// Makes buckets that can take the messages of a partitioned motion as they are.
    pub fn for_motion(placement: Placement, memory: &Account) -> Arc<Self> {
        Self::dividing(Division::Placement(placement).into(), 0, PARTITIONS, memory)
    }

    /// Makes so many buckets for the rows of one of these.
    pub fn next_level(&self, count: usize) -> Arc<Self> {
        Self::dividing(self.division.clone(), self.level + 1, count, &self.memory)
    }

    fn dividing(division: Arc<Division>, level: u32, count: usize, memory: &Account) -> Arc<Self> {
        Arc::new(Self {
            division,
            level,
            memory: memory.clone(),
            store: PartitionStore::new(count, memory),
            undivided: PartitionStore::new(1, memory),
            claiming: Mutex::new(()),
            median_rows: OnceLock::new(),
        })
    }

    pub fn level(&self) -> u32 {
        self.level
    }

    /// Whether the buckets that have been claimed are not the whole input.
    pub fn is_divided(&self) -> bool {
        self.median_rows.get().is_some()
    }

    /// Whether a bucket that was claimed owes its size to a few keys, which no division would part.
    pub fn is_hot(&self, bucket: &PartitionRows) -> bool {
        self.median_rows.get().is_some_and(|median| bucket.rows() > MAX_SKEW * median)
    }

    pub fn distributor(self: &Arc<Self>) -> Distributor {
        Distributor {
            buckets: self.clone(),
            whole: (self.level == 0).then(Vec::new),
            scatter: Scatter::default(),
            messages: Vec::new(),
            batch_bytes: 0,
            reservation: self.memory.reservation(),
        }
    }

    /// Takes a bucket that nobody has taken: a hot one first, lest its reader finish long after the others.
    /// Every [`Distributor`] must have finished.
    pub fn claim(self: &Arc<Self>) -> Result<Option<PartitionRows>> {
        let _alone = self.claiming.lock();
        if let Some(only) = self.undivided.first_waiting() {
            let rows = self.undivided.take(only)?;
            if self.store.is_empty() {
                return Ok(Some(rows));
            }
            let mut distributor = Distributor { whole: None, ..self.distributor() };
            rows.batches().try_for_each(|batch| distributor.push(&batch?))?;
            distributor.distribute()?;
        }
        let median = self.median_rows.get_or_init(|| self.store.median_rows());
        let next = self.store.largest_above(MAX_SKEW * median).or_else(|| self.store.first_waiting());
        next.map(|bucket| self.store.take(bucket)).transpose()
    }

    fn destinations(&self, batch: &Batch) -> Result<Vec<u16>> {
        let count = self.store.partitions();
        let seed = SEED + u64::from(self.level);
        let keys = match &*self.division {
            Division::Keys(keys) => keys,
            Division::Placement(placement) if self.level == 0 => return placement.partitions(batch, partition_of),
            Division::Placement(placement) => {
                return placement.partitions(batch, |hash| one_of(count, mix(hash ^ seed)));
            }
        };
        let hashes = hash_keys(keys.iter().map(|&key| batch.column(key)), seed, batch.rows());
        Ok(hashes.into_iter().map(|hash| one_of(count, hash)).collect())
    }
}

/// Writes one worker's rows into the buckets.
pub struct Distributor {
    buckets: Arc<Buckets>,
    /// The first rows, as they came, until it is clear that they must be divided. Below the first level that is
    /// clear from the start: they are here because they were too many for one bucket.
    whole: Option<Vec<Batch>>,
    scatter: Scatter,
    /// Batches that came sorted by bucket.
    messages: Vec<NarrowBatch>,
    /// What `whole` and `messages` hold.
    batch_bytes: usize,
    reservation: Reservation,
}

impl Distributor {
    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        for piece in block::pieces(batch, MAX_GATHERED / 4) {
            match &mut self.whole {
                Some(whole) => {
                    let piece = compact(&piece)?;
                    whole.push(piece.clone());
                    self.batch_bytes += charge(&piece.into());
                }
                None => self.scatter.push(&piece, self.buckets.destinations(&piece)?)?,
            }
            self.distribute_if_full()?;
        }
        Ok(())
    }

    /// Takes a message of a partitioned motion. The buckets must be [`Buckets::for_motion`].
    pub fn push_message(&mut self, message: NarrowBatch) -> Result<()> {
        assert!(matches!(*self.buckets.division, Division::Placement(_)), "the senders must sort by the same hash");
        if message.partitions() != PARTITIONS {
            return message.into_batches().try_for_each(|batch| self.push(&batch?));
        }
        self.batch_bytes += charge(&message);
        self.messages.push(message);
        self.distribute_if_full()
    }

    pub fn finish(mut self) -> Result<()> {
        let stays_whole = self.messages.is_empty() && self.buckets.store.is_empty();
        let Some(whole) = self.whole.take_if(|_| stays_whole) else { return self.distribute() };
        self.reservation.require(0)?;
        let one_partition = |batch: Batch| {
            let rows = batch.rows() as u32;
            NarrowBatch::from(batch).partitioned(vec![rows])
        };
        self.buckets.undivided.add(whole.into_iter().map(one_partition))
    }

    fn distribute_if_full(&mut self) -> Result<()> {
        let bytes = self.batch_bytes + self.scatter.bytes();
        if bytes >= MAX_GATHERED || !may_hold(&mut self.reservation, bytes, MIN_GATHERED)? {
            self.distribute()?;
        }
        Ok(())
    }

    fn distribute(&mut self) -> Result<()> {
        for batch in self.whole.take().unwrap_or_default() {
            self.scatter.push(&batch, self.buckets.destinations(&batch)?)?;
        }
        let sorted = self.scatter.drain_sorted(self.buckets.store.partitions())?;
        self.buckets.store.add(self.messages.drain(..).chain(sorted))?;
        self.batch_bytes = 0;
        self.reservation.require(0)
    }
}

impl Writer for Distributor {
    fn push(&mut self, batch: Batch) -> Result<()> {
        Distributor::push(self, &batch)
    }

    fn push_message(&mut self, message: NarrowBatch) -> Result<()> {
        Distributor::push_message(self, message)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Distributor::finish(*self)
    }
}
