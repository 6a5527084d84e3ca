//! Chooses one segment's next step: first a primary that works, then a mirror that works, then a drain, then balance.
//!
//! Invariant: a copy is proposed as primary only if it has itself reported that it is whole, and a copy is dropped only
//! while both members report, in their own epoch, that they are whole but for files that are damaged on that copy too.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use model::{CommitNumber, SegmentId};

use super::cuts::Cuts;
use super::degraded::DegradedHosts;
use super::disk_budget::DiskBudget;
use super::moves::CatchUp;
use super::sightings::{
    Sightings, has_failed_beside, has_failing_disk, has_quick_disk, has_same_damage, has_working_disk, is_as_good_as,
};
use crate::{ClusterState, Command, Member, Membership, Place, Report, RouteTarget, WriteGate};

/// Replacing a primary interrupts statements, so it gets longer than a mirror, whose loss only costs copying.
pub(super) const PRIMARY_SILENCE: Duration = Duration::from_secs(4);
/// With the time to start another, this keeps a paused or slow mirror from holding commits for five seconds.
const MIRROR_SILENCE: Duration = Duration::from_secs(3);
/// A stall is reported up to a heartbeat late, whereas a silence is counted from the heartbeat before it.
const MIRROR_STALL: Duration = MIRROR_SILENCE.saturating_sub(super::HEARTBEAT);
/// On a full network another mirror would be as slow, and would have to start afresh. So one is kept while it receives
/// anything, and through the gaps that lost packets cause.
const CONGESTED_MIRROR_STALL: Duration = Duration::from_secs(10);
const DISK_STALL: Duration = Duration::from_secs(5);
/// A commit takes several flushes in a row, so a disk need not be stuck to hold it for long.
const SLOW_STREAK: Duration = Duration::from_secs(4);
/// How long a copy must have answered before it is given back a role that another is filling.
const PROBATION: Duration = Duration::from_secs(2);
const OVERDUE_SWITCHOVER: Duration = Duration::from_secs(12);
/// Copies whose disks fill together shed their history a moment apart, which must not move a role.
const UNEVEN_HISTORY: Duration = Duration::from_secs(5);
/// However badly a segment's mirrors behave, it does not spread over more live hosts than this.
const MAX_ANSWERING_COPIES: usize = 4;

/// What the failure detector remembers about a segment between decisions.
#[derive(Debug, Default)]
pub(super) struct Trouble {
    /// The mirror that last stalled, and the segment's last commit then.
    stalled_mirror: Option<(Place, CommitNumber)>,
    /// The mirrors that have been shunned for stalling.
    blamed: BTreeSet<Place>,
    /// Whether one has been since a whole mirror was last at home.
    has_blamed_lately: bool,
    handover_due_since: Option<Duration>,
    /// When a stand-in that is still the primary first had a whole mirror at home. A late answer does not restart this.
    could_go_home_since: Option<Duration>,
    /// Since when the primary has shed history of which the mirror has all.
    has_shed_alone_since: Option<Duration>,
    catch_up: CatchUp,
}

impl Trouble {
    /// Whether a switchover has been due for longer than it takes among short writers.
    pub fn has_overdue_switchover(&self, now: Duration) -> bool {
        self.could_go_home_since.is_some_and(|since| now >= since + OVERDUE_SWITCHOVER)
    }
}

pub(super) struct Roles<'a> {
    pub now: Duration,
    pub state: &'a ClusterState,
    pub segment: SegmentId,
    pub sightings: &'a mut Sightings,
    pub cuts: &'a Cuts,
    pub degraded: &'a DegradedHosts,
    pub budget: &'a DiskBudget,
    pub trouble: &'a mut Trouble,
    pub gate: &'a mut WriteGate,
    pub routes_in_use: &'a BTreeSet<(SegmentId, RouteTarget)>,
}

