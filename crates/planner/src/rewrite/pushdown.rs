//! Sinks each predicate as far towards the scans as it may go, and drops what is then known to be empty.
//!
//! A predicate that the query wrote sinks wherever PostgreSQL would let it, even if it can fail; those that reach
//! one filter keep the order in which the query applied them. A volatile one stays where
//! the binder has put it, and none passes a [fence](Logical::fenced). Only a leakproof one passes a [barrier](super::barriers).

use std::collections::HashSet;

use expr::{Column, Context, Expr};
use itertools::Itertools;
use model::{Rule, Rules, Value};
use plan::logical::{CteId, JoinKind, Logical};

use super::barriers::leakproof_outputs;
use super::implied::{carried_across, restricted_to};
use super::{map_inputs, writes};
use crate::scalar::{
    ColumnSet, any, columns_of, ids, is_swayed_by_order, rejects_nulls, size, substitute, tells_equal_values_apart,
};
use crate::subquery_joins::{is_gate, joins_subquery};

/// How much a predicate may grow by passing one projection. Nested ones could otherwise double it at each level.
const GROWTH: usize = 100;
/// A top-N of no more rows than this can afford to hold an expression's arguments instead of its result.
const FEW_ROWS: u64 = 100_000;

pub struct Pushdown<'a> {
    pub context: &'a Context,
    /// Before decorrelation only the predicates that cannot fail sink, and no further than to a subquery's join.
    pub has_subqueries: bool,
}

