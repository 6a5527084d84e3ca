//! The rows of an INSERT: which columns they fill, and the order in which their values and defaults are computed.

use std::collections::BTreeMap;
use std::sync::Arc;

use expr::system::SystemMeaning;
use expr::{Column, Expr, SortKey};
use model::catalog::{Privileges, Table};
use model::{Result, SqlError, Type};
use plan::logical::Logical;
use plan::{RowOrder, WindowFunction};

use super::value::{assign, generated_always, is_always_generated};
use crate::binder::Binder;
use crate::feed::FeedRow;
use crate::invocation::ExprSite;
use crate::query::Rows;
use crate::scalar::is_expansion;
use crate::scope::{Clause, Level};
use crate::syntax::ast::Overriding;
use crate::syntax::{ast, syntax_error};

/// The rows of an INSERT.
pub(crate) struct NewRows {
    pub plan: Logical,
    /// One for each of the table's columns.
    pub values: Vec<Column>,
    /// The order in which PostgreSQL would take them, if that is known and matters. Each key is a column.
    pub order: Vec<SortKey>,
}

/// Whether a column's default comes from a sequence.
fn takes_default_in_turn(table: &Table, position: usize, default: &Expr) -> bool {
    table.identity(table.columns[position].number).is_some() || default.moves_sequence()
}

fn reads_setting(default: &Expr) -> bool {
    let mut is_found = false;
    default.visit(&mut |part| {
        is_found |= part.system_meaning() == Some(SystemMeaning::ReadsSetting);
    });
    is_found
}

/// Whether a value that an INSERT gives for a column is stored. If not, the column gets its default.
fn takes_value(table: &Table, position: usize, overriding: Option<Overriding>) -> Result<bool> {
    let column = &table.columns[position];
    if column.generated.is_some() || overriding.is_none() && is_always_generated(table, position) {
        let message = format!("cannot insert a non-DEFAULT value into column \"{}\"", column.name);
        if column.generated.is_some() {
            return Err(generated_always(message, column));
        }
        return Err(generated_always(message, column).hint("Use OVERRIDING SYSTEM VALUE to override."));
    }
    Ok(overriding != Some(Overriding::UserValue) || table.identity(column.number).is_none())
}

