//! Founds a cluster on hosts that are running and empty.
//!
//! The coordinators see to it that no log is begun while any of them has one. This command also asks every other host of
//! the file, since a cluster may have lost all three logs, or have moved its coordinators, and still have its rows.
//!
//! Invariant: no coordinator is told to found a cluster until every host of the file has said that it knows of none.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coordinator::{AskWitness, Found, FoundingState, GetFoundingState, GetLayout};
use futures::future::join_all;
use futures::{StreamExt, stream};
use interconnect::{CallError, Network};
use model::call::{Call, TrafficClass};
use model::config::{ClusterConfig, ConfigDigest};
use model::{HostId, SqlError, SqlState};
use tokio::time::{Instant, sleep, timeout};
use trust::{Secrets, SecretsFolder};

use crate::folder::{ClusterFolder, read_config};
use crate::host::OFFER_INTERVAL;
use crate::status::{HOSTS_ASKED_AT_ONCE, Status};
use crate::{leader, secrets, up};

/// A running cluster tells the hosts that it has retired of itself within this time, even if they have only just started.
pub const OFFER_TIMEOUT: Duration = OFFER_INTERVAL.saturating_mul(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// The file that all the cluster's machines share
    #[arg(long)]
    config: PathBuf,
    /// The file that `ledgerline secrets` made for hosts [default: secrets/member.toml, beside the other file]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// How long to wait for hosts that do not answer yet
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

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

/// Returns once the new cluster takes writes.
pub async fn init(options: &Options) -> Result<()> {
    let config = read_config(&options.config)?;
    let folder = SecretsFolder::beside(&options.config);
    let deadline = Instant::now() + Duration::from_secs(options.timeout.into());
    if options.secrets.is_none() && config.is_on_loopback() {
        // Hosts on loopback make their own secrets, and may not have got that far.
        secrets::make_if_missing(&options.config, &config)?;
    }
    let member_file = options.secrets.clone().unwrap_or_else(|| folder.member_file());
    let network = Network::new(Secrets::read(&member_file)?.credentials(&config)?);

    await_empty_hosts(&network, &config, deadline).await?;
    sleep(OFFER_TIMEOUT).await;
    await_empty_hosts(&network, &config, deadline).await?;

    let cluster = ClusterFolder { layout: Arc::new((&config).into()), config, secrets: folder, hosts: Vec::new() };
    let mut is_founded = false;
    let look = async || {
        is_founded = is_founded || found_if_empty(&network, &cluster.config).await.is_ok();
        sleep(POLL_INTERVAL).await;
        Ok(Status::of(&cluster, &network).await)
    };
    up::wait_until_writable(Path::new("DIR"), look).await?;
    println!("The cluster is founded, and takes writes. Connect with:\n");
    println!("    {}", secrets::psql_command(&cluster.config, &cluster.secrets));
    Ok(())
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

async fn await_empty_hosts(network: &Arc<Network>, config: &ClusterConfig, deadline: Instant) -> Result<()> {
    let mut report_at = Instant::now() + REPORT_INTERVAL;
    loop {
        let obstacles = match hosts_that_know_of_cluster(network, config).await {
            Ok(hosts) if hosts.is_empty() => return Ok(()),
            Ok(hosts) => return Err(refusal(network, config, &hosts).await.into()),
            Err(obstacles) => obstacles,
        };
        if Instant::now() >= deadline {
            let problem = format!("nothing was founded, since {obstacles}");
            let hint =
                "Start every host of the file, with this build, this file and its member.toml. Then run this again.";
            return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, problem).hint(hint).into());
        }
        if Instant::now() >= report_at {
            eprintln!("Waiting, since {obstacles}.");
            report_at = Instant::now() + REPORT_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn refusal(network: &Arc<Network>, config: &ClusterConfig, hosts: &[String]) -> SqlError {
    let refuse = |problem| SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem);
    if leader::ask(network, config, &GetLayout, CALL_TIMEOUT).await.is_some() {
        return refuse("the cluster has been founded already, and is running; nothing was changed".to_owned())
            .hint("`init` is only for a new cluster. `ledgerline status --dir DIR` on any host shows this one.");
    }
    refuse(format!("a cluster has been founded already, and is known to {}; nothing was changed", hosts.join(", ")))
        .hint(
            "Start all of its hosts, and see `ledgerline status --dir DIR` on one. \
         To give up its data and begin anew, stop every host and empty its folder.",
        )
}

/// Fails with the reasons if none does, but some cannot tell.
async fn hosts_that_know_of_cluster(network: &Arc<Network>, config: &ClusterConfig) -> Result<Vec<String>, String> {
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
    if call(network, &address, &AskWitness { config_digest, update: None }).await?.is_some()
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
    coordinators: impl Iterator<Item = model::CoordinatorId>,
) -> Vec<FoundingState> {
    let ask = async |id| call(network, &config.coordinator_address(id), &GetFoundingState).await.unwrap_or_default();
    join_all(coordinators.map(ask)).await
}

async fn call<C: Call>(network: &Arc<Network>, address: &str, question: &C) -> Result<C::Reply, String> {
    match timeout(CALL_TIMEOUT, network.call(address, question)).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(CallError::Refused(error))) => Err(format!("refuses ({})", error.message)),
        Ok(Err(CallError::NotSent(cause) | CallError::Lost(cause))) => Err(format!("does not answer ({cause})")),
        Err(_) => Err(format!("does not answer (at {address})")),
    }
}
