//! The order in which a plan runs, and why no site can wait for ever.
//!
//! Some operators take all of an input before they output anything: a join its build side, a sort, a window, a
//! complete aggregate, a `With` its definition. Filling one of them is a *phase*, and so is sending the results.
//! A phase runs the pipeline that ends in that sink, together with the pipelines that feed it through motions.
//! Every site derives the same list of phases from the plan and goes through it alone. Nobody coordinates them:
//! a site that is ahead simply waits for credit or for rows.
//!
//! # Why this cannot deadlock
//!
//! A worker waits only for rows or credit on a motion (or for the client). It never waits for memory, and holds no
//! lock while it waits that a worker of another pipeline needs. Take the earliest phase that some site has not
//! finished. Every site has either finished it, and owes it nothing, or is in it. Its motions form a tree.
//!
//! - A pipeline reads one motion at a time, from whichever sender has rows. So if a sender waits for credit, its
//!   receiver has rows to read, and is itself waiting only to send, nearer the root. The root's sink never waits
//!   on another site. If instead every receiver waits for rows, the leaves have credit, and they wait for nothing.
//! - A reader may be left asleep beside a sender's last few rows until the other senders have ended. That sender waits
//!   for nothing, and those rows take no other sender's credit.
//! - An ordered gather does wait for one particular sender. But ordered rows come from a sort that an earlier phase
//!   filled, so that sender depends on none of the others. A load prefers one sender too, but only for a while.
//! - `UNION ALL` reads its inputs one after another, and each site starts an input's senders when those of the input
//!   before have finished. The argument above then holds for the earliest input that some site has not finished.
//! - A `With` is written whole in its own phase, so its scans are leaves and cannot hold each other up.
//! - The workers of a partitioned join wait for each other at the end of its probe side. Those that are still busy
//!   need nothing from those that wait, since any worker of a pipeline can take its next batch.
//! - A relay is one more pipeline of the tree, between a motion's two legs. It runs beside its site's senders.
//! - A collector reads what its members hand over once its own input has ended. A member hands over only when its input
//!   has ended too, so neither holds up a motion beneath them.
//! - Run-time filters are united at the end of their build's phase, up a tree of sites and then down it. All sites then
//!   have the same filter, so all or none go on to enlarge it, by the same tree.
//! - The reports of a [`crate::operator::Collective`] are united in the same way, once a segment has filled it.
//! - So is the news that a build side is empty everywhere. All sites then skip the same phases: those of its probe side.
//! - So is the news that a broadcast stayed within its cap. All sites then bypass the same standby motion.
//! - A join's table that is built once goes down the same tree, after all of its rows have been gathered.
//! - Each round of a checkpoint counts as a phase of its own, and ends with reports that are united in the same way.
//!   A round of a write has a phase for each definition that writes, in their usual order.
//! - A site that needs no more rows (a `LIMIT` is met, a build side is empty) drops its receivers, which hangs up,
//!   so no sender waits for it. It still runs its own senders, for as long as any other site wants their rows.
//!   Whatever has an `Insert` or `Delete` under it is never cut short: see [`Node::writes_when_read`].

use std::collections::HashSet;

use plan::physical::{Gang, Motion, Node, NodeId, Operator, Routing};
use plan::{BreakerKind, Flow};

#[derive(Clone, Copy)]
pub struct Phase<'a> {
    /// The rows that go into the sink.
    pub input: &'a Node,
    /// The sites that have the sink. Others may still take part, as senders.
    pub gang: Gang,
    pub sink: Sink<'a>,
}

#[derive(Clone, Copy)]
pub enum Sink<'a> {
    /// The build side of this join.
    Build(&'a Node),
    /// The run-time filter of this `Prefilter`.
    Prefilter(&'a Node),
    /// This sort, window or complete aggregate.
    Breaker(&'a Node, BreakerKind),
    /// The definition of this `With`.
    Spool(&'a Node),
    Results,
}

/// All the phases of a statement.
pub fn of_plan(root: &Node) -> Vec<Phase<'_>> {
    let mut phases = before(root, Gang::Coordinator);
    phases.push(Phase { input: root, gang: Gang::Coordinator, sink: Sink::Results });
    phases
}

/// The phases that must be over before `node`, which `gang` runs, can output rows.
pub fn before(node: &Node, gang: Gang) -> Vec<Phase<'_>> {
    let mut phases = Vec::new();
    collect(node, gang, &mut phases);
    phases
}

fn collect<'a>(node: &'a Node, gang: Gang, phases: &mut Vec<Phase<'a>>) {
    let filled = match node.operator.properties().flow {
        Flow::HashJoin => Some(Phase { input: &node.inputs[1], gang, sink: Sink::Build(node) }),
        Flow::Prefilter => Some(Phase { input: &node.inputs[1], gang, sink: Sink::Prefilter(node) }),
        Flow::Spool(sites) => Some(Phase { input: &node.inputs[0], gang: sites, sink: Sink::Spool(node) }),
        Flow::Breaker(kind) => Some(Phase { input: &node.inputs[0], gang, sink: Sink::Breaker(node, kind) }),
        Flow::Streaming | Flow::Recursive => None,
    };
    if let Some(phase) = filled {
        collect(phase.input, phase.gang, phases);
        phases.push(phase);
    }
    let below = if let Operator::Motion(motion) = &node.operator { motion.senders } else { gang };
    node.streamed_inputs().iter().for_each(|input| collect(input, below, phases));
}

/// The motion that brings a COPY's pieces to its parsers and the one that takes their rows, if that redistributes them.
pub fn around_parsers(root: &Node) -> HashSet<NodeId> {
    let mut motions = HashSet::new();
    root.visit(&mut |node| {
        if let Operator::Motion(Motion { routing: Routing::Redistribute { .. }, .. }) = node.operator {
            let mut below = &node.inputs[0];
            while let Operator::Project(_) = below.operator {
                below = &below.inputs[0];
            }
            if let Operator::ParseCopy(_) = below.operator {
                motions.extend([node.id, below.inputs[0].id]);
            }
        }
    });
    motions
}

pub fn unhurried_motions(root: &Node) -> HashSet<NodeId> {
    unhurried(root, |operator| matches!(operator, Operator::Motion(_)))
}

pub fn unhurried_scans(root: &Node) -> HashSet<NodeId> {
    unhurried(root, |operator| matches!(operator, Operator::Scan(_)))
}

/// The nodes of some kind whose first rows are of no use before their last: those that fill a sink with no `LIMIT` on the way.
fn unhurried(root: &Node, is_of_kind: fn(&Operator) -> bool) -> HashSet<NodeId> {
    let mut nodes = HashSet::new();
    let mut pending = vec![(root, true)];
    while let Some((node, is_hurried)) = pending.pop() {
        if is_of_kind(&node.operator) && !is_hurried {
            nodes.insert(node.id);
        }
        let may_end_early = matches!(node.operator, Operator::Limit { .. } | Operator::Recursive { .. });
        for input in &node.inputs {
            let is_streamed = node.streamed_inputs().iter().any(|streamed| streamed.id == input.id);
            pending.push((input, may_end_early || is_hurried && is_streamed));
        }
    }
    nodes
}
