//! A value for one column of a table: converted to its type, or else its default.

use expr::{Coercion, Expr};
use model::catalog::{Identity, Table, TableColumn};
use model::{Result, SqlError, SqlState, Type};

use crate::binder::Binder;
use crate::scalar::{coerce_or, round_time};
use crate::scope::Clause;
use crate::syntax::ast;

pub(super) fn is_always_generated(table: &Table, position: usize) -> bool {
    let column = &table.columns[position];
    column.generated.is_some() || matches!(table.identity(column.number), Some((_, Identity::Always)))
}

pub(super) fn generated_always(message: String, column: &TableColumn) -> SqlError {
    if column.generated.is_some() {
        return super::generated::is_generated(message, column);
    }
    SqlError::new(SqlState::GENERATED_ALWAYS, message)
        .detail(format!("Column \"{}\" is an identity column defined as GENERATED ALWAYS.", column.name))
}

pub(crate) fn assign(value: Expr, column: &TableColumn, what: &str) -> Result<Expr> {
    check_parameter_fits(&value, column)?;
    let value = coerce_or(value, column.ty, Coercion::Assignment, |from| {
        let message = format!("column \"{}\" is of type {} but {what} is of type {from}", column.name, column.ty);
        SqlError::new(SqlState::DATATYPE_MISMATCH, message).hint("You will need to rewrite or cast the expression.")
    })?;
    round_time(value, column.second_digits)
}

impl Binder<'_> {
    /// A value for a column, which may be the word DEFAULT.
    pub(super) fn assigned(&mut self, value: &ast::Expr, table: &Table, column: &TableColumn) -> Result<Expr> {
        if value.kind == ast::ExprKind::Default {
            self.default_in(table, column)
        } else if column.generated.is_some() {
            Err(generated_always(format!("column \"{}\" can only be updated to DEFAULT", column.name), column))
        } else {
            assign(self.scalar(value)?, column, "expression").map_err(|error| value.blame_value(error))
        }
    }

    /// A column's default, or its next identity.
    pub fn default_in(&mut self, table: &Table, column: &TableColumn) -> Result<Expr> {
        // Only a partition can have a default for an identity column.
        match table.identity(column.number).filter(|_| column.default.is_none()) {
            Some((sequence, _)) => assign(self.next_identity(sequence)?, column, "expression"),
            None => {
                let outer = std::mem::replace(&mut self.calls.is_in_column_default, true);
                // An INSERT gives its defaults their turns itself, and may bind one only to look at it.
                let guarded_effects = self.calls.guarded_effects;
                let default = self.default_of(column);
                self.calls.guarded_effects = guarded_effects;
                self.calls.is_in_column_default = outer;
                default
            }
        }
    }
}

impl Binder<'_> {
    /// Call before binding one row of VALUES or one SET list. PostgreSQL reads all of its values before it converts any
    /// to its column's type.
    pub fn type_assigned_parameters<'e>(
        &mut self,
        clause: Clause,
        assigned: impl Iterator<Item = (&'e ast::Expr, &'e TableColumn)>,
    ) -> Result<()> {
        if !self.parameter_uses.is_in_postgres_order {
            return Ok(());
        }
        let mut values = Vec::new();
        for (written, column) in assigned.filter(|(value, _)| value.kind != ast::ExprKind::Default) {
            values.push((written, self.in_clause(clause, |binder| binder.scalar(written))?, column));
        }
        for (written, value, column) in values {
            assign(value, column, "expression").map_err(|error| written.blame_value(error))?;
        }
        Ok(())
    }
}

/// Fails if a value is a parameter that had no type when it was read, and has since taken one that would spoil values of
/// the column that it goes to. PostgreSQL refuses any two types.
fn check_parameter_fits(value: &Expr, column: &TableColumn) -> Result<()> {
    let &Expr::Parameter(number, Type::Unknown) = value else { return Ok(()) };
    let Some(taken) = expr::ParameterInference::type_of(number) else { return Ok(()) };
    let wanted = column.ty.unconstrained();
    let are_alike = taken.is_string() && wanted.is_string() || taken.is_integer() && wanted.is_integer();
    if are_alike || expr::is_lossless_cast(wanted, taken) || (wanted, taken) == (Type::Date, Type::Timestamp) {
        return Ok(());
    }
    let message = format!("inconsistent types deduced for parameter ${number}");
    Err(SqlError::new(SqlState::AMBIGUOUS_PARAMETER, message).detail(format!("{taken} versus {wanted}")))
}
