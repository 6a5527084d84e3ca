//! A plan's shape without its expressions: small enough to keep for every query, and to display.

use plan::physical::{Gang, Node, NodeId, Operator};

use crate::Planned;
use crate::estimate::default_width;
use crate::explain::heading;

/// The rest of a larger plan is left out.
const MAX_NODES: usize = 256;

#[derive(Clone, Debug)]
pub struct OutlineNode {
    pub id: NodeId,
    pub parent: Option<NodeId>,
    /// As EXPLAIN numbers them. A motion is in the stage that sends through it, and stage 0 is the coordinator's.
    pub stage: u16,
    /// How many sites output its rows.
    pub sites: u16,
    pub heading: String,
    pub estimated_rows: f64,
    /// The bytes of one output row, going by its columns' types alone.
    pub width: u32,
    /// Whether its estimate and its counts would tell of rows that a policy or a barrier hides.
    pub hides_counts: bool,
}

/// Parents come first.
pub fn outline(planned: &Planned) -> Vec<OutlineNode> {
    let grid = planned.plan.grid;
    let hides_counts = planned.columns.has_hidden_rows;
    let mut nodes = Vec::new();
    let mut pending = vec![(&planned.plan.root, None, 0, Gang::Coordinator)];
    while let Some((node, parent, stage, gang)) = pending.pop().filter(|_| nodes.len() < MAX_NODES) {
        let Node { id, ref operator, ref inputs, estimated_rows, .. } = *node;
        let stage = if let Operator::Motion(motion) = operator { motion.id.0 } else { stage };
        let sites = grid.size(gang);
        let heading = heading(operator, gang, grid);
        let width = node.columns.iter().map(|column| default_width(column.ty)).sum::<f64>() as u32;
        nodes.push(OutlineNode { id, parent, stage, sites, heading, estimated_rows, width, hides_counts });
        let inputs = inputs.iter().enumerate().rev();
        pending.extend(inputs.map(|(position, input)| (input, Some(id), stage, operator.input_gang(position, gang))));
    }
    nodes
}
