//! Transactions, taken a step at a time through their statements, their votes and their commits.

use std::rc::Rc;
use std::sync::Arc;

use ledgerline_storage::{Goal, Statement, WorkUpdate, WriteSet};
use model::{CommitNumber, Epoch, LockMode, OwnWrites, Result, Retry, SegmentStamp, SqlState, StatementNumber, TxnId};
use protocol::{Command, CommitRecord, Member, Preparation, Readiness, Rejection, Vote};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use roaring::RoaringBitmap;

use crate::Bug;
use crate::copy::SEGMENT;
use crate::locks::{Granularity, Locks, Verdict};
use crate::rows::{self, COLUMN, Row, Rows, TABLE};
use crate::world::{Call, World};

const MAX_TRANSACTIONS: usize = 3;
/// As many statements as it takes for a store to bundle them.
const CROWD: usize = 256;

pub struct Transaction {
    id: TxnId,
    /// Its first, which it keeps pinned. Under READ COMMITTED that may be released, and then this is a later one.
    snapshot: CommitNumber,
    is_read_committed: bool,
    is_mirrored: bool,
    /// The kinds of its remaining statements, the next one last.
    script: Vec<Kind>,
    next_attempt: StatementNumber,
    effects: Effects,
    savepoint: (Effects, Locks),
    granularity: Granularity,
    pub locks: Locks,
    is_compaction: bool,
    first_tenure: Option<Epoch>,
    first_asked_in: Option<Epoch>,
    phase: Phase,
}

/// What the statements that count have done.
#[derive(Clone, Default)]
struct Effects {
    attempts: RoaringBitmap,
    inserted: Rows,
    deleted: Rows,
    has_patched: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Insert,
    Delete,
    Patch,
    Compact,
}

enum Phase {
    Writing,
    /// An attempt has run tentatively, and these will be the effects if it counts.
    Locking {
        effects: Effects,
        snapshot: CommitNumber,
        has_patched: bool,
    },
    Preparing {
        prepared_in: Epoch,
        primary: Member,
        writes: Arc<WriteSet>,
        preparation: Preparation,
    },
    Proposed {
        record: CommitRecord,
        writes: Arc<WriteSet>,
    },
}

impl Transaction {
    pub fn id(&self) -> TxnId {
        self.id
    }

    pub fn snapshot(&self) -> CommitNumber {
        self.snapshot
    }

    fn table_mode(&self) -> LockMode {
        if self.granularity == Granularity::Table { LockMode::Modify } else { LockMode::ModifyRows }
    }

    /// Whether this is the write set with which it may yet commit.
    pub fn is_preparing(&self, candidate: &WriteSet) -> bool {
        match &self.phase {
            Phase::Writing | Phase::Locking { .. } => false,
            Phase::Preparing { writes, .. } | Phase::Proposed { writes, .. } => std::ptr::eq(&**writes, candidate),
        }
    }
}

impl World {
    pub fn advance_a_client(&mut self) {
        let client = self.random.random_range(0..MAX_TRANSACTIONS);
        let Some(transaction) = self.transactions.get(client) else { return self.begin() };
        let outcome = match transaction.phase {
            Phase::Writing if !transaction.script.is_empty() => self.run_statements(client),
            Phase::Writing => self.prepare(client),
            Phase::Locking { .. } => return self.lock_rows(client),
            Phase::Preparing { .. } => return self.collect_flushes(client),
            Phase::Proposed { .. } => return self.commit(client),
        };
        let Err(error) = outcome else { return };
        let is_expected = [SqlState::SERIALIZATION_FAILURE, SqlState::DISK_FULL].contains(&error.state);
        assert!(is_expected, "a statement failed with {error:?}");
        if error.retry != Retry::AfterInterruption {
            self.count(if error.message.contains("concurrent update") { "conflicts" } else { "other failures" });
            self.transactions.remove(client);
        }
    }

