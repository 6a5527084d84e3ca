//! Sees everything, and holds each event against the promises as it happens.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{ClusterState, CommitRecord, Member};
use model::{CommitNumber, SegmentId, SegmentStamp, TxnId};

use crate::copy::{Chain, Disk, Image};

#[derive(Clone, Debug)]
pub struct Violation(pub String);

#[derive(Clone, Default)]
pub struct Checker {
    /// What really committed on each segment.
    chains: BTreeMap<SegmentId, Chain>,
    /// With the incarnation of the process that flushed it.
    flushed: BTreeSet<(SegmentId, TxnId, u64)>,
    discarded: BTreeSet<(SegmentId, TxnId)>,
    pub reads: u64,
    pub violation: Option<Violation>,
}

impl Checker {
    pub fn flushed(&mut self, segment: SegmentId, txn: TxnId, by: Member) {
        self.flushed.insert((segment, txn, by.incarnation.0));
    }

    pub fn discarded(&mut self, segment: SegmentId, txn: TxnId) {
        self.discarded.insert((segment, txn));
    }

    /// Promise 1: a commit is on both members of every segment that it touched.
    pub fn committed(&mut self, state: &ClusterState, record: &CommitRecord) {
        let txn = record.txn;
        for segment in record.segments.iter().map(|segment| SegmentId(segment as u16)) {
            let membership = state.membership(segment);
            let has_flushed = |member: Option<Member>| {
                member.is_some_and(|member| self.flushed.contains(&(segment, txn, member.incarnation.0)))
            };
            let is_on_both = has_flushed(membership.primary) && has_flushed(membership.mirror);
            self.require(is_on_both, || format!("{txn} committed without being flushed by both of {membership:?}"));
            let is_kept = !self.discarded.contains(&(segment, txn));
            self.require(is_kept, || format!("{txn} committed after it was discarded on segment {segment}"));
            self.chains.entry(segment).or_default().push_back((state.commit(), txn));
        }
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
            (commit <= image.applied() || image.prepared.contains(&txn)) && disk.files.contains(&txn)
        };
        self.chains.get(&segment).into_iter().flatten().all(has)
    }

    fn require(&mut self, holds: bool, describe: impl FnOnce() -> String) {
        if !holds && self.violation.is_none() {
            self.violation = Some(Violation(describe()));
        }
    }
}
