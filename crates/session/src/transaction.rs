//! A transaction, as its session knows it.
//!
//! The segments hold a transaction's writes by statement number, and show or commit only the statements that they
//! are told to. So undoing a statement, or everything since a savepoint, is forgetting some numbers here.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use dispatch::{OwnSequences, ReadView, Storages, Uncounted, Work};
use leader::{Changes, LeaderHandle, LockState, ReleasableSnapshot, Snapshot};
use memory::{Account, Reservation};
use model::catalog::{CatalogChange, Premise, Relation, TEMPLATE, Table};
use model::{LockMode, Lockable, ObjectId, PastReads, Result, SqlError, SqlState, TxnId};
use sql::{Isolation, Parsed, TransactionMode};

use crate::client_statements::ClientStatements;
use crate::conflict_locks::ConflictLocks;
use crate::settings::Settings;
use crate::written::Written;

/// The snapshots that a transaction offers to others until it ends.
pub(crate) type Exports = parking_lot::Mutex<Vec<leader::Export>>;

pub(crate) struct Savepoint {
    pub name: String,
    /// How many savepoints its session has made, this one included.
    pub number: u64,
    pub work: Arc<Work>,
    /// The last statement number that had been taken before it.
    pub last_statement: u32,
    pub locks: LockState,
    pub settings: Settings,
    pub read_only: bool,
    pub _memory: Reservation,
}

pub(crate) struct Transaction {
    pub leader: LeaderHandle,
    /// That of its session. One without a session sees them all.
    database: Option<ObjectId>,
    /// Begun by BEGIN. Otherwise it ends with its query string, or at the next Sync.
    pub is_explicit: bool,
    /// Whether a query string has taken a lock or opened a cursor, for which it must not commit before its end.
    pub must_last: bool,
    pub client_statements: ClientStatements,
    pub has_failed: bool,
    pub isolation: Isolation,
    pub read_only: bool,
    /// Microseconds since 1970.
    pub started: i64,
    pub work: Arc<Work>,
    pub savepoints: Vec<Savepoint>,
    /// The settings to go back to on a rollback, kept at the first SET.
    pub settings_before: Option<Settings>,
    /// Tables made ON COMMIT DROP, some of which may be gone already.
    pub dropped_at_commit: Vec<ObjectId>,
    pub conflict_locks: ConflictLocks,
    /// What its changes to the catalog take for granted, each with how many changes came before its statement.
    premises: Vec<(usize, Premise)>,
    /// Under REPEATABLE READ, the first statement's snapshot.
    snapshot: Option<ReleasableSnapshot>,
    /// Keeps what compaction replaces, so that the segments can follow the rows that it has deleted without a table's lock.
    /// If this is released, the transaction fails only if one of those rows has been moved.
    pin: Option<ReleasableSnapshot>,
    /// Whether it has ever gone on without either lock. See [`Lockable::UnlockedRows`].
    pub has_unlocked_rows: bool,
    has_read: bool,
    exports: Arc<Exports>,
    /// Begun at the first lock or write; a transaction that only reads is unknown to the cluster.
    writer: Option<leader::Transaction>,
    statements: Arc<AtomicU32>,
    sequences: Weak<OwnSequences>,
    memory: Account,
}

impl Transaction {
    pub(crate) fn begin(
        leader: LeaderHandle,
        database: ObjectId,
        sequences: &Arc<OwnSequences>,
        settings: &Settings,
        memory: &Account,
        started: i64,
    ) -> Self {
        Self {
            isolation: Isolation::named(settings.text("default_transaction_isolation")),
            read_only: settings.is_on("default_transaction_read_only"),
            started,
            database: Some(database),
            sequences: Arc::downgrade(sequences),
            ..Self::without_session(leader, memory)
        }
    }

    pub(crate) fn without_session(leader: LeaderHandle, memory: &Account) -> Self {
        Self {
            leader,
            database: None,
            is_explicit: false,
            must_last: false,
            client_statements: ClientStatements::default(),
            has_failed: false,
            isolation: Isolation::ReadCommitted,
            read_only: false,
            started: 0,
            work: Arc::default(),
            savepoints: Vec::new(),
            settings_before: None,
            dropped_at_commit: Vec::new(),
            conflict_locks: ConflictLocks::default(),
            premises: Vec::new(),
            snapshot: None,
            pin: None,
            has_unlocked_rows: false,
            has_read: false,
            exports: Arc::default(),
            writer: None,
            statements: Arc::default(),
            sequences: Weak::new(),
            memory: memory.clone(),
        }
    }

