//! What each process tells the leader about the connections that it cannot open.

use std::time::Duration;

use model::CoordinatorId;
use model::call::Address;
use model::config::ClusterConfig;

use crate::Place;

/// A process that queries connect to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    Copy(Place),
    /// Its port for query results.
    Coordinator(CoordinatorId),
}

impl Peer {
    pub fn at(config: &ClusterConfig, address: &str) -> Option<Peer> {
        let coordinator = config.coordinator_ids().find(|id| config.motion_address(*id) == address);
        let copy = || config.slot_at(address).map(|(host, slot)| Peer::Copy(Place { host, slot }));
        coordinator.map(Peer::Coordinator).or_else(copy)
    }
}

/// A peer whose latest dial failed, for whatever reason.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FailedDial {
    pub peer: Peer,
    /// The time from the first failure in a row to the last.
    pub failing_for: Duration,
}

impl FailedDial {
    /// Leaves out the addresses at which no peer listens.
    pub fn list(config: &ClusterConfig, failures: &[(Address, Duration)]) -> Vec<FailedDial> {
        let identify = |(address, failing_for): &(Address, Duration)| {
            Some(FailedDial { peer: Peer::at(config, address)?, failing_for: *failing_for })
        };
        failures.iter().filter_map(identify).collect()
    }
}

/// What the leader knows of a coordinator that is answering it.
#[derive(Clone, Debug)]
pub struct CoordinatorReport {
    pub coordinator: CoordinatorId,
    /// How long it has answered without a break.
    pub steady_for: Duration,
    pub failed_dials: Vec<FailedDial>,
}
