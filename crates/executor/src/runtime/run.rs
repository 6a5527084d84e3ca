//! One site's way through the [`crate::runtime::phases`] of one query.
//!
//! Invariant: everything that the query holds here is owned by the future of [`crate::Executor::run`] or by tasks that it
//! owns, so dropping that future frees it all.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use columnar::ScanRound;
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use model::{Batch, MotionId, Result, Rule, Site, SqlError, SqlState};
use packing::NarrowBatch;
use parking_lot::Mutex;
use plan::BreakerKind;
use plan::logical::CteId;
use plan::physical::{Gang, HotKeys, Join, Motion, Node, NodeId, Operator, Plan, Routing, RuntimeFilterId};
use tokio::sync::mpsc;

use crate::checkpoints::Checkpoints;
use crate::operator::{Breaker, Collective, Writer};
use crate::operators::{aggregate, join, limit, motion, ranges, sort, window};
use crate::rowset::coalesce::coalesce;
use crate::rowset::spool::{Spool, SpoolWriter};
use crate::runtime::phases::{self, Phase, Sink};
use crate::runtime::stage_mirroring::Mirrorer;
use crate::runtime::write_rounds::Slices;
use crate::stream::{Messages, Rows};
use crate::worker::site::SiteContext;
use crate::worker::workers_for;

/// What a finished phase leaves for the node that will output it.
#[derive(Clone)]
pub enum Prepared {
    Join(Arc<join::Built>),
    Breaker {
        breaker: Arc<dyn Breaker>,
        workers: usize,
    },
    /// In place of a breaker that was not filled: see [`crate::runtime::clustered`].
    Ranges(Arc<columnar::KeyRanges>),
    Spool(Arc<Spool>),
}

/// What the workers of a phase put into its sink.
pub enum Input {
    Rows(Vec<Rows>),
    /// From a [partitioned](crate::runtime::partitioned) motion.
    Messages(Vec<Messages>),
}

/// One job on one site, as the runtime sees it.
pub struct Run {
    pub local: SiteContext,
    /// The data of a COPY from the client. Only the coordinator has it.
    pub client_data: Mutex<Option<mpsc::Receiver<Result<Batch>>>>,
    /// A node takes its entry when it is opened, so that the memory goes when its rows end.
    pub prepared: Mutex<HashMap<NodeId, Prepared>>,
    pub filters: Mutex<HashMap<RuntimeFilterId, join::ReadyFilter>>,
    /// A limit leaves its progress here for the node that it paces, which is opened next.
    pub paces: Mutex<HashMap<NodeId, Vec<limit::Progress>>>,
    /// The nodes that a recursion opens in each round, and their expressions once those have been compiled.
    pub compiled: Mutex<HashMap<NodeId, Option<crate::operators::rowwise::Compiled>>>,
    pub phases_done: AtomicUsize,
    /// Each scan that has been opened, with the number of rows that it had to read.
    pub scans: Mutex<HashMap<NodeId, (Weak<columnar::Scan>, u64)>>,
    pub began: Instant,
    /// Only the coordinator's has any rows.
    pub checkpoints: Arc<Checkpoints>,
    /// Present if some stages may be copied, or restored from their copies.
    pub mirrorer: Option<Mirrorer>,
    /// While a checkpoint is filled in rounds: its driving scan, and the part of the table that this is to read now.
    pub round: Mutex<Option<(NodeId, Arc<ScanRound>)>>,
    /// The driver of a write's rounds, if that is a WITH definition.
    pub slices: Mutex<Option<Slices>>,
    /// The nodes beneath complete checkpoints and restored stages, and beneath the probe sides of joins that have no build rows on any site.
    /// They never run.
    skipped: Mutex<HashSet<NodeId>>,
    /// The standby motions that have turned out not to be needed. Their rows stay where they are.
    bypassed: Mutex<HashSet<MotionId>>,
    /// What runs in the place of each join that has [given up its packed table](crate::runtime::build_once).
    pub substitutes: Mutex<HashMap<NodeId, Arc<Node>>>,
    /// The planner's cost of the whole plan, for each segment.
    pub cost: f64,
    pub max_workers: usize,
    results: Option<mpsc::Sender<Batch>>,
}

