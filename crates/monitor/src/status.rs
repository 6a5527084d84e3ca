//! What `ledgerline status` shows beyond who is up: the figures of the SQL views, for a caller that has no login.

use std::sync::Arc;

use coordinator::Event;
use model::call::{Call, Lane};
use segment::{TakeVitals, Vitals};
use serde::{Deserialize, Serialize};

use crate::queries::State;
use crate::{Process, Warehouse};

const EVENTS: usize = 6;

/// For the leader, at its [`motion_address`](model::config::ClusterConfig::motion_address).
#[derive(Serialize, Deserialize)]
pub struct TakeGlance;

impl Call for TakeGlance {
    type Reply = Glance;
    const NAME: &'static str = "glance";
    const LANE: Lane = Lane::Queries;
    const CANCELLABLE: bool = true;
}

#[derive(Serialize, Deserialize)]
pub struct Glance {
    pub processes: Vec<Process>,
    pub sessions: usize,
    pub running: usize,
    pub queued: usize,
    /// The last few, oldest first.
    pub events: Vec<Event>,
}

pub(crate) fn serve(warehouse: &Arc<Warehouse>) {
    let broker = warehouse.broker.clone();
    warehouse.network.handle(move |TakeVitals| std::future::ready(Ok(Vitals::of_this_process(&broker))));
    let asked = warehouse.clone();
    warehouse.network.handle(move |TakeGlance| {
        let warehouse = asked.clone();
        async move {
            let leader = warehouse.leader().await?;
            let states: Vec<_> = warehouse.queries.records().iter().map(|record| record.course().state).collect();
            let count = |wanted| states.iter().filter(|state| **state == wanted).count();
            let mut events: Vec<_> = leader.history().events().rev().take(EVENTS).map(|(_, event)| event).collect();
            events.reverse();
            Ok(Glance {
                processes: warehouse.processes(&leader).await,
                sessions: warehouse.sessions().len(),
                running: count(State::Running),
                queued: count(State::Queued),
                events,
            })
        }
    });
}
