//! What the executor asks of a segment's storage.

use std::collections::BTreeMap;

use columnar::{FileList, FileSummary, VisibleFile};
use futures::FutureExt;
use futures::future::BoxFuture;
use model::{ObjectId, Result, SegmentId, Since, SqlError, SqlState, StorageId};
use plan::logical::ScanColumn;
use plan::physical::{Scan, TableRef};
use roaring::RoaringBitmap;

/// A scan of a table's changes is refused if they are more than this and a quarter of its rows. It is better read whole.
const FEW_CHANGES: u64 = 10_000;

/// One segment's tables, as one statement sees them. Its methods may use the disk but never the network.
pub trait Tables: Send + Sync {
    /// Lists the visible files of `storage`, oldest first. The list omits this statement's own writes, so every call
    /// returns the same list.
    fn files(&self, storage: StorageId) -> Result<FileList>;
    /// Lists only those that are new since some point.
    fn files_since(&self, storage: StorageId, since: Since) -> Result<FileList>;
    fn create_file(&self, storage: StorageId) -> Result<Box<dyn NewFile>>;
    /// Deletes rows, by their file's position in [`Tables::files`].
    fn delete(&self, storage: StorageId, rows: BTreeMap<u32, RoaringBitmap>) -> Result<()>;
    /// The rows that have been given to [`Tables::delete`] so far.
    fn deleted(&self, storage: StorageId) -> Result<BTreeMap<u32, RoaringBitmap>>;

    /// See [`crate::RowNaming::is_tentative`].
    fn is_tentative(&self) -> bool {
        false
    }

    /// Hands over the changes so far as one statement, and goes on under the next number.
    fn end_round(&self) -> Result<()> {
        Err(SqlError::internal("these tables cannot be written in rounds"))
    }

    /// Has another thread send the mirror all that has been handed over. Resolves to whether the mirror has it.
    fn mirror_rounds(&self) -> BoxFuture<'static, bool> {
        std::future::ready(false).boxed()
    }

    /// How many tables and partitions it has changed since the last round was handed over.
    fn storages_written(&self) -> usize {
        0
    }

    /// Called on the worker that has just ended the plan, if that succeeded. It may read the disk.
    fn end_plan(&self) -> Result<()> {
        Ok(())
    }

    /// The files that a scan or a fetch reads on this segment. It reads none of a replicated table's partial copy.
    fn files_to_read(&self, table: &TableRef, here: SegmentId) -> Result<FileList> {
        if table.is_replicated && here.0 >= table.segments {
            return Ok(FileList::default());
        }
        let storages: Vec<_> = table.partitioning.storages().collect();
        let Some(since) = table.since else { return self.files_of_all(&storages) };
        let lists = storages.iter().map(|storage| self.files_since(*storage, since));
        let files = FileList::concat(&lists.collect::<Result<Vec<_>>>()?);
        if let Since::Added(_) | Since::Removed(_) = since {
            let rows = |files: &FileList| files.iter().map(VisibleFile::live_rows).sum::<u64>();
            if rows(&files) > FEW_CHANGES.max(rows(&self.files_of_all(&storages)?) / 4) {
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "too many rows have changed"));
            }
        }
        Ok(files)
    }

    /// The files of a table's partitions, one partition after another. A row id is a position in this list in its high
    /// 32 bits, and a row of that file in its low 32.
    fn files_of_all(&self, storages: &[StorageId]) -> Result<FileList> {
        if let [only] = storages {
            return self.files(*only);
        }
        let lists = storages.iter().map(|storage| self.files(*storage));
        Ok(FileList::concat(&lists.collect::<Result<Vec<_>>>()?))
    }

    /// For a scan that reads `tableoid`: each partition's id, with the position in [`Tables::files_to_read`] at which its files end.
    fn partition_ends(&self, scan: &Scan) -> Result<Vec<(usize, ObjectId)>> {
        let is_wanted = scan.columns.iter().any(|(_, source)| *source == ScanColumn::PartitionId);
        let mut ends = Vec::new();
        let mut end = 0;
        for partition in scan.table.partitioning.partitions.iter().filter(|_| is_wanted) {
            end += match scan.table.since {
                Some(since) => self.files_since(partition.storage, since)?.len(),
                None => self.files(partition.storage)?.len(),
            };
            ends.push((end, partition.id.unwrap_or_default()));
        }
        Ok(ends)
    }
}

/// A file that is dropped unfinished is removed.
pub trait NewFile: std::io::Write + Send {
    fn finish(self: Box<Self>, summary: FileSummary) -> Result<()>;
    /// Puts a [patch](columnar::Patcher) in the place of the file at a position in [`Tables::files`].
    fn finish_patch(self: Box<Self>, summary: FileSummary, position: u32, changed: RoaringBitmap) -> Result<()>;
}
