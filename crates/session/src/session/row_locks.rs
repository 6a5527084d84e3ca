//! Lets writers of different rows of one table run at once.
//!
//! Which rows a statement changes is known only once it has run. So it shares its tables, runs *tentatively*, and then locks
//! the rows that the segments have named. If another has changed one of them since its snapshot, the attempt is forgotten,
//! and the statement runs again with those locks held. With too many rows, it *escalates* to the tables' locks instead.
//!
//! Two transactions that share a table cannot both escalate. One of them then goes on with its rows *unlocked*, and commits
//! alone, so that the segments find any row that both have changed. docs/protocol.md has the argument.
//!
//! Invariant: an attempt counts only if no transaction has changed its rows between its snapshot and its locks, or else
//! the segments will fail its commit.

use std::sync::Arc;

use dispatch::{Delivery, Finished, ReadView};
use executor::RowNaming;
use leader::{Grant, LockState, Wait};
use model::{CommitNumber, LockMode, Lockable, ObjectId, Result, SqlError, SqlState};
use plan::logical::{Logical, Query};
use sql::{Bound, Statement, Target, WriteVerb};

use super::Session;
use super::proposed_keys::has_changed_unless_deadlocked;
use crate::row_naming;
use crate::written::Written;

/// A statement whose rows have been changed under it so often locks its tables.
const MAX_ATTEMPTS: u32 = 32;
/// Giving way counts as so many, since it loses the statement its rows and its place in every queue.
const ATTEMPTS_LOST_BY_GIVING_WAY: u32 = 8;

/// How one statement locks, through all of its attempts. By default, it locks whole tables.
#[derive(Default)]
pub(super) struct Locking {
    is_by_rows: bool,
    /// What its transaction held before it.
    before: Option<LockState>,
    /// Those of this attempt's locks that are enough only with locks on the rows.
    shared: Vec<(ObjectId, LockMode)>,
    failed_attempts: u32,
    was_forced_to_retry: bool,
    /// Whether it has FOR UPDATE and an old snapshot.
    pub may_select_changed_rows: bool,
    iceberg_snapshots: Option<dispatch::IcebergSnapshots>,
}

impl Locking {
    pub fn is_tentative(&self) -> bool {
        !self.shared.is_empty()
    }

    /// Has every view of the statement read the same snapshots of Iceberg tables as its first.
    pub fn share_iceberg_snapshots(&mut self, view: &mut ReadView) {
        view.iceberg_snapshots = self.iceberg_snapshots.get_or_insert_with(|| view.iceberg_snapshots.clone()).clone();
    }

    pub fn is_repeated(&self) -> bool {
        self.failed_attempts > 0
    }

    pub fn may_run_again(&self) -> bool {
        self.is_tentative() || self.is_repeated()
    }

    /// Gives up an attempt that had its locks. Returns whether the statement may run again.
    pub fn give_up_attempt(&mut self) -> bool {
        let may_run_again = self.may_run_again();
        self.failed_attempts += 1;
        may_run_again && self.failed_attempts < MAX_ATTEMPTS
    }

    /// For `ledgerline.force_retries`. Returns whether the attempt is to be thrown away.
    pub fn give_up_first_attempt(&mut self) -> bool {
        self.is_tentative() && !std::mem::replace(&mut self.was_forced_to_retry, true)
    }

    /// Turns to whole tables if the statement cannot be run twice. Returns whether it has just done so.
    pub fn escalate_for(&mut self, bound: &Bound) -> bool {
        let must_escalate = self.is_by_rows && !may_be_restarted(bound);
        self.is_by_rows &= !must_escalate;
        must_escalate
    }
}

fn may_be_restarted(bound: &Bound) -> bool {
    if bound.call.is_some() || bound.called_names.iter().any(|name| name == "set_config") {
        return false;
    }
    match &bound.statement {
        _ if !bound.locks.iter().any(|(_, mode)| mode.needs_row_locks()) => true,
        Statement::Explain { analyze: false, .. } => true,
        Statement::Query(query) => !query.root.has_effect(),
        Statement::Write(write) => {
            use WriteVerb::{Delete, Insert, Merge, Select, Update};
            matches!(write.verb, Insert | Update | Delete | Merge | Select)
                && write.changes.is_empty()
                && !write.query.root.has_effect()
                // No other session can wait for a temporary table.
                && !write.targets.iter().all(|target| target.table.name.is_temporary())
        }
        _ => false,
    }
}

