//! Finds the way from the snapshot that a follower shows to a later one.
//!
//! The way is normally the next records' increments. After a gap, or if those are gone, it starts from a base, and the
//! follower compares that snapshot with its own files.
//!
//! A catch-up is one commit of the follower, and UNDROP gives a table as of the commit before its drop. So from cluster
//! version 5 a catch-up ends before each commit that drops a table, even within a record. The next one reads that record's
//! manifests again, and passes over the changes that the follower has. A follower that is behind cannot afford this
//! for a record with many drops. It *merges* those with the other commits, and bars their UNDROP.
//!
//! Invariant: a catch-up never ends at an earlier commit than it began at, and has a record's moment only at its end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use columnar::RowSet;
use disk::PageFile;
use futures::TryStreamExt;
use model::catalog::{Catalog, CatalogChange, Relation, Table};
use model::version::FormatVersion;
use model::{CommitNumber, ObjectId, Result, SegmentId, SqlState, StorageId, codec};
use protocol::{DEFAULT_KEEP, DatedCommit, Purge, RestoreSource, TableDrop};
use storage::{FileChange, FileEvent, FileId, FileRecord};

use crate::log::{LATEST, record_name};
use crate::manifests::add_deletes;
use crate::sealed::blocking;
use crate::{Archive, ArchivedSnapshot, FollowFiles, ManifestRef, Record};

/// A catch-up is one transaction, and a failure wastes it. So it covers at most five minutes of a busy cluster.
const MAX_RECORDS: u64 = 30;
/// It ends before the commit that takes its DDL past this, since all of that is in memory.
const MAX_DDL_BYTES: usize = 4 << 20;
/// So many of a record's commits that drop tables get a catch-up each, however far behind the follower is.
const FEW_DROPS: usize = 10;

pub struct CatchUp {
    pub to: RestoreSource,
    /// The archive's catalog at the end, temporary tables included.
    pub catalog: Catalog,
    pub manifests: Vec<ManifestRef>,
    /// Whether the manifests begin with a base.
    pub is_whole: bool,
    /// The DDL that leads there. `None` if the way passes over commits.
    pub ddl: Option<Vec<CatalogChange>>,
    /// Whether a storage that the DDL brings into the catalog may have files from before the manifests.
    pub may_lack_files: bool,
    /// For how long the archive's cluster kept history, if it says.
    pub keep_history: Option<Duration>,
    /// The storages that were purged on the way.
    pub purges: Vec<(StorageId, Purge)>,
    /// The tables that were dropped on the way. `None` unless the archive names them all.
    pub drops: Option<Vec<TableDrop>>,
    /// The drops that were merged. If there are any, the DDL has no others.
    pub merged_drops: Vec<TableDrop>,
    /// The commit on the way, or at its start, before which a lower `keep_history` left no history.
    pub erased_before: Option<CommitNumber>,
}

impl CatchUp {
    fn new(to: RestoreSource, catalog: Catalog) -> CatchUp {
        CatchUp {
            to,
            catalog,
            manifests: Vec::new(),
            is_whole: false,
            ddl: None,
            may_lack_files: false,
            keep_history: None,
            purges: Vec::new(),
            drops: Some(Vec::new()),
            merged_drops: Vec::new(),
            erased_before: None,
        }
    }

    /// Takes what a record says of history, up to the way's end. The follower has had the purges up to `serial` that
    /// were made by commit `from`.
    fn note_history(&mut self, record: &Record, from: CommitNumber, serial: Option<u64>) {
        if record.version >= FormatVersion::V5 {
            self.keep_history = Some(record.keep_history.unwrap_or(DEFAULT_KEEP));
        }
        if record.history.as_ref().is_none_or(|update| update.drops_after > from) {
            self.drops = None;
        }
        let Some(update) = &record.history else { return };
        let end = self.to.commit;
        if let Some(drops) = &mut self.drops {
            drops.extend(update.drops.iter().filter(|it| from < it.commit && it.commit <= end).cloned());
        }
        let is_due = |floor: CommitNumber, its_serial: u64| {
            floor <= end && (floor > from || serial.map_or(floor == from, |serial| its_serial > serial))
        };
        for (storage, purge) in &update.purges {
            self.purges.extend(is_due(purge.floor, purge.serial).then_some((*storage, *purge)));
        }
        if let Some(erasure) = update.erasure.filter(|it| it.floor >= from && is_due(it.floor, it.serial)) {
            self.erased_before = Some(erasure.floor);
        }
    }
}

