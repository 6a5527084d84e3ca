//! Has the primaries rewrite untidy tables, each time as an ordinary transaction.
//!
//! The rewriting takes no lock. Only the commit does, the one that UPDATE takes, so that no delete is in flight against
//! the files being replaced. Old snapshots keep the old files until the horizon passes.
//!
//! The work on a file is wasted if an UPDATE patches it meanwhile. CLUSTER must end all the same, so after a step that
//! raced with an UPDATE or a DELETE, it takes the lock before the next step begins.
//!
//! Invariant: a table has at most one compaction at a time.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use model::catalog::Table;
use model::{LockMode, ObjectId, OwnWrites, Result, SegmentId, SqlError, SqlState, StatementNumber, StorageId, TxnId};
use protocol::Compact;
use roaring::RoaringBitmap;
use tokio::sync::broadcast::{self, error::TryRecvError};
use tokio_util::task::AbortOnDropHandle;

use crate::{Changes, Leader, Snapshot};

const INTERVAL: Duration = Duration::from_secs(1);
const TABLES_AT_ONCE: usize = 4;
/// A compaction that is stuck behind a long UPDATE gives up, rather than hold its snapshot and its place.
const LOCK_PATIENCE: Duration = Duration::from_secs(30);
/// A sort whose temporary files do not fit would otherwise fill the disk again every second.
const REST_AFTER_FULL_DISK: Duration = Duration::from_secs(600);
/// Keeps VACUUM from chasing a table that is being written for ever.
const MOST_ROUNDS: usize = 64;
const THE_STATEMENT: StatementNumber = StatementNumber(0);

/// How much a compaction should do.
#[derive(Clone, Copy, PartialEq)]
enum Effort {
    Background,
    Vacuum,
    /// The caller has the table's turn to compact. The rows of this transaction and later ones are left alone.
    Cluster {
        sort_before: TxnId,
        /// Whether to keep UPDATE and DELETE away for the whole step.
        locks_first: bool,
    },
}

/// What one step of compaction did.
#[derive(Default)]
struct Step {
    /// The segments that rewrote something.
    rewritten: BTreeSet<SegmentId>,
    /// Whether an UPDATE or a DELETE may have committed while they worked.
    has_raced: bool,
}

impl Leader {
    /// Puts the rows that the table has now completely in its declared order. Readers and loads go on meanwhile.
    pub async fn cluster(self: &Arc<Self>, table: &Table) -> Result<()> {
        // If the background sorted new files meanwhile, each would overlap the rest, and this might never end.
        let turn = self.begin();
        self.while_leading(self.compactions.acquire(turn.id(), table.id, LockMode::Exclusive)).await?;
        let sort_before = self.begin().id();
        for storage in table.storages() {
            let mut segments = segments_of(table);
            let mut locks_first = false;
            while !segments.is_empty() {
                let effort = Effort::Cluster { sort_before, locks_first };
                let step = self.compact_once(table.id, storage, &segments, effort).await?;
                segments = step.rewritten;
                locks_first = step.has_raced;
            }
        }
        Ok(())
    }

