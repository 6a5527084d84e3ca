//! Bounds the part of a copy's state that is never paged out.
//!
//! That is some hundreds of bytes for each file and each partition, and a hundred for each statement's deletes from a
//! file until the horizon passes them. It is recounted each second, and in between only grows. A statement that would
//! add to it beyond the limit is refused, and all else goes on: queries, compaction, DROP and TRUNCATE.
//!
//! Invariant: the limit leaves room for two manifests, which a copy has while it takes another's.

use model::{Result, SqlError, SqlState};

use crate::manifest::Manifest;
use crate::write_set::TableWrites;

const TABLE_BYTES: usize = 600;
const FILE_BYTES: usize = 600;
const DELETE_BYTES: usize = 120;
/// The last part of the limit is kept for statements that write few files, so that one load does not stop all writes.
const RESERVE_DIVISOR: usize = 6;
const FEW_FILES: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    tables: usize,
    files: usize,
    deletes: usize,
}

impl Footprint {
    pub fn limit_within(memory_cap_bytes: usize) -> usize {
        memory_cap_bytes / 5 * 2
    }

    pub fn of(manifest: &Manifest) -> Footprint {
        let mut footprint = Footprint::default();
        for entries in manifest.storages().map(|storage| manifest.entries_of(storage)) {
            footprint.tables += 1;
            footprint.files += entries.len();
            footprint.deletes += entries.iter().map(|entry| entry.deletes.len()).sum::<usize>();
        }
        footprint
    }

    pub fn add_writes(&mut self, writes: &TableWrites) {
        self.tables += 1;
        self.files += writes.added.len();
        self.deletes += writes.deleted.len() + writes.replaced.len() + writes.patched.len();
    }

    pub fn bytes(&self) -> usize {
        self.tables * TABLE_BYTES + self.files * FILE_BYTES + self.deletes * DELETE_BYTES
    }

    /// For a statement that has made so many files already.
    pub fn admit_file(&mut self, earlier_files: usize, limit_bytes: usize) -> Result<()> {
        let reserved_bytes = if earlier_files < FEW_FILES { 0 } else { limit_bytes / RESERVE_DIVISOR };
        if self.bytes() > limit_bytes - reserved_bytes {
            return Err(self.refusal());
        }
        self.files += 1;
        Ok(())
    }

    /// Deleting rows is a way to be rid of files, so it is refused only if deletes are a good part of the trouble.
    pub fn admit_deletes(&mut self, files: usize, limit_bytes: usize) -> Result<()> {
        if self.bytes() > limit_bytes && self.deletes * DELETE_BYTES > limit_bytes / 8 {
            return Err(self.refusal());
        }
        self.deletes += files;
        Ok(())
    }

    fn refusal(&self) -> SqlError {
        let Footprint { files, deletes, .. } = self;
        SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a segment has no memory to keep track of more changes")
            .detail(format!("It has {files} files, and {deletes} deletes that some transaction does not see."))
            .hint("End long transactions, drop tables or partitions, or raise segment_memory.")
    }
}
