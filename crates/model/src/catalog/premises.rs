//! What a definition takes for granted, and the check that a concurrent transaction has not made it untrue.
//!
//! A view may be made while another transaction drops a column that it reads. Neither sees the other, so whichever
//! commits second must fail. The check is not part of [`Catalog::with`], since a log must replay as it first applied. The
//! session makes it against the latest catalog, and holds the [guards](Catalog::guards) from before then until it has committed.
//!
//! Invariant: of two transactions that could together leave a broken definition, one holds a guard that the other needs.

use std::collections::{BTreeSet, HashSet};

use super::changes::still_needed;
use super::seen::{Seen, altered};
use super::{
    Catalog, CatalogChange, DATABASE, Definition, Policy, QualifiedName, Relation, TEMPLATE, TableColumn,
    changed_meanwhile,
};
use crate::{Collation, ColumnNumber, LockMode, ObjectId, Result, Type};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Premise {
    Exists(ObjectId),
    /// A schema has this name, by which its new member refers to it.
    SchemaNamed(ObjectId, String),
    /// A schema that is being renamed has no other members than these.
    HoldsOnly(ObjectId, BTreeSet<ObjectId>),
    /// The first database has this locale, under which a new definition and its rows were checked.
    FirstLocale(Collation),
    /// The first database holds nothing, and so may take another locale.
    FirstIsEmpty,
    /// A table's column has this type, and these digits of a second.
    Column(ObjectId, ColumnNumber, Type, Option<u8>),
    /// These columns of a table determine its others.
    PrimaryKey(ObjectId, Vec<ColumnNumber>),
    /// A table's column of this name, if it still has one, has this number. ATTACH and EXCHANGE may give it another.
    Numbered(ObjectId, String, ColumnNumber),
    /// No other views or policies than these read a table or a partition, whose columns are getting other numbers.
    ReadOnlyBy(ObjectId, BTreeSet<ObjectId>),
    /// What is dropped, or what rights are derived from, is as the transaction saw it.
    AsSeen(ObjectId, Seen),
}

impl Premise {
    fn object(&self) -> ObjectId {
        match self {
            Premise::Exists(id) | Premise::Column(id, ..) | Premise::PrimaryKey(id, _) => *id,
            Premise::Numbered(id, ..) | Premise::ReadOnlyBy(id, _) | Premise::AsSeen(id, _) => *id,
            Premise::SchemaNamed(id, _) | Premise::HoldsOnly(id, _) => *id,
            Premise::FirstLocale(_) | Premise::FirstIsEmpty => FIRST_LOCALE,
        }
    }
}

/// Stands for the first database's locale among the guards. It is the id of a database that is never altered.
const FIRST_LOCALE: ObjectId = TEMPLATE;

fn changes_locale(change: &CatalogChange) -> bool {
    matches!(change, CatalogChange::ReplaceDatabase { old, new } if old.locale != new.locale)
}

/// An object's guard is locked by an id that no object has, so nothing but a commit ever waits for one.
fn guard(object: ObjectId) -> ObjectId {
    ObjectId(object.0 | 1 << 31)
}

fn is_renumbered(name: &str, number: ColumnNumber, columns: &[TableColumn]) -> bool {
    columns.iter().any(|column| column.name == name && column.number != number)
}

/// The view that a change gives another query, which could close a cycle.
fn redefined_view(change: &CatalogChange) -> Option<ObjectId> {
    let CatalogChange::Replace { old, new } = change else { return None };
    (old.query() != new.query()).then(|| new.id())
}

impl Catalog {
    pub fn holds(&self, premise: &Premise) -> bool {
        match premise {
            Premise::Exists(id) => self.access(*id).is_some(),
            Premise::SchemaNamed(id, name) => self.schema_name(*id) == Some(name),
            Premise::FirstLocale(locale) => self.within(DATABASE).locale() == *locale,
            Premise::FirstIsEmpty => self.within(DATABASE).schema_members().next().is_none(),
            Premise::HoldsOnly(id, members) => self.members_of(*id).is_subset(members),
            Premise::Column(table, number, ..) => self.column_premise(*table, *number).as_ref() == Some(premise),
            Premise::PrimaryKey(table, _) => self.key_premise(*table).as_ref() == Some(premise),
            Premise::Numbered(id, name, number) => {
                self.root_table(*id).is_none_or(|table| !is_renumbered(name, *number, &table.columns))
            }
            Premise::ReadOnlyBy(id, views) => self.readers_of(*id).is_subset(views),
            Premise::AsSeen(id, seen) => self.is_as_seen(*id, seen),
        }
    }

    fn members_of(&self, schema: ObjectId) -> BTreeSet<ObjectId> {
        let name = self.schema_name(schema);
        let database = self.within(self.database_of(schema).unwrap_or(DATABASE));
        database.schema_members().filter(|(_, it)| Some(it.schema.as_str()) == name).map(|(id, _)| id).collect()
    }

