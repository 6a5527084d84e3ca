//! Stops a cluster that was founded on the former hosts of another, as soon as the two can hear each other.
//!
//! `ledgerline init` cannot know of a cluster that is out of reach. But that one knows its former hosts, and its leader keeps
//! announcing itself to them. A host passes that on to its own coordinators, which can tell another founding from theirs.
//! Only a leader with a majority announces, so a stray host or an old folder stops nothing.
//!
//! Invariant: a coordinator that has heard of a rival gives out no snapshot and commits nothing as leader, until it restarts
//! or an operator accepts the loss of that rival.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::Address;
use model::directory::Directory;
use model::{SqlError, SqlState};
use tokio::time::{sleep, timeout};

use crate::Leader;
use crate::raft::AnnounceCluster;

const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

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
        let own = self.log.applied.borrow().state.founding_nonce();
        let hosts = self.log.rivals.other_than(own)?;
        let problem = format!(
            "another cluster that was founded from the same file is running, with coordinators on {}",
            hosts.join(", ")
        );
        Some(SqlError::new(SqlState::CANNOT_CONNECT_NOW, problem).hint(
            "This one was founded on its former hosts. To keep the other, stop these hosts and empty their folders. \
             To use this one, if only to copy its rows, run `ledgerline declare-lost --accept-loss` here.",
        ))
    }
}
