//! Temporary tables are ordinary tables in a schema named for their session, which is dropped when that ends.

use leader::{Changes, LeaderHandle};
use model::catalog::{Catalog, CatalogChange, TEMP_SCHEMA_PREFIX};
use model::{ObjectId, Result};

/// Drops the chosen schemas with all that is in them.
pub(crate) async fn drop_schemas(leader: &LeaderHandle, chosen: impl Fn(&str) -> bool) -> Result<()> {
    let snapshot = leader.snapshot().await?;
    let (catalog, mut changes) = (snapshot.catalog(), Vec::new());
    for relation in catalog.relations().filter(|relation| chosen(&relation.name().schema)) {
        drop_with_dependents(catalog, relation.id(), &mut changes);
    }
    let schemas = catalog.schemas().filter(|(name, _)| chosen(name));
    changes.extend(schemas.map(|(name, _)| CatalogChange::DropSchema { name: name.to_owned() }));
    if !changes.is_empty() {
        leader.begin().commit(Changes { catalog: changes, ..Changes::default() }).await?;
    }
    Ok(())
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
