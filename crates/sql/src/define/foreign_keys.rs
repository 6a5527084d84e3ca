//! Defines foreign keys, and keeps other definitions from breaking them. [`crate::foreign_keys`] enforces them.

use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{ForeignKey, Index, Privileges, Table, Timing, changed_meanwhile};
use model::{ColumnNumber, LockMode, ObjectId, Result, SqlError, SqlState};
use plan::Columns;

use super::derived_name;
use super::keys::{check_constraint_name, column_numbers, has_constraint};
use crate::Reference;
use crate::define::Definer;
use crate::foreign_keys::stored_columns;
use crate::orphans::all_equal;
use crate::refusal::refuse;
use crate::relation::wrong_kind;
use crate::syntax::ForeignKeyDefinition;

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_FOREIGN_KEY, message)
}

/// The columns that a foreign key refers to, and their key if they have one.
fn referenced_columns<'t>(parent: &'t Table, names: &[String]) -> Result<(Vec<ColumnNumber>, Option<&'t Index>)> {
    if !names.is_empty() {
        let columns = column_numbers(parent, names)?;
        let key = parent.keys_over(&columns).first().copied();
        return Ok((columns, key));
    }
    let message = format!("there is no primary key for referenced table \"{}\"", parent.name.name);
    let key = parent.primary_key().ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
    Ok((key.columns.clone(), Some(key)))
}

fn check_types(child: &Table, parent: &Table, foreign: &ForeignKey) -> Result<()> {
    let mut columns = Columns::default();
    for (own, other) in stored_columns(child, &foreign.columns).iter().zip(stored_columns(parent, &foreign.referenced))
    {
        // As in PostgreSQL, a key is never compared in a wider kind of number, where two keys might be equal.
        let is_wider = !own.ty.is_integer() && (other.ty.is_integer() || !own.ty.is_exact_number());
        if other.ty.is_exact_number() && is_wider
            || all_equal(&[columns.add("own", own.ty)], &[columns.add("other", other.ty)]).is_err()
        {
            let message = format!("foreign key constraint \"{}\" cannot be implemented", foreign.name);
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).detail(format!(
                "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                own.name, other.name, own.ty, other.ty
            )));
        }
    }
    Ok(())
}

