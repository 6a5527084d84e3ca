//! Has the primaries rewrite untidy tables, each time as an ordinary transaction.
//!
//! The rewriting takes no lock. The commit waits for whoever has locked the whole table, and for the commits that are
//! in flight. Open transactions that have locked rows go on, and their deletes follow the rows. Old snapshots keep the old files until the horizon passes.
//!
//! The work on a file is wasted if an UPDATE patches it meanwhile. CLUSTER must end all the same, so after a step that
//! raced with an UPDATE or a DELETE, it takes the lock before the next step begins.
//!
//! Invariant: a table has at most one compaction at a time, and none costs another transaction a deadlock.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use model::catalog::{Partitioning, Table};
use model::{CommitNumber, LockMode, Lockable, ObjectId, OwnWrites, Result, SegmentId, SqlError, SqlState};
use model::{DiskSpace, StatementNumber, StorageId, TxnId};
use protocol::Compact;
use rand::seq::SliceRandom;
use roaring::RoaringBitmap;
use tokio::sync::broadcast::{self, error::TryRecvError};
use tokio_util::task::AbortOnDropHandle;

use crate::{Changes, Leader, Snapshot, Transaction};

const INTERVAL: Duration = Duration::from_secs(1);
const TABLES_AT_ONCE: usize = 4;
/// A table begins on no more of its partitions after this, until its next turn.
const MAX_TURN: Duration = Duration::from_secs(10);
/// A compaction that is stuck behind a long UPDATE gives up, rather than hold its snapshot and its place.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a sort waits for a moment without writers of rows, who can follow it only while its primary lasts.
const GAP_TIMEOUT: Duration = Duration::from_millis(100);
/// A sort whose temporary files do not fit would otherwise fill the disk again every second.
const REST_AFTER_FULL_DISK: Duration = Duration::from_secs(600);
/// On a full disk, a step needs the room of the files that the last one replaced. Those go once the horizon has passed it.
const ROOM_TIMEOUT: Duration = Duration::from_secs(15);
/// Keeps VACUUM from chasing a table that is being written for ever.
const MAX_ROUNDS: usize = 64;
const THE_STATEMENT: StatementNumber = StatementNumber(0);

/// How much a compaction should do.
#[derive(Clone, Copy, PartialEq)]
enum Effort {
    Background,
    Vacuum,
    /// Only gives back the space of deleted rows, in the files of the transactions before this one.
    Purge(TxnId),
    Cluster {
        /// Has the table's turn to compact, from the first step to the last.
        turn: TxnId,
        /// The rows of this transaction and later ones are left alone.
        sort_before: TxnId,
        /// Whether to keep UPDATE and DELETE away for the whole step.
        locks_first: bool,
    },
}

/// The session that asked for a compaction. The default is the background.
#[derive(Clone, Copy, Default)]
pub struct Caller {
    /// Holds its advisory locks, if it has any.
    pub session: Option<TxnId>,
    /// Its `lock_timeout`.
    pub timeout: Option<Duration>,
}

impl Caller {
    async fn wait<T>(self, lock: impl Future<Output = Result<T>>) -> Result<T> {
        let timed_out = |_| SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
        let granted = tokio::task::unconstrained(lock);
        tokio::time::timeout(self.timeout.unwrap_or(Duration::MAX), granted).await.map_err(timed_out)?
    }
}

/// What one step of compaction did.
#[derive(Default)]
struct Step {
    /// The segments that rewrote something, or had to leave their turn at a disk to another.
    unfinished: BTreeSet<SegmentId>,
    /// Whether an UPDATE or a DELETE may have committed while they worked.
    has_raced: bool,
}

impl Leader {
    /// Puts the rows that the table has now completely in its declared order. Readers and loads go on meanwhile.
    pub async fn cluster(self: &Arc<Self>, table: &Table, caller: Caller) -> Result<()> {
        // If the background sorted new files meanwhile, each would overlap the rest, and this might never end.
        let turn = self.begin_for(caller);
        caller.wait(turn.lock(Lockable::Compaction(self.root_of(table.id)), LockMode::Exclusive)).await?;
        let sort_before = self.begin().id();
        for storage in table.storages() {
            let mut segments = segments_of(table);
            let mut locks_first = false;
            while !segments.is_empty() {
                let effort = Effort::Cluster { turn: turn.id(), sort_before, locks_first };
                let step = match self.compact_once(table.id, storage, &segments, effort, caller).await {
                    // It has let go of its locks. Only the caller's own could close the same cycle again.
                    Err(error) if error.state == SqlState::DEADLOCK_DETECTED && caller.session.is_none() => continue,
                    step => step?,
                };
                segments = step.unfinished;
                locks_first = step.has_raced;
            }
        }
        Ok(())
    }

