//! Has a volatile condition tested once for each row of a FROM item, if it reads no other item.
//!
//! PostgreSQL merges simple queries into the one around them, and tests each condition as soon as it has the columns. So
//! in `t JOIN u USING (id) WHERE random() < t.share`, a row of `t` keeps all its partners or none. So it does if the
//! condition is written in a LATERAL query over `u`.
//!
//! A condition that reads no column is tested where it was written, in PostgreSQL too. For one that reads several items,
//! the rows depend on the order of the joins, and the written place is as good as any. Wherever the plan does not show
//! what PostgreSQL would do, the condition stays as well.
//!
//! Invariant: a call is moved and never copied, and the plain conditions on its item are tested before it.

use expr::{Column, CompareOp, Context, Expr};
use itertools::Itertools;
use model::Value;
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::condition::results_of;
use crate::counts::Counts;
use crate::rewrite::contains;
use crate::scalar::{ColumnSet, ids, rejects_nulls, size, substitute};
use crate::subquery_joins::is_subquery;

/// Nested projections could otherwise double a condition at each level.
const MAX_SIZE: usize = 1000;

pub fn place(root: &mut Logical, columns: &Columns, context: &Context) {
    if columns.read_by_volatile_conditions.is_empty() {
        return;
    }
    let mut pass = Pass { columns, context, beside_subqueries: Vec::new(), is_limited: false };
    root.visit(&mut |node| pass.note_tests_of_subqueries(node));
    pass.visit(root);
}

/// What the binder makes beforehand for a condition.
#[derive(Clone)]
enum Step {
    Operand(Column, Expr),
    Subquery(JoinKind, Box<Logical>),
}

impl Step {
    /// Whether it makes a volatile call outside its subquery.
    fn draws(&self) -> bool {
        match self {
            Step::Operand(_, value) | Step::Subquery(JoinKind::Mark { test: value, .. }, _) => value.is_volatile(),
            Step::Subquery(..) => false,
        }
    }
}

/// One conjunct on its way to a FROM item.
#[derive(Clone)]
struct Moving {
    test: Expr,
    /// Lowest first.
    steps: Vec<Step>,
    /// The plain conditions that it has met. They may be there to protect it, or one another, so the lowest come first.
    guards: Vec<Expr>,
    /// Whether it is inside a query that it may not take apart, so that it can pass no further join.
    is_confined: bool,
}

impl Moving {
    fn new(test: Expr, steps: Vec<Step>) -> Moving {
        Moving { test, steps, guards: Vec::new(), is_confined: false }
    }

    /// Adds the conditions of a node that is beneath all that it has met.
    fn meet(&mut self, predicate: &Expr) {
        self.guards.splice(..0, guards_in(predicate));
    }

    fn can_fail(&self) -> bool {
        contains(&self.alone(), &|node| node.exprs().into_iter().any(Expr::can_fail))
    }

    fn made(&self) -> Vec<Column> {
        let made = |step: &Step| match step {
            Step::Operand(column, _) => vec![*column],
            Step::Subquery(kind, subquery) => results_of(kind, subquery),
        };
        self.steps.iter().flat_map(made).collect()
    }

    /// The test and the steps, on top of these rows.
    fn over(self, mut rows: Logical) -> Logical {
        for step in self.steps {
            rows = match step {
                Step::Operand(column, value) => rows.extend(vec![(column, value)]),
                Step::Subquery(kind, subquery) => rows.join(kind, *subquery, Expr::TRUE),
            };
        }
        rows.filter(self.test)
    }

    fn alone(&self) -> Logical {
        Moving::new(self.test.clone(), self.steps.clone()).over(Logical::unit())
    }

    /// The columns that it takes from the row.
    fn columns(&self) -> ColumnSet {
        ids(&self.alone().free_columns())
    }

    /// Whether it or a guard drops the rows in which an outer join has put NULLs for this side.
    fn needs_row_of(&self, side: &Logical) -> bool {
        let columns = ids(&side.outputs());
        self.guards.iter().chain([&self.test]).any(|test| rejects_nulls(test, &columns))
    }