    fn begin(&mut self) {
        let is_compaction = self.random.random_bool(0.2);
        let kinds = [Kind::Insert, Kind::Insert, Kind::Delete, Kind::Patch];
        let length = self.random.random_range(1..4);
        let script = match is_compaction {
            true => vec![Kind::Compact],
            false if self.inline_budget_bytes > 1000 && self.random.random_bool(0.01) => vec![Kind::Insert; CROWD],
            false => (0..length).map(|_| kinds[self.random.random_range(0..kinds.len())]).collect(),
        };
        self.transactions.push(Transaction {
            id: TxnId { term: self.term, sequence: self.next_sequence },
            snapshot: self.state.commit(),
            is_mirrored: !is_compaction && self.random.random_bool(0.8),
            script,
            next_attempt: StatementNumber(0),
            effects: Effects::default(),
            savepoint: Default::default(),
            is_read_committed: self.locks_rows && !is_compaction && self.random.random_bool(0.8),
            granularity: if self.locks_rows { Granularity::Rows } else { Granularity::Table },
            locks: Locks::default(),
            is_compaction,
            first_tenure: None,
            first_asked_in: None,
            phase: Phase::Writing,
        });
        self.next_sequence += 1;
    }

    /// A crowd's statements run in one step, or it would seldom get to be bundled.
    fn run_statements(&mut self, client: usize) -> Result<()> {
        let length = self.transactions[client].script.len();
        let count = if length > CROWD / 2 { length - 1 } else { 1 };
        (0..count).try_for_each(|_| self.attempt_statement(client))
    }

    fn attempt_statement(&mut self, client: usize) -> Result<()> {
        let kind = *self.transactions[client].script.last().expect("a statement is left");
        let membership = self.state.membership(SEGMENT).clone();
        let Some(host) = self.host_of(membership.primary) else { return Ok(()) };
        let deletes = matches!(kind, Kind::Delete | Kind::Patch);
        let granularity = self.transactions[client].granularity;
        if deletes && !self.try_lock_table(client, self.transactions[client].table_mode()) {
            if self.locks_rows && granularity == Granularity::Table && self.random.random_bool(0.2) {
                self.transactions[client].granularity = Granularity::Unlocked;
            }
            return Ok(());
        }
        let is_unlocked = deletes && granularity == Granularity::Unlocked;
        let transaction = &mut self.transactions[client];
        transaction.locks.has_unlocked_rows |= is_unlocked;
        let kind = if deletes && transaction.locks.has_unlocked_rows { Kind::Delete } else { kind };
        let snapshot = if transaction.is_read_committed { self.state.commit() } else { transaction.snapshot };
        if transaction.is_read_committed && self.random.random_bool(0.1) && !transaction.effects.has_patched {
            transaction.snapshot = snapshot;
        }
        let Transaction { id, is_mirrored, next_attempt, effects, .. } = &mut self.transactions[client];
        let current = std::mem::replace(next_attempt, next_attempt.next());
        let own = OwnWrites { txn: *id, current, earlier: effects.attempts.clone(), is_mirrored: *is_mirrored };
        let (term, epoch) = (self.term, membership.tenure);
        let stamp =
            SegmentStamp { term, epoch, snapshot, last_commit: snapshot, own: Some(own), mirror: None, past: None };
        let mut effects = effects.clone();
        if !self.process(host).may_run(&stamp) {
            return Ok(());
        }
        let statement = Statement::begin(&self.process(host).store, stamp.clone())?;
        self.write(&statement, kind, snapshot, &mut effects)?;
        if self.random.random_bool(0.1) {
            self.count("attempts given up half done");
            return Ok(());
        }
        if statement.finish()? {
            effects.attempts.insert(current.0);
            self.bundle_if_crowded(host, stamp)?;
            if self.random.random_bool(0.9) {
                self.send_work(host, self.transactions[client].id);
            }
        }
        let transaction = &mut self.transactions[client];
        if self.random.random_bool(0.1) {
            if self.bug == Some(Bug::CountAnUnheardAttempt) {
                transaction.effects.attempts = effects.attempts;
            }
            self.count("attempts that finished unheard");
            return Ok(());
        }
        transaction.first_tenure.get_or_insert(epoch);
        if deletes && granularity == Granularity::Rows {
            transaction.phase = Phase::Locking { effects, snapshot, has_patched: kind == Kind::Patch };
        } else {
            self.count_statement(client, effects);
        }
        Ok(())
    }

