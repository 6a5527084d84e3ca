//! Queries to logical plans.
//!
//! A query is bound to [`Rows`]: a plan, and an expression for each output. The last projection is left to whoever
//! uses the rows, because a quoted literal or NULL in a select list takes its type from the UNION or INSERT around it.

mod aliases;
mod as_of;
mod conditions;
mod cte;
mod from;
mod grouping;
mod join;
mod json_sets;
mod ordering;
mod sample;
mod select;
mod set_operation;
mod sets;
mod unread_subscripts;

use std::collections::HashSet;

use expr::{Column, Expr};
use model::{Result, SqlError, Type};
use plan::logical::{Logical, Query};

use crate::binder::Binder;
use crate::blame::blame_mismatch;
use crate::deferred::Deferred;
use crate::modifiers::agreed;
use crate::refusal::refuse;
use crate::scalar::{is_expansion, resolve_unknown, unify_in_place};
use crate::scope::{Clause, Field, Level, Source, columns_of};
use crate::syntax::{ast, syntax_error};

pub(crate) struct Rows {
    pub plan: Logical,
    pub outputs: Vec<(String, Expr)>,
}

impl Rows {
    pub fn new(plan: Logical, fields: Vec<Field>) -> Self {
        Self { plan, outputs: fields.into_iter().map(|field| (field.name, field.column.into())).collect() }
    }
}

