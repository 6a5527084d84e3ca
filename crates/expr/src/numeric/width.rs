//! Decides whether a numeric may have more than 38 digits. An earlier build could not read one.
//!
//! Invariant: a statement that began below cluster version 3 rounds all its results, even if the version is raised while
//! it runs. Otherwise one expression could have one value in the rows that a join built, and another in those that it probes.

use std::cell::Cell;

use model::version::{self, FormatVersion};

thread_local! {
    static OF_STATEMENT: Cell<Option<FormatVersion>> = const { Cell::new(None) };
}

#[inline]
pub fn may_be_long() -> bool {
    OF_STATEMENT.get().unwrap_or_else(version::active) >= FormatVersion::V3
}

/// While it lives, this thread computes as at the version under which a statement began.
pub(crate) struct StatementVersion {
    outer: Option<FormatVersion>,
}

impl StatementVersion {
    pub fn enter(version: FormatVersion) -> Self {
        Self { outer: OF_STATEMENT.replace(Some(version)) }
    }
}

impl Drop for StatementVersion {
    fn drop(&mut self) {
        OF_STATEMENT.set(self.outer);
    }
}
