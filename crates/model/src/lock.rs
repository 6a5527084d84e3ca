//! Table locks. Readers take none: their snapshot keeps both the old definition and the old rows.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockMode {
    /// INSERT and COPY. Keeps the table's definition as it is, and nothing else.
    Append,
    /// UPDATE, DELETE and the last step of compaction: one at a time, beside any number of appenders.
    Modify,
    /// DROP, TRUNCATE and ALTER.
    Exclusive,
}

impl LockMode {
    pub fn conflicts_with(self, other: LockMode) -> bool {
        self.max(other) == LockMode::Exclusive || self.min(other) == LockMode::Modify
    }
}
