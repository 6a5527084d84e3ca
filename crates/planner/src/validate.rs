//! Checks a finished plan against what the executor takes for granted. Every plan is checked, in
//! release builds too, so that a mistake of the planner is an error and not a wrong answer.

use std::collections::{BTreeSet, HashMap};

use expr::Column;
use model::{MotionId, Result, SqlError};
use plan::logical::CteId;
use plan::physical::{Gang, HotKeys, JoinKind, Motion, Node, Operator, Plan, Routing};

use crate::dataflow;
use crate::scalar::{ColumnSet, ids};

pub fn validate(plan: &Plan) -> Result<()> {
    Validator::default().check(&plan.root, Gang::Coordinator)
}

#[derive(Default)]
struct Validator {
    motions: BTreeSet<MotionId>,
    spools: HashMap<CteId, (Gang, ColumnSet)>,
}

fn require(holds: bool, node: &Node, claim: &str) -> Result<()> {
    if holds {
        Ok(())
    } else {
        Err(SqlError::internal(format!("bad plan: {claim}")).detail(format!("{:?}", node.operator)))
    }
}

impl Validator {
    fn check(&mut self, node: &Node, gang: Gang) -> Result<()> {
        check_columns(node)?;
        self.check_sites(node, gang)?;
        for (position, input) in node.inputs.iter().enumerate() {
            let is_build_side = position == 1 && matches!(node.operator, Operator::Join(_));
            require(is_build_side || cap_of(input).is_none(), node, "a capped broadcast is a build side")?;
            let finds_hot_keys = matches!(hot_keys_of(input), Some(HotKeys::StayIfSeen { .. }));
            require(is_build_side || !finds_hot_keys, node, "hot keys are found by a build side")?;
            self.check(input, node.operator.input_gang(position, gang))?;
        }
        Ok(())
    }

    fn check_sites(&mut self, node: &Node, gang: Gang) -> Result<()> {
        let require = |holds: bool, claim: &str| require(holds, node, claim);
        match &node.operator {
            Operator::Fetch(fetch) => require(
                gang != Gang::Coordinator && is_at_home(&node.inputs[0], fetch.row_id, gang),
                "a row is fetched where it was scanned",
            ),
            Operator::Insert { replaces: Some(old), .. } => require(
                gang != Gang::Coordinator && is_at_home(&node.inputs[0], old.row_id, gang),
                "a row is updated where it was scanned",
            ),
            Operator::Scan(_) | Operator::Insert { .. } | Operator::Delete { .. } => {
                require(gang != Gang::Coordinator, "tables are on segments")
            }
            Operator::ClientData => require(gang == Gang::Coordinator, "the client is at the coordinator"),
            Operator::Checkpoint(_) => require(
                gang == Gang::Coordinator && node.columns == node.inputs[0].columns,
                "the coordinator keeps a checkpoint's rows as they come",
            ),
            Operator::SystemScan { .. } => require(gang == Gang::Coordinator, "the catalog is at the coordinator"),
            Operator::OnlyOn(_)
            | Operator::Prefilter(_)
            | Operator::Series { split: true, .. }
            | Operator::PiecewiseWindow(_)
            | Operator::RangePartition(_)
            | Operator::Coarsen(_) => require(gang == Gang::All, "all segments run it"),
            Operator::Aggregate { keys, partial: false, .. } if keys.is_empty() && gang == Gang::All => {
                require(!is_surely_spread(&node.inputs[0]), "an aggregate without keys sees all rows")
            }
            Operator::Motion(motion) => {
                require(self.motions.insert(motion.id), "motions have their own ids")?;
                match motion.routing {
                    Routing::Gather { .. } => {
                        require(gang != Gang::All, "a gather has one receiver, or one for each row")
                    }
                    Routing::Broadcast => Ok(()),
                    _ => require(gang == Gang::All, "all segments receive a redistribution"),
                }
            }
            Operator::Join(join) => {
                require(
                    join.keys.iter().all(|key| key.probe.ty().layout() == key.build.ty().layout()),
                    "keys have one layout",
                )?;
                let preserved: &[usize] = match join.kind {
                    JoinKind::Inner => &[],
                    JoinKind::Full => &[0, 1],
                    JoinKind::Right | JoinKind::RightSemi | JoinKind::RightAnti => &[1],
                    _ => &[0],
                };
                require(cap_of(&node.inputs[1]) == standby_of(&node.inputs[0]), "a capped broadcast has its standby")?;
                if let Some(HotKeys::StayIfSeen { exchange, .. }) = hot_keys_of(&node.inputs[1]) {
                    let probe = hot_keys_of(without_ctes(&node.inputs[0]));
                    let follows = matches!(probe, Some(HotKeys::BroadcastIfSeen { exchange: it }) if it == exchange);
                    require(follows && join.kind == JoinKind::Inner, "probe rows follow the build rows that stay")?;
                }
                let may_be_packed = gang == Gang::All
                    && !preserved.contains(&1)
                    && !join.keys.is_empty()
                    && join.keys.iter().all(|key| !key.nulls_equal);
                require(join.table_broadcast.is_none() || may_be_packed, "a table that is broadcast has strict keys")?;
                let is_repeated =
                    |side: &usize| is_copied(&node.inputs[*side]) && is_surely_spread(&node.inputs[1 - side]);
                require(!preserved.iter().any(is_repeated), "a preserved row is on one site")
            }
            Operator::With { cte, sites } => {
                self.spools.insert(*cte, (*sites, ids(&node.inputs[0].columns)));
                Ok(())
            }
            Operator::Recursive { cte, columns, distinct } => {
                self.spools.insert(*cte, (gang, ids(columns)));
                let mut moves = false;
                node.inputs[1].visit(&mut |node| moves |= matches!(node.operator, Operator::Motion(_)));
                require((gang != Gang::All || !distinct) && !moves, "a row of a recursion stays on one site")
            }
            Operator::CteScan { cte, columns } => {
                let is_kept = self.spools.get(cte).is_some_and(|(sites, kept)| {
                    (*sites == gang || *sites == Gang::All && gang != Gang::Coordinator)
                        && columns.iter().all(|(_, shared)| kept.contains(shared))
                });
                require(is_kept, "a CTE is read where it was kept")
            }
            Operator::Values { .. }
            | Operator::SplitFiles { .. }
            | Operator::ParseCopy(_)
            | Operator::ReadParquet { .. }
            | Operator::Series { .. }
            | Operator::Filter(_)
            | Operator::ApplyFilter { .. }
            | Operator::Project(_)
            | Operator::Aggregate { .. }
            | Operator::Window(_)
            | Operator::PartitionTopN(_)
            | Operator::Sort { .. }
            | Operator::Limit { .. }
            | Operator::UnionAll { .. } => Ok(()),
        }
    }
}

