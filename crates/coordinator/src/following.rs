//! Keeps a follower up with the archive that it was restored from.
//!
//! Each *catch-up* is one transaction, with all the rows and definitions that some commits changed. So every snapshot of
//! the follower is one that the archive's cluster had.
//!
//! Invariant: the follower's position moves with that transaction's commit record, so any leader goes on from there.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use archive::{Archive, CatchUp, FollowFiles, ManifestRef};
use futures::future::try_join_all;
use model::catalog::{Catalog, CatalogChange, Distribution, Table, Translation};
use model::{CommitNumber, OwnWrites, Result, SegmentId, SqlError, SqlState, StorageId, codec};
use parking_lot::Mutex;
use protocol::{
    ClusterState, Command, HistoryLoss, Restore, RestoreChange, RestoreSource, RestoreStep, TimelineChange,
};
use roaring::RoaringBitmap;
use tokio::time::{Instant, sleep};

use crate::raft::MAX_DDL_BYTES;
use crate::restoring::{THE_STATEMENT, refusal};
use crate::{Changes, Leader, RestoreReport};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A catch-up that failed for a lasting reason may have fetched much in vain.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A follower is behind once it has tried for this long to reach the archive's end. A promotion waits thrice as long.
const BEHIND_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Follower {
    /// The archive's own catalog at the last snapshot that was reached. It is locked during each catch-up.
    known: tokio::sync::Mutex<Option<(RestoreSource, Catalog)>>,
    /// When the first catch-up began, of those since the follower was last at the archive's end.
    busy_since: Mutex<Option<Instant>>,
    error: Mutex<Option<String>>,
    changed_rows: Mutex<(CommitNumber, BTreeMap<StorageId, u64>)>,
}

/// What `ledgerline status` shows of a follower.
#[derive(Clone, Debug)]
pub struct FollowerStatus {
    pub source: RestoreSource,
    /// Why the last catch-up failed, if it did.
    pub error: Option<String>,
    /// The cluster's time. A leader of an earlier build does not give it.
    pub now: Option<std::time::SystemTime>,
}

impl Leader {
    pub(crate) async fn keep_following(self: &Arc<Self>) -> Infallible {
        loop {
            let pause = match self.catch_up().await {
                Ok(true) => continue,
                Err(error) if error.retry == model::Retry::Never => RETRY_INTERVAL,
                _ => POLL_INTERVAL,
            };
            sleep(pause).await;
        }
    }

    pub(crate) fn follower_status(&self, state: &ClusterState) -> Option<FollowerStatus> {
        Some(FollowerStatus {
            source: state.follower()?.source.clone(),
            error: self.follower.error.lock().clone(),
            now: Some(self.log.clock.now()),
        })
    }

    /// The latest catch-up, and how many rows came or went in each storage since the last call, for the planner.
    pub fn take_followed_rows(&self) -> Option<(CommitNumber, Vec<(StorageId, u64)>)> {
        let (commit, rows) = std::mem::take(&mut *self.follower.changed_rows.lock());
        (!rows.is_empty()).then(|| (commit, rows.into_iter().collect()))
    }

    /// Returns when the follower has all that the archive had at the call.
    pub(crate) async fn report_following(self: &Arc<Self>) -> Result<RestoreReport> {
        let source = || {
            let source = self.applied().state.follower().map(|follower| follower.source.clone());
            source.ok_or_else(|| refusal("the cluster has been promoted"))
        };
        let start = source()?;
        let end = Archive::of(start.cluster, &start.location).await?.last_record(Some(start.record)).await?;
        let end = end.map_or(start.moment, |record| record.until);
        while self.catch_up().await? && source()?.moment < end {}
        Ok(RestoreReport::of(&source()?, true))
    }

