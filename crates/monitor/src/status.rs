//! What `ledgerline status` shows beyond who is up: the metrics of the SQL views, for a caller that has no login.

use std::sync::Arc;

use dispatch::QueryState;
use leader::{Event, Locator};
use memory::Broker;
use model::Result;
use model::call::{Call, Lane};
use segment_api::{GetProcessHealth, ProcessHealth};

use crate::metrics::{Monitor, Process};

const EVENTS: usize = 6;

/// This call is sent to the leader, at its [`motion_address`](model::config::ClusterConfig::motion_address).
pub struct GetLiveStatus;

impl Call for GetLiveStatus {
    type Reply = LiveStatus;
    const NAME: &'static str = "live_status";
    const LANE: Lane = Lane::Queries;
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
pub fn serve_status(monitor: &Arc<Monitor>, locator: Arc<Locator>, broker: Arc<Broker>) {
    monitor.network.handle(move |GetProcessHealth| std::future::ready(Ok(ProcessHealth::of_this_process(&broker))));
    let shared = monitor.clone();
    monitor.network.handle(move |GetLiveStatus| live_status(shared.clone(), locator.clone()));
}

async fn live_status(monitor: Arc<Monitor>, locator: Arc<Locator>) -> Result<LiveStatus> {
    let leader = locator.leader().await?;
    let states: Vec<_> = monitor.dispatcher.queries.records().iter().map(|record| record.status().state).collect();
    let count = |wanted| states.iter().filter(|state| **state == wanted).count();
    let mut events: Vec<_> = leader.history().events().rev().take(EVENTS).map(|(_, event)| event).collect();
    events.reverse();
    Ok(LiveStatus {
        processes: monitor.processes(&leader).await,
        sessions: monitor.sessions.all().len(),
        running: count(QueryState::Running),
        queued: count(QueryState::Queued),
        events,
    })
}
