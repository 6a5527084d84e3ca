//! Moves out of memory the two parts of a manifest that could outgrow it: zones, and deleted rows.
//!
//! A file's summary has a zone for each column, and its deletes can come to a bit for each row. Both are [`Pageable`].
//! Deletes that the horizon has passed are the same to every snapshot, so they are *settled*: they become one bitmap.
//! What is left in memory is some hundreds of bytes for each file, and a hundred for each delete that is not settled.
//!
//! Invariant: settling changes nothing that any snapshot sees, and uses the disk only while it holds no lock.
//!
//! [`Pageable`]: disk::Pageable

use std::sync::Arc;

use columnar::SettledDeletes;
use disk::PageFile;
use model::{CommitNumber, Result, StorageId};

use crate::FileId;
use crate::manifest::{Entry, Manifest, Settled};

/// The entries that need attention, as they were at one moment.
pub(crate) struct Unsettled {
    horizon: CommitNumber,
    entries: Vec<(StorageId, Entry)>,
}

impl Unsettled {
    pub fn of(manifest: &Manifest) -> Unsettled {
        let needs_attention = |entry: &&Entry| {
            !entry.file.summary.is_placed()
                || !entry.deletes_through(manifest.horizon).is_empty()
                || !entry.row_sets().all(|rows| rows.is_placed())
                || entry.settled.as_ref().is_some_and(|settled| !settled.rows.is_placed())
        };
        let of_table = |storage| {
            manifest.entries_of(storage).iter().filter(needs_attention).map(move |entry| (storage, entry.clone()))
        };
        Unsettled { horizon: manifest.horizon, entries: manifest.storages().flat_map(of_table).collect() }
    }

    /// Gives `record` what it should pass to [`Manifest::settle`].
    pub fn settle(self, pages: &Arc<PageFile>, mut record: impl FnMut(StorageId, FileId, Settled)) -> Result<()> {
        for (storage, entry) in self.entries {
            entry.file.parts().for_each(|file| file.summary.place(pages));
            if let Some(&(through, _)) = entry.deletes_through(self.horizon).last() {
                let rows = Arc::new(SettledDeletes::of(&entry.deleted_at(through))?);
                rows.place(pages);
                record(storage, entry.file.id, Settled { through, rows });
            } else if let Some(settled) = &entry.settled {
                settled.rows.place(pages);
            }
            let just_settled = entry.deletes_through(self.horizon).len();
            entry.row_sets().skip(just_settled).for_each(|rows| rows.place(pages));
        }
        Ok(())
    }
}
