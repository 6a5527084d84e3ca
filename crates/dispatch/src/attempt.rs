//! One attempt at a planned query: admit it, send it to the segments, run the root here, and collect the reports.
//!
//! Invariant: an attempt succeeds only if the root of its plan ran to its end, which takes the counted end of every
//! stream beneath it. Whatever else happens is an error, so a result is never short.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use admission::{Demand, EARLIEST_RECALL, Footprint, Recall};
use executor::{
    Checkpoints, GetTimeSpent, Job, JobReport, MIN_SHORT_WORK, MemoryNeed, OBSERVED_SEGMENTS, Role, StageMirroring,
    Tuning,
};
use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use leader::{Admitted, Lease, ReadPreference, Route};
use memory::{Account, Reservation};
use model::catalog::ServiceTerms;
use model::{
    Batch, HostId, QueryId, Result, Retry, Rule, RuleSet, SegmentId, Site, SqlError, SqlState, StatementNumber,
};
use parking_lot::Mutex;
use plan::logical::Logical;
use plan::physical::{NodeId, Operator, Plan};
use plan::{Grid, HostColumns};
use planner::{Checkpointing, MirroredStages, NodeActuals, Planned};
use roaring::RoaringBitmap;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::abandoning::Uncounted;
use crate::dispatcher::Dispatcher;
use crate::handover::{Copies, Handovers};
use crate::kept_stages::KeptStages;
use crate::query::has_routine;
use crate::read_view::ReadView;
use crate::replanning::Started;
use crate::rows::{Delivery, Fields, Rows, Spool};
use crate::status::QueryRecord;
use crate::work_meter::WorkMeter;

/// A query that wants more memory than this on a segment does not keep it for the sake of a slow client.
const SMALL_HOLDING_BYTES: usize = 16 << 20;
/// After a streamed query's last row, late reports are collected for this fraction of its running time.
const GRACE_DIVISOR: u32 = 5;
const MAX_GRACE: Duration = Duration::from_millis(100);
/// A streamed query that ends sooner has spilled little if anything, and its client does not wait for its reports.
const WORTH_REPORTS: Duration = Duration::from_millis(100);
const MAX_WAIT_FOR_REPORTS: Duration = Duration::from_secs(2);
/// An attempt that has run for longer waits to see whether a silent host comes back, rather than lose its work.
const LITTLE_TO_LOSE: Duration = Duration::from_secs(2);
/// How long a query that was refused memory waits for half of the pool, and after a second refusal for all that it may have.
const SECOND_CHANCE_TIMEOUT: Duration = Duration::from_secs(15);
const THIRD_CHANCE_TIMEOUT: Duration = Duration::from_secs(30);
/// A query that has been refused memory so often has one last chance.
pub(crate) const MAX_REFUSALS: u32 = 3;
/// A shorter plan fits in a socket's buffer.
const LONG_PLAN_BYTES: usize = 256 << 10;

const RECALLED: &str = "the statement was stopped to free its memory for others";

/// The data of a COPY FROM STDIN.
pub(crate) type ClientData = mpsc::Receiver<Result<Batch>>;
type Reports = Vec<(Site, JobReport)>;

pub(crate) struct Attempt<'a> {
    pub dispatcher: &'a Dispatcher,
    pub view: &'a ReadView,
    pub context: &'a expr::Context,
    pub tuning: Tuning,
    pub terms: ServiceTerms,
    pub slot_timeout: Option<Duration>,
    /// The query, if this attempt runs all of it and admission is to learn its work.
    pub measured: Option<&'a Logical>,
    pub read_preference: ReadPreference,
    pub memory: &'a Account,
    pub record: &'a Arc<QueryRecord>,
    pub delivery: &'a Delivery<'a>,
    /// Whether it does something that giving it up would not undo.
    pub has_effect: bool,
    /// Whether the query may be run again from its start, while its client has seen no row.
    pub may_retry: bool,
    /// What earlier attempts with the same plan have kept. This one adds to it.
    pub checkpoints: Arc<Checkpoints>,
    pub stages: Option<Arc<KeptStages>>,
    pub has_kept_work: bool,
    pub handovers: Arc<Mutex<Handovers>>,
    /// Is given the attempt's statement numbers.
    pub uncounted: Option<Arc<Uncounted>>,
    /// For tests.
    pub feigns_uneven_hosts: bool,
    pub is_load: bool,
    pub is_probe: bool,
    pub earlier_attempts: EarlierAttempts,
    /// Is told when the attempt has been admitted, if somebody watches it.
    pub watcher: Option<oneshot::Sender<Started>>,
}

