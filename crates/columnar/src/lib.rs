//! The immutable column file, its statistics and its scan.

use std::sync::Arc;

use bytes::Bytes;
use model::statistics::TableStatistics;
use model::{Batch, ColumnNumber, Result, Type};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

// ---- The agreed interface. Move each item to the module that implements it, and add the scan. ----

/// Where a file's bytes are: on disk, or inline in the log.
pub trait FileBytes: Send + Sync {
    /// Unique in this process and never reused for other bytes: the key for caches.
    fn cache_key(&self) -> u64;
    /// Fills `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;
    /// Called when these bytes failed their checksum: fetches the other copy's, blocking. The reader checks those too.
    fn read_other_copy(&self, offset: u64, length: usize) -> Result<Bytes>;
}

/// What the log records about a file, and a segment keeps in memory for each: small, and enough to skip the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileSummary {
    pub rows: u32,
    pub bytes: u64,
}

/// A file as one snapshot sees it.
#[derive(Clone)]
pub struct VisibleFile {
    pub summary: Arc<FileSummary>,
    pub bytes: Arc<dyn FileBytes>,
    pub deleted: Option<Arc<RoaringBitmap>>,
}

/// Encodes batches into one file, holding no more than one row group.
pub struct FileWriter<W> {
    _out: W,
}

impl<W: std::io::Write> FileWriter<W> {
    pub fn new(_out: W, _columns: &[(ColumnNumber, Type)], _memory: &memory::Account) -> Result<Self> {
        todo!()
    }

    pub fn write(&mut self, _batch: &Batch) -> Result<()> {
        todo!()
    }

    /// Whether the file is as large as files should be, and the next rows should begin another.
    pub fn is_full(&self) -> bool {
        todo!()
    }

    pub fn finish(self) -> Result<(W, FileSummary)> {
        todo!()
    }
}

/// Mergeable statistics of any number of files, of a size that does not grow with them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sketch {}

impl Sketch {
    /// Reads footers only; of very many files, a sample.
    pub fn of_files(_files: &[VisibleFile]) -> Result<Sketch> {
        todo!()
    }

    pub fn merge(&mut self, _other: &Sketch) {
        todo!()
    }

    pub fn statistics(&self) -> TableStatistics {
        todo!()
    }
}

/// What a scan reads, and what it outputs.
pub struct ScanRequest<'a> {
    pub files: Arc<[VisibleFile]>,
    pub plan: &'a plan::physical::Scan,
    /// Any of the plan's columns, in any order.
    pub output: &'a [expr::ColumnId],
    pub segment: model::SegmentId,
    pub context: &'a expr::Context,
    /// The run-time filters that are ready, with the scanned column of each. They reject NULLs.
    pub key_filters: Vec<(expr::ColumnId, Arc<KeyFilter>)>,
    pub memory: &'a memory::Account,
}

/// Shared by the workers of a pipeline.
pub struct Scan {}

impl Scan {
    /// Prunes by the files' summaries, and reads nothing.
    pub fn new(_request: ScanRequest<'_>) -> Result<Arc<Scan>> {
        todo!()
    }

    /// About how many rows, before filters, no cursor has taken yet.
    pub fn rows_left(&self) -> u64 {
        todo!()
    }

    /// About how many more cursors could find work.
    pub fn morsels_left(&self) -> usize {
        todo!()
    }

    /// One for each worker. It holds no buffers until its first `next`.
    pub fn cursor(self: &Arc<Self>) -> ScanCursor {
        todo!()
    }
}

pub struct ScanCursor {}

impl ScanCursor {
    /// Does a bounded amount of work. A batch without rows means "still working", and `None` is the end.
    #[allow(clippy::should_implement_trait)]
    pub fn next(&mut self) -> Result<Option<Batch>> {
        todo!()
    }
}

/// Gathers a join's build keys. It never holds more than about `max_bytes`, which its owner accounts for.
pub struct KeyFilterBuilder {}

impl KeyFilterBuilder {
    /// A good `max_bytes`.
    pub const DEFAULT_BYTES: usize = 512 << 10;

    pub fn new(_layout: model::Layout, _max_bytes: usize) -> Self {
        todo!()
    }

    /// Takes keys as they are, not `comparable`. NULLs are ignored: a join in which NULLs match must not filter.
    pub fn insert(&mut self, _keys: &dyn arrow::array::Array) {
        todo!()
    }

    pub fn merge(&mut self, _other: KeyFilterBuilder) {
        todo!()
    }

    pub fn held_bytes(&self) -> usize {
        todo!()
    }

    /// `shares` is how many filters like this one will be merged: the number of sites, or 1.
    pub fn finish(self, _shares: usize) -> KeyFilter {
        todo!()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyFilter {}

impl KeyFilter {
    /// Lets through whatever either did.
    pub fn merge(&mut self, _other: &KeyFilter) {
        todo!()
    }

    pub fn held_bytes(&self) -> usize {
        todo!()
    }
}

/// Reads the live rows of some files in order, as batches of `columns`, for a [`FileWriter`] to write anew.
/// Each step does bounded work, and may give a batch without rows.
pub fn live_rows(
    _files: Arc<[VisibleFile]>,
    _columns: &[model::catalog::TableColumn],
    _memory: &memory::Account,
) -> Result<ScanCursor> {
    todo!()
}

impl FileSummary {
    /// The file's columns, in the order in which they were written.
    pub fn columns(&self) -> Vec<(ColumnNumber, Type)> {
        todo!()
    }
}

/// Like [`live_rows`], for a caller without the catalog: the batches have the [`FileSummary::columns`] of the files,
/// which must all have the same.
pub fn live_rows_as_written(_files: Arc<[VisibleFile]>, _memory: &memory::Account) -> Result<ScanCursor> {
    todo!()
}
