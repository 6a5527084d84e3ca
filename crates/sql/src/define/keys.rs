//! Adds, renames and drops a table's constraints, and lets its keys choose its distribution.

use itertools::Itertools;
use model::catalog::{
    CheckConstraint, Constraint, Definition, Distribution, Index, Key, KeyKind, QualifiedName, Relation, Table, Timing,
};
use model::{ColumnNumber, Result, SqlError, SqlState};

use super::derived_name;
use crate::Statement;
use crate::blame::blame;
use crate::column_names::{check_distinct_columns, column_position};
use crate::define::Definer;
use crate::scalar::check_comparable;
use crate::syntax::{ConstraintDefinition, ConstraintRule, Name};

/// As in Greenplum: the columns that the keys share, beginning with the primary key. A key that shares none is left out.
pub(super) fn distribution_for_keys(table: &Table) -> Option<Distribution> {
    let mut keys = table.keys().filter(|key| key.predicate.is_none()).sorted_by_key(|index| !index.is_primary());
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

pub(super) fn has_constraint(table: &Table, name: &str) -> bool {
    table.constraints().any(|constraint| constraint.name() == name)
}

pub(super) fn check_constraint_name(table: &Table, name: &str) -> Result<()> {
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

/// A hint has nothing to validate.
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

impl Definer<'_> {
    /// The constraints of CREATE TABLE. As in PostgreSQL, the primary key comes first, and an unnamed key that repeats
    /// another is left out. Foreign keys come last, since one may refer to the table's own key.
    pub(super) fn add_first_constraints(&mut self, table: &mut Table, given: Vec<&ConstraintDefinition>) -> Result<()> {
        let rank = |definition: &&ConstraintDefinition| match &definition.rule {
            ConstraintRule::Key(_, key) if key.kind != KeyKind::Primary => 1,
            ConstraintRule::Foreign(_) => 2,
            _ => 0,
        };
        for definition in given.into_iter().sorted_by_key(rank) {
            if let ConstraintDefinition { name: None, rule: ConstraintRule::Key(names, key), .. } = definition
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
            self.add_constraint(table, definition).map_err(|error| match definition.rule {
                ConstraintRule::Key(..) => blame(definition.position, error),
                _ => error,
            })?;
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
            ConstraintRule::Foreign(foreign) => self.add_foreign_key(table, name, foreign),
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
        table.indexes.push(Index {
            id: self.fresh_object(),
            name,
            columns,
            is_clustered: false,
            key,
            method: None,
            predicate: None,
        });
        Ok(())
    }

    /// Stores in each key whether it is enforced, so that the distribution no longer decides. A new key is by default.
    pub(super) fn settle_enforcement(old: Option<&Table>, new: &mut Table) {
        for index in &mut new.indexes {
            let before = old.and_then(|old| Some(old.enforces(old.keys().find(|key| key.id == index.id)?)));
            if let Some(key) = &mut index.key {
                key.is_enforced = key.is_enforced.or(before).or(Some(true));
            }
        }
    }

    /// ALTER CONSTRAINT. It may name a unique index too, since nothing else could make that enforced.
    pub(super) fn alter_constraint(
        &mut self,
        table: &mut Table,
        name: &str,
        timing: Option<Timing>,
        is_enforced: Option<bool>,
    ) -> Result<()> {
        if let Some(position) = table.foreign_keys.iter().position(|foreign| foreign.name == name) {
            return self.alter_foreign_key(table, position, timing, is_enforced);
        }
        let position = table.indexes.iter().position(|index| index.name == name && index.key.is_some());
        if position.is_none() && !has_constraint(table, name) {
            return Err(no_such_constraint(table, name));
        }
        let (Some(position), None, Some(is_enforced)) = (position, timing, is_enforced) else {
            let message =
                format!("constraint \"{name}\" of relation \"{}\" is not a foreign key constraint", table.name.name);
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        };
        if !is_enforced {
            self.drop_foreign_keys_relying_on(table, name, false).map_err(|error| {
                SqlError::new(error.state, format!("an enforced foreign key relies on the key \"{name}\""))
            })?;
        }
        table.indexes[position].key.iter_mut().for_each(|key| key.is_enforced = Some(is_enforced));
        Ok(())
    }

    /// As in PostgreSQL, a name stands for all the constraints so called in the first schema that has any.
    pub fn set_constraints(&mut self, names: &[Name], is_deferred: bool) -> Result<Statement> {
        let mut constraints = Vec::new();
        for name in names {
            let called = |full: QualifiedName| {
                let relations = self.catalog.relations().filter(|relation| relation.name().schema == full.schema);
                relations.flat_map(Relation::constraints).filter(|it| it.name() == full.name).collect_vec()
            };
            let Some(found) = self.candidates(name)?.map(called).find(|found| !found.is_empty()) else {
                let message = format!("constraint \"{}\" does not exist", name[name.len() - 1]);
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
            };
            if let Some(fixed) = found.iter().find(|it| is_deferred && it.timing() == Timing::Immediate) {
                let message = format!("constraint \"{}\" is not deferrable", fixed.name());
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            constraints.extend(found.iter().map(|constraint| constraint.id()));
        }
        Ok(Statement::SetConstraints { constraints: (!names.is_empty()).then_some(constraints), is_deferred })
    }
}

/// ADD CONSTRAINT ... USING INDEX.
fn promote_index(table: &mut Table, name: Option<&str>, index: &str, key: Key) -> Result<()> {
    let missing = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("index \"{index}\" does not exist"));
    let position = table.indexes.iter().position(|other| other.name == index).ok_or_else(missing)?;
    let Index { columns, key: old, predicate, .. } = table.indexes[position].clone();
    if predicate.is_some() {
        return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{index}\" is a partial index")));
    }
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
