//! Has an endless recursion compute what its tally could not compute again: a volatile value, a subquery's, and a row's position.
//!
//! Each becomes one more column of the recursion, so the tally and the limit read the same value. What is left above the
//! recursion is a filter and a projection of its columns.
//!
//! Invariant: each such value is still computed once for a row, and only if the filters beneath it keep that row.

use std::collections::HashMap;

use expr::system::FunctionId;
use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use model::Type;
use plan::logical::{JoinKind, Logical};
use plan::{Columns, Window, WindowFunction};

use super::rounds::{MAX_EXPRESSION, has_one_row_a_round, is_plainly_endless, never_repeats};
use super::{MAX_COPIED_NODES, case, compare, is_recursion};
use crate::rewrite::contains;
use crate::scalar::{only_if, rename, size, substitute};
use crate::subquery_joins::is_subquery;

/// The same rows, if nothing but filters, projections, subqueries, numberings and offsets lead down to an endless recursion.
pub(super) fn absorbed(node: &Logical, columns: &mut Columns) -> Option<Logical> {
    let Absorbed { recursion, is_kept, outputs } = Absorbed::of(node, columns)?;
    // The conditions above must not meet the rows that were dropped here.
    Some(recursion.filter(is_kept).fenced().project(outputs))
}

pub(super) fn numbers_rows(window: &Window) -> bool {
    let has_keys = !window.partition_by.is_empty() || !window.order_by.is_empty();
    !has_keys && window.calls.iter().all(|(_, call)| call.function == WindowFunction::RowNumber)
}

/// Whether it joins in a subquery of an expression, or a LATERAL item of one row at most.
pub(super) fn looks_up(node: &Logical) -> bool {
    let Logical::Join { kind, right, condition, .. } = node else { return false };
    let is_plain = matches!(kind, JoinKind::Inner | JoinKind::Left) && *condition == Expr::TRUE;
    is_subquery(kind) || is_plain && right.has_at_most_one_row()
}

/// Some nodes, as expressions of the columns of the recursion beneath them.
struct Absorbed {
    recursion: Logical,
    is_kept: Expr,
    outputs: Vec<(Column, Expr)>,
}

impl Absorbed {
    fn of(node: &Logical, columns: &mut Columns) -> Option<Absorbed> {
        let mut below = match node {
            Logical::Recursive { .. } => return Self::of_recursion(node),
            Logical::Project { input, .. } | Logical::Filter { input, .. } => Self::of(input, columns)?,
            Logical::Limit { input, limit: None, .. } => Self::of(input, columns)?,
            Logical::Window { input, window } if numbers_rows(window) => Self::of(input, columns)?,
            Logical::Join { left, right, .. } if looks_up(node) && can_run_in_each_round(right) => {
                Self::of(left, columns)?
            }
            _ => return None,
        };
        // With one row a round and no outer rows, a call is made for just the rows that PostgreSQL makes it for.
        let takes_effects = has_one_row_a_round(&below.recursion) && node.free_columns().is_empty();
        let is_refused = |value: &Expr| value.runs_even_if_unused() && !(takes_effects && only_calls_routines(value));
        if node.exprs().into_iter().any(is_refused) {
            return None;
        }
        match node {
            Logical::Join { kind: JoinKind::Inner, right, .. } => {
                let found = columns.add("found", Type::Bool);
                below.join(&JoinKind::Single, &right.clone().extend(vec![(found, Expr::TRUE)]), columns)?;
                below.is_kept = substitute(found.into(), &below.outputs);
                below.outputs.retain(|(column, _)| *column != found);
            }
            Logical::Join { kind: JoinKind::Left, right, .. } => below.join(&JoinKind::Single, right, columns)?,
            Logical::Join { kind, right, .. } => below.join(kind, right, columns)?,
            Logical::Project { exprs, .. } => {
                let outputs = exprs.iter().map(|(column, value)| Some((*column, below.value(value, columns)?)));
                below.outputs = outputs.collect::<Option<_>>()?;
            }
            Logical::Filter { predicate, .. } => {
                let holds = below.value(predicate, columns)?;
                below.is_kept = only_if(&below.is_kept, holds);
            }
            Logical::Window { window, .. } => {
                let position = below.position(columns)?;
                below.outputs.extend(window.calls.iter().map(|(column, _)| (*column, position.into())));
            }
            Logical::Limit { offset: offset @ 1.., .. } => {
                let offset = Expr::bigint((*offset).try_into().ok()?);
                let is_past = compare(CompareOp::Gt, below.position(columns)?.into(), offset);
                below.is_kept = only_if(&below.is_kept, is_past);
            }
            _ => {}
        }
        (size(&below.is_kept) <= MAX_EXPRESSION).then_some(below)
    }

