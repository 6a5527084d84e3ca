//! The leases that this process has: a number for each thing that the leader keeps on its behalf.
//!
//! There is no message that releases one. Each renewal of a link lists those that are still live, as a heartbeat lists
//! the open transactions. So no lost, late or overtaken message can leak a lease, or end one early.
//!
//! Invariant: a lease is live from before its request is sent until it is dropped, and its number is never used again.

use std::collections::BTreeMap;
use std::sync::Arc;

use coordinator::Holding;
use model::config::COORDINATORS;
use model::{CoordinatorId, RoleId, TxnId};
use parking_lot::Mutex;
use protocol::Custody;
use tokio::sync::{Notify, watch};

use crate::lease_table::{LeaseId, LeaseTable, LiveLeases, SessionEntry};
use crate::link::Link;

pub(crate) struct Leases {
    state: Mutex<State>,
    /// The leases of transactions, each with all that the next leader must be told.
    pub custody: Arc<Mutex<Custody<Holding>>>,
    /// Asks for a renewal now.
    pub released: Notify,
    /// How many transactions' ends the leader is known to have heard of.
    pub ends_confirmed: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    next: LeaseId,
    /// A session's lease is registered again with each leader, so it remembers what it is for.
    live: BTreeMap<LeaseId, Option<SessionEntry>>,
    /// While this process leads, a lease is released there at once.
    own_table: Option<Arc<LeaseTable>>,
    transactions_ended: u64,
}

/// The leader keeps something for as long as this lives, and the link lasts.
pub struct Lease {
    leases: Arc<Leases>,
    pub(crate) id: LeaseId,
}

/// The coordinator on which the session with this pid runs.
pub fn coordinator_of(pid: i32) -> CoordinatorId {
    CoordinatorId(pid.rem_euclid(COORDINATORS as i32) as u8)
}

impl Leases {
    pub fn new(custody: Arc<Mutex<Custody<Holding>>>) -> Leases {
        Leases { state: Mutex::default(), custody, released: Notify::new(), ends_confirmed: watch::Sender::default() }
    }

    pub fn take(self: &Arc<Self>) -> Lease {
        self.insert(&mut self.state.lock(), None)
    }

    /// The pid is random, so that a late cancel, or the temporary schema of a session that has ended, matches nobody.
    pub fn take_for_session(self: &Arc<Self>, me: CoordinatorId, role: RoleId) -> (Lease, SessionEntry) {
        let mut state = self.state.lock();
        let is_free = |pid: &i32| coordinator_of(*pid) == me && state.live.values().flatten().all(|it| it.pid != *pid);
        let pid = std::iter::repeat_with(|| rand::random_range(1..i32::MAX)).find(is_free);
        let entry = SessionEntry { pid: pid.expect("the pids never run out"), role };
        (self.insert(&mut state, Some(entry)), entry)
    }

    fn insert(self: &Arc<Self>, state: &mut State, session: Option<SessionEntry>) -> Lease {
        let id = state.next;
        state.next.0 += 1;
        state.live.insert(id, session);
        Lease { leases: self.clone(), id }
    }

    pub fn live(&self) -> LiveLeases {
        let state = self.state.lock();
        LiveLeases { next: state.next, live: state.live.keys().copied().collect() }
    }

    pub fn is_live(&self, lease: LeaseId) -> bool {
        self.state.lock().live.contains_key(&lease)
    }

    pub fn sessions(&self) -> Vec<(LeaseId, SessionEntry)> {
        self.state.lock().live.iter().filter_map(|(id, session)| Some((*id, (*session)?))).collect()
    }

    /// See [`Custody::note_grant`].
    pub fn note_grant(&self, lease: LeaseId, link: &Link, grant: impl FnOnce(&mut Holding)) -> bool {
        self.custody.lock().note_grant(lease.0, link.term, grant)
    }

    pub fn transactions(&self) -> Vec<(LeaseId, TxnId)> {
        self.custody.lock().leases().map(|(lease, txn)| (LeaseId(lease), txn)).collect()
    }

    /// A link has been opened, and any transaction that it did not take over has lost its locks for good.
    pub fn keep_transactions(&self, inherited: &[(LeaseId, TxnId)]) {
        self.custody.lock().keep_only(&inherited.iter().map(|(lease, txn)| (lease.0, *txn)).collect());
    }

    pub fn set_own_table(&self, table: Option<Arc<LeaseTable>>) {
        let earlier = std::mem::replace(&mut self.state.lock().own_table, table);
        drop(earlier);
    }

    /// Counts the transactions that were rolled back here, of which another process has to be told.
    pub fn transactions_ended(&self) -> u64 {
        self.state.lock().transactions_ended
    }

    /// Releases a transaction's lease, and counts that among [`Leases::transactions_ended`].
    pub fn end_transaction(lease: Lease) {
        let leases = lease.leases.clone();
        drop(lease);
        let mut state = leases.state.lock();
        if state.own_table.is_none() {
            state.transactions_ended += 1;
            leases.released.notify_one();
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // This comes first, since the leader may free its locks as soon as the lease is not live.
        self.leases.custody.lock().end(self.id.0);
        let mut state = self.leases.state.lock();
        state.live.remove(&self.id);
        let own_table = state.own_table.clone();
        drop(state);
        match own_table {
            Some(table) => table.release(self.id),
            None => self.leases.released.notify_one(),
        }
    }
}
