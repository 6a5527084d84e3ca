//! The one file that every machine of a cluster shares, and the addresses that follow from it.
//!
//! ```toml
//! cluster_id = 20270101
//! segments_per_host = 4
//! segment_memory = "256MiB"
//! coordinators = ["a", "b", "c"]
//!
//! [[hosts]]
//! name = "a"
//! address = "10.0.0.1"
//! port = 5432
//! rack = "r1"
//! # ... and so on for each host
//! ```
//!
//! The file says how to found the cluster and how to find it. Once it is founded, its hosts, the homes of its segments
//! and the hosts of its coordinators are state in the coordinators' log. The file stays as it was, and processes work
//! with a copy in memory that is [amended](ClusterConfig::amended) by the latest layout that their host has learned.
//!
//! Invariant: amending changes neither the digest, nor the id of a host, nor any protection.

mod ports;
mod resources;
#[cfg(test)]
mod tests;
mod urls;
mod validation;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use self::ports::{has_ports_for, host_process_address};
pub use self::validation::check_racks;
pub use crate::archive_settings::ArchiveSettings;
use crate::{ByteSize, ClusterId, CoordinatorId, HostId, Result, SqlError, SqlState};

/// Two cannot tell a crash from a partition.
pub const COORDINATORS: usize = 3;

pub const FOUNDING_LAYOUT_VERSION: u64 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub cluster_id: ClusterId,
    /// Primaries. Each host also holds as many mirrors.
    pub segments_per_host: u16,
    /// The cap of each primary, mirror and host process.
    #[serde(default = "default_segment_memory")]
    pub segment_memory: ByteSize,
    #[serde(default = "default_coordinator_memory")]
    pub coordinator_memory: ByteSize,
    /// See [`ClusterConfig::worker_threads`].
    #[serde(default)]
    pub threads_per_segment: Option<usize>,
    /// How much a copy that is catching up fetches in a second, and how much one that is verifying its files reads.
    #[serde(default = "default_backfill_rate")]
    pub backfill_rate: ByteSize,
    /// See [`ClusterConfig::scrub_rate`].
    #[serde(default)]
    pub scrub_rate: Option<ByteSize>,
    /// See [`ClusterConfig::scrub_period`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_days: Option<u16>,
    /// The folder that COPY may read from, if every host sees the same files there.
    #[serde(default)]
    pub load_folder: Option<PathBuf>,
    /// The buckets, in S3 or its like, that statements may read and write.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub buckets: Vec<String>,
    /// These three are the [`ArchiveSettings`] of a cluster that has had no archive yet.
    #[serde(default)]
    pub archive: Option<String>,
    #[serde(default)]
    pub archive_keep_days: Option<u32>,
    #[serde(default)]
    pub archive_hold_back: Option<ByteSize>,
    /// See [`ClusterConfig::requires_authentication`].
    #[serde(default)]
    pub authentication: Option<bool>,
    /// See [`ClusterConfig::encrypts_clients`].
    #[serde(default)]
    pub client_tls: Option<bool>,
    /// See [`ClusterConfig::encrypts_internally`].
    #[serde(default)]
    pub internal_tls: Option<bool>,
    /// The names of the hosts that run them.
    pub coordinators: Vec<String>,
    pub hosts: Vec<HostConfig>,
    /// `None` if this is just what the file says.
    #[serde(skip)]
    pub amendment: Option<Amendment>,
}

/// What an amended configuration knows besides its hosts and coordinators.
#[derive(Clone, Debug, PartialEq)]
pub struct Amendment {
    founding_digest: ConfigDigest,
    layout_version: u64,
    generations: Generations,
    retired: BTreeSet<HostId>,
}

/// How many times each coordinator has moved. It tells a coordinator from the process that it replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Generations(pub [u32; COORDINATORS]);

