//! Partitions as relations, and the changes that add and remove them.
//!
//! Where a partition's rows are is part of its table. Its name is a small relation of its own, so it can be granted,
//! commented on, locked and read by a view like any table, without a copy of the table's definition.
//!
//! A [`Repartition`] names only the partitions that it changes. So adding a day to ten years logs a few dozen bytes, and
//! two transactions may each change their own partitions of one table.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use imbl::OrdMap;

use super::storage_hints::StorageHints;
use super::{Branch, Identity, LoadAfterRestore, OwnColumns, Partition, Renumbering};
use crate::catalog::{Catalog, CheckConstraint, QualifiedName, Relation, Table, TableColumn, changed_meanwhile};
use crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use crate::{ObjectId, Result};

#[derive(Clone, Debug)]
pub struct NamedPartition {
    pub id: ObjectId,
    pub name: QualifiedName,
    /// The table at the top of its tree.
    pub table: ObjectId,
    /// What Greenplum's clauses call it.
    pub label: Option<String>,
    /// Those that it has besides its table's, and a copy of each inherited one on which it has a comment.
    pub checks: Vec<CheckConstraint>,
    /// Boxed, since few partitions have any, and a transaction may make tens of thousands.
    pub own: Option<Box<OwnColumns>>,
    /// It has only the indexes of its table. The names of any others are kept so that those can be dropped.
    pub skipped_indexes: Arc<[String]>,
    /// Its own, as in [`Table::renumberings`].
    pub renumberings: Vec<Renumbering>,
    /// Its table's. They are not stored: the catalog fills them in, and keeps them current.
    pub columns: Arc<[TableColumn]>,
}

impl PartialEq for NamedPartition {
    fn eq(&self, other: &Self) -> bool {
        let Self { id, name, table, label, checks, own, skipped_indexes, renumberings, columns: _ } = self;
        (id, name, table, label, checks) == (&other.id, &other.name, &other.table, &other.label, &other.checks)
            && (own, skipped_indexes, renumberings) == (&other.own, &other.skipped_indexes, &other.renumberings)
    }
}

/// Removes some members of a table's tree, with all that is in them, and then adds others.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Repartition {
    pub table: ObjectId,
    pub removed: Vec<ObjectId>,
    pub branches: Vec<Branch>,
    pub partitions: Vec<Partition>,
    /// Raises the table's field of this name.
    pub lost_rows_at: Option<i64>,
    /// These are added to the table's.
    pub loads_after_restores: Vec<LoadAfterRestore>,
}

impl Catalog {
    pub fn partition(&self, id: ObjectId) -> Option<&Arc<NamedPartition>> {
        self.get(id)?.as_partition()
    }

    /// The table with this id, or the one that this partition is of.
    pub fn root_table(&self, id: ObjectId) -> Option<&Arc<Table>> {
        self.get(self.partition(id).map_or(id, |partition| partition.table))?.as_table()
    }

    /// A table, or a partition as a table that has only its rows. The latter is not in the catalog, so it cannot be replaced.
    pub fn table_of(&self, relation: &Relation) -> Option<Arc<Table>> {
        let Relation::Partition(partition) = relation else { return relation.as_table().cloned() };
        let root = self.root_table(partition.table)?;
        let partitioning = root.partitioning.subtree(partition.id)?;
        let mut table = Table { id: partition.id, name: partition.name.clone(), partitioning, ..Table::clone(root) };
        table.has_first_numbers = false;
        table.file_log_of = None;
        table.renumberings.clone_from(&partition.renumberings);
        if let Some(own) = &partition.own {
            table.columns = own.applied_to(&root.columns);
        }
        // As in PostgreSQL 15, GENERATED ALWAYS does not bind a write that names a partition. A dump relies on that.
        table.sequences.iter_mut().for_each(|owned| owned.identity = owned.identity.and(Some(Identity::ByDefault)));
        Some(Arc::new(table))
    }

    /// The branches that a partition is in, innermost first, and then its table. Any other object has none.
    pub fn ancestors(&self, id: ObjectId) -> Vec<ObjectId> {
        let Some(root) = self.partition(id).and_then(|partition| self.root_table(partition.table)) else {
            return Vec::new();
        };
        root.partitioning.path(id).filter_map(|member| member.parent).chain([root.id]).collect()
    }

