//! Drives [`protocol::FailureDetector`]: calls every copy of every segment, and proposes what the failure detector
//! makes of the answers.
//!
//! Each copy has a task of its own with one call in flight, so a paused copy delays no other and piles nothing up. The
//! same call carries outcomes and memberships, and goes out at once when either changes, since reads wait for it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use model::call::Call;
use model::{CommitNumber, CoordinatorId, DiskSpace, Epoch, HostId, SegmentId, StorageId};
use parking_lot::Mutex;
use protocol::{
    ClusterSpace, ClusterState, Command, CopyAhead, Declined, FailureDetector, HEARTBEAT, Heartbeat, Member,
    MemberHosts, Outage, Place, ReadBalancer, Report, TimeoutScale, Watermark, WriteGate,
};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::listening::Listening;
use crate::{Leader, SupportedVersions};

/// Longer than any silence that the failure detector tolerates, so that a slow answer is never thrown away.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For a copy that refuses connections, as one does that is about to start.
const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A silent host without copies holds up the next call to the others, whose answers must stay fresh.
const EMPTY_HOST_TIMEOUT: Duration = Duration::from_secs(1);
/// A decision looks at every segment, so a large cluster's come less often, within these limits.
const DECISION_INTERVAL_PER_SEGMENT: Duration = Duration::from_micros(1250);
const DECISION_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(250)];
/// Waking a thread costs more than a heartbeat does, at both ends. So the hosts form this many groups, and the copies of a
/// group are called together. With one group, its calls would hold up the statements of that moment.
const CALL_GROUPS: u32 = 4;
/// How long a new leader takes to find the copies of a cluster that is starting.
const SETTLING_TIME: Duration = Duration::from_secs(4);

type CopyId = (SegmentId, Place);

pub struct HeartbeatDriver {
    /// When the log was vouched for, and the calls began.
    started_at: OnceLock<Instant>,
    detector: Mutex<FailureDetector>,
    pub gate: Mutex<WriteGate>,
    pub balancer: Mutex<ReadBalancer>,
    /// The hosts that reads should avoid, as of the last decision.
    pub suspects: watch::Sender<BTreeSet<HostId>>,
    contacts: Mutex<HashMap<CopyId, Contact>>,
    unlinked: Mutex<Vec<CoordinatorId>>,
}

/// The state of the calls to one copy.
#[derive(Default)]
struct Contact {
    call_now: Arc<Notify>,
    /// When the latest call that has ended was made.
    asked_at: Option<Instant>,
    answered: bool,
    refused: bool,
}

impl HeartbeatDriver {
    pub fn new() -> HeartbeatDriver {
        HeartbeatDriver {
            started_at: OnceLock::new(),
            detector: Mutex::default(),
            gate: Mutex::default(),
            balancer: Mutex::default(),
            suspects: watch::Sender::default(),
            contacts: Mutex::default(),
            unlinked: Mutex::default(),
        }
    }

    /// `silent_host` is that of the leader whose silence led to this one's election.
    pub fn start_clock(&self, silent_host: Option<HostId>) {
        if let Some(host) = silent_host {
            self.detector.lock().note_silent_at_election(host);
        }
        self.started_at.get_or_init(Instant::now);
    }

    pub fn timeout_scale(&self) -> TimeoutScale {
        self.detector.lock().timeout_scale()
    }

    pub fn has_only_just_begun(&self) -> bool {
        self.now() < self.timeout_scale().stretch(SETTLING_TIME)
    }

    pub fn is_answering(&self, segment: SegmentId, member: Member) -> bool {
        self.was_answering(Instant::now(), segment, member)
    }

    /// The time since `at` is not counted as silence.
    pub fn was_answering(&self, at: Instant, segment: SegmentId, member: Member) -> bool {
        self.answered_last_call((segment, member.place))
            && self.detector.lock().is_answering(self.time_of(at), segment, member)
    }

    pub fn excused(&self) -> Duration {
        self.detector.lock().excused()
    }

