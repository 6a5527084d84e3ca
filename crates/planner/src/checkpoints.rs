//! Puts a [`Checkpoint`] wherever much work has come down to few rows: between the two stages of an aggregate.
//!
//! After a failure, the rows that a checkpoint has kept are combined with those of a new attempt. That is one valid result
//! only if both attempts agree on whatever those rows depend on. So:
//!
//! - If run-time filters or CTEs reach its input from elsewhere in the plan, what makes those must be deterministic.
//! - To run in rounds, its input must be *linear* in the driving scan: the rows for two parts of the table, taken together,
//!   must do as the rows for the whole. And the build sides on the way must be deterministic.
//!
//! It also chooses the [`MirroredStages`], whose many rows the segments may keep instead. The first condition holds for those too.
//!
//! And it puts one above a write that [`crate::write_rounds`] can divide.
//!
//! The caller sees to it that the query has no volatile function.

use std::collections::{HashMap, HashSet};

use expr::equal_means_same;
use model::{Result, Rule};
use plan::logical::ScanColumn;
use plan::physical::{Gang, HotKeys, JoinKind, Motion, Node, NodeId, Operator, Routing};
use plan::{Checkpoint, Flow, Rounds, ScanPosition, WriteRounds};

use crate::Environment;
use crate::environment::Checkpointing;
use crate::finish::MotionIds;
use crate::write_rounds::{self, Divided};

/// Work is kept if each segment's share is expected to take this fraction of a round. On a busy cluster it takes far longer.
/// Even a single round adds a millisecond or two, which a shorter query would notice.
const MIN_SHARE_OF_ROUND: f64 = 0.1;
/// The nanoseconds that the coordinator spends on a row that it keeps.
const KEPT_ROW_COST: f64 = 200.0;
/// Keeping rows may cost this fraction of making them.
const MAX_OVERHEAD: f64 = 0.01;
/// A checkpoint without rounds helps only if a failure may come after it, so it must not be nearly all of the plan's work.
const MAX_SHARE_WITHOUT_ROUNDS: f64 = 0.9;
/// A stage is worth copying if it, with all beneath it, is at least this share of the plan's work.
const MIN_MIRRORED_SHARE: f64 = 0.35;
/// A join with so many build rows on a segment is likely to store its probe side, and do most of its work afterwards.
const LARGE_BUILD_ROWS: f64 = 250_000.0;

/// The redistributions whose rows the segments may copy, should the query prove long.
#[derive(Clone, Debug)]
pub struct MirroredStages {
    pub motions: Vec<NodeId>,
    pub options: Checkpointing,
}

/// `costs` has the cost of each motion and all beneath it.
pub fn add(
    root: &mut Node,
    total_cost: f64,
    costs: &HashMap<NodeId, f64>,
    motions: &mut MotionIds,
    environment: &Environment,
) -> Result<Option<MirroredStages>> {
    let Some(options) = environment.options.checkpointing else { return Ok(None) };
    let min_cost = MIN_SHARE_OF_ROUND * 1e6 * f64::from(options.round_millis) * f64::from(environment.segments);
    if !environment.rules().is_enabled(Rule::Checkpoints) || total_cost < min_cost && !options.is_forced {
        return Ok(None);
    }
    let mut last_node = root.id;
    root.visit(&mut |node| last_node = last_node.max(node.id));
    let mirrored = Vec::new();
    let mut placer = Placer { options, min_cost, total_cost, costs, motions, last_node, environment, mirrored };
    placer.visit(root, Gang::Coordinator, true, true)?;
    placer.consider_write(root)?;
    let mirrored = placer.mirrored;
    let motion_stride = motions.take()?.0;
    root.visit_mut(&mut |node| {
        if let Operator::Checkpoint(Checkpoint { rounds: Some(rounds), .. }) = &mut node.operator {
            rounds.motion_stride = motion_stride;
        }
    });
    Ok((!mirrored.is_empty()).then_some(MirroredStages { motions: mirrored, options }))
}

