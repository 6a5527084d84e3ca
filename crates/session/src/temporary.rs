//! Temporary tables are ordinary tables in a schema named for their session, which is dropped when that ends.
//!
//! So they are as durable as any other, and outlast a change of leader. If a session's coordinator dies, the leader
//! drops its schema.

use std::sync::Arc;
use std::time::Duration;

use leader::{Changes, LeaderHandle, Locator};
use model::catalog::{CatalogChange, TEMP_SCHEMA_PREFIX};
use model::{LockMode, Result};

const LOOK_FOR_ORPHANS_EVERY: Duration = Duration::from_millis(500);

/// While this coordinator leads, drops the schemas of the sessions that ended without doing so.
pub(crate) async fn drop_orphans(locator: Arc<Locator>) {
    let is_orphan = |schema: &str| owner(schema).is_some_and(|pid| locator.has_session_ended(pid));
    loop {
        tokio::time::sleep(LOOK_FOR_ORPHANS_EVERY).await;
        if let Ok(leader) = locator.leader().await
            && !leader.is_read_only()
            && leader.latest_catalog().schemas().any(|(name, _)| is_orphan(name))
            && let Err(error) = drop_schemas(&leader, is_orphan).await
        {
            tracing::info!(%error, "could not yet drop the temporary tables of sessions that have ended");
        }
    }
}

/// Drops the chosen schemas with all that is in them.
///
/// Another session's DROP ... CASCADE may reach a temporary view, so this locks what it drops, as any DROP does.
/// It never waits for one lock while it holds another, so that it cannot make that session the victim of a deadlock.
pub(crate) async fn drop_schemas(leader: &LeaderHandle, chosen: impl Fn(&str) -> bool) -> Result<()> {
    let mut contended = None;
    loop {
        let changes = leader.snapshot().await?.catalog().schema_removal(&chosen);
        if changes.is_empty() {
            return Ok(());
        }
        let transaction = leader.begin().await?;
        if let Some(relation) = contended.take() {
            transaction.lock(relation, LockMode::Exclusive, None).await?;
        }
        for change in &changes {
            let object = match change {
                CatalogChange::Drop(id) | CatalogChange::DropRoutine(id) => *id,
                CatalogChange::Replace { old, .. } => old.id(),
                _ => continue,
            };
            if !transaction.lock(object, LockMode::Exclusive, Some(Duration::ZERO)).await? {
                contended = Some(object);
                break;
            }
        }
        if contended.is_none() && changes == leader.snapshot().await?.catalog().schema_removal(&chosen) {
            return transaction.commit(Changes { catalog: changes, ..Changes::default() }).await;
        }
    }
}

pub(crate) fn schema_name(pid: i32) -> String {
    format!("{TEMP_SCHEMA_PREFIX}{pid}")
}

/// The session that owns a temporary schema, by its pid.
fn owner(schema: &str) -> Option<i32> {
    schema.strip_prefix(TEMP_SCHEMA_PREFIX)?.parse().ok()
}
