//! The SQL standard's view of the catalog, as PostgreSQL 15 gives it.
//!
//! Invariant: unlike `pg_catalog`, it shows only objects that the asker owns or has some privilege on.

mod absent;
mod constraints;
mod privileges;
mod relations;

use model::catalog::{Privileges, Relation};

use crate::{Module, Snapshot};

pub(crate) const MODULES: &[Module<Snapshot>] =
    &[absent::MODULE, constraints::MODULE, privileges::MODULE, relations::MODULE];

type System = crate::Relation<Snapshot>;

/// Those that could be granted on single columns.
const COLUMN_PRIVILEGES: Privileges =
    Privileges::SELECT.union(Privileges::INSERT).union(Privileges::UPDATE).union(Privileges::REFERENCES);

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
                && (self.privileges(relation.id()).intersects(privileges) || self.acts_as(self.owner(relation.id())))
        })
    }

    fn owned_relations(&self) -> impl Iterator<Item = &Relation> {
        self.catalog.relations().filter(|relation| self.acts_as(self.owner(relation.id())))
    }
}
