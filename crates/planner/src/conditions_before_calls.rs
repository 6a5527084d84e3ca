//! Has a condition tested before the calls beneath it, where [`crate::rewrite`] would come too late to sink it there.
//!
//! To PostgreSQL, a subquery that does not use the rows around it is a constant (an *InitPlan*), so a condition with one
//! sinks into a query in FROM like any other. Here that subquery is a join, which its condition cannot pass. So the
//! condition is carried down to the lowest calls that have effects, and the subquery is joined in again beneath them.
//! The conditions that come before it go along, since they may be there to protect it.
//!
//! All conditions are carried to a left join that makes such calls, since [`crate::decorrelate`] may store its sides.
//!
//! Invariant: a condition is taken from its filter only if each row that comes there has met it. A subquery that might
//! give two results is computed once.

use std::collections::HashMap;

use expr::{Column, ColumnId, CompareOp, Expr};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::calls_on_demand::LARGEST_CONDITION;
use crate::decorrelate::is_repeatable;
use crate::rewrite::writes;
use crate::scalar::{
    ColumnSet, equal_means_same, ids, is_swayed_by_order, rejects_nulls, rename, size, substitute,
    tells_equal_values_apart,
};
use crate::subquery_joins::{correlated_columns, is_subquery};

pub fn sink(root: &mut Logical, columns: &mut Columns) {
    if !root.runs_even_if_unused() {
        return;
    }
    let mut pass = Pass { columns, subqueries: Vec::new(), origins: 0, stored: ColumnSet::new(), copied: Vec::new() };
    let mut sunk = root.clone();
    pass.visit(&mut sunk, Vec::new());
    // A stored subquery has no guard, so it is stored only if two versions of it would be read.
    let mut read = ColumnSet::new();
    sunk.visit(&mut |node| match node {
        Logical::Project { exprs, .. } => {
            read.extend(exprs.iter().filter(|it| it.1.as_column() != Some(it.0)).flat_map(|it| it.1.columns()));
        }
        _ => read.extend(node.exprs().into_iter().flat_map(Expr::columns)),
    });
    let is_read_twice = |it: &&Subquery| it.copies > 1 || !ids(&it.results).is_disjoint(&read);
    let varying = pass.copied.iter().filter(is_read_twice).filter(|it| !is_repeatable(&it.plan));
    pass.stored = varying.flat_map(|it| ids(&it.results)).collect();
    if pass.stored.is_empty() { *root = sunk } else { _ = pass.visit(root, Vec::new()) }
}

/// Names a conjunct of a filter.
type Origin = usize;

#[derive(Clone)]
struct Condition {
    test: Expr,
    /// The conjunct that it can stand for. `None` if it only follows from one.
    origin: Option<Origin>,
}

/// One that does not use the rows that it is joined to.
struct Subquery {
    kind: JoinKind,
    plan: Logical,
    results: Vec<Column>,
    copies: usize,
}

struct Pass<'a> {
    columns: &'a mut Columns,
    /// Those whose joins lie above the node.
    subqueries: Vec<Subquery>,
    origins: Origin,
    /// The results of those that are to be stored.
    stored: ColumnSet,
    copied: Vec<Subquery>,
}

