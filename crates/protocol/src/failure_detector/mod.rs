//! The leader's failure detector: turns the copies' reports, and their silence, into commands.
//!
//! Time is passed in, as the time since this leader was elected. It bears only on *when* something is proposed. A
//! wrong suspicion costs some copying and never a commit, because [`ClusterState::apply`] checks each proposal.
//!
//! The driver calls each of [`ClusterState::copies`] with a [`FailureDetector::heartbeat`], one call at a time, every
//! [`HEARTBEAT`] and as soon as the segment's membership or last commit changes. It gives the answers to
//! [`FailureDetector::heard`] or [`FailureDetector::declined`], and several times a second proposes what
//! [`FailureDetector::decide`] returns and waits for the result.

mod absence;
mod culprits;
mod cuts;
mod degraded;
mod disk_budget;
mod evidence;
mod failed_links;
mod hosts;
mod moves;
mod penalty;
mod restarts;
mod roles;
mod sightings;
mod spares;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{CommitNumber, DiskSpace, Epoch, HostId, SegmentId, StorageId};
use roaring::RoaringBitmap;

use self::absence::PlannedAbsence;
use self::cuts::Cuts;
use self::degraded::DegradedHosts;
pub use self::degraded::EXCUSED_SLOW_STREAK;
use self::disk_budget::DiskBudget;
pub use self::penalty::Penalty;
pub use self::restarts::Restarts;
use self::roles::{PRIMARY_SILENCE, Roles, Trouble};
pub use self::sightings::FAILING_DISK;
use self::sightings::{Sightings, has_working_disk, is_caught_up};
use self::spares::Spares;
use crate::host_speeds::HostLoad;
use crate::timing::HEARTBEAT;
use crate::{
    ClusterSpace, ClusterState, Command, CoordinatorReport, CopyAhead, Declined, Heartbeat, Member, OpenTransactions,
    Outage, Place, ProbePlan, Report, RouteTarget, TimeoutScale, Watermark, WriteGate,
};

/// How long probes must go unanswered before a host is reported unreachable. Even with one heartbeat's delay in
/// reporting, this is no longer than a mirror may stall. So the leader learns of a network partition before it replaces
/// the mirror on the far side, which may be the only copy that can take over.
pub const PROBE_SILENCE: Duration = Duration::from_secs(2);
/// A longer gap between decisions means that the leader itself was held up, and the silence was its own.
const MAX_ATTENTIVE_GAP: Duration = Duration::from_millis(1500);
const TIDY_EVERY: Duration = Duration::from_secs(2);
/// Writers may be waiting for the horizon to move.
const CROWDED_TIDY_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub struct FailureDetector {
    sightings: Sightings,
    cuts: Cuts,
    degraded: DegradedHosts,
    absence: PlannedAbsence,
    budget: DiskBudget,
    /// Each segment, with each member to which a running statement has been sent.
    routes_in_use: BTreeSet<(SegmentId, RouteTarget)>,
    troubles: BTreeMap<SegmentId, Trouble>,
    last_decision: Duration,
    excused: Duration,
    last_tidy: (Duration, CommitNumber),
    copies_known_at: Option<Epoch>,
    /// The watermark with which each copy last declined a heartbeat.
    declined: BTreeMap<(SegmentId, Place), Watermark>,
    copy_ahead: Option<CopyAhead>,
}

impl FailureDetector {
    pub fn heard(&mut self, now: Duration, segment: SegmentId, place: Place, report: Report) {
        self.sightings.record(now, segment, place, report);
    }

    /// The process of a host that has no copy answered, so the host can take a stand-in.
    pub fn heard_from_empty_host(&mut self, now: Duration, host: HostId) {
        self.sightings.record_host_process(now, host);
    }

    /// The copy's host refused a connection to it, so its process is not merely slow.
    pub fn refused(&mut self, segment: SegmentId, place: Place) {
        self.sightings.record_refusal(segment, place);
    }

    /// This leader was elected because the one on `host` fell silent.
    pub fn note_silent_at_election(&mut self, host: HostId) {
        self.sightings.hosts.note_silent_at_election(host);
    }

    pub fn note_leaders_host(&mut self, host: HostId) {
        self.cuts.leaders_host = Some(host);
    }

