//! What the log keeps of a restore, so that it can go on after any crash.
//!
//! A restore is a series of ordinary transactions, its *steps*. They fill *staged* storages, which no table has, so no
//! statement can see them. The last step puts the archive's catalog in place, or creates the one table that is restored,
//! and so shows all the rows at once.
//!
//! The leader announces each step before it commits it, and the commit record then moves the progress on.
//!
//! A *follower* is a restore that goes on. Each later step changes rows and definitions from one of the archive's
//! snapshots to a later one, until the last *promotes* the cluster. A *rollback* is a restore from the cluster's own
//! archive, one step of which empties the cluster.
//!
//! Invariant: each step is taken once, and while a whole cluster is being restored no other commit changes anything.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use model::catalog::{Catalog, QualifiedName, Translation};
use model::version::FormatVersion;
use model::{ClusterId, CommitNumber, SegmentId, SqlError, SqlState, StorageId, TxnId, codec};

use super::{ArchiveChange, ClusterState, CommitRecord, Rejection, require};
use crate::HistoryLoss;

/// One snapshot of an archive.
#[derive(Clone, Debug, PartialEq)]
pub struct RestoreSource {
    pub location: String,
    pub cluster: ClusterId,
    /// The moment that the operator asked for.
    pub at: Option<SystemTime>,
    /// That moment, or else the latest that the archive had.
    pub moment: SystemTime,
    /// The record with the base from which to start.
    pub base: u64,
    /// The record that has `commit`.
    pub record: u64,
    pub commit: CommitNumber,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Restore {
    pub source: RestoreSource,
    /// `None` restores everything.
    pub table: Option<TableChoice>,
    /// The source's storages and sequences get the `id_count` ids that begin with this.
    pub first_id: u64,
    pub id_count: u64,
    /// How many segments the cluster had when the restore began.
    pub segments: u16,
    pub progress: RestoreProgress,
    pub(crate) announced: Option<(TxnId, RestoreStep)>,
    /// As much of the final catalog's encoding as has been logged. It may be too long for one entry.
    pub(crate) catalog: Vec<Arc<[u8]>>,
    /// `None` for a plain restore.
    pub purpose: Option<RestorePurpose>,
    /// Further storages that no table has, and that the copies must keep: a follower's first, or those that a rollback
    /// takes files from.
    pub(crate) kept: Vec<StorageId>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RestorePurpose {
    Follow {
        salt: u64,
    },
    /// `lost` are the segments whose chains have yet to be begun anew.
    Rollback {
        lost: Vec<SegmentId>,
    },
}

impl Restore {
    /// `None` unless the cluster is to follow the archive.
    pub fn translation(&self) -> Option<Translation> {
        let Some(RestorePurpose::Follow { salt }) = self.purpose else { return None };
        Some(Translation { salt, segments: self.segments })
    }
}

/// The one table that a restore brings back.
#[derive(Clone, Debug, PartialEq)]
pub struct TableChoice {
    pub name: QualifiedName,
    pub new_name: QualifiedName,
    /// The name of its database, in the archive and in the cluster.
    pub database: String,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RestoreProgress {
    pub pass: u16,
    /// For each segment, how many files it has dealt with in this pass. It is empty at the start of one.
    pub files_done: Vec<u32>,
    /// How many of the archive's snapshots a follower has shown.
    pub shown: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RestoreStep {
    Advance(RestoreProgress),
    /// `run` tells the command that finished the restore from a later one, which must find the cluster not empty.
    Finish {
        run: u64,
    },
    /// Has a follower show this snapshot. The catalog that has been logged, if any, replaces the present one.
    /// The same commit gives up history, so that no grant which followed a purge is ever seen without it.
    Reach(RestoreSource, Option<HistoryLoss>),
    Promote {
        has_fenced: bool,
        is_lossless: bool,
    },
    /// Takes a rollback past the point of no return.
    Clear,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FinishedRestore {
    pub source: RestoreSource,
    pub run: u64,
}

/// How a follower came to take writes.
#[derive(Clone, Debug, PartialEq)]
pub struct Promotion {
    /// The last snapshot that it took from the archive.
    pub source: RestoreSource,
    /// Whether the archive has a fence. The leader keeps trying until it does.
    pub has_fenced: bool,
    /// Whether the old cluster had seen the fence by that snapshot, and so made no later commit.
    pub is_lossless: bool,
    /// The sequences that give no more values. Only the answer to `promote` has them, and the log does not.
    pub stopped_sequences: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RestoreChange {
    Begin {
        source: RestoreSource,
        table: Option<TableChoice>,
        first_id: u64,
        id_count: u64,
        purpose: Option<RestorePurpose>,
        kept: Vec<StorageId>,
    },
    /// Replaces this part of the final catalog, and drops any later ones.
    CatalogPart {
        index: usize,
        bytes: Arc<[u8]>,
    },
    Announce {
        txn: TxnId,
        from: RestoreProgress,
        step: RestoreStep,
        /// How many parts of the catalog it has logged. Any others are of an attempt that was cut short.
        catalog_parts: usize,
    },
    Cancel,
    /// The fence that a promotion could not write is in the archive.
    Fenced,
    /// Has a follower give up history from before the snapshot that it shows.
    Forget(HistoryLoss),
    /// Has a rollback that has emptied the cluster fetch every file again, under new ids, since it has lost these segments too.
    Restart {
        first_id: u64,
        lost: Vec<SegmentId>,
    },
}

impl ClusterState {
    /// The restore that has begun and not finished.
    pub fn restore(&self) -> Option<&Restore> {
        self.restore.as_deref()
    }

    pub fn finished_restore(&self) -> Option<&FinishedRestore> {
        self.finished_restore.as_deref()
    }

    /// The restore by which the cluster follows an archive, once its first copy is complete.
    pub fn follower(&self) -> Option<&Restore> {
        self.restore().filter(|restore| restore.progress.shown > 0)
    }

    pub fn promotion(&self) -> Option<&Promotion> {
        self.promotion.as_deref()
    }

    /// The archives from which the cluster's files may have come, each with the cluster that wrote it.
    pub(super) fn source_archives(&self) -> Vec<(ClusterId, String)> {
        let sources = [
            self.restore().map(|restore| &restore.source),
            self.promotion().map(|promotion| &promotion.source),
            self.finished_restore().map(|finished| &finished.source),
        ];
        sources.into_iter().flatten().map(|source| (source.cluster, source.location.clone())).collect()
    }

    pub fn is_read_only(&self) -> bool {
        self.fenced_by.is_some() || self.follower().is_some()
    }

    /// Whether a restore is going to replace the whole catalog.
    pub fn is_being_replaced(&self) -> bool {
        self.restore().is_some_and(|restore| restore.table.is_none()) && self.follower().is_none()
    }

    pub fn is_rolling_back(&self) -> bool {
        matches!(self.restore(), Some(Restore { purpose: Some(RestorePurpose::Rollback { .. }), .. }))
    }

    /// Fails if a restore or a rollback has replaced the catalog since this transaction began.
    pub fn check_not_restored_during(&self, txn: TxnId) -> model::Result<()> {
        match Some(txn) < self.replaced_catalog {
            true => Err(SqlError::interrupted("the cluster was restored during the transaction")),
            false => Ok(()),
        }
    }

    /// The ids that the storages of an unfinished restore may have.
    pub(super) fn staged_ids(&self) -> Range<u64> {
        self.restore().map_or(0..0, |restore| restore.first_id..restore.first_id + restore.id_count)
    }

    pub(super) fn change_restore(&mut self, change: &RestoreChange) -> Result<(), Rejection> {
        if let (RestoreChange::Fenced, Some(promotion)) = (change, &mut self.promotion) {
            Arc::make_mut(promotion).has_fenced = true;
            return Ok(());
        }
        match (change.clone(), self.restore.as_mut().map(Arc::make_mut)) {
            (RestoreChange::Begin { source, table, first_id, id_count, purpose, kept }, None) => {
                require(match &purpose {
                    Some(RestorePurpose::Rollback { lost }) => lost.iter().all(|it| it.0 < self.layout.segment_count()),
                    _ => table.is_some() || self.catalog.is_empty(),
                })?;
                let progress = RestoreProgress::default();
                let restore = Restore {
                    source,
                    table,
                    first_id,
                    id_count,
                    segments: self.layout.segment_count(),
                    progress,
                    announced: None,
                    catalog: Vec::new(),
                    purpose,
                    kept,
                };
                self.restore = Some(Arc::new(restore));
            }
            (RestoreChange::CatalogPart { index, bytes }, Some(restore)) => {
                require(index <= restore.catalog.len())?;
                restore.announced = None;
                restore.catalog.truncate(index);
                restore.catalog.push(bytes);
            }
            (RestoreChange::Announce { txn, from, step, catalog_parts }, Some(restore)) => {
                require(restore.progress == from && (catalog_parts == 0 || catalog_parts == restore.catalog.len()))?;
                restore.catalog.truncate(catalog_parts);
                restore.announced = Some((txn, step));
            }
            (RestoreChange::Forget(loss), Some(_)) => self.lose_history(loss),
            (RestoreChange::Restart { first_id, lost }, Some(_)) => self.restart_rollback(first_id, &lost)?,
            (RestoreChange::Cancel, Some(_)) => {
                self.discard_history_of(self.staged_ids());
                self.restore = None;
                self.sweep += 1;
            }
            _ => return Err(Rejection::Superseded),
        }
        Ok(())
    }

    /// The history that a transaction's commit is to give up.
    pub fn announced_loss(&self, txn: TxnId) -> Option<HistoryLoss> {
        match self.restore()?.announced.as_ref()? {
            (announced, RestoreStep::Reach(_, loss)) if *announced == txn => loss.clone(),
            _ => None,
        }
    }

    /// Takes the step for which a commit was announced, and returns the catalog that replaces the present one, if any.
    /// It refuses other commits that a restore or a fence rules out. Nothing may reject the commit after this.
    pub(super) fn take_restore_step(&mut self, record: &CommitRecord) -> model::Result<Option<Catalog>> {
        if !record.catalog.is_empty() {
            // The ids that it was given may be those of restored objects.
            self.check_not_restored_during(record.txn)?;
        }
        let announced = self.restore().and_then(|restore| Some((restore, restore.announced.as_ref()?)));
        let Some((restore, (_, step))) = announced.filter(|(_, (txn, _))| *txn == record.txn) else {
            return self.check_may_commit(record).map(|()| None);
        };
        if self.version >= FormatVersion::V5 {
            self.check_restore_may_go_on()?;
        }
        let step = step.clone();
        let mut restore = restore.clone();
        let catalog = match step {
            RestoreStep::Finish { .. } | RestoreStep::Reach(..) if !restore.catalog.is_empty() => {
                let decoded = codec::from_own_bytes(&std::mem::take(&mut restore.catalog).concat());
                Some(decoded.map_err(|error| error.into_sql_error("cannot decode the catalog"))?)
            }
            RestoreStep::Clear => Some(self.clear_for_rollback(&mut restore)?),
            _ => None,
        };
        if catalog.is_some() {
            self.replaced_catalog = Some(record.txn);
            self.sweep += 1;
            // No list of changes describes this commit, so the cluster's own archive needs a new base.
            self.change_archive(&ArchiveChange::Release);
        }
        restore.announced = None;
        let unfinished = match step {
            RestoreStep::Advance(progress) => Some(Restore { progress, ..restore }),
            RestoreStep::Clear => Some(restore),
            RestoreStep::Reach(source, _) => {
                let progress = RestoreProgress { shown: restore.progress.shown + 1, ..RestoreProgress::default() };
                Some(Restore { source, progress, kept: Vec::new(), ..restore })
            }
            RestoreStep::Finish { run } => {
                self.finished_restore = Some(Arc::new(FinishedRestore { source: restore.source, run }));
                None
            }
            RestoreStep::Promote { has_fenced, is_lossless } => {
                let promotion =
                    Promotion { source: restore.source, has_fenced, is_lossless, stopped_sequences: Vec::new() };
                self.promotion = Some(Arc::new(promotion));
                None
            }
        };
        self.restore = unfinished.map(Arc::new);
        Ok(catalog)
    }

    /// For a commit that is not the announced step of a restore.
    fn check_may_commit(&self, record: &CommitRecord) -> model::Result<()> {
        let staged_page = self.timeline().and_then(|timeline| timeline.staged);
        let is_page = staged_page.is_some_and(|page| record.storages == [page]);
        let read_only = |reason| SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, reason);
        if self.restore().is_some_and(|restore| record.storages.contains(&StorageId(restore.first_id))) {
            Err(SqlError::interrupted("a later step of the restore has been announced"))
        } else if record.catalog.is_empty() && (record.segments.is_empty() || (is_page && !self.is_being_replaced())) {
            Ok(())
        } else if self.is_being_replaced() {
            let hint = match self.is_rolling_back() {
                true => "Run `ledgerline rollback` again to finish that.",
                false => "Run `ledgerline restore` again to finish that, or with --cancel to give it up.",
            };
            Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the cluster is being restored").hint(hint))
        } else if self.follower().is_some() {
            Err(read_only("the cluster follows an archive, and is read-only"))
        } else {
            self.check_not_fenced()
        }
    }

    /// A fence stops a plain restore, but not a rollback, which may have dropped the tables already.
    pub fn check_restore_may_go_on(&self) -> model::Result<()> {
        if self.restore().is_none_or(|restore| restore.purpose.is_some()) {
            return Ok(());
        }
        self.check_not_fenced().map_err(|error| error.hint("`ledgerline restore --cancel` gives the restore up."))
    }

    fn check_not_fenced(&self) -> model::Result<()> {
        const PROBLEM: &str = "another cluster has been promoted in this one's place, so it is read-only";
        self.fenced_by.map_or(Ok(()), |_| Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, PROBLEM)))
    }

    fn restart_rollback(&mut self, first_id: u64, lost: &[SegmentId]) -> Result<(), Rejection> {
        let has_cleared = |it: &&Restore| it.purpose == Some(RestorePurpose::Rollback { lost: Vec::new() });
        let restore = self.restore().filter(has_cleared).cloned().ok_or(Rejection::Superseded)?;
        require(lost.iter().all(|it| self.membership(*it).primary.is_none() && self.last_commit(*it) < self.commit))?;
        self.discard_history_of(self.staged_ids());
        let progress = RestoreProgress::default();
        self.restore = Some(Arc::new(Restore { first_id, progress, announced: None, catalog: Vec::new(), ..restore }));
        self.sweep += 1;
        self.epoch = self.epoch.next();
        self.horizon = self.commit;
        lost.iter().for_each(|segment| self.begin_anew(*segment, self.commit));
        Ok(())
    }

    /// Drops every table and all history, and begins the lost segments' chains anew.
    fn clear_for_rollback(&mut self, restore: &mut Restore) -> model::Result<Catalog> {
        let Some(RestorePurpose::Rollback { lost }) = &mut restore.purpose else {
            return Err(SqlError::internal("only a rollback clears the cluster"));
        };
        if lost.is_empty() || lost.iter().any(|segment| self.membership(*segment).primary.is_some()) {
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "a lost segment has come back")
                .hint("Nothing has been rolled back. `ledgerline restore --cancel` lets writes go on."));
        }
        let catalog = self.catalog.without_relations()?;
        self.epoch = self.epoch.next();
        std::mem::take(lost).into_iter().for_each(|segment| self.begin_anew(segment, self.commit.next()));
        // An earlier snapshot would find the lost segments empty.
        self.horizon = self.commit.next();
        self.forget_history();
        restore.kept = self.catalog.tables().flat_map(|table| table.storages()).collect();
        Ok(catalog)
    }
}
