//! Partitions rows once, for the network, the cache and the disk together.
//!
//! A large aggregation, window or join divides its input by a hash of its keys. If that input comes straight from a
//! redistribution on those keys, the senders have just hashed and sorted the same rows. So such a motion is *partitioned*:
//! its senders sort by [partition](crate::rowset::placement) within each receiver, and the operator stores their messages
//! unopened, in memory or on disk, until it reads one partition from all of them.
//!
//! Every site finds the same motions, from the plan alone. A message says whether it is sorted, since a small one is not worth
//! storing so. An operator computes the same partitions for one that is not, and any other reader ignores the order.

use std::collections::HashSet;
use std::sync::Arc;

use expr::Expr;
use model::{Layout, Result, Rule, Rules};
use plan::physical::{Gang, Join, Motion, Node, NodeId, Operator, Plan, Routing};

use crate::Tuning;
use crate::operator::Breaker;
use crate::operators::{aggregate, join, motion, window};
use crate::rowset::buckets::Buckets;
use crate::rowset::placement::{PARTITIONS, Placement};
use crate::runtime::run::Run;
use crate::stream::{self, Messages};
use crate::worker::workers_for;

/// With fewer rows than this expected on a site, an operator is unlikely to divide them.
const MIN_ROWS: f64 = 32_768.0;

/// The motions of a plan that are partitioned.
pub fn motions(plan: &Plan, rules: &Rules, tuning: &Tuning) -> HashSet<NodeId> {
    let mut motions = HashSet::new();
    // A sender numbers the partitions of all segments, and of the target that means every segment, in 16 bits.
    let targets = (usize::from(plan.grid.segments()) + 1) * PARTITIONS;
    if targets > i16::MAX as usize || !rules.is_enabled(Rule::PartitionedMotion) {
        return motions;
    }
    let on_one_site = |node: &Node| node.estimated_rows / f64::from(plan.grid.segments());
    let is_large = |node: &Node| tuning.force_spill || on_one_site(node) >= MIN_ROWS;
    plan.root.visit(&mut |node| match (&node.operator, &node.inputs[..]) {
        (Operator::Window(window), [input]) if is_large(input) => {
            motions.extend(motion_keys_among(input, window.partition_by.iter()).map(|_| input.id));
        }
        (Operator::Aggregate { keys, aggregates, partial: false }, [input]) if is_large(input) => {
            let keys: Vec<Expr> = keys.iter().map(|key| (*key).into()).collect();
            let is_string = |key: &Expr| matches!(key.ty().layout(), Layout::Text | Layout::Bytes);
            let by_strings = motion_keys(input).is_some_and(|keys| keys.iter().any(is_string));
            let pays = tuning.force_spill
                || aggregate::fills_buckets(aggregates, on_one_site(input), on_one_site(node), by_strings);
            motions.extend(motion_keys_among(input, keys.iter()).filter(|_| pays).map(|_| input.id));
        }
        (Operator::Join(join), [probe, build])
            if is_large(build) && probe.estimated_rows < join::MANY_PROBES * build.estimated_rows.max(1.0) =>
        {
            let [probe_keys, build_keys] = join_motion_keys(node, join);
            let are_alike = probe_keys.is_none() || probe_keys == build_keys;
            motions.extend(probe_keys.map(|_| probe.id));
            motions.extend(build_keys.filter(|_| are_alike).map(|_| build.id));
        }
        _ => {}
    });
    motions
}

/// The keys of `node`, if it is a redistribution among all segments.
fn motion_keys(node: &Node) -> Option<&[Expr]> {
    match &node.operator {
        Operator::Motion(Motion { routing: Routing::Redistribute { keys, .. }, senders: Gang::All, .. })
            if !keys.is_empty() =>
        {
            Some(keys)
        }
        _ => None,
    }
}

/// If `node` is a redistribution on some of `keys`, the position among them of each of its own.
fn motion_keys_among<'a>(node: &Node, keys: impl Iterator<Item = &'a Expr> + Clone) -> Option<Vec<usize>> {
    let position = |own: &Expr| keys.clone().position(|key| key == own).filter(|_| !own.is_volatile());
    motion_keys(node)?.iter().map(position).collect()
}

/// The same for a join's probe side and its build side.
fn join_motion_keys(node: &Node, join: &Join) -> [Option<Vec<usize>>; 2] {
    [
        motion_keys_among(&node.inputs[0], join.keys.iter().map(|key| &key.probe)),
        motion_keys_among(&node.inputs[1], join.keys.iter().map(|key| &key.build)),
    ]
}

impl Run {
    /// Opens `node` as [`Run::open`] does, if it is a partitioned motion, but leaves its messages as they are.
    pub fn open_messages(&self, node: &Node, gang: Gang, width: usize) -> Option<Vec<Messages>> {
        let Operator::Motion(plan) = &node.operator else { return None };
        if !self.local.partitioned_motions.contains(&node.id) || self.is_skipped(node) {
            return None;
        }
        self.local.context.rules.record(Rule::PartitionedMotion);
        let meter = self.local.meter(node);
        let workers = workers_for(node.estimated_rows / f64::from(self.local.grid.size(gang)), width);
        let workers = motion::receive_messages(&self.local, node, plan, gang, workers);
        Some(workers.into_iter().map(|messages| meter.watch_messages(stream::sharing_state(messages))).collect())
    }

    /// The positions of the keys of the join `node` by which its partitioned motions sort, if it has any.
    pub fn placement_keys(&self, node: &Node) -> Vec<usize> {
        let Operator::Join(join) = &node.operator else { unreachable!("only a join has two sides") };
        let mut sides = node.inputs.iter().zip(join_motion_keys(node, join));
        let partitioned = sides.find(|(side, _)| self.local.partitioned_motions.contains(&side.id));
        partitioned.and_then(|(_, keys)| keys).unwrap_or_default()
    }

    /// Makes the window or aggregation `node`, whose input is a partitioned motion.
    pub fn breaker_of_messages(&self, node: &Node, width: usize) -> Result<Arc<dyn Breaker>> {
        let input = &node.inputs[0];
        let setup = self.local.setup(node, width);
        let keys = motion_keys(input).expect("a partitioned motion has keys");
        let buckets = Buckets::for_motion(Placement::new(keys, &input.column_ids(), &setup.context)?, &setup.memory);
        match node.operator {
            Operator::Window(_) => window::of_buckets(node, &setup, buckets),
            _ => aggregate::complete_with(node, &setup, Some(buckets)),
        }
    }
}
