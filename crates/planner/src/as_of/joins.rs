//! Recognises the joins on a bound whose pairs are only ranked, added up or tested for existence.
//!
//! Steps take a sort, which a join with few rows for each key does not need. So this runs where statistics are at hand.
//!
//! Invariant: no expression that can fail is evaluated for a row that the join would have dropped.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, SortKey, equal_means_same};
use itertools::Itertools;
use model::Rule;
use plan::logical::{JoinKind, Logical};
use plan::{Columns, Window, WindowFunction};

use super::correlation::{Comparison, Correlation};
use super::steps::{Nearest, can_be_running};
use crate::Environment;
use crate::repetition::has_few_rows_for_each;
use crate::rewrite::{may_read_twice, writes};
use crate::scalar::{
    ColumnSet, columns_of, ids, is_never_null, last_wanted_rank, rejects_nulls, rename, size, substitute,
};

/// Substituting projections into one another can double an expression at each step.
const MAX_EXPANDED_NODES: usize = 1000;

/// Returns whether it has changed anything.
pub fn rewrite_joins(root: &mut Logical, columns: &mut Columns, environment: &Environment) -> bool {
    let mut rewriter = Rewriter { columns, environment, has_changed: false };
    root.visit_mut(&mut |node| {
        rewriter.unmatched_rows(node);
        rewriter.nothing_between(node);
        rewriter.existence(node);
        rewriter.ranked_pairs(node);
        rewriter.summed_pairs(node);
    });
    rewriter.has_changed
}

struct Rewriter<'a> {
    columns: &'a mut Columns,
    environment: &'a Environment<'a>,
    has_changed: bool,
}

/// An inner or left join on a bound, beneath the node that reads its pairs.
struct BoundJoin<'a> {
    inner: &'a mut Logical,
    condition: &'a mut Expr,
    correlation: Correlation,
    is_left_join: bool,
    /// That node's expressions, in the join's columns.
    read: &'a [Expr],
}

/// Changes a join, and returns the new columns that its reader needs.
type Change<'c, 'a> = &'c mut dyn FnMut(&mut Rewriter<'a>, BoundJoin) -> Option<Vec<Column>>;

impl<'a> Rewriter<'a> {
    fn try_fire(&mut self, rule: Rule) -> Option<()> {
        self.environment.rules().try_fire(rule).then(|| self.has_changed = true)
    }

    /// The correlation of a join, if the inner side may have many rows for a key.
    fn correlation(&self, conjuncts: &[Expr], inner: &Logical) -> Option<Correlation> {
        let correlation = Correlation::of(conjuncts, &ids(&inner.outputs()))?;
        let suits = !correlation.can_fail() && !inner.is_volatile() && !writes(inner);
        (suits && !has_few_rows_for_each(&correlation.keys, inner, self.environment)).then_some(correlation)
    }

