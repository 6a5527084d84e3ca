//! Has a condition tested before the calls beneath it, where [`crate::rewrite`] would come too late to sink it there.
//!
//! To PostgreSQL, a subquery that does not use the rows around it is a constant (an *InitPlan*), so a condition with one
//! sinks into a query in FROM like any other. Here that subquery is a join, which its condition cannot pass. So the
//! condition is carried down to the lowest calls that have effects, and the subquery is joined in again beneath them.
//! The conditions that come before it go along, since they may be there to protect it.
//!
//! All conditions are carried to a left join that makes such calls, since [`crate::decorrelate`] may store its sides.
//!
//! A condition that has to wait for [`crate::calls_beside_windows`] is held back by a fence, and the others go beneath it.
//!
//! Invariant: a condition is taken from its filter only if each row that comes there has met it. A subquery that might
//! give two results is computed once.

use expr::{Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::Rules;
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::calls_beside_windows::{Turn, turn_of};
use crate::condition::{Condition, results_of, store};
use crate::decorrelate::{can_fail, is_repeatable};
use crate::rewrite::{contains, prune_with_subqueries, writes};
use crate::scalar::{ColumnSet, equal_means_same, ids, is_swayed_by_order, rejects_nulls, tells_equal_values_apart};
use crate::subquery_joins::{correlated_columns, is_subquery};

pub fn sink(root: &mut Logical, wanted: &ColumnSet, columns: &mut Columns, rules: &Rules) {
    let is_join = |node: &Logical| matches!(node, Logical::Join { .. });
    if !root.runs_even_if_unused() || columns.windows_beside_calls.is_empty() && !contains(root, &is_join) {
        return;
    }
    let read_windows = read_windows(root, wanted, columns, rules);
    let mut pass =
        Pass { columns, read_windows, origins: 0, copied: Vec::new(), varying: ColumnSet::new(), must_store: false };
    let mut sunk = root.clone();
    pass.visit(&mut sunk, Vec::new());
    // A stored subquery has no guard, so it is stored only if two versions of it would be read.
    let mut read = wanted.clone();
    sunk.visit(&mut |node| match node {
        Logical::Project { exprs, .. } => {
            read.extend(exprs.iter().filter(|it| it.1.as_column() != Some(it.0)).flat_map(|it| it.1.columns()));
        }
        _ => read.extend(node.exprs().into_iter().flat_map(Expr::columns)),
    });
    let copies = pass.copied.iter().counts();
    pass.varying.retain(|id| copies.get(id).is_some_and(|copies| *copies > 1 || read.contains(id)));
    if pass.varying.is_empty() {
        *root = sunk;
    } else {
        pass.must_store = true;
        pass.visit(root, Vec::new());
    }
}

/// The results of windows beside calls that the statement uses. PostgreSQL does not compute the others.
fn read_windows(root: &Logical, wanted: &ColumnSet, columns: &mut Columns, rules: &Rules) -> ColumnSet {
    let mut read = ColumnSet::new();
    if !columns.windows_beside_calls.is_empty() {
        let mut pruned = root.clone();
        prune_with_subqueries(&mut pruned, wanted.clone(), columns, rules);
        pruned.visit(&mut |node| {
            if let Logical::Window { window, .. } = node {
                read.extend(window.calls.iter().map(|(result, _)| result.id));
            }
        });
    }
    read
}

/// Names a conjunct of a filter.
type Origin = usize;

#[derive(Clone)]
struct Sinking {
    condition: Condition,
    /// The conjunct that it can stand for. `None` if it only follows from one.
    origin: Option<Origin>,
}

impl Sinking {
    fn new(mut test: Expr, origin: Option<Origin>) -> Option<Sinking> {
        test.remove_stand_ins();
        (!test.is_volatile()).then(|| Sinking { condition: Condition::new(test), origin })
    }
}

struct Pass<'a> {
    columns: &'a mut Columns,
    read_windows: ColumnSet,
    origins: Origin,
    /// The results of subqueries, once for each copy.
    copied: Vec<ColumnId>,
    /// Those whose copies might disagree.
    varying: ColumnSet,
    must_store: bool,
}