impl<'a> Roles<'a> {
    pub fn next_step(&mut self) -> Option<Command> {
        let Membership { primary, mirror, .. } = *self.membership();
        for (member, limit) in [(primary, PRIMARY_SILENCE), (mirror, MIRROR_SILENCE)] {
            if let Some(member) = member.filter(|member| self.is_gone(*member, limit)) {
                self.sightings.note_given_up(self.segment, member);
            }
        }
        let Some(primary) = primary.filter(|primary| !self.is_gone(*primary, PRIMARY_SILENCE)) else {
            return self.replace_primary();
        };
        if self.membership().rank(primary.place) < 2 {
            self.trouble.could_go_home_since = None;
        }
        // Until the primary is either heard or given up on, there is nothing to build on.
        let report = self.answer_of(primary)?.clone();
        if self.is_benched(primary)
            && let Some(successor) = self.successor(|other| !self.is_benched(other))
        {
            // It does not stay on as the mirror yet, or statements that wait across the cut would be left to finish.
            return Some(self.reconfigure(Some(successor), None));
        }
        // A stall is noticed sooner than a degraded primary is. Any mirror would have stalled behind this primary, so
        // the mirrors that were blamed are pardoned. The first of them may be the only other whole copy.
        if self.is_degraded(primary) {
            std::mem::take(&mut self.trouble.blamed).into_iter().for_each(|it| self.sightings.pardon(self.segment, it));
        }
        let mirror_is_stalled =
            report.epoch == self.membership().epoch && !self.is_degraded(primary) && self.has_waited_too_long(&report);
        let mirrors = mirror.and_then(|mirror| self.answer_of(mirror));
        let mirror_has_bad_disk = mirrors.is_some_and(|mirrors| self.has_worse_disk(mirrors, &report));
        let mirrors_disk_has_failed = mirrors.is_some_and(|mirrors| has_failed_disk(mirrors, &report));
        let is_at_fault = self.is_degraded(primary)
            || mirrors
                .is_some_and(|mirrors| self.has_worse_disk(&report, mirrors) || has_failed_disk(&report, mirrors))
            || (mirror_is_stalled && self.has_stalled_another_mirror(&report));
        if is_at_fault && let Some(successor) = self.successor(|other| other != primary && self.is_trusted(other)) {
            self.sightings.distrust(self.now, self.segment, primary.place);
            self.trouble.stalled_mirror = None;
            return Some(self.reconfigure(Some(successor), None));
        }
        match mirror {
            Some(mirror) if self.is_gone(mirror, MIRROR_SILENCE) || !self.can_pair(primary, mirror) => {
                self.replace_mirror(primary)
            }
            Some(mirror) if mirror_is_stalled && !self.is_spared(mirror, &report) => {
                self.sightings.distrust(self.now, self.segment, mirror.place);
                self.trouble.blamed.insert(mirror.place);
                self.trouble.has_blamed_lately = true;
                self.trouble.stalled_mirror = Some((mirror.place, self.state.last_commit(self.segment)));
                self.replace_mirror(primary)
            }
            // Reads that are stuck on a mirror start again only when it has left.
            Some(mirror)
                if (mirror_has_bad_disk && !self.is_irreplaceable(primary, mirror))
                    || (mirrors_disk_has_failed && self.is_in_use(RouteTarget::Mirror(mirror))) =>
            {
                self.sightings.distrust(self.now, self.segment, mirror.place);
                self.replace_mirror(primary)
            }
            // It may still take commits, which is better than having no mirror.
            Some(mirror) if self.is_degraded(mirror) || mirrors_disk_has_failed => {
                let stand_in = self.mirror_candidate(primary, |other| self.is_trusted(other))?;
                Some(self.reconfigure(Some(primary), Some(stand_in)))
            }
            Some(mirror) if self.is_draining(primary) || self.is_draining(mirror) => {
                self.drain(primary, &report, mirror)
            }
            Some(mirror) => self.restore_balance(primary, &report, mirror),
            None => self.replace_mirror(primary),
        }
    }

    /// Whether the segment has a primary, and no copy that is or could be a good mirror now, or is about to answer.
    pub fn wants_another_copy(&self) -> bool {
        let Membership { primary: Some(primary), mirror, .. } = *self.membership() else { return false };
        let has_failed = |mirror| {
            self.answer_of(mirror)
                .zip(self.answer_of(primary))
                .is_some_and(|(its, primarys)| has_failed_disk(its, primarys))
        };
        mirror.is_none_or(|mirror| self.is_degraded(mirror) || self.is_draining(mirror) || has_failed(mirror))
            && self.answer_of(primary).is_some()
            && self.mirror_candidate(primary, |other| self.is_trusted(other)).is_none()
            && self.may_add_a_copy(primary)
    }

