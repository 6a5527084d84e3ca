//! Plans a bound query and runs it, again if need be.
//!
//! A query is run again for one of four reasons, and only while its client has seen none of its rows:
//!
//! - A segment was lost. The query waits for the failover.
//! - It was refused memory, perhaps only because of other queries or of poor estimates. It is retried once, with one
//!   worker and a generous minimum.
//! - A subquery may have failed on a row that never reaches it. The query is planned with exact subqueries.
//! - It is slow, and [`crate::probes`] have shown that some of its joins are not needed. It is planned without them.
//!
//! Each retry plans the query anew and restarts all of its stages.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use executor::Tuning;
use expr::Expr;
use memory::{Account, Reservation};
use model::catalog::Table;
use model::statistics::TableStatistics;
use model::{Result, Retry, Rule, SegmentId, SqlError, SqlState};
use plan::logical::{Logical, Query};
use planner::{Planned, Rewritten};
use tokio::time::Instant;

use crate::attempt::{Attempt, ClientData, Finished};
use crate::copy_files;
use crate::dispatcher::Dispatcher;
use crate::read_view::ReadView;
use crate::rows::{Delivery, Field, Fields, Rows};
use crate::status::QueryRecord;

/// Failover is promised within a minute.
const RETRY_FOR: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// A query with all that it needs in order to run, apart from its session.
pub struct Dispatch {
    pub dispatcher: Arc<Dispatcher>,
    pub view: ReadView,
    pub query: Query,
    pub context: expr::Context,
    pub options: planner::Options,
    pub tuning: Tuning,
    /// The session's account, which pays for the plans and the buffered rows.
    pub memory: Account,
    pub record: Arc<QueryRecord>,
    /// Accounts for `query`.
    pub _query_memory: Option<Arc<Reservation>>,
}

pub fn fields(query: &Query) -> Fields {
    let origin = |id| query.columns.origins.get(&id).copied();
    query
        .outputs
        .iter()
        .map(|(name, column)| Field { name: name.clone(), ty: column.ty, origin: origin(column.id) })
        .collect()
}

impl Dispatch {
    /// Starts the query in the background.
    pub fn stream(self) -> Result<Rows> {
        Rows::running(fields(&self.query), &self.memory.clone(), |outlet| async move {
            let spool = self.run(&Delivery::Stream(&outlet), None).await?.spool;
            // Release the snapshot before waiting for the client.
            drop(self);
            outlet.drain(spool).await;
            Ok(())
        })
    }