impl Pushdown<'_> {
    fn rules(&self) -> &Rules {
        &self.context.rules
    }

    pub fn normalise(&self, node: Logical) -> Logical {
        match map_inputs(node, |input| self.normalise(input)) {
            Logical::Filter { input, predicate } => self.sink(*input, predicate.into_conjuncts()),
            Logical::Join { kind, left, right, condition } if !self.has_subqueries => self.join(
                kind,
                [unsorted(*left, self.rules()), unsorted(*right, self.rules())],
                condition,
                false,
                Vec::new(),
            ),
            Logical::Project { input, exprs } => self.project(*input, exprs),
            Logical::Limit { input, offset, limit } => limited(*input, offset, limit, self),
            Logical::With { cte, definition, body } => self.with(cte, *definition, *body),
            other => without_empty_inputs(other, self.rules()),
        }
    }

    /// Applies predicates to a tree that is already normalised.
    fn sink(&self, node: Logical, predicates: Vec<Expr>) -> Logical {
        if predicates.is_empty() || is_empty(&node) {
            return node;
        }
        let never = |predicate: &Expr| matches!(predicate, Expr::Literal(Value::Bool(false) | Value::Null, _));
        if predicates.iter().any(never) && !writes(&node) && self.rules().try_fire(Rule::EmptyPropagation) {
            return empty(node.outputs());
        }
        if self.has_subqueries && joins_subquery(&node) {
            return self.sink_past_effects(node, predicates);
        }
        let stays = |predicate: &Expr| predicate.is_volatile() || self.has_subqueries && predicate.can_fail();
        let (staying, predicates): (Vec<_>, Vec<_>) = predicates.into_iter().partition(stays);
        filtered(self.sink_repeatable(node, predicates), staying)
    }

    /// A subquery that has an effect is not postponed, so the predicates that do not read it must pass its join instead.
    fn sink_past_effects(&self, mut node: Logical, mut predicates: Vec<Expr>) -> Logical {
        if node.runs_even_if_unused()
            && let Logical::Join { kind: JoinKind::Single | JoinKind::Mark { .. }, left, .. } = &mut node
        {
            let lefts = ids(&left.outputs());
            let is_early = |it: &mut Expr| it.columns().is_subset(&lefts) && it.is_speculable();
            **left = self.sink(left.take(), predicates.extract_if(.., is_early).collect());
        }
        filtered(node, predicates)
    }

    fn sink_repeatable(&self, mut node: Logical, mut predicates: Vec<Expr>) -> Logical {
        let passable: ColumnSet = match node {
            Logical::Filter { input, predicate } => {
                return self.sink(*input, [predicate.into_conjuncts(), predicates].concat());
            }
            Logical::Join { kind, left, right, condition } => {
                return self.join(kind, [*left, *right], condition, true, predicates);
            }
            Logical::Project { input, exprs } => {
                let mut below = Vec::new();
                let mut above = Vec::new();
                let has_effect = exprs.iter().any(|(_, it)| it.stays_in_its_list());
                let passed_on = exprs.iter().filter(|(_, it)| it.children().is_empty() && !it.is_volatile());
                let passed_on: ColumnSet = passed_on.map(|(column, _)| column.id).collect();
                for predicate in predicates {
                    let substituted = substitute(predicate.clone(), &exprs);
                    let grows = size(&substituted) > size(&predicate) + GROWTH;
                    let read = predicate.columns();
                    let copies_call =
                        exprs.iter().any(|(column, it)| read.contains(&column.id) && it.stays_in_its_list());
                    let stays = grows || copies_call || would_only_compute_twice(&predicate, &exprs, &input);
                    if stays || !self.rules().try_fire(Rule::PredicatePushdown) {
                        // What a disjunction demands of the columns that are only passed on may still sink.
                        if !has_effect {
                            let implied = implied_by_disjunction(&predicate, &passed_on, self.rules());
                            below.extend(implied.into_iter().flat_map(|it| self.simplified(substitute(it, &exprs))));
                        }
                        above.push(predicate);
                    } else {
                        below.extend(self.simplified(substituted));
                    }
                }
                return filtered(without_empty_inputs(self.sink(*input, below).project(exprs), self.rules()), above);
            }
            Logical::UnionAll { columns, inputs } if self.rules().try_fire(Rule::PredicatePushdown) => {
                let sink = |(input, own): (Logical, Vec<Column>)| {
                    let names = columns.iter().zip(&own).map(|(united, own)| (*united, (*own).into())).collect_vec();
                    let predicates = predicates.iter().map(|predicate| substitute(predicate.clone(), &names));
                    (self.sink(input, predicates.collect()), own)
                };
                let inputs = inputs.into_iter().map(sink).collect();
                return without_empty_inputs(Logical::UnionAll { columns, inputs }, self.rules());
            }
            Logical::With { cte, definition, body } if self.rules().try_fire(Rule::PredicatePushdown) => {
                return self.with(cte, *definition, self.sink(*body, predicates));
            }
            Logical::Aggregate { ref keys, .. } if !keys.is_empty() => ids(keys),
            Logical::Window { ref window, .. } => {
                window.partition_by.iter().filter_map(|key| Some(key.as_column()?.id)).collect()
            }
            Logical::Sort { ref input, .. } | Logical::Series { ref input, .. } | Logical::Barrier { ref input } => {
                ids(&input.outputs())
            }
            _ => return filtered(node, predicates),
        };
        // Beneath a grouping or a window, a predicate must keep or drop all the rows of a group alike.
        let has_groups = matches!(node, Logical::Aggregate { .. } | Logical::Window { .. });
        let mut below = Vec::new();
        // An output that could fail would be computed for hidden rows too, as part of the predicate.
        let safe = if let Logical::Barrier { input } = &node { Some(leakproof_outputs(input)) } else { None };
        let may_pass = |predicate: &Expr| match &safe {
            Some(safe) => predicate.is_leakproof() && predicate.columns().is_subset(safe),
            None => !(has_groups && tells_equal_values_apart(predicate)),
        };
        hand_down_if(may_pass, &mut predicates, &passable, &mut below, self.rules());
        let input = node.inputs_mut().remove(0);
        *input = self.sink(input.take(), below);
        filtered(without_empty_inputs(node, self.rules()), predicates)
    }

    /// Builds a join, and applies `predicates` to its result. A `settled` condition has given all that it implies.
    fn join(
        &self,
        kind: JoinKind,
        [left, right]: [Logical; 2],
        condition: Expr,
        settled: bool,
        mut predicates: Vec<Expr>,
    ) -> Logical {
        let mut condition = condition.into_conjuncts();
        let lefts = ids(&left.outputs());
        let rights = ids(&right.outputs());
        // A subquery in the condition can be given its guard only while the join is still an outer join.
        if !self.has_subqueries
            && let Some((position, kind, constants)) =
                as_existence_test(&kind, &right, &condition, &predicates, self.rules())
        {
            predicates.remove(position);
            let join = self.join(kind, [left, right], Expr::all(condition), false, Vec::new());
            return self.sink(without_empty_inputs(join.extend(constants), self.rules()), predicates);
        }
        let mut fresh = if settled { Vec::new() } else { std::mem::take(&mut condition) };
        if kind == JoinKind::Inner {
            fresh.append(&mut predicates);
            predicates = fresh.extract_if(.., |conjunct| conjunct.is_volatile()).collect();
        }
        let drops_left = matches!(kind, JoinKind::Inner | JoinKind::Semi);
        let drops_right = kind != JoinKind::Full;

        let mut for_left = Vec::new();
        let mut for_right = Vec::new();
        if drops_left {
            hand_down(&mut fresh, &lefts, &mut for_left, self.rules());
        }
        if drops_right {
            hand_down(&mut fresh, &rights, &mut for_right, self.rules());
            let is_gate = is_gate(&kind, condition.iter().chain(&fresh).next().unwrap_or(&Expr::TRUE));
            let held_back: Vec<_> = predicates.extract_if(.., |predicate| is_gate && predicate.can_fail()).collect();
            hand_down(&mut predicates, &lefts, &mut for_left, self.rules());
            predicates.extend(held_back);
        }
        // Facts cross only when something has changed. Otherwise each join would repeat the work of all below it.
        let left_changed = !fresh.is_empty() || !for_left.is_empty();
        let mut right_changed = !fresh.is_empty() || !for_right.is_empty();
        let condition = merged(condition, fresh);
        let mut left = self.sink(left, for_left);
        let mut right = self.sink(right, for_right);
        if drops_right && left_changed {
            let derived = self.carried_across(&condition, &left, &right, &rights);
            right_changed |= !derived.is_empty();
            right = self.sink(right, derived);
        }
        if drops_left && right_changed {
            let derived = self.carried_across(&condition, &right, &left, &lefts);
            left = self.sink(left, derived);
        }
        filtered(without_empty_inputs(left.join(kind, right, Expr::all(condition)), self.rules()), predicates)
    }

    fn carried_across(&self, condition: &[Expr], source: &Logical, target: &Logical, targets: &ColumnSet) -> Vec<Expr> {
        let derived = carried_across(condition, source, target, targets);
        if !derived.is_empty() && self.rules().try_fire(Rule::TransitivePredicates) { derived } else { Vec::new() }
    }

    fn simplified(&self, predicate: Expr) -> Vec<Expr> {
        expr::simplify(predicate, self.context).into_conjuncts()
    }

    /// Folds a projection into a single row of constants, so that a one-row INSERT shows its key.
    fn project(&self, input: Logical, exprs: Vec<(Column, Expr)>) -> Logical {
        match &input {
            Logical::Values { columns, rows }
                if rows.len() == 1
                    && rows[0].iter().all(|value| matches!(value, Expr::Literal(..)))
                    && self.rules().try_fire(Rule::ValuesFolding) =>
            {
                let values = columns.iter().copied().zip(rows[0].iter().cloned()).collect_vec();
                let fold = |(column, expr)| (column, expr::simplify(substitute(expr, &values), self.context));
                let (columns, row) = exprs.into_iter().map(fold).unzip();
                Logical::Values { columns, rows: vec![row] }
            }
            _ => without_empty_inputs(input.project(exprs), self.rules()),
        }
    }

    /// Keeps only the rows of a definition that at least one of its scans wants.
    fn with(&self, cte: CteId, mut definition: Logical, mut body: Logical) -> Logical {
        let mut demands = Vec::new();
        demands_on(&body, cte, &mut demands);
        if demands.is_empty() && !writes(&definition) {
            return body;
        }
        if let Some(demands) = demands.into_iter().collect::<Option<Vec<Expr>>>().filter(|all| !all.is_empty())
            && self.rules().try_fire(Rule::CtePredicatePushdown)
        {
            definition = self.sink(definition, self.simplified(any(demands.into_iter().unique().collect())));
        }
        if is_empty(&definition) && self.rules().try_fire(Rule::EmptyPropagation) {
            body.visit_mut(&mut |node| {
                if matches!(node, Logical::CteScan { cte: scanned, .. } if *scanned == cte) {
                    *node = empty(node.outputs());
                }
            });
            return self.normalise(body);
        }
        Logical::With { cte, definition: Box::new(definition), body: Box::new(body) }
    }
}

