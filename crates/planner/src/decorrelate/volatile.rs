//! Has a volatile subquery computed as often as PostgreSQL computes it.
//!
//! One that is correlated is computed for each outer row, though many rows have the same outer values. So the rows are
//! numbered, and the number is one more column of the domain. One that is not correlated is computed once.
//!
//! Invariant: a subquery that draws for each outer row is never lifted, since that computes it for each inner row instead.

use std::collections::HashSet;

use expr::{Column, ColumnId, Expr, SortKey};
use itertools::Itertools;
use model::{Result, Type};
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, Frame, Window, WindowCall, WindowFunction};

use super::gate::can_fail;
use super::reuse::can_be_copied;
use super::{Decorrelator, Outer};
use crate::counts::Counts;
use crate::rewrite::{contains, writes};
use crate::scalar::ids;
use crate::subquery_joins::{correlated_columns, is_subquery, joins_subquery};

/// Adds a column that tells the rows apart, and returns it.
pub(super) fn add_row_number(plan: &mut Logical, order_by: Vec<SortKey>, columns: &mut Columns) -> Column {
    let number = columns.add("outer_row", Type::Int8);
    let calls = vec![(number, WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() })];
    let window = Window { order_by, calls, ..Window::default() };
    *plan = Logical::Window { input: Box::new(plan.take()), window };
    number
}

/// What PostgreSQL merges into the query around it, if it does no more than join and filter.
#[derive(Clone, Copy, PartialEq)]
enum Merged {
    Exists,
    Lateral,
    /// A LATERAL item with no condition on the outer row, so that PostgreSQL joins all of its FROM first.
    CrossedLateral,
    /// The right side of a left join. It is run for each outer row if an output that uses that row need not be NULL.
    NullableLateral,
}

impl Merged {
    /// Whether a node that uses outer values is merged with the rest.
    fn takes(self, node: &Logical) -> bool {
        match node {
            Logical::Project { input, exprs } => {
                let inner = ids(&input.outputs());
                let can_wait =
                    |expr: &Expr| expr.columns().is_subset(&inner) || expr.is_null_when(&|id| inner.contains(&id));
                !draws(node) && (self != Merged::NullableLateral || exprs.iter().all(|(_, expr)| can_wait(expr)))
            }
            Logical::Filter { .. } if Counts::of(node).is_some() => false,
            Logical::Filter { .. } | Logical::Join { .. } => self != Merged::Exists || !draws(node),
            Logical::With { .. } => true,
            _ => false,
        }
    }
}

/// What is left of a subquery once PostgreSQL has discarded the clauses that mean nothing to EXISTS.
fn source_of_exists(plan: &mut Logical) -> &mut Logical {
    let is_discarded = match plan {
        Logical::Project { .. } | Logical::Sort { .. } | Logical::Limit { offset: 0, limit: Some(1..), .. } => true,
        Logical::Aggregate { keys, aggregates, .. } => !keys.is_empty() && aggregates.is_empty(),
        _ => false,
    };
    if is_discarded && !plan.free_columns().is_empty() { source_of_exists(plan.inputs_mut().remove(0)) } else { plan }
}

