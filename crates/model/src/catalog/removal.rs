//! What must go with a dropped object, and the changes that remove it all.
//!
//! Nothing here recurses, and a cycle of views is dropped like any others: a catalog from before commits were checked
//! for cycles may hold one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use super::{
    Catalog, CatalogChange, Definition, NamedPartition, Policy, Relation, Table, TableColumn, TypeKind, UserType, View,
};
use crate::ObjectId;

#[derive(Default)]
pub struct Removal {
    /// In an order in which they apply.
    pub changes: Vec<CatalogChange>,
    /// What goes only under CASCADE, as messages name it, with the object that it depends on.
    pub casualties: Vec<(String, ObjectId)>,
    pub gone: BTreeSet<ObjectId>,
}

impl Catalog {
    /// Removes these relations, routines and types, but no column that has such a type. For a schema, it removes only what names that as a `regnamespace`.
    pub fn removal(&self, named: impl IntoIterator<Item = ObjectId>) -> Removal {
        let mut removal = Removal { gone: named.into_iter().collect(), ..Removal::default() };
        if removal.gone.is_empty() {
            return removal;
        }
        self.add_dependents(&mut removal);
        self.remove_expressions(&mut removal);
        self.remove_from_domains(&mut removal);
        self.remove_policies(&mut removal);
        self.remove_views(&mut removal);
        let Removal { changes, gone, .. } = &mut removal;
        // A partition goes with whatever it is in.
        let goes_with_another = |relation: &Relation| {
            relation.as_partition().is_some_and(|partition| gone.contains(&partition.table))
                || self.ancestors(relation.id()).iter().any(|ancestor| gone.contains(ancestor))
        };
        let relations = gone.iter().filter_map(|id| self.get(*id));
        let others = relations.filter(|relation| relation.query().is_none() && !goes_with_another(relation));
        changes.extend(others.map(|relation| CatalogChange::Drop(relation.id())));
        let routines = gone.iter().filter(|id| self.routine(**id).is_some());
        changes.extend(routines.map(|id| CatalogChange::DropRoutine(*id)));
        let types = gone.iter().filter(|id| self.user_type(**id).is_some());
        changes.extend(types.map(|id| CatalogChange::DropType(*id)));
        removal
    }

    fn add_dependents(&self, Removal { casualties, gone, .. }: &mut Removal) {
        let mut users: HashMap<ObjectId, Vec<ObjectId>> = HashMap::new();
        for view in self.relations() {
            let used = view.query().into_iter().flat_map(Definition::objects);
            let types = view.query().into_iter().flat_map(|_| view.columns()).filter_map(TableColumn::user_type);
            used.chain(types).for_each(|used| users.entry(used).or_default().push(view.id()));
        }
        for ty in self.user_types() {
            ty.base_types().for_each(|used| users.entry(used).or_default().push(ty.id));
        }
        for routine in self.routines() {
            routine.used_objects().for_each(|used| users.entry(used).or_default().push(routine.id));
        }
        let mut logs: HashMap<ObjectId, Vec<ObjectId>> = HashMap::new();
        for log in self.tables() {
            log.file_log_of.iter().for_each(|of| logs.entry(of.table).or_default().push(log.id));
        }
        let mut pending: Vec<_> = gone.iter().copied().collect();
        while let Some(id) = pending.pop() {
            let mut parts = self.descendants(id);
            parts.extend(logs.remove(&id).unwrap_or_default());
            if let Some(table) = self.get(id).and_then(Relation::as_table) {
                parts.extend(table.sequences.iter().map(|owned| owned.sequence));
                parts.extend(table.external.as_ref().and_then(|external| external.own_log()));
            }
            pending.extend(parts.into_iter().filter(|part| gone.insert(*part)));
            for user in users.remove(&id).unwrap_or_default() {
                if gone.insert(user) {
                    casualties.push((self.describe(user), id));
                    pending.push(user);
                }
            }
        }
    }

    /// Takes the defaults and checks that name what is gone out of the tables that stay.
    fn remove_expressions(&self, Removal { changes, casualties, gone }: &mut Removal) {
        let lacks = |definition: &Definition| definition.objects().find(|id| gone.contains(id));
        let is_broken = |definition: &mut Definition| lacks(definition).is_some();
        for old in self.relations().filter(|relation| !gone.contains(&relation.id())) {
            let Some(cause) = old.definitions().find_map(lacks) else { continue };
            let new = match old {
                Relation::Table(table) => {
                    let mut table = Table::clone(table);
                    table.checks.retain_mut(|check| !is_broken(&mut check.condition));
                    table.indexes.retain_mut(|index| !index.predicate.as_mut().is_some_and(is_broken));
                    table.columns.iter_mut().for_each(|column| drop(column.default.take_if(is_broken)));
                    Relation::Table(Arc::new(table))
                }
                Relation::Partition(partition) => {
                    let mut partition = NamedPartition::clone(partition);
                    partition.checks.retain_mut(|check| !is_broken(&mut check.condition));
                    let defaults = partition.own.iter_mut().flat_map(|own| &mut own.defaults);
                    defaults.for_each(|(_, default)| drop(default.take_if(is_broken)));
                    Relation::Partition(Arc::new(partition))
                }
                Relation::View(_) | Relation::Sequence(_) => continue,
            };
            casualties.push((format!("a default or check of table {}", old.name().name), cause));
            changes.push(CatalogChange::Replace { old: old.clone(), new });
        }
    }

