//! Finds the rows that reach each subquery.
//!
//! In `CASE WHEN x <> 0 THEN (SELECT ...) END`, only the rows with `x <> 0` read the subquery. That condition is the
//! subquery's *guard*, the negation of what SQL Server calls a pass-through predicate. It is derived from the
//! expressions that read the subquery, and becomes the condition of its join.
//!
//! Invariant: a guard is true for every row that reads the subquery. It evaluates a condition that can fail only for
//! the rows that would evaluate it anyway, so it raises no error of its own, unless it is told to take that risk.

use std::rc::Rc;

use expr::{Aggregate, Column, Expr};
use plan::WindowFunction;
use plan::logical::{JoinKind, Logical};

use super::uses_any;
use crate::scalar::{ColumnSet, any, ids, only_if, size};
use crate::subquery_joins::is_subquery;

/// A CASE with a subquery in each of its branches has guards of quadratic size. A larger one than this is not used.
const MAX_GUARD_NODES: usize = 2000;

/// How the nodes above a node read its rows.
#[derive(Clone, Default)]
struct Readers {
    /// Expressions that are evaluated for each of the rows.
    exprs: Vec<Expr>,
    /// Expressions that are evaluated only for the rows that a filter, join or limit passes on.
    later_exprs: Vec<Rc<Expr>>,
    /// Expressions of later subqueries and LATERAL items, each with its guard. That guard reads nothing that the
    /// expression it came from does not, so it is kept apart: as a reader itself it would double each guard's size.
    guarded_exprs: Vec<(Rc<Expr>, Rc<Expr>)>,
    /// The columns that are read in any other way, which is taken to be for every row.
    always: ColumnSet,
    /// The columns in those expressions that are computed above the node, so that a guard beneath it cannot use them.
    unavailable: ColumnSet,
    /// Whether a guard may use a condition that can fail, even for rows that might not have evaluated it.
    takes_risks: bool,
}

/// `takes_risks` is for a statement whose first plan has failed already, so that there is nothing to lose.
pub(super) fn guard_subqueries(root: &mut Logical, outputs: &ColumnSet, takes_risks: bool) {
    guard(root, Readers { always: outputs.clone(), takes_risks, ..Readers::default() });
}

fn guard(node: &mut Logical, mut readers: Readers) {
    readers.unavailable.extend(ids(&node.new_columns()));
    match node {
        Logical::Project { input, exprs } => {
            let computed = exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column));
            readers.exprs.extend(computed.map(|(_, expr)| expr.clone()));
            guard(input, readers);
        }
        Logical::Filter { input, predicate } => guard(input, readers.beneath_filter(vec![predicate.clone()])),
        Logical::Aggregate { input, keys, aggregates } => guard(input, readers.of_grouping(keys, aggregates)),
        Logical::GroupingSets { input, keys, aggregates, .. } => {
            let keys: Vec<_> = keys.iter().map(|(_, grouped)| *grouped).collect();
            guard(input, readers.of_grouping(&keys, aggregates));
        }
        Logical::Join { kind, left, right, condition } if is_subquery(kind) => {
            assert_eq!(*condition, Expr::TRUE, "the binder gives a subquery no condition");
            let inner = right.outputs();
            let results = if let JoinKind::Mark { mark, .. } = kind { vec![*mark] } else { inner.clone() };
            readers.unavailable.extend(ids(&results));
            *condition = readers.guard_of(&results);
            if let JoinKind::Mark { test, .. } = kind {
                readers.guarded_exprs.push((Rc::new(condition.clone()), Rc::new(test.clone())));
                guard_sought_values(test, condition, &inner);
                readers.unavailable.extend(ids(&inner));
            }
            let of_subquery = readers.of_all(&inner);
            readers.add_correlated(right, condition);
            guard(left, readers);
            guard(right, of_subquery);
        }
        Logical::Window { input, window } => {
            let mut window = window.clone();
            for (_, call) in &mut window.calls {
                if let WindowFunction::Aggregate(aggregate) = &mut call.function {
                    *aggregate = behind_its_filter(aggregate);
                }
            }
            guard(input, readers.beneath_filter(window.exprs().into_iter().cloned().collect()));
        }
        Logical::Sort { .. } | Logical::Barrier { .. } | Logical::Limit { .. } | Logical::Series { .. } => {
            let readers = readers.beneath_filter(node.exprs().into_iter().cloned().collect());
            guard(node.inputs_mut().remove(0), readers);
        }
        Logical::Join { left, right, condition, .. } => {
            readers.exprs.push(condition.clone());
            let mut readers = readers.beneath_filter(Vec::new());
            let lateral = ids(&right.free_columns());
            let mut of_left = readers.clone();
            of_left.unavailable.extend(ids(&right.outputs()));
            of_left.add_correlated(right, &Expr::TRUE);
            guard(left, of_left);
            readers.unavailable.extend(ids(&left.outputs()).difference(&lateral));
            guard(right, readers);
        }
        Logical::Delete { input, segment_id, row_id, .. } => {
            readers.always.extend([segment_id.id, row_id.id]);
            guard(input, readers.beneath_filter(Vec::new()));
        }
        Logical::With { definition, body, .. } => {
            let of_definition = readers.of_all(&definition.outputs());
            guard(definition, of_definition);
            guard(body, readers);
        }
        // Reading every column for every row is the safe assumption.
        _ => {
            for input in node.inputs_mut() {
                let readers = readers.of_all(&input.outputs());
                guard(input, readers);
            }
        }
    }
}

