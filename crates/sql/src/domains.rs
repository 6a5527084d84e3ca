//! Holds values to the constraints of a domain.
//!
//! A column's are checks of its table's rows. Any other value passes through a [`Program`] that returns it or raises the
//! error, so it is computed once. That is so of a cast, of a function's argument or result, and of a variable.

use std::sync::Arc;

use expr::program::{Action, Program, Step};
use expr::{Coercion, Column, ColumnId, Expr};
use itertools::Itertools;
use model::catalog::{Catalog, CheckConstraint, DOMAIN_VALUE, Definition, Domain, Table, TableColumn, Term, UserType};
use model::{ColumnNumber, ObjectId, Result, SqlError, SqlState, StorageId, Type, Value};
use plan::logical::Check;

use crate::binder::Binder;
use crate::relation::empty_table;
use crate::scalar::{is_null, not, round_time};
use crate::scope::Source;
use crate::syntax::too_complex;
use crate::{Collation, Strictness};

/// A domain's NOT NULL or CHECK, as a check of one column.
pub(crate) struct DomainConstraint {
    pub check: CheckConstraint,
    pub error: SqlError,
}

/// In the order in which PostgreSQL tests them: NOT NULL, and then the checks by name, from the innermost domain outwards.
pub(crate) fn constraints(catalog: &Catalog, domain: Option<ObjectId>, column: ColumnNumber) -> Vec<DomainConstraint> {
    let domains = catalog.domains(domain).collect_vec();
    let Some((UserType { id, name, .. }, _)) = domains.first() else { return Vec::new() };
    let name = &name.name;
    let mut all = Vec::new();
    if domains.iter().any(|(_, domain)| domain.value.not_null) {
        let terms = [Term::Column(None, column), Term::Sql(" IS NOT NULL".to_owned())];
        let condition = Definition { terms: terms.into(), ..Definition::default() };
        let check =
            CheckConstraint { id: *id, name: String::new(), condition, is_unvalidated: false, is_uninherited: false };
        let error = SqlError::new(SqlState::NOT_NULL_VIOLATION, format!("domain {name} does not allow null values"));
        all.push(DomainConstraint { check, error });
    }
    for check in domains.iter().rev().flat_map(|(_, domain)| domain.checks.iter().sorted_by_key(|check| &check.name)) {
        let message = format!("value for domain {name} violates check constraint \"{}\"", check.name);
        let error = SqlError::new(SqlState::CHECK_VIOLATION, message).constraint(&check.name);
        let check = CheckConstraint { condition: check.condition.renumbered(|_| column), ..check.clone() };
        all.push(DomainConstraint { check, error });
    }
    all
}

pub(crate) fn has_constraints(catalog: &Catalog, domain: ObjectId) -> bool {
    catalog.domains(Some(domain)).any(|(_, domain)| domain.value.not_null || !domain.checks.is_empty())
}

/// A table whose one column is VALUE, by which a domain's checks are defined and bound.
pub(crate) fn as_table(ty: &UserType, domain: &Domain) -> Table {
    let table = empty_table(ty.id, ty.name.clone(), StorageId(0));
    Table { columns: vec![domain.value.clone()], checks: domain.checks.clone(), ..table }
}