/// Moves the predicates that use only `side`'s columns to `handed`, and adds what the others imply for that side.
fn hand_down(predicates: &mut Vec<Expr>, side: &ColumnSet, handed: &mut Vec<Expr>, rules: &Rules) {
    hand_down_if(|_| true, predicates, side, handed, rules);
}

fn hand_down_if(
    may_pass: impl Fn(&Expr) -> bool,
    predicates: &mut Vec<Expr>,
    side: &ColumnSet,
    handed: &mut Vec<Expr>,
    rules: &Rules,
) {
    let is_own =
        |predicate: &Expr| predicate.columns().is_subset(side) && !predicate.is_volatile() && may_pass(predicate);
    handed.extend(predicates.extract_if(.., |predicate| is_own(predicate) && rules.try_fire(Rule::PredicatePushdown)));
    let disjunctions = predicates.iter().filter(|predicate| matches!(predicate, Expr::Or(_)) && !is_own(predicate));
    let implied = disjunctions.filter_map(|predicate| restricted_to(predicate, side)).filter(&may_pass);
    handed.extend(implied.filter(|_| rules.try_fire(Rule::DisjunctionPushdown)).flat_map(Expr::into_conjuncts));
}

fn implied_by_disjunction(predicate: &Expr, columns: &ColumnSet, rules: &Rules) -> Vec<Expr> {
    let implied = matches!(predicate, Expr::Or(_)).then(|| restricted_to(predicate, columns)).flatten();
    implied.filter(|_| rules.try_fire(Rule::DisjunctionPushdown)).map_or_else(Vec::new, Expr::into_conjuncts)
}

