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
