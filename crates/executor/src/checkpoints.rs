//! What a query's checkpoints have kept on the coordinator. It outlives the attempts at the query.
//!
//! Invariant: a checkpoint's rows are exactly those that come of its driving scan up to its positions. Both change in one
//! step, once a round has ended everywhere. So the rows of a round that did not end are never counted.
//! So too for the statements of a write's rounds.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use model::StatementNumber;
use parking_lot::Mutex;
use plan::ScanPosition;
use plan::physical::{NodeId, Operator, Plan};
use roaring::RoaringBitmap;
use spill::SpillFile;
use tokio::sync::watch;

/// It belongs to one plan.
#[derive(Default)]
pub struct Checkpoints {
    kept: Mutex<HashMap<NodeId, Kept>>,
    /// Whether a round has probed a partitioned build side again.
    pub has_reloaded: AtomicBool,
    pub(crate) progress: watch::Sender<RoundProgress>,
    unkept: Mutex<Unkept>,
}

/// What the rounds of a write have done.
#[derive(Clone, Default)]
pub struct KeptWrites {
    /// Every segment holds a statement of each of these numbers.
    pub statements: RoaringBitmap,
    /// How many rows each node has inserted or deleted.
    pub rows: BTreeMap<NodeId, u64>,
}

/// The rounds of a write since the last that every mirror had. They count only if this attempt succeeds.
#[derive(Default)]
struct Unkept {
    files: Vec<SpillFile>,
    statements: RoaringBitmap,
    /// The number under which the segments are now writing.
    current: u32,
    has_ended: bool,
}

/// How far a driving scan has come, as of a round that has been kept and is not the last.
#[derive(Clone, Default)]
pub struct RoundProgress {
    /// For each segment.
    pub scans: Vec<ScanProgress>,
    /// How long the attempt took to reach the first round. Another would take about as long.
    pub preparation: Duration,
    /// How long its rounds have taken. The speeds are means over that time.
    pub observed: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct ScanProgress {
    pub rows_left: u64,
    pub rows_per_second: u64,
}

#[derive(Clone, Default)]
struct Kept {
    /// One for each round.
    files: Vec<SpillFile>,
    /// For each segment. There are none if the checkpoint has no rounds.
    positions: Vec<ScanPosition>,
    writes: KeptWrites,
}

impl Checkpoints {
    /// Makes a copy for the next attempt. The last one may still be winding down, and must not add a round to it.
    pub fn fork(&self) -> Arc<Self> {
        let has_reloaded = self.has_reloaded.load(Relaxed).into();
        Arc::new(Self { kept: Mutex::new(self.kept.lock().clone()), has_reloaded, ..Self::default() })
    }

    pub fn watch_progress(&self) -> watch::Receiver<RoundProgress> {
        self.progress.subscribe()
    }

    /// Counts the rounds that have been kept.
    pub fn rounds(&self) -> usize {
        self.kept.lock().values().map(|kept| kept.files.len()).sum()
    }

    /// Makes a plan leave out the work that has been kept.
    pub fn apply_to(&self, plan: &mut Plan) {
        let all = self.kept.lock();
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
        let mut all = self.kept.lock();
        let kept = all.entry(node).or_default();
        assert!(kept.files.is_empty() || !is_at_end(&kept.positions), "a complete checkpoint gets no more rows");
        kept.files.push(rows);
        kept.positions = positions;
        kept.files.len()
    }

    /// Returns `None` unless the checkpoint is complete.
    pub(crate) fn files(&self, node: NodeId) -> Option<Vec<SpillFile>> {
        let kept = self.kept.lock().get(&node).cloned();
        let unkept = self.unkept.lock();
        match unkept.has_ended {
            true => Some([kept.unwrap_or_default().files, unkept.files.clone()].concat()),
            false => kept.filter(|kept| is_at_end(&kept.positions)).map(|kept| kept.files),
        }
    }

    /// A plan has at most one checkpoint that writes.
    pub fn kept_writes(&self) -> KeptWrites {
        let all = self.kept.lock();
        all.values().map(|kept| &kept.writes).find(|it| !it.statements.is_empty()).cloned().unwrap_or_default()
    }

    /// Notes the attempt's first statement number. Its rounds take that and the following ones.
    pub fn begin_writes(&self, first: StatementNumber) {
        self.unkept.lock().current = first.0;
    }

    /// Once the attempt has succeeded: the numbers of all the earlier rounds, and that of the last.
    pub fn statements_of_success(&self) -> (RoaringBitmap, StatementNumber) {
        let kept = self.kept_writes().statements;
        let unkept = self.unkept.lock();
        (kept | &unkept.statements, StatementNumber(unkept.current))
    }

    pub(crate) fn add_write_round(&self, rows: SpillFile, is_handed_over: bool, is_last: bool) {
        let unkept = &mut *self.unkept.lock();
        unkept.files.push(rows);
        unkept.has_ended = is_last;
        if is_handed_over {
            unkept.statements.insert(unkept.current);
            unkept.current += 1;
        }
    }

    /// Keeps the write's rounds so far, the last of which has been handed over. `rows` covers the earlier attempts too.
    pub(crate) fn keep_write_rounds(&self, node: NodeId, positions: Vec<ScanPosition>, rows: BTreeMap<NodeId, u64>) {
        let mut all = self.kept.lock();
        let unkept = &mut *self.unkept.lock();
        assert!(unkept.statements.contains(unkept.current - 1), "only what the segments have handed over is kept");
        let kept = all.entry(node).or_default();
        kept.files.append(&mut unkept.files);
        kept.positions = positions;
        kept.writes.statements |= std::mem::take(&mut unkept.statements);
        kept.writes.rows = rows;
    }
}

pub(crate) fn is_at_end(positions: &[ScanPosition]) -> bool {
    positions.iter().all(|position| *position == ScanPosition::END)
}
