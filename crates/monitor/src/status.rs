//! What `ledgerline status` shows beyond who is up: the metrics of the SQL views, for a caller that has no login.

use std::sync::Arc;
use std::time::Duration;

use dispatch::QueryState;
use leader::Event;
use memory::Broker;
use model::call::{Call, TrafficClass};
use model::{Result, SqlError, SqlState};
use segment_api::{GetProcessHealth, ProcessHealth};
use tokio::time::timeout;

use crate::ListQueries;
use crate::metrics::{Monitor, Process};

const EVENTS: usize = 6;
/// The caller would not wait for a standby that has just been paused. The counts are then left at zero.
const TIMEOUT: Duration = Duration::from_secs(1);

/// This call is sent to the leader, at its [`motion_address`](model::config::ClusterConfig::motion_address).
pub struct GetLiveStatus;

impl Call for GetLiveStatus {
    type Reply = LiveStatus;
    const NAME: &'static str = "live_status";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Sent to the same place. The reply has some tables' names and their bytes on the primaries, the largest first.
pub struct ListLargestTables;

impl Call for ListLargestTables {
    type Reply = Vec<(String, u64)>;
    const NAME: &'static str = "largest_tables";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

pub struct LiveStatus {
    pub processes: Vec<Process>,
    pub sessions: usize,
    pub running: usize,
    pub queued: usize,
    /// The last few elections and failovers, oldest first.
    pub events: Vec<Event>,
}

/// Answers [`GetLiveStatus`] and [`GetProcessHealth`] from now on.
pub(crate) fn serve(monitor: &Arc<Monitor>, broker: Arc<Broker>) {
    let is_unfit = monitor.locator.coordinator().is_found_unfit();
    monitor.network.handle(move |GetProcessHealth| {
        // A coordinator that answers this is shown as up, which one that turns its clients away is not.
        std::future::ready(match *is_unfit.borrow() {
            true => Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "the coordinator takes no clients")),
            false => Ok(ProcessHealth::of_this_process(&broker)),
        })
    });
    let shared = monitor.clone();
    monitor.network.handle(move |GetLiveStatus| live_status(shared.clone()));
}

async fn live_status(monitor: Arc<Monitor>) -> Result<LiveStatus> {
    let leader = monitor.locator.leader().await?;
    let queries = monitor.all_queries(ListQueries { progress: None, only: None });
    let everything = async { tokio::join!(monitor.all_sessions(), queries) };
    let (processes, everything) = tokio::join!(monitor.processes(&leader), timeout(TIMEOUT, everything));
    let (sessions, queries) = everything.unwrap_or_default();
    let count = |wanted| queries.iter().filter(|status| status.state == wanted).count();
    let mut events: Vec<_> = leader.history().events().rev().take(EVENTS).map(|(_, event)| event).collect();
    events.reverse();
    Ok(LiveStatus {
        processes: processes?,
        sessions: sessions.len(),
        running: count(QueryState::Running),
        queued: count(QueryState::Queued),
        events,
    })
}
