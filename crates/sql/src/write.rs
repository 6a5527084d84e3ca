//! INSERT, UPDATE and DELETE.
//!
//! Stored rows never change. An UPDATE deletes each row and inserts its successor, so it reads every column, and a
//! new distribution key needs nothing special. All rows reach a table through [`Binder::store`], which enforces its
//! constraints.

use std::sync::Arc;

use expr::{Aggregate, Coercion, Column, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, Privileges, Table, TableColumn};
use model::{LockMode, Result, SqlError, SqlState, Type};
use plan::logical::{Check, Logical, ScanColumn};

use crate::binder::Binder;
use crate::column_names::{column_position, column_positions};
use crate::partitions::written_table;
use crate::query::Rows;
use crate::relation::{no_such_relation, without_partitions};
use crate::scalar::{coerce_or, is_null, not, round_time};
use crate::scope::{Clause, Field, Level, Source};
use crate::syntax::{ast, syntax_error};
use crate::{Statement, Write, WriteVerb};

/// The rows that an UPDATE or DELETE has found.
struct Found {
    plan: Logical,
    /// The target, with only the partitions that were searched.
    table: Arc<Table>,
    segment_id: Column,
    row_id: Column,
}

impl Found {
    fn delete(self) -> Logical {
        Logical::Delete {
            input: Box::new(self.plan),
            table: self.table,
            segment_id: self.segment_id,
            row_id: self.row_id,
        }
    }
}

/// Whether any expression of the plan, or of a subquery in it, uses the column.
fn reads(plan: &Logical, column: Column) -> bool {
    let mut is_read = false;
    plan.visit(&mut |node| is_read |= node.exprs().iter().any(|expr| expr.columns().contains(&column.id)));
    is_read
}

pub(crate) fn assign(value: Expr, column: &TableColumn, what: &str) -> Result<Expr> {
    let value = coerce_or(value, column.ty, Coercion::Assignment, |from| {
        let message = format!("column \"{}\" is of type {} but {what} is of type {from}", column.name, column.ty);
        SqlError::new(SqlState::DATATYPE_MISMATCH, message).hint("You will need to rewrite or cast the expression.")
    })?;
    round_time(value, column.second_digits)
}

/// A table's columns, as its constraints and RETURNING see them.
pub(crate) fn row_of(table: &Table, values: &[Column]) -> Source {
    let fields =
        table.columns.iter().zip(values).map(|(stored, column)| Field { name: stored.name.clone(), column: *column });
    Source { name: vec![table.name.schema.clone(), table.name.name.clone()], ..Source::anonymous(fields.collect()) }
}

