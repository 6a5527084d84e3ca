//! Table locks and advisory locks, and the search for deadlocks among them.
//!
//! Each object has holders and a queue. A request waits for every holder and every earlier waiter that it conflicts
//! with, so a stream of appenders cannot starve a DROP. All locks live in the leader's memory and end with its term,
//! unless [`crate::succession`] passes them on.
//!
//! Invariant: the waits-for graph has no cycle. Only a new wait can close one, so the search runs then, and no timer
//! is needed. A cycle that exists only because of queue order is broken as in PostgreSQL, by letting a waiter jump
//! the queue. A compaction that is part of one gives way, and so does a waiter that can spare the lock by which it is part
//! of it. Any other cycle costs the newest waiter its transaction.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use model::{LockMode, Lockable, ObjectId, Result, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::LockHolders;

/// A lock counts as polled for this long after it has refused a try.
const POLL_REMEMBERED: Duration = Duration::from_secs(1);

/// The locks that a transaction had at some moment.
#[derive(Clone, Default, PartialEq)]
pub struct HeldLocks(pub(crate) BTreeMap<Lockable, Vec<LockMode>>);

impl HeldLocks {
    pub fn bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(Lockable, Vec<LockMode>)>()
    }

    pub fn add(&mut self, object: Lockable, mode: LockMode) {
        let modes = self.0.entry(object).or_default();
        if !modes.contains(&mode) {
            modes.push(mode);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Lockable, LockMode)> {
        self.0.iter().flat_map(|(object, modes)| modes.iter().map(|mode| (*object, *mode)))
    }

    #[must_use]
    pub fn without(mut self, objects: &[ObjectId]) -> HeldLocks {
        self.0.retain(|locked, _| !matches!(locked, Lockable::Object(object) if objects.contains(object)));
        self
    }

    /// The tables whose rows the holder may update or delete.
    pub(crate) fn modifiable(&self) -> impl Iterator<Item = ObjectId> {
        self.0
            .iter()
            .filter(|(_, modes)| modes.contains(&LockMode::Modify) || modes.contains(&LockMode::Exclusive))
            .filter_map(|(locked, _)| if let Lockable::Object(table) = locked { Some(*table) } else { None })
    }
}

#[derive(Default)]
pub struct LockManager {
    table: Mutex<LockTable>,
}

impl LockManager {
    /// Dropping the future leaves the queue.
    pub async fn acquire(&self, txn: TxnId, object: impl Into<Lockable>, mode: LockMode) -> Result<()> {
        let object = object.into();
        let (ticket, granted) = self.table.lock().request(txn, object, mode)?;
        let _place = QueuePlace { manager: self, ticket, object };
        granted.await.unwrap_or_else(|_| Err(SqlError::interrupted("a request for a lock was withdrawn or repeated")))
    }

    /// Returns whether it was granted at once. Nobody ever sees it waiting.
    pub fn try_acquire(&self, txn: TxnId, object: Lockable, mode: LockMode) -> bool {
        let mut table = self.table.lock();
        let (ticket, mut granted) = table.enqueue(txn, object, mode);
        table.leave_queue(ticket, object);
        let is_granted = granted.try_recv().is_ok();
        if let Some(lock) = table.locks.get_mut(&object).filter(|_| !is_granted) {
            lock.refused_at = Some(Instant::now());
        }
        is_granted
    }

    /// Has this transaction's wait fail, rather than another's, if they deadlock.
    pub fn give_way(&self, txn: TxnId) {
        self.table.lock().giving_way.insert(txn);
    }

    /// Has this transaction's wait fail, rather than another's, if one of these locks makes it part of a cycle.
    pub fn offer(&self, txn: TxnId, spare: Vec<ObjectId>) {
        let mut table = self.table.lock();
        if spare.is_empty() {
            table.spare.remove(&txn)
        } else {
            table.spare.insert(txn, spare)
        };
    }

    /// Notes that `txn` cannot end before `awaited` has, until that one ends.
    pub fn follow(&self, txn: TxnId, awaited: TxnId) {
        self.table.lock().partners.insert(txn, awaited);
    }

    /// Grants nothing from now on. Returns who holds advisory locks.
    pub fn seal(&self) -> LockHolders {
        let mut table = self.table.lock();
        table.is_sealed = true;
        let mut holders = BTreeMap::<_, HeldLocks>::new();
        for (object, lock) in table.locks.iter().filter(|(object, _)| matches!(object, Lockable::Advisory { .. })) {
            for (txn, modes) in &lock.holders {
                holders.entry(*txn).or_default().0.insert(*object, modes.clone());
            }
        }
        holders.into_iter().collect()
    }

