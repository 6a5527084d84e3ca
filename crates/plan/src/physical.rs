//! How and where a statement is computed.
//!
//! Every site that takes part gets the whole tree. [`Motion`]s cut it into stages: what lies under a motion runs
//! on that motion's senders, and the root runs on the coordinator. All sites go through the stages in one order,
//! each join's build side before its probe side, so none waits for rows that another has not begun to make.

use expr::system::Allowed;
use expr::{Aggregate, Column, ColumnId, Expr, SortKey};
use model::catalog::{Partitioning, TableColumn};
use model::{ColumnNumber, MotionId, SegmentId, Since, Site, SqlError, StorageId};

use crate::logical::{Check, CopyIn, CteId, ScanColumn, Series, SystemScan};
use crate::{Checkpoint, CopyOptions, Export, Grid, LoadFile, Window};

#[derive(Clone, Debug)]
pub struct Plan {
    /// Its columns are the statement's outputs, in order.
    pub root: Node,
    /// The cluster's segments, and which of them talk to each other.
    pub grid: Grid,
    /// Roughly the nanoseconds of processor time that all sites spend together. Admission sorts by it.
    pub cost: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u32);

#[derive(Clone, Debug)]
pub struct Node {
    pub id: NodeId,
    pub operator: Operator,
    pub inputs: Vec<Node>,
    /// The columns that the node outputs: any subset of its operator's columns, in any order. The operator need not
    /// compute the others.
    pub columns: Vec<Column>,
    /// Over all the sites that run it.
    pub estimated_rows: f64,
}

/// Operators keep no order unless they say so. `Filter`, `Project` and `Limit` keep their input's.
#[derive(Clone, Debug)]
pub enum Operator {
    Scan(Scan),
    Fetch(Fetch),
    /// On the coordinator. It may leave out rows whose values are not `allowed`.
    SystemScan {
        scan: SystemScan,
        allowed: Allowed,
    },
    /// Every site that runs it outputs all the rows, in order.
    Values {
        columns: Vec<Column>,
        rows: Vec<Vec<Expr>>,
    },
    /// On the coordinator: what the client sends to a COPY, cut at the ends of rows. Its columns are the `Int8`
    /// number of a piece's first line, the piece as `Bytea`, and a NULL for the name of its file.
    ClientData,
    /// Each segment cuts the files of which it is the reader into pieces like those of `ClientData`.
    SplitFiles {
        files: Vec<LoadFile>,
        options: CopyOptions,
    },
    /// Turns such pieces into rows.
    ParseCopy(CopyIn),
    /// Each segment decodes its share of the Parquet files' row groups.
    ReadParquet {
        files: Vec<LoadFile>,
        copy: CopyIn,
    },
    /// With `split`, every segment has the same input and makes only its share of the values, in interleaved blocks.
    Series {
        series: Series,
        split: bool,
    },
    Filter(Expr),
    /// Adds columns to its input's.
    Project(Vec<(Column, Expr)>),
    /// Inputs: the probe side, then the build side.
    Join(Join),
    /// Inputs: the rows that it passes on, then a source of keys. The source is read first, and makes a run-time filter
    /// for the first input. It runs on all segments.
    Prefilter(Prefilter),
    /// Tests rows that no scan could, such as those with a computed key, against a run-time filter. It keeps their order.
    ApplyFilter {
        id: RuntimeFilterId,
        key: Vec<Expr>,
    },
    /// Has the keys and the aggregates. Without keys it outputs one row, even for no input.
    ///
    /// A `partial` one may output a group many times, and so never spills; its aggregates are all decomposable.
    Aggregate {
        keys: Vec<Column>,
        aggregates: Vec<(Column, Aggregate)>,
        partial: bool,
    },
    /// Needs each partition whole on one site, in any order.
    Window(Window),
    PartitionTopN(PartitionTopN),
    RangePartition(RangePartition),
    PiecewiseWindow(PiecewiseWindow),
    Coarsen(Coarsen),
    /// Outputs in order. With a `limit`, only that many rows are wanted.
    Sort {
        keys: Vec<SortKey>,
        limit: Option<u64>,
    },
    /// Counts on each site by itself.
    Limit {
        offset: u64,
        limit: Option<u64>,
    },
    /// Each input's columns become `columns` by position.
    UnionAll {
        columns: Vec<Column>,
    },
    /// Inputs: the definition, which is run first on `sites` and kept there; then the body, which it outputs.
    With {
        cte: CteId,
        sites: Gang,
    },
    /// Reads what this site kept, or the last round of the enclosing `Recursive`.
    CteScan {
        cte: CteId,
        columns: Vec<(Column, ColumnId)>,
    },
    /// Inputs: the seed and the step, whose columns become `columns` by position. It runs on one site, and the
    /// step has no motion: whatever else that reads was brought here by a `With`.
    Recursive {
        cte: CteId,
        columns: Vec<Column>,
        distinct: bool,
    },
    Motion(Motion),
    Checkpoint(Checkpoint),
    /// Runs its input to the end on every site, and outputs it only on this one: one copy of replicated rows.
    OnlyOn(SegmentId),
    /// Runs on the segment that holds each row, and drops rows that this statement has already deleted, or fails
    /// on one if it has an error for that.
    Delete {
        table: TableRef,
        row_id: Column,
        if_repeated: Option<SqlError>,
    },
    /// Runs on the segment where each row belongs, and passes its input on.
    Insert {
        table: TableRef,
        values: Vec<(ColumnNumber, Column)>,
        checks: Vec<Check>,
        replaces: Option<Replaces>,
    },
}

