//! Gives out the values of sequences.
//!
//! The leader counts in memory. Before it gives out a value, it commits a position at or beyond that value, by a
//! transaction of its own. It *reserves* as many values again as it has given out in its term, so that a load needs few
//! commits. A new leader counts on from the committed position, and what was left of the reserve is skipped.
//!
//! A counter whose definition has not committed is of use to one transaction only, and is lost with that. So where it is
//! set to is *unsaved* until that transaction commits, and `setval` needs no commit of its own.
//!
//! Invariant: no value is given out twice, unless the sequence cycles or is set back. For that, a sequence's commits
//! are made one after another, by a task that its caller cannot cancel.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use coordinator::{Changes, Holding, Leader, LocalLog};
use model::catalog::{Catalog, CatalogChange, Counter, Position, Run, Sequence, SequenceOptions};
use model::{LockMode, ObjectId, Result, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use protocol::TxnStatus;
use tokio_util::sync::CancellationToken;

use crate::LockFence;
use crate::lease_table::link_lost;

/// As many as PostgreSQL reserves.
const MIN_RESERVE: u64 = 32;
/// More than any batch has rows.
const MAX_AT_ONCE: u64 = 1 << 20;
const MAX_RESERVE: u64 = 1 << 24;
/// More unused counters than this are left for later commits, so that no record grows too large.
const MAX_REMOVED_AT_ONCE: usize = 1000;
/// A failover skips at most one in so many of a sequence's values, unless that is less than the least reserve.
const RESERVES_IN_A_SEQUENCE: u128 = 1024;

/// A sequence, as a statement names it.
#[derive(Clone, Debug)]
pub enum SequenceRef {
    /// Its latest definition counts, whatever the statement's snapshot.
    Committed(ObjectId),
    /// The statement's transaction has made or altered it.
    Own(Arc<Sequence>),
}

#[derive(Clone, Copy, Debug)]
pub enum CounterOperation {
    Advance(u64),
    Set(Position),
    Read,
}

/// The counts of one term.
pub(crate) struct Counters {
    leader: Arc<Leader>,
    log: LocalLog,
    counts: Mutex<HashMap<ObjectId, Arc<tokio::sync::Mutex<Generations>>>>,
    /// The counters whose definitions had not committed when they were used, each with the transaction that made it.
    provisional: Mutex<BTreeMap<Counter, TxnId>>,
    unsaved: Mutex<Unsaved>,
}

/// Who uses a sequence, and so may have to wait for another's ALTER SEQUENCE.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct SequenceCaller {
    pub txn: Option<TxnId>,
    /// The holder of its advisory locks.
    pub session: Option<TxnId>,
    /// Its `lock_timeout`.
    pub timeout: Option<Duration>,
    /// Those of `txn` and `session`. No rollback undoes a move of a sequence, so none may be made without their locks.
    pub fences: [Option<LockFence>; 2],
}

type Unsaved = BTreeMap<TxnId, BTreeMap<Counter, Position>>;
type Generations = HashMap<u64, Count>;

struct Count {
    position: Position,
    /// The committed position is so many values further on, if they are counted by `options`.
    reserved: u64,
    options: SequenceOptions,
    given: u64,
}

impl SequenceRef {
    fn id(&self) -> ObjectId {
        match self {
            SequenceRef::Committed(id) => *id,
            SequenceRef::Own(sequence) => sequence.id,
        }
    }

    fn definition<'a>(&'a self, latest: &'a Catalog) -> Result<&'a Sequence> {
        let dropped = || SqlError::new(SqlState::UNDEFINED_TABLE, "the sequence was dropped by another transaction");
        match self {
            SequenceRef::Committed(id) => Ok(latest.sequence(*id).ok_or_else(dropped)?),
            SequenceRef::Own(sequence) => Ok(sequence),
        }
    }
}

impl Counters {
    pub fn new(leader: Arc<Leader>, log: LocalLog, unsaved: Unsaved) -> Counters {
        Counters { leader, log, counts: Mutex::default(), provisional: Mutex::default(), unsaved: Mutex::new(unsaved) }
    }

    /// Puts a transaction's unsaved positions before the changes that it commits, which may drop their sequences.
    pub fn save_with(&self, txn: TxnId, mut changes: Changes) -> Changes {
        if let Some(unsaved) = self.unsaved.lock().remove(&txn).filter(|_| !changes.catalog.is_empty()) {
            let saves =
                unsaved.into_iter().map(|(counter, position)| CatalogChange::SetCounter(counter, Some(position)));
            changes.catalog.splice(..0, saves);
        }
        changes
    }