    /// Whether the mirror cannot be filled, and no other copy that answers can either.
    pub fn wants_a_copy_that_fits(&self) -> bool {
        let Membership { primary: Some(primary), mirror: Some(mirror), .. } = *self.membership() else { return false };
        self.is_unfillable(mirror)
            && self.answer_of(primary).is_some()
            && self.mirror_candidate(primary, |other| self.is_trusted(other) && !self.is_unfillable(other)).is_none()
            && self.may_add_a_copy(primary)
    }

    fn may_add_a_copy(&self, primary: Member) -> bool {
        !self.membership().copies.iter().any(|place| self.is_starting(*place) && !self.is_on_lost_host(*place))
            && self.usable_copies(primary) < MAX_ANSWERING_COPIES
    }

    fn has_no_host_left(&self, primary: Member) -> bool {
        let layout = self.state.layout();
        let elsewhere = layout.host_ids().filter(|host| !layout.share_a_rack(*host, primary.place.host));
        self.usable_copies(primary) > elsewhere.take(MAX_ANSWERING_COPIES - 1).count()
    }

    /// Whether the mirror would only be appointed again, as better than none.
    fn is_irreplaceable(&self, primary: Member, mirror: Member) -> bool {
        self.has_no_host_left(primary)
            && self.mirror_candidate(primary, |other| other != mirror && self.is_unpunished(other)).is_none()
    }

    fn replace_primary(&self) -> Option<Command> {
        let Membership { primary, copies, .. } = self.membership();
        if primary.is_none() && self.is_starting(copies[0]) {
            return None;
        }
        if let Some(successor) = self.successor(|_| true) {
            // If the log is as old as this copy's disk, only another copy can show that both have lost commits.
            if !self.membership().has(successor) && copies.iter().any(|place| self.is_starting(*place)) {
                return None;
            }
            let mirror = self.mirror_candidate(successor, |other| self.is_trusted(other));
            return Some(self.reconfigure(Some(successor), mirror));
        }
        // A restart is not yet an outage: the other copy may be a heartbeat away from showing that it is whole.
        let place = primary.as_ref()?.place;
        let is_outage = self.sightings.steady_for(self.now, self.segment, place) >= self.stretch(PRIMARY_SILENCE)
            || self.is_silent_for(place, PRIMARY_SILENCE);
        is_outage.then(|| self.reconfigure(None, None))
    }

    fn replace_mirror(&self, primary: Member) -> Option<Command> {
        let old = self.membership().mirror;
        let trusted = self.mirror_candidate(primary, |other| self.is_trusted(other));
        // Where no other copy has turned up, a slow mirror is better than none.
        let is_hopeless = old.is_none() && self.sightings.steady_for(self.now, self.segment, primary.place) > PROBATION;
        let is_bearable = |other| self.is_unpunished(other) || (is_hopeless && self.has_no_host_left(primary));
        let mirror = trusted.or_else(|| self.mirror_candidate(primary, is_bearable));
        (mirror != old).then(|| self.reconfigure(Some(primary), mirror))
    }

    /// Takes a member's role away without failing a statement. A primary first switches over and stays on as the
    /// mirror. A mirror leaves once its reads have finished and a stand-in is answering.
    fn drain(&mut self, primary: Member, report: &Report, mirror: Member) -> Option<Command> {
        if self.has_reads_from_before_switchover() {
            return None;
        }
        if self.is_draining(mirror) {
            if self.is_in_use(RouteTarget::Mirror(mirror)) {
                return None;
            }
            let stand_in = self.mirror_candidate(primary, |other| self.is_trusted(other))?;
            return Some(self.reconfigure(Some(primary), Some(stand_in)));
        }
        self.sightings.equal_members(self.now, self.segment, self.membership())?;
        self.switch_over(primary, report, mirror)
    }

    /// Has two whole members exchange roles, if the mirror is fit to lead and no transaction is using the segment.
    fn switch_over(&mut self, primary: Member, report: &Report, mirror: Member) -> Option<Command> {
        if !self.is_reliable(mirror, report) || self.is_benched(mirror) {
            self.trouble.handover_due_since = None;
            return None;
        }
        let waited = self.now - *self.trouble.handover_due_since.get_or_insert(self.now);
        self.gate.try_close(self.now, self.segment, waited).then(|| self.reconfigure(Some(mirror), Some(primary)))
    }

