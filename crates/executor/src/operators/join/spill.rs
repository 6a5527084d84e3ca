//! Joins what did not fit in memory or in the cache, a partition at a time.
//!
//! Both sides are split into partitions by a hash of their keys. A partition whose build side still does not fit is
//! split again by a new hash. Where that would not help, because one key is larger than memory or there are no keys,
//! or would not pay, because the probe side is small, the build side is taken a chunk at a time and the probe side
//! is read once for each chunk. Which probe rows have matched so far then goes to disk as well. If the join has a
//! band, both sides are [sorted](super::sweep) first, and each chunk reads only a part of the probe side. A
//! disjunction is joined [arm by arm](super::by_arms).
//!
//! Invariant: a split is tried only if the one before made the partition smaller, so every join ends.

use std::iter::Peekable;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use arrow::array::{AsArray, BooleanArray, BooleanBufferBuilder};
use memory::{Account, Reservation};
use model::{Batch, Result};
use parking_lot::Mutex;
use plan::lookup::Side;
use spill::{SpillFile, SpillWriter, Spills};

use super::band::Band;
use super::pages::KeptPartitions;
use super::partitions::{Partitions, Splitter, fan_out};
use super::probe::{Prober, emit_build_rows};
use super::spec::JoinSpec;
use super::sweep::{Extent, Locator, SortedSide};
use super::table::{BuildRows, Table};
use crate::rowset::key::hash_comparable_keys;
use crate::rowset::partition_store::PartitionRows;
use crate::rowset::spool::compact;
use crate::stream::Output;

/// A chunk of the build side is at least this large, whether or not the broker has it to lend.
pub const CHUNK_BYTES: usize = 256 << 10;
/// About what a table of narrow rows takes for each of their bytes.
pub const TABLE_BYTES_PER_FLAT_BYTE: usize = 3;

/// Both sides of a join, split alike. Workers take the partitions one at a time.
pub struct PartitionedJoin {
    pub build: Arc<Partitions>,
    pub probe: Arc<Partitions>,
    /// The first partition that no worker has taken.
    next: Mutex<usize>,
    /// The size of the partition that was split into these.
    parent_bytes: u64,
    /// The build side's partitions, if they are kept for more than one probe side.
    kept: OnceLock<Arc<KeptPartitions>>,
    /// The time that has gone into reading the build side back and indexing it.
    pub reload_nanos: Arc<AtomicU64>,
}

struct Partition {
    number: usize,
    build: PartitionRows,
    probe: PartitionRows,
    depth: u64,
    parent_bytes: u64,
}

impl Partition {
    fn chunks(&self, chunk_rows: usize) -> u64 {
        self.build.rows().div_ceil(chunk_rows.max(1) as u64)
    }
}

impl PartitionedJoin {
    /// The probe side is empty at first.
    pub fn new(build: Arc<Partitions>, memory: &Account) -> Self {
        let probe = Partitions::new(build.count(), build.depth, memory);
        let (next, kept, reload_nanos) = Default::default();
        Self { build, probe, next, parent_bytes: u64::MAX, kept, reload_nanos }
    }

    /// The same build side, with an empty probe side. No partition of this one may have been joined.
    pub fn for_another_probe(&self, memory: &Account) -> Result<Self> {
        let kept = match self.kept.get() {
            Some(kept) => kept.clone(),
            None => {
                let partitions = (0..self.build.count()).map(|partition| self.build.store.take(partition));
                Arc::new(KeptPartitions::new(partitions.collect::<Result<_>>()?, memory)?)
            }
        };
        Ok(Self { kept: self.kept.get_or_init(|| kept).clone().into(), ..Self::new(self.build.clone(), memory) })
    }

    fn claim(&self) -> Result<Option<Partition>> {
        let mut next = self.next.lock();
        if *next == self.build.count() {
            return Ok(None);
        }
        let build =
            self.kept.get().map_or_else(|| self.build.store.take(*next), |kept| Ok(kept.partitions[*next].clone()))?;
        let probe = self.probe.store.take(*next)?;
        *next += 1;
        Ok(Some(Partition {
            number: *next - 1,
            build,
            probe,
            depth: self.build.depth + 1,
            parent_bytes: self.parent_bytes,
        }))
    }

    /// Whether so many workers could each hold a table of one partition.
    pub fn has_room_for(&self, workers: usize, memory: &Account) -> bool {
        let table_bytes = self.build.mean_bytes().saturating_mul(TABLE_BYTES_PER_FLAT_BYTE);
        memory.metered().reservation().try_resize(table_bytes.saturating_mul(workers))
    }

