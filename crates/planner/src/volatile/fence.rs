//! Gives each call that moves a sequence or has an effect the rows that its reader takes, and fences it.
//!
//! What is asked of each node, its [`Reader`], is worked out from the top. At a node that makes such calls, the reader's
//! conditions and limit are repeated beneath it, and a [fence](Logical::fenced) above it keeps later passes from adding
//! more. If a condition or a limit cannot be repeated, the node would make calls for rows that nobody takes. For `nextval`
//! that only leaves a gap. A call that [changes state](Expr::changes_state) is refused.
//!
//! A limit cannot be repeated beneath a condition on the calls' own results. The executor's limit then asks for no more
//! rows than it still lacks, which works if only filters and projections lie between.
//!
//! Invariant: a node's readers would have taken no rows but those that it still outputs.

use std::collections::HashMap;

use expr::{Column, Expr, Meaning, SortKey};
use model::{Result, SqlError};
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, RowOrder, Window};

use crate::rewrite::{contains, writes};
use crate::scalar::{ColumnSet, ids, rejects_nulls, rename, size, substitute, tells_equal_values_apart};
use crate::subquery_joins::{correlated_columns, is_subquery};

/// Nested projections could otherwise double a condition at each level.
const MAX_GROWTH: usize = 100;

pub fn fence_calls(root: &mut Logical, columns: &mut Columns) -> Result<()> {
    if !root.runs_even_if_unused() {
        return Ok(());
    }
    Fencer { columns, outer: ColumnSet::new(), constants: Vec::new(), scans: HashMap::new() }
        .visit(root, Reader::default())
}

/// How many rows are taken, of those that meet the conditions. Of two demands, the greater serves both.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    First(u64),
    /// As many as a limit needs, which asks for them a few at a time.
    Paced,
    /// A limit may stop reading, and nothing tells the calls when.
    Unknown,
    #[default]
    All,
}

/// What the nodes above ask of a node.
#[derive(Clone, Default)]
struct Reader {
    /// In the order of evaluation. They may read columns that the node does not have.
    conditions: Vec<Expr>,
    demand: Demand,
    /// Whether only filters and projections lie between the node and an uncorrelated limit.
    can_pace: bool,
    /// Whether fewer rows may be taken than the demand and the conditions say.
    may_take_fewer: bool,
    /// Whether a filter or a join is above, from which a later pass could derive a condition.
    needs_fence: bool,
}

impl Reader {
    fn add(&mut self, predicate: &Expr) {
        self.conditions.splice(..0, predicate.clone().into_conjuncts());
        self.needs_fence = true;
    }

    /// Forgets the other conditions. The rows that fail those count as taken.
    fn retain(&mut self, keep: impl FnMut(&Expr) -> bool) {
        let count = self.conditions.len();
        self.conditions.retain(keep);
        if self.conditions.len() < count && matches!(self.demand, Demand::First(_)) {
            self.demand = Demand::Paced;
        }
    }

    /// Passes a node that does not output one row for each row of this input, as it comes.
    fn lose_count(&mut self, input: &Logical) {
        if self.demand != Demand::All {
            self.demand = if input.has_at_most_one_row() { Demand::All } else { Demand::Unknown };
        }
    }

    /// Beneath a grouping or a window, a condition must keep or drop all the rows of a group alike.
    fn retain_tests_of_keys(&mut self, keys: &ColumnSet, outputs: &ColumnSet) {
        let others = outputs - keys;
        self.retain(|test| test.columns().is_disjoint(&others) && !tells_equal_values_apart(test));
    }

    fn pass_projection(&mut self, exprs: &[(Column, Expr)]) {
        let calls = exprs.iter().filter(|(_, expr)| expr.stays_in_its_list()).map(|(column, _)| column.id).collect();
        self.retain(|test| test.columns().is_disjoint(&calls));
        let count = self.conditions.len();
        self.retain(|test| size(&substitute(test.clone(), exprs)) <= size(test) + MAX_GROWTH);
        self.may_take_fewer |= self.conditions.len() < count;
        self.conditions = self.conditions.drain(..).map(|test| substitute(test, exprs)).collect();
    }

    fn pass_limit(&mut self, offset: u64, limit: Option<u64>, input: &Logical) {
        self.retain(|_| false);
        self.needs_fence = false;
        // Tools add a LIMIT to whatever they send. One that cannot be reached takes every row.
        let limit = limit.filter(|limit| max_rows(input).is_none_or(|rows| rows > *limit));
        if limit.is_some() {
            self.can_pace = (self.can_pace || self.demand == Demand::All) && input.free_columns().is_empty();
        }
        self.demand = match (self.demand, limit) {
            (Demand::First(rows), _) => Demand::First(rows.min(limit.unwrap_or(rows)).saturating_add(offset)),
            (Demand::All, Some(rows)) => Demand::First(rows.saturating_add(offset)),
            (demand, _) => demand,
        };
    }

