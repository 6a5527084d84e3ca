//! Keeps a call that no row needs from showing, though calls with constant arguments are made before their statements.
//!
//! Such a call writes nothing, and its error waits for a row. So it can show only by its notices, or by taking long. One that
//! does either is *put off*: the statement is bound with a failure in its place, and is *probed*, which is to run its
//! query and throw the rows away. If the probe meets that failure, or cannot tell, the call counts after all.
//!
//! Invariant: a statement runs with such a failure in its plan only once a probe on the same view has not met it.

use std::time::{Duration, Instant};

use dispatch::{Delivery, ReadView};
use expr::Expr;
use expr::system::FunctionId;
use memory::Reservation;
use model::catalog::Volatility;
use model::{Notice, Result, SqlError, SqlState, Value};
use plan::logical::{CteId, Logical, Query};
use sql::{Bound, CallResult, Invocation, Parsed, Statement};

use super::Session;

/// A call that has run for so long is given up, until it is known to be needed.
const TRIAL_TIME: Duration = Duration::from_secs(1);
const PUT_OFF: &str = "a row needs a call that no row needed when the query was first run";

type Outcome = (CallResult, Option<Reservation>);

#[derive(Default)]
pub(super) struct UnneededCalls {
    /// In the order in which they were met.
    put_off: Vec<PutOff>,
    /// Set if the next call is one that was given up, and has turned out to be needed.
    is_next_needed: bool,
    /// Set once a probe could not tell, or a call has been made that must not be made again.
    are_all_needed: bool,
}

struct PutOff {
    /// The statement, with the results of the earlier calls.
    parsed: Parsed,
    notices_before: usize,
    /// `None` if it was given up.
    outcome: Option<(CallResult, Vec<Notice>)>,
}

fn failure(position: usize) -> SqlError {
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, PUT_OFF).detail(format!("It is call {}.", position + 1))
}

fn has_own_failure(node: &Logical) -> bool {
    let mut is_found = false;
    let mut note = |part: &Expr| {
        is_found |= matches!(part, Expr::SystemFunctionCall { function, args, .. }
            if function.id == FunctionId::FAILURE && matches!(&args[1], Expr::Literal(Value::Text(it), _) if it == PUT_OFF));
    };
    node.exprs().into_iter().for_each(|expr| expr.visit(&mut note));
    is_found
}

/// Whether it can run by itself, ends, has no effect, and computes the same rows each time.
fn is_repeatable(plan: &Logical) -> bool {
    let mut defined = Vec::<CteId>::new();
    let mut read = Vec::new();
    let mut may_differ = false;
    plan.visit(&mut |node| match node {
        Logical::With { cte, .. } => defined.push(*cte),
        Logical::CteScan { cte, .. } => read.push(*cte),
        Logical::Recursive { .. } | Logical::SystemScan(_) | Logical::CopyIn(_) | Logical::Limit { .. } => {
            may_differ = true
        }
        Logical::Insert { .. } | Logical::Delete { .. } => may_differ = true,
        _ => {
            may_differ |= node.exprs().into_iter().any(|expr| {
                expr.is_volatile() || super::setting_calls::has_part(expr, &super::setting_calls::is_routine_call)
            })
        }
    });
    !may_differ && read.iter().all(|cte| defined.contains(cte)) && plan.free_columns().is_empty()
}

/// The largest repeatable parts of a plan that between them have all of its failures, if there are such parts.
fn parts_to_probe(plan: &Logical) -> Option<Vec<&Logical>> {
    let mut has_failure = false;
    plan.visit(&mut |node| has_failure |= has_own_failure(node));
    if !has_failure || is_repeatable(plan) {
        return Some(Vec::from_iter(has_failure.then_some(plan)));
    }
    let parts: Vec<_> = plan.inputs().into_iter().map(parts_to_probe).collect::<Option<_>>()?;
    (!has_own_failure(plan)).then(|| parts.concat())
}

impl Session {
    /// Makes the call that a binding of `parsed` has asked for, or puts it off.
    pub(super) async fn call_or_put_off(
        &mut self,
        call: Invocation,
        (parsed, statement): (&Parsed, &Statement),
        view: &ReadView,
        calls: &mut UnneededCalls,
    ) -> Result<Outcome> {
        calls.are_all_needed |= call.is_made_once || call.earlier_effect.is_some();
        if std::mem::take(&mut calls.is_next_needed) || calls.are_all_needed || call.callee.routine.returns_set {
            return self.call_function(call, statement, view).await;
        }
        // PostgreSQL too makes such a call while it plans.
        let may_report = call.callee.routine.volatility == Volatility::Immutable;
        let notices_before = self.routines.notices.count();
        let outcome = match Box::pin(self.try_call(call, statement, view)).await? {
            Some(outcome @ (CallResult::Varies, _)) => {
                self.routines.notices.truncate(notices_before);
                return Ok(outcome);
            }
            Some(outcome) if may_report || self.routines.notices.count() == notices_before => return Ok(outcome),
            outcome => outcome,
        };
        let notices = self.routines.notices.split_off(notices_before);
        let (result, memory) = outcome.unzip();
        let failure = failure(calls.put_off.len());
        calls.put_off.push(PutOff { parsed: parsed.clone(), notices_before, outcome: result.zip(Some(notices)) });
        Ok((CallResult::Failed(failure), memory.flatten()))
    }

