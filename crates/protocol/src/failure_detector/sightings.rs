//! When each copy last answered, and what it said.
//!
//! Invariant: silence is counted only while the leader was listening for that copy. A new leader has to dial them all, so it is
//! not taken to listen for the last while first answers are still coming in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{HostId, SegmentId};

use super::hosts::Hosts;
use crate::{HEARTBEAT, Member, Membership, Penalty, Place, Report, Restarts, TimeoutScale};

/// A report older than three heartbeats is no ground for giving a copy a role.
pub(super) const FRESH: Duration = Duration::from_millis(1500);
/// A new leader reaches so many copies in no time, so a late first answer among them is no reason to wait longer for the rest.
const DIALLED_AT_ONCE: usize = 64;
const QUICK_FLUSH: Duration = Duration::from_millis(250);
/// A disk that has been in trouble for this long does not count as holding a copy that works.
pub const FAILING_DISK: Duration = Duration::from_secs(5);
/// After this long it loses its roles to a disk that has been shown to work. A flush is remembered for as long, so that one
/// was made since the trouble began.
const FAILED_DISK: Duration = Duration::from_secs(10);
/// After this long, it is enough that the other disk has no trouble of its own.
const LONG_FAILED_DISK: Duration = Duration::from_secs(30);
const TOLERABLE_FLUSH: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Sighting {
    report: Option<Report>,
    /// When the report came, or else when the leader began to listen.
    heard_at: Duration,
    /// Since when this process has answered without a break.
    steady_since: Duration,
    /// Whether its port has been found closed since then.
    is_refusing: bool,
    distrust: Penalty,
    restarts: Restarts,
    /// Whether it has lost a role for its silence since then.
    was_given_up: bool,
}

impl Sighting {
    fn is_silent_for(&self, now: Duration, limit: Duration, scale: TimeoutScale) -> bool {
        let silence = now.saturating_sub(self.heard_at);
        silence >= limit && (self.is_refusing || silence >= scale.stretch(limit))
    }

    fn answer(&self, now: Duration, place: Place, scale: TimeoutScale) -> Option<(Member, &Report)> {
        let report = self.report.as_ref().filter(|_| !self.is_silent_for(now, FRESH, scale))?;
        Some((Member { place, incarnation: report.incarnation }, report))
    }
}

#[derive(Debug, Default)]
pub(super) struct Sightings {
    copies: BTreeMap<(SegmentId, Place), Sighting>,
    pub hosts: Hosts,
    /// When the host process last answered, for the hosts that were asked because they had no copy.
    host_processes: BTreeMap<HostId, Duration>,
    /// The latest of the first answers that have followed each other closely since the election.
    first_round_until: Duration,
}

impl Sightings {
    pub fn record(&mut self, now: Duration, segment: SegmentId, place: Place, report: Report) {
        let was_steady = self.answer_of(now, segment, Member { place, incarnation: report.incarnation }).is_some();
        let sighting = self.copies.entry((segment, place)).or_default();
        if !was_steady {
            sighting.steady_since = now;
        }
        if sighting.report.is_none() && now < self.first_round_until + FRESH {
            self.first_round_until = now;
        }
        let is_same_process = sighting.report.as_ref().is_some_and(|last| last.incarnation == report.incarnation);
        let delay = if is_same_process { now.saturating_sub(sighting.heard_at + HEARTBEAT) } else { Duration::ZERO };
        self.hosts.heard(now, place.host, delay);
        let was_missed =
            std::mem::take(&mut sighting.was_given_up) || (!was_steady && sighting.restarts.keeps_dying(now));
        if is_same_process && was_missed {
            sighting.restarts.came_back(now);
        }
        sighting.restarts.heard(now, report.incarnation);
        sighting.heard_at = now;
        sighting.is_refusing = false;
        sighting.report = Some(report);
    }

    pub fn record_host_process(&mut self, now: Duration, host: HostId) {
        self.host_processes.insert(host, now);
    }

