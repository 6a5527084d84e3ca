//! Lets a coordinator whose disk may have gone back in time take part in Raft again.
//!
//! Raft assumes that a member remembers its votes and the entries it acknowledged. A restored backup or a new disk
//! breaks that, and the process cannot tell. So it never trusts its disk alone: before it votes or acknowledges
//! anything, it hears from **both** others, and adopts the highest term and the most recent log among the three.
//!
//! - Whoever it once voted for is one of the others, and still holds that term or a later one. So it casts no second
//!   vote in any term.
//! - Whatever it helped to commit is also on one of the others, so the most recent of the three logs holds it.
//!
//! One other would not do: the one left out may be the only other holder of a commit. A peer that is itself waiting
//! answers from its disk, which is how a wholly stopped cluster starts. The price is that a restart waits while a peer
//! is dead, until an operator declares that peer lost. [`super::lost`] says when that declaration counts.
//! A coordinator that has just moved need not wait, since its [predecessor](super::predecessor) can answer instead.
//!
//! A move empties a disk on purpose. So [`Rejoin`] must also find the log sufficient, and may first have the
//! [logs that moves left behind](super::retired_logs) consulted.
//!
//! While two logs are empty or unheard the third may lack a commit, so nobody rejoins until an operator [accepts that](super::waiting).
//! Nor is a new cluster [founded](super::founding) while any of them remembers an old one.
//!
//! Invariant: if at most one disk has gone back in time, no committed entry is lost and no term has two leaders.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use model::call::{Call, TrafficClass};
use model::config::{ConfigDigest, Generations};
use model::{CoordinatorId, HostId, SqlError, SqlState};
use protocol::{Incarnation, LogStatus, Rejoin, SKIPPED_TERMS};
use tokio::time::Instant;

use super::format::InspectReply;
use super::founding::Founding;
use super::machine::generations_in;
use super::pieces::copy_image;
use super::predecessor::{FirstCallers, inspect_predecessor};
use super::retired_logs::inspect_retired_logs;
use super::store::{Change, Image, Store};
use super::waiting::Waiting;
use super::{LogId, Peers, Vote};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
const LAPSED_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Every host is asked for a predecessor, so that is not done often.
const PREDECESSOR_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Each attempt has every host asked, and whole logs read.
const RETIRED_LOG_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const INSPECT_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_COMPLAINT_AFTER: Duration = Duration::from_secs(5);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

const ACCEPT_LOSS: &str = "`ledgerline declare-lost --accept-loss`; see \"Damage\" in docs/operating.md";

/// Whether this process has been taking part in Raft since a moment at which the log was vouched for, or has rejoined
/// by hearing from two that have.
#[derive(Clone, Default)]
pub struct Continuity(Arc<AtomicBool>);

impl Continuity {
    /// Takes a verdict on the log if there is one, and returns the latest.
    pub fn update(&self, is_log_current: Option<bool>) -> bool {
        is_log_current.inspect(|verdict| self.0.store(*verdict, Ordering::Relaxed));
        self.0.load(Ordering::Relaxed)
    }
}

pub(super) struct Inspect {
    pub(super) from: CoordinatorId,
    pub(super) config_digest: ConfigDigest,
    /// `None` if the caller knows of no move.
    pub(super) generations: Option<Generations>,
    pub(super) caller: Option<Incarnation>,
}

#[derive(Clone, Copy)]
pub(super) struct Memory {
    pub(super) vote: Option<Vote>,
    pub(super) last: Option<LogId>,
    /// Whether it has no log, though its folder shows that it once had one.
    pub(super) has_lost_log: bool,
    pub(super) has_continuity: bool,
    /// Whether its build can send its image in pieces.
    pub(super) sends_pieces: bool,
    /// Whether it is sure that no other process of the caller's generation has inspected it.
    pub(super) is_first_caller: bool,
    /// See [`Peers::is_first_of_generation`].
    pub(super) is_first_of_generation: bool,
}

impl Memory {
    pub(super) fn of(image: &Image, had_a_log: bool) -> Memory {
        let last = last_of(image);
        let has_lost_log = had_a_log && last.is_none();
        Memory {
            vote: image.vote,
            last,
            has_lost_log,
            has_continuity: false,
            sends_pieces: true,
            is_first_caller: false,
            is_first_of_generation: false,
        }
    }

