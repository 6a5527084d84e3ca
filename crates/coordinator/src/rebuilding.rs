//! Takes the steps by which a segment without a whole copy gets one, as [`Leader::assess`] names them.
//!
//! A manifest is the same wherever it was computed, so if no copy has it, one takes it from the archive. The rest is as
//! after any loss: the copies fetch the files that they lack, and the first that is whole becomes the primary.
//!
//! The archive has no temporary table, no page of the timeline and no history. Those are given up first.
//!
//! Invariant: a manifest from the archive shows no snapshot that has a temporary table which it lacks.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use archive::TakeArchivedManifest;
use futures::future::join_all;
use model::call::Call;
use model::catalog::TEMP_SCHEMA_PREFIX;
use model::version::FormatVersion;
use model::{CommitNumber, Epoch, Result, SegmentId, SqlError, StorageId};
use parking_lot::Mutex;
use protocol::{ArchiveChange, ClusterState, Command, Place, TimelineChange};
use tokio::time::{Instant, sleep, timeout};

use crate::remains::{Prospect, Remedy};
use crate::{Changes, Leader, PAGE_SEGMENT};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A check may ask the archive about thousands of files, so the pause after it is longer, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// The copy replays up to six hours of its manifests.
const STEP_TIMEOUT: Duration = Duration::from_secs(600);

/// The outages for which the temporary tables have been dropped. Any that are made later have no rows on the segment.
type Cleared = Mutex<BTreeSet<(SegmentId, Epoch)>>;

impl Leader {
    pub(crate) async fn rebuild_destroyed_segments(self: &Arc<Self>) -> Infallible {
        let cleared = &Cleared::default();
        loop {
            let began = Instant::now();
            let state = &self.applied().state;
            cleared.lock().retain(|(segment, epoch)| state.membership(*segment).epoch == *epoch);
            let advance = |segment: SegmentId| async move {
                let error = self.advance_rebuild(state, segment, cleared).await.err()?;
                Some((segment, format!("could not rebuild segment {segment}: {}", error.message)))
            };
            let is_due = |segment: &SegmentId| may_rebuild(state, *segment) && !self.has_met_unknown_commit();
            let down: Vec<_> = state.layout().segment_ids().filter(is_due).collect();
            let problems = join_all(down.into_iter().map(advance)).await.into_iter().flatten().collect();
            if *self.archiver.rebuild_problems.lock() != problems {
                let known = &mut *self.archiver.rebuild_problems.lock();
                *known = problems;
                known.values().for_each(|problem| tracing::warn!("{problem}"));
            }
            sleep((4 * began.elapsed()).clamp(CHECK_INTERVAL, MAX_PAUSE)).await;
        }
    }

    async fn advance_rebuild(
        self: &Arc<Self>,
        state: &ClusterState,
        segment: SegmentId,
        cleared: &Cleared,
    ) -> Result<()> {
        match self.assess(state, segment).await {
            Prospect::Possible(Remedy::TakeManifest { applied }) => {
                self.give_manifest(state, segment, applied, cleared).await
            }
            Prospect::Possible(Remedy::GiveUp { copy, files, temporary }) => {
                model::version::require(FormatVersion::V7, "giving up the files that nobody has")?;
                self.give_up_temporary(state, segment, |storage| temporary.contains(&storage), cleared).await?;
                self.take_step_on(copy, &files).await
            }
            Prospect::Possible(Remedy::Backfill) | Prospect::Impossible | Prospect::Unknown(_) => Ok(()),
        }
    }

    /// Has some copy take a manifest that stands at `applied`.
    async fn give_manifest(
        self: &Arc<Self>,
        state: &ClusterState,
        segment: SegmentId,
        applied: CommitNumber,
        cleared: &Cleared,
    ) -> Result<()> {
        let mut call = self.archived_manifest(state, segment, applied).await?;
        let archived = call.snapshot;
        if !state.is_begun_anew(segment) {
            tracing::warn!("rebuilding segment {segment} from the archive, with all of its commits");
            self.give_up_temporary(state, segment, |_| true, cleared).await?;
        }
        call.snapshot = archived.max(applied).max(self.applied().state.last_temporary_drop().unwrap_or_default());
        if applied < state.last_commit(segment) && call.snapshot > archived {
            // The copy will forget what the commits up to that snapshot did, so no increment can describe them.
            let _no_round = self.between_rounds().await;
            self.append(Command::Archive(ArchiveChange::Release)).await?;
        }
        // Not every host need reach the archive.
        let mut outcome = Ok(());
        for place in &state.membership(segment).copies {
            if self.heartbeats.answered_last_call((segment, *place)) {
                outcome = self.take_step_on(*place, &call).await;
                if outcome.is_ok() {
                    break;
                }
            }
        }
        outcome
    }

