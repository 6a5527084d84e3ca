//! What the functions of a cursor's late outputs read, and which changes of definitions bear on that.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use model::catalog::{CatalogChange, Relation, Routine};
use model::{ObjectId, Result, StorageId};

use crate::binder::Binder;

#[derive(Default)]
pub struct LateReads {
    /// Set if the functions may read tables that they do not name.
    may_be_anything: bool,
    storages: BTreeSet<StorageId>,
    relations: BTreeSet<ObjectId>,
    /// The names in the functions' bodies that stand before a parenthesis, and the others.
    called: HashSet<String>,
    named: HashSet<String>,
    /// The names that the outputs themselves call.
    pub(super) called_by_outputs: HashSet<String>,
}

/// What a change of a definition does to late outputs. Of several, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Redefinition {
    /// The functions may give other results.
    OfResults,
    /// A name would no longer mean what it does in the cursor, so the outputs cannot be bound again.
    OfNames,
}

fn is_renamed(old: &Relation, new: &Relation) -> bool {
    let has_renamed_column = old.as_table().zip(new.as_table()).is_some_and(|(old, new)| {
        old.columns.iter().any(|old| new.columns.iter().any(|new| new.number == old.number && new.name != old.name))
    });
    old.name() != new.name() || has_renamed_column
}

impl LateReads {
    /// Returns whether the routine may read a table.
    pub(super) fn add(&mut self, binder: &Binder, routine: &Arc<Routine>) -> Result<bool> {
        let catalog = &binder.catalog;
        let survey = binder.survey_with_callees(routine, |_| false)?;
        let named = catalog.relations().filter(|relation| survey.named.contains(&relation.name().name));
        let named = Vec::from_iter(named.map(Relation::id));
        self.may_be_anything |= survey.has_effect || named.iter().any(|id| !catalog.policies_of(*id).is_empty());
        for table in named.iter().filter_map(|id| catalog.root_table(*id)) {
            self.storages.extend(table.storages());
            self.relations.insert(table.id);
        }
        self.relations.extend(&named);
        self.called.extend(survey.called);
        self.named.extend(survey.named);
        Ok(survey.has_effect || !named.is_empty())
    }

    pub fn may_include(&self, storage: &StorageId) -> bool {
        self.may_be_anything || self.storages.contains(storage)
    }

    /// The changes are those that have been made since the cursor began.
    pub fn redefinition_by(&self, changes: &[CatalogChange]) -> Option<Redefinition> {
        let mut created = BTreeSet::new();
        let of_change = |change: &CatalogChange| {
            let is_read = |id: ObjectId| self.relations.contains(&id) || self.may_be_anything && !created.contains(&id);
            let changes_results = match change {
                CatalogChange::Create(relation, _) => {
                    created.insert(relation.id());
                    self.named.contains(&relation.name().name)
                }
                CatalogChange::Replace { old, new } if self.relations.contains(&old.id()) && is_renamed(old, new) => {
                    return Some(Redefinition::OfNames);
                }
                CatalogChange::Replace { old: Relation::Table(old), new: Relation::Table(new) } => {
                    is_read(old.id) && !old.storages().eq(new.storages())
                }
                CatalogChange::Replace { old, .. } => is_read(old.id()),
                CatalogChange::Drop(id) => is_read(*id),
                CatalogChange::Repartition(change) => is_read(change.table),
                CatalogChange::CreateRoutine(routine, _) | CatalogChange::ReplaceRoutine { old: routine, .. } => {
                    if self.called_by_outputs.contains(&routine.name.name) {
                        return Some(Redefinition::OfNames);
                    }
                    let is_called = self.called.contains(&routine.name.name);
                    if is_called && matches!(change, CatalogChange::ReplaceRoutine { old, new } if old.name != new.name)
                    {
                        return Some(Redefinition::OfNames);
                    }
                    is_called
                }
                _ => false,
            };
            changes_results.then_some(Redefinition::OfResults)
        };
        changes.iter().filter_map(of_change).max()
    }
}
