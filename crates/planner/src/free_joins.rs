//! Finds the joins that are free to decide where they run while they run.
//!
//! A join may change its mind only if nothing above it depends on where its rows lie. It then may [cap a
//! broadcast](crate::capped_broadcast), spread the keys that prove hot, or give up a packed table without bringing its rows back.
//!
//! Invariant: a join is called free only if every operator between it and the next motion above is right with the
//! join's rows on any segments.

use model::{Result, Rule};
use plan::lookup::Sides;
use plan::physical::{Gang, HotKeys, Join, JoinKind, Motion, Node, Operator, Routing, TableFallback};

use crate::feedback::Trace;
use crate::finish::MotionIds;
use crate::{Environment, capped_broadcast};

/// The segments take a round of messages to agree on hot keys, so a join with fewer rows than this on each does not look for any.
const MIN_ROWS_FOR_HOT_KEYS: f64 = 20_000.0;
/// A key is hot once a sender has seen this many of its rows for each segment, and at least so many in all. The copies of
/// a probe row then cost less than its pairs do.
const HOT_ROWS_PER_SEGMENT: u32 = 16;
const MIN_HOT_ROWS: u32 = 128;

/// `nodes` counts the plan's nodes. The trace is left with only those caps that the plan allows.
pub fn apply(
    root: &mut Node,
    trace: &mut Trace,
    motions: &mut MotionIds,
    nodes: &mut u32,
    environment: &Environment,
) -> Result<()> {
    Visitor { trace, motions, nodes, environment }.visit(root, Gang::Coordinator, false)
}

struct Visitor<'a> {
    trace: &'a mut Trace,
    motions: &'a mut MotionIds,
    nodes: &'a mut u32,
    environment: &'a Environment<'a>,
}

impl Visitor<'_> {
    /// `may_lie_anywhere` says whether the operators above would be right with the node's rows on any segments.
    fn visit(&mut self, node: &mut Node, gang: Gang, may_lie_anywhere: bool) -> Result<()> {
        let is_free = may_lie_anywhere && gang == Gang::All;
        let mut has_whole_build = false;
        if let Some((_, planned)) = self.trace.joins.iter_mut().find(|(id, _)| *id == node.id) {
            has_whole_build = planned.has_whole_build;
            if let Some(cap) = planned.cap.take().filter(|_| is_free)
                && capped_broadcast::cap(node, cap, self.motions, self.nodes)?
            {
                planned.cap = Some(cap);
            }
        }
        self.add_table_fallback(node, is_free)?;
        if is_free {
            self.look_for_hot_keys(node)?;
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
                Operator::Join(_) => may_lie_anywhere && position == 0 && has_whole_build,
                _ => false,
            };
            self.visit(input, node.operator.input_gang(position, gang), input_may_lie_anywhere)?;
        }
        Ok(())
    }

    fn add_table_fallback(&mut self, node: &mut Node, is_free: bool) -> Result<()> {
        let Operator::Join(Join { table_broadcast: Some(table), .. }) = &mut node.operator else { return Ok(()) };
        if !self.environment.rules().is_enabled(Rule::TableBroadcastFallback) {
            return Ok(());
        }
        let cap = match self.environment.options.exaggeration {
            // No segment is then sent more rows than it would have moved.
            0 => (node.inputs[0].estimated_rows / f64::from(self.environment.segments)) as u64,
            // Tests want small tables to pass their caps.
            exaggeration => u64::from(exaggeration % 16),
        };
        let build = self.motions.take()?;
        let probe = self.motions.take()?;
        let back = (!is_free).then(|| self.motions.take()).transpose()?;
        table.fallback = Some(TableFallback { cap, build, probe, back });
        Ok(())
    }

    /// Only an inner join can do so, since a probe row then meets its matches on several segments.
    fn look_for_hot_keys(&mut self, node: &mut Node) -> Result<()> {
        let Environment { segments, options, .. } = *self.environment;
        let (Operator::Join(join @ Join { kind: JoinKind::Inner, .. }), [probe, build]) =
            (&node.operator, &mut node.inputs[..])
        else {
            return Ok(());
        };
        let is_large = build.estimated_rows >= MIN_ROWS_FOR_HOT_KEYS * f64::from(segments) || options.exaggeration != 0;
        if is_large
            && tries_all_pairs_of_a_hash(join, build)
            && let (Some(probe), Some(build)) = (unset_hot_keys(probe), unset_hot_keys(build))
            && self.environment.rules().is_enabled(Rule::ObservedHotKeys)
        {
            let exchange = self.motions.take()?;
            let usual = MIN_HOT_ROWS.max(HOT_ROWS_PER_SEGMENT * u32::from(segments));
            // Tests want small tables to have hot keys.
            *build = HotKeys::StayIfSeen { exchange, rows: if options.exaggeration == 0 { usual } else { 1 } };
            *probe = HotKeys::BroadcastIfSeen { exchange };
        }
        Ok(())
    }
}

/// Whether a probe row is tried against every row that the redistribution `build` hashes alike. If the join has further
/// keys, or looks its matches up, then a common hash makes few pairs, and copies of the probe rows would be all of the work.
fn tries_all_pairs_of_a_hash(join: &Join, build: &Node) -> bool {
    let Operator::Motion(Motion { routing: Routing::Redistribute { keys, .. }, .. }) = &build.operator else {
        return false;
    };
    let columns = build.column_ids();
    let sides = Sides(&|id| columns.contains(&id));
    let is_looked_up = |residual| sides.band(residual).is_some() || sides.keys_of_arms(residual).is_some();
    keys.len() == join.keys.len() && !join.residual.as_ref().is_some_and(is_looked_up)
}

/// The hot keys of a redistribution among all segments, if it has none.
fn unset_hot_keys(node: &mut Node) -> Option<&mut HotKeys> {
    match &mut node.operator {
        Operator::Motion(Motion {
            senders: Gang::All,
            routing: Routing::Redistribute { hot: hot @ HotKeys::None, .. },
            ..
        }) => Some(hot),
        _ => None,
    }
}
