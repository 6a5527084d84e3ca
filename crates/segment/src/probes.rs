//! Checks that this host can reach the others, and how fast.
//!
//! The leader's heartbeats show only who can reach the leader. Each pair of hosts is therefore tried by one pair of
//! copies, which the leader names in a [`ProbePlan`], and each copy reports the hosts that have stopped answering it.
//!
//! A probe is so small that it gets through a link that is of no use for rows. So neighbours also send each other a
//! [`Parcel`] now and then, on another connection.
//!
//! Invariant: a link is called slow only when probes keep overtaking its parcels. A process that is paused or starved
//! holds up both alike.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use model::HostId;
use model::call::{Call, Lane};
use parking_lot::Mutex;
use protocol::{HEARTBEAT, PROBE_SILENCE, Pace, ProbePlan, ProbeTarget};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::peers::Peers;

const PARCEL_BYTES: usize = 256 << 10;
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
#[derive(Default)]
pub struct Probes(watch::Sender<Links>);

#[derive(Clone, Default)]
struct Links {
    layout_version: u64,
    probed: Vec<Arc<Probed>>,
}

struct Probed {
    target: ProbeTarget,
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
    /// What is known of a link is kept if the new plan has it too.
    pub fn follow(&self, plan: &ProbePlan) {
        self.0.send_if_modified(|links| {
            if links.layout_version == plan.layout_version {
                return false;
            }
            let probed = |&target: &ProbeTarget| match links.probed.iter().find(|known| known.target == target) {
                Some(known) => known.clone(),
                None => Arc::new(Probed { target, answered: Instant::now().into(), parcels: Mutex::default() }),
            };
            *links = Links { layout_version: plan.layout_version, probed: plan.targets.iter().map(probed).collect() };
            true
        });
    }

    pub fn layout_version(&self) -> u64 {
        self.0.borrow().layout_version
    }

    pub fn unreachable(&self) -> Vec<HostId> {
        let is_silent = |probed: &&Arc<Probed>| {
            probed.answered.lock().elapsed() + HEARTBEAT > probed.target.interval.saturating_add(PROBE_SILENCE)
        };
        self.0.borrow().probed.iter().filter(is_silent).map(|probed| probed.target.place.host).collect()
    }

    pub fn paces(&self) -> Vec<(HostId, Pace)> {
        let pace = |probed: &Arc<Probed>| Some((probed.target.place.host, probed.parcels.lock().pace()?));
        self.0.borrow().probed.iter().filter_map(pace).collect()
    }

    /// Neither call needs a time limit: a connection ends by itself when nothing gets through.
    pub async fn run(&self, peers: &Peers) -> Infallible {
        let mut plans = self.0.subscribe();
        loop {
            let links = plans.borrow_and_update().clone();
            let probes: Vec<_> = links.probed.iter().map(|probed| probed.keep_probing(peers)).collect();
            let parcels: Vec<_> = links.probed.iter().map(|probed| probed.keep_sending_parcels(peers)).collect();
            let work = async { tokio::join!(join_all(probes), join_all(parcels), std::future::pending::<()>()) };
            tokio::select! {
                _ = work => {}
                _ = plans.changed() => {}
            }
        }
    }
}

impl Probed {
    async fn keep_probing(&self, peers: &Peers) {
        let ProbeTarget { place, interval, .. } = self.target;
        // So that they do not all fall due together.
        sleep(interval.saturating_sub(HEARTBEAT).mul_f64(rand::random())).await;
        loop {
            let has_answered = peers.call(place, &Probe).await.is_ok();
            if has_answered {
                *self.answered.lock() = Instant::now();
                self.parcels.lock().overtakes.iter_mut().for_each(|overtakes| *overtakes += 1);
            }
            // Hosts that are too busy to answer must not be dialled all the more for it.
            sleep(if has_answered { interval } else { HEARTBEAT.max(interval / 2) }).await;
        }
    }

    async fn keep_sending_parcels(&self, peers: &Peers) {
        let ProbeTarget { place, parcel_interval: Some(interval), .. } = self.target else { return };
        // A new plan abandons any parcel on its way, and probes must not be counted as overtaking that one.
        self.parcels.lock().overtakes = None;
        sleep(interval.mul_f64(rand::random())).await;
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
                sleep(interval).await;
            }
        }
    }
}