impl Pass<'_> {
    /// The conditions are in the order of evaluation. Returns those that all the node's rows now meet.
    fn visit(&mut self, node: &mut Logical, mut sinking: Vec<Sinking>) -> Vec<Origin> {
        if !node.runs_even_if_unused() {
            return Vec::new();
        }
        let makes_calls = node.exprs().into_iter().any(Expr::runs_even_if_unused);
        match node {
            Logical::Project { .. } if makes_calls => self.visit_calls(node, sinking),
            Logical::Project { input, exprs } => self.visit(input, beneath(exprs, sinking)),
            Logical::Filter { input, predicate } => {
                let conjuncts = predicate.clone().into_conjuncts().into_iter().zip(self.origins..).collect_vec();
                self.origins += conjuncts.len();
                let own = conjuncts.iter().filter_map(|(test, origin)| Sinking::new(test.clone(), Some(*origin)));
                let met = self.visit_input(input, own.chain(sinking).collect(), makes_calls);
                if conjuncts.iter().any(|(_, origin)| met.contains(origin)) {
                    let rest = conjuncts.into_iter().filter(|(_, origin)| !met.contains(origin));
                    *node = input.take().filter(Expr::all(rest.map(|(test, _)| test).collect()));
                }
                met
            }
            Logical::Join { kind, .. } if is_subquery(kind) => self.visit_subquery(node, sinking),
            Logical::Join { kind: JoinKind::Inner | JoinKind::Left, .. } => self.visit_join(node, sinking),
            Logical::Join { kind: JoinKind::Full, left, right, .. } => {
                let outputs = [left.outputs(), right.outputs()];
                for (side, [own, other]) in [(left, [&outputs[0], &outputs[1]]), (right, [&outputs[1], &outputs[0]])] {
                    let mut strict = without(other, &sinking);
                    strict.retain(|it| rejects_nulls(&it.condition.test, &ids(own)));
                    self.visit(side, strict);
                }
                Vec::new()
            }
            Logical::With { definition, body, .. } => {
                self.visit(definition, Vec::new());
                self.visit(body, sinking)
            }
            Logical::UnionAll { columns, inputs } => {
                let mut met = sinking.iter().filter_map(|it| it.origin).collect_vec();
                for (input, own) in inputs {
                    let names = columns.iter().zip(own).map(|(united, own)| (*united, (*own).into())).collect_vec();
                    let met_here = self.visit(input, beneath(&names, sinking.clone()));
                    met.retain(|origin| met_here.contains(origin));
                }
                met
            }
            _ => {
                sinking.retain(|it| may_pass(&it.condition, node));
                let visit = |input| self.visit_input(input, sinking.clone(), makes_calls);
                node.inputs_mut().into_iter().flat_map(visit).collect()
            }
        }
    }

    fn visit_calls(&mut self, node: &mut Logical, sinking: Vec<Sinking>) -> Vec<Origin> {
        let Logical::Project { input, exprs } = node else { unreachable!("the caller matched a projection") };
        let mut early = Vec::new();
        let mut all_stops = Vec::new();
        let mut has_late = false;
        for it in beneath(exprs, sinking) {
            match turn_of(&it.condition, input, self.columns, &self.read_windows) {
                Turn::Before => early.push(it),
                Turn::After { before, stops } => {
                    has_late = true;
                    early.extend(before.into_iter().map(|condition| Sinking { condition, origin: None }));
                    all_stops.extend(stops);
                }
            }
        }
        let mut met = self.visit_input(input, early.clone(), true);
        if has_late {
            let with_subqueries = early.iter().rposition(|it| it.condition.has_subquery());
            early.drain(..with_subqueries.map_or(0, |last| last + 1));
            early.retain(|it| it.origin.is_none_or(|origin| !met.contains(&origin)));
            met.extend(self.apply(input, early));
            for stop in all_stops {
                self.copied.extend(ids(&stop.bound.subqueries.outputs()));
                stop.apply(input, self.columns);
            }
            *node = node.take().fenced();
        }
        met
    }

    fn visit_input(&mut self, input: &mut Logical, mut sinking: Vec<Sinking>, feeds_calls: bool) -> Vec<Origin> {
        let mut met = self.visit(input, sinking.clone());
        if feeds_calls {
            sinking.retain(|it| it.origin.is_none_or(|origin| !met.contains(&origin)));
            sinking.truncate(sinking.iter().rposition(|it| it.condition.has_subquery()).map_or(0, |last| last + 1));
            met.extend(self.apply(input, sinking));
        }
        met
    }

    fn visit_subquery(&mut self, node: &mut Logical, mut sinking: Vec<Sinking>) -> Vec<Origin> {
        let Logical::Join { kind, left, right, .. } = node else { unreachable!("the caller matched a join") };
        self.visit(right, Vec::new());
        let results = results_of(kind, right);
        let is_uncorrelated = correlated_columns(left, right).is_empty();
        let is_constant = is_uncorrelated && !matches!(kind, JoinKind::Mark { test, .. } if *test != Expr::TRUE);
        // The array of `= ANY (ARRAY(...))` is a constant too, and one that is not a subquery's has no table.
        let is_of_array = matches!(kind, JoinKind::Mark { mark, test }
            if self.columns.array_tests.contains(&mark.id) && !test.is_volatile())
            && (is_uncorrelated || is_made_of_expressions(right));
        let must_store = self.must_store && !self.varying.is_disjoint(&ids(&results));
        // Once stored, it would fail even if no row needs it. One with effects keeps its guard.
        let needs_guard = must_store && can_fail(right) && !right.runs_even_if_unused();
        if !is_constant && !is_of_array || needs_guard {
            return self.visit_input(left, without(&results, &sinking), right.runs_even_if_unused());
        }
        let mut stored = None;
        if must_store {
            // EXISTS needs one row of what may be very many.
            if is_constant && *kind != JoinKind::Single {
                **right = Logical::Limit { input: Box::new(right.take()), offset: 0, limit: Some(1) }.keep([]);
            }
            stored = Some(store(right, self.columns));
        } else if !self.must_store && !is_repeatable(right) {
            self.varying.extend(ids(&results));
        }
        sinking.iter_mut().for_each(|it| it.condition.take_along(kind, right));
        let met = self.visit(left, sinking);
        if let Some((cte, definition)) = stored {
            *node = node.take().after(cte, definition);
        }
        met
    }

    fn visit_join(&mut self, node: &mut Logical, above: Vec<Sinking>) -> Vec<Origin> {
        let Logical::Join { kind, left, right, condition } = node else { unreachable!("the caller matched a join") };
        let lefts = left.outputs();
        let rights = right.outputs();
        let is_inner = *kind == JoinKind::Inner;
        let needs_match = |it: &&Sinking| is_inner || rejects_nulls(&it.condition.test, &ids(&rights));
        let own = condition.clone().into_conjuncts().into_iter();
        let mut of_pairs = own.filter_map(|test| Sinking::new(test, None)).collect_vec();
        of_pairs.extend(above.iter().filter(needs_match).cloned());
        of_pairs.extend(equated_to_constants(&of_pairs, &above, &ids(&[&lefts[..], &rights].concat())));
        let mut for_left = without(&rights, &of_pairs);
        let mut for_right = without(&lefts, &of_pairs);
        if !is_inner {
            if !above.iter().any(|it| needs_match(&it)) {
                for_left.clear();
            }
            for_left.extend(without(&rights, &above));
            // A row whose match is dropped comes back with NULLs.
            for_right.iter_mut().for_each(|it| it.origin = None);
        }
        let mut met = Vec::new();
        for (side, sinking) in [(left, for_left), (right, for_right)] {
            if !is_inner && is_swayed_by_order(condition) {
                self.visit(side, sinking.clone());
                met.extend(self.apply(side, sinking));
            } else {
                met.extend(self.visit_input(side, sinking, condition.runs_even_if_unused()));
            }
        }
        met
    }

    /// Filters the rows, each time right above the subqueries that the condition reads, as the binder does.
    fn apply(&mut self, rows: &mut Logical, sinking: Vec<Sinking>) -> Vec<Origin> {
        if writes(rows) {
            return Vec::new();
        }
        let met = sinking.iter().filter_map(|it| it.origin).collect();
        for Sinking { condition, .. } in sinking {
            self.copied.extend(ids(&condition.subqueries.outputs()));
            let test = condition.join_to(rows, self.columns);
            *rows = rows.take().filter(test);
        }
        met
    }
}

