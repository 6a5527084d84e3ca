//! Keeps the groups of a costly aggregate, and makes a later query's from them and from what has changed.
//!
//! A query whose shape has been seen before is judged once. If a [`Part`] is nearly all of its cost and has few groups,
//! such queries are run in two steps: the part, and then the rest over its groups. The part is computed from the nearest
//! kept member of its family, by an [update](super::update). If that would cost too much, or fails, it is computed whole.
//! A kind of update that has not paid is tried ever more rarely.
//!
//! Invariant: kept groups are exactly those of their part at the commits of their validity.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use model::version::{self, FormatVersion};
use model::{Batch, Result, RoleId, SqlError, SqlState};
use parking_lot::Mutex;
use plan::logical::Logical;

use super::key::{Work, WorkKey};
use super::part::{self, Part, Rest};
use super::store::Store;
use super::update::{Effort, MAX_GROUPS, Member};
use super::{copy_to_keep, kept_bytes};
use crate::attempt::Finished;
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
const MAX_BACKOFF: u32 = 256;
const MAX_CANDIDATES: usize = 3;
/// The members of a family are searched one by one.
const MAX_MEMBERS: usize = 256;

pub(super) struct KeptGroups {
    shapes: Mutex<Store<u64, Verdict>>,
    /// By the shape, and what the update has to make up for.
    backoffs: Mutex<Store<u64, Backoff>>,
    /// By the family, and a hash of the bounds.
    members: Mutex<Store<(WorkKey, u64), Arc<Member>>>,
}

/// What is known of the queries of one shape. It affects only their speed.
#[derive(Clone, Copy)]
enum Verdict {
    /// One has been costly.
    Seen,
    SplitAt(usize),
    RunWhole,
}

/// How often updates of one kind are passed over, after some that took more work than they saved.
#[derive(Clone, Copy, Default)]
struct Backoff {
    length: u32,
    left: u32,
}

struct Split {
    part: Part,
    rest: Rest,
    family: Work,
}

impl KeptGroups {
    pub fn new(capacity: usize) -> Self {
        KeptGroups {
            shapes: Mutex::new(Store::new(capacity / 8)),
            backoffs: Mutex::new(Store::new(capacity / 8)),
            members: Mutex::new(Store::new(capacity / 4 * 3)),
        }
    }

    pub fn clear(&self) {
        self.members.lock().clear();
    }

    fn may_try(&self, kind: u64) -> bool {
        let backoffs = &mut *self.backoffs.lock();
        let Some(backoff) = backoffs.get(&kind).filter(|backoff| backoff.left > 0) else { return true };
        backoffs.insert(kind, Backoff { left: backoff.left - 1, ..backoff }, 0, 1.0);
        false
    }

    fn note_update(&self, kind: u64, has_paid: bool) {
        let backoffs = &mut *self.backoffs.lock();
        let before = backoffs.peek(&kind).map_or(0, |backoff| backoff.length);
        let length = if has_paid { before / 4 } else { (2 * before + 1).min(MAX_BACKOFF) };
        backoffs.insert(kind, Backoff { length, left: if has_paid { 0 } else { length / 2 } }, 0, 1.0);
    }

    fn judge(&self, shape: u64, verdict: Verdict) {
        self.shapes.lock().insert(shape, verdict, 0, 1.0);
    }

    /// The member whose bounds are nearest to these, among those that are not from after the reader's snapshot.
    fn nearest(&self, family: Work, bounds: &[i128]) -> Option<Arc<Member>> {
        let members = &mut *self.members.lock();
        let mut usable: Vec<_> = members.range((family.key, 0)..=(family.key, u64::MAX)).collect();
        usable.retain(|(_, member)| member.validity.from <= family.validity.through);
        let gap = |member: &Member, position: usize| member.bounds[position].abs_diff(bounds[position]) as f64;
        // Bounds have units of their own.
        let widest = |position| usable.iter().map(|(_, member)| gap(member, position)).fold(1.0, f64::max);
        let scales: Vec<_> = (0..bounds.len()).map(widest).collect();
        let distance = |member: &Member| (0..bounds.len()).map(|it| gap(member, it) / scales[it]).sum::<f64>();
        let key = *usable.iter().min_by(|a, b| distance(a.1).total_cmp(&distance(b.1)))?.0;
        members.get(&key)
    }

