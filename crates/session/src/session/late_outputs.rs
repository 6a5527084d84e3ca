//! Has a volatile function in the select list of a cursor or a loop see what its transaction has written by the fetch.
//!
//! The query runs ahead of its reader, and computes its [`LateOutputs`] on the view with which it began. Those values stand
//! until the transaction writes a table that the functions read. From then on each fetch computes them again for its rows.

use std::sync::{Arc, OnceLock, Weak};

use dispatch::{Fields, Rows, Spool};
use futures::future::BoxFuture;
use model::{Batch, Result, SqlState, Type, Value};
use sql::{LateOutputs, Parameters, Parsed};

use super::environment::Environment;
use super::portals::Names;
use super::routines::NoClient;
use super::{Outcome, Session};
use crate::provisions::Provisions;

/// One query computes the outputs of at most so many rows, and bytes.
const MAX_ROWS: usize = 1024;
const MAX_BYTES: usize = 64 << 10;

pub(super) struct LateCalls {
    outputs: LateOutputs,
    search_path: String,
    writes_at_start: Writes,
    /// Whether it was stale when its transaction ended. PostgreSQL computes all the remaining rows then.
    settled: OnceLock<bool>,
}

/// How many rows of some tables a transaction has changed, and how many definitions of anything.
type Writes = (u64, usize);

/// Those whose transaction is open.
pub(super) type Unsettled = Vec<Weak<LateCalls>>;

impl LateCalls {
    pub fn hidden_columns(&self) -> usize {
        self.outputs.inputs
    }

    pub fn without_hidden(&self, fields: &Fields) -> Fields {
        fields[..fields.len() - self.outputs.inputs].to_vec()
    }
}

impl Session {
    /// If the query of a cursor or a loop has late outputs, gives the statement to run in its place.
    pub(super) async fn with_late_calls(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
    ) -> Result<Option<(Arc<LateCalls>, Parsed)>> {
        if !LateOutputs::may_be_in(parsed) || self.routines.scope.callers_view.is_some() || self.is_in_the_past() {
            return Ok(None);
        }
        self.begin_statement(None)?;
        let view = self.view_of_definitions().await?;
        let provisions = Provisions::default();
        let found = {
            let supply = provisions.supply(None);
            let environment = Environment {
                session: self,
                supply,
                view: &view,
                context: self.context.clone(),
                present: &self.settings,
            };
            self.memory.guarded(|| LateOutputs::of(parsed, parameters, &environment))?
        };
        let Some((outputs, parsed)) = found else { return Ok(None) };
        let (Ok((bound, _memory)), _) = self.bind(&parsed, &view, Parameters::Values(parameters), &provisions) else {
            return Ok(None);
        };
        let is_unfit = |query: &plan::logical::Query| {
            dispatch::changes_state(&query.root)
                || query.outputs.iter().rev().take(outputs.inputs).any(|(_, input)| input.ty.has_records())
        };
        if bound.statement.query().is_none_or(is_unfit) {
            return Ok(None);
        }
        let search_path = self.settings.text("search_path").to_owned();
        let writes_at_start = self.writes_under(&outputs);
        let calls = Arc::new(LateCalls { outputs, search_path, writes_at_start, settled: OnceLock::new() });
        self.computed_ahead.late_calls.retain(|calls| calls.strong_count() > 0);
        self.computed_ahead.late_calls.push(Arc::downgrade(&calls));
        Ok(Some((calls, parsed)))
    }

    fn writes_under(&self, outputs: &LateOutputs) -> Writes {
        let Some(work) = self.transaction.as_ref().map(|transaction| &transaction.work) else { return (0, 0) };
        let is_read = |storage| outputs.storages.as_ref().is_none_or(|read| read.contains(storage));
        let changed = work.changed_rows.iter().filter(|(storages, _)| storages.iter().any(is_read));
        (changed.map(|(_, rows)| rows + 1).sum(), work.catalog.len())
    }