/// Has an `Insert` take the columns that it is not given from stored rows, which a `Delete` beneath it deletes.
#[derive(Clone, Debug)]
pub struct Replaces {
    pub row_id: Column,
    /// All of the table's.
    pub columns: Vec<TableColumn>,
}

#[derive(Clone, Debug)]
pub struct TableRef {
    pub name: String,
    pub partitioning: Partitioning,
    /// The table is stored on this many segments, counting from segment 0. The others hold none of its rows.
    pub segments: u16,
    pub is_replicated: bool,
    /// The columns on which new files must have Bloom filters.
    pub indexed: Vec<ColumnNumber>,
    /// Where inserted rows go, if not to its partitions.
    pub export: Option<Box<Export>>,
    /// Present if only its newest rows are to be read.
    pub since: Option<Since>,
}

impl TableRef {
    /// An ordinary table on every segment.
    pub fn ordinary(name: &str, storage: StorageId) -> Self {
        Self {
            name: name.to_owned(),
            partitioning: Partitioning::single(storage),
            segments: u16::MAX,
            is_replicated: false,
            indexed: Vec::new(),
            export: None,
            since: None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub table: TableRef,
    pub alias: String,
    /// Those that are output, and those that only filters need.
    pub columns: Vec<(Column, ScanColumn)>,
    /// Conjuncts, in the order in which to try them.
    pub filters: Vec<Expr>,
    pub runtime_filters: Vec<(RuntimeFilterId, Vec<ColumnId>)>,
}

/// Adds stored columns to rows that have a row id in their place, and keeps the rows' order. It runs on the segment whose
/// scan made the id. A NULL id gets NULLs.
#[derive(Clone, Debug)]
pub struct Fetch {
    pub table: TableRef,
    pub alias: String,
    pub row_id: Column,
    pub columns: Vec<(Column, TableColumn)>,
}

/// Drops some of the rows that cannot be among the first of their partition. It may let any row through.
#[derive(Clone, Debug)]
pub struct PartitionTopN {
    pub partition_by: Vec<Expr>,
    /// The first of the keys that rows are ranked by.
    pub sort_key: SortKey,
    /// At least 1.
    pub last_rank: u8,
    /// Whether rows that tie count as one.
    pub is_dense: bool,
}

/// How the segments cut the largest partitions into *pieces*, which are ranges of the sort keys. They choose the cuts
/// together, from a sample of their rows. No key is volatile.
#[derive(Clone, Debug)]
pub struct Ranges {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    /// Pieces are made about this large or larger. It is at least 1.
    pub min_piece_rows: u32,
    /// The motion by which samples are gathered and cuts are shared.
    pub exchange: MotionId,
}

/// On all segments: adds two `Int4` columns, for the motion and the [`PiecewiseWindow`] above it.
#[derive(Clone, Debug)]
pub struct RangePartition {
    pub ranges: Ranges,
    pub piece: Column,
    /// It is the same for all rows of a piece, and for all rows of a partition that is not cut.
    pub segment: Column,
    /// Whether rows with equal keys may be in different pieces.
    pub may_part_peers: bool,
    /// The window's [`Window::edge_rows`]. The more there are, the fewer pieces are made.
    pub edge_rows: u32,
}

/// On all segments: a window over rows that are where a [`RangePartition`] sent them.
#[derive(Clone, Debug)]
pub struct PiecewiseWindow {
    pub window: Window,
    pub piece: Column,
    /// The motion by which the segments share the summaries of their pieces.
    pub exchange: MotionId,
}

/// On all segments: adds a column that has the same percentiles in each partition as the one sort key, which is
/// ascending. In a large partition it has far fewer distinct values.
#[derive(Clone, Debug)]
pub struct Coarsen {
    pub ranges: Ranges,
    pub coarse: Column,
    /// The percentiles that must not change.
    pub fractions: Vec<f64>,
    /// The motion by which the segments add up their counts of each piece's values.
    pub count_exchange: MotionId,
}

impl Ranges {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.partition_by.iter().chain(self.order_by.iter().map(|key| &key.expr))
    }
}

/// A summary of a join's build keys, with which scans on its probe side drop rows that cannot match.
/// It may let any row through, so a scan is free to ignore it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RuntimeFilterId(pub u16);

#[derive(Clone, Debug)]
pub struct RuntimeFilter {
    pub id: RuntimeFilterId,
    pub basis: FilterBasis,
    /// Present if a scan may read rows that another site will join, and this site has only a share of the build
    /// side. The sites then unite their summaries under this id, and filter by the union.
    pub exchange: Option<MotionId>,
    /// Present if the filter is to be made again, larger, should its keys saturate it.
    pub enlargement: Option<Enlargement>,
    /// Whether it rejects its keys instead of all others. It then has one integer key, and is used only if it is exact.
    pub is_negated: bool,
}

impl RuntimeFilter {
    /// Makes a filter that is not yet connected to any scan, and so has no id of its own.
    pub fn new(basis: FilterBasis, exchange: Option<MotionId>) -> Self {
        Self { id: RuntimeFilterId(0), basis, exchange, enlargement: None, is_negated: false }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Enlargement {
    /// A larger filter would cost more to make and send than the rows that it is applied to could repay.
    pub max_bytes: u64,
    /// Present if the filter is exchanged. The sites agree on a size under the first id, and unite under the second.
    pub exchanges: Option<(MotionId, MotionId)>,
}

#[derive(Clone, Debug)]
pub struct Prefilter {
    /// The `probe` expressions are over the first input, and the `build` expressions over the source.
    pub keys: Vec<JoinKey>,
    /// It is made of all of the keys, and always exchanged.
    pub filter: RuntimeFilter,
    /// If there is one, the key is one integer column, and the filter is exact within this span and rejects nothing outside it.
    pub span: Option<KeySpan>,
}

/// The integers from 64 times `first_word`, for which a bitmap takes so many `words`.
#[derive(Clone, Copy, Debug)]
pub struct KeySpan {
    pub first_word: i64,
    pub words: u32,
}

impl KeySpan {
    pub fn bytes(self) -> usize {
        self.words as usize * size_of::<u64>()
    }
}

/// What a run-time filter is made from. A scanned column has the type of the value that it is tested against, or is a
/// narrower integer; or, unless there are several, it is a timestamp that is tested by its date.
#[derive(Clone, Debug)]
pub enum FilterBasis {
    /// These of the join's keys, taken together. NULLs match in none of them.
    Keys(Vec<usize>),
    /// A range filter. The join's residual can hold only if `probe >= build` when `is_floor` is set, and only if
    /// `probe <= build` when it is not.
    Bound { probe: Expr, build: Expr, is_floor: bool },
}

impl FilterBasis {
    /// Returns pairs of a probe-side expression that the filter tests and the build-side expression that it is tested
    /// against.
    pub fn operands<'a>(&'a self, keys: &'a [JoinKey]) -> Vec<[&'a Expr; 2]> {
        match self {
            FilterBasis::Keys(positions) => positions.iter().map(|&key| [&keys[key].probe, &keys[key].build]).collect(),
            FilterBasis::Bound { probe, build, .. } => vec![[probe, build]],
        }
    }
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    /// With none, every pair of rows is a candidate.
    pub keys: Vec<JoinKey>,
    /// What a pair with equal keys must also satisfy to match.
    pub residual: Option<Expr>,
    pub runtime_filters: Vec<RuntimeFilter>,
    /// If this is set, the sites use this motion to learn whether the build side is empty on all of them. If it is,
    /// they skip the probe side.
    pub emptiness_exchange: Option<MotionId>,
    pub table_broadcast: Option<TableBroadcast>,
}

/// For a join on integers or strings whose build side is a broadcast: the rows are gathered at the grid's head instead, which
/// builds the join's table once, and broadcasts that. NULLs must not match, and no unmatched build row may be needed.
#[derive(Clone, Copy, Debug)]
pub struct TableBroadcast {
    /// The motion by which the table is sent.
    pub motion: MotionId,
    pub expected_bytes: u64,
    /// Without one, rows that do not suit such a table are broadcast as they are, however many.
    pub fallback: Option<TableFallback>,
}

/// What a join does if its table cannot be made on one segment, and has more rows than `cap`: it redistributes both sides.
#[derive(Clone, Copy, Debug)]
pub struct TableFallback {
    pub cap: u64,
    pub build: MotionId,
    pub probe: MotionId,
    /// If something above relies on where the probe rows lay, this motion takes the result back there.
    pub back: Option<MotionId>,
}

/// One equality of a hash join. Its two expressions have the same layout.
#[derive(Clone, Debug)]
pub struct JoinKey {
    pub probe: Expr,
    pub build: Expr,
    pub nulls_equal: bool,
}

/// As in [`crate::logical::JoinKind`]. The `Left` kinds keep the probe side, and the `Right` kinds the build side.
#[derive(Clone, Debug, PartialEq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    LeftSemi,
    LeftAnti,
    RightSemi,
    RightAnti,
    Single,
    /// Whether the probe row has a match; never NULL. The planner builds IN's third value from such marks.
    Mark(Column),
}

impl Join {
    /// One that shares nothing with other sites.
    pub fn new(kind: JoinKind, keys: Vec<JoinKey>, residual: Option<Expr>) -> Join {
        Join { kind, keys, residual, runtime_filters: Vec::new(), emptiness_exchange: None, table_broadcast: None }
    }
}

impl JoinKind {
    pub fn keeps_unmatched_probe_rows(&self) -> bool {
        matches!(self, JoinKind::Left | JoinKind::Full | JoinKind::Single | JoinKind::LeftAnti | JoinKind::Mark(_))
    }
}

/// The sites that run a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gang {
    Coordinator,
    One(SegmentId),
    /// One segment from each row of the [`Grid`]. In a gather to the hubs, each receives from the segments of its own
    /// grid row.
    Hubs,
    All,
}