impl Binder<'_> {
    pub fn write(&mut self, write: &ast::Write) -> Result<Statement> {
        let ast::Write { with, table: name, only, alias, action, returning, assigned_field } = write;
        self.refuse_writing_to_system(name)?;
        let alias = alias.as_ref();
        let relation = self.find_relation(name)?.ok_or_else(|| no_such_relation(name))?;
        let table = self.catalog.table_of(&relation).ok_or_else(|| SqlError::unsupported("writing to a view"))?;
        let table = if *only { without_partitions(&table) } else { table };
        if let Some((column, field)) = assigned_field {
            let ty = table.columns[column_position(&table, column)?].ty;
            let message = format!(
                "cannot assign to field \"{field}\" of column \"{column}\" because its type {ty} is not a composite type"
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let (verb, mode, privilege) = match action {
            ast::WriteAction::Insert { .. } => (WriteVerb::Insert, LockMode::Append, Privileges::INSERT),
            ast::WriteAction::Update { .. } => (WriteVerb::Update, LockMode::Modify, Privileges::UPDATE),
            ast::WriteAction::Delete(_) => (WriteVerb::Delete, LockMode::Modify, Privileges::DELETE),
        };
        // The partitions whose rows change are locked once it is known which they are.
        let is_pruned = mode == LockMode::Modify && table.partitioning.is_declared();
        self.lock(table.id, if is_pruned { mode.intention() } else { mode });
        self.require_on_rows(table.id, privilege);
        let rows = self.with_ctes(with.as_ref(), |binder| {
            binder.in_level(Level::default(), |binder| {
                let plan = match action {
                    ast::WriteAction::Insert { columns, rows } => {
                        binder.insert(&table, alias, columns, rows.as_ref())?
                    }
                    ast::WriteAction::Update { assignments, search } => {
                        binder.update(&table, alias, assignments, search)?
                    }
                    ast::WriteAction::Delete(search) => binder.find_rows(&table, alias, search)?.delete(),
                };
                let Some(items) = returning else { return Ok(binder.count_rows(plan)) };
                // The table's own constraints have read the new row.
                binder.usage.columns.clear();
                let outputs = binder.in_clause(Clause::Returning, |binder| binder.select_list(items))?;
                binder.require_select_if_target_is_read(&table);
                Ok(Rows { plan, outputs })
            })
        })?;
        let table = written_table(&rows.plan, table);
        self.finish_write(verb, table, rows, returning.is_some())
    }

    pub fn count_rows(&mut self, plan: Logical) -> Rows {
        let count = self.field("count".to_owned(), Type::Int8);
        Rows::new(plan.aggregate(Vec::new(), vec![(count.column, Aggregate::count_rows())]), vec![count])
    }

    pub fn finish_write(
        &mut self,
        verb: WriteVerb,
        table: Arc<Table>,
        rows: Rows,
        returning: bool,
    ) -> Result<Statement> {
        let query = self.finish(rows)?;
        let changes = std::mem::take(&mut self.changes);
        Ok(Statement::Write(Write { verb, table, changes, query, returning }))
    }

    fn insert(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        names: &[String],
        rows: Option<&ast::Query>,
    ) -> Result<Logical> {
        let positions = column_positions(table, names)?;
        let check_width = |width: usize| match width {
            _ if width > positions.len() => Err(syntax_error("INSERT has more expressions than target columns")),
            _ if width < names.len() => Err(syntax_error("INSERT has more target columns than expressions")),
            _ => Ok(()),
        };
        let (plan, given) = match rows {
            None => (Logical::unit(), Vec::new()),
            Some(ast::Query { with: None, body: ast::Body::Values(values), ordering }) if ordering.is_empty() => {
                check_width(values[0].len())?;
                let rows =
                    self.value_rows(values, |binder, n, value| binder.assigned(value, &table.columns[positions[n]]))?;
                let stored = positions.iter().take(rows[0].len()).map(|position| &table.columns[*position]);
                let columns: Vec<_> = stored.map(|column| self.columns.add(&column.name, column.ty)).collect();
                (self.plan_values(columns.clone(), rows)?, columns.into_iter().map(Expr::Column).collect())
            }
            Some(query) => {
                let Rows { plan, outputs } = self.query(query)?;
                check_width(outputs.len())?;
                let assigned = outputs
                    .into_iter()
                    .zip(&positions)
                    .map(|((_, value), n)| assign(value, &table.columns[*n], "expression"));
                (plan, assigned.try_collect()?)
            }
        };
        let (plan, mut row) = self.store_with_defaults(plan, table, positions.into_iter().zip(given).collect())?;
        if let Some(alias) = alias {
            row.name = vec![alias.name.clone()];
        }
        self.level().sources = vec![row];
        Ok(plan)
    }

    /// A value for a column, which may be the word DEFAULT.
    fn assigned(&mut self, value: &ast::Expr, column: &TableColumn) -> Result<Expr> {
        if *value == ast::Expr::Default {
            self.default_of(column)
        } else {
            assign(self.scalar(value)?, column, "expression")
        }
    }

    /// Stores rows that have values for the columns at some positions.
    pub fn store_with_defaults(
        &mut self,
        plan: Logical,
        table: &Arc<Table>,
        given: Vec<(usize, Expr)>,
    ) -> Result<(Logical, Source)> {
        let mut values = vec![None; table.columns.len()];
        given.into_iter().for_each(|(position, value)| values[position] = Some(value));
        let mut named = Vec::new();
        for (column, value) in table.columns.iter().zip(values) {
            named.push((column.name.as_str(), value.map_or_else(|| self.default_of(column), Ok)?));
        }
        let (plan, values) = self.project(plan, named)?;
        self.store(plan, table, values)
    }

    fn store(&mut self, plan: Logical, table: &Arc<Table>, values: Vec<Column>) -> Result<(Logical, Source)> {
        let row = row_of(table, &values);
        let relation = &table.name.name;
        let mut checks = Vec::new();
        for (stored, value) in table.columns.iter().zip(&values).filter(|(stored, _)| stored.not_null) {
            let message = format!(
                "null value in column \"{}\" of relation \"{relation}\" violates not-null constraint",
                stored.name
            );
            checks.push(Check {
                violated: is_null((*value).into()),
                error: SqlError::new(SqlState::NOT_NULL_VIOLATION, message),
            });
        }
        for check in table.checks.iter().sorted_by_key(|check| &check.name) {
            let message = format!("new row for relation \"{relation}\" violates check constraint \"{}\"", check.name);
            let violated = not(self.check_condition(table, &check.condition, row.clone())?);
            checks.push(Check { violated, error: SqlError::new(SqlState::CHECK_VIOLATION, message) });
        }
        checks.extend(self.partition_checks(table, &values)?);
        let input = Box::new(self.attach(plan, checks.iter().map(|check| &check.violated))?);
        Ok((Logical::Insert { input, table: table.clone(), values, checks, replaces: None }, row))
    }

    /// Leaves the table as the level's first source, and the other FROM items after it.
    fn find_rows(&mut self, table: &Arc<Table>, alias: Option<&ast::Alias>, search: &ast::Search) -> Result<Found> {
        let (mut scan, source) = self.scan(table, alias.map(|alias| alias.name.as_str()));
        let segment_id = source.hidden[0].column;
        let row_id = self.columns.add("row_id", Type::Int8);
        scan.columns.push((row_id, ScanColumn::RowId));
        self.level().sources.push(source.aliased(alias)?);
        let plan = self.cross_join_items(Some(Logical::Scan(scan)), &search.others)?;
        let mut plan = self.where_clause(plan, search.condition.as_ref())?;
        if table.distribution == Distribution::Replicated && reads(&plan, segment_id) {
            // Each segment finds the rows in its own copy, so each would change different ones.
            return Err(SqlError::unsupported("choosing the rows to change in a replicated table by gp_segment_id"));
        }
        self.require_select_if_target_is_read(table);
        let table = self.lock_searched_partitions(&mut plan, table, row_id);
        Ok(Found { plan, table, segment_id, row_id })
    }

    fn update(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        assignments: &[ast::Assignment],
        search: &ast::Search,
    ) -> Result<Logical> {
        let mut found = self.find_rows(table, alias, search)?;
        let mut values: Vec<_> = self.level().sources[0].fields.iter().map(|field| field.column).collect();
        let mut computed = Vec::new();
        for assignment in assignments {
            for (position, value) in self.in_clause(Clause::Set, |binder| binder.assignment(table, assignment))? {
                let column = &table.columns[position];
                if computed.iter().any(|(new, _)| *new == values[position]) {
                    return Err(syntax_error(format!("multiple assignments to same column \"{}\"", column.name)));
                }
                values[position] = self.columns.add(&column.name, column.ty);
                computed.push((values[position], value));
            }
        }
        self.require_select_if_target_is_read(table);
        found.plan = self.attach(found.plan, computed.iter().map(|(_, value)| value))?;
        let key = table.partitioning.key_columns();
        let is_assigned = |value: &Column| computed.iter().any(|(new, _)| new == value);
        let may_move =
            table.columns.iter().zip(&values).any(|(it, value)| key.contains(&it.number) && is_assigned(value));
        if may_move {
            self.lock(table.id, LockMode::Append);
        }
        let table = if may_move { table.clone() } else { found.table.clone() };
        let (plan, row) = self.store(found.delete().extend(computed), &table, values)?;
        let target = &mut self.level().sources[0];
        (target.fields, target.hidden) = (row.fields, Vec::new());
        Ok(plan)
    }

    /// The positions that one item of SET assigns to, with their values.
    fn assignment(&mut self, table: &Table, assignment: &ast::Assignment) -> Result<Vec<(usize, Expr)>> {
        let (names, value, fields) = match assignment {
            ast::Assignment::Column(name, value) => {
                (std::slice::from_ref(name), value, Some(std::slice::from_ref(value)))
            }
            ast::Assignment::Row(names, value @ ast::Expr::Row(fields)) => (&names[..], value, Some(&fields[..])),
            ast::Assignment::Row(names, value @ ast::Expr::Subquery(_)) => (&names[..], value, None),
            ast::Assignment::Row(..) => {
                return Err(SqlError::unsupported(
                    "assigning to several columns from anything but a subquery or a row",
                ));
            }
        };
        let positions: Vec<_> = names.iter().map(|name| column_position(table, name)).try_collect()?;
        let mismatch = || Err(syntax_error("number of columns does not match number of values"));
        let columns = positions.iter().map(|position| &table.columns[*position]);
        let values: Vec<_> = match fields {
            Some(fields) if fields.iter().any(|field| matches!(field, ast::Expr::Star(_))) => {
                return Err(SqlError::unsupported("assigning from a whole row"));
            }
            Some(fields) if fields.len() != positions.len() => return mismatch(),
            Some(fields) => {
                fields.iter().zip(columns).map(|(field, column)| self.assigned(field, column)).try_collect()?
            }
            None => match self.row(value)? {
                row if row.len() != positions.len() => return mismatch(),
                row => row
                    .into_iter()
                    .zip(columns)
                    .map(|(field, column)| assign(field, column, "expression"))
                    .try_collect()?,
            },
        };
        Ok(positions.into_iter().zip(values).collect())
    }
}
