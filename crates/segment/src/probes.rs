//! Checks that this host can reach the others, and how fast.
//!
//! The leader's heartbeats show only who can reach the leader. Each pair of hosts is therefore tried by one pair of
//! copies, which the leader names in a [`ProbePlan`], and each copy reports the hosts that have stopped answering it.
//!
//! A probe is so small that it gets through a link that is of no use for rows. So neighbours also send each other a
//! [`BandwidthProbe`] now and then, on another connection. Between other hosts, a probe now and then fills a large packet.
//! If either kind stalls, [`crate::blocked`] looks into it.
//!
//! All of those keep their connections. Neighbours also open a new one now and then, since an idle cluster has no queries that would.
//!
//! Invariant: a link's silence is counted from a probe that was sent on it, and never from the wait for the next. It is called
//! slow only when small probes keep overtaking its bandwidth probes. A process that is paused or starved holds up both alike.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::HostId;
use model::call::{Call, TrafficClass};
use parking_lot::Mutex;
use protocol::{HEARTBEAT, LinkSpeed, PROBE_SILENCE, ProbePlan, ProbeTarget};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::peers::Peers;

const BANDWIDTH_PROBE_BYTES: usize = 256 << 10;
/// Above 14 Mbit/s.
const QUICK_TRANSFER: Duration = Duration::from_millis(150);
/// Below 3 Mbit/s.
const SLOW_TRANSFER: Duration = Duration::from_millis(750);
const LARGE_PROBE_EVERY: Duration = Duration::from_secs(5);
const MAX_LARGE_PROBE_GAP: Duration = Duration::from_secs(25);
const OVERTAKES_THAT_ARE_SLOW: u32 = 3;
const BANDWIDTH_PROBES_PER_DIAL: u32 = 8;

pub struct Probe;

impl Call for Probe {
    type Reply = ();
    const NAME: &'static str = "probe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

pub struct BandwidthProbe(pub(crate) Bytes);

impl Call for BandwidthProbe {
    type Reply = ();
    const NAME: &'static str = "bandwidth_probe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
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
    /// When the first probe since the last answer was sent.
    unanswered_since: Mutex<Option<Instant>>,
    bandwidth_probes: Mutex<BandwidthProbes>,
    has_started: AtomicBool,
    /// Cancelled by the first plan that lacks this target.
    retired: CancellationToken,
}

/// What has become of the bandwidth probes on one link.
#[derive(Default)]
struct BandwidthProbes {
    /// Of the last that arrived.
    took: Option<Duration>,
    /// The small probes that have been answered since a run of slow bandwidth probes began. `None` between runs.
    overtakes: Option<u32>,
}

impl BandwidthProbes {
    fn speed(&self) -> Option<LinkSpeed> {
        if self.overtakes >= Some(OVERTAKES_THAT_ARE_SLOW) {
            return Some(LinkSpeed::Slow);
        }
        // Whatever has held up this bandwidth probe so far has put the last one's time in doubt.
        let is_held_up = self.overtakes > Some(1);
        self.took.map(|took| if took < QUICK_TRANSFER && !is_held_up { LinkSpeed::Quick } else { LinkSpeed::Middling })
    }
}

impl Probes {
    /// A link that the new plan has too is probed on without a break. One that only changes its pace stays silent if it was.
    pub fn follow(&self, plan: &ProbePlan) {
        self.0.send_if_modified(|links| {
            if links.layout_version == plan.layout_version {
                return false;
            }
            let probed = |&target: &ProbeTarget| match links.probed.iter().find(|it| it.target.place == target.place) {
                Some(known) if known.target == target => known.clone(),
                known => Arc::new(Probed::new(target, known.and_then(|known| *known.unanswered_since.lock()))),
            };
            let probed = plan.targets.iter().map(probed).collect();
            links.probed.iter().filter(|old| !plan.targets.contains(&old.target)).for_each(|old| old.retired.cancel());
            *links = Links { layout_version: plan.layout_version, probed };
            true
        });
    }

    pub fn layout_version(&self) -> u64 {
        self.0.borrow().layout_version
    }

    pub fn unreachable(&self) -> Vec<HostId> {
        let is_silent = |probed: &&Arc<Probed>| {
            probed.unanswered_since.lock().is_some_and(|sent| sent.elapsed() + HEARTBEAT > PROBE_SILENCE)
        };
        self.0.borrow().probed.iter().filter(is_silent).map(|probed| probed.target.place.host).collect()
    }