    pub(crate) fn set_mode(&mut self, mode: TransactionMode) -> Result<()> {
        let too_late = |message: &str| Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        let changes_isolation = mode.isolation.is_some_and(|isolation| isolation != self.isolation);
        let allows_writes = self.read_only && mode.read_only == Some(false);
        let is_nested = !self.savepoints.is_empty();
        if changes_isolation && self.has_read {
            return too_late("SET TRANSACTION ISOLATION LEVEL must be called before any query");
        }
        if changes_isolation && is_nested {
            return too_late("SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
        }
        if allows_writes && is_nested {
            return too_late("cannot set transaction read-write mode inside a read-only transaction");
        }
        if allows_writes && self.has_read {
            return too_late("transaction read-write mode must be set before any query");
        }
        self.isolation = mode.isolation.unwrap_or(self.isolation);
        self.read_only = mode.read_only.unwrap_or(self.read_only);
        Ok(())
    }

    /// `None` after a savepoint, where PostgreSQL exports no snapshot.
    pub(crate) fn exports(&self) -> Option<Weak<Exports>> {
        self.savepoints.is_empty().then(|| Arc::downgrade(&self.exports))
    }

    pub(crate) fn check_may_import(&self) -> Result<()> {
        if self.has_read || !self.savepoints.is_empty() {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        if self.isolation == Isolation::ReadCommitted {
            let message = "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok(())
    }

    pub(crate) fn import(&mut self, snapshot: ReleasableSnapshot) {
        self.snapshot = Some(snapshot);
        self.has_read = true;
    }

    /// Makes the transaction known to the leader, if it is not yet.
    pub(crate) async fn writer(&mut self) -> Result<&leader::Transaction> {
        if self.writer.is_none() {
            self.writer = Some(self.leader.begin().await?);
        }
        Ok(self.writer.as_ref().expect("it has just begun"))
    }

    pub(crate) fn begun_writer(&self) -> Option<&leader::Transaction> {
        self.writer.as_ref()
    }

    /// See [`leader::Transaction::check_is_open`].
    pub(crate) async fn check_has_locks(&self) -> Result<()> {
        match &self.writer {
            Some(writer) => writer.check_is_open().await,
            None => Ok(()),
        }
    }

    pub(crate) fn id(&self) -> Option<TxnId> {
        self.writer.as_ref().map(leader::Transaction::id)
    }

    pub(crate) fn last_statement(&self) -> u32 {
        self.statements.load(Relaxed)
    }

    pub(crate) fn has_fixed_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    pub(crate) fn has_locked_or_written(&self) -> bool {
        self.writer.is_some()
    }

    pub(crate) fn has_written(&self) -> bool {
        !self.work.statements.is_empty() || !self.work.catalog.is_empty()
    }

    pub(crate) fn locks(&self) -> LockState {
        self.writer.as_ref().map(leader::Transaction::locks).unwrap_or_default()
    }

    /// Whether it holds an object, other than a row, in a mode that passes the test.
    pub(crate) fn holds(&self, object: impl Into<Lockable>, test: impl Fn(LockMode) -> bool) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.holds(object, test))
    }

    /// Call for a statement at this snapshot whose rows compaction may move, or has moved.
    pub(crate) fn pin(&mut self, snapshot: &Snapshot) {
        let is_released = |pin: &ReleasableSnapshot| pin.pinned().is_none();
        if !self.has_fixed_snapshot() && self.pin.as_ref().is_none_or(is_released) {
            self.pin = Some(snapshot.releasable());
        }
    }

    pub(crate) fn has_unconfirmed_keys(&self) -> bool {
        !self.work.pending_checks.is_empty() || !self.conflict_locks.given_up().is_empty()
    }

    /// If a wait has ended in a deadlock, gives up the key locks of ON CONFLICT. Returns whether to wait again.
    pub(crate) fn spare_key_locks_after(&mut self, error: &SqlError) -> bool {
        let Some(writer) = self.writer.as_ref().filter(|_| error.state == SqlState::DEADLOCK_DETECTED) else {
            return false;
        };
        let spare = self.conflict_locks.give_up();
        if !spare.is_empty() {
            writer.release_locks_since(&writer.locks().without(&spare));
        }
        !spare.is_empty()
    }

    /// Rows are locked so that what was read stays true. From an old snapshot, it may be false already, which only a
    /// simple query can find out.
    pub(crate) fn check_may_lock_rows(&self, is_simple: impl Fn() -> bool) -> Result<()> {
        if self.read_only || self.leader.is_read_only() {
            let message = "cannot execute SELECT FOR UPDATE in a read-only transaction";
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        if self.has_fixed_snapshot() && !is_simple() {
            let refusal = SqlError::unsupported("FOR UPDATE or FOR SHARE in such a query under REPEATABLE READ");
            return Err(refusal.hint("Begin the transaction with LOCK TABLE ... IN EXCLUSIVE MODE instead."));
        }
        Ok(())
    }

    /// What a statement that starts now must see. The first fixes the snapshot of REPEATABLE READ, unless it is LOCK
    /// TABLE, whose purpose is that the snapshot be taken after the wait.
    pub(crate) async fn view_for(&mut self, statement: &Parsed) -> Result<ReadView> {
        let view = self.view().await?;
        if statement.fixes_snapshot() {
            self.has_read = true;
            if self.isolation != Isolation::ReadCommitted {
                self.snapshot.get_or_insert_with(|| view.snapshot.releasable());
            }
        }
        Ok(view)
    }

    pub(crate) async fn view(&self) -> Result<ReadView> {
        self.view_with(&self.work).await
    }

    /// All that has been committed, whatever the isolation level, and the transaction's own work.
    pub(crate) async fn latest_view(&self) -> Result<ReadView> {
        self.view_at(None, &self.work).await
    }

    /// A new view, without what the transaction has done since this was its work.
    pub(crate) async fn view_with(&self, work: &Arc<Work>) -> Result<ReadView> {
        self.view_at(self.snapshot.as_ref(), work).await
    }

    async fn view_at(&self, fixed: Option<&ReleasableSnapshot>, work: &Arc<Work>) -> Result<ReadView> {
        let is_fresh = fixed.is_none();
        let latest = self.leader.snapshot().await?;
        self.check_has_locks().await?;
        if let Some(txn) = self.id().filter(|_| self.has_written()) {
            // Its tables would have other storages, without its own rows.
            latest.state().check_not_restored_during(txn)?;
        }
        // Rights are always the latest. Otherwise a transaction that was kept open would never notice a REVOKE.
        let then = fixed.map(|fixed| fixed.catalog().ok_or_else(snapshot_given_up)).transpose()?;
        let mut committed = match &then {
            Some(then) => then.with_rights_of(latest.catalog()),
            None => latest.catalog().clone(),
        };
        let unsaved = self.sequences.upgrade().map(|sequences| sequences.unsaved_positions(self.id()));
        if let Some(unsaved) = unsaved.filter(|unsaved| !unsaved.is_empty()) {
            committed = committed.with(&unsaved)?;
        }
        let older = then.filter(|_| fixed.is_some_and(|fixed| fixed.commit < latest.commit()));
        let mut drift = older.map(|then| latest.drift_since(then));
        if let Some(database) = self.database {
            if database != TEMPLATE && latest.catalog().database(database).is_none() {
                return Err(SqlError::new(
                    SqlState::ADMIN_SHUTDOWN,
                    "terminating connection because its database was dropped",
                ));
            }
            committed = committed.within(database);
            drift = drift.map(|drift| drift.within(database));
        }
        let pinned = fixed.and_then(ReleasableSnapshot::snapshot);
        let released = fixed.filter(|_| pinned.is_none());
        if released.is_some() && self.has_locked_or_written() {
            return Err(snapshot_released());
        }
        let past = released.map(|fixed| Arc::new(PastReads { as_of: Some(fixed.commit), moments: Vec::new() }));
        let snapshot = pinned.unwrap_or(latest);
        // Another transaction may have taken a name that this one has used, and then this one can never commit.
        let apply = || {
            let is_outdated = || self.premises.iter().any(|(_, premise)| !committed.holds(premise));
            let applied = committed.with(&crate::role_changes::rebased(&work.catalog, committed.roles()));
            applied.map_err(|error| if is_outdated() { model::catalog::changed_meanwhile() } else { error })
        };
        // A change of a few bytes may stand for thousands of partitions, which each view has anew.
        let (catalog, catalog_memory) = match work.catalog.is_empty() {
            true => (committed, None),
            false => self.memory.reservation().weigh(apply).map(|(catalog, it)| (catalog, Some(Arc::new(it))))?,
        };
        Ok(ReadView {
            leader: self.leader.clone(),
            snapshot,
            is_fresh,
            later: None,
            catalog,
            catalog_memory,
            drift: drift.map(Arc::new),
            work: work.clone(),
            txn: self.id(),
            statements: self.statements.clone(),
            is_mirrored: false,
            row_naming: None,
            past,
            as_of: None,
            iceberg_snapshots: Default::default(),
            past_memory: Vec::new(),
            defining_calls: None,
            spilled_calls: Vec::new(),
        })
    }

    pub(crate) fn change_catalog(
        &mut self,
        view: &ReadView,
        changes: Vec<CatalogChange>,
        memory: Option<Arc<Reservation>>,
    ) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        self.memory.guarded(|| view.catalog.with(&changes))?;
        // What the transaction has made itself, no other can change.
        let premises = view.catalog.premises(&changes).into_iter().filter(|it| view.snapshot.catalog().holds(it));
        let seen = match &view.drift {
            Some(drift) => view.snapshot.catalog().with_rights_of(&drift.now).seen_by(&changes),
            None => view.snapshot.catalog().seen_by(&changes),
        };
        self.premises.extend(premises.chain(seen).map(|premise| (self.work.catalog.len(), premise)));
        let work = Arc::make_mut(&mut self.work);
        work.catalog.extend(changes);
        work.memory.extend(memory);
        Ok(())
    }

    /// As in PostgreSQL, COPY FREEZE needs a table that was created or truncated since the last savepoint.
    pub(crate) fn check_may_freeze(&self, table: &Table) -> Result<()> {
        let has_same_storage =
            |relation: &Relation| matches!(relation, Relation::Table(other) if other.storages().eq(table.storages()));
        let made_its_storage = |change: &CatalogChange| match change {
            CatalogChange::Create(new, _) => has_same_storage(new),
            CatalogChange::Replace { old, new } => has_same_storage(new) && !has_same_storage(old),
            CatalogChange::Repartition(change) => change.partitions.iter().map(|it| it.storage).eq(table.storages()),
            _ => false,
        };
        let earlier_changes = self.savepoints.last().map_or(0, |savepoint| savepoint.work.catalog.len());
        if self.work.catalog[earlier_changes..].iter().any(made_its_storage) {
            return Ok(());
        }
        Err(SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot perform COPY FREEZE because the table was not created or truncated in the current subtransaction",
        ))
    }

