//! Where a coordinator keeps its last [`crate::Roster`]. The file also shows that it once had a log.

use std::path::Path;

pub(crate) const ROSTER_FILE: &str = "roster";

/// Whether the coordinator in `dir` has ever been part of a running cluster.
pub(crate) fn has_roster(dir: &Path) -> std::io::Result<bool> {
    dir.join(ROSTER_FILE).try_exists()
}