fn merges_new_rows(statement: &Statement) -> bool {
    match statement {
        Statement::Explain { statement, analyze: true, .. } => merges_new_rows(statement),
        Statement::Write(write) => write.targets.iter().any(|target| target.matched_by.is_some()),
        _ => false,
    }
}

fn escalated<T: From<ObjectId>>(locks: &[(ObjectId, LockMode)]) -> Vec<(T, LockMode)> {
    locks.iter().map(|&(object, mode)| (object.into(), mode.escalated())).collect()
}

fn take_row_locks(written: &mut Written) -> Vec<(Lockable, LockMode)> {
    let mut locks = std::mem::take(&mut written.marks);
    let names = std::mem::take(&mut written.row_names);
    locks.extend(names.into_iter().map(|(table, hash)| (Lockable::Row { table, hash }, LockMode::Exclusive)));
    locks.into_iter().collect()
}

fn search_of(query: &Query) -> Result<Query> {
    sql::search_for_locked_rows(query).ok_or_else(|| SqlError::internal("a query cannot lock its rows"))
}

pub(super) fn lock_timed_out() -> SqlError {
    SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
}

impl Session {
    pub(super) fn locks_rows(&self) -> bool {
        self.settings.is_on("ledgerline.row_locks")
    }

    /// For a statement whose caller will run it again if need be.
    pub(super) fn locking_by_rows(&self) -> Locking {
        Locking { is_by_rows: self.locks_rows(), ..Locking::default() }
    }

    /// Takes the locks that a statement needs before its snapshot. It was bound in `view`. Returns whether it is known
    /// that nothing has committed since that.
    pub(super) async fn lock_tables(&mut self, bound: &Bound, view: &ReadView, locking: &mut Locking) -> Result<bool> {
        let locks = &bound.locks;
        locking.shared.clear();
        if !locks.iter().any(|(_, mode)| mode.needs_row_locks()) {
            return self.take_locks(locks).await.map(|()| false);
        }
        if !locking.is_by_rows {
            return self.lock_whole_tables(bound, view).await.map(|()| false);
        }
        locking.before.get_or_insert_with(|| self.open_transaction().locks());
        let all: Vec<_> = locks.iter().map(|&(object, mode)| (object.into(), mode)).collect();
        let (_, last_commit) = self.lock_all_at(&all, Wait::InTurn).await?;
        let transaction = self.open_transaction();
        let is_whole = |mode| matches!(mode, LockMode::Modify | LockMode::Exclusive);
        let shares_one =
            locks.iter().any(|&(object, mode)| mode == LockMode::ModifyRows && !transaction.holds(object, is_whole));
        // The table's lock does not keep out an INSERT of a key that a MERGE has found missing.
        if shares_one || merges_new_rows(&bound.statement) {
            locking.shared.extend(locks.iter().filter(|(_, mode)| mode.needs_row_locks()));
        }
        Ok(last_commit == view.snapshot.commit())
    }

    async fn lock_whole_tables(&mut self, bound: &Bound, view: &ReadView) -> Result<()> {
        let locks = &bound.locks;
        let root_of = |object| view.catalog.root_table(object).map(|root| root.id);
        let (tables, others): (Vec<_>, Vec<_>) =
            locks.iter().partition(|(object, mode)| mode.needs_row_locks() && root_of(*object).is_some());
        let transaction = self.open_transaction();
        let shares_one = tables.iter().any(|(table, _)| transaction.holds(*table, LockMode::needs_row_locks));
        // Without locks, only a row that two have deleted would be noticed, and not one that was read or found missing.
        if bound.locks_rows || merges_new_rows(&bound.statement) || !shares_one {
            return self.take_locks(&escalated(locks)).await;
        }
        let before = transaction.locks();
        match self.lock_all(&escalated(&tables), Wait::GivingWay).await {
            Err(error) if error.state == SqlState::DEADLOCK_DETECTED => {
                self.open_transaction().writer().await?.release_locks_since(&before);
                self.take_locks(&tables).await?;
                let roots = tables.iter().filter_map(|(table, _)| root_of(*table));
                let marks: Vec<_> = roots.map(|root| (Lockable::UnlockedRows(root), LockMode::Append)).collect();
                self.lock_all(&marks, Wait::InTurn).await?;
                self.open_transaction().has_unlocked_rows = true;
                self.open_transaction().pin(&view.snapshot);
            }
            outcome => _ = outcome?,
        }
        self.take_locks(&escalated(&others)).await
    }

