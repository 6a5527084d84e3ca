//! Brings a transaction's deletes up to date with what has committed since its snapshot.
//!
//! Compaction keeps rows in order, so a row's place in the new files is its rank among the rows that were live. That
//! lets a delete follow its row, whichever of the two commits first. So compaction takes no lock while it works, is not
//! starved by a table that is updated every second, and never makes a REPEATABLE READ transaction fail.
//!
//! Invariant: of two transactions that delete one row, the second fails.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use columnar::VisibleFile;
use model::{CommitNumber, Result, SqlError, SqlState, StorageId};
use roaring::RoaringBitmap;

use crate::manifest::{Entry, Manifest};
use crate::write_set::TableWrites;
use crate::{FileId, FileRecord};

type Rows = BTreeMap<FileId, RoaringBitmap>;

/// Where compaction put one file's rows.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Move {
    pub(crate) left_behind: Option<Arc<RoaringBitmap>>,
    /// The position of its first live row in `outputs`, taken end to end.
    pub(crate) start: u64,
    /// The files that the compaction wrote, in order, each with its number of rows.
    pub(crate) outputs: Arc<[(FileId, u32)]>,
}

impl Move {
    pub fn plan(ids: &[FileId], inputs: &[VisibleFile], outputs: &[Arc<FileRecord>]) -> Result<BTreeMap<FileId, Move>> {
        let outputs: Arc<[_]> = outputs.iter().map(|file| (file.id, file.summary.rows)).collect();
        let mut moves = BTreeMap::new();
        let mut start = 0;
        for (id, input) in ids.iter().zip(inputs) {
            moves.insert(*id, Move { left_behind: input.deleted.load()?, start, outputs: outputs.clone() });
            start += input.live_rows();
        }
        let written: u64 = outputs.iter().map(|(_, rows)| u64::from(*rows)).sum();
        if start == written { Ok(moves) } else { Err(SqlError::internal("compaction changed the number of rows")) }
    }

    /// Maps rows of the replaced file to their places in the new files. Rows that were not copied are left out.
    fn follow(&self, rows: &RoaringBitmap) -> Rows {
        let none = RoaringBitmap::new();
        let left_behind = self.left_behind.as_deref().unwrap_or(&none);
        let positions = (rows - left_behind).into_iter().map(|row| self.start + u64::from(row) - left_behind.rank(row));
        rows_at(&self.outputs, positions)
    }
}

/// The rows at some ascending positions in files taken end to end.
pub(crate) fn rows_at(files: &[(FileId, u32)], positions: impl Iterator<Item = u64>) -> Rows {
    let mut rows = Rows::new();
    let mut file = 0;
    let mut start = 0;
    for position in positions {
        assert!(position >= start, "positions must not go back to an earlier file");
        while position >= start + u64::from(files[file].1) {
            start += u64::from(files[file].1);
            file += 1;
        }
        rows.entry(files[file].0).or_default().insert((position - start) as u32);
    }
    rows
}

/// Fails if a committed row that these writes delete has been deleted since.
pub(crate) fn check(manifest: &Manifest, storage: StorageId, writes: &TableWrites) -> Result<()> {
    let committed = writes.deleted.iter().filter(|(file, _)| manifest.entry(storage, **file).is_some());
    let since = Since { manifest, storage, read_at: writes.read_at };
    since.find_live(committed.map(|(file, rows)| (*file, rows.clone())).collect()).map(drop)
}

/// Makes a whole transaction's writes to a table apply to the manifest as it is now, or fails if they cannot.
pub(crate) fn reconcile(manifest: &Manifest, storage: StorageId, writes: &mut TableWrites) -> Result<()> {
    if writes.deleted.is_empty() && writes.replaced.is_empty() {
        return Ok(());
    }
    let since = Since { manifest, storage, read_at: writes.read_at };
    let own: HashSet<_> = writes.added.iter().map(|file| file.id).collect();
    let committed = writes.deleted.extract_if(.., |file, _| !own.contains(file)).collect();
    let mut deleted: Vec<_> = since.find_live(committed)?.into_iter().collect();
    for (file, moved) in &writes.replaced {
        let entry = since.entry(*file).filter(|entry| entry.moved.is_none()).ok_or_else(concurrent_update)?;
        deleted.extend(entry.deleted_at(manifest.applied).recent.iter().flat_map(|rows| moved.follow(rows)));
    }
    for (file, rows) in deleted {
        *writes.deleted.entry(file).or_default() |= rows;
    }
    writes.drop_emptied_files();
    Ok(())
}

/// What has happened to a table since a transaction read it.
struct Since<'a> {
    manifest: &'a Manifest,
    storage: StorageId,
    read_at: Option<CommitNumber>,
}

impl Since<'_> {
    /// An entry whose settled deletes, which may be on the disk, need no look because the transaction saw them all.
    /// So it is with any, while the transaction either pins its snapshot or holds the table's lock.
    fn entry(&self, file: FileId) -> Option<&Entry> {
        self.manifest.entry(self.storage, file).filter(|entry| entry.settled_through() <= self.read_at)
    }

    /// Follows rows through any number of compactions to the files that hold them now.
    fn find_live(&self, mut sought: Vec<(FileId, RoaringBitmap)>) -> Result<Rows> {
        let mut found = Rows::new();
        while let Some((file, rows)) = sought.pop() {
            let is_live = |entry: &&Entry| entry.deletes.iter().all(|(_, deleted)| deleted.is_disjoint(&rows));
            match &self.entry(file).filter(is_live).ok_or_else(concurrent_update)?.moved {
                Some(moved) => sought.extend(moved.follow(&rows)),
                None => *found.entry(file).or_default() |= rows,
            }
        }
        Ok(found)
    }
}

pub(crate) fn concurrent_update() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}