/// What earlier attempts have shown of a query's needs.
#[derive(Clone, Copy, Default)]
pub(crate) struct EarlierAttempts {
    /// How many of them were refused memory.
    pub refusals: u32,
    /// How long the query had run when admission last recalled it.
    pub min_work: Duration,
}

/// An attempt that succeeded. Its reports are complete unless its rows were streamed.
pub struct Finished {
    pub planned: Arc<Planned>,
    /// The number under which the segments hold what it wrote.
    pub statement: StatementNumber,
    /// If it wrote in rounds, that is only the last. Every segment holds the others, under these numbers.
    pub earlier_rounds: RoaringBitmap,
    /// How many rows its nodes changed in earlier attempts, of which there are no reports.
    pub(crate) earlier_rows: BTreeMap<NodeId, u64>,
    pub reports: Reports,
    /// The rows, if they were to be kept.
    pub spool: Spool,
}

impl Finished {
    /// The number of rows that a write without RETURNING changed, which is its only result.
    pub async fn take_row_count(&mut self) -> Result<u64> {
        let count = self.take_rows(Fields::new()).next(1).await?;
        Ok(count.and_then(|batch| batch.row(0)[0].as_int()).unwrap_or(0) as u64)
    }

    /// How many rows it inserted into the tables of this name, and how many it deleted from them. Each copy of a
    /// replicated row counts.
    pub fn rows_changed_in(&self, name: &str) -> (u64, u64) {
        let metrics = || self.reports.iter().flat_map(|(_, report)| &report.metrics);
        let reported = |node| metrics().filter(|metrics| metrics.node == node).map(|metrics| metrics.rows).sum::<u64>();
        let rows_of = |node| reported(node) + self.earlier_rows.get(&node).unwrap_or(&0);
        let mut inserted = 0;
        let mut deleted = 0;
        self.planned.plan.root.visit(&mut |node| match &node.operator {
            Operator::Insert { table, .. } if table.name == name => inserted += rows_of(node.id),
            Operator::Delete { table, .. } if table.name == name => deleted += rows_of(node.id),
            _ => {}
        });
        (inserted, deleted)
    }

    pub fn take_rows(&mut self, fields: Fields) -> Rows {
        Rows::finished(fields, self.spool.take())
    }

    /// The metrics of every node that a site has reported, however large the plan.
    pub fn actuals(&self) -> HashMap<NodeId, NodeActuals> {
        let mut actuals = HashMap::<_, NodeActuals>::new();
        for (site, report) in &self.reports {
            report.metrics.iter().for_each(|metrics| actuals.entry(metrics.node).or_default().add(*site, metrics));
        }
        actuals
    }
}

/// The memory that an attempt is sure of, for as long as it keeps this.
struct MemoryGrant {
    need: MemoryNeed,
    /// A query that runs only on the coordinator need not be admitted.
    admitted: Option<Admitted>,
    meter: Option<WorkMeter>,
    _permit: Option<Lease>,
}

/// The segments that take part, and the route to a member of each, in the same order.
struct Participants {
    segments: Vec<SegmentId>,
    routes: Vec<Route>,
}

/// Gathers the reports that are just behind a streamed query's last rows, and then stops any segment that is still at work.
/// The history takes its figures as the statement ends, so a long query waits here, unless a limit may have cut it short.
async fn await_last_reports(calls: impl Stream + Send + 'static, plan: &Plan, elapsed: Duration) {
    let mut has_limit = false;
    let mut sorts = false;
    plan.root.visit(&mut |node| {
        has_limit |= matches!(node.operator, Operator::Limit { .. });
        sorts |= matches!(node.operator, Operator::Sort { .. });
    });
    if elapsed >= WORTH_REPORTS && (sorts || !has_limit) {
        // The rows are complete, so neither a failure nor a time-out matters to the client.
        let _ = tokio::time::timeout(MAX_WAIT_FOR_REPORTS.min(elapsed / GRACE_DIVISOR), calls.count()).await;
    } else {
        tokio::spawn(tokio::time::timeout(MAX_GRACE.min(elapsed / GRACE_DIVISOR), calls.count()));
    }
}

