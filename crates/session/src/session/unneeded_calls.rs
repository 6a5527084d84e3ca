//! Keeps a call that no row needs from showing, though calls with constant arguments are made before their statements.
//!
//! Such a call writes nothing, and its error waits for a row. So it can show only by its notices, or by taking long. One that
//! does either is *put off*: the statement is bound with a failure in its place, and is *probed*, which is to run its
//! query and throw the rows away. If the probe meets that failure, or cannot tell, the call counts after all.
//!
//! All of this may cost only a small multiple of the statement and its calls. So there are few probes, and one that may
//! compute more than the statement would takes turns with the calls that were given up, under a growing time limit.
//!
//! A probe of a LIMIT, say, may compute other rows than its statement will. If that one does not meet the failure, the call is
//! left to the plan, which makes it for each row that needs it after all. If the call needs a session, such a row gives 0A000.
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
/// By this factor that time grows whenever a probe too has used it up.
const TRIAL_GROWTH: u32 = 4;
/// How long a client's statement may compute rows that it might not read, only to spare the client some notices.
const TIME_FOR_NOTICES: Duration = Duration::from_millis(200);
/// Each call that turns out to be needed has the later ones made again. After so many, all count as needed.
const MAX_NEEDED_CALLS: usize = 4;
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
    /// How many probes have met a call, and how many have run out of time.
    needed_calls: usize,
    timeouts: u32,
}

/// What a probe has found out about the calls that were put off.
enum Finding {
    NoneIsNeeded,
    /// The same, but another run may have other rows.
    NoneWasNeeded,
    Needed(usize),
    OutOfTime,
    Unknown,
}

/// How much of a plan's result its statement is sure to compute.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    Nothing,
    FirstRows,
    All,
}

impl Demand {
    fn on_inputs_of(self, plan: &Logical) -> Self {
        match plan {
            Logical::Insert { .. } => Self::All,
            Logical::Sort { .. } | Logical::Aggregate { .. } if self != Self::Nothing => Self::All,
            Logical::Limit { limit, .. } if *limit != Some(0) => self.min(Self::FirstRows),
            Logical::Project { input, exprs }
                if input.outputs().iter().all(|it| exprs.iter().any(|(_, expr)| expr.columns().contains(&it.id))) =>
            {
                self
            }
            // A filter or a join may be pushed into its input.
            _ => Self::Nothing,
        }
    }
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
    node.exprs().into_iter().any(has_failure)
}

fn has_failure(expr: &Expr) -> bool {
    let mut is_found = false;
    let mut note = |part: &Expr| {
        is_found |= matches!(part, Expr::SystemFunctionCall { function, args, .. }
            if function.id == FunctionId::FAILURE && matches!(&args[1], Expr::Literal(Value::Text(it), _) if it == PUT_OFF));
    };
    expr.visit(&mut note);
    is_found
}

/// Whether it can run by itself, and has no effect.
fn is_harmless(plan: &Logical) -> bool {
    let mut defined = Vec::<CteId>::new();
    let mut read = Vec::new();
    let mut has_effect = false;
    plan.visit(&mut |node| match node {
        Logical::With { cte, .. } | Logical::Recursive { cte, .. } => defined.push(*cte),
        Logical::CteScan { cte, .. } => read.push(*cte),
        Logical::CopyIn(_) | Logical::Insert { .. } | Logical::Delete { .. } => has_effect = true,
        _ => {
            has_effect |= node.exprs().into_iter().any(|expr| {
                expr.runs_even_if_unused()
                    || super::setting_calls::has_part(expr, &super::setting_calls::is_routine_call)
            })
        }
    });
    !has_effect && read.iter().all(|cte| defined.contains(cte)) && plan.free_columns().is_empty()
}

/// Has NULL stand for each effect in a select list that also has a failure.
fn without_effects_beside_failures(mut plan: Logical) -> Logical {
    plan.visit_mut(&mut |node| {
        if matches!(node, Logical::Project { .. }) && has_own_failure(node) {
            let effects = node.exprs_mut().into_iter().filter(|it| it.runs_even_if_unused() && !has_failure(it));
            effects.for_each(|effect| *effect = Expr::null(effect.ty()));
        }
    });
    plan
}

/// Whether it also ends, and computes the same rows each time.
fn may_be_probed_exactly(plan: &Logical) -> bool {
    let mut may_differ = plan.is_volatile();
    plan.visit(&mut |node| {
        may_differ |= matches!(node, Logical::Recursive { .. } | Logical::SystemScan(_) | Logical::Limit { .. });
    });
    !may_differ && is_harmless(plan)
}