    /// Merges this table's small and mostly deleted files now, rather than when the background job gets to it.
    pub async fn compact(self: &Arc<Self>, table: &Table, caller: Caller) -> Result<()> {
        for storage in table.storages() {
            let mut segments = segments_of(table);
            for _ in 0..MAX_ROUNDS {
                if !segments.is_empty() {
                    segments = match self.compact_when_room(table.id, storage, &segments, Effort::Vacuum, caller).await
                    {
                        // PostgreSQL's VACUUM too leaves what an open transaction is using.
                        Err(error)
                            if [SqlState::DEADLOCK_DETECTED, SqlState::LOCK_NOT_AVAILABLE].contains(&error.state) =>
                        {
                            break;
                        }
                        step => step?.unfinished,
                    };
                }
            }
        }
        Ok(())
    }

    /// Rewrites some of the files of a partition that have lost many rows, and were written `before` a transaction. Returns
    /// those of `segments` that had any.
    pub async fn purge_some_files(
        self: &Arc<Self>,
        table: ObjectId,
        storage: StorageId,
        segments: &BTreeSet<SegmentId>,
        before: TxnId,
    ) -> Result<BTreeSet<SegmentId>> {
        let caller = Caller { session: None, timeout: Some(LOCK_TIMEOUT) };
        Ok(self.compact_when_room(table, storage, segments, Effort::Purge(before), caller).await?.unfinished)
    }

