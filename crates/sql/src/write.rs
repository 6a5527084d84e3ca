//! INSERT, UPDATE and DELETE.
//!
//! Stored rows never change. An UPDATE deletes each row and inserts its successor, so it reads every column, and a
//! new distribution key needs nothing special. All rows reach a table through `checked_insert`, which enforces NOT
//! NULL and CHECK. Keys are checked by the session once the rows are stored, for which each [`Target`] lists them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use expr::{Aggregate, Coercion, Column, Expr, SortKey};
use itertools::Itertools;
use model::catalog::{Distribution, Identity, PolicyCommand, Privileges, Relation, Table, TableColumn};
use model::{ColumnNumber, LockMode, Result, SqlError, SqlState, Type};
use plan::logical::{Check, Logical, ScanColumn};
use plan::{RowOrder, WindowFunction};

use crate::binder::Binder;
use crate::branches::Branch;
use crate::column_names::{column_position, column_positions};
use crate::earlier_writes::unread_upserts;
use crate::feed::FeedRow;
use crate::partitions::holder_of;
use crate::query::Rows;
use crate::relation::{no_such_relation, without_partitions};
use crate::scalar::{coerce_or, is_expansion, is_null, not, round_time};
use crate::scope::{Clause, Field, Level, Source, WholeRow, columns_of};
use crate::syntax::ast::{MergeAction, Overriding};
use crate::syntax::{ast, syntax_error};
use crate::{Statement, Target, Write, WriteVerb};

/// The columns that say where a stored row is.
#[derive(Clone, Copy)]
pub(crate) struct RowAddress {
    pub segment_id: Column,
    pub row_id: Column,
}

/// The rows that an UPDATE or DELETE has found.
pub(crate) struct Found {
    pub plan: Logical,
    /// The target, with only the partitions that were searched.
    pub table: Arc<Table>,
    pub address: RowAddress,
    /// The error for a row that is found twice, if that is one.
    pub if_repeated: Option<SqlError>,
}

/// The rows of an INSERT.
pub(crate) struct NewRows {
    pub plan: Logical,
    /// One for each of the table's columns.
    pub values: Vec<Column>,
    /// The order in which PostgreSQL would take them, if that is known and matters. Each key is a column.
    pub order: Vec<SortKey>,
}

impl RowAddress {
    pub fn in_branch(self, branch: &Branch) -> RowAddress {
        RowAddress { segment_id: branch.column(self.segment_id), row_id: branch.column(self.row_id) }
    }

    /// Each segment finds the rows in its own copy of a replicated table, so by its id each would change different ones.
    pub fn check_same_in_every_copy(self, table: &Table, search: &Logical) -> Result<()> {
        if table.distribution == Distribution::Replicated && reads(search, self.segment_id) {
            return Err(SqlError::unsupported("choosing the rows to change in a replicated table by gp_segment_id"));
        }
        Ok(())
    }
}

/// Whether any expression of the plan, or of a subquery in it, uses the column.
pub(crate) fn reads(plan: &Logical, column: Column) -> bool {
    let is_computed_from = |expr: &&Expr| expr.columns().contains(&column.id);
    let mut is_read = false;
    plan.visit(&mut |node| {
        is_read |= match node {
            Logical::Project { exprs, .. } => {
                exprs.iter().any(|(made, expr)| *made != column && is_computed_from(&expr))
            }
            _ => node.exprs().iter().any(is_computed_from),
        }
    });
    is_read
}

/// Whether a condition computes unconstrained numerics, from nothing but constants and these columns of numbers.
fn is_arithmetic_on(condition: &Expr, columns: &[Column]) -> bool {
    let mut computes = false;
    let mut is_plain = !columns.is_empty() && !condition.is_volatile() && !condition.needs_coordinator();
    condition.visit(&mut |part| {
        computes |= matches!(part, Expr::Call { ty: Type::Numeric, .. });
        is_plain &= part.ty().is_exact_number() || part.ty() == Type::Bool;
        is_plain &= !matches!(part, Expr::Column(column) if !columns.contains(column));
    });
    computes && is_plain
}