impl Binder<'_> {
    pub fn query(&mut self, query: &ast::Query) -> Result<Rows> {
        let body = |binder: &mut Self| binder.with_ctes(query.with.as_ref(), |binder| binder.ordered_body(query));
        self.nested(|binder| binder.record_query(body))
    }

    fn ordered_body(&mut self, query: &ast::Query) -> Result<Rows> {
        let ast::Query { body, ordering, .. } = query;
        let rows = match body {
            ast::Body::Select(select) => return expr::ParameterInference::as_select(|| self.select(select, ordering)),
            ast::Body::SetOperations(first, operations) => {
                self.set_operations(first, operations, set_operation::only_appends(query))?
            }
            ast::Body::Values(values) => self.values(values)?,
            ast::Body::Write(_) => return Err(cte::misplaced_write()),
        };
        if ordering.is_empty() {
            return Ok(rows);
        }
        let (plan, fields) = self.materialize(rows)?;
        let level =
            Level { sources: vec![Source::anonymous(fields.clone())], clause: Clause::Values, ..Level::default() };
        self.in_level(level, |binder| {
            let Rows { plan, outputs } = Rows::new(plan, fields);
            let targets = binder.targets(outputs, ordering, None)?;
            let is_set_operation = matches!(body, ast::Body::SetOperations(..));
            if is_set_operation && targets.exprs.len() > targets.names.len() {
                let error = SqlError::unsupported("ordering a set operation by an expression");
                let is_name =
                    |key: &ast::Expr| matches!(key.kind, ast::ExprKind::Column(_) | ast::ExprKind::Literal(_));
                let computed = ordering.order_by.iter().filter(|key| !is_name(&key.expr));
                return Err(computed.fold(error, |error, key| key.expr.blame_value(error)));
            }
            binder.deliver(plan, targets, ordering)
        })
    }

    fn values(&mut self, values: &[Vec<ast::Expr>]) -> Result<Rows> {
        let doubtful_values = self.doubtful_values();
        let mut rows = self.value_rows(values, |binder, position, value| {
            binder.scalar(value).inspect(|_| binder.recorder.note_position(value, position))
        })?;
        let mut fields = Vec::new();
        for position in 0..rows[0].len() {
            let typed: Vec<_> =
                values.iter().zip(&rows).map(|(written, row)| (&written[position], row[position].ty())).collect();
            let ty = unify_in_place("VALUES", rows.iter_mut().map(|row| &mut row[position]).collect());
            let ty = ty.map_err(|error| blame_mismatch(typed, error))?;
            fields.push(self.field(format!("column{}", position + 1), ty));
            let modifier = agreed(values.iter().map(|row| self.modifiers.of_node(&row[position])));
            self.columns.set_modifier(fields[position].column, modifier);
            self.collations.note_all(fields[position].column, rows.iter().map(|row| &row[position]));
        }
        self.modifiers.constant_outputs = match rows.as_slice() {
            [row] if row.iter().all(|value| value.columns().is_empty()) => {
                self.constants_among(row.iter(), doubtful_values)
            }
            _ => Vec::new(),
        };
        rows.iter_mut().try_for_each(|row| self.record_row(row))?;
        Ok(Rows::new(self.plan_values(columns_of(&fields), rows)?, fields))
    }

    /// Binds each value of a VALUES list, given its position. There is at least one row, and all have one length.
    pub fn value_rows(
        &mut self,
        rows: &[Vec<ast::Expr>],
        mut bind: impl FnMut(&mut Self, usize, &ast::Expr) -> Result<Expr>,
    ) -> Result<Vec<Vec<Expr>>> {
        if let Some(row) = rows.iter().find(|row| row.len() != rows[0].len()) {
            return Err(row[0].blame_value(syntax_error("VALUES lists must all be the same length")));
        }
        refuse(rows.iter().flatten().any(is_expansion), "expanding a row with .* in VALUES")?;
        self.in_level(Level { clause: Clause::Values, ..Level::default() }, |binder| {
            let mut row = |row: &[ast::Expr]| row.iter().enumerate().map(|(n, value)| bind(binder, n, value)).collect();
            rows.iter().map(|values| row(values)).collect()
        })
    }

    /// A row with a subquery needs a join, so it becomes an input of its own.
    pub fn plan_values(&mut self, columns: Vec<Column>, rows: Vec<Vec<Expr>>) -> Result<Logical> {
        if !rows.iter().flatten().any(|value| self.deferred.any_in(value)) {
            if let [row] = &rows[..] {
                columns.iter().zip(row).for_each(|(column, value)| self.note_if_constant(*column, value));
            }
            return Ok(Logical::Values { columns, rows });
        }
        let input = |row: Vec<Expr>| self.project(Logical::unit(), row.into_iter().map(|value| ("?column?", value)));
        Ok(Logical::UnionAll { columns, inputs: rows.into_iter().map(input).collect::<Result<_>>()? })
    }

    /// Computes each expression into a column of its own, and drops all other columns.
    pub fn project<'n>(
        &mut self,
        plan: Logical,
        exprs: impl IntoIterator<Item = (&'n str, Expr)>,
    ) -> Result<(Logical, Vec<Column>)> {
        let exprs: Vec<_> = exprs.into_iter().collect();
        self.check_order_of_operands(exprs.iter().map(|(_, expr)| expr))?;
        // A mark is renamed, so that the planner can take a filter right above its join for its only use.
        let is_mark = |column: &Column| self.deferred.get(&column.id).is_some_and(Deferred::is_mark);
        let marks: Vec<_> = exprs.iter().filter_map(|(_, expr)| expr.as_column()).filter(is_mark).collect();
        let plan = self.attach(plan, exprs.iter().map(|(_, expr)| expr))?;
        let inputs = plan.outputs();
        let mut unclaimed: HashSet<_> = inputs.iter().copied().filter(|input| !marks.contains(input)).collect();
        let mut name = |(name, expr): (&str, Expr)| {
            let column = expr.as_column().filter(|column| unclaimed.remove(column));
            (column.unwrap_or_else(|| self.column_for(name, &expr)), expr)
        };
        let exprs: Vec<_> = exprs.into_iter().map(&mut name).collect();
        let is_one_row = plan.has_at_most_one_row();
        for (column, value) in exprs.iter().filter(|(_, value)| is_one_row || !value.columns().is_empty()) {
            self.note_if_constant(*column, value);
        }
        let columns: Vec<_> = exprs.iter().map(|(column, _)| *column).collect();
        let plan = if columns == inputs { plan } else { plan.project(exprs) };
        Ok((plan, columns))
    }

    /// Makes the last projection. What is still of unknown type becomes text.
    pub fn materialize(&mut self, rows: Rows) -> Result<(Logical, Vec<Field>)> {
        let (names, exprs): (Vec<_>, Vec<_>) = rows.outputs.into_iter().unzip();
        let exprs = exprs.into_iter().map(resolve_unknown).collect::<Result<Vec<_>>>()?;
        let (plan, columns) = self.project(rows.plan, names.iter().map(String::as_str).zip(exprs))?;
        Ok((plan, names.into_iter().zip(columns).map(|(name, column)| Field { name, column }).collect()))
    }

    /// Ends the statement's plan.
    pub fn finish(&mut self, rows: Rows) -> Result<Query> {
        let (mut root, fields) = self.materialize(rows)?;
        self.prepared_literals.read_in_plan(&mut root)?;
        unread_subscripts::drop_from(&mut root, &self.united_vectors)?;
        debug_assert!(fields.iter().all(|field| field.column.ty != Type::Unknown));
        for field in &fields {
            self.columns.row_types.extend(self.shapes.row_type_oid(field.column.ty).map(|oid| (field.column.id, oid)));
            self.columns.collations.extend(self.collations.passed_on_by(field.column).map(|it| (field.column.id, it)));
        }
        let outputs = fields.into_iter().map(|field| (field.name, field.column)).collect();
        self.columns.has_hidden_rows &= !self.catalog.roles().is_superuser(self.environment.session_role());
        Ok(Query { root, outputs, columns: std::mem::take(&mut self.columns) })
    }
}
