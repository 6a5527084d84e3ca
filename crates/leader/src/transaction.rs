//! A transaction that may lock and write, as its session's coordinator knows it. The leader has the real one.
//!
//! Invariant: all of a transaction's requests go over the link on which it began, so it never outlives its locks. Only one
//! that holds advisory locks may move to another link, if that has inherited them. A
//! commit is sent at most once, and is called rolled back only on a leader's word, or if it was never sent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coordinator::{Changes, Grant, HeldLocks, LockBatch, LockStatus, outcome_unknown};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use interconnect::CallError;
use model::{CommitNumber, LockMode, Lockable, ObjectId, Result, SqlState, StorageId, TxnId};
use parking_lot::Mutex;
use protocol::TxnStatus;
use tokio::time::{Instant, sleep, timeout};

use crate::handle::RETRY_FOR;
use crate::lease_table::{LeaseId, LinkId, transaction_lost};
use crate::leases::Leases;
use crate::link::{Link, is_transient};
use crate::locator::RETRY_PAUSE;
use crate::requests::{Begin, Commit, GetFreshIds, ListLocks, Lock, LockAll, Pair, ReleaseLocks, Request, Resolve};
use crate::{FreshIds, IdCounts, LeaderHandle, Lease};

/// How long a commit whose answer was lost waits for some leader to say what became of it.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(10);

/// A request that fails later than this had reached the leader.
pub(crate) const LONG_WAIT: Duration = Duration::from_secs(5);

/// Dropping it aborts it, and frees its locks.
pub struct Transaction {
    leader: LeaderHandle,
    link: Arc<Link>,
    id: TxnId,
    /// It is taken only as the transaction ends.
    lease: Option<Lease>,
    locks: Mutex<LockState>,
    batches_made: AtomicU64,
    /// Yields whether every release of locks so far was answered. If one was not, it might yet free a later lock.
    releases: Mutex<Option<Shared<BoxFuture<'static, bool>>>>,
    releases_made: AtomicU64,
    changed_rows: BTreeMap<StorageId, u64>,
}

/// The locks that a transaction had at some moment. Only the leader lists those on rows.
#[derive(Clone, Default, PartialEq)]
pub struct LockState {
    pub held: HeldLocks,
    /// It had the rows of the batches up to this one.
    pub last_batch: u64,
}

impl LockState {
    #[must_use]
    pub fn without(mut self, objects: &[ObjectId]) -> LockState {
        self.held.retain(|locked, _| !matches!(locked, Lockable::Object(object) if objects.contains(&object)));
        self
    }
}

/// How a transaction waits for a batch of locks.
#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    Never,
    InTurn,
    /// It is the one to get 40P01, if it is part of a deadlock.
    GivingWay,
    /// In turn, unless giving up the rows of the batches after this one would end a deadlock.
    SparingRowsAfter(u64),
}

/// Keeps a request that is made under a transaction's locks from any leader that no longer has them.
#[derive(Clone, Copy, PartialEq)]
pub struct LockFence {
    lease: LeaseId,
    link: LinkId,
}

impl LockFence {
    /// A query may outlast its transaction, as that of a cursor does, and then relies on no lock.
    pub(crate) fn check(self, link: &Link, leases: &Leases) -> Result<()> {
        let has_locks = link.id == self.link || link.inherited.iter().any(|(lease, _)| *lease == self.lease);
        if has_locks || !leases.is_live(self.lease) { Ok(()) } else { Err(transaction_lost()) }
    }
}

impl LeaderHandle {
    /// It may wait for a moment, if a switchover needs a gap between writers.
    pub async fn begin(&self) -> Result<Transaction> {
        let (id, link, lease) = self.ask_for_lease(|link, lease| Begin { link: link.id, lease }).await?;
        Ok(Transaction {
            leader: self.clone(),
            link,
            id,
            lease: Some(lease),
            locks: Mutex::default(),
            batches_made: AtomicU64::default(),
            releases: Mutex::default(),
            releases_made: AtomicU64::default(),
            changed_rows: BTreeMap::new(),
        })
    }

    /// Who holds each lock, and who waits for it.
    pub async fn list_locks(&self) -> Result<Vec<LockStatus>> {
        self.await_rollbacks().await;
        Ok(self.ask(|link| ListLocks { link: link.id }).await?.0)
    }

    /// Begins a transaction that will only hold advisory locks. It can outlast a drain of the leader.
    pub async fn begin_lock_holder(&self) -> Result<Transaction> {
        let holder = self.begin().await?;
        holder.lease.as_ref().inspect(|lease| self.locator.leases.note_lock_holder(lease, holder.id));
        Ok(holder)
    }
}