impl Attempt<'_> {
    pub(crate) async fn run(mut self, planned: Arc<Planned>, client_data: Option<ClientData>) -> Result<Finished> {
        let segments = planned.participants();
        let (mut own_plan, own_memory) = self.copy_plan(&planned, Plan::clone)?;
        let (mut sent_plan, sent_memory) = self.copy_plan(&planned, Plan::for_segments)?;
        let mut need = self.memory_need(&sent_plan, sent_memory.size());
        // The large buffers of bulk motions only save time, so a query does without them sooner than be refused.
        if sent_plan.grid.routes_by_size() && need.minimum > self.view.leader.largest_minimum() {
            for plan in [&mut own_plan, &mut sent_plan] {
                Arc::make_mut(plan).grid = planned.plan.grid.routing_by_size(false);
            }
            need = self.memory_need(&sent_plan, sent_memory.size());
        }

        self.record.queue(&planned, segments.len());
        let MemoryGrant { need, admitted, meter, _permit } = self.admit(&planned, need, &segments).await?;
        let routes = admitted.as_ref().map(|admitted| admitted.routes.clone()).unwrap_or_default();
        let participants = Participants { routes, segments };

        let _messages = self.reserve_messages(&sent_plan, sent_memory.size(), participants.segments.len())?;

        let query = self.record.start(participants.routes.iter().map(|route| &route.address));
        self.dispatcher.sequences.start_attempt(query);
        if let Some(watcher) = self.watcher.take() {
            let segments = participants.iter().map(|(segment, route)| (segment, route.address.clone())).collect();
            // A watcher that has gone needs no news.
            let _ = watcher.send(Started { query, segments });
        }
        let began = Instant::now();
        let job = self.job(query, sent_plan, sent_memory.size(), need, &participants, admitted.as_ref());
        let job = job.without(&planned.absent);
        let statement = self.number_statements(&planned.plan, &participants);
        let earlier_rows = self.checkpoints.kept_writes().rows;
        let mut calls = self.send(&job, statement, &participants, meter)?;

        let own_job = Job { plan: own_plan, plan_bytes: own_memory.size(), sent_at: None, ..job };
        // From here on, the executor accounts for this copy of the plan.
        drop(own_memory);
        let mut spool = Spool::new(self.memory.clone());
        let root = self.run_root(own_job, need, client_data, &mut spool).boxed();
        let outcome = self.wait(query, &planned.plan, root, &mut calls, &participants, admitted.as_ref()).await;
        let could_have_more = self.earlier_attempts.refusals < 2
            || admitted.is_some() && need.minimum < self.view.leader.largest_minimum();
        let (reports, have_all_reported) = outcome.map_err(|error| match error.retry {
            Retry::WithMoreMemory if !could_have_more => error.retry(Retry::Never),
            _ => self.blame_copied_stages(error),
        })?;
        if !have_all_reported {
            await_last_reports(calls, &planned.plan, began.elapsed()).await;
        }
        let (earlier_rounds, statement) = self.checkpoints.statements_of_success();
        Ok(Finished { planned, statement, earlier_rounds, earlier_rows, reports, spool })
    }

    /// Takes a number for each round that the attempt may have, and returns the first.
    fn number_statements(&self, plan: &Plan, participants: &Participants) -> StatementNumber {
        let count = if plan.root.write_checkpoint().is_some() { plan::MAX_ROUNDS.into() } else { 1 };
        let first = self.view.next_statements(count);
        self.checkpoints.begin_writes(first);
        if let Some(uncounted) = &self.uncounted {
            uncounted.add(first.0..first.0 + count, &participants.segments);
            uncounted.add_copies(participants.routes.iter().map(|route| route.address.clone()));
        }
        first
    }

    fn copy_plan(&self, planned: &Planned, copy: fn(&Plan) -> Plan) -> Result<(Arc<Plan>, Reservation)> {
        self.memory.reservation().weigh(|| {
            let mut plan = copy(&planned.plan);
            self.checkpoints.apply_to(&mut plan);
            Ok(Arc::new(plan))
        })
    }

    fn memory_need(&self, plan: &Plan, plan_bytes: usize) -> MemoryNeed {
        let need = executor::memory_need(plan, plan_bytes, &self.tuning.for_plan(plan));
        let with_tables = need.minimum + executor::packed_table_bytes(plan);
        need.at_least(with_tables.min(self.view.leader.generous_minimum()))
    }

    /// A query that has been refused memory asks for more than its estimate. Whoever holds that may never end, so after a
    /// while it makes do with less. If that proves too little, it waits however long it takes.
    async fn admit(&self, planned: &Planned, need: MemoryNeed, segments: &[SegmentId]) -> Result<MemoryGrant> {
        let leader = &self.view.leader;
        let generous = need.at_least(leader.generous_minimum());
        let largest = need.at_least(leader.largest_minimum());
        let (wished, timeout, lesser) = match self.earlier_attempts.refusals {
            0 => return self.wait_for_turn(planned, need, segments, false).await,
            1 => (generous, SECOND_CHANCE_TIMEOUT, need),
            _ if segments.is_empty() => return self.wait_for_turn(planned, generous, segments, true).await,
            2 => (largest, THIRD_CHANCE_TIMEOUT, generous),
            _ => return self.wait_for_turn(planned, largest, segments, true).await,
        };
        match tokio::time::timeout(timeout, self.wait_for_turn(planned, wished, segments, true)).await {
            Ok(promise) => promise,
            Err(_) => self.wait_for_turn(planned, lesser, segments, lesser.minimum > need.minimum).await,
        }
    }

    async fn wait_for_turn(
        &self,
        planned: &Planned,
        memory: MemoryNeed,
        segments: &[SegmentId],
        is_memory_retry: bool,
    ) -> Result<MemoryGrant> {
        let ReadView { leader, snapshot, txn, .. } = self.view;
        if segments.is_empty() {
            // Admission has the retries that use segments take turns. One that waits there holds nothing that another needs.
            let permit = if is_memory_retry { Some(leader.permit_memory_retry().await?) } else { None };
            return Ok(MemoryGrant { need: memory, admitted: None, meter: None, _permit: permit });
        }
        let work = self.expected_work(&planned.plan, segments.len());
        let Attempt { is_load, is_probe, .. } = *self;
        let may_share =
            self.dispatcher.cache_watch.is_cache_short() && self.context.rules.is_enabled(Rule::SharedScans);
        let footprint = may_share.then(|| Footprint::of(&planned.plan)).flatten();
        let shape = self.shape(work, segments.len());
        let demand = Demand {
            memory,
            work,
            is_load,
            is_probe,
            is_memory_retry,
            footprint,
            shape,
            tenant: Some(self.terms.tenant),
            session: self.record.pid(),
            is_write: self.is_write(&planned.plan),
            is_patient: self.earlier_attempts.refusals == MAX_REFUSALS,
            ..Demand::default()
        };
        let mirrors = self.chosen_mirrors(&planned.plan, segments);
        let admitted = leader.admit(demand, segments, self.read_preference, *txn, mirrors).await?;
        leader.check_is_kept(snapshot)?;
        // A load's work follows from its input, which no estimate knows.
        let reporter = shape.filter(|_| !is_load).map(|shape| admitted.work_reporter(shape, work));
        let meter = reporter.map(|reporter| WorkMeter::new(segments.len(), reporter));
        Ok(MemoryGrant { need: memory, admitted: Some(admitted), meter, _permit: None })
    }

    /// Once a transaction has changed a lasting table, it holds locks and its changes wait, whatever it goes on to run.
    fn is_write(&self, plan: &Plan) -> bool {
        let mut changed = self.view.work.changed_rows.keys().flatten();
        executor::is_write(plan) || changed.any(|storage| !storage.is_temporary() && !storage.is_scratch())
    }

    /// A look-up on one segment is not worth a report. An attempt that follows another is not typical of its query.
    fn shape(&self, estimate: Duration, segments: usize) -> Option<u64> {
        let is_look_up = segments == 1 && estimate < MIN_SHORT_WORK;
        let is_typical = !self.is_probe && self.earlier_attempts.min_work.is_zero() && self.checkpoints.rounds() == 0;
        let query = self.measured.filter(|_| is_typical && !is_look_up)?;
        Some(admission::shape(query, self.terms.tenant.role, estimate))
    }

    /// Sees to it that the next attempt does without the copies of stages, if those may have caused the error.
    fn blame_copied_stages(&self, error: SqlError) -> SqlError {
        match &self.stages {
            Some(stages) if executor::is_stage_lost(&error) => stages.forget_all(),
            Some(stages) if error.state == SqlState::DISK_FULL && stages.takes_disk() => {
                return error.retry(Retry::WithoutCheckpoints);
            }
            _ => {}
        }
        error
    }

    /// The rules that have served this plan's attempts. Those that were given up have sent no reports to say so.
    fn fired_in_any_attempt(&self) -> RuleSet {
        let rules = [
            (Rule::PartitionedJoinRounds, self.checkpoints.has_reloaded.load(Relaxed)),
            (Rule::ScanHandover, self.handovers.lock().mirrors().is_some()),
            (Rule::StageMirroring, self.stages.as_ref().is_some_and(|stages| stages.completed() > 0)),
        ];
        rules.into_iter().filter_map(|(rule, has_fired)| has_fired.then_some(rule)).collect()
    }

    fn may_hand_over(&self) -> bool {
        self.read_preference != ReadPreference::Primary && self.context.rules.is_enabled(Rule::ScanHandover)
    }

    /// The segments whose mirrors are to answer, if a handover has chosen them.
    fn chosen_mirrors(&self, plan: &Plan, segments: &[SegmentId]) -> Option<Vec<SegmentId>> {
        if !self.has_kept_work || !self.may_hand_over() {
            return None;
        }
        let mut is_forced = self.stages.as_ref().is_some_and(|stages| stages.candidates.options.is_forced);
        plan.root.visit(&mut |node| is_forced |= matches!(&node.operator, Operator::Checkpoint(it) if it.is_forced));
        let mut handovers = self.handovers.lock();
        if is_forced {
            handovers.force(segments);
        }
        handovers.mirrors()
    }

    /// Resolves when a round has shown that other copies should go on with the scan.
    async fn handover_due(&self, participants: &Participants) {
        let mut rounds = self.checkpoints.watch_progress();
        loop {
            rounds.changed().await.expect("the attempt keeps the sender");
            let copies_of = |(segment, route): (SegmentId, &Route)| {
                let [primary, mirror] = self.view.leader.members(segment).map(|place| Some(place?.host));
                Copies { primary: primary.unwrap_or(route.host), mirror, is_on_mirror: route.is_to_mirror() }
            };
            let copies = participants.iter().map(copies_of).collect();
            let progress = rounds.borrow_and_update().clone();
            if self.handovers.lock().consider(&progress, copies, self.dispatcher.cache_watch.is_still_short()) {
                return;
            }
        }
    }

    fn stage_mirroring(&self, query: QueryId, plan: &Plan, participants: &Participants) -> Option<Arc<StageMirroring>> {
        let stages = self.stages.as_ref()?;
        let leader = &self.view.leader;
        let addresses: Vec<_> = participants.routes.iter().map(|route| &route.address).collect();
        let restored = stages.begin_attempt(query.attempt, plan, &addresses);
        let other_copy = |(segment, route): (SegmentId, &Route)| {
            let members = leader.members(segment).into_iter().flatten();
            members.map(|place| leader.address_of(place)).find(|address| *address != route.address)
        };
        // A stage is of no use unless every segment copies its share. Nor can a query that is short of memory spare any.
        let other_copies: Option<_> = participants.iter().map(other_copy).collect();
        let other_copies = other_copies.filter(|_| self.earlier_attempts.refusals == 0).unwrap_or_default();
        let MirroredStages { motions: candidates, options } = stages.candidates.clone();
        let Checkpointing { round_millis: min_millis, is_forced, .. } = options;
        Some(Arc::new(StageMirroring { candidates, restored, other_copies, min_millis, is_forced }))
    }

    fn weights(&self, query: QueryId, plan: &Plan, routes: &[Route]) -> Vec<u8> {
        if routes.len() != usize::from(plan.grid.segments())
            || !self.context.rules.is_enabled(Rule::WeightedRedistribution)
        {
            return Vec::new();
        }
        if self.feigns_uneven_hosts {
            return [0, 50, 200].into_iter().cycle().skip(query.attempt as usize).take(routes.len()).collect();
        }
        self.view.leader.weights(routes)
    }

    /// See [`Job::hosts`]. A write's relays stay those of the grid, which keep its rows' order.
    fn hosts(&self, query: QueryId, plan: &Plan, routes: &[Route]) -> Vec<HostId> {
        if plan.bulk_motions().is_empty() || self.read_preference == ReadPreference::Primary {
            return Vec::new();
        }
        let hosts: Vec<_> = match self.feigns_uneven_hosts && !Grid::is_large(plan.grid.segments()) {
            true => [0, 1, 1, 2, 1]
                .map(HostId)
                .into_iter()
                .cycle()
                .skip(query.attempt as usize)
                .take(routes.len())
                .collect(),
            false => routes.iter().map(|route| route.host).collect(),
        };
        let are_away = HostColumns::new(plan.grid, &hosts).is_some_and(|columns| !columns.are_at_home());
        if are_away { hosts } else { Vec::new() }
    }

    fn expected_work(&self, plan: &Plan, segments: usize) -> Duration {
        let estimate = Duration::from_nanos((plan.cost / segments as f64) as u64) + interpreting_time(plan);
        estimate.max(self.earlier_attempts.min_work)
    }

    fn job(
        &self,
        query: QueryId,
        plan: Arc<Plan>,
        plan_bytes: usize,
        need: MemoryNeed,
        participants: &Participants,
        admitted: Option<&Admitted>,
    ) -> Job {
        let short_work = admitted.map_or(MIN_SHORT_WORK, |admitted| admitted.grant.short_work);
        let coordinator = (Site::Coordinator, self.dispatcher.address.clone());
        let segments = participants.iter().map(|(segment, route)| (Site::Segment(segment), route.address.clone()));
        Job {
            query,
            sent_at: Some(model::clock::now_micros()),
            tuning: self.tuning.for_plan(&plan),
            terms: Some(ServiceTerms { short_work, is_write: self.is_write(&plan), ..self.terms }),
            absent: Vec::new(),
            stage_mirroring: self.stage_mirroring(query, &plan, participants),
            weights: self.weights(query, &plan, &participants.routes),
            hosts: self.hosts(query, &plan, &participants.routes),
            plan,
            plan_bytes,
            row_naming: self.view.row_naming.clone(),
            kept_rounds: self.checkpoints.kept_writes().statements.into_iter().collect(),
            minimum: need.minimum,
            max_workers: if self.earlier_attempts.refusals > 0 { 1 } else { usize::MAX },
            routes: std::iter::once(coordinator).chain(segments).collect(),
            context: self.context.clone(),
        }
    }

    /// Accounts for the messages of a long plan, each of which stays in memory until its socket has taken it.
    fn reserve_messages(&self, plan: &Plan, plan_bytes: usize, segments: usize) -> Result<Reservation> {
        let is_long = plan_bytes > LONG_PLAN_BYTES;
        self.memory.require(if is_long { (segments + 1) * model::codec::encoded_size(plan) } else { 0 })
    }

    /// Returns the calls to the segments. They are made when first polled, and dropping them cancels the jobs.
    fn send(
        &self,
        job: &Job,
        statement: StatementNumber,
        participants: &Participants,
        mut meter: Option<WorkMeter>,
    ) -> Result<impl Stream<Item = Result<Reports>> + use<>> {
        let stamp = |(segment, route)| (segment, self.view.stamp(segment, route, statement));
        let recipients: Vec<_> = participants.iter().map(stamp).collect();
        let grid = job.plan.grid;
        // A hub has no memory to spare for a row's worth of long messages.
        let by_hubs = grid.has_relays() && recipients.len() == usize::from(grid.segments()) && !has_long_plan(job);
        let job_calls = if by_hubs { job.calls_for_hubs(recipients) } else { job.calls_for(recipients) }?;
        let record = self.record.clone();
        let cache_watch = self.dispatcher.cache_watch.clone();
        let query = job.query;
        Ok(job_calls.send(&self.dispatcher.network).inspect_ok(move |reports| {
            for (site, report) in reports {
                record.add_report(query, *site, report);
                cache_watch.note(report);
                meter.iter_mut().for_each(|meter| meter.add(report));
            }
        }))
    }

    /// Runs the coordinator's share of the plan, and delivers its rows.
    async fn run_root(
        &self,
        job: Job,
        need: MemoryNeed,
        client_data: Option<ClientData>,
        spool: &mut Spool,
    ) -> Result<JobReport> {
        let is_large = need.wanted > SMALL_HOLDING_BYTES;
        let holds_others_up = || is_large || self.view.leader.has_queued_queries();
        let (results, mut batches) = mpsc::channel(1);
        let delivered = async {
            match self.delivery {
                Delivery::Stream(outlet) => outlet.deliver(batches, holds_others_up).await,
                Delivery::Keep => {
                    while let Some(batch) = batches.recv().await {
                        spool.push(batch)?;
                    }
                    Ok(())
                }
                Delivery::Discard => {
                    while batches.recv().await.is_some() {}
                    Ok(())
                }
            }
        };
        let query = job.query;
        let executed = self
            .dispatcher
            .executor
            .run(job, Role::Coordinator { results, client_data, checkpoints: self.checkpoints.clone() });
        let (mut report, ()) = tokio::try_join!(executed, delivered)?;
        report.fired = report.fired.union(self.fired_in_any_attempt());
        self.record.add_report(query, Site::Coordinator, &report);
        Ok(report)
    }

    /// Waits for the root and, unless the rows are streamed, for every segment. Fails as soon as a site fails or is lost.
    ///
    /// Returns the reports that have arrived, and whether those are all.
    async fn wait(
        &self,
        query: QueryId,
        plan: &Plan,
        root: impl Future<Output = Result<JobReport>> + Unpin,
        calls: &mut (impl Stream<Item = Result<Reports>> + Unpin),
        participants: &Participants,
        admitted: Option<&Admitted>,
    ) -> Result<(Reports, bool)> {
        let segments_done = watch::Sender::new(false);
        let stopped = self.answer_recalls(query, plan, admitted, segments_done.subscribe());
        let mut stopped = Box::pin(stopped.fuse());
        let mut root = root.fuse();
        let mut lost = pin!(self.view.leader.admission_lost(admitted, &participants.segments).fuse());
        let may_use_other_copies = self.read_preference != ReadPreference::Primary && !self.has_effect;
        let suspected =
            tokio::time::timeout(LITTLE_TO_LOSE, self.view.leader.any_route_suspected(&participants.routes));
        let mut suspected = pin!(suspected.fuse());
        let mut handover_due = Box::pin(self.handover_due(participants).fuse());
        let mut slot_expired = Box::pin(self.slot_expired().fuse());
        let needs_all_reports = !matches!(self.delivery, Delivery::Stream(_));
        let mut reports = Vec::new();
        let mut is_root_done = false;
        let mut have_all_reported = false;
        while !is_root_done || needs_all_reports && !have_all_reported {
            tokio::select! {
                biased;
                reply = calls.try_next(), if !have_all_reported => match reply? {
                    Some(reply) => reports.extend(reply),
                    None => {
                        have_all_reported = true;
                        segments_done.send_replace(true);
                    }
                },
                report = &mut root => {
                    reports.push((Site::Coordinator, report?));
                    is_root_done = true;
                }
                in_time = &mut suspected, if may_use_other_copies => if in_time.is_ok() && !self.delivery.has_begun() {
                    return Err(SqlError::interrupted("a host has fallen silent"));
                },
                // Even a segment that has reported may have rows still on their way. But a client that has seen some rows
                // is better served by waiting for those than by an error.
                segment = &mut lost => if !have_all_reported || !self.delivery.has_begun() {
                    return Err(match segment {
                        Some(segment) => participants.loss_of(segment),
                        None => SqlError::interrupted("the leading coordinator was lost"),
                    });
                },
                () = &mut handover_due, if self.may_hand_over() => if !is_root_done && !self.delivery.has_begun() {
                    return Err(SqlError::interrupted("other copies can finish the scan sooner"));
                },
                outcome = &mut stopped => outcome?,
                Some(error) = &mut slot_expired, if admitted.is_some() => return Err(error),
            }
        }
        Ok((reports, have_all_reported))
    }

    /// A streamed query outlives the statement that began it, and so that statement's timeout. `None` if it has no limit.
    async fn slot_expired(&self) -> Option<SqlError> {
        let Delivery::Stream(outlet) = self.delivery else { return None };
        Some(outlet.overrun(self.slot_timeout?, || self.view.leader.has_queued_queries()).await)
    }

    /// Gives the query's memory back when admission asks for it. Fails if the attempt must stop for that.
    async fn answer_recalls(
        &self,
        query: QueryId,
        plan: &Plan,
        admitted: Option<&Admitted>,
        mut segments_done: watch::Receiver<bool>,
    ) -> Result<()> {
        let Some(admitted) = admitted else { return Ok(()) };
        let began = Instant::now();
        admitted.recalled(Recall::Asked).await;
        let must_stop = async {
            self.proven_misjudged(query, plan, admitted, began).await;
            let can_start_again = self.may_retry && !self.delivery.has_begun();
            if !can_start_again {
                admitted.recalled(Recall::Forced).await;
            }
        };
        tokio::select! {
            biased;
            _ = segments_done.wait_for(|is_done| *is_done).map(drop) => {}
            () = must_stop => return Err(recalled()),
        }
        self.dispatcher.executor.give_up_minimum(query);
        admitted.give_back_memory().await;
        Ok(())
    }

    /// Resolves once the query is seen to be long by its own work. One that full links, busy disks or processors have slowed
    /// would only add to their load by starting again.
    async fn proven_misjudged(&self, query: QueryId, plan: &Plan, admitted: &Admitted, began: Instant) {
        // A batch's time is counted when it ends, and in a user's function that may be never.
        if !interpreting_time(plan).is_zero() {
            return;
        }
        let Admitted { routes, grant, .. } = admitted;
        let estimate = self.expected_work(plan, routes.len()).max(grant.expected_work);
        let call = GetTimeSpent { query };
        let ask = async |route: &Route| {
            let answer = tokio::time::timeout(EARLIEST_RECALL, self.dispatcher.network.call(&route.address, &call));
            answer.await.ok()?.ok()
        };
        for some in routes.chunks(OBSERVED_SEGMENTS).cycle() {
            let questions: Vec<_> = some.iter().map(ask).collect();
            let answers = join_all(questions).await.into_iter().flatten();
            let spent = answers.fold(self.dispatcher.executor.time_spent(call), Duration::max);
            let is_proven_at = |age| admission::proves_misjudged(estimate, spent, age);
            if is_proven_at(Duration::ZERO)
                || is_proven_at(began.elapsed()) && !self.dispatcher.is_disk_bound(self.record).await
            {
                return;
            }
            tokio::time::sleep(EARLIEST_RECALL).await;
        }
    }
}