#[derive(Clone, Debug)]
pub struct Motion {
    pub id: MotionId,
    pub senders: Gang,
    /// The receivers are whoever runs the node above.
    pub routing: Routing,
}

#[derive(Clone, Debug)]
pub enum Routing {
    /// To the one receiver. With keys, each sender's rows are in that order, and are merged into it.
    Gather {
        merge: Vec<SortKey>,
    },
    Broadcast,
    /// By [`model::distribution`], so rows meet those of a table distributed on equal keys.
    Redistribute {
        keys: Vec<Expr>,
        hot: HotKeys,
    },
    /// For a join's build side. Each sender broadcasts its first `cap` rows, and redistributes any others by `keys`. The sites
    /// then use the motion `agreement` to learn whether any had others. If none had, they bypass the motion `standby`.
    CappedBroadcast {
        keys: Vec<Expr>,
        cap: u64,
        standby: MotionId,
        agreement: MotionId,
    },
    /// For the probe side of the same join, from all segments. It redistributes by `keys`, unless it is bypassed.
    Standby {
        keys: Vec<Expr>,
    },
    /// To any receiver, evenly.
    RoundRobin,
    /// To the segment that this `Int4` column names.
    Explicit(Column),
    /// To the first `segments` alone, for a table that lies on only those: by the hash of the keys, or evenly if there
    /// are none. The other segments receive no rows.
    Narrow {
        keys: Vec<Expr>,
        segments: u16,
    },
}

