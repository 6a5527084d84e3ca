//! Which files and rows each table has, at every commit since the horizon.
//!
//! Each file knows the commits that added and removed it, and each batch of deleted rows the commit that deleted it.
//! So a version of a table costs only its change, and a snapshot is a filter.
//!
//! Any bitmap may be on the disk, and nothing here reads one. Deletes that the horizon has passed are
//! [`crate::settling`]'s to merge.
//!
//! Invariant: what the manifest shows is a function of the segment's chain and the horizon alone, so copies agree on it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use columnar::{Deleted, RowSet, SettledDeletes};
use model::{CommitNumber, StorageId, TxnId};

use crate::listing::{Listing, Listings};
use crate::moves::Move;
use crate::write_set::{Successor, TableWrites};
use crate::{FileId, FileRecord, Files, WriteSet};

/// A table's first entries are searched one by one, since most partitions have no more.
const UNINDEXED: usize = 8;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub file: Arc<FileRecord>,
    pub added: CommitNumber,
    /// When it was replaced, or its last row deleted.
    pub removed: Option<CommitNumber>,
    /// Where its rows went, if it was replaced.
    pub moved: Option<Box<Move>>,
    pub successor: Option<Box<Successor>>,
    pub settled: Option<Box<Settled>>,
    /// The deletes that are newer than `settled`, oldest first. No row appears in two of them.
    pub deletes: Vec<(CommitNumber, Arc<RowSet>)>,
}

/// All of a file's deletes up to one that the horizon has passed.
#[derive(Clone, Debug)]
pub(crate) struct Settled {
    pub through: CommitNumber,
    pub rows: Arc<SettledDeletes>,
}

impl Entry {
    pub fn live_rows(&self) -> u64 {
        let recent: u64 = self.deletes.iter().map(|(_, rows)| rows.count()).sum();
        let settled = self.settled.as_ref().map_or(0, |settled| settled.rows.count());
        u64::from(self.file.summary.rows).saturating_sub(settled + recent)
    }

    pub fn deletes_through(&self, commit: CommitNumber) -> &[(CommitNumber, Arc<RowSet>)] {
        &self.deletes[..self.deletes.partition_point(|(deleted, _)| *deleted <= commit)]
    }

    /// Its bitmaps, but for the settled deletes.
    pub fn row_sets(&self) -> impl Iterator<Item = &Arc<RowSet>> {
        let left_behind = self.moved.iter().flat_map(|moved| &moved.left_behind);
        let changed = self.successor.iter().map(|successor| &successor.changed);
        self.deletes.iter().map(|(_, rows)| rows).chain(left_behind).chain(changed)
    }

    /// Returns the rows that are deleted as of `snapshot`. All settled deletes are included, so the answer is exact
    /// only if the snapshot is no older than the horizon.
    pub fn deleted_at(&self, snapshot: CommitNumber) -> Deleted {
        let recent = self.deletes_through(snapshot).iter().map(|(_, rows)| rows.clone()).collect();
        Deleted { settled: self.settled.as_ref().map(|settled| settled.rows.clone()), recent }
    }

    /// Uses the record and the bitmaps of `twin`, the same file's entry in another manifest, wherever they are equal.
    /// May read the disk.
    fn share_with(&mut self, twin: &Entry) {
        if (self.file.length, self.file.checksum) == (twin.file.length, twin.file.checksum)
            && self.file.inline == twin.file.inline
        {
            self.file = twin.file.clone();
        }
        for (commit, rows) in &mut self.deletes {
            if let Some((_, twins)) = twin.deletes_through(*commit).last()
                && !Arc::ptr_eq(rows, twins)
                && matches!((rows.load(), twins.load()), (Ok(own), Ok(other)) if own == other)
            {
                *rows = twins.clone();
            }
        }
    }

    pub fn settled_through(&self) -> Option<CommitNumber> {
        self.settled.as_ref().map(|settled| settled.through)
    }

    pub fn last_change(&self) -> CommitNumber {
        let last_delete = self.deletes.last().map(|(commit, _)| *commit);
        [self.removed, last_delete, self.settled_through()].into_iter().flatten().fold(self.added, Ord::max)
    }

    pub fn is_visible_at(&self, snapshot: CommitNumber) -> bool {
        self.added <= snapshot && self.removed.is_none_or(|removed| removed > snapshot)
    }
}

#[derive(Default)]
struct Table {
    entries: Vec<Entry>,
    /// The index of each file in `entries` from [`UNINDEXED`] on, so that the cost of a small commit does not grow with the table.
    positions: HashMap<FileId, u32>,
    last_change: CommitNumber,
    listings: Listings,
}

#[derive(Default)]
pub(crate) struct Manifest {
    pub applied: CommitNumber,
    /// The transaction that committed as `applied`.
    pub last_txn: Option<TxnId>,
    pub horizon: CommitNumber,
    /// It has forgotten nothing of a later commit, so the [undo log](crate::undo) need go no further.
    pub retired_through: Option<CommitNumber>,
    /// No entry is left that a commit up to this removed. A copy that is behind applies commits below its horizon.
    forgotten_through: CommitNumber,
    tables: BTreeMap<StorageId, Table>,
}

impl Manifest {
    pub fn storages(&self) -> impl Iterator<Item = StorageId> {
        self.tables.keys().copied()
    }

    pub fn entries_of(&self, storage: StorageId) -> &[Entry] {
        self.tables.get(&storage).map_or(&[], |table| &table.entries)
    }

    pub fn last_change_of(&self, storage: StorageId) -> Option<CommitNumber> {
        self.tables.get(&storage).map(|table| table.last_change)
    }

