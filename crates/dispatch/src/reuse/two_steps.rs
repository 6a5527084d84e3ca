//! Keeps the groups of a costly aggregate, and makes a later query's from them and from what has changed.
//!
//! A query whose shape has been seen before is judged once. If a [`Part`] is nearly all of its cost and has few groups,
//! such queries are run in two steps: the part, and then the rest over its groups. The part is computed from the nearest
//! kept member of its family, by an [update](super::update). If that would cost too much, or fails, it is computed whole.
//! A kind of update that has not paid is tried ever more rarely. So is a split whose first step has been given up, because it
//! took far longer than a whole query of its shape.
//!
//! Invariant: kept groups are exactly those of their part at the commits of their validity.

use std::sync::Arc;
use std::time::Duration;

use model::version::{self, FormatVersion};
use model::{Batch, Result, RoleId, SqlError, SqlState};
use plan::logical::Logical;
use tokio::time::Instant;

use super::part::{self, Part, Rest};
use super::update::MAX_GROUPS;
use crate::attempt::Finished;
use crate::kept::{Effort, Member, Verdict, Work, copy_to_keep, hash_of};
use crate::query::Dispatch;
use crate::rows::Delivery;

/// A cheaper query would lose too much by a second step, and gain too little, since each term has fixed costs. In nanoseconds.
const MIN_COST: f64 = 20e6;
/// What a group costs the coordinator, which holds it as literals. All together may cost a twentieth of the query.
const GROUP_COST: f64 = 20.0 * 3_000.0;
/// The cost of a part, as a share of its query's. It has more if it lacks a condition from above.
const SHARE_OF_PART: std::ops::Range<f64> = 0.7..1.1;
/// Estimates of groups are mostly too high, so a part is tried even if they are so many times too many.
const GROUPS_IN_DOUBT: f64 = 10.0;
/// An update has paid if it took at most this share of the part's work.
const SHARE_THAT_PAYS: f64 = 0.8;
const MAX_CANDIDATES: usize = 3;
/// A first step that may be needless gets this many times as long as the whole query took, and [`SLACK`] more.
const MAX_SLOWDOWN: u32 = 4;
const SLACK: Duration = Duration::from_secs(1);
/// What it gets if the whole query has not been timed.
const UNMEASURED_LIMIT: Duration = Duration::from_secs(5);
/// How often it is asked whether the step is in the queue, where its time does not count.
const TICK: Duration = Duration::from_millis(100);

struct Split {
    part: Part,
    rest: Rest,
    family: Work,
}

struct FirstStep {
    groups: Batch,
    /// The planner's cost of computing them whole.
    cost: f64,
    is_own_record_used: bool,
}

impl Dispatch {
    /// Runs the query, from kept groups if it can. The caller has opened its record.
    pub(crate) async fn run_with_kept_groups(&self, delivery: &Delivery<'_>) -> Result<Finished> {
        let Some(shape) = self.shape_with_groups(delivery) else { return self.run_as_written(delivery, None).await };
        Box::pin(async move {
            let kept = &self.dispatcher.kept.groups;
            let known = kept.verdict(shape);
            // A materialized view is there to be refreshed.
            let is_repeated = self.reuse.is_checked || fills_materialized_view(&self.query.root);
            let verdict = match known.or(is_repeated.then_some(Verdict::Seen)) {
                Some(Verdict::Seen) => {
                    let verdict = self.judge_shape().await;
                    kept.judge(shape, verdict);
                    verdict
                }
                verdict => verdict,
            };
            if let Some(Verdict::SplitAt(position)) = verdict
                && let Some(split) = self.split_at(position)?
                && let Some(finished) = self.run_in_two_steps(shape, split, delivery).await?
            {
                return Ok(finished);
            }
            let began = Instant::now();
            let finished = self.run_as_written(delivery, None).await?;
            if verdict.is_none() && finished.planned.plan.cost >= MIN_COST {
                kept.judge(shape, Some(Verdict::Seen));
            }
            if matches!(kept.verdict(shape), Some(Verdict::Seen | Verdict::SplitAt(_))) {
                kept.note_whole_time(shape, began.elapsed());
            }
            Ok(finished)
        })
        .await
    }

    pub(super) fn describe_kept_groups(&self) -> Option<String> {
        let kept = &self.dispatcher.kept.groups;
        let shape = self.shape_with_groups(&Delivery::Discard)?;
        let Verdict::SplitAt(position) = kept.verdict(shape)? else { return None };
        let Split { part, family, .. } = self.split_at(position).ok()??;
        Some(describe(&*kept.nearest(family, &part.bounds())?, &part, family))
    }

