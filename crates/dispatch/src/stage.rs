//! The stages of one attempt at a query.
//!
//! A *stage* is a fragment of the plan between motions. As in EXPLAIN, a motion heads the stage that sends through it
//! and gives the stage its number; stage 0 holds the root, and runs on the coordinator.
//!
//! Two limits remain. A site runs its share of all stages as one job and reports once, at the end of that job, so a
//! stage is known to be finished only when each of its sites has finished everything. And motions keep no rows, so no
//! stage can run again alone: a retry restarts all that no checkpoint has kept, and all have the same attempt number.
//!
//! Invariants: a report holds metrics of the stage's current attempt only. And since no memory account pays for the
//! stages, they cover only the plan's outline, whose size is bounded.

use std::collections::{BTreeMap, HashMap};

use model::Site;
use plan::Grid;
use plan::physical::{Gang, Node, NodeId, NodeMetrics, Operator};
use planner::{NodeActuals, OutlineNode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StageId(pub u16);

impl StageId {
    pub const ROOT: StageId = StageId(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StageState {
    /// It has not been sent to its sites yet.
    Pending,
    Running,
    /// All of its sites have reported, or the query has succeeded without waiting for them.
    Finished,
    /// The query failed or was cancelled before the stage finished.
    Aborted,
}

impl StageState {
    pub fn name(self) -> &'static str {
        match self {
            StageState::Pending => "pending",
            StageState::Running => "running",
            StageState::Finished => "finished",
            StageState::Aborted => "aborted",
        }
    }
}

#[derive(Clone, Debug)]
pub struct Stage {
    pub id: StageId,
    /// Counted from 0.
    pub attempt: u32,
    pub state: StageState,
    pub report: StageReport,
    /// The sites that run it. There is one gang, unless the stage computes a WITH query on other sites than its own.
    pub(crate) gangs: Vec<Gang>,
    pub(crate) site_count: u32,
}

/// What a stage's sites have reported of its current attempt.
#[derive(Clone, Debug, Default)]
pub struct StageReport {
    pub finished_sites: u32,
    /// The metrics of the motion that heads the stage come from its receivers.
    pub nodes: BTreeMap<NodeId, NodeActuals>,
}

impl Stage {
    fn new(id: StageId, attempt: u32) -> Stage {
        Stage {
            id,
            attempt,
            state: StageState::Pending,
            report: StageReport::default(),
            gangs: Vec::new(),
            site_count: 0,
        }
    }

    pub fn site_count(&self) -> u32 {
        self.site_count
    }

    fn runs_on(&self, site: Site, grid: Grid) -> bool {
        self.gangs.iter().any(|&gang| grid.contains(gang, site))
    }

    fn add_gang(&mut self, gang: Gang, grid: Grid) {
        if self.gangs.contains(&gang) {
            return;
        }
        self.site_count += match self.gangs[..] {
            [] => u32::from(grid.size(gang)),
            _ => grid.sites(gang).into_iter().filter(|&site| !self.runs_on(site, grid)).count() as u32,
        };
        self.gangs.push(gang);
    }
}

/// The stages that a plan's outline reaches, which are all of them unless the plan is very large.
#[derive(Clone, Debug)]
pub struct Stages {
    pub(crate) grid: Grid,
    pub(crate) stages: BTreeMap<StageId, Stage>,
    /// Holds the nodes of the outline only.
    pub(crate) stage_of: BTreeMap<NodeId, StageId>,
}

impl Stages {
    /// Cuts a plan at its motions.
    pub(crate) fn of(root: &Node, outline: &[OutlineNode], grid: Grid, attempt: u32) -> Stages {
        let stage_of: BTreeMap<_, _> = outline.iter().map(|node| (node.id, StageId(node.stage))).collect();
        assert_eq!(stage_of.len(), outline.len(), "two nodes of a plan have the same id");
        let mut stages = BTreeMap::new();
        for &id in stage_of.values().chain([&StageId::ROOT]) {
            stages.entry(id).or_insert_with(|| Stage::new(id, attempt));
        }
        let mut add_gang = |id, gang| stages.get_mut(&id).into_iter().for_each(|stage| stage.add_gang(gang, grid));
        add_gang(StageId::ROOT, Gang::Coordinator);

        let mut pending = vec![(root, StageId::ROOT, Gang::Coordinator)];
        while let Some((node, mut id, mut gang)) = pending.pop() {
            if let Operator::Motion(motion) = &node.operator {
                id = StageId(motion.id.0);
                gang = motion.senders;
            }
            add_gang(id, gang);
            for (position, input) in node.inputs.iter().enumerate() {
                pending.push((input, id, node.operator.input_gang(position, gang)));
            }
        }
        Stages { grid, stages, stage_of }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Stage> {
        self.stages.values()
    }

    /// The metrics of each node that a site has reported.
    pub fn actuals(&self) -> HashMap<NodeId, NodeActuals> {
        self.iter().flat_map(|stage| &stage.report.nodes).map(|(id, actuals)| (*id, *actuals)).collect()
    }

    pub(crate) fn start_all(&mut self) {
        for stage in self.stages.values_mut() {
            assert_eq!(stage.state, StageState::Pending, "an attempt at a stage is started once");
            stage.state = StageState::Running;
        }
    }

    /// Forgets the current attempt of every stage. They are replaced if the query is then planned again.
    pub(crate) fn restart_all(&mut self) {
        for stage in self.stages.values_mut() {
            stage.attempt += 1;
            stage.state = StageState::Pending;
            stage.report = StageReport::default();
        }
    }

    /// Gives the query's outcome to each stage that has not finished.
    pub(crate) fn end_all(&mut self, has_succeeded: bool) {
        for stage in self.stages.values_mut().filter(|stage| stage.state != StageState::Finished) {
            stage.state = if has_succeeded { StageState::Finished } else { StageState::Aborted };
        }
    }

    /// Adds one site's metrics to the reports. The caller must do so at most once for each site and attempt.
    pub(crate) fn add_metrics(&mut self, site: Site, nodes: &[NodeMetrics]) {
        for metrics in nodes {
            if let Some(stage) = self.stage_of.get(&metrics.node).and_then(|id| self.stages.get_mut(id)) {
                stage.report.nodes.entry(metrics.node).or_default().add(site, metrics);
            }
        }
    }

    /// Notes that a site has finished its job. The caller must do so at most once for each site and attempt.
    pub(crate) fn finish_site(&mut self, site: Site) {
        for stage in self.stages.values_mut().filter(|stage| stage.runs_on(site, self.grid)) {
            stage.report.finished_sites += 1;
            debug_assert!(stage.report.finished_sites <= stage.site_count, "a site finishes an attempt only once");
            if stage.report.finished_sites == stage.site_count && stage.state == StageState::Running {
                stage.state = StageState::Finished;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use model::{MotionId, SegmentId};
    use plan::physical::{Motion, Routing};

    use super::StageState::{Aborted, Finished, Pending, Running};
    use super::*;

    const FIRST: Site = Site::Segment(SegmentId(0));
    const SECOND: Site = Site::Segment(SegmentId(1));

    fn running_stages() -> Stages {
        running_stages_with_outline(2)
    }

    /// Stage 2 runs on the second of two segments, and sends to stage 1 on both, which sends to the coordinator.
    fn running_stages_with_outline(outlined_nodes: u16) -> Stages {
        let motion = |id: u16, senders, inputs| Node {
            id: NodeId(id.into()),
            operator: Operator::Motion(Motion { id: MotionId(id), senders, routing: Routing::Broadcast }),
            inputs,
            columns: Vec::new(),
            estimated_rows: 0.0,
        };
        let root = motion(1, Gang::All, vec![motion(2, Gang::One(SegmentId(1)), Vec::new())]);
        let outlined = |stage: u16| OutlineNode {
            hides_counts: false,
            id: NodeId(stage.into()),
            parent: None,
            stage,
            sites: 1,
            heading: String::new(),
            estimated_rows: 0.0,
            width: 0,
        };
        let outline: Vec<_> = (1..=outlined_nodes).map(outlined).collect();
        let mut stages = Stages::of(&root, &outline, Grid::new(2, None, SegmentId(0)), 0);
        stages.start_all();
        stages
    }

    fn states(stages: &Stages) -> Vec<StageState> {
        stages.iter().map(|stage| stage.state).collect()
    }

    fn rows(node: u32, rows: u64) -> NodeMetrics {
        NodeMetrics {
            node: NodeId(node),
            rows,
            busy_nanos: 0,
            peak_memory_bytes: 0,
            spilled_bytes: 0,
            rejected: 0,
            traffic: None,
        }
    }

    #[test]
    fn a_stage_finishes_when_its_own_sites_have_reported() {
        let mut stages = running_stages();
        stages.finish_site(SECOND);
        assert_eq!(states(&stages), [Running, Running, Finished]);
        stages.finish_site(FIRST);
        assert_eq!(states(&stages), [Running, Finished, Finished]);
        stages.end_all(false);
        assert_eq!(states(&stages), [Aborted, Finished, Finished]);
    }

    #[test]
    fn a_retry_restarts_every_stage_with_an_empty_report() {
        let mut stages = running_stages();
        stages.add_metrics(FIRST, &[rows(2, 5)]);
        stages.add_metrics(SECOND, &[rows(2, 3)]);
        stages.finish_site(SECOND);
        let actuals = stages.actuals()[&NodeId(2)];
        assert_eq!((actuals.rows, actuals.max_rows), (8, Some((5, FIRST))));

        stages.restart_all();
        assert_eq!(states(&stages), [Pending; 3]);
        assert!(stages.iter().all(|stage| stage.attempt == 1 && stage.report.finished_sites == 0));
        assert!(stages.actuals().is_empty());
    }

    #[test]
    fn a_running_query_keeps_nothing_that_is_not_in_its_outline() {
        let mut stages = running_stages_with_outline(1);
        stages.add_metrics(FIRST, &[rows(1, 1), rows(2, 1)]);
        assert_eq!(stages.iter().map(|stage| stage.id.0).collect::<Vec<_>>(), [0, 1]);
        assert_eq!(stages.actuals().into_keys().collect::<Vec<_>>(), [NodeId(1)]);
    }
}
