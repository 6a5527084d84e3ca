//! Remembers which recent transactions committed, for a client that lost its connection during COMMIT.
//!
//! Invariant: a transaction is called aborted only if it would be remembered had it committed.

use imbl::{OrdSet, Vector};
use model::TxnId;
use model::version::FormatVersion;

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
    /// From cluster version 7, the same transactions in the order of their commits, in which they are forgotten.
    pub(crate) order: Vector<TxnId>,
}

impl Outcomes {
    pub fn record_commit(&mut self, txn: TxnId, version: FormatVersion) {
        if version >= FormatVersion::V7 {
            if self.order.is_empty() {
                self.order.extend(self.committed.iter().copied());
            }
            self.order.push_back(txn);
        }
        let earlier = self.committed.insert(txn);
        assert!(earlier.is_none(), "transaction {txn} committed twice");
        if self.committed.len() > REMEMBERED_COMMITS {
            let oldest = self.order.pop_front().or_else(|| self.committed.get_min().copied());
            self.forgotten_through = self.forgotten_through.max(oldest.and_then(|txn| self.committed.remove(&txn)));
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

#[cfg(test)]
mod tests {
    use model::Term;

    use super::*;

    #[test]
    fn a_transaction_is_remembered_from_its_commit_and_not_from_its_start() {
        let txn = |count: usize| TxnId::new(Term(1), 0, count as u64);
        let all_ended = OpenTransactions { term: Term(2), ..OpenTransactions::default() };
        let mut outcomes = Outcomes::default();
        (1..=REMEMBERED_COMMITS + 1).for_each(|count| outcomes.record_commit(txn(count), FormatVersion::V6));
        assert!(outcomes.order.is_empty());
        outcomes.record_commit(txn(0), FormatVersion::V7);
        for count in REMEMBERED_COMMITS + 2..=2 * REMEMBERED_COMMITS {
            outcomes.record_commit(txn(count), FormatVersion::V7);
        }
        assert_eq!(outcomes.status(txn(0), &all_ended), TxnStatus::Committed);
        outcomes.record_commit(txn(2 * REMEMBERED_COMMITS + 1), FormatVersion::V7);
        assert_eq!(outcomes.status(txn(0), &all_ended), TxnStatus::Forgotten);
        assert_eq!([outcomes.committed.len(), outcomes.order.len()], [REMEMBERED_COMMITS; 2]);
    }
}
