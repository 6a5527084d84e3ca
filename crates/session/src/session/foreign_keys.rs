//! Enforces foreign keys, by statements that run in the transaction once a write's rows are stored.
//!
//! First come the actions, breadth first, until none changes a row. Then each foreign key is checked from the sides that
//! changed: new rows must find their keys, and removed keys must be unused. As for [unique keys](super::keys), a check reads
//! the latest snapshot and the transaction's own rows, and is made again before COMMIT if anything has committed since.
//!
//! The last check is made under the foreign key's *lock*. Those who only add references share it. One who removes keys
//! holds it alone. So of two transactions that would together leave an orphan, the second to commit sees the first.
//! It also does if another row has [taken over](super::takeovers) the key.
//!
//! Invariant: a transaction that commits new references or removes referenced keys has checked them against every earlier
//! commit that could break them, and has held the foreign key's lock since the snapshot of that check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dispatch::{ReadView, UnconfirmedForeignKey, Work};
use model::catalog::{ReferentialAction, Table, changed_meanwhile};
use model::{CommitNumber, LockMode, ObjectId, Result, Since, SqlError, SqlState, StatementNumber, StorageId};
use plan::logical::{Logical, Query, Recent};
use sql::{KeyChanges, KeyEvent, Parsed, Reference, Reshape, Statement, Target};

use super::Session;
use super::takeovers::last_check;
use crate::written::Written;

/// Keys that refer to each other ON UPDATE CASCADE could trade their values for ever. Deletes always come to an end.
const MAX_UPDATE_ROUNDS: u32 = 1000;
/// An action runs as another role, so whoever caused it must not choose what the names in that role's functions mean.
const ACTION_SEARCH_PATH: &str = "\"$user\", public, pg_temp";

/// See [`Reference::id`].
type ReferenceId = (ObjectId, ObjectId);
type Checks = BTreeMap<ReferenceId, UnconfirmedForeignKey>;

/// What a statement and its actions have left to do.
pub(super) struct Agenda {
    read_at: CommitNumber,
    /// The transaction's work before the statement, if that has keys or foreign keys to check.
    earlier_work: Option<Arc<Work>>,
    changed_tables: BTreeSet<ObjectId>,
    /// As in PostgreSQL, older foreign keys act first. Deletes come before updates, which may take over their keys.
    actions: BTreeMap<(StatementNumber, KeyEvent, ObjectId), KeyChanges>,
    checks: Checks,
    parents: BTreeMap<ReferenceId, Arc<Table>>,
    /// The changes that SET DEFAULT acts on. That the default was itself one of their keys is never deferred.
    resets: Vec<KeyChanges>,
    /// The last write that changed rows, and about how many.
    last_write: Option<(StatementNumber, u64)>,
    /// For each foreign key, the rows in which the actions of others have set one of its columns.
    overwrites: BTreeMap<ReferenceId, Recent>,
}

impl Agenda {
    pub fn new(view: &ReadView) -> Self {
        let pending = &view.work.pending_checks;
        Self {
            read_at: view.snapshot.commit(),
            earlier_work: (!pending.foreign_keys.is_empty() || !pending.keys.is_empty()).then(|| view.work.clone()),
            changed_tables: BTreeSet::new(),
            actions: BTreeMap::new(),
            checks: Checks::new(),
            parents: BTreeMap::new(),
            resets: Vec::new(),
            last_write: None,
            overwrites: BTreeMap::new(),
        }
    }

    /// Notes that a statement has changed about so many rows of a table.
    pub fn add(&mut self, target: &Target, written: &Written, estimated_rows: u64) {
        let Some(first) = written.first_statement() else { return };
        let rows = Some(Recent { since: Since::Statement(first), estimated_rows });
        self.changed_tables.insert(target.root);
        self.last_write = Some((first, estimated_rows));
        for reference in &target.references {
            self.parents.entry(reference.id()).or_insert_with(|| reference.parent.clone());
            let due = UnconfirmedForeignKey { new_rows: rows, ..Default::default() };
            self.checks.entry(reference.id()).or_default().add(due);
        }
        for &(ref reference, event) in &target.referrers {
            let action = reference.action(event);
            let may_leave_rows = !matches!(action, ReferentialAction::Cascade | ReferentialAction::SetNull);
            let due = UnconfirmedForeignKey { removed_keys: rows, may_leave_rows, ..Default::default() };
            self.checks.entry(reference.id()).or_default().add(due);
            if action != ReferentialAction::NoAction {
                let rows = Recent { since: Since::OnlyStatement(first), estimated_rows };
                let changes = KeyChanges { reference: reference.id(), event, rows };
                self.resets.extend((action == ReferentialAction::SetDefault).then_some(changes));
                self.actions.insert((first, event, reference.foreign.id), changes);
            }
        }
    }
}

