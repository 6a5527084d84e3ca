//! Keeps the archive up to date, in *rounds*.
//!
//! In each round the primaries write what has changed since the archive's last record, all at once, and the leader then
//! writes the next record. A round starts from what the archive itself says, so one that was cut short at any point, by
//! this leader or an earlier one, needs no repair. Only a commit with DDL [ever waits](crate::ddl_pacing) for a round.
//!
//! Invariant: a record is added only after one that this cluster's log knows, so the archive holds one history.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use archive::{
    Archive, ArchiveEarly, ArchiveFiles, Base, DamageNote, Increment, ManifestRef, MeasureHeldBack, PruneFiles, Record,
};
use futures::future::{join_all, try_join_all};
use model::config::ArchiveSettings;
use model::version::FormatVersion;
use model::{CommitNumber, Result, Retry, SegmentId, SqlError, SqlState};
use parking_lot::Mutex;
use protocol::{ArchiveChange, ArchiveState, Archived, ClusterState, Command, Timeline, Watermark};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::archive_calls::{Backup, PruneArchive, SetArchive, StopArchive, Unfence};
use crate::archive_setting::Setting;
use crate::{Leader, Route};

const ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// An idle cluster writes a record this often, to show that it has made no commit.
const IDLE_INTERVAL: Duration = Duration::from_secs(40);
/// After a round has failed, the next waits this long, unless a backup asks for it.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A restore replays no more increments than this, unless a segment was down. At a round in ten seconds, they cover six hours.
const RECORDS_PER_BASE: u64 = 2160;
/// For so long a commit may hold back any amount, or else dropping a large table would always make a gap.
pub(crate) const HOLD_GRACE: Duration = Duration::from_secs(30);
const MEASURE_TIMEOUT: Duration = Duration::from_secs(5);
const PRUNE_INTERVAL: Duration = Duration::from_secs(600);
/// For so long a round that a failover has interrupted is tried again without telling anyone.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Archiver {
    /// The backups that wait for the next round.
    waiting: Mutex<Vec<(Backup, oneshot::Sender<Result<Archived>>)>>,
    wake: Notify,
    pub(crate) setting: Setting,
    pruning: tokio::sync::Mutex<()>,
    /// Held during a round.
    round: tokio::sync::Mutex<()>,
    /// Whether a commit is waiting for room in the hold.
    is_awaited: AtomicBool,
    /// The segments whose mirror last reached the archive when their primary could not.
    pub(crate) by_mirror: Mutex<BTreeSet<SegmentId>>,
    /// For each segment, the commit through which its files have been sent ahead of the next record.
    sent_ahead: Mutex<BTreeMap<SegmentId, CommitNumber>>,
    /// Why the last step of rebuilding each segment failed, if it did.
    pub(crate) rebuild_problems: Mutex<BTreeMap<SegmentId, String>>,
    /// The files that the archive had only damaged after the last round.
    damage: Mutex<Vec<DamageNote>>,
    /// The stretches by which this leader has seen the clocks go back, and which no record has yet. From cluster
    /// version 7 the log has them too.
    pub(crate) new_setbacks: Mutex<Vec<Range<i64>>>,
}

impl Archiver {
    /// Makes a round due at once.
    pub(crate) fn hurry(&self) {
        self.is_awaited.store(true, Relaxed);
        self.wake.notify_one();
    }
}

/// What `ledgerline status` shows of the archive.
#[derive(Clone, Debug)]
pub struct ArchiveStatus {
    pub settings: ArchiveSettings,
    pub last: Option<Archived>,
    pub lag: Duration,
    pub commits_behind: u64,
    pub error: Option<String>,
}

impl ArchiveStatus {
    pub(crate) fn of(state: &ClusterState) -> Option<ArchiveStatus> {
        let archive = state.archive()?;
        Some(ArchiveStatus {
            settings: archive.settings.clone(),
            last: archive.last,
            lag: archive.lag(model::clock::now()),
            commits_behind: archive.commits_behind(state.commit()),
            error: archive.error.clone(),
        })
    }
}

fn no_archive() -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the cluster has no archive")
        .hint("Give it one with `ledgerline up --archive`, or `ledgerline archive set --to`.")
}

