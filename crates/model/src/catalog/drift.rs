//! Keeps an old snapshot's definitions apart from rights that were given for newer ones.
//!
//! Under REPEATABLE READ a statement has the definitions of its snapshot, and the rights of the latest commit. A view
//! that was masked and only then granted must not be read unmasked. So a right that is newer than the snapshot counts
//! only while all that it leads to is unchanged. Otherwise the transaction must begin again.
//!
//! Invariant: whatever an old snapshot lets a role do, some committed state has let it do, and none has since revoked.

use std::collections::HashSet;
use std::sync::Arc;

use imbl::Vector;

use super::questions::Questions;
use super::{
    Access, Catalog, CatalogChange, Definition, PolicyCommand, Privileges, Relation, Routine, TableColumn,
    changed_meanwhile,
};
use crate::{CommitNumber, ObjectId, Result, RoleId, SqlError};

/// The owner and grants that objects had when they were dropped, for as long as a snapshot can see those objects.
///
/// It is not stored. A process knows only of the commits that it has applied itself.
#[derive(Clone, Default)]
pub struct DroppedAccess {
    drops: Vector<(CommitNumber, ObjectId, Access)>,
    /// Only history has them.
    schemas: Vector<(ObjectId, LastSchema)>,
}

/// The schema from which a relation was dropped.
#[derive(Clone)]
pub enum LastSchema {
    Known(ObjectId),
    /// All that was kept of a table's below cluster version 5.
    Named(String),
}

impl DroppedAccess {
    /// Notes a commit that led from `before` to `after`.
    pub fn note(&mut self, commit: CommitNumber, before: &Catalog, changes: &[CatalogChange], after: &Catalog) {
        use CatalogChange::{Drop, DropRoutine, DropSchema, ReplaceAccess};
        if !changes.iter().any(|change| matches!(change, Drop(_) | DropRoutine(_) | DropSchema { .. })) {
            return;
        }
        let is_gone = |object| after.access(object).is_none();
        let is_temporary = |object| before.get(object).is_some_and(|relation| relation.name().is_temporary());
        let replaced = changes.iter().filter_map(|change| match change {
            ReplaceAccess { object, new, .. } => Some((*object, &**new)),
            _ => None,
        });
        let replaced = replaced.filter(|(object, _)| before.access(*object).is_some());
        let gone = before.accesses().chain(replaced).filter(|(object, _)| is_gone(*object) && !is_temporary(*object));
        self.drops.extend(gone.map(|(object, access)| (commit, object, access.clone())));
    }

    /// No snapshot is older than `horizon`.
    pub fn forget_through(&mut self, horizon: CommitNumber) {
        while self.drops.front().is_some_and(|(commit, ..)| *commit <= horizon) {
            self.drops.pop_front();
        }
    }

    /// If an object comes twice, the later is what it had last.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &Access)> {
        self.drops.iter().map(|(_, object, access)| (*object, access))
    }

    #[must_use]
    pub fn with_schemas(self, schemas: impl Iterator<Item = (ObjectId, LastSchema)>) -> Self {
        Self { schemas: schemas.collect(), ..self }
    }

    pub(super) fn last_schema_of(&self, relation: ObjectId) -> Option<&LastSchema> {
        self.schemas.iter().rev().find(|(dropped, _)| *dropped == relation).map(|(_, schema)| schema)
    }

    pub(super) fn last_of(&self, object: ObjectId) -> Option<&Access> {
        self.drops.iter().rev().find(|(_, dropped, _)| *dropped == object).map(|(.., access)| access)
    }
}

impl FromIterator<(CommitNumber, ObjectId, Access)> for DroppedAccess {
    fn from_iter<I: IntoIterator<Item = (CommitNumber, ObjectId, Access)>>(dropped: I) -> Self {
        Self { drops: dropped.into_iter().collect(), schemas: Vector::new() }
    }
}

/// How the catalog has moved on since a snapshot.
#[derive(Clone)]
pub struct Drift {
    pub then: Catalog,
    pub now: Catalog,
    pub dropped: DroppedAccess,
    /// Whether the snapshot was asked for as history. Beginning again would then not help, so a refusal is a denial.
    pub is_history: bool,
}