    /// The detector leaves long gaps out of every silence by moving the reports on. `at`, which leaves them out too, must move
    /// with those, or a silence would shrink while the leader is held up.
    pub fn net_of_excuses(&self, at: Instant, excused_before: Duration) -> Instant {
        Instant::now().min(at + (self.excused() - excused_before))
    }

    pub fn readable_mirror(&self, state: &ClusterState, segment: SegmentId) -> Option<Member> {
        let mirror = self.detector.lock().readable_mirror(self.now(), state, segment)?;
        self.answered_last_call((segment, mirror.place)).then_some(mirror)
    }

    pub fn answered_last_call(&self, copy: CopyId) -> bool {
        self.contacts.lock().get(&copy).is_some_and(|contact| contact.answered)
    }

    /// The last commit that the copy has applied, by its last report.
    pub fn applied_by(&self, (segment, place): CopyId) -> Option<CommitNumber> {
        self.detector.lock().last_report(segment, place).map(|report| report.applied)
    }

    pub fn space(&self, state: &ClusterState) -> ClusterSpace {
        self.detector.lock().space(state)
    }

    pub fn next_to_rewrite(&self, state: &ClusterState, segments: &[SegmentId]) -> Vec<(SegmentId, Option<DiskSpace>)> {
        self.detector.lock().next_to_rewrite(state, segments)
    }

    pub fn has_answered_since(&self, copy: CopyId, since: Instant) -> bool {
        self.contacts.lock().get(&copy).is_some_and(|contact| contact.answered && contact.asked_at >= Some(since))
    }

    pub fn had_two_whole_copies(&self, at: Instant, state: &ClusterState, segment: SegmentId) -> bool {
        self.detector.lock().has_two_whole_copies(self.time_of(at), state, segment)
    }

    pub fn had_two_equal_copies(&self, at: Instant, state: &ClusterState, segment: SegmentId) -> bool {
        self.detector.lock().has_two_equal_copies(self.time_of(at), state, segment)
    }

    pub fn check_watermark(&self, state: &ClusterState, segment: SegmentId, host: HostId, watermark: Watermark) {
        self.detector.lock().check_watermark(state, segment, host, watermark);
    }

    pub fn copy_ahead(&self) -> Option<CopyAhead> {
        self.detector.lock().copy_ahead()
    }

    pub fn is_degraded(&self, host: HostId) -> bool {
        self.detector.lock().is_degraded(host)
    }

    pub fn note_cut_off_from_source(&self, hosts: BTreeSet<HostId>) {
        self.detector.lock().note_cut_off_from_source(hosts);
    }

    pub fn is_unfit_for_sessions(&self, host: HostId, disk_trouble: Duration) -> bool {
        self.detector.lock().is_unfit_for_sessions(self.now(), host, disk_trouble)
    }

    pub fn has_blocked_links(&self, host: HostId) -> bool {
        self.detector.lock().has_blocked_links(self.now(), host)
    }

    pub fn is_failing(&self, (segment, place): CopyId) -> bool {
        self.detector.lock().is_failing(self.now(), segment, place)
    }

    pub fn awaits_switchover(&self, state: &ClusterState, (segment, place): CopyId) -> bool {
        self.detector.lock().awaits_switchover(self.now(), state, segment, place)
    }

    pub fn outage(&self, state: &ClusterState) -> Outage {
        self.detector.lock().outage(self.now(), state)
    }

    pub fn relayed_reports(
        &self,
        state: &ClusterState,
        answers: impl Iterator<Item = (CopyId, Result<Report, Declined>)>,
    ) -> BTreeMap<CopyId, Report> {
        self.detector.lock().relayed_reports(state, answers)
    }

    pub fn untidy(&self, state: &ClusterState) -> BTreeMap<StorageId, BTreeSet<SegmentId>> {
        self.detector.lock().untidy(state)
    }

    pub fn is_crowded(&self, state: &ClusterState) -> bool {
        self.detector.lock().is_crowded(state)
    }

    pub fn note_vacant_disks(&self, host: model::HostId, disks: Vec<model::DiskSpace>) {
        self.detector.lock().note_vacant_disks(host, disks);
    }

