//! Defines generated columns and the predicates of indexes, both of which may depend on nothing but their row.

use model::catalog::{Definition, Table};
use model::{Result, SqlError, SqlState};

use crate::define::Definer;
use crate::refusal::refuse;
use crate::syntax::ast;

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message)
}

impl Definer<'_> {
    /// Takes the positions of some of a table's columns, each with what is to generate it.
    pub(super) fn set_generated(&self, table: &mut Table, generated: &[(usize, &ast::Expr)]) -> Result<()> {
        for &(position, written) in generated {
            let column = &table.columns[position];
            let definition = self.define_generated(table, column, written)?;
            if !self.is_immutable(table, &definition, |binder, row| {
                binder.generated_value(table, column, &definition, row)
            })? {
                return Err(invalid("generation expression is not immutable"));
            }
            table.columns[position].generated = Some(definition);
        }
        let columns = || table.columns.iter().filter(|column| column.generated.is_some());
        let is_read = |number| columns().flat_map(|column| &column.generated).any(|it| it.checks_column(number));
        match columns().find(|column| is_read(column.number)) {
            Some(column) => {
                Err(invalid(format!("cannot use generated column \"{}\" in column generation expression", column.name)))
            }
            None => Ok(()),
        }
    }

    pub(super) fn define_predicate(&self, table: &Table, written: &ast::Expr) -> Result<Definition> {
        let definition = self.define_check(table, written)?;
        if !self.is_immutable(table, &definition, |binder, row| binder.check_condition(table, &definition, row))? {
            return Err(invalid("functions in index predicate must be marked IMMUTABLE"));
        }
        let is_domain = |id| self.catalog.domains(Some(id)).next().is_some();
        let runs_users_code = definition.routines().next().is_some() || definition.types().any(is_domain);
        refuse(runs_users_code, "a user's function or a cast to a domain in an index's predicate")?;
        Ok(definition)
    }
}
