//! One version number covers everything that is stored or sent.
//!
//! A build supports a range of versions, [`SUPPORTED`], and can read the forms of all of them. The *cluster version* is
//! in the Raft log, and says which forms may be written. It rises only when every process supports the new version.
//!
//! To change a format, raise `SUPPORTED.newest` if that has not been done since the last release, read both forms
//! always, and write or send the new one only if [`active`] has reached that version.
//!
//! Invariant: [`active`] never falls, and never exceeds the cluster version. It lags while a process starts and while
//! the news of a raise spreads, so an old form may be met at any time.

use std::fmt;
use std::sync::atomic::{AtomicU16, Ordering};

use serde::Serialize;

use crate::{Result, SqlError, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// Release 0.1.
    pub const FIRST: FormatVersion = FormatVersion(1);
    /// The release after 0.1.
    pub const SECOND: FormatVersion = FormatVersion(2);
    /// A made-up successor to the newest real version, with which upgrades are tested.
    #[cfg(feature = "next-format")]
    pub const NEXT: FormatVersion = FormatVersion(NEWEST.0 + 1);
}

impl Default for FormatVersion {
    fn default() -> Self {
        FormatVersion::FIRST
    }
}

const OLDEST: FormatVersion = FormatVersion::FIRST;
const NEWEST: FormatVersion = FormatVersion::SECOND;

#[cfg(not(feature = "next-format"))]
pub const SUPPORTED: VersionRange = VersionRange { oldest: OLDEST, newest: NEWEST };
#[cfg(feature = "next-format")]
pub const SUPPORTED: VersionRange = VersionRange { oldest: OLDEST, newest: FormatVersion::NEXT };

#[cfg(all(feature = "next-format", not(debug_assertions)))]
compile_error!("the feature `next-format` writes data that no release can read, and is only for tests");

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRange {
    pub oldest: FormatVersion,
    pub newest: FormatVersion,
}

impl VersionRange {
    pub fn contains(self, version: FormatVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The newest version that is in both ranges.
    pub fn negotiate(self, other: VersionRange) -> Option<FormatVersion> {
        Some(self.newest.min(other.newest)).filter(|version| self.contains(*version) && other.contains(*version))
    }
}

/// A process belongs to one cluster, and any layer of it may write, so this is not passed around.
static ACTIVE: AtomicU16 = AtomicU16::new(OLDEST.0);

/// The newest version whose forms this process may write.
pub fn active() -> FormatVersion {
    FormatVersion(ACTIVE.load(Ordering::Acquire))
}

/// Takes note that the cluster version has reached `version`.
pub fn activate(version: FormatVersion) -> Result<()> {
    if version > active() {
        check("the cluster", version)?;
        ACTIVE.fetch_max(version.0, Ordering::AcqRel);
    }
    Ok(())
}

/// The versions that this process offers to peers. Leaving out those below the cluster's shuts out older builds.
pub fn offered() -> VersionRange {
    VersionRange { oldest: active(), newest: SUPPORTED.newest }
}

/// Fails if this build cannot read something that has this version.
pub fn check(subject: impl fmt::Display, version: FormatVersion) -> Result<()> {
    if SUPPORTED.contains(version) {
        return Ok(());
    }
    let fault = if version > SUPPORTED.newest { "old" } else { "new" };
    let problem = format!("{subject} has format {version}, and this build is too {fault}: it supports {SUPPORTED}");
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
        .hint(format!("Nothing was changed. Run a build that supports format {version}.")))
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.oldest == self.newest {
            write!(f, "format {}", self.oldest)
        } else {
            write!(f, "formats {} to {}", self.oldest, self.newest)
        }
    }
}
