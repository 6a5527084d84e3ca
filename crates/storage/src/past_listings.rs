//! Shares the listings of the past between the statements that are reading them.
//!
//! Statements of one moment share its whole listing, and those of different moments each file that they have in common.
//!
//! Invariant: nothing here outlives its last statement, and the bytes of a file that was kept in the log are paged out.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use columnar::{BlockChecksum, FileBytes, FileSummary, VisibleFile};
use disk::Pageable;
use model::{CommitNumber, Epoch, Result, SqlError, StorageId};
use parking_lot::Mutex;

use crate::listing::Listing;
use crate::past::PastFile;
use crate::{FileId, FileRecord, Store};

/// A commit's number may be used again after a loss, but only in another epoch or with another manifest.
type Moment = (Epoch, u64, CommitNumber);

#[derive(Default)]
pub(crate) struct PastListings {
    listings: WeakMap<(StorageId, Moment), Listing>,
    summaries: WeakMap<FileId, FileSummary>,
    readers: WeakMap<FileId, dyn FileBytes>,
}

/// The values that somebody still holds.
struct WeakMap<K, V: ?Sized>(Mutex<HashMap<K, Weak<V>>>);

impl<K, V: ?Sized> Default for WeakMap<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V: ?Sized> WeakMap<K, V> {
    /// No lock is held during `make`. If two make a value at once, both get the same one.
    fn get_or_make(&self, key: K, make: impl FnOnce() -> Result<Arc<V>>) -> Result<Arc<V>> {
        let found = self.0.lock().get(&key).and_then(Weak::upgrade);
        if let Some(found) = found {
            return Ok(found);
        }
        let made = make()?;
        let mut values = self.0.lock();
        if let Some(found) = values.get(&key).and_then(Weak::upgrade) {
            return Ok(found);
        }
        memory::charge_to_process(|| {
            // This keeps the map within a few times the most values that were ever held at once.
            if values.len() == values.capacity() {
                values.retain(|_, value| value.strong_count() > 0);
                let live = values.len();
                values.reserve(live);
            }
            values.insert(key, Arc::downgrade(&made));
        });
        Ok(made)
    }
}

impl Store {
    /// The caller has checked that the store has applied all that it ever will up to `commit`. May use the disk.
    pub(crate) fn past_listing(&self, storage: StorageId, commit: CommitNumber, epoch: Epoch) -> Result<Arc<Listing>> {
        let moment = (epoch, self.adoptions(), commit);
        // A moment that is gone is refused, even if an earlier statement is still reading it.
        let sources = self.past_sources(storage, commit)?;
        self.past_listings.listings.get_or_make((storage, moment), || {
            let past = sources.read(self.pages())?;
            let files: Vec<_> = past.iter().map(|file| self.shared_view(file)).collect::<Result<_>>()?;
            Ok(Arc::new(Listing { ids: past.iter().map(|file| file.record.id).collect(), files: files.into() }))
        })
    }

    fn shared_view(&self, PastFile { record, deleted, .. }: &PastFile) -> Result<VisibleFile> {
        let PastListings { summaries, readers, .. } = &self.past_listings;
        Ok(VisibleFile {
            summary: summaries.get_or_make(record.id, || Ok(record.summary.clone()))?,
            bytes: readers.get_or_make(record.id, || Ok(self.past_reader(record)))?,
            deleted: deleted.clone(),
        })
    }

    fn past_reader(&self, record: &Arc<FileRecord>) -> Arc<dyn FileBytes> {
        // A record that has another owner is the manifest's, whose budget counts its bytes.
        let is_own = Arc::strong_count(record) == 1 && record.base.is_none();
        let Some(inline) = record.inline.as_ref().filter(|_| is_own) else { return self.files().reader(record) };
        let bytes = Pageable::new(inline.clone());
        bytes.place(self.pages(), |_| usize::MAX);
        Arc::new(PagedFile { id: record.id, bytes })
    }
}

struct PagedFile {
    id: FileId,
    bytes: Pageable<Bytes>,
}

impl FileBytes for PagedFile {
    fn cache_key(&self) -> u64 {
        self.id.cache_key()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let bytes = memory::sharing_state(|| self.bytes.get())?;
        let part = bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        let part = part.ok_or_else(|| SqlError::corrupted(format!("read past the end of file {}", self.id)))?;
        buffer.copy_from_slice(part);
        Ok(())
    }

    /// The history and the page file have checksums of their own, so these are the bytes that were written.
    fn read_other_copy(&self, _offset: u64, _length: usize, _expected: Option<BlockChecksum>) -> Result<Bytes> {
        Err(SqlError::corrupted(format!("file {} is damaged in the history", self.id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_shared_while_it_is_held_and_forgotten_afterwards() {
        let map = WeakMap::<u32, u32>::default();
        let get = |key, value| map.get_or_make(key, || Ok(Arc::new(value))).unwrap();
        let held = get(0, 1);
        (1..10_000).for_each(|key| drop(get(key, 0)));
        assert!(*get(0, 2) == 1 && map.0.lock().capacity() < 100);
        drop(held);
        assert_eq!(*get(0, 3), 3);
    }
}