    /// What is asked of one side of a join. `on` is the join's condition, if it drops that side's rows. `others` are the
    /// columns of the other side whose tests do not choose among this side's rows.
    fn of_side(&self, side: &Logical, others: &ColumnSet, is_nullable: bool, on: Option<&Expr>) -> Reader {
        let own = ids(&side.outputs());
        let mut reader = self.clone();
        reader.lose_count(side);
        reader.retain(|test| !is_nullable || rejects_nulls(test, &own));
        reader.add(on.unwrap_or(&Expr::TRUE));
        reader.retain(|test| {
            let read = test.columns();
            !read.is_disjoint(&own) || read.is_disjoint(others) && !test.is_volatile()
        });
        reader
    }
}

struct Fencer<'a> {
    columns: &'a mut Columns,
    /// The uncorrelated subqueries above the node that a condition can take along, each joined to one row of no columns.
    constants: Vec<Logical>,
    /// The columns that the subqueries around the node take from outside.
    outer: ColumnSet,
    /// What the scans visited so far ask of each WITH query.
    scans: HashMap<CteId, Demand>,
}

impl Fencer<'_> {
    fn visit(&mut self, node: &mut Logical, mut reader: Reader) -> Result<()> {
        let is_lasting = |expr: &Expr| expr.moves_sequence() || expr.changes_state() || expr.has_stand_in();
        let needs_fence = reader.needs_fence && matches!(node, Logical::Project { .. }) && calls(node, is_lasting);
        pass(node, &mut reader);
        // A filter tests its other conjuncts before its own calls.
        let mut of_calls = reader.clone();
        if let Logical::Filter { predicate, .. } = node
            && predicate.runs_even_if_unused()
        {
            let own = predicate.clone().into_conjuncts();
            of_calls.retain(|test| !own.contains(test));
        }
        if calls(node, Expr::changes_state) && !self.is_exact(node, &of_calls) {
            return Err(SqlError::unsupported(
                "calling a function with an effect for rows that an outer query may drop",
            )
            .hint("Choose the rows in a subquery, and make the call in the outermost select list."));
        }
        let constants = self.constants.len();
        let stored = self.note_constant(node, &reader);
        self.visit_inputs(node, reader)?;
        self.constants.truncate(constants);
        if calls(node, Expr::runs_even_if_unused) {
            self.keep_taken_rows(node, of_calls);
        }
        if needs_fence {
            *node = node.take().fenced();
        }
        if let Some((cte, definition)) = stored {
            *node = node.take().after(cte, definition);
        }
        Ok(())
    }

    /// If the node joins in a subquery that has one value, lets conditions take that along. One whose copies might
    /// disagree is stored, and its definition returned.
    fn note_constant(&mut self, node: &mut Logical, reader: &Reader) -> Option<(CteId, Logical)> {
        let Logical::Join { kind, left, right, .. } = node else { return None };
        let results = match kind {
            JoinKind::Single => ids(&right.outputs()),
            JoinKind::Mark { mark, test } if *test == Expr::TRUE => ids(&[*mark]),
            _ => return None,
        };
        let is_read = reader.conditions.iter().any(|test| !test.columns().is_disjoint(&results));
        if !is_read || !left.runs_even_if_unused() || !correlated_columns(left, right).is_empty() {
            return None;
        }
        let must_store = !right.is_repeatable();
        // A stored subquery has no guard.
        if must_store && right.can_fail() {
            return None;
        }
        let stored = must_store.then(|| right.store(self.columns));
        self.constants.push(Logical::unit().join(kind.clone(), Logical::clone(right), Expr::TRUE));
        stored
    }

    fn visit_inputs(&mut self, node: &mut Logical, mut reader: Reader) -> Result<()> {
        match node {
            Logical::Join { kind, left, right, condition } => {
                // A LATERAL item is run for each row of the left side.
                let is_lateral = !is_subquery(kind) && !correlated_columns(left, right).is_empty();
                let mut of_left = reader.clone();
                let mut of_right =
                    Reader { needs_fence: true, may_take_fewer: reader.may_take_fewer, ..Reader::default() };
                if !is_subquery(kind) {
                    let is_inner = *kind == JoinKind::Inner;
                    let is_full = *kind == JoinKind::Full;
                    let on = is_inner.then_some(&*condition);
                    reader.may_take_fewer |= is_full && !reader.conditions.is_empty();
                    of_right = reader.of_side(right, &ids(&left.outputs()), !is_inner, (!is_full).then_some(condition));
                    // A test of a row's partner drops that row too, if an outer join or a LATERAL item has paired them.
                    let of_paired = reader.of_side(left, &ColumnSet::new(), is_full, on);
                    reader = reader.of_side(left, &ids(&right.outputs()), is_full, on);
                    of_left = if is_lateral || !is_inner { of_paired } else { reader.clone() };
                } else if matches!(kind, JoinKind::Mark { test, .. } if *test == Expr::TRUE) {
                    of_right.pass_limit(0, Some(1), right);
                }
                of_right.may_take_fewer |= is_lateral && !self.takes_known_rows(left, &reader);
                let has_calls = condition.runs_even_if_unused();
                self.visit(left, of_left)?;
                if has_calls || is_lateral && right.runs_even_if_unused() {
                    self.repeat_conditions(left, &mut reader);
                }
                let around = self.outer.clone();
                self.outer.extend(ids(&right.free_columns()));
                self.visit(right, of_right.clone())?;
                if has_calls {
                    self.repeat_conditions(right, &mut of_right);
                }
                self.outer = around;
            }
            Logical::With { cte, definition, body } => {
                self.visit(body, reader)?;
                let demand = self.scans.remove(cte).filter(|_| !writes(definition)).unwrap_or_default();
                self.visit(definition, Reader { demand, ..Reader::default() })?;
            }
            Logical::CteScan { cte, .. } => {
                reader.retain(|_| false);
                let demand = if reader.may_take_fewer { reader.demand.max(Demand::Unknown) } else { reader.demand };
                let of_all = self.scans.entry(*cte).or_insert(demand);
                *of_all = demand.max(*of_all);
            }
            Logical::UnionAll { columns, inputs } => {
                for (input, own) in inputs {
                    let names: Vec<_> = columns.iter().zip(own).map(|(united, own)| (*united, (*own).into())).collect();
                    let mut of_input = Reader { can_pace: false, ..reader.clone() };
                    of_input.pass_projection(&names);
                    self.visit(input, of_input)?;
                    reader.may_take_fewer |= reader.demand != Demand::All;
                }
            }
            _ => node.inputs_mut().into_iter().try_for_each(|input| self.visit(input, reader.clone()))?,
        }
        Ok(())
    }

    /// Whether a condition can be repeated on these rows.
    fn can_repeat(&self, test: &Expr, rows: &Logical) -> bool {
        let mut known = &ids(&rows.outputs()) | &self.outer;
        known.extend(self.constants.iter().flat_map(|constant| ids(&constant.outputs())));
        !test.is_volatile() && test.columns().is_subset(&known)
    }

    /// Each is tested right above copies of the subqueries that it reads, as the binder would have it.
    fn repeat_conditions(&mut self, rows: &mut Logical, reader: &mut Reader) {
        reader.retain(|test| self.can_repeat(test, rows));
        for mut test in reader.conditions.drain(..) {
            for constant in &self.constants {
                if !test.columns().is_disjoint(&ids(&constant.outputs())) {
                    let (mut join, renamed) = constant.duplicate(self.columns);
                    *join.inputs_mut()[0] = rows.take();
                    *rows = join;
                    rename(&mut test, &renamed);
                }
            }
            *rows = rows.take().filter(test);
        }
    }

    /// Whether the node will make its calls for just the rows that are taken.
    fn is_exact(&self, node: &Logical, reader: &Reader) -> bool {
        match node {
            _ if reader.may_take_fewer => false,
            Logical::Values { rows, .. } => rows.len() <= 1 || matches!(reader.demand, Demand::First(_) | Demand::All),
            _ => self.takes_known_rows(node.inputs()[0], reader),
        }
    }

    fn takes_known_rows(&self, rows: &Logical, reader: &Reader) -> bool {
        let is_counted = reader.demand != Demand::Unknown && (reader.demand != Demand::Paced || reader.can_pace);
        rows.has_at_most_one_row() || is_counted && reader.conditions.iter().all(|test| self.can_repeat(test, rows))
    }

    /// Repeats the reader's conditions and limit beneath a node's calls, as far as they can be.
    fn keep_taken_rows(&mut self, node: &mut Logical, mut reader: Reader) {
        if let (Logical::Values { rows, .. }, Demand::First(count)) = (&mut *node, reader.demand) {
            rows.truncate(count.try_into().unwrap_or(usize::MAX));
        }
        let Some(rows) = node.inputs_mut().into_iter().next().filter(|rows| !writes(rows)) else { return };
        self.repeat_conditions(rows, &mut reader);
        if let Demand::First(count) = reader.demand
            && !rows.has_at_most_one_row()
        {
            *rows = Logical::Limit { input: Box::new(rows.take()), offset: 0, limit: Some(count) };
        }
    }
}

