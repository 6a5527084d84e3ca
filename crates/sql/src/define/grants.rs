//! GRANT and REVOKE, on objects that exist and on those that are yet to be made.
//!
//! These take no lock, so nobody can put off a REVOKE by holding one. Of two transactions that change the grants of
//! one object, the second to commit fails with 40001.

use std::collections::BTreeSet;

use model::catalog::{Access, CatalogChange, DefaultScope, Grants, ObjectClass, Privileges, Relation, no_such_schema};
use model::{ColumnNumber, LockMode, ObjectId, Result, RoleId, SqlError, SqlState};

use super::table::check_column_name;
use crate::Statement;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::{no_such_relation, wrong_kind};
use crate::syntax::{Grant, GrantCommand, GrantVerb, Granted, RoleName};

/// A [`Grant`] whose roles have been looked up.
pub(super) struct Edit {
    pub verb: GrantVerb,
    pub privileges: Privileges,
    pub grantees: Vec<RoleId>,
}

impl Edit {
    fn applied_to(&self, mut grants: Grants) -> Grants {
        for &grantee in &self.grantees {
            memory::checkpoint();
            match self.verb {
                GrantVerb::Grant => grants.grant(grantee, self.privileges),
                GrantVerb::Revoke => grants.revoke(grantee, self.privileges),
            }
        }
        grants
    }

    fn apply_to_column(&self, access: &mut Access, column: ColumnNumber) {
        let old = access.column_grants(column).cloned().unwrap_or_default();
        access.set_column_grants(column, self.applied_to(old));
    }
}

fn granted_column(relation: &Relation, name: &str) -> Result<ColumnNumber> {
    if let Some(column) = relation.columns().iter().find(|column| column.name == name) {
        return Ok(column.number);
    }
    refuse(check_column_name(name).is_err(), "a privilege on a system column")?;
    let message = format!("column \"{name}\" of relation \"{}\" does not exist", relation.name().name);
    Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
}

