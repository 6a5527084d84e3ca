//! Locks on tables, on rows and on numbers of the application's, and the search for deadlocks among them.
//!
//! Each object has holders and a queue. A request waits for every holder and every earlier waiter that it conflicts
//! with, so a stream of appenders cannot starve a DROP. All locks live in the leader's memory, and
//! [`crate::succession`] has the next leader grant them again.
//!
//! Invariant: the waits-for graph has no cycle. Only a new wait can close one, so the search runs then, and no timer
//! is needed. A cycle that exists only because of queue order is broken as in PostgreSQL, by letting a waiter jump
//! the queue, or pass the [`row_sets`] in it. A compaction that is part of one gives way, and so does a waiter that can spare
//! the lock by which it is part of it. A wait for [`marks`] leaves out the holders in the cycle.
//! Any other cycle costs the newest waiter its transaction.

mod batch;
mod held;
mod marks;
mod row_sets;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use model::{CommitNumber, LockMode, Lockable, ObjectId, Result, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use protocol::CommittedMarks;
use tokio::sync::oneshot;

pub use self::batch::{Grant, LockBatch};
pub use self::held::{HeldLocks, LockStatus};
pub use self::marks::FREED_KEYS_MARK;
pub use self::rows::MAX_ROW_LOCKS;
use self::rows::{LockedRows, RecentCommits};

/// A lock counts as polled for this long after it has refused a try.
const POLL_REMEMBERED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LockManager {
    table: Mutex<LockTable>,
}

impl LockManager {
    /// For a leader that does not know what the commits up to this one had locked, but for their marks.
    pub fn after(commit: CommitNumber, marks: CommittedMarks) -> LockManager {
        let commits = RecentCommits::after(commit, marks);
        LockManager { table: Mutex::new(LockTable { commits, ..LockTable::default() }) }
    }

    /// Gives a transaction the locks that an earlier leader had given it, whoever else holds them.
    ///
    /// Two holders can conflict in two ways, and neither harms. A [mark](marks) may have been granted beside an excused holder. Or
    /// one of them has given the lock up since it was asked, and will tell this leader so too.
    pub fn grant_again(&self, txn: TxnId, locks: &HeldLocks, rows: &BTreeMap<(Lockable, LockMode), u64>) {
        let table = &mut *self.table.lock();
        rows.iter().for_each(|(&(row, mode), &batch)| table.rows.add(txn, row, mode, batch));
        table.objects_of.entry(txn).or_default().extend(locks.iter().map(|(object, _)| object));
        for (object, mode) in locks.iter().chain(rows.keys().copied()) {
            table.locks.entry(object).or_default().holders.entry(txn).or_default().push(mode);
        }
    }

    /// Dropping the future leaves the queue.
    pub async fn acquire(&self, txn: TxnId, object: impl Into<Lockable>, mode: LockMode) -> Result<()> {
        let object = object.into();
        let (ticket, granted) = self.table.lock().request(txn, object, mode)?;
        let _place = QueuePlace { manager: self, txn, ticket, object };
        granted.await.unwrap_or_else(|_| Err(withdrawn()))
    }

