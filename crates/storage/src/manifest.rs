//! Which files and rows each table has, at every commit since the horizon.
//!
//! Each file knows the commits that added and removed it, and each batch of deleted rows the commit that deleted it.
//! So a version of a table costs only its change, and a snapshot is a filter.
//!
//! Invariant: the manifest is a function of the segment's chain and the horizon alone, so copies agree on it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use columnar::VisibleFile;
use model::{CommitNumber, StorageId};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use crate::conflicts::Move;
use crate::write_set::TableWrites;
use crate::{FileId, FileRecord, Files, WriteSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub file: Arc<FileRecord>,
    pub added: CommitNumber,
    /// When it was replaced, or its last row deleted.
    pub removed: Option<CommitNumber>,
    /// Where its rows went, if it was replaced.
    pub moved: Option<Move>,
    /// Oldest first, and disjoint.
    pub deletes: Vec<(CommitNumber, Arc<RoaringBitmap>)>,
}

impl Entry {
    pub fn live_rows(&self) -> u64 {
        u64::from(self.file.summary.rows).saturating_sub(self.deletes.iter().map(|(_, rows)| rows.len()).sum())
    }

    pub fn deleted_at(&self, snapshot: CommitNumber) -> Option<Arc<RoaringBitmap>> {
        match &self.deletes[..self.deletes.partition_point(|(commit, _)| *commit <= snapshot)] {
            [] => None,
            [(_, only)] => Some(only.clone()),
            several => Some(Arc::new(several.iter().map(|(_, rows)| &**rows).union())),
        }
    }

    fn is_visible_at(&self, snapshot: CommitNumber) -> bool {
        self.added <= snapshot && self.removed.is_none_or(|removed| removed > snapshot)
    }
}

/// A table's files as one statement sees them, oldest first.
#[derive(Clone, Default)]
pub(crate) struct Listing {
    pub ids: Arc<[FileId]>,
    pub files: Arc<[VisibleFile]>,
}

#[derive(Default)]
struct Table {
    entries: Vec<Entry>,
    last_change: CommitNumber,
    /// What every snapshot since `last_change` sees.
    latest: Option<Listing>,
}

#[derive(Default)]
pub(crate) struct Manifest {
    pub applied: CommitNumber,
    pub horizon: CommitNumber,
    tables: BTreeMap<StorageId, Table>,
}

impl Manifest {
    pub fn storages(&self) -> impl Iterator<Item = StorageId> {
        self.tables.keys().copied()
    }

    pub fn entries_of(&self, storage: StorageId) -> &[Entry] {
        self.tables.get(&storage).map_or(&[], |table| &table.entries)
    }

    pub fn by_id(&self, storage: StorageId) -> HashMap<FileId, &Entry> {
        self.entries_of(storage).iter().map(|entry| (entry.file.id, entry)).collect()
    }

    /// Every file that some snapshot can see.
    pub fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.tables.values().flat_map(|table| &table.entries).map(|entry| &entry.file)
    }

    pub fn listing(&mut self, storage: StorageId, snapshot: CommitNumber, files: &Arc<Files>) -> Listing {
        let Some(Table { entries, last_change, latest }) = self.tables.get_mut(&storage) else {
            return Listing::default();
        };
        let list = || {
            let visible = || entries.iter().filter(|entry| entry.is_visible_at(snapshot));
            let view = |entry: &Entry| VisibleFile {
                summary: entry.file.summary.clone(),
                bytes: files.reader(&entry.file),
                deleted: entry.deleted_at(snapshot),
            };
            Listing { ids: visible().map(|entry| entry.file.id).collect(), files: visible().map(view).collect() }
        };
        if snapshot >= *last_change { latest.get_or_insert_with(list).clone() } else { list() }
    }

    /// Adds an entry of a checkpoint.
    pub fn restore(&mut self, storage: StorageId, entry: Entry) {
        let table = self.tables.entry(storage).or_default();
        let last_delete = entry.deletes.last().map(|(commit, _)| *commit);
        table.last_change = table.last_change.max(entry.removed.or(last_delete).unwrap_or(entry.added));
        table.entries.push(entry);
    }

    pub fn apply(&mut self, commit: CommitNumber, writes: &WriteSet) {
        assert!(commit > self.applied, "commit {commit} came after {}", self.applied);
        self.applied = commit;
        for (storage, writes) in &writes.tables {
            self.tables.entry(*storage).or_default().apply(commit, writes);
        }
    }

    /// Forgets what no snapshot at or after `horizon` can see, and the tables in `dropped`.
    pub fn reclaim(&mut self, horizon: CommitNumber, dropped: &[StorageId]) {
        for storage in dropped {
            self.tables.remove(storage);
        }
        if horizon <= self.horizon {
            return;
        }
        self.horizon = horizon;
        for table in self.tables.values_mut() {
            table.entries.retain(|entry| entry.removed.is_none_or(|removed| removed > horizon));
            for entry in &mut table.entries {
                let old = entry.deletes.partition_point(|(commit, _)| *commit <= horizon);
                if old > 1 {
                    let merged = entry.deleted_at(horizon).map(|rows| (entry.deletes[old - 1].0, rows));
                    entry.deletes.splice(..old, merged);
                }
            }
        }
    }
}

impl Table {
    fn apply(&mut self, commit: CommitNumber, writes: &TableWrites) {
        self.last_change = commit;
        self.latest = None;
        let is_replaced = |entry: &Entry| entry.removed.is_none() && writes.replaced.contains_key(&entry.file.id);
        let position = self.entries.iter().position(is_replaced).unwrap_or(self.entries.len());
        let added = writes.added.iter().cloned();
        let added = added.map(|file| Entry { file, added: commit, removed: None, moved: None, deletes: Vec::new() });
        self.entries.splice(position..position, added);

        for entry in &mut self.entries {
            let deleted = writes.deleted.get(&entry.file.id);
            entry.deletes.extend(deleted.map(|rows| (commit, Arc::new(rows.clone()))));
            if is_replaced(entry) || (deleted.is_some() && entry.live_rows() == 0) {
                entry.removed = Some(commit);
                entry.moved = writes.replaced.get(&entry.file.id).cloned();
            }
        }
    }
}
