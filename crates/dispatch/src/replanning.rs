//! Watches a running query's true sizes, and has it started again if a plan made with them is far cheaper.
//!
//! The coordinator looks at one segment at growing intervals. It asks several only about a long query: once to sample the
//! scans whose size was guessed, and whenever that one segment shows a size or a key far from what the planner assumed.
//! If they agree, it plans the query twice with what they have seen: once freely, and once with the running plan's joins.
//! The query runs on meanwhile. It is stopped only if all of the new plan costs clearly less than the rest of the old.
//!
//! Invariant: the segments never wait for anything here, and an error here only ends the watching.

use std::sync::Arc;
use std::time::{Duration, Instant};

use executor::{OBSERVED_SEGMENTS, ObserveJob, Tuning};
use futures::future::join_all;
use model::call::Address;
use model::{QueryId, Result, Rule, SegmentId, Site};
use plan::logical::Logical;
use plan::physical::{NodeId, NodeObservation};
use planner::{Feedback, Findings, Planned, Revision, Rewritten, Sensitivity};
use tokio::sync::oneshot;

use crate::attempt::{Attempt, EarlierAttempts};
use crate::copy_files;
use crate::query::Dispatch;
use crate::rows::Delivery;

/// A query is long if it is expected to take this many nanoseconds of processor time ...
const LONG_QUERY_NANOS: f64 = 200e6;
/// ... or once its nodes have output this many rows. Its running time says little, since on a busy cluster all are slow.
const LONG_QUERY_ROWS: u64 = 4_000_000;
/// The wait before the first look at a query that is expected to be long, and at any other.
const EARLY_LOOK: Duration = Duration::from_millis(10);
const LATE_LOOK: Duration = Duration::from_millis(40);
/// This bounds how long a broadcast that was underestimated can go unnoticed.
const MAX_INTERVAL: Duration = Duration::from_millis(400);
/// A segment that takes longer to answer is left out.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The rest of the running plan must cost this many times the whole of the new one, since costs are rough.
const MIN_GAIN: f64 = 1.5;
const MAX_RESTARTS: usize = 3;
/// Planning again may take about this fraction of the processor time that is at stake.
const PLANNING_BUDGET: f64 = 0.02;
/// A trial run is neither probed nor watched, so it might never end.
const MAX_TRIAL: Duration = Duration::from_secs(5);

/// What the attempts at a query have shown, and what was changed because of it.
#[derive(Default)]
pub(crate) struct History {
    pub feedback: Feedback,
    pub revisions: Vec<Revision>,
}

/// An attempt that has been admitted and sent to these segments.
pub(crate) struct Started {
    pub query: QueryId,
    pub segments: Vec<(SegmentId, Address)>,
}

/// The plan that is running, and what it was made from.
pub(crate) struct Running<'a> {
    pub options: planner::Options,
    pub rewritten: Option<&'a Rewritten>,
    pub history: &'a History,
    pub planned: Arc<Planned>,
}

type Observations = Vec<(Site, Vec<NodeObservation>)>;

impl Dispatch {
    /// Whether this plan is worth watching, and the query may be started again.
    pub(crate) fn may_replan(&self, planned: &Planned, history: &History) -> bool {
        // A client's data cannot be asked for twice, and a stopped attempt does not undo a function's effect.
        planned.trace.has_joins()
            && history.revisions.len() < MAX_RESTARTS
            && self.context.rules.is_enabled(Rule::Replanning)
            && copy_files::load_of(&self.query).is_none()
            && !self.query.root.has_effect()
    }

    /// Returns once the query should be started again with the history that is returned, or with `None` if it never should.
    pub(crate) async fn watch(
        &self,
        running: Running<'_>,
        started: oneshot::Receiver<Started>,
        delivery: &Delivery<'_>,
    ) -> Option<History> {
        let started = started.await.ok().filter(|started| started.segments.len() > 1)?;
        let began = Instant::now();
        let planned = &running.planned;
        let mut unsampled = planned.trace.scans_to_sample();
        let mut known = running.history.feedback.clone();
        let mut surprises = Vec::new();
        let mut planning_time = Duration::ZERO;
        let mut is_long = planned.plan.cost >= LONG_QUERY_NANOS;
        let first_look = if is_long { EARLY_LOOK } else { LATE_LOOK };
        loop {
            let interval = if is_long { began.elapsed() / 2 } else { 2 * began.elapsed() };
            tokio::time::sleep(interval.clamp(first_look, MAX_INTERVAL)).await;
            if delivery.has_begun() {
                return None;
            }
            if !is_long || unsampled.is_empty() {
                let observations = self.observe(&started, 1, &[]).await;
                let rows: u64 = observations.iter().flat_map(|(_, nodes)| nodes).map(|node| node.rows).sum();
                is_long |= rows * started.segments.len() as u64 >= LONG_QUERY_ROWS;
                let surprises = || planner::findings(planned, &known, &observations, Sensitivity::USUAL).surprises;
                if !is_long || unsampled.is_empty() && surprises().is_empty() {
                    continue;
                }
            }
            let observations = self.observe(&started, OBSERVED_SEGMENTS, &unsampled).await;
            if 2 * observations.len() <= OBSERVED_SEGMENTS.min(started.segments.len()) {
                continue;
            }
            unsampled.clear();
            let findings = planner::findings(planned, &known, &observations, Sensitivity::USUAL);
            let at_stake = planned.plan.cost + findings.stakes;
            if findings.surprises.is_empty() || planning_time.as_nanos() as f64 > PLANNING_BUDGET * at_stake {
                continue;
            }
            let planning_began = Instant::now();
            let pays = self.would_restart_pay(&running, &findings).await.ok()?;
            planning_time += planning_began.elapsed();
            known = findings.feedback;
            surprises.extend(findings.surprises);
            if pays && !delivery.has_begun() {
                return Some(running.revised(known, surprises, began.elapsed()));
            }
        }
    }

