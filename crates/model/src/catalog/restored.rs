//! Fits a catalog from an archive to the cluster into which it is restored.

use std::sync::Arc;

use super::{Catalog, CatalogChange, DEFAULT_SCHEMA, Relation, Spreading, TEMP_SCHEMA_PREFIX};
use crate::{ObjectId, Result, RoleId, StorageId};

impl Catalog {
    /// Whether a restore may replace it. It must never have had a role, because a session can outlive its role, and
    /// would become the restored one with the same id.
    pub fn is_empty(&self) -> bool {
        self.relations.is_empty()
            && self.routines.is_empty()
            && self.types.is_empty()
            && self.namespaces.is_empty()
            && self.subscriptions.is_empty()
            && self.schemas.keys().all(|schema| schema == DEFAULT_SCHEMA)
            && self.newest.role == RoleId::default()
    }

    /// The changes that drop the chosen schemas with all that is in them.
    pub fn schema_removal(&self, chosen: impl Fn(&str) -> bool) -> Vec<CatalogChange> {
        let relations = self.relations().filter(|relation| chosen(&relation.name().schema));
        let mut changes = self.removal(relations.map(|relation| relation.id())).changes;
        let schemas = self.schemas().filter(|(name, _)| chosen(name));
        changes.extend(
            schemas
                .map(|(name, id)| CatalogChange::DropSchema { name: name.to_owned(), database: self.database_of(id) }),
        );
        changes
    }

    pub fn without_temporary_schemas(&self) -> Result<Catalog> {
        self.with(&self.schema_removal(|schema| schema.starts_with(TEMP_SCHEMA_PREFIX)))
    }

    /// It keeps the roles, so that a cluster whose tables are being replaced lets in the same clients meanwhile.
    pub fn without_relations(&self) -> Result<Catalog> {
        let emptied = self.with(&self.removal(self.relations().map(Relation::id)).changes)?;
        // A subscription's position is true only of the tables that it had.
        Ok(Catalog { subscriptions: Default::default(), progress: Default::default(), ..emptied })
    }

    /// The ids of its storages and of its sequences' generations.
    pub fn ids_in_use(&self) -> impl Iterator<Item = u64> {
        let storages = self.tables().flat_map(|table| table.storages()).map(|storage| storage.0);
        let generations = self.relations().filter_map(Relation::as_sequence).map(|sequence| sequence.generation);
        storages.chain(generations).chain(self.counters().map(|counter| counter.generation))
    }

    /// How many ids [`Catalog::restored`] uses.
    pub fn restored_id_count(&self) -> u64 {
        let storages: usize = self.tables().map(|table| table.storages().len()).sum();
        (storages + self.relations().filter_map(Relation::as_sequence).count()) as u64
    }

    /// Numbers its storages and its sequences' generations anew, from `first`. Each cluster counts those by itself, so
    /// another might give out the old numbers again. Tables that lie on more than `segments` are narrowed to those.
    #[must_use]
    pub fn restored(&self, first: u64, segments: u16) -> Catalog {
        let mut next = first;
        let mut renumbered = Catalog { counters: Default::default(), ..self.clone() };
        for mut relation in self.relations().cloned() {
            match &mut relation {
                Relation::Table(table) => {
                    let table = Arc::make_mut(table);
                    table.segments = table.segments.min(segments);
                    table.limit_partial_copies(segments);
                    if let Some(Spreading::Moving { from, to }) = &mut table.spreading {
                        *from = segments.min(*from);
                        *to = segments.min(*to);
                    }
                    for partition in &mut table.partitioning.partitions {
                        // A file log names the storages that it has loaded, and must still find them.
                        *partition = partition.rewritten_to(StorageId(next));
                        next += 1;
                    }
                }
                Relation::Sequence(sequence) => {
                    let position = self.counters.get(&sequence.counter()).copied();
                    Arc::make_mut(sequence).generation = next;
                    next += 1;
                    renumbered.set_counter(sequence.counter(), position);
                }
                Relation::View(_) | Relation::Partition(_) => continue,
            }
            renumbered.relations.put(&relation);
        }
        renumbered
    }

    /// A [restored](Catalog::restored) catalog, of which only this table goes back to `moment`, and no log that it has yet to adopt.
    #[must_use]
    pub fn with_table_restored_alone(mut self, table: ObjectId, moment: i64) -> Catalog {
        if let Some(mut table) = self.get(table).and_then(Relation::as_table).cloned() {
            let partitions = &mut Arc::make_mut(&mut table).partitioning.partitions;
            partitions.iter_mut().for_each(|partition| partition.name_as_restored_to(moment));
            self.relations.put(&Relation::Table(table));
        }
        self
    }
}