    /// Its `snapshot` is the archive's last commit. A segment that has no lasting rows needs no archive.
    async fn archived_manifest(
        &self,
        state: &ClusterState,
        segment: SegmentId,
        applied: CommitNumber,
    ) -> Result<TakeArchivedManifest> {
        let mut call = TakeArchivedManifest {
            segment,
            location: String::new(),
            manifests: Vec::new(),
            storages: Vec::new(),
            snapshot: applied,
            applied,
            archived: None,
            known_by: self.txn_id(self.term(), 0),
        };
        let last_lasting = state.last_lasting_commit(segment);
        if last_lasting == CommitNumber(0) {
            return Ok(call);
        }
        let (archive, _) = self.open_archive(&self.archive_state()?).await?;
        let source = archive.locate(None).await?;
        let is_at_link = match applied == state.last_commit(segment) {
            true => source.commit >= last_lasting,
            false => state.chain_after(segment, source.commit).is_some_and(|(link, _)| link == applied),
        };
        if !is_at_link {
            return Err(SqlError::interrupted("the archive has changed meanwhile"));
        }
        let snapshot = archive.snapshot(&source).await?;
        // A restore may have filled a storage before the archive's snapshot, and given it to a table since.
        let mut storages: BTreeSet<_> = snapshot.catalog.tables().flat_map(|table| table.storages()).collect();
        storages.extend(state.restorable_storages());
        storages.extend(state.dropped_after(source.commit));
        call.storages = storages.into_iter().collect();
        call.manifests = snapshot.manifests.into_iter().filter(|manifest| manifest.segment == segment).collect();
        call.location = source.location;
        call.snapshot = source.commit;
        call.archived = (source.commit < applied).then_some(source.commit);
        Ok(call)
    }

    /// Gives up the temporary tables if any has lost rows, and the timeline's pages likewise. A session that finds its own
    /// tables gone is ended.
    async fn give_up_temporary(
        self: &Arc<Self>,
        state: &ClusterState,
        segment: SegmentId,
        is_lost: impl Fn(StorageId) -> bool,
        cleared: &Cleared,
    ) -> Result<()> {
        let snapshot = self.snapshot().await?;
        let outage = (segment, state.membership(segment).epoch);
        if snapshot.state().membership(segment).epoch != outage.1 {
            return Err(SqlError::interrupted("it has a primary again"));
        }
        let has_lost_page = snapshot.state().timeline().is_some_and(|it| it.page_storages().any(&is_lost));
        if segment == PAGE_SEGMENT && has_lost_page && state.version() >= FormatVersion::V7 {
            tracing::warn!("history begins anew, since segment {segment} has lost the timeline's pages");
            self.append(Command::Timeline(TimelineChange::LosePages)).await?;
        }
        let catalog = snapshot.catalog();
        let has_lost_rows = catalog.tables().flat_map(|it| it.storages()).any(|it| it.is_temporary() && is_lost(it));
        if has_lost_rows && !cleared.lock().contains(&outage) {
            tracing::warn!("dropping all temporary tables, since a segment has lost its share of them");
            let catalog = catalog.schema_removal(|schema| schema.starts_with(TEMP_SCHEMA_PREFIX));
            self.begin().commit(Changes { catalog, ..Changes::default() }).await?;
            cleared.lock().insert(outage);
        }
        Ok(())
    }

    async fn take_step_on<C: Call<Reply = ()>>(&self, copy: Place, call: &C) -> Result<()> {
        let reply = timeout(STEP_TIMEOUT, self.log.peers.network.call(&self.address_of(copy), call)).await;
        Ok(reply.map_err(|_| SqlError::interrupted("its copy does not answer"))??)
    }
}

/// If a segment has never had a commit, an empty copy is whole. No step is taken beneath a restore of the whole cluster.
fn may_rebuild(state: &ClusterState, segment: SegmentId) -> bool {
    state.membership(segment).primary.is_none()
        && state.last_commit(segment) > CommitNumber(0)
        && (!state.is_being_replaced() || state.is_begun_anew(segment))
}
