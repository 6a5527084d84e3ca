//! Finds the storages that hold a table's past, for a purge.
//!
//! ATTACH and DETACH take a partition from one table to another, and it keeps its id. Its earlier storages are then the
//! past of both tables.

use std::collections::{BTreeMap, BTreeSet};

use model::catalog::{Catalog, CatalogChange, Partition, QualifiedName, Relation, Table};
use model::{ObjectId, StorageId};

use crate::{DroppedObject, Stretch, Timeline};

#[derive(Default)]
pub struct Holders {
    /// Each storage with a table that has had it, and with its partition there. That is the table, if it has no id.
    held: BTreeSet<(StorageId, ObjectId, ObjectId)>,
    /// The last table to have each partition.
    last_tables: BTreeMap<ObjectId, ObjectId>,
    /// The last name of each materialized view, which the record of its drop lacks.
    view_names: BTreeMap<ObjectId, QualifiedName>,
}

impl Holders {
    /// Stretches must come in order. `catalog` is the one at the end of this one.
    pub fn note(&mut self, stretch: &Stretch, catalog: &Catalog) {
        for change in stretch.ddl().flat_map(|(_, changes)| changes) {
            match change {
                CatalogChange::Create(Relation::Table(new), _)
                | CatalogChange::Replace { new: Relation::Table(new), .. } => self.note_table(new),
                CatalogChange::Repartition(change) => self.note_partitions(change.table, &change.partitions),
                _ => {}
            }
        }
        catalog.tables().for_each(|table| self.note_table(table));
    }

    fn note_table(&mut self, table: &Table) {
        self.note_partitions(table.id, &table.partitioning.partitions);
        if table.materialized.is_some() {
            self.view_names.insert(table.id, table.name.clone());
        }
    }

    fn note_partitions(&mut self, table: ObjectId, partitions: &[Partition]) {
        for partition in partitions {
            let id = partition.id.unwrap_or(table);
            self.held.insert((partition.storage, table, id));
            self.last_tables.insert(id, table);
        }
    }

    /// The materialized views that have been dropped, in all databases.
    pub fn dropped_views<'a>(
        &'a self,
        timeline: &'a Timeline,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (QualifiedName, &'a DroppedObject)> {
        let name_of = |it: &DroppedObject| Some(catalog.name_within(it.schema, self.view_names.get(&it.id)?));
        timeline.dropped.iter().filter_map(move |dropped| Some((name_of(dropped)?, dropped)))
    }

    /// Every storage that the chosen tables or their partitions have had.
    pub fn storages_of(&self, is_chosen: impl Fn(ObjectId) -> bool) -> BTreeSet<StorageId> {
        let held = self.held.iter().filter(|(_, table, id)| is_chosen(*table) || is_chosen(self.last_tables[id]));
        held.map(|(storage, ..)| *storage).collect()
    }
}
