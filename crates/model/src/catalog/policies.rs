//! Row-level security: which rows of a table a role may read and write.
//!
//! A table's policies are part of its [`Access`], and not of its definition. So, like grants, they are always those of
//! the latest commit, whichever snapshot or moment a statement reads.

use std::sync::Arc;

use super::{Access, Catalog, Definition, QualifiedName, Relation};
use crate::{ObjectId, Result, RoleId, SqlError};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowSecurity {
    pub is_enabled: bool,
    /// Whether it binds the table's owner too.
    pub is_forced: bool,
    /// In the order of their names.
    pub policies: Vec<Policy>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    pub id: ObjectId,
    pub name: String,
    pub command: PolicyCommand,
    /// A row must pass one of the permissive policies, and all of the restrictive ones.
    pub is_restrictive: bool,
    pub roles: Vec<RoleId>,
    /// The condition on stored rows. In both conditions, the table is the first entry of the range table.
    pub using: Option<Definition>,
    /// The condition on new rows, if that is another.
    pub check: Option<Definition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyCommand {
    All,
    Select,
    Insert,
    Update,
    Delete,
}

impl Policy {
    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.using.iter().chain(&self.check)
    }

    pub fn definitions_mut(&mut self) -> impl Iterator<Item = &mut Definition> {
        self.using.iter_mut().chain(&mut self.check)
    }
}

impl Access {
    pub fn policies(&self) -> &[Policy] {
        self.row_security.as_ref().map_or(&[], |security| &security.policies)
    }

    /// The conditions of all its policies.
    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.policies().iter().flat_map(Policy::definitions)
    }

    #[must_use]
    pub fn with_row_security(&self, edit: impl FnOnce(&mut RowSecurity)) -> Access {
        let mut security = self.row_security.as_deref().cloned().unwrap_or_default();
        edit(&mut security);
        security.policies.sort_by(|a, b| a.name.cmp(&b.name));
        Access { row_security: (security != RowSecurity::default()).then(|| Arc::new(security)), ..self.clone() }
    }
}

impl Catalog {
    /// A policy that uses something temporary would go with the session, and a restrictive one would then leave its rows open.
    pub fn check_policy_outlives_session(&self, table: &QualifiedName, policy: &Policy) -> Result<()> {
        let name_of = |id| self.get(id).map(Relation::name).or_else(|| Some(&self.routine(id)?.name));
        let mut used = policy.definitions().flat_map(Definition::objects).filter_map(name_of);
        if !table.is_temporary() && used.any(QualifiedName::is_temporary) {
            return Err(SqlError::unsupported("a permanent table's policy that uses something temporary"));
        }
        Ok(())
    }

    pub fn row_security(&self, table: ObjectId) -> Option<&RowSecurity> {
        self.access(table)?.row_security.as_deref()
    }

    pub fn policies_of(&self, table: ObjectId) -> &[Policy] {
        self.access(table).map_or(&[], Access::policies)
    }

    /// Each with its table.
    pub fn policies(&self) -> impl Iterator<Item = (ObjectId, &Policy)> {
        self.accesses().flat_map(|(table, access)| access.policies().iter().map(move |policy| (table, policy)))
    }

    /// Whether the table's policies decide which of its rows the role may use.
    pub fn limits_rows(&self, role: RoleId, table: ObjectId) -> bool {
        self.access(table).is_some_and(|access| self.limits_rows_under(role, access))
    }

    pub(super) fn limits_rows_under(&self, role: RoleId, access: &Access) -> bool {
        access.row_security.as_ref().is_some_and(|security| {
            security.is_enabled
                && !self.roles.get(role).is_some_and(|role| role.is_superuser || role.bypasses_row_security)
                && (security.is_forced || !self.roles.has_privileges_of(role, access.owner))
        })
    }
}