/// What operators ask for.
impl Leader {
    pub(crate) async fn set_archive(self: &Arc<Self>, call: SetArchive) -> Result<()> {
        self.require_current_log().await?;
        let present = self.applied().state.archive_settings().cloned();
        let present = present.or(call.location.clone().map(ArchiveSettings::at)).ok_or_else(no_archive)?;
        let settings = ArchiveSettings {
            location: call.location.unwrap_or(present.location.clone()),
            keep_days: call.keep_days.unwrap_or(present.keep_days),
            hold_back: call.hold_back.unwrap_or(present.hold_back),
        };
        settings.validate()?;
        self.log.peers.config.check_archive_is_private(&settings.location)?;
        let archive = Archive::open(&settings.location)?;
        archive.claim(self.log.peers.config.cluster_id).await?;
        let has_moved = settings.location != present.location;
        let left_at = if has_moved { self.record_left_in(&archive).await? } else { None };
        let replaces = self.applied().state.archive_settings().is_some_and(|it| it.location != settings.location);
        let change = ArchiveChange::Configure { settings, at: self.log.clock.now() };
        if has_moved || replaces {
            self.replace_archive([change].into_iter().chain(left_at.map(ArchiveChange::Announce)).collect()).await?;
        } else {
            self.note(change).await?;
        }
        self.archiver.wake.notify_one();
        Ok(())
    }

    /// The last record of an archive to which the cluster returns, if it announced that before it had its present one.
    async fn record_left_in(&self, archive: &Archive) -> Result<Option<u64>> {
        let last = archive.last_record(None).await?;
        let moved_by = self.applied().state.archive_set_by();
        let is_own =
            |last: &Record| last.version >= FormatVersion::V5 && self.has_written(last) && Some(last.until) <= moved_by;
        Ok(last.filter(is_own).map(|last| last.number))
    }

    pub(crate) async fn stop_archive(self: &Arc<Self>, _: StopArchive) -> Result<()> {
        self.replace_archive(vec![ArchiveChange::Stop]).await
    }

    pub(crate) async fn unfence(self: &Arc<Self>, _: Unfence) -> Result<bool> {
        self.require_current_log().await?;
        let was_fenced = self.applied().state.fenced_by().is_some();
        if was_fenced {
            self.replace_archive(vec![ArchiveChange::Unfence]).await?;
        }
        Ok(was_fenced)
    }

    /// Fails if the archive has a file of some table only damaged, though it has then taken all the rest.
    pub(crate) async fn backup(&self, call: Backup) -> Result<Archived> {
        let archived = self.await_round(call).await?;
        let damaged: BTreeSet<_> = self.archiver.damage.lock().iter().map(|note| note.storage).collect();
        let state = &self.applied().state;
        let tables = state.catalog().tables().filter(|table| table.storages().any(|it| damaged.contains(&it)));
        let names: Vec<_> = tables.map(|table| format!("{}.{}", table.name.schema, table.name.name)).collect();
        if names.is_empty() {
            return Ok(archived);
        }
        let problem = format!(
            "the archive has every commit up to {}, but no sound form of a damaged file of {}",
            archived.through,
            names.join(", ")
        );
        Err(SqlError::corrupted(problem)
            .hint("It is sent as soon as a copy has it sound. Start any host that is down, or replace the table."))
    }

    async fn await_round(&self, call: Backup) -> Result<Archived> {
        self.require_current_log().await?;
        let (answer, outcome) = oneshot::channel();
        self.archiver.waiting.lock().push((call, answer));
        self.archiver.wake.notify_one();
        outcome.await.unwrap_or_else(|_| Err(SqlError::interrupted("the term has ended")))
    }

    /// Waits for the round that is under way. The archive gains no record while this is held.
    pub(crate) async fn between_rounds(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.archiver.round.lock().await
    }

