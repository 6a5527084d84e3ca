//! One site's way through the [`crate::runtime::phases`] of one query.
//!
//! Invariant: everything that the query holds here is owned by the future of [`Executor::run`] or by tasks that it
//! owns, so dropping that future frees it all.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use expr::{Context, Interest, Sleep};
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::{FutureExt, TryStreamExt};
use interconnect::{Network, Streams};
use memory::{Account, Broker};
use model::{Batch, Result, Rule, Rules, SegmentId, Site, SqlError, SqlState};
use parking_lot::Mutex;
use plan::Grid;
use plan::logical::CteId;
use plan::physical::{Gang, Join, Node, NodeId, NodeMetrics, Operator, Plan, RuntimeFilterId};
use tokio::sync::mpsc;

use crate::operator::{Breaker, Setup, Writer};
use crate::operators::{aggregate, join, motion, sort, window};
use crate::rowset::coalesce::coalesce;
use crate::rowset::spool::{Spool, SpoolWriter};
use crate::runtime::memory_need::PLAN_COPIES;
use crate::runtime::phases::{self, Phase, Sink};
use crate::runtime::progress::{Jobs, Odometer};
use crate::stream::Rows;
use crate::worker::meter::Meter;
use crate::worker::scheduler::{Scheduler, Spawner};
use crate::{Job, JobProgress, JobReport, ListJobs, Role, Tables, Tuning};

/// One for each process: the worker threads, and the order in which queries get them.
pub struct Executor {
    scheduler: Scheduler,
    broker: Arc<Broker>,
    network: Arc<Network>,
    jobs: Jobs,
}

impl Executor {
    pub fn new(threads: usize, broker: Arc<Broker>, network: Arc<Network>) -> Arc<Executor> {
        Arc::new(Executor { scheduler: Scheduler::new(threads), broker, network, jobs: Jobs::default() })
    }

    pub fn jobs(&self, question: ListJobs) -> Vec<JobProgress> {
        self.jobs.list(question)
    }

    /// Runs this site's share of a job. Dropping the future cancels it, promptly, and frees all that it held.
    pub async fn run(&self, job: Job, role: Role) -> Result<JobReport> {
        let Job { query, plan, plan_bytes, minimum, most_workers, routes, context, tuning } = job;
        let (here, tables, load_folder, results, client_data) = match role {
            Role::Segment { id, tables, load_folder } => {
                (Site::Segment(id), Some(tables), Some(load_folder), None, None)
            }
            Role::Coordinator { results, client_data } => (Site::Coordinator, None, None, Some(results), client_data),
        };
        let memory = self.broker.account(minimum, tuning.force_spill);
        let _plan_memory = memory.require(PLAN_COPIES * plan_bytes)?;
        let (sleep, interest) = (Arc::new(Sleep::default()), Interest::default());
        let (budget, most_senders) = (tuning.motion_buffer_bytes, plan.grid.most_senders());
        let rules = Rules::without(context.rules.disabled());
        let run = Arc::new(Run {
            here,
            grid: plan.grid,
            context: Arc::new(Context { sleep: Some(sleep.clone()), wanted: interest.wanted(), rules, ..context }),
            sleep,
            tuning,
            loading: phases::loading(&plan.root),
            streams: self.network.streams(query, here, routes.to_vec(), budget, most_senders, memory.clone()),
            tasks: self.scheduler.admit(memory.clone()),
            memory,
            most_workers,
            tables,
            results: results.clone(),
            client_data: Mutex::new(client_data),
            prepared: Mutex::default(),
            filters: Mutex::default(),
            skipped: Mutex::default(),
            meters: Mutex::default(),
            wrote: Arc::default(),
            load_folder,
            rejected: Arc::default(),
            odometer: Odometer::default(),
        });
        let mut listed = self.jobs.add(query, run.clone(), plan.clone());
        let work = run.tasks.spawn(run.clone().run_plan(plan.clone()));
        let unwanted = async {
            match results {
                Some(results) => results.closed().await,
                None => std::future::pending().await,
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            () = unwanted => return Err(results_closed()),
            error = run.memory.cancelled() => Err(error),
        };
        listed.outcome = Some(outcome.clone());
        outcome?;
        let metrics = run.metrics();
        let fired = run.context.rules.fired();
        Ok(JobReport { load: run.load_tally(&plan, &metrics), metrics, wrote: run.wrote.load(Relaxed), fired })
    }
}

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

/// One query on one site.
pub struct Run {
    pub here: Site,
    pub grid: Grid,
    pub context: Arc<expr::Context>,
    pub tuning: Tuning,
    /// The nodes whose rows flow into an `Insert`.
    pub loading: HashSet<NodeId>,
    pub streams: Streams,
    pub tasks: Spawner,
    pub client_data: Mutex<Option<mpsc::Receiver<Result<Batch>>>>,
    /// A node takes its entry when it is opened, so that the memory goes when its rows end.
    pub prepared: Mutex<HashMap<NodeId, Prepared>>,
    pub filters: Mutex<HashMap<RuntimeFilterId, join::ReadyFilter>>,
    /// The nodes beneath the probe sides of joins that have no build rows on any site. They never run.
    skipped: Mutex<HashSet<NodeId>>,
    pub wrote: Arc<AtomicBool>,
    pub load_folder: Option<copy::LoadFolder>,
    pub rejected: Arc<AtomicU64>,
    pub odometer: Odometer,
    pub memory: Account,
    most_workers: usize,
    tables: Option<Arc<dyn Tables>>,
    results: Option<mpsc::Sender<Batch>>,
    sleep: Arc<Sleep>,
    meters: Mutex<BTreeMap<NodeId, Arc<Meter>>>,
}

impl Run {
    pub fn meter(&self, node: &Node) -> Arc<Meter> {
        self.meters
            .lock()
            .entry(node.id)
            .or_insert_with(|| Arc::new(Meter::new(&self.memory, self.sleep.clone())))
            .clone()
    }

