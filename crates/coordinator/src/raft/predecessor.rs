//! Lets a coordinator that has moved join although one of the other two has just died.
//!
//! [`super::rejoin`] hears from both others, because the process may have forgotten what it promised. The *first* process of a
//! generation has promised nothing, and is bound only by what its predecessor did. So the predecessor can answer in place of a silent peer:
//!
//! - Before its host stops the old process, it has it [`Retire`]. That makes no promise from then on, and reports its vote and the end of
//!   its log. The host keeps the report in memory, and gives it out only once the process has gone. So the silent peer, even if it is
//!   merely cut off and knows nothing of the move, has nobody left with whom to make a second majority.
//! - The new process takes the remaining peer's log, which must be as recent as the predecessor's, and a vote that contradicts neither.
//! - It must be the first of its generation. Its own host starts them all, so it knows, provided that it has been running since before
//!   the move ([`Arrivals`]). No other is sure to know: a process that joins on an operator's declaration is heard by only one peer.
//! - The remaining peer ([`FirstCallers`]) and the old host must agree, in case two machines have run under the new host's name.
//!
//! Invariant: at most one process joins on a predecessor's word, and only if no other of its generation has joined before.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::{ConfigDigest, Generations};
use model::{CoordinatorId, SqlError};
use parking_lot::Mutex;
use protocol::Incarnation;
use tokio::time::timeout;

use super::Peers;
use super::format::InspectReply;
use super::rejoin::{Continuity, Memory};
use super::store::Store;

const RETIRE_TIMEOUT: Duration = Duration::from_secs(5);
const HOST_TIMEOUT: Duration = Duration::from_secs(2);

/// Tells a coordinator that has moved to take no further part in Raft.
pub(super) struct Retire {
    pub(super) config_digest: ConfigDigest,
    pub(super) generation: u32,
}

impl Call for Retire {
    type Reply = InspectReply;
    const NAME: &'static str = "raft.retire";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Asks a host for the last report of the generation before the caller's.
pub(super) struct InspectPredecessor {
    pub(super) coordinator: CoordinatorId,
    pub(super) generation: u32,
    pub(super) caller: Incarnation,
}

impl Call for InspectPredecessor {
    /// `None` if the host has no such report, or another process has asked for it.
    type Reply = Option<InspectReply>;
    const NAME: &'static str = "raft.inspect_predecessor";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// The caller has no log yet from which to learn the cluster version. A host of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

/// What a host process knows of the coordinators that move to it. It trusts no disk, since that may be new or old.
#[derive(Default)]
pub struct Arrivals {
    /// A version of the layout that was the latest at some moment in the life of this process.
    confirmed_version: Option<u64>,
    /// The generations in a layout that is no older. Any of them may have been started by an earlier host process.
    inherited: Option<Generations>,
}

impl Arrivals {
    /// Takes the version that a leader has named, after confirming that it still leads.
    pub fn note_confirmed(&mut self, version: u64) {
        self.confirmed_version.get_or_insert(version);
    }

    pub fn note_layout(&mut self, version: u64, generations: Generations) {
        if self.confirmed_version.is_some_and(|confirmed| confirmed <= version) {
            self.inherited.get_or_insert(generations);
        }
    }

    /// Whether this generation is sure to have begun after the host process did.
    pub fn is_new(&self, coordinator: CoordinatorId, generation: u32) -> bool {
        self.inherited.is_some_and(|inherited| inherited.of(coordinator) < generation)
    }
}

/// For each generation of a peer, the first process that inspected this one.
#[derive(Default)]
pub(super) struct FirstCallers {
    /// The generations when this process joined. Their callers may have been answered by an earlier process.
    known_at_join: OnceLock<Generations>,
    callers: Mutex<HashMap<(CoordinatorId, u32), Option<Incarnation>>>,
}

impl FirstCallers {
    pub fn note_joined(&self, generations: Generations) {
        self.known_at_join.get_or_init(|| generations);
    }