    /// `None` if the call was given up.
    async fn try_call(&mut self, call: Invocation, statement: &Statement, view: &ReadView) -> Result<Option<Outcome>> {
        let end = Instant::now() + TRIAL_TIME;
        if let outer @ Some(_) = self.routines.runtime.end_trial_at(Some(end)) {
            self.routines.runtime.end_trial_at(outer);
            return self.call_function(call, statement, view).await.map(Some);
        }
        let outcome = self.call_until(end, call, statement, view).await;
        self.routines.runtime.end_trial_at(None);
        match outcome {
            Err(error) if error.state == SqlState::QUERY_CANCELED && Instant::now() >= end => {
                self.guard.check().map(|()| None)
            }
            outcome => outcome,
        }
    }

    async fn call_until(
        &mut self,
        end: Instant,
        call: Invocation,
        statement: &Statement,
        view: &ReadView,
    ) -> Result<Option<Outcome>> {
        if !call.may_be_abandoned {
            return self.call_function(call, statement, view).await.map(Some);
        }
        self.adopt_assignments().await?;
        let before =
            (self.routines.scope.clone(), self.settings.clone(), self.assignments.clone(), self.context.clone());
        let savepoints = self.open_transaction().savepoints.len();
        let was_silent = self.routines.notices.is_silent();
        if let Ok(outcome) = tokio::time::timeout_at(end.into(), self.call_function(call, statement, view)).await {
            return outcome.map(Some);
        }
        (self.routines.scope, self.settings, self.assignments, self.context) = before;
        self.routines.notices.set_silent(was_silent);
        if self.open_transaction().savepoints.len() > savepoints {
            self.open_transaction().release(savepoints);
        }
        Ok(None)
    }

    /// Takes a binding, or `None` if it failed. If a call that was put off is needed, returns the statement to bind next.
    pub(super) async fn take_back_needed_call(
        &mut self,
        calls: &mut UnneededCalls,
        bound: Option<&Bound>,
        view: &ReadView,
    ) -> Result<Option<Parsed>> {
        let needed = match bound.filter(|bound| self.routines.check_allows_bound(bound).is_ok()) {
            Some(Bound { call: Some(call), .. }) if !call.is_made_once && call.earlier_effect.is_none() => {
                return Ok(None);
            }
            Some(Bound { call: None, statement, .. }) => match self.probe(statement, view).await {
                Ok(true) => return Ok(None),
                Ok(false) => None,
                Err(error) if error.state == SqlState::QUERY_CANCELED => return Err(error),
                Err(error) => {
                    (0..calls.put_off.len()).find(|it| error.message == PUT_OFF && error.detail == failure(*it).detail)
                }
            },
            _ => None,
        };
        calls.are_all_needed |= needed.is_none();
        let PutOff { mut parsed, notices_before, outcome } =
            calls.put_off.split_off(needed.unwrap_or(0)).swap_remove(0);
        self.routines.notices.truncate(notices_before);
        match outcome {
            Some((result @ CallResult::Rows(_), notices)) => {
                notices.iter().for_each(|notice| self.routines.notices.push(notice));
                parsed.add_result(result);
            }
            // One that failed is made again too, so that a handler can tell whether RAISE made its error.
            _ => calls.is_next_needed = true,
        }
        Ok(Some(parsed))
    }

    /// Whether it is certain that no row meets a failure.
    async fn probe(&mut self, statement: &Statement, view: &ReadView) -> Result<bool> {
        if !matches!(statement, Statement::Query(_) | Statement::Write(_) | Statement::Declare { .. }) {
            return Ok(false);
        }
        let Some(query) = statement.query() else { return Ok(false) };
        // An UPDATE computes its new rows from those that it has deleted.
        let mut root = query.root.clone();
        root.visit_mut(&mut |node| {
            if let Logical::Delete { input, .. } = node {
                *node = input.take();
            }
        });
        let parts = parts_to_probe(&root).unwrap_or_default();
        for part in &parts {
            let outputs = part.outputs().into_iter().map(|column| (String::new(), column)).collect();
            let probe = Query { root: Logical::clone(part), outputs, columns: query.columns.clone() };
            self.dispatch(probe, view.clone()).run(&Delivery::Discard, None).await?;
        }
        Ok(!parts.is_empty())
    }
}

impl UnneededCalls {
    pub fn has_any(&self) -> bool {
        !self.put_off.is_empty()
    }
}