    fn is_stale(&self, calls: &LateCalls) -> bool {
        calls.settled.get().copied().unwrap_or_else(|| self.writes_under(&calls.outputs) != calls.writes_at_start)
    }

    /// Comes before the end of a transaction that a result may outlive.
    pub(super) fn settle_late_calls(&mut self) {
        for calls in std::mem::take(&mut self.computed_ahead.late_calls).iter().filter_map(Weak::upgrade) {
            let is_stale = self.is_stale(&calls);
            calls.settled.get_or_init(|| is_stale);
        }
    }

    /// If a result is stale, takes `wanted` of its rows, or all of them once its transaction has ended, and gives them with
    /// their late outputs as they are now.
    pub(super) async fn compute_late(
        &mut self,
        calls: &LateCalls,
        rows: &mut Rows,
        wanted: u64,
    ) -> Result<Option<Rows>> {
        if !self.is_stale(calls) {
            return Ok(None);
        }
        let wanted = if calls.settled.get().is_some() { u64::MAX } else { wanted };
        let types = Vec::from_iter(rows.fields.iter().map(|field| field.ty));
        let layouts = Vec::from_iter(types.iter().map(|ty| ty.layout()));
        let width = types.len() - calls.outputs.inputs;
        let mut spool = Spool::new(self.memory.clone());
        while spool.rows_pushed() < wanted
            && let Some(batch) =
                rows.next_slice(MAX_ROWS.min((wanted - spool.rows_pushed()) as usize), MAX_BYTES).await?
        {
            let mut taken = self.memory.guarded(|| Ok(Vec::from_iter((0..batch.rows()).map(|row| batch.row(row)))))?;
            let inputs = |row: &Vec<Value>| row[width..].iter().cloned().zip(types[width..].iter().copied()).collect();
            let inputs: Vec<Vec<_>> = taken.iter().map(inputs).collect();
            let computed = match self.late_outputs_for(calls, &inputs).await {
                // Some functions can be called only with constants, which a routine's variables were.
                Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED && inputs.len() > 1 => {
                    let mut computed = Vec::new();
                    for row in inputs.chunks(1) {
                        computed.extend(self.late_outputs_for(calls, row).await?);
                    }
                    computed
                }
                computed => computed?,
            };
            spool.push(self.memory.guarded(|| {
                for (row, outputs) in taken.iter_mut().zip(computed) {
                    for (position, (value, ty)) in calls.outputs.positions(width).zip(outputs) {
                        let value =
                            expr::coerce(expr::Expr::Literal(value, ty), types[position], expr::Coercion::Explicit)?;
                        row[position] = expr::evaluate_constant(&value, &self.context)?;
                    }
                }
                Ok(Batch::from_rows(&layouts, &taken))
            })?)?;
        }
        Ok(Some(Rows::finished(rows.fields.clone(), spool)))
    }

    /// It is boxed because it runs a statement within a FETCH.
    fn late_outputs_for<'a>(
        &'a mut self,
        calls: &'a LateCalls,
        inputs: &'a [TypedRow],
    ) -> BoxFuture<'a, Result<Vec<TypedRow>>> {
        Box::pin(async move {
            let (query, parameters) = self.memory.guarded(|| calls.outputs.query_for(inputs))?;
            let names = Names { role: self.current_role(), search_path: calls.search_path.clone(), has_rights: false };
            self.return_to_bind(None, (names.search_path != self.settings.text("search_path")).then_some(names));
            let mut computed = Vec::new();
            if let Outcome::Rows(mut rows, _) = self.execute_unguarded(&query, &parameters, &mut NoClient).await? {
                while let Some(batch) = rows.next(MAX_ROWS).await? {
                    let typed =
                        |row| batch.row(row).into_iter().zip(rows.fields.iter().map(|field| field.ty)).collect();
                    computed.extend(self.memory.guarded(|| Ok(Vec::from_iter((0..batch.rows()).map(typed))))?);
                }
            }
            Ok(computed)
        })
    }
}

type TypedRow = Vec<(Value, Type)>;
