//! Restores a cluster or a table from an archive, one step for each call. [`protocol::Restore`] says why that is safe.
//!
//! The files come in *passes*. In the first, each segment takes those of the archive's segment of the same number. If the
//! archive has more segments than the cluster, each of the others gets a pass, in which its rows go to their new homes.
//! A follower keeps files whole, so in each further pass each of its segments takes those of one more.

use std::collections::BTreeSet;
use std::sync::Arc;

use archive::{Archive, FilesRestored, ManifestRef, RestoreFiles, RestoredTable, printed};
use futures::future::try_join_all;
use model::catalog::{
    Catalog, CatalogChange, Distribution, Partitioning, Premise, QualifiedName, Relation, Table, Translation, UserType,
    changed_meanwhile,
};
use model::{
    CommitNumber, LockMode, OwnWrites, Result, Retry, SegmentId, SqlError, SqlState, StatementNumber, StorageId, codec,
};
use protocol::{
    Command, Restore, RestoreChange, RestoreProgress, RestorePurpose, RestoreSource, RestoreStep, TableChoice,
    TimelineChange,
};
use roaring::RoaringBitmap;

use crate::archive_calls::{AdvanceRestore, CancelRestore, PlanRollback, RestoreMode, RestoreReport};
use crate::leader::ID_COUNTER_BITS;
use crate::rollback::TrialRead;
use crate::{Changes, Leader, Transaction};

const CATALOG_PART_BYTES: usize = 512 << 10;
const VERIFY: &str = "`ledgerline archive verify` lists all the damage.";
const ACCEPT_DAMAGE: &str = "With --accept-damage, a data file is taken as it is, and only its own table suffers.";
pub(crate) const THE_STATEMENT: StatementNumber = StatementNumber(0);

/// What follows from a restore's source. Every leader works out the same.
pub(crate) struct RestorePlan {
    first_id: u64,
    catalog: Catalog,
    /// Each with the number of segments on which it lies in the archive.
    tables: Vec<(u16, Arc<RestoredTable>)>,
    manifests: Vec<ManifestRef>,
    segments: u16,
    keeps_files_whole: bool,
    /// For a rollback whose surviving segments have all their files.
    pub(crate) trial: Option<TrialRead>,
}

struct RestoredDefinition {
    changes: Vec<CatalogChange>,
    /// What those take for granted.
    premises: Vec<Premise>,
    /// Those that the rows are known to fit. ALTER DOMAIN checks only the tables that it can see.
    domains: Vec<UserType>,
}

impl RestorePlan {
    async fn read(archive: &Archive, restore: &Restore) -> Result<RestorePlan> {
        let Restore { first_id, segments, .. } = *restore;
        let snapshot = archive.snapshot(&restore.source).await?;
        let choice = restore.table.clone();
        let translation = restore.translation();
        let keeps_files_whole = translation.is_some();
        let plan = move || {
            let archived = snapshot.catalog;
            let catalog = match translation {
                Some(translation) => translation.catalog(&archived)?,
                None => archived.restored(first_id, segments),
            };
            let pair = |(old, new): (&Arc<Table>, &Arc<Table>)| {
                let mut table = Table { partitioning: Partitioning::single(StorageId::default()), ..Table::clone(new) };
                if keeps_files_whole && table.is_moving() {
                    table.distribution = Distribution::Random;
                }
                let storages = old.storages().zip(new.storages()).collect();
                // The commits that a follower takes next may make partial copies whole.
                let width = if keeps_files_whole { old.held_segments() } else { old.segments };
                (width, Arc::new(RestoredTable { table, storages }))
            };
            let find =
                |choice: TableChoice| Some(archived.within_named(&choice.database).ok()?.find(&choice.name)?.id());
            let chosen = choice.map(find);
            let logs = chosen.flatten().map(|id| archived.file_logs(id)).unwrap_or_default();
            let is_chosen = |table: &Table| {
                chosen.is_none_or(|id| id == Some(table.id)) || logs.iter().any(|log| log.id == table.id)
            };
            let tables = archived.tables().zip(catalog.tables()).filter(|(old, _)| is_chosen(old)).map(pair).collect();
            Ok(RestorePlan {
                first_id,
                catalog,
                tables,
                manifests: snapshot.manifests,
                segments,
                keeps_files_whole,
                trial: None,
            })
        };
        tokio::task::spawn_blocking(plan).await.map_err(interconnect::task_failed)?
    }

