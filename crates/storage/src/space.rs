//! Measures what a copy takes of its disk, and what a rewrite would give back.
//!
//! Invariant: files that share their bytes count once, and bytes count as freed only if no other file keeps them.

use std::collections::{HashMap, HashSet};

use model::{Claim, CommitNumber, StorageId};
use protocol::CopySpace;

use crate::clones::Content;
use crate::manifest::Entry;
use crate::{FileId, Store};

/// Once merges have stopped, a copy's small commits may take so small a part of the reserve. Many copies share it.
const RESERVE_PARTS_FOR_SMALL_COMMITS: u64 = 64;

/// Why the rewrite of a file would not free it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Sharing {
    /// Clones have it too, but so few of its rows are left in all that rewriting each would give room back.
    UntilAllAreRewritten,
    /// A clone or a named snapshot keeps it.
    Kept,
}

impl Store {
    /// Uses the disk, and looks at every file.
    pub fn measure_space(&self) -> std::io::Result<CopySpace> {
        let files: Vec<_> = self.state.lock().logged.manifest.files().cloned().collect();
        self.files.forget_absent_clones();
        files.iter().filter(|file| self.files.has(file)).for_each(|file| self.files.note_clone(file));
        let named: HashSet<_> = files.iter().map(|file| file.id).collect();
        let mut contents = HashMap::<_, (u64, bool)>::new();
        // Before version 7 a clone named only its parent, and is then counted with that.
        let counts_with_parent = |file: &crate::FileRecord| {
            file.first_origin.is_none() && file.origin.is_some_and(|origin| named.contains(&origin))
        };
        for file in files.iter().filter(|file| !counts_with_parent(file)) {
            contents.entry(file.content()).or_insert((file.length, false)).1 |= self.files.has(file);
        }
        Ok(CopySpace {
            stored_bytes: contents.values().map(|(length, _)| length).sum(),
            missing_bytes: contents.values().filter(|(_, is_here)| !is_here).map(|(length, _)| length).sum(),
            history_bytes: self.files.undo_log().sheddable_bytes(),
            disk: self.files.disk_space()?,
        })
    }

    /// Those of a table's files that would outlast their rewrite. It looks at every file of every table.
    pub(crate) fn shared_files(&self, storage: StorageId) -> HashMap<FileId, Sharing> {
        let retention = self.files.undo_log().orders().map(|orders| orders.retention).unwrap_or_default();
        let manifest = &self.state.lock().logged.manifest;
        let live = |storage| manifest.entries_of(storage).iter().filter(|entry| entry.removed.is_none());
        let content = |entry: &Entry| entry.file.base.as_ref().unwrap_or(&entry.file).content();
        let mut holders: HashMap<Content, (u32, u64)> = live(storage).map(|entry| (content(entry), (0, 0))).collect();
        for entry in manifest.storages().flat_map(live) {
            if let Some((files, rows)) = holders.get_mut(&content(entry)) {
                *files += 1;
                *rows += entry.live_rows();
            }
        }
        let sharing = |entry: &Entry| match holders[&content(entry)] {
            _ if retention.names_any(entry.added..CommitNumber(u64::MAX)) => Some(Sharing::Kept),
            (1, _) => None,
            (_, rows) if rows < u64::from(entry.file.summary.rows) => Some(Sharing::UntilAllAreRewritten),
            _ => Some(Sharing::Kept),
        };
        live(storage).filter_map(|entry| Some((entry.file.id, sharing(entry)?))).collect()
    }

    /// Whether new rows may go to the log. They stop a little below the floor of merges, which leaves the rest of the
    /// reserve to the steps that give room back.
    pub(crate) fn has_room_for_small_commit(&self, bytes: u64) -> bool {
        let Ok(disk) = crate::disk::free_and_total(&self.folder) else { return true };
        let mut taken = self.reserve_taken_by_small_commits.lock();
        if disk.room_for(Claim::Committed) > 0 {
            *taken = 0;
            return true;
        }
        let fits = *taken + bytes <= disk.reserve_bytes() / RESERVE_PARTS_FOR_SMALL_COMMITS;
        *taken += if fits { bytes } else { 0 };
        fits
    }
}