impl Definer<'_> {
    pub fn grant_command(&mut self, command: &GrantCommand) -> Result<Statement> {
        let tag = match command {
            GrantCommand::OnObjects(granted, grant) => {
                let objects = self.granted_objects(granted)?;
                let edit = self.edit(grant)?;
                let is_of_schemas = matches!(granted, Granted::AllIn(ObjectClass::Relation, _));
                for object in objects {
                    self.check_privileges_suit(object, edit.privileges)?;
                    if !edit.privileges.is_empty() {
                        self.edit_grants(object, &edit)?;
                        self.revoke_from_partitions(object, &edit)?;
                    }
                    self.edit_column_grants(object, &grant.of_columns, &edit)?;
                    if grant.has_history && self.can_have_history(object) {
                        self.edit_history(object, &edit)?;
                    } else if grant.has_history && grant.verb == GrantVerb::Grant && !is_of_schemas {
                        let message = format!("invalid privilege type HISTORY for {}", self.describe(object));
                        return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message)
                            .hint("HISTORY is for views and functions. SELECT on a table covers its past."));
                    }
                }
                if grant.verb == GrantVerb::Grant { "GRANT" } else { "REVOKE" }
            }
            GrantCommand::ByDefault { creators, schemas, class, grant } => {
                self.alter_default_privileges(creators, schemas, *class, &self.edit(grant)?)?;
                "ALTER DEFAULT PRIVILEGES"
            }
            GrantCommand::Membership { verb, groups, members, admin_option, grantor } => {
                let grantor = self.role(grantor.as_ref().unwrap_or(&RoleName::CurrentUser))?;
                let members = self.roles(members)?;
                for group in groups {
                    let group = self.catalog.roles().named(group)?.id;
                    members.iter().try_for_each(|&member| match verb {
                        GrantVerb::Grant => self.add_member(group, member, *admin_option, grantor),
                        GrantVerb::Revoke => self.remove_member(group, member, *admin_option),
                    })?;
                }
                if *verb == GrantVerb::Grant { "GRANT ROLE" } else { "REVOKE ROLE" }
            }
            GrantCommand::ReassignOwned { from, to } => self.reassign_owned(from, to).map(|()| "REASSIGN OWNED")?,
            GrantCommand::DropOwned { roles, cascade } => self.drop_owned(roles, *cascade).map(|()| "DROP OWNED")?,
        };
        Ok(self.defined(tag))
    }

    fn edit(&self, grant: &Grant) -> Result<Edit> {
        let grantee = |name: &RoleName| if let RoleName::Public = name { Ok(RoleId::PUBLIC) } else { self.role(name) };
        let grantees = grant.grantees.iter().map(grantee).collect::<Result<_>>()?;
        Ok(Edit { verb: grant.verb, privileges: grant.privileges, grantees })
    }

    pub(super) fn schema(&self, name: &str) -> Result<ObjectId> {
        self.catalog.schema_id(name).ok_or_else(|| no_such_schema(name))
    }

    fn granted_objects(&self, granted: &Granted) -> Result<Vec<ObjectId>> {
        match granted {
            Granted::Relations(names) => {
                let id = |name: &Vec<String>| Ok(self.find_relation(name)?.ok_or_else(|| no_such_relation(name))?.id());
                names.iter().map(id).collect()
            }
            Granted::Sequences(names) => {
                let id = |name: &Vec<String>| match self.find_relation(name)?.ok_or_else(|| no_such_relation(name))? {
                    Relation::Sequence(sequence) => Ok(sequence.id),
                    other => Err(wrong_kind(other.name(), "sequence")),
                };
                names.iter().map(id).collect()
            }
            Granted::AllIn(class, schemas) => {
                schemas.iter().try_for_each(|schema| self.require(self.schema(schema)?, Privileges::USAGE))?;
                let members = self.catalog.relations().filter(|relation| schemas.contains(&relation.name().schema));
                let is_of_class = |id: &ObjectId| self.catalog.access(*id).is_some_and(|access| access.class == *class);
                Ok(members.map(|relation| relation.id()).filter(is_of_class).collect())
            }
            Granted::Routines(names) => names.iter().map(|name| Ok(self.find_routine(name)?.id)).collect(),
            Granted::AllRoutinesIn(schemas, is_procedure) => {
                schemas.iter().try_for_each(|schema| self.require(self.schema(schema)?, Privileges::USAGE))?;
                let members = self.catalog.routines().filter(|routine| {
                    schemas.contains(&routine.name.schema) && is_procedure.is_none_or(|is| is == routine.is_procedure)
                });
                Ok(members.map(|routine| routine.id).collect())
            }
            Granted::Schemas(names) => names.iter().map(|name| self.schema(name)).collect(),
            Granted::Databases(names) => names.iter().map(|name| Ok(self.catalog.database_named(name)?.id)).collect(),
        }
    }

    /// ON TABLE may name a sequence, so only now is it known whether USAGE can be meant.
    fn check_privileges_suit(&self, object: ObjectId, privileges: Privileges) -> Result<()> {
        let is_table = self.catalog.access(object).is_some_and(|access| access.class == ObjectClass::Relation);
        if is_table && privileges.contains(Privileges::USAGE) {
            return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, "invalid privilege type USAGE for table"));
        }
        Ok(())
    }

    /// As in Greenplum, a REVOKE reaches the partitions. Earlier builds gave new ones a copy of their table's grants.
    fn revoke_from_partitions(&mut self, table: ObjectId, edit: &Edit) -> Result<()> {
        if edit.verb != GrantVerb::Revoke || !self.catalog.owns(self.user(), table) {
            return Ok(());
        }
        for partition in self.greenplum_partitions(table) {
            let Some(access) = self.catalog.access(partition).filter(|access| access.grants.is_some()) else {
                continue;
            };
            let grantees = edit.grantees.iter().copied().filter(|grantee| *grantee != access.owner).collect();
            if self.catalog.owns(self.user(), partition) {
                self.edit_grants(partition, &Edit { grantees, ..*edit })?;
            }
        }
        Ok(())
    }

    /// As in PostgreSQL, one who may use the object but does not own it is only warned that nothing was done.
    fn may_edit_grants(&mut self, object: ObjectId, verb: GrantVerb) -> Result<bool> {
        let is_owner = self.catalog.owns(self.user(), object);
        if !is_owner {
            if self.catalog.column_privileges(self.user(), object, None).is_empty() {
                self.require(object, Privileges::all())?;
            }
            let (state, outcome) = match verb {
                GrantVerb::Grant => (SqlState::PRIVILEGE_NOT_GRANTED, "were granted"),
                GrantVerb::Revoke => (SqlState::PRIVILEGE_NOT_REVOKED, "could be revoked"),
            };
            let message = format!("no privileges {outcome} for {}", self.describe(object));
            self.notice(state, message);
        }
        Ok(is_owner)
    }

    /// `edit` says to whom, and each column says what.
    fn edit_column_grants(&mut self, object: ObjectId, columns: &[(String, Privileges)], edit: &Edit) -> Result<()> {
        let Some(relation) = self.catalog.get(object).filter(|_| !columns.is_empty()) else { return Ok(()) };
        let numbers: Vec<_> = columns.iter().map(|(name, _)| granted_column(relation, name)).collect::<Result<_>>()?;
        if !self.may_edit_grants(object, edit.verb)? {
            return Ok(());
        }
        // pg_restore's workers grant on a table's columns at once. REVOKE waits for nothing, so no grantee can delay it.
        if edit.verb == GrantVerb::Grant {
            self.lock(object, LockMode::ShareUpdate);
        }
        self.replace_access(object, |old| {
            let mut new = old.clone();
            for (number, (_, privileges)) in numbers.into_iter().zip(columns) {
                Edit { privileges: *privileges, grantees: edit.grantees.clone(), ..*edit }
                    .apply_to_column(&mut new, number);
            }
            new
        })
    }

    fn can_have_history(&self, object: ObjectId) -> bool {
        matches!(self.catalog.get(object), Some(Relation::View(_))) || self.catalog.routine(object).is_some()
    }

    pub(super) fn edit_history(&mut self, object: ObjectId, edit: &Edit) -> Result<()> {
        // Any other privilege of the statement has given the warning already.
        let is_warned = !edit.privileges.is_empty() && !self.catalog.owns(self.user(), object);
        if is_warned || !self.may_edit_grants(object, edit.verb)? {
            return Ok(());
        }
        self.replace_access(object, |old| {
            let mut history = BTreeSet::from_iter(old.history.iter().copied());
            match edit.verb {
                GrantVerb::Grant => history.extend(&edit.grantees),
                GrantVerb::Revoke => history.retain(|role| !edit.grantees.contains(role)),
            }
            Access { history: history.into_iter().collect(), ..old.clone() }
        })
    }

    /// What is revoked on a relation is revoked on its columns too.
    pub(super) fn edit_grants(&mut self, object: ObjectId, edit: &Edit) -> Result<()> {
        if !self.may_edit_grants(object, edit.verb)? {
            return Ok(());
        }
        self.replace_access(object, |old| {
            // ON TABLE may name a sequence, which has only some of a table's privileges.
            let possible =
                if edit.privileges == ObjectClass::Relation.privileges() { Privileges::all() } else { edit.privileges };
            let edit = Edit { privileges: possible & old.class.privileges(), grantees: edit.grantees.clone(), ..*edit };
            let mut new = Access { grants: Some(edit.applied_to(old.effective_grants())), ..old.clone() };
            if edit.verb == GrantVerb::Revoke {
                old.columns.iter().for_each(|(column, _)| edit.apply_to_column(&mut new, *column));
            }
            new
        })
    }

    pub(super) fn replace_access(&mut self, object: ObjectId, edit: impl FnOnce(&Access) -> Access) -> Result<()> {
        let old = self.catalog.access(object).cloned().ok_or_else(|| SqlError::internal("an object has no owner"))?;
        let new = edit(&old);
        if new == old { Ok(()) } else { self.change(CatalogChange::replace_access(object, old, new)) }
    }

    fn alter_default_privileges(
        &mut self,
        creators: &[RoleName],
        schemas: &[String],
        class: ObjectClass,
        edit: &Edit,
    ) -> Result<()> {
        let creators = if creators.is_empty() { vec![self.user()] } else { self.roles(creators)? };
        let schemas: Vec<_> = match schemas {
            [] => vec![None],
            _ => schemas.iter().map(|name| self.schema(name).map(Some)).collect::<Result<_>>()?,
        };
        let database = self.catalog.stored_database();
        refuse(database == Some(model::catalog::TEMPLATE), "default privileges in template1")?;
        for creator in creators {
            self.require_member_of(creator)?;
            for &schema in &schemas {
                self.edit_default_grants(DefaultScope { creator, class, schema, database }, edit)?;
            }
        }
        Ok(())
    }

    pub(super) fn edit_default_grants(&mut self, scope: DefaultScope, edit: &Edit) -> Result<()> {
        self.replace_default_grants(scope, edit.applied_to(self.catalog.default_grants(scope)))
    }

    pub(super) fn replace_default_grants(&mut self, scope: DefaultScope, new: Grants) -> Result<()> {
        let old = self.catalog.default_grants(scope);
        if new == old { Ok(()) } else { self.change(CatalogChange::ReplaceDefaultGrants { scope, old, new }) }
    }
}