    pub fn speeds(&self) -> Vec<(HostId, LinkSpeed)> {
        let speed = |probed: &Arc<Probed>| Some((probed.target.place.host, probed.bandwidth_probes.lock().speed()?));
        self.0.borrow().probed.iter().filter_map(speed).collect()
    }

    /// Neither call needs a time limit: a connection ends by itself when nothing gets through.
    pub async fn run(&self, peers: &Peers) -> Infallible {
        let mut plans = self.0.subscribe();
        let mut running = FuturesUnordered::new();
        loop {
            let links = plans.borrow_and_update().clone();
            let new = links.probed.into_iter().filter(|probed| !probed.has_started.swap(true, Ordering::Relaxed));
            running.extend(new.map(|probed| probed.run_until_retired(peers)));
            tokio::select! {
                Some(()) = running.next() => {}
                _ = plans.changed() => {}
            }
        }
    }
}

impl Probed {
    fn new(target: ProbeTarget, unanswered_since: Option<Instant>) -> Probed {
        Probed {
            target,
            unanswered_since: unanswered_since.into(),
            bandwidth_probes: Mutex::default(),
            has_started: AtomicBool::new(false),
            retired: CancellationToken::new(),
        }
    }

    async fn run_until_retired(self: Arc<Self>, peers: &Peers) {
        let work = async {
            tokio::join!(self.keep_probing(peers), self.keep_probing_bandwidth(peers), self.keep_dialling(peers))
        };
        self.retired.run_until_cancelled(work).await;
    }

    async fn keep_probing(&self, peers: &Peers) {
        let ProbeTarget { place, interval, bandwidth_probe_interval } = self.target;
        let is_measured = bandwidth_probe_interval.is_some();
        // So that they do not all fall due together. A link whose silence is already being counted cannot wait.
        if self.unanswered_since.lock().is_none() {
            sleep(interval.saturating_sub(HEARTBEAT).mul_f64(rand::random())).await;
        }
        let mut large_probe_at = Instant::now();
        loop {
            self.unanswered_since.lock().get_or_insert_with(Instant::now);
            let has_answered = if !is_measured
                && large_probe_at.elapsed() >= (8 * interval).clamp(LARGE_PROBE_EVERY, MAX_LARGE_PROBE_GAP)
            {
                large_probe_at = Instant::now();
                let probe = BandwidthProbe(vec![0; interconnect::LARGE_PACKET_BYTES].into());
                peers.call_on(Probe::TRAFFIC_CLASS, place, &probe).await.is_ok()
            } else {
                peers.call(place, &Probe).await.is_ok()
            };
            if has_answered {
                *self.unanswered_since.lock() = None;
                self.bandwidth_probes.lock().overtakes.iter_mut().for_each(|overtakes| *overtakes += 1);
            }
            // Hosts that are too busy to answer must not be dialled all the more for it.
            sleep(if has_answered { interval } else { HEARTBEAT.max(interval / 2) }).await;
        }
    }

    async fn keep_dialling(&self, peers: &Peers) {
        let ProbeTarget { place, bandwidth_probe_interval: Some(interval), .. } = self.target else { return };
        let interval = BANDWIDTH_PROBES_PER_DIAL * interval;
        // Every copy gets its plan at the same moment.
        sleep(interval.mul_f64(rand::random())).await;
        loop {
            peers.try_dial(place).await;
            sleep(interval).await;
        }
    }

