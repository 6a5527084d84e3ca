//! Who holds each lock, and who waits for whom.

use std::collections::{BTreeSet, HashMap};

use expr::system::Pending;
use leader::LockStatus;
use model::catalog::{Catalog, DATABASE};
use model::{LockMode, Lockable, ObjectId, Result, TxnId, Type, Value};
use system::{Args, Module, NULL, function, relation};

use super::{Live, Watcher};

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.pg_locks(12207), |live| for (lock, pid) in live.watcher.locks().await?.iter().copied() => {
            locktype: Text = type_name(lock.object),
            database: Oid = database_of(&live.watcher.view.catalog, lock.object),
            relation: Oid = relation_of(lock.object),
            page: Int4 = NULL,
            tuple: Int2 = NULL,
            virtualxid: Text = NULL,
            transactionid: Xid = NULL,
            classid: Oid = number_of(lock.object).map(|number| (number >> 32) as u32),
            objid: Oid = number_of(lock.object).map(|number| number as u32),
            objsubid: Int2 = if let Lockable::Advisory { is_pair, .. } = lock.object { Some(1 + i32::from(is_pair)) } else { None },
            virtualtransaction: Text = lock.txn.to_string(),
            pid: Int4 = *pid,
            mode: Text = mode_name(lock.object, lock.mode),
            granted: Bool = lock.is_granted,
            fastpath: Bool = false,
            waitstart: TimestampTz = NULL,
        }),
    ],
    functions: &[function("pg_blocking_pids", &[Type::Int4], Type::INT4_ARRAY, blocking_pids).prepared_by(list_locks)],
};

/// A lock with the pid of its session, if it has one.
pub(super) type SessionsLock = (LockStatus, Option<i32>);

fn type_name(object: Lockable) -> &'static str {
    match object {
        Lockable::Object(_) => "relation",
        Lockable::Row { .. } => "tuple",
        Lockable::Advisory { .. } => "advisory",
        Lockable::Compaction(_) => "compaction",
        Lockable::UnlockedRows(_) => "unlocked rows",
        Lockable::Commit(_) => "commit",
    }
}

fn relation_of(object: Lockable) -> Option<u32> {
    use Lockable::{Advisory, Commit, Compaction, Object, Row, UnlockedRows};
    match object {
        Object(table) | Row { table, .. } | Compaction(table) | UnlockedRows(table) | Commit(table) => Some(table.0),
        Advisory { .. } => None,
    }
}

/// An advisory lock is the whole cluster's, and an uncommitted object is in no catalog. Both count as the asker's.
fn database_of(catalog: &Catalog, object: Lockable) -> ObjectId {
    let access = relation_of(object).and_then(|id| catalog.access(ObjectId(id)));
    access.map_or(catalog.current_database(), |access| access.database.unwrap_or(DATABASE))
}

/// A row's hash is not shown, since its key could be guessed from that.
fn number_of(object: Lockable) -> Option<i64> {
    if let Lockable::Advisory { key, .. } = object { Some(key) } else { None }
}

/// The nearest of PostgreSQL's modes.
fn mode_name(object: Lockable, mode: LockMode) -> &'static str {
    use LockMode::*;
    match (object, mode) {
        (Lockable::Object(_), Exclusive) => "AccessExclusiveLock",
        (Lockable::Advisory { .. }, Append) | (_, Share) => "ShareLock",
        (_, Exclusive | Modify) => "ExclusiveLock",
        (_, RowShare) => "RowShareLock",
        (_, Append | IntendAppend | ModifyRows | IntendModifyRows | IntendModify) => "RowExclusiveLock",
        (_, ShareUpdate | IntendShareUpdate | IntendExclusive) => "ShareUpdateExclusiveLock",
        (_, ShareRow) => "ShareRowExclusiveLock",
    }
}

fn list_locks(live: &Live) -> Pending<'_, ()> {
    Box::pin(async { live.watcher.locks().await.map(drop) })
}

/// Those that hold a lock which the session waits for, or are ahead of it in the queue. Zero stands for the cluster's own work.
fn blocking_pids(live: &Live, args: Args) -> Result<Value> {
    let pid = Some(args.int(0) as i32);
    let locks = live.watcher.locks.get().map_or(&[][..], Vec::as_slice);
    let mut blockers = BTreeSet::new();
    for (position, (wait, _)) in locks.iter().enumerate().filter(|(_, (lock, of))| *of == pid && !lock.is_granted) {
        let ahead = locks[..position].iter().rev().take_while(|(other, _)| other.object == wait.object);
        let in_the_way = ahead.filter(|(other, _)| other.txn != wait.txn && other.mode.conflicts_with(wait.mode));
        blockers.extend(in_the_way.map(|(_, pid)| pid.unwrap_or(0)));
    }
    Ok(system::array(Type::INT4_ARRAY, blockers))
}

impl Watcher {
    /// A session knows only that it has asked for a lock. The leader knows whether that request waits.
    /// A request with no pid may be the session's too, as a VACUUM's is.
    pub(super) async fn may_be_blocked(&self, pid: i32) -> bool {
        let Ok(locks) = self.locks().await else { return true };
        locks.iter().any(|(lock, of)| !lock.is_granted && of.is_none_or(|of| of == pid))
    }

    async fn locks(&self) -> Result<&[SessionsLock]> {
        let list = async || {
            let locks = self.view.leader.list_locks().await?;
            let mut pids = HashMap::<TxnId, i32>::new();
            for session in self.monitor.all_sessions().await {
                let own = [session.activity.writer, session.activity.lock_holder];
                pids.extend(own.into_iter().flatten().map(|txn| (txn, session.pid)));
            }
            Ok(locks.into_iter().map(|lock| (lock, pids.get(&lock.txn).copied())).collect())
        };
        self.locks.get_or_try_init(list).await.map(Vec::as_slice)
    }
}
