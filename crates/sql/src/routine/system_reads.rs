//! Finds the functions that read more than plain tables and their arguments: the catalog, a sequence or the session's state.
//!
//! The binder sees what a written expression asks, and a plan shows what its views and policies do.
//! Only a function's text shows what the interpreter will ask without either.

use std::sync::Arc;

use expr::system::SystemMeaning::ReadsSetting;
use model::catalog::Routine;
use model::{ObjectId, Result};

use crate::binder::Binder;
use crate::environment::Survey;
use crate::invocation::Callee;
use crate::system_state::{SESSION_SETTINGS, SYSTEM_STATE, is_object_name};

const OBJECT_NAME_TYPES: &str = "regclass regnamespace regproc regprocedure regrole regtype";
const SETTING_FUNCTIONS: &str = "current_role current_schema current_setting current_user session_user user";

impl Binder<'_> {
    pub(super) fn note_state_named_in(&mut self, callee: &Callee) -> Result<()> {
        let id = callee.routine.id;
        if !self.calls.state_named.contains_key(&id) {
            let state = self.state_named_in(&callee.routine)?;
            self.calls.state_named.insert(id, state);
        }
        self.calls.tables_read.extend(&self.calls.state_named[&id]);
        if self.environment.context().system.is_some() && callee.columns.iter().any(|(_, ty)| is_object_name(*ty)) {
            self.calls.tables_read.push(SYSTEM_STATE);
        }
        Ok(())
    }

    fn state_named_in(&self, routine: &Arc<Routine>) -> Result<Vec<ObjectId>> {
        let mut state = Vec::new();
        let Some(system) = self.environment.context().system.clone() else { return Ok(state) };
        let asks = |name: &String| {
            let overloads = if expr::has_function(name) { Vec::new() } else { system.overloads(name) };
            matches!(name.as_str(), "currval" | "lastval")
                || overloads.iter().any(|(_, it)| !it.is_volatile && it.meaning != Some(ReadsSetting))
        };
        let Survey { called, named, .. } = self.survey_of_bodies(routine, |_| false)?;
        let has_any = |words: &str| words.split(' ').any(|word| named.contains(word) || called.contains(word));
        if called.iter().any(asks) || has_any(OBJECT_NAME_TYPES) {
            state.push(SYSTEM_STATE);
        }
        // The search path chooses between functions of one name.
        let has_namesakes = |name: &String| {
            let schemas = self.catalog.routines_named(name).map(|routine| &routine.name.schema);
            schemas.collect::<std::collections::BTreeSet<_>>().len() + usize::from(expr::has_function(name)) > 1
        };
        if has_any(SETTING_FUNCTIONS) || called.iter().any(has_namesakes) {
            state.push(SESSION_SETTINGS);
        }
        Ok(state)
    }
}
