//! The leases that this process has: a number for each thing that the leader keeps on its behalf.
//!
//! There is no message that releases one. Each renewal of a link lists those that are still live, as a heartbeat lists
//! the open transactions. So no lost, late or overtaken message can leak a lease, or end one early.
//!
//! Invariant: a lease is live from before its request is sent until it is dropped, and its number is never used again.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::config::COORDINATORS;
use model::{CoordinatorId, RoleId, TxnId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::lease_table::{LeaseId, LeaseTable, LiveLeases, SessionEntry};

#[derive(Default)]
pub(crate) struct Leases {
    state: Mutex<State>,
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
    /// The transactions that hold advisory locks, by the ids that the latest leader knows. The next may inherit them.
    lock_holders: BTreeMap<LeaseId, TxnId>,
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

    pub fn note_lock_holder(&self, lease: &Lease, txn: TxnId) {
        self.state.lock().lock_holders.insert(lease.id, txn);
    }

    pub fn lock_holders(&self) -> Vec<(LeaseId, TxnId)> {
        self.state.lock().lock_holders.iter().map(|(lease, txn)| (*lease, *txn)).collect()
    }

    /// A link has been opened, and any holder that it did not inherit has lost its locks for good.
    pub fn keep_lock_holders(&self, inherited: &[(LeaseId, TxnId)]) {
        let state = &mut *self.state.lock();
        state.lock_holders = inherited.iter().copied().filter(|(lease, _)| state.live.contains_key(lease)).collect();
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
        let mut state = self.leases.state.lock();
        state.live.remove(&self.id);
        state.lock_holders.remove(&self.id);
        let own_table = state.own_table.clone();
        drop(state);
        match own_table {
            Some(table) => table.release(self.id),
            None => self.leases.released.notify_one(),
        }
    }
}
