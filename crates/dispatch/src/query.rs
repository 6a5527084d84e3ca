//! Plans a bound query and runs it, again if need be.
//!
//! A query is run again if a segment or the leader was lost, once the failover is over. If its client has seen some rows, [`crate::resume`]
//! leaves those out. For seven more reasons, it is run again only while its client has seen none:
//!
//! - It was refused memory, perhaps only because of other queries or of poor estimates. It is retried with one worker
//!   and a generous minimum, and if only its neighbours stopped that, once more with the largest minimum.
//! - It ran far past its estimate, and admission recalled its memory. It queues again as the long query that it is.
//! - A subquery may have failed on a row that never reaches it. The query is planned with exact subqueries.
//! - It is slow, and [`crate::probes`] have shown that some of its joins are not needed. It is planned without them.
//! - Its estimates were far off, and [`crate::replanning`] has found a much cheaper plan with the true sizes.
//! - A host lags, and [`crate::handover`] has chosen other copies to go on from its checkpoint.
//! - A checkpoint was to keep far more rows than expected, or the copies of its stages may have filled a disk. The query is
//!   planned without either.
//!
//! A query that is refused memory for its plans, while other sessions' statements hold it, waits for those and is planned again.
//!
//! A retry with the same plan leaves out the work that its [`Checkpoints`] and [`KeptStages`] have kept. All other stages start again.
//! Whatever the reason, [`crate::sequences`] gives an attempt the values that the earlier ones took before any others.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use executor::{Checkpoints, Tuning};
use expr::Expr;
use expr::system::FunctionId;
use futures::StreamExt;
use leader::ReadPreference;
use memory::{Account, Reservation};
use model::catalog::{ServiceTerms, Table};
use model::statistics::TableStatistics;
use model::{Result, Retry, Rule, SegmentId, SqlError, SqlState};
use parking_lot::Mutex;
use plan::logical::{Logical, Query};
use planner::{Feedback, Planned, Rewritten};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::abandoning::Uncounted;
use crate::attempt::{Attempt, ClientData, EarlierAttempts, Finished, MAX_REFUSALS, is_recall};
use crate::copy_files;
use crate::dispatcher::Dispatcher;
use crate::handover::Handovers;
use crate::kept::Reuse;
use crate::kept_plans::KeptPlans;
use crate::kept_stages::KeptStages;
use crate::outlet::Resumption;
use crate::probes::SmallerPlan;
use crate::read_view::ReadView;
use crate::replanning::{History, Running};
use crate::replay::{ClientStream, Replay};
use crate::resume;
use crate::rows::{Delivery, Field, Fields, Rows};
use crate::sequences::SequenceUser;
use crate::statistics::{held_bytes, without_frequent_values};
use crate::status::{QueryRecord, QueryState};

/// Lost connections, conflicts, lack of resources, cancellations, and faults of a disk or of the program.
const SQLSTATE_CLASSES_OF_CLUSTER: [&str; 8] = ["08", "40", "53", "54", "55", "57", "58", "XX"];

/// Failover is promised within a minute.
pub(crate) const RETRY_FOR: Duration = Duration::from_secs(60);
/// An attempt that ran for this long had a working cluster, so what ended it is a new failure.
const LONG_ATTEMPT: Duration = Duration::from_secs(20);
/// A statement may itself be what makes its long attempts fail, so only this many earn it another minute.
const MAX_LONG_ATTEMPTS: u32 = 5;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
pub(crate) const MAX_PAUSE: Duration = Duration::from_secs(1);
/// How many of a query's tables are asked for their statistics at once.
const TABLES_AT_ONCE: usize = 16;
/// The statistics that a query may hold without asking.
const SMALL_STATISTICS_BYTES: usize = 1 << 20;
/// Those with their commonest values may take this part of the cap. The planner copies them.
const CAP_PER_STATISTICS: usize = 32;

