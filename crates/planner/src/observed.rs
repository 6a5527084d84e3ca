//! Works out, from a few segments' observations of a running plan, what is known of its results' sizes and hot keys.
//!
//! A node's rows are its result's true size only once it has ended, and only if no run-time filter from a join above it has
//! thinned them. Otherwise they are a lower bound.
//!
//! For a node that is still running, that bound is the geometric mean of its rows so far and their extrapolation. Plain
//! extrapolation would be misled by rows that come in clusters, as a month's do in a table that is stored by date.

use std::collections::HashMap;

use itertools::Itertools;
use model::Site;
use plan::physical::{Gang, HotKeys, Node, NodeId, NodeObservation, Operator, Routing, RuntimeFilterId};
use plan::{BreakerKind, Flow};

use crate::explain::describe;
use crate::feedback::{Feedback, Guess, HotValues, RowBounds};
use crate::place::hot_fraction;
use crate::{Planned, cost};

/// The most hot keys that one redistribution is given, since each row is compared with each of them.
const MAX_HOT_KEYS: usize = 16;
/// A count in a sample is taken to be within this many standard deviations of its expected value.
const DEVIATIONS: f64 = 2.0;

/// What counts as a surprise.
#[derive(Clone, Copy)]
pub struct Sensitivity {
    /// The factor by which a size must differ from what was believed.
    ratio: f64,
    /// The rows, over all sites, that the larger of the two must reach.
    rows: f64,
    /// How often a hot key must occur in the samples.
    repeats: u32,
}

impl Sensitivity {
    pub const USUAL: Self = Self { ratio: 4.0, rows: 50_000.0, repeats: 8 };
    /// For tests on small tables.
    pub const HIGHEST: Self = Self { ratio: 1.5, rows: 0.0, repeats: 2 };
}

/// What a look at a running plan has shown.
pub struct Findings {
    /// What was known before, and all that has been observed.
    pub feedback: Feedback,
    /// A sentence for each estimate that was far off.
    pub surprises: Vec<String>,
    /// Roughly the nanoseconds of processor time that depend on those estimates.
    pub stakes: f64,
    /// The nanoseconds for which the busiest of the observed sites has worked.
    pub work_done: f64,
}

pub fn findings(
    planned: &Planned,
    known: &Feedback,
    observations: &[(Site, Vec<NodeObservation>)],
    sensitivity: Sensitivity,
) -> Findings {
    let work = |(_, nodes): &(Site, Vec<NodeObservation>)| nodes.iter().map(|node| node.busy_nanos as f64).sum::<f64>();
    let work_done = observations.iter().map(work).fold(0.0, f64::max);
    let mut walk = Walk {
        planned,
        sites: observations.iter().map(|(site, _)| *site).collect(),
        nodes: observations.iter().flat_map(|(_, nodes)| nodes).into_group_map_by(|observation| observation.node),
        sensitivity,
        findings: Findings { feedback: known.clone(), surprises: Vec::new(), stakes: 0.0, work_done },
    };
    walk.node(&planned.plan.root, Gang::Coordinator);
    walk.findings
}

struct Walk<'a> {
    planned: &'a Planned,
    sites: Vec<Site>,
    nodes: HashMap<NodeId, Vec<&'a NodeObservation>>,
    sensitivity: Sensitivity,
    findings: Findings,
}

/// How far a node has come, over all the sites that run it.
#[derive(Default)]
struct Progress {
    rows: f64,
    /// The share of its rows that it has output, as far as can be told.
    done: f64,
    /// The run-time filters that thin its rows, and come from joins above it.
    foreign_filters: Vec<RuntimeFilterId>,
}

