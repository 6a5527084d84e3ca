//! The general method, from Neumann and Kemper's "Unnesting Arbitrary Queries" (2015).
//!
//! The *domain* is the distinct values of the outer columns that a subquery uses. The subquery is evaluated for all
//! of them at once, and joined back to the outer rows on those values. To that end the domain is pushed down the
//! subquery until what lies beneath is not correlated, and there cross-joined. Each node on the way back up keeps the
//! domain's values apart: they become more grouping keys, more partitioning keys, more join keys.
//!
//! A subquery inside the subquery is not entered. It is made to read the domain's values from the rows that it is
//! joined to, and is dealt with afterwards, as in Neumann's "Improving Unnesting of Complex Queries" (2025). So a
//! domain is never itself correlated, and can be stored once however deep the nesting is.
//!
//! Invariant: [`Decorrelator::push`] returns a plan that outputs, for each value of the domain, that value beside
//! the rows that the original would output given it.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, SortKey, equal_means_same};
use model::{Result, SqlError, Type, Value};
use plan::WindowFunction;
use plan::logical::{CteId, JoinKind, Logical};

use super::gate::rows_that_ask;
use super::reuse::{Kept, can_be_copied};
use super::turns::order_of_calls;
use super::volatile::{is_evaluated_anew, varies_by_outer_row};
use super::{
    Decorrelator, Outer, compare, has_exactly_one_row, joins_subquery, pass_on, substitute, take_order, used_among,
};
use crate::rewrite::contains;
use crate::scalar::{is_never_null, is_swayed_by_order};
use crate::subquery_joins::{correlated_columns, is_subquery};

struct Domain<'a> {
    outer: &'a Outer,
    /// Outputs the outer columns, under their own ids. It is only ever copied.
    values: Logical,
    nullable: Vec<bool>,
    /// The correlated recursions and CTEs that enclose the node, with the columns in which their rows carry the domain.
    recursions: HashMap<CteId, Vec<Column>>,
}

/// A plan, and the columns in which it outputs the domain's values.
type Pushed = (Logical, Vec<Column>);

impl Domain<'_> {
    fn reaches(&self, plan: &Logical) -> bool {
        self.is_read_by(plan) || is_evaluated_anew(plan)
    }

    fn is_read_by(&self, plan: &Logical) -> bool {
        contains(plan, &|node| self.is_round(node) || self.outer.is_used_at(node))
    }

    fn is_round(&self, node: &Logical) -> bool {
        matches!(node, Logical::CteScan { cte, .. } if self.recursions.contains_key(cte))
    }

    /// Makes a node's own expressions read the domain's values from these columns.
    fn bind(&self, node: &mut Logical, carried: &[Column]) {
        let values: Vec<_> =
            self.outer.columns.iter().zip(carried).map(|(outer, carried)| (*outer, (*carried).into())).collect();
        node.exprs_mut().into_iter().for_each(|expr| substitute(expr, &values));
    }

    /// NULL is a value of the domain like any other.
    fn same_value(&self, a: &[Column], b: &[Column]) -> Vec<Expr> {
        let op = |nullable: &bool| if *nullable { CompareOp::NotDistinct } else { CompareOp::Eq };
        a.iter()
            .zip(b)
            .zip(&self.nullable)
            .map(|((a, b), nullable)| compare(op(nullable), (*a).into(), (*b).into()))
            .collect()
    }
}

/// The lowest part of a plan that has all its values of these columns, and no others unless the plan is empty. For an
/// exact domain it has no others even then.
///
/// Each `With` on the way down is taken out and added to `kept`, to be put back above whatever reads that part. So many
/// subqueries about the same rows share one stored copy, rather than each storing the result of those before it.
fn source_of<'p>(plan: &'p mut Logical, columns: &[Column], is_exact: bool, kept: &mut Vec<Kept>) -> &'p mut Logical {
    while let Logical::With { cte, definition, body } = plan {
        kept.push(Kept::new(*cte, definition.take()));
        *plan = body.take();
    }
    let has_all = |input: &Logical| {
        let outputs = input.outputs();
        columns.iter().all(|column| outputs.contains(column))
    };
    let candidates = match plan {
        // Stored rows keep no order, so nothing may be stored between calls and the sort that orders them.
        Logical::Project { input, exprs }
            if exprs.iter().any(|(_, expr)| is_swayed_by_order(expr))
                && sort_beneath_projections(input).is_some_and(|sort| !has_all(sort)) =>
        {
            0
        }
        Logical::Join { kind: JoinKind::Inner, condition, .. } if *condition == Expr::TRUE && !is_exact => 2,
        Logical::Join { kind: JoinKind::Left | JoinKind::Single | JoinKind::Mark { .. }, .. }
        | Logical::Project { .. }
        | Logical::Window { .. }
        | Logical::Sort { .. } => 1,
        _ => 0,
    };
    match plan.inputs().into_iter().take(candidates).position(has_all) {
        Some(position) => source_of(plan.inputs_mut().swap_remove(position), columns, is_exact, kept),
        None => plan,
    }
}

