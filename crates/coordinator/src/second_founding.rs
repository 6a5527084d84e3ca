//! Stops a cluster that empty machines have founded under the names of retired hosts.
//!
//! While the real cluster is stopped or cut off, they cannot tell that they are not the first. So its leader keeps
//! telling the retired hosts that it exists, and a leader there refuses every statement from then on.
//!
//! Only a leader tells. A host alone may have been missed by a restore, and then has a history that is to be given up.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::{COORDINATORS, ConfigDigest, FOUNDING_LAYOUT_VERSION};
use model::{CoordinatorId, SqlError, SqlState};
use tokio::time::{sleep, timeout};

use crate::{Coordinator, Leader};

const INTERVAL: Duration = Duration::from_secs(1);

/// Tells a coordinator that a running cluster has retired its host.
pub(crate) struct Supersede {
    pub config_digest: ConfigDigest,
}

impl Call for Supersede {
    type Reply = ();
    const NAME: &'static str = "supersede";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// The two clusters may have different versions. A coordinator of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

pub(crate) fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let coordinator = coordinator.clone();
    network.handle(move |Supersede { config_digest }| {
        std::future::ready(coordinator.leader_for_operator(config_digest).map(|leader| {
            // The caller's own cluster may have given a retired host's address to a new one.
            if leader.applied().state.layout_version() == FOUNDING_LAYOUT_VERSION {
                leader.vouching.note_superseded();
            }
        }))
    });
}

pub(crate) fn refusal() -> SqlError {
    let problem = "this cluster runs on hosts that another running cluster of the same configuration file has retired";
    SqlError::new(SqlState::CANNOT_CONNECT_NOW, problem)
        .hint("Connect to the other cluster's coordinators. What was committed here is not there; see `--via` in docs/deploy.md.")
}

impl Leader {
    pub(crate) async fn keep_superseding(&self) -> Infallible {
        let peers = &self.log.peers;
        let call = &Supersede { config_digest: peers.config.digest() };
        loop {
            let next_round = sleep(INTERVAL);
            let layout = self.layout();
            let config = &peers.directory.current();
            let tell = |host| async move {
                let coordinators = [host; COORDINATORS];
                let founded = config.amended(
                    FOUNDING_LAYOUT_VERSION,
                    [].into_iter(),
                    &coordinators,
                    Default::default(),
                    [].into(),
                );
                timeout(INTERVAL, peers.network.call(&founded.coordinator_address(CoordinatorId(0)), call)).await
            };
            let active = BTreeSet::from_iter(layout.host_ids());
            let retired = Vec::from_iter(config.host_ids().filter(|host| !active.contains(host)));
            // A host that a restore missed has a later layout than the log, with hosts that this never had.
            let has_changed = self.applied().state.layout_version() > FOUNDING_LAYOUT_VERSION;
            if has_changed && self.vouching.is_vouched_for() && !self.has_met_unknown_commit() {
                join_all(retired.into_iter().map(tell)).await;
            }
            next_round.await;
        }
    }
}
