//! INSERT, UPDATE and DELETE.
//!
//! Stored rows never change. An UPDATE deletes each row and inserts its successor, so it reads every column, and a
//! new distribution key needs nothing special. All rows reach a table through [`Binder::store`], which enforces its
//! constraints.

use std::sync::Arc;

use expr::{Aggregate, Coercion, Column, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, Privileges, Relation, Table, TableColumn};
use model::{LockMode, Result, SqlError, SqlState, Type};
use plan::logical::{Check, Logical, ScanColumn};
use sqlparser::ast;

use crate::binder::Binder;
use crate::query::{Rows, check_table_clauses, is_unordered};
use crate::relation::{columns_of, no_such_relation};
use crate::scalar::{coerce_or, is_keyword, is_null, not, round_time, row_fields, unnested};
use crate::scope::{Clause, Field, Level, Source, name_parts, refuse, simple_name};
use crate::syntax::{parse_expr, syntax_error};
use crate::{Statement, Write, WriteVerb};

/// The rows that an UPDATE or DELETE has found.
struct Found {
    plan: Logical,
    segment_id: Column,
    row_id: Column,
}

impl Found {
    fn delete(self, table: &Arc<Table>) -> Logical {
        Logical::Delete {
            input: Box::new(self.plan),
            table: table.clone(),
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

pub(crate) fn no_such_column(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::UNDEFINED_COLUMN,
        format!("column \"{name}\" of relation \"{}\" does not exist", table.name.name),
    )
}

pub(crate) fn column_position(table: &Table, name: &str) -> Result<usize> {
    table.columns.iter().position(|column| column.name == name).ok_or_else(|| no_such_column(table, name))
}

pub(crate) fn check_distinct_columns<'n>(names: impl IntoIterator<Item = &'n String>) -> Result<()> {
    match names.into_iter().duplicates().next() {
        Some(name) => {
            Err(SqlError::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")))
        }
        None => Ok(()),
    }
}

/// The positions of the columns in a list, or of all if there is none.
pub(crate) fn column_positions(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    check_distinct_columns(names)?;
    if names.is_empty() {
        Ok((0..table.columns.len()).collect())
    } else {
        names.iter().map(|name| column_position(table, name)).collect()
    }
}

fn assign(value: Expr, column: &TableColumn, what: &str) -> Result<Expr> {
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
    pub fn query_or_write(&mut self, query: &ast::Query) -> Result<Statement> {
        let (verb, name, returning) = match &*query.body {
            ast::SetExpr::Insert(ast::Statement::Insert(insert)) => {
                (WriteVerb::Insert, insert_target(insert)?, &insert.returning)
            }
            ast::SetExpr::Update(ast::Statement::Update(update)) => {
                (WriteVerb::Update, target(update_target(update)?)?.0, &update.returning)
            }
            ast::SetExpr::Delete(ast::Statement::Delete(delete)) => {
                (WriteVerb::Delete, target(delete_target(delete)?)?.0, &delete.returning)
            }
            ast::SetExpr::Select(select) if let Some(into) = &select.into => {
                return self.create_table_by_select(query, select, into);
            }
            _ => {
                let rows = self.query(query)?;
                return Ok(Statement::Query(self.finish(rows)?));
            }
        };
        let name = name_parts(name)?;
        let Relation::Table(table) = self.find_relation(&name)?.ok_or_else(|| no_such_relation(&name))? else {
            return Err(SqlError::unsupported("writing to a view"));
        };
        let (mode, privilege) = match verb {
            WriteVerb::Insert => (LockMode::Append, Privileges::INSERT),
            WriteVerb::Update => (LockMode::Modify, Privileges::UPDATE),
            _ => (LockMode::Modify, Privileges::DELETE),
        };
        self.lock(table.id, mode);
        self.require_on_rows(table.id, privilege);
        let rows = self.with_ctes(query.with.as_ref(), |binder| {
            binder.in_level(Level::default(), |binder| {
                let plan = match &*query.body {
                    ast::SetExpr::Insert(ast::Statement::Insert(insert)) => binder.insert(&table, insert)?,
                    ast::SetExpr::Update(ast::Statement::Update(update)) => binder.update(&table, update)?,
                    ast::SetExpr::Delete(ast::Statement::Delete(delete)) => {
                        let using = delete.using.as_deref().unwrap_or_default();
                        binder
                            .find_rows(&table, delete_target(delete)?, using, delete.selection.as_ref())?
                            .delete(&table)
                    }
                    _ => unreachable!("only writes come this far"),
                };
                let Some(items) = returning else { return Ok(binder.count_rows(plan)) };
                // The table's own constraints have read the new row.
                binder.usage.columns.clear();
                let outputs = binder.in_clause(Clause::Returning, |binder| binder.select_list(items))?;
                binder.require_select_if_target_is_read(&table);
                Ok(Rows { plan, outputs })
            })
        })?;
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
        let (query, changes) = (self.finish(rows)?, std::mem::take(&mut self.changes));
        Ok(Statement::Write(Write { verb, table, changes, query, returning }))
    }

    fn insert(&mut self, table: &Arc<Table>, insert: &ast::Insert) -> Result<Logical> {
        let names: Vec<_> = insert.columns.iter().map(simple_name).try_collect()?;
        let positions = column_positions(table, &names)?;
        let check_width = |width: usize| match width {
            _ if width > positions.len() => Err(syntax_error("INSERT has more expressions than target columns")),
            _ if width < names.len() => Err(syntax_error("INSERT has more target columns than expressions")),
            _ => Ok(()),
        };
        let (plan, given) = match insert.source.as_deref() {
            None => (Logical::unit(), Vec::new()),
            Some(query)
                if let ast::SetExpr::Values(values) = &*query.body
                    && query.with.is_none()
                    && is_unordered(query)? =>
            {
                check_width(values.rows.first().map_or(0, |row| row.content.len()))?;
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
        if let Some(alias) = &insert.table_alias {
            row.name = vec![alias.alias.value.clone()];
        }
        self.level().sources = vec![row];
        Ok(plan)
    }

    /// A value for a column, which may be the word DEFAULT.
    fn assigned(&mut self, value: &ast::Expr, column: &TableColumn) -> Result<Expr> {
        if is_keyword(unnested(value), "default") {
            self.default_of(column)
        } else {
            assign(self.scalar(value)?, column, "expression")
        }
    }

    pub fn default_of(&mut self, column: &TableColumn) -> Result<Expr> {
        let Some(sql) = &column.default else { return Ok(Expr::null(column.ty)) };
        let outer = std::mem::take(&mut self.levels);
        let value = parse_expr(sql).and_then(|default| self.standalone(Clause::Default, &default));
        self.levels = outer;
        assign(value?, column, "default expression")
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
        let (row, relation) = (row_of(table, &values), &table.name.name);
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
            let violated = not(self.check_condition(&check.sql, row.clone())?);
            checks.push(Check { violated, error: SqlError::new(SqlState::CHECK_VIOLATION, message) });
        }
        let input = Box::new(self.attach(plan, checks.iter().map(|check| &check.violated))?);
        Ok((Logical::Insert { input, table: table.clone(), values, checks }, row))
    }

    pub fn check_condition(&mut self, sql: &str, row: Source) -> Result<Expr> {
        let level = Level { sources: vec![row], ..Level::default() };
        self.in_level(level, |binder| binder.condition(Clause::Check, &parse_expr(sql)?))
    }

    /// Leaves the table as the level's first source, and the other FROM items after it.
    fn find_rows(
        &mut self,
        table: &Arc<Table>,
        spelled: &ast::TableWithJoins,
        others: &[ast::TableWithJoins],
        condition: Option<&ast::Expr>,
    ) -> Result<Found> {
        let alias = target(spelled)?.1;
        let names = columns_of(&Relation::Table(table.clone()));
        let (mut scan, source) = self.scan(table, &names, alias.map(|alias| alias.name.value.as_str()));
        let (segment_id, row_id) = (source.hidden[0].column, self.columns.add("row_id", Type::Int8));
        scan.columns.push((row_id, ScanColumn::RowId));
        self.level().sources.push(source.aliased(alias)?);
        let plan = self.cross_join_items(Some(Logical::Scan(scan)), others)?;
        let plan = self.where_clause(plan, condition)?;
        if table.distribution == Distribution::Replicated && reads(&plan, segment_id) {
            // Each segment finds the rows in its own copy, so each would change different ones.
            return Err(SqlError::unsupported("choosing the rows to change in a replicated table by gp_segment_id"));
        }
        self.require_select_if_target_is_read(table);
        Ok(Found { plan, segment_id, row_id })
    }

    fn update(&mut self, table: &Arc<Table>, update: &ast::Update) -> Result<Logical> {
        let others = match &update.from {
            None => &[][..],
            Some(ast::UpdateTableFromKind::AfterSet(others)) => others,
            Some(ast::UpdateTableFromKind::BeforeSet(_)) => {
                return Err(syntax_error("syntax error at or near \"FROM\""));
            }
        };
        let mut found = self.find_rows(table, &update.table, others, update.selection.as_ref())?;
        let mut values: Vec<_> = self.level().sources[0].fields.iter().map(|field| field.column).collect();
        let mut computed = Vec::new();
        for assignment in &update.assignments {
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
        let (plan, row) = self.store(found.delete(table).extend(computed), table, values)?;
        let target = &mut self.level().sources[0];
        (target.fields, target.hidden) = (row.fields, Vec::new());
        Ok(plan)
    }

    /// The positions that one item of SET assigns to, with their values.
    fn assignment(&mut self, table: &Table, assignment: &ast::Assignment) -> Result<Vec<(usize, Expr)>> {
        let ast::Assignment { target, value } = assignment;
        let position = |name| column_position(table, &name_parts(name)?.join("."));
        let (positions, fields): (Vec<_>, _) = match target {
            ast::AssignmentTarget::ColumnName(name) => (vec![position(name)?], Some(vec![value])),
            ast::AssignmentTarget::Tuple(names) => (names.iter().map(position).try_collect()?, row_fields(value)),
        };
        let mismatch = || Err(syntax_error("number of columns does not match number of values"));
        let columns = positions.iter().map(|position| &table.columns[*position]);
        let values: Vec<_> = match fields {
            Some(fields) if fields.len() != positions.len() => return mismatch(),
            Some(fields) => {
                fields.into_iter().zip(columns).map(|(field, column)| self.assigned(field, column)).try_collect()?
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

/// The name and alias of the table that an UPDATE or DELETE changes.
fn target(table: &ast::TableWithJoins) -> Result<(&ast::ObjectName, Option<&ast::TableAlias>)> {
    check_table_clauses(&table.relation)?;
    match &table.relation {
        ast::TableFactor::Table { name, alias, args: None, .. } if table.joins.is_empty() => Ok((name, alias.as_ref())),
        _ => Err(syntax_error("syntax error: only one table can be changed")),
    }
}

fn insert_target(insert: &ast::Insert) -> Result<&ast::ObjectName> {
    // There are no identity columns for OVERRIDING to apply to.
    #[rustfmt::skip]
    let ast::Insert {
        insert_token: _, optimizer_hints: _, table_alias: _, columns: _, source: _, returning: _, overriding: _, on,
        table: ast::TableObject::TableName(name), into: true, or: None, ignore: false, by_name: false, overwrite: false,
        partitioned: None, has_table_keyword: false, output: None, replace_into: false, priority: None,
        insert_alias: None, settings: None, format_clause: None, multi_table_insert_type: None,
        multi_table_into_clauses: _, multi_table_when_clauses: _, multi_table_else_clause: _, assignments, after_columns,
    } = insert else {
        return Err(SqlError::unsupported("this form of INSERT"));
    };
    refuse(on.is_some(), "ON CONFLICT")?;
    refuse(!assignments.is_empty() || !after_columns.is_empty(), "this form of INSERT")?;
    Ok(name)
}

fn update_target(update: &ast::Update) -> Result<&ast::TableWithJoins> {
    match update {
        #[rustfmt::skip]
        ast::Update {
            update_token: _, optimizer_hints: _, assignments: _, from: _, selection: _, returning: _, table, order_by,
            on_cluster: None, output: None, or: None, limit: None, settings: None,
        } if order_by.is_empty() => Ok(table),
        _ => Err(SqlError::unsupported("this form of UPDATE")),
    }
}

fn delete_target(delete: &ast::Delete) -> Result<&ast::TableWithJoins> {
    match delete {
        #[rustfmt::skip]
        ast::Delete {
            delete_token: _, optimizer_hints: _, using: _, selection: _, returning: _, tables, order_by,
            from: ast::FromTable::WithFromKeyword(from), on_cluster: None, output: None, limit: None, settings: None,
        } if tables.is_empty() && order_by.is_empty() && from.len() == 1 => Ok(&from[0]),
        _ => Err(SqlError::unsupported("this form of DELETE")),
    }
}