impl Run {
    pub fn new(
        local: SiteContext,
        total_cost: f64,
        max_workers: usize,
        results: Option<mpsc::Sender<Batch>>,
        client_data: Option<mpsc::Receiver<Result<Batch>>>,
        checkpoints: Arc<Checkpoints>,
        mirrorer: Option<Mirrorer>,
    ) -> Self {
        assert_eq!(results.is_some(), local.here == Site::Coordinator, "only the coordinator delivers results");
        Run {
            cost: total_cost / f64::from(local.grid.segments()),
            local,
            client_data: Mutex::new(client_data),
            prepared: Mutex::default(),
            filters: Mutex::default(),
            paces: Mutex::default(),
            compiled: Mutex::default(),
            phases_done: AtomicUsize::new(0),
            scans: Mutex::default(),
            began: Instant::now(),
            checkpoints,
            mirrorer,
            round: Mutex::default(),
            slices: Mutex::default(),
            skipped: Mutex::default(),
            bypassed: Mutex::default(),
            substitutes: Mutex::default(),
            max_workers,
            results,
        }
    }

    /// Gives a spool to each scan of `cte` under `body`.
    pub fn offer(&self, cte: CteId, spool: &Arc<Spool>, body: &Node) {
        let mut prepared = self.prepared.lock();
        body.visit(&mut |node| {
            if matches!(node.operator, Operator::CteScan { cte: scanned, .. } if scanned == cte) {
                prepared.insert(node.id, Prepared::Spool(spool.clone()));
            }
        });
    }

