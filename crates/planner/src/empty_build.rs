//! Marks the joins whose probe side is worth skipping if the build side turns out to be empty.
//!
//! A join that finds no build rows never reads its probe side. But the aggregates, sorts and CTEs beneath that side
//! are phases of their own, on other sites too, and would all run first. So for such a join the sites tell each other
//! whether they have any build rows. CTEs that only its probe side reads are moved there, to be skipped with it.

use std::collections::HashSet;

use model::{Result, Rule, Rules};
use plan::Flow;
use plan::logical::CteId;
use plan::physical::{Gang, Join, Node, Operator};

use crate::finish::MotionIds;

/// A hash table that is built before a CTE is held while the CTE is computed, so only small ones are.
const MAX_HELD_ROWS: f64 = 10_000.0;

pub fn mark(root: &mut Node, motions: &mut MotionIds, rules: &Rules) -> Result<()> {
    // The news travels along the tree of all segments, so each must have a part in the statement.
    if rules.is_enabled(Rule::ProbeSideSkipping) && contains(root, &runs_on_all_segments) {
        let shared = shared_ctes(root);
        mark_joins(root, &shared, motions)?;
        sink_ctes(root, rules);
    }
    Ok(())
}

fn contains(node: &Node, test: &impl Fn(&Operator) -> bool) -> bool {
    test(&node.operator) || node.inputs.iter().any(|input| contains(input, test))
}

fn runs_on_all_segments(operator: &Operator) -> bool {
    operator.input_gang(0, Gang::Coordinator) == Gang::All
}

fn writes(operator: &Operator) -> bool {
    operator.properties().writes
}

/// One site runs a recursion's rounds, and the others know nothing of them.
fn runs_in_rounds(operator: &Operator) -> bool {
    operator.properties().flow == Flow::Recursive
}

fn is_computed_beforehand(operator: &Operator) -> bool {
    matches!(operator.properties().flow, Flow::Breaker(_)) || matches!(operator, Operator::CteScan { .. })
}

/// A probe side that only reads a few kept rows costs less than the exchange, if others need those rows too.
fn is_shared_and_few(probe: &Node, shared: &HashSet<CteId>) -> bool {
    match probe.operator {
        Operator::Filter(_) | Operator::Project(_) => is_shared_and_few(&probe.inputs[0], shared),
        Operator::CteScan { cte, .. } => shared.contains(&cte) && probe.estimated_rows <= MAX_HELD_ROWS,
        _ => false,
    }
}

/// The CTEs that have several scans.
fn shared_ctes(root: &Node) -> HashSet<CteId> {
    let mut scanned = HashSet::new();
    let mut shared = HashSet::new();
    root.visit(&mut |node| {
        if let Operator::CteScan { cte, .. } = node.operator
            && !scanned.insert(cte)
        {
            shared.insert(cte);
        }
    });
    shared
}

fn mark_joins(node: &mut Node, shared: &HashSet<CteId>, motions: &mut MotionIds) -> Result<()> {
    if runs_in_rounds(&node.operator) {
        return Ok(());
    }
    if let Operator::Join(join) = &mut node.operator
        && !join.kind.keeps_unmatched_probe_rows()
    {
        let probe = &node.inputs[0];
        if contains(probe, &is_computed_beforehand) && !contains(probe, &writes) && !is_shared_and_few(probe, shared) {
            join.emptiness_exchange = Some(motions.take()?);
        }
    }
    node.inputs.iter_mut().try_for_each(|input| mark_joins(input, shared, motions))
}

/// The CTEs stand at the top of a plan, each above those that read it. The lowest is moved first.
fn sink_ctes(node: &mut Node, rules: &Rules) {
    let Operator::With { cte, .. } = node.operator else { return };
    sink_ctes(&mut node.inputs[1], rules);
    if contains(&node.inputs[0], &writes) {
        return;
    }
    let Some(way) = way_to_skippable_reader(&node.inputs[1], cte) else { return };
    if !rules.try_fire(Rule::CteSinking) {
        return;
    }
    let mut body = node.inputs.pop().expect("a With has a body");
    body.columns = node.columns.clone();
    let mut with = std::mem::replace(node, body);
    let probe = way.into_iter().fold(node, |node, position| &mut node.inputs[position]);
    with.columns = probe.columns.clone();
    with.estimated_rows = probe.estimated_rows;
    let body = std::mem::replace(probe, with);
    probe.inputs.push(body);
}

/// The positions of the inputs that lead to the lowest probe side that can be skipped and has all of a CTE's scans.
fn way_to_skippable_reader(mut node: &Node, cte: CteId) -> Option<Vec<usize>> {
    let is_scan = |operator: &Operator| matches!(operator, Operator::CteScan { cte: scanned, .. } if *scanned == cte);
    let mut way = Vec::new();
    let mut found = None;
    let mut held_rows = 0.0;
    loop {
        let mut readers = node.inputs.iter().enumerate().filter(|(_, input)| contains(input, &is_scan));
        let (Some((position, reader)), None) = (readers.next(), readers.next()) else { return found };
        way.push(position);
        match &node.operator {
            operator if runs_in_rounds(operator) => return found,
            Operator::Join(Join { emptiness_exchange, .. }) if position == 0 => {
                held_rows += node.inputs[1].estimated_rows;
                if held_rows > MAX_HELD_ROWS {
                    return found;
                }
                if emptiness_exchange.is_some() {
                    found = Some(way.clone());
                }
            }
            _ => {}
        }
        node = reader;
    }
}
