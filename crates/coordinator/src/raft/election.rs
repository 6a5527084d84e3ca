//! Decides when a standby stands for election.
//!
//! openraft's own timer stands after a fixed silence. An election ends sessions, so that timer is held back while this
//! coordinator, or the leader's messages, have been running late. A standby also asks a silent leader's host process about
//! it. If the leader is waiting for a processor, the standby waits too, since a successor would inherit the same load. If
//! the host is silent as well, the machine has most likely gone, and the standby stands sooner than the timer would.
//!
//! A candidate polls the others before it stands, and one more voice is a majority. So a standby that is waiting for a starved
//! leader says no until it would stand itself, and so does a leader that has just been held up.
//!
//! Each vote is flushed before it counts. So on slow disks an election outlasts that timer, and the next one would undo it. The
//! timer is therefore also held back for longer after each term that has found no leader.
//!
//! Raft is safe whenever anyone stands, so nothing here bears on an answer.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::FusedFuture;
use interconnect::CallError;
use model::call::{Call, TrafficClass};
use model::config::COORDINATORS;
use model::{CoordinatorId, Term};
use openraft::rt::WatchReceiver;
use parking_lot::Mutex;
use protocol::{Lateness, TimeoutScale};
use tokio::time::{Instant, sleep, timeout};

use super::store::Store;
use super::{ELECTION_TIMEOUT_MS, HEARTBEAT_MS, Peers, Raft};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// openraft sends heartbeats on a tick of one and a half intervals.
const USUAL_GAP: Duration = Duration::from_millis(HEARTBEAT_MS * 3 / 2);
/// No standby votes until the leader has been silent for this long.
const LEASE: Duration = Duration::from_millis(ELECTION_TIMEOUT_MS.1);
/// Just under the silence after which openraft's timer stands, so it holds that back only when it is stretched.
const TIMER_SILENCE: Duration = Duration::from_millis(ELECTION_TIMEOUT_MS.0 + ELECTION_TIMEOUT_MS.1 - 200);
/// A coordinator that has been held up for this long gives the leader as long again to be heard.
const PAUSE: Duration = Duration::from_secs(1);
const ASK_HOST_AFTER: Duration = Duration::from_millis(600);
const HOST_TIMEOUT: Duration = Duration::from_secs(5);
/// The standbys stand this far apart, so that they do not split the vote.
const STAGGER: Duration = Duration::from_millis(150);
/// A leader that gives way has the most recent log, and would win again. The others need no longer than this to elect one.
const ABSTENTION: Duration = Duration::from_secs(20);
/// The time that elections are given stops doubling after so many have failed.
const MAX_DOUBLINGS: u64 = 3;

/// Asks a host whether its coordinator's control threads are running, or ready to run.
pub struct IsCoordinatorStarved {
    pub coordinator: CoordinatorId,
}

impl Call for IsCoordinatorStarved {
    type Reply = bool;
    const NAME: &'static str = "is_coordinator_starved";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// What one coordinator has seen of the others' punctuality, and of its own.
pub struct Punctuality {
    started_at: Instant,
    lateness: Mutex<Lateness>,
    /// That of this process's own timers alone.
    own_lateness: Mutex<Lateness>,
    last_message: Mutex<Option<LeaderMessage>>,
    /// The message since which the leader has been starved, by its host's latest answer.
    starved_since: Mutex<Option<LeaderMessage>>,
    /// When this process's timers were last seen to run.
    looked_at: Mutex<Instant>,
    abstains_until: Mutex<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
struct LeaderMessage {
    term: Term,
    leader: CoordinatorId,
    at: Instant,
}

impl Punctuality {
    pub fn new() -> Punctuality {
        Punctuality {
            started_at: Instant::now(),
            lateness: Mutex::default(),
            own_lateness: Mutex::default(),
            last_message: Mutex::default(),
            starved_since: Mutex::default(),
            looked_at: Mutex::new(Instant::now()),
            abstains_until: Mutex::new(Instant::now()),
        }
    }

    /// Keeps this coordinator from standing for a while.
    pub fn abstain(&self) {
        *self.abstains_until.lock() = Instant::now() + ABSTENTION;
    }

    fn abstains(&self) -> bool {
        Instant::now() < *self.abstains_until.lock()
    }

    pub fn timeout_scale(&self) -> TimeoutScale {
        TimeoutScale::given(self.lateness.lock().at(self.started_at.elapsed()))
    }

    pub fn own_lateness(&self) -> Duration {
        self.own_lateness.lock().at(self.started_at.elapsed())
    }

    fn note_own_delay(&self, delay: Duration) {
        self.note_delay(delay);
        self.own_lateness.lock().note(self.started_at.elapsed(), delay);
    }

    pub fn note_delay(&self, delay: Duration) {
        self.lateness.lock().note(self.started_at.elapsed(), delay);
    }

