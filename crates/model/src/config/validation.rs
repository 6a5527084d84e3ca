//! Refuses a configuration with which no cluster could run, and names the mistake.

use std::collections::BTreeSet;

use super::{COORDINATORS, ClusterConfig, HostConfig, invalid};
use crate::{ByteSize, Result};

const MAX_SEGMENTS_PER_HOST: u16 = 64;
const MIN_MEMORY: ByteSize = ByteSize(64 << 20);

impl ClusterConfig {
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
        check_rack_names(self.racks_by_host())?;
        if !self.is_on_loopback() && !self.requires_authentication() {
            return Err(invalid("a cluster that listens beyond loopback needs authentication")
                .hint("Remove `authentication = false`. `ledgerline secrets` makes the first password."));
        }
        self.validate_load_folders()?;
        self.validate_archive()?;
        self.validate_coordinators()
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

    /// Fails if the file's own hosts are in too few racks. It is a valid file even so, since added hosts may make up the rest.
    pub fn check_founding_racks(&self) -> Result<()> {
        check_racks(self.racks_by_host())
    }

    fn racks_by_host(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        self.hosts.iter().map(|host| (host.name.as_str(), host.rack.as_deref()))
    }

    pub(super) fn validate_segments_per_host(&self) -> Result<()> {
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
}

/// Takes each host's name and rack. Either none has a rack, or all have and there is one for each coordinator.
pub fn check_racks<'a>(hosts: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Result<()> {
    if (1..COORDINATORS).contains(&check_rack_names(hosts)?.len()) {
        return Err(invalid("a cluster needs at least three racks, or the loss of one would take two coordinators"));
    }
    Ok(())
}

/// Returns the racks, provided that every host has one or none has.
fn check_rack_names<'a>(hosts: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Result<BTreeSet<&'a str>> {
    let hosts: Vec<_> = hosts.collect();
    let racks: BTreeSet<_> = hosts.iter().filter_map(|(_, rack)| *rack).collect();
    racks.iter().try_for_each(|rack| check_name("rack", rack))?;
    if let Some((name, _)) = hosts.iter().find(|(_, rack)| rack.is_none() && !racks.is_empty()) {
        return Err(invalid(format!("host \"{name}\" has no rack, but either every host has one or none has")));
    }
    Ok(racks)
}

fn check_name(kind: &str, name: &str) -> Result<()> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    if name.is_empty() || name.starts_with('.') || !name.chars().all(is_plain) {
        return Err(invalid(format!("{kind} name \"{name}\" must be letters, digits, '-', '_' and '.'")));
    }
    Ok(())
}
