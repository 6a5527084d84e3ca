//! Takes a bound query through planning and admission to the segments, and again if one is lost on the way.
//!
//! A query that is refused memory may only have been unlucky in its neighbours, or in its estimates. It gets a second
//! chance, with one worker and a generous minimum. Such queries take turns outside admission, so as not to clog it.
//!
//! Invariant: an attempt succeeds only if the root of its plan ran to its end, which takes the counted end of every
//! stream beneath it. Whatever else happens is an error, so a result is never short.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use executor::{Job, JobReport, MemoryNeed, Role, Tuning};
use expr::Expr;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use memory::{Account, Reservation};
use model::catalog::Table;
use model::{Batch, Result, Retry, SegmentId, Site, SqlError, SqlState, StatementNumber};
use plan::logical::{Logical, Query};
use plan::physical::Plan;
use planner::Planned;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::Warehouse;
use crate::admission::{Demand, Ticket};
use crate::queries::QueryRecord;
use crate::rows::{Field, Fields, Outlet, Rows, Spool, deliver};
use crate::transaction::View;

/// Failover is promised within a minute.
const RETRY_FOR: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A query that holds more than this on a segment does not keep it for the sake of a slow client.
const SMALL_HOLDING_BYTES: usize = 16 << 20;
/// A streamed query's record waits for the segments' reports, behind the client's back, for this part of its time.
const GRACE_DIVISOR: u32 = 5;
const LONGEST_GRACE: Duration = Duration::from_millis(100);
/// A shorter plan fits in a socket's buffer.
const LONG_PLAN_BYTES: usize = 256 << 10;

/// A query with all that it needs in order to run, apart from its session.
pub(crate) struct Dispatch {
    pub warehouse: Arc<Warehouse>,
    pub view: View,
    pub query: Query,
    pub context: expr::Context,
    pub options: planner::Options,
    pub tuning: Tuning,
    /// The session's.
    pub memory: Account,
    pub record: Arc<QueryRecord>,
    pub _query_memory: Option<Arc<Reservation>>,
}

pub(crate) enum Delivery<'a> {
    /// Rows go to the client as they come. Nobody waits for the segments' reports.
    Stream(&'a Outlet),
    /// All rows are kept, and every segment reports.
    Keep,
    /// Likewise, but the rows are thrown away.
    Discard,
}

impl Delivery<'_> {
    /// Whether the client has been sent any rows.
    fn has_begun(&self) -> bool {
        matches!(self, Delivery::Stream(outlet) if outlet.is_used())
    }
}

/// An attempt that succeeded.
pub(crate) struct Finished {
    pub planned: Planned,
    pub statement: StatementNumber,
    pub reports: Vec<(Site, JobReport)>,
    pub spool: Spool,
}

pub(crate) fn fields(query: &Query) -> Fields {
    let origin = |id| query.columns.origins.get(&id).copied();
    query
        .outputs
        .iter()
        .map(|(name, column)| Field { name: name.clone(), ty: column.ty, origin: origin(column.id) })
        .collect()
}

impl Dispatch {
    /// Starts the query in the background.
    pub(crate) fn stream(self) -> Result<Rows> {
        Rows::running(fields(&self.query), &self.memory.clone(), |outlet| async move {
            let spool = self.run(&Delivery::Stream(&outlet), None).await?.spool;
            // The snapshot is let go before the wait for the client.
            drop(self);
            outlet.drain(spool).await;
            Ok(())
        })
    }

    pub(crate) async fn run(
        &self,
        delivery: &Delivery<'_>,
        client_data: Option<mpsc::Receiver<Result<Batch>>>,
    ) -> Result<Finished> {
        let mut open = self.warehouse.queries.open(&self.record);
        let mut outcome = self.keep_trying(self.options, delivery, client_data).await;
        if let Err(error) = &outcome
            && self.may_be_needless(error)
            && !delivery.has_begun()
        {
            self.record.retry(error);
            let options = planner::Options { exact_subqueries: true, ..self.options };
            match self.keep_trying(options, delivery, None).await {
                Err(second) if second.state == SqlState::STATEMENT_TOO_COMPLEX => {}
                second => outcome = second,
            }
        }
        open.outcome = Some(outcome.as_ref().map(drop).map_err(|error| error.state));
        outcome
    }

    /// Whether an error may come from a row that no subquery was asked about, so that an exact plan would not raise it.
    ///
    /// Running a write again is safe: each attempt has its own statement number, and a failed one's is never recorded.
    /// A COPY has no subqueries, so no client's data is needed twice.
    fn may_be_needless(&self, error: &SqlError) -> bool {
        error.state.is_caused_by_data() && planner::may_fail_needlessly(&self.query.root, &self.context.rules)
    }

