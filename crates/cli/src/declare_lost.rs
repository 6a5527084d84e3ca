//! The one decision left to an operator: that a host is gone for good.
//!
//! A restarted coordinator waits for both of its peers, since either may be the only other holder of a commit. This
//! command tells it to make do with one. That is safe unless its own disk has gone back in time as well.
//!
//! Coordinators that have all restarted also wait for every host to vouch for their log, and this command excuses one.
//! That is safe unless the other hosts were restored from a backup.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coordinator::{DeclareLost, ExcuseHost};
use model::CoordinatorId;

use crate::folder::ClusterFolder;
use crate::leader;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);

pub async fn declare_lost(dir: &Path, name: &str) -> Result<()> {
    let cluster = ClusterFolder::open(dir)?;
    let config = &cluster.config;
    let lost = match config.coordinators_on(config.host_named(name)?).collect::<Vec<_>>()[..] {
        [] => return excuse_witness(&cluster, name).await,
        [lost] => lost,
        _ => bail!("{name} runs a majority of the coordinators, and the cluster cannot go on without it"),
    };
    let network = cluster.network()?;
    let tell = async |peer: CoordinatorId| {
        let address = config.coordinator_address(peer);
        let call = DeclareLost(lost);
        tokio::time::timeout(CALL_TIMEOUT, network.call(&address, &call)).await
    };
    if let Ok(Ok(()) | Err(interconnect::CallError::Refused(_))) = tell(lost).await {
        bail!("the coordinator on {name} is running, so it is not lost");
    }
    for peer in config.coordinator_ids().filter(|peer| *peer != lost) {
        let unreachable = || format!("start {} first", config.host(config.coordinator_host(peer)).name);
        tell(peer).await.with_context(unreachable)?.map_err(model::SqlError::from).with_context(unreachable)?;
    }
    println!("The coordinators no longer wait for {name}. A machine started under that name will take its place.");
    Ok(())
}

async fn excuse_witness(cluster: &ClusterFolder, name: &str) -> Result<()> {
    let config = &cluster.config;
    let request = ExcuseHost { config_digest: config.digest(), host: config.host_named(name)? };
    if !leader::request(&cluster.network()?, config, &request, LEADER_TIMEOUT).await? {
        bail!("{name} runs no coordinator, and nothing waits for it");
    }
    println!("The leader no longer waits for {name}. A machine started under that name will take its place.");
    Ok(())
}
