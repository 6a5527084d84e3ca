//! Puts a cap on the broadcasts whose size is in doubt, so that a wrong estimate cannot flood the cluster.
//!
//! Each sender broadcasts rows up to its cap, and redistributes the rest by the join's keys. If any sender gets that far,
//! the probe side is redistributed too, by a *standby* motion that is otherwise bypassed. Either way a probe row meets each
//! of its matches once: one that was broadcast is on every segment, and any other is on the segment of their common key.
//! No work is repeated, and nothing waits until the size is known.
//!
//! Invariant: nothing above such a join depends on where its rows lie, since that is not known until it runs.

use expr::Expr;
use model::Result;
use plan::physical::{Gang, Motion, Node, NodeId, Operator, Routing};

use crate::feedback::Trace;
use crate::finish::MotionIds;

/// Caps the broadcasts for which the trace proposes a cap and the plan allows one, and removes the other proposals.
/// `nodes` counts the plan's nodes.
pub fn apply(root: &mut Node, trace: &mut Trace, motions: &mut MotionIds, nodes: &mut u32) -> Result<()> {
    if trace.joins.iter().all(|(_, join)| join.cap.is_none()) {
        return Ok(());
    }
    let mut capper = Capper { trace, motions, nodes, capped: Vec::new() };
    capper.visit(root, Gang::Coordinator, false)?;
    let capped = capper.capped;
    trace.joins.iter_mut().filter(|(node, _)| !capped.contains(node)).for_each(|(_, join)| join.cap = None);
    Ok(())
}

struct Capper<'a> {
    trace: &'a Trace,
    motions: &'a mut MotionIds,
    nodes: &'a mut u32,
    capped: Vec<NodeId>,
}

impl Capper<'_> {
    /// `may_lie_anywhere` says whether the operators above would be right with the node's rows on any segments.
    fn visit(&mut self, node: &mut Node, gang: Gang, may_lie_anywhere: bool) -> Result<()> {
        let planned = self.trace.joins.iter().find(|(id, _)| *id == node.id).map(|(_, join)| *join);
        if let Some(cap) = planned.and_then(|join| join.cap).filter(|_| may_lie_anywhere && gang == Gang::All) {
            self.cap(node, cap)?;
        }
        for (position, input) in node.inputs.iter_mut().enumerate() {
            let input_may_lie_anywhere = match node.operator {
                Operator::Motion(_) => true,
                Operator::Filter(_)
                | Operator::Project(_)
                | Operator::Aggregate { partial: true, .. }
                | Operator::PartitionTopN(_)
                | Operator::Sort { .. }
                | Operator::Limit { .. }
                | Operator::UnionAll { .. } => may_lie_anywhere,
                Operator::Join(_) => may_lie_anywhere && position == 0 && planned.is_some_and(|it| it.has_whole_build),
                _ => false,
            };
            self.visit(input, node.operator.input_gang(position, gang), input_may_lie_anywhere)?;
        }
        Ok(())
    }

    fn cap(&mut self, node: &mut Node, cap: u64) -> Result<()> {
        let (Operator::Join(join), [probe, build]) = (&node.operator, &mut node.inputs[..]) else { return Ok(()) };
        let Operator::Motion(Motion { routing: routing @ Routing::Broadcast, .. }) = &mut build.operator else {
            return Ok(());
        };
        let (probe_keys, build_keys): (Vec<Expr>, Vec<Expr>) =
            join.keys.iter().map(|key| (key.probe.clone(), key.build.clone())).unzip();
        let standby = self.motions.take()?;
        *routing = Routing::CappedBroadcast { keys: build_keys, cap, standby, agreement: self.motions.take()? };
        let motion = Node {
            id: NodeId(*self.nodes),
            operator: Operator::Motion(Motion {
                id: standby,
                senders: Gang::All,
                routing: Routing::Standby { keys: probe_keys },
            }),
            inputs: Vec::new(),
            columns: probe.columns.clone(),
            estimated_rows: probe.estimated_rows,
        };
        *self.nodes += 1;
        let input = std::mem::replace(probe, motion);
        probe.inputs.push(input);
        self.capped.push(node.id);
        Ok(())
    }
}