impl Walk<'_> {
    fn node(&mut self, node: &Node, gang: Gang) -> Progress {
        let flow = node.operator.properties().flow;
        if flow == Flow::Recursive {
            // The nodes of its step count the rows of all rounds together.
            return Progress::default();
        }
        let inputs = node.inputs.iter().enumerate();
        let inputs = inputs.map(|(position, input)| self.node(input, node.operator.input_gang(position, gang)));
        let inputs = inputs.collect_vec();

        if node.is_standby() {
            return inputs.into_iter().next().unwrap_or_default();
        }

        let mut foreign_filters = inputs.iter().flat_map(|input| &input.foreign_filters).copied().collect_vec();
        foreign_filters.retain(|id| node.operator.runtime_filters().iter().all(|own| own.id != *id));
        match &node.operator {
            Operator::Scan(scan) => foreign_filters.extend(scan.runtime_filters.iter().map(|(id, _)| *id)),
            Operator::ApplyFilter { id, .. } => foreign_filters.push(*id),
            Operator::Join(_) => {
                node.inputs.iter().for_each(|input| self.find_hot_keys(input));
                self.note_passed_cap(node);
            }
            _ => {}
        }
        let (Some(seen), Some(rows)) = (self.nodes.get(&node.id), self.rows_so_far(node, gang)) else {
            return Progress { foreign_filters, ..Progress::default() };
        };
        let reported = seen.iter().map(|it| it.done).sum::<f64>() / self.observers(gang);
        let has_ended = reported >= 1.0;
        let done = match flow {
            _ if has_ended || matches!(node.operator, Operator::Scan(_)) => reported,
            Flow::HashJoin | Flow::Prefilter => inputs[0].done,
            Flow::Spool(_) => inputs[1].done,
            Flow::Streaming if !inputs.is_empty() => inputs.iter().map(|it| it.done).sum::<f64>() / inputs.len() as f64,
            Flow::Breaker(BreakerKind::Window) => rows / inputs[0].rows.max(1.0),
            Flow::Breaker(_) => rows / node.estimated_rows.min(inputs[0].rows).max(1.0),
            _ => rows / node.estimated_rows.max(1.0),
        };
        let done = done.min(1.0);
        let bounds = if has_ended && foreign_filters.is_empty() {
            RowBounds::between(rows, rows)
        } else if let Some(sampled) = self.sampled_size(node, seen) {
            RowBounds::between(sampled.least.max(rows), sampled.most)
        } else {
            RowBounds::between(if done > 0.0 { rows / done.sqrt() } else { rows }, f64::INFINITY)
        };
        self.note_size(node, gang, bounds);
        Progress { rows, done, foreign_filters }
    }

    /// The number of observed sites that are in `gang`.
    fn observers(&self, gang: Gang) -> f64 {
        self.sites.iter().filter(|site| self.planned.plan.grid.contains(gang, **site)).count() as f64
    }

    /// Takes the observed sites of `gang` to stand for all of its sites.
    fn rows_so_far(&self, node: &Node, gang: Gang) -> Option<f64> {
        let rows: f64 = self.nodes.get(&node.id)?.iter().map(|it| it.rows as f64).sum();
        let observers = self.observers(gang);
        (observers > 0.0).then(|| rows / observers * f64::from(self.planned.plan.grid.size(gang)))
    }

    /// Returns the size of a scan over all segments, if it was sampled.
    fn sampled_size(&self, node: &Node, seen: &[&NodeObservation]) -> Option<RowBounds> {
        let (_, guess) = self.planned.trace.guessed_scans.iter().find(|(scan, _)| *scan == node.id)?;
        let samples = seen.iter().filter_map(|observation| observation.sample).collect_vec();
        let tried: f64 = samples.iter().map(|sample| sample.tried as f64).sum();
        let passed: f64 = samples.iter().map(|sample| sample.passed as f64).sum();
        let is_widespread = 2 * samples.iter().filter(|sample| sample.passed > 0).count() > samples.len();
        if tried == 0.0 || *guess == Guess::Clustered && !is_widespread {
            return None;
        }
        let population = samples.iter().map(|sample| sample.population as f64).sum::<f64>() / samples.len() as f64;
        let scale = f64::from(self.planned.plan.grid.segments()) * population / tried;
        let error = DEVIATIONS * passed.max(1.0).sqrt();
        Some(RowBounds::between((passed - error) * scale, (passed + error) * scale))
    }

    /// Records the size of a node's result. `bounds` count the rows of every copy of it.
    fn note_size(&mut self, node: &Node, gang: Gang, bounds: RowBounds) {
        let Some(&(result, estimate)) = self.planned.trace.results.get(&node.id) else { return };
        let copies = node.estimated_rows / estimate;
        let mut bounds = RowBounds::between(bounds.least / copies, bounds.most / copies);
        let known = self.findings.feedback.rows_of(result);
        if let Some(known) = known.filter(|known| bounds.least <= known.most && known.least <= bounds.most) {
            bounds = RowBounds::between(known.least.max(bounds.least), known.most.min(bounds.most));
        }
        self.findings.feedback.rows.insert(result, bounds);

        let believed = known.map_or(estimate, |known| known.correct(estimate));
        let corrected = bounds.correct(believed);
        let larger = believed.max(corrected);
        if larger >= self.sensitivity.ratio * believed.min(corrected) && larger * copies >= self.sensitivity.rows {
            let how = match bounds {
                RowBounds { least, most } if least == most => "",
                RowBounds { most: f64::INFINITY, .. } => "at least ",
                _ => "about ",
            };
            let name = describe(self.planned, node, gang);
            self.findings.surprises.push(format!("{name} has {how}{corrected:.0} rows, not {estimate:.0}"));
            self.findings.stakes += cost::ROW_AHEAD * larger * copies;
        }
    }

    /// A broadcast can pass its cap although it is the best plan, if one sender has most of its rows.
    fn note_passed_cap(&mut self, join: &Node) {
        let feedback = &mut self.findings.feedback;
        let probe = &join.inputs[0];
        if probe.is_standby()
            && self.nodes.contains_key(&probe.id)
            && let Some((_, choice)) = self.planned.trace.joins.iter().find(|(node, _)| *node == join.id)
            && !feedback.has_passed_cap(choice.tree, choice.sets)
        {
            feedback.passed_caps.push(*choice);
            let name = describe(self.planned, join, Gang::All);
            self.findings.surprises.push(format!("the broadcast for {name} has passed its cap"));
            self.findings.stakes += cost::ROW_AHEAD * probe.estimated_rows;
        }
    }

    /// Looks at one input of a join, in case it is a redistribution that was planned without hot keys.
    fn find_hot_keys(&mut self, node: &Node) {
        let Operator::Motion(motion) = &node.operator else { return };
        let Routing::Redistribute { keys, hot } = &motion.routing else { return };
        if matches!(hot, HotKeys::Stay(_) | HotKeys::Broadcast(_)) {
            return;
        }
        let Some(seen) = self.nodes.get(&node.id) else { return };
        // The rows are counted where they are sent, since a hot key may take most of them to a site that is not observed.
        let sent = self.rows_so_far(&node.inputs[0], motion.senders).unwrap_or(0.0);
        if sent < self.sensitivity.rows || self.findings.feedback.hot_values.iter().any(|hot| hot.keys == *keys) {
            return;
        }
        let sampled: f64 = seen.iter().map(|it| f64::from(it.sampled_keys)).sum();
        let segments = self.planned.plan.grid.segments().into();
        let least = f64::from(self.sensitivity.repeats).max(sampled * hot_fraction(segments));
        let counts = seen.iter().flat_map(|it| it.repeated_keys.iter().copied()).into_grouping_map().sum();
        let hot = counts.into_iter().filter(|(_, count)| f64::from(*count) >= least);
        let hottest = hot.k_largest_by_key(MAX_HOT_KEYS, |(hash, count)| (*count, *hash));
        let shares = hottest.map(|(hash, count)| (hash, f64::from(count) / sampled)).collect_vec();
        if let Some((_, largest)) = shares.first() {
            let name = describe(self.planned, node, Gang::All);
            self.findings.surprises.push(format!("{name} has one key in {:.1}% of its rows", 100.0 * largest));
            self.findings.stakes += cost::ROW_AHEAD * sent;
            self.findings.feedback.hot_values.push(HotValues { keys: keys.clone(), shares });
        }
    }
}
