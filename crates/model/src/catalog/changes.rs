//! The changes that a transaction makes to a catalog, and the checks that each passes as it is applied.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::routines::routine_changed_meanwhile;
use super::{
    Access, Catalog, Counter, DATABASE, Database, DefaultScope, Grants, Lsn, Position, Progress, QualifiedName,
    Relation, Repartition, ResourceGroup, Role, Routine, Subject, Subscription, UserType,
};
use crate::{ObjectId, Result, RoleId, SqlError, SqlState};

#[derive(Clone, Debug, PartialEq)]
pub enum CatalogChange {
    CreateSchema {
        name: String,
        id: ObjectId,
        access: Access,
    },
    DropSchema {
        name: String,
        /// Unset for the first database.
        database: Option<ObjectId>,
    },
    Create(Relation, Access),
    /// Applies only while the relation is still `old`, so one ALTER never silently undoes another.
    Replace {
        old: Relation,
        new: Relation,
    },
    /// The partitions within a table or a branch go with it.
    Drop(ObjectId),
    Repartition(Repartition),
    CreateRole(Arc<Role>),
    /// Like `Replace`, this change and the next two apply only while the current value is still `old`.
    ReplaceRole {
        old: Arc<Role>,
        new: Arc<Role>,
    },
    /// Boxed, since this would double the size of every change.
    ReplaceAccess {
        object: ObjectId,
        old: Box<Access>,
        new: Box<Access>,
    },
    ReplaceDefaultGrants {
        scope: DefaultScope,
        old: Grants,
        new: Grants,
    },
    DropRole(RoleId),
    /// Creates, alters or drops one, while it is still `old`.
    ReplaceResourceGroup {
        old: Option<Arc<ResourceGroup>>,
        new: Option<Arc<ResourceGroup>>,
    },
    Comment(Subject, Option<Arc<str>>),
    CreateRoutine(Arc<Routine>, Access),
    ReplaceRoutine {
        old: Arc<Routine>,
        new: Arc<Routine>,
    },
    DropRoutine(ObjectId),
    CreateType(Arc<UserType>, Access),
    ReplaceType {
        old: Arc<UserType>,
        new: Arc<UserType>,
    },
    DropType(ObjectId),
    /// The leader commits these by themselves, outside any client's transaction.
    SetCounter(Counter, Option<Position>),
    CreateDatabase(Arc<Database>, Access),
    ReplaceDatabase {
        old: Arc<Database>,
        new: Arc<Database>,
    },
    DropDatabase(ObjectId),
    /// Creates, alters or drops one, while it is still `old`.
    ReplaceSubscription {
        old: Option<Arc<Subscription>>,
        new: Option<Arc<Subscription>>,
    },
    /// Applies only while the subscription has this revision, and is at `from`.
    AdvanceSubscription {
        id: ObjectId,
        revision: u64,
        from: Option<Lsn>,
        to: Box<Progress>,
    },
}

impl CatalogChange {
    pub fn replace_access(object: ObjectId, old: Access, new: Access) -> Self {
        Self::ReplaceAccess { object, old: Box::new(old), new: Box::new(new) }
    }
}

static BETWEEN_CHANGES: std::sync::OnceLock<fn()> = std::sync::OnceLock::new();

/// A transaction's changes are applied again for each of its statements, so that work needs a preemption point.
pub fn set_preemption_point(point: fn()) {
    BETWEEN_CHANGES.get_or_init(|| point);
}

impl Catalog {
    /// The catalog after all of these changes, or why one of them cannot apply.
    pub fn with(&self, changes: &[CatalogChange]) -> Result<Catalog> {
        self.with_each(changes, Catalog::apply)
    }

    pub(super) fn with_each(
        &self,
        changes: &[CatalogChange],
        apply: impl Fn(&mut Catalog, &CatalogChange) -> Result<()>,
    ) -> Result<Catalog> {
        let mut next = self.of_all_databases();
        for change in changes {
            BETWEEN_CHANGES.get().inspect(|between| between());
            apply(&mut next, change)?;
            next.newest.note(change);
        }
        let repartitioned = changes.iter().filter_map(|change| match change {
            CatalogChange::Repartition(change) => Some(change.table),
            _ => None,
        });
        for table in repartitioned.collect::<BTreeSet<_>>() {
            next.get(table).and_then(Relation::as_table).map_or(Ok(()), |table| table.validate())?;
        }
        Ok(Catalog { scope: self.scope, ..next })
    }