    pub async fn run(
        self: &Arc<Self>,
        sequence: SequenceRef,
        operation: CounterOperation,
        txn: Option<TxnId>,
        link_ended: &CancellationToken,
    ) -> Result<(Vec<Run>, Position)> {
        let is_malformed = matches!(&sequence, SequenceRef::Own(own) if own.options.increment == 0 || own.options.min >= own.options.max);
        if is_malformed || matches!(operation, CounterOperation::Advance(count) if count > MAX_AT_ONCE) {
            return Err(SqlError::corrupted("a request for a sequence's values is out of bounds"));
        }
        if let (SequenceRef::Own(own), Some(txn)) = (&sequence, txn) {
            self.provisional.lock().insert(own.counter(), txn);
        }
        let counts = self.counts.lock().entry(sequence.id()).or_default().clone();
        let mut counts = counts.lock_owned().await;
        // A link ends before its locks are freed, so whoever gets them next has a later turn at this sequence.
        if link_ended.is_cancelled() {
            return Err(link_lost());
        }
        let counters = self.clone();
        let task = tokio::spawn(async move { counters.count(&mut counts, &sequence, operation, txn).await });
        task.await.unwrap_or_else(|_| Err(SqlError::interrupted("the coordinator is stopping")))
    }

    async fn count(
        &self,
        counts: &mut Generations,
        sequence: &SequenceRef,
        operation: CounterOperation,
        txn: Option<TxnId>,
    ) -> Result<(Vec<Run>, Position)> {
        let sole_user_of = |counter, catalog: &Catalog| txn.filter(|_| !is_defined(catalog, counter));
        let stays_unsaved = matches!((sequence, operation), (SequenceRef::Own(own), CounterOperation::Set(_))
            if self.log.read(|state| sole_user_of(own.counter(), state.catalog())).is_some());
        // A leader that has been deposed must not give out the rest of its reserve after a `setval` on its successor.
        // An unsaved position does no harm there, since its transaction cannot commit.
        if !stays_unsaved {
            self.leader.latest_commit(self.log.attest()).await?;
        }
        let catalog = &self.log.read(|state| state.catalog().clone());
        let sequence = sequence.definition(catalog)?;
        let options = sequence.options;
        let counter = sequence.counter();
        let sole_user = sole_user_of(counter, catalog);
        let unsaved = sole_user.and_then(|txn| self.unsaved.lock().get(&txn)?.get(&counter).copied());
        let position = unsaved.unwrap_or_else(|| catalog.position(sequence));
        let fresh = || Count { position, reserved: 0, options, given: 0 };
        let count = counts.entry(sequence.generation).or_insert_with(fresh);
        // On a follower, the position moves though this leader gives out nothing.
        if count.given == 0 {
            *count = fresh();
        }
        if std::mem::replace(&mut count.options, options) != options {
            count.reserved = 0;
        }
        let mut runs = Vec::new();
        match operation {
            CounterOperation::Read => {}
            CounterOperation::Set(position) => {
                count.reserved = 0;
                if let Some(txn) = sole_user {
                    let mut unsaved = self.unsaved.lock();
                    unsaved.retain(|txn, _| !self.has_ended(*txn));
                    unsaved.entry(txn).or_default().insert(counter, position);
                } else {
                    self.commit_position(sequence, position).await?;
                }
                count.position = position;
            }
            CounterOperation::Advance(wanted) => {
                if count.reserved < wanted {
                    let reserved = wanted + reserve(&options, count.given + wanted);
                    let mut end = count.position;
                    options.advance(&mut end, reserved);
                    self.commit_position(sequence, end).await?;
                    if let Some(txn) = sole_user {
                        self.unsaved.lock().entry(txn).and_modify(|unsaved| _ = unsaved.remove(&counter));
                    }
                    count.reserved = reserved;
                }
                count.reserved -= wanted;
                count.given += wanted;
                runs = options.advance(&mut count.position, wanted);
                if runs.iter().map(|run| run.count).sum::<u64>() < wanted {
                    return Err(sequence.exhausted_by(&runs));
                }
            }
        }
        Ok((runs, count.position))
    }

    /// Forgets the counts of dropped sequences. Returns the changes that remove the counters of sequences whose creation
    /// was rolled back in an earlier term.
    fn tidy(&self) -> Vec<CatalogChange> {
        // The counter of an inherited transaction's new sequence looks like an orphan.
        if self.leader.has_inherited_transactions() {
            return Vec::new();
        }
        let mut counts = self.counts.lock();
        let idle: Vec<_> =
            counts.iter().filter(|(_, count)| Arc::strong_count(count) == 1).map(|(id, _)| *id).collect();
        // It is read after their last uses have ended, and so has the positions that those committed.
        let catalog = &self.log.read(|state| state.catalog().clone());
        for id in idle.iter().filter(|id| catalog.counters_of(**id).next().is_none()) {
            counts.remove(id);
        }
        remove_orphans(catalog, |id| counts.contains_key(&id))
    }

