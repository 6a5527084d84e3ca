//! A copy's part when its segment has no whole copy. It shows what it has, and then takes the archive's manifest, or
//! sets all aside for a rollback.
//!
//! Copies fill each other, so one that was emptied alone would soon be half built again. All therefore stop serving their
//! manifests first, and only then does each start afresh.

use std::sync::Arc;
use std::time::{Duration, Instant};

use archive::{
    Archive, ArchivedFile, InspectRemains, Remains, SetAsideRemains, TakeArchivedManifest, WithholdManifest,
};
use columnar::RowSet;
use futures::{StreamExt, stream};
use model::{Result, SegmentId, SqlError};
use protocol::Watermark;
use rand::seq::IteratorRandom;
use storage::{Condition, Recovered};

use crate::blocking;
use crate::server::{Server, check_segment};

const MAX_FILES_LISTED: usize = 4096;
const LOOK_UPS_AT_ONCE: usize = 64;
/// A rollback that is interrupted leaves the copies as they were.
const WITHHOLD_FOR: Duration = Duration::from_secs(60);

pub async fn inspect(server: Arc<Server>, call: InspectRemains) -> Result<Remains> {
    check_segment(server.segment, call.segment)?;
    let store = &server.store;
    let missing = store.files_that_are(Condition::Missing).into_iter().map(|file| file.id);
    let (mut held, lacking): (Vec<_>, Vec<_>) = call.wanted.into_iter().partition(|it| store.files().can_supply(*it));
    let third_copy = &server.peers.third_copy;
    let look_up = |file| async move { third_copy.may_supply(file).await.then_some(file) };
    let archived: Vec<_> = stream::iter(lacking).map(look_up).buffer_unordered(LOOK_UPS_AT_ONCE).collect().await;
    held.extend(archived.into_iter().flatten());
    Ok(Remains {
        applied: store.applied(),
        has_prepared: store.has_prepared(),
        missing: missing.choose_multiple(&mut rand::rng(), MAX_FILES_LISTED),
        held,
    })
}

pub async fn take_archived_manifest(server: Arc<Server>, call: TakeArchivedManifest) -> Result<()> {
    let TakeArchivedManifest { segment, location, manifests, storages, snapshot, applied, known_by } = call;
    check_is_unused(&server, segment)?;
    let archive = Archive::of(server.store.identity().cluster, &location).await?;
    let pages = server.store.pages().clone();
    let files = archive.files_at(&manifests, snapshot, storages, pages.clone()).await?;
    let with_deletes = move |ArchivedFile { storage, record, deleted, .. }| {
        Ok((storage, record, (!deleted.is_empty()).then(|| RowSet::union(&deleted, &pages)).transpose()?))
    };
    let files: Vec<_> = blocking(move || files.into_iter().map(with_deletes).collect()).await?;
    check_is_unused(&server, segment)?;
    server.check_shares_manifest()?;
    tracing::info!(%applied, files = files.len(), "took a manifest from the archive");
    server.adopt(Recovered::of_files(Watermark { applied, txn: known_by }, snapshot, files));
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