    pub async fn run_plan(self: Arc<Self>, plan: Arc<Plan>) -> Result<()> {
        self.skip_complete_checkpoints(&plan.root);
        self.skip_restored_stages(&plan.root);
        let write_checkpoint = plan.root.write_checkpoint();
        let mut in_each_round = Vec::new();
        for phase in phases::of_plan(&plan.root) {
            match (phase.sink, write_checkpoint) {
                (Sink::Spool(_), Some(_)) if phase.input.writes_when_read() => in_each_round.push(phase),
                (Sink::Spool(node), Some((_, rounds))) if node.id == rounds.scan => {
                    self.fill_slices(node, rounds).await?;
                }
                (Sink::Breaker(node, _), Some((checkpoint, _))) if node.id == checkpoint.id => {
                    self.fill_checkpoint(node, &in_each_round, self.width_of(phase.input)).await?;
                }
                _ => self.run_phases(vec![phase]).await?,
            }
            self.phases_done.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    pub fn width_of(&self, input: &Node) -> usize {
        // Workers would interleave distant morsels, and scans skip rows only if they are stored in order.
        if input.writes_when_read() { 1 } else { self.local.tasks.width().min(self.max_workers) }
    }

    /// Boxed, because a recursion runs phases inside a phase.
    pub fn run_phases<'a>(self: &'a Arc<Self>, phases: Vec<Phase<'a>>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for phase in phases {
                if self.is_skipped(phase.input) {
                    continue;
                }
                if let (Sink::Breaker(node, _), Some(ranges)) = (phase.sink, self.key_ranges(&phase)?) {
                    self.prepared.lock().insert(node.id, Prepared::Ranges(Arc::new(ranges)));
                    continue;
                }
                let width = self.width_of(phase.input);
                if let Sink::Breaker(node, BreakerKind::Checkpoint) = phase.sink {
                    self.fill_checkpoint(node, &[], width).await?;
                    continue;
                }
                if let Sink::Build(node) = phase.sink
                    && let Some(plan) = node.table_broadcast()
                {
                    Box::pin(self.build_once(node, plan, width)).await?;
                } else if self.local.grid.contains(phase.gang, self.local.here) {
                    let input = match self.open_messages(phase.input, phase.gang, width) {
                        Some(workers) => Input::Messages(workers),
                        None if let Sink::Breaker(node, BreakerKind::Sort) = phase.sink => {
                            Input::Rows(self.open(&node.inputs[0], phase.gang, width)?)
                        }
                        None => Input::Rows(self.open(phase.input, phase.gang, width)?),
                    };
                    try_join(self.feed(phase.input, phase.gang, width), self.fill(&phase, input, width)).await?;
                } else {
                    self.feed(phase.input, phase.gang, width).await?;
                }
                self.filters.lock().retain(|_, filter| !filter.is_spent);
                if let Sink::Build(node) = phase.sink {
                    self.settle_capped_broadcast(node).await?;
                    self.settle_hot_keys(phase.input).await?;
                    self.skip_probe_side_if_empty(node).await?;
                }
            }
            Ok(())
        })
    }

    /// Sees to it that neither `node` nor anything beneath it runs.
    pub fn skip(&self, node: &Node) {
        node.visit(&mut |below| {
            self.skipped.lock().insert(below.id);
            self.prepared.lock().remove(&below.id);
        });
    }

    pub fn is_skipped(&self, node: &Node) -> bool {
        self.skipped.lock().contains(&node.id)
    }

    pub fn is_bypassed(&self, node: &Node) -> bool {
        matches!(node.operator, Operator::Motion(Motion { id, routing: Routing::Standby { .. }, .. })
            if self.bypassed.lock().contains(&id))
    }

    /// Decides whether the probe side of the join `node` may stay where it is. Every site calls this after its build phase.
    async fn settle_capped_broadcast(&self, node: &Node) -> Result<()> {
        let build = &node.inputs[1];
        let Operator::Motion(Motion { routing: Routing::CappedBroadcast { standby, agreement, .. }, .. }) =
            build.operator
        else {
            return Ok(());
        };
        let is_within_cap = !self.local.meter(build).has_passed_cap.load(Relaxed);
        if join::is_true_everywhere(&self.local, agreement, is_within_cap).await? {
            self.bypassed.lock().insert(standby);
        } else {
            self.local.context.rules.record(Rule::CappedBroadcast);
            // The filters were planned for a build side that is whole on every site. Each now lacks other sites' keys.
            self.filters.lock().retain(|id, _| node.operator.runtime_filters().iter().all(|filter| filter.id != *id));
        }
        Ok(())
    }

    /// Every site calls this once the rows of a join's `build` side have been sent.
    async fn settle_hot_keys(&self, build: &Node) -> Result<()> {
        match build.operator {
            Operator::Motion(Motion {
                routing: Routing::Redistribute { hot: HotKeys::StayIfSeen { exchange, .. }, .. },
                ..
            }) if self.local.here != Site::Coordinator => motion::unite_hot_keys(&self.local, build, exchange).await,
            _ => Ok(()),
        }
    }

    /// Every site calls this after the join's build phase, whether or not it runs the join.
    async fn skip_probe_side_if_empty(&self, node: &Node) -> Result<()> {
        let Operator::Join(Join { emptiness_exchange: Some(motion), .. }) = node.operator else { return Ok(()) };
        let has_rows =
            matches!(self.prepared.lock().get(&node.id), Some(Prepared::Join(built)) if !built.outputs_nothing());
        if join::is_true_everywhere(&self.local, motion, !has_rows).await? {
            self.local.context.rules.record(Rule::ProbeSideSkipping);
            self.skip(&node.inputs[0]);
        }
        Ok(())
    }

    /// Runs this site's senders and relays for the motions that flow into `node`, which `gang` runs.
    pub fn feed<'a>(self: &'a Arc<Self>, node: &'a Node, gang: Gang, width: usize) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.is_skipped(node) {
                return Ok(());
            }
            if let Some(substitute) = self.substitute_for(node) {
                return self.feed(&substitute, gang, width).await;
            }
            if let Operator::Motion(motion) = &node.operator
                && !self.is_bypassed(node)
            {
                return self.feed_motion(node, motion, gang, width).await;
            }
            for input in node.streamed_inputs() {
                self.feed(input, gang, width).await?;
            }
            // The next round needs its filters again.
            if self.round.lock().is_some() {
                return Ok(());
            }
            // Every scan that could use them has been opened by now. One that still runs ends with this phase.
            for made in node.operator.runtime_filters() {
                if let Entry::Occupied(mut filter) = self.filters.lock().entry(made.id) {
                    filter.get_mut().is_spent = true;
                    if !filter.get().is_in_use() {
                        filter.remove();
                    }
                }
            }
            Ok(())
        })
    }

    /// Sends and relays the input of `node` to `receivers`, as `motion` says.
    pub async fn feed_motion(
        self: &Arc<Self>,
        node: &Node,
        motion: &Motion,
        receivers: Gang,
        width: usize,
    ) -> Result<()> {
        let feeders = self.feed(&node.inputs[0], motion.senders, width);
        let feeders = try_join(feeders, motion::relay(&self.local, node, motion, receivers));
        if !self.local.grid.contains(motion.senders, self.local.here) {
            return feeders.await.map(drop);
        }
        let workers = match self.open_restored(node, width)? {
            Some(workers) => workers,
            None => self.mirrored(node, self.open(&node.inputs[0], motion.senders, width)?),
        };
        try_join(feeders, motion::send(&self.local, node, motion, receivers, workers)).await.map(drop)
    }

    pub fn builder(&self, node: &Node, gang: Gang, width: usize) -> Result<join::Builder> {
        let sites = self.local.grid.size(gang).into();
        join::Builder::new(node, &self.local.setup(node, width), sites, &self.placement_keys(node), &self.local.tuning)
    }

    pub async fn complete_build(
        &self,
        node: &Node,
        (built, filters): (join::Built, Vec<join::FilterCollector>),
    ) -> Result<()> {
        self.prepared.lock().insert(node.id, Prepared::Join(Arc::new(built)));
        for filter in filters {
            self.complete_filter(filter).await?;
        }
        Ok(())
    }

    async fn fill(self: &Arc<Self>, phase: &Phase<'_>, input: Input, width: usize) -> Result<()> {
        match (phase.sink, input) {
            (Sink::Build(node), input) => {
                let builder = self.builder(node, phase.gang, width)?;
                self.write_all(node, input, || Ok(builder.writer())).await?;
                self.complete_build(node, self.local.meter(node).time(|| builder.finish())?).await?;
            }
            (Sink::Prefilter(node), input) => {
                let Operator::Prefilter(plan) = &node.operator else { unreachable!("only a prefilter has this sink") };
                let memory = &self.local.meter(node).memory;
                if let Some(span) = plan.span {
                    let named = join::NamedKeys::new(node, plan, span, memory)?;
                    self.write_all(node, input, || Ok(Box::new(named.clone()))).await?;
                    let ready = named.complete(&self.local, plan).await?;
                    self.filters.lock().extend([ready]);
                    return Ok(());
                }
                let sites = self.local.grid.size(phase.gang).into();
                let filter = join::FilterCollector::new(
                    &plan.filter,
                    phase.input.estimated_rows,
                    sites,
                    memory,
                    &self.local.tuning,
                );
                let writer = || join::PrefilterWriter::new(node, plan, &filter, &self.local.context);
                self.write_all(node, input, || Ok(Box::new(writer()?))).await?;
                self.complete_filter(filter).await?;
            }
            (Sink::Breaker(node, _), input @ Input::Messages(_)) => {
                let breaker = self.breaker_of_messages(node, width)?;
                let rows = self.write_all(node, input, || breaker.clone().writer()).await?;
                let workers = if breaker.is_ordered() { 1 } else { workers_for(rows as f64, width) };
                self.prepared.lock().insert(node.id, Prepared::Breaker { breaker, workers });
            }
            (Sink::Breaker(node, kind), Input::Rows(workers)) => {
                let setup = self.local.setup(node, width);
                let collective = |it: Arc<dyn Collective>| (it.clone() as Arc<dyn Breaker>, Some(it));
                let (breaker, collective) = match kind {
                    BreakerKind::Sort => (sort::sort(node, &setup)?, None),
                    BreakerKind::Window => (window::window(node, &setup)?, None),
                    BreakerKind::PiecewiseWindow => collective(window::piecewise_window(node, &setup)?),
                    BreakerKind::RangePartition => collective(ranges::partition::range_partition(node, &setup)?),
                    BreakerKind::Coarsen => collective(ranges::coarsen::coarsen(node, &setup)?),
                    BreakerKind::Checkpoint => unreachable!("a checkpoint runs its own phase"),
                    BreakerKind::Aggregate => (aggregate::complete(node, &setup)?, None),
                };
                let workers = self.with_scan_bound(node, workers)?.into_iter().map(coalesce).collect();
                let rows = self.write_all(node, Input::Rows(workers), || breaker.clone().writer()).await?;
                let workers = if breaker.is_ordered() { 1 } else { workers_for(rows as f64, width) };
                let breaker = match collective {
                    Some(collective) => self.run_rounds(node, collective, workers).await?,
                    None => breaker,
                };
                self.prepared.lock().insert(node.id, Prepared::Breaker { breaker, workers });
            }
            (Sink::Spool(node), Input::Rows(workers)) => {
                let Operator::With { cte, .. } = node.operator else { unreachable!("only a With fills a spool") };
                let spool = SpoolWriter::new(phase.input.column_ids(), &self.local.meter(node).memory);
                // Every reader would pay again for each tiny batch.
                let workers = workers.into_iter().map(coalesce).collect();
                self.write_all(node, Input::Rows(workers), || Ok(Box::new(spool.clone()))).await?;
                self.offer(cte, &spool.into_spool(), &node.inputs[1]);
            }
            (Sink::Spool(_) | Sink::Results, Input::Messages(_)) => unreachable!("no motion is partitioned for these"),
            (Sink::Results, Input::Rows(workers)) => {
                let results = self.results.as_ref().expect("the coordinator has the results");
                let deliver = |mut rows: Rows| {
                    let results = results.clone();
                    async move {
                        while let Some(batch) = rows.try_next().await? {
                            results.send(memory::refusable(|| batch.flatten())?).await.map_err(|_| results_closed())?;
                        }
                        Ok(())
                    }
                };
                self.run_workers(workers.into_iter().map(deliver).collect()).await?;
            }
        }
        Ok(())
    }

    async fn complete_filter(&self, filter: join::FilterCollector) -> Result<()> {
        let ready = filter.complete(&self.local).await?;
        self.filters.lock().extend(ready);
        Ok(())
    }

    /// Drains each worker into a writer of its own, and counts the rows.
    pub async fn write_all(
        &self,
        sink: &Node,
        input: Input,
        new_writer: impl Fn() -> Result<Box<dyn Writer>>,
    ) -> Result<usize> {
        match input {
            Input::Rows(workers) => self.drain(sink, workers, new_writer, Batch::rows, Writer::push).await,
            Input::Messages(workers) => {
                self.drain(sink, workers, new_writer, NarrowBatch::rows, Writer::push_message).await
            }
        }
    }

    async fn drain<T: Send + 'static>(
        &self,
        sink: &Node,
        workers: Vec<BoxStream<'static, Result<T>>>,
        new_writer: impl Fn() -> Result<Box<dyn Writer>>,
        rows_of: fn(&T) -> usize,
        push: fn(&mut (dyn Writer + 'static), T) -> Result<()>,
    ) -> Result<usize> {
        let drain = |mut rows: BoxStream<'static, Result<T>>| {
            let mut writer = new_writer()?;
            let meter = self.local.meter(sink);
            Ok(async move {
                let mut count = 0;
                while let Some(batch) = rows.try_next().await? {
                    count += rows_of(&batch);
                    meter.time(|| push(&mut *writer, batch))?;
                }
                meter.time(|| writer.finish()).map(|()| count)
            })
        };
        let workers = workers.into_iter().map(drain).collect::<Result<_>>()?;
        Ok(self.run_workers(workers).await?.into_iter().sum())
    }

    /// The calling task is the first worker, so that a small pipeline wakes no other thread.
    pub async fn run_workers<T: Send + 'static>(
        &self,
        workers: Vec<impl Future<Output = Result<T>> + Send + 'static>,
    ) -> Result<Vec<T>> {
        let start = |(number, worker): (usize, _)| match number {
            0 => FutureExt::left_future(worker),
            _ => self.local.tasks.spawn(worker).right_future(),
        };
        let started: Vec<_> = workers.into_iter().enumerate().map(start).collect();
        try_join_all(started).await
    }
}

pub fn results_closed() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement because its results are no longer wanted")
}
