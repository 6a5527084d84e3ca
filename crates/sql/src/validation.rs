//! Checks that the rows which a table already has pass a CHECK.
//!
//! A check may call functions, and whoever alters a table need not trust its owner. So a statement does not bind or run
//! a stored check itself. It hands the session a [`Validation`], which is bound and run as the role that answers for it.

use std::sync::Arc;

use expr::Column;
use model::catalog::{CheckConstraint, Table, TableColumn};
use model::{ObjectId, Result, SqlError, SqlState};
use plan::logical::{Logical, Query, Recent, Scan};

use crate::binder::Binder;
use crate::column_names::column_position;
use crate::domains::DomainConstraint;
use crate::scalar::not;
use crate::syntax::Command;
use crate::{Assertion, Parsed, Statement, Validation};

impl Validation {
    /// A query that has a row if any breaks the check, or any `among` these. It is to be bound and run as [`Validation::role`].
    pub fn query(&self, among: Option<Recent>) -> Parsed {
        Parsed::new(Command::Validate(Box::new(Validation { among, ..self.clone() })))
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.rows
    }

    /// Takes that query, once it is bound.
    pub fn assertion(&self, query: Query) -> Assertion {
        let (check, relation) = (&self.check.name, &self.rows.name.name);
        let message = format!("check constraint \"{check}\" of relation \"{relation}\" is violated by some row");
        let error = SqlError::new(SqlState::CHECK_VIOLATION, message).table(&self.rows.name.schema, relation);
        Assertion::empty(query.root, query.columns, self.error.clone().unwrap_or(error.constraint(check)))
    }
}

impl Binder<'_> {
    /// It is a plain filter, so zones may answer it.
    pub fn violations(
        &mut self,
        Validation { role, rows, checked, check, error, among }: &Validation,
    ) -> Result<Statement> {
        assert_eq!(self.user(), *role, "a check is bound as the role that answers for it");
        let (scan, values) = self.scan_as(rows, checked)?;
        let plan = Logical::Scan(Scan { recent: *among, ..scan });
        let row = self.row_of(checked, &values);
        let bind = if error.is_some() { Self::domain_condition } else { Self::check_condition };
        let violated = not(bind(self, checked, &check.condition, row)?);
        let root = self.filter(plan, violated)?;
        Ok(Statement::Query(Query { root, outputs: Vec::new(), columns: self.columns.clone() }))
    }

    /// That `rows` pass a check which belongs to the table or partition `holder`.
    ///
    /// It never runs with rights that the user lacks, since the user chooses the search path of its functions.
    pub fn validation(
        &self,
        rows: &Arc<Table>,
        checked: &Arc<Table>,
        holder: ObjectId,
        check: &CheckConstraint,
    ) -> Validation {
        let before = self.environment.catalog();
        let was_there = before.get(holder).is_some_and(|holder| holder.checks().iter().any(|old| old.id == check.id));
        let is_owners = was_there && before.owns(self.user(), holder);
        let role = before.access(holder).filter(|_| is_owners).map_or(self.user(), |access| access.owner);
        Validation {
            role,
            rows: rows.clone(),
            checked: checked.clone(),
            check: check.clone(),
            error: None,
            among: None,
        }
    }

    /// That a column's values pass those constraints of its domain that are due.
    pub fn domain_validations(
        &self,
        table: &Arc<Table>,
        column: &TableColumn,
        is_due: impl Fn(&CheckConstraint) -> bool,
    ) -> Vec<Validation> {
        let constraints = crate::domains::constraints(&self.catalog, column.domain, column.number).into_iter();
        let validation = |DomainConstraint { check, error }| {
            let error =
                error.detail(format!("The value is in column \"{}\" of table \"{}\".", column.name, table.name.name));
            Validation { error: Some(error), ..self.validation(table, table, table.id, &check) }
        };
        constraints.filter(|constraint| is_due(&constraint.check)).map(validation).collect()
    }

    /// Scans `source`, and returns its columns in the order in which `like` has those names.
    pub fn scan_as(&mut self, source: &Arc<Table>, like: &Table) -> Result<(Scan, Vec<Column>)> {
        let (scan, row) = self.scan(source, None);
        let value = |column: &TableColumn| Ok(row.fields[column_position(source, &column.name)?].column);
        Ok((scan, like.columns.iter().map(value).collect::<Result<_>>()?))
    }
}
