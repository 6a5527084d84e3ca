//! Divides rows among buckets by the hash of their keys, so that each bucket can be finished by itself.
//!
//! Every worker has a [`Scatter`], which gathers about a megabyte and deals it out. A bucket keeps what it is
//! dealt in memory while that is plentiful, and otherwise in a file. Input too small to be worth dividing stays
//! one bucket. The hash is unrelated to the one that chose the segment, and differs at each level of recursion.
//!
//! Invariant: rows with equal keys are in one bucket, and one worker's rows are there in the order they came.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::UInt32Array;
use memory::{Account, Reservation, SpillReader, SpillWriter};
use model::{Batch, Result};
use parking_lot::Mutex;

use super::block::{self, BLOCK_BYTES};
use super::key::Key;
use super::{may_hold, mix};

const FAN_OUT_BITS: u32 = 6;
const FAN_OUT: usize = 1 << FAN_OUT_BITS;
/// What a [`Scatter`] gathers when it is lent nothing, and when it is lent all that it asks for.
pub const LEAST_GATHERED: usize = 128 << 10;
const MOST_GATHERED: usize = 1 << 20;

pub struct Buckets {
    keys: Vec<usize>,
    level: u32,
    memory: Account,
    buckets: Vec<Mutex<Bucket>>,
    /// What workers had gathered when they finished, if nothing had been dealt by then.
    undivided: Mutex<Bucket>,
}

struct Bucket {
    /// Rows in the file came before those in memory.
    file: Option<SpillWriter>,
    batches: VecDeque<Batch>,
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

    pub fn scatter(self: &Arc<Self>) -> Scatter {
        Scatter {
            buckets: self.clone(),
            gathered: Vec::new(),
            destinations: Vec::new(),
            bytes: 0,
            reservation: self.memory.reservation(),
        }
    }

    /// Takes a bucket that nobody has taken. Every [`Scatter`] must have finished.
    pub fn claim(self: &Arc<Self>) -> Result<Option<BucketRows>> {
        let mut undivided = self.undivided.lock();
        if !undivided.is_empty() {
            let rows = undivided.take(&self.memory);
            if !self.is_divided() {
                return Ok(Some(rows));
            }
            let mut scatter = self.scatter();
            rows.into_iter().try_for_each(|batch| scatter.push(&batch?))?;
            scatter.deal()?;
        }
        let mut claimed = None;
        for bucket in &self.buckets {
            let mut bucket = bucket.lock();
            if claimed.is_none() && !bucket.is_empty() {
                claimed = Some(bucket.take(&self.memory));
            }
        }
        let mut waiting = self.memory.reservation();
        if claimed.is_some() && !may_hold(&mut waiting, MOST_GATHERED, 0)? {
            self.buckets.iter().try_for_each(|bucket| bucket.lock().spill(&self.memory))?;
        }
        Ok(claimed)
    }

    fn is_divided(&self) -> bool {
        self.buckets.iter().any(|bucket| !bucket.lock().is_empty())
    }

    fn destinations(&self, batch: &Batch) -> Result<impl Iterator<Item = u8> + use<>> {
        let mut hashes = vec![mix(self.level.into()); batch.rows()];
        for &key in &self.keys {
            Key::new(batch.column(key))?.hash_into(&mut hashes);
        }
        // The high bits of a product: consecutive integers differ too regularly in `mix` alone.
        Ok(hashes.into_iter().map(|hash| (hash.wrapping_mul(0xd6e8_feb8_6659_fd93) >> (64 - FAN_OUT_BITS)) as u8))
    }

    fn deal(&self, batch: &Batch, destinations: &[u8]) -> Result<()> {
        let mut counts = [0u32; FAN_OUT];
        destinations.iter().for_each(|&bucket| counts[usize::from(bucket) % FAN_OUT] += 1);
        let (mut ends, mut total) = (counts, 0);
        ends.iter_mut().for_each(|end| total += std::mem::replace(end, total));
        let mut positions = vec![0; destinations.len()];
        for (&bucket, row) in destinations.iter().zip(0..) {
            let end = &mut ends[usize::from(bucket) % FAN_OUT];
            positions[*end as usize] = row;
            *end += 1;
        }
        let positions = UInt32Array::from(positions);
        // Buckets leave most of the query's memory to whatever reads them, and to the operators around it.
        let room = self.memory.share() / 4 / FAN_OUT;
        for ((bucket, count), end) in self.buckets.iter().zip(counts).zip(ends).filter(|((_, count), _)| *count > 0) {
            let is_all = count == total;
            let rows = if is_all {
                batch.clone()
            } else {
                batch.take(&positions.slice((end - count) as usize, count as usize))?
            };
            bucket.lock().add(rows, room, &self.memory)?;
        }
        Ok(())
    }
}

