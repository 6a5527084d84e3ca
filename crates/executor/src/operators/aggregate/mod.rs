//! Grouping and aggregation.
//!
//! Most aggregates are [folds](fold). For those, a [`table`] first finds every row's group ([`groups`]), and then
//! runs one tight loop for each aggregate ([`accumulator`]). A [`partial`] aggregation is a table that empties
//! itself downstream, and a complete one ([`hashed`]) combines what partial ones output.
//!
//! DISTINCT, `string_agg`, percentiles and `mode` need a group's values together, and one group may be larger
//! than memory. An operator with any of these sorts instead ([`sorted`], perhaps [`by_buckets`]), unless they are just [`percentiles`] of a
//! few groups. A bucket with only [`distinct`] counts and sums and percentiles is hashed if it fits.

mod accumulator;
mod by_buckets;
mod coder;
mod conditional;
mod distinct;
pub(crate) mod fold;
mod groups;
mod hashed;
mod holistic;
mod narrow_sums;
mod narrowing;
mod partial;
mod percentiles;
mod records;
#[cfg(test)]
pub(crate) mod reference;
mod selection;
mod sorted;
mod sum;
mod table;
#[cfg(test)]
mod tests;
mod uncoded;

use std::sync::Arc;

use expr::{Aggregate, Column, Expr};
use model::{Batch, Result, Rule, SqlError};
use plan::physical::{Node, Operator};

pub(crate) use self::accumulator::{Accumulators, GroupIds, Membership, counted_rows};
use self::by_buckets::ByBuckets;
use self::fold::Signature;
pub(crate) use self::groups::Groups;
use self::hashed::{Hashed, HashedParts, MIN_PART_BYTES};
pub(crate) use self::holistic::Concatenation;
use self::partial::{Destination, Partial};
use self::percentiles::Percentiles;
use self::selection::Percentile;
use self::sorted::SortedAggregation;
pub(crate) use self::table::true_rows;
use self::table::{AggregateSpec, Call, MIN_TABLE_BYTES};
use crate::operator::{Breaker, InParts, Setup, Transform};
use crate::operators::by_parts::by_parts;
use crate::rowset::buckets::{Buckets, MIN_GATHERED};
use crate::rowset::projection::Projection;

/// One worker's partial aggregation.
pub fn partial(node: &Node, setup: &Setup) -> Result<Box<dyn Transform>> {
    let aggregation = Arc::new(Aggregation::new(node, setup)?);
    Ok(Box::new(PartialNode {
        outputs: aggregation.outputs.clone(),
        partial: Partial::new(aggregation, Destination::Downstream, setup)?,
    }))
}

pub fn complete(node: &Node, setup: &Setup) -> Result<Arc<dyn Breaker>> {
    complete_with(node, setup, None)
}

/// A complete aggregation that may put its input straight into `buckets`, which divide it by some of the keys.
pub fn complete_with(node: &Node, setup: &Setup, buckets: Option<Arc<Buckets>>) -> Result<Arc<dyn Breaker>> {
    let (keys, aggregates) = parts(node)?;
    let rules = &setup.context.rules;
    if are_folds(aggregates) {
        let hashed = Arc::new(Hashed::new(Aggregation::new(node, setup)?, setup)?);
        let Some(buckets) = buckets else { return Ok(hashed) };
        Ok(by_parts(buckets, setup, move || Ok(Box::new(HashedParts::new(hashed.clone(), MIN_TABLE_BYTES)?))))
    } else if let Some(percentiles) = Percentiles::new(node, setup)?
        && rules.try_fire(Rule::PercentileSelection)
    {
        Ok(Arc::new(percentiles))
    } else if !keys.is_empty()
        && (buckets.is_some() || node.estimated_rows >= by_buckets::MIN_GROUPS * setup.sites as f64)
        && rules.try_fire(Rule::PartitionedSortAggregation)
    {
        Ok(Arc::new(ByBuckets::new(node, setup, buckets)?))
    } else {
        Ok(Arc::new(SortedAggregation::new(node, setup)?))
    }
}

/// Whether so many rows, which a complete aggregation makes into so many groups on one site, would all go to its buckets.
pub fn fills_buckets(aggregates: &Aggregates, rows: f64, groups: f64, by_strings: bool) -> bool {
    if are_folds(aggregates) {
        !partial::would_hold(rows as usize, groups as usize, by_strings)
    } else {
        groups >= by_buckets::MIN_GROUPS
    }
}

/// One worker's complete aggregation. It must have keys, and aggregates that [are folds](are_folds).
pub fn in_parts(node: &Node, setup: &Setup) -> Result<Box<dyn InParts>> {
    let hashed = Arc::new(Hashed::new(Aggregation::new(node, setup)?, setup)?);
    Ok(Box::new(HashedParts::new(hashed, MIN_PART_BYTES)?))
}

pub fn are_folds(aggregates: &Aggregates) -> bool {
    aggregates.iter().all(|(_, aggregate)| aggregate.is_decomposable())
}

