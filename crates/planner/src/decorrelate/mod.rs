//! Removes dependent joins, so that no subquery is run once for each outer row.
//!
//! First it is settled which rows reach each subquery. One that nothing reads is dropped, [`postpone`] moves the rest
//! above filters and limits, and [`guard`] notes the CASE, COALESCE, AND or OR around each.
//!
//! Then joins are taken outermost first, and each by the first of three methods that applies:
//!
//! 1. What the right side does row by row is moved above the join, where the left side's columns are at hand.
//! 2. [`lift`] moves the correlated predicates up into the join's condition.
//! 3. [`domain`] feeds the right side the distinct outer values. It always works, but reads the left side twice.
//!
//! A [`volatile`] subquery takes the first method or the last, with a domain that has a value for each outer row.
//! If those rows have an order, it makes its calls for them in their [`turns`].
//!
//! Then [`marks`] builds the third truth value of IN and ANY from joins that have only two.
//!
//! # Errors
//!
//! A lifted or uncorrelated subquery is *speculative*: it also computes results that no outer row asks for, and may
//! fail on one of them. An *exact* subquery does not. It uses the domain of just the rows that reach it, and has
//! [`gate`]s. That costs more, so a subquery is exact only if it has a guard and a [`Hazard`]. If the others do raise
//! an error, the session plans the statement again without speculation, and reports only what that plan raises.
//! Where that would be noticed, they are exact from the start. In an exact one, [`selection`] keeps the rows that no outer row
//! asks for away from what can fail.
//!
//! Invariant: afterwards no node uses a column that its inputs do not output, and every mark's test is TRUE.

mod domain;
mod gate;
mod guard;
mod lift;
mod marks;
mod postpone;
mod reuse;
mod samples;
mod selection;
#[cfg(test)]
mod tests;
mod turns;
mod volatile;

use std::collections::{HashMap, HashSet};

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Context, Expr, Hazard, SortKey};
use model::catalog::Distribution;
use model::{Result, Rule, Rules, Type};
use plan::logical::{JoinKind, Logical};
use plan::{Columns, Frame, Window, WindowCall, WindowFunction};

use lift::Lifted;
use samples::Partners;
pub use turns::Turns;
use volatile::{is_evaluated_anew, joins_effect, joins_sequence_read, varies_by_outer_row};

use crate::rewrite::{self, Pushdown, contains};
use crate::scalar::{ColumnSet, only_if};
use crate::subquery_joins::{correlated_columns, is_subquery, joins_subquery};
use crate::{Options, speculation};

pub fn decorrelate(
    mut root: Logical,
    outputs: &ColumnSet,
    turns: Turns,
    columns: &mut Columns,
    context: &Context,
    options: Options,
) -> Result<Logical> {
    // A full join's value of a domain comes from either side, so it cannot be a key when the join is reordered.
    root.visit_mut(&mut |node| {
        if let Logical::Filter { input, predicate } = node
            && let Logical::Join { kind, left, right, .. } = &mut **input
        {
            crate::rewrite::full_to_left(kind, left, right, std::slice::from_ref(predicate), &context.rules);
        }
    });
    root.visit_mut(&mut volatile::move_into_reader);
    let speculates = !options.exact_subqueries
        && may_speculate(&root, &context.rules)
        && (speculation::may_fail_unnoticed(&root, columns) || !needless_rows_may_fail(&root));
    let mut decorrelator = Decorrelator {
        columns,
        rules: &context.rules,
        speculates,
        turns,
        null_as: HashMap::new(),
        copied_columns: 0,
        is_in_step: false,
        has_union: contains(&root, &|node| matches!(node, Logical::UnionAll { inputs, .. } if inputs.len() > 1)),
    };
    if contains(&root, &joins_subquery) {
        // Folding constants shows which expressions cannot fail after all, and which subqueries are never read.
        rewrite::simplify(&mut root, context);
        if !speculates {
            decorrelator.inline_fallible_ctes(&mut root)?;
            root = sink_filters(root, context);
        }
        rewrite::prune_with_subqueries(&mut root, outputs.clone(), &context.rules);
        root = postpone::postpone_subqueries(
            root,
            outputs,
            &mut decorrelator.turns,
            decorrelator.columns,
            &context.rules,
            !speculates,
        );
        root.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(Expr::remove_stand_ins));
        root.visit_mut(&mut filter_before_lateral);
        // A filter that has sunk onto a mark's join need not be the mark's only reader.
        if speculates {
            context.rules.record(Rule::SpeculativeSubqueries);
            root.visit(&mut |node| decorrelator.note_filtered_marks(node));
        }
        guard::guard_subqueries(&mut root, outputs, !speculates);
        decorrelator.gate_ctes(&mut root)?;
    } else if root.runs_even_if_unused() {
        root.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(Expr::remove_stand_ins));
        rewrite::prune_with_subqueries(&mut root, outputs.clone(), &context.rules);
    }
    decorrelator.rewrite(&mut root)?;
    Ok(root)
}

