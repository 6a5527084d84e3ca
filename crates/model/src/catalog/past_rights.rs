//! The gate through which every read, clone and statistic of history goes.
//!
//! Today's grants and policies apply to an old table as they stand. Two things have no rights of today to apply:
//!
//! - A dropped relation. Nobody can list or revoke its last grants, so they count only as far as today's confirm them.
//! - The old text of a view or of a SECURITY DEFINER function, which lends its owner's rights. It may since have been
//!   made to hide more, by a new text or by a change to the rows that it consults.
//!
//! Invariant: what cannot be shown to be allowed today is refused.

use std::collections::{BTreeSet, HashSet};

use super::{Access, Catalog, Definition, Drift, LastSchema, Past, Privileges, Relation, Routine};
use crate::{ObjectId, Result, RoleId};

/// How a view or a routine, with all that it uses, chooses what it shows.
#[derive(Default)]
pub struct Choices {
    /// How many times it reads stored rows.
    pub reads: usize,
    pub asks_who: bool,
    /// Whether a value that comes of several rows may decide what is shown.
    pub goes_by_other_rows: bool,
    /// Whether it uses a system view or function with its owner's rights. Those show and change the present.
    pub lends_system: bool,
}

/// What a use of an old table does about the rows and columns that its role may not see.
#[derive(Clone, Copy, PartialEq)]
pub enum PastUse {
    /// It applies today's policies and grants on columns.
    Filtered,
    /// It takes them too.
    Whole,
}

impl Past {
    pub fn check_may_read(&self, role: RoleId, table: &Relation, usage: PastUse) -> Result<()> {
        let Past { catalog, drift, .. } = self;
        // The name was looked up among today's schemas, and the table's own may be gone, or have been another.
        if let Some(schema) = catalog.schema_id(&table.name().schema)
            && !catalog.privileges(role, schema).contains(Privileges::USAGE)
        {
            return Err(drift.denied(schema));
        }
        let id = table.id();
        if usage == PastUse::Whole && !catalog.may_read_all_of(role, id) {
            return Err(drift.denied(id));
        }
        if catalog.limits_rows(role, id) {
            let mut conditions = catalog.policies_of(id).iter().filter_map(|policy| policy.using.as_ref());
            conditions.try_for_each(|condition| drift.check_columns(id, condition))?;
        }
        if !catalog.privileges(role, id).contains(Privileges::SELECT) {
            if !catalog.column_privileges(role, id, None).contains(Privileges::SELECT) {
                return Err(drift.denied(id));
            }
            drift.check_numbering(id)?;
        }
        drift.check_right(role, id, Privileges::SELECT)
    }
}

impl Drift {
    /// Takes a right that a dropped relation gave last, and fails unless it still stands.
    pub(super) fn check_last_grant(&self, role: RoleId, dropped: &Relation, last: &Access) -> Result<()> {
        let roles = self.now.roles();
        if roles.has_privileges_of(role, last.owner) {
            return Ok(());
        }
        if self.was_moved_out_of_reach(role, dropped) {
            return Err(self
                .denied(dropped.id())
                .detail("It may have been moved to another schema before it was dropped."));
        }
        let needs_no_grant = roles.has_privileges_of(role, RoleId::READ_ALL_DATA)
            || self.now.privileges_under(RoleId::PUBLIC, last).contains(Privileges::SELECT);
        let stands = self.now.find(dropped.name()).map_or(needs_no_grant, |heir| {
            let owner = self.now.access(heir.id()).map(|access| access.owner);
            let schema = self.now.schema_id(&heir.name().schema);
            // Otherwise a role could confirm its own grant, by making a table of that name.
            (needs_no_grant || owner.is_some_and(|owner| roles.has_privileges_of(owner, last.owner)))
                && self.shows_the_same(dropped, heir)
                && self.now.may_read_all_of(role, heir.id())
                && schema.is_some_and(|schema| self.now.privileges(role, schema).contains(Privileges::USAGE))
        });
        if stands {
            return Ok(());
        }
        Err(self
            .denied(dropped.id())
            .detail("It has been dropped, and no relation that has taken its name gives the same right."))
    }

