//! Learns the cluster's layout, and keeps it in the host's folder for the host's other processes.
//!
//! The leader says when the layout has changed. A host that finds no leader may be looking for the coordinators where
//! they no longer are, so it asks other hosts. Every layout that anyone knows was committed, so the latest is the best,
//! unless a restore has missed its host (see [`layout_file`]).
//!
//! A host with an empty folder knows only the hosts of the file, and the cluster may have outlived them all. So the
//! coordinators' hosts also offer the layout unasked.
//!
//! Invariants: a layout is on this host's disk before any of its processes acts on it. No leader is followed whose layout
//! is older than one that a leader has confirmed to this process, since its log is not the cluster's.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use coordinator::GetLayout;
use futures::FutureExt;
use futures::future::join_all;
use interconnect::Network;
use model::call::{Address, Call, TrafficClass};
use model::config::{ClusterConfig, ConfigDigest, FOUNDING_LAYOUT_VERSION, has_ports_for, host_process_address};
use model::directory::Directory;
use model::{HostId, SqlError, SqlState};
use protocol::VersionedLayout;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::folder::HostFolder;
use crate::founding::{KnowsOfCluster, OFFER_INTERVAL};
use crate::{layout_file, leader};

const TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How many hosts are asked at a time, besides those of the coordinators.
const RANDOM_HOSTS: usize = 5;

/// Tells a host the layout, in case it knows nobody to ask.
pub struct OfferLayout {
    pub config_digest: ConfigDigest,
    pub layout: VersionedLayout,
}

impl Call for OfferLayout {
    type Reply = ();
    const NAME: &'static str = "offer_layout";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// A host of an earlier build refuses the call, which does no harm.
    const IS_NEGOTIATED: bool = true;
}

pub struct Discovery {
    pub network: Arc<Network>,
    pub directory: Directory,
    /// The host's folder.
    dir: PathBuf,
    /// Of the latest layout that a leader has had since this process began. The one on disk may be from before a restore.
    confirmed_version: AtomicU64,
    offered: watch::Sender<Option<VersionedLayout>>,
}

impl Discovery {
    /// Answers other hosts from now on. `directory` must have no unconfirmed layout.
    pub fn serve(network: Arc<Network>, directory: Directory, dir: PathBuf) -> Discovery {
        let config = directory.current();
        let asked = dir.clone();
        network.handle(move |GetLayout| read_layout(asked.clone()).map(Ok));
        let offered = watch::Sender::new(None);
        let offers = offered.clone();
        let own_digest = config.digest();
        network.handle(move |OfferLayout { config_digest, layout }| {
            if config_digest == own_digest {
                offers.send_modify(|best| *best = latest([best.take(), Some(layout)]));
            }
            std::future::ready(Ok(()))
        });
        let offers = offered.subscribe();
        let folder = HostFolder(dir.clone());
        network.handle(move |KnowsOfCluster { config_digest }| {
            let has_offer = offers.borrow().is_some();
            let folder = folder.clone();
            async move {
                if config_digest != own_digest {
                    return Err(SqlError::new(SqlState::CONFIG_FILE_ERROR, "the configuration files differ"));
                }
                let look = move || Ok(layout_file::read(&folder.0).is_some() || !folder.stored_segments()?.is_empty());
                let looked: anyhow::Result<bool> = tokio::task::spawn_blocking(look).await.map_err(io::Error::other)?;
                Ok(has_offer || looked.map_err(io::Error::other)?)
            }
        });
        Discovery { network, directory, dir, confirmed_version: FOUNDING_LAYOUT_VERSION.into(), offered }
    }

    /// Whether a leader whose layout has this version can be the cluster's.
    pub fn may_follow(&self, layout_version: u64) -> bool {
        layout_version >= self.confirmed_version.load(Relaxed)
    }

    /// Takes a leader's word before its copies are started. A host that forgot the layout after that would take no offer.
    pub fn note_leaders_version(&self, layout_version: u64) {
        let known = self.directory.current().layout_version();
        if self.confirmed_version.load(Relaxed) < known && known <= layout_version {
            match layout_file::confirm(&self.dir) {
                Ok(()) => self.confirmed_version.store(known, Relaxed),
                Err(error) => tracing::error!("cannot record the layout: {error}"),
            }
        }
    }