    pub(crate) async fn prune_archive(&self, call: PruneArchive) -> Result<u64> {
        let _only_one = self.archiver.pruning.lock().await;
        let state = self.archive_state()?;
        let (archive, Some(last)) = self.open_archive(&state).await? else { return Ok(0) };
        let keep_from = call.keep_from.unwrap_or_else(|| self.log.clock.now() - state.settings.keep());
        let oldest = archive.raise_floor(keep_from, last.number).await?;
        if !archive.has_records_before(oldest).await? {
            return Ok(0);
        }
        let (base, _) = &archive.base(oldest).await?;
        let location = &state.settings.location;
        let prune = |segment| async move {
            let call = |_: &Route| PruneFiles {
                location: location.clone(),
                segment,
                base: base.manifests.iter().copied().filter(|manifest| manifest.segment == segment).collect(),
                open: base.open.clone(),
            };
            self.call_either_copy(segment, call).await
        };
        let file_bytes: u64 = try_join_all(self.layout().segment_ids().map(prune)).await?.into_iter().sum();
        Ok(file_bytes + archive.prune_records(oldest).await?)
    }
}

/// What runs in the background.
impl Leader {
    pub(crate) async fn keep_archive(self: &Arc<Self>) -> Infallible {
        let setting = &self.archiver.setting;
        tokio::select! {
            never = self.run_rounds() => never,
            never = setting.restart_when_replaced(|| self.limit_hold()) => never,
            never = self.hand_over_if_cut_off_from_archive() => never,
            never = setting.restart_when_replaced(|| self.watch_for_fence()) => never,
            never = self.send_long_transactions() => never,
            never = self.prune_regularly() => never,
            never = self.rebuild_destroyed_segments() => never,
        }
    }

    async fn run_rounds(&self) -> Infallible {
        let mut last_success: Option<Instant> = None;
        let mut interrupted_since = None;
        let mut retry_at = Instant::now();
        loop {
            let _woken_or_due = timeout(CHECK_INTERVAL, self.archiver.wake.notified()).await;
            self.adopt_configured_archive().await;
            let mut backups = std::mem::take(&mut *self.archiver.waiting.lock());
            backups.retain(|(_, answer)| !answer.is_closed());
            let is_due = self.archive_state().is_ok_and(|archive| {
                let interval = if archive.behind_since.is_some() { ROUND_INTERVAL } else { IDLE_INTERVAL };
                self.archiver.is_awaited.swap(false, Relaxed)
                    || archive.hold.is_none()
                    || last_success.is_none_or(|began| began.elapsed() >= interval)
            });
            if (!is_due || Instant::now() < retry_at) && backups.is_empty() {
                continue;
            }
            pause_points::reach("archive").await;
            let began = Instant::now();
            let wants_base = backups.iter().any(|(backup, _)| backup.is_full);
            let may_be_retry = last_success.take().is_none();
            let round = async {
                let outcome = self.run_round(wants_base, may_be_retry).await;
                match &outcome {
                    Ok(_) => (last_success, interrupted_since) = (Some(began), None),
                    Err(error)
                        if error.retry == Retry::AfterInterruption
                            && interrupted_since.get_or_insert_with(Instant::now).elapsed() < INTERRUPTION_TIMEOUT =>
                    {
                        return None;
                    }
                    Err(error) => {
                        self.note_failure(&error.message).await;
                        retry_at = Instant::now() + RETRY_INTERVAL;
                        backups.append(&mut self.archiver.waiting.lock());
                    }
                }
                Some(outcome)
            };
            let Some(outcome) = self.archiver.setting.until_replaced(round).await.flatten() else {
                self.archiver.waiting.lock().append(&mut backups);
                continue;
            };
            for (_, answer) in backups {
                let _caller_has_left = answer.send(outcome.clone().map_err(|error| error.retry(Retry::Never)));
            }
        }
    }

    /// The configuration file gives a cluster its first archive. After that the log has the settings.
    async fn adopt_configured_archive(&self) {
        let state = &self.applied().state;
        if state.archive_settings().is_none()
            && let Some(settings) = self.log.peers.config.archive_settings()
        {
            let _tried_again_soon = self.note(ArchiveChange::Configure { settings, at: self.log.clock.now() }).await;
        }
    }