    pub fn entry(&self, storage: StorageId, file: FileId) -> Option<&Entry> {
        let table = self.tables.get(&storage)?;
        Some(&table.entries[table.position(file)?])
    }

    /// Every file that some snapshot can see. The base of a patch comes twice while its own entry lasts.
    pub fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.tables.values().flat_map(|table| &table.entries).flat_map(|entry| entry.file.parts())
    }

    pub fn listing(&mut self, storage: StorageId, snapshot: CommitNumber, files: &Arc<Files>) -> Listing {
        let Some(table) = self.tables.get_mut(&storage) else { return Listing::default() };
        table.listings.at(&table.entries, snapshot, snapshot >= table.last_change, files)
    }

    /// Adds an entry of a checkpoint.
    pub fn restore(&mut self, storage: StorageId, entry: Entry) {
        let table = self.tables.entry(storage).or_default();
        table.last_change = table.last_change.max(entry.last_change());
        table.push(entry);
    }

    /// Frees its own copy of whatever another manifest has too.
    pub fn share_with(&mut self, other: impl Fn(StorageId, FileId) -> Option<Entry>) {
        for (storage, table) in &mut self.tables {
            for entry in &mut table.entries {
                other(*storage, entry.file.id).inspect(|twin| entry.share_with(twin));
            }
        }
    }

    /// Puts merged deletes in place of their parts, unless the file has gone or has been settled further meanwhile.
    pub fn settle(&mut self, storage: StorageId, file: FileId, settled: Settled) {
        let Some(table) = self.tables.get_mut(&storage) else { return };
        let Some(position) = table.position(file) else { return };
        let entry = &mut table.entries[position];
        if entry.settled_through() < Some(settled.through) {
            entry.deletes.retain(|(commit, _)| *commit > settled.through);
            entry.deletes.shrink_to_fit();
            entry.settled = Some(Box::new(settled));
            table.listings.note_change_at(position);
        }
    }

    pub fn apply(&mut self, commit: CommitNumber, writes: &WriteSet) {
        assert!(commit > self.applied, "commit {commit} came after {}", self.applied);
        self.applied = commit;
        self.last_txn = Some(writes.txn);
        for (storage, writes) in &writes.tables {
            self.tables.entry(*storage).or_default().apply(commit, writes);
        }
    }

    /// Forgets what no snapshot at or after `horizon` can see, and the tables in `dropped`.
    pub fn reclaim(&mut self, horizon: CommitNumber, dropped: &[StorageId]) {
        for storage in dropped {
            self.tables.remove(storage);
        }
        self.horizon = self.horizon.max(horizon);
        let through = self.horizon.min(self.applied);
        if through > self.forgotten_through {
            self.forgotten_through = through;
            self.tables.values_mut().for_each(|table| table.forget_removed(through));
        }
    }
}

impl Table {
    fn position(&self, file: FileId) -> Option<usize> {
        let among_first = self.entries.iter().take(UNINDEXED).position(|entry| entry.file.id == file);
        let position = among_first.or_else(|| self.positions.get(&file).map(|position| *position as usize))?;
        assert_eq!(self.entries[position].file.id, file, "the index of a table's files is out of date");
        Some(position)
    }

    fn push(&mut self, entry: Entry) {
        if self.entries.len() < UNINDEXED {
            self.entries.reserve_exact(1);
        } else {
            self.positions.insert(entry.file.id, self.entries.len() as u32);
        }
        self.entries.push(entry);
        self.listings.note_new_entries();
    }

    fn renumber_from(&mut self, first: usize) {
        for (position, entry) in self.entries.iter().enumerate().skip(first) {
            if position < UNINDEXED {
                self.positions.remove(&entry.file.id);
            } else {
                self.positions.insert(entry.file.id, position as u32);
            }
        }
        self.listings.note_moves_from(first);
    }

    fn apply(&mut self, commit: CommitNumber, writes: &TableWrites) {
        self.last_change = commit;
        let end = self.entries.len();
        for file in writes.added.iter().cloned() {
            let (removed, moved, successor, settled, deletes) = Default::default();
            self.push(Entry { file, added: commit, removed, moved, successor, settled, deletes });
        }
        for (file, successor) in &writes.patched {
            if let Some(position) = self.position(*file).filter(|position| self.entries[*position].removed.is_none()) {
                self.entries[position].successor = Some(Box::new(successor.clone()));
            }
        }
        let mut first_replaced = end;
        for (file, moved) in &writes.replaced {
            if let Some(position) = self.position(*file).filter(|position| self.entries[*position].removed.is_none()) {
                let entry = &mut self.entries[position];
                (entry.removed, entry.moved) = (Some(commit), Some(Box::new(moved.clone())));
                first_replaced = first_replaced.min(position);
                self.listings.note_change_at(position);
            }
        }
        for (file, rows) in &writes.deleted {
            let Some(position) = self.position(*file) else { continue };
            self.listings.note_change_at(position);
            let entry = &mut self.entries[position];
            entry.deletes.push((commit, rows.clone()));
            if entry.live_rows() == 0 {
                entry.removed = Some(commit);
            }
        }
        // New files take the place of those that they replace.
        if first_replaced < end {
            self.entries[first_replaced..].rotate_right(writes.added.len());
            self.renumber_from(first_replaced);
        }
    }

    fn forget_removed(&mut self, horizon: CommitNumber) {
        let is_gone = |entry: &Entry| entry.removed.is_some_and(|removed| removed <= horizon);
        if let Some(first) = self.entries.iter().position(is_gone) {
            for gone in self.entries.extract_if(first.., |entry| is_gone(entry)) {
                self.positions.remove(&gone.file.id);
            }
            self.renumber_from(first);
        }
    }
}
