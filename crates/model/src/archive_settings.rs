//! Where a cluster's archive is, and how much is kept in it and for it.

use std::path::Path;
use std::time::Duration;

use crate::config::ClusterConfig;
use crate::{ByteSize, Result, SqlError, SqlState};

const DEFAULT_KEEP_DAYS: u32 = 35;
const DEFAULT_HOLD_BACK: ByteSize = ByteSize(16 << 30);

#[derive(Clone, Debug, PartialEq)]
pub struct ArchiveSettings {
    /// An absolute path, or `s3://BUCKET/PREFIX`.
    pub location: String,
    pub keep_days: u32,
    /// How much obsolete data each copy of a segment may keep for an archive that is behind.
    pub hold_back: ByteSize,
}

impl ArchiveSettings {
    /// The object by which an archive is recognized. It begins with [`Self::MAGIC`].
    pub const MARKER: &str = "archive";
    pub const MAGIC: &[u8; 8] = b"LLARCHIV";
    /// The objects and folders at the top of an archive.
    pub const TOP_NAMES: [&str; 7] = [Self::MARKER, "latest", "log", "manifests", "files", "floors", "leases"];

    pub fn at(location: String) -> ArchiveSettings {
        ArchiveSettings { location, keep_days: DEFAULT_KEEP_DAYS, hold_back: DEFAULT_HOLD_BACK }
    }

    pub fn keep(&self) -> Duration {
        Duration::from_hours(24 * u64::from(self.keep_days))
    }

    pub fn validate(&self) -> Result<()> {
        if self.keep_days == 0 {
            return Err(invalid("an archive must keep at least one day"));
        }
        ArchiveSettings::check_location(&self.location)
    }

    pub fn check_location(location: &str) -> Result<()> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        let bucket = bucket_of(location);
        if location.starts_with('/') || bucket.is_some_and(|name| !name.is_empty() && name.chars().all(is_plain)) {
            return Ok(());
        }
        Err(invalid(format!("archive \"{location}\" must be an absolute path or s3://BUCKET/PREFIX")))
    }
}

impl ClusterConfig {
    pub fn archive_settings(&self) -> Option<ArchiveSettings> {
        Some(ArchiveSettings {
            location: self.archive.as_ref()?.trim_end_matches('/').to_owned(),
            keep_days: self.archive_keep_days.unwrap_or(DEFAULT_KEEP_DAYS),
            hold_back: self.archive_hold_back.unwrap_or(DEFAULT_HOLD_BACK),
        })
    }

    /// Refuses a place that statements may read or write, and so may whoever supplies their files.
    pub fn check_archive_is_private(&self, location: &str) -> Result<()> {
        let mut load_folders = self.host_ids().filter_map(|host| self.load_folder_of(host));
        let place = if load_folders.any(|folder| Path::new(location).starts_with(folder)) {
            "the load folder"
        } else if bucket_of(location).is_some_and(|bucket| self.check_bucket(bucket).is_ok()) {
            "a bucket that statements may use"
        } else {
            return Ok(());
        };
        Err(invalid(format!("archive \"{location}\" is in {place}"))
            .hint("An archive holds every row and password verifier. Give it a place of its own."))
    }

    pub(crate) fn validate_archive(&self) -> Result<()> {
        match self.archive_settings() {
            Some(settings) => settings.validate().and_then(|()| self.check_archive_is_private(&settings.location)),
            None if self.archive_keep_days.is_none() && self.archive_hold_back.is_none() => Ok(()),
            None => Err(invalid("archive_keep_days and archive_hold_back need an archive")),
        }
    }
}

fn bucket_of(location: &str) -> Option<&str> {
    location.strip_prefix("s3://")?.split('/').next()
}

fn invalid(problem: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, problem)
}
