//! The views that show history, and the functions that name snapshots, purge a table's past and say how long it is kept.
//!
//! As with the layout, a function only notes its request, and the session makes it when the transaction commits.
//!
//! Invariant: a transaction that makes such a request writes nothing, so it is never half done.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use expr::system::Pending;
use leader::{HistoryChange, LeaderHandle};
use model::Type::{Bool, Interval, Text};
use model::catalog::{DATABASE, Moment, Privileges, QualifiedName};
use model::{MAX_NAME_BYTES, ObjectId, Result, RoleId, SqlError, SqlState, Value};
use parking_lot::Mutex;
use protocol::{DroppedObject, NamedSnapshot, Timeline, TimelineChange};
use system::{Args, Module, function, relation};

use super::{Live, Watcher, timestamp};

const MAX_REQUESTS: usize = 1000;
const DAY: Duration = Duration::from_secs(24 * 3600);
const MAX_KEEP_DAYS: u32 = 3660;

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.gp_stat_history(12290), |live| for (timeline, bytes) in live.watcher.history().await? => {
            keep_seconds: Float8 = timeline.keep.as_secs_f64(),
            oldest: TimestampTz = timeline.since,
            disk_bytes: Int8 = *bytes,
            snapshots: Int8 = timeline.snapshots.len() as u64,
            last_shed: TimestampTz = timeline.shed_at.map(timestamp),
        }),
        relation!(pg_catalog.gp_snapshots(12291), |live| for (name, snapshot) in live.watcher.snapshots() => {
            name: Text = name.clone(),
            owner: Name = live.watcher.name_of(snapshot.owner).map(str::to_owned),
            made_at: TimestampTz = timestamp(snapshot.made_at),
        }),
        relation!(pg_catalog.gp_dropped_tables(12292), |live| for (name, dropped) in live.watcher.dropped_tables() => {
            schemaname: Name = name.schema.clone(),
            tablename: Name = name.name.clone(),
            owner: Name = live.watcher.name_of(dropped.access.owner).map(str::to_owned),
            dropped_at: TimestampTz = dropped.at,
        }),
    ],
    functions: &[
        function("ledgerline.keep_snapshot", &[Text], Bool, keep_snapshot).volatile().sees_nulls(),
        function("ledgerline.drop_snapshot", &[Text], Bool, drop_snapshot).volatile().sees_nulls(),
        function("ledgerline.purge_history", &[Text], Bool, purge_history)
            .volatile()
            .sees_nulls()
            .prepared_by(read_holders),
        function("ledgerline.keep_history", &[Interval], Bool, keep_history).volatile().sees_nulls(),
    ],
};

#[derive(Clone, PartialEq)]
enum Request {
    KeepSnapshot(String, RoleId),
    DropSnapshot(String, SystemTime),
    Purge(ObjectId),
    Keep(Duration),
}

/// What a transaction has asked for. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct PendingHistoryRequests(Arc<Mutex<Vec<Request>>>);

/// What the functions need of their statement.
pub(crate) struct HistoryCalls {
    /// Or else why no request may be made.
    pub pending: Result<PendingHistoryRequests>,
    pub search_path: Vec<String>,
    pub context: expr::Context,
}