    fn passes(&self) -> u16 {
        let widest = self.tables.iter().map(|(width, _)| *width).fold(self.segments, Ord::max);
        if self.keeps_files_whole { widest.div_ceil(self.segments) } else { 1 + widest - self.segments }
    }

    pub(crate) fn manifests_of(&self, segment: SegmentId) -> Vec<ManifestRef> {
        self.manifests.iter().copied().filter(|manifest| manifest.segment == segment).collect()
    }

    /// The names of the tables that have any of these staged storages.
    fn tables_with(&self, storages: &BTreeSet<StorageId>) -> Vec<String> {
        let tables = self.tables.iter().filter(|(_, it)| it.storages.iter().any(|(_, new)| storages.contains(new)));
        tables.map(|(_, it)| format!("{}.{}", it.table.name.schema, it.table.name.name)).collect()
    }

    /// The segment of the archive that a segment reads in a pass, and the tables that it takes from there.
    pub(crate) fn share_of(&self, segment: SegmentId, pass: u16) -> (SegmentId, Vec<Arc<RestoredTable>>) {
        let from = if pass == 0 || self.keeps_files_whole {
            SegmentId(segment.0 + pass * self.segments)
        } else {
            SegmentId(self.segments + pass - 1)
        };
        let has_rows_for_it = |table: &Table| match table.distribution {
            Distribution::Hashed(_) => true,
            Distribution::Random => from.0 % self.segments == segment.0,
            Distribution::Replicated => from == segment,
        };
        let tables = self.tables.iter().filter(|(width, it)| from.0 < *width && has_rows_for_it(&it.table));
        (from, tables.map(|(_, table)| table.clone()).collect())
    }
}

impl RestoreReport {
    pub(crate) fn of(source: &RestoreSource, is_finished: bool) -> RestoreReport {
        RestoreReport {
            source: source.clone(),
            is_finished,
            pass: 0,
            passes: 0,
            bytes_done: 0,
            bytes: 0,
            foreign_keys_left_out: Vec::new(),
            damaged_tables: Vec::new(),
        }
    }
}

pub(crate) fn refusal(problem: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
}

fn check_may_cancel(restore: &Restore) -> Result<()> {
    match &restore.purpose {
        Some(RestorePurpose::Follow { .. }) if restore.progress.shown > 0 => {
            Err(refusal(format!("the cluster follows \"{}\"", restore.source.location))
                .hint("`ledgerline promote` ends that."))
        }
        Some(RestorePurpose::Rollback { lost }) if lost.is_empty() => {
            Err(refusal("the cluster is being rolled back").hint("Run `ledgerline rollback` again to finish that."))
        }
        _ => Ok(()),
    }
}

