//! Looks for empty inputs beside a query that has run far longer than reading its tables explains.
//!
//! Such a query is usually forming the pairs of a huge join. If another input turns out to be empty, nothing needs those
//! pairs, but no plan can know beforehand which input to try first. So the planner's [`Prober`] makes small queries that
//! try them all, each for a short time. The query goes on meanwhile, and is started again only if a join can be dropped.
//!
//! Invariant: a probe reads the query's own snapshot and writes nothing. One that fails or runs out of time shows nothing.
//!
//! On a busy cluster every query is slow, and probes would only make that worse. So the slow queries take turns, and
//! the whole cluster runs one of their probes at a time. A query is not probed while it waits for disks.

use std::time::Duration;

use futures::future::OptionFuture;
use memory::Reservation;
use model::Result;
use planner::{Feedback, Prober, Rewritten};
use tokio::sync::Semaphore;

use crate::attempt::{Attempt, EarlierAttempts};
use crate::query::Dispatch;
use crate::rows::Delivery;

/// A query is first probed after this long ...
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// ... and this much more for each row that one segment scans, which is about a hundred times what a row usually takes.
const TIMEOUT_PER_ROW: Duration = Duration::from_micros(5);
/// A probe gets this fraction of the time for which the query has run.
const BUDGET_DIVISOR: u32 = 4;
/// The probes are run again, with more time each, once the query's running time has doubled.
const MAX_ROUNDS: usize = 3;

/// A plan without some empty regions, and the reservation that accounts for it.
pub(crate) type SmallerPlan = (Rewritten, Reservation);

struct Round {
    smaller: Option<SmallerPlan>,
    ran_out_of_time: bool,
}

impl Dispatch {
    /// Waits until the query is slow, and then probes `current`, or else the query as it was written.
    pub(crate) async fn probe_when_slow(
        &self,
        options: planner::Options,
        current: Option<&Rewritten>,
        delivery: &Delivery<'_>,
    ) -> Option<SmallerPlan> {
        let earlier = self.running_time();
        tokio::time::sleep(MIN_TIMEOUT).await;
        let mut due = earlier + MIN_TIMEOUT + self.time_to_scan().await;
        for _ in 0..MAX_ROUNDS {
            while let Some(rest) = due.checked_sub(self.running_time()) {
                tokio::time::sleep(rest.max(MIN_TIMEOUT / BUDGET_DIVISOR)).await;
            }
            while self.dispatcher.is_disk_bound(&self.record).await {
                tokio::time::sleep(MIN_TIMEOUT.max(self.running_time() / BUDGET_DIVISOR)).await;
            }
            if delivery.has_begun() {
                return None;
            }
            let turns = Some(&self.dispatcher.probe_turns);
            let round = self.probe_round(options, current, due / BUDGET_DIVISOR, turns).await.ok()?;
            if round.smaller.is_some() || !round.ran_out_of_time {
                return round.smaller.filter(|_| !delivery.has_begun());
            }
            due = 2 * self.running_time();
        }
        None
    }

    /// Probes a query before it starts, as `ledgerline.force_probes` asks.
    pub(crate) async fn probe_at_once(&self, options: planner::Options) -> Option<SmallerPlan> {
        self.probe_round(options, None, MIN_TIMEOUT / BUDGET_DIVISOR, None).await.ok()?.smaller
    }

    pub(crate) fn running_time(&self) -> Duration {
        let status = self.record.status();
        status.elapsed().saturating_sub(status.queued())
    }

    async fn time_to_scan(&self) -> Duration {
        let (statistics, _memory) = self.statistics().await;
        let mut rows = 0.0;
        self.query.root.visit(&mut |node| {
            if let plan::logical::Logical::Scan(scan) = node {
                rows += statistics.get(&scan.table.id).map_or(0.0, |table| table.rows);
            }
        });
        TIMEOUT_PER_ROW.mul_f64(rows / f64::from(self.view.leader.segments()))
    }

    /// Gives each probe `budget`, which does not count its wait for one of the `turns`.
    async fn probe_round(
        &self,
        options: planner::Options,
        current: Option<&Rewritten>,
        budget: Duration,
        turns: Option<&Semaphore>,
    ) -> Result<Round> {
        let rules = &self.context.rules;
        self.prepare_system_functions().await?;
        let rewritten = || match current {
            Some(current) => Ok(current.clone()),
            None => planner::rewritten(self.query.clone(), &self.context, options),
        };
        let (mut prober, prober_memory) = self.run_planner(|| rewritten().map(Prober::new))?;
        let mut ran_out_of_time = false;
        while let (Some((probe, query)), _memory) = self.run_planner(|| Ok(prober.next_probe(rules)))? {
            let _turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
            match tokio::time::timeout(budget, self.is_empty(options, &query)).await {
                Ok(Ok(true)) => prober.note_empty(probe),
                Ok(Ok(false) | Err(_)) => {}
                Err(_) => {
                    ran_out_of_time = true;
                    prober.note_slow(probe);
                }
            }
        }
        let (smaller, _) = self.run_planner(|| Ok(prober.into_smaller_plan(rules)))?;
        Ok(Round { smaller: smaller.map(|plan| (plan, prober_memory)), ran_out_of_time })
    }

    /// Runs a probe. It has an id of its own, and is admitted after every query that can start.
    async fn is_empty(&self, options: planner::Options, query: &Rewritten) -> Result<bool> {
        let record = self.record.for_part(self.view.leader.next_query_id());
        let (planned, _plan_memory) = self.plan_in(&self.context, options, Some(query), &Feedback::default()).await?;
        let attempt =
            Attempt { is_probe: true, ..self.attempt_of(&record, &Delivery::Keep, EarlierAttempts::default()) };
        let finished = attempt.run(planned.into(), None).await?;
        Ok(finished.spool.rows_pushed() == 0)
    }
}