    fn lock_rows(&mut self, client: usize) {
        let transaction = &mut self.transactions[client];
        let Phase::Locking { effects, snapshot, has_patched } =
            std::mem::replace(&mut transaction.phase, Phase::Writing)
        else {
            unreachable!("it is locking")
        };
        let rows = &(&effects.deleted - &transaction.effects.deleted) - &effects.inserted;
        match self.try_lock_rows(client, &rows, snapshot, has_patched) {
            Verdict::Counts => self.count_statement(client, effects),
            Verdict::RunsAgain => self.count("statements run again"),
            // A deadlock, or `lock_timeout`.
            Verdict::Waits if self.random.random_bool(0.05) => drop(self.transactions.remove(client)),
            Verdict::Waits => self.transactions[client].phase = Phase::Locking { effects, snapshot, has_patched },
            Verdict::Escalates => {
                let gives_way = self.random.random_bool(0.5) || self.has_other_row_locks(client);
                self.transactions[client].granularity =
                    if gives_way { Granularity::Unlocked } else { Granularity::Table };
            }
        }
    }

    fn count_statement(&mut self, client: usize, effects: Effects) {
        let transaction = &mut self.transactions[client];
        transaction.script.pop();
        transaction.effects = effects;
        match self.random.random_range(0..10) {
            0 => transaction.savepoint = (transaction.effects.clone(), transaction.locks.clone()),
            1 if self.locks_rows => (transaction.effects, transaction.locks) = transaction.savepoint.clone(),
            1 => transaction.effects = transaction.savepoint.0.clone(),
            _ => {}
        }
    }

    fn write(
        &mut self,
        statement: &Arc<Statement>,
        kind: Kind,
        snapshot: CommitNumber,
        effects: &mut Effects,
    ) -> Result<()> {
        let visible = &(&self.history[snapshot.0 as usize] | &effects.inserted) - &effects.deleted;
        rows::assert_sees(statement, &visible)?;
        let new_rows: Vec<Row> = (self.next_row..).take(self.random.random_range(1..4)).collect();
        self.next_row += new_rows.len() as Row;
        // The oldest rows are the likeliest, so that writers meet.
        let victims = visible.iter().copied().take(4).choose_multiple(&mut self.random, 2);
        match (kind, &victims[..]) {
            (Kind::Insert, _) | (Kind::Delete | Kind::Patch, []) => {
                effects.inserted.extend(&new_rows);
                new_rows.chunks(2).try_for_each(|rows| rows::insert(statement, rows))
            }
            (Kind::Patch, &[old, ..]) if snapshot == self.state.commit() => {
                self.count("patches");
                effects.has_patched = true;
                effects.deleted.insert(old);
                effects.inserted.insert(new_rows[0]);
                rows::patch(statement, old, new_rows[0])
            }
            (Kind::Delete | Kind::Patch, _) => {
                effects.deleted.extend(&victims);
                rows::delete(statement, &victims.into_iter().collect())
            }
            (Kind::Compact, _) => self.compact(statement),
        }
    }

    fn compact(&mut self, statement: &Arc<Statement>) -> Result<()> {
        let key: &[_] = if self.random.random_bool(0.5) { &[COLUMN] } else { &[] };
        let goal = Goal { columns: &[COLUMN], key, thorough: true, ..Goal::default() };
        let Some(files) = statement.begin_compaction(TABLE, &goal)? else { return Ok(()) };
        self.count("compactions");
        let mut ranked: Vec<(u32, Row)> = (0..).zip(rows::read(&files)?).collect();
        if !key.is_empty() {
            ranked.shuffle(&mut self.random);
            statement.note_ranks(ranked.iter().map(|(rank, _)| *rank))?;
        }
        let rows: Vec<_> = ranked.into_iter().map(|(_, row)| row).collect();
        rows.chunks(rows.len().div_ceil(2).max(5)).try_for_each(|rows| rows::insert(statement, rows))
    }

