//! Finds the way from the snapshot that a follower shows to a later one.
//!
//! The way is normally the next records' increments. After a gap, or if those are gone, it starts from the latest base,
//! and the follower compares that snapshot with its own files.
//!
//! Invariant: a catch-up ends at the end of a record, and never at an earlier commit than it began at.

use std::collections::BTreeMap;
use std::sync::Arc;

use columnar::RowSet;
use futures::TryStreamExt;
use memory::PageFile;
use model::catalog::{Catalog, CatalogChange};
use model::{Result, SegmentId, StorageId, codec};
use protocol::RestoreSource;
use storage::{FileChange, FileEvent, FileId, FileRecord};

use crate::log::{LATEST, record_name};
use crate::manifests::add_deletes;
use crate::sealed::blocking;
use crate::{Archive, ArchivedSnapshot, ManifestRef};

/// A catch-up is one transaction, and a failure wastes it. So it covers at most five minutes of a busy cluster.
const MAX_RECORDS: u64 = 30;
/// It ends with the record that takes its DDL past this, since all of that is in memory.
const MAX_DDL_BYTES: usize = 4 << 20;

pub struct CatchUp {
    pub to: RestoreSource,
    /// The archive's catalog at the end, temporary tables included.
    pub catalog: Catalog,
    pub manifests: Vec<ManifestRef>,
    /// The DDL that leads there. `None` if the manifests begin with a base.
    pub ddl: Option<Vec<CatalogChange>>,
    /// Whether a storage that the DDL brings into the catalog may have files from before.
    pub may_lack_files: bool,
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
    pub async fn catch_up(&self, from: &RestoreSource, known: Option<Catalog>) -> Result<Option<CatchUp>> {
        // A record that was lost is written anew under the same number, and then ends at a later snapshot.
        let reached = self.find_record(from.record).await?;
        if reached.is_some_and(|record| (record.through, record.until) != (from.commit, from.moment)) {
            return self.catch_up_from_base(from).await;
        }
        if self.read::<u64>(LATEST, None).await? == from.record && self.find_record(from.record + 1).await?.is_none() {
            return Ok(None);
        }
        let catalog = match known {
            Some(catalog) => catalog,
            None => self.replay(from).await?.catalog,
        };
        let may_lack_files = self.record(from.record).await?.has_staged;
        let mut way = CatchUp { to: from.clone(), catalog, manifests: Vec::new(), ddl: None, may_lack_files };
        let mut ddl_bytes = 0;
        while way.to.record < from.record + MAX_RECORDS
            && ddl_bytes < MAX_DDL_BYTES
            && let Some(record) = self.find_record(way.to.record + 1).await?
            && let Some(increment) = record.increment.filter(|increment| increment.after == way.to.commit)
        {
            way.catalog = self.catalog_after(way.catalog, record.number, &increment, record.through).await?;
            ddl_bytes += increment.commits.iter().map(|commit| codec::encoded_size(&commit.catalog)).sum::<usize>();
            way.manifests.extend(increment.manifests);
            way.ddl.get_or_insert_default().extend(increment.commits.into_iter().flat_map(|commit| commit.catalog));
            way.to = RestoreSource {
                moment: record.until,
                base: record.last_base,
                record: record.number,
                commit: record.through,
                ..way.to
            };
        }
        if way.ddl.is_some() { Ok(Some(way)) } else { self.catch_up_from_base(from).await }
    }

    /// Like [`Archive::catch_up`], but needs nothing from before the latest base.
    pub async fn catch_up_from_base(&self, from: &RestoreSource) -> Result<Option<CatchUp>> {
        let to = self.locate(None).await?;
        if to.commit < from.commit {
            return Err(self.damaged(&record_name(to.record), "is its last record, but the follower has later commits"));
        }
        if to == *from {
            return Ok(None);
        }
        let ArchivedSnapshot { catalog, manifests } = self.replay(&to).await?;
        Ok(Some(CatchUp { to, catalog, manifests, ddl: None, may_lack_files: false }))
    }

    /// Sums up manifests, for the wanted storages of each segment. A file that came and went is left out.
    pub async fn net_changes(
        &self,
        manifests: &[ManifestRef],
        is_wanted: impl Fn(SegmentId, StorageId) -> bool,
        pages: &Arc<PageFile>,
    ) -> Result<BTreeMap<StorageId, BTreeMap<FileId, NetChange>>> {
        let mut net = BTreeMap::<_, BTreeMap<_, _>>::new();
        let mut manifests = self.manifests(manifests);
        while let Some((ManifestRef { segment, .. }, mut changes)) = manifests.try_next().await? {
            changes.retain(|change| is_wanted(segment, change.storage));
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
                        FileEvent::Removed if change.added.is_some() => _ = files.remove(&file),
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
