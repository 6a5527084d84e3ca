//! Answers the sites of a running query when they use a sequence, on behalf of the query's session.
//!
//! A query that is run again takes no value twice over: each attempt is first given those of the attempts before it.
//! Nor does it see what those have taken, when it asks where a sequence stands.
//!
//! Invariant: of the attempts that were given a value, only the last can show or store it. A query that calls `nextval` is never
//! resumed, keeps no checkpoint, and is not run again once it has had an effect or its client has seen a row.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use executor::UseSequence;
use interconnect::Network;
use leader::{CounterOperation, LeaderHandle, SequenceCaller, SequenceRef};
use model::catalog::{CatalogChange, Counter, Position, Privileges, Run, Sequence, SequenceOperation};
use model::{ObjectId, QueryId, Result, RoleId, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use plan::Columns;
use tokio_util::sync::CancellationToken;

use crate::copy_values::CopyValues;
use crate::read_view::ReadView;

/// Other sessions' calls can cut a query's values into any number of runs. A retry skips those beyond so many, over
/// all its sequences.
const MAX_KEPT_RUNS: usize = 4096;

/// What `currval` and `lastval` give in one session.
#[derive(Default)]
pub struct CurrentValues {
    by_sequence: HashMap<ObjectId, i64>,
    latest: Option<ObjectId>,
}

/// The session for which a query uses sequences.
#[derive(Clone)]
pub struct SequenceUser {
    pub role: RoleId,
    pub is_read_only: bool,
    pub current_values: Arc<Mutex<CurrentValues>>,
    pub own: Arc<OwnSequences>,
    pub copy_values: Arc<CopyValues>,
}

/// What a session's transaction has done to sequences by now. A query may be older than that, as a cursor's is, and must
/// not go on with a counter that ALTER SEQUENCE has left behind.
#[derive(Default)]
pub struct OwnSequences {
    caller: tokio::sync::watch::Sender<SequenceCaller>,
    defined: Mutex<HashMap<ObjectId, Arc<Sequence>>>,
    /// Where it has set the counters of those, which the committed catalog may not say until it commits.
    unsaved: Mutex<BTreeMap<Counter, (TxnId, Position)>>,
    /// Held from moving a counter until its value is remembered. Sites ask at once, and the leader's replies can
    /// overtake each other, which would leave `currval` with a value that was not the last.
    turn: tokio::sync::Mutex<()>,
}

/// The queries that are running, by their numbers.
#[derive(Default)]
pub(crate) struct SequenceServer(Mutex<HashMap<u64, Arc<Served>>>);

struct Served {
    view: ReadView,
    user: SequenceUser,
    /// A request that still waited for a sequence's lock would keep its transaction from ending.
    ended: CancellationToken,
    allocations: Mutex<Allocations>,
    traces: Mutex<Traces>,
    /// See [`plan::Columns::max_draws_beside_setval`].
    max_draws_beside_setval: Option<u64>,
    /// The latest attempt's calls for each sequence. They are counted only if there is such a limit.
    calls: Mutex<HashMap<ObjectId, Calls>>,
}

#[derive(Default)]
struct Calls {
    draws: u64,
    is_set: bool,
}

/// How a query's calls of `nextval` have changed what its session sees of sequences, so that a new attempt can start as the first did.
#[derive(Default)]
struct Traces {
    /// The latest attempt that has started.
    attempt: u32,
    /// For each sequence that it has advanced, `currval` before that and after.
    current: HashMap<ObjectId, (Option<i64>, i64)>,
    /// The sequence of `lastval` before its first `nextval`.
    latest: Option<ObjectId>,
    /// Where sequences stood when the query last read them before any `nextval` of its own.
    positions: HashMap<ObjectId, Position>,
}

impl Traces {
    /// Leaves alone what another statement has taken since, as it can beside a cursor.
    fn undo(&mut self, current_values: &mut CurrentValues) {
        self.current.retain(|id, (_, after)| current_values.by_sequence.get(id) == Some(after));
        if current_values.latest.is_some_and(|id| self.current.contains_key(&id)) {
            current_values.latest = self.latest;
        }
        for (id, (before, _)) in self.current.drain() {
            current_values.by_sequence.remove(&id);
            current_values.by_sequence.extend(before.map(|value| (id, value)));
        }
    }
}

/// The values that a query has taken from each sequence.
#[derive(Default)]
struct Allocations {
    /// The latest attempt that has asked for any.
    attempt: u32,
    sequences: HashMap<ObjectId, Taken>,
    /// How many runs have been noted for that attempt.
    given_runs: usize,
}

#[derive(Default)]
struct Taken {
    /// Those that the latest attempt has been given.
    given: Vec<Run>,
    /// Those that only earlier attempts have been given, which come next.
    spare: VecDeque<Run>,
}

impl Allocations {
    /// Gives the attempt up to `count` spare values. Returns `None` if a later attempt has taken its place.
    fn take_spare(&mut self, attempt: u32, sequence: ObjectId, mut count: u64) -> Option<Vec<Run>> {
        if attempt > self.attempt {
            self.attempt = attempt;
            self.given_runs = 0;
            let mut room = MAX_KEPT_RUNS;
            for Taken { given, spare } in self.sequences.values_mut() {
                *spare = std::mem::take(given).into_iter().chain(std::mem::take(spare)).take(room).collect();
                room -= spare.len();
            }
        }
        let mut runs = Vec::new();
        let spare = &mut self.sequences.entry(sequence).or_default().spare;
        while attempt == self.attempt
            && count > 0
            && let Some(run) = spare.pop_front()
        {
            let first = Run { count: run.count.min(count), ..run };
            if first.count < run.count {
                spare.push_front(first.following(run.count - first.count));
            }
            count -= first.count;
            runs.push(first);
        }
        self.note_given(sequence, &runs);
        (attempt == self.attempt).then_some(runs)
    }

    fn note_given(&mut self, sequence: ObjectId, runs: &[Run]) {
        let given = &mut self.sequences.entry(sequence).or_default().given;
        for run in runs {
            match given.last_mut() {
                Some(last) if last.following(run.count) == *run => last.count += run.count,
                _ if self.given_runs < MAX_KEPT_RUNS => {
                    given.push(*run);
                    self.given_runs += 1;
                }
                _ => {}
            }
        }
    }
}

/// A query is served until this is dropped.
pub(crate) struct Service<'a>(&'a SequenceServer, QueryId);

