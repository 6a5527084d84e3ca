//! ALTER TABLE and ALTER VIEW. Only what needs no stored row to be read or rewritten is offered.

use std::sync::Arc;

use model::catalog::{Distribution, Privileges, QualifiedName, Relation, Table, View};
use model::{ObjectId, Result, SqlError, SqlState, Value};

use super::table::check_column_name;
use crate::Statement;
use crate::binder::Binder;
use crate::column_names::{column_position, no_such_column};
use crate::refusal::refuse;
use crate::relation::{no_such_relation, wrong_kind};
use crate::syntax::{Alteration, ColumnDefinition, ObjectKind};

fn column_exists(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_COLUMN,
        format!("column \"{name}\" of relation \"{}\" already exists", table.name.name),
    )
}

impl Binder<'_> {
    pub fn alter(
        &mut self,
        kind: ObjectKind,
        name: &[String],
        if_exists: bool,
        actions: &[Alteration],
    ) -> Result<Statement> {
        let tag = if kind == ObjectKind::View { "ALTER VIEW" } else { "ALTER TABLE" };
        let Some(old) = self.find_relation(name)? else {
            self.skip_or_fail(if_exists, no_such_relation(name))?;
            return Ok(self.defined(tag));
        };
        self.require_owner(old.id())?;
        let new = match &old {
            Relation::Table(table) if kind == ObjectKind::View => return Err(wrong_kind(&table.name, "view")),
            Relation::Table(table) => {
                let mut table = Table::clone(table);
                actions.iter().try_for_each(|action| self.alter_table(&mut table, action))?;
                Relation::Table(Arc::new(table))
            }
            Relation::Partition(partition) if kind == ObjectKind::View => {
                return Err(wrong_kind(&partition.name, "view"));
            }
            Relation::Partition(partition) => self.alter_partition(partition, actions)?,
            Relation::View(view) => {
                let mut view = View::clone(view);
                actions.iter().try_for_each(|action| self.alter_relation(view.id, &mut view.name, action))?;
                Relation::View(Arc::new(view))
            }
        };
        self.replace(old.clone(), new.clone())?;
        self.rename_partitions_after(new.id(), &old.name().name, &new.name().name)?;
        Ok(self.defined(tag))
    }

    pub(super) fn skip_or_fail(&mut self, skip: bool, error: SqlError) -> Result<()> {
        if !skip {
            return Err(error);
        }
        self.notice(SqlState::SUCCESSFUL_COMPLETION, format!("{}, skipping", error.message));
        Ok(())
    }

    /// What tables and views have in common.
    pub(super) fn alter_relation(&mut self, id: ObjectId, name: &mut QualifiedName, action: &Alteration) -> Result<()> {
        match action {
            Alteration::Rename(new) if *new == name.name => {
                return Err(SqlError::new(SqlState::DUPLICATE_TABLE, format!("relation \"{new}\" already exists")));
            }
            Alteration::Rename(new) => {
                self.require_on_schema(self.user(), &name.schema, Privileges::CREATE)?;
                name.name.clone_from(new);
            }
            Alteration::Owner(owner) => self.give_relation(id, &name.schema, owner)?,
            Alteration::SetSchema(schema) => {
                refuse(
                    super::is_reserved(schema) || super::is_reserved(&name.schema),
                    "moving into or out of a temporary or system schema",
                )?;
                self.require_on_schema(self.user(), schema, Privileges::CREATE)?;
                name.schema.clone_from(schema);
            }
            _ => return Err(SqlError::unsupported("altering the columns of a view")),
        }
        Ok(())
    }

    fn alter_table(&mut self, table: &mut Table, action: &Alteration) -> Result<()> {
        let has = |name: &str| table.columns.iter().any(|column| column.name == name);
        match action {
            Alteration::Rename(_) | Alteration::SetSchema(_) | Alteration::Owner(_) => {
                self.alter_relation(table.id, &mut table.name, action)?
            }
            Alteration::AddColumn { column, if_not_exists } if has(&column.name) => {
                self.skip_or_fail(*if_not_exists, column_exists(table, &column.name))?;
            }
            Alteration::AddColumn { column, .. } => self.add_column_to_existing(table, column)?,
            Alteration::DropColumn { name, if_exists, .. } if !has(name) => {
                self.skip_or_fail(*if_exists, no_such_column(table, name))?
            }
            Alteration::DropColumn { name, cascade, .. } => self.drop_column(table, name, *cascade)?,
            Alteration::RenameColumn { old, new } if has(old) && has(new) => return Err(column_exists(table, new)),
            Alteration::RenameColumn { old, new } => {
                let position = column_position(table, old)?;
                check_column_name(new)?;
                table.columns[position].name.clone_from(new);
            }
            Alteration::SetDefault { column, default } => {
                let position = column_position(table, column)?;
                table.columns[position].default = self.define_default(&table.columns[position], default.as_ref())?;
            }
            Alteration::ClusterOn(index) => self.cluster_on(table, index.as_deref())?,
            Alteration::DropNotNull(column) => {
                let position = column_position(table, column)?;
                table.columns[position].not_null = false;
            }
            Alteration::DropConstraint { name, if_exists } => {
                match table.checks.iter().position(|check| check.name == *name) {
                    Some(position) => drop(table.checks.remove(position)),
                    None => {
                        let message =
                            format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name.name);
                        self.skip_or_fail(*if_exists, SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The rows that are there already read as the default's value now.
    fn add_column_to_existing(&mut self, table: &mut Table, definition: &ColumnDefinition) -> Result<()> {
        refuse(!definition.checks.is_empty(), "adding a column with CHECK")?;
        self.add_column(table, definition)?;
        let column = table.columns.last_mut().expect("a column was added");
        let default = self.default_of(column)?;
        refuse(default.is_volatile() || self.has_deferred(&default), "adding a column with a volatile default")?;
        column.missing = self.constant(&default)?.unwrap_or(Value::Null);
        refuse(column.not_null && column.missing.is_null(), "adding a NOT NULL column without a default")
    }

    fn drop_column(&mut self, table: &mut Table, name: &str, cascade: bool) -> Result<()> {
        let position = column_position(table, name)?;
        let number = table.columns[position].number;
        refuse(table.columns.len() == 1, "a table without columns")?;
        self.drop_column_of_partitions(table, name, number)?;

        let is_of_table = |id: &ObjectId| self.catalog.root_table(*id).is_some_and(|root| root.id == table.id);
        let reads_it =
            |view: &View| view.query.relations().filter(is_of_table).any(|id| view.query.reads_column(id, number));
        let user = |dependent: &Relation| match dependent {
            Relation::View(view) if reads_it(view) => Some(view.clone()),
            _ => None,
        };
        let users: Vec<_> = self.catalog.dependents(table.id).filter_map(user).collect();
        if let (Some(view), false) = (users.first(), cascade) {
            let column = format!("column {name} of table {}", table.name.name);
            return Err(SqlError::new(
                SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                format!("cannot drop {column} because other objects depend on it"),
            )
            .detail(format!("view {} depends on {column}", view.name.name))
            .hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        self.drop_relations(users.iter().map(|view| view.id).collect(), true)?;

        table.checks.retain(|check| !check.condition.checks_column(number));
        table.indexes.retain(|index| !index.columns.contains(&number));
        // The rows stay where they are, and nothing says any longer where that is.
        if matches!(&table.distribution, Distribution::Hashed(keys) if keys.contains(&number)) {
            table.distribution = Distribution::Random;
        }
        table.columns.remove(position);
        Ok(())
    }
}