impl Decorrelator<'_> {
    pub(super) fn number_rows(&mut self, plan: &mut Logical) -> Column {
        add_row_number(plan, Vec::new(), self.columns)
    }

    /// PostgreSQL makes a join of a simple EXISTS or LATERAL item, so all outer rows meet the same sample in its FROM.
    pub(super) fn draw_joined_sources_once(&mut self, node: &mut Logical) -> Result<()> {
        node.inputs_mut().into_iter().try_for_each(|input| self.draw_joined_sources_once(input))?;
        let Logical::Join { kind, left, right, .. } = node else { return Ok(()) };
        if !right.is_volatile() || right.free_columns().is_empty() {
            return Ok(());
        }
        match kind {
            JoinKind::Mark { test, .. } if *test == Expr::TRUE => {
                self.draw_once(source_of_exists(right), Merged::Exists)
            }
            _ if correlated_columns(left, right).is_empty() => Ok(()),
            JoinKind::Inner => {
                let outer = Outer::between(left, right);
                let selects = |node: &Logical| !matches!(node, Logical::Project { .. }) && outer.is_used_at(node);
                let is_apart = outer.columns.iter().any(|it| self.columns.around_unmerged_queries.contains(&it.id));
                let is_crossed = !is_apart && !contains(right, &selects);
                self.draw_once(right, if is_crossed { Merged::CrossedLateral } else { Merged::Lateral })
            }
            JoinKind::Left => self.draw_once(right, Merged::NullableLateral),
            _ => Ok(()),
        }
    }

    /// Makes a WITH query of each volatile part of a merged subquery that uses no outer value.
    fn draw_once(&mut self, node: &mut Logical, merged: Merged) -> Result<()> {
        let is_correlated = !node.free_columns().is_empty();
        match node {
            _ if is_correlated && !merged.takes(node) => {}
            // PostgreSQL merges no query whose select list is volatile, and no EXISTS whose condition is.
            _ if draws_any_of(node, &self.columns.of_correlated_lists) => {}
            _ if draws_any_of(node, &self.columns.of_correlated_conditions) => {
                if merged != Merged::Exists {
                    node.inputs_mut().into_iter().take(1).try_for_each(|input| self.draw_once(input, merged))?;
                }
            }
            _ if !is_correlated && (draws(node) || merged == Merged::CrossedLateral && joins_lateral_calls(node)) => {
                *node = self.store(node)?.around(node.take());
            }
            Logical::With { body: input, .. } => self.draw_once(input, merged)?,
            Logical::Join { kind, left, .. } if is_subquery(kind) => self.draw_once(left, merged)?,
            Logical::Recursive { .. } => {}
            _ => node.inputs_mut().into_iter().try_for_each(|input| self.draw_once(input, merged))?,
        }
        Ok(())
    }

    /// Keeps a WITH query that only subqueries read from having its effects if no row can reach them.
    pub(super) fn gate_effects_of_ctes(&mut self, node: &mut Logical) -> Result<()> {
        let Logical::With { cte, definition, body } = node else {
            return node.inputs_mut().into_iter().try_for_each(|input| self.gate_effects_of_ctes(input));
        };
        self.gate_effects_of_ctes(definition)?;
        self.gate_definition(*cte, definition, body)?;
        self.gate_effects_of_ctes(body)
    }

    fn gate_definition(&mut self, cte: CteId, definition: &mut Logical, body: &Logical) -> Result<()> {
        if !definition.runs_even_if_unused() || writes(definition) || !definition.free_columns().is_empty() {
            return Ok(());
        }
        let Some(readers) = rows_that_may_read(body, cte).filter(|readers| !readers.is_empty()) else { return Ok(()) };
        let mut inputs = Vec::new();
        for rows in readers.iter().dedup() {
            let input = Box::new(self.copy(rows)?.0.keep([]));
            inputs.push((Logical::Limit { input, offset: 0, limit: Some(1) }, Vec::new()));
        }
        let mut reaching = Logical::UnionAll { columns: Vec::new(), inputs };
        let kept = self.store(&mut reaching)?;
        self.add_gates(definition, &reaching, false)?;
        *definition = kept.around(definition.take());
        Ok(())
    }
}

