//! `raise-version`: asks a running cluster's leader to raise the version, or migrates folders that are too old to start.
//!
//! This build reads all that versions 1 and 2 stored, so a migration rewrites no data. It pins each folder to the newest
//! version, which lets this build start there and shuts the old ones out. The first leader then appends the raise to the
//! log. The raise cannot be put into stopped logs, since they may end differently, and only an election decides between them.
//!
//! Invariant: one new file migrates a folder, so a kill leaves each either migrated or as it was. A second run does the rest.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coordinator::SupportedVersions;
use futures::future::join_all;
use interconnect::Network;
use model::version::{OLDEST_SERVED, supported};
use model::{HostId, SqlError, SqlState};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::folder::ClusterFolder;
use crate::folder_version;
use crate::maintenance::Options;

const HOST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum HostState {
    /// It is stopped, or cannot be reached from here.
    Stopped,
    /// It runs at a version that this build serves.
    Current,
    /// It runs at an older version, or does not say at which.
    Outdated,
}

pub async fn raise_version(options: &Options) -> Result<()> {
    let cluster = ClusterFolder::open(options.dir())?;
    let mut outdated = Vec::new();
    let mut are_all_pinned = true;
    for (_, folder) in &cluster.hosts {
        let Some(pinned) = folder_version::read(&folder.0)? else { continue };
        are_all_pinned &= pinned == supported().newest;
        if pinned < OLDEST_SERVED {
            outdated.push(folder.0.as_path());
        }
    }
    let hosts = host_states(&cluster).await?;
    if !outdated.is_empty() {
        require_none_outdated(&cluster, &hosts)?;
        return migrate(&outdated);
    }
    if hosts.iter().any(|(_, state)| *state != HostState::Stopped) {
        println!("The cluster version is {}.", options.open()?.raise_version().await?);
    } else if are_all_pinned {
        println!("There is nothing left to migrate in {}. The cluster is stopped.", options.dir().display());
    } else {
        let problem = format!("{} needs no migration, and its cluster is stopped", options.dir().display());
        return Err(refusal(problem, "Start the cluster with this build, and then run this command again."));
    }
    Ok(())
}

fn migrate(folders: &[&Path]) -> Result<()> {
    for folder in folders {
        folder_version::pin(folder, supported().newest)
            .with_context(|| format!("cannot migrate {}", folder.display()))?;
        println!("Migrated {}.", folder.display());
    }
    println!("Once every host's folder is migrated, start the cluster with this build.");
    Ok(())
}

/// A host that was migrated alone could neither rejoin the others nor go back.
fn require_none_outdated(cluster: &ClusterFolder, hosts: &[(HostId, HostState)]) -> Result<()> {
    let outdated = hosts.iter().filter(|(_, state)| *state == HostState::Outdated);
    let names: Vec<_> = outdated.map(|(host, _)| cluster.config.host(*host).name.as_str()).collect();
    if names.is_empty() {
        return Ok(());
    }
    let problem =
        format!("a cluster below version {OLDEST_SERVED} must stop first, and these hosts run: {}", names.join(", "));
    Err(refusal(problem, "Nothing was changed. Stop every host, and then run this command again."))
}

async fn host_states(cluster: &ClusterFolder) -> Result<Vec<(HostId, HostState)>> {
    let (stopped, others): (Vec<_>, Vec<_>) = cluster
        .layout
        .host_ids()
        .partition(|host| cluster.host(*host).is_some_and(|folder| folder.running().is_empty()));
    let mut states: Vec<_> = stopped.into_iter().map(|host| (host, HostState::Stopped)).collect();
    // A folder that holds the whole stopped cluster needs no secrets.
    if !others.is_empty() {
        let network = cluster.network()?;
        let ask = async |host| (host, ask_host(&network, &cluster.config.host_process_address(host)).await);
        states.extend(join_all(others.into_iter().map(ask)).await);
    }
    Ok(states)
}

/// The builds of versions 1 and 2 share no version with this one, so only their open port shows that they run.
async fn ask_host(network: &Arc<Network>, address: &str) -> HostState {
    if !matches!(timeout(HOST_TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_))) {
        return HostState::Stopped;
    }
    match timeout(HOST_TIMEOUT, network.call(address, &SupportedVersions)).await {
        Ok(Ok(versions)) if versions.active >= Some(OLDEST_SERVED) => HostState::Current,
        _ => HostState::Outdated,
    }
}

fn refusal(problem: String, hint: &str) -> anyhow::Error {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem).hint(hint).into()
}
