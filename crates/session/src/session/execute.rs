//! The path from a query string to a statement that is bound, locked and has its snapshot.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;

use dispatch::{ReadView, Rows};
use memory::Reservation;
use model::{Batch, LockMode, ObjectId, Result, SqlError, SqlState, Type, Value};
use sql::{Bound, Parameters, Parsed, Statement};
use system::{Asker, Registry, Snapshot};

use super::environment::Environment;
use super::first_calls::Called;
use super::row_locks::{Locking, lock_timed_out};
use super::statements::verb_name;
use super::unneeded_calls::UnneededCalls;
use super::{ENTRY_BYTES, Session};
use crate::copy_in::CopySource;
use crate::cursors::check_result_type;
use crate::outcome::Outcome;
use crate::parsing::Script;
use crate::prepared::Prepared;
use crate::provisions::{Provisions, Shortage};
use crate::settings::Settings;
use crate::system_views::pg_settings::{self, Assignment, StatementSettings};
use crate::system_views::{LISTING, Live, MODULES, Watcher};
use crate::transaction::Transaction;

/// So much of a result is formatted for the client at a time.
const FETCH_BYTES: usize = 64 << 10;

pub(super) fn transaction_has_failed() -> SqlError {
    let message = "current transaction is aborted, commands ignored until end of transaction block";
    SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message)
}

impl Session {
    pub async fn parse(&mut self, sql: &str) -> Result<Script> {
        self.arm();
        if self.transaction.is_none() {
            self.kept_work.end_request();
        }
        let text = monitor::shown_text(sql);
        self.handle.activity().begin_statement(text);
        let script =
            self.warehouse.parse_queue.parse(sql, sql::parse_for_client, &self.memory, self.guard(), false).await?;
        self.script_turn = script.turn.as_ref().map(Arc::downgrade).unwrap_or_default();
        self.script_memory = Arc::downgrade(&script.memory);
        self.script_has_several = script.statements.len() > 1;
        Ok(script)
    }