fn is_always_generated(table: &Table, position: usize) -> bool {
    matches!(table.identity(table.columns[position].number), Some((_, Identity::Always)))
}

/// Whether a column's default comes from a sequence.
fn takes_default_in_turn(table: &Table, position: usize, default: &Expr) -> bool {
    table.identity(table.columns[position].number).is_some() || default.moves_sequence()
}

fn generated_always(message: String, column: &TableColumn) -> SqlError {
    SqlError::new(SqlState::GENERATED_ALWAYS, message)
        .detail(format!("Column \"{}\" is an identity column defined as GENERATED ALWAYS.", column.name))
}

/// Whether a value that an INSERT gives for a column is stored. If not, the column gets its default.
fn takes_value(table: &Table, position: usize, overriding: Option<Overriding>) -> Result<bool> {
    let column = &table.columns[position];
    if overriding.is_none() && is_always_generated(table, position) {
        let message = format!("cannot insert a non-DEFAULT value into column \"{}\"", column.name);
        return Err(generated_always(message, column).hint("Use OVERRIDING SYSTEM VALUE to override."));
    }
    Ok(overriding != Some(Overriding::UserValue) || table.identity(column.number).is_none())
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
    Source {
        name: vec![table.name.schema.clone(), table.name.name.clone()],
        row: WholeRow::OfRelation(table.id),
        ..Source::anonymous(fields.collect())
    }
}