fn check_columns(node: &Node) -> Result<()> {
    let inputs: Vec<&[Column]> = node.inputs.iter().map(|input| input.columns.as_slice()).collect();
    require(dataflow::read(&node.operator).is_subset(&ids(&inputs.concat())), node, "what is read is produced")?;
    let offered = dataflow::offered(&node.operator, &inputs);
    let is_offered = node.columns.iter().all(|column| offered.contains(column));
    require(
        is_offered || matches!(node.operator, Operator::ClientData | Operator::SplitFiles { .. }),
        node,
        "what is output is produced",
    )?;
    if let Operator::UnionAll { columns } | Operator::Recursive { columns, .. } = &node.operator {
        let layouts = |columns: &[Column]| columns.iter().map(|column| column.ty.layout()).collect::<Vec<_>>();
        require(inputs.iter().all(|input| layouts(input) == layouts(columns)), node, "inputs match by position")?;
    }
    Ok(())
}

/// Whether the last motion that a row id went through, if any, could have taken it to the segment that made it.
fn is_at_home(node: &Node, row_id: Column, gang: Gang) -> bool {
    match &node.operator {
        Operator::Motion(motion) => matches!(motion.routing, Routing::Explicit(_)) || matches!(gang, Gang::One(_)),
        _ => node.inputs.iter().all(|input| !input.columns.contains(&row_id) || is_at_home(input, row_id, gang)),
    }
}

fn is_copied(node: &Node) -> bool {
    let Operator::Motion(Motion { routing, .. }) = &node.operator else { return false };
    matches!(
        routing,
        Routing::Broadcast
            | Routing::CappedBroadcast { .. }
            | Routing::Redistribute { hot: HotKeys::Broadcast(_) | HotKeys::BroadcastIfSeen { .. }, .. }
    )
}

/// The standby motion that a build side needs, if it is a capped broadcast.
fn cap_of(build: &Node) -> Option<MotionId> {
    match build.operator {
        Operator::Motion(Motion { routing: Routing::CappedBroadcast { standby, .. }, .. }) => Some(standby),
        _ => None,
    }
}

fn standby_of(probe: &Node) -> Option<MotionId> {
    match without_ctes(probe).operator {
        Operator::Motion(Motion { id, routing: Routing::Standby { .. }, .. }) => Some(id),
        _ => None,
    }
}

fn without_ctes(node: &Node) -> &Node {
    if let Operator::With { .. } = node.operator { without_ctes(&node.inputs[1]) } else { node }
}

fn hot_keys_of(node: &Node) -> Option<&HotKeys> {
    match &node.operator {
        Operator::Motion(Motion { routing: Routing::Redistribute { hot, .. }, .. }) => Some(hot),
        _ => None,
    }
}

fn is_surely_spread(node: &Node) -> bool {
    matches!(&node.operator, Operator::Motion(motion) if !matches!(motion.routing, Routing::Broadcast | Routing::Gather { .. }))
}
