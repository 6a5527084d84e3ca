//! Passes the open transactions, with their locks, from one leader to the next. [`protocol::Custody`] has the rules.
//!
//! A new leader asks each coordinator for its transactions' [`Holding`]s before it serves anybody. It does not wait for a
//! predecessor whose silence led to its election. A transaction that cannot have all of its locks is rolled back.
//!
//! At cluster version 5 only advisory locks pass, and only from a leader that is being drained. A term ends by sealing its
//! lock table, and the new leader asks the draining coordinator what that had.
//!
//! Invariant: every forfeit is in the log before the leader serves, or frees a lock because of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use model::call::{Call, TrafficClass};
use model::catalog::{Counter, Position};
use model::{CoordinatorId, LockMode, Lockable, Term, TxnId};
use parking_lot::Mutex;
use protocol::{Claims, Command, Custody, TxnStatus};
use roaring::RoaringBitmap;
use tokio::sync::watch;

use crate::drain::is_on_draining_host;
use crate::raft::{Peers, ReplicatedLog};
use crate::{HeldLocks, Leader, LockHolders, Transaction};

/// How long a new leader waits for another coordinator.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// All that leaders have given one transaction, and keep only in memory.
#[derive(Clone, Default)]
pub struct Holding {
    pub locks: HeldLocks,
    /// Each with the number of the first batch in which it was granted.
    pub rows: BTreeMap<(Lockable, LockMode), u64>,
    /// The holder of its session's advisory locks.
    pub partner: Option<TxnId>,
    /// Its fresh ids of objects and roles.
    pub ids: RoaringBitmap,
    /// Where it has set the sequences that it has made.
    pub unsaved: BTreeMap<Counter, Position>,
    /// Whether its commit may have been sent.
    pub is_committing: bool,
}

/// A transaction of an earlier term, which waits for its coordinator to open a link.
pub struct Inherited {
    /// Not known at cluster version 5.
    pub owner: Option<CoordinatorId>,
    pub transaction: Transaction,
    pub unsaved: BTreeMap<Counter, Position>,
}

/// Asks a coordinator for the transactions that the leader of `term` is to inherit.
pub(crate) struct GetClaims {
    pub term: Term,
}

impl Call for GetClaims {
    type Reply = Claims<Holding>;
    const NAME: &'static str = "get_claims";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    // A standby may not have applied the raise of the version yet.
    const IS_NEGOTIATED: bool = true;
}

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

/// What this coordinator can pass to a new leader.
#[derive(Clone, Default)]
pub(crate) struct Succession {
    pub custody: Arc<Mutex<Custody<Holding>>>,
    /// The last term that it led and, once that has ended, its advisory locks.
    final_locks: watch::Sender<Option<(Term, Option<LockHolders>)>>,
}

/// Ends a term when it is dropped.
pub(crate) struct Tenure<'a> {
    leader: &'a Leader,
    succession: &'a Succession,
}

impl Succession {
    pub fn serve(&self, peers: &Arc<Peers>) {
        let shared = self.clone();
        peers.network.handle(move |GetFinalLocks { term }| {
            let succession = shared.clone();
            async move { Ok(succession.final_locks_of(term).await) }
        });
        let custody = self.custody.clone();
        peers.network.handle(move |GetClaims { term }| std::future::ready(Ok(custody.lock().claims_for(term))));
    }

    /// Waits for the term to end, if this coordinator has yet to hear that it has.
    async fn final_locks_of(&self, term: Term) -> LockHolders {
        let mut last = self.final_locks.subscribe();
        match last.wait_for(|last| !matches!(last, Some((led, None)) if *led == term)).await.as_deref() {
            Ok(Some((led, Some(holders)))) if *led == term => holders.clone(),
            _ => Vec::new(),
        }
    }

    pub fn begin<'a>(&'a self, leader: &'a Leader) -> Tenure<'a> {
        self.final_locks.send_replace(Some((leader.term(), None)));
        Tenure { leader, succession: self }
    }

