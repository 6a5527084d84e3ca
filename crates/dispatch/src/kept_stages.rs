//! Knows which stages of a query the segments have [copied](executor::StageMirroring), and which processes hold them.
//!
//! Invariant: a stage is restored only if every segment's share comes from one and the same attempt, and none of its rows
//! can also be in a checkpoint's rounds.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use executor::{HoldStage, StageCopied, StageShare};
use interconnect::Network;
use model::call::Address;
use model::{QueryId, SegmentId};
use parking_lot::Mutex;
use plan::physical::{NodeId, Operator, Plan};
use plan::{Checkpoint, ScanPosition};
use planner::{MirroredStages, Planned};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Answers the segments, for all the queries of one coordinator.
#[derive(Default)]
pub(crate) struct StageRegistry(Mutex<HashMap<u64, Weak<KeptStages>>>);

/// Those of one plan. Dropping it has the segments delete them.
pub(crate) struct KeptStages {
    planned: Arc<Planned>,
    pub candidates: MirroredStages,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Only this attempt may begin a stage. An earlier one may even have had another plan.
    attempt: Option<u32>,
    /// By motion and attempt.
    stages: HashMap<(NodeId, u32), Stage>,
    /// The motions that have been whole at some time.
    completed: HashSet<NodeId>,
}

struct Stage {
    /// For the segments that have copied their shares.
    holders: HashMap<SegmentId, Vec<Address>>,
    gone: HashSet<Address>,
    released: CancellationToken,
    _release_when_dropped: DropGuard,
}

/// Notes that a holder has deleted its copy, when its call ends in any way.
struct Holding(Weak<KeptStages>, HoldStage);

impl Drop for Holding {
    fn drop(&mut self) {
        let Holding(kept, HoldStage { share, holder }) = self;
        if let Some(kept) = kept.upgrade()
            && let Some(stage) = kept.state.lock().stages.get_mut(&(share.motion, share.query.attempt))
        {
            stage.gone.insert(holder.clone());
        }
    }
}

impl StageRegistry {
    pub fn start(network: &Network) -> Arc<StageRegistry> {
        let registry = Arc::new(StageRegistry::default());
        let shared = registry.clone();
        network.handle(move |hold: HoldStage| {
            let wanted = shared.find(hold.share.query).and_then(|kept| {
                let released = kept.state.lock().stage_of(hold.share)?.released.clone();
                Some((released, Holding(Arc::downgrade(&kept), hold)))
            });
            async move {
                if let Some((released, _holding)) = wanted {
                    released.cancelled().await;
                }
                Ok(())
            }
        });
        let shared = registry.clone();
        network.handle(move |news: StageCopied| {
            std::future::ready(Ok(shared.find(news.share.query).is_some_and(|kept| kept.note_copied(news))))
        });
        registry
    }

    /// Returns `None` if the plan has no stage that is worth copying.
    pub fn open(&self, query: QueryId, planned: &Arc<Planned>) -> Option<Arc<KeptStages>> {
        let candidates = planned.mirrored_stages.clone()?;
        let kept = Arc::new(KeptStages { planned: planned.clone(), candidates, state: Mutex::default() });
        let mut queries = self.0.lock();
        queries.retain(|_, kept| kept.strong_count() > 0);
        queries.insert(query.number(), Arc::downgrade(&kept));
        Some(kept)
    }

    fn find(&self, query: QueryId) -> Option<Arc<KeptStages>> {
        self.0.lock().get(&query.number())?.upgrade()
    }
}

impl Stage {
    fn holders_of(&self, segment: SegmentId) -> impl Iterator<Item = &Address> {
        self.holders.get(&segment).into_iter().flatten().filter(|holder| !self.gone.contains(*holder))
    }
}

impl State {
    fn stage_of(&mut self, StageShare { query, motion, .. }: StageShare) -> Option<&mut Stage> {
        let key = (motion, query.attempt);
        if self.attempt != Some(query.attempt) {
            return self.stages.get_mut(&key);
        }
        Some(self.stages.entry(key).or_insert_with(|| {
            let released = CancellationToken::new();
            let _release_when_dropped = released.clone().drop_guard();
            Stage { holders: HashMap::new(), gone: HashSet::new(), released, _release_when_dropped }
        }))
    }
}

impl KeptStages {
    /// Counts the stages that have been copied whole. It never falls.
    pub fn completed(&self) -> usize {
        self.state.lock().completed.len()
    }

    /// Returns the motions that an attempt can restore, each with the attempt that copied it, and lets go of those that none can.
    /// `plan` has had its checkpoints applied, and `addresses` are those of the copies that will run it.
    pub fn begin_attempt(&self, attempt: u32, plan: &Plan, addresses: &[&Address]) -> Vec<(NodeId, u32)> {
        let partly_kept = streamed_into_kept_rounds(plan);
        let mut state = self.state.lock();
        state.attempt = Some(attempt);
        let segments = || (0..).map(SegmentId).zip(addresses);
        // This attempt may be bound for a process that has just died, and the next for its other copy.
        state.stages.retain(|(motion, _), stage| {
            !partly_kept.contains(motion) && segments().all(|(segment, _)| stage.holders_of(segment).next().is_some())
        });
        let is_at_hand =
            |stage: &Stage| segments().all(|(segment, address)| stage.holders_of(segment).any(|it| it == *address));
        state.stages.iter().filter(|(_, stage)| is_at_hand(stage)).map(|(key, _)| *key).collect()
    }

    /// Whether any process has a copy, or a part of one.
    pub fn takes_disk(&self) -> bool {
        !self.state.lock().stages.is_empty()
    }

    pub fn forget_all(&self) {
        self.state.lock().stages.clear();
    }

    /// Returns whether a test wants the query interrupted now.
    fn note_copied(&self, StageCopied { share, holders }: StageCopied) -> bool {
        let plan = &self.planned.plan;
        let mut state = self.state.lock();
        let Some(stage) = state.stage_of(share) else { return false };
        stage.holders.insert(share.segment, holders);
        if stage.holders.len() < usize::from(plan.grid.segments()) {
            return false;
        }
        // Its earlier copies and the stages beneath it are no longer needed.
        state.stages.retain(|(motion, attempt), _| *motion != share.motion || *attempt >= share.query.attempt);
        plan.root.visit(&mut |node| {
            if node.id == share.motion {
                node.inputs[0].visit(&mut |below| state.stages.retain(|(motion, _), _| *motion != below.id));
            }
        });
        tracing::info!(query_id = share.query.number(), attempt = share.query.attempt + 1, "a stage has been copied");
        state.completed.insert(share.motion) && self.candidates.options.is_forced
    }
}

/// The nodes between a checkpoint that has kept some rounds and its driving scan.
fn streamed_into_kept_rounds(plan: &Plan) -> HashSet<NodeId> {
    let mut nodes = HashSet::new();
    plan.root.visit(&mut |node| {
        if let Operator::Checkpoint(Checkpoint { rounds: Some(rounds), .. }) = &node.operator
            && rounds.starts.iter().any(|start| *start != ScanPosition::START)
        {
            let path = std::iter::successors(node.inputs.first(), |node| node.streamed_inputs().first());
            nodes.extend(path.map(|node| node.id));
        }
    });
    nodes
}
