//! Bounds the part of a copy's state that is never paged out.
//!
//! That is some hundreds of bytes for each file and each partition, and a hundred for each statement's deletes from a
//! file until the horizon passes them. It is recounted each second, and in between grows by all that the next count will find.
//! A statement that would add to it beyond the limit is refused, and all else goes on: queries, compaction, DROP and TRUNCATE.
//!
//! Invariant: the limit leaves room for a copy to take another's manifest, which shares with its own all that they both have.

use bytes::Bytes;
use model::{SqlError, SqlState};

use crate::compaction::{FILES_WORTH_MERGING, TINY_BYTES};
use crate::manifest::{Entry, Manifest};
use crate::write_set::{TableWrites, WriteSet};

const TABLE_BYTES: usize = 600;
const FILE_BYTES: usize = 600;
const DELETE_BYTES: usize = 120;
/// The last part of the limit is kept for transactions that write little, so that one load does not stop all writes.
const RESERVE_DIVISOR: usize = 6;
pub(crate) const FEW_WRITES: usize = 8;
const MANY_STATEMENTS: usize = 1000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    tables: usize,
    files: usize,
    deletes: usize,
}

impl Footprint {
    pub fn new(files: usize, deletes: usize) -> Footprint {
        Footprint { tables: 0, files, deletes }
    }

    /// The same with the entry that a statement gets for each storage that it writes, if this is its first write there.
    pub fn with_table(self, is_first: bool) -> Footprint {
        Footprint { tables: self.tables + usize::from(is_first), ..self }
    }

    pub fn has_files(&self) -> bool {
        self.files > 0
    }

    pub fn limit_within(memory_cap_bytes: usize) -> usize {
        memory_cap_bytes / 5 * 2
    }

    pub fn of(manifest: &Manifest) -> Footprint {
        let mut footprint = Footprint::default();
        for entries in manifest.storages().map(|storage| manifest.entries_of(storage)) {
            footprint.add_table(entries);
        }
        footprint
    }

    /// What would go if the horizon were the latest commit.
    pub fn obsolete_in(manifest: &Manifest) -> Footprint {
        let mut footprint = Footprint::default();
        for entry in manifest.storages().flat_map(|storage| manifest.entries_of(storage)) {
            footprint.add(entry.removed.is_some().into(), entry.deletes.len());
        }
        footprint
    }

    /// The tiny files that compaction is sure to merge.
    pub fn mergeable_in(manifest: &Manifest) -> Footprint {
        let is_tiny = |entry: &&Entry| entry.removed.is_none() && entry.file.summary.bytes <= TINY_BYTES;
        let mergeable = |storage| manifest.entries_of(storage).iter().filter(is_tiny).skip(FILES_WORTH_MERGING).count();
        Footprint { files: manifest.storages().map(mergeable).sum(), ..Footprint::default() }
    }

    pub fn is_in_the_way(&self, spare_bytes: usize) -> bool {
        4 * self.bytes() > spare_bytes
    }

    pub fn add_table(&mut self, entries: &[Entry]) {
        self.tables += 1;
        self.add(entries.len(), entries.iter().map(|entry| entry.deletes.len()).sum());
    }

    pub fn merge(&mut self, other: Footprint) {
        self.tables += other.tables;
        self.add(other.files, other.deletes);
    }

    pub fn add_writes(&mut self, writes: &TableWrites) {
        self.tables += 1;
        self.files += writes.added.len();
        self.deletes += writes.deleted.len() + writes.replaced.len() + writes.patched.len();
    }

    pub fn add(&mut self, files: usize, deletes: usize) {
        self.files += files;
        self.deletes += deletes;
    }

    /// How much it may grow before any statement is refused.
    pub fn spare_bytes(&self, limit_bytes: usize) -> usize {
        (limit_bytes - limit_bytes / RESERVE_DIVISOR).saturating_sub(self.bytes())
    }

    pub fn bytes(&self) -> usize {
        self.tables * TABLE_BYTES + self.files * FILE_BYTES + self.deletes * DELETE_BYTES
    }

    /// Deleting rows is a way to be rid of files, so it is refused only if deletes are a good part of the trouble.
    pub fn may_refuse_deletes(&self, earlier: usize, limit_bytes: usize) -> bool {
        self.deletes * DELETE_BYTES > limit_bytes / 8 || earlier >= MANY_STATEMENTS
    }

    /// `earlier` is how many statements and files the transaction has behind it.
    pub fn is_full(&self, earlier: usize, limit_bytes: usize) -> bool {
        let reserved_bytes = if earlier < FEW_WRITES { 0 } else { limit_bytes / RESERVE_DIVISOR };
        self.bytes() > limit_bytes - reserved_bytes
    }

    pub fn refusal(&self) -> SqlError {
        let Footprint { files, deletes, .. } = self;
        SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a segment has no memory to keep track of more changes")
            .detail(format!("It has {files} files, and {deletes} deletes that some transaction does not see."))
            .hint("End long transactions, drop tables or partitions, or raise segment_memory.")
    }
}

impl WriteSet {
    /// Estimates the memory that it takes once it is placed.
    pub(crate) fn resident_bytes(&self) -> usize {
        let inline: usize = self.files().filter_map(|file| file.inline.as_ref()).map(Bytes::len).sum();
        let mut footprint = Footprint::default();
        self.tables.values().for_each(|writes| footprint.add_writes(writes));
        inline + footprint.bytes()
    }
}