    async fn keep_trying(
        &self,
        options: planner::Options,
        delivery: &Delivery<'_>,
        mut client_data: Option<mpsc::Receiver<Result<Batch>>>,
    ) -> Result<Finished> {
        // A client's data cannot be asked for twice, and a lost primary takes a transaction's earlier writes with it.
        // Nor does a failed attempt undo what `set_config` or `pg_cancel_backend` did.
        let is_repeatable =
            client_data.is_none() && self.view.work.statements.is_empty() && !self.query.root.has_effect();
        let (mut give_up_at, mut pause, mut second_chance) = (None, FIRST_PAUSE, None);
        loop {
            let error = tokio::select! {
                attempt = self.attempt(options, delivery, client_data.take(), second_chance.is_some()) => match attempt {
                    Err(error) if error.retry == Retry::AfterInterruption => error,
                    Err(error) if error.retry == Retry::WithMoreMemory && second_chance.is_none() => error,
                    outcome => return outcome,
                },
                () = self.view.leader.deposed() => return Err(SqlError::interrupted("another coordinator took over")),
            };
            if !is_repeatable
                || delivery.has_begun()
                || Instant::now() > *give_up_at.get_or_insert(Instant::now() + RETRY_FOR)
            {
                return Err(error);
            }
            self.record.retry(&error);
            if error.retry == Retry::WithMoreMemory {
                second_chance = Some(self.warehouse.second_chance.lock().await);
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    pub(crate) async fn plan(&self, options: planner::Options) -> Result<(Planned, Reservation)> {
        self.prepare_system_functions().await?;
        let mut tables = HashMap::new();
        scanned_tables(&self.query.root, &mut tables);
        let describe = async |table: &Table| Some((table.id, self.warehouse.statistics.of(table, &self.view).await?));
        let described: Vec<_> = tables.into_values().map(describe).collect();
        let statistics = futures::future::join_all(described).await.into_iter().flatten().collect();

        let (leader, segments) = (&self.view.leader, self.view.leader.segments());
        let candidates = planner::segments_with_every_copy(&self.query.root, segments);
        let first = rand::random_range(0..candidates);
        let any_segment = (first..candidates).chain(0..first).map(SegmentId).find(|&segment| leader.is_up(segment));
        let environment = planner::Environment {
            segments,
            any_segment: any_segment.unwrap_or(SegmentId(first)),
            statistics: &statistics,
            context: &self.context,
            options,
        };
        let query = crate::copy_files::look_up(&self.query, &self.warehouse, leader).await?;
        let plan = || self.memory.reservation().weigh(|| planner::plan(query.into_owned(), &environment));
        self.warehouse.plan_queue.run(&self.query, plan).await
    }

    async fn prepare_system_functions(&self) -> Result<()> {
        let Some(system) = &self.context.system else { return Ok(()) };
        let mut functions = HashSet::new();
        let mut note = |part: &Expr| {
            if let Expr::Inquiry { function, .. } = part {
                functions.insert(function.id);
            }
        };
        self.query.root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
        for function in functions {
            system.prepare(function).await?;
        }
        Ok(())
    }

    async fn admit(&self, planned: &Planned, memory: MemoryNeed, segments: usize) -> Result<Option<Ticket>> {
        if segments == 0 {
            return Ok(None);
        }
        let work = Duration::from_nanos((planned.plan.cost / segments as f64) as u64);
        let is_load = crate::copy_files::load_of(&self.query).is_some();
        let blocks_others = self.view.blocks_others();
        self.warehouse.admission.admit(Demand { memory, work, is_load, blocks_others }).await.map(Some)
    }

    async fn attempt(
        &self,
        options: planner::Options,
        delivery: &Delivery<'_>,
        client_data: Option<mpsc::Receiver<Result<Batch>>>,
        is_second_chance: bool,
    ) -> Result<Finished> {
        let Dispatch { warehouse, view, .. } = self;
        let (planned, _plan_memory) = self.plan(options).await?;
        let segments = planned.plan.participants();
        let copy = |make: fn(&Plan) -> Plan| self.memory.reservation().weigh(|| Ok(Arc::new(make(&planned.plan))));
        let ((own_plan, own_memory), (sent_plan, sent_memory)) = (copy(Plan::clone)?, copy(Plan::for_segments)?);
        let mut need = executor::memory_need(&sent_plan, sent_memory.size(), &self.tuning);
        if is_second_chance {
            need.minimum = need.minimum.max(warehouse.admission.generous_minimum());
            need.wanted = need.wanted.max(need.minimum);
        }
        let find_routes = || try_join_all(segments.iter().map(|&segment| view.route(segment)));
        self.record.queue(&planned, segments.len());
        // A query waits out a failover before it queues, so as not to keep the others from the segments that are up.
        find_routes().await?;
        let _ticket = self.admit(&planned, need, segments.len()).await?;
        let routes = find_routes().await?;

        let addresses =
            segments.iter().zip(&routes).map(|(&segment, route)| (Site::Segment(segment), route.address.clone()));
        let (query, began) = (self.record.start(), Instant::now());
        let job = Job {
            query,
            plan: sent_plan,
            plan_bytes: sent_memory.size(),
            minimum: need.minimum,
            most_workers: if is_second_chance { 1 } else { usize::MAX },
            routes: [(Site::Coordinator, warehouse.address.clone())].into_iter().chain(addresses).collect(),
            context: self.context.clone(),
            tuning: self.tuning,
        };
        // Each segment's message waits here until its socket has taken it.
        let is_long = job.plan_bytes > LONG_PLAN_BYTES;
        let _messages =
            self.memory.require(if is_long { (segments.len() + 1) * interconnect::encoded_bytes(&job) } else { 0 })?;
        let statement = view.next_statement();
        let stamped = |(&segment, route)| (segment, view.stamp(segment, route, statement));
        let recipients = segments.iter().zip(&routes).map(stamped).collect();
        // A hub has no memory to spare for a row's worth of long messages.
        let by_hubs = job.plan.grid.has_relays() && segments.len() == usize::from(job.plan.grid.segments()) && !is_long;
        let orders = if by_hubs { job.orders_for_hubs(recipients) } else { job.orders_for(recipients) }?;
        let record = self.record.clone();
        let mut calls = orders.give(&warehouse.network).inspect_ok(move |reports| {
            reports.iter().for_each(|(site, report)| record.hear(query, *site, report));
        });

        let mut spool = Spool::new(self.memory.clone());
        let job = Job { plan: own_plan, plan_bytes: own_memory.size(), ..job };
        // From here on it is on the executor's account.
        drop(own_memory);
        let mut here = self.run_here(job, need, delivery, client_data, &mut spool).boxed().fuse();
        let mut lost = pin!(view.leader.any_route_lost(&segments, &routes).fuse());
        let (mut reports, mut is_root_done, mut have_reported) = (Vec::new(), false, false);
        while !is_root_done || !have_reported && !matches!(delivery, Delivery::Stream(_)) {
            tokio::select! {
                biased;
                theirs = calls.try_next(), if !have_reported => match theirs? {
                    Some(theirs) => reports.extend(theirs),
                    None => have_reported = true,
                },
                report = &mut here => {
                    let report = report?;
                    self.record.hear(query, Site::Coordinator, &report);
                    reports.push((Site::Coordinator, report));
                    is_root_done = true;
                }
                // Even a segment that has reported may have rows still on their way. But a client that has seen some rows
                // is better served by waiting for those than by an error.
                segment = &mut lost => if !have_reported || !delivery.has_begun() {
                    let lost = segment.map(|segment| format!("segment {segment} lost its primary"));
                    return Err(SqlError::interrupted(lost.unwrap_or_else(|| "another coordinator took over".to_owned())));
                },
            }
        }
        drop(here);
        if !have_reported {
            // The last reports are just behind the last rows. Any segment that is still at work after this is stopped.
            let grace = LONGEST_GRACE.min(began.elapsed() / GRACE_DIVISOR);
            tokio::spawn(tokio::time::timeout(grace, calls.count()));
        }
        Ok(Finished { planned, statement, reports, spool })
    }

    /// The coordinator's share of the plan, and the delivery of its rows.
    async fn run_here(
        &self,
        job: Job,
        need: MemoryNeed,
        delivery: &Delivery<'_>,
        client_data: Option<mpsc::Receiver<Result<Batch>>>,
        spool: &mut Spool,
    ) -> Result<JobReport> {
        let is_large = need.wanted > SMALL_HOLDING_BYTES;
        let holds_others_up = || is_large || self.warehouse.admission.has_waiters();
        let (results, mut batches) = mpsc::channel(1);
        let delivered = async {
            match delivery {
                Delivery::Stream(outlet) => deliver(batches, spool, Some(outlet), holds_others_up).await,
                Delivery::Keep => deliver(batches, spool, None, holds_others_up).await,
                Delivery::Discard => {
                    while batches.recv().await.is_some() {}
                    Ok(())
                }
            }
        };
        Ok(tokio::try_join!(self.warehouse.executor.run(job, Role::Coordinator { results, client_data }), delivered)?.0)
    }
}

fn scanned_tables<'a>(plan: &'a Logical, tables: &mut HashMap<model::ObjectId, &'a Table>) {
    if let Logical::Scan(scan) = plan {
        tables.insert(scan.table.id, &scan.table);
    }
    plan.inputs().into_iter().for_each(|input| scanned_tables(input, tables));
}
