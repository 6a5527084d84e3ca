//! One client's state, and the path from a parsed statement to one that is bound, locked and has its snapshot.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use memory::{Account, Reservation};
use model::catalog::{CatalogChange, changed_meanwhile};
use model::{Batch, LockMode, ObjectId, Result, SqlError, SqlState, Term, Type, Value};
use sql::{Bound, Parameters, Parsed, Statement};

use crate::environment::Environment;
use crate::interrupt::{Guard, Handle};
use crate::pg_settings::Assignments;
use crate::rows::{Fields, Rows};
use crate::settings::Settings;
use crate::transaction::{Transaction, View};
use crate::{CopySource, Login, Outcome, Warehouse};

/// What anything that a session keeps by name takes, however small it is.
pub const ENTRY_BYTES: usize = 1 << 10;

/// So much of a result is spelt out for the client at a time.
const SPELLED_BYTES: usize = 64 << 10;

pub struct Session {
    pub(crate) warehouse: Arc<Warehouse>,
    /// For all that the client makes this process hold, outside the executor.
    pub(crate) memory: Account,
    /// For the syntax trees that are being run. A PREPARE among them keeps them.
    pub(crate) script_memory: Weak<Reservation>,
    /// For the statement that was just bound, until whatever runs it takes this along.
    pub(crate) bound_memory: Option<Arc<Reservation>>,
    pub(crate) database: String,
    pub(crate) temp_schema: String,
    pub(crate) settings: Settings,
    /// What calls of `set_config` have asked for, and it has not yet done.
    pub(crate) assignments: Assignments,
    pub(crate) transaction: Option<Transaction>,
    /// Shared by the protocol's Parse and SQL's PREPARE, as in PostgreSQL.
    pub(crate) prepared: HashMap<String, Arc<Prepared>>,
    pub(crate) cursors: HashMap<String, Cursor>,
    pub(crate) notices: Vec<SqlError>,
    /// Rises as each transaction ends.
    transactions_ended: u64,
    pub(crate) savepoints_made: u64,
    /// The term in which it made its temporary schema, or tried to.
    temp_tables_since: Option<Term>,
    context: expr::Context,
    handle: Arc<Handle>,
    guard: Guard,
}

pub(crate) struct Cursor {
    pub rows: Rows,
    /// For one declared WITH HOLD, the transaction that must commit for it to outlive that transaction.
    pub held_since: Option<u64>,
    /// Going back to any of these closes it.
    pub savepoints_before: u64,
    pub _memory: Reservation,
}

pub struct Prepared {
    /// `None` for an empty query string.
    pub statement: Option<Parsed>,
    pub parameter_types: Vec<Type>,
    /// `None` if it returns no rows.
    pub fields: Option<Fields>,
    /// As `pg_stat_activity` shows it.
    pub(crate) text: Arc<str>,
    _memory: (Option<Arc<Reservation>>, Reservation),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Idle,
    InTransaction,
    Failed,
}

impl Session {
    pub async fn open(
        warehouse: Arc<Warehouse>,
        login: &Login,
        database: String,
        settings: &[(String, String)],
    ) -> Result<Self> {
        let leader = warehouse.leader().await?;
        let role = login.role_in(leader.snapshot().await?.catalog())?.clone();
        let settings = Settings::at_startup(&role, settings)?;
        warehouse.tidy_once_a_term(&leader);
        let handle = warehouse.register(&role)?;
        handle.activity().database = database.as_str().into();
        Ok(Session {
            temp_schema: crate::temporary::schema_name(handle.pid),
            guard: handle.arm(None),
            memory: warehouse.broker.client_account(),
            script_memory: Weak::new(),
            bound_memory: None,
            warehouse,
            database,
            settings,
            handle,
            assignments: Assignments::default(),
            transaction: None,
            prepared: HashMap::new(),
            cursors: HashMap::new(),
            notices: Vec::new(),
            transactions_ended: 0,
            savepoints_made: 0,
            temp_tables_since: None,
            context: expr::Context::default(),
        })
    }

    pub fn handle(&self) -> &Arc<Handle> {
        &self.handle
    }

    pub fn memory(&self) -> &Account {
        &self.memory
    }

    /// The time zone and clock of the statement that is running.
    pub fn context(&self) -> &expr::Context {
        &self.context
    }

