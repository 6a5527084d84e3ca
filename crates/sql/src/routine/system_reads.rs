//! Finds the functions that read more than plain tables and their arguments: the catalog, a sequence or the session's state.
//!
//! The binder sees what a written expression asks, and a plan shows what its views and policies do.
//! Only a function's text shows what the interpreter will ask without either.

use expr::system::SystemMeaning::ReadsSetting;
use model::Result;

use crate::binder::Binder;
use crate::environment::Survey;
use crate::invocation::Callee;
use crate::system_state::{SESSION_SETTINGS, SYSTEM_STATE, is_object_name};

const OBJECT_NAME_TYPES: &str = "regclass regnamespace regproc regprocedure regrole regtype";
const SETTING_FUNCTIONS: &str = "current_role current_schema current_setting current_user session_user user";

impl Binder<'_> {
    pub(super) fn note_state_named_in(&mut self, callee: &Callee) -> Result<()> {
        let Some(system) = self.environment.context().system.clone() else { return Ok(()) };
        let asks = |name: &String| {
            let overloads = if expr::has_function(name) { Vec::new() } else { system.overloads(name) };
            matches!(name.as_str(), "currval" | "lastval")
                || overloads.iter().any(|(_, it)| !it.is_volatile && it.meaning != Some(ReadsSetting))
        };
        let Survey { called, named, .. } = self.survey_of_bodies(&callee.routine, |_| false)?;
        let has_any = |words: &str| words.split(' ').any(|word| named.contains(word) || called.contains(word));
        let gives_name = callee.columns.iter().any(|(_, ty)| is_object_name(*ty));
        if called.iter().any(asks) || has_any(OBJECT_NAME_TYPES) || gives_name {
            self.calls.tables_read.push(SYSTEM_STATE);
        }
        // The search path chooses between functions of one name.
        let has_namesakes = |name: &String| {
            let schemas = self.catalog.routines_named(name).map(|routine| &routine.name.schema);
            schemas.collect::<std::collections::BTreeSet<_>>().len() + usize::from(expr::has_function(name)) > 1
        };
        if has_any(SETTING_FUNCTIONS) || called.iter().any(has_namesakes) {
            self.calls.tables_read.push(SESSION_SETTINGS);
        }
        Ok(())
    }
}
