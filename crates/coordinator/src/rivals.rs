//! Stops a cluster that was founded on the former hosts of another, as soon as the two can hear each other.
//!
//! `ledgerline init` cannot know of a cluster that is out of reach. But that one knows its former hosts, and its leader keeps
//! announcing itself to them. A host passes that on to its own coordinators, which can tell another founding from theirs.
//! Only a leader with a majority announces, so a stray host or an old folder stops nothing.
//!
//! Invariant: a coordinator that has heard of a rival gives out no snapshot and commits nothing as leader, until it restarts
//! or an operator accepts the loss of that rival.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Address, Call, TrafficClass};
use model::config::ConfigDigest;
use model::directory::Directory;
use model::{SqlError, SqlState};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Leader;
use crate::raft::Peers;

const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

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

    /// On an operator's word, those that have been heard of so far no longer stop this cluster.
    pub(crate) fn give_up(&self) {
        self.0.lock().values_mut().for_each(|rival| rival.is_given_up = true);
    }
}

/// For a host process.
pub fn pass_on_announcements(network: &Arc<Network>, directory: Directory) {
    let shared = network.clone();
    network.handle(move |announcement: AnnounceCluster| {
        let network = shared.clone();
        let config = directory.current();
        async move {
            let coordinators = config.coordinator_ids().map(|id| config.coordinator_address(id)).collect();
            announce(&network, coordinators, &announcement).await;
            Ok(())
        }
    });
}

async fn announce(network: &Arc<Network>, addresses: Vec<Address>, announcement: &AnnounceCluster) {
    join_all(addresses.iter().map(|address| timeout(CALL_TIMEOUT, network.call(address, announcement)))).await;
}

impl Leader {
    /// Tells the hosts that it has retired, and one that holds a commit which the log does not know.
    pub(crate) async fn keep_announcing(&self) -> Infallible {
        let peers = &self.log.peers;
        loop {
            sleep(ANNOUNCE_EVERY).await;
            let layout = self.layout();
            let retired = layout.retired_hosts();
            let strangers = retired.chain(self.vouching.host_ahead());
            let addresses: Vec<_> = strangers.map(|host| layout.host_process_address(host, &peers.config)).collect();
            let Some(founding_nonce) = self.applied().state.founding_nonce() else { continue };
            if !addresses.is_empty() && self.confirm().await.is_ok() {
                let hosts = peers.config.coordinator_ids().map(|id| peers.host_name_of(id)).collect();
                let announcement = AnnounceCluster { config_digest: peers.config.digest(), founding_nonce, hosts };
                announce(&peers.network, addresses, &announcement).await;
            }
        }
    }

    /// The error to give clients, if this cluster must not go on beside another.
    pub(crate) fn rival_error(&self) -> Option<SqlError> {
        let rivals = self.log.rivals.0.lock();
        let is_own = |nonce| self.log.applied.borrow().state.founding_nonce() == Some(nonce);
        let (_, rival) = rivals.iter().find(|(nonce, rival)| !rival.is_given_up && !is_own(**nonce))?;
        let problem = format!(
            "another cluster that was founded from the same file is running, with coordinators on {}",
            rival.hosts.join(", ")
        );
        Some(SqlError::new(SqlState::CANNOT_CONNECT_NOW, problem).hint(
            "This one was founded on its former hosts. To keep the other, stop these hosts and empty their folders. \
             To use this one, if only to copy its rows, run `ledgerline declare-lost --accept-loss` here.",
        ))
    }
}
