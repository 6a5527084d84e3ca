//! Runs the functions, procedures and DO blocks that were not inlined, and the SQL statements in them.
//!
//! A statement's calls are made before it runs, after it has its locks, and it is then bound again with their results.
//! Where that order could give another answer than PostgreSQL's, the statement that would show it is refused.
//!
//! Invariant: only a CALL or DO that no [`monitor::Guard`] can abandon ends a transaction, so a commit is never cut short.

use std::sync::Arc;

use bytes::Bytes;
use dispatch::{Delivery, Field, Fields, ReadView, Rows, Spool};
use futures::future::BoxFuture;
use memory::Reservation;
use model::catalog::{Catalog, CatalogChange, Past, Routine, Volatility};
use model::{Batch, Notice, Result, SqlError, SqlState, Type, Value};
use plan::CopyOptions;
use plan::logical::{Logical, Query};
use plpgsql::{Evaluator, Host, ON_DEMAND, ON_OPEN, Postponed, Reply, Returned, Runtime};
use sql::{Bound, CallResult, Callee, Invocation, Parsed, SpilledRows, Statement, Write};

use super::Session;
use super::history::definer_of_another_moment;
use crate::copy_in::CopySource;
use crate::cursors::Names;
use crate::outcome::{Outcome, Tag};
use crate::routine_scope::{Scope, any_node, controls_transaction};
use crate::settings::AS_OF;
use crate::system_views::pg_settings::Assignments;

const MAX_NESTING: usize = 200;
/// No user's savepoint can have this name.
const SUBTRANSACTION: &str = "";

fn write_of(statement: &Statement) -> Option<&Write> {
    match statement {
        Statement::Write(write) => Some(write),
        Statement::Explain { statement, .. } => write_of(statement),
        _ => None,
    }
}

pub(super) fn output_fields(callee: &Callee) -> Option<Fields> {
    let field = |(name, ty): &(String, Type)| Field {
        name: name.clone(),
        ty: *ty,
        origin: None,
        row_type: None,
        modifier: None,
        collation: sql::Collation::Default,
    };
    callee.routine.outputs().next().map(|_| callee.columns.iter().map(field).collect())
}

impl Session {
    fn check_definer(&self, Callee { routine, .. }: &Callee, view: &ReadView) -> Result<()> {
        let Some(drift) = view.drift.as_ref().filter(|_| routine.is_security_definer) else { return Ok(()) };
        drift.check_owner(self.current_role(), routine.id)
    }

    /// CALL or DO.
    pub(super) async fn call_procedure(&mut self, parsed: &Parsed, parameters: &[(Value, Type)]) -> Result<Reply> {
        let (Statement::Call(invocation), Some(view)) = self.guard().run(self.resolve(parsed, parameters)).await?
        else {
            return Err(SqlError::internal("CALL was bound as another statement"));
        };
        let _bound = self.bound_memory.take();
        let Invocation { callee, arguments, output_arguments, .. } = *invocation;
        let arguments = self.guard().run(self.arguments(arguments, &view)).await?;
        let scope = self.routines.scope.for_callee(self.may_procedure_commit());
        self.check_definer(&callee, &view)?;
        let catalog = view.catalog.clone();
        let as_of = view.as_of.clone();
        // Its snapshot would keep every replaced file on the disk for as long as the procedure runs.
        drop(view);
        let returned = self.interpret(&callee, arguments, false, scope, &catalog, as_of.as_deref()).await?;
        let Some(fields) = output_fields(&callee) else { return Ok(Reply::default()) };
        let mut spool = Spool::new(self.memory.clone());
        spool.push(Batch::from_rows(&Vec::from_iter(fields.iter().map(|field| field.ty.layout())), &returned.rows))?;
        Ok(Reply { rows: Some(Rows::finished(fields, spool)), count: 1, output_arguments, ..Reply::default() })
    }

