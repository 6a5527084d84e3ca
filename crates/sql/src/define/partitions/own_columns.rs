//! Keeps what is a partition's own in its columns, when it or its table is altered.

use std::sync::Arc;

use model::catalog::{NamedPartition, OwnColumns, Relation, Table, TableColumn};
use model::{LockMode, ObjectId, Result, SqlError};

use super::invalid_definition;
use crate::column_names::column_position;
use crate::define::Definer;
use crate::syntax::{Alteration, ConstraintDefinition, ConstraintRule, ast};

/// A partition's columns, given its table's.
pub(super) fn columns_with(own: Option<&OwnColumns>, of_table: &[TableColumn]) -> Vec<TableColumn> {
    own.map_or_else(|| of_table.to_vec(), |own| own.applied_to(of_table))
}

fn named<'c>(columns: &'c [TableColumn], name: &str) -> Option<&'c TableColumn> {
    columns.iter().find(|column| column.name == name)
}

impl Definer<'_> {
    /// Refuses an action of ALTER TABLE ONLY that the table's partitions would have to follow.
    pub(in crate::define) fn check_may_leave_partitions(&self, table: &Table, action: &Alteration) -> Result<()> {
        let partitions = self.catalog.descendants(table.id);
        let has = |name: &str| named(&table.columns, name).is_some();
        let what = match action {
            _ if partitions.is_empty() => return Ok(()),
            Alteration::AddColumn { column, .. } if !has(&column.name) => "add a column to",
            Alteration::DropColumn { name, .. } if has(name) => "drop a column from",
            Alteration::RenameColumn { old, .. } if has(old) => "rename a column of",
            Alteration::SetType { column, .. } if has(column) => "change the type of a column of",
            Alteration::DropExpression { column, .. } if has(column) => {
                return Err(SqlError::unsupported("DROP EXPRESSION of only a partitioned table"));
            }
            Alteration::DropNotNull(column) if has(column) => "remove a constraint from",
            Alteration::DropConstraint { name, .. } if table.checks.iter().any(|check| check.name == *name) => {
                "remove a constraint from"
            }
            Alteration::AddConstraint(ConstraintDefinition { rule: ConstraintRule::Check { .. }, .. }) => {
                "add a constraint to"
            }
            Alteration::SetNotNull(name) if let Some(column) = named(&table.columns, name) => {
                let has_it = |id: &ObjectId| {
                    let own = self.catalog.partition(*id).and_then(|partition| partition.own.as_deref());
                    column.not_null || own.is_some_and(|own| own.not_null.contains(&column.number))
                };
                if partitions.iter().all(has_it) {
                    return Ok(());
                }
                "add a constraint to"
            }
            _ => return Ok(()),
        };
        Err(invalid_definition(format!("cannot {what} only the partitioned table when partitions exist"))
            .hint("Do not specify the ONLY keyword."))
    }

    /// Call before a table is replaced. Its partitions take a new default too, unless the statement says ONLY.
    pub(in crate::define) fn follow_with_partitions(
        &mut self,
        old: &Table,
        new: &Table,
        actions: &[Alteration],
        only: bool,
    ) -> Result<()> {
        let follow = |own: Option<&OwnColumns>| {
            let before = columns_with(own, &old.columns);
            let mut columns = columns_with(own, &new.columns);
            for (column, action) in itertools::iproduct!(0..columns.len(), actions) {
                let column = &mut columns[column];
                match action {
                    Alteration::SetDefault { column: name, .. } if *name == column.name => {
                        let model = named(if only { &before } else { &new.columns }, name);
                        column.default = model.and_then(|model| model.default.clone());
                    }
                    Alteration::DropNotNull(name) if *name == column.name => column.not_null = false,
                    _ => {}
                }
            }
            OwnColumns::between(&columns, &new.columns)
        };
        // Most partitions are like the one before them.
        let mut last = None;
        for id in self.catalog.descendants(old.id) {
            let own = self.named_partition(id)?.own.clone();
            last.take_if(|(seen, _)| *seen != own);
            let is_new = last.is_none();
            let (_, followed) = last.get_or_insert_with(|| (own.clone(), follow(own.as_deref())));
            if is_new {
                self.check_own_defaults(followed.as_deref(), old, new)?;
            }
            if *followed != own {
                self.lock(old.id, LockMode::Exclusive);
                self.set_own_columns(id, followed.clone())?;
            }
        }
        Ok(())
    }

    /// A partition's own default must suit a column's new type, as its table's must.
    fn check_own_defaults(&mut self, own: Option<&OwnColumns>, old: &Table, new: &Table) -> Result<()> {
        let is_retyped =
            |column: &&TableColumn| old.columns.iter().any(|it| it.number == column.number && it.ty != column.ty);
        let columns = own.map(|own| own.applied_to(&new.columns)).unwrap_or_default();
        columns.iter().filter(is_retyped).try_for_each(|column| self.describing().default_of(column).map(drop))
    }

    /// SET DEFAULT or DROP DEFAULT on a partition. The caller replaces the partition itself.
    pub(super) fn set_partitions_default(
        &mut self,
        partition: &mut NamedPartition,
        column: &str,
        default: Option<&ast::Expr>,
        only: bool,
    ) -> Result<()> {
        let table = self.partition_as_table(partition.id)?;
        let position = column_position(&table, column)?;
        crate::define::alter::check_is_not_generated(&table, position)?;
        let default = self.define_default(&table.columns[position], default)?;
        let with_default = |partition: &NamedPartition| {
            let mut columns = columns_with(partition.own.as_deref(), &partition.columns);
            columns.iter_mut().filter(|own| own.name == column).for_each(|own| own.default.clone_from(&default));
            OwnColumns::between(&columns, &partition.columns)
        };
        partition.own = with_default(partition);
        for id in self.catalog.descendants(partition.id).into_iter().filter(|id| *id != partition.id && !only) {
            self.set_own_columns(id, with_default(&*self.named_partition(id)?))?;
        }
        Ok(())
    }

    fn set_own_columns(&mut self, id: ObjectId, own: Option<Box<OwnColumns>>) -> Result<()> {
        let old = self.named_partition(id)?;
        let new = NamedPartition { own, ..NamedPartition::clone(&old) };
        self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)))
    }
}
