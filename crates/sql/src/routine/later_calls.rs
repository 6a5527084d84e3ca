//! Lets one binding ask for many calls, so that a statement with thousands is not bound thousands of times.
//!
//! After the pending call, binding goes on with NULLs for results. A call that it then meets can be made at once too, unless
//! its arguments wait for such a result. Its own result is kept under a [`CallKey`], since the next binding may meet other
//! calls before it. A call of `nextval` among them, a *draw*, is made in its turn, and a parameter stands for its result.
//!
//! Invariant: a call is made before one to its left only if it merely computes, and the other computes too or uses a sequence.
//! None is asked for after one that may change a setting.

use std::sync::Arc;

use expr::{Expr, Meaning};
use model::Result;
use model::catalog::Routine;
use plan::Columns;
use plan::logical::{Logical, Query};

use super::earlier_effects::{uses_sequence, uses_session_state};
use super::lookup::Call;
use crate::binder::Binder;
use crate::calls::{Conduct, LaterCalls};
use crate::invocation::{CallKey, CallResult, ExprSite, Invocation, Key};
use crate::node_id::NodeId;

/// A statement with fewer calls is simply bound again after each.
const MIN_CALLS: usize = 8;

/// Whether it is one call of `nextval` for a known sequence, and nothing else.
fn is_draw(value: &Expr) -> bool {
    match value {
        Expr::Cast { input, .. } => is_draw(input),
        _ => matches!(
            value.arguments_of(Meaning::NextValue).or(value.arguments_of(Meaning::NextIdentity)),
            Some([Expr::Literal(..)])
        ),
    }
}

fn has_draw(argument: &Expr) -> bool {
    let mut is_found = false;
    argument.visit(&mut |part| is_found |= matches!(part, Expr::Parameter(..)));
    is_found
}

