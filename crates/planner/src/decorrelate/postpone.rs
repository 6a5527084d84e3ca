//! Moves subqueries above the nodes that drop rows, so that they are not computed for those rows.
//!
//! The binder joins a subquery in where it is written. PostgreSQL evaluates one where its value is first needed: after
//! ORDER BY and LIMIT, and after the filters and joins of a query into which a view or derived table has been merged.
//! So a subquery, and whatever is computed from it, is taken out of the plan and carried upwards as *pending*, until
//! a node reads it or cannot be passed.
//!
//! Invariant: a plan with its pending columns attached has the rows of the original, and at least its columns.

use expr::{Column, ColumnId, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Rule, Rules};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use super::reuse::Kept;
use super::{Turns, pass_on};
use crate::rewrite::{contains, prune_with_subqueries};
use crate::scalar::{ColumnSet, columns_of, ids, rename};
use crate::subquery_joins::is_subquery;

/// A join may also multiply rows, so subqueries pass joins only in an exact plan, which must not fail needlessly.
pub(super) fn postpone_subqueries(
    root: Logical,
    outputs: &ColumnSet,
    turns: &mut Turns,
    columns: &mut Columns,
    rules: &Rules,
    is_exact: bool,
) -> Logical {
    let mut postponer =
        Postponer { turns, columns, rules, is_exact, may_copy_what_varies: true, varying_copies: Vec::new() };
    if !is_exact {
        return postponer.settled(root);
    }
    let mut postponed = postponer.settled(root.clone());
    // A subquery that was copied into a join's condition may have no reader left where it was.
    prune_with_subqueries(&mut postponed, outputs.clone(), rules);
    if postponer.has_two_versions(&postponed) {
        postponer.may_copy_what_varies = false;
        postponed = postponer.settled(root);
        prune_with_subqueries(&mut postponed, outputs.clone(), rules);
    }
    postponed
}

#[derive(Clone)]
enum Computation {
    Subquery(JoinKind, Box<Logical>),
    Column(Column, Expr),
}

#[derive(Clone)]
struct Pending {
    computation: Computation,
    reads: ColumnSet,
    makes: ColumnSet,
}

impl Pending {
    fn subquery(kind: JoinKind, plan: Logical) -> Pending {
        let mut reads = ids(&plan.free_columns());
        let mut makes = ids(&plan.outputs());
        if let JoinKind::Mark { mark, test } = &kind {
            reads.extend(test.columns());
            makes = ids(&[*mark]);
        }
        Pending { computation: Computation::Subquery(kind, Box::new(plan)), reads, makes }
    }

    fn column(column: Column, expr: Expr) -> Pending {
        Pending { reads: expr.columns(), makes: ids(&[column]), computation: Computation::Column(column, expr) }
    }
}

/// A plan, and the columns that have yet to be added to it, each after those that it reads.
struct Partial {
    plan: Logical,
    pending: Vec<Pending>,
    /// The CTEs that pending subqueries may read, innermost first. They will enclose the last of those.
    ctes: Vec<Kept>,
}

impl Partial {
    fn complete(plan: Logical) -> Partial {
        Partial { plan, pending: Vec::new(), ctes: Vec::new() }
    }

    /// Those of the plan, and those that are pending.
    fn columns(&self) -> ColumnSet {
        let mut columns = ids(&self.plan.outputs());
        columns.extend(self.pending.iter().flat_map(|pending| &pending.makes));
        columns
    }

    /// The pending columns whose subqueries have all been attached already.
    fn ready_columns(&self) -> ColumnSet {
        let mut ready = ColumnSet::new();
        let mut waiting = ColumnSet::new();
        for Pending { computation, reads, makes } in &self.pending {
            let is_ready = matches!(computation, Computation::Column(..)) && reads.is_disjoint(&waiting);
            if is_ready { ready.extend(makes) } else { waiting.extend(makes) }
        }
        ready
    }