impl Definer<'_> {
    pub(super) fn add_foreign_key(
        &mut self,
        table: &mut Table,
        name: Option<&str>,
        definition: &ForeignKeyDefinition,
    ) -> Result<()> {
        let ForeignKeyDefinition {
            columns,
            table: other,
            referenced,
            options,
            set_on_delete,
            is_unvalidated,
            is_enforced,
        } = definition;
        name.map_or(Ok(()), |name| check_constraint_name(table, name))?;
        let first = self.candidates(other)?.find(|name| *name == table.name || self.catalog.is_name_taken(name));
        let found = if first.as_ref() == Some(&table.name) { None } else { Some(self.table(other)?) };
        if let Some(other) = &found {
            self.check_columns(self.user(), other.id, Privileges::REFERENCES, &[])?;
            self.lock(other.id, LockMode::Append);
            if other.name.is_temporary() != table.name.is_temporary() {
                let message = "constraints may not join a temporary table to a permanent one";
                return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
        }
        let parent = found.as_deref().unwrap_or(table);
        let (referenced, key) = referenced_columns(parent, referenced)?;
        if found.is_some() {
            self.check_columns(self.user(), parent.id, Privileges::REFERENCES, &referenced)?;
        }
        if referenced.len() != columns.len() {
            return Err(invalid("number of referencing and referenced columns for foreign key disagree"));
        }
        let derived = || derived_name(&table.name.name, columns, "fkey", |name| has_constraint(table, name));
        let foreign = ForeignKey {
            id: self.fresh_object(),
            name: name.map_or_else(derived, str::to_owned),
            columns: column_numbers(table, columns)?,
            table: parent.id,
            referenced,
            options: *options,
            set_on_delete: column_numbers(table, set_on_delete)?.into_iter().unique().collect(),
            is_unvalidated: *is_unvalidated,
            is_enforced: *is_enforced,
            key: key.map(|key| key.id),
        };
        if let Some(stranger) = set_on_delete.iter().find(|name| !columns.contains(name)) {
            let message =
                format!("column \"{stranger}\" referenced in ON DELETE SET action must be part of foreign key");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        if foreign.is_enforced {
            self.check_enforceable(table, parent, &foreign)?;
            self.keep_referenced_keys(&foreign);
        }
        table.foreign_keys.push(foreign);
        Ok(())
    }

    /// A hint that becomes enforced is validated too.
    pub(super) fn alter_foreign_key(
        &mut self,
        table: &mut Table,
        position: usize,
        timing: Option<Timing>,
        is_enforced: Option<bool>,
    ) -> Result<()> {
        let mut foreign = table.foreign_keys[position].clone();
        if is_enforced == Some(true) && !foreign.is_enforced {
            let other = self.catalog.get(foreign.table).and_then(|relation| self.catalog.table_of(relation));
            let other = other.ok_or_else(changed_meanwhile)?;
            let parent = if other.id == table.id { &*table } else { &*other };
            self.check_columns(self.user(), parent.id, Privileges::REFERENCES, &foreign.referenced)?;
            let key = parent.key_for(&foreign).filter(|key| parent.enforces(key));
            foreign.key = key.or(parent.keys_over(&foreign.referenced).first().copied()).map(|key| key.id);
            self.check_enforceable(table, parent, &foreign)?;
            self.keep_referenced_keys(&foreign);
            foreign.is_unvalidated = false;
        }
        foreign.is_enforced = is_enforced.unwrap_or(foreign.is_enforced);
        foreign.options.timing = timing.unwrap_or(foreign.options.timing);
        table.foreign_keys[position] = foreign;
        Ok(())
    }

    pub(super) fn check_enforceable(&self, child: &Table, parent: &Table, foreign: &ForeignKey) -> Result<()> {
        let name = &parent.name.name;
        if parent.materialized.is_some() || parent.external.is_some() {
            return Err(wrong_kind(&parent.name, "table"));
        }
        if !foreign.referenced.iter().all_unique() {
            return Err(invalid("foreign key referenced-columns list must not contain duplicates"));
        }
        let no_key = || {
            invalid(format!("there is no unique constraint matching given keys for referenced table \"{name}\""))
                .hint("Give those columns an enforced key, or declare the foreign key NOT ENFORCED.")
        };
        let key = parent.key_for(foreign).ok_or_else(no_key)?;
        if key.timing() != Timing::Immediate {
            let message = format!("cannot use a deferrable unique constraint for referenced table \"{name}\"");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        // The key may be one that this statement adds.
        let root = self.catalog.root_table(parent.id);
        let mut settled = parent.clone();
        Self::settle_enforcement(root.map(|root| &**root), &mut settled);
        if settled.enforced_keys().all(|enforced| enforced.id != key.id) {
            return Err(no_key());
        }
        // A row could leave the partition with its key unchanged.
        let may_lose_keys = root.is_some_and(|root| root.id != parent.id && root.spans_partitions(key));
        refuse(may_lose_keys, "a foreign key to one partition, by a key that lacks the partition key,")?;
        check_types(child, parent, foreign)
    }

    /// Waits for the transactions that have deleted or changed referenced keys, and keeps out others until this one ends.
    /// They would not look for the rows that this statement brings under the foreign key.
    pub(super) fn keep_referenced_keys(&mut self, foreign: &ForeignKey) {
        if self.environment.catalog().get(foreign.table).is_some() {
            self.lock(foreign.table, LockMode::Modify);
        }
    }

    /// The foreign keys of a table that its rows are not known to keep, given the columns that are `computed` anew.
    pub(super) fn references_to_validate(
        &mut self,
        old: &Table,
        new: &Arc<Table>,
        computed: &[ColumnNumber],
    ) -> Result<Vec<Reference>> {
        let mut due = Vec::new();
        for foreign in new.foreign_keys.iter().filter(|foreign| foreign.is_enforced) {
            let Some(reference) = Reference::find(&self.catalog, (new.id, foreign.id)) else { continue };
            check_types(new, &reference.parent, foreign)?;
            let was_valid =
                old.foreign_keys.iter().any(|it| it.id == foreign.id && it.is_enforced && !it.is_unvalidated);
            let has_new_values = foreign.columns.iter().any(|column| computed.contains(column));
            if has_new_values {
                self.keep_referenced_keys(foreign);
            }
            due.extend((!foreign.is_unvalidated && (has_new_values || !was_valid)).then_some(reference));
        }
        Ok(due)
    }

    /// The same for the foreign keys that refer to the table.
    pub(super) fn referrers_to_validate(&mut self, new: &Table, computed: &[ColumnNumber]) -> Result<Vec<Reference>> {
        let mut referrers = Reference::all_to(&self.catalog, new.id)?;
        referrers.iter().try_for_each(|it| check_types(&it.child, &it.parent, &it.foreign))?;
        referrers
            .retain(|it| !it.foreign.is_unvalidated && computed.iter().any(|new| it.foreign.referenced.contains(new)));
        for reference in &referrers {
            self.lock(reference.child.id, LockMode::RowShare);
        }
        Ok(referrers)
    }

    /// Fails unless each table that refers to one of these is emptied with them.
    pub(super) fn check_may_truncate(&self, ids: &[ObjectId]) -> Result<()> {
        let ids = self.with_file_logs(ids);
        let mut referrers = ids.iter().flat_map(|id| self.catalog.foreign_keys_to(*id));
        let Some((child, _)) = referrers.find(|(child, foreign)| foreign.is_enforced && !ids.contains(&child.id))
        else {
            return Ok(());
        };
        let message = "cannot truncate a table referenced in a foreign key constraint";
        let hint = format!("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.", child.name.name);
        Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).hint(hint))
    }

    /// Sees to the foreign keys of a key that is about to be dropped. Without CASCADE, a hint stays, since it needs no key.
    pub(super) fn drop_foreign_keys_relying_on(&mut self, table: &mut Table, key: &str, cascade: bool) -> Result<()> {
        let mut ids = self.catalog.descendants(table.id);
        ids.push(table.id);
        let before = table.clone();
        let other_primary = before.primary_key().filter(|it| it.name != key && it.timing() == Timing::Immediate);
        let must_go = |foreign: &ForeignKey| {
            // One from below cluster version 4 does not know its key. If it named no columns, it meant the primary key.
            let may_mean = |primary: &Index| primary.columns == foreign.referenced && primary.id < foreign.id;
            let is_in_doubt = foreign.key.is_none() && other_primary.is_some_and(may_mean);
            let relies_on_it = ids.contains(&foreign.table) && before.key_for(foreign).is_some_and(|it| it.name == key);
            relies_on_it && !is_in_doubt && (cascade || foreign.is_enforced)
        };
        if table.foreign_keys.iter().any(must_go) {
            self.cascade_to(&format!("a foreign key of table {}", table.name.name), cascade)?;
        }
        table.foreign_keys.retain(|foreign| !must_go(foreign));
        self.drop_foreign_keys(must_go, Some(table.id), cascade)
    }
}
