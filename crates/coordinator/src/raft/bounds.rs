//! Keeps the log and the state small, whatever clients define.
//!
//! A commit record is tiny but for its DDL, and a view's text can be as long as a statement. The log is held in memory,
//! and a returning coordinator fetches it, with the snapshot, in one message.
//!
//! Invariant: the catalog and the log together stay under the interconnect's limit of 64 MiB a message, but for the
//! moment that it takes to make a snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::catalog::{Catalog, CatalogChange, Subject};
use model::codec::{checked_size, encoded_size};
use model::{Result, RoleId, SqlError, SqlState};
use tokio::sync::watch;

use super::format::entry_size;
use super::{Applied, Entry, Raft};

const MOST_DDL_BYTES: usize = 8 << 20;
/// Room for some tens of thousands of tables.
const MOST_CATALOG_BYTES: usize = 32 << 20;
/// Anyone may make temporary tables and views, and must not be able to fill the catalog with them.
const MOST_TEMPORARY_BYTES_A_ROLE: usize = 2 << 20;
const LOG_BYTES_BETWEEN_SNAPSHOTS: usize = 8 << 20;
/// Heartbeats share a connection with these messages.
const APPEND_BYTES: usize = 1 << 20;

/// Refuses DDL that is too large, or that would make the catalog so. Dropping is always allowed.
pub fn check_size(catalog: &Catalog, changes: &[CatalogChange]) -> Result<()> {
    if changes.iter().all(|change| {
        matches!(change, CatalogChange::Drop(_) | CatalogChange::DropSchema { .. } | CatalogChange::DropRole(_))
    }) {
        return Ok(());
    }
    let too_large = |what: &str, limit: usize| {
        SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("{what} would take more than {} MiB", limit >> 20))
    };
    let added = changes.iter().map(checked_size).sum::<Result<usize>>()?;
    if added > MOST_DDL_BYTES {
        return Err(too_large("the definitions made by one transaction", MOST_DDL_BYTES));
    }
    if encoded_size(catalog) + added > MOST_CATALOG_BYTES {
        return Err(too_large("the catalog", MOST_CATALOG_BYTES).hint("Drop tables or views that are not needed."));
    }
    // Changes that do not apply are refused when their record is.
    let Ok(after) = catalog.with(changes) else { return Ok(()) };
    let before = temporary_bytes(catalog);
    let has_outgrown = |(owner, bytes): (RoleId, usize)| {
        let allowed = MOST_TEMPORARY_BYTES_A_ROLE.max(before.get(&owner).copied().unwrap_or(0));
        bytes > allowed && !after.roles().is_superuser(owner)
    };
    if temporary_bytes(&after).into_iter().any(has_outgrown) {
        return Err(too_large("the definitions of one role's temporary tables and views", MOST_TEMPORARY_BYTES_A_ROLE));
    }
    Ok(())
}

/// What each owner's temporary relations take, with their grants and comments.
fn temporary_bytes(catalog: &Catalog) -> BTreeMap<RoleId, usize> {
    let definitions = catalog.relations().filter(|relation| relation.name().is_temporary());
    let definitions = definitions.map(|relation| {
        (relation.id(), encoded_size(relation) + catalog.access(relation.id()).map_or(0, encoded_size))
    });
    let comments = catalog.comments().filter_map(|(subject, text)| match subject {
        Subject::Object(id, _) if catalog.get(id)?.name().is_temporary() => Some((id, text.len())),
        _ => None,
    });
    let mut totals = BTreeMap::new();
    for (access, bytes) in definitions.chain(comments).filter_map(|(id, bytes)| Some((catalog.access(id)?, bytes))) {
        *totals.entry(access.owner).or_default() += bytes;
    }
    totals
}

/// As many entries as make one message to a follower, and at least one.
pub fn one_message_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Entry> {
    let mut bytes = 0;
    let has_room = |entry: &&Entry| {
        let before = bytes;
        bytes += entry_size(entry);
        before < APPEND_BYTES
    };
    entries.take_while(has_room).cloned().collect()
}

/// openraft's own policy counts entries and not bytes. Returns when Raft stops.
pub async fn purge_when_bulky(raft: Raft, mut applied: watch::Receiver<Arc<Applied>>) -> Option<()> {
    let mut purged_at = 0;
    loop {
        purged_at =
            applied.wait_for(|now| now.log_bytes > purged_at + LOG_BYTES_BETWEEN_SNAPSHOTS).await.ok()?.log_bytes;
        let before = raft.wait(None).metrics(|_| true, "the last snapshot").await.ok()?.snapshot;
        raft.trigger().snapshot().await.ok()?;
        let is_made = |now: &openraft::RaftMetrics<_>| now.snapshot > before || now.snapshot == now.last_applied;
        let covered = raft.wait(None).metrics(is_made, "a snapshot").await.ok()?.snapshot;
        raft.trigger().purge_log(covered.map_or(0, |id| id.index)).await.ok()?;
    }
}
