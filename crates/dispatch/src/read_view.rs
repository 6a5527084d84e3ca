//! What one statement sees, and how it says so to a segment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use leader::{LeaderHandle, Route, Snapshot};
use memory::Reservation;
use model::catalog::{Catalog, CatalogChange, Drift, Past, Privileges};
use model::{
    ObjectId, OwnWrites, PastReads, Result, RoleId, SegmentId, SegmentStamp, SqlError, StatementNumber, TxnId,
};
use roaring::RoaringBitmap;

use crate::pending_checks::PendingChecks;
use crate::statistics::Storages;

/// Beyond so many storages, repeats included, a transaction's lists of them are merged where they overlap.
const MAX_LISTED_STORAGES: usize = 1 << 15;

/// A transaction's uncommitted work: what a COMMIT would apply now.
#[derive(Clone, Default)]
pub struct Work {
    pub statements: BTreeMap<SegmentId, RoaringBitmap>,
    pub changed_rows: BTreeMap<Storages, u64>,
    pub catalog: Vec<CatalogChange>,
    /// Accounts for `catalog`, with one reservation for each statement that added to it.
    pub memory: Vec<Arc<Reservation>>,
    pub pending_checks: PendingChecks,
    /// The storages into which it has copied changes that its fixed snapshot does not have.
    pub later_than_snapshot: BTreeSet<model::StorageId>,
}

impl Work {
    /// Notes that a statement changed so many rows in these storages. The counts steer plans, and tell a cursor of a write.
    pub fn note_changed_rows(&mut self, mut storages: Storages, mut rows: u64) {
        let listed = || self.changed_rows.keys().map(Vec::len).sum::<usize>();
        if storages.len() > 1 && !self.changed_rows.contains_key(&storages) && listed() > MAX_LISTED_STORAGES {
            let mut merged = BTreeSet::from_iter(storages);
            self.changed_rows.retain(|earlier, earlier_rows| {
                let overlaps = earlier.iter().any(|storage| merged.contains(storage));
                if overlaps {
                    merged.extend(earlier);
                    rows += *earlier_rows;
                }
                !overlaps
            });
            storages = merged.into_iter().collect();
        }
        *self.changed_rows.entry(storages).or_default() += rows;
    }

    /// Roughly the memory that a clone takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.catalog) + size_of_val(&*self.memory)
    }
}

/// What one statement sees: a snapshot, with its transaction's earlier work laid over it.
#[derive(Clone)]
pub struct ReadView {
    pub leader: LeaderHandle,
    pub snapshot: Snapshot,
    /// Whether the snapshot was taken for this statement.
    pub is_fresh: bool,
    /// A later snapshot, whose commits the segments must have applied if the statement asks what has changed since its own.
    pub later: Option<Snapshot>,
    pub catalog: Catalog,
    /// Accounts for what the transaction's own definitions add to `catalog`.
    pub catalog_memory: Option<Arc<Reservation>>,
    /// Set if `catalog` has the rights of a later commit than its definitions.
    pub drift: Option<Arc<Drift>>,
    pub work: Arc<Work>,
    /// `None` until the transaction takes a lock or writes.
    pub txn: Option<TxnId>,
    /// Counts the statement numbers that the transaction has used.
    pub statements: Arc<AtomicU32>,
    /// Whether the mirrors follow the transaction's work, so that it outlasts a primary.
    pub is_mirrored: bool,
    /// Set if the segments are to name the rows that the statement changes.
    pub row_naming: Option<Arc<executor::RowNaming>>,
    /// The old commits at which the statement reads, if any.
    pub past: Option<Arc<PastReads>>,
    /// Set if all of it is of an old commit, whose definitions `catalog` then has.
    pub as_of: Option<Arc<Past>>,
    pub iceberg_snapshots: crate::IcebergSnapshots,
    /// Accounts for old catalogs.
    pub past_memory: Vec<Arc<leader::PastMemory>>,
    /// Set once a call of the statement's own has changed a definition.
    pub defining_calls: Option<Arc<DefiningCalls>>,
    /// The rows of those of its calls that returned many.
    pub spilled_calls: Vec<Arc<spill::SpillFile>>,
}

/// What a statement's system functions read, on either side of each of its calls that has changed a definition.
pub struct DefiningCalls {
    pub before_each: Arc<[Arc<dyn expr::system::System>]>,
    pub after_all: ReadView,
}

impl ReadView {
    /// The commit at which it reads, if that is older than its snapshot.
    pub fn past_commit(&self) -> Option<model::CommitNumber> {
        self.past.as_ref()?.as_of
    }

    /// The commit that `ledgerline.as_of` names. A snapshot that was only released has none.
    pub fn as_of_commit(&self) -> Option<model::CommitNumber> {
        self.as_of.as_ref().map(|past| past.commit)
    }

    /// Whether a role may be shown a table's values, in statistics or in a message.
    pub fn may_read(&self, role: RoleId, table: ObjectId) -> bool {
        self.catalog.may_read_all_of(role, table)
            && self.drift.as_ref().is_none_or(|drift| drift.check_right(role, table, Privileges::SELECT).is_ok())
            && self.as_of.as_ref().is_none_or(|past| past.is_kept(table))
    }

    /// Each attempt at a statement has its own number, so whatever a failed attempt wrote is never seen.
    pub fn next_statement(&self) -> StatementNumber {
        self.next_statements(1)
    }

    /// Takes so many consecutive numbers, and returns the first.
    pub(crate) fn next_statements(&self, count: u32) -> StatementNumber {
        StatementNumber(self.statements.fetch_add(count, Relaxed) + 1)
    }

    /// Where to send a statement that must not be lost to a planned switchover.
    pub async fn route(&self, segment: SegmentId) -> Result<Route> {
        let route = self.leader.primaries(&[segment], self.txn).await?.pop();
        route.ok_or_else(|| SqlError::internal("the leader named no primary"))
    }

    pub fn stamp(&self, segment: SegmentId, route: &Route, current: StatementNumber) -> SegmentStamp {
        let earlier = self.work.statements.get(&segment).cloned().unwrap_or_default();
        let own = self.txn.map(|txn| OwnWrites { txn, current, earlier, is_mirrored: self.is_mirrored });
        let mut stamp = self.snapshot.stamp(segment, route, own);
        if let Some(later) = &self.later {
            stamp.last_commit = later.stamp(segment, route, None).last_commit;
        }
        SegmentStamp { past: self.past.clone(), ..stamp }
    }
}