impl Drop for Service<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1.number()).inspect(|served| served.ended.cancel());
    }
}

impl SequenceServer {
    pub fn start(network: &Network) -> Arc<SequenceServer> {
        let server = Arc::new(SequenceServer::default());
        let shared = server.clone();
        network.handle(move |UseSequence { query, sequence, operation }| {
            let served = shared.0.lock().get(&query.number()).cloned();
            async move {
                let served = served.ok_or_else(has_ended)?;
                // A site that is stopped takes its request with it, but what the leader has given must still be noted.
                let answer = tokio::spawn(async move {
                    served.ended.run_until_cancelled(served.answer(query, sequence, operation)).await
                });
                answer.await.ok().flatten().ok_or_else(has_ended)?
            }
        });
        server
    }

    /// Gives `None` if a caller is already serving the query, for more attempts than these.
    pub fn serve(
        &self,
        query: QueryId,
        view: &ReadView,
        user: &SequenceUser,
        columns: &Columns,
    ) -> Option<Service<'_>> {
        let mut queries = self.0.lock();
        let Entry::Vacant(entry) = queries.entry(query.number()) else { return None };
        let served = Served {
            view: view.clone(),
            user: user.clone(),
            ended: CancellationToken::new(),
            allocations: Mutex::default(),
            traces: Mutex::default(),
            max_draws_beside_setval: columns.max_draws_beside_setval,
            calls: Mutex::default(),
        };
        entry.insert(Arc::new(served));
        Some(Service(self, query))
    }

    /// Call before any site has the attempt's plan.
    pub fn start_attempt(&self, query: QueryId) {
        let Some(served) = self.0.lock().get(&query.number()).cloned() else { return };
        let mut traces = served.traces.lock();
        traces.attempt = query.attempt;
        served.calls.lock().clear();
        traces.undo(&mut served.user.current_values.lock());
    }
}

