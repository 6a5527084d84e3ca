//! Runs a query whose reader may stop early: a cursor, a portal with a row limit, a FOR loop or a SELECT INTO.
//!
//! A query computes rows ahead of its reader, which shows if a row that is never read has an effect or an error. So the
//! projections and filters at the top of the plan, its *last steps*, can be split off. The rest runs ahead as usual, and
//! each read runs the last steps as a small query of their own, over just the rows that it takes.
//!
//! A query that has an effect always runs so, and is refused if an effect lies where the split cannot reach it. Any other
//! runs as usual, and is run again in this way only if it fails before it has given a row.
//!
//! Invariant: steps that have an effect are run once for a row, and only for a row that the reader has asked for.

use std::collections::BTreeSet;

use expr::{Column, ColumnId, Expr};
use model::{Batch, Result, SqlError, Type};
use plan::logical::Logical;

use crate::query::{Dispatch, fields, is_of_cluster};
use crate::rows::{Delivery, Rows};

/// The last steps are run over at most so many rows, and bytes, at a time.
const MAX_STEP_ROWS: usize = 1024;
const MAX_STEP_BYTES: usize = 64 << 10;
/// A query that has failed is searched for its first bad row only so far. Then its error stands.
const MAX_SEARCHED_ROWS: usize = 100_000;

/// Says whether one node of an expression is a call with an effect.
pub type IsEffect<'a> = &'a dyn Fn(&Expr) -> bool;

/// A query that has been split.
pub(crate) struct OnDemand {
    /// The whole query, until it has given a row or failed. It is never run if it has an effect.
    whole: Option<Rows>,
    /// The query beneath the last steps, until it is started.
    unstarted: Option<Dispatch>,
    input: Option<Rows>,
    /// The query of the last steps. Its innermost input stands for the rows to be taken.
    steps: Dispatch,
    /// Rows of the input that were taken and put back, last first.
    put_back: Vec<Batch>,
    /// The error of the whole query, if that is why the split is used.
    error: Option<SqlError>,
    searched_rows: usize,
}

/// What to read next.
pub(crate) enum Next {
    /// Some of the result, which may be no rows.
    Part(Rows),
    /// All that is left of it.
    Rest(Rows),
    End,
}

/// Whether a row may have caused an error, rather than the cluster.
pub(crate) fn may_be_of_row(error: &SqlError) -> bool {
    !is_of_cluster(error)
}

impl Dispatch {
    /// Like [`Dispatch::stream`], for a reader that may not take every row.
    pub fn stream_on_demand(self, is_effect: IsEffect) -> Result<Rows> {
        let root = &self.query.root;
        let has_effect = has_effect(root, is_effect);
        if !has_effect && (root.has_at_most_one_row() || !can_fail_in_last_steps(root)) {
            return self.stream();
        }
        let (beneath, steps) = self.split();
        if !are_effects_needed_at_once(&beneath.query.root, is_effect) {
            return Err(SqlError::unsupported("a call with an effect inside a query whose rows may not all be read")
                .hint(
                    "Make the call in the outermost select list, or run the query without a cursor or a row limit.",
                ));
        }
        let fields = fields(&self.query);
        let account = self.memory.clone();
        let whole = if has_effect { None } else { Some(self.stream()?) };
        let unstarted = Some(if has_effect { beneath } else { beneath.as_new_query() });
        let split =
            OnDemand { whole, unstarted, input: None, steps, put_back: Vec::new(), error: None, searched_rows: 0 };
        Ok(Rows::on_demand(fields, split, account))
    }

    /// The query beneath the last steps, and that of the steps.
    fn split(&self) -> (Dispatch, Dispatch) {
        let mut steps = self.clone();
        let mut wanted = self.query.outputs.iter().map(|(_, column)| column.id).collect();
        let rest = take_beneath_steps(&mut steps.query.root, &mut wanted);
        // The steps may need no column, but they need to know how many rows there are.
        let marker = steps.query.columns.add("row", Type::Bool);
        let passed = rest.outputs().into_iter().filter(|column| wanted.contains(&column.id));
        let outputs: Vec<_> = passed.map(|column| (column, column.into())).chain([(marker, Expr::TRUE)]).collect();
        let columns: Vec<_> = outputs.iter().map(|(column, _)| *column).collect();
        let mut beneath = steps.clone();
        beneath.query.root = rest.project(outputs);
        beneath.query.outputs = columns.iter().map(|column| (String::new(), *column)).collect();
        *innermost(&mut steps.query.root) = Logical::Values { columns, rows: Vec::new() };
        (beneath, steps)
    }
}

/// Takes out the plan beneath the last steps, and leaves in `wanted` the columns that they need of it.
fn take_beneath_steps(plan: &mut Logical, wanted: &mut BTreeSet<ColumnId>) -> Logical {
    lift_projection(plan);
    match plan {
        Logical::Project { input, exprs } => {
            exprs.retain(|(column, value)| wanted.contains(&column.id) || value.runs_even_if_unused());
            *wanted = exprs.iter().flat_map(|(_, value)| value.columns()).collect();
            take_beneath_steps(input, wanted)
        }
        Logical::Filter { input, predicate } => {
            // The conditions that are harmless stay with the segments, where they join tables and skip files.
            let conditions = std::mem::replace(predicate, Expr::TRUE).into_conjuncts();
            let (late, early): (Vec<_>, Vec<_>) = conditions.into_iter().partition(Expr::can_fail);
            wanted.extend(late.iter().chain(&early).flat_map(Expr::columns));
            let rest = take_beneath_steps(input, wanted);
            if **input == Logical::unit() {
                *predicate = Expr::all(late);
                return rest.filter(Expr::all(early));
            }
            *predicate = Expr::all([early, late].concat());
            rest
        }
        _ => std::mem::replace(plan, Logical::unit()),
    }
}

