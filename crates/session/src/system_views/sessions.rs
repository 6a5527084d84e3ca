//! Who is connected and what they are doing, and the functions that stop them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use dispatch::{QueryState, QueryStatus};
use executor::ListJobs;
use expr::system::Pending;
use model::catalog::ResourceGroup;
use model::{Result, RoleId, SqlError, Type, Value};
use monitor::{Activity, CopyKind, ListQueries, SessionStatus, Signal, TransactionStatus};
use system::{Args, Module, NULL, function, relation};

use super::{Live, Watcher, timestamp, two_places};

pub(crate) const SESSIONS: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.pg_stat_activity(12200), |live| for backend in live.watcher.backends(|_| true).await => {
            datid: Oid = live.watcher.database_id(&backend.activity.database),
            datname: Name = &*backend.activity.database,
            pid: Int4 = backend.pid,
            leader_pid: Int4 = NULL,
            usesysid: Oid = backend.role.0,
            usename: Name = live.watcher.name_of(backend.role),
            application_name: Text = &backend.activity.application_name,
            client_addr: Text = backend.shown(|it| Some(it.client.clone()?.0)),
            client_hostname: Text = NULL,
            client_port: Int4 = backend.shown(|it| Some(it.client.as_ref()?.1)),
            backend_start: TimestampTz = backend.shown(|it| Some(timestamp(it.backend_start))),
            xact_start: TimestampTz = backend.shown(|it| it.transaction_start),
            query_start: TimestampTz = backend.shown(|it| it.query_start.map(timestamp)),
            state_change: TimestampTz = backend.shown(|it| Some(timestamp(it.state_change))),
            wait_event_type: Text = backend.wait().map(|(kind, _)| kind),
            wait_event: Text = backend.wait().map(|(_, event)| event),
            state: Text = backend.shown(|it| Some(state_name(it.idle))),
            backend_xid: Xid = NULL,
            backend_xmin: Xid = NULL,
            query_id: Int8 = backend.shown(|it| Some(it.query?.number())),
            query: Text = if backend.is_shown { &backend.activity.text } else { "<insufficient privilege>" },
            backend_type: Text = backend.shown(|_| Some("client backend")),
            query_state: Text = backend.status.as_ref().map(|status| status.state.name()),
            progress: Float8 = backend.status.as_ref().and_then(QueryStatus::progress).map(two_places),
            memory_bytes: Int8 = backend.status.as_ref().map(|status| status.counters.memory_bytes),
            spill_bytes: Int8 = backend.status.as_ref().map(|status| status.counters.spilled_bytes),
            rsgid: Oid = live.watcher.group_of(backend).id,
            rsgname: Text = live.watcher.group_of(backend).name.clone(),
        }),
        relation!(pg_catalog.pg_stat_progress_copy(12201), |live|
            for backend in live.watcher.backends(|activity| activity.copy.is_some()).await => {
                pid: Int4 = backend.pid,
                datid: Oid = live.watcher.database_id(&backend.activity.database),
                datname: Name = &*backend.activity.database,
                relid: Oid = backend.shown(|it| Some(it.copy?.table.map_or(0, |table| table.0))),
                command: Text =
                    backend.shown(|it| Some(if it.copy?.kind == CopyKind::ToClient { "COPY TO" } else { "COPY FROM" })),
                r#type: Text = backend.shown(|it| Some(if it.copy?.kind == CopyKind::FromFiles { "FILE" } else { "PIPE" })),
                bytes_processed: Int8 =
                    backend.shown(|it| Some(it.copy?.bytes + backend.counted(|status| status.counters.load.file_bytes))),
                bytes_total: Int8 = backend.shown(|it| Some(it.copy?.total_bytes)),
                tuples_processed: Int8 =
                    backend.shown(|it| Some(it.copy?.rows + backend.counted(|status| status.counters.load.rows))),
                tuples_excluded: Int8 =
                    backend.shown(|it| Some(it.copy?.rejected + backend.counted(|status| status.counters.load.rejected))),
            }
        ),
    ],
    functions: &[
        function("pg_cancel_backend", &[Type::Int4], Type::Bool, |live: &Live, args| {
            live.watcher.signal(args, Signal::Cancel)
        })
        .prepared_by(list_sessions)
        .volatile(),
        function("pg_terminate_backend", &[Type::Int4], Type::Bool, |live: &Live, args| {
            live.watcher.signal(args, Signal::Terminate)
        })
        .prepared_by(list_sessions)
        .volatile(),
    ],
};

/// A session, as one watcher sees it.
struct Backend {
    pid: i32,
    role: RoleId,
    activity: Activity,
    is_shown: bool,
    /// The status of its latest query, while that is open or its statement is still sending rows or committing.
    status: Option<QueryStatus>,
}

