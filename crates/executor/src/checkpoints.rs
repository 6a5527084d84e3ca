//! What a query's checkpoints have kept on the coordinator. It outlives the attempts at the query.
//!
//! Invariant: a checkpoint's rows are exactly those that come of its driving scan up to its positions. Both change in one
//! step, once a round has ended everywhere. So the rows of a round that did not end are never counted.

use std::collections::HashMap;
use std::sync::Arc;

use memory::SpillFile;
use parking_lot::Mutex;
use plan::ScanPosition;
use plan::physical::{NodeId, Operator, Plan};

/// It belongs to one plan.
#[derive(Default)]
pub struct Checkpoints(Mutex<HashMap<NodeId, Kept>>);

#[derive(Clone, Default)]
struct Kept {
    /// One for each round.
    files: Vec<SpillFile>,
    /// For each segment. There are none if the checkpoint has no rounds.
    positions: Vec<ScanPosition>,
}

impl Checkpoints {
    /// Makes a copy for the next attempt. The last one may still be winding down, and must not add a round to it.
    pub fn fork(&self) -> Arc<Self> {
        Arc::new(Self(Mutex::new(self.0.lock().clone())))
    }

    /// Counts the rounds that have been kept.
    pub fn rounds(&self) -> usize {
        self.0.lock().values().map(|kept| kept.files.len()).sum()
    }

    /// Makes a plan leave out the work that has been kept.
    pub fn apply_to(&self, plan: &mut Plan) {
        let all = self.0.lock();
        plan.root.visit_mut(&mut |node| {
            if let (Operator::Checkpoint(checkpoint), Some(kept)) = (&mut node.operator, all.get(&node.id)) {
                checkpoint.is_complete = is_at_end(&kept.positions);
                if let Some(rounds) = &mut checkpoint.rounds {
                    rounds.starts.clone_from(&kept.positions);
                }
            }
        });
    }

    /// Returns how many rounds this checkpoint now has.
    pub(crate) fn add_round(&self, node: NodeId, rows: SpillFile, positions: Vec<ScanPosition>) -> usize {
        let mut all = self.0.lock();
        let kept = all.entry(node).or_default();
        assert!(kept.files.is_empty() || !is_at_end(&kept.positions), "a complete checkpoint gets no more rows");
        kept.files.push(rows);
        kept.positions = positions;
        kept.files.len()
    }

    /// Returns `None` unless the checkpoint is complete.
    pub(crate) fn files(&self, node: NodeId) -> Option<Vec<SpillFile>> {
        self.0.lock().get(&node).filter(|kept| is_at_end(&kept.positions)).map(|kept| kept.files.clone())
    }
}

pub(crate) fn is_at_end(positions: &[ScanPosition]) -> bool {
    positions.iter().all(|position| *position == ScanPosition::END)
}