    pub fn heard_from_leader(&self, term: Term, leader: CoordinatorId) {
        let mut last_message = self.last_message.lock();
        match *last_message {
            Some(last) if last.term > term => return,
            Some(last) if last.term == term => self.note_delay(last.at.elapsed().saturating_sub(USUAL_GAP)),
            _ => {}
        }
        *last_message = Some(LeaderMessage { term, leader, at: Instant::now() });
    }

    /// For a new leader: its predecessor, unless that handed over.
    pub fn silent_leader(&self) -> Option<CoordinatorId> {
        self.last_message().filter(|last| last.at.elapsed() >= LEASE).map(|last| last.leader)
    }

    /// The same, once.
    pub fn take_silent_leader(&self) -> Option<CoordinatorId> {
        let silent = self.silent_leader();
        self.last_message.lock().take();
        silent
    }

    fn last_message(&self) -> Option<LeaderMessage> {
        *self.last_message.lock()
    }

    fn note_hosts_answer(&self, last: LeaderMessage, is_starved: bool) {
        *self.starved_since.lock() = is_starved.then_some(last);
        if is_starved {
            // The silence so far counts as lateness, although it has yet to end.
            self.note_delay(last.at.elapsed());
        }
    }

    /// For a standby: whether the leader of `term` is silent only because it is starved, and has time left.
    pub(super) fn awaits_starved_leader(&self, term: Term) -> bool {
        let Some(last) = self.last_message().filter(|last| last.term == term) else { return false };
        let is_starved = *self.starved_since.lock() == Some(last);
        is_starved && last.at.elapsed() < self.timeout_scale().stretch(TIMER_SILENCE)
    }

    /// Whether this process has lately been held up, even if its timers have yet to notice.
    pub(super) fn was_held_up(&self) -> bool {
        let is_overdue = self.looked_at.lock().elapsed() >= PAUSE;
        is_overdue || !TimeoutScale::given(self.own_lateness()).is_ordinary()
    }
}

/// The terms that have begun since one last had a leader.
struct Elections {
    last_led: Term,
    latest: Term,
    latest_began_at: Instant,
}

impl Elections {
    fn starting_in(term: Term) -> Elections {
        Elections { last_led: term, latest: term, latest_began_at: Instant::now() }
    }

    fn note(&mut self, term: Term, led_term: Option<Term>) {
        if term != self.latest {
            (self.latest, self.latest_began_at) = (term, Instant::now());
        }
        self.last_led = led_term.map_or(self.last_led, |led| led.max(self.last_led));
    }

