//! Aggregation below a join.
//!
//! A set of relations that holds all the aggregates' arguments can be grouped by whatever is still needed of it:
//! its part of the final keys, and the columns of the joins to come. Each partial row then stands for its group.
//! A later join repeats or drops it just as it would have each of the group's rows, so combining the partial
//! results at the end gives the same answer (Yan and Larson's eager aggregation).
//!
//! Each segment can do that with its own rows, as long as the groups are few. If they are too many for that, but still
//! far fewer than the rows, they are *completed*: brought together by a motion, as the final grouping's would be.

use expr::{Aggregate, Column, Expr, Hazard, equal_means_same};
use itertools::Itertools;
use plan::logical::JoinKind;

use super::graph::{Graph, Relation};
use super::relation_set::{Set, is_within};
use crate::cost::{self, Volume};
use crate::estimate::{ColumnProfile, combinations, expected_distinct};
use crate::place::PendingAggregate;
use crate::scalar::ColumnSet;
use crate::speculation;

/// Estimates of groups are rough, so a smaller gain than this is not trusted.
const MIN_REDUCTION: f64 = 4.0;

/// A [`PendingAggregate`] in the relations' own columns.
pub struct EarlyAggregation {
    keys: Vec<FinalKey>,
    pub aggregates: Vec<(Column, Aggregate)>,
    sources: Set,
    can_fail: bool,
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

/// Where in a plan a partial aggregate stands.
#[derive(Clone, Copy)]
pub struct Point {
    pub set: Set,
    /// Whether final keys that are expressions are computed beneath it. If not, it groups by their columns, which
    /// makes more groups, but `to_char(day, 'YYYY-MM')` is then computed for each day and not for each row.
    pub computes_keys: bool,
}

/// What each segment would make of its own rows, if that is clearly worth it.
pub fn local_reduction(groups: Volume, local_rows: f64) -> Option<Volume> {
    let local = Volume { rows: expected_distinct(groups.rows, local_rows).max(1.0), ..groups };
    (local.rows * MIN_REDUCTION <= local_rows && cost::fits_partial_aggregate(local)).then_some(local)
}

impl FinalKey {
    fn is_expression(&self) -> bool {
        self.expr.as_column().is_none()
    }

    fn is_computed_at(&self, point: Point) -> bool {
        let is_allowed = !self.is_expression() || point.computes_keys && !self.can_fail;
        self.relations != 0 && is_within(self.relations, point.set) && is_allowed
    }
}

impl EarlyAggregation {
    pub fn new(graph: &Graph, early_aggregation: PendingAggregate, may_speculate: bool) -> Self {
        let mut aggregates = early_aggregation.aggregates.to_vec();
        let mut sources = 0;
        let mut can_fail = false;
        for (_, aggregate) in &mut aggregates {
            for expr in aggregate.exprs_mut() {
                *expr = graph.projections.expand(expr.clone());
                sources |= graph.relations_of(expr);
            }
            // Below a join, it would be computed for rows that the join removes, and once for those that it repeats.
            if aggregate.risks_itself(Hazard::FAILURES) || !aggregate.exprs().all(Expr::is_speculable) {
                can_fail = true;
                if !(may_speculate && speculation::suits(aggregate)) {
                    sources = graph.all();
                }
            }
        }
        let is_full = |relation: &Relation| relation.attachment.as_ref().is_some_and(|it| it.kind == JoinKind::Full);
        if graph.relations.iter().any(is_full) || graph.conditions.iter().any(|condition| condition.expr.is_volatile())
        {
            sources = graph.all();
        }
        let key = |column: &Column| {
            let expr = graph.projections.expand((*column).into());
            let relations = graph.relations_of(&expr);
            let profile = graph.profile.of(&expr);
            FinalKey { column: *column, inputs: expr.columns(), relations, profile, can_fail: expr.can_fail(), expr }
        };
        let result_width =
            aggregates.iter().map(|(column, _)| column.ty.layout().usual_width().unwrap_or(16) as f64).sum();
        Self { keys: early_aggregation.keys.iter().map(key).collect(), aggregates, sources, can_fail, result_width }
    }

