//! Who may log in, and who is a member of what. A user is a role that may log in; a group is one that has members.
//!
//! A member may become a role with SET ROLE. Unless it is NOINHERIT, it also has that role's privileges without
//! asking. Attributes such as SUPERUSER are never inherited.
//!
//! Invariant: every membership names a role that exists, and no role is a member of itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;

use super::ResourceGroup;
use crate::scram::Verifier;
use crate::{Result, RoleId, SqlError, SqlState};

/// The superuser that every cluster starts with.
pub const BOOTSTRAP_ROLE: &str = "ledgerline";

/// PostgreSQL's own ids for them.
impl RoleId {
    /// As a grantee: every role. It is not a role itself.
    pub const PUBLIC: Self = Self(0);
    pub const BOOTSTRAP: Self = Self(10);
    pub const MONITOR: Self = Self(3373);
    pub const READ_ALL_STATS: Self = Self(3375);
    pub const SIGNAL_BACKEND: Self = Self(4200);
    pub const READ_SERVER_FILES: Self = Self(4569);
    pub const READ_ALL_DATA: Self = Self(6181);
    pub const WRITE_ALL_DATA: Self = Self(6182);
}

const PREDEFINED: [(RoleId, &str, Option<RoleId>); 6] = [
    (RoleId::MONITOR, "pg_monitor", Some(RoleId::READ_ALL_STATS)),
    (RoleId::READ_ALL_STATS, "pg_read_all_stats", None),
    (RoleId::SIGNAL_BACKEND, "pg_signal_backend", None),
    (RoleId::READ_SERVER_FILES, "pg_read_server_files", None),
    (RoleId::READ_ALL_DATA, "pg_read_all_data", None),
    (RoleId::WRITE_ALL_DATA, "pg_write_all_data", None),
];

#[derive(Clone, Debug, PartialEq)]
pub struct Role {
    pub id: RoleId,
    pub name: String,
    pub is_superuser: bool,
    pub inherits: bool,
    pub can_create_roles: bool,
    pub can_create_databases: bool,
    pub can_log_in: bool,
    pub bypasses_row_security: bool,
    pub connection_limit: Option<u32>,
    /// `None` means one of the built-in groups.
    pub resource_group: Option<RoleId>,
    /// The role whose share of the logbook it divides: its creator or that one's sponsor, unless a superuser made it.
    pub sponsor: Option<RoleId>,
    pub password: Option<Verifier>,
    /// When the password stops working, in microseconds since 1970.
    pub valid_until: Option<i64>,
    pub member_of: Vec<RoleMembership>,
    /// What its sessions start with, by lower-case name.
    pub settings: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RoleMembership {
    pub role: RoleId,
    pub grantor: RoleId,
    /// Whether the member may add and remove others.
    pub is_admin: bool,
}

impl Role {
    /// As CREATE ROLE makes it, given no options.
    pub fn new(id: RoleId, name: &str) -> Self {
        Self {
            id,
            name: name.to_owned(),
            is_superuser: false,
            inherits: true,
            can_create_roles: false,
            can_create_databases: false,
            can_log_in: false,
            bypasses_row_security: false,
            connection_limit: None,
            resource_group: None,
            sponsor: None,
            password: None,
            valid_until: None,
            member_of: Vec::new(),
            settings: Vec::new(),
        }
    }

