//! Finds whether a policy means something else in a REPEATABLE READ transaction's snapshot than it does today.

use std::collections::{BTreeSet, HashSet};

use super::{Catalog, Definition, Drift, Relation, Routine};
use crate::ObjectId;

impl Drift {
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
                let objects = reach_of(&self.then, used);
                let has_body = objects.iter().any(|id| self.then.routine(*id).is_some());
                objects.iter().any(|id| is_redefined(id) || has_body && is_renamed(id))
            })
    }
}

/// All that using a view or a routine may lead to.
fn reach_of(catalog: &Catalog, start: ObjectId) -> BTreeSet<ObjectId> {
    let mut objects = BTreeSet::new();
    let mut pending = vec![start];
    while let Some(id) = pending.pop() {
        if !objects.insert(id) {
            continue;
        }
        if let Some(Relation::View(view)) = catalog.get(id) {
            pending.extend(used_by(&view.query));
        } else if let Some(routine) = catalog.routine(id) {
            pending.extend(named_by(catalog, routine));
        }
    }
    objects
}

/// A body is only text, so it is taken to use everything, in any schema, whose name occurs in it.
fn named_by(catalog: &Catalog, routine: &Routine) -> Vec<ObjectId> {
    let body = routine.body.to_lowercase();
    let unqualifying = body.split_inclusive(ends_word).filter(|piece| !piece.ends_with('.'));
    let words: HashSet<_> = unqualifying.map(|piece| piece.trim_end_matches(ends_word)).collect();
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

/// What it reads and calls.
fn used_by(definition: &Definition) -> impl Iterator<Item = ObjectId> {
    definition.range_table.iter().map(|entry| entry.relation).chain(definition.routines())
}

fn ends_word(letter: char) -> bool {
    !letter.is_alphanumeric() && letter != '_'
}
