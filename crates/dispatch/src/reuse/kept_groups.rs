//! Keeps the groups of a costly aggregate, and makes a later query's from them and from what has changed.
//!
//! A query whose shape has been seen before is judged once. If a [`Part`] is nearly all of its cost and has few groups,
//! such queries are run in two steps: the part, and then the rest over its groups. The part is computed from the nearest
//! kept member of its family, by the terms of their [`Difference`]. If those would cost too much, or fail, it is computed whole.
//!
//! The segments find a table's changes from its undo history, so they keep nothing for this, and either copy will do.
//!
//! Invariant: kept groups are exactly those of their part at the commits of their validity.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use expr::Column;
use model::catalog::Distribution;
use model::version::{self, FormatVersion};
use model::{Batch, ObjectId, Result, RoleId, Since, SqlError, SqlState, Type, Value};
use parking_lot::Mutex;
use plan::Columns;
use plan::logical::{Logical, Query, Recent, Scan};

use super::difference::Difference;
use super::groups::Groups;
use super::key::{Validity, Work, WorkKey, version_of};
use super::part::{self, Part, Rest};
use super::store::Store;
use super::{Reuse, copy_to_keep, kept_bytes};
use crate::attempt::Finished;
use crate::query::{Dispatch, fields};
use crate::read_view::ReadView;
use crate::rows::Delivery;

/// A cheaper query would lose too much by a second step, and gain too little, since each term has fixed costs. In nanoseconds.
const MIN_COST: f64 = 20e6;
const MAX_GROUPS: u64 = 10_000;
const MAX_GROUP_BYTES: usize = 1 << 20;
/// What a group costs the coordinator, which holds it as literals. All together may cost a twentieth of the query.
const GROUP_COST: f64 = 20.0 * 3_000.0;
/// The cost of a part, as a share of its query's. It has more if it lacks a condition from above.
const SHARE_OF_PART: std::ops::Range<f64> = 0.7..1.1;
/// An update is given up when its plans come to this share of the part's cost.
const MAX_SHARE_OF_UPDATE: f64 = 0.7;
const MAX_CANDIDATES: usize = 3;
/// The members of a family are searched one by one.
const MAX_MEMBERS: usize = 256;

pub(super) struct KeptGroups {
    shapes: Mutex<Store<u64, Verdict>>,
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

struct Member {
    bounds: Vec<i128>,
    validity: Validity,
    groups: Batch,
    /// The planner's cost of computing them whole.
    cost: f64,
    /// Each table's count of changed rows at the time, which steers the plans of the terms.
    changed_rows: HashMap<ObjectId, u64>,
}

struct Split {
    part: Part,
    rest: Rest,
    family: Work,
}

impl KeptGroups {
    pub fn new(capacity: usize) -> Self {
        KeptGroups { shapes: Mutex::new(Store::new(capacity / 8)), members: Mutex::new(Store::new(capacity / 8 * 7)) }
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
        let mut hasher = DefaultHasher::new();
        member.bounds.hash(&mut hasher);
        let key = (family, hasher.finish());
        let members = &mut *self.members.lock();
        if members.peek(&key).is_some_and(|other| other.validity.through > member.validity.through) {
            return;
        }
        let bytes = kept_bytes(&member.groups) + 64 * (member.bounds.len() + member.changed_rows.len());
        members.insert(key, member.clone(), bytes, member.cost);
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
            if SHARE_OF_PART.contains(&(cost / whole)) && groups <= (cost / GROUP_COST).min(MAX_GROUPS as f64) {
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
            let groups = or_nothing(self.update(&part, &base).await)?;
            updated = groups.map(|groups| (groups, base.cost, describe(&base, &part, family)));
        }
        // The query's own record shows the step that does the work, or else the rest.
        let is_own_record_used = updated.is_none() && !self.reuse.is_checked;
        let (groups, cost) = match updated {
            Some((groups, cost, reused)) if !self.reuse.is_checked => {
                self.record.note_reuse(reused);
                (groups, cost)
            }
            _ => {
                let mut whole = self.for_tree(part.tree(), part.outputs(), &part.columns);
                if is_own_record_used {
                    whole.record = self.record.clone();
                }
                let outcome = whole.few_rows(!is_own_record_used).await;
                if let Err(error) = &outcome
                    && is_own_record_used
                    && !is_for_client(error)
                {
                    self.record.retry(error);
                }
                if outcome.as_ref().is_err_and(|error| error.state == SqlState::PROGRAM_LIMIT_EXCEEDED) {
                    kept.judge(shape, Verdict::RunWhole);
                }
                let Some((groups, cost)) = or_nothing(outcome)? else { return Ok(None) };
                if let Some((updated, _, reused)) = updated {
                    self.check_reused(&reused, &[updated], std::slice::from_ref(&groups))?;
                }
                (groups, cost)
            }
        };
        let copy = copy_to_keep(&groups)?;
        let member = memory::charge_to_process(|| {
            let changed_rows = scans(&part.input).into_iter().map(|it| (it.table.id, self.changed_rows(it))).collect();
            Arc::new(Member { bounds, validity: family.validity, groups: copy, cost, changed_rows })
        });
        kept.keep(family.key, member);

        let (query, memory) = self.run_planner(|| Ok(rest.over(&part, &groups)))?;
        let rest = if is_own_record_used { self.as_new_query() } else { self.clone() };
        let rest = Dispatch { query, _query_memory: Some(memory.into()), ..rest };
        Ok(Some(Finished { cost_of_groups: cost, ..rest.run_as_written(delivery, None).await? }))
    }

