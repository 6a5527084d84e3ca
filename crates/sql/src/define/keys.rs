//! Adds, renames and drops a table's constraints, and lets its keys choose its distribution.

use itertools::Itertools;
use model::catalog::{
    CheckConstraint, Constraint, Definition, Distribution, ForeignKey, ForeignKeyOptions, Index, Key, KeyKind,
    Privileges, Table, Timing,
};
use model::{ColumnNumber, LockMode, Result, SqlError, SqlState};

use super::derived_name;
use crate::binder::Binder;
use crate::column_names::{check_distinct_columns, column_position};
use crate::scalar::check_comparable;
use crate::syntax::{ConstraintDefinition, ConstraintRule};

/// As in Greenplum: the columns that the keys share, beginning with the primary key. A key that shares none is left out.
pub(super) fn distribution_for_keys(table: &Table) -> Option<Distribution> {
    let mut keys = table.keys().sorted_by_key(|index| !index.is_primary());
    let mut shared = keys.next()?.columns.iter().copied().unique().collect_vec();
    for key in keys {
        if shared.iter().any(|column| key.columns.contains(column)) {
            shared.retain(|column| key.columns.contains(column));
        }
    }
    Some(Distribution::Hashed(shared))
}

pub(super) fn no_such_constraint(table: &Table, name: &str) -> SqlError {
    let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name.name);
    SqlError::new(SqlState::UNDEFINED_OBJECT, message)
}

pub(super) fn column_names(table: &Table, numbers: &[ColumnNumber]) -> Vec<String> {
    let column = |number: &ColumnNumber| table.columns.iter().find(|column| column.number == *number);
    numbers.iter().filter_map(column).map(|column| column.name.clone()).collect()
}

pub(super) fn column_numbers(table: &Table, names: &[String]) -> Result<Vec<ColumnNumber>> {
    names.iter().map(|name| Ok(table.columns[column_position(table, name)?].number)).collect()
}

fn has_constraint(table: &Table, name: &str) -> bool {
    table.constraints().any(|constraint| constraint.name() == name)
}