    pub(super) fn log_status(&self) -> LogStatus {
        match self {
            Memory { last: Some(_), .. } => LogStatus::Present,
            Memory { is_first_of_generation: true, .. } => LogStatus::New,
            // It has joined a cluster that is being founded, and has yet to be sent an entry.
            Memory { vote: Some(_), has_lost_log: false, .. } => LogStatus::Present,
            _ => LogStatus::Empty,
        }
    }
}

pub(super) fn last_of(image: &Image) -> Option<LogId> {
    // A crash in the middle of installing a snapshot leaves it ahead of the log.
    image.last_log_id().max(image.snapshot_log_id())
}

/// Why a coordinator cannot rejoin yet.
enum Obstacle {
    Silent(CoordinatorId),
    /// The old process of a coordinator that has moved still runs there.
    StillRunning(HostId),
    /// No log within reach has all that a coordinator committed before it moved.
    ShortLogs,
    /// So many logs are gone or unheard that a commit may be in none of the others.
    LostLogs(Rejoin),
    /// No coordinator has a log, and no operator has said that the cluster is new.
    Unfounded,
    Fatal(io::Error),
}

impl Call for Inspect {
    type Reply = InspectReply;
    const NAME: &'static str = "raft.inspect";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Answers other coordinators' questions, from now on.
pub(super) fn serve(
    peers: &Arc<Peers>,
    store: &Store,
    had_a_log: bool,
    continuity: &Continuity,
    first_callers: Arc<FirstCallers>,
) {
    let continuity = continuity.clone();
    let inspected = store.clone();
    let my_digest = peers.config.digest();
    let asked = peers.clone();
    peers.network.handle(move |Inspect { from, config_digest, generations, caller }| {
        let known = asked.generations();
        let agrees_on_moves = generations.unwrap_or_default() == known;
        let is_answered = config_digest == my_digest && agrees_on_moves && asked.others().any(|peer| peer == from);
        let is_first_caller = is_answered && first_callers.admit(from, known.of(from), caller);
        asked.hasten_check_of(from);
        let store = inspected.clone();
        let has_continuity = continuity.update(None);
        let is_first_of_generation = asked.is_first_of_generation;
        async move {
            if config_digest != my_digest {
                // The two would disagree on who each host and coordinator is.
                return Err(SqlError::new(SqlState::CONFIG_FILE_ERROR, "the configuration files differ"));
            }
            if !agrees_on_moves {
                return Err(SqlError::interrupted("the two sides know of different moves of coordinators"));
            }
            store.note_alive(from).await?;
            let memory = Memory::of(&store.image(), had_a_log);
            Ok(Memory { has_continuity, is_first_caller, is_first_of_generation, ..memory }.into())
        }
    });
}

/// Returns once the store holds all that this coordinator may ever have promised.
pub async fn recover_memory(
    peers: &Peers,
    store: &Store,
    had_a_log: bool,
    continuity: &Continuity,
    founding: &Founding,
    waiting: &Waiting,
) -> io::Result<()> {
    let mut complain_at = Instant::now() + FIRST_COMPLAINT_AFTER;
    let incarnation = Incarnation(rand::random());
    let mut ask_predecessor_at = Instant::now() + PREDECESSOR_RETRY_INTERVAL;
    loop {
        let asks_predecessor = peers.is_first_of_generation && Instant::now() >= ask_predecessor_at;
        if asks_predecessor {
            ask_predecessor_at = Instant::now() + PREDECESSOR_RETRY_INTERVAL;
        }
        let accepts_loss = waiting.take_acceptance();
        let obstacle = match try_to_recover(peers, store, had_a_log, incarnation, asks_predecessor, accepts_loss).await
        {
            // A peer that was declared lost may have the only log.
            Ok(Recovered { has_log: false, heard, .. }) if heard.len() < 2 => {
                let is_silent = |peer: &CoordinatorId| heard.iter().all(|(other, _)| other != peer);
                Obstacle::Silent(peers.others().find(is_silent).expect("a peer was not heard"))
            }
            Ok(Recovered { has_log: false, .. }) if !founding.may_begin_log() => Obstacle::Unfounded,
            Ok(Recovered { change, heard, predecessor, has_log: _ }) => {
                store.save(change).await?;
                waiting.note(None, false);
                for (peer, _) in &heard {
                    store.note_alive(*peer).await?;
                }
                // A declaration that is left has just been confirmed by the remaining peer.
                store.is_lost_confirmed.store(true, Ordering::Relaxed);
                let memories = heard.iter().map(|(_, memory)| memory).chain(&predecessor);
                continuity.update(Some(memories.filter(|memory| memory.has_continuity).count() == 2));
                return Ok(());
            }
            Err(obstacle) => obstacle,
        };
        if !matches!(obstacle, Obstacle::Unfounded) {
            founding.withdraw();
        }
        let lacks_log = matches!(obstacle, Obstacle::ShortLogs | Obstacle::LostLogs(_));
        let needs_operator = matches!(obstacle, Obstacle::LostLogs(rejoin) if !rejoin.has_declaration());
        let (complaint, pause) = match obstacle {
            Obstacle::LostLogs(rejoin) => (lost_logs_complaint(peers, rejoin), LAPSED_RETRY_INTERVAL),
            Obstacle::Unfounded => {
                ("no coordinator has a log; if this cluster is new, run `ledgerline init`".to_owned(), RETRY_INTERVAL)
            }
            Obstacle::Fatal(error) => return Err(error),
            Obstacle::Silent(silent) => {
                let complaint = format!(
                    "waiting for the coordinator on {}, which is down or has a different configuration; \
                     if it is gone for good, run `ledgerline declare-lost`",
                    peers.host_name_of(silent)
                );
                (complaint, RETRY_INTERVAL)
            }
            Obstacle::StillRunning(host) => {
                let name = peers.directory.current().host(host).name.clone();
                (format!("waiting for {name} to stop a coordinator that has moved"), RETIRED_LOG_RETRY_INTERVAL)
            }
            Obstacle::ShortLogs => {
                let complaint = format!(
                    "waiting for a log that has the last commits before a coordinator moved; start the host that it \
                     left, or the one that led then, with its disk. If both disks are gone, run {ACCEPT_LOSS}"
                );
                (complaint, RETIRED_LOG_RETRY_INTERVAL)
            }
        };
        waiting.note(lacks_log.then(|| complaint.clone()), needs_operator);
        if Instant::now() > complain_at {
            tracing::warn!("{complaint}");
            complain_at = Instant::now() + COMPLAINT_INTERVAL;
        }
        tokio::time::sleep(pause).await;
    }
}

fn lost_logs_complaint(peers: &Peers, rejoin: Rejoin) -> String {
    let is_lost = |id: &CoordinatorId| !matches!(rejoin.logs[usize::from(id.0)], LogStatus::Present | LogStatus::New);
    let hosts: Vec<_> = peers.config.coordinator_ids().filter(is_lost).map(|id| peers.host_name_of(id)).collect();
    let last_resort = match rejoin.logs.contains(&LogStatus::Present) {
        true => format!("To go on with the log that is left, run {ACCEPT_LOSS}"),
        false => "See \"Damage\" in docs/operating.md".to_owned(),
    };
    format!(
        "too many coordinators have lost their logs to be sure of every commit: those on {}. \
         Start one of those with its raft.redb. {last_resort}",
        hosts.join(", ")
    )
}

struct Recovered {
    /// What to remember.
    change: Change,
    heard: Vec<(CoordinatorId, Memory)>,
    /// Set if it answered in place of a silent peer.
    predecessor: Option<Memory>,
    /// Whether any log was found, here or elsewhere.
    has_log: bool,
}

async fn try_to_recover(
    peers: &Peers,
    store: &Store,
    had_a_log: bool,
    incarnation: Incarnation,
    asks_predecessor: bool,
    accepts_loss: bool,
) -> Result<Recovered, Obstacle> {
    let known = peers.generations();
    let generations = Some(known).filter(|known| *known != Generations::default());
    let inspect =
        Inspect { from: peers.me, config_digest: peers.config.digest(), generations, caller: Some(incarnation) };
    let inspect = &inspect;
    let answers = join_all(peers.others().map(async |peer| (peer, peers.call(peer, inspect, INSPECT_TIMEOUT).await)));
    let mut heard = Vec::new();
    let mut excused = None;
    let mut silent = None;
    for (peer, answer) in answers.await {
        match answer {
            Ok(memory) => heard.push((peer, Memory::from(memory))),
            Err(_) if store.image().lost == Some(peer) => excused = Some(peer),
            Err(_) => silent = silent.or(Some(peer)),
        }
    }
    let predecessor = match silent {
        Some(peer) if !asks_predecessor => return Err(Obstacle::Silent(peer)),
        Some(peer) => Some(predecessor_beside(peers, &heard, incarnation).await.ok_or(Obstacle::Silent(peer))?),
        None => None,
    };
    if let Some(lost) = excused
        && !is_also_declared_lost_by(peers, lost, &heard).await
    {
        // Each attempt fetches a whole image.
        tokio::time::sleep(LAPSED_RETRY_INTERVAL).await;
        return Err(Obstacle::Silent(lost));
    }
    let is_first_of_generation = peers.is_first_of_generation;
    let mine = Memory { is_first_of_generation, ..Memory::of(&store.image(), had_a_log) };
    let memories: Vec<_> = heard.iter().copied().chain([(peers.me, mine)]).collect();
    let mut logs = [LogStatus::Silent; _];
    for (id, memory) in &memories {
        logs[usize::from(id.0)] = memory.log_status();
    }
    if let Some(lost) = excused {
        logs[usize::from(lost.0)] = LogStatus::DeclaredLost;
    }
    let rejoin = Rejoin { known, logs };
    if would_lose_commits(rejoin, &memories, accepts_loss) {
        return Err(Obstacle::LostLogs(rejoin));
    }
    let votes = heard.iter().map(|(_, memory)| memory).chain(&predecessor).filter_map(|memory| memory.vote).collect();
    let mut findings = Findings { votes, last: mine.last, copy: None };
    if let Some((peer, memory)) = most_recent(&heard).filter(|(_, memory)| memory.last > mine.last) {
        let image = copy_image(peers, &peers.address_of(peer), memory.sends_pieces).await.map_err(|error| {
            tracing::warn!("cannot copy the log of coordinator {peer}: {error}");
            Obstacle::Silent(peer)
        })?;
        if last_of(&image) < mine.last {
            // A new leader has just cut the peer's log short.
            return Err(Obstacle::Silent(peer));
        }
        findings.adopt(format!("of coordinator {peer}"), image);
    }
    let mut skipped_terms = 0;
    if generations.is_some() {
        let logged = findings.account_for_moves(peers, store, rejoin, incarnation, accepts_loss).await?;
        if excused.is_some() {
            let own = store.image().clone();
            skipped_terms = rejoin.terms_to_skip(peers.me, replay(own).await?, logged);
        }
    }
    if accepts_loss {
        tracing::warn!("an operator has accepted a log that may lack commits");
        // A log that was given up may return, and must not look more recent than what is acknowledged from now on.
        skipped_terms = SKIPPED_TERMS;
    }
    let mut vote = safe_vote(peers.me, mine.vote, &findings.votes);
    if skipped_terms > 0 {
        vote = Vote::new(vote.leader_id.term + skipped_terms, peers.me);
    }
    let change = match findings.copy {
        Some((source, image)) => {
            tracing::info!("copying the log {source}, which is more recent than the one on this disk");
            Change::Replace(Box::new(Image { vote: Some(vote), ..image }))
        }
        None => Change::Vote(vote),
    };
    Ok(Recovered { change, heard, predecessor, has_log: findings.last.is_some() })
}

/// What one attempt has learned from others so far.
struct Findings {
    votes: Vec<Vote>,
    /// The end of the most recent log.
    last: Option<LogId>,
    /// That log and a description of its source, unless it is this coordinator's own.
    copy: Option<(String, Image)>,
}

impl Findings {
    fn adopt(&mut self, source: String, image: Image) {
        self.votes.extend(image.vote);
        self.last = last_of(&image);
        self.copy = Some((source, image));
    }

