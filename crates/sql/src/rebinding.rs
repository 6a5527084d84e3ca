//! Binds the defaults, checks and policies of a table that comes back by UNDROP, CLONE or a restore.
//!
//! While the table was away, nothing kept the columns and functions that they use from changing their types.

use model::catalog::{Catalog, CatalogChange, CopiedTable, Definition};
use model::{Result, SqlError, SqlState};

use crate::binder::Binder;
use crate::relation::Guarded;
use crate::{InMemory, Parameters};

/// For a restore, which has no session. `target` does not have the table yet.
pub fn check_restored_table(target: &Catalog, copied: &CopiedTable) -> Result<()> {
    let environment = InMemory::for_checking(target.with(&copied.changes)?);
    Binder::new(&environment, Parameters::Values(&[])).check_still_binds(copied)
}

impl Binder<'_> {
    /// The binder's catalog must have the table.
    pub fn check_still_binds(&self, copied: &CopiedTable) -> Result<()> {
        for change in copied.changes.iter().filter(|_| !copied.retyped.is_empty()) {
            let CatalogChange::Create(relation, access) = change else { continue };
            let Some(table) = self.catalog.table_of(relation) else { continue };
            let mut binder = self.describing();
            let (_, row) = binder.scan(&table, None);
            let is_retyped = |definition: &Definition| copied.retyped.contains(definition);
            let misfit = |kind: &str, name: &str, error: SqlError| {
                let table = &table.name.name;
                let message =
                    format!("{kind} \"{name}\" of table \"{table}\" no longer fits the types of what it uses");
                SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                    .detail(error.message.clone())
                    .hint("Change the type back first.")
            };
            for column in table.columns.iter().filter(|column| column.default.as_ref().is_some_and(is_retyped)) {
                binder.default_of(column).map_err(|error| misfit("the default of column", &column.name, error))?;
            }
            for column in &table.columns {
                let Some(generated) = column.generated.as_ref().filter(|it| is_retyped(it)) else { continue };
                let bound = binder.generated_value(&table, column, generated, row.clone());
                bound.map_err(|error| misfit("generated column", &column.name, error))?;
            }
            for check in relation.checks().iter().filter(|check| is_retyped(&check.condition)) {
                let bound = binder.check_condition(&table, &check.condition, row.clone());
                bound.map_err(|error| misfit("constraint", &check.name, error))?;
            }
            binder.policies.push(Guarded { table: relation.id(), role: binder.user() });
            for policy in access.policies() {
                for condition in policy.definitions().filter(|condition| is_retyped(condition)) {
                    binder.stored_policy(condition, &row).map_err(|error| misfit("policy", &policy.name, error))?;
                }
            }
        }
        Ok(())
    }
}