    /// The same for a statement that would start now.
    pub fn next_context(&self) -> expr::Context {
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64);
        let transaction_start = self.transaction.as_ref().map_or(now, |transaction| transaction.started);
        expr::Context {
            time_zone: self.settings.text("timezone").to_owned(),
            transaction_start,
            statement_start: now,
            ..expr::Context::default()
        }
    }

    pub fn status(&self) -> Status {
        match &self.transaction {
            Some(transaction) if transaction.has_failed => Status::Failed,
            Some(transaction) if transaction.is_explicit => Status::InTransaction,
            _ => Status::Idle,
        }
    }

    /// How long the session may now wait for its client's next message, if there is a limit.
    pub fn idle_timeout(&self) -> Option<std::time::Duration> {
        self.settings.timeout("idle_in_transaction_session_timeout").filter(|_| self.status() != Status::Idle)
    }

    /// A portal lasts only as long as this stays the same.
    pub fn transactions_ended(&self) -> u64 {
        self.transactions_ended
    }

    pub fn take_notices(&mut self) -> Vec<SqlError> {
        std::mem::take(&mut self.notices)
    }

    /// The settings of which the client is told unasked.
    pub fn reported_settings(&self) -> impl Iterator<Item = (&'static str, &str)> {
        self.settings.reported()
    }

    /// The protocol's Parse. The unnamed statement is replaced without complaint.
    pub async fn prepare(&mut self, name: &str, sql: &str, types: &[Type]) -> Result<()> {
        self.prepared.remove("");
        self.adopt_assignments().await?;
        let mut script = self.parse(sql).await?;
        if script.statements.len() > 1 {
            return Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        self.arm();
        self.guard().run(self.prepare_parsed(name, script.statements.pop(), types)).await
    }

    pub(crate) async fn prepare_parsed(&mut self, name: &str, statement: Option<Parsed>, types: &[Type]) -> Result<()> {
        if self.prepared.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        let (parameter_types, fields) = match statement.as_ref().map(|parsed| (parsed, parsed.as_session_statement())) {
            None => (types.to_vec(), None),
            Some((_, Some(statement))) => (types.to_vec(), self.fields_of(&statement)),
            Some((parsed, None)) => {
                self.begin_statement(None).await?;
                let view = self.view_for(parsed).await?;
                let (bound, _memory) = self.bind(parsed, &view, Parameters::Types(types))?;
                (bound.parameter_types, self.fields_of(&bound.statement))
            }
        };
        let names = fields.iter().flatten().map(|field| field.name.len() + size_of_val(field));
        let text = self.handle.activity().text.clone();
        let description = self
            .memory
            .require(ENTRY_BYTES + name.len() + text.len() + size_of_val(&*parameter_types) + names.sum::<usize>())?;
        let _memory = (self.script_memory.upgrade(), description);
        self.prepared.insert(name.to_owned(), Arc::new(Prepared { statement, parameter_types, fields, text, _memory }));
        Ok(())
    }

    pub fn prepared(&self, name: &str) -> Result<Arc<Prepared>> {
        self.prepared.get(name).cloned().ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, format!("prepared statement \"{name}\" does not exist"))
        })
    }

    pub fn cursor_fields(&self, name: &str) -> Option<Fields> {
        Some(self.cursors.get(name)?.rows.fields.clone())
    }

    pub fn deallocate(&mut self, name: &str) {
        self.prepared.remove(name);
    }

    /// Starts the clock of `statement_timeout`, and begins to listen for a cancel.
    pub fn arm(&mut self) {
        self.guard = self.handle.arm(self.settings.timeout("statement_timeout"));
    }

    pub(crate) fn guard(&self) -> Guard {
        self.guard.clone()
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
        self.arm();
        self.handle.activity().copy = None;
        let outcome = match parsed.as_session_statement() {
            Some(Statement::Commit) => self.commit_block().await,
            // A cancel that came late for the last statement must not leave the client in its transaction.
            Some(Statement::Rollback) => self.execute_unguarded(parsed, parameters, client).await,
            _ => self.guard().run(self.execute_unguarded(parsed, parameters, client)).await,
        };
        self.bound_memory = None;
        outcome
    }

    async fn execute_unguarded(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        let (mut statement, mut view) = self.resolve(parsed, parameters).await?;
        if let Statement::Execute { name, arguments } = statement {
            let prepared = self.prepared(&name)?;
            let arguments = self.coerce_arguments(&name, &prepared.parameter_types, arguments)?;
            let Some(parsed) = &prepared.statement else { return Ok(Outcome::Done(String::new())) };
            (statement, view) = self.resolve(parsed, &arguments).await?;
            let shape =
                |fields: &Fields| fields.iter().map(|field| (field.name.clone(), field.ty.oid())).collect::<Vec<_>>();
            if prepared.fields.as_ref().map(shape) != self.fields_of(&statement).as_ref().map(shape) {
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, "cached plan must not change result type"));
            }
        }
        match view {
            Some(view) => self.run_on_tables(statement, view, client).await,
            None => self.run_on_session(statement).await,
        }
    }

    /// The next rows of a result: at least one and at most `limit`, or `None` at its end.
    pub async fn fetch(&self, rows: &mut Rows, limit: usize) -> Result<Option<Batch>> {
        self.guard().run(rows.next_slice(limit, SPELLED_BYTES)).await
    }

    async fn begin_statement(&mut self, statement: Option<&Statement>) -> Result<()> {
        self.context = self.next_context();
        if self.transaction.is_none() {
            let leader = self.warehouse.leader().await?;
            self.transaction = Some(Transaction::begin(leader, &self.settings, self.context.transaction_start));
            self.handle.activity().transaction_start = Some(self.context.transaction_start);
        }
        if self.open_transaction().has_failed
            && !matches!(statement, Some(Statement::Rollback | Statement::RollbackTo(_)))
        {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    pub(crate) fn open_transaction(&mut self) -> &mut Transaction {
        self.transaction.as_mut().expect("a statement has begun")
    }

    async fn view_for(&mut self, statement: &Parsed) -> Result<View> {
        let view = self.open_transaction().view_for(statement).await?;
        // Another leader drops them. Were the session to go on, their names might find permanent tables.
        let has_outlived_term = self.temp_tables_since.is_some_and(|term| term != view.leader.term());
        if has_outlived_term && !view.catalog.has_schema(&self.temp_schema) {
            let message = "terminating connection because its temporary tables were lost in a failover";
            return Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, message).hint("Connect again."));
        }
        Ok(view)
    }

    fn bind(&self, parsed: &Parsed, view: &View, parameters: Parameters) -> Result<(Bound, Reservation)> {
        let transaction = self.transaction.as_ref().expect("a statement has begun");
        self.memory.reservation().weigh(|| {
            sql::bind(
                parsed,
                &Environment { session: self, transaction, view, context: self.context_at(view) },
                parameters,
            )
        })
    }

    /// Binds a statement and takes its locks. The snapshot that it runs on is taken once it holds them, so an
    /// UPDATE that had to wait sees the work of the one that it waited for.
    async fn resolve(&mut self, parsed: &Parsed, parameters: &[(Value, Type)]) -> Result<(Statement, Option<View>)> {
        let session_statement = parsed.as_session_statement();
        self.begin_statement(session_statement.as_ref()).await?;
        if let Some(statement) = session_statement {
            return Ok((statement, None));
        }
        let mut view = self.view_for(parsed).await?;
        loop {
            let (mut bound, memory) = self.bind(parsed, &view, Parameters::Values(parameters))?;
            crate::pg_settings::order_reads(&mut bound.statement)?;
            if self.check_writable(&bound.statement, &view)? || !bound.locks.is_empty() {
                self.handle.activity().waits_for_lock = true;
                self.lock(&bound.locks, &view).await?;
                self.handle.activity().waits_for_lock = false;
                let bound_in = std::mem::replace(&mut view, self.view_for(parsed).await?).catalog;
                if bound_in != view.catalog {
                    continue;
                }
            }
            self.notices.extend(bound.notices);
            self.bound_memory = Some(Arc::new(memory));
            self.open_transaction().dropped_at_commit.extend(bound.dropped_at_commit);
            return Ok((bound.statement, Some(view)));
        }
    }

    /// Whether the statement writes, having checked that it may.
    fn check_writable(&mut self, statement: &Statement, view: &View) -> Result<bool> {
        let is_own = |table: ObjectId| view.catalog.get(table).is_some_and(|it| it.name().schema == self.temp_schema);
        let verb = match statement {
            // A read-only transaction may change the rows of its session's temporary tables.
            Statement::Write(write) if write.changes.is_empty() && is_own(write.table.id) => return Ok(true),
            Statement::Write(write) => crate::statements::verb_name(&write.verb),
            Statement::Define { tag, .. } => tag,
            Statement::Explain { statement, analyze: true, .. } => return self.check_writable(statement, view),
            _ => return Ok(false),
        };
        if self.open_transaction().read_only {
            let message = format!("cannot execute {verb} in a read-only transaction");
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(true)
    }

    async fn lock(&mut self, locks: &[(ObjectId, LockMode)], view: &View) -> Result<()> {
        let patience = self.settings.timeout("lock_timeout").unwrap_or(std::time::Duration::MAX);
        self.handle.set_writing(true);
        let transaction = &*self.open_transaction();
        let writer = transaction.writer();
        writer.wait_out_drain().await;
        for &(object, mode) in locks {
            let timed_out = |_| SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
            tokio::time::timeout(patience, writer.lock(object, mode)).await.map_err(timed_out)??;
        }
        // An old snapshot may show a definition that is gone, and rows written to it would break the new one's rules.
        if transaction.has_fixed_snapshot() {
            let (then, now) = (view.snapshot.catalog(), transaction.leader.snapshot().await?);
            if locks.iter().any(|&(object, _)| then.get(object) != now.catalog().get(object)) {
                return Err(changed_meanwhile());
            }
        }
        Ok(())
    }

    fn coerce_arguments(
        &self,
        name: &str,
        types: &[Type],
        arguments: Vec<(Value, Type)>,
    ) -> Result<Vec<(Value, Type)>> {
        if types.len() != arguments.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        let coerce = |((value, from), &to)| {
            let coerced = expr::coerce(expr::Expr::Literal(value, from), to, expr::Coercion::Assignment)?;
            Ok((expr::evaluate_constant(&coerced, &self.context)?, coerced.ty()))
        };
        arguments.into_iter().zip(types).map(coerce).collect()
    }

    /// Ends a query string, or a run of protocol messages: commits its transaction unless BEGIN claimed it.
    pub async fn sync(&mut self) -> Result<()> {
        self.adopt_assignments().await?;
        if self.transaction.as_ref().is_some_and(|transaction| !transaction.is_explicit) {
            self.commit().await
        } else {
            Ok(())
        }
    }

    /// A statement has failed.
    pub fn fail(&mut self) {
        self.assignments = Assignments::default();
        match &mut self.transaction {
            Some(transaction) if transaction.is_explicit => transaction.fail(),
            _ => self.roll_back(),
        }
    }

    async fn commit_block(&mut self) -> Result<Outcome> {
        match self.status() {
            Status::Failed => {
                self.roll_back();
                return Ok(Outcome::Done("ROLLBACK".to_owned()));
            }
            Status::Idle => self.warn_no_transaction(),
            Status::InTransaction => {}
        }
        self.commit().await.map(|()| Outcome::Done("COMMIT".to_owned()))
    }

    async fn commit(&mut self) -> Result<()> {
        let Some(mut transaction) = self.transaction.take() else { return Ok(()) };
        let is_temp_schema = |change: &CatalogChange| matches!(change, CatalogChange::CreateSchema { name, .. } if *name == self.temp_schema);
        if transaction.work.catalog.iter().any(is_temp_schema) {
            self.temp_tables_since = Some(transaction.leader.term());
        }
        let settings_before = transaction.settings_before.take();
        let outcome = transaction.commit(&self.warehouse).await;
        self.end_transaction(outcome.is_ok(), settings_before);
        outcome
    }

    pub fn roll_back(&mut self) {
        if let Some(transaction) = self.transaction.take() {
            self.end_transaction(false, transaction.settings_before);
        }
    }

    fn end_transaction(&mut self, committed: bool, settings_before: Option<Settings>) {
        if let Some(settings) = settings_before.filter(|_| !committed) {
            self.settings = settings;
        }
        self.settings.end_transaction();
        // A statement that was abandoned may still be running.
        self.assignments = Assignments::default();
        self.handle.set_writing(false);
        self.handle.activity().transaction_start = None;
        let this = self.transactions_ended;
        self.cursors.retain(|_, cursor| cursor.held_since.is_some_and(|since| committed || since < this));
        self.transactions_ended += 1;
    }

    pub(crate) fn warn_no_transaction(&mut self) {
        self.notices.push(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
    }

    pub(crate) async fn drop_temp_tables(&mut self) -> Result<()> {
        if self.temp_tables_since.is_some() {
            crate::temporary::drop_schemas(&self.warehouse.leader().await?, |schema| schema == self.temp_schema)
                .await?;
            // If the wait for a lock was cancelled, they are still to be dropped when the session ends.
            self.temp_tables_since = None;
        }
        Ok(())
    }

    /// Rolls back whatever is open, and drops the session's temporary tables.
    pub async fn close(mut self) {
        self.roll_back();
        if let Err(error) = self.drop_temp_tables().await {
            tracing::info!(%error, "temporary tables are left for the next leader to drop");
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.warehouse.unregister(self.handle.pid);
    }
}