/// A query with all that it needs in order to run, apart from its session.
#[derive(Clone)]
pub struct Dispatch {
    pub dispatcher: Arc<Dispatcher>,
    pub view: ReadView,
    pub query: Query,
    pub context: expr::Context,
    pub options: planner::Options,
    pub tuning: Tuning,
    /// Its tenant and its limits. Each attempt fills in the rest.
    pub terms: ServiceTerms,
    /// How long it may run, however many fetches read it, in a slot of its group that others may be waiting for.
    pub slot_timeout: Option<Duration>,
    /// Whether admission goes by the work that such queries have taken, or else by estimates alone.
    pub is_measured: bool,
    /// For tests: whether to read every mirror that may answer, and to give the segments unequal weights.
    pub force_mirrors: bool,
    pub resumption: Resumption,
    pub reuse: Reuse,
    /// Set for a batch of writes.
    pub kept_plans: Option<Arc<KeptPlans>>,
    /// Whether its reader may stop before its last row.
    pub is_read_on_demand: bool,
    pub sequence_user: SequenceUser,
    /// The session's account, which pays for the plans and the buffered rows.
    pub memory: Account,
    pub record: Arc<QueryRecord>,
    /// Accounts for `query`.
    pub _query_memory: Option<Arc<Reservation>>,
}

/// The plan of the latest attempt. After a failure, the query keeps to it if some of its work or rows have been kept.
struct ChosenPlan {
    planned: Arc<Planned>,
    checkpoints: Arc<Checkpoints>,
    stages: Option<Arc<KeptStages>>,
    handovers: Arc<Mutex<Handovers>>,
    /// The numbers of its attempts, if it writes.
    uncounted: Option<Arc<Uncounted>>,
    /// The positions of the result's sort keys, or `None` if it is not to be resumed.
    sort_keys: Option<Vec<usize>>,
    _memory: Reservation,
}

impl ChosenPlan {
    /// Counts the rounds and the stages that have been kept.
    fn kept_work(&self) -> usize {
        self.checkpoints.rounds() + self.stages.as_ref().map_or(0, |stages| stages.completed())
    }
}

/// How the run of one plan ended, if it did not fail.
enum Ending {
    Finished(Finished),
    HasEmptyInput(Box<SmallerPlan>),
    Misestimated(History),
}

pub fn fields(query: &Query) -> Fields {
    let origin = |id| query.columns.origins.get(&id).copied();
    query
        .outputs
        .iter()
        .map(|(name, column)| Field {
            name: name.clone(),
            ty: column.ty,
            origin: origin(column.id),
            row_type: query.columns.row_types.get(&column.id).copied(),
            modifier: query.columns.modifier(*column),
            collation: query.columns.collation_of(*column),
        })
        .collect()
}

impl Dispatch {
    /// A copy that can be run too, since it has a record of its own.
    pub(crate) fn as_new_query(&self) -> Dispatch {
        let record = self.record.for_part(self.view.leader.next_query_id());
        Dispatch { record, ..self.clone() }
    }

    /// Starts the query in the background.
    pub fn stream(self) -> Result<Rows> {
        Rows::running(fields(&self.query), &self.memory.clone(), |outlet| async move {
            if self.resumption == Resumption::Forced {
                outlet.force_interruptions();
            }
            self.answer(&outlet).await?;
            // Release the snapshot before waiting for the client.
            drop(self);
            outlet.drain().await;
            Ok(())
        })
    }

    /// Runs the query to its end, with retries. A `Dispatch` may be run only once.
    pub async fn run(&self, delivery: &Delivery<'_>, client_data: Option<ClientStream>) -> Result<Finished> {
        let run = async {
            match client_data {
                None if self.may_be_run_row_by_row() => self.run_both_ways(delivery).await,
                client_data => self.run_as_written(delivery, client_data).await,
            }
        };
        self.as_open_query(Box::pin(run)).await
    }

