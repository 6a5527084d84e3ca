//! The one decision left to an operator: that a coordinator is gone for good.
//!
//! A restarted coordinator waits for both of its peers, since either may be the only other holder of a commit. This
//! command tells it to make do with one. That is safe unless its own disk has gone back in time as well.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coordinator::DeclareLost;
use model::CoordinatorId;

use crate::folder::ClusterFolder;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn declare_lost(dir: &Path, name: &str) -> Result<()> {
    let cluster = ClusterFolder::open(dir)?;
    let config = &cluster.config;
    let lost = match config.coordinators_on(config.host_named(name)?).collect::<Vec<_>>()[..] {
        [] => bail!("{name} runs no coordinator, so nothing waits for it"),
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
