//! Keeps the calls of a statement in the order in which they were written.
//!
//! The session makes an interpreted call before the statement runs. So it first makes, in the same way, each call to the
//! left of that one which changes or reads a sequence, a setting or an advisory lock. If a CASE or the like may skip that
//! call, the session computes the smallest expression around it that is sure to be computed. Where there is none, as in a
//! whole `ROW(...)`, a function that could miss the effect is refused.
//!
//! Invariant: each binding of a statement meets those calls in the same order, so a number names one.

use expr::Expr;
use model::{Result, Value};

use crate::binder::Binder;
use crate::calls::GuardedEffects;
use crate::invocation::{CallResult, EarlierEffect, ExprSite};
use crate::syntax::ast;

pub(super) fn uses_sequence(name: &str) -> bool {
    matches!(name, "nextval" | "setval" | "currval" | "lastval")
}

pub(super) fn uses_session_state(name: &str) -> bool {
    uses_sequence(name)
        || matches!(name, "set_config" | "current_setting")
        || name.starts_with("pg_advisory_")
        || name.starts_with("pg_try_advisory_")
}

impl Binder<'_> {
    /// Takes a call of a built-in function that has been bound to `value`. Returns its result, if it has been made.
    pub fn in_order_of_calls(&mut self, call: &ast::Call, value: Expr) -> Result<Expr> {
        if !uses_session_state(&call.name) {
            return Ok(value);
        }
        if self.is_made_once(call) && self.needs_no_row(&value) {
            if call.name == "set_config" {
                self.forget_shared_results();
            }
            let site = self.calls.later.certain.contains(&call.id()).then(|| ExprSite::Written(call.id()));
            return self.as_earlier_effect(value, site);
        }
        if call.name != "current_setting" {
            self.calls.guarded_effects.others += 1;
            return Ok(value);
        }
        self.calls.guarded_effects.setting_reads += 1;
        if let Some(Expr::Literal(Value::Text(name), _)) = value.children().first() {
            self.calls.settings_read_early.push(name.to_lowercase());
        }
        Ok(value)
    }

    /// Takes an expression that is computed exactly once, and the counts from before it was bound.
    pub(super) fn with_guarded_effects(&mut self, value: Expr, before: GuardedEffects) -> Result<Expr> {
        let now = self.calls.guarded_effects;
        // A subquery may read a setting only in a table's policy, and is not worth a query of its own for that.
        let has_any = now.others != before.others || now != before && !self.deferred.any_in(&value);
        if !has_any || value.ty().has_records() || !self.needs_no_row(&value) {
            return Ok(value);
        }
        self.calls.guarded_effects = before;
        let result = self.as_earlier_effect(value.clone(), None)?;
        Ok(if result == value { value } else { self.result_under_collation(result, self.collations.of(&value)) })
    }

    /// Whether a `set_config` may change the search path before what is now being bound is computed.
    pub fn may_follow_path_change(&self) -> bool {
        self.calls.sets_path && !self.recorder.is_on() && !self.is_describing()
    }

    /// Whether a user's function may have been inlined or run beforehand, and so would miss a change of the search path.
    pub fn relies_on_search_path(&self) -> bool {
        let has_computed_name = self.calls.may_set_path && !self.calls.sets_path;
        self.calls.sets_path_after_call || has_computed_name && self.calls.has_any
    }

    /// Whether the defaults of an INSERT of one row may have to be computed before one of its calls.
    pub fn may_call_after_defaults(&self) -> bool {
        !self.calls.made_once.is_empty() && !self.writes.has_any_in_with
    }

    /// Takes a value that is computed exactly once. Returns its result, if it has been computed.
    /// `site` is given if every binding meets it, whatever the calls give.
    pub(crate) fn as_earlier_effect(&mut self, value: Expr, site: Option<ExprSite>) -> Result<Expr> {
        if !self.calls.are_made_first || self.recorder.is_on() || !self.needs_no_row(&value) {
            return Ok(value);
        }
        self.modifiers.stable_values += 1;
        self.calls.effects += 1;
        let number = self.calls.effects;
        let is_its_own = |result: &mut CallResult| matches!(result, CallResult::Effect(made, _) if *made == number);
        if let Some(CallResult::Effect(_, result)) = self.calls.results.pop_if(is_its_own) {
            return Ok(Expr::Literal(result, value.ty()));
        }
        if let Some(drawn) = site.map(|site| self.later_draw(site, &value)).transpose()?.flatten() {
            return Ok(drawn);
        }
        if self.calls.first_effect.is_none() && self.calls.pending.is_none() && !self.is_describing() {
            // The statement needs the subqueries too, if no interpreted call follows.
            let deferred = self.deferred.clone();
            self.calls.first_effect = Some(EarlierEffect { number, query: self.query_of(vec![value.clone()])? });
            self.deferred = deferred;
        }
        Ok(value)
    }
}
