//! A coordinator and three segments in one process, with tables in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use columnar::{FileBytes, FileList, FileSummary, VisibleFile};
use futures::future::try_join_all;
use interconnect::{Credentials, Network};
use ledgerline_executor::{Checkpoints, Executor, Job, JobReport, NewFile, Role, Tables, Tuning};
use memory::Broker;
use model::{Batch, ClusterId, QueryId, Result, SegmentId, Site, StorageId, Term};
use parking_lot::Mutex;
use plan::physical::{Node, NodeId, NodeMetrics, Plan};
use roaring::RoaringBitmap;

use crate::build::{Row, fresh_id};

pub const SEGMENTS: u16 = 3;
pub const ROOMY: Tuning = Tuning {
    force_cold_scans: false,
    force_spill: false,
    motion_buffer_bytes: 1 << 20,
    file_rows: u32::MAX,
    reencode: None,
    encodings: None,
    reports_observations: false,
};
pub const CRAMPED: Tuning = Tuning { force_spill: true, motion_buffer_bytes: 1, ..ROOMY };

pub struct Cluster {
    /// The coordinator is last.
    processes: Vec<(Arc<Executor>, Arc<Broker>)>,
    routes: Vec<(Site, String)>,
    pub tables: Vec<Arc<MemoryTables>>,
    _spill_dir: tempfile::TempDir,
}

pub struct Outcome {
    pub batches: Vec<Batch>,
    /// One for each segment.
    pub reports: Vec<JobReport>,
}

impl Outcome {
    pub fn rows(&self) -> Vec<Row> {
        self.batches.iter().flat_map(|batch| (0..batch.rows()).map(|row| batch.row(row))).collect()
    }

    /// On each segment that ran the node.
    pub fn metrics(&self, node: NodeId) -> impl Iterator<Item = &NodeMetrics> {
        self.reports.iter().flat_map(|report| &report.metrics).filter(move |metrics| metrics.node == node)
    }
}

impl Cluster {
    pub async fn start() -> Self {
        Self::with_pool(1 << 30).await
    }

    /// Each process has this many bytes to lend.
    pub async fn with_pool(bytes: usize) -> Self {
        let spill_dir = tempfile::tempdir().unwrap();
        let (mut processes, mut routes) = (Vec::new(), Vec::new());
        for site in (0..SEGMENTS).map(|segment| Site::Segment(SegmentId(segment))).chain([Site::Coordinator]) {
            let network = Network::new(Credentials::new(ClusterId(1), b"key", None));
            routes.push((site, network.listen("127.0.0.1:0").await.unwrap().to_string()));
            let broker = Broker::unguarded(bytes, spill_dir.path().to_owned());
            processes.push((Executor::new(3, broker.clone(), network), broker));
        }
        Self { processes, routes, tables: (0..SEGMENTS).map(|_| Arc::default()).collect(), _spill_dir: spill_dir }
    }

    pub async fn run(&self, root: Node, tuning: Tuning) -> Result<Outcome> {
        let plan = Plan { root, grid: plan::Grid::new(SEGMENTS, None, SegmentId(1)), cost: 0.0 };
        let job = self.job(QueryId { term: Term(1), sequence: fresh_id().into(), attempt: 0 }, plan, tuning);
        let segments = try_join_all((0..SEGMENTS).map(|id| self.run_segment(job.clone(), SegmentId(id))));
        let (reports, batches) = tokio::try_join!(segments, self.run_coordinator(job.clone(), Arc::default()))?;
        Ok(Outcome { batches, reports })
    }

    pub fn job(&self, query: QueryId, plan: Plan, tuning: Tuning) -> Job {
        Job {
            sent_at: None,
            terms: None,
            weights: Vec::new(),
            hosts: Vec::new(),
            absent: Vec::new(),
            stage_mirroring: None,
            plan_bytes: 0,
            row_naming: None,
            kept_rounds: Vec::new(),
            minimum: ledgerline_executor::memory_need(&plan, 0, &tuning).minimum,
            max_workers: usize::MAX,
            query,
            plan: Arc::new(plan),
            routes: self.routes.as_slice().into(),
            context: expr::Context::default(),
            tuning,
        }
    }

