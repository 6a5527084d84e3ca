//! Finds whether storages are in the catalog, without going through every partition for each commit.
//!
//! Invariant: a hint is checked against the catalog before it is believed. So all versions of a catalog can share their
//! hints, and no answer depends on them.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, PoisonError};

use super::{Catalog, Relation};
use crate::{ObjectId, StorageId};

/// The hints of dropped storages are never used again, so all are forgotten when there are this many.
const MAX_HINTS: usize = 1 << 17;

/// For some storages: the table in which each was last found, and its position among that table's partitions.
#[derive(Clone, Debug, Default)]
pub(super) struct StorageHints(Arc<Mutex<HashMap<StorageId, (ObjectId, usize)>>>);

impl Catalog {
    /// Returns those of `storages` that belong to no table.
    pub fn missing_storages(&self, storages: impl IntoIterator<Item = StorageId>) -> HashSet<StorageId> {
        let mut hints = self.relations.storage_hints().0.lock().unwrap_or_else(PoisonError::into_inner);
        let at_hint = |storage: &StorageId| {
            let &(table, position) = hints.get(storage)?;
            Some(self.relations.get(&table)?.as_table()?.partitioning.partitions.get(position)?.storage)
        };
        let mut missing: HashSet<_> = storages.into_iter().filter(|it| at_hint(it) != Some(*it)).collect();
        if hints.len() > MAX_HINTS {
            hints.clear();
        }
        for table in self.relations.values().filter_map(Relation::as_table) {
            if missing.is_empty() {
                break;
            }
            let found = table.storages().enumerate().filter(|(_, storage)| missing.remove(storage));
            hints.extend(found.map(|(position, storage)| (storage, (table.id, position))));
        }
        missing
    }

    /// Whether one was cloned from the other, and no relation has been touched in either since.
    pub fn shares_relations_with(&self, other: &Catalog) -> bool {
        self.relations.ptr_eq(&other.relations)
    }
}