/// Folding an empty input may take a subquery's last outer column with it. If that subquery is volatile it would then be
/// computed once for all outer rows, so such a plan is left as it was written.
fn sink_filters(root: Logical, context: &Context) -> Logical {
    let volatile_joins = |plan: &Logical, is_correlated: bool| {
        let mut count = 0;
        plan.visit(&mut |node| {
            if let Logical::Join { right, .. } = node {
                count += usize::from(right.is_volatile() && right.free_columns().is_empty() != is_correlated);
            }
        });
        count
    };
    let written = (root.is_volatile() && volatile_joins(&root, true) > 0).then(|| root.clone());
    let sunk = Pushdown { context, has_subqueries: true }.normalise(root);
    let has_lost_correlation = |written: &Logical| {
        volatile_joins(&sunk, true) < volatile_joins(written, true)
            && volatile_joins(&sunk, false) > volatile_joins(written, false)
    };
    written.filter(has_lost_correlation).unwrap_or(sunk)
}

/// A speculative statement may be run twice, so one that calls `set_config` or the like is exact from the start.
/// So is one with `nextval` in a subquery, which must not be computed for rows that do not reach it.
/// A subquery with `currval` must wait for the calls of the rows that do.
/// A loop that does not end raises no error, after which the statement could be planned again.
fn may_speculate(root: &Logical, rules: &Rules) -> bool {
    let reads_beside_calls = root.runs_even_if_unused() && contains(root, &joins_sequence_read);
    rules.is_enabled(Rule::SpeculativeSubqueries)
        && !root.has_effect()
        && !contains(root, &joins_effect)
        && !reads_beside_calls
        && !speculation_risks(root, &[Hazard::EndlessLoop])
        && !must_keep_rows_in_place(root)
}

/// Each copy of a replicated table finds its own rows to change. An exact subquery leaves them where they are, and takes
/// only its domain to a function on the coordinator.
fn must_keep_rows_in_place(root: &Logical) -> bool {
    let needs_coordinator = |node: &Logical| node.exprs().into_iter().any(Expr::needs_coordinator);
    contains(root, &|node| {
        matches!(node, Logical::Delete { table, .. } if table.distribution == Distribution::Replicated)
            && contains(node, &needs_coordinator)
    })
}

/// Whether a statement's first plan is speculative, and could raise an error that an exact one would not.
pub fn may_fail_needlessly(root: &Logical, rules: &Rules) -> bool {
    may_speculate(root, rules) && speculation_risks(root, Hazard::FAILURES)
}

/// Whether anything that speculation computes for needless rows has one of these hazards.
fn speculation_risks(root: &Logical, hazards: &[Hazard]) -> bool {
    any_speculative_node(root, &|node| node.node_risks(hazards))
}

/// Whether a speculative plan could fail for a row that the statement does not ask for. A load cannot be run again, so for
/// that any error counts. Otherwise one that reads no column, as that of `current_setting`, tells of no row.
fn needless_rows_may_fail(root: &Logical) -> bool {
    if !root.loads().is_empty() {
        return speculation_risks(root, Hazard::FAILURES);
    }
    any_speculative_node(root, &|node| {
        let mut fails = !node.own_errors().is_empty();
        for expr in node.exprs() {
            expr.visit(&mut |part| fails |= part.can_fail_itself() && !part.columns().is_empty());
        }
        fails
    })
}

