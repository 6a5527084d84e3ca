//! Takes a cluster that has lost every copy of a segment back to the end of its own archive.
//!
//! It is a restore in another order. The surviving segments stage their share first, by linking to the files that they
//! still have. A lost segment can store nothing yet, so the leader reads its share as a trial. Only then does one step
//! empty the cluster and begin the lost segments anew, which go on to fetch their files.
//!
//! Invariant: no table is dropped until every object that replaces it has been read and found sound, and there is
//! room for them. A segment is begun anew only if `remains` knows that it cannot be made whole. That also
//! empties the copies that are old or half built.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use archive::{Archive, ArchivedFile, MeasureRoom, SetAsideFiles};
use disk::PageFile;
use futures::future::{join_all, try_join_all};
use model::version::FormatVersion;
use model::{CommitNumber, Result, SegmentId, SqlError, SqlState};
use protocol::{ClusterState, Command, Restore, RestoreChange, RestorePurpose, RestoreSource, RestoreStep};
use tokio::time::{Instant, timeout};

use crate::remains::{Prospect, Remedy};
use crate::restoring::{RestorePlan, refusal};
use crate::{AdvanceRestore, Changes, Leader, PlanRollback, RestoreReport, RollbackPlan};

const APPOINTMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// A step of the trial ends with the files that take it past this, so that it shows progress and can be cancelled.
const TRIAL_STEP: Duration = Duration::from_secs(5);
const MEASURE_TIMEOUT: Duration = Duration::from_secs(10);
const FILES_AT_ONCE: usize = 4;
const LISTING_MEMORY_BYTES: usize = 16 << 20;

/// How far the leader has read the lost segments' files.
pub(crate) struct TrialRead {
    /// The run of the command that it is for. An earlier one says nothing of what the archive has now.
    run: u64,
    /// The segments that have yet to be listed.
    unlisted: Vec<SegmentId>,
    segment: SegmentId,
    unread: Vec<ArchivedFile>,
    bytes_done: u64,
    /// Those of each segment that has been listed.
    bytes: BTreeMap<SegmentId, u64>,
}

impl TrialRead {
    fn of(lost: &[SegmentId], run: u64) -> TrialRead {
        TrialRead {
            run,
            unlisted: lost.to_vec(),
            segment: SegmentId(0),
            unread: Vec::new(),
            bytes_done: 0,
            bytes: BTreeMap::new(),
        }
    }

    fn is_finished(&self) -> bool {
        self.unlisted.is_empty() && self.unread.is_empty()
    }

    async fn advance(
        &mut self,
        archive: &Archive,
        source: &RestoreSource,
        plan: &RestorePlan,
        accepts_damage: bool,
    ) -> Result<()> {
        if !self.unread.is_empty() {
            let files = self.unread.split_off(self.unread.len().saturating_sub(FILES_AT_ONCE));
            let parts = files.iter().flat_map(|file| file.record.parts()).filter(|_| !accepts_damage);
            let checks: Vec<_> = parts.map(|part| archive.check_restorable(self.segment, part)).collect();
            try_join_all(checks).await?;
            self.bytes_done += files.iter().map(ArchivedFile::bytes).sum::<u64>();
        } else if let Some(segment) = self.unlisted.pop() {
            let (_, tables) = plan.share_of(segment, 0);
            let storages = tables.iter().flat_map(|table| &table.storages).map(|(archived, _)| *archived).collect();
            let pages = PageFile::new(std::env::temp_dir(), LISTING_MEMORY_BYTES);
            self.unread = archive.files_at(&plan.manifests_of(segment), source.commit, storages, pages).await?;
            self.segment = segment;
            self.bytes.insert(segment, self.unread.iter().map(ArchivedFile::bytes).sum());
        }
        Ok(())
    }
}

impl Leader {
    pub(crate) async fn plan_rollback(&self, _: PlanRollback) -> Result<RollbackPlan> {
        self.require_current_log().await?;
        let state = &self.applied().state;
        let (source, lost) = match state.restore() {
            Some(Restore { source, purpose: Some(RestorePurpose::Rollback { lost }), .. }) => {
                (source.clone(), lost.clone())
            }
            _ => {
                let lost = self.lost_segments(state).await?;
                let (archive, _) = self.open_archive(&self.archive_state()?).await?;
                (archive.locate(None).await?, lost)
            }
        };
        Ok(RollbackPlan {
            later_commits: state.commit().0.saturating_sub(source.commit.0),
            named_snapshots: state.timeline().iter().flat_map(|timeline| timeline.snapshots.keys().cloned()).collect(),
            source,
            lost,
        })
    }

    async fn lost_segments(&self, state: &ClusterState) -> Result<Vec<SegmentId>> {
        let mut lost = Vec::new();
        for segment in state.layout().segment_ids() {
            match state.membership(segment).primary {
                Some(primary) if self.heartbeats.is_answering(segment, primary) => {}
                // If it has never had a commit, an empty copy is whole.
                None if state.last_commit(segment).0 > 0 => {
                    self.check_is_destroyed(state, segment).await?;
                    lost.push(segment);
                }
                _ => return Err(refusal(format!("segment {segment} is failing over")).hint("Try again in a moment.")),
            }
        }
        if lost.is_empty() {
            return Err(refusal("every segment has a whole copy, so there is nothing to roll back")
                .hint("To take back a mistake, read the table as of a time before it, or restore it."));
        }
        Ok(lost)
    }