    pub fn shed_floors(&self, state: &ClusterState) -> (Option<model::CommitNumber>, Option<model::CommitNumber>) {
        self.detector.lock().shed_floors(state)
    }

    pub fn damaged(&self, state: &ClusterState) -> BTreeMap<StorageId, Vec<(SegmentId, HostId)>> {
        self.detector.lock().damaged(state)
    }

    pub fn backfills(&self, state: &ClusterState) -> Vec<(SegmentId, Place, protocol::BackfillProgress)> {
        self.detector.lock().backfills(state)
    }

    /// Calls every copy now, and listens until each has answered or refused, or for `timeout`.
    ///
    /// If the leader is held up meanwhile, that takes longer by the clock. It does so only for the copies that `is_excused`
    /// does not vouch for.
    pub async fn call_the_roll(&self, timeout: Duration, is_excused: impl Fn(CopyId, Listening) -> bool) -> Listening {
        let mut listening = Listening::begin();
        self.contacts.lock().values().for_each(|contact| contact.call_now.notify_one());
        while !listening.has_lasted(timeout) {
            let is_overtime = listening.began.elapsed() >= timeout;
            if self.awaited_copies(listening).into_iter().all(|copy| is_overtime && is_excused(copy, listening)) {
                break;
            }
            listening.listen().await;
        }
        listening
    }

    fn awaited_copies(&self, listening: Listening) -> Vec<CopyId> {
        // A call can time out through the fault of a leader that is held up. Another follows at once.
        let is_conclusive = |contact: &Contact| contact.answered || contact.refused || !listening.was_held_up();
        let is_awaited = |contact: &Contact| contact.asked_at < Some(listening.began) || !is_conclusive(contact);
        self.contacts.lock().iter().filter(|(_, contact)| is_awaited(contact)).map(|(copy, _)| *copy).collect()
    }

    async fn call_times_out(&self, asked_at: Instant) {
        sleep(CALL_TIMEOUT).await;
        // The cluster may have begun to run late since the call was made.
        tokio::time::sleep_until(asked_at + self.timeout_scale().stretch(CALL_TIMEOUT)).await;
    }

    fn publish_suspects(&self) {
        let suspects = self.detector.lock().suspects(self.now());
        if *self.suspects.borrow() != suspects {
            let timeout_scale = self.timeout_scale();
            tracing::info!(?suspects, ?timeout_scale, "the hosts that reads avoid have changed");
            self.suspects.send_replace(suspects);
        }
    }

    /// The time as the failure detector and the gate count it.
    pub fn now(&self) -> Duration {
        self.time_of(Instant::now())
    }

    fn time_of(&self, instant: Instant) -> Duration {
        self.started_at.get().map_or(Duration::ZERO, |started_at| instant.saturating_duration_since(*started_at))
    }
}

/// The time until a host's copies are next due to be called, which is at most [`HEARTBEAT`].
fn until_next_call(now: Duration, host: HostId) -> Duration {
    let phase = HEARTBEAT * (u32::from(host.0) % CALL_GROUPS) / CALL_GROUPS;
    HEARTBEAT - Duration::from_nanos(((now + phase).as_nanos() % HEARTBEAT.as_nanos()) as u64)
}

/// The task that calls one copy, and the last news for which it was woken.
struct Caller {
    _task: AbortOnDropHandle<()>,
    call_now: Arc<Notify>,
    told: (CommitNumber, Epoch),
}

impl Leader {
    /// The segments whose writers should pause, in order.
    pub fn backlogged(&self) -> Vec<SegmentId> {
        let applied = self.applied();
        self.heartbeats.detector.lock().backlogged(&applied.state)
    }