    /// Makes `written` part of the transaction, and notes that `rows` of those were in these storages.
    pub(crate) fn record_write(&mut self, written: &Written, storages: Storages, rows: u64) {
        if !written.statements.is_empty() {
            assert!(self.has_locked_or_written(), "rows were written by a transaction that the leader does not know");
            let work = Arc::make_mut(&mut self.work);
            for (statement, segments) in &written.statements {
                segments
                    .iter()
                    .for_each(|&segment| _ = work.statements.entry(segment).or_default().insert(statement.0));
            }
            // A write that its commit did not list would leave kept answers stale, so the segments' word counts too.
            let listed: BTreeSet<_> = storages.iter().collect();
            let others: Storages =
                written.storages.iter().filter(|it| !listed.contains(it) && !it.is_scratch()).copied().collect();
            if !others.is_empty() {
                work.note_changed_rows(others, 0);
            }
            work.note_changed_rows(storages, rows);
        }
    }

    /// Forgets what was done after the savepoint at this position, and frees the locks that were taken for it.
    pub(crate) fn roll_back_to(&mut self, position: usize) -> &Savepoint {
        self.savepoints.truncate(position + 1);
        let savepoint = &self.savepoints[position];
        for (segment, statements) in &self.work.statements {
            let undone =
                savepoint.work.statements.get(segment).map_or_else(|| statements.clone(), |kept| statements - kept);
            if !undone.is_empty() {
                Uncounted::new(&self.leader, self.id()).add(undone, &[*segment]);
            }
        }
        self.work = savepoint.work.clone();
        self.premises.retain(|(position, _)| *position < self.work.catalog.len());
        self.has_failed = false;
        self.read_only = savepoint.read_only;
        self.writer.as_ref().inspect(|writer| writer.release_locks_since(&savepoint.locks));
        savepoint
    }

