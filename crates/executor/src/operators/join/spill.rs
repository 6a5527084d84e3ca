//! Joins what did not fit in memory.
//!
//! Both sides are split into partitions by a hash of their keys. A partition whose build side still does not fit is
//! split again by a new hash. Where that would not help, because one key is larger than memory or there are no keys,
//! or would not pay, because the probe side is small, the build side is taken a chunk at a time and the probe side
//! is read once for each chunk. Which probe rows have matched so far then goes to disk as well.
//!
//! Invariant: a split is tried only if the one before made the partition smaller, so every join ends.

use std::iter::Peekable;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use memory::{Account, Reservation, SpillFile, SpillWriter};
use model::batch::BATCH_ROWS;
use model::{Batch, Result};
use parking_lot::Mutex;

use super::keys;
use super::probe::{Prober, emit_build_rows};
use super::spec::{JoinSpec, Side};
use super::table::BuildRows;
use crate::rowset::scatter::Scatter;
use crate::rowset::spool::compact;
use crate::stream::Output;

pub const PARTITIONS: usize = 16;
/// What is gathered before it is split and written.
pub const BUFFER_BYTES: usize = 512 << 10;
/// A chunk of the build side is at least this large, whether or not the broker has it to lend.
pub const CHUNK_BYTES: usize = 256 << 10;

/// One side's partitions on disk. A file is made when it gets its first row.
pub struct PartitionFiles {
    /// How many splits these rows have already been through.
    depth: u64,
    memory: Account,
    files: [Mutex<Option<SpillWriter>>; PARTITIONS],
}

impl PartitionFiles {
    pub fn new(depth: u64, memory: &Account) -> Arc<Self> {
        Arc::new(Self { depth, memory: memory.clone(), files: Default::default() })
    }

    fn write(&self, partition: usize, batch: &Batch) -> Result<()> {
        match &mut *self.files[partition].lock() {
            Some(file) => file.write(batch),
            none => none.insert(self.memory.spill()?).write(batch),
        }
    }

    fn take(&self, partition: usize) -> Option<SpillFile> {
        self.files[partition].lock().take().map(SpillWriter::finish)
    }
}

/// Buffers one worker's rows, splits them by the hash of their keys, and writes them to [`PartitionFiles`].
pub struct Splitter {
    files: Arc<PartitionFiles>,
    buffer: Scatter,
    hashes: Vec<u64>,
    _held: Reservation,
}

impl Splitter {
    pub fn new(files: Arc<PartitionFiles>, memory: &Account) -> Result<Self> {
        let mut held = memory.reservation();
        held.require(BUFFER_BYTES)?;
        Ok(Self { files, buffer: Scatter::new(PARTITIONS), hashes: Vec::new(), _held: held })
    }

    /// The partitions below `together` are sure to stay in memory, and need not be told apart.
    pub fn push(&mut self, side: &Side, batch: &Batch, together: usize) -> Result<()> {
        // Tables take their seeds from 0 upwards.
        keys::hash(&side.keys_of(batch), !self.files.depth, batch.rows(), &mut self.hashes);
        let partitions = self.hashes.iter().map(|hash| *hash as usize % PARTITIONS);
        let targets = partitions.map(|partition| if partition < together { 0 } else { partition as u16 });
        self.buffer.push(batch, &targets.collect::<Vec<_>>())
    }

    pub fn is_full(&self) -> bool {
        self.buffer.bytes() >= BUFFER_BYTES
    }

    /// Writes the rows of the partitions from `resident` on, and returns the others.
    pub fn flush(&mut self, resident: usize) -> Result<Vec<Batch>> {
        let mut kept = Vec::new();
        for piece in self.buffer.drain(BATCH_ROWS) {
            match piece? {
                (partition, batch) if partition < resident => kept.push(batch),
                (partition, batch) => self.files.write(partition, &batch)?,
            }
        }
        Ok(kept)
    }

    /// Call it after the last flush.
    pub fn into_files(self) -> Arc<PartitionFiles> {
        debug_assert_eq!(self.buffer.bytes(), 0, "every buffered row must be flushed before the files are used");
        self.files
    }
}

