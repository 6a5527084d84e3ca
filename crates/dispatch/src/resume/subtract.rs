//! Takes the rows that have been sent out of those of a new run, as EXCEPT ALL would, in bounded memory.
//!
//! If the fingerprints of the sent rows fit in memory, each new row is looked up as it comes. Otherwise the new rows go
//! to disk, and at their end both sides are partitioned by fingerprint until each part fits, as in a Grace hash join.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Decimal128Array, UInt32Array};
use arrow::datatypes::Decimal128Type;
use foldhash::HashMap;
use memory::{Account, Reservation};
use model::batch::BATCH_ROWS;
use model::{Batch, Result};
use spill::{SpillFile, SpillWriter, Spills};
use tokio::task::yield_now;

use super::diverged;
use super::fingerprint::{self, Fingerprint};

/// The most different fingerprints that are held in memory. Their table then takes 66 MiB.
pub(super) const MAX_IN_MEMORY: usize = 7 << 18;
/// This many are held even if the process has nothing to lend.
pub(super) const MIN_IN_MEMORY: usize = 32;
/// What a fingerprint may take while its table grows.
const ENTRY_BYTES: usize = 64;
const BUFFER_BYTES: usize = 256 << 10;
const FAN_OUT_BITS: u32 = 4;
const FAN_OUT: usize = 1 << FAN_OUT_BITS;

#[derive(Clone)]
pub(super) struct Setup {
    pub memory: Account,
    pub seed: u64,
    pub max_in_memory: usize,
}

pub(super) struct Subtraction {
    setup: Setup,
    /// Files of [`batch_of`] the sent rows' fingerprints.
    sent: Vec<SpillFile>,
    /// `None` if they do not fit in memory.
    unmatched: Option<Unmatched>,
    /// The rows that have not been sent, or without `unmatched` all rows.
    held: BufferedWriter,
}

/// How many of the sent rows with each fingerprint have not come again yet.
struct Unmatched {
    counts: HashMap<Fingerprint, u64>,
    memory: Reservation,
}

pub(super) fn batch_of(fingerprints: &[Fingerprint]) -> Batch {
    let column = Decimal128Array::from_iter_values(fingerprints.iter().map(|it| it.cast_signed()));
    Batch::new(vec![Arc::new(column)], fingerprints.len())
}

fn fingerprints_in(batch: &Batch) -> Vec<Fingerprint> {
    batch.column(0).as_primitive::<Decimal128Type>().values().iter().map(|it| it.cast_unsigned()).collect()
}

impl Subtraction {
    pub(super) async fn new(sent: Vec<SpillFile>, setup: Setup) -> Result<Self> {
        let unmatched = Unmatched::load(&sent, &setup).await?;
        Ok(Self { held: BufferedWriter::new(&setup.memory)?, setup, sent, unmatched })
    }

    pub(super) fn push(&mut self, batch: &Batch) -> Result<()> {
        match &mut self.unmatched {
            Some(unmatched) => unmatched.keep_others(batch, &mut self.held, &self.setup),
            None => self.held.write(batch.clone()),
        }
    }

    /// Whether the rows that have not been sent will stay in their order.
    pub(super) fn keeps_order(&self) -> bool {
        self.unmatched.is_some()
    }

    /// Whether every sent row is known to have come again.
    pub(super) fn is_complete(&self) -> bool {
        self.unmatched.as_ref().is_some_and(|unmatched| unmatched.counts.is_empty())
    }

    /// Returns a file of the rows that have not been sent, to which more may be added. Fails if a sent row has not come.
    pub(super) async fn finish(self) -> Result<BufferedWriter> {
        if self.unmatched.is_some() {
            return if self.is_complete() { Ok(self.held) } else { Err(diverged()) };
        }
        let Self { setup, sent, held, .. } = self;
        let mut unsent = BufferedWriter::new(&setup.memory)?;
        let mut parts = vec![(sent, held.finish()?, 0)];
        while let Some((sent, rows, depth)) = parts.pop() {
            let Some(mut unmatched) = Unmatched::load(&sent, &setup).await? else {
                let sent = partition(&sent, depth, &setup, |batch| Ok(fingerprints_in(batch))).await?;
                let rows = partition(&[rows], depth, &setup, |batch| fingerprint::of_rows(batch, setup.seed)).await?;
                parts.extend(sent.into_iter().zip(rows).map(|(sent, rows)| (vec![sent], rows, depth + 1)));
                continue;
            };
            let mut reader = rows.reader();
            while let Some(batch) = setup.memory.step(|| reader.next()) {
                unmatched.keep_others(&batch?, &mut unsent, &setup)?;
                yield_now().await;
            }
            if !unmatched.counts.is_empty() {
                return Err(diverged());
            }
        }
        Ok(unsent)
    }
}