    fn bundle_if_crowded(&mut self, host: usize, stamp: SegmentStamp) -> Result<()> {
        let statement = Statement::begin(&self.process(host).store, stamp)?;
        let Some((_, files)) = statement.begin_bundling()? else { return Ok(()) };
        self.count("bundles");
        rows::insert(&statement, &rows::read(&files)?)?;
        statement.finish().map(drop)
    }

    /// The primary's side of mirroring a statement.
    fn send_work(&mut self, host: usize, txn: TxnId) {
        let primary = self.process(host);
        let store = primary.store.clone();
        let membership = primary.replica.membership().clone();
        let Some(mirror) = self.host_of(membership.mirror) else { return };
        while let Some(update) = store.work_update(membership.tenure, txn, store.last_change(txn)).map(Rc::new) {
            self.late_calls.push((mirror, Call::MirrorWork(membership.epoch, update.clone())));
            let Some(change) = self.mirror_work(mirror, membership.epoch, &update) else { return };
            store.note_acknowledged(txn, change);
        }
    }

    /// The mirror's side. Returns the last change that it has.
    pub fn mirror_work(&self, host: usize, epoch: Epoch, update: &WorkUpdate) -> Option<u64> {
        let mirror = self.hosts[host].process.as_ref()?;
        let is_ready = mirror.replica.may_mirror(update.txn, epoch) == Readiness::Ready
            && mirror.store.files_to_follow(update).into_iter().all(|file| mirror.fetch(file, self.peers_of(host)));
        is_ready.then(|| mirror.store.follow_work(update).unwrap())
    }

    fn prepare(&mut self, client: usize) -> Result<()> {
        if self.transactions[client].effects.attempts.is_empty() {
            self.transactions.remove(client);
            return Ok(());
        }
        let Some(host) = self.host_of(self.state.membership(SEGMENT).primary) else { return Ok(()) };
        let is_compaction = self.transactions[client].is_compaction;
        if is_compaction && !self.try_lock_table(client, self.transactions[client].table_mode())
            || !self.try_take_turn_to_commit(client, is_compaction)
        {
            return Ok(());
        }
        let prepared_in = self.state.epoch();
        let transaction = &mut self.transactions[client];
        let first_asked_in = *transaction.first_asked_in.get_or_insert(prepared_in);
        let statements = [(SEGMENT, transaction.effects.attempts.clone())].into();
        let (_, call) = self.state.prepares(transaction.id, &statements, first_asked_in).unwrap().remove(0);
        let primary = self.process(host);
        if primary.replica.may_prepare(&call, primary.store.applied()) != Readiness::Ready {
            return Ok(());
        }
        let writes = primary.store.prepare(call.txn, &call.statements)?;
        primary.store.accept(writes.clone())?;
        let digest = call.wants_digest.then(|| writes.digest()).transpose()?;
        let preparation = Preparation::new(&primary.replica, call.txn, digest);
        self.transactions[client].phase =
            Phase::Preparing { prepared_in, primary: primary.replica.me(), writes, preparation };
        Ok(())
    }

    /// The mirror's side of a prepare. Returns whether it has flushed the write set.
    pub fn mirror(&mut self, host: usize, epoch: Epoch, writes: &Arc<WriteSet>) -> bool {
        let Some(mirror) = &self.hosts[host].process else { return false };
        mirror.replica.may_mirror(writes.txn, epoch) == Readiness::Ready
            && writes.files().all(|file| mirror.fetch(file, self.peers_of(host)))
            && mirror.store.accept(mirror.reassemble(writes).unwrap_or_else(|| writes.clone())).is_ok()
            && self.promise(host, writes)
    }