    /// A host that has copies takes no offer. They may be of another history than the stranger's: a restored one, or one
    /// that was founded while the two were cut off from each other.
    async fn acceptable_offer(&self) -> Option<VersionedLayout> {
        let known = self.directory.current().layout_version();
        let offer = self.offered.borrow().clone().filter(|offer| offer.version > known)?;
        let folder = HostFolder(self.dir.clone());
        let copies = tokio::task::spawn_blocking(move || folder.stored_segments()).await.ok()?.ok()?;
        copies.is_empty().then_some(offer)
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
        let is_current = |known: &Option<VersionedLayout>| known.as_ref().is_none_or(|it| self.may_follow(it.version));
        let from_leader = leader::ask_for(&self.network, &config, &GetLayout, TIMEOUT, is_current).await;
        let is_from_leader = from_leader.is_some();
        let latest = match from_leader {
            Some(from_leader) => from_leader,
            None => latest([ask_hosts(&self.network, &config).await, self.acceptable_offer().await]),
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
        if recorded.inspect_err(|error| tracing::error!("cannot record the layout: {error}")).is_err() {
            return false;
        }
        if is_from_leader {
            self.confirmed_version.store(layout.version, Relaxed);
        }
        if !is_later {
            return false;
        }
        self.directory.update(layout.amend(&config));
        tracing::info!(version = layout.version, "learned a new layout");
        true
    }
}

/// Tells every host the layout, for as long as this one has a coordinator. Retired hosts are told too, so that `init` is
/// refused on empty machines under their names.
pub async fn keep_offering(network: Arc<Network>, directory: Directory, dir: PathBuf, host: HostId) {
    loop {
        let next_round = sleep(OFFER_INTERVAL);
        let config = directory.current();
        if config.coordinators_on(host).next().is_some()
            && config.layout_version() > FOUNDING_LAYOUT_VERSION
            && let Some(layout) = read_layout(dir.clone()).await
        {
            let offer = OfferLayout { config_digest: config.digest(), layout };
            let others = config.host_ids().filter(|other| *other != host);
            let addresses: Vec<_> = others.map(|other| config.host_process_address(other)).collect();
            join_all(addresses.iter().map(|address| timeout(TIMEOUT, network.call(address, &offer)))).await;
        }
        next_round.await;
    }
}

async fn read_layout(dir: PathBuf) -> Option<VersionedLayout> {
    tokio::task::spawn_blocking(move || layout_file::read(&dir)).await.ok().flatten()
}

/// Waits until the cluster has a host of this name, and returns a layout that has it, or `None` if the file's still holds.
/// It asks the hosts of the file, and the host processes at `via`.
pub async fn await_being_added(
    network: &Arc<Network>,
    file: &ClusterConfig,
    via: &[Address],
    name: &str,
) -> Option<VersionedLayout> {
    loop {
        let (of_file, answers) = tokio::join!(ask_hosts(network, file), ask_each(network, via));
        let is_as_founded = of_file.is_none() && !answers.is_empty() && answers.iter().all(Option::is_none);
        match latest(answers.into_iter().chain([of_file])) {
            Some(known) if known.layout.active_host_named(name).is_ok() => return Some(known),
            None if is_as_founded && file.host_named(name).is_ok() => return None,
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
    let addresses: Vec<_> = hosts.into_iter().map(|host| config.host_process_address(host)).collect();
    latest(ask_each(network, &addresses).await)
}

/// The answers of those host processes that answer in time.
async fn ask_each(network: &Arc<Network>, addresses: &[Address]) -> Vec<Option<VersionedLayout>> {
    let calls = addresses.iter().map(|address| timeout(TIMEOUT, network.call(address, &GetLayout)));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}

fn latest(answers: impl IntoIterator<Item = Option<VersionedLayout>>) -> Option<VersionedLayout> {
    answers.into_iter().flatten().filter(VersionedLayout::is_valid).max_by_key(|layout| layout.version)
}

/// Turns a host's `ADDRESS:PORT` into the address of its host process.
pub fn parse_via(text: &str) -> Result<Address, &'static str> {
    let parse = || {
        let (address, port) = text.rsplit_once(':').filter(|(address, _)| !address.is_empty())?;
        let port = port.parse().ok().filter(|port| has_ports_for(*port, 0))?;
        Some(host_process_address(address.trim_matches(['[', ']']), port))
    };
    parse().ok_or("give a host's address and port, such as 10.0.0.4:5432")
}
