//! Brings a transaction's changes to roles up to date with what those roles have since done to themselves.
//!
//! A change to a role applies only while the role is as its statement saw it. But any role may change its own password
//! and settings, over and over, and that must not put off a REVOKE, a NOLOGIN or a new password.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::{CatalogChange, Role, Roles};

pub(crate) fn are_among(changes: &[CatalogChange]) -> bool {
    changes.iter().any(|change| matches!(change, CatalogChange::ReplaceRole { .. }))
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
