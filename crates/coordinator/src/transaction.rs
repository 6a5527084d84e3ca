//! A writing transaction, from its first lock to the record that commits it.
//!
//! Committing has two steps. Every touched segment *prepares*: both of its members flush the writes. Then one record
//! goes into the log, and counts only if those members still stand. If a mirror was replaced in between, the segments
//! prepare again. There is no abort record: the copies are told which transactions are open, and drop the rest.
//!
//! Invariant: a transaction stays open, and keeps its locks, for as long as its record might yet be applied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use interconnect::CallError;
use model::catalog::CatalogChange;
use model::version::{self, FormatVersion};
use model::{CommitNumber, Epoch, LockMode, Lockable, Result, SegmentId, Site, SqlError, SqlState};
use model::{ObjectId, StorageId, Term, TxnId};
use parking_lot::Mutex;
use protocol::{
    ClusterState, Command, CommitRecord, Marks, OpenTransactions, Place, Prepare, Rejection, TxnStatus, Vote,
    Watermark, WriteSetDigest,
};
use roaring::RoaringBitmap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::routes::{RECHECK_INTERVAL, no_whole_copy};
use crate::{Grant, HeldLocks, Leader, LockBatch, LockStatus};

const REPREPARE_INTERVAL: Duration = Duration::from_millis(100);

/// The transactions that may yet commit in this term.
pub struct OpenSet(Mutex<Sequences>);

struct Sequences {
    next: u64,
    open: BTreeSet<TxnId>,
}

impl OpenSet {
    pub fn starting_at(first: TxnId) -> OpenSet {
        OpenSet(Mutex::new(Sequences { next: first.sequence, open: BTreeSet::new() }))
    }

    pub fn note(&self, term: Term) -> OpenTransactions {
        let Sequences { next, open } = &*self.0.lock();
        let first = TxnId { term, sequence: 0 };
        let sequences = open.range(first..).map(|txn| txn.sequence).collect();
        OpenTransactions { term, next: *next, sequences, inherited: open.range(..first).copied().collect() }
    }
}

impl Leader {
    pub fn begin(self: &Arc<Self>) -> Transaction {
        let mut sequences = self.open.0.lock();
        let id = TxnId { term: self.term(), sequence: sequences.next };
        sequences.next += 1;
        sequences.open.insert(id);
        self.transaction(id)
    }

    /// Opens a transaction of an earlier term. No copy may have heard from this leader yet.
    pub(crate) fn open_as(self: &Arc<Self>, id: TxnId) -> Transaction {
        self.open.0.lock().open.insert(id);
        self.transaction(id)
    }

    fn transaction(self: &Arc<Self>, id: TxnId) -> Transaction {
        Transaction {
            leader: self.clone(),
            id,
            open: Arc::new(KeptOpen { leader: self.clone(), id, is_in_doubt: false.into() }),
            is_compaction: false,
            may_have_sorted: false,
            has_started: false.into(),
            last_release: Mutex::default(),
        }
    }

    /// Whether a transaction of an earlier term may yet commit.
    pub fn has_inherited_transactions(&self) -> bool {
        self.open.0.lock().open.first().is_some_and(|txn| txn.term < self.term())
    }

    /// Returns false while the segment's switchover is in flight.
    pub(crate) fn try_enter_gate(&self, txn: TxnId, segment: SegmentId) -> bool {
        // An abandoned statement may outlive its transaction, and nothing would then remove it from the gate. Holding
        // this lock keeps the transaction from ending between the check and the entry.
        let sequences = self.open.0.lock();
        let has_ended = !sequences.open.contains(&txn);
        has_ended || self.heartbeats.gate.lock().try_enter(self.heartbeats.now(), txn, segment)
    }

    /// Whether another transaction is waiting for a lock that this one holds.
    pub fn blocks_others(&self, txn: TxnId) -> bool {
        self.locks.blocks_others(txn)
    }

    pub fn list_locks(&self) -> Vec<LockStatus> {
        self.locks.list()
    }

    /// The transaction that began after `count` others of its term.
    pub fn txn_id(&self, term: Term, count: u64) -> TxnId {
        TxnId::new(term, self.applied().state.term_record(term).map_or(0, |record| record.nonce), count)
    }

    /// What became of a transaction of any term. `None` if no such transaction has begun yet.
    /// Even a deposed leader never calls a transaction ended that is not: it can only be slow to.
    pub fn status(&self, txn: TxnId) -> Option<TxnStatus> {
        let open = self.open.note(self.term());
        let has_begun = txn < TxnId { term: open.term, sequence: open.next };
        has_begun.then(|| self.applied().state.status(txn, &open))
    }