    /// Joins partitions until none is left. Both sides must be complete.
    pub async fn join(&self, spec: &JoinSpec, memory: &Account, output: &Output) -> Result<()> {
        let joiner = Joiner { spec, memory, output, reload_nanos: &self.reload_nanos };
        // The partitions that this worker has split further, the smallest last.
        let mut splits: Vec<PartitionedJoin> = Vec::new();
        loop {
            let Some(mut partition) = splits.last().unwrap_or(self).claim()? else {
                if splits.pop().is_none() {
                    return Ok(());
                }
                continue;
            };
            let has_output = match (partition.build.rows(), partition.probe.rows()) {
                (0, 0) => false,
                (_, 0) => spec.outputs_unmatched_build_rows(),
                (0, _) => spec.outputs_unmatched_probe_rows(),
                _ => true,
            };
            if has_output {
                if let Some(kept) = self.kept.get().filter(|_| splits.is_empty()) {
                    partition.build = kept.rows_for(partition.number, &partition.probe, (spec, memory, output)).await?;
                }
                splits.extend(joiner.join(partition).await?);
            }
        }
    }
}

struct Joiner<'a> {
    spec: &'a JoinSpec,
    memory: &'a Account,
    output: &'a Output,
    reload_nanos: &'a AtomicU64,
}

