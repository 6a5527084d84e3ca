//! Sees everything, and holds each event against the promises as it happens.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{ClusterState, CommitRecord, Member};
use model::{CommitNumber, Epoch, SegmentId, SegmentStamp, TxnId};

use crate::copy::{Chain, Disk, Image};
use crate::script::{Statements, position_of};
use crate::work::{Contents, Work, WriteSet};

#[derive(Clone, Debug)]
pub struct Violation(pub String);

#[derive(Clone, Default)]
pub struct Checker {
    /// What really committed on each segment.
    chains: BTreeMap<SegmentId, Chain>,
    /// With the incarnation of the process that flushed it.
    flushed: BTreeMap<(SegmentId, TxnId, u64), WriteSet>,
    /// The write set of each commit.
    write_sets: BTreeMap<(SegmentId, TxnId), WriteSet>,
    /// The commits whose records have the digest of a segment's write set.
    with_digests: BTreeSet<(SegmentId, TxnId)>,
    /// What the client of each transaction of several statements asked to commit.
    confirmed: BTreeMap<TxnId, Statements>,
    /// The tenure in which each such transaction first wrote to a segment.
    first_tenures: BTreeMap<(SegmentId, TxnId), Epoch>,
    /// How often a transaction has committed on a segment under a later primary than that.
    pub takeovers: u64,
    /// How many transactions have committed under a later leader than their first.
    pub inherited_commits: u64,
    changes_made: u64,
    discarded: BTreeSet<(SegmentId, TxnId)>,
    pub reads: u64,
    pub violation: Option<Violation>,
}

impl Checker {
    pub fn flushed(&mut self, segment: SegmentId, txn: TxnId, by: Member, writes: &WriteSet) {
        let held = self.flushed.entry((segment, txn, by.incarnation.0)).or_insert_with(|| writes.clone());
        if held != writes {
            let earlier = std::mem::replace(held, writes.clone());
            self.require(earlier.label < writes.label, || format!("{txn} went back to an earlier primary's write set"));
        }
    }

    /// Returns an id for a change that a primary makes to a transaction.
    pub fn changed(&mut self, segment: SegmentId, txn: TxnId, tenure: Epoch) -> u64 {
        self.first_tenures.entry((segment, txn)).or_insert(tenure);
        self.changes_made += 1;
        self.changes_made
    }

    /// A mirror's work is the start of what one primary has.
    pub fn followed(&mut self, txn: TxnId, work: &Work) {
        let is_in_order = work.changes.windows(2).all(|pair| pair[1].previous == Some(pair[0].id));
        self.require(is_in_order, || format!("a mirror mixed the changes that two primaries made to {txn}"));
    }

    pub fn asked_to_commit(&mut self, txn: TxnId, confirmed: Statements) {
        self.confirmed.insert(txn, confirmed);
    }

    /// A manifest is the same wherever it was computed. A copy applies the very write set that committed, label and all,
    /// unless the commit record lets it compare the contents.
    pub fn applied(&mut self, segment: SegmentId, txn: TxnId, writes: &WriteSet) {
        let has_digest = self.with_digests.contains(&(segment, txn));
        let is_right = self.write_sets.get(&(segment, txn)).is_some_and(|committed| {
            committed.contents == writes.contents && (committed.label == writes.label || has_digest)
        });
        self.require(is_right, || {
            format!("a copy of segment {segment} applied a write set that did not commit, of {txn}")
        });
    }

    pub fn discarded(&mut self, segment: SegmentId, txn: TxnId) {
        self.discarded.insert((segment, txn));
    }