fn any_speculative_node(root: &Logical, test: &impl Fn(&Logical) -> bool) -> bool {
    contains(root, &|node| match node {
        Logical::Join { right, .. } => (test(node) || contains(right, test)) && joins_subquery(node),
        Logical::With { definition, body, .. } => contains(definition, test) && contains(body, &joins_subquery),
        _ => false,
    })
}

struct Decorrelator<'a> {
    columns: &'a mut Columns,
    rules: &'a Rules,
    /// Whether a subquery that has no guard may be speculative.
    speculates: bool,
    turns: Turns,
    /// The marks whose only reader cannot tell NULL from this value.
    null_as: HashMap<ColumnId, bool>,
    copied_columns: usize,
    /// Whether the node is in the step of a recursion.
    is_in_step: bool,
    /// Whether the plan has branches that a limit might never read.
    has_union: bool,
}

/// What a join's right side takes from its left side.
struct Outer {
    /// The columns that it uses.
    columns: Vec<Column>,
    /// The rows for which its result is read. The others may be given any result.
    guard: Expr,
    is_exact: bool,
}

impl Outer {
    fn between(left: &Logical, right: &Logical) -> Outer {
        Outer { columns: correlated_columns(left, right), guard: Expr::TRUE, is_exact: false }
    }

    fn is_used_by(&self, expr: &Expr) -> bool {
        uses_any(expr, &self.columns)
    }

    fn is_used_at(&self, node: &Logical) -> bool {
        node.exprs().into_iter().any(|expr| self.is_used_by(expr))
    }

    fn is_used_in(&self, plan: &Logical) -> bool {
        self.is_used_at(plan) || plan.inputs().into_iter().any(|input| self.is_used_in(input))
    }
}