    /// Runs the query to its end, with retries. A `Dispatch` may be run only once.
    pub async fn run(&self, delivery: &Delivery<'_>, client_data: Option<ClientData>) -> Result<Finished> {
        let mut open = self.dispatcher.queries.open(&self.record);
        let mut outcome = self.run_with_retries(self.options, delivery, client_data).await;
        if let Err(error) = &outcome
            && self.may_be_needless(error)
            && !delivery.has_begun()
        {
            self.record.retry(error);
            let options = planner::Options { exact_subqueries: true, ..self.options };
            match self.run_with_retries(options, delivery, None).await {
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

    async fn run_with_retries(
        &self,
        options: planner::Options,
        delivery: &Delivery<'_>,
        mut client_data: Option<ClientData>,
    ) -> Result<Finished> {
        // A client's data cannot be asked for twice, and a lost primary takes a transaction's earlier writes with it.
        // Nor does a failed attempt undo what `set_config` or `pg_cancel_backend` did.
        let is_repeatable =
            client_data.is_none() && self.view.work.statements.is_empty() && !self.query.root.has_effect();
        let mut give_up_at = None;
        let mut pause = FIRST_PAUSE;
        let mut memory_retry = None;
        loop {
            let error = tokio::select! {
                attempt = self.attempt(options, delivery, client_data.take(), memory_retry.is_some()) => match attempt {
                    Err(error) if error.retry == Retry::AfterInterruption => error,
                    Err(error) if error.retry == Retry::WithMoreMemory && memory_retry.is_none() => error,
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
                memory_retry = Some(self.view.leader.permit_memory_retry().await);
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Returns the plan, and the reservation that accounts for it.
    pub async fn plan(&self, options: planner::Options) -> Result<(Planned, Reservation)> {
        self.plan_from(options, None).await
    }

    /// Plans `rewritten`, which was made from the query, or else the query itself.
    pub(crate) async fn plan_from(
        &self,
        options: planner::Options,
        rewritten: Option<&Rewritten>,
    ) -> Result<(Planned, Reservation)> {
        self.prepare_system_functions().await?;
        let statistics = self.statistics().await;

        let leader = &self.view.leader;
        let segments = leader.segments();
        copy_files::check_reject_log(&self.query, &self.view.catalog, segments)?;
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
        if let Some(rewritten) = rewritten {
            return self.run_planner(|| planner::plan_rewritten(rewritten.clone(), &environment)).await;
        }
        let query = copy_files::look_up(&self.query, &self.dispatcher, leader, segments).await?;
        self.run_planner(|| planner::plan(query.into_owned(), &environment)).await
    }

    /// Returns what `work` makes, and the reservation that accounts for it.
    pub(crate) async fn run_planner<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, Reservation)> {
        self.dispatcher.plan_queue.run(&self.query, || self.memory.reservation().weigh(work)).await
    }

    pub(crate) async fn statistics(&self) -> HashMap<model::ObjectId, Arc<TableStatistics>> {
        let mut tables = HashMap::new();
        scanned_tables(&self.query.root, &mut tables);
        let describe = async |table: &Table| Some((table.id, self.dispatcher.statistics.of(table, &self.view).await?));
        let described: Vec<_> = tables.into_values().map(describe).collect();
        futures::future::join_all(described).await.into_iter().flatten().collect()
    }

    pub(crate) async fn prepare_system_functions(&self) -> Result<()> {
        let Some(system) = &self.context.system else { return Ok(()) };
        let mut functions = HashSet::new();
        let mut note = |part: &Expr| {
            if let Expr::SystemFunctionCall { function, .. } = part {
                functions.insert(function.id);
            }
        };
        self.query.root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
        for function in functions {
            system.prepare(function).await?;
        }
        Ok(())
    }

    /// Plans the query and runs it. Each time that probes find a smaller plan, that one is run instead.
    async fn attempt(
        &self,
        options: planner::Options,
        delivery: &Delivery<'_>,
        mut client_data: Option<ClientData>,
        is_memory_retry: bool,
    ) -> Result<Finished> {
        // A client's data cannot be asked for twice.
        let may_probe =
            copy_files::load_of(&self.query).is_none() && self.context.rules.is_enabled(Rule::EmptinessProbes);
        let mut smaller =
            if may_probe && options.force_probes { Box::pin(self.probe_at_once(options)).await } else { None };
        loop {
            let current = smaller.as_ref().map(|(plan, _)| plan);
            let run = async {
                let (planned, _plan_memory) = self.plan_from(options, current).await?;
                self.attempt_of(&self.record, delivery, is_memory_retry).run(planned, client_data.take()).await
            };
            let probes = Box::pin(self.probe_when_slow(options, current, delivery));
            let found = tokio::select! {
                biased;
                outcome = run => return outcome,
                Some(found) = probes, if may_probe => found,
            };
            assert!(!delivery.has_begun(), "a query is never restarted once its client has seen a row");
            self.record.retry(&"an input of one of its joins is empty");
            smaller = Some(found);
        }
    }

    pub(crate) fn attempt_of<'a>(
        &'a self,
        record: &'a Arc<QueryRecord>,
        delivery: &'a Delivery<'a>,
        is_memory_retry: bool,
    ) -> Attempt<'a> {
        Attempt {
            dispatcher: &self.dispatcher,
            view: &self.view,
            context: &self.context,
            tuning: self.tuning,
            memory: &self.memory,
            record,
            delivery,
            is_load: copy_files::load_of(&self.query).is_some(),
            is_probe: false,
            is_memory_retry,
        }
    }
}

fn scanned_tables<'a>(plan: &'a Logical, tables: &mut HashMap<model::ObjectId, &'a Table>) {
    if let Logical::Scan(scan) = plan {
        tables.insert(scan.table.id, &scan.table);
    }
    plan.inputs().into_iter().for_each(|input| scanned_tables(input, tables));
}
