//! Finds the hosts that answer, but whose network or disk is far slower than the others', or whose disk is stuck or failing.
//!
//! Every statement waits for its slowest segment, so such a host is *degraded*: it gives up its roles wherever another
//! can take them, and if the leader is on it, the leader hands over. Its copies go on trying their links and their
//! disk, so the roles come back only when it is better.
//!
//! Invariant: a host becomes degraded only by contrast with others that are known to be quick. So nothing moves when
//! the whole cluster is saturated, or slow. On a starved one the contrast must last longer, since hosts are held up by turns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::HostId;

use super::sightings::{FRESH, Sightings, has_failed_beside, has_failing_disk, has_quick_disk};
use crate::{LinkSpeed, Report};

/// Degradation is remembered this long after its last sign, so that a fault that comes and goes does not move roles
/// each time.
const REMEMBERED: Duration = Duration::from_secs(10);
/// One copy's word needs longer. With a heartbeat and the start of a tail, this holds commits for under five seconds.
const SHARED_SLOW_STREAK: Duration = Duration::from_millis(2500);
/// What a copy reports of a longer streak that delays no commit. It falls just short of counting, and only seconds another's word.
pub const EXCUSED_SLOW_STREAK: Duration = SHARED_SLOW_STREAK.saturating_sub(Duration::from_nanos(1));

type ReportsByHost<'a> = BTreeMap<HostId, Vec<&'a Report>>;

#[derive(Debug, Default)]
pub(super) struct DegradedHosts {
    last_seen: BTreeMap<HostId, Duration>,
    /// Since when a host's links have been slow while the others' were quick.
    contrast_since: BTreeMap<HostId, Duration>,
    links: Links,
    /// The hosts that cannot connect with several others. They count as degraded too.
    pub isolated: BTreeSet<HostId>,
    /// A follower's hosts that cannot read the archive which it follows. They are not degraded, since they can be mirrors.
    pub cut_off_from_source: BTreeSet<HostId>,
}

impl DegradedHosts {
    pub fn review(&mut self, now: Duration, sightings: &Sightings) {
        let reports = reports_by_host(now, sightings);
        let links = Links::of(&reports);
        let mostly_slow = links.mostly_slow_hosts();
        let earlier = std::mem::take(&mut self.contrast_since);
        let lasting_contrast = sightings.hosts.leaders_timeout_scale().stretch(FRESH);
        for (&host, its) in &reports {
            let is_known = self.last_seen.contains_key(&host);
            let long_streak =
                if is_known { SHARED_SLOW_STREAK } else { sightings.timeout_scale().stretch(SHARED_SLOW_STREAK) };
            // A network that is full of traffic is slow for each, and would be on whichever host took over the work.
            let has_slow_network = mostly_slow.contains(&host) && !its.iter().any(|report| report.is_network_busy);
            // The copies on one of several disks lose their roles one by one.
            let on_its_disk = || its.iter().filter(|report| !report.has_separate_disk);
            let slow = on_its_disk().filter(|report| report.slow_streak > long_streak).count();
            let excused = on_its_disk().filter(|report| report.slow_streak == EXCUSED_SLOW_STREAK).count();
            let has_slow_disk = slow + excused >= 2 && (slow > 0 || is_known);
            // One copy's trouble costs only that copy its role.
            let mut troubles: Vec<_> =
                on_its_disk().filter(|it| has_failing_disk(it)).flat_map(|it| it.disk_trouble).collect();
            troubles.sort_unstable();
            let shared_trouble = troubles.iter().rev().nth(1);
            let has_failed_disk = shared_trouble.is_some_and(|it| is_known || stands_out_among(*it, host, &reports));
            if has_slow_network && links.are_mostly_quick_without(host) {
                self.contrast_since.insert(host, *earlier.get(&host).unwrap_or(&now));
            }
            // When all links slow down together, some are found out before the rest.
            let stands_out = self.contrast_since.get(&host).is_some_and(|since| now >= *since + lasting_contrast);
            if (has_slow_network && (is_known || stands_out))
                || (has_slow_disk && (is_known || most_disks_are_quick_without(host, &reports)))
                || has_failed_disk
            {
                self.last_seen.insert(host, now);
            }
        }
        self.last_seen.retain(|_, seen| now < *seen + REMEMBERED);
        self.links = links;
    }

