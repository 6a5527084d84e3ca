//! Copies the rows that a long query's stage sends to [both copies](crate::stage_copies) of the sending segment. A later
//! attempt sends them again from there, and runs nothing beneath that motion.
//!
//! Copying is only a precaution. Each segment decides for itself whether it is worthwhile, and gives it up if it takes too
//! many bytes, too long or fails. The coordinator uses a stage only if every segment has copied its share.
//!
//! Invariant: a share is reported as copied only if every worker's rows came to their end, and all of them were written twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryStreamExt;
use interconnect::without_large_dictionaries;
use memory::{OVERSIZE_BYTES, Reservation, charge_to_process};
use model::call::Address;
use model::{Batch, QueryId, Result, Site, SqlError};
use packing::Compression;
use parking_lot::Mutex;
use plan::physical::{Node, Plan};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::job::Job;
use crate::rowset::coalesce::coalesce;
use crate::runtime::pacing;
use crate::runtime::run::Run;
use crate::stage_copies::{CopyStageRows, StageCopied, StageCopies, StageMirroring, StageShare, stage_lost};
use crate::stream::{self, Rows};
use crate::worker::workers_for;

/// What a byte costs to pack, write, send with TLS and write again, in the planner's nanoseconds.
const COST_PER_BYTE: f64 = 10.0;
/// A worker sends this much at a time, and fills the next message while one is on its way.
const MESSAGE_BYTES: usize = 256 << 10;
/// A worker may wait for the other copy for this long in all ...
const FREE_WAIT: Duration = Duration::from_secs(2);
/// ... and for its job's time divided by this.
const WAIT_DIVISOR: u32 = 10;
const FORCED_WAIT: Duration = Duration::from_secs(60);

/// What one job needs on one site, to copy its stages and to restore them.
pub struct Mirrorer {
    order: Arc<StageMirroring>,
    copies: Arc<StageCopies>,
    routes: Arc<[(Site, Address)]>,
    runtime: Handle,
    plan: Arc<Plan>,
    bytes_left: AtomicU64,
}

impl Mirrorer {
    pub fn of(job: &Job, copies: &Arc<StageCopies>) -> Option<Mirrorer> {
        let order = job.stage_mirroring.clone()?;
        let segments = f64::from(job.plan.grid.segments());
        let affordable = (pacing::MAX_OVERHEAD * job.plan.cost / segments / COST_PER_BYTE) as u64;
        let bytes_left = AtomicU64::new(if order.is_forced { u64::MAX } else { affordable });
        let routes = job.routes.clone();
        Some(Mirrorer {
            order,
            copies: copies.clone(),
            routes,
            runtime: Handle::current(),
            plan: job.plan.clone(),
            bytes_left,
        })
    }

    fn address_of(&self, site: Site) -> Option<Address> {
        Some(self.routes.iter().find(|(other, _)| *other == site)?.1.clone())
    }
}

/// What the workers of one stage share while they copy it.
struct Copying {
    run: Arc<Run>,
    /// A call without rows, to this process.
    local_call: CopyStageRows,
    other_copy: Address,
    expected_rows: f64,
    /// `None` until the first rows have shown whether it is worthwhile. Once false, it stays so.
    is_on: Mutex<Option<bool>>,
    blocks: AtomicU64,
    workers_left: AtomicUsize,
}

/// One worker's blocks on their way.
struct Copier {
    stage: Arc<Copying>,
    blocks: Vec<Bytes>,
    bytes: usize,
    held: Reservation,
    under_way: Option<JoinHandle<bool>>,
    waited: Duration,
}

impl Run {
    /// Every site calls this first.
    pub fn skip_restored_stages(&self, root: &Node) {
        root.visit(&mut |node| {
            if self.restoring_attempt(node).is_some() {
                self.skip(&node.inputs[0]);
            }
        });
    }