/// The leader remembers the commits under the modes that modify. Sessions of earlier releases add references under
/// `Append`, which only `ShareRow` keeps out.
fn lock_of(foreign: ObjectId, removes_keys: bool) -> Vec<(ObjectId, LockMode)> {
    let modes: &[_] = if removes_keys { &[LockMode::ShareRow, LockMode::Modify] } else { &[LockMode::ModifyRows] };
    modes.iter().map(|mode| (foreign, *mode)).collect()
}

/// The locks under which these checks are final.
pub(super) fn locks(checks: &Checks) -> Vec<(ObjectId, LockMode)> {
    checks.iter().flat_map(|((_, foreign), due)| lock_of(*foreign, due.removed_keys.is_some())).collect()
}

/// The storages of the transition tables that a write fills.
pub(super) fn transition_storages(write: &Query) -> BTreeSet<StorageId> {
    let mut storages = BTreeSet::new();
    write.root.visit(&mut |node| {
        if let Logical::Insert { table, .. } = node {
            storages.extend(table.storages().filter(|storage| storage.is_scratch()));
        }
    });
    storages
}

/// A row that is left after CASCADE or SET NULL was committed too late for the action to see it.
fn as_unseen_referrer(error: SqlError) -> SqlError {
    if error.state != SqlState::FOREIGN_KEY_VIOLATION {
        return error;
    }
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .detail("Another transaction has added a row that refers to a key which this one has deleted or changed.")
        .hint("Run the transaction again.")
}

impl Session {
    /// Tells the planner that transition tables have about so many more rows.
    pub(super) fn record_transitions(&mut self, storages: &BTreeSet<StorageId>, written: &Written, rows: u64) {
        for storage in storages {
            self.open_transaction().record_write(written, vec![*storage], rows.max(1));
        }
    }

    /// Call once a statement's writes are part of its transaction.
    pub(super) async fn enforce_foreign_keys(&mut self, mut agenda: Agenda) -> Result<()> {
        let is_replica = self.open_transaction().work.pending_checks.is_replica;
        if is_replica {
            agenda.actions.clear();
            agenda.resets.clear();
            agenda.checks.values_mut().for_each(|due| due.may_leave_rows = true);
        }
        let mut update_rounds = BTreeMap::<ReferenceId, u32>::new();
        let mut first_actions = BTreeMap::new();
        while let Some((_, changes)) = agenda.actions.pop_first() {
            let rounds = update_rounds.entry(changes.reference).or_default();
            *rounds += u32::from(changes.event == KeyEvent::Update);
            if *rounds > MAX_UPDATE_ROUNDS {
                let message = format!("an update has cascaded through one foreign key {MAX_UPDATE_ROUNDS} times");
                return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
            }
            let is_beside =
                |it: &KeyChanges| it.reference.0 == changes.reference.0 && it.reference != changes.reference;
            let beside: Vec<_> = first_actions.values().copied().filter(is_beside).collect();
            let before = (!beside.is_empty()).then(|| self.open_transaction().work.clone());
            self.act(changes, &mut agenda).await?;
            if let Some(before) = before {
                self.check_actions_before(&beside, agenda.read_at, before).await?;
            }
            first_actions.entry((changes.reference, changes.event)).or_insert(changes);
        }
        if let Some(work) = agenda.earlier_work.take() {
            if !first_actions.is_empty() && !work.pending_checks.keys.is_empty() {
                Box::pin(self.check_unlocked_keys_before(&agenda.changed_tables, &work)).await?;
            }
            self.check_takeovers_before(&agenda.changed_tables, &work).await?;
        }
        if agenda.checks.is_empty() {
            return Ok(());
        }
        for (id, parent) in agenda.parents {
            self.pending_checks().first_parents.entry(id).or_insert(parent);
        }
        // A statement that is about to commit need check only once.
        let has_locks = self.commits_next();
        if has_locks {
            self.lock_foreign_keys_early(locks(&agenda.checks)).await?;
        }
        let view = self.open_transaction().latest_view().await?;
        for (id, mut due) in agenda.checks {
            let Some(reference) = Reference::find(&view.catalog, id) else { continue };
            due.was_deferred =
                is_replica || view.work.pending_checks.is_deferred(id.1, reference.foreign.options.timing);
            if due.was_deferred {
                let may_show = view.may_read(self.current_role(), reference.parent.id);
                for reset in agenda.resets.iter().filter(|reset| reset.reference == id) {
                    self.assert(reference.removed_keys_are_unused(reset.rows, Some(reset.event))?, may_show, &view)
                        .await?;
                }
            } else {
                self.check_foreign_key(&reference, due, &view).await?;
                due.checked_at = (!has_locks && !reference.child.name.is_temporary()).then(|| view.snapshot.commit());
            }
            self.check_takeovers(&reference, &due, agenda.read_at, &view).await?;
            due.unrivalled_at = Some(view.snapshot.commit());
            self.pending_checks().foreign_keys.entry(id).or_default().add(due);
        }
        Ok(())
    }