    async fn keep_probing_bandwidth(&self, peers: &Peers) {
        let ProbeTarget { place, bandwidth_probe_interval: Some(interval), .. } = self.target else { return };
        sleep(interval.mul_f64(rand::random())).await;
        loop {
            self.bandwidth_probes.lock().overtakes.get_or_insert(0);
            let sent = Instant::now();
            let took = peers
                .call(place, &BandwidthProbe(vec![0; BANDWIDTH_PROBE_BYTES].into()))
                .await
                .ok()
                .map(|()| sent.elapsed());
            let is_in_doubt = {
                let mut bandwidth_probes = self.bandwidth_probes.lock();
                *bandwidth_probes = BandwidthProbes {
                    took,
                    overtakes: bandwidth_probes.overtakes.filter(|_| took > Some(SLOW_TRANSFER)),
                };
                bandwidth_probes.overtakes.is_some_and(|overtakes| overtakes < OVERTAKES_THAT_ARE_SLOW)
            };
            if !is_in_doubt {
                sleep(interval).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use interconnect::{Credentials, Network};
    use model::config::ClusterConfig;
    use model::directory::Directory;
    use model::{ClusterId, SegmentId, Slot};
    use protocol::{Incarnation, Member, Place, Replica};

    use super::*;

    const THERE: Place = Place { host: HostId(1), slot: Slot(0) };

    /// A copy's peers, and the network of the one at `THERE`.
    async fn two_copies() -> (Peers, Arc<Network>) {
        let cluster = ClusterId(1);
        let [network, of_peer] = [(); 2].map(|()| Network::new(Credentials::new(cluster, b"key", None)));
        let port = of_peer.listen("127.0.0.1:0").await.unwrap().port();
        let mut config = ClusterConfig::loopback(cluster, 2, 1, 1024).unwrap();
        let here = Place { host: HostId(0), slot: Slot(0) };
        let address = config.slot_address(THERE.host, THERE.slot);
        config.hosts[1].port += port - address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
        let replica = watch::Sender::new(Replica::new(Member { place: here, incarnation: Incarnation(1) }));
        let peers = Peers::new(Directory::new(Arc::new(config)), SegmentId(0), network, replica.subscribe());
        (peers, of_peer)
    }

    fn plan(layout_version: u64, interval: Duration) -> ProbePlan {
        ProbePlan {
            layout_version,
            targets: vec![ProbeTarget { place: THERE, interval, bandwidth_probe_interval: None }],
        }
    }

    #[tokio::test]
    async fn a_link_is_not_silent_while_its_next_probe_has_yet_to_be_sent() {
        let probes = Probes::default();
        probes.follow(&plan(1, HEARTBEAT));
        sleep(HEARTBEAT + PROBE_SILENCE).await;
        assert_eq!(probes.unreachable(), []);
    }

    #[tokio::test]
    async fn plans_that_come_faster_than_probes_do_not_hold_those_back() {
        let (peers, of_peer) = two_copies().await;
        let (arrived, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
        let of_large = arrived.clone();
        of_peer.handle(move |Probe| std::future::ready(Ok(_ = arrived.send(()))));
        of_peer.handle(move |_: BandwidthProbe| std::future::ready(Ok(_ = of_large.send(()))));
        let probes = Probes::default();
        let keep_planning = async {
            for version in 1.. {
                probes.follow(&plan(version, 2 * HEARTBEAT));
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            never = probes.run(&peers) => match never {},
            () = keep_planning => unreachable!(),
            () = sleep(Duration::from_secs(120)) => panic!("the probes have stopped"),
            _ = async { (arrivals.recv().await, arrivals.recv().await, arrivals.recv().await) } => {}
        }
    }

    #[tokio::test]
    async fn a_cut_is_still_reported_when_a_plan_changes_the_pace_of_its_probes() {
        let (peers, of_peer) = two_copies().await;
        of_peer.handle(|Probe| std::future::pending());
        let probes = Probes::default();
        probes.follow(&plan(1, HEARTBEAT));
        let cut_is_found = async {
            while probes.unreachable().is_empty() {
                sleep(HEARTBEAT / 10).await;
            }
        };
        tokio::select! {
            never = probes.run(&peers) => match never {},
            () = sleep(Duration::from_secs(120)) => panic!("the cut was not found"),
            () = cut_is_found => {}
        }
        probes.follow(&plan(2, 24 * HEARTBEAT));
        assert_eq!(probes.unreachable(), [THERE.host]);
    }

    #[tokio::test]
    async fn a_distant_host_gets_a_large_probe_only_after_eight_intervals() {
        let (peers, of_peer) = two_copies().await;
        let (arrived, mut large_probes) = tokio::sync::mpsc::unbounded_channel();
        of_peer.handle(|Probe| std::future::ready(Ok(())));
        of_peer.handle(move |_: BandwidthProbe| {
            let _ = arrived.send(());
            std::future::ready(Ok(()))
        });

        let began = Instant::now();
        let target = ProbeTarget { place: THERE, interval: Duration::from_secs(1), bandwidth_probe_interval: None };
        let probed = Probed::new(target, None);
        tokio::select! {
            () = probed.keep_probing(&peers) => unreachable!(),
            () = sleep(Duration::from_secs(120)) => panic!("no large probe has come"),
            // A busy machine can only make this longer.
            _ = large_probes.recv() => assert!(began.elapsed() >= 8 * target.interval),
        }
    }
}