impl Bucket {
    fn new(memory: &Account) -> Self {
        Self { file: None, batches: VecDeque::new(), reservation: memory.reservation() }
    }

    fn is_empty(&self) -> bool {
        self.file.is_none() && self.batches.is_empty()
    }

    fn add(&mut self, batch: Batch, room: usize, memory: &Account) -> Result<()> {
        let bytes = self.reservation.size() + batch.held_bytes();
        self.batches.push_back(batch);
        if bytes <= room && may_hold(&mut self.reservation, bytes, 0)? { Ok(()) } else { self.spill(memory) }
    }

    fn spill(&mut self, memory: &Account) -> Result<()> {
        while let Some(batch) = pop_block(&mut self.batches)? {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(memory.spill()?),
            };
            block::pieces(&batch, 2 * BLOCK_BYTES).iter().try_for_each(|piece| file.write(piece))?;
        }
        self.reservation.require(0)
    }

    fn take(&mut self, memory: &Account) -> BucketRows {
        let Bucket { file, batches, reservation } = std::mem::replace(self, Bucket::new(memory));
        BucketRows { file: file.map(|file| file.finish().reader()), batches, reservation }
    }
}

/// Takes the first batch, joined with those after it if they are small.
fn pop_block(batches: &mut VecDeque<Batch>) -> Result<Option<Batch>> {
    let mut bytes = 0;
    let fits = |batch: &&Batch| {
        bytes += batch.held_bytes().max(1);
        bytes <= BLOCK_BYTES
    };
    let count = batches.iter().take_while(fits).count().max(1);
    (!batches.is_empty()).then(|| block::concat(batches.drain(..count).collect())).transpose()
}

/// The rows of one bucket. Their memory is given back as they are read.
pub struct BucketRows {
    file: Option<SpillReader>,
    batches: VecDeque<Batch>,
    reservation: Reservation,
}

impl Iterator for BucketRows {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        self.file.as_mut().and_then(Iterator::next).or_else(|| {
            let batch = pop_block(&mut self.batches).transpose()?;
            let left = self.batches.iter().map(Batch::held_bytes).sum::<usize>().min(self.reservation.size());
            Some(self.reservation.require(left).and(batch))
        })
    }
}

/// One worker's way into the buckets.
pub struct Scatter {
    buckets: Arc<Buckets>,
    gathered: Vec<Batch>,
    /// The bucket of each gathered row.
    destinations: Vec<u8>,
    bytes: usize,
    reservation: Reservation,
}

impl Scatter {
    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        for piece in block::pieces(batch, MOST_GATHERED / 4) {
            let piece = block::owned(&piece)?;
            self.bytes += piece.held_bytes().max(4 * piece.rows());
            self.destinations.extend(self.buckets.destinations(&piece)?);
            self.gathered.push(piece);
            // Dealing takes as much again, to join the batches.
            if self.bytes >= MOST_GATHERED || !may_hold(&mut self.reservation, 2 * self.bytes, 2 * LEAST_GATHERED)? {
                self.deal()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        // Below the first level, these rows are here because they were too many for one bucket.
        if self.buckets.level > 0 || self.buckets.is_divided() {
            return self.deal();
        }
        self.reservation.require(0)?;
        let mut undivided = self.buckets.undivided.lock();
        self.gathered.into_iter().try_for_each(|batch| undivided.add(batch, usize::MAX, &self.buckets.memory))
    }

    fn deal(&mut self) -> Result<()> {
        if !self.gathered.is_empty() {
            self.buckets.deal(&block::concat(std::mem::take(&mut self.gathered))?, &self.destinations)?;
            self.destinations.clear();
        }
        self.bytes = 0;
        self.reservation.require(0)
    }
}