    pub(super) fn apply(&mut self, change: &CatalogChange) -> Result<()> {
        match change {
            CatalogChange::CreateSchema { name, id, access } => match self
                .schemas_mut(access.database)?
                .insert(name.clone(), *id)
            {
                Some(_) => Err(SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists"))),
                None => self.set_access(*id, access),
            },
            CatalogChange::DropSchema { name, database } => {
                let id = self.schemas_mut(*database)?.remove(name).ok_or_else(|| no_such_schema(name))?;
                // A schema is renamed by being created under its new name, and dropped under its old.
                if !self.schemas_mut(*database)?.values().any(|other| *other == id) {
                    self.access.remove(&id);
                    self.forget_orphaned_comments(id);
                    self.defaults =
                        self.defaults.clone().into_iter().filter(|(scope, _)| scope.schema != Some(id)).collect();
                }
                let within = self.within(database.unwrap_or(DATABASE));
                let member = within.schema_members().map(|(_, name)| name).find(|it| it.schema == *name);
                member.map_or(Ok(()), |member| Err(still_needed(&format!("schema {name}"), member)))
            }
            CatalogChange::Create(relation, access) => {
                let has_roles = self.set_access(relation.id(), access);
                self.insert(relation).and(has_roles)
            }
            CatalogChange::Replace { old, new } if self.remove(old.id())? == *old => {
                self.insert(new)?;
                self.forget_orphaned_comments(new.id());
                self.forget_unused_counters(old);
                Ok(())
            }
            CatalogChange::Replace { .. } => Err(changed_meanwhile()),
            CatalogChange::Drop(id) => self.drop_relation(*id),
            CatalogChange::Repartition(change) => self.repartition(change),
            CatalogChange::CreateRole(role) => self.roles.insert(role),
            CatalogChange::ReplaceRole { old, new } if self.roles.remove(old.id)? == *old => self.roles.insert(new),
            CatalogChange::ReplaceAccess { object, old, new } if self.access(*object) == Some(&**old) => {
                self.set_access(*object, new)?;
                if !old.policies().is_empty() {
                    self.forget_orphaned_comments(*object);
                }
                Ok(())
            }
            CatalogChange::ReplaceDefaultGrants { scope, old, new } if self.default_grants(*scope) == *old => {
                self.set_default_grants(*scope, new)
            }
            CatalogChange::ReplaceRole { .. }
            | CatalogChange::ReplaceAccess { .. }
            | CatalogChange::ReplaceDefaultGrants { .. } => Err(access_changed_meanwhile()),
            CatalogChange::DropRole(id) => self.drop_role(*id),
            CatalogChange::ReplaceResourceGroup { old, new } => {
                self.roles.replace_resource_group(old.as_ref(), new.as_ref())
            }
            CatalogChange::Comment(subject, text) => self.set_comment(*subject, text.clone()),
            CatalogChange::CreateRoutine(routine, access) => {
                let has_roles = self.set_access(routine.id, access);
                self.insert_routine(routine).and(has_roles)
            }
            CatalogChange::ReplaceRoutine { old, new } if self.remove_routine(old.id)? == *old => {
                self.insert_routine(new)
            }
            CatalogChange::ReplaceRoutine { .. } => Err(routine_changed_meanwhile()),
            CatalogChange::DropRoutine(id) => self.drop_routine(*id),
            CatalogChange::CreateType(ty, access) => self.set_access(ty.id, access).and(self.insert_type(ty)),
            CatalogChange::ReplaceType { old, new } => self.replace_type(old, new),
            CatalogChange::DropType(id) => self.drop_type(*id),
            CatalogChange::SetCounter(counter, position) => {
                self.set_counter(*counter, *position);
                Ok(())
            }
            CatalogChange::CreateDatabase(database, access) => self.create_database(database, access),
            CatalogChange::ReplaceDatabase { old, new } => self.replace_database(old, new),
            CatalogChange::DropDatabase(id) => self.drop_database(*id),
            CatalogChange::ReplaceSubscription { old, new } => self.replace_subscription(old.as_ref(), new.as_ref()),
            CatalogChange::AdvanceSubscription { id, revision, from, to } => {
                self.advance_subscription(*id, *revision, *from, to)
            }
        }
    }

    pub(super) fn drop_relation(&mut self, id: ObjectId) -> Result<()> {
        let within = self.descendants(id);
        let dependent = self.dependents(id).find(|view| view.id() != id).cloned();
        let dropped = self.remove(id)?;
        if let Relation::Partition(partition) = &dropped {
            self.repartition(&Repartition { table: partition.table, removed: vec![id], ..Repartition::default() })?;
        }
        for &partition in &within {
            self.remove(partition)?;
        }
        for object in within.into_iter().chain([id]) {
            self.access.remove(&object);
            self.forget_orphaned_comments(object);
        }
        self.forget_unused_counters(&dropped);
        let object = format!("{} {}", dropped.noun(), dropped.name().name);
        dependent.map_or(Ok(()), |view| Err(still_needed(&object, view.name())))
    }

    pub(super) fn check_roles_exist(&self, mut roles: impl Iterator<Item = RoleId>) -> Result<()> {
        if roles.all(|role| self.roles.get(role).is_some()) { Ok(()) } else { Err(access_changed_meanwhile()) }
    }

    pub(super) fn set_access(&mut self, object: ObjectId, access: &Access) -> Result<()> {
        self.access.insert(object, access.clone());
        self.check_roles_exist(access.roles())
    }

    fn set_default_grants(&mut self, scope: DefaultScope, grants: &Grants) -> Result<()> {
        if scope.schema.or(scope.database).is_some_and(|place| self.access(place).is_none()) {
            return Err(access_changed_meanwhile());
        }
        match *grants == scope.initial_grants() {
            true => self.defaults.remove(&scope),
            false => self.defaults.insert(scope, grants.clone()),
        };
        self.check_roles_exist(grants.roles().chain([scope.creator]))
    }

    fn drop_role(&mut self, id: RoleId) -> Result<()> {
        let role = self.roles.remove(id)?;
        self.roles.remove_members_of(id);
        self.comments.remove(&Subject::Role(id));
        let object = self.accesses().find(|(_, access)| access.roles().any(|named| named == id));
        let in_defaults =
            self.defaults().any(|(scope, grants)| scope.creator == id || grants.roles().any(|to| to == id));
        let dependent = match object {
            Some((_, access)) if let Some(database) = access.database => {
                format!("objects in {}", self.describe(database))
            }
            Some((object, access)) if access.owner == id => format!("owner of {}", self.describe(object)),
            Some((object, access)) if let Some(policy) = access.policies().iter().find(|it| it.roles.contains(&id)) => {
                format!("target of policy {} on {}", policy.name, self.describe(object))
            }
            Some((object, _)) => format!("privileges for {}", self.describe(object)),
            None if let Some(owned) = self.subscriptions().find(|it| it.owner == id) => {
                format!("owner of subscription {}", owned.name)
            }
            None if in_defaults => "default privileges".to_owned(),
            None => return Ok(()),
        };
        let message = format!("role \"{}\" cannot be dropped because some objects depend on it", role.name);
        Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .detail(dependent)
            .hint("Use REASSIGN OWNED or DROP OWNED first."))
    }

