//! Keeps tables in step with the PostgreSQL publications that they subscribe to.
//!
//! Beside the leader, each subscription has a *worker* with an ordinary session. It gathers whole transactions of the source
//! into a *batch*, reduces their changes to one for each row, applies those with a few statements for each table, and commits
//! them together with the source's position. After any failure it begins again from the position that was committed.
//!
//! | Module | Holds |
//! |---|---|
//! | `worker` | the tries of one subscription, and what is recorded when one fails |
//! | `follower` | one try: it copies tables, and follows the stream |
//! | `resume` | the checks of the slot and the log, with which a try begins |
//! | `membership` | which changes are applied, which are passed over, and which stop it |
//! | `pending` | the changes that have yet to be written, and the order of their tables |
//! | `target`, `mapping` | running the statements that write the tables, and their text |
//! | `relations` | the shape of a table's changes, and the columns that name a row |
//! | `overlap` | whether the source's log still has what was applied |
//! | `batch` | when a batch ends, and the search for a transaction that cannot be applied |
//! | `net_changes` | what a run of changes to one table comes to |
//! | `confirmations` | when the source may drop its log |
//!
//! The last five are pure. `docs/subscriptions.md` is the manual, and `journal/subscriptions.md` has the reasons.
//!
//! Invariant: the tables are those of the source as of the committed position. A worker that cannot get the very next
//! transaction, or cannot apply it, stays where it is.

// A statement's future is deeply nested.
#![recursion_limit = "256"]

mod batch;
mod confirmations;
mod follower;
mod mapping;
mod membership;
mod net_changes;
mod overlap;
mod pending;
mod relations;
mod resume;
mod target;
mod worker;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use leader::{LeaderHandle, Leadership};
use model::ObjectId;
use model::catalog::Subscription;
use session::Warehouse;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::worker::Worker;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The worker ends when this is dropped.
struct Running {
    subscription: Arc<Subscription>,
    task: JoinHandle<()>,
    _stop: DropGuard,
}

/// Keeps a worker for each subscription's latest definition, whenever this coordinator leads.
pub async fn run_subscriptions(warehouse: Arc<Warehouse>) {
    let mut workers = HashMap::<ObjectId, Running>::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        pause_points::reach("subscriptions").await;
        let leader = match warehouse.coordinator().leadership() {
            Leadership::Here(_) => warehouse.leader().await.ok().filter(|leader| !leader.is_read_only()),
            _ => None,
        };
        let Some(leader) = leader else {
            workers.clear();
            continue;
        };
        let catalog = leader.latest_catalog();
        workers.retain(|id, it| catalog.subscription(*id) == Some(&it.subscription) && !it.task.is_finished());
        for subscription in catalog.subscriptions() {
            if !workers.contains_key(&subscription.id)
                && subscription.is_enabled
                && subscription.obstacle(leader.config().cluster_id).is_none()
            {
                workers.insert(subscription.id, start(&warehouse, &leader, subscription));
            }
        }
    }
}

fn start(warehouse: &Arc<Warehouse>, leader: &LeaderHandle, subscription: &Arc<Subscription>) -> Running {
    let stop = CancellationToken::new();
    let worker = Worker { warehouse: warehouse.clone(), leader: leader.clone(), subscription: subscription.clone() };
    let task = tokio::spawn(worker.run(stop.clone()));
    Running { subscription: subscription.clone(), task, _stop: stop.drop_guard() }
}
