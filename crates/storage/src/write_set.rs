//! What a statement or a transaction did to one segment.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use columnar::RowSet;
use disk::PageFile;
use model::{CommitNumber, Result, SqlError, StorageId, TxnId};
use protocol::{Label, WriteSetDigest};
use roaring::RoaringBitmap;

use crate::footprint::Footprint;
use crate::moves::Move;
use crate::{FileId, FileRecord, long_records};

/// The most that one message or one appended record holds of a transaction.
pub(crate) const MAX_WRITE_SET_BYTES: usize = 32 << 20;

/// The file that took another's place by a patch, with each row where it was.
///
/// The patch also deletes all of the old file's rows, and that is all that a snapshot or a compaction needs to know.
/// This lets a transaction with an older snapshot still delete those that did not change.
#[derive(Clone, Debug)]
pub(crate) struct Successor {
    pub file: FileId,
    pub changed: Arc<RowSet>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct TableWrites {
    pub added: Vec<Arc<FileRecord>>,
    /// May name files in `added`.
    pub deleted: BTreeMap<FileId, Arc<RowSet>>,
    /// For compaction: the files whose rows, and whose place in the table's order, `added` takes.
    pub replaced: BTreeMap<FileId, Move>,
    pub patched: BTreeMap<FileId, Successor>,
    /// The oldest snapshot in which rows were chosen to be deleted or replaced.
    pub read_at: Option<CommitNumber>,
}

impl TableWrites {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.deleted.is_empty() && self.replaced.is_empty()
    }

    /// Whether it deletes or moves any row.
    pub fn changes_rows(&self) -> bool {
        !self.deleted.is_empty() || !self.replaced.is_empty()
    }

    /// Lets its zones and bitmaps leave memory. May write to the disk.
    pub fn place(&self, pages: &Arc<PageFile>) {
        self.added.iter().flat_map(FileRecord::parts).for_each(|file| file.summary.place(pages));
        let left_behind = self.replaced.values().flat_map(|moved| &moved.left_behind);
        let changed = self.patched.values().map(|successor| &successor.changed);
        self.deleted.values().chain(left_behind).chain(changed).for_each(|rows| rows.place(pages));
    }

    /// What these did together, one after the other. It may use the disk, and loads one file's bitmaps at a time.
    pub fn combine(in_order: &[&TableWrites], pages: &Arc<PageFile>) -> Result<TableWrites> {
        let mut all = TableWrites::default();
        let mut deleted = BTreeMap::<FileId, Vec<_>>::new();
        // By the last successor: the file that was patched first, and the rows that each patch changed.
        let mut patches = BTreeMap::<FileId, (FileId, Vec<_>)>::new();
        for writes in in_order {
            all.read_at = all.read_at.into_iter().chain(writes.read_at).min();
            all.added.extend_from_slice(&writes.added);
            all.replaced.extend(writes.replaced.clone());
            for (file, next) in &writes.patched {
                let (first, mut changed) = patches.remove(file).unwrap_or((*file, Vec::new()));
                changed.push(next.changed.clone());
                patches.insert(next.file, (first, changed));
            }
            for (file, rows) in &writes.deleted {
                deleted.entry(*file).or_default().push(rows.clone());
            }
        }
        for (file, parts) in deleted {
            all.deleted.insert(file, RowSet::union(&parts, pages)?);
        }
        for (file, (first, changed)) in patches {
            all.patched.insert(first, Successor { file, changed: RowSet::union(&changed, pages)? });
        }
        Ok(all)
    }

    /// For each file that these writes of `txn` added, the rows that they did not write themselves: those of other
    /// statements in a bundle, and those that a patch of a committed file left as they were.
    pub fn older_rows_of_new_files(&self, txn: TxnId, pages: &Arc<PageFile>) -> Result<BTreeMap<FileId, Arc<RowSet>>> {
        let of_committed = self.patched.iter().filter(|(old, _)| old.txn != txn);
        let changed: BTreeMap<_, _> = of_committed.map(|(_, successor)| (successor.file, &successor.changed)).collect();
        let older_rows = |file: &Arc<FileRecord>| {
            let Some(changed) = changed.get(&file.id) else {
                let deleted = self.deleted.get(&file.id).cloned();
                return Ok((file.id, deleted.unwrap_or_else(|| RowSet::new(RoaringBitmap::new()))));
            };
            let mut rows = RoaringBitmap::new();
            rows.insert_range(0..file.summary.rows);
            Ok((file.id, RowSet::placed(rows - &*changed.load()?, pages)))
        };
        self.added.iter().map(older_rows).collect()
    }

    /// Leaves out the files that were both written and emptied.
    pub fn drop_emptied_files(&mut self) {
        self.added.retain(|file| {
            let is_emptied =
                self.deleted.get(&file.id).is_some_and(|rows| rows.count() == u64::from(file.summary.rows));
            if is_emptied {
                self.deleted.remove(&file.id);
            }
            !is_emptied
        });
    }
}

/// A prepared transaction.
#[derive(Clone, Debug)]
pub struct WriteSet {
    pub txn: TxnId,
    pub(crate) statements: RoaringBitmap,
    pub(crate) tables: BTreeMap<StorageId, TableWrites>,
    pub(crate) label: Label,
}

impl WriteSet {
    pub fn is_compaction(&self) -> bool {
        self.tables.values().any(|table| !table.replaced.is_empty())
    }

    pub fn digest(&self) -> Result<WriteSetDigest> {
        let (_, hash) = long_records::encode(&WriteSet { label: None, ..self.clone() }, 0, |_| Ok(()))
            .map_err(|error| SqlError::internal(format!("cannot encode a write set: {error}")))?;
        Ok(WriteSetDigest(hash))
    }

    /// Lets its zones and bitmaps leave memory. May write to the disk.
    pub(crate) fn place(&self, pages: &Arc<PageFile>) {
        self.tables.values().for_each(|writes| writes.place(pages));
    }

    /// Estimates the memory that it takes once it is placed.
    pub(crate) fn resident_bytes(&self) -> usize {
        let inline: usize = self.files().filter_map(|file| file.inline.as_ref()).map(Bytes::len).sum();
        let mut footprint = Footprint::default();
        self.tables.values().for_each(|writes| footprint.add_writes(writes));
        inline + footprint.bytes()
    }

    /// Its new files, and the bases of those that are patches.
    pub fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.tables.values().flat_map(|table| &table.added).flat_map(FileRecord::parts)
    }
}
