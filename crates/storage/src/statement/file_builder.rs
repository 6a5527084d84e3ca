//! Writes one new file of a statement.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use columnar::{FileSummary, RowSet};
use model::{Claim, Result, SqlError, StorageId};
use roaring::RoaringBitmap;

use super::{INLINE_BYTES, Statement};
use crate::listing::Listing;
use crate::write_set::Successor;
use crate::{Draft, FileId, FileRecord};

const COPY_BYTES: usize = 1 << 20;

/// A new file. It stays in memory for as long as it might turn out small enough for the log.
pub struct FileBuilder {
    statement: Arc<Statement>,
    storage: StorageId,
    id: FileId,
    claim: Claim,
    buffer: Vec<u8>,
    draft: Option<Draft>,
}

impl FileBuilder {
    pub(super) fn new(statement: Arc<Statement>, storage: StorageId, id: FileId, claim: Claim) -> Self {
        Self { statement, storage, id, claim, buffer: Vec::new(), draft: None }
    }

    pub fn claim(&self) -> Claim {
        self.claim
    }

    /// Adds the file to the statement's writes, unless it has no rows.
    pub fn finish(self, summary: FileSummary) -> Result<Option<Arc<FileRecord>>> {
        (summary.rows > 0).then(|| self.publish(summary, None)).transpose()
    }

    /// Adds a [patch](columnar::Patcher) of the file at a position in [`Statement::files`], and deletes that file's rows.
    /// Any delete from that file since the snapshot conflicts with it, so its transaction must lock the whole table.
    pub fn finish_patch(
        self,
        summary: FileSummary,
        position: u32,
        mut changed: RoaringBitmap,
    ) -> Result<Arc<FileRecord>> {
        let statement = self.statement.clone();
        let storage = self.storage;
        let Listing { ids, files } = statement.listing(storage)?;
        let old = statement.record(storage, ids[position as usize])?;
        let base = old.base.clone().unwrap_or_else(|| old.clone());
        if summary.base_bytes != base.length || summary.rows != old.summary.rows {
            return Err(SqlError::internal("a patch does not fit its file"));
        }
        let mut deleted = files[position as usize].deleted.load()?.map(Arc::unwrap_or_clone).unwrap_or_default();
        // An earlier part of the statement, such as MERGE's DELETE, may have taken other rows from the file.
        if let Some(rows) = statement.writes.lock().get(&storage).and_then(|table| table.deleted.get(&old.id)) {
            deleted |= &*rows.load()? - &changed;
        }
        let mut live = RoaringBitmap::new();
        live.insert_range(0..summary.rows);
        let record = self.publish(summary, Some(base))?;
        statement.delete(storage, [(position, live - &deleted)].into())?;
        let pages = statement.store.pages();
        let mut writes = statement.writes.lock();
        let table = writes.entry(storage).or_default();
        table.deleted.extend((!deleted.is_empty()).then(|| (record.id, RowSet::placed(deleted, pages))));
        // Without runs, an UPDATE of a whole table would put a bit for each of its rows in memory and in the log.
        changed.optimize();
        table.patched.insert(old.id, Successor { file: record.id, changed: RowSet::placed(changed, pages) });
        Ok(record)
    }

    fn publish(self, summary: FileSummary, base: Option<Arc<FileRecord>>) -> Result<Arc<FileRecord>> {
        let statement = self.statement.clone();
        let storage = self.storage;
        let record = self.finish_copy(Arc::new(summary), base)?;
        statement.writes.lock().entry(storage).or_default().added.push(record.clone());
        Ok(record)
    }

    /// Completes the file without adding it to any table. Unless it is added later, it goes when the transaction ends.
    pub fn finish_copy(mut self, summary: Arc<FileSummary>, base: Option<Arc<FileRecord>>) -> Result<Arc<FileRecord>> {
        let id = self.id;
        summary.place(self.statement.store.pages());
        let record = if self.draft.is_none() && self.statement.admit_inline(self.buffer.len(), self.claim) {
            let length = self.buffer.len() as u64;
            let checksum = crc32fast::hash(&self.buffer);
            FileRecord {
                id,
                length,
                checksum,
                summary,
                inline: Some(Bytes::copy_from_slice(&self.buffer)),
                base,
                origin: None,
                first_origin: None,
            }
        } else {
            let draft = self.drain()?;
            let record = FileRecord {
                id,
                length: draft.length(),
                checksum: draft.checksum(),
                summary,
                inline: None,
                base,
                origin: None,
                first_origin: None,
            };
            draft.publish(id)?;
            record
        };
        Ok(Arc::new(record))
    }

