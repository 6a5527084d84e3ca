//! Makes the calls that a binding has asked for, before their statement runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use dispatch::{DefiningCalls, ReadView};
use expr::Expr;
use memory::Reservation;
use model::catalog::Volatility;
use model::{LockMode, ObjectId, Result, SqlError, Value};
use sql::{Bound, CallResult, Invocation, Parsed, Statement};

use super::Session;
use super::computed_ahead::Reads;
use super::setting_calls::{DATE_STYLE, INTERVAL_STYLE, TIME_ZONE};
use super::unneeded_calls::UnneededCalls;
use crate::settings::Settings;

/// A statement some of whose calls have been made.
pub(super) struct Called {
    /// With their results.
    pub parsed: Parsed,
    /// As they were before the calls, which may have changed them.
    pub settings: Settings,
    pub locks: Vec<(ObjectId, LockMode)>,
    /// What their arguments, and those that are not volatile, see.
    pub view: ReadView,
    pub defining_calls: Option<Arc<DefiningCalls>>,
    pub spilled: Vec<Arc<spill::SpillFile>>,
    /// Whether one may have had an effect, and so must not be made again.
    pub is_final: bool,
    /// What RAISE made in those that failed. The statement fails with one only if a row needs that call.
    pub raised: Vec<SqlError>,
    /// The settings that they have read, and that the plan might have changed before it came to them.
    pub settings_read: BTreeSet<String>,
    pub reads: Reads,
    pub unneeded: UnneededCalls,
    pub memory: Vec<Reservation>,
}

impl Session {
    /// Makes a call that `statement` needs the result of.
    pub(super) async fn call_function(
        &mut self,
        call: Invocation,
        statement: &Statement,
        view: &ReadView,
    ) -> Result<(CallResult, Option<Reservation>)> {
        if call.is_unneeded && call.earlier_effect.is_none() {
            return Ok((CallResult::Rows(Arc::default()), None));
        }
        let draws = call.is_in_default.then_some(self.routines.draws);
        let outcome = match call.is_of_present {
            true => Box::pin(self.call_in_the_present(call, statement, view)).await,
            false => Box::pin(self.make_call(call, statement, view)).await,
        };
        match outcome? {
            (CallResult::Rows(rows), memory) if draws.is_some_and(|draws| draws < self.routines.draws) => {
                Ok((CallResult::Drawn(rows), memory))
            }
            outcome => Ok(outcome),
        }
    }

    /// Makes `first`, and then as many of the later calls as it can. Returns the view in which to bind the statement again.
    pub(super) async fn make_calls(
        &mut self,
        first: Invocation,
        bound: &mut Bound,
        called: &mut Called,
        mut view: ReadView,
    ) -> Result<ReadView> {
        let definitions = self.open_transaction().work.catalog.len();
        let mut later = std::mem::take(&mut bound.later_calls).into_iter();
        let mut next = Some((None, first));
        let mut drawn = Vec::new();
        while let Some((key, mut call)) = next {
            Box::pin(self.make_earlier_draws(&mut call, &mut drawn, called)).await?;
            let is_final = call.is_made_once && call.callee.routine.volatility == Volatility::Volatile;
            let locks_before = bound.has_volatile_reads.then(|| self.open_transaction().locks());
            let earlier_reads = (call.may_miss_change && call.earlier_effect.is_none())
                .then(|| std::mem::take(&mut *self.setting_reads.lock()));
            let of_times = if call.uses_times { &[TIME_ZONE, DATE_STYLE, INTERVAL_STYLE][..] } else { &[] };
            let is_volatile = call.callee.routine.volatility == Volatility::Volatile;
            let repeats = call.repeats;
            let reads_of_caller = self.computed_ahead.reads_of_call.replace(Reads::default());
            let outcome = if key.is_some() {
                Box::pin(self.call_unless_it_shows(call, &bound.statement, &called.view, &mut called.unneeded)).await
            } else {
                let statement = (&called.parsed, &bound.statement);
                Box::pin(self.call_or_put_off(call, statement, &called.view, &mut called.unneeded)).await.map(Some)
            };
            let reads = std::mem::replace(&mut self.computed_ahead.reads_of_call, reads_of_caller).unwrap_or_default();
            let outcome = outcome?;
            if let Some(earlier_reads) = earlier_reads {
                let mut named = self.setting_reads.lock();
                if !matches!(outcome, None | Some((CallResult::Varies, _))) {
                    let implied = reads.settings.iter().chain(of_times).map(|&name| name.to_owned());
                    called.settings_read.extend(named.iter().cloned().chain(implied));
                }
                named.extend(earlier_reads);
            }
            called.reads.add_call(reads, is_volatile, repeats);
            let Some((mut result, memory)) = outcome else { break };
            // The later calls were bound by the definitions as they were.
            let is_current = self.open_transaction().work.catalog.len() == definitions;
            called.spilled.extend(self.routines.spilled.take());
            if !is_current && matches!(result, CallResult::Rows(_) | CallResult::Spilled(_)) {
                result = CallResult::Defining(Box::new(result));
                Box::pin(self.note_defining_call(called)).await?;
            }
            called.is_final |= is_final;
            if let CallResult::Failed(error) = &result
                && self.routines.runtime.was_raised(error)
            {
                called.raised.push(error.clone());
            }
            // A handler in this call may have caught the like of an earlier call's error, and so forgotten both.
            for error in called.raised.iter().filter(|error| !self.routines.runtime.was_raised(error)) {
                self.routines.runtime.note_raised(error);
            }
            called.parsed.add_result(key, result);
            called.memory.extend(memory);
            view = Box::pin(self.view_after_call(bound, view)).await?;
            // An inlined volatile function must read what the call has locked as it is now.
            if locks_before.is_some_and(|before| before != self.open_transaction().locks()) {
                view = self.view_for(&called.parsed).await?;
                called.view = view.clone();
            }
            next = later.next().filter(|_| is_current).map(|(key, call)| (Some(key), call));
        }
        Ok(view)
    }

    /// Adds their results to those that were `drawn` since the last binding, and puts all in the call's arguments.
    async fn make_earlier_draws(
        &mut self,
        call: &mut Invocation,
        drawn: &mut Vec<Value>,
        called: &mut Called,
    ) -> Result<()> {
        for (key, query) in std::mem::take(&mut call.earlier_draws) {
            let result = self.only_row(query, &called.view).await?.remove(0);
            called.parsed.add_result(Some(key), CallResult::Effect(0, result.clone()));
            drawn.push(result);
        }
        let mut result_of = |part: &Expr| match *part {
            Expr::Parameter(number, ty) => Some(Expr::Literal(drawn.get(usize::from(number) - 1)?.clone(), ty)),
            _ => None,
        };
        call.arguments.root.exprs_mut().into_iter().for_each(|argument| argument.replace(&mut result_of));
        Ok(())
    }

    async fn note_defining_call(&mut self, called: &mut Called) -> Result<()> {
        let earlier = called.defining_calls.take();
        let before = self.system_context_at(earlier.as_ref().map_or(&called.view, |calls| &calls.after_all)).system;
        let before_each = earlier.iter().flat_map(|calls| calls.before_each.iter().cloned()).chain(before).collect();
        let after_all = self.open_transaction().view().await?;
        called.defining_calls = Some(Arc::new(DefiningCalls { before_each, after_all }));
        Ok(())
    }
}
