//! Views, policies, defaults and checks: from what was written to a [`Definition`], and back.
//!
//! The statement that defines one binds it as usual, while a [`Recorder`] notes what each name and literal turned out
//! to mean. A [`Writer`] then spells the syntax tree with those meanings in place of the names. To use a definition is
//! to [`print`] it with the catalog's present names and bind that. So what `pg_get_viewdef` shows is what runs.
//!
//! Invariant: binding a printed definition looks nothing up by the search path, and reads no literal by the session's
//! time zone or clock. Functions and casts of columns are still the reader's, as they are in PostgreSQL.

mod expression;
mod implied_casts;
mod output_names;
mod print;
mod query;
mod record;
mod writer;

use std::sync::Arc;

use expr::system::FunctionId;
use expr::{Coercion, Expr};
use model::catalog::{Catalog, Definition, Relation, Table, TableColumn, View, Volatility, changed_meanwhile};
use model::{ObjectId, Registry, Result, Type};
pub use print::{Printer, Reader};
use writer::Writer;

use crate::binder::Binder;
use crate::relation::have_types_of;
use crate::scope::{Clause, Field, Level, RowReading, Source, WholeRow};
use crate::syntax::{ast, parse_expr, parse_query};
use crate::write::assign;

/// The reader for whom a definition is printed in order to be bound. No search path is involved.
struct Exact;

impl Reader for Exact {
    fn is_on_search_path(&self, _: ObjectId) -> bool {
        false
    }

    fn object_name(&self, _: Registry, _: ObjectId) -> Option<String> {
        None
    }

    fn time_zone(&self) -> &str {
        "UTC"
    }

    fn qualifier(&self, object: ObjectId) -> Option<String> {
        Some(format!("{BY_ID}{}", object.0))
    }
}

/// Stored text qualifies a function or a type by this and its id, so that no later overload can take the call. No schema has such a name.
const BY_ID: &str = "pg_routine_";

/// The function or type that a name in stored text means.
pub(crate) fn pinned_object(name: &str) -> Option<ObjectId> {
    name.strip_prefix(BY_ID)?.split_once('.')?.0.parse().ok().map(ObjectId)
}

/// It is the pretty form, in which a long sum does not nest too deeply for the grammar.
pub(crate) fn exact_sql(catalog: &Catalog, definition: &Definition, checked: &[TableColumn]) -> Result<String> {
    Printer { catalog, reader: &Exact, is_pretty: true }.print(definition, checked)
}