    /// Whether a relation may have been dropped from another schema than it had, which the role is not known to be allowed to use.
    fn was_moved_out_of_reach(&self, role: RoleId, dropped: &Relation) -> bool {
        let old_name = &dropped.name().schema;
        let own = self.schema_of(dropped.id());
        let may_use = |schema| self.privileges_now(role, schema).is_ok_and(|it| it.contains(Privileges::USAGE));
        let name = match self.dropped.last_schema_of(dropped.id()) {
            _ if self.now.roles().has_privileges_of(role, RoleId::READ_ALL_DATA) => return false,
            Some(&LastSchema::Known(schema)) => return Some(schema) != own && !may_use(schema),
            Some(LastSchema::Named(name)) if name != old_name => name,
            // Below cluster version 5 a materialized view's was not kept. An heir must show the same, and speaks for it.
            None if dropped.as_table().is_some_and(|table| table.materialized.is_some()) => {
                return self.now.find(dropped.name()).is_none();
            }
            _ => return false,
        };
        match self.now.schema_id(name) {
            Some(schema) => Some(schema) != own && !may_use(schema),
            // If its own schema has lost the old name, it may have had this one.
            None => self.now.schema_id(old_name) == own && !self.then.schema_id(name).is_some_and(may_use),
        }
    }

    /// Whether an heir has the dropped relation's query, if that had one.
    fn shows_the_same(&self, dropped: &Relation, heir: &Relation) -> bool {
        let mut pending = vec![(dropped, heir)];
        let mut seen = BTreeSet::new();
        while let Some((old, new)) = pending.pop() {
            if old.query().map(|it| &it.terms) != new.query().map(|it| &it.terms) {
                return false;
            }
            // What a plain view reads is checked when it is read.
            let queries = old.query().zip(new.query()).filter(|_| !matches!(dropped, Relation::View(_)));
            for (old, new) in queries.iter().flat_map(|(old, new)| old.range_table.iter().zip(new.range_table.iter())) {
                match (self.then.get(old.relation), self.now.get(new.relation)) {
                    (Some(old), Some(new)) if old.id() == new.id() || old.name() == new.name() => {
                        pending.extend(seen.insert((old.id(), new.id())).then_some((old, new)));
                    }
                    (None, None) if old.relation == new.relation => {}
                    _ => return false,
                }
            }
        }
        true
    }

    /// Fails if an old view or SECURITY DEFINER function might show `user` what it hides today.
    pub(super) fn check_hides_as_much(
        &self,
        user: RoleId,
        lender: ObjectId,
        choices: impl FnOnce() -> Result<Choices>,
    ) -> Result<()> {
        let last = self.now.access(lender).or_else(|| self.dropped.last_of(lender));
        let Some(lent) = self.now.access(lender).or_else(|| self.then.access(lender)) else { return Ok(()) };
        let is_owner = |access: &Access| self.now.roles().has_privileges_of(user, access.owner);
        if lent.is_invoker || is_owner(lent) && last.is_none_or(is_owner) {
            return Ok(());
        }
        let view = self.then.get(lender);
        // A view lends only the right to read what it names. Each view among those comes here by itself.
        if view.is_some_and(|view| view.references().all(|read| self.may_read_all_of(user, read))) {
            return Ok(());
        }
        let reach = Reach::of(&self.then, lender);
        let today = Reach::of(&self.now, lender);
        let is_unchanged = |id: &ObjectId| {
            self.then.routine(*id) == self.now.routine(*id)
                && self.then.get(*id).map(Relation::query) == self.now.get(*id).map(Relation::query)
        };
        let mut relations = reach.objects.iter().filter(|id| **id != lender && self.then.get(**id).is_some());
        let problem = if !reach.objects.iter().all(is_unchanged) || reach.objects != today.objects {
            "It, or something that it uses, has since been dropped or defined otherwise."
        } else if reach.is_dynamic {
            "It runs dynamic SQL, which may use what has since been defined otherwise."
        } else {
            let Choices { reads, asks_who, goes_by_other_rows, lends_system } = choices()?;
            let is_guard = view.is_none() || lent.is_barrier || asks_who;
            // A policy judges each row by itself, but those that it lets through may choose among another table's.
            let has_policy = today.objects.iter().any(|id| !self.now.policies_of(*id).is_empty());
            let consults_other_rows = match reads {
                0 => false,
                1 => is_guard && goes_by_other_rows,
                _ => is_guard || has_policy,
            };
            if view.is_none() && lends_system && reads > 0 {
                "It may guard a system view or function by rows, which would be those of that moment."
            } else if consults_other_rows && !relations.all(|id| self.may_read_all_of(user, *id)) {
                "It may choose what to show by other rows, which would be those of that moment."
            } else {
                return Ok(());
            }
        };
        Err(self.denied(lender).detail(problem).hint("Its owner can use it at that moment."))
    }

