//! Chooses the order of a tree of joins, together with its motions, its build sides and any early aggregation.
//!
//! These cannot be chosen one after another: the best order is often the one that needs no motion. So the tree is
//! flattened into a [`graph`], and the [`search`] keeps, for each connected set of its relations, the cheapest way to
//! each useful locus. A [`split`] says what joining two sets involves, a [`placement`] how their rows meet, and
//! [`early_aggregation`] what a set can be grouped by before it is joined further. Only the winners become paths, in
//! [`build`].

mod alternatives;
mod build;
mod early_aggregation;
mod enumerate;
mod flatten;
mod graph;
mod limits;
mod magic_sets;
mod named_keys;
mod outer_chains;
mod packing;
mod placement;
mod relation_set;
mod rough_size;
mod search;
mod split;
mod transfer;
mod unread;
mod used_keys;

use model::Result;
use plan::logical::Logical;

use crate::place::{Joined, PendingAggregate, Planner};
use crate::scalar::ColumnSet;

/// `early_aggregation` is the grouping that will be applied to the result, if part of it may be done early.
/// A tree without any join is a graph of one relation, for which only that choice is left.
pub fn plan(
    planner: &mut Planner,
    mut tree: Logical,
    wanted: &ColumnSet,
    early_aggregation: Option<PendingAggregate>,
) -> Result<Joined> {
    let rules = planner.rules();
    outer_chains::reassociate(&mut tree, planner);
    let size = rough_size::rough_size(&tree, planner);
    let mut flat = flatten::flatten(tree);
    magic_sets::restrict(&mut flat, planner)?;
    unread::keep_repeated_keys(&mut flat, wanted, size.map_or(0.0, |size| size.rows), planner)?;
    flat.take_means_early(planner.columns, rules);
    alternatives::give_keys(&mut flat, planner.columns, rules);
    let graph = graph::Graph::new(planner, flat, wanted)?;
    let early_aggregation = early_aggregation.map(|early_aggregation| {
        early_aggregation::EarlyAggregation::new(&graph, early_aggregation, planner.may_speculate)
    });
    let placer = placement::Placer::new(planner, &graph);
    let mut search = search::Search::new(&graph, placer, early_aggregation.as_ref(), planner.environment.feedback);
    search.repeat_fixed_joins();
    enumerate::explore(&graph, &mut search, rules);
    search.seal(graph.all());
    build::winners(planner, &search, wanted)
}