/// Whether a predicate uses all that a projection computes, and could not sink any further than just below it.
fn would_only_compute_twice(predicate: &Expr, exprs: &[(Column, Expr)], input: &Logical) -> bool {
    let barrier = match input {
        Logical::Window { .. } | Logical::Aggregate { .. } => ids(&input.new_columns()),
        _ => return false,
    };
    let used = predicate.columns();
    let computed = exprs.iter().filter(|(_, expr)| !expr.children().is_empty());
    computed.clone().any(|(_, expr)| !expr.columns().is_disjoint(&barrier))
        && computed.clone().all(|(column, _)| used.contains(&column.id))
}

type Constants = Vec<(Column, Expr)>;

/// Finds a predicate that only asks whether a left row had a match. Returns its position, the semi or anti join
/// that does the same, and the values that the join's other columns then have.
fn as_existence_test(
    kind: &JoinKind,
    right: &Logical,
    condition: &[Expr],
    predicates: &[Expr],
    rules: &Rules,
) -> Option<(usize, JoinKind, Constants)> {
    predicates.iter().enumerate().find_map(|(position, predicate)| match (kind, predicate) {
        (JoinKind::Mark { mark, .. }, Expr::Column(tested))
            if tested == mark && rules.try_fire(Rule::SemiJoinConversion) =>
        {
            Some((position, JoinKind::Semi, vec![(*mark, Expr::TRUE)]))
        }
        (JoinKind::Mark { mark, .. }, Expr::Not(tested))
            if tested.as_column() == Some(*mark) && rules.try_fire(Rule::SemiJoinConversion) =>
        {
            Some((position, JoinKind::Anti, vec![(*mark, Expr::FALSE)]))
        }
        (JoinKind::Left, Expr::IsNull(tested)) => {
            let tested = tested.as_column()?;
            let outputs = right.outputs();
            let never_null_in_a_match = condition.iter().any(|part| rejects_nulls(part, &ids(&[tested])));
            let nulls = outputs.iter().map(|column| (*column, Expr::null(column.ty)));
            let is_anti_join = outputs.contains(&tested) && never_null_in_a_match;
            (is_anti_join && rules.try_fire(Rule::LeftJoinToAntiJoin))
                .then(|| (position, JoinKind::Anti, nulls.collect()))
        }
        _ => None,
    })
}