    /// The same for the domains that stay.
    fn remove_from_domains(&self, Removal { changes, casualties, gone }: &mut Removal) {
        let lacks = |definition: &Definition| definition.objects().find(|id| gone.contains(id));
        for old in self.user_types().filter(|ty| !gone.contains(&ty.id)) {
            let Some(cause) = old.definitions().find_map(lacks) else { continue };
            let mut new = UserType::clone(old);
            if let TypeKind::Domain(domain) = &mut new.kind {
                domain.checks.retain(|check| lacks(&check.condition).is_none());
                domain.value.default.take_if(|default| lacks(default).is_some());
            }
            casualties.push((format!("a default or check of type {}", old.name.name), cause));
            changes.push(CatalogChange::ReplaceType { old: old.clone(), new: Arc::new(new) });
        }
    }

    /// Takes the policies that name what is gone from the tables that stay.
    fn remove_policies(&self, Removal { changes, casualties, gone }: &mut Removal) {
        let lacks = |policy: &Policy| policy.definitions().flat_map(Definition::objects).find(|id| gone.contains(id));
        for (table, old) in self.accesses().filter(|(table, _)| !gone.contains(table)) {
            let casualty = |policy: &Policy| {
                lacks(policy).map(|cause| (format!("policy {} on {}", policy.name, self.describe(table)), cause))
            };
            let earlier = casualties.len();
            casualties.extend(old.policies().iter().filter_map(casualty));
            if casualties.len() > earlier {
                let new = old.with_row_security(|security| security.policies.retain(|it| lacks(it).is_none()));
                changes.push(CatalogChange::replace_access(table, old.clone(), new));
            }
        }
    }

    /// Drops each view before those that it reads. Views that are in a cycle first lose their queries.
    fn remove_views(&self, Removal { changes, gone, .. }: &mut Removal) {
        let read_by = |id: &ObjectId| Some((*id, self.get(*id)?.query()?.relations().collect()));
        let mut reads: BTreeMap<ObjectId, Vec<ObjectId>> = gone.iter().filter_map(read_by).collect();
        for may_have_cycle in [true, false] {
            let mut readers: HashMap<ObjectId, usize> = HashMap::new();
            reads.values().flatten().for_each(|id| *readers.entry(*id).or_default() += 1);
            let mut unread: Vec<_> = reads.keys().copied().filter(|id| !readers.contains_key(id)).collect();
            while let Some(id) = unread.pop() {
                let Some(read) = reads.remove(&id) else { continue };
                changes.push(CatalogChange::Drop(id));
                for id in read {
                    if *readers.entry(id).and_modify(|count| *count -= 1).or_default() == 0 {
                        unread.push(id);
                    }
                }
            }
            // A materialized view cannot be replaced, so every cycle has a plain one.
            for (id, read) in reads.iter_mut().filter(|_| may_have_cycle) {
                if let Some(old @ Relation::View(view)) = self.get(*id) {
                    let blank = View { query: Definition::default(), ..View::clone(view) };
                    changes.push(CatalogChange::Replace { old: old.clone(), new: Relation::View(Arc::new(blank)) });
                    read.clear();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RoleId;
    use crate::catalog::{Access, DEFAULT_SCHEMA, ObjectClass, QualifiedName};

    fn view(id: u32, reads: &[u32]) -> Relation {
        let query = Definition { dependencies: reads.iter().copied().map(ObjectId).collect(), ..Definition::default() };
        let name = QualifiedName { schema: DEFAULT_SCHEMA.to_owned(), name: format!("v{id}") };
        Relation::View(Arc::new(View { id: ObjectId(id), name, columns: Vec::new(), query, is_composite: false }))
    }

    fn create(view: Relation) -> CatalogChange {
        CatalogChange::Create(view, Access::new(ObjectClass::Relation, RoleId::BOOTSTRAP))
    }

    #[test]
    fn a_cycle_of_views_can_be_dropped() {
        let mut changes = Vec::from([view(20, &[]), view(21, &[]), view(22, &[21]), view(23, &[22])].map(create));
        changes.push(CatalogChange::Replace { old: view(21, &[]), new: view(21, &[20, 22]) });
        let catalog = Catalog::default().with(&changes).unwrap();
        for (named, left) in [(20, 0), (21, 1), (22, 1), (23, 3)] {
            let after = catalog.with(&catalog.removal([ObjectId(named)]).changes).unwrap();
            assert_eq!(after.relation_count(), left);
        }
    }
}