    /// Whether a function or a view that a condition may use has since been defined otherwise, or a name in such a
    /// function's body may now mean something else.
    pub(super) fn uses_redefined(&self, condition: &Definition) -> bool {
        let is_redefined = |id: &ObjectId| match self.then.get(*id) {
            Some(view @ Relation::View(_)) => self.now.get(*id).map(Relation::query) != Some(view.query()),
            Some(_) => false,
            None => self.then.routine(*id) != self.now.routine(*id),
        };
        let is_renamed = |id: &ObjectId| {
            self.then.get(*id).zip(self.now.get(*id)).is_some_and(|(then, now)| then.name() != now.name())
        };
        let mut all = self.then.routines().map(|it| it.id).chain(self.then.relations().map(Relation::id));
        // Following a body is slow, and few transactions outlast any such change.
        condition.objects().next().is_some()
            && all.any(|id| is_redefined(&id) || is_renamed(&id))
            && used_by(condition).any(|used| {
                // A policy cannot run EXECUTE, so a body reaches only what it names.
                let Reach { objects, .. } = Reach::of(&self.then, used);
                let has_body = objects.iter().any(|id| self.then.routine(*id).is_some());
                objects.iter().any(|id| is_redefined(id) || has_body && is_renamed(id))
            })
    }

    fn may_read_all_of(&self, role: RoleId, relation: ObjectId) -> bool {
        let rights_to = |id| if self.now.access(id).is_some() { &self.now } else { &self.then };
        let may_use = |schema| rights_to(schema).privileges(role, schema).contains(Privileges::USAGE);
        rights_to(relation).access(relation).is_some_and(|access| {
            self.now.privileges_under(role, access).contains(Privileges::SELECT)
                && !self.now.limits_rows_under(role, access)
        }) && self.schema_of(relation).is_some_and(may_use)
            && self.check_right(role, relation, Privileges::SELECT).is_ok()
    }
}

/// All that using a view or a routine may lead to.
#[derive(Default)]
struct Reach {
    objects: BTreeSet<ObjectId>,
    is_dynamic: bool,
}

impl Reach {
    fn of(catalog: &Catalog, start: ObjectId) -> Reach {
        let mut reach = Reach::default();
        let mut pending = vec![start];
        while let Some(id) = pending.pop() {
            if !reach.objects.insert(id) {
                continue;
            }
            if let Some(Relation::View(view)) = catalog.get(id) {
                pending.extend(used_by(&view.query));
            } else if let Some(routine) = catalog.routine(id) {
                pending.extend(reach.note_routine(catalog, routine));
            }
        }
        reach
    }

    /// A body is only text, so it is taken to use everything, in any schema, whose name occurs in it.
    fn note_routine(&mut self, catalog: &Catalog, routine: &Routine) -> Vec<ObjectId> {
        let body = routine.body.to_lowercase();
        let unqualifying = body.split_inclusive(ends_word).filter(|piece| !piece.ends_with('.'));
        let words: HashSet<_> = unqualifying.map(|piece| piece.trim_end_matches(ends_word)).collect();
        self.is_dynamic |= words.contains("execute") || body.contains("u&\"");
        let occurs = |name: String| match name.contains(ends_word) {
            true => body.contains(&name.replace('"', "\"\"")),
            false => words.contains(name.as_str()),
        };
        let relations = catalog.relations().map(|it| (it.id(), it.name()));
        let all = relations.chain(catalog.routines().map(|it| (it.id, &it.name)));
        let named = all.filter(|(_, name)| !name.is_temporary() && occurs(name.name.to_lowercase()));
        let defaults = routine.parameters.iter().filter_map(|parameter| parameter.default.as_ref());
        named.map(|(id, _)| id).chain(defaults.flat_map(used_by)).collect()
    }
}

/// What it reads and calls.
fn used_by(definition: &Definition) -> impl Iterator<Item = ObjectId> {
    definition.range_table.iter().map(|entry| entry.relation).chain(definition.routines())
}

fn ends_word(letter: char) -> bool {
    !letter.is_alphanumeric() && letter != '_'
}
