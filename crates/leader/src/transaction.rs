//! A transaction that may lock and write, as its session's coordinator knows it. The leader has the real one.
//!
//! Invariant: a transaction's requests go only over the link on which it began, or one that has taken it over, so it never
//! outlives its locks. A grant counts only once it is in this coordinator's [`protocol::Custody`]. A commit is sent at
//! most once to each leader, and is called rolled back only on a leader's word, or if it was never sent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coordinator::{Changes, Grant, HeldLocks, Holding, LockBatch, LockStatus, outcome_unknown};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use model::{CommitNumber, LockMode, Lockable, ObjectId, Result, SqlState, StorageId, Term, TxnId};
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
    tether: Tether,
    /// It is taken only as the transaction ends.
    lease: Option<Lease>,
    locks: Mutex<LockState>,
    batches_made: AtomicU64,
    /// Yields whether every release of locks so far was answered. If one was not, it might yet free a later lock.
    releases: Mutex<Option<Shared<BoxFuture<'static, bool>>>>,
    releases_made: AtomicU64,
    changed_rows: BTreeMap<StorageId, u64>,
}

/// Finds the link that has a transaction now.
#[derive(Clone)]
struct Tether {
    leader: LeaderHandle,
    id: TxnId,
    fence: LockFence,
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
    pub(crate) lease: LeaseId,
    /// The link on which the transaction began.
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
        let (id, link, lease) = loop {
            let (id, link, lease) = self.ask_for_lease(|link, lease| Begin { link: link.id, lease }).await?;
            if self.locator.leases.custody.lock().begin(lease.id.0, id) && !link.ended.is_cancelled() {
                break (id, link, lease);
            }
            link.ended.cancelled().await;
        };
        Ok(Transaction {
            tether: Tether { leader: self.clone(), id, fence: LockFence { lease: lease.id, link: link.id } },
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
}

impl Tether {
    fn is_on(&self, link: &Link) -> bool {
        link.id == self.fence.link || link.inherited.contains(&(self.fence.lease, self.id))
    }

    /// Waits out an election. Fails with 40001 if the transaction has lost its locks, or no leader comes.
    async fn link(&self) -> Result<Arc<Link>> {
        let locator = &self.leader.locator;
        let mut link = locator.latest_link();
        while self.is_on(&link) {
            if !link.ended.is_cancelled() {
                return Ok(link);
            }
            link = Box::pin(locator.link()).await.map_err(|_| transaction_lost())?;
        }
        Err(transaction_lost())
    }

    fn note_grant(&self, link: &Link, grant: impl FnOnce(&mut Holding)) -> bool {
        self.leader.locator.leases.note_grant(self.fence.lease, link, grant)
    }

    /// Repeats the request until it is answered, and returns whether it was. If not, the transaction has lost all of its locks.
    async fn release(&self, kept: LockState, number: u64) -> bool {
        while let Ok(link) = self.link().await {
            let kept_batches = kept.last_batch;
            let request = ReleaseLocks { link: link.id, txn: self.id, kept: kept.held.clone(), number, kept_batches };
            match link.call(request).await {
                Err(error) if is_transient(&error) || link.ended.is_cancelled() => sleep(RETRY_PAUSE).await,
                // A later leader has asked meanwhile, and may have been told of the locks.
                Ok(()) if !self.note_grant(&link, |_| ()) => link.ended.cancelled().await,
                outcome => return outcome.is_ok(),
            }
        }
        false
    }
}

impl Transaction {
    pub fn id(&self) -> TxnId {
        self.tether.id
    }

    /// Fails with 40001 if the transaction has lost its locks. If it has not, it had them when any earlier snapshot was taken.
    pub async fn check_is_open(&self) -> Result<()> {
        self.tether.link().await.map(drop)
    }

    /// The same without waiting, so it also fails while there is no link.
    pub fn check_is_linked(&self) -> Result<()> {
        let link = self.tether.leader.locator.latest_link();
        if self.tether.is_on(&link) && !link.ended.is_cancelled() { Ok(()) } else { Err(transaction_lost()) }
    }

    pub fn fence(&self) -> LockFence {
        self.tether.fence
    }

    /// Whether its link has ended, and the next may yet take over its advisory locks.
    pub fn awaits_successor(&self) -> bool {
        self.tether.leader.locator.latest_link().ended.is_cancelled()
    }

    /// Waits out an election, if there is one.
    pub async fn follow_leader(&self) {
        if self.awaits_successor() {
            drop(self.tether.leader.locator.link().await);
        }
    }

    /// Waits until the leader has done all that [`Transaction::release_locks_since`] has asked.
    pub async fn await_releases(&self) -> Result<()> {
        let releases = self.releases.lock().clone();
        let were_answered = if let Some(releases) = releases { releases.await } else { true };
        if were_answered { Ok(()) } else { Err(transaction_lost()) }
    }

    /// `note` records what the reply has granted.
    async fn ask<R: Request>(
        &self,
        request: impl Fn(LinkId) -> R,
        note: impl Fn(&R::Reply, &mut Holding),
    ) -> Result<R::Reply> {
        self.await_releases().await?;
        let mut give_up_at = None;
        loop {
            let asked_at = Instant::now();
            let link = self.tether.link().await?;
            match link.call(request(link.id)).await {
                Ok(reply) if self.tether.note_grant(&link, |holding| note(&reply, holding)) => return Ok(reply),
                Ok(_) => link.ended.cancelled().await,
                Err(error) if is_transient(&error) || link.ended.is_cancelled() => {}
                Err(error) => return Err(error.into()),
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
        let left = time_left_of(timeout);
        let request = |link| Lock { link, txn: self.id(), object, mode, timeout: left(), spare: spare.to_vec() };
        let note = |is_granted: &bool, holding: &mut Holding| {
            if *is_granted {
                holding.locks.add(object, mode);
            }
        };
        let is_granted = self.ask(request, note).await?;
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
        let left = time_left_of(if wait == Wait::Never { Some(Duration::ZERO) } else { timeout });
        let spares_rows_after = if let Wait::SparingRowsAfter(batch) = wait { Some(batch) } else { None };
        let batch = || LockBatch {
            locks: locks.to_vec(),
            number,
            gives_way: wait == Wait::GivingWay,
            spares_rows_after,
            timeout: left(),
        };
        let request = |link| LockAll { link, txn: self.id(), batch: batch(), spare: spare.to_vec() };
        let note = |(grant, _): &(Grant, _), holding: &mut Holding| {
            for &(object, mode) in locks.iter().filter(|_| matches!(grant, Grant::Granted { .. })) {
                match object {
                    Lockable::Row { .. } => _ = holding.rows.entry((object, mode)).or_insert(number),
                    _ => holding.locks.add(object, mode),
                }
            }
        };
        let (grant, last_commit) = self.ask(request, note).await?;
        if let Grant::Granted { .. } = grant {
            let held = &mut self.locks.lock().held;
            let listed = locks.iter().filter(|(object, _)| !matches!(object, Lockable::Row { .. }));
            listed.for_each(|&(object, mode)| held.add(object, mode));
        }
        Ok((grant, last_commit))
    }

    /// Lets the search for deadlocks know that neither of the two can end while the other waits.
    pub async fn pair_with(&self, other: &Transaction) -> Result<()> {
        let request = |link| Pair { link, txn: self.id(), other: other.id() };
        self.ask(request, |(), holding| holding.partner = Some(other.id())).await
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
        let tether = self.tether.clone();
        tether.leader.locator.leases.custody.lock().note_release(tether.fence.lease.0, |holding| {
            holding.locks.retain(|object, mode| kept.held.modes_of(object).contains(&mode));
            holding.rows.retain(|_, batch| *batch <= kept.last_batch);
        });
        let kept = kept.clone();
        let mut releases = self.releases.lock();
        let number = self.releases_made.fetch_add(1, Ordering::Relaxed) + 1;
        let earlier = releases.take();
        let release = tokio::spawn(async move {
            let were_answered = if let Some(earlier) = earlier { earlier.await } else { true };
            were_answered && tether.release(kept, number).await
        });
        *releases = Some(release.map(|joined| joined.unwrap_or(false)).boxed().shared());
    }

    pub async fn fresh_ids(&self, counts: IdCounts) -> Result<FreshIds> {
        let note = |ids: &FreshIds, holding: &mut Holding| {
            holding.ids.extend(ids.objects.iter().map(|id| id.0).chain(ids.roles.iter().map(|id| id.0)));
        };
        self.ask(|link| GetFreshIds { link, txn: self.id(), counts }, note).await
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
        if !changes.writes.is_empty() {
            self.take_turns().await?;
        }
        let txn = self.id();
        let changed_rows: Vec<_> = std::mem::take(&mut self.changed_rows).into_iter().collect();
        let mut doubt = None;
        loop {
            let link = self.tether.link().await.map_err(|lost| doubt.clone().unwrap_or(lost))?;
            if !self.tether.note_grant(&link, |holding| holding.is_committing = true) {
                link.ended.cancelled().await;
                continue;
            }
            let request = Commit { link: link.id, txn, changes: changes.clone(), changed_rows: changed_rows.clone() };
            let error = match link.call(request).await {
                Ok(Ok(_)) => break,
                Ok(Err(error)) if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => error,
                Ok(Err(error)) => return Err(error),
                Err(_) => outcome_unknown(txn),
            };
            match timeout(RESOLUTION_TIMEOUT, Box::pin(self.await_outcome(link.term))).await {
                Ok(Ok(TxnStatus::Committed)) => break,
                Ok(Ok(TxnStatus::Aborted)) => return Err(transaction_lost()),
                Ok(Ok(TxnStatus::InProgress)) => doubt = Some(error),
                _ => return Err(error),
            }
        }
        // The commit has freed its locks, so nobody need wait until the leader hears of this.
        self.lease = None;
        Ok(())
    }

    /// The turns to commit are asked for like any lock, so that a later leader is told exactly who had them.
    async fn take_turns(&self) -> Result<()> {
        let held = self.locks().held;
        let turns = self.tether.leader.log.read(|state| held.missing_turns(state.catalog(), false));
        if !turns.is_empty() {
            let (grant, _) = Box::pin(self.lock_all(&turns, Wait::InTurn, None, &[])).await?;
            assert!(matches!(grant, Grant::Granted { .. }), "a wait without a limit, and for no row, ends in a grant");
        }
        Ok(())
    }

    /// For a commit that was sent in a term. It is `InProgress` only if a later leader has the transaction, and so can commit it.
    async fn await_outcome(&mut self, sent_in: Term) -> Result<TxnStatus> {
        let txn = self.id();
        loop {
            let (status, link) = self.tether.leader.ask(|link| Resolve { link: link.id, txn }).await?;
            let is_inherited = link.term > sent_in && self.lease.is_some() && self.tether.is_on(&link);
            if status != TxnStatus::InProgress || is_inherited {
                return Ok(status);
            }
            // If the request never reached the transaction, or has failed, this ends it.
            self.lease = None;
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// A request that is made again, as after an election, waits only for the rest of its time.
fn time_left_of(timeout: Option<Duration>) -> impl Fn() -> Option<Duration> {
    let began = Instant::now();
    move || timeout.map(|timeout| timeout.saturating_sub(began.elapsed()))
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.lease.take().into_iter().for_each(Leases::end_transaction);
    }
}
