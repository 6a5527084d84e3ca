//! Who may open a session.
//!
//! Invariant: until a client has proved that it knows a role's password, it learns nothing about that role, not even
//! whether there is one. A name without a usable password is challenged like any other, and fails in the same words.

use model::catalog::Role;
use model::scram::Verifier;
use model::{Result, RoleId, SqlError, SqlState};

use crate::Warehouse;

/// What the cluster's configuration and secrets say about logging in.
#[derive(Clone, Default)]
pub struct Entry {
    /// Otherwise a role that has no password is taken at its word. One that has a password must always give it.
    pub requires_password: bool,
    /// The first superuser's password, for as long as the catalog has none for it.
    pub bootstrap_password: Option<Verifier>,
}

impl Entry {
    fn password_of<'a>(&'a self, role: &'a Role) -> Option<&'a Verifier> {
        role.password.as_ref().or(self.bootstrap_password.as_ref().filter(|_| role.id == RoleId::BOOTSTRAP))
    }
}

impl Warehouse {
    /// Logs in by a password given in the clear, as a browser must.
    pub async fn check_password(&self, name: &str, password: &str) -> Result<RoleId> {
        let snapshot = self.leader().await?.snapshot().await?;
        let role = snapshot.catalog().roles().find(name).filter(|role| role.can_log_in);
        let is_right = |role: &Role| {
            self.entry.password_of(role).map_or(!self.entry.requires_password, |verifier| verifier.matches(password))
        };
        role.filter(|role| is_right(role)).map(|role| role.id).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{name}\""))
        })
    }
}
