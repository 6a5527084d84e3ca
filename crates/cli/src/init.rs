//! The command that [founds](crate::founding) a real cluster, or says why it must not.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coordinator::GetLayout;
use interconnect::Network;
use model::config::ClusterConfig;
use model::{SqlError, SqlState};
use tokio::time::{Instant, sleep};
use trust::{Secrets, SecretsFolder};

use crate::folder::{CONFIG_FILE, ClusterFolder, read_config};
use crate::founding::{OFFER_TIMEOUT, found_if_empty, hosts_that_know_of_cluster};
use crate::status::Status;
use crate::{leader, secrets, up};

const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// The file that all the cluster's machines share
    #[arg(long)]
    config: PathBuf,
    /// The file that `ledgerline secrets` made for hosts [default: secrets/member.toml or else member.toml, beside the other file]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// How long to wait for hosts that do not answer yet
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

/// Returns once the new cluster takes writes.
pub async fn init(options: &Options) -> Result<()> {
    let config = read_config(&options.config)?;
    let deadline = Instant::now() + Duration::from_secs(options.timeout.into());
    let network = Network::new(Secrets::read(&member_file(options, &config)?)?.credentials(&config)?);

    await_empty_hosts(&network, &config, deadline).await?;
    sleep(OFFER_TIMEOUT).await;
    await_empty_hosts(&network, &config, deadline).await?;

    let folder = SecretsFolder::beside(&options.config);
    let cluster = ClusterFolder { layout: Arc::new((&config).into()), config, secrets: folder, hosts: Vec::new() };
    let mut is_founded = false;
    let look = async || {
        is_founded = is_founded || found_if_empty(&network, &cluster.config).await.is_ok();
        sleep(POLL_INTERVAL).await;
        Ok(Status::of(&cluster, &network).await)
    };
    up::wait_until_writable(Path::new("DIR"), look).await?;
    let (place, folder) = match cluster.secrets.password_file().exists() {
        true => ("", cluster.secrets),
        false => (", from the folder in which the secrets were made,", SecretsFolder::beside(Path::new(CONFIG_FILE))),
    };
    println!("The cluster is founded, and takes writes. Connect{place} with:\n");
    println!("    {}", secrets::psql_command(&cluster.config, &folder));
    Ok(())
}

/// The file that was named, or else the one that `configure` made, or else the copy that the package's service reads.
fn member_file(options: &Options, config: &ClusterConfig) -> Result<PathBuf> {
    let made = SecretsFolder::beside(&options.config).member_file();
    let usual = [made.clone(), options.config.with_file_name("member.toml")];
    if let Some(file) = options.secrets.clone().or(usual.into_iter().find(|file| file.exists())) {
        return Ok(file);
    }
    // New secrets would be of no use to hosts that are running. But those on loopback make their own, and may not have yet.
    ensure!(
        config.is_on_loopback(),
        "there is no {}; run this where the secrets were made, or name the hosts' member.toml with --secrets",
        made.display()
    );
    secrets::make_if_missing(&options.config, config)?;
    Ok(made)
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
    if leader::ask(network, config, &GetLayout, LEADER_TIMEOUT).await.is_some() {
        return refuse("the cluster has been founded already, and is running; nothing was changed".to_owned())
            .hint("`init` is only for a new cluster. `ledgerline status --dir DIR` on any host shows this one.");
    }
    refuse(format!("a cluster has been founded already, and is known to {}; nothing was changed", hosts.join(", ")))
        .hint(
            "Start all of its hosts, and see `ledgerline status --dir DIR` on one. \
         To give up its data and begin anew, stop every host and empty its folder.",
        )
}
