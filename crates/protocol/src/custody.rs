//! What lets a transaction outlast its leader.
//!
//! Each coordinator keeps, in its [`Custody`], what its open transactions have been granted. A new leader asks them all,
//! and *inherits* those transactions with their locks, before it calls a copy or grants anything.
//!
//! A leader may give up on a coordinator that does not know it. So before it ends a transaction without its
//! coordinator's word, it logs a *forfeit*. A coordinator's claims count only if it has been in touch since its last one.
//!
//! Invariant: a transaction that is inherited has never been without the locks that it claims, and no leader has ever
//! called it ended.

use std::collections::BTreeMap;

use model::version::FormatVersion;
use model::{CoordinatorId, Term, TxnId};

use crate::{ClusterState, OpenTransactions, TxnStatus};

/// A coordinator's answer to a new leader: the count of forfeits that it has confirmed, and its open transactions.
pub type Claims<T> = (Option<u64>, Vec<(TxnId, T)>);

/// One coordinator's open transactions, by the numbers of their leases. `T` is what one has been granted.
#[derive(Debug)]
pub struct Custody<T> {
    open: BTreeMap<u64, (TxnId, T)>,
    confirmed_forfeits: Option<u64>,
    /// The latest term whose leader has asked.
    asked_in: Term,
}

impl<T> Default for Custody<T> {
    fn default() -> Self {
        Custody { open: BTreeMap::new(), confirmed_forfeits: None, asked_in: Term(0) }
    }
}

impl<T: Clone + Default> Custody<T> {
    /// Returns false if a later leader has already asked. The transaction must then not be used.
    pub fn begin(&mut self, lease: u64, txn: TxnId) -> bool {
        let counts = txn.term >= self.asked_in;
        if counts {
            self.open.insert(lease, (txn, T::default()));
        }
        counts
    }

    /// Notes what the leader of `term` has granted. Returns false if a later leader has already asked, and so does not
    /// know of it. The request must then be made again.
    pub fn note_grant(&mut self, lease: u64, term: Term, grant: impl FnOnce(&mut T)) -> bool {
        let counts = term >= self.asked_in;
        if counts {
            self.note_release(lease, grant);
        }
        counts
    }

    /// Call before any leader is told.
    pub fn note_release(&mut self, lease: u64, release: impl FnOnce(&mut T)) {
        if let Some((_, granted)) = self.open.get_mut(&lease) {
            release(granted);
        }
    }

    /// Call before any leader is told.
    pub fn end(&mut self, lease: u64) {
        self.open.remove(&lease);
    }

    pub fn leases(&self) -> impl Iterator<Item = (u64, TxnId)> {
        self.open.iter().map(|(lease, (txn, _))| (*lease, *txn))
    }

    /// A link has been opened with these transactions. Any other is lost for good.
    pub fn keep_only(&mut self, kept: &BTreeMap<u64, TxnId>) {
        self.open.retain(|lease, (txn, _)| kept.get(lease).inspect(|id| *txn = **id).is_some());
    }

    /// The leader has renewed the link. `forfeits` is what [`ClusterState::forfeits_in`] gave for its term before it was asked.
    ///
    /// A leader refuses a link before it logs the forfeit that ends it, so none of those forfeits is of this link.
    pub fn confirm(&mut self, forfeits: Option<u64>) {
        self.confirmed_forfeits = forfeits.or(self.confirmed_forfeits);
    }

    /// Answers the leader of `term`. No earlier leader's grant counts from now on.
    pub fn claims_for(&mut self, term: Term) -> Claims<T> {
        self.asked_in = self.asked_in.max(term);
        (self.confirmed_forfeits, self.open.values().filter(|(txn, _)| txn.term < term).cloned().collect())
    }
}

impl ClusterState {
    /// How many forfeits a coordinator has had. `None` unless `term` is the latest, since a deposed leader renews links
    /// that its successor has given up on. Below cluster version 6 no forfeit is logged, and nothing is inherited.
    pub fn forfeits_in(&self, term: Term, coordinator: CoordinatorId) -> Option<u64> {
        let is_latest = self.lineage.get_max().is_some_and(|(latest, _)| *latest == term);
        (is_latest && self.version >= FormatVersion::V6).then(|| self.forfeits.get(&coordinator).copied().unwrap_or(0))
    }

    /// What became of a transaction that a new leader has not inherited.
    pub fn outcome_of(&self, txn: TxnId) -> TxnStatus {
        self.status(txn, &OpenTransactions { term: txn.term.next(), ..OpenTransactions::default() })
    }
}