    /// Lists the query as open during `run`, and gives that up if its snapshot keeps writers waiting.
    pub(crate) async fn as_open_query<T>(&self, run: impl Future<Output = Result<T>>) -> Result<T> {
        let run = async {
            tokio::select! {
                biased;
                outcome = run => outcome,
                error = self.view.leader.snapshot_in_the_way(&self.view.snapshot) => Err(error),
            }
        };
        self.dispatcher.queries.open_during(&self.record, run).await
    }

    pub(crate) async fn run_as_written(
        &self,
        delivery: &Delivery<'_>,
        client_data: Option<ClientStream>,
    ) -> Result<Finished> {
        let sequences = &self.dispatcher.sequences;
        let _service = sequences.serve(self.record.id(), &self.view, &self.sequence_user, &self.query.columns);
        let has_client_data = client_data.is_some();
        let mut outcome = self.run_with_retries(self.options, delivery, client_data).await;
        if let Err(error) = &outcome
            && let suspects = planner::suspects(error, &self.query.root, &self.context.rules)
            && (!suspects.is_empty() || self.may_be_needless(error))
            && !has_client_data
            && !delivery.has_begun()
        {
            self.record.retry(error);
            let options = planner::Options { exact_subqueries: true, ..self.options };
            let mut exact = self.clone();
            if !suspects.is_empty() {
                exact.context.rules = model::Rules::without(self.context.rules.disabled().union(suspects));
            }
            match exact.run_with_retries(options, delivery, None).await {
                Err(second) if second.state == SqlState::STATEMENT_TOO_COMPLEX => {}
                second => outcome = second,
            }
        }
        outcome
    }

    /// Whether an error may come from a row that no subquery was asked about, so that an exact plan would not raise it.
    ///
    /// Running a write again is safe: each attempt has its own statement number, and a failed one's is never recorded.
    fn may_be_needless(&self, error: &SqlError) -> bool {
        // A user's function may raise any SQLSTATE.
        let may_be_of_row = error.state.is_caused_by_data() || !is_of_cluster(error) && calls_routine(&self.query.root);
        may_be_of_row && planner::may_fail_needlessly(&self.query.root, &self.context.rules)
    }

