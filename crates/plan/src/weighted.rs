//! Finds the redistributions that may send a key to any segment, and so can favour the hosts that have room.
//!
//! A redistribution must use the tables' own hash if its rows are to meet stored ones, or to be stored. If a stage gets all
//! of its rows through motions, and sends its result on through another, nobody else can tell where a key was.
//!
//! Invariant: all of a stage's redistributions are weighted or none is, so equal keys still meet.

use std::collections::HashSet;

use crate::physical::{Gang, Motion, Node, NodeId, Operator, Plan, Routing};

impl Plan {
    pub fn weightable_motions(&self) -> HashSet<NodeId> {
        let mut motions = HashSet::new();
        self.root.visit(&mut |node| {
            // A standby motion may be bypassed, and its two stages are then one.
            if matches!(node.operator, Operator::Motion(Motion { senders: Gang::All, .. })) && !node.is_standby() {
                let mut redistributions = Vec::new();
                if may_run_anywhere(&node.inputs[0], &mut redistributions) {
                    motions.extend(redistributions);
                }
            }
        });
        motions
    }
}

/// Whether this part of a stage is indifferent to which segment has which keys. Lists the motions that choose that.
fn may_run_anywhere(node: &Node, redistributions: &mut Vec<NodeId>) -> bool {
    match &node.operator {
        Operator::Motion(Motion { routing, .. }) => {
            let is_by_hash = matches!(
                routing,
                Routing::Redistribute { .. } | Routing::CappedBroadcast { .. } | Routing::Standby { .. }
            );
            redistributions.extend(is_by_hash.then_some(node.id));
            is_by_hash || matches!(routing, Routing::Broadcast | Routing::RoundRobin)
        }
        Operator::Scan(scan) => scan.table.is_replicated,
        Operator::With { .. } => may_run_anywhere(&node.inputs[1], redistributions),
        Operator::Values { .. }
        | Operator::Series { .. }
        | Operator::Filter(_)
        | Operator::Project(_)
        | Operator::Join(_)
        | Operator::Prefilter(_)
        | Operator::ApplyFilter { .. }
        | Operator::Aggregate { .. }
        | Operator::Window(_)
        | Operator::PartitionTopN(_)
        | Operator::Sort { .. }
        | Operator::Limit { .. }
        | Operator::UnionAll { .. }
        | Operator::OnlyOn(_) => node.inputs.iter().all(|input| may_run_anywhere(input, redistributions)),
        _ => false,
    }
}
