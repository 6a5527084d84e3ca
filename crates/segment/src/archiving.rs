//! A segment's share of writing and pruning the archive. The mirror does it if the primary cannot reach the archive.

use std::sync::Arc;

use archive::{Archive, ArchiveEarly, ArchiveFiles, ManifestRef, MeasureHeldBack, PruneFiles, Room};
use model::{Claim, Result, SqlState};
use parking_lot::Mutex;
use storage::{Condition, FileRecord, HeldBack};

use crate::blocking;
use crate::server::Server;
use crate::statements::SegmentTables;
use crate::upkeep::fetch_all;

/// How often one round stops to fetch damaged files from the other copy. It sends no file twice.
const MAX_REPAIRS: u32 = 16;

pub async fn archive_files(server: Arc<Server>, call: ArchiveFiles) -> Result<Vec<ManifestRef>> {
    // This waits until the copy has applied the whole range.
    SegmentTables::at(&server, call.stamp.clone()).await?;
    let archive = Archive::of(server.store.identity().cluster, &call.location).await?;
    archive.send_repaired_files(&server.store, &call).await?;
    if call.after == Some(call.stamp.snapshot) {
        return archive.check_writable().await.map(|()| Vec::new());
    }
    let put = || archive.put_range(&server.store, &call);
    for _ in 0..MAX_REPAIRS {
        let outcome = put().await;
        let has_met_damage = outcome.as_ref().is_err_and(|error| error.state == SqlState::DATA_CORRUPTED);
        if !has_met_damage || !fetch_all(&server, Condition::Damaged).await {
            return outcome;
        }
    }
    put().await
}

/// Further files are sent only after their commit.
const MAX_NEW_FILES: usize = 4096;

/// The files that open transactions have written here, and that have not been sent to the archive. Oldest first.
#[derive(Default)]
pub struct NewFiles(Mutex<Vec<Arc<FileRecord>>>);

pub fn note_new_file(server: &Server, file: Arc<FileRecord>) {
    let replica = server.replica.borrow();
    let mut files = server.new_files.0.lock();
    files.retain(|file| !replica.knows_end_of(file.id.txn));
    if files.len() < MAX_NEW_FILES && !file.id.is_temporary() {
        files.push(file);
    }
}

pub async fn archive_early(server: Arc<Server>, call: ArchiveEarly) -> Result<()> {
    let is_wanted = |file: &mut Arc<FileRecord>| call.transactions.contains(&file.id.txn);
    let files: Vec<_> = server.new_files.0.lock().extract_if(.., is_wanted).collect();
    if files.is_empty() {
        return Ok(());
    }
    let archive = Archive::of(server.store.identity().cluster, &call.location).await?;
    // Those of an abandoned attempt are gone.
    for file in files.into_iter().filter(|file| server.store.files().has(file)) {
        archive.put_file(&server.store, file).await?;
    }
    Ok(())
}

pub async fn measure_held_back(server: Arc<Server>, call: MeasureHeldBack) -> Result<HeldBack> {
    blocking(move || Ok(server.store.held_back(call.after, &call.dropped))).await
}

pub async fn measure_room(server: Arc<Server>) -> Result<Room> {
    blocking(move || {
        let files = server.store.files();
        let disk = files.disk_space()?;
        Ok(Room {
            device: disk.device,
            free_bytes: disk.room_for(Claim::Load),
            history_bytes: files.undo_log().sheddable_bytes(),
        })
    })
    .await
}

pub async fn prune_files(server: Arc<Server>, call: PruneFiles) -> Result<u64> {
    let archive = Archive::of(server.store.identity().cluster, &call.location).await?;
    archive.prune_files(call.segment, &call.base, &call.open).await
}
