//! Tells whether a commit that a copy holds is one that the log made.
//!
//! A log that was restored from a backup, or begun anew, gives out terms and commit numbers a second time, so those
//! prove nothing. But each leader numbers its transactions from a random start, so a transaction's id also says which
//! run of that term it belongs to. The log keeps one [`TermCommits`] for every term that committed anything, for good.
//!
//! Invariant: a link that the log made is covered by every later state of that log, so a sound log raises no alarm.

use std::ops::RangeInclusive;

use imbl::Vector;
use model::{CommitNumber, HostId, SegmentId, Term, TxnId};
use serde::{Deserialize, Serialize};

/// One commit of a segment's chain. It stands for all of the chain before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub commit: CommitNumber,
    pub txn: TxnId,
}

/// A copy that holds a commit which the log does not know.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnknownCommit {
    pub segment: SegmentId,
    pub host: HostId,
    pub link: Link,
}

/// The commits of one term, and the lowest and highest sequence numbers of their transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermCommits {
    term: Term,
    commits: RangeInclusive<CommitNumber>,
    sequences: RangeInclusive<u64>,
}

impl From<Link> for TermCommits {
    fn from(Link { commit, txn }: Link) -> TermCommits {
        TermCommits { term: txn.term, commits: commit..=commit, sequences: txn.sequence..=txn.sequence }
    }
}

impl TermCommits {
    pub fn covers(&self, Link { commit, txn }: Link) -> bool {
        self.term == txn.term && self.commits.contains(&commit) && self.sequences.contains(&txn.sequence)
    }
}

/// Every term that has committed anything, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vector<TermCommits>);

impl Lineage {
    pub fn record(&mut self, link: Link) {
        let Link { commit, txn: TxnId { term, sequence } } = link;
        match self.0.back_mut().filter(|latest| latest.term == term) {
            Some(TermCommits { commits, sequences, .. }) => {
                *commits = *commits.start()..=commit;
                *sequences = sequence.min(*sequences.start())..=sequence.max(*sequences.end());
            }
            None => self.0.push_back(link.into()),
        }
    }

    /// The terms in which the commits from `first` to `last` were made.
    pub fn terms_of(&self, first: CommitNumber, last: CommitNumber) -> impl Iterator<Item = &TermCommits> {
        let (Ok(start) | Err(start)) = self.0.binary_search_by_key(&first, |term| *term.commits.end());
        (start..self.0.len()).map(|position| &self.0[position]).take_while(move |term| *term.commits.start() <= last)
    }
}