    /// The advisory locks that the leader of `term` takes over at cluster version 5. They pass only from one term to the
    /// next that the log has, so no leader in between gave them to another.
    pub async fn locks_of_drained_leader(&self, log: &ReplicatedLog, term: Term) -> LockHolders {
        let applied = log.applied.borrow().clone();
        let peers = &log.peers;
        let draining = peers.config.coordinator_ids().find(|id| is_on_draining_host(&applied.state, *id));
        let draining = draining.filter(|id| applied.state.forfeits_in(term, *id).is_none());
        match (draining, applied.state.term_before(term)) {
            (Some(draining), Some(term)) if draining == peers.me => self.final_locks_of(term).await,
            (Some(draining), Some(term)) => {
                peers.call(draining, &GetFinalLocks { term }, ANSWER_TIMEOUT).await.unwrap_or_default()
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
        self.succession.final_locks.send_replace(Some((self.leader.term(), Some(holders))));
        // They refer to the leader, and would keep it in memory.
        drop(self.leader.take_inherited());
    }
}

impl Leader {
    /// Returns false if the term has ended.
    pub(crate) async fn inherit(self: &Arc<Self>, succession: &Succession, advisory: LockHolders) -> bool {
        for (earlier, locks) in advisory {
            let transaction = self.begin();
            if locks.iter().all(|(object, mode)| transaction.try_lock(object, mode)) {
                self.inherited.lock().insert(earlier, Inherited { owner: None, transaction, unsaved: BTreeMap::new() });
            }
        }
        let peers = &self.log.peers;
        let term = self.term();
        let silent = peers.punctuality.silent_leader();
        let ask = |owner| async move {
            let forfeits = self.applied().state.forfeits_in(term, owner)?;
            let claims = match owner {
                _ if owner == peers.me => Some(succession.custody.lock().claims_for(term)),
                _ if Some(owner) == silent => None,
                _ => peers.call(owner, &GetClaims { term }, ANSWER_TIMEOUT).await.ok(),
            };
            Some((owner, claims.filter(|(confirmed, _)| *confirmed == Some(forfeits))))
        };
        let mut forfeits = Vec::new();
        for (owner, claims) in join_all(peers.config.coordinator_ids().map(ask)).await.into_iter().flatten() {
            let mut has_lost_any = claims.is_none();
            for (txn, holding) in claims.into_iter().flat_map(|(_, transactions)| transactions) {
                has_lost_any |= !self.take_over(owner, txn, holding);
            }
            forfeits.extend(has_lost_any.then_some(Command::Forfeit(owner)));
        }
        let count = self.inherited.lock().len();
        if count > 0 {
            tracing::info!("inherited {count} open transactions");
        }
        forfeits.is_empty() || self.log.propose(term, forfeits).await.is_some()
    }

    /// Returns false if the transaction is rolled back by this.
    fn take_over(self: &Arc<Self>, owner: CoordinatorId, txn: TxnId, holding: Holding) -> bool {
        match self.applied().state.outcome_of(txn) {
            TxnStatus::Committed => return true,
            TxnStatus::Forgotten if holding.is_committing => return false,
            _ => {}
        }
        let transaction = self.open_as(txn);
        // It may have prepared, and a second prepare looks for no conflict. So nobody may have had a turn in between.
        let take_turns =
            || transaction.turns_to_commit().into_iter().all(|(turn, mode)| transaction.try_lock(turn, mode));
        if !self.locks.grant_again(txn, &holding.locks, &holding.rows) || holding.is_committing && !take_turns() {
            return false;
        }
        holding.partner.inspect(|partner| transaction.pair_with(*partner));
        // Nobody knows which segments a writer has used. A session's advisory locks must not keep primaries where they are.
        if !holding.ids.is_empty() || holding.locks.iter().any(|(object, _)| matches!(object, Lockable::Object(_))) {
            self.layout().segment_ids().for_each(|segment| _ = self.try_enter_gate(txn, segment));
        }
        *self.inherited_ids.lock() |= holding.ids;
        self.inherited.lock().insert(txn, Inherited { owner: Some(owner), transaction, unsaved: holding.unsaved });
        true
    }

    /// By the ids that their coordinators know.
    pub fn take_inherited(&self) -> BTreeMap<TxnId, Inherited> {
        std::mem::take(&mut self.inherited.lock())
    }

    /// Ends some of a coordinator's transactions without its word, by dropping them once no later leader can inherit them.
    /// Any link that has had them must already be refused.
    pub fn forfeit<T: Send + 'static>(self: &Arc<Self>, owner: CoordinatorId, transactions: Vec<T>) {
        if transactions.is_empty() || self.applied().state.version() < model::version::FormatVersion::V6 {
            return;
        }
        let leader = self.clone();
        self.runtime.spawn(async move {
            if leader.append(Command::Forfeit(owner)).await.is_err() {
                leader.deposed().await;
            }
            drop(transactions);
        });
    }
}