    /// The changes that remove the counters whose definitions were rolled back in this term.
    fn abandoned_counters(&self) -> Vec<CatalogChange> {
        let ended = take_ended(&mut self.provisional.lock(), |txn| self.has_ended(txn));
        // It is read after their ends, and so has whatever they committed.
        let catalog = self.log.read(|state| state.catalog().clone());
        let unused = ended.into_iter().filter(|counter| !is_defined(&catalog, *counter));
        unused.map(|counter| CatalogChange::SetCounter(counter, None)).collect()
    }

    fn has_ended(&self, txn: TxnId) -> bool {
        self.leader.status(txn) != Some(TxnStatus::InProgress)
    }

    async fn commit_position(&self, sequence: &Sequence, position: Position) -> Result<()> {
        let mut changes = self.tidy();
        changes.extend(self.abandoned_counters());
        changes.push(CatalogChange::SetCounter(sequence.counter(), Some(position)));
        match self.leader.begin().commit(Changes { catalog: changes, ..Changes::default() }).await {
            // The client's own transaction is in no doubt. At worst, some values are skipped.
            Err(error) if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => {
                Err(SqlError::interrupted("the coordinator failed over while a sequence was advanced"))
            }
            outcome => outcome.map(drop),
        }
    }
}

/// Notes what an operation that a transaction has just made has left in the leader's memory.
pub(crate) fn note_use(holding: &mut Holding, sequence: &SequenceRef, operation: CounterOperation, is_committed: bool) {
    match (sequence, operation) {
        (_, CounterOperation::Read) => {}
        (SequenceRef::Committed(id), _) => holding.locks.add((*id).into(), LockMode::Append),
        (SequenceRef::Own(own), CounterOperation::Set(position)) if !is_committed => {
            holding.unsaved.insert(own.counter(), position);
        }
        (SequenceRef::Own(own), _) => _ = holding.unsaved.remove(&own.counter()),
    }
}

pub(crate) fn is_defined(catalog: &Catalog, counter: Counter) -> bool {
    catalog.sequence(counter.sequence).is_some_and(|sequence| sequence.counter() == counter)
}

/// The changes that remove some of the counters which have no sequence, and which this term has not used.
fn remove_orphans(catalog: &Catalog, is_used: impl Fn(ObjectId) -> bool) -> Vec<CatalogChange> {
    let is_orphan = |id| catalog.sequence(id).is_none() && !is_used(id);
    let orphans = catalog.counters().filter(|counter| is_orphan(counter.sequence));
    orphans.take(MAX_REMOVED_AT_ONCE).map(|counter| CatalogChange::SetCounter(counter, None)).collect()
}

/// Takes some of the counters whose transactions have ended, and leaves the others for a later call.
fn take_ended(provisional: &mut BTreeMap<Counter, TxnId>, has_ended: impl Fn(TxnId) -> bool) -> Vec<Counter> {
    let ended = provisional.extract_if(.., |_, txn| has_ended(*txn));
    ended.take(MAX_REMOVED_AT_ONCE).map(|(counter, _)| counter).collect()
}

/// How many values to reserve beyond those that are wanted now.
fn reserve(options: &SequenceOptions, given: u64) -> u64 {
    let most = (options.length() / RESERVES_IN_A_SEQUENCE).min(MAX_RESERVE.into()) as u64;
    given.min(most).max(MIN_RESERVE)
}

#[cfg(test)]
mod tests {
    use model::Term;

    use super::*;

    fn counter(id: u32) -> Counter {
        Counter { sequence: ObjectId(id), generation: 0 }
    }

    #[test]
    fn many_counters_that_are_abandoned_together_are_removed_by_several_commits() {
        let txn = |id: u32| TxnId { term: Term(1), sequence: id.into() };
        let mut provisional: BTreeMap<_, _> = (0..2501).map(|id| (counter(id), txn(id))).collect();
        for expected in [1000, 1000, 500, 0] {
            assert_eq!(take_ended(&mut provisional, |it| it != txn(7)).len(), expected);
        }
        assert_eq!(Vec::from_iter(provisional), [(counter(7), txn(7))]);
    }

    #[test]
    fn many_counters_without_a_sequence_are_removed_by_several_commits() {
        let position = Position { last_value: 1, is_called: true };
        let made: Vec<_> = (0..2501).map(|id| CatalogChange::SetCounter(counter(id), Some(position))).collect();
        let mut catalog = Catalog::default().with(&made).unwrap();
        for expected in [1000, 1000, 500, 0] {
            let changes = remove_orphans(&catalog, |id| id == ObjectId(7));
            assert_eq!(changes.len(), expected);
            catalog = catalog.with(&changes).unwrap();
        }
        assert_eq!(catalog.counters().collect::<Vec<_>>(), [counter(7)]);
    }
}
