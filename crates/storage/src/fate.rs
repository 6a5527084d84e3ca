//! Says what has become of rows since a snapshot: which have been changed, and where the others are now.
//!
//! [`Since::step`] alone reads that from the manifest, for one file. Following its steps forwards finds rows, and
//! carrying the changes back finds those of an old file that are superseded.
//!
//! Invariant: a file has one [`Fate`]. A compaction that commits after a patch of its input leaves that file's rows to
//! the patch. A patch never commits after a compaction of its file, since the session runs such a statement again.

use std::collections::HashMap;
use std::sync::Arc;

use columnar::{Deleted, RowSet};
use disk::PageFile;
use model::{CommitNumber, Result};
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::FileId;
use crate::manifest::Entry;
use crate::moves::{Move, MovedRows, Rows, concurrent_update};

/// Later than every commit.
pub(crate) const LATEST: CommitNumber = CommitNumber(u64::MAX);

/// A row that has been moved more often than this counts as superseded.
const MAX_MOVES: usize = 100;

/// Finds a file of the table in the manifest.
pub(crate) type Lookup<'a> = &'a dyn Fn(FileId) -> Option<Entry>;

/// Where the rows of a file that nobody changed have gone.
enum Fate {
    Stayed,
    Moved(Box<Move>),
    /// To the same places in this file.
    Patched(FileId),
}

struct Step {
    /// The rows that were deleted or updated while they were in the file.
    changed: Vec<Arc<RowSet>>,
    fate: Fate,
}

/// For each compaction, by its first file, the ranks of the rows that were changed after it. `None` stands for all.
type ChangedRanks = HashMap<FileId, Option<RoaringTreemap>>;

/// What has happened to a table since a transaction read it. Every method may read the disk.
pub(crate) struct Since<'a> {
    pub lookup: Lookup<'a>,
    pub read_at: Option<CommitNumber>,
    /// Later commits are left out.
    pub through: CommitNumber,
    pub pages: &'a Arc<PageFile>,
}

impl Since<'_> {
    /// `None` if the manifest has forgotten the file.
    fn step(&self, file: FileId) -> Result<Option<Step>> {
        let Some(entry) = (self.lookup)(file) else { return Ok(None) };
        let is_removed = entry.removed.is_some_and(|removed| removed <= self.through);
        if let Some(successor) = entry.successor.as_ref().filter(|_| is_removed) {
            // A successor has its file's earlier deletes too, so the next step finds those.
            return Ok(Some(Step { changed: vec![successor.changed.clone()], fate: Fate::Patched(successor.file) }));
        }
        let changed = self.deletes(&entry)?;
        Ok(Some(Step { changed, fate: entry.moved.filter(|_| is_removed).map_or(Fate::Stayed, Fate::Moved) }))
    }

    /// The deletes that the transaction may not have seen. Settled ones, which may be on the disk, are among them only
    /// if it has neither kept its snapshot nor locked the whole table.
    pub fn deletes(&self, entry: &Entry) -> Result<Vec<Arc<RowSet>>> {
        let seen = self.read_at.map_or(0, |read_at| entry.deletes_through(read_at).len());
        let recent = entry.deletes_through(self.through).iter().skip(seen);
        let mut unseen: Vec<_> = recent.map(|(_, rows)| rows.clone()).collect();
        if let Some(settled) = entry.settled.as_ref().filter(|settled| Some(settled.through) > self.read_at) {
            let rows = Deleted { settled: Some(settled.rows.clone()), recent: Vec::new() }.load()?;
            unseen.extend(rows.map(|rows| RowSet::new(Arc::unwrap_or_clone(rows))));
        }
        Ok(unseen)
    }

    /// Follows rows through any number of compactions and patches to the files that hold them now, and fails if one has
    /// been changed. Unless it `follows_sorts`, it leaves out a row that has been sorted.
    pub fn find_live(&self, mut sought: Rows, follows_sorts: bool) -> Result<Rows> {
        let mut found = Rows::new();
        while !sought.is_empty() {
            let mut moved_rows = MovedRows::default();
            while let Some((file, rows)) = sought.pop_first() {
                let Step { changed, fate } = self.step(file)?.ok_or_else(concurrent_update)?;
                if overlaps(&rows, &changed)? {
                    return Err(concurrent_update());
                }
                match fate {
                    Fate::Stayed => add_rows(&mut found, file, rows, self.pages)?,
                    Fate::Patched(successor) => add_rows(&mut sought, successor, rows, self.pages)?,
                    Fate::Moved(moved) if moved.permutation.is_some() && !follows_sorts => {}
                    Fate::Moved(moved) => moved_rows.add(&moved, &rows)?,
                }
            }
            sought = moved_rows.follow(self.pages)?;
        }
        Ok(found)
    }

    /// Returns a function that finds the changed rows of a committed file with so many rows. It leaves none out. It
    /// includes others only if they have been moved very often, or sorted in an order that is forgotten.
    pub fn superseded(&self) -> impl FnMut(FileId, u32) -> Result<RoaringBitmap> {
        let mut known = ChangedRanks::new();
        move |file, count| self.superseded_rows(file, count, 0, &mut known)
    }

    fn superseded_rows(
        &self,
        mut file: FileId,
        count: u32,
        moves: usize,
        known: &mut ChangedRanks,
    ) -> Result<RoaringBitmap> {
        let mut rows = RoaringBitmap::new();
        // There may be a patch for each commit since the snapshot, which is too many to recur through.
        let moved = loop {
            let Some(step) = self.step(file)?.filter(|_| moves <= MAX_MOVES) else { return Ok(all_rows(count)) };
            for changed in step.changed {
                rows |= &*changed.load()?;
            }
            match step.fate {
                Fate::Stayed => return Ok(rows),
                Fate::Patched(successor) => file = successor,
                Fate::Moved(moved) => break moved,
            }
        };
        let Some(compaction) = moved.first_output() else { return Ok(rows) };
        if !known.contains_key(&compaction) {
            let mut positions = RoaringTreemap::new();
            let mut start = 0;
            for &(output, count) in moved.outputs.iter() {
                let of_output = self.superseded_rows(output, count, moves + 1, known)?;
                positions.extend(of_output.iter().map(|row| start + u64::from(row)));
                start += u64::from(count);
            }
            known.insert(compaction, moved.ranks_at(positions));
        }
        let changed = known[&compaction].as_ref();
        if !changed.is_some_and(RoaringTreemap::is_empty) {
            let is_changed = |(_, rank): &(u32, u64)| changed.is_none_or(|ranks| ranks.contains(*rank));
            rows.extend(moved.ranked(&all_rows(count))?.filter(is_changed).map(|(row, _)| row));
        }
        Ok(rows)
    }
}

pub(crate) fn all_rows(count: u32) -> RoaringBitmap {
    let mut rows = RoaringBitmap::new();
    rows.insert_range(0..count);
    rows
}

fn overlaps(rows: &RowSet, others: &[Arc<RowSet>]) -> Result<bool> {
    if others.is_empty() {
        return Ok(false);
    }
    let rows = rows.load()?;
    for other in others {
        if !other.load()?.is_disjoint(&rows) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn add_rows(all: &mut Rows, file: FileId, rows: Arc<RowSet>, pages: &Arc<PageFile>) -> Result<()> {
    let parts: Vec<_> = all.remove(&file).into_iter().chain([rows]).collect();
    all.insert(file, RowSet::union(&parts, pages)?);
    Ok(())
}
