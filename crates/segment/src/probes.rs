//! Checks that this host can reach the others, and how fast.
//!
//! The leader's heartbeats show only who can reach the leader. Each pair of hosts is therefore tried by one pair of
//! copies ([`protocol::Layout::probed_by`]), and each copy reports the hosts that have stopped answering it.
//!
//! A probe is so small that it gets through a link that is of no use for rows. So neighbours also send each other a
//! [`Parcel`] now and then, on another connection.
//!
//! Invariant: a link is called slow only when probes keep overtaking its parcels. A process that is paused or starved
//! holds up both alike.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use model::HostId;
use model::call::{Call, Lane};
use parking_lot::Mutex;
use protocol::{HEARTBEAT, Layout, PROBE_SILENCE, Pace, Place};
use tokio::time::{Instant, sleep};

use crate::peers::Peers;

const PARCEL_BYTES: usize = 256 << 10;
const PARCEL_EVERY: Duration = Duration::from_secs(2);
/// Larger clusters send them less often, by up to the second factor, so that they stay cheap when idle.
const HOSTS_AT_FULL_RATE: u16 = 8;
const MOST_PARCEL_SLOWDOWN: u16 = 5;
/// Above 14 Mbit/s.
const QUICK_PARCEL: Duration = Duration::from_millis(150);
/// Below 3 Mbit/s.
const SLOW_PARCEL: Duration = Duration::from_millis(750);
const OVERTAKES_THAT_ARE_SLOW: u32 = 3;

pub struct Probe;

impl Call for Probe {
    type Reply = ();
    const NAME: &'static str = "probe";
    const LANE: Lane = Lane::Control;
}

pub struct Parcel(pub(crate) Bytes);

impl Call for Parcel {
    type Reply = ();
    const NAME: &'static str = "parcel";
    const LANE: Lane = Lane::Files;
}

/// The places that this copy probes.
pub struct Probes(BTreeMap<Place, Probed>);

struct Probed {
    interval: Duration,
    is_neighbour: bool,
    parcel_interval: Duration,
    answered: Mutex<Instant>,
    parcels: Mutex<Parcels>,
}

/// What has become of the parcels on one link.
#[derive(Default)]
struct Parcels {
    /// Of the last that arrived.
    took: Option<Duration>,
    /// The probes that have been answered since a run of slow parcels began. `None` between runs.
    overtakes: Option<u32>,
}

impl Parcels {
    fn pace(&self) -> Option<Pace> {
        if self.overtakes >= Some(OVERTAKES_THAT_ARE_SLOW) {
            return Some(Pace::Slow);
        }
        // Whatever has held up this parcel so far has put the last one's time in doubt.
        let is_held_up = self.overtakes > Some(1);
        self.took.map(|took| if took < QUICK_PARCEL && !is_held_up { Pace::Quick } else { Pace::Middling })
    }
}

impl Probes {
    pub fn of(here: Place, layout: Layout) -> Probes {
        let slowdown = layout.hosts.div_ceil(HOSTS_AT_FULL_RATE).min(MOST_PARCEL_SLOWDOWN);
        let probed = |place: Place| Probed {
            parcel_interval: PARCEL_EVERY * slowdown.into(),
            interval: layout.probe_interval(here.host, place.host),
            is_neighbour: layout.are_neighbours(here.host, place.host),
            answered: Instant::now().into(),
            parcels: Mutex::default(),
        };
        Probes(layout.probed_by(here).map(|place| (place, probed(place))).collect())
    }

    pub fn unreachable(&self) -> Vec<HostId> {
        let is_silent =
            |probed: &Probed| probed.answered.lock().elapsed() + HEARTBEAT > probed.interval + PROBE_SILENCE;
        self.0.iter().filter(|(_, probed)| is_silent(probed)).map(|(place, _)| place.host).collect()
    }

    pub fn paces(&self) -> Vec<(HostId, Pace)> {
        self.0.iter().filter_map(|(place, probed)| Some((place.host, probed.parcels.lock().pace()?))).collect()
    }

    /// Neither call needs a time limit: a connection ends by itself when nothing gets through.
    pub async fn run(&self, peers: &Peers) -> Infallible {
        let probes = self.0.iter().map(|(place, probed)| probed.keep_probing(peers, *place));
        let neighbours = self.0.iter().filter(|(_, probed)| probed.is_neighbour);
        let parcels = neighbours.map(|(place, probed)| probed.keep_sending_parcels(peers, *place));
        tokio::join!(join_all(probes.collect::<Vec<_>>()), join_all(parcels.collect::<Vec<_>>()));
        std::future::pending().await
    }
}

impl Probed {
    async fn keep_probing(&self, peers: &Peers, place: Place) {
        // So that they do not all fall due together.
        sleep((self.interval - HEARTBEAT).mul_f64(rand::random())).await;
        loop {
            let has_answered = peers.call(place, &Probe).await.is_ok();
            if has_answered {
                *self.answered.lock() = Instant::now();
                self.parcels.lock().overtakes.iter_mut().for_each(|overtakes| *overtakes += 1);
            }
            // Hosts that are too busy to answer must not be dialled all the more for it.
            sleep(if has_answered { self.interval } else { HEARTBEAT.max(self.interval / 2) }).await;
        }
    }

    async fn keep_sending_parcels(&self, peers: &Peers, place: Place) {
        sleep(self.parcel_interval.mul_f64(rand::random())).await;
        loop {
            self.parcels.lock().overtakes.get_or_insert(0);
            let sent = Instant::now();
            let took = peers.call(place, &Parcel(vec![0; PARCEL_BYTES].into())).await.ok().map(|()| sent.elapsed());
            let is_in_doubt = {
                let mut parcels = self.parcels.lock();
                *parcels = Parcels { took, overtakes: parcels.overtakes.filter(|_| took > Some(SLOW_PARCEL)) };
                parcels.overtakes.is_some_and(|overtakes| overtakes < OVERTAKES_THAT_ARE_SLOW)
            };
            if !is_in_doubt {
                sleep(self.parcel_interval).await;
            }
        }
    }
}
