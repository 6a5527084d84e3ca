//! Stores rows.
//!
//! A statement's rows reach a table through `checked_insert`, which enforces NOT NULL and CHECK. Keys are checked by the
//! session once the rows are stored, for which each [`Target`](crate::Target) lists them.

use std::sync::Arc;

use expr::{Column, Expr};
use itertools::Itertools;
use model::catalog::Table;
use model::{ColumnNumber, Result, SqlError, SqlState, Type};
use plan::logical::{Check, Logical};

use super::NewRows;
use crate::binder::Binder;
use crate::scalar::{is_null, not};
use crate::scope::Source;

/// Whether a condition computes unconstrained numerics, from nothing but constants and these columns of numbers.
fn is_arithmetic_on(condition: &Expr, columns: &[Column]) -> bool {
    let mut computes = false;
    let mut is_plain = !columns.is_empty() && !condition.is_volatile() && !condition.needs_coordinator();
    condition.visit(&mut |part| {
        computes |= matches!(part, Expr::Call { ty: Type::Numeric, .. });
        is_plain &= part.ty().is_exact_number() || part.ty() == Type::Bool;
        is_plain &= !matches!(part, Expr::Column(column) if !columns.contains(column));
    });
    computes && is_plain
}

impl Binder<'_> {
    /// Notes that the statement stores new values in some of a table's columns.
    pub(super) fn note_new_values(&mut self, table: &Arc<Table>, is_new: impl Fn(&ColumnNumber) -> bool) {
        let keys = &mut self.target_of(table).keys;
        let new = table.columns.iter().map(|column| column.number).filter(is_new).collect_vec();
        for key in table.enforced_keys().filter(|key| new.iter().any(|column| key.depends_on(*column))) {
            keys.extend((!keys.contains(&key.id)).then_some(key.id));
        }
    }

    /// Stores rows that have values for the columns at some positions.
    pub fn store_with_defaults(
        &mut self,
        plan: Logical,
        table: &Arc<Table>,
        given: Vec<(usize, Expr)>,
    ) -> Result<(Logical, Source)> {
        let row = table.columns.iter().map(|column| column.name.as_str()).zip(self.with_defaults(table, given)?);
        let (plan, values) = self.project(plan, row)?;
        self.store(plan, table, values)
    }

    pub fn store_rows(&mut self, rows: NewRows, table: &Arc<Table>) -> Result<NewRows> {
        Ok(NewRows { plan: self.store_complete(rows.plan, table, rows.values.clone())?.0, ..rows })
    }

    pub fn store(&mut self, plan: Logical, table: &Arc<Table>, mut values: Vec<Column>) -> Result<(Logical, Source)> {
        let plan = self.with_generated(plan, table, &mut values, |_| true)?;
        self.store_complete(plan, table, values)
    }

    /// For rows whose generated columns have been computed.
    fn store_complete(&mut self, plan: Logical, table: &Arc<Table>, values: Vec<Column>) -> Result<(Logical, Source)> {
        self.note_new_values(table, |_| true);
        let (plan, row) = self.checked_insert(plan, table, values.clone(), &[])?;
        Ok((self.track_references(plan, table, None, &values)?, row))
    }

    /// `old` is the row that this one replaces, if any.
    pub(super) fn checked_insert(
        &mut self,
        plan: Logical,
        table: &Arc<Table>,
        values: Vec<Column>,
        old: &[Column],
    ) -> Result<(Logical, Source)> {
        let row = self.row_of(table, &values);
        for (stored, value) in table.columns.iter().zip(&values) {
            self.columns.set_modifier(*value, Some(plan::Modifier::of_stored(stored)));
        }
        let mut checks = self.row_checks(table, &values, old)?;
        checks.extend(self.partition_checks(table, &values)?);
        let input = Box::new(self.prepare_for_checks(plan, &mut checks)?);
        let export = self.export_of(table)?;
        Ok((
            Logical::Insert { input, table: table.clone(), values, checks, replaces: None, export, relocation: None },
            row,
        ))
    }

    /// Adds the columns that an insert of these rows needs for its checks.
    pub fn prepare_for_checks(&mut self, plan: Logical, checks: &mut [Check]) -> Result<Logical> {
        let plan = self.attach(plan, checks.iter().map(|check| &check.violated))?;
        // An insert runs on the segments, so it is handed the verdicts that only the coordinator can give.
        let mut verdicts = Vec::new();
        for check in checks.iter_mut().filter(|check| check.violated.needs_coordinator()) {
            let verdict = self.columns.add("violated", Type::Bool);
            verdicts.push((verdict, std::mem::replace(&mut check.violated, verdict.into())));
        }
        Ok(if verdicts.is_empty() { plan } else { plan.extend(verdicts) })
    }

    /// Stores rows that a change of definition moves. It evaluates no CHECK, which is left to a [`crate::Validation`].
    pub fn store_moved(&mut self, plan: Logical, table: &Arc<Table>, row: Vec<Expr>) -> Result<Logical> {
        let (plan, values) = self.project(plan, table.columns.iter().map(|column| column.name.as_str()).zip(row))?;
        self.note_new_values(table, |_| true);
        let checks = Self::null_checks(table, &values);
        Ok(Logical::Insert {
            input: Box::new(plan),
            table: table.clone(),
            values,
            checks,
            replaces: None,
            export: None,
            relocation: None,
        })
    }

    fn null_checks(table: &Table, values: &[Column]) -> Vec<Check> {
        let relation = &table.name.name;
        let mut checks = Vec::new();
        for (stored, value) in table.columns.iter().zip(values).filter(|(stored, _)| stored.not_null) {
            let message = format!(
                "null value in column \"{}\" of relation \"{relation}\" violates not-null constraint",
                stored.name
            );
            checks.push(Check {
                violated: is_null((*value).into()),
                error: SqlError::new(SqlState::NOT_NULL_VIOLATION, message)
                    .table(&table.name.schema, relation)
                    .column(&stored.name),
            });
        }
        checks
    }

    /// Domains, NOT NULL and CHECK, for a row with these values. `old` is the row that it replaces, if any.
    pub fn row_checks(&mut self, table: &Table, values: &[Column], old: &[Column]) -> Result<Vec<Check>> {
        let relation = &table.name.name;
        let mut checks = self.domain_checks(table, values, old)?;
        checks.extend(Self::null_checks(table, values));
        for check in table.checks.iter().sorted_by_key(|check| &check.name) {
            let message = format!("new row for relation \"{relation}\" violates check constraint \"{}\"", check.name);
            let stable_values = self.modifiers.stable_values;
            let row = self.row_of(table, values);
            let violated = not(self.check_condition(table, &check.condition, row)?);
            // A call such as `txid_current()` has become a constant by now.
            let may_vary = self.modifiers.stable_values > stable_values || check.condition.routines().next().is_some();
            // The row passed when it was stored. If that was below cluster version 3, it passed with rounded results.
            if !check.is_unvalidated && !may_vary && is_arithmetic_on(&violated, old) {
                continue;
            }
            let error = SqlError::new(SqlState::CHECK_VIOLATION, message).table(&table.name.schema, relation);
            checks.push(Check { violated, error: error.constraint(&check.name) });
        }
        Ok(checks)
    }
}