    /// Whether PostgreSQL would run one of its subqueries for each row, and not make a constant of it.
    fn has_subplan(&self) -> bool {
        self.steps.iter().any(|step| match step {
            Step::Subquery(JoinKind::Mark { test, .. }, _) if *test != Expr::TRUE => true,
            Step::Subquery(_, subquery) => !subquery.free_columns().is_empty(),
            Step::Operand(..) => false,
        })
    }

    /// A constant beside a FROM may or may not tie the test to that FROM. A guard holds either way.
    fn with_constants_of(mut self, rows: &Logical) -> Option<Moving> {
        let all = constants_of(rows, |_| true);
        self.guards = self.guards.into_iter().map(|guard| substitute(guard, &all)).collect();
        self.with(&constants_of(rows, Logical::has_at_most_one_row))
    }

    /// Puts definitions in the place of columns. `None` if it would be too large.
    fn with(mut self, definitions: &[(Column, Expr)]) -> Option<Moving> {
        let mut fits = true;
        let mut define = |expr: &mut Expr| {
            let earlier = size(expr);
            *expr = substitute(std::mem::replace(expr, Expr::TRUE), definitions);
            fits &= size(expr) <= MAX_SIZE.max(earlier);
        };
        self.guards.iter_mut().chain([&mut self.test]).for_each(&mut define);
        for step in &mut self.steps {
            match step {
                Step::Operand(_, value) => define(value),
                Step::Subquery(kind, subquery) => {
                    if let JoinKind::Mark { test, .. } = kind {
                        define(test);
                    }
                    subquery.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(&mut define));
                }
            }
        }
        fits.then_some(self)
    }
}

/// What a condition finds in a part of a plan.
#[derive(Clone, Copy, PartialEq)]
enum Found {
    /// A single FROM item, on top of which it can be tested.
    Item,
    /// A join, beneath which it has now been put.
    Place,
    Nothing,
}

struct Pass<'a> {
    columns: &'a Columns,
    context: &'a Context,
    /// The columns of each plain condition that also reads a subquery. Such a guard cannot be taken along.
    /// One without columns may protect any item, and so may an equality, which PostgreSQL carries across joins.
    beside_subqueries: Vec<ColumnSet>,
    /// Whether a limit may stop reading the node's rows. [`crate::calls_on_demand`] cannot spare calls beneath a join.
    is_limited: bool,
}