impl Joiner<'_> {
    /// Does a step that would have to be done again for another probe side.
    fn reloading<T>(&self, step: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = step();
        self.reload_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
        outcome
    }

    /// Joins a partition, or returns the partitions that it was split into.
    async fn join(&self, partition: Partition) -> Result<Option<PartitionedJoin>> {
        let mut build = partition.build.batches().peekable();
        let mut earlier: Option<SpillFile> = None;
        let mut is_first = true;
        loop {
            let (rows, held) = self.load(&mut build).await?;
            let is_last = build.peek().is_none();
            if std::mem::take(&mut is_first) && !is_last && has_many_chunks(&partition, rows.rows()) {
                if self.can_split(&partition) && !(self.spec.band.is_some() && self.has_one_key(&rows)) {
                    drop((rows, held));
                    return self.split(&partition).await.map(Some);
                }
                if let Some(by_arms) = &self.spec.by_arms
                    && self.can_compute_arms(&partition).await?
                {
                    drop((rows, held, build));
                    let sides = [&partition.probe, &partition.build];
                    return by_arms.join(self.spec, sides, self.memory, self.output).await.map(|()| None);
                }
                if let Some(band) = &self.spec.band {
                    let chunks = partition.chunks(rows.rows());
                    drop((rows, held, build));
                    return self.sweep(&partition, band, chunks).await.map(|()| None);
                }
            }
            let table = self.reloading(|| rows.into_table(self.spec, held))?;
            let mut prober = Prober::new(self.spec, &table, self.memory);
            let mut earlier_marks = earlier.as_ref().map(SpillFile::reader).into_iter().flatten();
            let mut marks = (!is_last && self.spec.tracks_probe_rows()).then(|| self.memory.spill()).transpose()?;
            for batch in partition.probe.batches() {
                let batch = batch?;
                let before = earlier_marks.next().transpose()?;
                let before = before.as_ref().map(|marks| marks.column(0).as_boolean().values());
                prober.probe(&batch, before, is_last, self.output).await?;
                if let Some(marks) = &mut marks {
                    marks
                        .write(&Batch::new(vec![Arc::new(BooleanArray::new(prober.matched(), None))], batch.rows()))?;
                }
                self.output.still_working().await;
            }
            emit_build_rows(self.spec, &table, self.output).await?;
            if is_last {
                return Ok(None);
            }
            earlier = marks.map(SpillWriter::finish);
        }
    }

    /// Reads as much of the build side as memory allows.
    async fn load(
        &self,
        build: &mut Peekable<impl Iterator<Item = Result<Batch>>>,
    ) -> Result<(BuildRows, Reservation)> {
        let mut rows = BuildRows::new(self.spec);
        let mut held = self.memory.reservation();
        while let Some(batch) = self.reloading(|| build.next().map(|batch| compact(&batch?))) {
            rows.push(self.spec, batch?);
            if held.should_yield() || !rows.try_reserve(self.spec, &mut held) {
                let bytes = rows.table_bytes(self.spec);
                held.require(bytes)?;
                if bytes >= CHUNK_BYTES {
                    break;
                }
            }
            self.output.still_working().await;
        }
        Ok((rows, held))
    }

    fn can_split(&self, partition: &Partition) -> bool {
        let bytes = partition.build.flat_bytes() + partition.probe.flat_bytes();
        !self.spec.nulls_equal.is_empty() && bytes < partition.parent_bytes / 10 * 9
    }

    /// A split would leave such a key's rows together, to be sorted all the same.
    fn has_one_key(&self, chunk: &BuildRows) -> bool {
        let hashes = |batch: &Batch| hash_comparable_keys(&self.spec.build.keys_of(batch), 0, batch.rows());
        let mut hashes = chunk.batches().iter().flat_map(hashes);
        let first = hashes.next();
        hashes.all(|hash| Some(hash) == first)
    }

    async fn can_compute_arms(&self, partition: &Partition) -> Result<bool> {
        let sides =
            [(Side::Probe, &self.spec.probe, &partition.probe), (Side::Build, &self.spec.build, &partition.build)];
        for (which, side, rows) in sides {
            for batch in rows.batches() {
                let payload = side.payload_of(&batch?);
                if !self.spec.disjunction.as_ref().is_some_and(|it| it.can_compute(&payload, which)) {
                    return Ok(false);
                }
                self.output.still_working().await;
            }
        }
        Ok(true)
    }

    /// Joins each chunk of the sorted build side with the stripes of the probe side that it meets.
    async fn sweep(&self, partition: &Partition, band: &Band, chunks: u64) -> Result<()> {
        let locator = Locator::of_build_side(self.spec, band);
        let build = locator.sort(&partition.build, self.memory, self.output).await?;
        let mut probe = Locator::of_probe_side(self.spec, band)
            .sort_if_scattered(&partition.probe, (&build, chunks), self.memory, self.output)
            .await?;
        let are_chunks_in_order = build.is_in_order;
        let mut build = build.into_batches().peekable();
        while build.peek().is_some() {
            let (rows, held) = self.load(&mut build).await?;
            let mut extent = Extent::default();
            rows.batches().iter().for_each(|batch| locator.include(batch, &mut extent));
            let table = self.reloading(|| rows.into_table(self.spec, held))?;
            for stripe in probe.stripes_meeting(&extent, are_chunks_in_order)? {
                self.probe_stripe(&table, &mut probe, stripe, false).await?;
            }
            emit_build_rows(self.spec, &table, self.output).await?;
        }
        if self.spec.tracks_probe_rows() {
            let nothing = BuildRows::new(self.spec).into_table(self.spec, self.memory.reservation())?;
            for stripe in 0..probe.stripes.len() {
                self.probe_stripe(&nothing, &mut probe, stripe, true).await?;
            }
        }
        Ok(())
    }

    async fn probe_stripe(&self, table: &Table, probe: &mut SortedSide, stripe: usize, is_last: bool) -> Result<()> {
        let mut prober = Prober::new(self.spec, table, self.memory);
        let earlier = probe.marks_of(stripe)?;
        let mut marks = BooleanBufferBuilder::new(0);
        for batch in probe.batches_of(stripe) {
            let batch = batch?;
            let before = earlier.as_ref().map(|earlier| earlier.slice(marks.len(), batch.rows()));
            prober.probe(&batch, before.as_ref(), is_last, self.output).await?;
            marks.append_buffer(&prober.matched());
            self.output.still_working().await;
        }
        if is_last || marks.is_empty() { Ok(()) } else { probe.set_marks(stripe, marks.finish()) }
    }

    async fn split(&self, partition: &Partition) -> Result<PartitionedJoin> {
        let count = fan_out(partition.build.flat_bytes() as usize * TABLE_BYTES_PER_FLAT_BYTE);
        let split = PartitionedJoin {
            parent_bytes: partition.build.flat_bytes() + partition.probe.flat_bytes(),
            ..PartitionedJoin::new(Partitions::new(count, partition.depth, self.memory), self.memory)
        };
        for (side, from, to) in
            [(&self.spec.build, &partition.build, &split.build), (&self.spec.probe, &partition.probe, &split.probe)]
        {
            let mut splitter = Splitter::new(to.clone(), self.memory)?;
            for batch in from.batches() {
                splitter.push(side, &batch?, 0)?;
                splitter.flush_if_full()?;
                self.output.still_working().await;
            }
            splitter.flush(0)?;
        }
        Ok(split)
    }
}

/// A split or a sort writes and reads both sides once more. Chunks read the probe side once more for each.
fn has_many_chunks(partition: &Partition, chunk_rows: usize) -> bool {
    let probe = partition.probe.flat_bytes();
    partition.chunks(chunk_rows).saturating_sub(1).saturating_mul(probe) > 2 * (partition.build.flat_bytes() + probe)
}