impl Binder<'_> {
    pub fn write(&mut self, write: &ast::Write) -> Result<Statement> {
        self.writes.are_allowed_in_with = true;
        let (table, rows) = self.written_rows(write)?;
        let verb = match write.action {
            ast::WriteAction::Insert { .. } => WriteVerb::Insert,
            ast::WriteAction::Update { .. } => WriteVerb::Update,
            ast::WriteAction::Delete(_) => WriteVerb::Delete,
            ast::WriteAction::Merge(_) => WriteVerb::Merge,
        };
        self.check_feed(&table, &rows.plan)?;
        let numbers_rows =
            self.writes.feed.is_some() && matches!(write.action, ast::WriteAction::Insert { on_conflict: Some(_), .. });
        self.finish_write(verb, table, rows, write.returning.is_some() || numbers_rows).map(Statement::Write)
    }

    pub fn write_in_with(&mut self, write: &ast::Write) -> Result<Rows> {
        self.writes.has_any_in_with = true;
        let (_, rows) = self.nested(|binder| binder.written_rows(write))?;
        self.evaluate_returning(rows)
    }

    /// Has each RETURNING value that can fail computed for every row, even if nothing reads it. Its error undoes the write.
    fn evaluate_returning(&mut self, rows: Rows) -> Result<Rows> {
        let can_fail: Vec<_> = rows.outputs.iter().map(|(_, it)| it.can_fail() || self.has_deferred(it)).collect();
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
            Relation::View(_) => return Err(SqlError::unsupported("writing to a view")),
            Relation::Table(table) if table.external.is_some() && is_plain_insert => table,
            _ if *only => without_partitions(&self.table(name)?),
            _ => self.table(name)?,
        };
        if let Some((column, field)) = assigned_field {
            let ty = table.columns[column_position(&table, column)?].ty;
            let message = format!(
                "cannot assign to field \"{field}\" of column \"{column}\" because its type {ty} is not a composite type"
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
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
                        binder.level().sources = vec![row_of(&table, &rows.values).aliased(alias)?];
                        order.extend(rows.order.into_iter().filter(|_| is_ordered));
                        rows.plan
                    }
                    ast::WriteAction::Update { assignments, search } => {
                        let found = binder.find_rows(&table, alias, search, PolicyCommand::Update)?;
                        let old = old.insert(columns_of(&binder.level().sources[0].fields));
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
        Ok(Write { verb, table, changes: Vec::new(), query, returning, targets })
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
                conflict_keys: Vec::new(),
                proposed: Vec::new(),
                matched_by: None,
                references: Vec::new(),
                referrers: Vec::new(),
                may_cascade: false,
                orphans: Vec::new(),
                is_one_row: false,
                deletes: false,
            });
            self.writes.targets.len() - 1
        });
        &mut self.writes.targets[position]
    }

    /// Notes that the statement stores new values in some of a table's columns.
    fn note_new_values(&mut self, table: &Arc<Table>, is_new: impl Fn(&ColumnNumber) -> bool) {
        let keys = &mut self.target_of(table).keys;
        for key in table.enforced_keys().filter(|key| key.columns.iter().any(&is_new)) {
            keys.extend((!keys.contains(&key.id)).then_some(key.id));
        }
    }

    fn new_rows(
        &mut self,
        table: &Arc<Table>,
        columns: &ast::InsertColumns,
        rows: Option<&ast::Query>,
        needs_order: bool,
    ) -> Result<NewRows> {
        column_positions(table, &columns.names)?;
        let mut order = Vec::new();
        let (plan, given) = match rows {
            None => (Logical::unit(), Vec::new()),
            Some(query @ ast::Query { identity: _, with: None, body: ast::Body::Values(values), ordering })
                if ordering.is_empty() =>
            {
                let mut positions = self.inserted_positions(table, columns, values[0].len())?;
                let mut early = match &values[..] {
                    [row]
                        if self.writes.feed.is_none()
                            && self.may_call_after_defaults()
                            && !row.iter().any(is_expansion) =>
                    {
                        self.in_column_order(table, columns, &positions, row)?
                    }
                    _ => BTreeMap::new(),
                };
                let repeats = self.writes.feed.as_ref().map_or(1, |feed| feed.rows);
                let takes_defaults = values.len() * repeats > 1 && self.may_use_sequences(query)?;
                let written = positions.clone();
                let mut rows = Vec::new();
                for repeat in 0..repeats {
                    self.set_feed_row(|| FeedRow::At(repeat));
                    positions.clone_from(&written);
                    rows.extend(if takes_defaults {
                        self.rows_with_their_defaults(table, columns, &mut positions, values)?
                    } else {
                        self.value_rows(values, |binder, n, value| match early.remove(&positions[n]) {
                            Some(bound) => Ok(bound),
                            None => binder.inserted_value(table, positions[n], columns.overriding, value),
                        })?
                    });
                }
                let mut given = Vec::from_iter(early);
                let stored = positions.iter().map(|position| &table.columns[*position]);
                let mut made: Vec<_> = stored.map(|column| self.columns.add(&column.name, column.ty)).collect();
                given.extend(positions.into_iter().zip(made.iter().map(|column| Expr::Column(*column))));
                if needs_order && rows.len() > 1 {
                    let ordinal = self.columns.add("ordinal", Type::Int8);
                    made.push(ordinal);
                    rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(Expr::bigint(number)));
                    order.push(SortKey { expr: ordinal.into(), descending: false, nulls_first: false });
                }
                (self.plan_values(made, rows)?, given)
            }
            Some(query) => {
                let Rows { mut plan, outputs } = self.query(query)?;
                let mut given = Vec::new();
                for (position, (_, value)) in
                    self.inserted_positions(table, columns, outputs.len())?.into_iter().zip(outputs)
                {
                    let value = assign(value, &table.columns[position], "expression")?;
                    given.extend(takes_value(table, position, columns.overriding)?.then_some((position, value)));
                }
                if needs_order && plan.row_order() != RowOrder::Unspecified {
                    let ordinal;
                    (plan, ordinal) = self.number_rows(plan, WindowFunction::RowNumber, Vec::new(), Vec::new());
                    order.push(SortKey { expr: ordinal, descending: false, nulls_first: false });
                }
                (plan, given)
            }
        };
        let row = table.columns.iter().map(|column| column.name.as_str()).zip(self.with_defaults(table, given)?);
        let (plan, mut values) =
            self.project(plan, row.chain(order.iter().map(|key| ("ordinal", key.expr.clone()))))?;
        let ordinals = values.split_off(table.columns.len());
        order.iter_mut().zip(ordinals).for_each(|(key, ordinal)| key.expr = ordinal.into());
        Ok(NewRows { plan, values, order })
    }

    /// The positions of the columns that an INSERT of rows this wide fills.
    fn inserted_positions(&mut self, table: &Table, columns: &ast::InsertColumns, width: usize) -> Result<Vec<usize>> {
        let mut positions = column_positions(table, &columns.names)?;
        if width > positions.len() {
            return Err(syntax_error("INSERT has more expressions than target columns"));
        }
        if width < columns.names.len() {
            return Err(syntax_error("INSERT has more target columns than expressions"));
        }
        positions.truncate(width);
        self.require_on_positions(table, Privileges::INSERT, positions.iter().copied());
        Ok(positions)
    }

    /// The positions that one row of VALUES fills, with its values.
    pub fn inserted_row(
        &mut self,
        table: &Table,
        columns: &ast::InsertColumns,
        values: &[ast::Expr],
    ) -> Result<Vec<(usize, Expr)>> {
        let positions = self.inserted_positions(table, columns, values.len())?;
        let bind = |(position, value)| Ok((position, self.inserted_value(table, position, columns.overriding, value)?));
        positions.into_iter().zip(values).map(bind).collect()
    }

    fn inserted_value(
        &mut self,
        table: &Table,
        position: usize,
        overriding: Option<Overriding>,
        value: &ast::Expr,
    ) -> Result<Expr> {
        let is_taken = value.kind != ast::ExprKind::Default && takes_value(table, position, overriding)?;
        let default = ast::ExprKind::Default.into();
        self.assigned(if is_taken { value } else { &default }, table, &table.columns[position])
    }

    /// A value for a column, which may be the word DEFAULT.
    fn assigned(&mut self, value: &ast::Expr, table: &Table, column: &TableColumn) -> Result<Expr> {
        if value.kind == ast::ExprKind::Default {
            self.default_in(table, column)
        } else {
            assign(self.scalar(value)?, column, "expression")
        }
    }

    /// A column's default, or its next identity.
    pub fn default_in(&mut self, table: &Table, column: &TableColumn) -> Result<Expr> {
        // Only a partition can have a default for an identity column.
        match table.identity(column.number).filter(|_| column.default.is_none()) {
            Some((sequence, _)) => assign(self.next_identity(sequence)?, column, "expression"),
            None => self.default_of(column),
        }
    }

    /// Binds the only row of VALUES and the defaults between its values in the order of the table's columns, which is
    /// the order in which PostgreSQL makes their calls.
    fn in_column_order(
        &mut self,
        table: &Table,
        columns: &ast::InsertColumns,
        positions: &[usize],
        row: &[ast::Expr],
    ) -> Result<BTreeMap<usize, Expr>> {
        let written: BTreeMap<_, _> = positions.iter().copied().zip(row).collect();
        let end = written.keys().last().map_or(0, |last| last + 1);
        let mut bound = BTreeMap::new();
        self.in_level(Level { clause: Clause::Values, ..Level::default() }, |binder| {
            for position in 0..end {
                let default = ast::ExprKind::Default.into();
                let written = written.get(&position).copied().unwrap_or(&default);
                bound.insert(position, binder.value_in_turn(table, position, columns.overriding, written)?);
            }
            Ok(bound)
        })
    }

    /// Binds several rows of VALUES, each followed by the defaults that it takes from sequences, as PostgreSQL computes
    /// them. The columns of those are added to `positions`.
    fn rows_with_their_defaults(
        &mut self,
        table: &Table,
        columns: &ast::InsertColumns,
        positions: &mut Vec<usize>,
        values: &[Vec<ast::Expr>],
    ) -> Result<Vec<Vec<Expr>>> {
        let mut omitted = Vec::new();
        for position in (0..table.columns.len()).filter(|position| !positions.contains(position)) {
            let default = self.default_in(table, &table.columns[position])?;
            omitted.extend(takes_default_in_turn(table, position, &default).then_some(position));
        }
        let mut defaults = Vec::new();
        let mut rows = self.value_rows(values, |binder, n, value| {
            let value = binder.value_in_turn(table, positions[n], columns.overriding, value)?;
            if n + 1 == positions.len() {
                let default =
                    |position: &usize| binder.value_in_turn(table, *position, None, &ast::ExprKind::Default.into());
                defaults.push(omitted.iter().map(default).collect::<Result<Vec<_>>>()?);
            }
            Ok(value)
        })?;
        rows.iter_mut().zip(defaults).for_each(|(row, defaults)| row.extend(defaults));
        positions.extend(omitted);
        Ok(rows)
    }

    /// A value of VALUES. If it is a default that moves a sequence, it is computed before the interpreted calls that follow.
    fn value_in_turn(
        &mut self,
        table: &Table,
        position: usize,
        overriding: Option<Overriding>,
        written: &ast::Expr,
    ) -> Result<Expr> {
        let value = self.inserted_value(table, position, overriding, written)?;
        let is_effect = written.kind == ast::ExprKind::Default
            && takes_default_in_turn(table, position, &value)
            && !self.writes.has_any_in_with;
        if is_effect { self.as_earlier_effect(value) } else { Ok(value) }
    }

    /// A value for each column, given those at some positions.
    pub fn with_defaults(&mut self, table: &Table, given: Vec<(usize, Expr)>) -> Result<Vec<Expr>> {
        let mut values = vec![None; table.columns.len()];
        given.into_iter().for_each(|(position, value)| values[position] = Some(value));
        let complete = |(column, value): (_, Option<_>)| value.map_or_else(|| self.default_in(table, column), Ok);
        table.columns.iter().zip(values).map(complete).collect()
    }

    /// Stores rows that have values for the columns at some positions.
    pub fn store_with_defaults(
        &mut self,
        plan: Logical,
        table: &Arc<Table>,
        given: Vec<(usize, Expr)>,
    ) -> Result<(Logical, Source)> {
        let row = table.columns.iter().map(|column| column.name.as_str()).zip(self.with_defaults(table, given)?);
        let (plan, values) = self.project(plan, row)?;
        self.store(plan, table, values)
    }

    pub fn store_rows(&mut self, rows: NewRows, table: &Arc<Table>) -> Result<NewRows> {
        Ok(NewRows { plan: self.store(rows.plan, table, rows.values.clone())?.0, ..rows })
    }

    pub fn store(&mut self, plan: Logical, table: &Arc<Table>, values: Vec<Column>) -> Result<(Logical, Source)> {
        self.note_new_values(table, |_| true);
        let (plan, row) = self.checked_insert(plan, table, values.clone(), &[])?;
        Ok((self.track_references(plan, table, None, &values)?, row))
    }

    /// `old` is the row that this one replaces, if any.
    fn checked_insert(
        &mut self,
        plan: Logical,
        table: &Arc<Table>,
        values: Vec<Column>,
        old: &[Column],
    ) -> Result<(Logical, Source)> {
        let row = row_of(table, &values);
        for (stored, value) in table.columns.iter().zip(&values) {
            self.columns.set_modifier(*value, Some((stored.ty, stored.second_digits)));
        }
        let mut checks = self.row_checks(table, &values, old)?;
        checks.extend(self.partition_checks(table, &values)?);
        let input = Box::new(self.prepare_for_checks(plan, &mut checks)?);
        let export = self.export_of(table)?;
        Ok((
            Logical::Insert { input, table: table.clone(), values, checks, replaces: None, export, relocation: None },
            row,
        ))
    }

    /// Adds the columns that an insert of these rows needs for its checks.
    pub fn prepare_for_checks(&mut self, plan: Logical, checks: &mut [Check]) -> Result<Logical> {
        let plan = self.attach(plan, checks.iter().map(|check| &check.violated))?;
        // An insert runs on the segments, so it is handed the verdicts that only the coordinator can give.
        let mut verdicts = Vec::new();
        for check in checks.iter_mut().filter(|check| check.violated.needs_coordinator()) {
            let verdict = self.columns.add("violated", Type::Bool);
            verdicts.push((verdict, std::mem::replace(&mut check.violated, verdict.into())));
        }
        Ok(if verdicts.is_empty() { plan } else { plan.extend(verdicts) })
    }

    /// Stores rows that a change of definition moves. It evaluates no CHECK, which is left to a [`crate::Validation`].
    pub fn store_moved(&mut self, plan: Logical, table: &Arc<Table>, row: Vec<Expr>) -> Result<Logical> {
        let (plan, values) = self.project(plan, table.columns.iter().map(|column| column.name.as_str()).zip(row))?;
        self.note_new_values(table, |_| true);
        let checks = Self::null_checks(table, &values);
        Ok(Logical::Insert {
            input: Box::new(plan),
            table: table.clone(),
            values,
            checks,
            replaces: None,
            export: None,
            relocation: None,
        })
    }

    fn null_checks(table: &Table, values: &[Column]) -> Vec<Check> {
        let relation = &table.name.name;
        let mut checks = Vec::new();
        for (stored, value) in table.columns.iter().zip(values).filter(|(stored, _)| stored.not_null) {
            let message = format!(
                "null value in column \"{}\" of relation \"{relation}\" violates not-null constraint",
                stored.name
            );
            checks.push(Check {
                violated: is_null((*value).into()),
                error: SqlError::new(SqlState::NOT_NULL_VIOLATION, message)
                    .table(&table.name.schema, relation)
                    .column(&stored.name),
            });
        }
        checks
    }

    /// NOT NULL and CHECK, for a row with these values. `old` is the row that it replaces, if any.
    pub fn row_checks(&mut self, table: &Table, values: &[Column], old: &[Column]) -> Result<Vec<Check>> {
        let relation = &table.name.name;
        let mut checks = Self::null_checks(table, values);
        for check in table.checks.iter().sorted_by_key(|check| &check.name) {
            let message = format!("new row for relation \"{relation}\" violates check constraint \"{}\"", check.name);
            let stable_values = self.modifiers.stable_values;
            let violated = not(self.check_condition(table, &check.condition, row_of(table, values))?);
            // A call such as `txid_current()` has become a constant by now.
            let may_vary = self.modifiers.stable_values > stable_values || check.condition.routines().next().is_some();
            // The row passed when it was stored. If that was below cluster version 3, it passed with rounded results.
            if !check.is_unvalidated && !may_vary && is_arithmetic_on(&violated, old) {
                continue;
            }
            let error = SqlError::new(SqlState::CHECK_VIOLATION, message).table(&table.name.schema, relation);
            checks.push(Check { violated, error: error.constraint(&check.name) });
        }
        Ok(checks)
    }

    pub fn scan_to_change(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
    ) -> Result<(Logical, Source, RowAddress)> {
        let (mut scan, mut source) = self.scan(table, alias.map(|alias| alias.name.as_str()));
        source.row = WholeRow::OfRelation(table.id);
        let address =
            RowAddress { segment_id: source.hidden[0].column, row_id: self.columns.add("row_id", Type::Int8) };
        scan.columns.push((address.row_id, ScanColumn::RowId));
        Ok((Logical::Scan(scan), source.aliased(alias)?, address))
    }

    /// Leaves the table as the level's first source, and the other FROM items after it.
    fn find_rows(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        search: &ast::Search,
        command: PolicyCommand,
    ) -> Result<Found> {
        let (scan, source, address) = self.scan_to_change(table, alias)?;
        self.writes.search = Some((address.row_id, Some(command)));
        self.level().sources.push(source);
        let plan = self.cross_join_items(Some(scan), &search.others)?;
        let mut plan = self.where_clause(plan, search.condition.as_ref())?;
        address.check_same_in_every_copy(table, &plan)?;
        self.require_select_if_target_is_read(table);
        let table = self.lock_searched_partitions(&mut plan, table, address.row_id);
        let (plan, address) = self.choose_for_all_copies(plan, &table, address)?;
        Ok(Found { plan, table, address, if_repeated: None })
    }

    pub fn delete_rows(&mut self, found: Found) -> Logical {
        let Found { plan, table, address: RowAddress { segment_id, row_id }, if_repeated } = found;
        self.target_of(&table).deletes = true;
        Logical::Delete { input: Box::new(plan), table, segment_id, row_id, if_repeated }
    }

    fn update(
        &mut self,
        table: &Arc<Table>,
        found: Found,
        old: Vec<Column>,
        assignments: &[ast::Assignment],
    ) -> Result<Logical> {
        let assigned = self.assignments(table, assignments)?;
        let (plan, row) = self.replace_rows(found, table, old, assigned)?;
        let target = &mut self.level().sources[0];
        (target.fields, target.hidden) = (row.fields, Vec::new());
        Ok(plan)
    }

    /// Deletes the rows, whose columns are `values`, and stores them again with other values at some positions.
    pub fn replace_rows(
        &mut self,
        mut found: Found,
        table: &Arc<Table>,
        mut values: Vec<Column>,
        assigned: BTreeMap<usize, Expr>,
    ) -> Result<(Logical, Source)> {
        let is_new = |number: &ColumnNumber| assigned.keys().any(|position| table.columns[*position].number == *number);
        let may_move = table.partitioning.key_columns().iter().any(is_new);
        if may_move {
            self.lock(table.id, LockMode::Append);
        }
        let table = &if may_move { table.clone() } else { found.table.clone() };
        self.note_new_values(table, is_new);
        let old = values.clone();
        let mut computed = Vec::new();
        for (position, value) in assigned {
            let column = &table.columns[position];
            values[position] = self.columns.add(&column.name, column.ty);
            computed.push((values[position], value));
        }
        // Each copy of a replicated table finds its own rows, so what could differ between them comes after the delete.
        let is_replicated = table.distribution == Distribution::Replicated;
        let (late, early): (Vec<_>, Vec<_>) = computed
            .iter()
            .map(|(_, value)| value)
            .partition(|it| is_replicated && self.waits_for(it, |it| it.is_volatile() || it.needs_coordinator()));
        found.plan = self.attach(found.plan, early)?;
        let deleted = self.delete_rows(found);
        let deleted = self.attach(deleted, late)?;
        let (plan, row) = self.checked_insert(deleted.extend(computed), table, values.clone(), &old)?;
        let plan = self.track_references(plan, table, Some(&old), &values)?;
        Ok((self.track_removed_keys(plan, table, &old, Some(&values))?, row))
    }

    /// The values of a SET list, by the positions of their columns. The table is the level's first source.
    pub fn assignments(&mut self, table: &Table, assignments: &[ast::Assignment]) -> Result<BTreeMap<usize, Expr>> {
        let mut assigned = BTreeMap::new();
        for assignment in assignments {
            for (position, value) in self.in_clause(Clause::Set, |binder| binder.assignment(table, assignment))? {
                let column = &table.columns[position];
                if is_always_generated(table, position) && value != self.default_in(table, column)? {
                    let message = format!("column \"{}\" can only be updated to DEFAULT", column.name);
                    return Err(generated_always(message, column));
                }
                if assigned.insert(position, value).is_some() {
                    return Err(syntax_error(format!("multiple assignments to same column \"{}\"", column.name)));
                }
            }
        }
        self.require_on_positions(table, Privileges::UPDATE, assigned.keys().copied());
        self.require_select_if_target_is_read(table);
        Ok(assigned)
    }

    /// The positions that one item of SET assigns to, with their values.
    fn assignment(&mut self, table: &Table, assignment: &ast::Assignment) -> Result<Vec<(usize, Expr)>> {
        let (names, value, fields) = match assignment {
            ast::Assignment::Column(name, value) => {
                (std::slice::from_ref(name), value, Some(std::slice::from_ref(value)))
            }
            ast::Assignment::Row(names, value @ ast::Expr { kind: ast::ExprKind::Row(fields), .. }) => {
                (&names[..], value, Some(&fields[..]))
            }
            ast::Assignment::Row(names, value @ ast::Expr { kind: ast::ExprKind::Subquery(_), .. }) => {
                (&names[..], value, None)
            }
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
            Some(fields) if fields.iter().any(|field| matches!(&field.kind, ast::ExprKind::Star(_))) => {
                return Err(SqlError::unsupported("assigning from a whole row"));
            }
            Some(fields) if fields.len() != positions.len() => return mismatch(),
            Some(fields) => {
                fields.iter().zip(columns).map(|(field, column)| self.assigned(field, table, column)).try_collect()?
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
