//! Puts the whole log on the two coordinators that stay, before the third's copy of it is given up.
//!
//! A coordinator that moves begins with an empty disk. Whatever was committed by the leader and the old process alone would
//! then be on one disk, until the new process had copied it. Waiting for the other standby to catch up is not enough,
//! since commits go on meanwhile. So the leader stops its log short for the one that departs: it makes no call whose
//! answer could count that one as holding a later entry. A later entry then commits only when both that stay have flushed
//! it, and with it every entry before it. Heartbeats go on, so the one that departs has no cause to stand for election.
//!
//! - The leader does this before it proposes the move, and keeps it up until [`super::fence`] shuts the old process out.
//! - It holds for one term. A new leader that finds a move in its log, and no fence yet, does the same before it serves.
//!   Hosts learn of a move only from a leader that serves, and the old process is given up only once they have.
//! - To withhold a message is always safe in Raft. But it stops all commits if the standby that stays fails just then, and
//!   an entry cannot be taken back. So after [`TIMEOUT`] the one that departs is sent the log as far as the move itself, and
//!   no further. The move then commits, and what follows it waits for the new process.
//! - A new leader that lacks the other that stays cannot begin its term, so it tells the hosts of the move without serving.
//!   One that is itself to depart does the same, and hands over.
//!
//! Invariant: the process that departs counts towards no acknowledged commit that follows its move in the log, which
//! [`protocol::Rejoin`] relies on. Unless one that stays fails meanwhile, each earlier commit is on both that stay too.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use model::config::Generations;
use model::{CoordinatorId, Term};
use openraft::rt::WatchReceiver;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use protocol::{Command, LayoutChange};
use tokio::time::timeout;

use super::{Entry, LogId, Outcome, ReplicatedLog};

/// How long commits may wait for the two that stay, before a move is proposed.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long they may wait once the move is in the log. It is far longer than those two have just been seen to need.
const TIMEOUT: Duration = Duration::from_secs(25);
const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Cutoff {
    term: Term,
    coordinator: CoordinatorId,
    generation: u32,
    /// The index of the first entry that is withheld.
    index: u64,
    /// Whether the leader has given up on serving before the new process has joined.
    is_stalled: bool,
}

/// Where the log ends for the coordinator that is departing, if one is.
#[derive(Clone, Default)]
pub(super) struct Departure(Arc<Mutex<Option<Cutoff>>>);

impl Departure {
    /// Whether the leader of `term` must not make a call whose success would show that `peer` has the log through `last`.
    pub fn withholds(&self, term: Term, peer: CoordinatorId, known: Generations, last: Option<LogId>) -> bool {
        self.0.lock().is_some_and(|cutoff| {
            (cutoff.term, cutoff.coordinator, cutoff.generation) == (term, peer, known.of(peer))
                && last.next_index() > cutoff.index
        })
    }

    fn begin(&self, cutoff: Cutoff) {
        // A task of a term that has ended may still be running.
        let mut current = self.0.lock();
        if current.is_none_or(|current| current.term <= cutoff.term) {
            *current = Some(cutoff);
        }
    }

    fn amend(&self, term: Term, change: impl FnOnce(&mut Cutoff)) {
        if let Some(cutoff) = self.0.lock().as_mut().filter(|cutoff| cutoff.term == term) {
            change(cutoff);
        }
    }

    fn cancel(&self, term: Term) {
        self.0.lock().take_if(|cutoff| cutoff.term == term);
    }
}

fn is_move(entry: &Entry) -> bool {
    let EntryPayload::Normal(proposal) = &entry.payload else { return false };
    matches!(proposal.commands[..], [Command::ChangeLayout(LayoutChange::MoveCoordinator { .. })])
}

impl ReplicatedLog {
    /// Stops counting this generation of `departing` towards any entry that is not in the log yet.
    fn leave_behind(&self, term: Term, departing: CoordinatorId, generation: u32) {
        let index = self.store.image().last_log_id().next_index();
        self.departure.begin(Cutoff { term, coordinator: departing, generation, index, is_stalled: false });
    }

    /// Whether the two that stay flush the whole log in time.
    async fn catches_up(&self, term: Term) -> bool {
        matches!(timeout(CATCH_UP_TIMEOUT, self.propose(term, Vec::new())).await, Ok(Some(_)))
    }

    /// The first half of a move. If it returns true, [`ReplicatedLog::propose_move`] must follow.
    pub async fn prepare_move(&self, term: Term, departing: CoordinatorId) -> bool {
        let generation = self.applied.borrow().state.layout().generations().of(departing);
        self.leave_behind(term, departing, generation);
        let is_flushed = self.catches_up(term).await;
        if !is_flushed {
            tracing::warn!("the coordinators that stay have not stored the log, so the one that moves counts again");
            self.departure.cancel(term);
        }
        is_flushed
    }

