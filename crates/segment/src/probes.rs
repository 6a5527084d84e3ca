//! Checks that this host can reach the others.
//!
//! The leader's heartbeats show only who can reach the leader. Each pair of hosts is therefore tried by one pair of
//! copies ([`protocol::Layout::probed_by`]), and each copy reports the hosts that have stopped answering it.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use model::HostId;
use model::call::{Call, Lane};
use parking_lot::Mutex;
use protocol::{HEARTBEAT, PROBE_SILENCE, Place};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::peers::Peers;

#[derive(Serialize, Deserialize)]
pub struct Probe;

impl Call for Probe {
    type Reply = ();
    const NAME: &'static str = "probe";
    const LANE: Lane = Lane::Control;
}

/// When each of the places that this copy probes last answered.
pub struct Probes(BTreeMap<Place, Mutex<Instant>>);

impl Probes {
    pub fn of(places: impl Iterator<Item = Place>) -> Probes {
        Probes(places.map(|place| (place, Mutex::new(Instant::now()))).collect())
    }

    pub fn unreachable(&self) -> Vec<HostId> {
        let silent = self.0.iter().filter(|(_, answered)| answered.lock().elapsed() > PROBE_SILENCE);
        silent.map(|(place, _)| place.host).collect()
    }

    /// A probe needs no time limit: its connection ends by itself when nothing gets through.
    pub async fn run(&self, peers: &Peers) -> Infallible {
        let keep_probing = async |place: Place, answered: &Mutex<Instant>| {
            loop {
                if peers.call(place, &Probe).await.is_ok() {
                    *answered.lock() = Instant::now();
                }
                sleep(HEARTBEAT).await;
            }
        };
        let probes: Vec<_> = self.0.iter().map(|(place, answered)| keep_probing(*place, answered)).collect();
        join_all(probes).await;
        std::future::pending().await
    }
}