impl Pass<'_> {
    fn note_tests_of_subqueries(&mut self, node: &Logical) {
        if let Logical::Filter { input, predicate } = node
            && let (steps, _) = self.steps_of(input)
            && !steps.is_empty()
            && let tested = Moving::new(predicate.clone(), steps)
            && !tested.alone().is_volatile()
            && (!asks_for_mark(predicate, input) || tested.columns().is_empty())
        {
            let is_equality = matches!(predicate, Expr::Compare(CompareOp::Eq, ..));
            self.beside_subqueries.push(if is_equality { ColumnSet::new() } else { tested.columns() });
        }
    }

    fn visit(&mut self, node: &mut Logical) {
        let around = self.is_limited;
        let is_limited = match node {
            Logical::Limit { limit, .. } => around || limit.is_some(),
            Logical::Sort { keys, .. } => around && keys.is_empty(),
            Logical::Aggregate { .. } | Logical::GroupingSets { .. } => false,
            _ => around || Counts::of(node).is_some(),
        };
        let is_exists = matches!(node, Logical::Join { kind: JoinKind::Mark { test, .. }, .. } if *test == Expr::TRUE);
        // Which inputs of a recursion's step are read again in each round depends on PostgreSQL's choice of joins.
        let visited = if matches!(node, Logical::Recursive { .. }) { 1 } else { usize::MAX };
        for (position, input) in node.inputs_mut().into_iter().enumerate().take(visited) {
            self.is_limited = is_limited || is_exists && position == 1;
            self.visit(input);
        }
        self.is_limited = around;
        if let Logical::Join { kind: JoinKind::Inner, left, right, .. } = node
            && self.is_merged_lateral(left, right)
        {
            self.lift(right, left, &[]);
        }
        match node {
            Logical::Filter { .. } => self.sink_from_filter(node),
            Logical::Join { kind: JoinKind::Inner | JoinKind::Left, .. } => self.sink_from_join(node),
            _ => {}
        }
    }

    /// The steps that are right beneath a filter, and the rows beneath those.
    fn steps_of<'p>(&self, mut rows: &'p Logical) -> (Vec<Step>, &'p Logical) {
        let mut steps = Vec::new();
        loop {
            match rows {
                Logical::Project { input, exprs } if self.makes_operand(rows) => {
                    steps.extend(exprs.last().cloned().map(|(column, value)| Step::Operand(column, value)));
                    rows = input;
                }
                Logical::Join { kind, left, right, .. } if is_subquery(kind) && self.is_for_condition(kind, right) => {
                    steps.push(Step::Subquery(kind.clone(), right.clone()));
                    rows = left;
                }
                _ => break,
            }
        }
        steps.reverse();
        (steps, rows)
    }

    fn makes_operand(&self, node: &Logical) -> bool {
        let Logical::Project { exprs, .. } = node else { return false };
        exprs.last().is_some_and(|(made, _)| {
            self.columns.made_for_conditions.contains(&made.id) && node.new_columns() == [*made]
        })
    }

    /// Offers each volatile conjunct of a filter to `take`, with the rows that it tests. Those that are taken are removed.
    fn offer(&self, node: &mut Logical, mut take: impl FnMut(Moving, &mut Logical) -> bool) {
        let Logical::Filter { input, predicate } = node else { return };
        let (steps, _) = self.steps_of(input);
        let depth = steps.len();
        let rows = (0..depth).fold(&mut **input, |rows, _| rows.inputs_mut().remove(0));
        if depth > 0 {
            let moving = Moving::new(predicate.clone(), steps);
            if self.may_move(&moving) && take(moving, rows) {
                *node = rows.take();
            }
            return;
        }
        let mut conjuncts = predicate.clone().into_conjuncts();
        let written = conjuncts.len();
        conjuncts.retain(|test| !self.conjunct(test, predicate).is_some_and(|moving| take(moving, rows)));
        if conjuncts.len() < written {
            *node = rows.take().filter(Expr::all(conjuncts));
        }
    }

    fn conjunct(&self, test: &Expr, whole: &Expr) -> Option<Moving> {
        let mut moving = test.is_volatile().then(|| Moving::new(test.clone(), Vec::new()))?;
        moving.meet(whole);
        self.may_move(&moving).then_some(moving)
    }

    fn may_move(&self, moving: &Moving) -> bool {
        (moving.test.is_volatile() || moving.steps.iter().any(Step::draws))
            && !moving.steps.iter().any(|step| matches!(step, Step::Subquery(_, subquery) if subquery.is_volatile()))
            && !(self.is_limited && (moving.alone().runs_even_if_unused() || moving.can_fail()))
            && moving.columns().iter().all(|id| self.columns.read_by_volatile_conditions.contains(id))
    }

    /// In a correlated query it would be drawn once for all outer rows, since its item uses none of their columns.
    fn sink_from_filter(&self, node: &mut Logical) {
        let Logical::Filter { input, predicate } = &*node else { return };
        let may_draw = predicate.is_volatile() || !self.steps_of(input).0.is_empty();
        if may_draw && node.free_columns().is_empty() {
            self.offer(node, |moving, rows| {
                let moving = self.unguarded(moving, rows);
                self.search(rows, moving) == Found::Place
            });
        }
    }

    fn sink_from_join(&self, node: &mut Logical) {
        if !node.exprs().into_iter().any(Expr::is_volatile) || !node.free_columns().is_empty() {
            return;
        }
        let Logical::Join { kind, left, right, condition } = node else { return };
        let mut conjuncts = condition.clone().into_conjuncts();
        conjuncts.retain(|test| {
            !self.conjunct(test, condition).is_some_and(|moving| match kind {
                JoinKind::Inner => self.put_on_either_side(left, right, moving),
                _ => moving.with_constants_of(left).is_some_and(|moving| self.put_on(right, moving)),
            })
        });
        *condition = Expr::all(conjuncts);
    }

    /// The binder makes an operand NULL for the rows that fail an earlier conjunct, which the filter beneath has dropped.
    /// That must not tie it to the columns of that conjunct.
    fn unguarded(&self, mut moving: Moving, rows: &Logical) -> Moving {
        let (Logical::Filter { predicate: earlier, .. } | Logical::Join { condition: earlier, .. }) = rows else {
            return moving;
        };
        let earlier = earlier.clone().into_conjuncts();
        let is_guard = |(when, then): &(Expr, Expr)| {
            matches!((when, then), (Expr::Not(test), Expr::Literal(Value::Null, _)) if earlier.contains(test))
                && when.columns().iter().all(|id| !self.columns.made_for_conditions.contains(id))
        };
        for step in &mut moving.steps {
            if let Step::Operand(_, value) = step
                && let Expr::Case { branches, otherwise } = value
                && branches.iter().all(is_guard)
            {
                *value = Expr::clone(otherwise);
            }
        }
        moving
    }

    /// Whether it reads some of these columns and no others, even after its constants are folded.
    fn is_about(&self, moving: &Moving, rows: &Logical) -> bool {
        let read = moving.columns();
        let mut folded = moving.alone();
        crate::rewrite::simplify(&mut folded, self.context);
        read.is_subset(&ids(&rows.outputs()))
            && read.iter().all(|id| !self.columns.around_unmerged_queries.contains(id))
            && !folded.free_columns().is_empty()
    }

    fn put_on_either_side(&self, left: &mut Logical, right: &mut Logical, moving: Moving) -> bool {
        let Some(moving) = moving.with_constants_of(left).and_then(|it| it.with_constants_of(right)) else {
            return false;
        };
        self.put_on(left, moving.clone()) || self.put_on(right, moving)
    }

    /// Has a condition tested on one side of a join, or further down. Changes nothing if it returns false.
    fn put_on(&self, side: &mut Logical, moving: Moving) -> bool {
        if moving.is_confined || !self.is_about(&moving, side) || !side.free_columns().is_empty() {
            return false;
        }
        let own = ids(&side.outputs());
        if moving.can_fail() && self.beside_subqueries.iter().any(|tested| tested.is_subset(&own)) {
            return false;
        }
        let found = self.search(side, moving.clone());
        if found == Found::Item {
            let is_plain = |read: ColumnSet| {
                !read.is_empty()
                    && read.is_subset(&own)
                    && read.iter().all(|id| !self.columns.made_for_conditions.contains(id))
            };
            let guards = moving.guards.iter().cloned().chain(implied_equalities(&moving.guards));
            let guards = guards.filter(|guard| is_plain(guard.columns())).unique().collect();
            *side = moving.over(side.take().filter(Expr::all(guards)));
        }
        found != Found::Nothing
    }

    fn search(&self, node: &mut Logical, mut moving: Moving) -> Found {
        if !self.is_about(&moving, node) {
            return Found::Nothing;
        }
        let placed = |is_placed| if is_placed { Found::Place } else { Found::Nothing };
        match node {
            Logical::Filter { .. } if Counts::of(node).is_some() => Found::Item,
            Logical::Filter { input, predicate } => {
                moving.meet(predicate);
                self.search(input, moving)
            }
            Logical::Project { .. } => self.search_beneath_list(node, moving),
            Logical::With { body, .. } => self.search(body, moving),
            Logical::Join { kind, left, .. } if is_subquery(kind) => self.search(left, moving),
            Logical::Join { kind: JoinKind::Inner, left, right, condition } => {
                moving.meet(condition);
                placed(self.put_on_either_side(left, right, moving))
            }
            Logical::Join { kind: kind @ JoinKind::Left, left, right, condition } => {
                let Some(mut moving) = moving.with_constants_of(left) else { return Found::Nothing };
                if !moving.needs_row_of(right) {
                    return placed(self.put_on(left, moving));
                }
                // No row without a partner can pass, so PostgreSQL makes it an inner join.
                moving.meet(condition);
                let is_placed = self.put_on_either_side(left, right, moving);
                if is_placed {
                    *kind = JoinKind::Inner;
                }
                placed(is_placed)
            }
            Logical::Join { kind: kind @ JoinKind::Full, left, right, .. } => {
                let put_on = |side: &mut Logical| moving.needs_row_of(side) && self.put_on(side, moving.clone());
                if put_on(right) {
                    std::mem::swap(left, right);
                } else if !put_on(left) {
                    return Found::Nothing;
                }
                *kind = JoinKind::Left;
                Found::Place
            }
            Logical::Values { rows, .. } if rows.len() > 1 => Found::Item,
            Logical::UnionAll { inputs, .. } if inputs.len() > 1 => Found::Item,
            Logical::CteScan { cte, .. } if !self.columns.merged_ctes.contains(cte) => Found::Item,
            Logical::Scan(_) | Logical::CopyIn(_) | Logical::Series { .. } | Logical::Recursive { .. } => Found::Item,
            Logical::Aggregate { .. } | Logical::GroupingSets { .. } | Logical::Window { .. } => Found::Item,
            Logical::Sort { .. } | Logical::Limit { .. } => Found::Item,
            _ => Found::Nothing,
        }
    }

    fn search_beneath_list(&self, node: &mut Logical, mut moving: Moving) -> Found {
        let makes_operand = self.makes_operand(node);
        let Logical::Project { input, exprs } = node else { unreachable!("the caller matched a projection") };
        let read = moving.columns();
        let mut sources = exprs.iter().filter(|(column, _)| read.contains(&column.id)).map(|(_, expr)| expr);
        if sources.clone().any(Expr::stays_in_its_list) {
            return if makes_operand { Found::Nothing } else { Found::Item };
        }
        // A constant is a column like any other if its query is not merged, and no subplan enters such a query.
        moving.is_confined |= sources.any(|expr| expr.columns().is_empty()) || !makes_operand && moving.has_subplan();
        let calls = exprs.iter().filter(|(_, expr)| expr.stays_in_its_list()).map(|(column, _)| column.id).collect();
        moving.guards.retain(|guard| guard.columns().is_disjoint(&calls));
        let made = moving.made();
        let found = moving.with(exprs).map_or(Found::Nothing, |moving| self.search(input, moving));
        if found == Found::Place {
            // A later condition may read them too. An operand's own column stays last.
            exprs.splice(..0, made.into_iter().map(|column| (column, column.into())));
        }
        found
    }

    /// Whether a join's right side is a volatile LATERAL query that PostgreSQL takes apart, if its top is simple.
    fn is_merged_lateral(&self, left: &Logical, right: &Logical) -> bool {
        if !right.is_volatile() {
            return false;
        }
        let outer = ids(&right.free_columns());
        // No outer value may be used beneath an outer join, or beneath the semi join that an IN or an EXISTS becomes.
        let is_obstacle = |node: &Logical| match node {
            Logical::Join { kind: JoinKind::Left | JoinKind::Full, .. } => {
                !ids(&node.free_columns()).is_disjoint(&outer)
            }
            Logical::Filter { input, predicate } => {
                asks_for_mark(predicate, input) && !self.steps_of(input).0.iter().any(Step::draws)
            }
            _ => false,
        };
        !outer.is_empty() && outer.is_subset(&ids(&left.outputs())) && !contains(right, &is_obstacle)
    }

    /// Takes the conditions that read only `outer` out of a LATERAL query, lowest first. `above` are its later filters.
    fn lift(&self, node: &mut Logical, outer: &mut Logical, above: &[Expr]) {
        let makes_operand = self.makes_operand(node);
        let has_calls = node.exprs().into_iter().any(Expr::stays_in_its_list);
        match node {
            Logical::Filter { .. } if Counts::of(node).is_some() => {}
            Logical::Filter { input, predicate } => {
                self.lift(input, outer, &[above, std::slice::from_ref(predicate)].concat());
                self.offer(node, |moving, rows| {
                    let Some(beneath) = conditions_in(rows) else { return false };
                    let mut moving = self.unguarded(moving, rows);
                    beneath.into_iter().rev().for_each(|test| moving.meet(test));
                    moving.guards.extend(above.iter().rev().flat_map(guards_in));
                    self.put_on(outer, moving)
                });
            }
            Logical::Project { input, exprs } if makes_operand || !has_calls => {
                let earlier = ids(&input.outputs());
                self.lift(input, outer, above);
                let moved = &earlier - &ids(&input.outputs());
                exprs.retain(|(column, _)| !moved.contains(&column.id));
            }
            Logical::Join { kind, left, right, .. }
                if is_subquery(kind) && (self.is_for_condition(kind, right) || !has_calls && !right.is_volatile()) =>
            {
                self.lift(left, outer, above);
            }
            _ => {}
        }
    }

    fn is_for_condition(&self, kind: &JoinKind, subquery: &Logical) -> bool {
        results_of(kind, subquery).iter().any(|result| self.columns.made_for_conditions.contains(&result.id))
    }
}