    /// Makes a transaction a holder of its partner's locks too, so that they last until it has ended.
    pub fn share_partners_locks(&self, txn: TxnId) {
        let table = &mut *self.table.lock();
        let Some(partner) = table.partners.get(&txn) else { return };
        for object in table.objects_of.get(partner).cloned().unwrap_or_default() {
            if let Some(lock) = table.locks.get_mut(&object)
                && let Some(modes) = lock.holders.get(partner).cloned()
            {
                lock.holders.entry(txn).or_default().extend(modes);
                table.objects_of.entry(txn).or_default().insert(object);
            }
        }
    }

    /// Notes that two transactions are of one session, so that neither can end while the other waits.
    pub fn pair(&self, a: TxnId, b: TxnId) {
        self.table.lock().partners.extend([(a, b), (b, a)]);
    }

    pub fn held_by(&self, txn: TxnId) -> HeldLocks {
        let table = self.table.lock();
        let with_modes = |&object: &Lockable| {
            let modes = table.locks.get(&object).and_then(|lock| lock.holders.get(&txn));
            (object, modes.into_iter().flatten().copied().collect())
        };
        HeldLocks(table.objects_of.get(&txn).into_iter().flatten().map(with_modes).collect())
    }

    pub fn blocks_others(&self, txn: TxnId) -> bool {
        let table = self.table.lock();
        let mut locks = table.objects_of.get(&txn).into_iter().flatten().filter_map(|object| table.locks.get(object));
        locks.any(|lock| (0..lock.queue.len()).any(|position| lock.conflicting_holders(position).any(|it| it == txn)))
    }

    /// The transactions that hold an advisory lock for which another waits.
    pub fn awaited_advisory_holders(&self) -> Vec<TxnId> {
        let table = self.table.lock();
        let advisory = table.locks.iter().filter(|(object, _)| matches!(object, Lockable::Advisory { .. }));
        // Whoever is first in a queue waits for every other holder.
        let awaited = advisory.filter(|(_, lock)| !lock.queue.is_empty());
        awaited.flat_map(|(_, lock)| lock.conflicting_holders(0)).collect()
    }

    /// The transactions that hold an advisory lock which another has just tried to take.
    pub fn polled_advisory_holders(&self) -> Vec<TxnId> {
        let table = self.table.lock();
        let advisory = table.locks.iter().filter(|(object, _)| matches!(object, Lockable::Advisory { .. }));
        let polled = advisory.filter(|(_, lock)| lock.refused_at.is_some_and(|at| at.elapsed() < POLL_REMEMBERED));
        polled.flat_map(|(_, lock)| lock.holders.keys().copied()).collect()
    }

    pub fn release_all(&self, txn: TxnId) {
        self.release_since(txn, &HeldLocks::default());
        let mut table = self.table.lock();
        table.partners.retain(|a, b| *a != txn && *b != txn);
        table.giving_way.remove(&txn);
        table.spare.remove(&txn);
    }

    /// Gives up the locks that were taken after `kept` was noted, and weakens those that were upgraded.
    pub fn release_since(&self, txn: TxnId, kept: &HeldLocks) {
        let mut table = self.table.lock();
        for object in table.objects_of.remove(&txn).unwrap_or_default() {
            let mut is_kept = false;
            table.update(object, |lock| {
                let mut modes = lock.holders.remove(&txn).unwrap_or_default();
                modes.retain(|mode| kept.0.get(&object).is_some_and(|kept| kept.contains(mode)));
                is_kept = !modes.is_empty();
                lock.holders.extend(is_kept.then_some((txn, modes)));
                lock.queue.retain(|waiter| waiter.txn != txn);
            });
            if is_kept {
                table.objects_of.entry(txn).or_default().insert(object);
            }
        }
    }
}

/// Tells a request from its repetition, which a standby sends if its connection is reset.
#[derive(Clone, Copy, Default, PartialEq)]
struct Ticket(u64);

struct QueuePlace<'a> {
    manager: &'a LockManager,
    ticket: Ticket,
    object: Lockable,
}

impl Drop for QueuePlace<'_> {
    fn drop(&mut self) {
        self.manager.table.lock().leave_queue(self.ticket, self.object);
    }
}

#[derive(Default)]
struct LockTable {
    locks: HashMap<Lockable, Lock>,
    /// Everything that a transaction has asked for, whether or not it was granted.
    objects_of: HashMap<TxnId, HashSet<Lockable>>,
    /// A session holds its advisory locks in a transaction of their own. This pairs it with the one that writes, both ways.
    partners: HashMap<TxnId, TxnId>,
    giving_way: HashSet<TxnId>,
    /// The locks that a waiter's session would give up if its wait failed, in order to wait again.
    spare: HashMap<TxnId, Vec<ObjectId>>,
    is_sealed: bool,
    last_ticket: Ticket,
}

