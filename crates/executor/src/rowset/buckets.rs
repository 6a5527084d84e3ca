//! Divides rows among buckets by the hash of their keys, so that each bucket can be finished by itself.
//!
//! Every worker has a [`Distributor`], which gathers about a megabyte and distributes it. A bucket keeps what it is
//! given in memory while that is plentiful, and otherwise in a file. Input too small to be worth dividing stays
//! one bucket. The hash is unrelated to the one that chose the segment, and differs at each level of recursion.
//!
//! Invariant: rows with equal keys are in one bucket, and one worker's rows are there in the order they came.

use std::collections::VecDeque;
use std::sync::Arc;

use memory::packing::NarrowBatch;
use memory::{Account, Reservation, SpillReader, SpillWriter};
use model::batch::BATCH_ROWS;
use model::{Batch, Result};
use parking_lot::Mutex;

use super::block::{self, BLOCK_BYTES};
use super::key::hash_into;

use super::{may_hold, mix};
use crate::rowset::scatter::Scatter;
use crate::rowset::spool::compact;

const FAN_OUT_BITS: u32 = 6;
const FAN_OUT: usize = 1 << FAN_OUT_BITS;
/// A [`Distributor`] may buffer this many bytes even if the broker lends it no memory. With spare memory it buffers up
/// to `MOST_GATHERED`.
pub const LEAST_GATHERED: usize = 256 << 10;
const MOST_GATHERED: usize = 1 << 20;

pub struct Buckets {
    keys: Vec<usize>,
    level: u32,
    memory: Account,
    buckets: Vec<Mutex<Bucket>>,
    /// What workers had gathered when they finished, if nothing had been distributed by then.
    undivided: Mutex<Bucket>,
}

struct Bucket {
    /// Rows in the file came before those in memory.
    file: Option<SpillWriter>,
    batches: VecDeque<NarrowBatch>,
    reservation: Reservation,
}

impl Buckets {
    pub fn new(keys: Vec<usize>, level: u32, memory: &Account) -> Arc<Self> {
        let buckets = (0..FAN_OUT).map(|_| Mutex::new(Bucket::new(memory))).collect();
        Arc::new(Self { keys, level, memory: memory.clone(), buckets, undivided: Mutex::new(Bucket::new(memory)) })
    }

    pub fn level(&self) -> u32 {
        self.level
    }

    pub fn distributor(self: &Arc<Self>) -> Distributor {
        Distributor {
            buckets: self.clone(),
            whole: (self.level == 0).then(Vec::new),
            scatter: Scatter::keeping_dictionaries(FAN_OUT),
            reservation: self.memory.reservation(),
        }
    }

    /// Takes a bucket that nobody has taken. Every [`Distributor`] must have finished.
    pub fn claim(self: &Arc<Self>) -> Result<Option<BucketRows>> {
        let mut undivided = self.undivided.lock();
        if !undivided.is_empty() {
            let rows = undivided.take(&self.memory);
            if !self.is_divided() {
                return Ok(Some(rows));
            }
            let mut distributor = Distributor { whole: None, ..self.distributor() };
            rows.into_iter().try_for_each(|batch| distributor.push(&batch?))?;
            distributor.distribute()?;
        }
        let unclaimed = self.buckets.iter().map(Mutex::lock).find(|bucket| !bucket.is_empty());
        let claimed = unclaimed.map(|mut bucket| bucket.take(&self.memory));
        // Buckets that are waiting their turn give way to those that are being read.
        let mut waiting = self.memory.reservation();
        if claimed.is_some() && !may_hold(&mut waiting, MOST_GATHERED, 0)? {
            self.buckets.iter().try_for_each(|bucket| bucket.lock().spill(&self.memory))?;
        }
        Ok(claimed)
    }

    fn is_divided(&self) -> bool {
        self.buckets.iter().any(|bucket| !bucket.lock().is_empty())
    }

    fn destinations(&self, batch: &Batch) -> Result<Vec<u16>> {
        let mut hashes = vec![mix(self.level.into()); batch.rows()];
        for &key in &self.keys {
            hash_into(batch.column(key), &mut hashes)?;
        }
        // The high bits of a product: consecutive integers differ too regularly in `mix` alone.
        Ok(hashes
            .into_iter()
            .map(|hash| (hash.wrapping_mul(0xd6e8_feb8_6659_fd93) >> (64 - FAN_OUT_BITS)) as u16)
            .collect())
    }
}

impl Bucket {
    fn new(memory: &Account) -> Self {
        Self { file: None, batches: VecDeque::new(), reservation: memory.reservation() }
    }