    /// Like [`Leader::status`], for a coordinator that is to tell its client. It says `Committed` only once an older log
    /// would be noticed, which takes a commit of this term.
    pub async fn resolve(self: &Arc<Self>, txn: TxnId) -> Result<TxnStatus> {
        self.require_current_log().await?;
        let status = self.status(txn).unwrap_or(TxnStatus::Forgotten);
        if status == TxnStatus::Committed && !self.have_witnessed_all(&self.applied().state).await {
            return Err(outcome_unknown(txn));
        }
        Ok(status)
    }
}

/// A transaction that may write. Dropping it aborts it, frees its locks and, soon, its files.
pub struct Transaction {
    leader: Arc<Leader>,
    id: TxnId,
    open: Arc<KeptOpen>,
    pub(crate) is_compaction: bool,
    /// Whether it is a compaction of a table with a declared order.
    pub(crate) may_have_sorted: bool,
    /// Whether it has been let past [`Transaction::wait_out_drain`].
    has_started: AtomicBool,
    /// The number of the latest call of [`Transaction::release_locks_since`].
    last_release: Mutex<u64>,
}

/// Keeps a transaction open, with its locks, unless it commits.
pub struct KeptOpen {
    leader: Arc<Leader>,
    id: TxnId,
    /// Whether its record has been proposed, and neither applied nor rejected.
    is_in_doubt: AtomicBool,
}

#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// For each segment, the statements that wrote there and were not rolled back.
    pub writes: BTreeMap<SegmentId, RoaringBitmap>,
    /// The tables that those statements wrote.
    pub storages: Vec<StorageId>,
    pub catalog: Vec<CatalogChange>,
}

/// Why a round of prepares did not succeed.
enum Setback {
    /// The membership has changed, or is about to.
    TryAgain,
    Fatal(SqlError),
}

impl Transaction {
    pub fn id(&self) -> TxnId {
        self.id
    }

    /// A coordinator that has not heard of a failed commit may claim the transaction from the next leader. So it must stay
    /// open until that has.
    pub fn keep_open(&self) -> Arc<KeptOpen> {
        self.open.clone()
    }

    /// Called before locking or writing. The first time, it waits for a while if a switchover needs a gap
    /// between writers. It never waits later, when those that the switchover is waiting for may need its locks.
    pub async fn wait_out_drain(&self) {
        let heartbeats = &self.leader.heartbeats;
        if !self.has_started.swap(true, Ordering::Relaxed) {
            while heartbeats.gate.lock().holds_back(heartbeats.now(), self.id) {
                tokio::time::sleep(RECHECK_INTERVAL).await;
            }
        }
    }

    /// Waits its turn; fails with 40P01 if that would be a deadlock. Dropping the future leaves the queue.
    pub async fn lock(&self, object: impl Into<Lockable>, mode: LockMode) -> Result<()> {
        self.leader.while_leading(self.leader.locks.acquire(self.id, object, mode)).await
    }

    /// The same for many locks, which may be on rows.
    pub async fn lock_all(&self, batch: &LockBatch) -> Result<Grant> {
        self.leader.while_leading(self.leader.locks.acquire_all(self.id, batch)).await
    }

    /// Names the locks that its session can do without, if that ends a deadlock. Its wait then fails with 40P01.
    pub fn offer(&self, spare: Vec<ObjectId>) {
        self.leader.locks.offer(self.id, spare);
    }

    /// Returns whether the lock was free.
    pub fn try_lock(&self, object: Lockable, mode: LockMode) -> bool {
        self.leader.locks.try_acquire(self.id, object, mode)
    }

    /// Keeps the advisory locks of its session from being given to another until this transaction has ended.
    pub fn share_partners_locks(&self) {
        self.leader.locks.share_partners_locks(self.id);
    }

    /// Lets the search for deadlocks know that `other` is of the same session.
    pub fn pair_with(&self, other: TxnId) {
        self.leader.locks.pair(self.id, other);
    }

    pub fn locks(&self) -> HeldLocks {
        self.leader.locks.held_by(self.id)
    }

