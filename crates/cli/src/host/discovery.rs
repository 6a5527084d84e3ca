//! Learns the cluster's layout, and keeps it in the host's folder for the host's other processes.
//!
//! The leader says when the layout has changed. A host that finds no leader may be looking for the coordinators where
//! they no longer are, so it asks other hosts. Every layout that anyone knows was committed, so the latest is the best,
//! unless a restore has missed its host (see [`layout_file`]).
//!
//! Invariant: a layout is on this host's disk before any of its processes acts on it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coordinator::GetLayout;
use futures::future::join_all;
use interconnect::Network;
use model::config::ClusterConfig;
use model::directory::Directory;
use protocol::VersionedLayout;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::{layout_file, leader};

const TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How many hosts are asked at a time, besides those of the coordinators.
const RANDOM_HOSTS: usize = 5;

pub struct Discovery {
    pub network: Arc<Network>,
    pub directory: Directory,
    /// The host's folder.
    pub dir: PathBuf,
}

impl Discovery {
    /// Answers other hosts from now on.
    pub fn serve(&self) {
        let dir = self.dir.clone();
        self.network.handle(move |GetLayout| {
            let dir = dir.clone();
            async move { Ok(tokio::task::spawn_blocking(move || layout_file::read(&dir)).await.ok().flatten()) }
        });
    }

    /// Returns when it has learned a later layout. It asks at once if `is_behind`, and otherwise only now and then.
    pub async fn next_layout(&self, is_behind: bool) {
        if !is_behind {
            sleep(IDLE_INTERVAL).await;
        }
        while !self.learn().await {
            sleep(if is_behind { RETRY_INTERVAL } else { IDLE_INTERVAL }).await;
        }
    }

    /// Returns whether it found a later layout.
    async fn learn(&self) -> bool {
        let config = self.directory.current();
        let from_leader = leader::ask(&self.network, &config, &GetLayout, TIMEOUT).await;
        let is_from_leader = from_leader.is_some();
        let latest = match from_leader {
            Some(from_leader) => from_leader,
            None => ask_hosts(&self.network, &config).await,
        };
        let Some(layout) = latest.filter(|layout| layout.version >= config.layout_version() && layout.is_valid())
        else {
            return false;
        };
        let is_later = layout.version > config.layout_version();
        let recorded = match (is_from_leader, is_later) {
            (true, true) => layout_file::write(&self.dir, &layout).and_then(|()| layout_file::confirm(&self.dir)),
            (true, false) => layout_file::confirm(&self.dir),
            (false, true) => layout_file::write_unconfirmed(&self.dir, &layout),
            (false, false) => Ok(()),
        };
        if recorded.inspect_err(|error| tracing::error!("cannot record the layout: {error}")).is_err() || !is_later {
            return false;
        }
        self.directory.update(layout.amend(&config));
        tracing::info!(version = layout.version, "learned a new layout");
        true
    }
}

/// Waits until the cluster has a host of this name, and returns a layout that has it.
pub async fn await_being_added(network: &Arc<Network>, file: &ClusterConfig, name: &str) -> VersionedLayout {
    loop {
        match ask_hosts(network, file).await {
            Some(known) if known.layout.active_host_named(name).is_ok() => return known,
            _ => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Returns the latest layout that some of the hosts know.
pub async fn ask_hosts(network: &Arc<Network>, config: &ClusterConfig) -> Option<VersionedLayout> {
    let mut hosts = config.host_ids().choose_multiple(&mut rand::rng(), RANDOM_HOSTS);
    hosts.extend(config.coordinator_ids().map(|id| config.coordinator_host(id)));
    hosts.sort_unstable();
    hosts.dedup();
    let ask =
        async |host| timeout(TIMEOUT, network.call(&config.host_process_address(host), &GetLayout)).await.ok()?.ok()?;
    let answers = join_all(hosts.into_iter().map(ask)).await;
    answers.into_iter().flatten().filter(VersionedLayout::is_valid).max_by_key(|layout| layout.version)
}