    pub fn record_refusal(&mut self, segment: SegmentId, place: Place) {
        self.copies.entry((segment, place)).and_modify(|sighting| sighting.is_refusing = true);
    }

    pub fn timeout_scale(&self) -> TimeoutScale {
        self.hosts.timeout_scale()
    }

    /// Whether a copy has been silent for `limit`, which is stretched unless its port is closed.
    pub fn is_silent_for(&self, now: Duration, segment: SegmentId, place: Place, limit: Duration) -> bool {
        self.copies.get(&(segment, place)).is_some_and(|it| it.is_silent_for(now, limit, self.timeout_scale()))
    }

    pub fn is_on_lost_host(&self, now: Duration, segment: SegmentId, place: Place) -> bool {
        self.hosts.is_lost(now, place.host, self.is_refusing(segment, place))
    }

    fn is_refusing(&self, segment: SegmentId, place: Place) -> bool {
        self.copies.get(&(segment, place)).is_some_and(|sighting| sighting.is_refusing)
    }

    /// Begins to listen for new copies, and forgets dropped ones.
    pub fn expect_exactly(&mut self, now: Duration, copies: impl Iterator<Item = (SegmentId, Place)>) {
        let mut old = std::mem::take(&mut self.copies);
        let unheard = || Sighting { heard_at: now, ..Sighting::default() };
        self.copies = copies.map(|copy| (copy, old.remove(&copy).unwrap_or_else(unheard))).collect();
        self.hosts.expect_exactly(now, self.copies.keys().map(|(_, place)| place.host).collect());
    }

    /// Leaves the leader's first round of calls out of the silence of the copies that it has yet to reach.
    pub fn excuse_first_round(&mut self) {
        if self.copies.len() <= DIALLED_AT_ONCE {
            return;
        }
        for unheard in self.copies.values_mut().filter(|it| it.report.is_none() && !it.is_refusing) {
            unheard.heard_at = unheard.heard_at.max(self.first_round_until);
        }
    }

    /// Leaves the last `gap` out of every silence, though never so far that an old report would look fresh.
    pub fn excuse(&mut self, now: Duration, gap: Duration) {
        self.hosts.excuse(now, gap);
        for sighting in self.copies.values_mut() {
            sighting.heard_at = sighting.heard_at.max((sighting.heard_at + gap).min(now.saturating_sub(FRESH)));
        }
    }

    pub fn last_report(&self, segment: SegmentId, place: Place) -> Option<&Report> {
        self.copies.get(&(segment, place))?.report.as_ref()
    }

    pub fn heard_at(&self, segment: SegmentId, place: Place) -> Option<Duration> {
        self.copies.get(&(segment, place)).map(|sighting| sighting.heard_at)
    }

    pub fn silence(&self, now: Duration, segment: SegmentId, place: Place) -> Duration {
        self.copies.get(&(segment, place)).map_or(Duration::ZERO, |sighting| now.saturating_sub(sighting.heard_at))
    }

    /// The process that is answering at a place, if any is.
    pub fn answer_at(&self, now: Duration, segment: SegmentId, place: Place) -> Option<(Member, &Report)> {
        self.copies.get(&(segment, place))?.answer(now, place, self.timeout_scale())
    }

    pub fn answers(&self, now: Duration) -> impl Iterator<Item = (Member, &Report)> {
        self.copies.iter().filter_map(move |((_, place), sighting)| sighting.answer(now, *place, self.timeout_scale()))
    }

    /// The places at which a process is answering, each with how long it has done so without a break.
    pub fn answering_places(&self, now: Duration) -> impl Iterator<Item = (Place, Duration)> {
        let answering =
            self.copies.keys().filter(move |(segment, place)| self.answer_at(now, *segment, *place).is_some());
        answering.map(move |(segment, place)| (*place, self.steady_for(now, *segment, *place)))
    }

    pub fn answer_of(&self, now: Duration, segment: SegmentId, member: Member) -> Option<&Report> {
        self.answer_at(now, segment, member.place).filter(|(process, _)| *process == member).map(|(_, report)| report)
    }

