//! Remembers which recent transactions committed, for a client that lost its connection during COMMIT.
//!
//! Invariant: a transaction is called aborted only if it would be remembered had it committed.

use imbl::OrdSet;
use model::TxnId;

use crate::OpenTransactions;

const REMEMBERED_COMMITS: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TxnStatus {
    InProgress,
    Committed,
    Aborted,
    /// Too old to tell.
    Forgotten,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Outcomes {
    pub(crate) committed: OrdSet<TxnId>,
    pub(crate) forgotten_through: Option<TxnId>,
}

impl Outcomes {
    pub fn record_commit(&mut self, txn: TxnId) {
        let earlier = self.committed.insert(txn);
        assert!(earlier.is_none(), "transaction {txn} committed twice");
        if self.committed.len() > REMEMBERED_COMMITS {
            self.forgotten_through = self.forgotten_through.max(self.committed.remove_min());
        }
    }

    pub fn has_committed(&self, txn: TxnId) -> bool {
        self.committed.contains(&txn)
    }

    pub fn status(&self, txn: TxnId, open: &OpenTransactions) -> TxnStatus {
        if self.has_committed(txn) {
            TxnStatus::Committed
        } else if !open.has_ended(txn) {
            TxnStatus::InProgress
        } else if Some(txn) <= self.forgotten_through {
            TxnStatus::Forgotten
        } else {
            TxnStatus::Aborted
        }
    }
}
