//! One client's state. Its methods are grouped by the step of a statement's life that they carry out:
//!
//! | Module | Step |
//! |---|---|
//! | `execute` | parses a statement, takes its snapshot, binds it and takes its locks |
//! | `definitions` | makes sure that an old snapshot's catalog still holds for a write |
//! | `environment` | answers the binder's questions |
//! | `statements` | does what each kind of statement says |
//! | `attempts`, `row_locks` | run a write, lock its rows, and decide whether it must run again |
//! | `routines` | runs functions and procedures, whose statements go through the same steps |
//! | `unneeded_calls` | puts off a call that takes long or reports, until a row is known to need it |
//! | `frames` | runs a function, a REFRESH or a check as the right role, with the right settings |
//! | `portals` | runs the protocol's portals as of their Bind |
//! | `explain`, `advisory_calls` | do so for EXPLAIN, and for a SELECT that takes or frees advisory locks |
//! | `keys`, `hints` | check keys once rows have been written |
//! | `sequences` | keeps running queries on the transaction's own counters |
//! | `reshape` | checks or rewrites the rows of a table that is altered |
//! | `later_rows` | keeps an old snapshot from reading the later rows that a rewrite has copied |
//! | `roles` | brings changes to roles up to date before they commit |
//! | `databases` | waits for the sessions of a database that is to be dropped or renamed |
//! | `tids` | gives the client `ctid`s that it can hold |
//! | `recording`, `audit` | write the history and the audit |
//! | `own_commits` | decides whether a statement may commit apart from its transaction |
//! | `commit` | ends the transaction |

mod advisory_calls;
mod attempts;
mod audit;
mod commit;
mod computed_ahead;
mod control;
mod databases;
mod definitions;
mod enums;
mod environment;
mod error_logs;
mod execute;
mod explain;
mod external;
mod feeds;
mod file_aliases;
mod file_log;
mod file_log_adoption;
mod file_log_lookup;
mod first_calls;
mod foreign_keys;
mod frames;
mod hints;
mod history;
mod keys;
mod later_rows;
mod on_demand;
mod own_commits;
mod portals;
mod proposed_keys;
mod recording;
mod rejects;
mod reorganize;
mod reshape;
mod resource_groups;
mod roles;
mod routines;
mod row_locks;
mod sequences;
mod setting_calls;
mod statements;
mod subscriptions;
mod takeovers;
mod tids;
mod unlocked_keys;
mod unneeded_calls;

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use dispatch::{CurrentValues, KeptPlans, OwnSequences, ReadView};
use leader::{Dependence, LeaderHandle, Seat};
use memory::{Account, Reservation};
use model::{Result, RoleId, SqlError, TxnId};
use monitor::{Guard, Handle, TransactionStatus as Status};

pub use self::feeds::Fed;
use crate::advisory::AdvisoryLocks;
use crate::client_encoding::ClientEncoding;
use crate::cursors::{Cursors, Names};
use crate::kept_work::KeptWork;
use crate::login::Login;
use crate::pending_audit::PendingAudit;
use crate::prepared::{Prepared, PreparedStatements};
use crate::routine_scope::Routines;
use crate::settings::Settings;
use crate::shown_tids::ShownTids;
use crate::statement_record::Recording;
use crate::system_views::history::PendingHistoryRequests;
use crate::system_views::layout::PendingLayoutChange;
use crate::system_views::pg_settings::Assignments;
use crate::temporary::TempSchema;
use crate::transaction::Transaction;
use crate::warehouse::Warehouse;

/// The least memory that is charged for a prepared statement, cursor, portal or savepoint.
pub const ENTRY_BYTES: usize = 1 << 10;