    pub fn steady_for(&self, now: Duration, segment: SegmentId, place: Place) -> Duration {
        self.copies.get(&(segment, place)).map_or(Duration::ZERO, |sighting| now.saturating_sub(sighting.steady_since))
    }

    /// Only reports from this epoch count. A copy may have been made a member on a report that it did not outlive, and
    /// the copy that it replaced may then be the last whole one.
    pub fn has_two_whole_members(&self, now: Duration, segment: SegmentId, membership: &Membership) -> bool {
        let is_ready = |report: &Report| !report.is_suspect && !report.owes_open_work;
        self.equal_members(now, segment, membership).is_some_and(|reports| reports.into_iter().all(is_ready))
    }

    /// The members' reports, if both are whole but for files that are damaged on both. Either can then lead.
    pub fn equal_members(&self, now: Duration, segment: SegmentId, membership: &Membership) -> Option<[&Report; 2]> {
        let primarys = self.answer_of(now, segment, membership.primary?)?;
        let mirrors = self.answer_of(now, segment, membership.mirror?)?;
        let is_fit = |report: &Report, other| {
            report.epoch == membership.epoch
                && is_as_good_as(report, other, membership)
                && report.durable >= membership.base
                && !has_failing_disk(report)
        };
        (is_fit(primarys, mirrors) && is_fit(mirrors, primarys)).then_some([primarys, mirrors])
    }

    /// Keeps a copy that answers but does not work out of any role for a while: twice as long each time in a row.
    pub fn distrust(&mut self, now: Duration, segment: SegmentId, place: Place) {
        self.copies.entry((segment, place)).or_default().distrust.impose(now);
    }

    /// Does nothing if another process has answered in the member's place.
    pub fn note_given_up(&mut self, segment: SegmentId, member: Member) {
        let Some(sighting) = self.copies.get_mut(&(segment, member.place)) else { return };
        sighting.was_given_up |= sighting.report.as_ref().is_some_and(|last| last.incarnation == member.incarnation);
    }

    pub fn pardon(&mut self, segment: SegmentId, place: Place) {
        self.copies.entry((segment, place)).and_modify(|sighting| sighting.distrust = Penalty::default());
    }

    pub fn is_trusted(&self, now: Duration, segment: SegmentId, place: Place) -> bool {
        self.copies.get(&(segment, place)).is_none_or(|sighting| sighting.distrust.is_over(now))
    }

    /// Whether a copy answers, but cannot be relied on to do its work: its disk is stuck or failing, or it keeps dying.
    pub fn is_failing(&self, now: Duration, segment: SegmentId, place: Place) -> bool {
        self.keeps_dying(now, segment, place) || self.last_report(segment, place).is_some_and(has_failing_disk)
    }

    pub fn keeps_dying(&self, now: Duration, segment: SegmentId, place: Place) -> bool {
        self.copies.get(&(segment, place)).is_some_and(|sighting| sighting.restarts.keeps_dying(now))
    }

    /// The hosts on which some copy is answering, and has a disk that works. A host with no copy need only answer.
    pub fn fit_hosts(&self, now: Duration) -> BTreeSet<HostId> {
        let working = self.answers(now).filter(|(_, report)| has_working_disk(report));
        let is_fresh = |heard_at: Duration| now.saturating_sub(heard_at) < self.timeout_scale().stretch(FRESH);
        let is_empty = |host: HostId| self.copies.keys().all(|(_, place)| place.host != host);
        let empty = self.host_processes.iter().filter(|(host, heard_at)| is_fresh(**heard_at) && is_empty(**host));
        working.map(|(copy, _)| copy.place.host).chain(empty.map(|(host, _)| *host)).collect()
    }