struct Placer<'a> {
    options: Checkpointing,
    min_cost: f64,
    total_cost: f64,
    costs: &'a HashMap<NodeId, f64>,
    motions: &'a mut MotionIds,
    last_node: NodeId,
    environment: &'a Environment<'a>,
    mirrored: Vec<NodeId>,
}

impl Placer<'_> {
    /// `is_rest_deterministic` covers the nodes that are neither above `node` nor beneath it. `reaches_client` says whether
    /// its rows stream all the way to the result.
    fn visit(&mut self, node: &mut Node, gang: Gang, is_rest_deterministic: bool, reaches_client: bool) -> Result<()> {
        let gangs: Vec<_> = (0..node.inputs.len()).map(|position| node.operator.input_gang(position, gang)).collect();
        let varying: Vec<_> = match &node.inputs[..] {
            [_, _, ..] => (0..gangs.len()).filter(|&it| !is_deterministic(&node.inputs[it], gangs[it])).collect(),
            _ => Vec::new(),
        };
        let is_deterministic_beside = |position| is_rest_deterministic && varying.iter().all(|it| *it == position);
        for (position, &gang) in gangs.iter().enumerate() {
            let reaches_client = reaches_client && is_streamed(node, position);
            self.visit(&mut node.inputs[position], gang, is_deterministic_beside(position), reaches_client)?;
        }
        if matches!(node.operator, Operator::Aggregate { partial: false, .. })
            && carries_partial_groups(&node.inputs[0])
            && (is_rest_deterministic || is_self_contained(&node.inputs[0]))
            && may_be_kept(&node.inputs[0])
        {
            self.consider(&mut node.inputs[0], gang)?;
        }
        for (position, input) in node.inputs.iter().enumerate() {
            if self.is_worth_mirroring(node, position, reaches_client)
                && (is_deterministic_beside(position) || is_self_contained(input))
                && may_be_kept(input)
            {
                self.mirrored.push(input.id);
            }
        }
        Ok(())
    }

    /// Whether this input of `node` redistributes the outcome of much work, and ends well before the query does.
    fn is_worth_mirroring(&self, node: &Node, position: usize, reaches_client: bool) -> bool {
        let input = &node.inputs[position];
        let Operator::Motion(Motion { senders: Gang::All, routing: Routing::Redistribute { .. }, .. }) = input.operator
        else {
            return false;
        };
        let mut does_more_than_scan = false;
        input.visit(&mut |below| does_more_than_scan |= below.operator.properties().flow != Flow::Streaming);
        if !does_more_than_scan || !self.environment.rules().is_enabled(Rule::StageMirroring) {
            return false;
        }
        if self.options.is_forced {
            return !(reaches_client && is_streamed(node, position));
        }
        let is_large_join = matches!(node.operator, Operator::Join(_))
            && node.inputs[1].estimated_rows >= LARGE_BUILD_ROWS * f64::from(self.environment.segments);
        let share = self.costs.get(&input.id).map_or(0.0, |cost| cost / self.total_cost);
        (is_large_join || !is_streamed(node, position))
            && (MIN_MIRRORED_SHARE..=MAX_SHARE_WITHOUT_ROUNDS).contains(&share)
    }

    fn consider(&mut self, motion: &mut Node, receivers: Gang) -> Result<()> {
        let cost = self.costs.get(&motion.id).copied().unwrap_or(0.0);
        let scan = driving_scan(motion, receivers);
        let pays = cost >= self.min_cost
            && motion.estimated_rows * KEPT_ROW_COST <= MAX_OVERHEAD * cost
            && (scan.is_some() || cost <= MAX_SHARE_WITHOUT_ROUNDS * self.total_cost);
        if !(pays || self.options.is_forced) || !self.environment.rules().try_fire(Rule::Checkpoints) {
            return Ok(());
        }
        let is_detour = receivers != Gang::Coordinator;
        let checkpoint = Operator::Checkpoint(Checkpoint {
            rounds: scan.map(|scan| self.rounds(scan)).transpose()?,
            is_detour,
            is_complete: false,
            is_forced: self.options.is_forced,
        });
        let Operator::Motion(Motion { senders, .. }) = &mut motion.operator else { unreachable!("it was checked") };
        if is_detour {
            let senders = std::mem::replace(senders, Gang::Coordinator);
            let gather = Motion { id: self.motions.take()?, senders, routing: Routing::Gather { merge: Vec::new() } };
            self.wrap(&mut motion.inputs[0], Operator::Motion(gather));
            self.wrap(&mut motion.inputs[0], checkpoint);
        } else {
            self.wrap(motion, checkpoint);
        }
        Ok(())
    }

    fn consider_write(&mut self, root: &mut Node) -> Result<()> {
        let divided = self.options.keeps_writes.then(|| write_rounds::divide(root)).flatten();
        let Some(Divided { gather, driver, division, repeated }) = divided else { return Ok(()) };
        if !self.environment.rules().try_fire(Rule::WriteRounds) {
            return Ok(());
        }
        // A stage that was restored would send the rows of every round.
        self.mirrored.retain(|motion| !repeated.contains(motion));
        let writes = Some(WriteRounds { division, mirrored: self.motions.take()? });
        let rounds = Some(Rounds { writes, ..self.rounds(driver)? });
        let checkpoint = Checkpoint { rounds, is_detour: false, is_complete: false, is_forced: self.options.is_forced };
        let mut node = root;
        while node.id != gather {
            node = node.inputs.last_mut().expect("the gather was found this way");
        }
        self.wrap(node, Operator::Checkpoint(checkpoint));
        Ok(())
    }

    fn rounds(&mut self, scan: NodeId) -> Result<Rounds> {
        let may_reload = self.environment.rules().is_enabled(Rule::PartitionedJoinRounds);
        Ok(Rounds {
            scan,
            starts: vec![ScanPosition::START; self.environment.segments.into()],
            min_millis: self.options.round_millis,
            agreement: self.motions.take()?,
            brevity_agreement: may_reload.then(|| self.motions.take()).transpose()?,
            exchange: self.motions.take()?,
            report: self.motions.take()?,
            motion_stride: 0,
            writes: None,
        })
    }

    /// Puts an operator above `node` that passes on its rows.
    fn wrap(&mut self, node: &mut Node, operator: Operator) {
        self.last_node.0 += 1;
        let above = Node { id: self.last_node, operator, inputs: Vec::new(), columns: node.columns.clone(), ..*node };
        let below = std::mem::replace(node, above);
        node.inputs.push(below);
    }
}