fn has_ended() -> SqlError {
    SqlError::interrupted("the query has ended")
}

fn not_yet_defined(what: &str) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("{what} is not yet defined in this session"))
}

impl Served {
    async fn answer(&self, query: QueryId, id: ObjectId, operation: SequenceOperation) -> Result<Vec<Run>> {
        self.check_order(query.attempt, id, &operation)?;
        let value = match operation {
            SequenceOperation::Nth { first, count, is_for_identity } => {
                return self
                    .nth(query, self.for_nextval(id, is_for_identity)?, first, first.saturating_add(count))
                    .await;
            }
            SequenceOperation::Next { count, is_for_identity } => {
                return self.next(query.attempt, self.for_nextval(id, is_for_identity)?, count).await;
            }
            SequenceOperation::Set(position) => self.set(id, position).await?,
            SequenceOperation::Current => self.current(id)?,
            SequenceOperation::Latest => {
                let latest =
                    self.user.current_values.lock().latest.filter(|id| self.view.catalog.sequence(*id).is_some());
                self.current(latest.ok_or_else(|| not_yet_defined("lastval"))?)?
            }
            SequenceOperation::LastValue => self.position_for_attempt(id).await?.last_value,
            SequenceOperation::IsCalled => self.position_for_attempt(id).await?.is_called.into(),
        };
        Ok(vec![Run::of(value)])
    }

    /// Calls are made a column at a time, and on several sites, so one row's `nextval` could miss another's `setval`.
    fn check_order(&self, attempt: u32, id: ObjectId, operation: &SequenceOperation) -> Result<()> {
        let Some(max_draws) = self.max_draws_beside_setval else { return Ok(()) };
        let traces = self.traces.lock();
        if attempt != traces.attempt {
            return Err(has_ended());
        }
        let mut calls = self.calls.lock();
        let calls = calls.entry(id).or_default();
        match operation {
            SequenceOperation::Next { count, .. } | SequenceOperation::Nth { count, .. } => {
                calls.draws = calls.draws.saturating_add(*count);
            }
            SequenceOperation::Set(_) => calls.is_set = true,
            _ => {}
        }
        if calls.is_set && calls.draws > max_draws { Err(Sequence::draw_beside_setval()) } else { Ok(()) }
    }

    fn for_nextval(&self, id: ObjectId, is_for_identity: bool) -> Result<&Arc<Sequence>> {
        let sequence = self.sequence(id, (!is_for_identity).then_some(Privileges::USAGE | Privileges::UPDATE))?;
        self.check_writable(sequence, "nextval()")?;
        Ok(sequence)
    }

    async fn nth(&self, query: QueryId, sequence: &Arc<Sequence>, first: u64, end: u64) -> Result<Vec<Run>> {
        let values = &self.user.copy_values;
        let _turn = self.user.own.turn.lock().await;
        let lacking = end.saturating_sub(values.count(sequence.id));
        if lacking > 0 {
            values.extend(sequence.id, &self.advance(query.attempt, sequence, lacking).await?);
        }
        if let Some(last) = values.last(sequence.id) {
            self.note_allocated(query.attempt, sequence.id, last);
        }
        values.of_calls(query.number(), sequence.id, first, end).ok_or_else(has_ended)
    }