    /// Brings a home copy back in as the mirror once it has caught up, or any copy if the mirror cannot be filled.
    /// Lets the better member lead, and drops the copies that stood in.
    fn restore_balance(&mut self, primary: Member, report: &Report, mirror: Member) -> Option<Command> {
        let membership = self.membership();
        let returning = self.answers().find(|(other, others)| {
            (membership.rank(other.place) < membership.rank(mirror.place) || self.is_unfillable(mirror))
                && self.is_ready_to_join(*other, others, report)
                && self.can_appoint(primary, *other)
        });
        if let Some((returning, its)) = returning {
            let is_behind = its.applied < self.state.last_commit(self.segment);
            let has_readers = self.is_in_use(RouteTarget::Mirror(mirror)) || self.has_reads_from_before_switchover();
            if has_readers {
                return None;
            }
            // A mirror that is late to answer may well be whole, so it stays until it is heard or given up on.
            let mirror_stays = is_behind
                && is_as_good_as(self.answer_of(mirror)?, report, membership)
                && self.trouble.catch_up.needs_another_round(self.now, membership.epoch);
            return Some(self.reconfigure(Some(primary), Some(if mirror_stays { mirror } else { returning })));
        }
        if membership.rank(mirror.place) == 0 || membership.copies.len() == 2 {
            self.trouble.catch_up = CatchUp::default();
        }
        if self.sightings.equal_members(self.now, self.segment, membership).is_none() {
            self.trouble.handover_due_since = None;
            return None;
        }
        self.trouble.has_blamed_lately &= membership.rank(mirror.place) == 2;
        if self.should_mirror_lead(primary, report, mirror) {
            if membership.rank(primary.place) == 2 {
                self.trouble.could_go_home_since.get_or_insert(self.now);
            }
            if let Some(switchover) = self.switch_over(primary, report, mirror) {
                return Some(switchover);
            }
        } else {
            self.trouble.handover_due_since = None;
        }
        let place = *membership.copies[2..].iter().find(|place| ![primary.place, mirror.place].contains(place))?;
        let spare = self.sightings.answer_at(self.now, self.segment, place);
        let has_no_more = !report.is_suspect || spare.is_some_and(|(_, its)| has_same_damage(its, report));
        has_no_more.then_some(Command::DropCopy { segment: self.segment, epoch: membership.epoch, place })
    }

    /// Whether a copy without a role is fit to be the mirror.
    fn is_ready_to_join(&self, copy: Member, its: &Report, primarys: &Report) -> bool {
        !self.membership().has(copy)
            && !self.is_unfillable(copy)
            && is_as_good_as(its, primarys, self.membership())
            && self.is_reliable(copy, primarys)
    }

    /// The member that is nearer home leads, unless it alone has shed history. UNDROP, CLONE and writes read the past on the primary.
    /// But a follower's primary must above all read the archive.
    ///
    /// A home can replace only the mirror. So history keeps no stand-in in the lead once a home is ready, which has that history too.
    fn should_mirror_lead(&mut self, primary: Member, primarys: &Report, mirror: Member) -> bool {
        let mirrors_floor = self.answer_of(mirror).and_then(|mirrors| mirrors.shed_floor);
        let has_shed_alone = primarys.shed_floor.is_some() && mirrors_floor.is_none();
        let since = has_shed_alone.then(|| self.trouble.has_shed_alone_since.unwrap_or(self.now));
        self.trouble.has_shed_alone_since = since;
        let is_cut_off = |member: Member| self.degraded.cut_off_from_source.contains(&member.place.host);
        if is_cut_off(primary) != is_cut_off(mirror) {
            return is_cut_off(primary);
        }
        let rank = |member: Member| self.membership().rank(member.place);
        let is_nearer_home = rank(mirror) < rank(primary);
        let is_ready_home = |(copy, its)| rank(copy) < 2 && self.is_ready_to_join(copy, its, primarys);
        if rank(primary).max(rank(mirror)) == 2 && self.answers().any(is_ready_home) {
            return is_nearer_home;
        }
        since.is_some_and(|since| self.now >= since + UNEVEN_HISTORY)
            || (is_nearer_home && mirrors_floor <= primarys.shed_floor)
    }