impl Record {
    /// Its own snapshot, in the same archive as `other`.
    fn end(&self, other: &RestoreSource) -> RestoreSource {
        RestoreSource {
            moment: self.until,
            base: self.last_base,
            record: self.number,
            commit: self.through,
            ..other.clone()
        }
    }
}

/// The tables that it drops and that UNDROP could bring back.
fn tables_dropped<'a>(
    commit: &DatedCommit,
    find: impl Fn(ObjectId) -> Option<&'a Relation>,
) -> impl Iterator<Item = &'a Table> {
    let dropped = commit.catalog.iter().filter_map(move |change| match change {
        CatalogChange::Drop(id) => match find(*id)? {
            Relation::Table(table) => Some(&**table),
            _ => None,
        },
        _ => None,
    });
    dropped.filter(|table| !table.name.is_temporary() && table.external.is_none() && table.materialized.is_none())
}

/// Whether more than a few of these consecutive commits drop tables.
fn has_many_drops(commits: &[DatedCommit], before: &Catalog) -> bool {
    let created = commits.iter().flat_map(|commit| &commit.catalog).filter_map(|change| match change {
        CatalogChange::Create(relation, _) => Some((relation.id(), relation)),
        _ => None,
    });
    let created: BTreeMap<_, _> = created.collect();
    let find = |id| before.get(id).or_else(|| created.get(&id).copied());
    commits.iter().filter(|commit| tables_dropped(commit, find).next().is_some()).count() > FEW_DROPS
}

/// What some manifests together did to one file.
pub struct NetChange {
    pub segment: SegmentId,
    pub added: Option<Arc<FileRecord>>,
    pub deleted: Vec<Arc<RowSet>>,
    pub is_removed: bool,
}

impl Archive {
    /// Returns `None` if the archive ends at `from`. `known` is the catalog of the catch-up that ended there, if at hand.
    pub async fn catch_up(
        &self,
        from: &RestoreSource,
        known: Option<Catalog>,
        is_behind: bool,
    ) -> Result<Option<CatchUp>> {
        let reached = self.find_record(from.record).await?;
        let is_at_end = |record: &Record| (record.through, record.until) == (from.commit, from.moment);
        let has_commit = |record: &Record| {
            record.increment.as_ref().is_some_and(|it| (it.after..=record.through).contains(&from.commit))
        };
        let (finished, next) = match reached {
            Some(record) if is_at_end(&record) => (Some(record), self.find_record(from.record + 1).await?),
            Some(record) if has_commit(&record) => (self.find_record(from.record - 1).await?, Some(record)),
            // A record that was lost is written anew under the same number, and then ends at a later snapshot.
            Some(_) => return self.catch_up_from_base(from).await,
            None => (None, self.find_record(from.record + 1).await?),
        };
        match (finished, next) {
            (_, None) if self.is_last(from.record).await? => Ok(None),
            (Some(finished), Some(next)) if has_commit(&next) => {
                let catalog = match known {
                    Some(catalog) => catalog,
                    None => self.replay(from).await?.catalog,
                };
                self.take_increments(from, catalog, finished, next, is_behind).await.map(Some)
            }
            (_, Some(next)) if next.base.is_some() => self.skip_to(from, next.end(from)).await.map(Some),
            _ => self.catch_up_from_base(from).await,
        }
    }

    /// Whether a record whose successor was not found was then the last, rather than the last before some that are gone.
    async fn is_last(&self, record: u64) -> Result<bool> {
        Ok(self.read::<u64>(LATEST, None).await? == record || self.find_record(record + 1).await?.is_some())
    }

