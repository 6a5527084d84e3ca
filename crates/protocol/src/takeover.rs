//! What lets a mirror take over a transaction that is still open.
//!
//! A primary numbers the changes to a transaction's unprepared work, and sends them to its mirror in order. If the
//! mirror is promoted, it has the statements and carries on. Nothing but progress depends on that, since every request
//! names the statements that it needs, and a copy that lacks one fails the transaction.
//!
//! What does need care is that two primaries can now prepare one transaction, and their write sets need not be the same
//! bytes. So such a write set is *labelled* with the tenure that prepared it, as Paxos labels a value with its ballot.
//!
//! Invariant: a copy applies a labelled write set only if it is of the tenure in which the transaction committed, or
//! has the digest that the commit record gives.

use model::{CommitNumber, Epoch};

/// How much of one primary's changes to a transaction a mirror has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkPosition {
    pub tenure: Epoch,
    /// The number of the last change. The first is number 1.
    pub change: u64,
}

/// What a mirror does with some changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// It applies those that it does not have yet.
    Append,
    /// They are the first from this primary, and take the place of whatever it had of the transaction.
    StartOver,
    /// It lacks earlier ones, and asks for all that come after this number.
    Gap(u64),
}

impl WorkPosition {
    /// Decides on changes that follow this position, for a mirror that is at `held`.
    ///
    /// The changes of two primaries are never mixed, because each may have merged the transaction's files differently.
    pub fn received_at(self, held: Option<WorkPosition>) -> Reception {
        match held.filter(|held| held.tenure == self.tenure) {
            Some(held) if held.change >= self.change => Reception::Append,
            Some(held) => Reception::Gap(held.change),
            None if self.change == 0 => Reception::StartOver,
            None => Reception::Gap(0),
        }
    }
}

/// The tenure that prepared a write set. It is `None` if the transaction's statements were never mirrored, so that no
/// other process can have prepared it.
pub type Label = Option<Epoch>;

/// A hash of a write set, without its label.
///
/// The log records it when more than one primary was asked to prepare a transaction. A copy whose label is outdated can
/// then tell whether it holds what committed, which matters if it is the last copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteSetDigest(pub u64);

/// When each of a segment's recent tenures began: the last commit before it, and the tenure. Oldest first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TenureHistory(pub(crate) Vec<(CommitNumber, Epoch)>);

impl TenureHistory {
    /// Whether a write set is the one that `commit` stands for, and not one that an earlier primary prepared.
    pub fn may_apply(&self, label: Label, commit: CommitNumber) -> bool {
        let committed_in = self.0.iter().rev().find(|(base, _)| *base < commit).map(|(_, tenure)| *tenure);
        label.is_none() || label >= committed_in
    }

    /// Adds a tenure that begins after the commit `base`, and forgets those that have no commit after `settled`.
    pub(crate) fn with(&self, base: CommitNumber, tenure: Epoch, settled: CommitNumber) -> TenureHistory {
        let ends = self.0.iter().skip(1).map(|(next_base, _)| *next_base).chain([base]);
        let needed = self.0.iter().zip(ends).filter(|((start, _), end)| *end > settled.max(*start));
        TenureHistory(needed.map(|(entry, _)| *entry).chain([(base, tenure)]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_keeps_only_the_tenures_that_have_commits_in_the_chain() {
        let mut history = TenureHistory::default();
        for (base, tenure) in [(0, 1), (4, 2), (7, 3), (7, 4), (9, 5)] {
            history = history.with(CommitNumber(base), Epoch(tenure), CommitNumber(base.min(4)));
        }
        assert_eq!(history.0, [(4, 2), (7, 4), (9, 5)].map(|(base, tenure)| (CommitNumber(base), Epoch(tenure))));
        assert!(history.may_apply(Some(Epoch(2)), CommitNumber(7)));
        assert!(!history.may_apply(Some(Epoch(2)), CommitNumber(8)));
        assert!(history.may_apply(None, CommitNumber(8)));
    }
}
