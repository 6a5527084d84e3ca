//! Resource groups, by which an operator gives roles more or less of the cluster, and limits them.
//!
//! A role that is in no group has a share of its own. The roles of a group divide one share. The two built-in groups hold
//! the weight and the limits of roles that are in no other.
//!
//! Invariant: the group that a role names exists. No group has the id of a role.

use std::sync::Arc;
use std::time::Duration;

use super::{Roles, access_changed_meanwhile};
use crate::{Result, RoleId, SqlError, SqlState};

/// Greenplum's own ids for them.
const DEFAULT_GROUP: RoleId = RoleId(6437);
const ADMIN_GROUP: RoleId = RoleId(6438);
const BUILT_IN: [(RoleId, &str); 2] = [(DEFAULT_GROUP, "default_group"), (ADMIN_GROUP, "admin_group")];

#[derive(Clone, Debug, PartialEq)]
pub struct ResourceGroup {
    pub id: RoleId,
    pub name: String,
    pub weight: u32,
    /// How many of its sessions may run statements on the segments at once.
    pub concurrency: Option<u32>,
    pub statement_timeout: Option<Duration>,
    /// The bytes of temporary files that one statement may have in one process.
    pub temp_file_limit: Option<u64>,
}

impl ResourceGroup {
    pub const DEFAULT_WEIGHT: u32 = 100;

    /// As CREATE RESOURCE GROUP makes it, given no options.
    pub fn new(id: RoleId, name: &str) -> Self {
        Self {
            id,
            name: name.to_owned(),
            weight: Self::DEFAULT_WEIGHT,
            concurrency: None,
            statement_timeout: None,
            temp_file_limit: None,
        }
    }

    pub fn is_built_in(&self) -> bool {
        is_built_in(self.id)
    }
}

fn is_built_in(group: RoleId) -> bool {
    BUILT_IN.iter().any(|(id, _)| *id == group)
}

/// Whose share of the cluster a query uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenant {
    pub role: RoleId,
    pub group: RoleId,
    /// The weight of its [share](Tenant::share).
    pub weight: u32,
}

impl Tenant {
    /// The tenant of a role that is in no group.
    pub const fn of_role(role: RoleId) -> Tenant {
        Tenant { role, group: DEFAULT_GROUP, weight: ResourceGroup::DEFAULT_WEIGHT }
    }

    /// The group, or the role if that has a share of its own.
    pub fn share(self) -> RoleId {
        if is_built_in(self.group) { self.role } else { self.group }
    }

    /// The weight as a multiple of the default.
    pub fn relative_weight(self) -> f64 {
        f64::from(self.weight.max(1)) / f64::from(ResourceGroup::DEFAULT_WEIGHT)
    }
}

/// The cluster's own work, such as compaction.
impl Default for Tenant {
    fn default() -> Self {
        Tenant { role: RoleId::PUBLIC, group: RoleId::PUBLIC, weight: ResourceGroup::DEFAULT_WEIGHT / 2 }
    }
}

/// What admission and the session's settings grant a query.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServiceTerms {
    pub tenant: Tenant,
    /// It is served as short until it has done so much work in a process.
    pub short_work: Duration,
    /// Whether it loads, updates or deletes rows.
    pub is_write: bool,
    /// The bytes of temporary files that it may have in a process.
    pub temp_file_limit: Option<u64>,
}

impl Roles {
    /// A built-in group is stored only once it has been altered.
    pub fn resource_groups(&self) -> impl Iterator<Item = Arc<ResourceGroup>> {
        let users = self.resource_groups.keys().copied().filter(|id| !is_built_in(*id));
        BUILT_IN.into_iter().map(|(id, _)| id).chain(users).filter_map(|id| self.resource_group(id))
    }

    pub fn resource_group(&self, id: RoleId) -> Option<Arc<ResourceGroup>> {
        let unaltered = || BUILT_IN.iter().find(|(own, _)| *own == id).map(|(_, name)| ResourceGroup::new(id, name));
        self.resource_groups.get(&id).cloned().or_else(|| unaltered().map(Arc::new))
    }

    pub fn resource_group_named(&self, name: &str) -> Result<Arc<ResourceGroup>> {
        let absent = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("resource group \"{name}\" does not exist"));
        self.resource_groups().find(|group| group.name == name).ok_or_else(absent)
    }

    /// A session can outlive its role, so this has an answer for any id.
    pub fn resource_group_of(&self, role: RoleId) -> Arc<ResourceGroup> {
        let built_in = if self.is_superuser(role) { ADMIN_GROUP } else { DEFAULT_GROUP };
        let id = self.get(role).and_then(|role| role.resource_group).unwrap_or(built_in);
        self.resource_group(id).expect("a role's resource group exists")
    }

    /// Whose share and limits a session has. SET ROLE takes on the other role's, but is no way out of a group.
    pub fn tenant_of(&self, session_role: RoleId, current_role: RoleId) -> (Tenant, Arc<ResourceGroup>) {
        let is_confined = !self.resource_group_of(session_role).is_built_in();
        let role = if is_confined { session_role } else { current_role };
        let group = self.resource_group_of(role);
        (Tenant { role, group: group.id, weight: group.weight }, group)
    }

    pub fn concurrency_of(&self, tenant: Tenant) -> Option<u32> {
        self.resource_groups.get(&tenant.group)?.concurrency
    }

    pub(super) fn replace_resource_group(
        &mut self,
        old: Option<&Arc<ResourceGroup>>,
        new: Option<&Arc<ResourceGroup>>,
    ) -> Result<()> {
        if let Some(old) = old {
            if self.resource_group(old.id).as_ref() != Some(old) {
                return Err(access_changed_meanwhile());
            }
            self.resource_groups.remove(&old.id);
            if new.is_none() && self.iter().any(|role| role.resource_group == Some(old.id)) {
                let message = format!("resource group \"{}\" is used by at least one role", old.name);
                return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .hint("Take its roles out with ALTER ROLE ... RESOURCE GROUP NONE."));
            }
        }
        if let Some(new) = new {
            if self.resource_group_named(&new.name).is_ok_and(|namesake| namesake.id != new.id) {
                let message = format!("resource group \"{}\" already exists", new.name);
                return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
            }
            self.resource_groups.insert(new.id, new.clone());
        }
        Ok(())
    }
}