    /// Returns whether a copy that has accepted a write set says that it has flushed it.
    fn promise(&mut self, host: usize, writes: &Arc<WriteSet>) -> bool {
        let has_flushed = self.process(host).has_flushed() || self.bug == Some(Bug::AnswerBeforeTheFlush);
        if has_flushed {
            self.hosts[host].promises.flushed.insert(writes.txn, writes.clone());
        }
        has_flushed
    }

    fn collect_flushes(&mut self, client: usize) {
        let Phase::Preparing { prepared_in, primary, writes, preparation } = &self.transactions[client].phase else {
            unreachable!("it is preparing")
        };
        let (prepared_in, primary, writes, mut preparation) =
            (*prepared_in, *primary, writes.clone(), preparation.clone());
        let mut vote = Some(Vote::Superseded);
        if let Some(host) = self.host_of(Some(primary)) {
            let membership = self.process(host).replica.membership().clone();
            let is_current = preparation.vote(&self.process(host).replica).is_none();
            if is_current && self.promise(host, &writes) {
                preparation.flushed_by(primary);
            }
            if let Some(mirror) = self.host_of(membership.mirror).filter(|_| is_current) {
                self.late_calls.push((mirror, Call::Mirror(membership.epoch, writes.clone())));
                if self.mirror(mirror, membership.epoch, &writes) {
                    preparation.flushed_by(self.process(mirror).replica.me());
                }
            }
            vote = preparation.vote(&self.process(host).replica);
        }
        let record = |digests| CommitRecord {
            txn: writes.txn,
            prepared_in,
            segments: [u32::from(SEGMENT.0)].into(),
            storages: Vec::new(),
            catalog: Vec::new(),
            digests,
            inherited_in: None,
            marks: None,
        };
        self.transactions[client].phase = match vote {
            None => Phase::Preparing { prepared_in, primary, writes, preparation },
            Some(Vote::Superseded) => Phase::Writing,
            Some(Vote::Prepared) => Phase::Proposed { record: record(Vec::new()), writes },
            Some(Vote::PreparedAs(digest)) => Phase::Proposed { record: record(vec![(SEGMENT, digest)]), writes },
        };
    }

    fn commit(&mut self, client: usize) {
        let Phase::Proposed { record, writes } =
            std::mem::replace(&mut self.transactions[client].phase, Phase::Writing)
        else {
            unreachable!("it has been proposed")
        };
        let commit = match self.state.apply(self.term, &Command::Commit(record)) {
            Err(Rejection::Superseded) => return,
            outcome => outcome.unwrap(),
        };
        if self.has_other_row_locks(client) {
            let committed = &self.transactions[client];
            self.count(match committed.is_compaction {
                true => "compactions beside row locks",
                false if committed.locks.has_unlocked_rows => "unlocked deletes beside row locks",
                false if committed.effects.deleted.is_empty() => "inserts beside row locks",
                false => "deletes beside row locks",
            });
        }
        let Transaction { id, effects, first_tenure, .. } = self.transactions.remove(client);
        let rows = self.history.last().expect("it begins with an empty table") | &effects.inserted;
        assert!(effects.deleted.is_subset(&rows), "two transactions deleted one row, and both committed");
        self.history.push(&rows - &effects.deleted);
        self.commits.insert(id, (commit, writes.digest().unwrap()));
        self.count("commits");
        if let Some(host) = self.host_of(self.state.membership(SEGMENT).mirror) {
            let mirror = self.process(host);
            let is_in_parts = mirror.reassemble(&writes).is_some();
            if mirror.replica.needs_manifest(mirror.store.applied()) {
                self.count("commits ahead of a manifest");
            }
            if is_in_parts {
                self.count("commits in parts");
            }
        }
        if first_tenure < Some(self.state.membership(SEGMENT).tenure) {
            self.count("takeovers");
        }
    }
}
