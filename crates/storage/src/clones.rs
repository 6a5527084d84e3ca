//! Knows which files have the same bytes, so that a copy stores those once.
//!
//! A clone, and a file that a restore or a follower has brought, names the first file that had its bytes. That one may be
//! long gone, and so may any between.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::{FileId, FileRecord};

/// Equal for files that have the same bytes by descent. Ids from another cluster's archive may repeat, hence the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Content {
    first: FileId,
    length: u64,
    checksum: u32,
}

impl FileRecord {
    /// The first file that had its bytes, as far as is known.
    pub fn first_id(&self) -> FileId {
        self.first_origin.or(self.origin).unwrap_or(self.id)
    }

    pub(crate) fn content(&self) -> Content {
        Content { first: self.first_id(), length: self.length, checksum: self.checksum }
    }

    /// The record of a further file with its bytes.
    pub fn clone_as(&self, id: FileId, base: Option<std::sync::Arc<FileRecord>>) -> FileRecord {
        let first_origin = self.origin.map(|_| self.first_id());
        FileRecord { id, base, origin: Some(self.id), first_origin, ..self.clone() }
    }
}

/// The files that have an origin, by their content. Any of them may be missing.
#[derive(Default)]
pub(crate) struct Clones(Mutex<HashMap<Content, Vec<FileId>>>);

impl Clones {
    pub fn note(&self, file: &FileRecord) {
        if file.origin.is_some() && file.inline.is_none() {
            let mut clones = self.0.lock();
            let ids = clones.entry(file.content()).or_default();
            if let Err(position) = ids.binary_search(&file.id) {
                ids.insert(position, file.id);
            }
        }
    }

    pub fn with_content_of(&self, file: &FileRecord) -> Vec<FileId> {
        self.0.lock().get(&file.content()).cloned().unwrap_or_default()
    }

    pub fn retain(&self, is_kept: impl Fn(FileId) -> bool) {
        self.0.lock().retain(|_, ids| {
            ids.retain(|id| is_kept(*id));
            !ids.is_empty()
        });
    }
}
