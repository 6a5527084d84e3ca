//! A statement that writes: its table, locks and rights, and its RETURNING list.
//!
//! [`insert`] makes an INSERT's rows, [`update`] finds the rows to change or delete, and [`store`] checks and stores both kinds.

mod generated;
mod insert;
mod store;
mod update;
mod value;

use std::collections::HashSet;
use std::sync::Arc;

use expr::{Aggregate, Expr};
use model::catalog::{PolicyCommand, Privileges, Relation, Table};
use model::{LockMode, Result, SqlError, SqlState, Type};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::earlier_writes::unread_upserts;
use crate::partitions::holder_of;
use crate::query::Rows;
use crate::relation::{no_such_relation, without_partitions};
use crate::scope::{Clause, Field, Level, columns_of};
use crate::syntax::ast;
use crate::syntax::ast::MergeAction;
use crate::{Statement, Target, Write, WriteVerb};
pub(crate) use generated::refuse_generated;
pub(crate) use insert::NewRows;
pub(crate) use update::{Found, RowAddress, reads};
pub(crate) use value::assign;

impl Binder<'_> {
    pub fn write(&mut self, write: &ast::Write) -> Result<Statement> {
        self.writes.are_allowed_in_with = true;
        let (table, mut rows) = self.written_rows(write)?;
        let verb = match write.action {
            ast::WriteAction::Insert { .. } => WriteVerb::Insert,
            ast::WriteAction::Update { .. } => WriteVerb::Update,
            ast::WriteAction::Delete(_) => WriteVerb::Delete,
            ast::WriteAction::Merge(_) => WriteVerb::Merge,
        };
        self.finish_feed(&table, &mut rows.plan)?;
        let is_plain_insert = matches!(write.action, ast::WriteAction::Insert { on_conflict: None, .. });
        let numbers_rows = self.writes.feed.is_some() && !is_plain_insert;
        self.finish_write(verb, table, rows, write.returning.is_some() || numbers_rows).map(Statement::Write)
    }

    pub fn write_in_with(&mut self, write: &ast::Write) -> Result<Rows> {
        self.writes.has_any_in_with = true;
        let (_, rows) = self.nested(|binder| binder.written_rows(write))?;
        self.evaluate_returning(rows)
    }

    /// Has each RETURNING value that can fail computed for every row, even if nothing reads it. Its error undoes the write.
    fn evaluate_returning(&mut self, rows: Rows) -> Result<Rows> {
        let can_fail: Vec<_> = rows.outputs.iter().map(|(_, it)| it.can_fail() || self.deferred.any_in(it)).collect();
        if !can_fail.contains(&true) {
            return Ok(rows);
        }
        let (plan, fields) = self.materialize(rows)?;
        // Each test holds for any value, but the planner cannot tell that, and so keeps the value.
        let mut tests = Vec::new();
        for (field, _) in fields.iter().zip(can_fail).filter(|(_, can_fail)| *can_fail) {
            let nulls = expr::call("num_nulls", vec![field.column.into()])?;
            tests.push(expr::compare(expr::CompareOp::GtEq, nulls, Expr::bigint(0))?);
        }
        Ok(Rows::new(plan.fenced().filter(Expr::all(tests)).fenced(), fields))
    }

    /// Outputs the RETURNING list, or else the number of rows.
    fn written_rows(&mut self, write: &ast::Write) -> Result<(Arc<Table>, Rows)> {
        let ast::Write { with, table: name, only, alias, action, returning, assigned_field, position } = write;
        self.refuse_writing_to_system(name)?;
        let alias = alias.as_ref();
        let is_plain_insert = matches!(action, ast::WriteAction::Insert { on_conflict: None, .. });
        let table = match self.find_relation(name)?.ok_or_else(|| no_such_relation(name).at(*position))? {
            ty if ty.is_composite() => return Err(crate::relation::wrong_kind(ty.name(), "table")),
            Relation::View(_) => return Err(SqlError::unsupported("writing to a view")),
            Relation::Table(table) if table.external.is_some() && is_plain_insert => table,
            _ if *only => without_partitions(&self.table(name)?),
            _ => self.table(name)?,
        };
        if let Some((column, field)) = assigned_field {
            let ty = table.columns[column.position_in(&table)?].ty;
            let ast::ColumnName { name: column, position } = column;
            let message = format!(
                "cannot assign to field \"{field}\" of column \"{column}\" because its type {ty} is not a composite type"
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).at(*position));
        }
        let mode = match action {
            ast::WriteAction::Insert { .. } => LockMode::Append,
            // It changes every row.
            ast::WriteAction::Update { search, .. } | ast::WriteAction::Delete(search)
                if search.condition.is_none() =>
            {
                LockMode::Modify
            }
            // The partitions whose rows change are locked once it is known which they are.
            ast::WriteAction::Update { .. } | ast::WriteAction::Delete(_) if table.partitioning.is_declared() => {
                LockMode::IntendModifyRows
            }
            _ => LockMode::ModifyRows,
        };
        self.lock(table.id, mode);
        self.require_rights_for(&table, action);
        let is_for_client = self.writes.are_allowed_in_with;
        let root_of = |id| self.catalog.root_table(id).map(|root| root.id);
        let is_of_same_table =
            |upsert: &ast::Write| self.table(&upsert.table).is_ok_and(|it| root_of(it.id) == root_of(table.id));
        let precedes_upsert = is_for_client
            && !matches!(action, ast::WriteAction::Merge(_))
            && with.iter().flat_map(unread_upserts).any(is_of_same_table);
        let rows = self.with_ctes(with.as_ref(), |binder| {
            binder.writing_to(&table, |binder| {
                let mut order = Vec::new();
                let mut old = None;
                binder.writes.earlier.is_in_with = !is_for_client;
                binder.writes.earlier.returns_keys = !is_for_client || precedes_upsert;
                let plan = match action {
                    ast::WriteAction::Insert { columns, rows, on_conflict } => {
                        // A plain INSERT passes its rows' order on by itself, but the joins of ON CONFLICT do not.
                        let is_ordered = (is_for_client || on_conflict.is_some()) && returning.is_some();
                        let rows =
                            binder.new_rows(&table, columns, rows.as_ref(), is_ordered || on_conflict.is_some())?;
                        binder.writes.is_one_row = rows.plan.has_at_most_one_row();
                        let rows = match on_conflict {
                            Some(clause) => binder.insert_on_conflict(&table, alias, rows, clause)?,
                            None => binder.store_rows(rows, &table)?,
                        };
                        if binder.writes.feed.is_some() && on_conflict.is_some() {
                            return Ok(Rows {
                                plan: rows.plan,
                                outputs: vec![("row".to_owned(), rows.order[0].expr.clone())],
                            });
                        }
                        old = binder.writes.earlier.upserted.take();
                        let row = binder.row_of(&table, &rows.values);
                        binder.level().sources = vec![row.aliased(alias)?];
                        order.extend(rows.order.into_iter().filter(|_| is_ordered));
                        rows.plan
                    }
                    _ if binder.writes.feed.is_some() => {
                        let (plan, columns) = binder.feed_of_changes(&table, alias, action)?;
                        let outputs = ["row", "count"].into_iter().zip(columns);
                        let outputs = outputs.map(|(name, column)| (name.to_owned(), column.into())).collect();
                        return Ok(Rows { plan, outputs });
                    }
                    ast::WriteAction::Update { assignments, search } => {
                        let found = binder.find_rows(&table, alias, search, PolicyCommand::Update)?;
                        let old = old.insert(columns_of(&binder.level().sources[0].fields));
                        if let Some(items) = returning.as_ref().filter(|_| binder.parameter_uses.is_in_postgres_order) {
                            binder.in_clause(Clause::Returning, |binder| binder.returning_list(items))?;
                        }
                        binder.update(&table, found, old.clone(), assignments)?
                    }
                    ast::WriteAction::Delete(search) => {
                        let found = binder.find_rows(&table, alias, search, PolicyCommand::Delete)?;
                        let old = old.insert(columns_of(&binder.level().sources[0].fields));
                        let searched = found.table.clone();
                        let deleted = binder.delete_rows(found);
                        binder.track_removed_keys(deleted, &searched, old, None)?
                    }
                    ast::WriteAction::Merge(merge) => binder.merge(&table, alias, merge)?,
                };
                let Some(items) = returning else {
                    if !precedes_upsert && (is_for_client || !binder.writes.earlier.has_last_writes) {
                        return Ok(binder.count_rows(plan));
                    }
                    let row = columns_of(&binder.level().sources[0].fields);
                    let new = (!matches!(action, ast::WriteAction::Delete(_))).then_some(&row[..]);
                    let outputs = binder.writes.earlier.returned_keys(&binder.catalog, &table, old.as_deref(), new);
                    return Ok(Rows { plan, outputs });
                };
                // The table's own constraints have read the new row.
                binder.usage.columns.clear();
                let relied_on = binder.relied_on.len();
                let table_id = binder.columns.add("tableoid", Type::Oid);
                let hidden = &mut binder.level().sources[0].hidden;
                hidden.retain(|field| field.name != "tableoid");
                hidden.push(Field { name: "tableoid".to_owned(), column: table_id });
                let mut outputs = binder.in_clause(Clause::Returning, |binder| binder.returning_list(items))?;
                let plan = match binder.usage.columns.contains(&table_id.id) {
                    true => plan
                        .extend(vec![(table_id, holder_of(&table, &columns_of(&binder.level().sources[0].fields))?)]),
                    false => plan,
                };
                // A function in RETURNING is called once the row has been written.
                binder.writes.is_one_row &= binder.relied_on.len() == relied_on;
                binder.require_select_if_target_is_read(&table);
                if !is_for_client || precedes_upsert {
                    let row = columns_of(&binder.level().sources[0].fields);
                    let new = (!matches!(action, ast::WriteAction::Delete(_))).then_some(&row[..]);
                    outputs.extend(binder.writes.earlier.returned_keys(&binder.catalog, &table, old.as_deref(), new));
                }
                if order.is_empty() {
                    return Ok(Rows { plan, outputs });
                }
                // Clients such as Django pair the rows that come back with those that they sent, by position.
                let input = Box::new(binder.attach(plan, outputs.iter().map(|(_, output)| output))?);
                Ok(Rows { plan: Logical::Sort { input, keys: order }, outputs })
            })
        })?;
        Ok((table, if precedes_upsert && returning.is_none() { self.count_rows(rows.plan) } else { rows }))
    }

    /// Binds a write in a level of its own, and applies its table's policies.
    fn writing_to(&mut self, table: &Table, bind: impl FnOnce(&mut Self) -> Result<Rows>) -> Result<Rows> {
        self.writes.reads_target = false;
        let mut rows = self.in_level(Level::default(), bind)?;
        self.guard_write(&mut rows.plan, table)?;
        Ok(rows)
    }

    fn require_rights_for(&mut self, table: &Table, action: &ast::WriteAction) {
        let of_clause = |when: &ast::When| match when.action {
            MergeAction::Nothing => Privileges::SELECT,
            MergeAction::Delete => Privileges::DELETE,
            MergeAction::Update(_) => Privileges::UPDATE,
            MergeAction::Insert(..) => Privileges::INSERT,
        };
        let needed = match action {
            ast::WriteAction::Insert { .. } => Privileges::INSERT,
            ast::WriteAction::Update { .. } => Privileges::UPDATE,
            ast::WriteAction::Delete(_) => Privileges::DELETE,
            ast::WriteAction::Merge(merge) => merge.clauses.iter().map(of_clause).collect(),
        };
        needed.iter().for_each(|privilege| self.require_on_columns(table.id, privilege, &[]));
    }

    pub fn count_rows(&mut self, plan: Logical) -> Rows {
        let count = self.field("count".to_owned(), Type::Int8);
        Rows::new(plan.aggregate(Vec::new(), vec![(count.column, Aggregate::count_rows())]), vec![count])
    }

    pub fn finish_write(
        &mut self,
        verb: WriteVerb,
        table: Arc<Table>,
        mut rows: Rows,
        returning: bool,
    ) -> Result<Write> {
        self.defer_referential_checks(&mut rows.plan)?;
        let query = self.finish(rows)?;
        if self.writes.has_any_in_with && query.root.export().is_some() {
            return Err(SqlError::unsupported("writing to files in a statement that has writes in WITH"));
        }
        let mut targets = std::mem::take(&mut self.writes.targets);
        targets
            .iter_mut()
            .for_each(|target| target.is_one_row = self.writes.is_one_row && !self.writes.has_any_in_with);
        // No part of a statement sees the rows that another part writes.
        targets.iter_mut().filter(|_| self.writes.has_any_in_with).for_each(|target| target.arbiters.clear());
        let has_writes_in_with = self.writes.has_any_in_with;
        Ok(Write { verb, table, changes: Vec::new(), query, returning, has_writes_in_with, targets })
    }

    /// Notes that the statement writes to a table. It may have only some of its partitions.
    pub fn target_of(&mut self, table: &Arc<Table>) -> &mut Target {
        let covers = |other: &Arc<Table>| {
            let storages: HashSet<_> = other.storages().collect();
            other.id == table.id && table.storages().all(|storage| storages.contains(&storage))
        };
        let position = self.writes.targets.iter().position(|target| covers(&target.table)).unwrap_or_else(|| {
            let root = self.catalog.root_table(table.id).map_or(table.id, |root| root.id);
            self.writes.targets.push(Target {
                table: table.clone(),
                root,
                keys: Vec::new(),
                arbiters: Vec::new(),
                searched_keys: Vec::new(),
                conflict_keys: Vec::new(),
                proposed: Vec::new(),
                recorded_keys: None,
                matched_by: None,
                references: Vec::new(),
                referrers: Vec::new(),
                may_cascade: false,
                orphans: Vec::new(),
                is_one_row: false,
                deletes: false,
                frees_keys: false,
            });
            self.writes.targets.len() - 1
        });
        &mut self.writes.targets[position]
    }
}
