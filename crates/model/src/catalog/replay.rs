//! Applies a commit from the coordinators' log, so that every build of this format version gives the same verdict.
//!
//! An earlier build skips the fields that it does not know, so its catalog lacks them, even once it has been upgraded.
//! If a verdict depended on such a field, one coordinator would accept a commit that another refuses. So the log takes
//! no notice of them. The session has compared them already, under its locks, with [`Catalog::with`].

use std::sync::Arc;

use super::{Catalog, CatalogChange, CheckConstraint, Definition, Relation};
use crate::{ObjectId, Result};

impl Catalog {
    /// The catalog after a commit in the log, or why it is refused.
    pub fn with_logged(&self, changes: &[CatalogChange]) -> Result<Catalog> {
        self.with_each(changes, |catalog, change| match change {
            CatalogChange::Replace { old, new }
                if let Some(current) = catalog.get(old.id())
                    && current != old
                    && current.without_later_fields() == old.without_later_fields() =>
            {
                catalog.apply(&CatalogChange::Replace { old: current.clone(), new: new.clone() })
            }
            _ => catalog.apply(change),
        })
    }
}

impl CatalogChange {
    /// Whether it stores something that the first build of format version 2 would skip, and that no coordinator may lack.
    pub fn has_later_fields(&self) -> bool {
        let (CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. }) = self else { return false };
        let mut needed = new.clone();
        // No load or rename must fail for a log's sake. Without the mark, a log still follows its table by name.
        if let Relation::Table(table) = &mut needed {
            Arc::make_mut(table).log_of = None;
        }
        needed != new.without_later_fields()
    }
}

impl Relation {
    /// The routines that every build knows it to call. A partition's own defaults are left to the session's premises.
    pub(super) fn routines_known_to_all(&self) -> impl Iterator<Item = ObjectId> {
        self.stated_definitions().flat_map(Definition::routines)
    }

    /// As the first build of format version 2 reads it.
    fn without_later_fields(&self) -> Relation {
        let strip_checks = |checks: &mut [CheckConstraint]| checks.iter_mut().for_each(|it| it.is_uninherited = false);
        let mut relation = self.clone();
        match &mut relation {
            Relation::Table(table) => {
                let table = Arc::make_mut(table);
                strip_checks(&mut table.checks);
                table.materialized.iter_mut().for_each(|materialized| materialized.query.keyed_tables.clear());
                table.log_of = None;
                let rejects = table.external.iter_mut().flat_map(|external| &mut external.rejects);
                rejects.for_each(|rejects| rejects.label = None);
                for foreign in &mut table.foreign_keys {
                    foreign.set_on_delete.clear();
                    foreign.is_unvalidated = false;
                }
            }
            Relation::Partition(partition) => {
                let partition = Arc::make_mut(partition);
                strip_checks(&mut partition.checks);
                partition.own = None;
                partition.skipped_indexes.clear();
            }
            Relation::View(view) => Arc::make_mut(view).query.keyed_tables.clear(),
            Relation::Sequence(_) => {}
        }
        relation
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RoleId;
    use crate::catalog::{Access, DEFAULT_SCHEMA, ObjectClass, QualifiedName, View};

    fn view(name: &str, keyed_tables: &[ObjectId]) -> Relation {
        let query = Definition { keyed_tables: keyed_tables.to_vec(), ..Definition::default() };
        let name = QualifiedName { schema: DEFAULT_SCHEMA.to_owned(), name: name.to_owned() };
        Relation::View(Arc::new(View { id: ObjectId(20), name, columns: Vec::new(), query }))
    }

    #[test]
    fn only_a_change_that_stores_a_later_field_needs_every_coordinator_to_know_it() {
        let replace = |old, new| CatalogChange::Replace { old, new };
        assert!(replace(view("a", &[]), view("a", &[ObjectId(19)])).has_later_fields());
        assert!(!replace(view("a", &[ObjectId(19)]), view("a", &[])).has_later_fields());
    }

    #[test]
    fn a_coordinator_that_lacks_a_field_gives_the_same_verdict_as_one_that_has_it() {
        let forms = [view("a", &[ObjectId(19)]), view("a", &[])];
        for stored in &forms {
            let create = CatalogChange::Create(stored.clone(), Access::new(ObjectClass::Relation, RoleId::BOOTSTRAP));
            let catalog = Catalog::default().with(&[create]).unwrap();
            for old in &forms {
                let rename = [CatalogChange::Replace { old: old.clone(), new: view("b", &[]) }];
                assert_eq!(catalog.with_logged(&rename).unwrap().get(ObjectId(20)), Some(&view("b", &[])));
                assert_eq!(catalog.with(&rename).is_ok(), old == stored);
            }
            let stale = CatalogChange::Replace { old: view("c", &[]), new: view("b", &[]) };
            assert!(catalog.with_logged(&[stale]).is_err());
        }
    }
}