    fn changed_rows(&self, scan: &Scan) -> u64 {
        self.view.snapshot.rows_changed(&scan.table.storages().collect::<Vec<_>>()).1
    }

    /// Makes the part's groups from another member's.
    async fn update(&self, part: &Part, base: &Member) -> Result<Batch> {
        let mut columns = part.columns.clone();
        let is_added = columns.add("is_added", Type::Bool);
        let (terms, _memory) =
            self.run_planner(|| self.terms(part, base, is_added, &mut columns).ok_or_else(no_rule))?;
        let mut budget = if self.reuse.is_checked { f64::INFINITY } else { MAX_SHARE_OF_UPDATE * base.cost };
        let mut run = async |tree, outputs| {
            let step = Dispatch { max_cost: Some(budget), ..self.for_tree(tree, outputs, &columns) };
            let (rows, cost) = step.few_rows(true).await?;
            budget -= cost;
            Ok::<_, SqlError>((0..rows.rows()).map(move |row| rows.row(row)))
        };
        // The groups are held as values, a few times over.
        let _memory = self.memory.require(8 * kept_bytes(&base.groups))?;
        let mut groups = Groups::new(part);
        (0..base.groups.rows()).try_for_each(|row| groups.add(base.groups.row(row), true))?;
        for term in terms {
            let tree = term.aggregate([&part.keys[..], &[is_added]].concat(), part.aggregates.clone());
            for mut row in run(tree, [part.outputs(), vec![is_added]].concat()).await? {
                let is_added = row.pop() == Some(Value::Bool(true));
                groups.add(row, is_added)?;
            }
        }
        let mut updated = groups.settle()?;
        if let Some(condition) = updated.rows_in_doubt() {
            let again = Part { input: part.input.clone().filter(condition), ..part.clone() };
            run(again.tree(), part.outputs()).await?.for_each(|row| updated.replace(row));
        }
        let groups = updated.into_batch()?;
        check_size(groups.rows() as u64, groups.flat_bytes()).map(|()| groups)
    }

    fn terms(&self, part: &Part, base: &Member, is_added: Column, columns: &mut Columns) -> Option<Vec<Logical>> {
        let commit = base.validity.through;
        let mut new = part.input.clone();
        let mut old = part.with_bounds(&base.bounds).input;
        let mut is_known = true;
        for (tree, is_old) in [(&mut new, false), (&mut old, true)] {
            tree.visit_mut(&mut |node| {
                let Logical::Scan(scan) = node else { return };
                // A table's changed rows need not have partners in another's.
                if !scan.table.foreign_keys.is_empty() {
                    Arc::make_mut(&mut scan.table).foreign_keys.clear();
                }
                if is_old && version_of(scan, &self.view).is_none_or(|version| version > commit) {
                    // Each copy of a replicated table is compacted by itself, so they would differ in their changes.
                    is_known &= scan.table.distribution != Distribution::Replicated;
                    scan.recent = Some(Recent { since: Since::Before(commit), estimated_rows: u64::MAX });
                }
            });
        }
        let then = |scan: &Scan| base.changed_rows.get(&scan.table.id).copied().unwrap_or(0);
        let changed_rows = |scan: &Scan| self.changed_rows(scan).saturating_sub(then(scan));
        Difference { columns, is_added, changed_rows: &changed_rows }.terms(&old, &new).filter(|_| is_known)
    }

    /// Another query, at the same snapshot.
    fn for_tree(&self, root: Logical, outputs: Vec<Column>, columns: &Columns) -> Dispatch {
        let outputs = outputs.into_iter().map(|column| (String::new(), column)).collect();
        let other = self.as_new_query();
        Dispatch {
            query: Query { root, outputs, columns: columns.clone() },
            view: ReadView { row_naming: None, ..other.view },
            reuse: Reuse::default(),
            ..other
        }
    }

    /// Returns all the rows, and the plan's cost. Fails if there are too many to keep.
    async fn few_rows(mut self, must_open_record: bool) -> Result<(Batch, f64)> {
        let input = Box::new(self.query.root.take());
        self.query.root = Logical::Limit { input, offset: 0, limit: Some(MAX_GROUPS + 1) };
        let mut finished = match must_open_record {
            true => self.run_in_open_record(self.run_as_written(&Delivery::Keep, None)).await?,
            false => self.run_as_written(&Delivery::Keep, None).await?,
        };
        let layouts: Vec<_> = self.query.outputs.iter().map(|(_, column)| column.ty.layout()).collect();
        let mut batches = vec![Batch::empty(&layouts)];
        let mut bytes = 0;
        let mut rows = finished.take_rows(fields(&self.query));
        while let Some(batch) = rows.next(usize::MAX).await? {
            bytes += batch.flat_bytes();
            check_size(rows.reading.rows, bytes)?;
            batches.push(batch);
        }
        Ok((Batch::concat(&batches)?, finished.planned.plan.cost))
    }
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

fn check_size(groups: u64, bytes: usize) -> Result<()> {
    if groups > MAX_GROUPS || bytes > MAX_GROUP_BYTES {
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "there are too many groups to keep"));
    }
    Ok(())
}

fn no_rule() -> SqlError {
    SqlError::unsupported("updating these groups")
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

fn scans(root: &Logical) -> Vec<&Scan> {
    let mut scans = Vec::new();
    root.visit(&mut |node| scans.extend(if let Logical::Scan(scan) = node { Some(scan) } else { None }));
    scans
}

fn fills_materialized_view(root: &Logical) -> bool {
    let mut found = false;
    root.visit(&mut |node| found |= matches!(node, Logical::Insert { table, .. } if table.materialized.is_some()));
    found
}