    fn keep(&self, family: WorkKey, member: Arc<Member>) {
        let key = (family, hash_of(&member.bounds));
        let members = &mut *self.members.lock();
        if members.peek(&key).is_some_and(|other| other.validity.through > member.validity.through) {
            return;
        }
        let bytes = kept_bytes(&member.groups) + 64 * (member.bounds.len() + member.changed_rows.len());
        members.insert(key, member.clone(), bytes, member.effort.cost);
        let all = || members.range((family, 0)..=(family, u64::MAX));
        if all().count() > MAX_MEMBERS
            && let Some((&oldest, _)) = all().min_by_key(|(_, member)| member.validity.through)
        {
            members.remove(&oldest);
        }
    }
}

impl Dispatch {
    /// Runs the query, from kept groups if it can. The caller has opened its record.
    pub(crate) async fn run_with_kept_groups(&self, delivery: &Delivery<'_>) -> Result<Finished> {
        let Some(shape) = self.shape_with_groups(delivery) else { return self.run_as_written(delivery, None).await };
        Box::pin(async move {
            let kept = &self.dispatcher.kept.groups;
            let known = kept.shapes.lock().get(&shape);
            // A materialized view is there to be refreshed.
            let is_repeated = self.reuse.is_checked || fills_materialized_view(&self.query.root);
            let verdict = match known.or(is_repeated.then_some(Verdict::Seen)) {
                Some(Verdict::Seen) => self.judge_shape().await.inspect(|verdict| kept.judge(shape, *verdict)),
                verdict => verdict,
            };
            if let Some(Verdict::SplitAt(position)) = verdict
                && let Some(split) = self.split_at(position)?
                && let Some(finished) = self.run_in_two_steps(shape, split, delivery).await?
            {
                return Ok(finished);
            }
            let finished = self.run_as_written(delivery, None).await?;
            if verdict.is_none() && finished.planned.plan.cost >= MIN_COST {
                kept.judge(shape, Verdict::Seen);
            }
            Ok(finished)
        })
        .await
    }

    pub(super) fn describe_kept_groups(&self) -> Option<String> {
        let kept = &self.dispatcher.kept.groups;
        let shape = self.shape_with_groups(&Delivery::Discard)?;
        let Verdict::SplitAt(position) = *kept.shapes.lock().peek(&shape)? else { return None };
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
            // It may be only this transaction that cannot reuse.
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
        let kept = &self.dispatcher.kept.groups;
        let bounds = part.bounds();
        let mut updated = None;
        if let Some(base) = kept.nearest(family, &bounds) {
            let groups = self.update_if_it_pays(shape, &part, &base).await?;
            updated = groups.map(|groups| (groups, base.effort, describe(&base, &part, family)));
        }
        // The query's own record shows the step that does the work, or else the rest.
        let is_own_record_used = updated.is_none() && !self.reuse.is_checked;
        let (groups, effort) = match updated {
            Some((groups, effort, reused)) if !self.reuse.is_checked => {
                self.record.note_reuse(reused);
                (groups, effort)
            }
            updated => {
                let Some(whole) = self.compute_whole(shape, &part, is_own_record_used).await? else { return Ok(None) };
                if let Some((groups, _, reused)) = updated {
                    self.check_reused(&reused, &[part.exact_columns(&groups)], &[part.exact_columns(&whole.0)])?;
                }
                whole
            }
        };
        let copy = copy_to_keep(&groups)?;
        let member = |changed_rows| Member { bounds, validity: family.validity, groups: copy, effort, changed_rows };
        kept.keep(family.key, memory::charge_to_process(|| Arc::new(member(self.changed_rows_of(&part)))));

        let (query, memory) = self.run_planner(|| Ok(rest.over(&part, &groups)))?;
        let rest = if is_own_record_used { self.as_new_query() } else { self.clone() };
        let rest = Dispatch { query, _query_memory: Some(memory.into()), ..rest };
        Ok(Some(Finished { cost_of_groups: effort.cost, ..rest.run_as_written(delivery, None).await? }))
    }

    async fn update_if_it_pays(&self, shape: u64, part: &Part, base: &Member) -> Result<Option<Batch>> {
        let kept = &self.dispatcher.kept.groups;
        let kind = hash_of((shape, base.bounds == part.bounds(), self.changed_tables(part, base)));
        if !self.reuse.is_checked && !kept.may_try(kind) {
            return Ok(None);
        }
        let updated = or_nothing(self.update(part, base).await)?;
        let pays = |effort: &Effort| effort.work <= base.effort.work.mul_f64(SHARE_THAT_PAYS);
        kept.note_update(kind, updated.as_ref().is_some_and(|(_, effort)| pays(effort)));
        Ok(updated.map(|(groups, _)| groups))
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
            self.dispatcher.kept.groups.judge(shape, Verdict::RunWhole);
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

fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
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
