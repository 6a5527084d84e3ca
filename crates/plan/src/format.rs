//! The formats of physical plans, which are sent and never stored.

use std::time::SystemTime;

use expr::system::Allowed;
use expr::{Aggregate, Column, ColumnId, Expr, SortKey};
use model::catalog::{Partitioning, TableColumn};
use model::{ColumnNumber, HostId, MotionId, ObjectId, SegmentId, Since, SqlError, StorageId, Type};

use crate::copy::{Compression, CopyFormat, Encoding, Export, FileVersion, RejectLimit, RejectLog};
use crate::iceberg::{IcebergField, IcebergFile, IcebergScan, PositionDeletes};
use crate::logical::{Check, CopyIn, CteId, LoadedPartitions, ScanColumn, Series, SystemScan};
use crate::physical::{
    Coarsen, Enlargement, Fetch, FilterBasis, Gang, HotKeys, Join, JoinKey, JoinKind, KeySpan, LegTraffic, Motion,
    MotionTraffic, Node, NodeId, NodeMetrics, NodeObservation, Operator, PartitionTopN, PiecewiseWindow, Plan,
    Prefilter, RangePartition, Ranges, Replaces, Routing, RuntimeFilter, RuntimeFilterId, Scan, ScanSample,
    TableBroadcast, TableFallback, TableRef,
};
use crate::window::{Frame, FrameBound, FrameExclusion, FrameUnits, OfValues, WindowCall, WindowFunction};
use crate::{
    BlockAddress, Checkpoint, CopyOptions, CopyOrigin, Division, Grid, LoadFile, RejectPolicy, Rounds, ScanPosition,
    Stretch, Window, WriteRounds,
};