impl Participants {
    fn loss_of(&self, segment: SegmentId) -> SqlError {
        let was_mirror = self.iter().any(|(other, route)| other == segment && route.is_to_mirror());
        SqlError::interrupted(format!("segment {segment} lost its {}", if was_mirror { "mirror" } else { "primary" }))
    }

    fn iter(&self) -> impl Iterator<Item = (SegmentId, &Route)> {
        assert_eq!(self.segments.len(), self.routes.len());
        self.segments.iter().copied().zip(&self.routes)
    }
}

fn recalled() -> SqlError {
    SqlError::interrupted(RECALLED)
        .detail("It had run far longer than was estimated, as had others, and no query could start beside them.")
        .hint("Run it again, and fewer of its kind at once.")
}

pub(crate) fn is_recall(error: &SqlError) -> bool {
    error.message == RECALLED
}

fn has_long_plan(job: &Job) -> bool {
    job.plan_bytes > LONG_PLAN_BYTES
}

/// The least that the coordinator will spend in users' functions, while the query keeps its memory on the segments.
fn interpreting_time(plan: &Plan) -> Duration {
    const NANOS_PER_CALL: f64 = 10_000.0;
    let mut calls = 0.0;
    plan.root.visit(&mut |node| {
        let is_interpreted = match &node.operator {
            Operator::Filter(predicate) => has_routine(predicate),
            Operator::Project(exprs) => exprs.iter().any(|(_, expr)| has_routine(expr)),
            Operator::Join(join) => join.residual.iter().any(has_routine),
            Operator::Sort { keys, .. } => keys.iter().any(|key| has_routine(&key.expr)),
            Operator::Window(window) => window.exprs().into_iter().any(has_routine),
            Operator::Aggregate { aggregates, .. } => aggregates.iter().flat_map(|(_, it)| it.exprs()).any(has_routine),
            _ => false,
        };
        if is_interpreted {
            calls += node.inputs.iter().map(|input| input.estimated_rows).sum::<f64>();
        }
    });
    Duration::from_nanos((calls * NANOS_PER_CALL) as u64)
}
