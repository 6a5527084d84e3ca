//! Runs a query whose reader may stop early: a cursor, a portal with a row limit, a FOR loop or a SELECT INTO.
//!
//! A query computes rows ahead of its reader, which shows if a row that is never read has an effect or an error. So the
//! projections and filters at the top of the plan, its *last steps*, can be split off. The rest runs ahead as usual, and
//! each read runs the last steps as a small query of their own, over just the rows that it takes.
//!
//! A query that has an effect always runs so, and is refused if an effect lies where the split cannot reach it. Any other
//! runs as usual, and is run again in this way only if it fails.
//!
//! If its rows have an order, the second run goes on from where the first stopped, as far as the bad row. If they have none,
//! the bad row may as well be the next one. Then it is looked for only among the first rows, and only if none has been given.
//!
//! If what lies beneath the last steps fails too, and is a join, it is split in its turn: the join is then the step, which is
//! run over some rows of its first input at a time. A subquery is such a join.
//!
//! Invariant: steps that have an effect are run once for a row, and only for a row that the reader has asked for.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use expr::{Column, ColumnId, Expr};
use model::{Batch, Result, SqlError, SqlState, Type};
use plan::RowOrder;
use plan::logical::Logical;

use crate::join_steps::take_beneath_join;
use crate::query::{Dispatch, fields, is_of_cluster};
use crate::resume::fingerprint::{self, Digest};
use crate::rows::{Delivery, Rows, Spool};

/// The last steps are run over at most so many rows, and bytes, at a time.
const MAX_STEP_ROWS: usize = 1024;
const MAX_STEP_BYTES: usize = 64 << 10;
/// Rows without an order are searched for the first bad one only so far. Then its error stands.
const MAX_SEARCHED_ROWS: usize = 100_000;
/// Each run of a join reads its other input again. Once all of them have taken this long, the error stands.
const MAX_JOIN_TIME: Duration = Duration::from_secs(10);

/// A query that has been split.
pub(crate) struct OnDemand {
    /// The whole query, until it has failed or been handed to the reader. It is never run if it has an effect.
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
    is_ordered: bool,
    /// How long the steps have run, if they include a join.
    join_time: Option<Duration>,
    /// The rows that the whole query gave, and as many of them as the second run has given again.
    given: Digest,
    repeated: Digest,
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
pub fn may_be_of_row(error: &SqlError) -> bool {
    !is_of_cluster(error)
}

fn cannot_go_on(error: &SqlError) -> SqlError {
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, format!("a later row fails: {}", error.message))
        .detail("The rows before it cannot be given, since the query's rows, or their order, differ from run to run.")
}

impl Dispatch {
    /// Like [`Dispatch::stream`], for a reader that may not take every row.
    pub fn stream_on_demand(mut self) -> Result<Rows> {
        self.is_read_on_demand = true;
        let root = &self.query.root;
        let has_effect = changes_state(root);
        if !has_effect && (root.has_at_most_one_row() || !can_fail_in_last_steps(root)) {
            return self.stream_join_on_demand();
        }
        let mut steps = self.clone();
        let mut wanted = self.query.outputs.iter().map(|(_, column)| column.id).collect();
        let rest = take_beneath_steps(&mut steps.query.root, &mut wanted);
        let beneath = steps.fed_by(rest, &wanted);
        if !are_effects_needed_at_once(&beneath.query.root) {
            return Err(SqlError::unsupported("a call with an effect inside a query whose rows may not all be read")
                .hint(
                    "Make the call in the outermost select list, or run the query without a cursor or a row limit.",
                ));
        }
        self.stream_split(beneath, steps, None)
    }

    /// The same for a query that has no effect, and whose last steps are not to be split off by themselves.
    fn stream_join_on_demand(self) -> Result<Rows> {
        let root = &self.query.root;
        if root.has_at_most_one_row() || !root.can_fail() {
            return self.stream();
        }
        let mut steps = self.clone();
        let Some(rest) = take_beneath_join(&mut steps.query.root) else { return self.stream() };
        let mut wanted: BTreeSet<_> = self.query.outputs.iter().map(|(_, column)| column.id).collect();
        wanted.extend(steps.query.root.free_columns().iter().map(|column| column.id));
        let beneath = steps.fed_by(rest, &wanted);
        self.stream_split(beneath, steps, Some(Duration::ZERO))
    }

    fn stream_split(self, beneath: Dispatch, steps: Dispatch, join_time: Option<Duration>) -> Result<Rows> {
        let root = &self.query.root;
        let has_effect = changes_state(root);
        let is_ordered = matches!(root.row_order(), RowOrder::Positional | RowOrder::Written);
        let fields = fields(&self.query);
        let account = self.memory.clone();
        let whole = if has_effect { None } else { Some(self.stream()?) };
        let unstarted = Some(if has_effect { beneath } else { beneath.as_new_query() });
        let split = OnDemand {
            whole,
            unstarted,
            input: None,
            steps,
            put_back: Vec::new(),
            error: None,
            searched_rows: 0,
            is_ordered,
            join_time,
            given: Digest::default(),
            repeated: Digest::default(),
        };
        Ok(Rows::on_demand(fields, split, account))
    }