    pub(super) async fn call_for_client(&mut self, parsed: &Parsed, parameters: &[(Value, Type)]) -> Result<Outcome> {
        let tag = if parsed.is_anonymous_block() { "DO" } else { "CALL" };
        let reply = self.call_procedure(parsed, parameters).await?;
        Ok(reply.rows.map_or_else(|| Outcome::Done(tag.to_owned()), |rows| Outcome::Rows(rows, Tag::Plain(tag))))
    }

    pub(super) async fn make_call(
        &mut self,
        Invocation {
            callee,
            arguments,
            is_made_once,
            is_for_rows,
            is_silent,
            follows_write,
            may_spill,
            earlier_effect,
            ..
        }: Invocation,
        statement: &Statement,
        view: &ReadView,
    ) -> Result<(CallResult, Option<Reservation>)> {
        self.guard.check()?;
        self.check_definer(&callee, view)?;
        if let Some(mut effect) = earlier_effect {
            self.make_advisory_calls(&mut effect.query.root, view).await?;
            let result = self.only_row(effect.query, view).await?.remove(0);
            self.adopt_assignments().await?;
            self.follow_settings();
            return Ok((CallResult::Effect(effect.number, result), None));
        }
        // A call that may not be needed could recur for ever.
        if !is_made_once && self.routines.running().contains(&callee.routine.id) {
            return Ok((CallResult::Varies, None));
        }
        let is_volatile = callee.routine.volatility == Volatility::Volatile;
        let mut scope = self.routines.scope.for_callee(false);
        scope.stands_for_many |= !is_made_once;
        scope.is_provisional |= !is_made_once || write_of(statement).is_some();
        scope.is_for_rows |= is_for_rows;
        self.computed_ahead.has_shared_call |=
            !is_made_once && !callee.routine.returns_set && callee.routine.volatility != Volatility::Immutable;
        scope.only_reads |= !is_volatile || !is_made_once;
        scope.callers_view = (!is_volatile).then(|| view.clone());
        if let Some(write) = write_of(statement).filter(|write| write.shows_calls_its_rows())
            && (!is_made_once || follows_write || write.query.root.has_successive_parts())
        {
            scope.note_half_written(write, &view.catalog);
        }
        if is_volatile {
            scope.expose_half_written();
        }
        let was_silent = is_silent.then(|| self.routines.notices.set_silent(true));
        let outcome = match self.arguments(arguments, view).await {
            Ok(arguments) => {
                self.interpret(&callee, arguments, may_spill, scope, &view.catalog, view.as_of.as_deref()).await
            }
            Err(error) => Err(error),
        };
        if let Some(was_silent) = was_silent {
            self.routines.notices.set_silent(was_silent);
        }
        match outcome {
            Ok(mut returned) => Ok(match returned.take_file()? {
                Some(file) => {
                    self.routines.spilled = Some(Arc::new(file));
                    (CallResult::Spilled(SpilledRows { position: view.spilled_calls.len() }), None)
                }
                None => (CallResult::Rows(Arc::new(returned.rows)), Some(returned.memory)),
            }),
            Err(error) if is_made_once => Err(error),
            Err(error) if self.routines.runtime.was_raised(&error) => Ok((CallResult::Failed(error), None)),
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => Ok((CallResult::Varies, None)),
            Err(error) if expr::program::is_ledgerlines_own(&error) => Err(error),
            Err(error) => Ok((CallResult::Failed(error), None)),
        }
    }

