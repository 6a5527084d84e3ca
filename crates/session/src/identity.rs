//! Whose rights a session has.
//!
//! There are three roles, which are usually the same. The one that logged in never changes. If it is a superuser, SET
//! SESSION AUTHORIZATION can make any role the *session user*. SET ROLE makes the *current user* any role of which the
//! session user is a member. They are kept among the settings, so that a rollback undoes them. Within a SECURITY DEFINER
//! function its owner is the current user, and the settings go on naming the caller.
//!
//! Invariant: a session keeps only which roles these are. What they may do is looked up afresh for each statement.

use model::catalog::{Role, Roles};
use model::{Result, RoleId, SqlError, SqlState};

#[derive(Clone, Default)]
pub(crate) struct Identity {
    session: Named,
    /// Set by SET ROLE.
    role: Option<Named>,
    /// Whose rights are borrowed, as a SECURITY DEFINER function borrows its owner's.
    lender: Option<Named>,
}

/// A role, with what SHOW says about it. Like PostgreSQL's, that is as of when it was set.
#[derive(Clone, Default)]
struct Named {
    id: RoleId,
    name: String,
    is_superuser: bool,
}

impl Named {
    fn of(role: &Role) -> Self {
        Self { id: role.id, name: role.name.clone(), is_superuser: role.is_superuser }
    }
}

impl Identity {
    pub(crate) fn of(role: &Role) -> Self {
        Self { session: Named::of(role), role: None, lender: None }
    }

    pub(crate) fn user_name(&self) -> &str {
        &self.session.name
    }

    pub(crate) fn current_role(&self) -> RoleId {
        self.current().id
    }

    pub(crate) fn session_role(&self) -> RoleId {
        self.session.id
    }

    /// Whether the current user was a superuser when it became that.
    pub(crate) fn has_superusers_rights(&self) -> bool {
        self.current().is_superuser
    }

    fn current(&self) -> &Named {
        self.lender.as_ref().unwrap_or(self.caller())
    }

    fn caller(&self) -> &Named {
        self.role.as_ref().unwrap_or(&self.session)
    }

    /// The value of a setting, if it is one of these.
    pub(crate) fn show(&self, name: &str) -> Option<&str> {
        match name {
            "session_authorization" => Some(&self.session.name),
            "role" => Some(self.role.as_ref().map_or("none", |role| &role.name)),
            "is_superuser" => Some(if self.caller().is_superuser { "on" } else { "off" }),
            _ => None,
        }
    }

    /// Inside a function that has its owner's rights.
    pub(crate) fn acting_as(&self, owner: &Role) -> Self {
        Self { lender: Some(Named::of(owner)), ..self.clone() }
    }

    /// After SET ROLE.
    pub(crate) fn with_role(&self, name: Option<&str>, roles: &Roles) -> Result<Self> {
        let role = name.filter(|name| *name != "none").map(|name| to_become(name, roles)).transpose()?;
        if let Some(role) = role.as_ref().filter(|role| !roles.is_member_of(self.session.id, role.id)) {
            return Err(SqlError::denied(format!("permission denied to set role \"{}\"", role.name)));
        }
        Ok(Self { role, session: self.session.clone(), lender: None })
    }

    /// After SET SESSION AUTHORIZATION, for a session that began as this.
    pub(crate) fn with_session_user(&self, name: Option<&str>, roles: &Roles) -> Result<Self> {
        let Some(name) = name else { return Ok(self.clone()) };
        let session = to_become(name, roles)?;
        if session.id != self.session.id && !roles.is_superuser(self.session.id) {
            return Err(SqlError::denied(format!("permission denied to set session authorization \"{name}\"")));
        }
        Ok(Self { session, role: None, lender: None })
    }
}

fn to_become(name: &str, roles: &Roles) -> Result<Named> {
    let role = roles.named(name).map_err(|error| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, &error.message))?;
    Ok(Named::of(role))
}