    /// Whether the primary's commits have waited so long that another mirror is likely to serve them sooner.
    fn has_waited_too_long(&self, primarys: &Report) -> bool {
        let is_congested = |mirror: Member| self.degraded.is_network_slow_without(mirror.place.host);
        primarys.mirror_lag > self.stretch(MIRROR_STALL)
            && (primarys.mirror_stall > self.stretch(CONGESTED_MIRROR_STALL)
                || !self.membership().mirror.is_some_and(is_congested))
    }

    /// Whether `copy` has a stuck or slow disk while `other` does not. Trouble that both copies share, as when one machine
    /// runs many hosts, is no reason to move a role.
    fn has_worse_disk(&self, copy: &Report, other: &Report) -> bool {
        let is_too_slow = copy.slow_streak > self.stretch(SLOW_STREAK) && has_quick_disk(other, copy.is_disk_busy);
        (copy.disk_stall > self.stretch(DISK_STALL) || is_too_slow) && has_working_disk(other)
    }

    /// When two mirrors in a row stall with no commit between, the fault is more likely the primary's. One that only lags
    /// is no evidence: the primary is still sending it a long commit, which no other copy could finish.
    fn has_stalled_another_mirror(&self, primarys: &Report) -> bool {
        self.trouble.stalled_mirror.is_some_and(|(place, commit)| {
            commit == self.state.last_commit(self.segment)
                && self
                    .membership()
                    .mirror
                    .is_some_and(|mirror| mirror.place != place && !self.is_spared(mirror, primarys))
        })
    }

    /// If the mirror lags that stands in for one which lagged, the primary's own link is probably full. Then it is kept as on a
    /// congested network. So is any mirror that follows such a one with no commit between.
    fn is_spared(&self, mirror: Member, primarys: &Report) -> bool {
        let stands_in = self.trouble.has_blamed_lately && self.membership().rank(mirror.place) == 2;
        let has_no_commit =
            self.trouble.stalled_mirror.is_some_and(|(_, at)| at == self.state.last_commit(self.segment));
        (stands_in || has_no_commit) && primarys.mirror_stall <= self.stretch(CONGESTED_MIRROR_STALL)
    }

    /// The whole copy that is nearest home. While transactions are open, the mirror comes first, since it has their work.
    fn successor(&self, is_allowed: impl Fn(Member) -> bool) -> Option<Member> {
        let is_whole = |process, report: &Report| {
            report.missing_files == 0 && self.state.holds_every_commit(self.segment, process, report.applied)
        };
        let whole = self.answers().filter(|(process, report)| is_allowed(*process) && is_whole(*process, report));
        let lacks_open_work = |process| !self.membership().has(process) && self.gate.has_writers(self.segment);
        let drawbacks = |it: &Member| (self.is_benched(*it), !self.is_trusted(*it), lacks_open_work(*it));
        whole.map(|(process, _)| process).min_by_key(drawbacks)
    }

    /// Chooses the copy with the least to fetch as the mirror. A copy with a slow disk is the last choice.
    fn mirror_candidate(&self, primary: Member, is_allowed: impl Fn(Member) -> bool) -> Option<Member> {
        let others = self.answers().filter(|(other, _)| self.can_appoint(primary, *other) && is_allowed(*other));
        let cost = |other: Member, its: &Report| {
            (its.slow_streak > SLOW_STREAK, self.is_unfillable(other), its.missing_files, Reverse(its.applied))
        };
        others.min_by_key(|(other, report)| cost(*other, report)).map(|(other, _)| other)
    }

    fn reconfigure(&self, primary: Option<Member>, mirror: Option<Member>) -> Command {
        debug_assert!(
            primary == self.membership().primary
                || primary.is_none_or(|new| self.answer_of(new).is_some_and(|report| report.missing_files == 0)),
            "a new primary must have reported that it lacks no file"
        );
        let whole_at = primary.and_then(|primary| self.answer_of(primary)).map(|report| report.applied);
        Command::Reconfigure { segment: self.segment, from: self.membership().epoch, primary, whole_at, mirror }
    }

    /// Whether a member or its whole host has been silent too long, or another process answers in its place.
    fn is_gone(&self, member: Member, limit: Duration) -> bool {
        let report = self.sightings.last_report(self.segment, member.place);
        self.is_silent_for(member.place, limit)
            || self.is_on_lost_host(member.place)
            || report.is_some_and(|report| report.incarnation != member.incarnation)
    }

