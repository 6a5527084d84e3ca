//! Fits another cluster's catalog, and each later change to it, to a cluster that follows its archive.
//!
//! Invariant: a follower's catalog is the translation of one that the other cluster had.

use std::sync::Arc;

use super::{Catalog, CatalogChange, Distribution, Partition, Relation, Spreading, TEMP_SCHEMA_PREFIX};
use crate::{Result, SegmentId, StorageId};

#[derive(Clone, Copy, Debug)]
pub struct Translation {
    /// Flips the same random bits of every storage's id. The files of an abandoned attempt are then of other storages.
    pub salt: u64,
    /// How many segments take the archive's files.
    pub segments: u16,
}

impl Translation {
    pub fn storage(self, archived: StorageId) -> StorageId {
        StorageId(archived.0 ^ self.salt)
    }

    /// The segment that takes the files of one of the archive's. It takes them whole, so that later deletes still fit.
    pub fn segment(self, archived: SegmentId) -> SegmentId {
        SegmentId(archived.0 % self.segments)
    }

    pub fn catalog(self, archived: &Catalog) -> Result<Catalog> {
        let permanent = archived.without_temporary_schemas()?;
        let mut translated = permanent.clone();
        for mut table in permanent.tables().cloned().map(Relation::Table) {
            self.relation(&mut table);
            translated.relations.put(&table);
        }
        Ok(translated)
    }

    /// Translates the DDL that leads from `present` to `goal`, and leaves out that of temporary objects. Returns `None`
    /// if the result would not give exactly `goal`.
    pub fn changes(self, present: &Catalog, ddl: Vec<CatalogChange>, goal: &Catalog) -> Option<Vec<CatalogChange>> {
        let mut catalog = present.clone();
        let mut changes = Vec::new();
        for mut change in ddl {
            match &mut change {
                CatalogChange::CreateSchema { name, .. } if name.starts_with(TEMP_SCHEMA_PREFIX) => continue,
                CatalogChange::SetCounter(..) => continue,
                CatalogChange::Create(relation, _) => self.relation(relation),
                CatalogChange::Replace { old, new } => {
                    self.relation(old);
                    self.relation(new);
                }
                CatalogChange::Repartition(change) => self.partitions(&mut change.partitions),
                _ => {}
            }
            // Without its schema, no change to a temporary object applies.
            let mut next = catalog.clone();
            if next.apply(&change).is_ok() {
                catalog = next;
                changes.push(change);
            }
        }
        let gone = catalog.counters().filter(|counter| !goal.counters.contains_key(counter));
        let moved = goal.counters().filter(|counter| catalog.counters.get(counter) != goal.counters.get(counter));
        changes.extend(gone.chain(moved).map(|it| CatalogChange::SetCounter(it, goal.counters.get(&it).copied())));
        let reached = Catalog { newest: goal.newest, ..present.with(&changes).ok()? };
        (reached == *goal).then_some(changes)
    }

    fn relation(self, relation: &mut Relation) {
        let Relation::Table(table) = relation else { return };
        let table = Arc::make_mut(table);
        self.partitions(&mut table.partitioning.partitions);
        table.limit_partial_copies(self.segments);
        if table.segments > self.segments {
            table.segments = self.segments;
            // Some of its rows are away from home, until the cluster is promoted and its mover finds them.
            let has_homes = matches!(table.distribution, Distribution::Hashed(_)) && table.external.is_none();
            table.spreading = has_homes.then_some(Spreading::Moving { from: self.segments, to: self.segments });
        }
    }

    fn partitions(self, partitions: &mut [Partition]) {
        for partition in partitions {
            *partition = partition.rewritten_to(self.storage(partition.storage));
        }
    }
}
