//! Keeps a subquery in FROM or a WITH query from making calls for rows that are never read.
//!
//! PostgreSQL computes such a query as its rows are asked for, and here it would be computed whole. So the rows that can
//! be asked of each node, its *demand*, are worked out from the top, and the others are dropped beneath the calls that
//! have effects. The demand on a WITH query is the greatest among its scans.
//!
//! A demand that depends on a join is taken to be for all rows, unless that is a subquery's. So is one that depends on what the calls give, but there
//! the executor's limit has them made a few at a time, once [`stream_to_limits`] has taken the sort from between,
//! or placement has made them a paced stream.
//!
//! Invariant: a node's readers would have taken no rows but those that it still outputs.

use std::collections::HashMap;

use expr::{Aggregate, Column, CompareOp, Expr, SortKey};
use model::Type;
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, Frame, FrameBound, FrameUnits, RowOrder, Window, WindowCall, WindowFunction};

use crate::calls_beside_windows::keys_of;
use crate::computed_limits::scans_of;
use crate::condition::{Condition, results_of, store};
use crate::counts::Counts;
use crate::decorrelate::{can_fail, is_repeatable};
use crate::rewrite::{contains, writes};
use crate::scalar::{ColumnSet, columns_of, ids, substitute};
use crate::subquery_joins::is_subquery;

pub fn limit_to_demand(root: &mut Logical, columns: &mut Columns) {
    if root.runs_even_if_unused() {
        if contains(root, &|node| matches!(node, Logical::Limit { limit: Some(_), .. })) {
            compute_as_read(root);
            root.visit_mut(&mut |node| {
                if let Logical::Limit { input, limit: Some(_), .. } = node {
                    number_before_calls(input, ColumnSet::new());
                }
            });
        }
        Pass { columns, scans: HashMap::new() }.visit(root, None);
    }
}

/// Puts each WITH query that makes or may read calls in the place of its only scan, so that a limit can end it.
fn compute_as_read(node: &mut Logical) {
    inputs_run_once(node).into_iter().for_each(compute_as_read);
    let Logical::With { cte, definition, body } = node else { return };
    if scans_of(*cte, body) == 1
        && (definition.runs_even_if_unused() || contains(definition, &is_cte_scan))
        && !writes(definition)
        && let Some(scan) = scan_run_once(body, *cte)
        && let Logical::CteScan { columns, .. } = scan
    {
        let exprs = columns.iter().map(|(own, id)| (*own, Column { id: *id, ty: own.ty }.into())).collect();
        *scan = definition.take().project(exprs);
        *node = body.take();
    }
}

fn scan_run_once(node: &mut Logical, cte: CteId) -> Option<&mut Logical> {
    if matches!(node, Logical::CteScan { cte: scanned, .. } if *scanned == cte) {
        return Some(node);
    }
    inputs_run_once(node).into_iter().find_map(|input| scan_run_once(input, cte))
}

fn inputs_run_once(node: &mut Logical) -> Vec<&mut Logical> {
    let count = match node {
        Logical::Join { right, .. } if !right.free_columns().is_empty() => 1,
        Logical::Recursive { .. } => 1,
        _ => usize::MAX,
    };
    node.inputs_mut().into_iter().take(count).collect()
}

/// Moves `row_number() OVER ()` beneath the calls whose values are `tested` above it, so that it need not read them all.
fn number_before_calls(node: &mut Logical, mut tested: ColumnSet) {
    let has_calls_tested = reads_calls(node, &tested);
    match node {
        Logical::Window { input, window } if only_numbers(window) && has_calls_tested => {
            let mut rows = &mut **input;
            while rows.runs_even_if_unused() {
                let Logical::Project { input, exprs } = rows else { unreachable!("only projections make the calls") };
                exprs.extend(window.calls.iter().map(|(number, _)| (*number, (*number).into())));
                rows = input;
            }
            *rows = Logical::Window { input: Box::new(rows.take()), window: window.clone() };
            *node = input.take().fenced();
        }
        Logical::Project { input, exprs } => number_before_calls(input, sources_of(&tested, exprs)),
        Logical::Filter { input, predicate } => number_before_calls(input, &tested | &predicate.columns()),
        Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
            tested.extend(ids(&right.free_columns()));
            if let JoinKind::Mark { test, .. } = kind {
                tested.extend(test.columns());
            }
            number_before_calls(left, tested);
        }
        _ => {}
    }
}