    /// Takes the plan that has been taken out from beneath these steps, and returns the query of its `wanted` columns.
    fn fed_by(&mut self, rest: Logical, wanted: &BTreeSet<ColumnId>) -> Dispatch {
        // The steps may need no column, but they need to know how many rows there are.
        let marker = self.query.columns.add("row", Type::Bool);
        let passed = rest.outputs().into_iter().filter(|column| wanted.contains(&column.id));
        let outputs: Vec<_> = passed.map(|column| (column, column.into())).chain([(marker, Expr::TRUE)]).collect();
        let columns: Vec<_> = outputs.iter().map(|(column, _)| *column).collect();
        let mut beneath = self.clone();
        beneath.query.root = rest.project(outputs);
        beneath.query.outputs = columns.iter().map(|column| (String::new(), *column)).collect();
        *innermost(&mut self.query.root) = Logical::Values { columns, rows: Vec::new() };
        beneath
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

pub(crate) fn lift_projection(plan: &mut Logical) {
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
        Logical::Join { left: input, .. } | Logical::With { body: input, .. } => innermost(input),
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

fn has_own_effect(node: &Logical) -> bool {
    node.exprs().into_iter().any(Expr::changes_state)
}

/// Whether any of its expressions [changes state](Expr::changes_state).
pub fn changes_state(plan: &Logical) -> bool {
    has_own_effect(plan) || plan.inputs().into_iter().any(changes_state)
}

/// Whether the first row of a plan already needs all of its effects.
fn are_effects_needed_at_once(plan: &Logical) -> bool {
    match plan {
        Logical::Aggregate { .. } | Logical::GroupingSets { .. } => true,
        Logical::Sort { keys, .. } if !keys.is_empty() => true,
        Logical::UnionAll { .. } | Logical::Recursive { .. } => !changes_state(plan),
        _ if plan.has_at_most_one_row() => true,
        _ => {
            // An input that uses outer columns runs again for each outer row.
            let is_needed_at_once = |input: &Logical| {
                !changes_state(input) || input.free_columns().is_empty() && are_effects_needed_at_once(input)
            };
            !has_own_effect(plan) && plan.inputs().into_iter().all(is_needed_at_once)
        }
    }
}

impl OnDemand {
    pub fn has_effect(&self) -> bool {
        self.whole.is_none() && self.error.is_none()
    }

    pub async fn has_input(&mut self) -> Result<bool> {
        let input = self.input()?;
        input.wait_for_row().await?;
        Ok(input.has_row_at_hand() || !self.put_back.is_empty())
    }

    pub fn input(&mut self) -> Result<&mut Rows> {
        if let Some(beneath) = self.unstarted.take() {
            self.input = Some(match self.join_time {
                _ if self.has_effect() => beneath.stream()?,
                Some(_) => beneath.stream_on_demand()?,
                None => beneath.stream_join_on_demand()?,
            });
        }
        self.input.as_mut().ok_or_else(|| SqlError::internal("a query that could not start is read again"))
    }

    /// Has the effects of at most `limit` rows.
    pub async fn next(&mut self, limit: usize) -> Result<Next> {
        match self.next_of_whole().await {
            Ok(Some(next)) => return Ok(next),
            Ok(None) => {}
            Err(error) if may_be_of_row(&error) => {
                self.whole = None;
                self.error = Some(error);
            }
            Err(error) => return Err(error),
        }
        let Some(error) = self.error.clone() else { return self.next_of_steps(limit).await };
        if !self.is_ordered && self.searched_rows >= MAX_SEARCHED_ROWS || self.join_time > Some(MAX_JOIN_TIME) {
            return Err(error);
        }
        let mut next = self.next_of_steps(limit).await;
        let is_consistent = match &mut next {
            Ok(Next::Part(rows)) => self.skip_given(rows).await?,
            Err(error) if !may_be_of_row(error) => true,
            _ => self.repeated == self.given,
        };
        match self.join_time {
            _ if is_consistent => next,
            // The matches of one row have no order, so the bad row may as well be the next.
            Some(_) => Err(error),
            None => Err(cannot_go_on(&error)),
        }
    }

    /// Gives `None` if the whole query is not running.
    async fn next_of_whole(&mut self) -> Result<Option<Next>> {
        let Some(whole) = &mut self.whole else { return Ok(None) };
        if !self.is_ordered {
            whole.wait_for_row().await?;
            return Ok(self.whole.take().map(Next::Rest));
        }
        let Some(batch) = whole.next(usize::MAX).await? else { return Ok(Some(Next::End)) };
        self.given.add(&fingerprint::of_rows(&batch, 0)?);
        let mut spool = Spool::new(self.steps.memory.clone());
        spool.push(batch)?;
        Ok(Some(Next::Part(Rows::finished(Vec::new(), spool))))
    }

    /// Takes out the rows that the reader has had. Returns false once it is clear that they are not the same rows.
    async fn skip_given(&mut self, rows: &mut Rows) -> Result<bool> {
        while self.repeated.rows < self.given.rows {
            let Some(batch) = rows.next((self.given.rows - self.repeated.rows) as usize).await? else {
                return Ok(true);
            };
            self.repeated.add(&fingerprint::of_rows(&batch, 0)?);
        }
        Ok(self.repeated == self.given)
    }

    async fn next_of_steps(&mut self, limit: usize) -> Result<Next> {
        let wanted = if self.has_effect() { limit.min(MAX_STEP_ROWS) } else { MAX_STEP_ROWS };
        let taken = match self.put_back.pop() {
            Some(taken) => Some(taken),
            None => self.input()?.next_slice(wanted, MAX_STEP_BYTES).await?,
        };
        let Some(taken) = taken else { return Ok(Next::End) };
        let steps = self.steps_over(&taken)?;
        let began = Instant::now();
        let outcome = steps.run(&Delivery::Keep, None).await;
        self.join_time = self.join_time.map(|time| time + began.elapsed());
        match outcome {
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
