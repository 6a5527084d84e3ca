//! Tells whether the log knows everything that a copy holds.
//!
//! A log that was restored from a backup, or begun anew, gives out terms and commit numbers a second time, so those
//! prove nothing. Each leader therefore draws a random nonce, logs it before it does anything else, and puts it in the
//! id of every transaction. A log that has a term's nonce has all that came before that term, and it knows how far
//! the term's commits went. So a copy's newest transaction and its last commit speak for everything in it.
//!
//! Invariant: every later state of a log covers what an earlier one did, so a sound log raises no alarm.

use imbl::OrdMap;
use model::{CommitNumber, HostId, SegmentId, Term, TxnId};

/// How far a copy has got, or the last commit that a host has [witnessed](crate::Witnesses).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watermark {
    pub applied: CommitNumber,
    /// The newest transaction that the copy has applied or prepared. A prepared transaction counts because it may have
    /// committed and been acknowledged to a client.
    pub txn: TxnId,
}

/// A copy that holds something which the log does not know.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CopyAhead {
    pub segment: SegmentId,
    pub host: HostId,
    pub watermark: Watermark,
}

/// What the log keeps of a term, for good.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TermRecord {
    pub term: Term,
    pub nonce: u32,
    /// The log's last commit when the term ended, or so far. A later leader raises it by committing a transaction of this
    /// term or an earlier one, since a copy may then have nothing newer to show.
    pub last_commit: CommitNumber,
}

impl TermRecord {
    pub fn covers(&self, Watermark { applied, txn }: Watermark) -> bool {
        self.term == txn.term && self.nonce == txn.nonce() && applied <= self.last_commit
    }
}

pub(crate) type Lineage = OrdMap<Term, TermRecord>;