    /// Returns whether there was anything to take.
    pub(crate) async fn catch_up(self: &Arc<Self>) -> Result<bool> {
        let mut known = self.follower.known.lock().await;
        let applied = self.applied();
        let Some(follower) = applied.state.follower() else { return Ok(false) };
        let from = &follower.source;
        let is_behind = self.follower.busy_since.lock().get_or_insert_with(Instant::now).elapsed() > BEHIND_AFTER;
        let attempt = async {
            let archive = Archive::of(from.cluster, &from.location).await?;
            let catalog = known.as_ref().filter(|(at, _)| at == from).map(|(_, catalog)| catalog.clone());
            let take = async |way: Result<Option<CatchUp>>| match way? {
                Some(way) => self.take_way(&archive, follower, applied.state.catalog(), way).await.map(Some),
                None => Ok(None),
            };
            match take(archive.catch_up(from, catalog, is_behind).await).await {
                // What lies in between has been pruned or damaged.
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    tracing::info!(%error, "catching up from the archive's latest base");
                    take(archive.catch_up_from_base(from).await).await
                }
                outcome => outcome,
            }
        };
        let outcome = attempt.await;
        let problem = outcome.as_ref().err().map(|error| error.message.clone());
        if std::mem::replace(&mut *self.follower.error.lock(), problem.clone()) != problem {
            problem.inspect(|problem| tracing::warn!("could not follow the archive: {problem}"));
        }
        let Some(reached) = outcome? else {
            *self.follower.busy_since.lock() = None;
            return Ok(false);
        };
        *known = Some(reached);
        Ok(true)
    }

    /// Returns the snapshot that it reached, with the archive's catalog there.
    async fn take_way(
        self: &Arc<Self>,
        archive: &Archive,
        follower: &Restore,
        present: &Catalog,
        mut way: CatchUp,
    ) -> Result<(RestoreSource, Catalog)> {
        let translation = follower.translation().ok_or_else(|| SqlError::internal("the restore does not follow"))?;
        let storages = storages_where(&way.catalog, |table| !table.name.is_temporary());
        if way.may_lack_files {
            let followed = storages_where(present, |_| true);
            // A restored table may have files that the follower passed over.
            if storages.iter().any(|storage| followed.binary_search(&translation.storage(*storage)).is_err()) {
                way = archive.with_all_files(way).await?;
            }
        }
        let ddl = way.ddl.take();
        let skips_commits = ddl.is_none();
        let catalogs = (present.clone(), way.catalog.clone());
        let redefinition = tokio::task::spawn_blocking(move || redefine(translation, &catalogs.0, ddl, &catalogs.1));
        let (changes, replacement) = redefinition.await.map_err(interconnect::task_failed)??;
        let misses_drops = skips_commits || replacement.is_some();
        let loss = self.follow_history(&way, follower.source.commit, translation, misses_drops).await?;
        if !changes.is_empty() {
            self.await_first_page().await;
        }
        let CatchUp { to, catalog, manifests, is_whole, .. } = way;
        let replicated = storages_where(&catalog, |table| table.distribution == Distribution::Replicated);

        if (to.base, to.record) != (follower.source.base, follower.source.record) {
            self.take_lease(archive, &to).await;
        }
        let transaction = self.begin();
        transaction.wait_out_drain().await;
        let txn = transaction.id();
        let snapshot = self.snapshot().await?;
        let take_files = async |segment: SegmentId| {
            let is_its_share = |manifest: &ManifestRef| translation.segment(manifest.segment) == segment;
            let manifests: Vec<_> = manifests.iter().copied().filter(is_its_share).collect();
            if manifests.is_empty() && !is_whole {
                return Ok(Vec::new());
            }
            let route = self.route_for(txn, segment).await?;
            let own = OwnWrites { txn, current: THE_STATEMENT, earlier: RoaringBitmap::new(), is_mirrored: false };
            let call = FollowFiles {
                source: to.clone(),
                manifests,
                is_whole,
                storages: storages.clone(),
                replicated: replicated.clone(),
                salt: translation.salt,
                segments: translation.segments,
                stamp: snapshot.stamp(segment, &route, Some(own)),
            };
            self.call_primary(segment, route, call).await
        };
        let segments = (0..translation.segments).map(SegmentId);
        let shares = try_join_all(segments.clone().map(&take_files)).await?;
        let writers = segments.zip(&shares).filter(|(_, share)| !share.is_empty());
        let writes = writers.map(|(segment, _)| (segment, RoaringBitmap::from([THE_STATEMENT.0]))).collect();
        let changes = Changes { writes, catalog: changes, ..Changes::default() };
        if replacement.is_some()
            && let Err(error) = self.save_tail().await
        {
            tracing::warn!("the follower's latest history will be lost, since it could not be saved: {error}");
        }
        let step = RestoreStep::Reach(to.clone(), loss);
        let commit = self.commit_step(transaction, follower, step, changes, replacement).await?;

        let is_live = |storage| storages.binary_search(&translation.storage(storage)).is_ok();
        self.follower.count_rows(commit, shares.concat(), is_live);
        if to.base != follower.source.base {
            self.end_lease(&follower.source).await;
        }
        Ok((to, catalog))
    }

    /// Readies the follower's history for a way that begins at `from`. Returns what its commit must give up.
    async fn follow_history(
        &self,
        way: &CatchUp,
        from: CommitNumber,
        translation: Translation,
        misses_drops: bool,
    ) -> Result<Option<HistoryLoss>> {
        let state = &self.applied().state;
        let Some(timeline) = state.timeline() else {
            return Ok(None);
        };
        if let Some(keep) = way.keep_history.filter(|keep| *keep != timeline.keep) {
            self.append(Command::Timeline(TimelineChange::Keep(keep))).await?;
        }
        let mut barred = timeline.superseded_by(Some(&way.merged_drops));
        barred.extend(way.merged_drops.iter().map(|drop| drop.id));
        if misses_drops {
            barred.extend(timeline.superseded_by(way.drops.as_deref()));
        }
        // What spared the snapshot which the follower shows is done before the commit, and spares it here too.
        let mut before_commit = HistoryLoss { is_total: way.erased_before == Some(from), ..HistoryLoss::default() };
        let mut with_commit = HistoryLoss { is_total: way.erased_before > Some(from), barred, purged: Vec::new() };
        for &(storage, purge) in &way.purges {
            let loss = if purge.floor <= from { &mut before_commit } else { &mut with_commit };
            loss.purged.push(translation.storage(storage));
        }
        match self.implied_purges(way, translation, misses_drops).await {
            // A damaged page must neither stop the follower nor spare what was purged.
            Err(error) if error.state == SqlState::DATA_CORRUPTED => with_commit.is_total = true,
            earlier => with_commit.purged.extend(earlier?),
        }
        if let Some(loss) = before_commit.if_any() {
            self.append(Command::Restore(RestoreChange::Forget(loss))).await?;
        }
        Ok(with_commit.if_any())
    }
}

