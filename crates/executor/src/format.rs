//! The formats of jobs, of their progress and reports, and of a packed table's header.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use model::call::Address;
use model::catalog::{SequenceOperation, ServiceTerms, TableColumn};
use model::{ObjectId, QueryId, RuleSet, SegmentId, SegmentStamp, Site, StorageId};
use plan::physical::{NodeId, NodeMetrics, NodeObservation, Plan};

use crate::job::{JobReport, LoadCounters, Tuning};
use crate::operators::join::{Header, PackedColumnCoding, PackedColumnFormat, PerfectHash};
use crate::row_locks::{LockKey, NamedTable, RowNaming};
use crate::runtime::dispatch::{Recipient, RunJob};
use crate::runtime::observation::{GetTimeSpent, IsDiskBound, ObserveJob};
use crate::runtime::progress::{JobProgress, ListJobs};
use crate::runtime::sequences::UseSequence;
use crate::{CopyStageRows, HoldStage, Job, MemoryNeed, StageCopied, StageMirroring, StageShare};

model::formats! {
    struct Job {
        0 => query: QueryId,
        1 => plan: Arc<Plan>,
        2 => plan_bytes: usize,
        3 => minimum: usize,
        4 => max_workers: usize,
        5 => routes: Arc<[(Site, Address)]>,
        6 => context: expr::Context,
        7 => tuning: Tuning,
        #[since(V4)] 12 => row_naming: Option<Arc<RowNaming>>,
        #[since(V6)] 13 => kept_rounds: Vec<u32>,
        #[advisory(V4)] 20 => terms: Option<ServiceTerms>,
        #[since(V4)] 30 => weights: Vec<u8>,
        #[since(V6)] 17 => hosts: Vec<model::HostId>,
        #[since(V4)] 31 => stage_mirroring: Option<Arc<StageMirroring>>,
        #[skippable(V5)] 32 => sent_at: Option<i64>,
        #[since(V5)] 37 => absent: Vec<SegmentId>,
    }

    struct RowNaming { 0 => tables: Vec<NamedTable>, 1 => is_tentative: bool, 2 => only_names: bool }
    struct NamedTable { 0 => root: ObjectId, 1 => storages: Vec<StorageId>, 2 => old: Vec<LockKey>, 3 => new: Vec<LockKey> }
    struct LockKey { 0 => columns: Vec<TableColumn>, 1 => skips_nulls: bool }

    struct Tuning {
        0 => force_spill: bool,
        1 => motion_buffer_bytes: usize,
        2 => file_rows: u32,
        3 => reencode: Option<NonZeroU32>,
        #[advisory(V2)] 42 => encodings: Option<columnar::Encodings>,
        #[since(V2)] 45 => reports_observations: bool,
        #[advisory(V4)] 60 => force_cold_scans: bool,
    }

    struct JobReport {
        0 => metrics: Vec<NodeMetrics>,
        1 => wrote: bool,
        2 => load: LoadCounters,
        3 => fired: RuleSet,
        #[advisory(V2)] 44 => storages_written: u32,
        #[since(V2)] 45 => observations: Vec<NodeObservation>,
        #[since(V2)] 46 => exported: Vec<String>,
        #[advisory(V4)] 47 => storages: Vec<StorageId>,
        #[since(V4)] 49 => row_names: Option<Vec<(ObjectId, u64)>>,
        #[advisory(V4)] 60 => work: Option<Duration>,
        #[advisory(V6)] 61 => peak_bytes: Option<usize>,
        #[advisory(V6)] 62 => was_disk_bound: Option<bool>,
        #[skippable(V5)] 63 => file_yields: Option<copy::FileYields>,
    }

    call RunJob { 0 => job: Job, 1 => stamp: SegmentStamp, 2 => onward: Vec<Recipient> }
    #[since(V2)] call ObserveJob { 0 => query: QueryId, 1 => scans: Vec<NodeId> }
    #[since(V3)] call GetTimeSpent { 0 => query: QueryId }
    #[since(V4)] call IsDiskBound { 0 => query: QueryId }
    #[since(V2)] call UseSequence { 0 => query: QueryId, 1 => sequence: ObjectId, 2 => operation: SequenceOperation }
    call ListJobs { 0 => with_nodes: bool }

    struct StageMirroring {
        0 => candidates: Vec<NodeId>,
        1 => restored: Vec<(NodeId, u32)>,
        2 => other_copies: Vec<Address>,
        3 => min_millis: u32,
        4 => is_forced: bool,
    }

    struct StageShare { 0 => query: QueryId, 1 => motion: NodeId, 2 => segment: model::SegmentId }
    #[since(V4)] call HoldStage { 0 => share: StageShare, 1 => holder: Address }
    #[since(V4)] call StageCopied { 0 => share: StageShare, 1 => holders: Vec<Address> }

    #[since(V4)] call CopyStageRows {
        0 => share: StageShare,
        1 => coordinator: Address,
        2 => holder: Address,
        3 => blocks: Vec<bytes::Bytes>,
        4 => total: Option<u64>,
    }

    struct JobProgress {
        0 => query: QueryId,
        1 => done: f64,
        2 => memory_bytes: u64,
        3 => spilled_bytes: u64,
        4 => load: LoadCounters,
        5 => nodes: Vec<NodeMetrics>,
    }

    struct MemoryNeed { 0 => minimum: usize, 1 => wanted: usize }
    struct LoadCounters { 0 => file_bytes: u64, 1 => rows: u64, 2 => rejected: u64 }

    struct Header {
        0 => min_key: i64,
        1 => span: u64,
        2 => rows: usize,
        3 => repeats: usize,
        4 => packed_columns: Vec<PackedColumnFormat>,
        #[since(V4)] 5 => hash: Option<PerfectHash>,
    }
    struct PerfectHash { 0 => key_types: Vec<model::Type>, 1 => pilots: bytes::Bytes }
    struct PackedColumnFormat { 0 => coding: PackedColumnCoding, 1 => has_nulls: bool, 2 => shares: Option<usize> }
    enum PackedColumnCoding {
        0 => Verbatim,
        1 => Distances { 0 => least: i64, 1 => most: u16 },
        2 => Words(0 => words: Vec<String>),
        #[since(V4)] 3 => Padded { 0 => longest: u8 },
    }
}
