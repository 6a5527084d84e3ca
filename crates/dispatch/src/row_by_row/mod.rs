//! Computes a query one row at a time, as PostgreSQL does, if its plan waits for the end of a recursion that has none.
//!
//! A window, a join's build side and a stored WITH query take all of their input before they give a row. No rule can tell which
//! recursions end. So if one that may not flows into such an operator, and the query has given no row for a second or has
//! failed, an [`Interpreter`] starts on the bound plan as well. It makes each row only when that is asked for, and the
//! query's result is that of whichever finishes first.
//!
//! A cursor cannot wait for that. It goes over to the interpreter at its first row, once a recursion is seen to be long.
//! If the interpreter then runs out of memory, the recursion may end after all, so the plan gives the rows that are left.
//!
//! Invariant: the interpreter reads the query's own snapshot and has no effect, and a result is the whole result of one of the two.

mod interpreter;
mod join;
mod recursion;
mod window;

use std::time::Duration;

use expr::{Expr, Meaning};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use memory::Reservation;
use model::{Batch, Result, SqlError, SqlState};
use plan::logical::{JoinKind, Logical, ScanColumn};
use plan::physical::{Node, Operator};

use self::interpreter::{Interpreter, Row, Scope, Source, Table};
use crate::attempt::Finished;
use crate::on_demand::may_be_of_row;
use crate::outlet::Outlet;
use crate::query::{Dispatch, fields};
use crate::resume::{self, SentRows};
use crate::rows::Delivery;

/// The plan runs alone for this long.
const HEAD_START: Duration = Duration::from_secs(1);
/// If the plan has failed, its error stands unless the interpreter has a result within this time.
const TIME_AFTER_ERROR: Duration = Duration::from_secs(10);
/// The interpreter nests a call for each node of a plan, so it takes none with more.
const MAX_NODES: usize = 200;

/// What the interpreter has computed when it takes a query over.
struct Progress<'a> {
    rows: Table,
    /// The source of a cursor's further rows.
    rest: Option<Source<'a>>,
}

fn contains(plan: &Logical, test: &impl Fn(&Logical) -> bool) -> bool {
    test(plan) || plan.inputs().into_iter().any(|input| contains(input, test))
}

fn may_be_endless_recursion(node: &Logical) -> bool {
    matches!(node, Logical::Recursive { .. }) && node.may_be_endless()
}

/// Whether it would show that a node is computed twice.
fn shows(node: &Logical) -> bool {
    let mut is_shown = node.writes();
    for expr in node.exprs() {
        is_shown |= expr.runs_even_if_unused() || expr.reads_sequence() || expr.calls_any(&[Meaning::Sleep]);
    }
    is_shown
}

/// The nodes at the top of a plan that only the executor may run, such as an insert, and last the plan that feeds them.
fn path_to_interpreted(root: &Logical) -> Option<Vec<&Logical>> {
    let mut path = vec![root];
    let mut node = root;
    while contains(node, &shows) {
        node = match (node, &node.inputs()[..]) {
            (Logical::With { definition, body, .. }, _) if !contains(definition, &shows) => body,
            (_, &[input]) => input,
            _ => return None,
        };
        path.push(node);
    }
    Some(path)
}

/// The recursions whose rows reach an operator that takes them all, with no limit on the way.
fn awaited_recursions(root: &Node) -> Vec<&Node> {
    let mut found = Vec::new();
    let mut pending = vec![(root, false)];
    while let Some((node, is_awaited)) = pending.pop() {
        if is_awaited && matches!(node.operator, Operator::Recursive { .. }) {
            found.push(node);
        }
        let is_awaited = is_awaited && !matches!(node.operator, Operator::Limit { limit: Some(_), .. });
        for input in &node.inputs {
            pending.push((input, is_awaited || node.streamed_inputs().iter().all(|it| it.id != input.id)));
        }
    }
    found
}

fn makes_a_row_of_each(recursion: &Node) -> bool {
    let mut keeps_rows = matches!(recursion.operator, Operator::Recursive { distinct: false, .. });
    recursion.inputs[1]
        .visit(&mut |it| keeps_rows &= matches!(it.operator, Operator::Project(_) | Operator::CteScan { .. }));
    keeps_rows
}

