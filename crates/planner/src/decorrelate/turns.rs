//! Has a correlated subquery make its calls for one outer row after another, if those rows have an order.
//!
//! A domain has no order. So each outer row is first given its *turn*, a `row_number() OVER ()` that
//! [`crate::written_order`] then serves as it does any other. The subquery is made to read the turn, which so becomes a
//! column of its domain, and the rows are sorted by it beneath each node whose calls show their order.
//!
//! A subquery inside the subquery has the turns of both. It goes first by the outer one.

use std::collections::HashMap;

use expr::{Aggregate, Column, ColumnId, Expr, SortKey};
use itertools::Itertools;
use model::Result;
use plan::logical::{JoinKind, Logical};
use plan::{Columns, RowOrder, RowOrders, Window, WindowCall, WindowFunction};

use super::postpone::expose_order;
use super::reuse::Kept;
use super::volatile::{add_row_number, is_evaluated_anew, varies_by_outer_row};
use super::{Decorrelator, Outer, pass_on, used_among, uses_any};
use crate::rewrite::{compute_arguments_first, contains};
use crate::scalar::{is_swayed_by_order, only_if};
use crate::subquery_joins::{correlated_columns, is_subquery, joins_subquery};

/// The columns that hold turns, each with the depth of its subquery.
#[derive(Default)]
pub struct Turns(HashMap<ColumnId, usize>);

#[derive(Clone, Copy, Default)]
struct PlanPosition {
    /// How many right sides of joins enclose the node.
    depth: usize,
    /// Whether a subquery here will be moved above a limit. Only the rows that pass that are then given turns.
    is_limited: bool,
}

impl Turns {
    pub fn assign(root: &mut Logical, columns: &mut Columns) -> Turns {
        let mut turns = Turns::default();
        if root.runs_even_if_unused() {
            turns.assign_within(root, PlanPosition::default(), &RowOrders::within(root), columns);
        }
        turns
    }

    fn assign_within(&mut self, node: &mut Logical, place: PlanPosition, orders: &RowOrders, columns: &mut Columns) {
        let is_limited = match node {
            Logical::Limit { limit, .. } => limit.is_some(),
            Logical::Project { .. } | Logical::Sort { .. } => place.is_limited,
            Logical::Join { kind, .. } => place.is_limited && is_subquery(kind),
            _ => false,
        };
        let PlanPosition { depth, .. } = place;
        let Logical::Join { kind, left, right, .. } = node else {
            let place = PlanPosition { depth, is_limited };
            return node.inputs_mut().into_iter().for_each(|input| self.assign_within(input, place, orders, columns));
        };
        self.assign_within(left, PlanPosition { depth, is_limited }, orders, columns);
        self.assign_within(right, PlanPosition { depth: depth + 1, is_limited: false }, orders, columns);
        // A series beside a LATERAL item may be endless, and so cannot be numbered.
        let min_order = if is_subquery(kind) { RowOrder::Positional } else { RowOrder::Written };
        if !is_limited
            && needs_turns(right)
            && orders.of(left) >= min_order
            && !correlated_columns(left, right).is_empty()
        {
            let turn = add_row_number(left, Vec::new(), columns);
            self.0.insert(turn.id, depth);
            correlate(right, &[turn], columns);
        }
    }

    /// For subqueries that have been moved above a limit, and are to be joined to its rows, which have this order.
    pub(super) fn assign_after_limit<'p>(
        &mut self,
        rows: &mut Logical,
        order: &[SortKey],
        subqueries: impl Iterator<Item = &'p mut Logical>,
        columns: &mut Columns,
    ) {
        for subquery in subqueries.filter(|subquery| needs_turns(subquery)) {
            let mut depth = usize::MAX;
            subquery.visit(&mut |node| {
                let inner = node.new_columns().into_iter().filter_map(|column| self.0.get(&column.id));
                depth = inner.fold(depth, |depth, inner| depth.min(inner.saturating_sub(1)));
            });
            let turn = add_row_number(rows, order.to_vec(), columns);
            self.0.insert(turn.id, depth);
            correlate(subquery, &[turn], columns);
        }
    }

    /// Those of these columns that are turns, outermost first.
    pub(super) fn among(&self, columns: &[Column]) -> Vec<Column> {
        columns.iter().copied().filter(|it| self.0.contains_key(&it.id)).sorted_by_key(|it| self.0[&it.id]).collect()
    }

    pub(super) fn note_copy(&mut self, original: ColumnId, copy: Column) {
        if let Some(depth) = self.0.get(&original).copied() {
            self.0.insert(copy.id, depth);
        }
    }
}

/// Whether a subquery makes calls for each outer row that show the order of those rows.
fn needs_turns(subquery: &Logical) -> bool {
    if !contains(subquery, &|node| node.exprs().into_iter().any(is_swayed_by_order)) {
        return false;
    }
    let outer = Outer { columns: subquery.free_columns(), guard: Expr::TRUE, is_exact: false };
    !outer.columns.is_empty() && varies_by_outer_row(subquery, &outer)
}

/// Has a subquery read these outer columns. Pruning keeps such a column of a volatile subquery, though nothing uses it.
pub(super) fn correlate(subquery: &mut Logical, turns: &[Column], columns: &mut Columns) {
    *subquery = subquery.take().extend(turns.iter().map(|turn| (columns.add_like(*turn), (*turn).into())).collect());
}

