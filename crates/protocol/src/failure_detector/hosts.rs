//! When each host last answered, and how late the hosts have been.
//!
//! One silent process may only be waiting for a processor. When every copy on a host falls silent at once, while the other
//! hosts answer promptly, the machine has most likely gone. So a host is given up sooner than a process is. When many
//! hosts are late, the trouble is load or the leader itself, and every limit is stretched.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::HostId;

use crate::{HEARTBEAT, Lateness, TimeoutScale};

/// After this, reads use the other copies. That costs next to nothing if the host turns out to be well.
pub(super) const SUSPECT_SILENCE: Duration = Duration::from_secs(1);
/// With the time to start new mirrors, this keeps a lost host from holding commits for three seconds.
const LOST_SILENCE: Duration = Duration::from_secs(2);
/// Hosts that have yet to answer may be starved, or may have failed together. They can double the limits, and no more.
const MAX_LATENESS_OF_THE_SILENT: Duration = Duration::from_millis(600);
/// Fewer late hosts than this, or than an eighth of all, do not speak for the cluster.
const MIN_LATE_HOSTS: usize = 3;

#[derive(Debug, Default)]
struct Host {
    /// When any of its copies last answered, or else when the leader began to listen.
    heard_at: Duration,
    has_answered: bool,
    lateness: Lateness,
}

#[derive(Debug, Default)]
pub(super) struct Hosts {
    hosts: BTreeMap<HostId, Host>,
    /// The host of the last leader, if it was silent before this one was elected.
    silent_at_election: Option<HostId>,
    have_most_answered: bool,
    /// The hosts of each rack.
    racks: Vec<BTreeSet<HostId>>,
    leaders_lateness: Duration,
    timeout_scale: TimeoutScale,
}

impl Hosts {
    /// `delay` is how much later than due the answer came.
    pub fn heard(&mut self, now: Duration, host: HostId, delay: Duration) {
        let host = self.hosts.entry(host).or_default();
        host.heard_at = now;
        host.has_answered = true;
        host.lateness.note(now, delay);
    }

    pub fn expect_exactly(&mut self, now: Duration, hosts: BTreeSet<HostId>) {
        self.hosts.retain(|host, _| hosts.contains(host));
        for host in hosts {
            self.hosts.entry(host).or_insert_with(|| Host { heard_at: now, ..Host::default() });
        }
    }

    pub fn note_racks(&mut self, racks: Vec<BTreeSet<HostId>>) {
        self.racks = racks;
    }

    pub fn note_silent_at_election(&mut self, host: HostId) {
        self.silent_at_election = Some(host);
    }

    pub fn note_leaders_lateness(&mut self, lateness: Duration) {
        self.leaders_lateness = lateness;
    }

    /// Leaves the last `gap` out of every silence.
    pub fn excuse(&mut self, now: Duration, gap: Duration) {
        self.hosts.values_mut().for_each(|host| host.heard_at = now.min(host.heard_at + gap));
    }

    pub fn review(&mut self, now: Duration) {
        let lateness_of = |host: &Host| {
            let overdue = now.saturating_sub(host.heard_at + HEARTBEAT);
            host.lateness.at(now).max(overdue.min(MAX_LATENESS_OF_THE_SILENT))
        };
        let mut latenesses: Vec<_> = self.hosts.values().map(lateness_of).collect();
        let count = latenesses.len();
        if count > 0 {
            // A rack that has fallen silent is one failure, and counts as one late host.
            let rack_mates = self.racks.iter().map(|rack| rack.len() - 1).max().unwrap_or(0);
            let late_hosts = (MIN_LATE_HOSTS + rack_mates).max(count / 8 + 1).min(count);
            let of_hosts = *latenesses.select_nth_unstable(count - late_hosts).1;
            self.timeout_scale = TimeoutScale::given(of_hosts.max(self.leaders_lateness));
        }
        self.have_most_answered = 2 * self.hosts.values().filter(|host| host.has_answered).count() > count;
    }

    pub fn timeout_scale(&self) -> TimeoutScale {
        self.timeout_scale
    }

    /// What the leader's own timers call for. Unlike the hosts' lateness, a slow link to the leader adds nothing to it.
    pub fn leaders_timeout_scale(&self) -> TimeoutScale {
        TimeoutScale::given(self.leaders_lateness)
    }

    pub fn silences(&self, now: Duration) -> impl Iterator<Item = (HostId, Duration)> {
        self.hosts.iter().map(move |(id, host)| (*id, now.saturating_sub(host.heard_at)))
    }

    pub fn suspects(&self, now: Duration) -> BTreeSet<HostId> {
        let limit = self.timeout_scale.stretch(SUSPECT_SILENCE);
        self.silences(now).filter(|(_, silence)| *silence >= limit).map(|(host, _)| host).collect()
    }

    /// Whether it is the last leader's host, or is in that one's rack, of which no host has answered.
    fn was_silent_at_election(&self, id: HostId) -> bool {
        let Some(silent) = self.silent_at_election else { return false };
        let has_answered = |host: &HostId| self.hosts.get(host).is_some_and(|host| host.has_answered);
        let shared_rack = self.racks.iter().find(|rack| rack.contains(&silent) && rack.contains(&id));
        id == silent || shared_rack.is_some_and(|rack| !rack.iter().any(has_answered))
    }

    /// Whether the whole host has been silent for too long. `is_refusing` says that it refuses connections to the copy
    /// in question, which no amount of load explains.
    pub fn is_lost(&self, now: Duration, id: HostId, is_refusing: bool) -> bool {
        let Some(host) = self.hosts.get(&id) else { return false };
        let silence = now.saturating_sub(host.heard_at);
        if !host.has_answered {
            // Any other host that has yet to answer may be starting. This one has been silent for a whole election.
            let is_likely_lost = self.was_silent_at_election(id) && self.have_most_answered;
            return is_likely_lost && silence >= self.timeout_scale.stretch(SUSPECT_SILENCE);
        }
        if silence < LOST_SILENCE {
            return false;
        }
        // A host that was late and came back is likely to do so again.
        let own_timeout_scale = TimeoutScale::given(host.lateness.at(now));
        let limit = self.timeout_scale.stretch(LOST_SILENCE).max(own_timeout_scale.stretch(LOST_SILENCE));
        is_refusing || silence >= limit
    }
}