    /// Keeps what was done after the savepoint at this position, except that READ ONLY ends with it.
    pub(crate) fn release(&mut self, position: usize) {
        self.read_only = self.savepoints[position].read_only;
        self.savepoints.truncate(position);
    }

    /// Nothing since a failed transaction's last savepoint can commit, so those locks need not wait for ROLLBACK.
    pub(crate) fn fail(&mut self) {
        if let Some(last) = self.savepoints.len().checked_sub(1) {
            self.roll_back_to(last);
            // The statement that failed may have finished some writes, which were never recorded.
            let failed = self.savepoints[last].last_statement + 1..=self.last_statement();
            self.savepoints[last].last_statement = *failed.end();
            Uncounted::new(&self.leader, self.id()).add(failed, &self.leader.segment_ids());
        } else {
            self.writer.take();
            self.snapshot = None;
            self.pin = None;
            self.exports.lock().clear();
        }
        self.has_failed = true;
    }

    /// Fails if its definitions and those that were committed beside it break each other. If not, it holds the guards
    /// that keep it so.
    async fn confirm_premises(&mut self) -> Result<()> {
        if self.work.catalog.is_empty() {
            return Ok(());
        }
        let premises: Vec<_> = self.premises.drain(..).map(|(_, premise)| premise).collect();
        let latest = self.leader.snapshot().await?.catalog().clone();
        let guards = latest.guards(&self.work.catalog, &premises);
        if guards.is_empty() {
            return latest.check_premises(&self.work.catalog, &premises);
        }
        for (guard, mode) in guards {
            self.writer().await?.lock(guard, mode, None).await?;
        }
        self.leader.snapshot().await?.catalog().check_premises(&self.work.catalog, &premises)
    }