    /// Keeps a caller for each copy in the state, and wakes those whose segment has news.
    pub(crate) async fn direct_copies(self: &Arc<Self>) {
        let mut applied = self.log.applied.clone();
        let mut callers = HashMap::<CopyId, Caller>::new();
        loop {
            let state = &applied.borrow_and_update().clone().state;
            for copy @ (segment, _) in state.copies() {
                let news = (state.last_commit(segment), state.membership(segment).epoch);
                let caller = callers.entry(copy).or_insert_with(|| self.start_caller(copy, news));
                if std::mem::replace(&mut caller.told, news) != news {
                    caller.call_now.notify_one();
                }
            }
            if self.epoch.send_if_modified(|epoch| std::mem::replace(epoch, state.epoch()) != state.epoch()) {
                let is_kept = |(segment, place): &CopyId| state.membership(*segment).copies.contains(place);
                callers.retain(|copy, _| is_kept(copy));
                self.heartbeats.contacts.lock().retain(|copy, _| is_kept(copy));
            }
            if applied.changed().await.is_err() {
                return;
            }
        }
    }

    fn start_caller(self: &Arc<Self>, copy: CopyId, told: (CommitNumber, Epoch)) -> Caller {
        let call_now = self.heartbeats.contacts.lock().entry(copy).or_default().call_now.clone();
        let task = tokio::spawn(self.clone().keep_calling(copy, call_now.clone()));
        Caller { _task: AbortOnDropHandle::new(task), call_now, told }
    }

    pub(crate) fn heartbeat_for(&self, segment: SegmentId, place: Place) -> Heartbeat {
        // The open transactions are listed before the state is read. A transaction that commits in between then appears
        // both as open and in the chain. In the other order it would appear in neither, and be discarded.
        let open = self.open.note(self.term());
        let applied = self.applied();
        let unlinked = self.heartbeats.unlinked.lock().clone();
        Heartbeat { unlinked, ..self.heartbeats.detector.lock().heartbeat(&applied.state, segment, place, open) }
    }

    /// From now on, the heartbeats tell the copies whether to end this coordinator's jobs.
    pub fn note_link(&self, coordinator: CoordinatorId, is_linked: bool) {
        let mut unlinked = self.heartbeats.unlinked.lock();
        unlinked.retain(|other| *other != coordinator);
        unlinked.extend((!is_linked).then_some(coordinator));
    }

    async fn keep_calling(self: Arc<Self>, (segment, place): CopyId, call_now: Arc<Notify>) {
        let address = self.address_of(place);
        let heartbeats = &self.heartbeats;
        loop {
            let asked_at = Instant::now();
            let heartbeat = self.heartbeat_for(segment, place);
            let network = &self.log.peers.network;
            let report = tokio::select! {
                biased;
                report = network.call(&address, &heartbeat) => report.ok(),
                () = heartbeats.call_times_out(asked_at) => None,
            };
            let answered = matches!(report, Some(Ok(_)));
            let refused = report.is_none() && network.was_refused(&address, Heartbeat::TRAFFIC_CLASS);
            match report {
                Some(Ok(report)) => heartbeats.detector.lock().heard(heartbeats.now(), segment, place, report),
                Some(Err(declined)) => {
                    let applied = self.applied();
                    heartbeats.detector.lock().declined(&applied.state, segment, place, declined);
                    if applied.state.knows(declined.0) {
                        // The next heartbeat covers it. Each term's first call to a copy goes this way.
                        continue;
                    }
                }
                None if refused => heartbeats.detector.lock().refused(segment, place),
                None => {}
            }
            if let Some(contact) = heartbeats.contacts.lock().get_mut(&(segment, place)) {
                (contact.asked_at, contact.answered, contact.refused) = (Some(asked_at), answered, refused);
            }
            let pause = if answered { until_next_call(heartbeats.now(), place.host) } else { REDIAL_INTERVAL };
            let _due = timeout(pause, call_now.notified()).await;
        }
    }