    /// Whether grouping here could raise an error for a row that a later join drops.
    pub fn is_speculative(&self, graph: &Graph, point: Point) -> bool {
        self.can_fail && point.set != graph.all()
    }

    /// The points worth trying on top of a set. Above the last join, the final grouping itself computes the keys.
    pub fn points(&self, graph: &Graph, set: Set) -> impl Iterator<Item = Point> {
        let [computing, carrying] = [true, false].map(|computes_keys| Point { set, computes_keys });
        let is_allowed = is_within(self.sources, set) && graph.attachment(set).is_none();
        let has_expressions = self.keys.iter().any(|key| key.is_expression() && is_within(key.relations, set));
        let points = [(computing, set != graph.all()), (carrying, has_expressions)];
        points.into_iter().filter(move |(_, is_useful)| is_allowed && *is_useful).map(|(point, _)| point)
    }

    /// The groups that so many rows would make, if they may be grouped here.
    pub fn groups(&self, graph: &Graph, point: Point, rows: f64) -> Option<Volume> {
        let mut profiles = Vec::new();
        for column in self.carried(graph, point) {
            // What is done with the column later may tell apart values that grouping takes for one.
            profiles.push(graph.profile.columns.get(&column.id).filter(|_| equal_means_same(column.ty))?);
        }
        let is_carried =
            |key: &&FinalKey| self.carried(graph, point).any(|column| Some(column) == key.expr.as_column());
        profiles.extend(self.computed(point).filter(|key| !is_carried(key)).map(|key| &key.profile));
        let width = self.result_width + profiles.iter().map(|profile| profile.width).sum::<f64>();
        // Without keys, there would be a partial row even for no input.
        (!profiles.is_empty()).then(|| Volume { rows: combinations(profiles, rows), width })
    }

    /// The column by which to bring together the rows of these groups, if completing them is clearly worth it.
    pub fn completing_key(&self, graph: &Graph, point: Point, groups: Volume, rows: f64) -> Option<Column> {
        let distinct = |column: &Column| graph.profile.columns[&column.id].distinct;
        let widest = self.carried(graph, point).max_by(|a, b| distinct(a).total_cmp(&distinct(b)))?;
        let is_worth_it = point.set != graph.all() && groups.rows * MIN_REDUCTION <= rows;
        (is_worth_it && distinct(&widest) > cost::CACHED_GROUPS).then_some(widest)
    }

    /// What computing the keys costs for each row.
    pub fn key_cost(&self, point: Point) -> f64 {
        self.computed(point).map(|key| cost::expression(&key.expr)).sum()
    }

    fn computed(&self, point: Point) -> impl Iterator<Item = &FinalKey> {
        self.keys.iter().filter(move |key| key.is_computed_at(point))
    }

    /// The columns that later joins, or final keys that are not computed yet, will read.
    fn carried(&self, graph: &Graph, point: Point) -> impl Iterator<Item = Column> {
        let for_a_key = move |column: Column| {
            self.keys.iter().any(|key| key.inputs.contains(&column.id) && !key.is_computed_at(point))
        };
        let own = graph.columns.iter().filter(move |column| column.relation & point.set != 0);
        own.filter(move |column| !is_within(column.users, point.set) || for_a_key(column.column))
            .map(|column| column.column)
    }

    /// What to group by, and how to compute those of them that are final keys.
    pub fn keys_at(&self, graph: &Graph, point: Point) -> (Vec<Column>, Vec<(Column, Expr)>) {
        let computed = self.computed(point).map(|key| (key.column, key.expr.clone())).collect_vec();
        (self.carried(graph, point).chain(computed.iter().map(|(column, _)| *column)).unique().collect(), computed)
    }

    pub fn final_keys(&self) -> Vec<(Column, Expr)> {
        self.keys.iter().map(|key| (key.column, key.expr.clone())).collect()
    }
}
