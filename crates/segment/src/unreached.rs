//! Keeps probing the hosts that this copy has failed to dial, until they answer.
//!
//! In a large cluster the planned probes reach a given pair of hosts only now and then, or never. The queries' own
//! connections try every pair that matters, so a dial that gets no answer is the cue to probe that link. The probing has
//! to go on after the leader has routed around the cut, since no query uses the link then.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interconnect::Network;
use model::HostId;
use model::call::{Address, Call};
use model::directory::Directory;
use parking_lot::Mutex;
use protocol::{HEARTBEAT, PROBE_SILENCE};
use tokio::time::{Instant, interval, sleep};

use crate::probes::Probe;

/// A copy that cannot reach more hosts than this is cut off itself, which the leader sees without its help.
const MAX_HOSTS: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Each host that is being probed, and since when.
#[derive(Default)]
pub struct UnreachedHosts(Mutex<BTreeMap<HostId, Instant>>);

impl UnreachedHosts {
    pub fn unreachable(&self) -> Vec<HostId> {
        self.0.lock().iter().filter(|(_, since)| since.elapsed() > PROBE_SILENCE).map(|(host, _)| *host).collect()
    }

    pub async fn run(&self, network: &Arc<Network>, directory: &Directory) -> Infallible {
        let mut probes = FuturesUnordered::new();
        let mut looks = interval(HEARTBEAT);
        loop {
            tokio::select! {
                Some(host) = probes.next() => drop(self.0.lock().remove(&host)),
                _ = looks.tick() => for address in network.take_unanswered_dials() {
                    let Some(host) = directory.current().host_with_slot_at(&address) else { continue };
                    let mut hosts = self.0.lock();
                    if hosts.len() < MAX_HOSTS && !hosts.contains_key(&host) {
                        hosts.insert(host, Instant::now());
                        probes.push(probe_until_reached(network, host, address));
                    }
                },
            }
        }
    }
}

/// A refusal shows that the link works, as well as an answer does.
async fn probe_until_reached(network: &Arc<Network>, host: HostId, address: Address) -> HostId {
    while network.call(&address, &Probe).await.is_err() && !network.was_refused(&address, Probe::TRAFFIC_CLASS) {
        sleep(RETRY_AFTER).await;
    }
    host
}

#[cfg(test)]
mod tests {
    use interconnect::Credentials;
    use model::config::ClusterConfig;
    use model::{ClusterId, Slot};

    use super::*;

    #[tokio::test]
    async fn a_host_that_answers_no_dial_is_reported_until_its_link_works_again() {
        // This port accepts connections, and then says nothing.
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = ClusterConfig::loopback(ClusterId(1), 3, 1, 5432).unwrap();
        let offset = config.ports_per_host() - config.slots_per_host();
        config.hosts[2].port = silent.local_addr().unwrap().port() - offset;
        let address = config.slot_address(HostId(2), Slot(0));
        let network = Network::new(Credentials::new(config.cluster_id, b"key", None));
        let directory = Directory::new(Arc::new(config));
        let hosts = UnreachedHosts::default();
        let reported = async |expected: &[HostId]| {
            while hosts.unreachable() != expected {
                sleep(HEARTBEAT).await;
            }
        };
        let story = async {
            network.call(&address, &Probe).await.unwrap_err();
            reported(&[HostId(2)]).await;
            drop(silent);
            reported(&[]).await;
        };
        tokio::select! {
            never = hosts.run(&network, &directory) => match never {},
            outcome = tokio::time::timeout(Duration::from_secs(60), story) => outcome.unwrap(),
        }
    }
}
