//! The system relations and functions by which a cluster is operated. `docs/operating.md` is their manual.
//!
//! They only spell out what `activity`, `queries` and `figures` know. The web console and the metrics read these and
//! nothing else.
//!
//! Invariant: what a session is doing is shown, and it is stopped, only by PostgreSQL's rules for whose it is.

mod cluster;
mod queries;
mod sessions;
mod sizes;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use model::{ObjectId, RoleId};
use tokio::sync::OnceCell;

pub(crate) use self::cluster::CLUSTER;
pub(crate) use self::queries::QUERIES;
pub(crate) use self::sessions::SESSIONS;
pub(crate) use self::sizes::SIZES;
use crate::Warehouse;
use crate::figures::TableSize;
use crate::transaction::View;

/// One statement that may look at the cluster.
pub(crate) struct Watcher {
    warehouse: Arc<Warehouse>,
    view: View,
    role: RoleId,
    /// Its own session's.
    pid: i32,
    /// A statement that is cancelled finishes its batch, by when its session may have begun the next.
    has_cancelled_itself: AtomicBool,
    /// Measured once, however many rows ask.
    sizes: OnceCell<HashMap<ObjectId, TableSize>>,
}

impl Watcher {
    pub(crate) fn new(warehouse: Arc<Warehouse>, view: View, role: RoleId, pid: i32) -> Watcher {
        Watcher { warehouse, view, role, pid, has_cancelled_itself: false.into(), sizes: OnceCell::new() }
    }

    fn may_watch(&self, user: RoleId) -> bool {
        self.view.catalog.roles().may_watch(self.role, user)
    }

    /// `None` once the role has been dropped.
    fn name_of(&self, role: RoleId) -> Option<&str> {
        Some(&self.view.catalog.roles().get(role)?.name)
    }
}

fn timestamp(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// How many times the mean the most is: 1 when all have the same, and the number of sites when one has everything.
fn skew(most: u64, total: u64, sites: u16) -> Option<f64> {
    (total > 0 && sites > 1).then(|| two_places(most as f64 * f64::from(sites) / total as f64))
}

/// A share that is not whole never shows as 1.
fn two_places(number: f64) -> f64 {
    (number * 100.0).floor() / 100.0
}
