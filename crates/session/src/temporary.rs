//! Temporary tables are ordinary tables in a schema named for their session, which is dropped when that ends.

use futures::FutureExt;
use leader::{Changes, LeaderHandle};
use model::catalog::{Catalog, CatalogChange, Relation, TEMP_SCHEMA_PREFIX};
use model::{LockMode, ObjectId, Result};

/// Drops the chosen schemas with all that is in them.
///
/// Another session's DROP ... CASCADE may reach a temporary view, so this locks what it drops, as any DROP does.
/// It never waits for one lock while it holds another, so that it cannot make that session the victim of a deadlock.
pub(crate) async fn drop_schemas(leader: &LeaderHandle, chosen: impl Fn(&str) -> bool) -> Result<()> {
    let mut contended = None;
    loop {
        let changes = drops(leader.snapshot().await?.catalog(), &chosen);
        if changes.is_empty() {
            return Ok(());
        }
        let transaction = leader.begin();
        transaction.wait_out_drain().await;
        if let Some(relation) = contended {
            transaction.lock(relation, LockMode::Exclusive).await?;
        }
        // Once a task has used up its turn, Tokio reports even a granted lock as pending, unless told not to.
        let try_lock = |relation| {
            let request = tokio::task::unconstrained(transaction.lock(relation, LockMode::Exclusive));
            matches!(request.now_or_never(), Some(Ok(())))
        };
        contended = changes.iter().find_map(|change| match *change {
            CatalogChange::Drop(relation) if !try_lock(relation) => Some(relation),
            _ => None,
        });
        if contended.is_none() && changes == drops(leader.snapshot().await?.catalog(), &chosen) {
            return transaction.commit(Changes { catalog: changes, ..Changes::default() }).await.map(drop);
        }
    }
}

fn drops(catalog: &Catalog, chosen: impl Fn(&str) -> bool) -> Vec<CatalogChange> {
    let mut changes = Vec::new();
    // A temporary partition is of a temporary table, and goes with it.
    let is_chosen = |relation: &&Relation| chosen(&relation.name().schema) && relation.as_partition().is_none();
    for relation in catalog.relations().filter(is_chosen) {
        drop_with_dependents(catalog, relation.id(), &mut changes);
    }
    let schemas = catalog.schemas().filter(|(name, _)| chosen(name));
    changes.extend(schemas.map(|(name, _)| CatalogChange::DropSchema { name: name.to_owned() }));
    changes
}

pub(crate) fn drop_with_dependents(catalog: &Catalog, id: ObjectId, changes: &mut Vec<CatalogChange>) {
    if !changes.contains(&CatalogChange::Drop(id)) {
        catalog.dependents(id).for_each(|dependent| drop_with_dependents(catalog, dependent.id(), changes));
        changes.push(CatalogChange::Drop(id));
    }
}

pub(crate) fn schema_name(pid: i32) -> String {
    format!("{TEMP_SCHEMA_PREFIX}{pid}")
}

/// The session that owns a temporary schema, by its pid.
pub(crate) fn owner(schema: &str) -> Option<i32> {
    schema.strip_prefix(TEMP_SCHEMA_PREFIX)?.parse().ok()
}