    fn restoring_attempt(&self, motion: &Node) -> Option<u32> {
        Some(self.mirrorer.as_ref()?.order.restored.iter().find(|(id, _)| *id == motion.id)?.1)
    }

    /// Returns the rows that `motion` sent from here in an earlier attempt, if it is to send those again.
    pub fn open_restored(&self, motion: &Node, width: usize) -> Result<Option<Vec<Rows>>> {
        let Some((attempt, mirrorer)) = self.restoring_attempt(motion).zip(self.mirrorer.as_ref()) else {
            return Ok(None);
        };
        let query = QueryId { attempt, ..self.local.query };
        let share = StageShare { query, motion: motion.id, segment: self.local.segment()?.0 };
        let blocks = Arc::new(Mutex::new(charge_to_process(|| mirrorer.copies.open(share))?));
        let meter = self.local.meter(&motion.inputs[0]);
        let worker = |_| {
            let blocks = blocks.clone();
            meter.watch(stream::pull(move || {
                let block = blocks.lock().pop().map_err(|_| stage_lost())?;
                block.map(|block| packing::unpack(&block.into())?.widen()).transpose()
            }))
        };
        let workers = workers_for(motion.estimated_rows / f64::from(self.local.grid.segments()), width);
        Ok(Some((0..workers).map(worker).collect()))
    }

    /// Passes on the rows that `motion` is to send, and copies them if it is a candidate.
    pub fn mirrored(self: &Arc<Self>, motion: &Node, workers: Vec<Rows>) -> Vec<Rows> {
        let Some(stage) = self.begin_copying(motion, workers.len()) else { return workers };
        let copy = |rows: Rows| {
            let held = self.local.meter(motion).memory.reservation();
            let (blocks, bytes, under_way, waited) = Default::default();
            let mut copier = Some(Copier { stage: stage.clone(), blocks, bytes, held, under_way, waited });
            let mut rows = coalesce(rows);
            stream::generate(|output| async move {
                while let Some(batch) = rows.try_next().await? {
                    if let Some(active) = copier.as_mut().filter(|_| batch.rows() > 0)
                        && active.add(&batch).await.is_none()
                    {
                        *active.stage.is_on.lock() = Some(false);
                        copier = None;
                    }
                    output.emit(batch).await;
                }
                if let Some(copier) = copier
                    && copier.finish().await == Some(true)
                {
                    return Err(SqlError::interrupted("the query was interrupted after a stage for a test"));
                }
                Ok(())
            })
        };
        workers.into_iter().map(copy).collect()
    }

    fn begin_copying(self: &Arc<Self>, motion: &Node, workers: usize) -> Option<Arc<Copying>> {
        let mirrorer = self.mirrorer.as_ref().filter(|it| it.order.candidates.contains(&motion.id))?;
        let Site::Segment(segment) = self.local.here else { return None };
        // One round of several sends only a part of the stage's rows.
        if self.round.lock().as_ref().is_some_and(|(_, round)| !round.is_whole_table()) {
            return None;
        }
        let local_call = CopyStageRows {
            share: StageShare { query: self.local.query, motion: motion.id, segment },
            coordinator: mirrorer.address_of(Site::Coordinator)?,
            holder: mirrorer.address_of(self.local.here)?,
            blocks: Vec::new(),
            total: None,
        };
        Some(Arc::new(Copying {
            run: self.clone(),
            local_call,
            other_copy: mirrorer.order.other_copies.get(usize::from(segment.0))?.clone(),
            expected_rows: motion.inputs[0].estimated_rows / f64::from(self.local.grid.segments()),
            is_on: Mutex::new(mirrorer.order.is_forced.then_some(true)),
            blocks: AtomicU64::new(0),
            workers_left: AtomicUsize::new(workers),
        }))
    }
}

impl Copying {
    fn mirrorer(&self) -> &Mirrorer {
        self.run.mirrorer.as_ref().expect("nothing is copied without one")
    }

