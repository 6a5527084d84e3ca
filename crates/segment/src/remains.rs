//! A copy's part when its segment has no whole copy. It shows what it has, and then takes the archive's manifest,
//! gives up files that nobody has sound, or sets all aside for a rollback.
//!
//! Copies fill each other, so one that was emptied alone would soon be half built again. All therefore stop serving their
//! manifests first, and only then does each start afresh.

use std::sync::Arc;
use std::time::{Duration, Instant};

use archive::{
    Archive, ArchivedFile, FileState, FileUse, GiveUpFiles, InspectRemains, Remains, SetAsideRemains,
    TakeArchivedManifest, WithholdManifest,
};
use columnar::RowSet;
use futures::{StreamExt, TryStreamExt, stream};
use model::{Claim, Result, SegmentId, SqlError};
use protocol::Watermark;
use rand::seq::IteratorRandom;
use storage::{FileId, FileRecord, Recovered};

use crate::blocking;
use crate::server::{Server, check_segment};

const MAX_FILES_LISTED: usize = 4096;
const LOOK_UPS_AT_ONCE: usize = 64;
/// A rollback that is interrupted leaves the copies as they were.
const WITHHOLD_FOR: Duration = Duration::from_secs(60);

/// Fails while what it has is about to change by itself.
pub async fn inspect(server: Arc<Server>, call: InspectRemains) -> Result<Remains> {
    check_segment(server.segment, call.segment)?;
    let store = &server.store;
    if server.replica.borrow().membership().copies.is_empty() || store.awaits_shelf() {
        return Err(SqlError::interrupted("it has yet to apply its write sets"));
    }
    let applied = store.applied();
    let wanted_here = store.wanted_files();
    let missing = wanted_here.values().filter(|file| !store.files().has(&file.record));
    let missing = missing.choose_multiple(&mut rand::rng(), MAX_FILES_LISTED);
    let mut remains = Remains {
        applied,
        has_prepared: store.has_prepared(),
        prepared: store.prepared_transactions(),
        missing: missing.iter().map(|file| file.record.id).collect(),
        uses: missing.iter().map(|file| FileUse { storage: file.storage, is_current: file.is_current }).collect(),
        held: Vec::new(),
        damaged: Vec::new(),
        doubt: None,
    };
    let mut lacking = Vec::new();
    for file in call.wanted {
        match wanted_here.get(&file) {
            Some(wanted) if wanted.storage.is_temporary() => {}
            Some(wanted) => lacking.push(wanted.record.clone()),
            None if store.files().can_supply(file) => remains.held.push(file),
            None => remains.doubt = Some("it has yet to take the latest manifest".to_owned()),
        }
    }
    if !lacking.is_empty() {
        server.peers.third_copy.forget_failures();
    }
    let look_up = |file: Arc<FileRecord>| {
        let server = server.clone();
        async move { (file.id, server.peers.third_copy.state_of(&file).await) }
    };
    let states: Vec<_> = stream::iter(lacking).map(look_up).buffer_unordered(LOOK_UPS_AT_ONCE).boxed().collect().await;
    for (file, state) in states {
        match state {
            Ok(FileState::Present) => remains.held.push(file),
            Ok(FileState::Damaged) => remains.damaged.push(file),
            Ok(FileState::Absent) => {}
            Err(error) => remains.doubt = Some(error.message.clone()),
        }
    }
    Ok(remains)
}

pub async fn give_up_files(server: Arc<Server>, call: GiveUpFiles) -> Result<()> {
    check_is_unused(&server, call.segment)?;
    let wanted = server.store.wanted_files();
    let records = |files: &[FileId]| Vec::from_iter(files.iter().filter_map(|it| Some(wanted.get(it)?.record.clone())));
    for file in records(&call.damaged) {
        let (archive, id) = server.peers.third_copy.remains_of(&file).await?;
        let archived = FileRecord { id, ..FileRecord::clone(&file) };
        let mut parts = archive.read_remains(server.segment, &archived).await?;
        let mut draft = server.fetcher.new_draft(Claim::Committed).await?;
        while let Some(part) = parts.try_next().await? {
            draft = server.fetcher.append(draft, part).await?;
        }
        tracing::warn!(file = %file.id, "no copy has a file, so this one keeps what the archive has of it");
        blocking(move || Ok(draft.publish_salvaged(&file)?)).await?;
    }
    for file in records(&call.lost) {
        let draft = server.fetcher.new_draft(Claim::Committed).await?;
        tracing::warn!(file = %file.id, "giving up a file that nobody has, and that no lasting table reads");
        blocking(move || Ok(draft.publish_hole(&file)?)).await?;
    }
    Ok(())
}

pub async fn take_archived_manifest(server: Arc<Server>, call: TakeArchivedManifest) -> Result<()> {
    let TakeArchivedManifest { segment, location, manifests, storages, snapshot, applied, archived, known_by } = call;
    check_is_unused(&server, segment)?;
    let pages = server.store.pages().clone();
    let mut files = Vec::new();
    if !manifests.is_empty() {
        let archive = Archive::of(server.store.identity().cluster, &location).await?;
        files = archive.files_at(&manifests, snapshot, storages, pages.clone()).await?;
    }
    let with_deletes = move |ArchivedFile { storage, record, deleted, .. }| {
        Ok((storage, record, (!deleted.is_empty()).then(|| RowSet::union(&deleted, &pages)).transpose()?))
    };
    let files: Vec<_> = blocking(move || files.into_iter().map(with_deletes).collect()).await?;
    check_is_unused(&server, segment)?;
    server.check_shares_manifest()?;
    tracing::info!(%applied, files = files.len(), "took a manifest from the archive");
    // The archive's next increment must not take these files for new.
    let added = archived.unwrap_or(applied);
    server.adopt(Recovered::of_files(Watermark { applied, txn: known_by }, added, snapshot, files));
    Ok(())
}

pub async fn withhold_manifest(server: Arc<Server>, call: WithholdManifest) -> Result<()> {
    check_is_unused(&server, call.segment)?;
    *server.withholds_manifest_until.lock() = Some(Instant::now() + WITHHOLD_FOR);
    Ok(())
}

/// The process exits, and the next one moves the folder's contents before it opens them.
pub async fn set_aside(server: Arc<Server>, call: SetAsideRemains) -> Result<()> {
    check_is_unused(&server, call.segment)?;
    if server.check_shares_manifest().is_ok() {
        return Err(SqlError::interrupted("this process has not been told of a rollback"));
    }
    // One step, since the caller may die between two, and a copy that ran on would be emptied at some later start.
    blocking(move || server.store.set_aside_at_next_start(call.commit).map(|()| server.restart.notify_one())).await
}

/// A call may be late, and meet a segment that has come back or has been begun anew.
fn check_is_unused(server: &Server, segment: SegmentId) -> Result<()> {
    check_segment(server.segment, segment)?;
    let replica = server.replica.borrow();
    let membership = replica.membership();
    // A process that has had no heartbeat yet knows of no copy, and cannot tell.
    match membership.primary.is_none() && !membership.copies.is_empty() {
        true => Ok(()),
        false => Err(SqlError::interrupted(format!("segment {segment} may have a primary"))),
    }
}
