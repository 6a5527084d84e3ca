//! CREATE, ALTER and DROP ROLE.

use grammar::raw::{self, Node, RoleSpecType};
use itertools::Itertools;
use model::{Result, SqlError, SqlState};

use super::{contents, items, malformed, options, required, session, string};
use crate::Statement;
use crate::command::{RoleCommand, RoleName, RoleOption};
use crate::refusal::refuse;
use crate::syntax::syntax_error;

pub(super) fn role_name(role: &raw::RoleSpec) -> Result<RoleName> {
    Ok(match role.roletype() {
        RoleSpecType::RolespecCstring => RoleName::Named(role.rolename.clone()),
        RoleSpecType::RolespecCurrentRole | RoleSpecType::RolespecCurrentUser => RoleName::CurrentUser,
        RoleSpecType::RolespecSessionUser => RoleName::SessionUser,
        RoleSpecType::RolespecPublic => RoleName::Public,
        RoleSpecType::Undefined => return Err(malformed()),
    })
}

pub(super) fn role_names(roles: &[Node]) -> Result<Vec<RoleName>> {
    roles.iter().map(|role| role_name(contents!(role, RoleSpec)?)).collect()
}

pub(super) fn create(create: &raw::CreateRoleStmt, resource_group: Option<RoleOption>) -> Result<RoleCommand> {
    let is_user = create.stmt_type() == raw::RoleStmtType::RolestmtUser;
    let options = role_options(&create.options, resource_group)?;
    Ok(RoleCommand::Create { name: create.role.clone(), is_user, options })
}

pub(super) fn alter(alter: &raw::AlterRoleStmt, resource_group: Option<RoleOption>) -> Result<RoleCommand> {
    let options = role_options(&alter.options, resource_group)?;
    refuse(options.iter().any(|option| matches!(option, RoleOption::Members(_))), "ALTER GROUP ... USER")?;
    Ok(RoleCommand::Alter { role: role_name(required(&alter.role)?)?, options })
}

pub(super) fn set(alter: &raw::AlterRoleSetStmt) -> Result<RoleCommand> {
    refuse(!alter.database.is_empty(), "ALTER ROLE ... IN DATABASE")?;
    let role = role_name(alter.role.as_ref().ok_or_else(|| SqlError::unsupported("ALTER ROLE ALL"))?)?;
    let (name, value) = stored_setting(required(&alter.setstmt)?)?;
    Ok(RoleCommand::Set { role, name, value })
}

/// The name and the value in the SET or RESET of a role or a database.
pub(super) fn stored_setting(set: &raw::VariableSetStmt) -> Result<(Option<String>, Option<String>)> {
    match session::set(set)? {
        Statement::Set { name, value, local: false } => Ok((Some(name), value)),
        Statement::Reset(name) => Ok((Some(name), None)),
        Statement::ResetAll => Ok((None, None)),
        _ => Err(SqlError::unsupported("this form of ALTER ... SET")),
    }
}

pub(super) fn drop(drop: &raw::DropRoleStmt) -> Result<RoleCommand> {
    let name = |role| match role {
        RoleName::Named(name) => Ok(name),
        _ => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "cannot use special role specifier in DROP ROLE")),
    };
    Ok(RoleCommand::Drop {
        names: role_names(&drop.roles)?.into_iter().map(name).try_collect()?,
        if_exists: drop.missing_ok,
    })
}

fn role_options(nodes: &[Node], resource_group: Option<RoleOption>) -> Result<Vec<RoleOption>> {
    let given = options(nodes)?;
    if !given.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax_error("conflicting or redundant options"));
    }
    let mut lowered = Vec::from_iter(resource_group);
    for (name, value) in given {
        let is_on = || Ok::<_, SqlError>(contents!(required(&value)?, Boolean)?.boolval);
        let roles = || role_names(items(required(&value)?));
        lowered.push(match name {
            "superuser" => RoleOption::Superuser(is_on()?),
            "inherit" => RoleOption::Inherit(is_on()?),
            "createrole" => RoleOption::CreateRole(is_on()?),
            "createdb" => RoleOption::CreateDatabase(is_on()?),
            "canlogin" => RoleOption::Login(is_on()?),
            "connectionlimit" => RoleOption::ConnectionLimit(contents!(required(&value)?, Integer)?.ival),
            "password" => RoleOption::Password(value.map(string).transpose()?),
            "validUntil" => RoleOption::ValidUntil(string(required(&value)?)?),
            "addroleto" => RoleOption::InRoles(roles()?),
            "rolemembers" => RoleOption::Members(roles()?),
            "adminmembers" => RoleOption::Admins(roles()?),
            "bypassrls" => RoleOption::BypassRowSecurity(is_on()?),
            "isreplication" if !is_on()? => continue,
            "isreplication" => return Err(SqlError::unsupported("REPLICATION")),
            other => return Err(SqlError::unsupported(other.to_uppercase())),
        });
    }
    Ok(lowered)
}