/// Whether a node makes such a call for each row of its first input, by itself or in a correlated subquery.
/// The calls of a written join are for pairs of rows, and are not counted.
fn calls(node: &Logical, is_such: impl Fn(&Expr) -> bool) -> bool {
    let evaluates = |node: &Logical| node.exprs().into_iter().any(&is_such);
    match node {
        Logical::Join { kind, .. } if !is_subquery(kind) => false,
        Logical::Join { left, right, .. } if !correlated_columns(left, right).is_empty() => {
            evaluates(node) || contains(right, &evaluates)
        }
        _ => evaluates(node),
    }
}

/// Turns what is asked of a node into what is asked of its input.
fn pass(node: &Logical, reader: &mut Reader) {
    match node {
        Logical::Filter { input, predicate } if is_computed_limit(predicate) => {
            *reader = Reader { demand: Demand::Unknown, ..Reader::default() };
            reader.lose_count(input);
        }
        Logical::Filter { predicate, .. } => reader.add(predicate),
        Logical::Project { input, exprs } => {
            reader.pass_projection(exprs);
            if let Some(window) = window_of_list(input).filter(|_| calls(node, Expr::runs_even_if_unused)) {
                let count = reader.conditions.len();
                reader.retain_tests_of_keys(&partition_columns(window), &ids(&input.outputs()));
                reader.may_take_fewer |= reader.conditions.len() < count;
            }
        }
        Logical::Limit { input, offset, limit } => reader.pass_limit(*offset, *limit, input),
        Logical::Barrier { input } => reader.pass_limit(0, None, input),
        Logical::Sort { keys, .. } if keys.is_empty() => {}
        // Rows that are in order already need not all be read.
        Logical::Sort { input, .. } if input.row_order() >= RowOrder::Windowed => reader.lose_count(input),
        Logical::Sort { .. } => reader.demand = Demand::All,
        Logical::Aggregate { keys, .. } if !keys.is_empty() => {
            reader.retain_tests_of_keys(&ids(keys), &ids(&node.outputs()));
            reader.demand = Demand::All;
        }
        Logical::Window { input, window } => {
            reader.retain_tests_of_keys(&partition_columns(window), &ids(&node.outputs()));
            match window.partition_by.is_empty() && window.order_by.is_empty() {
                true => reader.lose_count(input),
                false => reader.demand = Demand::All,
            }
        }
        Logical::Series { input, series } => {
            let made = ids(&series.columns());
            reader.retain(|test| test.columns().is_disjoint(&made));
            reader.lose_count(input);
        }
        Logical::Join { kind, left, .. } if is_subquery(kind) => {
            reader.can_pace = false;
            if calls(node, Expr::runs_even_if_unused) {
                let results = &ids(&node.outputs()) - &ids(&left.outputs());
                reader.retain(|test| test.columns().is_disjoint(&results));
            }
        }
        Logical::Recursive { .. } => {
            reader.retain(|_| false);
            reader.lose_count(node);
        }
        Logical::Aggregate { .. } | Logical::GroupingSets { .. } => {
            reader.conditions.clear();
            reader.demand = Demand::All;
        }
        Logical::Insert { .. } | Logical::Delete { .. } => *reader = Reader::default(),
        Logical::Values { .. } => reader.retain(|_| false),
        Logical::Join { .. } | Logical::UnionAll { .. } | Logical::With { .. } | Logical::CteScan { .. } => {}
        Logical::Scan(_) | Logical::SystemScan(_) | Logical::CopyIn(_) => {}
    }
}

