//! Has a volatile condition of a LATERAL query tested once for each outer row, if it uses no other row.
//!
//! PostgreSQL merges a simple LATERAL query into the one around it, and tests each condition as soon as it has the columns.
//! So in `t, LATERAL (SELECT FROM u WHERE random() < t.share)`, a row of `t` meets all rows of `u` or none.
//!
//! Invariant: a call is moved and never copied, and the conditions that are moved keep their order.

use std::collections::HashMap;

use expr::{Column, ColumnId, Expr};
use model::Value;
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::counts::Counts;
use crate::rewrite::contains;
use crate::scalar::{ColumnSet, columns_of, ids};
use crate::subquery_joins::{correlated_columns, is_subquery};

/// The volatile values that the binder has taken out of conditions.
type Operands = HashMap<ColumnId, Expr>;

pub fn move_to_outer_rows(root: &mut Logical, columns: &Columns) {
    root.visit_mut(&mut |node| {
        if let Logical::Join { kind: JoinKind::Inner, left, right, .. } = node
            && right.is_volatile()
            && !correlated_columns(left, right).is_empty()
        {
            move_conditions(left, right, columns);
        }
    });
}

fn move_conditions(left: &mut Logical, right: &mut Logical, columns: &Columns) {
    let mut operands = Operands::new();
    let mut conjuncts = Vec::new();
    let mut own = ColumnSet::new();
    let mut has_semi_join = false;
    let mut node = &*right;
    while is_merged(node, columns) {
        match node {
            Logical::Filter { predicate, .. } => conjuncts.extend(predicate.clone().into_conjuncts()),
            Logical::Project { exprs, .. } => {
                operands.extend(exprs.iter().filter(|it| it.1.is_volatile()).map(|it| (it.0.id, it.1.clone())));
                let computed = exprs.iter().filter(|it| !it.1.is_volatile() && it.1.as_column() != Some(it.0));
                own.extend(computed.map(|(column, _)| column.id));
            }
            Logical::Join { kind: JoinKind::Mark { mark, .. }, .. } => {
                let asks = |test: &Expr| test.as_column().or_else(|| negated(test)?.as_column()) == Some(*mark);
                has_semi_join |= conjuncts.iter().any(asks);
            }
            _ => {}
        }
        node = node.inputs()[0];
    }
    // The filter of an aggregate may be a HAVING. A query without FROM has no pairs of rows.
    if matches!(node, Logical::Aggregate { .. } | Logical::GroupingSets { .. }) || *node == Logical::unit() {
        return;
    }
    let outer = ids(&left.outputs());
    // PostgreSQL does not merge a query that uses an outer value beneath a semi join or an outer join.
    let is_correlated_outer_join = |node: &Logical| {
        matches!(node, Logical::Join { kind: JoinKind::Left | JoinKind::Full, .. })
            && !ids(&node.free_columns()).is_disjoint(&outer)
    };
    if has_semi_join || contains(node, &is_correlated_outer_join) {
        return;
    }
    operands.values_mut().for_each(|operand| remove_guards(operand, &conjuncts));
    let is_drawn = |test: &Expr| test.is_volatile() || test.columns().iter().any(|id| operands.contains_key(id));
    let sources = |needed: ColumnSet| needed.into_iter().filter(|id| !operands.contains_key(id)).collect::<ColumnSet>();
    let is_within = |test: &Expr, available: &ColumnSet| {
        let used = sources(needed_by([test], &operands));
        !used.is_empty() && used.is_subset(available)
    };
    // A condition on neither side's rows, such as one on a subquery's value, cannot go along, and may protect the others.
    own.extend(ids(&node.outputs()));
    if conjuncts.iter().any(|test| !is_within(test, &outer) && needed_by([test], &operands).is_disjoint(&own)) {
        return;
    }
    let drawn: Vec<_> = conjuncts.iter().filter(|test| is_drawn(test) && is_within(test, &outer)).collect();
    if drawn.is_empty() {
        return;
    }
    let needed = needed_by(drawn, &operands);
    let rows = item_with(left, &sources(needed.clone()));
    let available = ids(&rows.outputs());
    // The other conditions on those rows go along, since they may be there to protect these.
    let mut moved = operands.clone();
    moved.retain(|id, _| needed.contains(id));
    transfer(right, rows, &|test| is_within(test, &available), &moved, columns);
}