    /// Releases the locks that were taken after `kept` was recorded. The caller must not go on to commit anything that
    /// was written since then. Calls are numbered from one, so that one which comes again frees no later lock. Zero is
    /// from an older build, which never repeats one.
    pub fn release_locks_since(&self, kept: &HeldLocks, kept_batches: u64, number: u64) {
        let mut last = self.last_release.lock();
        if number == 0 || number > *last {
            *last = number;
            self.leader.locks.release_since(self.id, kept, kept_batches);
        }
    }

    /// For a transaction that can no longer commit, but is not dropped yet. Its waits end too.
    pub fn release_all_locks(&self) {
        self.leader.locks.release_all(self.id);
    }

    /// Returns once the changes are on both copies of every segment touched, and the decision is in the log.
    /// 08007 means that the outcome is unknown; any other error, that it was rolled back.
    /// Dropping the future does not stop the commit.
    pub async fn commit(self, mut changes: Changes) -> Result<CommitNumber> {
        changes.storages.sort_unstable();
        changes.storages.dedup();
        let room = self.leader.room.reserve(&self.leader.log.applied, &changes.catalog, changes.storages.len())?;
        let pending_ddl = self.leader.admit_ddl(&changes.catalog).await?;
        let id = self.id;
        let (answer, outcome) = oneshot::channel();
        let leader = self.leader.clone();
        self.leader.runtime.clone().spawn(async move {
            let mut answer = Some(answer);
            let outcome = self.drive_commit(&changes, &mut answer).await;
            drop((room, pending_ddl));
            if let (true, Ok(commit)) = (self.may_have_sorted, &outcome) {
                changes.writes.keys().for_each(|segment| leader.heartbeats.gate.lock().note_sort(*segment, *commit));
            }
            leader.written_storages.lock().extend(&changes.storages);
            let modifying = [LockMode::ModifyRows, LockMode::Modify, LockMode::Exclusive];
            self.locks().objects_in(&modifying).for_each(|table| _ = leader.modified_tables.send(table));
            if let (false, Ok(commit)) = (changes.writes.is_empty(), &outcome) {
                leader.locks.note_commit(id, *commit, self.is_compaction);
            }
            // The client's next statement must find the locks free.
            if outcome.is_ok() {
                self.open.end();
            }
            drop(self);
            let outcome = match outcome {
                Ok(commit) if !changes.writes.is_empty() || !changes.catalog.is_empty() => {
                    let watermark = Watermark { applied: commit, txn: id };
                    let is_witnessed = leader.have_witnessed(watermark, !changes.writes.is_empty()).await;
                    if is_witnessed {
                        Ok(commit)
                    } else {
                        Err(in_doubt(id, "too few hosts recorded the COMMIT before a failover or a time-out"))
                    }
                }
                nothing_changed => nothing_changed,
            };
            answer.map(|answer| answer.send(outcome))
        });
        outcome.await.unwrap_or_else(|_| Err(outcome_unknown(id)))
    }

    /// A session takes its turns before it sends its commit, so that the next leader is told of them. One of release 0.5 does not.
    pub(crate) fn missing_turns(&self) -> Vec<(Lockable, LockMode)> {
        self.locks().missing_turns(self.leader.applied().state.catalog(), self.is_compaction)
    }

    /// Drops `answer` if the client should stop waiting while the record is still in doubt.
    async fn drive_commit(
        &self,
        changes: &Changes,
        answer: &mut Option<oneshot::Sender<Result<CommitNumber>>>,
    ) -> Result<CommitNumber> {
        let leader = self.leader.clone();
        if !changes.writes.is_empty() {
            for (turn, mode) in self.missing_turns() {
                self.lock(turn, mode).await?;
            }
        }
        let marks = version::allows(FormatVersion::V7)
            .then(|| if changes.writes.is_empty() { Marks::default() } else { leader.locks.marks_of(self.id) });
        let inherited_in = Some(leader.term()).filter(|term| *term != self.id.term);
        // An earlier leader may have asked any primary.
        let first_asked_in = if inherited_in.is_some() { Epoch(0) } else { leader.applied().state.epoch() };
        loop {
            let (prepared_in, digests) = leader.while_leading(self.prepare(changes, first_asked_in)).await?;
            if !changes.writes.is_empty() {
                pause_points::reach("commit").await;
            }
            let record = CommitRecord {
                txn: self.id,
                prepared_in,
                segments: changes.writes.keys().map(|segment| u32::from(segment.0)).collect(),
                storages: changes.storages.clone(),
                catalog: changes.catalog.clone(),
                digests,
                inherited_in,
                marks: marks.clone(),
            };
            let command = Command::Commit(record);
            let _room_in_log = leader.while_leading(async { Ok(leader.log.await_room_for(&command).await) }).await?;
            leader.refuse_if_log_has_lost_commits().await?;
            debug_assert!(
                leader.open.0.lock().open.contains(&self.id),
                "a transaction must still be open when its commit record is proposed"
            );
            self.open.is_in_doubt.store(true, Ordering::Relaxed);
            let mut proposal = std::pin::pin!(leader.log.propose(leader.term(), vec![command]));
            let outcomes = match leader.while_leading(async { Ok(proposal.as_mut().await) }).await {
                Ok(outcomes) => outcomes,
                Err(_) => {
                    answer.take();
                    proposal.await
                }
            };
            let outcome = outcomes.and_then(|mut outcomes| outcomes.pop()).ok_or_else(|| outcome_unknown(self.id))?;
            self.open.is_in_doubt.store(false, Ordering::Relaxed);
            match outcome {
                Ok(commit) => return Ok(commit),
                Err(Rejection::Failed(error)) => return Err(error),
                Err(Rejection::Superseded) => {}
            }
        }
    }