impl Backend {
    fn shown<T>(&self, detail: impl FnOnce(&Activity) -> Option<T>) -> Option<T> {
        Some(&self.activity).filter(|_| self.is_shown).and_then(detail)
    }

    fn counted(&self, count: fn(&QueryStatus) -> u64) -> u64 {
        self.status.as_ref().map_or(0, count)
    }

    fn wait(&self) -> Option<(&'static str, &'static str)> {
        let is_queued = self.status.as_ref().is_some_and(|status| status.state == QueryState::Queued);
        self.shown(|activity| match activity {
            Activity { idle: Some(_), .. } => Some(("Client", "ClientRead")),
            Activity { waits_for_lock: true, .. } => Some(("Lock", "relation")),
            _ => is_queued.then_some(("ResourceQueue", "admission")),
        })
    }
}

fn state_name(idle: Option<TransactionStatus>) -> &'static str {
    match idle {
        None => "active",
        Some(TransactionStatus::Idle) => "idle",
        Some(TransactionStatus::InTransaction) => "idle in transaction",
        Some(TransactionStatus::Failed) => "idle in transaction (aborted)",
    }
}

fn list_sessions(live: &Live) -> Pending<'_, ()> {
    Box::pin(async {
        live.watcher.sessions().await;
        Ok(())
    })
}

impl Watcher {
    pub(crate) fn database_id(&self, name: &str) -> Option<model::ObjectId> {
        self.view.catalog.database_named(name).ok().map(|database| database.id)
    }

    pub(super) async fn sessions(&self) -> &[SessionStatus] {
        self.sessions.get_or_init(|| self.monitor.all_sessions()).await
    }

    fn group_of(&self, backend: &Backend) -> Arc<ResourceGroup> {
        let roles = self.view.catalog.roles();
        let of_query = backend.status.as_ref().and_then(|status| roles.resource_group(status.origin.group?));
        of_query.unwrap_or_else(|| roles.resource_group_of(backend.role))
    }

    async fn backends(&self, wanted: fn(&Activity) -> bool) -> Vec<Backend> {
        let backend = |SessionStatus { pid, role, activity }| {
            wanted(&activity).then(|| Backend { is_shown: self.may_watch(role), pid, role, activity, status: None })
        };
        let mut backends: Vec<_> = self.monitor.all_sessions().await.into_iter().filter_map(backend).collect();
        for backend in backends.iter_mut().filter(|backend| backend.activity.waits_for_lock) {
            backend.activity.waits_for_lock = self.may_be_blocked(backend.pid).await;
        }
        let latest = |(position, backend): (usize, &Backend)| Some((backend.shown(|it| it.query)?.number(), position));
        let positions: BTreeMap<_, _> = backends.iter().enumerate().filter_map(latest).collect();
        let progress = Some(ListJobs { with_nodes: false });
        let question = ListQueries { progress, only: Some(positions.keys().copied().collect()) };
        for status in self.monitor.all_queries(question).await {
            let Some(&position) = positions.get(&status.id.number()) else { continue };
            let backend = &mut backends[position];
            backend.status = Some(status).filter(|status| backend.activity.idle.is_none() || !status.state.has_ended());
        }
        backends
    }

    /// Whether there was such a session when the statement began.
    fn signal(&self, args: Args, signal: Signal) -> Result<Value> {
        let pid = args.int(0) as i32;
        let Some(session) = self.sessions.get().into_iter().flatten().find(|session| session.pid == pid) else {
            return Ok(Value::Bool(false));
        };
        let roles = self.view.catalog.roles();
        let (verb, noun) = if let Signal::Cancel = signal { ("cancel", "query") } else { ("terminate", "process") };
        if !roles.may_signal(self.role, session.role) {
            return Err(SqlError::denied(if roles.is_superuser(session.role) {
                format!("must be a superuser to {verb} superuser {noun}")
            } else {
                let done = if let Signal::Cancel = signal { "canceled" } else { "terminated" };
                format!("must be a member of the role whose {noun} is being {done} or member of pg_signal_backend")
            }));
        }
        if matches!(signal, Signal::Cancel) && pid == self.pid && self.has_cancelled_itself.swap(true, Relaxed) {
            return Ok(Value::Bool(true));
        }
        let query_id = session.activity.query.map(|query| query.number());
        tracing::info!(query_id, pid, by = self.name_of(self.role), "asked to {verb} a {noun}");
        // The signal may outlive the query.
        memory::charge_to_process(|| drop(self.monitor.signal(pid, signal)));
        Ok(Value::Bool(true))
    }
}
