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
//! A host owns a block of consecutive ports that begins at its `port`:
//!
//! | Offset   | Listener                                                               |
//! |----------|------------------------------------------------------------------------|
//! | 0 to 3   | its coordinator, if it has one: SQL, control, query results, console   |
//! | 4 to 7   | the same for a second coordinator, which only a two-host cluster needs |
//! | 8        | the host process                                                       |
//! | 9 and up | one [`Slot`] for each segment copy that the host may be given          |
//!
//! The file says how to found the cluster and how to find it. Once it is founded, its hosts, the homes of its segments
//! and the hosts of its coordinators are state in the coordinators' log. The file stays as it was, and processes work
//! with a copy in memory that is [amended](ClusterConfig::amended) by the latest layout that their host has learned.
//!
//! Invariant: amending changes neither the digest, nor the id of a host, nor any protection.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use crate::archive_settings::ArchiveSettings;
use crate::call::Address;
use crate::{ByteSize, ClusterId, CoordinatorId, HostId, Result, Slot, SqlError, SqlState};

/// Two cannot tell a crash from a partition.
pub const COORDINATORS: usize = 3;

pub const FOUNDING_LAYOUT_VERSION: u64 = 1;

const PORTS_PER_COORDINATOR: u16 = 4;
const HOST_PROCESS_OFFSET: u16 = 2 * PORTS_PER_COORDINATOR;
const FIRST_SLOT_OFFSET: u16 = HOST_PROCESS_OFFSET + 1;
/// A cluster that shrinks gives each host so many more slots, for its spare segments. They have the ports of a second
/// coordinator, which only a cluster of two hosts has.
const EXTRA_SLOTS: u16 = PORTS_PER_COORDINATOR;
const MAX_SEGMENTS_PER_HOST: u16 = 64;
const MIN_MEMORY: ByteSize = ByteSize(64 << 20);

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
        self.validate_racks()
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
    ) -> ClusterConfig {
        let mut amended = ClusterConfig {
            authentication: Some(self.requires_authentication()),
            client_tls: Some(self.encrypts_clients()),
            internal_tls: Some(self.encrypts_internally()),
            amendment: Some(Amendment { founding_digest: self.digest(), layout_version, generations }),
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

    /// Fails if the file could not have had this host too.
    pub fn check_new_host(&self, host: HostConfig) -> Result<()> {
        let mut grown = self.clone();
        grown.hosts.push(host);
        grown.validate_hosts()?;
        if self.is_on_loopback() && !grown.is_on_loopback() {
            return Err(invalid("a cluster that listens on loopback cannot be reached by a host beyond it"));
        }
        Ok(())
    }

    pub fn to_toml(&self) -> Result<String> {
        assert!(self.amendment.is_none(), "an amended configuration would found another cluster");
        toml::to_string(self).map_err(|error| invalid(error.to_string()))
    }

    /// Every other method assumes that this has passed.
    pub fn validate(&self) -> Result<()> {
        if self.hosts.len() < 2 {
            return Err(invalid("with fewer than two hosts, both copies of a segment would be on one host")
                .hint("Use at least two hosts, and at least three to survive the loss of any one."));
        }
        self.validate_segments_per_host()?;
        if self.hosts.len() * usize::from(self.segments_per_host) > usize::from(u16::MAX) {
            return Err(invalid("a cluster can have at most 65535 segments"));
        }
        if self.segment_memory.min(self.coordinator_memory) < MIN_MEMORY {
            return Err(invalid(format!("a process needs a memory cap of at least {MIN_MEMORY}")));
        }
        if self.threads_per_segment == Some(0) {
            return Err(invalid("threads_per_segment must be at least 1"));
        }
        if self.scrub_rate == Some(ByteSize(0)) {
            return Err(invalid("scrub_rate must be more than 0"));
        }
        if self.backfill_rate == ByteSize(0) {
            return Err(invalid("backfill_rate must be more than 0"));
        }
        self.validate_hosts()?;
        self.validate_racks()?;
        if !self.is_on_loopback() && !self.requires_authentication() {
            return Err(invalid("a cluster that listens beyond loopback needs authentication")
                .hint("Remove `authentication = false`. `ledgerline secrets` makes the first password."));
        }
        self.validate_load_folders()?;
        self.validate_archive()?;
        self.validate_coordinators()
    }

    fn validate_segments_per_host(&self) -> Result<()> {
        if (1..=MAX_SEGMENTS_PER_HOST).contains(&self.segments_per_host) {
            return Ok(());
        }
        Err(invalid(format!("a host must have between 1 and {MAX_SEGMENTS_PER_HOST} segments")))
    }

    fn validate_hosts(&self) -> Result<()> {
        let ports = self.ports_per_host();
        let mut names = BTreeSet::new();
        for host in &self.hosts {
            let name = &host.name;
            check_name("host", name)?;
            if !names.insert(name) {
                return Err(invalid(format!("two hosts are named \"{name}\"")));
            }
            if host.address.is_empty() {
                return Err(invalid(format!("host \"{name}\" has no address")));
            }
            if host.port == 0 || host.port.checked_add(ports - 1).is_none() {
                return Err(invalid(format!("host \"{name}\" needs {ports} ports between 1 and 65535")));
            }
        }
        let mut by_port: Vec<_> = self.hosts.iter().collect();
        by_port.sort_by_key(|host| (&host.address, host.port));
        match by_port.windows(2).find(|pair| pair[0].address == pair[1].address && pair[1].port - pair[0].port < ports)
        {
            Some(pair) => {
                Err(invalid(format!("the ports of hosts \"{}\" and \"{}\" overlap", pair[0].name, pair[1].name))
                    .hint(format!("Each host uses {ports} consecutive ports.")))
            }
            None => Ok(()),
        }
    }

    fn validate_racks(&self) -> Result<()> {
        check_racks(self.hosts.iter().map(|host| (host.name.as_str(), host.rack.as_deref())))
    }

    fn validate_load_folders(&self) -> Result<()> {
        if self.load_folder.is_some() && self.hosts.iter().any(|host| host.load_folder.is_some()) {
            return Err(invalid("load_folder may be given for the whole cluster or for single hosts, but not both"));
        }
        match self.host_ids().filter_map(|host| self.load_folder_of(host)).find(|folder| !folder.is_absolute()) {
            Some(folder) => Err(invalid(format!("load_folder \"{}\" must be an absolute path", folder.display()))),
            None => Ok(()),
        }
    }

    fn validate_coordinators(&self) -> Result<()> {
        if self.coordinators.len() != COORDINATORS {
            return Err(invalid(format!("coordinators must name exactly {COORDINATORS} hosts")));
        }
        let hosts = self.coordinators.iter().map(|name| self.host_named(name)).collect::<Result<BTreeSet<_>>>()?;
        if hosts.len() < COORDINATORS.min(self.hosts.len()) {
            return Err(invalid("the coordinators must be on different hosts"));
        }
        Ok(())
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

    /// Half are for a host's own primaries and mirrors, and half are room for tail mirrors.
    pub fn slots_per_host(&self) -> u16 {
        4 * self.segments_per_host
    }

    pub fn slots_per_host_after_shrinking(&self) -> u16 {
        self.slots_per_host() + EXTRA_SLOTS
    }

    pub fn ports_per_host(&self) -> u16 {
        FIRST_SLOT_OFFSET + self.slots_per_host()
    }

    pub fn has_slot(&self, host: HostId, slot: Slot) -> bool {
        usize::from(host.0) < self.hosts.len() && slot.0 < self.slots_per_host_after_shrinking()
    }

    /// Where the segment copy in this slot listens.
    pub fn slot_address(&self, host: HostId, slot: Slot) -> Address {
        assert!(self.has_slot(host, slot), "host {host} has no slot {slot}");
        self.address(host, self.offset_of(slot))
    }

    /// The same, on a host that this configuration may lack, and whose first port is `port`.
    pub fn slot_address_at(&self, address: &str, port: u16, slot: Slot) -> Address {
        with_port(address, port + self.offset_of(slot))
    }

    fn offset_of(&self, slot: Slot) -> u16 {
        let extra = slot.0.checked_sub(self.slots_per_host());
        extra.map_or(FIRST_SLOT_OFFSET + slot.0, |extra| PORTS_PER_COORDINATOR + extra)
    }

    /// The host and the slot in which a segment copy may listen at this address.
    pub fn slot_at(&self, address: &str) -> Option<(HostId, Slot)> {
        let port: u16 = address.rsplit_once(':')?.1.parse().ok()?;
        self.host_ids().find_map(|host| {
            let slot = Slot(match port.checked_sub(self.host(host).port)? {
                offset @ PORTS_PER_COORDINATOR..HOST_PROCESS_OFFSET if self.coordinators_on(host).count() < 2 => {
                    self.slots_per_host() + offset - PORTS_PER_COORDINATOR
                }
                offset => offset.checked_sub(FIRST_SLOT_OFFSET)?,
            });
            (self.has_slot(host, slot) && self.slot_address(host, slot) == address).then_some((host, slot))
        })
    }

    pub fn host_process_address(&self, host: HostId) -> Address {
        self.address(host, HOST_PROCESS_OFFSET)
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

    /// Where clients connect.
    pub fn sql_address(&self, coordinator: CoordinatorId) -> Address {
        self.coordinator_port(coordinator, 0)
    }

    /// Where the cluster's other processes call it: Raft, heartbeats and commits.
    pub fn coordinator_address(&self, coordinator: CoordinatorId) -> Address {
        self.coordinator_port(coordinator, 1)
    }

    /// Where segments send it the rows of queries. Other threads serve this port, so rows never delay a vote.
    pub fn motion_address(&self, coordinator: CoordinatorId) -> Address {
        self.coordinator_port(coordinator, 2)
    }

    pub fn console_address(&self, coordinator: CoordinatorId) -> Address {
        self.coordinator_port(coordinator, 3)
    }

    /// Every coordinator serves one, whether or not it leads.
    pub fn console_url(&self, coordinator: CoordinatorId) -> String {
        format!("{}://{}", if self.encrypts_clients() { "https" } else { "http" }, self.console_address(coordinator))
    }

    /// Names every coordinator, so it is all that a client needs. The client gives up on a machine that has vanished
    /// within 25 s of its last word, or of a statement that was sent meanwhile, and so within a minute.
    pub fn dsn(&self) -> String {
        self.dsn_with("connect_timeout=10")
    }

    fn dsn_with(&self, options: &str) -> String {
        let liveness = "keepalives_idle=10&keepalives_interval=3&tcp_user_timeout=25000";
        format!("postgresql://ledgerline@{}/ledgerline?{options}&{liveness}", self.sql_addresses())
    }

    /// The same, with the coordinators tried in a random order. libpq knows how from version 16, and before it refuses.
    pub fn balanced_dsn(&self) -> String {
        self.dsn_with("load_balance_hosts=random&connect_timeout=3")
    }

    /// The same for JDBC. It cannot set the times of keepalives, so it times its reads, and asks for heartbeats.
    pub fn jdbc_url(&self) -> String {
        let liveness = "tcpKeepAlive=true&socketTimeout=40&options=--client_heartbeats%3Don";
        format!(
            "jdbc:postgresql://{}/ledgerline?user=ledgerline&loadBalanceHosts=true&{liveness}",
            self.sql_addresses()
        )
    }

    fn sql_addresses(&self) -> String {
        let mut coordinators: Vec<_> = self.coordinator_ids().collect();
        // Until one has moved, the file's order stands.
        if self.generations() != Generations::default() {
            coordinators.sort_by_key(|coordinator| self.coordinator_host(*coordinator));
        }
        Vec::from_iter(coordinators.into_iter().map(|coordinator| self.sql_address(coordinator))).join(",")
    }

    /// For each segment on this host. Unless the file says otherwise, the machine's `cores` are shared out among
    /// the primaries of all the hosts that it plays. More threads than that would only compete, and hold more memory.
    /// The share is rounded up, or twelve primaries would leave a quarter of 32 cores idle.
    pub fn worker_threads(&self, host: HostId, cores: usize) -> usize {
        self.threads_per_segment.unwrap_or(cores.div_ceil(self.segments_on_machine_of(host)).max(2))
    }

    /// How many primaries normally share a machine with this host's, including those.
    pub fn segments_on_machine_of(&self, host: HostId) -> usize {
        self.hosts_on_machine_of(host) * usize::from(self.segments_per_host)
    }

    /// How much the scrub of each copy on `host` reads in a second. The default covers 417 GB in 22 hours. It is less
    /// if so many hosts share a machine that their scrubs would together take much of its disk.
    pub fn scrub_rate(&self, host: HostId) -> ByteSize {
        const FOR_A_COPY: usize = 5 << 20;
        const FOR_SEVERAL_HOSTS: usize = 80 << 20;
        let copies = 2 * usize::from(self.segments_per_host);
        let share = match self.hosts_on_machine_of(host) {
            1 => FOR_A_COPY,
            hosts => FOR_A_COPY.min(FOR_SEVERAL_HOSTS / (hosts * copies)),
        };
        self.scrub_rate.unwrap_or(ByteSize(share as u64))
    }

    fn hosts_on_machine_of(&self, host: HostId) -> usize {
        self.hosts.iter().filter(|other| other.address == self.host(host).address).count()
    }

    /// The sum of the caps on a host: its own process, its primaries and mirrors, its share of a dead host's, and any
    /// coordinator. `peak_copies` is how many copies it runs after a failure as the layout has it, and counts if that is more.
    pub fn memory_needed(&self, peak_copies: u16, coordinators: u16) -> ByteSize {
        let copies = 2 * u64::from(self.segments_per_host);
        let survivors = self.hosts.len() as u64 - 1;
        // A tail needs a host that has no copy of its segment.
        let tails = if survivors < 2 { 1 } else { copies.div_ceil(survivors) };
        let segment_sized = self.segment_memory.0.saturating_mul(1 + (copies + tails).max(peak_copies.into()));
        let coordinators = self.coordinator_memory.0.saturating_mul(coordinators.into());
        ByteSize(segment_sized.saturating_add(coordinators))
    }

    fn coordinator_port(&self, coordinator: CoordinatorId, offset: u16) -> Address {
        let host = self.coordinator_host(coordinator);
        let earlier_here = self.coordinators_on(host).filter(|other| *other < coordinator).count() as u16;
        self.address(host, earlier_here * PORTS_PER_COORDINATOR + offset)
    }

    fn address(&self, host: HostId, offset: u16) -> Address {
        let HostConfig { address, port, .. } = self.host(host);
        with_port(address, port + offset)
    }
}

/// Takes each host's name and rack. Either none has a rack, or all have and there is one for each coordinator.
pub fn check_racks<'a>(hosts: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Result<()> {
    let hosts: Vec<_> = hosts.collect();
    let racks: BTreeSet<_> = hosts.iter().filter_map(|(_, rack)| *rack).collect();
    if racks.is_empty() {
        return Ok(());
    }
    racks.iter().try_for_each(|rack| check_name("rack", rack))?;
    if let Some((name, _)) = hosts.iter().find(|(_, rack)| rack.is_none()) {
        return Err(invalid(format!("host \"{name}\" has no rack, but either every host has one or none has")));
    }
    if racks.len() < COORDINATORS {
        return Err(invalid("a cluster needs at least three racks, or the loss of one would take two coordinators"));
    }
    Ok(())
}

fn check_name(kind: &str, name: &str) -> Result<()> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    if name.is_empty() || name.starts_with('.') || !name.chars().all(is_plain) {
        return Err(invalid(format!("{kind} name \"{name}\" must be letters, digits, '-', '_' and '.'")));
    }
    Ok(())
}

pub fn host_process_address(address: &str, port: u16) -> Address {
    with_port(address, port + HOST_PROCESS_OFFSET)
}

/// Whether a host with so many slots has room for its ports, if they begin at `port`.
pub fn has_ports_for(port: u16, slots: u16) -> bool {
    u32::from(port) + u32::from(FIRST_SLOT_OFFSET) + u32::from(slots) <= 1 << u16::BITS
}

fn with_port(address: &str, port: u16) -> Address {
    let is_ipv6 = address.contains(':');
    if is_ipv6 { format!("[{address}]:{port}") } else { format!("{address}:{port}") }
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

#[cfg(test)]
mod tests {
    use super::*;

    fn loopback(hosts: u16, segments_per_host: u16) -> Result<ClusterConfig> {
        ClusterConfig::loopback(ClusterId(7), hosts, segments_per_host, 5432)
    }

    fn every_address(config: &ClusterConfig) -> Vec<Address> {
        let mut addresses = Vec::new();
        for id in config.coordinator_ids() {
            addresses.extend([config.sql_address(id), config.coordinator_address(id)]);
            addresses.extend([config.motion_address(id), config.console_address(id)]);
        }
        for host in config.host_ids() {
            addresses.push(config.host_process_address(host));
            addresses.extend((0..config.slots_per_host()).map(|slot| config.slot_address(host, Slot(slot))));
        }
        addresses
    }

    #[test]
    fn a_host_needs_memory_for_its_share_of_a_dead_hosts_copies() {
        for (hosts, processes) in [(3, 13), (4, 12), (48, 10)] {
            let config = loopback(hosts, 4).unwrap();
            assert_eq!(config.memory_needed(0, 1).0, processes * config.segment_memory.0 + (1 << 30));
        }
    }

    #[test]
    fn no_two_listeners_share_a_port_and_all_fit_in_two_thousand() {
        for (hosts, segments_per_host) in [(2, 1), (3, 1), (4, 2), (48, 4)] {
            let config = loopback(hosts, segments_per_host).unwrap();
            let addresses = every_address(&config);
            let ports: BTreeSet<u16> =
                addresses.iter().map(|a| a.rsplit(':').next().unwrap().parse().unwrap()).collect();
            assert_eq!(ports.len(), addresses.len());
            assert!(ports.iter().all(|port| (5432..7432).contains(port)));
            assert_eq!(config.sql_address(CoordinatorId(0)), "127.0.0.1:5432");
        }
    }

    #[test]
    fn a_configuration_survives_its_file() {
        let config = loopback(4, 2).unwrap();
        assert_eq!(ClusterConfig::from_toml(&config.to_toml().unwrap()).unwrap(), config);
    }

    #[test]
    fn mistakes_are_named() {
        assert!(loopback(1, 2).unwrap_err().message.contains("both copies of a segment would be on one host"));
        assert!(loopback(4, 0).unwrap_err().message.contains("between 1 and 64"));
        let text = loopback(3, 1).unwrap().to_toml().unwrap();
        for (right, wrong, complaint) in [
            ("port = 5445", "port = 5440", "overlap"),
            ("name = \"h1\"", "name = \"h0\"", "two hosts are named"),
            ("\"h2\"]", "\"h9\"]", "no host named \"h9\""),
            ("\"h2\"]", "\"h1\"]", "different hosts"),
            ("256MiB", "256 bananas", "not a size"),
            ("256MiB", "1MiB", "at least 64MiB"),
            ("segment_memory", "segment_memry", "unknown field"),
        ] {
            let error = ClusterConfig::from_toml(&text.replace(right, wrong)).unwrap_err();
            assert!(error.message.contains(complaint), "{wrong}: {error}");
        }
    }

    #[test]
    fn one_address_beyond_loopback_turns_every_protection_on_and_authentication_cannot_be_turned_off() {
        let protections =
            |c: &ClusterConfig| [c.requires_authentication(), c.encrypts_clients(), c.encrypts_internally()];
        let mut config = loopback(4, 1).unwrap();
        for (address, is_beyond) in
            [("::1", false), ("127.0.0.2", false), ("localhost", false), ("0.0.0.0", true), ("db3", true)]
        {
            config.hosts[3].address = address.to_owned();
            assert_eq!(protections(&config), [is_beyond; 3], "{address}");
        }
        config.internal_tls = Some(false);
        assert_eq!((config.validate().is_ok(), protections(&config)), (true, [true, true, false]));
        config.authentication = Some(false);
        assert!(config.validate().unwrap_err().message.contains("needs authentication"));
    }

    #[test]
    fn cores_are_shared_among_the_primaries_of_one_machine() {
        let mut config = loopback(4, 2).unwrap();
        assert_eq!(config.worker_threads(HostId(0), 32), 4);
        assert_eq!(config.worker_threads(HostId(0), 20), 3);
        assert_eq!(config.worker_threads(HostId(0), 4), 2);
        config.hosts[0].address = "10.0.0.1".to_owned();
        assert_eq!(config.worker_threads(HostId(0), 32), 16);
    }
}
