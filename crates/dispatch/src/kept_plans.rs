//! Keeps the plans of a session's batches of writes, which differ from one to the next only in their *lists*: the arrays
//! that hold their parameters.
//!
//! Each batch is bound anew, so definitions, rights and policies are in its tree. Its lists are then blanked, and what is left
//! is planned, unless an equal tree was planned on equal [`Premises`]. The lists go into a copy of that plan.
//!
//! Invariant: the planner never sees a list's values, nor its length but roughly. So no plan can rely on them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use expr::{Column, Context, Expr, IntervalStyle};
use memory::Reservation;
use model::version::FormatVersion;
use model::{ObjectId, Result, RuleSet, Value};
use parking_lot::Mutex;
use plan::logical::{Logical, Series};
use plan::physical::Operator;
use planner::{Feedback, Planned};

use crate::query::Dispatch;

/// One statement has a plan for distinct keys and one for repeated keys, and its last batch may be shorter.
const MAX_PLANS: usize = 4;
/// A larger one has values that are in no list. It would never serve again, and its session may then stay idle.
const MAX_PLAN_BYTES: usize = 1 << 20;
/// A blank list's length is a power of two of at least this, plus its number.
const MAX_LISTS: usize = 8;
const KEPT_PLAN: &str = "the plan of an earlier batch";

/// The latest first.
#[derive(Default)]
pub struct KeptPlans(Mutex<VecDeque<Arc<KeptPlan>>>);

struct KeptPlan {
    tree: Logical,
    premises: Premises,
    planned: Planned,
    _memory: Reservation,
}

/// All that the planner is given, besides the tree.
#[derive(PartialEq)]
struct Premises {
    outputs: Vec<(String, Column)>,
    has_hidden_rows: bool,
    options: String,
    time_zone: String,
    flags: [bool; 3],
    enums: Option<model::catalog::Enums>,
    interval_style: Option<IntervalStyle>,
    rules: (RuleSet, FormatVersion),
    /// When the transaction began, if a constant could be made from that.
    clock: Option<i64>,
    /// The leader's term, the epoch of the members, and the number of segments.
    layout: String,
    /// The logarithm of each table's rows.
    sizes: BTreeMap<ObjectId, u32>,
}

struct List {
    blank_length: Expr,
    length: Expr,
    arrays: Vec<Expr>,
}

/// The number of its rows, if a series only takes constant arrays apart.
fn length_of_list(series: &Series) -> Option<usize> {
    let Expr::Literal(Value::Int(length), _) = series.stop else { return None };
    let are_given = series.elements.iter().all(|(_, array)| matches!(array, Expr::Literal(..)));
    usize::try_from(length).ok().filter(|length| *length > 1 && are_given && !series.elements.is_empty())
}

fn take_lists(tree: &mut Logical) -> Vec<List> {
    let mut lists = Vec::new();
    tree.visit_mut(&mut |node| {
        if let Logical::Series { series, .. } = node
            && let Some(length) = length_of_list(series)
        {
            let blank_length = Expr::bigint((length.max(MAX_LISTS).next_power_of_two() + lists.len()) as i64);
            let length = std::mem::replace(&mut series.stop, blank_length.clone());
            let take = |(_, array): &mut (Column, Expr)| {
                let empty = Expr::Literal(expr::array_value(array.ty(), &[]), array.ty());
                std::mem::replace(array, empty)
            };
            lists.push(List { blank_length, length, arrays: series.elements.iter_mut().map(take).collect() });
        }
    });
    lists
}

/// `None` if the planner has changed a list, or has made something that could be taken for one.
fn with_lists(blank: &Planned, lists: &[List]) -> Option<Planned> {
    let mut planned = blank.clone();
    let mut are_all_found = true;
    planned.plan.root.visit_mut(&mut |node| {
        let Operator::Series { series, .. } = &mut node.operator else { return };
        match (lists.iter().find(|it| it.blank_length == series.stop), length_of_list(series)) {
            (Some(list), Some(_)) if list.arrays.len() == series.elements.len() => {
                series.stop = list.length.clone();
                series.elements.iter_mut().zip(&list.arrays).for_each(|((_, blank), array)| *blank = array.clone());
            }
            (None, None) => {}
            _ => are_all_found = false,
        }
    });
    are_all_found.then_some(planned)
}

