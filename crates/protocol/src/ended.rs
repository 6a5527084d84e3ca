//! Which transactions a copy knows to have ended.
//!
//! A call may be held up until its transaction is over. The copy refuses it then, since it would bring back work or a
//! write set that the copy has already let go of.
//!
//! Invariant: a transaction that is known to have ended stays so, in whatever order the heartbeats come.

use model::TxnId;

use crate::OpenTransactions;

#[derive(Clone, Debug, Default)]
pub(crate) struct EndedTransactions {
    /// Those that no heartbeat has shown to have ended.
    open: OpenTransactions,
    /// Those among them that the copy has applied. A heartbeat may list one both as open and as committed.
    applied: Vec<TxnId>,
}

impl EndedTransactions {
    pub fn has(&self, txn: TxnId) -> bool {
        self.open.has_ended(txn) || self.applied.contains(&txn)
    }

    pub fn note_applied(&mut self, txn: TxnId) {
        if !self.has(txn) {
            self.applied.push(txn);
        }
    }

    pub fn note_open(&mut self, news: &OpenTransactions) {
        let term = self.open.term;
        let txn = |sequence| TxnId { term, sequence };
        if news.term < term {
            return;
        }
        // A log that was restored from a backup gives out a term a second time, with another nonce.
        if news.term > term || txn(news.next).nonce() != txn(self.open.next).nonce() {
            // The last leader may have heard of an end after this one had inherited the transaction.
            let inherited = news.inherited.iter().copied().filter(|txn| !self.open.has_ended(*txn)).collect();
            self.open = OpenTransactions { inherited, ..news.clone() };
        } else {
            self.open.inherited.retain(|txn| !news.has_ended(*txn));
            let begun_since = news.sequences.iter().copied().filter(|sequence| *sequence >= self.open.next);
            self.open.sequences.retain(|sequence| !news.has_ended(txn(*sequence)));
            self.open.sequences.extend(begun_since);
            self.open.next = self.open.next.max(news.next);
        }
        self.applied.retain(|txn| !self.open.has_ended(*txn));
    }
}

#[cfg(test)]
mod tests {
    use model::Term;

    use super::*;

    #[test]
    fn a_late_heartbeat_opens_no_transaction_again() {
        let term = Term(2);
        let mut ended = EndedTransactions::default();
        ended.note_open(&OpenTransactions { term, next: 5, sequences: vec![1, 3, 4], inherited: Vec::new() });
        ended.note_applied(TxnId { term, sequence: 4 });
        ended.note_open(&OpenTransactions { term, next: 3, sequences: vec![1, 2], inherited: Vec::new() });
        ended.note_open(&OpenTransactions { term: Term(1), next: 9, sequences: vec![0], inherited: Vec::new() });
        let open: Vec<_> = (0..6).filter(|&sequence| !ended.has(TxnId { term, sequence })).collect();
        assert_eq!(open, [1, 3, 5]);
    }

    #[test]
    fn a_new_leader_opens_no_transaction_again() {
        let txn = |sequence| TxnId { term: Term(1), sequence };
        let inheriting = |inherited| OpenTransactions { term: Term(2), inherited, ..OpenTransactions::default() };
        let mut ended = EndedTransactions::default();
        ended.note_open(&OpenTransactions { term: Term(1), next: 3, sequences: vec![1, 2], inherited: Vec::new() });
        ended.note_open(&inheriting(vec![txn(0), txn(1), txn(2), txn(3)]));
        ended.note_open(&inheriting(vec![txn(0), txn(1), txn(3)]));
        ended.note_open(&inheriting(vec![txn(0), txn(1), txn(2), txn(3)]));
        let open: Vec<_> = (0..5).filter(|&sequence| !ended.has(txn(sequence))).collect();
        assert_eq!(open, [1, 3]);
    }
}