fn is_made_of_expressions(plan: &Logical) -> bool {
    match plan {
        Logical::Project { input, .. } | Logical::Series { input, .. } => {
            !plan.is_volatile() && is_made_of_expressions(input)
        }
        _ => *plan == Logical::unit(),
    }
}

/// Beneath a grouping, a window or a limit, a condition must keep or drop all the rows of a group alike.
fn may_pass(condition: &Condition, node: &Logical) -> bool {
    let keys = match node {
        Logical::Sort { .. } | Logical::Series { .. } => return !condition.reads(&node.new_columns()),
        Logical::Aggregate { keys, .. } if !keys.is_empty() => keys.clone(),
        Logical::Window { window, .. } => window.partition_by.iter().filter_map(Expr::as_column).collect(),
        Logical::Limit { .. } => Vec::new(),
        _ => return false,
    };
    let of_subqueries = condition.subqueries.free_columns();
    let of_test = if tells_equal_values_apart(&condition.test) { condition.test.columns() } else { ColumnSet::new() };
    let is_alike =
        |key: &Column| equal_means_same(key.ty) || !(of_subqueries.contains(key) || of_test.contains(&key.id));
    !condition.reads(&node.outputs().into_iter().filter(|it| !(keys.contains(it) && is_alike(it))).collect_vec())
}