impl PendingHistoryRequests {
    pub(crate) fn refuse_with_writes() -> SqlError {
        SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, "history cannot be changed in a transaction that writes")
            .hint("Commit first.")
    }

    /// Returns notices for the client.
    pub(crate) async fn make(&self, leader: &LeaderHandle, has_written: bool) -> Result<Vec<SqlError>> {
        let requests = std::mem::take(&mut *self.0.lock());
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        if has_written {
            return Err(Self::refuse_with_writes());
        }
        let mut notices = Vec::new();
        let mut change = HistoryChange::new(model::clock::now());
        for request in requests {
            match request {
                Request::KeepSnapshot(name, owner) => change.kept.push((name, owner)),
                Request::DropSnapshot(name, made_at) => change.dropped.push((name, made_at)),
                Request::Keep(keep) => change.others.push(TimelineChange::Keep(keep)),
                Request::Purge(table) => {
                    let now = leader.snapshot().await?;
                    let mut storages = leader.storages_ever_of(table, &now).await?;
                    // Followers hear of a purge by its storages, so a forgotten table needs a name that no storage has.
                    if storages.is_empty() {
                        storages.push(model::StorageId::temporary(table.0.into()));
                    }
                    change.others.push(TimelineChange::Purge { storages, floor: now.commit(), table: Some(table) });
                    if now.state().timeline().is_some_and(|timeline| !timeline.snapshots.is_empty()) {
                        let warning = SqlError::new(SqlState::WARNING, "named snapshots keep their rows of the table");
                        notices.push(warning.hint("gp_snapshots lists them."));
                    }
                }
            }
        }
        leader.change_history(change).await?;
        Ok(notices)
    }
}

impl Watcher {
    fn timeline(&self) -> Option<&Timeline> {
        self.view.snapshot.state().timeline()
    }

    /// With what all the copies that answer hold.
    async fn history(&self) -> Result<Vec<(Timeline, u64)>> {
        let processes = self.monitor.processes(&self.view.leader).await?;
        let bytes = processes.iter().filter_map(|process| process.health?.history_bytes).sum();
        Ok(Vec::from_iter(self.timeline().map(|timeline| (timeline.clone(), bytes))))
    }

    fn snapshots(&self) -> Vec<(String, NamedSnapshot)> {
        self.timeline().into_iter().flat_map(|timeline| timeline.snapshots.clone()).collect()
    }

    fn dropped_tables(&self) -> Vec<(QualifiedName, DroppedObject)> {
        let Some(timeline) = self.timeline() else { return Vec::new() };
        let catalog = self.view.snapshot.catalog().within(self.view.catalog.current_database());
        let tables = timeline.dropped_tables(&catalog);
        tables.filter(|(_, it)| it.commit > timeline.floor).map(|(name, it)| (name, it.clone())).collect()
    }

    fn acts_for(&self, owner: RoleId) -> bool {
        let roles = self.view.catalog.roles();
        roles.is_superuser(self.role) || roles.has_privileges_of(self.role, owner)
    }
}

fn invalid(problem: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, problem)
}

fn keep_snapshot(live: &Live, args: Args) -> Result<Value> {
    request(live, args, || {
        let name = args.text(0);
        let watcher = &live.watcher;
        if !watcher.view.catalog.privileges(watcher.role, DATABASE).contains(Privileges::CREATE) {
            return Err(SqlError::denied("must have CREATE on the database ledgerline to keep a snapshot"));
        }
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(invalid(format!("the name of a snapshot must have 1 to {MAX_NAME_BYTES} bytes")));
        }
        if !matches!(sql::moment_of(name, &live.history.context)?, Moment::Named(_)) {
            return Err(invalid(format!("\"{name}\" cannot name a snapshot, because it would be read as a time")));
        }
        watcher.timeline().map_or(Ok(()), |timeline| timeline.check_may_name(name))?;
        Ok(Request::KeepSnapshot(name.to_owned(), watcher.role))
    })
}

fn drop_snapshot(live: &Live, args: Args) -> Result<Value> {
    request(live, args, || {
        let name = args.text(0);
        let timeline = live.watcher.timeline().ok_or_else(|| protocol::no_such_snapshot(name))?;
        let snapshot = timeline.snapshot(name)?;
        if !live.watcher.acts_for(snapshot.owner) {
            return Err(SqlError::denied(format!("must be owner of snapshot {name}")));
        }
        Ok(Request::DropSnapshot(name.to_owned(), snapshot.made_at))
    })
}

fn read_holders(live: &Live) -> Pending<'_, ()> {
    let leader = &live.watcher.view.leader;
    let read = async move { leader.holders(&leader.snapshot().await?).await };
    Box::pin(async move { live.watcher.holders.get_or_try_init(|| read).await.map(drop) })
}