/// The most rows that a plan can output, if its shape shows that.
fn max_rows(plan: &Logical) -> Option<u64> {
    match plan {
        Logical::UnionAll { inputs, .. } => inputs.iter().map(|(input, _)| max_rows(input)).sum(),
        Logical::Project { input, .. } | Logical::Filter { input, .. } => max_rows(input),
        _ => plan.has_at_most_one_row().then_some(1),
    }
}

/// Whether the binder has made this condition of a LIMIT or OFFSET that is not a constant.
fn is_computed_limit(predicate: &Expr) -> bool {
    predicate.calls_any(&[Meaning::Limit])
}

/// The last window of the query whose select list is computed from these rows.
fn window_of_list(rows: &Logical) -> Option<&Window> {
    match rows {
        Logical::Window { window, .. } => Some(window),
        Logical::Join { kind, left, .. } if is_subquery(kind) => window_of_list(left),
        Logical::Project { input, .. } | Logical::Sort { input, .. } => window_of_list(input),
        _ => None,
    }
}

fn partition_columns(window: &Window) -> ColumnSet {
    window.partition_by.iter().filter_map(|key| Some(key.as_column()?.id)).collect()
}

/// Removes each sort between a limit and calls that were made in the same order, so that the limit can pace them.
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
        Logical::Filter { input, .. }
        | Logical::Project { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. } => {
            calls_in_order(input, order, has_calls || calls(node, Expr::runs_even_if_unused))
        }
        _ => false,
    }
}
