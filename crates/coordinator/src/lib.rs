//! The replicated log, commits, locks and failure handling.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::call::Address;
use model::catalog::{Catalog, CatalogChange, Table};
use model::{CommitNumber, LockMode, ObjectId, OwnWrites, Result, SegmentId, SegmentStamp, StorageId, Term, TxnId};
use roaring::RoaringBitmap;

// ---- The agreed interface. Move each item to the module that implements it. ----

/// One of the three coordinators, leading or not.
pub struct Coordinator {}

pub enum Leadership {
    Here(Arc<Leader>),
    /// The address at which the leader serves SQL.
    Elsewhere(Address),
    /// An election is under way, or there is no majority.
    Unknown,
}

impl Coordinator {
    pub fn leadership(&self) -> Leadership {
        todo!()
    }

    /// Returns at the next change of [`Coordinator::leadership`].
    pub async fn leadership_changed(&self) {
        todo!()
    }
}

/// A coordinator's time in office. Once that ends, everything here fails with 40001, or for a commit 08007.
pub struct Leader {}

/// Where a segment's primary is.
#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    pub address: Address,
    pub epoch: model::Epoch,
}

impl Leader {
    pub fn term(&self) -> Term {
        todo!()
    }

    /// Returns when this term is known to be over.
    pub async fn deposed(&self) {
        todo!()
    }

    pub fn segments(&self) -> u16 {
        todo!()
    }

    /// Confirms with a majority that it still leads, then pins every commit acknowledged before the call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        todo!()
    }

    /// Waits out a failover. Fails with 57P03, naming the segment, when no whole copy is up.
    pub async fn route(&self, _segment: SegmentId) -> Result<Route> {
        todo!()
    }

    /// Returns when the primary that `route` names has been replaced, restarted or given up on; a new mirror alone
    /// does not count. A statement races this, so that it never waits for ever on a paused or cut-off process.
    pub async fn route_lost(&self, _segment: SegmentId, _route: &Route) {
        todo!()
    }

    pub fn is_up(&self, _segment: SegmentId) -> bool {
        todo!()
    }

    /// A number that the cluster has never used and never will again.
    pub fn fresh_id(&self) -> u64 {
        todo!()
    }

    pub fn begin(self: &Arc<Self>) -> Transaction {
        todo!()
    }

    /// Merges this table's small and mostly deleted files now, rather than when the background job gets to it.
    pub async fn compact(self: &Arc<Self>, _table: &Table) -> Result<()> {
        todo!()
    }
}

/// Nothing that it can see is reclaimed while a clone of it lives.
#[derive(Clone)]
pub struct Snapshot {}

impl Snapshot {
    pub fn commit(&self) -> CommitNumber {
        todo!()
    }

    pub fn catalog(&self) -> &Catalog {
        todo!()
    }

    pub fn stamp(&self, _segment: SegmentId, _route: &Route, _own: Option<OwnWrites>) -> SegmentStamp {
        todo!()
    }
}

/// A transaction that may write. Dropping it aborts it, frees its locks and, soon, its files.
pub struct Transaction {}

#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// For each segment, the statements that wrote there and were not rolled back.
    pub writes: BTreeMap<SegmentId, RoaringBitmap>,
    /// The tables that those statements wrote.
    pub storages: Vec<StorageId>,
    pub catalog: Vec<CatalogChange>,
}

impl Transaction {
    pub fn id(&self) -> TxnId {
        todo!()
    }

    /// Waits its turn; fails with 40P01 if that would be a deadlock. Dropping the future leaves the queue.
    pub async fn lock(&self, _object: ObjectId, _mode: LockMode) -> Result<()> {
        todo!()
    }

    /// Returns once the changes are on both copies of every segment touched, and the decision is in the log.
    /// 08007 means that the outcome is unknown; any other error, that it was rolled back. Safe to drop.
    pub async fn commit(self, _changes: Changes) -> Result<CommitNumber> {
        todo!()
    }
}
