//! GRANT, REVOKE, and the statements that act on all that a role has or will create.

use grammar::raw::{self, GrantTargetType, Node, ObjectType};
use itertools::Itertools;
use model::catalog::{ObjectClass, Privileges};
use model::{Result, SqlError, SqlState};

use super::roles::{role_name, role_names};
use super::routines::{is_procedure, is_routine, routine_name};
use super::{contents, items, options, relation_names, required, strings};
use crate::command::{Grant, GrantCommand, GrantVerb, Granted};
use crate::refusal::refuse;
use crate::syntax::syntax_error;

pub(super) fn on_objects(statement: &raw::GrantStmt) -> Result<GrantCommand> {
    let class = object_class(statement.objtype())?;
    let granted = match (class, statement.objects.as_slice()) {
        (_, schemas) if statement.targtype() == GrantTargetType::AclTargetAllInSchema => match class {
            ObjectClass::Routine => Granted::AllRoutinesIn(strings(schemas)?, is_procedure(statement.objtype())),
            _ => Granted::AllIn(class, strings(schemas)?),
        },
        (ObjectClass::Routine, names) => {
            Granted::Routines(names.iter().map(|name| routine_name(statement.objtype(), name)).try_collect()?)
        }
        (ObjectClass::Relation, relations) => Granted::Relations(relation_names(relations)?),
        (ObjectClass::Sequence, sequences) => Granted::Sequences(relation_names(sequences)?),
        (ObjectClass::Type, _) => return Err(SqlError::unsupported("a privilege on a type")),
        (ObjectClass::Schema, schemas) => Granted::Schemas(strings(schemas)?),
        (ObjectClass::Database, databases) => Granted::Databases(strings(databases)?),
    };
    // ON TABLE may name a sequence.
    let also = if class == ObjectClass::Relation { Privileges::USAGE } else { Privileges::empty() };
    Ok(GrantCommand::OnObjects(granted, grant(statement, class, also)?))
}

pub(super) fn by_default(statement: &raw::AlterDefaultPrivilegesStmt) -> Result<GrantCommand> {
    let mut creators = Vec::new();
    let mut schemas = Vec::new();
    for (name, value) in options(&statement.options)? {
        match name {
            "schemas" if schemas.is_empty() => schemas = strings(items(required(&value)?))?,
            "roles" if creators.is_empty() => creators = role_names(items(required(&value)?))?,
            _ => return Err(syntax_error("conflicting or redundant options")),
        }
    }
    let action = required(&statement.action)?;
    let class = object_class(action.objtype())?;
    if class == ObjectClass::Schema && !schemas.is_empty() {
        return Err(invalid_grant("cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS".into()));
    }
    let grant = grant(action, class, Privileges::empty())?;
    if !grant.of_columns.is_empty() {
        return Err(invalid_grant("default privileges cannot be set for columns".into()));
    }
    if grant.has_history && !action.privileges.is_empty() {
        return Err(invalid_grant("HISTORY cannot be a default privilege".into()));
    }
    Ok(GrantCommand::ByDefault { creators, schemas, class, grant })
}

pub(super) fn membership(statement: &raw::GrantRoleStmt) -> Result<GrantCommand> {
    // WITH ADMIN OPTION turns the option on, and REVOKE ADMIN OPTION FOR turns it off.
    let admin_option = match options(&statement.opt)?.as_slice() {
        [] => false,
        [("admin", Some(value))] if contents!(value, Boolean)?.boolval == statement.is_grant => true,
        _ => return Err(SqlError::unsupported("this option of a role's membership")),
    };
    Ok(GrantCommand::Membership {
        verb: verb(statement.is_grant),
        groups: statement.granted_roles.iter().map(granted_role).try_collect()?,
        members: role_names(&statement.grantee_roles)?,
        admin_option,
        grantor: statement.grantor.as_ref().map(role_name).transpose()?,
    })
}

pub(super) fn reassign_owned(statement: &raw::ReassignOwnedStmt) -> Result<GrantCommand> {
    Ok(GrantCommand::ReassignOwned {
        from: role_names(&statement.roles)?,
        to: role_name(required(&statement.newrole)?)?,
    })
}

pub(super) fn drop_owned(statement: &raw::DropOwnedStmt) -> Result<GrantCommand> {
    let cascade = statement.behavior() == raw::DropBehavior::DropCascade;
    Ok(GrantCommand::DropOwned { roles: role_names(&statement.roles)?, cascade })
}

fn verb(is_grant: bool) -> GrantVerb {
    if is_grant { GrantVerb::Grant } else { GrantVerb::Revoke }
}

fn object_class(kind: ObjectType) -> Result<ObjectClass> {
    match kind {
        ObjectType::ObjectTable => Ok(ObjectClass::Relation),
        ObjectType::ObjectSequence => Ok(ObjectClass::Sequence),
        ObjectType::ObjectSchema => Ok(ObjectClass::Schema),
        ObjectType::ObjectDatabase => Ok(ObjectClass::Database),
        kind if is_routine(kind) => Ok(ObjectClass::Routine),
        other => {
            Err(SqlError::unsupported(format!("a privilege on {}", other.as_str_name().trim_start_matches("OBJECT_"))))
        }
    }
}

/// `also` may be named, beside the privileges of the class.
fn grant(statement: &raw::GrantStmt, class: ObjectClass, also: Privileges) -> Result<Grant> {
    refuse(statement.grant_option, "GRANT OPTION")
        .map_err(|error| error.hint("Make the grantee a member of the role that owns the object."))?;
    refuse(statement.grantor.is_some(), "GRANTED BY")?;
    let named = |word: &str, possible: Privileges, noun: &str| match Privileges::named(word) {
        Some(privilege) if possible.contains(privilege) => Ok(privilege),
        None => Err(syntax_error(format!("unrecognized privilege type \"{word}\""))),
        _ => Err(invalid_grant(format!("invalid privilege type {} for {noun}", word.to_uppercase()))),
    };
    let mut privileges = if statement.privileges.is_empty() { class.privileges() } else { Privileges::empty() };
    let mut of_columns = Vec::new();
    let mut has_history = statement.privileges.is_empty() && !statement.is_grant;
    for node in &statement.privileges {
        let raw::AccessPriv { priv_name: word, cols } = contents!(node, AccessPriv)?;
        if cols.is_empty() && word == "history" {
            has_history = true;
        } else if cols.is_empty() {
            privileges |= named(word, class.privileges() | also, class.noun())?;
        } else if class == ObjectClass::Relation {
            let all = Privileges::OF_COLUMNS;
            let privilege = if word.is_empty() { all } else { named(word, all, "column")? };
            of_columns.extend(strings(cols)?.into_iter().map(|column| (column, privilege)));
        } else {
            return Err(invalid_grant("column privileges are only valid for relations".into()));
        }
    }
    Ok(Grant {
        verb: verb(statement.is_grant),
        privileges,
        of_columns,
        has_history,
        grantees: role_names(&statement.grantees)?,
    })
}

fn granted_role(node: &Node) -> Result<String> {
    match contents!(node, AccessPriv)? {
        role if role.cols.is_empty() => Ok(role.priv_name.clone()),
        _ => Err(invalid_grant("column names cannot be included in GRANT/REVOKE ROLE".into())),
    }
}

fn invalid_grant(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_GRANT_OPERATION, message)
}
