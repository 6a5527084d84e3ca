//! Keeps a role that changes its own password or settings over and over from putting off a REVOKE or a NOLOGIN.
//!
//! A change to a role applies only while the role is as its statement saw it. So a transaction that changes roles takes
//! one lock just before it commits, and then brings its changes up to date with what roles may do to themselves. No
//! client can hold that lock, since nothing but the commit follows.

use std::sync::Arc;

use model::catalog::{CatalogChange, Role};
use model::{LockMode, ObjectId, Result};

use super::Session;

/// PostgreSQL's oid for `pg_authid`.
const ROLES: ObjectId = ObjectId(1260);

fn with_own_parts_of(role: &Role, other: &Role) -> Role {
    Role { password: other.password.clone(), settings: other.settings.clone(), ..role.clone() }
}

impl Session {
    pub(super) fn changes_roles(&self) -> bool {
        let mut changes = self.transaction.iter().flat_map(|transaction| &transaction.work.catalog);
        changes.any(|change| matches!(change, CatalogChange::ReplaceRole { .. }))
    }

    /// Call after every other lock has been taken.
    pub(super) async fn rebase_role_changes(&mut self) -> Result<()> {
        self.wait_for_lock(ROLES, LockMode::Exclusive).await?;
        let latest = self.leader.snapshot().await?;
        let changes = &mut Arc::make_mut(&mut self.open_transaction().work).catalog;
        let changed_own_parts = |change: &CatalogChange| match change {
            CatalogChange::ReplaceRole { old, new } => (with_own_parts_of(new, old) != **new).then_some(old.id),
            _ => None,
        };
        let contested: Vec<_> = changes.iter().filter_map(changed_own_parts).collect();
        for change in changes {
            if let CatalogChange::ReplaceRole { old, new } = change
                && let Some(now) = latest.catalog().roles().get(old.id).filter(|now| !contested.contains(&now.id))
            {
                *old = Arc::new(with_own_parts_of(old, now));
                *new = Arc::new(with_own_parts_of(new, now));
            }
        }
        Ok(())
    }
}