    /// Whether any row is later depends only on the latest.
    fn existence(&mut self, node: &mut Logical) -> Option<()> {
        let Logical::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark { .. }, left, right, condition } =
            node
        else {
            return None;
        };
        let correlation = self.correlation(&condition.clone().into_conjuncts(), right)?;
        (!left.has_at_most_one_row() && !correlation.keys.contains(&correlation.values()[0])).then_some(())?;
        self.try_fire(Rule::ExistsToExtreme)?;
        let (first, conjuncts) = correlation.first_rows(right.take(), self.columns);
        (**right, *condition) = (first, Expr::all(conjuncts));
        Some(())
    }

    /// `LEFT JOIN later ON ... WHERE later.id IS NULL` keeps the rows that have no match, and the matches without an id.
    fn unmatched_rows(&mut self, node: &mut Logical) -> Option<()> {
        let Logical::Filter { input, predicate } = node else { return None };
        let Logical::Join { kind: JoinKind::Left, left, right, condition } = &mut **input else { return None };
        let outputs = right.outputs();
        let tested = predicate.clone().into_conjuncts().into_iter().find(|conjunct| {
            matches!(conjunct, Expr::IsNull(it) if it.as_column().is_some_and(|column| outputs.contains(&column)))
        })?;
        let conjuncts = condition.clone().into_conjuncts();
        let is_bounded = self.correlation(&conjuncts, right).is_some() || self.two_bounds(&conjuncts, right).is_some();
        let has_id = is_never_null(tested.children()[0], right);
        (is_bounded && !predicate.is_volatile() && (has_id || may_read_twice(left) && may_read_twice(right)))
            .then_some(())?;
        self.try_fire(Rule::ExistsToExtreme)?;
        let without_id =
            (!has_id).then(|| left.clone().join(JoinKind::Inner, right.clone().filter(tested), condition.clone()));
        let unmatched = self.padded(left.take(), right.take(), condition.clone());
        **input = match without_id {
            Some(without_id) => self.united(unmatched, without_id),
            None => unmatched,
        };
        Some(())
    }

    /// The rows of a left join that have no match.
    fn padded(&mut self, left: Logical, right: Logical, condition: Expr) -> Logical {
        let nulls = right.outputs().into_iter().map(|column| (column, Expr::null(column.ty))).collect();
        let mut join = left.join(JoinKind::Anti, right, condition);
        self.nothing_between(&mut join).or_else(|| self.existence(&mut join));
        join.extend(nulls)
    }

    /// The two have the same columns, and may share parts.
    fn united(&mut self, first: Logical, second: Logical) -> Logical {
        let columns = first.outputs();
        let inputs = [first, second].map(|input| {
            let (copy, renamed) = input.duplicate(self.columns);
            (copy, columns.iter().map(|column| renamed[&column.id]).collect())
        });
        Logical::UnionAll { columns, inputs: inputs.into() }
    }

    /// A correlation, and a second bound on its first value from the other direction.
    fn two_bounds(&self, conjuncts: &[Expr], inner: &Logical) -> Option<(Correlation, Expr)> {
        (0..conjuncts.len()).find_map(|position| {
            let mut rest = conjuncts.to_vec();
            let second = rest.remove(position);
            let opposite = Correlation::of(std::slice::from_ref(&second), &ids(&inner.outputs()))?;
            let correlation = self.correlation(&rest, inner)?;
            let is_opposite = opposite.values() == correlation.values()[..1]
                && opposite.parts[0].is_upper_bound() != correlation.parts[0].is_upper_bound();
            is_opposite.then_some((correlation, second))
        })
    }

    /// No row lies between `r.at` and `s.at` if the next after `r.at` is beyond `s.at`. That next one can be found before
    /// `r` and `s` are joined, and then closes the band of their join.
    fn nothing_between(&mut self, node: &mut Logical) -> Option<()> {
        let Logical::Join { kind: JoinKind::Anti, left, right, condition } = node else { return None };
        let (mut correlation, mut second) = self.two_bounds(&condition.clone().into_conjuncts(), right)?;
        let inner = ids(&right.outputs());
        let near = &correlation.bound.columns() - &inner;
        (!is_one_relation(&(&(&second.columns() - &inner) | &near), left) && !condition.can_fail()).then_some(())?;
        self.try_fire(Rule::AsOfJoin)?;
        // The band can be closed only in an inner join. A row that is padded has nothing between.
        if let Logical::Join { kind: kind @ JoinKind::Left, left: kept, right: padding, condition: on } = &mut **left
            && rejects_nulls(condition, &ids(&padding.outputs()))
            && may_read_twice(kept)
            && may_read_twice(padding)
        {
            let unmatched = self.padded(Logical::clone(kept), Logical::clone(padding), on.clone());
            *kind = JoinKind::Inner;
            self.nothing_between(node);
            *node = self.united(node.take(), unmatched);
            return Some(());
        }
        let equals = equal_columns(left, &near);
        correlation.others.iter_mut().for_each(|conjunct| rename(conjunct, &equals));

        let value = correlation.values().remove(0);
        let function =
            if correlation.parts[0].is_upper_bound() { AggregateFunction::Max } else { AggregateFunction::Min };
        let nearest = self.columns.add("nearest", value.ty());
        second.replace(&mut |part| (*part == value).then(|| nearest.into()));
        let total = (nearest, Aggregate::new(function, vec![value], nearest.ty));
        let (steps, conjuncts) = correlation.running_totals(right.take(), vec![total], self.columns);
        let outputs = left.outputs();
        let is_outside = Expr::Not(Box::new(Expr::Coalesce(vec![second, Expr::FALSE])));
        *node = left.take().join(JoinKind::Left, steps, Expr::all(conjuncts)).filter(is_outside).keep(outputs);
        Some(())
    }

    /// The first few pairs of a partition are among the first few of its outer rows. The window still ranks those.
    fn ranked_pairs(&mut self, node: &mut Logical) -> Option<()> {
        let Logical::Filter { input, predicate } = node else { return None };
        let Logical::Window { input, window } = &mut **input else { return None };
        let count = u64::try_from(last_wanted_rank(window, predicate)?).ok()?;
        let Window { partition_by, order_by, calls, tie_breakers } = &*window;
        let with_ties = calls[0].1.function != WindowFunction::RowNumber;
        let order_by = [&order_by[..], tie_breakers].concat();
        let read = partition_by.iter().chain(order_by.iter().map(|key| &key.expr)).cloned().collect();
        self.change_join(input, read, Vec::new(), &mut |rewriter, join| {
            let BoundJoin { inner, condition, mut correlation, read, .. } = join;
            let own = ids(&inner.outputs());
            let varying = read.iter().enumerate().filter(|(_, it)| !it.columns().is_disjoint(&own));
            let mut order = Vec::new();
            for (position, expr) in varying {
                if let Some(key) = position.checked_sub(partition_by.len()).filter(|_| order.is_empty())
                    && let Some(nearest_first) = correlation.order_by_distance(expr, order_by[key].descending)
                {
                    order.push(nearest_first);
                    continue;
                }
                (expr.columns().is_subset(&own) && !expr.can_fail()).then_some(())?;
                match position.checked_sub(partition_by.len()) {
                    Some(key) => order.push(SortKey { expr: expr.clone(), ..order_by[key] }),
                    None => correlation.keys.push(expr.clone()),
                }
            }
            let wanted = Nearest { order: &order, offset: 0, count, with_ties };
            correlation.finds(&wanted, inner).then_some(())?;
            rewriter.try_fire(Rule::AsOfJoin)?;
            let (steps, conjuncts) = correlation.nearest_rows(inner.take(), &wanted, rewriter.columns);
            (*inner, *condition) = (steps, Expr::all(conjuncts));
            Some(Vec::new())
        })?;
        Some(())
    }

    /// A grouping of pairs by their outer rows adds up one running total for each of those instead.
    fn summed_pairs(&mut self, node: &mut Logical) -> Option<()> {
        let Logical::Aggregate { input, keys, aggregates } = node else { return None };
        let arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs().cloned());
        let read = keys.iter().map(|key| (*key).into()).chain(arguments).collect();
        let mut counts = Vec::new();
        self.change_join(input, read, Vec::new(), &mut |rewriter, join| {
            let BoundJoin { inner, condition, correlation, is_left_join, read } = join;
            let own = ids(&inner.outputs());
            let (grouped, mut arguments) = (&read[..keys.len()], read[keys.len()..].iter().cloned());
            columns_of(grouped).is_disjoint(&own).then_some(())?;
            let mut totals = Vec::new();
            for (position, (_, aggregate)) in aggregates.iter().enumerate() {
                let mut total = aggregate.clone();
                total.exprs_mut().zip(&mut arguments).for_each(|(argument, expanded)| *argument = expanded);
                let used = columns_of(total.exprs());
                use AggregateFunction::{AnyValue, Max, Min};
                if used.is_disjoint(&own) && matches!(total.function, Min | Max | AnyValue) {
                    continue;
                }
                // The row that a left join makes up must count for nothing, or be counted by `count(*)`.
                let skips_padding = total.args.first().is_some_and(|it| it.is_null_when(&|id| own.contains(&id)));
                let allows_padding = !is_left_join || skips_padding || total == Aggregate::count_rows();
                let is_safe = !total.exprs().any(Expr::can_fail);
                (used.is_subset(&own) && can_be_running(&total) && allows_padding && is_safe).then_some(())?;
                totals.push((position, total));
            }
            rewriter.try_fire(Rule::RunningAggregate)?;
            let mut running = Vec::new();
            for (position, total) in totals {
                let (result, aggregate) = &mut aggregates[position];
                let column = rewriter.columns.add_like(*result);
                *aggregate = total.combining(column);
                if total.function == AggregateFunction::Count {
                    let padding = Expr::bigint((total == Aggregate::count_rows()).into());
                    aggregate.args = vec![Expr::Coalesce(vec![column.into(), padding])];
                    let count = std::mem::replace(result, rewriter.columns.add_like(*result));
                    counts.push((count, Expr::Coalesce(vec![(*result).into(), Expr::bigint(0)])));
                }
                running.push((column, total));
            }
            let needed = running.iter().map(|(column, _)| *column).collect();
            let (steps, conjuncts) = correlation.running_totals(inner.take(), running, rewriter.columns);
            (*inner, *condition) = (steps, Expr::all(conjuncts));
            Some(needed)
        })?;
        *node = node.take().extend(counts);
        Some(())
    }

    /// Offers `change` each join on a bound whose inner side is not `tested` on its way up, until it takes one.
    fn change_join(
        &mut self,
        node: &mut Logical,
        read: Vec<Expr>,
        mut tested: Vec<Expr>,
        change: Change<'_, 'a>,
    ) -> Option<Vec<Column>> {
        let is_small = read.iter().chain(&tested).map(size).sum::<usize>() <= MAX_EXPANDED_NODES;
        (is_small && !read.iter().chain(node.exprs()).any(Expr::is_volatile)).then_some(())?;
        match node {
            Logical::Project { input, exprs } => {
                let [read, tested] = [read, tested].map(|it| it.into_iter().map(|it| substitute(it, exprs)).collect());
                let needed = self.change_join(input, read, tested, change)?;
                let available = ids(&input.outputs());
                exprs.retain(|(_, expr)| expr.columns().is_subset(&available));
                exprs.extend(needed.iter().map(|column| (*column, (*column).into())));
                Some(needed)
            }
            Logical::Filter { input, predicate } => {
                tested.push(predicate.clone());
                self.change_join(input, read, tested, change)
            }
            Logical::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, condition } => {
                let is_left_join = *kind == JoinKind::Left;
                let conjuncts = condition.clone().into_conjuncts();
                for is_swapped in [false, true].into_iter().take(if is_left_join { 1 } else { 2 }) {
                    let (outer, inner) = if is_swapped { (&**right, &mut **left) } else { (&**left, &mut **right) };
                    let Some(correlation) = self.correlation(&conjuncts, inner) else { continue };
                    let own = ids(&inner.outputs());
                    let equalities = correlation.others.iter().filter_map(|it| Comparison::of(it, &own));
                    let outer_keys = equalities.map(|equality| equality.outer).collect_vec();
                    if columns_of(&tested).is_disjoint(&own)
                        && !has_few_rows_for_each(&outer_keys, outer, self.environment)
                        && let Some(needed) =
                            change(self, BoundJoin { inner, condition, correlation, is_left_join, read: &read })
                    {
                        return Some(needed);
                    }
                }
                tested.push(condition.clone());
                let needed = self.change_join(left, read.clone(), tested.clone(), change);
                needed.or_else(|| (!is_left_join).then(|| self.change_join(right, read, tested, change))?)
            }
            _ => None,
        }
    }
}