    /// Whether most links are not quick, even leaving out this host's. Its own count only if no others are known.
    pub fn is_network_slow_without(&self, host: HostId) -> bool {
        let (quick, all) = match self.links.count(LinkSpeed::Quick, |ends| !ends.contains(&host)) {
            (_, 0) => self.links.count(LinkSpeed::Quick, |_| true),
            others => others,
        };
        2 * quick < all
    }

    pub fn has(&self, host: HostId) -> bool {
        self.last_seen.contains_key(&host) || self.isolated.contains(&host)
    }
}

fn reports_by_host(now: Duration, sightings: &Sightings) -> ReportsByHost<'_> {
    let mut reports = ReportsByHost::new();
    sightings.answers(now).for_each(|(copy, report)| reports.entry(copy.place.host).or_default().push(report));
    reports
}

/// Whether a disk on this host, which has been in trouble for this long, is clearly worse than most other hosts'.
pub(super) fn has_disk_failed(now: Duration, sightings: &Sightings, host: HostId, trouble: Duration) -> bool {
    !trouble.is_zero() && stands_out_among(trouble, host, &reports_by_host(now, sightings))
}

fn stands_out_among(trouble: Duration, host: HostId, reports: &ReportsByHost) -> bool {
    let is_better = |its: &[&Report]| {
        its.iter().any(|report| has_failed_beside(trouble, report))
            && !its.iter().any(|report| has_failing_disk(report))
    };
    let better = reports.iter().filter(|(other, its)| **other != host && is_better(its)).count();
    better > 0 && 2 * better >= reports.len()
}

fn most_disks_are_quick_without(host: HostId, reports: &ReportsByHost) -> bool {
    let is_busy = reports[&host].iter().any(|report| report.is_disk_busy);
    let is_quick = |its: &[&Report]| {
        its.iter().any(|report| has_quick_disk(report, is_busy))
            && its.iter().all(|report| report.slow_streak.is_zero())
    };
    let others = reports.iter().filter(|(other, _)| **other != host);
    2 * others.filter(|(_, its)| is_quick(its)).count() >= reports.len()
}

/// The worse of what its two ends say of each link. The lower host comes first.
#[derive(Debug, Default)]
struct Links(BTreeMap<[HostId; 2], LinkSpeed>);

impl Links {
    fn of(reports: &ReportsByHost) -> Links {
        let mut links = BTreeMap::new();
        for (&from, its) in reports {
            for &(to, speed) in its.iter().flat_map(|report| &report.links) {
                let worst = links.entry([from.min(to), from.max(to)]).or_insert(speed);
                *worst = speed.max(*worst);
            }
        }
        Links(links)
    }

    /// One slow link could be the fault of either end.
    fn mostly_slow_hosts(&self) -> BTreeSet<HostId> {
        let mut tallies = BTreeMap::<HostId, (usize, usize)>::new();
        for host in self.0.iter().filter(|(_, speed)| **speed == LinkSpeed::Slow).flat_map(|(ends, _)| ends) {
            tallies.entry(*host).or_default().0 += 1;
        }
        for host in self.0.keys().flatten() {
            tallies.entry(*host).and_modify(|(_, all)| *all += 1);
        }
        tallies.into_iter().filter(|(_, (slow, all))| *slow >= 2 && 2 * slow > *all).map(|(host, _)| host).collect()
    }

    fn are_mostly_quick_without(&self, host: HostId) -> bool {
        let (quick, all) = self.count(LinkSpeed::Quick, |ends| !ends.contains(&host));
        2 * quick > all
    }

    /// How many of some links have this speed, and how many there are.
    fn count(&self, speed: LinkSpeed, is_meant: impl Fn(&[HostId; 2]) -> bool) -> (usize, usize) {
        let meant = self.0.iter().filter(|(ends, _)| is_meant(ends));
        meant.fold((0, 0), |(such, all), (_, its)| (such + usize::from(*its == speed), all + 1))
    }
}