fn check_constraint_name(table: &Table, name: &str) -> Result<()> {
    if has_constraint(table, name) {
        let message = format!("constraint \"{name}\" for relation \"{}\" already exists", table.name.name);
        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok(())
}

/// Checks that a key may be over these columns, and makes those of a primary key NOT NULL.
pub(super) fn prepare_key_columns(table: &mut Table, columns: &[ColumnNumber], key: Key) -> Result<()> {
    if key.kind == KeyKind::Primary && table.primary_key().is_some() {
        let message = format!("multiple primary keys for table \"{}\" are not allowed", table.name.name);
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    for column in table.columns.iter_mut().filter(|column| columns.contains(&column.number)) {
        let message = format!("data type {} has no default operator class for access method \"btree\"", column.ty);
        check_comparable(column.ty).map_err(|_| SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
        column.not_null |= key.kind == KeyKind::Primary;
    }
    Ok(())
}

pub(super) fn drop_constraint(table: &mut Table, name: &str) -> Result<()> {
    let found = table.constraints().find(|constraint| constraint.name() == name);
    let id = found.ok_or_else(|| no_such_constraint(table, name))?.id();
    table.checks.retain(|check| check.id != id);
    table.indexes.retain(|index| index.id != id);
    table.foreign_keys.retain(|foreign| foreign.id != id);
    Ok(())
}

pub(super) fn rename_constraint(table: &mut Table, old: &str, new: &str) -> Result<()> {
    let found = table.constraints().find(|constraint| constraint.name() == old);
    let id = found.ok_or_else(|| no_such_constraint(table, old))?.id();
    check_constraint_name(table, new)?;
    let checks = table.checks.iter_mut().map(|check| (check.id, &mut check.name));
    let keys = table.indexes.iter_mut().map(|index| (index.id, &mut index.name));
    let foreign = table.foreign_keys.iter_mut().map(|foreign| (foreign.id, &mut foreign.name));
    checks.chain(keys).chain(foreign).filter(|(its, _)| *its == id).for_each(|(_, name)| new.clone_into(name));
    Ok(())
}

/// A foreign key is a hint, so there is nothing in it to validate.
pub(super) fn validate_constraint(table: &mut Table, name: &str) -> Result<()> {
    let found = table.constraints().find(|constraint| constraint.name() == name);
    if let Constraint::Key(..) = found.ok_or_else(|| no_such_constraint(table, name))? {
        let message = format!(
            "constraint \"{name}\" of relation \"{}\" is not a foreign key or check constraint",
            table.name.name
        );
        return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
    }
    table.checks.iter_mut().filter(|check| check.name == name).for_each(|check| check.is_unvalidated = false);
    table.foreign_keys.iter_mut().filter(|it| it.name == name).for_each(|foreign| foreign.is_unvalidated = false);
    Ok(())
}

impl Binder<'_> {
    /// The constraints of CREATE TABLE. As in PostgreSQL, the primary key comes first, and an unnamed key that repeats
    /// another is left out. Foreign keys come last, since one may refer to the table's own key.
    pub(super) fn add_first_constraints(&mut self, table: &mut Table, given: Vec<&ConstraintDefinition>) -> Result<()> {
        let rank = |definition: &&ConstraintDefinition| match &definition.rule {
            ConstraintRule::Key(_, key) if key.kind != KeyKind::Primary => 1,
            ConstraintRule::Foreign { .. } => 2,
            _ => 0,
        };
        for definition in given.into_iter().sorted_by_key(rank) {
            if let ConstraintDefinition { name: None, rule: ConstraintRule::Key(names, key) } = definition
                && key.kind == KeyKind::Unique
            {
                let is_same = |index: &Index| {
                    column_names(table, &index.columns) == *names
                        && index.key.is_some_and(|other| Key { kind: key.kind, ..other } == *key)
                };
                if table.indexes.iter().any(is_same) {
                    continue;
                }
            }
            self.add_constraint(table, definition)?;
        }
        // A new table has no rows to validate.
        table.checks.iter_mut().for_each(|check| check.is_unvalidated = false);
        table.foreign_keys.iter_mut().for_each(|foreign| foreign.is_unvalidated = false);
        Ok(())
    }

    pub(super) fn add_constraint(&mut self, table: &mut Table, definition: &ConstraintDefinition) -> Result<()> {
        let name = definition.name.as_deref();
        match &definition.rule {
            ConstraintRule::Check { condition, is_unvalidated, is_uninherited } => {
                let condition = self.define_check(table, condition)?;
                self.add_check(table, name, condition, *is_unvalidated, *is_uninherited)
            }
            ConstraintRule::Key(columns, key) => {
                check_distinct_columns(columns)?;
                // Two indexes of one name are left for the catalog to refuse, as it does two relations.
                let own_name = name.filter(|name| table.indexes.iter().all(|index| index.name != *name));
                own_name.map_or(Ok(()), |name| check_constraint_name(table, name))?;
                self.add_index(table, name, column_numbers(table, columns)?, Some(*key))
            }
            ConstraintRule::KeyUsingIndex(index, key) => promote_index(table, name, index, *key),
            ConstraintRule::Foreign { columns, table: other, referenced, options, set_on_delete, is_unvalidated } => {
                let mut foreign = self.foreign_key(table, name, columns, (other, referenced), *options)?;
                foreign.set_on_delete = column_numbers(table, set_on_delete)?;
                foreign.is_unvalidated = *is_unvalidated;
                if let Some(stranger) = set_on_delete.iter().find(|name| !columns.contains(name)) {
                    let message =
                        format!("column \"{stranger}\" referenced in ON DELETE SET action must be part of foreign key");
                    return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
                }
                table.foreign_keys.push(foreign);
                Ok(())
            }
        }
    }

    pub(super) fn add_check(
        &mut self,
        table: &mut Table,
        name: Option<&str>,
        condition: Definition,
        is_unvalidated: bool,
        is_uninherited: bool,
    ) -> Result<()> {
        name.map_or(Ok(()), |name| check_constraint_name(table, name))?;
        let used = table.columns.iter().filter(|column| condition.checks_column(column.number));
        let only = Vec::from_iter(used.exactly_one().ok().map(|column| column.name.clone()));
        let derived = || derived_name(&table.name.name, &only, "check", |name| has_constraint(table, name));
        let name = name.map_or_else(derived, str::to_owned);
        table.checks.push(CheckConstraint { id: self.fresh_object(), name, condition, is_unvalidated, is_uninherited });
        Ok(())
    }

    pub(super) fn add_index(
        &mut self,
        table: &mut Table,
        name: Option<&str>,
        columns: Vec<ColumnNumber>,
        key: Option<Key>,
    ) -> Result<()> {
        key.map_or(Ok(()), |key| prepare_key_columns(table, &columns, key))?;
        let is_taken = |name: &str| {
            // The catalog still has the indexes that this statement has dropped from the table.
            let full = table.name.sibling(name);
            self.catalog.is_name_taken(&full) && self.catalog.table_of_index(&full).is_none_or(|of| of.id != table.id)
                || table.indexes.iter().any(|index| index.name == name)
                || has_constraint(table, name)
        };
        let derived = || match key.map(|key| key.kind) {
            Some(KeyKind::Primary) => derived_name(&table.name.name, &[], "pkey", is_taken),
            Some(KeyKind::Unique) => derived_name(&table.name.name, &column_names(table, &columns), "key", is_taken),
            _ => derived_name(&table.name.name, &column_names(table, &columns), "idx", is_taken),
        };
        let name = name.map_or_else(derived, str::to_owned);
        self.require_may_name(&table.name.sibling(&name))?;
        table.indexes.push(Index { id: self.fresh_object(), name, columns, is_clustered: false, key });
        Ok(())
    }

    fn foreign_key(
        &mut self,
        table: &Table,
        name: Option<&str>,
        columns: &[String],
        (other, referenced): (&[String], &[String]),
        options: ForeignKeyOptions,
    ) -> Result<ForeignKey> {
        name.map_or(Ok(()), |name| check_constraint_name(table, name))?;
        let first = self.candidates(other)?.find(|name| *name == table.name || self.catalog.is_name_taken(name));
        let found = if first.as_ref() == Some(&table.name) { None } else { Some(self.table(other)?) };
        if let Some(other) = &found {
            self.require(other.id, Privileges::REFERENCES)?;
            self.lock(other.id, LockMode::Append);
            if other.name.is_temporary() != table.name.is_temporary() {
                let message = "constraints may not join a temporary table to a permanent one";
                return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
        }
        let other = found.as_deref().unwrap_or(table);
        let invalid = |message: String| SqlError::new(SqlState::INVALID_FOREIGN_KEY, message);
        let referenced = match (referenced, other.primary_key()) {
            ([], Some(key)) => key.columns.clone(),
            ([], None) => {
                let message = format!("there is no primary key for referenced table \"{}\"", other.name.name);
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
            }
            _ => column_numbers(other, referenced)?,
        };
        if referenced.len() != columns.len() {
            return Err(invalid("number of referencing and referenced columns for foreign key disagree".to_owned()));
        }
        let derived = || derived_name(&table.name.name, columns, "fkey", |name| has_constraint(table, name));
        let name = name.map_or_else(derived, str::to_owned);
        let message = format!("foreign key \"{name}\" is not enforced, and its actions are not carried out");
        self.notice(SqlState::SUCCESSFUL_COMPLETION, message);
        let columns = column_numbers(table, columns)?;
        let id = self.fresh_object();
        Ok(ForeignKey {
            id,
            name,
            columns,
            table: other.id,
            referenced,
            options,
            set_on_delete: Vec::new(),
            is_unvalidated: false,
        })
    }

    /// The CASCADE of a key that is about to be dropped. As in PostgreSQL, a foreign key relies on the first key over
    /// the columns that it refers to, or on the primary key if it named none. That is not stored, so in doubt it stays.
    pub(super) fn drop_foreign_keys_relying_on(&mut self, table: &mut Table, key: &str) -> Result<()> {
        let mut ids = self.catalog.descendants(table.id);
        ids.push(table.id);
        let keys = table.keys().cloned().sorted_by_key(|key| key.timing() != Timing::Immediate).collect_vec();
        // No foreign key relies on a deferrable key.
        let other_primary =
            table.primary_key().filter(|it| it.name != key && it.timing() == Timing::Immediate).cloned();
        let relies_on_it = |foreign: &ForeignKey| {
            let is_referenced = |key: &&Index| key.columns.iter().sorted().eq(foreign.referenced.iter().sorted());
            let is_first = keys.iter().find(is_referenced).is_some_and(|first| first.name == key);
            // One that named no columns has them in the order of the primary key, and is younger.
            let is_in_doubt = other_primary.iter().any(|it| it.columns == foreign.referenced && it.id < foreign.id);
            ids.contains(&foreign.table) && is_first && !is_in_doubt
        };
        table.foreign_keys.retain(|foreign| !relies_on_it(foreign));
        self.drop_foreign_keys(relies_on_it, Some(table.id), true)
    }

    /// Tells of each key that has become a hint, and refuses one that would seem to be enforced but could not be.
    pub(super) fn note_hints(&mut self, old: Option<&Table>, new: &Table) -> Result<()> {
        // Equal values of these types may be held differently, and so lie on different segments.
        let scatters = |column: &&model::catalog::TableColumn| {
            new.distribution.keys().contains(&column.number) && expr::needs_key(column.ty)
        };
        if let Some(column) = new.columns.iter().find(scatters).filter(|_| new.enforced_keys().next().is_some()) {
            return Err(SqlError::unsupported(format!(
                "a key of a table that is distributed by a column of type {}",
                column.ty
            ))
            .hint("Distribute it by the key's other columns, or make it DISTRIBUTED REPLICATED."));
        }
        let was_hint = |key: &Index| old.is_some_and(|old| old.keys().any(|it| it.id == key.id && !old.enforces(it)));
        for key in new.keys().filter(|key| !new.enforces(key) && !was_hint(key)) {
            let message =
                format!("key \"{}\" is not enforced, since it does not include the distribution key", key.name);
            self.notice(SqlState::SUCCESSFUL_COMPLETION, message);
        }
        Ok(())
    }
}

/// ADD CONSTRAINT ... USING INDEX.
fn promote_index(table: &mut Table, name: Option<&str>, index: &str, key: Key) -> Result<()> {
    let missing = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("index \"{index}\" does not exist"));
    let position = table.indexes.iter().position(|other| other.name == index).ok_or_else(missing)?;
    let Index { columns, key: old, .. } = table.indexes[position].clone();
    let not_unique = || SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{index}\" is not a unique index"));
    let old = old.ok_or_else(not_unique)?;
    if old.kind != KeyKind::Index {
        let message = format!("index \"{index}\" is already associated with a constraint");
        return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
    }
    let name = name.unwrap_or(index);
    check_constraint_name(table, name)?;
    prepare_key_columns(table, &columns, key)?;
    name.clone_into(&mut table.indexes[position].name);
    table.indexes[position].key = Some(Key { nulls_are_equal: old.nulls_are_equal, ..key });
    Ok(())
}