impl Generations {
    pub fn of(self, coordinator: CoordinatorId) -> u32 {
        self.0[usize::from(coordinator.0)]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    pub name: String,
    /// A name or IP address. The host listens on it, and its peers connect to it.
    pub address: String,
    /// The first of the host's ports.
    pub port: u16,
    /// Hosts that can fail together name the same one. A cluster that knows of no racks takes them from the file.
    #[serde(default)]
    pub rack: Option<String>,
    /// The folder that COPY may read from, if it holds files that no other host has.
    #[serde(default)]
    pub load_folder: Option<PathBuf>,
}

/// A digest of the settings that the cluster was founded with, which processes need before they can read the log: a
/// founding host is its position in the file, and `segments_per_host` gives its slots. Addresses, ports and memory
/// may differ between machines and between starts, but this may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfigDigest(pub(crate) u64);

impl ClusterConfig {
    /// Many hosts played by one machine, on consecutive ports from `port`.
    pub fn loopback(cluster_id: ClusterId, hosts: u16, segments_per_host: u16, port: u16) -> Result<Self> {
        let mut config = Self {
            cluster_id,
            segments_per_host,
            segment_memory: default_segment_memory(),
            coordinator_memory: default_coordinator_memory(),
            threads_per_segment: None,
            backfill_rate: default_backfill_rate(),
            scrub_rate: None,
            scrub_days: None,
            load_folder: None,
            buckets: Vec::new(),
            archive: None,
            archive_keep_days: None,
            archive_hold_back: None,
            authentication: None,
            client_tls: None,
            internal_tls: None,
            coordinators: (0..COORDINATORS).map(|index| format!("h{}", index % usize::from(hosts.max(1)))).collect(),
            hosts: Vec::new(),
            amendment: None,
        };
        config.validate_segments_per_host()?;
        for index in 0..hosts {
            let first = u32::from(port) + u32::from(index) * u32::from(config.ports_per_host());
            let port = u16::try_from(first).map_err(|_| invalid(format!("{hosts} hosts need ports beyond 65535")))?;
            config.hosts.push(HostConfig {
                name: format!("h{index}"),
                address: "127.0.0.1".to_owned(),
                port,
                rack: None,
                load_folder: None,
            });
        }
        config.validate()?;
        Ok(config)
    }

    /// Names the racks `r0`, `r1` and so on, and gives each a run of neighbouring hosts.
    pub fn divide_into_racks(&mut self, racks: u16) -> Result<()> {
        let hosts = self.hosts.len();
        if usize::from(racks) > hosts {
            return Err(invalid(format!("{hosts} hosts cannot fill {racks} racks")));
        }
        for (position, host) in self.hosts.iter_mut().enumerate() {
            host.rack = Some(format!("r{}", position * usize::from(racks) / hosts));
        }
        self.check_founding_racks()
    }

    /// The name of each host that has a rack, with that of the rack.
    pub fn racks(&self) -> Vec<(String, String)> {
        self.hosts.iter().filter_map(|host| Some((host.name.clone(), host.rack.clone()?))).collect()
    }

    pub fn from_toml(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text).map_err(|error| invalid(error.to_string().trim_end()))?;
        config.validate()?;
        Ok(config)
    }

    /// This configuration with a layout's hosts and coordinators. A host that it has already keeps its address, since
    /// a file may give another one on this machine.
    pub fn amended(
        &self,
        layout_version: u64,
        hosts: impl Iterator<Item = HostConfig>,
        coordinators: &[HostId],
        generations: Generations,
        retired: BTreeSet<HostId>,
    ) -> ClusterConfig {
        let mut amended = ClusterConfig {
            authentication: Some(self.requires_authentication()),
            client_tls: Some(self.encrypts_clients()),
            internal_tls: Some(self.encrypts_internally()),
            amendment: Some(Amendment { founding_digest: self.digest(), layout_version, generations, retired }),
            ..self.clone()
        };
        amended.hosts.extend(hosts.skip(self.hosts.len()));
        amended.coordinators = coordinators.iter().map(|host| amended.host(*host).name.clone()).collect();
        amended
    }

