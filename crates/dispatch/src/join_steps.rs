//! Splits a plan beneath its topmost join, so that the join can be run [over a few rows at a time](crate::on_demand).

use expr::Expr;
use plan::RowOrder;
use plan::logical::{JoinKind, Logical};

use crate::on_demand::lift_projection;

/// Takes out the first input of the join beneath a plan's projections and filters, if that join or its inputs can fail.
/// The plan is of no use if this gives `None`.
pub(crate) fn take_beneath_join(plan: &mut Logical) -> Option<Logical> {
    if plan.runs_even_if_unused() {
        return None;
    }
    take_first_input(plan, Vec::new())
}

/// `conditions` hold for all rows of `plan` that are wanted.
fn take_first_input(plan: &mut Logical, mut conditions: Vec<Expr>) -> Option<Logical> {
    sink_sort(plan);
    lift_projection(plan);
    lift_subquery(plan);
    let can_fail = plan.can_fail();
    match plan {
        Logical::Project { input, .. } => take_first_input(input, Vec::new()),
        Logical::Filter { input, predicate } => {
            conditions.extend(predicate.clone().into_conjuncts());
            take_first_input(input, conditions)
        }
        Logical::With { cte, definition, body } if definition.is_repeatable() => {
            Some(take_first_input(body, conditions)?.after(*cte, Logical::clone(definition)))
        }
        Logical::Join { kind, left, right, .. } if can_fail && *kind != JoinKind::Full => {
            let is_free = *kind == JoinKind::Inner && right.free_columns().is_empty();
            if is_free && right.can_fail() && !left.can_fail() && left.row_order() == RowOrder::Unspecified {
                std::mem::swap(left, right);
            }
            // Every run must find the same rows there, unless each row has its own.
            (right.is_repeatable() || !right.free_columns().is_empty() && !right.is_volatile()).then_some(())?;
            let outputs = left.outputs();
            let is_own = |it: &Expr| it.columns().iter().all(|id| outputs.iter().any(|column| column.id == *id));
            conditions.retain(|it| is_own(it) && !it.can_fail() && !it.is_volatile());
            Some(std::mem::replace(&mut **left, Logical::unit()).filter(Expr::all(conditions)))
        }
        _ => None,
    }
}

/// Moves a sort beneath the select list and its last subquery, if the keys need nothing of that subquery.
fn sink_sort(plan: &mut Logical) {
    let (below, mut keys) = match plan {
        Logical::Limit { input, .. } => return sink_sort(input),
        Logical::Sort { input, keys } if !keys.is_empty() => (&mut **input, keys.clone()),
        _ => return,
    };
    let mut node = &mut *below;
    while let Logical::Project { input, exprs } = node {
        let value_of = |part: &Expr| Some(exprs.iter().find(|(it, _)| part.as_column() == Some(*it))?.1.clone());
        keys.iter_mut().for_each(|key| key.expr.replace(&mut |part| value_of(part)));
        node = input;
    }
    let Logical::Join { kind: JoinKind::Single | JoinKind::Mark { .. }, left, .. } = node else { return };
    let outputs = left.outputs();
    let is_own = |key: &Expr| key.columns().iter().all(|id| outputs.iter().any(|column| column.id == *id));
    if keys.iter().all(|key| is_own(&key.expr) && !key.expr.is_volatile()) {
        **left = Logical::Sort { input: Box::new(left.take()), keys };
        *plan = below.take();
    }
}

/// Moves a limit beneath a subquery, which makes one row of each row.
fn lift_subquery(plan: &mut Logical) {
    let Logical::Limit { input, .. } = plan else { return };
    if let Logical::Join { kind: JoinKind::Single | JoinKind::Mark { .. }, left, .. } = &mut **input {
        let rows = left.take();
        let mut join = std::mem::replace(&mut **input, rows);
        *join.inputs_mut()[0] = plan.take();
        *plan = join;
    }
}
