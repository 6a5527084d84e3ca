//! Shrinks the right side of a left join that nothing reads to the keys that it repeats.
//!
//! A view that joins a dozen tables is often asked for the columns of two. The other joins can only repeat rows, and seldom do,
//! but no key says so. So such a table is grouped by its key, and only the keys with several rows are kept, each as often as
//! before. That is usually nothing, so the left side need not move to it.
//!
//! Invariant: a left row is output once whether it has one match or none.

use expr::{Aggregate, Column, CompareOp, Expr};
use itertools::Itertools;
use model::{Result, Rule, Type};
use plan::logical::{JoinKind, Logical, Series};

use super::flatten::Flat;
use super::magic_sets::may_run_first;
use super::rough_size::rough_size;
use crate::estimate::{Profile, UNIQUE_SHARE};
use crate::feedback::ResultId;
use crate::place::{Planner, is_movable};
use crate::scalar::{ColumnSet, columns_of, ids};

/// A smaller side is cheap to broadcast whole. Its table then shows whether it repeats a key.
const MIN_ROWS: f64 = 100_000.0;

/// `left_rows` is about the number of rows that the left joins of the tree are given.
pub fn keep_repeated_keys(flat: &mut Flat, wanted: &ColumnSet, left_rows: f64, planner: &mut Planner) -> Result<()> {
    if !planner.rules().is_enabled(Rule::UnreadJoinReduction) || planner.is_in_recursion() {
        return Ok(());
    }
    for leaf in 0..flat.leaves.len() {
        let node = &flat.leaves[leaf].node;
        // With fewer left rows, a run-time filter would save more.
        let size = rough_size(node, planner).filter(|size| (MIN_ROWS..=left_rows).contains(&size.rows));
        let Some((size, keys)) = size.and_then(|size| Some((size, unread_keys(flat, leaf, wanted)?))) else { continue };
        if !may_run_first(node) {
            continue;
        }
        let count = planner.columns.add("count", Type::Int8);
        let has_value = |key: &Column| Expr::Not(Box::new(Expr::IsNull(Box::new((*key).into()))));
        let is_repeated = Expr::Compare(CompareOp::Gt, Box::new(count.into()), Box::new(Expr::bigint(1)));
        let counted = node.clone().aggregate(keys.clone(), vec![(count, Aggregate::count_rows())]);
        let repeated = counted.filter(Expr::all(keys.iter().map(has_value).chain([is_repeated]).collect()));
        // Tests want keys that do repeat.
        let is_forced = planner.environment.options.exaggeration != 0;
        let is_measured = planner.environment.feedback.rows_of(ResultId::of(&repeated)).is_some();
        let expects_none = |profile: &mut Profile| {
            let is_unique = keys.iter().any(|key| profile.of(&(*key).into()).domain >= UNIQUE_SHARE * size.unfiltered);
            if !is_measured {
                profile.resize(1.0);
            }
            is_unique || is_forced
        };
        if let Some(repeated) = planner.spooled_if(&repeated, expects_none)? {
            planner.rules().record(Rule::UnreadJoinReduction);
            let series = Series::counting(planner.columns.add("repeat", Type::Int8), count.into());
            flat.leaves[leaf].node = Logical::Series { input: Box::new(repeated), series }.keep(keys);
        }
    }
    Ok(())
}

/// The columns of a left join's right side, if each is only equated with a value of the left side, and nothing else reads any.
fn unread_keys(flat: &Flat, leaf: usize, wanted: &ColumnSet) -> Option<Vec<Column>> {
    let Some((kind @ JoinKind::Left, _)) = &flat.leaves[leaf].attachment else { return None };
    let own = ids(&flat.leaves[leaf].node.outputs());
    let (on, others): (Vec<_>, Vec<_>) = flat.conditions.iter().partition(|(_, owner)| *owner == Some(leaf));
    let projected = flat.projections.0.iter().flatten().map(|(_, expr)| expr);
    let read = columns_of(others.iter().map(|(condition, _)| condition).chain(projected));
    let key = |(condition, _): &(Expr, Option<usize>)| {
        let Expr::Compare(CompareOp::Eq, a, b) = condition else { return None };
        let key = |(side, other): (&Expr, &Expr)| {
            side.as_column().filter(|key| own.contains(&key.id) && other.columns().is_disjoint(&own))
        };
        [(&**a, &**b), (b, a)].into_iter().find_map(key).filter(|_| is_movable(kind, condition))
    };
    let keys: Vec<Column> = on.into_iter().map(key).collect::<Option<_>>()?;
    (!keys.is_empty() && own.is_disjoint(wanted) && own.is_disjoint(&read)).then(|| keys.into_iter().unique().collect())
}