fn without(columns: &[Column], sinking: &[Sinking]) -> Vec<Sinking> {
    sinking.iter().filter(|it| !it.condition.reads(columns)).cloned().collect()
}

fn beneath(exprs: &[(Column, Expr)], sinking: Vec<Sinking>) -> Vec<Sinking> {
    sinking.into_iter().filter_map(|it| Some(Sinking { condition: it.condition.beneath(exprs)?, ..it })).collect()
}

/// From `a = b` among `links` and `a = constant`, derives `b = constant`. A constant uses no column of `row`.
fn equated_to_constants(links: &[Sinking], more: &[Sinking], row: &ColumnSet) -> Vec<Sinking> {
    fn equalities(sinking: &[Sinking]) -> impl Iterator<Item = (&Expr, &Expr, &Condition)> {
        let sides = sinking.iter().filter_map(|Sinking { condition, .. }| match &condition.test {
            Expr::Compare(CompareOp::Eq, a, b) if equal_means_same(a.ty()) && !condition.test.can_fail() => {
                Some([(&**a, &**b, condition), (&**b, &**a, condition)])
            }
            _ => None,
        });
        sides.flatten()
    }
    let is_of_row = |expr: &Expr| !expr.columns().is_disjoint(row);
    let mut derived: Vec<Sinking> = Vec::new();
    for (a, b, _) in equalities(links).filter(|(a, b, link)| is_of_row(a) && is_of_row(b) && !link.has_subquery()) {
        let known = equalities(links).chain(equalities(more));
        for (_, constant, source) in known.filter(|(it, constant, _)| *it == a && !is_of_row(constant)) {
            let test = Expr::Compare(CompareOp::Eq, Box::new(b.clone()), Box::new(constant.clone()));
            if links.iter().chain(&derived).all(|it| it.condition.test != test) {
                derived.push(Sinking { condition: Condition { test, ..source.clone() }, origin: None });
            }
        }
    }
    derived
}