    /// Whether it came with the cluster, and so cannot be dropped.
    pub fn is_built_in(&self) -> bool {
        self.id == RoleId::BOOTSTRAP || PREDEFINED.iter().any(|(id, ..)| *id == self.id)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Roles {
    pub(super) by_id: OrdMap<RoleId, Arc<Role>>,
    pub(super) names: OrdMap<String, RoleId>,
    pub(super) resource_groups: OrdMap<RoleId, Arc<ResourceGroup>>,
}

impl Default for Roles {
    fn default() -> Self {
        let bootstrap = Role {
            is_superuser: true,
            can_create_roles: true,
            can_create_databases: true,
            can_log_in: true,
            ..Role::new(RoleId::BOOTSTRAP, BOOTSTRAP_ROLE)
        };
        let membership = |role| RoleMembership { role, grantor: RoleId::BOOTSTRAP, is_admin: false };
        let predefined = PREDEFINED.map(|(id, name, group)| Role {
            member_of: group.into_iter().map(membership).collect(),
            ..Role::new(id, name)
        });
        let all = || predefined.iter().chain([&bootstrap]);
        Self {
            by_id: all().map(|role| (role.id, Arc::new(role.clone()))).collect(),
            names: all().map(|role| (role.name.clone(), role.id)).collect(),
            resource_groups: OrdMap::new(),
        }
    }
}

impl Roles {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Role>> {
        self.by_id.values()
    }

    pub fn get(&self, id: RoleId) -> Option<&Arc<Role>> {
        self.by_id.get(&id)
    }

    pub fn find(&self, name: &str) -> Option<&Arc<Role>> {
        self.get(*self.names.get(name)?)
    }

    pub fn named(&self, name: &str) -> Result<&Arc<Role>> {
        self.find(name).ok_or_else(|| no_such_role(name))
    }

    /// A session can outlive its role, so this has an answer for any id.
    pub fn name_of(&self, id: RoleId) -> String {
        self.get(id).map_or_else(|| format!("unknown (OID={id})"), |role| role.name.clone())
    }

    pub fn is_superuser(&self, id: RoleId) -> bool {
        self.get(id).is_some_and(|role| role.is_superuser)
    }

    pub fn can_create_roles(&self, id: RoleId) -> bool {
        self.get(id).is_some_and(|role| role.is_superuser || role.can_create_roles)
    }

    /// `member`, and every role that it belongs to through a chain of roles that `follow` accepts.
    fn reachable(&self, member: RoleId, follow: impl Fn(&Role) -> bool) -> BTreeSet<RoleId> {
        let mut found = BTreeSet::from([member]);
        let mut pending = vec![member];
        while let Some(id) = pending.pop() {
            let memberships = self.get(id).filter(|role| follow(role)).into_iter().flat_map(|role| &role.member_of);
            pending.extend(memberships.map(|membership| membership.role).filter(|role| found.insert(*role)));
        }
        found
    }

    /// The roles whose privileges `member` has without SET ROLE, itself included.
    pub fn inherited_by(&self, member: RoleId) -> BTreeSet<RoleId> {
        self.reachable(member, |role| role.inherits)
    }

    pub fn has_privileges_of(&self, member: RoleId, role: RoleId) -> bool {
        self.is_superuser(member) || self.inherited_by(member).contains(&role)
    }

    /// Whether `member` may become `role`.
    pub fn is_member_of(&self, member: RoleId, role: RoleId) -> bool {
        self.is_superuser(member) || self.belongs_to(member, role)
    }

    /// Whether a chain of memberships leads from `member` to `role`. Being a superuser does not count.
    pub fn belongs_to(&self, member: RoleId, role: RoleId) -> bool {
        self.reachable(member, |_| true).contains(&role)
    }

    /// Whether `member` may add members to `role`, leaving CREATEROLE aside.
    pub fn is_admin_of(&self, member: RoleId, role: RoleId) -> bool {
        let administers = |id: RoleId| {
            let mut memberships = self.get(id).into_iter().flat_map(|role| &role.member_of);
            memberships.any(|membership| membership.role == role && membership.is_admin)
        };
        self.is_superuser(member) || self.reachable(member, |_| true).into_iter().any(administers)
    }

    /// `pg_has_role`: whether any of a list such as `MEMBER, USAGE WITH ADMIN OPTION` holds.
    pub fn has_role(&self, member: RoleId, role: RoleId, wanted: &str) -> Result<bool> {
        let holds = |word: &str| {
            let lower = word.trim().to_lowercase();
            match lower.split_once(' ').unwrap_or((&lower, "")) {
                ("usage", "") => Ok(self.has_privileges_of(member, role)),
                ("member", "") => Ok(self.is_member_of(member, role)),
                ("usage" | "member", "with admin option" | "with grant option") => Ok(self.is_admin_of(member, role)),
                _ => Err(super::access::unrecognized_privilege(word)),
            }
        };
        wanted.split(',').try_fold(false, |any, word| Ok(holds(word)? || any))
    }

    /// Whether `viewer` may see what a session of `user` is running.
    pub fn may_watch(&self, viewer: RoleId, user: RoleId) -> bool {
        self.has_privileges_of(viewer, user) || self.has_privileges_of(viewer, RoleId::READ_ALL_STATS)
    }

    /// Whether `sender` may cancel or end a session of `user`.
    pub fn may_signal(&self, sender: RoleId, user: RoleId) -> bool {
        let is_allowed = self.has_privileges_of(sender, user) || self.has_privileges_of(sender, RoleId::SIGNAL_BACKEND);
        is_allowed && (self.is_superuser(sender) || !self.is_superuser(user))
    }

    pub(super) fn insert(&mut self, role: &Arc<Role>) -> Result<()> {
        if self.names.insert(role.name.clone(), role.id).is_some() {
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("role \"{}\" already exists", role.name)));
        }
        if role.resource_group.is_some_and(|group| self.resource_group(group).is_none()) {
            return Err(super::access_changed_meanwhile());
        }
        self.by_id.insert(role.id, role.clone());
        for membership in &role.member_of {
            let group = self.get(membership.role).ok_or_else(super::access_changed_meanwhile)?;
            if self.reachable(group.id, |_| true).contains(&role.id) {
                let message = format!("role \"{}\" is a member of role \"{}\"", group.name, role.name);
                return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
            }
        }
        Ok(())
    }

    pub(super) fn remove(&mut self, id: RoleId) -> Result<Arc<Role>> {
        let role = self.by_id.remove(&id).ok_or_else(super::access_changed_meanwhile)?;
        self.names.remove(&role.name);
        Ok(role)
    }

    pub(super) fn remove_members_of(&mut self, group: RoleId) {
        let is_of_group = |membership: &RoleMembership| membership.role == group;
        for member in self.by_id.clone().values().filter(|role| role.member_of.iter().any(is_of_group)) {
            let mut member = Role::clone(member);
            member.member_of.retain(|membership| !is_of_group(membership));
            self.by_id.insert(member.id, Arc::new(member));
        }
    }
}

pub fn no_such_role(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
}
