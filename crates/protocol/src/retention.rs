//! Which past snapshots are kept, as a segment's copy needs to know it.

use std::ops::Range;

use model::{CommitNumber, StorageId};

/// A snapshot of a storage is kept if it is named, or is no older than both the floor and the storage's last purge.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Retention {
    pub floor: CommitNumber,
    /// The commits of the named snapshots, ascending.
    pub snapshots: Vec<CommitNumber>,
    /// Each storage that was purged, with its own floor. Sorted.
    pub purged: Vec<(StorageId, CommitNumber)>,
}

/// The part of a heartbeat that tells a copy to keep on its disk what the horizon passes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HistoryOrder {
    /// The horizon counts only for a copy that has the [`LiveStorages`](crate::LiveStorages) of this sweep.
    pub sweep: u64,
    pub floor: CommitNumber,
}

impl Retention {
    pub fn floor_of(&self, storage: StorageId) -> CommitNumber {
        let purge = self.purged.binary_search_by_key(&storage, |(storage, _)| *storage);
        purge.map_or(self.floor, |position| self.floor.max(self.purged[position].1))
    }

    pub fn keeps(&self, storage: StorageId, commit: CommitNumber) -> bool {
        self.keeps_any(storage, commit..commit.next())
    }

    pub fn keeps_any(&self, storage: StorageId, commits: Range<CommitNumber>) -> bool {
        !commits.is_empty() && (commits.end > self.floor_of(storage) || self.names_any(commits))
    }

    pub fn names_any(&self, commits: Range<CommitNumber>) -> bool {
        let first = self.snapshots.partition_point(|snapshot| *snapshot < commits.start);
        self.snapshots.get(first).is_some_and(|snapshot| *snapshot < commits.end)
    }

    /// No older snapshot is kept.
    pub fn oldest(&self) -> CommitNumber {
        self.snapshots.first().map_or(self.floor, |named| self.floor.min(*named))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_named_snapshot_outlasts_the_floor_and_a_purge() {
        let purged = vec![(StorageId(2), CommitNumber(15))];
        let retention =
            Retention { floor: CommitNumber(10), snapshots: vec![CommitNumber(4), CommitNumber(12)], purged };
        let kept =
            |storage| Vec::from_iter((0..17).filter(|it| retention.keeps(StorageId(storage), CommitNumber(*it))));
        assert_eq!(kept(1), [4, 10, 11, 12, 13, 14, 15, 16]);
        assert_eq!(kept(2), [4, 12, 15, 16]);
        assert!(!retention.keeps_any(StorageId(1), CommitNumber(5)..CommitNumber(10)));
    }
}