    /// Opens the archive, and returns its last record. It fails if that is of another history than this cluster's.
    pub(crate) async fn open_archive(&self, state: &ArchiveState) -> Result<(Archive, Option<Record>)> {
        let archive = Archive::of(self.log.peers.config.cluster_id, &state.settings.location).await?;
        let last = archive.last_record(state.last.map(|last| last.record)).await?;
        // A deposed leader must not take its successor for another cluster.
        self.require_current_log().await?;
        // An idle cluster's later records differ in nothing else from those that a copy of it knows.
        let announced = self.archive_state()?.announced;
        let is_expected =
            |last: &Record| announced.map_or(last.version < FormatVersion::V5, |latest| last.number <= latest);
        let is_own = |last: &Record| self.has_written(last) && is_expected(last);
        if last.as_ref().is_none_or(is_own) { Ok((archive, last)) } else { Err(archive.taken()) }
    }

    /// The cluster's id cannot tell this, since a cluster that is founded anew from the same file has the same id.
    pub(crate) fn has_written(&self, record: &Record) -> bool {
        self.applied().state.knows(Watermark { applied: record.through, txn: record.writer })
    }

    async fn run_round(&self, wants_base: bool, may_be_retry: bool) -> Result<Archived> {
        let _only_one = self.between_rounds().await;
        let before = self.archive_state()?;
        let location = &before.settings.location;
        if before.last.is_none() {
            Archive::open(location)?.claim(self.log.peers.config.cluster_id).await?;
        }
        let (archive, last) = self.open_archive(&before).await?;
        if before.hold.is_none() {
            self.note(ArchiveChange::Hold).await?;
        }

        let began = self.while_leading(async { Ok(self.log.settled_time().await) }).await?;
        let open = self.open.note(self.term());
        self.require_current_log().await?;
        let state = &self.applied().state;
        if state.is_rolling_back() {
            // Otherwise the archive's latest moment would be that of an empty cluster.
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the cluster is being rolled back"));
        }
        let hold = state.archive().and_then(|archive| archive.hold.as_ref());
        let hold = hold.ok_or_else(|| SqlError::interrupted("the archive fell too far behind"))?;
        let last = last.as_ref();
        let number = match last {
            Some(last) => last.number + 1,
            // A log that was lost begins again at the floor, since no reader looks below that.
            None => archive.floor().await?,
        };
        let continued = last.filter(|last| last.through >= hold.after);
        let times = hold.commits.iter().map(|commit| commit.at).chain(last.map(|last| last.until));
        let until = times.fold(began, Ord::max);
        let new_setbacks = self.archiver.new_setbacks.lock().clone();
        let setbacks = last.map(|last| {
            let new = hold.commits.iter().filter(|commit| commit.number > last.through).map(|commit| commit.at);
            let mut setbacks = last.setbacks_after(&new_setbacks, new.chain([until, self.log.clock.now()]));
            state.archive().iter().flat_map(|archive| &archive.setbacks).for_each(|logged| setbacks.include(logged));
            setbacks
        });

        let damage = archive.damage_notes().await?;
        let mut increment = None;
        if let Some(&Record { through: after, .. }) = continued {
            let commits = hold.commits.iter().filter(|commit| commit.number > after).cloned().collect();
            let manifests = self.archive_segments(location, number, state, Some(after), &damage).await?;
            increment = Some(Increment { after, commits, manifests });
        }
        let earlier_base = continued.filter(|last| !wants_base && last.version == state.version());
        // A base needs every segment. One that is merely due waits for them, so that increments can go on.
        let may_wait = state.layout().segment_ids().any(|segment| !self.is_up(segment));
        let earlier_base =
            earlier_base.map(|last| last.last_base).filter(|base| number - base < RECORDS_PER_BASE || may_wait);
        let mut base = None;
        if earlier_base.is_none() {
            let manifests = self.archive_segments(location, number, state, None, &damage).await?;
            let catalog_checksum = archive.put_catalog(number, state.catalog().clone()).await?;
            base = Some(Base { catalog_checksum, manifests, open });
        }

        // A round meets new damage only after one has failed.
        let may_have_changed = !damage.is_empty() || state.archive().is_some_and(|archive| archive.error.is_some());
        *self.archiver.damage.lock() = if may_have_changed { archive.damage_notes().await? } else { damage };

        let last_update = last.and_then(|last| Some((last.through, last.history.as_ref()?.serial)));
        let history = state.history_update(last_update.filter(|_| base.is_none()));
        let record = Record {
            number,
            writer: self.txn_id(self.term(), 0),
            version: state.version(),
            through: state.commit(),
            until,
            last_base: earlier_base.unwrap_or(number),
            gaps: last.map_or(0, |last| last.gaps + u64::from(continued.is_none())),
            increment,
            base,
            fenced_by: state.fenced_by(),
            keep_history: state.timeline().and_then(Timeline::chosen_keep),
            history,
            setbacks,
            has_staged: state.restore().is_some_and(|restore| restore.table.is_some()),
        };
        let archived = record.summary();
        self.note(ArchiveChange::Announce(number)).await?;
        if !archive.append(record.clone()).await? {
            return Err(SqlError::interrupted("another leader has written to the archive"));
        }
        self.archiver.new_setbacks.lock().drain(..new_setbacks.len());
        self.note(ArchiveChange::Advance { location: location.clone(), to: archived }).await?;
        if may_be_retry {
            let _pruned_in_the_end = archive.delete_failed_attempts(&record).await;
        }
        Ok(archived)
    }

