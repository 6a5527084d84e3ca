//! CREATE DOMAIN and ALTER DOMAIN. A domain's constraints are edited as those of [a table](crate::domains::as_table) are.
//!
//! Invariant: a constraint becomes valid only under exclusive locks on its domain and on every table that has a column of it.

use std::sync::Arc;

use model::catalog::{CatalogChange, CheckConstraint, DOMAIN_VALUE, Domain, Table, TableColumn, TypeKind, UserType};
use model::{LockMode, ObjectId, Result, SqlError, SqlState};

use super::keys::{drop_constraint, rename_constraint, validate_constraint};
use super::table::check_column_type;
use crate::define::{Definer, derived_name};
use crate::domains::as_table;
use crate::syntax::{ColumnDefinition, ConstraintDefinition, ConstraintRule, syntax_error};
use crate::type_command::TypeAlteration;
use crate::{Reshape, Statement};

fn from_table(mut table: Table) -> UserType {
    let domain = Domain { value: table.columns.swap_remove(0), checks: table.checks };
    UserType { id: table.id, name: table.name, kind: TypeKind::Domain(Box::new(domain)) }
}

fn of_domain(error: SqlError) -> SqlError {
    SqlError::new(error.state, error.message.replacen(" relation \"", " domain \"", 1))
}

impl Definer<'_> {
    pub(super) fn create_domain(&mut self, name: &[String], definition: &ColumnDefinition) -> Result<Statement> {
        let name = self.place_type(name)?;
        if definition.sequence.is_some() || definition.generated.is_some() {
            return Err(syntax_error("a domain cannot be generated"));
        }
        let base = self.type_of_column(definition)?;
        check_column_type(base.ty)?;
        let mut value = TableColumn {
            second_digits: base.second_digits,
            domain: base.domain,
            not_null: definition.not_null,
            ..TableColumn::new(DOMAIN_VALUE, "value", base.ty)
        };
        value.default = match &definition.default {
            Some(default) => self.define_default(&value, Some(default))?,
            None => self.catalog.domains(base.domain).next().and_then(|(_, base)| base.value.default.clone()),
        };
        let empty = UserType { id: self.fresh_object(), name, kind: TypeKind::Enum(Vec::new()) };
        let mut table = as_table(&empty, &Domain { value, checks: Vec::new() });
        definition.constraints.iter().try_for_each(|constraint| self.add_domain_check(&mut table, constraint))?;
        self.create_type(from_table(table))?;
        Ok(self.defined("CREATE DOMAIN"))
    }

    fn add_domain_check(&mut self, table: &mut Table, constraint: &ConstraintDefinition) -> Result<()> {
        let ConstraintRule::Check { condition, is_unvalidated, is_uninherited: false } = &constraint.rule else {
            return Err(syntax_error("the only constraints that a domain can have are NOT NULL and CHECK"));
        };
        let condition = self.define_check(table, condition)?;
        let is_taken = |name: &str| table.checks.iter().any(|check| check.name == name);
        let name = constraint.name.clone().unwrap_or_else(|| derived_name(&table.name.name, &[], "check", is_taken));
        self.add_check(table, Some(&name), condition, *is_unvalidated, false).map_err(of_domain)
    }

    pub(super) fn alter_domain(&mut self, id: ObjectId, alteration: &TypeAlteration) -> Result<Statement> {
        let old = self.catalog.user_type(id).cloned().expect("the caller has found it");
        let before = old.as_domain().expect("and that it is a domain");
        let mut table = as_table(&old, before);
        match alteration {
            TypeAlteration::SetDefault(default) => {
                table.columns[0].default = self.define_default(&before.value, default.as_ref())?;
            }
            TypeAlteration::SetNotNull(not_null) => table.columns[0].not_null = *not_null,
            TypeAlteration::AddConstraint(constraint) => self.add_domain_check(&mut table, constraint)?,
            TypeAlteration::DropConstraint { name, if_exists } => {
                drop_constraint(&mut table, name)
                    .or_else(|missing| self.skip_or_fail(*if_exists, of_domain(missing)))?;
            }
            TypeAlteration::RenameConstraint { old, new } => {
                rename_constraint(&mut table, old, new).map_err(of_domain)?
            }
            TypeAlteration::ValidateConstraint(name) => validate_constraint(&mut table, name).map_err(of_domain)?,
            _ => return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, "a domain cannot be altered in this way")),
        }
        let earlier = self.catalog.clone();
        self.change(CatalogChange::ReplaceType { old: old.clone(), new: Arc::new(from_table(table)) })?;

        let mut validations = Vec::new();
        let mut first_table = None;
        for table in earlier.tables() {
            for column in table.columns.iter().filter(|it| earlier.domains(it.domain).any(|(ty, _)| ty.id == id)) {
                let known = crate::domains::constraints(&earlier, column.domain, column.number);
                let is_known = |check: &CheckConstraint| {
                    known.iter().any(|it| it.check.id == check.id && !it.check.is_unvalidated)
                };
                validations
                    .extend(self.domain_validations(table, column, |check| !check.is_unvalidated && !is_known(check)));
                // Its writers have been bound by the old constraints and the old default.
                self.lock(table.id, LockMode::Exclusive);
                first_table.get_or_insert(table);
            }
        }
        let tag = "ALTER DOMAIN";
        let Some(table) = first_table.filter(|_| !validations.is_empty()) else { return Ok(self.defined(tag)) };
        Ok(Statement::Reshape(Reshape {
            tag,
            changes: std::mem::take(&mut self.changes),
            table: table.clone(),
            copy: None,
            is_rewritten_in_postgresql: false,
            reorganizes: false,
            assertions: Vec::new(),
            validations,
            keys: Vec::new(),
            references: Vec::new(),
            referrers: Vec::new(),
        }))
    }
}