fn guards_in(predicate: &Expr) -> Vec<Expr> {
    predicate.clone().into_conjuncts().into_iter().filter(|it| !it.stays_in_its_list()).collect()
}

/// Whether a condition is just an IN or an EXISTS, or the opposite.
fn asks_for_mark(predicate: &Expr, input: &Logical) -> bool {
    let asked = if let Expr::Not(negated) = predicate { negated } else { predicate };
    matches!(input, Logical::Join { kind: JoinKind::Mark { mark, .. }, .. } if asked.as_column() == Some(*mark))
}

/// From `a = x` and `b = x`, derives `a = b`. PostgreSQL tests that on the item that has both.
fn implied_equalities(conditions: &[Expr]) -> Vec<Expr> {
    let sides = conditions.iter().filter_map(|condition| match condition {
        Expr::Compare(CompareOp::Eq, a, b) if a.ty() == b.ty() => Some((a.as_column()?, b.as_column()?)),
        _ => None,
    });
    let pairs = sides.flat_map(|(a, b)| [(a, b), (b, a)]).collect_vec();
    let linked = pairs.iter().array_combinations().filter(|[(a, x), (b, y)]| x == y && a != b);
    linked.map(|[(a, _), (b, _)]| Expr::Compare(CompareOp::Eq, Box::new((*a).into()), Box::new((*b).into()))).collect()
}

