//! Has a volatile LIMIT or OFFSET in a function computed for each [`CallingRow`].

use std::collections::{HashMap, HashSet};

use expr::{Column, Expr};
use model::catalog::Volatility;
use model::{Result, SqlState, Type};
use plan::logical::Logical;

use super::lookup::Call;
use super::once::names_called_first;
use crate::Parsed;
use crate::binder::Binder;
use crate::calls::{CallingRow, DRAWN_COUNT};
use crate::node_id::NodeId;
use crate::scope::{Clause, Level};
use crate::syntax::{Command, ast};

/// Each DEFAULT in VALUES that is drawn becomes a subquery, and a thousand of those take minutes.
const MAX_DRAWN_ROWS: usize = 100;

/// The DEFAULTs of an INSERT's VALUES, in the columns that have too many to be drawn.
pub(super) fn undrawn_defaults(command: &Command) -> HashSet<NodeId> {
    let mut columns = HashMap::<usize, Vec<NodeId>>::new();
    if let Command::Write(write) = command
        && let ast::WriteAction::Insert { rows: Some(query), .. } = &write.action
        && let ast::Body::Values(rows) = &query.body
    {
        for (position, value) in rows.iter().flat_map(|row| row.iter().enumerate()) {
            if matches!(value.kind, ast::ExprKind::Default) {
                columns.entry(position).or_default().push(value.id());
            }
        }
    }
    columns.into_values().filter(|defaults| defaults.len() > MAX_DRAWN_ROWS).flatten().collect()
}

pub(super) fn inserts_one_row(parsed: &Parsed) -> bool {
    let Command::Write(write) = parsed.command() else { return false };
    let ast::WriteAction::Insert { rows, .. } = &write.action else { return false };
    let has_one_row = rows.as_ref().is_none_or(|it| matches!(&it.body, ast::Body::Values(rows) if rows.len() == 1));
    let mut ctes = write.with.iter().flat_map(|with| &with.ctes);
    let has_other_writes = ctes.any(|cte| matches!(cte.query.body, ast::Body::Write(_)));
    has_one_row && !has_other_writes && parsed.feed_rows.is_none()
}

impl Binder<'_> {
    /// Binds a call in an expression.
    pub(super) fn for_calling_row<T>(
        &mut self,
        call: Call,
        bind: impl FnOnce(&mut Self, Call) -> Result<T>,
    ) -> Result<T> {
        let is_volatile = call.callee.routine.volatility == Volatility::Volatile;
        if !is_volatile || call.is_made_once || self.calls.calling_row != CallingRow::None {
            return bind(self, call);
        }
        self.calls.calling_row = CallingRow::Unmentioned;
        let bound = bind(self, call);
        if let CallingRow::Mentioned(column) = std::mem::take(&mut self.calls.calling_row) {
            self.calls.unmade_rows.push(column);
        }
        bound
    }

    /// One draw is enough for one row. And a subquery would not see what a call before the statement had written.
    pub(super) fn calls_defaults_first(&self, parsed: &Parsed) -> bool {
        let Command::Write(write) = parsed.command() else { return false };
        let ast::WriteAction::Insert { .. } = &write.action else { return false };
        inserts_one_row(parsed)
            || names_called_first(parsed.command(), &self.catalog)
                .flat_map(|name| self.catalog.routines_named(name))
                .any(|it| it.volatility == Volatility::Volatile && !matches!(self.only_reads(it), Ok(true)))
    }

    /// A call in a column's default becomes a subquery only if it has a volatile count, since nothing else could draw
    /// that for each row.
    pub(super) fn drawn_default(&mut self, call: &Call) -> Result<Option<Expr>> {
        if !self.calls.is_in_column_default
            || self.calls.calls_defaults_first
            || self.level().clause != Clause::Default
            || call.callee.routine.volatility != Volatility::Volatile
        {
            return Ok(None);
        }
        let mut trial = self.describing();
        let stand_ins = call.arguments.iter().map(|it| trial.columns.add("argument", it.ty()).into()).collect();
        match trial.body_for_each_row(call, stand_ins) {
            Ok(Some(_)) if !trial.calls.unmade_rows.is_empty() && trial.denial.is_none() && !trial.locks_rows => {
                self.body_for_each_row(call, call.arguments.clone())
            }
            Err(error) if error.state == SqlState::OUT_OF_MEMORY => Err(error),
            _ => Ok(None),
        }
    }

    fn body_for_each_row(&mut self, call: &Call, arguments: Vec<Expr>) -> Result<Option<Expr>> {
        let call = Call { callee: call.callee.clone(), arguments, is_made_once: false, output_arguments: Vec::new() };
        self.in_level(Level { clause: Clause::Values, ..Level::default() }, |binder| {
            binder.for_calling_row(call, |binder, call| match binder.inline_value(&call)? {
                Some(value) => Ok(Some(value)),
                None => binder.compiled_value(&call, true),
            })
        })
    }

    /// The column that stands for the calling row, if there is such a row.
    pub fn calling_row(&mut self) -> Option<Column> {
        if self.calls.calling_row == CallingRow::Unmentioned {
            self.calls.calling_row = CallingRow::Mentioned(self.columns.add("call", Type::Float8));
        }
        if let CallingRow::Mentioned(column) = self.calls.calling_row { Some(column) } else { None }
    }

    pub(super) fn is_drawn_count(&self, node: &Logical) -> bool {
        matches!(node, Logical::Project { exprs, .. } if exprs.iter().all(|(it, _)| self.columns.name(it.id) == DRAWN_COUNT))
    }

    /// Gives rows the columns by which a subquery, which is about to be joined to them, tells them apart.
    pub fn as_calling_rows(&mut self, mut rows: Logical, subquery: &Logical) -> Result<Logical> {
        for column in self.calls.unmade_rows.extract_if(.., |column| subquery.free_columns().contains(column)) {
            rows = rows.extend(vec![(column, expr::call("random", Vec::new())?)]);
        }
        Ok(rows)
    }
}
