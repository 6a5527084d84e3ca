//! A file as the rest of a segment knows it: a summary in memory, and bytes somewhere else.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use disk::{FileRange, PageFile, Pageable};
use model::{ColumnNumber, Result, SqlError, Type};
use xxhash_rust::xxh3::xxh3_64;

use crate::Deleted;
use crate::zone::Zone;

/// Where a file's bytes are: on disk, or inline in the log.
pub trait FileBytes: Send + Sync {
    /// Unique in this process and never reused for other bytes: the key for caches.
    fn cache_key(&self) -> u64;
    /// The same on both copies of a segment, and never used there for other rows. A patch leaves it as it was.
    fn rows_key(&self) -> u64 {
        self.cache_key()
    }
    /// Fills `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;
    /// Where these bytes are on the disk, or `None` if they are in memory or cannot be found. They may not lie on both
    /// sides of [`FileSummary::base_bytes`].
    fn on_disk(&self, _bytes: Range<u64>) -> Option<FileRange> {
        None
    }
    /// Called when these bytes could not be read or failed their checksum: fetches another copy's, blocking.
    /// A copy whose bytes fail `expected` is passed over. The reader checks the result too.
    fn read_other_copy(&self, offset: u64, length: usize, expected: Option<BlockChecksum>) -> Result<Bytes>;
}

/// Tells a block's sound bytes from damaged ones.
#[derive(Clone, Copy)]
pub struct BlockChecksum(pub(crate) u32);

impl BlockChecksum {
    pub fn of(bytes: &[u8]) -> BlockChecksum {
        BlockChecksum(checksum(bytes))
    }

    pub fn matches(self, bytes: &[u8]) -> bool {
        checksum(bytes) == self.0
    }
}

/// What the log records about a file, and a segment keeps at hand for each: enough to skip the file.
#[derive(Debug)]
pub struct FileSummary {
    pub rows: u32,
    pub bytes: u64,
    /// Whether its writer would have put no more rows in it, however few bytes it has.
    pub is_full: bool,
    /// The columns by which compaction sorted the rows, if it did. No answer depends on it.
    pub sorted_by: Vec<ColumnNumber>,
    /// If it is a [patch](crate::Patcher), how many of its first bytes are those of another file. Otherwise zero.
    pub base_bytes: u64,
    /// Whether it was written at cluster version 4 or later, and so has its columns in long chunks. A patch has its base's.
    pub is_chunked: bool,
    /// Whether each column has its own part of the [footer](crate::footer).
    pub is_by_column: bool,
    /// The whole footer, or else the parts that lie in this file and not in its base.
    pub(crate) footer: Extent,
    /// Where the sketch is, if the footer is by column. A whole footer says that itself.
    pub(crate) sketch: Option<Extent>,
    pub(crate) columns: Pageable<Vec<ColumnSummary>>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ColumnSummary {
    pub number: ColumnNumber,
    pub ty: Type,
    pub zone: Zone,
    /// Whether it has a key index, so that an index in the catalog would add nothing to this file.
    pub is_indexed: bool,
    /// Its part of the footer, if that is by column.
    pub part: Option<Extent>,
}

impl FileSummary {
    /// The length of the footer. A patch's does not count the parts that it shares with its base.
    pub fn footer_bytes(&self) -> u64 {
        self.footer.length.into()
    }

    /// The file's columns, in the order in which they were written. May read the disk.
    pub fn columns(&self) -> Result<Vec<(ColumnNumber, Type)>> {
        Ok(self.columns.get()?.iter().map(|column| (column.number, column.ty)).collect())
    }

    /// Whether the file holds one of these columns without a key index. May read the disk.
    pub fn lacks_index(&self, indexed: &[ColumnNumber]) -> Result<bool> {
        Ok(self.columns.get()?.iter().any(|column| !column.is_indexed && indexed.contains(&column.number)))
    }

    /// The least and greatest order keys of a column, if the file has any. May read the disk.
    pub fn key_range(&self, number: ColumnNumber) -> Result<Option<(i64, i64)>> {
        let zone = self.columns.get()?.iter().find(|column| column.number == number).map(|column| column.zone);
        Ok(zone.filter(|zone| zone.has_values()).map(|zone| (zone.min, zone.max)))
    }

    pub fn is_placed(&self) -> bool {
        self.columns.is_placed()
    }

    /// Lets the part that grows with the table's width leave memory.
    pub fn place(&self, pages: &Arc<PageFile>) {
        self.columns.place(pages, |columns| (columns.capacity() + 2) * size_of::<ColumnSummary>());
    }
}

/// A file as one snapshot sees it.
#[derive(Clone)]
pub struct VisibleFile {
    pub summary: Arc<FileSummary>,
    pub bytes: Arc<dyn FileBytes>,
    pub deleted: Deleted,
}

impl VisibleFile {
    pub fn live_rows(&self) -> u64 {
        u64::from(self.summary.rows).saturating_sub(self.deleted.count())
    }
}

/// A stretch of a file, and the checksum that its bytes must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Extent {
    pub offset: u32,
    pub length: u32,
    pub(crate) checksum: u32,
}

impl Extent {
    pub fn of(offset: usize, bytes: &[u8]) -> Result<Extent> {
        let offset = Extent::offset_of(offset, bytes.len())?;
        Ok(Extent { offset, length: bytes.len() as u32, checksum: checksum(bytes) })
    }

    /// Narrows the offset of some bytes, provided that their end fits too.
    pub fn offset_of(offset: usize, length: usize) -> Result<u32> {
        match u32::try_from(offset + length) {
            Ok(_) => Ok(offset as u32),
            Err(_) => Err(SqlError::internal("a column file grew past 4 GB")),
        }
    }

    pub fn end(self) -> u32 {
        self.offset + self.length
    }

    pub fn read(self, file: &dyn FileBytes) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.length as usize];
        // What could not be read fails its checksum, and is then fetched from the other copy.
        let _ = file.read_at(self.offset.into(), &mut bytes);
        self.check_or_replace(file, &mut bytes)?;
        Ok(bytes)
    }

    /// Leaves `bytes` as they were written, or fails.
    pub fn check_or_replace(self, file: &dyn FileBytes, bytes: &mut [u8]) -> Result<()> {
        if checksum(bytes) == self.checksum {
            return Ok(());
        }
        let other = file.read_other_copy(self.offset.into(), bytes.len(), Some(BlockChecksum(self.checksum)))?;
        if other.len() != bytes.len() || checksum(&other) != self.checksum {
            let message = format!("invalid block at offset {} of a table's file, on both copies", self.offset);
            return Err(SqlError::corrupted(message));
        }
        bytes.copy_from_slice(&other);
        Ok(())
    }
}

fn checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}
