//! Each kind of number has its own type, so that an epoch is never compared with a term.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        crate::declare_format!(newtype $name($inner));

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// Chosen at random when a cluster is made. Folders and connections carry it, so two clusters never mix.
    ClusterId(u64)
}
id! {
    /// A machine's position in the cluster's configuration.
    HostId(u16)
}
id! {
    /// One of the three coordinators, by its position in the cluster's configuration.
    CoordinatorId(u8)
}
id! {
    /// A place on a host for one segment copy. It fixes the port on which the copy listens.
    Slot(u16)
}
id! {
    /// A slice of every table. Segments are numbered from 0.
    SegmentId(u16)
}
id! {
    /// Rises whenever a segment's primary or mirror changes or restarts.
    Epoch(u64)
}
id! {
    /// Rises whenever the coordinators elect a leader.
    Term(u64)
}
id! {
    /// The order in which transactions committed. A snapshot is one of these.
    CommitNumber(u64)
}
id! {
    /// A statement's position in its transaction.
    StatementNumber(u32)
}
id! {
    /// A schema, table, view or constraint, whatever its name is at the moment. Clients know it as an `oid`.
    ObjectId(u32)
}

/// The objects below are the system's.
pub const FIRST_ID: u32 = 16_384;
/// Many clients read an `oid` as a signed number, and the upper half of those is for arrays of the relations' row types.
pub const LAST_ID: u32 = i32::MAX as u32 / 2;

id! {
    /// A user or group, whatever its name is at the moment. Never reused, so a new role inherits nothing from an old one.
    RoleId(u32)
}
id! {
    /// A partition's rows. TRUNCATE gives the partition new storage, so older snapshots keep reading the old one.
    StorageId(u64)
}

impl StorageId {
    /// No term of a leader is high enough to give out an id with this bit.
    const SCRATCH: u64 = 1 << 63;

    const TEMPORARY: u64 = 1 << 62;
    /// Both bits mark a storage as it was at one of a statement's moments. The next six number that moment.
    const PAST: u64 = Self::SCRATCH | Self::TEMPORARY;
    const MOMENT_SHIFT: u32 = 56;
    pub const MAX_MOMENTS: usize = 64;

    /// A storage whose rows are never committed, so that each transaction finds only its own there.
    pub fn scratch(owner: ObjectId) -> Self {
        Self(Self::SCRATCH | u64::from(owner.0))
    }

    /// Another such storage, for an owner that needs two.
    pub fn second_scratch(owner: ObjectId) -> Self {
        Self(Self::scratch(owner).0 | 1 << u32::BITS)
    }

    pub fn is_scratch(self) -> bool {
        self.0 & Self::PAST == Self::SCRATCH
    }

    /// A storage of which no history is kept.
    pub fn temporary(fresh_id: u64) -> Self {
        Self(Self::TEMPORARY | fresh_id)
    }

    pub fn is_temporary(self) -> bool {
        self.0 & Self::PAST == Self::TEMPORARY
    }

    /// The name by which a statement reads this storage at a position in [`SegmentStamp::moments`](crate::SegmentStamp).
    pub fn at_moment(self, moment: usize) -> Option<Self> {
        let fits = moment < Self::MAX_MOMENTS && self.0 >> Self::MOMENT_SHIFT == 0;
        fits.then_some(Self(Self::PAST | (moment as u64) << Self::MOMENT_SHIFT | self.0))
    }

    /// Undoes [`StorageId::at_moment`].
    pub fn split_moment(self) -> Option<(Self, usize)> {
        let moment = (self.0 & !Self::PAST) >> Self::MOMENT_SHIFT;
        (self.0 & Self::PAST == Self::PAST).then_some((Self(self.0 % (1 << Self::MOMENT_SHIFT)), moment as usize))
    }
}

id! {
    /// A column's identity in its table. It survives renames and is never reused after a drop.
    ColumnNumber(u16)
}
id! {
    /// One motion in a query's plan.
    MotionId(u16)
}

/// A transaction. It can commit only in the term in which it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TxnId {
    pub term: Term,
    /// The low bits count, and the high ones are a nonce that the term's leader chose at random.
    pub sequence: u64,
}

impl TxnId {
    pub const COUNT_BITS: u32 = 40;
    pub const NONCE_BITS: u32 = u64::BITS - Self::COUNT_BITS;

    pub fn new(term: Term, nonce: u32, count: u64) -> TxnId {
        TxnId { term, sequence: u64::from(nonce) << Self::COUNT_BITS | count }
    }

    pub fn nonce(self) -> u32 {
        (self.sequence >> Self::COUNT_BITS) as u32
    }

    pub fn count(self) -> u64 {
        self.sequence % (1 << Self::COUNT_BITS)
    }
}

/// One attempt at running a query. Rows of two attempts never meet, but people know both by one [`QueryId::number`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId {
    pub term: Term,
    pub sequence: u64,
    pub attempt: u32,
}

impl QueryId {
    /// The id in views, logs and metrics: the term, and then ten digits of the sequence.
    /// One from a garbled message may have any term.
    pub fn number(self) -> u64 {
        self.term.0.wrapping_mul(10_000_000_000).wrapping_add(self.sequence)
    }

    /// The coordinator that runs it. They take the sequence numbers in turn.
    pub fn coordinator(self) -> CoordinatorId {
        CoordinatorId((self.sequence % crate::config::COORDINATORS as u64) as u8)
    }
}

/// Where a part of a plan runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Site {
    Coordinator,
    Segment(SegmentId),
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.count())
    }
}

impl fmt::Display for QueryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(f)
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Site::Coordinator => write!(f, "the coordinator"),
            Site::Segment(segment) => write!(f, "segment {segment}"),
        }
    }
}