    pub async fn run_segment(&self, job: Job, id: SegmentId) -> Result<JobReport> {
        self.run_on_tables(job, id, self.tables[usize::from(id.0)].clone()).await
    }

    pub async fn run_on_tables(&self, job: Job, id: SegmentId, tables: Arc<dyn Tables>) -> Result<JobReport> {
        let load_folder = copy::LoadFolder { host: model::HostId(id.0), path: None };
        self.processes[usize::from(id.0)].0.run(job, Role::Segment { id, tables, load_folder }).await
    }

    pub async fn run_coordinator(&self, job: Job, checkpoints: Arc<Checkpoints>) -> Result<Vec<Batch>> {
        let (results, mut received) = tokio::sync::mpsc::channel(2);
        let collect = async {
            let mut batches = Vec::new();
            while let Some(batch) = received.recv().await {
                batches.push(batch);
            }
            Ok(batches)
        };
        let (executor, _) = &self.processes[usize::from(SEGMENTS)];
        let role = Role::Coordinator { results, client_data: None, checkpoints };
        Ok(tokio::try_join!(executor.run(job, role), collect)?.1)
    }

    pub async fn rows(&self, root: Node, tuning: Tuning) -> Vec<Row> {
        self.run(root, tuning).await.unwrap().rows()
    }

    /// Whether any query holds memory or spill files anywhere.
    pub fn holds_anything(&self) -> bool {
        self.processes.iter().any(|(_, broker)| broker.claimed_bytes() > 0 || spill::SpillArea::of(broker).used() > 0)
    }
}

type Files = Arc<Mutex<Vec<VisibleFile>>>;

/// Every change is visible at once.
#[derive(Default)]
pub struct MemoryTables(Mutex<BTreeMap<StorageId, Files>>);

impl MemoryTables {
    pub fn storage(&self, storage: StorageId) -> Files {
        self.0.lock().entry(storage).or_default().clone()
    }
}

struct File {
    key: u64,
    bytes: Vec<u8>,
    table: Files,
}

impl Tables for MemoryTables {
    fn files(&self, storage: StorageId) -> Result<FileList> {
        Ok(self.storage(storage).lock().as_slice().into())
    }

    fn files_since(&self, _: StorageId, _: model::Since) -> Result<FileList> {
        unreachable!("recent rows are tested with a real store")
    }

    fn deleted(&self, _: StorageId) -> Result<BTreeMap<u32, RoaringBitmap>> {
        Ok(BTreeMap::new())
    }

    fn create_file(&self, storage: StorageId) -> Result<Box<dyn NewFile>> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        Ok(Box::new(File { key: NEXT_KEY.fetch_add(1, Relaxed), bytes: Vec::new(), table: self.storage(storage) }))
    }

    fn delete(&self, storage: StorageId, rows: BTreeMap<u32, RoaringBitmap>) -> Result<()> {
        for (file, rows) in rows {
            self.storage(storage).lock()[file as usize].deleted.add(rows);
        }
        Ok(())
    }
}

impl std::io::Write for File {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl NewFile for File {
    fn finish(mut self: Box<Self>, summary: FileSummary) -> Result<()> {
        let table = std::mem::take(&mut self.table);
        table.lock().push(VisibleFile {
            summary: Arc::new(summary),
            bytes: Arc::new(*self),
            deleted: Default::default(),
        });
        Ok(())
    }

    fn finish_patch(self: Box<Self>, _: FileSummary, _: u32, _: RoaringBitmap) -> Result<()> {
        unreachable!("patches are tested with a real store")
    }
}

impl FileBytes for File {
    fn cache_key(&self) -> u64 {
        self.key
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        buffer.copy_from_slice(&self.bytes[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn read_other_copy(&self, _: u64, _: usize, _: Option<columnar::BlockChecksum>) -> Result<bytes::Bytes> {
        unreachable!("memory does not fail its checksum")
    }
}
