//! Who may open a session.
//!
//! A [`Login`] can be had only from here, and a session only for a `Login`.
//!
//! Invariant: until a client has proved that it knows a role's password, it learns nothing about that role, not even
//! whether there is one. A name without a usable password is challenged like any other, and fails in the same words.

use std::sync::Arc;
use std::time::SystemTime;

use model::catalog::{Catalog, Privileges, Role, find_database};
use model::scram::{Key, Verifier};
use model::{Result, RoleId, SqlError, SqlState};

/// When a connection must give a password.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PasswordPolicy {
    Always,
    /// For the user who runs a cluster that does not require authentication.
    IfRoleHasOne,
}

/// What the cluster's secrets say about logging in.
pub struct Entry {
    /// From the secrets. Where passwords are required, it is the first superuser's until that sets another. All the
    /// coordinators have it and no client does, so it also serves to make [`Verifier::decoy`]s from.
    pub bootstrap: Verifier,
}

/// What a client that names a role must show.
pub enum Demand {
    Nothing(Login),
    Password(Challenge),
}

/// A client has shown that it is this role.
pub struct Login(Arc<Role>);

pub struct Challenge {
    name: String,
    /// `None` if the verifier is a decoy.
    role: Option<Arc<Role>>,
    verifier: Verifier,
}

impl Entry {
    pub(crate) fn demand(&self, name: &str, passwords: PasswordPolicy, catalog: &Catalog) -> Demand {
        let requires_password = passwords == PasswordPolicy::Always;
        // Made for every name, so that the time taken tells nothing.
        let verifier = Verifier::decoy(name, &self.bootstrap);
        let decoy = Challenge { name: name.to_owned(), role: None, verifier };
        let Some(role) = catalog.roles().find(name) else { return Demand::Password(decoy) };
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64);
        let bootstrap_password = (requires_password && role.id == RoleId::BOOTSTRAP).then_some(&self.bootstrap);
        match role.password.as_ref().or(bootstrap_password) {
            None if !requires_password => Demand::Nothing(Login(role.clone())),
            Some(verifier) if role.valid_until.is_none_or(|until| now <= until) => {
                Demand::Password(Challenge { role: Some(role.clone()), verifier: verifier.clone(), ..decoy })
            }
            _ => Demand::Password(decoy),
        }
    }
}

impl Challenge {
    /// Of the verifier, only the salt and the count of iterations may be told.
    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// Checks the client's proof. Returns the server's own, too.
    pub fn answer(self, transcript: &str, proof: &Key) -> Result<(Login, Key)> {
        let signature = self.verifier.countersign(transcript, proof);
        Ok((self.login(signature.is_some())?, signature.unwrap_or_default()))
    }

    fn login(&self, is_proved: bool) -> Result<Login> {
        self.role.clone().filter(|_| is_proved).map(Login).ok_or_else(|| {
            // A name that is no role's may be a password, typed in the wrong place.
            let role = self.role.as_ref().map_or("unknown, or without a valid password", |role| &role.name);
            tracing::info!(role, "a login failed");
            wrong_password(&self.name)
        })
    }
}

impl Login {
    /// The role as it is now, if it may connect. A client can take its time over a challenge.
    pub(crate) fn role_in<'c>(&self, database: &str, catalog: &'c Catalog) -> Result<&'c Arc<Role>> {
        let role = catalog.roles().get(self.0.id).filter(|now| now.password == self.0.password);
        let role = role.ok_or_else(|| wrong_password(&self.0.name))?;
        if !role.can_log_in {
            let message = format!("role \"{}\" is not permitted to log in", role.name);
            return Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message));
        }
        if !catalog.privileges(role.id, find_database(database)?).contains(Privileges::CONNECT) {
            return Err(
                SqlError::denied("permission denied for database").detail("User does not have CONNECT privilege.")
            );
        }
        Ok(role)
    }
}

fn wrong_password(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{name}\""))
}
