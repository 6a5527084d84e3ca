//! Plans a statement to run without the segments that have no copy up, if it needs none of their rows.
//!
//! Those segments are *absent*: they run no stage, and the others neither send them anything nor wait for them. A row that would
//! have to go to one fails the statement with 57P03.
//!
//! Invariant: an absent segment would have added nothing to the result. No row that it stores can matter, which [`homes`] proves,
//! and the plan gives it no other part: no share of a series or a file, no copy to change, no step in a relay or an exchange.

mod homes;

use model::{Result, Rule, Rules, SegmentId};
use plan::physical::{Gang, HotKeys, Operator, Routing};

use crate::{Environment, Options, Planned, Rewritten, plan_rewritten};

/// These have the segments agree on something, or pass on each other's rows.
const RULES_THAT_NEED_EVERY_SEGMENT: [Rule; 12] = [
    Rule::AntiJoinPrefilter,
    Rule::CappedBroadcast,
    Rule::HashedTableBroadcast,
    Rule::HostRouting,
    Rule::ObservedHotKeys,
    Rule::PercentileCoarsening,
    Rule::PiecewiseWindow,
    Rule::PredicateTransfer,
    Rule::ProbeSideSkipping,
    Rule::RuntimeKeyFilter,
    Rule::RuntimeRangeFilter,
    Rule::TableBroadcast,
];

/// Returns the usual plan unless that would use one of the `lost` segments, which are in order, and another need not.
pub fn plan_around(query: Rewritten, environment: &Environment, lost: &[SegmentId]) -> Result<Planned> {
    if lost.is_empty() || homes::may_read_from(query.root(), environment.segments, lost) {
        return plan_rewritten(query, environment);
    }
    let usual = plan_rewritten(query.clone(), environment)?;
    if !usual.plan.participants().iter().any(|segment| lost.contains(segment)) {
        return Ok(usual);
    }
    let disabled = environment.rules().disabled().union(RULES_THAT_NEED_EVERY_SEGMENT.into_iter().collect());
    let context = &expr::Context { rules: Rules::without(disabled), ..environment.context.clone() };
    let options = Options { grid_width: Some(1), checkpointing: None, ..environment.options };
    let planned = plan_rewritten(query, &Environment { context, options, ..*environment })?;
    let mut can_do_without = true;
    planned.plan.root.visit(&mut |node| can_do_without &= can_run_without(&node.operator, lost));
    Ok(if can_do_without { Planned { absent: lost.to_vec(), ..planned } } else { usual })
}

fn can_run_without(operator: &Operator, absent: &[SegmentId]) -> bool {
    let can_gang = |gang: &Gang| match gang {
        Gang::Coordinator | Gang::All => true,
        Gang::One(segment) => !absent.contains(segment),
        Gang::Hubs => false,
    };
    match operator {
        Operator::Motion(motion) => can_gang(&motion.senders) && is_plain(&motion.routing),
        Operator::With { sites, .. } => can_gang(sites),
        Operator::OnlyOn(segment) => !absent.contains(segment),
        Operator::Series { split, .. } => !split,
        Operator::Join(join) => {
            join.runtime_filters.is_empty() && join.emptiness_exchange.is_none() && join.table_broadcast.is_none()
        }
        Operator::Delete { table, .. } | Operator::Insert { table, .. } => {
            !table.is_replicated && table.export.is_none()
        }
        Operator::Scan(_)
        | Operator::Fetch(_)
        | Operator::SystemScan { .. }
        | Operator::Values { .. }
        | Operator::Filter(_)
        | Operator::Project(_)
        | Operator::Aggregate { .. }
        | Operator::Window(_)
        | Operator::PartitionTopN(_)
        | Operator::Sort { .. }
        | Operator::Limit { .. }
        | Operator::UnionAll { .. }
        | Operator::CteScan { .. }
        | Operator::Recursive { .. } => true,
        Operator::ClientData
        | Operator::SplitFiles { .. }
        | Operator::ParseCopy(_)
        | Operator::ReadParquet { .. }
        | Operator::Prefilter(_)
        | Operator::ApplyFilter { .. }
        | Operator::RangePartition(_)
        | Operator::PiecewiseWindow(_)
        | Operator::Coarsen(_)
        | Operator::Checkpoint(_) => false,
    }
}

fn is_plain(routing: &Routing) -> bool {
    match routing {
        Routing::Gather { .. }
        | Routing::Broadcast
        | Routing::RoundRobin
        | Routing::Explicit(_)
        | Routing::Narrow { .. } => true,
        Routing::Redistribute { hot, .. } => matches!(hot, HotKeys::None),
        Routing::CappedBroadcast { .. } | Routing::Standby { .. } => false,
    }
}