    pub(super) fn insert(&mut self, relation: &Relation) -> Result<()> {
        let name = relation.name();
        let database = self.database_of(relation.id());
        if self.schema_in(database, &name.schema).is_none() {
            return Err(no_such_schema(&name.schema));
        }
        for name in relation.names() {
            let message = format!("relation \"{}\" already exists", name.name);
            if self.names_mut(database)?.insert(name, relation.id()).is_some() {
                return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
            }
        }
        if relation.references().any(|id| self.get(id).is_none()) {
            return Err(changed_meanwhile());
        }
        if relation.called_routines().any(|id| self.routine(id).is_none()) {
            return Err(routine_changed_meanwhile());
        }
        self.check_types_of(relation)?;
        relation.as_table().map_or(Ok(()), |table| table.validate())?;
        self.relations.put(relation);
        Ok(())
    }

    pub(super) fn remove(&mut self, id: ObjectId) -> Result<Relation> {
        let relation = self.relations.remove(&id).ok_or_else(changed_meanwhile)?;
        for name in relation.names() {
            self.names_mut(self.database_of(id))?.remove(&name);
        }
        Ok(relation)
    }
}

pub fn no_such_schema(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

pub fn changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a relation was altered or dropped by another transaction")
        .hint("Run the transaction again.")
}

pub fn access_changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a role or a grant was changed by another transaction")
        .hint("Run the transaction again.")
}

pub(super) fn still_needed(object: &str, by: &QualifiedName) -> SqlError {
    let message = format!("cannot drop {object} because other objects depend on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .detail(format!("{} depends on {object}", by.name))
        .hint("Use DROP ... CASCADE to drop the dependent objects too.")
}
