//! The rows of a file that a snapshot does not see.
//!
//! They can come to a bit for each row of a segment. So those that every snapshot lacks, which are nearly all, may be
//! on the disk, and are loaded only while their file is read.

use std::sync::Arc;

use memory::{PageFile, Pageable};
use model::Result;
use roaring::RoaringBitmap;

/// A file's deleted rows: settled ones, which may be on the disk, and recent ones in memory. No row is in both.
#[derive(Clone, Default)]
pub struct Deleted {
    pub settled: Option<Arc<SettledDeletes>>,
    pub recent: Option<Arc<RoaringBitmap>>,
}

#[derive(Debug)]
pub struct SettledDeletes {
    pub(crate) count: u64,
    pub(crate) rows: Pageable<RoaringBitmap>,
}

impl Deleted {
    pub fn count(&self) -> u64 {
        self.settled.as_ref().map_or(0, |settled| settled.count) + self.recent.as_ref().map_or(0, |rows| rows.len())
    }

    /// Returns all the deleted rows as one bitmap. Loading the settled ones may read the disk.
    pub fn load(&self) -> Result<Option<Arc<RoaringBitmap>>> {
        let Some(settled) = &self.settled else { return Ok(self.recent.clone()) };
        let mut rows = settled.rows.get()?;
        if let Some(recent) = &self.recent {
            *Arc::make_mut(&mut rows) |= &**recent;
        }
        Ok(Some(rows))
    }

    pub fn add(&mut self, rows: RoaringBitmap) {
        *Arc::make_mut(self.recent.get_or_insert_default()) |= rows;
    }
}

impl SettledDeletes {
    pub fn of(deleted: &Deleted) -> Result<SettledDeletes> {
        let rows = Arc::unwrap_or_clone(deleted.load()?.unwrap_or_default());
        Ok(SettledDeletes { count: rows.len(), rows: Pageable::new(rows) })
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn is_placed(&self) -> bool {
        self.rows.is_placed()
    }

    pub fn place(&self, pages: &Arc<PageFile>) {
        self.rows.place(pages, held_bytes);
    }
}

/// Estimates the memory that a bitmap takes, including the overhead of each of its containers.
pub(crate) fn held_bytes(rows: &RoaringBitmap) -> usize {
    rows.serialized_size() + 64 * rows.max().map_or(0, |last| (last as usize >> 16) + 1)
}