fn is_streamed(node: &Node, position: usize) -> bool {
    node.streamed_inputs().iter().any(|input| input.id == node.inputs[position].id)
}

fn carries_partial_groups(node: &Node) -> bool {
    let Operator::Motion(Motion { senders: Gang::All | Gang::Hubs, routing, .. }) = &node.operator else {
        return false;
    };
    matches!(routing, Routing::Gather { .. } | Routing::Redistribute { hot: HotKeys::None, .. })
        && matches!(node.inputs[0].operator, Operator::Aggregate { partial: true, .. })
}

/// A row id means nothing in another attempt, so none may be left in the rows. Nor may a write be skipped.
fn may_be_kept(input: &Node) -> bool {
    let mut row_ids = HashSet::new();
    let mut fetched = HashSet::new();
    let mut writes = false;
    input.visit(&mut |node| {
        writes |= node.operator.properties().writes;
        if let Operator::Scan(scan) = &node.operator {
            let columns = scan.columns.iter().filter(|(_, source)| matches!(source, ScanColumn::RowId));
            row_ids.extend(columns.map(|(column, _)| column.id));
        } else if let Operator::Fetch(fetch) = &node.operator {
            fetched.insert(fetch.row_id.id);
        }
    });
    !writes && row_ids.is_subset(&fetched) && input.columns.iter().all(|column| !row_ids.contains(&column.id))
}