    /// A hash of the query without its constants, if it may use kept groups.
    fn shape_with_groups(&self, delivery: &Delivery<'_>) -> Option<u64> {
        let root = &self.query.root;
        // A term pairs rows that no snapshot had together, which a policy may never have let its role see.
        let is_guarded = self.query.columns.has_hidden_rows;
        if !self.reuse.groups || self.is_read_on_demand || is_guarded || !version::allows(FormatVersion::V6) {
            return None;
        }
        let mut inserts = false;
        let mut is_plain = true;
        root.visit(&mut |node| {
            inserts |= matches!(node, Logical::Insert { .. });
            is_plain &= !matches!(node, Logical::Delete { .. } | Logical::CopyIn(_) | Logical::Recursive { .. });
        });
        // Other rows are kept for the session's own checks and for routines, which may rely on the plan and its reports.
        let is_for_client = inserts || !matches!(delivery, Delivery::Keep);
        let is_suited = is_plain && is_for_client && !root.is_volatile() && !part::candidates(root).is_empty();
        is_suited.then(|| admission::shape(root, RoleId::BOOTSTRAP, Duration::ZERO) ^ u64::from(self.reuse.is_checked))
    }

    /// `None` if the query is too cheap for now.
    async fn judge_shape(&self) -> Option<Verdict> {
        let whole = if self.reuse.is_checked { MIN_COST } else { self.cost_and_rows().await?.0 };
        if whole < MIN_COST {
            return None;
        }
        let mut verdict = None;
        for position in part::candidates(&self.query.root).into_iter().take(MAX_CANDIDATES) {
            let Some(Split { part, .. }) = self.split_at(position).ok()? else { continue };
            if self.reuse.is_checked {
                return Some(Verdict::SplitAt(position));
            }
            let (cost, groups) = self.for_tree(part.tree(), part.outputs(), &part.columns).cost_and_rows().await?;
            if SHARE_OF_PART.contains(&(cost / whole)) && groups <= GROUPS_IN_DOUBT * max_groups(cost) {
                return Some(Verdict::SplitAt(position));
            }
            verdict = Some(Verdict::RunWhole);
        }
        // It may be only this transaction that cannot reuse.
        verdict.or(self.view.work.changed_rows.is_empty().then_some(Verdict::RunWhole))
    }

    async fn cost_and_rows(&self) -> Option<(f64, f64)> {
        let context = expr::Context { rules: self.context.rules.unfired(), ..self.context.clone() };
        let (planned, _memory) = self.plan_in(&context, self.options, None, &Default::default()).await.ok()?;
        Some((planned.plan.cost, planned.plan.root.estimated_rows))
    }

    fn split_at(&self, position: usize) -> Result<Option<Split>> {
        let split = || {
            // Queries of one shape may differ in their aggregates.
            part::candidates(&self.query.root).contains(&position).then_some(())?;
            let (part, rest) = part::split(&self.query, position, &self.context)?;
            let family = self.work_of(&part.with_bounds(&[]).tree(), &part.outputs())?;
            Some(Split { part, rest, family })
        };
        self.memory.guarded(|| Ok(split()))
    }

    /// `None` if the query is to be run whole after all.
    async fn run_in_two_steps(&self, shape: u64, split: Split, delivery: &Delivery<'_>) -> Result<Option<Finished>> {
        let Split { part, rest, family } = split;
        let first_step = self.first_step(shape, &part, family);
        let first =
            if rest.may_spare_part() { self.unless_too_slow(shape, first_step).await } else { first_step.await };
        let Some(FirstStep { groups, cost, is_own_record_used }) = first? else { return Ok(None) };
        let (query, memory) = self.run_planner(|| Ok(rest.over(&part, &groups)))?;
        let rest = if is_own_record_used { self.as_new_query() } else { self.clone() };
        let rest = Dispatch { query, _query_memory: Some(memory.into()), ..rest };
        Ok(Some(Finished { cost_of_groups: cost, ..rest.run_as_written(delivery, None).await? }))
    }

    /// Estimates cannot tell that the whole query would end early, and so never compute the part.
    async fn unless_too_slow(
        &self,
        shape: u64,
        first_step: impl Future<Output = Result<Option<FirstStep>>>,
    ) -> Result<Option<FirstStep>> {
        let kept = &self.dispatcher.kept.groups;
        if !kept.may_try(shape) {
            return Ok(None);
        }
        let whole_time = kept.whole_time(shape).filter(|_| !self.reuse.is_checked);
        let limit = whole_time.map_or(UNMEASURED_LIMIT, |time| MAX_SLOWDOWN * time + SLACK);
        let outcome = tokio::select! {
            biased;
            outcome = first_step => Some(outcome),
            () = self.spend_outside_queue(limit) => None,
        };
        kept.note_try(shape, outcome.is_some());
        outcome.unwrap_or_else(|| {
            self.record.retry(&"its groups take too long by themselves");
            Ok(None)
        })
    }

    /// A wait in the queue says nothing of a step, and a step that was given up there would lose its place.
    async fn spend_outside_queue(&self, mut left: Duration) {
        while !left.is_zero() {
            tokio::time::sleep(TICK).await;
            if !self.record.is_queued() {
                left = left.saturating_sub(TICK);
            }
        }
    }

