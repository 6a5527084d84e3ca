//! Table locks, and the search for deadlocks among them.
//!
//! Each object has holders and a queue. A request waits for every holder and every earlier waiter that it conflicts
//! with, so a stream of appenders cannot starve a DROP. All locks live in the leader's memory and end with its term.
//!
//! Invariant: the waits-for graph has no cycle. Only a new wait can close one, so the search runs then, and no timer
//! is needed. A cycle that exists only because of queue order is broken as in PostgreSQL, by letting a waiter jump
//! the queue. Any other costs the newest waiter its transaction.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use model::{LockMode, ObjectId, Result, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The locks that a transaction had at some moment.
#[derive(Clone, Default)]
pub struct HeldLocks(pub(crate) BTreeMap<ObjectId, LockMode>);

impl HeldLocks {
    pub fn bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(ObjectId, LockMode)>()
    }

    pub fn add(&mut self, object: ObjectId, mode: LockMode) {
        let held = self.0.entry(object).or_insert(mode);
        *held = mode.max(*held);
    }

    /// The tables whose rows the holder may update or delete.
    pub(crate) fn modifiable(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().filter(|(_, mode)| **mode >= LockMode::Modify).map(|(table, _)| *table)
    }
}

#[derive(Default)]
pub struct LockManager {
    table: Mutex<LockTable>,
}

impl LockManager {
    /// Dropping the future leaves the queue.
    pub async fn acquire(&self, txn: TxnId, object: ObjectId, mode: LockMode) -> Result<()> {
        let granted = self.table.lock().request(txn, object, mode)?;
        let _place = QueuePlace { manager: self, txn, object };
        granted.await.map_err(|_| SqlError::internal("a transaction ended while it waited for a lock"))
    }

    pub fn held_by(&self, txn: TxnId) -> HeldLocks {
        let table = self.table.lock();
        let with_mode = |object: &ObjectId| Some((*object, *table.locks.get(object)?.holders.get(&txn)?));
        HeldLocks(table.objects_of.get(&txn).into_iter().flatten().filter_map(with_mode).collect())
    }

    pub fn blocks_others(&self, txn: TxnId) -> bool {
        let table = self.table.lock();
        let mut locks = table.objects_of.get(&txn).into_iter().flatten().filter_map(|object| table.locks.get(object));
        locks.any(|lock| (0..lock.queue.len()).any(|position| lock.conflicting_holders(position).any(|it| it == txn)))
    }

    pub fn release_all(&self, txn: TxnId) {
        self.release_since(txn, &HeldLocks::default());
    }

    /// Gives up the locks that were taken after `kept` was noted, and weakens those that were upgraded.
    pub fn release_since(&self, txn: TxnId, kept: &HeldLocks) {
        let mut table = self.table.lock();
        for object in table.objects_of.remove(&txn).unwrap_or_default() {
            let kept = kept.0.get(&object).copied();
            table.update(object, |lock| {
                let held = lock.holders.remove(&txn);
                lock.holders.extend(held.min(kept).map(|mode| (txn, mode)));
                lock.queue.retain(|waiter| waiter.txn != txn);
            });
            if kept.is_some() {
                table.objects_of.entry(txn).or_default().insert(object);
            }
        }
    }
}

struct QueuePlace<'a> {
    manager: &'a LockManager,
    txn: TxnId,
    object: ObjectId,
}

impl Drop for QueuePlace<'_> {
    fn drop(&mut self) {
        self.manager.table.lock().leave_queue(self.txn, self.object);
    }
}

#[derive(Default)]
struct LockTable {
    locks: HashMap<ObjectId, Lock>,
    /// Everything that a transaction has asked for, whether or not it was granted.
    objects_of: HashMap<TxnId, HashSet<ObjectId>>,
}

#[derive(Default)]
struct Lock {
    /// The strongest mode that each holds. It conflicts with all that a weaker one does.
    holders: HashMap<TxnId, LockMode>,
    queue: VecDeque<Waiter>,
}

struct Waiter {
    txn: TxnId,
    mode: LockMode,
    wake: oneshot::Sender<()>,
}

