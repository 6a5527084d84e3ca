//! Where each process listens.
//!
//! A host owns a block of consecutive ports that begins at its `port`:
//!
//! | Offset   | Listener                                                               |
//! |----------|------------------------------------------------------------------------|
//! | 0 to 3   | its coordinator, if it has one: SQL, control, query results, console   |
//! | 4 to 7   | the same for a second coordinator, which only a two-host cluster needs |
//! | 8        | the host process                                                       |
//! | 9 and up | one [`Slot`] for each segment copy that the host may be given          |

use super::{ClusterConfig, HostConfig};
use crate::call::Address;
use crate::{CoordinatorId, HostId, Slot};

const PORTS_PER_COORDINATOR: u16 = 4;
const HOST_PROCESS_OFFSET: u16 = 2 * PORTS_PER_COORDINATOR;
const FIRST_SLOT_OFFSET: u16 = HOST_PROCESS_OFFSET + 1;
/// A cluster that shrinks gives each host so many more slots, for its spare segments. They have the ports of a second
/// coordinator, which only a cluster of two hosts has.
const EXTRA_SLOTS: u16 = PORTS_PER_COORDINATOR;

impl ClusterConfig {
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
