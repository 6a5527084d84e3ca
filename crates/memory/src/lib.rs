//! Keeps a process under its memory cap.

use std::path::PathBuf;
use std::sync::Arc;

use model::{Batch, Result};

// ---- The agreed interface. Move each item to the module that implements it. ----

/// One for each process. Lends memory to queries, and asks for it back.
pub struct Broker {}

impl Broker {
    /// `cap_bytes` is the whole process's; the broker lends what code, stacks and slack leave of it.
    /// Spill files go in `spill_dir`.
    pub fn new(_cap_bytes: usize, _spill_dir: PathBuf) -> Result<Arc<Broker>> {
        todo!()
    }

    /// Opens an account for a query or a background job, which is sure of the `minimum` that admission set aside.
    /// With `stingy`, for tests, nothing is lent, so that whatever can spill does.
    pub fn account(self: &Arc<Self>, _minimum: usize, _stingy: bool) -> Account {
        todo!()
    }
}

/// One query's memory in one process.
#[derive(Clone)]
pub struct Account {}

impl Account {
    /// An account that belongs to no process's broker and lends up to `bytes`: for tests and tools.
    pub fn standalone(_bytes: usize) -> Account {
        todo!()
    }

    /// The same account, with its own peak and spill counters: one for each operator.
    #[must_use]
    pub fn metered(&self) -> Account {
        todo!()
    }

    pub fn peak_bytes(&self) -> usize {
        todo!()
    }

    pub fn spilled_bytes(&self) -> u64 {
        todo!()
    }

    /// About how much the query could hold now, in all. For sizing partitions and runs; not a promise.
    pub fn share(&self) -> usize {
        todo!()
    }

    /// Fails with 53200 once the guard has chosen this query as the one to cancel.
    pub fn check(&self) -> Result<()> {
        todo!()
    }

    pub fn reservation(&self) -> Reservation {
        todo!()
    }

    pub fn spill(&self) -> Result<SpillWriter> {
        todo!()
    }
}

/// Bytes that something holds. They are given back when it is dropped. No call ever waits.
pub struct Reservation {}

impl Reservation {
    pub fn size(&self) -> usize {
        todo!()
    }

    /// For memory that could be spilled instead. If the answer is no, nothing changed: spill. Shrinking always works.
    #[must_use]
    pub fn try_resize(&mut self, _bytes: usize) -> bool {
        todo!()
    }

    /// For the little that an operator needs to make progress at all. Fails with 53200 only if the process is full.
    pub fn require(&mut self, _bytes: usize) -> Result<()> {
        todo!()
    }

    /// Whether the broker wants memory back from this query. Whoever can spill looks at every batch.
    pub fn should_yield(&self) -> bool {
        todo!()
    }
}

/// A compressed, checksummed temporary file of batches. It has no name, so even a crash leaves nothing behind.
/// It holds no buffer: each write goes to the file.
pub struct SpillWriter {}

impl SpillWriter {
    pub fn write(&mut self, _batch: &Batch) -> Result<()> {
        todo!()
    }

    pub fn finish(self) -> SpillFile {
        todo!()
    }
}

/// Cheap to clone; its disk is freed with the last clone and reader.
#[derive(Clone)]
pub struct SpillFile {}

impl SpillFile {
    pub fn rows(&self) -> u64 {
        todo!()
    }

    /// What its batches take in memory, together.
    pub fn flat_bytes(&self) -> u64 {
        todo!()
    }

    /// Yields the batches as they were written, but flat. Any number of readers may run at once.
    pub fn reader(&self) -> SpillReader {
        todo!()
    }
}

pub struct SpillReader {}

impl Iterator for SpillReader {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        todo!()
    }
}
