//! Lets one binding ask for many calls, so that a statement with thousands is not bound thousands of times.
//!
//! After the pending call, binding goes on with NULLs for results. A call that it then meets can be made at once too, unless
//! its arguments wait for such a result. Its own result is kept under a [`CallKey`], since the next binding may meet other
//! calls before it.
//!
//! Invariant: a call is made before one to its left only if it merely computes, and the other computes too or uses a sequence.
//! None is asked for after one that may change a setting.

use std::sync::Arc;

use expr::Expr;
use model::Result;
use model::catalog::Routine;
use plan::Columns;
use plan::logical::{Logical, Query};

use super::earlier_effects::{uses_sequence, uses_session_state};
use super::lookup::Call;
use crate::binder::Binder;
use crate::calls::{Conduct, LaterCalls};
use crate::invocation::{CallKey, CallResult, Invocation, Key};
use crate::node_id::NodeId;

/// A statement with fewer calls is simply bound again after each.
const MIN_CALLS: usize = 8;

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
        self.calls.later.unanswered + if self.calls.pending.is_some() { self.calls.effects } else { 0 }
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
            false if later.follows_volatile || is_its_own => None,
            false => Some(CallKey(Key::Shared(call.callee.routine.id, call.arguments.clone(), repeats))),
        }
    }

    pub(super) fn later_result(&self, key: Option<&CallKey>) -> Option<CallResult> {
        self.calls.later.results.get(key?).cloned()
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
        // With a copy of the statement's columns, each would take room in proportion to the whole statement.
        let mut columns = Columns::default();
        let values = call.arguments.iter().map(|value| (columns.add("argument", value.ty()), value.clone()));
        let mut root = Logical::unit().project(values.collect());
        self.prepared_literals.read_in_plan(&mut root)?;
        let outputs = root.outputs().into_iter().map(|column| (String::new(), column)).collect();
        let invocation = self.invocation_with(call, Query { root, outputs, columns })?;
        self.calls.later.wanted.push((key, invocation));
        Ok(())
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