    fn is_empty(&self) -> bool {
        self.file.is_none() && self.batches.is_empty()
    }

    fn add(&mut self, batch: NarrowBatch, room: usize, memory: &Account) -> Result<()> {
        let bytes = self.reservation.size() + charge(&batch);
        self.batches.push_back(batch);
        if bytes <= room && may_hold(&mut self.reservation, bytes, 0)? { Ok(()) } else { self.spill(memory) }
    }

    fn spill(&mut self, memory: &Account) -> Result<()> {
        while let Some(batch) = pop_block(&mut self.batches)? {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(memory.spill()?),
            };
            file.write_narrow(&batch)?;
        }
        self.reservation.require(0)
    }

    fn take(&mut self, memory: &Account) -> BucketRows {
        let Bucket { file, batches, reservation } = std::mem::replace(self, Bucket::new(memory));
        BucketRows { file: file.map(|file| file.finish().reader()), batches, reservation }
    }
}

/// Estimates the memory of a batch that owns its buffers, including array headers. Many batches share a dictionary, so
/// each is charged an eighth of the dictionary's values.
fn charge(batch: &NarrowBatch) -> usize {
    batch.held_bytes() + batch.dictionary_bytes() / 8
}

/// Takes the first batch, joined with those after it if they are small.
fn pop_block(batches: &mut VecDeque<NarrowBatch>) -> Result<Option<NarrowBatch>> {
    let mut rows = 0;
    let mut bytes = 0;
    let fits = |batch: &&NarrowBatch| {
        rows += batch.rows();
        bytes += charge(batch).max(batch.rows() * batch.fixed_width());
        rows <= BATCH_ROWS && bytes <= 2 * BLOCK_BYTES
    };
    let runs: Vec<_> = batches.iter().take_while(fits).map(|batch| (batch, 0..batch.rows())).collect();
    if runs.len() <= 1 {
        return Ok(batches.pop_front());
    }
    let joined = NarrowBatch::join(&runs)?;
    batches.drain(..runs.len());
    Ok(Some(joined))
}

/// The rows of one bucket. Their memory is given back as they are read.
pub struct BucketRows {
    file: Option<SpillReader>,
    batches: VecDeque<NarrowBatch>,
    reservation: Reservation,
}

impl Iterator for BucketRows {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        self.file.as_mut().and_then(Iterator::next).or_else(|| {
            let batch = pop_block(&mut self.batches).transpose()?;
            let left = self.batches.iter().map(charge).sum::<usize>().min(self.reservation.size());
            Some(self.reservation.require(left).and_then(|()| batch?.widen()))
        })
    }
}

/// Writes one worker's rows into the buckets.
pub struct Distributor {
    buckets: Arc<Buckets>,
    /// The first rows, as they came, until it is clear that they must be divided. Below the first level that is
    /// clear from the start: they are here because they were too many for one bucket.
    whole: Option<Vec<Batch>>,
    scatter: Scatter,
    reservation: Reservation,
}

impl Distributor {
    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        for piece in block::pieces(batch, MOST_GATHERED / 4) {
            let bytes = match &mut self.whole {
                Some(whole) => {
                    let piece = compact(&piece)?;
                    whole.push(piece.clone());
                    self.reservation.size() + charge(&piece.into())
                }
                None => {
                    self.scatter.push(&piece, &self.buckets.destinations(&piece)?)?;
                    self.scatter.bytes()
                }
            };
            if bytes >= MOST_GATHERED || !may_hold(&mut self.reservation, bytes, LEAST_GATHERED)? {
                self.distribute()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        let Some(whole) = self.whole.take_if(|_| !self.buckets.is_divided()) else { return self.distribute() };
        self.reservation.require(0)?;
        let mut undivided = self.buckets.undivided.lock();
        whole.into_iter().try_for_each(|batch| undivided.add(batch.into(), usize::MAX, &self.buckets.memory))
    }

    fn distribute(&mut self) -> Result<()> {
        let Buckets { buckets, memory, .. } = &*self.buckets;
        for batch in self.whole.take().unwrap_or_default() {
            self.scatter.push(&batch, &self.buckets.destinations(&batch)?)?;
        }
        // Buckets leave most of the query's memory to whatever reads them, and to the operators around it.
        let room = memory.share() / 4 / FAN_OUT;
        for hand in self.scatter.drain_narrow(BATCH_ROWS) {
            let (bucket, rows) = hand?;
            buckets[bucket].lock().add(rows, room, memory)?;
        }
        self.reservation.require(0)
    }
}