impl Transaction {
    pub fn id(&self) -> TxnId {
        self.id
    }

    /// Fails with 40001 if the transaction has lost its locks. If it has not, it had them when any earlier snapshot was taken.
    pub fn check_is_open(&self) -> Result<()> {
        if self.link.ended.is_cancelled() { Err(transaction_lost()) } else { Ok(()) }
    }

    pub fn fence(&self) -> Option<LockFence> {
        self.lease.as_ref().map(|lease| LockFence { lease: lease.id, link: self.link.id })
    }

    /// Whether its link has ended during a drain, so that the next link may yet inherit its advisory locks.
    pub fn awaits_successor(&self) -> bool {
        self.link.ended.is_cancelled() && self.leader.log.read(|state| state.draining().is_some())
    }

    /// Moves a holder of advisory locks to the present link, if that has inherited them. It then has another id.
    pub fn move_to_successor(&mut self) {
        if !self.link.ended.is_cancelled() {
            return;
        }
        let link = self.leader.locator.latest_link();
        let lease = self.lease.as_ref().map(|lease| lease.id);
        let inherited = link.inherited.iter().find(|(it, _)| Some(*it) == lease).map(|(_, id)| *id);
        if let Some(id) = inherited.filter(|id| *id != self.id) {
            self.id = id;
            self.link = link;
            // The last leader may not have heard of a release.
            self.releases.lock().take();
            self.release_locks_since(&self.locks());
        }
    }

    /// Like [`Transaction::move_to_successor`], after waiting out the election that a drain has caused.
    pub async fn follow_leader(&mut self) {
        if self.awaits_successor() {
            drop(self.leader.locator.link().await);
        }
        self.move_to_successor();
    }

    /// Waits until the leader has done all that [`Transaction::release_locks_since`] has asked.
    pub async fn await_releases(&self) -> Result<()> {
        let releases = self.releases.lock().clone();
        let were_answered = if let Some(releases) = releases { releases.await } else { true };
        if were_answered { Ok(()) } else { Err(transaction_lost()) }
    }

