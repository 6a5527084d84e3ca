//! Keeps a REPEATABLE READ transaction from writing by definitions that have been replaced since its snapshot.
//!
//! PostgreSQL always binds by the latest catalog. Here the catalog is the snapshot's, which suits a query. A statement that
//! locks or writes is therefore bound by the latest too, and fails with 40001 if it would mean something else there.

use std::collections::BTreeSet;
use std::sync::Arc;

use dispatch::ReadView;
use model::catalog::{Catalog, Relation, Routine, changed_meanwhile};
use model::{LockMode, ObjectId, Result};
use sql::{Bound, Parameters, Parsed, Statement};

use super::Session;
use crate::provisions::Provisions;

impl Session {
    /// Call once the statement holds its locks.
    pub(super) async fn check_definitions_are_current(
        &mut self,
        (parsed, parameters, provisions): (&Parsed, Parameters<'_>, &Provisions),
        bound: &Bound,
        view: &ReadView,
    ) -> Result<()> {
        let latest = self.leader.snapshot().await?;
        let then = &view.snapshot.catalog().within(self.database_id);
        let now = &latest.catalog().within(self.database_id);
        if then == now {
            return Ok(());
        }
        let used = [&bound.relied_on[..], self.routines.running()].concat();
        let is_replaced_view = |id: &ObjectId| matches!(then.get(*id), Some(view @ Relation::View(_)) if now.get(*id).and_then(Relation::query) != view.query());
        let defines = !only_uses_rows(&bound.statement);
        if bound.locks.iter().any(|lock| is_changed(*lock, defines, then, now))
            || used.iter().any(is_replaced_view)
            || used.iter().any(|id| then.user_type(*id) != now.user_type(*id))
            || may_call_changed_routine(&used, &view.catalog, then, now)
        {
            return Err(changed_meanwhile());
        }
        // If the transaction's own changes no longer apply, its COMMIT says why.
        let changes = crate::role_changes::rebased(&view.work.catalog, now.roles());
        let Ok(catalog) = now.with(&changes) else { return Ok(()) };
        let means_the_same = match self.bind(parsed, &ReadView { catalog, ..view.clone() }, parameters, provisions).0 {
            Ok((again, _memory)) => {
                again.locks == bound.locks && again.relied_on == bound.relied_on && again.notices == bound.notices
            }
            // A table that it only reads may be gone. But what it would skip may be there, or the reverse.
            Err(_) => bound.notices.is_empty(),
        };
        if means_the_same { Ok(()) } else { Err(changed_meanwhile()) }
    }
}

fn only_uses_rows(statement: &Statement) -> bool {
    match statement {
        Statement::Write(write) => write.changes.is_empty(),
        Statement::Explain { statement, .. } => only_uses_rows(statement),
        Statement::Lock => true,
        other => other.query().is_some(),
    }
}

/// What a statement that defines nothing relies on, of a relation that it locks.
///
/// An index that is no key only says which filters and which order new files should get. Each file records what it has.
/// The keys of a table that is only referred to are checked at the commit, wherever its rows lie by then.
/// An external table's segments only say which of them write its files.
fn part_in_use(relation: &Relation, mode: LockMode) -> Relation {
    let mut relation = relation.clone();
    match &mut relation {
        Relation::Table(table) => {
            let table = Arc::make_mut(table);
            table.indexes.retain(|index| index.key.is_some());
            table.indexes.iter_mut().for_each(|key| key.is_clustered = false);
            table.partitioning.loads_after_restores.clear();
            if mode == LockMode::RowShare || table.external.is_some() {
                (table.segments, table.spreading) = (0, None);
            }
        }
        Relation::Partition(partition) => Arc::make_mut(partition).skipped_indexes = Arc::default(),
        Relation::View(_) | Relation::Sequence(_) => {}
    }
    relation
}

/// A statement that `defines` may replace a whole relation, and so relies on all of it.
fn is_changed((object, mode): (ObjectId, LockMode), defines: bool, then: &Catalog, now: &Catalog) -> bool {
    match then.get(object) {
        // TRUNCATE, DROP and ALTER must allow for a foreign key that has come to refer to the table.
        Some(relation) => {
            let referrers =
                |catalog| Catalog::foreign_keys_to(catalog, object).map(|(_, it)| it).filter(|it| it.is_enforced);
            let may_alter = matches!(mode.escalated(), LockMode::Exclusive | LockMode::Modify);
            let is_same = |new| new == relation || !defines && part_in_use(new, mode) == part_in_use(relation, mode);
            // TRUNCATE and DROP must take along a file log that has come to belong to it.
            let logs = |catalog| Catalog::file_logs(catalog, object).into_iter().map(|log| log.id);
            !now.get(object).is_some_and(is_same)
                || may_alter && referrers(then).ne(referrers(now))
                || mode == LockMode::Exclusive && logs(then).ne(logs(now))
        }
        // A schema, or an object that this transaction has made.
        None => {
            let names_it = |relation: &&Relation| relation.named_schemas().any(|id| id == object);
            let dependents = |catalog| Catalog::relations(catalog).filter(names_it);
            then.access(object).is_some() != now.access(object).is_some()
                || mode == LockMode::Exclusive && dependents(then).ne(dependents(now))
        }
    }
}

/// An interpreted body is bound only as it runs, so it is taken to call every routine that its text seems to call.
fn may_call_changed_routine(used: &[ObjectId], own: &Catalog, then: &Catalog, now: &Catalog) -> bool {
    let differing = |one: &'_ Catalog, other: &Catalog| -> Vec<String> {
        let changed = one.routines().filter(|routine| other.routine(routine.id) != Some(routine));
        changed.map(|routine| routine.name.name.to_lowercase()).collect()
    };
    let changed = [differing(then, now), differing(now, then)].concat();
    let mut reached: BTreeSet<_> = used.iter().copied().collect();
    let mut pending: Vec<_> = reached.iter().copied().filter(|_| !changed.is_empty()).collect();
    while let Some(id) = pending.pop() {
        let Some(routine) = own.routine(id) else { continue };
        let body = routine.body.to_lowercase();
        if then.routine(id) != now.routine(id) || changed.iter().any(|name| may_call(&body, name)) {
            return true;
        }
        let is_named = |other: &Routine| may_call(&body, &other.name.name.to_lowercase());
        pending.extend(own.routines().filter(|it| is_named(it)).map(|it| it.id).filter(|id| reached.insert(*id)));
    }
    false
}

/// A call's name is followed by its bracket, perhaps after a comment, or is quoted for EXECUTE.
fn may_call(text: &str, word: &str) -> bool {
    let is_of_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    let may_be_call = |rest: &str| rest.trim_start().starts_with(['(', '"', '\'', '$', '/', '-']);
    text.match_indices(word).any(|(at, _)| !text[..at].ends_with(is_of_word) && may_be_call(&text[at + word.len()..]))
}
