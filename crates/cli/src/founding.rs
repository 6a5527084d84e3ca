//! Founds a cluster on hosts that are running and empty.
//!
//! The coordinators see to it that no log is begun while any of them has one. Every other host of the file is asked
//! too, since a cluster may have lost all three logs, or have moved its coordinators, and still have its rows.
//!
//! Invariant: no coordinator is told to found a cluster until every host of the file has said that it knows of none.

use std::sync::Arc;
use std::time::Duration;

use coordinator::{AskWitness, Found, FoundingState, GetFoundingState, GetJoinState, JoinState};
use futures::future::join_all;
use futures::{StreamExt, stream};
use interconnect::{CallError, Network};
use model::call::{Call, TrafficClass};
use model::config::{ClusterConfig, ConfigDigest};
use model::{CoordinatorId, HostId};
use tokio::time::{Instant, sleep, timeout};

/// How often a running cluster offers its layout to every host that it has or had.
pub const OFFER_INTERVAL: Duration = Duration::from_secs(1);
/// Long enough for several offers, since the first to a host that has only just started may go to its dead connection.
pub const OFFER_TIMEOUT: Duration = OFFER_INTERVAL.saturating_mul(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const JOIN_STATE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HOSTS_ASKED_AT_ONCE: usize = 64;

/// Asks a host whether it has a copy of a segment, or has heard of a layout.
pub struct KnowsOfCluster {
    pub config_digest: ConfigDigest,
}

impl Call for KnowsOfCluster {
    type Reply = bool;
    const NAME: &'static str = "knows_of_cluster";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// There is no cluster version yet. A host of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

/// Founds the cluster unless some host knows of one. Fails with the reasons if the hosts cannot tell yet.
pub async fn found_if_empty(network: &Arc<Network>, config: &ClusterConfig) -> Result<(), String> {
    let found = Found { config_digest: config.digest() };
    let deadline = Instant::now() + CALL_TIMEOUT;
    while Instant::now() < deadline {
        if !hosts_that_know_of_cluster(network, config).await?.is_empty() {
            return Ok(());
        }
        // Coordinator 0 is told last, since it asks for the others' votes at once.
        for id in Vec::from_iter(config.coordinator_ids()).into_iter().rev() {
            call(network, &config.coordinator_address(id), &found).await?;
        }
        sleep(POLL_INTERVAL).await;
    }
    Err("the coordinators have not begun a log".to_owned())
}

/// Fails with the reasons if none does, but some cannot tell.
pub async fn hosts_that_know_of_cluster(network: &Arc<Network>, config: &ClusterConfig) -> Result<Vec<String>, String> {
    let ask = async |host| (config.host(host).name.clone(), knows_of_cluster(network, config, host).await);
    let answers: Vec<_> = stream::iter(config.host_ids()).map(ask).buffered(HOSTS_ASKED_AT_ONCE).collect().await;
    let mut founded = Vec::new();
    let mut obstacles = Vec::new();
    for (name, answer) in answers {
        match answer {
            Ok(true) => founded.push(name),
            Ok(false) => {}
            Err(obstacle) => obstacles.push(format!("{name} {obstacle}")),
        }
    }
    if founded.is_empty() && !obstacles.is_empty() { Err(obstacles.join("; ")) } else { Ok(founded) }
}

/// Fails with the reason why the host cannot tell.
async fn knows_of_cluster(network: &Arc<Network>, config: &ClusterConfig, host: HostId) -> Result<bool, String> {
    let config_digest = config.digest();
    let address = config.host_process_address(host);
    // The witness comes first, since a host of an earlier build answers that too.
    if call(network, &address, &AskWitness { config_digest, update: None, may_put_off_flush: false }).await?.is_some()
        || call(network, &address, &KnowsOfCluster { config_digest }).await?
    {
        return Ok(true);
    }
    let states = founding_states(network, config, config.coordinators_on(host)).await;
    if states.contains(&FoundingState::Founded) {
        return Ok(true);
    }
    match states.contains(&FoundingState::Unknown) {
        true => Err("has a coordinator that has not heard from the other two".to_owned()),
        false => Ok(false),
    }
}

/// That of a coordinator that does not answer is unknown.
pub async fn founding_states(
    network: &Arc<Network>,
    config: &ClusterConfig,
    coordinators: impl Iterator<Item = CoordinatorId>,
) -> Vec<FoundingState> {
    let ask = async |id| call(network, &config.coordinator_address(id), &GetFoundingState).await.unwrap_or_default();
    join_all(coordinators.map(ask)).await
}

/// Leaves out a coordinator that does not answer.
pub async fn join_states(
    network: &Arc<Network>,
    config: &ClusterConfig,
    coordinators: impl Iterator<Item = CoordinatorId>,
) -> Vec<(CoordinatorId, JoinState)> {
    let ask = async |id| {
        let address = config.coordinator_address(id);
        Some((id, timeout(JOIN_STATE_TIMEOUT, network.call(&address, &GetJoinState)).await.ok()?.ok()?))
    };
    join_all(coordinators.map(ask)).await.into_iter().flatten().collect()
}

async fn call<C: Call>(network: &Arc<Network>, address: &str, question: &C) -> Result<C::Reply, String> {
    match timeout(CALL_TIMEOUT, network.call(address, question)).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(CallError::Refused(error))) => Err(format!("refuses ({})", error.message)),
        Ok(Err(CallError::NotSent(cause) | CallError::Lost(cause))) => Err(format!("does not answer ({cause})")),
        Err(_) => Err(format!("does not answer (at {address})")),
    }
}
