//! Has what is set aside as [`Deferred`] run for the rows that PostgreSQL would run it for.
//!
//! A subquery that has an effect gets a [stand-in](Expr::with_stand_in), so that it is treated as the effect itself
//! would be. A volatile operand that is computed into a column gets the conditions of the branches that it is in.
//!
//! Invariant: a condition that is repeated in the definition of such a column is not volatile.

use std::collections::{BTreeSet, HashMap};

use expr::{Column, ColumnId, Expr, SortKey};
use itertools::Itertools;
use model::{Result, Type, Value};
use plan::logical::{JoinKind, Logical};

use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::scalar::{is_null, not};
use crate::sequence_uses::uses_sequence;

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

/// What a subquery selects for this column, if that reads a sequence, and needs nothing of the subquery's rows.
fn selected_currval(subquery: &Logical, result: Expr) -> Option<Expr> {
    match subquery {
        Logical::Limit { input, .. } => selected_currval(input, result),
        Logical::Project { input, exprs } => {
            let (_, value) = exprs.iter().find(|(column, _)| result.as_column() == Some(*column))?;
            if value.as_column().is_some() {
                return selected_currval(input, value.clone());
            }
            let is_movable = value.reads_sequence() && value.columns().is_empty() && !value.runs_even_if_unused();
            is_movable.then(|| value.clone())
        }
        _ => None,
    }
}

/// Whether an expression uses a column just once, and may have moved a sequence by then.
fn follows_move(expr: &Expr, column: Column) -> bool {
    let uses = |part: &Expr| part.columns().contains(&column.id);
    let parts = expr.children();
    let Ok((position, part)) = parts.iter().enumerate().filter(|(_, part)| uses(part)).exactly_one() else {
        return false;
    };
    let mut count = 0;
    part.visit(&mut |it| count += usize::from(it.as_column() == Some(column)));
    count == 1 && (parts[..position].iter().any(|it| it.moves_sequence()) || follows_move(part, column))
}

fn count_volatile_calls(expr: &Expr) -> usize {
    let mut count = 0;
    expr.visit(&mut |part| count += usize::from(part.volatile_function().is_some()));
    count
}

/// Whether one of a plan's columns may turn out to be a constant NULL, which spares the calls beside it.
fn has_null(plan: &Logical) -> bool {
    let mut is_found = false;
    plan.visit(&mut |node| {
        for expr in node.exprs() {
            expr.visit(&mut |part| is_found |= matches!(part, Expr::Literal(Value::Null, _)));
        }
    });
    is_found
}