impl Drift {
    /// Takes a right that [`Catalog::with_rights_of`] gives, and fails unless it holds for the old definition.
    pub fn check_right(&self, role: RoleId, object: ObjectId, any_of: Privileges) -> Result<()> {
        if self.then.access(object).is_none() {
            return Ok(());
        }
        if !self.privileges_now(role, object)?.intersects(any_of) && self.now.access(object).is_none() {
            return Err(self.denied(object));
        }
        // What its last policies meant is not known, since they may name what has gone with it.
        let last = self.now.access(object).is_none().then(|| self.dropped.last_of(object)).flatten();
        if last.is_some_and(|last| self.now.limits_rows_under(role, last)) {
            return Err(self.denied(object).detail("It had row-level security when it was dropped."));
        }
        if let (true, Some(dropped), Some(last)) = (self.is_history, self.then.get(object), last) {
            self.check_last_grant(role, dropped, last)?;
        }
        let mut is_new = self.is_newly_granted(role, object, any_of) || self.may_see_more_rows(role, object);
        if let Some(schema) = self.schema_of(object) {
            let could_use = self.then.privileges(role, schema).contains(Privileges::USAGE);
            let can_use = self.privileges_now(role, schema)?.contains(Privileges::USAGE);
            if could_use && !can_use && self.now.access(schema).is_none() {
                return Err(self.denied(schema));
            }
            is_new |= can_use && !could_use;
        }
        // Whoever may not name it where it is now may not name it where it was.
        if let Some(moved) = self.now.get(object).filter(|_| self.is_history).map(Relation::name)
            && let Some(schema) = self.now.schema_id(&moved.schema).filter(|it| Some(*it) != self.schema_of(object))
            && !self.now.privileges(role, schema).contains(Privileges::USAGE)
        {
            return Err(self.denied(object));
        }
        let has_changed = || if self.is_history { self.has_lost_column(object) } else { self.has_changed(object) };
        if is_new && has_changed() { Err(self.refusal(object)) } else { Ok(()) }
    }

    /// A right to a table is a right to its past rows, but not to columns that had gone before it was given.
    fn has_lost_column(&self, object: ObjectId) -> bool {
        let Some(then) = self.then.get(object) else { return false };
        let kept = self.now.get(object).map_or(&[][..], Relation::columns);
        let has_lost = then.columns().iter().any(|old| kept.iter().all(|new| new.number != old.number));
        has_lost || then.as_partition().is_some_and(|partition| self.has_lost_column(partition.table))
    }

    fn is_newly_granted(&self, role: RoleId, object: ObjectId, any_of: Privileges) -> bool {
        let has_whole = |catalog: &Catalog| catalog.privileges(role, object).intersects(any_of);
        let has_column = |catalog: &Catalog, column| catalog.column_privileges(role, object, column).intersects(any_of);
        let mut columns =
            self.now.access(object).into_iter().flat_map(|it| &it.columns).map(|(number, _)| Some(*number));
        !has_whole(&self.then)
            && (has_whole(&self.now)
                || !has_column(&self.now, None)
                || columns.any(|column| has_column(&self.now, column) && !has_column(&self.then, column)))
    }

    /// Whether today's policies may let a role see a row that the old ones hid.
    fn may_see_more_rows(&self, role: RoleId, table: ObjectId) -> bool {
        if !self.then.limits_rows(role, table) {
            return false;
        }
        let conditions = |catalog: &Catalog, is_restrictive: bool| -> HashSet<Definition> {
            let applies = |to: &RoleId| *to == RoleId::PUBLIC || catalog.roles().has_privileges_of(role, *to);
            let policies = catalog.policies_of(table).iter().filter(|it| it.is_restrictive == is_restrictive);
            let of_reads = policies.filter(|it| matches!(it.command, PolicyCommand::All | PolicyCommand::Select));
            of_reads.filter(|it| it.roles.iter().any(applies)).filter_map(|it| it.using.clone()).collect()
        };
        let permissive = conditions(&self.now, false);
        let restrictive = conditions(&self.now, true);
        // A condition may ask for today's rights, and in history it reads other tables as they are today.
        let reads_present = |condition: &Definition| self.is_history && condition.objects().next().is_some();
        !self.now.limits_rows(role, table)
            || !permissive.is_subset(&conditions(&self.then, false))
            || !restrictive.is_superset(&conditions(&self.then, true))
            || !self.then.roles().inherited_by(role).is_superset(&self.now.roles().inherited_by(role))
            || permissive.iter().chain(&restrictive).any(reads_present)
            || self.is_renamed(role)
            || (self.is_history || self.has_any_right_changed())
                && permissive.iter().chain(&restrictive).any(|it| self.questions().are_asked_by_policy(table, it))
    }