impl Dispatch {
    pub(crate) fn may_be_run_row_by_row(&self) -> bool {
        let root = &self.query.root;
        let may_stop = |node: &Logical| match node {
            Logical::Join { kind, .. } => matches!(kind, JoinKind::Mark { .. } | JoinKind::Semi | JoinKind::Anti),
            _ => matches!(node, Logical::Limit { limit: Some(_), .. }),
        };
        let needs_executor = |node: &Logical| match node {
            // A row id means nothing to another query.
            Logical::Scan(scan) => scan.columns.iter().any(|(_, column)| *column == ScanColumn::RowId),
            Logical::Series { series, .. } => series.is_endless(),
            _ => matches!(node, Logical::CopyIn(_)),
        };
        let mut nodes = 0;
        root.visit(&mut |_| nodes += 1);
        nodes <= MAX_NODES
            && contains(root, &may_be_endless_recursion)
            && (self.is_read_on_demand || contains(root, &may_stop))
            && !contains(root, &needs_executor)
    }

    /// It is boxed because the interpreter runs queries too.
    pub(crate) fn run_both_ways<'a>(&'a self, delivery: &'a Delivery<'a>) -> BoxFuture<'a, Result<Finished>> {
        Box::pin(async move {
            // If the interpreter takes over, its rows get the values that the plan has taken from sequences.
            let sequences = &self.dispatcher.sequences;
            let _service = sequences.serve(self.record.id(), &self.view, &self.sequence_user, &self.query.columns);
            let mut planned = Box::pin(self.run_as_written(delivery, None));
            let Some(path) = path_to_interpreted(&self.query.root) else { return planned.await };
            let is_cursor = self.is_read_on_demand && path.len() == 1 && matches!(delivery, Delivery::Stream(_));
            let interpreter = Interpreter::new(self, is_cursor);
            let first = tokio::select! {
                biased;
                outcome = &mut planned => Err(outcome),
                Some(progress) = self.interpret_if_stalled(&interpreter, &path, delivery) => Ok(progress?),
            };
            drop(planned);
            match first {
                Ok(progress) => self.take_over(&interpreter, progress, &path, delivery).await,
                // An error that names a table or a constraint is of a row that was to be stored, and so was needed.
                Err(Err(error))
                    if may_be_of_row(&error) && error.subject.is_none() && self.may_start_again(delivery) =>
                {
                    let interpreter = Interpreter::new(self, is_cursor);
                    let outcome = tokio::time::timeout(TIME_AFTER_ERROR, interpret(&interpreter, &path)).await;
                    let Ok(Ok(progress)) = outcome else { return Err(error) };
                    self.take_over(&interpreter, progress, &path, delivery).await
                }
                Err(outcome) => outcome,
            }
        })
    }

    fn may_start_again(&self, delivery: &Delivery<'_>) -> bool {
        !delivery.has_begun() && !self.query.root.has_effect()
    }

    /// Gives `None` if the plan is to go on. An error of the interpreter counts only if the plan could never end.
    async fn interpret_if_stalled<'a>(
        &self,
        interpreter: &Interpreter<'a>,
        path: &[&'a Logical],
        delivery: &Delivery<'_>,
    ) -> Option<Result<Progress<'a>>> {
        // A plan that loses the race can leave a gap in its sequences, which a comparison with PostgreSQL would show by chance.
        let moves_sequence = |node: &Logical| node.exprs().into_iter().any(Expr::moves_sequence);
        let starts_at_once = self.options.force_probes && !contains(&self.query.root, &moves_sequence);
        while !starts_at_once && let Some(rest) = HEAD_START.checked_sub(self.running_time()) {
            tokio::time::sleep(rest.max(HEAD_START / 10)).await;
        }
        let is_hopeless = {
            let (planned, _memory) = self.plan(self.options).await.ok()?;
            let awaited = awaited_recursions(&planned.plan.root);
            (!awaited.is_empty() && self.may_start_again(delivery)).then_some(())?;
            awaited.into_iter().any(makes_a_row_of_each)
        };
        let outcome = interpret(interpreter, path).await;
        let counts = outcome.as_ref().err().is_none_or(|error| is_hopeless && may_be_of_row(error));
        (counts && !delivery.has_begun()).then_some(outcome)
    }

    async fn take_over<'a>(
        &self,
        interpreter: &Interpreter<'a>,
        Progress { mut rows, rest }: Progress<'a>,
        path: &[&Logical],
        delivery: &Delivery<'_>,
    ) -> Result<Finished> {
        self.record.retry(&"its recursion is computed row by row");
        if let (Some(mut rest), Delivery::Stream(outlet)) = (rest, delivery) {
            let mut sent = SentRows::keeping_order(&self.memory);
            let mut first = std::mem::take(&mut rows.rows).into_iter();
            let outcome = loop {
                let next = match first.next() {
                    None => rest.next(interpreter).await,
                    row => Ok(row),
                };
                let Ok(Some(row)) = next else { break next };
                let batch = self.result_of(&row)?;
                sent.add(&batch)?;
                outlet.send_at_once(batch).await?;
            };
            drop(rest);
            match outcome {
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => {
                    return Box::pin(self.send_rest_of_plan(sent, outlet, error)).await;
                }
                outcome => _ = outcome?,
            }
        }
        let (fed, _memory) = self.fed_with(&rows.rows, path)?;
        drop(rows);
        Box::pin(fed.run_as_written(delivery, None)).await
    }

    /// Goes on with a result for which the interpreter has run out of memory. That `error` stands if the plan cannot.
    async fn send_rest_of_plan(&self, mut sent: SentRows, outlet: &Outlet, error: SqlError) -> Result<Finished> {
        if awaited_recursions(&self.plan(self.options).await?.0.plan.root).into_iter().any(makes_a_row_of_each) {
            return Err(error);
        }
        self.record.retry(&error);
        let mut finished = self.run_as_written(&Delivery::Keep, None).await?;
        let rows = finished.take_rows(fields(&self.query));
        let all = futures::stream::try_unfold(rows, |mut rows| async move {
            Ok(rows.next(usize::MAX).await?.map(|batch| (batch, rows)))
        });
        let mut unsent =
            sent.rest_of(all.boxed())?.map_err(|it| if resume::is_divergence(&it) { error.clone() } else { it });
        while let Some(batch) = unsent.try_next().await? {
            outlet.send_at_once(batch).await?;
        }
        Ok(finished)
    }

    fn result_of(&self, row: &Row) -> Result<Batch> {
        let outputs = self.query.outputs.iter().map(|(_, it)| Ok((it.ty.layout(), row.value(it.id)?)));
        let (layouts, values): (Vec<_>, Vec<_>) = outputs.collect::<Result<_>>()?;
        Ok(Batch::from_rows(&layouts, &[values]))
    }

    /// The query with these rows in the place of the last plan of `path`.
    fn fed_with(&self, rows: &[Row], path: &[&Logical]) -> Result<(Dispatch, Reservation)> {
        let (interpreted, above) = path.split_last().expect("a path has its root");
        self.run_planner(|| {
            let mut fed = self.clone();
            fed.query.root = interpreter::values(interpreted.outputs(), rows)?;
            for &node in above.iter().rev().filter(|node| !matches!(node, Logical::With { .. })) {
                let input = std::mem::replace(&mut fed.query.root, node.clone());
                *fed.query.root.inputs_mut()[0] = input;
            }
            Ok(fed)
        })
    }
}

/// Computes all rows of the last plan of `path`, or the first that a cursor over a long recursion can be given.
async fn interpret<'a>(interpreter: &Interpreter<'a>, path: &[&'a Logical]) -> Result<Progress<'a>> {
    interpreter.dispatch.prepare_system_functions().await?;
    let (plan, above) = path.split_last().expect("a path has its root");
    let mut scope = Scope::default();
    for node in above {
        if let Logical::With { cte, definition, .. } = node {
            scope = scope.with_cte(*cte, interpreter.store(definition, &scope));
        }
    }
    let mut source = interpreter.open(plan, &scope);
    let mut rows = interpreter.table();
    while let Some(row) = source.next(interpreter).await? {
        row.check()?;
        rows.push(row)?;
        if interpreter.rounds.has_long_recursion() {
            return Ok(Progress { rows, rest: Some(source) });
        }
    }
    Ok(Progress { rows, rest: None })
}