    /// What the segments are to name of a write's rows.
    pub(super) fn row_naming(
        &mut self,
        targets: &[Target],
        view: &ReadView,
        locking: &Locking,
    ) -> Option<Arc<RowNaming>> {
        let is_tentative = locking.is_tentative();
        let locks_keys = self.locks_rows();
        let transaction = self.open_transaction();
        let has_keys_to_lock = |target: &Target| {
            let lacks_all = |lock| !transaction.holds(lock, |mode| mode == LockMode::Modify);
            let has_any = |lock| target.deletes || !target.keys.is_empty() && lacks_all(lock);
            !target.table.name.is_temporary() && target.table.key_lock().is_some_and(has_any)
        };
        let named = targets.iter().filter(|target| is_tentative || locks_keys && has_keys_to_lock(target));
        let of_target = |target: &Target| {
            row_naming::of_target(target, view.catalog.root_table(target.root).unwrap_or(&target.table), is_tentative)
        };
        let tables: Vec<_> = named.flat_map(of_target).collect();
        // At a fixed snapshot, running again would not mend a conflict, so the segments are to report it at once.
        let is_tentative = is_tentative && !transaction.has_fixed_snapshot();
        (!tables.is_empty()).then(|| Arc::new(RowNaming { tables, is_tentative, only_names: false }))
    }

    /// Locks the rows that FOR UPDATE will read in `view`. Returns false if it must be bound and run again.
    pub(super) async fn lock_selected_rows(
        &mut self,
        query: &Query,
        view: &ReadView,
        locking: &mut Locking,
    ) -> Result<bool> {
        let search = search_of(query)?;
        let mut tables = Vec::new();
        search.root.visit(&mut |node| {
            if let Logical::Delete { table, .. } = node {
                tables.push(row_naming::of_old_rows(table, view.catalog.root_table(table.id).unwrap_or(table)));
            }
        });
        // The segments cannot tell that a row which was only read has been changed without its lock.
        let guards: Vec<_> = tables.iter().map(|table| (Lockable::UnlockedRows(table.root), LockMode::Share)).collect();
        self.lock_all(&guards, Wait::InTurn).await?;
        let naming = RowNaming { tables, is_tentative: true, only_names: true };
        let mut found = Written::default();
        found.add(&self.search(search, view.clone(), naming).await?, 0);
        self.lock_rows(&mut found, &view.snapshot, locking).await
    }

    /// Fails with 40001 if a row that FOR UPDATE has locked is no longer as the old snapshot of `view` has it.
    pub(super) async fn check_selected_rows(&mut self, query: &Query, view: &ReadView) -> Result<()> {
        let view = ReadView { later: Some(view.leader.snapshot().await?), ..view.clone() };
        self.search(search_of(query)?, view, RowNaming { tables: Vec::new(), is_tentative: false, only_names: true })
            .await
            .map(drop)
    }

    pub(super) async fn search(&mut self, search: Query, view: ReadView, naming: RowNaming) -> Result<Finished> {
        let bound_memory = self.bound_memory.clone();
        let dispatch = self.dispatch(search, ReadView { row_naming: Some(Arc::new(naming)), ..view });
        self.bound_memory = bound_memory;
        dispatch.run(&Delivery::Keep, None).await
    }

    /// Whether no other transaction is updating or deleting rows of a tentative statement's tables, or has since `snapshot`.
    pub(super) async fn is_only_writer(&mut self, snapshot: &leader::Snapshot, locking: &Locking) -> Result<bool> {
        let held = self.open_transaction().locks();
        let grant = self.lock_all(&escalated(&locking.shared), Wait::Never).await?;
        self.open_transaction().writer().await?.release_locks_since(&held);
        Ok(matches!(grant, Grant::Granted { changed_at, .. } if changed_at <= snapshot.commit()))
    }

    /// Locks the keys that a statement which is not tentative has stored or deleted, if they are few. They are checked afterwards.
    pub(super) async fn lock_new_keys(&mut self, written: &mut Written) -> Result<()> {
        self.lock_named_rows(written, Wait::InTurn).await.map(drop)
    }