impl<'a> Binder<'a> {
    fn recording(&self) -> Binder<'a> {
        let mut binder = self.for_stored_text();
        binder.recorder.start(Box::default());
        binder.calls.are_only_defined = true;
        binder.modifiers.make_a_table = self.modifiers.make_a_table;
        binder
    }

    /// Defines something in a binder of its own. A dump may hold what an earlier build stored, and so may a view that is
    /// being replaced, so that build's reading is taken if only it gives something that `fits`.
    fn define<T>(
        &self,
        define: impl Fn(&mut Binder<'a>) -> Result<T>,
        fits: impl Fn(&T) -> bool,
    ) -> Result<(T, Binder<'a>)> {
        let mut binder = self.recording();
        let defined = define(&mut binder);
        let may_be_earlier = defined.as_ref().map_or(!self.environment.checks_function_bodies(), |it| !fits(it));
        if may_be_earlier && binder.row_reading == RowReading::Current {
            let mut earlier = self.recording();
            earlier.row_reading = RowReading::Earlier;
            if let Some(defined) = define(&mut earlier).ok().filter(fits) {
                return Ok((defined, earlier));
            }
        }
        Ok((defined?, binder))
    }

    /// Binds a view's query in a binder of its own, which is returned since the fields belong to it.
    pub fn define_query(
        &self,
        query: &ast::Query,
        names: &[String],
        replaced: Option<&View>,
    ) -> Result<(Definition, Binder<'a>, Vec<Field>)> {
        let fits = |(_, fields): &(Definition, Vec<Field>)| replaced.is_none_or(|old| have_types_of(fields, old));
        let ((definition, fields), binder) = self.define(|binder| binder.definition_of(query, names), fits)?;
        Ok((definition, binder, fields))
    }

    /// Records a stored query afresh. Its names were looked up when the view was made, so this needs no rights.
    pub fn define_again(&self, view: Arc<View>) -> Result<Definition> {
        let query = self.stored_query(&view.query)?;
        let define = |reading| {
            let mut binder = self.recording();
            binder.views.push(view.clone());
            binder.row_reading = reading;
            binder.definition_of(&query, &[])
        };
        let fits = |(_, fields): &(Definition, Vec<Field>)| have_types_of(fields, &view);
        let mut defined = define(RowReading::Undisputed);
        if !defined.as_ref().is_ok_and(fits) {
            defined = define(RowReading::Earlier).ok().filter(fits).map_or(defined, Ok);
        }
        Ok(defined?.0)
    }

    fn definition_of(&mut self, query: &ast::Query, names: &[String]) -> Result<(Definition, Vec<Field>)> {
        let rows = self.query(query)?;
        let (_, fields) = self.materialize(rows)?;
        let mut writer = Writer::new(self);
        writer.labelled_query(query, names)?;
        Ok((writer.finish(), fields))
    }

    /// As in PostgreSQL, DEFAULT NULL is the same as no default unless the type has a length or a precision.
    pub fn define_default(&self, column: &TableColumn, default: Option<&ast::Expr>) -> Result<Option<Definition>> {
        let has_digits = column.second_digits.is_some() && column.ty != Type::Interval;
        let keeps_null = has_digits || column.domain.is_some() || column.ty != column.ty.unconstrained();
        let is_null = |default: &ast::Expr| default.kind == ast::ExprKind::Literal(ast::Literal::Null);
        let Some(default) = default.filter(|default| keeps_null || !is_null(default)) else {
            return Ok(None);
        };
        let bind = |binder: &mut Self| binder.record_literals(|binder| binder.default_value(default, column));
        let (_, mut binder) = self.define(bind, |_| true).map_err(|error| default.blame_value(error))?;
        let mut writer = Writer::new(&mut binder);
        writer.default_value(default, column.ty)?;
        Ok(Some(writer.finish()))
    }

    pub fn define_check(&self, table: &Table, condition: &ast::Expr) -> Result<Definition> {
        let bind = |binder: &mut Self| {
            let values: Vec<_> = table.columns.iter().map(|it| binder.columns.add(&it.name, it.ty)).collect();
            let row = binder.row_of(table, &values);
            binder.row_condition(Clause::Check, condition, row).map(|_| values)
        };
        let (values, mut binder) = self.define(bind, |_| true)?;
        binder.recorded_check(table, condition, &values)
    }

    /// What generates a column of a table.
    pub fn define_generated(&self, table: &Table, column: &TableColumn, value: &ast::Expr) -> Result<Definition> {
        let mut binder = self.recording();
        let values: Vec<_> = table.columns.iter().map(|it| binder.columns.add(&it.name, it.ty)).collect();
        let row = binder.row_of(table, &values);
        binder.record_literals(|binder| binder.value_from_row(value, column, row))?;
        binder.recorded_check(table, value, &values)
    }

    pub fn generated_value(
        &mut self,
        table: &Table,
        column: &TableColumn,
        definition: &Definition,
        row: Source,
    ) -> Result<Expr> {
        let value = parse_expr(&exact_sql(&self.catalog, definition, &table.columns)?)?;
        self.of_row_alone(definition, |binder| binder.value_from_row(&value, column, row))
    }

    fn value_from_row(&mut self, value: &ast::Expr, column: &TableColumn, row: Source) -> Result<Expr> {
        let level = Level { sources: vec![row], clause: Clause::Check, ..Level::default() };
        self.in_level(level, |binder| assign(binder.scalar(value)?, column, "default expression"))
    }

    /// Whether what `bind` makes of a definition depends on nothing but a row of the table.
    pub fn is_immutable(
        &self,
        table: &Table,
        definition: &Definition,
        bind: impl FnOnce(&mut Self, Source) -> Result<Expr>,
    ) -> Result<bool> {
        let mut binder = self.describing();
        // Each call stays one, so no function's body is judged in its place.
        binder.calls.are_only_defined = true;
        let values: Vec<_> = table.columns.iter().map(|it| binder.columns.add(&it.name, it.ty)).collect();
        let row = binder.row_of(table, &values);
        let mut value = bind(&mut binder, row)?;
        // A user's function is believed, and a domain's constraints change no value.
        let mut is_replaced = true;
        while std::mem::take(&mut is_replaced) {
            value.replace(&mut |part| {
                let is_routine =
                    matches!(part, Expr::SystemFunctionCall { function, .. } if function.id == FunctionId::ROUTINE);
                let is_believed = is_routine || matches!(part, Expr::Program { .. });
                let is_done = is_believed && part.children().into_iter().all(Expr::is_immutable);
                is_replaced |= is_done;
                is_done.then(|| Expr::null(part.ty()))
            });
        }
        let mut routines = definition.routines().filter_map(|id| self.catalog.routine(id));
        Ok(routines.all(|it| it.volatility == Volatility::Immutable)
            && value.is_immutable()
            && binder.modifiers.stable_values == 0)
    }

    /// Writes a check that has been bound with these values for the table's columns.
    fn recorded_check(&mut self, table: &Table, condition: &ast::Expr, values: &[expr::Column]) -> Result<Definition> {
        let mut writer = Writer::new(self);
        writer.check(condition, values.iter().zip(&table.columns).map(|(value, column)| (value.id, column.number)))?;
        Ok(writer.finish())
    }

    /// One of a policy's conditions.
    pub fn define_policy(&self, table: &Relation, condition: &ast::Expr) -> Result<Definition> {
        let stored = self.catalog.table_of(table).ok_or_else(changed_meanwhile)?;
        let bind = |binder: &mut Self| {
            let (_, row) = binder.scan(&stored, None);
            binder.row_condition(Clause::Where, condition, row.clone()).map(|_| row)
        };
        let (row, mut binder) = self.define(bind, |_| true)?;
        let mut writer = Writer::new(&mut binder);
        writer.policy(table, &row, condition)?;
        Ok(writer.finish())
    }

    pub fn stored_policy(&mut self, definition: &Definition, row: &Source) -> Result<Expr> {
        let printer = Printer { catalog: &self.catalog, reader: &Exact, is_pretty: true };
        let row = Source { name: vec![printer.name_of_first_item(definition)?], ..row.clone() };
        let condition = parse_expr(&printer.print(definition, &[])?)?;
        self.row_condition(
            Clause::Where,
            &condition,
            Source { row: WholeRow::OfRelation(definition.range_table[0].relation), outer_joins: 0, ..row },
        )
    }

    pub fn stored_query(&self, definition: &Definition) -> Result<Box<ast::Query>> {
        parse_query(&exact_sql(&self.catalog, definition, &[])?)
    }

    pub fn default_of(&mut self, column: &TableColumn) -> Result<Expr> {
        let of_domain = || self.catalog.domains(column.domain).next()?.1.value.default.as_ref();
        let Some(definition) = column.default.as_ref().or_else(of_domain) else { return Ok(Expr::null(column.ty)) };
        let default = parse_expr(&exact_sql(&self.catalog, definition, &[])?)?;
        let value = self.in_either_reading(|binder| binder.default_value(&default, column), |_| true)?;
        // As in PostgreSQL, a literal that does not fit the column fails the statement even if it has no rows.
        if !self.is_describing() && matches!(&value, Expr::Cast { input, .. } if matches!(**input, Expr::Literal(..))) {
            self.constant(&value)?;
        }
        Ok(value)
    }

    pub fn check_condition(&mut self, table: &Table, definition: &Definition, row: Source) -> Result<Expr> {
        let condition = parse_expr(&exact_sql(&self.catalog, definition, &table.columns)?)?;
        let bind = |binder: &mut Self| binder.row_condition(Clause::Check, &condition, row.clone());
        self.of_row_alone(definition, |binder| binder.in_either_reading(bind, |_| true))
    }

    fn default_value(&mut self, default: &ast::Expr, column: &TableColumn) -> Result<Expr> {
        let outer = std::mem::take(&mut self.levels);
        let value = self.standalone(Clause::Default, default);
        self.levels = outer;
        let mut value = value?;
        // A literal that is too long for the column fails only when the default is used.
        if value.ty() == Type::Unknown {
            value = expr::coerce(value, column.ty.unconstrained(), Coercion::Assignment)?;
        }
        assign(value, column, "default expression")
    }

    fn row_condition(&mut self, clause: Clause, condition: &ast::Expr, row: Source) -> Result<Expr> {
        let level = Level { sources: vec![row], ..Level::default() };
        self.in_level(level, |binder| binder.condition(clause, condition))
    }
}