    /// The view for a statement whose calls have been made. A query keeps its own, as in PostgreSQL. A write must see
    /// what they wrote, or it might store rows in a table that they had emptied.
    pub(super) async fn view_after_call(&mut self, bound: &Bound, view: ReadView) -> Result<ReadView> {
        let has_written = !Arc::ptr_eq(&view.work, &self.open_transaction().work);
        if has_written && bound.has_volatile_reads {
            return Err(SqlError::unsupported("calling a function that writes, beside a volatile query,")
                .hint("Call the function in a statement of its own."));
        }
        let Some(write) = write_of(&bound.statement).filter(|_| has_written) else { return Ok(view) };
        let mut after = self.open_transaction().view().await?;
        // What other sessions have defined meanwhile is no concern of a statement that has begun, and has its locks.
        if after.work.catalog.len() == view.work.catalog.len() {
            after.catalog = view.catalog.clone();
            after.catalog_memory = view.catalog_memory.clone();
            after.drift = view.drift.clone();
        }
        let mut views = bound.relied_on.iter().filter_map(|id| view.catalog.get(*id));
        let is_unchanged = |name: &String| view.catalog.routines_named(name).eq(after.catalog.routines_named(name));
        let means_the_same = bound.called_names.iter().all(is_unchanged)
            && write.targets.iter().all(|target| view.catalog.get(target.root) == after.catalog.get(target.root))
            && views.all(|it| after.catalog.get(it.id()).is_none_or(|now| now.query() == it.query()));
        if !means_the_same || any_node(&write.query.root, &|node| matches!(node, Logical::Scan(_))) {
            return Err(SqlError::unsupported(
                "a statement that reads and writes tables, and calls a function that writes",
            )
            .hint("Call the function in a statement of its own."));
        }
        Ok(after)
    }

    pub(super) async fn arguments(&mut self, query: Query, view: &ReadView) -> Result<Vec<Value>> {
        let context = self.context_at(view);
        if let Some(values) = self.memory.guarded(|| plpgsql::constant_row(&query, &context, true))? {
            return Ok(values);
        }
        self.only_row(query, view).await
    }

    pub(super) async fn only_row(&mut self, query: Query, view: &ReadView) -> Result<Vec<Value>> {
        let fields = dispatch::fields(&query);
        let dispatch = self.dispatch(query, view.clone());
        let mut rows = Box::pin(self.run_query(dispatch, &Delivery::Keep)).await?.take_rows(fields);
        Ok(rows.next(1).await?.ok_or_else(|| SqlError::internal("a call's arguments gave no row"))?.row(0))
    }

    /// `as_of` is the snapshot of `catalog`, if that is an old one.
    ///
    /// If this is abandoned, [`Session::fail`] restores what it would have.
    async fn interpret(
        &mut self,
        callee: &Callee,
        mut arguments: Vec<Value>,
        may_spill: bool,
        mut scope: Scope,
        catalog: &Catalog,
        as_of: Option<&Past>,
    ) -> Result<Returned> {
        if scope.depth() >= MAX_NESTING {
            return Err(plpgsql::too_deep());
        }
        let Routine { id, is_security_definer, settings, .. } = &*callee.routine;
        let lends = *is_security_definer && as_of.is_none_or(|past| past.lends_to(self.current_role(), *id));
        let owner = catalog.access(*id).filter(|_| lends).and_then(|it| catalog.roles().get(it.owner));
        if *is_security_definer {
            // The calling statement may have changed the setting since it found the function.
            if as_of.is_some() != self.is_in_the_past() {
                return Err(definer_of_another_moment());
            }
            scope.definers_commit = as_of.map(|past| past.commit);
        }
        if settings.iter().any(|(name, _)| name == AS_OF) {
            scope.callers_view = None;
        }
        scope.enter(*id);
        scope.body_owner = catalog.access(*id).map(|it| it.owner).or(scope.body_owner);
        scope.has_owners_rights |= lends;
        scope.callers_of_definers.extend(lends.then(|| self.current_role()));
        scope.may_end_transaction &= !is_security_definer && settings.is_empty();
        let statement_start = self.context.statement_start;
        let frame = self.enter_function(scope, settings, owner.map(|it| &**it)).await?;

        let may_have_own_path = *is_security_definer || !settings.is_empty();
        let outcome = async {
            if may_have_own_path {
                let inputs = callee.routine.parameters.iter().filter(|parameter| parameter.is_input());
                let types = inputs.map(|input| input.ty.given(callee.element)).collect::<Result<Vec<_>>>()?;
                Box::pin(self.name_anew(std::slice::from_mut(&mut arguments), &types)).await?;
            }
            let mut host =
                SessionHost { session: self, evaluator: None, subtransactions: Vec::new(), of_cursors: Vec::new() };
            plpgsql::call(&mut host, callee, arguments, may_spill).await
        }
        .await;

        self.leave(frame);
        self.context.statement_start = statement_start;
        self.follow_settings();
        let mut returned = outcome.map_err(|error| match as_of {
            Some(past) if *is_security_definer && !lends => past.explain_denial(error, *id),
            _ => error,
        })?;
        if may_have_own_path || callee.routine.volatility == Volatility::Volatile {
            let types = Vec::from_iter(callee.columns.iter().map(|(_, ty)| *ty));
            Box::pin(self.name_anew(&mut returned.rows, &types)).await?;
        }
        Ok(returned)
    }

