//! Tells what a copy that is not whole still has, and what it would take to make it whole.

use std::collections::HashMap;
use std::sync::Arc;

use model::{StorageId, TxnId};

use crate::{FileId, FileRecord, Store};

/// A file that the manifest names, and that is missing or damaged here.
pub struct WantedFile {
    pub record: Arc<FileRecord>,
    pub storage: StorageId,
    /// Whether the latest snapshot reads it, if a table still has the storage.
    pub is_current: bool,
}

impl Store {
    pub fn wanted_files(&self) -> HashMap<FileId, WantedFile> {
        let mut parts = Vec::new();
        self.with_manifest(|manifest, _| {
            for storage in manifest.storages() {
                for entry in manifest.entries_of(storage) {
                    let is_current = entry.removed.is_none();
                    parts.extend(entry.file.parts().map(|it| WantedFile { record: it.clone(), storage, is_current }));
                }
            }
        });
        parts.retain(|part| self.files().wants(&part.record));
        // The base of a patch may come twice, and the last mention is kept.
        parts.sort_by_key(|part| part.is_current);
        parts.into_iter().map(|part| (part.record.id, part)).collect()
    }

    /// The transactions whose write sets it has yet to apply.
    pub fn prepared_transactions(&self) -> Vec<TxnId> {
        let logged = &self.state.lock().logged;
        logged.prepared.keys().chain(logged.shelved.keys()).copied().collect()
    }
}
