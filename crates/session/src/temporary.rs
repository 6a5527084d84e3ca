//! Temporary tables are ordinary tables in a schema named for their session, which is dropped when that ends.
//!
//! So they are as durable as any other, and outlast a change of leader. If a session's coordinator dies, the leader
//! drops its schema.

use std::sync::Arc;
use std::time::Duration;

use leader::{Changes, LeaderHandle, Locator};
use model::catalog::{Catalog, CatalogChange, TEMP_SCHEMA_PREFIX};
use model::{LockMode, ObjectId, Result, SqlError, SqlState};

const LOOK_FOR_ORPHANS_EVERY: Duration = Duration::from_millis(500);

/// One session's temporary schema.
pub(crate) struct TempSchema {
    name: String,
    state: State,
}

/// Whether the schema has been committed.
#[derive(Clone, Copy, PartialEq)]
enum State {
    Absent,
    InDoubt,
    Made,
}

impl TempSchema {
    pub fn of_session(pid: i32) -> Self {
        Self { name: schema_name(pid), state: State::Absent }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn may_exist(&self) -> bool {
        self.state != State::Absent
    }

    pub fn holds(&self, table: ObjectId, catalog: &Catalog) -> bool {
        catalog.get(table).is_some_and(|it| it.name().schema == self.name)
    }

    /// Whether the schema exists after these changes, if they create or drop it.
    pub fn exists_after(&self, changes: &[CatalogChange]) -> Option<bool> {
        changes.iter().rev().find_map(|change| match change {
            CatalogChange::CreateSchema { name, .. } if *name == self.name => Some(true),
            CatalogChange::DropSchema { name, .. } if *name == self.name => Some(false),
            _ => None,
        })
    }

    /// Notes the end of a commit that created or dropped the schema.
    pub fn note_commit(&mut self, surely_exists: bool) {
        self.state = if surely_exists { State::Made } else { State::InDoubt };
    }

    /// The leader drops the temporary tables of a coordinator that has long been out of touch. Were the session to go
    /// on, their names might find permanent tables.
    pub fn check_not_lost(&mut self, committed: &Catalog) -> Result<()> {
        let exists = committed.has_schema(&self.name);
        if exists && self.state == State::InDoubt {
            self.state = State::Made;
        } else if !exists && self.state == State::Made {
            let message = "terminating connection because its temporary tables were lost in a failover";
            return Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, message).hint("Connect again."));
        }
        Ok(())
    }

    pub async fn drop_tables(&mut self, leader: &LeaderHandle) -> Result<()> {
        if self.may_exist() {
            // If the wait for a lock is cancelled, they are still to be dropped when the session ends.
            self.state = State::InDoubt;
            drop_schemas(leader, |schema| schema == self.name).await?;
            self.state = State::Absent;
        }
        Ok(())
    }
}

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
async fn drop_schemas(leader: &LeaderHandle, chosen: impl Fn(&str) -> bool) -> Result<()> {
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
