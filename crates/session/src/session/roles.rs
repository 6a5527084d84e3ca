//! Keeps a role that changes its own password or settings over and over from putting off a REVOKE or a NOLOGIN.
//!
//! A change to a role applies only while the role is as its statement saw it. So a transaction that changes roles takes
//! one lock just before it commits, and then brings its changes up to date with what roles may do to themselves. No
//! client can hold that lock, since nothing but the commit follows.

use std::sync::Arc;

use model::{LockMode, ObjectId, Result};

use super::Session;
use crate::role_changes;

/// PostgreSQL's oid for `pg_authid`.
const ROLES: ObjectId = ObjectId(1260);

impl Session {
    pub(super) fn changes_roles(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| role_changes::are_among(&transaction.work.catalog))
    }

    /// Call after every other lock has been taken.
    pub(super) async fn rebase_role_changes(&mut self) -> Result<()> {
        self.wait_for_lock(ROLES, LockMode::Exclusive).await?;
        let latest = self.leader.snapshot().await?;
        let user = self.session_role();
        let changes = &mut Arc::make_mut(&mut self.open_transaction().work).catalog;
        role_changes::check_may_overwrite_passwords(changes, latest.catalog().roles(), user)?;
        *changes = role_changes::rebased(changes, latest.catalog().roles()).into_owned();
        Ok(())
    }
}