    /// Each coordinator allows another time, so that they do not split the vote again.
    fn has_had_its_time(&self, me: CoordinatorId) -> bool {
        let failed = self.latest.0.saturating_sub(self.last_led.0).saturating_sub(1);
        let allowed = Duration::from_millis(ELECTION_TIMEOUT_MS.0 << failed.min(MAX_DOUBLINGS));
        failed == 0 || self.latest_began_at.elapsed() >= allowed + allowed / 2 * u32::from(me.0)
    }
}

pub(super) async fn time_elections(peers: Arc<Peers>, raft: Raft, store: Store) {
    tokio::select! {
        never = hold_back_the_timer(&peers, &raft, &store) => match never {},
        never = consult_the_leaders_host(&peers, &raft, &store) => match never {},
    }
}

/// The timer is off unless this turns it on, so a coordinator that wakes from a pause notes its own lateness first.
async fn hold_back_the_timer(peers: &Peers, raft: &Raft, store: &Store) -> Infallible {
    let punctuality = &peers.punctuality;
    let mut awake_since = Instant::now();
    let mut elections = Elections::starting_in(store.image().term());
    loop {
        let led_term = {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            metrics.current_leader.map(|_| Term(metrics.current_term))
        };
        elections.note(store.image().term(), led_term);
        let limit = punctuality.timeout_scale().stretch(TIMER_SILENCE);
        let is_leader_silent = |last: LeaderMessage| last.at.elapsed() >= limit && awake_since.elapsed() >= PAUSE;
        let may_stand = punctuality.last_message().is_none_or(is_leader_silent) && elections.has_had_its_time(peers.me);
        raft.runtime_config().elect(may_stand && !punctuality.abstains());
        let due = Instant::now() + LOOK_EVERY;
        tokio::time::sleep_until(due).await;
        let delay = due.elapsed();
        punctuality.note_own_delay(delay);
        *punctuality.looked_at.lock() = Instant::now();
        if delay >= PAUSE {
            // Without this line, a log cannot tell a coordinator that chose to wait from one that did not run.
            let timeout_scale = punctuality.timeout_scale();
            tracing::info!(ms = delay.as_millis() as u64, ?timeout_scale, "this coordinator was held up");
            awake_since = Instant::now();
        }
    }
}

async fn consult_the_leaders_host(peers: &Peers, raft: &Raft, store: &Store) -> Infallible {
    let punctuality = &peers.punctuality;
    let mut consulted_about = None;
    loop {
        sleep(LOOK_EVERY).await;
        let Some(last) = punctuality.last_message() else { continue };
        let is_still_silent = || punctuality.last_message() == Some(last) && store.image().term() == last.term;
        if last.at.elapsed() < ASK_HOST_AFTER || !is_still_silent() {
            continue;
        }
        // Standing early is considered only once in each silence.
        let is_first_question = consulted_about.replace(last) != Some(last);
        let turn = (usize::from(peers.me.0) + COORDINATORS - usize::from(last.leader.0)) % COORDINATORS;
        let stand_at = (last.at + LEASE + STAGGER * turn as u32).max(Instant::now() + LEASE - ASK_HOST_AFTER);
        let stand = async {
            tokio::time::sleep_until(stand_at).await;
            punctuality.note_own_delay(stand_at.elapsed());
            if is_first_question
                && is_still_silent()
                && !punctuality.abstains()
                && punctuality.timeout_scale().is_ordinary()
            {
                tracing::info!("coordinator {} and its host are silent", last.leader);
                // If Raft has stopped, `next_election` says so.
                let _ = raft.trigger().elect(true).await;
            }
        };
        let mut stand = pin!(stand.fuse());
        let mut answer = pin!(is_starved(peers, last.leader));
        let answer = loop {
            tokio::select! {
                biased;
                answer = &mut answer => break answer,
                () = &mut stand => {}
            }
        };
        match answer {
            Some(is_starved) if is_still_silent() => punctuality.note_hosts_answer(last, is_starved),
            None if is_first_question && !stand.is_terminated() => stand.await,
            _ => {}
        }
    }
}

/// Whether to say no to the poll of a candidate who would end `term`, since that term's leader is only starved.
pub(super) fn stands_by_the_leader(peers: &Peers, raft: &Raft, term: Term) -> bool {
    let (current_term, leader) = {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        (Term(metrics.current_term), metrics.current_leader)
    };
    match leader {
        _ if current_term != term => false,
        // The two standbys are a majority without it, so this cannot keep a failed leader in place.
        Some(leader) if leader == peers.me => peers.punctuality.was_held_up(),
        _ => peers.punctuality.awaits_starved_leader(term),
    }
}

/// `None` if the host does not answer.
async fn is_starved(peers: &Peers, coordinator: CoordinatorId) -> Option<bool> {
    let config = peers.directory.current();
    let address = config.host_process_address(config.coordinator_host(coordinator));
    match timeout(HOST_TIMEOUT, peers.network.call(&address, &IsCoordinatorStarved { coordinator })).await.ok()? {
        Ok(is_starved) => Some(is_starved),
        // The cluster version is too old for this question.
        Err(CallError::Refused(_)) => Some(false),
        Err(CallError::NotSent(_) | CallError::Lost(_)) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERM: Term = Term(3);

    /// Moves the past back, look by look. The host always says the same.
    fn silence(punctuality: &mut Punctuality, seconds: u32, is_starved: Option<bool>) {
        for _ in 0..10 * seconds {
            punctuality.started_at -= LOOK_EVERY;
            let messages = [punctuality.last_message.get_mut(), punctuality.starved_since.get_mut()];
            messages.into_iter().flatten().for_each(|message| message.at -= LOOK_EVERY);
            if let Some(is_starved) = is_starved {
                punctuality.note_hosts_answer(punctuality.last_message().unwrap(), is_starved);
            }
        }
    }

    fn starved_for(seconds: u32) -> Punctuality {
        let mut punctuality = Punctuality::new();
        punctuality.heard_from_leader(TERM, CoordinatorId(0));
        silence(&mut punctuality, seconds, Some(true));
        punctuality
    }

    #[test]
    fn a_standby_stands_by_a_starved_leader_only_until_it_would_stand_itself() {
        for (seconds, expected) in [(3, true), (12, true), (19, false)] {
            let punctuality = starved_for(seconds);
            assert_eq!(punctuality.awaits_starved_leader(TERM), expected, "after {seconds} s");
            assert!(!punctuality.awaits_starved_leader(Term(4)));
        }
    }

    #[test]
    fn it_does_not_once_that_leader_is_stopped_or_its_host_is_gone() {
        for (seconds, answer) in [(1, Some(false)), (7, None)] {
            let mut punctuality = starved_for(5);
            silence(&mut punctuality, seconds, answer);
            assert!(!punctuality.awaits_starved_leader(TERM), "{answer:?}");
        }
    }

    #[test]
    fn an_earlier_starvation_does_not_count_for_a_new_silence() {
        let mut punctuality = starved_for(5);
        punctuality.heard_from_leader(TERM, CoordinatorId(0));
        silence(&mut punctuality, 2, None);
        assert!(!punctuality.awaits_starved_leader(TERM));
    }
}