impl Leader {
    pub(crate) async fn advance_restore(self: &Arc<Self>, call: AdvanceRestore) -> Result<RestoreReport> {
        let mut plan = self.restore_plan.lock().await;
        self.require_current_log().await?;
        let state = &self.applied().state;
        let archive = Archive::open(&call.location)?;
        if let Some(finished) = state.finished_restore().filter(|finished| finished.run == call.run) {
            *plan = None;
            if !self.have_witnessed_all(state).await {
                return Err(SqlError::interrupted("too few hosts have recorded the end of the restore"));
            }
            self.end_lease(&finished.source).await;
            return Ok(RestoreReport::of(&finished.source, true));
        }
        let Some(restore) = state.restore() else { return self.begin_restore(&archive, &call).await };
        let source = &restore.source;
        let is_same_moment = [source.at, Some(source.moment)].contains(&call.at);
        let mode = match restore.purpose {
            None => RestoreMode::Plain,
            Some(RestorePurpose::Follow { .. }) => RestoreMode::Follow,
            Some(RestorePurpose::Rollback { .. }) => RestoreMode::Rollback,
        };
        if source.location != call.location || !is_same_moment || restore.table != call.table || mode != call.mode {
            check_may_cancel(restore)?;
            let of = restore.table.as_ref().map_or("everything", |choice| &choice.name.name);
            let moment = printed(source.moment);
            return Err(refusal(format!("a restore of {of} from \"{}\" to {moment} is unfinished", source.location))
                .hint("Run that again to finish it, or give it up with `ledgerline restore --cancel`."));
        }
        if state.follower().is_some() {
            *plan = None;
            return self.report_following().await;
        }
        Archive::of(source.cluster, &source.location).await?;
        match self.take_step(&archive, restore, &mut plan, &call).await {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                // A folder that has been unmounted is not damaged, and the restore can go on when it is back.
                Archive::of(source.cluster, &source.location).await?;
                *plan = None;
                if check_may_cancel(restore).is_err() {
                    return Err(error.hint(format!("Put the object back, and run this again. {ACCEPT_DAMAGE}")));
                }
                self.abandon_restore(source).await?;
                Err(error.hint(match mode {
                    RestoreMode::Rollback => format!("Nothing was rolled back. {VERIFY} {ACCEPT_DAMAGE}"),
                    _ => format!("Nothing was restored. {VERIFY}"),
                }))
            }
            outcome => outcome,
        }
    }

    pub(crate) async fn cancel_restore(&self, _: CancelRestore) -> Result<bool> {
        let mut plan = self.restore_plan.lock().await;
        self.require_current_log().await?;
        *plan = None;
        let state = &self.applied().state;
        let Some(restore) = state.restore() else { return Ok(false) };
        check_may_cancel(restore)?;
        self.abandon_restore(&restore.source).await.map(|()| true)
    }

    async fn abandon_restore(&self, source: &RestoreSource) -> Result<()> {
        self.decree(Command::Restore(RestoreChange::Cancel)).await?;
        self.end_lease(source).await;
        Ok(())
    }

    async fn begin_restore(self: &Arc<Self>, archive: &Archive, call: &AdvanceRestore) -> Result<RestoreReport> {
        if self.applied().state.fenced_by().is_some() {
            return Err(refusal("another cluster has been promoted in this one's place, so it is read-only"));
        }
        if call.mode != RestoreMode::Plain && (call.table.is_some() || call.at.is_some()) {
            return Err(refusal("only a plain restore can be of one table, or to an earlier moment"));
        }
        let salt = rand::random_range(0..1 << ID_COUNTER_BITS);
        let purpose = match call.mode {
            RestoreMode::Plain => None,
            RestoreMode::Follow if archive.owner().await? == self.log.peers.config.cluster_id => {
                return Err(refusal("a cluster cannot follow its own archive"));
            }
            RestoreMode::Follow => Some(RestorePurpose::Follow { salt }),
            RestoreMode::Rollback => {
                Some(RestorePurpose::Rollback { lost: self.plan_rollback(PlanRollback).await?.lost })
            }
        };
        if call.table.is_none() && call.mode != RestoreMode::Rollback && !self.applied().state.catalog().is_empty() {
            return Err(refusal("the cluster is not empty, and a restore overwrites nothing")
                .hint("Restore into a new cluster, in which no table, schema, function or role has been made."));
        }
        // A rollback goes to the archive's end, so no round may add to that after it has been located.
        let _no_round = if call.mode == RestoreMode::Rollback { Some(self.between_rounds().await) } else { None };
        let source = archive.locate(call.at).await?;
        self.take_lease(archive, &source).await;
        let begin = async {
            if archive.floor().await? > source.base {
                return Err(SqlError::interrupted("the archive was pruned as the restore began"));
            }
            let catalog = archive.snapshot(&source).await?.catalog;
            if let Some(choice) = &call.table {
                // This finds now whatever would keep the table from being created at the end.
                self.table_definition(archive, &source, &catalog, choice).await?;
            }
            let mut id_count = catalog.restored_id_count().max(1);
            let mut kept = Vec::new();
            if call.mode == RestoreMode::Follow {
                let translation = Translation { salt, segments: self.segments() };
                kept.extend(catalog.tables().flat_map(|table| table.storages()).map(|it| translation.storage(it)));
                id_count = 1;
            }
            let first_id = self.fresh_ids(id_count);
            tracing::info!("beginning a restore from {source:?}");
            let table = call.table.clone();
            let begin = RestoreChange::Begin { source: source.clone(), table, first_id, id_count, purpose, kept };
            self.append(Command::Restore(begin)).await
        };
        let begun = begin.await;
        if begun.is_err() {
            self.end_lease(&source).await;
        }
        begun.map(|()| RestoreReport::of(&source, false))
    }

    /// An archive that may only be read can be restored too. If it is pruned meanwhile, the restore fails.
    pub(crate) async fn take_lease(&self, archive: &Archive, source: &RestoreSource) {
        if let Err(error) = archive.take_lease(source.base, self.log.peers.config.cluster_id).await {
            tracing::warn!(%error, "restoring without a lease");
        }
    }

    pub(crate) async fn end_lease(&self, source: &RestoreSource) {
        let Ok(archive) = Archive::open(&source.location) else { return };
        let _expires_by_itself = archive.end_lease(source.base, self.log.peers.config.cluster_id).await;
    }

    async fn take_step(
        self: &Arc<Self>,
        archive: &Archive,
        restore: &Restore,
        plan: &mut Option<RestorePlan>,
        call: &AdvanceRestore,
    ) -> Result<RestoreReport> {
        let run = call.run;
        self.take_lease(archive, &restore.source).await;
        let plan = match plan.take().filter(|plan| plan.first_id == restore.first_id) {
            Some(known) => plan.insert(known),
            None => plan.insert(RestorePlan::read(archive, restore).await?),
        };
        if let Some(RestorePurpose::Rollback { lost }) = &restore.purpose
            && !lost.is_empty()
        {
            return self.prepare_rollback(archive, restore, plan, lost, call).await;
        }
        if call.mode == RestoreMode::Rollback && self.restart_rollback_if_lost(restore).await? {
            return Ok(RestoreReport::of(&restore.source, false));
        }
        if restore.progress.pass < plan.passes() {
            return self.restore_files(restore, plan, &[], call.accepts_damage).await.map(|(report, _)| report);
        }
        let mut report = RestoreReport::of(&restore.source, false);
        match &restore.table {
            Some(choice) => {
                let archived = plan.catalog.within_named(&choice.database)?;
                let foreign_keys = &archived.restorable_table(&choice.name)?.foreign_keys;
                report.foreign_keys_left_out = foreign_keys.iter().map(|key| key.name.clone()).collect();
                let definition = self.table_definition(archive, &restore.source, &plan.catalog, choice).await?;
                self.create_table(restore, definition, run).await?;
            }
            None => {
                let step = match restore.translation() {
                    Some(_) => RestoreStep::Reach(restore.source.clone(), None),
                    None => RestoreStep::Finish { run },
                };
                if call.mode != RestoreMode::Rollback
                    && let Some(keep) = archive.record(restore.source.record).await?.keep_history
                {
                    self.append(Command::Timeline(TimelineChange::Keep(keep))).await?;
                }
                // Every transaction that begins after the last step's gets ids that no restored object has.
                self.reserve_ids_of(&plan.catalog);
                self.commit_step(self.begin(), restore, step, Changes::default(), Some(plan.catalog.clone())).await?;
                if restore.translation().is_none() {
                    self.await_first_page().await;
                }
            }
        }
        Ok(report)
    }

    /// Has each segment that is not `lost` take its next files. Also returns whether they now have all of this pass.
    pub(crate) async fn restore_files(
        self: &Arc<Self>,
        restore: &Restore,
        plan: &RestorePlan,
        lost: &[SegmentId],
        accepts_damage: bool,
    ) -> Result<(RestoreReport, bool)> {
        let RestoreProgress { pass, ref files_done, shown } = restore.progress;
        let transaction = self.begin();
        transaction.wait_out_drain().await;
        let txn = transaction.id();
        let snapshot = &self.snapshot().await?;
        let take_files = |segment: SegmentId| async move {
            let (from, tables) = plan.share_of(segment, pass);
            if tables.is_empty() || lost.contains(&segment) {
                return Ok(FilesRestored::default());
            }
            let route = self.route_for(txn, segment).await?;
            let own = OwnWrites { txn, current: THE_STATEMENT, earlier: RoaringBitmap::new(), is_mirrored: false };
            let call = RestoreFiles {
                source: restore.source.clone(),
                from,
                manifests: plan.manifests_of(from),
                tables,
                files_done: files_done.get(usize::from(segment.0)).copied().unwrap_or(0),
                stamp: snapshot.stamp(segment, &route, Some(own)),
                accepts_damage,
            };
            self.call_primary(segment, route, call).await
        };
        let segments = (0..plan.segments).map(SegmentId);
        let shares = try_join_all(segments.clone().map(take_files)).await?;
        let have_all = shares.iter().all(|share| share.files_done == share.files);
        let progress = match have_all && lost.is_empty() {
            true => RestoreProgress { pass: pass + 1, files_done: Vec::new(), shown },
            false => RestoreProgress { pass, files_done: shares.iter().map(|share| share.files_done).collect(), shown },
        };
        let writers = segments.zip(&shares).filter(|(_, share)| share.wrote);
        let writes = writers.map(|(segment, _)| (segment, RoaringBitmap::from([THE_STATEMENT.0]))).collect();
        let changes = Changes { writes, ..Changes::default() };
        // The step is the whole transaction, so it can be taken again even if a segment has lost its writes.
        let committed = self.commit_step(transaction, restore, RestoreStep::Advance(progress), changes, None).await;
        committed.map_err(|error| match error.state {
            SqlState::SERIALIZATION_FAILURE => error.retry(Retry::AfterInterruption),
            _ => error,
        })?;
        let report = RestoreReport {
            pass: pass + 1,
            passes: plan.passes(),
            bytes_done: shares.iter().map(|share| share.bytes_done).sum(),
            bytes: shares.iter().map(|share| share.bytes).sum(),
            damaged_tables: plan.tables_with(&shares.iter().flat_map(|share| &share.damaged).copied().collect()),
            ..RestoreReport::of(&restore.source, false)
        };
        Ok((report, have_all))
    }

    /// What it takes to create a table of the archive's catalog here.
    async fn table_definition(
        self: &Arc<Self>,
        archive: &Archive,
        source: &RestoreSource,
        archived: &Catalog,
        choice: &TableChoice,
    ) -> Result<RestoredDefinition> {
        let is_own_archive = source.cluster == self.log.peers.config.cluster_id
            && self.has_written(&archive.record(source.record).await?);
        let leader = self.clone();
        let archived = archived.within_named(&choice.database)?;
        let TableChoice { name, new_name, database } = choice.clone();
        let moment = protocol::micros(source.moment);
        let define = move || {
            let table = archived.restorable_table(&name)?.id;
            let archived = archived.with_table_restored_alone(table, moment);
            let present = leader.applied().state.catalog().within_named(&database)?;
            let fresh_id = || leader.fresh_object(&present);
            let source = archived.restorable_table(&name)?;
            let copy_into = |target: &Catalog, table: &Table, name: &QualifiedName| {
                let copied = archived.copy_table(table, target, name, is_own_archive, fresh_id)?;
                sql::check_restored_table(target, &copied)?;
                let after = target.with(&copied.changes)?;
                let copy = after.find(name).and_then(Relation::as_table).cloned();
                Ok::<_, SqlError>((copied.changes, copy.ok_or_else(|| SqlError::internal("a copy has no table"))?))
            };
            let (mut changes, copy) = copy_into(&present, source, &new_name)?;
            for log in archived.file_logs(table) {
                let target = present.with(&changes)?;
                let (name, owner) = archived.place_file_log(&log, source, &target, &copy)?;
                let (creation, log) = copy_into(&target, &log, &name)?;
                changes.extend(creation.into_iter().chain([log.give_file_log(owner)]));
            }
            let premises = present.premises(&changes).into_iter().collect();
            let domains = copy.columns.iter().flat_map(|column| present.domains(column.domain));
            Ok(RestoredDefinition { changes, premises, domains: domains.map(|(ty, _)| ty.clone()).collect() })
        };
        tokio::task::spawn_blocking(define).await.map_err(interconnect::task_failed)?
    }

    async fn create_table(
        self: &Arc<Self>,
        restore: &Restore,
        RestoredDefinition { changes: catalog, premises, domains }: RestoredDefinition,
        run: u64,
    ) -> Result<()> {
        let transaction = self.begin();
        for domain in &domains {
            transaction.lock(domain.id, LockMode::Append).await?;
            if self.applied().state.catalog().user_type(domain.id).is_none_or(|now| **now != *domain) {
                return Err(changed_meanwhile());
            }
        }
        for (guard, mode) in self.applied().state.catalog().guards(&catalog, &premises) {
            transaction.lock(guard, mode).await?;
        }
        self.applied().state.catalog().check_premises(&[], &premises)?;
        let changes = Changes { catalog, ..Changes::default() };
        self.commit_step(transaction, restore, RestoreStep::Finish { run }, changes, None).await.map(drop)
    }

    /// Announces a step and commits it. A `replacement` takes the place of the whole catalog.
    pub(crate) async fn commit_step(
        &self,
        transaction: Transaction,
        restore: &Restore,
        step: RestoreStep,
        mut changes: Changes,
        replacement: Option<Catalog>,
    ) -> Result<CommitNumber> {
        let replacement = replacement.map(|catalog| catalog.succeeding(self.applied().state.catalog()));
        let encoded = tokio::task::spawn_blocking(move || replacement.as_ref().map(codec::to_bytes).transpose());
        let encoded = encoded.await.map_err(interconnect::task_failed)?;
        let encoded = encoded.map_err(|error| error.into_sql_error("cannot encode the catalog"))?.unwrap_or_default();
        let parts = encoded.chunks(CATALOG_PART_BYTES);
        let catalog_parts = parts.len();
        for (index, part) in parts.enumerate() {
            self.append(Command::Restore(RestoreChange::CatalogPart { index, bytes: part.into() })).await?;
        }
        let from = restore.progress.clone();
        let announcement = RestoreChange::Announce { txn: transaction.id(), from, step, catalog_parts };
        self.append(Command::Restore(announcement)).await?;
        // The first id stands for all that the step wrote to. It has the commit refused once another step is announced.
        changes.storages.push(StorageId(restore.first_id));
        transaction.commit(changes).await.map_err(|error| match error.state {
            SqlState::TRANSACTION_RESOLUTION_UNKNOWN => {
                SqlError::interrupted("the coordinator failed over during a step of the restore")
            }
            _ => error,
        })
    }
}
