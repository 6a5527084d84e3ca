//! A primary's share of one step of a restore.
//!
//! Files come back byte for byte, under new ids, as the writes of an ordinary statement. So they reach the mirror as any
//! do, and the cluster need not continue the epochs and terms of the one that wrote them.
//!
//! The distribution hash is consistent. In a smaller cluster, only the rows of the segments that are gone have new homes.
//! Every segment reads those files, and keeps its own rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use archive::{ArchivedFile, FilesRestored, RestoreFiles, SetAsideFiles};
use arrow::array::BooleanArray;
use columnar::{Deleted, VisibleFile, WriteOptions};
use memory::Broker;
use model::catalog::Table;
use model::{Result, SegmentId, StorageId, distribution};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::blocking;
use crate::compaction::Rewrite;
use crate::download::Downloader;
use crate::server::Server;
use crate::statements::SegmentTables;

/// A step ends with the file that takes it past either of these. A crash costs at most one step.
const STEP_BYTES: u64 = 512 << 20;
const STEP_FILES: usize = 500;
/// A listing is kept for so long after a step, in case another follows.
const LISTING_TIMEOUT: Duration = Duration::from_secs(120);

/// Spares each step the replay of the manifests.
#[derive(Clone, Default)]
pub struct ListingCache(Arc<Mutex<Option<Listing>>>);

struct Listing {
    key: ListingKey,
    files: Vec<ArchivedFile>,
    _expiry: AbortOnDropHandle<()>,
}

/// The archive's segment, and the staged storages that take its files. No two restores stage the same storage.
type ListingKey = (SegmentId, Vec<StorageId>);

fn listing_key(call: &RestoreFiles) -> ListingKey {
    (call.from, call.tables.iter().flat_map(|table| &table.storages).map(|(_, staged)| *staged).collect())
}

impl ListingCache {
    fn take(&self, call: &RestoreFiles) -> Option<Vec<ArchivedFile>> {
        let listing = self.0.lock().take()?;
        (listing.key == listing_key(call)).then_some(listing.files)
    }

    fn keep(&self, call: &RestoreFiles, files: Vec<ArchivedFile>) {
        let cache = self.clone();
        let expiry = tokio::spawn(async move {
            tokio::time::sleep(LISTING_TIMEOUT).await;
            cache.0.lock().take();
        });
        *self.0.lock() = Some(Listing { key: listing_key(call), files, _expiry: AbortOnDropHandle::new(expiry) });
    }
}

pub async fn restore_files(
    server: Arc<Server>,
    broker: Arc<Broker>,
    cache: ListingCache,
    call: RestoreFiles,
) -> Result<FilesRestored> {
    let pages = server.store.pages().clone();
    let downloader = Downloader::begin(server, &call.stamp, &call.source, call.accepts_damage).await?;
    let mut targets = BTreeMap::new();
    for restored in &call.tables {
        targets.extend(restored.storages.iter().map(|(old, new)| (*old, (*new, &restored.table))));
    }
    let files = match cache.take(&call) {
        Some(files) => files,
        None => {
            let storages = targets.keys().copied().collect();
            downloader.archive.files_at(&call.manifests, call.source.commit, storages, pages).await?
        }
    };
    let step = Step { downloader, broker, from: call.from };
    let mut files_done = call.files_done as usize;
    let mut step_bytes = 0;
    for file in files.iter().skip(files_done).take(STEP_FILES) {
        let (storage, table) = targets[&file.storage];
        step.restore(file, storage, table).await?;
        files_done += 1;
        step_bytes += file.bytes();
        if step_bytes >= STEP_BYTES {
            break;
        }
    }
    let restored = FilesRestored {
        damaged: step.downloader.damaged_storages(),
        wrote: blocking(move || step.downloader.tables.statement.finish()).await?,
        files_done: files_done as u32,
        files: files.len() as u32,
        bytes_done: files.iter().take(files_done).map(ArchivedFile::bytes).sum(),
        bytes: files.iter().map(ArchivedFile::bytes).sum(),
    };
    cache.keep(&call, files);
    Ok(restored)
}

pub async fn set_aside_files(server: Arc<Server>, call: SetAsideFiles) -> Result<()> {
    // This waits until the copy has applied every commit.
    SegmentTables::at(&server, call.stamp).await?;
    blocking(move || server.store.set_aside_files_after(call.after, call.storages)).await
}

struct Step {
    downloader: Downloader,
    broker: Arc<Broker>,
    from: SegmentId,
}

impl Step {
    async fn restore(&self, file: &ArchivedFile, storage: StorageId, table: &Table) -> Result<()> {
        let downloader = &self.downloader;
        let copy = downloader.copy(self.from, &file.record, None, storage).await?;
        let deleted = file.deleted.clone();
        if self.from != downloader.server.segment && !table.distribution.keys().is_empty() {
            let deleted = Deleted { settled: None, recent: deleted };
            let file = VisibleFile { deleted, ..downloader.tables.statement.view(&copy) };
            return self.keep_own_rows(file, storage, table.clone()).await;
        }
        downloader.add(storage, copy, deleted).await
    }

    /// Writes those rows of a file that belong on this segment.
    async fn keep_own_rows(&self, file: VisibleFile, storage: StorageId, table: Table) -> Result<()> {
        let tables = self.downloader.tables.clone();
        let memory = self.broker.maintenance_account();
        let here = self.downloader.server.segment.0;
        let cancelled = CancellationToken::new();
        let _cancel_if_dropped = cancelled.clone().drop_guard();
        blocking(move || {
            let mut rows = columnar::live_rows([file].into(), &table.columns, &memory)?;
            let position_of = |key| table.columns.iter().position(|column| column.number == key);
            let keys: Vec<_> = table.distribution.keys().iter().copied().filter_map(position_of).collect();
            let columns = table.columns.iter().map(|column| (column.number, column.ty)).collect();
            let options = WriteOptions { indexed: table.indexed_columns(), ..WriteOptions::default() };
            Rewrite { tables: &tables, storage, columns, key: &[], options, memory, cancelled }.write(|| {
                let Some(batch) = rows.next()? else { return Ok(None) };
                let keys: Vec<_> = keys.iter().map(|&key| (batch.column(key).clone(), table.columns[key].ty)).collect();
                let homes = distribution::segments_of(&distribution::hash_rows(&keys, batch.rows())?, table.segments);
                batch.filter(&BooleanArray::from_iter(homes.iter().map(|home| Some(*home == here)))).map(Some)
            })
        })
        .await
    }
}