    /// The columns of the pending subqueries that might give another result if they were computed again.
    fn varying_columns(&self) -> ColumnSet {
        let varies = |pending: &&Pending| matches!(&pending.computation, Computation::Subquery(_, plan) if !plan.is_repeatable());
        self.pending.iter().filter(varies).flat_map(|pending| pending.makes.iter().copied()).collect()
    }

    fn is_waited_for_by(&self, expr: &Expr) -> bool {
        let read = expr.columns();
        self.pending.iter().any(|pending| !pending.makes.is_disjoint(&read))
    }

    fn map(self, above: impl FnOnce(Logical) -> Logical) -> Partial {
        Partial { plan: above(self.plan), ..self }
    }

    /// The conjuncts that wait for nothing go first, but a volatile one overtakes none.
    fn filter(self, predicate: Expr) -> Partial {
        let mut has_late = false;
        let (late, early): (Vec<_>, Vec<_>) = predicate.into_conjuncts().into_iter().partition(|conjunct| {
            let waits = self.is_waited_for_by(conjunct);
            has_late |= waits;
            waits || has_late && conjunct.is_volatile()
        });
        let mut filtered = self.map(|plan| plan.filter(Expr::all(early)));
        // A guard is written before what it guards, so in this order it has the columns that it tests.
        let mut read = Vec::new();
        late.iter().for_each(|conjunct| conjunct.visit(&mut |part| read.extend(part.as_column())));
        for column in read {
            filtered = filtered.attach(ids(&[column]));
        }
        filtered.map(|plan| plan.filter(Expr::all(late)))
    }

    /// These columns, and those that they are computed from.
    fn with_sources(&self, mut columns: ColumnSet) -> ColumnSet {
        for pending in self.pending.iter().rev() {
            if !pending.makes.is_disjoint(&columns) {
                columns.extend(&pending.reads);
            }
        }
        columns
    }

    fn attach(mut self, columns: ColumnSet) -> Partial {
        let needed = self.with_sources(columns);
        let due = self.pending.extract_if(.., |pending| !pending.makes.is_disjoint(&needed)).collect();
        let ctes = if self.pending.is_empty() { std::mem::take(&mut self.ctes) } else { Vec::new() };
        self.map(|plan| Partial { plan, pending: due, ctes }.attach_all())
    }

    fn attach_all(self) -> Logical {
        let mut plan = self.plan;
        // Columns that do not read each other share a projection.
        let mut computed: Vec<(Column, Expr)> = Vec::new();
        for Pending { computation, reads, .. } in self.pending {
            // A subquery's guard may need any column that was computed before it.
            let is_subquery = matches!(computation, Computation::Subquery(..));
            if computed.iter().any(|(column, _)| is_subquery || reads.contains(&column.id)) {
                plan = plan.extend(std::mem::take(&mut computed));
            }
            match computation {
                Computation::Subquery(kind, subquery) => plan = plan.join(kind, *subquery, Expr::TRUE),
                Computation::Column(column, expr) => computed.push((column, expr)),
            }
        }
        self.ctes.into_iter().fold(plan.extend(computed), |body, cte| cte.around(body))
    }
}

/// The nearest node above that drops rows, if nothing in between stops a subquery from reaching it.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    None,
    FilterOrJoin,
    /// The join of a LATERAL item that makes calls for each outer row. PostgreSQL may drop such a row before it runs the item.
    LateralJoin,
    Limit,
}

struct Postponer<'a> {
    turns: &'a mut Turns,
    columns: &'a mut Columns,
    rules: &'a Rules,
    is_exact: bool,
    /// Whether to copy a subquery whose copies might disagree, in the hope that only one will be read.
    may_copy_what_varies: bool,
    /// The columns of such subqueries, each with that of a copy.
    varying_copies: Vec<(ColumnId, ColumnId)>,
}