/// The input of a node that gives the same result if a projection beneath it is moved above it.
fn commuting_input(plan: &mut Logical) -> Option<&mut Logical> {
    match plan {
        Logical::Limit { input, .. } | Logical::With { body: input, .. } => Some(input),
        Logical::Sort { input, keys } if keys.is_empty() => Some(input),
        _ => None,
    }
}

fn lift_projection(plan: &mut Logical) {
    let Some(below) = commuting_input(plan) else { return };
    lift_projection(below);
    if let Logical::Project { input, exprs } = below {
        let exprs = std::mem::take(exprs);
        *below = input.take();
        *plan = Logical::Project { input: Box::new(plan.take()), exprs };
    }
}

fn innermost(plan: &mut Logical) -> &mut Logical {
    match plan {
        Logical::Project { input, .. } | Logical::Filter { input, .. } => innermost(input),
        other => other,
    }
}

fn can_fail_in_last_steps(plan: &Logical) -> bool {
    match plan {
        Logical::Project { input, .. } | Logical::Filter { input, .. } => {
            plan.exprs().into_iter().any(Expr::can_fail) || can_fail_in_last_steps(input)
        }
        Logical::Limit { input, .. } | Logical::With { body: input, .. } => can_fail_in_last_steps(input),
        Logical::Sort { input, keys } => keys.is_empty() && can_fail_in_last_steps(input),
        _ => false,
    }
}

fn has_own_effect(node: &Logical, is_effect: IsEffect) -> bool {
    let mut is_found = false;
    node.exprs().into_iter().for_each(|expr| expr.visit(&mut |part| is_found |= is_effect(part)));
    is_found
}

pub fn has_effect(plan: &Logical, is_effect: IsEffect) -> bool {
    has_own_effect(plan, is_effect) || plan.inputs().into_iter().any(|input| has_effect(input, is_effect))
}

/// Whether the first row of a plan already needs all of its effects.
fn are_effects_needed_at_once(plan: &Logical, is_effect: IsEffect) -> bool {
    match plan {
        Logical::Aggregate { .. } | Logical::GroupingSets { .. } => true,
        Logical::Sort { keys, .. } if !keys.is_empty() => true,
        Logical::UnionAll { .. } | Logical::Recursive { .. } => !has_effect(plan, is_effect),
        _ if plan.has_at_most_one_row() => true,
        _ => {
            // An input that uses outer columns runs again for each outer row.
            let is_needed_at_once = |input: &Logical| {
                !has_effect(input, is_effect)
                    || input.free_columns().is_empty() && are_effects_needed_at_once(input, is_effect)
            };
            !has_own_effect(plan, is_effect) && plan.inputs().into_iter().all(is_needed_at_once)
        }
    }
}

impl OnDemand {
    pub fn has_effect(&self) -> bool {
        self.whole.is_none() && self.error.is_none()
    }

    pub fn input(&mut self) -> Result<&mut Rows> {
        if let Some(beneath) = self.unstarted.take() {
            self.input = Some(beneath.stream()?);
        }
        self.input.as_mut().ok_or_else(|| SqlError::internal("a query that could not start is read again"))
    }

    /// Has the effects of at most `limit` rows.
    pub async fn next(&mut self, limit: usize) -> Result<Next> {
        if let Some(whole) = &mut self.whole {
            let outcome = whole.wait_for_row().await;
            let whole = self.whole.take().expect("it was just read");
            match outcome {
                Err(error) if may_be_of_row(&error) => self.error = Some(error),
                _ => return outcome.map(|()| Next::Rest(whole)),
            }
        }
        if let Some(error) = self.error.as_ref().filter(|_| self.searched_rows >= MAX_SEARCHED_ROWS) {
            return Err(error.clone());
        }
        let wanted = if self.has_effect() { limit.min(MAX_STEP_ROWS) } else { MAX_STEP_ROWS };
        let taken = match self.put_back.pop() {
            Some(taken) => Some(taken),
            None => self.input()?.next_slice(wanted, MAX_STEP_BYTES).await?,
        };
        let Some(taken) = taken else { return Ok(Next::End) };
        let steps = self.steps_over(&taken)?;
        match steps.run(&Delivery::Keep, None).await {
            Ok(mut finished) => {
                self.searched_rows += taken.rows();
                Ok(Next::Part(finished.take_rows(fields(&steps.query))))
            }
            Err(error) if !self.has_effect() && taken.rows() > 1 && may_be_of_row(&error) => {
                let half = taken.rows() / 2;
                self.put_back.extend([taken.slice(half, taken.rows() - half), taken.slice(0, half)]);
                Ok(Next::Part(Rows::of_text(Vec::new(), Vec::new())))
            }
            Err(error) => Err(error),
        }
    }

    fn steps_over(&self, taken: &Batch) -> Result<Dispatch> {
        let mut steps = self.steps.as_new_query();
        let input = innermost(&mut steps.query.root);
        let columns: Vec<Column> = input.outputs();
        let literals = |row| taken.row(row).into_iter().zip(&columns).map(|(value, it)| Expr::Literal(value, it.ty));
        let all_rows = || Ok((0..taken.rows()).map(|row| literals(row).collect()).collect());
        let (rows, memory) = self.steps.memory.reservation().weigh(all_rows)?;
        *input = Logical::Values { columns, rows }.keeping_order();
        steps._query_memory = Some(memory.into());
        Ok(steps)
    }
}