/// The name means the table that has it, and every one that was dropped under it, as far as they are the caller's.
fn purge_history(live: &Live, args: Args) -> Result<Value> {
    let mut tables = Vec::new();
    let first = request(live, args, || {
        tables = own_tables_named(live, args.text(0))?;
        Ok(Request::Purge(tables[0]))
    })?;
    tables.into_iter().try_fold(first, |_, table| request(live, args, || Ok(Request::Purge(table))))
}

fn own_tables_named(live: &Live, text: &str) -> Result<Vec<ObjectId>> {
    let catalog = &live.watcher.view.catalog;
    let (schemas, name) = match sql::parse_name(text)?.as_slice() {
        [name] => (live.history.search_path.clone(), name.clone()),
        [schema, name] => (vec![schema.clone()], name.clone()),
        _ => return Err(invalid(format!("\"{text}\" is not the name of a table"))),
    };
    let holders = live.watcher.holders.get().ok_or_else(|| SqlError::internal("a purge was not prepared"))?;
    for name in schemas.into_iter().map(|schema| QualifiedName { schema, name: name.clone() }) {
        let present = catalog.find(&name);
        if present.is_some_and(|relation| relation.as_table().is_none()) {
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{text}\" is not a whole table")));
        }
        let present = present.and_then(|table| Some((table.id(), catalog.access(table.id())?.owner)));
        let dropped = live.watcher.timeline().into_iter().flat_map(|timeline| {
            let views = holders.dropped_views(timeline, catalog).filter(|(_, it)| catalog.shows_under(&it.access));
            timeline.purgeable_tables(catalog).chain(views)
        });
        let dropped = dropped.filter(|(had, _)| *had == name).map(|(_, it)| (it.id, it.access.owner));
        let (own, others): (Vec<_>, Vec<_>) =
            present.into_iter().chain(dropped).partition(|it| live.watcher.acts_for(it.1));
        if present.is_some_and(|table| others.contains(&table)) || own.is_empty() && !others.is_empty() {
            return Err(SqlError::denied(format!("must be owner of table {}", name.name)));
        }
        if !own.is_empty() {
            return Ok(own.into_iter().map(|(table, _)| table).collect());
        }
    }
    Err(SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{text}\" does not exist")))
}

fn keep_history(live: &Live, args: Args) -> Result<Value> {
    request(live, args, || {
        if !live.watcher.view.catalog.roles().is_superuser(live.watcher.role) {
            return Err(SqlError::denied("must be a superuser to say how long history is kept"));
        }
        let Value::Interval(interval) = &args.values[0] else { return Err(invalid("an interval was expected")) };
        let days = 30 * i128::from(interval.months) + i128::from(interval.days);
        let keep =
            u64::try_from(days * DAY.as_micros() as i128 + i128::from(interval.micros)).map(Duration::from_micros);
        let keep = keep.ok().filter(|keep| *keep <= DAY * MAX_KEEP_DAYS);
        keep.map(Request::Keep).ok_or_else(|| invalid(format!("history can be kept for 0 to {MAX_KEEP_DAYS} days")))
    })
}

fn request(live: &Live, args: Args, make: impl FnOnce() -> Result<Request>) -> Result<Value> {
    if args.values.iter().any(Value::is_null) {
        return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "the argument must not be null"));
    }
    let pending = live.history.pending.as_ref().map_err(Clone::clone)?;
    let request = make()?;
    // The request outlives the query.
    memory::charge_to_process(|| {
        let mut pending = pending.0.lock();
        if pending.len() >= MAX_REQUESTS {
            let problem = format!("a transaction may change history at most {MAX_REQUESTS} times");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem));
        }
        // A statement may be run twice.
        if !pending.contains(&request) {
            pending.push(request.clone());
        }
        Ok(Value::Bool(true))
    })
}