    /// If this check of a partition is a copy of one that it inherits, the outermost such one.
    pub fn original_check(&self, partition: ObjectId, check: &CheckConstraint) -> Option<&CheckConstraint> {
        let of = |holder| self.get(holder)?.checks().iter().find(|it| it.merges_with(check));
        of(self.partition(partition)?.table).or_else(|| self.ancestors(partition).into_iter().rev().find_map(of))
    }

    /// The partitions within a table or a branch, at any depth, parents first.
    pub fn descendants(&self, id: ObjectId) -> Vec<ObjectId> {
        let Some(root) = self.root_table(id) else { return Vec::new() };
        if root.id == id {
            return root.partitioning.members().filter_map(|member| member.id).collect();
        }
        let subtree = root.partitioning.branch(id).and_then(|_| root.partitioning.subtree(id));
        subtree.iter().flat_map(|subtree| subtree.members()).filter_map(|member| member.id).collect()
    }

    /// The caller validates the table once it has made all of its changes.
    pub(super) fn repartition(&mut self, change: &Repartition) -> Result<()> {
        let Some(Relation::Table(table)) = self.relations.get_mut(&change.table) else {
            return Err(changed_meanwhile());
        };
        let partitioning = &mut Arc::make_mut(table).partitioning;
        if !change.removed.is_empty() {
            partitioning.remove(&change.removed);
        }
        partitioning.branches.extend_from_slice(&change.branches);
        partitioning.partitions.extend_from_slice(&change.partitions);
        partitioning.lost_rows_at = partitioning.lost_rows_at.max(change.lost_rows_at);
        for load in &change.loads_after_restores {
            if !partitioning.loads_after_restores.contains(load) {
                partitioning.loads_after_restores.push(*load);
            }
        }
        Ok(())
    }
}

/// The catalog's relations by their ids. It is stored as the map alone.
///
/// The second field has the columns that a partition was last given. A new table's partitions are named before they
/// join its tree, so they cannot find their siblings there.
#[derive(Clone, Debug, Default)]
pub(super) struct Relations(OrdMap<ObjectId, Relation>, Arc<[TableColumn]>, StorageHints);

impl PartialEq for Relations {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Relations {
    pub fn storage_hints(&self) -> &StorageHints {
        &self.2
    }

    /// Adds or replaces a relation, and sees to it that partitions share their table's columns.
    pub fn put(&mut self, relation: &Relation) {
        self.0.insert(relation.id(), relation.clone());
        match relation {
            Relation::Table(table) => self.share_columns(table),
            Relation::Partition(partition) => {
                let Some(table) = self.get(&partition.table).and_then(Relation::as_table) else { return };
                let first =
                    table.partitioning.members().next().and_then(|member| self.get(&member.id?)?.as_partition());
                let in_use = [first.map(|first| &first.columns), Some(&partition.columns), Some(&self.1)];
                let shared = in_use.into_iter().flatten().find(|shared| ***shared == *table.columns).cloned();
                let columns = shared.unwrap_or_else(|| table.columns.as_slice().into());
                self.set_columns(partition.id, &columns);
                self.1 = columns;
            }
            _ => {}
        }
    }

    fn share_columns(&mut self, table: &Table) {
        if table.partitioning.is_declared() {
            let columns = table.columns.as_slice().into();
            table.partitioning.members().filter_map(|member| member.id).for_each(|id| self.set_columns(id, &columns));
        }
    }

    fn set_columns(&mut self, id: ObjectId, columns: &Arc<[TableColumn]>) {
        if let Some(Relation::Partition(partition)) = self.0.get_mut(&id)
            && !Arc::ptr_eq(&partition.columns, columns)
        {
            Arc::make_mut(partition).columns = columns.clone();
        }
    }
}

impl Deref for Relations {
    type Target = OrdMap<ObjectId, Relation>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Relations {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Format for Relations {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        self.0.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        let mut relations = Relations(OrdMap::decode(decoder, budget)?, Arc::default(), StorageHints::default());
        let tables: Vec<_> = relations.values().filter_map(Relation::as_table).cloned().collect();
        tables.iter().for_each(|table| relations.share_columns(table));
        Ok(relations)
    }

    fn sample(sampler: &mut Sampler) -> Self {
        Relations(OrdMap::sample(sampler), Arc::default(), StorageHints::default())
    }
}