/// What a redistribution for a join does with keys too common to give to one segment. Keys are known here by their
/// [`model::distribution`] hash; both sides agree on the hashes, so a collision costs time and nothing else.
#[derive(Clone, Debug)]
pub enum HotKeys {
    None,
    /// The large side: these rows stay where they are.
    Stay(Vec<u64>),
    /// The other side: these rows go to every segment.
    Broadcast(Vec<u64>),
    /// The build side of an inner join: a sender that has seen about `rows` of a key keeps the later ones. When all are sent,
    /// the segments tell each other those keys by the motion `exchange`.
    StayIfSeen {
        rows: u32,
        exchange: MotionId,
    },
    /// The probe side of the same join: rows with those keys go to every segment.
    BroadcastIfSeen {
        exchange: MotionId,
    },
}

impl Operator {
    /// The run-time filters that it makes of its second input, for its first.
    pub fn runtime_filters(&self) -> &[RuntimeFilter] {
        match self {
            Operator::Join(join) => &join.runtime_filters,
            Operator::Prefilter(prefilter) => std::slice::from_ref(&prefilter.filter),
            _ => &[],
        }
    }

    /// The sites that run one of its inputs, given those that run it.
    pub fn input_gang(&self, position: usize, gang: Gang) -> Gang {
        match self {
            Operator::Motion(motion) => motion.senders,
            Operator::With { sites, .. } if position == 0 => *sites,
            Operator::Scan(_)
            | Operator::Fetch(_)
            | Operator::SystemScan { .. }
            | Operator::Values { .. }
            | Operator::ClientData
            | Operator::SplitFiles { .. }
            | Operator::ParseCopy(_)
            | Operator::ReadParquet { .. }
            | Operator::Series { .. }
            | Operator::Filter(_)
            | Operator::Project(_)
            | Operator::Join(_)
            | Operator::Prefilter(_)
            | Operator::ApplyFilter { .. }
            | Operator::Aggregate { .. }
            | Operator::Window(_)
            | Operator::PiecewiseWindow(_)
            | Operator::RangePartition(_)
            | Operator::Coarsen(_)
            | Operator::PartitionTopN(_)
            | Operator::Sort { .. }
            | Operator::Limit { .. }
            | Operator::UnionAll { .. }
            | Operator::With { .. }
            | Operator::CteScan { .. }
            | Operator::Recursive { .. }
            | Operator::Checkpoint(_)
            | Operator::OnlyOn(_)
            | Operator::Delete { .. }
            | Operator::Insert { .. } => gang,
        }
    }
}

