//! One version number covers everything that is stored or sent.
//!
//! A build supports a range of versions, [`supported`], and can read the forms of all of them. The *cluster version* is
//! in the Raft log, and says which forms may be written. It rises only when every process supports the new version.
//!
//! It runs no cluster below [`OLDEST_SERVED`], so code need not ask about that version or an earlier one. Only the
//! state machine does, since it replays logs that began earlier.
//!
//! All changes between two releases share one version. New rules and functions belong to it without saying so, and a
//! new field, variant or call is marked with it in its `formats!`. Code that has a choice of forms asks [`allows`].
//! "Changing a format" in `docs/formats.md` has the steps.
//!
//! Invariant: in a cluster's process, [`active`] never falls, and never exceeds the version at which the cluster serves.
//! It lags while a process starts and while the news of a raise spreads, so an old form may be met at any time.

use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};

use serde::Serialize;

use crate::{Result, SqlError, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// Release 0.1.
    pub const FIRST: FormatVersion = FormatVersion(1);
    /// Build 220bd883, which has been deployed.
    pub const V2: FormatVersion = FormatVersion(2);
    /// Release 0.2.
    pub const V3: FormatVersion = FormatVersion(3);
    /// Release 0.3.
    pub const V4: FormatVersion = FormatVersion(4);
    /// Release 0.4.
    pub const V5: FormatVersion = FormatVersion(5);
    /// Release 0.5.
    pub const V6: FormatVersion = FormatVersion(6);
    /// Not yet released.
    pub const V7: FormatVersion = FormatVersion(7);
    /// A made-up successor to the newest real version, with which upgrades are tested.
    pub const NEXT: FormatVersion = FormatVersion(NEWEST.0 + 1);
}

impl Default for FormatVersion {
    fn default() -> Self {
        FormatVersion::FIRST
    }
}

const OLDEST: FormatVersion = FormatVersion::FIRST;
/// A build runs a cluster at its own version and the one before. Older data is migrated with the cluster stopped.
pub const OLDEST_SERVED: FormatVersion = FormatVersion(NEWEST.0 - 1);
/// The version of whatever no release has.
pub const NEWEST: FormatVersion = FormatVersion::V7;
/// The forms of this version and earlier ones are frozen, and have golden bytes.
pub const LAST_RELEASED: FormatVersion = FormatVersion::V6;

static SUPPORTS_NEXT: AtomicBool = AtomicBool::new(false);

/// Makes this process play a later build, for the test of upgrades. It then writes data that no release can read.
#[cfg(debug_assertions)]
pub fn support_next() {
    SUPPORTS_NEXT.store(true, Ordering::Relaxed);
}

/// The versions whose forms this build can read.
pub fn supported() -> VersionRange {
    let supports_next = cfg!(debug_assertions) && SUPPORTS_NEXT.load(Ordering::Relaxed);
    VersionRange { oldest: OLDEST, newest: if supports_next { FormatVersion::NEXT } else { NEWEST } }
}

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

/// The cluster version, as far as this process knows it. A process belongs to one cluster, and any layer of it may
/// write, so this is not passed around.
static KNOWN: AtomicU16 = AtomicU16::new(OLDEST_SERVED.0);
static IS_MEMBER: AtomicBool = AtomicBool::new(false);

/// Binds this process to the cluster version. A host, a coordinator or a segment calls it before it writes anything.
pub fn join_cluster() {
    IS_MEMBER.store(true, Ordering::Release);
}

fn known() -> FormatVersion {
    FormatVersion(KNOWN.load(Ordering::Acquire))
}

/// The newest version whose forms this process may write. One that has joined no cluster, such as a unit test or a
/// benchmark, may write every form.
pub fn active() -> FormatVersion {
    if IS_MEMBER.load(Ordering::Acquire) { known() } else { supported().newest }
}

/// Whether the forms that `version` introduced may be stored or sent.
pub fn allows(version: FormatVersion) -> bool {
    version <= active()
}

/// Refuses a feature that has no older form to fall back on, until the cluster version allows it.
pub fn require(version: FormatVersion, feature: impl fmt::Display) -> Result<()> {
    if allows(version) {
        return Ok(());
    }
    let problem = format!("{feature} needs cluster version {version}, and the cluster is at version {}", active());
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
        .hint("Upgrade every host, and then run `ledgerline raise-version`."))
}

/// Takes note that the cluster version has reached `version`.
pub fn activate(version: FormatVersion) -> Result<()> {
    if version > known() {
        check("the cluster", version)?;
        KNOWN.fetch_max(version.0, Ordering::AcqRel);
    }
    Ok(())
}

/// The versions that this process offers to peers. Leaving out those below the cluster's shuts out older builds.
pub fn offered() -> VersionRange {
    VersionRange { oldest: known(), newest: supported().newest }
}

/// Fails if a cluster, or a host's folder, must be migrated before this build can run it.
pub fn check_served(subject: impl fmt::Display, version: FormatVersion) -> Result<()> {
    if version >= OLDEST_SERVED {
        return Ok(());
    }
    let problem =
        format!("{subject} is at cluster version {version}, and this build serves none below {OLDEST_SERVED}");
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem).hint(
        "Stop every host that runs the earlier build. Then run `ledgerline raise-version --dir DIR` on the folder given to \
         `up`, or on each host's. That keeps all data, and cannot be undone. Until any folder is migrated, the earlier \
         build can still run the cluster.",
    ))
}

/// Fails if this build cannot read something that has this version.
pub fn check(subject: impl fmt::Display, version: FormatVersion) -> Result<()> {
    if supported().contains(version) {
        return Ok(());
    }
    let fault = if version > supported().newest { "old" } else { "new" };
    let problem = format!("{subject} has format {version}, and this build is too {fault}: it supports {}", supported());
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
