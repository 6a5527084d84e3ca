//! The one decision left to an operator: that a host is gone for good.
//!
//! A restarted coordinator waits for both of its peers, since either may be the only other holder of a commit. This
//! command tells it to make do with one. That is safe unless its own disk has gone back in time as well.
//!
//! A coordinator that has just moved may still run on its old host. That process and the one that is declared lost could be a
//! second majority. So if the old host may be silent too, the operator must say the same of it.
//!
//! Coordinators that have all restarted also wait for every host to vouch for their log, and this command excuses one.
//! That is safe unless the other hosts were restored from a backup.
//!
//! With a second log gone, nothing is safe: the last may be behind. Going on then takes the operator's word in so many words.

use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coordinator::{AcceptLoss, ClusterStatus, DeclareLost, ExcuseHost, GetClusterStatus, JoinState, SupportedVersions};
use futures::future::join_all;
use futures::{StreamExt, stream};
use interconnect::{CallError, Network};
use model::CoordinatorId;
use model::config::Generations;
use tokio::time::{Instant, sleep};

use crate::folder::ClusterFolder;
use crate::founding::join_states;
use crate::leader;
use crate::status::HOSTS_ASKED_AT_ONCE;

const HOST_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);

/// A coordinator that waits for a log tries again every second, and an election follows.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(60);
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The folder given to `up`, or to `host` on any machine that is left
    #[arg(long)]
    dir: PathBuf,
    /// The host that is gone
    #[arg(long, required_unless_present = "accept_loss")]
    host: Option<String>,
    /// Also promise that no other silent host still runs a coordinator that has moved away from it
    #[arg(long, requires = "host")]
    old_hosts_too: bool,
    /// Go on with the most recent log that is left, though it may lack confirmed commits
    #[arg(long)]
    accept_loss: bool,
}

pub async fn declare_lost(options: &Options) -> Result<()> {
    let cluster = ClusterFolder::open_as_running(&options.dir)?;
    if let Some(name) = &options.host {
        declare_host_lost(&cluster, name, options).await?;
    }
    if options.accept_loss { accept_loss(&cluster).await } else { Ok(()) }
}

async fn accept_loss(cluster: &ClusterFolder) -> Result<()> {
    let config = &cluster.config;
    let network = cluster.network()?;
    let acceptance = AcceptLoss { config_digest: config.digest() };
    let addresses: Vec<_> = config.coordinator_ids().map(|id| config.coordinator_address(id)).collect();
    let tell = |address| tokio::time::timeout(CALL_TIMEOUT, network.call(address, &acceptance));
    let deadline = Instant::now() + ACCEPTANCE_TIMEOUT;
    while Instant::now() < deadline {
        for answer in join_all(addresses.iter().map(|address| tell(address.as_str()))).await.into_iter().flatten() {
            match answer {
                Ok(true) => {
                    println!(
                        "The cluster goes on with the log that it has. Any commit that only another log had is lost."
                    );
                    return Ok(());
                }
                // Only the refusal of a leader that does not trust its log has a remedy to name.
                Err(CallError::Refused(error)) if error.hint.is_some() => return Err(error.into()),
                _ => {}
            }
        }
        sleep(REPEAT_INTERVAL).await;
    }
    bail!("no coordinator has come to serve; `ledgerline status` says what they wait for")
}

async fn declare_host_lost(cluster: &ClusterFolder, name: &str, options: &Options) -> Result<()> {
    let config = &cluster.config;
    let lost = match config.coordinators_on(config.host_named(name)?).collect::<Vec<_>>()[..] {
        [] => return excuse_witness(cluster, name).await,
        [lost] => lost,
        _ => bail!("{name} runs a majority of the coordinators, and the cluster cannot go on without it"),
    };
    let network = cluster.network()?;
    let tell = async |peer: CoordinatorId| {
        let address = config.coordinator_address(peer);
        let call = DeclareLost(lost);
        tokio::time::timeout(CALL_TIMEOUT, network.call(&address, &call)).await
    };
    if let Ok(Ok(()) | Err(CallError::Refused(_))) = tell(lost).await {
        let states = join_states(&network, config, [lost].into_iter()).await;
        match states.first() {
            Some((_, JoinState { missing_log: Some(_), .. })) if options.accept_loss => return Ok(()),
            Some((_, JoinState { missing_log: Some(reason), .. })) => {
                bail!("the coordinator on {name} is running, so it is not lost. It says: {reason}")
            }
            _ => bail!("the coordinator on {name} is running, so it is not lost"),
        }
    }
    let remaining = join_states(&network, config, config.coordinator_ids().filter(|peer| *peer != lost)).await;
    if let Some((empty, _)) = remaining.iter().find(|(_, state)| state.has_no_log && !options.accept_loss) {
        bail!(
            "the coordinator on {} has no log, so {name} may have the only one with the last commits; nothing was changed. \
             Start {name}. If its disk is gone for good, add --accept-loss",
            config.host(config.coordinator_host(*empty)).name
        );
    }
    if !options.old_hosts_too {
        require_old_hosts(cluster, &network, lost).await?;
    }
    for peer in config.coordinator_ids().filter(|peer| *peer != lost) {
        let unreachable = || format!("start {} first", config.host(config.coordinator_host(peer)).name);
        tell(peer).await.with_context(unreachable)?.map_err(model::SqlError::from).with_context(unreachable)?;
    }
    println!("The coordinators no longer wait for {name}. A machine started under that name will take its place.");
    if config.generations() != Generations::default() {
        println!(
            "If they lack commits from around a coordinator's move, they still wait for a host that has those, and `status` says so."
        );
    }
    Ok(())
}

/// The layout does not say where a coordinator was, so any silent host may be the one. None is retired in the middle of a move.
async fn require_old_hosts(cluster: &ClusterFolder, network: &Arc<Network>, lost: CoordinatorId) -> Result<()> {
    let ClusterFolder { config, layout, .. } = cluster;
    let remaining = || config.coordinator_ids().filter(|id| *id != lost);
    let Some(moved) = remaining().find(|id| config.generations().of(*id) > 0) else { return Ok(()) };
    let name_if_silent = async |host| {
        let address = config.host_process_address(host);
        let answer = tokio::time::timeout(HOST_TIMEOUT, network.call(&address, &SupportedVersions)).await;
        (!matches!(answer, Ok(Ok(_)))).then(|| config.host(host).name.as_str())
    };
    let hosts = layout.host_ids().filter(|host| *host != config.coordinator_host(lost));
    let silent: Vec<_> =
        stream::iter(hosts).map(name_if_silent).buffered(HOSTS_ASKED_AT_ONCE).filter_map(ready).collect().await;
    let have_joined =
        |status: ClusterStatus| remaining().all(|id| status.leader == id || status.standbys.contains(&id));
    if silent.is_empty() || leader::ask(network, config, &GetClusterStatus, HOST_TIMEOUT).await.is_some_and(have_joined)
    {
        return Ok(());
    }
    bail!(
        "a coordinator has moved to {}, and the host that it left may be one that does not answer: {}. \
         Start those, or if they are not running either, add --old-hosts-too",
        config.host(config.coordinator_host(moved)).name,
        silent.join(", ")
    )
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