    /// Replaces the hosts that cannot read the archive which the cluster follows. Their primaries switch over.
    pub fn note_cut_off_from_source(&mut self, hosts: BTreeSet<HostId>) {
        self.degraded.cut_off_from_source = hosts;
    }

    /// Replaces what is known of the coordinators that answer the leader, which is one of them.
    pub fn note_coordinators(&mut self, reports: Vec<CoordinatorReport>) {
        self.cuts.coordinators = reports;
    }

    /// How late the leader's own timers have lately been. A starved leader hears everyone late.
    pub fn note_leaders_lateness(&mut self, lateness: Duration) {
        self.sightings.hosts.note_leaders_lateness(lateness);
    }

    /// The hosts that have been silent for long enough that reads should avoid them. They keep their roles for now.
    pub fn suspects(&self, now: Duration) -> BTreeSet<HostId> {
        self.sightings.hosts.suspects(now)
    }

    /// How far time limits are stretched, because the hosts have been answering late.
    pub fn timeout_scale(&self) -> TimeoutScale {
        self.sightings.timeout_scale()
    }

    /// `state` must have been read after the answer came. If it knows the watermark, the next heartbeat shows that.
    pub fn declined(&mut self, state: &ClusterState, segment: SegmentId, place: Place, Declined(watermark): Declined) {
        self.declined.insert((segment, place), watermark);
        self.check_watermark(state, segment, place.host, watermark);
    }

    /// Takes note if the log does not know what some host holds. `state` must have been read after the watermark was.
    pub fn check_watermark(&mut self, state: &ClusterState, segment: SegmentId, host: HostId, watermark: Watermark) {
        if !state.knows(watermark) {
            self.copy_ahead.get_or_insert(CopyAhead { segment, host, watermark });
        }
    }

    /// Returns the first copy that was found to hold something which the log does not know. If there is one, either
    /// this leader has been deposed or its log has lost commits. For the rest of its term the leader then proposes
    /// nothing and must answer no statement.
    pub fn copy_ahead(&self) -> Option<CopyAhead> {
        self.copy_ahead
    }

    /// What to tell a copy next. `open` must have been noted before `state` was read.
    pub fn heartbeat(
        &self,
        state: &ClusterState,
        segment: SegmentId,
        place: Place,
        open: OpenTransactions,
    ) -> Heartbeat {
        let declined = self.declined.get(&(segment, place)).copied();
        let last = self.last_report(segment, place);
        let layout_version = state.layout_version();
        let needs_plan = last.is_some_and(|report| report.layout_version != layout_version);
        let probes = needs_plan.then(|| ProbePlan { layout_version, targets: state.layout().probed_by(place) });
        let awaits_drained_host = state.membership(segment).rank(place) == 2
            && self.absence.defers_backfill(self.last_decision, state, &self.sightings, segment);
        Heartbeat {
            probes,
            defers_backfill: awaits_drained_host || self.budget.defers_backfill(state, segment, place),
            wanted_free_bytes: self.budget.wanted_free_bytes(segment, place),
            ..state.heartbeat(segment, open, last, declined)
        }
    }

    /// Records the routes that running statements still use. This is called before each decision, with routes that
    /// were listed after that decision's state was read.
    pub fn note_routes_in_use(&mut self, routes: BTreeSet<(SegmentId, RouteTarget)>) {
        self.routes_in_use = routes;
    }

    /// The segment's mirror, if new reads may be sent to it: it is whole and well, and is not due to be replaced.
    ///
    /// A mirror is due to be replaced if its host is draining or either member is away from home. The replacement waits
    /// for the mirror's readers, so it must get no more.
    pub fn readable_mirror(&self, now: Duration, state: &ClusterState, segment: SegmentId) -> Option<Member> {
        let membership = state.membership(segment);
        let mirror = membership.mirror?;
        let report = self.sightings.answer_of(now, segment, mirror)?;
        let host = mirror.place.host;
        let is_staying = state.draining() != Some(host)
            && [membership.primary?, mirror].iter().all(|member| membership.rank(member.place) < 2);
        let is_well = has_working_disk(report)
            && self.sightings.is_trusted(now, segment, mirror.place)
            && !self.sightings.is_failing(now, segment, mirror.place)
            && !self.degraded.has(host)
            && !self.cuts.is_benched(host);
        let primarys = self.last_report(segment, membership.primary?.place);
        let has_all_history = report.shed_floor <= primarys.and_then(|primarys| primarys.shed_floor);
        (is_staying && is_well && has_all_history && is_caught_up(report, membership)).then_some(mirror)
    }