    /// These locks are out of any order, so they are given up if that ends a deadlock. COMMIT then checks again.
    async fn lock_foreign_keys_early(&mut self, locks: Vec<(ObjectId, LockMode)>) -> Result<()> {
        self.lock_foreign_keys(&locks).await?;
        self.open_transaction().conflict_locks.foreign_keys.extend(locks.iter().map(|(lock, _)| *lock));
        Ok(())
    }

    async fn lock_foreign_keys(&mut self, locks: &[(ObjectId, LockMode)]) -> Result<()> {
        loop {
            match self.take_key_locks(locks.to_vec()).await {
                Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                outcome => return outcome,
            }
        }
    }

    async fn act(&mut self, changes: KeyChanges, agenda: &mut Agenda) -> Result<()> {
        let view = self.open_transaction().latest_view().await?;
        let Some(reference) = Reference::find(&view.catalog, changes.reference) else { return Ok(()) };
        let Reference { child, parent, foreign, .. } = &reference;
        if let Some(overwrites) = agenda.overwrites.get(&changes.reference) {
            for assertion in reference.finds_its_rows(changes, *overwrites)? {
                self.assert(assertion, false, &view).await?;
            }
        }
        let may_read_parent = view.may_read(self.current_role(), parent.id);
        if reference.action(changes.event) == ReferentialAction::Restrict {
            return self.assert(reference.restriction(changes)?, may_read_parent, &view).await;
        }
        let may_show = may_read_parent && view.may_read(self.current_role(), child.id);
        let owner = view.catalog.access(child.id).ok_or_else(changed_meanwhile)?.owner;
        let catalog = view.catalog.clone();
        drop(view);
        // With the lock, no row can come too late for the action. A longer transaction would hold up the table's writers.
        if self.commits_next() {
            self.wait_for_lock(child.id, if self.locks_rows() { LockMode::ModifyRows } else { LockMode::Modify })
                .await?;
            self.lock_foreign_keys_early(lock_of(foreign.id, true)).await?;
        }
        let frame = self.enter_restricted(owner, &catalog).await?;
        // Leaving the frame restores every setting.
        let _ = self.settings.override_with(&[("search_path".to_owned(), ACTION_SEARCH_PATH.to_owned())], None);
        agenda.last_write = None;
        let outcome = self.store_action(&changes.action(), agenda).await;
        self.leave(frame);
        if let Some((statement, rows)) = agenda.last_write {
            for other in reference.overlapping(changes.event) {
                let none = Recent { since: Since::Statement(statement), estimated_rows: 0 };
                agenda.overwrites.entry((child.id, other.id)).or_insert(none).estimated_rows += rows;
            }
        }
        // The detail may have values of the referencing table.
        outcome.map_err(|error| {
            if may_show || error.detail.is_none() { error } else { SqlError::new(error.state, error.message.clone()) }
        })
    }

    async fn store_action(&mut self, action: &Parsed, agenda: &mut Agenda) -> Result<()> {
        let mut locking = self.locking_by_rows();
        loop {
            let (Statement::Write(write), Some(view)) =
                Box::pin(self.resolve_locking(action, &[], &mut locking)).await?
            else {
                return Err(SqlError::internal("a referential action was bound as another statement"));
            };
            if Box::pin(self.store(write, view, agenda, &mut locking)).await?.is_some() {
                return Ok(());
            }
        }
    }

