//! Counts the rows that the commits of one term have changed in each storage. They only steer plans.
//!
//! The leader has the original, and each link a copy. Counts only rise, so an update does no harm late or twice.

use std::collections::HashSet;

use imbl::{OrdMap, OrdSet};
use model::catalog::Catalog;
use model::{CommitNumber, StorageId};

/// Dropped storages are forgotten when the entries have doubled, and grown by this many more.
const SLACK: usize = 64;

/// Cloning is cheap.
#[derive(Clone, Default)]
pub(crate) struct RowCounts {
    /// Rises with every commit that is counted.
    pub version: u64,
    /// The latest commit that has been counted.
    pub through: CommitNumber,
    /// Each count, and the version in which it last rose.
    counts: OrdMap<StorageId, (u64, u64)>,
    /// The same storages by that version, so that an update need not look at them all.
    by_version: OrdSet<(u64, StorageId)>,
    entries_after_pruning: usize,
}

/// The counts that have risen since some version.
#[derive(Default)]
pub(crate) struct RowCountUpdate {
    pub version: u64,
    pub through: CommitNumber,
    pub counts: Vec<(StorageId, u64)>,
}

impl RowCounts {
    pub fn of(&self, storage: StorageId) -> u64 {
        self.counts.get(&storage).map_or(0, |(rows, _)| *rows)
    }

    pub fn add(&mut self, commit: CommitNumber, changed: &[(StorageId, u64)]) {
        self.through = self.through.max(commit);
        self.version += 1;
        for &(storage, rows) in changed {
            self.set(storage, self.of(storage).saturating_add(rows));
        }
    }

    fn set(&mut self, storage: StorageId, rows: u64) {
        if let Some((_, rose_in)) = self.counts.insert(storage, (rows, self.version)) {
            self.by_version.remove(&(rose_in, storage));
        }
        self.by_version.insert((self.version, storage));
    }

    pub fn since(&self, version: u64) -> RowCountUpdate {
        if version >= self.version {
            return RowCountUpdate::default();
        }
        let risen = self.by_version.range((version + 1, StorageId(0))..);
        let counts = risen.map(|(_, storage)| (*storage, self.of(*storage))).collect();
        RowCountUpdate { version: self.version, through: self.through, counts }
    }

    pub fn apply(&mut self, update: RowCountUpdate) {
        self.version = self.version.max(update.version);
        self.through = self.through.max(update.through);
        for (storage, rows) in update.counts {
            self.set(storage, self.of(storage).max(rows));
        }
    }

    /// `catalog` is as of `commit`.
    pub fn prune(&mut self, commit: CommitNumber, catalog: &Catalog) {
        if commit >= self.through && self.counts.len() > 2 * self.entries_after_pruning + SLACK {
            let live: HashSet<_> = catalog.tables().flat_map(|table| table.storages()).collect();
            self.counts = self.counts.clone().into_iter().filter(|(storage, _)| live.contains(storage)).collect();
            self.by_version = self.counts.iter().map(|(storage, (_, rose_in))| (*rose_in, *storage)).collect();
            self.entries_after_pruning = self.counts.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_right_whatever_the_order_of_its_updates() {
        let mut original = RowCounts::default();
        original.add(CommitNumber(1), &[(StorageId(1), 5), (StorageId(2), 1)]);
        let early = original.since(0);
        original.add(CommitNumber(2), &[(StorageId(1), 2)]);
        assert_eq!(original.since(1).counts, [(StorageId(1), 7)]);

        let mut copy = RowCounts::default();
        copy.apply(original.since(0));
        copy.apply(early);
        assert_eq!((copy.version, copy.of(StorageId(1)), copy.of(StorageId(2))), (2, 7, 1));
    }
}