impl Decorrelator<'_> {
    /// Removes the dependent joins from a plan that uses no column from outside itself.
    fn rewrite(&mut self, plan: &mut Logical) -> Result<()> {
        if let Logical::Recursive { seed: (seed, _), step: (step, _), .. } = plan {
            self.rewrite(seed)?;
            let was_in_step = std::mem::replace(&mut self.is_in_step, true);
            self.rewrite(step)?;
            self.is_in_step = was_in_step;
            return Ok(());
        }
        let Logical::Join { kind, left, right, condition } = plan else {
            return plan.inputs_mut().into_iter().try_for_each(|input| self.rewrite(input));
        };
        self.rewrite(left)?;
        *plan = self.join(left.take(), kind.clone(), right.take(), condition.clone())?;
        Ok(())
    }

    /// Joins two plans. Only the right one may still have dependent joins inside.
    fn join(&mut self, left: Logical, mut kind: JoinKind, mut right: Logical, mut condition: Expr) -> Result<Logical> {
        let has_subquery = is_subquery(&kind);
        let mut guard = if has_subquery { std::mem::replace(&mut condition, Expr::TRUE) } else { Expr::TRUE };
        if kind == JoinKind::Single {
            if right.has_at_most_one_row() {
                kind = JoinKind::Left;
            } else {
                // A second row is an error only for an outer row that reads it.
                condition = guard.clone();
            }
        }
        if matches!(&kind, JoinKind::Mark { test, .. } if *test == Expr::TRUE) {
            right = for_existence(right);
            if Outer::between(&left, &right).columns.is_empty() {
                right = Logical::Limit { input: Box::new(right), offset: 0, limit: Some(1) };
            }
        }
        // A guard among its expressions would have it computed for each row.
        let is_evaluated_once = || right.is_volatile() && correlated_columns(&left, &right).is_empty();
        if kind == JoinKind::Left && guard != Expr::TRUE && has_no_from(&right) && !is_evaluated_once() {
            guard_expressions(&mut right, &std::mem::replace(&mut guard, Expr::TRUE));
        }

        let mut outer = Outer { guard, ..Outer::between(&left, &right) };
        let is_correlated = !outer.columns.is_empty();
        outer.is_exact = match outer.guard == Expr::TRUE {
            true => !self.speculates && (has_subquery || is_correlated) && right.can_fail(),
            false => right.risks(Hazard::GUARDED),
        };
        if self.is_in_step && has_subquery && !is_correlated && right.is_volatile() {
            // A gate would have it computed in each round. A fenced plan is computed before the first.
            outer.is_exact = false;
            right = right.fenced();
        }
        if is_correlated && !self.is_in_step && varies_by_outer_row(&right, &outer) {
            self.reduce_samples(&mut right, Partners::default(), false, &outer)?;
        }
        if outer.is_exact || !self.turns.among(&outer.columns).is_empty() {
            return self.join_by_domain(left, kind, right, condition, &outer);
        }
        let has_a_row = || has_exactly_one_row(&right) || is_correlated && rewrite::listed_rows(&right).is_some();
        if kind == JoinKind::Left && condition == Expr::TRUE && has_a_row() {
            kind = JoinKind::Inner;
        }
        if !is_correlated {
            self.rewrite(&mut right)?;
            return self.independent_join(left, kind, right, condition);
        }
        if kind == JoinKind::Inner {
            return Ok(self.lateral(left, right, &outer)?.filter(condition));
        }
        self.dependent_join(left, kind, right, condition, &outer)
    }

    /// A dependent cross join.
    fn lateral(&mut self, mut left: Logical, right: Logical, outer: &Outer) -> Result<Logical> {
        // A domain would evaluate a volatile expression once for all the outer rows that have the same values.
        let is_volatile = varies_by_outer_row(&right, outer);
        let rules = self.rules;
        let flattens = || is_volatile || rules.try_fire(Rule::LateralFlattening);
        Ok(match right {
            Logical::Values { columns, mut rows } if rows.len() == 1 && flattens() => {
                left.extend(columns.into_iter().zip(rows.remove(0)).collect())
            }
            mut right if !outer.is_used_in(&right) && !is_evaluated_anew(&right) => {
                self.rewrite(&mut right)?;
                left.join(JoinKind::Inner, right, Expr::TRUE)
            }
            Logical::Values { .. } | Logical::UnionAll { .. }
                if let Some(rows) = rewrite::listed_rows(&right)
                    && rules.try_fire(Rule::Unpivoting) =>
            {
                rewrite::unpivot(left, right.outputs(), &rows, self.columns)
            }
            Logical::Project { input, mut exprs } if flattens() => {
                exprs.retain(|(column, expr)| expr.as_column() != Some(*column));
                self.lateral(left, *input, outer)?.extend(exprs)
            }
            Logical::Filter { input, predicate } if flattens() => self.lateral(left, *input, outer)?.filter(predicate),
            Logical::Series { input, series } if flattens() => {
                Logical::Series { input: Box::new(self.lateral(left, *input, outer)?), series }
            }
            Logical::Sort { input, .. } | Logical::Limit { input, offset: 0, limit: None } => {
                self.lateral(left, *input, outer)?
            }
            Logical::Aggregate { input, keys, aggregates } if keys.is_empty() => {
                let is_local =
                    !aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs()).any(|expr| outer.is_used_by(expr));
                let may_lift = is_local && !is_volatile && rules.is_enabled(Rule::PredicateLifting);
                let mut totals = aggregates.clone();
                let counts = self.counts_of_empty_groups(&mut totals);
                let lifted = may_lift.then(|| self.lift_totals(&mut left, Logical::clone(&input), totals, outer));
                match lifted.transpose()?.flatten() {
                    Some(plan) => {
                        rules.record(Rule::PredicateLifting);
                        plan.extend(counts)
                    }
                    None => self.join_by_domain(
                        left,
                        JoinKind::Inner,
                        input.aggregate(keys, aggregates),
                        Expr::TRUE,
                        outer,
                    )?,
                }
            }
            right => self.dependent_join(left, JoinKind::Inner, right, Expr::TRUE, outer)?,
        })
    }

    fn dependent_join(
        &mut self,
        left: Logical,
        mut kind: JoinKind,
        right: Logical,
        mut condition: Expr,
        outer: &Outer,
    ) -> Result<Logical> {
        let may_lift = self.rules.is_enabled(Rule::PredicateLifting) && !varies_by_outer_row(&right, outer);
        let keeps_every_row = matches!(kind, JoinKind::Left | JoinKind::Single) && condition == Expr::TRUE;
        if may_lift
            && keeps_every_row
            && let Some(merged) = self.merge_nearest(&left, &right, outer)?
        {
            self.rules.record(Rule::PredicateLifting);
            return Ok(merged);
        }
        let lifted = may_lift.then(|| self.lift(right.clone(), outer)).flatten();
        let Some(Lifted { plan: mut right, mut predicates, mut computed }) = lifted else {
            return self.join_by_domain(left, kind, right, condition, outer);
        };
        self.rules.record(Rule::PredicateLifting);
        self.rewrite(&mut right)?;
        substitute(&mut condition, &computed);
        predicates.extend(condition.into_conjuncts());
        match &mut kind {
            JoinKind::Mark { test, .. } => substitute(test, &std::mem::take(&mut computed)),
            JoinKind::Semi | JoinKind::Anti => computed.clear(),
            JoinKind::Left | JoinKind::Single if !computed.is_empty() => {
                let matched = self.columns.add("matched", Type::Bool);
                right = right.extend(vec![(matched, Expr::TRUE)]);
                for (column, expr) in &mut computed {
                    let branches = vec![(matched.into(), expr.clone())];
                    *expr = Expr::Case { branches, otherwise: Box::new(Expr::null(column.ty)) };
                }
            }
            _ => {}
        }
        Ok(self.independent_join(left, kind, right, Expr::all(predicates))?.extend(computed))
    }

    fn independent_join(&mut self, left: Logical, kind: JoinKind, right: Logical, condition: Expr) -> Result<Logical> {
        match kind {
            JoinKind::Mark { mark, test } if test != Expr::TRUE => {
                self.quantified_mark(left, right, condition, mark, test)
            }
            kind => Ok(left.join(kind, right, condition)),
        }
    }

    /// An outer join gives NULL for a group without rows, where a count must be 0. This gives each count a new
    /// column, and returns how to compute the old one above the join.
    fn counts_of_empty_groups(&mut self, aggregates: &mut [(Column, Aggregate)]) -> Vec<(Column, Expr)> {
        let counts = aggregates.iter_mut().filter(|(_, aggregate)| aggregate.function == AggregateFunction::Count);
        counts
            .map(|(column, _)| {
                let count = std::mem::replace(column, self.columns.add_like(*column));
                (count, Expr::Coalesce(vec![(*column).into(), Expr::bigint(0)]))
            })
            .collect()
    }

    /// LIMIT and OFFSET, counted separately for each value of `groups`.
    fn limit_each(
        &mut self,
        input: Logical,
        groups: &[Column],
        order_by: Vec<SortKey>,
        offset: u64,
        limit: Option<u64>,
    ) -> Logical {
        // PostgreSQL never starts such an input, which may be huge once it is joined with every outer value.
        let input = if limit == Some(0) { Logical::Limit { input: Box::new(input), offset: 0, limit } } else { input };
        let number = self.columns.add("row_number", Type::Int8);
        let calls = vec![(number, WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() })];
        let window = Window {
            partition_by: groups.iter().map(|group| (*group).into()).collect(),
            order_by,
            calls,
            ..Window::default()
        };
        let bound = |op, rows: u64| compare(op, number.into(), Expr::bigint(rows.try_into().unwrap_or(i64::MAX)));
        let after = (offset > 0).then(|| bound(expr::CompareOp::Gt, offset));
        let within = limit.map(|limit| bound(expr::CompareOp::LtEq, offset.saturating_add(limit)));
        Logical::Window { input: Box::new(input), window }.filter(Expr::all(after.into_iter().chain(within).collect()))
    }
}

