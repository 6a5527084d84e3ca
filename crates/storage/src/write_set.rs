//! What a statement or a transaction did to one segment.
//!
//! Invariant: a [`FileId`] names the same bytes for ever and on every copy, so a file can be fetched from whichever
//! copy has it, however old that copy is.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use columnar::FileSummary;
use model::{CommitNumber, Epoch, Result, SqlError, SqlState, StorageId, Term, TxnId, codec};
use protocol::{Label, WriteSetDigest};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_64;

use crate::conflicts::Move;

pub(crate) const LARGEST_WRITE_SET_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    /// The tenure in which the file was written. Only one process writes in a tenure, and it numbers its files, so
    /// `tenure` and `number` together are unique.
    pub tenure: Epoch,
    pub number: u32,
    /// Who wrote it. Once that transaction has ended, a file that the manifest does not name is garbage.
    pub txn: TxnId,
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}-{}", self.tenure, self.number, self.txn.term, self.txn.sequence)
    }
}

impl FileId {
    pub(crate) fn from_name(name: &str) -> Option<FileId> {
        let parts: Vec<u64> = name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let [tenure, number, term, sequence] = parts[..] else { return None };
        let txn = TxnId { term: Term(term), sequence };
        Some(FileId { tenure: Epoch(tenure), number: number.try_into().ok()?, txn })
    }
}

#[derive(Clone, Debug)]
pub struct FileRecord {
    pub id: FileId,
    pub length: u64,
    /// CRC-32 of all its bytes.
    pub checksum: u32,
    pub summary: Arc<FileSummary>,
    /// A small file lives here, in memory and in the log, so that a small commit costs one flush and no file.
    pub inline: Option<Bytes>,
    /// For a [patch](columnar::Patcher): the file whose bytes come before its own. That one has no base.
    pub base: Option<Arc<FileRecord>>,
}

impl FileRecord {
    /// Itself and its base: all that a copy must have in order to read it.
    pub fn parts(self: &Arc<Self>) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.base.iter().chain([self])
    }
}

/// The file that took another's place by a patch, with each row where it was.
///
/// The patch also deletes all of the old file's rows, and that is all that a snapshot or a compaction needs to know.
/// This lets a transaction with an older snapshot still delete those that did not change.
#[derive(Clone, Debug)]
pub(crate) struct Successor {
    pub file: FileId,
    pub changed: Arc<RoaringBitmap>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct TableWrites {
    pub added: Vec<Arc<FileRecord>>,
    /// May name files in `added`.
    pub deleted: BTreeMap<FileId, RoaringBitmap>,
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

    pub fn extend(&mut self, later: &TableWrites) {
        self.read_at = self.read_at.into_iter().chain(later.read_at).min();
        self.added.extend_from_slice(&later.added);
        self.replaced.extend(later.replaced.clone());
        let patched = self.patched.iter().filter(|_| !later.patched.is_empty());
        let earlier: BTreeMap<_, _> = patched.map(|(first, successor)| (successor.file, *first)).collect();
        for (file, next) in &later.patched {
            match earlier.get(file).and_then(|first| self.patched.get_mut(first)) {
                Some(successor) => {
                    successor.file = next.file;
                    *Arc::make_mut(&mut successor.changed) |= &*next.changed;
                }
                None => drop(self.patched.insert(*file, next.clone())),
            }
        }
        for (file, rows) in &later.deleted {
            *self.deleted.entry(*file).or_default() |= rows;
        }
    }

    /// For each file that these writes of `txn` added, the rows that they did not write themselves: those of other
    /// statements in a bundle, and those that a patch of a committed file left as they were.
    pub fn older_rows_of_new_files(mut self, txn: TxnId) -> BTreeMap<FileId, RoaringBitmap> {
        let of_committed = self.patched.iter().filter(|(old, _)| old.txn != txn);
        let changed: BTreeMap<_, _> = of_committed.map(|(_, successor)| (successor.file, &successor.changed)).collect();
        let older_rows = |file: &Arc<FileRecord>| {
            let mut rows = self.deleted.remove(&file.id).unwrap_or_default();
            if let Some(changed) = changed.get(&file.id) {
                rows.insert_range(0..file.summary.rows);
                rows -= &***changed;
            }
            (file.id, rows)
        };
        self.added.iter().map(older_rows).collect()
    }

    /// Leaves out the files that were both written and emptied.
    pub fn drop_emptied_files(&mut self) {
        self.added.retain(|file| {
            let is_emptied = self.deleted.get(&file.id).is_some_and(|rows| rows.len() == u64::from(file.summary.rows));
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
    /// Fails if the write set is too large to send as one message and hold in memory. The limit allows a few hundred
    /// million scattered deletes.
    pub(crate) fn check_size(&self) -> Result<()> {
        if codec::checked_size(self)? <= LARGEST_WRITE_SET_BYTES {
            return Ok(());
        }
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the transaction changes too many rows on one segment")
            .hint("Split it, or build a new table with CREATE TABLE AS."))
    }

    pub fn digest(&self) -> Result<WriteSetDigest> {
        let bytes = codec::to_bytes(&WriteSet { label: None, ..self.clone() });
        Ok(WriteSetDigest(xxh3_64(&bytes.map_err(|error| error.into_sql_error("cannot encode a write set"))?)))
    }

    /// Its new files, and the bases of those that are patches.
    pub fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.tables.values().flat_map(|table| &table.added).flat_map(FileRecord::parts)
    }
}
