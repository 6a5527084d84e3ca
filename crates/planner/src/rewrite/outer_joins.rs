//! Turns outer joins into inner ones, which can be reordered, when no NULL-extended row could reach the result.

use expr::{CompareOp, Expr};
use model::{Rule, Rules, Value};
use plan::WindowFunction;
use plan::logical::{JoinKind, Logical};

use crate::scalar::{ColumnSet, as_bound, ids, rejects_nulls, size, substitute};

/// A predicate that grows past this on its way through projections is forgotten.
const CARRIED_SIZE: usize = 200;

/// `above` are predicates that each of the node's rows must pass, further up, to have any effect.
pub fn strengthen(node: &mut Logical, mut above: Vec<Expr>, rules: &Rules) {
    match node {
        Logical::Filter { input, predicate } => {
            above.push(predicate.clone());
            strengthen(input, above, rules);
        }
        Logical::Project { input, exprs } => {
            let below = above.into_iter().flat_map(Expr::into_conjuncts).map(|part| substitute(part, exprs));
            strengthen(input, below.filter(|part| size(part) <= CARRIED_SIZE).collect(), rules);
        }
        Logical::Aggregate { input, keys, .. } if !keys.is_empty() => {
            let keys = ids(keys);
            let below = above.into_iter().flat_map(Expr::into_conjuncts);
            strengthen(input, below.filter(|part| part.columns().is_subset(&keys)).collect(), rules);
        }
        Logical::Sort { input, .. } | Logical::Series { input, .. } => strengthen(input, above, rules),
        Logical::Join { kind, left, right, condition } => {
            if *kind == JoinKind::Single
                && is_unique(right, &equated_columns(condition, &ids(&right.outputs())))
                && rules.try_fire(Rule::SingleRowCheckElimination)
            {
                *kind = JoinKind::Left;
            }
            full_to_left(kind, left, right, &above, rules);
            if *kind == JoinKind::Left
                && (rejects_padding(&above, right) || *condition == Expr::TRUE && has_one_row(right))
                && rules.try_fire(Rule::OuterJoinSimplification)
            {
                *kind = JoinKind::Inner;
            }
            let own = || vec![condition.clone()];
            let (for_left, for_right) = match kind {
                JoinKind::Inner => ([above.clone(), own()].concat(), [above, own()].concat()),
                JoinKind::Semi => ([above, own()].concat(), own()),
                JoinKind::Full => (Vec::new(), Vec::new()),
                _ => (above, own()),
            };
            strengthen(left, for_left, rules);
            strengthen(right, for_right, rules);
        }
        _ => node.inputs_mut().into_iter().for_each(|input| strengthen(input, Vec::new(), rules)),
    }
}

/// Makes a full join a left join, perhaps with its sides swapped, if `above` reject the rows that lack one side.
pub fn full_to_left(kind: &mut JoinKind, left: &mut Logical, right: &mut Logical, above: &[Expr], rules: &Rules) {
    let simplifies = || rules.try_fire(Rule::OuterJoinSimplification);
    if *kind == JoinKind::Full && rejects_padding(above, right) && simplifies() {
        std::mem::swap(left, right);
    }
    if *kind == JoinKind::Full && rejects_padding(above, left) && simplifies() {
        *kind = JoinKind::Left;
    }
}

/// Whether a predicate rejects each row in which all the columns of `side` are NULL.
fn rejects_padding(predicates: &[Expr], side: &Logical) -> bool {
    let columns = ids(&side.outputs());
    predicates.iter().any(|predicate| rejects_nulls(predicate, &columns))
}

/// The columns of one side that a join's condition equates with something from the other.
pub fn equated_columns(condition: &Expr, side: &ColumnSet) -> ColumnSet {
    let mut equated = ColumnSet::new();
    for conjunct in condition.clone().into_conjuncts() {
        let Expr::Compare(CompareOp::Eq | CompareOp::NotDistinct, a, b) = conjunct else { continue };
        for (own, other) in [(&a, &b), (&b, &a)] {
            if other.columns().is_disjoint(side) && !other.is_volatile() {
                equated.extend(own.as_column().map(|column| column.id));
            }
        }
    }
    equated
}

/// Whether no two rows agree in all of these columns.
pub fn is_unique(node: &Logical, columns: &ColumnSet) -> bool {
    match node {
        Logical::Aggregate { keys, .. } => keys.iter().all(|key| columns.contains(&key.id)),
        Logical::Limit { limit: Some(0 | 1), .. } => true,
        Logical::Values { rows, .. } => rows.len() <= 1,
        Logical::Project { input, exprs } => {
            let sources = exprs.iter().filter(|(column, _)| columns.contains(&column.id));
            is_unique(input, &sources.filter_map(|(_, expr)| Some(expr.as_column()?.id)).collect())
        }
        Logical::Filter { input, predicate } if keeps_one_row_of_each(input, predicate, columns) => true,
        Logical::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, condition } => {
            is_unique(left, columns) && is_unique(right, &equated_columns(condition, &ids(&right.outputs())))
        }
        Logical::Join { kind: JoinKind::Semi | JoinKind::Anti, left: input, .. }
        | Logical::Filter { input, .. }
        | Logical::Window { input, .. }
        | Logical::Sort { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. } => is_unique(input, columns),
        _ => false,
    }
}

/// Whether a predicate asks for a single row number of a window whose partitions these columns decide.
fn keeps_one_row_of_each(numbered: &Logical, predicate: &Expr, columns: &ColumnSet) -> bool {
    let Logical::Window { window, .. } = numbered else { return false };
    let is_row_number = |subject: &Expr| {
        let mut numbers = window.calls.iter().filter(|(_, call)| call.function == WindowFunction::RowNumber);
        numbers.any(|(number, _)| subject.as_column() == Some(*number))
    };
    let asks_for_one = |conjunct: &Expr| match as_bound(conjunct) {
        Some((subject, CompareOp::Eq, _) | (subject, CompareOp::LtEq, Value::Int(1))) => is_row_number(subject),
        _ => false,
    };
    window.partition_by.iter().all(|key| key.as_column().is_some_and(|key| columns.contains(&key.id)))
        && predicate.clone().into_conjuncts().iter().any(asks_for_one)
}

fn has_one_row(node: &Logical) -> bool {
    match node {
        Logical::Aggregate { keys, .. } => keys.is_empty(),
        Logical::Values { rows, .. } => rows.len() == 1,
        Logical::Project { input, .. } => has_one_row(input),
        _ => false,
    }
}
