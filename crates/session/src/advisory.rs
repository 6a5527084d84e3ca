//! A session's advisory locks.
//!
//! They outlast its transactions, so the leader knows them as the locks of a transaction of their own, the *holder*,
//! which never writes. The leader knows which are held; how often, and until when, is counted here.
//! Like any transaction, the holder passes to the next leader.
//!
//! Invariant: no statement begins, and nothing commits, once a lock that the session believes it holds has been lost.

use std::collections::BTreeMap;
use std::time::Duration;

use leader::{LeaderHandle, LockFence, LockState, Transaction};
use model::{LockMode, Lockable, ObjectId, Result, SqlError, SqlState, TxnId};

/// Every release tells the leader all that is kept.
const MAX_LOCKS: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lock {
    pub key: Lockable,
    pub is_shared: bool,
}

impl Lock {
    fn mode(self) -> LockMode {
        if self.is_shared { LockMode::Append } else { LockMode::Exclusive }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Until {
    Unlocked,
    /// The transaction's end, or a rollback to one of the savepoints that had been made.
    TransactionEnd {
        savepoints_before: u64,
    },
}

#[derive(Default)]
pub(crate) struct AdvisoryLocks {
    holder: Option<Transaction>,
    /// The writer that the leader knows to be of the holder's session.
    partner: Option<TxnId>,
    /// How many times each must be unlocked.
    of_session: BTreeMap<Lock, u64>,
    /// Each with the number of savepoints that had been made when it was first taken.
    of_transaction: BTreeMap<Lock, u64>,
    /// Whether the leader may have granted a lock that nobody waits for any more.
    is_in_doubt: bool,
    has_released: bool,
}

impl AdvisoryLocks {
    /// Returns whether it was granted within `timeout`. `writer` is the session's other transaction, with the locks
    /// that it can spare.
    pub async fn lock(
        &mut self,
        (leader, session): (&LeaderHandle, &monitor::Handle),
        writer: Option<(&Transaction, &[ObjectId])>,
        lock: Lock,
        until: Until,
        timeout: Option<Duration>,
    ) -> Result<bool> {
        if !self.of_session.contains_key(&lock) && !self.of_transaction.contains_key(&lock) {
            if self.of_session.len() + self.of_transaction.len() >= MAX_LOCKS {
                let message = format!("a session may hold at most {MAX_LOCKS} advisory locks");
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            self.is_in_doubt = true;
            if self.holder.is_none() {
                self.holder = Some(leader.begin().await?);
            }
            if let Some((writer, _)) = writer {
                self.pair_with(writer).await?;
            }
            let holder = self.holder.as_ref().expect("it has begun");
            session.activity().lock_holder = Some(holder.id());
            let spare = writer.map_or(&[][..], |(_, spare)| spare);
            if !holder.lock_sparing(lock.key, lock.mode(), timeout, spare).await? {
                self.release_the_rest();
                return Ok(false);
            }
            self.is_in_doubt = false;
        }
        match until {
            Until::Unlocked => *self.of_session.entry(lock).or_default() += 1,
            Until::TransactionEnd { savepoints_before } => {
                self.of_transaction.entry(lock).or_insert(savepoints_before);
            }
        }
        Ok(true)
    }

    /// It must be called before `writer` waits, or a deadlock by way of these locks would not be found.
    pub async fn pair_with(&mut self, writer: &Transaction) -> Result<()> {
        if let Some(holder) = self.holder.as_ref().filter(|_| self.partner != Some(writer.id())) {
            writer.pair_with(holder).await?;
            self.partner = Some(writer.id());
        }
        Ok(())
    }

    pub fn holds_any(&self) -> bool {
        self.holder.is_some()
    }

    /// The transaction by which the leader knows them, if there are any.
    pub fn holder(&self) -> Option<TxnId> {
        self.holder.as_ref().map(Transaction::id)
    }

    pub fn fence(&self) -> Option<LockFence> {
        self.holder.as_ref().map(Transaction::fence)
    }

    /// Returns whether the session had it.
    pub fn unlock(&mut self, lock: Lock) -> bool {
        let Some(count) = self.of_session.get_mut(&lock) else { return false };
        *count -= 1;
        if *count == 0 {
            self.of_session.remove(&lock);
            self.release_the_rest();
        }
        true
    }

    /// The transaction's locks stay.
    pub fn unlock_all(&mut self) {
        self.of_session.clear();
        self.release_the_rest();
    }

    /// Frees the transaction's locks that were taken after the savepoint with this number. Zero frees them all.
    pub fn roll_back_to(&mut self, savepoint: u64) {
        let before = self.of_transaction.len();
        self.of_transaction.retain(|_, savepoints_before| *savepoints_before < savepoint);
        if self.is_in_doubt || self.of_transaction.len() < before {
            self.release_the_rest();
        }
    }

    fn release_the_rest(&mut self) {
        let Some(holder) = &self.holder else { return };
        (self.is_in_doubt, self.has_released) = (false, true);
        if self.of_session.is_empty() && self.of_transaction.is_empty() {
            (self.holder, self.partner) = (None, None);
        } else {
            let mut kept = LockState::default();
            self.of_session
                .keys()
                .chain(self.of_transaction.keys())
                .for_each(|lock| kept.held.add(lock.key, lock.mode()));
            holder.release_locks_since(&kept);
        }
    }

    /// Waits until other sessions can take the locks that were freed.
    pub async fn await_releases(&mut self, leader: &LeaderHandle) {
        if std::mem::take(&mut self.has_released) {
            leader.await_rollbacks().await;
            if let Some(holder) = &self.holder {
                // If that failed, the next request for a lock says so.
                drop(holder.await_releases().await);
            }
        }
    }

    /// Fails if the locks are known to be lost. During an election that is not known until the next leader is.
    pub fn check_may_be_held(&mut self) -> Result<()> {
        if self.holder.as_ref().is_some_and(Transaction::awaits_successor) {
            return Ok(());
        }
        self.check_holder()
    }

    pub async fn check_are_held(&mut self) -> Result<()> {
        if let Some(holder) = &self.holder {
            holder.follow_leader().await;
        }
        self.check_holder()
    }

    /// The locks are in the leader's memory. In PostgreSQL too, a session does not outlive its locks.
    fn check_holder(&self) -> Result<()> {
        self.holder.as_ref().map_or(Ok(()), Transaction::check_is_linked).map_err(|lost| {
            let message = "terminating connection because its advisory locks were lost in a failover";
            let ends_session = SqlError::new(SqlState::ADMIN_SHUTDOWN, message).hint("Connect again.");
            if self.of_session.is_empty() { lost } else { ends_session }
        })
    }
}