fn only_numbers(window: &Window) -> bool {
    window.partition_by.is_empty()
        && window.order_by.is_empty()
        && window.calls.iter().all(|(_, call)| call.function == WindowFunction::RowNumber)
}

fn sources_of(columns: &ColumnSet, exprs: &[(Column, Expr)]) -> ColumnSet {
    columns_of(exprs.iter().filter(|(column, _)| columns.contains(&column.id)).map(|(_, expr)| expr))
}

/// Whether a call gives one of these columns, and only the projections right beneath this window make calls.
fn reads_calls(window: &Logical, columns: &ColumnSet) -> bool {
    let Logical::Window { input, .. } = window else { return false };
    let (mut rows, mut columns, mut is_read) = (&**input, columns.clone(), false);
    while let Logical::Project { input, exprs } = rows {
        is_read |= exprs.iter().any(|(column, expr)| columns.contains(&column.id) && expr.runs_even_if_unused());
        (rows, columns) = (input, sources_of(&columns, exprs));
    }
    is_read && !rows.runs_even_if_unused()
}

fn is_cte_scan(node: &Logical) -> bool {
    matches!(node, Logical::CteScan { .. })
}

/// Whether the statement makes calls, and wrote nothing that reads them all before a limit gets a row. Then the sorts, joins
/// and windows that are later found between them stand only for orders, subqueries and correlated limits.
pub fn limits_read_streams(root: &Logical) -> bool {
    root.runs_even_if_unused() && streams(root, false)
}

fn streams(node: &Logical, is_limited: bool) -> bool {
    let all_stream = |is_limited| node.inputs().into_iter().all(|input| streams(input, is_limited));
    match node {
        _ if !node.runs_even_if_unused() => true,
        Logical::Limit { limit, .. } => all_stream(is_limited || limit.is_some()),
        Logical::Filter { .. } | Logical::Project { .. } | Logical::UnionAll { .. } | Logical::Values { .. } => {
            all_stream(is_limited)
        }
        Logical::With { definition, body, .. } => streams(definition, false) && streams(body, is_limited),
        Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
            streams(left, is_limited) && streams(right, false)
        }
        // A limit whose count has been computed keeps its window.
        Logical::Window { input, .. } if !matches!(**input, Logical::Limit { limit: Some(_), .. }) => false,
        _ => !is_limited && all_stream(false),
    }
}

/// Removes each sort between a limit and the draws from a sequence that were made in the same order, if a filter lies there.
pub fn stream_to_limits(root: &mut Logical) {
    root.visit_mut(&mut |node| {
        let Logical::Limit { input, limit: Some(_), .. } = node else { return };
        let mut sort = &mut **input;
        while let Logical::Project { input, .. } = sort {
            sort = input;
        }
        if let Logical::Sort { input, keys } = sort
            && calls_in_order(input, keys, false)
        {
            *sort = input.take();
        }
    });
}

/// Whether nothing but limits, filters and projections, of which one makes calls, lie above a sort by these keys.
fn calls_in_order(node: &Logical, order: &[SortKey], has_calls: bool) -> bool {
    match node {
        Logical::Sort { keys, .. } => keys == order && has_calls,
        Logical::Filter { input, .. } | Logical::Project { input, .. } | Logical::Limit { input, .. } => {
            calls_in_order(input, order, has_calls || node.exprs().into_iter().any(Expr::runs_even_if_unused))
        }
        _ => false,
    }
}

/// Whether the rows come from a sort or a window whose keys begin with these, so that PostgreSQL does not sort them again.
/// It forgets a window's order if the calls are made by a query around that of the window.
fn is_sorted_by(node: &Logical, mut order: Vec<SortKey>, columns: &Columns) -> bool {
    match node {
        Logical::Sort { keys, .. } => keys.starts_with(&order),
        Logical::Window { window, .. } => {
            let is_beside_calls = window.calls.iter().any(|(it, _)| columns.windows_beside_calls.contains(&it.id));
            is_beside_calls
                && !window.order_by.is_empty()
                && !window.has_volatile_keys()
                && keys_of(window).starts_with(&order)
        }
        Logical::Filter { input, .. } => is_sorted_by(input, order, columns),
        Logical::Project { input, exprs } => {
            order.iter_mut().for_each(|key| key.expr = substitute(key.expr.clone(), exprs));
            order.iter().all(|key| key.expr.as_column().is_some()) && is_sorted_by(input, order, columns)
        }
        _ => false,
    }
}

