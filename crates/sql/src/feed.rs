//! Binds a *feed*, which is one INSERT of one row with many rows of parameters, as one INSERT of all those rows.
//!
//! It outputs the number of each row that it stores, from 0, unless it has no ON CONFLICT and so stores them all.
//!
//! Invariant: if it succeeds, it has done what the statements would have done one by one. Where one could have seen
//! another's work otherwise than by its key, binding fails with 0A000, and the session runs them so.

use expr::{Column, Expr, Meaning};
use itertools::Itertools;
use model::catalog::Table;
use model::{Result, Type, Value};
use plan::logical::Logical;

use crate::Parsed;
use crate::binder::Binder;
use crate::refusal::refuse;
use crate::syntax::{Command, ast};

/// The statement's parameters are those of all its rows, one row after another.
pub(crate) struct Feed {
    pub rows: usize,
    /// Which row's parameters a `$1` means here.
    pub row: FeedRow,
    pub has_subquery: bool,
}

pub(crate) enum FeedRow {
    At(usize),
    /// That whose number is in this column.
    In(Column),
}

impl Parsed {
    fn insert_of_one_row(&self) -> Option<&ast::Write> {
        let Command::Write(write) = self.command() else { return None };
        let ast::WriteAction::Insert { rows: Some(query), .. } = &write.action else { return None };
        let is_one_row = matches!(&query.body, ast::Body::Values(rows) if rows.len() == 1);
        let is_bare = query.with.is_none() && query.ordering.is_empty() && write.with.is_none();
        (is_one_row && is_bare && write.returning.is_none()).then_some(write)
    }

    /// Whether both are the same statement, and one that a feed can have.
    pub fn feeds_with(&self, other: &Parsed) -> bool {
        let reading = |parsed: &Parsed| parsed.prepared_in.as_ref().map(|it| (it.time_zone.clone(), it.is_day_first));
        match (self.insert_of_one_row(), other.insert_of_one_row()) {
            (Some(own), Some(others)) => std::ptr::eq(own, others) || own == others && reading(self) == reading(other),
            _ => false,
        }
    }
}

impl Feed {
    pub fn new(rows: usize) -> Self {
        Self { rows, row: FeedRow::At(0), has_subquery: false }
    }

    /// `None` if there is no parameter of this index.
    pub fn parameter(&self, index: usize, all: &[(Value, Type)]) -> Result<Option<Expr>> {
        let width = all.len() / self.rows;
        if index >= width {
            return Ok(None);
        }
        let literal = |(value, ty): &(Value, Type)| Expr::Literal(value.clone(), *ty);
        let number = match self.row {
            FeedRow::At(row) => return Ok(Some(literal(&all[row * width + index]))),
            FeedRow::In(number) => number,
        };
        let own = || all[index..].iter().step_by(width);
        let ty = all[index].1;
        let has_one_plain_type = own().map(|(_, ty)| ty).all_equal() && ty.element().is_none();
        refuse(!has_one_plain_type || expr::array_type(ty).is_err(), "this parameter in a feed's DO UPDATE")?;
        let array = expr::array_type(ty)?;
        let values = expr::array_value(array, &own().map(|(value, _)| value.clone()).collect_vec());
        let subscript = expr::call("+", vec![number.into(), Expr::bigint(1)])?;
        let subscript = expr::coerce(subscript, Type::Int4, expr::Coercion::Assignment)?;
        expr::call("subscript", vec![Expr::Literal(values, array), subscript]).map(Some)
    }
}

impl Binder<'_> {
    pub fn set_feed_row(&mut self, row: impl FnOnce() -> FeedRow) {
        if let Some(feed) = &mut self.writes.feed {
            feed.row = row();
        }
    }

    /// Fails if this is a feed whose statements could tell that they were run together.
    pub fn check_feed(&self, table: &Table, plan: &Logical) -> Result<()> {
        let Some(feed) = &self.writes.feed else { return Ok(()) };
        let mut has_effect = false;
        let mut reads_start = false;
        plan.visit(&mut |node| {
            for expr in node.exprs() {
                has_effect |= expr.has_effect() || expr.sets_sequence() || expr.reads_sequence();
                expr.visit(&mut |part| reads_start |= part.meaning() == Some(Meaning::StatementStart));
            }
        });
        let root = |id| self.catalog.root_table(id).map_or(id, |root| root.id);
        let refers_to_itself =
            self.catalog.foreign_keys_to(root(table.id)).any(|(from, _)| root(from.id) == root(table.id));
        let reads = feed.has_subquery || self.calls.has_any || refers_to_itself;
        refuse(
            has_effect || reads || reads_start || table.external.is_some() || self.prepared_literals.has_any(),
            "this statement as a feed",
        )
    }
}