    /// Spells each `regclass` in rows that enter or leave a routine by the search path of the side that they come to.
    async fn name_anew(&mut self, rows: &mut [Vec<Value>], types: &[Type]) -> Result<()> {
        if !types.iter().copied().any(expr::carries_names) {
            return Ok(());
        }
        let view = self.guard().run(self.view_of_definitions()).await?;
        let context = self.system_context_at(&view);
        self.memory.guarded(|| {
            for (value, ty) in rows.iter_mut().flat_map(|row| row.iter_mut().zip(types)) {
                *value = expr::name_anew(std::mem::replace(value, Value::Null), *ty, &context)?;
            }
            Ok(())
        })
    }

    /// Ask once for each error. If a real `admin_shutdown` is taken for a RAISE with the same words, its cause lasts,
    /// and ends the session at the next statement.
    pub fn is_ended_by(&self, error: &SqlError) -> bool {
        error.state == SqlState::ADMIN_SHUTDOWN && !self.routines.runtime.take_raised_shutdown(error)
    }

    /// Called when the client's statement has failed.
    pub(super) fn abandon_routines(&mut self) {
        self.routines.runtime.abandon();
        self.routines.scope = Scope::default();
        self.computed_ahead.reads_of_call = None;
        if let Some(transaction) = &mut self.transaction {
            transaction.savepoints.retain(|savepoint| savepoint.name != SUBTRANSACTION);
        }
    }