/// For each subquery that reads a CTE, a plan that has a row whenever one reaches that subquery. `None` if something else
/// reads the CTE too, or if there is no such plan that can be run by itself, and without showing.
fn rows_that_may_read(node: &Logical, cte: CteId) -> Option<Vec<Logical>> {
    let is_scan = |node: &Logical| matches!(node, Logical::CteScan { cte: scanned, .. } if *scanned == cte);
    match node {
        _ if is_scan(node) => None,
        // Another WITH query reads it only if that one is read itself.
        Logical::With { cte: reader, definition, body }
            if contains(definition, &is_scan)
                && !writes(definition)
                && let Some(of_reader) = rows_that_may_read(body, *reader) =>
        {
            Some([of_reader, rows_that_may_read(body, cte)?].concat())
        }
        Logical::Join { kind, left, right, condition } if is_subquery(kind) && contains(right, &is_scan) => {
            let mut rows = beneath_subqueries(left)?.clone();
            if condition.columns().is_subset(&ids(&rows.outputs())) && !condition.can_fail() {
                rows = rows.filter(condition.clone());
            }
            let reads_cte = contains(&rows, &|node| matches!(node, Logical::CteScan { .. }));
            if reads_cte || can_fail(&rows) || !can_be_copied(&rows) || !rows.free_columns().is_empty() {
                return None;
            }
            Some([rows_that_may_read(left, cte)?, vec![rows]].concat())
        }
        _ => {
            let found: Option<Vec<_>> = node.inputs().into_iter().map(|input| rows_that_may_read(input, cte)).collect();
            Some(found?.concat())
        }
    }
}

/// A part of a plan that has no subquery, and has a row whenever the whole does.
fn beneath_subqueries(plan: &Logical) -> Option<&Logical> {
    match plan {
        _ if !contains(plan, &joins_subquery) => Some(plan),
        Logical::Join { kind, left, .. } if is_subquery(kind) => beneath_subqueries(left),
        Logical::Project { input, .. } | Logical::Filter { input, .. } => beneath_subqueries(input),
        _ => None,
    }
}

/// Whether one of the node's own expressions is volatile.
fn draws(node: &Logical) -> bool {
    node.exprs().into_iter().any(Expr::is_volatile)
}

/// Whether a FROM clause has a volatile LATERAL item, and no call above that.
fn joins_lateral_calls(node: &Logical) -> bool {
    match node {
        _ if draws(node) => false,
        Logical::Project { input, .. } | Logical::Filter { input, .. } => joins_lateral_calls(input),
        Logical::Join { kind, right, .. } => !is_subquery(kind) && joins_subquery(node) && right.is_volatile(),
        _ => false,
    }
}

/// Whether a node makes one of these operands or marks, which the binder took out of an expression above it.
pub(super) fn draws_any_of(node: &Logical, made: &HashSet<ColumnId>) -> bool {
    match node {
        Logical::Project { exprs, .. } => {
            exprs.iter().any(|(column, expr)| made.contains(&column.id) && expr.is_volatile())
        }
        Logical::Join { kind: JoinKind::Mark { mark, .. }, .. } => made.contains(&mark.id),
        Logical::Values { columns, .. } => draws(node) && columns.iter().any(|column| made.contains(&column.id)),
        _ => false,
    }
}

/// Whether two outer rows that have the same values may get different results from a subquery. They cannot if all that is
/// volatile in it is computed once, as an uncorrelated `ORDER BY random() LIMIT 100` is.
pub(super) fn is_drawn_for_each_row(plan: &Logical, outer: &Outer) -> bool {
    match plan {
        _ if !outer.is_used_in(plan) => is_drawn_anew(plan),
        _ if draws(plan) => true,
        Logical::With { definition, body, .. } if !outer.is_used_in(definition) => is_drawn_for_each_row(body, outer),
        Logical::With { .. } | Logical::Recursive { .. } => plan.is_volatile(),
        Logical::Join { kind, left, right, .. } if joins_subquery(plan) => {
            let is_drawn_once = is_subquery(kind) && right.free_columns().is_empty();
            is_drawn_for_each_row(left, outer) || right.is_volatile() && !is_drawn_once
        }
        _ => plan.inputs().into_iter().any(|input| is_drawn_for_each_row(input, outer)),
    }
}