    /// Locks the rows of an attempt that ran at `snapshot`. Returns false if it does not count, and the statement must be
    /// bound and run again.
    pub(super) async fn lock_rows(
        &mut self,
        written: &mut Written,
        snapshot: &leader::Snapshot,
        locking: &mut Locking,
    ) -> Result<bool> {
        let before = locking.before.as_ref().expect("a tentative statement has taken locks");
        let is_fixed = self.open_transaction().has_fixed_snapshot();
        let has_written = !written.statements.is_empty();
        let wait = Wait::SparingRowsAfter(before.last_batch);
        // At a fixed snapshot, the second attempt has had the segments say whether the change was to its rows.
        let is_checked = is_fixed && locking.is_repeated();
        let counts =
            |grant| matches!(grant, Grant::Granted { changed_at, .. } if changed_at <= snapshot.commit() || is_checked);
        let mut grant = self.lock_named_rows(written, wait).await?;
        if counts(grant) && !written.met_rows.is_empty() {
            let kept = self.open_transaction().locks();
            grant = self.lock_rows_of_query(&Vec::from_iter(std::mem::take(&mut written.met_rows)), wait).await?;
            if counts(grant) {
                self.open_transaction().writer().await?.release_locks_since(&kept);
            }
        }
        let mut is_stale = false;
        if counts(grant) && !written.merge_marks.is_empty() {
            let outcome = loop {
                match self.lock_rows_of_query(&written.merge_marks, Wait::GivingWay).await {
                    Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                    outcome => break outcome,
                }
            };
            match outcome {
                Ok(Grant::TooMany) => grant = Grant::TooMany,
                outcome => is_stale = has_changed_unless_deadlocked(outcome, snapshot)?,
            }
        }
        if counts(grant) || grant == Grant::TooMany {
            is_stale |= self.await_freed_keys(written, grant != Grant::TooMany, snapshot).await?;
        }
        is_stale &= !is_checked;
        if counts(grant) && !is_stale {
            if has_written {
                self.open_transaction().pin(snapshot);
            }
            return Ok(true);
        }
        locking.failed_attempts += if grant == Grant::GaveWay { ATTEMPTS_LOST_BY_GIVING_WAY } else { 1 };
        locking.is_by_rows = grant != Grant::TooMany && locking.failed_attempts < MAX_ATTEMPTS;
        if grant == Grant::TooMany
            && !is_stale
            && let Grant::Granted { changed_at, moved_at } =
                self.lock_all(&escalated(&locking.shared), Wait::Never).await?
            // It may have patched a file, and nobody could follow a row of that if it had also been moved.
            && (changed_at.max(moved_at) <= snapshot.commit() || is_fixed)
        {
            return Ok(true);
        }
        // Otherwise it keeps the rows, which its next attempt is likely to need.
        if grant == Grant::GaveWay || !locking.is_by_rows {
            self.open_transaction().writer().await?.release_locks_since(before);
        }
        Ok(false)
    }

    async fn lock_named_rows(&mut self, written: &mut Written, wait: Wait) -> Result<Grant> {
        let rows = take_row_locks(written);
        let grant = match written.has_unnamed_rows {
            true => Grant::TooMany,
            false if rows.is_empty() => Grant::Granted { changed_at: Default::default(), moved_at: Default::default() },
            false => self.lock_rows_of_query(&rows, wait).await?,
        };
        written.are_rows_locked = matches!(grant, Grant::Granted { .. });
        Ok(grant)
    }

    /// The query that named the rows is shown as running meanwhile.
    async fn lock_rows_of_query(&mut self, rows: &[(Lockable, LockMode)], wait: Wait) -> Result<Grant> {
        let dispatcher = self.warehouse.dispatcher.clone();
        let record = self.recording.as_ref().and_then(|recording| recording.latest.clone());
        let locked = self.lock_all(rows, wait);
        match record {
            Some(record) => dispatcher.queries.reopen_during(&record, locked).await,
            None => locked.await,
        }
    }

    /// Only a try comes back as timed out. A wait that does fails with 55P03.
    pub(super) async fn lock_all(&mut self, locks: &[(Lockable, LockMode)], wait: Wait) -> Result<Grant> {
        Ok(self.lock_all_at(locks, wait).await?.0)
    }

    /// Also returns the last commit before the locks were granted.
    async fn lock_all_at(&mut self, locks: &[(Lockable, LockMode)], wait: Wait) -> Result<(Grant, CommitNumber)> {
        let timeout = self.settings.timeout("lock_timeout");
        self.take_locks_once(&[]).await?;
        let was_waiting = std::mem::replace(&mut self.handle.activity().waits_for_lock, true);
        let outcome = loop {
            let transaction = self.open_transaction();
            let spare = transaction.conflict_locks.spare();
            match transaction.writer().await?.lock_all(locks, wait, timeout, &spare).await {
                Err(error) if wait != Wait::GivingWay && transaction.spare_key_locks_after(&error) => {}
                Ok((Grant::TimedOut, _)) if wait != Wait::Never => break Err(lock_timed_out()),
                outcome => break outcome,
            }
        };
        self.handle.activity().waits_for_lock = was_waiting;
        outcome
    }
}
