//! Starts jobs on this process's workers, and reports on them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use expr::{Context, Sleep};
use futures::FutureExt;
use interconnect::Network;
use memory::{Account, Broker, Interest};
use model::catalog::ServiceTerms;
use model::{QueryId, Result, Rule, Site};
use parking_lot::Mutex;
use plan::physical::{NodeId, NodeObservation, Plan};
use plan::{Grid, HostColumns};

use crate::job::{Job, JobReport, MIN_SHORT_WORK, Role, is_write};
use crate::rowset::weights::Weights;
use crate::runtime::memory_need::{LARGE_ALLOWANCE_FACTOR, PLAN_COPIES, has_large_allowances};
use crate::runtime::observation::{GetTimeSpent, IsDiskBound, ObserveJob};
use crate::runtime::progress::{JobProgress, Jobs, ListJobs};
use crate::runtime::run::{Run, results_closed};
use crate::runtime::sequences::SequenceClient;
use crate::runtime::stage_mirroring::Mirrorer;
use crate::runtime::{light_root, partitioned, phases};
use crate::stage_copies::{CopyStageRows, StageCopies};
use crate::worker::scheduler::Scheduler;
use crate::worker::site::SiteContext;

/// One for each process: the worker threads, and the order in which queries get them.
pub struct Executor {
    scheduler: Scheduler,
    broker: Arc<Broker>,
    network: Arc<Network>,
    jobs: Jobs,
    stage_copies: Arc<StageCopies>,
}

/// Admission promises a job's minimum to another as soon as the job ends, even if one of its threads is stuck.
struct Admitted(Account);

impl Drop for Admitted {
    fn drop(&mut self) {
        self.0.give_up_minimum();
    }
}

impl Executor {
    pub fn new(threads: usize, broker: Arc<Broker>, network: Arc<Network>) -> Arc<Executor> {
        let stage_copies = StageCopies::new(broker.clone(), network.clone());
        Arc::new(Executor { scheduler: Scheduler::new(threads), broker, network, jobs: Jobs::default(), stage_copies })
    }

    pub fn lower_priority(&self) {
        self.scheduler.lower_priority();
    }

    pub fn set_threads(&self, threads: usize) -> std::io::Result<()> {
        self.scheduler.resize(threads)
    }

    pub fn workers(&self) -> usize {
        self.scheduler.threads()
    }

    /// Keeps some rows for the segment's other copy.
    pub fn copy_stage_rows(&self, rows: CopyStageRows) -> impl Future<Output = Result<()>> + use<> {
        let copies = self.stage_copies.clone();
        let written = tokio::task::spawn_blocking(move || copies.append(&rows, &tokio::runtime::Handle::current()));
        async { written.await.map_err(interconnect::task_failed)? }
    }

    pub fn jobs(&self, question: ListJobs) -> Vec<JobProgress> {
        self.jobs.list(question)
    }

    /// For a job that goes on though admission has promised its minimum to another. It then claims only what it holds.
    pub fn give_up_minimum(&self, query: QueryId) {
        self.jobs.get(query).inspect(|(run, _)| run.local.memory.give_up_minimum());
    }

    /// The total time that queries' tasks have spent running or waiting for a worker, since the process started.
    pub fn task_time(&self) -> Duration {
        self.scheduler.task_time()
    }

    pub fn time_spent(&self, GetTimeSpent { query }: GetTimeSpent) -> Duration {
        self.jobs.get(query).map_or(Duration::ZERO, |(run, _)| run.time_spent())
    }

    pub fn is_disk_bound(&self, IsDiskBound { query }: IsDiskBound) -> bool {
        self.jobs.get(query).is_some_and(|(run, _)| run.is_disk_bound())
    }

    pub async fn observe(&self, ObserveJob { query, scans }: ObserveJob) -> Option<Vec<NodeObservation>> {
        let (run, plan) = self.jobs.get(query).filter(|(run, _)| !run.is_between_rounds())?;
        self.observe_run(run, plan, scans).await.ok()
    }

    async fn observe_run(&self, run: Arc<Run>, plan: Arc<Plan>, scans: Vec<NodeId>) -> Result<Vec<NodeObservation>> {
        let mut observations = run.observe(&plan);
        if scans.is_empty() || run.local.here == Site::Coordinator {
            return Ok(observations);
        }
        let memory = self.broker.account(0, false);
        memory.set_terms(run.local.memory.service().terms(), self.scheduler.threads());
        let open_samples = run.sampler(plan, scans, memory.clone())?;
        // The job's memory must be freed when the job ends, even if the samples take longer.
        drop(run);
        let interest = Interest::default();
        let sampling = self.scheduler.admit(memory).while_wanted(interest.wanted()).spawn(async move {
            for sample in open_samples() {
                sample.add_to(&mut observations).await;
            }
            Ok(observations)
        });
        sampling.await
    }

