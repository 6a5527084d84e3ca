//! Reads back all that the kept records name, and checks it.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use model::{Result, SegmentId, SqlError, SqlState};

use crate::{Archive, ManifestRef};

const MANIFESTS_AT_ONCE: usize = 4;
/// Verifying stops once it has found so many damaged objects.
const MAX_PROBLEMS: usize = 1000;

#[derive(Default)]
pub struct Verified {
    pub records: u64,
    pub files: u64,
    pub file_bytes: u64,
    /// One for each object that is missing or damaged.
    pub problems: HashSet<SqlError>,
}

impl Verified {
    /// Notes damage and goes on. Any other error means that the archive could not be read, and is passed on.
    fn unless_damaged<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                self.problems.insert(error);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}

impl Archive {
    /// Checks every record and catalog, and the manifests and files of all segments or of one.
    ///
    /// It takes no lease, since it may not be allowed to write. If what it finds missing has been pruned, it starts again.
    pub async fn verify(&self, only: Option<SegmentId>) -> Result<Verified> {
        loop {
            if let Some(verified) = self.verify_unless_pruned(only).await? {
                return Ok(verified);
            }
        }
    }

    async fn verify_unless_pruned(&self, only: Option<SegmentId>) -> Result<Option<Verified>> {
        let mut verified = Verified::default();
        let mut through = None;
        let mut last_segment = None;
        let kept = self.kept().await?;
        verified.unless_damaged(self.check_end().await)?;
        let mut first_damaged = *kept.start();
        for number in kept {
            if verified.problems.is_empty() {
                first_damaged = number;
            } else if verified.problems.len() >= MAX_PROBLEMS || self.floor().await? > first_damaged {
                break;
            }
            verified.records += 1;
            let before = through.take();
            let Some(record) = verified.unless_damaged(self.record(number).await)? else { continue };
            through = Some(record.through);
            let increment = match before.filter(|_| record.increment.is_some()) {
                Some(before) => verified.unless_damaged(self.increment_after(&record, before))?,
                None => None,
            };
            let mut manifests: Vec<_> = increment.iter().flat_map(|it| &it.manifests).map(|it| (*it, true)).collect();
            if let Some(base) = &record.base {
                verified.unless_damaged(self.catalog(number, base).await)?;
                // The files of a base that continues the history have been read with the records that added them.
                manifests.extend(base.manifests.iter().map(|manifest| (*manifest, increment.is_none())));
            }
            last_segment = manifests.iter().map(|(manifest, _)| manifest.segment).max().max(last_segment);
            manifests.retain(|(manifest, _)| only.is_none_or(|only| only == manifest.segment));
            let checks =
                stream::iter(manifests).map(|(manifest, with_files)| self.verify_manifest(manifest, with_files));
            let mut checks = checks.buffer_unordered(MANIFESTS_AT_ONCE);
            while let Some(part) = checks.try_next().await? {
                verified.files += part.files;
                verified.file_bytes += part.file_bytes;
                verified.problems.extend(part.problems);
                if verified.files > 0 {
                    pause_points::reach("verify").await;
                }
            }
        }
        if !verified.problems.is_empty() && self.floor().await? > first_damaged {
            return Ok(None);
        }
        if let Some(segment) = only.filter(|_| only > last_segment && verified.problems.is_empty()) {
            let known = last_segment.map_or("any other".to_owned(), |last| format!("any beyond {last}"));
            let problem = format!("the archive has nothing of segment {segment}, or of {known}");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, problem));
        }
        Ok(Some(verified))
    }

    async fn verify_manifest(&self, manifest: ManifestRef, with_files: bool) -> Result<Verified> {
        let mut verified = Verified::default();
        let files = verified.unless_damaged(self.data_files_in(manifest).await)?;
        for file in files.filter(|_| with_files).unwrap_or_default() {
            verified.unless_damaged(self.check_file(manifest.segment, &file).await)?;
            verified.files += 1;
            verified.file_bytes += file.length;
        }
        Ok(verified)
    }
}