impl Pass<'_> {
    /// The conditions are in the order of evaluation. Returns those that all the node's rows now meet.
    fn visit(&mut self, node: &mut Logical, mut conditions: Vec<Condition>) -> Vec<Origin> {
        if !node.runs_even_if_unused() {
            return Vec::new();
        }
        let makes_calls = node.exprs().into_iter().any(Expr::runs_even_if_unused);
        match node {
            Logical::Project { input, exprs } => self.visit_input(input, defined_by(exprs, conditions), makes_calls),
            Logical::Filter { input, predicate } => {
                let first = self.origins;
                let conjuncts = predicate.clone().into_conjuncts();
                self.origins += conjuncts.len();
                let own = conjuncts.iter().zip(first..).filter(|(test, _)| !test.is_volatile());
                let own = own.map(|(test, origin)| Condition { test: test.clone(), origin: Some(origin) });
                let met = self.visit_input(input, own.chain(conditions).collect(), makes_calls);
                let rest = conjuncts.iter().zip(first..).filter(|(_, origin)| !met.contains(origin));
                let rest: Vec<_> = rest.map(|(test, _)| test.clone()).collect();
                if rest.len() < conjuncts.len() {
                    *node = input.take().filter(Expr::all(rest));
                }
                met
            }
            Logical::Join { kind, .. } if is_subquery(kind) => self.visit_subquery(node, conditions),
            Logical::Join { kind: JoinKind::Inner | JoinKind::Left, .. } => self.visit_join(node, conditions),
            Logical::With { definition, body, .. } => {
                self.visit(definition, Vec::new());
                self.visit(body, conditions)
            }
            Logical::UnionAll { columns, inputs } => {
                let mut met: Vec<_> = conditions.iter().filter_map(|it| it.origin).collect();
                for (input, own) in inputs {
                    let names: Vec<_> = columns.iter().zip(own).map(|(united, own)| (*united, (*own).into())).collect();
                    let met_here = self.visit(input, defined_by(&names, conditions.clone()));
                    met.retain(|origin| met_here.contains(origin));
                }
                met
            }
            _ => {
                let passable = passable_columns(node);
                let has_groups = matches!(node, Logical::Aggregate { .. } | Logical::Window { .. });
                let blocked = &ids(&node.outputs()) - passable.as_ref().unwrap_or(&ColumnSet::new());
                conditions.retain(|it| passable.is_some() && it.test.columns().is_disjoint(&blocked));
                conditions.retain(|it| !(has_groups && tells_equal_values_apart(&it.test)));
                let visit = |input| self.visit_input(input, conditions.clone(), makes_calls);
                node.inputs_mut().into_iter().flat_map(visit).collect()
            }
        }
    }

    fn visit_input(&mut self, input: &mut Logical, mut conditions: Vec<Condition>, feeds_calls: bool) -> Vec<Origin> {
        let mut met = self.visit(input, conditions.clone());
        if feeds_calls {
            conditions.retain(|it| it.origin.is_none_or(|origin| !met.contains(&origin)));
            let last = conditions.iter().rposition(|it| it.test.columns().iter().any(|id| self.maker_of(*id).is_some()));
            conditions.truncate(last.map_or(0, |last| last + 1));
            met.extend(self.apply(input, conditions));
        }
        met
    }

    fn visit_subquery(&mut self, node: &mut Logical, conditions: Vec<Condition>) -> Vec<Origin> {
        let Logical::Join { kind, left, right, .. } = node else { unreachable!("the caller matched a join") };
        self.visit(right, Vec::new());
        let (results, is_of_one_value) = match kind {
            JoinKind::Mark { mark, test } => (vec![*mark], *test == Expr::TRUE),
            _ => (right.outputs(), true),
        };
        if !is_of_one_value || right.runs_even_if_unused() || !correlated_columns(left, right).is_empty() {
            return self.visit_input(left, without(&results, &conditions), right.runs_even_if_unused());
        }
        let mut definition = None;
        if !self.stored.is_disjoint(&ids(&results)) {
            let row = Logical::unit().join(std::mem::replace(kind, JoinKind::Single), right.take(), Expr::TRUE);
            let (row, renamed) = row.duplicate(self.columns);
            let cte = self.columns.add_cte();
            **right = Logical::CteScan { cte, columns: results.iter().map(|it| (*it, renamed[&it.id].id)).collect() };
            definition = Some((cte, row));
        }
        self.subqueries.push(Subquery { kind: kind.clone(), plan: Logical::clone(right), results, copies: 0 });
        let met = self.visit(left, conditions);
        self.copied.extend(self.subqueries.pop().filter(|it| it.copies > 0));
        if let Some((cte, row)) = definition {
            *node = node.take().after(cte, row);
        }
        met
    }

    fn visit_join(&mut self, node: &mut Logical, above: Vec<Condition>) -> Vec<Origin> {
        let Logical::Join { kind, left, right, condition } = node else { unreachable!("the caller matched a join") };
        let (lefts, rights) = (left.outputs(), right.outputs());
        let own = condition.clone().into_conjuncts().into_iter().filter(|test| !test.is_volatile());
        let mut all: Vec<_> = own.map(|test| Condition { test, origin: None }).collect();
        let is_inner = *kind == JoinKind::Inner;
        let holds_for_pairs = |it: &&Condition| is_inner || rejects_nulls(&it.test, &ids(&rights));
        let is_strengthened = is_inner || above.iter().any(|it| holds_for_pairs(&it));
        all.extend(above.iter().filter(holds_for_pairs).cloned());
        let derived = equated_to_constants(&all, &above, &ids(&[&lefts[..], &rights].concat()));
        all.extend(derived);
        let for_left = without(&rights, if is_inner { &all } else { &above });
        let for_left = if is_strengthened && !is_inner { [without(&rights, &all), for_left].concat() } else { for_left };
        let mut for_right = without(&lefts, &all);
        if !is_inner {
            // A row that it drops there may come back with NULLs.
            for_right.iter_mut().for_each(|it| it.origin = None);
        }
        let mut met = Vec::new();
        for (side, conditions) in [(left, for_left), (right, for_right)] {
            if !is_inner && is_swayed_by_order(condition) {
                self.visit(side, conditions.clone());
                met.extend(self.apply(side, conditions));
            } else {
                met.extend(self.visit_input(side, conditions, condition.runs_even_if_unused()));
            }
        }
        met
    }

    fn maker_of(&self, id: ColumnId) -> Option<usize> {
        self.subqueries.iter().position(|subquery| subquery.results.iter().any(|result| result.id == id))
    }

    /// Filters the rows, each time right above the subqueries that the condition reads, as the binder does.
    fn apply(&mut self, rows: &mut Logical, conditions: Vec<Condition>) -> Vec<Origin> {
        if writes(rows) {
            return Vec::new();
        }
        let mut names = HashMap::new();
        let met = conditions.iter().filter_map(|it| it.origin).collect();
        for Condition { mut test, .. } in conditions {
            let mut read = Vec::new();
            test.visit(&mut |part| read.extend(part.as_column()));
            for column in read {
                let Some(position) = self.maker_of(column.id).filter(|_| !names.contains_key(&column.id)) else {
                    continue;
                };
                let subquery = &mut self.subqueries[position];
                subquery.copies += 1;
                let join = Logical::unit().join(subquery.kind.clone(), subquery.plan.clone(), Expr::TRUE);
                let (mut join, renamed) = join.duplicate(self.columns);
                *join.inputs_mut()[0] = rows.take();
                *rows = join;
                names.extend(renamed);
            }
            rename(&mut test, &names);
            *rows = rows.take().filter(test);
        }
        met
    }
}