/// If a node's calls show their order, returns the keys of the sort beneath it, whose columns its input now outputs.
///
/// An aggregate, a window or a join takes its rows in no order, so its calls are first moved into a projection or a filter.
pub(super) fn order_of_calls(node: &mut Logical, columns: &mut Columns) -> Option<Vec<SortKey>> {
    compute_arguments_first(node, is_swayed_by_order, columns);
    if let Logical::Window { input, window } = node {
        call_beneath_window(input, window, columns);
    }
    if let Logical::Join { kind: JoinKind::Inner, condition, .. } = node
        && is_swayed_by_order(condition)
    {
        let (late, early) = condition.clone().into_conjuncts().into_iter().partition(is_swayed_by_order);
        *condition = Expr::all(early);
        *node = node.take().filter(Expr::all(late));
    }
    let is_swayed = node.exprs().into_iter().any(is_swayed_by_order);
    match node {
        Logical::Project { input, .. } | Logical::Filter { input, .. } if is_swayed => Some(order_of_filtered(input)),
        _ => None,
    }
}

/// A condition on outer columns sinks beneath calls, but not beneath their sort.
fn order_of_filtered(rows: &mut Logical) -> Vec<SortKey> {
    match rows {
        Logical::Filter { input, .. } => order_of_filtered(input),
        Logical::Project { input, exprs } => {
            let keys = order_of_filtered(input);
            pass_on(exprs, used_among(keys.iter().map(|key| &key.expr), &input.outputs()));
            keys
        }
        _ => expose_order(rows),
    }
}

/// Computes the arguments that show the order of their calls beneath a window, in its order. Its keys are not volatile.
fn call_beneath_window(input: &mut Logical, window: &mut Window, columns: &mut Columns) {
    let mut set_aside = |expr: &mut Expr, filter: &Expr| {
        is_swayed_by_order(expr).then(|| {
            let column = columns.add("argument", expr.ty());
            (column, only_if(filter, std::mem::replace(expr, column.into())))
        })
    };
    let mut arguments = Vec::new();
    for (_, WindowCall { function, .. }) in &mut window.calls {
        match function {
            WindowFunction::Aggregate(Aggregate { args, filter, .. }) => {
                let filter = filter.as_ref().unwrap_or(&Expr::TRUE);
                arguments.extend(args.iter_mut().filter_map(|argument| set_aside(argument, filter)));
            }
            WindowFunction::Lag { value, .. }
            | WindowFunction::Lead { value, .. }
            | WindowFunction::FirstValue(value)
            | WindowFunction::LastValue(value)
            | WindowFunction::OfValues(_, value)
            | WindowFunction::NthValue(value, _) => arguments.extend(set_aside(value, &Expr::TRUE)),
            _ => {}
        }
    }
    if !arguments.is_empty() {
        let partitions = window.partition_by.iter().cloned().map(ascending);
        let keys = partitions.chain(window.order_by.clone()).chain(expose_order(input)).collect();
        *input = Logical::Sort { input: Box::new(input.take()), keys }.extend(arguments);
    }
}

fn ascending(expr: Expr) -> SortKey {
    SortKey { expr, descending: false, nulls_first: false }
}

impl Decorrelator<'_> {
    /// Makes a LATERAL item of the right side of each left join whose condition shows the order of its calls.
    pub(super) fn call_in_right_sides(&mut self, node: &mut Logical, outer: &Outer) -> Result<()> {
        if !outer.is_used_in(node) && !is_evaluated_anew(node) {
            return Ok(());
        }
        // An inner subquery has a domain of its own, and a WITH query that uses no outer value is computed once.
        let has_subquery = joins_subquery(node);
        let is_stored_once = matches!(node, Logical::With { definition, .. } if !outer.is_used_in(definition));
        let mut inputs = node.inputs_mut();
        if has_subquery || is_stored_once {
            inputs.remove(usize::from(has_subquery));
        }
        inputs.into_iter().try_for_each(|input| self.call_in_right_sides(input, outer))?;
        let Logical::Join { kind: JoinKind::Left, left, right, condition } = node else { return Ok(()) };
        if !is_swayed_by_order(condition) || !uses_any(condition, &left.outputs()) {
            return Ok(());
        }
        let mut kept = Kept::NOTHING;
        // Its own calls must not be made again for each left row.
        if right.is_volatile() && correlated_columns(left, right).is_empty() {
            if is_evaluated_anew(right) {
                correlate(right, &self.turns.among(&outer.columns), self.columns);
            }
            kept = self.store(right)?;
        }
        let conjuncts = std::mem::replace(condition, Expr::TRUE).into_conjuncts();
        let (late, early): (Vec<_>, _) = conjuncts.into_iter().partition(is_swayed_by_order);
        **right = right.take().filter(Expr::all([early, late].concat()));
        *node = kept.around(node.take());
        Ok(())
    }

    /// Gives the turns in a domain to a subquery that is joined to the rows which carry it, if that makes calls for each row.
    pub(super) fn hand_turns_to(&mut self, subquery: &mut Logical, rows: &Logical, carried: &[Column]) {
        if needs_turns(subquery) && !correlated_columns(rows, subquery).is_empty() {
            correlate(subquery, &self.turns.among(carried), self.columns);
        }
    }

    /// Sorts the input of a node that a domain has been pushed through: by the turns, and then as it was sorted before.
    pub(super) fn sort_for_calls(&self, input: &mut Logical, carried: &[Column], own_order: Vec<SortKey>) {
        // Rows that have no order must still make their calls one row after another.
        let turns = self.turns.among(carried);
        let rows = if turns.is_empty() && !own_order.is_empty() { carried.to_vec() } else { turns };
        let keys = rows.into_iter().map(|turn| ascending(turn.into())).chain(own_order).collect_vec();
        if !keys.is_empty() {
            *input = Logical::Sort { input: Box::new(input.take()), keys };
        }
    }
}
