//! Passes the open transactions, with their locks, from one leader to the next. [`protocol::Custody`] has the rules.
//!
//! A new leader asks each coordinator for its transactions' [`Holding`]s before it serves anybody. It does not wait for a
//! predecessor whose silence led to its election. It installs each grant as it was given, and judges none.
//!
//! Invariant: every forfeit is in the log before the leader serves, or frees a lock because of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use model::call::{Call, TrafficClass};
use model::catalog::{Counter, Position};
use model::version::FormatVersion;
use model::{CoordinatorId, LockMode, Lockable, Term, TxnId};
use parking_lot::Mutex;
use protocol::{Claims, Command, Custody, TxnStatus};
use roaring::RoaringBitmap;

use crate::raft::Peers;
use crate::{HeldLocks, Leader, Transaction};

/// How long a new leader waits for another coordinator.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// All that leaders have given one transaction, and keep only in memory.
#[derive(Clone, Default)]
pub struct Holding {
    /// Its turns to commit are among these.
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
    pub owner: CoordinatorId,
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
    // A standby that has just started may not know the cluster's version yet.
    const IS_NEGOTIATED: bool = true;
}

/// What this coordinator can pass to a new leader.
#[derive(Clone, Default)]
pub(crate) struct Succession {
    pub custody: Arc<Mutex<Custody<Holding>>>,
}

/// Ends a term when it is dropped.
pub(crate) struct Tenure<'a>(pub &'a Leader);

impl Succession {
    pub fn serve(&self, peers: &Arc<Peers>) {
        let custody = self.custody.clone();
        peers.network.handle(move |GetClaims { term }| std::future::ready(Ok(custody.lock().claims_for(term))));
    }
}

impl Drop for Tenure<'_> {
    fn drop(&mut self) {
        let Tenure(leader) = self;
        // The table is sealed first, since a deposed leader drops every transaction.
        leader.locks.seal();
        leader.deposed.cancel();
        // They refer to the leader, and would keep it in memory.
        drop(leader.take_inherited());
    }
}

impl Leader {
    /// Returns false if the term has ended.
    pub(crate) async fn inherit(self: &Arc<Self>, succession: &Succession) -> bool {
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
        let mut losers = BTreeSet::new();
        let mut claimed = Vec::new();
        for (owner, claims) in join_all(peers.config.coordinator_ids().map(ask)).await.into_iter().flatten() {
            losers.extend(claims.is_none().then_some(owner));
            claimed.extend(claims.into_iter().flat_map(|(_, transactions)| transactions).map(|claim| (owner, claim)));
        }
        // A turn that is only guessed must meet all those that are known.
        claimed.sort_by_cached_key(|(_, (_, holding))| !self.unrecorded_turns(holding).is_empty());
        for (owner, (txn, holding)) in claimed {
            losers.extend((!self.take_over(owner, txn, holding)).then_some(owner));
        }
        let forfeits: Vec<_> = losers.into_iter().map(Command::Forfeit).collect();
        let count = self.inherited.lock().len();
        if count > 0 {
            tracing::info!("inherited {count} open transactions");
        }
        forfeits.is_empty() || self.log.propose(term, forfeits).await.is_some()
    }

    /// The turns to commit that a transaction may have had unawares, as one does whose coordinator is of release 0.5.
    fn unrecorded_turns(&self, holding: &Holding) -> Vec<(Lockable, LockMode)> {
        let state = &self.applied().state;
        let may_have_any = holding.is_committing && state.version() < FormatVersion::V7;
        if may_have_any { holding.locks.missing_turns(state.catalog(), false) } else { Vec::new() }
    }

    /// Returns false if the transaction is rolled back by this.
    fn take_over(self: &Arc<Self>, owner: CoordinatorId, txn: TxnId, holding: Holding) -> bool {
        match self.applied().state.outcome_of(txn) {
            TxnStatus::Committed => return true,
            TxnStatus::Forgotten if holding.is_committing => return false,
            _ => {}
        }
        let transaction = self.open_as(txn);
        self.locks.grant_again(txn, &holding.locks, &holding.rows);
        // It may have prepared, and a second prepare looks for no conflict. So nobody may have had a turn in between.
        if !self.unrecorded_turns(&holding).into_iter().all(|(turn, mode)| transaction.try_lock(turn, mode)) {
            return false;
        }
        holding.partner.inspect(|partner| transaction.pair_with(*partner));
        // Nobody knows which segments a writer has used. A session's advisory locks must not keep primaries where they are.
        if !holding.ids.is_empty() || holding.locks.iter().any(|(object, _)| matches!(object, Lockable::Object(_))) {
            self.layout().segment_ids().for_each(|segment| _ = self.try_enter_gate(txn, segment));
        }
        *self.inherited_ids.lock() |= holding.ids;
        self.inherited.lock().insert(txn, Inherited { owner, transaction, unsaved: holding.unsaved });
        true
    }

    /// By the ids that their coordinators know.
    pub fn take_inherited(&self) -> BTreeMap<TxnId, Inherited> {
        std::mem::take(&mut self.inherited.lock())
    }

    /// Ends some of a coordinator's transactions without its word, by dropping them once no later leader can inherit them.
    /// Any link that has had them must already be refused.
    pub fn forfeit<T: Send + 'static>(self: &Arc<Self>, owner: CoordinatorId, transactions: Vec<T>) {
        if transactions.is_empty() {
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
