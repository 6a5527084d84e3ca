//! The gate through which every read, clone and statistic of history goes.
//!
//! Today's grants and policies apply to an old table as they stand. Two things have no rights of today to apply:
//!
//! - A dropped relation. Nobody can list or revoke its last grants, so they count only as far as today's confirm them.
//! - The old text of a view or of a SECURITY DEFINER function, which lends its owner's rights. It may since have been
//!   made to hide more, by a new text or by a change to the rows that it consults.
//!
//! Invariant: what cannot be shown to be allowed today is refused.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use super::outline::{Outline, TABLE, is_of_word};
use super::{Access, Catalog, Definition, Drift, Past, Privileges, Relation, Routine, Term};
use crate::{ObjectId, Result, RoleId};

/// The functions and views by which a query can tell who asks, besides `has_table_privilege` and its kin.
const IDENTITY_NAMES: [&str; 10] = [
    "enabled_roles",
    "applicable_roles",
    "current_user",
    "current_role",
    "session_user",
    "user",
    "current_setting",
    "pg_has_role",
    "inet_client_addr",
    "pg_backend_pid",
];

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
            return Err(self.denied(dropped.id()).detail("It was moved to another schema before it was dropped."));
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

    /// Whether a table was dropped from another schema than it had, which the role is not known to be allowed to use.
    fn was_moved_out_of_reach(&self, role: RoleId, dropped: &Relation) -> bool {
        let old_name = &dropped.name().schema;
        let Some(name) = self.dropped.last_schema_of(dropped.id()).filter(|it| it != old_name) else { return false };
        let own = self.schema_of(dropped.id());
        let may_use = |schema| self.privileges_now(role, schema).is_ok_and(|it| it.contains(Privileges::USAGE));
        match self.now.schema_id(name) {
            _ if self.now.roles().has_privileges_of(role, RoleId::READ_ALL_DATA) => false,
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
    pub(super) fn check_hides_as_much(&self, user: RoleId, lender: ObjectId) -> Result<()> {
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
        let is_guard = view.is_none() || lent.is_barrier || today.asks_who;
        let mut relations = reach.objects.iter().filter(|id| **id != lender && self.then.get(**id).is_some());
        let problem = if !reach.objects.iter().all(is_unchanged) || reach.objects != today.objects {
            "It, or something that it uses, has since been dropped or defined otherwise."
        } else if reach.is_dynamic {
            "It runs dynamic SQL, which may use what has since been defined otherwise."
        } else if is_guard && reach.consults_other_rows() && !relations.all(|id| self.may_read_all_of(user, *id)) {
            "It may choose what to show by other rows, which would be those of that moment."
        } else {
            return Ok(());
        };
        Err(self.denied(lender).detail(problem).hint("Its owner can use it at that moment."))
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
    /// Whatever is read twice counts twice.
    tables_read: usize,
    asks_who: bool,
    /// Whether it asks anywhere but in the WHERE clause of a table.
    asks_outside_filter: bool,
    compares_rows: bool,
    rereads_with_query: bool,
    is_dynamic: bool,
}

impl Reach {
    fn of(catalog: &Catalog, start: ObjectId) -> Reach {
        let mut reach = Reach::default();
        let mut pending = vec![start];
        while let Some(id) = pending.pop() {
            let is_new = reach.objects.insert(id);
            match catalog.get(id) {
                Some(Relation::View(view)) if is_new => pending.extend(reach.note_definition(catalog, &view.query)),
                Some(_) => {
                    reach.tables_read += 1;
                    reach.asks_who |= !catalog.policies_of(id).is_empty();
                }
                None if let Some(routine) = catalog.routine(id).filter(|_| is_new) => {
                    pending.extend(reach.note_routine(catalog, routine));
                }
                None => {}
            }
        }
        reach
    }

    fn consults_other_rows(&self) -> bool {
        let consults_itself = self.rereads_with_query || self.compares_rows && self.asks_outside_filter;
        self.tables_read + usize::from(consults_itself) > 1
    }

    fn note_outline(&mut self, outline: &Outline, is_table: impl Fn(&str) -> bool) {
        self.asks_who |= outline.words().any(tells_who_asks);
        self.asks_outside_filter |= outline.has_outside_filter(tells_who_asks, is_table);
        self.compares_rows |= outline.compares_rows();
        self.rereads_with_query |= outline.rereads_with_query();
    }

    /// Returns what it reads and calls.
    fn note_definition(&mut self, catalog: &Catalog, definition: &Definition) -> Vec<ObjectId> {
        let spell = |term: &Term| match term {
            Term::Sql(text) | Term::Optional(text) => text.to_lowercase(),
            Term::Name(name) if tells_who_asks(&name.to_lowercase()) => format!(" {}", name.to_lowercase()),
            Term::Name(name) | Term::Alias(name) => format!(" _{}", name.replace(|letter| !is_of_word(letter), "_")),
            Term::Relation(item) if definition.entry(*item).is_some_and(|it| has_rows(catalog, it.relation)) => {
                format!(" {TABLE} ")
            }
            _ => " _".to_owned(),
        };
        let text: String = definition.terms.iter().map(spell).collect();
        self.note_outline(&Outline::of(&text), |word| word == TABLE);
        definition.range_table.iter().map(|entry| entry.relation).chain(definition.routines()).collect()
    }

    /// A body is only text, so it is taken to use everything, in any schema, whose name occurs in it.
    fn note_routine(&mut self, catalog: &Catalog, routine: &Arc<Routine>) -> Vec<ObjectId> {
        let body = routine.body.to_lowercase();
        let mut counts = HashMap::<&str, usize>::new();
        let outline = Outline::of(&body);
        outline.words().for_each(|word| *counts.entry(word).or_default() += 1);
        self.is_dynamic |= counts.contains_key("execute") || body.contains("u&\"");
        let relations = catalog.relations().filter(|it| !it.name().is_temporary()).map(|it| (it.id(), it.name()));
        let routines = catalog.routines().filter(|it| !it.name.is_temporary()).map(|it| (it.id, &it.name));
        let mut used = Vec::new();
        let mut tables = BTreeSet::new();
        for (id, name) in relations.chain(routines) {
            let name = name.name.to_lowercase();
            let mentions = match name.chars().all(is_of_word) {
                true => counts.get(name.as_str()).copied().unwrap_or(0),
                false => body.matches(&name.replace('"', "\"\"")).count(),
            };
            used.extend(std::iter::repeat_n(id, mentions.min(2)));
            tables.extend((mentions > 0 && has_rows(catalog, id)).then_some(name));
        }
        self.note_outline(&outline, |word| tables.contains(word));
        for default in routine.parameters.iter().filter_map(|parameter| parameter.default.as_ref()) {
            used.extend(self.note_definition(catalog, default));
        }
        used
    }
}

fn has_rows(catalog: &Catalog, id: ObjectId) -> bool {
    !matches!(catalog.get(id), None | Some(Relation::View(_)))
}

fn tells_who_asks(word: &str) -> bool {
    IDENTITY_NAMES.contains(&word) || word.starts_with("has_") && word.ends_with("_privilege")
}
