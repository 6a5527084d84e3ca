//! What a transaction has yet to check about keys. It is part of its work, so a rollback to a savepoint restores it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use model::catalog::{Table, Timing};
use model::{CommitNumber, ObjectId, StorageId};
use plan::logical::Recent;

#[derive(Clone, Default)]
pub struct PendingChecks {
    /// The tables whose unique keys must be checked once more, when the transaction commits.
    pub keys: BTreeMap<ObjectId, UnconfirmedKeys>,
    /// The same for foreign keys, each by its table's id and its own.
    pub foreign_keys: BTreeMap<(ObjectId, ObjectId), UnconfirmedForeignKey>,
    /// The table that each of those refers to, as it was when the transaction first stored a reference.
    pub first_parents: BTreeMap<(ObjectId, ObjectId), Arc<Table>>,
    /// It has changed rows there without locking their keys. Deleting its own versions of those locks none either.
    pub tables_with_unnamed_rows: BTreeSet<ObjectId>,
    /// An ALTER has checked their rows at the latest commit. Those of an older snapshot may break what it added.
    pub validated_storages: BTreeSet<StorageId>,
    /// It applies another database's changes, which include what that one's foreign keys did. So foreign keys take no
    /// action here, and are checked at COMMIT.
    pub is_replica: bool,
    /// What SET CONSTRAINTS ALL last said.
    defers_all: Option<bool>,
    /// What SET CONSTRAINTS has said since of single constraints.
    defers: BTreeMap<ObjectId, bool>,
}

#[derive(Clone, Copy, Default)]
pub struct UnconfirmedKeys {
    /// The oldest snapshot at which they were checked without the table's key lock.
    pub checked_at: Option<CommitNumber>,
    /// No commit through this one has a key of theirs.
    pub unrivalled_at: Option<CommitNumber>,
    /// How many rows the transaction has written to the table.
    pub rows: u64,
    /// A later statement has deleted rows. It may have stored those of another transaction again as its own.
    pub has_deleted_since: bool,
    /// Some of the new values are not locked, so another writer of those would not wait.
    pub has_unlocked_values: bool,
    /// The table's key lock, when the rows were written.
    pub lock: ObjectId,
    /// Some rows have not been checked in a deferrable key.
    pub was_deferred: bool,
}

#[derive(Clone, Copy, Default)]
pub struct UnconfirmedForeignKey {
    /// The rows of the referencing table that may have new values in it.
    pub new_rows: Option<Recent>,
    /// The recorded changes to the referenced key.
    pub removed_keys: Option<Recent>,
    /// Some of those were under an action that may leave rows which refer to them.
    pub may_leave_rows: bool,
    /// The oldest snapshot at which it was checked without its lock.
    pub checked_at: Option<CommitNumber>,
    /// Up to this commit, no other transaction has raced with it for a key that another row has taken over.
    pub unrivalled_at: Option<CommitNumber>,
    /// Some of the changes have not been checked at all.
    pub was_deferred: bool,
}

impl UnconfirmedForeignKey {
    /// Adds what a later statement did.
    pub fn add(&mut self, later: UnconfirmedForeignKey) {
        let both = |earlier: Option<Recent>, later: Option<Recent>| {
            let estimated_rows = earlier.iter().chain(&later).map(|rows| rows.estimated_rows).sum();
            earlier.or(later).map(|first| Recent { estimated_rows, ..first })
        };
        self.new_rows = both(self.new_rows, later.new_rows);
        self.removed_keys = both(self.removed_keys, later.removed_keys);
        self.may_leave_rows |= later.may_leave_rows;
        self.checked_at = self.checked_at.or(later.checked_at);
        self.unrivalled_at = self.unrivalled_at.or(later.unrivalled_at);
        self.was_deferred |= later.was_deferred;
    }
}

impl PendingChecks {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.foreign_keys.is_empty()
    }

    pub fn is_deferred(&self, constraint: ObjectId, timing: Timing) -> bool {
        let chosen = self.defers.get(&constraint).copied().or(self.defers_all);
        timing != Timing::Immediate && chosen.unwrap_or(timing == Timing::Deferred)
    }

    /// SET CONSTRAINTS. No list means ALL.
    pub fn set_deferred(&mut self, constraints: Option<&[ObjectId]>, is_deferred: bool) {
        match constraints {
            Some(constraints) => self.defers.extend(constraints.iter().map(|id| (*id, is_deferred))),
            None => {
                self.defers.clear();
                self.defers_all = Some(is_deferred);
            }
        }
    }
}