impl Postponer<'_> {
    /// Whether a plan computes a subquery twice, and might get two results.
    fn has_two_versions(&self, plan: &Logical) -> bool {
        let mut made = ColumnSet::new();
        plan.visit(&mut |node| made.extend(ids(&node.new_columns())));
        let mut copied = self.varying_copies.iter().filter(|(_, copy)| made.contains(copy)).map(|pair| pair.0);
        copied.clone().any(|original| made.contains(&original)) || !copied.all_unique()
    }

    fn settled(&mut self, node: Logical) -> Logical {
        self.postpone(node, Goal::None).attach_all()
    }

    fn postpone(&mut self, mut node: Logical, goal: Goal) -> Partial {
        match node {
            Logical::Join { kind, left, right, .. }
                if is_subquery(&kind) && goal != Goal::None && (goal == Goal::Limit || !is_volatile(&kind, &right)) =>
            {
                let mut partial = self.postpone(*left, goal);
                partial.pending.push(Pending::subquery(kind, self.settled(*right)));
                partial
            }
            Logical::Project { input, exprs }
                if goal != Goal::None && !exprs.iter().any(|(_, expr)| expr.is_volatile()) =>
            {
                project(self.postpone(*input, goal), exprs)
            }
            Logical::Project { input, exprs } if goal == Goal::LateralJoin => {
                let calls = exprs.iter().map(|(_, expr)| expr).filter(|expr| expr.is_volatile());
                project(self.postpone(*input, goal).attach(columns_of(calls)), exprs)
            }
            Logical::With { cte, definition, body } if goal != Goal::None && definition.free_columns().is_empty() => {
                let mut body = self.postpone(*body, Goal::FilterOrJoin);
                body.ctes.push(Kept::new(cte, self.settled(*definition)));
                body.attach(ColumnSet::new())
            }
            Logical::Filter { input, predicate } => self.postpone(*input, Goal::FilterOrJoin).filter(predicate),
            Logical::Sort { input, keys } if goal == Goal::Limit => {
                let input = self.postpone(*input, goal).attach(columns_of(keys.iter().map(|key| &key.expr)));
                input.map(|input| Logical::Sort { input: Box::new(input), keys })
            }
            Logical::Limit { input, offset, limit: limit @ Some(_) }
                if self.is_exact || self.rules.is_enabled(Rule::SubqueryAfterLimit) =>
            {
                let mut input = self.postpone(*input, Goal::Limit);
                if !self.is_exact && !input.pending.is_empty() {
                    self.rules.record(Rule::SubqueryAfterLimit);
                }
                let keys = if input.pending.is_empty() { Vec::new() } else { expose_order(&mut input.plan) };
                let mut limited = input.map(|input| Logical::Limit { input: Box::new(input), offset, limit });
                let subqueries = limited.pending.iter_mut().filter_map(|pending| match &mut pending.computation {
                    Computation::Subquery(_, subquery) => Some(&mut **subquery),
                    Computation::Column(..) => None,
                });
                self.turns.assign_after_limit(&mut limited.plan, &keys, subqueries, self.columns);
                let limited = limited.attach_all();
                // A join does not keep the order of its rows.
                Partial::complete(if keys.is_empty() {
                    limited
                } else {
                    Logical::Sort { input: Box::new(limited), keys }
                })
            }
            Logical::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, condition }
                if self.is_exact =>
            {
                let left = self.postpone(*left, Goal::FilterOrJoin).attach(ids(&right.free_columns()));
                let right = self.right_side(&kind, *right);
                if kind == JoinKind::Left {
                    return self.left_join(left, right, condition);
                }
                let right = right.attach(condition.columns());
                let mut joined = left.attach(condition.columns()).map(|left| left.join(kind, right.plan, condition));
                joined.pending.extend(right.pending);
                joined.ctes.extend(right.ctes);
                joined
            }
            _ => {
                for input in node.inputs_mut() {
                    *input = self.settled(input.take());
                }
                Partial::complete(node)
            }
        }
    }

    fn right_side(&mut self, kind: &JoinKind, right: Logical) -> Partial {
        let has_volatile_list =
            |node: &Logical| matches!(node, Logical::Project { .. }) && node.exprs().into_iter().any(Expr::is_volatile);
        if right.free_columns().is_empty() || !contains(&right, &has_volatile_list) {
            self.postpone(right, Goal::FilterOrJoin)
        } else if *kind == JoinKind::Inner {
            self.postpone(right, Goal::LateralJoin)
        } else {
            Partial::complete(self.settled(right))
        }
    }

    /// A subquery in an outer join's condition is asked about pairs of rows, and those exist only inside the join.
    /// So the condition becomes a filter of the right side, which is then LATERAL, with a copy of each such subquery.
    fn left_join(&mut self, mut left: Partial, mut right: Partial, mut condition: Expr) -> Partial {
        // If every equality waited, all pairs would be formed. PostgreSQL too computes a hash key for all rows of its side.
        let keys = equalities_between(&condition, &left.columns(), &right.columns());
        if keys.iter().all(|key| left.is_waited_for_by(key) || right.is_waited_for_by(key)) {
            left = left.attach(columns_of(&keys));
            right = right.attach(columns_of(&keys));
        }
        if !self.may_copy_what_varies {
            let varying = &left.varying_columns() & &left.with_sources(condition.columns());
            left = left.attach(varying);
        }
        // Only what waits for a subquery stays pending when it is copied.
        let ready = &left.ready_columns() & &left.with_sources(condition.columns());
        left = left.attach(ready);
        let needed = left.with_sources(condition.columns());
        let pending = left.pending.iter().filter(|pending| !pending.makes.is_disjoint(&needed)).cloned().collect();
        let originals = Partial { pending, ..Partial::complete(Logical::unit()) };
        let varying = originals.varying_columns();
        let (copies, renamed) = originals.attach_all().duplicate(self.columns);
        self.varying_copies.extend(varying.into_iter().filter_map(|id| Some((id, renamed.get(&id)?.id))));
        rename(&mut condition, &renamed);
        right.pending.extend(self.postpone(copies, Goal::FilterOrJoin).pending);
        if right.is_waited_for_by(&condition) {
            right = right.filter(std::mem::replace(&mut condition, Expr::TRUE));
        }
        left.map(|left| left.join(JoinKind::Left, right.attach_all(), condition))
    }
}