    /// Has the primaries write an increment, or without `after` a base.
    async fn archive_segments(
        &self,
        location: &str,
        record: u64,
        state: &ClusterState,
        after: Option<CommitNumber>,
        damage: &[DamageNote],
    ) -> Result<Vec<ManifestRef>> {
        let may_have_repaired = |segment| damage.iter().any(|note| note.segment == segment) && self.is_up(segment);
        let is_changed = |segment: &SegmentId| {
            state.last_lasting_commit(*segment) > after.unwrap_or_default() || may_have_repaired(*segment)
        };
        let changed: Vec<_> = state.layout().segment_ids().filter(is_changed).collect();
        // A first failure only has the file fetched from the other copy.
        let has_failed = state.archive().is_some_and(|archive| archive.error.is_some());
        let damaged = &if has_failed { self.heartbeats.damaged(state) } else { Default::default() };
        // The hold keeps dropped storages on the segments, and a base that named them would keep them in the archive.
        let storages = &after.is_none().then(|| state.restorable_storages());
        let write = |segment: SegmentId, after: Option<CommitNumber>| async move {
            let is_on_both = |copies: &[(SegmentId, _)]| copies.iter().filter(|copy| copy.0 == segment).count() >= 2;
            let call = |route: &Route| ArchiveFiles {
                location: location.to_owned(),
                record,
                after,
                stamp: route.stamp(state, segment, None),
                beyond_repair: damaged.iter().filter(|(_, copies)| is_on_both(copies)).map(|it| *it.0).collect(),
                storages: storages.clone(),
                leader_checks_horizon: true,
            };
            self.call_either_copy(segment, call).await
        };
        let Err(outage) = try_join_all(changed.iter().map(|segment| self.route(*segment))).await else {
            self.archiver.sent_ahead.lock().clear();
            let manifests = try_join_all(changed.iter().map(|segment| write(*segment, after))).await?;
            // The copies reclaim nothing beyond this horizon, which passes the range only if the hold has been given up.
            if !changed.is_empty() && self.applied().state.horizon() > after.unwrap_or(state.commit()) {
                return Err(SqlError::interrupted("the commits that were being archived have been reclaimed"));
            }
            return Ok(manifests.concat());
        };
        // No record can be written, since later commits may have read the missing one. But the files of the other segments
        // can have their third copy, and leave little to catch up with. The next record's round deletes these manifests.
        let held_after = state.archive().and_then(|archive| Some(archive.hold.as_ref()?.after));
        let send_ahead = |segment: SegmentId| async move {
            let sent = self.archiver.sent_ahead.lock().get(&segment).copied().max(after).max(held_after);
            if sent < Some(state.last_lasting_commit(segment)) && write(segment, sent).await.is_ok() {
                self.archiver.sent_ahead.lock().insert(segment, state.commit());
            }
        };
        join_all(changed.into_iter().filter(|segment| self.is_up(*segment)).map(send_ahead)).await;
        Err(outage)
    }