/// For each scan of a CTE, what its filter demands, in the definition's columns.
fn demands_on(node: &Logical, cte: CteId, demands: &mut Vec<Option<Expr>>) {
    let (scan, predicate) = match node {
        Logical::Filter { input, predicate } => (&**input, Some(predicate)),
        _ => (node, None),
    };
    match scan {
        Logical::CteScan { cte: id, columns } if *id == cte => {
            let names = columns.iter().map(|(own, id)| (*own, Column { id: *id, ty: own.ty }.into())).collect_vec();
            let demand = predicate.and_then(|predicate| restricted_to(predicate, &ids(&scan.outputs())));
            demands.push(demand.map(|demand| substitute(demand, &names)));
        }
        _ => node.inputs().into_iter().for_each(|input| demands_on(input, cte, demands)),
    }
}

/// Leaves out repetitions, which a volatile predicate never is.
fn merged(earlier: Vec<Expr>, later: Vec<Expr>) -> Vec<Expr> {
    let mut seen = HashSet::new();
    earlier
        .into_iter()
        .chain(later)
        .filter(|conjunct| conjunct.is_volatile() || seen.insert(conjunct.clone()))
        .collect()
}

fn filtered(node: Logical, predicates: Vec<Expr>) -> Logical {
    let (input, earlier) = match node {
        _ if predicates.is_empty() || is_empty(&node) => return node,
        Logical::Filter { input, predicate } => (*input, predicate.into_conjuncts()),
        other => (other, Vec::new()),
    };
    input.filter(Expr::all(merged(earlier, predicates)))
}

/// Puts a limit below projections, where it meets the sort that it bounds.
fn limited(input: Logical, offset: u64, limit: Option<u64>, pushdown: &Pushdown) -> Logical {
    let rules = pushdown.rules();
    let is_few = limit.is_some_and(|limit| limit.saturating_add(offset) <= FEW_ROWS);
    match input {
        // This is not optional, because PostgreSQL raises none of the input's errors.
        _ if limit == Some(0) && !writes(&input) => empty(input.outputs()),
        _ if is_empty(&input) && !writes(&input) && rules.try_fire(Rule::EmptyPropagation) => empty(input.outputs()),
        // A fence stops only filters.
        Logical::Limit { input, offset: 0, limit: None } => {
            let read = limited(*input, offset, limit, pushdown);
            if matches!(read, Logical::Limit { .. }) { read } else { read.fenced() }
        }
        // As in PostgreSQL, effects happen for the rows that are skipped, and for none after the last that is wanted.
        Logical::Project { input, exprs } if exprs.iter().any(|(_, expr)| expr.runs_even_if_unused()) => {
            let Some(limit) = limit else {
                return Logical::Limit { input: Box::new(input.project(exprs)), offset, limit };
            };
            let read = limited(*input, 0, Some(limit.saturating_add(offset)), pushdown).project(exprs);
            // Even without an offset this is a fence, so that no filter comes between the limit and the effects.
            Logical::Limit { input: Box::new(read), offset, limit: None }
        }
        Logical::Project { input, exprs } if rules.try_fire(Rule::LimitPushdown) => {
            limited(*input, offset, limit, pushdown).project(exprs)
        }
        Logical::Sort { mut input, keys } if is_few && !pushdown.has_subqueries => {
            let outputs = postpone_text_expressions(&mut input, &columns_of(keys.iter().map(|key| &key.expr)), rules);
            let first = Logical::Limit { input: Box::new(Logical::Sort { input, keys }), offset, limit };
            match outputs {
                Some(outputs) => first.project(outputs),
                None => first,
            }
        }
        _ => Logical::Limit { input: Box::new(input), offset, limit },
    }
}