    /// Like [`ReplicatedLog::propose`].
    pub async fn propose_move(&self, term: Term, command: Command) -> Option<Vec<Outcome>> {
        let first_index = self.store.image().last_log_id().next_index();
        let mut proposal = pin!(self.propose(term, vec![command]));
        let mut wait_limit = TIMEOUT;
        let outcomes = loop {
            if let Ok(outcomes) = timeout(wait_limit, &mut proposal).await {
                break outcomes;
            }
            // Raft takes no entry while a majority's heartbeats are late, so the move may not be in the log yet.
            wait_limit = LOG_CHECK_INTERVAL;
            let logged = self.store.image().entries.range(first_index..).find(|(_, it)| is_move(it)).map(|(at, _)| *at);
            if let Some(index) = logged {
                tracing::warn!(
                    "a coordinator that stays has failed during a move, so the one that moves helps to commit it"
                );
                self.departure.amend(term, |cutoff| cutoff.index = index + 1);
                break proposal.await;
            }
        };
        if matches!(outcomes.as_deref(), Some([Err(_)])) {
            self.departure.cancel(term);
        }
        outcomes
    }

    /// For a new leader that has applied every earlier term's entries, and does not serve yet. Returns whether it may.
    pub async fn resume_move(&self, term: Term) -> bool {
        let known = self.peers.generations();
        let Some(departing) = self.unfenced_move() else { return true };
        self.leave_behind(term, departing, known.of(departing));
        let stays = departing != self.peers.me;
        if !(stays && self.catches_up(term).await) {
            tracing::warn!("this leader cannot serve in the middle of the move of coordinator {departing}");
            self.departure.amend(term, |cutoff| cutoff.is_stalled = true);
        }
        if !stays && let Some(standby) = self.most_advanced_standby() {
            self.hand_over_to(standby).await;
        }
        stays
    }

    /// The coordinator whose move has been applied, and whose old process this one has not shut out.
    pub(super) fn unfenced_move(&self) -> Option<CoordinatorId> {
        let logged = self.applied.borrow().state.layout().generations();
        let known = self.peers.generations();
        self.peers.config.coordinator_ids().find(|id| logged.of(*id) > known.of(*id))
    }

    /// Whether this coordinator has been elected, and cannot serve until the hosts have learned of a move.
    pub fn is_stalled_by_move(&self) -> bool {
        let term = self.store.image().term();
        let is_stalled = self.departure.0.lock().is_some_and(|cutoff| cutoff.term == term && cutoff.is_stalled);
        is_stalled && self.unfenced_move().is_some()
    }

    pub fn most_advanced_standby(&self) -> Option<CoordinatorId> {
        let matched = self.raft.metrics().borrow_watched().replication.clone()?;
        self.peers.others().max_by_key(|peer| matched.get(peer).copied().flatten())
    }
}

#[cfg(test)]
mod tests {
    use openraft::alias::CommittedLeaderIdOf;

    use super::super::Types;
    use super::*;

    const DEPARTING: CoordinatorId = CoordinatorId(1);
    const BEFORE: Generations = Generations([0, 2, 0]);

    fn cutoff(term: u64) -> Cutoff {
        Cutoff { term: Term(term), coordinator: DEPARTING, generation: 2, index: 10, is_stalled: false }
    }

    fn through(index: u64) -> Option<LogId> {
        Some(LogId::new(CommittedLeaderIdOf::<Types>::new(3), index))
    }

    #[test]
    fn only_later_entries_are_withheld_and_only_from_the_process_that_departs() {
        let departure = Departure::default();
        departure.begin(cutoff(3));
        assert!(departure.withholds(Term(3), DEPARTING, BEFORE, through(10)));
        assert!(!departure.withholds(Term(3), DEPARTING, BEFORE, through(9)), "heartbeats go on");
        assert!(!departure.withholds(Term(3), DEPARTING, BEFORE, None));
        assert!(!departure.withholds(Term(3), CoordinatorId(2), Generations([0, 2, 2]), through(10)));
        assert!(!departure.withholds(Term(3), DEPARTING, Generations([0, 3, 0]), through(10)), "its successor counts");
        assert!(!departure.withholds(Term(4), DEPARTING, BEFORE, through(10)), "the move may have been dropped");
    }

    #[test]
    fn a_task_of_an_earlier_term_leaves_a_later_departure_alone() {
        let departure = Departure::default();
        departure.begin(cutoff(4));
        departure.begin(cutoff(3));
        departure.cancel(Term(3));
        assert!(departure.withholds(Term(4), DEPARTING, BEFORE, through(10)));
        departure.cancel(Term(4));
        assert!(!departure.withholds(Term(4), DEPARTING, BEFORE, through(10)));
    }
}