/// The conditions at the top of a query. `None` if they may be those of a HAVING.
fn conditions_in(mut rows: &Logical) -> Option<Vec<&Expr>> {
    let mut conditions = Vec::new();
    loop {
        match rows {
            Logical::Aggregate { .. } | Logical::GroupingSets { .. } => return None,
            Logical::Filter { predicate: test, .. } | Logical::Join { kind: JoinKind::Inner, condition: test, .. } => {
                conditions.insert(0, test);
            }
            Logical::Join { kind, .. } if is_subquery(kind) => {}
            Logical::Project { .. } => {}
            _ => return Some(conditions),
        }
        rows = rows.inputs()[0];
    }
}

/// The constant columns of the select lists whose rows pass a test, with their values. PostgreSQL puts those in their place.
fn constants_of(node: &Logical, counts: fn(&Logical) -> bool) -> Vec<(Column, Expr)> {
    let is_constant = |(_, value): &(Column, Expr)| {
        value.columns().is_empty() && !value.stays_in_its_list() && size(value) <= MAX_SIZE
    };
    match node {
        Logical::Values { columns, rows } if rows.len() == 1 => {
            columns.iter().copied().zip(rows[0].iter().cloned()).filter(is_constant).collect()
        }
        Logical::Project { input, exprs } => {
            let constants = constants_of(input, counts);
            let outputs = exprs.iter().filter(|(_, expr)| !expr.columns().is_empty() || counts(input));
            outputs.map(|(column, expr)| (*column, substitute(expr.clone(), &constants))).filter(is_constant).collect()
        }
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
            [constants_of(left, counts), constants_of(right, counts)].concat()
        }
        Logical::Join { kind: JoinKind::Left, left, .. } => constants_of(left, counts),
        _ => Vec::new(),
    }
}