    /// The hosts that have copies, all of which are answering.
    pub fn wholly_answering_hosts(&self, now: Duration) -> BTreeSet<HostId> {
        let mut hosts = BTreeMap::new();
        for (segment, place) in self.copies.keys() {
            *hosts.entry(place.host).or_insert(true) &= self.answer_at(now, *segment, *place).is_some();
        }
        hosts.into_iter().filter(|(_, all_answer)| *all_answer).map(|(host, _)| host).collect()
    }

    /// The hosts on which some copy's last flush was slow, or some copy keeps dying.
    pub fn doubtful_hosts(&self, now: Duration) -> BTreeSet<HostId> {
        let is_slow = |sighting: &Sighting| sighting.report.as_ref().is_some_and(|it| !it.slow_streak.is_zero());
        self.copies
            .iter()
            .filter(|(_, it)| is_slow(it) || it.restarts.keeps_dying(now))
            .map(|((_, place), _)| place.host)
            .collect()
    }

    /// The links that drop large packets, between hosts that are both answering. The lower host comes first.
    pub fn blocked_links(&self, now: Duration) -> BTreeSet<[HostId; 2]> {
        let is_answering = |host: HostId| self.answers(now).any(|(copy, _)| copy.place.host == host);
        let reported = self.answers(now).flat_map(|(copy, it)| it.blocked.iter().map(move |to| (copy.place.host, *to)));
        let links = reported.filter(|(from, to)| from != to && is_answering(*to));
        links.map(|(from, to)| [from.min(to), from.max(to)]).collect()
    }

    /// Which host cannot reach which, on the word of copies that the leader has been hearing without a break.
    pub fn complaints(&self, now: Duration) -> impl Iterator<Item = (HostId, HostId)> {
        let steady = self.copies.iter().filter(move |(_, sighting)| now.saturating_sub(sighting.steady_since) >= FRESH);
        let answers = steady.filter_map(move |((_, place), it)| it.answer(now, *place, self.timeout_scale()));
        answers.flat_map(|(copy, report)| report.unreachable.iter().map(move |other| (copy.place.host, *other)))
    }
}

/// Whether a copy has everything from before this epoch. For a member, that is being whole.
pub(super) fn is_caught_up(report: &Report, membership: &Membership) -> bool {
    lacks_nothing(report, membership) && !report.is_suspect
}

/// Whether a copy has caught up, but for files that are damaged on the other too.
pub(super) fn is_as_good_as(report: &Report, other: &Report, membership: &Membership) -> bool {
    lacks_nothing(report, membership) && (!report.is_suspect || has_same_damage(report, other))
}

pub(super) fn has_same_damage(report: &Report, other: &Report) -> bool {
    report.damage_digest.is_some() && report.damage_digest == other.damage_digest
}

pub(super) fn lacks_nothing(report: &Report, membership: &Membership) -> bool {
    report.applied >= membership.base && report.missing_files == 0
}

/// Whether it has flushed lately, and always quickly, so as to show up a slow disk. An idle disk does not show up a busy
/// one, since it would be as slow with that work.
pub(super) fn has_quick_disk(report: &Report, is_the_slow_one_busy: bool) -> bool {
    report.slowest_flush.is_some_and(|slowest| slowest < QUICK_FLUSH) && (report.is_disk_busy || !is_the_slow_one_busy)
}

pub(super) fn has_working_disk(report: &Report) -> bool {
    report.disk_stall < Duration::from_secs(1) && report.disk_trouble < Some(Duration::from_secs(2))
}

pub(super) fn has_failing_disk(report: &Report) -> bool {
    report.disk_trouble >= Some(FAILING_DISK)
}

/// Whether a disk that has been in trouble for this long is clearly worse than the one in the report. A stall that both
/// share must not pass for that, though one of them met it sooner.
pub(super) fn has_failed_beside(trouble: Duration, other: &Report) -> bool {
    let is_shown_to_work = other.slowest_flush.is_some_and(|slowest| slowest < TOLERABLE_FLUSH);
    has_working_disk(other) && trouble >= if is_shown_to_work { FAILED_DISK } else { LONG_FAILED_DISK }
}
