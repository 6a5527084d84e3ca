//! Ends a deadlock that a wait for a [mark](super::rows) is part of, without ending that wait.
//!
//! A mark stands for many keys, so two transactions can wait for each other's though they share no key. A holder that is
//! waiting for the waiter comes after it anyway, and is *excused*. The waiter still waits for every other holder, and is
//! then granted the mark beside the excused ones, so that later transactions wait for it too.
//!
//! Invariant: when a mark is granted, each holder in the other mode is waiting, directly or not, for the new holder.

use model::{Lockable, TxnId};

use super::LockTable;

/// The name of the mark of those who have freed a table's keys without locking them.
pub const FREED_KEYS_MARK: u64 = (1 << 16) + 1;

impl LockTable {
    /// Excuses the holders that are waiting for this waiter. Returns whether that took away any wait.
    pub(super) fn excuse_holders(&mut self, mark: Lockable, position: usize) -> bool {
        let lock = &self.locks[&mark];
        let waiter = lock.queue[position].txn;
        let excused: Vec<_> = lock.conflicting_holders(position).filter(|it| self.waits_for(*it, waiter)).collect();
        self.update(mark, |lock| lock.queue[position].excused.extend(&excused));
        !excused.is_empty()
    }

    /// Call before a mark is granted. A holder's own wait may have timed out since it was excused.
    pub(super) fn recheck_excused(&mut self, mark: Lockable, position: usize) {
        let waiter = &self.locks[&mark].queue[position];
        let excused = waiter.excused.iter().copied().filter(|it| self.waits_for(*it, waiter.txn)).collect();
        self.locks.entry(mark).and_modify(|lock| lock.queue[position].excused = excused);
    }

    fn waits_for(&self, txn: TxnId, awaited: TxnId) -> bool {
        self.chain_of_waits(txn, awaited).is_some()
    }
}
