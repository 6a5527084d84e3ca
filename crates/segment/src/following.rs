//! A primary's share of one catch-up of a follower.
//!
//! A follower's file is a whole copy of one of the archive's, and has that one's id as its `origin`. So the archive's
//! deletes apply to it row for row, and a file that has gone is one whose last rows are deleted.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use archive::{FollowFiles, NetChange};
use model::catalog::Translation;
use model::{Result, SqlError, StorageId};
use roaring::RoaringBitmap;
use storage::{FileId, FileRecord, Statement};

use crate::blocking;
use crate::download::Downloader;
use crate::server::Server;

/// By each file's id in the archive.
type Changes = BTreeMap<FileId, NetChange>;

pub async fn follow_files(server: Arc<Server>, call: FollowFiles) -> Result<Vec<(StorageId, u64)>> {
    let downloader = Downloader::begin(server.clone(), &call.stamp, &call.source, false).await?;
    if call.stamp.own.is_none() {
        // The leader only asks whether this host can read the archive.
        return Ok(Vec::new());
    }
    let translation = Translation { salt: call.salt, segments: call.segments };
    let is_wanted = |from, storage| {
        call.storages.binary_search(&storage).is_ok()
            && (from == server.segment || call.replicated.binary_search(&storage).is_err())
    };
    let mut changes = downloader.archive.net_changes(&call, is_wanted, server.store.pages()).await?;
    if call.is_whole {
        call.storages.iter().for_each(|storage| _ = changes.entry(*storage).or_default());
    }
    let mut changed_rows = Vec::new();
    for (archived, changes) in changes {
        let storage = translation.storage(archived);
        let rows = follow_storage(&downloader, storage, changes, call.is_whole).await?;
        changed_rows.extend((rows > 0).then_some((storage, rows)));
    }
    let has_written = blocking(move || downloader.tables.statement.finish()).await?;
    if has_written == changed_rows.is_empty() {
        return Err(SqlError::internal("a follower's writes do not match the rows that it changed"));
    }
    Ok(changed_rows)
}

/// Returns how many rows came or went.
async fn follow_storage(
    downloader: &Downloader,
    storage: StorageId,
    mut changes: Changes,
    is_whole: bool,
) -> Result<u64> {
    let statement = downloader.tables.statement.clone();
    let (new_files, present, mut rows) = blocking(move || {
        let present = statement.records(storage)?;
        let rows = delete_rows(&statement, storage, &present, &mut changes, is_whole)?;
        Ok((changes, present, rows))
    })
    .await?;
    let parts: HashMap<_, _> = present.iter().flat_map(FileRecord::parts).map(|part| (part.origin, part)).collect();
    for (id, change) in new_files.into_iter().filter(|(_, change)| !change.is_removed) {
        let unknown = || SqlError::corrupted(format!("the archive deletes from file {id}, which the follower lacks"));
        let file = change.added.ok_or_else(unknown)?;
        let base = file.base.as_ref().and_then(|base| parts.get(&Some(base.id))).copied().cloned();
        let copy = downloader.copy(change.segment, &file, base, storage).await?;
        rows += u64::from(copy.summary.rows);
        downloader.add(storage, copy, change.deleted).await?;
    }
    Ok(rows)
}

/// Makes the changes to the files that are present, and takes those out of `changes`. Returns how many rows went.
fn delete_rows(
    statement: &Statement,
    storage: StorageId,
    present: &[Arc<FileRecord>],
    changes: &mut Changes,
    is_whole: bool,
) -> Result<u64> {
    let mut count = 0;
    for ((position, record), file) in (0..).zip(present).zip(statement.files(storage)?.iter()) {
        let mut rows = RoaringBitmap::new();
        match record.origin.and_then(|id| changes.remove(&id)) {
            None if !is_whole => continue,
            None | Some(NetChange { is_removed: true, .. }) => _ = rows.insert_range(0..file.summary.rows),
            Some(change) => {
                for deleted in change.deleted {
                    rows |= &*deleted.load()?;
                }
            }
        }
        rows -= &*file.deleted.load()?.unwrap_or_default();
        if !rows.is_empty() {
            count += rows.len();
            statement.delete(storage, [(position, rows)].into())?;
        }
    }
    Ok(count)
}