    async fn run_with_retries(
        &self,
        mut options: planner::Options,
        delivery: &Delivery<'_>,
        client: Option<ClientStream>,
    ) -> Result<Finished> {
        let is_gathered = client.as_ref().is_some_and(|client| client.is_gathered);
        let mut client_data = client.map(|client| client.pieces);
        // A client's data cannot be asked for twice, so it must be kept.
        let may_retry = (client_data.is_none() || self.view.is_mirrored) && self.may_retry();
        let mut replay = client_data.take_if(|_| may_retry || is_gathered).map(|live| Replay::new(live, &self.memory));
        if let Some(replay) = replay.as_mut().filter(|_| is_gathered) {
            replay.gather().await?;
        }
        let mut must_retry = options.force_retries && may_retry && !matches!(delivery, Delivery::Stream(_));
        let mut give_up_at = None;
        let mut long_attempts = 0;
        let mut pause = FIRST_PAUSE;
        let mut earlier_attempts = EarlierAttempts::default();
        let mut latest = None;
        let mut running = self.memory.begin_statement(!self.is_read_on_demand);
        let has_unkept_data = client_data.is_some();
        let has_started = || self.record.status().state == QueryState::Running;
        let progress = |latest: &Option<ChosenPlan>| {
            delivery.rows_accepted() + latest.as_ref().map_or(0, |chosen| chosen.kept_work() as u64)
        };
        loop {
            let progress_before = progress(&latest);
            self.dispatcher.give_way(earlier_attempts.refusals > 0);
            let began = Instant::now();
            let attempt = async {
                let Some(replay) = &mut replay else {
                    return self.attempt(options, delivery, client_data.take(), earlier_attempts, &mut latest).await;
                };
                let latest = &mut latest;
                Box::pin(replay.feed(|data| self.attempt(options, delivery, Some(data), earlier_attempts, latest)))
                    .await
            };
            let error = match attempt.await {
                Ok(_) if std::mem::take(&mut must_retry) && replay.as_ref().is_none_or(Replay::is_complete) => {
                    self.record.retry(&"ledgerline.force_retries is on");
                    latest = None;
                    continue;
                }
                // An attempt that has not started may have any effect. A batch of writes gives way to a shorter one instead.
                Err(error)
                    if running.may_wait_after(&error)
                        && self.kept_plans.is_none()
                        && (!has_started() || may_retry && !calls_routine(&self.query.root))
                        && !has_unkept_data
                        && !delivery.has_begun()
                        && replay.as_ref().is_none_or(Replay::is_complete) =>
                {
                    if has_started() {
                        self.record.retry(&error);
                    }
                    latest.take_if(|chosen| chosen.kept_work() == 0);
                    self.memory.broker().empty_caches();
                    if !Box::pin(self.record.queued_during(running.wait_after(&error))).await {
                        tracing::info!(query_id = self.record.id().number(), %error, "waiting would not make room");
                        return Err(error);
                    }
                    continue;
                }
                Err(error) if matches!(error.retry, Retry::AfterInterruption | Retry::WithoutCheckpoints) => error,
                Err(error) if error.retry == Retry::WithMoreMemory && earlier_attempts.refusals < MAX_REFUSALS => error,
                Err(error) => return Err(error),
                Ok(finished) => {
                    latest.iter().flat_map(|chosen| &chosen.uncounted).for_each(|uncounted| uncounted.release());
                    return Ok(finished);
                }
            };
            // A long query may meet many failures, and each has its own minute.
            if progress(&latest) > progress_before {
                give_up_at = None;
                pause = Duration::ZERO;
            } else if is_recall(&error) {
                give_up_at = None;
            } else if began.elapsed() > LONG_ATTEMPT
                && error.state != SqlState::CANNOT_CONNECT_NOW
                && long_attempts < MAX_LONG_ATTEMPTS
            {
                give_up_at = None;
                long_attempts += 1;
            }
            if !may_retry
                || replay.as_ref().is_some_and(|replay| !replay.is_complete())
                || delivery.has_begun() && !(error.retry == Retry::AfterInterruption && delivery.can_resume())
                || Instant::now() > *give_up_at.get_or_insert(Instant::now() + RETRY_FOR)
            {
                return Err(error);
            }
            self.record.retry(&error);
            if error.retry == Retry::WithMoreMemory {
                // Half of the pool is not to be held while waiting for a client.
                if let Some(replay) = &mut replay {
                    replay.gather().await?;
                }
                earlier_attempts.refusals += 1;
            }
            if is_recall(&error) {
                let status = self.record.status();
                earlier_attempts.min_work = status.elapsed().saturating_sub(status.queued());
            }
            if error.retry == Retry::WithoutCheckpoints {
                options.checkpointing = None;
                latest = None;
            }
            tokio::time::sleep(pause).await;
            pause = (2 * pause).clamp(FIRST_PAUSE, MAX_PAUSE);
        }
    }

    /// A lost primary takes a transaction's earlier writes with it, unless they are mirrored. Nor does a failed attempt
    /// undo what `set_config` or `pg_cancel_backend` did.
    fn may_retry(&self) -> bool {
        (self.view.is_mirrored || self.view.work.statements.is_empty()) && !self.query.root.has_effect()
    }

    /// Whether what one attempt has done may be combined with what another does.
    fn may_keep_work(&self) -> bool {
        self.may_retry() && !self.query.root.is_volatile() && copy_files::load_of(&self.query).is_none()
    }