#[derive(Default)]
struct Lock {
    /// Each with the modes that it holds.
    holders: HashMap<TxnId, Vec<LockMode>>,
    queue: VecDeque<Waiter>,
    refused_at: Option<Instant>,
}

struct Waiter {
    txn: TxnId,
    mode: LockMode,
    ticket: Ticket,
    wake: oneshot::Sender<Result<()>>,
}

type Request = (Ticket, oneshot::Receiver<Result<()>>);

impl LockTable {
    fn enqueue(&mut self, txn: TxnId, object: Lockable, mode: LockMode) -> Request {
        let (wake, granted) = oneshot::channel();
        self.last_ticket.0 += 1;
        let ticket = self.last_ticket;
        let waiter = Waiter { txn, mode, ticket, wake };
        self.objects_of.entry(txn).or_default().insert(object);
        self.update(object, |lock| {
            if let Some(earlier) = lock.queue.iter_mut().find(|other| other.txn == txn && other.mode == mode) {
                *earlier = waiter;
                return;
            }
            // Those in the queue may be waiting for this very holder, so it must not wait behind them.
            let position = if lock.holders.contains_key(&txn) { 0 } else { lock.queue.len() };
            lock.queue.insert(position, waiter);
        });
        (ticket, granted)
    }

    fn request(&mut self, txn: TxnId, object: Lockable, mode: LockMode) -> Result<Request> {
        let (ticket, granted) = self.enqueue(txn, object, mode);
        let is_waiting = self.locks[&object].queue.iter().any(|waiter| waiter.txn == txn);
        while is_waiting && let Some(cycle) = self.cycle_through(txn) {
            if !cycle.iter().any(|member| self.jump_queue(*member)) && !self.fail_one_that_gives_way(&cycle) {
                self.leave_queue(ticket, object);
                return Err(deadlock(&cycle));
            }
        }
        Ok((ticket, granted))
    }

    fn leave_queue(&mut self, ticket: Ticket, object: Lockable) {
        self.update(object, |lock| lock.queue.retain(|waiter| waiter.ticket != ticket));
    }

    /// Returns whether the cycle had one.
    fn fail_one_that_gives_way(&mut self, cycle: &[TxnId]) -> bool {
        let waits: Vec<_> = cycle.iter().filter_map(|member| self.wait_of(*member)).collect();
        let waiter = |(object, position): (Lockable, usize)| self.locks[&object].queue[position].txn;
        let can_spare = |wait, wanted| {
            self.spare.get(&waiter(wait)).is_some_and(|spare| spare.iter().any(|it| Lockable::from(*it) == wanted))
        };
        // Each member waits for the next.
        let mut pairs = waits.iter().zip(waits.iter().cycle().skip(1));
        let sparing = pairs.find(|((wanted, _), next)| can_spare(**next, *wanted)).map(|(_, next)| next);
        // CLUSTER keeps its turn when a step fails, and would only close the same cycle again.
        let giving_way = waits.iter().filter(|wait| self.giving_way.contains(&waiter(**wait)));
        let compaction = giving_way.min_by_key(|(object, _)| !matches!(object, Lockable::Compaction(_)));
        let Some(&(object, position)) = compaction.or(sparing) else { return false };
        self.update(object, |lock| _ = lock.queue.remove(position).map(|it| it.wake.send(Err(deadlock(cycle)))));
        true
    }