struct Partition {
    build: Option<SpillFile>,
    probe: Option<SpillFile>,
    depth: u64,
    /// The size of the partition that it came from.
    parent_bytes: u64,
}

fn bytes(file: &Option<SpillFile>) -> u64 {
    file.as_ref().map_or(0, SpillFile::flat_bytes)
}

fn batches(file: &Option<SpillFile>) -> impl Iterator<Item = Result<Batch>> + use<> {
    file.as_ref().map(SpillFile::reader).into_iter().flatten()
}

fn partitions(build: &PartitionFiles, probe: &PartitionFiles, parent_bytes: u64) -> Vec<Partition> {
    debug_assert_eq!(build.depth, probe.depth, "both sides must be partitioned by the same hash");
    let depth = build.depth + 1;
    (0..PARTITIONS).map(|p| Partition { build: build.take(p), probe: probe.take(p), depth, parent_bytes }).collect()
}

pub async fn join_partitions(
    spec: &JoinSpec,
    memory: &Account,
    build: &PartitionFiles,
    probe: &PartitionFiles,
    output: &Output,
) -> Result<()> {
    let joiner = Joiner { spec, memory, output };
    let mut pending = partitions(build, probe, u64::MAX);
    while let Some(partition) = pending.pop() {
        let has_output = match (&partition.build, &partition.probe) {
            (Some(_), Some(_)) => true,
            (Some(_), None) => spec.outputs_unmatched_build_rows(),
            (None, Some(_)) => spec.outputs_unmatched_probe_rows(),
            (None, None) => false,
        };
        if has_output {
            pending.extend(joiner.join(partition).await?);
        }
    }
    Ok(())
}

struct Joiner<'a> {
    spec: &'a JoinSpec,
    memory: &'a Account,
    output: &'a Output,
}

impl Joiner<'_> {
    /// Joins a partition, or returns the partitions that it was split into.
    async fn join(&self, partition: Partition) -> Result<Vec<Partition>> {
        let mut build = batches(&partition.build).peekable();
        let mut earlier = None;
        let mut is_first = true;
        loop {
            let (rows, held) = self.load(&mut build).await?;
            let is_last = build.peek().is_none();
            if std::mem::take(&mut is_first) && !is_last && self.should_split(&partition, rows.rows()) {
                drop((rows, held));
                return self.split(partition).await;
            }
            let table = rows.into_table(self.spec, held)?;
            let mut prober = Prober::new(self.spec, &table, self.memory);
            let mut earlier_marks = batches(&earlier);
            let mut marks = (!is_last && self.spec.tracks_probe_rows()).then(|| self.memory.spill()).transpose()?;
            for batch in batches(&partition.probe) {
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
                return Ok(Vec::new());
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
        for batch in build {
            rows.push(self.spec, compact(&batch?)?);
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

    fn should_split(&self, partition: &Partition, chunk_rows: usize) -> bool {
        let build = bytes(&partition.build);
        let probe = bytes(&partition.probe);
        let chunks = partition.build.as_ref().map_or(0, SpillFile::rows).div_ceil(chunk_rows.max(1) as u64);
        let can_help = !self.spec.nulls_equal.is_empty() && build + probe < partition.parent_bytes / 10 * 9;
        // A split writes and reads both sides once more. Chunks read the probe side once more for each.
        can_help && chunks.saturating_sub(1).saturating_mul(probe) > 2 * (build + probe)
    }

    async fn split(&self, partition: Partition) -> Result<Vec<Partition>> {
        let [build, probe] = [(); 2].map(|()| PartitionFiles::new(partition.depth, self.memory));
        for (side, from, to) in
            [(&self.spec.build, &partition.build, &build), (&self.spec.probe, &partition.probe, &probe)]
        {
            let mut splitter = Splitter::new(to.clone(), self.memory)?;
            for batch in batches(from) {
                splitter.push(side, &batch?, 0)?;
                if splitter.is_full() {
                    splitter.flush(0)?;
                }
                self.output.still_working().await;
            }
            splitter.flush(0)?;
        }
        Ok(partitions(&build, &probe, bytes(&partition.build) + bytes(&partition.probe)))
    }
}