    /// In the order of the nodes' ids.
    pub fn metrics(&self) -> Vec<NodeMetrics> {
        self.meters.lock().iter().map(|(node, meter)| meter.report(*node)).collect()
    }

    pub fn setup(&self, node: &Node, workers: usize) -> Setup {
        let sites = if self.here == Site::Coordinator { 1 } else { self.grid.segments().into() };
        Setup { context: self.context.clone(), memory: self.meter(node).memory.clone(), workers, sites }
    }

    pub fn segment(&self) -> Result<(SegmentId, Arc<dyn Tables>)> {
        match (self.here, &self.tables) {
            (Site::Segment(segment), Some(tables)) => Ok((segment, tables.clone())),
            _ => Err(SqlError::internal("the plan uses a table on the coordinator")),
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

    async fn run_plan(self: Arc<Self>, plan: Arc<Plan>) -> Result<()> {
        for phase in phases::of_plan(&plan.root) {
            self.run_phases(vec![phase]).await?;
            self.odometer.phases_done.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    /// Boxed, because a recursion runs phases inside a phase.
    pub fn run_phases<'a>(self: &'a Arc<Self>, phases: Vec<Phase<'a>>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for phase in phases {
                if self.is_skipped(phase.input) {
                    continue;
                }
                if let (Sink::Breaker(node), Some(ranges)) = (phase.sink, self.key_ranges(&phase)?) {
                    self.prepared.lock().insert(node.id, Prepared::Ranges(Arc::new(ranges)));
                    continue;
                }
                // Workers would interleave distant morsels, and scans skip rows only if they are stored in order.
                let width = if phases::writes(phase.input) { 1 } else { self.tasks.width().min(self.most_workers) };
                let feeders = self.feed(phase.input, phase.gang, width);
                if self.grid.contains(phase.gang, self.here) {
                    let workers = self.open(phase.input, phase.gang, width)?;
                    try_join(feeders, self.fill(&phase, workers, width)).await?;
                } else {
                    feeders.await?;
                }
                if let Sink::Build(node) = phase.sink {
                    self.skip_probe_side_if_empty(node).await?;
                }
            }
            Ok(())
        })
    }

    pub fn is_skipped(&self, node: &Node) -> bool {
        self.skipped.lock().contains(&node.id)
    }

    /// Every site calls this after the join's build phase, whether or not it runs the join.
    async fn skip_probe_side_if_empty(&self, node: &Node) -> Result<()> {
        let Operator::Join(Join { emptiness_exchange: Some(motion), .. }) = node.operator else { return Ok(()) };
        let has_rows =
            matches!(self.prepared.lock().get(&node.id), Some(Prepared::Join(built)) if !built.outputs_nothing());
        if join::is_empty_everywhere(self, motion, !has_rows).await? {
            self.context.rules.record(Rule::ProbeSideSkipping);
            node.inputs[0].visit(&mut |below| {
                self.skipped.lock().insert(below.id);
                self.prepared.lock().remove(&below.id);
            });
        }
        Ok(())
    }