/// Whether it reads no CTE, and no run-time filter that is made elsewhere.
fn is_self_contained(input: &Node) -> bool {
    let mut made = HashSet::new();
    let mut used = HashSet::new();
    let mut reads_cte = false;
    input.visit(&mut |node| {
        made.extend(node.operator.runtime_filters().iter().map(|filter| filter.id));
        reads_cte |= matches!(node.operator, Operator::CteScan { .. });
        if let Operator::Scan(scan) = &node.operator {
            used.extend(scan.runtime_filters.iter().map(|(id, _)| *id));
        } else if let Operator::ApplyFilter { id, .. } = &node.operator {
            used.insert(*id);
        }
    });
    !reads_cte && used.is_subset(&made)
}

/// Finds the scan whose rows stream through `node`, if its output is linear in them.
fn driving_scan(node: &Node, gang: Gang) -> Option<NodeId> {
    match &node.operator {
        Operator::Scan(scan) => (gang == Gang::All && !scan.table.is_replicated).then_some(node.id),
        Operator::With { sites, .. } => {
            driving_scan(&node.inputs[1], gang).filter(|_| is_deterministic(&node.inputs[0], *sites))
        }
        _ => is_linear(node, gang).then(|| driving_scan(&node.inputs[0], node.operator.input_gang(0, gang)))?,
    }
}

/// Whether a node that only reads is linear in its first input.
pub(crate) fn is_linear(node: &Node, gang: Gang) -> bool {
    match &node.operator {
        Operator::Join(join) => {
            use JoinKind::*;
            matches!(join.kind, Inner | Left | LeftSemi | LeftAnti | Single | Mark(_))
                && is_deterministic(&node.inputs[1], gang)
        }
        Operator::Prefilter(_) => is_deterministic(&node.inputs[1], gang),
        Operator::Motion(motion) => {
            motion.senders != Gang::Coordinator
                && !matches!(&motion.routing, Routing::Gather { merge } if !merge.is_empty())
        }
        Operator::Filter(_)
        | Operator::Project(_)
        | Operator::Fetch(_)
        | Operator::ApplyFilter { .. }
        | Operator::Series { .. }
        | Operator::Aggregate { partial: true, .. } => true,
        _ => false,
    }
}

/// Whether every attempt is sure to give the same rows, apart from how a partial aggregate divides its groups.
pub(crate) fn is_deterministic(node: &Node, gang: Gang) -> bool {
    let is_itself = match &node.operator {
        Operator::Values { rows, .. } => !rows.iter().flatten().any(expr::Expr::needs_coordinator),
        Operator::Motion(_) | Operator::Checkpoint(_) => true,
        // An expression there may read the live state of the cluster.
        _ if gang == Gang::Coordinator => false,
        Operator::Aggregate { keys, aggregates, .. } => {
            keys.iter().all(|key| equal_means_same(key.ty))
                && aggregates.iter().all(|(_, call)| !call.risks(&[expr::Hazard::Variation]))
        }
        Operator::Scan(_)
        | Operator::Fetch(_)
        | Operator::Series { .. }
        | Operator::Filter(_)
        | Operator::Project(_)
        | Operator::Join(_)
        | Operator::Prefilter(_)
        | Operator::ApplyFilter { .. }
        | Operator::UnionAll { .. }
        | Operator::With { .. }
        | Operator::CteScan { .. }
        | Operator::OnlyOn(_)
        | Operator::Sort { limit: None, .. } => true,
        _ => false,
    };
    let mut inputs = node.inputs.iter().enumerate();
    is_itself && inputs.all(|(position, input)| is_deterministic(input, node.operator.input_gang(position, gang)))
}