/// The largest parts of a plan that pass a test and between them have all of its failures, if there are such parts.
fn parts_to_probe(plan: &Logical, demand: Demand, test: fn(&Logical) -> bool) -> Option<Vec<(&Logical, Demand)>> {
    let mut has_failure = false;
    plan.visit(&mut |node| has_failure |= has_own_failure(node));
    let on_inputs = demand.on_inputs_of(plan);
    if !has_failure || test(plan) {
        return Some(Vec::from_iter(has_failure.then_some((plan, demand.max(on_inputs)))));
    }
    let parts: Vec<_> =
        plan.inputs().into_iter().map(|it| parts_to_probe(it, on_inputs, test)).collect::<Option<_>>()?;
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
        let outcome = match Box::pin(self.try_call(calls.trial_time(), call, statement, view)).await? {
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

    /// Makes one of a binding's later calls. Gives `None`, and leaves no trace, if it might have to be put off or taken back.
    pub(super) async fn call_unless_it_shows(
        &mut self,
        call: Invocation,
        statement: &Statement,
        view: &ReadView,
        calls: &mut UnneededCalls,
    ) -> Result<Option<Outcome>> {
        // Calls like one that was put off would each be tried here in vain.
        if calls.has_any() {
            return Ok(None);
        }
        calls.are_all_needed |= call.is_made_once;
        if calls.are_all_needed {
            return self.call_function(call, statement, view).await.map(Some);
        }
        let notices_before = self.routines.notices.count();
        let outcome = Box::pin(self.try_call(calls.trial_time(), call, statement, view)).await?;
        let is_silent = self.routines.notices.split_off(notices_before).is_empty();
        Ok(outcome.filter(|_| is_silent))
    }

    /// `None` if the call was given up.
    async fn try_call(
        &mut self,
        time: Duration,
        call: Invocation,
        statement: &Statement,
        view: &ReadView,
    ) -> Result<Option<Outcome>> {
        let end = Instant::now() + time;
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
        let finding = match bound.filter(|bound| self.routines.check_allows_bound(bound).is_ok()) {
            Some(Bound { call: Some(call), .. }) if !call.is_made_once && call.earlier_effect.is_none() => {
                return Ok(None);
            }
            Some(Bound { call: None, statement, .. }) => self.probe(calls, statement, view).await?,
            _ => Finding::Unknown,
        };
        let (position, is_needed) = match finding {
            Finding::NoneIsNeeded => return Ok(None),
            Finding::NoneWasNeeded => {
                let PutOff { mut parsed, notices_before, .. } = std::mem::take(&mut calls.put_off).swap_remove(0);
                self.routines.notices.truncate(notices_before);
                parsed.add_result(None, CallResult::Varies);
                return Ok(Some(parsed));
            }
            Finding::Needed(position) => {
                calls.needed_calls += 1;
                (position, true)
            }
            Finding::OutOfTime if let Some(position) = calls.first_given_up() => {
                calls.timeouts += 1;
                (position, false)
            }
            Finding::OutOfTime | Finding::Unknown => {
                calls.are_all_needed = true;
                (0, true)
            }
        };
        calls.are_all_needed |= calls.needed_calls == MAX_NEEDED_CALLS;
        let PutOff { mut parsed, notices_before, outcome, .. } =
            calls.put_off.split_off(if calls.are_all_needed { 0 } else { position }).swap_remove(0);
        self.routines.notices.truncate(notices_before);
        match outcome {
            Some((result @ CallResult::Rows(_), notices)) => {
                notices.iter().for_each(|notice| self.routines.notices.push(notice));
                parsed.add_result(None, result);
            }
            // One that failed is made again too, so that a handler can tell whether RAISE made its error.
            _ => calls.is_next_needed = is_needed,
        }
        Ok(Some(parsed))
    }

    async fn probe(&mut self, calls: &UnneededCalls, statement: &Statement, view: &ReadView) -> Result<Finding> {
        let demand = match statement {
            Statement::Query(_) if calls.put_off[0].parsed.is_read_on_demand => Demand::FirstRows,
            Statement::Declare { .. } => Demand::FirstRows,
            Statement::Query(_) | Statement::Write(_) => Demand::All,
            _ => return Ok(Finding::Unknown),
        };
        let Some(query) = statement.query() else { return Ok(Finding::Unknown) };
        // An UPDATE computes its new rows from those that it has deleted.
        let mut root = query.root.clone();
        root.visit_mut(&mut |node| {
            if let Logical::Delete { input, .. } = node {
                *node = input.take();
            }
        });
        let exact = parts_to_probe(&root, demand, may_be_probed_exactly);
        let is_exact = exact.is_some();
        let may_be_left = calls.first_given_up().is_some();
        let calm = (!is_exact && may_be_left).then(|| without_effects_beside_failures(root.clone()));
        let parts = exact.or_else(|| parts_to_probe(calm.as_ref()?, demand, is_harmless)).unwrap_or_default();
        for &(part, demand) in &parts {
            let time = match demand {
                Demand::All if is_exact => Duration::MAX,
                _ if calls.first_given_up().is_some() => calls.trial_time(),
                // A loop would spend that time again and again.
                _ if self.routines.is_running() => return Ok(Finding::Unknown),
                _ => TIME_FOR_NOTICES,
            };
            let outputs = part.outputs().into_iter().map(|column| (String::new(), column)).collect();
            let probe = Query { root: Logical::clone(part), outputs, columns: query.columns.clone() };
            let dispatch = self.dispatch(probe, view.clone());
            match tokio::time::timeout(time, dispatch.run(&Delivery::Discard, None)).await {
                Ok(Ok(_)) => {}
                Ok(Err(error)) if error.state == SqlState::QUERY_CANCELED => return Err(error),
                Ok(Err(error)) => return Ok(calls.position_of(&error).map_or(Finding::Unknown, Finding::Needed)),
                Err(_) => return Ok(Finding::OutOfTime),
            }
        }
        Ok(match is_exact {
            _ if parts.is_empty() => Finding::Unknown,
            true => Finding::NoneIsNeeded,
            false => Finding::NoneWasNeeded,
        })
    }
}

impl UnneededCalls {
    pub fn has_any(&self) -> bool {
        !self.put_off.is_empty()
    }

    fn trial_time(&self) -> Duration {
        TRIAL_TIME * TRIAL_GROWTH.saturating_pow(self.timeouts)
    }

    fn first_given_up(&self) -> Option<usize> {
        self.put_off.iter().position(|call| call.outcome.is_none())
    }

    /// The call that this error stands for.
    fn position_of(&self, error: &SqlError) -> Option<usize> {
        (0..self.put_off.len()).find(|it| error.message == PUT_OFF && error.detail == failure(*it).detail)
    }
}