/// Whether the planner may ask the session about it, or cut a list short.
fn is_unfit(node: &Logical) -> bool {
    let mut asks_session = false;
    for expr in node.exprs() {
        expr.visit(&mut |part| asks_session |= matches!(part, Expr::SystemFunctionCall { .. } | Expr::Program { .. }));
    }
    asks_session || matches!(node, Logical::Limit { .. } | Logical::CopyIn(_) | Logical::SystemScan(_))
}

impl Dispatch {
    /// `None` if the query is to be planned as usual.
    pub(crate) async fn plan_with_kept(
        &self,
        kept: &KeptPlans,
        options: planner::Options,
    ) -> Result<Option<(Planned, Reservation)>> {
        // A plan names segments, so after a failure they are chosen anew.
        if self.record.id().attempt > 0 || !self.view.leader.lost_segments().is_empty() {
            kept.0.lock().clear();
            return Ok(None);
        }
        let ((tree, lists), _lists_memory) = self.run_planner(|| {
            let mut tree = self.query.root.clone();
            let lists = take_lists(&mut tree);
            Ok((tree, lists))
        })?;
        let mut is_fit = (1..=MAX_LISTS).contains(&lists.len());
        tree.visit(&mut |node| is_fit = is_fit && !is_unfit(node));
        if !is_fit {
            return Ok(None);
        }
        let Some(premises) = self.premises(&tree, options).await else { return Ok(None) };
        let found = kept.0.lock().iter().find(|it| it.premises == premises && it.tree == tree).cloned();
        let fill = |blank: &Planned| {
            let (filled, memory) = self.run_planner(|| Ok(with_lists(blank, &lists)))?;
            Ok(filled.map(|filled| (filled, memory)))
        };
        if let Some(found) = found {
            self.record.note_reuse(KEPT_PLAN.to_owned());
            return fill(&found.planned);
        }

        let (root, tree_memory) = self.run_planner(|| Ok(tree.clone()))?;
        let mut blank = self.clone();
        blank.query.root = root;
        let (planned, plan_memory) =
            Box::pin(blank.plan_in(&self.context, options, None, &Feedback::default())).await?;
        let Some(filled) = fill(&planned)? else { return Ok(None) };
        let bytes = tree_memory.size() + plan_memory.size();
        if bytes <= MAX_PLAN_BYTES
            && let Ok(_memory) = self.memory.keep(bytes)
        {
            let plans = &mut *kept.0.lock();
            plans.truncate(MAX_PLANS - 1);
            plans.push_front(Arc::new(KeptPlan { tree, premises, planned, _memory }));
        }
        Ok(Some(filled))
    }

    async fn premises(&self, tree: &Logical, options: planner::Options) -> Option<Premises> {
        let Context {
            time_zone,
            is_day_first,
            quotes_all_identifiers,
            interval_style,
            forbids_date_order,
            rules,
            tid_aliases,
            enums,
            transaction_start,
            // A batch may not read this.
            statement_start: _,
            // No tree that is kept has a call which reads these while it is planned.
            clock_correction: _,
            system: _,
            sleep: _,
            sequences: _,
        } = &self.context;
        let mut reads_clock = false;
        // The call that fails a batch might read anything, but a volatile call is never made into a constant.
        let mut note = |part: &Expr| reads_clock |= part.may_read_clock() && !part.is_volatile();
        tree.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
        let snapshot = &self.view.snapshot;
        let segments = crate::widths::segments_for(&self.query, &self.view.leader);
        let (statistics, _memory) = self.statistics().await;
        let sizes = statistics.into_iter().map(|(id, it)| (id, (it.rows as u64 + 1).ilog2())).collect();
        tid_aliases.is_none().then(|| Premises {
            outputs: self.query.outputs.clone(),
            has_hidden_rows: self.query.columns.has_hidden_rows,
            options: format!("{options:?}"),
            time_zone: time_zone.clone(),
            flags: [*is_day_first, *quotes_all_identifiers, *forbids_date_order],
            interval_style: *interval_style,
            enums: enums.clone(),
            rules: (rules.disabled(), rules.version()),
            clock: reads_clock.then_some(*transaction_start),
            layout: format!("{:?} {:?} {segments}", snapshot.term(), snapshot.state().epoch()),
            sizes,
        })
    }
}