    fn questions(&self) -> Questions<'_> {
        Questions::new(&self.then, &self.now)
    }

    fn is_renamed(&self, role: RoleId) -> bool {
        self.then.roles().name_of(role) != self.now.roles().name_of(role)
    }

    /// Whether the old text of a view or a function, asking about today's roles, may admit a user whom it turned away.
    fn may_admit(&self, user: RoleId, object: ObjectId) -> bool {
        self.is_renamed(user) || self.has_any_right_changed() && self.questions().are_asked_by(object)
    }

    /// Fails if the old text of a view or of a SECURITY DEFINER function would run with rights that it never had, or
    /// may not lend them to `user`. In history, [`Past::lends_to`](super::Past::lends_to) decides instead.
    pub fn check_owner(&self, user: RoleId, object: ObjectId) -> Result<()> {
        if self.is_history {
            return Ok(());
        }
        let Some(owner) = self.then.access(object).map(|access| access.owner) else { return Ok(()) };
        let is_invoker = |catalog: &Catalog| catalog.access(object).is_some_and(|access| access.is_invoker);
        let has_new_rights = match self.then.get(object) {
            _ if self.now.access(object).is_some_and(|access| access.owner != owner) => true,
            _ if is_invoker(&self.then) && !is_invoker(&self.now) && self.now.access(object).is_some() => true,
            Some(view) => self.has_any_lender_gained(owner, view),
            None => self.has_gained_anything(owner),
        };
        let is_guard = !is_invoker(&self.then) && !self.then.roles().has_privileges_of(user, owner);
        let is_new = has_new_rights || is_guard && self.may_admit(user, object);
        if is_new && self.has_changed(object) { Err(self.refusal(object)) } else { Ok(()) }
    }

    /// Whether a view's owner has gained a right to what it reads, or the owner of a view beneath it has.
    fn has_any_lender_gained(&self, owner: RoleId, view: &Relation) -> bool {
        let mut pending: Vec<_> = view.references().map(|on| (owner, on)).collect();
        let mut seen = HashSet::new();
        while let Some((role, on)) = pending.pop() {
            if self.has_gained(role, on) {
                return true;
            }
            let inner = self.then.get(on).filter(|it| it.query().is_some() && seen.insert((role, on)));
            if let Some((inner, access)) = inner.zip(self.then.access(on)) {
                let lender = if access.is_invoker { role } else { access.owner };
                pending.extend(inner.references().map(|on| (lender, on)));
            }
        }
        false
    }

    fn has_gained(&self, role: RoleId, on: ObjectId) -> bool {
        let mut columns = self.now.access(on).into_iter().flat_map(|it| &it.columns).map(|(number, _)| Some(*number));
        let is_new = |it| !self.then.column_privileges(role, on, it).contains(self.now.column_privileges(role, on, it));
        !self.then.privileges(role, on).contains(self.now.privileges(role, on))
            || columns.any(is_new)
            || self.may_see_more_rows(role, on)
    }

    fn regranted(&self) -> impl Iterator<Item = ObjectId> {
        let changed = self.then.accesses().filter(|(on, old)| self.now.access(*on).is_some_and(|new| new != *old));
        changed.map(|(on, _)| on)
    }

    fn has_any_right_changed(&self) -> bool {
        self.then.roles() != self.now.roles() || self.regranted().next().is_some()
    }

    fn has_gained_anything(&self, role: RoleId) -> bool {
        let then = self.then.roles();
        let now = self.now.roles();
        then.get(role) != now.get(role)
            || !then.inherited_by(role).is_superset(&now.inherited_by(role))
            || self.regranted().any(|on| self.has_gained(role, on))
    }

    /// Fails if a partition's columns have been given other numbers, by which today's grants and policies name them.
    pub fn check_numbering(&self, object: ObjectId) -> Result<()> {
        let (Some(then), Some(now)) = (self.then.get(object), self.now.get(object)) else { return Ok(()) };
        let has_moved = |old: &TableColumn| {
            let new = now.columns().iter().find(|new| new.name == old.name && new.number != old.number);
            new.is_some_and(|new| then.columns().iter().any(|other| other.number == new.number))
        };
        if then.columns().iter().any(has_moved) { Err(self.refusal(object)) } else { Ok(()) }
    }

    /// Fails unless a condition of one of today's policies means the same among the old definitions.
    pub fn check_policy(&self, table: ObjectId, condition: &Definition) -> Result<()> {
        let is_old = self.then.access(table).is_some_and(|then| then.definitions().any(|it| it == condition));
        let differs = |id| self.then.access(id).is_none() || self.has_changed(id);
        let is_outdated = if is_old { self.uses_redefined(condition) } else { condition.objects().any(differs) };
        if is_outdated { Err(self.refusal(table)) } else { Ok(()) }
    }

    /// Fails unless the table had all the columns of its own that such a condition reads.
    pub fn check_columns(&self, table: ObjectId, condition: &Definition) -> Result<()> {
        let had = |number| self.then.get(table).is_none_or(|then| then.columns().iter().any(|it| it.number == number));
        let has_all = condition.columns().all(|(id, number)| id != table || had(number));
        if has_all {
            self.check_numbering(table)
        } else {
            Err(self.refusal(table).detail("A policy reads a column that is newer than the rows."))
        }
    }

    /// The same, as a session of this database sees it.
    #[must_use]
    pub fn within(&self, database: ObjectId) -> Drift {
        Drift {
            then: self.then.within(database),
            now: self.now.within(database),
            dropped: self.dropped.clone(),
            ..*self
        }
    }

    /// For an object that is gone, they are those that it gave last.
    pub(super) fn privileges_now(&self, role: RoleId, object: ObjectId) -> Result<Privileges> {
        match self.now.access(object).or_else(|| self.dropped.last_of(object)) {
            Some(access) => Ok(self.now.privileges_under(role, access)),
            None if self.now.roles().is_superuser(role) => Ok(Privileges::all()),
            None => Err(self.refusal(object)),
        }
    }

    fn refusal(&self, object: ObjectId) -> SqlError {
        match self.is_history {
            true => self.denied(object).detail("It had other columns at that moment, and the right is newer."),
            false => changed_meanwhile(),
        }
    }

    pub(super) fn denied(&self, object: ObjectId) -> SqlError {
        SqlError::denied(format!("permission denied for {}", self.then.describe(object)))
    }

    pub(super) fn schema_of(&self, object: ObjectId) -> Option<ObjectId> {
        let name = self.then.get(object).map(Relation::name).or_else(|| Some(&self.then.routine(object)?.name))?;
        self.then.schema_id(&name.schema)
    }

    /// Whether the object, or anything that using it may reach, is defined otherwise now.
    fn has_changed(&self, object: ObjectId) -> bool {
        let mut pending = vec![object];
        let mut seen = HashSet::new();
        while let Some(id) = pending.pop() {
            if self.then.routine(id).is_some() {
                // A body is only text, and may name anything.
                return self.has_anything_changed();
            }
            let Some(relation) = self.then.get(id).filter(|_| seen.insert(id)) else { continue };
            if self.differs(relation) {
                return true;
            }
            pending.extend(relation.as_partition().map(|partition| partition.table));
            pending.extend(relation.references());
            let policies = self.now.access(id).into_iter().flat_map(Access::definitions);
            pending.extend(policies.flat_map(Definition::objects));
            pending.extend(relation.query().into_iter().flat_map(|query| query.routines()));
        }
        false
    }

    fn has_anything_changed(&self) -> bool {
        let is_replaced = |routine: &Arc<Routine>| self.now.routine(routine.id) != Some(routine);
        let mut shared = self.then.relations().filter(|relation| !relation.name().is_temporary());
        self.then.routines().any(is_replaced) || shared.any(|relation| self.differs(relation))
    }

    fn differs(&self, relation: &Relation) -> bool {
        match (relation, self.now.get(relation.id())) {
            (Relation::Table(then), Some(Relation::Table(now))) if Arc::ptr_eq(then, now) => false,
            (Relation::Partition(then), Some(Relation::Partition(now))) if Arc::ptr_eq(then, now) => false,
            (then, now) => now != Some(then),
        }
    }
}