    /// Runs this site's senders and relays for the motions that flow into `node`, which `gang` runs.
    fn feed<'a>(self: &'a Arc<Self>, node: &'a Node, gang: Gang, width: usize) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.is_skipped(node) {
                return Ok(());
            }
            if let Operator::Motion(motion) = &node.operator {
                let feeders = self.feed(&node.inputs[0], motion.senders, width);
                let feeders = try_join(feeders, motion::relay(self, node, motion, gang));
                if !self.grid.contains(motion.senders, self.here) {
                    return feeders.await.map(drop);
                }
                let workers = self.open(&node.inputs[0], motion.senders, width)?;
                return try_join(feeders, motion::send(self, node, motion, gang, workers)).await.map(drop);
            }
            for input in phases::streamed_inputs(node) {
                self.feed(input, gang, width).await?;
            }
            if let Operator::Join(join) = &node.operator {
                // Every scan that could use them has been opened by now.
                self.filters.lock().retain(|id, _| join.runtime_filters.iter().all(|filter| filter.id != *id));
            }
            Ok(())
        })
    }

    async fn fill(self: &Arc<Self>, phase: &Phase<'_>, workers: Vec<Rows>, width: usize) -> Result<()> {
        match phase.sink {
            Sink::Build(node) => {
                let sites = self.grid.size(phase.gang).into();
                let builder = join::Builder::new(node, &self.setup(node, width), sites)?;
                self.write_all(node, workers, || Ok(builder.writer())).await?;
                let (built, filters) = self.meter(node).time(|| builder.finish())?;
                self.prepared.lock().insert(node.id, Prepared::Join(Arc::new(built)));
                for filter in filters {
                    let (id, ready) = filter.complete(self).await?;
                    self.filters.lock().insert(id, ready);
                }
            }
            Sink::Breaker(node) => {
                let setup = self.setup(node, width);
                let breaker = match node.operator {
                    Operator::Sort { .. } => sort::sort(node, &setup)?,
                    Operator::Window(_) => window::window(node, &setup)?,
                    _ => aggregate::complete(node, &setup)?,
                };
                let workers = workers.into_iter().map(coalesce).collect();
                let rows = self.write_all(node, workers, || breaker.clone().writer()).await?;
                let workers =
                    if breaker.is_ordered() { 1 } else { crate::runtime::pipeline::workers_for(rows as f64, width) };
                self.prepared.lock().insert(node.id, Prepared::Breaker { breaker, workers });
            }
            Sink::Spool(node) => {
                let Operator::With { cte, .. } = node.operator else { unreachable!("only a With fills a spool") };
                let spool = SpoolWriter::new(phase.input.column_ids(), &self.meter(node).memory);
                self.write_all(node, workers, || Ok(Box::new(spool.clone()))).await?;
                self.offer(cte, &spool.into_spool(), &node.inputs[1]);
            }
            Sink::Results => {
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

    /// Drains each worker into a writer of its own, and counts the rows.
    async fn write_all(
        &self,
        sink: &Node,
        workers: Vec<Rows>,
        new_writer: impl Fn() -> Result<Box<dyn Writer>>,
    ) -> Result<usize> {
        let drain = |mut rows: Rows| {
            let (mut writer, meter) = (new_writer()?, self.meter(sink));
            Ok(async move {
                let mut count = 0;
                while let Some(batch) = rows.try_next().await? {
                    count += batch.rows();
                    meter.time(|| writer.push(batch))?;
                }
                meter.time(|| writer.finish()).map(|()| count)
            })
        };
        let workers = workers.into_iter().map(drain).collect::<Result<_>>()?;
        Ok(self.run_workers(workers).await?.into_iter().sum())
    }

    /// The calling task is the first worker, so that a small pipeline wakes no other thread.
    async fn run_workers<T: Send + 'static>(
        &self,
        workers: Vec<impl Future<Output = Result<T>> + Send + 'static>,
    ) -> Result<Vec<T>> {
        let start = |(number, worker): (usize, _)| match number {
            0 => FutureExt::left_future(worker),
            _ => self.tasks.spawn(worker).right_future(),
        };
        let started: Vec<_> = workers.into_iter().enumerate().map(start).collect();
        try_join_all(started).await
    }
}

fn results_closed() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement because its results are no longer wanted")
}
