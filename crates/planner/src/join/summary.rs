//! Aggregation below a join.
//!
//! A set of relations that holds all the aggregates' arguments can be grouped by whatever is still needed of it:
//! its part of the final keys, and the columns of the joins to come. Each partial row then stands for its group.
//! A later join repeats or drops it just as it would have each of the group's rows, so combining the partial
//! results at the end gives the same answer (Yan and Larson's eager aggregation).

use expr::{Aggregate, Column, Expr};
use itertools::Itertools;
use plan::logical::JoinKind;

use super::graph::Graph;
use super::{Set, is_within};
use crate::cost::{self, Flow};
use crate::estimate::{ColumnProfile, combinations, drawn};
use crate::locus::Sites;
use crate::place::Cluster;
use crate::scalar::{ColumnSet, equal_means_same};

/// Estimates of groups are rough, so a smaller gain than this is not trusted.
const LEAST_REDUCTION: f64 = 4.0;

#[derive(Clone, Copy)]
pub struct Summary<'a> {
    pub keys: &'a [Column],
    pub aggregates: &'a [(Column, Aggregate)],
}

/// A [`Summary`] in the relations' own columns.
pub struct EarlyAggregation {
    keys: Vec<FinalKey>,
    pub aggregates: Vec<(Column, Aggregate)>,
    sources: Set,
    result_width: f64,
}

struct FinalKey {
    column: Column,
    expr: Expr,
    inputs: ColumnSet,
    relations: Set,
    profile: ColumnProfile,
    can_fail: bool,
}

impl FinalKey {
    fn is_computed_at(&self, set: Set) -> bool {
        self.relations != 0 && is_within(self.relations, set) && !self.can_fail
    }
}

impl EarlyAggregation {
    pub fn new(graph: &Graph, summary: Summary) -> Option<Self> {
        let mut aggregates = summary.aggregates.to_vec();
        let mut sources = 0;
        for expr in aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.exprs_mut()) {
            *expr = graph.projections.expand(expr.clone());
            // It would be evaluated for rows that a later join removes, and only once for those that one repeats.
            if expr.can_fail() || expr.is_volatile() {
                return None;
            }
            sources |= graph.relations_of(expr);
        }
        let is_full = |set: Set| graph.attachment(set).is_some_and(|attachment| attachment.kind == JoinKind::Full);
        if is_full(0b10) || graph.conditions.iter().any(|condition| condition.expr.is_volatile()) {
            return None;
        }
        let key = |column: &Column| {
            let expr = graph.projections.expand((*column).into());
            let (relations, profile) = (graph.relations_of(&expr), graph.profile.of(&expr));
            FinalKey { column: *column, inputs: expr.columns(), relations, profile, can_fail: expr.can_fail(), expr }
        };
        let result_width = aggregates.iter().map(|(column, _)| column.ty.layout().width().unwrap_or(16) as f64).sum();
        Some(Self { keys: summary.keys.iter().map(key).collect(), aggregates, sources, result_width })
    }

    /// The groups that each segment would make of a set's rows, if that is allowed and clearly worth it.
    pub fn reduction(&self, graph: &Graph, set: Set, rows: f64, cluster: Cluster) -> Option<Flow> {
        if !is_within(self.sources, set) || graph.attachment(set).is_some() {
            return None;
        }
        let mut profiles = Vec::new();
        for column in self.carried(graph, set) {
            // What is done with the column later may tell apart values that grouping takes for one.
            profiles.push(graph.profile.columns.get(&column.id).filter(|_| equal_means_same(column.ty))?);
        }
        let is_carried = |key: &FinalKey| self.carried(graph, set).any(|column| Some(column) == key.expr.as_column());
        profiles
            .extend(self.keys.iter().filter(|key| key.is_computed_at(set) && !is_carried(key)).map(|key| &key.profile));
        let local_rows = rows * cluster.share(Sites::Spread);
        let groups = Flow {
            rows: drawn(combinations(profiles.iter().copied(), rows), local_rows).max(1.0),
            width: self.result_width + profiles.iter().map(|profile| profile.width).sum::<f64>(),
        };
        // Without keys, there would be a partial row even for no input.
        (!profiles.is_empty() && groups.rows * LEAST_REDUCTION <= local_rows && cost::fits_partial_aggregate(groups))
            .then_some(groups)
    }

    /// The columns of a set that later joins, or final keys that cannot be computed yet, will read.
    fn carried(&self, graph: &Graph, set: Set) -> impl Iterator<Item = Column> {
        let for_a_key = move |column: Column| {
            self.keys.iter().any(|key| key.inputs.contains(&column.id) && !key.is_computed_at(set))
        };
        let own = graph.columns.iter().filter(move |column| column.relation & set != 0);
        own.filter(move |column| !is_within(column.users, set) || for_a_key(column.column)).map(|column| column.column)
    }

    /// What to group a set by, and how to compute those of them that are final keys.
    pub fn keys_at(&self, graph: &Graph, set: Set) -> (Vec<Column>, Vec<(Column, Expr)>) {
        let computed = self.keys.iter().filter(|key| key.is_computed_at(set));
        let computed = computed.map(|key| (key.column, key.expr.clone())).collect_vec();
        (self.carried(graph, set).chain(computed.iter().map(|(column, _)| *column)).unique().collect(), computed)
    }

    pub fn final_keys(&self) -> Vec<(Column, Expr)> {
        self.keys.iter().map(|key| (key.column, key.expr.clone())).collect()
    }
}