    /// Merges this table's small and mostly deleted files now, rather than when the background job gets to it.
    pub async fn compact(self: &Arc<Self>, table: &Table) -> Result<()> {
        for storage in table.storages() {
            let mut segments = segments_of(table);
            for _ in 0..MOST_ROUNDS {
                if !segments.is_empty() {
                    segments = self.compact_once(table.id, storage, &segments, Effort::Vacuum).await?.rewritten;
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn compact_untidy_tables(self: &Arc<Self>) {
        let mut running = HashMap::<ObjectId, AbortOnDropHandle<()>>::new();
        let mut last_started = StorageId::default();
        loop {
            tokio::time::sleep(INTERVAL).await;
            running.retain(|_, task| !task.is_finished());
            let applied = self.applied();
            let mut earlier = self.heartbeats.untidy(&applied.state);
            // Round robin, so that a few busy tables cannot keep the rest waiting.
            for (storage, segments) in earlier.split_off(&last_started.next()).into_iter().chain(earlier) {
                let Some(table) = applied.state.catalog().tables().find(|table| has_storage(table, storage)) else {
                    continue;
                };
                if running.len() < TABLES_AT_ONCE && !running.contains_key(&table.id) {
                    let task = tokio::spawn(self.clone().compact_in_background(table.clone(), storage, segments));
                    running.insert(table.id, AbortOnDropHandle::new(task));
                    last_started = storage;
                }
            }
        }
    }

    /// Segments do not know the catalog, so they cannot tell that their files hold a column that has been dropped, lack
    /// the filters of an index, or are out of the declared order.
    pub(crate) async fn rewrite_outdated_files(self: &Arc<Self>) {
        let dropped = |table: &Table| usize::from(table.next_column.0) - 1 - table.columns.len();
        // An index that is dropped and made again has a new id, and files may have been written in between.
        let shape = |table: &Table| {
            (dropped(table), table.indexes.iter().map(|index| (index.id, index.is_clustered)).collect::<Vec<_>>())
        };
        let mut rewritten = HashMap::new();
        let mut resting = HashMap::new();
        loop {
            tokio::time::sleep(INTERVAL).await;
            let catalog = self.applied().state.catalog().clone();
            rewritten.retain(|table, _| catalog.get(*table).is_some());
            let written = std::mem::take(&mut *self.written_storages.lock());
            for table in catalog.tables().filter(|table| !table.clustering_key().is_empty()) {
                if table.storages().any(|storage| written.contains(&storage)) {
                    rewritten.remove(&table.id);
                }
            }
            resting.retain(|_, since: &mut Instant| since.elapsed() < REST_AFTER_FULL_DISK);
            for table in catalog.tables().filter(|table| dropped(table) > 0 || !table.indexes.is_empty()) {
                if rewritten.get(&table.id) == Some(&shape(table)) || resting.contains_key(&table.id) {
                    continue;
                }
                match self.compact_each_partition(table).await {
                    Ok(true) => drop(rewritten.insert(table.id, shape(table))),
                    Err(error) if error.state == SqlState::DISK_FULL => drop(resting.insert(table.id, Instant::now())),
                    Ok(false) | Err(_) => {}
                }
            }
        }
    }

    /// Returns whether none had anything left to rewrite.
    async fn compact_each_partition(self: &Arc<Self>, table: &Table) -> Result<bool> {
        let segments = segments_of(table);
        let mut is_done = true;
        for storage in table.storages() {
            is_done &= self.compact_once(table.id, storage, &segments, Effort::Background).await?.rewritten.is_empty();
        }
        Ok(is_done)
    }

    async fn compact_in_background(
        self: Arc<Self>,
        table: Arc<Table>,
        storage: StorageId,
        segments: BTreeSet<SegmentId>,
    ) {
        if let Err(error) = self.compact_once(table.id, storage, &segments, Effort::Background).await {
            tracing::info!("gave up a compaction of {}: {error}", table.name.name);
        }
    }

    /// Takes one step in compacting a partition.
    async fn compact_once(
        self: &Arc<Self>,
        table: ObjectId,
        storage: StorageId,
        segments: &BTreeSet<SegmentId>,
        effort: Effort,
    ) -> Result<Step> {
        let transaction = self.begin();
        transaction.wait_out_drain().await;
        match effort {
            Effort::Cluster { locks_first: true, .. } => transaction.lock(table, LockMode::Modify).await?,
            Effort::Cluster { locks_first: false, .. } => {}
            Effort::Background | Effort::Vacuum => {
                self.while_leading(self.compactions.acquire(transaction.id(), table, LockMode::Exclusive)).await?;
            }
        }
        let modified_tables = self.modified_tables.subscribe();
        let snapshot = self.snapshot().await?;
        let table = snapshot.catalog().get(table).and_then(|relation| relation.as_table());
        let Some(table) = table.filter(|table| has_storage(table, storage)) else {
            return Ok(Step::default());
        };
        let rewrites =
            segments.iter().map(|segment| self.rewrite(*segment, table, storage, &snapshot, transaction.id(), effort));
        let rewritten: BTreeSet<_> = try_join_all(rewrites).await?.into_iter().flatten().collect();
        if rewritten.is_empty() {
            return Ok(Step::default());
        }
        let patience = if effort == Effort::Background { LOCK_PATIENCE } else { Duration::MAX };
        let locked = tokio::time::timeout(patience, transaction.lock(table.id, LockMode::Modify)).await;
        locked.map_err(|_| SqlError::interrupted("the table is being updated"))??;
        let has_raced = may_have_announced(modified_tables, table.id);
        let writes = rewritten.iter().map(|segment| (*segment, RoaringBitmap::from([THE_STATEMENT.0]))).collect();
        transaction.commit(Changes { writes, storages: vec![storage], catalog: Vec::new() }).await?;
        Ok(Step { rewritten, has_raced })
    }

    /// Returns the segment if it wrote anything.
    async fn rewrite(
        &self,
        segment: SegmentId,
        table: &Arc<Table>,
        storage: StorageId,
        snapshot: &Snapshot,
        txn: TxnId,
        effort: Effort,
    ) -> Result<Option<SegmentId>> {
        let route = self.route_for(txn, segment).await?;
        let own = OwnWrites { txn, current: THE_STATEMENT, earlier: RoaringBitmap::new(), is_mirrored: false };
        let call = Compact {
            table: table.clone(),
            storage,
            stamp: snapshot.stamp(segment, &route, Some(own)),
            thorough: effort == Effort::Vacuum,
            sort_before: if let Effort::Cluster { sort_before, .. } = effort { Some(sort_before) } else { None },
        };
        tokio::select! {
            wrote = self.log.peers.network.call(&route.address, &call) => Ok(wrote?.then_some(segment)),
            () = self.route_lost(segment, &route) => Err(SqlError::interrupted(format!("segment {segment} lost its primary"))),
        }
    }
}

fn may_have_announced(mut announcements: broadcast::Receiver<ObjectId>, table: ObjectId) -> bool {
    loop {
        match announcements.try_recv() {
            Ok(other) if other != table => {}
            Ok(_) | Err(TryRecvError::Lagged(_)) => return true,
            Err(TryRecvError::Empty | TryRecvError::Closed) => return false,
        }
    }
}

fn segments_of(table: &Table) -> BTreeSet<SegmentId> {
    (0..table.segments).map(SegmentId).collect()
}

fn has_storage(table: &Table, storage: StorageId) -> bool {
    table.storages().any(|own| own == storage)
}