    async fn ask<R: Request>(&self, request: impl Fn() -> R) -> Result<R::Reply> {
        self.await_releases().await?;
        let mut give_up_at = None;
        loop {
            let asked_at = Instant::now();
            match self.link.call(request()).await {
                Err(error) if is_transient(&error) => self.check_is_open()?,
                outcome => return Ok(outcome?),
            }
            // The link has lasted, so the request was waiting for a lock, and this is a new fault.
            if asked_at.elapsed() > LONG_WAIT {
                give_up_at = None;
            }
            if Instant::now() > *give_up_at.get_or_insert(Instant::now() + RETRY_FOR) {
                return Err(transaction_lost());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Waits its turn, and returns whether that came within `timeout`. It fails with 40P01 if it would deadlock.
    /// Dropping the future leaves the queue.
    pub async fn lock(&self, object: impl Into<Lockable>, mode: LockMode, timeout: Option<Duration>) -> Result<bool> {
        self.lock_sparing(object.into(), mode, timeout, &[]).await
    }

    /// The same for a session that can give up the `spare` locks. It is the one to get 40P01 if that would end a deadlock.
    pub async fn lock_sparing(
        &self,
        object: Lockable,
        mode: LockMode,
        timeout: Option<Duration>,
        spare: &[ObjectId],
    ) -> Result<bool> {
        let request = || Lock { link: self.link.id, txn: self.id, object, mode, timeout, spare: spare.to_vec() };
        let is_granted = self.ask(request).await?;
        if is_granted {
            self.locks.lock().held.add(object, mode);
        }
        Ok(is_granted)
    }

    /// The same for many locks, which may be on rows. Also returns the last commit by then.
    pub async fn lock_all(
        &self,
        locks: &[(Lockable, LockMode)],
        wait: Wait,
        timeout: Option<Duration>,
        spare: &[ObjectId],
    ) -> Result<(Grant, CommitNumber)> {
        let number = self.batches_made.fetch_add(1, Ordering::Relaxed) + 1;
        self.locks.lock().last_batch = number;
        let timeout = if wait == Wait::Never { Some(Duration::ZERO) } else { timeout };
        let spares_rows_after = if let Wait::SparingRowsAfter(batch) = wait { Some(batch) } else { None };
        let batch = || LockBatch {
            locks: locks.to_vec(),
            number,
            gives_way: wait == Wait::GivingWay,
            spares_rows_after,
            timeout,
        };
        let (grant, last_commit) =
            self.ask(|| LockAll { link: self.link.id, txn: self.id, batch: batch(), spare: spare.to_vec() }).await?;
        if let Grant::Granted { .. } = grant {
            let held = &mut self.locks.lock().held;
            let listed = locks.iter().filter(|(object, _)| !matches!(object, Lockable::Row { .. }));
            listed.for_each(|&(object, mode)| held.add(object, mode));
        }
        Ok((grant, last_commit))
    }

    /// Lets the search for deadlocks know that neither of the two can end while the other waits.
    pub async fn pair_with(&self, other: &Transaction) -> Result<()> {
        self.ask(|| Pair { link: self.link.id, txn: self.id, other: other.id }).await
    }

    pub fn locks(&self) -> LockState {
        self.locks.lock().clone()
    }

    /// Whether it holds an object, other than a row, in a mode that passes the test.
    pub fn holds(&self, object: impl Into<Lockable>, test: impl Fn(LockMode) -> bool) -> bool {
        self.locks.lock().held.modes_of(object).iter().copied().any(test)
    }

    /// Releases the locks that were taken after `kept` was recorded. The caller must not go on to commit anything that
    /// was written since then.
    pub fn release_locks_since(&self, kept: &LockState) {
        {
            // A lock that it had then may have been given up since.
            let mut locks = self.locks.lock();
            locks.held.retain(|object, mode| kept.held.modes_of(object).contains(&mode));
            locks.last_batch = kept.last_batch;
        }
        let link = self.link.clone();
        let txn = self.id;
        let kept = kept.clone();
        let mut releases = self.releases.lock();
        let number = self.releases_made.fetch_add(1, Ordering::Relaxed) + 1;
        let earlier = releases.take();
        let release = tokio::spawn(async move {
            let were_answered = if let Some(earlier) = earlier { earlier.await } else { true };
            were_answered && release(&link, txn, kept, number).await
        });
        *releases = Some(release.map(|joined| joined.unwrap_or(false)).boxed().shared());
    }

    pub async fn fresh_ids(&self, counts: IdCounts) -> Result<FreshIds> {
        self.ask(|| GetFreshIds { link: self.link.id, txn: self.id, counts }).await
    }

    /// If the transaction commits, every coordinator's statistics will know that so many of these storages' rows changed.
    pub fn note_changed_rows(&mut self, storages: &[StorageId], rows: u64) {
        for storage in storages {
            *self.changed_rows.entry(*storage).or_default() += rows.div_ceil(storages.len() as u64);
        }
    }

    /// Returns once the changes are on both copies of every segment touched, and the decision is in the log.
    /// 08007 means that the outcome is unknown; any other error, that it was rolled back.
    pub async fn commit(mut self, changes: Changes) -> Result<()> {
        self.await_releases().await?;
        let changed_rows = std::mem::take(&mut self.changed_rows).into_iter().collect();
        let reply = self.link.call(Commit { link: self.link.id, txn: self.id, changes, changed_rows }).await;
        // If the request never reached the transaction, this ends it.
        self.lease = None;
        let doubt = match reply {
            Ok(Err(error)) if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => error,
            Ok(outcome) => return outcome.map(drop),
            Err(CallError::NotSent(_)) => return Err(transaction_lost()),
            Err(CallError::Lost(_) | CallError::Refused(_)) => outcome_unknown(self.id),
        };
        match timeout(RESOLUTION_TIMEOUT, self.await_outcome()).await {
            Ok(Ok(TxnStatus::Committed)) => Ok(()),
            Ok(Ok(TxnStatus::Aborted)) => Err(transaction_lost()),
            _ => Err(doubt),
        }
    }

    async fn await_outcome(&self) -> Result<TxnStatus> {
        loop {
            match self.leader.ask(|link| Resolve { link: link.id, txn: self.id }).await?.0 {
                TxnStatus::InProgress => sleep(RETRY_PAUSE).await,
                status => return Ok(status),
            }
        }
    }
}

/// Repeats the request until it is answered, and returns whether it was. If not, the transaction has lost all of its locks.
async fn release(link: &Link, txn: TxnId, kept: LockState, number: u64) -> bool {
    loop {
        let request =
            ReleaseLocks { link: link.id, txn, kept: kept.held.clone(), number, kept_batches: kept.last_batch };
        match link.call(request).await {
            Err(error) if is_transient(&error) && !link.ended.is_cancelled() => sleep(RETRY_PAUSE).await,
            outcome => return outcome.is_ok(),
        }
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.lease.take().into_iter().for_each(Leases::end_transaction);
    }
}
