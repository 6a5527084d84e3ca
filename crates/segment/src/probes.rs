//! Checks that this host can reach the others.
//!
//! The leader's heartbeats show only who can reach the leader. Each pair of hosts is therefore tried by one pair of
//! copies ([`protocol::Layout::probed_by`]), and each copy reports the hosts that have stopped answering it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use model::HostId;
use model::call::{Call, Lane};
use parking_lot::Mutex;
use protocol::{HEARTBEAT, Layout, PROBE_SILENCE, Place};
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

/// The places that this copy probes.
pub struct Probes(BTreeMap<Place, Probed>);

struct Probed {
    interval: Duration,
    answered: Mutex<Instant>,
}

impl Probes {
    pub fn of(here: Place, layout: Layout) -> Probes {
        let probed = |place: Place| {
            (place, Probed { interval: layout.probe_interval(here.host, place.host), answered: Instant::now().into() })
        };
        Probes(layout.probed_by(here).map(probed).collect())
    }

    pub fn unreachable(&self) -> Vec<HostId> {
        let is_silent =
            |probed: &Probed| probed.answered.lock().elapsed() + HEARTBEAT > probed.interval + PROBE_SILENCE;
        self.0.iter().filter(|(_, probed)| is_silent(probed)).map(|(place, _)| place.host).collect()
    }

    /// A probe needs no time limit: its connection ends by itself when nothing gets through.
    pub async fn run(&self, peers: &Peers) -> Infallible {
        let keep_probing = async |place: Place, probed: &Probed| {
            // So that they do not all fall due together.
            sleep((probed.interval - HEARTBEAT).mul_f64(rand::random())).await;
            loop {
                let has_answered = peers.call(place, &Probe).await.is_ok();
                if has_answered {
                    *probed.answered.lock() = Instant::now();
                }
                sleep(if has_answered { probed.interval } else { HEARTBEAT }).await;
            }
        };
        let probes: Vec<_> = self.0.iter().map(|(place, probed)| keep_probing(*place, probed)).collect();
        join_all(probes).await;
        std::future::pending().await
    }
}