    async fn choose_plan(
        &self,
        options: planner::Options,
        rewritten: Option<&Rewritten>,
        history: &History,
        delivery: &Delivery<'_>,
    ) -> Result<ChosenPlan> {
        if !history.revisions.is_empty() {
            self.context.rules.record(Rule::Replanning);
        }
        let from_kept = match self.kept_plans.as_ref().filter(|_| rewritten.is_none() && history.revisions.is_empty()) {
            Some(kept) => Box::pin(self.plan_with_kept(kept, options)).await?,
            None => None,
        };
        let (mut planned, memory) = match from_kept {
            Some(planned) => planned,
            None => self.plan_in(&self.context, options, rewritten, &history.feedback).await?,
        };
        planned.revisions.clone_from(&history.revisions);
        let may_resume =
            matches!(delivery, Delivery::Stream(_)) && self.resumption != Resumption::Off && self.may_keep_work();
        let sort_keys =
            may_resume.then(|| resume::expose_sort_keys(&self.query.root, &mut planned.plan.root)).flatten();
        let mut writes = false;
        planned.plan.root.visit(&mut |node| writes |= node.operator.properties().writes);
        let planned = Arc::new(planned);
        Ok(ChosenPlan {
            stages: self.dispatcher.stages.open(self.record.id(), &planned),
            planned,
            checkpoints: Arc::default(),
            handovers: Arc::default(),
            uncounted: writes.then(|| Arc::new(self.uncounted())),
            sort_keys,
            _memory: memory,
        })
    }

    /// Returns the plan, and the reservation that accounts for it.
    pub async fn plan(&self, options: planner::Options) -> Result<(Planned, Reservation)> {
        self.plan_in(&self.context, options, None, &Feedback::default()).await
    }

    /// Plans `rewritten`, which was made from the query, or else the query itself.
    pub(crate) async fn plan_in(
        &self,
        context: &expr::Context,
        options: planner::Options,
        rewritten: Option<&Rewritten>,
        feedback: &Feedback,
    ) -> Result<(Planned, Reservation)> {
        self.prepare_system_functions().await?;
        let (statistics, _statistics_memory) = self.statistics().await;

        let leader = &self.view.leader;
        let segments = crate::widths::segments_for(&self.query, leader);
        let segments = copy_files::usable_segments(&self.query, &self.view.catalog, segments)?;
        let candidates = planner::segments_with_every_copy(&self.query.root, segments);
        let may_repeat = self.record.id().attempt == 0 && self.dispatcher.queries.open_count() <= 1;
        let SegmentId(first) = self.dispatcher.heads.choose(candidates, may_repeat);
        let any_segment = (first..candidates).chain(0..first).map(SegmentId).find(|&segment| leader.is_up(segment));
        let environment = planner::Environment {
            segments,
            any_segment: any_segment.unwrap_or(SegmentId(first)),
            statistics: &statistics,
            feedback,
            context,
            options: planner::Options {
                checkpointing: options.checkpointing.filter(|_| self.may_keep_work()),
                host_size: options.host_size.or(Some(self.dispatcher.config.segments_per_host)),
                ..options
            },
        };
        let lost = leader.lost_segments();
        let plan = |rewritten| planner::plan_around(rewritten, &environment, &lost);
        if let Some(rewritten) = rewritten {
            return self.run_planner(|| plan(rewritten.clone()));
        }
        let query = Box::pin(self.with_files(segments, options)).await?;
        // The copy is made here, so that the lists of files are weighed too.
        self.run_planner(|| plan(planner::rewritten_by_cost(Query::clone(&query), &environment)?))
    }

