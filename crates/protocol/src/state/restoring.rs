//! What the log keeps of a restore, so that it can go on after any crash.
//!
//! A restore is a series of ordinary transactions, its *steps*. They fill *staged* storages, which no table has, so no
//! statement can see them. The last step puts the archive's catalog in place, or creates the one table that is restored,
//! and so shows all the rows at once.
//!
//! The leader announces each step before it commits it, and the commit record then moves the progress on.
//!
//! Invariant: each step is taken once, and while a whole cluster is being restored no other commit changes anything.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use model::catalog::{Catalog, QualifiedName};
use model::{ClusterId, CommitNumber, SqlError, SqlState, StorageId, TxnId, codec};

use super::{ArchiveChange, ClusterState, CommitRecord, Rejection, require};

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
}

#[derive(Clone, Debug, PartialEq)]
pub enum RestoreStep {
    Advance(RestoreProgress),
    /// `run` tells the command that finished the restore from a later one, which must find the cluster not empty.
    Finish {
        run: u64,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct FinishedRestore {
    pub source: RestoreSource,
    pub run: u64,
    /// The transaction that last replaced the whole catalog, in this restore or an earlier one.
    pub(crate) replaced_catalog: Option<TxnId>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RestoreChange {
    Begin {
        source: RestoreSource,
        table: Option<TableChoice>,
        first_id: u64,
        id_count: u64,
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
    },
    Cancel,
}

impl ClusterState {
    /// The restore that has begun and not finished.
    pub fn restore(&self) -> Option<&Restore> {
        self.restore.as_deref()
    }

    pub fn finished_restore(&self) -> Option<&FinishedRestore> {
        self.finished_restore.as_deref()
    }

    /// The ids that the storages of an unfinished restore may have.
    pub(super) fn staged_ids(&self) -> Range<u64> {
        self.restore().map_or(0..0, |restore| restore.first_id..restore.first_id + restore.id_count)
    }

    pub(super) fn change_restore(&mut self, change: &RestoreChange) -> Result<(), Rejection> {
        match (change.clone(), self.restore.as_mut().map(Arc::make_mut)) {
            (RestoreChange::Begin { source, table, first_id, id_count }, None) => {
                require(table.is_some() || self.catalog.is_empty())?;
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
                };
                self.restore = Some(Arc::new(restore));
            }
            (RestoreChange::CatalogPart { index, bytes }, Some(restore)) => {
                require(index <= restore.catalog.len())?;
                restore.announced = None;
                restore.catalog.truncate(index);
                restore.catalog.push(bytes);
            }
            (RestoreChange::Announce { txn, from, step }, Some(restore)) => {
                require(restore.progress == from)?;
                restore.announced = Some((txn, step));
            }
            (RestoreChange::Cancel, Some(_)) => {
                self.discard_history_of(self.staged_ids());
                self.restore = None;
                self.sweep += 1;
            }
            _ => return Err(Rejection::Superseded),
        }
        Ok(())
    }

    /// Takes the step for which a commit was announced, and returns the new catalog if that was the last. It refuses
    /// other commits that a restore rules out. Nothing may reject the commit after this.
    pub(super) fn take_restore_step(&mut self, record: &CommitRecord) -> model::Result<Option<Catalog>> {
        let replaced_catalog = self.finished_restore().and_then(|restore| restore.replaced_catalog);
        if !record.catalog.is_empty() && Some(record.txn) < replaced_catalog {
            // The ids that it was given may be those of restored objects.
            return Err(SqlError::interrupted("the cluster was restored during the transaction"));
        }
        let Some(restore) = self.restore.as_mut().map(Arc::make_mut) else { return Ok(None) };
        match restore.announced.clone().filter(|(txn, _)| *txn == record.txn) {
            Some((_, RestoreStep::Advance(progress))) => {
                restore.progress = progress;
                Ok(None)
            }
            Some((txn, RestoreStep::Finish { run })) => {
                let catalog = restore.table.is_none().then(|| codec::from_own_bytes(&restore.catalog.concat()));
                let catalog = catalog.transpose().map_err(|error| error.into_sql_error("cannot decode the catalog"))?;
                let mut finished = FinishedRestore { source: restore.source.clone(), run, replaced_catalog };
                if catalog.is_some() {
                    finished.replaced_catalog = Some(txn);
                    // No list of changes describes this commit, so the cluster's own archive needs a new base.
                    self.change_archive(&ArchiveChange::Release);
                }
                self.finished_restore = Some(Arc::new(finished));
                self.restore = None;
                Ok(catalog)
            }
            None if record.storages.contains(&StorageId(restore.first_id)) => {
                Err(SqlError::interrupted("a later step of the restore has been announced"))
            }
            None if restore.table.is_some() => Ok(None),
            None if record.catalog.is_empty() && record.segments.is_empty() => Ok(None),
            None => Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the cluster is being restored")
                .hint("Run `ledgerline restore` again to finish that, or with --cancel to give it up.")),
        }
    }
}
