//! CREATE, ALTER and DROP ROLE, and membership.
//!
//! CREATEROLE is PostgreSQL 15's: it may do anything to any role that is not a superuser. Anyone may change their own
//! password and settings.
//!
//! Invariant: a password goes no further than this module. The catalog, and so the log, gets only its verifier.

use std::sync::Arc;

use expr::{Coercion, Expr};
use model::catalog::{CatalogChange, Role, RoleMembership, no_such_role};
use model::scram::{self, Verifier};
use model::{Result, RoleId, SqlError, SqlState, Type, Value};

use crate::Statement;
use crate::define::Definer;
use crate::syntax::{RoleCommand, RoleName, RoleOption};

/// Anyone may keep settings in the catalog, so this bounds what each role can put there.
const MAX_SETTINGS_BYTES: usize = 4 << 10;

impl Definer<'_> {
    pub fn role_command(&mut self, command: &RoleCommand) -> Result<Statement> {
        match command {
            RoleCommand::Create { name, is_user, options } => self.create_role(name, *is_user, options)?,
            RoleCommand::Alter { role, options } => self.alter_role(role, options)?,
            RoleCommand::Rename { old, new } => self.rename_role(old, new)?,
            RoleCommand::Set { role, name, value } => self.set_for_role(role, name.as_deref(), value.as_deref())?,
            RoleCommand::Drop { names, if_exists } => {
                self.require_may_create_roles("drop role")?;
                names.iter().try_for_each(|name| self.drop_role(name, *if_exists))?;
            }
        }
        Ok(self.defined(match command {
            RoleCommand::Create { .. } => "CREATE ROLE",
            RoleCommand::Drop { .. } => "DROP ROLE",
            _ => "ALTER ROLE",
        }))
    }

    fn create_role(&mut self, name: &str, is_user: bool, options: &[RoleOption]) -> Result<()> {
        self.require_may_create_roles("create role")?;
        check_not_reserved(name)?;
        let id = self.environment.fresh_role()?;
        let creator = self.catalog.roles().get(self.user());
        let sponsor = creator.filter(|it| !it.is_superuser).map(|it| it.sponsor.unwrap_or(it.id));
        let mut role = Role { can_log_in: is_user, sponsor, ..Role::new(id, name) };
        options.iter().try_for_each(|option| self.apply_option(&mut role, option))?;
        self.require_superuser_if(role.is_superuser, "create superusers")?;
        self.require_superuser_if(role.bypasses_row_security, "create bypassrls users")?;
        self.change(CatalogChange::CreateRole(Arc::new(role)))?;
        let grantor = self.user();
        for option in options {
            match option {
                RoleOption::InRoles(groups) => {
                    self.roles(groups)?.into_iter().try_for_each(|group| self.add_member(group, id, false, grantor))?;
                }
                RoleOption::Members(members) | RoleOption::Admins(members) => {
                    let is_admin = matches!(option, RoleOption::Admins(_));
                    self.roles(members)?
                        .into_iter()
                        .try_for_each(|member| self.add_member(id, member, is_admin, grantor))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn alter_role(&mut self, name: &RoleName, options: &[RoleOption]) -> Result<()> {
        let is_anyones = options.iter().all(|option| matches!(option, RoleOption::Password(_)));
        let mut role = self.role_to_alter(self.role(name)?, is_anyones)?;
        let sets_superuser = options.iter().any(|option| matches!(option, RoleOption::Superuser(_)));
        self.require_superuser_if(sets_superuser, "alter superuser roles or change superuser attribute")?;
        let sets_bypass = options.iter().any(|option| matches!(option, RoleOption::BypassRowSecurity(_)));
        self.require_superuser_if(sets_bypass, "change bypassrls attribute")?;
        options.iter().try_for_each(|option| self.apply_option(&mut role, option))?;
        self.replace_role(role)
    }

    fn rename_role(&mut self, old: &str, new: &str) -> Result<()> {
        let id = self.catalog.roles().named(old)?.id;
        if id == self.user() || id == self.environment.session_role() {
            return Err(SqlError::unsupported("renaming the current user or the session user"));
        }
        check_not_reserved(new)?;
        let role = self.role_to_alter(id, false)?;
        self.replace_role(Role { name: new.to_owned(), ..role })
    }

    fn set_for_role(&mut self, role: &RoleName, name: Option<&str>, value: Option<&str>) -> Result<()> {
        let mut role = self.role_to_alter(self.role(role)?, true)?;
        self.store_setting(&mut role.settings, name, value)?;
        self.replace_role(role)
    }

    /// Changes what the sessions of a role or a database start with.
    pub(super) fn store_setting(
        &self,
        settings: &mut Vec<(String, String)>,
        name: Option<&str>,
        value: Option<&str>,
    ) -> Result<()> {
        match name {
            // Whatever only a superuser may set, only a superuser may take away.
            None => settings.retain(|(name, _)| self.environment.check_setting(name, None).is_err()),
            Some(name) => {
                let value = match value {
                    // As in PostgreSQL, the role is looked up, and membership is checked, when a session begins.
                    Some(other) if name == "role" => Some(other.to_owned()),
                    _ => self.environment.check_setting(name, value)?,
                };
                settings.retain(|(other, _)| other != name);
                settings.extend(value.map(|value| (name.to_owned(), value)));
            }
        }
        if settings.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_SETTINGS_BYTES {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the settings are too long"));
        }
        Ok(())
    }

    fn drop_role(&mut self, name: &str, if_exists: bool) -> Result<()> {
        let Some(role) = self.catalog.roles().find(name).cloned() else {
            return self.skip_or_fail(if_exists, no_such_role(name));
        };
        if role.id == self.user() || role.id == self.environment.session_role() {
            let which = if role.id == self.user() { "current" } else { "session" };
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, format!("{which} user cannot be dropped")));
        }
        self.require_superuser_if(role.is_superuser, "drop superusers")?;
        if role.is_built_in() {
            let message = format!("cannot drop role {name} because it is required by the database system");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message));
        }
        self.change(CatalogChange::DropRole(role.id))
    }

    pub(super) fn add_member(&mut self, group: RoleId, member: RoleId, is_admin: bool, grantor: RoleId) -> Result<()> {
        memory::checkpoint();
        self.require_admin_of(group)?;
        self.require_superuser_if(grantor != self.user(), "set grantor")?;
        let mut member = self.copy_of_role(member)?;
        if member.member_of.iter().any(|old| old.role == group && (old.is_admin || !is_admin)) {
            let group = self.catalog.roles().name_of(group);
            let message = format!("role \"{}\" is already a member of role \"{group}\"", member.name);
            self.notice(SqlState::SUCCESSFUL_COMPLETION, message);
            return Ok(());
        }
        member.member_of.retain(|old| old.role != group);
        member.member_of.push(RoleMembership { role: group, grantor, is_admin });
        self.replace_role(member)
    }

    pub(super) fn remove_member(&mut self, group: RoleId, member: RoleId, only_as_admin: bool) -> Result<()> {
        memory::checkpoint();
        self.require_admin_of(group)?;
        let mut member = self.copy_of_role(member)?;
        match member.member_of.iter().position(|membership| membership.role == group) {
            Some(position) if only_as_admin => member.member_of[position].is_admin = false,
            Some(position) => drop(member.member_of.remove(position)),
            None => {
                let group = self.catalog.roles().name_of(group);
                self.notice(SqlState::WARNING, format!("role \"{}\" is not a member of role \"{group}\"", member.name));
            }
        }
        self.replace_role(member)
    }

    fn apply_option(&mut self, role: &mut Role, option: &RoleOption) -> Result<()> {
        match option {
            RoleOption::Superuser(is_on) => role.is_superuser = *is_on,
            RoleOption::Inherit(is_on) => role.inherits = *is_on,
            RoleOption::CreateRole(is_on) => role.can_create_roles = *is_on,
            RoleOption::CreateDatabase(is_on) => role.can_create_databases = *is_on,
            RoleOption::BypassRowSecurity(is_on) => {
                role.bypasses_row_security = *is_on;
            }
            RoleOption::Login(is_on) => role.can_log_in = *is_on,
            RoleOption::ConnectionLimit(limit @ ..-1) => {
                let message = format!("invalid connection limit: {limit}");
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
            }
            RoleOption::ConnectionLimit(limit) => role.connection_limit = u32::try_from(*limit).ok(),
            RoleOption::ResourceGroup(name) => {
                self.require_superuser_if(true, "assign resource groups")?;
                let group = name.as_ref().map(|name| self.catalog.roles().resource_group_named(name)).transpose()?;
                if role.id == RoleId::BOOTSTRAP
                    && group.iter().any(|group| *group != self.catalog.roles().resource_group_of(role.id))
                {
                    return Err(SqlError::denied(format!("role \"{}\" must remain in admin_group", role.name)));
                }
                role.resource_group = group.map(|group| group.id);
            }
            RoleOption::Password(None) => role.password = None,
            // `pg_dumpall` writes what `pg_authid` shows.
            RoleOption::Password(Some(password)) if password == scram::HIDDEN_PASSWORD => {
                self.notice(
                    SqlState::WARNING,
                    format!("a dump has no passwords, so that of role \"{}\" is not set", role.name),
                );
            }
            RoleOption::Password(Some(password)) => role.password = self.verifier(password)?,
            RoleOption::ValidUntil(text) => {
                let literal = Expr::Literal(Value::Text(text.clone()), Type::Text);
                let moment = self.constant(&expr::coerce(literal, Type::TimestampTz, Coercion::Explicit)?)?;
                role.valid_until = moment.and_then(|moment| i64::try_from(moment.as_int()?).ok());
            }
            RoleOption::InRoles(_) | RoleOption::Members(_) | RoleOption::Admins(_) => {}
        }
        Ok(())
    }

    /// A client such as psql hashes a password itself, and sends the verifier.
    fn verifier(&mut self, password: &str) -> Result<Option<Verifier>> {
        let is_md5 = |hash: &str| hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        if password.len() > scram::MAX_PASSWORD_BYTES {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the password is too long"));
        } else if password.strip_prefix("md5").is_some_and(is_md5) {
            return Err(SqlError::unsupported("a password hashed with MD5"));
        }
        let verifier = match password.strip_prefix(scram::MECHANISM) {
            Some(rest) if rest.starts_with('$') => password.parse()?,
            _ => Verifier::new(password, self.environment.fresh_salt()),
        };
        if password.is_empty() {
            let message = "empty string is not a valid password, clearing password";
            self.notice(SqlState::SUCCESSFUL_COMPLETION, message.to_owned());
            return Ok(None);
        }
        Ok(Some(verifier))
    }

    /// A copy to change, if the user may. `is_anyones` says that any role may make this change to itself.
    fn role_to_alter(&self, id: RoleId, is_anyones: bool) -> Result<Role> {
        let role = self.copy_of_role(id)?;
        check_not_reserved(&role.name)?;
        self.require_superuser_if(role.is_superuser, "alter superusers")?;
        if !(is_anyones && id == self.user()) {
            self.require_may_create_roles("alter role")?;
        }
        Ok(role)
    }

    fn copy_of_role(&self, id: RoleId) -> Result<Role> {
        let roles = self.catalog.roles();
        roles.get(id).map(|role| Role::clone(role)).ok_or_else(|| no_such_role(&roles.name_of(id)))
    }

    fn replace_role(&mut self, new: Role) -> Result<()> {
        let old = self.copy_of_role(new.id)?;
        // There is no single-user mode in which to undo this, were it the last superuser.
        if new.id == RoleId::BOOTSTRAP && !(new.is_superuser && new.can_log_in && new.name == old.name) {
            return Err(SqlError::denied(format!("role \"{}\" must remain a superuser that can log in", old.name)));
        }
        self.change(CatalogChange::ReplaceRole { old: Arc::new(old), new: Arc::new(new) })
    }

    fn require_admin_of(&self, group: RoleId) -> Result<()> {
        let roles = self.catalog.roles();
        self.require_superuser_if(roles.is_superuser(group), "alter superusers")?;
        match roles.can_create_roles(self.user()) || roles.is_admin_of(self.user(), group) {
            true => Ok(()),
            false => Err(SqlError::denied(format!("must have admin option on role \"{}\"", roles.name_of(group)))),
        }
    }

    fn require_may_create_roles(&self, action: &str) -> Result<()> {
        match self.catalog.roles().can_create_roles(self.user()) {
            true => Ok(()),
            false => Err(SqlError::denied(format!("permission denied to {action}"))),
        }
    }

    pub(super) fn require_superuser_if(&self, is_needed: bool, action: &str) -> Result<()> {
        match is_needed && !self.is_superuser() {
            true => Err(SqlError::denied(format!("must be superuser to {action}"))),
            false => Ok(()),
        }
    }
}

fn check_not_reserved(name: &str) -> Result<()> {
    match name.starts_with("pg_") || ["public", "none", "current_user", "current_role", "session_user"].contains(&name)
    {
        true => Err(SqlError::new(SqlState::RESERVED_NAME, format!("role name \"{name}\" is reserved"))),
        false => Ok(()),
    }
}