    /// Like [`FileBuilder::finish_copy`], for what is left of a damaged file. It keeps that file's checksum, so that the
    /// damage stays known.
    pub fn finish_remains(mut self, original: &FileRecord, base: Option<Arc<FileRecord>>) -> Result<Arc<FileRecord>> {
        let record = original.clone_as(self.id, base);
        self.drain()?.publish_salvaged(&record)?;
        Ok(Arc::new(record))
    }

    /// Like [`FileBuilder::finish_copy`], with the bytes of a file that this copy has.
    pub fn finish_link(self, original: &Arc<FileRecord>, base: Option<Arc<FileRecord>>) -> Result<Arc<FileRecord>> {
        let files = self.statement.store.files().clone();
        let clone = self.finish_clone(original, base)?;
        files.flush_links(clone.origin.map(|_| &*clone))?;
        Ok(clone)
    }

    /// Completes the file as a link to one here that has the bytes of `original`, if there still is one.
    pub fn try_link(&self, original: &FileRecord, base: Option<Arc<FileRecord>>) -> Result<Option<Arc<FileRecord>>> {
        let files = self.statement.store.files();
        let clone = original.clone_as(self.id, base);
        if !files.has_sound_clone_of(original) || files.link_locally(&clone).is_err() {
            return Ok(None);
        }
        files.flush_links([&clone])?;
        clone.summary.place(self.statement.store.pages());
        Ok(Some(Arc::new(clone)))
    }

    /// Like [`FileBuilder::finish_copy`], with the bytes of `original`. They are copied only if they cannot be linked.
    /// The caller must then [flush the links](crate::Files::flush_links).
    pub(super) fn finish_clone(
        mut self,
        original: &Arc<FileRecord>,
        base: Option<Arc<FileRecord>>,
    ) -> Result<Arc<FileRecord>> {
        let files = self.statement.store.files().clone();
        let clone = original.clone_as(self.id, base.clone());
        if original.inline.is_none() && files.link_locally(&clone).is_ok() {
            return Ok(Arc::new(clone));
        }
        let reader = files.reader(&Arc::new(FileRecord { base: None, ..FileRecord::clone(original) }));
        let read_here = |offset, length| {
            let mut part = vec![0; length];
            reader.read_at(offset, &mut part).map(|()| Bytes::from(part))
        };
        let read_other_copy = |offset, length| reader.read_other_copy(offset, length, None);
        if !self.copy_bytes_of(original, read_here)? && !self.copy_bytes_of(original, read_other_copy)? {
            return Err(SqlError::corrupted(format!("file {} is damaged on every copy", original.id)));
        }
        self.finish_copy(original.summary.clone(), base)
    }

    /// Replaces whatever has been written, and returns whether the new bytes have the checksum of `original`.
    fn copy_bytes_of(&mut self, original: &FileRecord, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<bool> {
        self.draft = None;
        self.buffer.clear();
        let mut hasher = crc32fast::Hasher::new();
        for offset in (0..original.length).step_by(COPY_BYTES) {
            let part = read(offset, COPY_BYTES.min((original.length - offset) as usize))?;
            hasher.update(&part);
            self.write_all(&part)?;
        }
        Ok(hasher.finalize() == original.checksum)
    }

    fn drain(&mut self) -> io::Result<Draft> {
        let mut draft = self.draft.take().map_or_else(|| self.statement.store.files().draft(self.claim), Ok)?;
        if self.id.is_temporary() {
            draft = draft.temporary();
        }
        draft.append(&self.buffer)?;
        self.buffer.clear();
        Ok(draft)
    }
}

impl Write for FileBuilder {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() + bytes.len() <= INLINE_BYTES {
            self.buffer.extend_from_slice(bytes);
        } else {
            let draft = self.drain()?;
            self.draft.insert(draft).append(bytes)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
