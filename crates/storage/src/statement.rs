//! One statement's view of a segment, and its writes.
//!
//! It sees its snapshot and exactly the earlier statements that its stamp names. Its own writes stay inside it until
//! it finishes, so one that fails or is cancelled leaves only files that nothing names.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use columnar::{FileSummary, VisibleFile};
use model::{Result, SegmentStamp, SqlError, StorageId};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use crate::compaction::{self, Rewrite, Weight};
use crate::manifest::Listing;
use crate::write_set::TableWrites;
use crate::{Draft, FileId, FileRecord, Store};

/// The largest file that may be kept in the log.
const INLINE_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct StatementWrites {
    pub tables: BTreeMap<StorageId, TableWrites>,
    pub rewrite: Option<Rewrite>,
}

pub struct Statement {
    store: Arc<Store>,
    stamp: SegmentStamp,
    listings: Mutex<HashMap<StorageId, Listing>>,
    writes: Mutex<StatementWrites>,
}

impl Statement {
    /// The caller has checked that the store has applied the stamp's last commit.
    pub fn begin(store: &Arc<Store>, stamp: SegmentStamp) -> Result<Arc<Statement>> {
        if let Some(own) = &stamp.own {
            store.join_transaction(stamp.epoch, own)?;
        }
        Ok(Arc::new(Statement { store: store.clone(), stamp, listings: Mutex::default(), writes: Mutex::default() }))
    }

    /// The same list each time, oldest first.
    pub fn files(&self, storage: StorageId) -> Result<Arc<[VisibleFile]>> {
        Ok(self.listing(storage)?.files)
    }

    pub fn create_file(self: &Arc<Self>, storage: StorageId) -> Result<FileBuilder> {
        let own = self.stamp.own.as_ref().ok_or_else(|| SqlError::internal("a write outside a transaction"))?;
        let id = FileId { tenure: self.stamp.epoch, number: self.store.next_file_number(), txn: own.txn };
        Ok(FileBuilder { statement: self.clone(), storage, id, buffer: Vec::new(), draft: None })
    }

    /// Deletes rows, by their file's position in [`Statement::files`].
    pub fn delete(&self, storage: StorageId, rows: BTreeMap<u32, RoaringBitmap>) -> Result<()> {
        let Listing { ids, files } = self.listing(storage)?;
        let mut writes = self.writes.lock();
        for (position, mut rows) in rows.into_iter().filter(|(_, rows)| !rows.is_empty()) {
            let file = files.get(position as usize).filter(|file| rows.max() < Some(file.summary.rows));
            let file = file.ok_or_else(|| SqlError::internal("a deleted row is not in the table"))?;
            if file.deleted.as_ref().is_some_and(|deleted| !deleted.is_disjoint(&rows)) {
                return Err(SqlError::internal("a row was deleted twice"));
            }
            rows.optimize();
            *writes.tables.entry(storage).or_default().deleted.entry(ids[position as usize]).or_default() |= rows;
        }
        Ok(())
    }

    /// Makes this statement a compaction, if the table needs one. The caller must then write the live rows of the files
    /// returned, in order, as the statement's only writes.
    pub fn begin_rewrite(&self, storage: StorageId, thorough: bool) -> Result<Option<Arc<[VisibleFile]>>> {
        let Listing { ids, files } = self.listing(storage)?;
        let weights: Vec<_> = files.iter().map(Weight::from).collect();
        let Some(range) = compaction::choose(&weights, thorough) else { return Ok(None) };
        let mut writes = self.writes.lock();
        writes.tables.entry(storage).or_default().replaced = ids[range.clone()].to_vec();
        let inputs = range.clone().map(|position| (ids[position], files[position].deleted.clone())).collect();
        writes.rewrite = Some(Rewrite { storage, inputs });
        Ok(Some(files[range].into()))
    }

