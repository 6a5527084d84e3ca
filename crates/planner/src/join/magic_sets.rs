//! Hands the few keys that a join wants to a grouped or windowed join beneath it, before that one is planned.
//!
//! A run-time filter reaches the scan that has the key. But the joins above that scan were ordered for all of its rows, so
//! they still read and build the whole of their other sides. Instead the small relation is kept as a CTE, and a semi join with it
//! becomes one of those joins. Their search then starts from it.
//!
//! Invariant: the semi join drops only whole groups or partitions, whose rows could have matched nothing.

use expr::{Column, CompareOp, Expr, Hazard};
use model::{Result, Rule};
use plan::logical::{JoinKind, Logical, ScanColumn};

use super::flatten::{Flat, Leaf};
use crate::estimate::Profile;
use crate::place::{Planner, is_join_tree};
use crate::rewrite::contains;
use crate::scalar::substitute;

/// The small relation must have no more than this share of its key's values, and no more rows than that.
const MAX_SHARE_OF_KEYS: f64 = 0.1;
const MAX_ROWS: f64 = 1e6;
/// Some table beneath the grouping must have this many rows.
const MIN_STORED_ROWS: f64 = 50_000.0;

pub fn restrict(flat: &mut Flat, planner: &mut Planner) -> Result<()> {
    if !planner.rules().is_enabled(Rule::MagicSets) || planner.is_in_recursion() {
        return Ok(());
    }
    let Flat { leaves, conditions, .. } = flat;
    let mut restricted = Vec::new();
    for (condition, owner) in conditions.iter() {
        let Expr::Compare(CompareOp::Eq, a, b) = condition else { continue };
        let Some((a, b)) = a.as_column().zip(b.as_column()) else { continue };
        for (source_key, target_key) in [(a, b), (b, a)] {
            let home = |key| leaves.iter().position(|leaf| leaf.node.outputs().contains(&key));
            let Some((source, target)) = home(source_key).zip(home(target_key)) else { continue };
            let is_possible = source != target
                && !restricted.contains(&target)
                && joins_beneath(&mut leaves[target].node, target_key, false).is_some()
                && needs_a_match(leaves, *owner, [source, target])
                && conditions.iter().all(|(condition, _)| !condition.is_volatile())
                && !leaves[target].node.is_volatile()
                && is_large(&leaves[target].node, planner)
                && may_run_first(&leaves[source].node);
            if is_possible
                && let Some(keys) = planner.spooled_if(&leaves[source].node, |it| has_few_keys(it, source_key))?
            {
                planner.rules().record(Rule::MagicSets);
                let (copy, renamed) = keys.duplicate(planner.columns);
                let (joins, key) =
                    joins_beneath(&mut leaves[target].node, target_key, false).expect("it was found above");
                let is_wanted =
                    Expr::Compare(CompareOp::Eq, Box::new(key.into()), Box::new(renamed[&source_key.id].into()));
                *joins = joins.take().join(JoinKind::Semi, copy, is_wanted);
                leaves[source].node = keys;
                restricted.push(target);
            }
        }
    }
    Ok(())
}

fn has_few_keys(profile: &Profile, key: Column) -> bool {
    let key = profile.of(&key.into());
    profile.rows <= MAX_ROWS && key.distinct <= MAX_SHARE_OF_KEYS * key.domain
}

fn is_large(node: &Logical, planner: &Planner) -> bool {
    contains(node, &|it| matches!(it, Logical::Scan(scan) if planner.stored_profile(scan).rows >= MIN_STORED_ROWS))
}

/// Whether the target's rows count for nothing unless the source has a row that meets a condition of this `owner`.
fn needs_a_match(leaves: &[Leaf], owner: Option<usize>, [source, target]: [usize; 2]) -> bool {
    let kind = |leaf: usize| leaves[leaf].attachment.as_ref().map(|(kind, _)| kind);
    match (kind(source), kind(target)) {
        (None, None) => owner.is_none(),
        (None, Some(JoinKind::Left | JoinKind::Semi | JoinKind::Anti)) => owner == Some(target),
        (Some(JoinKind::Semi), None) => owner == Some(source),
        _ => false,
    }
}

/// The tree of joins that a node groups or partitions by this key, and its name for the key.
fn joins_beneath(node: &mut Logical, key: Column, is_grouped: bool) -> Option<(&mut Logical, Column)> {
    if is_join_tree(node) {
        return is_grouped.then_some((node, key));
    }
    match node {
        Logical::Filter { input, .. } => joins_beneath(input, key, is_grouped),
        Logical::Project { input, exprs } => {
            joins_beneath(input, substitute(key.into(), exprs).as_column()?, is_grouped)
        }
        Logical::Aggregate { input, keys, .. } if keys.contains(&key) => joins_beneath(input, key, true),
        Logical::Window { input, window } if window.partition_by.contains(&key.into()) => {
            joins_beneath(input, key, true)
        }
        _ => None,
    }
}

/// Whether a plan may become a CTE, which runs even if its readers are skipped. It is planned once more if it does not, so it
/// must have no grouped join for which the same could happen.
pub fn may_run_first(plan: &Logical) -> bool {
    let is_unfit = |node: &Logical| {
        let is_bound = match node {
            Logical::Scan(scan) => scan.columns.iter().any(|(_, source)| !matches!(source, ScanColumn::Stored(_))),
            Logical::Aggregate { input, .. } => is_join_tree(input),
            Logical::Window { input, window } => {
                is_join_tree(input) || window.calls.iter().any(|(_, call)| !call.function.is_rank())
            }
            Logical::Join { kind, .. } => *kind == JoinKind::Single,
            Logical::Filter { .. }
            | Logical::Project { .. }
            | Logical::Sort { .. }
            | Logical::Limit { .. }
            | Logical::UnionAll { .. }
            | Logical::CteScan { .. } => false,
            _ => true,
        };
        is_bound || node.node_risks(Hazard::GUARDED) || !node.exprs().into_iter().all(Expr::may_be_tried)
    };
    !contains(plan, &is_unfit)
}
