//! Who may open a session.
//!
//! A [`Login`] can be had only from here, and a session only for a `Login`.
//!
//! Invariant: until a client has proved that it knows a role's password, it learns nothing about that role, not even
//! whether there is one. A name without a usable password is challenged like any other, and fails in the same words.
//! Where there is a directory, half of such names are challenged as its users are, so neither challenge proves anything.

use std::sync::Arc;

use model::catalog::{Catalog, DATABASE, Privileges, Role, Subscription, TEMPLATE, TEMPLATE_NAME};
use model::scram::{Key, Verifier};
use model::{ObjectId, Result, RoleId, SqlError, SqlState};
use trust::{Ldap, LdapUnavailable};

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
    pub ldap: Option<Arc<Ldap>>,
}

/// What a client that names a role must show.
pub enum Demand {
    Nothing(Login),
    Password(Challenge),
    /// The password itself, which the directory checks.
    LdapPassword(Challenge, Arc<Ldap>),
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
        // No name has a NUL, so no client is ever told this salt.
        let seems_in_directory = Verifier::decoy(&format!("\0{name}"), &self.bootstrap).salt[0].is_multiple_of(2);
        let in_vain = |decoy: Challenge| match self.ldap.clone().filter(|_| seems_in_directory) {
            Some(ldap) => Demand::LdapPassword(decoy, ldap),
            None => Demand::Password(decoy),
        };
        let roles = catalog.roles();
        let Some(role) = roles.find(name) else { return in_vain(decoy) };
        // A password of its own does not count, or a user could outlast her removal from the directory.
        if let Some(ldap) = self.ldap.as_ref().filter(|_| role.id != RoleId::BOOTSTRAP)
            && roles.find(ldap.role()).is_some_and(|group| roles.belongs_to(role.id, group.id))
        {
            return Demand::LdapPassword(Challenge { role: Some(role.clone()), ..decoy }, ldap.clone());
        }
        let now = model::clock::now_micros();
        let bootstrap_password = (requires_password && role.id == RoleId::BOOTSTRAP).then_some(&self.bootstrap);
        match role.password.as_ref().or(bootstrap_password) {
            None if !requires_password => Demand::Nothing(Login(role.clone())),
            Some(verifier) if role.valid_until.is_none_or(|until| now <= until) => {
                Demand::Password(Challenge { role: Some(role.clone()), verifier: verifier.clone(), ..decoy })
            }
            _ => in_vain(decoy),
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

    pub async fn answer_by_ldap(self, ldap: &Ldap, password: &str) -> Result<Login> {
        let unavailable = |LdapUnavailable(failures)| {
            tracing::warn!(?failures, "no LDAP server has answered");
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "the LDAP directory is unavailable")
                .hint("The coordinator's log says why.")
        };
        // The directory is not asked about a name that is no role's, so nobody can guess at its other users from here.
        let answer = match self.role {
            Some(_) => ldap.accepts(&self.name, password).await,
            None => ldap.ask_in_vain(password).await.map(|()| false),
        };
        self.login(answer.map_err(unavailable)?)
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
    /// For the coordinator's own session that applies a subscription, which a superuser has ordered.
    pub fn of_subscription(subscription: &Subscription, catalog: &Catalog) -> Result<Login> {
        let owner = catalog.roles().get(subscription.owner).filter(|role| role.is_superuser && role.can_log_in);
        owner.cloned().map(Login).ok_or_else(|| {
            SqlError::denied("the subscription's owner is no longer a superuser who may log in")
                .hint(format!("Run ALTER SUBSCRIPTION {} OWNER TO another.", subscription.name))
        })
    }

    /// The role as it is now, and the database's id, if it may connect. A client can take its time over a challenge.
    pub(crate) fn role_in<'c>(&self, database: &str, catalog: &'c Catalog) -> Result<(&'c Arc<Role>, ObjectId)> {
        let role = catalog.roles().get(self.0.id).filter(|now| now.password == self.0.password);
        let role = role.ok_or_else(|| wrong_password(&self.0.name))?;
        if !role.can_log_in {
            let message = format!("role \"{}\" is not permitted to log in", role.name);
            return Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message));
        }
        let id = if database == TEMPLATE_NAME { TEMPLATE } else { catalog.database_named(database)?.id };
        if !catalog.privileges(role.id, if id == TEMPLATE { DATABASE } else { id }).contains(Privileges::CONNECT) {
            return Err(SqlError::denied(format!("permission denied for database \"{database}\""))
                .detail("User does not have CONNECT privilege."));
        }
        Ok((role, id))
    }
}

fn wrong_password(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{name}\""))
}