model::formats! {
    enum CopyFormat { 0 => Text, 1 => Csv, 2 => Binary, #[since(V4)] 3 => Json }

    struct CopyOptions {
        0 => format: CopyFormat,
        1 => delimiter: u8,
        2 => null: String,
        3 => header: bool,
        4 => quote: u8,
        5 => escape: u8,
        6 => may_mix_line_ends: bool,
        7 => force_quote: Vec<usize>,
        8 => force_not_null: Vec<usize>,
        9 => force_null: Vec<usize>,
        #[since(V2)] 10 => fills_missing_fields: bool,
        #[since(V2)] 11 => encoding: Option<Encoding>,
        #[since(V4)] 12 => matches_header: bool,
        #[since(V4)] 13 => column_names: Vec<String>,
        #[since(V4)] 14 => decided_by_folders: Option<Vec<String>>; names_encoding
    }

    enum Encoding { 0 => Latin1, 1 => Latin9, 2 => Windows1252 }
    enum Compression { 0 => Gzip, 1 => Zstd }

    struct Export {
        0 => folder: String,
        1 => file_name: Option<String>,
        2 => needs_empty_folder: bool,
        3 => token: String,
        4 => columns: Vec<(String, Type)>,
        5 => options: Option<CopyOptions>,
        6 => compression: Option<Compression>,
        #[since(V6)] 7 => partition_by: Vec<(String, Type)>,
    }

    enum CopyOrigin {
        0 => Client,
        1 => Files { 0 => pattern: String, 1 => is_parquet: bool, 2 => files: Vec<LoadFile> },
        #[since(V2)] 2 => External {
            0 => locations: Vec<String>,
            1 => is_parquet: bool,
            2 => files: Vec<LoadFile>,
            #[since(V6)] 3 => iceberg: Option<Box<IcebergScan>>,
        },
    }

    struct IcebergScan { 0 => fields: Vec<IcebergField>, 1 => deletes: Vec<PositionDeletes> }
    struct IcebergField {
        0 => id: i64,
        1 => name: String,
        2 => aliases: Option<Vec<String>>,
        3 => default: Option<String>,
        4 => children: Vec<IcebergField>,
        #[skippable(V7)] 5 => ty: Option<Type>,
    }
    struct IcebergFile { 0 => constants: Vec<(i64, Option<String>)>, 1 => deletes: Vec<usize>, 2 => path: String }
    struct PositionDeletes { 0 => version: FileVersion, 1 => vector: Option<(u64, u64)> }

    struct FileVersion {
        0 => name: String,
        1 => bytes: u64,
        2 => modified: SystemTime,
        #[since(V2)] 3 => tag: Option<String>,
    }

    struct LoadFile {
        0 => version: FileVersion,
        1 => host: Option<HostId>,
        2 => readers: Vec<SegmentId>,
        #[advisory(V3)] 3 => real_name: Option<String>,
        #[since(V6)] 4 => iceberg: Option<Box<IcebergFile>>,
    }

    struct RejectPolicy { 0 => limit: RejectLimit, 1 => log: Option<RejectLog> }
    enum RejectLimit { 0 => Rows(0 => value: u64), 1 => Percent(0 => value: u64) }
    struct RejectLog { 0 => storage: StorageId, 1 => columns: Vec<ColumnNumber> }
    struct Grid {
        0 => segments: u16,
        1 => width: u16,
        2 => head: SegmentId,
        #[since(V4)] 3 => host_size: u16,
        #[since(V4)] 4 => is_by_host: bool,
        #[since(V6)] 5 => routes_by_size: bool,
    }
    newtype CteId(u32)

    struct SystemScan {
        0 => relation: ObjectId,
        1 => name: String,
        2 => columns: Vec<(Column, usize)>,
    }


    enum ScanColumn {
        0 => Stored(0 => table_column: TableColumn),
        1 => SegmentId,
        2 => RowId,
        #[since(V2)] 140 => PartitionId,
        #[since(V4)] 147 => Tid,
    }


    struct CopyIn {
        0 => table_name: String,
        1 => columns: Vec<(Column, String)>,
        2 => not_null: Vec<usize>,
        3 => second_digits: Vec<Option<u8>>,
        4 => options: CopyOptions,
        5 => origin: CopyOrigin,
        6 => rejects: Option<RejectPolicy>,
        #[skippable(V3)] 7 => partitions: Option<Box<LoadedPartitions>>,
        #[skippable(V3)] 8 => hides_values: bool,
        #[since(V4)] 12 => line: Option<Column>,
        #[skippable(V5)] 13 => forbids_date_order: bool,
    }

    struct LoadedPartitions { 0 => partitioning: Partitioning, 1 => key: Vec<usize> }

    struct Series {
        0 => column: Column,
        1 => start: Expr,
        2 => stop: Expr,
        3 => step: Expr,
        4 => elements: Vec<(Column, Expr)>,
    }

    struct Check { 0 => violated: Expr, 1 => error: SqlError }
    struct Plan { 0 => root: Node, 1 => grid: Grid, 2 => cost: f64 }
    newtype NodeId(u32)

    struct Checkpoint { 0 => rounds: Option<Rounds>, 1 => is_detour: bool, 2 => is_complete: bool, 3 => is_forced: bool }
    struct ScanPosition { 0 => file: u32, 1 => block: u32, 2 => listing: u64, #[since(V4)] 3 => stretches: Vec<Stretch> }
    struct Stretch { 0 => start: BlockAddress, 1 => end: BlockAddress }
    struct BlockAddress { 0 => file: u32, 1 => block: u32 }

    struct Rounds {
        0 => scan: NodeId,
        1 => starts: Vec<ScanPosition>,
        2 => min_millis: u32,
        3 => agreement: MotionId,
        4 => exchange: MotionId,
        5 => report: MotionId,
        6 => motion_stride: u16,
        #[since(V4)] 30 => brevity_agreement: Option<MotionId>,
        #[since(V6)] 31 => writes: Option<WriteRounds>,
    }

    struct WriteRounds { 0 => division: Division, 1 => mirrored: MotionId }
    enum Division { 0 => Blocks, 1 => Files, 2 => Slices { 0 => row_id: ColumnId } }

    struct Node {
        0 => id: NodeId,
        1 => operator: Operator,
        2 => inputs: Vec<Node>,
        3 => columns: Vec<Column>,
        4 => estimated_rows: f64,
    }

    enum Operator {
        0 => Scan(0 => scan: Scan),
        #[since(V2)] 48 => Fetch(0 => fetch: Fetch),
        1 => SystemScan { 0 => scan: SystemScan, 1 => allowed: Allowed },
        2 => Values { 0 => columns: Vec<Column>, 1 => rows: Vec<Vec<Expr>> },
        3 => ClientData,
        4 => SplitFiles { 0 => files: Vec<LoadFile>, 1 => options: CopyOptions },
        5 => ParseCopy(0 => copy_in: CopyIn),
        6 => ReadParquet { 0 => files: Vec<LoadFile>, 1 => copy: CopyIn },
        7 => Series { 0 => series: Series, 1 => split: bool },
        8 => Filter(0 => expr: Expr),
        9 => Project(0 => columns: Vec<(Column, Expr)>),
        10 => Join(0 => join: Join),
        11 => Aggregate {
            0 => keys: Vec<Column>,
            1 => aggregates: Vec<(Column, Aggregate)>,
            2 => partial: bool,
        },
        #[since(V2)] 36 => Prefilter(0 => prefilter: Prefilter),
        #[since(V2)] 37 => ApplyFilter { 0 => id: RuntimeFilterId, 1 => key: Vec<Expr> },
        12 => Window(0 => window: Window),
        13 => PartitionTopN(0 => partition_top_n: PartitionTopN),
        #[since(V2)] 39 => RangePartition(0 => range_partition: RangePartition),
        #[since(V2)] 40 => PiecewiseWindow(0 => piecewise_window: PiecewiseWindow),
        #[since(V2)] 41 => Coarsen(0 => coarsen: Coarsen),
        #[since(V2)] 60 => Checkpoint(0 => checkpoint: Checkpoint),
        14 => Sort { 0 => keys: Vec<SortKey>, 1 => limit: Option<u64> },
        15 => Limit { 0 => offset: u64, 1 => limit: Option<u64> },
        16 => UnionAll { 0 => columns: Vec<Column> },
        17 => With { 0 => cte: CteId, 1 => sites: Gang },
        18 => CteScan { 0 => cte: CteId, 1 => columns: Vec<(Column, ColumnId)> },
        19 => Recursive { 0 => cte: CteId, 1 => columns: Vec<Column>, 2 => distinct: bool },
        20 => Motion(0 => motion: Motion),
        21 => OnlyOn(0 => segment_id: SegmentId),
        22 => Delete { 0 => table: TableRef, 1 => row_id: Column, #[since(V2)] 2 => if_repeated: Option<SqlError> },
        23 => Insert {
            0 => table: TableRef,
            1 => values: Vec<(ColumnNumber, Column)>,
            2 => checks: Vec<Check>,
            #[since(V2)] 3 => replaces: Option<Replaces>,
        },
    }

    struct Replaces { 0 => row_id: Column, 1 => columns: Vec<TableColumn> }

    struct TableRef {
        0 => name: String,
        1 => partitioning: Partitioning,
        2 => segments: u16,
        3 => is_replicated: bool,
        #[since(V2)] 4 => indexed: Vec<ColumnNumber>,
        #[since(V2)] 5 => since: Option<Since>,
        #[since(V2)] 6 => export: Option<Box<Export>>,
    }

    struct Scan {
        0 => table: TableRef,
        1 => alias: String,
        2 => columns: Vec<(Column, ScanColumn)>,
        3 => filters: Vec<Expr>,
        4 => runtime_filters: Vec<(RuntimeFilterId, Vec<ColumnId>)>,
    }

    struct Fetch {
        0 => table: TableRef,
        1 => alias: String,
        2 => row_id: Column,
        3 => columns: Vec<(Column, TableColumn)>,
    }

    struct PartitionTopN {
        0 => partition_by: Vec<Expr>,
        1 => sort_key: SortKey,
        2 => last_rank: u8,
        3 => is_dense: bool,
    }

    struct Ranges {
        0 => partition_by: Vec<Expr>,
        1 => order_by: Vec<SortKey>,
        2 => min_piece_rows: u32,
        3 => exchange: MotionId,
    }

    struct RangePartition {
        0 => ranges: Ranges,
        1 => piece: Column,
        2 => segment: Column,
        3 => may_part_peers: bool,
        4 => edge_rows: u32,
    }

    struct PiecewiseWindow { 0 => window: Window, 1 => piece: Column, 2 => exchange: MotionId }
    struct Coarsen { 0 => ranges: Ranges, 1 => coarse: Column, 2 => fractions: Vec<f64>, 3 => count_exchange: MotionId }

    newtype RuntimeFilterId(u16)

    struct RuntimeFilter {
        0 => id: RuntimeFilterId,
        1 => basis: FilterBasis,
        2 => exchange: Option<MotionId>,
        #[since(V2)] 3 => enlargement: Option<Enlargement>,
        #[since(V2)] 4 => is_negated: bool,
    }

    struct Enlargement { 0 => max_bytes: u64, 1 => exchanges: Option<(MotionId, MotionId)> }
    struct Prefilter { 0 => keys: Vec<JoinKey>, 1 => filter: RuntimeFilter, #[since(V6)] 2 => span: Option<KeySpan> }
    struct KeySpan { 0 => first_word: i64, 1 => words: u32 }

    enum FilterBasis {
        0 => Keys(0 => positions: Vec<usize>),
        1 => Bound { 0 => probe: Expr, 1 => build: Expr, 2 => is_floor: bool },
    }

    struct Join {
        0 => kind: JoinKind,
        1 => keys: Vec<JoinKey>,
        2 => residual: Option<Expr>,
        3 => runtime_filters: Vec<RuntimeFilter>,
        4 => emptiness_exchange: Option<MotionId>,
        #[since(V2)] 130 => table_broadcast: Option<TableBroadcast>,
    }

    struct TableBroadcast {
        0 => motion: MotionId, 1 => expected_bytes: u64, #[since(V4)] 2 => fallback: Option<TableFallback>
    }
    struct TableFallback { 0 => cap: u64, 1 => build: MotionId, 2 => probe: MotionId, 3 => back: Option<MotionId> }

    struct JoinKey { 0 => probe: Expr, 1 => build: Expr, 2 => nulls_equal: bool }

    enum JoinKind {
        0 => Inner,
        1 => Left,
        2 => Right,
        3 => Full,
        4 => LeftSemi,
        5 => LeftAnti,
        6 => RightSemi,
        7 => RightAnti,
        8 => Single,
        9 => Mark(0 => column: Column),
    }

    enum Gang { 0 => Coordinator, 1 => One(0 => segment_id: SegmentId), 2 => Hubs, 3 => All }
    struct Motion { 0 => id: MotionId, 1 => senders: Gang, 2 => routing: Routing }

    enum Routing {
        0 => Gather { 0 => merge: Vec<SortKey> },
        1 => Broadcast,
        2 => Redistribute { 0 => keys: Vec<Expr>, 1 => hot: HotKeys },
        3 => RoundRobin,
        4 => Explicit(0 => column: Column),
        5 => Narrow { 0 => keys: Vec<Expr>, 1 => segments: u16 },
        #[since(V2)] 45 => CappedBroadcast {
            0 => keys: Vec<Expr>, 1 => cap: u64, 2 => standby: MotionId, 3 => agreement: MotionId
        },
        #[since(V2)] 46 => Standby { 0 => keys: Vec<Expr> },
    }

    enum HotKeys {
        0 => None,
        1 => Stay(0 => hashes: Vec<u64>),
        2 => Broadcast(0 => hashes: Vec<u64>),
        #[since(V4)] 3 => StayIfSeen { 0 => exchange: MotionId, 1 => rows: u32 },
        #[since(V4)] 4 => BroadcastIfSeen { 0 => exchange: MotionId },
    }

    struct NodeObservation {
        0 => node: NodeId,
        1 => rows: u64,
        2 => done: f64,
        3 => busy_nanos: u64,
        4 => sampled_keys: u32,
        5 => repeated_keys: Vec<(u64, u32)>,
        6 => sample: Option<ScanSample>,
    }

    struct ScanSample { 0 => population: u64, 1 => tried: u64, 2 => passed: u64 }

    struct NodeMetrics {
        0 => node: NodeId,
        1 => rows: u64,
        2 => busy_nanos: u64,
        3 => peak_memory_bytes: u64,
        4 => spilled_bytes: u64,
        #[advisory(V2)] 5 => rejected: u64,
        #[advisory(V6)] 9 => traffic: Option<MotionTraffic>,
    }
    struct MotionTraffic { 0 => first_leg: LegTraffic, 1 => second_leg: LegTraffic }
    struct LegTraffic { 0 => bytes: u64, 1 => messages: u64, 2 => asked: u64 }

    struct Window {
        0 => partition_by: Vec<Expr>,
        1 => order_by: Vec<SortKey>,
        2 => calls: Vec<(Column, WindowCall)>,
        #[skippable(V3)] 3 => tie_breakers: Vec<SortKey>,
    }

    struct WindowCall { 0 => function: WindowFunction, 1 => frame: Frame }

    enum WindowFunction {
        0 => RowNumber,
        1 => Rank,
        2 => DenseRank,
        3 => PercentRank,
        4 => CumeDist,
        5 => Ntile(0 => expr: Expr),
        6 => Lag { 0 => value: Expr, 1 => offset: Expr, 2 => default: Expr },
        7 => Lead { 0 => value: Expr, 1 => offset: Expr, 2 => default: Expr },
        8 => FirstValue(0 => expr: Expr),
        9 => LastValue(0 => expr: Expr),
        10 => NthValue(0 => value: Expr, 1 => position: Expr),
        11 => Aggregate(0 => aggregate: Aggregate),
        #[since(V4)] 12 => OfValues(0 => function: OfValues, 1 => value: Expr),
    }

    enum OfValues { 0 => Nth { 0 => n: u32, 1 => from_end: bool }, 1 => CountDistinct, 2 => Median }

    struct Frame {
        0 => units: FrameUnits,
        1 => start: FrameBound,
        2 => end: FrameBound,
        3 => exclusion: FrameExclusion,
    }

    enum FrameUnits { 0 => Rows, 1 => Range, 2 => Groups }

    enum FrameBound {
        0 => Unbounded,
        1 => CurrentRow,
        2 => Offset(0 => value: i64),
        3 => Value(0 => expr: Expr),
    }

    enum FrameExclusion { 0 => NoOthers, 1 => CurrentRow, 2 => Group, 3 => Ties }
}