fn negated(test: &Expr) -> Option<&Expr> {
    if let Expr::Not(test) = test { Some(test) } else { None }
}

/// The binder makes an operand NULL for the rows that fail an earlier conjunct. That does not tie it to those rows.
fn remove_guards(operand: &mut Expr, conjuncts: &[Expr]) {
    let Expr::Case { branches, otherwise } = operand else { return };
    let is_guard = |(when, then): &(Expr, Expr)| {
        matches!(then, Expr::Literal(Value::Null, _)) && negated(when).is_some_and(|test| conjuncts.contains(test))
    };
    if branches.iter().all(is_guard) {
        *operand = Expr::clone(otherwise);
    }
}

/// Whether a node at the top of a LATERAL query leaves it simple enough to be merged.
fn is_merged(node: &Logical, columns: &Columns) -> bool {
    let is_of_condition = |column: &Column| columns.of_correlated_conditions.contains(&column.id);
    match node {
        Logical::Project { exprs, .. } => {
            exprs.iter().all(|(column, expr)| is_of_condition(column) || !expr.is_volatile())
        }
        Logical::Filter { .. } => Counts::of(node).is_none(),
        Logical::Join { kind, right, .. } => {
            is_subquery(kind) && !right.is_volatile() && !node.exprs().into_iter().any(Expr::is_volatile)
        }
        _ => false,
    }
}

/// The columns that these tests read, themselves or through their operands.
fn needed_by<'e>(tests: impl IntoIterator<Item = &'e Expr>, operands: &Operands) -> ColumnSet {
    let mut needed = columns_of(tests);
    let mut pending: Vec<_> = needed.iter().copied().collect();
    while let Some(id) = pending.pop() {
        pending.extend(operands.get(&id).into_iter().flat_map(Expr::columns).filter(|id| needed.insert(*id)));
    }
    needed
}

/// The smallest part of a tree of joins that has these columns, and whose rows a condition above the tree may drop.
fn item_with<'p>(plan: &'p mut Logical, used: &ColumnSet) -> &'p mut Logical {
    let sides = match plan {
        Logical::Join { kind: JoinKind::Inner, left, right, .. } if correlated_columns(left, right).is_empty() => 2,
        Logical::Join { kind: JoinKind::Inner | JoinKind::Left, .. } => 1,
        _ => 0,
    };
    match plan.inputs().into_iter().take(sides).position(|side| used.is_subset(&ids(&side.outputs()))) {
        Some(position) => item_with(plan.inputs_mut().swap_remove(position), used),
        None => plan,
    }
}

/// Takes tests and their operands out of a LATERAL query, lowest first, and puts them on top of `rows`.
fn transfer(
    node: &mut Logical,
    rows: &mut Logical,
    is_moved_test: &impl Fn(&Expr) -> bool,
    operands: &Operands,
    columns: &Columns,
) {
    if !is_merged(node, columns) {
        return;
    }
    transfer(node.inputs_mut().remove(0), rows, is_moved_test, operands, columns);
    match node {
        Logical::Filter { input, predicate } => {
            let (moved, staying) = predicate.clone().into_conjuncts().into_iter().partition(is_moved_test);
            *rows = rows.take().filter(Expr::all(moved));
            *node = input.take().filter(Expr::all(staying));
        }
        Logical::Project { exprs, .. } => {
            let moved = exprs.extract_if(.., |(column, _)| operands.contains_key(&column.id));
            let made = moved.filter(|(_, expr)| expr.is_volatile());
            *rows = rows.take().extend(made.map(|(column, _)| (column, operands[&column.id].clone())).collect());
        }
        _ => {}
    }
}