    /// Drops the tables made ON COMMIT DROP, and then has the leader commit all the work, if there is any.
    pub(crate) async fn commit(mut self) -> Result<()> {
        // The segments find conflicts by what has happened since the snapshot, so they must remember that until the end.
        let pinned = self.snapshot.as_ref().or(self.pin.as_ref()).map(ReleasableSnapshot::snapshot);
        if matches!(pinned, Some(None)) && self.has_written() && self.has_fixed_snapshot() {
            return Err(snapshot_released());
        }
        if !self.dropped_at_commit.is_empty() {
            let view = self.view().await?;
            let drops = view.catalog.removal(self.dropped_at_commit.iter().copied()).changes;
            self.change_catalog(&view, drops, None)?;
        }
        self.confirm_premises().await?;
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None if self.work.catalog.is_empty() => return Ok(()),
            None => self.leader.begin().await?,
        };
        let Work { statements, mut changed_rows, catalog, memory: _memory, .. } = Arc::unwrap_or_clone(self.work);
        changed_rows.retain(|storages, _| !storages.iter().any(|storage| storage.is_scratch()));
        changed_rows.iter().for_each(|(storages, rows)| writer.note_changed_rows(storages, *rows));
        let storages: BTreeSet<_> = changed_rows.into_keys().flatten().collect();
        writer.commit(Changes { writes: statements, storages: storages.into_iter().collect(), catalog }).await
    }
}

pub(crate) fn snapshot_given_up() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "the transaction's snapshot is too old")
        .detail("It was idle, and held so many replaced definitions that others' statements would have had no memory.")
        .hint("Run the transaction again. To read one moment for long, use ledgerline.keep_snapshot and ledgerline.as_of.")
}

fn snapshot_released() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "the transaction's snapshot is too old to write from")
        .detail("It held back so much that it would have stopped other writers, and is now only kept as history.")
        .hint("Run the transaction again.")
}
