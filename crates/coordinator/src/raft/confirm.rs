//! Asks whether a term has ended, which is what keeps a deposed leader from serving a stale snapshot.
//!
//! A later leader needs two votes, and a coordinator raises its term before it votes. So if, after the question is
//! put, this coordinator and one other are still in the term, then no later leader existed when it was put. No clock
//! is involved. openraft's ReadIndex proves the same in over twice the time (`journal/coordinator-log.md`).

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::call::{Call, TrafficClass};
use model::{CoordinatorId, Term};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::fence::Fence;
use super::store::Store;
use super::{Peers, Raft, ReplicatedLog, transport};

const TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct WhichTerm {
    pub(super) fence: Option<Fence>,
}

impl Call for WhichTerm {
    type Reply = Term;
    const NAME: &'static str = "raft.term";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Current,
    Ended,
    /// Neither peer answered.
    Unknown,
}

/// A coordinator's word that it was in this term, at some moment after a question was put.
#[derive(Clone, Copy, Debug)]
pub struct Attestation {
    pub(crate) term: Term,
    pub(crate) fence: Fence,
}

impl Attestation {
    pub fn coordinator(&self) -> CoordinatorId {
        self.fence.from
    }
}

/// Like a vote, the answer waits until this coordinator has recovered whatever its disk forgot.
pub fn serve(peers: &Arc<Peers>, raft: &Arc<SetOnce<Raft>>, store: &Store) {
    let store = store.clone();
    transport::handle(peers, raft, move |_, _: WhichTerm| std::future::ready(Ok(store.image().term())));
}

impl ReplicatedLog {
    pub fn attest(&self) -> Attestation {
        let fence = Fence { from: self.peers.me, generations: self.peers.generations() };
        Attestation { term: self.store.image().term(), fence }
    }

    /// Whether the attestation proves what [`ReplicatedLog::confirm`] would, as of when it was made.
    pub fn is_confirmed_by(&self, term: Term, attestation: Attestation) -> bool {
        attestation.coordinator() != self.peers.me
            && self.peers.check_fence(Some(attestation.fence)).is_ok()
            && attestation.term == term
            && self.store.image().term() == term
    }

    pub async fn confirm(&self, term: Term) -> Verdict {
        let mut answers: FuturesUnordered<_> = self.peers.others().map(|peer| self.term_of(peer)).collect();
        while let Some(answer) = answers.next().await {
            if let Some(theirs) = answer {
                return if theirs.max(self.store.image().term()) > term { Verdict::Ended } else { Verdict::Current };
            }
        }
        Verdict::Unknown
    }

    /// `None` if the peer is not taking part in Raft.
    pub async fn term_of(&self, peer: CoordinatorId) -> Option<Term> {
        self.peers.term_of(peer).await
    }
}

impl Peers {
    /// See [`ReplicatedLog::term_of`].
    pub async fn term_of(&self, peer: CoordinatorId) -> Option<Term> {
        let asked_at = Instant::now();
        let limit = self.punctuality.timeout_scale().stretch(TIMEOUT);
        let term = self.call_fenced(peer, WhichTerm { fence: None }, limit).await.ok()?;
        self.punctuality.note_delay(asked_at.elapsed());
        Some(term)
    }
}
