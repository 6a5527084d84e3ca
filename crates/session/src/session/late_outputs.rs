//! Has a volatile function in the select list of a cursor, a portal or a loop see what its transaction has written by the fetch.
//!
//! The query runs ahead of its reader, and computes its [`LateOutputs`] on the view with which it began. Those values stand
//! until the transaction writes a table that the functions read. From then on each fetch computes them again for its rows.
//! While no further write comes, it computes ever more of the next rows too.
//! If the result outlives its transaction, all the rows that are left are computed before that ends.

use std::sync::{Arc, Weak};

use dispatch::{Fields, Rows, Spool, Work};
use expr::Collation;
use futures::future::BoxFuture;
use memory::Reservation;
use model::{Batch, Result, RoleId, SqlState, Type, Value};
use parking_lot::Mutex;
use plpgsql::{LateResult, ParkedRows};
use sql::{LateOutputs, Parameters, Parsed, Redefinition};

use super::environment::Environment;
use super::portals::Names;
use super::routines::NoClient;
use super::{Outcome, Session};
use crate::provisions::Provisions;

/// One query computes the outputs of at most so many rows, and bytes.
const MAX_ROWS: usize = 1024;
const MAX_BYTES: usize = 64 << 10;
/// So many rows must be fetched with no write between them before any are computed ahead again.
const MIN_QUIET_ROWS: usize = 8;

pub struct LateCalls {
    outputs: LateOutputs,
    /// By which its names were looked up.
    role: RoleId,
    search_path: String,
    /// How many transactions had ended before its own.
    transaction: u64,
    /// How many of the rows that it reads, and how many definitions, that had changed when it began.
    earlier_rows: u64,
    earlier_definitions: usize,
    of_loop: ParkedRows,
    lull: Mutex<Lull>,
}

/// How many rows and definitions that bear on some outputs have changed. Only a rollback lowers either.
type Writes = (u64, usize);

/// The fetches since the last write.
#[derive(Default)]
struct Lull {
    writes: Writes,
    rows: usize,
    /// The rows that come next, with their late outputs as they are after those writes.
    ahead: Option<(Batch, Reservation)>,
}

impl Lull {
    fn take(&mut self, count: usize) -> Option<Batch> {
        let (batch, memory) = self.ahead.take()?;
        self.ahead = (count < batch.rows()).then(|| (batch.slice(count, batch.rows() - count), memory));
        Some(batch.slice(0, count))
    }
}

/// Those whose transaction is open.
pub(super) type Unsettled = Vec<Weak<LateCalls>>;

impl LateCalls {
    pub fn for_routine(self: Arc<Self>) -> LateResult {
        LateResult { hidden_columns: self.outputs.inputs, parked: self.of_loop.clone(), calls: self }
    }

    pub fn without_hidden(&self, fields: &Fields) -> Fields {
        fields[..fields.len() - self.outputs.inputs].to_vec()
    }
}

fn rows_changed_under(outputs: &LateOutputs, work: &Work) -> u64 {
    let changed = work.changed_rows.iter();
    let read = changed.filter(|(storages, _)| storages.iter().any(|storage| outputs.reads.may_include(storage)));
    read.map(|(_, rows)| rows + 1).sum()
}

impl Session {
    /// If the query of a cursor, a portal or a loop has late outputs, gives the statement to run in its place.
    /// A portal's begins on the view of its Bind.
    pub(super) async fn with_late_calls(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
    ) -> Result<Option<(Arc<LateCalls>, Parsed)>> {
        if !LateOutputs::may_be_in(parsed) || self.routines.scope.callers_view.is_some() || self.is_in_the_past() {
            return Ok(None);
        }
        self.begin_statement(None)?;
        let view = match &self.portal_view {
            Some(view) => view.clone(),
            None => self.view_of_definitions().await?,
        };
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
        let is_unfit = |query: &plan::logical::Query| dispatch::changes_state(&query.root) || !outputs.suit(query);
        if bound.statement.query().is_none_or(is_unfit) {
            return Ok(None);
        }
        let calls = Arc::new(LateCalls {
            role: self.portal_names.as_ref().map_or(self.current_role(), |names| names.role),
            search_path: match &self.portal_names {
                Some(names) => names.search_path.clone(),
                None => self.settings.text("search_path").to_owned(),
            },
            transaction: self.transactions_ended,
            earlier_rows: rows_changed_under(&outputs, &view.work),
            earlier_definitions: view.work.catalog.len(),
            of_loop: ParkedRows::default(),
            lull: Mutex::default(),
            outputs,
        });
        self.computed_ahead.late_calls.retain(|calls| calls.strong_count() > 0);
        self.computed_ahead.late_calls.push(Arc::downgrade(&calls));
        Ok(Some((calls, parsed)))
    }