    /// Decides at the first call, by whether the job looks like being long, and can afford rows of this size.
    fn is_worthwhile(&self, bytes_per_row: f64) -> bool {
        *self.is_on.lock().get_or_insert_with(|| {
            let mirrorer = self.mirrorer();
            let share_done = pacing::share_done(&mirrorer.plan, &self.run.local.metrics());
            let least = Duration::from_millis(mirrorer.order.min_millis.into());
            pacing::will_be_long(least, self.run.began.elapsed(), share_done)
                && bytes_per_row * self.expected_rows <= mirrorer.bytes_left.load(SeqCst) as f64
        })
    }
}

/// Its methods return `None` if the copying is given up.
impl Copier {
    async fn add(&mut self, batch: &Batch) -> Option<()> {
        (batch.flat_bytes() <= OVERSIZE_BYTES).then_some(())?;
        let mut block = Vec::new();
        packing::pack(&without_large_dictionaries(batch).ok()?, Compression::Tight, &mut block).ok()?;
        self.stage.is_worthwhile(block.len() as f64 / batch.rows() as f64).then_some(())?;
        let spend = |left: u64| left.checked_sub(block.len() as u64);
        self.stage.mirrorer().bytes_left.fetch_update(SeqCst, SeqCst, spend).ok()?;
        block.shrink_to_fit();
        self.bytes += block.len();
        self.blocks.push(block.into());
        // These blocks, those of the last message, and that message as it is encoded.
        let has_room = self.held.try_resize(self.held.size().max(3 * self.bytes));
        if self.bytes >= MESSAGE_BYTES || !has_room { self.send(None).await } else { Some(()) }
    }

    async fn send(&mut self, total: Option<u64>) -> Option<()> {
        self.await_last_message().await?;
        let Mirrorer { copies, runtime, .. } = self.stage.mirrorer();
        let call = CopyStageRows { blocks: std::mem::take(&mut self.blocks), total, ..self.stage.local_call.clone() };
        self.bytes = 0;
        self.stage.blocks.fetch_add(call.blocks.len() as u64, SeqCst);
        let remote = CopyStageRows { holder: self.stage.other_copy.clone(), ..call.clone() };
        let network = copies.network.clone();
        charge_to_process(|| {
            self.under_way = Some(runtime.spawn(async move { network.call(&remote.holder, &remote).await.is_ok() }));
            copies.append(&call, runtime).ok()
        })
    }

    async fn await_last_message(&mut self) -> Option<()> {
        let Some(message) = self.under_way.take() else { return Some(()) };
        self.wait_for(message).await?.then_some(())
    }

    async fn wait_for<T>(&mut self, call: JoinHandle<T>) -> Option<T> {
        let free = if self.stage.mirrorer().order.is_forced { FORCED_WAIT } else { FREE_WAIT };
        let limit = (free + self.stage.run.began.elapsed() / WAIT_DIVISOR).saturating_sub(self.waited);
        let began = Instant::now();
        let outcome = tokio::time::timeout(limit, call).await;
        self.waited += began.elapsed();
        outcome.ok()?.ok()
    }

    /// The last worker to finish completes both copies, and returns the coordinator's reply.
    async fn finish(mut self) -> Option<bool> {
        self.stage.is_worthwhile(0.0).then_some(())?;
        self.send(None).await?;
        self.await_last_message().await?;
        (self.stage.workers_left.fetch_sub(1, SeqCst) == 1).then_some(())?;
        self.send(Some(self.stage.blocks.load(SeqCst))).await?;
        self.await_last_message().await?;
        let CopyStageRows { share, coordinator, holder, .. } = self.stage.local_call.clone();
        let news = StageCopied { share, holders: vec![holder, self.stage.other_copy.clone()] };
        let Mirrorer { copies, runtime, .. } = self.stage.mirrorer();
        let network = copies.network.clone();
        let call = charge_to_process(|| runtime.spawn(async move { network.call(&coordinator, &news).await.ok() }));
        self.wait_for(call).await?
    }
}
