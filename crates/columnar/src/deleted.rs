//! The rows of a file that a snapshot does not see.
//!
//! They can come to a bit for each row of a segment, and to far more while an old snapshot keeps each commit's deletes
//! apart. So any of them may be on the disk, and they are loaded only while their file is read.

use std::sync::Arc;

use disk::{PageFile, Pageable};
use model::Result;
use roaring::RoaringBitmap;

/// A file's deleted rows: those that every snapshot lacks, and those of each later change. No row is in two parts.
#[derive(Clone, Default)]
pub struct Deleted {
    pub settled: Option<Arc<SettledDeletes>>,
    pub recent: Vec<Arc<RowSet>>,
}

/// Some rows of one file, which may be on the disk. It is encoded as their bitmap.
#[derive(Debug)]
pub struct RowSet {
    pub(crate) count: u64,
    pub(crate) rows: Pageable<RoaringBitmap>,
}

#[derive(Debug)]
pub struct SettledDeletes {
    pub(crate) count: u64,
    pub(crate) rows: Pageable<RoaringBitmap>,
}

impl Deleted {
    pub fn count(&self) -> u64 {
        let recent: u64 = self.recent.iter().map(|rows| rows.count).sum();
        self.settled.as_ref().map_or(0, |settled| settled.count) + recent
    }

    pub fn is_empty(&self) -> bool {
        self.settled.is_none() && self.recent.is_empty()
    }

    /// Returns all the deleted rows as one bitmap. May read the disk.
    pub fn load(&self) -> Result<Option<Arc<RoaringBitmap>>> {
        let settled = self.settled.iter().map(|settled| &settled.rows);
        union(settled.chain(self.recent.iter().map(|recent| &recent.rows)))
    }

    /// None of the rows may be deleted already.
    pub fn add(&mut self, rows: RoaringBitmap) {
        self.recent.push(RowSet::new(rows));
    }
}

/// Has only one part in memory at a time.
fn union<'a>(mut parts: impl Iterator<Item = &'a Pageable<RoaringBitmap>>) -> Result<Option<Arc<RoaringBitmap>>> {
    let Some(first) = parts.next() else { return Ok(None) };
    let mut rows = first.get()?;
    for part in parts {
        *Arc::make_mut(&mut rows) |= &*part.get()?;
    }
    Ok(Some(rows))
}

impl RowSet {
    pub fn new(rows: RoaringBitmap) -> Arc<RowSet> {
        Arc::new(RowSet { count: rows.len(), rows: Pageable::new(rows) })
    }

    /// May write to the disk.
    pub fn placed(rows: RoaringBitmap, pages: &Arc<PageFile>) -> Arc<RowSet> {
        let set = RowSet::new(rows);
        set.place(pages);
        set
    }

    /// May use the disk, unless there is only one part.
    pub fn union(parts: &[Arc<RowSet>], pages: &Arc<PageFile>) -> Result<Arc<RowSet>> {
        if let [only] = parts {
            return Ok(only.clone());
        }
        let rows = union(parts.iter().map(|part| &part.rows))?;
        Ok(RowSet::placed(rows.map(Arc::unwrap_or_clone).unwrap_or_default(), pages))
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// May read the disk.
    pub fn load(&self) -> Result<Arc<RoaringBitmap>> {
        self.rows.get()
    }

    pub fn is_placed(&self) -> bool {
        self.rows.is_placed()
    }

    pub fn place(&self, pages: &Arc<PageFile>) {
        self.rows.place(pages, held_bytes);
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