/// Whether a part of a subquery draws new values for each outer row, even if it uses none of that row's columns.
/// PostgreSQL keeps the rows of a sort, a WITH query or an inner subquery until an outer value that they use changes.
pub(super) fn is_drawn_anew(plan: &Logical) -> bool {
    match plan {
        Logical::Sort { .. } => false,
        _ if draws(plan) => true,
        Logical::With { body, .. } => is_drawn_anew(body),
        Logical::Join { kind, left, .. } if is_subquery(kind) => is_drawn_anew(left),
        _ => plan.inputs().into_iter().any(is_drawn_anew),
    }
}

/// A condition on a stand-in has stopped above its list. Once the stand-in is gone, only a fence keeps that condition from
/// sparing the list's other calls. A list with a plain output gets none, since a condition on that must still sink.
pub(super) fn fence_calls_beside_stand_ins(node: &mut Logical) {
    let Logical::Filter { input, predicate } = node else { return };
    let Logical::Project { exprs, .. } = &**input else { return };
    let makes_calls = |expr: &Expr| expr.has_effect() || expr.moves_sequence();
    let tested = predicate.columns();
    let tests_stand_in = exprs
        .iter()
        .any(|(column, expr)| tested.contains(&column.id) && expr.runs_even_if_unused() && !makes_calls(expr));
    let has_plain_output = exprs.iter().any(|(_, expr)| !expr.stays_in_its_list());
    if tests_stand_in && !has_plain_output && exprs.iter().any(|(_, expr)| makes_calls(expr)) {
        **input = input.take().fenced();
    }
}

pub(super) fn joins_effect(node: &Logical) -> bool {
    matches!(node, Logical::Join { kind, right, .. } if is_subquery(kind) && right.runs_even_if_unused())
}

/// Whether a subquery reads what a sequence last gave. PostgreSQL computes that of an IN before the value that it looks for.
pub(super) fn joins_sequence_read(node: &Logical) -> bool {
    let Logical::Join { kind, right, .. } = node else { return false };
    let looks_for_value =
        matches!(kind, JoinKind::Mark { test, .. } if !test.columns().is_subset(&ids(&right.outputs())));
    is_subquery(kind) && !looks_for_value && right.reads_sequence()
}

/// Moves a WITH query that has an effect into the one subquery that reads it, so that it runs only if that does.
/// One that reads a sequence beside calls goes there too, so that it runs no sooner. That has the calls made beforehand, which
/// an IN that reads a sequence forbids, and so does a union whose later branches may never be read.
pub(super) fn move_into_reader(node: &mut Logical) {
    let Logical::With { cte, definition, body } = node else { return };
    let scans = |it: &Logical| matches!(it, Logical::CteScan { cte: scanned, .. } if scanned == cte);
    let forbids = |it: &Logical| match it {
        Logical::Join { kind: JoinKind::Mark { .. }, right, .. } => right.reads_sequence() || contains(right, &scans),
        Logical::UnionAll { .. } => true,
        _ => false,
    };
    let is_timed = definition.runs_even_if_unused()
        || definition.reads_sequence() && body.runs_even_if_unused() && !contains(body, &forbids);
    if !is_timed || writes(definition) || !definition.free_columns().is_empty() {
        return;
    }
    if let Some(subquery) = only_reader(body, *cte) {
        *subquery = subquery.take().after(*cte, definition.take());
        *node = body.take();
    }
}

/// The uncorrelated subquery that has all of a CTE's scans.
fn only_reader(node: &mut Logical, cte: CteId) -> Option<&mut Logical> {
    let is_scan = |node: &Logical| matches!(node, Logical::CteScan { cte: scanned, .. } if *scanned == cte);
    let has_subquery = matches!(node, Logical::Join { kind, .. } if is_subquery(kind));
    let readers = node.inputs_mut().into_iter().enumerate().filter(|(_, input)| contains(input, &is_scan));
    match readers.exactly_one().ok()? {
        (1, subquery) if has_subquery => subquery.free_columns().is_empty().then_some(subquery),
        (_, input) => only_reader(input, cte),
    }
}
