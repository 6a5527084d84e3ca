//! Rebuilds a segment from the archive alone, if its copies are destroyed and the archive has its last commit.
//!
//! A manifest is the same wherever it was computed, so one copy takes that from the archive. The rest is as after any
//! loss: the copies fetch the files that they lack, and the first that is whole becomes the primary.
//!
//! The archive has no temporary table and no history. The manifest says that it shows no snapshot before the archive's
//! last, so older ones are refused.
//!
//! Invariant: every temporary table that may have had rows on the segment has been dropped by that snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use archive::TakeArchivedManifest;
use model::catalog::TEMP_SCHEMA_PREFIX;
use model::{CommitNumber, Epoch, Result, SegmentId};
use protocol::ClusterState;
use tokio::time::{sleep, timeout};

use crate::{Changes, Leader};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The copy replays up to six hours of its manifests.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(600);

impl Leader {
    pub(crate) async fn rebuild_destroyed_segments(self: &Arc<Self>) -> Infallible {
        // For each outage, the commit by which the temporary tables were gone.
        let mut cleared_by = BTreeMap::new();
        loop {
            sleep(CHECK_INTERVAL).await;
            let state = &self.applied().state;
            cleared_by.retain(|(segment, epoch), _| state.membership(*segment).epoch == *epoch);
            let mut problem = None;
            for segment in state.layout().segment_ids().filter(|segment| is_down_and_archived(state, *segment)) {
                if let Err(error) = self.advance_rebuild(state, segment, &mut cleared_by).await {
                    problem = Some(format!("could not rebuild segment {segment} from the archive: {}", error.message));
                }
            }
            if std::mem::replace(&mut *self.archiver.rebuild_problem.lock(), problem.clone()) != problem {
                problem.inspect(|problem| tracing::warn!("{problem}"));
            }
        }
    }

    /// A rebuild may wait for one more record. None comes while the archive fails, or lacks a commit of a destroyed segment.
    pub(crate) fn will_rebuild_all(&self, state: &ClusterState, destroyed: &[SegmentId]) -> bool {
        state.archive().is_some_and(|archive| archive.error.is_none())
            && destroyed.iter().all(|segment| self.awaits_rebuild(state, *segment))
    }

    /// Whether the archive has the segment's last commit, and no copy has taken its manifest from there yet.
    fn awaits_rebuild(&self, state: &ClusterState, segment: SegmentId) -> bool {
        let mut copies = state.membership(segment).copies.iter();
        is_down_and_archived(state, segment)
            && copies.all(|place| self.heartbeats.applied_by((segment, *place)) < Some(state.last_commit(segment)))
    }

    async fn advance_rebuild(
        self: &Arc<Self>,
        state: &ClusterState,
        segment: SegmentId,
        cleared_by: &mut BTreeMap<(SegmentId, Epoch), CommitNumber>,
    ) -> Result<()> {
        // A copy that is silent may come back with the history and the temporary tables too.
        if self.check_is_destroyed(state, segment).await.is_err() {
            return Ok(());
        }
        let membership = state.membership(segment);
        let cleared_by = match cleared_by.get(&(segment, membership.epoch)) {
            Some(commit) => *commit,
            None => *cleared_by.entry((segment, membership.epoch)).or_insert(self.drop_temporary_tables().await?),
        };
        if !self.awaits_rebuild(state, segment) {
            return Ok(());
        }
        let archived = self.archive_state()?;
        if archived.last.is_none_or(|last| last.through < cleared_by) {
            self.archiver.hurry();
            return Ok(());
        }
        let (archive, _) = self.open_archive(&archived).await?;
        let source = archive.locate(None).await?;
        let snapshot = archive.snapshot(&source).await?;
        let applied = state.last_commit(segment);
        // The archive may have been put back from an older copy of itself.
        if source.commit < applied.max(cleared_by) {
            return Ok(());
        }
        // A restore may have filled a storage before the archive's snapshot, and given it to a table since.
        let mut storages: BTreeSet<_> = snapshot.catalog.tables().flat_map(|table| table.storages()).collect();
        storages.extend(state.restorable_storages());
        storages.extend(state.dropped_after(source.commit));
        let call = TakeArchivedManifest {
            segment,
            location: source.location,
            manifests: snapshot.manifests.into_iter().filter(|manifest| manifest.segment == segment).collect(),
            storages: storages.into_iter().collect(),
            snapshot: source.commit,
            applied,
            known_by: self.txn_id(self.term(), 0),
        };
        tracing::warn!("rebuilding segment {segment} from the archive, which has all of its commits");
        let address = self.address_of(membership.copies[0]);
        match timeout(REPLAY_TIMEOUT, self.log.peers.network.call(&address, &call)).await {
            Ok(reply) => Ok(reply?),
            Err(_tried_again) => Ok(()),
        }
    }

    /// Returns a commit by which they are gone. A session that finds its own gone is ended.
    async fn drop_temporary_tables(self: &Arc<Self>) -> Result<CommitNumber> {
        let snapshot = self.snapshot().await?;
        let catalog = snapshot.catalog().schema_removal(|schema| schema.starts_with(TEMP_SCHEMA_PREFIX));
        if catalog.is_empty() {
            return Ok(snapshot.commit());
        }
        tracing::warn!("dropping all temporary tables, since a segment has lost its share of them");
        self.begin().commit(Changes { catalog, ..Changes::default() }).await
    }
}

fn is_down_and_archived(state: &ClusterState, segment: SegmentId) -> bool {
    let last_commit = state.last_commit(segment);
    let archived = state.archive().and_then(|archive| archive.last);
    state.membership(segment).primary.is_none()
        && last_commit > CommitNumber(0)
        && archived.is_some_and(|archived| archived.through >= last_commit)
        && state.restore().is_none()
}
