//! A segment's manifests: lists of changes to its files, and the replay that makes a snapshot of them.
//!
//! Invariant: a replay holds one manifest and one entry for each live file, whose zones and deletes may be paged out.
//! That is what a segment holds anyway, however long the history is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use columnar::RowSet;
use disk::PageFile;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use model::{CommitNumber, Result, SegmentId, StorageId, codec};
use storage::{ChangedFile, CommitRange, FileChange, FileEvent, FileRecord, Store};

use crate::Archive;
use crate::log::manifests_folder;
use crate::sealed::{blocking, seal};

/// A manifest ends with the file that takes it past this.
const MANIFEST_BYTES: usize = 1 << 20;
const MANIFESTS_AT_ONCE: usize = 2;
/// A replay merges a file's deletes when it has this many.
const MAX_DELETES: usize = 8;

/// Names a manifest. The name has the checksum, so that two attempts at one record cannot overwrite each other's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ManifestRef {
    pub record: u64,
    pub segment: SegmentId,
    pub checksum: u64,
}

impl ManifestRef {
    pub(crate) fn name(self) -> String {
        format!("{}/{}-{:016x}", manifests_folder(self.record), self.segment, self.checksum)
    }
}

/// A file as one snapshot of the archive has it.
pub struct ArchivedFile {
    pub storage: StorageId,
    pub record: Arc<FileRecord>,
    pub deleted: Vec<Arc<RowSet>>,
    is_visible: bool,
}

impl ArchivedFile {
    /// Its size, with that of its base.
    pub fn bytes(&self) -> u64 {
        self.record.parts().map(|part| part.length).sum()
    }
}

impl Archive {
    /// Writes what a range of commits did to these files of a store, as the manifests of a record.
    pub(crate) async fn put_manifests(
        &self,
        record: u64,
        store: &Arc<Store>,
        range: CommitRange,
        files: Arc<[ChangedFile]>,
    ) -> Result<Vec<ManifestRef>> {
        let mut written = Vec::new();
        let mut next = 0;
        while next < files.len() {
            let segment = store.identity().segment;
            let store = store.clone();
            let files = files.clone();
            let (end, (bytes, checksum)) = blocking(move || {
                let mut manifest = Vec::new();
                let mut bytes = 0;
                let mut end = next;
                while end < files.len() && bytes < MANIFEST_BYTES {
                    let changes = store.changes_of(&files[end], range)?;
                    bytes += codec::encoded_size(&changes);
                    manifest.extend(changes);
                    end += 1;
                }
                Ok((end, seal(&manifest)?))
            })
            .await?;
            let manifest = ManifestRef { record, segment, checksum };
            self.put(&manifest.name(), bytes).await?;
            written.push(manifest);
            next = end;
        }
        Ok(written)
    }

    pub(crate) async fn manifest(&self, manifest: ManifestRef) -> Result<Vec<FileChange>> {
        self.read(&manifest.name(), Some(manifest.checksum)).await
    }

    pub(crate) fn manifests(&self, names: &[ManifestRef]) -> BoxStream<'_, Result<(ManifestRef, Vec<FileChange>)>> {
        let read = move |manifest| async move { self.manifest(manifest).await.map(|changes| (manifest, changes)) };
        stream::iter(names.to_vec()).map(read).buffered(MANIFESTS_AT_ONCE).boxed()
    }

    /// The objects of the files that a manifest adds.
    pub(crate) async fn data_files_in(&self, manifest: ManifestRef) -> Result<Vec<Arc<FileRecord>>> {
        let mut files = Vec::new();
        for change in self.manifest(manifest).await? {
            if let FileEvent::Added(record) = change.event {
                files.extend(record.parts().filter(|part| part.inline.is_none()).cloned());
            }
        }
        Ok(files)
    }

    /// Lists the files that some storages of one segment had at a commit, in order. The manifests are those of a base,
    /// and then of each increment after it.
    pub async fn files_at(
        &self,
        manifests: &[ManifestRef],
        commit: CommitNumber,
        storages: Vec<StorageId>,
        pages: Arc<PageFile>,
    ) -> Result<Vec<ArchivedFile>> {
        let storages = storages.into_iter().map(|storage| (storage, Vec::new())).collect();
        let mut replay = Replay { archive: self.clone(), commit, pages, storages, record: 0, touched: BTreeSet::new() };
        let mut manifests = self.manifests(manifests);
        while let Some((manifest, changes)) = manifests.try_next().await? {
            replay = blocking(move || replay.apply(manifest, changes).map(|()| replay)).await?;
        }
        Ok(replay.storages.into_values().flatten().filter(|file| file.is_visible).collect())
    }
}

pub(crate) fn add_deletes(deleted: &mut Vec<Arc<RowSet>>, rows: Arc<RowSet>, pages: &Arc<PageFile>) -> Result<()> {
    rows.place(pages);
    deleted.push(rows);
    if deleted.len() == MAX_DELETES {
        *deleted = vec![RowSet::union(deleted, pages)?];
    }
    Ok(())
}

struct Replay {
    archive: Archive,
    commit: CommitNumber,
    pages: Arc<PageFile>,
    /// A file that is not visible keeps its place until its record ends, because the positions of others count it.
    storages: BTreeMap<StorageId, Vec<ArchivedFile>>,
    record: u64,
    /// The storages that `record` has changed.
    touched: BTreeSet<StorageId>,
}

impl Replay {
    fn apply(&mut self, manifest: ManifestRef, changes: Vec<FileChange>) -> Result<()> {
        if std::mem::replace(&mut self.record, manifest.record) != manifest.record {
            for storage in std::mem::take(&mut self.touched) {
                self.storages.entry(storage).or_default().retain(|file| file.is_visible);
            }
        }
        let misfit = || self.archive.damaged(&manifest.name(), "does not fit the manifests before it");
        for FileChange { storage, file, position, commit, event } in changes {
            let Some(files) = self.storages.get_mut(&storage) else { continue };
            self.touched.insert(storage);
            let position = position as usize;
            let has_happened = commit <= self.commit;
            if let FileEvent::Added(record) = &event
                && position <= files.len()
            {
                record.parts().for_each(|part| part.summary.place(&self.pages));
                let record = record.clone();
                files.insert(position, ArchivedFile { storage, record, deleted: Vec::new(), is_visible: has_happened });
            }
            let file = files.get_mut(position).filter(|found| found.record.id == file).ok_or_else(misfit)?;
            match event {
                FileEvent::RowsDeleted(rows) if has_happened => add_deletes(&mut file.deleted, rows, &self.pages)?,
                FileEvent::Removed if has_happened => file.is_visible = false,
                _ => {}
            }
        }
        Ok(())
    }
}