impl Binder<'_> {
    /// For a row with these values. As in PostgreSQL, one that it keeps from the `old` row is not checked again.
    pub fn domain_checks(&mut self, table: &Table, values: &[Column], old: &[Column]) -> Result<Vec<Check>> {
        let mut checks = Vec::new();
        if self.writes.has_values_of_domains {
            return Ok(checks);
        }
        for (column, _) in
            table.columns.iter().zip(values).filter(|(it, value)| it.domain.is_some() && !old.contains(value))
        {
            self.relied_on.extend(self.catalog.domains(column.domain).map(|(ty, _)| ty.id));
            for DomainConstraint { check, error } in constraints(&self.catalog, column.domain, column.number) {
                let row = self.row_of(table, values);
                checks.push(Check { violated: not(self.domain_condition(table, &check.condition, row)?), error });
            }
        }
        Ok(checks)
    }

    /// Binds one of a column's [`constraints`]. VALUE has the domain's collation, which is the database's, and not the column's.
    pub fn domain_condition(&mut self, table: &Table, condition: &Definition, row: Source) -> Result<Expr> {
        let collated = row.fields.iter().zip(&table.columns).filter(|(_, stored)| stored.collation.is_some());
        let collated = collated.map(|(field, stored)| (field.column, stored)).collect_vec();
        for (value, stored) in &collated {
            self.note_stored_collation(*value, &TableColumn { collation: None, ..(*stored).clone() });
        }
        let bound = self.check_condition(table, condition, row);
        collated.into_iter().for_each(|(value, stored)| self.note_stored_collation(value, stored));
        bound
    }

    /// Fits a value of a domain's base type to its length and its constraints.
    pub fn within_domain(&mut self, value: Expr, domain: Option<ObjectId>) -> Result<Expr> {
        self.within_domain_as(value, domain, Strictness::Full)
    }

    pub fn within_domain_as(&mut self, value: Expr, domain: Option<ObjectId>, strictness: Strictness) -> Result<Expr> {
        let Some((id, base)) = self.catalog.domains(domain).next().map(|(ty, it)| (ty.id, it.value.clone())) else {
            return Ok(value);
        };
        let ty = value.ty();
        let mut value = round_time(expr::coerce(value, base.ty, Coercion::Assignment)?, base.second_digits)?;
        self.relied_on.extend(self.catalog.domains(domain).map(|(ty, _)| ty.id));
        // A definition is only checked, and its cast is bound again when it is used.
        if !self.recorder.is_on()
            && let Some(program) = self.domain_guard(id, strictness)?
        {
            let collation = self.collations.of(&value);
            value = self.result_under_collation(Expr::Program { program, args: vec![value] }, collation);
        }
        expr::coerce(value, ty, Coercion::Assignment)
    }

    pub fn domain_guard(&mut self, id: ObjectId, strictness: Strictness) -> Result<Option<Arc<Program>>> {
        let is_full = strictness == Strictness::Full;
        let mut all = constraints(&self.catalog, Some(id), DOMAIN_VALUE);
        all.retain(|it| is_full || !it.check.is_unvalidated && it.error.state != SqlState::NOT_NULL_VIOLATION);
        let table = self.catalog.domains(Some(id)).next().map(|(ty, domain)| as_table(ty, domain));
        let Some(table) = table.filter(|_| !all.is_empty()) else { return Ok(None) };
        // A check may cast to its own domain.
        if self.calls.inlining.contains(&id) {
            return Err(too_complex());
        }
        let mut binder = self.for_stored_text();
        binder.calls.inlining = [&self.calls.inlining[..], &[id]].concat();
        let value = binder.columns.add("value", table.columns[0].ty);
        binder.collations.note_as(value, Collation::Default);
        let variable = Expr::Column(Column { id: ColumnId(0), ..value });
        let mut actions = Vec::new();
        if !is_full {
            actions.push(Action::JumpUnless { condition: is_null(variable.clone()), target: 2 });
            actions.push(Action::Return(variable.clone()));
        }
        for DomainConstraint { check, error } in all {
            let row = binder.row_of(&table, &[value]);
            let mut condition = not(binder.check_condition(&table, &check.condition, row)?);
            if binder.deferred.any_in(&condition) || condition.is_volatile() || condition.needs_coordinator() {
                if !is_full {
                    continue;
                }
                let what =
                    format!("a value of domain {} outside a table, given its check {},", table.name.name, check.name);
                return Err(SqlError::unsupported(what).hint("Use the base type, or a check that only computes."));
            }
            self.size.count_copy(&condition)?;
            condition.replace(&mut |part| part.as_column().map(|_| variable.clone()));
            let message = Expr::Literal(Value::Text(error.message.clone()), Type::Text);
            let none = Expr::null(Type::Text);
            actions.push(Action::JumpUnless { condition, target: actions.len() as u32 + 2 });
            actions.push(Action::Raise { state: error.state, message, detail: none.clone(), hint: none });
        }
        actions.push(Action::Return(variable));
        self.denial = self.denial.take().or(binder.denial);
        self.modifiers.stable_values += binder.modifiers.stable_values;
        self.relied_on.extend(binder.relied_on);
        let step = |action| Step { action, handlers: Vec::new(), context: String::new() };
        Ok(Some(Arc::new(Program {
            name: table.name.name,
            variables: vec![value.ty],
            inputs: vec![ColumnId(0)],
            steps: actions.into_iter().map(step).collect(),
            returns: value.ty,
            is_volatile: false,
            is_declared_volatile: false,
        })))
    }
}
