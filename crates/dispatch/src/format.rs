//! The formats in which one coordinator shows another its queries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use executor::LoadCounters;
use model::{QueryId, RoleId, SqlState};
use plan::Grid;
use plan::physical::{Gang, NodeId};
use planner::{NodeActuals, OutlineNode};
use roaring::RoaringBitmap;

use crate::{Counters, QueryOrigin, QueryState, QueryStatus, Stage, StageId, StageReport, StageState, Stages, Total};

model::formats! {
    struct QueryStatus {
        0 => id: QueryId,
        1 => origin: QueryOrigin,
        2 => arrived: SystemTime,
        3 => state: QueryState,
        4 => error: Option<SqlState>,
        5 => outline: Arc<[OutlineNode]>,
        6 => stages: Option<Arc<Stages>>,
        7 => segments: usize,
        8 => file_bytes: u64,
        9 => counters: Counters,
        #[advisory(V6)] 20 => reused: Option<String>,
        10 => elapsed: Duration,
        11 => queued: Duration;
        since
    }

    struct Counters {
        0 => segments: RoaringBitmap,
        1 => segments_progress: f64,
        2 => coordinators_progress: Option<f64>,
        3 => memory_bytes: u64,
        4 => spilled_bytes: u64,
        5 => load: LoadCounters,
    }

    struct Stage {
        0 => id: StageId,
        1 => attempt: u32,
        2 => state: StageState,
        3 => report: StageReport,
        4 => gangs: Vec<Gang>,
        5 => site_count: u32,
    }

    struct QueryOrigin { 0 => pid: i32, 1 => role: RoleId, 2 => user: String, 3 => application_name: String, 4 => text: Arc<str>, #[advisory(V4)] 20 => group: Option<RoleId> }
    enum QueryState { 0 => Planning, 1 => Queued, 2 => Running, 3 => Finished, 4 => Cancelled, 5 => Failed }
    struct Total { 0 => queries: u64, 1 => elapsed: Duration, 2 => queued: Duration }
    newtype StageId(u16)
    enum StageState { 0 => Pending, 1 => Running, 2 => Finished, 3 => Aborted }
    struct StageReport { 0 => finished_sites: u32, 1 => nodes: BTreeMap<NodeId, NodeActuals> }
    struct Stages { 0 => grid: Grid, 1 => stages: BTreeMap<StageId, Stage>, 2 => stage_of: BTreeMap<NodeId, StageId> }
}