    pub(super) fn check_routine_bodies(&self, changes: &[CatalogChange]) -> Result<()> {
        for change in changes.iter().filter(|_| self.settings.is_on("check_function_bodies")) {
            match change {
                CatalogChange::ReplaceRoutine { old, new }
                    if old.body == new.body && old.parameters == new.parameters => {}
                CatalogChange::CreateRoutine(new, _) | CatalogChange::ReplaceRoutine { new, .. } => {
                    self.routines.runtime.check_syntax(new)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn run_in_routine(&mut self, parsed: &Parsed, parameters: &[(Value, Type)], max_rows: u64) -> Result<Reply> {
        if parsed.file_log().is_some() {
            return Err(controls_transaction());
        }
        self.routines.publish_notices();
        let reply = if parsed.is_call() {
            self.call_procedure(parsed, parameters).await
        } else {
            let guard = self.guard();
            let run = async {
                if max_rows == ON_OPEN
                    && let Some(query) = Box::pin(self.postpone(parsed, parameters)).await?
                {
                    return Ok(Reply { postponed: Some(query), ..Reply::default() });
                }
                let max_rows = if max_rows == ON_OPEN { ON_DEMAND } else { max_rows };
                let on_demand = (max_rows == ON_DEMAND).then(|| parsed.clone().read_on_demand());
                let parsed = on_demand.as_ref().unwrap_or(parsed);
                let outcome = self.execute_unguarded(parsed, parameters, &mut NoClient).await?;
                self.reply_to(outcome, max_rows).await
            };
            guard.run(run).await
        };
        self.bound_memory = None;
        // They must keep their places among the routine's own.
        self.notices.drain(..).for_each(|notice| self.routines.notices.push(&notice.into()));
        let reply = reply.inspect_err(|_| self.cursors.fail_fetch())?;
        self.cursors.note_delivered();
        self.adopt_assignments().await?;
        Ok(Reply { is_of_write: reply.is_of_write || parsed.has_write_in_with(), ..reply })
    }

    async fn reply_to(&self, outcome: Outcome, max_rows: u64) -> Result<Reply> {
        let is_of_write = matches!(outcome, Outcome::Rows(_, Tag::Counted("INSERT" | "UPDATE" | "DELETE")));
        let mut rows = match outcome {
            Outcome::Rows(rows, _) => rows,
            Outcome::CopyOut(..) => return Err(no_client()),
            Outcome::Done(tag) => {
                let count = tag.rsplit(' ').next().and_then(|count| count.parse().ok());
                return Ok(Reply { count: count.unwrap_or(0), ..Reply::default() });
            }
        };
        if max_rows == ON_DEMAND {
            Box::pin(rows.materialize(&self.memory)).await?;
            return Ok(Reply { rows: Some(rows), is_of_write, ..Reply::default() });
        }
        let wanted = if max_rows == 0 { u64::MAX } else { max_rows };
        let mut spool = Spool::new(self.memory.clone());
        let mut count = 0;
        while count < wanted
            && let Some(batch) = rows.next((wanted - count) as usize).await?
        {
            count += batch.rows() as u64;
            if max_rows > 0 {
                spool.push(batch)?;
            }
        }
        Ok(Reply { rows: Some(Rows::finished(rows.fields.clone(), spool)), count, is_of_write, ..Reply::default() })
    }
}

struct SessionHost<'a> {
    session: &'a mut Session,
    /// Any statement may change what it knows, so it is made again after each.
    evaluator: Option<Arc<Evaluator>>,
    /// The positions of this routine's savepoints.
    subtransactions: Vec<usize>,
    /// Where the queries of its loops and cursors leave what `set_config` asks for.
    of_cursors: Vec<Assignments>,
}

impl SessionHost<'_> {
    /// A result that is yet to have its effects keeps the assignments that its query began with.
    fn note_reply(&mut self, reply: &Reply) {
        if reply.rows.as_ref().is_some_and(Rows::has_effect) {
            self.of_cursors.retain(|assignments| Arc::strong_count(assignments) > 1);
            self.of_cursors.push(std::mem::take(&mut self.session.assignments));
        }
    }
}

impl Host for SessionHost<'_> {
    fn runtime(&self) -> &Arc<Runtime> {
        &self.session.routines.runtime
    }

    fn settings(&self) -> plpgsql::Settings {
        self.session.settings.of_plpgsql()
    }

    fn sees_new_definitions(&self) -> bool {
        self.session.routines.scope.callers_view.is_none()
    }

    fn evaluator(&mut self) -> BoxFuture<'_, Result<Arc<Evaluator>>> {
        Box::pin(async move {
            if let Some(evaluator) = &self.evaluator {
                return Ok(evaluator.clone());
            }
            let session = &mut *self.session;
            session.begin_statement(None)?;
            let view = match session.routines.scope.callers_view.clone() {
                Some(view) => view,
                None => session.guard().run(session.view_of_definitions()).await?,
            };
            let context = session.system_context_at(&view);
            let facts = session.facts_at(&view, &context);
            Ok(self.evaluator.insert(Evaluator::tentative(context, facts, session.routines.runtime.clone())).clone())
        })
    }

