//! Finds the pairs of hosts that cannot reach each other, although the leader hears both.
//!
//! Every primary exchanges rows with every other, so one of the two hosts has to do without primaries: it is
//! *benched*. A mirror talks only to its own primary, so most of a benched host's copies stay where they are.
//!
//! Invariant: a cut is believed only while both ends report it, and neither has been silent to the leader. So a process
//! that is dead, paused or starved is never taken for one. A link that is *blocked*, and drops only large packets, counts as a cut
//! too. One end's word is enough for that, since it has seen the other answer small ones. It is also enough when it has
//! stood for long, while every copy at the other end answered the leader: a firewall can stop one host's dials and pass the other's.
//!
//! A link on which [no new connection can be opened](super::failed_links) is a cut too, and may have a coordinator at either end.
//! The blame goes to [what the cuts have in common](super::culprits). A coordinator that is blamed leaves its clients to the others.
//! If dials fail nearly everywhere, as when the name server is down, nobody is blamed for them. The open connections may still serve.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::HostId;

use super::culprits::{culprits, is_everyones_fault};
use super::failed_links::{End, Link, failed_links};
use super::sightings::Sightings;
use crate::{ClusterState, CoordinatorReport, PROBE_SILENCE};

/// A cut is remembered this long after its last report, so that a link that comes and goes does not move roles each time.
const REMEMBERED: Duration = Duration::from_secs(10);
/// A cut that only one end reports is believed after this long, and the wait of any cut. Only that wait is stretched, or both would pass a minute.
const LONE_COMPLAINT: Duration = Duration::from_secs(15);
/// A link is broken once its dials have failed for this long, and the wait of any cut. A dial that gets no answer takes 5 s to fail.
const FAILED_DIAL_TIMEOUT: Duration = Duration::from_secs(8);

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
    /// When dials were last failing on each link that has been confirmed as broken.
    last_broken: BTreeMap<Link, Duration>,
    do_dials_fail_everywhere: bool,
    blame: Blame,
    pub coordinators: Vec<CoordinatorReport>,
    pub leaders_host: Option<HostId>,
}

#[derive(Debug, Default)]
struct Blame {
    /// One end of each cut.
    ends: BTreeSet<End>,
    /// One end of each link on which dials have only begun to fail.
    suspects: BTreeSet<End>,
    /// The hosts whose copies are blamed for broken links to several others.
    isolated: BTreeSet<HostId>,
    has_every_coordinator: bool,
}

impl Blame {
    fn has_coordinator_on(&self, host: HostId) -> bool {
        self.ends.contains(&End::Coordinator(host)) || self.isolated.contains(&host)
    }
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
        self.review_dials_and_blame(now, wait, state, sightings);
    }

    fn review_dials_and_blame(&mut self, now: Duration, wait: Duration, state: &ClusterState, sightings: &Sightings) {
        let mut failing = failed_links(now, state.layout(), sightings, &self.coordinators);
        // No statement needs the link between two standbys.
        let is_standby = |end: &End| matches!(end, End::Coordinator(host) if Some(*host) != self.leaders_host);
        failing.retain(|link, _| !link.iter().all(is_standby));
        self.last_broken.retain(|_, found| now < *found + REMEMBERED + wait);
        let has_blamed = !self.last_broken.is_empty() && !self.do_dials_fail_everywhere;
        for (link, failing_for) in &failing {
            if *failing_for >= FAILED_DIAL_TIMEOUT + wait || self.last_broken.contains_key(link) {
                self.last_broken.insert(*link, now);
            }
        }
        let mut cuts: BTreeSet<Link> = self.last_reported.keys().map(|hosts| hosts.map(End::Copies)).collect();
        let mut failing: BTreeSet<Link> = failing.keys().chain(self.last_broken.keys()).copied().collect();
        // Once a host has been blamed, a dial that fails for a moment elsewhere does not acquit it.
        let evidence = if has_blamed { self.last_broken.keys().copied().collect() } else { failing.clone() };
        self.do_dials_fail_everywhere = is_everyones_fault(state, self.leaders_host, &evidence);
        if self.do_dials_fail_everywhere {
            failing.clear();
        } else {
            cuts.extend(self.last_broken.keys());
        }
        self.blame = self.blame_one_end_of_each(state, &cuts, &failing);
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
        let hosts = [a.min(b), a.max(b)];
        let is_broken = !self.do_dials_fail_everywhere && self.last_broken.contains_key(&hosts.map(End::Copies));
        is_broken || self.last_reported.contains_key(&hosts)
    }

    /// Whether it has a broken link for which nobody can be blamed.
    pub fn shares_everyones_fault(&self, host: HostId) -> bool {
        self.do_dials_fail_everywhere && self.last_broken.keys().flatten().any(|end| end.host() == host)
    }

    pub fn is_benched(&self, host: HostId) -> bool {
        self.blame.ends.contains(&End::Copies(host))
    }

    /// Whether it will be benched if its dials go on failing. It keeps its roles meanwhile, but gets none back.
    pub fn is_suspect(&self, host: HostId) -> bool {
        self.blame.suspects.contains(&End::Copies(host))
    }

    /// If all three are to blame, none is, since its clients would have nowhere to go.
    pub fn blames_coordinator_on(&self, host: HostId) -> bool {
        self.blame.has_coordinator_on(host) && !self.blame.has_every_coordinator
    }

    /// The hosts that cannot connect with several others, and so are unlikely to do better with the rest.
    pub fn isolated_hosts(&self) -> &BTreeSet<HostId> {
        &self.blame.isolated
    }

    /// Whether it is benched for a link that drops large packets, which its coordinator's own probes cannot find.
    pub fn is_benched_and_blocked(&self, host: HostId) -> bool {
        self.is_benched(host) && self.last_blocked.keys().any(|cut| cut.contains(&host))
    }

    /// The links that are only `failing` help to choose, since the links of one fault are not all confirmed at the same moment.
    /// But they do not undo a choice that explains every cut: a second failover would take the copies that the first had left.
    fn blame_one_end_of_each(&self, state: &ClusterState, cuts: &BTreeSet<Link>, failing: &BTreeSet<Link>) -> Blame {
        let mut blame = Blame::default();
        let blamed: BTreeSet<_> = self.blame.ends.iter().map(|end| end.host()).collect();
        let is_explained = |link: &Link| link.iter().any(|end| blamed.contains(&end.host()));
        let stands = cuts.iter().all(is_explained);
        let (evidence, rest) = (cuts | failing).into_iter().partition(|link| !stands || is_explained(link));
        let chosen = [evidence, rest].into_iter().flat_map(|links| culprits(state, self.leaders_host, &links, &blamed));
        for (host, links) in chosen {
            let mut lost_by_copies = BTreeSet::new();
            for link in links {
                let [near, far] = if link[1].host() == host { [link[1], link[0]] } else { link };
                let blamed = if cuts.contains(&link) { &mut blame.ends } else { &mut blame.suspects };
                blamed.insert(near);
                if near == End::Copies(host) && far.host() != host && self.last_broken.contains_key(&link) {
                    lost_by_copies.insert(far.host());
                }
            }
            if lost_by_copies.len() >= 2 {
                blame.isolated.insert(host);
            }
        }
        blame.has_every_coordinator = state.layout().coordinators.iter().all(|host| blame.has_coordinator_on(*host));
        blame
    }
}
