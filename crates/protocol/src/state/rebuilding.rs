//! What the log knows of a segment whose manifest must be made anew: which commits it needs, and which it can do without.
//!
//! Invariant: no commit after [`ClusterState::last_lasting_commit`] wrote to a lasting storage on that segment.

use model::version::FormatVersion;
use model::{CommitNumber, SegmentId, TxnId};

use super::{ClusterState, CommitRecord, Segment};
use crate::Membership;

impl ClusterState {
    /// The segment's last commit that the archive needs. Later ones wrote only temporary storages.
    pub fn last_lasting_commit(&self, segment: SegmentId) -> CommitNumber {
        self.segment(segment).lasting.unwrap_or_else(|| self.last_commit(segment))
    }

    /// Whether a rollback has begun the segment's chain anew, and nothing has been written to it since.
    pub fn is_begun_anew(&self, segment: SegmentId) -> bool {
        let Segment { chain, lasting, .. } = self.segment(segment);
        chain.is_empty() && *lasting == Some(CommitNumber(0))
    }

    /// The link at which the segment's chain stood at `commit`, and the later transactions. `None` if that is trimmed.
    pub fn chain_after(&self, segment: SegmentId, commit: CommitNumber) -> Option<(CommitNumber, Vec<TxnId>)> {
        let link = self.last_commit_through(segment, commit);
        let later = self.segment(segment).chain.iter().filter(|(number, _)| *number > commit);
        (link <= commit).then(|| (link, later.map(|(_, txn)| *txn).collect()))
    }

    /// The last commit that dropped a temporary table which some snapshot may still see.
    pub fn last_temporary_drop(&self) -> Option<CommitNumber> {
        self.dropped.iter().rev().find(|(_, storage)| storage.is_temporary()).map(|(commit, _)| *commit)
    }

    /// Called with the record that is about to become the next commit.
    pub(super) fn note_lasting_writes(&mut self, record: &CommitRecord) {
        if self.version < FormatVersion::V7 {
            return;
        }
        // A record that lists no storage may have written to any.
        let is_temporary = !record.storages.is_empty() && record.storages.iter().all(|it| it.is_temporary());
        for segment in record.segments.iter().map(|segment| SegmentId(segment as u16)) {
            self.segment_mut(segment).lasting = is_temporary.then(|| self.last_lasting_commit(segment));
        }
    }

    /// Gives a lost segment an empty chain. It begins at a commit that is later than its last, so every old copy is behind it.
    pub(super) fn begin_anew(&mut self, segment: SegmentId, commit: CommitNumber) {
        assert!(self.last_commit(segment) < commit, "an old copy must be behind the new chain");
        let copies = self.membership(segment).copies.clone();
        let is_marked = self.version >= FormatVersion::V7;
        let start = if is_marked { commit } else { CommitNumber(0) };
        let membership =
            Membership { epoch: self.epoch, tenure: self.epoch, base: start, copies, ..Membership::default() };
        let lasting = is_marked.then_some(CommitNumber(0));
        *self.segment_mut(segment) = Segment { membership, settled: start, lasting, ..Segment::default() };
    }
}