pub struct Session {
    warehouse: Arc<Warehouse>,
    leader: LeaderHandle,
    /// Accounts for all that the client makes this process hold, outside the executor.
    memory: Account,
    /// Accounts for the syntax trees that are being run. A PREPARE among them keeps them.
    script_memory: Weak<Reservation>,
    /// Its turn in the parse queue, if it is long.
    script_turn: Weak<tokio::sync::OwnedSemaphorePermit>,
    /// Whether the query string that is running has several statements.
    script_has_several: bool,
    /// Accounts for the statement that was just bound, until whatever runs it takes the reservation over.
    bound_memory: Option<Arc<Reservation>>,
    /// The sponsor of the role that logged in.
    sponsor: Option<model::RoleId>,
    database: String,
    database_id: model::ObjectId,
    temp_schema: TempSchema,
    settings: Settings,
    /// The changes that `set_config` has asked for, and that the session has not yet made.
    assignments: Assignments,
    /// The settings that the statement relies on, and would not see a change of.
    settings_in_use: Vec<&'static str>,
    /// Nor may it change these, which were read before its plan began.
    settings_read_early: Vec<String>,
    setting_reads: crate::system_views::pg_settings::SettingReads,
    computed_ahead: computed_ahead::ComputedAhead,
    layout_change: PendingLayoutChange,
    history_requests: PendingHistoryRequests,
    transaction: Option<Transaction>,
    advisory: AdvisoryLocks,
    pub prepared: PreparedStatements,
    kept_plans: Arc<KeptPlans>,
    /// The same, while a feed that may use them runs.
    feeding_with: Option<Arc<KeptPlans>>,
    pub cursors: Cursors,
    /// The view that the running portal took at its Bind, until its statement is bound.
    portal_view: Option<ReadView>,
    /// Likewise. It is set only while that statement is bound, and not while the functions that it calls are run.
    portal_names: Option<Names>,
    notices: Vec<SqlError>,
    routines: Routines,
    recording: Option<Box<Recording>>,
    /// The tag of the latest statement that writes.
    command: &'static str,
    audited: PendingAudit,
    current_values: Arc<parking_lot::Mutex<CurrentValues>>,
    own_sequences: Arc<OwnSequences>,
    shown_tids: parking_lot::Mutex<Option<ShownTids>>,
    /// The address to which the client connected.
    server_address: Option<SocketAddr>,
    kept_work: KeptWork,
    savepoints_made: u64,
    context: expr::Context,
    handle: Arc<Handle>,
    guard: Guard,
    _seat: Seat,
}

impl Session {
    pub async fn open(
        warehouse: Arc<Warehouse>,
        login: &Login,
        database: String,
        settings: &[(String, String)],
    ) -> Result<Self> {
        let leader = warehouse.leader().await?;
        let catalog = leader.snapshot().await?.catalog().clone();
        let (role, database_id) = login.role_in(&database, &catalog)?;
        let cluster = leader.clone();
        let settings = Settings::at_startup(role, &catalog.within(database_id), settings)?
            .in_standby_while(move || cluster.is_read_only());
        let seat = leader.open_session(role).await?;
        let handle = warehouse.monitor.sessions.register(seat.pid, role.id);
        handle.activity().database = database.as_str().into();
        let broker = &warehouse.broker;
        let memory = if role.is_superuser { broker.superuser_account() } else { broker.client_account() };
        Ok(Session {
            routines: Routines::new(&memory, handle.arm(None)),
            temp_schema: TempSchema::of_session(handle.pid),
            guard: handle.arm(None),
            memory,
            script_memory: Weak::new(),
            script_turn: Weak::new(),
            script_has_several: false,
            bound_memory: None,
            warehouse,
            leader,
            sponsor: role.sponsor,
            database,
            database_id,
            settings,
            handle,
            assignments: Assignments::default(),
            settings_in_use: Vec::new(),
            settings_read_early: Vec::new(),
            setting_reads: Default::default(),
            computed_ahead: Default::default(),
            layout_change: PendingLayoutChange::default(),
            history_requests: PendingHistoryRequests::default(),
            transaction: None,
            advisory: AdvisoryLocks::default(),
            prepared: PreparedStatements::default(),
            kept_plans: Arc::default(),
            feeding_with: None,
            cursors: Cursors::default(),
            portal_view: None,
            portal_names: None,
            notices: Vec::new(),
            recording: None,
            command: "",
            audited: PendingAudit::default(),
            current_values: Arc::default(),
            own_sequences: Arc::default(),
            shown_tids: parking_lot::Mutex::default(),
            server_address: None,
            kept_work: KeptWork::default(),
            savepoints_made: 0,
            _seat: seat,
            context: expr::Context::default(),
        })
    }

    pub fn handle(&self) -> &Arc<Handle> {
        &self.handle
    }

    pub fn memory(&self) -> &Account {
        &self.memory
    }

    /// `current_user`: the role whose rights its statements have.
    pub fn current_role(&self) -> RoleId {
        self.settings.identity().current_role()
    }

    /// `session_user`.
    pub fn session_role(&self) -> RoleId {
        self.settings.identity().session_role()
    }

