//! Checks that the rows which a table already has pass a CHECK.
//!
//! A check may call functions, and whoever alters a table need not trust its owner. So a statement does not bind or run
//! a stored check itself. It hands the session a [`Validation`], which is bound and run as the role that answers for it.

use std::sync::Arc;

use model::catalog::{CheckConstraint, Table};
use model::{ObjectId, Result, SqlError, SqlState};

use crate::binder::{Binder, Parameters};
use crate::scalar::not;
use crate::write::row_of;
use crate::{Assertion, Environment, Validation};

impl Validation {
    /// The environment's current role must be [`Validation::role`]. The query is a plain filter, so zones may answer it.
    pub fn bind(&self, environment: &dyn Environment) -> Result<Assertion> {
        let Validation { role, rows, checked, check } = self;
        assert_eq!(environment.current_role(), *role, "a check is bound as the role that answers for it");
        let mut binder = Binder::new(environment, Parameters::Values(&[]));
        let (plan, values) = binder.scan_as(rows, checked)?;
        let violated = not(binder.check_condition(checked, &check.condition, row_of(checked, &values))?);
        let violations = binder.filter(plan, violated)?;
        binder.denial.map_or(Ok(()), Err)?;
        let relation = &rows.name.name;
        let message = format!("check constraint \"{}\" of relation \"{relation}\" is violated by some row", check.name);
        Ok(Assertion::empty(violations, binder.columns, SqlError::new(SqlState::CHECK_VIOLATION, message)))
    }
}

impl Binder<'_> {
    /// That `rows` pass a check which belongs to the table or partition `holder`.
    pub fn validation(
        &self,
        rows: &Arc<Table>,
        checked: &Arc<Table>,
        holder: ObjectId,
        check: &CheckConstraint,
    ) -> Validation {
        let before = self.environment.catalog();
        let was_there = before.get(holder).is_some_and(|holder| holder.checks().iter().any(|old| old.id == check.id));
        let role = before.access(holder).filter(|_| was_there).map_or(self.user(), |access| access.owner);
        Validation { role, rows: rows.clone(), checked: checked.clone(), check: check.clone() }
    }
}