    /// The protocol's Parse. The unnamed statement is replaced without complaint.
    pub async fn prepare(&mut self, name: &str, sql: &str, types: &[Type]) -> Result<()> {
        if name.is_empty() {
            self.prepared.deallocate(name);
        }
        self.adopt_assignments().await?;
        let mut script = self.parse(sql).await?;
        if script.statements.len() > 1 {
            return Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        self.arm_next();
        let statement = script.statements.pop();
        // It is recorded now only if it fails.
        statement.iter().for_each(|statement| self.begin_recording(statement, 1));
        self.guard().run(pin!(self.prepare_parsed(name, statement, types))).await?;
        self.recording = None;
        Ok(())
    }

    /// What running statements hold is no reason to refuse a session the first few statements that it prepares.
    fn keep_despite_crowd(&self, bytes: usize) -> Result<Reservation> {
        const FEW_STATEMENTS_BYTES: usize = 128 << 10;
        self.memory.keep(bytes).or_else(|error| {
            let is_for_crowd = self.memory.begin_statement(false).may_wait_after(&error);
            let holds_little = self.memory.held_bytes() + bytes <= FEW_STATEMENTS_BYTES;
            if is_for_crowd && holds_little { self.memory.require(bytes) } else { Err(error) }
        })
    }

    pub(super) async fn prepare_parsed(&mut self, name: &str, statement: Option<Parsed>, types: &[Type]) -> Result<()> {
        self.prepared.check_name_is_free(name)?;
        // As in PostgreSQL, the length or precision of a parameter's type means nothing.
        let types = &Vec::from_iter(types.iter().map(|ty| ty.unconstrained()));
        let statement = statement.map(|parsed| parsed.declared_with(types));
        let (parameter_types, fields) = match statement.as_ref().map(|parsed| (parsed, parsed.as_session_statement())) {
            None => (types.to_vec(), None),
            Some((_, Some(statement))) => (types.to_vec(), self.fields_of(&statement)),
            Some((parsed, None)) => {
                self.begin_statement(None)?;
                let mut view = self.view_for(parsed).await?;
                let mut provisions = Provisions::default();
                loop {
                    match self.bind(parsed, &view, Parameters::Types(types), &provisions) {
                        (_, Some(shortage)) if !shortage.moments().is_empty() => {
                            Box::pin(self.fetch_moments(&shortage, &mut view, true, &mut provisions)).await?;
                        }
                        (Err(error), _) if parsed.is_prepared_despite(&error) => break (types.to_vec(), None),
                        (bound, _) => {
                            let (bound, _memory) = bound?;
                            break (bound.parameter_types, self.fields_of(&bound.statement));
                        }
                    }
                }
            }
        };
        let statement = statement.map(|parsed| parsed.prepared_in(&self.context));
        let names = fields.iter().flatten().map(|field| field.name.len() + size_of_val(field));
        let text = self.handle.activity().text.clone();
        let bytes = ENTRY_BYTES + name.len() + text.len() + size_of_val(&*parameter_types) + names.sum::<usize>();
        // The unnamed statement is how many drivers send every statement.
        let description = if name.is_empty() { self.memory.require(bytes) } else { self.keep_despite_crowd(bytes) }?;
        let _memory = (self.script_memory.upgrade(), description);
        self.prepared.add(name, Prepared { statement, parameter_types, fields, text, _memory });
        Ok(())
    }

    /// Runs a statement, in a transaction of its own if none is open; [`Session::sync`] then commits that.
    /// After an error from this or any other method, the caller calls [`Session::fail`].
    pub async fn execute(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        self.adopt_assignments().await?;
        self.arm_next();
        self.handle.activity().copy = None;
        let session_statement = parsed.as_session_statement();
        let discards_all = matches!(session_statement, Some(Statement::Discard(sql::Discard::All)));
        let outcome = match session_statement {
            Some(Statement::Commit) => self.commit_block().await,
            // A cancel that came late for the last statement must not leave the client in its transaction.
            Some(Statement::Rollback) => self.execute_unguarded(parsed, parameters, client).await,
            _ if parsed.is_call() => Box::pin(self.call_for_client(parsed, parameters)).await,
            _ => match parsed.file_log() {
                Some(log) => Box::pin(self.load_with_file_log(parsed, log, client)).await,
                None => self.guard().run(pin!(self.execute_unguarded(parsed, parameters, client))).await,
            },
        };
        if let Some(open) = self.transaction.as_mut().filter(|_| !discards_all) {
            open.client_statements.ended += 1;
        }
        self.bound_memory = None;
        self.portal_view = None;
        outcome
    }

    pub(super) async fn execute_unguarded(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        if parsed.creates_materialized_view() {
            self.begin_statement(None)?;
            let view = self.view_for(parsed).await?;
            return Box::pin(self.run_restricted(self.current_role(), parsed, &[], view, client)).await;
        }
        let mut locking = self.locking_by_rows();
        let (statement, view) = loop {
            let before = self.before_attempt();
            let (mut statement, mut view) = self.resolve_locking(parsed, parameters, &mut locking).await?;
            if let Statement::Execute { name, arguments } = statement {
                let prepared = self.prepared.get(&name)?;
                let arguments = self.coerce_arguments(&name, &prepared.parameter_types, arguments, view.as_ref())?;
                let Some(parsed) = &prepared.statement else { return Ok(Outcome::Done(String::new())) };
                (statement, view) = self.resolve_locking(parsed, &arguments, &mut locking).await?;
                check_result_type(prepared.fields.as_ref(), self.fields_of(&statement).as_ref())?;
            }
            if let Some(view) = view.as_ref().filter(|view| !view.work.pending_checks.keys.is_empty()) {
                Box::pin(self.check_unlocked_keys_read_by(&statement, view)).await?;
            }
            match (statement, view) {
                (Statement::Write(write), Some(view)) if locking.may_run_again() => {
                    if let Some((outcome, _)) = Box::pin(self.try_to_write(write, view, &mut locking)).await? {
                        return Ok(outcome);
                    }
                }
                (Statement::Query(query), Some(view)) if locking.is_tentative() => {
                    if Box::pin(self.lock_selected_rows(&query, &view, &mut locking)).await? {
                        break (Statement::Query(query), Some(view));
                    }
                }
                resolved => break resolved,
            }
            self.forget_attempt(before);
        };
        if let Some((query, view)) = statement.query().zip(view.as_ref()).filter(|_| locking.may_select_changed_rows) {
            Box::pin(self.check_selected_rows(query, view)).await?;
        }
        match view {
            Some(view) if let Some((owner, rest)) = statement.as_owner() => {
                Box::pin(self.run_restricted(owner, &rest, &[], view, client)).await
            }
            Some(view) => match statement {
                Statement::Query(query) => self.select(query, view, parsed.is_read_on_demand).await,
                statement => self.run_on_tables(statement, view, client).await,
            },
            None => self.run_on_session(statement).await,
        }
    }

    /// The next rows of a result: at least one and at most `limit`, or `None` at its end.
    pub async fn fetch(&self, rows: &mut Rows, limit: usize) -> Result<Option<Batch>> {
        let Some(batch) = self.guard().run(rows.next_slice(limit, FETCH_BYTES)).await? else { return Ok(None) };
        self.shorten_tids(batch, &rows.fields).await.map(Some)
    }

    /// Binds a statement and takes its locks. The snapshot that it runs on is taken once it holds them, so an
    /// UPDATE that had to wait sees the work of the one that it waited for.
    pub(super) async fn resolve(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
    ) -> Result<(Statement, Option<ReadView>)> {
        self.resolve_locking(parsed, parameters, &mut Locking::default()).await
    }

    /// The same for a caller that can run a [tentative](Locking::is_tentative) statement.
    pub(super) async fn resolve_locking(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        locking: &mut Locking,
    ) -> Result<(Statement, Option<ReadView>)> {
        let mut portal_names = self.portal_names.take();
        let session_statement = parsed.as_session_statement();
        self.begin_statement(session_statement.as_ref())?;
        if let Some(statement) = session_statement {
            self.routines.check_allows(&statement)?;
            self.computed_ahead.note_statement(&statement);
            return Ok((statement, None));
        }
        let work_at_bind = self.portal_view.as_ref().map(|view| view.work.clone());
        let mut view = self.view_for(parsed).await?;
        let mut provisions = Provisions::default();
        let mut called: Option<Called> = None;
        // Those that were held when the view was taken.
        let mut locked: Option<HashSet<_>> = None;
        let mut awaited_keys = Default::default();
        let mut running = self.memory.begin_statement(true);
        loop {
            self.routines.scope.check_logs_are_the_same(&view.catalog)?;
            locking.share_iceberg_snapshots(&mut view);
            if let Some(called) = &mut called {
                for view in [&mut view, &mut called.view] {
                    view.defining_calls.clone_from(&called.defining_calls);
                    view.spilled_calls.clone_from(&called.spilled);
                }
            }
            self.portal_names = portal_names;
            let attempt = self.bind_again(parsed, &mut called, &view, parameters, &provisions);
            portal_names = self.portal_names.take();
            let (mut bound, memory) = match attempt {
                (_, Some(shortage)) => {
                    Box::pin(self.fetch_moments(&shortage, &mut view, called.is_none(), &mut provisions)).await?;
                    provisions.fetch(shortage, self.open_transaction()).await?;
                    // That may have begun the transaction, and once a call has been made no new view is taken.
                    view.txn = self.open_transaction().id();
                    continue;
                }
                (Err(error), None) if running.may_wait_after(&error) && self.feeding_with.is_none() => {
                    if Box::pin(running.wait_after(&error)).await {
                        continue;
                    }
                    return Err(error);
                }
                (bound, None) => {
                    if let Some(called) = called.as_mut().filter(|called| called.unneeded.has_any()) {
                        let mut view = view.clone();
                        provisions.add_moments_to(&mut view);
                        let bound = bound.as_ref().ok().map(|(bound, _)| bound);
                        if let Some(parsed) =
                            Box::pin(self.take_back_needed_call(&mut called.unneeded, bound, &view)).await?
                        {
                            called.parsed = parsed;
                            continue;
                        }
                    }
                    bound.inspect_err(|_| self.computed_ahead.note_failure_to_bind())?
                }
            };
            self.routines.check_allows_bound(&bound)?;
            if bound.has_volatile_constant && self.routines.scope.is_for_rows {
                return Err(SqlError::unsupported("a volatile count in a function that is called for each row"));
            }
            self.routines.draws += u64::from(bound.has_volatile_constant);
            pg_settings::order_reads(&mut bound.statement)?;
            if bound.locks_rows {
                if self.routines.scope.callers_view.is_some() {
                    return Err(SqlError::unsupported("FOR UPDATE or FOR SHARE in a function that is not volatile"));
                }
                if view.as_of.is_some() {
                    let message = "cannot execute SELECT FOR UPDATE while ledgerline.as_of is set";
                    return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
                }
                // No other session can see or change a temporary table.
                if !bound.locks.iter().all(|(table, _)| self.temp_schema.holds(*table, &view.catalog)) {
                    let is_simple = || match &bound.statement {
                        Statement::Query(query) | Statement::Declare { query, .. } => {
                            bound.call.is_none() && sql::search_for_locked_rows(query).is_some()
                        }
                        _ => false,
                    };
                    self.open_transaction().check_may_lock_rows(is_simple)?;
                    locking.may_select_changed_rows = self.open_transaction().has_fixed_snapshot();
                }
            }
            let needs_locks = self.check_writable(&bound.statement, &view)? || !bound.locks.is_empty();
            if view.txn.is_none() && !view.work.catalog.is_empty() {
                Box::pin(self.begin_for_setval(&bound.statement, &mut view)).await?;
            }
            if called.as_ref().is_some_and(|called| called.is_final && called.locks != bound.locks) {
                return Err(SqlError::unsupported("a function that changes what the names of its caller mean"));
            }
            if locking.escalate_for(&bound) {
                locked = None;
            }
            let has_locks = locked.as_ref().is_some_and(|locked| bound.locks.iter().all(|lock| locked.contains(lock)));
            if needs_locks && !has_locks {
                if let Some(vacancy) = &bound.vacancy {
                    Box::pin(self.await_vacancy(vacancy, view.catalog.roles())).await?;
                }
                self.handle.activity().waits_for_lock = true;
                let is_latest = Box::pin(self.lock_tables(&bound, &view, locking)).await?;
                self.handle.activity().waits_for_lock = false;
                locked.get_or_insert_default().extend(bound.locks.iter().copied());
                if self.open_transaction().has_fixed_snapshot() {
                    let parsed = called.as_ref().map_or(parsed, |called| &called.parsed);
                    let binding = (parsed, Parameters::Values(parameters), &provisions);
                    Box::pin(self.check_definitions_are_current(binding, &bound, &view)).await?;
                }
                let bound_in = view.catalog.clone();
                if !(is_latest && view.is_fresh && work_at_bind.is_none()) {
                    view = self.view_for(parsed).await?;
                }
                // A function that is not volatile has its caller's view, which may be from before any lock.
                view.txn = self.open_transaction().id();
                // A portal does not see what its transaction has written since its Bind.
                if let (Some(work), Statement::Query(_)) = (&work_at_bind, &bound.statement)
                    && !Arc::ptr_eq(work, &view.work)
                {
                    view = self.open_transaction().view_with(work).await?;
                }
                // The results of calls are from before these locks, so the calls are made again.
                if called.take().is_some() || bound_in != view.catalog {
                    continue;
                }
            }
            if Box::pin(self.await_proposed_keys(&bound.statement, &view, locking, &mut awaited_keys)).await? {
                view = self.view_for(parsed).await?;
                called = called.filter(|called| called.is_final).map(|called| Called { view: view.clone(), ..called });
                continue;
            }
            if let Some(mut call) = bound.call.take() {
                let settings = self.settings.clone();
                let called = called.get_or_insert_with(|| Called {
                    // Its literals keep their values, though a call may change the time zone.
                    parsed: parsed.clone().prepared_in(&self.context),
                    settings,
                    locks: Vec::new(),
                    view: view.clone(),
                    defining_calls: view.defining_calls.clone(),
                    spilled: view.spilled_calls.clone(),
                    is_final: false,
                    raised: Vec::new(),
                    settings_read: Default::default(),
                    reads: Default::default(),
                    unneeded: UnneededCalls::default(),
                    memory: Vec::new(),
                });
                called.locks = std::mem::take(&mut bound.locks);
                if let Some(values) = call.earlier_values.take() {
                    let row = Box::pin(self.arguments(values.query.clone(), &called.view)).await?;
                    called.memory.push(self.memory.require(row.iter().map(Value::heap_bytes).sum())?);
                    called.parsed.add_earlier_values(values, row);
                    continue;
                }
                view = Box::pin(self.make_calls(*call, &mut bound, called, view)).await?;
                continue;
            }
            locking.share_iceberg_snapshots(&mut view);
            super::later_rows::check_reads(&bound.statement, &view)?;
            provisions.add_moments_to(&mut view);
            Box::pin(self.continue_sequences(&bound.continued_sequences)).await?;
            if let Some(table) = &bound.frozen {
                self.open_transaction().check_may_freeze(table)?;
            }
            self.settings_read_early = std::mem::take(&mut bound.settings_read_early);
            let (settings_read, reads) = called.map(|called| (called.settings_read, called.reads)).unwrap_or_default();
            self.settings_read_early.extend(settings_read);
            Box::pin(self.make_setting_calls(&mut bound, &view)).await?;
            self.note_calls(&bound, reads, &view)?;
            self.notices.extend(bound.notices);
            self.bound_memory = Some(Arc::new(memory));
            self.open_transaction().dropped_at_commit.extend(bound.dropped_at_commit);
            return Ok((bound.statement, Some(view)));
        }
    }

    fn bind_again(
        &mut self,
        parsed: &Parsed,
        called: &mut Option<Called>,
        view: &ReadView,
        parameters: &[(Value, Type)],
        provisions: &Provisions,
    ) -> (Result<(Bound, Reservation)>, Option<Shortage>) {
        let parameters = Parameters::Values(parameters);
        let Some(called) = called else { return self.bind(parsed, view, parameters, provisions) };
        std::mem::swap(&mut self.settings, &mut called.settings);
        let bound = self.bind_with(&called.settings, &called.parsed, view, parameters, provisions);
        std::mem::swap(&mut self.settings, &mut called.settings);
        bound
    }

    pub(super) fn begin_statement(&mut self, statement: Option<&Statement>) -> Result<()> {
        self.context = self.next_context();
        self.settings_in_use.clear();
        self.settings_read_early.clear();
        if self.transaction.is_none() {
            // A procedure's transactions are all one statement to its client.
            if !self.routines.is_running() {
                self.kept_work.forget_exports();
                if !self.script_has_several {
                    self.kept_work.end_request();
                }
            }
            let leader = self.leader.clone();
            self.transaction = Some(Transaction::begin(
                leader,
                self.database_id,
                &self.own_sequences,
                &self.settings,
                &self.memory,
                self.context.transaction_start,
            ));
            self.handle.activity().transaction_start = Some(self.context.transaction_start);
        }
        if self.open_transaction().has_failed
            && !matches!(statement, Some(Statement::Rollback | Statement::RollbackTo(_)))
        {
            return Err(transaction_has_failed());
        }
        if matches!(statement, Some(Statement::Rollback)) { Ok(()) } else { self.advisory.check_may_be_held() }
    }

    pub(super) async fn view_for(&mut self, statement: &Parsed) -> Result<ReadView> {
        self.advisory.check_are_held().await?;
        if let Some(view) = self.portal_view.take() {
            return Ok(view);
        }
        if let Some(view) = &self.routines.scope.callers_view {
            return Ok(view.clone());
        }
        let view = self.open_transaction().view_for(statement).await?;
        // The snapshot may have waited out an election.
        self.advisory.check_are_held().await?;
        self.handle.activity().lock_holder = self.advisory.holder();
        self.temp_schema.check_not_lost(&view.snapshot.catalog().within(self.database_id))?;
        self.at_sessions_moment(view).await
    }

    /// If there is a shortage, the result was made with placeholders.
    pub(super) fn bind(
        &self,
        parsed: &Parsed,
        view: &ReadView,
        parameters: Parameters,
        provisions: &Provisions,
    ) -> (Result<(Bound, Reservation)>, Option<Shortage>) {
        self.bind_with(&self.settings, parsed, view, parameters, provisions)
    }

    fn bind_with(
        &self,
        present: &Settings,
        parsed: &Parsed,
        view: &ReadView,
        parameters: Parameters,
        provisions: &Provisions,
    ) -> (Result<(Bound, Reservation)>, Option<Shortage>) {
        let txn = self.transaction.as_ref().and_then(Transaction::id);
        let mut shortage = None;
        let bound = self.memory.reservation().weigh(|| {
            let supply = provisions.supply(txn);
            let context = self.context_at(view);
            let environment = Environment { session: self, supply, view, context, present };
            let bound = sql::bind(parsed, &environment, parameters);
            shortage = environment.supply.shortage();
            bound
        });
        (bound, shortage)
    }

    /// Whether the statement writes, having checked that it may.
    fn check_writable(&mut self, statement: &Statement, view: &ReadView) -> Result<bool> {
        let is_own = |table: ObjectId| self.temp_schema.holds(table, &view.catalog);
        let verb = match statement {
            // A read-only transaction may change the rows of its session's temporary tables.
            Statement::Write(write)
                if write.changes.is_empty()
                    && is_own(write.table.id)
                    && write.targets.iter().all(|target| is_own(target.table.id)) =>
            {
                return Ok(true);
            }
            Statement::Write(sql::Write { verb: sql::WriteVerb::CopyOut, .. }) => return Ok(false),
            Statement::Write(write) => verb_name(&write.verb),
            Statement::Define { tag, .. } => tag,
            Statement::Refresh { .. } => verb_name(&sql::WriteVerb::Refresh),
            Statement::Reshape(reshape) => reshape.tag,
            Statement::Reorganize(reorganize) => reorganize.tag,
            Statement::CloneTable(clone) => clone.tag,
            Statement::Subscription(statement) => statement.tag(),
            Statement::Cluster { changes, .. } if !changes.is_empty() => "CLUSTER",
            Statement::Explain { statement, analyze: true, .. } => return self.check_writable(statement, view),
            _ => return Ok(false),
        };
        self.command = verb;
        if self.is_read_only() || view.as_of.is_some() {
            let message = format!("cannot execute {verb} in a read-only transaction");
            let error = SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message);
            return Err(match (self.leader.is_read_only(), self.leader.followed()) {
                (_, Some(_)) => error.detail("The cluster follows another's archive, until it is promoted."),
                (true, None) => error.detail("Another cluster has been promoted in this one's place."),
                (false, None) => error,
            });
        }
        if self.open_transaction().isolation == sql::Isolation::Serializable {
            return Err(SqlError::unsupported(format_args!("{verb} in a SERIALIZABLE transaction"))
                .hint("Only a transaction that reads can be SERIALIZABLE. Use REPEATABLE READ."));
        }
        Ok(true)
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| transaction.read_only)
            || self.is_in_the_past()
            || self.leader.is_read_only()
    }

    pub(super) async fn take_locks(&mut self, locks: &[(ObjectId, LockMode)]) -> Result<()> {
        loop {
            match self.take_locks_once(locks).await {
                Err(error) if self.open_transaction().spare_key_locks_after(&error) => {}
                outcome => return outcome,
            }
        }
    }

    /// After 40P01, the caller is to give up the key locks that it can spare, and to begin again.
    pub(super) async fn take_locks_once(&mut self, locks: &[(ObjectId, LockMode)]) -> Result<()> {
        let timeout = self.settings.timeout("lock_timeout");
        self.handle.set_writing(true);
        let txn = self.open_transaction().writer().await?.id();
        self.handle.activity().writer = Some(txn);
        self.update_sequences_of_running_queries();
        let transaction = self.transaction.as_mut().expect("a statement has begun");
        let spare = transaction.conflict_locks.spare();
        let writer = transaction.writer().await?;
        self.advisory.pair_with(writer).await?;
        for &(object, mode) in locks {
            if !writer.lock_sparing(object.into(), mode, timeout, &spare).await? {
                return Err(lock_timed_out());
            }
        }
        Ok(())
    }

    fn coerce_arguments(
        &self,
        name: &str,
        types: &[Type],
        arguments: Vec<(Value, Type)>,
        view: Option<&ReadView>,
    ) -> Result<Vec<(Value, Type)>> {
        if types.len() != arguments.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        let context = expr::Context { enums: view.and_then(|view| view.catalog.enums()), ..self.context.clone() };
        let coerce = |((value, from), &to)| {
            let coerced = expr::coerce(expr::Expr::Literal(value, from), to, expr::Coercion::Assignment)?;
            Ok((self.memory.guarded(|| expr::evaluate_constant(&coerced, &context))?, coerced.ty()))
        };
        arguments.into_iter().zip(types).map(coerce).collect()
    }

    /// The context of a statement that runs on this view.
    pub(super) fn context_at(&self, view: &ReadView) -> expr::Context {
        let context = self.system_context_at(view);
        if view.catalog.routines().next().is_none() {
            return context;
        }
        let facts = self.facts_at(view, &context);
        plpgsql::with_routines(context, facts, self.routines.runtime.clone(), view.spilled_calls.clone())
    }

    pub(super) fn facts_at(&self, view: &ReadView, context: &expr::Context) -> plpgsql::SessionFacts {
        let provisions = Provisions::default();
        let supply = provisions.supply(None);
        plpgsql::SessionFacts::of(
            &Environment { session: self, supply, view, context: context.clone(), present: &self.settings },
            self.settings.of_plpgsql(),
        )
    }

    /// A context in which only the system's own functions can be called.
    pub(super) fn system_context_at(&self, view: &ReadView) -> expr::Context {
        let snapshot = self.system_snapshot(view);
        let history = self.history_calls(snapshot.asker.search_path.clone());
        let latest = view.defining_calls.as_ref().map_or(view, |calls| &calls.after_all);
        let watcher =
            Watcher::new(self.warehouse.monitor.clone(), latest.clone(), self.current_role(), self.handle().pid);
        let in_use = self.settings_in_use.iter().map(|&name| name.to_owned());
        let in_use = in_use.chain(self.settings_read_early.iter().cloned()).collect();
        let reads = self.setting_reads.clone();
        let settings = StatementSettings::new(self.settings.clone(), in_use, reads, self.assignments.clone(), |name| {
            self.show(name).ok()
        });
        let layout_change = (!self.is_in_block()).then(|| self.layout_change.clone());
        let exports = self.transaction.as_ref().and_then(Transaction::exports);
        let dispatcher = self.warehouse.dispatcher.clone();
        let live = Live { settings, watcher, history, layout_change, exports, dispatcher, memory: self.memory.clone() };
        let mut registry = Registry::new(snapshot, live, MODULES);
        if let Some(calls) = &view.defining_calls {
            registry = registry.amid_calls(calls.before_each.clone(), self.system_snapshot(latest));
        }
        expr::Context { system: Some(Arc::new(registry)), enums: latest.catalog.enums(), ..self.context().clone() }
    }

    fn system_snapshot(&self, view: &ReadView) -> Snapshot {
        let role = self.current_role();
        let asker = Asker {
            role,
            database: self.database.clone(),
            search_path: self.settings.search_path(&view.catalog.roles().name_of(role), self.temp_schema.name()),
            temp_schema: self.temp_schema.name().to_owned(),
            time_zone: self.settings.text("timezone").to_owned(),
            now: self.context.transaction_start,
        };
        Snapshot::new(view.catalog.clone(), asker, &LISTING)
    }

    /// Carries out what `set_config` has asked for, in the open transaction.
    pub(super) async fn adopt_assignments(&mut self) -> Result<()> {
        let assignments = std::mem::take(&mut *self.assignments.lock());
        for Assignment { name, value, is_local } in assignments {
            self.set(&name, value.as_deref(), is_local).await?;
        }
        Ok(())
    }
}
