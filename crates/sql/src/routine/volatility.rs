//! Finds the interpreted functions that only compute, whatever they are declared to be.
//!
//! VOLATILE is the default, so most such functions do no more. In a correlated subquery, believing them would have every
//! pair of an outer and an inner row interpreted. So there the [`Survey`] of the body decides, with that of each routine
//! that it may call. Names are not resolved: each stands for all that have it, in any schema.

use std::sync::Arc;

use expr::Expr;
use model::catalog::{Distribution, Relation, Routine, Volatility};
use model::{Result, SqlState};

use super::earlier_effects::{uses_sequence, uses_session_state};
use super::earlier_values::is_of_time;
use super::lookup::Call;
use super::once::names_called_once;
use crate::binder::Binder;
use crate::calls::TIME_SETTINGS;
use crate::environment::Survey;
use crate::scope::Clause;
use crate::syntax::ast;

fn may_have_volatile_default(routine: &Routine) -> bool {
    routine.volatility == Volatility::Volatile && routine.parameters.iter().any(|it| it.default.is_some())
}

impl Binder<'_> {
    /// Whether it may show how often a function is called for the same arguments.
    pub(super) fn may_vary(&self, routine: &Arc<Routine>) -> Result<bool> {
        if routine.volatility != Volatility::Volatile {
            return Ok(false);
        }
        if self.levels.iter().rev().skip(1).all(|level| level.clause == Clause::From) {
            return Ok(true);
        }
        // One that may raise an error is called for just PostgreSQL's rows, unless that would have the statement refused.
        let survey = self.survey_with_callees(routine, |name| self.may_name_volatile(name))?;
        Ok(survey.has_effect || survey.reports || survey.raises && !self.chooses_replicated_rows())
    }

    /// Whether it gives the same result, or error, whenever it is called for the same arguments and settings.
    pub(super) fn only_computes(&self, routine: &Arc<Routine>) -> Result<bool> {
        let varies = |name: &str| name != "current_setting" && self.may_name_volatile(name);
        Ok(!self.survey_with_callees(routine, varies)?.has_effect)
    }

    pub(super) fn sends_notices(&self, routine: &Arc<Routine>) -> Result<bool> {
        Ok(self.survey_with_callees(routine, |_| false)?.reports)
    }

    /// Whether it may change a setting on which the value of an expression depends.
    pub(super) fn may_change_settings(&self, routine: &Arc<Routine>) -> Result<bool> {
        let Survey { called, named, .. } = self.survey_with_callees(routine, |_| false)?;
        let has_any = |words: &[&str]| words.iter().any(|word| named.contains(*word) || called.contains(*word));
        let names_setting = has_any(&TIME_SETTINGS) || has_any(&["zone", "quote_all_identifiers"]);
        Ok(has_any(&["set_config", "execute", "reset"]) || has_any(&["set"]) && names_setting)
    }

    /// Whether it takes, gives or names a date, a time or an interval, and so may depend on their settings.
    pub(super) fn works_with_times(&self, Call { callee, arguments, .. }: &Call) -> Result<bool> {
        const WORDS: &str = "age clock_timestamp current_date current_timestamp date interval localtime localtimestamp \
            make_interval make_timestamptz now statement_timestamp timestamp timestamptz to_timestamp transaction_timestamp";
        let mut types = arguments.iter().map(Expr::ty).chain(callee.columns.iter().map(|(_, ty)| *ty));
        let Survey { called, named, .. } = self.survey_with_callees(&callee.routine, |_| false)?;
        Ok(types.any(is_of_time) || WORDS.split(' ').any(|word| named.contains(word) || called.contains(word)))
    }

    /// Whether it may use a sequence or an advisory lock, change a setting, or run a statement that does.
    pub(super) fn may_use_session_state(&self, routine: &Arc<Routine>) -> Result<bool> {
        Ok(self.survey_with_callees(routine, |name| name != "current_setting" && uses_session_state(name))?.has_effect)
    }

    /// Whether its statements only read, and take no lock.
    pub(super) fn only_reads(&self, routine: &Arc<Routine>) -> Result<bool> {
        Ok(!self.survey_with_callees(routine, |_| false)?.has_effect)
    }

    /// Whether it only evaluates expressions, as its caller, and so needs no session.
    fn only_evaluates(&self, routine: &Arc<Routine>) -> Result<bool> {
        let Survey { has_effect, called, named, .. } = self.survey_with_callees(routine, uses_session_state)?;
        let has_query =
            ["select", "perform", "table", "values"].iter().any(|it| named.contains(*it) || called.contains(*it));
        let mut routines = called.iter().flat_map(|name| self.catalog.routines_named(name)).chain([routine]);
        Ok(!has_effect && !has_query && routines.all(|it| !it.is_security_definer && it.settings.is_empty()))
    }

    /// Whether it reads no table or catalog, and the statement's own catalog has it and all that it calls as the binder's has.
    pub(super) fn is_the_same_at_every_moment(&self, routine: &Arc<Routine>) -> Result<bool> {
        let own = self.environment.catalog();
        let called = self.survey_with_callees(routine, |_| false)?.called;
        Ok(self.only_evaluates(routine)?
            && own.routine(routine.id) == Some(routine)
            && !called.iter().any(|name| self.asks_statements_catalog(name))
            && called.iter().all(|name| own.routines_named(name).eq(self.catalog.routines_named(name))))
    }

    /// Whether it names a function that [changes state](Expr::changes_state).
    pub(super) fn may_change_state(&self, routine: &Arc<Routine>) -> Result<bool> {
        let called = self.survey_with_callees(routine, |_| false)?.called;
        Ok(called.iter().any(|name| name == "setval" || self.names_volatile_system_function(name)))
    }

    /// Whether a call in the rows of a VALUES may move a sequence, or see that one has moved.
    pub fn may_use_sequences(&self, values: &ast::Query) -> Result<bool> {
        for name in names_called_once(values, &self.catalog) {
            if uses_sequence(name) {
                return Ok(true);
            }
            for routine in self.catalog.routines_named(name) {
                let survey = self.survey_with_callees(routine, uses_sequence)?;
                if survey.has_effect || survey.reports {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the session may change a setting between the rows of a VALUES, as it makes their calls.
    pub fn may_change_settings_in(&self, values: &ast::Query) -> Result<bool> {
        let names = names_called_once(values, &self.catalog);
        for routine in names.iter().flat_map(|name| self.catalog.routines_named(name)) {
            let named = self.survey_with_callees(routine, |_| false)?.named;
            let has_set = named.contains("set") && !named.contains("update");
            if has_set || names.contains("set_config") || self.may_change_settings(routine)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Here a call counts as an effect if its name passes a test, or if its routine has a default, which could be any call.
    pub(super) fn survey_with_callees(
        &self,
        routine: &Arc<Routine>,
        is_effect: impl Fn(&str) -> bool,
    ) -> Result<Survey> {
        let mut all = self.survey_of_bodies(routine, is_effect)?;
        // A view that reads no table is only a list of expressions, and so is a sequence.
        all.has_effect |= self.catalog.relations().any(|relation| {
            matches!(relation, Relation::View(_) | Relation::Sequence(_)) && all.named.contains(&relation.name().name)
        });
        Ok(all)
    }

    /// The same, without regard to the relations that they name.
    pub(super) fn survey_of_bodies(&self, routine: &Arc<Routine>, is_effect: impl Fn(&str) -> bool) -> Result<Survey> {
        let mut all = Survey::default();
        let mut pending = vec![routine];
        while let Some(routine) = pending.pop() {
            let own = match self.environment.survey(routine) {
                Ok(own) => own,
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => return Err(error),
                // A bad body is an error only if it is called.
                Err(_) => Survey { has_effect: true, ..Survey::default() },
            };
            all.has_effect |= own.has_effect;
            all.reports |= own.reports;
            all.raises |= own.raises;
            all.named.extend(own.named);
            for name in own.called.into_iter().filter(|name| all.called.insert(name.clone())) {
                all.has_effect |=
                    is_effect(&name) || self.catalog.routines_named(&name).any(|it| may_have_volatile_default(it));
                pending.extend(self.catalog.routines_named(&name));
            }
        }
        Ok(all)
    }

    /// Whether this is inside the WHERE of a statement that changes a replicated table's rows.
    fn chooses_replicated_rows(&self) -> bool {
        let is_replicated =
            |id| self.catalog.root_table(id).is_some_and(|it| it.distribution == Distribution::Replicated);
        self.levels.iter().rev().skip(1).any(|level| level.clause == Clause::Where)
            && self.locks.modifies_any(is_replicated)
    }

    pub fn names_effect(&self) -> bool {
        let is_effect = |name: &str| matches!(name, "nextval" | "setval") || self.names_volatile_system_function(name);
        self.calls.names.iter().any(|name| is_effect(name))
    }

    /// Whether it may name a volatile built-in function.
    fn may_name_volatile(&self, name: &str) -> bool {
        uses_session_state(name) || expr::names_volatile_function(name) || self.names_volatile_system_function(name)
    }

    fn names_volatile_system_function(&self, name: &str) -> bool {
        let system = self.environment.context().system.as_ref();
        system.is_some_and(|system| system.overloads(name).iter().any(|(_, it)| it.is_volatile))
    }
}
