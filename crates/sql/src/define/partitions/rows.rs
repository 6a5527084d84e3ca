//! The queries by which a change to partitions checks stored rows, or moves them.
//!
//! Each reads a table as it was before the statement. Segments know storages and not the catalog, so they still can.

use std::sync::Arc;

use expr::{Column, Expr};
use model::catalog::{Bounds, CheckConstraint, Table, changed_meanwhile};
use model::{ColumnNumber, ObjectId, Result, SqlError, SqlState};
use plan::logical::{Logical, Query};
use plan::partitions::{is_in_partition, is_within, negated};

use super::{Edit, Parent};
use crate::define::Definer;
use crate::partitions::by_number;
use crate::scalar::is_null;
use crate::{Write, WriteVerb};

impl Definer<'_> {
    /// Counts the rows of `source` for which a condition holds. It is given their columns in the order of `root`'s.
    fn violation(
        &self,
        source: &Arc<Table>,
        root: &Table,
        message: String,
        condition: impl FnOnce(&[Column]) -> Result<Expr>,
    ) -> Result<(Query, SqlError)> {
        let mut binder = self.for_stored_text();
        let (scan, values) = binder.scan_as(source, root)?;
        let condition = condition(&values)?;
        let plan = binder.filter(Logical::Scan(scan), condition)?;
        let count = binder.count_rows(plan);
        Ok((binder.finish(count)?, SqlError::new(SqlState::CHECK_VIOLATION, message)))
    }

    /// The rows of the default partition that a new sibling with these bounds should have.
    pub(super) fn rows_left_in_default(
        &self,
        parent: &Parent,
        default: ObjectId,
        bounds: &Bounds,
    ) -> Result<(Query, SqlError)> {
        let default = self.partition_as_table(default)?;
        let name = &default.name.name;
        let message =
            format!("updated partition constraint for default partition \"{name}\" would be violated by some row");
        let (query, error) = self.violation(&default, &parent.root, message, |values| {
            let key: Vec<_> =
                parent.key.iter().map(|column| column.number).map(by_number(&parent.root, values)).collect();
            is_within(bounds, &key)
        })?;
        Ok((query, error.hint("Use ALTER TABLE ... SPLIT DEFAULT PARTITION, which moves those rows.")))
    }

    /// Has the edit look for rows of `source` that the partition `id` may not hold,
    /// by its bounds or by a check that `source` lacked. `own_checks` are those that it had, with the numbers of its new table's columns.
    pub(super) fn rows_astray(
        &self,
        source: &Arc<Table>,
        own_checks: &[CheckConstraint],
        id: ObjectId,
        edit: &mut Edit,
    ) -> Result<()> {
        let root = self.partitioned_root(id).ok_or_else(changed_meanwhile)?;
        let name = &source.name.name;
        let message = format!("partition constraint of relation \"{name}\" is violated by some row");
        edit.violations.push(self.violation(source, &root, message, |values| {
            is_in_partition(&root.partitioning, id, &by_number(&root, values)).map(negated)
        })?);
        let holders = self.catalog.ancestors(id);
        let inherited = holders.first().map(|parent| self.checks_of(*parent)).unwrap_or_default();
        for holder in holders.into_iter().filter_map(|id| self.catalog.get(id)) {
            for check in holder.checks().iter().filter(|it| self.catalog.original_check(holder.id(), it).is_none()) {
                let may_have_exceptions = inherited.iter().any(|it| it.merges_with(check) && it.is_unvalidated);
                let is_as_strict = |own: &CheckConstraint| may_have_exceptions || !own.is_unvalidated;
                if !own_checks.iter().any(|own| own.condition == check.condition && is_as_strict(own)) {
                    edit.validations.push(self.validation(source, &root, holder.id(), check));
                }
            }
        }
        Ok(())
    }

    /// The rows of a partition that have NULL in each of these columns.
    pub(super) fn rows_with_nulls(&self, id: ObjectId, columns: &[ColumnNumber]) -> Result<Vec<(Query, SqlError)>> {
        let table = self.partition_as_table(id)?;
        let mut violations = Vec::new();
        for (position, column) in table.columns.iter().enumerate().filter(|(_, it)| columns.contains(&it.number)) {
            let message =
                format!("column \"{}\" of relation \"{}\" contains null values", column.name, table.name.name);
            let (query, error) =
                self.violation(&table, &table, message, |values| Ok(is_null(values[position].into())))?;
            violations.push((query, SqlError::new(SqlState::NOT_NULL_VIOLATION, error.message.clone())));
        }
        Ok(violations)
    }

    pub(super) fn copy_rows(&self, source: &Arc<Table>, target: &Arc<Table>) -> Result<Write> {
        let mut binder = self.for_stored_text();
        let (scan, values) = binder.scan_as(source, target)?;
        let plan = binder.store_moved(Logical::Scan(scan), target, values.into_iter().map(Expr::from).collect())?;
        let count = binder.count_rows(plan);
        let query = binder.finish(count)?;
        let (table, targets) = (target.clone(), binder.writes.targets);
        Ok(Write {
            verb: WriteVerb::Insert,
            table,
            changes: Vec::new(),
            query,
            returning: false,
            has_writes_in_with: false,
            targets,
        })
    }
}
