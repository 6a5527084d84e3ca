//! The system relations and functions that show a session and the cluster as they are now, at no snapshot.
//!
//! They only present what `monitor` and the settings know. The web console and the metrics read these and nothing
//! else. `docs/operating.md` is their manual.
//!
//! Invariant: a role sees what a session is doing, or stops it, only if PostgreSQL's rules would allow that.

pub(crate) mod advisory_functions;
mod cluster;
mod databases;
pub(crate) mod history;
pub(crate) mod layout;
mod locks;
mod logbook;
mod moves;
pub(crate) mod pg_settings;
mod queries;
mod resource_groups;
mod sessions;
mod sizes;
mod snapshots;
mod statement_totals;
mod statistics;
mod subscriptions;

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use dispatch::{Dispatcher, ReadView};
use memory::Global;
use model::{ObjectId, RoleId};
use monitor::{Monitor, SessionStatus, TableSize};
use system::{Listing, Module};
use tokio::sync::OnceCell;

use self::cluster::CLUSTER;
use self::layout::{LAYOUT, PendingLayoutChange};
use self::pg_settings::StatementSettings;
use self::queries::QUERIES;
use self::sessions::SESSIONS;
use self::sizes::SIZES;
use crate::transaction::Exports;

/// What the formulas of these relations and functions read. Each statement has its own.
pub(crate) struct Live {
    pub settings: StatementSettings,
    pub watcher: Watcher,
    pub history: history::HistoryCalls,
    /// `None` inside a transaction block, where a savepoint could not undo a change.
    pub layout_change: Option<PendingLayoutChange>,
    /// `None` after a savepoint.
    pub exports: Option<Weak<Exports>>,
    pub dispatcher: Arc<Dispatcher>,
    /// The session's.
    pub memory: memory::Account,
}

pub(crate) const MODULES: &[Module<Live>] = &[
    pg_settings::MODULE,
    SESSIONS,
    databases::MODULE,
    locks::MODULE,
    QUERIES,
    CLUSTER,
    SIZES,
    LAYOUT,
    advisory_functions::MODULE,
    resource_groups::MODULE,
    snapshots::MODULE,
    statistics::MODULE,
    history::MODULE,
    logbook::MODULE,
    moves::MODULE,
    statement_totals::MODULE,
    subscriptions::MODULE,
];

pub(crate) static LISTING: Global<Listing> = Global::new(|| Listing::with(MODULES));

/// A statement that may look at the cluster, and the role whose rights it has.
pub(crate) struct Watcher {
    monitor: Arc<Monitor>,
    view: ReadView,
    role: RoleId,
    /// The pid of the statement's own session.
    pid: i32,
    /// A statement that is cancelled finishes its batch, by when its session may have begun the next.
    has_cancelled_itself: AtomicBool,
    /// The tables' sizes are measured once, however many rows ask for them.
    sizes: OnceCell<HashMap<ObjectId, TableSize>>,
    /// The sessions that a function may signal, listed once before the statement runs.
    sessions: OnceCell<Vec<SessionStatus>>,
    locks: OnceCell<Vec<locks::SessionsLock>>,
    /// Where a purge finds the names of dropped materialized views.
    holders: OnceCell<protocol::Holders>,
}

impl Watcher {
    pub(crate) fn new(monitor: Arc<Monitor>, view: ReadView, role: RoleId, pid: i32) -> Watcher {
        Watcher {
            monitor,
            view,
            role,
            pid,
            has_cancelled_itself: false.into(),
            sizes: OnceCell::new(),
            sessions: OnceCell::new(),
            locks: OnceCell::new(),
            holders: OnceCell::new(),
        }
    }

    fn may_watch(&self, user: RoleId) -> bool {
        self.view.catalog.roles().may_watch(self.role, user)
    }

    /// `None` once the role has been dropped.
    fn name_of(&self, role: RoleId) -> Option<&str> {
        Some(&self.view.catalog.roles().get(role)?.name)
    }
}

pub(crate) fn timestamp(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// The ratio of the largest share to the mean: 1 when all have the same, and the number of sites when one has everything.
fn skew(most: u64, total: u64, sites: u16) -> Option<f64> {
    (total > 0 && sites > 1).then(|| two_places(most as f64 * f64::from(sites) / total as f64))
}

/// Rounds down, so that an unfinished query never shows a progress of 1.
fn two_places(number: f64) -> f64 {
    (number * 100.0).floor() / 100.0
}