    /// Takes the next step of a rollback that has not yet emptied the cluster.
    pub(crate) async fn prepare_rollback(
        self: &Arc<Self>,
        archive: &Archive,
        restore: &Restore,
        plan: &mut RestorePlan,
        lost: &[SegmentId],
        call: &AdvanceRestore,
    ) -> Result<RestoreReport> {
        let Some(mut trial) = plan.trial.take().filter(|trial| trial.run == call.run) else {
            let (report, have_all) = self.restore_files(restore, plan, lost, call.accepts_damage).await?;
            plan.trial = have_all.then(|| TrialRead::of(lost, call.run));
            return Ok(RestoreReport { pass: 0, ..report });
        };
        let began = Instant::now();
        while !trial.is_finished() && began.elapsed() < TRIAL_STEP {
            trial.advance(archive, &restore.source, plan, call.accepts_damage).await?;
        }
        self.check_room_for(&trial.bytes).await?;
        let bytes_done = trial.bytes_done;
        let bytes = trial.bytes.values().sum();
        if trial.is_finished() {
            self.clear_for_rollback(restore, lost).await?;
        } else {
            plan.trial = Some(trial);
        }
        Ok(RestoreReport { bytes_done, bytes, ..RestoreReport::of(&restore.source, false) })
    }

    /// A rollback that has emptied the cluster cannot be cancelled. So if a segment then loses what it has fetched, the
    /// rollback begins that anew, and goes back to its first file. Returns whether it did.
    pub(crate) async fn restart_rollback_if_lost(self: &Arc<Self>, restore: &Restore) -> Result<bool> {
        let state = &self.applied().state;
        let mut lost = Vec::new();
        for segment in state.layout().segment_ids() {
            if state.membership(segment).primary.is_some_and(|primary| !self.heartbeats.is_answering(segment, primary))
            {
                return Err(SqlError::interrupted(format!("segment {segment} is failing over")));
            }
            let has_commits = state.last_commit(segment).0 > 0 && !state.is_begun_anew(segment);
            if has_commits && state.membership(segment).primary.is_none() && state.version() >= FormatVersion::V7 {
                match self.assess(state, segment).await {
                    Prospect::Unknown(doubt) => return Err(doubt),
                    Prospect::Possible(Remedy::Backfill) => {}
                    Prospect::Possible(_) | Prospect::Impossible => lost.push(segment),
                }
            }
        }
        if lost.is_empty() {
            return Ok(false);
        }
        tracing::warn!("the rollback has lost {}, and begins again", protocol::name_segments(&lost));
        // The new chains begin at this commit.
        self.begin().commit(Changes::default()).await?;
        let first_id = self.fresh_ids(restore.id_count);
        self.append(Command::Restore(RestoreChange::Restart { first_id, lost: lost.clone() })).await?;
        self.await_members(&lost).await;
        Ok(true)
    }

    async fn await_members(&self, segments: &[SegmentId]) {
        let have_members = |state: &ClusterState| segments.iter().all(|it| state.membership(*it).mirror.is_some());
        let _reported_by_the_next_step = timeout(APPOINTMENT_TIMEOUT, self.membership_where(have_members)).await;
    }

    /// Fails if some disk is sure to be too small for the files of the lost segments, which take so many bytes.
    async fn check_room_for(&self, lost: &BTreeMap<SegmentId, u64>) -> Result<()> {
        let state = &self.applied().state;
        let takes_any = |host| state.copies_on(host).iter().any(|(segment, _)| lost.contains_key(segment));
        let measure = |(segment, place)| async move {
            let room =
                timeout(MEASURE_TIMEOUT, self.log.peers.network.call(&self.address_of(place), &MeasureRoom)).await;
            Some((segment, place, room.ok()?.ok()?))
        };
        let rooms = join_all(state.copies().filter(|(_, place)| takes_any(place.host)).map(measure)).await;
        let mut disks = BTreeMap::new();
        for (segment, place, room) in rooms.into_iter().flatten() {
            let (needed, available) = disks.entry((place.host, room.device)).or_insert((0, room.free_bytes));
            // A stand-in gets no role, and is dropped.
            *needed += lost.get(&segment).filter(|_| state.membership(segment).rank(place) < 2).unwrap_or(&0);
            *available += room.history_bytes;
        }
        let Some(((host, _), (needed, available))) =
            disks.into_iter().find(|(_, (needed, available))| needed > available)
        else {
            return Ok(());
        };
        let host = &state.layout().host(host).name;
        let problem = format!(
            "the lost segments need {} MiB on a disk of {host}, which has room for {}",
            needed.div_ceil(1 << 20),
            available >> 20
        );
        Err(SqlError::new(SqlState::DISK_FULL, problem).hint(
            "No table was dropped. Make room and run this again, or give it up with `ledgerline restore --cancel`.",
        ))
    }

    /// No client has committed since the rollback began, so no table has a newer file than those that are set aside.
    async fn clear_for_rollback(self: &Arc<Self>, restore: &Restore, lost: &[SegmentId]) -> Result<()> {
        let snapshot = &self.snapshot().await?;
        let live = snapshot.catalog().tables().flat_map(|table| table.storages());
        let storages = &Some(live.chain(snapshot.state().dropped_after(CommitNumber(0))).collect::<Vec<_>>());
        let set_aside = |segment| async move {
            let route = self.route(segment).await?;
            let stamp = snapshot.stamp(segment, &route, None);
            let call = SetAsideFiles { after: restore.source.commit, stamp, storages: storages.clone() };
            self.call_primary(segment, route, call).await
        };
        try_join_all(self.layout().segment_ids().filter(|segment| !lost.contains(segment)).map(set_aside)).await?;
        let state = &self.applied().state;
        for segment in lost.iter().filter(|segment| state.membership(**segment).primary.is_none()) {
            self.set_aside_remains(*segment, restore.source.commit).await?;
        }
        tracing::warn!("rolling the cluster back to {:?}", restore.source);
        self.commit_step(self.begin(), restore, RestoreStep::Clear, Changes::default(), None).await?;
        self.await_members(lost).await;
        Ok(())
    }
}