/// In `1 / x IN (SELECT ...)` the division becomes a join's key, which is computed for all rows.
fn guard_sought_values(test: &mut Expr, guard: &Expr, inner: &[Column]) {
    test.replace(&mut |part| (part.can_fail() && !uses_any(part, inner)).then(|| only_if(guard, part.clone())));
}

/// The same aggregate, with a CASE around each expression that its FILTER guards.
fn behind_its_filter(aggregate: &Aggregate) -> Aggregate {
    let filter = aggregate.filter.as_ref().unwrap_or(&Expr::TRUE);
    let mut guarded = aggregate.clone();
    for expr in guarded.args.iter_mut().chain(guarded.order_by.iter_mut().map(|key| &mut key.expr)) {
        *expr = only_if(filter, expr.clone());
    }
    guarded
}

/// One step of a CASE, COALESCE, AND or OR.
struct Branch<'a> {
    /// What every row that comes this far evaluates.
    tested: &'a Expr,
    /// Turns that into the condition under which the row goes no further.
    stops_if: fn(Expr) -> Expr,
    /// What a row that stops here evaluates.
    result: Option<&'a Expr>,
}

impl Readers {
    fn of_all(&self, columns: &[Column]) -> Readers {
        Readers { always: ids(columns), takes_risks: self.takes_risks, ..Readers::default() }
    }

    /// For the input of a node that evaluates `exprs` for each row, and need not pass each row on.
    fn beneath_filter(mut self, exprs: Vec<Expr>) -> Readers {
        self.later_exprs.extend(std::mem::replace(&mut self.exprs, exprs).into_iter().map(Rc::new));
        self
    }

    /// Adds the expressions by which a subquery or LATERAL item reads the rows that pass its guard.
    fn add_correlated(&mut self, plan: &Logical, guard: &Expr) {
        let free = plan.free_columns();
        if free.is_empty() {
            return;
        }
        let guard = Rc::new(guard.clone());
        plan.visit(&mut |node| {
            self.unavailable.extend(ids(&node.new_columns()));
            let correlated = node.exprs().into_iter().filter(|expr| uses_any(expr, &free));
            self.guarded_exprs.extend(correlated.map(|expr| (guard.clone(), Rc::new(expr.clone()))));
        });
    }

