//! The key locks that a transaction has taken before its COMMIT: for ON CONFLICT, or for a foreign key.
//!
//! Such a lock stands for every key of its table, so transactions can deadlock on it though their keys differ. Then one of
//! them gives it up, and checks its rows before COMMIT as a plain writer does. That fails only if the keys did meet.
//!
//! Invariant: once a lock has been given up, its table is checked at COMMIT, whatever is rolled back to a savepoint meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use model::{CommitNumber, ObjectId};

#[derive(Clone, Copy)]
pub(crate) struct ConflictLock {
    pub lock: ObjectId,
    /// Whether a statement has gone by keys that are hints.
    pub covers_hints: bool,
    /// About how many rows were written under it.
    pub rows: u64,
    is_held: bool,
    was_given_up: bool,
}

#[derive(Default)]
pub(crate) struct ConflictLocks {
    /// By the table, or the root of its partitions.
    tables: BTreeMap<ObjectId, ConflictLock>,
    /// The locks of foreign keys that were taken before COMMIT, which may be given up in the same way.
    pub foreign_keys: BTreeSet<ObjectId>,
    pub has_given_up_foreign_keys: bool,
    /// Those under which a last check has been made, and which so must be kept.
    pub kept: BTreeSet<ObjectId>,
    /// Whether this statement has not waited for one that has freed keys and locked them, since that one is waiting for it.
    pub has_passed_freed_keys: bool,
    /// The tables in which it has so passed one that has not locked them, each with the last commit of such a writer.
    pub passed_unnamed_keys: BTreeMap<ObjectId, CommitNumber>,
}

impl ConflictLocks {
    pub fn note(&mut self, table: ObjectId, lock: ObjectId, covers_hints: bool, rows: u64) {
        let new = ConflictLock { lock, covers_hints, rows: 0, is_held: true, was_given_up: false };
        let known = self.tables.entry(table).or_insert(new);
        known.lock = lock;
        known.covers_hints |= covers_hints;
        known.rows += rows;
        known.is_held = true;
    }

    /// The locks that may be given up.
    pub fn spare(&self) -> Vec<ObjectId> {
        self.tables
            .values()
            .filter(|it| it.is_held)
            .map(|it| it.lock)
            .chain(self.foreign_keys.difference(&self.kept).copied())
            .collect()
    }

    /// Returns the locks that are now to be released.
    pub fn give_up(&mut self) -> Vec<ObjectId> {
        let spare = self.spare();
        self.has_given_up_foreign_keys |= !self.foreign_keys.is_empty();
        self.foreign_keys.clear();
        for known in self.tables.values_mut() {
            known.was_given_up |= std::mem::take(&mut known.is_held);
        }
        spare
    }

    /// From now on, the locks that are held stay so.
    pub fn keep_all(&mut self) {
        self.tables.values_mut().for_each(|known| known.is_held = false);
        self.foreign_keys.clear();
    }

    pub fn given_up(&self) -> BTreeMap<ObjectId, ConflictLock> {
        self.tables.iter().filter(|(_, it)| it.was_given_up).map(|(table, it)| (*table, *it)).collect()
    }
}
