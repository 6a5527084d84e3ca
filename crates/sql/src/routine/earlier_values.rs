//! Computes what stands to the left of a call by the settings of its own place, if that call may change them.
//!
//! The session makes an interpreted call before the statement runs. If the call, or a `set_config` before it, may change a
//! setting such as the time zone, the session first computes the [`EarlierValues`] that depend on one, all in one query.

use expr::{Expr, Meaning};
use model::{Result, Type};

use super::lookup::Call;
use crate::binder::Binder;
use crate::invocation::{EarlierValues, ExprSite};

pub(super) fn is_of_time(ty: Type) -> bool {
    let ty = ty.element().unwrap_or(ty);
    matches!(ty, Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval) || ty.has_records()
}

fn may_depend_on_setting(expr: &Expr) -> bool {
    let mut is_found = false;
    expr.visit(&mut |part| {
        is_found |= match part {
            Expr::Call { args, .. } if args.is_empty() && part.ty() == Type::TimestampTz => false,
            _ if matches!(part.meaning(), Some(Meaning::Format | Meaning::QuotedIdentifier)) => true,
            Expr::Cast { input, .. } if matches!(**input, Expr::Literal(_, Type::Unknown)) => false,
            Expr::Cast { input, to, .. } if input.ty() == Type::Interval && to.is_string() => true,
            Expr::Call { .. } | Expr::Cast { .. } => {
                (is_of_time(part.ty()) || part.children().into_iter().map(Expr::ty).any(is_of_time))
                    && !part.is_immutable()
            }
            Expr::Program { .. } => !part.is_immutable(),
            _ => false,
        }
    });
    is_found
}

impl Binder<'_> {
    /// Binds an expression, and gives its result in its place if the session has computed that.
    pub fn by_settings_of(&mut self, place: ExprSite, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        let before = self.calls.uncomputed.len();
        let guarded_effects = self.calls.guarded_effects;
        let value = bind(self)?;
        let is_computed_once = match place {
            ExprSite::Written(node) | ExprSite::Assigned(node) => self.calls.computed_once.contains(&node),
            ExprSite::Default { .. } => self.calls.are_made_first,
        };
        if !is_computed_once || self.recorder.is_on() {
            return Ok(value);
        }
        let value = match place {
            ExprSite::Written(_) => self.with_guarded_effects(value, guarded_effects)?,
            ExprSite::Assigned(_) | ExprSite::Default { .. } => value,
        };
        if let Some(result) = self.calls.computed.get(&place) {
            let result = Expr::Literal(result.clone(), value.ty());
            self.modifiers.stable_values += 1;
            self.calls.uncomputed.truncate(before);
            let result = self.result_under_collation(result, self.collations.of(&value));
            self.calls.replaced.push((value, result.clone()));
            return Ok(result);
        }
        let has = |test: fn(&Expr) -> bool| test(&value) || self.deferred.waits_for(&value, test);
        if !has(may_depend_on_setting) {
            self.calls.uncomputed.truncate(before);
        } else if self.calls.first_effect.is_none()
            && self.calls.pending.is_none()
            && !has(|part| part.has_effect() || part.moves_sequence() || part.reads_sequence())
            && !value.ty().has_records()
            && self.needs_no_row(&value)
        {
            self.calls.uncomputed.truncate(before);
            self.calls.uncomputed.push((place, value.clone()));
        }
        Ok(value)
    }

    /// Whether a value has no subquery, and may depend on a setting. `stable_values` is their count from before it was bound.
    pub fn may_follow_settings(&self, value: &Expr, stable_values: usize) -> bool {
        (may_depend_on_setting(value) || self.modifiers.stable_values > stable_values) && !self.deferred.any_in(value)
    }

    /// A sort key as it would have been bound among the outputs, if that is otherwise.
    pub fn with_earlier_values(&mut self, key: &Expr) -> Option<Expr> {
        let mut output = key.clone();
        let replaced = self.calls.replaced.clone();
        // A value may hold the results of others, which were computed before an earlier call.
        for _ in &replaced {
            output.replace(&mut |part| {
                let mut is_it =
                    |value: &Expr| part == value || self.deferred.any_in(value) && self.means_the_same(value, part);
                replaced.iter().find(|(value, _)| is_it(value)).map(|(_, result)| result.clone())
            });
        }
        (output != *key).then_some(output)
    }

    /// What must be computed before the call that is about to become the pending one.
    pub(super) fn values_before(&mut self, call: &Call) -> Result<Option<EarlierValues>> {
        let mut values = std::mem::take(&mut self.calls.uncomputed);
        values.retain(|(_, value)| self.needs_no_row(value));
        let follows_change = self.calls.first_effect.is_some() && self.calls.sets_any;
        if values.is_empty()
            || !(follows_change || call.is_made_once && self.may_change_settings(&call.callee.routine)?)
        {
            return Ok(None);
        }
        let (places, values) = values.into_iter().unzip();
        let deferred = self.deferred.clone();
        let query = self.query_of(values)?;
        self.deferred = deferred;
        Ok(Some(EarlierValues { places, query }))
    }
}