    /// Asks up to `count` neighbouring segments, from a random start, and returns the answers of those that have the job.
    async fn observe(&self, started: &Started, count: usize, scans: &[NodeId]) -> Observations {
        let segments = &started.segments;
        let chosen =
            segments.iter().cycle().skip(rand::random_range(0..segments.len())).take(count.min(segments.len()));
        let call = ObserveJob { query: started.query, scans: scans.to_vec() };
        let ask = async |(segment, address): &(SegmentId, Address)| {
            let answer = tokio::time::timeout(MAX_WAIT, self.dispatcher.network.call(address, &call)).await;
            Some((Site::Segment(*segment), answer.ok()?.ok()??))
        };
        let answers: Vec<_> = chosen.map(ask).collect();
        join_all(answers).await.into_iter().flatten().collect()
    }

    async fn would_restart_pay(&self, running: &Running<'_>, findings: &Findings) -> Result<bool> {
        // The rules that these plans use have not fired, unless one of them is run.
        let context = expr::Context { rules: self.context.rules.unfired(), ..self.context.clone() };
        let trace_with = async |feedback: &Feedback| -> Result<planner::Trace> {
            Ok(self.plan_in(&context, running.options, running.rewritten, feedback).await?.0.trace)
        };
        let best = trace_with(&findings.feedback).await?;
        let repeating = findings.feedback.repeating(&running.planned.trace);
        if repeating.fixes_the_joins_of(&best) {
            return Ok(false);
        }
        let current = trace_with(&repeating).await?;
        Ok(current.cost - findings.work_done > MIN_GAIN * best.cost)
    }

    /// Runs the query once to its end and returns all that this showed, as `ledgerline.force_replanning` asks.
    pub(crate) async fn trial_run(&self, options: planner::Options, rewritten: Option<&Rewritten>) -> Option<History> {
        let history = History::default();
        let context = expr::Context { rules: self.context.rules.unfired(), ..self.context.clone() };
        let (planned, _plan_memory) = self.plan_in(&context, options, rewritten, &history.feedback).await.ok()?;
        let mut writes = false;
        self.query.root.visit(&mut |node: &Logical| writes |= node.writes());
        if writes || !self.may_replan(&planned, &history) {
            return None;
        }
        let running = Running { options, rewritten, history: &history, planned: Arc::new(planned) };
        let record = self.record.for_part(self.view.leader.next_query_id());
        let tuning = Tuning { reports_observations: true, ..self.tuning };
        let attempt = Attempt { tuning, ..self.attempt_of(&record, &Delivery::Discard, EarlierAttempts::default()) };
        let began = Instant::now();
        let finished = tokio::time::timeout(MAX_TRIAL, attempt.run(running.planned.clone(), None)).await.ok()?.ok()?;
        let observations: Observations =
            finished.reports.into_iter().map(|(site, report)| (site, report.observations)).collect();
        let findings = planner::findings(&running.planned, &history.feedback, &observations, Sensitivity::HIGHEST);
        // The answer does not matter here. Asking lets the tests reach the planning that repeats a plan's joins.
        self.would_restart_pay(&running, &findings).await.ok()?;
        let Findings { feedback, surprises, .. } = findings;
        (!surprises.is_empty()).then(|| running.revised(feedback, surprises, began.elapsed()))
    }
}

impl Running<'_> {
    fn revised(&self, feedback: Feedback, surprises: Vec<String>, after: Duration) -> History {
        let mut revisions = self.history.revisions.clone();
        revisions.push(Revision::of(&self.planned, surprises, after));
        History { feedback, revisions }
    }
}