/// Writes a spill file, and joins small batches on the way.
pub(super) struct BufferedWriter {
    file: SpillWriter,
    pending: Vec<Batch>,
    pending_rows: usize,
    pending_memory: Reservation,
    memory: Account,
}

impl BufferedWriter {
    pub(super) fn new(memory: &Account) -> Result<Self> {
        let pending_memory = memory.reservation();
        Ok(Self { file: memory.spill()?, pending: Vec::new(), pending_rows: 0, pending_memory, memory: memory.clone() })
    }

    pub(super) fn write(&mut self, batch: Batch) -> Result<()> {
        if batch.rows() == 0 {
            return Ok(());
        }
        let bytes = self.pending_memory.size() + batch.held_bytes();
        self.pending_rows += batch.rows();
        self.pending.push(batch);
        let may_wait = self.pending_rows < BATCH_ROWS && bytes < BUFFER_BYTES && self.pending_memory.try_resize(bytes);
        if may_wait { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<()> {
        if std::mem::take(&mut self.pending_rows) > 0 {
            let batch = Batch::concat(&std::mem::take(&mut self.pending))?;
            self.memory.step(|| self.file.write(&batch))?;
        }
        self.pending_memory.require(0)
    }

    pub(super) fn finish(mut self) -> Result<SpillFile> {
        self.flush().map(|()| self.file.finish())
    }
}

impl Unmatched {
    /// Returns `None` if they do not fit.
    async fn load(sent: &[SpillFile], setup: &Setup) -> Result<Option<Self>> {
        let mut loaded = Self { counts: HashMap::default(), memory: setup.memory.reservation() };
        for file in sent {
            let mut reader = file.reader();
            while let Some(batch) = setup.memory.step(|| reader.next()) {
                for fingerprint in fingerprints_in(&batch?) {
                    *loaded.counts.entry(fingerprint).or_default() += 1;
                    if loaded.counts.len() == loaded.counts.capacity() && !loaded.may_grow(setup) {
                        return Ok(None);
                    }
                }
                yield_now().await;
            }
        }
        Ok(Some(loaded))
    }

    fn may_grow(&mut self, setup: &Setup) -> bool {
        let entries = self.counts.len();
        entries < MIN_IN_MEMORY || entries < setup.max_in_memory && self.memory.try_resize(2 * entries * ENTRY_BYTES)
    }

    /// Matches each row with one sent row if it can, and writes the other rows to `unsent`.
    fn keep_others(&mut self, batch: &Batch, unsent: &mut BufferedWriter, setup: &Setup) -> Result<()> {
        let is_unsent = |fingerprint| {
            let Entry::Occupied(mut count) = self.counts.entry(fingerprint) else { return true };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
            false
        };
        let keep: Vec<bool> = fingerprint::of_rows(batch, setup.seed)?.into_iter().map(is_unsent).collect();
        unsent.write(batch.filter(&BooleanArray::from(keep))?)
    }
}

/// Splits rows by the `depth`th digit of their fingerprints.
async fn partition(
    files: &[SpillFile],
    depth: u32,
    setup: &Setup,
    fingerprints_of: impl Fn(&Batch) -> Result<Vec<Fingerprint>>,
) -> Result<Vec<SpillFile>> {
    assert!(depth < Fingerprint::BITS / FAN_OUT_BITS, "equal fingerprints take one entry, and so fit in memory");
    let mut parts = (0..FAN_OUT).map(|_| BufferedWriter::new(&setup.memory)).collect::<Result<Vec<_>>>()?;
    for file in files {
        let mut reader = file.reader();
        while let Some(batch) = setup.memory.step(|| reader.next()) {
            let batch = batch?;
            let mut positions: [Vec<u32>; FAN_OUT] = Default::default();
            for (row, fingerprint) in (0..).zip(fingerprints_of(&batch)?) {
                positions[(fingerprint >> (depth * FAN_OUT_BITS)) as usize % FAN_OUT].push(row);
            }
            for (part, positions) in parts.iter_mut().zip(positions) {
                part.write(batch.take(&UInt32Array::from(positions))?)?;
            }
            yield_now().await;
        }
    }
    parts.into_iter().map(BufferedWriter::finish).collect()
}
