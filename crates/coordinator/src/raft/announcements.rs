//! Remembers, from one term to the next, which clusters have announced themselves. [`crate::rivals`] says who does, and why.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use parking_lot::Mutex;

use super::Peers;

/// From a leader to a host that is not in its service, and from that host to the coordinators that it knows.
pub(crate) struct AnnounceCluster {
    pub config_digest: ConfigDigest,
    /// See [`protocol::ClusterState::founding_nonce`].
    pub founding_nonce: u32,
    /// The names of its coordinators' hosts.
    pub hosts: Vec<String>,
}

impl Call for AnnounceCluster {
    type Reply = ();
    const NAME: &'static str = "announce_cluster";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// A process of an earlier build refuses the call, which does no harm.
    const IS_NEGOTIATED: bool = true;
}

/// The clusters that have been announced to this coordinator, by their founding nonces. Its own may be among them.
#[derive(Default)]
pub struct Rivals(Mutex<BTreeMap<u32, Announced>>);

struct Announced {
    hosts: Vec<String>,
    is_given_up: bool,
}

impl Rivals {
    pub(crate) fn serve(peers: &Peers) -> Arc<Rivals> {
        let rivals = Arc::<Rivals>::default();
        let told = rivals.clone();
        let own_digest = peers.config.digest();
        peers.network.handle(move |AnnounceCluster { config_digest, founding_nonce, hosts }| {
            if config_digest == own_digest {
                told.0.lock().entry(founding_nonce).or_insert(Announced { hosts, is_given_up: false });
            }
            ready(Ok(()))
        });
        rivals
    }

    /// The hosts of one that is not the cluster with this nonce, and has not been given up.
    pub(crate) fn other_than(&self, own: Option<u32>) -> Option<Vec<String>> {
        let rivals = self.0.lock();
        rivals.iter().find(|(nonce, it)| !it.is_given_up && Some(**nonce) != own).map(|(_, it)| it.hosts.clone())
    }

    /// On an operator's word, those that have been heard of so far no longer stop this cluster.
    pub(crate) fn give_up(&self) {
        self.0.lock().values_mut().for_each(|rival| rival.is_given_up = true);
    }
}