    /// Returns the epoch in which every touched segment has prepared, and the digests that came with the votes.
    async fn prepare(
        &self,
        changes: &Changes,
        first_asked_in: Epoch,
    ) -> Result<(Epoch, Vec<(SegmentId, WriteSetDigest)>)> {
        let leader = &self.leader;
        let mut unmirrored_since = None;
        loop {
            let applied = leader.applied();
            let state = &applied.state;
            let has_changed = |now: &ClusterState| {
                changes.writes.keys().any(|segment| now.membership(*segment).epoch > state.epoch())
            };
            match state.prepares(self.id, &changes.writes, first_asked_in) {
                Ok(prepares) => {
                    unmirrored_since = None;
                    let votes = try_join_all(prepares.into_iter().map(|(place, prepare)| self.ask(place, prepare)));
                    tokio::select! {
                        votes = votes => match votes {
                            Ok(digests) => return Ok((state.epoch(), digests.into_iter().flatten().collect())),
                            Err(Setback::Fatal(error)) => return Err(error),
                            Err(Setback::TryAgain) => {}
                        },
                        changed = leader.membership_where(has_changed) => changed?,
                    }
                }
                Err(segment) if state.membership(segment).primary.is_none() => return Err(no_whole_copy(segment)),
                Err(segment)
                    if unmirrored_since.get_or_insert_with(Instant::now).elapsed()
                        > leader.failover_timeout_scale() =>
                {
                    return Err(SqlError::unavailable(Site::Segment(segment))
                        .detail("It has no mirror, and a write is never acknowledged on one copy."));
                }
                Err(_) => {}
            }
            let _changed_or_due = timeout(REPREPARE_INTERVAL, leader.membership_where(has_changed)).await;
        }
    }

    async fn ask(&self, primary: Place, prepare: Prepare) -> Result<Option<(SegmentId, WriteSetDigest)>, Setback> {
        match self.leader.log.peers.network.call(&self.leader.address_of(primary), &prepare).await {
            Ok(Vote::Prepared) => Ok(None),
            Ok(Vote::PreparedAs(digest)) => Ok(Some((prepare.segment, digest))),
            Ok(Vote::Superseded) | Err(CallError::NotSent(_) | CallError::Lost(_)) => Err(Setback::TryAgain),
            Err(CallError::Refused(error)) => Err(Setback::Fatal(error)),
        }
    }
}

impl KeptOpen {
    fn end(&self) {
        // A deposed leader drops every transaction, and must not tell a copy so. Its successor may have inherited it.
        if !self.leader.is_deposed() {
            self.leader.open.0.lock().open.remove(&self.id);
        }
        self.leader.heartbeats.gate.lock().leave(self.id);
        self.leader.locks.release_all(self.id);
    }
}

impl Drop for KeptOpen {
    fn drop(&mut self) {
        if !*self.is_in_doubt.get_mut() {
            self.end();
        }
    }
}

pub fn outcome_unknown(txn: TxnId) -> SqlError {
    in_doubt(txn, "the coordinator failed over during COMMIT")
}

fn in_doubt(txn: TxnId, reason: &str) -> SqlError {
    SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, reason)
        .detail(format!("Transaction {txn} may or may not have committed."))
        .hint("Before running it again, look for its rows, or give pg_xact_status the id from pg_current_xact_id.")
}
