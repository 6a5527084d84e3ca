//! Starts a query whose reader may stop early, and tells `dispatch` which of its calls have effects.

use std::collections::HashSet;

use dispatch::{ReadView, Rows};
use expr::Expr;
use expr::system::FunctionId;
use model::{ObjectId, Result, SqlError, Value};
use plan::logical::Query;

use super::Session;
use crate::system_views::pg_settings::CURRENT_SETTING;

impl Session {
    pub(super) async fn start_on_demand(&mut self, query: Query, view: ReadView) -> Result<Rows> {
        if query.root.loads().iter().any(|load| load.rejects.is_some()) {
            self.refuse_effects(&query, &view, "an external table with a reject limit")?;
            return self.start_query(query, view).await;
        }
        self.dispatch(query, view.clone()).stream_on_demand(&|call| self.is_effect(call, &view))
    }

    /// For a query that runs to its end before its reader has asked for any row.
    pub(super) fn refuse_effects(&self, query: &Query, view: &ReadView, place: &str) -> Result<()> {
        match dispatch::has_effect(&query.root, &|call| self.is_effect(call, view)) {
            true => {
                Err(SqlError::unsupported(format!("a call with an effect for rows that may not be read, of {place},")))
            }
            false => Ok(()),
        }
    }

    /// A call of `nextval` does not count, since a sequence may have gaps. Nor does a notice.
    fn is_effect(&self, call: &Expr, view: &ReadView) -> bool {
        match call {
            Expr::Call { name, .. } => name == "(setval)",
            Expr::SystemFunctionCall { function, args, .. } => match (function.id, args.first()) {
                (FunctionId::ROUTINE, Some(Expr::Literal(Value::Int(id), _))) => {
                    function.is_volatile && self.calls_effect(ObjectId(*id as u32), view)
                }
                (FunctionId::FAILURE | FunctionId::STAND_IN, _) => false,
                _ => function.is_volatile && function.name != CURRENT_SETTING,
            },
            _ => false,
        }
    }

    /// A function that is called for each row runs no statement, so only a built-in function can give it an effect.
    fn calls_effect(&self, routine: ObjectId, view: &ReadView) -> bool {
        let system = self.system_context_at(view).system.expect("a statement's context has the system");
        let mut pending = Vec::from_iter(view.catalog.routine(routine));
        let mut seen = HashSet::new();
        while let Some(routine) = pending.pop() {
            let Ok(survey) = self.routines.runtime.survey(routine) else { return true };
            for name in survey.called.into_iter().filter(|name| seen.insert(name.clone())) {
                if name == "setval" || system.overloads(&name).iter().any(|(_, it)| it.is_volatile) {
                    return true;
                }
                pending.extend(view.catalog.routines_named(&name));
            }
        }
        false
    }
}