    /// Returns whether it was granted at once. Nobody ever sees it waiting.
    pub fn try_acquire(&self, txn: TxnId, object: Lockable, mode: LockMode) -> bool {
        let mut table = self.table.lock();
        let (ticket, mut granted) = table.enqueue(txn, object, mode);
        table.leave_queue(txn, ticket, object);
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

    /// Grants nothing from now on.
    pub fn seal(&self) {
        self.table.lock().is_sealed = true;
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
        HeldLocks(table.objects_of.get(&txn).into_iter().flatten().filter(|it| !is_row(it)).map(with_modes).collect())
    }

    /// Each object's holders, and then its waiters in their order. A row is listed only while somebody waits for it.
    pub fn list(&self) -> Vec<LockStatus> {
        let mut all = Vec::new();
        for (&object, lock) in self.table.lock().locks.iter().filter(|(it, lock)| !is_row(it) || lock.is_awaited()) {
            for (&txn, modes) in &lock.holders {
                all.extend(modes.iter().map(|&mode| LockStatus { txn, object, mode, is_granted: true }));
            }
            all.extend(lock.queue.iter().map(|&Waiter { txn, mode, .. }| LockStatus {
                txn,
                object,
                mode,
                is_granted: false,
            }));
        }
        all
    }

    pub fn blocks_others(&self, txn: TxnId) -> bool {
        let table = self.table.lock();
        let rows = table.awaited_rows.iter().filter(|row| table.rows.has(txn, **row));
        let objects = table.objects_of.get(&txn).into_iter().flatten().chain(rows);
        let mut locks = objects.filter_map(|object| table.locks.get(object));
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
        self.release_since(txn, &HeldLocks::default(), 0);
        let mut table = self.table.lock();
        table.partners.retain(|a, b| *a != txn && *b != txn);
        table.giving_way.remove(&txn);
        table.spare.remove(&txn);
    }

    /// Gives up the locks that were taken after `kept` was noted, and weakens those that were upgraded. It keeps the
    /// rows of the first so many batches.
    pub fn release_since(&self, txn: TxnId, kept: &HeldLocks, kept_batches: u64) {
        let mut table = self.table.lock();
        let objects = table.objects_of.remove(&txn).into_iter().flatten().filter(|it| !is_row(it));
        let objects = objects.map(|object| (object, kept.modes_of(object).to_vec()));
        for (object, kept_modes) in objects.chain(table.rows.remove_after(txn, kept_batches)) {
            let mut is_kept = false;
            table.update(object, |lock| {
                let mut modes = lock.holders.remove(&txn).unwrap_or_default();
                modes.retain(|mode| kept_modes.contains(mode));
                is_kept = !modes.is_empty();
                lock.holders.extend(is_kept.then_some((txn, modes)));
                lock.queue.retain(|waiter| waiter.txn != txn);
            });
            if is_kept && !is_row(&object) {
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
    txn: TxnId,
    ticket: Ticket,
    object: Lockable,
}

impl Drop for QueuePlace<'_> {
    fn drop(&mut self) {
        self.manager.table.lock().leave_queue(self.txn, self.ticket, self.object);
    }
}

#[derive(Default)]
struct LockTable {
    locks: HashMap<Lockable, Lock>,
    /// Everything that a transaction has asked for, whether or not it was granted. A row is here only while it is awaited.
    objects_of: HashMap<TxnId, HashSet<Lockable>>,
    rows: LockedRows,
    /// The rows that have a queue.
    awaited_rows: HashSet<Lockable>,
    commits: RecentCommits,
    /// A session holds its advisory locks in a transaction of their own. This pairs it with the one that writes, both ways.
    partners: HashMap<TxnId, TxnId>,
    giving_way: HashSet<TxnId>,
    /// The locks that a waiter's session would give up if its wait failed, in order to wait again.
    spare: HashMap<TxnId, Vec<ObjectId>>,
    /// Each waiter's [`LockBatch::spares_rows_after`], until that offer is taken up.
    spare_rows: HashMap<TxnId, u64>,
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
    /// A row set has one in only one of its queues.
    wake: Option<oneshot::Sender<Result<()>>>,
    /// Whether it is one of a row set's places. When its turn comes it is woken, but not granted the lock.
    is_of_set: bool,
    /// Whether it waits only for the holders, and not for earlier waiters.
    passes: bool,
    /// The holders of a mark for which it does not wait.
    excused: Vec<TxnId>,
}

type Request = (Ticket, oneshot::Receiver<Result<()>>);

impl LockTable {
    fn enqueue(&mut self, txn: TxnId, object: Lockable, mode: LockMode) -> Request {
        let (wake, granted) = oneshot::channel();
        let ticket = self.next_ticket();
        self.join_queue(
            object,
            Waiter { txn, mode, ticket, wake: Some(wake), is_of_set: false, passes: false, excused: Vec::new() },
        );
        (ticket, granted)
    }

    fn next_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    fn join_queue(&mut self, object: Lockable, waiter: Waiter) {
        let Waiter { txn, mode, .. } = waiter;
        self.objects_of.entry(txn).or_default().insert(object);
        self.update(object, |lock| {
            if let Some(earlier) = lock.queue.iter_mut().find(|other| other.txn == txn && other.mode == mode) {
                *earlier = waiter;
                return;
            }
            // Those in the queue may be waiting for this very holder, so it must not wait behind them.
            let position = match lock.holders.get(&txn) {
                None => None,
                // Writers of rows overlap, and would never leave a gap if each could pass the whole queue.
                Some(held) if mode.needs_row_locks() => {
                    lock.queue.iter().position(|other| held.iter().any(|it| it.conflicts_with(other.mode)))
                }
                Some(_) => Some(0),
            };
            lock.queue.insert(position.unwrap_or(lock.queue.len()), waiter);
        });
    }

    fn request(&mut self, txn: TxnId, object: Lockable, mode: LockMode) -> Result<Request> {
        let (ticket, granted) = self.enqueue(txn, object, mode);
        if self.locks[&object].queue.iter().any(|waiter| waiter.txn == txn) {
            self.break_cycles(txn, ticket, object)?;
        }
        Ok((ticket, granted))
    }

    /// Ends the cycles that a new wait has closed, by ending that wait if there is no other way.
    fn break_cycles(&mut self, txn: TxnId, ticket: Ticket, object: Lockable) -> Result<()> {
        while let Some(cycle) = self.chain_of_waits(txn, txn) {
            let is_reordered = cycle.iter().any(|member| self.jump_queue(*member)) || self.let_one_pass(&cycle);
            if !is_reordered && !self.have_one_give_way(&cycle) {
                self.leave_queue(txn, ticket, object);
                return Err(deadlock(&cycle));
            }
        }
        Ok(())
    }

    fn leave_queue(&mut self, txn: TxnId, ticket: Ticket, object: Lockable) {
        let mut still_waits = false;
        self.update(object, |lock| {
            lock.queue.retain(|waiter| waiter.ticket != ticket);
            still_waits = lock.queue.iter().any(|waiter| waiter.txn == txn);
        });
        if let Some(objects) = self.objects_of.get_mut(&txn).filter(|_| is_row(&object) && !still_waits) {
            objects.remove(&object);
        }
    }

    /// Returns whether some member of the cycle could.
    fn have_one_give_way(&mut self, cycle: &[TxnId]) -> bool {
        let waits: Vec<_> = cycle.iter().filter_map(|member| self.wait_of(*member)).collect();
        let waiter = |(object, position): (Lockable, usize)| self.locks[&object].queue[position].txn;
        let can_spare = |wait, wanted| {
            self.spare.get(&waiter(wait)).is_some_and(|spare| spare.iter().any(|it| Lockable::from(*it) == wanted))
        };
        // Each member waits for the next.
        let mut pairs = waits.iter().zip(waits.iter().cycle().skip(1));
        let can_spare_row =
            |txn, row| self.spare_rows.get(&txn).is_some_and(|after| self.rows.batch_of(txn, row) > Some(*after));
        let sparing_rows =
            pairs.clone().find(|((wanted, _), next)| can_spare_row(waiter(**next), *wanted)).map(|(_, next)| next);
        let sparing = pairs.find(|((wanted, _), next)| can_spare(**next, *wanted)).map(|(_, next)| next);
        let giving_way = waits.iter().filter(|wait| self.giving_way.contains(&waiter(**wait)));
        let giving_way = giving_way.min_by_key(|(object, _)| match object {
            // CLUSTER keeps its turn when a step fails, and would only close the same cycle again.
            Lockable::Compaction(_) => 0,
            // Its waiter must read the table to find out whether it shares a key with the holder.
            Lockable::Row { hash: FREED_KEYS_MARK, .. } => 3,
            Lockable::Row { .. } => 2,
            _ => 1,
        });
        let failing = giving_way.filter(|(object, _)| !is_row(object));
        let Some(&(object, position)) = sparing_rows.or(failing).or(sparing) else {
            return giving_way.is_some_and(|&(mark, position)| self.excuse_holders(mark, position));
        };
        if let Some(txn) = sparing_rows.map(|wait| waiter(*wait)) {
            self.spare_rows.remove(&txn);
        }
        self.update(object, |lock| _ = lock.queue.remove(position).map(|mut it| it.wake_with(Err(deadlock(cycle)))));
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
            if lock.blockers(position).next().is_some() {
                position += 1;
            } else if lock.queue[position].is_of_set {
                lock.queue[position].wake_with(Ok(()));
                position += 1;
            } else {
                lock.grant(position);
            }
        }
        if lock.queue.is_empty() {
            self.awaited_rows.remove(&object);
        } else if is_row(&object) {
            self.awaited_rows.insert(object);
        }
        if lock.holders.is_empty() {
            match lock.queue.front() {
                Some(first) => assert!(first.is_of_set, "only a row set waits for a lock that nobody holds"),
                None => _ = self.locks.remove(&object),
            }
        }
    }

    /// The object that this transaction or its partner waits for, and its position in the queue.
    fn wait_of(&self, txn: TxnId) -> Option<(Lockable, usize)> {
        self.own_wait_of(txn).or_else(|| self.own_wait_of(*self.partners.get(&txn)?))
    }

    fn own_wait_of(&self, txn: TxnId) -> Option<(Lockable, usize)> {
        let is_awake = |waiter: &Waiter| waiter.txn == txn && waiter.wake.is_some();
        self.objects_of
            .get(&txn)?
            .iter()
            .find_map(|object| Some((*object, self.locks.get(object)?.queue.iter().position(is_awake)?)))
    }

    /// Grants a waiter its lock, other than a row's, if only other waiters are in its way.
    fn jump_queue(&mut self, txn: TxnId) -> bool {
        let Some((object, position)) = self.wait_of(txn) else { return false };
        let may_jump = !is_row(&object) && self.locks[&object].conflicting_holders(position).next().is_none();
        if may_jump {
            self.update(object, |lock| lock.grant(position));
        }
        may_jump
    }

    /// A chain of waits that leads from `start` to `end`, which is left out.
    fn chain_of_waits(&self, start: TxnId, end: TxnId) -> Option<Vec<TxnId>> {
        let mut reached_from = HashMap::from([(start, None)]);
        let mut frontier = VecDeque::from([start]);
        while let Some(txn) = frontier.pop_front() {
            let Some((object, position)) = self.wait_of(txn) else { continue };
            for blocker in self.locks[&object].blockers(position) {
                if blocker == end || self.partners.get(&blocker) == Some(&end) {
                    let mut chain: Vec<_> = std::iter::successors(Some(txn), |at| reached_from[at]).collect();
                    chain.reverse();
                    return Some(chain);
                }
                reached_from.entry(blocker).or_insert_with(|| {
                    frontier.push_back(blocker);
                    Some(txn)
                });
            }
        }
        None
    }
}

impl Waiter {
    /// A waiter that has just given up is not told. It may then hold the lock until its transaction ends, which harms nobody.
    fn wake_with(&mut self, outcome: Result<()>) {
        if let Some(wake) = self.wake.take() {
            let _ = wake.send(outcome);
        }
    }
}

impl Lock {
    fn is_awaited(&self) -> bool {
        self.queue.iter().any(|waiter| waiter.wake.is_some())
    }

    fn position_of(&self, ticket: Ticket) -> Option<usize> {
        self.queue.iter().position(|waiter| waiter.ticket == ticket)
    }

    fn conflicting_holders(&self, position: usize) -> impl Iterator<Item = TxnId> {
        let waiter = &self.queue[position];
        let conflicts = |held: &[LockMode]| held.iter().any(|mode| mode.conflicts_with(waiter.mode));
        let conflicting = self.holders.iter().filter(move |(txn, held)| **txn != waiter.txn && conflicts(held));
        conflicting.map(|(txn, _)| *txn).filter(|txn| !waiter.excused.contains(txn))
    }

    fn blockers(&self, position: usize) -> impl Iterator<Item = TxnId> {
        let Waiter { mode, passes, .. } = self.queue[position];
        let earlier = self.queue.range(..position).filter(move |other| !passes && other.mode.conflicts_with(mode));
        self.conflicting_holders(position).chain(earlier.map(|other| other.txn))
    }

    fn grant(&mut self, position: usize) {
        assert!(
            self.conflicting_holders(position).next().is_none(),
            "a lock must not be granted while another transaction holds it in a conflicting mode"
        );
        let Some(mut waiter) = self.queue.remove(position) else { return };
        let held = self.holders.entry(waiter.txn).or_default();
        if !held.contains(&waiter.mode) {
            held.push(waiter.mode);
        }
        waiter.wake_with(Ok(()));
    }
}

fn is_row(object: &Lockable) -> bool {
    matches!(object, Lockable::Row { .. })
}

fn withdrawn() -> SqlError {
    SqlError::interrupted("a request for a lock was withdrawn or repeated")
}

fn deadlock(cycle: &[TxnId]) -> SqlError {
    let waits = cycle.iter().zip(cycle.iter().cycle().skip(1));
    let waits: Vec<_> = waits.map(|(txn, next)| format!("Transaction {txn} waits for transaction {next}.")).collect();
    SqlError::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
        .detail(waits.join("\n"))
        .hint("Run the transaction again. Transactions that write tables and rows in the same order do not deadlock.")
}