impl Binder<'_> {
    pub(super) fn begin_later_calls(&mut self, parsed: &crate::Parsed) {
        if parsed.results.len() >= MIN_CALLS {
            let results = parsed.later_results.clone();
            let certain = self.calls.made_once.clone();
            self.calls.later = LaterCalls { results, certain, is_open: true, ..LaterCalls::default() };
        }
    }

    /// A count that grows whenever something is bound whose result the session has yet to give.
    pub(super) fn awaited_results(&self) -> usize {
        self.calls.later.unanswered
            + if self.calls.pending.is_some() { self.calls.effects - self.calls.later.effects_made } else { 0 }
    }

    /// Binds a call in an expression. `awaited` is what [`Self::awaited_results`] gave before its arguments were bound.
    pub(super) fn value_of_written_call(&mut self, node: NodeId, call: Call, awaited: usize) -> Result<Expr> {
        if self.calls.later.is_open {
            self.calls.later.has_met_effects |= self.conduct_of(&call.callee.routine)? != Conduct::Computes;
        }
        let is_ready = awaited == self.awaited_results();
        if !is_ready {
            self.leave_for_next_binding(&call)?;
        }
        self.calls.later.ready = (is_ready && self.calls.inlining.is_empty()).then_some(node);
        let value = self.value_of_call(call);
        self.calls.later.ready = None;
        value
    }

    pub(super) fn key_of(&mut self, call: &Call) -> Option<CallKey> {
        let is_its_own = self.is_call_of_default(call) || self.other_moment.is_some();
        let repeats = self.repeats_of(call);
        let later = &mut self.calls.later;
        let node = later.ready.take().filter(|_| later.is_open || !later.results.is_empty())?;
        match call.is_made_once {
            true => later.certain.contains(&node).then_some(CallKey(Key::MadeOnce(node))),
            false if later.follows_volatile || is_its_own || call.arguments.iter().any(has_draw) => None,
            false => Some(CallKey(Key::Shared(call.callee.routine.id, call.arguments.clone(), repeats))),
        }
    }

    pub(super) fn later_result(&self, key: Option<&CallKey>) -> Option<CallResult> {
        self.calls.later.results.get(key?).cloned()
    }

    /// Takes an effect that has just been counted. Gives its result, or what stands for that, if it is a draw among the later calls.
    pub(super) fn later_draw(&mut self, site: ExprSite, value: &Expr) -> Result<Option<Expr>> {
        let key = CallKey(Key::Draw(site));
        let later = &self.calls.later;
        let is_next = later.is_open && !later.has_gap && self.calls.effects == later.effects_made + 1;
        let may_be_made =
            is_next && self.calls.pending.is_some() && self.calls.inlining.is_empty() && later.draws < u16::MAX;
        let result = match later.results.get(&key) {
            Some(CallResult::Effect(_, result)) => Expr::Literal(result.clone(), value.ty()),
            _ if may_be_made && self.writes.feed.is_none() && is_draw(value) => {
                let query = self.query_of_constants(std::slice::from_ref(value))?;
                self.calls.later.unfollowed_draws.push((key, query));
                self.calls.later.draws += 1;
                Expr::Parameter(self.calls.later.draws, value.ty())
            }
            _ => return Ok(None),
        };
        self.calls.later.effects_made += 1;
        Ok(Some(result))
    }

    pub(super) fn note_pending(&mut self, pending: &Invocation) -> Result<()> {
        if !self.calls.later.is_open {
            return Ok(());
        }
        let conduct = self.conduct_of(&pending.callee.routine)?;
        let later = &mut self.calls.later;
        later.effects_made = self.calls.effects;
        // The session makes an earlier effect in the call's place, and an inlined body may be waiting for its value.
        later.has_gap = pending.earlier_effect.is_some();
        later.is_open = if later.has_gap {
            conduct == Conduct::Computes && !later.has_met_effects
        } else {
            conduct != Conduct::ChangesSettings
        };
        Ok(())
    }

    /// Takes a call without a result, to the right of the pending one.
    pub(super) fn ask_for_later(&mut self, key: Option<CallKey>, call: &Call) -> Result<()> {
        if !self.calls.later.is_open {
            return Ok(());
        }
        let has_gap = self.calls.later.has_gap || self.calls.effects != self.calls.later.effects_made;
        let sets_or_locks =
            |name: &String| uses_session_state(name) && !uses_sequence(name) && name != "current_setting";
        let is_in_order = match self.conduct_of(&call.callee.routine)? {
            Conduct::Computes => !has_gap || !self.calls.names.iter().any(sets_or_locks),
            Conduct::HasEffects => !has_gap,
            Conduct::ChangesSettings => false,
        };
        let is_plain = |argument: &Expr| argument.columns().is_empty() && !argument.runs_even_if_unused();
        let Some(key) = key.filter(|_| is_in_order && call.arguments.iter().all(is_plain)) else {
            return self.leave_for_next_binding(call);
        };
        let arguments = self.query_of_constants(&call.arguments)?;
        let earlier_draws = std::mem::take(&mut self.calls.later.unfollowed_draws);
        let invocation = Invocation { earlier_draws, ..self.invocation_with(call, arguments)? };
        self.calls.later.wanted.push((key, invocation));
        Ok(())
    }

    /// With a copy of the statement's columns, each would take room in proportion to the whole statement.
    fn query_of_constants(&self, values: &[Expr]) -> Result<Query> {
        let mut columns = Columns::default();
        let values = values.iter().map(|value| (columns.add("argument", value.ty()), value.clone()));
        let mut root = Logical::unit().project(values.collect());
        self.prepared_literals.read_in_plan(&mut root)?;
        let outputs = root.outputs().into_iter().map(|column| (String::new(), column)).collect();
        Ok(Query { root, outputs, columns })
    }

    fn leave_for_next_binding(&mut self, call: &Call) -> Result<()> {
        self.calls.later.has_gap = true;
        self.calls.later.is_open =
            self.calls.later.is_open && self.conduct_of(&call.callee.routine)? == Conduct::Computes;
        Ok(())
    }

    fn conduct_of(&mut self, routine: &Arc<Routine>) -> Result<Conduct> {
        let conduct = match self.calls.later.conducts.get(&routine.id) {
            Some(known) => *known,
            None if self.may_change_settings(routine)? => Conduct::ChangesSettings,
            None if self.only_computes(routine)? && !self.sends_notices(routine)? => Conduct::Computes,
            None => Conduct::HasEffects,
        };
        self.calls.later.conducts.insert(routine.id, conduct);
        Ok(conduct)
    }
}
