//! Puts a cap on the broadcasts whose size is in doubt, so that a wrong estimate cannot flood the cluster.
//!
//! Each sender broadcasts rows up to its cap, and redistributes the rest by the join's keys. If any sender gets that far,
//! the probe side is redistributed too, by a *standby* motion that is otherwise bypassed. Either way a probe row meets each
//! of its matches once: one that was broadcast is on every segment, and any other is on the segment of their common key.
//! No work is repeated, and nothing waits until the size is known.
//!
//! Invariant: such a join is [free](crate::free_joins), since where its rows lie is not known until it runs.

use expr::Expr;
use model::Result;
use plan::physical::{Gang, Motion, Node, NodeId, Operator, Routing};

use crate::finish::MotionIds;

/// Caps the build side of the join `node`, and returns whether that is a broadcast. `nodes` counts the plan's nodes.
pub fn cap(node: &mut Node, cap: u64, motions: &mut MotionIds, nodes: &mut u32) -> Result<bool> {
    let (Operator::Join(join), [probe, build]) = (&node.operator, &mut node.inputs[..]) else { return Ok(false) };
    let Operator::Motion(Motion { routing: routing @ Routing::Broadcast, .. }) = &mut build.operator else {
        return Ok(false);
    };
    let (probe_keys, build_keys): (Vec<Expr>, Vec<Expr>) =
        join.keys.iter().map(|key| (key.probe.clone(), key.build.clone())).unzip();
    let standby = motions.take()?;
    *routing = Routing::CappedBroadcast { keys: build_keys, cap, standby, agreement: motions.take()? };
    let routing = Routing::Standby { keys: probe_keys };
    let motion = Node {
        id: NodeId(*nodes),
        operator: Operator::Motion(Motion { id: standby, senders: Gang::All, routing }),
        inputs: Vec::new(),
        columns: probe.columns.clone(),
        estimated_rows: probe.estimated_rows,
    };
    *nodes += 1;
    let input = std::mem::replace(probe, motion);
    probe.inputs.push(input);
    Ok(true)
}