    /// `None` if the values with which the result began still stand.
    fn writes_since_start(&self, calls: &LateCalls) -> Option<Writes> {
        let own = self.transaction.as_ref().filter(|_| calls.transaction == self.transactions_ended)?;
        let definitions = own.work.catalog.get(calls.earlier_definitions..).unwrap_or_default();
        let rows = rows_changed_under(&calls.outputs, &own.work);
        match calls.outputs.reads.redefinition_by(definitions) {
            Some(Redefinition::OfNames) => None,
            Some(Redefinition::OfResults) => Some((rows, definitions.len())),
            None => (rows != calls.earlier_rows).then_some((rows, 0)),
        }
    }

    /// Follows a rollback to a savepoint, after which other writes could bring the counts back to what they were.
    pub(super) fn forget_undone_late_outputs(&self) {
        for calls in self.computed_ahead.late_calls.iter().filter_map(Weak::upgrade) {
            let mut lull = calls.lull.lock();
            if self.writes_since_start(&calls) != Some(lull.writes) {
                *lull = Lull::default();
            }
        }
    }

    /// Comes before a routine's COMMIT or ROLLBACK, which its loops outlive.
    pub(super) async fn settle_loops(&mut self) -> Result<()> {
        for calls in std::mem::take(&mut self.computed_ahead.late_calls) {
            let Some(calls) = calls.upgrade() else { continue };
            let Some(mut rows) = calls.of_loop.lock().take() else { continue };
            self.settle_rows(&calls, &mut rows).await?;
            *calls.of_loop.lock() = Some(rows);
        }
        Ok(())
    }

    /// Comes before a commit, which the cursors WITH HOLD outlive.
    pub(super) async fn settle_held_cursors(&mut self) -> Result<()> {
        let mut stale = Vec::new();
        for (name, cursor) in self.cursors.iter().filter(|(_, it)| it.held_since.is_some() && !it.has_failed) {
            let calls = cursor.late_calls.clone().filter(|calls| self.writes_since_start(calls).is_some());
            stale.extend(calls.map(|calls| (name.clone(), calls)));
        }
        // A procedure's COMMIT is part of the CALL, whose time is already running.
        if !stale.is_empty() && !self.routines.is_running() {
            self.arm();
        }
        for (name, calls) in stale {
            let mut rows = self.take_rows_of_cursor(&name)?;
            self.guard().run(self.settle_rows(&calls, &mut rows)).await?;
            self.return_rows_to_cursor(&name, rows)?;
        }
        Ok(())
    }

    async fn settle_rows(&mut self, calls: &LateCalls, rows: &mut Rows) -> Result<()> {
        let reading = rows.reading.clone();
        if let Some(recomputed) = self.compute_late(calls, rows, u64::MAX).await? {
            *rows = recomputed;
            rows.reading = reading;
        }
        Ok(())
    }

    /// The calls run statements of their own. If one fails or is abandoned, the cursor must not go on.
    pub(super) fn take_rows_of_cursor(&mut self, name: &str) -> Result<Rows> {
        let none = Spool::new(self.memory.clone());
        let cursor = self.cursor(name)?;
        cursor.has_failed = true;
        let none = Rows::finished(cursor.rows.fields.clone(), none);
        Ok(std::mem::replace(&mut cursor.rows, none))
    }

    pub(super) fn return_rows_to_cursor(&mut self, name: &str, rows: Rows) -> Result<()> {
        let cursor = self.cursor(name)?;
        cursor.rows = rows;
        cursor.has_failed = false;
        Ok(())
    }

    /// Takes `wanted` rows of a portal, and gives them as they are now, without their hidden columns.
    pub(super) async fn take_late_rows(&mut self, calls: &LateCalls, rows: &mut Rows, wanted: u64) -> Result<Rows> {
        let fields = calls.without_hidden(&rows.fields);
        let shown = Vec::from_iter(0..fields.len());
        let mut recomputed = self.compute_late(calls, rows, wanted).await?;
        let source = recomputed.as_mut().unwrap_or(rows);
        let mut spool = Spool::new(self.memory.clone());
        while spool.rows_pushed() < wanted
            && let Some(batch) = source.next((wanted - spool.rows_pushed()) as usize).await?
        {
            spool.push(batch.project(&shown))?;
        }
        Ok(Rows::finished(fields, spool))
    }