impl Node {
    /// Visits every node, parents first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Node)) {
        visitor(self);
        self.inputs.iter().for_each(|input| input.visit(visitor));
    }

    /// Visits every node, parents first.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Node)) {
        visitor(self);
        self.inputs.iter_mut().for_each(|input| input.visit_mut(visitor));
    }

    pub fn is_standby(&self) -> bool {
        matches!(self.operator, Operator::Motion(Motion { routing: Routing::Standby { .. }, .. }))
    }

    /// Returns how the table is sent, if this is a join whose table is built once.
    pub fn table_broadcast(&self) -> Option<TableBroadcast> {
        let (Operator::Join(join), [_, build]) = (&self.operator, &self.inputs[..]) else { return None };
        // A later pass may have put another operator in between.
        let is_broadcast = matches!(build.operator, Operator::Motion(Motion { routing: Routing::Broadcast, .. }));
        join.table_broadcast.filter(|_| is_broadcast)
    }

    pub fn column_ids(&self) -> Vec<ColumnId> {
        self.columns.iter().map(|column| column.id).collect()
    }
}

impl Plan {
    /// A copy without the rows of any VALUES that only the coordinator runs.
    #[must_use]
    pub fn for_segments(&self) -> Plan {
        fn copy(node: &Node, gang: Gang) -> Node {
            let operator = match &node.operator {
                Operator::Values { columns, .. } if gang == Gang::Coordinator => {
                    Operator::Values { columns: columns.clone(), rows: Vec::new() }
                }
                other => other.clone(),
            };
            let inputs = node.inputs.iter().enumerate().map(|(i, input)| copy(input, operator.input_gang(i, gang)));
            Node { inputs: inputs.collect(), columns: node.columns.clone(), operator, ..*node }
        }
        Plan { root: copy(&self.root, Gang::Coordinator), ..*self }
    }