    /// Runs this site's share of a job. Dropping the future cancels it, promptly, and frees all that it held.
    pub async fn run(&self, job: Job, role: Role) -> Result<JobReport> {
        let mirrorer = Mirrorer::of(&job, &self.stage_copies);
        let may_name_rows = job.row_naming.is_some() && job.kept_rounds.is_empty();
        let clock_correction = job.sent_at.map_or(0, model::clock::correction_to);
        let Job { query, plan, plan_bytes, minimum, max_workers, routes, context, tuning, terms, weights, .. } = job;
        let checkpoints =
            if let Role::Coordinator { checkpoints, .. } = &role { checkpoints.clone() } else { Arc::default() };
        let (here, tables, load_folder, results, client_data) = match role {
            Role::Segment { id, tables, load_folder } => {
                (Site::Segment(id), Some(tables), Some(load_folder), None, None)
            }
            Role::Coordinator { results, client_data, .. } => {
                (Site::Coordinator, None, None, Some(results), client_data)
            }
        };
        // Only a second chance is held to one worker.
        let open = if max_workers == 1 { Broker::frugal_account } else { Broker::account };
        let memory = open(&self.broker, minimum, tuning.force_spill);
        let terms = terms.unwrap_or_else(|| ServiceTerms {
            short_work: MIN_SHORT_WORK,
            is_write: is_write(&plan),
            ..ServiceTerms::default()
        });
        memory.set_terms(terms, self.scheduler.threads());
        let _admitted = Admitted(memory.clone());
        let _plan_memory = memory.require(PLAN_COPIES * plan_bytes)?;
        let sleep = Arc::new(Sleep::default());
        let interest = Interest::default();
        // The job may arrive before the heartbeat that tells of a raise, and may use functions of the new version.
        model::version::activate(context.rules.version())?;
        let rules = context.rules.unfired();
        let is_in_place = here == Site::Coordinator && light_root::is_light(&plan) && rules.try_fire(Rule::RootInPlace);
        let max_workers = if is_in_place { 1 } else { max_workers };
        let loading = crate::job::loading(&plan.root);
        let buffer_bytes = tuning.motion_buffer_bytes;
        let partitioned_motions = partitioned::motions(&plan, &rules, &tuning);
        let weights = Weights::new(&weights).filter(|_| weights.len() == usize::from(plan.grid.segments()));
        let weighted_motions = weights.map(|weights| (Arc::new(weights), plan.weightable_motions()));
        let mut allowance = interconnect::allowance(buffer_bytes, plan.grid.max_senders());
        if has_large_allowances(&plan) && rules.try_fire(Rule::LargeMotionAllowances) {
            allowance *= LARGE_ALLOWANCE_FACTOR;
        }
        let mut streams = self.network.streams(query, here, routes.to_vec(), buffer_bytes, allowance, memory.clone());
        if here != Site::Coordinator && rules.try_fire(Rule::StandingCredit) {
            streams = streams.with_standing_credit();
        }
        if here != Site::Coordinator && rules.try_fire(Rule::WireBlocks) {
            streams = streams.with_tightest_rows(tuning.force_spill);
        }
        if Grid::is_large(plan.grid.segments()) {
            self.network.keep_query_connections_warm();
        }
        let sequences = routes.iter().find(|(site, _)| *site == Site::Coordinator).map(|(_, address)| {
            let client = SequenceClient {
                query,
                coordinator: address.clone(),
                network: self.network.clone(),
                runtime: tokio::runtime::Handle::current(),
            };
            Arc::new(client) as _
        });
        let context = Context { sleep: Some(sleep.clone()), sequences, rules, clock_correction, ..context };
        let local = SiteContext {
            here,
            grid: plan.grid,
            absent: job.absent,
            may_name_rows,
            context: Arc::new(context),
            sleep,
            tuning,
            loading,
            around_parsers: phases::around_parsers(&plan.root),
            unhurried_motions: phases::unhurried_motions(&plan.root),
            unhurried_scans: phases::unhurried_scans(&plan.root),
            partitioned_motions,
            weighted_motions,
            motions_by_host: plan.motions_by_host(),
            bulk_motions: plan.bulk_motions(),
            host_columns: HostColumns::new(plan.grid, &job.hosts),
            seen_keys: Mutex::default(),
            streams,
            tasks: self.scheduler.admit(memory.clone()).while_wanted(interest.wanted()),
            memory,
            tables,
            load_folder,
            meters: Mutex::default(),
            wrote: Arc::default(),
            rejected: Arc::default(),
            file_bytes: Arc::default(),
            exported: Arc::default(),
            file_yields: Arc::default(),
            query,
        };
        let run =
            Arc::new(Run::new(local, plan.cost, max_workers, results.clone(), client_data, checkpoints, mirrorer));
        let mut listed = self.jobs.add(query, run.clone(), plan.clone());
        let whole_plan = run.clone().run_plan(plan.clone());
        let tables = run.local.tables.clone();
        let work = async move {
            whole_plan.await?;
            tables.map_or(Ok(()), |tables| tables.end_plan())
        };
        let work = match is_in_place {
            true => run.local.tasks.in_place(work).left_future(),
            false => run.local.tasks.spawn(work).right_future(),
        };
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
            error = run.local.memory.cancelled() => Err(error),
        };
        listed.outcome = Some(outcome.clone());
        outcome?;
        let metrics = run.local.metrics();
        let fired = run.local.context.rules.fired();
        let mut observations = Vec::new();
        if tuning.reports_observations {
            let nodes = metrics.iter().map(|metrics| metrics.node).collect();
            observations = self.observe_run(run.clone(), plan.clone(), nodes).await?;
        }
        let load = run.load_counters(&plan, &metrics);
        let wrote = run.local.wrote.load(Relaxed);
        let file_yields = run.local.file_yields.lock().take();
        let exported = std::mem::take(&mut *run.local.exported.lock());
        let work = Some(run.local.memory.service().work() + run.local.sleep.length());
        let peak_bytes = Some(run.local.memory.most_held_bytes());
        let spent = JobReport { work, peak_bytes, was_disk_bound: Some(run.is_disk_bound()), ..JobReport::default() };
        Ok(JobReport { load, file_yields, metrics, wrote, exported, fired, observations, ..spent })
    }
}