    /// If a result is stale, takes `wanted` of its rows, and gives them with their late outputs as they are now.
    pub(super) async fn compute_late(
        &mut self,
        calls: &LateCalls,
        rows: &mut Rows,
        wanted: u64,
    ) -> Result<Option<Rows>> {
        let lull = std::mem::take(&mut *calls.lull.lock());
        let Some(writes) = self.writes_since_start(calls) else { return Ok(None) };
        let mut lull = if lull.writes == writes { lull } else { Lull { writes, ..Lull::default() } };
        let quiet_rows = lull.rows;
        let mut spool = Spool::new(self.memory.clone());
        while spool.rows_pushed() < wanted {
            let most = lull.ahead.as_ref().map_or(MAX_ROWS, |(batch, _)| batch.rows());
            let most = most.min((wanted - spool.rows_pushed()) as usize);
            let Some(batch) = rows.next_slice(most, MAX_BYTES).await? else { break };
            lull.rows += batch.rows();
            spool.push(match lull.take(batch.rows()) {
                Some(computed) => computed,
                None => self.computed_again(calls, &rows.fields, &batch).await?,
            })?;
        }
        if quiet_rows >= MIN_QUIET_ROWS
            && lull.ahead.is_none()
            && let Some(next) = rows.peek(quiet_rows.min(MAX_ROWS), MAX_BYTES)
        {
            let computed = self.computed_again(calls, &rows.fields, &next).await;
            match computed.and_then(|batch| Ok((self.memory.require(batch.flat_bytes())?, batch))) {
                Ok((memory, batch)) => lull.ahead = Some((batch, memory)),
                // A row's error is raised only if that row is fetched.
                Err(_) => {
                    self.guard.check()?;
                    lull.rows = 0;
                }
            }
        }
        *calls.lull.lock() = lull;
        Ok(Some(Rows::finished(rows.fields.clone(), spool)))
    }

    async fn computed_again(&mut self, calls: &LateCalls, fields: &Fields, batch: &Batch) -> Result<Batch> {
        let types = Vec::from_iter(fields.iter().map(|field| field.ty));
        let layouts = Vec::from_iter(types.iter().map(|ty| ty.layout()));
        let width = types.len() - calls.outputs.inputs;
        let collations = Vec::from_iter(fields[width..].iter().map(|field| field.collation));
        let mut taken = self.memory.guarded(|| Ok(Vec::from_iter((0..batch.rows()).map(|row| batch.row(row)))))?;
        let inputs = |row: &Vec<Value>| row[width..].iter().cloned().zip(types[width..].iter().copied()).collect();
        let inputs: Vec<Vec<_>> = taken.iter().map(inputs).collect();
        let computed = match self.late_outputs_for(calls, &inputs, &collations).await {
            // Some functions can be called only with constants, which a routine's variables were.
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED && inputs.len() > 1 => {
                let mut computed = Vec::new();
                for row in inputs.chunks(1) {
                    computed.extend(self.late_outputs_for(calls, row, &collations).await?);
                }
                computed
            }
            computed => computed?,
        };
        self.memory.guarded(|| {
            for (row, outputs) in taken.iter_mut().zip(computed) {
                for (position, (value, ty)) in calls.outputs.positions(width).zip(outputs) {
                    let value =
                        expr::coerce(expr::Expr::Literal(value, ty), types[position], expr::Coercion::Explicit)?;
                    row[position] = expr::evaluate_constant(&value, &self.context)?;
                }
            }
            Ok(Batch::from_rows(&layouts, &taken))
        })
    }

    /// It is boxed because it runs a statement within a FETCH.
    fn late_outputs_for<'a>(
        &'a mut self,
        calls: &'a LateCalls,
        inputs: &'a [TypedRow],
        collations: &'a [Collation],
    ) -> BoxFuture<'a, Result<Vec<TypedRow>>> {
        Box::pin(async move {
            let (query, parameters) = self.memory.guarded(|| calls.outputs.query_for(inputs, collations))?;
            let names = Names { role: calls.role, search_path: calls.search_path.clone(), has_rights: false };
            let differ = names.role != self.current_role() || names.search_path != self.settings.text("search_path");
            self.return_to_bind(None, differ.then_some(names));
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
