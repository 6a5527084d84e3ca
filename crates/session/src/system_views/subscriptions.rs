//! The subscriptions, and how far each has come.

use std::sync::Arc;

use model::catalog::{Failure, FailureKind, Lsn, Progress, Subscription};
use model::{ObjectId, SqlError, Type};
use system::{Module, relation};

use super::{Live, Watcher};

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.pg_subscription(6100), |live| for it in live.watcher.view.catalog.subscriptions() => {
            oid: Oid = it.id,
            subdbid: Oid = it.database,
            subskiplsn: Text = live.watcher.pending_skip(it).unwrap_or_default().to_string(),
            subname: Name = &it.name,
            subowner: Oid = it.owner,
            subenabled: Bool = it.is_enabled,
            subbinary: Bool = false,
            substream: Bool = false,
            subtwophasestate: InternalChar = "d",
            subdisableonerr: Bool = it.disables_on_error,
            subconninfo: Text = live.watcher.is_superuser().then(|| it.connection.to_string()),
            subslotname: Name = it.slot.as_deref(),
            subsynccommit: Text = "off",
            subpublications: TEXT_ARRAY = system::array(Type::TEXT_ARRAY, &it.publications),
        }),
        relation!(pg_catalog.pg_subscription_rel(6102), |live| for (id, table, is_ready) in live.watcher.subscribed() => {
            srsubid: Oid = *id,
            srrelid: Oid = *table,
            srsubstate: InternalChar = if *is_ready { "r" } else { "i" },
            srsublsn: Text = None::<&str>,
        }),
        relation!(pg_catalog.pg_stat_subscription(12520), |live| for it in live.watcher.statuses().await => {
            subid: Oid = it.subscription.id,
            subname: Name = &it.subscription.name,
            pid: Int4 = it.pid,
            relid: Oid = None::<ObjectId>,
            received_lsn: Text = it.position(),
            last_msg_send_time: TimestampTz = it.progress.source_time,
            last_msg_receipt_time: TimestampTz = it.progress.applied_time,
            latest_end_lsn: Text = it.position(),
            latest_end_time: TimestampTz = it.progress.source_time,
            state: Text = it.state,
            lag_seconds: Float8 = it.progress.source_time.map(|at| (model::clock::now_micros() - at).max(0) as f64 / 1e6),
            error_code: Text = it.error().map(|error| error.state.as_str()),
            error_table: Text = it.table(),
            error_lsn: Text = it.progress.failure.as_ref().and_then(|it| it.transaction).map(|lsn| lsn.to_string()),
            error_message: Text = it.error().filter(|_| it.shows_text).map(|error| error.message.as_str()),
            error_detail: Text = it.error().filter(|_| it.shows_text).and_then(|error| error.detail.as_deref()),
            error_hint: Text = it.error().filter(|_| it.shows_text).and_then(|error| error.hint.as_deref()),
        }),
    ],
    functions: &[],
};

struct Status {
    subscription: Arc<Subscription>,
    progress: Progress,
    pid: Option<i32>,
    state: &'static str,
    /// An error may quote rows.
    shows_text: bool,
}

impl Status {
    fn position(&self) -> Option<String> {
        self.progress.position.map(|position| position.lsn.to_string())
    }

    fn error(&self) -> Option<&SqlError> {
        self.progress.failure.as_ref().map(|failure| &failure.error)
    }

    fn table(&self) -> Option<String> {
        let subject = self.error()?.subject.as_ref()?;
        Some(format!("{}.{}", subject.schema.as_ref()?, subject.table.as_ref()?))
    }
}

impl Watcher {
    fn is_superuser(&self) -> bool {
        self.view.catalog.roles().get(self.role).is_some_and(|role| role.is_superuser)
    }

    fn pending_skip(&self, subscription: &Subscription) -> Option<Lsn> {
        let position = self.view.catalog.progress_of(subscription.id).position;
        subscription.skip.filter(|skip| position.is_none_or(|position| position.lsn <= *skip))
    }

    fn subscribed(&self) -> Vec<(ObjectId, ObjectId, bool)> {
        let catalog = &self.view.catalog;
        let all = catalog.subscriptions().flat_map(|it| it.tables.iter().map(|table| (it.id, table)));
        let here = all.filter(|(_, table)| catalog.get(table.local).is_some());
        here.map(|(id, table)| (id, table.local, !table.needs_copy)).collect()
    }

    async fn statuses(&self) -> Vec<Status> {
        let sessions = self.monitor.all_sessions().await;
        let cluster = self.view.leader.config().cluster_id;
        let status = |subscription: &Arc<Subscription>| {
            let mut progress = self.view.catalog.progress_of(subscription.id);
            let is_standby = self.view.leader.is_read_only();
            if let Some(error) = subscription.obstacle(cluster).filter(|_| subscription.is_enabled && !is_standby) {
                progress.failure = Some(Arc::new(Failure { error, transaction: None, kind: FailureKind::Lasting }));
            }
            let state = match progress.failure.as_ref().map(|failure| failure.kind) {
                _ if !subscription.is_enabled => "disabled",
                _ if is_standby => "standby",
                Some(FailureKind::Transient) => "retrying",
                Some(FailureKind::Lasting | FailureKind::Final) => "stopped",
                None if subscription.tables.iter().any(|table| table.needs_copy) => "copying",
                None => "following",
            };
            let name = replication::worker_name(subscription);
            let worker =
                sessions.iter().find(|it| it.activity.client.is_none() && it.activity.application_name == name);
            let pid = worker.map(|session| session.pid).filter(|_| ["copying", "following"].contains(&state));
            let shows_text = self.is_superuser();
            Status { subscription: subscription.clone(), progress, pid, state, shows_text }
        };
        self.view.catalog.subscriptions().map(status).collect()
    }
}
