//! Turns a WHERE, ON or HAVING into filters, and decides for which rows a volatile conjunct is tested.
//!
//! One that reads a single FROM item is tested on that item, beneath the joins that could repeat its rows. So in
//! `t JOIN u USING (id) WHERE random() < t.share`, a row of `t` keeps all its partners or none. Where an outer join
//! forbids dropping the row there, the result is kept in a column, a *verdict*, which is tested at the written place.
//!
//! A conjunct that changes state is tested last. If it reads an item whose rows a join may repeat, it is refused.
//!
//! Invariant: the planner never moves a volatile conjunct from where it is put here.

use std::collections::BTreeSet;

use expr::{Column, ColumnId, Expr};
use model::{Result, SqlError, Type};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::scope::Clause;

type ColumnSet = BTreeSet<ColumnId>;

/// What a condition is to the rows that it reads.
#[derive(Clone, Copy)]
pub(super) struct Role {
    /// Whether a row that fails it is dropped.
    pub drops_rows: bool,
    /// Whether it would be tested more than once for a row, if it stayed where it was written.
    pub repeats: bool,
}

/// The way from the top of a FROM clause down to one of its items.
struct ItemPath {
    /// The position of the input to take at each node.
    steps: Vec<usize>,
    columns: ColumnSet,
    /// Whether an outer join on the way may put NULLs in the item's place.
    is_nullable: bool,
    /// The conjuncts of the filters and inner joins on the way, lowest first.
    conditions: Vec<Expr>,
}

fn ids(plan: &Logical) -> ColumnSet {
    plan.outputs().iter().map(|column| column.id).collect()
}

impl ItemPath {
    /// Leads beneath the lowest join that may repeat the rows which have these columns. It is empty if there is none.
    fn to(read: &ColumnSet, mut node: &Logical, columns: &Columns) -> ItemPath {
        let mut found = ItemPath { steps: Vec::new(), columns: ids(node), is_nullable: false, conditions: Vec::new() };
        let mut conditions = Vec::new();
        let mut steps = Vec::new();
        let mut is_nullable = false;
        loop {
            let inputs = node.inputs();
            let Some(step) = inputs.iter().position(|input| read.is_subset(&ids(input))) else { return found };
            steps.push(step);
            if let Logical::Filter { predicate: test, .. }
            | Logical::Join { kind: JoinKind::Inner, condition: test, .. } = node
            {
                conditions.splice(..0, test.clone().into_conjuncts());
            }
            match node {
                Logical::Join {
                    kind: kind @ (JoinKind::Inner | JoinKind::Left | JoinKind::Full), left, right, ..
                } => {
                    is_nullable |= *kind == JoinKind::Full || *kind == JoinKind::Left && step == 1;
                    if step == 1 && is_lateral(left, right) {
                        return found;
                    }
                    if !inputs[1 - step].has_at_most_one_row() {
                        found = ItemPath {
                            steps: steps.clone(),
                            columns: ids(inputs[step]),
                            is_nullable,
                            conditions: conditions.clone(),
                        };
                    }
                }
                // A function's rows are an item, whatever its body joins.
                Logical::Project { .. }
                    if node.new_columns().iter().any(|it| columns.always_computed.contains(&it.id)) =>
                {
                    return found;
                }
                // A view that only joins is part of the join around it.
                Logical::Project { input, exprs }
                    if ids(input).is_subset(&ids(node)) || !exprs.iter().any(|(_, expr)| expr.is_volatile()) => {}
                Logical::Join { .. } | Logical::Filter { .. } if step == 0 => {}
                _ => return found,
            }
            node = inputs[step];
        }
    }
}

pub(super) fn is_lateral(left: &Logical, right: &Logical) -> bool {
    let free = right.free_columns();
    !free.is_empty() && left.outputs().iter().any(|column| free.contains(column))
}

/// Changes the node at the end of a path, and has the projections on the way pass on the columns that it gains.
fn change_at(node: &mut Logical, steps: &[usize], change: impl FnOnce(Logical) -> Result<Logical>) -> Result<()> {
    let Some((step, rest)) = steps.split_first() else {
        *node = change(node.take())?;
        return Ok(());
    };
    let earlier = ids(node.inputs()[*step]);
    change_at(node.inputs_mut().swap_remove(*step), rest, change)?;
    if let Logical::Project { input, exprs } = node {
        let gained = input.outputs().into_iter().filter(|column| !earlier.contains(&column.id));
        exprs.extend(gained.map(|column| (column, column.into())));
    }
    Ok(())
}

