//! Starts a query whose reader may stop early.

use dispatch::{ReadView, Rows};
use model::catalog::Volatility;
use model::{Result, SqlError, Type, Value};
use plan::logical::Query;
use plpgsql::Postponed;
use sql::{Parameters, Parsed, Statement};

use super::Session;
use super::advisory_calls::count_advisory_calls;
use crate::provisions::Provisions;

impl Session {
    pub(super) async fn start_on_demand(&mut self, query: Query, view: ReadView) -> Result<Rows> {
        let basis = self.basis_of(&query);
        let mut rows = if query.root.loads().iter().any(|load| load.rejects.is_some()) {
            refuse_effects(&query, "an external table with a reject limit")?;
            self.start_query(query, view).await?
        } else {
            self.dispatch(query, view).stream_on_demand()?
        };
        rows.reading.basis = basis;
        Ok(rows)
    }

    /// A volatile function is called, and an advisory lock taken, before its query starts. So a routine's cursor must not
    /// start such a query when it is opened. Gives `None` for any other statement.
    pub(super) async fn postpone(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
    ) -> Result<Option<Box<Postponed>>> {
        if !parsed.is_query() || parsed.has_write_in_with() {
            return Ok(None);
        }
        self.begin_statement(None)?;
        let view = self.view_for(parsed).await?;
        let (bound, _memory) = self.bind(parsed, &view, Parameters::Values(parameters), &Provisions::default()).0?;
        let Statement::Query(query) = &bound.statement else { return Ok(None) };
        let is_volatile =
            |name: &String| view.catalog.routines_named(name).any(|it| it.volatility == Volatility::Volatile);
        let may_write = bound.call.is_some_and(|call| call.is_made_once) && bound.called_names.iter().any(is_volatile);
        if !may_write && count_advisory_calls(&query.root) == 0 {
            return Ok(None);
        }
        let statement = parsed.clone().prepared_in(&self.context);
        let search_path = self.settings.text("search_path").to_owned();
        Ok(Some(Box::new(Postponed { statement, parameters: parameters.to_vec(), view, search_path, _memory })))
    }
}

/// For a query that runs to its end before its reader has asked for any row.
pub(super) fn refuse_effects(query: &Query, place: &str) -> Result<()> {
    if dispatch::changes_state(&query.root) {
        return Err(SqlError::unsupported(format!("a call with an effect for rows that may not be read, of {place},")));
    }
    Ok(())
}