    /// Returns what `work` makes, and the reservation that accounts for it.
    pub(crate) fn run_planner<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, Reservation)> {
        self.memory.reservation().weigh(work)
    }

    /// The cache may let go of them, so the session pays. If it cannot, the planner does without some of their detail.
    pub(crate) async fn statistics(&self) -> (HashMap<model::ObjectId, Arc<TableStatistics>>, Reservation) {
        let mut tables = HashMap::new();
        scanned_tables(&self.query.root, &mut tables);
        let describe = async |table: &Table| Some((table.id, self.dispatcher.statistics.of(table, &self.view).await?));
        let described: Vec<_> = tables.into_values().map(describe).collect();
        let mut described = futures::stream::iter(described).buffer_unordered(TABLES_AT_ONCE);
        let mut memory = self.memory.reservation();
        let max_bytes = self.dispatcher.config.coordinator_memory.bytes() / CAP_PER_STATISTICS;
        let mut all = HashMap::new();
        let mut bytes = 0;
        while let Some(found) = described.next().await {
            let Some((table, statistics)) = found else { continue };
            let after = bytes + held_bytes(&statistics);
            if after <= SMALL_STATISTICS_BYTES || after <= max_bytes && memory.try_hoard(after) {
                bytes = after;
                all.insert(table, statistics);
            } else {
                all.insert(table, Arc::new(without_frequent_values(&statistics)));
            }
        }
        (all, memory)
    }

    pub(crate) async fn prepare_system_functions(&self) -> Result<()> {
        let Some(system) = &self.context.system else { return Ok(()) };
        let mut functions = HashSet::new();
        let mut note = |part: &Expr| {
            if let Expr::SystemFunctionCall { function, .. } = part
                && !part.is_stand_in()
            {
                functions.insert(function.clone());
            }
        };
        self.query.root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
        for function in functions {
            function.answerer(system).prepare(function.id).await?;
        }
        Ok(())
    }

    /// Plans the query and runs it. Each time that probes or true sizes lead to a better plan, that one is run instead.
    async fn attempt(
        &self,
        options: planner::Options,
        delivery: &Delivery<'_>,
        mut client_data: Option<ClientData>,
        earlier_attempts: EarlierAttempts,
        latest: &mut Option<ChosenPlan>,
    ) -> Result<Finished> {
        latest.take_if(|chosen| !delivery.has_begun() && chosen.kept_work() == 0);
        // A client's data cannot be asked for twice.
        let may_probe =
            copy_files::load_of(&self.query).is_none() && self.context.rules.is_enabled(Rule::EmptinessProbes);
        // Nothing that a probe or a trial does is worth keeping.
        let side_options = planner::Options { checkpointing: None, ..options };
        let mut smaller = None;
        if may_probe && options.force_probes && latest.is_none() {
            smaller = Box::pin(self.probe_at_once(side_options)).await;
        }
        let mut history = History::default();
        if options.force_replanning && latest.is_none() {
            let trial = Box::pin(self.trial_run(side_options, smaller.as_ref().map(|(plan, _)| plan)));
            history = trial.await.unwrap_or_default();
        }
        loop {
            let current = smaller.as_ref().map(|(plan, _)| plan);
            let run = async {
                let is_continued = latest.is_some();
                let chosen = match latest {
                    Some(chosen) => chosen,
                    None => latest.insert(self.choose_plan(options, current, &history, delivery).await?),
                };
                if let Delivery::Stream(outlet) = delivery {
                    outlet.prepare(chosen.sort_keys.as_deref(), self.tuning.force_spill).await;
                }
                chosen.checkpoints = chosen.checkpoints.fork();
                if let Some(uncounted) = &chosen.uncounted {
                    let kept = chosen.checkpoints.kept_writes().statements;
                    uncounted.abandon_all_but(&kept);
                    if !kept.is_empty() {
                        tracing::info!(query_id = self.record.id().number(), rounds = kept.len(), "a write goes on");
                    }
                }
                let planned = chosen.planned.clone();
                let attempt = Attempt {
                    checkpoints: chosen.checkpoints.clone(),
                    stages: chosen.stages.clone(),
                    has_kept_work: chosen.kept_work() > 0,
                    handovers: chosen.handovers.clone(),
                    uncounted: chosen.uncounted.clone(),
                    ..self.attempt_of(&self.record, delivery, earlier_attempts)
                };
                // The sizes that a continued plan shows are those of only a part of its work.
                if is_continued || !self.may_replan(&planned, &history) {
                    return attempt.run(planned, client_data.take()).await.map(Ending::Finished);
                }
                let (watcher, started) = oneshot::channel();
                let running = Running { options, rewritten: current, history: &history, planned: planned.clone() };
                let watch = Box::pin(self.watch(running, started, delivery));
                tokio::select! {
                    biased;
                    outcome = Attempt { watcher: Some(watcher), ..attempt }.run(planned, None) => outcome.map(Ending::Finished),
                    Some(revised) = watch => Ok(Ending::Misestimated(revised)),
                }
            };
            let probes = Box::pin(self.probe_when_slow(side_options, current, delivery));
            let ending = tokio::select! {
                biased;
                ending = run => ending?,
                Some(found) = probes, if may_probe => Ending::HasEmptyInput(found.into()),
            };
            match ending {
                Ending::Finished(finished) => return Ok(finished),
                Ending::HasEmptyInput(found) => {
                    self.record.retry(&"an input of one of its joins is empty");
                    smaller = Some(*found);
                }
                Ending::Misestimated(revised) => {
                    self.record.retry(&"its true sizes make another plan far cheaper");
                    history = revised;
                }
            }
            *latest = None;
            assert!(!delivery.has_begun(), "only a failure restarts a query whose client has seen a row");
        }
    }

    /// A transaction that has locked or written anything stays on the primaries, which alone hold its work.
    /// So does a query that reads files, which were listed there.
    fn read_preference(&self) -> ReadPreference {
        let reads_files = copy_files::load_of(&self.query).is_some();
        if self.view.txn.is_some() || reads_files || !self.context.rules.is_enabled(Rule::MirrorReads) {
            ReadPreference::Primary
        } else if self.force_mirrors {
            ReadPreference::Mirror
        } else {
            ReadPreference::LessBusy
        }
    }

    pub(crate) fn attempt_of<'a>(
        &'a self,
        record: &'a Arc<QueryRecord>,
        delivery: &'a Delivery<'a>,
        earlier_attempts: EarlierAttempts,
    ) -> Attempt<'a> {
        Attempt {
            dispatcher: &self.dispatcher,
            view: &self.view,
            context: &self.context,
            tuning: self.tuning,
            terms: self.terms,
            slot_timeout: self.slot_timeout,
            measured: self.is_measured.then_some(&self.query.root),
            read_preference: self.read_preference(),
            memory: &self.memory,
            record,
            delivery,
            has_effect: self.query.root.has_effect(),
            may_retry: self.may_retry(),
            checkpoints: Arc::default(),
            handovers: Arc::default(),
            uncounted: None,
            stages: None,
            has_kept_work: false,
            feigns_uneven_hosts: self.force_mirrors,
            is_load: copy_files::load_of(&self.query).is_some() && inserts(&self.query.root),
            is_probe: false,
            earlier_attempts,
            watcher: None,
        }
    }
}

fn scanned_tables<'a>(plan: &'a Logical, tables: &mut HashMap<model::ObjectId, &'a Table>) {
    if let Logical::Scan(scan) = plan {
        tables.insert(scan.table.id, &scan.table);
    }
    plan.inputs().into_iter().for_each(|input| scanned_tables(input, tables));
}

fn inserts(root: &Logical) -> bool {
    let mut found = false;
    root.visit(&mut |node| found |= matches!(node, Logical::Insert { .. }));
    found
}

pub(crate) fn is_of_cluster(error: &SqlError) -> bool {
    SQLSTATE_CLASSES_OF_CLUSTER.iter().any(|class| error.state.as_str().starts_with(class))
}

fn calls_routine(root: &Logical) -> bool {
    let mut found = false;
    root.visit(&mut |node| found |= node.exprs().into_iter().any(|expr| has_routine(expr) || expr.has_program()));
    found
}

pub(crate) fn has_routine(expr: &Expr) -> bool {
    let mut found = false;
    expr.visit(&mut |part| {
        found |= matches!(part, Expr::SystemFunctionCall { function, .. }
            if matches!(function.id, FunctionId::ROUTINE | FunctionId::FAILURE));
    });
    found
}