    /// For each host that answers, how busy its queries have lately kept it.
    pub fn host_loads(&self, now: Duration) -> BTreeMap<HostId, HostLoad> {
        let mut loads = BTreeMap::<_, HostLoad>::new();
        for (copy, report) in self.sightings.answers(now) {
            loads.entry(copy.place.host).or_default().add(report.load, report.processors);
        }
        loads
    }

    pub fn last_report(&self, segment: SegmentId, place: Place) -> Option<&Report> {
        self.sightings.last_report(segment, place)
    }

    /// The commands to propose now. `oldest_snapshot` is the oldest that is pinned, noted after `state` was read.
    /// A switchover among them has closed its segment in `gate`, which the driver reopens when it has the result.
    pub fn decide(
        &mut self,
        now: Duration,
        state: &ClusterState,
        oldest_snapshot: Option<CommitNumber>,
        gate: &mut WriteGate,
    ) -> Vec<Command> {
        if self.copy_ahead.is_some() {
            return Vec::new();
        }
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_decision, now));
        if gap > MAX_ATTENTIVE_GAP {
            self.sightings.excuse(now, gap);
            self.excused += gap;
        }
        if self.copies_known_at.replace(state.epoch()) != Some(state.epoch()) {
            self.sightings.expect_exactly(now, state.copies());
            self.sightings.hosts.note_racks(state.layout().racks().into_values().collect());
        }
        self.sightings.excuse_first_round();
        self.sightings.hosts.review(now);
        self.cuts.review(now, state, &self.sightings);
        self.degraded.review(now, &self.sightings);
        self.degraded.isolated.clone_from(self.cuts.isolated_hosts());
        self.absence.review(now, state);
        self.budget.review(now, state, &self.sightings);

        let cuts = &self.cuts;
        let degraded = &self.degraded;
        let budget = &self.budget;
        let mut commands = Vec::new();
        let mut spares = None;
        for segment in state.layout().segment_ids() {
            let trouble = self.troubles.entry(segment).or_default();
            let routes_in_use = &self.routes_in_use;
            let sightings = &mut self.sightings;
            let mut roles =
                Roles { now, state, segment, sightings, cuts, degraded, budget, trouble, gate, routes_in_use };
            commands.extend(roles.next_step());
            let takes_any_host = roles.wants_another_copy();
            if takes_any_host
                || (roles.wants_a_copy_that_fits()
                    && !self.absence.defers_backfill(now, state, &self.sightings, segment))
            {
                let spares = spares.get_or_insert_with(|| Spares::find(now, state, &self.sightings, degraded, budget));
                let host = spares.take_for(state, segment, cuts, budget.bytes_of(segment), !takes_any_host);
                commands.extend(host.map(|host| Command::AddCopy { segment, host }));
            }
        }
        commands.extend(moves::due(now, state, &self.sightings, degraded, budget));
        commands.extend(self.tidy(now, state, oldest_snapshot));
        commands
    }

    /// Whether this host answers, but is far slower than the others. A leader on such a host should hand over.
    pub fn is_degraded(&self, host: HostId) -> bool {
        self.degraded.has(host)
    }

    /// Whether a coordinator on this host, whose own disk has been in trouble for so long, should leave its clients to another.
    pub fn is_unfit_for_sessions(&self, now: Duration, host: HostId, disk_trouble: Duration) -> bool {
        self.cuts.blames_coordinator_on(host)
            || self.cuts.is_benched_and_blocked(host)
            || degraded::has_disk_failed(now, &self.sightings, host, disk_trouble)
    }

    /// Whether large packets fail between this host and several others, most of which have fewer such links. Two faulty hosts
    /// give every other host two, and would otherwise pass the leadership round in a circle.
    ///
    /// This reads the latest reports, since a leader on that host may be unable to commit a decision, and so to make the next.
    pub fn has_blocked_links(&self, now: Duration, host: HostId) -> bool {
        let links = self.sightings.blocked_links(now);
        let links_at = |host: HostId| links.iter().filter(move |ends| ends.contains(&host));
        let own = links_at(host).count();
        let better_ends = links_at(host).flatten().filter(|end| links_at(**end).count() < own).count();
        own >= 2 && 2 * better_ends > own
    }

    /// Whether a copy answers but does not do its work, whether or not another has taken that over.
    pub fn is_failing(&self, now: Duration, segment: SegmentId, place: Place) -> bool {
        self.sightings.is_failing(now, segment, place)
            || self.budget.is_evicted(segment, place)
            || self.cuts.is_benched(place.host)
            || self.cuts.shares_everyones_fault(place.host)
    }

    /// Whether a home copy has no role only because a stand-in is the primary, and open transactions keep it so.
    pub fn awaits_switchover(&self, now: Duration, state: &ClusterState, segment: SegmentId, place: Place) -> bool {
        let membership = state.membership(segment);
        membership.rank(place) < 2
            && membership.primary.is_some_and(|primary| membership.rank(primary.place) == 2)
            && self.has_two_whole_copies(now, state, segment)
            && self.troubles.get(&segment).is_some_and(|trouble| trouble.has_overdue_switchover(now))
            && self.sightings.answer_at(now, segment, place).is_some_and(|(_, its)| is_caught_up(its, membership))
    }

    /// What this leader cannot serve. A copy counts as answering for as long as a silent primary would keep its role.
    pub fn outage(&self, now: Duration, state: &ClusterState) -> Outage {
        Outage::given(state, |segment, place| {
            self.last_report(segment, place)
                .filter(|_| !self.sightings.is_silent_for(now, segment, place, PRIMARY_SILENCE))
        })
    }

    /// What the copies that answered a standby hold. `state` must have been read after the answers came.
    ///
    /// A busy copy often declines a relayed heartbeat, which the leader's own has overtaken, so its last report stands
    /// in. One that the leader has never reached has no such report, but will follow the next heartbeat.
    pub fn relayed_reports(
        &mut self,
        state: &ClusterState,
        answers: impl Iterator<Item = ((SegmentId, Place), Result<Report, Declined>)>,
    ) -> BTreeMap<(SegmentId, Place), Report> {
        let mut reports = BTreeMap::new();
        for (copy @ (segment, place), answer) in answers {
            let report = match answer {
                Ok(report) => Some(report),
                Err(declined) => {
                    self.declined(state, segment, place, declined);
                    self.last_report(segment, place).cloned()
                }
            };
            reports.extend(report.map(|report| (copy, report)));
        }
        reports
    }

    /// How much time, in all, has been left out of the copies' silences because the leader was held up.
    pub fn excused(&self) -> Duration {
        self.excused
    }

    /// Whether this member is answering, as the same process that was appointed.
    pub fn is_answering(&self, now: Duration, segment: SegmentId, member: Member) -> bool {
        self.sightings.answer_of(now, segment, member).is_some()
    }

    /// Whether both members are answering, and either could carry on alone.
    pub fn has_two_whole_copies(&self, now: Duration, state: &ClusterState, segment: SegmentId) -> bool {
        self.sightings.has_two_whole_members(now, segment, state.membership(segment))
    }

    /// Like [`Self::has_two_whole_copies`], but it passes over files that are damaged on both.
    pub fn has_two_equal_copies(&self, now: Duration, state: &ClusterState, segment: SegmentId) -> bool {
        self.sightings.equal_members(now, segment, state.membership(segment)).is_some()
    }

    /// The tables that some primary would like compacted, and where.
    pub fn untidy(&self, state: &ClusterState) -> BTreeMap<StorageId, BTreeSet<SegmentId>> {
        let mut untidy = BTreeMap::<_, BTreeSet<_>>::new();
        for segment in state.layout().segment_ids() {
            let report = state.membership(segment).primary.and_then(|primary| self.last_report(segment, primary.place));
            for storage in report.iter().flat_map(|report| &report.untidy) {
                untidy.entry(*storage).or_default().insert(segment);
            }
        }
        untidy
    }

    /// Notes a host's data disks that hold no copy, and so have none to report them.
    pub fn note_vacant_disks(&mut self, host: HostId, disks: Vec<model::DiskSpace>) {
        self.budget.note_vacant_disks(host, disks);
    }

    /// The latest commit before which some member has given up history for lack of room, and the latest before which
    /// both members of some segment have.
    pub fn shed_floors(&self, state: &ClusterState) -> (Option<CommitNumber>, Option<CommitNumber>) {
        let of_both = |segment| {
            let membership = state.membership(segment);
            let of_one = |member: Option<crate::Member>| self.last_report(segment, member?.place)?.shed_floor;
            of_one(membership.primary).min(of_one(membership.mirror))
        };
        let of_any = self.reports_of_members(state).filter_map(|report| report.shed_floor).max();
        (of_any, state.layout().segment_ids().filter_map(of_both).max())
    }

    /// Whether old snapshots are in some member's way.
    pub fn is_crowded(&self, state: &ClusterState) -> bool {
        self.reports_of_members(state).any(|report| report.is_crowded)
    }

    /// The segments whose writers should pause, in order.
    pub fn backlogged(&self, state: &ClusterState) -> Vec<SegmentId> {
        let holds_back = |segment: &SegmentId| {
            let report =
                state.membership(*segment).primary.and_then(|primary| self.last_report(*segment, primary.place));
            report.is_some_and(|report| report.holds_writers_back)
        };
        state.layout().segment_ids().filter(holds_back).collect()
    }

    fn reports_of_members<'a>(&'a self, state: &'a ClusterState) -> impl Iterator<Item = &'a Report> {
        state.layout().segment_ids().flat_map(move |segment| {
            let membership = state.membership(segment);
            let members = membership.primary.into_iter().chain(membership.mirror);
            members.filter_map(move |member| self.last_report(segment, member.place))
        })
    }

    /// The tables that had a damaged file in some copy's last report, each with those copies.
    pub fn damaged(&self, state: &ClusterState) -> BTreeMap<StorageId, Vec<(SegmentId, HostId)>> {
        let mut damaged = BTreeMap::<_, Vec<_>>::new();
        for (segment, place) in state.copies() {
            for storage in self.last_report(segment, place).iter().flat_map(|report| &report.damaged) {
                damaged.entry(*storage).or_default().push((segment, place.host));
            }
        }
        damaged
    }

    /// The copies that were fetching old files when they last answered.
    pub fn backfills(&self, state: &ClusterState) -> Vec<(SegmentId, Place, crate::BackfillProgress)> {
        let of_copy = |(segment, place)| Some((segment, place, self.last_report(segment, place)?.backfill?));
        state.copies().filter_map(of_copy).collect()
    }

    pub fn space(&self, state: &ClusterState) -> ClusterSpace {
        self.budget.summary(state, &self.sightings)
    }

    /// Those of the segments that can rewrite files at the same time, each with the fuller of its members' disks. Earlier
    /// segments come first, and the first is never left out.
    pub fn next_to_rewrite(&self, state: &ClusterState, segments: &[SegmentId]) -> Vec<(SegmentId, Option<DiskSpace>)> {
        let together = self.budget.may_rewrite_together(state, segments);
        together.into_iter().map(|segment| (segment, self.budget.fuller_disk(state, segment))).collect()
    }

    /// Raises the horizon, and forgets the links that both members have flushed. An idle cluster proposes nothing.
    fn tidy(&mut self, now: Duration, state: &ClusterState, oldest_snapshot: Option<CommitNumber>) -> Option<Command> {
        let (then, settled) = self.last_tidy;
        if now < then + CROWDED_TIDY_EVERY || (now < then + TIDY_EVERY && !self.is_crowded(state)) {
            return None;
        }
        self.last_tidy = (now, state.commit());
        let horizon = state.held_horizon(oldest_snapshot.map_or(state.commit(), |oldest| oldest.min(state.commit())));
        let mut is_useful = horizon > state.horizon();
        let mut except = RoaringBitmap::new();
        for segment in state.layout().segment_ids() {
            let link = state.last_commit_through(segment, settled);
            let has_flushed = |member: Option<Member>| {
                let report = member.and_then(|member| self.sightings.answer_of(now, segment, member));
                report.is_some_and(|report| report.durable >= link)
            };
            let membership = state.membership(segment);
            if has_flushed(membership.primary) && has_flushed(membership.mirror) {
                is_useful |= state.next_to_trim(segment, settled).is_some();
            } else {
                except.insert(u32::from(segment.0));
            }
        }
        is_useful.then_some(Command::Tidy { horizon, settled, except })
    }
}