    /// A host without copies gets no heartbeats, so its own process is asked whether it is up.
    pub(crate) async fn call_empty_hosts(&self) -> Infallible {
        let peers = &self.log.peers;
        loop {
            let layout = self.layout();
            let occupied: BTreeSet<_> = self.applied().state.copies().map(|(_, place)| place.host).collect();
            let call = async |host| {
                let address = layout.host_process_address(host, &peers.config);
                if let Ok(Ok(_)) = timeout(EMPTY_HOST_TIMEOUT, peers.network.call(&address, &SupportedVersions)).await {
                    self.heartbeats.detector.lock().heard_from_empty_host(self.heartbeats.now(), host);
                }
            };
            let empty: Vec<_> = layout.host_ids().filter(|host| !occupied.contains(host)).collect();
            tokio::join!(join_all(empty.into_iter().map(call)), sleep(HEARTBEAT));
        }
    }

    /// Shifts reads between primaries and mirrors, as often as the copies report their load.
    pub(crate) async fn balance_reads(&self) -> Infallible {
        loop {
            sleep(HEARTBEAT).await;
            let state = &self.applied().state;
            let now = self.heartbeats.now();
            let detector = self.heartbeats.detector.lock();
            let hosts_of = |segment| {
                let mirror = detector.readable_mirror(now, state, segment).map(|mirror| mirror.place.host);
                Some((segment, MemberHosts { primary: state.membership(segment).primary?.place.host, mirror }))
            };
            let segments: Vec<_> = state.layout().segment_ids().filter_map(hosts_of).collect();
            let loads = detector.host_loads(now);
            drop(detector);
            self.heartbeats.balancer.lock().adjust(now, &loads, segments.into_iter());
        }
    }

    /// Returns when the term is over.
    pub(crate) async fn act_on_reports(&self) {
        let mut earlier_sorts = self.possible_sorts();
        let mut read_backs = crate::read_backs::ReadBacks::default();
        loop {
            let interval = DECISION_INTERVAL_PER_SEGMENT * self.segments().into();
            sleep(interval.clamp(DECISION_INTERVALS[0], DECISION_INTERVALS[1])).await;
            if self.has_met_unknown_commit() {
                continue;
            }
            let applied = self.applied();
            let oldest_snapshot = Some(self.oldest_snapshot());
            let HeartbeatDriver { detector, gate, .. } = &self.heartbeats;
            detector.lock().note_leaders_lateness(self.log.peers.punctuality.own_lateness());
            detector.lock().note_leaders_host(applied.state.layout().coordinator_host(self.log.peers.me));
            let coordinators = self.checkups.reports();
            detector.lock().note_coordinators(coordinators);
            // Only a drain waits for these, so that they never keep a role on a failing host.
            if applied.state.draining().is_some() {
                earlier_sorts.drain(..).for_each(|(segment, commit)| gate.lock().note_sort(segment, commit));
            }
            oldest_snapshot.inspect(|oldest| gate.lock().note_oldest_snapshot(*oldest));
            let routes = self.routes_in_use.targets();
            detector.lock().note_routes_in_use(routes);
            let mut commands =
                detector.lock().decide(self.heartbeats.now(), &applied.state, oldest_snapshot, &mut gate.lock());
            read_backs.hold_back_drops(self, &applied.state, &mut commands);
            self.heartbeats.publish_suspects();
            if commands.is_empty() {
                continue;
            }
            for command in commands.iter().filter(|command| !matches!(command, Command::Tidy { .. })) {
                let evidence = detector.lock().evidence(&applied.state, command);
                evidence.iter().for_each(|evidence| tracing::info!("{evidence}"));
                tracing::info!("proposing {command:?}");
            }
            // A rejected command was overtaken by events, which the next decision will see.
            if self.log.propose(self.term(), commands).await.is_none() {
                return;
            }
            gate.lock().reopen();
        }
    }
}

#[cfg(test)]
mod tests {
    use model::Slot;
    use model::codec::{Format, Sampler};
    use protocol::Incarnation;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(1200);
    const MEMBER: Member = Member { place: Place { host: HostId(0), slot: Slot(0) }, incarnation: Incarnation(1) };
    const COPY: CopyId = (SegmentId(0), MEMBER.place);

    fn driver() -> HeartbeatDriver {
        let driver = HeartbeatDriver::new();
        driver.start_clock(None);
        driver.contacts.lock().insert(COPY, Contact::default());
        driver
    }