    /// Has the files of long transactions sent as they are written. Otherwise the archive would fall far behind when a
    /// large load commits.
    async fn send_long_transactions(&self) -> Infallible {
        loop {
            let earlier = self.open.note(self.term());
            sleep(ROUND_INTERVAL / 2).await;
            let open = self.open.note(self.term());
            let transactions = &Vec::from_iter(earlier.ids().filter(|txn| !open.has_ended(*txn)));
            let Ok(ArchiveState { ref settings, error: None, last: Some(_), .. }) = self.archive_state() else {
                continue;
            };
            let send = |segment| async move {
                let call = ArchiveEarly { location: settings.location.clone(), transactions: transactions.clone() };
                self.call_primary(segment, self.route(segment).await?, call).await
            };
            if !transactions.is_empty() {
                // What is not sent now is sent after the commit.
                join_all(self.layout().segment_ids().map(send)).await;
            }
        }
    }

    /// Gives up the hold if it costs some segment too much.
    async fn limit_hold(&self) -> Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            let state = &self.applied().state;
            let Some(ArchiveState { settings, hold: Some(hold), .. }) = state.archive() else { continue };
            let age = hold
                .commits
                .front()
                .and_then(|oldest| model::clock::now().duration_since(oldest.at).ok())
                .unwrap_or_default();
            if age < HOLD_GRACE / 2 {
                continue;
            }
            let measure = |segment| async move {
                let call = MeasureHeldBack { after: hold.after, dropped: state.dropped_after(hold.after) };
                self.call_primary(segment, self.route(segment).await?, call).await
            };
            let answers = join_all(state.layout().segment_ids().map(|it| timeout(MEASURE_TIMEOUT, measure(it)))).await;
            let is_too_much = (answers.into_iter().flatten().flatten())
                .any(|held| held.is_in_the_way || (age >= HOLD_GRACE && held.disk_bytes > settings.hold_back.0));
            let has_advanced = self.applied().state.held_horizon(CommitNumber(u64::MAX)) != hold.after;
            if is_too_much && !has_advanced {
                tracing::warn!("the archive holds back too much, and will have a gap after commit {}", hold.after);
                let _tried_again_soon = self.note(ArchiveChange::Release).await;
            }
        }
    }

    /// Stops writes once a follower has been promoted, and archives the last commits at once, since it waits for those.
    /// Each further attempt at a promotion renews the fence, and is answered with a further record.
    async fn watch_for_fence(&self) -> Infallible {
        let mut answered = None;
        loop {
            let look = async {
                let found = Archive::open(&self.archive_state()?.settings.location)?.fence().await?;
                if let Some(fence) =
                    found.filter(|fence| answered.as_ref() != Some(fence) || self.applied().state.fenced_by().is_none())
                {
                    tracing::warn!(
                        "the archive has a fence: another cluster has been promoted, and this one is read-only"
                    );
                    self.note(ArchiveChange::Fence(fence.cluster)).await?;
                    answered = Some(fence);
                    self.await_round(Backup { is_full: false }).await?;
                }
                Ok::<_, SqlError>(())
            };
            let _reported_by_the_rounds = look.await;
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn prune_regularly(&self) -> Infallible {
        loop {
            sleep(PRUNE_INTERVAL).await;
            if self.archive_state().is_ok()
                && let Err(error) = self.prune_archive(PruneArchive { keep_from: None }).await
            {
                tracing::warn!(%error, "could not prune the archive");
            }
        }
    }

    pub(crate) fn archive_state(&self) -> Result<ArchiveState> {
        self.applied().state.archive().cloned().ok_or_else(no_archive)
    }

    async fn note(&self, change: ArchiveChange) -> Result<()> {
        self.append(Command::Archive(change)).await
    }

    async fn note_failure(&self, problem: &str) {
        if self.archive_state().is_ok_and(|archive| archive.error.as_deref() != Some(problem)) {
            tracing::warn!("could not write to the archive: {problem}");
            let _noted_at_the_next_failure = self.note(ArchiveChange::Fail(problem.to_owned())).await;
        }
    }
}