    fn run<'a>(
        &'a mut self,
        statement: Parsed,
        parameters: &'a [(Value, Type)],
        max_rows: u64,
    ) -> BoxFuture<'a, Result<Reply>> {
        self.evaluator = None;
        Box::pin(async move {
            self.session.run_in_routine(&statement, parameters, max_rows).await.inspect(|reply| self.note_reply(reply))
        })
    }

    fn run_text<'a>(
        &'a mut self,
        text: &'a str,
        parameters: &'a [(Value, Type)],
        max_rows: u64,
    ) -> BoxFuture<'a, Result<Reply>> {
        self.evaluator = None;
        Box::pin(async move {
            let session = &mut *self.session;
            let script = session.parse_own(text).await?;
            let may_end_transaction = std::mem::take(&mut session.routines.scope.may_end_transaction);
            let mut reply = Ok(Reply::default());
            for (position, statement) in script.statements.iter().enumerate() {
                let max_rows = if position + 1 == script.statements.len() { max_rows } else { 0 };
                reply = session.run_in_routine(statement, parameters, max_rows).await;
                if reply.is_err() {
                    break;
                }
            }
            session.routines.scope.may_end_transaction = may_end_transaction;
            reply.inspect(|reply| self.note_reply(reply))
        })
    }

    fn start(&mut self, query: Box<Postponed>) -> BoxFuture<'_, Result<Reply>> {
        Box::pin(async move {
            let names = Names { role: self.session.current_role(), search_path: query.search_path, has_rights: false };
            self.session.return_to_bind(Some(query.view), Some(names));
            let reply = self.run(query.statement, &query.parameters, ON_DEMAND).await;
            self.session.return_to_bind(None, None);
            reply
        })
    }

    fn check_basis<'a>(&'a mut self, rows: &'a mut Rows) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.session.guard().run(self.session.check_basis(rows)))
    }

    fn may_end_transaction(&self) -> bool {
        self.session.routines.scope.may_end_transaction
    }

    fn adopt_settings(&mut self) -> BoxFuture<'_, Result<()>> {
        self.evaluator = None;
        for assignments in &self.of_cursors {
            self.session.assignments.lock().append(&mut assignments.lock());
        }
        Box::pin(self.session.adopt_assignments())
    }

    fn begin_subtransaction(&mut self) -> Result<()> {
        self.session.savepoint(SUBTRANSACTION.to_owned())?;
        self.subtransactions.push(self.session.open_transaction().savepoints.len() - 1);
        Ok(())
    }

    fn end_subtransaction(&mut self, commits: bool) {
        let position = self.subtransactions.pop().expect("a subtransaction has begun");
        if !commits {
            self.evaluator = None;
            self.session.assignments = Default::default();
            self.session.roll_back_to(position);
        }
        self.session.open_transaction().release(position);
    }

    fn loops_over_writes(&self) -> usize {
        self.session.routines.scope.loops_over_writes
    }

    fn set_loops_over_writes(&mut self, loops: usize) {
        self.session.routines.scope.loops_over_writes = loops;
    }

    fn end_transaction(&mut self, commits: bool) -> BoxFuture<'_, Result<()>> {
        self.evaluator = None;
        let session = &mut *self.session;
        Box::pin(async move {
            if !session.routines.scope.may_end_transaction || !session.open_transaction().savepoints.is_empty() {
                return Err(SqlError::new(
                    SqlState::INVALID_TRANSACTION_TERMINATION,
                    "invalid transaction termination",
                ));
            }
            session.guard.check()?;
            session.settle_bases();
            match commits {
                true => session.commit().await?,
                false => session.roll_back(),
            }
            session.begin_statement(None)
        })
    }

    fn note_caught(&mut self, error: &SqlError) {
        self.runtime().forget_raised(error);
    }

    fn notice(&mut self, notice: &Notice) {
        self.session.routines.notices.push(notice);
        self.session.routines.publish_notices();
    }
}

pub(super) struct NoClient;

fn no_client() -> SqlError {
    SqlError::unsupported("COPY to or from the client, in a function,")
}

impl CopySource for NoClient {
    async fn begin(&mut self, _: &CopyOptions, _: usize) -> Result<()> {
        Err(no_client())
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        Err(no_client())
    }
}