/// The conjuncts that equate something of one side of a join with something of the other.
fn equalities_between(condition: &Expr, left: &ColumnSet, right: &ColumnSet) -> Vec<Expr> {
    let is_of = |expr: &Expr, side: &ColumnSet| !expr.columns().is_empty() && expr.columns().is_subset(side);
    let mut conjuncts = condition.clone().into_conjuncts();
    conjuncts.retain(|conjunct| match conjunct {
        Expr::Compare(CompareOp::Eq, a, b) => is_of(a, left) && is_of(b, right) || is_of(a, right) && is_of(b, left),
        _ => false,
    });
    conjuncts
}

/// How often a volatile subquery is evaluated shows in the answer, so it passes only the limit of its own query.
fn is_volatile(kind: &JoinKind, subquery: &Logical) -> bool {
    subquery.is_volatile() || matches!(kind, JoinKind::Mark { test, .. } if test.is_volatile())
}

/// Computes now what can be, and leaves the rest pending.
fn project(mut input: Partial, exprs: Vec<(Column, Expr)>) -> Partial {
    let (late, mut early): (Vec<_>, Vec<_>) = exprs.into_iter().partition(|(_, expr)| input.is_waited_for_by(expr));
    let computed = late.into_iter().filter(|(column, expr)| expr.as_column() != Some(*column));
    input.pending.extend(computed.map(|(column, expr)| Pending::column(column, expr)));
    if !input.pending.is_empty() {
        let read: ColumnSet = input.pending.iter().flat_map(|pending| pending.reads.iter().copied()).collect();
        pass_on(&mut early, input.plan.outputs().into_iter().filter(|column| read.contains(&column.id)));
    }
    input.map(|plan| plan.project(early))
}

/// The keys of the sort that a limit would take its rows from. The plan now outputs their columns.
pub(super) fn expose_order(plan: &mut Logical) -> Vec<SortKey> {
    match plan {
        Logical::Sort { keys, .. } => keys.clone(),
        Logical::Project { input, exprs } => {
            let keys = expose_order(input);
            pass_on(exprs, super::used_among(keys.iter().map(|key| &key.expr), &input.outputs()));
            keys
        }
        _ => Vec::new(),
    }
}