    pub(super) async fn check_foreign_key(
        &mut self,
        reference: &Reference,
        due: UnconfirmedForeignKey,
        view: &ReadView,
    ) -> Result<()> {
        let role = self.current_role();
        if let Some(rows) = due.new_rows {
            self.assert(reference.written_rows_have_keys(rows)?, view.may_read(role, reference.child.id), view).await?;
        }
        let Some(changes) = due.removed_keys else { return Ok(()) };
        let assertion = reference.removed_keys_are_unused(changes, None)?;
        let outcome = self.assert(assertion, view.may_read(role, reference.parent.id), view).await;
        if due.may_leave_rows { outcome } else { outcome.map_err(as_unseen_referrer) }
    }

    /// Checks the rows that a table has already, or some of them, against the referenced table as `view` has it.
    pub(super) async fn validate_foreign_key(
        &mut self,
        reference: &Reference,
        among: Option<Recent>,
        view: &ReadView,
    ) -> Result<()> {
        let reference = Reference::find(&view.catalog, reference.id()).ok_or_else(changed_meanwhile)?;
        let may_show = view.may_read(self.current_role(), reference.child.id);
        self.assert(reference.rows_have_keys(among)?, may_show, view).await
    }

    /// Makes the checks that were put off, for the foreign keys that are no longer deferred.
    pub(super) async fn check_undeferred_foreign_keys(&mut self, view: &ReadView) -> Result<()> {
        let pending = &view.work.pending_checks;
        for (&id, &due) in &pending.foreign_keys {
            let Some(reference) = Reference::find(&view.catalog, id) else { continue };
            if due.was_deferred && !pending.is_deferred(id.1, reference.foreign.options.timing) {
                self.check_foreign_key(&reference, due, view).await?;
                let checked =
                    UnconfirmedForeignKey { was_deferred: false, checked_at: Some(view.snapshot.commit()), ..due };
                self.pending_checks().foreign_keys.insert(id, checked);
            }
        }
        Ok(())
    }

    /// Makes the last check of some foreign keys. The caller took their locks before `view`, and keeps them.
    pub(super) async fn confirm_foreign_keys(&mut self, checks: &Checks, view: &ReadView) -> Result<()> {
        let has_lost_locks = self.open_transaction().conflict_locks.has_given_up_foreign_keys;
        let mut marked = Vec::new();
        for (&id, &due) in checks {
            let is_stale = due.checked_at.is_some_and(|checked_at| checked_at < view.snapshot.commit());
            if let Some(reference) = Reference::find(&view.catalog, id) {
                if due.was_deferred || is_stale || has_lost_locks {
                    self.check_foreign_key(&reference, due, view).await?;
                }
                self.check_takeovers(&reference, &due, last_check(&due, view), view).await?;
                if let Some(changes) = due.removed_keys.filter(|_| !reference.child.name.is_temporary()) {
                    let removal = (reference.key()?.id, changes.since);
                    if !marked.contains(&removal) {
                        marked.push(removal);
                        Box::pin(self.mark_removed_keys(&reference, changes, view)).await?;
                    }
                }
            }
            self.pending_checks().foreign_keys.remove(&id);
            self.open_transaction().conflict_locks.kept.insert(id.1);
        }
        Ok(())
    }

    /// A transition table cannot be read once its columns have other types, so their foreign keys are confirmed first.
    pub(super) async fn confirm_foreign_keys_before(&mut self, reshape: &Reshape, view: &ReadView) -> Result<()> {
        let new = &reshape.table;
        self.check_takeovers_before(&BTreeSet::from([new.id]), &view.work).await?;
        let is_retyped = |old: &Table, numbers: &[_]| {
            let mut columns = old.columns.iter().filter(|column| numbers.contains(&column.number));
            view.catalog.root_table(old.id).is_some_and(|root| root.id == new.id)
                && columns.any(|old| new.columns.iter().any(|it| it.number == old.number && it.ty != old.ty))
        };
        let is_affected = |it: Reference| {
            is_retyped(&it.child, &it.foreign.columns) || is_retyped(&it.parent, &it.foreign.referenced)
        };
        // One that is no longer enforced has nothing left to check. If it is enforced again, all its rows are validated.
        self.pending_checks().foreign_keys.retain(|id, _| Reference::find(&view.catalog, *id).is_some());
        let mut checks = self.pending_checks().foreign_keys.clone();
        checks.retain(|id, _| Reference::find(&view.catalog, *id).is_some_and(is_affected));
        if checks.is_empty() {
            return Ok(());
        }
        self.lock_foreign_keys(&locks(&checks)).await?;
        let latest = self.open_transaction().latest_view().await?;
        self.confirm_foreign_keys(&checks, &latest).await
    }
}