    /// `finished` is the last record of which the follower has all, and `next` is the one after it.
    async fn take_increments(
        &self,
        from: &RestoreSource,
        catalog: Catalog,
        mut finished: Record,
        mut next: Record,
        is_behind: bool,
    ) -> Result<CatchUp> {
        let mut way = CatchUp { may_lack_files: finished.has_staged, ..CatchUp::new(from.clone(), catalog) };
        let serial = finished.history.as_ref().map_or(0, |update| update.serial);
        let mut ddl = Vec::new();
        let mut ddl_bytes = 0;
        let mut has_unmerged_drop = false;
        loop {
            let increment = self.increment_after(&next, finished.through)?;
            let commits = &increment.commits[increment.commits.partition_point(|it| it.number <= from.commit)..];
            let merges = is_behind && !has_unmerged_drop && has_many_drops(commits, &way.catalog);
            for commit in commits {
                ddl_bytes += codec::encoded_size(&commit.catalog);
                let drops: Vec<_> = tables_dropped(commit, |id| way.catalog.get(id))
                    .map(|table| TableDrop { commit: commit.number, id: table.id, name: table.name.clone() })
                    .collect();
                let must_be_first = ddl_bytes > MAX_DDL_BYTES || !merges && !drops.is_empty();
                if must_be_first && way.to.commit > from.commit {
                    break;
                }
                if merges {
                    way.merged_drops.extend(drops);
                } else {
                    has_unmerged_drop |= !drops.is_empty();
                }
                way.catalog = self.catalog_after(way.catalog, next.number, std::slice::from_ref(commit)).await?;
                ddl.extend_from_slice(&commit.catalog);
                way.to = RestoreSource {
                    moment: commit.at.max(way.to.moment).min(next.until - Duration::from_micros(1)),
                    base: finished.last_base,
                    record: next.number,
                    commit: commit.number,
                    ..way.to
                };
            }
            let is_finished = way.to.commit == next.through;
            if is_finished {
                way.to = next.end(from);
            }
            if way.to.record == next.number {
                way.manifests.extend(&increment.manifests);
                let was_begun = next.number == from.record;
                way.note_history(&next, from.commit, Some(if was_begun { u64::MAX } else { serial }));
            }
            if !is_finished || ddl_bytes > MAX_DDL_BYTES || next.number >= from.record + MAX_RECORDS {
                break;
            }
            let later = self.find_record(next.number + 1).await?;
            let Some(later) = later.filter(|later| self.increment_after(later, next.through).is_ok()) else { break };
            finished = std::mem::replace(&mut next, later);
        }
        Ok(CatchUp { ddl: Some(ddl), ..way })
    }

    /// Like [`Archive::catch_up`], but needs nothing from before the latest base.
    pub async fn catch_up_from_base(&self, from: &RestoreSource) -> Result<Option<CatchUp>> {
        let to = self.locate(None).await?;
        if to == *from { Ok(None) } else { self.skip_to(from, to).await.map(Some) }
    }

    /// The way to the end of a record, past the commits before it.
    async fn skip_to(&self, from: &RestoreSource, to: RestoreSource) -> Result<CatchUp> {
        if to.commit < from.commit {
            return Err(self.damaged(&record_name(to.record), "is its last record, but the follower has later commits"));
        }
        let reached = match self.find_record(from.record).await {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => None,
            found => found?.filter(|record| record.until == from.moment),
        };
        let serial = reached.and_then(|record| record.history).map(|update| update.serial);
        let ArchivedSnapshot { catalog, manifests } = self.replay(&to).await?;
        let mut records = self.records(to.base..=to.record);
        let mut way = CatchUp { manifests, is_whole: true, ..CatchUp::new(to, catalog) };
        while let Some(record) = records.try_next().await? {
            way.note_history(&record, from.commit, serial);
        }
        Ok(way)
    }

    /// The same way, with the manifests of all the files at its end.
    pub async fn with_all_files(&self, way: CatchUp) -> Result<CatchUp> {
        Ok(CatchUp { manifests: self.replay(&way.to).await?.manifests, is_whole: true, may_lack_files: false, ..way })
    }

    /// Sums up a call's manifests as far as its commit, for the wanted storages of each segment.
    pub async fn net_changes(
        &self,
        call: &FollowFiles,
        is_wanted: impl Fn(SegmentId, StorageId) -> bool,
        pages: &Arc<PageFile>,
    ) -> Result<BTreeMap<StorageId, BTreeMap<FileId, NetChange>>> {
        let is_whole = call.is_whole;
        let mut net = BTreeMap::<_, BTreeMap<_, _>>::new();
        let mut manifests = self.manifests(&call.manifests);
        while let Some((ManifestRef { segment, .. }, mut changes)) = manifests.try_next().await? {
            changes.retain(|change| change.commit <= call.source.commit && is_wanted(segment, change.storage));
            let pages = pages.clone();
            net = blocking(move || {
                for FileChange { storage, file, event, .. } in changes {
                    let files = net.entry(storage).or_default();
                    let unchanged = NetChange { segment, added: None, deleted: Vec::new(), is_removed: false };
                    let change = files.entry(file).or_insert(unchanged);
                    match event {
                        FileEvent::Added(record) => {
                            record.parts().for_each(|part| part.summary.place(&pages));
                            change.added = Some(record);
                        }
                        FileEvent::RowsDeleted(rows) => add_deletes(&mut change.deleted, rows, &pages)?,
                        // Otherwise the follower may have taken the file from these very manifests, and must be told.
                        FileEvent::Removed if is_whole && change.added.is_some() => _ = files.remove(&file),
                        FileEvent::Removed => change.is_removed = true,
                    }
                }
                Ok(net)
            })
            .await?;
        }
        Ok(net)
    }
}
