//! Names a result: by a key for how it was computed, and by the commits at which its tables had the same rows.

use model::CommitNumber;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WorkKey(pub [u8; 32]);

/// Some tables had the same rows at all the commits from one to the other.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Validity {
    pub from: CommitNumber,
    pub through: CommitNumber,
}

impl Validity {
    pub fn overlaps(self, other: Validity) -> bool {
        self.from <= other.through && other.from <= self.through
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Work {
    pub key: WorkKey,
    pub validity: Validity,
}
