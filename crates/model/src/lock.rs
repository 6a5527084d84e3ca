//! Table locks. Readers take none: their snapshot keeps both the old definition and the old rows.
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
    /// UPDATE, DELETE and the last step of compaction: one at a time, beside any number of appenders.
    Modify,
    /// DROP, TRUNCATE and ALTER.
    Exclusive,
    IntendAppend,
    IntendModify,
    IntendExclusive,
}

impl LockMode {
    /// The lock that goes with this one, on whatever a partition is in.
    #[must_use]
    pub fn intention(self) -> LockMode {
        match self {
            LockMode::Append | LockMode::IntendAppend => LockMode::IntendAppend,
            LockMode::Modify | LockMode::IntendModify => LockMode::IntendModify,
            LockMode::Exclusive | LockMode::IntendExclusive => LockMode::IntendExclusive,
        }
    }

    pub fn conflicts_with(self, other: LockMode) -> bool {
        let [a, b] = [self, other].map(LockMode::intention);
        let are_both_intentions = (a, b) == (self, other);
        !are_both_intentions && (a.max(b) == LockMode::IntendExclusive || a.min(b) == LockMode::IntendModify)
    }
}