impl Counts {
    /// Whether they mean the same anywhere in the plan, as in the definition of a WITH query.
    fn are_self_contained(&self) -> bool {
        self.source.free_columns().is_empty()
            && !contains(&self.source, &is_cte_scan)
            && columns_of([&self.offset, &self.limit]).is_subset(&ids(&self.source.outputs()))
    }

    /// Keeps the rows that are read, given how many that count come before each.
    fn keep_read(self, rows: Logical, earlier: Column, columns: &mut Columns) -> Logical {
        let (source, counts) = self.row(columns);
        let (source, renamed) = source.duplicate(columns);
        let [offset, limit] = counts.map(|count| Expr::from(renamed[&count.id]));
        let place = Expr::Call { name: "-".into(), args: vec![earlier.into(), offset], ty: Type::Int8 };
        let is_read = Expr::And(vec![is_less(Expr::bigint(0), limit.clone()), is_less(place, limit)]);
        rows.join(JoinKind::Single, source, Expr::TRUE).filter(Expr::Coalesce(vec![is_read, Expr::TRUE]))
    }
}

/// Drops the later rows of a VALUES list that makes calls, unless it would then be computed for fewer outer rows.
fn keep_first_values(rows: &mut Vec<Vec<Expr>>, wanted: u64) {
    let (kept, unread) = rows.split_at(wanted.min(rows.len() as u64) as usize);
    let is_as_correlated = columns_of(unread.iter().flatten()).is_subset(&columns_of(kept.iter().flatten()));
    if is_as_correlated && unread.iter().flatten().any(Expr::runs_even_if_unused) {
        rows.truncate(kept.len());
    }
}

fn is_less(left: Expr, right: Expr) -> Expr {
    Expr::Compare(CompareOp::Lt, Box::new(left), Box::new(right))
}

/// The first rows, up to the one that brings the number of those which meet all conditions to `rows`.
#[derive(Clone)]
struct Demand {
    rows: u64,
    /// A further bound on that number.
    counts: Option<Counts>,
    /// The conditions that PostgreSQL tests before the calls. Each list is in the order of evaluation.
    sinking: Vec<Condition>,
    /// Those above a fence. The calls are made for the rows that fail them too.
    fenced: Vec<Condition>,
    /// The columns of an outer query, which the conditions may use anywhere beneath the limit.
    outer: ColumnSet,
}

impl Demand {
    fn first(rows: u64, plan: &Logical) -> Demand {
        Demand { rows, counts: None, sinking: Vec::new(), fenced: Vec::new(), outer: ids(&plan.free_columns()) }
    }

    fn conditions(&self) -> impl Iterator<Item = &Condition> {
        self.sinking.iter().chain(&self.fenced)
    }

    fn unconditional_rows(&self) -> Option<u64> {
        self.conditions().next().is_none().then_some(self.rows)
    }

    fn is_about(&self, columns: &[Column]) -> bool {
        let known = &ids(columns) | &self.outer;
        self.conditions().all(|condition| condition.columns().is_subset(&known))
    }

    fn beneath_fence(self) -> Demand {
        Demand { sinking: Vec::new(), fenced: [self.sinking, self.fenced].concat(), ..self }
    }

    fn beneath_filter(self, predicate: &Expr) -> Option<Demand> {
        let own = predicate.clone().into_conjuncts().into_iter().map(Condition::new);
        let sinking = own.chain(self.sinking).collect();
        (!predicate.is_volatile()).then_some(Demand { sinking, ..self })
    }

    fn beneath_projection(self, exprs: &[(Column, Expr)]) -> Option<Demand> {
        let beneath = |it: Condition| it.beneath(exprs).filter(|it| !it.test.stays_in_its_list());
        let sinking = self.sinking.into_iter().map(beneath).collect::<Option<_>>()?;
        let fenced = self.fenced.into_iter().map(beneath).collect::<Option<_>>()?;
        Some(Demand { sinking, fenced, ..self })
    }

