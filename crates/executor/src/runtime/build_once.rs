//! Runs the build phase of a join whose table is made on one segment, and the join that takes its place if that fails.
//!
//! The head has all the build rows by then. If they are too many to broadcast, it redistributes them, and the probe side
//! is redistributed to meet them. If the plan relies on where the probe rows lay, the result is sent back there:
//!
//! ```text
//!   Join                    Motion to origin
//!     probe          →        Join
//!     Broadcast                 Redistribute ← Project (origin = this segment) ← probe
//!       build                   Redistribute ← the rows that the head has kept
//! ```
//!
//! Each segment makes this *substitute* for itself, so the plan's usual way has no motion and no column for its sake.
//!
//! Invariant: all segments learn from the head's stream whether to substitute, and number the new motions alike. The
//! coordinator has no part in those motions, and is not told.

use std::sync::Arc;

use expr::{Column, ColumnId, Expr};
use futures::future::try_join;
use model::{MotionId, Result, Rule, Site, Type, Value};
use plan::logical::CteId;
use plan::physical::{
    Gang, HotKeys, Join, JoinKey, Motion, Node, NodeId, Operator, Routing, TableBroadcast, TableFallback,
};

use crate::operators::join::{self, BuiltOnce};
use crate::operators::motion;
use crate::runtime::phases::{Phase, Sink};
use crate::runtime::run::{Prepared, Run};
use crate::stream;

/// No plan has so many columns that it uses this id.
const ORIGIN: Column = Column { id: ColumnId(u32::MAX), ty: Type::Int4 };

impl Run {
    /// Runs the build phase of the join `node`, whose rows are gathered at the head instead of being broadcast.
    pub async fn build_once(self: &Arc<Self>, node: &Node, plan: TableBroadcast, width: usize) -> Result<()> {
        let local = &self.local;
        let build = &node.inputs[1];
        let Operator::Motion(broadcast) = &build.operator else { unreachable!("the table's rows are broadcast") };
        let gather = Motion { routing: Routing::Gather { merge: Vec::new() }, ..*broadcast };
        let head = Gang::One(local.grid.head());
        let feeders = self.feed_motion(build, &gather, head, width);
        let Site::Segment(here) = local.here else { return feeders.await };
        let mut gathered = None;
        if local.grid.contains(head, local.here) {
            let rows = motion::receive(local, build, &gather, head, 1)?.remove(0);
            gathered = Some(local.meter(build).watch(stream::sharing_state(rows)));
        }
        let builder = self.builder(node, Gang::All, width)?;
        let arranged = builder.arranged_columns();
        let (fallback, rows) = match try_join(feeders, join::build_once(local, node, plan, builder, gathered)).await?.1
        {
            BuiltOnce::Whole(built) => return self.complete_build(node, built).await,
            BuiltOnce::TooManyRows { fallback, rows } => (fallback, rows),
        };
        local.context.rules.record(Rule::TableBroadcastFallback);
        let origin = Expr::Literal(Value::Int(here.0.into()), ORIGIN.ty);
        let join = redistributed(node, fallback, head, arranged, fallback.back.map(|_| origin));
        let build = &join.inputs[1];
        self.prepared.lock().extend(rows.map(|rows| (build.inputs[0].id, Prepared::Spool(rows))));
        self.run_phases(vec![Phase { input: build, gang: Gang::All, sink: Sink::Build(&join) }]).await?;
        let substitute = match fallback.back {
            Some(back) => moved(join, back, Gang::All, Routing::Explicit(ORIGIN), node.columns.clone()),
            None => join,
        };
        self.substitutes.lock().insert(node.id, Arc::new(substitute));
        Ok(())
    }

    /// Returns what runs in the place of `node`, if it is a join that has given up its packed table.
    pub fn substitute_for(&self, node: &Node) -> Option<Arc<Node>> {
        node.table_broadcast().and_then(|_| self.substitutes.lock().get(&node.id).cloned())
    }
}

/// The join `node` with both sides redistributed. Its build rows are in a spool on `head`, with these columns and keys.
/// With an `origin`, it outputs that too.
fn redistributed(
    node: &Node,
    fallback: TableFallback,
    head: Gang,
    (kept_columns, kept_keys): (Vec<Column>, Vec<Column>),
    origin: Option<Expr>,
) -> Node {
    let (Operator::Join(join), [probe, build]) = (&node.operator, &node.inputs[..]) else {
        unreachable!("it is a join")
    };
    let mut probe = probe.clone();
    let mut columns = node.columns.clone();
    if let Some(origin) = origin {
        columns.push(ORIGIN);
        probe = Node {
            id: input_id(fallback.probe),
            operator: Operator::Project(vec![(ORIGIN, origin)]),
            columns: [&probe.columns[..], &[ORIGIN]].concat(),
            estimated_rows: probe.estimated_rows,
            inputs: vec![probe],
        };
    }
    let kept = Node {
        id: input_id(fallback.build),
        operator: Operator::CteScan { cte: CteId(0), columns: kept_columns.iter().map(|it| (*it, it.id)).collect() },
        columns: kept_columns,
        estimated_rows: build.inputs[0].estimated_rows,
        inputs: Vec::new(),
    };
    let key = |(key, kept): (&JoinKey, Column)| JoinKey { build: kept.into(), ..key.clone() };
    let keys: Vec<_> = join.keys.iter().zip(kept_keys).map(key).collect();
    let redistribute = |input: Node, id, senders, keys| {
        let columns = input.columns.clone();
        moved(input, id, senders, Routing::Redistribute { keys, hot: HotKeys::None }, columns)
    };
    let inputs = vec![
        redistribute(probe, fallback.probe, Gang::All, keys.iter().map(|key| key.probe.clone()).collect()),
        redistribute(kept, fallback.build, head, keys.iter().map(|key| key.build.clone()).collect()),
    ];
    // The filters were planned for a build side that is whole on every site. The plan's own join tells of emptiness.
    let join =
        Join { keys, runtime_filters: Vec::new(), emptiness_exchange: None, table_broadcast: None, ..join.clone() };
    Node { id: node.id, operator: Operator::Join(join), inputs, columns, estimated_rows: node.estimated_rows }
}

fn moved(input: Node, id: MotionId, senders: Gang, routing: Routing, columns: Vec<Column>) -> Node {
    Node {
        id: NodeId(input_id(id).0 - 1),
        operator: Operator::Motion(Motion { id, senders, routing }),
        estimated_rows: input.estimated_rows,
        inputs: vec![input],
        columns,
    }
}

/// New nodes are numbered from the top down, two for each motion: its input, and itself.
fn input_id(motion: MotionId) -> NodeId {
    NodeId(u32::MAX - 2 * u32::from(motion.0))
}
