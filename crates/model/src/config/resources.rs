//! How a machine's cores, disk and memory are shared out among its processes.

use std::time::Duration;

use super::ClusterConfig;
use crate::{ByteSize, HostId};

impl ClusterConfig {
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

    /// The longest that a copy takes to read back all that it stores. With zero, it does so at its full rate.
    pub fn scrub_period(&self) -> Duration {
        Duration::from_hours(24 * u64::from(self.scrub_days.unwrap_or(7)))
    }

    /// The most that the scrub of each copy on `host` reads in a second. The default covers 3 TB in a week. It is less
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
        let is_retired = |other| self.amendment.as_ref().is_some_and(|amendment| amendment.retired.contains(&other));
        let running = self.host_ids().filter(|other| *other == host || !is_retired(*other));
        running.filter(|other| self.host(*other).address == self.host(host).address).count()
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
}