    /// A condition with a subquery is tested after the calls, unless [`crate::conditions_before_calls`] has sunk it.
    fn beneath_subquery(mut self, kind: &JoinKind, subquery: &Logical) -> Option<Demand> {
        let results = results_of(kind, subquery);
        if self.conditions().any(|it| it.reads(&results)) {
            let has_volatile_test = matches!(kind, JoinKind::Mark { test, .. } if test.is_volatile());
            if has_volatile_test || !is_repeatable(subquery) || contains(subquery, &is_cte_scan) {
                return None;
            }
            self.fenced.splice(..0, self.sinking.extract_if(.., |it| it.reads(&results)));
            self.fenced.iter_mut().for_each(|it| it.take_along(kind, subquery));
        }
        Some(self)
    }

    /// What serves two scans of a WITH query. `None` stands for all rows.
    fn covering(a: Option<Demand>, b: Option<Demand>) -> Option<Demand> {
        let (a, b) = a.zip(b).filter(|(a, b)| a.fenced == b.fenced && a.counts == b.counts)?;
        Some(Demand { rows: a.rows.max(b.rows), ..a })
    }
}

struct Pass<'a> {
    columns: &'a mut Columns,
    /// The demands of the scans that have been visited, in their definitions' columns.
    scans: HashMap<CteId, Vec<Option<Demand>>>,
}