    fn is_in_use(&self, target: RouteTarget) -> bool {
        self.routes_in_use.contains(&(self.segment, target))
    }

    /// Whether the mirror is still running reads that began while it was the primary.
    fn has_reads_from_before_switchover(&self) -> bool {
        self.membership().mirrors_tenure.is_some_and(|tenure| self.is_in_use(RouteTarget::Primary(tenure)))
    }

    fn is_starting(&self, place: Place) -> bool {
        self.sightings.last_report(self.segment, place).is_none() && !self.is_silent_for(place, MIRROR_SILENCE)
    }

    fn can_pair(&self, primary: Member, mirror: Member) -> bool {
        primary.place != mirror.place && !self.cuts.separate(primary.place.host, mirror.place.host)
    }

    /// A mirror in the primary's rack is never appointed, but one that was there first is kept until it has moved.
    fn can_appoint(&self, primary: Member, mirror: Member) -> bool {
        self.can_pair(primary, mirror) && self.racks_allow(primary, mirror)
    }

    fn racks_allow(&self, primary: Member, mirror: Member) -> bool {
        self.state.layout().may_pair(self.membership(), primary.place, mirror.place)
    }

    /// Counts the copies that answer, but for those that their rack keeps from being the mirror.
    fn usable_copies(&self, primary: Member) -> usize {
        self.answers().filter(|(other, _)| other.place == primary.place || self.racks_allow(primary, *other)).count()
    }

    fn is_benched(&self, process: Member) -> bool {
        self.cuts.is_benched(process.place.host)
    }

    /// Whether it should have a role only while no other copy can take that.
    fn is_degraded(&self, process: Member) -> bool {
        self.degraded.has(process.place.host)
            || self.sightings.keeps_dying(self.now, self.segment, process.place)
            || self.budget.is_evicted(self.segment, process.place)
    }

    fn is_unfillable(&self, process: Member) -> bool {
        self.budget.is_unfillable(self.segment, process.place)
    }

    /// A stand-in on a retiring host counts too, if the home that would relieve it is down.
    fn is_draining(&self, process: Member) -> bool {
        let host = Some(process.place.host);
        let is_down = |home: &Place| self.is_silent_for(*home, PRIMARY_SILENCE);
        let is_stranded =
            || self.membership().rank(process.place) == 2 && self.membership().copies[..2].iter().any(is_down);
        self.state.draining() == host || (self.state.layout().retiring() == host && is_stranded())
    }

    fn is_trusted(&self, process: Member) -> bool {
        self.is_unpunished(process)
            && !self.is_degraded(process)
            && !self.is_draining(process)
            && !self.answer_of(process).is_some_and(has_failing_disk)
    }

    fn is_unpunished(&self, process: Member) -> bool {
        self.sightings.is_trusted(self.now, self.segment, process.place)
    }

    fn is_reliable(&self, process: Member, primarys: &Report) -> bool {
        let is_no_slower = |its: &Report| its.slow_streak.is_zero() || !primarys.slow_streak.is_zero();
        self.is_trusted(process)
            && !self.cuts.is_suspect(process.place.host)
            && self.answer_of(process).is_some_and(|its| has_working_disk(its) && is_no_slower(its))
            && self.sightings.steady_for(self.now, self.segment, process.place) >= PROBATION
    }

    /// The copies that are answering, home first.
    fn answers(&self) -> impl Iterator<Item = (Member, &Report)> {
        self.membership().copies.iter().filter_map(|place| self.sightings.answer_at(self.now, self.segment, *place))
    }

    fn answer_of(&self, member: Member) -> Option<&Report> {
        self.sightings.answer_of(self.now, self.segment, member)
    }

    fn is_silent_for(&self, place: Place, limit: Duration) -> bool {
        self.sightings.is_silent_for(self.now, self.segment, place, limit)
    }

    fn is_on_lost_host(&self, place: Place) -> bool {
        self.sightings.is_on_lost_host(self.now, self.segment, place)
    }

    fn stretch(&self, limit: Duration) -> Duration {
        self.sightings.timeout_scale().stretch(limit)
    }

    fn membership(&self) -> &'a Membership {
        self.state.membership(self.segment)
    }
}

fn has_failed_disk(copy: &Report, other: &Report) -> bool {
    copy.disk_trouble.is_some_and(|trouble| has_failed_beside(trouble, other))
}
