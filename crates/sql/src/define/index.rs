//! CREATE INDEX, DROP INDEX and CLUSTER.
//!
//! An index is a promise that the table's files have Bloom filters on its columns. New files get them at once, and
//! compaction rewrites the old ones. That changes no answer, so nothing waits for it. One index of a table may also
//! declare the order in which compaction keeps its rows. A unique one is a [key](super::keys).

use std::sync::Arc;

use model::catalog::{IndexMethod, Key, NamedPartition, Privileges, QualifiedName, Relation, Table};
use model::{Result, SqlError, SqlState};

use super::derived_name;
use super::keys::column_numbers;
use super::reshape::RowChanges;
use crate::Statement;
use crate::define::Definer;
use crate::syntax::Name;

impl Definer<'_> {
    pub fn create_index(
        &mut self,
        name: Option<&str>,
        if_not_exists: bool,
        table: &[String],
        columns: &[String],
        (key, method): (Option<Key>, IndexMethod),
        predicate: Option<&crate::ast::Expr>,
    ) -> Result<Statement> {
        let old = self.table(table)?;
        self.require_owner(old.id)?;
        let numbers = column_numbers(&old, columns)?;
        if let Some(partition) = self.catalog.partition(old.id).cloned() {
            crate::refusal::refuse(key.is_some(), "a unique index on a partition by itself")?;
            let is_taken = |name: &str| self.catalog.is_name_taken(&old.name.sibling(name));
            let name = name.map_or_else(|| derived_name(&old.name.name, columns, "idx", is_taken), str::to_owned);
            if !partition.skipped_indexes.contains(&name) {
                self.change_skipped_indexes(partition, |names| names.push(name))?;
            }
            self.notice(
                SqlState::SUCCESSFUL_COMPLETION,
                "a partition has the indexes of its table, skipping".to_owned(),
            );
            return Ok(self.defined("CREATE INDEX"));
        }
        self.require_on_schema(self.user(), &old.name.schema, Privileges::CREATE)?;
        if let Some(name) = name.filter(|name| if_not_exists && self.catalog.is_name_taken(&old.name.sibling(name))) {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists, skipping"));
            return Ok(self.defined("CREATE INDEX"));
        }
        let mut new = Table::clone(&old);
        let is_partial_key = key.is_some() && predicate.is_some();
        crate::refusal::refuse(
            is_partial_key && old.partitioning.is_declared(),
            "a partial unique index on a partitioned table",
        )?;
        let predicate = predicate.map(|predicate| self.define_predicate(&old, predicate)).transpose()?;
        self.add_index(&mut new, name, numbers, key)?;
        let added = new.indexes.last_mut().expect("an index was just added");
        added.predicate = predicate;
        added.method = (method != IndexMethod::default()).then_some(method);
        self.reshape("CREATE INDEX", old, new, &RowChanges::default(), &[])
    }

    fn change_skipped_indexes(
        &mut self,
        old: Arc<NamedPartition>,
        change: impl FnOnce(&mut Vec<String>),
    ) -> Result<()> {
        let mut new = NamedPartition::clone(&old);
        let mut names = new.skipped_indexes.to_vec();
        change(&mut names);
        new.skipped_indexes = names.into();
        self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)))
    }

    fn partition_that_skipped(&self, index: &QualifiedName) -> Option<Arc<NamedPartition>> {
        let mut partitions = self.catalog.relations().filter_map(Relation::as_partition);
        partitions.find(|it| it.name.schema == index.schema && it.skipped_indexes.contains(&index.name)).cloned()
    }

    pub fn cluster(&mut self, table: Option<&[String]>, index: Option<&str>) -> Result<Statement> {
        let Some(table) = table else {
            let is_due =
                |table: &&Arc<Table>| !table.clustering_key().is_empty() && self.catalog.owns(self.user(), table.id);
            let tables = self.catalog.tables().filter(is_due).cloned().collect();
            return Ok(Statement::Cluster { tables, changes: Vec::new() });
        };
        let old = self.table(table)?;
        self.require_owner(old.id)?;
        let mut new = Table::clone(&old);
        if index.is_some() {
            self.cluster_on(&mut new, index)?;
        } else if old.clustering_key().is_empty() {
            let message = format!("there is no previously clustered index for table \"{}\"", old.name.name);
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        let new = Arc::new(new);
        if new != old {
            self.replace(Relation::Table(old), Relation::Table(new.clone()))?;
        }
        Ok(Statement::Cluster { tables: vec![new], changes: std::mem::take(&mut self.changes) })
    }

    /// Makes the named index the table's only clustered one.
    pub(super) fn cluster_on(&self, table: &mut Table, name: Option<&str>) -> Result<()> {
        table.indexes.iter_mut().for_each(|index| index.is_clustered = Some(&*index.name) == name);
        let Some(name) = name.filter(|_| table.clustering_key().is_empty()) else { return Ok(()) };
        let table_name = &table.name.name;
        Err(if self.catalog.is_name_taken(&table.name.sibling(name)) {
            SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not an index for table \"{table_name}\""))
        } else {
            let message = format!("index \"{name}\" for table \"{table_name}\" does not exist");
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        })
    }

    /// The files keep their filters until they are next rewritten.
    pub fn drop_indexes(&mut self, names: &[Name], if_exists: bool, cascade: bool) -> Result<Statement> {
        for name in names {
            let found: Option<QualifiedName> = self.candidates(name)?.find(|name| self.catalog.is_name_taken(name));
            if found.is_none()
                && let Some(partition) = { self.candidates(name)?.find_map(|name| self.partition_that_skipped(&name)) }
            {
                self.require_owner(partition.id)?;
                self.change_skipped_indexes(partition, |names| names.retain(|own| Some(own) != name.last()))?;
                continue;
            }
            let Some(found) = found else {
                let message = format!("index \"{}\" does not exist", name[name.len() - 1]);
                self.skip_or_fail(if_exists, SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
                continue;
            };
            let other_kind =
                || SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not an index", found.name));
            let old = self.catalog.table_of_index(&found).ok_or_else(other_kind)?.clone();
            if old.indexes.iter().any(|index| index.name == found.name && index.as_constraint().is_some()) {
                let name = &found.name;
                let message = format!(
                    "cannot drop index {name} because constraint {name} on table {} requires it",
                    old.name.name
                );
                return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .hint("Drop the constraint instead."));
            }
            let mut new = Table::clone(&old);
            let old = Relation::Table(old);
            self.require_may_drop(old.id())?;
            self.drop_foreign_keys_relying_on(&mut new, &found.name, cascade)?;
            new.indexes.retain(|index| index.name != found.name);
            self.replace(old, Relation::Table(Arc::new(new)))?;
        }
        Ok(self.defined("DROP INDEX"))
    }
}
