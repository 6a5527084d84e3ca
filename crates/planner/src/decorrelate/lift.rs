//! Lifts a subquery's correlated predicates out of it, to become the condition of an ordinary join.
//!
//! A predicate rises freely through projections and inner joins. Through a grouping, window or limit only
//! `inner = outer` can rise: the node is then computed for every value of `inner` at once, by making that one more key.
//! Through a limit, one `inner < outer` can rise as well: see [`take_bound`]. One that asks for the nearest rows,
//! or for a running total, rises by way of [`crate::as_of`].

use expr::{Aggregate, Column, CompareOp, Expr, SortKey};
use model::{Result, Rule};
use plan::logical::{JoinKind, Logical};

use super::{Decorrelator, Outer, pass_on, substitute, take_order, used_among, uses_any};
use crate::as_of::{Correlation, Nearest, can_be_running};
use crate::scalar::{ids, uncast};

/// Substituting projections into one another can double an expression at each step.
const MAX_LIFTED_NODES: usize = 1000;

/// A subquery as `plan`, which uses no outer column, filtered by `predicates` and extended by `computed`, which may.
pub(super) struct Lifted {
    pub plan: Logical,
    pub predicates: Vec<Expr>,
    pub computed: Vec<(Column, Expr)>,
}

impl Lifted {
    /// Puts what is now computed later into an expression, and says whether the result must be lifted too.
    fn absorb(&self, expr: &mut Expr, outer: &Outer) -> Option<bool> {
        substitute(expr, &self.computed);
        let is_correlated = outer.is_used_by(expr);
        let mut nodes = 0;
        expr.visit(&mut |_| nodes += 1);
        (!is_correlated || nodes <= MAX_LIFTED_NODES).then_some(is_correlated)
    }

    /// Lifts a condition's correlated conjuncts, and returns the rest.
    fn split(&mut self, condition: Expr, outer: &Outer) -> Option<Expr> {
        let mut local = Vec::new();
        for mut conjunct in condition.into_conjuncts() {
            if self.absorb(&mut conjunct, outer)? { self.predicates.push(conjunct) } else { local.push(conjunct) }
        }
        Some(Expr::all(local))
    }

    /// How its predicates depend on the outer row, if that is by keys and one bound.
    fn correlation(&self) -> Option<Correlation> {
        let suits = self.computed.is_empty() && !self.plan.is_volatile();
        Correlation::of(&self.predicates, &ids(&self.plan.outputs())).filter(|_| suits)
    }

    fn map(self, above: impl FnOnce(Logical) -> Logical) -> Lifted {
        Lifted { plan: above(self.plan), ..self }
    }
}