    /// Promise 1: a commit is on both members of every segment that it touched.
    pub fn committed(&mut self, state: &ClusterState, record: &CommitRecord) {
        let txn = record.txn;
        self.inherited_commits += u64::from(record.inherited_in.is_some());
        self.with_digests.extend(record.digests.iter().map(|(segment, _)| (*segment, txn)));
        for segment in record.segments.iter().map(|segment| SegmentId(segment as u16)) {
            let membership = state.membership(segment);
            let flushed_by = |member: Option<Member>| self.flushed.get(&(segment, txn, member?.incarnation.0)).cloned();
            let both = flushed_by(membership.primary).zip(flushed_by(membership.mirror));
            let is_on_both = both.is_some();
            self.require(is_on_both, || format!("{txn} committed without being flushed by both of {membership:?}"));
            let is_kept = !self.discarded.contains(&(segment, txn));
            self.require(is_kept, || format!("{txn} committed after it was discarded on segment {segment}"));
            self.chains.entry(segment).or_default().push_back((state.commit(), txn));
            if let Some((primarys, mirrors)) = both {
                self.require(primarys == mirrors, || {
                    format!("{txn} committed with different write sets on the members")
                });
                let may_apply =
                    membership.tenures.as_ref().is_none_or(|it| it.may_apply(primarys.label, state.commit()));
                self.require(may_apply, || {
                    format!("{txn} committed with a write set which its members would not apply")
                });
                let is_true =
                    record.digests.iter().all(|&(of, digest)| of != segment || digest == primarys.digest(None));
                self.require(is_true, || format!("{txn} committed with the digest of another write set"));
                self.check_statements(segment, txn, &primarys.contents);
                self.write_sets.insert((segment, txn), primarys);
            }
            self.takeovers +=
                u64::from(self.first_tenures.get(&(segment, txn)).is_some_and(|it| *it < membership.tenure));
        }
    }

    /// Each statement that the client kept is applied exactly once, and no other is.
    fn check_statements(&mut self, segment: SegmentId, txn: TxnId, contents: &Contents) {
        let Some(confirmed) = self.confirmed.get(&txn) else { return };
        let mut applied: Vec<_> = contents.iter().filter_map(|change| change.statement).map(position_of).collect();
        applied.sort_unstable();
        let is_right = applied.into_iter().eq(confirmed.get(&segment).into_iter().flatten());
        self.require(is_right, || format!("{txn} committed other statements than its client asked for"));
    }

    /// Promises 1 and 5: a stale or half-filled copy is never promoted.
    pub fn promoted(&mut self, segment: SegmentId, image: &Image, disk: &Disk) {
        let is_whole = self.is_whole(segment, image, disk);
        self.require(is_whole, || format!("a copy of segment {segment} was promoted without every commit"));
    }

    /// Promises 2 and 5: a read sees exactly its snapshot. A file that is lacking would have been an error, not a wrong
    /// answer, but the protocol should never let it come to that either.
    pub fn read(&mut self, segment: SegmentId, stamp: &SegmentStamp, image: &Image, disk: &Disk) {
        self.reads += 1;
        let visible = |chain: &Chain| chain.iter().copied().filter(|link| link.0 <= stamp.snapshot).collect::<Vec<_>>();
        let (seen, expected) = (visible(&image.chain), self.chains.get(&segment).map(visible).unwrap_or_default());
        let is_right = seen == expected && seen.iter().all(|(_, txn)| disk.files.contains(txn));
        self.require(is_right, || format!("a read of segment {segment} at {} saw the wrong rows", stamp.snapshot));
    }

    /// Whether a copy has every commit, applied or prepared, and every file.
    pub fn is_whole(&self, segment: SegmentId, image: &Image, disk: &Disk) -> bool {
        let has = |&(commit, txn): &(CommitNumber, TxnId)| {
            let is_right = |writes: &WriteSet| {
                self.write_sets.get(&(segment, txn)).is_none_or(|it| it.contents == writes.contents)
            };
            (commit <= image.applied() || image.prepared.get(&txn).is_some_and(is_right)) && disk.files.contains(&txn)
        };
        self.chains.get(&segment).into_iter().flatten().all(has)
    }

    fn require(&mut self, holds: bool, describe: impl FnOnce() -> String) {
        if !holds && self.violation.is_none() {
            self.violation = Some(Violation(describe()));
        }
    }
}
