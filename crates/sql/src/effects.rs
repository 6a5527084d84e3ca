//! Has what is set aside as [`Deferred`] run for the rows that PostgreSQL would run it for.
//!
//! A subquery that has an effect gets a [stand-in](Expr::with_stand_in), so that it is treated as the effect itself
//! would be. A volatile operand that is computed into a column gets the conditions of the branches that it is in.
//!
//! Invariant: a condition that is repeated in the definition of such a column is not volatile.

use std::collections::{BTreeSet, HashMap};

use expr::{Column, ColumnId, Expr, SortKey};
use model::Result;
use plan::logical::{JoinKind, Logical};

use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::scalar::{is_null, not};
use crate::scope::Clause;

/// One step of a CASE, COALESCE, AND or OR.
struct Branch<'e> {
    /// What every row that comes this far evaluates.
    tested: &'e mut Expr,
    /// Turns that into the condition under which the row goes no further.
    stops_if: fn(Expr) -> Expr,
    /// What a row that stops here evaluates.
    result: Option<&'e Expr>,
}

fn branches_of<'e>(choice: &'e mut Expr) -> Vec<Branch<'e>> {
    let in_turn = |parts: &'e mut Vec<Expr>, stops_if| {
        parts.iter_mut().map(|tested| Branch { tested, stops_if, result: None }).collect()
    };
    match choice {
        Expr::Or(parts) => in_turn(parts, |part| part),
        Expr::And(parts) => in_turn(parts, not),
        Expr::Coalesce(parts) => in_turn(parts, |part| not(is_null(part))),
        Expr::Case { branches, otherwise } => {
            let pairs = branches.iter_mut().map(|(when, then)| (when, Some(&*then))).chain([(&mut **otherwise, None)]);
            pairs.map(|(tested, result)| Branch { tested, stops_if: |when| when, result }).collect()
        }
        _ => Vec::new(),
    }
}

