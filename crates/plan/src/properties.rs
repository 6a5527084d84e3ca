//! What the planner and the executor must know about each operator.
//!
//! [`Operator::properties`] and [`Logical::properties`] name every operator, so a new one does not compile until it has
//! been given its own.

use crate::logical::Logical;
use crate::physical::{Gang, Node, Operator};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Properties {
    pub flow: Flow,
    /// Whether it changes a table, and so must be read to its end even if nobody wants its rows.
    pub writes: bool,
    /// Whether its output has the order of its only input.
    pub keeps_order: bool,
    /// Whether a row id that it outputs is still on the segment that holds the row, and the row is still there.
    pub keeps_row_ids_local: bool,
    /// Whether it uses the network, the store or a session, rather than only what belongs to its query.
    /// The memory guard does not unwind such an operator.
    pub shares_state: bool,
    /// Whether, in a recursion's step, it may output other rows in each round although its inputs do not.
    pub varies_between_rounds: bool,
}

/// When an operator reads its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// It reads its inputs, if it has any, while it outputs rows.
    Streaming,
    /// It reads all of its second input first, and then streams its first.
    HashJoin,
    /// It reads all of its second input first and keeps only a run-time filter of it, and then streams its first.
    Prefilter,
    /// It reads all of its input before it outputs anything.
    Breaker(BreakerKind),
    /// These sites store all of its first input, and then it streams its second.
    Spool(Gang),
    /// It streams its first input, and runs its second by itself, once for each round.
    Recursive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BreakerKind {
    Aggregate,
    Sort,
    Window,
    PiecewiseWindow,
    RangePartition,
    Coarsen,
    Checkpoint,
}

impl Operator {
    pub fn properties(&self) -> Properties {
        let plain = Properties {
            flow: Flow::Streaming,
            writes: false,
            keeps_order: false,
            keeps_row_ids_local: true,
            shares_state: false,
            varies_between_rounds: false,
        };
        let breaker = |kind| Properties { flow: Flow::Breaker(kind), ..plain };
        match self {
            // Scans and loads reach the store only through calls that the memory guard never refuses.
            Operator::Scan(scan) => Properties { varies_between_rounds: !scan.runtime_filters.is_empty(), ..plain },
            Operator::ParseCopy(_) | Operator::ReadParquet { .. } => plain,
            Operator::CteScan { .. } => Properties { varies_between_rounds: true, ..plain },
            Operator::Values { .. }
            | Operator::SplitFiles { .. }
            | Operator::Series { .. }
            | Operator::Aggregate { partial: true, .. }
            | Operator::PartitionTopN(_)
            | Operator::UnionAll { .. }
            | Operator::OnlyOn(_) => plain,
            Operator::SystemScan { .. } | Operator::ClientData => Properties { shares_state: true, ..plain },
            Operator::Filter(_) | Operator::Project(_) | Operator::Limit { .. } | Operator::Fetch(_) => {
                Properties { keeps_order: true, ..plain }
            }
            Operator::Join(_) => Properties { flow: Flow::HashJoin, ..plain },
            Operator::Prefilter(_) => Properties { flow: Flow::Prefilter, ..plain },
            Operator::ApplyFilter { .. } => Properties { keeps_order: true, varies_between_rounds: true, ..plain },
            Operator::Aggregate { partial: false, .. } => breaker(BreakerKind::Aggregate),
            Operator::Sort { .. } => breaker(BreakerKind::Sort),
            Operator::Window(_) => breaker(BreakerKind::Window),
            // These use the network only between their phase and their output.
            Operator::PiecewiseWindow(_) => breaker(BreakerKind::PiecewiseWindow),
            Operator::RangePartition(_) => breaker(BreakerKind::RangePartition),
            Operator::Coarsen(_) => breaker(BreakerKind::Coarsen),
            Operator::Checkpoint(_) => {
                Properties { keeps_row_ids_local: false, shares_state: true, ..breaker(BreakerKind::Checkpoint) }
            }
            Operator::With { sites, .. } => Properties { flow: Flow::Spool(*sites), ..plain },
            Operator::Recursive { .. } => Properties { flow: Flow::Recursive, shares_state: true, ..plain },
            Operator::Motion(_) => Properties { keeps_row_ids_local: false, shares_state: true, ..plain },
            Operator::Insert { .. } => Properties { writes: true, shares_state: true, ..plain },
            Operator::Delete { .. } => {
                Properties { writes: true, keeps_row_ids_local: false, shares_state: true, ..plain }
            }
        }
    }
}

impl Node {
    /// The inputs whose rows flow through this node in the phase in which it outputs.
    pub fn streamed_inputs(&self) -> &[Node] {
        match self.operator.properties().flow {
            Flow::Streaming => &self.inputs,
            Flow::HashJoin | Flow::Prefilter | Flow::Recursive => &self.inputs[..1],
            Flow::Spool(_) => &self.inputs[1..],
            Flow::Breaker(_) => &[],
        }
    }

    /// Whether reading this node's rows changes a table.
    pub fn writes_when_read(&self) -> bool {
        self.operator.properties().writes || self.streamed_inputs().iter().any(Node::writes_when_read)
    }
}

/// What is true of a logical node itself, apart from its expressions and its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogicalProperties {
    /// Whether it changes a table, and so must run even if nobody wants its rows.
    pub writes: bool,
    /// Whether it may output a row although no input gives it one.
    pub makes_rows_from_none: bool,
}

impl Logical {
    pub fn properties(&self) -> LogicalProperties {
        let plain = LogicalProperties { writes: false, makes_rows_from_none: false };
        match self {
            Logical::Scan(_)
            | Logical::SystemScan(_)
            | Logical::Values { .. }
            | Logical::CopyIn(_)
            | Logical::CteScan { .. }
            | Logical::GroupingSets { .. } => LogicalProperties { makes_rows_from_none: true, ..plain },
            Logical::Aggregate { keys, .. } => LogicalProperties { makes_rows_from_none: keys.is_empty(), ..plain },
            Logical::Join { .. }
            | Logical::Series { .. }
            | Logical::Filter { .. }
            | Logical::Project { .. }
            | Logical::Window { .. }
            | Logical::Sort { .. }
            | Logical::Limit { .. }
            | Logical::Barrier { .. }
            | Logical::UnionAll { .. }
            | Logical::With { .. }
            | Logical::Recursive { .. } => plain,
            Logical::Insert { .. } | Logical::Delete { .. } => LogicalProperties { writes: true, ..plain },
        }
    }
}