/// The columns that a condition may use if it is to pass the node, or `None` if none may pass.
fn passable_columns(node: &Logical) -> Option<ColumnSet> {
    match node {
        Logical::Sort { input, .. } | Logical::Series { input, .. } => Some(ids(&input.outputs())),
        Logical::Aggregate { keys, .. } if !keys.is_empty() => Some(ids(keys)),
        Logical::Window { window, .. } => Some(window.partition_by.iter().filter_map(|it| Some(it.as_column()?.id)).collect()),
        Logical::Limit { .. } => Some(ColumnSet::new()),
        _ => None,
    }
}

fn without(columns: &[Column], conditions: &[Condition]) -> Vec<Condition> {
    let columns = ids(columns);
    conditions.iter().filter(|it| it.test.columns().is_disjoint(&columns)).cloned().collect()
}

/// The conditions in the columns of a projection's input, but for those that read a call.
fn defined_by(exprs: &[(Column, Expr)], conditions: Vec<Condition>) -> Vec<Condition> {
    let calls: Vec<_> = exprs.iter().filter(|(_, expr)| expr.stays_in_its_list()).map(|(column, _)| *column).collect();
    let define = |it: Condition| Condition { test: substitute(it.test, exprs), ..it };
    without(&calls, &conditions).into_iter().map(define).filter(|it| size(&it.test) <= LARGEST_CONDITION).collect()
}

/// From `a = b` among `links` and `a = constant`, derives `b = constant`. A constant uses none of `row`.
fn equated_to_constants(links: &[Condition], more: &[Condition], row: &ColumnSet) -> Vec<Condition> {
    fn equalities(conditions: &[Condition]) -> impl Iterator<Item = (&Expr, &Expr)> {
        let sides = conditions.iter().filter_map(|it| match &it.test {
            Expr::Compare(CompareOp::Eq, a, b) if equal_means_same(a.ty()) => Some([(&**a, &**b), (&**b, &**a)]),
            _ => None,
        });
        sides.flatten()
    }
    let is_of_row = |expr: &Expr| !expr.columns().is_disjoint(row);
    let mut derived: Vec<Condition> = Vec::new();
    for (a, b) in equalities(links).filter(|(a, b)| is_of_row(a) && is_of_row(b) && !b.can_fail()) {
        let known = equalities(links).chain(equalities(more));
        for (_, constant) in known.filter(|(it, constant)| *it == a && !is_of_row(constant) && !constant.can_fail()) {
            let test = Expr::Compare(CompareOp::Eq, Box::new(b.clone()), Box::new(constant.clone()));
            if links.iter().chain(&derived).all(|it| it.test != test) {
                derived.push(Condition { test, origin: None });
            }
        }
    }
    derived
}
