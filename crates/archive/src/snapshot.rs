//! Finds the snapshot that a cluster had at some moment.

use std::ops::RangeInclusive;
use std::time::SystemTime;

use futures::TryStreamExt;
use model::catalog::Catalog;
use model::{Result, SqlError, SqlState};
use protocol::{DatedCommit, RestoreSource, micros};

use crate::log::record_name;
use crate::sealed::blocking;
use crate::{Archive, ManifestRef, Record, printed};

pub struct ArchivedSnapshot {
    pub catalog: Catalog,
    /// Those of a base, and then of each increment, for all segments.
    pub manifests: Vec<ManifestRef>,
}

impl Archive {
    /// Names the snapshot of a moment, or else the latest.
    pub async fn locate(&self, at: Option<SystemTime>) -> Result<RestoreSource> {
        let kept = self.kept().await?;
        let cluster = self.owner().await?;
        let found = match at {
            Some(at) => {
                self.check_is_dated(at, kept.clone()).await?;
                self.first_where(kept.clone(), |record| record.until >= at).await?
            }
            None => None,
        };
        let record = match found {
            Some(record) => record,
            None => self.record_at_end(*kept.end()).await?,
        };
        let moment = at.unwrap_or(record.until);
        let outside = |reason: String| {
            let problem = format!("{} is outside the archive, which {reason}", printed(moment));
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, problem)
                .hint("`ledgerline archive show` lists the moments that can be restored.")
        };
        if moment > record.until {
            return Err(outside(format!("ends at {}", printed(record.until))));
        }
        let location = self.location().to_owned();
        let source =
            |base, commit| RestoreSource { location, cluster, at, moment, base, record: record.number, commit };
        if moment == record.until {
            return Ok(source(record.last_base, record.through));
        }
        if record.number == *kept.start() {
            return Err(outside(format!("begins at {}", printed(record.until))));
        }
        let before = self.record(record.number - 1).await?;
        let Some(increment) = &record.increment else {
            return Err(outside(format!("has a gap from {} to {}", printed(before.until), printed(record.until))));
        };
        let last_commit = increment.commits.iter().take_while(|commit| commit.at <= moment).last();
        Ok(source(before.last_base, last_commit.map_or(increment.after, |commit| commit.number)))
    }

    /// Fails if the dates of the records cannot tell which commits came before a moment.
    async fn check_is_dated(&self, moment: SystemTime, kept: RangeInclusive<u64>) -> Result<()> {
        let setbacks = self.first_sound(kept.rev(), drop).await?.and_then(|last| last.setbacks);
        if setbacks.is_some_and(|it| it.put_in_doubt(micros(moment))) {
            let problem = format!(
                "{} cannot be restored: the clocks had been set back, and its commits have later dates",
                printed(moment)
            );
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, problem)
                .hint("Give a moment before the clocks went wrong, or none for the latest. A new archive starts with right dates."));
        }
        Ok(())
    }

    /// Returns the last record that the log has, unless later ones may have been lost.
    async fn record_at_end(&self, number: u64) -> Result<Record> {
        let last = self.record(number).await?;
        let hint = format!("Later commits may be lost. To restore what is left, give --at {}", printed(last.until));
        self.check_end().await.map_err(|error| error.hint(hint))?;
        Ok(last)
    }

    /// Its catalog lacks the temporary tables, whose sessions are not restored.
    pub async fn snapshot(&self, source: &RestoreSource) -> Result<ArchivedSnapshot> {
        let ArchivedSnapshot { catalog, manifests } = self.replay(source).await?;
        Ok(ArchivedSnapshot { catalog: blocking(move || catalog.without_temporary_schemas()).await?, manifests })
    }

    /// Like [`Archive::snapshot`], with the whole catalog, to which later DDL applies.
    pub(crate) async fn replay(&self, source: &RestoreSource) -> Result<ArchivedSnapshot> {
        let (base, mut through) = self.base(source.base).await?;
        // A record that was lost is written anew under the same number, with another snapshot.
        let rewritten = |record| self.damaged(&record_name(record), &format!("no longer has commit {}", source.commit));
        if source.commit < through {
            return Err(rewritten(source.base));
        }
        let mut catalog = self.catalog(source.base, &base).await?;
        let mut manifests = base.manifests;
        let mut records = self.records(source.base + 1..=source.record);
        while let Some(record) = records.try_next().await? {
            let increment = self.increment_after(&record, through)?;
            let taken = increment.commits.partition_point(|commit| commit.number <= source.commit);
            catalog = self.catalog_after(catalog, record.number, &increment.commits[..taken]).await?;
            manifests.extend(&increment.manifests);
            through = record.through;
        }
        if source.commit > through {
            return Err(rewritten(source.record));
        }
        Ok(ArchivedSnapshot { catalog, manifests })
    }

    /// Applies the DDL of some of a record's commits.
    pub(crate) async fn catalog_after(
        &self,
        catalog: Catalog,
        record: u64,
        commits: &[DatedCommit],
    ) -> Result<Catalog> {
        let commits: Vec<_> = commits.iter().filter(|commit| !commit.catalog.is_empty()).cloned().collect();
        if commits.is_empty() {
            return Ok(catalog);
        }
        let applied =
            blocking(move || commits.iter().try_fold(catalog, |catalog, commit| catalog.with(&commit.catalog)));
        applied.await.map_err(|error| self.damaged(&record_name(record), &format!("does not fit the catalog: {error}")))
    }
}