/// Has a projection beneath a top-N pass on the arguments of its expressions of text, unless the sort needs their results.
/// Returns the projection that makes the same columns above the limit. The arguments can then be fetched late, too.
fn postpone_text_expressions(node: &mut Logical, sort_keys: &ColumnSet, rules: &Rules) -> Option<Vec<(Column, Expr)>> {
    let Logical::Project { input, exprs } = node else { return None };
    let available = input.outputs();
    let own = ids(&available);
    let texts: ColumnSet =
        available.iter().filter(|it| it.ty.layout().usual_width().is_none()).map(|it| it.id).collect();
    let can_wait = |(column, expr): &(Column, Expr)| {
        expr.as_column().is_none()
            && !sort_keys.contains(&column.id)
            && expr.columns().is_subset(&own)
            && !expr.columns().is_disjoint(&texts)
            && expr.is_speculable()
    };
    if !exprs.iter().any(can_wait) || !rules.try_fire(Rule::ProjectionAfterLimit) {
        return None;
    }
    let outputs =
        exprs.iter().map(|made| if can_wait(made) { made.clone() } else { (made.0, made.0.into()) }).collect();
    let postponed = exprs.extract_if(.., |made| can_wait(made)).collect_vec();
    let mut arguments = columns_of(postponed.iter().map(|(_, expr)| expr));
    arguments.retain(|id| exprs.iter().all(|(column, _)| column.id != *id));
    exprs.extend(available.into_iter().filter(|it| arguments.contains(&it.id)).map(|it| (it, it.into())));
    Some(outputs)
}

/// Drops a sort whose order nobody will see.
fn unsorted(node: Logical, rules: &Rules) -> Logical {
    match node {
        Logical::Sort { input, .. } if rules.try_fire(Rule::SortElimination) => *input,
        Logical::Project { input, exprs } if !exprs.iter().any(|(_, expr)| is_swayed_by_order(expr)) => {
            unsorted(*input, rules).project(exprs)
        }
        other => other,
    }
}

fn empty(columns: Vec<Column>) -> Logical {
    Logical::Values { columns, rows: Vec::new() }
}

fn is_empty(node: &Logical) -> bool {
    matches!(node, Logical::Values { rows, .. } if rows.is_empty())
}

fn without_empty_inputs(mut node: Logical, rules: &Rules) -> Logical {
    let yields_nothing = match &mut node {
        Logical::Join { kind: JoinKind::Inner | JoinKind::Semi, left, right, .. } => is_empty(left) || is_empty(right),
        Logical::Join { kind: JoinKind::Full, left, right, .. } => is_empty(left) && is_empty(right),
        Logical::Aggregate { input, keys, .. } => !keys.is_empty() && is_empty(input),
        Logical::Join { left: input, .. }
        | Logical::Project { input, .. }
        | Logical::Series { input, .. }
        | Logical::Window { input, .. }
        | Logical::Barrier { input }
        | Logical::Sort { input, .. } => is_empty(input),
        Logical::UnionAll { inputs, .. } => {
            inputs.retain(|(input, _)| !(is_empty(input) && rules.try_fire(Rule::EmptyPropagation)));
            inputs.is_empty()
        }
        _ => false,
    };
    if yields_nothing && !writes(&node) && rules.try_fire(Rule::EmptyPropagation) {
        empty(node.outputs())
    } else {
        node
    }
}