impl Binder<'_> {
    /// Sets a subquery aside, and returns how to read each of the columns that it makes.
    pub fn defer_subquery(&mut self, kind: JoinKind, plan: Logical, columns: &[Column]) -> Vec<Expr> {
        let has_effect = plan.runs_even_if_unused();
        if let [first, rest @ ..] = columns {
            self.deferred.insert(first.id, Deferred::Subquery { kind, plan: Box::new(plan) });
            self.deferred.extend(rest.iter().map(|column| (column.id, Deferred::Alongside((*first).into()))));
        }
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
        for column in self.deferred_in(expr).iter().filter_map(Expr::as_column) {
            let is_copied = copies.get(&column.id).is_some_and(|copy| self.deferred.contains_key(&copy.id));
            if is_copied || self.is_in_grouping_key(column) || !self.waits_for(&column.into(), Expr::is_volatile) {
                continue;
            }
            self.count_join()?;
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
            let copy = *copies.entry(column.id).or_insert_with(|| self.columns.add_like(column));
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

    /// The volatile operands that an expression waits for.
    pub fn operands_of(&self, expr: &Expr) -> BTreeSet<ColumnId> {
        if !self.has_deferred(expr) {
            return BTreeSet::new();
        }
        let mut needed = self.columns_needed_by(expr);
        needed.retain(|id| matches!(self.deferred.get(id), Some(Deferred::Computed(..))));
        needed
    }

    /// The volatile operands that an expression waits for, and the marks whose tests are volatile.
    pub fn drawn_beforehand(&self, expr: &Expr) -> BTreeSet<ColumnId> {
        if !self.has_deferred(expr) {
            return BTreeSet::new();
        }
        let mut needed = self.columns_needed_by(expr);
        needed.retain(|id| self.deferred.get(id).is_some_and(|made| made.exprs().into_iter().any(Expr::is_volatile)));
        needed
    }

    /// The operands and subqueries of `late` that can wait with them, because `early` does not need them.
    pub fn late_operands<'e>(&self, late: impl Iterator<Item = &'e Expr>, early: &[Expr]) -> BTreeSet<ColumnId> {
        let needed_early: BTreeSet<_> = early.iter().flat_map(|expr| self.columns_needed_by(expr)).collect();
        let can_wait = |id: &ColumnId| match self.deferred.get(id) {
            Some(Deferred::Alongside(first)) => first.columns().is_disjoint(&needed_early),
            Some(_) => !needed_early.contains(id),
            None => false,
        };
        late.flat_map(|expr| self.columns_needed_by(expr)).filter(can_wait).collect()
    }

    /// Whether an expression or one of its volatile operands passes a test.
    pub fn any_operand(&self, expr: &Expr, test: fn(&Expr) -> bool) -> bool {
        test(expr) || self.operands_of(expr).iter().flat_map(|id| self.deferred[id].exprs()).any(test)
    }

    /// Whether a condition or one of its operands makes a volatile call that does more than compute.
    pub fn draws(&self, condition: &Expr) -> bool {
        let operands = self.drawn_beforehand(condition);
        let mut draws = false;
        for expr in operands.iter().flat_map(|id| self.deferred[id].exprs()).chain([condition]) {
            expr.visit(&mut |it| draws |= it.volatile_function().is_some() && !self.calls.only_computing.contains(it));
        }
        draws
    }

    /// Whether an expression, or anything that it waits for, calls `nextval` or `setval`.
    pub fn moves_sequence(&self, expr: &Expr) -> bool {
        expr.moves_sequence() || self.waits_for(expr, Expr::moves_sequence)
    }

    /// Whether any of the operands and subqueries that an expression waits for has an expression that passes a test.
    pub fn waits_for(&self, expr: &Expr, test: fn(&Expr) -> bool) -> bool {
        let mut passes = false;
        for deferred in self.columns_needed_by(expr).iter().filter_map(|id| self.deferred.get(id)) {
            passes |= deferred.exprs().into_iter().any(test);
            if let Deferred::Subquery { plan, .. } = deferred {
                plan.visit(&mut |node| passes |= node.exprs().into_iter().any(test));
            }
        }
        passes
    }

    /// Whether a call of an aggregate or a window function with these arguments may stand for an equal one.
    pub fn may_share_call<'e>(&mut self, arguments: impl IntoIterator<Item = &'e Expr>) -> bool {
        let is_volatile = arguments.into_iter().any(|argument| self.any_operand(argument, Expr::is_volatile));
        self.unshared_calls += usize::from(is_volatile);
        !is_volatile || self.shares_volatile_calls
    }

    /// Aggregates share the work of sorting or grouping by equal expressions. So each volatile value by which one sorts
    /// or tells rows apart gets a column of its own.
    pub fn draw_keys_apart(&mut self, arguments: &mut [Expr], order_by: &mut [SortKey], distinct: bool) {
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

    /// Whether an expression waits for a `currval` that the statement's own calls may change.
    pub fn waits_for_currval(&self, expr: &Expr) -> bool {
        let scans_reader = |id: &ColumnId| {
            let Some(Deferred::Subquery { plan, .. }) = self.deferred.get(id) else { return false };
            let mut is_found = false;
            plan.visit(&mut |node| {
                is_found |=
                    matches!(node, Logical::CteScan { cte, .. } if self.sequence_uses.reading_ctes.contains(cte));
            });
            is_found
        };
        self.sequence_uses.take_turns()
            && (self.waits_for(expr, Expr::reads_sequence) || self.columns_needed_by(expr).iter().any(scans_reader))
    }

    /// What an output waits for is computed before the whole list. So in a list for one row, where the order shows, the
    /// outputs to its left that move a sequence are computed beforehand too, and so are those that would see it moved.
    pub fn keep_order_of_calls(&mut self, plan: &Logical, outputs: &mut [(&str, Expr)]) {
        if self.deferred.is_empty() || !plan.has_at_most_one_row() {
            return;
        }
        let is_read = self.sequence_uses.take_turns();
        // A list that is computed for each outer row may not read `currval` itself.
        let is_own = |id: &ColumnId| self.deferred.contains_key(id) || plan.outputs().iter().any(|own| own.id == *id);
        let may_split = self.sequence_uses.is_outermost_list();
        if (is_read || may_split && outputs.iter().any(|(_, output)| self.waits_for(output, Expr::moves_sequence)))
            && plan.free_columns().is_empty()
            && outputs.iter().all(|(_, output)| self.columns_needed_by(output).iter().all(is_own))
        {
            let may_split = may_split && !has_null(plan) && !outputs.iter().any(|(_, it)| self.seeks_among_calls(it));
            for (_, output) in outputs.iter_mut() {
                let is_in_place = is_read && self.read_sequence_in_place(output);
                if !is_in_place && may_split && self.keeps_its_calls(output) {
                    self.call_operands_in_turn(output);
                }
            }
        }
        let waits = |output: &Expr| self.waits_for(output, Expr::is_volatile) || self.waits_for_currval(output);
        let last = outputs.iter().rposition(|(_, output)| waits(output)).unwrap_or(0);
        let moves_early = |(position, (_, output)): (usize, &(&str, Expr))| {
            position < last && output.moves_sequence() || self.waits_for(output, Expr::moves_sequence)
        };
        // PostgreSQL computes an output that is only a subquery before it sorts, and `currval` afterwards.
        let is_sorted = matches!(plan, Logical::Limit { input, .. } if matches!(**input, Logical::Sort { .. }));
        let last_move =
            outputs.iter().enumerate().rposition(moves_early).filter(|_| is_read && !is_sorted).unwrap_or(0);
        for (position, (_, output)) in outputs[..last].iter_mut().enumerate() {
            if output.moves_sequence() || position < last_move && output.reads_sequence() {
                let value = self.evaluated_once(std::mem::replace(output, Expr::TRUE));
                // As a plain column it could be dropped, or let a condition sink beneath the calls to its right.
                *output = if is_read { value.with_stand_in() } else { value };
            }
        }
    }

    /// If an output's last subquery follows a call that moves a sequence, and only selects a `currval`, has the output
    /// read that itself. The call is not made beforehand, since a NULL or a limit may spare it. Returns whether it does.
    fn read_sequence_in_place(&mut self, output: &mut Expr) -> bool {
        let awaited = self.deferred_in(output);
        let [earlier @ .., Expr::Column(result)] = &awaited[..] else { return false };
        if earlier.iter().any(|operand| self.waits_for(operand, Expr::is_volatile)) {
            return false;
        }
        let result = *result;
        let Some(Deferred::Subquery { kind: JoinKind::Single, plan }) = self.deferred.get(&result.id) else {
            return false;
        };
        let Some(value) = selected_currval(plan, result.into()).filter(|_| follows_move(output, result)) else {
            return false;
        };
        let found = self.columns.add("found", Type::Bool);
        if let Some(Deferred::Subquery { plan, .. }) = self.deferred.get_mut(&result.id) {
            **plan = plan.take().extend(vec![(found, Expr::TRUE)]);
        }
        self.deferred.insert(found.id, Deferred::Alongside(result.into()));
        let read = Expr::Case { branches: vec![(found.into(), value)], otherwise: Box::new(Expr::null(result.ty)) };
        output.replace(&mut |part| (part.as_column() == Some(result)).then(|| read.clone()));
        true
    }

    /// Whether folding its constants spares none of an expression's calls, as a NULL beside one would.
    fn keeps_its_calls(&self, expr: &Expr) -> bool {
        count_volatile_calls(&expr::simplify(expr.clone(), self.environment.context())) == count_volatile_calls(expr)
    }

    /// Whether an expression waits for an IN whose subquery uses a sequence. PostgreSQL computes that out of turn.
    fn seeks_among_calls(&self, expr: &Expr) -> bool {
        self.columns_needed_by(expr).iter().any(|id| match self.deferred.get(id) {
            Some(Deferred::Subquery { kind: JoinKind::Mark { test, .. }, plan }) => {
                *test != Expr::TRUE && plan.is_volatile()
            }
            _ => false,
        })
    }

    /// Has an operand computed beforehand, if one to its right waits for a call that must come after its own.
    /// Returns whether there was any.
    fn call_operands_in_turn(&mut self, expr: &mut Expr) -> bool {
        let is_choice = !branches_of(expr).is_empty();
        let mut has_changed = false;
        let mut precedes_move = false;
        let mut precedes_read = false;
        for operand in expr.children_mut().into_iter().rev() {
            has_changed |= self.call_operands_in_turn(operand);
            let is_due = precedes_move && uses_sequence(operand) || precedes_read && operand.moves_sequence();
            if is_due && !is_choice {
                *operand = self.evaluated_once(std::mem::replace(operand, Expr::TRUE)).with_stand_in();
                has_changed = true;
            }
            precedes_move |= self.waits_for(operand, Expr::moves_sequence);
            precedes_read |= self.waits_for_currval(operand);
        }
        if is_choice && has_changed {
            *expr = self.guard_branches(std::mem::replace(expr, Expr::TRUE));
        }
        has_changed
    }

    /// Keeps the branches of a CASE, COALESCE, AND or OR from computing their operands for rows that do not reach them.
    pub fn guard_branches(&mut self, choice: Expr) -> Expr {
        self.guard(choice, true)
    }

    /// The conjuncts of a whole condition become filters, which guard the subqueries of later ones by lying beneath them.
    pub fn guard_conjuncts(&mut self, conjuncts: Vec<Expr>) -> Expr {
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
            let mut has_stand_in = false;
            expr.visit(&mut |part| has_stand_in |= part.is_stand_in());
            has_stand_in || !self.operands_of(expr).is_empty() || has_volatile_guard && self.has_deferred(expr)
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
            self.guard_operands(tested, &stops, None, &mut guarded);
            if let Some(result) = result {
                self.guard_operands(result, &stops, Some(tested), &mut guarded);
            }
            stops.push(stops_if(tested.clone()));
        }
        drop(branches);
        choice
    }

    /// Keeps an aggregate's argument from computing its operands for the rows that FILTER refuses.
    pub fn guard_by_filter(&mut self, argument: &Expr, filter: &Expr) {
        self.guard_operands(argument, &[], Some(filter), &mut self.operands_of(filter));
    }

    /// Makes the operands NULL for the rows that meet one of `stops`, or then fail `condition`. Those that are `guarded`
    /// already belong to an earlier branch.
    fn guard_operands(
        &mut self,
        expr: &Expr,
        stops: &[Expr],
        condition: Option<&Expr>,
        guarded: &mut BTreeSet<ColumnId>,
    ) {
        for id in self.operands_of(expr) {
            if guarded.insert(id)
                && (!stops.is_empty() || condition.is_some())
                && let Some(Deferred::Computed(column, value)) = self.deferred.get_mut(&id)
            {
                let null = Expr::null(column.ty);
                let mut branches: Vec<_> = stops.iter().map(|stop| (stop.clone(), null.clone())).collect();
                let mut otherwise = std::mem::replace(value, Expr::TRUE);
                branches.extend(condition.map(|when| (when.clone(), std::mem::replace(&mut otherwise, null))));
                *value = Expr::Case { branches, otherwise: Box::new(otherwise) };
            }
        }
    }
}