pub(super) fn effect_beside_join() -> SqlError {
    SqlError::unsupported("calling a function with an effect in ON, or in a condition on one side of a join,")
        .hint("Choose the rows in a subquery, and make the call in the outermost select list.")
}

impl Binder<'_> {
    /// Plain conjuncts go first, so that no subquery or call is asked about a row that they reject. Effects go last.
    pub fn filter(&mut self, mut plan: Logical, predicate: Expr) -> Result<Logical> {
        let mut conjuncts = predicate.into_conjuncts();
        conjuncts
            .sort_by_cached_key(|it| (self.deferred.changes_state(it), self.deferred.any_in(it) || it.is_volatile()));
        let later = conjuncts.split_off(conjuncts.iter().take_while(|it| !self.deferred.any_in(it)).count());
        plan = plan.filter(Expr::all(conjuncts));
        for conjunct in later {
            plan = self.attach(plan, [&conjunct])?.filter(conjunct);
        }
        Ok(plan)
    }

    /// Filters the rows of a FROM clause, or of an inner join.
    pub(super) fn filter_items(&mut self, mut plan: Logical, mut conjuncts: Vec<Expr>) -> Result<Logical> {
        self.test_on_items(&mut plan, &mut conjuncts, Role { drops_rows: true, repeats: false })?;
        self.filter(plan, Expr::all(conjuncts))
    }

    /// Has each volatile conjunct that reads one item of `rows`, and nothing else of this query, tested on that item.
    /// What is left in `conjuncts` must still be tested at the written place.
    pub(super) fn test_on_items(&mut self, rows: &mut Logical, conjuncts: &mut Vec<Expr>, role: Role) -> Result<()> {
        for position in 0..conjuncts.len() {
            let conjunct = conjuncts[position].clone();
            if !self.varies(&conjunct) {
                continue;
            }
            let read = self.own_columns(&conjunct);
            if read.is_empty() || !read.is_subset(&ids(rows)) {
                continue;
            }
            let path = ItemPath::to(&read, rows, &self.columns);
            if path.steps.is_empty() && !role.repeats {
                continue;
            }
            if self.deferred.changes_state(&conjunct) {
                return Err(effect_beside_join());
            }
            let drops_rows = role.drops_rows && !path.is_nullable;
            // The item's other conditions go along, since they may be there to protect this one.
            let mut tests = path.conditions.clone();
            tests.retain(|test| !test.is_volatile() && test.columns().is_subset(&path.columns));
            for (other, guard) in conjuncts.iter_mut().enumerate() {
                let may_go = !self.deferred.any_in(guard) || other < position && !path.is_nullable;
                if may_go
                    && !guard.is_volatile()
                    && !self.varies(guard)
                    && self.own_columns(guard).is_subset(&path.columns)
                {
                    tests.push(if drops_rows { std::mem::replace(guard, Expr::TRUE) } else { guard.clone() });
                }
            }
            tests.retain(|test| *test != Expr::TRUE);
            tests.push(conjunct.clone());
            conjuncts[position] = if drops_rows {
                change_at(rows, &path.steps, |item| self.filter(item, Expr::all(tests)))?;
                Expr::TRUE
            } else if !path.is_nullable || conjunct.is_null_when(&|id| read.contains(&id)) {
                self.add_verdict(rows, &path.steps, tests)?
            } else {
                let what = "a volatile condition with a subquery or a SQL function on the nullable side of a join";
                crate::refusal::refuse(self.deferred.any_in(&conjunct), what)?;
                // A row that has NULLs in the item's place has no verdict yet.
                Expr::Coalesce(vec![self.add_verdict(rows, &path.steps, tests)?, conjunct])
            };
        }
        conjuncts.retain(|conjunct| *conjunct != Expr::TRUE);
        Ok(())
    }

    fn add_verdict(&mut self, rows: &mut Logical, steps: &[usize], tests: Vec<Expr>) -> Result<Expr> {
        let verdict = self.columns.add("verdict", Type::Bool);
        change_at(rows, steps, |item| self.with_verdict(item, verdict, tests))?;
        Ok(verdict.into())
    }

    fn with_verdict(&mut self, rows: Logical, verdict: Column, tests: Vec<Expr>) -> Result<Logical> {
        let value = Expr::Coalesce(vec![self.guard_branches(Expr::all(tests)), Expr::FALSE]);
        Ok(self.attach(rows, [&value])?.extend(vec![(verdict, value)]))
    }

    /// The columns of the items before this query, if it is written as a LATERAL item.
    fn lateral_columns(&self) -> ColumnSet {
        let around = self.levels.iter().rev().nth(1);
        let around = around.filter(|level| level.clause == Clause::From && self.calls.inlining.is_empty());
        around.iter().flat_map(|level| &level.sources).flat_map(|it| &it.fields).map(|it| it.column.id).collect()
    }

    /// Whether a query uses any of them to choose its rows, and none in its outputs.
    pub(super) fn is_lateral_join(&self, rows: &Logical, outputs: &[Expr]) -> bool {
        let lateral = self.lateral_columns();
        rows.free_columns().iter().any(|column| lateral.contains(&column.id))
            && outputs.iter().all(|output| self.deferred.columns_needed_by(output).is_disjoint(&lateral))
    }

    /// Takes the conjuncts that read only earlier FROM items out of a LATERAL query's WHERE, if one of them is volatile.
    pub(super) fn take_lateral_tests(&self, conjuncts: &mut Vec<Expr>) -> Vec<Expr> {
        if !conjuncts.iter().any(|it| self.varies(it)) {
            return Vec::new();
        }
        let lateral = self.lateral_columns();
        let is_outer = |test: &Expr| {
            let read = self.row_columns(test);
            !read.is_empty() && read.is_subset(&lateral)
        };
        let has_volatile = conjuncts.iter().any(|it| self.varies(it) && is_outer(it));
        conjuncts.extract_if(.., |it| has_volatile && is_outer(it)).collect()
    }

    /// Leaves such conjuncts to the query around this one, and returns their verdict.
    pub(super) fn hand_out_lateral_tests(&mut self, tests: Vec<Expr>) -> Expr {
        let verdict = self.columns.add("verdict", Type::Bool);
        let around = self.levels.len() - 2;
        self.levels[around].lateral_tests.push((verdict, tests));
        verdict.into()
    }

    /// Gives the left side of a join the verdicts that a LATERAL item on its right has asked for.
    pub(super) fn answer_lateral_tests(&mut self, mut left: Logical) -> Result<Logical> {
        for (verdict, mut tests) in std::mem::take(&mut self.level().lateral_tests) {
            if tests.iter().all(|test| self.row_columns(test).is_subset(&ids(&left))) {
                self.test_on_items(&mut left, &mut tests, Role { drops_rows: false, repeats: true })?;
                left = self.with_verdict(left, verdict, tests)?;
            } else {
                self.level().lateral_tests.push((verdict, tests));
            }
        }
        Ok(left)
    }

    /// A constant in a query of one row is a parameter, and a condition on it reads no FROM item. So `random() < c.share`
    /// samples each row of a join with `(SELECT 0.1 AS share) c`.
    pub(super) fn note_if_constant(&mut self, column: Column, value: &Expr) {
        if value.columns().iter().all(|id| self.constant_columns.contains(id)) && !value.is_volatile() {
            self.constant_columns.insert(column.id);
        }
    }

    /// The columns of FROM items that a condition or its subqueries read, other than constants.
    fn row_columns(&self, condition: &Expr) -> ColumnSet {
        let mut read = self.deferred.columns_needed_by(condition);
        for id in read.clone() {
            if let Some(Deferred::Subquery { plan, .. }) = self.deferred.get(&id) {
                read = &read - &ids(plan);
            }
        }
        read.retain(|id| !self.deferred.contains(id) && !self.constant_columns.contains(id));
        read
    }

    /// Those of them that are not an outer query's.
    fn own_columns(&self, condition: &Expr) -> ColumnSet {
        let mut read = self.row_columns(condition);
        for source in self.levels.iter().rev().skip(1).flat_map(|level| &level.sources) {
            source.fields.iter().for_each(|field| _ = read.remove(&field.column.id));
        }
        read
    }

    /// Whether two tests of a row may differ. A user's function that is only declared VOLATILE does not count, so that it is
    /// not interpreted for the rows that a join drops.
    pub fn varies(&self, condition: &Expr) -> bool {
        self.deferred.evaluates_for_each_row(condition, |part, is_in_subquery| match part {
            _ if !part.is_volatile_call() || part.is_stand_in() => false,
            Expr::SystemFunctionCall { function, .. } if is_in_subquery => function.changes_state,
            _ => !self.calls.only_computing.contains(part),
        })
    }
}