    /// Hands the writes to the transaction, and returns whether there were any.
    pub fn finish(&self) -> Result<bool> {
        let writes = std::mem::take(&mut *self.writes.lock());
        if writes.tables.is_empty() {
            return Ok(false);
        }
        if let Some(Rewrite { storage, inputs }) = &writes.rewrite {
            let Listing { ids, files } = self.listing(*storage)?;
            let read = files.iter().zip(ids.iter()).skip_while(|(_, id)| **id != inputs[0].0).take(inputs.len());
            let live_rows: u64 = read.map(|(file, _)| Weight::from(file).live_rows).sum();
            if live_rows != writes.tables[storage].added.iter().map(|file| u64::from(file.summary.rows)).sum() {
                return Err(SqlError::internal("compaction changed the number of rows"));
            }
        }
        let own = self.stamp.own.as_ref().ok_or_else(|| SqlError::internal("a write outside a transaction"))?;
        self.store.add_to_transaction(self.stamp.epoch, own, writes)?;
        Ok(true)
    }

    fn listing(&self, storage: StorageId) -> Result<Listing> {
        let mut listings = self.listings.lock();
        if let Some(listing) = listings.get(&storage) {
            return Ok(listing.clone());
        }
        let mut listing = self.store.listing(storage, self.stamp.snapshot)?;
        if let Some(own) = &self.stamp.own
            && let Some(earlier) = self.store.earlier_writes(own, storage)?
        {
            listing = self.overlay(&listing, earlier)?;
        }
        listings.insert(storage, listing.clone());
        Ok(listing)
    }

    fn overlay(&self, committed: &Listing, mut own: TableWrites) -> Result<Listing> {
        let view = |file: &Arc<FileRecord>| VisibleFile {
            summary: file.summary.clone(),
            bytes: self.store.files().reader(file),
            deleted: None,
        };
        let ids: Arc<[_]> = committed.ids.iter().copied().chain(own.added.iter().map(|file| file.id)).collect();
        let mut files: Vec<_> = committed.files.iter().cloned().chain(own.added.iter().map(view)).collect();
        for (file, id) in files.iter_mut().zip(ids.iter()) {
            if let Some(rows) = own.deleted.remove(id) {
                file.deleted = Some(Arc::new(file.deleted.iter().fold(rows, |rows, committed| rows | &**committed)));
            }
        }
        // The rows would come back, in whichever file replaced theirs.
        if !own.deleted.is_empty() {
            return Err(crate::store::concurrent_update());
        }
        Ok(Listing { ids, files: files.into() })
    }
}

/// A new file. It stays in memory for as long as it might turn out small enough for the log.
pub struct FileBuilder {
    statement: Arc<Statement>,
    storage: StorageId,
    id: FileId,
    buffer: Vec<u8>,
    draft: Option<Draft>,
}

impl FileBuilder {
    /// Adds the file to the statement's writes, unless it has no rows.
    pub fn finish(mut self, summary: FileSummary) -> Result<Option<Arc<FileRecord>>> {
        if summary.rows == 0 {
            return Ok(None);
        }
        let (id, summary) = (self.id, Arc::new(summary));
        let record = if self.draft.is_none() && self.statement.store.admit_inline(self.buffer.len()) {
            let (length, checksum) = (self.buffer.len() as u64, crc32fast::hash(&self.buffer));
            FileRecord { id, length, checksum, summary, inline: Some(Bytes::copy_from_slice(&self.buffer)) }
        } else {
            let draft = self.drain()?;
            let record = FileRecord { id, length: draft.length(), checksum: draft.checksum(), summary, inline: None };
            draft.publish(id)?;
            record
        };
        let record = Arc::new(record);
        self.statement.writes.lock().tables.entry(self.storage).or_default().added.push(record.clone());
        Ok(Some(record))
    }

    fn drain(&mut self) -> io::Result<Draft> {
        let mut draft = self.draft.take().map_or_else(|| self.statement.store.files().draft(), Ok)?;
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
