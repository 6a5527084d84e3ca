//! Passes the advisory locks from a leader that is being drained to the next.
//!
//! A term ends by sealing its lock table, after which it grants nothing. If a coordinator's host is draining, a new leader
//! asks that one for the advisory locks that its sealed table had, before it serves anybody. Without an answer the locks
//! are lost, as in any failover.
//!
//! Invariant: locks pass only from one term to the next that the log has, so no leader in between gave them to another.

use std::sync::Arc;
use std::time::Duration;

use model::Term;
use model::call::{Call, TrafficClass};
use tokio::sync::watch;

use crate::drain::is_on_draining_host;
use crate::raft::{Peers, ReplicatedLog};
use crate::{Leader, LockHolders};

/// How long a new leader waits for its predecessor.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks a coordinator for the advisory locks that were held when a term ended. There are none unless it led that term.
pub(crate) struct GetFinalLocks {
    pub term: Term,
}

impl Call for GetFinalLocks {
    type Reply = LockHolders;
    const NAME: &'static str = "get_final_locks";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// The last term that this coordinator led and, once that has ended, its advisory locks.
#[derive(Clone, Default)]
pub(crate) struct FinalLocks(watch::Sender<Option<(Term, Option<LockHolders>)>>);

/// Ends a term when it is dropped.
pub(crate) struct Tenure<'a> {
    leader: &'a Leader,
    final_locks: &'a FinalLocks,
}

impl FinalLocks {
    pub fn serve(&self, peers: &Arc<Peers>) {
        let shared = self.clone();
        peers.network.handle(move |GetFinalLocks { term }| {
            let final_locks = shared.clone();
            async move { Ok(final_locks.of(term).await) }
        });
    }

    /// Waits for the term to end, if this coordinator has yet to hear that it has.
    async fn of(&self, term: Term) -> LockHolders {
        let mut last = self.0.subscribe();
        match last.wait_for(|last| !matches!(last, Some((led, None)) if *led == term)).await.as_deref() {
            Ok(Some((led, Some(holders)))) if *led == term => holders.clone(),
            _ => Vec::new(),
        }
    }

    pub fn begin<'a>(&'a self, leader: &'a Leader) -> Tenure<'a> {
        self.0.send_replace(Some((leader.term(), None)));
        Tenure { leader, final_locks: self }
    }

    /// The locks that the leader of `term` takes over.
    pub async fn inherit(&self, log: &ReplicatedLog, term: Term) -> LockHolders {
        let applied = log.applied.borrow().clone();
        let peers = &log.peers;
        let draining = peers.config.coordinator_ids().find(|id| is_on_draining_host(&applied.state, *id));
        match (draining, applied.state.term_before(term)) {
            (Some(draining), Some(term)) if draining == peers.me => self.of(term).await,
            (Some(draining), Some(term)) => {
                peers.call(draining, &GetFinalLocks { term }, PREDECESSOR_TIMEOUT).await.unwrap_or_default()
            }
            _ => Vec::new(),
        }
    }
}

impl Drop for Tenure<'_> {
    fn drop(&mut self) {
        // The table is sealed first, since a deposed leader drops every transaction.
        let holders = self.leader.locks.seal();
        self.leader.deposed.cancel();
        self.final_locks.0.send_replace(Some((self.leader.term(), Some(holders))));
    }
}
