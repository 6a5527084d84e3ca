//! Decides how often a volatile subquery is computed.
//!
//! One that is correlated is computed for each outer row, though many rows have the same outer values. So the rows are
//! numbered, and the number is one more column of the domain. One that is not correlated is computed once.
//!
//! Invariant: a subquery that makes calls for each outer row is never lifted, since that computes it for each inner row instead.

use expr::{Column, Expr, Hazard, SortKey};
use itertools::Itertools;
use model::{Result, SqlError, Type};
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, Frame, Window, WindowCall, WindowFunction};

use super::reuse::can_be_copied;
use super::{Decorrelator, Outer};
use crate::rewrite::{contains, writes};
use crate::scalar::ids;
use crate::subquery_joins::{is_subquery, joins_subquery};

/// Adds a column that tells the rows apart, and returns it.
pub(super) fn add_row_number(plan: &mut Logical, order_by: Vec<SortKey>, columns: &mut Columns) -> Column {
    let number = columns.add("outer_row", Type::Int8);
    let calls = vec![(number, WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() })];
    let window = Window { order_by, calls, ..Window::default() };
    *plan = Logical::Window { input: Box::new(plan.take()), window };
    number
}

impl Decorrelator<'_> {
    pub(super) fn number_rows(&mut self, plan: &mut Logical) -> Column {
        add_row_number(plan, Vec::new(), self.columns)
    }

    /// Keeps a WITH query that only subqueries read from having its effects, or the hazards that a guard is to
    /// spare, if no row can reach them.
    pub(super) fn gate_ctes(&mut self, node: &mut Logical) -> Result<()> {
        let Logical::With { cte, definition, body } = node else {
            return node.inputs_mut().into_iter().try_for_each(|input| self.gate_ctes(input));
        };
        self.gate_ctes(definition)?;
        self.gate_definition(*cte, definition, body)?;
        self.gate_ctes(body)
    }

    fn gate_definition(&mut self, cte: CteId, definition: &mut Logical, body: &Logical) -> Result<()> {
        let is_guarded_reader = |node: &Logical| {
            matches!(node, Logical::Join { kind, right, condition, .. }
                if is_subquery(kind) && *condition != Expr::TRUE && contains(right, &|it| is_scan_of(cte, it)))
        };
        let needs_gate =
            definition.runs_even_if_unused() || definition.risks(Hazard::GUARDED) && contains(body, &is_guarded_reader);
        if !needs_gate || writes(definition) || !definition.free_columns().is_empty() {
            return Ok(());
        }
        let Some(readers) = rows_that_may_read(body, cte).filter(|readers| !readers.is_empty()) else { return Ok(()) };
        let Some(readers) = readers.into_iter().collect::<Option<Vec<_>>>() else {
            let refusal = SqlError::unsupported("an effect in a WITH query that only subqueries of these rows read")
                .hint("Have the effect in an earlier statement, or read the WITH query in FROM.");
            return if definition.has_effect() { Err(refusal) } else { Ok(()) };
        };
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

fn is_scan_of(cte: CteId, node: &Logical) -> bool {
    matches!(node, Logical::CteScan { cte: scanned, .. } if *scanned == cte)
}

/// For each subquery that reads a CTE, a plan that has a row whenever one reaches that subquery, if there is one that can be
/// run by itself, and without showing. `None` if something else reads the CTE too.
fn rows_that_may_read(node: &Logical, cte: CteId) -> Option<Vec<Option<Logical>>> {
    let is_scan = |node: &Logical| is_scan_of(cte, node);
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
            Some([rows_that_may_read(left, cte)?, vec![rows_reaching(left, condition)]].concat())
        }
        _ => {
            let found: Option<Vec<_>> = node.inputs().into_iter().map(|input| rows_that_may_read(input, cte)).collect();
            Some(found?.concat())
        }
    }
}

fn rows_reaching(left: &Logical, guard: &Expr) -> Option<Logical> {
    let mut rows = beneath_subqueries(left)?.clone();
    if guard.columns().is_subset(&ids(&rows.outputs())) && !guard.can_fail() {
        rows = rows.filter(guard.clone());
    }
    let reads_cte = contains(&rows, &|node| matches!(node, Logical::CteScan { .. }));
    let runs_alone = !reads_cte && !rows.can_fail() && can_be_copied(&rows) && rows.free_columns().is_empty();
    runs_alone.then_some(rows)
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
fn makes_volatile_call(node: &Logical) -> bool {
    node.exprs().into_iter().any(Expr::is_volatile)
}

/// Whether two outer rows that have the same values may get different results from a subquery. They cannot if all that is
/// volatile in it is computed once, as an uncorrelated WITH query is.
pub(super) fn varies_by_outer_row(plan: &Logical, outer: &Outer) -> bool {
    match plan {
        _ if !outer.is_used_in(plan) => is_evaluated_anew(plan),
        _ if makes_volatile_call(plan) => true,
        Logical::With { definition, body, .. } if !outer.is_used_in(definition) => varies_by_outer_row(body, outer),
        Logical::With { .. } | Logical::Recursive { .. } => plan.is_volatile(),
        Logical::Join { kind, left, right, .. } if joins_subquery(plan) => {
            let is_evaluated_once = is_subquery(kind) && right.free_columns().is_empty();
            varies_by_outer_row(left, outer) || right.is_volatile() && !is_evaluated_once
        }
        _ => plan.inputs().into_iter().any(|input| varies_by_outer_row(input, outer)),
    }
}

/// Whether a part of a subquery gives new values for each outer row, even if it uses none of that row's columns.
/// The rows of a WITH query or an inner subquery are kept until an outer value that they use changes.
pub(super) fn is_evaluated_anew(plan: &Logical) -> bool {
    match plan {
        _ if makes_volatile_call(plan) => true,
        Logical::With { body, .. } => is_evaluated_anew(body),
        Logical::Join { kind, left, .. } if is_subquery(kind) => is_evaluated_anew(left),
        _ => plan.inputs().into_iter().any(is_evaluated_anew),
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
    let is_scan = |node: &Logical| is_scan_of(cte, node);
    let has_subquery = matches!(node, Logical::Join { kind, .. } if is_subquery(kind));
    let readers = node.inputs_mut().into_iter().enumerate().filter(|(_, input)| contains(input, &is_scan));
    match readers.exactly_one().ok()? {
        (1, subquery) if has_subquery => subquery.free_columns().is_empty().then_some(subquery),
        (_, input) => only_reader(input, cte),
    }
}