impl LockTable {
    fn request(&mut self, txn: TxnId, object: ObjectId, mode: LockMode) -> Result<oneshot::Receiver<()>> {
        let (wake, granted) = oneshot::channel();
        self.objects_of.entry(txn).or_default().insert(object);
        self.update(object, |lock| {
            // Those in the queue may be waiting for this very holder, so it must not wait behind them.
            let position = if lock.holders.contains_key(&txn) { 0 } else { lock.queue.len() };
            lock.queue.insert(position, Waiter { txn, mode, wake });
        });
        while let Some(cycle) = self.cycle_through(txn) {
            if !cycle.iter().any(|member| self.jump_queue(*member)) {
                self.leave_queue(txn, object);
                return Err(deadlock(&cycle));
            }
        }
        Ok(granted)
    }

    fn leave_queue(&mut self, txn: TxnId, object: ObjectId) {
        self.update(object, |lock| lock.queue.retain(|waiter| waiter.txn != txn));
    }

    /// Changes a lock, and then grants it to whoever no longer has to wait.
    fn update(&mut self, object: ObjectId, change: impl FnOnce(&mut Lock)) {
        let lock = self.locks.entry(object).or_default();
        change(lock);
        let mut position = 0;
        while position < lock.queue.len() {
            if lock.blockers(position).next().is_none() {
                lock.grant(position);
            } else {
                position += 1;
            }
        }
        if lock.holders.is_empty() {
            assert!(lock.queue.is_empty(), "nobody waits for a lock that nobody holds");
            self.locks.remove(&object);
        }
    }

    /// The object that this transaction waits for, and its position in the queue.
    fn wait_of(&self, txn: TxnId) -> Option<(ObjectId, usize)> {
        self.objects_of.get(&txn)?.iter().find_map(|object| {
            Some((*object, self.locks.get(object)?.queue.iter().position(|waiter| waiter.txn == txn)?))
        })
    }

    /// Grants a waiter its lock if only other waiters are in its way.
    fn jump_queue(&mut self, txn: TxnId) -> bool {
        let Some((object, position)) = self.wait_of(txn) else { return false };
        let may_jump = self.locks[&object].conflicting_holders(position).next().is_none();
        if may_jump {
            self.update(object, |lock| lock.grant(position));
        }
        may_jump
    }

    /// A chain of waits that leads from `start` back to it.
    fn cycle_through(&self, start: TxnId) -> Option<Vec<TxnId>> {
        let mut reached_from = HashMap::new();
        let mut frontier = VecDeque::from([start]);
        while let Some(txn) = frontier.pop_front() {
            let Some((object, position)) = self.wait_of(txn) else { continue };
            for blocker in self.locks[&object].blockers(position) {
                if blocker == start {
                    let mut cycle: Vec<_> =
                        std::iter::successors(Some(txn), |at| reached_from.get(at).copied()).collect();
                    cycle.reverse();
                    return Some(cycle);
                }
                reached_from.entry(blocker).or_insert_with(|| {
                    frontier.push_back(blocker);
                    txn
                });
            }
        }
        None
    }
}

impl Lock {
    fn conflicting_holders(&self, position: usize) -> impl Iterator<Item = TxnId> {
        let waiter = &self.queue[position];
        let conflicting =
            self.holders.iter().filter(|(txn, held)| **txn != waiter.txn && held.conflicts_with(waiter.mode));
        conflicting.map(|(txn, _)| *txn)
    }

    fn blockers(&self, position: usize) -> impl Iterator<Item = TxnId> {
        let mode = self.queue[position].mode;
        let earlier = self.queue.range(..position).filter(move |other| other.mode.conflicts_with(mode));
        self.conflicting_holders(position).chain(earlier.map(|other| other.txn))
    }

    fn grant(&mut self, position: usize) {
        assert!(
            self.conflicting_holders(position).next().is_none(),
            "a lock must not be granted while another transaction holds it in a conflicting mode"
        );
        let Some(waiter) = self.queue.remove(position) else { return };
        let held = self.holders.entry(waiter.txn).or_insert(waiter.mode);
        *held = waiter.mode.max(*held);
        // A waiter that has just given up holds the lock until its transaction ends, which harms nobody.
        let _ = waiter.wake.send(());
    }
}

