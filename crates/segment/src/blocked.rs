//! Finds the links that pass small packets and drop large ones, as after a mismatch of MTUs.
//!
//! Probes get through such a link, and rows do not. A connection that has stalled is the cue to try its link, on new
//! connections. The trials go on after the leader has routed around the link, since no query uses it then.
//!
//! Invariant: a link is called blocked only when its far end has answered small packets promptly, before and after each of
//! several large trials that failed. So a peer that is dead, paused or starved is never taken for one, and one end's word is enough.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interconnect::{LinkTrial, Network};
use model::HostId;
use model::call::Address;
use model::directory::Directory;
use parking_lot::Mutex;
use tokio::time::{interval, sleep};

/// The other copies on this host try the rest.
const MAX_HOSTS: usize = 8;
const TRIALS_THAT_CONDEMN: u32 = 3;
/// A peer that has been silent in so many trials in a row is the business of the probes.
const SILENT_TRIALS: u32 = 3;
const LOOK_EVERY: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);

/// Each host whose link is being tried, and whether that has been found blocked.
#[derive(Default)]
pub struct BlockedLinks(Mutex<BTreeMap<HostId, bool>>);

impl BlockedLinks {
    pub fn hosts(&self) -> Vec<HostId> {
        self.0.lock().iter().filter(|(_, is_blocked)| **is_blocked).map(|(host, _)| *host).collect()
    }

    pub async fn run(&self, network: &Arc<Network>, directory: &Directory) -> Infallible {
        let mut trials = FuturesUnordered::new();
        let mut looks = interval(LOOK_EVERY);
        loop {
            tokio::select! {
                Some(host) = trials.next() => drop(self.0.lock().remove(&host)),
                _ = looks.tick() => for address in network.take_stalled_peers() {
                    let Some((host, _)) = directory.current().slot_at(&address) else { continue };
                    let mut hosts = self.0.lock();
                    if hosts.len() < MAX_HOSTS && !hosts.contains_key(&host) {
                        hosts.insert(host, false);
                        trials.push(self.try_while_blocked(network, host, address));
                    }
                },
            }
        }
    }

    async fn try_while_blocked(&self, network: &Arc<Network>, host: HostId, address: Address) -> HostId {
        let mut failed = 0;
        let mut silent = 0;
        while silent < SILENT_TRIALS {
            (failed, silent) = match network.try_link(&address).await {
                LinkTrial::Passed => break,
                LinkTrial::OnlySmallPackets => (failed + 1, 0),
                LinkTrial::Silent => (0, silent + 1),
            };
            if failed >= TRIALS_THAT_CONDEMN && self.0.lock().insert(host, true) == Some(false) {
                tracing::warn!("the link to host {host} passes small packets and drops large ones");
            }
            sleep(PAUSE).await;
        }
        host
    }
}

#[cfg(test)]
mod tests {
    use std::task::Poll;

    use futures::FutureExt;
    use interconnect::Credentials;
    use model::ClusterId;
    use model::config::ClusterConfig;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn a_copy_without_a_stalled_link_seldom_wakes_to_look_for_one() {
        let network = Network::new(Credentials::new(ClusterId(1), b"key", None));
        let directory = Directory::new(Arc::new(ClusterConfig::loopback(ClusterId(1), 2, 1, 1024).unwrap()));
        let began = Instant::now();
        let mut looking = Box::pin(async move { BlockedLinks::default().run(&network, &directory).await });
        // It starts, looks for the first time, and looks again.
        let mut wakes = 0;
        let third_wake = std::future::poll_fn(move |context| {
            wakes += 1;
            if wakes == 3 { Poll::Ready(()) } else { looking.poll_unpin(context).map(drop) }
        });
        tokio::spawn(third_wake).await.unwrap();
        // A busy machine can only make this longer.
        assert!(began.elapsed() >= Duration::from_secs(2));
    }
}
