//! Pipelines of operators that work in bounded memory.

pub mod aggregate;
pub mod operator;
pub mod sort;
pub mod window;

use std::collections::BTreeMap;
use std::sync::Arc;

use columnar::{FileSummary, VisibleFile};
use model::call::{Address, Call, Lane};
use model::{Batch, QueryId, Result, SegmentStamp, Site, StorageId};
use plan::physical::{NodeMetrics, Plan};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

// ---- The agreed interface. Move each item to the module that implements it. ----

/// One segment's tables, as one statement sees them. Its methods may use the disk but never the network.
pub trait Tables: Send + Sync {
    /// The same list each time, oldest first, without this statement's own writes. A row id is a position in this
    /// list in its high 32 bits, and a row of that file in its low 32.
    fn files(&self, storage: StorageId) -> Result<Arc<[VisibleFile]>>;
    fn create_file(&self, storage: StorageId) -> Result<Box<dyn NewFile>>;
    /// Deletes rows, by their file's position in [`Tables::files`].
    fn delete(&self, storage: StorageId, rows: BTreeMap<u32, RoaringBitmap>) -> Result<()>;
}

/// A file that is dropped unfinished is removed.
pub trait NewFile: std::io::Write + Send {
    fn finish(self: Box<Self>, summary: FileSummary) -> Result<()>;
}

/// What every site of a query is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub query: QueryId,
    pub plan: Arc<Plan>,
    pub routes: Vec<(Site, Address)>,
    pub context: expr::Context,
    pub tuning: Tuning,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tuning {
    /// For tests: whatever can spill does.
    pub force_spill: bool,
    /// What each motion may buffer at each end.
    pub motion_buffer_bytes: usize,
}

/// The coordinator's call to a primary. It returns when the segment has done its share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunJob {
    pub job: Job,
    pub stamp: SegmentStamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobReport {
    pub metrics: Vec<NodeMetrics>,
    /// Whether the statement added or deleted any row on this segment.
    pub wrote: bool,
}

impl Call for RunJob {
    type Reply = JobReport;
    const NAME: &'static str = "run_job";
    const LANE: Lane = Lane::Queries;
    const CANCELLABLE: bool = true;
}

/// What differs between the sites of a query.
pub enum Role {
    Segment {
        id: model::SegmentId,
        tables: Arc<dyn Tables>,
    },
    /// If `results` is closed the query is cancelled. `client_data` feeds [`plan::physical::Operator::ClientData`];
    /// an error from it fails the query, and its closing is the end of the data.
    Coordinator {
        results: mpsc::Sender<Batch>,
        client_data: Option<mpsc::Receiver<Result<Batch>>>,
    },
}

/// What a query needs on a segment in order to finish by spilling, and what it would use if it could.
#[derive(Clone, Copy, Debug)]
pub struct MemoryNeed {
    pub minimum: usize,
    pub wanted: usize,
}

pub fn memory_need(_plan: &Plan, _tuning: &Tuning) -> MemoryNeed {
    todo!()
}

/// One for each process: the worker threads, and the order in which queries get them.
pub struct Executor {}

impl Executor {
    pub fn new(_threads: usize, _broker: Arc<memory::Broker>, _network: Arc<interconnect::Network>) -> Arc<Executor> {
        todo!()
    }

    /// Runs this site's share of a job. Dropping the future cancels it, promptly, and frees all that it held.
    pub async fn run(&self, _job: Job, _role: Role) -> Result<JobReport> {
        todo!()
    }
}
