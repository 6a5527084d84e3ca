//! What a statement tells a segment about the data that it must see.

use std::sync::Arc;

use roaring::RoaringBitmap;

use crate::{CommitNumber, Epoch, StatementNumber, StorageId, Term, TxnId};

/// A snapshot as one segment needs it. A copy that cannot show exactly this refuses; it never shows less.
#[derive(Clone, Debug, PartialEq)]
pub struct SegmentStamp {
    pub term: Term,
    pub epoch: Epoch,
    /// Everything committed up to here is visible, and nothing later.
    pub snapshot: CommitNumber,
    /// The last commit up to `snapshot` that touched this segment.
    pub last_commit: CommitNumber,
    /// Present once the transaction has begun to write.
    pub own: Option<OwnWrites>,
    /// Present if the statement is for the mirror: the incarnation of the process that was the mirror in `epoch`.
    /// Otherwise it is for the primary whose tenure began in `epoch`.
    pub mirror: Option<u64>,
    pub past: Option<Arc<PastReads>>,
}

/// The old commits at which a statement reads. It sees none of its transaction's own work there.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PastReads {
    /// For every storage that does not name a moment, but for temporary ones, which only their own session changes.
    pub as_of: Option<CommitNumber>,
    /// For those that [do](StorageId::at_moment).
    pub moments: Vec<CommitNumber>,
}

impl PastReads {
    /// Under `ledgerline.as_of`, the position among the moments of the present, which policies read.
    pub const PRESENT: usize = 0;

    /// The storage that a name stands for, and the commit at which to read it, if that is an old one.
    pub fn resolve(&self, name: StorageId) -> Option<(StorageId, CommitNumber)> {
        match name.split_moment() {
            Some((storage, moment)) => Some((storage, *self.moments.get(moment)?)),
            None => Some((name, self.as_of.filter(|_| !name.is_temporary())?)),
        }
    }

    pub fn oldest(&self) -> Option<CommitNumber> {
        self.moments.iter().copied().chain(self.as_of).min()
    }
}

/// A transaction's uncommitted work on one segment.
#[derive(Clone, Debug, PartialEq)]
pub struct OwnWrites {
    pub txn: TxnId,
    /// The number under which the present statement writes. It does not see those writes itself.
    pub current: StatementNumber,
    /// Exactly the earlier statements that wrote here and were not rolled back. A primary that lacks one of
    /// them must fail the transaction; work of any other statement is ignored.
    pub earlier: RoaringBitmap,
    /// Whether the mirror is to have the transaction's work before the present statement ends, if that writes here.
    pub is_mirrored: bool,
}

/// Narrows what a statement sees of a table to the rows that were stored after some point. It may see other rows of
/// their files too, and those that a compaction has moved since.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Since {
    /// The rows of the transaction's own statements, from this one on.
    Statement(StatementNumber),
    /// The rows of this one of its statements.
    OnlyStatement(StatementNumber),
    /// The rows that others have committed after this.
    Commit(CommitNumber),
    /// The rows that the snapshot has and this commit's lacked. One that has only moved is among them.
    /// Only a coordinator of 0.5.0 asks for this and the next two.
    Added(CommitNumber),
    /// Not new rows, but those that this commit's snapshot had and the statement's lacks. One that has only moved is among them.
    Removed(CommitNumber),
    /// Not new rows, but all that this commit's snapshot had.
    Before(CommitNumber),
    /// Not new rows, but those of the snapshot that others have deleted or updated since it was taken.
    Superseded,
    /// Not new rows, but those at some positions among each partition's live rows. They keep their row ids.
    Positions { start: u64, count: u64 },
    /// Not new rows, but those of the snapshot that other open transactions have deleted or updated. It may include
    /// those of their statements that no longer count.
    Contested,
    /// Exactly the rows that the transaction's own statements have stored, from this one on. They keep their row ids.
    /// Only a coordinator of 0.4.0 asks for it.
    Written(StatementNumber),
}