    async fn advance(&self, attempt: u32, sequence: &Arc<Sequence>, count: u64) -> Result<Vec<Run>> {
        let counted = self.count(sequence, CounterOperation::Advance(count)).await;
        counted.map(|(runs, _)| runs).map_err(|mut error| {
            if let Some(last) = Sequence::take_last_allocated(&mut error) {
                self.note_allocated(attempt, sequence.id, last);
            }
            error
        })
    }

    async fn next(&self, attempt: u32, sequence: &Arc<Sequence>, count: u64) -> Result<Vec<Run>> {
        let id = sequence.id;
        let _turn = self.user.own.turn.lock().await;
        let mut runs = self.allocations.lock().take_spare(attempt, id, count).ok_or_else(has_ended)?;
        let lacking = count - runs.iter().map(|run| run.count).sum::<u64>();
        if lacking > 0 {
            let new = self.advance(attempt, sequence, lacking).await?;
            self.allocations.lock().note_given(id, &new);
            runs.extend(new);
        }
        if let Some(last) = runs.last().and_then(|run| run.values().next_back()) {
            self.note_allocated(attempt, id, last);
        }
        Ok(runs)
    }

    fn note_allocated(&self, attempt: u32, id: ObjectId, last: i64) {
        let mut traces = self.traces.lock();
        if attempt == traces.attempt {
            let before = self.remember(id, last);
            let latest = self.user.current_values.lock().latest.replace(id);
            if traces.current.is_empty() {
                traces.latest = latest;
            }
            traces.current.entry(id).or_insert((before, last)).1 = last;
        }
    }

