//! The format version of a host's folder, which is the name of an empty file in it: `format-version-1`.
//!
//! It is read before anything else in the folder, so that a build that is too old stops before it has misread the
//! configuration or written a line of log. Like the folder's other marker, it has no contents that could be damaged.

use std::fs::{self, File};
use std::path::Path;

use model::Result;
use model::version::{self, FormatVersion};

use crate::folder::names_in;

const PREFIX: &str = "format-version-";

/// Refuses a host's folder that this build does not support, and a folder of hosts that holds one. Changes nothing.
pub fn check(dir: &Path) -> anyhow::Result<()> {
    let names = names_in(dir)?;
    if let Some(found) = newest_among(&names) {
        return Ok(version::check(dir.display(), found)?);
    }
    for inner in names.iter().map(|name| dir.join(name)) {
        // A host's folder that cannot be listed is refused when that host starts.
        if let Some(found) = newest_among(&names_in(&inner).unwrap_or_default()) {
            version::check(inner.display(), found)?;
        }
    }
    Ok(())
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
