//! Gives out the ids of objects and roles, which must fit the 32 bits of an `oid`.
//!
//! The leader counts in memory, and the catalog remembers the highest id that was committed. A new leader counts on
//! from there: whatever its predecessor gave out beyond that belonged to transactions that can never commit.
//!
//! Temporary tables can use up 32 bits in some years, so the ids of objects wrap around, as PostgreSQL's do. Those of
//! roles never do, because a session can outlive its role.
//!
//! Invariant: an id is not that of any schema, relation or role in the catalog, or in an open transaction.

use std::sync::{Mutex, PoisonError};

use super::{Catalog, CatalogChange, Constraint};
use crate::{FIRST_ID, LAST_ID, ObjectId, Result, RoleId, SqlError, SqlState};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Newest {
    pub(super) object: ObjectId,
    pub(super) role: RoleId,
}

impl Newest {
    pub fn note(&mut self, change: &CatalogChange) {
        match change {
            CatalogChange::CreateSchema { id, .. } => self.object = self.object.max(*id),
            CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. } => {
                let parts = new.constraints().map(Constraint::id).chain(new.indexes().iter().map(|index| index.id));
                self.object = parts.fold(self.object.max(new.id()), Ord::max);
            }
            CatalogChange::CreateRoutine(routine, _) => self.object = self.object.max(routine.id),
            CatalogChange::CreateType(new, _) | CatalogChange::ReplaceType { new, .. } => {
                self.object = new.checks().iter().map(|check| check.id).fold(self.object.max(new.id), Ord::max);
            }
            CatalogChange::CreateDatabase(database, _) => self.object = self.object.max(database.id),
            CatalogChange::ReplaceSubscription { new: Some(new), .. } => self.object = self.object.max(new.id),
            CatalogChange::CreateRole(role) => self.role = self.role.max(role.id),
            CatalogChange::ReplaceResourceGroup { new: Some(group), .. } => self.role = self.role.max(group.id),
            _ => {}
        }
        let access = match change {
            CatalogChange::Create(_, access) => Some(access),
            CatalogChange::ReplaceAccess { new, .. } => Some(&**new),
            _ => None,
        };
        if let Some(access) = access {
            self.object = access.policies().iter().map(|policy| policy.id).fold(self.object, Ord::max);
        }
    }
}

impl Catalog {
    /// Makes it fit to replace `present` whole, whose ids a session or the audit may still name.
    #[must_use]
    pub fn succeeding(self, present: &Catalog) -> Catalog {
        let object = self.newest.object.max(present.newest.object);
        let role = self.newest.role.max(present.newest.role);
        Catalog { newest: Newest { object, role }, ..self }
    }
}

/// One leader's count. The catalogs that it is shown must be of its own term.
#[derive(Default)]
pub struct Numbering(Mutex<Option<Newest>>);

impl Numbering {
    pub fn fresh_object(&self, catalog: &Catalog) -> ObjectId {
        self.count(catalog, |given| {
            loop {
                given.object =
                    ObjectId(if given.object.0 < LAST_ID { FIRST_ID.max(given.object.0 + 1) } else { FIRST_ID });
                if catalog.access(given.object).is_none() && catalog.subscription(given.object).is_none() {
                    return given.object;
                }
            }
        })
    }

    pub fn fresh_role(&self, catalog: &Catalog) -> Result<RoleId> {
        self.count(catalog, |given| {
            if given.role.0 >= LAST_ID {
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many roles have been created"));
            }
            given.role = RoleId(FIRST_ID.max(given.role.0 + 1));
            Ok(given.role)
        })
    }

    /// Counts on from the ids of a catalog that is about to replace the present one.
    pub fn skip_past(&self, present: &Catalog, restored: &Catalog) {
        self.count(present, |given| {
            given.object = given.object.max(restored.newest.object);
            given.role = given.role.max(restored.newest.role);
        });
    }

    fn count<T>(&self, catalog: &Catalog, step: impl FnOnce(&mut Newest) -> T) -> T {
        // The memory guard may unwind a step, which leaves the count as sound as it was.
        step(self.0.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert(catalog.newest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::{Access, ObjectClass};

    fn schema(id: ObjectId) -> CatalogChange {
        let access = Access::new(ObjectClass::Schema, RoleId::BOOTSTRAP);
        CatalogChange::CreateSchema { name: format!("s{id}"), id, access }
    }

    #[test]
    fn a_new_leader_does_not_reuse_the_id_of_a_dropped_object() {
        let id = Numbering::default().fresh_object(&Catalog::default());
        let catalog = Catalog::default()
            .with(&[schema(id), CatalogChange::DropSchema { name: format!("s{id}"), database: None }]);
        assert_eq!(Numbering::default().fresh_object(&catalog.unwrap()), id.next());
    }

    #[test]
    fn ids_wrap_around_and_pass_over_those_in_use() {
        let catalog = Catalog::default().with(&[schema(ObjectId(FIRST_ID)), schema(ObjectId(LAST_ID))]).unwrap();
        assert_eq!(Numbering::default().fresh_object(&catalog), ObjectId(FIRST_ID + 1));
    }
}
