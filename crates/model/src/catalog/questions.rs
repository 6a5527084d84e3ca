//! Finds the definitions that may ask about roles and grants. Such a question is answered by the latest commit, however
//! old the snapshot is.
//!
//! It errs only towards yes: a routine's body is text, and is taken to use everything whose name occurs in it.

use std::collections::HashSet;

use super::{Catalog, Definition, Routine, Term};
use crate::{ObjectId, RoleId};

const SYSTEM_PREFIXES: [&str; 6] =
    ["pg_", "gp_", "has_", "information_schema", "current_schema", "row_security_active"];

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_')
}

fn names_the_system(text: &str) -> bool {
    words(text).any(|word| word != "pg_catalog" && SYSTEM_PREFIXES.iter().any(|prefix| word.starts_with(prefix)))
}

/// A search through all that some definitions lead to, among a snapshot's views and routines.
pub(super) struct Questions<'a> {
    then: &'a Catalog,
    now: &'a Catalog,
    pending: Vec<ObjectId>,
    seen: HashSet<ObjectId>,
}

impl<'a> Questions<'a> {
    pub fn new(then: &'a Catalog, now: &'a Catalog) -> Self {
        Self { then, now, pending: Vec::new(), seen: HashSet::new() }
    }

    pub fn are_asked_by_policy(mut self, table: ObjectId, condition: &Definition) -> bool {
        self.seen.insert(table);
        self.definition(condition) || self.rest()
    }

    pub fn are_asked_by(mut self, object: ObjectId) -> bool {
        self.pending.push(object);
        self.rest()
    }

    fn rest(mut self) -> bool {
        while let Some(id) = self.pending.pop() {
            if self.seen.insert(id) && self.object(id) {
                return true;
            }
        }
        false
    }

    fn object(&mut self, id: ObjectId) -> bool {
        if let Some(routine) = self.then.routine(id) {
            return self.routine(routine);
        }
        let Some(relation) = self.then.get(id) else { return true };
        names_the_system(&relation.name().name)
            || names_the_system(&relation.name().schema)
            || self.has_row_security(id)
            || relation.query().is_some_and(|it| self.definition(it))
    }

    /// Which of such a table's rows are seen depends on today's policies and roles.
    fn has_row_security(&self, table: ObjectId) -> bool {
        [self.then, self.now].iter().any(|catalog| catalog.limits_rows(RoleId::PUBLIC, table))
    }

    fn definition(&mut self, definition: &Definition) -> bool {
        self.pending.extend(definition.range_table.iter().map(|it| it.relation).chain(definition.routines()));
        definition.terms.iter().any(|term| matches!(term, Term::Sql(text) | Term::Name(text) if names_the_system(text)))
    }

    fn routine(&mut self, routine: &Routine) -> bool {
        let body = routine.body.to_lowercase().replace("\"\"", "\"");
        let hides_names = body.contains("u&") || words(&body).any(|word| word == "execute");
        let occurs = |name: &str| body.contains(&name.to_lowercase());
        let routines = self.then.routines().filter(|it| occurs(&it.name.name));
        self.pending.extend(routines.map(|it| it.id));
        let guarded = self.then.relations().filter(|it| it.query().is_some() || self.has_row_security(it.id()));
        let named: Vec<_> = guarded.filter(|it| occurs(&it.name().name)).map(|it| it.id()).collect();
        self.pending.extend(named);
        let mut defaults = routine.parameters.iter().filter_map(|it| it.default.as_ref());
        let may_catch_a_denial = words(&body).any(|word| word == "exception");
        hides_names || may_catch_a_denial || names_the_system(&body) || defaults.any(|it| self.definition(it))
    }
}
