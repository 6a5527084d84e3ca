//! Brings a transaction's changes to roles up to date with what those roles have since done to themselves.
//!
//! A change to a role applies only while the role is as its statement saw it. But any role may change its own password
//! and settings, over and over, and that must not put off a REVOKE, a NOLOGIN or a new password.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{CatalogChange, Role, Roles, access_changed_meanwhile};
use model::{Result, RoleId};

pub(crate) fn are_among(changes: &[CatalogChange]) -> bool {
    changes.iter().any(|change| matches!(change, CatalogChange::ReplaceRole { .. }))
}

/// Only a session that may still administer roles may replace a password that it has not seen. Any other could undo a
/// reset, with a statement that it made before it lost that right.
pub(crate) fn check_may_overwrite_passwords(changes: &[CatalogChange], latest: &Roles, user: RoleId) -> Result<()> {
    let replaced = changes.iter().filter_map(|change| match change {
        CatalogChange::ReplaceRole { old, new } if new.password != old.password => Some(old),
        _ => None,
    });
    let is_stale = |old: &Arc<Role>| latest.get(old.id).is_some_and(|now| now.password != old.password);
    let is_administrator = |role: &Arc<Role>| latest.can_create_roles(role.id) && latest.is_member_of(user, role.id);
    if replaced.unique_by(|old| old.id).any(is_stale) && !latest.iter().any(is_administrator) {
        return Err(access_changed_meanwhile());
    }
    Ok(())
}

/// The last password to commit stands. Two changes of the settings still conflict, as do any others.
pub(crate) fn rebased<'a>(changes: &'a [CatalogChange], latest: &Roles) -> Cow<'a, [CatalogChange]> {
    if !are_among(changes) {
        return Cow::Borrowed(changes);
    }
    let mut changes = changes.to_vec();
    let mut changed = HashMap::new();
    for change in &mut changes {
        let CatalogChange::ReplaceRole { old, new } = change else { continue };
        let Some(now) = changed.get(&old.id).or_else(|| latest.get(old.id)) else { continue };
        let (mut before, mut after) = (Role::clone(old), Role::clone(new));
        if new.password == old.password {
            after.password.clone_from(&now.password);
        }
        before.password.clone_from(&now.password);
        if new.settings == old.settings {
            before.settings.clone_from(&now.settings);
            after.settings.clone_from(&now.settings);
        }
        (*old, *new) = (Arc::new(before), Arc::new(after));
        changed.insert(new.id, new.clone());
    }
    Cow::Owned(changes)
}