impl Binder<'_> {
    /// Sets a subquery aside, and returns how to read each of the columns that it makes.
    pub fn defer_subquery(&mut self, kind: JoinKind, plan: Logical, columns: &[Column]) -> Vec<Expr> {
        self.writes.feed.iter_mut().for_each(|feed| feed.has_subquery = true);
        let has_effect = plan.runs_even_if_unused();
        self.deferred.add_subquery(kind, plan, columns);
        let values = columns.iter().copied().map(Expr::Column);
        values.map(|value| if has_effect { value.with_stand_in() } else { value }).collect()
    }

    /// One more use of operands that PostgreSQL computes anew for each use. Whatever volatile they wait for is copied.
    pub fn repetition_of(&mut self, operands: &[Expr]) -> Result<Vec<Expr>> {
        let mut copies = HashMap::new();
        let repeat = |operand| {
            let mut copy = self.copy_of(operand)?;
            self.repeat_deferred(&mut copy, &mut copies)?;
            Ok(copy)
        };
        operands.iter().map(repeat).collect()
    }

    /// A grouping key has one value for each group, however often it is named.
    fn is_in_grouping_key(&self, column: Column) -> bool {
        let keys = self.levels.last().into_iter().flat_map(|level| &level.written_keys);
        keys.filter_map(|key| key.first.as_ref()).any(|(_, value)| value.columns().contains(&column.id))
    }

    fn repeat_deferred(&mut self, expr: &mut Expr, copies: &mut HashMap<ColumnId, Column>) -> Result<()> {
        for column in self.deferred.all_in(expr).iter().filter_map(Expr::as_column) {
            let is_copied = copies.get(&column.id).is_some_and(|copy| self.deferred.contains(&copy.id));
            if is_copied
                || self.is_in_grouping_key(column)
                || !self.deferred.waits_for(&column.into(), Expr::is_volatile)
            {
                continue;
            }
            self.size.count_join()?;
            let mut deferred = self.deferred[&column.id].clone();
            if let Deferred::Subquery { plan, .. } = &mut deferred {
                let (copy, renamed) = plan.duplicate(&mut self.columns);
                **plan = copy;
                copies.extend(renamed);
            }
            for part in deferred.exprs_mut() {
                *part = self.copy_of(part)?;
                self.nested(|binder| binder.repeat_deferred(part, copies))?;
            }
            let copy = *copies.entry(column.id).or_insert_with(|| self.column_like(column));
            if let Deferred::Computed(made, _) | Deferred::Subquery { kind: JoinKind::Mark { mark: made, .. }, .. } =
                &mut deferred
            {
                *made = copy;
            }
            self.deferred.insert(copy.id, deferred);
        }
        expr.replace(&mut |part| Some((*copies.get(&part.as_column()?.id)?).into()));
        Ok(())
    }

    /// Whether a call of an aggregate or a window function with these arguments may stand for an equal one.
    pub fn may_share_call<'e>(&mut self, arguments: impl IntoIterator<Item = &'e Expr>) -> bool {
        let is_volatile = arguments.into_iter().any(|argument| self.deferred.any_operand(argument, Expr::is_volatile));
        self.unshared_calls += usize::from(is_volatile);
        !is_volatile || self.shares_volatile_calls
    }

    /// Aggregates share the work of sorting or grouping by equal expressions. So each volatile value by which one sorts
    /// or tells rows apart gets a column of its own.
    pub fn compute_keys_apart(&mut self, arguments: &mut [Expr], order_by: &mut [SortKey], distinct: bool) {
        for argument in arguments.iter_mut().filter(|argument| argument.is_volatile()) {
            let keys = order_by.iter_mut().filter(|key| expr::fixed_scale(key.expr.clone()) == *argument);
            let keys: Vec<_> = keys.collect();
            if distinct || !keys.is_empty() {
                *argument = self.evaluated_once(std::mem::replace(argument, Expr::TRUE));
                keys.into_iter().for_each(|key| key.expr = argument.clone());
            }
        }
        for key in order_by {
            key.expr = self.evaluated_once(std::mem::replace(&mut key.expr, Expr::TRUE));
        }
    }

    /// Keeps the branches of a CASE, COALESCE, AND or OR from computing their operands for rows that do not reach them.
    pub fn guard_branches(&mut self, choice: Expr) -> Expr {
        self.guard(choice, true)
    }

    /// The conjuncts of a whole condition become filters, which guard the subqueries of later ones by lying beneath them.
    pub fn guard_conjuncts(&mut self, conjuncts: Vec<Expr>) -> Expr {
        // A guard would tie an operand to the FROM items that earlier conjuncts read.
        if matches!(self.level().clause, Clause::Where | Clause::On) && conjuncts.iter().any(|it| self.varies(it)) {
            return Expr::And(conjuncts);
        }
        self.guard(Expr::And(conjuncts), false)
    }

    fn guard(&mut self, mut choice: Expr, guards_subqueries: bool) -> Expr {
        if self.deferred.is_empty() {
            return choice;
        }
        let mut branches = branches_of(&mut choice);
        // The planner guards a subquery by repeating the conditions before it, which must then not be volatile.
        let has_volatile_guard = guards_subqueries && branches.iter().any(|branch| branch.tested.is_volatile());
        let waits = |expr: &Expr| {
            expr.has_stand_in()
                || !self.deferred.operands_of(expr).is_empty()
                || has_volatile_guard && self.deferred.any_in(expr)
        };
        let Some(last) = branches.iter().rposition(|branch| waits(branch.tested) || branch.result.is_some_and(waits))
        else {
            return choice;
        };
        let mut stops = Vec::new();
        let mut guarded = BTreeSet::new();
        for (position, Branch { tested, stops_if, result }) in branches.drain(..=last).enumerate() {
            if position < last || result.is_some() {
                *tested = self.evaluated_once(std::mem::replace(tested, Expr::TRUE));
            }
            self.deferred.guard_operands(tested, &stops, None, &mut guarded);
            if let Some(result) = result {
                self.deferred.guard_operands(result, &stops, Some(tested), &mut guarded);
            }
            stops.push(stops_if(tested.clone()));
        }
        drop(branches);
        choice
    }
}
