//! Keeps statements out of any archive in a bucket, because it holds every row and password verifier of some cluster.
//!
//! A cluster refuses to put its archive in one of its `buckets`. This is for another cluster's, and for a bucket that
//! was added to the configuration later. It costs a request only if a key has a step that is named as in an archive.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use model::config::ArchiveSettings;
use model::{Result, SqlError};
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};

use super::{Key, MARK_BYTES, REQUESTS_AT_ONCE};

impl Key {
    /// Fails if this key is part of an archive.
    pub fn refuse_archive(&self) -> Result<()> {
        self.refuse_archives_among([&self.path])
    }

    /// Fails if any of these keys of the same bucket is part of an archive.
    pub(super) fn refuse_archives_among<'a>(&self, paths: impl IntoIterator<Item = &'a Path>) -> Result<()> {
        let markers: BTreeSet<_> = paths.into_iter().flat_map(possible_markers).collect();
        let answers = futures::stream::iter(&markers).map(|path| self.is_archive_marker(path));
        if self.wait(answers.buffer_unordered(REQUESTS_AT_ONCE).try_any(std::future::ready))? {
            return Err(SqlError::denied(format!("permission denied for \"{}\"", self.url()))
                .detail("Statements may not read or write a cluster's archive."));
        }
        Ok(())
    }

    async fn is_archive_marker(&self, path: &Path) -> object_store::Result<bool> {
        match self.store.get(path).await {
            // S3 says "forbidden" of a missing object to someone who may not list the bucket.
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(false),
            Ok(found) if found.meta.size > MARK_BYTES => Ok(false),
            found => Ok(found?.bytes().await?.starts_with(ArchiveSettings::MAGIC)),
        }
    }
}

/// Where the marker would be of each archive to which this key could belong.
fn possible_markers(path: &Path) -> impl Iterator<Item = Path> {
    let tops = path.parts().enumerate().filter(|(_, step)| ArchiveSettings::TOP_NAMES.contains(&step.as_ref()));
    tops.map(|(depth, _)| path.parts().take(depth).chain([ArchiveSettings::MARKER.into()]).collect())
}
