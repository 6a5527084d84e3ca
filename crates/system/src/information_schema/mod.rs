//! The SQL standard's view of the catalog, as PostgreSQL 15 gives it.
//!
//! Invariant: unlike `pg_catalog`, it shows only objects that the asker owns or has some privilege on.

mod absent;
mod constraints;
mod domains;
mod privileges;
mod relations;
mod routines;

use model::catalog::{Privileges, Relation};

use crate::{Module, Snapshot};

pub(crate) const MODULES: &[Module<Snapshot>] =
    &[absent::MODULE, constraints::MODULE, domains::MODULE, privileges::MODULE, relations::MODULE, routines::MODULE];

type System = crate::Relation<Snapshot>;

fn yes_or_no(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

impl Snapshot {
    /// The tables and views that the asker owns, or has any of these privileges on.
    fn relations_with(&self, privileges: Privileges) -> impl Iterator<Item = &Relation> {
        self.objects_with(privileges).filter(|relation| relation.as_sequence().is_none())
    }

    /// The same, with the sequences.
    fn objects_with(&self, privileges: Privileges) -> impl Iterator<Item = &Relation> {
        self.relations().filter(move |relation| {
            !self.is_others_temp_schema(&relation.name().schema)
                && !relation.is_materialized_view()
                && !relation.is_composite()
                && self.has_any(privileges, relation, None)
        })
    }

    /// Whether the asker owns a relation, or has any of these privileges on it, or on the named column or else any.
    fn has_any(&self, privileges: Privileges, relation: &Relation, column: Option<&str>) -> bool {
        let id = relation.id();
        let number = || Some(relation.columns().iter().find(|it| Some(it.name.as_str()) == column)?.number);
        self.privileges(id).intersects(privileges)
            || self.acts_as(self.owner(id))
            || self.catalog.column_privileges(self.asker.role, id, number()).intersects(privileges)
    }

    fn owned_relations(&self) -> impl Iterator<Item = &Relation> {
        self.catalog.relations().filter(|relation| self.acts_as(self.owner(relation.id())))
    }
}