    pub fn client_encoding(&self) -> ClientEncoding {
        ClientEncoding::named(self.settings.text("client_encoding")).expect("it was checked when set")
    }

    pub fn show_client(&mut self, address: SocketAddr, server_address: Option<SocketAddr>) {
        self.server_address = server_address;
        self.handle.activity().client = Some((address.ip().to_string(), address.port()));
    }

    /// The protocol's Execute has come, perhaps long after its Parse.
    pub fn show_executing(&self, prepared: &Prepared) {
        self.handle.activity().begin_statement(prepared.text.clone());
    }

    /// The client is being told that the session is ready.
    pub fn show_idle(&self) {
        self.routines.runtime.forget_programs();
        self.handle.activity().become_idle(self.status(), self.settings.text("application_name"));
    }

    /// COPY TO has sent so many more rows and bytes.
    pub fn show_copied(&self, rows: u64, bytes: u64) {
        self.handle.activity().add_copied(rows, bytes);
    }

    /// The time zone and clock of the statement that is running.
    pub fn context(&self) -> &expr::Context {
        &self.context
    }

    /// The time zone and clock of a statement that would start now.
    pub fn next_context(&self) -> expr::Context {
        let now = model::clock::now_micros();
        let transaction_start = self.transaction.as_ref().map_or(now, |transaction| transaction.started);
        expr::Context {
            time_zone: self.settings.text("timezone").to_owned(),
            is_day_first: self.settings.text("datestyle") == crate::settings::DAY_FIRST,
            quotes_all_identifiers: self.settings.is_on("quote_all_identifiers"),
            interval_style: expr::IntervalStyle::named(self.settings.text("intervalstyle")),
            tid_aliases: self.shown_tids.lock().as_ref().map(|shown| shown.aliases().clone()),
            transaction_start,
            statement_start: if self.routines.is_running() { self.context.statement_start } else { now },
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

    pub fn advisory_lock_holder(&self) -> Option<TxnId> {
        self.advisory.holder()
    }

    /// When a change of leader could fail its open transaction.
    pub fn dependence_on_leader(&self) -> Dependence {
        match self.transaction.as_ref().is_some_and(|transaction| transaction.has_locked_or_written()) {
            _ if self.cursors.may_have_running_query() => Dependence::Throughout,
            false => Dependence::InStatements,
            true => Dependence::Never,
        }
    }

    /// Runs a wait that comes before a statement, which `statement_timeout` and a cancel end as they would the statement.
    pub fn wait_interruptibly<F: Future<Output = Result<()>>>(
        &self,
        wait: F,
    ) -> impl Future<Output = Result<()>> + use<F> {
        self.handle.arm(self.statement_timeout()).run(wait)
    }

    /// Where a statement's routines publish their notices while it runs.
    pub fn live_notices(&self) -> Arc<plpgsql::Notices> {
        self.routines.notices.clone()
    }

    pub fn take_notices(&mut self) -> (Vec<model::Notice>, memory::Reservation) {
        let (mut notices, memory) = self.routines.notices.take();
        notices.extend(self.notices.drain(..).map(model::Notice::from));
        (notices, memory)
    }

    /// The settings whose changes are reported to the client.
    pub fn reported_settings(&self) -> impl Iterator<Item = (&'static str, &str)> {
        self.settings.reported()
    }

    /// Starts the clock of `statement_timeout`, and begins to listen for a cancel.
    pub fn arm(&mut self) {
        self.set_guard(self.handle.arm(self.statement_timeout()));
    }

    /// The same within one message of the client's, where no cancel may be forgotten.
    fn arm_next(&mut self) {
        self.set_guard(self.handle.arm_next(self.statement_timeout()));
    }

    fn set_guard(&mut self, guard: Guard) {
        self.guard = guard;
        self.routines.runtime = self.routines.runtime.successor(self.memory.clone(), self.guard());
    }

    fn guard(&self) -> Guard {
        self.guard.clone()
    }

    fn open_transaction(&mut self) -> &mut Transaction {
        self.transaction.as_mut().expect("a statement has begun")
    }

    /// Rolls back whatever is open, and drops the session's temporary tables.
    pub async fn close(mut self) {
        self.roll_back();
        self.advisory.unlock_all();
        if let Err(error) = self.temp_schema.drop_tables(&self.leader).await {
            tracing::info!(%error, "temporary tables are left for the leader to drop");
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.warehouse.monitor.sessions.unregister(self.handle.pid);
    }
}