fn deadlock(cycle: &[TxnId]) -> SqlError {
    let waits = cycle.iter().zip(cycle.iter().cycle().skip(1));
    let waits: Vec<_> = waits.map(|(txn, next)| format!("Transaction {txn} waits for transaction {next}.")).collect();
    SqlError::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
        .detail(waits.join("\n"))
        .hint("Run the transaction again. Transactions that write tables in the same order do not deadlock.")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use model::LockMode::{Append, Exclusive, Modify};
    use model::Term;

    use super::*;

    type Request<'a> = BoxFuture<'a, Result<()>>;

    fn txn(sequence: u64) -> TxnId {
        TxnId { term: Term(1), sequence }
    }

    fn holds(locks: &LockManager, sequence: u64, object: u32, mode: LockMode) {
        assert_eq!(locks.acquire(txn(sequence), ObjectId(object), mode).now_or_never(), Some(Ok(())));
    }

    fn waits(locks: &LockManager, sequence: u64, object: u32, mode: LockMode) -> Request<'_> {
        let mut request = locks.acquire(txn(sequence), ObjectId(object), mode).boxed();
        assert_eq!((&mut request).now_or_never(), None);
        request
    }

    fn deadlocks(locks: &LockManager, sequence: u64, object: u32, mode: LockMode) {
        let refusal = locks.acquire(txn(sequence), ObjectId(object), mode).now_or_never().unwrap().unwrap_err();
        assert_eq!(refusal.state, SqlState::DEADLOCK_DETECTED);
    }

    fn is_granted(request: &mut Request) -> bool {
        request.now_or_never() == Some(Ok(()))
    }

    #[test]
    fn appenders_share_a_table_with_one_modifier() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Append);
        holds(&locks, 2, 7, Modify);
        let mut second = waits(&locks, 3, 7, Modify);
        holds(&locks, 4, 7, Append);
        locks.release_all(txn(2));
        assert!(is_granted(&mut second));
    }

    #[test]
    fn later_appenders_cannot_starve_a_drop_but_a_holder_passes_it() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Append);
        let mut drop_table = waits(&locks, 2, 7, Exclusive);
        let mut late = waits(&locks, 3, 7, Append);
        holds(&locks, 1, 7, Modify);
        locks.release_all(txn(1));
        assert!(is_granted(&mut drop_table));
        assert!(!is_granted(&mut late));
    }

    #[test]
    fn a_cancelled_waiter_stops_blocking_those_behind_it() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Append);
        let cancelled = waits(&locks, 2, 7, Exclusive);
        let mut behind = waits(&locks, 3, 7, Append);
        drop(cancelled);
        assert!(is_granted(&mut behind));
    }

    #[test]
    fn the_wait_that_closes_a_cycle_is_refused_and_the_others_go_on() {
        let locks = LockManager::default();
        (1..=3).for_each(|n| holds(&locks, n, n as u32, Modify));
        let _first = waits(&locks, 1, 2, Modify);
        let mut second = waits(&locks, 2, 3, Modify);
        deadlocks(&locks, 3, 1, Modify);
        locks.release_all(txn(3));
        assert!(is_granted(&mut second));
    }

    #[test]
    fn two_upgrades_of_one_table_deadlock() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Append);
        holds(&locks, 2, 7, Append);
        let _first = waits(&locks, 1, 7, Exclusive);
        deadlocks(&locks, 2, 7, Exclusive);
    }

    #[test]
    fn a_cycle_made_only_by_queue_order_costs_nobody_a_transaction() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Append);
        holds(&locks, 3, 8, Modify);
        let _drop_table = waits(&locks, 2, 7, Exclusive);
        let mut queued_behind_drop = waits(&locks, 3, 7, Append);
        let _closes_cycle = waits(&locks, 1, 8, Modify);
        assert!(is_granted(&mut queued_behind_drop));
    }

    #[test]
    fn nothing_is_kept_for_ended_transactions() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Exclusive);
        drop(waits(&locks, 2, 7, Append));
        locks.release_all(txn(2));
        locks.release_all(txn(1));
        let table = locks.table.lock();
        assert!(table.locks.is_empty() && table.objects_of.is_empty());
    }
}