    pub(crate) async fn compact_untidy_tables(self: &Arc<Self>) {
        let mut running = HashMap::<ObjectId, AbortOnDropHandle<()>>::new();
        let mut last_started = ObjectId::default();
        loop {
            tokio::time::sleep(INTERVAL).await;
            running.retain(|_, task| !task.is_finished());
            let applied = self.applied();
            let mut untidy = self.heartbeats.untidy(&applied.state);
            let (earlier, later): (Vec<_>, _) = applied.state.catalog().tables().partition(|it| it.id <= last_started);
            // Round robin, so that a few busy tables cannot keep the rest waiting.
            for table in later.into_iter().chain(earlier) {
                let due: Vec<_> = table.storages().filter_map(|storage| untidy.remove_entry(&storage)).collect();
                if !due.is_empty()
                    && !self.must_not_sort(table)
                    && running.len() < TABLES_AT_ONCE
                    && !running.contains_key(&table.id)
                {
                    let task = tokio::spawn(self.clone().compact_in_background(table.clone(), due));
                    running.insert(table.id, AbortOnDropHandle::new(task));
                    last_started = table.id;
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
        // For each table, the shape and the storages that are known to have it.
        let mut rewritten = HashMap::<ObjectId, (_, HashSet<StorageId>)>::new();
        let mut resting = HashMap::new();
        loop {
            tokio::time::sleep(INTERVAL).await;
            let catalog = self.applied().state.catalog().clone();
            rewritten.retain(|id, (known, _)| {
                catalog.get(*id).and_then(|relation| relation.as_table()).is_some_and(|table| shape(table) == *known)
            });
            let written = std::mem::take(&mut *self.written_storages.lock());
            resting.retain(|_, since: &mut Instant| since.elapsed() < REST_AFTER_FULL_DISK);
            for table in catalog.tables().filter(|table| dropped(table) > 0 || !table.indexes.is_empty()) {
                let (_, done) = rewritten.entry(table.id).or_insert_with(|| (shape(table), HashSet::new()));
                let is_unsorted = |storage: &StorageId| written.contains(storage) && !table.clustering_key().is_empty();
                *done = table.storages().filter(|storage| done.contains(storage) && !is_unsorted(storage)).collect();
                if !resting.contains_key(&table.id)
                    && !self.must_not_sort(table)
                    && self.compact_each_partition(table, done).await.is_err_and(|it| it.state == SqlState::DISK_FULL)
                {
                    resting.insert(table.id, Instant::now());
                }
            }
        }
    }

    /// For each segment, the latest commit so far that may have been a sort. The log does not say which were.
    pub(crate) fn possible_sorts(&self) -> Vec<(SegmentId, CommitNumber)> {
        let state = &self.applied().state;
        let ordered = state.catalog().tables().filter(|table| !table.clustering_key().is_empty());
        let segments = (0..ordered.map(|table| table.segments).max().unwrap_or(0)).map(SegmentId);
        segments.map(|segment| (segment, state.last_commit(segment))).collect()
    }

    /// Whether the background must leave the table alone, so that a switchover gets its turn.
    fn must_not_sort(&self, table: &Table) -> bool {
        !table.clustering_key().is_empty() && self.heartbeats.gate.lock().holds_back_sorts(self.heartbeats.now())
    }

    /// Takes a step in each partition that is not `done`, and adds to those any that had nothing left to rewrite.
    async fn compact_each_partition(self: &Arc<Self>, table: &Table, done: &mut HashSet<StorageId>) -> Result<()> {
        let segments = segments_of(table);
        for storage in table.storages() {
            if !done.contains(&storage)
                && self
                    .compact_once(table.id, storage, &segments, Effort::Background, Caller::default())
                    .await?
                    .unfinished
                    .is_empty()
            {
                done.insert(storage);
            }
        }
        Ok(())
    }

    async fn compact_in_background(self: Arc<Self>, table: Arc<Table>, mut due: Vec<(StorageId, BTreeSet<SegmentId>)>) {
        // In no fixed order, so that a few busy partitions cannot take every turn.
        due.shuffle(&mut rand::rng());
        let began = Instant::now();
        for (storage, segments) in due.into_iter().take_while(|_| began.elapsed() < MAX_TURN) {
            if let Err(error) =
                self.compact_once(table.id, storage, &segments, Effort::Background, Caller::default()).await
            {
                tracing::info!("gave up a compaction of {}: {error}", table.name.name);
            }
        }
    }

    /// The table that a table or partition is, or is of.
    fn root_of(&self, id: ObjectId) -> ObjectId {
        self.applied().state.catalog().root_table(id).map_or(id, |root| root.id)
    }

    fn locks_of(&self, table: ObjectId, storage: StorageId) -> Option<Vec<(ObjectId, LockMode)>> {
        self.applied().state.catalog().locks_to_modify(table, storage)
    }

    /// Returns false if the storage has left the table, or the part of it that was locked.
    async fn lock_storage(
        &self,
        transaction: &Transaction,
        table: ObjectId,
        storage: StorageId,
        mode: LockMode,
    ) -> Result<bool> {
        let Some(locks) = self.locks_of(table, storage) else { return Ok(false) };
        for &(object, of_update) in &locks {
            transaction.lock(object, if mode.needs_row_locks() { of_update.by_rows() } else { of_update }).await?;
        }
        Ok(self.locks_of(table, storage) == Some(locks))
    }

    async fn lock_to_commit(
        &self,
        transaction: &Transaction,
        table: ObjectId,
        storage: StorageId,
        effort: Effort,
    ) -> Result<bool> {
        let alone = self.lock_storage(transaction, table, storage, LockMode::Modify);
        if matches!(effort, Effort::Cluster { .. }) {
            return alone.await;
        }
        if transaction.may_have_sorted
            && let Ok(locked) = tokio::time::timeout(GAP_TIMEOUT, alone).await
        {
            return locked;
        }
        self.lock_storage(transaction, table, storage, LockMode::ModifyRows).await
    }

    fn begin_for(self: &Arc<Self>, caller: Caller) -> Transaction {
        let transaction = self.begin();
        self.locks.give_way(transaction.id());
        caller.session.inspect(|session| transaction.pair_with(*session));
        transaction
    }

    async fn compact_when_room(
        self: &Arc<Self>,
        table: ObjectId,
        storage: StorageId,
        segments: &BTreeSet<SegmentId>,
        effort: Effort,
        caller: Caller,
    ) -> Result<Step> {
        let began = Instant::now();
        loop {
            match self.compact_once(table, storage, segments, effort, caller).await {
                Err(error) if error.state == SqlState::DISK_FULL && began.elapsed() < ROOM_TIMEOUT => {
                    tokio::time::sleep(INTERVAL).await;
                }
                step => return step,
            }
        }
    }

    /// Takes one step in compacting a partition.
    async fn compact_once(
        self: &Arc<Self>,
        table: ObjectId,
        storage: StorageId,
        segments: &BTreeSet<SegmentId>,
        effort: Effort,
        caller: Caller,
    ) -> Result<Step> {
        // A follower's files must stay those of the archive.
        if self.applied().state.is_read_only() {
            return Ok(Step::default());
        }
        let table = self.root_of(table);
        let mut transaction = self.begin_for(caller);
        transaction.wait_out_drain().await;
        match effort {
            Effort::Cluster { turn, locks_first, .. } => {
                self.locks.follow(turn, transaction.id());
                if locks_first {
                    caller.wait(self.lock_storage(&transaction, table, storage, LockMode::Modify)).await?;
                }
            }
            Effort::Background | Effort::Vacuum | Effort::Purge(_) => {
                caller.wait(transaction.lock(Lockable::Compaction(table), LockMode::Exclusive)).await?;
            }
        }
        let modified_tables = self.modified_tables.subscribe();
        let snapshot = self.snapshot().await?;
        let table = snapshot.catalog().get(table).and_then(|relation| relation.as_table());
        let Some(table) = table.filter(|table| has_storage(table, storage)) else {
            return Ok(Step::default());
        };
        let named = table.partitioning.partitions.iter().find(|it| it.storage == storage).and_then(|it| it.id);
        let lock_names =
            [vec![named.unwrap_or(table.id)], named.map_or(Vec::new(), |id| snapshot.catalog().ancestors(id))];
        // The segments have no use for the other partitions, which may be thousands.
        let table = &Arc::new(Table { partitioning: Partitioning::single(storage), ..Table::clone(table) });
        // In no fixed order, so that a segment whose step never fits cannot keep the others from theirs.
        let mut waiting: Vec<_> = segments.iter().copied().collect();
        waiting.shuffle(&mut rand::rng());
        let mut rewritten = BTreeSet::new();
        while rewritten.is_empty() {
            let turns = self.heartbeats.next_to_rewrite(&self.applied().state, &waiting);
            if turns.is_empty() {
                return Ok(Step::default());
            }
            let asked: HashSet<_> = turns.iter().map(|(segment, _)| *segment).collect();
            waiting.retain(|segment| !asked.contains(segment));
            let rewrites =
                turns.into_iter().map(|turn| self.rewrite(turn, table, storage, &snapshot, transaction.id(), effort));
            rewritten.extend(try_join_all(rewrites).await?.into_iter().flatten());
        }
        transaction.is_compaction = true;
        transaction.may_have_sorted = !table.clustering_key().is_empty();
        let timeout = if effort == Effort::Background { LOCK_TIMEOUT } else { Duration::MAX };
        let locked =
            tokio::time::timeout(timeout, caller.wait(self.lock_to_commit(&transaction, table.id, storage, effort)))
                .await;
        if !locked.map_err(|_| SqlError::interrupted("the table is being updated"))?? {
            return Ok(Step::default());
        }
        let has_raced = may_have_announced(modified_tables, &lock_names.concat());
        let writes = rewritten.iter().map(|segment| (*segment, RoaringBitmap::from([THE_STATEMENT.0]))).collect();
        transaction.commit(Changes { writes, storages: vec![storage], catalog: Vec::new() }).await?;
        Ok(Step { unfinished: rewritten.into_iter().chain(waiting).collect(), has_raced })
    }

    /// Returns the segment if it wrote anything.
    async fn rewrite(
        &self,
        (segment, fuller_disk): (SegmentId, Option<DiskSpace>),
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
            fuller_disk,
            stamp: snapshot.stamp(segment, &route, Some(own)),
            thorough: matches!(effort, Effort::Vacuum | Effort::Purge(_)),
            sort_before: match effort {
                Effort::Cluster { sort_before, .. } | Effort::Purge(sort_before) => Some(sort_before),
                Effort::Background | Effort::Vacuum => None,
            },
        };
        tokio::select! {
            wrote = self.log.peers.network.call(&route.address, &call) => Ok(wrote?.then_some(segment)),
            () = self.route_lost(segment, &route) => Err(SqlError::interrupted(format!("segment {segment} lost its primary"))),
        }
    }
}

fn may_have_announced(mut announcements: broadcast::Receiver<ObjectId>, tables: &[ObjectId]) -> bool {
    loop {
        match announcements.try_recv() {
            Ok(other) if !tables.contains(&other) => {}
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