impl Binder<'_> {
    pub(super) fn new_rows(
        &mut self,
        table: &Arc<Table>,
        columns: &ast::InsertColumns,
        rows: Option<&ast::Query>,
        needs_order: bool,
    ) -> Result<NewRows> {
        columns.positions_in(table)?;
        let mut order = Vec::new();
        let (plan, given) = match rows {
            None => (Logical::unit(), Vec::new()),
            Some(query @ ast::Query { identity: _, with: None, body: ast::Body::Values(values), ordering })
                if ordering.is_empty() =>
            {
                let mut positions =
                    self.inserted_positions(table, columns, values[0].len(), |n, error| query.blame_output(n, error))?;
                for row in values {
                    self.type_assigned_parameters(
                        Clause::Values,
                        row.iter().zip(positions.iter().map(|it| &table.columns[*it])),
                    )?;
                }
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
                let changes_settings =
                    values.len() > 1 && self.may_call_after_defaults() && self.may_change_settings_in(query)?;
                let takes_defaults = changes_settings || values.len() * repeats > 1 && self.may_use_sequences(query)?;
                let drawn = self.defaults_drawn_above(table, &positions, values)?;
                let written = positions.clone();
                let mut rows = Vec::new();
                for repeat in 0..repeats {
                    self.set_feed_row(|| FeedRow::At(repeat));
                    positions.clone_from(&written);
                    rows.extend(if takes_defaults {
                        self.rows_with_their_defaults(
                            table,
                            columns,
                            &mut positions,
                            values,
                            (rows.len(), changes_settings),
                        )?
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
                for (n, default) in drawn {
                    let is_default = self.columns.add("is_default", Type::Bool);
                    made.push(is_default);
                    for (row, written) in rows.iter_mut().zip(values.iter().cycle()) {
                        row.push(if written[n].kind == ast::ExprKind::Default { Expr::TRUE } else { Expr::FALSE });
                    }
                    let otherwise = Box::new(made[n].into());
                    given[n].1 = Expr::Case { branches: vec![(is_default.into(), default)], otherwise };
                }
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
                let blame = |n, error| query.blame_output(n, error);
                let positions = self.inserted_positions(table, columns, outputs.len(), blame)?;
                for (n, (position, (_, value))) in positions.into_iter().zip(outputs).enumerate() {
                    let value =
                        assign(value, &table.columns[position], "expression").map_err(|error| blame(n, error))?;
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
        let plan = self.with_generated(plan, table, &mut values, |_| true)?;
        Ok(NewRows { plan, values, order })
    }

    /// The positions of the columns that an INSERT of rows this wide fills.
    fn inserted_positions(
        &mut self,
        table: &Table,
        columns: &ast::InsertColumns,
        width: usize,
        blame_value: impl FnOnce(usize, SqlError) -> SqlError,
    ) -> Result<Vec<usize>> {
        let mut positions = columns.positions_in(table)?;
        if width > positions.len() {
            return Err(blame_value(positions.len(), syntax_error("INSERT has more expressions than target columns")));
        }
        if let Some(extra) = columns.names.get(width) {
            return Err(syntax_error("INSERT has more target columns than expressions").at(extra.position));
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
        let positions =
            self.inserted_positions(table, columns, values.len(), |n, error| values[n].blame_value(error))?;
        self.type_assigned_parameters(
            Clause::Values,
            values.iter().zip(positions.iter().map(|it| &table.columns[*it])),
        )?;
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
        if self.calls.defaults_drawn_above.contains(&value.id()) {
            return Ok(Expr::null(table.columns[position].ty));
        }
        let is_taken = value.kind != ast::ExprKind::Default && takes_value(table, position, overriding)?;
        let default = ast::ExprKind::Default.into();
        let called_first = self.calls.calls_defaults_first;
        self.calls.calls_defaults_first |= self.calls.undrawn_defaults.contains(&value.id());
        let value = if is_taken { value } else { &default };
        let bound = self.by_settings_of(ExprSite::Assigned(value.id()), |binder| {
            binder.assigned(value, table, &table.columns[position])
        });
        self.calls.calls_defaults_first = called_first;
        bound
    }

    /// The defaults that draw, and that too many rows of a VALUES ask for, each with its place in a row. Those rows hold NULL.
    fn defaults_drawn_above(
        &mut self,
        table: &Table,
        positions: &[usize],
        values: &[Vec<ast::Expr>],
    ) -> Result<Vec<(usize, Expr)>> {
        let mut drawn = Vec::new();
        for (n, position) in positions.iter().enumerate() {
            let mut written = Vec::from_iter(values.iter().filter_map(|row| row.get(n)).map(ast::Expr::id));
            written.retain(|id| self.calls.undrawn_defaults.contains(id));
            if written.is_empty() {
                continue;
            }
            let draws = self.calls.draws;
            let default = self.default_in(table, &table.columns[*position])?;
            if self.deferred.any_in(&default) || self.calls.draws > draws {
                self.calls.defaults_drawn_above.extend(written);
                drawn.push((n, default));
            }
        }
        Ok(drawn)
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
                bound.insert(position, binder.value_in_turn(table, (0, position), true, columns.overriding, written)?);
            }
            Ok(bound)
        })
    }

    /// Binds several rows of VALUES, each followed by the defaults that it takes from sequences, as PostgreSQL computes
    /// them. The columns of those are added to `positions`.
    ///
    /// `first_row` is the number of the first. If the rows may change settings, the defaults that depend on one follow too.
    fn rows_with_their_defaults(
        &mut self,
        table: &Table,
        columns: &ast::InsertColumns,
        positions: &mut Vec<usize>,
        values: &[Vec<ast::Expr>],
        (first_row, changes_settings): (usize, bool),
    ) -> Result<Vec<Vec<Expr>>> {
        let mut omitted = Vec::new();
        for position in (0..table.columns.len()).filter(|position| !positions.contains(position)) {
            let stable_values = self.modifiers.stable_values;
            let default = self.default_in(table, &table.columns[position])?;
            let follows_settings =
                changes_settings && (reads_setting(&default) || self.may_follow_settings(&default, stable_values));
            omitted.extend((follows_settings || takes_default_in_turn(table, position, &default)).then_some(position));
        }
        let mut defaults = Vec::new();
        let mut rows = self.value_rows(values, |binder, n, value| {
            let row = first_row + defaults.len();
            let value =
                binder.value_in_turn(table, (row, positions[n]), changes_settings, columns.overriding, value)?;
            if n + 1 == positions.len() {
                let default = |position: &usize| {
                    binder.value_in_turn(
                        table,
                        (row, *position),
                        changes_settings,
                        None,
                        &ast::ExprKind::Default.into(),
                    )
                };
                defaults.push(omitted.iter().map(default).collect::<Result<Vec<_>>>()?);
            }
            Ok(value)
        })?;
        rows.iter_mut().zip(defaults).for_each(|(row, defaults)| row.extend(defaults));
        positions.extend(omitted);
        Ok(rows)
    }

    /// A value of VALUES. If it is a default that moves a sequence, it is computed before the interpreted calls that follow.
    /// So is one that depends on a setting which they may change.
    fn value_in_turn(
        &mut self,
        table: &Table,
        (row, position): (usize, usize),
        changes_settings: bool,
        overriding: Option<Overriding>,
        written: &ast::Expr,
    ) -> Result<Expr> {
        let is_default = written.kind == ast::ExprKind::Default;
        let site = ExprSite::Default { row, position };
        let bind = |binder: &mut Self| {
            let value = binder.inserted_value(table, position, overriding, written)?;
            let is_in_turn =
                takes_default_in_turn(table, position, &value) || changes_settings && reads_setting(&value);
            let is_effect = is_default && is_in_turn && !binder.writes.has_any_in_with;
            if is_effect { binder.as_earlier_effect(value, Some(site)) } else { Ok(value) }
        };
        if is_default && changes_settings { self.by_settings_of(site, bind) } else { bind(self) }
    }

    /// A value for each column, given those at some positions.
    pub fn with_defaults(&mut self, table: &Table, given: Vec<(usize, Expr)>) -> Result<Vec<Expr>> {
        let mut values = vec![None; table.columns.len()];
        given.into_iter().for_each(|(position, value)| values[position] = Some(value));
        let complete = |(column, value): (_, Option<_>)| value.map_or_else(|| self.default_in(table, column), Ok);
        table.columns.iter().zip(values).map(complete).collect()
    }
}
