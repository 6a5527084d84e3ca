//! What can be locked, and in which modes. Readers take none: their snapshot keeps both the old definition and the old rows.
//!
//! A lock on a table covers all of its partitions. Whoever locks only a partition takes an *intention* lock on the table,
//! and on each branch between them. Intentions do not conflict with each other, so writers of different partitions do not.

use crate::ObjectId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lockable {
    Object(ObjectId),
    /// A number whose meaning is the application's. As in PostgreSQL, a pair of `integer`s is never the same as a `bigint`.
    Advisory {
        key: i64,
        is_pair: bool,
    },
    /// The turn to compact a table.
    Compaction(ObjectId),
    /// The rows of a table, with all of its partitions, whose values in some key have this hash.
    Row {
        table: ObjectId,
        hash: u64,
    },
    /// Held by whoever has changed rows of a table with a lock on neither those nor the whole table.
    UnlockedRows(ObjectId),
    /// The turn to commit deletes from a table, held from the prepare on. Those who have locked their rows share it.
    Commit(ObjectId),
}

impl From<ObjectId> for Lockable {
    fn from(object: ObjectId) -> Self {
        Lockable::Object(object)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LockMode {
    /// INSERT and COPY. Keeps the table's definition as it is, and nothing else.
    Append,
    /// An UPDATE or DELETE of any of the rows: one at a time, beside any number of appenders.
    Modify,
    /// DROP, TRUNCATE and ALTER.
    Exclusive,
    IntendAppend,
    IntendModify,
    IntendExclusive,
    /// ROW SHARE. Only LOCK TABLE takes this mode and those after it.
    RowShare,
    /// SHARE UPDATE EXCLUSIVE: one at a time, beside any writer.
    ShareUpdate,
    /// SHARE: any number, and no writer.
    Share,
    /// SHARE ROW EXCLUSIVE: one at a time, and no writer.
    ShareRow,
    IntendShareUpdate,
    /// An UPDATE or DELETE that locks its rows, and the last step of compaction: any number, but no `Modify`.
    ModifyRows,
    IntendModifyRows,
}

impl LockMode {
    /// The lock that goes with this one, on whatever a partition is in.
    #[must_use]
    pub fn intention(self) -> LockMode {
        use LockMode::*;
        match self {
            Append | RowShare | IntendAppend => IntendAppend,
            Modify | IntendModify => IntendModify,
            ModifyRows | IntendModifyRows => IntendModifyRows,
            ShareUpdate | IntendShareUpdate => IntendShareUpdate,
            Exclusive | Share | ShareRow | IntendExclusive => IntendExclusive,
        }
    }

    /// For an intention, the lock that it stands for on some partition. Any other mode is itself.
    #[must_use]
    pub fn intended(self) -> LockMode {
        use LockMode::*;
        match self {
            IntendAppend => Append,
            IntendModify => Modify,
            IntendModifyRows => ModifyRows,
            IntendShareUpdate => ShareUpdate,
            IntendExclusive => Exclusive,
            other => other,
        }
    }

    /// Whether its holder must also lock each row that it changes.
    pub fn needs_row_locks(self) -> bool {
        self.intended() == LockMode::ModifyRows
    }

    /// The mode that will do if the rows are locked too.
    #[must_use]
    pub fn by_rows(self) -> LockMode {
        match self {
            LockMode::Modify => LockMode::ModifyRows,
            LockMode::IntendModify => LockMode::IntendModifyRows,
            other => other,
        }
    }

    /// The mode that does without row locks.
    #[must_use]
    pub fn escalated(self) -> LockMode {
        match self {
            LockMode::ModifyRows => LockMode::Modify,
            LockMode::IntendModifyRows => LockMode::IntendModify,
            other => other,
        }
    }

    pub fn conflicts_with(self, other: LockMode) -> bool {
        use LockMode::*;
        let are_both_intentions = self.intention() == self && other.intention() == other;
        match (self.intended(), other.intended()) {
            _ if are_both_intentions => false,
            (Exclusive, _) | (_, Exclusive) => true,
            (RowShare, _) | (_, RowShare) | (Share, Share) => false,
            (Share | ShareRow, _) | (_, Share | ShareRow) => true,
            (Modify, Modify | ModifyRows) | (ModifyRows, Modify) | (ShareUpdate, ShareUpdate) => true,
            _ => false,
        }
    }

    /// A statement takes its locks on one object in this order, so that it holds no weak one while it waits for a stronger.
    pub fn rank(self) -> (u8, LockMode) {
        let weakness = match self.intended() {
            LockMode::Exclusive => 0,
            LockMode::Append | LockMode::RowShare => 2,
            _ => 1,
        };
        (weakness, self)
    }
}
