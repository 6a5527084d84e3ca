//! Giving objects to another owner, and taking away all that a role has so that it can be dropped.
//!
//! A view reads with its owner's rights, so giving one away is borrowing those rights. Hence an object can be given
//! only to a role that the giver could become anyway, and only under its lock: otherwise the old owner could replace
//! a view's text in a transaction that commits after the view has changed hands.

use model::catalog::{ObjectClass, Privileges};
use model::{LockMode, ObjectId, Result, RoleId, SqlError, SqlState};

use super::grants::Edit;
use crate::Statement;
use crate::define::Definer;
use crate::syntax::{GrantVerb, RoleName};

impl Definer<'_> {
    pub(super) fn give_relation(&mut self, relation: ObjectId, schema: &str, to: &RoleName) -> Result<()> {
        let owner = self.role(to)?;
        if !self.is_superuser() && !self.is_owned_by(relation, &[owner]) {
            self.require_member_of(owner)?;
            self.require_on_schema(owner, schema, Privileges::CREATE)?;
        }
        let sequences = self.catalog.get(relation).map(|it| it.owned_sequences().to_vec()).unwrap_or_default();
        sequences.iter().try_for_each(|owned| self.give(owned.sequence, owner))?;
        self.give(relation, owner)
    }

    /// As in Greenplum, they follow their table, if they were its former owner's.
    pub(super) fn give_greenplum_partitions(&mut self, table: ObjectId, former: Option<RoleId>) -> Result<()> {
        let Some(owner) = self.catalog.access(table).map(|access| access.owner) else { return Ok(()) };
        let mut partitions = self.greenplum_partitions(table);
        partitions.retain(|partition| self.is_owned_by(*partition, former.as_slice()));
        partitions.into_iter().try_for_each(|partition| self.give(partition, owner))
    }

    pub fn give_schema(&mut self, name: &str, to: &RoleName) -> Result<Statement> {
        let owner = self.role(to)?;
        let schema = self.schema(name)?;
        if !self.is_owned_by(schema, &[owner]) {
            self.require_owner(schema)?;
            self.require_member_of(owner)?;
            self.require(self.catalog.current_database(), Privileges::CREATE)?;
            self.give(schema, owner)?;
        }
        Ok(self.defined("ALTER SCHEMA"))
    }

    pub(super) fn give(&mut self, object: ObjectId, owner: RoleId) -> Result<()> {
        self.lock(object, LockMode::Exclusive);
        self.replace_access(object, |access| access.owned_by(owner))
    }

    pub(super) fn reassign_owned(&mut self, from: &[RoleName], to: &RoleName) -> Result<()> {
        let from = self.former_owners(from, "reassign")?;
        let to = self.role(to)?;
        if !self.catalog.roles().has_privileges_of(self.user(), to) {
            return Err(SqlError::denied("permission denied to reassign objects"));
        }
        let owned: Vec<_> =
            self.catalog.accesses().filter(|(_, access)| from.contains(&access.owner)).map(|(id, _)| id).collect();
        for object in owned {
            // As in PostgreSQL, a schema or a routine needs what ALTER ... OWNER TO does, and a relation does not.
            if !self.is_superuser() && !self.is_owned_by(object, &[to]) {
                if let Some(routine) = self.catalog.routine(object) {
                    self.require_on_schema(to, &routine.name.schema, Privileges::CREATE)?;
                } else if self.catalog.access(object).is_some_and(|access| access.class == ObjectClass::Schema) {
                    self.require(self.catalog.current_database(), Privileges::CREATE)?;
                }
            }
            self.give(object, to)?;
        }
        self.reassign_subscriptions(&from, to)?;
        Ok(())
    }

    pub(super) fn drop_owned(&mut self, roles: &[RoleName], cascade: bool) -> Result<()> {
        let roles = self.former_owners(roles, "drop")?;
        let schemas = self.catalog.schemas().filter(|(_, id)| self.is_owned_by(*id, &roles));
        let schemas: Vec<_> = schemas.map(|(name, _)| name.to_owned()).collect();
        let members = self.catalog.schema_members();
        let dropped =
            members.filter(|(id, name)| self.is_owned_by(*id, &roles) || cascade && schemas.contains(&name.schema));
        self.drop_relations(dropped.map(|(id, _)| id).collect(), cascade)?;
        self.drop_schemas(schemas, cascade)?;

        self.remove_from_policies(&roles)?;
        let revoke = Edit { verb: GrantVerb::Revoke, privileges: Privileges::all(), grantees: roles.clone() };
        let before = self.catalog.clone();
        for (object, access) in before.accesses() {
            let is_granted = access.roles().any(|role| roles.contains(&role));
            // Their databases stay theirs.
            if is_granted && !roles.contains(&access.owner) {
                self.edit_grants(object, &revoke)?;
                self.edit_history(object, &revoke)?;
            }
        }
        before.defaults().try_for_each(|(scope, _)| match roles.contains(&scope.creator) {
            true => self.replace_default_grants(scope, scope.initial_grants()),
            false => self.edit_default_grants(scope, &revoke),
        })
    }

    /// The roles whose objects are to go, if the user may speak for them.
    fn former_owners(&self, names: &[RoleName], verb: &str) -> Result<Vec<RoleId>> {
        let ids = self.roles(names)?;
        let roles = self.catalog.roles();
        if !ids.iter().all(|id| roles.has_privileges_of(self.user(), *id)) {
            return Err(SqlError::denied(format!("permission denied to {verb} objects")));
        }
        let Some(role) = ids.iter().filter_map(|id| roles.get(*id)).find(|role| role.is_built_in()) else {
            return Ok(ids);
        };
        let message = format!(
            "cannot {verb} objects owned by role {} because they are required by the database system",
            role.name
        );
        Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message))
    }

    pub(super) fn is_owned_by(&self, object: ObjectId, roles: &[RoleId]) -> bool {
        self.catalog.access(object).is_some_and(|access| roles.contains(&access.owner))
    }
}
