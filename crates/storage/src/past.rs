//! Lists the files and the deleted rows that a storage had at an old commit.
//!
//! Invariant: memory holds one frame, and one entry for each file of the snapshot, whose zones and bitmaps may be paged out.

use std::collections::HashMap;
use std::sync::Arc;

use columnar::{Deleted, RowSet};
use disk::PageFile;
use model::{CommitNumber, Result, SqlError, StorageId};

use crate::undo::{Chunk, Undo, first_gap};
use crate::{FileId, FileRecord, Store};

/// The deletes that are to be undone in a file are merged when there are this many.
const MAX_PARTS: usize = 64;

pub(crate) struct PastFile {
    pub record: Arc<FileRecord>,
    pub deleted: Deleted,
    added: CommitNumber,
}

#[derive(Default)]
struct Replay {
    files: HashMap<FileId, PastFile>,
    undeleted: HashMap<FileId, Vec<Arc<RowSet>>>,
}

impl Replay {
    fn read(&mut self, chunk: &Chunk, storage: StorageId, commit: CommitNumber, pages: &Arc<PageFile>) -> Result<()> {
        for frame in chunk.frames_from(storage)? {
            let frame = frame?;
            if frame.storage != storage || frame.snapshots.start > commit {
                break;
            }
            if frame.snapshots.end <= commit {
                continue;
            }
            match frame.undo()? {
                Undo::File { record, deleted } => {
                    record.parts().for_each(|part| part.summary.place(pages));
                    deleted.place(pages);
                    let recent = Vec::from_iter((deleted.count() > 0).then_some(deleted));
                    let file =
                        PastFile { record, deleted: Deleted { settled: None, recent }, added: frame.snapshots.start };
                    self.files.entry(file.record.id).or_insert(file);
                }
                Undo::Rows { file, rows } => {
                    rows.place(pages);
                    let parts = self.undeleted.entry(file).or_default();
                    parts.push(rows);
                    if parts.len() == MAX_PARTS {
                        *parts = vec![RowSet::union(parts, pages)?];
                    }
                }
            }
        }
        Ok(())
    }

    /// The order is the same on every copy, wherever each has its horizon.
    fn finish(mut self, pages: &Arc<PageFile>) -> Result<Vec<PastFile>> {
        let mut files: Vec<_> = self.files.into_values().collect();
        files.sort_by_key(|file| (file.added, file.record.id));
        for file in &mut files {
            let Some(parts) = self.undeleted.remove(&file.record.id) else { continue };
            let mut rows = Arc::unwrap_or_clone(file.deleted.load()?.unwrap_or_default());
            for part in parts {
                rows -= &*part.load()?;
            }
            let recent = Vec::from_iter((!rows.is_empty()).then(|| RowSet::placed(rows, pages)));
            file.deleted = Deleted { settled: None, recent };
        }
        Ok(files)
    }
}

/// All that the files of one storage at one commit are found from.
pub(crate) struct PastSources {
    storage: StorageId,
    commit: CommitNumber,
    /// With the files that are still in the manifest.
    replay: Replay,
    chunks: Vec<Arc<Chunk>>,
}

impl PastSources {
    /// Uses the disk.
    pub fn read(self, pages: &Arc<PageFile>) -> Result<Vec<PastFile>> {
        let PastSources { storage, commit, mut replay, chunks } = self;
        chunks.iter().try_for_each(|chunk| replay.read(chunk, storage, commit, pages))?;
        replay.finish(pages)
    }
}

impl Store {
    /// The caller has checked that the store has applied all that it ever will up to `commit`. Fails if that is gone.
    pub(crate) fn past_sources(&self, storage: StorageId, commit: CommitNumber) -> Result<PastSources> {
        let mut replay = Replay::default();
        let retired_through = self.with_manifest(|manifest, _| {
            for entry in manifest.entries_of(storage).iter().filter(|entry| entry.is_visible_at(commit)) {
                let file =
                    PastFile { record: entry.file.clone(), deleted: entry.deleted_at(commit), added: entry.added };
                replay.files.insert(entry.file.id, file);
            }
            (commit < manifest.horizon).then(|| manifest.retired_through.unwrap_or_default())
        });
        let mut chunks = Vec::new();
        if let Some(retired_through) = retired_through {
            let log = self.files().undo_log();
            // The orders say from when the log is kept at all.
            if storage.is_temporary() || !log.orders().is_some_and(|it| it.retention.keeps(storage, commit)) {
                return Err(SqlError::history_gone(format!("segment {} no longer has it", self.identity().segment)));
            }
            chunks = Vec::clone(&log.chunks());
            chunks.retain(|chunk| {
                chunk.id.through > commit && !chunk.is_damaged() && chunk.footer.retention.keeps(storage, commit)
            });
            if first_gap(chunks.iter().map(|chunk| chunk.id), commit, retired_through).is_some() {
                return Err(SqlError::history_gone(format!("segment {} lacks a part of it", self.identity().segment)));
            }
        }
        Ok(PastSources { storage, commit, replay, chunks })
    }
}