impl Decorrelator<'_> {
    pub(super) fn lift(&mut self, mut plan: Logical, outer: &Outer) -> Option<Lifted> {
        if !outer.is_used_in(&plan) {
            return Some(Lifted { plan, predicates: Vec::new(), computed: Vec::new() });
        }
        let is_local = !outer.is_used_at(&plan);
        match plan {
            Logical::Sort { input, .. } => self.lift(*input, outer),
            Logical::Filter { input, predicate } => {
                let mut lifted = self.lift(*input, outer)?;
                let local = lifted.split(predicate, outer)?;
                Some(lifted.map(|plan| plan.filter(local)))
            }
            Logical::Project { input, exprs } => {
                let lifted = self.lift(*input, outer)?;
                let mut local = Vec::new();
                let mut computed = Vec::new();
                for (column, mut expr) in exprs {
                    if lifted.absorb(&mut expr, outer)? {
                        computed.push((column, expr))
                    } else {
                        local.push((column, expr))
                    }
                }
                let later = lifted.predicates.iter().chain(computed.iter().map(|(_, expr)| expr));
                pass_on(&mut local, used_among(later, &lifted.plan.outputs()));
                Some(Lifted { plan: lifted.plan.project(local), predicates: lifted.predicates, computed })
            }
            Logical::Join { kind: JoinKind::Inner, left, right, condition } => {
                let mut lifted = self.lift(*left, outer)?;
                let used_by_right = right.free_columns();
                if lifted.computed.iter().any(|(column, _)| used_by_right.contains(column)) {
                    return None;
                }
                let right = self.lift(*right, outer)?;
                lifted.predicates.extend(right.predicates);
                lifted.computed.extend(right.computed);
                let local = lifted.split(condition, outer)?;
                Some(lifted.map(|left| left.join(JoinKind::Inner, right.plan, local)))
            }
            Logical::Join { kind, left, right, condition }
                if is_local && kind != JoinKind::Full && !outer.is_used_in(&right) =>
            {
                let lifted = self.lift(*left, outer).filter(|lifted| lifted.computed.is_empty())?;
                Some(lifted.map(|left| left.join(kind, *right, condition)))
            }
            Logical::With { cte, definition, body } if !outer.is_used_in(&definition) => {
                Some(self.lift(*body, outer)?.map(|body| Logical::With { cte, definition, body: Box::new(body) }))
            }
            Logical::Aggregate { input, mut keys, aggregates } if is_local && !keys.is_empty() => {
                let (lifted, mut more_keys) = self.lift_equalities(*input, outer)?;
                more_keys.retain(|key| !keys.contains(key));
                keys.extend(more_keys);
                Some(lifted.map(|input| input.aggregate(keys, aggregates)))
            }
            Logical::Window { input, mut window } if is_local => {
                let (lifted, keys) = self.lift_equalities(*input, outer)?;
                window.partition_by.extend(keys.into_iter().map(Expr::Column));
                Some(lifted.map(|input| Logical::Window { input: Box::new(input), window }))
            }
            Logical::Limit { ref mut input, offset, limit } => {
                let mut order = take_order(input);
                let is_order_local = !order.iter().any(|key| outer.is_used_by(&key.expr));
                let mut lifted = self.lift(input.take(), outer).filter(|_| is_order_local)?;
                let may_take_bound = limit.is_some() && self.rules.is_enabled(Rule::LimitBeforeInequality);
                let bound = if may_take_bound { take_bound(&mut lifted, &mut order, outer) } else { None };
                let wanted = Nearest { order: &order, offset, count: limit.unwrap_or(0), with_ties: false };
                let mut lifted = match lifted.correlation() {
                    Some(it)
                        if wanted.count > 0
                            && it.finds(&wanted, &lifted.plan)
                            && self.rules.try_fire(Rule::AsOfJoin) =>
                    {
                        let (plan, predicates) = it.nearest_rows(lifted.plan, &wanted, self.columns);
                        Lifted { plan, predicates, ..lifted }
                    }
                    _ => {
                        let (lifted, keys) = self.keyed(lifted, outer)?;
                        lifted.map(|input| self.limit_each(input, &keys, order, offset, limit))
                    }
                };
                if bound.is_some() {
                    self.rules.record(Rule::LimitBeforeInequality);
                }
                lifted.predicates.extend(bound);
                Some(lifted)
            }
            _ => None,
        }
    }

    /// Gives each row of `left` some aggregates over a correlated plan. They may be NULL where it selects nothing.
    pub(super) fn lift_totals(
        &mut self,
        left: &mut Logical,
        plan: Logical,
        totals: Vec<(Column, Aggregate)>,
        outer: &Outer,
    ) -> Result<Option<Logical>> {
        let Some(mut lifted) = self.lift(plan, outer) else { return Ok(None) };
        let (mut plan, predicates) = if let Some(correlation) = lifted.correlation()
            && totals.iter().all(|(_, total)| can_be_running(total))
            && self.rules.try_fire(Rule::RunningAggregate)
        {
            if !self.is_in_step && correlation.should_merge(left, &lifted.plan) {
                self.rewrite(&mut lifted.plan)?;
                return Ok(Some(correlation.merged_totals(left, lifted.plan, totals, self.columns)));
            }
            correlation.running_totals(lifted.plan, totals, self.columns)
        } else {
            let Some((lifted, keys)) = self.keyed(lifted, outer) else { return Ok(None) };
            (lifted.plan.aggregate(keys, totals), lifted.predicates)
        };
        self.rewrite(&mut plan)?;
        Ok(Some(left.take().join(JoinKind::Left, plan, Expr::all(predicates))))
    }

    /// Gives each row of `left` the one row of an `ORDER BY ... LIMIT 1` over its own table, or NULLs.
    pub(super) fn merge_nearest(&mut self, left: &Logical, plan: &Logical, outer: &Outer) -> Result<Option<Logical>> {
        if let Logical::Project { input, exprs } = plan
            && exprs.iter().all(|(_, expr)| expr.as_column().is_some_and(|it| input.outputs().contains(&it)))
        {
            let own = left.outputs().into_iter().map(|column| (column, column.into()));
            let merged = self.merge_nearest(left, input, outer)?;
            return Ok(merged.map(|merged| merged.project(own.chain(exprs.iter().cloned()).collect())));
        }
        let Logical::Limit { input, offset: 0, limit: Some(1) } = plan else { return Ok(None) };
        let results = plan.outputs();
        let mut input = Logical::clone(input);
        let order = take_order(&mut input);
        let may_merge = !self.is_in_step && !order.iter().any(|key| outer.is_used_by(&key.expr));
        let Some(mut lifted) = may_merge.then(|| self.lift(input, outer)).flatten() else { return Ok(None) };
        let wanted = Nearest { order: &order, offset: 0, count: 1, with_ties: false };
        match lifted.correlation() {
            Some(it)
                if it.finds_by_merging(&wanted, &lifted.plan)
                    && it.should_merge(left, &lifted.plan)
                    && self.rules.try_fire(Rule::AsOfJoin) =>
            {
                self.rewrite(&mut lifted.plan)?;
                Ok(Some(it.merged_nearest(left, lifted.plan, &wanted, &results, self.columns)))
            }
            _ => Ok(None),
        }
    }

    /// Lifts, provided that each outer row selects one value of some columns, which are returned.
    fn lift_equalities(&mut self, plan: Logical, outer: &Outer) -> Option<(Lifted, Vec<Column>)> {
        let lifted = self.lift(plan, outer)?;
        self.keyed(lifted, outer)
    }

    fn keyed(&mut self, mut lifted: Lifted, outer: &Outer) -> Option<(Lifted, Vec<Column>)> {
        if !lifted.computed.is_empty() {
            return None;
        }
        let inner_columns = lifted.plan.outputs();
        let mut keys = Vec::new();
        let mut new_keys = Vec::new();
        for predicate in lifted.predicates.iter_mut().filter(|predicate| uses_any(predicate, &inner_columns)) {
            let Expr::Compare(CompareOp::Eq | CompareOp::NotDistinct, a, b) = predicate else { return None };
            let (inner, other) = if uses_any(a, &inner_columns) { (a, b) } else { (b, a) };
            if outer.is_used_by(inner) || uses_any(other, &inner_columns) {
                return None;
            }
            let key = inner.as_column().unwrap_or_else(|| {
                let key = self.columns.add("correlation", inner.ty());
                new_keys.push((key, std::mem::replace(&mut **inner, key.into())));
                key
            });
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        Some((lifted.map(|plan| plan.extend(new_keys)), keys))
    }
}