fn sort_beneath_projections(plan: &Logical) -> Option<&Logical> {
    match plan {
        Logical::Project { input, .. } => sort_beneath_projections(input),
        _ => matches!(plan, Logical::Sort { .. }).then_some(plan),
    }
}

fn is_recursions_stream(plan: &Logical) -> bool {
    match plan {
        Logical::Filter { input, .. } | Logical::Project { input, .. } => is_recursions_stream(input),
        _ => matches!(plan, Logical::Recursive { .. }),
    }
}

impl Decorrelator<'_> {
    pub(super) fn join_by_domain(
        &mut self,
        mut left: Logical,
        kind: JoinKind,
        mut right: Logical,
        condition: Expr,
        outer: &Outer,
    ) -> Result<Logical> {
        // A left join is the same thing then, and lets the next subquery's domain be read from beneath it.
        let is_total = kind == JoinKind::Inner && condition == Expr::TRUE && has_exactly_one_row(&right);
        let kind = if is_total { JoinKind::Left } else { kind };
        let mut columns = outer.columns.clone();
        if !columns.is_empty() && varies_by_outer_row(&right, outer) {
            columns.push(self.number_rows(&mut left));
        }
        let outer = &Outer { columns, guard: outer.guard.clone(), is_exact: outer.is_exact };
        let spellings = self.spellings(&outer.columns);
        let keys: Vec<_> = outer.columns.iter().copied().chain(spellings.iter().map(|(column, _)| *column)).collect();
        let nullable = keys.iter().map(|column| !is_never_null(&(*column).into(), &left)).collect();
        let mut needed = [outer.columns.clone(), used_among([&outer.guard], &left.outputs())].concat();
        // PostgreSQL may compute the subquery before a sort, and `currval` afterwards. In a union it may compute neither.
        let is_sort = |node: &Logical| matches!(node, Logical::Sort { .. });
        let follows_currval =
            !self.has_union && right.runs_even_if_unused() && left.reads_sequence() && !contains(&left, &is_sort);
        if right.is_volatile() && left.runs_even_if_unused() || follows_currval {
            // All of the left side is stored then, so the effects of earlier subqueries come first, and so does `currval`.
            needed = left.outputs();
        }
        let mut kept = Vec::new();
        let source = source_of(&mut left, &needed, outer.is_exact, &mut kept);
        kept.push(self.make_copyable(source)?);
        let reaching = source.clone().filter(outer.guard.clone());
        let mut values = match outer.columns.is_empty() {
            true => Logical::Limit { input: Box::new(reaching.keep([])), offset: 0, limit: Some(1) },
            false => reaching.extend(spellings.clone()).aggregate(keys.clone(), Vec::new()),
        };
        if !self.turns.among(&outer.columns).is_empty() {
            self.call_in_right_sides(&mut right, outer)?;
        }
        // Gates and inner subqueries read the domain many times. Copies of copies would multiply at each level.
        let has_inner_subqueries = contains(&right, &joins_subquery);
        if outer.is_exact || has_inner_subqueries {
            kept.push(self.store(&mut values)?);
        }
        if outer.is_exact {
            self.select_first(&mut right, outer, &values)?;
            self.add_gates(&mut right, &values, false)?;
        }
        let mut conjuncts = Vec::new();
        if !outer.columns.is_empty() {
            let outer = &Outer { columns: keys, guard: outer.guard.clone(), is_exact: outer.is_exact };
            let mut domain = Domain { outer, values, nullable, recursions: HashMap::new() };
            let carried = self.push_into(&mut right, &mut domain)?;
            conjuncts = domain.same_value(&outer.columns, &carried);
            conjuncts.iter_mut().for_each(|conjunct| substitute(conjunct, &spellings));
        }
        if has_inner_subqueries {
            self.rewrite(&mut right)?;
        }
        let condition = Expr::all([conjuncts, condition.into_conjuncts()].concat());
        let join = self.independent_join(left, kind, right, condition)?;
        Ok(kept.into_iter().rfold(join, |body, kept| kept.around(body)))
    }

    /// A subquery can tell `0` from `0.00`, or `1 day` from `24 hours`, although they are equal. So the text of each
    /// outer column of such a type is one more column of the domain.
    fn spellings(&mut self, outer: &[Column]) -> Vec<(Column, Expr)> {
        let spell = |column: &Column| {
            let text = Expr::Cast { input: Box::new((*column).into()), to: Type::Text, explicit: true };
            (self.columns.add("spelling", Type::Text), text)
        };
        outer.iter().filter(|column| !equal_means_same(column.ty)).map(spell).collect()
    }

    fn values_of(&mut self, domain: &Domain) -> Result<Pushed> {
        let (values, renamed) = self.copy(&domain.values)?;
        Ok((values, domain.outer.columns.iter().map(|column| renamed[&column.id]).collect()))
    }

    fn columns_like(&mut self, columns: &[Column]) -> Vec<Column> {
        let copies: Vec<_> = columns.iter().map(|column| self.columns.add_like(*column)).collect();
        columns.iter().zip(&copies).for_each(|(column, copy)| self.turns.note_copy(column.id, *copy));
        copies
    }

    fn push_into(&mut self, input: &mut Logical, domain: &mut Domain) -> Result<Vec<Column>> {
        let carried;
        (*input, carried) = self.push(input.take(), domain)?;
        Ok(carried)
    }

    fn push(&mut self, mut plan: Logical, domain: &mut Domain) -> Result<Pushed> {
        if !domain.reaches(&plan) {
            let (values, carried) = self.values_of(domain)?;
            return Ok((
                if plan == Logical::unit() { values } else { values.join(JoinKind::Inner, plan, Expr::TRUE) },
                carried,
            ));
        }
        let order_of_calls = order_of_calls(&mut plan, self.columns);
        let carried = match &mut plan {
            Logical::Sort { input, .. } => return self.push(input.take(), domain),
            Logical::Values { columns, rows } => {
                let union = self.values_as_union(std::mem::take(columns), std::mem::take(rows));
                return self.push(union, domain);
            }
            Logical::With { cte, definition, body } if domain.is_read_by(definition) => {
                if can_be_copied(definition) {
                    self.inline(*cte, definition, body)?;
                    return self.push(body.take(), domain);
                }
                let stored = self.push_into(definition, domain)?;
                domain.recursions.insert(*cte, stored);
                self.push_into(body, domain)?
            }
            Logical::Barrier { input } | Logical::Limit { input, offset: 0, limit: None } => {
                self.push_into(input, domain)?
            }
            Logical::Limit { input, offset, limit } => {
                let order = take_order(input);
                let (input, carried) = self.push(input.take(), domain)?;
                let mut limited = self.limit_each(input, &carried, order, *offset, *limit);
                limited.inputs_mut().into_iter().for_each(|window| domain.bind(window, &carried));
                return Ok((limited, carried));
            }
            Logical::Join { .. } => return self.push_through_join(plan, domain),
            Logical::Aggregate { .. } => return self.push_through_aggregate(plan, domain),
            Logical::GroupingSets { .. } => return self.push_through_grouping_sets(plan, domain),
            Logical::Filter { input, predicate }
                if domain.outer.is_exact
                    && !domain.reaches(input)
                    && let Some(asking) = rows_that_ask(input, predicate, domain.outer) =>
            {
                let (values, carried) = self.values_of(domain)?;
                **input = self.gated(values, &asking)?.join(JoinKind::Inner, input.take(), Expr::TRUE);
                carried
            }
            Logical::Filter { input, .. } | Logical::Series { input, .. } | Logical::With { body: input, .. } => {
                self.push_into(input, domain)?
            }
            Logical::Project { input, exprs } => {
                let carried = self.push_into(input, domain)?;
                pass_on(exprs, carried.iter().copied());
                carried
            }
            Logical::Window { input, window } => {
                let carried = self.push_into(input, domain)?;
                if window.partition_by.is_empty() && window.order_by.is_empty() && is_recursions_stream(input) {
                    // The rows are in the order of their rounds only until they are partitioned.
                    let is_numbering = window.calls.iter().all(|(_, call)| call.function == WindowFunction::RowNumber);
                    let arrival = is_numbering.then(|| self.number_rows(input).into());
                    window.order_by.extend(arrival.map(|expr| SortKey { expr, descending: false, nulls_first: false }));
                }
                window.partition_by.extend(carried.iter().copied().map(Expr::Column));
                carried
            }
            Logical::UnionAll { columns, inputs } => {
                for (input, outputs) in inputs {
                    outputs.extend(self.push_into(input, domain)?);
                }
                let carried = self.columns_like(&domain.outer.columns);
                columns.extend(&carried);
                carried
            }
            Logical::Recursive { cte, columns, seed, step, .. } => {
                let carried = self.columns_like(&domain.outer.columns);
                columns.extend(&carried);
                domain.recursions.insert(*cte, carried.clone());
                for (input, outputs) in [seed, step] {
                    outputs.extend(self.push_into(input, domain)?);
                }
                carried
            }
            Logical::CteScan { cte, columns } => {
                let carried = self.columns_like(&domain.outer.columns);
                columns.extend(carried.iter().zip(&domain.recursions[cte]).map(|(new, old)| (*new, old.id)));
                carried
            }
            Logical::Scan(_)
            | Logical::SystemScan(_)
            | Logical::CopyIn(_)
            | Logical::Delete { .. }
            | Logical::Insert { .. } => {
                return Err(SqlError::internal("a scan or a write depends on an outer query"));
            }
        };
        if let Some(order) = order_of_calls {
            let input = plan.inputs_mut().remove(0);
            self.sort_for_calls(input, &carried, order);
            domain.bind(input, &carried);
        }
        domain.bind(&mut plan, &carried);
        Ok((plan, carried))
    }

    fn push_through_join(&mut self, mut plan: Logical, domain: &mut Domain) -> Result<Pushed> {
        let has_subquery = joins_subquery(&plan);
        let Logical::Join { kind, left, right, condition } = &mut plan else {
            unreachable!("the caller matched a join")
        };
        // One that uses only outer values is computed once for each outer row, and not for each row that it is joined to.
        let is_evaluated_once = is_subquery(kind) && right.is_volatile() && correlated_columns(left, right).is_empty();
        if is_evaluated_once && *condition == Expr::TRUE && domain.is_read_by(right) {
            let stored = self.store(right)?;
            return self.push(stored.around(plan), domain);
        }
        let is_full = *kind == JoinKind::Full;
        let mut merged = Vec::new();
        let carried = if has_subquery {
            let carried = self.push_into(left, domain)?;
            right.visit_mut(&mut |node| domain.bind(node, &carried));
            self.correlate_rounds(right, domain, &carried)?;
            self.hand_turns_to(right, left, &carried);
            carried
        } else if !is_full && !domain.reaches(right) {
            self.push_into(left, domain)?
        } else if *kind == JoinKind::Inner && !domain.reaches(left) {
            self.push_into(right, domain)?
        } else {
            let in_left = self.push_into(left, domain)?;
            let in_right = self.push_into(right, domain)?;
            *condition =
                Expr::all([domain.same_value(&in_left, &in_right), condition.clone().into_conjuncts()].concat());
            if is_full {
                let either = in_left.iter().zip(&in_right).map(|(a, b)| Expr::Coalesce(vec![(*a).into(), (*b).into()]));
                merged = self.columns_like(&in_left).into_iter().zip(either).collect();
            }
            in_left
        };
        domain.bind(&mut plan, &carried);
        let carried = if is_full { merged.iter().map(|(column, _)| *column).collect() } else { carried };
        Ok((plan.extend(merged), carried))
    }

    /// A recursion's round holds the rows of every value of the domain. An inner subquery that reads the round must
    /// see only those of the value in the row that it is joined to.
    fn correlate_rounds(&mut self, plan: &mut Logical, domain: &mut Domain, carried: &[Column]) -> Result<()> {
        if !domain.is_round(plan) {
            return plan.inputs_mut().into_iter().try_for_each(|input| self.correlate_rounds(input, domain, carried));
        }
        let outputs = plan.outputs();
        let in_round = self.push_into(plan, domain)?;
        *plan = plan.take().filter(Expr::all(domain.same_value(carried, &in_round))).keep(outputs);
        Ok(())
    }

    fn push_through_aggregate(&mut self, mut plan: Logical, domain: &mut Domain) -> Result<Pushed> {
        let Logical::Aggregate { input, keys, aggregates } = &mut plan else {
            unreachable!("the caller matched an aggregate")
        };
        let counts = keys.is_empty().then(|| self.counts_of_empty_groups(aggregates));
        let grouped = self.push_into(input, domain)?;
        keys.extend(&grouped);
        domain.bind(&mut plan, &grouped);
        // Without keys there is a row for every value of the domain, even one that selects nothing.
        let Some(counts) = counts else { return Ok((plan, grouped)) };
        let (values, carried) = self.values_of(domain)?;
        let condition = Expr::all(domain.same_value(&carried, &grouped));
        Ok((values.join(JoinKind::Left, plan, condition).extend(counts), carried))
    }

    /// The empty set must have a row even for a value that selects nothing. So each such value is given a stand-in
    /// row, which the aggregates skip, and the groups that it makes in other sets are dropped.
    fn push_through_grouping_sets(&mut self, mut plan: Logical, domain: &mut Domain) -> Result<Pushed> {
        let Logical::GroupingSets { input, keys, sets, set_number, aggregates } = &mut plan else {
            unreachable!("the caller matched grouping sets")
        };
        let is_real = self.columns.add("matched", Type::Bool);
        let real_rows = self.columns.add("count", Type::Int8);
        let (rows, in_rows) = self.push(input.take(), domain)?;
        let (values, grouped) = self.values_of(domain)?;
        **input = values.join(
            JoinKind::Left,
            rows.extend(vec![(is_real, Expr::TRUE)]),
            Expr::all(domain.same_value(&grouped, &in_rows)),
        );
        for (_, aggregate) in aggregates.iter_mut() {
            aggregate.filter = Some(Expr::all([is_real.into()].into_iter().chain(aggregate.filter.take()).collect()));
        }
        aggregates.push((real_rows, Aggregate::new(AggregateFunction::Count, vec![is_real.into()], Type::Int8)));

        let is_set = |number: usize| {
            compare(CompareOp::Eq, (*set_number).into(), Expr::Literal(Value::Int(number as i128), Type::Int4))
        };
        let mut reasons_to_keep: Vec<_> =
            (0..sets.len()).filter(|number| sets[*number].is_empty()).map(is_set).collect();
        reasons_to_keep.push(compare(CompareOp::Gt, real_rows.into(), Expr::bigint(0)));
        let carried = self.columns_like(&grouped);
        sets.iter_mut().for_each(|set| set.extend(keys.len()..keys.len() + carried.len()));
        keys.extend(carried.iter().copied().zip(grouped.iter().copied()));
        domain.bind(&mut plan, &grouped);
        Ok((plan.filter(Expr::Or(reasons_to_keep)), carried))
    }

    pub(super) fn values_as_union(&mut self, columns: Vec<Column>, rows: Vec<Vec<Expr>>) -> Logical {
        let input = |row: Vec<Expr>| {
            let outputs = self.columns_like(&columns);
            (Logical::unit().project(outputs.iter().copied().zip(row).collect()), outputs)
        };
        Logical::UnionAll { inputs: rows.into_iter().map(input).collect(), columns }
    }

    /// Replaces each scan of a CTE with a copy of its definition.
    pub(super) fn inline(&mut self, id: CteId, definition: &Logical, body: &mut Logical) -> Result<()> {
        match body {
            Logical::CteScan { cte, columns } if *cte == id => {
                let (copy, renamed) = self.copy(definition)?;
                *body = copy.project(columns.iter().map(|(new, old)| (*new, renamed[old].into())).collect());
                Ok(())
            }
            _ => body.inputs_mut().into_iter().try_for_each(|input| self.inline(id, definition, input)),
        }
    }
}