fn has_no_from(plan: &Logical) -> bool {
    match plan {
        Logical::Project { input, .. } => has_no_from(input),
        other => *other == Logical::unit(),
    }
}

/// A subquery without FROM is only expressions, which a CASE guards more cheaply than a domain would.
fn guard_expressions(plan: &mut Logical, guard: &Expr) {
    plan.visit_mut(&mut |node| {
        for expr in node.exprs_mut().into_iter().filter(|expr| expr.can_fail()) {
            *expr = only_if(guard, std::mem::replace(expr, Expr::TRUE));
        }
    });
}

/// Moves WHERE's conditions on the left side of a LATERAL item beneath it, so that its domain is no larger than needed.
pub fn filter_before_lateral(plan: &mut Logical) {
    let Logical::Filter { input, predicate } = plan else { return };
    let Logical::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, .. } = &mut **input else { return };
    if Outer::between(left, right).columns.is_empty() {
        return;
    }
    let from_right = right.outputs();
    let is_early = |conjunct: &Expr| !conjunct.is_volatile() && !uses_any(conjunct, &from_right);
    let (early, late) = std::mem::replace(predicate, Expr::TRUE).into_conjuncts().into_iter().partition(is_early);
    **left = left.take().filter(Expr::all(early));
    *plan = input.take().filter(Expr::all(late));
}