/// Takes out a predicate that can be applied after a limit, and makes `order` one for which that holds.
///
/// In ascending order of `inner`, the rows with `inner < outer` come first, whatever `outer` is. So limiting and
/// then filtering gives the same rows as filtering and then limiting, and no outer row has to look at any others.
fn take_bound(lifted: &mut Lifted, order: &mut Vec<SortKey>, outer: &Outer) -> Option<Expr> {
    let inner_columns = lifted.plan.outputs();
    let as_key = |predicate: &Expr| {
        let Expr::Compare(op, a, b) = predicate else { return None };
        let (op, inner, other) = if uses_any(a, &inner_columns) { (*op, a, b) } else { (op.mirrored(), b, a) };
        let descending = match op {
            CompareOp::Lt | CompareOp::LtEq => false,
            CompareOp::Gt | CompareOp::GtEq => true,
            _ => return None,
        };
        let is_separate =
            uses_any(inner, &inner_columns) && !outer.is_used_by(inner) && !uses_any(other, &inner_columns);
        is_separate.then(|| SortKey { expr: Expr::clone(inner), descending, nulls_first: false })
    };
    // A NULL matches no outer row, so it does not matter where the query wanted those.
    let suits = |key: &SortKey| {
        order.first().is_none_or(|it| uncast(&it.expr) == uncast(&key.expr) && it.descending == key.descending)
    };
    let mut keys = lifted.predicates.iter().enumerate().filter_map(|(at, predicate)| Some((at, as_key(predicate)?)));
    let (position, key) = keys.find(|(_, key)| suits(key))?;
    order.splice(..order.len().min(1), [key]);
    Some(lifted.predicates.remove(position))
}