    async fn set(&self, id: ObjectId, position: Position) -> Result<i64> {
        let sequence = self.sequence(id, Some(Privileges::UPDATE))?;
        self.check_writable(sequence, "setval()")?;
        let value = position.last_value;
        let range = sequence.options.min..=sequence.options.max;
        if !range.contains(&value) {
            let bounds = format!("{}..{}", range.start(), range.end());
            let name = &sequence.name.name;
            let message = format!("setval: value {value} is out of bounds for sequence \"{name}\" ({bounds})");
            return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        let _turn = self.user.own.turn.lock().await;
        self.count(sequence, CounterOperation::Set(position)).await?;
        if position.is_called {
            self.remember(id, value);
        }
        Ok(value)
    }

    fn current(&self, id: ObjectId) -> Result<i64> {
        let sequence = self.sequence(id, Some(Privileges::USAGE | Privileges::SELECT))?;
        let value = self.user.current_values.lock().by_sequence.get(&id).copied();
        value.ok_or_else(|| not_yet_defined(&format!("currval of sequence \"{}\"", sequence.name.name)))
    }

    /// The counter has moved for the values that earlier attempts took, and that this one has yet to be given.
    async fn position_for_attempt(&self, id: ObjectId) -> Result<Position> {
        let has_allocated = self.allocations.lock().sequences.contains_key(&id);
        let position = self.position(id).await?;
        let mut traces = self.traces.lock();
        if !has_allocated {
            traces.positions.insert(id, position);
        }
        let earlier = traces.positions.get(&id).filter(|_| traces.attempt > 0 && !traces.current.contains_key(&id));
        Ok(earlier.copied().unwrap_or(position))
    }

    /// The binder has checked the right, since through a view it is that of the view's owner.
    ///
    /// A counter that has been dropped or replaced since the snapshot is read as the snapshot has it: at the end of its
    /// reserve, and so beyond every value in the snapshot's rows. A dump relies on that.
    async fn position(&self, id: ObjectId) -> Result<Position> {
        let sequence = self.sequence(id, None)?;
        let counted = self.count(sequence, CounterOperation::Read).await;
        if let SequenceRef::Committed(_) = self.user.own.name_of(id) {
            let latest = self.view.leader.snapshot().await?;
            if latest.catalog().sequence(id).is_none_or(|now| now.counter() != sequence.counter()) {
                return Ok(self.view.catalog.position(sequence));
            }
        }
        Ok(counted?.1)
    }

    /// Returns what `currval` gave before.
    fn remember(&self, id: ObjectId, value: i64) -> Option<i64> {
        let current_values = &mut self.user.current_values.lock().by_sequence;
        let before = current_values.insert(id, value);
        if before.is_none() {
            current_values.retain(|id, _| self.view.catalog.sequence(*id).is_some());
        }
        before
    }

    fn sequence(&self, id: ObjectId, any_of: Option<Privileges>) -> Result<&Arc<Sequence>> {
        let catalog = &self.view.catalog;
        let missing = || SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation with OID {id} does not exist"));
        let relation = catalog.get(id).ok_or_else(missing)?;
        let name = &relation.name().name;
        let other_kind = || SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a sequence"));
        let sequence = relation.as_sequence().ok_or_else(other_kind)?;
        if any_of.is_some_and(|any_of| !catalog.privileges(self.user.role, id).intersects(any_of)) {
            return Err(SqlError::denied(format!("permission denied for sequence {name}")));
        }
        Ok(sequence)
    }

    fn check_writable(&self, sequence: &Sequence, function: &str) -> Result<()> {
        if self.user.is_read_only && !sequence.name.is_temporary() {
            let message = format!("cannot execute {function} in a read-only transaction");
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    async fn count(&self, sequence: &Arc<Sequence>, operation: CounterOperation) -> Result<(Vec<Run>, Position)> {
        let mut callers = self.user.own.caller.subscribe();
        loop {
            let caller = *callers.borrow_and_update();
            let counted = self.user.own.count(&self.view.leader, self.user.own.name_of(sequence.id), operation, caller);
            // A request from before its transaction began would wait for that transaction's own ALTER SEQUENCE.
            let may_repeat = caller.txn.is_none() && matches!(operation, CounterOperation::Advance(_));
            let has_begun = async { callers.wait_for(|caller| caller.txn.is_some()).await.is_ok() };
            tokio::select! {
                biased;
                outcome = counted => return outcome,
                true = has_begun, if may_repeat => {}
            }
        }
    }
}

impl OwnSequences {
    /// Call whenever the transaction may have changed. `changes` are all that it has made to the catalog.
    pub fn follow(&self, caller: SequenceCaller, changes: &[CatalogChange]) {
        let defined = changes.iter().filter_map(|change| match change {
            CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. } => new.as_sequence(),
            _ => None,
        });
        *self.defined.lock() = defined.map(|sequence| (sequence.id, sequence.clone())).collect();
        self.unsaved.lock().retain(|_, (txn, _)| Some(*txn) == caller.txn);
        self.caller.send_replace(caller);
    }

    /// The changes that show this transaction's `setval` in the committed catalog.
    pub fn unsaved_positions(&self, txn: Option<TxnId>) -> Vec<CatalogChange> {
        let unsaved = self.unsaved.lock();
        let own = unsaved.iter().filter(|(_, (setter, _))| Some(*setter) == txn);
        own.map(|(counter, (_, position))| CatalogChange::SetCounter(*counter, Some(*position))).collect()
    }

    async fn count(
        &self,
        leader: &LeaderHandle,
        sequence: SequenceRef,
        operation: CounterOperation,
        caller: SequenceCaller,
    ) -> Result<(Vec<Run>, Position)> {
        let counted = leader.use_sequence(sequence.clone(), operation, caller).await?;
        if let (SequenceRef::Own(own), Some(txn)) = (sequence, caller.txn) {
            match operation {
                CounterOperation::Set(position) => _ = self.unsaved.lock().insert(own.counter(), (txn, position)),
                CounterOperation::Advance(_) => _ = self.unsaved.lock().remove(&own.counter()),
                CounterOperation::Read => {}
            }
        }
        Ok(counted)
    }

    fn name_of(&self, id: ObjectId) -> SequenceRef {
        self.defined.lock().get(&id).cloned().map_or(SequenceRef::Committed(id), SequenceRef::Own)
    }

    /// Starts the counter of a new definition where that of the old one stands. The transaction has locked the sequence,
    /// so no other session moves either.
    pub async fn continue_as(&self, new: &Arc<Sequence>, leader: &LeaderHandle) -> Result<()> {
        let _turn = self.turn.lock().await;
        let caller = *self.caller.borrow();
        let (_, position) = leader.use_sequence(self.name_of(new.id), CounterOperation::Read, caller).await?;
        new.options.check_bounds("RESTART", position.last_value)?;
        self.count(leader, SequenceRef::Own(new.clone()), CounterOperation::Set(position), caller).await?;
        self.defined.lock().insert(new.id, new.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEQUENCE: ObjectId = ObjectId(1);

    fn spare(allocations: &mut Allocations, attempt: u32, count: u64) -> Option<Vec<i64>> {
        Some(allocations.take_spare(attempt, SEQUENCE, count)?.into_iter().flat_map(Run::values).collect())
    }

    #[test]
    fn an_attempt_is_given_the_values_of_those_before_it_once_and_in_their_order() {
        let mut allocations = Allocations::default();
        allocations.note_given(SEQUENCE, &[Run { first: 1, step: 2, count: 2 }, Run { first: 5, step: 2, count: 1 }]);
        allocations.note_given(SEQUENCE, &[Run { first: 11, step: 2, count: 2 }]);
        assert_eq!(spare(&mut allocations, 0, 9), Some(vec![]));
        assert_eq!(spare(&mut allocations, 1, 2), Some(vec![1, 3]));
        assert_eq!(spare(&mut allocations, 0, 1), None);
        assert_eq!(spare(&mut allocations, 3, 4), Some(vec![1, 3, 5, 11]));
        assert_eq!(spare(&mut allocations, 3, 4), Some(vec![13]));
        assert_eq!(spare(&mut allocations, 3, 4), Some(vec![]));
    }

    #[test]
    fn a_new_attempt_takes_back_only_the_currvals_that_are_still_its_querys() {
        let [moved, new, overtaken] = [1, 2, 3].map(ObjectId);
        let current = HashMap::from([(moved, (Some(1), 5)), (new, (None, 5)), (overtaken, (Some(1), 5))]);
        for (latest, expected) in [(new, moved), (overtaken, overtaken)] {
            let by_sequence = HashMap::from([(moved, 5), (new, 5), (overtaken, 6)]);
            let mut current_values = CurrentValues { by_sequence, latest: Some(latest) };
            Traces { current: current.clone(), latest: Some(moved), ..Traces::default() }.undo(&mut current_values);
            assert_eq!(current_values.by_sequence, HashMap::from([(moved, 1), (overtaken, 6)]));
            assert_eq!(current_values.latest, Some(expected));
        }
    }

    #[test]
    fn many_sequences_share_that_bound() {
        let mut allocations = Allocations::default();
        for attempt in 0..3 {
            for id in 100 * attempt..100 * (attempt + 1) {
                allocations.take_spare(attempt, ObjectId(id), 0);
                allocations.note_given(ObjectId(id), &[Run { first: 1, step: 1, count: 2 }; 1000]);
            }
        }
        let kept = allocations.sequences.values().map(|it| it.given.len() + it.spare.len()).sum::<usize>();
        assert_eq!(kept, 2 * MAX_KEPT_RUNS);
    }

    #[test]
    fn values_that_others_have_cut_into_many_runs_take_bounded_memory() {
        let mut allocations = Allocations::default();
        (0..10_000).for_each(|batch| allocations.note_given(SEQUENCE, &[Run { first: 2 * batch, step: 1, count: 1 }]));
        assert_eq!(spare(&mut allocations, 1, 10_000).unwrap().len(), MAX_KEPT_RUNS);
    }
}