    /// Keeps the test's only thread, and then gives the roll call a turn.
    async fn hold_up_the_leader() {
        std::thread::sleep(Duration::from_secs(2));
        sleep(Duration::from_millis(1)).await;
    }

    fn report() -> Report {
        Report { incarnation: MEMBER.incarnation, ..Report::sample(&mut Sampler::default()) }
    }

    fn end_call(driver: &HeartbeatDriver, answered: bool, refused: bool) {
        if answered {
            driver.detector.lock().heard(driver.now(), COPY.0, COPY.1, report());
        }
        let contact = Contact { asked_at: Some(Instant::now()), answered, refused, ..Contact::default() };
        driver.contacts.lock().insert(COPY, contact);
    }

    /// Whether the copy passes for up at the moment when the roll call ends.
    async fn is_found_up(driver: &HeartbeatDriver, meanwhile: impl Future<Output = ()>) -> bool {
        let look = async {
            let roll_call = driver.call_the_roll(TIMEOUT, |_, _| false).await;
            driver.has_answered_since(COPY, roll_call.began) && driver.was_answering(roll_call.until(), COPY.0, MEMBER)
        };
        tokio::join!(biased; look, meanwhile).0
    }

    #[tokio::test]
    async fn a_leader_that_is_held_up_before_it_reads_an_answer_waits_for_it() {
        let driver = driver();
        let meanwhile = async {
            hold_up_the_leader().await;
            end_call(&driver, true, false);
        };
        assert!(is_found_up(&driver, meanwhile).await);
    }

    #[tokio::test]
    async fn an_answer_does_not_grow_stale_while_the_leader_is_held_up() {
        let driver = driver();
        let meanwhile = async {
            end_call(&driver, true, false);
            hold_up_the_leader().await;
        };
        assert!(is_found_up(&driver, meanwhile).await);
    }

    #[tokio::test]
    async fn a_call_that_fails_while_the_leader_is_held_up_is_not_the_last_word() {
        let driver = driver();
        let meanwhile = async {
            end_call(&driver, false, false);
            hold_up_the_leader().await;
            end_call(&driver, true, false);
        };
        assert!(is_found_up(&driver, meanwhile).await);
    }

    #[tokio::test]
    async fn a_copy_whose_port_is_closed_is_not_waited_for() {
        let driver = driver();
        let meanwhile = async {
            end_call(&driver, false, true);
            hold_up_the_leader().await;
            end_call(&driver, true, false);
        };
        assert!(!is_found_up(&driver, meanwhile).await);
    }

    /// Whether a copy that has been silent for so many seconds passes for answering, after the leader is held up for 8 more.
    fn passes_after_a_gap(silence: u64) -> bool {
        let driver = HeartbeatDriver::new();
        let started_at = *driver.started_at.get_or_init(|| Instant::now() - Duration::from_secs(silence + 8));
        let decide_at = |second| {
            let (now, state) = (Duration::from_secs(second), ClusterState::default());
            driver.detector.lock().decide(now, &state, None, &mut driver.gate.lock());
        };
        decide_at(0);
        driver.contacts.lock().insert(COPY, Contact { answered: true, ..Contact::default() });
        driver.detector.lock().heard(Duration::ZERO, COPY.0, COPY.1, report());
        // So a report is fresh for 3 s.
        driver.detector.lock().note_leaders_lateness(Duration::from_millis(600));
        (1..=silence).for_each(decide_at);
        let (listened_until, excused) = (started_at + Duration::from_secs(silence), driver.excused());
        decide_at(silence + 8);
        driver.was_answering(driver.net_of_excuses(listened_until, excused), COPY.0, MEMBER)
    }

    #[test]
    fn a_gap_is_left_out_of_a_silence_only_once() {
        assert_eq!([1, 2, 4, 10].map(passes_after_a_gap), [true, true, false, false]);
    }

    #[tokio::test]
    async fn a_copy_that_never_answers_is_not_up() {
        assert!(!is_found_up(&driver(), hold_up_the_leader()).await);
    }
}