fn has_exactly_one_row(plan: &Logical) -> bool {
    match plan {
        Logical::Values { rows, .. } => rows.len() == 1,
        Logical::Aggregate { keys, .. } => keys.is_empty(),
        Logical::Project { input, .. } | Logical::Sort { input, .. } | Logical::Window { input, .. } => {
            has_exactly_one_row(input)
        }
        _ => false,
    }
}

/// A plan that has a row just when this one does.
fn for_existence(plan: Logical) -> Logical {
    match plan {
        // The binder has already dropped the effects that PostgreSQL does.
        _ if plan.exprs().into_iter().any(Expr::runs_even_if_unused) => plan,
        // A volatile subquery stays correlated, though only its select list mentions the outer row.
        Logical::Project { ref input, .. }
            if is_evaluated_anew(input) && input.free_columns().is_empty() && !plan.free_columns().is_empty() =>
        {
            plan
        }
        Logical::Aggregate { ref keys, .. } if keys.is_empty() && plan.runs_even_if_unused() => plan,
        Logical::Aggregate { keys, .. } if keys.is_empty() => Logical::unit(),
        Logical::Limit { input, offset: 0, limit: None | Some(1..) }
        | Logical::Aggregate { input, .. }
        | Logical::Project { input, .. }
        | Logical::Window { input, .. }
        | Logical::Sort { input, .. } => for_existence(*input),
        other => other,
    }
}

/// Removes the sort that a limit would take its rows from, and returns its keys, whose columns the plan now outputs.
fn take_order(plan: &mut Logical) -> Vec<SortKey> {
    match plan {
        Logical::Sort { input, keys } => {
            let keys = std::mem::take(keys);
            *plan = input.take();
            keys
        }
        Logical::Project { input, exprs } => {
            let keys = take_order(input);
            pass_on(exprs, used_among(keys.iter().map(|key| &key.expr), &input.outputs()));
            keys
        }
        _ => Vec::new(),
    }
}

/// Makes a projection output these columns of its input too.
fn pass_on(exprs: &mut Vec<(Column, Expr)>, columns: impl IntoIterator<Item = Column>) {
    for column in columns {
        if exprs.iter().all(|(output, _)| *output != column) {
            exprs.push((column, column.into()));
        }
    }
}

fn used_among<'a>(exprs: impl IntoIterator<Item = &'a Expr>, columns: &[Column]) -> Vec<Column> {
    let used: HashSet<ColumnId> = exprs.into_iter().flat_map(Expr::columns).collect();
    columns.iter().copied().filter(|column| used.contains(&column.id)).collect()
}

fn uses_any(expr: &Expr, columns: &[Column]) -> bool {
    !used_among([expr], columns).is_empty()
}

fn substitute(expr: &mut Expr, values: &[(Column, Expr)]) {
    expr.replace(&mut |part| {
        values.iter().find(|(column, _)| part.as_column() == Some(*column)).map(|(_, value)| value.clone())
    });
}

/// The two sides already have one type.
fn compare(op: expr::CompareOp, left: Expr, right: Expr) -> Expr {
    Expr::Compare(op, Box::new(left), Box::new(right))
}
