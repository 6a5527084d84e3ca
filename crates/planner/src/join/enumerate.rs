//! Decides which pairs of sets the search tries.
//!
//! If it can be afforded, that is every pair of connected sets that touch each other, which finds the best bushy
//! plan without cross products (Moerkotte and Neumann's DPccp). If not, the two parts with the smallest result are
//! joined for good, again and again, until it can. The same greedy step joins parts that no condition connects.

use std::ops::ControlFlow;

use itertools::Itertools;
use model::{Rule, Rules};

use super::graph::Graph;
use super::relation_set::{Set, members};
use super::search::Search;
use super::split::Split;

/// Trying one pair takes about as long as joining a hundred rows, so this keeps the search to about 1% of the query.
const ROWS_PER_PAIR: f64 = 10_000.0;
/// The bounds of the budget. A star has 1,024 pairs with eight dimensions, and 24,576 with twelve.
const MIN_PAIRS: f64 = 1200.0;
const MAX_PAIRS: f64 = 25_000.0;

pub fn explore(graph: &Graph, search: &mut Search, rules: &Rules) {
    let mut parts = (0..graph.relations.len()).map(|index| 1 << index).collect_vec();
    let rows: f64 = graph.relations.iter().map(|relation| relation.rows).sum();
    let budget = (rows / ROWS_PER_PAIR).clamp(MIN_PAIRS, MAX_PAIRS) as usize;
    let mut has_searched = false;
    while !search.is_planned(graph.all()) {
        // Two parts can be joined in only one order.
        if !has_searched
            && parts.len() > 2
            && rules.is_enabled(Rule::ExhaustiveJoinSearch)
            && let Some(pairs) = connected_pairs(graph, &parts, budget)
        {
            rules.record(Rule::ExhaustiveJoinSearch);
            pairs.into_iter().for_each(|(a, b)| search.join(a, b));
            has_searched = true;
        } else {
            join_greedily(graph, search, &mut parts);
        }
    }
}

fn join_greedily(graph: &Graph, search: &mut Search, parts: &mut Vec<Set>) {
    let mut smallest = |partners_of: &dyn Fn(Set) -> Set| {
        let pairs = parts.iter().enumerate().flat_map(|(index, a)| {
            let reach = partners_of(*a);
            parts[index + 1..].iter().filter(move |b| reach & *b != 0).map(move |b| (*a, *b))
        });
        let sized = pairs.filter_map(|(a, b)| Some((a, b, search.estimate(&Split::new(graph, a, b)?))));
        sized.min_by(|x, y| x.2.total_cmp(&y.2))
    };
    // A cross product that an attached relation waits for comes before any other, since that relation's conditions
    // may then connect the remaining parts.
    let required_with = |part: Set| {
        let required = graph.relations.iter().filter_map(|relation| Some(relation.attachment.as_ref()?.requires));
        required.filter(|required| required & part != 0).fold(0, |all, required| all | required)
    };
    let (a, b, _) = smallest(&|part| graph.neighbours(part))
        .or_else(|| smallest(&required_with))
        .or_else(|| smallest(&|_| Set::MAX))
        .expect("the order in which the query was written is legal");
    search.join(a, b);
    parts.retain(|part| *part != a && *part != b);
    parts.push(a | b);
}

/// Lists the pairs of connected sets that a condition joins, those with smaller unions first. Returns `None` if there
/// are more pairs than `budget`.
fn connected_pairs(graph: &Graph, parts: &[Set], budget: usize) -> Option<Vec<(Set, Set)>> {
    let touched = |reach: Set| parts.iter().positions(|part| part & reach != 0).fold(0, |all, index| all | 1 << index);
    let walk = Walk { neighbours: parts.iter().map(|part| touched(graph.neighbours(*part))).collect() };
    let mut pairs = Vec::new();
    let mut found = |a: Set, b: Set| {
        pairs.push((a, b));
        if pairs.len() > budget { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    for first in (0..parts.len()).rev() {
        let before = up_to(first);
        let outcome = walk.grow(1 << first, before, &mut |a| {
            let excluded = a | before;
            let touching = walk.around(a) & !(a | before);
            members(touching)
                .try_for_each(|start| walk.grow(1 << start, excluded | touching & up_to(start), &mut |b| found(a, b)))
        });
        outcome.continue_value()?;
    }
    pairs.sort_by_key(|(a, b)| (a | b).count_ones());
    let relations = |set: Set| members(set).fold(0, |all, index| all | parts[index]);
    Some(pairs.into_iter().map(|(a, b)| (relations(a), relations(b))).collect())
}

/// The members from the first to this one.
fn up_to(member: usize) -> Set {
    Set::MAX >> (Set::BITS as usize - 1 - member)
}

/// The graph whose nodes are the parts.
struct Walk {
    neighbours: Vec<Set>,
}

impl Walk {
    fn around(&self, set: Set) -> Set {
        members(set).fold(0, |all, member| all | self.neighbours[member])
    }

    /// Visits, once each, a connected set and all the connected sets that add to it nothing that is excluded.
    fn grow(&self, set: Set, excluded: Set, visit: &mut dyn FnMut(Set) -> ControlFlow<()>) -> ControlFlow<()> {
        visit(set)?;
        let frontier = self.around(set) & !excluded & !set;
        let mut added = frontier & frontier.wrapping_neg();
        while added != 0 {
            self.grow(set | added, excluded | frontier, visit)?;
            added = added.wrapping_sub(frontier) & frontier;
        }
        ControlFlow::Continue(())
    }
}