    /// Adds what the old processes of coordinators that have moved may have promised. Fails if that is out of reach.
    /// Returns the generations with which the most recent log ends.
    async fn account_for_moves(
        &mut self,
        peers: &Peers,
        store: &Store,
        rejoin: Rejoin,
        incarnation: Incarnation,
        accepts_loss: bool,
    ) -> Result<Generations, Obstacle> {
        let image = self.copy.as_ref().map_or_else(|| store.image().clone(), |(_, image)| image.clone());
        let mut logged = replay(image).await?;
        let mut report = None;
        if rejoin.has_declaration() && rejoin.known.of(peers.me) > 0 {
            // The lost peer may return, and take a later process for the first. The old host must then not agree with it.
            report = inspect_predecessor(peers, incarnation).await;
        }
        let mut retired = Vec::new();
        if rejoin.needs_retired_logs(logged) {
            retired = inspect_retired_logs(peers, rejoin.known).await.map_err(Obstacle::StillRunning)?;
        }
        self.votes.extend(retired.iter().map(|(_, memory)| memory).chain(&report).filter_map(|memory| memory.vote));
        if let Some((host, _)) = most_recent(&retired).filter(|(_, memory)| memory.last > self.last) {
            let config = peers.directory.current();
            let source = format!("that a coordinator left on {}", config.host(host).name);
            let image = copy_image(peers, &config.host_process_address(host), true).await.map_err(|error| {
                tracing::warn!("cannot copy the log {source}: {error}");
                Obstacle::ShortLogs
            })?;
            let its_moves = replay(image.clone()).await?;
            if rejoin.has_every_move(its_moves) {
                logged = its_moves;
                self.adopt(source, image);
            }
        }
        // A host of an earlier build reports its log, but cannot send it. Otherwise the folder counts, since a report
        // includes entries that were never flushed.
        let is_behind_report = retired.is_empty() && report.is_some_and(|report| report.last > self.last);
        if accepts_loss && self.last.is_some() || rejoin.may_join(logged) && !is_behind_report {
            Ok(logged)
        } else {
            Err(Obstacle::ShortLogs)
        }
    }
}

async fn replay(image: Image) -> Result<Generations, Obstacle> {
    let replayed = tokio::task::spawn_blocking(move || generations_in(&image)).await;
    replayed.map_err(io::Error::other).flatten().map_err(Obstacle::Fatal)
}

fn most_recent<Source: Copy>(memories: &[(Source, Memory)]) -> Option<(Source, Memory)> {
    memories.iter().max_by_key(|(_, memory)| memory.last).copied()
}

/// Returns the predecessor's memory, if that and the one peer that was heard hold all that this coordinator has promised.
async fn predecessor_beside(
    peers: &Peers,
    heard: &[(CoordinatorId, Memory)],
    incarnation: Incarnation,
) -> Option<Memory> {
    let [(_, remaining @ Memory { is_first_caller: true, .. })] = heard else { return None };
    inspect_predecessor(peers, incarnation).await.filter(|predecessor| predecessor.last <= remaining.last)
}

/// Whether the remaining peer holds the operator's declaration too, and not merely from its disk.
async fn is_also_declared_lost_by(peers: &Peers, lost: CoordinatorId, heard: &[(CoordinatorId, Memory)]) -> bool {
    let [(remaining, memory)] = heard else { return false };
    copy_image(peers, &peers.address_of(*remaining), memory.sends_pieces)
        .await
        .is_ok_and(|image| image.lost == Some(lost))
}

/// Whether rejoining could put an empty or an incomplete log in the place of those that are known to be lost.
fn would_lose_commits(rejoin: Rejoin, memories: &[(CoordinatorId, Memory)], accepts_loss: bool) -> bool {
    let some_has_lost_log = memories.iter().any(|(_, memory)| memory.has_lost_log);
    match memories.iter().filter_map(|(_, memory)| memory.last).max() {
        None => some_has_lost_log,
        // The first entry is written by one coordinator alone, when the others are rightly empty.
        Some(last) if last.index == 0 && !some_has_lost_log => false,
        Some(_) => rejoin.may_lack_commits() && !accepts_loss,
    }
}

/// A vote in the highest term known, which cannot contradict one that this coordinator has forgotten.
fn safe_vote(me: CoordinatorId, mine: Option<Vote>, others: &[Vote]) -> Vote {
    let term = others.iter().map(|vote| vote.leader_id.term).max().unwrap_or(0);
    if let Some(mine) = mine.filter(|mine| mine.leader_id.term >= term) {
        return mine;
    }
    let mut candidates = others.iter().filter(|vote| vote.leader_id.term == term).map(|vote| vote.leader_id.voted_for);
    match candidates.next() {
        Some(only) if term > 0 && candidates.all(|other| other == only) => Vote::new(term, only),
        // It may have voted for either of two. Spending the vote on itself denies it to both.
        _ => Vote::new(term, me),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: CoordinatorId = CoordinatorId(0);
    const B: CoordinatorId = CoordinatorId(1);
    const C: CoordinatorId = CoordinatorId(2);

    #[test]
    fn a_remembered_vote_in_the_highest_term_stands() {
        assert_eq!(safe_vote(ME, Some(Vote::new(5, B)), &[Vote::new(5, C), Vote::new(5, B)]), Vote::new(5, B));
    }

    #[test]
    fn a_forgotten_vote_is_never_cast_for_the_rival() {
        assert_eq!(safe_vote(ME, Some(Vote::new(2, B)), &[Vote::new(5, B), Vote::new(5, C)]), Vote::new(5, ME));
        assert_eq!(safe_vote(ME, None, &[Vote::new(4, B), Vote::new(5, C)]), Vote::new(5, C));
    }

    #[test]
    fn a_leader_that_forgot_its_term_does_not_resume_it() {
        assert!(!safe_vote(ME, None, &[Vote::new_committed(5, ME), Vote::new_committed(5, ME)]).committed);
    }
}
