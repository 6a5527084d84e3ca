//! Decides when a standby stands for election.
//!
//! openraft's own timer stands after a fixed silence. An election ends sessions, so that timer is held back while this
//! coordinator, or the leader's messages, have been running late. And a standby stands sooner than the timer would when
//! the leader's host process is silent too, since then the machine has most likely gone.
//!
//! Raft is safe whenever anyone stands, so nothing here bears on an answer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use model::config::COORDINATORS;
use model::{CoordinatorId, Term};
use parking_lot::Mutex;
use protocol::{Lateness, Patience};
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
/// The standbys stand this far apart, so that they do not split the vote.
const STAGGER: Duration = Duration::from_millis(150);

/// What one coordinator has seen of the others' punctuality, and of its own.
pub struct Punctuality {
    started_at: Instant,
    lateness: Mutex<Lateness>,
    last_message: Mutex<Option<LeaderMessage>>,
}

#[derive(Clone, Copy, PartialEq)]
struct LeaderMessage {
    term: Term,
    leader: CoordinatorId,
    at: Instant,
}

impl Punctuality {
    pub fn new() -> Punctuality {
        Punctuality { started_at: Instant::now(), lateness: Mutex::default(), last_message: Mutex::default() }
    }

    pub fn patience(&self) -> Patience {
        Patience::given(self.lateness.lock().at(self.started_at.elapsed()))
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
    pub fn take_silent_leader(&self) -> Option<CoordinatorId> {
        self.last_message.lock().take().filter(|last| last.at.elapsed() >= LEASE).map(|last| last.leader)
    }

    fn last_message(&self) -> Option<LeaderMessage> {
        *self.last_message.lock()
    }
}

pub(super) async fn time_elections(peers: Arc<Peers>, raft: Raft, store: Store) {
    tokio::select! {
        never = hold_back_the_timer(&peers.punctuality, &raft) => match never {},
        never = stand_when_the_host_is_lost(&peers, &raft, &store) => match never {},
    }
}

/// The timer is off unless this turns it on, so a coordinator that wakes from a pause notes its own lateness first.
async fn hold_back_the_timer(punctuality: &Punctuality, raft: &Raft) -> Infallible {
    let mut awake_since = Instant::now();
    loop {
        let limit = punctuality.patience().stretch(TIMER_SILENCE);
        let is_leader_silent = |last: LeaderMessage| last.at.elapsed() >= limit && awake_since.elapsed() >= PAUSE;
        raft.runtime_config().elect(punctuality.last_message().is_none_or(is_leader_silent));
        let due = Instant::now() + LOOK_EVERY;
        tokio::time::sleep_until(due).await;
        punctuality.note_delay(due.elapsed());
        if due.elapsed() >= PAUSE {
            awake_since = Instant::now();
        }
    }
}

async fn stand_when_the_host_is_lost(peers: &Peers, raft: &Raft, store: &Store) -> Infallible {
    let punctuality = &peers.punctuality;
    let mut dealt_with = None;
    loop {
        sleep(LOOK_EVERY).await;
        let is_new_silence = |last: &LeaderMessage| last.at.elapsed() >= ASK_HOST_AFTER && dealt_with != Some(*last);
        let Some(last) = punctuality.last_message().filter(is_new_silence) else { continue };
        dealt_with = Some(last);
        let turn = (usize::from(peers.me.0) + COORDINATORS - usize::from(last.leader.0)) % COORDINATORS;
        let silence = LEASE + STAGGER * turn as u32;
        let stand_at = (last.at + silence).max(Instant::now() + LEASE - ASK_HOST_AFTER);
        let config = peers.directory.current();
        let address = config.host_process_address(config.coordinator_host(last.leader));
        if timeout(stand_at - Instant::now(), peers.network.may_be_alive(&address)).await == Ok(true) {
            continue;
        }
        tokio::time::sleep_until(stand_at).await;
        punctuality.note_delay(stand_at.elapsed());
        let is_unchanged = punctuality.last_message() == Some(last) && store.image().term() == last.term;
        if is_unchanged && punctuality.patience().is_ordinary() {
            tracing::info!("coordinator {} and its host are silent", last.leader);
            // If Raft has stopped, `next_election` says so.
            let _ = raft.trigger().elect(true).await;
        }
    }
}
