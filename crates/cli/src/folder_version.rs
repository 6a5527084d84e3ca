//! The format version of a host's folder, which is the name of an empty file in it: `format-version-4`.
//!
//! It is read before anything else in the folder, so that a build that is too old stops before it has misread the
//! configuration or written a line of log. Like the folder's other marker, it has no contents that could be damaged.

use std::fs::{self, File};
use std::path::Path;

use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState};

use crate::folder::names_in;

const PREFIX: &str = "format-version-";

/// Refuses a host's folder that this build does not support, and a folder of hosts that holds one. Changes nothing.
pub fn check(dir: &Path) -> anyhow::Result<()> {
    let names = names_in(dir)?;
    check_host(dir, &names)?;
    if newest_among(&names).is_none() {
        for inner in names.iter().map(|name| dir.join(name)) {
            // A host's folder that cannot be listed is refused when that host starts.
            check_host(&inner, &names_in(&inner).unwrap_or_default())?;
        }
    }
    Ok(())
}

fn check_host(dir: &Path, names: &[String]) -> Result<()> {
    // The lack of a marker would not show this, since a new or restored folder has none until its cluster has started.
    // A link is younger than that, and leads to a data disk, which may hang.
    let is_too_old = |copy: &Path| !copy.is_symlink() && segment::predates_first_release(copy);
    if names.iter().any(|name| name.starts_with("segment-") && is_too_old(&dir.join(name))) {
        let problem = format!("{} was written before release 0.1, and no release can read it", dir.display());
        return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem).hint(
            "Nothing was changed. Copy its tables out with the build that wrote it, and load them into a new cluster.",
        ));
    }
    newest_among(names).map_or(Ok(()), |found| version::check(dir.display(), found))
}

/// Refuses a host's folder that `raise-version` must first migrate. Changes nothing.
pub fn check_served(dir: &Path) -> anyhow::Result<()> {
    Ok(read(dir)?.map_or(Ok(()), |found| version::check_served(dir.display(), found))?)
}

/// The version to which a host's folder is pinned. A new folder has none.
pub fn read(dir: &Path) -> anyhow::Result<Option<FormatVersion>> {
    Ok(newest_among(&names_in(dir)?))
}

/// Once this has returned, no build that lacks `wanted` will start on the folder. A folder's version never falls.
pub fn pin(dir: &Path, wanted: FormatVersion) -> Result<()> {
    version::check("the cluster", wanted)?;
    let marker = dir.join(format!("{PREFIX}{wanted}"));
    if !marker.try_exists()? {
        File::create(marker)?;
    }
    File::open(dir)?.sync_all()?;
    for older in 0..wanted.0 {
        // Only the newest marker counts, so one that is left behind does no harm.
        let _ = fs::remove_file(dir.join(format!("{PREFIX}{older}")));
    }
    Ok(())
}

fn newest_among(names: &[String]) -> Option<FormatVersion> {
    names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok().map(FormatVersion)).max()
}