impl Follower {
    /// Whether the last catch-up failed, or the present one is slow.
    pub(crate) fn is_held_up(&self) -> bool {
        self.error.lock().is_some() || self.busy_since.lock().is_some_and(|since| since.elapsed() > BEHIND_AFTER)
    }

    fn count_rows(&self, commit: CommitNumber, changed: Vec<(StorageId, u64)>, is_live: impl Fn(StorageId) -> bool) {
        let (latest, counts) = &mut *self.changed_rows.lock();
        *latest = commit;
        counts.retain(|storage, _| is_live(*storage));
        changed.into_iter().for_each(|(storage, rows)| *counts.entry(storage).or_default() += rows);
    }
}

/// The changes that give a follower the archive's catalog, or else the catalog that is to replace its own.
fn redefine(
    translation: Translation,
    present: &Catalog,
    ddl: Option<Vec<CatalogChange>>,
    archived: &Catalog,
) -> Result<(Vec<CatalogChange>, Option<Catalog>)> {
    if ddl.as_ref().is_some_and(Vec::is_empty) {
        return Ok((Vec::new(), None));
    }
    let goal = translation.catalog(archived)?;
    match translation.changes(present, ddl.unwrap_or_default(), &goal) {
        Some(changes) if codec::encoded_size(&changes) <= MAX_DDL_BYTES => Ok((changes, None)),
        _ => {
            tracing::info!("the follower replaces its whole catalog");
            Ok((Vec::new(), Some(goal)))
        }
    }
}

/// In ascending order.
fn storages_where(catalog: &Catalog, is_chosen: impl Fn(&Table) -> bool) -> Vec<StorageId> {
    let mut storages: Vec<_> = catalog.tables().filter(|it| is_chosen(it)).flat_map(|it| it.storages()).collect();
    storages.sort_unstable();
    storages
}