    fn of_recursion(node: &Logical) -> Option<Absorbed> {
        let mut recursion = node.clone();
        let Logical::Recursive { distinct, .. } = &mut recursion else { return None };
        // With another column, a UNION would no longer see equal rows as equal.
        if !is_plainly_endless(node) || std::mem::take(distinct) && !never_repeats(node) {
            return None;
        }
        let outputs = node.outputs().into_iter().map(|column| (column, column.into())).collect();
        Some(Absorbed { recursion, is_kept: Expr::TRUE, outputs })
    }

    fn value(&mut self, value: &Expr, columns: &mut Columns) -> Option<Expr> {
        let value = Some(substitute(value.clone(), &self.outputs)).filter(|it| size(it) <= MAX_EXPRESSION)?;
        if !value.is_volatile() {
            return Some(value);
        }
        let column = columns.add("value", value.ty());
        let value = only_if(&self.is_kept, value);
        self.add_column(column, [value.clone(), value], columns);
        Some(column.into())
    }

    /// The seed and the step each get a copy of the subquery.
    fn join(&mut self, kind: &JoinKind, subquery: &Logical, columns: &mut Columns) -> Option<()> {
        let Logical::Recursive { columns: own, seed, step, .. } = &mut self.recursion else { return None };
        let joined = Logical::unit().join(kind.clone(), subquery.clone(), Expr::TRUE);
        if joined.is_volatile() {
            return None;
        }
        let read = joined.free_columns();
        let arguments = Vec::from_iter(self.outputs.iter().filter(|(column, _)| read.contains(column)));
        let results = joined.outputs();
        for (plan, outputs) in [seed, step] {
            let names = Vec::from_iter(own.iter().copied().zip(outputs.iter().map(|it| Expr::Column(*it))));
            let if_kept = |value: Expr| substitute(only_if(&self.is_kept, value), &names);
            let passed: HashMap<_, _> = arguments.iter().map(|it| (it.0.id, columns.add_like(it.0))).collect();
            let values = arguments.iter().map(|(column, value)| (passed[&column.id], if_kept(value.clone()))).collect();
            let (mut copy, renamed) = joined.duplicate(columns);
            copy.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|value| rename(value, &passed)));
            *copy.inputs_mut()[0] = plan.take().extend(values);
            let kept = results.iter().map(|it| (columns.add_like(*it), if_kept(renamed[&it.id].into()))).collect_vec();
            outputs.extend(kept.iter().map(|(column, _)| *column));
            **plan = copy.extend(kept);
        }
        for result in results {
            let column = columns.add_like(result);
            own.push(column);
            self.outputs.push((result, column.into()));
        }
        Some(())
    }

    /// How many rows have been kept, up to and with this one.
    fn position(&mut self, columns: &mut Columns) -> Option<Column> {
        if !has_one_row_a_round(&self.recursion) {
            return None;
        }
        let Logical::Recursive { step: (step, _), .. } = &mut self.recursion else { return None };
        let position = columns.add("position", Type::Int8);
        let last = columns.add_like(position);
        carry(step, last, position);
        let own = Expr::Coalesce(vec![case(self.is_kept.clone(), Expr::bigint(1)), Expr::bigint(0)]);
        let next = expr::call("+", vec![last.into(), own.clone()]).ok()?;
        self.add_column(position, [own, next], columns);
        Some(position)
    }

    /// `values` are the seed's and the step's. In them a column of the recursion means that of the new row.
    fn add_column(&mut self, column: Column, values: [Expr; 2], columns: &mut Columns) {
        let Logical::Recursive { columns: own, seed, step, .. } = &mut self.recursion else {
            unreachable!("it was made of a recursion")
        };
        for ((plan, outputs), value) in [seed, step].into_iter().zip(values) {
            let names = Vec::from_iter(own.iter().copied().zip(outputs.iter().map(|it| Expr::Column(*it))));
            let output = columns.add_like(column);
            **plan = plan.take().extend(vec![(output, substitute(value, &names))]);
            outputs.push(output);
        }
        own.push(column);
    }
}

/// PostgreSQL runs an uncorrelated subquery only once, so it must give the same each time.
fn can_run_in_each_round(subquery: &Logical) -> bool {
    let mut nodes = 0;
    subquery.visit(&mut |_| nodes += 1);
    let is_same = subquery.is_repeatable() || !subquery.free_columns().is_empty();
    is_same && nodes <= MAX_COPIED_NODES && !contains(subquery, &is_recursion)
}

/// Whether its only effects are those of users' functions.
fn only_calls_routines(value: &Expr) -> bool {
    let mut has_other = value.moves_sequence();
    value.visit(&mut |part| {
        has_other |= matches!(part, Expr::SystemFunctionCall { function, .. }
            if function.is_volatile && function.id != FunctionId::ROUTINE);
    });
    !has_other
}

/// Has a step that makes one row of one row output that row's `column` too, as `name`.
fn carry(step: &mut Logical, name: Column, column: Column) {
    match step {
        Logical::CteScan { columns, .. } => return columns.push((name, column.id)),
        Logical::Project { exprs, .. } => exprs.push((name, name.into())),
        _ => {}
    }
    carry(step.inputs_mut().remove(0), name, column);
}