    /// Records a caller, and returns whether it is sure to be the first of its generation. One of an earlier build has no incarnation.
    pub fn admit(&self, peer: CoordinatorId, generation: u32, caller: Option<Incarnation>) -> bool {
        let mut callers = self.callers.lock();
        let first = callers.entry((peer, generation)).or_insert(caller);
        // Once two have asked, either may have joined.
        first.take_if(|first| Some(*first) != caller);
        first.is_some() && self.known_at_join.get().is_some_and(|known| known.of(peer) < generation)
    }
}

/// Only for a coordinator that has rejoined, since until then its memory may be an old one.
pub(super) fn serve(peers: &Arc<Peers>, store: &Store, continuity: &Continuity) {
    let asked = peers.clone();
    let store = store.clone();
    let continuity = continuity.clone();
    peers.network.handle(move |Retire { config_digest, generation }| {
        if config_digest != asked.config.digest() || generation != asked.generations().of(asked.me) {
            return std::future::ready(Err(SqlError::corrupted("the request is for another coordinator")));
        }
        // Whatever has passed the fence was in the store by then.
        asked.is_retired.store(true, Ordering::SeqCst);
        let memory = Memory { has_continuity: continuity.update(None), ..Memory::of(&store.image(), false) };
        std::future::ready(Ok(memory.into()))
    });
}

/// Asks every host, since the layout does not say where this coordinator was.
pub(super) async fn inspect_predecessor(peers: &Peers, caller: Incarnation) -> Option<Memory> {
    let question = InspectPredecessor { coordinator: peers.me, generation: peers.generations().of(peers.me), caller };
    let mut answers = pin!(peers.ask_every_host(&question, HOST_TIMEOUT));
    loop {
        if let (_, Some(memory)) = answers.next().await? {
            return Some(memory.into());
        }
    }
}

/// What a host process remembers of the coordinators that have moved away from it.
#[derive(Clone, Default)]
pub struct Predecessors {
    reports: Arc<Mutex<HashMap<CoordinatorId, Predecessor>>>,
    /// The first process of each generation that asked, which may have been before there was a report.
    successors: Arc<Mutex<HashMap<(CoordinatorId, u32), Incarnation>>>,
}

struct Predecessor {
    generation: u32,
    memory: Memory,
}

impl Predecessors {
    /// Answers their successors from now on.
    pub fn serve(network: &Network) -> Predecessors {
        let predecessors = Predecessors::default();
        let asked = predecessors.clone();
        network.handle(move |question: InspectPredecessor| {
            std::future::ready(Ok(asked.answer(&question).map(Into::into)))
        });
        predecessors
    }

    /// Retires the coordinator at `address`, and then calls `stop`, which must end its process.
    pub async fn retire(
        &self,
        network: &Arc<Network>,
        address: &str,
        config_digest: ConfigDigest,
        (coordinator, generation): (CoordinatorId, u32),
        stop: impl AsyncFnOnce(),
    ) {
        let reply = timeout(RETIRE_TIMEOUT, network.call(address, &Retire { config_digest, generation })).await;
        stop().await;
        if let Ok(Ok(memory)) = reply {
            self.reports.lock().insert(coordinator, Predecessor { generation, memory: memory.into() });
        }
    }

    fn answer(&self, question: &InspectPredecessor) -> Option<Memory> {
        let InspectPredecessor { coordinator, generation, caller } = *question;
        let is_first = *self.successors.lock().entry((coordinator, generation)).or_insert(caller) == caller;
        let reports = self.reports.lock();
        let predecessor = reports.get(&coordinator)?;
        (is_first && predecessor.generation + 1 == generation).then_some(predecessor.memory)
    }
}

#[cfg(test)]
mod tests {
    use super::super::store::Image;
    use super::*;

    const MOVED: CoordinatorId = CoordinatorId(1);

    #[test]
    fn a_host_calls_a_generation_new_only_if_it_was_running_before_the_move() {
        let [before, after] = [[0, 0, 0], [0, 1, 0]].map(Generations);
        // The move makes version 2. A host with a new or an old disk sees it come, whenever it was made.
        for (confirmed, is_new) in [(None, false), (Some(1), true), (Some(2), false)] {
            let mut arrivals = Arrivals::default();
            confirmed.inspect(|version| arrivals.note_confirmed(*version));
            arrivals.note_layout(1, before);
            arrivals.note_confirmed(2);
            arrivals.note_layout(2, after);
            assert_eq!(arrivals.is_new(MOVED, 1), is_new, "first confirmed: {confirmed:?}");
            assert!(arrivals.is_new(MOVED, 2));
        }
    }

    #[test]
    fn a_peer_calls_a_process_the_first_only_if_it_would_remember_any_other() {
        let callers = FirstCallers::default();
        let admit = |generation, caller: Option<u64>| callers.admit(MOVED, generation, caller.map(Incarnation));
        assert!(!admit(1, Some(7)), "it has not joined");
        callers.note_joined(Generations([0, 1, 0]));
        assert!(!admit(1, Some(7)), "it has restarted since that move");
        assert!(admit(2, Some(8)));
        assert!(admit(2, Some(8)), "a question may be repeated");
        assert!(!admit(2, Some(9)));
        assert!(!admit(2, Some(8)));
        assert!(!admit(3, None));
        assert!(!admit(3, Some(10)), "a process of an earlier build came first");
    }

    #[test]
    fn a_host_answers_for_a_predecessor_to_one_process_of_the_next_generation() {
        let predecessors = Predecessors::default();
        let memory = Memory::of(&Image::default(), false);
        let retire = |generation| predecessors.reports.lock().insert(MOVED, Predecessor { generation, memory });
        retire(1);
        let is_answered = |generation, caller| {
            let question = InspectPredecessor { coordinator: MOVED, generation, caller: Incarnation(caller) };
            predecessors.answer(&question).is_some()
        };
        assert!(!is_answered(3, 7));
        assert!(is_answered(2, 8));
        assert!(is_answered(2, 8));
        assert!(!is_answered(2, 9));
        retire(2);
        assert!(!is_answered(3, 10), "another asked before the report was made, and may have joined");
    }
}