impl Pass<'_> {
    fn visit(&mut self, node: &mut Logical, demand: Option<Demand>) {
        if Counts::of(node).is_some() {
            return self.visit_computed_limit(node);
        }
        match node {
            Logical::Limit { input, offset, limit } => {
                let is_fence = *offset == 0 && limit.is_none();
                let wanted = demand.as_ref().and_then(Demand::unconditional_rows).filter(|rows| *rows < u64::MAX);
                let wanted = wanted.into_iter().chain(*limit).min();
                // A subquery that has an effect waits for the limit above it, unless a sort comes between.
                let sorts_calls = |it: &Logical| matches!(it, Logical::Sort { .. }) && it.runs_even_if_unused();
                if input.runs_even_if_unused() && !writes(input) && !contains(input, &sorts_calls) {
                    *limit = wanted;
                }
                let passes = |demand: &&Demand| *offset == 0 && demand.unconditional_rows().is_some();
                let counts = demand.as_ref().filter(passes).and_then(|demand| demand.counts.clone());
                let own = wanted.map(|rows| Demand { counts, ..Demand::first(rows.saturating_add(*offset), input) });
                self.visit(input, if is_fence { demand.map(Demand::beneath_fence) } else { own });
            }
            Logical::Project { input, exprs } => {
                let demand = demand.and_then(|demand| demand.beneath_projection(exprs));
                self.visit(input, demand.clone());
                let makes_first_calls =
                    exprs.iter().any(|it| it.1.runs_even_if_unused()) && !input.runs_even_if_unused();
                if let Some(demand) = demand.filter(|_| makes_first_calls) {
                    self.keep_demanded(input, demand);
                }
            }
            Logical::Values { rows, .. } => {
                if let Some(wanted) = demand.as_ref().and_then(Demand::unconditional_rows) {
                    keep_first_values(rows, wanted);
                }
            }
            Logical::Filter { input, predicate } => {
                self.visit(input, demand.and_then(|demand| demand.beneath_filter(predicate)));
            }
            Logical::With { cte, definition, body } => {
                self.visit(body, demand);
                let demand = self.scans.remove(cte).and_then(|scans| scans.into_iter().reduce(Demand::covering));
                self.visit(definition, demand.flatten());
            }
            Logical::CteScan { cte, columns } => {
                let (own, shared): (Vec<_>, Vec<_>) =
                    columns.iter().map(|(own, id)| (*own, (*own, Column { id: *id, ty: own.ty }.into()))).unzip();
                // The definition may lie outside the subquery.
                let demand = demand.map(|demand| Demand { outer: ColumnSet::new(), ..demand.beneath_fence() });
                let demand = demand.filter(|it| it.is_about(&own) && it.counts.iter().all(Counts::are_self_contained));
                self.scans.entry(*cte).or_default().push(demand.and_then(|it| it.beneath_projection(&shared)));
            }
            Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
                let only_exists = matches!(kind, JoinKind::Mark { test, .. } if *test == Expr::TRUE);
                self.visit(left, demand.and_then(|demand| demand.beneath_subquery(kind, right)));
                let demand = only_exists.then(|| Demand::first(1, right));
                self.visit(right, demand);
            }
            Logical::Sort { input, keys } => {
                let demand = demand.filter(|_| !keys.is_empty() && is_sorted_by(input, keys.clone(), self.columns));
                self.visit(input, demand);
            }
            // PostgreSQL numbers the rows as they come.
            Logical::Window { input, window } if only_numbers(window) => {
                self.visit(input, demand.map(Demand::beneath_fence));
            }
            Logical::UnionAll { inputs, .. } => {
                let demand = demand.filter(|demand| demand.unconditional_rows().is_some());
                inputs.iter_mut().for_each(|(input, _)| self.visit(input, demand.clone()));
            }
            _ => node.inputs_mut().into_iter().for_each(|input| self.visit(input, None)),
        }
    }

    /// The counts will be computed once more, beneath the calls. So a subquery that might then give another is stored.
    fn visit_computed_limit(&mut self, filter: &mut Logical) {
        let mut stored = Vec::new();
        let has_calls = Counts::rows_of(filter).runs_even_if_unused();
        let mut node = filter.inputs_mut().remove(0);
        while let Logical::Join { kind, left, right, .. } = node {
            self.visit(right, None);
            // It would lose its guard, which only another subquery can be.
            let may_need_guard = can_fail(right) && matches!(**left, Logical::Join { .. });
            if has_calls && *kind == JoinKind::Single && !is_repeatable(right) && !may_need_guard {
                stored.push(store(right, self.columns));
            }
            node = left;
        }
        let mut counts = Counts::of(filter).expect("the caller has found them");
        [&mut counts.offset, &mut counts.limit].into_iter().for_each(Expr::remove_stand_ins);
        let are_fixed = is_repeatable(&counts.source) && !counts.offset.is_volatile() && !counts.limit.is_volatile();
        let rows = Counts::rows_of(filter);
        let demand = are_fixed.then(|| Demand { counts: Some(counts), ..Demand::first(u64::MAX, rows) });
        self.visit(rows, demand);
        *filter = stored.into_iter().fold(filter.take(), |body, (cte, definition)| body.after(cte, definition));
    }

    /// Drops the rows that come after the last one that is demanded.
    fn keep_demanded(&mut self, plan: &mut Logical, demand: Demand) {
        // Among rows in no order, it is open how many come before one that meets a condition.
        let is_open = demand.unconditional_rows().is_none() && plan.row_order() == RowOrder::Unspecified;
        // A recursion may be endless, and a window would read all of it.
        let may_recur = |it: &Logical| matches!(it, Logical::Recursive { .. } | Logical::CteScan { .. });
        let is_counted = !demand.fenced.is_empty() || demand.counts.is_some();
        let may_not_end = is_counted && contains(plan, &may_recur);
        if is_open || may_not_end || !demand.is_about(&plan.outputs()) || plan.has_at_most_one_row() || writes(plan) {
            return;
        }
        let sinking = demand.sinking.into_iter().map(|condition| condition.test).collect();
        let mut input = Box::new(plan.take().filter(Expr::all(sinking)));
        if !is_counted {
            *plan = Logical::Limit { input, offset: 0, limit: Some(demand.rows) };
            return;
        }
        let earlier = self.columns.add("count", Type::Int8);
        let fenced = demand.fenced.into_iter().map(|condition| condition.join_to(&mut input, self.columns)).collect();
        let count = Aggregate { filter: Some(Expr::all(fenced)), ..Aggregate::count_rows() };
        let frame = Frame { units: FrameUnits::Rows, end: FrameBound::Offset(-1), ..Frame::default() };
        let calls = vec![(earlier, WindowCall { function: WindowFunction::Aggregate(count), frame })];
        let wanted = Expr::bigint(demand.rows.try_into().unwrap_or(i64::MAX));
        let counted = Logical::Window { input, window: Window { calls, ..Window::default() } };
        *plan = counted.filter(is_less(earlier.into(), wanted));
        if let Some(counts) = demand.counts {
            *plan = counts.keep_read(plan.take(), earlier, self.columns);
        }
    }
}