    /// Those of a definition that is being made. One that is there already follows its columns to new numbers.
    fn premises_of_new<'a>(&'a self, definition: &'a Definition) -> impl Iterator<Item = Premise> {
        let numbered = definition.columns().filter_map(|(id, number)| self.number_premise(id, number));
        self.premises_of(definition).chain(numbered)
    }

    fn number_premise(&self, table: ObjectId, number: ColumnNumber) -> Option<Premise> {
        let column = self.root_table(table)?.columns.iter().find(|column| column.number == number)?;
        Some(Premise::Numbered(table, column.name.clone(), number))
    }

    /// A relation's query, defaults, checks and policies.
    fn definitions_of(&self, id: ObjectId) -> impl Iterator<Item = &Definition> {
        let of_policies = self.policies_of(id).iter().flat_map(Policy::definitions);
        self.get(id).into_iter().flat_map(Relation::definitions).chain(of_policies)
    }

    /// That of a change which gives a table's columns other numbers.
    fn renumbering_premise(&self, old: &Relation, new: &Relation) -> Option<Premise> {
        let columns = match new {
            Relation::Partition(partition) => &self.root_table(partition.table)?.columns,
            _ => new.columns(),
        };
        let renumbers = old.as_table()?.columns.iter().any(|own| is_renumbered(&own.name, own.number, columns));
        renumbers.then(|| Premise::ReadOnlyBy(old.id(), self.readers_of(old.id())))
    }

    /// The views and policies that read a table, or a partition within it.
    fn readers_of(&self, table: ObjectId) -> BTreeSet<ObjectId> {
        let reads_it = |it: &Definition| it.columns().any(|(id, _)| id == table || self.whole(id) == table);
        let policies = self.policies().filter(|(_, policy)| policy.definitions().any(reads_it));
        self.dependents(table).map(Relation::id).chain(policies.map(|(_, policy)| policy.id)).collect()
    }

    fn column_premise(&self, table: ObjectId, number: ColumnNumber) -> Option<Premise> {
        let column = self.root_table(table)?.columns.iter().find(|column| column.number == number)?;
        Some(Premise::Column(table, number, column.ty, column.second_digits))
    }

    fn key_premise(&self, table: ObjectId) -> Option<Premise> {
        Some(Premise::PrimaryKey(table, self.root_table(table)?.determining_key()?.columns.clone()))
    }

    /// Those of a definition that hold.
    fn premises_of<'a>(&'a self, definition: &'a Definition) -> impl Iterator<Item = Premise> {
        let objects = definition.objects().map(Premise::Exists).filter(|premise| self.holds(premise));
        let columns = definition.columns().filter_map(|(table, number)| self.column_premise(table, number));
        objects.chain(columns).chain(definition.keyed_tables.iter().filter_map(|table| self.key_premise(*table)))
    }

    /// What these changes, which are to be made to this catalog, take for granted.
    pub fn premises(&self, changes: &[CatalogChange]) -> HashSet<Premise> {
        let in_schema = |name: &QualifiedName| {
            let schema = self.schema_id(&name.schema).filter(|_| !name.is_temporary())?;
            Some(Premise::SchemaNamed(schema, name.schema.clone()))
        };
        let mut premises = HashSet::new();
        for change in changes {
            if let CatalogChange::Create(_, access) | CatalogChange::CreateType(_, access) = change {
                premises.extend(access.database.is_none().then(|| Premise::FirstLocale(self.locale())));
            }
            match change {
                _ if changes_locale(change) => _ = premises.insert(Premise::FirstIsEmpty),
                CatalogChange::CreateSchema { id, .. } if self.access(*id).is_some() => {
                    premises.insert(Premise::HoldsOnly(*id, self.members_of(*id)));
                }
                CatalogChange::Create(new, access) => {
                    premises.extend(in_schema(new.name()));
                    premises.extend(new.used_types().map(Premise::Exists).filter(|premise| self.holds(premise)));
                    let definitions = new.definitions().chain(access.definitions());
                    premises.extend(definitions.flat_map(|definition| self.premises_of_new(definition)));
                }
                CatalogChange::Replace { old, new } => {
                    premises.extend(in_schema(new.name()).filter(|_| new.name().schema != old.name().schema));
                    let added = new.definitions().filter(|added| old.definitions().all(|kept| kept != *added));
                    premises.extend(added.flat_map(|definition| self.premises_of_new(definition)));
                    premises.extend(self.renumbering_premise(old, new));
                }
                CatalogChange::CreateRoutine(new, _) | CatalogChange::ReplaceRoutine { new, .. } => {
                    premises.extend(in_schema(&new.name));
                    premises.extend(new.used_objects().map(Premise::Exists));
                }
                CatalogChange::CreateType(new, _) | CatalogChange::ReplaceType { new, .. } => {
                    premises.extend(in_schema(&new.name));
                    premises.extend(new.used_objects().map(Premise::Exists).filter(|premise| self.holds(premise)));
                }
                CatalogChange::ReplaceAccess { object, old, new } => {
                    let added = new.definitions().filter(|added| old.definitions().all(|kept| kept != *added));
                    premises.extend(added.flat_map(|definition| self.premises_of_new(definition)));
                    let granted = new.columns.iter().filter(|(column, _)| old.column_grants(*column).is_none());
                    premises.extend(granted.filter_map(|(column, _)| self.number_premise(*object, *column)));
                }
                _ => {}
            }
        }
        premises
    }

    /// A partition stands and falls with its table.
    fn whole(&self, object: ObjectId) -> ObjectId {
        self.partition(object).map_or(object, |partition| partition.table)
    }

    /// The objects about which these changes may make a premise untrue.
    fn disturbed(&self, changes: &[CatalogChange]) -> BTreeSet<ObjectId> {
        let disturbs = |change: &CatalogChange| match change {
            CatalogChange::Drop(id) | CatalogChange::DropRoutine(id) | CatalogChange::DropType(id) => Some(*id),
            CatalogChange::DropSchema { name, database } => self.schema_in(*database, name),
            CatalogChange::Replace { old: Relation::Table(old), new } => {
                let is_alike = new
                    .as_table()
                    .is_some_and(|new| new.columns == old.columns && new.determining_key() == old.determining_key());
                (!is_alike).then_some(old.id)
            }
            CatalogChange::Replace { old: Relation::Partition(old), .. } => Some(old.id),
            _ => None,
        };
        changes.iter().filter_map(disturbs).filter(|id| self.access(*id).is_some()).map(|id| self.whole(id)).collect()
    }

    /// The locks under which to check and commit these changes, in the order in which to take them.
    pub fn guards(&self, changes: &[CatalogChange], premises: &[Premise]) -> Vec<(ObjectId, LockMode)> {
        let mut exclusive = self.disturbed(changes);
        // A cycle may be closed anywhere, so views are redefined one at a time.
        exclusive.extend(changes.iter().find_map(redefined_view).map(|_| DATABASE));
        exclusive.extend(changes.iter().any(changes_locale).then_some(FIRST_LOCALE));
        exclusive.extend(self.claimed(changes));
        let mut all = exclusive.clone();
        all.extend(changes.iter().filter_map(altered));
        all.extend(premises.iter().map(|premise| self.whole(premise.object())));
        let mode = |id| if exclusive.contains(&id) { LockMode::Exclusive } else { LockMode::Append };
        all.into_iter().map(|id| (guard(id), mode(id))).collect()
    }

    /// Fails unless these changes, and what has been committed since they were bound, leave every definition whole.
    pub fn check_premises(&self, changes: &[CatalogChange], premises: &[Premise]) -> Result<()> {
        if let Some(untrue) = premises.iter().find(|premise| !self.holds(premise)) {
            return Err(match untrue {
                Premise::AsSeen(_, seen) => seen.conflict(),
                _ => changed_meanwhile(),
            });
        }
        let after = self.with(changes)?;
        if changes.iter().filter_map(redefined_view).any(|view| after.is_in_cycle(view)) {
            return Err(changed_meanwhile());
        }
        let disturbed = self.disturbed(changes);
        if disturbed.is_empty() {
            return Ok(());
        }
        let is_disturbed = |id| disturbed.contains(&self.whole(id));
        let may_break =
            |it: &&Definition| it.objects().chain(it.range_table.iter().map(|it| it.relation)).any(is_disturbed);
        let broken = |premise: Premise, by| still_needed(&self.describe(premise.object()), by);
        for relation in after.relations() {
            let was_there = |it: &&Definition| self.definitions_of(relation.id()).any(|old| old == *it);
            for definition in after.definitions_of(relation.id()).filter(may_break).filter(was_there) {
                if let Some(premise) = self.premises_of(definition).find(|premise| !after.holds(premise)) {
                    return Err(broken(premise, relation.name()));
                }
            }
        }
        let of_routines = after.routines().flat_map(|it| it.used_objects().map(|used| (used, &it.name)));
        let of_types = after.user_types().flat_map(|it| it.used_objects().map(|used| (used, &it.name)));
        let mut uses = of_routines.chain(of_types).map(|(used, user)| (Premise::Exists(used), user));
        let lost = uses.find(|(premise, _)| self.holds(premise) && !after.holds(premise));
        lost.map_or(Ok(()), |(premise, user)| Err(broken(premise, user)))
    }

    fn is_in_cycle(&self, view: ObjectId) -> bool {
        self.get(view).and_then(Relation::query).is_some_and(|query| self.leads_to(query, view))
    }

    /// Whether a query names this relation, or any view that leads to it.
    pub fn leads_to(&self, query: &Definition, relation: ObjectId) -> bool {
        let mut pending: Vec<_> = query.relations().collect();
        let mut seen = HashSet::new();
        while let Some(id) = pending.pop() {
            if let (true, Some(query)) = (seen.insert(id), self.get(id).and_then(Relation::query)) {
                pending.extend(query.relations());
            }
        }
        seen.contains(&relation)
    }
}