    /// Changes a lock, and then grants it to whoever no longer has to wait.
    fn update(&mut self, object: Lockable, change: impl FnOnce(&mut Lock)) {
        let lock = self.locks.entry(object).or_default();
        change(lock);
        if self.is_sealed {
            lock.queue.clear();
            return;
        }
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

    /// The object that this transaction or its partner waits for, and its position in the queue.
    fn wait_of(&self, txn: TxnId) -> Option<(Lockable, usize)> {
        self.own_wait_of(txn).or_else(|| self.own_wait_of(*self.partners.get(&txn)?))
    }

    fn own_wait_of(&self, txn: TxnId) -> Option<(Lockable, usize)> {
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
                if blocker == start || self.partners.get(&blocker) == Some(&start) {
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
        let conflicts = |held: &[LockMode]| held.iter().any(|mode| mode.conflicts_with(waiter.mode));
        let conflicting = self.holders.iter().filter(move |(txn, held)| **txn != waiter.txn && conflicts(held));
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
        let held = self.holders.entry(waiter.txn).or_default();
        if !held.contains(&waiter.mode) {
            held.push(waiter.mode);
        }
        // A waiter that has just given up holds the lock until its transaction ends, which harms nobody.
        let _ = waiter.wake.send(Ok(()));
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
    fn writers_of_different_partitions_share_a_table_and_keep_out_a_writer_of_all() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Modify.intention());
        holds(&locks, 2, 7, Modify.intention());
        holds(&locks, 3, 7, Append);
        let mut truncation = waits(&locks, 4, 7, Exclusive.intention());
        locks.release_all(txn(3));
        assert!(is_granted(&mut truncation));
        let _all = waits(&locks, 5, 7, Modify);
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
    fn a_cycle_may_pass_from_a_transaction_to_its_partner() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Exclusive);
        holds(&locks, 3, 8, Modify);
        locks.pair(txn(1), txn(2));
        locks.pair(txn(3), txn(4));
        let _first = waits(&locks, 2, 8, Modify);
        deadlocks(&locks, 4, 7, Exclusive);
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
    fn a_repeated_request_keeps_its_place_when_the_first_is_dropped() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Modify);
        let first = waits(&locks, 2, 7, Modify);
        let _later = waits(&locks, 3, 7, Modify);
        let mut repeated = waits(&locks, 2, 7, Modify);
        drop(first);
        locks.release_all(txn(1));
        assert!(is_granted(&mut repeated));
    }

    #[test]
    fn a_compaction_gives_way_to_the_wait_that_closes_its_cycle() {
        let locks = LockManager::default();
        locks.give_way(txn(2));
        holds(&locks, 1, 8, Modify);
        holds(&locks, 2, 7, Modify.intention());
        let compaction = waits(&locks, 2, 8, Modify);
        let mut user = waits(&locks, 1, 7, Modify);
        assert_eq!(compaction.now_or_never().unwrap().unwrap_err().state, SqlState::DEADLOCK_DETECTED);
        locks.release_all(txn(2));
        assert!(is_granted(&mut user));
    }

    #[test]
    fn a_waiter_that_can_spare_the_lock_in_a_cycle_gives_way_to_the_wait_that_closes_it() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Modify);
        holds(&locks, 2, 8, Modify);
        locks.offer(txn(1), vec![ObjectId(7)]);
        let sparing = waits(&locks, 1, 8, Modify);
        let _closes_cycle = waits(&locks, 2, 7, Modify);
        assert_eq!(sparing.now_or_never().unwrap().unwrap_err().state, SqlState::DEADLOCK_DETECTED);
    }

    #[test]
    fn a_cycle_may_pass_from_the_holder_of_a_turn_to_its_step_and_then_fails_whoever_awaits_the_turn() {
        let locks = LockManager::default();
        let turn = Lockable::Compaction(ObjectId(7));
        let [cluster, step, vacuum, writer] = [1, 2, 3, 4];
        assert!(locks.try_acquire(txn(cluster), turn, Exclusive));
        holds(&locks, writer, 7, Modify);
        holds(&locks, vacuum, 8, Modify);
        locks.follow(txn(cluster), txn(step));
        [step, vacuum].into_iter().for_each(|it| locks.give_way(txn(it)));
        let mut behind = locks.acquire(txn(vacuum), turn, Exclusive).boxed();
        assert_eq!((&mut behind).now_or_never(), None);
        let _writer = waits(&locks, writer, 8, Modify);
        let _step = waits(&locks, step, 7, Modify);
        assert_eq!(behind.now_or_never().unwrap().unwrap_err().state, SqlState::DEADLOCK_DETECTED);
    }

    #[test]
    fn a_sealed_table_names_its_advisory_locks_and_grants_them_to_nobody() {
        let locks = LockManager::default();
        let key = Lockable::Advisory { key: 1, is_pair: false };
        assert!(locks.try_acquire(txn(1), key, Exclusive));
        holds(&locks, 2, 7, Modify);
        assert!(locks.seal() == [(txn(1), locks.held_by(txn(1)))]);
        locks.release_all(txn(1));
        assert!(!locks.try_acquire(txn(3), key, Exclusive));
        assert!(locks.acquire(txn(3), key, Exclusive).now_or_never().unwrap().is_err());
    }

    #[test]
    fn a_commit_keeps_its_sessions_locks_after_their_holder_has_ended() {
        let locks = LockManager::default();
        holds(&locks, 1, 7, Exclusive);
        locks.pair(txn(2), txn(1));
        let mut next = waits(&locks, 3, 7, Exclusive);
        locks.share_partners_locks(txn(2));
        locks.release_all(txn(1));
        assert!(!is_granted(&mut next));
        locks.release_all(txn(2));
        assert!(is_granted(&mut next));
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
