//! What a host needs of the machine under it: memory, ports and file descriptors.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result};
use coordinator::CheckMemory;
use interconnect::Network;
use model::config::ClusterConfig;
use model::{ByteSize, HostId, Slot};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use protocol::ClusterLayout;
use tokio::time::Instant;

/// A process that was killed a moment ago may not have closed its sockets yet.
const PORT_TIMEOUT: Duration = Duration::from_secs(2);

/// What to say if the caps of these hosts add up to more than the machine has.
pub fn memory_shortage(
    config: &ClusterConfig,
    layout: &ClusterLayout,
    hosts: impl Iterator<Item = HostId>,
) -> Option<String> {
    let peaks = if layout.has_racks() { layout.after_plan().peak_copies() } else { Vec::new() };
    let needed_by = |host: HostId| {
        config.memory_needed(
            peaks.get(usize::from(host.0)).copied().unwrap_or(0),
            config.coordinators_on(host).count() as u16,
        )
    };
    shortage_of(ByteSize(hosts.fold(0, |sum, host| needed_by(host).0.saturating_add(sum))))
}

/// Lets the leader ask, before it gives this host more to run.
pub fn answer_about_memory(network: &Network, config: ClusterConfig, overcommit: bool) {
    network.handle(move |CheckMemory { copies, coordinators }| {
        std::future::ready(Ok(shortage_of(config.memory_needed(copies, coordinators)).filter(|_| !overcommit)))
    });
}

fn shortage_of(needed: ByteSize) -> Option<String> {
    let present = memory()?;
    let in_whole_mib = ByteSize(present >> 20 << 20);
    (needed.0 > present).then(|| format!("the memory caps add up to {needed}, but this machine has {in_whole_mib}"))
}

/// The machine's, or less if this is a container with a limit.
fn memory() -> Option<u64> {
    let meminfo = std::fs::read_to_string("/proc/meminfo").ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let total = total.trim().parse::<ByteSize>().ok()?.0;
    let limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    Some(total.min(limit.unwrap_or(u64::MAX)))
}

/// Checks every port that the host may come to need, so that a tail mirror does not find its own taken in a crisis.
pub async fn check_ports(config: &ClusterConfig, host: HostId) -> Result<()> {
    let mut addresses = Vec::new();
    for id in config.coordinators_on(host) {
        addresses.extend([config.sql_address(id), config.coordinator_address(id)]);
        addresses.extend([config.motion_address(id), config.console_address(id)]);
    }
    addresses.push(config.host_process_address(host));
    addresses.extend((0..config.slots_per_host()).map(|slot| config.slot_address(host, Slot(slot))));
    let deadline = Instant::now() + PORT_TIMEOUT;
    for address in addresses {
        while TcpListener::bind(&address).is_err() && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        TcpListener::bind(&address)
            .with_context(|| format!("host {} cannot listen on {address}", config.host(host).name))?;
    }
    Ok(())
}

/// A segment has sockets to every other, and the usual limit of 1,024 is too few. Children inherit the new one.
pub fn raise_open_file_limit() -> Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, most, most)?)
}

/// The name of the one host of the file that has an address of this machine.
pub fn own_name(file: &ClusterConfig) -> Result<String> {
    let is_here = |address: &str| std::net::UdpSocket::bind((address, 0)).is_ok();
    let mut here = file.hosts.iter().filter(|host| is_here(&host.address)).map(|host| &host.name);
    match (here.next(), here.next()) {
        (Some(name), None) => Ok(name.clone()),
        (Some(one), Some(other)) => {
            anyhow::bail!("both {one} and {other} have an address of this machine; give --name")
        }
        (None, _) => anyhow::bail!(
            "no host of the file has an address of this machine; for an added one, give --name and --join"
        ),
    }
}