/// Returns the least memory, in bytes, with which an aggregation can finish by spilling.
pub fn minimum_memory(node: &Node) -> usize {
    let Ok((keys, aggregates)) = parts(node) else { return 0 };
    match aggregates.iter().filter(|(_, aggregate)| !aggregate.is_decomposable()).count() {
        0 if keys.is_empty() => 64 << 10,
        0 if matches!(node.operator, Operator::Aggregate { partial: true, .. }) => 2 * MIN_TABLE_BYTES,
        0 => 2 * (MIN_TABLE_BYTES + MIN_GATHERED),
        sorts => sorts * sorted::MIN_BYTES_PER_SORT + MIN_GATHERED,
    }
}

type Aggregates = [(Column, Aggregate)];

fn parts(node: &Node) -> Result<(&[Column], &Aggregates)> {
    match &node.operator {
        Operator::Aggregate { keys, aggregates, .. } => Ok((keys, aggregates)),
        _ => Err(SqlError::internal("not an aggregation")),
    }
}

/// Where each of the node's columns is among its keys followed by its aggregates.
fn output_positions(node: &Node) -> Result<Vec<usize>> {
    let (keys, aggregates) = parts(node)?;
    let all = keys.iter().chain(aggregates.iter().map(|(column, _)| column));
    let position = |column: &Column| all.clone().position(|other| other.id == column.id);
    let positions: Option<_> = node.columns.iter().map(position).collect();
    positions.ok_or_else(|| SqlError::internal("an aggregation is to output a column that it does not have"))
}

/// An argument that is NULL, and is not evaluated, for the rows that an aggregate's FILTER refuses.
fn filtered(argument: &Expr, filter: Option<&Expr>) -> Expr {
    filter.map_or_else(
        || argument.clone(),
        |filter| Expr::Case {
            branches: vec![(filter.clone(), argument.clone())],
            otherwise: Box::new(Expr::null(argument.ty())),
        },
    )
}

/// Wraps an aggregate's argument so that it is not evaluated for rows that the FILTER rejects, but only if evaluating
/// it can fail. The caller must still apply the filter.
pub(crate) fn guarded(argument: &Expr, filter: Option<&Expr>) -> Expr {
    filtered(argument, filter.filter(|_| argument.can_fail()))
}

impl Call {
    fn new(aggregate: &Aggregate, projection: &mut Projection) -> Result<Self> {
        let aggregate = &*fold::without_widening(aggregate);
        let filter = aggregate.filter.as_ref();
        let signature = Signature::of(aggregate);
        let percentile = Percentile::of(aggregate);
        if !aggregate.is_decomposable() && (aggregate.distinct || percentile.is_some()) {
            let value = if percentile.is_some() { &aggregate.order_by[0].expr } else { &aggregate.args[0] };
            let argument = Some(projection.add(&filtered(value, filter))?);
            return Ok(Self {
                signature,
                argument,
                filter: None,
                distinct: aggregate.distinct,
                percentile,
                otherwise: None,
            });
        }
        Ok(Self {
            signature,
            argument: aggregate.args.first().map(|argument| projection.add(&guarded(argument, filter))).transpose()?,
            filter: filter.map(|filter| projection.add(filter)).transpose()?,
            distinct: false,
            percentile: None,
            otherwise: None,
        })
    }
}

/// A node whose aggregates are all folds, perhaps of DISTINCT values, or percentiles, made ready to run.
struct Aggregation {
    /// Makes the keys, and then the arguments and filters.
    projection: Projection,
    spec: AggregateSpec,
    outputs: Vec<usize>,
    /// How many rows the planner expects each worker to be given.
    expected_rows: usize,
}

impl Aggregation {
    fn new(node: &Node, setup: &Setup) -> Result<Self> {
        let (keys, aggregates) = parts(node)?;
        let mut projection = Projection::of_columns(keys, node.inputs[0].column_ids(), &setup.context)?;
        let calls = aggregates.iter().map(|(_, aggregate)| match conditional::as_filtered(aggregate) {
            Some((filtered, otherwise)) if setup.context.rules.try_fire(Rule::ConditionalAggregates) => {
                Ok(Call { otherwise, ..Call::new(&filtered, &mut projection)? })
            }
            _ => Call::new(aggregate, &mut projection),
        });
        let spec = AggregateSpec {
            keys: keys.iter().map(|key| key.ty.layout()).collect(),
            calls: calls.collect::<Result<_>>()?,
        };
        let expected_rows = node.inputs[0].estimated_rows as usize / (setup.sites * setup.workers);
        Ok(Self { projection, spec, outputs: output_positions(node)?, expected_rows })
    }
}

struct PartialNode {
    partial: Partial,
    outputs: Vec<usize>,
}

impl Transform for PartialNode {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.partial.push(batch)
    }

    fn finish(&mut self) -> Result<()> {
        self.partial.finish()
    }

    fn pull(&mut self) -> Result<Option<Batch>> {
        Ok(self.partial.pull()?.map(|groups| groups.project(&self.outputs)))
    }
}