    /// The version of the layout that this describes. The file describes the first.
    pub fn layout_version(&self) -> u64 {
        self.amendment.as_ref().map_or(FOUNDING_LAYOUT_VERSION, |amendment| amendment.layout_version)
    }

    pub fn generations(&self) -> Generations {
        self.amendment.as_ref().map(|amendment| amendment.generations).unwrap_or_default()
    }

    pub fn to_toml(&self) -> Result<String> {
        assert!(self.amendment.is_none(), "an amended configuration would found another cluster");
        toml::to_string(self).map_err(|error| invalid(error.to_string()))
    }

    pub fn digest(&self) -> ConfigDigest {
        if let Some(amendment) = &self.amendment {
            return amendment.founding_digest;
        }
        let hosts: Vec<_> = self.hosts.iter().map(|host| host.name.as_str()).collect();
        let text = format!("{} {} {}", self.segments_per_host, self.coordinators.join(","), hosts.join(","));
        ConfigDigest(xxhash_rust::xxh3::xxh3_64(text.as_bytes()))
    }

    /// Whether only this machine can connect. A DNS name may come to mean anything, so it does not count.
    pub fn is_on_loopback(&self) -> bool {
        let is_loopback = |address: &str| address.parse().map_or(address == "localhost", |ip: IpAddr| ip.is_loopback());
        self.hosts.iter().all(|host| is_loopback(&host.address))
    }

    /// Whether every client must give a password. Beyond loopback it always must.
    pub fn requires_authentication(&self) -> bool {
        self.authentication.unwrap_or(!self.is_on_loopback())
    }

    /// Whether clients must use TLS. Otherwise they are not offered it.
    pub fn encrypts_clients(&self) -> bool {
        self.client_tls.unwrap_or(!self.is_on_loopback())
    }

    /// Whether the cluster's processes use TLS between them. They prove their membership either way.
    pub fn encrypts_internally(&self) -> bool {
        self.internal_tls.unwrap_or(!self.is_on_loopback())
    }

    pub fn segments(&self) -> u16 {
        self.hosts.len() as u16 * self.segments_per_host
    }

    pub fn host_ids(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.hosts.len() as u16).map(HostId)
    }

    pub fn host(&self, host: HostId) -> &HostConfig {
        &self.hosts[usize::from(host.0)]
    }

    pub fn host_named(&self, name: &str) -> Result<HostId> {
        let found = self.host_ids().find(|host| self.host(*host).name == name);
        found.ok_or_else(|| invalid(format!("there is no host named \"{name}\"")))
    }

    pub fn check_bucket(&self, name: &str) -> Result<()> {
        if self.buckets.iter().any(|bucket| bucket == name) {
            return Ok(());
        }
        Err(SqlError::denied(format!("permission denied for bucket \"{name}\""))
            .detail("It is not among the buckets of the cluster's configuration."))
    }

    pub fn load_folder_of(&self, host: HostId) -> Option<&Path> {
        self.load_folder.as_deref().or(self.host(host).load_folder.as_deref())
    }

    pub fn coordinator_ids(&self) -> impl Iterator<Item = CoordinatorId> + use<> {
        (0..COORDINATORS as u8).map(CoordinatorId)
    }

    pub fn coordinator_host(&self, coordinator: CoordinatorId) -> HostId {
        self.host_named(&self.coordinators[usize::from(coordinator.0)]).expect("the configuration was validated")
    }

    pub fn coordinators_on(&self, host: HostId) -> impl Iterator<Item = CoordinatorId> {
        self.coordinator_ids().filter(move |coordinator| self.coordinator_host(*coordinator) == host)
    }
}

fn default_segment_memory() -> ByteSize {
    ByteSize(256 << 20)
}

fn default_coordinator_memory() -> ByteSize {
    ByteSize(1 << 30)
}

fn default_backfill_rate() -> ByteSize {
    ByteSize(400 << 20)
}

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::CONFIG_FILE_ERROR, message)
}