    fn of_grouping(&self, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Readers {
        let mut readers = self.of_all(keys);
        for (_, aggregate) in aggregates {
            readers.exprs.extend(behind_its_filter(aggregate).exprs().cloned());
        }
        readers
    }

    fn guard_of(&self, columns: &[Column]) -> Expr {
        if columns.iter().any(|column| self.always.contains(&column.id)) {
            return Expr::TRUE;
        }
        let reaches = self.exprs.iter().filter_map(|expr| self.reach(expr, columns, true));
        let later_reaches = self.later_exprs.iter().filter_map(|expr| self.reach(expr, columns, false));
        let guarded = self.guarded_exprs.iter().filter(|(_, expr)| uses_any(expr, columns));
        let guarded_reaches =
            guarded.filter_map(|(guard, expr)| self.reach(&only_if(guard, Expr::clone(expr)), columns, false));
        either(reaches.chain(later_reaches).chain(guarded_reaches))
            .filter(|guard| size(guard) <= MAX_GUARD_NODES)
            .unwrap_or(Expr::TRUE)
    }

    /// The condition under which evaluating an expression reads any of the columns, or `None` if it never does.
    /// `is_certain` says that each row for which the condition will be tested does evaluate the expression.
    fn reach(&self, expr: &Expr, columns: &[Column], is_certain: bool) -> Option<Expr> {
        let in_turn = |parts: &[Expr], stops_if| {
            let branches = parts.iter().map(|tested| Branch { tested, stops_if, result: None });
            self.reach_of_branches(branches.collect(), columns, is_certain)
        };
        match expr {
            Expr::Column(column) => columns.contains(column).then_some(Expr::TRUE),
            Expr::Or(parts) => in_turn(parts, |part| part),
            Expr::And(parts) => in_turn(parts, |part| Expr::Not(Box::new(part))),
            Expr::Coalesce(parts) => in_turn(parts, |part| Expr::Not(Box::new(Expr::IsNull(Box::new(part))))),
            Expr::Case { branches, otherwise } => {
                let pairs = branches.iter().map(|(when, then)| (when, Some(then))).chain([(&**otherwise, None)]);
                let branches = pairs.map(|(tested, result)| Branch { tested, stops_if: |when| when, result });
                self.reach_of_branches(branches.collect(), columns, is_certain)
            }
            other => either(other.children().into_iter().filter_map(|part| self.reach(part, columns, is_certain))),
        }
    }

    /// Builds a CASE that takes the same branches, and says in each whether the columns are read there.
    fn reach_of_branches(&self, branches: Vec<Branch>, columns: &[Column], mut is_certain: bool) -> Option<Expr> {
        let reads = |branch: &Branch| [branch.tested].into_iter().chain(branch.result).any(|it| uses_any(it, columns));
        let last = branches.iter().rposition(reads)?;
        let mut arms = Vec::new();
        for Branch { tested, stops_if, result } in &branches[..=last] {
            let is_known = !tested.is_volatile()
                && tested.columns().is_disjoint(&self.unavailable)
                && (is_certain || self.takes_risks && !tested.may_never_end() || !tested.can_fail());
            let in_tested = self.reach(tested, columns, is_certain);
            is_certain &= is_known;
            let in_result = result.and_then(|result| self.reach(result, columns, is_certain));
            if is_known {
                arms.push((stops_if(Expr::clone(tested)), in_result.unwrap_or(Expr::FALSE)));
            } else {
                // The guard cannot tell whether a row stops here, so it allows for both.
                arms.extend(either(in_tested.into_iter().chain(in_result)).map(|reach| (reach, Expr::TRUE)));
            }
        }
        Some(match arms.as_slice() {
            [(when, then)] if *then == Expr::TRUE => when.clone(),
            _ => Expr::Case { branches: arms, otherwise: Box::new(Expr::FALSE) },
        })
    }
}

fn either(reaches: impl Iterator<Item = Expr>) -> Option<Expr> {
    let reaches: Vec<_> = reaches.collect();
    (!reaches.is_empty()).then(|| if reaches.contains(&Expr::TRUE) { Expr::TRUE } else { any(reaches) })
}
