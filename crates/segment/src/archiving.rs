//! A primary's share of writing and pruning the archive.

use std::sync::Arc;

use archive::{Archive, ArchiveFiles, ManifestRef, MeasureHeldBack, PruneFiles};
use model::Result;
use storage::{CommitRange, HeldBack};

use crate::blocking;
use crate::server::Server;
use crate::statements::SegmentTables;

pub async fn archive_files(server: Arc<Server>, call: ArchiveFiles) -> Result<Vec<ManifestRef>> {
    let range = CommitRange { after: call.after, through: call.stamp.snapshot };
    // This waits until the copy has applied the whole range.
    SegmentTables::at(&server, call.stamp).await?;
    let archive = Archive::of(server.store.identity().cluster, &call.location).await?;
    archive.put_range(call.record, &server.store, range).await
}

pub async fn measure_held_back(server: Arc<Server>, call: MeasureHeldBack) -> Result<HeldBack> {
    blocking(move || Ok(server.store.held_back(call.after, &call.dropped))).await
}

pub async fn prune_files(server: Arc<Server>, call: PruneFiles) -> Result<u64> {
    let archive = Archive::of(server.store.identity().cluster, &call.location).await?;
    archive.prune_files(call.segment, &call.base, &call.open).await
}
