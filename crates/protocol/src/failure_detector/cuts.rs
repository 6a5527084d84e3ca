//! Finds the pairs of hosts that cannot reach each other, although the leader hears both.
//!
//! Every primary exchanges rows with every other, so one of the two hosts has to do without primaries: it is
//! *benched*. A mirror talks only to its own primary, so most of a benched host's copies stay where they are.
//!
//! Invariant: a cut is believed only while both ends report it, and neither has been silent to the leader. So a process
//! that is dead, paused or starved is never taken for one. A link that is *blocked*, and drops only large packets, counts as a cut
//! too. One end's word is enough for that, since it has seen the other answer small ones. It is also enough when it has
//! stood for long, while every copy at the other end answered the leader: a firewall can stop one host's dials and pass the other's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::HostId;

use super::sightings::Sightings;
use crate::{ClusterState, PROBE_SILENCE};

/// A cut is remembered this long after its last report, so that a link that comes and goes does not move roles each time.
const REMEMBERED: Duration = Duration::from_secs(10);
/// A cut that only one end reports is believed after this long, and the wait of any cut. Only that wait is stretched, or both would pass a minute.
const LONE_COMPLAINT: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub(super) struct Cuts {
    /// The lower host comes first.
    last_reported: BTreeMap<[HostId; 2], Duration>,
    /// Since when both ends have been reporting each cut that they report now.
    reported_since: BTreeMap<[HostId; 2], Duration>,
    /// When each cut that is only a blocked link was last reported as one.
    last_blocked: BTreeMap<[HostId; 2], Duration>,
    /// Since when each host has been unable to reach another, all of whose copies have been answering the leader.
    unexplained_since: BTreeMap<(HostId, HostId), Duration>,
    /// When each such complaint was last found to have lasted. A moment's silence of either end must not begin its wait anew.
    last_lasting: BTreeMap<(HostId, HostId), Duration>,
    benched: BTreeSet<HostId>,
    pub leaders_host: Option<HostId>,
}

impl Cuts {
    pub fn review(&mut self, now: Duration, state: &ClusterState, sightings: &Sightings) {
        let complaints: BTreeSet<_> = sightings.complaints(now).collect();
        let lasting = self.lasting_complaints(now, &complaints, sightings);
        let mutual = complaints.iter().filter(|(from, to)| from < to && complaints.contains(&(*to, *from)));
        let since = |cut| (cut, self.reported_since.get(&cut).copied().unwrap_or(now));
        let blocked = sightings.blocked_links(now);
        let cuts = mutual.map(|(from, to)| [*from, *to]).chain(blocked.iter().copied()).chain(lasting);
        self.reported_since = cuts.map(since).collect();
        // The copies do not know how late the cluster is running, so the leader waits out the rest of the stretched limit.
        let wait = sightings.timeout_scale().stretch(PROBE_SILENCE) - PROBE_SILENCE;
        let believed = self.reported_since.iter().filter(|(_, since)| now >= **since + wait);
        self.last_reported.extend(believed.map(|(cut, _)| (*cut, now)));
        // A cut that is reported anew has that wait before it, and must not be forgotten meanwhile.
        self.last_reported.retain(|_, reported| now < *reported + REMEMBERED + wait);
        self.last_blocked.extend(blocked.into_iter().map(|cut| (cut, now)));
        self.last_blocked.retain(|cut, reported| now < *reported + REMEMBERED && self.last_reported.contains_key(cut));
        self.benched = self.one_end_of_each(state);
    }

    fn lasting_complaints(
        &mut self,
        now: Duration,
        complaints: &BTreeSet<(HostId, HostId)>,
        sightings: &Sightings,
    ) -> Vec<[HostId; 2]> {
        let answering = if complaints.is_empty() { BTreeSet::new() } else { sightings.wholly_answering_hosts(now) };
        let unexplained = complaints.iter().filter(|(from, to)| from != to && answering.contains(to));
        let since = |complaint| (complaint, self.unexplained_since.get(&complaint).copied().unwrap_or(now));
        self.unexplained_since = unexplained.copied().map(since).collect();
        self.last_lasting.retain(|_, found| now < *found + sightings.timeout_scale().stretch(REMEMBERED));
        let mut lasting = Vec::new();
        for (&(from, to), &since) in &self.unexplained_since {
            if now >= since + LONE_COMPLAINT || self.last_lasting.contains_key(&(from, to)) {
                self.last_lasting.insert((from, to), now);
                lasting.push([from.min(to), from.max(to)]);
            }
        }
        lasting
    }

    pub fn separate(&self, a: HostId, b: HostId) -> bool {
        self.last_reported.contains_key(&[a.min(b), a.max(b)])
    }

    pub fn is_benched(&self, host: HostId) -> bool {
        self.benched.contains(&host)
    }

    /// Whether it is benched for a link that drops large packets, which its coordinator's own probes cannot find.
    pub fn is_benched_and_blocked(&self, host: HostId) -> bool {
        self.is_benched(host) && self.last_blocked.keys().any(|cut| cut.contains(&host))
    }

    /// The host with most cuts goes first. Among equals it is one without a coordinator, whose sessions must reach every
    /// primary, then one that is not the leader's, and then the one with fewest primaries, so a choice stays made.
    fn one_end_of_each(&self, state: &ClusterState) -> BTreeSet<HostId> {
        let mut cuts: Vec<_> = self.last_reported.keys().collect();
        let mut primaries = BTreeMap::<HostId, i32>::new();
        if !cuts.is_empty() {
            let appointed = state.layout().segment_ids().filter_map(|segment| state.membership(segment).primary);
            appointed.for_each(|primary| *primaries.entry(primary.place.host).or_default() += 1);
        }
        let mut benched = BTreeSet::new();
        loop {
            let mut ends = BTreeMap::<HostId, usize>::new();
            cuts.iter().copied().flatten().for_each(|host| *ends.entry(*host).or_default() += 1);
            let worst = ends.into_iter().max_by_key(|(host, ends)| {
                let is_leaders = self.leaders_host == Some(*host);
                (*ends, !state.layout().coordinators.contains(host), !is_leaders, -primaries.get(host).unwrap_or(&0))
            });
            let Some((host, _)) = worst else { return benched };
            cuts.retain(|cut| !cut.contains(&host));
            benched.insert(host);
        }
    }
}