    /// The segments that have something to do. The others never hear of the statement.
    pub fn participants(&self) -> Vec<SegmentId> {
        let gangs = self.gangs();
        let has_work =
            |segment: &SegmentId| gangs.iter().any(|gang| self.grid.contains(*gang, Site::Segment(*segment)));
        (0..self.grid.segments()).map(SegmentId).filter(has_work).collect()
    }

    /// Says of two sites whether rows may pass between them.
    pub fn contacts(&self) -> impl Fn(SegmentId, Site) -> bool + use<> {
        let grid = self.grid;
        let gangs = self.gangs();
        let by_host = grid.by_host().filter(|_| !self.motions_by_host().is_empty());
        move |segment, other| match other {
            Site::Coordinator => true,
            // A stage on one segment may exchange rows with any hub, or with another such stage.
            Site::Segment(other) => {
                grid.are_neighbours(segment, other)
                    || by_host.is_some_and(|grid| grid.are_neighbours(segment, other))
                    || [segment, other].iter().any(|it| gangs.contains(&Gang::One(*it)))
            }
        }
    }

    /// Returns the distinct gangs that run the stages beneath the root.
    fn gangs(&self) -> Vec<Gang> {
        let mut gangs = Vec::new();
        self.root.visit(&mut |node| {
            if let Operator::Motion(Motion { senders: gang, .. }) | Operator::With { sites: gang, .. } = node.operator
                && !gangs.contains(&gang)
            {
                gangs.push(gang);
            }
        });
        gangs
    }
}

/// What one node did on one site, for EXPLAIN ANALYZE.
#[derive(Clone, Debug)]
pub struct NodeMetrics {
    pub node: NodeId,
    /// The rows that it output; for a motion, those that this site received.
    pub rows: u64,
    pub busy_nanos: u64,
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
    /// The rows of a file that it could not read, and left out.
    pub rejected: u64,
    pub traffic: Option<MotionTraffic>,
}

/// What a motion has sent between processes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MotionTraffic {
    pub first_leg: LegTraffic,
    pub second_leg: LegTraffic,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LegTraffic {
    pub bytes: u64,
    pub messages: u64,
    /// The messages that had to wait for room at their receiver.
    pub asked: u64,
}

impl MotionTraffic {
    pub fn add(&mut self, more: MotionTraffic) {
        for (total, more) in [(&mut self.first_leg, more.first_leg), (&mut self.second_leg, more.second_leg)] {
            total.bytes += more.bytes;
            total.messages += more.messages;
            total.asked += more.asked;
        }
    }
}

/// What one site has seen of one node so far, for comparing with the planner's estimates.
#[derive(Clone, Debug)]
pub struct NodeObservation {
    pub node: NodeId,
    pub rows: u64,
    /// It is 1 once the node has output all of its rows. Before that it is the share read for a scan, and otherwise 0.
    pub done: f64,
    pub busy_nanos: u64,
    /// For a redistribution: how many of the rows that this site sent had their keys sampled ...
    pub sampled_keys: u32,
    /// ... and the [`model::distribution`] hashes that the sample has more than once, with their counts.
    pub repeated_keys: Vec<(u64, u32)>,
    pub sample: Option<ScanSample>,
}

impl NodeObservation {
    pub fn unopened(node: NodeId) -> Self {
        Self { node, rows: 0, done: 0.0, busy_nanos: 0, sampled_keys: 0, repeated_keys: Vec::new(), sample: None }
    }
}

/// The outcome of trying a scan's filters, without its run-time filters, on a few blocks.
#[derive(Clone, Copy, Debug)]
pub struct ScanSample {
    /// The rows on this site from which those that were tried were sampled.
    pub population: u64,
    pub tried: u64,
    pub passed: u64,
}
