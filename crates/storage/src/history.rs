//! Tells what a range of commits did to a segment's files, for the archive.
//!
//! The manifest knows this for every commit since the horizon, and copies agree on it. So whichever copy is the primary
//! can describe any such range, and nothing is logged for the archive's sake.

use std::collections::HashSet;
use std::sync::Arc;

use columnar::RowSet;
use model::{CommitNumber, Result, StorageId};

use crate::footprint::Footprint;
use crate::manifest::Entry;
use crate::{FileId, FileRecord, Store};

/// The commits that are later than `after` and no later than `through`.
#[derive(Clone, Copy)]
pub struct CommitRange {
    /// `None` asks for the snapshot at `through`, as if that one commit had made it.
    pub after: Option<CommitNumber>,
    pub through: CommitNumber,
}

/// A file that some commit of a range added, removed or deleted rows from.
pub struct ChangedFile {
    pub record: Arc<FileRecord>,
    /// Whether the range added it.
    pub is_new: bool,
    pub storage: StorageId,
    position: u32,
}

#[derive(Clone, Debug)]
pub struct FileChange {
    pub storage: StorageId,
    pub file: FileId,
    /// The file's place among those that the storage has at the start of the range, or gains in it.
    pub position: u32,
    pub commit: CommitNumber,
    pub event: FileEvent,
}

#[derive(Clone, Debug)]
pub enum FileEvent {
    Added(Arc<FileRecord>),
    RowsDeleted(Arc<RowSet>),
    Removed,
}

/// What a copy could let go of, if no snapshot needed the commits after some point.
#[derive(Clone, Copy, Debug)]
pub struct HeldBack {
    /// Of lasting tables only.
    pub disk_bytes: u64,
    /// Whether it takes memory or disk that writes may soon need.
    pub is_in_the_way: bool,
}

impl CommitRange {
    /// The answers about this range are exact only while the horizon has not passed this.
    pub fn start(self) -> CommitNumber {
        self.after.unwrap_or(self.through)
    }

    fn contains(self, commit: CommitNumber) -> bool {
        Some(commit) > self.after && commit <= self.through
    }
}

impl Store {
    /// Lists the files that a range changed, in each storage's order. Temporary storages are never restored, and are left out.
    pub fn changed_files(&self, range: CommitRange) -> Vec<ChangedFile> {
        let is_present =
            |entry: &&Entry| entry.added <= range.through && entry.removed.is_none_or(|at| at > range.start());
        let is_changed = |entry: &Entry| {
            let deletes = entry.deletes.iter().map(|(commit, _)| *commit);
            deletes.chain(entry.removed).chain([entry.added]).any(|commit| range.contains(commit))
        };
        self.with_manifest(|manifest, _| {
            let mut changed = Vec::new();
            let lasting = manifest.storages().filter(|storage| !storage.is_temporary());
            for storage in lasting.filter(|storage| manifest.last_change_of(*storage) > range.after) {
                for (position, entry) in (0..).zip(manifest.entries_of(storage).iter().filter(is_present)) {
                    if is_changed(entry) {
                        let is_new = range.contains(entry.added);
                        changed.push(ChangedFile { record: entry.file.clone(), is_new, storage, position });
                    }
                }
            }
            changed
        })
    }

    pub fn has_reclaimed(&self, file: &ChangedFile) -> bool {
        self.entry(file.storage, file.record.id).is_none()
    }

    /// What a range did to one file, in order. There is nothing if the file has been reclaimed. May read the disk.
    pub fn changes_of(&self, file: &ChangedFile, range: CommitRange) -> Result<Vec<FileChange>> {
        let Some(entry) = self.entry(file.storage, file.record.id) else { return Ok(Vec::new()) };
        let added = FileEvent::Added(entry.file.clone());
        let mut events = Vec::new();
        if range.after.is_some() {
            events.push((entry.added, added));
            events.extend(entry.deletes.into_iter().map(|(commit, rows)| (commit, FileEvent::RowsDeleted(rows))));
            events.extend(entry.removed.map(|commit| (commit, FileEvent::Removed)));
            events.retain(|(commit, _)| range.contains(*commit));
        } else {
            events.push((range.through, added));
            let deleted = entry.deleted_at(range.through).load()?.map(Arc::unwrap_or_clone);
            events.extend(deleted.map(|rows| (range.through, FileEvent::RowsDeleted(RowSet::new(rows)))));
        }
        let ChangedFile { storage, position, .. } = *file;
        let change = |(commit, event)| FileChange { storage, file: file.record.id, position, commit, event };
        Ok(events.into_iter().map(change).collect())
    }

    /// Measures what the commits after `after` have made obsolete. They also dropped the storages in `dropped`.
    pub fn held_back(&self, after: CommitNumber, dropped: &[StorageId]) -> HeldBack {
        let dropped: HashSet<_> = dropped.iter().collect();
        let free_bytes = self.files().free_bytes().unwrap_or(u64::MAX);
        self.with_manifest(|manifest, spare_memory_bytes| {
            let mut disk_bytes = 0;
            let mut temporary_bytes = 0;
            let mut memory = Footprint::default();
            for storage in manifest.storages() {
                let is_dropped = dropped.contains(&storage);
                for entry in manifest.entries_of(storage) {
                    let is_obsolete = is_dropped || entry.removed > Some(after);
                    let lives_on_as_base = !is_dropped && entry.successor.is_some() && entry.file.base.is_none();
                    if is_obsolete && !lives_on_as_base {
                        *if storage.is_temporary() { &mut temporary_bytes } else { &mut disk_bytes } +=
                            entry.file.length;
                    }
                    memory.add(is_obsolete.into(), entry.deletes.len() - entry.deletes_through(after).len());
                }
            }
            HeldBack {
                disk_bytes,
                is_in_the_way: memory.is_in_the_way(spare_memory_bytes) || disk_bytes + temporary_bytes > free_bytes,
            }
        })
    }
}