    /// Computes the part's groups, and keeps them.
    async fn first_step(&self, shape: u64, part: &Part, family: Work) -> Result<Option<FirstStep>> {
        let kept = &self.dispatcher.kept.groups;
        let bounds = part.bounds();
        let mut updated = None;
        if let Some(base) = kept.nearest(family, &bounds) {
            let groups = self.update_if_it_pays(shape, part, &base).await?;
            updated = groups.map(|(groups, effort)| (groups, effort, describe(&base, part, family)));
        }
        // The query's own record shows the step that does the work, or else the rest.
        let is_own_record_used = updated.is_none() && !self.reuse.is_checked;
        let (groups, effort) = match updated {
            Some((groups, effort, reused)) if !self.reuse.is_checked => {
                self.record.note_reuse(reused);
                (groups, effort)
            }
            updated => {
                let Some(whole) = self.compute_whole(shape, part, is_own_record_used).await? else { return Ok(None) };
                if let Some((groups, _, reused)) = updated {
                    self.check_reused(&reused, &[part.exact_columns(&groups)], &[part.exact_columns(&whole.0)])?;
                }
                whole
            }
        };
        if effort.cost >= MIN_COST || self.reuse.is_checked {
            let groups = copy_to_keep(&groups)?;
            let member = |changed_rows| Member { bounds, validity: family.validity, groups, effort, changed_rows };
            kept.keep(family.key, memory::charge_to_process(|| Arc::new(member(self.changed_rows_of(part)))));
        }
        Ok(Some(FirstStep { groups, cost: effort.cost, is_own_record_used }))
    }

    /// Also returns what it would have taken to compute the groups whole.
    async fn update_if_it_pays(&self, shape: u64, part: &Part, base: &Member) -> Result<Option<(Batch, Effort)>> {
        let kept = &self.dispatcher.kept.groups;
        let has_moved = base.bounds != part.bounds();
        let kind = hash_of((shape, has_moved, self.changed_tables(part, base)));
        let mut whole = base.effort;
        if !self.reuse.is_checked {
            if !kept.may_try(kind) {
                return Ok(None);
            }
            // A narrower range may be far cheaper than the kept one.
            if has_moved {
                let own = self.for_tree(part.tree(), part.outputs(), &part.columns).cost_and_rows().await;
                let Some((cost, _)) = own.filter(|(cost, _)| *cost >= MIN_COST) else { return Ok(None) };
                let work = Duration::try_from_secs_f64(whole.work.as_secs_f64() * cost / whole.cost);
                whole = Effort { cost, work: work.unwrap_or(whole.work) };
            }
        }
        let updated = or_nothing(self.update(part, base, whole.cost).await)?;
        let pays = |effort: &Effort| effort.work <= whole.work.mul_f64(SHARE_THAT_PAYS);
        kept.note_try(kind, updated.as_ref().is_some_and(|(_, effort)| pays(effort)));
        Ok(updated.map(|(groups, _)| (groups, whole)))
    }

    async fn compute_whole(&self, shape: u64, part: &Part, uses_own_record: bool) -> Result<Option<(Batch, Effort)>> {
        let whole = self.for_tree(part.tree(), part.outputs(), &part.columns);
        let outcome = match uses_own_record {
            true => Dispatch { record: self.record.clone(), ..whole }.few_rows().await,
            false => whole.few_rows_in_own_record().await,
        };
        let has_too_many = match &outcome {
            Ok((groups, effort)) => {
                !self.reuse.is_checked && groups.rows() as f64 > max_groups(effort.cost.max(MIN_COST))
            }
            Err(error) => error.state == SqlState::PROGRAM_LIMIT_EXCEEDED,
        };
        if has_too_many {
            self.dispatcher.kept.groups.judge(shape, Some(Verdict::RunWhole));
        }
        let whole = or_nothing(outcome)?;
        if whole.is_none() && uses_own_record {
            self.record.retry(&"its groups cannot be kept");
        }
        Ok(whole)
    }
}

fn max_groups(cost: f64) -> f64 {
    (cost / GROUP_COST).min(MAX_GROUPS as f64)
}

fn describe(base: &Member, part: &Part, family: Work) -> String {
    let reason = match (base.validity.overlaps(family.validity), base.bounds == part.bounds()) {
        (true, true) => "",
        (false, true) => " from an earlier commit",
        (true, false) => " from another range",
        (false, false) => " from another range and an earlier commit",
    };
    format!("{} kept groups{reason}", base.groups.rows())
}

/// Whether an error says that the statement was stopped or the cluster is failing, so that another way would fare no better.
fn is_for_client(error: &SqlError) -> bool {
    ["08", "40", "57"].iter().any(|class| error.state.as_str().starts_with(class))
}

/// A step may fail on rows that the query as written never meets, so only that may raise such an error.
fn or_nothing<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if !is_for_client(&error) => {
            match error.state {
                SqlState::INTERNAL_ERROR => tracing::warn!(%error, "a query does without kept groups"),
                state => tracing::debug!(sqlstate = state.as_str(), "a query does without kept groups"),
            }
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

fn fills_materialized_view(root: &Logical) -> bool {
    let mut found = false;
    root.visit(&mut |node| found |= matches!(node, Logical::Insert { table, .. } if table.materialized.is_some()));
    found
}
