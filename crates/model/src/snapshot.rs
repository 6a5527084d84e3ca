//! What a statement tells a segment about the data that it must see.

use roaring::RoaringBitmap;

use crate::{CommitNumber, Epoch, StatementNumber, Term, TxnId};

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
    /// Not new rows, but those of the snapshot that others have deleted or updated since it was taken.
    Superseded,
    /// Not new rows, but those at some positions among each partition's live rows. They keep their row ids.
    Positions { start: u64, count: u64 },
}