/// Whether all these columns come from one input of a tree of joins.
fn is_one_relation(columns: &ColumnSet, plan: &Logical) -> bool {
    let has_all = |input: &&Logical| columns.is_subset(&ids(&input.outputs()));
    match plan.inputs().into_iter().find(has_all) {
        Some(input) => is_one_relation(columns, input),
        None => !matches!(plan, Logical::Join { .. }),
    }
}

/// The columns of a plan that its inner joins equate with a column of the relation that has the `near` ones.
fn equal_columns(plan: &Logical, near: &ColumnSet) -> HashMap<expr::ColumnId, Column> {
    let outputs = plan.outputs();
    let mut equals = HashMap::new();
    let mut pending = vec![plan];
    while let Some(node) = pending.pop() {
        match node {
            Logical::Join { kind: JoinKind::Inner, left, right, condition } => {
                pending.extend([&**left, &**right]);
                for conjunct in condition.clone().into_conjuncts() {
                    let Expr::Compare(CompareOp::Eq, a, b) = conjunct else { continue };
                    let Some((a, b)) = a.as_column().zip(b.as_column()) else { continue };
                    let is_near = |it: &Column| outputs.contains(it) && is_one_relation(&(near | &ids(&[*it])), plan);
                    let are_same = a.ty == b.ty && equal_means_same(a.ty);
                    let pairs = [(a.id, b), (b.id, a)].into_iter();
                    equals.extend(pairs.filter(|(_, equal)| are_same && is_near(equal)));
                }
            }
            Logical::Join { kind: JoinKind::Full, .. } => {}
            Logical::Join { left: input, .. } | Logical::Filter { input, .. } | Logical::Project { input, .. } => {
                pending.push(input);
            }
            _ => {}
        }
    }
    equals
}
